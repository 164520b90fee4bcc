//! Revisions beside slow, lossy and stalled nodes: each is right for its coverage, and a useful one comes soon.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::random_faults::{FAULTS, PrintOnPanic, choose, draw_request, run_seeds, run_seeds_of};
use crate::store::format_trace_id;
use futures::future::{join, join_all};
use insitu_client::Response;
use insitu_model::aggregate::AggregateSpec;
use insitu_model::coverage::{GapReason, NodeStatus, Round};
use insitu_model::record::{Record, Status};
use insitu_model::request::{Operation, Request, SemiJoin};
use insitu_query::time::SECOND;
use rand::rngs::StdRng;
use rand::seq::index;
use rand::{RngExt, SeedableRng};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// What a node can suffer from and still answer.
#[derive(Clone, Copy, Debug)]
enum Sickness {
    SlowDisk,
    /// As slow as `SlowDisk`, for a cause that the node cannot report.
    UnreportedDelay,
    /// Its first round takes many slices.
    Unindexed,
    /// As a relay, it delays its whole group.
    LossyLink,
}

fn make_sick(fleet: &Fleet, node: usize, sickness: Sickness) {
    match sickness {
        Sickness::SlowDisk => fleet.slow_down_disk(node, Duration::from_millis(1_500)),
        Sickness::UnreportedDelay => fleet.slow_down_scans(node, Duration::from_millis(1_500)),
        Sickness::Unindexed => {
            fleet.remove_index(node, 600 << 20, Duration::from_millis(150));
        }
        Sickness::LossyLink => {
            _ = fleet
                .switch
                .state
                .lock()
                .lossy_links
                .insert(node, Duration::from_millis(100))
        }
    }
}

pub fn with_revisions(mut request: Request) -> Request {
    request.options.revisions = true;
    request
}

/// Reads and checks every revision. Each one's `elapsed` counts from this call.
pub async fn read_revisions(
    fleet: &Fleet,
    request: &Request,
    mut response: Response,
) -> Vec<Answer> {
    let started = Instant::now();
    let mut revisions = Vec::new();
    let mut records = Vec::new();
    while let Some(record) = response.next_record().await.unwrap() {
        let Record::Summary(summary) = record else {
            records.push(record);
            continue;
        };
        let answer = Answer {
            records: std::mem::take(&mut records),
            summary: *summary,
            elapsed: started.elapsed(),
        };
        let context = format!(
            "revision {} lacks {:?}",
            answer.summary.revision,
            list_incomplete_nodes(&answer)
        );
        let _guard = PrintOnPanic(&context);
        check_answer(fleet, request, &answer);
        assert_eq!(answer.summary.revision as usize, revisions.len() + 1);
        let mut nodes = answer.summary.coverage.nodes.iter();
        assert_eq!(
            answer.summary.is_final,
            nodes.all(|node| node.status != NodeStatus::Pending)
        );
        revisions.push(answer);
    }
    assert!(records.is_empty() && revisions.last().unwrap().summary.is_final);
    revisions
}

pub async fn run_with_revisions(
    fleet: &Fleet,
    coordinator: usize,
    request: &Request,
) -> Vec<Answer> {
    let coordinators =
        (0..fleet.nodes.len()).map(|index| (coordinator + index) % fleet.nodes.len());
    let response = fleet
        .create_client("alice", coordinators)
        .run(request.clone());
    read_revisions(fleet, request, response).await
}

pub fn list_incomplete_nodes(answer: &Answer) -> Vec<usize> {
    let nodes = answer.summary.coverage.nodes.iter().enumerate();
    nodes
        .filter(|(_, node)| node.status.is_failed())
        .map(|(index, _)| index)
        .collect()
}

/// The time of the first revision that covers all nodes but `sick_nodes`.
fn get_useful_time(revisions: &[Answer], sick_nodes: &[usize]) -> Duration {
    let is_useful = |answer: &&Answer| {
        list_incomplete_nodes(answer)
            .iter()
            .all(|node| sick_nodes.contains(node))
    };
    revisions.iter().find(is_useful).unwrap().elapsed
}

fn list_requests() -> [Request; 4] {
    let stats = Operation::Stats {
        filter: "retry".into(),
        aggregate: AggregateSpec::default(),
    };
    let lookup = Operation::Trace {
        trace_id: format_trace_id(3),
    };
    let requests = [
        build_traces_request(FLAGSHIP),
        build_search_request("error", Some(20)),
        build_request(stats, Some(20)),
        build_request(lookup, Some(20)),
    ];
    requests.map(with_revisions)
}

/// `slow_sickness` is drawn as often as `Unindexed` and `LossyLink`.
async fn run_seed(seed: u64, slow_sickness: Sickness, broad_tuple_count: Option<u64>) {
    run_padded_seed(seed, slow_sickness, broad_tuple_count, 0).await
}

/// Each line has `padding` bytes after its word.
async fn run_padded_seed(
    seed: u64,
    slow_sickness: Sickness,
    broad_tuple_count: Option<u64>,
    padding: usize,
) {
    let mut rng = StdRng::seed_from_u64(seed);
    let node_count = if seed.is_multiple_of(32) {
        70
    } else {
        choose(&mut rng, &[6, 9, 14, 22])
    };
    let fleet = &Fleet::start(seed, node_count, 150).await;
    (fleet.nodes.iter()).for_each(|node| node.logs.padding.store(padding, Relaxed));
    let nodes = index::sample(&mut rng, node_count, 5).into_vec();
    let (faulty_nodes, sick_nodes) = nodes.split_at(rng.random_range(0..3));
    let mut context = format!("{node_count} nodes");
    for &node in &sick_nodes[..rng.random_range(0..4)] {
        let sickness = choose(
            &mut rng,
            &[slow_sickness, Sickness::Unindexed, Sickness::LossyLink],
        );
        context += &format!(", {sickness:?} on {node}");
        make_sick(fleet, node, sickness);
    }
    let faults = join_all(faulty_nodes.iter().map(|&node| {
        let fault = choose(&mut rng, &FAULTS);
        let max_start_ms = choose(&mut rng, &[40, 400, 2_000]);
        let start_ms = rng.random_range(0..max_start_ms);
        let duration_ms = choose(&mut rng, &[70, 230, 450, 720, 3_000]);
        context += &format!(", {fault:?} on {node} at {start_ms} for {duration_ms} ms");
        async move {
            sleep(Duration::from_millis(start_ms)).await;
            fleet.set_fault(node, fault, true);
            sleep(Duration::from_millis(duration_ms)).await;
            fleet.set_fault(node, fault, false);
        }
    }));
    let _guard = PrintOnPanic(&context);
    let queries = (0..3).map(|_| {
        let mut request = with_revisions(draw_request(&mut rng));
        request.options.limit.get_or_insert(5);
        request.options.stall_timeout = choose(&mut rng, &[None, Some(10 * SECOND)]);
        let has_short_timeout = rng.random_bool(0.2);
        if has_short_timeout {
            request.options.timeout = SECOND;
        }
        let coordinator = rng.random_range(0..node_count);
        request.options.plan.broad_tuple_count = broad_tuple_count;
        request.options.plan.sample_bits = broad_tuple_count.map(|_| 0);
        async move {
            let context = format!("{request:?} on {coordinator}");
            let _guard = PrintOnPanic(&context);
            let last = run_with_revisions(fleet, coordinator, &request)
                .await
                .pop()
                .unwrap();
            let losses = last.list_losses();
            assert!(
                has_short_timeout || losses.iter().all(|(node, _)| faulty_nodes.contains(node)),
                "the final revision lacks a node that answers: {losses:?}"
            );
        }
    });
    join(join_all(queries), faults).await;
    sleep(Duration::from_secs(12)).await;
    fleet.assert_idle();
}

#[test]
fn every_revision_is_right_for_its_coverage() {
    run_seeds(|seed| simulate(run_seed(seed, Sickness::SlowDisk, None)));
}

#[test]
fn every_revision_is_right_beside_nodes_that_do_not_report_their_delay() {
    run_seeds(|seed| simulate(run_seed(seed, Sickness::UnreportedDelay, None)));
}

#[test]
fn every_revision_of_a_broad_pattern_is_right_for_its_coverage() {
    run_seeds(|seed| simulate(run_seed(seed, Sickness::SlowDisk, Some(16))));
}

/// The lines of most replies then form a group, which the coordinator keeps only as a reference.
#[test]
fn every_revision_is_right_with_long_lines() {
    run_seeds_of("0..96", |seed| {
        simulate(run_padded_seed(seed, Sickness::SlowDisk, None, 20_000))
    });
}

#[test]
fn healthy_query_has_one_revision() {
    simulate(async {
        let fleet = Fleet::start(1, 70, 300).await;
        for request in list_requests() {
            let revisions = run_with_revisions(&fleet, 0, &request).await;
            assert_eq!(
                (revisions.len(), revisions[0].summary.status),
                (1, Status::Complete)
            );
        }
    });
}

#[test]
fn paused_node_in_any_role_delays_the_useful_answer_little_and_rejoins() {
    const MAX_DELAY: Duration = Duration::from_millis(150);
    // The coordinator, a relay, a leaf of the coordinator, and a leaf of that relay.
    for (node, mut request) in [0, 3, 8, 67]
        .into_iter()
        .flat_map(|node| list_requests().map(|request| (node, request)))
    {
        request.options.stall_timeout = Some(30 * SECOND);
        simulate(async {
            let fleet = Fleet::start(1, 70, 100).await;
            let healthy_time = run_with_revisions(&fleet, 0, &request).await[0].elapsed;
            fleet.set_fault(node, Fault::Pause, true);
            let resume = async {
                sleep(Duration::from_secs(20)).await;
                fleet.set_fault(node, Fault::Pause, false);
            };
            let (revisions, ()) = join(run_with_revisions(&fleet, 0, &request), resume).await;
            let [first, last] = &revisions[..] else {
                panic!("node {node} causes {} revisions", revisions.len())
            };
            assert_eq!(list_incomplete_nodes(first), [node]);
            assert_eq!(
                first.summary.coverage.nodes[node].services,
                [format!("service-of-node-{node}")]
            );
            assert!(
                first.elapsed <= healthy_time + MAX_DELAY,
                "node {node}: {:?}",
                first.elapsed
            );
            assert_eq!(last.summary.status, Status::Complete);
        });
    }
}

#[test]
fn silent_node_or_disk_is_pending_until_the_stall_timeout() {
    for fault in [Fault::Pause, Fault::HungDisk] {
        simulate(async {
            let fleet = Fleet::start(2, 8, 100).await;
            fleet.set_fault(3, fault, true);
            let revisions = run_with_revisions(&fleet, 0, &list_requests()[0]).await;
            let times_ms =
                Vec::from_iter(revisions.iter().map(|answer| answer.elapsed.as_millis()));
            assert!(
                matches!(times_ms[..], [..100, 700..760]),
                "{fault:?}: {times_ms:?}"
            );
            assert_eq!(revisions[1].list_losses(), [(3, GapReason::Stalled)]);
        });
    }
}

#[test]
fn no_query_waits_for_a_slow_disk_until_it_has_recovered() {
    simulate(async {
        let fleet = Fleet::start(3, 70, 100).await;
        let request = &list_requests()[0];
        make_sick(&fleet, 43, Sickness::SlowDisk);
        for coordinator in [0, 21] {
            let revisions = run_with_revisions(&fleet, coordinator, request).await;
            assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
            let useful_time = get_useful_time(&revisions, &[43]);
            assert!(useful_time < Duration::from_millis(100), "{useful_time:?}");
        }
        fleet.slow_down_disk(43, Duration::from_millis(30));
        assert_eq!(run_with_revisions(&fleet, 5, request).await.len(), 1);
    });
}

#[test]
fn unreported_delay_in_any_role_costs_each_query_one_round_timeout() {
    // The coordinator, a relay, a leaf of the coordinator, and a leaf of that relay.
    for node in [0, 3, 8, 67] {
        simulate(async {
            let fleet = Fleet::start(3, 70, 100).await;
            make_sick(&fleet, node, Sickness::UnreportedDelay);
            for request in list_requests() {
                let revisions = run_with_revisions(&fleet, 0, &request).await;
                assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
                let useful_time = get_useful_time(&revisions, &[node]);
                assert!(
                    useful_time < Duration::from_millis(400),
                    "node {node}, {:?}: {useful_time:?}",
                    request.operation
                );
            }
        });
    }
}

#[test]
fn one_slow_read_does_not_make_a_node_wait_for_the_slow_nodes() {
    simulate(async {
        let fleet = Fleet::start(3, 70, 100).await;
        make_sick(&fleet, 43, Sickness::SlowDisk);
        make_sick(&fleet, 44, Sickness::LossyLink);
        fleet.slow_down_disk(20, Duration::from_millis(150));
        let recover = async {
            sleep(Duration::from_millis(50)).await;
            fleet.slow_down_disk(20, Duration::from_millis(2));
        };
        let (revisions, ()) =
            join(run_with_revisions(&fleet, 0, &list_requests()[0]), recover).await;
        let useful_time = get_useful_time(&revisions, &[43, 44]);
        assert!(useful_time < Duration::from_millis(300), "{useful_time:?}");
    });
}

#[test]
fn node_behind_a_slow_link_is_not_awaited_in_any_role() {
    // A relay, a leaf of the coordinator, and a leaf of that relay.
    for node in [3, 8, 67] {
        simulate(async {
            let fleet = Fleet::start(3, 70, 100).await;
            let request = &list_requests()[0];
            make_sick(&fleet, node, Sickness::LossyLink);
            for max_time_ms in [150, 100, 100] {
                let revisions = run_with_revisions(&fleet, 0, request).await;
                assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
                let useful_time = get_useful_time(&revisions, &[node]);
                assert!(
                    useful_time < Duration::from_millis(max_time_ms),
                    "node {node}: {useful_time:?}"
                );
                sleep(Duration::from_secs(1)).await;
            }
        });
    }
}

#[test]
fn node_that_waits_for_a_core_is_awaited_by_every_query() {
    simulate(async {
        let fleet = Fleet::start(3, 70, 100).await;
        let request = &list_requests()[0];
        fleet.slow_down_scans(43, Duration::from_millis(200));
        for coordinator in [0, 21, 0] {
            assert_eq!(
                run_with_revisions(&fleet, coordinator, request).await.len(),
                1
            );
        }
    });
}

#[test]
fn saturated_host_gets_no_role_unless_all_are_saturated() {
    simulate(async {
        let fleet = Fleet::start(3, 70, 100).await;
        let request = &list_requests()[0];
        let count_queries = |node| {
            fleet
                .get_metrics(node)
                .coordinated_query_count
                .load(Relaxed)
        };
        let saturate = async |nodes: Vec<usize>| {
            nodes
                .into_iter()
                .for_each(|node| *fleet.get_process(node).host_load.lock() = 500);
            sleep(Duration::from_secs(40)).await;
        };
        // Node 3 is the usual relay of node 1 for its group.
        let measure_relayed_bytes = async || {
            fleet.switch.state.lock().received_bytes.clear();
            fleet.run_query(1, &build_traces_request(FLAGSHIP)).await;
            fleet.switch.state.lock().received_bytes[&3]
        };
        let relayed_bytes = measure_relayed_bytes().await;
        saturate(vec![0, 3]).await;
        assert!(measure_relayed_bytes().await < relayed_bytes / 2);
        for _ in 0..4 {
            assert_eq!(run_with_revisions(&fleet, 0, request).await.len(), 1);
        }
        assert_eq!(count_queries(0), 0);
        let only_coordinator = fleet.create_client("alice", [0]).run(request.clone());
        read_revisions(&fleet, request, only_coordinator).await;
        assert_eq!(count_queries(0), 1);
        saturate(Vec::from_iter(0..70)).await;
        run_with_revisions(&fleet, 0, request).await;
        assert_eq!(count_queries(0), 2);
    });
}

#[test]
fn slow_coordinator_admits_queries_that_wait_for_it() {
    simulate(async {
        let fleet = &Fleet::start(6, 6, 50).await;
        let request = &list_requests()[0];
        fleet.slow_down_disk(0, Duration::from_secs(20));
        let client = &fleet.create_client("alice", [0]);
        let answers = join_all((0..100).map(async |index| {
            sleep(Duration::from_millis(100 * index)).await;
            read_answer(client.run(request.clone())).await.unwrap()
        }));
        for answer in answers.await {
            assert_eq!(list_incomplete_nodes(&answer), [0]);
        }
    });
}

#[test]
fn nodes_of_a_crashed_relay_keep_their_snapshots_between_passes() {
    simulate(async {
        let fleet = Fleet::start(1, 70, 300).await;
        let mut request = list_requests()[0].clone();
        request.options.stall_timeout = Some(60 * SECOND);
        request.options.timeout = 60 * SECOND;
        let faults = async {
            fleet.set_fault(20, Fault::Pause, true);
            sleep(Duration::from_secs(1)).await;
            fleet.set_fault(3, Fault::Crash, true);
            sleep(Duration::from_secs(20)).await;
            fleet.set_fault(20, Fault::Pause, false);
        };
        let (revisions, ()) = join(run_with_revisions(&fleet, 0, &request), faults).await;
        assert_eq!(list_incomplete_nodes(revisions.last().unwrap()), [3]);
    });
}

#[test]
fn slow_later_round_of_one_node_does_not_delay_a_late_node() {
    // Node 3 answers the first round before or during the pass in which node 5 is slow.
    for pause_ms in [900, 1_500, 3_000] {
        simulate(async {
            let fleet = Fleet::start(3, 12, 300).await;
            let mut request = list_requests()[0].clone();
            request.options.stall_timeout = Some(60 * SECOND);
            request.options.timeout = 120 * SECOND;
            let faults = async {
                for node in [3, 5, 7] {
                    fleet.set_fault(node, Fault::Pause, true);
                }
                sleep(Duration::from_millis(900)).await;
                fleet.set_fault(5, Fault::Pause, false);
                sleep(Duration::from_millis(20)).await;
                fleet.slow_down_scans(5, Duration::from_secs(20));
                sleep(Duration::from_millis(pause_ms - 900)).await;
                fleet.set_fault(3, Fault::Pause, false);
                sleep(Duration::from_secs(30)).await;
                fleet.set_fault(7, Fault::Pause, false);
            };
            let (revisions, ()) = join(run_with_revisions(&fleet, 0, &request), faults).await;
            let useful_time = get_useful_time(&revisions, &[5, 7]);
            assert!(
                useful_time < Duration::from_millis(2 * pause_ms + 500) && revisions.len() <= 8,
                "pause of {pause_ms} ms: {useful_time:?}, {} revisions",
                revisions.len()
            );
            assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
        });
    }
}

#[test]
fn timeout_and_interrupt_keep_each_finished_range() {
    for (mut request, is_interrupted) in list_requests()
        .iter()
        .flat_map(|request| [(request.clone(), false), (request.clone(), true)])
    {
        request.options.revisions = is_interrupted;
        request.options.timeout = if is_interrupted { 60 * SECOND } else { SECOND };
        simulate(async {
            let fleet = Fleet::start(4, 6, 600).await;
            for node in 0..6 {
                fleet.remove_index(node, 50 << 30, Duration::from_millis(400));
            }
            let mut response = fleet.create_client("alice", [0]).run(request.clone());
            if is_interrupted {
                sleep(Duration::from_secs(1)).await;
                response.interrupt();
            }
            let last = read_revisions(&fleet, &request, response)
                .await
                .pop()
                .unwrap();
            assert_eq!(last.summary.status, Status::Truncated);
            for node in &last.summary.coverage.nodes {
                assert_eq!(
                    (node.status, node.reason),
                    (NodeStatus::Partial, Some(GapReason::Deadline))
                );
                assert_eq!(node.gaps[0].window.until, node.ranges[0].since);
            }
        });
    }
}

#[test]
fn long_scan_has_few_revisions_with_growing_ranges() {
    for request in &list_requests() {
        simulate(async {
            let fleet = Fleet::start(5, 4, 600).await;
            for node in 0..4 {
                fleet.remove_index(node, 5 << 30, Duration::from_millis(200));
            }
            let revisions = run_with_revisions(&fleet, 0, request).await;
            let starts = Vec::from_iter(
                revisions
                    .iter()
                    .map(|answer| answer.summary.coverage.nodes[1].ranges[0].since),
            );
            assert!(
                (2..=6).contains(&starts.len())
                    && starts.is_sorted_by(|earlier, later| earlier >= later)
            );
            assert!(revisions[0].elapsed < Duration::from_secs(1) && starts[0] > WINDOW.since);
            assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
        });
    }
}

#[test]
fn late_node_that_changes_the_winners_costs_few_bytes() {
    simulate(async {
        let fleet = Fleet::start(7, 12, 500).await;
        let mut request = list_requests()[0].clone();
        request.options.limit = Some(60);
        let get_fetch_bytes = |answer: &Answer| {
            let rounds = &answer.summary.plan.as_ref().unwrap().rounds;
            rounds
                .iter()
                .find(|round| round.round == Round::Fetch)
                .unwrap()
                .stats
                .network_bytes
        };
        request.options.explain = true;
        let healthy_bytes = get_fetch_bytes(&run_with_revisions(&fleet, 0, &request).await[0]);
        fleet.slow_down_scans(5, Duration::from_secs(1));
        let revisions = run_with_revisions(&fleet, 0, &request).await;
        let list_ids = |answer: &Answer| {
            Vec::from_iter(
                answer
                    .list_traces()
                    .iter()
                    .map(|trace| trace.trace_id.clone()),
            )
        };
        assert_ne!(list_ids(&revisions[0]), list_ids(&revisions[1]));
        let bytes = get_fetch_bytes(&revisions[1]);
        assert!(
            bytes < healthy_bytes * 3 / 2,
            "{bytes} against {healthy_bytes}"
        );
    });
}

#[test]
fn waiting_queries_hold_no_admission_slot() {
    simulate(async {
        let fleet = &Fleet::start(6, 6, 50).await;
        let request = &list_requests()[0];
        fleet.slow_down_scans(5, Duration::from_secs(4));
        let client = &fleet.create_client("alice", 0..5);
        let answers = join_all((0..100).map(async |index| {
            sleep(Duration::from_millis(40 * index)).await;
            read_answer(client.run(request.clone())).await.unwrap()
        }));
        for answer in answers.await {
            assert_eq!(list_incomplete_nodes(&answer), [5]);
            assert!(
                answer.elapsed < Duration::from_millis(400),
                "{:?}",
                answer.elapsed
            );
        }
    });
}

/// Each query's useful time, its number of revisions, and its bytes as a multiple of a healthy query's. Eight of the
/// 100 nodes are sick, among them a coordinator and relays.
async fn measure_incident(
    seed: u64,
    slow_sickness: Sickness,
    query_count: u64,
) -> Vec<(Duration, usize, f64)> {
    let mut rng = StdRng::seed_from_u64(seed);
    let fleet = &Fleet::start(seed, 100, 500).await;
    let mut request = list_requests()[0].clone();
    request.options.stall_timeout = Some(30 * SECOND);
    request.options.plan.semi_join = Some(SemiJoin::Bloom);
    let request = &request;
    (0..100).for_each(|node| {
        fleet.slow_down_scans(
            node,
            Duration::from_millis(if node % 10 == 0 { 40 } else { 5 }),
        )
    });
    let healthy_bytes = run_with_revisions(fleet, 0, request).await[0]
        .summary
        .stats
        .network_bytes;
    let sick_nodes = &index::sample(&mut rng, 100, 8).into_vec();
    for (&node, sickness) in sick_nodes[2..]
        .iter()
        .zip([slow_sickness, Sickness::Unindexed, Sickness::LossyLink].repeat(2))
    {
        make_sick(fleet, node, sickness);
    }
    let set_paused = |is_paused| {
        sick_nodes[..2]
            .iter()
            .for_each(|&node| fleet.set_fault(node, Fault::Pause, is_paused))
    };
    let pause = async {
        set_paused(true);
        sleep(Duration::from_secs(10)).await;
        set_paused(false);
    };
    let queries = join_all((0..query_count).map(|index| {
        let coordinator = if index == 0 {
            sick_nodes[0]
        } else {
            rng.random_range(0..100)
        };
        async move {
            sleep(Duration::from_millis(500 * index)).await;
            let revisions = run_with_revisions(fleet, coordinator, request).await;
            let last = &revisions.last().unwrap().summary;
            assert_eq!(last.status, Status::Complete);
            (
                get_useful_time(&revisions, sick_nodes),
                revisions.len(),
                last.stats.network_bytes as f64 / healthy_bytes as f64,
            )
        }
    }));
    join(pause, queries).await.1
}

#[test]
fn incident_gets_a_useful_answer_within_half_a_second() {
    for (useful_time, ..) in simulate(measure_incident(0, Sickness::SlowDisk, 4)) {
        assert!(useful_time <= Duration::from_millis(500), "{useful_time:?}");
    }
}

/// This misses the target of 500 ms, because no query knows such a node from an earlier one (journal/design/slow-nodes.md).
#[test]
fn incident_with_unreported_delays_gets_a_useful_answer_within_700_ms() {
    for (useful_time, ..) in simulate(measure_incident(0, Sickness::UnreportedDelay, 4)) {
        assert!(useful_time <= Duration::from_millis(700), "{useful_time:?}");
    }
}

#[test]
#[ignore = "prints the table of journal/design/revisions.md"]
fn print_incident_times() {
    [Sickness::SlowDisk, Sickness::UnreportedDelay]
        .into_iter()
        .for_each(print_useful_times);
}

fn print_useful_times(slow_sickness: Sickness) {
    let threads = (0..8).map(|seed| {
        std::thread::spawn(move || simulate(measure_incident(seed, slow_sickness, 12)))
    });
    let mut results = Vec::from_iter(
        Vec::from_iter(threads)
            .into_iter()
            .flat_map(|thread| thread.join().unwrap()),
    );
    results.sort_by_key(|result| result.0);
    let times = [50, 90, 95, 100].map(|percent| results[(results.len() - 1) * percent / 100].0);
    let revision_count =
        results.iter().map(|result| result.1 as f64).sum::<f64>() / results.len() as f64;
    let byte_factor = results.iter().map(|result| result.2).sum::<f64>() / results.len() as f64;
    println!(
        "{slow_sickness:?}: p50, p90, p95, max: {times:?}; {revision_count:.1} revisions; {byte_factor:.1} times the bytes"
    );
}

#[test]
fn later_revision_sends_the_client_only_the_lines_that_it_lacks() {
    simulate(async {
        let fleet = Fleet::start(2, 8, 100).await;
        for node in &fleet.nodes {
            node.logs.padding.store(20_000, Relaxed);
        }
        let mut request = with_revisions(build_traces_request("{retry}"));
        request.options.limit = Some(100);
        fleet.switch.state.lock().client_messages = Some(Vec::new());
        let count_client_bytes = || -> usize {
            let state = fleet.switch.state.lock();
            let messages = state.client_messages.iter().flatten();
            let get_text_length = |message: &bytes::Bytes| {
                zstd::decode_all(&message[..]).map_or(message.len(), |text| text.len())
            };
            messages.map(get_text_length).sum()
        };
        run_with_revisions(&fleet, 0, &request).await;
        let healthy_bytes = count_client_bytes();
        make_sick(&fleet, 3, Sickness::SlowDisk);
        let revisions = run_with_revisions(&fleet, 0, &request).await;
        assert!(revisions.len() > 1 && revisions[0].list_traces().len() > 50);
        let revised_bytes = count_client_bytes() - healthy_bytes;
        assert!(
            revised_bytes < healthy_bytes * 11 / 10,
            "{revised_bytes} bytes with revisions, {healthy_bytes} without"
        );
    });
}
