//! The `format`, `pattern`, `extract`, `fields` and `timezone` options.

use crate::invariants::check_invariants;
use crate::support::{MODIFIED, get_field, is_searchable, make_config, read_with};
use insitu_formats::{Format, FormatConfig};

fn make_regex_config(pattern: &str) -> FormatConfig {
    FormatConfig {
        format: Some("regex".into()),
        pattern: Some(pattern.into()),
        ..make_config("UTC")
    }
}

fn make_extract_config(regexes: &[&str]) -> FormatConfig {
    FormatConfig {
        extract: regexes.iter().map(|&regex| regex.into()).collect(),
        ..make_config("UTC")
    }
}

#[track_caller]
fn check_fields(config: &FormatConfig, line: &str, expected: &[(&str, &str)]) {
    // Later lines may come from a skeleton.
    for event in read_with(config, MODIFIED, format!("{line}\n").repeat(8)) {
        for (name, value) in expected {
            assert_eq!(get_field(&event, name), *value, "{name} of {line}");
        }
    }
}

#[test]
fn extracted_groups_are_added_to_the_automatic_fields() {
    check_fields(
        &make_extract_config(&[r"\{(?<trace_id>[0-9a-f]+):", r#""GET (?<route>/[a-z]*)"#]),
        r#"Mar  5 10:00:00 lb haproxy[7]: 192.0.2.1:5120 [05/Mar/2024:10:00:00.123] www app/s1 0/0/0/-1/301 504 198 - - sH-- 1/1/1/1/0 0/0 {54ba0b:1c2e:0:1} "GET /cart/7 HTTP/1.1""#,
        &[
            ("trace_id", "54ba0b"),
            ("route", "/cart"),
            ("status", "504"),
            ("time", "2024-03-05T10:00:00Z"),
        ],
    );
    check_fields(
        &make_extract_config(&[
            r"ORD(?<order>\d+)",
            r"took=(?<took>\d+)",
            r"^\[(?<level>\w)\]",
            r"for (?<service>\w+)",
        ]),
        "2024-03-05 10:00:00 INFO [E] merged ORD7 took=15ms for pay\n\tand ORD8",
        &[("order", "7|8"), ("took", "15"), ("service", "pay")],
    );
    check_fields(
        &make_extract_config(&[
            r#"^user "(?<user>\w+)""#,
            r"\[(?<level>\w)\]",
            "(?<absent>xyz)",
        ]),
        r#"{"level":"info","msg":"user \"ann\" left [E]"}"#,
        &[("user", "ann"), ("level", "error"), ("absent", "-")],
    );
    check_fields(
        &make_extract_config(&[r"order (?<order>\d+)"]),
        r#"{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"order 7"}}]}]}]}"#,
        &[("order", "7")],
    );
}

#[test]
fn an_extracted_id_outranks_any_other() {
    let config = make_extract_config(&[r"flow (?<trace_id>\S+)"]);
    let line = "2024-03-05 10:00:00 INFO flow 17 trace_id=4bf92f3577b34da6a3ce929d0e0e4736";
    let event = read_with(&config, MODIFIED, line).remove(0);
    assert_eq!(event.trace_ids, ["17"]);
}

#[test]
fn any_other_name_in_fields_is_an_alias() {
    let fields = [
        ("status", "res.code"),
        ("tags", "labels"),
        ("traceId", "flow"),
    ];
    let config = FormatConfig {
        fields: fields.map(|(a, b)| (a.into(), b.into())).into(),
        ..make_config("UTC")
    };
    check_fields(
        &config,
        r#"{"status":"failed","res":{"code":502},"labels":["a","b"],"flow":"b2"}"#,
        &[
            ("status", "502"),
            ("res.code", "502"),
            ("tags", "a|b"),
            ("trace_id", "b2"),
        ],
    );
    check_fields(&config, r#"{"status":"failed"}"#, &[("status", "failed")]);
    check_fields(
        &config,
        "2024-03-05 10:00:00 INFO done res.code=200",
        &[("status", "200")],
    );
}

#[test]
fn a_configured_service_outranks_the_name_of_a_backend_or_a_logger() {
    let format = Format::new(&make_config("UTC"))
        .unwrap()
        .with_configured_service();
    for (line, expected) in [
        (
            r#"{"DownstreamStatus":502,"ServiceName":"route@file"}"#,
            "-",
        ),
        (r#"{"name":"http","v":0,"level":30,"msg":"served"}"#, "-"),
        (r#"{"service_name":"pay","msg":"served"}"#, "pay"),
    ] {
        let events = check_invariants(&format.for_file(line.as_bytes()), 0, line.as_bytes(), 7);
        assert_eq!(get_field(&events[0], "service"), expected, "{line}");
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
            fields: [("status".into(), "".into())].into(),
            ..utc
        },
        "invalid fields: the name of \"status\" cannot be empty",
    );
    check(
        make_extract_config(&["(?<a>"]),
        "invalid extract: regex parse error",
    );
    check(
        make_extract_config(&["a"]),
        "invalid extract: 'a' has no named group",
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
        make_extract_config(&["(?<a>.)"]),
        make_extract_config(&["(?<b>.)"]),
        fields,
    ];
    let digests: std::collections::HashSet<_> = configs
        .iter()
        .map(|config| Format::new(config).unwrap().get_digest())
        .collect();
    assert_eq!(digests.len(), configs.len());
}
