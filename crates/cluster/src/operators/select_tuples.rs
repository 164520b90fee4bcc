//! Selects and counts each node's tuples for the join. With a filter, that is the semi-join.

use super::list_keyless_ids::{KeylessIds, ListKeylessIds};
use crate::fanout::RelayKind;
use crate::leaf::{
    ENCODED_TUPLE_BYTES, IdPartition, Leaf, NodeCall, Operator, OutputSize, Reply, SelectionKey,
    SemiJoinFilter, Slicing,
};
use bytes::Bytes;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, NodeIndex, tag_struct};
use insitu_query::Micros;
use insitu_query::ids::RankMask;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::sync::atomic::Ordering::Relaxed;

/// This many IDs without the key come with inline tuples, which saves a round if they are linked.
const MAX_INLINE_IDS: u64 = 2_048;
/// One node may use `max_region_tuples` divided by this.
const NODES_PER_REGION_BUDGET: u64 = 4;

#[derive(Clone)]
pub(crate) struct SelectTuples {
    /// Names the selection in later calls.
    pub key: SelectionKey,
    /// In increasing order. The other nodes have no link set, whatever `key` says.
    pub linked_nodes: Vec<NodeIndex>,
    pub filter: Option<SemiJoinFilter>,
    /// A node with at most this many tuples sends them with its reply.
    pub max_inline_tuples: u64,
    /// A relay forwards at most this many tuples with its reply.
    pub max_relayed_tuples: u64,
    /// Each other region than the coordinator's may send this many, since a further round costs more there than bytes.
    pub max_region_tuples: u64,
    /// In increasing order of nodes. Each may send this many tuples with its reply, and near relays forward them.
    pub allowances: Vec<(NodeIndex, u64)>,
    /// In increasing order of nodes. Each that has at least this many tuples will probably get a filter, so it uses its
    /// allowance only for [`NodeTuples::newest`].
    pub filtered_nodes: Vec<(NodeIndex, u64)>,
    /// Those are one in this many of its tuples.
    pub newest_divisor: u64,
    /// In a first round: a node may reply before it has checked its edited files. See `engine::checks`.
    pub may_defer_check: bool,
}
tag_struct!(SelectTuples {
    1: key,
    2: linked_nodes,
    3: filter,
    4: max_inline_tuples,
    5: max_relayed_tuples,
    6: max_region_tuples,
    7: allowances,
    8: filtered_nodes,
    9: newest_divisor,
    20: may_defer_check,
});

#[derive(Clone, Debug)]
pub(crate) struct NodeTuples {
    pub node: NodeIndex,
    pub key: SelectionKey,
    pub step_counts: Vec<u64>,
    /// At most this many tuples are selected.
    pub tuple_count: u64,
    /// All of them are in the reply's frames.
    pub is_inline: bool,
    /// Contains the ranks of those that lack the key. This and the next two are set only without links and a filter.
    pub keyless_ranks: RankMask,
    /// Set if they are inline.
    pub keyless_ids: Option<KeylessIds>,
    /// The steps of those that lack a value for the field of `--by`.
    pub ungrouped_steps: StepMask,
    /// Contains the node's logs in the window. Set only with `keyless_ranks`, if the tuples are many or unfinished.
    pub extent: Option<Window>,
    /// The estimated size of their distinct group values.
    pub group_bytes: u64,
    /// The pattern could use two copies of a record, and [`Leaf::find_logs_with_copies`] has found none.
    pub is_copy_free: bool,
    /// What that has found otherwise. If it is empty, any log may have copies.
    pub logs_with_copies: Vec<u32>,
    /// Only for predicting the winners, so a relay of 0.3.0 may drop them. See [`SelectTuples::filtered_nodes`].
    pub newest: Option<NewestTuples>,
}
tag_struct!(NodeTuples {
    1: node,
    2: key,
    3: step_counts,
    4: tuple_count,
    5: is_inline,
    6: keyless_ranks,
    7: keyless_ids,
    8: ungrouped_steps,
    9: extent,
    10: group_bytes,
    11: is_copy_free,
    12: logs_with_copies,
    13: newest,
});

/// A node's tuples from `since` on.
#[derive(Clone, Debug)]
pub(crate) struct NewestTuples {
    pub since: Micros,
    pub batches: Vec<Bytes>,
}
tag_struct!(NewestTuples {
    1: since,
    2: batches
});

impl NodeTuples {
    /// The number of tuples without group values that take as many bytes. Every limit on tuples applies to this.
    pub fn get_weight(&self) -> u64 {
        self.tuple_count + self.group_bytes / ENCODED_TUPLE_BYTES
    }

    /// A tuple counts once for each of `steps` that it has.
    pub fn count_step_tuples(&self, steps: StepMask) -> u64 {
        let counts = (0..StepMask::BITS).zip(&self.step_counts);
        counts
            .filter(|(step, _)| steps >> step & 1 == 1)
            .map(|entry| entry.1)
            .sum()
    }
}

impl SelectTuples {
    /// The tuples of `key`, of which `filter` keeps some.
    pub fn new(
        key: SelectionKey,
        linked_nodes: Vec<NodeIndex>,
        filter: Option<SemiJoinFilter>,
        max_inline_tuples: u64,
        max_relayed_tuples: u64,
        max_region_tuples: u64,
    ) -> Self {
        let hash_filter = |filter: &SemiJoinFilter| {
            let hasher = foldhash::quality::FixedState::default();
            std::hash::BuildHasher::hash_one(&hasher, (filter.source_steps, &filter.encoded_ids))
        };
        let key = SelectionKey {
            filter_hash: filter.as_ref().map(hash_filter),
            ..key
        };
        SelectTuples {
            key,
            linked_nodes,
            filter,
            max_inline_tuples,
            max_relayed_tuples,
            max_region_tuples,
            allowances: Vec::new(),
            filtered_nodes: Vec::new(),
            newest_divisor: 0,
            may_defer_check: false,
        }
    }

    fn expects_filter(&self, tuples: &NodeTuples) -> bool {
        (self.filtered_nodes)
            .binary_search_by_key(&tuples.node, |&(node, _)| node)
            .is_ok_and(|index| tuples.get_weight() >= self.filtered_nodes[index].1)
    }

    fn is_within_allowance(&self, tuples: &NodeTuples) -> bool {
        (self.allowances)
            .binary_search_by_key(&tuples.node, |&(node, _)| node)
            .is_ok_and(|index| tuples.get_weight() <= self.allowances[index].1)
    }
}

impl Operator for SelectTuples {
    const TAG: u32 = 8;
    const ROUND: Round = Round::Join;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    const IS_MERGE_CHEAP: bool = true;
    type Argument = ();
    /// Only of the nodes that have tuples.
    type Output = Vec<NodeTuples>;

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. })
    }

    async fn run(mut self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        if self.max_region_tuples > 0 && call.session.is_far_from_coordinator() {
            let share = self.max_region_tuples / NODES_PER_REGION_BUDGET;
            self.max_inline_tuples = self.max_inline_tuples.max(share);
        }
        (call.session.leaf.check.may_defer).fetch_or(self.may_defer_check, Relaxed);
        call.scan(self, Slicing::Growing, select_tuples).await
    }

    fn merge(&self, reply: &mut Reply<Self::Output>, other: Self::Output, _: &[Node]) {
        reply.output.extend(other);
    }

    fn get_window(&self, leaf: &Leaf) -> Window {
        match self.key.has_other_values {
            true => leaf.get_timeline_window(),
            false => leaf.get_searched_window(),
        }
    }

    fn reduce(&self, reply: &mut Reply<Self::Output>) {
        limit_inline_tuples(reply, self.max_relayed_tuples, |tuples| {
            self.is_within_allowance(tuples)
        });
    }

    fn reduce_on_relay(&mut self, reply: &mut Reply<Self::Output>, kind: RelayKind) {
        match kind {
            RelayKind::Near => self.reduce(reply),
            RelayKind::Far | RelayKind::Gateway => {
                let inline = reply.output.iter().filter(|tuples| tuples.is_inline);
                let inline_count: u64 = inline.map(NodeTuples::get_weight).sum();
                // Past the budget a further round follows in any case, so only likely sources are worth their bytes.
                let limit = match inline_count <= self.max_region_tuples {
                    true => inline_count,
                    false => self.max_relayed_tuples,
                };
                limit_inline_tuples(reply, limit, |_| false);
                self.max_region_tuples = self.max_region_tuples.saturating_sub(inline_count);
            }
        }
    }
}

/// Keeps the tuples of the nodes with the fewest, which are the likeliest sources of a semi-join, and those that
/// `is_exempt` accepts.
fn limit_inline_tuples(
    reply: &mut Reply<Vec<NodeTuples>>,
    max_count: u64,
    is_exempt: impl Fn(&NodeTuples) -> bool,
) {
    reply.output.sort_by_key(NodeTuples::get_weight);
    let mut relayed_count = 0;
    for tuples in reply
        .output
        .iter_mut()
        .filter(|tuples| tuples.is_inline && !is_exempt(tuples))
    {
        relayed_count += tuples.get_weight();
        if relayed_count > max_count {
            tuples.is_inline = false;
            tuples.keyless_ids = None;
            reply
                .frames
                .retain(|frame| frame.header.node != tuples.node);
        }
    }
}

pub(super) fn select_tuples(
    operator: &SelectTuples,
    leaf: &Leaf,
    range: Window,
) -> Result<Reply<Vec<NodeTuples>>, GapReason> {
    let mut key = operator.key;
    key.link_set
        .take_if(|_| operator.linked_nodes.binary_search(&leaf.node).is_err());
    let selection = leaf.select_tuples(key, range, operator.filter.as_ref())?;
    let mut reply = Reply::<Vec<NodeTuples>>::default();
    if selection.tuple_count == 0 {
        return Ok(reply);
    }
    let mut tuples = NodeTuples {
        node: leaf.node,
        key,
        step_counts: selection.step_counts.clone(),
        tuple_count: selection.tuple_count,
        is_inline: false,
        keyless_ranks: 0,
        keyless_ids: None,
        ungrouped_steps: 0,
        extent: None,
        group_bytes: selection.group_bytes,
        is_copy_free: false,
        logs_with_copies: Vec::new(),
        newest: None,
    };
    let is_small = tuples.get_weight() <= operator.max_inline_tuples;
    let is_allowed = (is_small || operator.is_within_allowance(&tuples)) && selection.is_held();
    if is_allowed && !is_small && operator.expects_filter(&tuples) {
        let (since, batches) = leaf.encode_newest(&selection, operator.newest_divisor);
        tuples.newest = Some(NewestTuples { since, batches });
    }
    let is_inline = is_allowed && tuples.newest.is_none();
    if is_inline {
        tuples.is_inline = true;
        reply.frames = leaf.encode_steps(&selection, StepMask::MAX);
    }
    if operator.key.link_set.is_none() && operator.filter.is_none() && key.sample.is_none() {
        if let Some(logs) = leaf.find_logs_with_copies(&selection) {
            (tuples.is_copy_free, tuples.logs_with_copies) = (logs.is_empty(), logs);
        }
        let has_few_tuples = is_inline && range == Window::ALL;
        tuples.extent = (!has_few_tuples).then(|| leaf.find_log_extent());
        tuples.keyless_ranks = leaf.find_keyless_ranks(&selection);
        // More IDs need link memory, which only a later call can wait for.
        if is_inline
            && tuples.keyless_ranks != 0
            && selection.count_held_keyless_tuples() <= MAX_INLINE_IDS
        {
            let list = ListKeylessIds {
                partition: IdPartition::ALL,
                max_count: MAX_INLINE_IDS,
            };
            tuples.keyless_ids = list.list_ids(leaf, &selection);
        }
        if !key.has_other_values {
            tuples.ungrouped_steps = leaf.find_ungrouped_steps(&selection);
        }
    }
    // No later round needs these tuples, and the query may stay open for long.
    if is_inline && !is_small && tuples.keyless_ranks == 0 && tuples.group_bytes == 0 {
        leaf.drop_selections(|other| std::ptr::eq(other, &*selection));
    }
    if is_inline && operator.filter.is_some() {
        leaf.release_filter_source(&selection);
    }
    reply.output.push(tuples);
    Ok(reply)
}
