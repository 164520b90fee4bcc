//! Notices, windows and buckets of the query language, through the CLI.

use crate::support::{share_machine, start_cluster};
use insitu_query::time::{DAY, HOUR, MINUTE, format_utc, get_current_time};
use insitu_testkit::LocalCluster;
use tempfile::TempDir;

/// One node whose log has a JSON line for each time and its other members.
fn start_with_lines(lines: &[(String, &str)]) -> (LocalCluster, TempDir) {
    let logs = tempfile::tempdir().unwrap();
    let format_line =
        |(time, members): &(String, &str)| format!("{{\"ts\":\"{time}\",{members}}}\n");
    std::fs::create_dir(logs.path().join("node")).unwrap();
    let content: String = lines.iter().map(format_line).collect();
    std::fs::write(logs.path().join("node/app.log"), content).unwrap();
    (start_cluster(logs.path()), logs)
}

#[test]
fn a_mistyped_field_is_named_although_there_are_results() {
    let _machine = share_machine();
    let time = format_utc(get_current_time() - MINUTE).to_string();
    let (cluster, _logs) = start_with_lines(&[
        (
            time.clone(),
            r#""msg":"health check","tenant":"a","took":"3s","cause":{"kind":"io"}"#,
        ),
        (
            time,
            r#""msg":"stored","tenant":"b","trace_id":"4bf92f3577b34da6""#,
        ),
    ]);
    let many_fields = Vec::from_iter((0..300).map(|index| format!("field{index}:1"))).join(" or ");
    let unknown = "no searched event has the field `tennant`; nearest: tenant";
    for (arguments, count, notices) in [
        (&["search", "not tennant:a"][..], 2, &[unknown][..]),
        (&["search", "-tennant:a", "-health", "-n5"], 1, &[unknown]),
        (&["search", "stored or tennant:(a or b)"], 1, &[unknown]),
        (&["stats", "--by=tenant,tennant"], 2, &[unknown]),
        (&["stats", "--value=tennant"], 2, &[unknown]),
        (&["traces", "{stored not tennant:a}"], 1, &[unknown]),
        (&["stats", "--by=cause"], 2, &["nearest: cause.kind"]),
        (&["search", "not cause:* or Tenant:a"], 2, &[]),
        (
            &["search", "took>2"],
            0,
            &["no value of `took` is a number"],
        ),
        (
            &["search", "tenant:a,b"],
            0,
            &["did you mean `tenant:(a or b)`"],
        ),
        (
            &["search", &many_fields],
            0,
            &["no searched event has the field"; 5],
        ),
    ] {
        let summary = cluster.client.run_ndjson(arguments).unwrap().summary;
        let case = format!("{arguments:?}: {:?}", summary.notices);
        assert_eq!(
            (summary.count.total, summary.notices.len()),
            (count, notices.len()),
            "{case}"
        );
        let mut pairs = summary.notices.iter().zip(notices);
        assert!(
            pairs.all(|(notice, expected)| notice.contains(expected)),
            "{case}"
        );
    }
}

#[test]
fn lines_dated_years_ahead_are_not_recent() {
    let _machine = share_machine();
    let create_line = |offset| {
        (
            format_utc(get_current_time() + offset).to_string(),
            r#""msg":"tick""#,
        )
    };
    let (cluster, _logs) = start_with_lines(&[900 * DAY, -MINUTE, 2 * HOUR].map(create_line));
    for _ in ["scanned", "indexed"] {
        for (window, expected) in [
            ("--since=10m", 2),
            ("--since=all", 3),
            ("--until=2100-01-01", 3),
        ] {
            for command in ["search", "stats"] {
                let answer = cluster
                    .client
                    .run_ndjson(&[command, "tick", window])
                    .unwrap();
                assert_eq!(answer.summary.count.total, expected, "{command} {window}");
            }
        }
        cluster.client.wait_until_indexed().unwrap();
    }
}

#[test]
fn daily_buckets_are_local_and_a_clipped_one_is_marked() {
    let _machine = share_machine();
    let times = [
        "2025-10-25T00:30:00+02:00",
        "2025-10-26T23:30:00+01:00",
        "2025-10-28T00:30:00+01:00",
    ];
    let (cluster, _logs) =
        start_with_lines(&times.map(|time| (time.to_owned(), r#""city":"東京""#)));
    let run_stats = |flag| {
        let arguments = [
            "stats",
            "--since=2025-10-25",
            "--until=2025-10-28 06:00",
            flag,
        ];
        let output = cluster
            .client
            .build_command(&arguments)
            .env("TZ", "Europe/Berlin")
            .output();
        String::from_utf8(output.unwrap().stdout)
            .unwrap()
            .replace('█', "")
    };
    let table = run_stats("--step=1d");
    let expected = [
        "2025-10-25 00:00:00      1",
        "2025-10-26 00:00:00      1",
        "2025-10-27 00:00:00      0",
        "2025-10-28 00:00:00    ~ 1",
        "~ the window covers only part of the bucket",
    ];
    assert_eq!(
        Vec::from_iter(table.lines().skip(1).map(str::trim_end)),
        expected
    );
    assert!(run_stats("--by=city").starts_with("city  count   share\n東京      3"));
}

#[test]
fn negated_path_test_names_the_logged_field_that_it_hides() {
    let _machine = share_machine();
    let time = format_utc(get_current_time() - MINUTE).to_string();
    for (fields, expected_counts) in [
        (r#""path":"/health""#, [1, 1]),
        (r#""url":"/health""#, [0, 1]),
    ] {
        let (cluster, _logs) = start_with_lines(&[(time.clone(), fields)]);
        let counts = ["not path:/health", "path:/health"].map(|filter| {
            let answer = cluster.client.run_ndjson(&["search", filter]).unwrap();
            answer.summary.notices.concat().matches("`.path`").count()
        });
        assert_eq!(counts, expected_counts, "{fields}");
    }
}
