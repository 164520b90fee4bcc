//! The oracle on small logs whose answers follow from the rules for linked IDs and for coverage.

use insitu_testkit::answer::{Line, Trace};
use insitu_testkit::time::{Micros, SECOND, format_time};
use insitu_testkit::{Answer, Linking, Query, Reference};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::Write;
use tempfile::TempDir;

/// 2026-01-01T00:00:00Z.
const START: Micros = 1_767_225_600 * SECOND;
const HOUR_SECONDS: i64 = 3_600;

/// `T` and `U` are trace IDs, `t` is the low half of `T`, `r` a request ID, `x` a task ID and `q` a queue ID.
fn format_id(name: char) -> String {
    match name {
        'T' => "trace_id=1111111111111111aaaaaaaaaaaaaaa1".into(),
        't' => "trace_id=aaaaaaaaaaaaaaa1".into(),
        'U' => "trace_id=2222222222222222bbbbbbbbbbbbbbb2".into(),
        'r' => "request_id=3333333333333333ccccccccccccccc3".into(),
        'x' => "task_id=x7".into(),
        'q' => "queue_id=q9".into(),
        _ => panic!("no ID is named {name}"),
    }
}

/// `events` are `NODE:MESSAGE:IDS@SECONDS`, separated by spaces.
fn write_logs(events: &str) -> TempDir {
    let logs = tempfile::tempdir().unwrap();
    for event in events.split(' ') {
        let [node, message, ids, seconds] = event.split([':', '@']).collect::<Vec<_>>()[..] else {
            panic!("{event}")
        };
        let ids = Vec::from_iter(ids.chars().map(format_id)).join(" ");
        append_line(
            &logs,
            node,
            seconds.parse().unwrap(),
            &format!("msg={message} {ids}"),
        );
    }
    logs
}

fn append_line(logs: &TempDir, node: &str, seconds: i64, fields: &str) {
    let directory = logs.path().join(node);
    fs::create_dir_all(&directory).unwrap();
    let mut file = File::options()
        .create(true)
        .append(true)
        .open(directory.join("app.log"))
        .unwrap();
    writeln!(
        file,
        "ts={} {fields}",
        format_time(START + seconds * SECOND)
    )
    .unwrap();
}

/// The window is seconds 100 to 200, and the margin 20 s.
fn build_query(pattern: &str, key: Option<&str>, links: &[&str]) -> Query {
    Query {
        lookback: 0,
        margin: 20 * SECOND,
        linking: Linking {
            key: key.map(String::from),
            link: links.iter().map(ToString::to_string).collect(),
            no_link: false,
        },
        ..Query::traces(pattern, START + 100 * SECOND..START + 200 * SECOND)
    }
}

/// Each trace as `KEY=MESSAGES`, sorted.
fn describe_traces(logs: &TempDir, query: &Query) -> String {
    let expected = Reference::open(logs.path())
        .unwrap()
        .evaluate(query)
        .unwrap();
    let traces = expected.traces.iter().map(|trace| {
        let key = "TtUrxq"
            .chars()
            .find(|name| format_id(*name).ends_with(&format!("={}", trace.key)));
        let texts = trace
            .events
            .iter()
            .filter_map(|event| event.line.text.as_ref());
        let mut messages: Vec<_> = texts
            .filter_map(|text| text.split("msg=").nth(1)?.chars().next())
            .collect();
        messages.sort_unstable();
        format!("{}={}", key.unwrap(), String::from_iter(messages))
    });
    let mut traces: Vec<_> = traces.collect();
    traces.sort();
    traces.join(" ")
}

#[test]
fn events_are_in_the_traces_that_their_ids_lead_to() {
    let chain = "m:a:Tx@110 n:b:x@111 n:c:xq@112 m:d:q@113";
    let retry = "m:a:Tr@110 m:b:Ur@111 n:c:r@112";
    let cases: &[(&str, Option<&str>, &[&str], &str)] = &[
        ("m:a:r@110", None, &[], "r=a"),
        ("m:a:Tr@110 n:b:r@125", None, &[], "T=ab"),
        ("m:a:Tr@110 n:b:r@135", None, &[], "T=a r=b"),
        // The pair is before the window and its margin, but within the margin of the event.
        ("m:p:Tr@70 n:b:r@85 m:a:T@110", None, &[], "T=ab"),
        (retry, None, &[], "T=ac U=bc"),
        (retry, Some("request_id"), &[], "r=abc"),
        (
            "m:a:Tr@110 m:b:T@111 m:c:U@112",
            Some("request_id"),
            &[],
            "r=ab",
        ),
        ("m:a:T@110 m:b:U@111 n:c:TU@112", None, &[], "T=ac U=bc"),
        ("m:a:T@110 n:b:t@111", None, &[], "T=ab"),
        ("n:b:t@111", None, &[], "t=b"),
        (chain, None, &[], "T=a"),
        (chain, None, &["task_id"], "T=abc"),
        (chain, None, &["task_id", "queue_id"], "T=abcd"),
        (chain, None, &["queue_id", "task_id"], "T=ab"),
        (chain, Some("task_id"), &["queue_id"], "x=abcd"),
        // Only an event's first ID field links it.
        ("m:a:Tx@110 n:b:rx@111", None, &["task_id"], "T=a r=b"),
    ];
    for (events, key, links, expected) in cases {
        let actual = describe_traces(&write_logs(events), &build_query("{*}", *key, links));
        assert_eq!(actual, *expected, "{events} with {key:?} and {links:?}");
    }
}

/// Appends `trace_count` events of other traces with the request ID `r`.
fn reuse_request_id(logs: &TempDir, seconds: i64, trace_count: u128) {
    for index in 0..trace_count {
        let trace_id = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835_u128.wrapping_mul(index + 1);
        let fields = format!("msg=other trace_id={trace_id:032x} {}", format_id('r'));
        append_line(logs, "m", seconds, &fields);
    }
}

#[test]
fn only_a_constant_of_the_rarest_step_or_of_the_lookup_may_be_reported() {
    let logs = write_logs("m:a:Tr@110 m:b:r@111 m:c:U@112 m:a:U@113");
    reuse_request_id(&logs, 900, 100);
    let reference = Reference::open(logs.path()).unwrap();
    let check = |query: Query, status: &str, certain: u64, possible: u64| {
        let mut answer = Answer::default();
        answer.summary = serde_json::from_value(json!({
            "revision": 1, "final": false, "status": status, "returned": 0, "notices": [],
            "reason": "a linked ID is logged with too many traces",
            "count": { "total": certain + possible, "certain": certain, "possible": possible, "exact": false },
            "coverage": { "nodes": [
                { "node": "m", "status": "complete", "ranges": [create_range(100, 200, None)], "gaps": [] },
            ] },
            "stats": answer.summary.stats,
        }))
        .unwrap();
        assert_eq!(answer.summary.reports_constant(), status == "truncated");
        let result = reference.check_claims(&query.with_limit(Some(0)), &answer);
        result.map_or_else(|error| format!("{error:#}"), |()| "accepted".into())
    };
    for (pattern, status, certain, possible, expected) in [
        ("{msg:a} and duration<2s", "truncated", 0, 2, "accepted"),
        ("{msg:b}", "truncated", 0, 1, "accepted"),
        ("{msg:a} or {msg:c}", "truncated", 2, 0, "accepted"),
        ("{msg:a}", "partial", 2, 0, "names no node"),
        ("{msg:a}", "truncated", 0, 2, "certain matches"),
        (
            "{msg:a} and duration<2s",
            "truncated",
            2,
            0,
            "certain matches",
        ),
        (
            "{msg:c} and duration<2s",
            "truncated",
            0,
            1,
            "depends on none",
        ),
        (
            "{msg:c} and not {msg:b}",
            "truncated",
            0,
            1,
            "depends on none",
        ),
        ("{msg:c} and {msg:a}", "truncated", 1, 0, "depends on none"),
    ] {
        let verdict = check(build_query(pattern, None, &[]), status, certain, possible);
        assert!(verdict.contains(expected), "{pattern}: {verdict}");
    }
    for (name, expected) in [
        ('T', "accepted"),
        ('r', "accepted"),
        ('U', "depends on none"),
    ] {
        let id = format_id(name);
        let window = START + 100 * SECOND..START + 200 * SECOND;
        let verdict = check(
            Query::trace(id.split_once('=').unwrap().1, window),
            "truncated",
            1,
            0,
        );
        assert!(verdict.contains(expected), "{name}: {verdict}");
    }
}

#[test]
fn request_id_with_over_100_parents_in_one_hour_links_nothing() {
    for (seconds, other_count, expected) in [
        (900, 99, "T=ab"),
        (900, 100, "T=a r=b"),
        (HOUR_SECONDS, 100, "T=ab"),
    ] {
        let logs = write_logs("m:a:Tr@110 n:b:r@111");
        reuse_request_id(&logs, seconds, other_count);
        assert_eq!(
            describe_traces(&logs, &build_query("{*}", None, &[])),
            expected
        );
    }
}

#[test]
fn duration_is_the_longest_extent_on_one_node_or_clearly_between_nodes() {
    for (other_node_time, test, is_match) in [
        (113, ">2s", true),
        (113, ">3s", false),
        (113, ">=3s", true),
        (113, "<3s", false),
        (113, "<=3s", true),
        (150, ">38s", true),
        (150, ">42s", false),
        (150, "<=3s", false),
    ] {
        let logs = write_logs(&format!(
            "m:a:Tx@110 m:b:T@113 n:c:T@{other_node_time} m:d:x@125"
        ));
        let query = build_query(&format!("{{a}} and duration{test}"), None, &["task_id"]);
        assert_eq!(
            !describe_traces(&logs, &query).is_empty(),
            is_match,
            "{test}"
        );
    }
}

/// A range or a gap of a node's coverage. `from` and `to` are seconds after [`START`].
fn create_range(from: i64, to: i64, reason: Option<&str>) -> Value {
    let [from, to] = [from, to].map(|seconds| format_time(START + seconds * SECOND));
    json!({ "from": from, "to": to, "reason": reason })
}

/// The `(certain, possible)` counts that the oracle accepts in a revision in which node `m` is complete, and node
/// `n` has searched from `frontier` on.
fn list_accepted_counts(events: &str, pattern: &str, frontier: i64) -> Vec<(u64, u64)> {
    let logs = write_logs(events);
    let reference = Reference::open(logs.path()).unwrap();
    let nodes = json!([
        { "node": "m", "status": "complete", "ranges": [create_range(100, 200, None)], "gaps": [] },
        {
            "node": "n",
            "status": "pending",
            "ranges": Vec::from_iter((frontier < 200).then(|| create_range(frontier, 200, None))),
            "gaps": [create_range(80, frontier, Some("pending"))],
        },
    ]);
    let is_accepted = |&(certain, possible): &(u64, u64)| {
        let mut answer = Answer::default();
        answer.summary = serde_json::from_value(json!({
            "revision": 1, "final": false, "status": "partial", "returned": 0, "notices": [],
            "count": { "total": certain + possible, "certain": certain, "possible": possible, "exact": false },
            "coverage": { "nodes": nodes }, "stats": answer.summary.stats,
        }))
        .unwrap();
        let query = build_query(pattern, None, &[]).with_limit(Some(0));
        reference.check_claims(&query, &answer).is_ok()
    };
    let counts = (0..3).flat_map(|certain| (0..3).map(move |possible| (certain, possible)));
    counts.filter(is_accepted).collect()
}

#[test]
fn revision_is_evaluated_on_exactly_its_ranges() {
    let cases = [
        ("m:a:T@110 n:a:U@120", "{a}", 115, (2, 0)),
        ("m:a:T@110 n:a:U@120", "{a}", 125, (1, 0)),
        ("m:a:T@110 n:b:T@120", "{a} and not {b}", 115, (0, 0)),
        ("m:a:T@110 n:b:T@120", "{a} and not {b}", 125, (0, 1)),
        // Only the lookback and the margin are pending.
        ("m:a:T@110 n:b:T@90", "{a} and not {b}", 100, (0, 1)),
        (
            "m:a:T@110 m:b:T@111 n:c:T@120",
            "{a} and not ({b} and not {c})",
            125,
            (0, 1),
        ),
        // A late pair would replace the trace of a request ID.
        ("m:a:r@110 n:p:Tr@120", "{a}", 200, (0, 1)),
        ("m:a:r@110 m:a:T@111 n:p:Tr@120", "{a}", 200, (1, 1)),
        ("m:a:r@110 m:a:Tr@111 n:p:T@120", "{a}", 200, (1, 0)),
    ];
    for (events, pattern, frontier, expected) in cases {
        assert_eq!(
            list_accepted_counts(events, pattern, frontier),
            [expected],
            "{pattern} on {events} from {frontier}"
        );
    }
}

/// Checks an answer to `query` in which node `m` is complete, and node `n` was counted and then lost in the fetch.
///
/// `traces` are `KEY=MESSAGES@MATCH_SECONDS`, newest first and separated by spaces. The key `?` is an `unknown-` ID.
fn check_fetch_gap(query: &Query, events: &str, traces: &str) -> anyhow::Result<()> {
    let logs = write_logs(events);
    let reference = Reference::open(logs.path()).unwrap();
    let search = Query::search("*", START..START + HOUR_SECONDS * SECOND);
    let all_lines = reference.evaluate(&search).unwrap().lines;
    let find_line = |message: char| {
        let field = format!("msg={message}");
        let mut lines = all_lines.iter().map(|event| &event.line);
        let line = lines.find(|line| line.text.as_ref().unwrap().contains(&field));
        Line {
            matched: message == 'a',
            ..line.unwrap().clone()
        }
    };
    let parse_trace = |(index, text): (usize, &str)| {
        let [key, messages, seconds] = text.split(['=', '@']).collect::<Vec<_>>()[..] else {
            panic!("{text}")
        };
        Trace {
            trace_id: match key.parse().unwrap() {
                '?' => format!("unknown-{:016x}", usize::MAX - index),
                name => format_id(name).split_once('=').unwrap().1.to_owned(),
            },
            match_time: START + seconds.parse::<i64>().unwrap() * SECOND,
            whole: Some(false),
            events: messages.chars().map(find_line).collect(),
            ..Trace::default()
        }
    };
    let mut fetch_gap = create_range(80, 220, Some("stalled"));
    fetch_gap["round"] = "fetch".into();
    let ranges = [create_range(100, 200, None)];
    let mut answer = Answer {
        exit_code: 3,
        traces: traces.split(' ').enumerate().map(parse_trace).collect(),
        ..Answer::default()
    };
    let trace_count = answer.traces.len();
    answer.summary = serde_json::from_value(json!({
        "revision": 1, "final": true, "status": "partial", "returned": trace_count, "notices": [],
        "count": { "total": trace_count, "certain": trace_count, "possible": 0, "exact": true },
        "coverage": { "nodes": [
            { "node": "m", "status": "complete", "ranges": ranges, "gaps": [] },
            { "node": "n", "status": "partial", "reason": "stalled", "ranges": ranges, "gaps": [fetch_gap] },
        ] },
        "stats": answer.summary.stats,
    }))
    .unwrap();
    reference.check_claims(query, &answer)
}

/// Each case is events, the timelines that the oracle must accept for them, and those that it must reject.
fn assert_fetch_gap_verdicts(query: &Query, cases: &[(&str, &[&str], &[&str])]) {
    for (events, right_answers, wrong_answers) in cases {
        for traces in *right_answers {
            let result = check_fetch_gap(query, events, traces);
            assert!(result.is_ok(), "{traces} on {events}: {result:?}");
        }
        for traces in *wrong_answers {
            let result = check_fetch_gap(query, events, traces);
            assert!(result.is_err(), "{traces} on {events} is accepted");
        }
    }
}

#[test]
fn linked_line_may_be_absent_only_if_all_its_pairs_are_in_a_fetch_gap() {
    assert_fetch_gap_verdicts(
        &build_query("{a}", None, &[]),
        &[
            (
                "n:a:T@110 m:b:t@111",
                &["T=b@110", "?=b@110", "?=@110"],
                &[],
            ),
            (
                "n:a:T@110 m:b:t@111 m:c:T@112",
                &["T=bc@110"],
                &["T=c@110", "?=b@110", "?=@110"],
            ),
            ("m:a:T@110 m:b:t@111 n:c:U@112", &["T=ab@110"], &["T=a@110"]),
            (
                "n:p:Tr@109 m:a:T@110 m:b:r@111",
                &["T=ab@110", "T=a@110"],
                &[],
            ),
            (
                "n:p:Tr@109 m:a:Tr@110 m:b:r@111",
                &["T=ab@110"],
                &["T=a@110"],
            ),
            // The loss of one link does not excuse the line of another.
            (
                "n:a:T@110 m:b:tr@111 m:c:r@112 m:d:T@113",
                &["T=bcd@110"],
                &["T=bd@110"],
            ),
        ],
    );
}

#[test]
fn unknown_trace_has_only_the_lines_of_a_trace_of_its_own() {
    assert_fetch_gap_verdicts(
        &build_query("{a}", None, &[]),
        &[
            (
                "n:a:T@110 m:b:t@111 n:a:Ur@120 m:c:r@121",
                &["?=c@120 ?=b@110", "?=@120 ?=@110"],
                &[
                    "?=b@120 ?=c@110",
                    "?=bc@120 ?=@110",
                    "?=c@120 ?=b@111",
                    "?=c@120",
                ],
            ),
            // Both records fit `T`, and neither fits `U`.
            (
                "n:a:Tr@110 n:a:U@110 m:b:t@111 m:c:r@112",
                &["?=bc@110 ?=@110"],
                &["?=b@110 ?=c@110"],
            ),
            // The first record fits both traces, and the second only `T`.
            (
                "n:a:Tr@110 n:a:Ur@110 m:b:t@111 m:c:r@112",
                &["?=c@110 ?=b@110", "?=b@110 ?=c@110"],
                &[],
            ),
        ],
    );
}

/// A line with only the request ID fits both traces of a retry, but is the whole timeline of only one.
#[test]
fn unknown_trace_of_a_lookup_is_the_trace_whose_lines_it_has() {
    let request_id = format_id('r');
    let window = build_query("{a}", None, &[]).window;
    let query = Query::trace(request_id.split_once('=').unwrap().1, window);
    assert_fetch_gap_verdicts(
        &query,
        &[
            (
                "n:p:Tr@110 n:q:Ur@111 m:b:T@112 m:c:r@113",
                &["?=c@113"],
                &["?=bc@113", "T=c@113"],
            ),
            (
                "n:p:Tr@110 n:q:Ur@111 m:b:U@112 m:c:r@113",
                &["?=c@113"],
                &["?=bc@113", "U=c@113"],
            ),
            (
                "n:p:Tr@110 n:q:Ur@111 m:b:T@112 m:d:U@112 m:c:r@113",
                &[],
                &["?=c@113"],
            ),
            // `T` is due, since its pair is on a covered node.
            (
                "m:p:Tr@110 n:q:Ur@111 m:c:r@113",
                &["T=pc@113"],
                &["?=c@113"],
            ),
        ],
    );
}
