//! Sends one call to many nodes and merges their replies, through relays and around stalled ones.
//!
//! A branch of the tree has a fixed set of targets and yields exactly one reply for them. A hedge repeats
//! the whole branch, and only the first reply is used, so no node can be counted twice.

mod hedge;
mod link;
mod stall;
mod tree;

pub(crate) use hedge::{Links, race_attempts};
pub(crate) use link::Link;
pub(crate) use tree::Tree;

use crate::protocol::{Batch, NodeIndex, Pending, ToCaller};
use crate::runtime::to_micros;
use insitu_query::Micros;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::sync::mpsc::UnboundedSender;
use tokio_util::sync::CancellationToken;

const MAX_NAMED_PENDING_NODES: usize = 5;
/// Each later call carries the reported silences to every node.
const MAX_REPORTED_SILENCES: usize = 32;

/// Lets the holder observe and stop a call that is running.
#[derive(Default)]
pub(crate) struct CallControl {
    /// Once cancelled, the call returns what it has.
    pub stop: CancellationToken,
    /// Set if the batches of this node may go to the caller ahead of the reply.
    pub early_batches: Option<UnboundedSender<Batch>>,
    /// By the first target of each unfinished branch.
    pending: Mutex<BTreeMap<NodeIndex, Pending>>,
    /// The nodes that have left a poll unanswered since the last [`Self::take_silences`].
    silences: Mutex<BTreeMap<NodeIndex, Micros>>,
    silence_reported: Notify,
}

impl CallControl {
    pub fn with_stop(stop: CancellationToken) -> CallControl {
        CallControl {
            stop,
            ..CallControl::default()
        }
    }

    /// Returns `batch` if it has to wait for the reply.
    pub fn send_early(&self, batch: Batch) -> Option<Batch> {
        match &self.early_batches {
            Some(sender) if batch.needs_own_frame() => {
                sender.send(batch).err().map(|error| error.0)
            }
            _ => Some(batch),
        }
    }

    pub fn get_pending(&self) -> Pending {
        let branches = self.pending.lock();
        let nodes = branches
            .values()
            .flat_map(|branch| &branch.nodes)
            .take(MAX_NAMED_PENDING_NODES);
        let node_count = branches
            .values()
            .fold(0, |sum, branch| branch.node_count.saturating_add(sum));
        Pending {
            node_count,
            nodes: nodes.copied().collect(),
        }
    }

    /// `targets` must not be empty.
    pub fn start_branch(&self, targets: &[NodeIndex]) {
        let nodes = targets
            .iter()
            .take(MAX_NAMED_PENDING_NODES)
            .copied()
            .collect();
        self.pending.lock().insert(
            targets[0],
            Pending {
                node_count: targets.len() as u32,
                nodes,
            },
        );
    }

    pub fn build_heartbeat(&self) -> ToCaller {
        ToCaller::Heartbeat {
            pending: self.get_pending(),
            silences: self.take_silences(),
        }
    }

    pub fn take_silences(&self) -> Vec<(NodeIndex, Micros)> {
        std::mem::take(&mut *self.silences.lock())
            .into_iter()
            .take(MAX_REPORTED_SILENCES)
            .collect()
    }

    pub async fn wait_for_silence(&self) {
        self.silence_reported.notified().await;
    }

    fn report_silence(&self, node: NodeIndex, silence: Duration) {
        self.silences.lock().insert(node, to_micros(silence));
        self.silence_reported.notify_one();
    }

    fn update_branch(&self, first_target: NodeIndex, pending: Pending) {
        self.pending
            .lock()
            .entry(first_target)
            .and_modify(|branch| *branch = pending);
    }

    pub fn finish_branch(&self, first_target: NodeIndex) {
        self.pending.lock().remove(&first_target);
    }
}
