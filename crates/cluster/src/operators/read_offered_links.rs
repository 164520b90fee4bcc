//! Offers an owner a node's links, and sends those that it selects. See [`insitu_join::links::OfferedLinks`].

use super::read_link_partition::ReadLinkPartition;
use crate::leaf::{NodeCall, Operator, OutputSize, Reply};
use bytes::Bytes;
use insitu_join::links::{PartitionLinks, answer_selection, encode_offer};
use insitu_join::presence::prefixes::PrefixBits;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, FeatureLevel, tag_struct};
use insitu_trust::{Inventory, Node};

/// From this level on, a node knows [`ReadOfferedLinks`].
pub(crate) const OFFER_LEVEL: FeatureLevel = 4;

#[derive(Clone)]
pub(crate) struct ReadOfferedLinks {
    pub pack: ReadLinkPartition,
    pub prefix_bits: u8,
}
tag_struct!(ReadOfferedLinks {
    1: pack,
    2: prefix_bits
});

impl Operator for ReadOfferedLinks {
    const TAG: u32 = 39;
    const ROUND: Round = Round::Join;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    const IS_PULLED: bool = true;
    /// The selection. If it is empty, the reply is the offer.
    type Argument = Bytes;
    type Output = ();

    fn is_allowed(&self, _: &Bytes, operation: &Operation, inventory: &Inventory) -> bool {
        self.pack.is_allowed(&(), operation, inventory)
    }

    async fn run(self, call: NodeCall, selection: Bytes) -> Result<Block, GapReason> {
        let bits = PrefixBits::new(self.prefix_bits).ok_or(GapReason::Version)?;
        let convert = move |links: &PartitionLinks| match selection.is_empty() {
            true => Ok(encode_offer(links, bits)),
            false => answer_selection(links, &selection).map_err(|_| GapReason::Failed),
        };
        self.pack.send_pack(call, convert).await
    }

    fn merge(&self, _: &mut Reply<()>, (): (), _: &[Node]) {}
}
