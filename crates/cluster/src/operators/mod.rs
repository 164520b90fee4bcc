//! What one call can ask of the nodes. Each file has one operator: its request, its authorization, its node half, its
//! output, and how two outputs merge.
//!
//! To add one, implement [`Operator`] with a new tag, and list it in `register_operators`.

pub(crate) mod add_links;
pub(crate) mod aggregate;
pub(crate) mod compare_events;
pub(crate) mod compare_traces;
pub(crate) mod count_lines;
pub(crate) mod count_templates;
pub(crate) mod fetch_step_events;
pub(crate) mod fetch_traces;
pub(crate) mod find_lines;
pub(crate) mod find_links;
pub(crate) mod get_status;
pub(crate) mod join_partition;
pub(crate) mod link_partition;
pub(crate) mod list_keyless_ids;
pub(crate) mod list_queries;
pub(crate) mod measure_traces;
pub(crate) mod probe;
pub(crate) mod read_lines;
pub(crate) mod read_link_partition;
pub(crate) mod read_outlines;
pub(crate) mod read_partition;
pub(crate) mod read_tuples;
pub(crate) mod sample_trace;
pub(crate) mod select_tuples;

use crate::fanout::{Merger, RelayKind};
use crate::leaf::{Leaf, NodeCall, TraceSet};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use insitu_join::links::Member;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, FeatureLevel, Frame, Task, Value, WireError, decode, encode};
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::sync::Arc;

/// The value is the part of a request that all targets share.
pub(crate) trait Operator: Value + Clone + Send + Sync + 'static {
    /// Identifies the operator on the wire.
    const TAG: u32;
    /// Labels its usage in `--explain`.
    const ROUND: Round;
    /// See [`Merger::is_worth_holding`].
    const IS_WORTH_HOLDING: bool = false;
    /// The part of a request that is for one target.
    type Argument: Value + Send + 'static;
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

    /// The memory of an `output` whose size the coordinator cannot plan, or else 0. See [`crate::agent::aggregate_memory`].
    fn measure_output(_output: &Self::Output) -> usize {
        0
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
}

/// The decoded content of a block.
#[derive(Default)]
pub(crate) struct Reply<Output> {
    pub output: Output,
    pub frames: Vec<Frame>,
}

impl<Output> From<Output> for Reply<Output> {
    fn from(output: Output) -> Self {
        Reply {
            output,
            frames: Vec::new(),
        }
    }
}

pub(crate) fn encode_task<O: Operator>(operator: &O, feature_level: FeatureLevel) -> Task {
    Task {
        tag: O::TAG,
        parameters: encode(operator),
        feature_level,
    }
}

/// Defines the functions that know every operator.
macro_rules! register_operators {
    ($($operator:ty),* $(,)?) => {
        /// Fails if `task` is of a level above `own_level`, where ignoring an unknown field could give a wrong reply.
        pub(crate) fn decode_task(task: &Task, own_level: FeatureLevel) -> Result<Box<dyn AnyOperator>, WireError> {
            if task.feature_level > own_level {
                return Err(WireError::Malformed);
            }
            // Two operators with one tag are an unreachable pattern, which the lints reject.
            match task.tag {
                $(<$operator>::TAG => Ok(Box::new(decode::<$operator>(&task.parameters)?)),)*
                _ => Err(WireError::Malformed),
            }
        }

        #[cfg(test)]
        pub(crate) fn describe_operators(schema: &mut insitu_protocol::description::Schema) {
            $(crate::golden::describe_operator::<$operator>(schema);)*
        }
    };
}

register_operators!(
    add_links::AddLinks,
    aggregate::AggregateLines,
    compare_events::CountSide,
    compare_events::SampleEvents,
    compare_traces::ReadTraceFeatures,
    compare_traces::SampleIds,
    count_lines::CountLines,
    count_templates::CountTemplates,
    fetch_step_events::FetchStepEvents,
    fetch_traces::FetchTraces,
    find_lines::FindLines,
    find_links::FindLinks<false>,
    find_links::FindLinks<true>,
    get_status::GetStatus,
    join_partition::JoinPartition,
    link_partition::LinkPartition,
    list_keyless_ids::ListKeylessIds,
    list_queries::ListQueries,
    measure_traces::MeasureTraces,
    probe::Probe,
    read_lines::ReadLines,
    read_link_partition::ReadLinkPartition,
    read_outlines::ReadOutlines,
    read_partition::ReadPartition,
    read_tuples::ReadTuples,
    sample_trace::SampleTrace,
    select_tuples::SelectTuples,
);

/// An [`Operator`] whose type a callee learns only from the wire.
pub(crate) trait AnyOperator: Send {
    /// Checks the authorization, and runs the node half.
    fn start(
        self: Box<Self>,
        call: NodeCall,
        argument: Bytes,
    ) -> BoxFuture<'static, Result<Block, GapReason>>;

    fn into_merger(self: Box<Self>, inventory: Arc<Inventory>) -> Box<dyn Merger>;
}

impl<O: Operator> AnyOperator for O {
    fn start(
        self: Box<Self>,
        call: NodeCall,
        argument: Bytes,
    ) -> BoxFuture<'static, Result<Block, GapReason>> {
        let run = async move {
            let argument = decode(&argument)?;
            let session = &call.session;
            let operation = &session.get_request().operation;
            let exceeds_lookup = |(traces, members): (&TraceSet, _)| {
                let ids = &session.leaf.statement.fields.ids;
                traces.exceeds_lookup(members, operation, ids, session.inventory.fingerprint_seed)
            };
            if !self.is_allowed(&argument, operation, &session.inventory)
                || self.get_traces(&argument).is_some_and(exceeds_lookup)
            {
                let cause = format!("operator {} is no part of the signed request", O::TAG);
                session.agent.record_refusal(&session.user, &cause);
                return Err(GapReason::Unauthorized);
            }
            Operator::run(*self, call, argument).await
        };
        run.boxed()
    }

    fn into_merger(self: Box<Self>, inventory: Arc<Inventory>) -> Box<dyn Merger> {
        Box::new(ReplyMerger::new(*self, inventory))
    }
}

/// Merges the blocks of one operator.
pub(crate) struct ReplyMerger<O: Operator> {
    operator: O,
    inventory: Arc<Inventory>,
    pub reply: Reply<O::Output>,
}

impl<O: Operator> ReplyMerger<O> {
    pub fn new(operator: O, inventory: Arc<Inventory>) -> Self {
        ReplyMerger {
            operator,
            inventory,
            reply: Reply::default(),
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

    fn reduce_reply(&mut self, relay: RelayKind) {
        self.operator.reduce_on_relay(&mut self.reply, relay);
    }

    fn take_reply(&mut self) -> (Bytes, Vec<Frame>) {
        let reply = std::mem::take(&mut self.reply);
        (encode(&reply.output), reply.frames)
    }
}
