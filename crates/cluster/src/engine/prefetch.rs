//! How far the prefetch of one pass is. `stages::prefetch` has its rules.

use super::plan::SemiJoinPlan;
use crate::leaf::SemiJoinFilter;
use bytes::Bytes;
use insitu_join::links::Member;
use insitu_protocol::{NodeIndex, Task};

#[derive(Default)]
pub(super) struct Prefetch {
    pub state: PrefetchState,
    /// Those of the predicted winners, in the result's order. Empty without a prediction.
    pub fingerprints: Vec<u64>,
    /// In increasing order, those that had not counted when the winners were predicted.
    pub stragglers: Vec<NodeIndex>,
    /// The filter of the early semi-join, with the plan and the batches that it was built from.
    pub filter: Option<(SemiJoinPlan, Vec<Bytes>, SemiJoinFilter)>,
}

#[derive(Default)]
pub(super) enum PrefetchState {
    #[default]
    Off,
    /// The first round, whose task is `task`, is running. `nodes` are expected to have the tuples.
    Counting { task: Task, nodes: Vec<NodeIndex> },
    /// The fetch has started, except on the nodes that need the links. `task` is the link round's, which had
    /// `block_count` replies when it was last found unfinished.
    Linking { task: Task, block_count: usize },
    /// The fetch has started on all nodes.
    Fetching { members: Vec<Member> },
}
