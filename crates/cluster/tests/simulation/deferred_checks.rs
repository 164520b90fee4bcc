//! Nodes that compare their edited files with the index beside the rounds. No revision may show the old index.

use crate::fleet::*;
use crate::random_faults::{FAULTS, choose, run_seeds_of};
use crate::revisions::{list_incomplete_nodes, run_with_revisions, with_revisions};
use crate::store::{Event, Logs};
use futures::future::join;
use insitu_model::record::Status;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const CALL_DURATION: Duration = Duration::from_millis(20);

async fn start_fleet(seed: u64, node_count: usize) -> Fleet {
    let fleet = Fleet::start(seed, node_count, 40 * node_count as u32).await;
    for (index, node) in fleet.nodes.iter().enumerate() {
        node.logs.defers_checks.store(true, Relaxed);
        fleet.slow_down_scans(index, CALL_DURATION);
    }
    fleet
}

/// Until its next check, the index of `node` has `word` in each line.
fn plant_edit(fleet: &Fleet, node: usize, word: &'static str) {
    let logs = &fleet.nodes[node].logs;
    *logs.stale_logs.lock() = Some(Arc::new(Logs {
        node: logs.node.clone(),
        events: Vec::from_iter(logs.events.iter().map(|event| Event { word, ..*event })),
        ..Logs::default()
    }));
}

#[test]
fn check_delays_no_round() {
    simulate(async {
        let fleet = start_fleet(1, 8).await;
        let revisions =
            run_with_revisions(&fleet, 0, &with_revisions(build_traces_request(FLAGSHIP))).await;
        assert_eq!(revisions[0].summary.status, Status::Complete);
        assert!(
            revisions[0].elapsed < 3 * CALL_DURATION,
            "{:?}",
            revisions[0].elapsed
        );
    });
}

#[test]
fn edit_starts_the_query_again_whether_or_not_the_old_index_has_matches() {
    for (pattern, word) in [
        ("{error}", "error"),
        ("{error}", "ok"),
        ("{secret}", "secret"),
    ] {
        simulate(async {
            let fleet = start_fleet(1, 8).await;
            plant_edit(&fleet, 3, word);
            let revisions =
                run_with_revisions(&fleet, 0, &with_revisions(build_traces_request(pattern))).await;
            assert_eq!(revisions[0].summary.status, Status::Complete);
        });
    }
    simulate(async {
        let fleet = start_fleet(1, 2).await;
        (0..2).for_each(|node| plant_edit(&fleet, node, "ok"));
        let revisions =
            run_with_revisions(&fleet, 0, &with_revisions(build_traces_request("{error}"))).await;
        assert!(revisions[0].summary.count.total > 0);
    });
}

#[test]
fn node_that_pauses_after_its_count_is_counted_only_once_it_resumes() {
    simulate(async {
        let fleet = start_fleet(1, 8).await;
        plant_edit(&fleet, 3, "error");
        let pause = async {
            sleep(CALL_DURATION * 3 / 2).await;
            fleet.set_fault(3, Fault::Pause, true);
            sleep(Duration::from_millis(600)).await;
            fleet.set_fault(3, Fault::Pause, false);
        };
        let request = with_revisions(build_traces_request("{error}"));
        let (revisions, ()) = join(run_with_revisions(&fleet, 0, &request), pause).await;
        assert_eq!(list_incomplete_nodes(&revisions[0]), [3]);
        assert!(!revisions[0].summary.count.exact);
        assert!(revisions[0].elapsed < Duration::from_millis(200));
        assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
    });
}

#[test]
fn every_revision_is_right_with_random_edits_and_faults() {
    run_seeds_of("0..100", |seed| {
        simulate(async {
            let mut rng = StdRng::seed_from_u64(seed);
            let node_count = choose(&mut rng, &[4, 12, 70]);
            let fleet = start_fleet(seed, node_count).await;
            let sick_node = rng.random_range(1..node_count);
            for node in [sick_node, rng.random_range(0..node_count)] {
                if rng.random_bool(0.4) {
                    plant_edit(&fleet, node, choose(&mut rng, &["error", "retry", "ok"]));
                }
            }
            let pattern = choose(&mut rng, &[FLAGSHIP, "{retry} and not {error}", "{absent}"]);
            let request = with_revisions(build_traces_request(pattern));
            let inject_fault = async {
                let fault = choose(&mut rng, &FAULTS);
                sleep(Duration::from_millis(rng.random_range(0..70))).await;
                fleet.set_fault(sick_node, fault, true);
                sleep(Duration::from_millis(choose(&mut rng, &[30, 400, 5_000]))).await;
                fleet.set_fault(sick_node, fault, false);
            };
            let (revisions, ()) = join(run_with_revisions(&fleet, 0, &request), inject_fault).await;
            let lost_nodes = list_incomplete_nodes(revisions.last().unwrap());
            assert!(
                lost_nodes.iter().all(|&node| node == sick_node),
                "{lost_nodes:?}"
            );
        })
    });
}
