//! `insitu check` shows how sources are parsed, and fails on one that is not searchable.

use crate::support::BINARY;
use std::process::Command;

const JSON_LINE: &str =
    "{\"ts\":\"2024-03-05 10:00:00\",\"level\":\"warn\",\"flow\":\"f1\",\"msg\":\"slow\\u0007\"}\n";

/// Runs the command in a directory with `files`, and returns its exit code and output.
fn run_check(files: &[(&str, impl AsRef<[u8]>)], arguments: &[&str]) -> (i32, String) {
    let directory = tempfile::tempdir().unwrap();
    for (name, content) in files {
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    let output = Command::new(BINARY)
        .arg("check")
        .args(arguments)
        .current_dir(&directory)
        .output()
        .unwrap();
    (
        output.status.code().unwrap(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

#[track_caller]
fn assert_output(
    (exit_code, output): (i32, String),
    expected_exit_code: i32,
    expected_parts: &[&str],
) {
    assert_eq!(exit_code, expected_exit_code, "{output}");
    for part in expected_parts {
        assert!(output.contains(part), "{part:?} is not in\n{output}");
    }
}

#[test]
fn a_path_shows_its_files_format_shares_and_events() {
    let files = [("app.log", JSON_LINE), ("app.log.1", "no timestamp\n")];
    let result = run_check(&files, &["app.log", "--timezone", "Asia/Tokyo"]);
    assert!(!result.1.contains('\u{7}'));
    let expected = [
        "time zone Asia/Tokyo",
        "app.log, app.log.1",
        "json 50%, text 50%",
        "service  app\n",
        "2 events: timestamp 50%, level 50%, service 0%, trace ID 0%",
        "2024-03-05T01:00:00Z level=warn",
        "fields: flow=f1",
        "warning: no event has a trace ID",
    ];
    assert_output(result, 0, &expected);
}

#[test]
fn a_source_shows_no_events_of_a_file_that_an_earlier_one_reads() {
    let config = "[[source]]\npaths = ['*.log']\ntimezone = 'UTC'\n\
        [[source]]\npaths = ['app.log']\ntimezone = 'Asia/Tokyo'\n";
    let files = [("app.log", JSON_LINE), ("agent.toml", config)];
    let result = run_check(&files, &["--config", "agent.toml"]);
    assert!(!result.1.contains("T01:00:00Z"), "{}", result.1);
    assert_output(result, 0, &["T10:00:00Z", "source number 1 reads"]);
}

#[test]
fn a_damaged_archive_past_the_sample_fails_it() {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
    let lines = JSON_LINE.replace("slow", "old").repeat(5000);
    std::io::Write::write_all(&mut encoder, lines.as_bytes()).unwrap();
    let archive = encoder.finish().unwrap();
    let live_content = JSON_LINE.repeat(70_000);
    for (length, exit_code) in [(archive.len(), 0), (archive.len() / 2, 1)] {
        let files = [
            ("app.log.1.gz", &archive[..length]),
            ("app.log", live_content.as_bytes()),
        ];
        assert_output(
            run_check(&files, &["app.log"]),
            exit_code,
            &["app.log.1.gz"],
        );
    }
}

#[test]
fn a_config_applies_its_options_and_one_unsearchable_source_fails_it() {
    let source = "[[source]]\npaths = ['*.log']\nservice = 'pay'\nfields = { trace_id = 'flow' }\n";
    let with_missing = format!("{source}[[source]]\npaths = ['missing/*.log']\n");
    for name in ["agent.toml", "insitu.toml"] {
        let run = |config| {
            run_check(
                &[("app.log", JSON_LINE), (name, config)],
                &["--config", name],
            )
        };
        assert_output(
            run(source),
            0,
            &["service  pay", "trace ID 100%", "trace_id=f1"],
        );
        assert_output(
            run(&with_missing),
            1,
            &["trace_id=f1", "not searchable: no readable log file"],
        );
    }
}

#[test]
fn extracted_fields_and_aliases_are_shown_and_missing_ones_get_a_warning() {
    let log = ("app.log", "2024-03-05 10:00:00 INFO paid ORD-7 code=502\n");
    let config = "[[source]]\nfields = { status = 'code', client = 'peer' }\n";
    let arguments = [".", r"--extract=(?<order>ORD-\d+)", "--extract=(?<sku>SKU)"];
    let result = run_check(&[log, ("insitu.toml", config)], &arguments);
    assert_eq!(
        result.1.matches("no sampled event has").count(),
        2,
        "{}",
        result.1
    );
    assert_output(result, 0, &["order=ORD-7", "status=502", "`sku`", "`peer`"]);
}

#[test]
fn an_ambiguous_date_gets_a_warning_unless_its_order_is_set() {
    let log = ("app.log", "03/04/2024 10:00:00 INFO started\n");
    assert_output(run_check(&[log], &["app.log"]), 0, &["set `date_order`"]);
    let result = run_check(
        &[
            log,
            (
                "insitu.toml",
                "[[source]]\ndate_order = 'mdy'\ntimezone = 'UTC'\n",
            ),
        ],
        &["."],
    );
    assert!(!result.1.contains("date_order"));
    assert_output(result, 0, &["2024-03-04T10:00:00Z"]);
}

#[test]
fn each_cause_of_an_unsearchable_source_is_named() {
    let files = [("app.log", JSON_LINE), ("plain.log", "no timestamp\n")];
    assert_output(
        run_check(&files, &["plain.log"]),
        1,
        &["no event has a timestamp"],
    );
    assert_output(
        run_check(&files, &["app.log", "--pattern", "^(?<level>INFO)"]),
        1,
        &["the pattern matches no line"],
    );
    assert_output(
        run_check(&files, &["app.log", "--timezone", "Mars"]),
        1,
        &["unknown time zone"],
    );
    assert_output(run_check(&files, &["."]), 0, &["app.log", "plain.log"]);
    assert_output(run_check(&files, &[]), 2, &["PATH"]);
}

#[test]
fn lines_that_end_in_a_lone_carriage_return_are_counted() {
    let log = JSON_LINE.replace('\n', "\r").repeat(3);
    assert_output(
        run_check(&[("app.log", &log)], &["app.log"]),
        0,
        &["3 events: timestamp 100%"],
    );
}

#[test]
fn the_profile_is_config_that_decides_the_undecided_events() {
    let usual = r#"{"time":"2024-03-05T10:00:00Z","msg":"paid","req":{"id":"3f2b8c1e7a4d4e9b"}}"#;
    let error = usual.replace("paid", "bank answered TraceID: 9d1c5e0a7b3f4862");
    let log = format!("{usual}\n{usual}\n{error}\n");
    let fields = r#"fields = { trace_id = "", request_id = "req.id" }"#;
    let warning = "warning: 1 event with several readings; set `fields.trace_id`";
    let result = run_check(&[("app.log", &log)], &["app.log"]);
    assert_output(result, 0, &[&format!("profile  {fields}\n"), warning]);
    let config = format!("[[source]]\npaths = ['app.log']\n{fields}\n");
    let result = run_check(
        &[("app.log", log), ("agent.toml", config)],
        &["--config", "agent.toml"],
    );
    assert!(!result.1.contains("warning"), "{}", result.1);
    assert_output(result, 0, &["trace ID 100%"]);
}

#[test]
fn a_file_that_needs_another_sources_group_is_named_until_its_source_states_one() {
    for (keys, has_warning) in [
        ("", true),
        (
            "group = 'default'\nrepeats = 'runs'\noverwrites = true\n",
            false,
        ),
    ] {
        let config = format!(
            "[[source]]\npaths = ['pay.log']\ngroup = 'pay'\n[[source]]\npaths = ['*.log']\n{keys}"
        );
        let files = [("pay-1.log", JSON_LINE), ("agent.toml", &config)];
        let (_, output) = run_check(&files, &["--config", "agent.toml"]);
        let warning = "pay-1.log may be a rotation or a copy of another group's log, so it needs the groups default, pay; set `group`";
        assert_eq!(output.contains(warning), has_warning, "{output}");
        assert!(output.contains("pay-1.log"), "{output}");
    }
}
