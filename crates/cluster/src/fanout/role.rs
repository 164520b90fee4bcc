//! The branch of a role that other nodes can take: a relay's or an owner's.

use super::link::call_route;
use super::{Route, Tree, Updates};
use crate::liveness::Contact;
use crate::shared_arguments::share_arguments;
use futures::{StreamExt, stream};
use insitu_model::coverage::GapReason;
use insitu_protocol::race::Race;
use insitu_protocol::timeouts::{MAX_POLL_PERIOD, OWNER_HEDGE_DELAY, RELAY_HEDGE_DELAY};
use insitu_protocol::watch::Signal;
use insitu_protocol::{Call, Liveness, NodeIndex, Update};
use std::sync::Arc;
use std::time::Duration;

/// The other nodes that are given a role, before this node takes it.
const MAX_REMOTE_ATTEMPTS: u32 = 3;
/// This many refused routes do not count as attempts. They cost no wait, unlike the connections to a whole group.
const MAX_UNCOUNTED_REFUSALS: u32 = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// Calls the targets, which are its peers.
    Relay,
    /// Is itself the only target.
    Owner,
}

/// The first attempt to deliver an update continues alone, and a later hedge asks only for the outstanding targets. So
/// no target is accounted for twice.
struct HedgedRole {
    tree: Arc<Tree>,
    contact: Arc<Contact>,
    role: Role,
    candidates: std::vec::IntoIter<NodeIndex>,
    /// With the outstanding targets.
    call: Call,
    /// The key is `None` where this node has taken the role.
    race: Race<Option<Route>, Result<Update, GapReason>>,
    remote_attempt_count: u32,
    refusal_count: u32,
    /// The attempt that delivered the last update.
    leader: Option<Option<Route>>,
}

/// Gives `role` to one of `candidates` after another, while all that have it are silent.
pub(super) fn call_role(
    tree: &Arc<Tree>,
    role: Role,
    candidates: Vec<NodeIndex>,
    call: Call,
    contact: &Arc<Contact>,
) -> Updates {
    let hedged = HedgedRole {
        tree: tree.clone(),
        contact: contact.clone(),
        role,
        candidates: candidates.into_iter(),
        call,
        race: Race::default(),
        remote_attempt_count: 0,
        refusal_count: 0,
        leader: None,
    };
    stream::unfold(hedged, async |mut hedged| {
        Some((hedged.receive_update().await?, hedged))
    })
    .boxed()
}

impl HedgedRole {
    async fn receive_update(&mut self) -> Option<Update> {
        while !self.call.targets.is_empty() {
            if self.race.is_hedge_due() {
                self.start_attempt();
            }
            match self.race.receive_signal().await {
                (_, Some(Signal::Silence(_))) => {}
                (index, Some(Signal::Heartbeat)) => {
                    self.race.end_later_attempts(index);
                    for route in self.race.end_unanswered_attempts().into_iter().flatten() {
                        self.tree.add_ineligible_node(route.node);
                    }
                }
                (index, Some(Signal::Message(Ok(update)))) => {
                    return Some(self.accept_update(index, update));
                }
                (index, signal @ (Some(Signal::Message(Err(_))) | None)) => {
                    let route = self.race.attempts.remove(index).key?;
                    self.tree.add_ineligible_node(route.node);
                    if matches!(signal, Some(Signal::Message(Err(GapReason::Unreachable))))
                        && self.role == Role::Relay
                        && self.refusal_count < MAX_UNCOUNTED_REFUSALS
                    {
                        self.refusal_count += 1;
                        self.remote_attempt_count -= 1;
                    }
                }
            }
        }
        None
    }

    fn start_attempt(&mut self) {
        let tree = &self.tree;
        let peers = tree.host.get_peers();
        if let Some(silent) = self.race.attempts.last() {
            tree.host.count_hedge();
            let direct_route = silent.key.filter(|route| route.forwarder.is_none());
            if let Some(route) = direct_route.filter(|_| self.contact.is_confirmed()) {
                peers.add_silence(route.node, silent.hedge_delay);
            }
        }
        let route = match self.remote_attempt_count < MAX_REMOTE_ATTEMPTS {
            true => self.candidates.find_map(|node| tree.find_route(node)),
            false => None,
        };
        let mut call = self.call.clone();
        let Some(route) = route else {
            let updates = tree.call_directly(call, &self.contact);
            let signals = updates.map(|update| Signal::Message(Ok(update)));
            return self
                .race
                .start_attempt(None, Duration::MAX, signals.boxed());
        };
        let hedge_delay = match self.role {
            // Each further silent relay makes it more likely that this node or the network is slow.
            Role::Relay => RELAY_HEDGE_DELAY * (1 << self.remote_attempt_count),
            Role::Owner => {
                call.targets[0].node = route.node;
                OWNER_HEDGE_DELAY
            }
        };
        self.remote_attempt_count += 1;
        share_arguments(&mut call.targets, call.task.feature_level);
        let round_trip = tree.estimate_round_trip(route.node) * call.count_round_trips();
        let signals = call_route(tree, route, call, MAX_POLL_PERIOD, Arc::default());
        self.race
            .start_attempt(Some(route), hedge_delay + round_trip, signals);
    }

    fn accept_update(&mut self, index: usize, mut update: Update) -> Update {
        for route in self.race.end_other_attempts(index).into_iter().flatten() {
            if index > 0 {
                self.tree.add_ineligible_node(route.node);
            }
        }
        let key = self.race.attempts[0].key;
        let targets = &mut self.call.targets;
        if self.leader.replace(key).is_some_and(|leader| leader != key) && self.role == Role::Relay
        {
            // The new relay reports only its own changes of liveness.
            let resets = targets
                .iter()
                .map(|target| (target.node, Liveness::Responsive));
            update.liveness.splice(..0, resets);
        }
        let mut finished = Vec::from_iter(update.list_finished_nodes());
        finished.sort_unstable();
        targets.retain(|target| match self.role {
            Role::Relay => finished.binary_search(&target.node).is_err(),
            Role::Owner => finished.is_empty(),
        });
        update
    }
}
