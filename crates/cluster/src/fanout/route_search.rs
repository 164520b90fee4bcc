//! Finds a route to a node that its usual one does not reach.

use super::route_sweep::sweep_deferred_nodes;
use super::routes::{Admission, Detour, Forwarder, RouteChecker, SearchState};
use super::{Route, Topology};
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use insitu_protocol::NodeIndex;
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::{
    ERRATIC_HEDGE_DELAY, MAX_ROUND_TRIP, ROUTE_HEDGE_DELAY, ROUTE_PREFERENCE_DELAY,
    ROUTE_SEARCH_TIMEOUT,
};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

/// The peers that one search checks at once, while many nodes are silent.
const SAMPLED_PEER_COUNT: usize = 2;

#[derive(Clone, Copy)]
pub(super) enum SearchResult {
    Found(Detour),
    /// Every route has failed with an error.
    Refused,
    Silent,
}

pub(super) type Search = Shared<BoxFuture<'static, SearchResult>>;

/// How the usual route has failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SearchCause {
    Refusal,
    /// With its duration so far.
    Silence(Duration),
}

/// When a search checks all peers as forwarders, if its first routes have not answered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Widening {
    /// After half of [`ROUTE_HEDGE_DELAY`].
    Prompt,
    After(Duration),
    /// The sweep does that if they stay silent for [`ERRATIC_HEDGE_DELAY`].
    Deferred,
}

/// The routes that a search starts with, each list in order of preference.
pub(super) struct FirstRoutes {
    /// Those between peers, which have connections and measured clock offsets. The first is the usual one.
    grid_routes: Vec<Route>,
    /// Each needs a new connection.
    other_routes: Vec<Route>,
}

impl FirstRoutes {
    pub fn new(
        topology: &Topology,
        own_node: NodeIndex,
        coordinator: NodeIndex,
        node: NodeIndex,
    ) -> FirstRoutes {
        let forwarders = topology.list_forwarders(own_node, node).into_iter();
        let mut grid_routes = Vec::from_iter(forwarders.map(|it| Route::new_forwarded(node, it)));
        let mut other_routes = Vec::new();
        match topology.are_peers(own_node, node) || grid_routes.is_empty() {
            true => grid_routes.insert(0, Route::new_direct(node)),
            false => other_routes.push(Route::new_direct(node)),
        }
        if coordinator != own_node {
            other_routes.push(Route::new_forwarded(node, coordinator));
        }
        FirstRoutes {
            grid_routes,
            other_routes,
        }
    }

    /// Adds the route through `forwarder`, if only the direct one would be checked on existing connections.
    pub fn add_forwarder(&mut self, forwarder: Option<NodeIndex>) {
        if let ([usual_route], Some(forwarder)) = (&self.grid_routes[..], forwarder) {
            (self.grid_routes).push(Route::new_forwarded(usual_route.node, forwarder));
        }
    }
}

/// Starts a search that checks `first_routes`, or joins the running one for their node. It outlives its query, so that a
/// late answer serves the next one.
pub(super) fn search_route(
    checker: Arc<dyn RouteChecker>,
    first_routes: FirstRoutes,
    cause: SearchCause,
    widening: Widening,
) -> Search {
    let usual_route = first_routes.grid_routes[0];
    let node = usual_route.node;
    let has_mass_failure = checker.get_routes().has_mass_failure();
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
        let mut checks = Checks::new(&own_checker, node);
        checks.start_first_checks(&first_routes, has_mass_failure.then_some(cause));
        if widening != Widening::Prompt && own_checker.get_routes().admit_sample() {
            checks.check_sampled_peers();
        }
        let search = checks.find_route(&first_routes.other_routes, widening);
        let duration = match widening {
            Widening::Prompt | Widening::After(_) => ROUTE_SEARCH_TIMEOUT,
            Widening::Deferred => ERRATIC_HEDGE_DELAY,
        };
        let result = timeout(duration, search).await;
        let result = result.unwrap_or(SearchResult::Silent);
        let routes = own_checker.get_routes();
        routes.searches.lock().remove(&node);
        routes.set_search_state(node, SearchState::Silent);
        match result {
            SearchResult::Found(detour) => {
                routes.record_answer(node);
                match detour.route == usual_route {
                    true => routes.remove_detour(node),
                    false => routes.add_detour(detour),
                }
                if !first_routes.grid_routes.contains(&detour.route) {
                    routes.add_proven_forwarder(detour.route.forwarder);
                }
            }
            SearchResult::Refused => routes.record_refused_search(node),
            SearchResult::Silent if routes.is_wide_search_due(node) => {
                defer_node(&own_checker, node);
            }
            SearchResult::Silent => {}
        }
        sender.send(result).ok();
    }));
    search
}

/// Finds the first of `routes` that works, without a budget or a record. Dropping the result ends the checks.
pub(super) fn check_routes(checker: Arc<dyn RouteChecker>, routes: Vec<Route>) -> Search {
    let search = async move {
        let started = Instant::now();
        let check_route = |route| checker.check_route(route).map(move |works| (route, works));
        let mut results = FuturesUnordered::from_iter(routes.into_iter().map(check_route));
        while let Some((route, works)) = results.next().await {
            if works {
                let round_trip = started.elapsed();
                return SearchResult::Found(Detour { route, round_trip });
            }
        }
        SearchResult::Refused
    };
    search.boxed().shared()
}

fn defer_node(checker: &Arc<dyn RouteChecker>, node: NodeIndex) {
    if checker.get_routes().defer_node(node) {
        checker.spawn_search(sweep_deferred_nodes(checker.clone()).boxed());
    }
}

/// A route's index in [`Checks::routes`], and its round trip.
type Answer = (usize, Duration);

/// The checks of one search.
struct Checks<'a> {
    checker: &'a Arc<dyn RouteChecker>,
    node: NodeIndex,
    /// In order of preference.
    routes: Vec<Route>,
    /// The indexes of the routes without a result.
    pending: BTreeSet<usize>,
    /// The indexes of the routes from [`Checks::check_sampled_peers`].
    sampled: Range<usize>,
    has_answer: bool,
    /// Each is a route's index, and its round trip if it works.
    results: FuturesUnordered<BoxFuture<'a, (usize, Option<Duration>)>>,
}

impl<'a> Checks<'a> {
    fn new(checker: &'a Arc<dyn RouteChecker>, node: NodeIndex) -> Checks<'a> {
        Checks {
            checker,
            node,
            routes: Vec::new(),
            pending: BTreeSet::new(),
            sampled: 0..0,
            has_answer: false,
            results: FuturesUnordered::new(),
        }
    }

    /// `mass_cause` is set in a mass failure. A refused node is then checked on one further route, and a silent one, which
    /// may only be late, on existing connections. The others follow once they have worked for some node.
    fn start_first_checks(&mut self, first: &FirstRoutes, mass_cause: Option<SearchCause>) {
        let routes = self.checker.get_routes();
        let skipped_count = usize::from(mass_cause == Some(SearchCause::Refusal));
        for &route in &first.grid_routes[skipped_count..] {
            if mass_cause.is_none() || !route.forwarder.is_some_and(|it| routes.has_refused(it)) {
                self.start_check(route);
            }
        }
        if mass_cause.is_none() || self.routes.is_empty() {
            (first.other_routes.iter()).for_each(|&route| self.start_check(route));
        }
        self.check_proven_forwarders();
    }

    async fn find_route(mut self, other_routes: &[Route], widening: Widening) -> SearchResult {
        let delay = match widening {
            Widening::Prompt => ROUTE_HEDGE_DELAY / 2,
            Widening::After(delay) => delay,
            Widening::Deferred => Duration::MAX,
        };
        let mut answer = self.wait_for_answer(delay).await;
        if answer.is_none() && self.checker.get_routes().is_wide_search_due(self.node) {
            answer = self.check_all_peers(other_routes).await;
        }
        if answer.is_none() {
            answer = self.wait_for_answer(ROUTE_SEARCH_TIMEOUT).await;
        }
        let Some((mut index, mut round_trip)) = answer else {
            return match self.pending.is_empty() {
                true => SearchResult::Refused,
                false => SearchResult::Silent,
            };
        };
        if self.sampled.contains(&index) {
            (self.checker.get_routes()).add_proven_forwarder(self.routes[index].forwarder);
        }
        // After a pause of the node all routes answer at once, and the fastest is no better than the usual one.
        let preference_delay = round_trip.clamp(ROUTE_PREFERENCE_DELAY, ROUTE_HEDGE_DELAY);
        let find_preferred = async {
            while self.pending.first().is_some_and(|&first| first < index)
                && let Some(answer) = self.receive_answer().await
            {
                (index, round_trip) = answer.min((index, round_trip));
            }
        };
        run_until(find_preferred, sleep(preference_delay)).await;
        SearchResult::Found(Detour {
            route: self.routes[index],
            round_trip: round_trip.min(MAX_ROUND_TRIP),
        })
    }

    /// Checks `other_routes` and each peer as a forwarder, unless one that another search has proven meanwhile works.
    /// Beyond the budget, it leaves that to the sweep.
    async fn check_all_peers(&mut self, other_routes: &[Route]) -> Option<Answer> {
        let routes = self.checker.get_routes();
        let peers = self.checker.list_responsive_peers();
        let _wide_search = loop {
            let changed = routes.changed.notified();
            if self.check_proven_forwarders()
                && let Some(answer) = self.wait_for_answer(ROUTE_HEDGE_DELAY).await
            {
                return Some(answer);
            }
            match routes.admit_wide_search(self.node, peers.len()) {
                Admission::Started(wide_search) => break wide_search,
                Admission::Busy => tokio::select! {
                    biased;
                    Some(answer) = self.receive_answer() => return Some(answer),
                    () = changed => {}
                },
                Admission::BudgetExhausted => {
                    defer_node(self.checker, self.node);
                    return None;
                }
            }
        };
        let first_index = self.routes.len();
        (other_routes.iter()).for_each(|&route| self.start_check(route));
        self.check_forwarders(peers.into_iter().map(Some));
        let answer = self.wait_for_answer(ROUTE_HEDGE_DELAY).await?;
        // The waiting searches must see this before they are admitted or deferred.
        routes.record_answer(self.node);
        if answer.0 >= first_index {
            routes.add_proven_forwarder(self.routes[answer.0].forwarder);
        }
        Some(answer)
    }

    /// Many silent nodes often share one broken link, which nearly any peer avoids. Each search takes other peers.
    fn check_sampled_peers(&mut self) {
        let peers = self.checker.list_responsive_peers();
        let first_index = self.node as usize * SAMPLED_PEER_COUNT % peers.len().max(1);
        let sample = peers.into_iter().cycle().skip(first_index);
        self.sampled.start = self.routes.len();
        self.check_forwarders(sample.take(SAMPLED_PEER_COUNT).map(Some));
        self.sampled.end = self.routes.len();
    }

    /// Returns whether any of them is new.
    fn check_proven_forwarders(&mut self) -> bool {
        self.check_forwarders(self.checker.get_routes().list_proven_forwarders(self.node))
    }

    /// Returns whether any of `forwarders` is new.
    fn check_forwarders(&mut self, forwarders: impl IntoIterator<Item = Forwarder>) -> bool {
        let (node, route_count) = (self.node, self.routes.len());
        for forwarder in forwarders {
            self.start_check(Route { node, forwarder });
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
        self.report_state();
    }

    /// Like [`Checks::receive_answer`] for at most `duration`. It also checks the forwarders that are proven meanwhile.
    async fn wait_for_answer(&mut self, duration: Duration) -> Option<Answer> {
        let routes = self.checker.get_routes();
        let receive = async {
            loop {
                let changed = routes.changed.notified();
                self.check_proven_forwarders();
                if let Some(answer) = run_until(self.receive_answer(), changed).await {
                    return answer;
                }
            }
        };
        run_until(receive, sleep(duration)).await.flatten()
    }

    /// The next route that works, or `None` once all have failed. Safe to cancel.
    async fn receive_answer(&mut self) -> Option<Answer> {
        loop {
            let (index, round_trip) = self.results.next().await?;
            self.pending.remove(&index);
            self.has_answer |= round_trip.is_some();
            self.report_state();
            if let Some(round_trip) = round_trip {
                return Some((index, round_trip));
            }
        }
    }

    /// Compares the failed routes with the silent ones. In a tie the direct route decides, which has no forwarder to fail.
    fn report_state(&self) {
        let is_direct = |&index: &usize| self.routes[index].forwarder.is_none();
        let silent_weight =
            2 * self.pending.len() + usize::from(self.pending.iter().any(is_direct));
        let failed_weight = 2 * (self.routes.len() - self.pending.len());
        let state = match failed_weight >= silent_weight {
            _ if self.has_answer => SearchState::Answered,
            true => SearchState::MostlyRefused,
            false => SearchState::Silent,
        };
        (self.checker.get_routes()).set_search_state(self.node, state);
    }
}
