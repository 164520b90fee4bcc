//! Finds each target's next page of keys, for a search that needs more lines than its first round found.

use crate::leaf::{Leaf, NodeCall, Operator, OutputSize, Reply, narrow_window};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::{EventId, LineKey, compare_results};
use insitu_model::request::Operation;
use insitu_model::store::LineSearch;
use insitu_protocol::{Block, NodeIndex, tag_struct};
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};

#[derive(Clone)]
pub(crate) struct FindLines;
tag_struct!(FindLines {});

#[derive(PartialEq)]
pub(crate) struct KeyPage {
    pub before: LineKey,
    pub limit: u32,
}
tag_struct!(KeyPage {
    1: before,
    2: limit
});

/// A line's key with its node's index in place of the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CompactKey {
    pub time: Micros,
    pub node: NodeIndex,
    pub id: EventId,
    /// An upper bound of the length of the line's text, or 0 if that is unknown.
    pub text_bytes: u32,
}
tag_struct!(CompactKey {
    1: time,
    2: node,
    3: id,
    4: text_bytes,
});

impl CompactKey {
    pub fn new(node: NodeIndex, key: &LineKey, text_bytes: u32) -> CompactKey {
        CompactKey {
            time: key.time,
            node,
            id: key.id,
            text_bytes,
        }
    }

    /// Orders like [`LineKey`].
    pub fn get_sort_key<'a>(&self, nodes: &'a [Node]) -> (Micros, &'a str, EventId) {
        let name = nodes.get(self.node as usize).map_or("", |node| &node.name);
        (self.time, name, self.id)
    }

    pub fn expand(&self, nodes: &[Node]) -> LineKey {
        let (time, node, id) = self.get_sort_key(nodes);
        LineKey {
            time,
            node: node.into(),
            id,
        }
    }
}

/// Puts `keys` in the order of a result.
pub(crate) fn sort_keys(keys: &mut [CompactKey], nodes: &[Node], is_reversed: bool) {
    keys.sort_by(|left, right| {
        compare_results(
            left.get_sort_key(nodes),
            right.get_sort_key(nodes),
            is_reversed,
        )
    });
}

impl Operator for FindLines {
    const TAG: u32 = 6;
    const ROUND: Round = Round::Fetch;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    type Argument = KeyPage;
    /// Each node's keys, in the order of the result.
    type Output = Vec<(NodeIndex, Vec<CompactKey>)>;

    fn is_allowed(&self, _: &KeyPage, operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Search { .. })
    }

    async fn run(self, call: NodeCall, page: KeyPage) -> Result<Block, GapReason> {
        let find_page = move |_: &Self, leaf: &Leaf, range| {
            let (_, keys) = find_keys(leaf, range, page.limit, Some(&page.before), false)?;
            Ok(vec![(leaf.node, keys)].into())
        };
        call.read_store(self, find_page).await
    }

    fn merge(&self, reply: &mut Reply<Self::Output>, other: Self::Output, _: &[Node]) {
        reply.output.extend(other);
    }
}

/// The number of matches in `range` if `needs_count`, and the result's first `limit` keys that follow `before`.
pub(super) fn find_keys(
    leaf: &Leaf,
    range: Window,
    limit: u32,
    before: Option<&LineKey>,
    needs_count: bool,
) -> Result<(u64, Vec<CompactKey>), GapReason> {
    let snapshot = leaf.get_snapshot();
    let min_key = leaf.find_min_key();
    let found = snapshot.find_lines(&LineSearch {
        filter: leaf.statement.get_filter().ok_or(GapReason::Failed)?,
        window: narrow_window(leaf.get_line_window(), range),
        limit: limit as usize,
        before,
        is_reversed: leaf.request.options.is_reversed,
        needs_count,
    });
    let keys = found
        .keys
        .iter()
        .take_while(|key| Some(*key) >= min_key)
        .zip(found.sizes);
    let keys = keys.map(|(key, text_bytes)| CompactKey::new(leaf.node, key, text_bytes));
    Ok((found.count, keys.collect()))
}
