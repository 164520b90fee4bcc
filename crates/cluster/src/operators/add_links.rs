//! Gives each node the links of the IDs that it has listed.

use super::select_tuples::{NodeTuples, SelectTuples, select_tuples};
use crate::leaf::{IdPartition, Leaf, NodeCall, Operator, OutputSize, Reply, SelectionKey};
use bytes::Bytes;
use insitu_join::links::decode_links;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, tag_struct};
use insitu_trust::{Inventory, Node};

#[derive(Clone)]
pub(crate) struct AddLinks {
    /// The selection whose IDs were listed.
    pub key: SelectionKey,
    /// See [`SelectionKey::link_set`].
    pub link_set: u64,
    pub partition: IdPartition,
    /// Runs after the links are added, which saves a round if there is one partition.
    pub select: Option<SelectTuples>,
    /// The links refer to the IDs that the node has listed.
    pub has_listed_ids: bool,
}
tag_struct!(AddLinks {
    1: key,
    2: link_set,
    3: partition,
    4: select,
    5: has_listed_ids
});

impl Operator for AddLinks {
    const TAG: u32 = 36;
    const ROUND: Round = Round::Join;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    /// By [`insitu_join::links::encode_links`], for the node's IDs in the partition.
    const IS_PULLED: bool = true;
    type Argument = Bytes;
    /// That of `select`.
    type Output = Vec<NodeTuples>;

    fn is_allowed(&self, _: &Bytes, operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. }) && self.partition.is_valid()
    }

    async fn run(self, call: NodeCall, encoded_links: Bytes) -> Result<Block, GapReason> {
        let call_number = call.number;
        let add_links = move |operator: &Self, leaf: &Leaf, range| {
            if operator.partition != IdPartition::ALL {
                leaf.check_link_pull(call_number)?;
            }
            let selection = leaf.get_selection(operator.key, range)?;
            let held = match operator.has_listed_ids {
                true => Some(leaf.find_keyless_tuples(&selection)),
                false => selection.get_keyless_tuples(),
            };
            let listed = held.and_then(|held| held.tuples.ids.as_ref());
            let listed = listed.filter(|_| operator.has_listed_ids);
            let ids = listed.map_or(Vec::new(), |ids| operator.partition.select_ids(ids));
            let links = decode_links(&encoded_links, &ids).map_err(|_| GapReason::Version)?;
            leaf.add_links((operator.link_set, range), held, operator.partition, links)?;
            let select = operator.select.as_ref();
            select.map_or(Ok(Reply::default()), |select| {
                select_tuples(select, leaf, range)
            })
        };
        call.read_store(self, add_links).await
    }

    fn merge(&self, reply: &mut Reply<Self::Output>, other: Self::Output, _: &[Node]) {
        reply.output.extend(other);
    }

    fn reduce(&self, reply: &mut Reply<Self::Output>) {
        self.select.iter().for_each(|select| select.reduce(reply));
    }
}
