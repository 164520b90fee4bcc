//! Does nothing, and so finds the nodes that have fallen silent since their last reply.

use crate::leaf::{NodeCall, Operator, OutputSize, Reply};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, tag_struct};
use insitu_trust::{Inventory, Node};

#[derive(Clone)]
pub(crate) struct Probe;
tag_struct!(Probe {});

impl Operator for Probe {
    const TAG: u32 = 1;
    const ROUND: Round = Round::Count;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    const IS_MERGE_CHEAP: bool = true;
    type Argument = ();
    type Output = ();

    fn is_allowed(&self, (): &(), _: &Operation, _: &Inventory) -> bool {
        true
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        Ok(call.build_block(()))
    }

    fn merge(&self, _: &mut Reply<()>, (): (), _: &[Node]) {}
}
