//! The bytes that broad queries with linked IDs send, and the samples of `graph` that need only a part of the links.

use crate::fleet::*;
use crate::link_memory::list_events;
use crate::linked_ids::{LINKED_WORDS, create_fleet};
use crate::random_faults::choose;
use insitu_cluster::Limits;
use insitu_model::causes::Analysis;
use insitu_model::record::{Status, Summary};
use insitu_model::request::{Request, SemiJoin};
use insitu_query::time::SECOND;
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::time::Duration;
use tokio::time::sleep;

const REQUEST_COUNT: u32 = 300_000;

/// One proxy logs the requests, and three nodes log each pair. The others are idle, so that few bytes stay on their node,
/// apart from one with `short_id_count` 64-bit IDs.
async fn run_on_proxy_fleet(request: &Request, short_id_count: u32) -> Summary {
    let mut logs = vec![("routed", 0..REQUEST_COUNT); 4];
    logs[0].0 = "proxied";
    logs.push(("short", 0..short_id_count));
    logs.resize(16, ("ok", 0..0));
    let fleet = Fleet::new(1, list_events(&logs), Limits::default());
    let summary = fleet
        .start_agents()
        .await
        .run_query(1, request)
        .await
        .summary;
    assert_eq!(summary.status, Status::Complete);
    summary
}

fn build_graph_request(pattern: &str, sample_bits: u8) -> Request {
    let mut request = build_traces_request(pattern);
    request.options.analysis = Some(Analysis::Graph);
    request.options.plan.sample_bits = Some(sample_bits);
    request
}

/// A list of the IDs alone takes 5 bytes for each.
fn check_graph_bytes(short_id_count: u32) {
    simulate(async {
        let mut request = build_graph_request("{proxied}", 8);
        request.options.limit = None;
        let summary = run_on_proxy_fleet(&request, short_id_count).await;
        let estimate = summary.count.estimate.unwrap();
        assert!(
            estimate.value.abs_diff(REQUEST_COUNT.into()) < 30_000,
            "{estimate:?}"
        );
        let byte_count = summary.stats.network_bytes;
        assert!(
            byte_count < 5 * u64::from(REQUEST_COUNT),
            "all IDs are linked: {byte_count}"
        );
    });
}

#[test]
fn graph_links_only_the_ids_of_its_sample() {
    check_graph_bytes(0);
}

#[test]
#[should_panic(expected = "all IDs are linked")]
fn known_issue_1480_graph_with_short_ids_links_only_the_ids_of_its_sample() {
    check_graph_bytes(100);
}

/// Without a semi-join, all IDs are linked.
#[test]
fn links_of_a_sample_give_the_graph_of_all_links() {
    for seed in 0..60 {
        simulate(async {
            let rng = &mut StdRng::seed_from_u64(seed);
            let word_count = choose(rng, &[2, 3, 3, 4]);
            let fleet = create_fleet(rng, 6, &LINKED_WORDS[..word_count]);
            let fleet = fleet.start_agents().await;
            for pattern in [
                "{*}",
                "{proxied}",
                "{proxied} and not {error}",
                "{proxied} then {ok}",
            ] {
                let mut request = build_graph_request(pattern, choose(rng, &[1, 2, 3]));
                request.options.margin = choose(rng, &[request.options.margin, SECOND]);
                let answer = fleet.run_query(0, &request).await;
                request.options.plan.semi_join = Some(SemiJoin::Off);
                let expected = fleet.run_query(0, &request).await;
                let [answer, expected] =
                    [answer, expected].map(|it| (it.summary.status, it.summary.count, it.records));
                assert_eq!(answer, expected, "seed {seed}: {pattern}");
            }
            sleep(Duration::from_millis(50)).await;
            fleet.assert_idle();
        });
    }
}

/// The target is 250 MB for 7.7 million traces.
#[test]
#[should_panic(expected = "over 32 bytes for each trace")]
fn known_issue_1426_broad_step_with_links_meets_its_target_of_bytes() {
    simulate(async {
        let mut request = build_traces_request("{proxied}");
        request.options.limit = Some(0);
        request.options.plan.semi_join = Some(SemiJoin::Off);
        let summary = run_on_proxy_fleet(&request, 0).await;
        let byte_count = summary.stats.network_bytes / u64::from(REQUEST_COUNT);
        assert!(
            byte_count <= 32,
            "over 32 bytes for each trace: {byte_count}"
        );
    });
}

/// The shorter ranges and the links of the whole window take time that the longest range then lacks.
#[test]
#[should_panic(expected = "a narrowed ranking repeats its work")]
fn known_issue_2251_narrowed_ranking_sends_little_more_than_its_range_needs() {
    simulate(async {
        let mut request = build_traces_request("{proxied}");
        request.options.sorts_by_duration = true;
        let limits = Limits {
            max_span_traces: 20_000,
            ..Limits::default()
        };
        let logs = ["proxied", "routed", "routed"].map(|word| (word, 0..REQUEST_COUNT));
        let fleet = Fleet::new(1, list_events(&logs), limits)
            .start_agents()
            .await;
        let narrowed = fleet.run_query(1, &request).await.summary;
        request.window.since = narrowed.coverage.nodes[0].ranges[0].since;
        let rerun = fleet.run_query(1, &request).await.summary;
        assert_eq!(narrowed.count.total, rerun.count.total);
        let byte_counts = [narrowed, rerun].map(|summary| summary.stats.network_bytes);
        assert!(
            byte_counts[0] <= byte_counts[1] / 4 * 5,
            "a narrowed ranking repeats its work: {byte_counts:?}"
        );
    });
}
