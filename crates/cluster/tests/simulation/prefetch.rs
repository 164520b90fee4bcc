//! The calls that a first pass starts for its predicted winners, on a coordinator that has joined a similar query.

use crate::fleet::*;
use crate::random_faults::{FAULTS, PrintOnPanic, choose, run_seeds_of};
use crate::revisions::{run_with_revisions, with_revisions};
use crate::store::Event;
use futures::future::{join, join_all};
use insitu_cluster::Limits;
use insitu_model::coverage::Round;
use insitu_model::record::Status;
use insitu_model::request::Request;
use insitu_protocol::BASE_LEVEL;
use insitu_query::time::MILLISECOND;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

/// Enough for relays.
const NODE_COUNT: usize = 70;
const PAYMENT_NODES: Range<usize> = 17..20;
const CHECKOUT_NODES: Range<usize> = 20..22;
const GATEWAY_NODES: Range<usize> = 22..25;
/// It logs each pair again, at another time.
const ROUTER: usize = 26;
/// It is no relay of node 0, and has no tuples unless a test adds some.
const STRAGGLER: usize = 45;
/// Each has two retries, which are enough for a semi-join.
const TRACE_COUNT: u32 = 20_000;
const TRACES_PER_ERROR: u32 = 20;
/// Only this many of the newest traces have lines of no step.
const FULL_TRACE_COUNT: u32 = 1_000;
const LATENCY: Duration = Duration::from_millis(5);
/// Through a relay.
const ROUND_DURATION: Duration = LATENCY.saturating_mul(4);

/// `straggler_words` are added to the newest trace that has no `error`.
fn create_fleet(seed: u64, straggler_words: &[&'static str]) -> Fleet {
    let (mut rng, mut events) = (StdRng::seed_from_u64(seed), vec![Vec::new(); NODE_COUNT]);
    for trace in 0..TRACE_COUNT {
        let mut lines =
            Vec::from_iter([(); 2].map(|()| (rng.random_range(PAYMENT_NODES), "retry")));
        let checkout_node = rng.random_range(CHECKOUT_NODES);
        lines.extend((trace % TRACES_PER_ERROR == 0).then_some((checkout_node, "error")));
        if trace >= TRACE_COUNT - FULL_TRACE_COUNT {
            lines.extend([checkout_node, ROUTER].map(|node| (node, "routed")));
            lines.push((rng.random_range(GATEWAY_NODES), "proxied"));
            lines.push((rng.random_range(0..NODE_COUNT), "ok"));
        }
        if trace == TRACE_COUNT - 1 {
            lines.extend(straggler_words.iter().map(|&word| (STRAGGLER, word)));
        }
        for (index, (node, word)) in (0..).zip(lines) {
            let time = WINDOW.since + (i64::from(trace) * 100 + index * 10) * MILLISECOND;
            events[node].push(Event { time, trace, word });
        }
    }
    Fleet::new(seed, events, Limits::default())
}

fn build_flagship() -> Request {
    let mut request = with_revisions(build_traces_request(FLAGSHIP));
    request.options.explain = true;
    request
}

/// Also returns the answer to the query that has taught node 0 where the tuples are.
async fn start_warm_fleet(fleet: Fleet) -> (Fleet, Answer) {
    let fleet = fleet.start_agents().await;
    let latency_ms = LATENCY.as_millis() as u64;
    fleet.switch.state.lock().latency_ms = latency_ms..latency_ms + 1;
    sleep(Duration::from_secs(1)).await;
    let answer = fleet.run_query(0, &build_flagship()).await;
    (fleet, answer)
}

/// The only revision of a flagship during whose start [`STRAGGLER`] reads nothing for `delay`.
async fn run_beside_straggler(fleet: &Fleet, delay: Duration) -> Answer {
    fleet.slow_down_scans(STRAGGLER, delay);
    let recover = async {
        sleep(ROUND_DURATION + LATENCY).await;
        fleet.slow_down_scans(STRAGGLER, Duration::ZERO);
    };
    let (mut revisions, ()) = join(run_with_revisions(fleet, 0, &build_flagship()), recover).await;
    assert_eq!(revisions[0].summary.status, Status::Complete);
    revisions.remove(0)
}

fn get_coordinator_bytes(answer: &Answer, round: Round) -> u64 {
    let rounds = answer.summary.plan.as_ref().unwrap().rounds.iter();
    let own = rounds.filter(|stats| stats.round == round);
    own.map(|stats| stats.stats.coordinator_bytes).sum()
}

#[test]
fn semi_join_runs_beside_the_fetch() {
    simulate(async {
        let (fleet, first) = start_warm_fleet(create_fleet(1, &[])).await;
        let second = run_beside_straggler(&fleet, Duration::ZERO).await;
        assert!(
            second.elapsed + ROUND_DURATION <= first.elapsed,
            "{:?} after {:?}",
            second.elapsed,
            first.elapsed
        );
        let plan = &second.summary.plan.as_ref().unwrap().description;
        assert!(plan.contains("semi-join"), "{plan}");
        // All retries would take 440 kB.
        let byte_counts = [Round::Count, Round::Join].map(|it| get_coordinator_bytes(&second, it));
        assert!(byte_counts.iter().sum::<u64>() < 150_000, "{byte_counts:?}");
        sleep(Duration::from_secs(12)).await;
        fleet.assert_idle();
    });
}

#[test]
fn only_a_straggler_is_asked_after_its_count() {
    simulate(async {
        let (fleet, first) = start_warm_fleet(create_fleet(1, &[])).await;
        let delay = Duration::from_millis(150);
        let gateway = &fleet.nodes[GATEWAY_NODES.start].logs;
        let first_id_count = gateway.looked_up_id_count.swap(0, Relaxed);
        let delay_links = async {
            sleep(ROUND_DURATION + 2 * LATENCY).await;
            fleet.slow_down_scans(ROUTER, 2 * LATENCY);
        };
        let (second, ()) = join(run_beside_straggler(&fleet, delay), delay_links).await;
        assert_eq!(gateway.looked_up_id_count.load(Relaxed), first_id_count);
        // Its count, its fetch, and the client's connection and query. Without a prefetch, two more rounds would follow.
        assert!(
            second.elapsed < delay + 3 * ROUND_DURATION + LATENCY,
            "{:?}",
            second.elapsed
        );
        let [first_bytes, second_bytes] =
            [first, second].map(|answer| get_coordinator_bytes(&answer, Round::Fetch));
        assert!(
            second_bytes < first_bytes * 5 / 4,
            "{first_bytes} {second_bytes}"
        );
    });
}

#[test]
fn straggler_that_refutes_the_prediction_changes_no_answer() {
    // Another filter and another winner; another link of a winner's.
    for words in [&["error"][..], &["error", "batched"]] {
        simulate(async {
            let (fleet, first) = start_warm_fleet(create_fleet(1, words)).await;
            let second = run_beside_straggler(&fleet, Duration::from_millis(150)).await;
            assert_eq!(second.list_traces(), first.list_traces());
        });
    }
}

#[test]
fn node_that_still_fetches_a_wrong_prediction_is_asked_only_for_the_other_winners() {
    simulate(async {
        let (fleet, _) = start_warm_fleet(create_fleet(1, &["error"])).await;
        let node = STRAGGLER + 1;
        let take_id_count = || fleet.nodes[node].logs.looked_up_id_count.swap(0, Relaxed);
        let first_count = take_id_count();
        let delay_fetch = async {
            sleep(ROUND_DURATION + 2 * LATENCY).await;
            fleet.slow_down_scans(node, Duration::from_millis(200));
        };
        let query = run_beside_straggler(&fleet, Duration::from_millis(100));
        join(query, delay_fetch).await;
        // The 20 predicted winners, and one other.
        assert_eq!(take_id_count() * 20, first_count * 21);
    });
}

#[test]
fn fleet_with_agents_of_the_previous_level_answers() {
    simulate(async {
        let mut fleet = create_fleet(1, &[]);
        (fleet.nodes.iter_mut().skip(1).step_by(2)).for_each(|it| it.feature_level = BASE_LEVEL);
        let (fleet, _) = start_warm_fleet(fleet).await;
        run_beside_straggler(&fleet, Duration::from_millis(150)).await;
    });
}

async fn run_seed(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let words = choose(rng, &[&[][..], &["error"], &["retry"]]);
    let (fleet, _) = &start_warm_fleet(create_fleet(seed, words)).await;
    fleet.switch.state.lock().latency_ms = 1..8;
    fleet.slow_down_scans(STRAGGLER, Duration::from_millis(rng.random_range(0..100)));
    let faulty_nodes = [
        rng.random_range(PAYMENT_NODES.start..GATEWAY_NODES.end),
        rng.random_range(1..PAYMENT_NODES.start),
    ];
    let context = format!("{words:?} on the straggler");
    run_beside_faults(
        (fleet, &build_flagship()),
        rng,
        (faulty_nodes, 100),
        context,
    )
    .await;
}

/// Runs `request` on node 0, while each of `faulty_nodes` gets a random fault that starts before `max_start_ms`.
pub async fn run_beside_faults(
    (fleet, request): (&Fleet, &Request),
    rng: &mut StdRng,
    (faulty_nodes, max_start_ms): ([usize; 2], u64),
    mut context: String,
) {
    let faults = join_all(faulty_nodes.map(|node| {
        let fault = choose(rng, &FAULTS);
        let (start_ms, duration_ms) = (
            rng.random_range(0..max_start_ms),
            choose(rng, &[70, 450, 1_500]),
        );
        context += &format!(", {fault:?} on {node} at {start_ms} for {duration_ms} ms");
        async move {
            sleep(Duration::from_millis(start_ms)).await;
            fleet.set_fault(node, fault, true);
            sleep(Duration::from_millis(duration_ms)).await;
            fleet.set_fault(node, fault, false);
        }
    }));
    let _guard = PrintOnPanic(&context);
    let (revisions, _) = join(run_with_revisions(fleet, 0, request), faults).await;
    let losses = revisions.last().unwrap().list_losses();
    assert!(
        losses.iter().all(|(node, _)| faulty_nodes.contains(node)),
        "a healthy node is lost: {losses:?}"
    );
    sleep(Duration::from_secs(12)).await;
    fleet.assert_idle();
}

#[test]
fn answers_with_a_prefetch_are_right_for_their_coverage() {
    run_seeds_of("0..8", |seed| simulate(run_seed(seed)));
}

/// Short pauses make nodes leave and rejoin passes, while the straggler changes the winners.
async fn run_seed_with_pauses(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (fleet, _) = &start_warm_fleet(create_fleet(seed, &["error"])).await;
    fleet.switch.state.lock().latency_ms = 1..8;
    let pause_nodes =
        (PAYMENT_NODES.start..NODE_COUNT).filter(|&node| node <= ROUTER || node % 3 == 0);
    let pauses = join_all(pause_nodes.map(|node| {
        let times = [(); 3].map(|()| (rng.random_range(0..400), rng.random_range(20..250)));
        async move {
            for (delay_ms, duration_ms) in times {
                sleep(Duration::from_millis(delay_ms)).await;
                fleet.set_fault(node, Fault::Pause, true);
                sleep(Duration::from_millis(duration_ms)).await;
                fleet.set_fault(node, Fault::Pause, false);
            }
        }
    }));
    let request = &build_flagship();
    let queries = join_all((0..6).map(async |index| {
        sleep(Duration::from_millis(100 * index)).await;
        run_with_revisions(fleet, 0, request).await;
    }));
    join(queries, pauses).await;
}

#[test]
fn node_with_a_kept_and_an_outstanding_fetch_gives_each_line_once() {
    run_seeds_of("1..2", |seed| simulate(run_seed_with_pauses(seed)));
}
