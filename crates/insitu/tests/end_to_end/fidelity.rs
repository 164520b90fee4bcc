//! The client passes on arguments and results unchanged.

use crate::support::{share_machine, start_cluster};
use insitu_testkit::LocalCluster;
use serde_json::Value;
use std::fs;
use tempfile::TempDir;

/// Starts the nodes `alpha`, which has `log`, and `beta`, which has an empty log.
fn start_with_log(log: &str) -> (LocalCluster, TempDir) {
    let logs = tempfile::tempdir().unwrap();
    for (node, text) in [("alpha", log), ("beta", "")] {
        fs::create_dir(logs.path().join(node)).unwrap();
        fs::write(logs.path().join(node).join("app.log"), text).unwrap();
    }
    (start_cluster(logs.path()), logs)
}

fn format_event(message: &str, fields: &str) -> String {
    format!("{{\"time\":\"2026-03-01T10:00:00Z\",\"msg\":\"{message}\",{fields}}}\n")
}

/// The output of a query of the whole retention, which must be complete.
#[track_caller]
fn read_output(cluster: &LocalCluster, arguments: &[&str]) -> String {
    let output = cluster
        .client
        .run(&[arguments, &["--since=all"]].concat())
        .unwrap();
    assert_eq!(output.exit_code, 0, "{}", output.stderr);
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_flags_value_that_starts_with_a_dash_is_not_altered() {
    let _machine = share_machine();
    let (cluster, _logs) = start_with_log(&format_event("read orders-7", "\"a\":1"));
    let arguments = [
        "values",
        "shard",
        "--extract",
        r"-(?<shard>\d+)",
        "-absent",
        "-o",
        "raw",
    ];
    assert_eq!(read_output(&cluster, &arguments), "7\t1\n");
}

#[test]
fn the_filter_of_a_difference_selects_the_events_with_its_value() {
    let _machine = share_machine();
    let failed = format_event(
        "failed",
        r#""3ds_flow":"challenge","class":"5xx","not":"or","rate":"1.10""#,
    );
    let passed = format_event(
        "passed",
        r#""3ds_flow":"none","class":"503","not":"and","rate":"1.1""#,
    );
    let (cluster, _logs) = start_with_log(&(failed.repeat(100) + &passed.repeat(200)));
    let output = read_output(&cluster, &["compare", "failed", "-o", "ndjson"]);
    let records = output
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap());
    let filters =
        Vec::from_iter(records.filter_map(|record| Some(record["filter"].as_str()?.to_owned())));
    assert_eq!(filters.len(), 4, "{output}");
    for filter in filters {
        assert_eq!(
            read_output(&cluster, &["search", &filter, "-n0"]),
            "100\n",
            "{filter}"
        );
    }
}

#[test]
fn show_prints_the_whole_records_of_a_file_that_ends_inside_one() {
    let _machine = share_machine();
    let event = format_event("Müller", "\"a\":1");
    let (cluster, logs) = start_with_log(&event.repeat(3));
    let export = read_output(&cluster, &["search", "*", "-o", "ndjson"]);
    let path = logs.path().join("export");
    let in_character = export.match_indices('ü').nth(2).unwrap().0 + 1;
    for (length, line_count) in [
        (in_character, 2),
        (in_character + 9, 2),
        (export.len() - 9, 3),
        (9, 0),
    ] {
        fs::write(&path, &export.as_bytes()[..length]).unwrap();
        let mut command = std::process::Command::new(crate::support::BINARY);
        let output = command
            .args(["show", "-o", "raw"])
            .arg(&path)
            .output()
            .unwrap();
        let stdout = String::from_utf8(output.stdout).unwrap();
        assert_eq!(
            (output.status.code(), stdout),
            (Some(3), event.repeat(line_count))
        );
    }
}

#[test]
fn buckets_keep_their_local_times_across_daylight_saving() {
    let _machine = share_machine();
    let times = [
        "2026-10-24T22:30:00Z",
        "2026-10-25T01:30:00Z",
        "2026-10-25T07:30:00Z",
    ];
    let (cluster, _logs) =
        start_with_log(&times.map(|time| format!("{time} INFO tick\n")).concat());
    let arguments = [
        "stats",
        "--step=2h",
        "--since=2026-10-24 22:00",
        "--until=2026-10-25 12:00",
    ];
    let mut command = cluster.client.build_command(&arguments);
    let output = command.env("TZ", "Europe/Berlin").output().unwrap();
    let output = String::from_utf8(output.stdout).unwrap();
    let rows = output
        .lines()
        .filter(|line| line.starts_with("2026"))
        .map(|line| {
            let columns = Vec::from_iter(line.split_whitespace());
            format!("{} {}", &columns[1][..2], columns[2])
        });
    let expected = ["22 0", "00 1", "02 1", "04 0", "06 0", "08 1", "10 0"];
    assert_eq!(Vec::from_iter(rows), expected, "{output}");
}

#[test]
fn a_step_of_years_is_rendered_while_a_node_is_missing() {
    let _machine = share_machine();
    let (mut cluster, _logs) = start_with_log(&format_event("started", "\"level\":\"warn\""));
    cluster.kill_agent("beta").unwrap();
    for step in ["--step=36500d", "--step=3650d", "--step=400d"] {
        for by in [&["--by=level"][..], &[]] {
            let arguments = [&["stats", "--since=all", "--coordinator=alpha", step], by].concat();
            let output = cluster.client.run(&arguments).unwrap();
            assert_eq!(output.exit_code, 3, "{step}: {}", output.stderr);
        }
    }
}

#[test]
fn text_output_leaves_out_only_the_envelope_and_the_nodes_own_name() {
    let _machine = share_machine();
    let plain = format_event(
        "elected",
        r#""stream":"stdout","leader":"alpha","host":"alpha""#,
    );
    let wrapped = r#"2026-03-01T10:00:01.000000000Z stderr F {"msg":"wrapped","stream":"orders"}"#;
    let (cluster, logs) = start_with_log(&plain);
    fs::write(logs.path().join("beta/app.log"), format!("{wrapped}\n")).unwrap();
    let output = read_output(&cluster, &["search", "*", "--full"]);
    assert!(
        output.contains("elected stream=stdout leader=alpha\n"),
        "{output}"
    );
    assert!(output.contains("wrapped stream=orders\n"), "{output}");
}

#[test]
fn text_output_has_the_message_of_a_table_row() {
    let _machine = share_machine();
    let (cluster, logs) = start_with_log("2026-03-01T10:00:00Z|INFO|Shop.Cart|emptied\n");
    for (name, separator) in [
        ("comma", ","),
        ("semicolon", ";"),
        ("pipe", "|"),
        ("tab", "\t"),
    ] {
        let table = "time,message,level,user\n2026-03-01T10:00:00Z,declined,ERROR,bob\n";
        fs::write(
            logs.path().join(format!("beta/{name}.log")),
            table.replace(',', separator),
        )
        .unwrap();
    }
    let output = read_output(&cluster, &["search", "message:(declined or emptied)"]);
    assert_eq!(output.matches("declined").count(), 4, "{output}");
    assert!(
        output.contains("emptied") && !output.contains("|INFO|"),
        "{output}"
    );
}

#[test]
fn text_output_has_a_service_field_that_is_not_the_service() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let get_path = |name| logs.path().join("alpha").join(name);
    fs::create_dir(get_path("")).unwrap();
    fs::write(
        get_path("app.log"),
        format_event("called", r#""app":"shop","service":"billing""#),
    )
    .unwrap();
    fs::write(
        get_path("insitu.toml"),
        "[[source]]\npaths = ['app.log']\nfields = { service = 'app' }\n",
    )
    .unwrap();
    let output = read_output(&start_cluster(logs.path()), &["search", "service:shop"]);
    assert!(output.contains("service=billing"), "{output}");
}
