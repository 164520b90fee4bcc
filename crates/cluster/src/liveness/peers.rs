//! What one agent remembers of other nodes from one query to the next.
//!
//! A *suspect* is a grid peer that has left a poll or a ping unanswered. That may be the link's fault, so it is
//! called on other routes. It gets no role, and is pinged until it answers. A *stalled* node was silent on every route,
//! and a call waits for it only briefly, unless it has a longer stall timeout. That mark ends with any answer, with the end
//! of a query that has had one, or after [`STALL_EXPIRY`].

use crate::config::Metrics;
use insitu_protocol::timeouts::{
    ERRATIC_PERIOD, ERRATIC_PING_DELAY, MAX_ROUND_TRIP, MAX_STALL_CREDIT, MIN_POLL_PERIOD,
    SLOW_LINK_DELAY, STALL_EXPIRY,
};
use insitu_protocol::{End, NodeIndex, Pong};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;

/// A pause of either node lengthens one ping, and a slow link all of them.
const ROUND_TRIP_SAMPLE_COUNT: usize = 3;
/// A host is saturated if its load exceeds that of most others by 2.5 threads per core.
const SATURATED_EXCESS_LOAD: u32 = 250;
/// A sample of the own host's load has this small a weight in the average.
const LOAD_SAMPLE_COUNT: u32 = 4;
/// The end of every query names up to this many stalled nodes to all nodes.
const MAX_REPEATED_STALLED_NODES: usize = 32;

pub(crate) struct Peers {
    states: Mutex<BTreeMap<NodeIndex, PeerState>>,
    stalled_nodes: Mutex<BTreeMap<NodeIndex, Stall>>,
    /// The nodes that an end has named as stalled and none as recovered, each with the time of its first answer since.
    unannounced_recoveries: Mutex<BTreeMap<NodeIndex, Instant>>,
    /// When an end has last named each node as recovered.
    recovery_times: Mutex<BTreeMap<NodeIndex, Instant>>,
    own_load: AtomicU32,
    metrics: Arc<Metrics>,
}

struct Stall {
    /// When a query or a ping has last found the node silent.
    confirmed: Instant,
    /// The longest stall timeout that the node has exceeded.
    timeout: Duration,
    /// The longest one of a query whose end has named the node.
    announced_timeout: Duration,
}

impl Stall {
    fn is_current(&self) -> bool {
        self.confirmed.elapsed() < STALL_EXPIRY
    }
}

#[derive(Default)]
struct PeerState {
    /// Zero unless the peer is a suspect.
    silence: Duration,
    /// Of the latest pings.
    round_trips: VecDeque<Duration>,
    /// See [`ERRATIC_PING_DELAY`].
    last_late_pong: Option<Instant>,
    /// See [`Pong::host_load`].
    host_load: u32,
    /// See [`Pong::accepts_leases`].
    accepts_leases: bool,
    /// Makes the peer's ping task ping now.
    wakeup: Arc<Notify>,
}

impl PeerState {
    fn is_erratic(&self) -> bool {
        (self.last_late_pong).is_some_and(|time| time.elapsed() < ERRATIC_PERIOD)
    }

    fn get_round_trip(&self) -> Duration {
        self.round_trips.iter().min().copied().unwrap_or_default()
    }
}

impl Peers {
    pub fn new(metrics: Arc<Metrics>) -> Peers {
        Peers {
            states: Mutex::default(),
            stalled_nodes: Mutex::default(),
            unannounced_recoveries: Mutex::default(),
            recovery_times: Mutex::default(),
            own_load: AtomicU32::new(0),
            metrics,
        }
    }

    /// Removes the peers for which `is_kept` is false, and ends their ping tasks.
    pub fn retain_peers(&self, is_kept: impl Fn(&NodeIndex) -> bool) {
        let mut states = self.states.lock();
        for (_, state) in states.extract_if(.., |node, _| !is_kept(node)) {
            state.wakeup.notify_one();
        }
        self.update_metrics(&states);
    }

    /// Returns those of `peers` that are new, each with the handle that identifies and wakes its ping task.
    pub fn add_peers(&self, peers: Vec<NodeIndex>) -> Vec<(NodeIndex, Arc<Notify>)> {
        let mut states = self.states.lock();
        let added: Vec<_> = peers
            .into_iter()
            .filter(|node| !states.contains_key(node))
            .collect();
        added
            .into_iter()
            .map(|node| (node, states.entry(node).or_default().wakeup.clone()))
            .collect()
    }

    pub fn is_current(&self, node: NodeIndex, wakeup: &Arc<Notify>) -> bool {
        self.states
            .lock()
            .get(&node)
            .is_some_and(|state| Arc::ptr_eq(&state.wakeup, wakeup))
    }

    /// Learns from the end of a query with `stall_timeout`, which a credit may have shortened.
    pub fn record_end(&self, end: &End, stall_timeout: Duration) {
        for &node in end.stalled.iter().chain(&end.still_stalled) {
            self.add_silence(node, stall_timeout + MAX_STALL_CREDIT);
            self.add_stalled_node(node, stall_timeout);
            if let Some(stall) = self.stalled_nodes.lock().get_mut(&node) {
                stall.announced_timeout = stall.announced_timeout.max(stall_timeout);
            }
        }
        for &node in &end.recovered {
            self.stalled_nodes.lock().remove(&node);
            self.unannounced_recoveries.lock().remove(&node);
            self.recovery_times.lock().insert(node, Instant::now());
        }
    }

    /// The nodes that other agents may take for stalled, although this one may have had an answer.
    pub fn list_announced_nodes(&self) -> BTreeSet<NodeIndex> {
        let stalled_nodes = self.list_stalled_nodes();
        let mut recoveries = self.unannounced_recoveries.lock();
        recoveries.retain(|_, time| time.elapsed() < STALL_EXPIRY);
        recoveries.keys().copied().chain(stalled_nodes).collect()
    }

    /// Whether some query has found `node` silent and then had its answer, within [`ERRATIC_PERIOD`].
    pub fn has_recovered(&self, node: NodeIndex) -> bool {
        (self.recovery_times.lock().get(&node)).is_some_and(|time| time.elapsed() < ERRATIC_PERIOD)
    }

    fn remove_stall(&self, node: NodeIndex) {
        let stall = self.stalled_nodes.lock().remove(&node);
        if stall.is_some_and(|stall| !stall.announced_timeout.is_zero()) {
            (self.unannounced_recoveries.lock()).insert(node, Instant::now());
        }
    }

    /// If many nodes have stalled, moves those that an earlier end has named to [`End::still_stalled`].
    pub fn separate_announced_nodes(&self, end: &mut End, stall_timeout: Duration) {
        if end.stalled.len() > MAX_REPEATED_STALLED_NODES {
            let stalled_nodes = self.stalled_nodes.lock();
            let is_announced = |node: &mut NodeIndex| {
                (stalled_nodes.get(node)).is_some_and(|it| it.announced_timeout >= stall_timeout)
            };
            (end.still_stalled).extend(end.stalled.extract_if(.., is_announced));
        }
    }

    /// A `round_trip` that is much longer than the estimate is checked by another ping at once.
    pub fn add_pong(&self, node: NodeIndex, round_trip: Duration, pong: &Pong) {
        if let Some(state) = self.states.lock().get_mut(&node) {
            state.host_load = pong.host_load;
            state.accepts_leases = pong.accepts_leases;
            if !state.round_trips.is_empty()
                && round_trip >= state.get_round_trip() + ERRATIC_PING_DELAY
            {
                state.last_late_pong = Some(Instant::now());
            }
            let sample = round_trip.min(MAX_ROUND_TRIP);
            state.round_trips.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
            state.round_trips.push_front(sample);
            if sample > 2 * (state.get_round_trip() + MIN_POLL_PERIOD) {
                state.wakeup.notify_one();
            }
        }
    }

    /// Returns the average load of this node's host, with `sample`.
    pub fn add_own_load(&self, sample: u32) -> u32 {
        let load =
            (self.own_load.load(Relaxed) * (LOAD_SAMPLE_COUNT - 1) + sample) / LOAD_SAMPLE_COUNT;
        self.own_load.store(load, Relaxed);
        load
    }

    /// Whether the `round_trip` to `node` is much longer than that of most peers that pass `is_compared`. So a
    /// node whose own link is slow blames no peer, and neither does a fleet that spans data centres without labels.
    pub fn has_slow_link(
        &self,
        node: NodeIndex,
        round_trip: Duration,
        is_compared: impl Fn(NodeIndex) -> bool,
    ) -> bool {
        let limit = round_trip.checked_sub(SLOW_LINK_DELAY);
        limit.is_some_and(|limit| {
            self.test_most_peers(
                |other| other != node && is_compared(other),
                |state| state.get_round_trip() <= limit,
            )
        })
    }

    /// Whether `node` is a peer whose host is much busier than those of most peers.
    pub fn is_saturated(&self, node: NodeIndex) -> bool {
        let load = self
            .states
            .lock()
            .get(&node)
            .map_or(0, |state| state.host_load);
        self.is_excess_load(load)
    }

    /// Whether `node` is a peer whose silences are probably those of its host. See [`ERRATIC_PING_DELAY`].
    pub fn is_erratic(&self, node: NodeIndex) -> bool {
        let is_erratic = (self.states.lock().get(&node)).is_some_and(PeerState::is_erratic);
        is_erratic || self.is_saturated(node)
    }

    pub fn has_erratic_peer(&self) -> bool {
        self.states.lock().values().any(PeerState::is_erratic)
    }

    /// Like [`Peers::is_saturated`], for this node.
    pub fn is_own_host_saturated(&self) -> bool {
        self.is_excess_load(self.own_load.load(Relaxed))
    }

    fn is_excess_load(&self, load: u32) -> bool {
        let limit = load.checked_sub(SATURATED_EXCESS_LOAD);
        limit.is_some_and(|limit| self.test_most_peers(|_| true, |state| state.host_load <= limit))
    }

    /// Whether `test` holds for over half of the responsive peers that pass `is_compared`.
    fn test_most_peers(
        &self,
        is_compared: impl Fn(NodeIndex) -> bool,
        test: impl Fn(&PeerState) -> bool,
    ) -> bool {
        let states = self.states.lock();
        let compared =
            (states.iter()).filter(|(node, state)| state.silence.is_zero() && is_compared(**node));
        let (passing, failing): (Vec<_>, Vec<_>) = compared.partition(|(_, state)| test(state));
        passing.len() > failing.len()
    }

    /// False unless `node` is a peer whose last pong has said so.
    pub fn accepts_leases(&self, node: NodeIndex) -> bool {
        (self.states.lock().get(&node)).is_some_and(|state| state.accepts_leases)
    }

    /// Has the round trip to `node` measured now, if it is a peer.
    pub fn check_round_trip(&self, node: NodeIndex) {
        if let Some(state) = self.states.lock().get(&node) {
            state.wakeup.notify_one();
        }
    }

    /// Zero unless `node` is a peer that has answered a ping.
    pub fn get_round_trip(&self, node: NodeIndex) -> Duration {
        let states = self.states.lock();
        states
            .get(&node)
            .map(PeerState::get_round_trip)
            .unwrap_or_default()
    }

    /// Records that `node` has been silent for at least `silence`, if it is a peer.
    pub fn add_silence(&self, node: NodeIndex, silence: Duration) {
        if let Some(stall) = (self.stalled_nodes.lock().get_mut(&node)).filter(|it| it.is_current())
        {
            stall.confirmed = Instant::now();
        }
        let mut states = self.states.lock();
        let Some(state) = states.get_mut(&node) else {
            return;
        };
        let previous_silence = state.silence;
        state.silence = previous_silence.max(silence);
        if previous_silence.is_zero() {
            state.wakeup.notify_one();
            self.update_metrics(&states);
        }
    }

    pub fn add_stalled_node(&self, node: NodeIndex, stall_timeout: Duration) {
        let mut stalled_nodes = self.stalled_nodes.lock();
        let earlier = stalled_nodes.get(&node).filter(|stall| stall.is_current());
        let stall = Stall {
            confirmed: Instant::now(),
            timeout: earlier.map_or(stall_timeout, |stall| stall.timeout.max(stall_timeout)),
            announced_timeout: earlier.map_or(Duration::ZERO, |stall| stall.announced_timeout),
        };
        stalled_nodes.insert(node, stall);
    }

    /// Whether `node` is stalled by `stall_timeout`, or by the same timeout that a credit has shortened.
    pub fn has_exceeded_timeout(&self, node: NodeIndex, stall_timeout: Duration) -> bool {
        (self.stalled_nodes.lock().get(&node)).is_some_and(|stall| {
            stall.is_current() && stall.timeout + MAX_STALL_CREDIT >= stall_timeout
        })
    }

    /// In increasing order.
    pub fn list_stalled_nodes(&self) -> Vec<NodeIndex> {
        let mut stalled_nodes = self.stalled_nodes.lock();
        stalled_nodes.retain(|_, stall| stall.is_current());
        stalled_nodes.keys().copied().collect()
    }

    pub fn is_stalled(&self, node: NodeIndex) -> bool {
        (self.stalled_nodes.lock().get(&node)).is_some_and(Stall::is_current)
    }

    /// Records that `node` has answered on the link to `first_hop`.
    pub fn record_answer(&self, first_hop: NodeIndex, node: NodeIndex) {
        self.clear_suspect(first_hop);
        self.remove_stall(node);
    }

    pub fn list_responsive_peers(&self) -> Vec<NodeIndex> {
        let states = self.states.lock();
        let responsive = states.iter().filter(|(_, state)| state.silence.is_zero());
        responsive.map(|(&node, _)| node).collect()
    }

    pub fn clear_suspect(&self, node: NodeIndex) {
        self.remove_stall(node);
        let mut states = self.states.lock();
        if states
            .get_mut(&node)
            .is_some_and(|state| !std::mem::take(&mut state.silence).is_zero())
        {
            self.update_metrics(&states);
        }
    }

    pub fn request_all_pings(&self) {
        self.states
            .lock()
            .values()
            .for_each(|state| state.wakeup.notify_one());
    }

    /// Call when `node` has been heard from.
    pub fn request_ping(&self, node: NodeIndex) {
        self.clear_suspect(node);
        self.check_round_trip(node);
    }

    /// How long `node` is known to have been silent. Zero unless it is a suspect.
    pub fn get_silence(&self, node: NodeIndex) -> Duration {
        self.states
            .lock()
            .get(&node)
            .map_or(Duration::ZERO, |state| state.silence)
    }

    pub fn is_suspect(&self, node: NodeIndex) -> bool {
        !self.get_silence(node).is_zero()
    }

    /// Whether `node` is neither a suspect nor stalled.
    pub fn is_responsive(&self, node: NodeIndex) -> bool {
        !self.is_suspect(node) && !self.is_stalled(node)
    }

    fn update_metrics(&self, states: &BTreeMap<NodeIndex, PeerState>) {
        let suspect_count = states
            .values()
            .filter(|state| !state.silence.is_zero())
            .count();
        self.metrics
            .suspect_count
            .store(suspect_count as u64, Relaxed);
    }
}
