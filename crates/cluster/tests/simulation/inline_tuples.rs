//! Tuples that come with the counts, from the nodes that had many in an earlier query.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::store::Event;
use insitu_cluster::Limits;
use insitu_model::coverage::Round;
use insitu_query::time::MILLISECOND;

/// Enough for relays, and for a usual share of under `RETRY_COUNT` tuples.
const NODE_COUNT: usize = 70;
const RETRY_COUNT: u32 = 40_000;

/// Node 5 has a `retry` for each trace, and node 6 an `error` for every tenth.
async fn start_fleet() -> Fleet {
    let mut events = vec![Vec::new(); NODE_COUNT];
    for trace in 0..RETRY_COUNT {
        let time = WINDOW.since + i64::from(trace) * MILLISECOND / 2;
        let create_event = |time, word| Event { time, trace, word };
        events[5].push(create_event(time, "retry"));
        events[6].extend((trace % 10 == 0).then(|| create_event(time + MILLISECOND, "error")));
    }
    Fleet::new(1, events, Limits::default())
        .start_agents()
        .await
}

#[test]
fn another_query_on_the_same_hosts_needs_no_call_between_count_and_fetch() {
    simulate(async {
        let fleet = start_fleet().await;
        let mut has_join_calls = Vec::new();
        for pattern in ["{retry} then {error}", "{error} and {retry}", "{retry}"] {
            let mut request = build_traces_request(pattern);
            request.options.explain = true;
            let answer = fleet.run_query(0, &request).await;
            check_answer(&fleet, &request, &answer);
            assert!(answer.summary.count.total > 0);
            let mut rounds = answer.summary.plan.as_ref().unwrap().rounds.iter();
            has_join_calls
                .push(rounds.any(|it| it.round == Round::Join && it.stats.network_bytes > 0));
        }
        assert_eq!(has_join_calls, [true, false, false]);
        tokio::time::sleep(std::time::Duration::from_secs(12)).await;
        fleet.assert_idle();
    });
}
