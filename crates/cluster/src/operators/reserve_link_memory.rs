//! Frees a query's link memory on a node, and then waits there for a new reservation. See `engine::stages::link_memory`.

use crate::leaf::{NodeCall, Operator, OutputSize, Reply};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::runtime::to_duration;
use insitu_protocol::{Block, FeatureLevel, tag_struct};
use insitu_query::Micros;
use insitu_trust::{Inventory, Node};

/// From this level on, a node knows this operator, and waits for link memory in no other.
pub(crate) const LINK_MEMORY_LEVEL: FeatureLevel = 4;

#[derive(Clone)]
pub(crate) struct ReserveLinkMemory {
    /// Differs in each round, so that no reply is used again.
    pub number: u32,
    /// After this long, the node replies without a reservation.
    pub timeout: Micros,
    /// The node will list this many IDs, and keeps the rest of the reservation for the links that owners pull or send.
    pub listed_id_count: Option<u64>,
}
tag_struct!(ReserveLinkMemory {
    1: number,
    2: timeout,
    3: listed_id_count
});

impl Operator for ReserveLinkMemory {
    const TAG: u32 = 38;
    const ROUND: Round = Round::Join;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    const IS_MERGE_CHEAP: bool = true;
    /// The number of IDs to reserve for, each with one link.
    type Argument = u64;
    type Output = ();

    fn is_allowed(&self, _: &u64, operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. })
    }

    async fn run(self, call: NodeCall, id_count: u64) -> Result<Block, GapReason> {
        let max_wait = to_duration(self.timeout);
        (call.replace_link_memory(id_count, self.listed_id_count, max_wait)).await?;
        Ok(call.build_block(()))
    }

    fn merge(&self, _: &mut Reply<()>, (): (), _: &[Node]) {}
}
