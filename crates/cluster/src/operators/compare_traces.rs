//! The rounds of `insitu compare PATTERN`: draw the baseline's IDs, and read the fields of a set of traces.

use super::compare_events::Side;
use super::{Operator, Reply};
use crate::leaf::{Leaf, NodeCall, TraceSet, narrow_window};
use crate::protocol::{Block, tag_struct};
use insitu_join::links::Member;
use insitu_model::causes::features::Features;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_model::store::{StepScan, TupleRun};
use insitu_query::Micros;
use insitu_query::ids::Rank;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Finds the IDs with the smallest fingerprints, which are a uniform sample that all nodes agree on.
#[derive(Clone)]
pub(crate) struct SampleIds {
    pub baseline: Side,
    pub since: Micros,
    pub limit: u32,
}
tag_struct!(SampleIds {
    1: baseline,
    2: since,
    3: limit
});

/// By fingerprint and rank, the oldest time of an event with the ID.
type SampledIds = BTreeMap<(u64, Rank), Micros>;

impl SampleIds {
    fn add_id(&self, ids: &mut SampledIds, id: (u64, Rank), time: Micros) {
        let oldest_time = ids.entry(id).or_insert(time);
        *oldest_time = time.min(*oldest_time);
        if ids.len() > self.limit as usize {
            ids.pop_last();
        }
    }
}

impl Operator for SampleIds {
    const TAG: u32 = 51;
    const ROUND: Round = Round::Fetch;
    type Argument = ();
    type Output = SampledIds;

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. })
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        call.read_store(self, sample_ids).await
    }

    fn merge(&self, reply: &mut Reply<SampledIds>, other: SampledIds, _: &[Node]) {
        for (id, time) in other {
            self.add_id(&mut reply.output, id, time);
        }
    }
}

fn sample_ids(
    operator: &SampleIds,
    leaf: &Leaf,
    range: Window,
) -> Result<Reply<SampledIds>, GapReason> {
    let window = Window {
        since: operator.since,
        ..leaf.request.window
    };
    let scan = StepScan {
        filter: operator.baseline.build_filter(leaf)?,
        window: narrow_window(window.intersect(leaf.request.window), range),
    };
    let sampled = Mutex::new(SampledIds::new());
    let max_fingerprint = AtomicU64::new(u64::MAX);
    let add_run = |run: &TupleRun| {
        let tuples = run.tuples.iter();
        for tuple in tuples.filter(|tuple| tuple.fingerprint <= max_fingerprint.load(Relaxed)) {
            let ids = &mut *sampled.lock();
            operator.add_id(ids, (tuple.fingerprint, tuple.origin.rank), tuple.time);
            if ids.len() == operator.limit as usize
                && let Some(((fingerprint, _), _)) = ids.last_key_value()
            {
                max_fingerprint.store(*fingerprint, Relaxed);
            }
        }
        ControlFlow::Continue(())
    };
    leaf.get_snapshot().read_tuples(&[scan], None, &add_run);
    Ok(sampled.into_inner().into())
}

#[derive(Clone)]
pub(crate) struct ReadTraceFeatures {
    /// A trace's index in it is its item.
    pub traces: TraceSet,
}
tag_struct!(ReadTraceFeatures { 1: traces });

#[derive(Default)]
pub(crate) struct TraceFeatures {
    pub features: Features,
    /// Those of the events that match a step.
    pub services: BTreeSet<String>,
}
tag_struct!(TraceFeatures {
    1: features,
    2: services
});

impl Operator for ReadTraceFeatures {
    const TAG: u32 = 52;
    const ROUND: Round = Round::Fetch;
    /// Those of the traces that the node may have events of.
    type Argument = Vec<Member>;
    type Output = TraceFeatures;

    fn is_allowed(&self, _: &Vec<Member>, operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. })
    }

    async fn run(self, call: NodeCall, members: Vec<Member>) -> Result<Block, GapReason> {
        let read = move |operator: &Self, leaf: &Leaf, range| {
            Ok(read_features(&operator.traces, &members, leaf, range).into())
        };
        call.read_store(self, read).await
    }

    fn merge(&self, reply: &mut Reply<TraceFeatures>, other: TraceFeatures, _: &[Node]) {
        reply.output.features.merge(other.features);
        reply.output.services.extend(other.services);
    }

    fn get_window(&self, leaf: &Leaf) -> Window {
        leaf.get_timeline_window()
    }
}

fn read_features(
    traces: &TraceSet,
    members: &[Member],
    leaf: &Leaf,
    range: Window,
) -> TraceFeatures {
    let items: HashMap<u64, u32> = traces.list_fingerprints().into_iter().zip(0..).collect();
    let filters = leaf.statement.list_filters();
    let output = Mutex::new(TraceFeatures::default());
    leaf.visit_trace_events((traces, members), range, &|trace, parsed| {
        let Some(&item) = items.get(&trace) else {
            return;
        };
        let is_match = (filters.iter()).any(|filter| filter.matches(parsed.event, parsed.source));
        let output = &mut *output.lock();
        (output.features).add_event(item, parsed, &leaf.statement.fields.extracts);
        if is_match {
            let service = (parsed.event.service).unwrap_or(parsed.source.service.as_bytes());
            (output.services).insert(String::from_utf8_lossy(service).into_owned());
        }
    });
    let mut output = output.into_inner();
    output.features.remove_repeated_items();
    output
}
