//! Many machines join at once, on hosts that are short of CPU time.

use crate::fleet::simulate;
use crate::network::SlowHost;
use crate::pool_fleet::PoolFleet;
use futures::future::join_all;
use insitu_trust::{FIRST_ROSTER_SERIAL, Verifier};
use std::cell::Cell;
use std::time::Duration;
use tokio::time::{Instant, timeout};

const REGISTRAR_COUNT: usize = 5;

#[derive(Debug)]
struct JoinCosts {
    ready_count: usize,
    elapsed: Duration,
    change_count: u64,
    /// Those that the first registrar has sent or received.
    registrar_message_count: u64,
}

/// Each host takes `message_duration` for a message. It ends after 5 minutes.
async fn join_machines(machine_count: usize, message_duration: Duration) -> JoinCosts {
    let fleet = PoolFleet::start(1, REGISTRAR_COUNT, REGISTRAR_COUNT).await;
    let end = REGISTRAR_COUNT + machine_count;
    let hosts = (0..end).map(|address| (address, SlowHost::new(message_duration)));
    fleet.switch.state.lock().slow_hosts.extend(hosts);
    let (started, ready_count) = (Instant::now(), Cell::new(0));
    let join = async |address| {
        fleet.enrol_machine_in_order(address).await;
        fleet.wait_until_ready(address).await.unwrap();
        ready_count.set(ready_count.get() + 1);
    };
    let joins = join_all((REGISTRAR_COUNT..end).map(join));
    timeout(Duration::from_secs(300), joins).await.ok();
    fleet.assert_no_fork();
    JoinCosts {
        ready_count: ready_count.get(),
        elapsed: started.elapsed(),
        change_count: fleet.get_machine(0).store.get_inventory().serial - FIRST_ROSTER_SERIAL,
        registrar_message_count: fleet.switch.state.lock().slow_hosts[&0].message_count,
    }
}

/// Without a backoff, the retries alone occupy the registrars, and no machine ever joins.
#[test]
fn retries_leave_slow_registrars_time_to_vote() {
    let costs = simulate(join_machines(100, Duration::from_millis(5)));
    assert_eq!(costs.ready_count, 100, "{costs:?}");
}

#[test]
#[should_panic(expected = "some machines have not joined")]
fn known_issue_machines_join_on_much_slower_hosts() {
    let costs = simulate(join_machines(40, Duration::from_millis(12)));
    assert_eq!(costs.ready_count, 40, "some machines have not joined");
}

#[test]
#[ignore = "prints the table of journal/design/mass-joins.md"]
fn print_mass_join_costs() {
    for (machine_count, micros) in [
        (100, 100),
        (100, 2_000),
        (100, 5_000),
        (100, 10_000),
        (300, 2_000),
        (300, 5_000),
    ] {
        let costs = simulate(join_machines(machine_count, Duration::from_micros(micros)));
        let JoinCosts {
            ready_count,
            elapsed,
            change_count,
            registrar_message_count,
        } = costs;
        println!(
            "| {machine_count} | {micros} | {ready_count} | {elapsed:.1?} | {change_count} | {registrar_message_count} |"
        );
    }
}
