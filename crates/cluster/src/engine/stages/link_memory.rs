//! Lets the queries whose IDs do not fit a node together take turns.
//!
//! A node first lists its IDs with the memory that is free. A query that lacks some waits on the lowest such node, and
//! meanwhile holds link memory only on lower ones, so no two queries wait for each other. A node serves its waiters in
//! the order of their ranks. The same holds for a node that has no memory for the links that owners pull, or that it is sent.

use super::selections::Selections;
use crate::engine::pass::Pass;
use crate::engine::planner::plan_link_transfer;
use crate::leaf::{BYTES_PER_ID, IdPartition, MAX_COORDINATOR_IDS, MAX_NODE_IDS, Operator};
use crate::operators::add_links::AddLinks;
use crate::operators::list_keyless_ids::{KeylessIds, ListKeylessIds};
use crate::operators::reserve_link_memory::{LINK_MEMORY_LEVEL, ReserveLinkMemory};
use crate::operators::select_tuples::SelectTuples;
use insitu_join::links::LinkGraph;
use insitu_model::links::IdPresence;
use insitu_protocol::{NodeIndex, decode};
use insitu_query::Micros;
use insitu_query::ids::RankMask;
use std::collections::BTreeMap;
use tokio::time::Instant;

/// A node that still refuses links or a call of an owner after this many waits is lost, since its links may never fit.
const MAX_NODE_WAITS: usize = 2;
/// The same for the waits on all nodes.
const MAX_WAITS: usize = 5;
/// A node with pairs is awaited for the memory of at most this many IDs, which leaves room for its read and for an owner.
const MAX_PAIR_NODE_IDS: u64 = 1_000_000;

/// A node with fewer IDs than the refusing one, divided by this, probably has the memory for their links.
const AWAITED_LIST_DIVISOR: u64 = 8;

/// The attempts to link a selection.
pub(super) struct LinkRetries {
    end: Instant,
    awaited_nodes: Vec<NodeIndex>,
    has_next_attempt: bool,
}

impl LinkRetries {
    pub fn new(pass: &Pass<'_>) -> LinkRetries {
        LinkRetries {
            end: get_wait_end(pass),
            awaited_nodes: Vec::new(),
            has_next_attempt: true,
        }
    }

    /// Whether another attempt may follow the next one.
    pub fn can_retry(&self, pass: &Pass<'_>) -> bool {
        self.has_next_attempt
            && Instant::now() < self.end
            && pass.manifest.get_feature_level() >= LINK_MEMORY_LEVEL
    }

    /// Has the owners of the IDs of `lists` send filters from now on, or else waits for the link memory of `node`.
    pub async fn prepare_retry(
        &mut self,
        pass: &mut Pass<'_>,
        node: NodeIndex,
        lists: &[KeylessIds],
    ) {
        let id_count: u64 = lists.iter().map(|list| list.count).sum();
        let has_pairs = list_pair_nodes(pass).iter().any(|entry| entry.0 == node);
        let (overrides, level) = (
            &pass.request.options.plan,
            pass.manifest.get_feature_level(),
        );
        let has_filters =
            |is_needed| plan_link_transfer(overrides, id_count, level, is_needed).has_filters;
        if has_pairs && has_filters(true) != has_filters(pass.calls.needs_link_filters) {
            pass.calls.needs_link_filters = true;
            return;
        }
        let wait_count = self.add_wait(node);
        let list = lists.iter().find(|list| list.node == node);
        let listed_count = list.map_or(0, |list| list.count);
        // The memory of an ID holds two links of a pack.
        let expected_count = match wait_count {
            1 => 2 * listed_count + u64::from(has_pairs) * id_count / 2,
            _ => MAX_NODE_IDS as u64,
        };
        let awaited_count = match has_pairs {
            true => expected_count.min(MAX_PAIR_NODE_IDS).max(listed_count),
            false => expected_count,
        };
        let id_counts = list_id_counts(pass, lists, (node, awaited_count));
        replace_link_memory(pass, id_counts, Some(listed_count), self.end).await;
    }

    /// Waits for the memory of the coordinator's `link_count` links on `node`, and then on each higher node of `lists`
    /// that would be the next to refuse them.
    pub async fn wait_for_sent_links(
        &mut self,
        pass: &mut Pass<'_>,
        node: NodeIndex,
        lists: &[KeylessIds],
        link_count: u64,
    ) {
        self.add_wait(node);
        let from_node = &lists[lists.partition_point(|list| list.node < node)..];
        let min_count = from_node.first().map_or(0, |list| list.count) / AWAITED_LIST_DIVISOR;
        for list in from_node.iter().filter(|list| list.count >= min_count) {
            // A node that could not list its IDs gets only the links of a source step.
            let listed_count = list.count * u64::from(list.count <= list.max_count);
            let awaited = (list.node, link_count.max(listed_count));
            let id_counts = match list.node == node {
                true => list_id_counts(pass, lists, awaited),
                false => vec![awaited],
            };
            replace_link_memory(pass, id_counts, Some(listed_count), self.end).await;
        }
    }

    /// Returns the number of waits on `node`.
    fn add_wait(&mut self, node: NodeIndex) -> usize {
        self.awaited_nodes.push(node);
        let wait_count = self.awaited_nodes.iter().filter(|&&it| it == node).count();
        self.has_next_attempt = wait_count < MAX_NODE_WAITS && self.awaited_nodes.len() < MAX_WAITS;
        wait_count
    }
}

/// The nodes whose pairs may link a tuple.
pub(super) fn list_pair_nodes(pass: &Pass<'_>) -> Vec<(NodeIndex, IdPresence)> {
    let linked_ranks = pass.manifest.get_id_presence().get_linked_ranks();
    let mut presences = pass.manifest.list_id_presences();
    presences.retain(|entry| entry.1.child_ranks & linked_ranks != 0);
    presences
}

/// For [`replace_link_memory`]: `awaited`, and a count of 0 for each higher node that has pairs or one of `lists`.
fn list_id_counts(
    pass: &Pass<'_>,
    lists: &[KeylessIds],
    awaited: (NodeIndex, u64),
) -> Vec<(NodeIndex, u64)> {
    let pair_nodes = list_pair_nodes(pass).into_iter().map(|entry| entry.0);
    let nodes = lists.iter().map(|list| list.node).chain(pair_nodes);
    let released = nodes.filter(|&node| node > awaited.0).map(|node| (node, 0));
    Vec::from_iter(BTreeMap::from_iter(released.chain([awaited])))
}

impl KeylessIds {
    /// Whether the node could list its IDs, or more of them, with more memory.
    pub(super) fn lacks_memory(&self) -> bool {
        self.count > self.max_count && self.max_count < MAX_NODE_IDS as u64
    }

    /// The links that fit the memory of `max_count` IDs, if the node keeps no ID.
    pub(super) fn get_max_link_count(&self) -> u64 {
        self.max_count * BYTES_PER_ID as u64 / LinkGraph::MAX_BYTES_PER_LINK as u64
    }
}

/// The lists of the nodes whose tuples a pair may link, in the order of the nodes. Short ones have their IDs.
pub(super) async fn count_ids(
    pass: &mut Pass<'_>,
    selections: &Selections,
    child_ranks: RankMask,
) -> Vec<KeylessIds> {
    let linked =
        (selections.by_node.values()).filter(|tuples| tuples.keyless_ranks & child_ranks != 0);
    let (inline, remote): (Vec<_>, Vec<_>) =
        linked.partition(|tuples| tuples.keyless_ids.is_some());
    let operator = ListKeylessIds {
        partition: IdPartition::ALL,
        max_count: MAX_COORDINATOR_IDS / remote.len().next_power_of_two() as u64,
    };
    let targets = remote.into_iter().map(|tuples| (tuples.node, tuples.key));
    let mut lists = pass.gather(operator, Vec::from_iter(targets)).await.output;
    lists.extend(
        inline
            .into_iter()
            .filter_map(|tuples| tuples.keyless_ids.clone()),
    );
    lists.sort_by_key(|list| list.node);
    lists
}

/// Repeats [`count_ids`], whose result is `lists`, once the nodes that lack memory have it, or the wait has timed out.
pub(super) async fn recount_with_memory(
    pass: &mut Pass<'_>,
    selections: &Selections,
    child_ranks: RankMask,
    mut lists: Vec<KeylessIds>,
) -> Vec<KeylessIds> {
    let end = get_wait_end(pass);
    let mut last_awaited = None;
    while let Some(index) =
        (lists.iter()).position(|list| Some(list.node) > last_awaited && list.lacks_memory())
        && Instant::now() < end
    {
        let first = &lists[index];
        last_awaited = Some(first.node);
        let id_counts = list_id_counts(pass, &lists, (first.node, first.count));
        if !replace_link_memory(pass, id_counts, None, end).await {
            break;
        }
        lists = count_ids(pass, selections, child_ranks).await;
    }
    lists
}

/// A query that has waited for half of its remaining time takes the memory that is free, and links as many IDs as fit.
pub(super) fn get_wait_end(pass: &Pass<'_>) -> Instant {
    Instant::now() + pass.context.get_remaining_time() / 2
}

/// Has each node of `id_counts` drop the query's IDs and links, and wait until `end` for the memory of that many.
/// See [`ReserveLinkMemory::listed_id_count`]. Returns false if some node is too old for that.
pub(super) async fn replace_link_memory(
    pass: &mut Pass<'_>,
    id_counts: Vec<(NodeIndex, u64)>,
    listed_id_count: Option<u64>,
    end: Instant,
) -> bool {
    if pass.manifest.get_feature_level() < LINK_MEMORY_LEVEL {
        return false;
    }
    pass.calls.last_link_round = None;
    pass.calls.expire_calls(|task| match task.tag {
        AddLinks::TAG | ListKeylessIds::TAG => true,
        SelectTuples::TAG => {
            decode(&task.parameters).is_ok_and(|it: SelectTuples| it.key.link_set.is_some())
        }
        _ => false,
    });
    let operator = ReserveLinkMemory {
        number: pass.calls.take_call_number(),
        timeout: end.duration_since(Instant::now()).as_micros() as Micros,
        listed_id_count,
    };
    pass.gather(operator, id_counts).await;
    true
}
