//! Gives each node the links of the IDs that it has listed.

use super::select_tuples::{NodeTuples, SelectTuples, select_tuples};
use super::{Operator, Reply};
use crate::leaf::{IdPartition, Leaf, NodeCall, SelectionKey};
use crate::protocol::{Block, tag_struct};
use bytes::Bytes;
use insitu_join::links::decode_links;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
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
}
tag_struct!(AddLinks {
    1: key,
    2: link_set,
    3: partition,
    4: select
});

impl Operator for AddLinks {
    const TAG: u32 = 36;
    const ROUND: Round = Round::Join;
    /// By [`insitu_join::links::encode_links`], for the node's IDs in the partition.
    type Argument = Bytes;
    /// That of `select`.
    type Output = Vec<NodeTuples>;

    fn is_allowed(&self, _: &Bytes, operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. }) && self.partition.is_valid()
    }

    async fn run(self, call: NodeCall, encoded_links: Bytes) -> Result<Block, GapReason> {
        let add_links = move |operator: &Self, leaf: &Leaf, range| {
            let selection = leaf.get_selection(operator.key, range)?;
            let ids = leaf.find_keyless_tuples(&selection).ids.as_deref();
            let ids = operator.partition.select_ids(ids.unwrap_or_default());
            let links = decode_links(&encoded_links, &ids).map_err(|_| GapReason::Version)?;
            leaf.add_links(operator.link_set, range, operator.partition, links)?;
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
