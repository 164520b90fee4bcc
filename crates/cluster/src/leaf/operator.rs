//! The interface of what one call can ask of the nodes, and the merge of its replies.

use super::reply::Reply;
use super::{Leaf, NodeCall, TraceSet};
use crate::fanout::{Merger, RelayKind};
use bytes::Bytes;
use insitu_join::links::Member;
use insitu_memory::{MemoryPool, Purpose, Reservation};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, FeatureLevel, Frame, Task, Value, WireError, decode, encode};
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::sync::Arc;

/// How the memory of an operator's output is accounted for.
pub(crate) enum OutputSize<Output> {
    /// It has a few values for each node, or the request limits its bytes. The stage sizes that request, and reserves for it.
    Bounded,
    /// Only the logs decide its size, which this function returns in bytes. Each node that holds the output reserves that.
    /// See [`crate::resources::aggregate_memory`].
    Measured(fn(&Output) -> usize),
}

impl<Output> OutputSize<Output> {
    /// The bytes to reserve for `output`.
    pub fn measure_output(&self, output: &Output) -> usize {
        match self {
            OutputSize::Bounded => 0,
            OutputSize::Measured(measure) => measure(output),
        }
    }

    pub const fn is_measured(&self) -> bool {
        matches!(self, OutputSize::Measured(_))
    }
}

/// The value is the part of a request that all targets share.
pub(crate) trait Operator: Value + Clone + Send + Sync + 'static {
    /// Identifies the operator on the wire.
    const TAG: u32;
    /// Labels its usage in `--explain`.
    const ROUND: Round;
    const OUTPUT_SIZE: OutputSize<Self::Output>;
    /// See [`Merger::is_worth_holding`].
    const IS_WORTH_HOLDING: bool = false;
    /// Its merge only moves frames and a few numbers for each node, so a relay runs on the network thread. On a busy core,
    /// each change of the thread waits in the run queue.
    const IS_MERGE_CHEAP: bool = false;
    /// Owners pull with it. Their tokens allow no other operator, so it must return no line.
    const IS_PULLED: bool = false;
    /// The part of a request that is for one target.
    type Argument: PartialEq + Value + Send + 'static;
    /// The default is the output of no node.
    type Output: Value + Default + Send + 'static;

    /// Whether the request reveals no more than the user's signed `operation` does.
    fn is_allowed(
        &self,
        argument: &Self::Argument,
        operation: &Operation,
        inventory: &Inventory,
    ) -> bool;

    /// The traces whose lines the request reads, with their members.
    fn get_traces<'a>(&'a self, _: &'a Self::Argument) -> Option<(&'a TraceSet, &'a [Member])> {
        None
    }

    /// The node half. It depends only on the request, the call's range and the snapshot, so its reply may be cached.
    fn run(
        self,
        call: NodeCall,
        argument: Self::Argument,
    ) -> impl Future<Output = Result<Block, GapReason>> + Send;

    /// Adds the output of other nodes to `reply`, which already has their frames. The order must not matter.
    fn merge(&self, reply: &mut Reply<Self::Output>, other: Self::Output, nodes: &[Node]);

    /// Whether a node may answer a first round with less than it knows. It then sets [`Leaf::has_provisional_reply`], and the
    /// same operator without this flag starts another scan.
    fn allows_provisional_reply(&self) -> bool {
        false
    }

    /// Lets a relay shrink a merged `reply` before it sends it.
    fn reduce(&self, _reply: &mut Reply<Self::Output>) {}

    /// What a relay of `kind` does before it sends each `reply` of one call. By default a gateway does nothing, since
    /// its region's relays have kept to their shares.
    fn reduce_on_relay(&mut self, reply: &mut Reply<Self::Output>, kind: RelayKind) {
        if kind != RelayKind::Gateway {
            self.reduce(reply);
        }
    }

    /// The range whose gaps affect the reply.
    fn get_window(&self, leaf: &Leaf) -> Window {
        leaf.get_searched_window()
    }

    /// The content that a call with `range` reads, and so has the indexer build first.
    fn get_read_window(&self, leaf: &Leaf, range: Window) -> Window {
        self.get_window(leaf).intersect(range)
    }
}

pub(crate) fn encode_task<O: Operator>(operator: &O, feature_level: FeatureLevel) -> Task {
    Task {
        tag: O::TAG,
        parameters: encode(operator),
        feature_level,
    }
}

/// Merges the blocks of one operator.
pub(crate) struct ReplyMerger<O: Operator> {
    operator: O,
    inventory: Arc<Inventory>,
    pub reply: Reply<O::Output>,
    /// See [`Merger::reserve_reply`].
    reservation: Option<Reservation>,
}

impl<O: Operator> ReplyMerger<O> {
    pub fn new(operator: O, inventory: Arc<Inventory>) -> Self {
        ReplyMerger {
            operator,
            inventory,
            reply: Reply::default(),
            reservation: None,
        }
    }

    pub fn add_decoded(&mut self, other: Reply<O::Output>) {
        self.reply.frames.extend(other.frames);
        self.operator
            .merge(&mut self.reply, other.output, &self.inventory.nodes);
    }
}

impl<O: Operator> Merger for ReplyMerger<O> {
    fn add_reply(&mut self, output: &[u8], frames: Vec<Frame>) -> Result<(), WireError> {
        let output = decode(output)?;
        self.add_decoded(Reply { output, frames });
        Ok(())
    }

    fn is_worth_holding(&self) -> bool {
        O::IS_WORTH_HOLDING
    }

    fn reserve_reply(&mut self) -> bool {
        if !O::OUTPUT_SIZE.is_measured() {
            return false;
        }
        let budget = MemoryPool::get_process_pool().get_budget(Purpose::Retained);
        let byte_count = O::OUTPUT_SIZE.measure_output(&self.reply.output) as u64;
        // An aggregate has its own size limit, and must fit beside this node's own kept reply.
        (self
            .reservation
            .get_or_insert_with(|| budget.create_empty_reservation()))
        .try_resize(byte_count.min(budget.get_capacity() / 2))
    }

    fn reduce_reply(&mut self, relay: RelayKind) {
        self.operator.reduce_on_relay(&mut self.reply, relay);
    }

    fn take_reply(&mut self) -> (Bytes, Vec<Frame>) {
        let (reply, _reservation) = (std::mem::take(&mut self.reply), self.reservation.take());
        (encode(&reply.output), reply.frames)
    }
}
