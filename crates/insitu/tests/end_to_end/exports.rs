//! An export that loses a node, even its coordinator, after the first record neither repeats nor skips a result.

use crate::support::{ALL_TIME, Fixture, share_machine, start_cluster, write_fleet};
use insitu_generator::FleetConfig;
use insitu_testkit::answer::{Line, NodeStatus, Status};
use insitu_testkit::time::MINUTE;
use insitu_testkit::{Answer, Client, Query};
use std::io::{BufRead, BufReader, Read};
use std::process::Stdio;

/// Calls `inject_fault` after the first record, while backpressure holds the export.
pub fn run_export(client: &Client, query: &Query, inject_fault: impl FnOnce()) -> Answer {
    let arguments = query
        .clone()
        .with_arguments(&["--output=ndjson"])
        .to_arguments();
    let mut process = client
        .build_command(&arguments)
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let mut stdout = BufReader::new(process.stdout.take().unwrap());
    let mut ndjson = String::new();
    stdout.read_line(&mut ndjson).unwrap();
    inject_fault();
    stdout.read_to_string(&mut ndjson).unwrap();
    Answer::parse(&ndjson, process.wait().unwrap().code().unwrap()).unwrap()
}

/// `answer` has the lines of `healthy` in the same order, except for some of `lost_node`, which it then names.
/// A truncated answer may end early.
fn check_export(answer: &Answer, healthy: &Answer, lost_node: &str) {
    assert_eq!(answer.exit_code, answer.summary.status.get_exit_code());
    assert_eq!(
        answer.summary.returned as usize,
        answer.lines.len() + answer.traces.len()
    );
    let coverage = answer
        .summary
        .coverage
        .nodes
        .iter()
        .find(|node| node.node == lost_node)
        .unwrap();
    let has_contributed = answer.get_all_lines().any(|line| line.node == lost_node);
    assert!(
        !has_contributed || coverage.status != NodeStatus::Missing,
        "lines came from {coverage:?}"
    );
    let is_lost_node_named = answer.get_uncovered_nodes().contains(&lost_node);
    let select_ids = |answer: &Answer| -> Vec<String> {
        let is_due = |line: &&Line| line.node != lost_node || !is_lost_node_named;
        answer
            .get_all_lines()
            .filter(is_due)
            .map(|line| line.id.clone())
            .collect()
    };
    let (mut actual, mut expected) = (select_ids(answer), select_ids(healthy));
    if !healthy.traces.is_empty() {
        // Without the lost node's spans, the events of a timeline may merge in another order.
        actual.sort();
        expected.sort();
    }
    if answer.summary.status == Status::Truncated {
        assert!(!healthy.traces.is_empty() || expected.starts_with(&actual));
    } else {
        assert!(
            actual == expected,
            "{} lines, expected {}: {:?}",
            actual.len(),
            expected.len(),
            answer.summary
        );
        assert!(
            answer
                .get_uncovered_nodes()
                .iter()
                .all(|node| *node == lost_node)
        );
    }
    assert!(
        answer
            .lines
            .is_sorted_by(|newer, older| (newer.time, &newer.id) > (older.time, &older.id))
    );
    assert!(actual.windows(2).all(|pair| pair[0] != pair[1]));
}

#[test]
fn export_survives_the_loss_of_any_node() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let config = FleetConfig {
        node_count: 8,
        gigabytes_per_day: 8.0,
        ..FleetConfig::default()
    };
    let window = write_fleet(logs.path(), config, MINUTE);
    let mut fixture = Fixture::start_for_stalls(logs.path());
    let nodes = ["inventory-1", "inventory-2", "payment-1"].map(String::from);
    // One of the first two nodes coordinates. None of the three has an event of the pattern.
    let client = fixture
        .cluster
        .client
        .with_coordinators(&nodes[..2])
        .unwrap();
    for query in [
        Query::search("*", window.clone()),
        Query::traces("{service:gateway}", window),
    ] {
        let query = query.with_limit(None);
        let healthy = fixture.check_query(&query);
        for node in &nodes {
            let answer = run_export(&client, &query, || {
                fixture.cluster.kill_agent(node).unwrap()
            });
            check_export(&answer, &healthy, node);
            fixture.cluster.restart_agent(node).unwrap();
            fixture.cluster.wait_until_complete().unwrap();
        }
        let answer = run_export(&client, &query, || {
            fixture.cluster.pause_agent(&nodes[0]).unwrap()
        });
        check_export(&answer, &healthy, &nodes[0]);
        fixture.cluster.resume_agent(&nodes[0]).unwrap();
        fixture.cluster.wait_until_complete().unwrap();
    }
}

#[test]
fn a_file_that_is_deleted_during_an_export_is_one_gap() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    std::fs::create_dir(logs.path().join("node")).unwrap();
    let format_line = |index| {
        format!(
            "ts={} msg=\"{}\"\n",
            1_780_000_000 + index,
            "padding ".repeat(20)
        )
    };
    for (name, indexes) in [("app.log.1", 0..50_000), ("app.log", 50_000..150_000)] {
        std::fs::write(
            logs.path().join("node").join(name),
            indexes.map(format_line).collect::<String>(),
        )
        .unwrap();
    }
    let cluster = start_cluster(logs.path());
    let query = Query::search("*", ALL_TIME).with_limit(None);
    let answer = run_export(&cluster.client, &query, || {
        std::fs::remove_file(logs.path().join("node/app.log.1")).unwrap()
    });
    let gaps = &answer.summary.coverage.nodes[0].gaps;
    assert_eq!(
        (answer.summary.status, answer.lines.len()),
        (Status::Partial, 100_000)
    );
    assert_eq!(
        gaps.iter()
            .filter(|gap| gap.reason.as_deref() == Some("gone"))
            .count(),
        1,
        "{gaps:?}"
    );
}
