//! The branch of one node, whose logs no other node has.
//!
//! A relay returns a node that it does not reach to its caller. Only the root of a tree searches for another route, and
//! only the root finds a node's network stalled. The exception is an erratic node, whose call a relay keeps while the
//! routes through a peer and through the coordinator are silent too.

use super::link::{Signals, call_route};
use super::route_search::{Search, SearchCause, SearchResult};
use super::routes::{Detour, SearchState};
use super::{Route, Tree, Updates};
use crate::liveness::{Contact, Detector, Observation};
use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use insitu_model::coverage::GapReason;
use insitu_protocol::runtime::{to_duration, to_micros};
use insitu_protocol::timeouts::{
    ERRATIC_HEDGE_DELAY, MAX_HEDGE_DELAY, MAX_LEAF_POLL_PERIOD, REFUSAL_TIMEOUT, ROUTE_HEDGE_DELAY,
};
use insitu_protocol::watch::{Pacing, Signal, watch};
use insitu_protocol::{Call, Liveness, NodeIndex, RouteFailure, Update};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

/// A call that has failed on this many routes that passed their checks is not repeated.
const MAX_DETOUR_COUNT: u32 = 3;
/// The share of the stall timeout after which other routes to an erratic node are checked, beside its call.
const ERRATIC_CHECK_SHARE: f64 = 0.7;

struct Leaf {
    tree: Arc<Tree>,
    contact: Arc<Contact>,
    call: Call,
    node: NodeIndex,
    /// `None` while no route carries the call. The signals are then only silences.
    route: Option<Route>,
    signals: Signals,
    round_trip: Duration,
    detector: Detector,
    /// See [`Pacing::is_stalled`].
    is_stalled: Arc<AtomicBool>,
    disk_liveness: Liveness,
    /// `None` until the first report, if a relay has reported on the node before.
    reported_liveness: Option<Liveness>,
    started: Instant,
    /// The time from the start to the last sign of life.
    active_time: Duration,
    /// The part of the current silence that passed on an earlier route.
    earlier_silence: Duration,
    has_refusal: bool,
    search: Option<Search>,
    /// The least silence at which the next search starts.
    next_search_silence: Duration,
    detour_count: u32,
    is_finished: bool,
}

/// Calls the only target of `call`, and reports the worse of its network's liveness and its own report on its disk.
/// `failure` is that of a relay that has returned the target.
pub(super) fn call_leaf(
    tree: &Arc<Tree>,
    call: Call,
    contact: &Arc<Contact>,
    failure: Option<RouteFailure>,
) -> Updates {
    let node = call.targets[0].node;
    let has_refusal = matches!(failure, Some(RouteFailure::Refused));
    if has_refusal && tree.host.get_routes().is_known_unreachable(node) {
        return stream::iter([Update::from_lost([node], GapReason::Unreachable)]).boxed();
    }
    let round_trip = tree.estimate_round_trip(node);
    let is_stalled = Arc::default();
    let mut leaf = Leaf {
        tree: tree.clone(),
        contact: contact.clone(),
        call,
        node,
        route: None,
        signals: create_silence(&is_stalled),
        is_stalled,
        round_trip,
        detector: Detector::new(tree.host.get_stall_timeout(), round_trip),
        disk_liveness: Liveness::Responsive,
        reported_liveness: failure.is_none().then_some(Liveness::Responsive),
        started: Instant::now(),
        active_time: Duration::ZERO,
        earlier_silence: Duration::ZERO,
        has_refusal,
        search: None,
        next_search_silence: Duration::ZERO,
        detour_count: 0,
        is_finished: false,
    };
    let is_link_down =
        tree.host.get_peers().get_silence(node) >= leaf.get_hedge_delay() && !leaf.is_kept();
    match (failure, tree.find_detour(node)) {
        (_, Some(detour)) => leaf.use_route(detour),
        (Some(failure), None) => {
            if let RouteFailure::Silent(silence) = failure {
                leaf.earlier_silence = to_duration(silence);
            }
            leaf.start_search();
        }
        (None, None) if is_link_down && !tree.is_root() => {
            let update = Update::from_returned(node, RouteFailure::Silent(0));
            return stream::iter([update]).boxed();
        }
        (None, None) => {
            let route = Route::new_direct(node);
            leaf.use_route(Detour { route, round_trip });
            if is_link_down
                || tree.host.get_peers().is_stalled(node) && tree.is_root() && !leaf.is_kept()
            {
                leaf.start_search();
            }
        }
    }
    let first_update = leaf.report_repeated_refusal();
    let updates = stream::unfold(leaf, async |mut leaf| {
        Some((leaf.receive_update().await?, leaf))
    });
    stream::iter(first_update).chain(updates).boxed()
}

fn create_silence(is_stalled: &Arc<AtomicBool>) -> Signals {
    watch(
        stream::pending().boxed(),
        Arc::default(),
        MAX_LEAF_POLL_PERIOD,
        Pacing {
            take_lease: None,
            is_stalled: is_stalled.clone(),
        },
    )
}

impl Leaf {
    async fn receive_update(&mut self) -> Option<Update> {
        while !self.is_finished {
            let update = tokio::select! {
                biased;
                signal = self.signals.next() => self.accept_signal(signal?),
                Some(result) = OptionFuture::from(self.search.as_mut()) => self.accept_search_result(result),
            };
            if let Some(update) = update {
                self.is_finished = update.list_finished_nodes().next().is_some();
                return Some(update);
            }
        }
        None
    }

    fn accept_signal(&mut self, signal: Signal<Result<Update, GapReason>>) -> Option<Update> {
        match signal {
            Signal::Message(Err(GapReason::Unreachable)) => self.accept_refusal(),
            Signal::Message(Err(GapReason::Stalled)) => self.accept_connection_timeout(),
            Signal::Message(Err(reason)) => Some(Update::from_lost([self.node], reason)),
            Signal::Message(Ok(mut update)) => {
                if let Some((_, liveness)) = std::mem::take(&mut update.liveness).pop() {
                    self.disk_liveness = liveness;
                }
                let change = self.accept_sign_of_life();
                update.liveness.extend(change.map(|it| (self.node, it)));
                Some(update)
            }
            Signal::Heartbeat => Some(Update::from_liveness(
                self.node,
                self.accept_sign_of_life()?,
            )),
            Signal::Silence(silence) => self.accept_silence(self.earlier_silence + silence),
        }
    }

    fn accept_sign_of_life(&mut self) -> Option<Liveness> {
        self.search = None;
        self.active_time = self.started.elapsed();
        self.earlier_silence = Duration::ZERO;
        self.next_search_silence = Duration::ZERO;
        self.update_liveness(Observation::default())
    }

    fn accept_silence(&mut self, silence: Duration) -> Option<Update> {
        let tree = self.tree.clone();
        let peers = tree.host.get_peers();
        let is_confirmed = self.contact.is_confirmed();
        // Most late nodes answer within this, and a search for each would cost more than the query.
        let late_delay = (tree.host.get_stall_timeout() / 2).min(MAX_HEDGE_DELAY);
        if silence >= self.get_hedge_delay()
            && (silence >= late_delay + self.round_trip || !tree.has_many_late_nodes())
        {
            let is_direct = self.route == Some(Route::new_direct(self.node));
            if is_confirmed && is_direct {
                peers.add_silence(self.node, silence);
            }
            let is_kept = is_direct && silence < ERRATIC_HEDGE_DELAY && self.is_kept();
            if !is_kept && !tree.is_root() {
                let failure = RouteFailure::Silent(to_micros(silence));
                return Some(Update::from_returned(self.node, failure));
            }
            let is_due =
                !is_kept || silence >= tree.host.get_stall_timeout().mul_f64(ERRATIC_CHECK_SHARE);
            if is_due && self.search.is_none() && silence >= self.next_search_silence {
                self.next_search_silence = silence + self.get_hedge_delay();
                match tree.is_root() {
                    true => self.start_search(),
                    false => self.search = Some(tree.check_other_routes(self.node)),
                }
            }
        }
        // A killed agent refuses every route, except those whose forwarder is itself silent. One error may be a reset, or
        // a forwarder's timeout.
        let refusal_timeout = REFUSAL_TIMEOUT + 3 * self.round_trip;
        let routes = tree.host.get_routes();
        if self.has_refusal
            && self.route.is_none()
            && silence >= refusal_timeout
            && routes.get_search_state(self.node) == SearchState::MostlyRefused
        {
            routes.record_refusal(self.node);
            return Some(Update::from_lost([self.node], GapReason::Unreachable));
        }
        let stall_timeout = tree.host.get_stall_timeout();
        if silence >= stall_timeout && self.is_verdict_postponed(silence - stall_timeout) {
            return None;
        }
        let liveness = self.update_liveness(Observation {
            silence,
            known_silence: match (tree.is_root() || self.is_kept())
                && peers.has_exceeded_timeout(self.node, stall_timeout)
            {
                true => Duration::MAX,
                false => Duration::ZERO,
            },
            is_confirmed,
        })?;
        match self.detector.get_liveness() {
            Liveness::Responsive => {}
            Liveness::Silent => {
                tree.add_late_node(self.node);
                peers.check_round_trip(self.node);
            }
            Liveness::Stalled => peers.add_stalled_node(self.node, stall_timeout),
        }
        Some(Update::from_liveness(self.node, liveness))
    }

    /// Whether the search is about to find a route, although the silence exceeds the stall timeout by `excess`.
    fn is_verdict_postponed(&self, excess: Duration) -> bool {
        let routes = self.tree.host.get_routes();
        self.detector.get_liveness() != Liveness::Stalled
            && self.search.is_some()
            && self.tree.has_costly_searches()
            && (routes.get_search_state(self.node) == SearchState::Answered
                || (excess < self.round_trip + ROUTE_HEDGE_DELAY
                    && routes.has_new_checks(self.node)))
    }

    /// The route has failed with an error, which may be a firewall's or a forwarder's.
    fn accept_refusal(&mut self) -> Option<Update> {
        if !self.tree.is_root() {
            return Some(Update::from_returned(self.node, RouteFailure::Refused));
        }
        let routes = self.tree.host.get_routes();
        if self.detour_count >= MAX_DETOUR_COUNT || routes.is_known_unreachable(self.node) {
            return Some(Update::from_lost([self.node], GapReason::Unreachable));
        }
        self.has_refusal = true;
        self.abandon_route();
        self.report_repeated_refusal()
    }

    /// An agent that has refused before is probably down, so only the final pass waits for the search.
    fn report_repeated_refusal(&self) -> Option<Update> {
        let is_repeated = self.has_refusal && self.tree.host.get_routes().has_refused(self.node);
        is_repeated.then(|| Update::from_slow(self.node))
    }

    /// The route's packets are lost. That is a silence, so the node has the rest of its stall timeout on a new connection.
    fn accept_connection_timeout(&mut self) -> Option<Update> {
        if !self.tree.is_root() {
            let failure = RouteFailure::Silent(to_micros(self.detector.get_silence()));
            return Some(Update::from_returned(self.node, failure));
        }
        // A timeout takes seconds, so the call may be repeated after each.
        self.detour_count = self.detour_count.saturating_sub(1);
        self.abandon_route();
        None
    }

    fn abandon_route(&mut self) {
        self.tree.host.get_routes().remove_detour(self.node);
        self.route = None;
        self.signals = create_silence(&self.is_stalled);
        self.earlier_silence = self.detector.get_silence();
        self.start_search();
    }

    fn accept_search_result(&mut self, result: SearchResult) -> Option<Update> {
        self.search = None;
        match result {
            // Either the link is broken, or this relay cannot tell.
            _ if !self.tree.is_root() => self.accept_connection_timeout(),
            SearchResult::Refused if self.route.is_none() => {
                Some(Update::from_lost([self.node], GapReason::Unreachable))
            }
            SearchResult::Found(detour)
                if self.route != Some(detour.route) && self.detour_count < MAX_DETOUR_COUNT =>
            {
                self.detour_count += 1;
                self.use_route(detour);
                let liveness = self.accept_sign_of_life()?;
                Some(Update::from_liveness(self.node, liveness))
            }
            _ => None,
        }
    }

    fn start_search(&mut self) {
        let cause = match self.has_refusal {
            true => SearchCause::Refusal,
            false => SearchCause::Silence(self.detector.get_silence().max(self.earlier_silence)),
        };
        self.search = Some(self.tree.search_route(self.node, cause));
    }

    fn use_route(&mut self, Detour { route, round_trip }: Detour) {
        self.route = Some(route);
        self.signals = call_route(
            &self.tree,
            route,
            self.call.clone(),
            MAX_LEAF_POLL_PERIOD,
            self.is_stalled.clone(),
        );
        self.is_stalled.store(false, Relaxed);
        self.round_trip = round_trip * self.call.count_round_trips();
        self.detector = Detector::new(self.tree.host.get_stall_timeout(), self.round_trip);
        self.disk_liveness = Liveness::Responsive;
    }

    /// Whether the node's silence is no reason to leave the direct route yet.
    fn is_kept(&self) -> bool {
        self.tree.is_erratic(self.node)
            && self.tree.host.get_peers().get_silence(self.node) < ERRATIC_HEDGE_DELAY
    }

    /// The silence after which other routes are tried. It grows with the work that another route may have to repeat, up
    /// to the third of the stall timeout that a root accepts of its relay's silence.
    fn get_hedge_delay(&self) -> Duration {
        let stall_timeout = self.tree.host.get_stall_timeout();
        let delay = (self.active_time / 4).min(stall_timeout / 3);
        (delay.clamp(ROUTE_HEDGE_DELAY, MAX_HEDGE_DELAY)).min(stall_timeout / 2) + self.round_trip
    }

    /// Returns the node's liveness if it differs from the reported one.
    fn update_liveness(&mut self, observation: Observation) -> Option<Liveness> {
        if let Some(liveness) = self.detector.observe(observation) {
            self.is_stalled
                .store(liveness == Liveness::Stalled, Relaxed);
        }
        let liveness = self.detector.get_liveness().max(self.disk_liveness);
        (self.reported_liveness.replace(liveness) != Some(liveness)).then_some(liveness)
    }
}
