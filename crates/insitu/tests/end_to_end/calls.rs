//! Span operators, durations and the service graph, against the exported timelines and against a tracer's own spans.

use crate::causes::{run_command, write_log};
use crate::first_errors::{SERVICES, write_random_requests};
use crate::support::{find_sample, share_machine, start_cluster};
use insitu_testkit::Client;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

/// A span of an exported timeline.
struct Span<'a> {
    record: &'a Value,
    parent: Option<&'a Value>,
    has_error: bool,
}

fn list_spans(trace: &Value) -> Vec<Span<'_>> {
    let events = trace["events"].as_array().unwrap();
    let mut ancestors: Vec<&Value> = Vec::new();
    let records = trace["spans"].as_array().unwrap().iter().enumerate();
    Vec::from_iter(records.map(|(index, record)| {
        ancestors.truncate(record["depth"].as_u64().unwrap() as usize);
        let span = Span {
            record,
            parent: ancestors.last().copied(),
            has_error: (events.iter()).any(|it| it["span"] == index && it["level"] == "error"),
        };
        ancestors.push(record);
        span
    }))
}

fn get_text<'a>(record: &'a Value, field: &str) -> &'a str {
    record[field].as_str().unwrap()
}

fn list_trace_ids<'a>(traces: impl IntoIterator<Item = &'a Value>) -> Vec<&'a str> {
    Vec::from_iter(traces.into_iter().map(|it| get_text(it, "trace_id")))
}

fn export_traces(client: &Client, pattern: &str, flags: &[&str]) -> Vec<Value> {
    run_command(client, &[&["traces", pattern, "-n=all"], flags].concat()).0
}

/// By caller and callee, the `count`, `error_count`, `inferred_count` and number of durations.
type Edges = BTreeMap<(String, String), [u64; 4]>;

fn count_edges(traces: &[Value]) -> Edges {
    let mut edges = Edges::new();
    for span in traces.iter().flat_map(list_spans) {
        let callee = get_text(span.record, "service");
        let caller = span.parent.map(|parent| get_text(parent, "service"));
        if let Some(caller) = caller.filter(|&caller| caller != callee) {
            let is_inferred = span.record["inferred"] == true;
            let has_duration = span.record["duration_ms"].is_number();
            let increments = [true, span.has_error, is_inferred, has_duration];
            let counts = edges.entry((caller.into(), callee.into())).or_default();
            (counts.iter_mut().zip(increments)).for_each(|(count, it)| *count += u64::from(it));
        }
    }
    edges
}

fn read_graph(client: &Client, arguments: &[&str]) -> Edges {
    let (edges, _) = run_command(client, &[&["graph"], arguments].concat());
    Edges::from_iter(edges.iter().map(|edge| {
        let key = [get_text(edge, "caller"), get_text(edge, "callee")].map(String::from);
        let counts = ["/count", "/error_count", "/inferred_count", "/value/count"]
            .map(|pointer| edge.pointer(pointer).and_then(Value::as_u64).unwrap_or(0));
        (key.into(), counts)
    }))
}

#[test]
fn calls_and_durations_equal_those_of_the_timelines() {
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    write_random_requests(directory.path(), 400);
    let cluster = start_cluster(directory.path());
    let client = &cluster.client;
    let traces = export_traces(client, "{*}", &[]);
    assert_eq!(traces.len(), 400);

    for flag in ["--plan-owner-count=1", "--plan-owner-count=3"] {
        assert_eq!(read_graph(client, &[flag]), count_edges(&traces), "{flag}");
        for [caller, callee] in [[SERVICES[0], SERVICES[1]], [SERVICES[2], SERVICES[3]]] {
            let pattern = format!("{{service:{caller}}} ~> {{service:{callee} level:error}}");
            let is_match = |span: &Span| {
                (span.has_error && span.record["service"] == callee)
                    && span.parent.is_some_and(|it| it["service"] == caller)
            };
            let expected = (traces.iter()).filter(|it| list_spans(it).iter().any(is_match));
            let matches = export_traces(client, &pattern, &[flag]);
            assert!(matches.len() > 20, "{pattern}");
            assert_eq!(list_trace_ids(&matches), list_trace_ids(expected));
            for trace in &matches {
                let is_logged = |span: &Span| is_match(span) && span.record["inferred"] != true;
                let is_certain = list_spans(trace).iter().any(is_logged);
                assert_eq!(trace["match"] == "certain", is_certain, "{trace}");
            }
            assert_eq!(read_graph(client, &[&pattern, flag]), count_edges(&matches));

            // `>` adds only possible matches.
            let all_matches = export_traces(client, &pattern.replace("~>", ">"), &[flag]);
            let (shown, added): (Vec<_>, Vec<_>) =
                all_matches.iter().partition(|it| matches.contains(it));
            assert_eq!(list_trace_ids(shown), list_trace_ids(&matches));
            assert!(added.iter().all(|it| it["match"] == "possible"));
        }
    }

    let is_slow = |span: &Span| {
        span.record["service"] == "cart" && span.record["duration_ms"].as_f64() > Some(50.0)
    };
    let expected = (traces.iter()).filter(|it| list_spans(it).iter().any(is_slow));
    let matches = export_traces(client, "{service:cart} span_duration>50ms", &["--certain"]);
    assert_eq!(list_trace_ids(&matches), list_trace_ids(expected));

    let list_durations = |traces: &[Value]| {
        Vec::from_iter(traces.iter().map(|it| it["duration_ms"].as_f64().unwrap()))
    };
    let mut durations = list_durations(&traces);
    durations.sort_by(f64::total_cmp);
    let (rows, _) = run_command(client, &["traces", "{*}", "--value=duration"]);
    let figures = ["count", "min", "max"].map(|name| rows[0]["value"][name].as_f64().unwrap());
    assert_eq!(figures, [400.0, durations[0], durations[399]]);
    let fastest = export_traces(client, "{*}", &["--sort=duration", "--reverse"]);
    assert_eq!(list_durations(&fastest), durations);
    durations.reverse();
    let (slowest, _) = run_command(client, &["traces", "{*}", "--sort=duration", "-n=7"]);
    assert_eq!(list_durations(&slowest), durations[..7]);

    let (oldest, summary) = run_command(client, &["traces", "{*}", "--reverse", "-n=7"]);
    let expected = traces.iter().rev().take(7);
    assert_eq!(list_trace_ids(&oldest), list_trace_ids(expected));
    assert_eq!(summary["count"]["total"], 400);
}

#[test]
fn call_without_parent_ids_is_possible_wherever_the_timeline_nests_it() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    // Checkout calls inventory and payment concurrently, and the mailer after its last event.
    let services = "checkout inventory payment fraud payment inventory checkout mailer";
    let events = (0..).zip(services.split(' ')).map(|(second, service)| {
        let trace_id = "4bf92f3577b34da6a3ce929d0e0e4736";
        let event = json!({"service": service, "msg": "step", "trace_id": trace_id});
        (second, event)
    });
    write_log(logs.path(), "node", "app", events);
    let cluster = start_cluster(logs.path());
    let cases = [
        ("{service:checkout} > {service:payment}", 1),
        (
            "{service:checkout} > {service:payment} > {service:fraud}",
            1,
        ),
        ("{service:checkout} > {service:mailer}", 1),
        ("{service:checkout} >> {service:mailer}", 1),
        ("{*} and not ({service:checkout} > {service:payment})", 1),
        ("{service:fraud} span_duration>1m", 1),
        ("{service:checkout} > {service:checkout}", 0),
        ("{service:checkout} ~> {service:payment}", 0),
        ("{service:checkout} ~>> {service:payment}", 1),
        ("{service:checkout} ~>> {service:mailer}", 0),
    ];
    for (pattern, possible_count) in cases {
        let (_, summary) = run_command(&cluster.client, &["traces", pattern]);
        assert_eq!(summary["status"], "complete", "{pattern}");
        assert_eq!(summary["count"]["certain"], 0, "{pattern}");
        assert_eq!(summary["count"]["possible"], possible_count, "{pattern}");
    }
    let (edges, summary) = run_command(&cluster.client, &["graph"]);
    assert!(edges.iter().all(|it| it["count"] == it["inferred_count"]));
    assert!(summary.to_string().contains("the caller of 4 of the spans"));
}

#[test]
fn sampled_graph_is_scaled_and_marked() {
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    write_random_requests(directory.path(), 1_000);
    let cluster = start_cluster(directory.path());
    let exact = read_graph(&cluster.client, &[]);
    let (edges, summary) = run_command(&cluster.client, &["graph", "--plan-sample-bits=2"]);
    assert_eq!(summary["count"]["exact"], false);
    for edge in &edges[..3] {
        let key = [get_text(edge, "caller"), get_text(edge, "callee")].map(String::from);
        let ratio = edge["count"].as_f64().unwrap() / exact[&key.into()][0] as f64;
        assert!((0.7..1.3).contains(&ratio), "{edge}");
        assert_eq!(edge["estimated"], true);
    }
}

/// The logs of train-ticket have span IDs and no parent IDs. `spans.csv` has the tracer's parents.
#[test]
fn inferred_calls_of_train_ticket_are_possible_and_mostly_real() {
    let Some(logs) = find_sample("train-ticket") else {
        return;
    };
    let _machine = share_machine();
    let table = std::fs::read_to_string(logs.join("spans.csv")).unwrap();
    // By span ID, the parent's ID and the service.
    let tracer_spans = BTreeMap::from_iter(table.lines().skip(1).map(|row| {
        let cells = Vec::from_iter(row.split(','));
        let service = cells[3].rsplitn(3, '-').last().unwrap();
        (cells[1], (cells[2], service))
    }));
    let list_ancestors =
        |span_id| std::iter::successors(tracer_spans.get(span_id), |span| tracer_spans.get(span.0));
    let cluster = start_cluster(&logs);
    let traces = export_traces(&cluster.client, "{*}", &[]);
    let (mut call_count, mut real_count) = (0, 0);
    for span in traces.iter().flat_map(list_spans) {
        let caller = span.parent.map(|parent| get_text(parent, "service"));
        if let Some(caller) = caller.filter(|&caller| span.record["service"] != caller) {
            let mut ancestors = list_ancestors(get_text(span.record, "span_id"));
            call_count += 1;
            real_count += u64::from(ancestors.any(|span| span.1 == caller));
        }
    }
    assert!(
        real_count * 100 > call_count * 98,
        "{real_count} of {call_count}"
    );
    let edges = read_graph(&cluster.client, &[]);
    assert_eq!(edges, count_edges(&traces));
    assert!(edges.values().all(|counts| counts[0] == counts[2]));

    // An absence that only timestamps suggest is never certain, so no real call is denied.
    let pattern = "{service:ts-seat-service} and not ({service:ts-travel-service} >> {service:ts-seat-service})";
    let absences = export_traces(&cluster.client, pattern, &["--certain"]);
    let services = BTreeSet::from_iter(
        (absences.iter().flat_map(list_spans)).map(|span| get_text(span.record, "service")),
    );
    assert!(!services.contains("ts-travel-service"));
    let pattern = "{service:ts-travel-service} > {service:ts-seat-service}";
    let (_, summary) = run_command(&cluster.client, &["traces", pattern]);
    assert_eq!(summary["count"]["certain"], json!(0));
    assert!(summary["count"]["possible"].as_u64() > Some(0));

    // By caller and callee, the traces in which the tracer recorded that call.
    let mut real_calls = BTreeMap::<_, BTreeSet<_>>::new();
    for trace in &traces {
        let spans = Vec::from_iter(list_spans(trace).into_iter().map(|span| span.record));
        for callee in &spans {
            let find_span = |id| spans.iter().find(|span| span["span_id"] == id);
            let mut ancestors = list_ancestors(get_text(callee, "span_id"));
            if let Some(caller) = ancestors.find_map(|span| find_span(span.0)) {
                let services = [caller, callee].map(|span| get_text(span, "service"));
                (real_calls.entry(services).or_default()).insert(get_text(trace, "trace_id"));
            }
        }
    }
    assert!(real_calls.len() > 40);
    for ([caller, callee], expected) in real_calls {
        let pattern = format!("{{service:{caller}}} > {{service:{callee}}}");
        let matches = export_traces(&cluster.client, &pattern, &["--list"]);
        let found = BTreeSet::from_iter(list_trace_ids(&matches));
        assert!(found.is_superset(&expected), "{pattern}");
    }
}
