//! What an agent remembers of routes from one query to the next, and the budget of its searches for them.

use super::Route;
use super::route_search::Search;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use insitu_protocol::NodeIndex;
use insitu_protocol::timeouts::{
    DETOUR_EXPIRY, NEW_ROUTE_TIMEOUT, ROUTE_SWEEP_PERIOD, WIDE_SEARCH_PERIOD,
};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;

/// The searches that may check all peers at once.
const MAX_RUNNING_WIDE_SEARCHES: usize = 8;
/// The checks that wide searches may spend without success in one [`WIDE_SEARCH_PERIOD`]. Each is a connection attempt.
const MAX_WIDE_CHECKS: usize = 900;
const MAX_PROVEN_FORWARDERS: usize = 4;
/// More nodes than this with a running search or a refusal are a mass failure.
const MAX_ISOLATED_FAILURES: usize = 32;
/// More searches than this at once have another cause than one slow host.
const MAX_ISOLATED_SEARCHES: usize = 4;
/// The searches that may check a sample of the peers in one [`ROUTE_SWEEP_PERIOD`].
const MAX_SAMPLES: usize = 8;

/// `None` is the direct route.
pub(super) type Forwarder = Option<NodeIndex>;

/// What a search needs of its agent.
pub(crate) trait RouteChecker: Send + Sync {
    fn get_routes(&self) -> &Routes;

    /// The peers that are not suspects.
    fn list_responsive_peers(&self) -> Vec<NodeIndex>;

    /// Whether the agent at the end of `route` answers. It does not return while that is silent.
    fn check_route(&self, route: Route) -> BoxFuture<'_, bool>;

    /// Yields each of `nodes` that answers `forwarder`. It does not end while one is silent.
    fn check_nodes(&self, forwarder: Forwarder, nodes: Vec<NodeIndex>) -> BoxStream<'_, NodeIndex>;

    fn spawn_search(&self, search: BoxFuture<'static, ()>);
}

/// A route that works while the usual one does not.
#[derive(Clone, Copy)]
pub(super) struct Detour {
    pub route: Route,
    /// Of the check, which may include making a connection.
    pub round_trip: Duration,
}

#[derive(Default)]
pub(crate) struct Routes {
    state: Mutex<State>,
    pub(super) searches: Mutex<BTreeMap<NodeIndex, Search>>,
    /// Notified when a forwarder is proven, and when a wide search ends.
    pub(super) changed: Notify,
}

#[derive(Default)]
struct State {
    /// Each with the time at which it was found.
    detours: BTreeMap<NodeIndex, (Detour, Instant)>,
    /// The last one that has reached each node.
    last_forwarders: BTreeMap<NodeIndex, Forwarder>,
    /// The latest ones that have reached a node in place of the peers of both. Other nodes often share its network.
    proven_forwarders: VecDeque<Forwarder>,
    /// When the latest of them was added.
    proof_time: Option<Instant>,
    /// The starts of the latest searches that have checked a sample of the peers.
    sample_times: Vec<Instant>,
    /// Without those that are [`SearchState::Silent`].
    search_states: BTreeMap<NodeIndex, SearchState>,
    /// The nodes that have refused a connection and sent nothing since, each with the end of its last refused search.
    refusals: BTreeMap<NodeIndex, Option<Instant>>,
    /// The start of each wide search that is running or has failed.
    wide_searches: BTreeMap<NodeIndex, Instant>,
    running_wide_search_count: usize,
    /// The nodes that got no wide search, and wait for the sweep.
    deferred_nodes: BTreeSet<NodeIndex>,
    sweep_times: BTreeMap<NodeIndex, Instant>,
    is_sweep_running: bool,
}

/// What the running search for a node has found so far.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SearchState {
    Silent,
    /// Most of its routes have failed with an error.
    MostlyRefused,
    /// A route works, and the search waits for a preferred one.
    Answered,
}

/// The answer to a search that would check all peers as forwarders.
pub(super) enum Admission<'a> {
    Started(WideSearch<'a>),
    /// Running ones may still prove a forwarder, or return their share of the budget.
    Busy,
    BudgetExhausted,
}

pub(super) struct WideSearch<'a>(&'a Routes);

impl Drop for WideSearch<'_> {
    fn drop(&mut self) {
        self.0.state.lock().running_wide_search_count -= 1;
        self.0.changed.notify_waiters();
    }
}

fn is_recent(time: &Instant) -> bool {
    time.elapsed() < WIDE_SEARCH_PERIOD
}

impl Routes {
    pub(super) fn find_detour(&self, node: NodeIndex) -> Option<Detour> {
        let (detour, found) = *self.state.lock().detours.get(&node)?;
        (found.elapsed() < DETOUR_EXPIRY).then_some(detour)
    }

    /// In increasing order.
    pub(super) fn list_detoured_nodes(&self) -> Vec<NodeIndex> {
        let detours = &mut self.state.lock().detours;
        let now = Instant::now();
        detours.retain(|_, (_, found)| now - *found < DETOUR_EXPIRY);
        detours.keys().copied().collect()
    }

    pub(super) fn add_detour(&self, detour: Detour) {
        let Route { node, forwarder } = detour.route;
        let mut state = self.state.lock();
        state.detours.insert(node, (detour, Instant::now()));
        state.last_forwarders.insert(node, forwarder);
    }

    pub(super) fn remove_detour(&self, node: NodeIndex) {
        let mut state = self.state.lock();
        state.detours.remove(&node);
        state.last_forwarders.remove(&node);
    }

    /// A search that failed before `node` answered says nothing about its routes now.
    pub fn record_answer(&self, node: NodeIndex) {
        self.record_answers(&[node]);
    }

    pub(super) fn record_answers(&self, nodes: &[NodeIndex]) {
        let mut state = self.state.lock();
        for node in nodes {
            state.refusals.remove(node);
            state.wide_searches.remove(node);
            state.deferred_nodes.remove(node);
            state.sweep_times.remove(node);
        }
    }

    /// Records that `node` has refused a connection of this agent.
    pub fn record_refusal(&self, node: NodeIndex) {
        self.state.lock().refusals.entry(node).or_default();
    }

    pub(super) fn record_refused_search(&self, node: NodeIndex) {
        (self.state.lock().refusals).insert(node, Some(Instant::now()));
    }

    pub(super) fn has_refused(&self, node: NodeIndex) -> bool {
        self.state.lock().refusals.contains_key(&node)
    }

    pub(super) fn has_mass_failure(&self) -> bool {
        let search_count = self.searches.lock().len();
        search_count + self.state.lock().refusals.len() > MAX_ISOLATED_FAILURES
    }

    fn has_many_searches(&self) -> bool {
        self.searches.lock().len() > MAX_ISOLATED_SEARCHES
    }

    /// Whether a new search may check a sample of the peers.
    pub(super) fn admit_sample(&self) -> bool {
        let has_many_searches = self.has_many_searches();
        let times = &mut self.state.lock().sample_times;
        times.retain(|time| time.elapsed() < ROUTE_SWEEP_PERIOD);
        let is_admitted = has_many_searches && times.len() < MAX_SAMPLES;
        times.extend(is_admitted.then(Instant::now));
        is_admitted
    }

    /// Whether the search for `node` has started checks on new connections within [`NEW_ROUTE_TIMEOUT`].
    pub(super) fn has_new_checks(&self, node: NodeIndex) -> bool {
        // Many wide searches start one after another, and a forwarder that one of them proves serves all.
        let is_isolated = !self.has_many_searches();
        let state = self.state.lock();
        let wide_search = state.wide_searches.get(&node).filter(|_| is_isolated);
        let mut times = wide_search.into_iter().chain(&state.proof_time);
        times.any(|time| time.elapsed() < NEW_ROUTE_TIMEOUT)
    }

    pub(super) fn set_search_state(&self, node: NodeIndex, search_state: SearchState) {
        let states = &mut self.state.lock().search_states;
        match search_state {
            SearchState::Silent => states.remove(&node),
            _ => states.insert(node, search_state),
        };
    }

    pub(super) fn get_search_state(&self, node: NodeIndex) -> SearchState {
        (self.state.lock().search_states.get(&node)).map_or(SearchState::Silent, |&it| it)
    }

    /// Whether a further refusal of `node` needs no search.
    pub(super) fn is_known_unreachable(&self, node: NodeIndex) -> bool {
        let search_end = self.state.lock().refusals.get(&node).copied().flatten();
        search_end.as_ref().is_some_and(is_recent) && self.has_mass_failure()
    }

    /// Has all searches check `forwarder`.
    pub(super) fn add_proven_forwarder(&self, forwarder: Forwarder) {
        let mut state = self.state.lock();
        if !state.proven_forwarders.contains(&forwarder) {
            state.proven_forwarders.truncate(MAX_PROVEN_FORWARDERS - 1);
            state.proven_forwarders.push_front(forwarder);
            state.proof_time = Some(Instant::now());
            self.changed.notify_waiters();
        }
    }

    /// Has the searches for the node of `route` check it.
    pub(super) fn add_working_route(&self, Route { node, forwarder }: Route) {
        self.record_answer(node);
        self.state.lock().last_forwarders.insert(node, forwarder);
        self.changed.notify_waiters();
    }

    /// Starting with the last one of `node`.
    pub(super) fn list_proven_forwarders(&self, node: NodeIndex) -> Vec<Forwarder> {
        let state = self.state.lock();
        let last = state.last_forwarders.get(&node).into_iter();
        last.chain(&state.proven_forwarders).copied().collect()
    }

    pub(super) fn is_wide_search_due(&self, node: NodeIndex) -> bool {
        let state = self.state.lock();
        let times = [&state.wide_searches, &state.sweep_times].map(|times| times.get(&node));
        !state.deferred_nodes.contains(&node) && !times.into_iter().flatten().any(is_recent)
    }

    pub(super) fn admit_wide_search(&self, node: NodeIndex, peer_count: usize) -> Admission<'_> {
        let mut state = self.state.lock();
        if state.running_wide_search_count >= MAX_RUNNING_WIDE_SEARCHES {
            return Admission::Busy;
        }
        state.wide_searches.retain(|_, time| is_recent(time));
        if state.wide_searches.len() * peer_count < MAX_WIDE_CHECKS {
            state.wide_searches.insert(node, Instant::now());
            state.running_wide_search_count += 1;
            return Admission::Started(WideSearch(self));
        }
        match state.running_wide_search_count {
            0 => Admission::BudgetExhausted,
            _ => Admission::Busy,
        }
    }

    /// Leaves `node` to the sweep. Returns whether the caller must start that.
    pub(super) fn defer_node(&self, node: NodeIndex) -> bool {
        let mut state = self.state.lock();
        state.deferred_nodes.insert(node);
        !std::mem::replace(&mut state.is_sweep_running, true)
    }

    /// Up to `count` deferred nodes in cyclic order from `first_node`. The sweep must end if there is none.
    pub(super) fn take_deferred_nodes(
        &self,
        first_node: NodeIndex,
        count: usize,
    ) -> Vec<NodeIndex> {
        let mut state = self.state.lock();
        let deferred = &state.deferred_nodes;
        let nodes = (deferred.range(first_node..)).chain(deferred.range(..first_node));
        let nodes = Vec::from_iter(nodes.take(count).copied());
        for &node in &nodes {
            state.deferred_nodes.remove(&node);
            state.sweep_times.insert(node, Instant::now());
        }
        state.is_sweep_running = !nodes.is_empty();
        nodes
    }
}
