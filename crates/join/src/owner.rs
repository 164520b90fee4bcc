//! An owner's work: groups its partition's tuples by trace, and evaluates each trace.
//!
//! Batches stay encoded until all have arrived. Each *pass* then decodes one hash range of every batch, which
//! is small enough for its tuples and its hash table to stay in the CPU's cache.

use crate::batch_reader::{BatchReader, DecodedTuples, HashRange};
use crate::clocks::TraceEvent;
use crate::collector::{Collector, JoinResult, MAX_MATCHES, Matches};
use crate::column_search::ColumnSearch;
use crate::evaluator::{Evaluator, MatchContext, Outcome};
use crate::steps::{could_match, get_repeated_steps, get_required_steps};
use crate::trace_duration::{assume_either_dating, measure_duration};
use crate::trace_table::{TraceSteps, TraceTable};
use crate::{DecodeError, select_indexes};
use insitu_model::aggregate::AggregateSpec;
use insitu_model::facts::{EventFacts, FactSpec};
use insitu_model::store::Work;
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// A pass of this many tuples fits the L2 cache.
const CACHED_PASS_TUPLES: usize = 20 << 10;
/// A smaller pass is faster still, as long as it takes this many tuples from the average batch.
const MIN_PIECE_TUPLES: usize = 256;
/// Bounds the memory of all threads to about 40 MB.
const MAX_PASS_TUPLES: usize = 128 << 10;
const MIN_THREAD_BYTES: usize = 192 << 10;
const MAX_THREADS: usize = 4;

pub struct JoinRequest<'a> {
    pub context: MatchContext<'a>,
    /// How many of the first matches to return. All that tie with the last one are returned too.
    pub limit: usize,
    /// The oldest match is the first, and not the newest.
    pub is_reversed: bool,
    /// Matches of a higher [rank](crate::Winner::get_rank) are counted but not returned, which continues an earlier page.
    pub max_rank: Micros,
    /// The tuples carry the groups of [`FactSpec::new`] for it and the pattern.
    pub aggregate: Option<&'a AggregateSpec>,
    /// Leaves out the matches that are not certain, given [`MatchContext::has_gaps`].
    pub only_certain: bool,
    pub work: &'a Work,
}

/// The fingerprints of the tuples that have one of `steps`, to build an [`crate::IdFilter`] from. A few may repeat.
pub fn read_fingerprints(
    batches: &[(u32, &[u8])],
    steps: StepMask,
) -> Result<Vec<u64>, DecodeError> {
    let reader = BatchReader::parse(batches)?;
    let mut fingerprints = Vec::with_capacity(reader.count_decoded_tuples(0));
    let (bits, mut tuples) = (choose_pass_bits(&reader), DecodedTuples::default());
    for index in 0..1 << bits {
        reader.decode_range(HashRange { index, bits }, &mut tuples);
        let pairs = tuples.get_fingerprints().iter().zip(tuples.get_events());
        fingerprints.extend(
            pairs
                .filter(|(_, event)| event.steps & steps != 0)
                .map(|pair| pair.0),
        );
    }
    // The events of a trace are close in a file, and so usually adjacent in a slice.
    fingerprints.dedup();
    Ok(fingerprints)
}

/// The number of threads that are worth starting for [`join_passes`] on `batches`.
pub fn count_useful_threads(batches: &[(u32, &[u8])]) -> usize {
    let byte_count: usize = batches.iter().map(|(_, batch)| batch.len()).sum();
    (byte_count / MIN_THREAD_BYTES).clamp(1, MAX_THREADS)
}

/// Evaluates the pattern on `batches`, each with the index of its node. No tuple may occur twice.
pub fn join_batches(
    request: &JoinRequest<'_>,
    batches: &[(u32, &[u8])],
) -> Result<JoinResult, DecodeError> {
    join_passes(request, batches, &AtomicUsize::new(0))
}

/// One thread's share of [`join_batches`]. The threads share `next_pass`, which starts at 0, and their results
/// are to be merged.
pub fn join_passes(
    request: &JoinRequest<'_>,
    batches: &[(u32, &[u8])],
    next_pass: &AtomicUsize,
) -> Result<JoinResult, DecodeError> {
    let reader = &BatchReader::parse(batches)?;
    let (bits, mut joiner) = (choose_pass_bits(reader), Joiner::new(request));
    let (mut tuples, mut table) = (DecodedTuples::default(), TraceTable::default());
    while let index = next_pass.fetch_add(1, Relaxed)
        && index < 1 << bits
        && !request.work.is_cancelled.load(Relaxed)
    {
        reader.decode_range(HashRange { index, bits }, &mut tuples);
        let (fingerprints, events) = (tuples.get_fingerprints(), tuples.get_events());
        table.group_tuples(fingerprints, events);
        joiner.evaluate_traces(&Pass {
            reader,
            tuples: &tuples,
            fingerprints,
            events,
            table: &table,
        });
        request.work.progress.fetch_add(1, Relaxed);
    }
    Ok(joiner.collector.finish())
}

/// The tuples of one hash range, grouped by trace.
pub(crate) struct Pass<'a> {
    reader: &'a BatchReader<'a>,
    tuples: &'a DecodedTuples,
    pub fingerprints: &'a [u64],
    pub events: &'a [TraceEvent],
    pub table: &'a TraceTable,
}

impl<'a> Pass<'a> {
    /// The events of `trace`, each with its facts.
    pub fn iterate_facts(
        &self,
        trace: u32,
        spec: &FactSpec,
    ) -> impl Iterator<Item = (TraceEvent, EventFacts<'a>)> {
        self.table.iterate_tuples(trace).map(|tuple| {
            let group = self.reader.get_group(self.tuples, tuple);
            (self.events[tuple], spec.decode_facts(group))
        })
    }
}

/// The logarithm of the number of passes. A batch with fewer slices than passes is decoded several times.
fn choose_pass_bits(reader: &BatchReader<'_>) -> u8 {
    let (tuple_count, mut bits) = (reader.count_decoded_tuples(0), 0);
    let preferred_count = CACHED_PASS_TUPLES.min(2 * MIN_PIECE_TUPLES * reader.count_batches());
    while tuple_count >> bits > MAX_PASS_TUPLES
        || tuple_count >> bits > preferred_count
            && reader.count_decoded_tuples(bits + 1) <= tuple_count + tuple_count / 4
    {
        bits += 1;
    }
    bits
}

/// Evaluates the traces of one thread's passes.
struct Joiner<'a> {
    context: MatchContext<'a>,
    work: &'a Work,
    evaluator: Evaluator<'a>,
    column_search: Option<ColumnSearch>,
    collector: Collector<'a>,
    facts: FactSpec,
    /// The pattern's own and that of undecided IDs, without the auxiliary step.
    pattern_steps: StepMask,
    required_steps: StepMask,
    repeated_steps: StepMask,
    selected_traces: Vec<u32>,
    events: Vec<TraceEvent>,
    timed_events: Vec<(TraceEvent, Micros)>,
}

impl<'a> Joiner<'a> {
    fn new(request: &'a JoinRequest<'a>) -> Joiner<'a> {
        let context = request.context;
        Joiner {
            context,
            work: request.work,
            evaluator: Evaluator::new(context),
            column_search: ColumnSearch::new(context.pattern)
                .filter(|_| context.ambiguous_logs.is_empty()),
            collector: Collector::new(request),
            facts: FactSpec::new(context.pattern, request.aggregate),
            pattern_steps: !StepMask::MAX.unbounded_shl(context.pattern.steps.len() as u32)
                | context.pattern.get_undecided_mask(),
            required_steps: get_required_steps(&context.pattern.root),
            repeated_steps: get_repeated_steps(&context.pattern.root),
            selected_traces: Vec::new(),
            events: Vec::new(),
            timed_events: Vec::new(),
        }
    }

    fn evaluate_traces(&mut self, pass: &Pass<'_>) {
        let (trace_steps, steps, mut matches) =
            (&pass.table.trace_steps, self.required_steps, Matches::new());
        let mut column_steps = TraceSteps::default();
        let mut undecided_traces = Vec::new();
        if let Some(search) = &mut self.column_search {
            column_steps = TraceSteps::from_one_to_one(steps);
            select_indexes(
                trace_steps.iter().map(|&trace| trace == column_steps),
                &mut self.selected_traces,
            );
            for chunk in self.selected_traces.chunks(MAX_MATCHES) {
                search.find_matches(&self.context, pass, chunk, &mut matches);
                self.collector.add_matches(&mut matches, pass);
            }
            undecided_traces.append(&mut search.undecided_traces);
        }
        let repeated_steps = self.repeated_steps;
        let needs_search = trace_steps
            .iter()
            .map(|&trace| trace.may_have(steps, repeated_steps) & (trace != column_steps));
        // This loop vectorizes, and the selection does not.
        if needs_search.clone().map(u32::from).sum::<u32>() == 0 && undecided_traces.is_empty() {
            return;
        }
        select_indexes(needs_search, &mut self.selected_traces);
        self.selected_traces.append(&mut undecided_traces);
        let root = &self.context.pattern.root;
        if !could_match(root, steps) {
            self.selected_traces
                .retain(|&trace| could_match(root, trace_steps[trace as usize].get_steps()));
        }
        for chunk in self.selected_traces.chunks(MAX_MATCHES) {
            matches.replace_with(chunk.iter().filter_map(|&trace| {
                // The search of one trace can take 100 ms.
                if self.work.is_cancelled.load(Relaxed) {
                    return None;
                }
                self.events.clear();
                pass.table
                    .iterate_tuples(trace)
                    .filter(|&tuple| pass.events[tuple].steps & self.pattern_steps != 0)
                    .for_each(|tuple| self.events.push(pass.events[tuple]));
                if self.facts.needs_durations {
                    let facts = pass.iterate_facts(trace, &self.facts);
                    self.timed_events.clear();
                    (self.timed_events).extend(facts.filter_map(|(event, facts)| {
                        let stated = facts.duration?;
                        Some(match facts.lacks_dating {
                            true => (assume_either_dating(event, stated), stated),
                            false => (event, stated),
                        })
                    }));
                    self.evaluator.duration =
                        measure_duration(&mut self.timed_events, self.context.clocks);
                    self.evaluator.has_unpaired_duration =
                        self.timed_events.iter().any(|(event, _)| event.is_unpaired);
                }
                let (outcome, match_time) =
                    match pass.tuples.is_thinned(pass.fingerprints[trace as usize]) {
                        true => (self.evaluator)
                            .evaluate_subset(&mut self.events, self.facts.field.is_some())?,
                        false
                            if (self.evaluator)
                                .may_be_in_doubt(trace_steps[trace as usize].get_steps()) =>
                        {
                            self.evaluator.evaluate_with_doubt(&mut self.events)?
                        }
                        false => self.evaluator.evaluate(&mut self.events)?,
                    };
                if outcome == Outcome::Undecided {
                    self.collector.add_undecided_match();
                }
                Some((true, trace, match_time, outcome.get_verdict()))
            }));
            self.collector.add_matches(&mut matches, pass);
        }
    }
}
