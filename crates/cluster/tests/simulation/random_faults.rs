//! Random queries and plans while nodes fail at random points.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::store::format_trace_id;
use futures::future::{join, join_all};
use insitu_cluster::Limits;
use insitu_model::aggregate::AggregateSpec;
use insitu_model::record::{Status, Summary};
use insitu_model::request::{Operation, PlanOverrides, Request, SemiJoin};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, index};
use rand::{RngExt, SeedableRng};
use std::time::Duration;
use tokio::time::sleep;

pub const FAULTS: [Fault; 6] = [
    Fault::Pause,
    Fault::Crash,
    Fault::PowerLoss,
    Fault::HungDisk,
    Fault::CutInbound,
    Fault::CutOutbound,
];
const PATTERNS: [&str; 5] = [
    FLAGSHIP,
    FLAGSHIP,
    "{retry} and not {error}",
    "{error} or {ok} times 2",
    "{error} and {absent}",
];

pub fn choose<T: Copy>(rng: &mut StdRng, options: &[T]) -> T {
    *options.choose(rng).unwrap()
}

pub fn draw_request(rng: &mut StdRng) -> Request {
    let operation = match rng.random_range(0..8) {
        0 => Operation::Trace {
            trace_id: format_trace_id(rng.random_range(0..100)),
        },
        1 => Operation::Stats {
            filter: "retry".into(),
            aggregate: AggregateSpec::default(),
        },
        2 | 3 => Operation::Search {
            filter: choose(rng, &["*", "error", "ok node:node-1*"]).into(),
            context: 0,
        },
        _ => Operation::Traces {
            pattern: choose(rng, &PATTERNS).into(),
            aggregate: None,
        },
    };
    let mut request = build_request(
        operation,
        choose(rng, &[Some(0), Some(1), Some(30), Some(1_100), None, None]),
    );
    request.options.plan = PlanOverrides {
        owner_count: choose(rng, &[None, Some(1), Some(2), Some(7)]),
        semi_join: choose(
            rng,
            &[None, None, Some(SemiJoin::SortedSet), Some(SemiJoin::Bloom)],
        ),
        flat_fan_out: choose(rng, &[None, Some(false), Some(false)]),
        direct_shuffle: choose(rng, &[None, Some(false), Some(true)]),
        ..PlanOverrides::default()
    };
    request
}

/// A kind of logs, the requests for it, and the check of each answer.
#[derive(Clone, Copy)]
pub struct Workload {
    /// Takes the seed and the number of nodes.
    pub create_fleet: fn(u64, usize) -> Fleet,
    pub draw_request: fn(&mut StdRng) -> Request,
    pub check_answer: fn(&Fleet, &Request, &Answer),
}

const PLAIN: Workload = Workload {
    create_fleet: |seed, node_count| {
        Fleet::new(
            seed,
            generate_events(seed, node_count, 300),
            Limits::default(),
        )
    },
    draw_request,
    check_answer,
};

async fn run_seed(seed: u64) -> Vec<Summary> {
    run_workload(seed, PLAIN).await
}

/// Returns the summaries of the queries that ran during the faults.
pub async fn run_workload(seed: u64, workload: Workload) -> Vec<Summary> {
    let mut rng = StdRng::seed_from_u64(seed);
    let node_count = if seed.is_multiple_of(16) {
        70
    } else {
        choose(&mut rng, &[4, 9, 14, 22])
    };
    run_faults(seed, rng, node_count, 1, workload).await
}

/// The indexes of the faulty nodes and of the coordinators are multiples of `stride`.
async fn run_faults(
    seed: u64,
    mut rng: StdRng,
    node_count: usize,
    stride: usize,
    workload: Workload,
) -> Vec<Summary> {
    let Workload {
        create_fleet,
        draw_request,
        check_answer,
    } = workload;
    let fleet = &create_fleet(seed, node_count).start_agents().await;
    let max_latency_ms = choose(&mut rng, &[2, 5, 25]);
    fleet.switch.state.lock().latency_ms = 1..max_latency_ms;
    let time_span_ms = 20 * max_latency_ms;
    let faulty_count = rng.random_range(1..4);
    let faulty_nodes = index::sample(&mut rng, node_count / stride, faulty_count).into_iter();
    let faulty_nodes = Vec::from_iter(faulty_nodes.map(|index| index * stride));
    let mut schedule = Vec::new();
    let faults = faulty_nodes.iter().map(|&node| {
        let (fault, start_ms) = (choose(&mut rng, &FAULTS), rng.random_range(0..time_span_ms));
        let duration_ms = choose(&mut rng, &[30, 230, 450, 720, 1_500, 5_000]);
        schedule.push((node, fault, start_ms, duration_ms));
        async move {
            sleep(Duration::from_millis(start_ms)).await;
            fleet.set_fault(node, fault, true);
            sleep(Duration::from_millis(duration_ms)).await;
            fleet.set_fault(node, fault, false);
        }
    });
    let faults = join_all(faults);
    let context =
        format!("{node_count} nodes, latency under {max_latency_ms} ms, faults {schedule:?}");
    let _guard = PrintOnPanic(&context);
    let queries = (0..5).map(|_| {
        let (request, start_ms) = (
            draw_request(&mut rng),
            rng.random_range(0..time_span_ms / 2),
        );
        let coordinator = if rng.random_bool(0.3) {
            faulty_nodes[0]
        } else {
            rng.random_range(0..node_count / stride) * stride
        };
        let faulty_nodes = &faulty_nodes;
        async move {
            sleep(Duration::from_millis(start_ms)).await;
            let answer = fleet.run_query(coordinator, &request).await;
            let context = format!(
                "{request:?} on {coordinator} at {start_ms} ms lost {:?} in {:?}",
                answer.list_losses(),
                answer.elapsed
            );
            let _guard = PrintOnPanic(&context);
            check_answer(fleet, &request, &answer);
            assert!(
                answer
                    .list_losses()
                    .iter()
                    .all(|(node, _)| faulty_nodes.contains(node)),
                "a healthy node is lost"
            );
            assert!(answer.summary.status <= Status::Partial);
            answer.summary
        }
    });
    let (summaries, _) = join(join_all(queries), faults).await;

    sleep(Duration::from_millis(600)).await;
    let request = draw_request(&mut rng);
    let answer = fleet
        .run_query(rng.random_range(0..node_count), &request)
        .await;
    assert_eq!(
        answer.list_losses(),
        [],
        "a node that has recovered is lost"
    );
    check_answer(fleet, &request, &answer);
    sleep(Duration::from_secs(11)).await;
    fleet.assert_idle();
    summaries
}

pub struct PrintOnPanic<'a>(pub &'a str);

impl Drop for PrintOnPanic<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.0);
        }
    }
}

#[test]
fn faults_cost_time_but_never_a_right_answer() {
    run_seeds(|seed| _ = simulate(run_seed(seed)));
}

/// With 8 layers of 16 nodes, a coordinator has a relay for its own group.
#[test]
fn faults_in_the_coordinators_group_cost_no_right_answer() {
    run_seeds_of("0..8", |seed| {
        simulate(run_faults(
            seed,
            StdRng::seed_from_u64(seed),
            128,
            16,
            PLAIN,
        ));
    });
}

/// Runs each seed of `INSITU_SIMULATION_SEEDS`, on several threads.
pub fn run_seeds(run_seed: fn(u64)) {
    run_seeds_of("0..400", run_seed);
}

/// Like [`run_seeds`], with another `default_range`.
pub fn run_seeds_of(default_range: &str, run_seed: fn(u64)) {
    let range = std::env::var("INSITU_SIMULATION_SEEDS").unwrap_or(default_range.into());
    let (start, end) = range
        .split_once("..")
        .map(|(start, end)| (start.parse().unwrap(), end.parse().unwrap()))
        .unwrap();
    let thread_count = std::thread::available_parallelism().unwrap().get().min(8);
    std::thread::scope(|scope| {
        for thread in 0..thread_count {
            scope.spawn(move || {
                for seed in
                    (start..end).filter(|seed| seed / 16 % thread_count as u64 == thread as u64)
                {
                    let context = format!("seed {seed} failed");
                    let _guard = PrintOnPanic(&context);
                    run_seed(seed);
                }
            });
        }
    });
}

/// In these seeds a relay cannot send for 720 ms, while probes keep calling it.
#[test]
fn relay_that_is_cut_off_blames_no_leaf() {
    for seed in [399, 640, 2_656, 3_000] {
        simulate(run_seed(seed));
    }
}

#[test]
fn seed_determines_the_run() {
    for seed in 1..6 {
        assert_eq!(simulate(run_seed(seed)), simulate(run_seed(seed)));
    }
}
