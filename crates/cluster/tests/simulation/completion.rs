//! A query is urgent until it covers the healthy nodes. Its completion then costs the other queries little.

use crate::fleet::*;
use crate::revisions::{list_incomplete_nodes, run_with_revisions, with_revisions};
use futures::future::{join, join_all};
use insitu_model::record::Status;
use insitu_model::request::Request;
use std::time::Duration;
use tokio::time::{Instant, sleep};

fn build_flagship() -> Request {
    with_revisions(build_traces_request(FLAGSHIP))
}

#[test]
fn healthy_node_that_missed_a_pass_does_not_wait_for_one_that_still_works() {
    simulate(async {
        let fleet = Fleet::start(3, 30, 300).await;
        fleet.slow_down_scans(7, Duration::from_secs(5));
        fleet.slow_down_scans(9, Duration::from_millis(330));
        let recover = async {
            sleep(Duration::from_millis(50)).await;
            fleet.slow_down_scans(9, Duration::from_millis(2));
        };
        let (revisions, ()) = join(run_with_revisions(&fleet, 0, &build_flagship()), recover).await;
        assert_eq!(list_incomplete_nodes(&revisions[0]), [7, 9]);
        assert_eq!(list_incomplete_nodes(&revisions[1]), [7]);
        assert!(
            revisions[1].elapsed < Duration::from_millis(380),
            "{:?}",
            revisions[1].elapsed
        );
    });
}

#[test]
fn disk_that_was_slow_for_earlier_queries_is_not_awaited_until_it_recovers() {
    simulate(async {
        let (fleet, request) = (Fleet::start(3, 12, 300).await, build_flagship());
        fleet.slow_down_disk(7, Duration::from_millis(400));
        let mut times = Vec::new();
        for _ in 0..6 {
            times.push(run_with_revisions(&fleet, 0, &request).await[0].elapsed);
        }
        assert!(times[5] + Duration::from_millis(25) < times[0], "{times:?}");
        fleet.slow_down_disk(7, Duration::from_millis(30));
        for _ in 0..5 {
            let last = run_with_revisions(&fleet, 0, &request).await.pop().unwrap();
            assert_eq!(last.summary.status, Status::Complete);
            assert!(
                last.elapsed < Duration::from_millis(200),
                "{:?}",
                last.elapsed
            );
        }
        assert_eq!(run_with_revisions(&fleet, 0, &request).await.len(), 1);
    });
}

#[test]
fn unfinished_range_of_a_slow_node_is_shown_only_beside_a_page_that_is_not_full() {
    for (limit, has_previews) in [(3, false), (5_000, true)] {
        simulate(async {
            let (fleet, mut request) = (Fleet::start(5, 12, 600).await, build_flagship());
            request.options.limit = Some(limit);
            fleet.remove_index(7, 5 << 30, Duration::from_millis(200));
            let revisions = run_with_revisions(&fleet, 0, &request).await;
            assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
            let is_preview = |answer: &Answer| {
                let gaps = &answer.summary.coverage.nodes[7].gaps;
                gaps.iter().any(|gap| {
                    gap.round.is_none()
                        && gap.window.until < WINDOW.until
                        && !answer.summary.is_final
                })
            };
            assert_eq!(revisions.iter().any(is_preview), has_previews);
        });
    }
}

/// The first revisions of `query_count` queries of different users, 10 ms apart, for which only node 5 has much work.
async fn flood_one_node(query_count: usize) -> Vec<Answer> {
    let (fleet, request) = (&Fleet::start(1, 6, 50).await, &build_flagship());
    fleet.slow_down_scans(5, Duration::from_millis(1_500));
    *fleet.get_process(5).computing_since.lock() = Some(Instant::now());
    let answers = join_all((0..query_count).map(async |index| {
        sleep(Duration::from_millis(10 * index as u64)).await;
        let client = fleet.create_client(&format!("user-{index}"), [index % 5]);
        read_answer(client.run(request.clone())).await.unwrap()
    }));
    answers.await
}

#[test]
fn congestion_adds_no_passes() {
    // The last queries find few others at work.
    for answer in &simulate(flood_one_node(60))[..30] {
        assert_eq!(answer.summary.status, Status::Complete);
    }
}
