//! Lets nodes compare their changed files with their indexes beside the rounds, instead of before the count.
//!
//! Such a node replies to a fetch only once its check has passed, so that reply *confirms* it. Nothing of a pass reaches the
//! user while it has counted a node that is not confirmed. The pass is then *void*, and is repeated without that node,
//! from the kept replies. If a check fails, the client starts the query again. See journal/design/deferred-check.md.

use super::cut::CutRule;
use super::pass::Pass;
use super::plan::Stage;
use crate::leaf::TraceSet;
use crate::operators::fetch_traces::FetchTraces;
use insitu_model::coverage::GapReason;
use insitu_protocol::{NodeIndex, ToClient};
use insitu_query::Micros;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Checks {
    /// By node, for those that have deferred their check, with the time of the snapshot.
    states: BTreeMap<NodeIndex, (CheckState, Micros)>,
    /// Those whose tuples or links the join of the current pass may have used.
    joined_nodes: Vec<NodeIndex>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CheckState {
    Running,
    /// It has made a pass void, so later passes count it only once it is confirmed.
    Overdue,
    Confirmed,
}

impl Checks {
    /// A node that has restarted has another `snapshot_time`, and another check.
    pub fn add_deferred(&mut self, node: NodeIndex, snapshot_time: Micros) {
        if (self.states.get(&node)).is_none_or(|entry| entry.1 != snapshot_time) {
            self.states
                .insert(node, (CheckState::Running, snapshot_time));
        }
    }

    /// `nodes` have replied to a fetch.
    pub fn confirm_nodes(&mut self, nodes: &[NodeIndex]) {
        self.set_state(nodes, CheckState::Confirmed);
    }

    fn set_state(&mut self, nodes: &[NodeIndex], state: CheckState) {
        for &node in nodes {
            self.states.entry(node).and_modify(|entry| entry.0 = state);
        }
    }

    fn has_state(&self, node: NodeIndex, state: CheckState) -> bool {
        self.states[&node].0 == state
    }

    fn list_unconfirmed_joined_nodes(&self) -> Vec<NodeIndex> {
        let nodes = self.joined_nodes.iter().copied();
        Vec::from_iter(nodes.filter(|&node| !self.has_state(node, CheckState::Confirmed)))
    }
}

impl Pass<'_> {
    /// Whether the query fetches from all nodes in any case, and its client can start it again.
    pub fn may_defer_checks(&self) -> bool {
        let (plan, query) = (self.context.plan, &self.session.query);
        plan.stage == Stage::MatchTraces { aggregate: None }
            && plan.has_revisions
            && !plan.has_long_window
            && self.request.options.limit != Some(0)
            && query.sharing.may_restart
            && query.resume.is_none()
    }

    /// Call it right after the count. Takes the nodes out of the pass that are overdue and stay unconfirmed. With
    /// `is_costly`, the join is too long to risk its repetition, so that holds for all nodes.
    pub async fn confirm_before_join(&mut self, is_costly: bool) {
        let mut nodes = self.list_unconfirmed_nodes();
        let is_overdue = |node: &NodeIndex| self.calls.checks.has_state(*node, CheckState::Overdue);
        nodes.retain(|node| is_costly || is_overdue(node));
        let is_late = |node: &mut NodeIndex| {
            self.rule != CutRule::Complete && is_overdue(node) && self.calls.nodes.is_pending(*node)
        };
        for node in Vec::from_iter(nodes.extract_if(.., is_late)) {
            self.remove_node(node);
        }
        self.request_confirmations(nodes).await;
        self.calls.checks.joined_nodes = self.list_unconfirmed_nodes();
    }

    /// Returns false if the pass is void.
    pub async fn confirm_checks(&mut self) -> bool {
        if !self.is_void {
            self.request_confirmations(self.calls.checks.list_unconfirmed_joined_nodes())
                .await;
            let overdue_nodes = self.calls.checks.list_unconfirmed_joined_nodes();
            self.calls
                .checks
                .set_state(&overdue_nodes, CheckState::Overdue);
            self.is_void = !overdue_nodes.is_empty();
        }
        !self.is_void
    }

    /// Only those that the count stands for.
    fn list_unconfirmed_nodes(&self) -> Vec<NodeIndex> {
        let checks = &self.calls.checks;
        let is_unconfirmed = |&node: &NodeIndex| {
            !checks.has_state(node, CheckState::Confirmed) && self.manifest.is_counted(node)
        };
        checks
            .states
            .keys()
            .copied()
            .filter(is_unconfirmed)
            .collect()
    }

    /// Sends a fetch of no traces to those of `nodes` that are still in the pass.
    async fn request_confirmations(&mut self, nodes: Vec<NodeIndex>) {
        if nodes.iter().any(|&node| self.manifest.is_live(node)) {
            let operator = FetchTraces {
                traces: TraceSet::new([], self.request.window.since),
                max_bytes: 0,
                max_branch_bytes: 0,
            };
            self.gather(
                operator,
                nodes.into_iter().map(|node| (node, Default::default())),
            )
            .await;
        }
        let has_failed =
            |&node: &NodeIndex| self.calls.nodes.get_loss(node) == Some(GapReason::Damaged);
        if self.calls.checks.states.keys().any(has_failed) && !self.context.is_due() {
            let owners = self.session.query.sharing.owners.clone();
            self.context.send(ToClient::FileOwners(owners)).await;
            // The client closes its channel, which drops this future.
            self.context.wait_until_overdue().await;
        }
    }
}
