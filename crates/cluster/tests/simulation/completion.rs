//! A query is urgent until it covers the healthy nodes. Its completion then costs the other queries little.

use crate::fleet::*;
use crate::revisions::{list_incomplete_nodes, read_revisions, run_with_revisions, with_revisions};
use futures::future::{join, join_all};
use insitu_model::record::Status;
use insitu_model::request::{Request, SemiJoin};
use insitu_protocol::runtime::run_with;
use insitu_query::time::SECOND;
use std::sync::atomic::Ordering::Relaxed;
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

/// 100 queries wait for the paused node 7. When it resumes, their last passes keep node 5 busy for seconds.
#[test]
fn completions_neither_shed_nor_delay_new_queries() {
    simulate(async {
        let (fleet, mut request) = (&Fleet::start(1, 12, 100).await, build_flagship());
        request.options.stall_timeout = Some(30 * SECOND);
        let run_query = async |index: usize, delay_ms: u64| {
            sleep(Duration::from_millis(delay_ms)).await;
            let client = fleet.create_client(&format!("user-{}", index % 20), [index % 5]);
            read_revisions(fleet, &request, client.run(request.clone())).await
        };
        *fleet.get_process(5).computing_since.lock() = Some(Instant::now());
        fleet.set_fault(7, Fault::Pause, true);
        let resume = async {
            sleep(Duration::from_secs(22)).await;
            fleet.slow_down_scans(5, Duration::from_secs(3));
            fleet.set_fault(7, Fault::Pause, false);
            sleep(Duration::from_secs(1)).await;
            fleet.slow_down_scans(5, Duration::from_millis(2));
        };
        let (old, new, ()) = tokio::join!(
            join_all((0..100).map(|index| run_query(index, 200 * index as u64))),
            join_all((0..20).map(|index| run_query(index, 23_100 + 50 * index as u64))),
            resume
        );
        for revisions in &new {
            assert_eq!(revisions[0].list_losses(), []);
            assert_eq!(revisions[0].summary.status, Status::Complete);
            assert!(revisions[0].elapsed < Duration::from_millis(50));
        }
        for revisions in &old {
            assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
        }
    });
}

#[test]
fn long_scans_of_many_users_hold_up_only_those_users() {
    simulate(async {
        let fleet = &Fleet::start(1, 4, 20).await;
        let request = &build_traces_request(FLAGSHIP);
        let set_scanning = |is_scanning: bool| {
            for node in 0..4 {
                let process = fleet.get_process(node);
                process.computing_since.lock().get_or_insert(Instant::now());
                process.demotes_works.store(is_scanning, Relaxed);
                fleet.slow_down_scans(
                    node,
                    Duration::from_millis(if is_scanning { 15_000 } else { 2 }),
                );
            }
        };
        let run_query = async |user: String| {
            let client = fleet.create_client(&user, [0]);
            read_answer(client.run(request.clone())).await.unwrap()
        };
        set_scanning(true);
        let scans = join_all((0..70).map(async |index| {
            sleep(Duration::from_millis(50 * index)).await;
            run_query(format!("scanner-{index}")).await
        }));
        let run_new_queries = async {
            sleep(Duration::from_secs(5)).await;
            set_scanning(false);
            join(run_query("bob".into()), run_query("scanner-0".into())).await
        };
        let (_, (other, scanner)) = join(scans, run_new_queries).await;
        assert_eq!(other.summary.status, Status::Complete);
        assert!(other.elapsed < Duration::from_millis(50));
        assert_eq!(scanner.summary.status, Status::Refused);
    });
}

/// Each of its calls says that it is slow, and takes longer than a round waits for a slow node.
#[test]
fn node_that_is_wrongly_slow_is_in_the_second_revision() {
    simulate(async {
        let (fleet, mut request) = (Fleet::start(3, 12, 300).await, build_flagship());
        request.options.plan.semi_join = Some(SemiJoin::SortedSet);
        fleet.slow_down_disk(7, Duration::from_secs(5));
        fleet.slow_down_disk(9, Duration::from_millis(90));
        let revisions = run_with_revisions(&fleet, 0, &request).await;
        assert_eq!(list_incomplete_nodes(&revisions[0]), [7, 9]);
        assert_eq!(list_incomplete_nodes(&revisions[1]), [7]);
        // Each of four rounds waits for it.
        let elapsed = revisions[1].elapsed;
        assert!(elapsed < Duration::from_millis(500), "{elapsed:?}");
    });
}

/// The most queries of 200 users that are open at once, and the status of each. Each query waits for node 5.
async fn measure_admission(is_sick: bool) -> (u64, Vec<Status>) {
    let (fleet, request) = (&Fleet::start(1, 6, 20).await, &build_flagship());
    match is_sick {
        true => fleet.slow_down_disk(5, Duration::from_secs(4)),
        false => fleet.slow_down_scans(5, Duration::from_millis(1_400)),
    }
    let statuses = join_all((0..200).map(async |index: usize| {
        sleep(Duration::from_millis(20 * index as u64)).await;
        let client = fleet.create_client(&format!("user-{index}"), [index % 5]);
        let revisions = read_revisions(fleet, request, client.run(request.clone())).await;
        revisions.last().unwrap().summary.status
    }));
    let mut max_count = 0;
    let sample_counts = async {
        loop {
            sleep(Duration::from_millis(100)).await;
            max_count = max_count.max(fleet.get_metrics(0).active_query_count.load(Relaxed));
        }
    };
    let statuses = run_with(statuses, sample_counts).await;
    (max_count, statuses)
}

#[test]
fn query_counts_as_load_while_it_waits_for_a_healthy_node_but_not_for_a_sick_one() {
    let (max_count, statuses) = simulate(measure_admission(false));
    assert!(
        max_count <= 64 && statuses.contains(&Status::Refused),
        "{max_count}"
    );
    let (max_count, statuses) = simulate(measure_admission(true));
    assert!(
        max_count > 150 && !statuses.contains(&Status::Refused),
        "{max_count}"
    );
}
