//! The HTTP routes of `patterns` and `compare`, and their revisions with a slow or missing node.

use crate::causes::{run_command, write_log};
use crate::support::{ALL_TIME, FLEET_START, Fixture, share_machine};
use crate::templates::assert_templates;
use insitu_testkit::time::{SECOND, format_time};
use insitu_testkit::{Client, Query, wait_until};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::Duration;

const TOKEN: &str = "token-of-the-test-0123";
const READ_TIMEOUT: Duration = Duration::from_secs(120);
const FAILURES: [&str; 2] = ["level:error", "{level:error}"];

/// `insitu serve`, until it is dropped.
pub struct Server {
    process: Child,
    address: String,
}

impl Server {
    pub fn start(client: &Client) -> Server {
        Server::start_with(client, &[])
    }

    pub fn start_with(client: &Client, arguments: &[&str]) -> Server {
        let mut command =
            client.build_command(&["serve", "--listen=127.0.0.1:0", "--token", TOKEN]);
        let mut process = command
            .args(arguments)
            .env("XDG_STATE_HOME", client.config.with_file_name("state"))
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut line = String::new();
        (BufReader::new(process.stdout.take().unwrap()).read_line(&mut line)).unwrap();
        let address = line.split('/').nth(2).unwrap().to_owned();
        Server { process, address }
    }

    /// The status code and the body's records without `progress`, as they arrive.
    fn send_request(
        &self,
        command: &str,
        parameters: &str,
    ) -> (u16, impl Iterator<Item = Value> + use<>) {
        let parameters = parameters.replace('{', "%7B").replace('}', "%7D");
        self.fetch_path(&format!("/api/v1/{command}?since=all&{parameters}"))
    }

    /// The whole response, with its status line and headers.
    pub fn fetch_text(&self, path: &str) -> String {
        self.fetch_text_with(path, "")
    }

    /// Each line of `headers` ends with CRLF.
    pub fn fetch_text_with(&self, path: &str, headers: &str) -> String {
        std::io::read_to_string(self.open_response(path, headers)).unwrap()
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn stop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }

    fn open_response(&self, path: &str, headers: &str) -> TcpStream {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        stream.set_read_timeout(Some(READ_TIMEOUT)).unwrap();
        // The body of an HTTP/1.0 response has no chunks.
        let request = format!(
            "GET {path} HTTP/1.0\r\nHost: localhost\r\nAuthorization: Bearer {TOKEN}\r\n{headers}\r\n"
        );
        stream.write_all(request.as_bytes()).unwrap();
        stream
    }

    pub fn fetch_path(&self, path: &str) -> (u16, impl Iterator<Item = Value> + use<>) {
        let mut lines = BufReader::new(self.open_response(path, ""))
            .lines()
            .map(Result::unwrap);
        let status = lines
            .next()
            .unwrap()
            .split(' ')
            .nth(1)
            .unwrap()
            .parse()
            .unwrap();
        let body = lines.skip_while(|line| !line.is_empty()).skip(1);
        let records = body.map(|line| serde_json::from_str::<Value>(&line).unwrap());
        (
            status,
            records.filter(|record| record["type"] != "progress"),
        )
    }

    fn read_peak_bytes(&self) -> usize {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", self.process.id())).unwrap();
        let mut words = status
            .split_whitespace()
            .skip_while(|word| *word != "VmHWM:");
        words.nth(1).unwrap().parse::<usize>().unwrap() << 10
    }

    fn start_query(&self, command: &str, parameters: &str) -> impl Iterator<Item = Value> + use<> {
        let (status, records) = self.send_request(command, parameters);
        assert_eq!(status, 200);
        records
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop();
    }
}

/// The rows of the next revision, and its summary.
fn read_revision(records: &mut impl Iterator<Item = Value>) -> (Vec<Value>, Value) {
    let mut rows = Vec::new();
    for record in records {
        if record["type"] == "summary" {
            return (rows, record);
        }
        rows.push(record);
    }
    panic!("no summary follows {rows:?}");
}

fn read_final_revision(records: &mut impl Iterator<Item = Value>) -> (Vec<Value>, Value) {
    let mut revisions = std::iter::repeat_with(|| read_revision(records));
    revisions
        .find(|(_, summary)| summary["final"] == true)
        .unwrap()
}

/// The first revision that has all nodes but `c`.
fn read_revision_without_c(records: &mut impl Iterator<Item = Value>) -> (Vec<Value>, Value) {
    let mut revisions = std::iter::repeat_with(|| read_revision(records));
    let revision = revisions.find(|(_, summary)| list_statuses(summary)[..2] == ["complete"; 2]);
    revision.unwrap()
}

fn list_statuses(summary: &Value) -> Vec<&str> {
    let nodes = summary["coverage"]["nodes"].as_array().unwrap().iter();
    nodes.map(|node| node["status"].as_str().unwrap()).collect()
}

/// Each node has 300 requests, of which 60 fail: on `a` and `b` those of version 2, and on `c` those of version 3.
/// Only `c` has failures before second 150.
fn start_fixture(directory: &Path) -> (Fixture, Server) {
    for (node, first_id) in [("a", 1_000), ("b", 2_000), ("c", 3_000)] {
        let events = (0..300).map(|index| {
            let is_failed = if node == "c" {
                index % 5 == 0
            } else {
                index >= 240
            };
            let (level, message, version) = match is_failed {
                true => (
                    "error",
                    "pool exhausted after",
                    if node == "c" { "v3" } else { "v2" },
                ),
                false => ("info", "served in", "v1"),
            };
            let event = json!({
                "level": level, "msg": format!("{message} {index} ms"), "version": version,
                "trace_id": format!("{:032x}", 0xabc_0000 + first_id + index),
            });
            (index, event)
        });
        write_log(directory, node, "api", events);
    }
    let fixture = Fixture::start(directory);
    let client = fixture.cluster.client.with_coordinators(&["a".to_owned()]);
    let server = Server::start(&client.unwrap());
    (fixture, server)
}

fn format_new_since() -> String {
    format!("new-since={}", format_time(FLEET_START + 150 * SECOND))
}

/// Asserts that the result is that of the first `node_count` nodes.
#[track_caller]
fn assert_differences((rows, summary): &(Vec<Value>, Value), node_count: u64) {
    assert_eq!(summary["count"]["total"], 60 * node_count, "{summary}");
    assert_eq!(rows[0]["filter"], "version=v2");
    assert_eq!(rows[0]["share"], 2.0 / node_count as f64);
    assert_eq!(rows[0]["baseline_share"], 0.0);
    assert_eq!(rows[0]["sample_size"], 60 * node_count);
    assert_eq!(rows[0]["baseline_sample_size"], 240 * node_count);
    assert_eq!(rows.iter().any(|row| row["value"] == "v3"), node_count == 3);
    assert!(rows.iter().all(|row| row["field"] != "node"), "{rows:?}");
}

#[test]
fn the_routes_give_the_records_of_the_commands() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let (fixture, server) = start_fixture(logs.path());
    let new_since = format_new_since();
    for (command, query, parameter) in [
        ("patterns", "*", "limit=5"),
        ("patterns", "node:a", &new_since),
        ("compare", FAILURES[0], "baseline=node:b"),
        ("compare", FAILURES[1], "sample=50"),
    ] {
        let arguments = [command, query, &format!("--{parameter}")];
        let (expected_rows, expected) = run_command(&fixture.cluster.client, &arguments);
        let parameters = format!("query={query}&{parameter}&stall-timeout=30s");
        let (rows, summary) = read_revision(&mut server.start_query(command, &parameters));
        assert!(
            !rows.is_empty() && rows == expected_rows,
            "{arguments:?}: {rows:?}"
        );
        assert_eq!(summary["count"], expected["count"]);
        assert_eq!(summary["final"], true);
    }
    for (command, parameters) in [
        ("patterns", "query={a}"),
        ("patterns", "possible=true"),
        ("compare", "limit=1"),
        ("compare", "query=a&sample=1"),
        ("compare", "query=a&baseline=("),
    ] {
        assert_eq!(
            server.send_request(command, parameters).0,
            400,
            "{parameters}"
        );
    }
}

#[test]
fn a_slow_node_is_pending_and_then_included() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let (fixture, server) = start_fixture(logs.path());
    let read_revisions = |command, parameters: &str| {
        fixture.cluster.pause_agent("c").unwrap();
        let parameters = format!("{parameters}&revisions=true&stall-timeout=60s&timeout=100s");
        let records = &mut server.start_query(command, &parameters);
        let early = read_revision_without_c(records);
        assert_eq!(list_statuses(&early.1)[2], "pending");
        assert_eq!(early.1["final"], false);
        fixture.cluster.resume_agent("c").unwrap();
        let last = read_final_revision(records);
        assert_eq!(last.1["status"], "complete");
        [early, last]
    };
    let query = Query::search("*", ALL_TIME);
    let [early, last] = read_revisions("patterns", "query=*");
    assert_templates(
        &early.0,
        &fixture.reference.with_missing_nodes(&["c"]),
        &query,
    );
    assert_templates(&last.0, &fixture.reference, &query);
    for (rows, _) in read_revisions("patterns", &format_new_since()) {
        assert!(
            rows.iter().all(|row| row["possibly_old"] == true),
            "the failures of c are old: {rows:?}"
        );
    }
    for query in FAILURES {
        let [early, last] = read_revisions("compare", &format!("query={query}"));
        assert_differences(&early, 2);
        assert_differences(&last, 3);
    }
}

#[test]
fn a_missing_node_is_in_neither_side_and_in_no_count() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let (mut fixture, server) = start_fixture(logs.path());
    fixture.cluster.kill_agent("c").unwrap();
    let read_result = |command, query| {
        let parameters = format!("query={query}&revisions=true&stall-timeout=30s");
        let result = read_final_revision(&mut server.start_query(command, &parameters));
        assert_eq!(
            list_statuses(&result.1),
            ["complete", "complete", "missing"]
        );
        assert_eq!(result.1["status"], "partial");
        result
    };
    let reference = fixture.reference.with_missing_nodes(&["c"]);
    assert_templates(
        &read_result("patterns", "*").0,
        &reference,
        &Query::search("*", ALL_TIME),
    );
    for query in FAILURES {
        assert_differences(&read_result("compare", query), 2);
    }
}

#[test]
fn jaegers_search_holds_no_tree_of_its_whole_answer() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let (trace_count, event_count) = (1_000, 20_000);
    let format_event = |index| {
        let line = crate::resumption::format_line(index, index % trace_count, "request");
        line.replace('\n', &format!(" span_id=ab{index:014x}\n"))
    };
    std::fs::create_dir(logs.path().join("alpha")).unwrap();
    let text = String::from_iter((0..event_count).map(format_event));
    std::fs::write(logs.path().join("alpha/shop.log"), text).unwrap();
    let cluster = crate::support::start_cluster(logs.path());
    for path in [
        format!("/api/traces?service=shop&start=1&limit={trace_count}"),
        format!(
            "/api/v3/traces?query.serviceName=shop&query.startTimeMin=2026-01-01T00:00:00Z&query.searchDepth={trace_count}"
        ),
    ] {
        let (mut added_bytes, mut body) = (0, String::new());
        // These routes have the default stall timeout, which a busy machine can exceed.
        wait_until("the answer has every event", READ_TIMEOUT, || {
            let server = Server::start(&cluster.client);
            let idle_bytes = server.read_peak_bytes();
            body = server.fetch_path(&path).1.next().unwrap().to_string();
            added_bytes = server.read_peak_bytes() - idle_bytes;
            Ok(body.matches("SESSION-17").count() == event_count)
        })
        .unwrap();
        assert!(added_bytes < 9 * body.len(), "{path}: {added_bytes} bytes");
    }
}
