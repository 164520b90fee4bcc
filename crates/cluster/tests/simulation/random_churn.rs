//! Machines join and leave a pool under queries, while registrars and links fail and disks are lost or restored.

use crate::fleet::simulate;
use crate::network::LinkFault;
use crate::pool_fleet::{Disk, PoolFleet, get_name};
use crate::random_faults::run_seeds_of;
use crate::registrars::find_status;
use insitu_model::coverage::NodeStatus;
use insitu_model::record::Status;
use insitu_protocol::registry::{RegistryRequest, RegistryResponse};
use insitu_transport::Peer;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const STEP_COUNT: usize = 60;
const MAX_ADDRESS: usize = 24;

/// What clients and machines have been told.
#[derive(Clone, Default)]
struct History {
    ready: BTreeSet<usize>,
    leaving: BTreeSet<usize>,
    left: BTreeSet<usize>,
    is_revocation_confirmed: bool,
    is_revocation_enforced: bool,
}

struct Run {
    fleet: Arc<PoolFleet>,
    history: Arc<Mutex<History>>,
    tasks: JoinSet<()>,
    rng: StdRng,
    registrar_count: usize,
    next_address: usize,
    stopped: BTreeSet<usize>,
    backups: BTreeMap<usize, Disk>,
    /// The registrars that have lost a disk, and have not been seen to vote since.
    recovering: BTreeSet<usize>,
    has_revoked: bool,
}

async fn check_query(
    fleet: &PoolFleet,
    history: &Mutex<History>,
    user: &str,
    coordinator: usize,
) -> bool {
    let before = history.lock().clone();
    let Ok(answer) = fleet.run_query(user, coordinator).await else {
        return false;
    };
    let (summary, after) = (&answer.summary, history.lock().clone());
    assert!(
        user != "mallory" || !before.is_revocation_enforced,
        "{summary:?}"
    );
    for address in 0..MAX_ADDRESS {
        let is_terminated = find_status(&answer, address) == Some(NodeStatus::Terminated);
        assert!(
            !is_terminated || after.leaving.contains(&address),
            "node {address}: {summary:?}"
        );
    }
    if summary.status != Status::Complete {
        return false;
    }
    assert!(
        user != "mallory" || !before.is_revocation_confirmed,
        "{summary:?}"
    );
    for &address in &before.ready {
        let is_right = match find_status(&answer, address) {
            Some(NodeStatus::Complete) => !before.left.contains(&address),
            status => status == Some(NodeStatus::Terminated),
        };
        assert!(is_right, "node {address}: {summary:?}");
    }
    true
}

impl Run {
    fn choose_member(&mut self) -> usize {
        let history = self.history.lock();
        let members = history.ready.difference(&history.leaving);
        *members.choose(&mut self.rng).unwrap()
    }

    /// Most sides are cut off from each other, and some only in one direction.
    fn set_partition(&mut self, is_cut: bool) {
        let sides = Vec::from_iter((0..MAX_ADDRESS).map(|_| self.rng.random_bool(0.5)));
        let fault =
            [LinkFault::DropMessages, LinkFault::RejectConnections][self.rng.random_range(0..2)];
        let is_one_way = self.rng.random_bool(0.2);
        for (from, to) in (0..MAX_ADDRESS).flat_map(|a| (0..MAX_ADDRESS).map(move |b| (a, b))) {
            let is_cut = is_cut && sides[from] != sides[to] && (sides[from] || !is_one_way);
            self.fleet
                .switch
                .set_link_fault(from, to, is_cut.then_some(fault));
        }
    }

    async fn restart_agent(&mut self, address: usize) {
        let is_registrar = address < self.registrar_count;
        let observer = self
            .fleet
            .create_endpoint(MAX_ADDRESS, Peer::Node(get_name(0)));
        for registrar in self.recovering.clone() {
            let response =
                self.fleet
                    .send_request(&observer, registrar, &RegistryRequest::GetRequiredSerial);
            if let Some(RegistryResponse::RequiredSerial(_)) = response.await {
                self.recovering.remove(&registrar);
            }
        }
        self.fleet.kill_agent(address);
        let disk = self.fleet.copy_disk(address);
        let backup = self.backups.entry(address).or_insert(disk);
        // A majority never loses its disks at one time.
        if (!is_registrar || self.recovering.len() < self.registrar_count / 2)
            && self.rng.random_bool(0.7)
        {
            let is_empty = address < self.fleet.fixed_count && self.rng.random_bool(0.5);
            self.fleet
                .replace_disk(address, &if is_empty { Vec::new() } else { backup.clone() });
            self.recovering.extend(is_registrar.then_some(address));
        }
        if self.rng.random_bool(0.8) {
            self.fleet.start_agent(address);
            self.stopped.remove(&address);
        } else {
            self.stopped.insert(address);
        }
    }

    fn heal_faults(&mut self) {
        self.set_partition(false);
        for address in std::mem::take(&mut self.stopped) {
            self.fleet.start_agent(address);
        }
    }

    async fn take_step(&mut self) {
        let (fleet, history, member) = (
            self.fleet.clone(),
            self.history.clone(),
            self.choose_member(),
        );
        let registrar = self.rng.random_range(0..self.registrar_count);
        match self.rng.random_range(0..20) {
            0..5 if self.next_address < MAX_ADDRESS => {
                let address = self.next_address;
                self.next_address += 1;
                self.tasks.spawn(async move {
                    fleet.join_pool(address).await;
                    history.lock().ready.insert(address);
                });
            }
            5..7 if member >= fleet.fixed_count => {
                // An agent that starts with its disk joins again, so a machine that leaves stays down.
                fleet.kill_agent(member);
                self.stopped.remove(&member);
                history.lock().leaving.insert(member);
                self.tasks.spawn(async move {
                    fleet.leave_pool(member).await;
                    history.lock().left.insert(member);
                });
            }
            7..10 => self.restart_agent(registrar).await,
            10 => self.restart_agent(member).await,
            11..14 => self.set_partition(true),
            14 => {
                let (process, duration) = (
                    fleet.get_machine(registrar).process.clone(),
                    self.rng.random_range(0..4_000),
                );
                self.tasks.spawn(async move {
                    process.scheduler.set_closed(true);
                    sleep(Duration::from_millis(duration)).await;
                    process.scheduler.set_closed(false);
                });
            }
            15 if !std::mem::replace(&mut self.has_revoked, true) => {
                self.tasks.spawn(async move {
                    fleet
                        .change_charter(|_, revocations| {
                            _ = revocations.insert("mallory".into(), 1)
                        })
                        .await;
                    history.lock().is_revocation_confirmed = true;
                });
            }
            _ => self.heal_faults(),
        }
    }

    fn start_query(&mut self) {
        let (fleet, history, coordinator) = (
            self.fleet.clone(),
            self.history.clone(),
            self.choose_member(),
        );
        {
            let mut history = history.lock();
            history.is_revocation_enforced |= history.is_revocation_confirmed
                && fleet.is_revocation_enforced("mallory", &history.leaving);
        }
        let user = ["alice", "mallory"][usize::from(self.rng.random_bool(0.2))];
        (self.tasks)
            .spawn(async move { _ = check_query(&fleet, &history, user, coordinator).await });
    }
}

async fn run_churn(seed: u64) {
    let registrar_count = [3, 5][seed as usize % 2];
    let fleet = PoolFleet::start(seed, registrar_count, registrar_count + 1).await;
    fleet.switch.state.lock().latency_ms = 1..[3, 30, 100][seed as usize % 3];
    let history = History {
        ready: (0..fleet.fixed_count).collect(),
        ..History::default()
    };
    let mut run = Run {
        history: Arc::new(Mutex::new(history)),
        tasks: JoinSet::new(),
        rng: StdRng::seed_from_u64(seed),
        registrar_count,
        next_address: fleet.fixed_count,
        stopped: BTreeSet::new(),
        backups: BTreeMap::new(),
        recovering: BTreeSet::new(),
        has_revoked: false,
        fleet,
    };
    for _ in 0..STEP_COUNT {
        run.take_step().await;
        for _ in 0..2 {
            run.start_query();
            let max_delay_ms = [20, 300, 1_500][run.rng.random_range(0..3)];
            sleep(Duration::from_millis(run.rng.random_range(0..max_delay_ms))).await;
        }
    }
    run.heal_faults();
    let tasks = std::mem::take(&mut run.tasks).join_all();
    (timeout(Duration::from_secs(120), tasks).await)
        .expect("every join and leave ends once the faults have");
    sleep(Duration::from_secs(40)).await;
    run.fleet.assert_no_fork();
    let coordinator = run.choose_member();
    let is_complete = check_query(&run.fleet, &run.history, "alice", coordinator).await;
    let answer = run.fleet.run_query("alice", coordinator).await;
    assert!(is_complete, "{:?}", answer.map(|answer| answer.summary));
}

#[test]
fn complete_results_list_every_ready_node_under_churn_and_faults() {
    run_seeds_of("0..32", |seed| simulate(run_churn(seed)));
}
