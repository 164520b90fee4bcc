//! Timestamps: their forms, and the year, zone and resolution that they leave out.

use crate::support::{MODIFIED, get_field, make_config, parse_time, read, read_one, read_with};
use insitu_formats::{FormatConfig, Resolution, TimeSource};
use rand::{RngExt, SeedableRng, rngs::StdRng};

/// Each case is a timestamp as logged and its time in UTC.
fn check_times(timezone: &str, modified: &str, cases: &[(&str, &str)]) {
    let log: String = cases
        .iter()
        .map(|(logged, _)| format!("{logged} host app[1]: text\n"))
        .collect();
    let events = read_with(&make_config(timezone), modified, log);
    let times: Vec<_> = events
        .iter()
        .map(|event| get_field(event, "time"))
        .collect();
    assert_eq!(
        times,
        cases
            .iter()
            .map(|(_, expected)| *expected)
            .collect::<Vec<_>>()
    );
}

#[test]
fn random_times_round_trip_through_every_form() {
    let forms = [
        "%Y-%m-%dT%H:%M:%S%:z",
        "%Y-%m-%d %H:%M:%S %z",
        "%Y/%m/%d %H:%M:%S GMT%:z",
        "%Y.%m.%d %H:%M:%S%z",
        "%Y%m%dT%H%M%S%z",
        "%d.%m.%Y %H:%M:%S %z",
        "%d/%b/%Y:%H:%M:%S %z",
        "%a, %d %b %Y %H:%M:%S %z",
        "%a %b %e %H:%M:%S %z %Y",
        "%B %-d, %Y %-I:%M:%S %p %z",
        "%s",
    ];
    let mut random = StdRng::seed_from_u64(1);
    for form in forms.iter().cycle().take(2000) {
        let time = jiff::Timestamp::from_second(random.random_range(1_000_000_000..3_999_999_999))
            .unwrap();
        let offset = jiff::tz::Offset::from_seconds(random.random_range(-48..56) * 900).unwrap();
        let logged = time
            .to_zoned_datetime(offset.to_time_zone())
            .strftime(form)
            .to_string();
        for line in [
            format!("{logged} INFO a"),
            format!("[{logged}] a"),
            format!(r#"{{"ts":"{logged}"}}"#),
        ] {
            assert_eq!(read_one(&line).time, time.as_microsecond(), "{line}");
        }
    }
}

#[test]
fn a_missing_year_is_the_last_that_is_not_after_the_modification_time() {
    let cases = [
        ("Feb 29 00:00:00", "2024-02-29T00:00:00Z"),
        ("Dec 31 23:59:59", "2026-12-31T23:59:59Z"),
        ("Jan  1 00:00:01", "2027-01-01T00:00:01Z"),
        ("Jan  1 00:00:00", "2027-01-01T00:00:00Z"),
    ];
    check_times("UTC", "2027-01-01T00:00:05Z", &cases);
    check_times(
        "Asia/Tokyo",
        "2026-12-31T15:00:05Z",
        &[("Jan  1 00:00:01", "2026-12-31T15:00:01Z")],
    );
}

#[test]
fn file_order_settles_the_hour_that_daylight_saving_repeats() {
    let cases = [
        ("2024-01-10 12:00:00", "2024-01-10T11:00:00Z"),
        ("2024-10-27 02:30:01", "2024-10-27T00:30:01Z"),
        ("2024-10-27 02:30:00", "2024-10-27T00:30:00Z"),
        ("2024-10-27 02:00:00", "2024-10-27T01:00:00Z"),
        ("2024-10-27 02:45:00", "2024-10-27T01:45:00Z"),
        ("2024-10-27 03:00:00", "2024-10-27T02:00:00Z"),
    ];
    check_times("Europe/Amsterdam", "2024-11-01T00:00:00Z", &cases);
}

#[test]
fn the_source_zone_decides_an_ambiguous_abbreviation() {
    check_times(
        "UTC",
        MODIFIED,
        &[("2024-03-05 10:00:00 CST", "2024-03-05T16:00:00Z")],
    );
    check_times(
        "Asia/Shanghai",
        MODIFIED,
        &[("2024-03-05 10:00:00 CST", "2024-03-05T02:00:00Z")],
    );
    check_times(
        "+08:00",
        MODIFIED,
        &[("2024-03-05 10:00:00", "2024-03-05T02:00:00Z")],
    );
}

#[test]
fn neighbours_decide_the_order_of_day_and_month() {
    let day_first = [
        ("28/02/2024 10:00:00", "2024-02-28T10:00:00Z"),
        ("01/03/2024 10:00:00", "2024-03-01T10:00:00Z"),
    ];
    check_times("UTC", MODIFIED, &day_first);
    check_times(
        "UTC",
        MODIFIED,
        &[("03/01/2024 10:00:00", "2024-03-01T10:00:00Z")],
    );
}

#[test]
fn a_configured_order_decides_an_ambiguous_date() {
    for (order, expected) in [
        ("ymd", "2003-04-05"),
        ("mdy", "2005-03-04"),
        ("dmy", "2005-04-03"),
    ] {
        let config = FormatConfig {
            date_order: Some(order.into()),
            ..make_config("UTC")
        };
        let events = read_with(&config, MODIFIED, "03/04/05 10:00:00 INFO a");
        assert_eq!(
            get_field(&events[0], "time"),
            format!("{expected}T10:00:00Z")
        );
    }
}

#[test]
fn a_time_of_day_takes_the_previous_date() {
    let cases = [
        ("2024-03-05 23:59:00", "2024-03-05T23:59:00Z"),
        ("00:00:01", "2024-03-06T00:00:01Z"),
    ];
    check_times("UTC", MODIFIED, &cases);
}

#[test]
fn an_event_without_a_timestamp_takes_the_previous_or_the_modification_time() {
    let events = read("msg=a\ntime=2024-03-05T10:00:00Z\ntime=2024-02-30T10:00:00Z\n");
    let times: Vec<_> = events
        .iter()
        .map(|event| (get_field(event, "time"), event.time_source))
        .collect();
    let own = "2024-03-05T10:00:00Z".to_owned();
    assert_eq!(
        times,
        [
            (MODIFIED.into(), TimeSource::Modified),
            (own.clone(), TimeSource::Own),
            (own, TimeSource::Previous)
        ]
    );
}

#[test]
fn a_time_that_the_event_only_mentions_is_not_its_own() {
    assert_eq!(
        read_one(r#"{"msg":"a","expireTime":"2030-01-01T00:00:00Z"}"#).time_source,
        TimeSource::Modified
    );
    assert_eq!(
        read_one(r#"{"msg":"a","requestTime":"2024-03-05T10:00:00Z"}"#).time_source,
        TimeSource::Own
    );
}

#[test]
fn a_trimmed_fraction_keeps_the_previous_resolution() {
    use Resolution::*;
    let log = ["", ".1234", ".12", ".1", "", ""]
        .map(|fraction| format!("ts=2024-03-05T10:00:00{fraction}Z\n"));
    let resolutions: Vec<_> = read(log.concat())
        .iter()
        .map(|event| event.resolution)
        .collect();
    assert_eq!(
        resolutions,
        [
            Second,
            Microsecond,
            Microsecond,
            Millisecond,
            Millisecond,
            Second
        ]
    );
}

#[test]
fn a_buffered_access_line_has_the_time_of_its_requests_end() {
    for (line, expected_time) in [
        (
            r#"[2024-03-05T10:00:00.000Z] "GET / HTTP/2" 504 UT 0 24 300000 - "-" "curl" "-" "shop" "10.0.2.1:80""#,
            "2024-03-05T10:05:00.001Z",
        ),
        (
            r#"{"start_time":"2024-03-05T10:00:00.000Z","response_code":504,"response_flags":"-","duration":300000}"#,
            "2024-03-05T10:05:00.001Z",
        ),
        (
            r#"10.0.0.7 - - [05/Mar/2024:10:05:00 +0000] "GET / HTTP/1.1" 200 12 "-" "curl" duration_ms=2000"#,
            "2024-03-05T10:05:00Z",
        ),
        (
            r#"{"time":"2024-03-05T10:05:08.000Z","start_time":"2024-03-05T09:35:00.000Z","status":502,"duration_ms":35}"#,
            "2024-03-05T10:05:08Z",
        ),
        (
            r#"{"event":"report served","start_time":"2024-03-05T09:35:00.000Z","status":502,"duration_ms":35}"#,
            "2024-03-05T10:05:08Z",
        ),
    ] {
        let event = read_one(&format!("2024-03-05T10:05:08.000000000Z stdout F {line}"));
        assert_eq!(event.time, parse_time(expected_time), "{line}");
    }
}
