//! Merges the updates of a relay's leaves. If all answer promptly, the relay sends one message.

use super::Updates;
use bytes::Bytes;
use futures::{StreamExt, stream};
use insitu_model::coverage::GapReason;
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::{MAX_HOLD_DURATION, MIN_HOLD_DURATION};
use insitu_protocol::{Block, Frame, Liveness, NodeIndex, Update, WireError};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// A relay sends what it holds once the replies in it add up to this size.
const MAX_HELD_BYTES: usize = 8 << 20;
/// From this size on, replies that shrink when they are merged also wait for the nodes that still work.
const MIN_LARGE_BYTES: usize = 1 << 20;
/// The wait for each next reply is as long as the call has run, within this.
const MAX_LARGE_REPLY_GAP: Duration = Duration::from_secs(3);
/// For all of them.
const MAX_LARGE_HOLD_DURATION: Duration = Duration::from_secs(10);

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

    /// Reserves the memory of the merged reply until [`Self::take_reply`]. False without that memory, or if replies add up.
    fn reserve_reply(&mut self) -> bool {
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
    /// All unfinished targets that are responsive.
    working: BTreeSet<NodeIndex>,
    held: Update,
    held_bytes: usize,
    /// When the oldest held reply has arrived.
    first_block_time: Instant,
    /// Set while the held block is large and reserved.
    large_hold_end: Option<Instant>,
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
        awaited: targets.clone(),
        working: targets,
        large_hold_end: None,
        held: Update::default(),
        held_bytes: 0,
        first_block_time: Instant::now(),
    };
    stream::unfold(relay, async |mut relay| {
        Some((relay.receive_merged().await?, relay))
    })
    .boxed()
}

impl Relay {
    async fn receive_merged(&mut self) -> Option<Update> {
        if self.held.block.is_none() {
            self.receive_prompt_updates().await?;
        }
        while let Some(hold_end) = self.large_hold_end
            && !self.working.is_empty()
            && self.held.returned.is_empty()
        {
            if self.has_news() {
                let block = self.held.block.take();
                let mut news = std::mem::take(&mut self.held);
                self.held.block = block;
                news.usage.sum_received_bytes();
                return Some(news);
            }
            match run_until(self.updates.next(), sleep_until(hold_end)).await {
                Some(Some(update)) => self.add_update(update),
                _ => break,
            }
        }
        (self.held_bytes, self.large_hold_end) = (0, None);
        let mut merged = std::mem::take(&mut self.held);
        if let Some(block) = &mut merged.block {
            self.merger.reduce_reply(self.kind);
            (block.output, block.frames) = self.merger.take_reply();
        }
        merged.usage.sum_received_bytes();
        Some(merged)
    }

    /// Whether the caller has to learn of a node's state, which must not wait for a large block.
    fn has_news(&self) -> bool {
        let held = &self.held;
        !(held.lost.is_empty()
            && held.liveness.is_empty()
            && held.advanced.is_empty()
            && held.slow.is_empty())
    }

    /// Receives one update, and those that follow it soon.
    async fn receive_prompt_updates(&mut self) -> Option<()> {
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
        Some(())
    }

    fn add_update(&mut self, update: Update) {
        for nodes in [&mut self.awaited, &mut self.working] {
            for &(node, liveness) in &update.liveness {
                match liveness {
                    Liveness::Responsive => nodes.insert(node),
                    Liveness::Silent | Liveness::Stalled => nodes.remove(&node),
                };
            }
            for node in update.list_finished_nodes() {
                nodes.remove(&node);
            }
        }
        for node in update.advanced.iter().chain(&update.slow) {
            self.awaited.remove(node);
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
        if self.held.block.is_none() {
            self.first_block_time = Instant::now();
        }
        self.held_bytes += block.get_size_bytes();
        if self.merger.add_reply(&block.output, block.frames).is_err() {
            let losses = block.nodes.iter().map(|&node| (node, GapReason::Version));
            return self.held.lost.extend(losses);
        }
        let merged = self.held.block.get_or_insert_default();
        merged.nodes.extend(block.nodes);
        merged.reports.extend(block.reports);
        let hold_end = (Instant::now() + self.started.elapsed().min(MAX_LARGE_REPLY_GAP))
            .min(self.first_block_time + MAX_LARGE_HOLD_DURATION);
        let is_large = self.held_bytes >= MIN_LARGE_BYTES;
        self.large_hold_end = (is_large && self.merger.reserve_reply()).then_some(hold_end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its replies are equal, so a merged one is as large as each.
    #[derive(Default)]
    struct UnitingMerger {
        output: Bytes,
        has_memory: bool,
    }

    impl Merger for UnitingMerger {
        fn add_reply(&mut self, output: &[u8], _: Vec<Frame>) -> Result<(), WireError> {
            self.output = Bytes::copy_from_slice(output);
            Ok(())
        }

        fn reserve_reply(&mut self) -> bool {
            self.has_memory
        }

        fn reduce_reply(&mut self, _: RelayKind) {}

        fn take_reply(&mut self) -> (Bytes, Vec<Frame>) {
            (std::mem::take(&mut self.output), Vec::new())
        }
    }

    /// Nodes 0 to 3 answer with 9 MiB after 2 s and more, node 4 fails between them, and node 5 answers a minute later.
    /// Returns the time of each forwarded update in milliseconds, and its finished nodes.
    async fn relay_large_replies(has_memory: bool) -> Vec<(u128, Vec<NodeIndex>)> {
        let start = Instant::now();
        let arrivals = [
            (2_000, 0),
            (2_300, 1),
            (2_600, 4),
            (2_900, 2),
            (3_200, 3),
            (60_000, 5),
        ];
        let updates = stream::iter(arrivals).then(move |(millis, node)| async move {
            sleep_until(start + Duration::from_millis(millis)).await;
            let mut update = Update::default();
            if node == 4 {
                update.lost.push((node, GapReason::Failed));
            } else {
                let block = update.block.insert(Block::default());
                (block.nodes, block.output) = (vec![node], vec![0; 9 << 20].into());
            }
            update
        });
        let merger = Box::new(UnitingMerger {
            has_memory,
            ..UnitingMerger::default()
        });
        let merged = merge_updates(updates.boxed(), (0..6).collect(), merger, RelayKind::Near);
        let describe_update = |update: Update| {
            (
                start.elapsed().as_millis(),
                update.list_finished_nodes().collect(),
            )
        };
        merged.map(describe_update).collect().await
    }

    #[tokio::test(start_paused = true)]
    async fn large_replies_are_merged_within_a_reservation_and_delay_no_loss() {
        assert_eq!(
            relay_large_replies(true).await,
            [
                (2_600, vec![4]),
                (6_200, vec![0, 1, 2, 3]),
                (60_000, vec![5])
            ]
        );
        assert_eq!(relay_large_replies(false).await.len(), 6);
    }
}
