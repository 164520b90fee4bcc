//! `traces --by first_error.FIELD` against the error that each timeline marks, on clocks that were never measured.

use crate::causes::{run_command, write_log};
use crate::support::{ALL_TIME, FLEET_START, share_machine, start_cluster};
use insitu_testkit::answer::Status;
use insitu_testkit::time::{Micros, SECOND, format_time};
use insitu_testkit::{Answer, Client, Query, Reference};
use rand::prelude::*;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

const MILLISECOND: Micros = 1_000;
pub const SERVICES: [&str; 6] = ["edge", "front", "cart", "payment", "ledger", "bank"];

/// The events of each service, which has one node.
#[derive(Default)]
struct Logs(BTreeMap<&'static str, Vec<(Micros, Value)>>);

impl Logs {
    /// Gives `event` a unique field `event`.
    fn add_event(&mut self, service: &'static str, time: Micros, level: &str, mut event: Value) {
        let events = self.0.entry(service).or_default();
        event["event"] = format!("{service}-{}", events.len()).into();
        event["time"] = format_time(FLEET_START + time).into();
        event["level"] = level.into();
        event["msg"] = "step".into();
        events.push((time, event));
    }

    fn write_files(self, directory: &Path) {
        for (service, mut events) in self.0 {
            events.sort_by_key(|(time, _)| *time);
            let lines = events.iter().map(|(_, event)| format!("{event}\n"));
            std::fs::create_dir_all(directory.join(service)).unwrap();
            let path = directory.join(format!("{service}/{service}.log"));
            std::fs::write(path, String::from_iter(lines)).unwrap();
        }
    }
}

/// A chain of calls through [`SERVICES`], each of which may log an error, its parent's ID, or only the request ID.
fn add_random_request(logs: &mut Logs, rng: &mut StdRng, index: i64) {
    let request_id = format!("request-{index}-abcdef");
    let has_parent_ids = rng.random_bool(0.7);
    let format_span_id = |depth: i64| format!("{:016x}", 0xabc0_0000 + index * 16 + depth);
    for (depth, service) in (0..).zip(SERVICES) {
        let start =
            index * 10 * SECOND + depth * 5 * MILLISECOND + rng.random_range(0..400) * MILLISECOND;
        let duration_ms = 100 - depth * 10;
        let mut event = json!({"request_id": request_id});
        if depth > 0 && (service != "ledger" || rng.random_bool(0.5)) {
            event["trace_id"] = format!("{:032x}", 0xdef_0000 + index).into();
            event["span_id"] = format_span_id(depth).into();
            if has_parent_ids && depth > 1 {
                event["parent_span_id"] = format_span_id(depth - 1).into();
            }
            if rng.random_bool(0.7) {
                logs.add_event(service, start, "info", event.clone());
            }
            if rng.random_bool(0.5) {
                event["duration_ms"] = duration_ms.into();
            }
        } else {
            event["duration_ms"] = duration_ms.into();
        }
        let level = if rng.random_bool(0.45) {
            "error"
        } else {
            "info"
        };
        logs.add_event(service, start + duration_ms * MILLISECOND, level, event);
    }
}

pub fn write_random_requests(directory: &Path, request_count: i64) {
    let mut logs = Logs::default();
    let mut rng = StdRng::seed_from_u64(7);
    (0..request_count).for_each(|index| add_random_request(&mut logs, &mut rng, index));
    logs.write_files(directory);
}

/// The file names of the `ambiguous` gaps, without which `summary` must be `complete`.
pub fn list_ambiguous_paths(summary: &Value) -> BTreeSet<&str> {
    let nodes = summary["coverage"]["nodes"].as_array().unwrap();
    let gaps = nodes
        .iter()
        .filter_map(|node| node["gaps"].as_array())
        .flatten();
    let paths = gaps
        .filter(|gap| gap["reason"] != "before_oldest_log")
        .map(|gap| {
            assert_eq!(gap["reason"], "ambiguous", "{summary}");
            gap["path"].as_str().unwrap().rsplit('/').next().unwrap()
        });
    let paths = BTreeSet::from_iter(paths);
    let status = if paths.is_empty() {
        "complete"
    } else {
        "partial"
    };
    assert_eq!(summary["status"], status, "{summary}");
    paths
}

/// The values of `field` in the events that the timelines mark, and the groups of `--by first_error.FIELD`.
/// The groups have a gap if, and only if, a timeline has several possible first errors. The timelines have none.
fn list_first_errors(client: &Client, field: &str, flags: &[&str]) -> [BTreeSet<String>; 2] {
    let arguments = [&["traces", "{level:error}"], flags].concat();
    let (traces, timeline_summary) =
        run_command(client, &[&arguments[..], &["--limit=all"]].concat());
    let find_marked = |trace: &Value| {
        let mut events = trace["events"].as_array().unwrap().iter();
        let marked = events.find(|event| event["first_error"] == true).unwrap();
        let logged: Value = serde_json::from_str(marked["text"].as_str().unwrap()).unwrap();
        logged[field].as_str().unwrap().to_owned()
    };
    let group = format!("first_error.{field}");
    let (rows, summary) = run_command(client, &[&arguments[..], &["--by", &group]].concat());
    let mut events = traces
        .iter()
        .flat_map(|it| it["events"].as_array().unwrap());
    let is_undecided = events.any(|event| event["possible_first_error"] == true);
    assert!(list_ambiguous_paths(&timeline_summary).is_empty());
    assert_eq!(
        list_ambiguous_paths(&summary).is_empty(),
        !is_undecided,
        "{summary}"
    );
    let get_group = |row: &Value| row["group"][&group].as_str().unwrap().to_owned();
    [
        traces.iter().map(find_marked).collect(),
        rows.iter().map(get_group).collect(),
    ]
}

#[test]
fn each_group_is_the_error_that_the_timeline_marks() {
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    write_random_requests(directory.path(), 3_000);
    let cluster = start_cluster(directory.path());
    for flag in [
        "--plan-owner-count=1",
        "--plan-owner-count=3",
        "--clock-skew=0s",
    ] {
        let [marked, grouped] = list_first_errors(&cluster.client, "event", &[flag]);
        assert!(marked.len() > 2_800);
        let differences = Vec::from_iter(marked.symmetric_difference(&grouped));
        assert!(differences.is_empty(), "{flag}: {differences:?}");
    }
}

#[test]
fn only_a_proxy_is_taken_for_the_caller_of_the_traced_services() {
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    let mut logs = Logs::default();
    // Each service logs its error 30 ms before `front` does.
    let cases = [
        ("ledger", json!({})),
        ("edge", json!({})),
        ("door", json!({"upstream_addr": "10.0.0.1:80"})),
    ];
    for ((service, mut event), index) in cases.into_iter().zip(0..) {
        let time = index * 10 * SECOND;
        let request_id = format!("request-{index}-abcdef");
        let front_event = json!({
            "request_id": request_id, "trace_id": format!("{:032x}", 0xdef_0000 + index),
            "span_id": format!("{:016x}", 0xabc0_0000 + index), "case": format!("front with {service}"),
        });
        logs.add_event("front", time + 30 * MILLISECOND, "error", front_event);
        event["request_id"] = request_id.into();
        event["duration_ms"] = 20.into();
        event["case"] = service.into();
        logs.add_event(service, time, "error", event);
    }
    logs.write_files(directory.path());
    let cluster = start_cluster(directory.path());
    let expected = ["front with door", "front with edge", "ledger"].map(String::from);
    for first_errors in list_first_errors(&cluster.client, "case", &[]) {
        assert_eq!(Vec::from_iter(first_errors), expected);
    }
}

#[test]
fn a_proxys_error_follows_the_errors_that_it_encloses() {
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    let mut logs = Logs::default();
    // Only the second error of `payment` is later than those of the proxies by more than the clock skew.
    for (payment_time_ms, index) in [300, 30_000].into_iter().zip(0..) {
        let start = index * 100 * SECOND;
        let create_event = |service: &str| {
            json!({
                "request_id": format!("request-{index}-abcdef"),
                "case": format!("{service} with payment at {payment_time_ms} ms"),
            })
        };
        for (service, time_ms, duration_ms) in [("edge", 100, 9), ("sidecar", 200, 8)] {
            let mut event = create_event(service);
            event["duration_ms"] = duration_ms.into();
            logs.add_event(service, start + time_ms * MILLISECOND, "error", event);
        }
        let mut event = create_event("payment");
        event["trace_id"] = format!("{:032x}", 0xdef_0000 + index).into();
        event["span_id"] = format!("{:016x}", 0xabc0_0000 + index).into();
        logs.add_event(
            "payment",
            start + payment_time_ms * MILLISECOND,
            "error",
            event,
        );
    }
    logs.write_files(directory.path());
    let cluster = start_cluster(directory.path());
    let expected = [
        "payment with payment at 300 ms",
        "sidecar with payment at 30000 ms",
    ];
    for first_errors in list_first_errors(&cluster.client, "case", &[]) {
        assert_eq!(Vec::from_iter(first_errors), expected);
    }
}

/// Writes the events of one request, which `front` handles by calling other services in turn.
struct Script<'a> {
    logs: &'a mut Logs,
    index: i64,
    has_parent_ids: bool,
    time: Micros,
    /// Between two events.
    interval: Micros,
    span_count: i64,
}

/// A level and a message.
type Step = (&'static str, &'static str);

impl Script<'_> {
    fn log(&mut self, service: &'static str, (level, message): Step, is_origin: bool) {
        let span = if service == "front" {
            0
        } else {
            self.span_count
        };
        let format_span_id = |span: i64| format!("{:016x}", 0xabc0_0000 + self.index * 64 + span);
        let mut event = json!({
            "trace_id": format!("{:032x}", 0xdef_0000 + self.index),
            "span_id": format_span_id(span),
            "detail": message,
            "role": if is_origin { "origin".into() } else { format!("{}: {message}", self.index) },
        });
        if self.has_parent_ids && span > 0 {
            event["parent_span_id"] = format_span_id(0).into();
        }
        self.time += self.interval;
        self.logs.add_event(service, self.time, level, event);
    }

    /// With `has_origin`, the call's first error is the one at which the request's failure begins.
    fn call(&mut self, service: &'static str, steps: &[Step], mut has_origin: bool) {
        self.span_count += 1;
        for step in steps {
            let is_origin = step.0 == "error" && std::mem::take(&mut has_origin);
            self.log(service, *step, is_origin);
        }
    }
}

/// Some calls that the request survives, and then its failure.
fn add_failing_request(logs: &mut Logs, rng: &mut StdRng, index: i64) {
    const START: Step = ("info", "received");
    const ERROR: Step = ("error", "timeout");
    const SUCCESS: Step = ("info", "served, err=null");
    const NEXT: Step = ("info", "next step");
    let mut script = Script {
        logs,
        index,
        has_parent_ids: rng.random_bool(0.5),
        time: index * 10 * SECOND,
        interval: 3 * MILLISECOND,
        span_count: 0,
    };
    let retry_steps = [
        ("info", "retrying"),
        ("warn", "retrying"),
        ("error", "retrying"),
    ];
    let fails_in_callee = rng.random_bool(0.7);
    script.log("front", START, false);
    for service in ["cart", "ledger"] {
        match rng.random_range(0..if fails_in_callee { 5 } else { 4 }) {
            0 => script.call(service, &[START, SUCCESS], false),
            1 => script.call(service, &[START, ERROR, SUCCESS], false),
            2 => script.call(service, &[ERROR, ERROR, SUCCESS], false),
            3 => {
                script.call(service, &[START, ERROR], false);
                script.log("front", *retry_steps.choose(rng).unwrap(), false);
                script.call(service, &[START, SUCCESS], false);
            }
            // The caller does without this service.
            _ => {
                script.call(service, &[START, ERROR], false);
                script.log("front", ("warn", "continuing without it"), false);
            }
        }
        script.log("front", NEXT, false);
    }
    if fails_in_callee {
        let access_lines = ["POST /pay HTTP/1.1 502", "Completed 500", "rolled back"];
        match rng.random_range(0..4) {
            0 => script.call("payment", &[ERROR], true),
            1 => script.call("payment", &[START, ERROR], true),
            2 => {
                let access_line = ("info", *access_lines.choose(rng).unwrap());
                script.call("payment", &[START, ERROR, access_line], true);
            }
            _ => {
                script.call("payment", &[START, ERROR], true);
                script.log("front", *retry_steps.choose(rng).unwrap(), false);
                script.call("payment", &[START, ERROR], false);
            }
        }
        if rng.random_bool(0.5) {
            script.log("front", ("info", "releasing the reservation"), false);
            script.call("cart", &[START, SUCCESS], false);
        }
    }
    script.log("front", ERROR, !fails_in_callee);
}

#[test]
fn first_error_is_none_that_the_request_recovered_from() {
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    let mut logs = Logs::default();
    let mut rng = StdRng::seed_from_u64(11);
    (0..1_000).for_each(|index| add_failing_request(&mut logs, &mut rng, index));
    logs.write_files(directory.path());
    let cluster = start_cluster(directory.path());
    for first_errors in list_first_errors(&cluster.client, "role", &[]) {
        assert_eq!(Vec::from_iter(first_errors), ["origin"]);
    }
    let (_, summary) = run_command(&cluster.client, &["traces", "{level:error}", "--limit=all"]);
    assert_eq!(summary["status"], "complete", "{summary}");
}

#[test]
fn cleanup_is_not_taken_for_a_recovery() {
    const START: Step = ("info", "request received");
    const CHARGE: Step = ("info", "POST /charges/17");
    const ERROR: Step = ("error", "timeout");
    const DONE: Step = ("info", "finished");
    const NEXT: (&str, &[Step]) = ("front", &[("info", "next step")]);
    const RETRY: (&str, &[Step]) = ("front", &[("warn", "retrying")]);
    const FAILED: (&str, &[Step]) = ("payment", &[START, CHARGE, ERROR]);
    const CART: (&str, &[Step]) = ("cart", &[START, ERROR]);
    type Case = (
        &'static [(&'static str, &'static [Step])],
        &'static [&'static str],
    );
    // The calls before the last error of `front`, and the services of the possible first errors.
    #[rustfmt::skip]
    let cases: [Case; 14] = [
        (&[FAILED, NEXT, CART], &["payment", "cart"]),
        (&[FAILED, RETRY, NEXT, CART], &["payment", "cart"]),
        (&[FAILED, ("payment", &[START, ("info", "POST /refunds/17"), DONE]), NEXT], &["payment", "front"]),
        (&[FAILED, ("payment", &[START, ("info", "served")]), CART], &["payment", "cart"]),
        (&[FAILED, ("front", &[("warn", "not retrying")]), ("payment", &[START, DONE]), NEXT], &["payment", "front"]),
        (&[("payment", &[START, ERROR, DONE]), NEXT], &["payment", "front"]),
        (&[("payment", &[START, ERROR, ("info", "refund succeeded")]), NEXT], &["payment", "front"]),
        (&[("front", &[ERROR, ("info", "status=200")]), CART], &["front", "cart"]),
        (&[FAILED, ("front", &[ERROR]), NEXT, CART], &["payment"]),
        (&[FAILED, ("front", &[("info", "rolling back")]), CART], &["payment"]),
        (&[FAILED, ("front", &[("info", "falling back")]), CART], &["cart"]),
        (&[FAILED, RETRY, ("payment", &[START, DONE]), NEXT, CART], &["cart"]),
        (&[FAILED, ("payment", &[START, ("info", "POST /charges/18"), DONE]), NEXT], &["front"]),
        (&[("payment", &[START, ERROR, ("info", "Search successful")]), NEXT], &["front"]),
    ];
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    let mut logs = Logs::default();
    // The default bound orders the events of two nodes only at the longer interval.
    let variants = [true, false]
        .map(|has_ids| [(has_ids, 3 * MILLISECOND), (has_ids, 2 * SECOND)])
        .concat();
    let requests = || {
        (0..).zip(
            cases
                .iter()
                .flat_map(|case| variants.iter().map(move |it| (case, *it))),
        )
    };
    for (index, ((calls, _), (has_parent_ids, interval))) in requests() {
        let mut script = Script {
            logs: &mut logs,
            index,
            has_parent_ids,
            time: index * 100 * SECOND,
            interval,
            span_count: 0,
        };
        script.log("front", ("info", "checkout"), false);
        for (service, steps) in *calls {
            script.call(service, steps, false);
        }
        script.log("front", ERROR, false);
    }
    logs.write_files(directory.path());
    let cluster = start_cluster(directory.path());
    for (index, ((calls, expected), (_, interval))) in requests() {
        let pattern = format!("{{trace_id:{:032x}}}", 0xdef_0000 + index);
        // For events that are 3 ms apart, the default bound leaves more candidates.
        let (traces, _) = run_command(&cluster.client, &["traces", &pattern]);
        let events = traces[0]["events"].as_array().unwrap().iter();
        let marked =
            events.filter(|it| it["first_error"] == true || it["possible_first_error"] == true);
        let services = Vec::from_iter(marked.map(|event| event["service"].as_str().unwrap()));
        assert!(
            expected.iter().all(|it| services.contains(it)),
            "{index}: {services:?}"
        );

        let mut arguments = vec!["traces", &pattern];
        arguments.extend((interval < SECOND).then_some("--clock-skew=0s"));
        let (traces, timeline_summary) = run_command(&cluster.client, &arguments);
        let events = traces[0]["events"].as_array().unwrap().iter();
        let mark = if expected.len() > 1 {
            "possible_first_error"
        } else {
            "first_error"
        };
        let marked = events.filter(|event| event[mark] == true);
        let services = Vec::from_iter(marked.map(|event| event["service"].as_str().unwrap()));
        assert_eq!(services, *expected, "{index}: {calls:?}");
        let by_service = [&arguments[..], &["--by=first_error.service"]].concat();
        let (rows, group_summary) = run_command(&cluster.client, &by_service);
        let (last, others) = expected.split_last().unwrap();
        assert_eq!(
            rows[0]["group"]["first_error.service"], *last,
            "{index}: {calls:?}"
        );
        let paths = Vec::from_iter(others.iter().map(|service| format!("{service}.log")));
        assert!(list_ambiguous_paths(&timeline_summary).is_empty());
        assert_eq!(
            Vec::from_iter(list_ambiguous_paths(&group_summary)),
            paths,
            "{index}: {calls:?}"
        );
    }
}

#[test]
fn oracle_rejects_an_unfounded_first_error_gap() {
    const STEPS: [Step; 2] = [("info", "request received"), ("error", "timeout")];
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    let mut logs = Logs::default();
    let mut script = Script {
        logs: &mut logs,
        index: 0,
        has_parent_ids: true,
        time: 0,
        interval: 3 * MILLISECOND,
        span_count: 0,
    };
    script.log("front", ("info", "checkout"), false);
    script.call("payment", &STEPS, false);
    script.log("front", ("info", "next step"), false);
    script.call("cart", &STEPS, false);
    script.log("front", STEPS[1], false);
    logs.write_files(directory.path());
    let reference = Reference::open(directory.path()).unwrap();
    let cluster = start_cluster(directory.path());
    let run_query = |query: &Query| {
        let answer = cluster.client.run_query(query).unwrap();
        reference.check_claims(query, &answer).unwrap();
        answer
    };
    let assert_rejected = |query: &Query, answer: &Answer, expected: &str| {
        let error = format!("{:#}", reference.check_claims(query, answer).unwrap_err());
        assert!(error.contains(expected), "{error}");
    };

    let mut query = Query::traces("{level:error}", ALL_TIME);
    let mut timeline_answer = run_query(&query);
    assert_eq!(timeline_answer.exit_code, 0);

    let timeline_query = query.clone();
    query.grouping.by = vec!["first_error.service".into()];
    let mut answer = run_query(&query.clone().with_limit(Some(0)));
    assert_eq!(answer.get_uncovered_nodes(), ["payment"]);
    timeline_answer.summary.coverage = answer.summary.coverage.clone();
    (timeline_answer.summary.status, timeline_answer.exit_code) = (Status::Partial, 3);
    assert_rejected(&timeline_query, &timeline_answer, "does not depend on");

    let gaps = (answer.summary.coverage.nodes.iter_mut()).flat_map(|node| &mut node.gaps);
    for gap in gaps.filter(|gap| gap.has_reason("ambiguous")) {
        (gap.from, gap.to) = (
            Some(FLEET_START + 60 * SECOND),
            Some(FLEET_START + 61 * SECOND),
        );
    }
    assert_rejected(
        &query.with_limit(Some(0)),
        &answer,
        "no request may have recovered",
    );
}

#[test]
#[should_panic(expected = "the oracle accepts the group of a recovered error")]
fn known_issue_1444_oracle_rejects_the_group_of_a_recovered_error() {
    const STEPS: [Step; 3] = [
        ("info", "received"),
        ("error", "timeout"),
        ("info", "served"),
    ];
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    let mut logs = Logs::default();
    let mut script = Script {
        logs: &mut logs,
        index: 0,
        has_parent_ids: true,
        time: 0,
        interval: 2 * SECOND,
        span_count: 0,
    };
    script.log("front", STEPS[0], false);
    script.call("cart", &STEPS, false);
    script.log("front", ("info", "next step"), false);
    script.log("front", STEPS[1], true);
    logs.write_files(directory.path());
    let cluster = start_cluster(directory.path());
    let mut query = Query::traces("{level:error}", ALL_TIME).with_limit(Some(0));
    query.grouping.by = vec!["first_error.service".into()];
    let mut answer = cluster.client.run_query(&query).unwrap();
    let reference = Reference::open(directory.path()).unwrap();
    reference.check_claims(&query, &answer).unwrap();

    let group = (answer.rows[0].group).insert("first_error.service".into(), Some("cart".into()));
    assert_eq!(group.flatten().as_deref(), Some("front"));
    assert!(
        reference.check_claims(&query, &answer).is_err(),
        "the oracle accepts the group of a recovered error"
    );
}

#[test]
fn retry_succeeds_in_the_millisecond_in_which_its_caller_goes_on() {
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    let mut logs = Logs::default();
    for (index, failure_ms) in [(0, 50), (1, 51)] {
        for (service, span, time_ms, level, detail) in [
            ("front", 1, 0, "info", "dispatch"),
            ("cart", 2, 10, "info", "searching"),
            ("cart", 3, 20, "error", "timeout"),
            ("cart", 2, 20, "error", "retrying"),
            ("cart", 2, 50, "info", "search successful"),
            ("front", 1, 50, "info", "finding a route"),
            ("front", 1, failure_ms, "error", "no route"),
        ] {
            let event = json!({
                "trace_id": format!("{:032x}", 0xdef_0000 + index),
                "span_id": format!("{:016x}", 0xabc_0000 + span), "detail": detail,
            });
            logs.add_event(
                service,
                index * 10 * SECOND + time_ms * MILLISECOND,
                level,
                event,
            );
        }
    }
    logs.write_files(directory.path());
    let cluster = start_cluster(directory.path());
    for first_errors in list_first_errors(&cluster.client, "detail", &[]) {
        assert_eq!(Vec::from_iter(first_errors), ["no route"]);
    }
}

#[test]
fn undecided_traceparent_is_a_gap_in_timelines_and_groups() {
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    // The time of the named span's event, its other fields, the clock skew, and whether the order is undecided.
    let cases = [
        (1_100, json!({}), "500ms", true),
        (900, json!({}), "500ms", true),
        (900, json!({}), "0s", false),
        (400, json!({}), "500ms", false),
        (990, json!({"duration_ms": 80}), "500ms", false),
        (
            900,
            json!({"parent_span_id": "1111111111111111"}),
            "500ms",
            false,
        ),
    ];
    let mut logs = Logs::default();
    let format_trace_id = |index: i64| format!("{:032x}", 0xdef_0000 + index);
    for (index, (time_ms, fields, ..)) in (0..).zip(&cases) {
        let (trace_id, start) = (format_trace_id(index), index * 10 * SECOND);
        let naming = json!({
            "trace_id": trace_id, "span_id": "b7ad6b7169203331", "duration_ms": 20,
            "traceparent": format!("00-{trace_id}-00f067aa0ba902b7-01"),
        });
        logs.add_event("front", start + SECOND, "error", naming);
        let mut named = fields.clone();
        (named["trace_id"], named["span_id"]) = (trace_id.into(), "00f067aa0ba902b7".into());
        logs.add_event("cart", start + time_ms * MILLISECOND, "error", named);
    }
    logs.write_files(directory.path());
    let cluster = start_cluster(directory.path());
    for (index, (time_ms, _, skew, is_undecided)) in (0..).zip(cases) {
        let pattern = format!("{{trace_id:{}}}", format_trace_id(index));
        for flag in ["--limit=1", "--by=first_error.service"] {
            let arguments = ["traces", &pattern, "--clock-skew", skew, flag];
            let (_, summary) = run_command(&cluster.client, &arguments);
            let paths = list_ambiguous_paths(&summary);
            // The two errors are too close for a group to be decided.
            let nodes = summary["coverage"]["nodes"].as_array().unwrap().iter();
            let gaps = nodes.filter_map(|node| node["gaps"].as_array()).flatten();
            let gaps = gaps.filter(|gap| gap["reason"] == "ambiguous");
            let (error_gaps, parent_gaps): (Vec<_>, Vec<_>) =
                gaps.partition(|gap| gap["detail"].as_str().unwrap().contains("first error"));
            assert_eq!(
                parent_gaps.len(),
                usize::from(is_undecided),
                "{index} {flag}"
            );
            assert!(
                !is_undecided || paths.contains("front.log"),
                "{index} {flag}"
            );
            let is_close = skew != "0s" && time_ms > 500;
            assert!(
                error_gaps.is_empty() || is_close && flag != "--limit=1",
                "{index} {flag}"
            );
        }
    }
}

#[test]
fn error_that_is_dated_at_its_start_counts_at_its_end() {
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    let request_id = "request-0-abcdef";
    let mut logs = Logs::default();
    logs.add_event(
        "payment",
        3 * SECOND,
        "error",
        json!({"request_id": request_id}),
    );
    logs.write_files(directory.path());
    let proxy_event = json!({
        "start_time": format_time(FLEET_START), "level": "error", "msg": "step", "duration_ms": 9_000,
        "request_id": request_id, "event": "edge-0",
    });
    std::fs::create_dir(directory.path().join("edge")).unwrap();
    std::fs::write(
        directory.path().join("edge/edge.log"),
        format!("{proxy_event}\n"),
    )
    .unwrap();
    let cluster = start_cluster(directory.path());
    for first_errors in list_first_errors(&cluster.client, "event", &[]) {
        assert_eq!(Vec::from_iter(first_errors), ["payment-0"]);
    }
}

#[test]
fn retry_of_another_call_hides_no_first_error() {
    let _machine = share_machine();
    // The retry belongs to a second call of payment, and the ledger fails because of the first.
    let events = [
        ("checkout", 0, "info", "started"),
        ("payment", 10, "error", "charge failed"),
        ("payment", 20, "info", "retrying the exchange rate"),
        ("payment", 30, "info", "exchange rate loaded"),
        ("ledger", 40, "info", "booking"),
        ("ledger", 50, "error", "no charge to book"),
        ("checkout", 60, "info", "finished"),
    ];
    let trace_id = "4bf92f3577b34da6a3ce929d0e0e4736";
    let events = events.iter().map(|(service, second, level, message)| {
        let event =
            json!({"service": service, "level": level, "msg": message, "trace_id": trace_id});
        (*second, event)
    });
    let directory = tempfile::tempdir().unwrap();
    write_log(directory.path(), "node", "app", events);
    let cluster = start_cluster(directory.path());
    let (rows, summary) = run_command(
        &cluster.client,
        &["traces", "{*}", "--by=first_error.service"],
    );
    let service = &rows[0]["group"]["first_error.service"];
    assert!(
        service == "payment" || summary["status"] != "complete",
        "the first error is in {service}"
    );
}
