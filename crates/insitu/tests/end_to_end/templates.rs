//! Each row of `patterns` against the reference, with and without an index.

use crate::causes::run_command;
use crate::support::{
    ALL_TIME, FLEET_START, Fixture, find_sample, reserve_machine, share_machine, write_fleet,
};
use insitu_generator::{FleetConfig, Variant};
use insitu_testkit::random::RandomLogs;
use insitu_testkit::reference::{ExpectedTemplate, ExpectedTemplates};
use insitu_testkit::time::{MINUTE, Micros, SECOND, format_time};
use insitu_testkit::{Query, Reference};
use rand::prelude::*;
use serde_json::Value;
use std::ops::Range;

/// Asserts that `rows` are the templates of the events of `reference` that match `query`.
#[track_caller]
pub fn assert_templates(rows: &[Value], reference: &Reference, query: &Query) {
    let parse_time = |time: &Value| {
        let time: jiff::Timestamp = time.as_str().unwrap().parse().unwrap();
        time.as_microsecond()
    };
    let convert_row = |row: &Value| {
        let template = ExpectedTemplate {
            count: row["count"].as_u64().unwrap(),
            first_seen: parse_time(&row["first_seen"]),
            last_seen: parse_time(&row["last_seen"]),
            services: serde_json::from_value(row["services"].clone()).unwrap(),
            level: row["level"]
                .as_str()
                .and_then(|name| insitu_query::Level::parse(name.as_bytes())),
        };
        let counts = row["histogram"]["counts"].as_array().unwrap().iter();
        assert_eq!(
            counts.filter_map(Value::as_u64).sum::<u64>(),
            template.count
        );
        assert_eq!(row["example"]["time"], row["last_seen"], "{row}");
        (row["template"].as_str().unwrap().to_owned(), template)
    };
    let actual = ExpectedTemplates::from_iter(rows.iter().map(convert_row));
    let mut expected = reference.count_templates(query).unwrap();
    for template in expected.values_mut() {
        template.services = template.services.iter().take(16).cloned().collect();
    }
    let list_unmatched = |own: &ExpectedTemplates, other: &ExpectedTemplates| {
        let unmatched = own
            .iter()
            .filter(|(text, template)| other.get(*text) != Some(template));
        format!("{:#?}", Vec::from_iter(unmatched.take(5)))
    };
    assert!(
        actual == expected && actual.len() == rows.len(),
        "{query:?}: got {}, expected {}",
        list_unmatched(&actual, &expected),
        list_unmatched(&expected, &actual)
    );
}

/// Returns the number of log bytes that the query read.
#[track_caller]
fn check_templates(fixture: &Fixture, filter: &str, window: Range<Micros>) -> u64 {
    let since = format!("--since={}", format_time(window.start));
    let until = format!("--until={}", format_time(window.end));
    let arguments = [
        "patterns",
        filter,
        &since,
        &until,
        "--limit=all",
        "--explain",
    ];
    let (rows, summary) = run_command(&fixture.cluster.client, &arguments);
    assert_eq!(summary["status"], "complete", "{summary}");
    assert_templates(&rows, &fixture.reference, &Query::search(filter, window));
    summary["plan"]["rounds"][0]["stats"]["log_bytes_read"]
        .as_u64()
        .unwrap()
}

#[test]
fn the_templates_of_generated_logs_equal_the_reference() {
    let _machine = reserve_machine();
    for variants in [vec![], vec![Variant::Realistic, Variant::Proxy]] {
        let is_tidy = variants.is_empty();
        let logs = tempfile::tempdir().unwrap();
        let config = FleetConfig {
            node_count: 8,
            gigabytes_per_day: 1.0,
            variants,
            ..FleetConfig::default()
        };
        let window = write_fleet(logs.path(), config, 5 * MINUTE);
        let fixture = Fixture::start(logs.path());
        // A regex makes a node parse each match.
        let parsed_bytes = check_templates(&fixture, "~\".\"", window.clone());
        fixture.cluster.client.wait_until_indexed().unwrap();
        let read_bytes = check_templates(&fixture, "*", window.clone());
        assert!(
            !is_tidy || read_bytes < parsed_bytes / 4,
            "{read_bytes} of {parsed_bytes}"
        );
        let part = FLEET_START + 61 * SECOND..FLEET_START + 187 * SECOND;
        for filter in ["level>=warn", "duration_ms>20", "not retrying"] {
            check_templates(&fixture, filter, part.clone());
        }
    }
}

#[test]
fn the_templates_of_random_logs_equal_the_reference() {
    let _machine = share_machine();
    for seed in 0..3 {
        let directory = tempfile::tempdir().unwrap();
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut logs = RandomLogs::create(rng, directory.path()).unwrap();
        logs.write_until(Micros::MAX).unwrap();
        let fixture =
            Fixture::start_with_reference(directory.path(), logs.create_reference().unwrap());
        check_templates(&fixture, "*", ALL_TIME);
        fixture.cluster.client.wait_until_indexed().unwrap();
        for filter in ["*", "level>=warn", "timeout or status>=500"] {
            check_templates(&fixture, filter, ALL_TIME);
        }
    }
}

#[test]
fn the_templates_of_the_real_stack_equal_the_reference() {
    let Some(sample) = find_sample("real-stack") else {
        return;
    };
    let _machine = share_machine();
    let fixture = Fixture::start(&sample);
    fixture.cluster.client.wait_until_indexed().unwrap();
    check_templates(&fixture, "*", ALL_TIME);
}

#[test]
fn row_that_may_lack_dropped_variants_is_truncated() {
    let _machine = share_machine();
    let mut rng = StdRng::seed_from_u64(1);
    let mut create_word = || String::from_iter((0..7).map(|_| rng.random_range('g'..='z')));
    let mut log = String::new();
    for index in 0..130_000 {
        let message = match index % 50 {
            0 => "cache warmed".into(),
            1 => format!("invoice sent for {}", create_word()),
            _ => [(); 3].map(|()| create_word()).join(" "),
        };
        log += &format!("{} INFO {message}\n", format_time(FLEET_START + index));
    }
    let logs = tempfile::tempdir().unwrap();
    std::fs::create_dir(logs.path().join("a")).unwrap();
    std::fs::write(logs.path().join("a/app.log"), log).unwrap();
    let cluster = crate::support::start_cluster(logs.path());
    let arguments = ["patterns", "--since=all", "--limit=2"];
    let summary = cluster.client.run_ndjson(&arguments).unwrap().summary;
    assert_eq!(summary.status, insitu_testkit::answer::Status::Truncated);
    assert!(summary.reason.unwrap().contains("too many templates"));
    assert_eq!(summary.count.total, 130_000);
}

#[test]
fn lossy_rollups_are_used_exactly_if_all_nodes_together_have_too_many_templates() {
    const NAME_COUNT: i64 = 90_000;
    let _machine = share_machine();
    for has_same_names in [true, false] {
        let logs = tempfile::tempdir().unwrap();
        for (node, first_name) in [("a", 0), ("b", if has_same_names { 0 } else { NAME_COUNT })] {
            let format_line = |index: i64| {
                let get_letter = |digit| {
                    char::from(b'k' + ((first_name + index) / 10_i64.pow(digit) % 10) as u8)
                };
                let name = String::from_iter((0..6).map(get_letter));
                let time = format_time(FLEET_START + index * SECOND);
                format!("{time} INFO user {name} logged in host={node}\n")
            };
            std::fs::create_dir(logs.path().join(node)).unwrap();
            let log = String::from_iter((0..NAME_COUNT).map(format_line));
            std::fs::write(logs.path().join(node).join("app.log"), log).unwrap();
        }
        let cluster = crate::support::start_cluster(logs.path());
        cluster.client.wait_until_indexed().unwrap();
        let output = cluster
            .client
            .run(&["patterns", "--since=all", "--output=ndjson"])
            .unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        let records = Vec::from_iter(
            text.lines()
                .map(|line| serde_json::from_str::<Value>(line).unwrap()),
        );
        let (summary, rows) = records.split_last().unwrap();
        let listed_count: i64 = rows.iter().map(|row| row["count"].as_i64().unwrap()).sum();
        assert_eq!(
            [&listed_count.into(), &summary["count"]["total"]],
            [2 * NAME_COUNT; 2]
        );
        let log_bytes = summary["stats"]["log_bytes_read"].as_u64().unwrap();
        match has_same_names {
            true => assert_eq!(summary["status"], "complete"),
            false => assert!(
                summary["status"] == "truncated" && log_bytes < 1 << 20,
                "{summary}"
            ),
        }
    }
}
