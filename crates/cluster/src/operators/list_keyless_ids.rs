//! Lists the IDs of the selected tuples that lack the key.

use super::reserve_link_memory::LINK_MEMORY_LEVEL;
use crate::leaf::{
    IdPartition, Leaf, NodeCall, Operator, OutputSize, Reply, Selection, SelectionKey,
};
use bytes::Bytes;
use insitu_join::links::encode_ids;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, NodeIndex, tag_struct};
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};

#[derive(Clone, Copy)]
pub(crate) struct ListKeylessIds {
    pub partition: IdPartition,
    /// A node with more IDs in all partitions sends only their number.
    pub max_count: u64,
}
tag_struct!(ListKeylessIds {
    1: partition,
    2: max_count
});

/// The distinct IDs of one node.
#[derive(Clone, Debug)]
pub(crate) struct KeylessIds {
    pub node: NodeIndex,
    /// In all partitions. Above `max_count` it is an upper bound.
    pub count: u64,
    /// Contains the times of their tuples.
    pub extent: Window,
    /// Those of the partition, by [`encode_ids`].
    pub encoded: Option<Bytes>,
    /// The most IDs that the node has memory for.
    pub max_count: u64,
}
tag_struct!(KeylessIds {
    1: node,
    2: count,
    3: extent,
    4: encoded,
    5: max_count
});

impl ListKeylessIds {
    /// `None` if every tuple of `selection` has the key.
    pub fn list_ids(self, leaf: &Leaf, selection: &Selection) -> Option<KeylessIds> {
        let held = leaf.find_keyless_tuples(selection);
        let tuples = &held.tuples;
        let ids = tuples
            .ids
            .as_ref()
            .filter(|_| tuples.id_count <= self.max_count);
        Some(KeylessIds {
            node: leaf.node,
            count: tuples.id_count,
            max_count: held.max_count,
            extent: tuples.extent?,
            encoded: ids.map(|ids| encode_ids(&self.partition.select_ids(ids)).into()),
        })
    }
}

impl Operator for ListKeylessIds {
    const TAG: u32 = 32;
    const ROUND: Round = Round::Join;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    const IS_PULLED: bool = true;
    type Argument = SelectionKey;
    /// Only of the nodes that have such tuples.
    type Output = Vec<KeylessIds>;

    fn is_allowed(&self, _: &SelectionKey, operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. }) && self.partition.is_valid()
    }

    async fn run(self, call: NodeCall, key: SelectionKey) -> Result<Block, GapReason> {
        let call_number = call.number;
        let list_ids = move |operator: &Self, leaf: &Leaf, range| {
            if operator.partition != IdPartition::ALL {
                leaf.check_link_pull(call_number)?;
            }
            let ids = operator.list_ids(leaf, &*leaf.get_selection(key, range)?);
            Ok(Vec::from_iter(ids).into())
        };
        // The owners' pulls come after the coordinator's call, which collects the IDs.
        if call.feature_level < LINK_MEMORY_LEVEL && self.partition == IdPartition::ALL {
            call.wait_for_link_memory(key).await;
        }
        call.read_store(self, list_ids).await
    }

    fn merge(&self, reply: &mut Reply<Self::Output>, other: Self::Output, _: &[Node]) {
        reply.output.extend(other);
    }
}
