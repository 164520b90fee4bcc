//! In a large fleet on busy hosts, some healthy node is late in nearly every round.

use crate::fleet::*;
use crate::revisions::{list_incomplete_nodes, run_with_revisions, with_revisions};
use futures::future::join;
use std::time::Duration;
use tokio::time::sleep;

#[test]
fn second_pass_keeps_the_healthy_nodes_of_the_first() {
    for is_silent in [false, true] {
        simulate(async {
            let fleet = Fleet::start(1, 20, 300).await;
            let request = with_revisions(build_traces_request(FLAGSHIP));
            fleet.slow_down_disk(7, Duration::from_secs(5));
            fleet.slow_down_scans(9, Duration::from_millis(400));
            let delay_another_node = async {
                sleep(Duration::from_millis(380)).await;
                fleet.slow_down_scans(9, Duration::from_millis(2));
                match is_silent {
                    true => fleet.set_fault(11, Fault::Pause, true),
                    false => fleet.slow_down_scans(11, Duration::from_millis(500)),
                }
                sleep(Duration::from_millis(300)).await;
                fleet.set_fault(11, Fault::Pause, false);
            };
            let (revisions, ()) =
                join(run_with_revisions(&fleet, 0, &request), delay_another_node).await;
            assert_eq!(list_incomplete_nodes(&revisions[0]), [7, 9]);
            assert_eq!(list_incomplete_nodes(&revisions[1]), [7]);
            assert!(revisions[1].elapsed > Duration::from_millis(600));
        });
    }
}

#[test]
fn first_pass_of_a_busy_fleet_waits_longer() {
    simulate(async {
        let fleet = Fleet::start(1, 20, 300).await;
        (0..20).for_each(|node| fleet.slow_down_scans(node, Duration::from_millis(60)));
        fleet.slow_down_scans(9, Duration::from_millis(450));
        let request = with_revisions(build_traces_request(FLAGSHIP));
        assert_eq!(run_with_revisions(&fleet, 0, &request).await.len(), 1);
    });
}

#[test]
fn link_that_was_slow_for_a_moment_is_soon_awaited_again() {
    simulate(async {
        let fleet = Fleet::start(1, 8, 50).await;
        let request = with_revisions(build_traces_request(FLAGSHIP));
        sleep(Duration::from_secs(30)).await;
        (fleet.switch.state.lock().lossy_links).insert(5, Duration::from_millis(70));
        run_with_revisions(&fleet, 0, &request).await;
        sleep(Duration::from_millis(400)).await;
        fleet.switch.state.lock().lossy_links.clear();
        sleep(Duration::from_secs(2)).await;
        fleet.slow_down_scans(5, Duration::from_millis(40));
        assert_eq!(run_with_revisions(&fleet, 0, &request).await.len(), 1);
    });
}
