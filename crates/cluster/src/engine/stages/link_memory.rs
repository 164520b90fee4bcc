//! Lets the queries whose IDs do not fit a node together take turns.
//!
//! A node first lists its IDs with the memory that is free. A query that lacks some waits on the lowest such node, and
//! meanwhile holds link memory only on lower ones, so no two queries wait for each other. A node serves its waiters in
//! the order of their ranks.

use super::selections::Selections;
use crate::engine::pass::Pass;
use crate::leaf::{BYTES_PER_ID, IdPartition, MAX_COORDINATOR_IDS, MAX_NODE_IDS, Operator};
use crate::operators::add_links::AddLinks;
use crate::operators::list_keyless_ids::{KeylessIds, ListKeylessIds};
use crate::operators::reserve_link_memory::{LINK_MEMORY_LEVEL, ReserveLinkMemory};
use crate::operators::select_tuples::SelectTuples;
use insitu_join::links::LinkGraph;
use insitu_protocol::{NodeIndex, decode};
use insitu_query::Micros;
use insitu_query::ids::RankMask;
use tokio::time::Instant;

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
        let (first, higher) = (&lists[index], &lists[index + 1..]);
        last_awaited = Some(first.node);
        let released = higher.iter().map(|list| (list.node, 0));
        let id_counts = [(first.node, first.count)].into_iter().chain(released);
        if !replace_link_memory(pass, id_counts.collect(), end).await {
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
/// Returns false if some node is too old for that.
pub(super) async fn replace_link_memory(
    pass: &mut Pass<'_>,
    id_counts: Vec<(NodeIndex, u64)>,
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
    };
    pass.gather(operator, id_counts).await;
    true
}
