//! An owner pulls its partition through a tree of its own.
//!
//! The tree's relays are the owner's layer, so different owners load different relays. That is the two-hop shuffle.
//! A few senders with many bytes each are called directly.

use super::{NodeCall, Operator, Reply, ReplyMerger, encode_task};
use crate::fanout::{Merger, Tree};
use futures::StreamExt;

use insitu_model::coverage::GapReason;
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::ROUND_TIMEOUT;
use insitu_protocol::{Call, CallMode, LeafReport, Liveness, NodeIndex, Target, Usage, tag_struct};
use std::collections::BTreeSet;
use tokio::time::{Instant, sleep_until};

/// Like any query's small buffers, these need no reservation.
const MIN_PLANNED_BYTES: u64 = 256 << 10;
/// An owner calls up to this many senders itself, if it plans [`MIN_DIRECT_BYTES`] for each.
const MAX_DIRECT_SENDERS: u64 = 64;
/// A relay takes longer to forward this much than a new connection takes.
const MIN_DIRECT_BYTES: u64 = 128 << 10;
/// If more than one sender in this many is slow, a join without them shows too little.
const SENDERS_PER_SKIPPED_SENDER: usize = 4;

#[derive(Clone)]
pub(crate) struct Senders {
    /// Their arguments are those of the operator that the owner pulls with.
    pub targets: Vec<Target>,
    /// The nodes that must not become relays.
    pub ineligible_nodes: Vec<NodeIndex>,
    /// A later pass can follow, so the owner need not wait for a few slow senders.
    pub may_skip_slow_nodes: bool,
    /// The owner goes on without a sender that it loses, although other partitions may have that one's tuples.
    pub may_skip_lost_nodes: bool,
}
tag_struct!(Senders {
    1: targets,
    2: ineligible_nodes,
    3: may_skip_slow_nodes,
    4: may_skip_lost_nodes
});

impl Senders {
    /// The same for the targets that `convert` returns.
    pub fn select_targets(&self, convert: impl FnMut(&Target) -> Option<Target>) -> Senders {
        Senders {
            targets: self.targets.iter().filter_map(convert).collect(),
            ineligible_nodes: self.ineligible_nodes.clone(),
            may_skip_slow_nodes: self.may_skip_slow_nodes,
            may_skip_lost_nodes: self.may_skip_lost_nodes,
        }
    }
}

/// The output of an operator that runs on an owner.
#[derive(Default)]
pub(crate) struct OwnerOutput<T> {
    /// `None` if a sender is lost. The coordinator then starts again without it, since all partitions must stand for
    /// the same nodes. See [`Senders::may_skip_lost_nodes`].
    pub result: Option<T>,
    /// `Unreachable` says only that this owner does not reach the sender, `Stalled` that its disk hangs, and `Pending` that
    /// it is slow.
    pub lost: Vec<(NodeIndex, GapReason)>,
    pub reports: Vec<(NodeIndex, LeafReport)>,
    pub usage: Usage,
    /// The ID of a tuple has too many parents, and is not linked to them.
    pub has_constant: bool,
}
tag_struct!(impl[T: Value] OwnerOutput<T> { 1: result, 2: lost, 3: reports, 4: usage, 5: has_constant });

impl<T> OwnerOutput<T> {
    /// Adds what a further pull has reported.
    pub fn add_pull(&mut self, other: OwnerOutput<T>) {
        self.lost.extend(other.lost);
        self.reports.extend(other.reports);
        self.usage.add(other.usage);
        self.usage.sum_received_bytes();
    }
}

impl NodeCall {
    /// Has `senders` run `operator`. Returns at the first one that is lost or stalled, unless it may skip those. The caller sets `result`, and has
    /// reserved `planned_bytes` for the frames.
    pub async fn pull<O: Operator, T: Default>(
        &self,
        operator: O,
        senders: Senders,
        planned_bytes: u64,
    ) -> (Reply<O::Output>, OwnerOutput<T>) {
        const { assert!(O::IS_PULLED) };
        let session = &self.session;
        let sender_count = senders.targets.len() as u64;
        let prefers_direct = sender_count <= MAX_DIRECT_SENDERS
            && planned_bytes >= sender_count * MIN_DIRECT_BYTES
            && session.get_topology().get_region_count() == 1;
        let forced = session.get_request().options.plan.direct_shuffle;
        let is_direct = forced.or(prefers_direct.then_some(true));
        let tree = Tree::new_root(session.clone(), is_direct);
        // One trace is in one partition, which can therefore be much larger than planned.
        tree.limit_frame_bytes(planned_bytes.max(MIN_PLANNED_BYTES));
        for node in senders.ineligible_nodes {
            tree.add_ineligible_node(node);
        }
        let started = Instant::now();
        let mut outstanding = BTreeSet::from_iter(senders.targets.iter().map(|target| target.node));
        let max_skipped_count = match senders.may_skip_slow_nodes {
            true => {
                (outstanding.len().div_ceil(SENDERS_PER_SKIPPED_SENDER)).min(outstanding.len() / 2)
            }
            false => 0,
        };
        let (mut slow_nodes, mut skip_time) = (BTreeSet::new(), None);
        let call = Call {
            number: self.number,
            mode: CallMode::Later,
            task: encode_task(&operator, self.feature_level),
            targets: senders.targets,
            is_regional: false,
            delivery_key: None,
            urgency: None,
            delegation: None,
        };
        let mut merger = ReplyMerger::new(operator, session.inventory.clone());
        let mut output = OwnerOutput::default();
        let mut updates = tree.call(call, &self.contact);
        while output.lost.is_empty() || (senders.may_skip_lost_nodes && !outstanding.is_empty()) {
            let next = match skip_time {
                Some(time) => run_until(updates.next(), sleep_until(time)).await,
                None => Some(updates.next().await),
            };
            let Some(next) = next else {
                (output.lost).extend(outstanding.iter().map(|&node| (node, GapReason::Pending)));
                break;
            };
            let Some(update) = next else { break };
            slow_nodes.extend(&update.slow);
            for node in update.list_finished_nodes() {
                outstanding.remove(&node);
            }
            if (1..=max_skipped_count).contains(&outstanding.len())
                && outstanding.is_subset(&slow_nodes)
            {
                // Starting again without them repeats the time so far.
                skip_time.get_or_insert(Instant::now() + started.elapsed().max(ROUND_TIMEOUT));
            } else {
                skip_time = None;
            }
            let stalled = update
                .liveness
                .iter()
                .filter(|change| change.1 == Liveness::Stalled);
            for (node, _) in stalled.clone() {
                outstanding.remove(node);
            }
            let get_reason = |node| match session.resources.peers.is_stalled(node) {
                true => GapReason::Unreachable,
                false => GapReason::Stalled,
            };
            output
                .lost
                .extend(stalled.map(|change| (change.0, get_reason(change.0))));
            output.lost.extend(update.lost);
            output.usage.add(update.usage);
            if let Some(block) = update.block {
                if merger.add_reply(&block.output, block.frames).is_err() {
                    output
                        .lost
                        .extend(block.nodes.iter().map(|&node| (node, GapReason::Version)));
                }
                output.reports.extend(block.reports);
            }
        }
        output.usage.sum_received_bytes();
        (merger.reply, output)
    }
}
