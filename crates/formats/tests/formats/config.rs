//! The `format`, `pattern`, `fields` and `timezone` options.

use crate::support::{MODIFIED, get_field, is_searchable, make_config, read_with};
use insitu_formats::{Format, FormatConfig};

fn make_regex_config(pattern: &str) -> FormatConfig {
    FormatConfig {
        format: Some("regex".into()),
        pattern: Some(pattern.into()),
        ..make_config("UTC")
    }
}

#[test]
fn a_pattern_gives_its_groups_and_the_pairs() {
    let config = make_regex_config(
        r"^(?<shard>\d+) via gateway (?<time>\S+) (?<level>\w+) \[(?<trace_id>[0-9a-f]*)\] (?<message>.*)",
    );
    let log = "7 via gateway 2024-03-05T10:00:00Z E [abc1] failed status=500\r\nsecond line\n\
               8 via gateway 2024-03-05T10:00:01Z info [] done\n2024-03-05 10:00:02 WARN another layout\n";
    let events = read_with(&config, MODIFIED, log);
    let fields =
        ["time", "level", "trace_id", "shard", "status"].map(|name| get_field(&events[0], name));
    assert_eq!(
        fields,
        ["2024-03-05T10:00:00Z", "error", "abc1", "7", "500"]
    );
    assert_eq!(events[0].message, "failed status=500\nsecond line");
    assert!(is_searchable(&events[0], "gateway"));
    assert_eq!((events.len(), &events[1].trace_id), (3, &None));
    assert_eq!(get_field(&events[2], "level"), "warn");
}

#[test]
fn configured_names_outrank_the_defaults() {
    let fields = [
        ("trace_id", "flow.key"),
        ("service", "app"),
        ("time", "sent"),
    ];
    let config = FormatConfig {
        fields: fields.map(|(a, b)| (a.into(), b.into())).into(),
        ..make_config("UTC")
    };
    let log = "{\"trace_id\":\"a1\",\"flow\":{\"key\":\"b2\"},\"app\":\"pay\",\"time\":1709632000,\"sent\":1709632800}\n\
               2024-03-05 09:00:00 INFO paid app=pay flow.key=b2 sent=1709632800\n";
    for event in read_with(&config, MODIFIED, log) {
        assert_eq!(
            fields.map(|(name, _)| get_field(&event, name)),
            ["b2", "pay", "2024-03-05T10:00:00Z"]
        );
    }
}

#[test]
fn the_text_format_keeps_a_whole_line_as_its_message() {
    let config = FormatConfig {
        format: Some("text".into()),
        ..make_config("UTC")
    };
    assert_eq!(
        read_with(&config, MODIFIED, "level=info msg=a")[0].message,
        "level=info msg=a"
    );
}

#[test]
fn an_invalid_option_names_its_key_and_cause() {
    let check = |config: FormatConfig, expected: &str| {
        let message = Format::new(&config).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    };
    let utc = make_config("UTC");
    check(
        FormatConfig {
            format: Some("xml".into()),
            ..utc.clone()
        },
        "invalid format: unknown format \"xml\"",
    );
    check(
        FormatConfig {
            format: Some("regex".into()),
            ..utc.clone()
        },
        "invalid pattern: format = \"regex\" needs",
    );
    check(
        FormatConfig {
            fields: [("trace".into(), "id".into())].into(),
            ..utc
        },
        "invalid fields: \"trace\" is not one of",
    );
    check(
        make_regex_config("(?<time>"),
        "invalid pattern: regex parse error",
    );
    check(
        make_regex_config(".*"),
        "invalid pattern: it has no named group",
    );
    check(
        make_config("Mars/Olympus"),
        "invalid timezone: unknown time zone \"Mars/Olympus\"",
    );
}

#[test]
fn the_digest_changes_with_every_option() {
    let fields = FormatConfig {
        fields: [("service".into(), "app".into())].into(),
        ..make_config("UTC")
    };
    let configs = [
        make_config("UTC"),
        make_config("Asia/Tokyo"),
        make_regex_config("(?<a>.)"),
        make_regex_config("(?<b>.)"),
        fields,
    ];
    let digests: std::collections::HashSet<_> = configs
        .iter()
        .map(|config| Format::new(config).unwrap().get_digest())
        .collect();
    assert_eq!(digests.len(), configs.len());
}
