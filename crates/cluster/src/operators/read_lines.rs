//! Reads the lines that the coordinator chose by their keys.

use super::find_lines::CompactKey;
use crate::leaf::{Leaf, NodeCall, Operator, OutputSize, Reply};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::Line;
use insitu_model::request::Operation;
use insitu_protocol::{Block, tag_struct};
use insitu_trust::{Inventory, Node};

/// A page up to this size needs no reservation. Only a single line makes a page larger.
pub(crate) const MAX_PAGE_BYTES: u64 = 4 << 20;
/// A line is in memory this many times while it is encoded and sent.
pub(crate) const COPIES_PER_LINE: u64 = 3;

#[derive(Clone)]
pub(crate) struct ReadLines {
    /// The number of neighbours on either side of each line.
    pub context: u32,
    /// The keys are those of context lines, which need not match.
    pub is_context: bool,
}
tag_struct!(ReadLines {
    1: context,
    2: is_context
});

#[derive(Default, PartialEq)]
pub(crate) struct LineKeys {
    /// In descending order.
    pub keys: Vec<CompactKey>,
    /// The node stops before the key whose lines would exceed this, but reads at least one.
    pub max_bytes: u64,
    /// The sizes of the lines are unknown. If they exceed `max_bytes`, the node reads none, and returns all keys with their sizes.
    pub is_unmeasured: bool,
}
tag_struct!(LineKeys {
    1: keys,
    2: max_bytes,
    3: is_unmeasured
});

#[derive(Default)]
pub(crate) struct Lines {
    pub lines: Vec<Line>,
    /// For each node that stopped early, the first key that it did not read with all its context.
    /// Also see [`LineKeys::is_unmeasured`].
    pub unread_keys: Vec<CompactKey>,
}
tag_struct!(Lines {
    1: lines,
    2: unread_keys
});

impl Operator for ReadLines {
    const TAG: u32 = 7;
    const ROUND: Round = Round::Fetch;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    type Argument = LineKeys;
    type Output = Lines;

    fn is_allowed(&self, argument: &LineKeys, operation: &Operation, _: &Inventory) -> bool {
        match operation {
            Operation::Search { context: 1.., .. } if self.is_context => self.context == 0,
            Operation::Search { context, .. } => self.context == *context,
            Operation::Context {
                key: allowed,
                count,
            } => {
                let is_allowed =
                    |key: &CompactKey| (key.time, key.id) == (allowed.time, allowed.id);
                self.context == *count && argument.keys.iter().all(is_allowed)
            }
            _ => false,
        }
    }

    async fn run(self, call: NodeCall, argument: LineKeys) -> Result<Block, GapReason> {
        let text_bytes = argument
            .keys
            .first()
            .map_or(0, |key| u64::from(key.text_bytes));
        if text_bytes > MAX_PAGE_BYTES {
            call.reserve_reply_memory(text_bytes * COPIES_PER_LINE)
                .await?;
        }
        let inventory = call.session.inventory.clone();
        let read_page = move |operator: &Self, leaf: &Leaf, _| {
            let keys = Vec::from_iter(argument.keys.iter().map(|key| key.expand(&inventory.nodes)));
            let snapshot = leaf.get_snapshot();
            if argument.is_unmeasured
                && let sizes = snapshot.measure_lines(&keys)
                && sizes.iter().map(|&size| u64::from(size)).sum::<u64>() > argument.max_bytes
            {
                let sized_keys = argument.keys.iter().zip(sizes);
                let unread_keys =
                    sized_keys.map(|(key, text_bytes)| CompactKey { text_bytes, ..*key });
                return Ok(Lines {
                    lines: Vec::new(),
                    unread_keys: unread_keys.collect(),
                }
                .into());
            }
            let page = match operator.is_context {
                true => snapshot.read_context_page(&keys, argument.max_bytes),
                false => snapshot.read_line_page(&keys, operator.context, argument.max_bytes),
            };
            let lines = Lines {
                lines: page.lines,
                unread_keys: Vec::from_iter(argument.keys.get(page.key_count).copied()),
            };
            Ok(lines.into())
        };
        call.read_store(self, read_page).await
    }

    fn merge(&self, reply: &mut Reply<Lines>, other: Lines, _: &[Node]) {
        reply.output.lines.extend(other.lines);
        reply.output.unread_keys.extend(other.unread_keys);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn context_is_limited_to_that_of_the_signed_search() {
        let search = Operation::Search {
            filter: "*".into(),
            context: 2,
        };
        let argument = LineKeys {
            keys: Vec::new(),
            max_bytes: 1,
            is_unmeasured: false,
        };
        let is_allowed = |context| {
            ReadLines {
                context,
                is_context: false,
            }
            .is_allowed(&argument, &search, &Inventory::default())
        };
        assert!(is_allowed(2));
        assert!(!is_allowed(u32::MAX));
    }
}
