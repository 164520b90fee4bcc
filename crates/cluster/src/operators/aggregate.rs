//! Groups the matching events of `insitu stats`.

use super::count_lines::LineCounts;
use crate::leaf::{Leaf, NodeCall, Operator, OutputSize, Reply, Slicing, narrow_window};
use insitu_model::aggregate::{Aggregate, AggregateSpec, SortOrder};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, tag_struct};
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};

#[derive(Clone, Default)]
pub(crate) struct AggregateLines {
    /// See [`AggregateSpec::hash_ranges`].
    pub hash_ranges: Vec<(u64, u64)>,
    /// See [`AggregateSpec::omits_small_groups`].
    pub omits_small_groups: bool,
    /// See [`AggregateSpec::selected_values`].
    pub selected_values: Vec<Box<[u8]>>,
}
tag_struct!(AggregateLines {
    1: hash_ranges,
    2: omits_small_groups,
    3: selected_values
});

#[derive(Default)]
pub(crate) struct Groups {
    pub counts: LineCounts,
    pub aggregate: Aggregate,
}
tag_struct!(Groups {
    1: counts,
    2: aggregate
});

impl Operator for AggregateLines {
    const TAG: u32 = 4;
    const ROUND: Round = Round::Count;
    const OUTPUT_SIZE: OutputSize<Self::Output> =
        OutputSize::Measured(|output| output.aggregate.get_size_bytes());
    type Argument = ();
    type Output = Groups;

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Stats { .. })
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        call.scan(self, Slicing::Disjoint, aggregate_lines).await
    }

    fn merge(&self, reply: &mut Reply<Groups>, other: Groups, _: &[Node]) {
        reply.output.counts.merge(other.counts);
        reply.output.aggregate.merge(other.aggregate);
    }
}

fn aggregate_lines(
    operator: &AggregateLines,
    leaf: &Leaf,
    range: Window,
) -> Result<Reply<Groups>, GapReason> {
    let filter = leaf.statement.get_filter().ok_or(GapReason::Failed)?;
    let spec = leaf
        .request
        .operation
        .get_aggregate()
        .ok_or(GapReason::Failed)?;
    let spec = &AggregateSpec {
        hash_ranges: operator.hash_ranges.clone(),
        // An omission lets the snapshot reuse its counts, which are those of one filter.
        omits_small_groups: operator.omits_small_groups && spec.share.is_none(),
        selected_values: operator.selected_values.clone(),
        ..spec.clone()
    };
    let window = narrow_window(leaf.request.window, range);
    let snapshot = leaf.get_snapshot();
    let mut aggregate = snapshot.aggregate(filter, window, spec);
    if let Some(share_filter) = &leaf.statement.share_filter
        && !aggregate.cells.is_empty()
    {
        let count_spec = AggregateSpec {
            value: None,
            distinct: None,
            sort: SortOrder::Count,
            ..spec.clone()
        };
        aggregate.set_shares(&snapshot.aggregate(share_filter, window, &count_spec));
    }
    leaf.value_kinds.lock().merge(aggregate.value_kinds);
    let counts = LineCounts::new(leaf.node, aggregate.get_total());
    Ok(Groups { counts, aggregate }.into())
}
