//! Sends an owner a node's links whose children are in its partition, in the frames of the reply.

use crate::leaf::{IdPartition, Leaf, NodeCall, Operator, OutputSize, PackFilter, Reply};
use insitu_join::links::PartitionLinks;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, Frame, FrameKind, tag_struct};
use insitu_query::ids::Rank;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};

#[derive(Clone)]
pub(crate) struct ReadLinkPartition {
    /// Of the children.
    pub rank: Rank,
    pub partition: IdPartition,
    /// Contains the events to link.
    pub window: Window,
    /// The links of other children may be left out. An agent of 0.4.0 sends them.
    pub filter: Option<PackFilter>,
}
tag_struct!(ReadLinkPartition {
    1: rank,
    2: partition,
    3: window,
    4: filter
});

impl ReadLinkPartition {
    /// The reply has one frame, which `convert` makes of the links.
    pub(super) async fn send_pack(
        self,
        call: NodeCall,
        convert: impl FnOnce(&PartitionLinks) -> Result<Vec<u8>, GapReason> + Send + 'static,
    ) -> Result<Block, GapReason> {
        let call_number = call.number;
        let read_pack = move |operator: &Self, leaf: &Leaf, range| {
            let fields = &leaf.statement.fields.ids;
            if !fields.list_ranks().contains(&operator.rank) {
                return Err(GapReason::Version);
            }
            let (windows, filter) = ([operator.window, range], operator.filter.as_ref());
            let pack = leaf.read_link_pack(
                call_number,
                operator.rank,
                windows,
                operator.partition,
                filter,
            )?;
            Ok(Reply {
                output: (),
                frames: vec![Frame::new(leaf.node, FrameKind::Binary, convert(&pack)?)],
            })
        };
        let filter = self.filter.as_ref();
        let _guard = call.lock_packs(self.rank, self.partition, filter).await;
        let _permit = call.reserve_link_scan().await?;
        call.read_store(self, read_pack).await
    }
}

impl Operator for ReadLinkPartition {
    const TAG: u32 = 35;
    const ROUND: Round = Round::Join;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    const IS_PULLED: bool = true;
    type Argument = ();
    type Output = ();

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. }) && self.partition.is_valid()
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        self.send_pack(call, |links| Ok(links.encode())).await
    }

    fn merge(&self, _: &mut Reply<()>, (): (), _: &[Node]) {}

    fn get_window(&self, leaf: &Leaf) -> Window {
        self.get_read_window(leaf, Window::ALL)
    }

    /// Pairs are read in whole hours, so this may start before `range`.
    fn get_read_window(&self, leaf: &Leaf, range: Window) -> Window {
        leaf.get_link_context(self.window, range).get_pair_window()
    }
}
