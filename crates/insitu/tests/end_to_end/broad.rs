//! A broad pattern's early revisions and its estimate, on real indexes, and the memory of its links.

use crate::support::{FLEET_START, Fixture, share_machine, start_cluster, write_fleet};
use insitu_generator::{FleetConfig, Variant};
use insitu_testkit::answer::{Status, Summary};
use insitu_testkit::time::{HOUR, MILLISECOND, SECOND, format_time};
use insitu_testkit::{Answer, Query, ScriptedLogs};

const REQUEST_COUNT: usize = 60_000;

/// Each revision is checked against the reference. A sample of all traces must give the exact count.
#[test]
fn newest_range_and_estimate_precede_the_exact_count() {
    let _machine = share_machine();
    for variants in [vec![], vec![Variant::Proxy]] {
        let logs = tempfile::tempdir().unwrap();
        let config = FleetConfig {
            node_count: 8,
            gigabytes_per_day: 10.0,
            variants,
            ..FleetConfig::default()
        };
        let window = write_fleet(logs.path(), config, 40 * SECOND);
        let fixture = Fixture::start(logs.path());
        fixture.cluster.client.wait_until_indexed().unwrap();
        let patterns = [
            "{*}",
            "{service:gateway} then {service:inventory}",
            "{service:gateway} and not {level:error}",
        ];
        for (pattern, plan) in patterns.into_iter().flat_map(|pattern| {
            [
                [
                    "--plan-sample-bits=0",
                    "--explain",
                    "--plan-direct-shuffle=true",
                ],
                [
                    "--plan-sample-bits=3",
                    "--plan-owner-count=3",
                    "--plan-direct-shuffle=false",
                ],
            ]
            .map(|plan| (pattern, plan))
        }) {
            let mut query = Query::traces(pattern, window.clone())
                .with_clock_skew(SECOND / 2)
                .with_arguments(&["--plan-broad-tuple-count=2000", plan[0], plan[1], plan[2]]);
            query.revisions = true;
            query.limit = Some(5);
            let answer = fixture.check_query(&query);
            let total = answer.summary.count.total;
            let revisions = &answer.earlier_revisions;
            let first = revisions
                .iter()
                .find(|revision| !revision.traces.is_empty());
            assert!(first.unwrap().summary.count.total < total / 2, "{query}");
            let has_estimate = |revision: &Answer| revision.summary.count.estimate.is_some();
            assert!(revisions.iter().any(has_estimate), "{query}");
            // On an overloaded machine, a node can miss the pass that has the estimate.
            let estimated = revisions.iter().filter(|revision| {
                (revision.summary.coverage.nodes.iter()).all(|node| !node.ranges.is_empty())
                    && !(revision.summary.notices.iter()).any(|notice| notice.contains("sample"))
            });
            for estimate in estimated
                .take(2)
                .filter_map(|revision| revision.summary.count.estimate)
            {
                let tolerance = 2 * (estimate.high - estimate.low);
                assert!(
                    estimate.value.abs_diff(total) <= tolerance,
                    "{query}: {estimate:?}, {total}"
                );
            }
        }
    }
}

/// A proxy logs a request ID each millisecond, and a backend the same beside a trace ID. Returns the summaries of
/// `query_count` concurrent queries for the proxy's lines, while the proxy has `query_memory`.
fn count_proxied_requests(query_memory: &str, query_count: usize) -> Vec<Summary> {
    let logs = ScriptedLogs::new(&["backend", "proxy"]).unwrap();
    let [mut backend, mut proxy] = [String::new(), String::new()];
    for request in 0..REQUEST_COUNT {
        let time = format_time(FLEET_START + request as i64 * MILLISECOND);
        let ids = [request, request + REQUEST_COUNT].map(ScriptedLogs::format_trace_id);
        proxy += &format!("{time} INFO proxied request_id={}\n", ids[0]);
        backend += &format!(
            "{time} INFO served request_id={} trace_id={}\n",
            ids[0], ids[1]
        );
    }
    std::fs::write(logs.get_log_path("proxy"), proxy).unwrap();
    std::fs::write(logs.get_log_path("backend"), backend).unwrap();
    let settings = format!("[limits]\nquery_memory = '{query_memory}'");
    logs.write_settings("proxy", &settings).unwrap();
    let cluster = start_cluster(logs.get_directory());
    cluster.client.wait_until_indexed().unwrap();
    let mut query = Query::traces("{proxied} and {served}", FLEET_START..FLEET_START + HOUR)
        .with_arguments(&["--plan-semi-join=off", "--coordinator=backend"]);
    query.lookback = 0;
    query.limit = Some(0);
    let client = &cluster.client;
    std::thread::scope(|scope| {
        let run_query = || client.run_query(&query).unwrap().summary;
        let threads = Vec::from_iter((0..query_count).map(|_| scope.spawn(run_query)));
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .collect()
    })
}

#[test]
fn links_past_their_memory_give_the_end_of_the_window() {
    let _machine = share_machine();
    let summary = count_proxied_requests("2 MiB", 1).remove(0);
    assert_eq!(summary.status, Status::Truncated);
    let range = &summary.coverage.nodes[0].ranges[0];
    let first_request = (range.from.unwrap() - FLEET_START)
        .cast_unsigned()
        .div_ceil(MILLISECOND as u64);
    assert_eq!(
        summary.count.total,
        REQUEST_COUNT as u64 - first_request,
        "{summary:?}"
    );
    assert!(summary.count.total > 10_000, "{:?}", summary.count);
}

#[test]
fn queries_wait_for_each_others_link_memory() {
    let _machine = share_machine();
    for summary in count_proxied_requests("6 MiB", 3) {
        assert_eq!(
            (summary.status, summary.count.total),
            (Status::Complete, REQUEST_COUNT as u64),
            "{summary:?}"
        );
    }
}
