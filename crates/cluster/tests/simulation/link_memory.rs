//! Queries whose IDs to link do not fit a node's memory, together.

use crate::fleet::*;
use crate::store::Event;
use futures::future::join_all;
use insitu_cluster::Limits;
use insitu_model::record::Status;
use insitu_model::request::SemiJoin;
use insitu_query::time::MILLISECOND;
use std::time::Duration;
use tokio::time::sleep;

const PROXY_COUNT: usize = 3;
const REQUESTS_PER_PROXY: u32 = 30_000;

/// The proxies log only request IDs. The last node has the pairs of a few requests.
async fn start_fleet(seed: u64) -> Fleet {
    let mut events = vec![Vec::new(); PROXY_COUNT + 1];
    let request_count = REQUESTS_PER_PROXY * PROXY_COUNT as u32;
    for trace in 0..request_count {
        let time = WINDOW.since + i64::from(trace) * 30 * MILLISECOND;
        let build_event = |word| Event { time, trace, word };
        events[trace as usize % PROXY_COUNT].push(build_event("proxied"));
        events[PROXY_COUNT].extend((trace < 100).then(|| build_event("routed")));
    }
    let limits = Limits {
        query_memory_bytes: 3 << 20,
        ..Limits::default()
    };
    Fleet::new(seed, events, limits).start_agents().await
}

#[test]
fn queries_that_each_need_most_of_the_link_memory_take_turns() {
    for seed in 0..3 {
        simulate(async {
            let fleet = &start_fleet(seed).await;
            let mut request = build_traces_request("{proxied}");
            request.options.limit = Some(0);
            request.options.plan.owner_count = Some(16);
            request.options.plan.semi_join = Some(SemiJoin::Off);
            let run_query = |index| fleet.run_query(index % PROXY_COUNT, &request);
            for answer in join_all((0..6).map(run_query)).await {
                let summary = answer.summary;
                assert_eq!(summary.status, Status::Complete, "{:?}", summary.reason);
                assert_eq!(summary.count.total, 90_000);
            }
            sleep(Duration::from_millis(50)).await;
            fleet.assert_idle();
        });
    }
}
