//! A join on owners ends although its senders fail more often than it takes.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::random_faults::{choose, run_seeds_of};
use insitu_model::record::Status;
use insitu_model::request::SemiJoin;
use insitu_protocol::runtime::run_until;
use insitu_query::time::SECOND;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::time::Duration;
use tokio::time::sleep;

const NODE_COUNT: usize = 80;
/// The first nodes have no fault.
const HEALTHY_COUNT: usize = 30;
const STORE_LATENCY: Duration = Duration::from_millis(900);
const FAULT_PERIOD: Duration = Duration::from_millis(500);

async fn run_seed(seed: u64, pattern: &str) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let fleet = &Fleet::start(seed, NODE_COUNT, 2_000).await;
    (0..NODE_COUNT).for_each(|node| fleet.slow_down_scans(node, STORE_LATENCY));
    let mut request = build_traces_request(pattern);
    request.options.timeout = 20 * SECOND;
    request.options.plan.owner_count = Some(rng.random_range(2..5));
    request.options.plan.semi_join = Some(SemiJoin::Off);
    let fault = choose(rng, &[Fault::Crash, Fault::Pause]);
    let inject_faults = async {
        for node in HEALTHY_COUNT..NODE_COUNT {
            sleep(FAULT_PERIOD).await;
            fleet.set_fault(node, fault, true);
        }
    };
    let answer = run_until(fleet.run_query(0, &request), inject_faults).await;
    let answer = answer.expect("the query ends before the faults do");
    check_answer(fleet, &request, &answer);
    assert_eq!(answer.summary.status, Status::Partial, "{fault:?}");
    let losses = answer.list_losses();
    assert!(
        losses.iter().all(|loss| loss.0 >= HEALTHY_COUNT),
        "{losses:?}"
    );
    assert!(answer.summary.count.total > 0);
}

#[test]
fn join_and_outlines_outlast_a_rolling_restart() {
    const PATTERNS: [&str; 4] = [
        FLAGSHIP,
        "{ok} and {error}",
        "{retry} and not {error}",
        "{ok} span_duration<5s",
    ];
    run_seeds_of("0..16", |seed| {
        simulate(run_seed(seed, PATTERNS[seed as usize % 4]))
    });
}
