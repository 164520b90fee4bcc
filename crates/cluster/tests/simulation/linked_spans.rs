//! Queries about spans in a fleet whose nodes all have lines with only a request ID.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::store::Event;
use insitu_cluster::Limits;
use insitu_model::record::Status;
use insitu_protocol::FEATURE_LEVEL;
use insitu_query::time::MILLISECOND;

const NODE_COUNT: usize = 64;
const TRACE_COUNT: u32 = 5_000;

/// One node has `min_level`.
async fn check_span_query(min_level: u32) {
    let mut events = vec![Vec::new(); NODE_COUNT];
    for trace in 0..TRACE_COUNT {
        let time = WINDOW.since + i64::from(trace) * 100 * MILLISECOND;
        for (word, factor) in [("routed", 1), ("proxied", 7)] {
            events[trace as usize * factor % NODE_COUNT].push(Event { time, trace, word });
        }
    }
    let mut fleet = Fleet::new(1, events, Limits::default());
    fleet.nodes[9].feature_level = min_level;
    let fleet = fleet.start_agents().await;
    let request = build_traces_request("{routed} span_duration<1s and {proxied}");
    let answer = fleet.run_query(0, &request).await;
    check_answer(&fleet, &request, &answer);
    let summary = answer.summary;
    assert_eq!(summary.status, Status::Complete);
    assert_eq!(summary.count.total, u64::from(TRACE_COUNT));
}

#[test]
fn linked_ids_reach_every_node_through_owners_and_relays() {
    for min_level in [FEATURE_LEVEL, 3] {
        simulate(check_span_query(min_level));
    }
}
