//! `search --reverse`.

use crate::cause_routes::Server;
use crate::causes::write_log;
use crate::support::{ALL_TIME, FLEET_START, Fixture, share_machine};
use insitu_testkit::answer::Status;
use insitu_testkit::time::SECOND;
use insitu_testkit::{Answer, Query};
use serde_json::json;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::Stdio;

/// Times repeat on a node and between nodes, and some lines are out of order.
fn start_fixture(directory: &Path, line_count: i64) -> Fixture {
    for (seed, node) in (1..).zip(["a", "b", "c"]) {
        let events = (0..line_count).map(|index| {
            let second = index * seed / 20 - i64::from(index % 501 == 500) * 7;
            (second, json!({"msg": "request served", "n": index % 100}))
        });
        write_log(directory, node, "web", events);
    }
    Fixture::start(directory)
}

fn build_query(filter: &str, limit: Option<usize>) -> Query {
    Query {
        is_reversed: true,
        ..Query::search(filter, ALL_TIME).with_limit(limit)
    }
}

#[test]
fn oldest_lines_equal_the_reference() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let mut fixture = start_fixture(logs.path(), 20_000);
    fixture.check_query(&build_query("*", Some(100)));
    fixture.cluster.client.wait_until_indexed().unwrap();
    for (filter, limit) in [
        ("*", Some(1)),
        ("n:7", Some(100)),
        ("n>50", Some(3_000)),
        ("n<30", None),
    ] {
        fixture.check_query(&build_query(filter, limit));
        fixture.check_query(&Query {
            window: FLEET_START + 400 * SECOND..FLEET_START + 900 * SECOND,
            revisions: true,
            ..build_query(filter, limit)
        });
    }

    let query = build_query("n:7", Some(4));
    let matches = fixture.check_query(&query).lines;
    let answer = fixture.check_query(&query.with_arguments(&["--context=2"]));
    assert_eq!((&answer.lines, answer.context_lines.len()), (&matches, 16));
    let server = Server::start(&fixture.cluster.client);
    let (_, records) = server
        .fetch_path("/api/v1/search?query=n:7&since=all&limit=4&reverse=true&stall_timeout=30s");
    assert!(
        records
            .zip(&matches)
            .all(|(record, line)| record["id"] == line.id)
    );
    let arguments = ["search", "*", "--reverse", "-C1", "--limit=all"];
    assert_eq!(fixture.cluster.client.run(&arguments).unwrap().exit_code, 2);

    fixture.cluster.kill_agent("a").unwrap();
    fixture.reference = fixture.reference.with_missing_nodes(&["a"]);
    fixture.check_query(&build_query("n>50", Some(3_000)));
}

#[test]
fn export_continues_on_another_coordinator() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let mut fixture = start_fixture(logs.path(), 60_000);
    let client = fixture.cluster.client.clone();
    let query = build_query("*", None);
    let mut command = client.build_command(&query.to_ndjson_arguments());
    let mut export = command.stdout(Stdio::piped()).spawn().unwrap();
    let (mut output, mut text) = (BufReader::new(export.stdout.take().unwrap()), String::new());
    output.read_line(&mut text).unwrap();
    let queries = client.run_ndjson(&["queries"]).unwrap().other_records;
    let running = queries
        .iter()
        .find(|query| query["text"] == "search *")
        .unwrap();
    let coordinator = running["coordinator"].as_str().unwrap();
    fixture.cluster.kill_agent(coordinator).unwrap();
    output.read_to_string(&mut text).unwrap();
    let answer = Answer::parse(&text, export.wait().unwrap().code().unwrap()).unwrap();
    fixture.reference.check_claims(&query, &answer).unwrap();
    assert_eq!(answer.summary.status, Status::Partial);
    let other_lines = answer.lines.iter().filter(|line| line.node != coordinator);
    assert_eq!(other_lines.count(), 120_000);
}
