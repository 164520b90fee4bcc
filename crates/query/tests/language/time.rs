use insitu_query::time::{TimeError, format_duration, format_utc, parse_duration, parse_time};
use jiff::tz::TimeZone;

fn parse(text: &str) -> Result<String, TimeError> {
    let zone = TimeZone::get("Europe/Berlin").unwrap();
    let now = "2027-01-08T05:00:00Z"
        .parse::<jiff::Timestamp>()
        .unwrap()
        .to_zoned_datetime(zone);
    parse_time(text, &now).map(|time| format_utc(time).to_string())
}

#[test]
fn every_spelling_of_a_time_gives_the_same_instant() {
    let absolute = [
        "2027-01-07T09:00:00Z",
        "2027-01-07t11:00+02:00",
        "2027-01-07 04:00:00 -0500",
        "2027-01-07 09:00 UTC",
    ];
    let local = [
        "2027-01-07 10:00",
        "2027/01/07 10:00:00,000",
        "10:00",
        "9:00Z",
    ];
    let epochs = [
        "1799312400",
        "@1799312400.0",
        "1799312400000",
        "1799312400000000",
        "1799312400000000000",
    ];
    let relative = ["20h", "-20H", "now-19h60m", "20 hours ago"];
    let logged = [
        "07/Jan/2027:12:00:00 +0300",
        "[07/Jan/2027:09:00:00 +0000]",
        "Jan  7 10:00:00",
        "Thu, 07 Jan 2027 09:00:00 GMT",
        "Thu Jan 07 10:00:00.000000 2027",
        "Jan 7, 2027 10:00:00 AM",
        "2027-01-07 10:00:00 CET",
        "2027-01-07 09:00:00 +0000 UTC",
        "202701071000",
        "20270107100000",
        "20270107100000000",
        "20270107T090000Z",
    ];
    for text in [&absolute[..], &logged, &local, &epochs, &relative].concat() {
        assert_eq!(
            parse(text).as_deref(),
            Ok("2027-01-07T09:00:00.000000Z"),
            "{text}"
        );
    }
    assert_eq!(parse("20270107"), parse("2027-01-07"));
    assert_eq!(parse("1mo"), parse("2026-12-08 06:00"));
    assert_eq!(parse("1 year ago"), parse("2026-01-08 06:00"));
    assert_eq!(parse("1H30M"), parse("90m"));
    assert_eq!(parse("05:59").as_deref(), Ok("2027-01-08T04:59:00.000000Z"));
    assert_eq!(
        parse("2026-07-01").as_deref(),
        Ok("2026-06-30T22:00:00.000000Z")
    );
}

#[test]
fn ambiguous_times_are_rejected() {
    for text in [
        "",
        "15",
        "20271307",
        "2027010709",
        "1M",
        "now-3M",
        "01/02/2027 10:00:00",
        "07/Jan/2027:10:00:00 and later",
        "2027-01",
        "01/02/2027",
        "10:00+02:00",
        "25:00",
        "soon",
        "99999999999999999999999",
    ] {
        assert!(parse(text).is_err(), "{text}");
    }
}

#[test]
fn durations_round_trip() {
    for text in ["0s", "1us", "2500ms", "90s", "15m", "1h", "7d"] {
        assert_eq!(format_duration(parse_duration(text).unwrap()), text);
    }
    assert_eq!(parse_duration("1.5s"), Ok(1_500_000));
    for text in [
        "",
        "5",
        "s",
        "-1s",
        "1.2.3s",
        "1e9d",
        "999999999999d",
        "1h30",
    ] {
        assert_eq!(parse_duration(text), Err(TimeError::Duration), "{text}");
    }
}

#[test]
fn a_zone_in_brackets_applies_to_the_time_before_it() {
    for text in [
        "2027-01-07T04:00:00[America/New_York]",
        "2027-01-07 04:00 [America/New_York]",
        "2027-01-07T04:00:00-05:00[America/New_York]",
        "2027-01-07T09:00:00[UTC]",
        "2027-01-07T18:00[+09:00]",
    ] {
        assert_eq!(parse(text), parse("2027-01-07T09:00:00Z"), "{text}");
    }
    assert_eq!(parse("2027-01-07[Asia/Tokyo]"), parse("2027-01-06T15:00Z"));
    assert!(parse("2027-01-07T04:00:00[America/Gotham]").is_err());
}
