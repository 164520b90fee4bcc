//! One request with several IDs is one trace. `docs/guide/linked-ids.md` has the rule.

use crate::cause_routes::Server;
use crate::exports::run_export;
use crate::support::{ALL_TIME, FLEET_START, find_sample, share_machine, start_cluster};
use insitu_testkit::time::{MINUTE, SECOND, format_time};
use insitu_testkit::{LocalCluster, Query};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::RwLockReadGuard;

const T: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
const U: &str = "0af7651916cd43dd8448eb211c80319c";
const R: &str = "c41b9d0e-77a2-4358-a1de-40ab93c7e215";
const S: &str = "2d94b7e1-a60c-4835-971f-e4a8c03b5d72";

/// The hidden flags of each way to link and join.
pub const PLANS: [&[&str]; 4] = [
    &[],
    &["--plan-semi-join=sorted-set"],
    &["--plan-owner-count=3"],
    &[
        "--plan-owner-count=2",
        "--plan-semi-join=bloom",
        "--plan-direct-shuffle=false",
    ],
];

/// The node, the minute from the start, and the line after its timestamp. In the line, `T` and `U` stand for a
/// pair with a trace ID, and `R` and `S` for one with a request ID.
type Event<'a> = (&'a str, i64, &'a str);

struct Fleet {
    cluster: LocalCluster,
    logs: Option<tempfile::TempDir>,
    _machine: RwLockReadGuard<'static, ()>,
}

/// The trace records, the rows and the summary.
#[derive(Debug)]
struct Answer {
    traces: Vec<Value>,
    rows: BTreeMap<String, u64>,
    summary: Value,
}

impl Answer {
    /// The total and the certain count.
    fn get_counts(&self) -> (u64, u64) {
        let count = &self.summary["count"];
        (
            count["total"].as_u64().unwrap(),
            count["certain"].as_u64().unwrap(),
        )
    }

    /// Each trace's ID, with the numbers of its own and its shared events.
    fn list_sizes(&self) -> Vec<(&str, usize, usize)> {
        let count = |list: &Value| list.as_array().map_or(0, Vec::len);
        Vec::from_iter(self.traces.iter().map(|trace| {
            (
                trace["trace_id"].as_str().unwrap(),
                count(&trace["events"]),
                count(&trace["shared_events"]),
            )
        }))
    }
}

impl Fleet {
    fn start(events: &[Event<'_>]) -> Fleet {
        let machine = share_machine();
        let logs = tempfile::tempdir().unwrap();
        let mut texts: BTreeMap<&str, String> = BTreeMap::new();
        for (&(node, minute, line), index) in events.iter().zip(0..) {
            let words = line.split(' ').map(|word| match word {
                "T" => format!("trace_id={T}"),
                "U" => format!("trace_id={U}"),
                "R" => format!("request_id={R}"),
                "S" => format!("request_id={S}"),
                word => word.to_owned(),
            });
            let time = format_time(FLEET_START + minute * MINUTE + index * SECOND / 1_000);
            *texts.entry(node).or_default() +=
                &format!("{time} {}\n", Vec::from_iter(words).join(" "));
        }
        for (node, text) in texts {
            std::fs::create_dir(logs.path().join(node)).unwrap();
            std::fs::write(logs.path().join(node).join(format!("{node}.log")), text).unwrap();
        }
        Fleet {
            cluster: start_cluster(logs.path()),
            logs: Some(logs),
            _machine: machine,
        }
    }

    #[track_caller]
    fn run_once(&self, arguments: &[&str]) -> Answer {
        let mut arguments = [arguments, &["--output=ndjson"]].concat();
        if !arguments
            .iter()
            .any(|argument| argument.starts_with("--since"))
        {
            arguments.push("--since=all");
        }
        let output = self.cluster.client.run(&arguments).unwrap();
        assert!(
            matches!(output.exit_code, 0 | 3),
            "{arguments:?}: {}",
            output.stderr
        );
        let records = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
        let mut records = Vec::from_iter(records.map(Result::unwrap));
        let summary = records.pop().unwrap();
        let rows = records
            .extract_if(.., |record| record["type"] == "row")
            .map(|row| {
                let group = row["group"].as_object().unwrap().values().next().unwrap();
                (
                    group.as_str().unwrap_or("(absent)").to_owned(),
                    row["count"].as_u64().unwrap(),
                )
            });
        Answer {
            rows: rows.collect(),
            traces: records,
            summary,
        }
    }

    /// Asserts that every plan gives the same answer.
    #[track_caller]
    fn run(&self, arguments: &[&str]) -> Answer {
        let answer = self.run_once(arguments);
        for plan in &PLANS[1..] {
            let other = self.run_once(&[arguments, plan].concat());
            assert_eq!(
                (other.get_counts(), other.list_sizes(), &other.rows),
                (answer.get_counts(), answer.list_sizes(), &answer.rows),
                "{arguments:?} {plan:?}"
            );
        }
        answer
    }

    #[track_caller]
    fn count(&self, arguments: &[&str]) -> u64 {
        self.run(&[&["traces"], arguments].concat()).get_counts().0
    }
}

fn format_since(minute: i64) -> String {
    format!("--since={}", format_time(FLEET_START + minute * MINUTE))
}

#[test]
fn a_request_id_joins_its_trace_through_a_line_that_matches_no_step() {
    let fleet = Fleet::start(&[
        ("proxy", 0, "INFO served status=500 R"),
        ("proxy", 0, "INFO served status=200 S"),
        ("front", 0, "INFO started currency=GBP T R"),
        ("back", 0, "ERROR failed T"),
    ]);
    let answer = fleet.run(&["traces", "{status:500} and {failed}"]);
    assert_eq!(answer.list_sizes(), [(T, 3, 0)]);
    assert_eq!(answer.traces[0]["ids"], json!([T, R]));
    assert_eq!(
        fleet.run(&["traces", "{*}"]).list_sizes(),
        [(T, 3, 0), (S, 1, 0)]
    );
    assert_eq!(fleet.count(&["{failed} and not {status:500}"]), 0);
    assert_eq!(fleet.count(&["{status:500} and not {failed}"]), 0);
    assert_eq!(fleet.count(&["{*}", "--no-link"]), 3);
    for id in [T, R] {
        assert_eq!(fleet.run(&["trace", id]).list_sizes(), [(T, 3, 0)]);
    }
    assert_eq!(
        fleet.run(&["trace", R, "--no-link"]).list_sizes(),
        [(R, 1, 0)]
    );
    assert_eq!(
        fleet.run(&["traces", "{failed}", "--by=status"]).rows,
        [("500".into(), 1)].into()
    );
    let rows = fleet.run(&["traces", "{served}", "--by=currency"]).rows;
    assert_eq!(rows, [("GBP".into(), 1), ("(absent)".into(), 1)].into());
    let rows = fleet
        .run(&["traces", "{status:500}", "--by=first_error.node"])
        .rows;
    assert_eq!(rows, [("back".into(), 1)].into());
    assert_eq!(
        fleet
            .run_once(&["search", &format!("request_id:{R}")])
            .get_counts()
            .0,
        2
    );
}

#[test]
fn a_retried_request_shares_the_proxys_line() {
    let fleet = Fleet::start(&[
        ("proxy", 0, "INFO a R"),
        ("first", 0, "INFO started T R"),
        ("first", 0, "INFO again T R"),
        ("second", 0, "INFO b U R"),
    ]);
    let answer = fleet.run(&["trace", R]);
    assert_eq!(answer.list_sizes(), [(U, 2, 0), (T, 2, 1)]);
    assert_eq!(
        answer.traces[1]["shared_events"][0]["id"],
        answer.traces[0]["events"][0]["id"]
    );
    assert_eq!(
        fleet.run(&["traces", "{a} and not {b}"]).list_sizes(),
        [(T, 3, 0)]
    );
    assert_eq!(fleet.count(&["{a} times 2"]), 0);
    assert_eq!(
        fleet
            .run(&["traces", "{a}", "--key=request_id"])
            .list_sizes(),
        [(R, 4, 0)]
    );
    let text = fleet.cluster.client.run(&["trace", R]).unwrap().stdout;
    assert!(
        String::from_utf8(text)
            .unwrap()
            .contains(&format!("shown above in trace {U}"))
    );
}

#[test]
fn a_pair_links_only_within_the_margin_but_from_outside_the_window() {
    let fleet = Fleet::start(&[
        ("pairs", 2, "INFO linked T R"),
        ("proxy", 4, "INFO b R"),
        ("app", 6, "INFO a T"),
        ("proxy", 7, "INFO late R"),
        ("pairs", 5, "INFO linked U S"),
        ("proxy", 9, "INFO c S"),
    ]);
    let options = [&format_since(6), "--margin=130s", "--lookback=0s"];
    assert_eq!(
        fleet.count(&[&["{a} and not {b}"], &options[..]].concat()),
        0
    );
    let answer = fleet.run(&[&["traces", "{a or late}"], &options[..]].concat());
    assert_eq!(answer.list_sizes(), [(R, 1, 0), (T, 2, 0)]);
    assert_eq!(
        fleet.run(&["trace", R, "--margin=1s"]).list_sizes(),
        [(T, 4, 0)]
    );
    // The only line with the trace ID is outside the timeline.
    let answer = fleet.run(&[
        "traces",
        "{c}",
        &format_since(9),
        "--margin=5m",
        "--lookback=0s",
    ]);
    assert_eq!(answer.list_sizes(), [(U, 2, 0)]);
}

#[test]
fn a_value_with_over_100_parents_in_an_hour_links_nothing() {
    for (parent_count, expected) in [(100, 100), (101, 1)] {
        let lines = Vec::from_iter(
            (1..=parent_count)
                .map(|number| format!("INFO started trace_id={number:x<32} R").replace('x', "e")),
        );
        let mut events = Vec::from_iter(
            lines
                .iter()
                .zip(0..)
                .map(|(line, index)| ("app", index % 2 * 50, line.as_str())),
        );
        events.push(("proxy", 50, "INFO a R"));
        let fleet = Fleet::start(&events);
        assert_eq!(
            fleet.count(&["{a}", &format_since(49), "--limit=3"]),
            expected
        );
    }
}

#[test]
fn an_unpaired_request_id_is_only_possible_while_a_node_is_missing() {
    let mut fleet = Fleet::start(&[
        ("proxy", 0, "INFO a R"),
        ("proxy", 0, "INFO a S"),
        ("lost", 0, "INFO linked T R"),
        ("app", 0, "INFO linked U S"),
    ]);
    assert_eq!(fleet.run(&["traces", "{a}"]).get_counts(), (2, 2));
    fleet.cluster.kill_agent("lost").unwrap();
    fleet.cluster.client.stall_timeout = None;
    let answer = fleet.run(&["traces", "{a}"]);
    assert_eq!(answer.get_counts(), (2, 1));
    assert_eq!(answer.summary["count"]["exact"], false);
    assert_eq!(
        (&answer.traces[1]["trace_id"], &answer.traces[1]["match"]),
        (&json!(R), &json!("possible"))
    );
    let answer = fleet.run(&["traces", "{a}", "--certain"]);
    assert_eq!(
        (answer.get_counts(), answer.list_sizes()),
        ((1, 1), vec![(U, 2, 0)])
    );
}

#[test]
fn link_fields_follow_a_chain_from_the_key_outwards() {
    let fleet = Fleet::start(&[
        ("app", 0, "INFO enqueued T task_id=7 took=5ms"),
        ("worker", 1, "INFO submitted task_id=7 queue_id=9"),
        ("mail", 3, "WARN deferred queue_id=9"),
        ("mail", 5, "WARN deferred queue_id=7"),
        ("worker", 9, "INFO cleaned task_id=7"),
    ]);
    let links = ["--link=task_id", "--link=queue_id"];
    let run = |arguments: &[&str]| fleet.run(&[arguments, &links].concat());
    let answer = run(&["traces", "{enqueued} then {deferred}"]);
    assert_eq!(answer.list_sizes(), [(T, 4, 0)]);
    assert_eq!(answer.traces[0]["ids"], json!([T, "7", "9"]));
    assert_eq!(answer.summary["notices"], json!([]));
    assert_eq!(run(&["trace", "9"]).list_sizes(), [(T, 4, 0)]);
    assert_eq!(run(&["traces", "{*} and duration>1s"]).get_counts().0, 0);
    assert_eq!(fleet.count(&["{*} and duration>7m", "--key=task_id"]), 1);

    let reversed = fleet.run(&["traces", "{enqueued} then {deferred}", links[1], links[0]]);
    assert_eq!(reversed.get_counts().0, 0);
    assert!(
        reversed.summary["notices"]
            .to_string()
            .contains("use --link task_id --link queue_id")
    );

    let config = std::fs::read_to_string(&fleet.cluster.client.config).unwrap();
    std::fs::write(
        &fleet.cluster.client.config,
        format!("link = [\"task_id\"]\n{config}"),
    )
    .unwrap();
    assert_eq!(fleet.run(&["trace", T]).list_sizes(), [(T, 3, 0)]);
    assert_eq!(
        fleet.run(&["trace", T, "--no-link"]).list_sizes(),
        [(T, 1, 0)]
    );
}

#[test]
fn a_64_bit_id_belongs_to_each_128_bit_id_that_ends_in_it() {
    let other = format!("1111222233334444{}", &T[16..]);
    let fleet = Fleet::start(&[
        ("old", 0, &format!("INFO received trace_id={}", &T[16..])),
        ("new", 0, "INFO charged T"),
        ("new", 200, &format!("INFO charged trace_id={other}")),
        ("new", 0, "INFO alone U"),
    ]);
    assert_eq!(
        fleet
            .run(&["traces", "{received} and {charged}"])
            .list_sizes(),
        [(&other[..], 2, 0), (T, 1, 1)]
    );
    assert_eq!(fleet.count(&["{received} and {charged}"]), 2);
    assert_eq!(fleet.count(&["{charged} times 2"]), 0);
    assert_eq!(
        fleet.run(&["trace", &T[16..]]).list_sizes(),
        [(&other[..], 2, 0), (T, 1, 1)]
    );
    assert_eq!(fleet.run(&["trace", &U[16..]]).list_sizes(), [(U, 1, 0)]);
}

#[test]
fn extracted_fields_serve_filters_groups_and_keys() {
    let fleet = Fleet::start(&[
        ("app", 0, "INFO Order ORD-1 enqueued T"),
        ("app", 0, "INFO Order ORD-2 enqueued U"),
        ("worker", 1, "INFO Shipped ORD-1 with ord-2"),
        ("worker", 1, "INFO Billed order=ORD-1"),
    ]);
    let run = |arguments: &[&str]| {
        fleet.run(&[arguments, &[r"--extract=(?i)(?<order>ORD-\d+)"]].concat())
    };
    assert_eq!(run(&["stats", "order:*", "--by=order"]).rows["ORD-1"], 3);
    assert_eq!(
        run(&["stats", "not order:ORD-1", "--by=node"]).rows,
        [("app".into(), 1)].into()
    );
    assert_eq!(run(&["fields"]).rows["order"], 4);
    let lost = "{enqueued} and not {Shipped}";
    assert_eq!(
        run(&["traces", lost, "--key=order"]).list_sizes(),
        [("ORD-2", 1, 0)]
    );
    assert_eq!(
        run(&["traces", lost, "--link=order"]).list_sizes(),
        [(U, 1, 0)]
    );
    assert_eq!(
        run(&["trace", "ORD-1", "--key=order"]).list_sizes(),
        [("ORD-1", 3, 0)]
    );
    for regex in ["ORD", "(?<level>a)", "(?<a>"] {
        let output = fleet
            .cluster
            .client
            .run(&["search", "*", "--extract", regex])
            .unwrap();
        assert!(
            output.exit_code == 2 && output.stderr.contains("--extract"),
            "{}",
            output.stderr
        );
    }
}

#[test]
fn the_facts_of_the_recorded_stack_hold() {
    let Some(logs) = find_sample("real-stack") else {
        return;
    };
    let fleet = Fleet {
        _machine: share_machine(),
        cluster: start_cluster(&logs),
        logs: None,
    };
    let extract = r"--extract=(?<order_id>ORD-\d+)";
    let lost = r#"{enqueued} and not {"Shipment created"}"#;
    for is_indexed in [false, true] {
        if is_indexed {
            fleet.cluster.client.wait_until_indexed().unwrap();
        }
        assert_eq!(fleet.count(&["{*}", "--limit=0"]), 15_579);
        assert_eq!(
            fleet.count(&["{node:lb-1 status:500} and {Traceback}", "--limit=0"]),
            229
        );
        assert_eq!(
            fleet.count(&[lost, extract, "--key=order_id", "--settle=0s"]),
            60
        );
        let answer = fleet.run_once(&["traces", lost, extract, "--link=order_id"]);
        assert_eq!(answer.traces.len(), 60);
        assert!(
            answer
                .traces
                .iter()
                .all(|trace| trace["events"].to_string().contains(r#""node":"lb-1""#))
        );
    }
}

/// A request with two attempts, the first of which starts a task.
const RETRIED_REQUEST: [Event<'static>; 7] = [
    ("proxy", 0, "INFO forwarded R"),
    ("first", 0, "INFO attempt T R task_id=J-17"),
    ("first", 0, "ERROR task failed task_id=J-17"),
    ("first", 0, "WARN pool exhausted"),
    ("proxy", 0, "WARN upstream slow"),
    ("second", 0, "INFO attempt U R"),
    ("second", 0, "WARN cache cold"),
];

#[test]
fn raw_output_has_a_shared_line_once() {
    let fleet = Fleet::start(&RETRIED_REQUEST);
    let run = |arguments: &[&str]| fleet.cluster.client.run(arguments).unwrap().stdout;
    let saved = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&saved, run(&["trace", R, "--output=ndjson"])).unwrap();
    let raw = run(&["trace", R, "--output=raw"]);
    assert_eq!(str::from_utf8(&raw).unwrap().lines().count(), 3);
    assert_eq!(
        run(&["show", saved.path().to_str().unwrap(), "--output=raw"]),
        raw
    );
}

#[test]
fn nearby_events_are_those_of_every_trace_and_repeat_no_line() {
    let fleet = Fleet::start(&RETRIED_REQUEST);
    let arguments = ["trace", R, "--link=task_id", "--output=raw", "--nearby"];
    let output = String::from_utf8(fleet.cluster.client.run(&arguments).unwrap().stdout).unwrap();
    for text in [
        "task failed",
        "pool exhausted",
        "upstream slow",
        "cache cold",
    ] {
        assert_eq!(output.matches(text).count(), 1, "{text}: {output}");
    }
}

#[test]
fn jaegers_lookup_has_every_trace_of_an_id_with_the_configured_links() {
    let fleet = Fleet::start(&RETRIED_REQUEST);
    let config = fleet
        .cluster
        .get_node_directory("proxy")
        .join("../../client.toml");
    let settings = std::fs::read_to_string(&config).unwrap();
    std::fs::write(config, format!("link = ['task_id']\n{settings}")).unwrap();
    let server = Server::start(&fleet.cluster.client);
    let fetch_traces = |id| {
        let (_, mut bodies) = server.fetch_path(&format!("/api/traces/{id}"));
        bodies.next().unwrap()["data"].take()
    };
    let trace_count = fetch_traces(R).as_array().unwrap().len();
    let has_linked_line = fetch_traces(T).to_string().contains("task failed");
    assert_eq!((trace_count, has_linked_line), (2, true));
}

/// The strings of the members called `name` at any depth of `value`.
fn list_members(value: &Value, name: &str) -> Vec<String> {
    let children = (value.as_array().into_iter().flatten()).chain(
        value
            .as_object()
            .into_iter()
            .flat_map(|object| object.values()),
    );
    let own = value[name].as_str().map(String::from);
    (own.into_iter()
        .chain(children.flat_map(|child| list_members(child, name))))
    .collect()
}

/// Those of `texts` that are log lines, in ascending order.
fn sort_log_lines(texts: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut lines = Vec::from_iter(
        texts
            .into_iter()
            .filter(|text| text.starts_with("2026-06-01T")),
    );
    lines.sort_unstable();
    lines
}

/// `R` leads to two traces, which share the proxy's line. Each has another line on the missing node.
#[test]
fn every_output_has_the_lines_of_ndjson_once_beside_a_missing_node() {
    let lost_events = [("lost", 0, "INFO stored T"), ("lost", 0, "INFO stored U")];
    let mut fleet = Fleet::start(&[&RETRIED_REQUEST[..], &lost_events].concat());
    fleet.cluster.kill_agent("lost").unwrap();
    let read_log = |node| {
        std::fs::read_to_string(
            fleet
                .logs
                .as_ref()
                .unwrap()
                .path()
                .join(format!("{node}/{node}.log")),
        )
        .unwrap()
    };
    let logs = ["proxy", "first", "second"].map(read_log).concat();
    let select_lines = |words: &[&str]| {
        let lines = words
            .iter()
            .flat_map(|word| logs.lines().filter(move |line| line.contains(word)));
        sort_log_lines(lines.map(String::from))
    };
    let run_command = |arguments: &[&str], format: &str| {
        let output = fleet
            .cluster
            .client
            .run(&[arguments, &["--output", format]].concat())
            .unwrap();
        assert_eq!(output.exit_code, 3, "{arguments:?}: {}", output.stderr);
        String::from_utf8(output.stdout).unwrap()
    };
    let server = Server::start(&fleet.cluster.client);
    let fetch_json = |path: &str| {
        let (status, records) = server.fetch_path(path);
        assert_eq!(status, 200, "{path}");
        Value::from_iter(records)
    };

    for (is_nearby, words) in [(false, &["INFO"][..]), (true, &["INFO", "WARN", "ERROR"])] {
        let expected = select_lines(words);
        let lookup = &["trace", R, "--nearby"][..2 + usize::from(is_nearby)];
        let saved = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&saved, run_command(lookup, "ndjson")).unwrap();
        for arguments in [lookup, &["show", saved.path().to_str().unwrap()]] {
            let ndjson = run_command(arguments, "ndjson");
            let records =
                Value::from_iter(ndjson.lines().map(|line| line.parse::<Value>().unwrap()));
            assert_eq!(
                sort_log_lines(list_members(&records, "text")),
                expected,
                "{arguments:?}"
            );
            let raw = run_command(arguments, "raw");
            assert_eq!(
                sort_log_lines(raw.lines().map(String::from)),
                expected,
                "{arguments:?}"
            );
            assert_eq!(raw.lines().count(), expected.len(), "{arguments:?}");
        }
        let records = fetch_json(&format!(
            "/api/v1/trace?query={R}&nearby={is_nearby}&stall-timeout=30s"
        ));
        assert_eq!(
            sort_log_lines(list_members(&records, "text")),
            expected,
            "nearby={is_nearby}"
        );
    }

    // Jaeger shows one trace at a time, so each has the shared line.
    let expected = [U, T].map(|id| (id.to_owned(), select_lines(&["forwarded", id])));
    let unknown_id = T.replace('4', "5");
    for path in [
        format!("/api/traces/{R}"),
        format!("/api/traces?traceID={T}&traceID={unknown_id}&traceID={R}"),
        "/api/traces?service=proxy&start=1".into(),
        format!("/api/v3/traces/{R}"),
        "/api/v3/traces?query.serviceName=proxy&query.startTimeMin=2026-01-01T00:00:00Z".into(),
    ] {
        // These routes have the default stall timeout, which a busy machine can exceed.
        let mut body = Value::Null;
        let lacks_only_lost_node = || {
            body = Value::from_iter(server.fetch_path(&path).1)[0].take();
            let text = body.to_string();
            let coverage_count = text.matches("nodes complete").count();
            assert!(!text.contains("incomplete: 3 of 4"), "{path}: {text}");
            Ok(coverage_count > 0
                && text
                    .matches("\"3 of 4 nodes complete; not covered: lost\"")
                    .count()
                    == coverage_count)
        };
        insitu_testkit::wait_until(
            "only `lost` is missing",
            std::time::Duration::from_secs(60),
            lacks_only_lost_node,
        )
        .unwrap();
        let (items, id_name, text_name) = match path.contains("/v3/") {
            true => (&body["result"]["resourceSpans"], "traceId", "stringValue"),
            false => (&body["data"], "traceID", "value"),
        };
        let mut texts: BTreeMap<String, Vec<String>> = BTreeMap::new();
        for item in items.as_array().unwrap() {
            let trace_id = list_members(item, id_name).remove(0);
            texts
                .entry(trace_id)
                .or_default()
                .extend(list_members(item, text_name));
        }
        let traces = texts
            .into_iter()
            .map(|(id, texts)| (id, sort_log_lines(texts)));
        assert_eq!(Vec::from_iter(traces), expected, "{path}");
    }
}

#[test]
fn a_query_without_links_changes_no_later_answer() {
    let fleet = Fleet::start(&[
        ("proxy", 0, "ERROR refused R"),
        ("shop", 0, "ERROR declined T R"),
    ]);
    for node in ["proxy", "shop"] {
        let path = fleet
            .logs
            .as_ref()
            .unwrap()
            .path()
            .join(format!("{node}/{node}.log"));
        let idle_since = std::time::SystemTime::now() - std::time::Duration::from_secs(7_200);
        std::fs::File::open(path)
            .unwrap()
            .set_modified(idle_since)
            .unwrap();
    }
    fleet.cluster.client.wait_until_indexed().unwrap();
    for (flags, expected) in [(&["--no-link"][..], 0), (&[], 1), (&["--no-link"], 0)] {
        let answer = fleet.run_once(&[&["traces", "{refused} and {declined}"], flags].concat());
        assert_eq!(answer.get_counts().0, expected, "{flags:?}");
    }
}

#[test]
fn every_plan_links_through_a_request_id_that_is_also_the_trace_id() {
    let edge_line = format!("INFO received request_id={T} order_id=ORD-1");
    let fleet = Fleet::start(&[
        ("edge", 0, &edge_line),
        ("backend", 0, "ERROR charge T"),
        ("worker", 0, "INFO shipped order_id=ORD-1"),
    ]);
    let count_matches = |pattern| fleet.count(&[pattern, "--link=order_id"]);
    assert_eq!(count_matches("{charge} and {shipped}"), 1);
    assert_eq!(count_matches("{charge} and not {shipped}"), 0);
}

#[test]
fn every_plan_finds_the_parent_of_a_linked_trace_id_that_is_also_a_request_id() {
    let fleet = Fleet::start(&[
        ("checkout", 0, "INFO ordered T order_id=ORD-1"),
        ("stock", 0, &format!("INFO reserved U request_id={T}")),
        ("proxy", 0, &format!("INFO proxied request_id={T}")),
        ("proxy", 0, "INFO proxied R"),
        ("worker", 0, "ERROR failed order_id=ORD-1"),
    ]);
    let count_matches = |pattern| fleet.count(&[pattern, "--link=order_id"]);
    assert_eq!(count_matches("{failed} and {proxied}"), 0);
    assert_eq!(count_matches("{failed} and not {proxied}"), 1);
}

#[test]
fn lookup_finds_a_trace_that_has_only_linked_lines_in_the_window() {
    let fleet = Fleet::start(&[
        ("checkout", 0, "INFO enqueued T order_id=ORD-1"),
        ("checkout", 0, "INFO enqueued U order_id=ORD-2"),
        ("worker", 180, "INFO shipped order_id=ORD-1"),
    ]);
    let look_up = |id| fleet.run_once(&["trace", id, "--link=order_id", &format_since(170)]);
    assert_eq!(look_up(T).list_sizes(), [(T, 1, 0)]);
    assert_eq!(look_up(U).list_sizes(), []);
}

#[test]
fn grouping_needs_a_free_step() {
    let fleet = Fleet::start(&[("checkout", 0, "INFO finished status=503 T")]);
    let pattern = Vec::from_iter((500..516).map(|status| format!("{{status:{status}}}")));
    let arguments = ["traces", &pattern.join(" or "), "--by=tenant"];
    let output = fleet.cluster.client.run(&arguments).unwrap();
    assert!(output.stderr.contains("at most 15 steps"));
}

#[test]
fn join_is_planned_by_the_bytes_of_its_group_values() {
    let format_line = |index: u32| {
        format!(
            "ERROR failed trace_id={index:08x}{} detail={index:x<900}",
            &T[8..]
        )
    };
    let lines = Vec::from_iter((1..=4_000).map(format_line));
    let nodes = ["first", "second"].into_iter().cycle();
    let events = Vec::from_iter(nodes.zip(&lines).map(|(node, line)| (node, 0, &line[..])));
    let fleet = Fleet::start(&events);
    for (field, expected_plan) in [("level", "one owner"), ("detail", "on 2 owners")] {
        let answer = fleet.run_once(&["traces", "{failed}", "--by", field, "--explain"]);
        let plan = answer.summary["plan"]["description"].as_str().unwrap();
        assert!(plan.contains(expected_plan), "{plan}");
        assert_eq!(answer.get_counts().0, 4_000);
    }
}

/// `job` is a field that `request_count` traces log over `minute_count` minutes, and one failure logs alone.
fn start_batch_fleet(job: &str, request_count: i64, minute_count: i64) -> Fleet {
    let format_line = |index| format!("INFO enqueued trace_id={index:08x}{} {job}", &T[8..]);
    let lines = Vec::from_iter((1..=request_count).map(format_line));
    let minutes = (0..minute_count).cycle();
    let mut events = Vec::from_iter(
        minutes
            .zip(&lines)
            .map(|(minute, line)| ("api", minute, &line[..])),
    );
    let failure = format!("ERROR failed {job}");
    events.push(("worker", minute_count, &failure));
    Fleet::start(&events)
}

#[test]
fn a_large_batch_is_in_all_its_traces() {
    for (job, minute_count) in [("job_id=J-1", 30), ("job_id=J-2", 1)] {
        let fleet = start_batch_fleet(job, 1_500, minute_count);
        let answer = fleet.run(&[
            "traces",
            "{enqueued} and {failed}",
            "--link=job_id",
            "--limit=2",
        ]);
        assert_eq!(answer.summary["status"], "complete");
        assert_eq!(answer.get_counts(), (1_500, 1_500));
        assert_eq!(
            Vec::from_iter(answer.list_sizes().iter().map(|size| size.1 + size.2)),
            [2, 2]
        );
        assert_eq!(
            fleet.count(&["{enqueued} and not {failed}", "--link=job_id"]),
            0
        );
    }
}

#[test]
fn a_constant_is_flagged_if_the_result_needs_its_links() {
    for (job, value, request_count) in [("job_id=J-1", "J-1", 10_001), ("R", R, 101)] {
        let fleet = start_batch_fleet(job, request_count, 2);
        for plan in PLANS {
            let run = |arguments: &[&str]| {
                fleet.run_once(&[arguments, plan, &["--link=job_id"]].concat())
            };
            let absences = run(&["traces", "{enqueued} and not {failed}", "--limit=0"]);
            assert_eq!(absences.summary["status"], "truncated", "{plan:?}");
            assert_eq!(absences.summary["count"]["exact"], false);
            assert_eq!(absences.get_counts().1, 0);
            let timelines = run(&["traces", "{enqueued}", "--limit=1"]);
            assert_eq!(timelines.summary["status"], "truncated");
            assert_eq!(timelines.summary["count"]["exact"], true);
            assert_eq!(run(&["trace", value]).summary["status"], "truncated");
            assert_eq!(
                run(&["traces", "{enqueued}", "--limit=0"]).summary["status"],
                "complete"
            );
        }
    }
}

#[test]
fn a_zero_value_of_many_traces_is_no_batch() {
    for value in [
        "0",
        "00000000-0000-0000-0000-000000000000",
        "Unknown",
        "NaN",
    ] {
        let fleet = start_batch_fleet(&format!("job_id={value}"), 101, 2);
        let answer = fleet.run_once(&["traces", "{enqueued} and {failed}", "--link=job_id"]);
        assert_eq!(answer.get_counts(), (0, 0), "{value}");
        assert_eq!(answer.summary["status"], "complete");
    }
}

#[test]
fn a_constant_of_traces_that_cannot_match_is_not_flagged() {
    let format_line = |index| format!("INFO polled trace_id={index:08x}{} R", &T[8..]);
    let lines = Vec::from_iter((1..=150).map(format_line));
    let mut events = Vec::from_iter(lines.iter().map(|line| ("api", 0, &line[..])));
    events.extend([
        ("proxy", 0, "INFO served R"),
        ("api", 0, "INFO checkout took=5ms U"),
    ]);
    let fleet = Fleet::start(&events);
    for plan in PLANS {
        for pattern in ["{checkout} and duration<1s", "{checkout} and not {served}"] {
            let answer = fleet.run_once(&[&["traces", pattern], plan].concat());
            assert_eq!(answer.summary["status"], "complete", "{pattern} {plan:?}");
            assert_eq!(answer.get_counts(), (1, 1));
        }
    }
}

#[test]
fn a_constant_without_lines_of_its_own_is_not_flagged() {
    let lines = Vec::from_iter(
        (1..=150).map(|index| format!("INFO started trace_id={index:08x}{} R", &T[8..])),
    );
    let mut events = Vec::from_iter(
        (0..30)
            .cycle()
            .zip(&lines)
            .map(|(minute, line)| ("api", minute, &line[..])),
    );
    events.push(("proxy", 0, "INFO served S"));
    assert_eq!(
        Fleet::start(&events).run(&["traces", "{*}"]).summary["status"],
        "complete"
    );
}

#[test]
fn lookup_of_a_request_id_is_possible_while_its_pair_may_be_missing() {
    let mut fleet = Fleet::start(&[
        ("proxy", 0, "INFO served R"),
        ("proxy", 0, "INFO served U"),
        ("backend", 0, "INFO started T R"),
    ]);
    fleet.cluster.kill_agent("backend").unwrap();
    for (id, certain_count, expected) in [(R, 0, "possible"), (U, 1, "certain")] {
        let answer = fleet.run_once(&["trace", id, "--coordinator=proxy"]);
        assert_eq!(answer.get_counts(), (1, certain_count));
        assert_eq!(answer.traces[0]["match"], expected);
    }
}

#[test]
fn without_links_a_request_id_has_its_low_half_in_the_join_and_in_the_timeline() {
    let request = format!("INFO served request_id={T}");
    let short = format!("ERROR failed trace_id={}", &T[16..]);
    let fleet = Fleet::start(&[
        ("proxy", 0, &request),
        ("backend", 0, &short),
        ("backend", 0, "INFO started U order_id=ORD-1"),
    ]);
    for flags in [&["--no-link"][..], &["--no-link", "--link=order_id"]] {
        let answer = fleet.run(&[&["traces", "{served} or {failed}"], flags].concat());
        assert_eq!(answer.list_sizes(), [(T, 2, 0)], "{flags:?}");
        assert_eq!(answer.get_counts(), (1, 1));
    }
}

#[test]
fn truncated_timeline_keeps_a_match_with_two_duration_bounds() {
    let mut events = vec![("api", 0, "INFO polled T"); 50];
    events.push(("api", 2, "ERROR failed T"));
    let pattern = "{failed} and duration>1m and duration<5m";
    let answer = Fleet::start(&events).run_once(&["traces", pattern, "--max-timeline-events=10"]);
    let trace = &answer.traces[0];
    assert_eq!(
        trace["events"].as_array().unwrap().last().unwrap()["matched"],
        true
    );
    assert_eq!(
        (&trace["truncated"], &trace["whole"]),
        (&json!(true), &json!(false))
    );
}

#[test]
fn linked_lines_outlast_the_loss_of_their_pairs_in_the_fetch() {
    const TRACE_COUNT: usize = 20_000;
    let format_lines = |index| {
        let request = format!("request_id={index:08x}{}", &R[8..]);
        let trace = format!("trace_id={index:08x}{}", &T[8..]);
        [
            ("proxy", format!("INFO served {request}")),
            ("gateway", format!("INFO received {trace} {request}")),
            ("backend", format!("ERROR failed {trace}")),
        ]
    };
    let lines = Vec::from_iter((1..=TRACE_COUNT).flat_map(format_lines));
    let mut fleet = Fleet::start(&Vec::from_iter(
        lines.iter().map(|(node, line)| (*node, 0, &line[..])),
    ));
    let client = fleet.cluster.client.clone();
    let query = Query::traces("{served} and {failed}", ALL_TIME)
        .with_limit(None)
        .with_arguments(&["--coordinator=backend", "--plan-owner-count=2"]);
    let answer = run_export(&client, &query, || {
        fleet.cluster.kill_agent("gateway").unwrap()
    });
    assert_eq!(answer.traces.len(), TRACE_COUNT);
    let sizes = Vec::from_iter(answer.traces.iter().map(|trace| trace.events.len()));
    assert_eq!((sizes[0], sizes.iter().min()), (3, Some(&2)));
}

#[test]
fn later_revision_over_the_tuple_budget_keeps_the_healthy_nodes() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let mut texts: BTreeMap<&str, String> = BTreeMap::new();
    // After a burst, the search for the window that fits takes several steps, and each links the proxy's IDs.
    let times = (0..20_000)
        .map(|index| index * 100)
        .chain((10..610).map(|second| second * SECOND));
    for (index, time) in times.enumerate() {
        let request = format!("request_id={index:08x}{}", &R[8..]);
        let trace = format!("trace_id=1{index:07x}{}", &T[8..]);
        let mut add_line = |node, delay, line: String| {
            let time = format_time(FLEET_START + time + delay);
            *texts.entry(node).or_default() += &format!("{time} INFO {line}\n");
        };
        add_line("gateway", 0, format!("received {trace} {request}"));
        if index % 2 == 0 {
            add_line(
                if index % 90 == 0 {
                    "late"
                } else {
                    ["payment-0", "payment-1"][index / 2 % 2]
                },
                20,
                format!("retrying {trace}"),
            );
        }
        for delay in [50, 60, 70] {
            add_line("proxy", delay, format!("proxied {request}"));
        }
    }
    for (node, text) in texts {
        std::fs::create_dir(logs.path().join(node)).unwrap();
        std::fs::write(logs.path().join(node).join("app.log"), text).unwrap();
        std::fs::write(
            logs.path().join(node).join("insitu.toml"),
            "[limits]\nmax_join_tuples = 8000",
        )
        .unwrap();
    }
    let cluster = start_cluster(logs.path());
    let query = Query::traces(
        "{retrying} then {proxied}",
        FLEET_START - 45 * MINUTE..FLEET_START + 15 * MINUTE,
    )
    .with_limit(Some(0))
    .with_arguments(&["--coordinator=gateway", "--stall-timeout=5m"]);
    cluster.pause_agent("late").unwrap();
    let query = Query {
        revisions: true,
        ..query
    };
    let answer = run_export(&cluster.client, &query, || {
        cluster.resume_agent("late").unwrap()
    });
    for node in &answer.summary.coverage.nodes {
        assert_eq!(node.reason.as_deref(), Some("budget"), "{node:?}");
    }
    assert!(answer.summary.count.total > 0);
}

#[test]
fn chain_that_no_clock_error_allows_is_no_match() {
    let fleet = Fleet::start(&[
        ("checkout", 0, "INFO confirmed T"),
        ("payment", 0, "INFO charged T"),
        ("checkout", 0, "INFO cancelled T"),
        ("checkout", 0, "INFO cancelled U"),
        ("checkout", 0, "INFO confirmed U"),
        ("payment", 0, "INFO charged U"),
    ]);
    let answer = fleet.run(&["traces", "{cancelled} then {charged} then {confirmed}"]);
    assert_eq!(answer.get_counts(), (1, 0));
    assert_eq!(answer.list_sizes(), [(U, 3, 0)]);
}

#[test]
fn duration_of_an_unpaired_request_id_is_possible_while_its_pair_may_be_missing() {
    let served = format!("INFO served request_id={T}");
    let pair = format!("INFO retried U request_id={T}");
    let mut fleet = Fleet::start(&[
        ("api", 0, "INFO started T took=5ms"),
        ("api", 1, &served),
        ("api", 0, "INFO started U"),
        ("api", 1, "INFO finished U"),
        ("backend", 0, &pair),
    ]);
    let arguments = ["traces", "{started} and duration>3s", "--coordinator=api"];
    assert_eq!(fleet.run(&arguments).list_sizes(), [(U, 4, 0)]);
    fleet.cluster.kill_agent("backend").unwrap();
    let answer = fleet.run(&arguments);
    assert_eq!(answer.get_counts(), (2, 1));
    let possible = &answer.traces[1];
    assert_eq!([&possible["trace_id"], &possible["match"]], [T, "possible"]);
    assert!(possible["reason"].as_str().unwrap().contains("request ID"));
}

#[test]
fn coverage_of_timelines_contains_their_events_with_an_unbounded_margin() {
    let fleet = Fleet::start(&[("api", 0, "INFO started T"), ("api", 10, "INFO finished T")]);
    let until = format!("--until={}", format_time(FLEET_START + MINUTE));
    for [command, text] in [["trace", T], ["traces", "{started}"]] {
        let answer = fleet.run_once(&[command, text, &until, "--margin=all"]);
        let last_time = answer.traces[0]["events"][1]["time"].as_str().unwrap();
        let end = answer.summary["coverage"]["timelines"]["to"]
            .as_str()
            .unwrap();
        assert!(last_time < end, "{command}: {last_time} is after {end}");
    }
}

/// 3,000 traces share the request ID `R`, and `request_count` others log `job_count` job IDs each.
fn check_unrelated_constant(request_count: u64, job_count: u64) {
    let format_poll = |index| format!("INFO polled trace_id={}{index:08x} R", &T[..24]);
    let format_request = |index| {
        let jobs = String::from_iter((0..job_count).map(|job| format!(" job_id=J{index}-{job}")));
        format!("INFO checkout trace_id={}{index:08x}{jobs}", &U[..24])
    };
    let requests = (1..=request_count).map(format_request);
    let lines = Vec::from_iter((1..=3_000).map(format_poll).chain(requests));
    let mut events = Vec::from_iter(lines.iter().map(|line| ("api", 0, &line[..])));
    events.push(("proxy", 0, "INFO served R"));
    let pattern = "{checkout} and not {served}";
    let answer = Fleet::start(&events).run_once(&["traces", pattern, "--link=job_id", "--limit=0"]);
    assert_eq!(answer.summary["reason"], Value::Null);
    assert_eq!(answer.get_counts(), (request_count, request_count));
}

#[test]
fn false_positive_of_a_link_filter_leads_to_no_constant() {
    check_unrelated_constant(3_000, 0);
}

#[test]
fn search_for_constants_stays_within_the_link_limit_of_a_reply() {
    check_unrelated_constant(27_000, 10);
}

#[test]
fn search_for_constants_allows_for_many_children_of_each_trace() {
    check_unrelated_constant(9_000, 30);
}

#[test]
fn constant_in_the_rarest_step_truncates_only_if_its_traces_have_the_other_steps() {
    let format_line = |index| format!("INFO polled trace_id={index:08x}{} R", &T[8..]);
    let lines = Vec::from_iter((1..=150).map(format_line));
    let mut events = Vec::from_iter(lines.iter().map(|line| ("api", 0, &line[..])));
    events.extend([("proxy", 0, "INFO refused R"), ("api", 0, "INFO refused U")]);
    events.extend([("api", 0, "INFO checkout U"); 3]);
    let fleet = Fleet::start(&events);
    for (pattern, count, status) in [
        ("{checkout} and {refused}", 1, "complete"),
        ("({refused} then {checkout}) or {absent}", 1, "complete"),
        ("{level:info} and {checkout} and {refused}", 1, "complete"),
        ("{polled} and {refused}", 0, "truncated"),
        ("({checkout} or {polled}) and {refused}", 1, "truncated"),
    ] {
        let answer = fleet.run(&["traces", pattern]);
        assert_eq!(answer.summary["status"], status, "{pattern}");
        assert_eq!(answer.get_counts(), (count, count), "{pattern}");
    }
}

#[test]
fn timeline_is_not_whole_if_its_links_exceed_the_limit() {
    let format_line = |index: u32| {
        let jobs = String::from_iter((0..1_800).map(|job| format!(" job_id=J{index}-{job}")));
        format!(
            "INFO enqueued trace_id={:08x}{}{jobs}",
            index / 6 + 1,
            &T[8..]
        )
    };
    let lines = Vec::from_iter((0..600).map(format_line));
    let nodes = ["a", "b", "c", "d", "e", "f"].into_iter().cycle();
    let mut events = Vec::from_iter(nodes.zip(&lines).map(|(node, line)| (node, 0, &line[..])));
    events.push(("worker", 0, "INFO done job_id=J1-0"));
    let arguments = [
        "traces",
        "{enqueued}",
        "--link=job_id",
        "--timeout=10m",
        "--stall-timeout=10m",
    ];
    let answer = Fleet::start(&events).run_once(&arguments);
    assert_eq!(answer.summary["status"], "truncated");
    let incomplete_traces = answer.traces.iter().filter(|trace| trace["whole"] == false);
    assert_eq!(incomplete_traces.count(), 100);
}

/// Each of 500 traces is in each of 1,100 batches, which makes more links than one reply holds.
fn check_large_batches(pattern: &str, expected_count: u64) {
    let batches = String::from_iter((0..1_100).map(|batch| format!(" batch_id=B-{batch}")));
    let format_line = |trace: u32| {
        let message = if trace == 1 { "refunded" } else { "enqueued" };
        format!("INFO {message} trace_id={trace:08x}{}{batches}", &T[8..])
    };
    let lines = Vec::from_iter((1..=500).map(format_line));
    let mut events = Vec::from_iter(lines.iter().map(|line| ("shop", 0, &line[..])));
    let flushed = format!("INFO flushed{batches}");
    events.push(("worker", 0, &flushed));
    let arguments = [
        "traces",
        pattern,
        "--link=batch_id",
        "--limit=0",
        "--timeout=10m",
        "--stall-timeout=10m",
    ];
    let answer = Fleet::start(&events).run_once(&arguments);
    let is_over_budget = answer.summary["status"] == "truncated"
        && answer.summary["coverage"]
            .to_string()
            .contains("\"budget\"");
    assert!(!is_over_budget, "the node with the pairs is lost");
    assert_eq!(answer.summary["status"], "complete");
    assert_eq!(answer.get_counts().0, expected_count);
}

#[test]
fn constant_batch_that_no_step_matches_truncates_no_count() {
    let format_line = |index: u32| {
        let message = if index == 1 { "refunded" } else { "enqueued" };
        format!(
            "INFO {message} trace_id={index:08x}{} batch_id=B-{index} batch_id=A-7",
            &T[8..]
        )
    };
    let lines = Vec::from_iter((1..=12_000).map(format_line));
    let mut events = Vec::from_iter(lines.iter().map(|line| ("shop", 0, &line[..])));
    let batches = String::from_iter((1..=3_000).map(|batch| format!(" batch_id=B-{batch}")));
    let flushed = format!("INFO flushed{batches}");
    events.extend([
        ("worker", 0, &flushed[..]),
        ("worker", 0, "INFO audited batch_id=A-7"),
    ]);
    let arguments = [
        "traces",
        "{refunded} and {flushed}",
        "--link=batch_id",
        "--limit=0",
        "--timeout=10m",
        "--stall-timeout=10m",
    ];
    let answer = Fleet::start(&events).run_once(&arguments);
    assert_eq!(answer.summary["status"], "complete");
    assert_eq!(answer.get_counts(), (1, 1));
}

#[test]
fn large_batches_are_linked_beside_a_rare_step() {
    check_large_batches("{refunded} and {flushed}", 1);
}

#[test]
fn large_batches_are_linked_without_a_rare_step() {
    check_large_batches("{flushed}", 500);
}

/// Each node's 360,000 links fit its reply, and lie too far from the equal ones of the other nodes to be merged.
#[test]
fn pairs_that_nodes_repeat_beyond_the_margin_are_linked() {
    let batches = String::from_iter((0..900).map(|batch| format!(" batch_id=B-{batch}")));
    let format_line =
        |trace: u32| format!("INFO enqueued trace_id={trace:08x}{}{batches}", &T[8..]);
    let lines = Vec::from_iter((1..=400).map(format_line));
    let flushed = format!("INFO flushed{batches}");
    let mut events = vec![("worker", 0, &flushed[..])];
    for (node, minute) in [("shop", 0), ("stock", 10), ("billing", 20)] {
        events.extend(lines.iter().map(|line| (node, minute, &line[..])));
    }
    let arguments = [
        "traces",
        "{flushed}",
        "--link=batch_id",
        "--margin=1m",
        "--limit=0",
        "--timeout=10m",
        "--stall-timeout=10m",
    ];
    let answer = Fleet::start(&events).run_once(&arguments);
    assert_eq!(answer.summary["status"], "complete");
    assert_eq!(answer.get_counts(), (400, 400));
}

/// Each trace's ID is the request ID of 100 others. The links of all traces exceed one reply, and those of a page do not.
#[test]
fn export_asks_an_earlier_release_only_for_the_links_of_a_page() {
    const TRACE_COUNT: usize = 5_300;
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let time = format_time(FLEET_START);
    let (mut shop, mut worker) = (String::new(), format!("{time} INFO idle request_id={R}\n"));
    for trace in 1..=TRACE_COUNT {
        let id = format!("{}{trace:08x}", &T[..24]);
        shop += &format!("{time} INFO ordered trace_id={id}\n");
        for job in 0..100 {
            worker += &format!(
                "{time} INFO ran trace_id={}{job:02x}{trace:08x} request_id={id}\n",
                &U[..22]
            );
        }
    }
    for (node, text) in [("shop", shop), ("worker", worker)] {
        std::fs::create_dir(logs.path().join(node)).unwrap();
        std::fs::write(logs.path().join(node).join("app.log"), text).unwrap();
    }
    std::fs::write(
        logs.path().join("worker/insitu.toml"),
        "simulated_feature_level = 2",
    )
    .unwrap();
    let cluster = start_cluster(logs.path());
    cluster.client.wait_until_indexed().unwrap();
    let client = cluster.client.with_coordinators(&["shop".into()]).unwrap();
    let query = Query::traces("{ordered}", ALL_TIME).with_limit(None);
    let answer = client.run_query(&query).unwrap();
    assert_eq!(
        (answer.summary.reason, answer.traces.len()),
        (None, TRACE_COUNT)
    );
}
