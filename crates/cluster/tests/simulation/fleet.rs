//! A simulated cluster, the faults that can be injected into it, and its clients.

use crate::network::{CLIENT, Direction, Endpoint, Switch};
use crate::runtime::{Process, START_TIME};
use crate::store::{Event, FINGERPRINT_SEED, Logs, Store};
use insitu_client::{Client, ClientError, Response};
use insitu_cluster::{AgentConfig, AgentStatus, Limits, Metrics, run_agent_on};
use insitu_memory::{MemoryPool, MemoryUsage};
use insitu_model::coverage::{GapReason, NodeStatus};
use insitu_model::record::{Line, Record, Summary, Trace};
use insitu_model::request::{Operation, Options, Request};
use insitu_protocol::FEATURE_LEVEL;
use insitu_protocol::runtime::Runtime;
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, SECOND, Window};
use insitu_transport::Peer;
use insitu_trust::{Inventory, Node, Signer, TrustError, VerifiedRequest, Verifier};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

pub const FLAGSHIP: &str = "({retry} times 2 within 2s) then {error}";
pub const CLOCK_SKEW: Micros = 500 * MILLISECOND;
/// The range of the generated logs.
pub const WINDOW: Window = Window {
    since: START_TIME - 3_600 * SECOND,
    until: START_TIME - 60 * SECOND,
};
/// A signed request has the user's name padded to the size of a real credential and signature.
const SIGNATURE_BYTES: usize = 190;
/// In virtual time. An export that hangs would otherwise keep its test running.
const MAX_QUERY_DURATION: Duration = Duration::from_secs(600);

type RunningAgent = (Arc<Process>, Arc<Metrics>, Arc<MemoryPool>);

pub struct Fleet {
    pub switch: Arc<Switch>,
    pub nodes: Vec<SimulatedNode>,
    pub client_clock_offset: Micros,
    limits: Limits,
    epoch: Instant,
    rng: Mutex<StdRng>,
}

pub struct SimulatedNode {
    pub logs: Arc<Logs>,
    pub trust: Arc<Trust>,
    pub clock_offset: Micros,
    pub feature_level: u32,
    /// Of the agent that started last.
    pub status: Mutex<Arc<AgentStatus>>,
    process: Mutex<Option<RunningAgent>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Pause,
    Crash,
    /// A crash that closes no connection.
    PowerLoss,
    HungDisk,
    CutInbound,
    CutOutbound,
}

/// The inventory, and the value of [`Verifier::is_alone_without_state`].
pub struct Trust(pub Mutex<Arc<Inventory>>, pub AtomicBool);
struct User(String);

pub struct Answer {
    pub records: Vec<Record>,
    pub summary: Summary,
    pub elapsed: Duration,
}

/// Runs `test` on virtual time.
pub fn simulate<T>(test: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap()
        .block_on(test)
}

/// Each node's events. Times are coarse, so that ties are common.
pub fn generate_events(seed: u64, node_count: usize, trace_count: u32) -> Vec<Vec<Event>> {
    let (mut rng, mut events) = (StdRng::seed_from_u64(seed), vec![Vec::new(); node_count]);
    for trace in 0..trace_count {
        let mut time = WINDOW.since + rng.random_range(0..60) * SECOND;
        for _ in 0..rng.random_range(1..9) {
            time += rng.random_range(0..4) * 300 * MILLISECOND;
            let word = ["retry", "retry", "error", "ok"][rng.random_range(0..4)];
            events[rng.random_range(0..node_count)].push(Event { time, trace, word });
        }
    }
    events
        .iter_mut()
        .for_each(|events| events.sort_by_key(|event| event.time));
    events
}

pub fn build_request(operation: Operation, limit: Option<u64>) -> Request {
    Request {
        operation,
        window: WINDOW,
        options: Options {
            limit,
            ..Options::default()
        },
    }
}

pub fn build_traces_request(pattern: &str) -> Request {
    build_request(
        Operation::Traces {
            pattern: pattern.into(),
            aggregate: None,
        },
        Some(20),
    )
}

pub fn build_search_request(filter: &str, limit: Option<u64>) -> Request {
    build_request(
        Operation::Search {
            filter: filter.into(),
            context: 0,
        },
        limit,
    )
}

impl Fleet {
    /// No agent runs yet.
    pub fn new(seed: u64, events: Vec<Vec<Event>>, limits: Limits) -> Fleet {
        let build_node = |index: usize| Node {
            name: format!("node-{index}"),
            address: index.to_string(),
            ..Node::default()
        };
        let nodes = (0..events.len()).map(build_node).collect();
        let inventory = Arc::new(Inventory {
            serial: 1,
            fingerprint_seed: FINGERPRINT_SEED,
            nodes,
            ..Inventory::default()
        });
        let build_simulated_node = |(node, events): (&Node, _)| SimulatedNode {
            logs: Arc::new(Logs {
                node: node.name.clone(),
                events,
                ..Logs::default()
            }),
            trust: Arc::new(Trust(Mutex::new(inventory.clone()), false.into())),
            clock_offset: 0,
            feature_level: FEATURE_LEVEL,
            status: Mutex::default(),
            process: Mutex::default(),
        };
        let nodes = inventory
            .nodes
            .iter()
            .zip(events)
            .map(build_simulated_node)
            .collect();
        Fleet {
            switch: Switch::new(seed),
            client_clock_offset: 0,
            nodes,
            limits,
            epoch: Instant::now(),
            rng: Mutex::new(StdRng::seed_from_u64(seed)),
        }
    }

    pub async fn start(seed: u64, node_count: usize, trace_count: u32) -> Fleet {
        Fleet::new(
            seed,
            generate_events(seed, node_count, trace_count),
            Limits::default(),
        )
        .start_agents()
        .await
    }

    /// Makes each node write its events when its clock shows their times.
    pub fn with_growing_logs(self) -> Fleet {
        for node in &self.nodes {
            (node.logs.writer_clock).get_or_init(|| Process::new(0, self.epoch, node.clock_offset));
        }
        self
    }

    pub async fn start_agents(self) -> Fleet {
        (0..self.nodes.len()).for_each(|index| self.start_agent(index));
        sleep(Duration::from_millis(20)).await;
        self
    }

    /// Discards the agents' ping tasks, whose number grows with N√N and whose traffic belongs to no query.
    pub async fn start_agents_without_pings(self) -> Fleet {
        for index in 0..self.nodes.len() {
            self.start_agent(index);
            self.get_process(index).discards_tasks.store(true, Relaxed);
            // A coordinator would wait for its first pings.
            self.nodes[index].status.lock().synchronized.cancel();
        }
        sleep(Duration::from_millis(20)).await;
        (0..self.nodes.len())
            .for_each(|index| self.get_process(index).discards_tasks.store(false, Relaxed));
        self
    }

    pub fn start_agent(&self, index: usize) {
        let (node, metrics) = (&self.nodes[index], Arc::<Metrics>::default());
        let process = Process::new(self.rng.lock().random(), self.epoch, node.clock_offset);
        let memory = MemoryPool::new(0);
        let config = AgentConfig {
            node: node.logs.node.clone(),
            clock_skew: CLOCK_SKEW,
            simulated_clock_offset: 0,
            shares_writer_clock: true,
            feature_level: node.feature_level,
            state_directory: None,
            limits: tokio::sync::watch::channel(self.limits.clone()).1,
            memory: memory.clone(),
            metrics: metrics.clone(),
            status: Arc::default(),
            kubernetes: None,
        };
        *node.status.lock() = config.status.clone();
        let (listener, incoming) = mpsc::channel(1 << 20);
        self.switch.state.lock().listeners.insert(index, listener);
        let network = self.create_endpoint(index, Peer::Node(node.logs.node.clone()));
        let store = Arc::new(Store(node.logs.clone()));
        process.spawn(Box::pin(run_agent_on(
            process.clone(),
            config,
            store,
            node.trust.clone(),
            network,
            incoming,
        )));
        *node.process.lock() = Some((process, metrics, memory));
    }

    pub fn create_endpoint(&self, address: usize, identity: Peer) -> Arc<Endpoint> {
        Arc::new(Endpoint {
            switch: self.switch.clone(),
            address,
            identity,
            connections: Mutex::default(),
        })
    }

    pub fn get_process(&self, index: usize) -> Arc<Process> {
        self.nodes[index].process.lock().as_ref().unwrap().0.clone()
    }

    pub fn get_memory_usage(&self, index: usize) -> MemoryUsage {
        let process = self.nodes[index].process.lock();
        process.as_ref().unwrap().2.get_usage()
    }

    pub fn get_metrics(&self, index: usize) -> Arc<Metrics> {
        self.nodes[index].process.lock().as_ref().unwrap().1.clone()
    }

    /// Makes each store call of the node at `index` take `duration`, with steady progress.
    pub fn slow_down_scans(&self, index: usize, duration: Duration) {
        *self.get_process(index).store_latency.lock() = duration;
    }

    /// Like [`Fleet::slow_down_scans`], for a cause that the node can tell.
    pub fn slow_down_disk(&self, index: usize, duration: Duration) {
        self.slow_down_scans(index, duration);
        self.get_process(index).has_slow_disk.store(true, Relaxed);
    }

    /// Gives the node `byte_count` of logs without an index, each slice of which takes `slice_duration`.
    pub fn remove_index(&self, index: usize, byte_count: usize, slice_duration: Duration) {
        self.slow_down_scans(index, slice_duration);
        self.nodes[index]
            .logs
            .unindexed_bytes
            .store(byte_count, Relaxed);
    }

    /// Starts or ends `fault` on the node at `index`.
    pub fn set_fault(&self, index: usize, fault: Fault, is_active: bool) {
        let process = self.get_process(index);

        if matches!(fault, Fault::CutInbound | Fault::PowerLoss) {
            self.switch.set_cut(index, Direction::Inbound, is_active);
        }
        if matches!(fault, Fault::CutOutbound | Fault::PowerLoss) {
            self.switch.set_cut(index, Direction::Outbound, is_active);
        }
        match fault {
            Fault::Pause => process.scheduler.set_closed(is_active),
            Fault::HungDisk => process.disk.set_closed(is_active),
            Fault::Crash | Fault::PowerLoss if !is_active => self.start_agent(index),
            Fault::Crash => process.killed.cancel(),
            Fault::PowerLoss => {
                process.killed.cancel();
                let (listener, backlog) = mpsc::channel(1 << 20);
                self.switch.state.lock().listeners.insert(index, listener);
                tokio::spawn(hold_until_replaced(backlog));
            }
            Fault::CutInbound | Fault::CutOutbound => {}
        }
    }

    /// A client that tries `coordinators` in a rotation that starts with the first.
    pub fn create_client(
        &self,
        user: &str,
        coordinators: impl IntoIterator<Item = usize>,
    ) -> Client {
        self.create_client_as(Peer::User(user.into()), user, coordinators)
    }

    pub fn create_client_as(
        &self,
        identity: Peer,
        signer: &str,
        coordinators: impl IntoIterator<Item = usize>,
    ) -> Client {
        let mut coordinators: Vec<_> = coordinators
            .into_iter()
            .map(|it| (format!("node-{it}"), it.to_string()))
            .collect();
        let seed = self.rng.lock().random();
        let first_index =
            Process::new(seed, self.epoch, 0).get_random() as usize % coordinators.len();
        coordinators.rotate_right(first_index);
        let (process, network) = (
            Process::new(seed, self.epoch, self.client_clock_offset),
            self.create_endpoint(CLIENT, identity),
        );
        Client::with_runtime(
            process,
            network,
            Arc::new(User(signer.into())),
            coordinators,
        )
    }

    /// Runs `request` from a new client that may use every node, starting with `coordinator`.
    pub async fn run_query(&self, coordinator: usize, request: &Request) -> Answer {
        let coordinators =
            (0..self.nodes.len()).map(|index| (coordinator + index) % self.nodes.len());
        read_answer(
            self.create_client("alice", coordinators)
                .run(request.clone()),
        )
        .await
        .unwrap()
    }

    /// Checks that no agent holds a session, a snapshot or reserved memory.
    pub fn assert_idle(&self) {
        for (index, node) in self.nodes.iter().enumerate() {
            let metrics = self.get_metrics(index);
            let usage = (
                metrics.active_query_count.load(Relaxed),
                self.get_memory_usage(index).reserved_bytes,
            );
            assert_eq!(usage, (0, 0), "sessions and memory of node {index}");
            assert_eq!(
                Arc::strong_count(&node.logs),
                2,
                "the fleet and the store alone hold the logs of node {index}"
            );
        }
    }
}

/// Keeps the channels to a machine without power open and silent, and resets them when it returns.
async fn hold_until_replaced<T>(mut backlog: mpsc::Receiver<T>) {
    let mut channels = Vec::new();
    while backlog.recv_many(&mut channels, 1_024).await > 0 {}
}

pub async fn read_answer(mut response: Response) -> Result<Answer, ClientError> {
    let (started, mut records) = (Instant::now(), Vec::new());
    loop {
        let deadline = started + MAX_QUERY_DURATION;
        let next = timeout_at(deadline, response.next_record()).await;
        let record = next.expect("the query ends within `MAX_QUERY_DURATION`")?;
        match record.expect("a result ends with a summary") {
            Record::Summary(summary) => {
                return Ok(Answer {
                    records,
                    summary: *summary,
                    elapsed: started.elapsed(),
                });
            }
            record => records.push(record),
        }
    }
}

impl Answer {
    pub fn list_lines(&self) -> Vec<&Line> {
        self.records.iter().filter_map(Record::as_line).collect()
    }

    pub fn list_traces(&self) -> Vec<&Trace> {
        self.records.iter().filter_map(Record::as_trace).collect()
    }

    /// The nodes that are missing or partial.
    pub fn list_losses(&self) -> Vec<(usize, GapReason)> {
        let nodes = self.summary.coverage.nodes.iter().enumerate();
        let lost = nodes
            .filter(|(_, node)| matches!(node.status, NodeStatus::Missing | NodeStatus::Partial));
        lost.map(|(index, node)| (index, node.reason.unwrap()))
            .collect()
    }
}

impl Verifier for Trust {
    fn is_alone_without_state(&self) -> bool {
        self.1.load(Relaxed)
    }

    fn get_inventory(&self) -> Arc<Inventory> {
        self.0.lock().clone()
    }

    fn export_inventory(&self) -> Vec<u8> {
        postcard::to_vec(&*self.get_inventory()).unwrap()
    }

    fn import_inventory(&self, signed_inventory: &[u8]) -> Result<(), TrustError> {
        let inventory: Inventory = postcard::from_bytes(signed_inventory).unwrap();
        if inventory.serial > self.get_inventory().serial {
            *self.0.lock() = Arc::new(inventory);
        }
        Ok(())
    }

    fn verify_request(&self, signed_request: &[u8], _: i64) -> Result<VerifiedRequest, TrustError> {
        let (signature, payload) = signed_request.split_at(SIGNATURE_BYTES);
        let user = String::from_utf8_lossy(signature).trim_end().to_owned();
        Ok(VerifiedRequest {
            delegated: None,
            groups: None,
            user,
            expiry: Micros::MAX,
            payload: payload.to_vec(),
        })
    }

    fn get_certificate_expiry(&self) -> i64 {
        Micros::MAX
    }
}

impl Signer for User {
    fn sign_request(&self, payload: &[u8], _: i64) -> Vec<u8> {
        [format!("{:SIGNATURE_BYTES$}", self.0).as_bytes(), payload].concat()
    }
}
