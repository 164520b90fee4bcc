//! Which passes become revisions, and when a pass starts again for a node that it has left out.
//!
//! A *repeatable* pass has kept all its replies, so the next one calls only the nodes that it lacks. Such passes run
//! whenever a late node has answered, since they send that node its next request. But the client stitches all timelines
//! of each revision, so a pass that shows nothing new is *withheld*.

use super::cut::{CutRule, MAX_IMMEDIATE_REVISIONS, get_revision_time, has_few_working_nodes};
use super::health::Health;
use super::pass::Pass;
use insitu_model::record::Count;
use insitu_protocol::NodeIndex;
use std::time::Duration;

/// Each restart repeats the coordinator's work on the kept replies.
const MAX_RESTARTS_PER_QUERY: u32 = 16;

/// What the client has.
#[derive(Default)]
pub(super) struct SentRevision {
    /// 0 before the first one.
    pub number: u32,
    /// The revisions so far that had a range of most nodes.
    pub substantial_count: u32,
    /// The query's age at its end.
    pub time: Duration,
    /// It had no range of most nodes.
    pub was_mostly_empty: bool,
    count: Count,
    missing_nodes: Vec<NodeIndex>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Publication {
    Sent,
    /// It has more than the client, which gets that at [`get_revision_time`] at the latest.
    Postponed,
    /// It has no further node, and the same count.
    Withheld,
}

impl Pass<'_> {
    /// Whether the client gets the records of this pass. Call it before each one.
    pub async fn may_emit(&mut self) -> bool {
        self.yield_to_urgent_queries().await;
        self.confirm_checks().await && self.decide_publication() == Publication::Sent
    }

    /// The first call decides for the whole pass.
    pub fn decide_publication(&mut self) -> Publication {
        let publication = (self.publication).unwrap_or_else(|| self.choose_publication());
        *self.publication.insert(publication)
    }

    fn choose_publication(&self) -> Publication {
        let (sent, nodes) = (&self.calls.sent_revision, &self.calls.nodes);
        let pending_nodes = self.manifest.list_pending_nodes();
        if sent.number == 0 || pending_nodes.is_empty() || !self.is_repeatable() {
            return Publication::Sent;
        }
        let has_new_node = (sent.missing_nodes.iter()).any(|&node| self.manifest.is_live(node));
        let lacks_healthy_node =
            (pending_nodes.iter()).any(|&node| nodes.get_health(node) == Health::Healthy);
        let is_prompt = sent.substantial_count < MAX_IMMEDIATE_REVISIONS || !lacks_healthy_node;
        if !has_new_node && self.summary.count == sent.count {
            Publication::Withheld
        } else if (has_new_node && is_prompt)
            || self.context.started.elapsed() >= get_revision_time(sent.time)
        {
            Publication::Sent
        } else {
            Publication::Postponed
        }
    }

    /// Call it for a pass that the client gets.
    pub fn record_revision(&mut self) {
        let was_mostly_empty = self.manifest.is_mostly_empty();
        let sent = &self.calls.sent_revision;
        let losses = self.manifest.list_losses().into_iter();
        self.calls.sent_revision = SentRevision {
            number: sent.number + 1,
            substantial_count: sent.substantial_count + u32::from(!was_mostly_empty),
            time: self.context.started.elapsed(),
            was_mostly_empty,
            count: self.summary.count,
            missing_nodes: losses.map(|loss| loss.node).collect(),
        };
    }

    /// Whether another pass would get all replies of this one from memory.
    pub fn is_repeatable(&self) -> bool {
        self.rule != CutRule::Complete
            && !self.calls.has_unkept_replies
            && !self.manifest.is_narrowed()
            && !self.manifest.has_unfinished_node()
    }

    /// Whether a fetch round should start the pass again, since a node that was never slow has answered after its cut. The
    /// round's calls stay open, and that node gets its requests now instead of after them.
    pub fn should_restart(&self) -> bool {
        let nodes = &self.calls.nodes;
        let cut_nodes = (self.cut_nodes.iter().copied()).filter(|&node| nodes.is_undoubted(node));
        let is_finished = |node| nodes.has_progressed(node) && !nodes.is_pending(node);
        let working_count = (cut_nodes.clone()).filter(|&node| nodes.is_pending(node));
        self.publication.is_none()
            && self.calls.restart_count < MAX_RESTARTS_PER_QUERY
            && cut_nodes.clone().any(is_finished)
            && has_few_working_nodes(working_count.count(), self.context.plan.scopes.len())
            && self.is_repeatable()
            && !self.context.is_due()
    }

    /// Never returns, since the executor drops the pass.
    pub async fn restart(&mut self) {
        self.calls.restart_count += 1;
        self.context.restart.notify_one();
        std::future::pending().await
    }
}
