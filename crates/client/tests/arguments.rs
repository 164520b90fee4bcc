//! Tests of the queries that flags and URL parameters stand for.

use insitu_client::arguments::*;
use insitu_client::{Extension, Query};
use insitu_model::aggregate::GroupBy;
use insitu_model::request::Operation;
use insitu_query::time::{HOUR, MINUTE, SECOND, Window};

/// 2027-01-08T10:15:00Z.
const NOW: i64 = 1_799_403_300_000_000;

/// `parameters` is a query string without escapes.
fn parse<T: BuildQuery>(parameters: &str) -> Result<Query, ArgumentError> {
    let pairs = parameters
        .split('&')
        .filter_map(|pair| pair.split_once('='));
    let pairs: Vec<_> = pairs
        .map(|(name, value)| (name.to_owned(), value.to_owned()))
        .collect();
    let now = jiff::Timestamp::from_microsecond(NOW)
        .unwrap()
        .to_zoned_datetime(jiff::tz::TimeZone::UTC);
    parse_parameters::<T>(&pairs, &now)
}

#[test]
fn windows_have_useful_defaults() {
    for (parameters, since, until) in [
        ("", NOW - HOUR, i64::MAX),
        ("until=10m", NOW - HOUR, NOW - 10 * MINUTE),
        ("until=3h", NOW - 4 * HOUR, NOW - 3 * HOUR),
        (
            "since=10:00&until=10:30",
            NOW - 15 * MINUTE,
            NOW + 15 * MINUTE,
        ),
        ("since=all", i64::MIN, i64::MAX),
    ] {
        assert_eq!(
            parse::<StatsArguments>(parameters).unwrap().request.window,
            Window { since, until },
            "{parameters}"
        );
    }
    assert_eq!(
        parse::<TraceArguments>("query=5e41")
            .unwrap()
            .request
            .window,
        Window::ALL
    );
}

#[test]
fn parameters_are_flags_and_the_query_is_never_one() {
    let query = parse::<SearchArguments>(
        "query=--explain&follow=true&explain=false&limit=all&clock_skew=0",
    )
    .unwrap();
    assert_eq!(
        query.request.operation,
        Operation::Search {
            filter: "--explain".into(),
            context: 0
        }
    );
    let options = query.request.options;
    assert_eq!(
        (
            query.extension,
            options.explain,
            options.limit,
            options.clock_skew
        ),
        (Some(Extension::Follow), false, None, Some(0))
    );

    let query = parse::<ValuesArguments>("query=a or b&field=route").unwrap();
    let Operation::Stats { filter, aggregate } = query.request.operation else {
        panic!()
    };
    assert_eq!(
        (filter.as_str(), aggregate.by),
        (
            "\"route\":* (a or b)",
            GroupBy::Fields(vec!["route".into()])
        )
    );
}

#[test]
fn invalid_parameters_name_the_cause() {
    for (parameters, expected) in [
        ("query={a}&since=15", "add a unit"),
        ("query={a}&since=10m&until=20m", "is not before --until"),
        ("query={a}&since=10:10&until=10:00", "is not before --until"),
        ("query={a}&limit=-1", "a whole number or `all`"),
        ("query={a}&step=0s", "greater than 0"),
        ("query={a}&by=a,b", "one field"),
        ("query={a}&output=raw", "unknown parameter"),
        ("query={a} then", "column 9"),
        ("", "<PATTERN>"),
    ] {
        let message = parse::<TracesArguments>(parameters)
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{parameters}: {message}");
    }
}

#[test]
fn default_lookback_covers_the_pattern() {
    for (parameters, expected) in [
        ("query={a} then {b}", MINUTE),
        ("query={a} times 2 within 2s", MINUTE),
        (
            "query=({a} times 2 within 2m) then {b} within 10m",
            610 * SECOND,
        ),
        (
            "query=({a} times 2 within 2m) then ({b} times 2 within 3m)",
            310 * SECOND,
        ),
        ("query={a} or ({a} then {b} within 1h)", HOUR + 10 * SECOND),
        ("query={a} then {b} within 2m&clock-skew=1m", 182 * SECOND),
        ("query={a} then {b} within 1h&lookback=2m", 2 * MINUTE),
    ] {
        let options = parse::<TracesArguments>(parameters)
            .unwrap()
            .request
            .options;
        assert_eq!(options.lookback, expected, "{parameters}");
    }
}
