//! The work of old queries and of long scans does not run ahead of a new query.

use crate::fleet::*;
use crate::revisions::{list_incomplete_nodes, read_revisions, run_with_revisions, with_revisions};
use futures::future::{join, join_all};
use insitu_model::record::Status;
use insitu_model::request::{Request, SemiJoin};
use insitu_model::store::Priority;
use insitu_protocol::runtime::run_with;
use insitu_query::time::SECOND;
use rand::RngExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const SICK_NODE: usize = 7;
const BUSY_NODE: usize = 5;
const WAITING_COUNT: u64 = 20;
/// The time at which the waiting queries get the sick node's reply, or start to reach their timeout.
const BURST_TIME: Duration = Duration::from_secs(10);

fn build_flagship() -> Request {
    with_revisions(build_traces_request(FLAGSHIP))
}

/// The time of each later revision of the queries of coordinator 0 that wait for [`SICK_NODE`], and their last ones.
async fn run_waiting_queries(
    fleet: &Fleet,
    query_count: u64,
    reaches_timeout: bool,
) -> (Vec<Instant>, Vec<Answer>) {
    let mut request = build_flagship();
    request.options.timeout = if reaches_timeout { 10 } else { 60 } * SECOND;
    let queries = join_all((0..query_count).map(async |index| {
        let delay = Duration::from_millis(20 * index);
        sleep(delay).await;
        let disk_duration = BURST_TIME * if reaches_timeout { 2 } else { 1 } - delay;
        fleet.slow_down_disk(SICK_NODE, disk_duration);
        let client = fleet.create_client(&format!("user-{index}"), [0]);
        let started = Instant::now();
        let mut revisions = read_revisions(fleet, &request, client.run(request.clone())).await;
        assert_eq!(list_incomplete_nodes(&revisions[0]), [SICK_NODE]);
        let times = Vec::from_iter(revisions[1..].iter().map(|it| started + it.elapsed));
        (times, revisions.pop().unwrap())
    }));
    let recover = async {
        sleep(Duration::from_secs(5)).await;
        fleet.slow_down_disk(SICK_NODE, Duration::from_millis(2));
    };
    let (times, answers): (Vec<_>, Vec<_>) = join(queries, recover).await.0.into_iter().unzip();
    (times.concat(), answers)
}

#[test]
fn completions_make_no_call_and_no_revision_beside_a_new_query_of_their_coordinator() {
    for reaches_timeout in [false, true] {
        for offset_ms in [0, 37, 110, 200] {
            simulate(async {
                let fleet = &Fleet::start(1, 12, 100).await;
                let new_start = Instant::now() + BURST_TIME + Duration::from_millis(offset_ms);
                let count_calls = || fleet.get_metrics(3).call_count.load(Relaxed);
                let run_new_query = async {
                    sleep_until(new_start).await;
                    // Its count takes this long, which no round cuts.
                    fleet.slow_down_scans(BUSY_NODE, Duration::from_millis(250));
                    let count_other_calls = async {
                        sleep(Duration::from_millis(30)).await;
                        fleet.slow_down_scans(BUSY_NODE, Duration::from_millis(2));
                        let earlier_count = count_calls();
                        sleep(Duration::from_millis(200)).await;
                        count_calls() - earlier_count
                    };
                    join(
                        run_with_revisions(fleet, 0, &build_flagship()),
                        count_other_calls,
                    )
                    .await
                };
                let ((times, answers), (_, call_count)) = join(
                    run_waiting_queries(fleet, WAITING_COUNT, reaches_timeout),
                    run_new_query,
                )
                .await;
                let context = format!("{reaches_timeout}, {offset_ms} ms");
                assert_eq!(call_count, 0, "{context}");
                let [since, until] = [30, 250].map(|ms| new_start + Duration::from_millis(ms));
                assert!(
                    !times.iter().any(|time| (since..until).contains(time)),
                    "{context}"
                );
                for answer in answers {
                    let expected_nodes = Vec::from_iter(reaches_timeout.then_some(SICK_NODE));
                    assert_eq!(list_incomplete_nodes(&answer), expected_nodes, "{context}");
                }
                // At the timeout the last join is still valid.
                let job_count = *fleet.get_process(0).completion_job_count.lock();
                assert!(reaches_timeout || job_count > 0, "{context}");
            });
        }
    }
}

#[test]
fn steady_load_of_new_queries_delays_a_completion_by_about_a_second() {
    for (reaches_timeout, max_ms) in [(true, 12_200), (false, 14_000)] {
        simulate(async {
            let fleet = &Fleet::start(1, 12, 100).await;
            let started = Instant::now();
            let request = &with_revisions(build_search_request("error", Some(1)));
            // Their rounds overlap, so the coordinator always has an urgent query.
            let send_load = join_all((0..150).map(async |index| {
                sleep(BURST_TIME - Duration::from_secs(1) + Duration::from_millis(50 * index))
                    .await;
                fleet.slow_down_scans(BUSY_NODE, Duration::from_millis(100));
                run_with_revisions(fleet, 0, request).await
            }));
            let (times, _) = run_with(
                run_waiting_queries(fleet, WAITING_COUNT, reaches_timeout),
                send_load,
            )
            .await;
            let elapsed = *times.iter().max().unwrap() - started;
            assert!(elapsed.as_millis() < max_ms, "{elapsed:?}");
        });
    }
}

/// The revisions of a new query, just after [`BUSY_NODE`] has resumed from a pause with `missed_count` queries.
async fn query_after_pause(missed_count: u64) -> Vec<Answer> {
    let (fleet, request) = (&Fleet::start(1, 12, 100).await, &build_flagship());
    // It keeps the queries open.
    fleet.slow_down_disk(SICK_NODE, Duration::from_secs(20));
    fleet.set_fault(BUSY_NODE, Fault::Pause, true);
    let missed_queries = join_all((0..missed_count).map(async |index| {
        sleep(Duration::from_millis(100 * index)).await;
        let client = fleet.create_client(&format!("user-{index}"), [0]);
        read_revisions(fleet, request, client.run(request.clone())).await
    }));
    let run_new_query = async {
        sleep(Duration::from_secs(5)).await;
        fleet.slow_down_disk(SICK_NODE, Duration::from_millis(2));
        fleet.slow_down_scans(BUSY_NODE, Duration::from_secs(3));
        fleet.set_fault(BUSY_NODE, Fault::Pause, false);
        sleep(Duration::from_secs(2)).await;
        fleet.slow_down_scans(BUSY_NODE, Duration::from_millis(250));
        let revisions = run_with_revisions(fleet, 1, request).await;
        assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
        // The backlog has ended.
        sleep(Duration::from_secs(25)).await;
        assert_eq!(run_with_revisions(fleet, 1, request).await.len(), 1);
        revisions
    };
    join(missed_queries, run_new_query).await.1
}

#[test]
fn new_query_does_not_wait_for_a_node_that_works_off_a_pause() {
    let first = &simulate(query_after_pause(20))[0];
    assert_eq!(list_incomplete_nodes(first), [BUSY_NODE]);
    assert!(first.elapsed.as_millis() < 100, "{:?}", first.elapsed);
    assert_eq!(simulate(query_after_pause(3)).len(), 1);
}

#[test]
fn new_query_does_not_wait_for_a_node_that_is_seconds_behind_without_a_known_cause() {
    simulate(async {
        let (fleet, request) = (&Fleet::start(1, 12, 100).await, &build_flagship());
        fleet.slow_down_scans(BUSY_NODE, Duration::from_secs(12));
        let queries = join_all((0..20).map(async |index| {
            sleep(Duration::from_millis(500 * index)).await;
            let client = fleet.create_client(&format!("user-{index}"), [0]);
            read_revisions(fleet, request, client.run(request.clone())).await
        }));
        let recover = async {
            sleep(Duration::from_secs(11)).await;
            fleet.slow_down_scans(BUSY_NODE, Duration::from_millis(2));
        };
        for (index, revisions) in join(queries, recover).await.0.iter().enumerate() {
            assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
            let elapsed = revisions[0].elapsed;
            // The eighth query is overdue just when the fourteenth starts.
            assert!(
                index == 13 || (elapsed.as_millis() < 200) == (index > 13),
                "{index}: {elapsed:?}"
            );
        }
    });
}

/// The reply of a node can arrive during a round that then leaves it out. No further reply follows.
#[test]
fn node_that_was_slow_for_a_moment_does_not_wait_for_a_sick_one() {
    for seed in 0..100 {
        simulate(async {
            let fleet = &Fleet::start(seed, 12, 100).await;
            fleet.slow_down_disk(SICK_NODE, Duration::from_secs(8));
            for node in [2, 3, BUSY_NODE, 9] {
                let process = fleet.get_process(node);
                process.has_slow_disk.store(node != BUSY_NODE, Relaxed);
                *process.draw_latency.lock() =
                    Some(|rng| Duration::from_millis(rng.random_range(2..120)));
            }
            // Each further node changes the filter, and so the request to the others.
            let mut request = build_flagship();
            request.options.plan.semi_join = Some(SemiJoin::SortedSet);
            let revisions = run_with_revisions(fleet, 0, &request).await;
            let mut early = revisions.iter().filter(|it| it.elapsed.as_secs() < 8);
            assert!(
                early.any(|it| list_incomplete_nodes(it) == [SICK_NODE]),
                "seed {seed}"
            );
        });
    }
}

/// The priorities at which a node reads for a user's eight concurrent searches, if each is estimated to take `cost`.
async fn list_search_priorities(filter: &str, cost: Duration) -> Vec<Priority> {
    let fleet = &Fleet::start(1, 4, 50).await;
    let request = &with_revisions(build_search_request(filter, Some(5)));
    let logs = &fleet.nodes[2].logs;
    logs.search_cost.set(cost).unwrap();
    fleet.slow_down_scans(2, Duration::from_millis(50));
    for mut revisions in join_all((0..8).map(|_| run_with_revisions(fleet, 0, request))).await {
        assert_eq!(revisions.pop().unwrap().summary.status, Status::Complete);
    }
    let mut priorities = logs.search_priorities.lock().clone();
    priorities.sort();
    priorities
}

#[test]
fn only_the_first_long_regex_scan_of_a_user_reads_at_the_normal_priority() {
    for (filter, cost_ms, expected_count) in [
        (r#"~"err.r""#, 200, 1),
        (r#"~"err.r""#, 50, 8),
        ("error", 200, 8),
    ] {
        let priorities = simulate(list_search_priorities(
            filter,
            Duration::from_millis(cost_ms),
        ));
        let mut expected = vec![Priority::Normal; expected_count];
        expected.resize(8, Priority::Low);
        assert_eq!(priorities, expected, "{filter}, {cost_ms} ms");
    }
}

#[test]
fn slow_host_runs_few_calls_of_completions_at_once() {
    simulate(async {
        let fleet = &Fleet::start(1, 12, 100).await;
        let process = fleet.get_process(BUSY_NODE);
        let count_jobs = || Arc::strong_count(&process.job_references) - 1;
        let mut max_job_count = 0;
        let watch_node = async {
            sleep(BURST_TIME - Duration::from_secs(1)).await;
            fleet.slow_down_scans(BUSY_NODE, Duration::from_millis(280));
            loop {
                max_job_count = max_job_count.max(count_jobs());
                sleep(Duration::from_millis(5)).await;
            }
        };
        let (_, answers) = run_with(run_waiting_queries(fleet, 100, false), watch_node).await;
        assert!((answers.iter()).all(|answer| answer.summary.status == Status::Complete));
        assert!((1..=6).contains(&max_job_count), "{max_job_count}");
    });
}
