//! Finds a route to a node that its usual one does not reach, and remembers it for later queries.

use super::{Route, Topology};
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use insitu_protocol::NodeIndex;
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::{
    DETOUR_EXPIRY, MAX_ROUND_TRIP, ROUTE_HEDGE_DELAY, ROUTE_PREFERENCE_DELAY, ROUTE_SEARCH_TIMEOUT,
    WIDE_SEARCH_PERIOD,
};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

/// The searches that may check all peers at once. After a mass failure, the others wait for their forwarders.
const MAX_WIDE_SEARCHES: usize = 8;
/// How many forwarders of other nodes' detours a search checks.
const MAX_PROVEN_FORWARDERS: usize = 4;

/// What a search needs of its agent.
pub(crate) trait RouteChecker: Send + Sync {
    fn get_routes(&self) -> &Routes;

    /// The peers that are not suspects.
    fn list_responsive_peers(&self) -> Vec<NodeIndex>;

    /// Whether the agent at the end of `route` answers. It does not return while that is silent.
    fn check_route(&self, route: Route) -> BoxFuture<'_, bool>;

    fn spawn_search(&self, search: BoxFuture<'static, ()>);
}

/// A route that works while the usual one does not.
#[derive(Clone, Copy)]
pub(super) struct Detour {
    pub route: Route,
    /// Of the check, which may include making a connection.
    pub round_trip: Duration,
}

#[derive(Clone, Copy)]
pub(super) enum SearchResult {
    Found(Detour),
    /// Every route has failed with an error.
    Refused,
    Silent,
}

pub(super) type Search = Shared<BoxFuture<'static, SearchResult>>;

/// One agent's detours and running searches.
pub(crate) struct Routes {
    /// Each with the time at which it was found.
    detours: Mutex<BTreeMap<NodeIndex, (Detour, Instant)>>,
    searches: Mutex<BTreeMap<NodeIndex, Search>>,
    /// When all peers were last checked as forwarders to each node, without success.
    wide_searches: Mutex<BTreeMap<NodeIndex, Instant>>,
    wide_search_permits: Semaphore,
}

impl Routes {
    pub fn new() -> Routes {
        Routes {
            detours: Mutex::default(),
            searches: Mutex::default(),
            wide_searches: Mutex::default(),
            wide_search_permits: Semaphore::new(MAX_WIDE_SEARCHES),
        }
    }

    pub(super) fn find_detour(&self, node: NodeIndex) -> Option<Detour> {
        let (detour, found) = *self.detours.lock().get(&node)?;
        (found.elapsed() < DETOUR_EXPIRY).then_some(detour)
    }

    /// A search that failed before `node` answered says nothing about its routes now.
    pub fn record_answer(&self, node: NodeIndex) {
        self.wide_searches.lock().remove(&node);
    }

    pub(super) fn remove_detour(&self, node: NodeIndex) {
        self.detours.lock().remove(&node);
    }

    /// The forwarder of the last detour to `node`, and then those of other nodes, which often share its network.
    fn list_proven_forwarders(&self, node: NodeIndex) -> Vec<NodeIndex> {
        let detours = self.detours.lock();
        let forwarders = detours.values().filter_map(|entry| entry.0.route.forwarder);
        let others = BTreeSet::from_iter(forwarders).into_iter();
        let own = detours.get(&node).and_then(|entry| entry.0.route.forwarder);
        let forwarders = own.into_iter().chain(others);
        forwarders.take(MAX_PROVEN_FORWARDERS).collect()
    }
}

/// The routes from `own_node` to `node` that a search starts with. The first is the usual one. Routes between peers
/// come before the others, since only they have measured clock offsets.
pub(super) fn list_first_routes(
    topology: &Topology,
    own_node: NodeIndex,
    coordinator: NodeIndex,
    node: NodeIndex,
) -> Vec<Route> {
    let forwarders = topology.list_forwarders(own_node, node).into_iter();
    let mut routes = Vec::from_iter(forwarders.map(|it| Route::new_forwarded(node, it)));
    let is_peer = topology.are_peers(own_node, node);
    let direct_index = if is_peer { 0 } else { routes.len() };
    routes.insert(direct_index, Route::new_direct(node));
    if coordinator != own_node {
        routes.push(Route::new_forwarded(node, coordinator));
    }
    routes
}

/// Starts a search that checks `first_routes`, or joins the running one for their node. It outlives its query, so that a
/// late answer serves the next one.
pub(super) fn search_route(checker: Arc<dyn RouteChecker>, first_routes: Vec<Route>) -> Search {
    let usual_route = first_routes[0];
    let node = usual_route.node;
    let mut searches = checker.get_routes().searches.lock();
    if let Some(search) = searches.get(&node) {
        return search.clone();
    }
    let (sender, receiver) = oneshot::channel();
    let search = receiver.map(|result| result.unwrap_or(SearchResult::Silent));
    let search = search.boxed().shared();
    searches.insert(node, search.clone());
    let own_checker = checker.clone();
    checker.spawn_search(Box::pin(async move {
        let checks = Checks {
            checker: &*own_checker,
            node,
            routes: Vec::new(),
            pending: BTreeSet::new(),
            results: FuturesUnordered::new(),
        };
        let result = timeout(ROUTE_SEARCH_TIMEOUT, checks.find_route(first_routes)).await;
        let result = result.unwrap_or(SearchResult::Silent);
        let routes = own_checker.get_routes();
        routes.searches.lock().remove(&node);
        if let SearchResult::Found(detour) = result {
            routes.record_answer(node);
            match detour.route == usual_route {
                true => routes.remove_detour(node),
                false => _ = routes.detours.lock().insert(node, (detour, Instant::now())),
            }
        }
        sender.send(result).ok();
    }));
    search
}

/// The checks of one search.
struct Checks<'a> {
    checker: &'a dyn RouteChecker,
    node: NodeIndex,
    /// In order of preference.
    routes: Vec<Route>,
    /// The indexes of the routes without a result.
    pending: BTreeSet<usize>,
    /// Each is a route's index, and its round trip if it works.
    results: FuturesUnordered<BoxFuture<'a, (usize, Option<Duration>)>>,
}

impl Checks<'_> {
    async fn find_route(mut self, first_routes: Vec<Route>) -> SearchResult {
        let routes = self.checker.get_routes();
        first_routes.into_iter().for_each(|it| self.start_check(it));
        self.check_forwarders(routes.list_proven_forwarders(self.node));
        let mut answer = run_until(self.receive_answer(), sleep(ROUTE_HEDGE_DELAY / 2))
            .await
            .flatten();
        let last_wide_search = routes.wide_searches.lock().get(&self.node).copied();
        if answer.is_none()
            && last_wide_search.is_none_or(|time| time.elapsed() >= WIDE_SEARCH_PERIOD)
        {
            answer = self.check_all_peers().await;
        }
        if answer.is_none() {
            answer = self.receive_answer().await;
        }
        let Some((mut index, mut round_trip)) = answer else {
            return SearchResult::Refused;
        };
        // After a pause of the node all routes answer at once, and the fastest is no better than the usual one.
        let find_preferred = async {
            while self.pending.first().is_some_and(|&first| first < index)
                && let Some(answer) = self.receive_answer().await
            {
                (index, round_trip) = answer.min((index, round_trip));
            }
        };
        run_until(find_preferred, sleep(ROUTE_PREFERENCE_DELAY)).await;
        SearchResult::Found(Detour {
            route: self.routes[index],
            round_trip: round_trip.min(MAX_ROUND_TRIP),
        })
    }

    /// Checks each peer as a forwarder, unless one that another search has found meanwhile works.
    async fn check_all_peers(&mut self) -> Option<(usize, Duration)> {
        let routes = self.checker.get_routes();
        let _permit = tokio::select! {
            biased;
            Some(answer) = self.receive_answer() => return Some(answer),
            permit = routes.wide_search_permits.acquire() => permit,
        };
        routes
            .wide_searches
            .lock()
            .insert(self.node, Instant::now());
        let proven_forwarders = routes.list_proven_forwarders(self.node);
        for forwarders in [proven_forwarders, self.checker.list_responsive_peers()] {
            if self.check_forwarders(forwarders)
                && let Some(Some(answer)) =
                    run_until(self.receive_answer(), sleep(ROUTE_HEDGE_DELAY)).await
            {
                return Some(answer);
            }
        }
        None
    }

    /// Returns whether any of `forwarders` is new.
    fn check_forwarders(&mut self, forwarders: Vec<NodeIndex>) -> bool {
        let route_count = self.routes.len();
        for forwarder in forwarders {
            self.start_check(Route::new_forwarded(self.node, forwarder));
        }
        self.routes.len() > route_count
    }

    fn start_check(&mut self, route: Route) {
        if route.forwarder == Some(route.node) || self.routes.contains(&route) {
            return;
        }
        let index = self.routes.len();
        self.routes.push(route);
        self.pending.insert(index);
        let started = Instant::now();
        let check = self.checker.check_route(route);
        let result = check.map(move |works| (index, works.then(|| started.elapsed())));
        self.results.push(result.boxed());
    }

    /// The index and round trip of the next route that works, or `None` once all have failed. Safe to cancel.
    async fn receive_answer(&mut self) -> Option<(usize, Duration)> {
        loop {
            let (index, round_trip) = self.results.next().await?;
            self.pending.remove(&index);
            if let Some(round_trip) = round_trip {
                return Some((index, round_trip));
            }
        }
    }
}
