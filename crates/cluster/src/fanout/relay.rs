//! Merges the updates of a relay's leaves. If all answer promptly, the relay sends one message.

use super::Updates;
use bytes::Bytes;
use futures::{StreamExt, stream};
use insitu_model::coverage::GapReason;
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::{MAX_HOLD_DURATION, MIN_HOLD_DURATION};
use insitu_protocol::{Block, Frame, Liveness, NodeIndex, Update, WireError};
use std::collections::BTreeSet;
use tokio::time::{Instant, sleep_until};

/// A relay sends what it holds once the replies in it add up to this size.
const MAX_HELD_BYTES: usize = 8 << 20;

/// Where a relay is, as seen from the coordinator.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RelayKind {
    /// It relays for a group of the coordinator's region.
    Near,
    /// It relays for a group of another region.
    Far,
    /// It relays for a whole region.
    Gateway,
}

/// Merges the replies of one operator.
pub(crate) trait Merger: Send {
    fn add_reply(&mut self, output: &[u8], frames: Vec<Frame>) -> Result<(), WireError>;

    /// Whether a merge saves the caller so much that a reply waits [`MAX_HOLD_DURATION`] for the others.
    fn is_worth_holding(&self) -> bool {
        false
    }

    /// Shrinks the replies to a relay's share of its caller's budget.
    fn reduce_reply(&mut self, relay: RelayKind);

    /// The encoded output and the frames of all replies since the last call of this method.
    fn take_reply(&mut self) -> (Bytes, Vec<Frame>);
}

struct Relay {
    updates: stream::Fuse<Updates>,
    merger: Box<dyn Merger>,
    kind: RelayKind,
    started: Instant,
    /// The unfinished targets that are responsive, are not slow, and have not announced a long scan.
    awaited: BTreeSet<NodeIndex>,
    held: Update,
    held_bytes: usize,
}

/// Merges `updates`, which are those of a call to `targets`.
pub(crate) fn merge_updates(
    updates: Updates,
    targets: BTreeSet<NodeIndex>,
    merger: Box<dyn Merger>,
    kind: RelayKind,
) -> Updates {
    let relay = Relay {
        updates: updates.fuse(),
        merger,
        kind,
        started: Instant::now(),
        awaited: targets,
        held: Update::default(),
        held_bytes: 0,
    };
    stream::unfold(relay, async |mut relay| {
        Some((relay.receive_merged().await?, relay))
    })
    .boxed()
}

impl Relay {
    async fn receive_merged(&mut self) -> Option<Update> {
        let first = self.updates.next().await?;
        self.add_update(first);
        // Replies wait for those that are on their way, and the longer the call has run, the less a delay matters.
        let hold_duration = match self.merger.is_worth_holding() {
            true => MAX_HOLD_DURATION,
            false => (self.started.elapsed() / 4).clamp(MIN_HOLD_DURATION, MAX_HOLD_DURATION),
        };
        let hold_end = Instant::now() + hold_duration;
        while !self.awaited.is_empty()
            && self.held.returned.is_empty()
            && self.held_bytes < MAX_HELD_BYTES
            && let Some(Some(update)) = run_until(self.updates.next(), sleep_until(hold_end)).await
        {
            self.add_update(update);
        }
        self.held_bytes = 0;
        let mut merged = std::mem::take(&mut self.held);
        if let Some(block) = &mut merged.block {
            self.merger.reduce_reply(self.kind);
            (block.output, block.frames) = self.merger.take_reply();
        }
        merged.usage.sum_received_bytes();
        Some(merged)
    }

    fn add_update(&mut self, update: Update) {
        for &(node, liveness) in &update.liveness {
            match liveness {
                Liveness::Responsive => self.awaited.insert(node),
                Liveness::Silent | Liveness::Stalled => self.awaited.remove(&node),
            };
        }
        for node in update
            .list_finished_nodes()
            .chain(update.advanced.iter().chain(&update.slow).copied())
        {
            self.awaited.remove(&node);
        }
        self.held.lost.extend(update.lost);
        self.held.returned.extend(update.returned);
        self.held.services.extend(update.services);
        self.held.liveness.extend(update.liveness);
        self.held.advanced.extend(update.advanced);
        self.held.slow.extend(update.slow);
        self.held.is_overloaded |= update.is_overloaded;
        self.held.usage.add(update.usage);
        if let Some(block) = update.block {
            self.add_block(block);
        }
    }

    fn add_block(&mut self, block: Block) {
        self.held_bytes += block.get_size_bytes();
        if self.merger.add_reply(&block.output, block.frames).is_err() {
            let losses = block.nodes.iter().map(|&node| (node, GapReason::Version));
            return self.held.lost.extend(losses);
        }
        let merged = self.held.block.get_or_insert_default();
        merged.nodes.extend(block.nodes);
        merged.reports.extend(block.reports);
    }
}
