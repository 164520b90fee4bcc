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
pub(crate) mod evaluate_spans;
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
mod packed_ids;
pub(crate) mod probe;
pub(crate) mod read_lines;
pub(crate) mod read_link_partition;
pub(crate) mod read_offered_links;
pub(crate) mod read_outlines;
pub(crate) mod read_partition;
pub(crate) mod read_spans;
mod read_suffixes;
pub(crate) mod read_tuples;
pub(crate) mod reserve_link_memory;
pub(crate) mod sample_trace;
pub(crate) mod select_tuples;

use crate::fanout::Merger;
use crate::leaf::{NodeCall, Operator, ReplyMerger, TraceSet};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use insitu_model::coverage::GapReason;
use insitu_protocol::{Block, FeatureLevel, Task, WireError, decode};
use insitu_trust::Inventory;
use std::sync::Arc;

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

        /// See [`Operator::IS_PULLED`].
        pub(crate) fn is_pulled(task: &Task) -> bool {
            $((task.tag == <$operator>::TAG && <$operator>::IS_PULLED))||*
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
    evaluate_spans::EvaluateSpans<false>,
    evaluate_spans::EvaluateSpans<true>,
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
    read_offered_links::ReadOfferedLinks,
    read_outlines::ReadOutlines,
    read_partition::ReadPartition,
    read_spans::ReadSpans<false>,
    read_spans::ReadSpans<true>,
    read_suffixes::ReadSuffixes,
    read_tuples::ReadTuples,
    reserve_link_memory::ReserveLinkMemory,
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

    /// See [`Operator::IS_MERGE_CHEAP`].
    fn is_merge_cheap(&self) -> bool;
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
                session.resources.record_refusal(&session.user, &cause);
                return Err(GapReason::Unauthorized);
            }
            Operator::run(*self, call, argument).await
        };
        run.boxed()
    }

    fn into_merger(self: Box<Self>, inventory: Arc<Inventory>) -> Box<dyn Merger> {
        Box::new(ReplyMerger::new(*self, inventory))
    }

    fn is_merge_cheap(&self) -> bool {
        O::IS_MERGE_CHEAP
    }
}
