//! The rounds of `insitu compare FILTER`: count one side, and read the fields of a hash sample of it.

use super::count_lines::LineCounts;
use crate::leaf::{Leaf, NodeCall, Operator, OutputSize, Reply, Slicing, narrow_window};
use insitu_memory::{AggregateSize, LargeAggregatePermit};
use insitu_model::aggregate::{Aggregate, AggregateSpec, GroupBy};
use insitu_model::causes::Analysis;
use insitu_model::causes::features::Features;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::EventId;
use insitu_model::request::Operation;
use insitu_model::store::ParsedEvent;
use insitu_protocol::{Block, tag_enum, tag_struct};
use insitu_query::extract::Extracts;
use insitu_query::filter::Filter;
use insitu_query::syntax::{parse_filter, quote_value};
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use parking_lot::Mutex;
use std::cell::RefCell;
use thread_local::ThreadLocal;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAX_THREAD_FEATURE_BYTES: usize = 512 << 10;
const MAX_UNRESERVED_FEATURE_BYTES: usize = 1 << 20;
/// With its tables' free slots and its encoding, a sample of this size fills [`AggregateSize::Large`].
const MAX_LARGE_FEATURE_BYTES: usize = 12 << 20;

/// One side of a comparison.
#[derive(Clone)]
pub(crate) enum Side {
    Matches,
    /// `services` are those of the matches. They apply unless the request has a baseline of its own.
    Baseline {
        services: Vec<String>,
    },
}
tag_enum!(Side {
    1: Matches,
    2: Baseline { 1: services }
});

impl Side {
    /// Fails unless the signed request is a comparison. The baseline of a filter leaves its matches out.
    pub fn build_filter(&self, leaf: &Leaf) -> Result<Filter, GapReason> {
        let Some(Analysis::Compare { .. }) = &leaf.request.options.analysis else {
            return Err(GapReason::Unauthorized);
        };
        let query = leaf.statement.get_filter().cloned();
        let Side::Baseline { services } = self else {
            return query.ok_or(GapReason::Failed);
        };
        let build_service_filter = |name: &String| {
            parse_filter(&format!("service={}", quote_value(name))).map_err(|_| GapReason::Failed)
        };
        let mut filter = Filter::Or(match &leaf.statement.baseline_filter {
            Some(filter) => vec![filter.clone()],
            None => (services.iter().map(build_service_filter)).collect::<Result<_, _>>()?,
        });
        leaf.statement.fields.extracts.bind_filter(&mut filter);
        let exclusion = query.map(|query| Filter::Not(Box::new(query)));
        Ok(Filter::And([filter].into_iter().chain(exclusion).collect()))
    }
}

/// Groups by service.
pub(crate) fn build_service_spec() -> AggregateSpec {
    AggregateSpec {
        by: GroupBy::Fields(vec!["service".to_owned()]),
        ..AggregateSpec::default()
    }
}

#[derive(Clone)]
pub(crate) struct CountSide {
    pub side: Side,
}
tag_struct!(CountSide { 1: side });

#[derive(Default)]
pub(crate) struct CountedSide {
    pub counts: LineCounts,
    /// Of [`build_service_spec`].
    pub services: Aggregate,
}
tag_struct!(CountedSide {
    1: counts,
    2: services
});

impl Operator for CountSide {
    const TAG: u32 = 49;
    const ROUND: Round = Round::Count;
    const OUTPUT_SIZE: OutputSize<Self::Output> =
        OutputSize::Measured(|output| output.services.get_size_bytes());
    type Argument = ();
    type Output = CountedSide;

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Search { .. })
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        call.scan(self, Slicing::Disjoint, count_side).await
    }

    fn merge(&self, reply: &mut Reply<CountedSide>, other: CountedSide, _: &[Node]) {
        reply.output.counts.merge(other.counts);
        reply.output.services.merge(other.services);
    }
}

fn count_side(
    operator: &CountSide,
    leaf: &Leaf,
    range: Window,
) -> Result<Reply<CountedSide>, GapReason> {
    let filter = operator.side.build_filter(leaf)?;
    let window = narrow_window(leaf.request.window, range);
    let services = (leaf.get_snapshot()).aggregate(&filter, window, &build_service_spec());
    let counts = LineCounts::new(leaf.node, services.get_total());
    Ok(CountedSide { counts, services }.into())
}

#[derive(Clone)]
pub(crate) struct SampleEvents {
    pub side: Side,
    /// An event is in the sample if the hash of its identity is at most this.
    pub max_hash: u64,
}
tag_struct!(SampleEvents {
    1: side,
    2: max_hash
});

impl Operator for SampleEvents {
    const TAG: u32 = 50;
    const ROUND: Round = Round::Fetch;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Measured(Features::measure_size);
    const IS_WORTH_HOLDING: bool = true;
    type Argument = ();
    type Output = Features;

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Search { .. })
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        call.read_measured(self, sample_events).await
    }

    fn merge(&self, reply: &mut Reply<Features>, other: Features, _: &[Node]) {
        reply.output.merge(other);
    }
}

fn sample_events(
    operator: &SampleEvents,
    leaf: &Leaf,
    range: Window,
) -> Result<Reply<Features>, GapReason> {
    let filter = operator.side.build_filter(leaf)?;
    let window = narrow_window(leaf.request.window, range);
    let hash_event = |id: EventId| {
        xxh3_64_with_seed(
            &id.offset.to_le_bytes(),
            id.generation ^ u64::from(leaf.node),
        )
    };
    let features = collect_features(leaf, |collector| {
        leaf.get_snapshot().visit_sample(
            (&filter, window),
            &|id| hash_event(id) <= operator.max_hash && !collector.permit.is_refused(),
            &|parsed| collector.add_event(hash_event(parsed.id) as u32, parsed),
        )
    });
    Ok(features.into())
}

/// The features of the events that `read` adds to its collector. It runs again if it has had to wait for memory.
pub(super) fn collect_features(leaf: &Leaf, read: impl Fn(&FeatureCollector<'_>)) -> Features {
    let permit = LargeAggregatePermit::default();
    permit.run_with_retry(&leaf.work, || {
        let collector = FeatureCollector {
            extracts: &leaf.statement.fields.extracts,
            permit: &permit,
            threads: ThreadLocal::new(),
            total: Mutex::default(),
        };
        read(&collector);
        collector.finish()
    })
}

/// Takes events from several threads, which share no lock until one has [`MAX_THREAD_FEATURE_BYTES`].
pub(super) struct FeatureCollector<'a> {
    extracts: &'a Extracts,
    permit: &'a LargeAggregatePermit,
    threads: ThreadLocal<RefCell<Features>>,
    total: Mutex<Features>,
}

impl FeatureCollector<'_> {
    pub fn add_event(&self, item: u32, parsed: &ParsedEvent<'_>) {
        if self.permit.is_refused() {
            return;
        }
        let features = &mut *self.threads.get_or_default().borrow_mut();
        features.add_event(item, parsed, self.extracts);
        if features.size_bytes > MAX_THREAD_FEATURE_BYTES {
            let total = &mut *self.total.lock();
            total.merge(std::mem::take(features));
            if total.size_bytes > MAX_LARGE_FEATURE_BYTES {
                self.permit.try_acquire(AggregateSize::Huge);
            } else if total.size_bytes > MAX_UNRESERVED_FEATURE_BYTES {
                self.permit.try_acquire(AggregateSize::Large);
            }
        }
    }

    fn finish(self) -> Features {
        let mut total = self.total.into_inner();
        (self.threads.into_iter()).for_each(|features| total.merge(features.into_inner()));
        total.remove_repeated_items();
        total
    }
}
