//! The first round of a line search: counts the matches, and finds the newest keys of all targets together.

use super::find_lines::{CompactKey, find_keys, sort_keys};
use crate::leaf::{Leaf, NodeCall, Operator, OutputSize, Reply, Slicing};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::LineKey;
use insitu_model::request::Operation;
use insitu_protocol::{Block, NodeIndex, tag_struct};
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::collections::BTreeMap;

#[derive(Clone)]
pub(crate) struct CountLines {
    /// The number of keys.
    pub limit: u32,
    /// Only keys less than this are returned. It does not affect the counts.
    pub before: Option<LineKey>,
    /// Finds the oldest keys. It equals the request's option, which a merge cannot see.
    pub is_reversed: bool,
}
tag_struct!(CountLines {
    1: limit,
    2: before,
    3: is_reversed
});

#[derive(Default)]
pub(crate) struct CountedLines {
    pub counts: LineCounts,
    /// In the order of the result.
    pub newest_keys: Vec<CompactKey>,
}
tag_struct!(CountedLines {
    1: counts,
    2: newest_keys
});

/// The number of matches of each node that has any.
#[derive(Default)]
pub(crate) struct LineCounts(pub BTreeMap<NodeIndex, u64>);
tag_struct!(LineCounts { 1: 0 });

impl LineCounts {
    pub fn new(node: NodeIndex, count: u64) -> LineCounts {
        LineCounts(BTreeMap::from_iter((count > 0).then_some((node, count))))
    }

    pub fn merge(&mut self, other: LineCounts) {
        for (node, count) in other.0 {
            *self.0.entry(node).or_default() += count;
        }
    }
}

impl Operator for CountLines {
    const TAG: u32 = 5;
    const ROUND: Round = Round::Count;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    type Argument = ();
    type Output = CountedLines;

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Search { .. })
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        call.scan(self, Slicing::Disjoint, count_lines).await
    }

    fn merge(&self, reply: &mut Reply<CountedLines>, other: CountedLines, nodes: &[Node]) {
        reply.output.counts.merge(other.counts);
        let keys = &mut reply.output.newest_keys;
        keys.extend(other.newest_keys);
        sort_keys(keys, nodes, self.is_reversed);
        keys.truncate(self.limit as usize);
    }
}

fn count_lines(
    operator: &CountLines,
    leaf: &Leaf,
    range: Window,
) -> Result<Reply<CountedLines>, GapReason> {
    let (count, newest_keys) =
        find_keys(leaf, range, operator.limit, operator.before.as_ref(), true)?;
    let counts = LineCounts::new(leaf.node, count);
    Ok(CountedLines {
        counts,
        newest_keys,
    }
    .into())
}
