//! Sends selected tuples to the coordinator, in the frames of the reply.

use crate::leaf::{Leaf, NodeCall, Operator, OutputSize, Reply, SelectionKey};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, tag_struct};
use insitu_query::pattern::StepMask;
use insitu_trust::{Inventory, Node};

#[derive(Clone)]
pub(crate) struct ReadTuples {
    /// Only the tuples with one of these steps are sent.
    pub steps: StepMask,
}
tag_struct!(ReadTuples { 1: steps });

impl Operator for ReadTuples {
    const TAG: u32 = 9;
    const ROUND: Round = Round::Join;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    const IS_MERGE_CHEAP: bool = true;
    type Argument = SelectionKey;
    type Output = ();

    fn is_allowed(&self, _: &SelectionKey, operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. })
    }

    async fn run(self, call: NodeCall, key: SelectionKey) -> Result<Block, GapReason> {
        let encode_selection = move |operator: &Self, leaf: &Leaf, range| {
            let frames = leaf.encode_steps(&*leaf.get_selection(key, range)?, operator.steps);
            Ok(Reply { output: (), frames })
        };
        call.read_store(self, encode_selection).await
    }

    fn merge(&self, _: &mut Reply<()>, (): (), _: &[Node]) {}
}
