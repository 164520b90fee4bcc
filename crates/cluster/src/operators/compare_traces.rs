//! The rounds of `insitu compare PATTERN`: draw the baseline's IDs, and read the fields of a set of traces.

use super::compare_events::{Side, collect_features};
use crate::leaf::{
    Leaf, MemberList, NodeCall, Operator, OutputSize, Reply, TraceSet, narrow_window,
};
use foldhash::HashMap;
use insitu_join::links::Member;
use insitu_model::causes::features::Features;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_model::sample::TraceSample;
use insitu_model::store::{StepScan, TupleRun};
use insitu_protocol::{Block, tag_enum, tag_struct};
use insitu_query::Micros;
use insitu_query::ids::Rank;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use parking_lot::Mutex;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use thread_local::ThreadLocal;

/// Finds the IDs with the smallest [`TraceSample::get_sort_key`], which are a uniform sample that all nodes agree on.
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

/// By sort key and rank, the oldest time of an event with the ID.
type SampledIds = BTreeMap<(u64, Rank), Micros>;

type EmitRun<'a> = &'a (dyn Fn(&TupleRun) -> ControlFlow<()> + Sync);

impl SampleIds {
    /// The first `limit` IDs of `sample` among the tuples that `read` emits.
    fn collect_ids(&self, sample: TraceSample, read: impl FnOnce(EmitRun<'_>)) -> SampledIds {
        let sampled = Mutex::new(SampledIds::new());
        let max_key = AtomicU64::new(u64::MAX >> sample.bits);
        read(&|run| {
            let run_max_key = max_key.load(Relaxed);
            let mut candidates = Vec::from_iter(run.tuples.iter().filter_map(|tuple| {
                let key = TraceSample::get_sort_key(tuple.fingerprint);
                (key <= run_max_key).then_some(((key, tuple.origin.rank), tuple.time))
            }));
            candidates.sort_unstable();
            candidates.dedup_by_key(|(id, _)| *id);
            let ids = &mut *sampled.lock();
            for (id, time) in candidates.into_iter().take(self.limit as usize) {
                self.add_id(ids, id, time);
            }
            if ids.len() == self.limit as usize
                && let Some(((key, _), _)) = ids.last_key_value()
            {
                max_key.store(*key, Relaxed);
            }
            ControlFlow::Continue(())
        });
        sampled.into_inner()
    }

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
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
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
    let scans = [scan];
    let snapshot = leaf.get_snapshot();
    // The stored sample has the smallest keys, so it is enough if it has `limit` IDs.
    let ids = operator.collect_ids(TraceSample::STORED, |emit| {
        snapshot.read_sample_tuples(&scans, emit)
    });
    if ids.len() == operator.limit as usize {
        return Ok(ids.into());
    }
    let read_all = |emit: EmitRun<'_>| snapshot.read_tuples(&scans, None, emit);
    Ok((operator.collect_ids(TraceSample { bits: 0 }, read_all)).into())
}

#[derive(Clone)]
pub(crate) struct ReadTraceFeatures {
    /// A trace's index in it is its item.
    pub traces: TraceSet,
    pub side: TraceSide,
}
tag_struct!(ReadTraceFeatures { 1: traces, 2: side });

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum TraceSide {
    Matches,
    /// `candidates` are those of [`Features::list_candidates`] for the matches.
    Baseline {
        candidates: Option<Vec<u32>>,
    },
}
tag_enum!(TraceSide {
    1: Matches,
    2: Baseline { 1: candidates }
});

#[derive(Default)]
pub(crate) struct TraceFeatures {
    pub features: Features,
    /// For the matches, those of the events that match a step.
    pub services: BTreeSet<String>,
}
tag_struct!(TraceFeatures {
    1: features,
    2: services
});

impl Operator for ReadTraceFeatures {
    const TAG: u32 = 52;
    const ROUND: Round = Round::Fetch;
    const OUTPUT_SIZE: OutputSize<Self::Output> =
        OutputSize::Measured(|output| output.features.measure_size());
    const IS_WORTH_HOLDING: bool = true;
    /// Those of the traces that the node may have events of.
    type Argument = MemberList;
    type Output = TraceFeatures;

    fn is_allowed(&self, _: &MemberList, operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. })
    }

    async fn run(self, call: NodeCall, members: MemberList) -> Result<Block, GapReason> {
        let members = Arc::new(members);
        let read = move |operator: &Self, leaf: &Leaf, range| {
            Ok(read_features(operator, &members, leaf, range).into())
        };
        call.read_measured(self, read).await
    }

    fn merge(&self, reply: &mut Reply<TraceFeatures>, other: TraceFeatures, _: &[Node]) {
        reply.output.features.merge(other.features);
        reply.output.services.extend(other.services);
    }

    fn reduce(&self, reply: &mut Reply<TraceFeatures>) {
        let features = &mut reply.output.features;
        if self.side == TraceSide::Matches {
            features.pool_unique_values(self.traces.list_fingerprints().len());
        }
        features.remove_repeated_items();
    }

    fn get_window(&self, leaf: &Leaf) -> Window {
        leaf.get_timeline_window()
    }
}

fn read_features(
    operator: &ReadTraceFeatures,
    members: &[Member],
    leaf: &Leaf,
    range: Window,
) -> TraceFeatures {
    let traces = &operator.traces;
    let items: HashMap<u64, u32> = traces.list_fingerprints().into_iter().zip(0..).collect();
    let filters = leaf.statement.list_filters();
    let services = ThreadLocal::<RefCell<BTreeSet<String>>>::new();
    let mut features = collect_features(leaf, |collector| {
        leaf.visit_trace_events((traces, members), range, &|trace, parsed| {
            let Some(&item) = items.get(&trace) else {
                return;
            };
            collector.add_event(item, parsed);
            if operator.side == TraceSide::Matches
                && (filters.iter()).any(|filter| filter.matches(parsed.event, parsed.source))
            {
                let service = (parsed.event.service).unwrap_or(parsed.source.service.as_bytes());
                let service = String::from_utf8_lossy(service).into_owned();
                services.get_or_default().borrow_mut().insert(service);
            }
        })
    });
    match &operator.side {
        TraceSide::Matches => features.pool_unique_values(items.len()),
        TraceSide::Baseline { candidates } => {
            (candidates.iter()).for_each(|hashes| features.pool_other_values(hashes))
        }
    }
    TraceFeatures {
        features,
        services: services.into_iter().flat_map(RefCell::into_inner).collect(),
    }
}
