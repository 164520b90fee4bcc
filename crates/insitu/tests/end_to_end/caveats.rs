//! Each kind of loss against each output: the answer equals that of the healthy fleet, or has a caveat. A healthy fleet
//! has none, and no loss starts or ends an alert.

use crate::cause_routes::Server;
use crate::causes::write_log;
use crate::support::{FLEET_START, share_machine, start_cluster, wait_for_log_record};
use insitu_query::time::get_current_time;
use insitu_testkit::time::{MINUTE, SECOND, format_time, parse_time};
use insitu_testkit::{LocalCluster, ScriptedLogs, wait_until};
use regex::Regex;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(120);
const REQUESTS_PER_FILE: i64 = 4;
/// The oldest first.
const FILE_NAMES: [&str; 3] = ["app.log.2", "app.log.1", "app.log"];
/// `edge` logs only request IDs, `payment` only trace IDs, and `gateway` both.
const NODES: [&str; 3] = ["edge", "gateway", "payment"];
/// Each has its name, its query, its condition and whether it fires. The fleet has 12 requests of 3 s.
#[rustfmt::skip]
const RULES: [(&str, &str, &str, bool); 9] = [
    ("lines", "search = 'failed'", "count > 35", true),
    ("few-lines", "search = 'failed'", "count < 36", false),
    ("slow", "traces = '{service:edge} and duration>2s'", "count > 11", true),
    ("fast", "traces = '{service:edge} and duration<2s'", "count > 0", false),
    ("few-fast", "traces = '{service:edge} and duration<2s'", "count < 1", true),
    ("unpaid", "traces = '{service:edge} and not {service:payment}'", "count > 0", false),
    ("linked", "traces = '{service:edge} and {service:payment}'", "count > 11", true),
    ("requests", "traces = '{failed}'", "count > 12", false),
    ("selected", "traces = '{failed} and not {done}'\nnodes = 'node:payment'", "count > 11", true),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    /// Logs are only rotated and compressed.
    None,
    /// The logs remain.
    State,
    /// The node loses its logs and its state.
    Rebuild,
    KilledNode,
    Hole,
    Retention,
    DeletedStream,
    DamagedArchive,
}

/// An output's answer, and whether it has a caveat.
type Answer = (Vec<String>, bool);

struct Fleet {
    server: Server,
    cluster: LocalCluster,
    directory: tempfile::TempDir,
}

/// Each request fails on all nodes. Its calls have logged parents.
fn list_events(node: &str, request: i64) -> Vec<(i64, Value)> {
    let depth = NODES.iter().position(|name| *name == node).unwrap() as i64;
    let format_span_id = |depth: i64| format!("{:016x}", 0xabc0_0000 + request * 16 + depth);
    let mut event = json!({"service": node, "span_id": format_span_id(depth), "level": "error"});
    event["msg"] = format!("failed event{request}x{depth}").into();
    if node != "payment" {
        event["request_id"] = format!("request-{request}-abcdef").into();
    }
    if node != "edge" {
        event["trace_id"] = ScriptedLogs::format_trace_id(request as usize).into();
        event["parent_span_id"] = format_span_id(depth - 1).into();
    }
    vec![(300 * request + [0, 1, 3][depth as usize], event)]
}

impl Fleet {
    fn start() -> Fleet {
        let directory = tempfile::tempdir().unwrap();
        let logs = directory.path().join("logs");
        for node in NODES {
            for (index, name) in (0..).zip(FILE_NAMES) {
                let requests = index * REQUESTS_PER_FILE..(index + 1) * REQUESTS_PER_FILE;
                write_log(
                    &logs,
                    node,
                    "app",
                    requests.flat_map(|it| list_events(node, it)),
                );
                fs::rename(logs.join(node).join("app.log"), logs.join(node).join(name)).unwrap();
            }
        }
        write_log(
            &logs,
            "idle",
            "app",
            [(0, json!({"msg": "started"}))].into_iter(),
        );
        let format_rule = |(name, query, condition, _): (&str, &str, &str, bool)| {
            format!(
                "[[query]]\nname = '{name}'\n{query}\nsince = 'all'\nalert = {{ condition = '{condition}', every = '1s', min_coverage = '50%' }}\n"
            )
        };
        let rules = String::from_iter(RULES.map(format_rule));
        fs::write(directory.path().join("rules.toml"), rules).unwrap();
        let cluster = start_cluster(&logs);
        cluster.client.wait_until_indexed().unwrap();
        Fleet {
            server: Fleet::start_server(&cluster, &directory),
            cluster,
            directory,
        }
    }

    fn start_server(cluster: &LocalCluster, directory: &tempfile::TempDir) -> Server {
        let rules = format!("--rules={}/rules.toml", directory.path().display());
        Server::start_with(&cluster.client, &[&rules])
    }

    fn get_path(&self, node: &str, name: &str) -> PathBuf {
        self.directory.path().join("logs").join(node).join(name)
    }

    fn cause_loss(&mut self, loss: Loss, node: &str) {
        let [oldest, middle, live] = FILE_NAMES.map(|name| self.get_path(node, name));
        match loss {
            Loss::None => {
                let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
                encoder.write_all(&fs::read(&oldest).unwrap()).unwrap();
                let archive = self.directory.path().join("archive");
                fs::write(&archive, encoder.finish().unwrap()).unwrap();
                fs::rename(archive, self.get_path(node, "app.log.3.gz")).unwrap();
                fs::rename(&middle, &oldest).unwrap();
                fs::rename(&live, &middle).unwrap();
                fs::write(&live, "").unwrap();
            }
            Loss::State | Loss::Rebuild => {
                wait_for_log_record(&self.cluster, "idle", node);
                self.cluster.kill_agent(node).unwrap();
                fs::remove_dir_all(self.cluster.get_node_directory(node).join("files")).unwrap();
                if loss == Loss::Rebuild {
                    self.cause_loss(Loss::DeletedStream, node);
                }
                self.cluster.restart_agent(node).unwrap();
                self.cluster.wait_until_complete().unwrap();
            }
            Loss::KilledNode => self.cluster.kill_agent(node).unwrap(),
            Loss::Hole => fs::remove_file(middle).unwrap(),
            Loss::Retention => fs::remove_file(oldest).unwrap(),
            Loss::DeletedStream => [oldest, middle, live].map(|it| fs::remove_file(it).unwrap())[0],
            Loss::DamagedArchive => {
                let bytes = [&b"\x1f\x8b\x08\0"[..], &[0xff; 64]].concat();
                fs::write(self.get_path(node, "app.log.2.gz"), bytes).unwrap();
                fs::remove_file(oldest).unwrap();
            }
        }
    }

    fn call_tool(&self, name: &str, query: &str) -> String {
        let mut command = self.cluster.client.build_command(&["mcp"]);
        let mut process = (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()).unwrap();
        let mut input = process.stdin.take().unwrap();
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let mut send = |mut message: Value| {
            message["jsonrpc"] = "2.0".into();
            writeln!(input, "{message}").unwrap();
        };
        let client = json!({"name": "test", "version": "1"});
        let parameters =
            json!({"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client});
        send(json!({"id": 1, "method": "initialize", "params": parameters}));
        lines.next().unwrap().unwrap();
        send(json!({"method": "notifications/initialized"}));
        let arguments = json!({"query": query, "since": "all", "limit": 100});
        send(
            json!({"id": 2, "method": "tools/call", "params": {"name": name, "arguments": arguments}}),
        );
        let response: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        drop(input);
        process.wait().unwrap();
        let blocks = response["result"]["content"].as_array().unwrap().iter();
        blocks.map(|it| it["text"].as_str().unwrap()).collect()
    }

    /// By a description of the output and its query.
    fn list_answers(&self) -> BTreeMap<String, Answer> {
        let mut answers = BTreeMap::new();
        let mut add_answer = |name: String, text: &str, figures: &str, caveat: &str| {
            let answer = Regex::new(&format!(r"event\d+x\d|{figures}")).unwrap();
            let parts = answer.find_iter(text).map(|it| it.as_str().to_owned());
            let mut parts = Vec::from_iter(parts);
            parts.sort();
            answers.insert(name, (parts, Regex::new(caveat).unwrap().is_match(text)));
        };
        let trace_ids = [1, 5, 9].map(ScriptedLogs::format_trace_id);
        let mut queries = vec![
            ("search", "failed"),
            ("stats", "failed"),
            ("patterns", "failed"),
            ("graph", "{failed}"),
            ("traces", "{failed}"),
            ("traces", "{service:edge} and {service:payment}"),
            ("traces", "{service:edge} and not {service:payment}"),
            ("traces", "{service:edge} and duration<2s"),
            ("trace", "request-1-abcdef"),
        ];
        queries.extend(trace_ids.iter().map(|id| ("trace", id.as_str())));
        for (command, query) in queries {
            let run = |output: &str| {
                let arguments = [command, query, "--since=all", "--output", output];
                self.cluster.client.run(&arguments).unwrap()
            };
            let ndjson = String::from_utf8(run("ndjson").stdout).unwrap();
            let (figures, caveat) = (r#""(count|total)":\d+"#, r#""caveats":|"whole":false"#);
            add_answer(
                format!("NDJSON {command} {query}"),
                &ndjson,
                figures,
                caveat,
            );
            // Requests that a loss splits or leaves unfinished must not be certain.
            let summary: Value = serde_json::from_str(ndjson.lines().last().unwrap()).unwrap();
            let max_count = match command {
                "traces" if query.contains("not") || query.contains('<') => 0,
                "traces" | "graph" => 12,
                "trace" => {
                    u64::from(!ndjson.starts_with(r#"{"type":"trace","trace_id":"request-"#))
                }
                _ => 36,
            };
            let certain_count = summary["count"]["certain"].as_u64().unwrap();
            assert!(
                certain_count <= max_count,
                "{command} {query}: {certain_count}"
            );
            let csv = run("csv");
            let text = String::from_utf8(csv.stdout).unwrap() + &csv.stderr;
            let caveat = "PARTIAL|were deleted";
            add_answer(
                format!("CSV {command} {query}"),
                &text,
                r"(?m)(^|,)\d+,",
                caveat,
            );
            let encoded_query = String::from_iter(query.bytes().map(|it| format!("%{it:02x}")));
            let path = format!("/api/v1/{command}?since=all&output=csv&query={encoded_query}");
            let text = self.server.fetch_text(&path);
            assert!(text.contains("insitu-status"), "{text}");
            add_answer(path, &text, r"insitu-count: \d+", r"insitu-caveats: \w");
        }
        for (name, query) in [("search", "failed"), ("traces", "{failed}")] {
            let text = self.call_tool(name, query);
            add_answer(
                format!("MCP {name}"),
                &text,
                r#""total":\d+"#,
                "^status: (partial|[^\n]*; caveats)",
            );
        }

        let (start, end) = (FLEET_START, FLEET_START + 120 * MINUTE);
        let range = format!(
            "query.start_time_min={}&query.start_time_max={}",
            format_time(start),
            format_time(end)
        );
        let mut paths = vec![
            format!("/api/traces?service=payment&tag=error:true&start={start}&end={end}"),
            format!("/api/v3/traces?query.service_name=edge&{range}"),
            format!("/api/v3/trace-summaries?query.service_name=edge&{range}"),
            format!("/api/dependencies?endTs={}&lookback=7200000", end / 1_000),
        ];
        for id in &trace_ids {
            paths.extend([format!("/api/traces/{id}"), format!("/api/v3/traces/{id}")]);
        }
        let lines = "%7Bnode=~%22.%2B%22%7D";
        let range = format!("start={}&end={}&step=7200", start / SECOND, end / SECOND);
        for query in [lines, &format!("sum(count_over_time({lines}%5B2h%5D))")] {
            paths.push(format!("/loki/api/v1/query_range?query={query}&{range}"));
        }
        for path in paths {
            let figures = r#""(spanCount|callCount)":\d+|,"\d+"\]"#;
            let caveat = "^HTTP/1.. 503|not covered|have been deleted|may lack events";
            add_answer(
                path.clone(),
                &self.server.fetch_text(&path),
                figures,
                caveat,
            );
        }
        // Grafana's alert rules ignore warnings.
        let path =
            format!("/loki/api/v1/query_range?query=sum(count_over_time({lines}%5B2h%5D))&{range}");
        let text = self.server.fetch_text_with(&path, "FromAlert: true\r\n");
        add_answer(
            "Grafana's alert".into(),
            &text,
            r#","\d+"\]"#,
            "^HTTP/1.. 503",
        );
        answers
    }

    /// Checks each rule's alerts after an evaluation that began after the call.
    fn check_alerts(&self, context: &str, may_have_problem: bool) {
        let mut queries = Vec::new();
        for _ in 0..2 {
            let start = get_current_time();
            let is_evaluated = |query: &Value| {
                let time = query["alert"]["evaluated"].as_str();
                time.is_some_and(|time| parse_time(time).unwrap() > start)
            };
            wait_until("each rule is evaluated", TIMEOUT, || {
                let body = self.server.fetch_path("/api/v1/saved").1.next().unwrap();
                queries.clone_from(body["queries"].as_array().unwrap());
                Ok(queries.iter().all(is_evaluated))
            })
            .unwrap();
        }
        for (query, (.., is_firing)) in queries.iter().zip(RULES) {
            let alert = &query["alert"];
            assert_eq!(
                alert["firing"][0].is_object(),
                is_firing,
                "{context}: {query}"
            );
            assert!(
                may_have_problem || alert["problem"].is_null(),
                "{context}: {query}"
            );
        }
    }
}

/// Each node has the loss in a fleet of its own.
fn check_loss(loss: Loss) {
    let _machine = share_machine();
    let loses_logs = !matches!(loss, Loss::None | Loss::State);
    for node in NODES {
        let mut fleet = Fleet::start();
        let expected = fleet.list_answers();
        for (name, (parts, has_caveat)) in &expected {
            let may_be_empty = name.starts_with("CSV traces {service:edge} and");
            assert!(
                !has_caveat && (may_be_empty || !parts.is_empty()),
                "{name}: {parts:?}"
            );
        }
        fleet.check_alerts("healthy", false);
        fleet.cause_loss(loss, node);
        let context = format!("{loss:?} on {node}");
        let mut changed_count = 0;
        for (name, (parts, has_caveat)) in fleet.list_answers() {
            let is_equal = parts == expected[&name].0;
            assert!(
                is_equal || has_caveat,
                "{context}, {name}: {parts:?}, expected {:?}",
                expected[&name].0
            );
            assert!(loses_logs || !has_caveat, "{context}, {name} has a caveat");
            changed_count += usize::from(!is_equal);
        }
        assert_eq!(changed_count > 0, loses_logs, "{context}");
        fleet.check_alerts(&context, loses_logs);
        fleet.server.stop();
        fleet.server = Fleet::start_server(&fleet.cluster, &fleet.directory);
        fleet.check_alerts(&format!("{context}, after a restart"), loses_logs);
    }
}

#[test]
fn rotation_and_compression_give_no_output_a_caveat() {
    check_loss(Loss::None);
}

#[test]
fn lost_state_alone_gives_no_output_a_caveat() {
    check_loss(Loss::State);
}

#[test]
fn each_output_shows_a_rebuilt_node() {
    check_loss(Loss::Rebuild);
}

#[test]
fn each_output_shows_a_killed_node() {
    check_loss(Loss::KilledNode);
}

#[test]
fn each_output_shows_a_hole() {
    check_loss(Loss::Hole);
}

#[test]
fn each_output_shows_retention() {
    check_loss(Loss::Retention);
}

#[test]
fn each_output_shows_a_deleted_stream() {
    check_loss(Loss::DeletedStream);
}

#[test]
fn each_output_shows_a_damaged_archive() {
    check_loss(Loss::DamagedArchive);
}
