//! Random queries while nodes join, move, retire and fail, from clients with old and new inventories.

use crate::checker::check_answer_on_nodes;
use crate::fleet::*;
use crate::random_faults::{FAULTS, PrintOnPanic, choose, draw_request, run_seeds};
use crate::runtime::START_TIME;
use crate::store::Logs;
use futures::future::{BoxFuture, join_all, join3};
use insitu_client::ClientInventory;
use insitu_cluster::Limits;
use insitu_model::coverage::GapReason;
use insitu_model::record::Status;
use insitu_model::request::{Operation, Request};
use insitu_trust::{Inventory, Verifier};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const JOIN_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Change {
    Join,
    /// To the fleet's spare machine. With `is_stopped`, the old machine's agent stops first.
    Move {
        node: usize,
        is_stopped: bool,
    },
    Retire {
        node: usize,
    },
}

/// The operator's view of a fleet whose last machine is a spare one.
struct Operator {
    fleet: Fleet,
    first_inventory: Arc<Inventory>,
    /// With the nodes that have yet to join.
    planned_inventory: Arc<Inventory>,
    /// With the change that is under way.
    signed_inventory: Mutex<Arc<Inventory>>,
    /// With the changes that are complete.
    ready_inventory: Mutex<Arc<Inventory>>,
    faulty_nodes: Vec<usize>,
}

struct UserFiles(Trust);

impl ClientInventory for UserFiles {
    fn get_inventory(&self) -> Arc<Inventory> {
        self.0.get_inventory()
    }

    fn export_inventory(&self) -> Vec<u8> {
        self.0.export_inventory()
    }

    fn import_inventory(&self, signed_inventory: &[u8]) {
        self.0.import_inventory(signed_inventory).unwrap();
    }

    fn refresh_inventory(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn list_coordinators(&self, inventory: &Inventory) -> Vec<(String, String)> {
        let nodes = inventory.list_active_nodes();
        nodes
            .map(|node| (node.name.clone(), node.address.clone()))
            .collect()
    }

    fn list_notices(&self) -> Vec<String> {
        Vec::new()
    }
}

impl Operator {
    async fn start(
        seed: u64,
        node_count: usize,
        moved: usize,
        faulty_nodes: Vec<usize>,
    ) -> Operator {
        let mut events = generate_events(seed, node_count + JOIN_COUNT, 300);
        events.push(Vec::new());
        let mut fleet = Fleet::new(seed, events, Limits::default());
        let logs = fleet.nodes[moved].logs.clone();
        fleet.nodes.last_mut().unwrap().logs = Arc::new(Logs {
            node: logs.node.clone(),
            events: logs.events.clone(),
            ..Logs::default()
        });
        let planned_inventory = fleet.nodes[0].trust.get_inventory();
        let first_inventory = Arc::new(Inventory {
            nodes: planned_inventory.nodes[..node_count].to_vec(),
            ..(*planned_inventory).clone()
        });
        for node in 0..node_count {
            *fleet.nodes[node].trust.0.lock() = first_inventory.clone();
            fleet.start_agent(node);
        }
        sleep(Duration::from_millis(20)).await;
        Operator {
            fleet,
            signed_inventory: Mutex::new(first_inventory.clone()),
            ready_inventory: Mutex::new(first_inventory.clone()),
            first_inventory,
            planned_inventory,
            faulty_nodes,
        }
    }

    /// Follows the manual's steps for `change`.
    async fn apply_change(&self, change: Change) {
        let fleet = &self.fleet;
        let mut inventory = (**self.signed_inventory.lock()).clone();
        inventory.serial += 1;
        let machine = match change {
            Change::Join => {
                let node = inventory.nodes.len();
                inventory
                    .nodes
                    .push(self.planned_inventory.nodes[node].clone());
                Some(node)
            }
            Change::Move { node, is_stopped } => {
                if is_stopped {
                    fleet.set_fault(node, Fault::Crash, true);
                }
                inventory.nodes[node].address = (fleet.nodes.len() - 1).to_string();
                Some(fleet.nodes.len() - 1)
            }
            Change::Retire { node } => {
                inventory.nodes[node].retired = Some(START_TIME);
                None
            }
        };
        let inventory = Arc::new(inventory);
        *self.signed_inventory.lock() = inventory.clone();
        if let Some(machine) = machine {
            *fleet.nodes[machine].trust.0.lock() = inventory.clone();
            fleet.start_agent(machine);
            let status = fleet.nodes[machine].status.lock().clone();
            status.joined.cancelled().await;
        }
        if let Change::Retire { node } = change {
            let machines = inventory
                .nodes
                .iter()
                .map(|node| node.address.parse().unwrap());
            for machine in machines.filter(|machine| !self.faulty_nodes.contains(machine)) {
                *fleet.nodes[machine].trust.0.lock() = inventory.clone();
            }
            fleet.set_fault(node, Fault::Crash, true);
        }
        *self.ready_inventory.lock() = inventory;
    }

    /// Runs `request` from a client that has `inventory` and prefers `coordinator`, and checks the answer. With
    /// `has_faults`, a node may have missed a change.
    async fn check_query(
        &self,
        coordinator: usize,
        request: &Request,
        inventory: Arc<Inventory>,
        has_faults: bool,
    ) {
        let ready = self.ready_inventory.lock().clone();
        let files = Arc::new(UserFiles(Trust(
            Mutex::new(inventory.clone()),
            false.into(),
        )));
        let client = self
            .fleet
            .create_client("alice", [coordinator])
            .with_inventory(files.clone());
        let answer = read_answer(client.run(request.clone())).await.unwrap();
        let losses = answer.list_losses();
        let context = format!(
            "{request:?} with inventory {} lost {losses:?}",
            inventory.serial
        );
        let _guard = PrintOnPanic(&context);
        let node_count = answer.summary.coverage.nodes.len();
        check_answer_on_nodes(&self.fleet.nodes[..node_count], request, &answer);
        assert!(
            node_count >= inventory.nodes.len(),
            "a node of the client's inventory is left out"
        );
        // A `node:` filter may reach only nodes that have missed the change.
        let reaches_all = !matches!(&request.operation, Operation::Search { filter, .. } if filter.contains("node:"));
        if node_count < ready.nodes.len() {
            assert!(has_faults, "a node that is ready is left out");
            assert!(!reaches_all || answer.summary.status != Status::Complete);
        }
        if !has_faults {
            assert!(files.get_inventory().serial >= ready.serial);
        }
        let signed = self.signed_inventory.lock().clone();
        let is_changing = |node: usize| ready.nodes.get(node) != signed.nodes.get(node);
        let has_moved = |node: usize| signed.nodes[node].address != node.to_string();
        for (node, reason) in losses {
            let is_outdated = has_faults && (has_moved(node) || reason == GapReason::Inventory);
            assert!(
                signed.nodes[node].retired.is_some()
                    || is_changing(node)
                    || (reason == GapReason::Inventory && signed.serial > ready.serial)
                    || (has_faults && self.faulty_nodes.contains(&node))
                    || is_outdated,
                "healthy node {node} is lost"
            );
        }
    }
}

async fn run_seed(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    // The joins take 63 nodes from a flat fleet to a grid.
    let node_count = match seed % 16 {
        0 => choose(&mut rng, &[63, 70]),
        _ => choose(&mut rng, &[6, 9, 14]),
    };
    let mut nodes = Vec::from_iter(0..node_count);
    nodes.shuffle(&mut rng);
    let [moved, retired] = [nodes[0], nodes[1]];
    let faulty_nodes = nodes[2..2 + rng.random_range(0..3)].to_vec();
    let operator = &Operator::start(seed, node_count, moved, faulty_nodes.clone()).await;
    let fleet = &operator.fleet;
    let max_latency_ms = choose(&mut rng, &[2, 5, 25]);
    fleet.switch.state.lock().latency_ms = 1..max_latency_ms;
    let mut draw_delay =
        |factor| Duration::from_millis(rng.random_range(0..factor * max_latency_ms));
    let delays = Vec::from_iter((0..JOIN_COUNT + 2).map(|_| draw_delay(20)));
    let fault_starts = Vec::from_iter(faulty_nodes.iter().map(|_| draw_delay(40)));
    let query_starts = Vec::from_iter((0..6).map(|_| draw_delay(100)));

    let mut changes = vec![Change::Join; JOIN_COUNT];
    changes.push(Change::Move {
        node: moved,
        is_stopped: rng.random(),
    });
    changes.push(Change::Retire { node: retired });
    changes.shuffle(&mut rng);
    let faults = Vec::from_iter(faulty_nodes.iter().zip(fault_starts).map(|(&node, start)| {
        let duration = Duration::from_millis(choose(&mut rng, &[230, 720, 1_500, 5_000]));
        (node, choose(&mut rng, &FAULTS), start, duration)
    }));
    let context = format!(
        "{node_count} nodes, latency under {max_latency_ms} ms, {changes:?}, faults {faults:?}"
    );
    let _guard = PrintOnPanic(&context);
    let has_faults = !faults.is_empty();

    let run_faults = faults.iter().map(async |&(node, fault, start, duration)| {
        sleep(start).await;
        fleet.set_fault(node, fault, true);
        sleep(duration).await;
        fleet.set_fault(node, fault, false);
        // The node may have missed changes, and coordinates before any peer can tell it.
        let request = build_search_request("error", Some(30));
        operator
            .check_query(node, &request, operator.first_inventory.clone(), true)
            .await;
    });
    let requests = Vec::from_iter(changes.iter().map(|_| draw_request(&mut rng)));
    let run_changes = async {
        for (index, &change) in changes.iter().enumerate() {
            let request = &requests[index];
            sleep(delays[index]).await;
            operator.apply_change(change).await;
            operator
                .check_query(
                    (moved + index) % node_count,
                    request,
                    operator.first_inventory.clone(),
                    has_faults,
                )
                .await;
        }
    };
    let run_queries = query_starts.into_iter().map(|start| {
        let request = draw_request(&mut rng);
        let coordinator = rng.random_range(0..node_count);
        let is_operator = rng.random_bool(0.3);
        async move {
            sleep(start).await;
            let inventory = match is_operator {
                true => operator.signed_inventory.lock().clone(),
                false => operator.first_inventory.clone(),
            };
            operator
                .check_query(coordinator, &request, inventory, has_faults)
                .await;
        }
    });
    join3(join_all(run_faults), run_changes, join_all(run_queries)).await;

    // Agents notice an inventory from the operator within a second.
    sleep(Duration::from_millis(1_600)).await;
    let inventory = operator.ready_inventory.lock().clone();
    let machines: BTreeSet<usize> = inventory
        .list_active_nodes()
        .map(|node| node.address.parse().unwrap())
        .collect();
    for &machine in &machines {
        assert!(!fleet.nodes[machine].status.lock().is_clone());
        assert_eq!(
            fleet.nodes[machine].trust.get_inventory().serial,
            inventory.serial
        );
    }
    let get_old_query_count = || fleet.get_metrics(moved).query_count.load(Relaxed);
    let old_query_count = get_old_query_count();
    operator
        .check_query(moved, &draw_request(&mut rng), inventory, false)
        .await;
    assert_eq!(
        get_old_query_count(),
        old_query_count,
        "the old machine is queried"
    );
    sleep(Duration::from_secs(11)).await;
    for machine in machines {
        assert_eq!(
            fleet.get_metrics(machine).active_query_count.load(Relaxed),
            0
        );
    }
}

/// In these seeds a result resumes on another coordinator after a node has joined, retired or failed.
#[test]
fn resumed_result_claims_only_what_both_coordinators_cover() {
    for seed in [375, 435, 743, 1_022, 1_320] {
        simulate(run_seed(seed));
    }
}

#[test]
fn membership_changes_leave_out_no_node_silently() {
    run_seeds(|seed| simulate(run_seed(seed)));
}
