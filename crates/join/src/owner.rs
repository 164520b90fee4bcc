//! An owner's work: groups its partition's tuples by trace, and evaluates each trace.
//!
//! Batches stay encoded until all have arrived. Each *pass* then decodes one hash range of every batch, which
//! is small enough for its tuples and its hash table to stay in the CPU's cache.

use crate::DecodeError;
use crate::batch::{BatchReader, DecodedTuples, HashRange};
use crate::clocks::TraceEvent;
use crate::collector::{Collector, JoinResult, Winner};
use crate::column_search::{ColumnResults, ColumnSearch, MAX_TRACES};
use crate::evaluator::{Evaluator, MatchContext, Outcome, Verdict};
use crate::steps::{could_match, get_required_steps};
use crate::trace_table::{SelectedTraces, TraceTable};
use insitu_query::Micros;
use insitu_query::aggregate::AggregateSpec;
use insitu_query::pattern::StepMask;
use insitu_query::store::Work;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// A pass of this many tuples fits the L2 cache.
const CACHED_PASS_TUPLES: usize = 12 << 10;
/// Bounds the memory of all threads to about 40 MB.
const MAX_PASS_TUPLES: usize = 128 << 10;
const MIN_THREAD_BYTES: usize = 192 << 10;
const MAX_THREADS: usize = 4;

pub struct JoinRequest<'a> {
    pub context: MatchContext<'a>,
    /// How many of the newest matches to return. All that tie with the last one are returned too.
    pub limit: usize,
    /// Newer matches are counted but not returned, which continues an earlier page.
    pub max_match_time: Micros,
    /// A trace's group is the value on its latest event that has one and matches a step that is not negated.
    pub aggregate: Option<&'a AggregateSpec>,
    pub work: &'a Work,
}

/// The distinct fingerprints of the tuples that have one of `steps`, to build an [`crate::IdFilter`] from.
pub fn read_fingerprints(batches: &[(u32, &[u8])], steps: StepMask) -> Result<Vec<u64>, DecodeError> {
    let (mut fingerprints, mut selection) = (Vec::new(), SelectedTraces::default());
    visit_passes(batches, &AtomicUsize::new(0), &Work::default(), |tuples, table| {
        table.select_traces(0, false, &mut selection);
        let traces = selection.others.iter().filter(|&&trace| table.get_steps(trace) & steps != 0);
        fingerprints.extend(traces.map(|&trace| tuples.fingerprints[trace as usize]));
    })?;
    Ok(fingerprints)
}

/// The number of threads that are worth starting for [`join_passes`] on `batches`.
pub fn count_useful_threads(batches: &[(u32, &[u8])]) -> usize {
    let byte_count: usize = batches.iter().map(|(_, batch)| batch.len()).sum();
    (byte_count / MIN_THREAD_BYTES).clamp(1, MAX_THREADS)
}

/// Evaluates the pattern on `batches`, each with the index of its node. No tuple may occur twice.
pub fn join_batches(request: &JoinRequest<'_>, batches: &[(u32, &[u8])]) -> Result<JoinResult, DecodeError> {
    join_passes(request, batches, &AtomicUsize::new(0))
}

/// One thread's share of [`join_batches`]. The threads share `next_pass`, which starts at 0, and their results
/// are to be merged.
pub fn join_passes(
    request: &JoinRequest<'_>,
    batches: &[(u32, &[u8])],
    next_pass: &AtomicUsize,
) -> Result<JoinResult, DecodeError> {
    let mut joiner = Joiner::new(request);
    visit_passes(batches, next_pass, request.work, |tuples, table| joiner.evaluate_traces(tuples, table))?;
    Ok(joiner.collector.finish())
}

/// Decodes and groups each pass that `next_pass` gives this thread, until `work` is cancelled.
fn visit_passes(
    batches: &[(u32, &[u8])],
    next_pass: &AtomicUsize,
    work: &Work,
    mut visit: impl FnMut(&DecodedTuples<'_>, &TraceTable),
) -> Result<(), DecodeError> {
    let readers = batches.iter().map(|&(node, batch)| BatchReader::parse(node, batch));
    let readers = readers.collect::<Result<Vec<_>, _>>()?;
    let pass_bits = choose_pass_bits(&readers);
    let (mut tuples, mut table) = (DecodedTuples::default(), TraceTable::default());
    while let pass = next_pass.fetch_add(1, Relaxed)
        && pass < 1 << pass_bits
        && !work.is_cancelled.load(Relaxed)
    {
        tuples.truncate(0);
        let range = HashRange { index: pass, bits: pass_bits };
        readers.iter().for_each(|reader| reader.prefetch_range(range));
        readers.iter().try_for_each(|reader| reader.decode_range(range, &mut tuples))?;
        table.group_tuples(&tuples.fingerprints, &tuples.events);
        visit(&tuples, &table);
        work.progress.fetch_add(1, Relaxed);
    }
    Ok(())
}

/// The logarithm of the number of passes. A batch with fewer slices than passes is decoded several times.
fn choose_pass_bits(readers: &[BatchReader<'_>]) -> u8 {
    let count_decoded_tuples = |pass_bits: u8| -> usize {
        let headers = readers.iter().map(|reader| &reader.header);
        headers
            .map(|header| usize::from(header.tuple_count) << pass_bits.saturating_sub(header.slice_bits))
            .sum()
    };
    let (tuple_count, mut pass_bits) = (count_decoded_tuples(0), 0);
    while tuple_count >> pass_bits > MAX_PASS_TUPLES
        || tuple_count >> pass_bits > CACHED_PASS_TUPLES
            && count_decoded_tuples(pass_bits + 1) <= tuple_count + tuple_count / 2
    {
        pass_bits += 1;
    }
    pass_bits
}

/// Evaluates the traces of one thread's passes.
struct Joiner<'a> {
    context: MatchContext<'a>,
    evaluator: Evaluator<'a>,
    column_search: Option<ColumnSearch>,
    collector: Collector<'a>,
    required_steps: StepMask,
    selection: SelectedTraces,
    events: Vec<TraceEvent>,
}

/// The matches among at most [`MAX_TRACES`] traces.
struct Matches {
    winners: [Winner; MAX_TRACES],
    last_tuples: [u32; MAX_TRACES],
    count: usize,
}

impl Matches {
    /// Does nothing unless `is_match`, but has no branch on it.
    #[inline]
    fn push_if(&mut self, is_match: bool, winner: Winner, last_tuple: u32) {
        let index = self.count % MAX_TRACES;
        (self.winners[index], self.last_tuples[index]) = (winner, last_tuple);
        self.count += usize::from(is_match);
    }
}

impl<'a> Joiner<'a> {
    fn new(request: &'a JoinRequest<'a>) -> Joiner<'a> {
        let context = request.context;
        Joiner {
            context,
            evaluator: Evaluator::new(context),
            column_search: ColumnSearch::new(context.pattern),
            collector: Collector::new(request),
            required_steps: get_required_steps(&context.pattern.root),
            selection: SelectedTraces::default(),
            events: Vec::new(),
        }
    }

    fn evaluate_traces(&mut self, tuples: &DecodedTuples<'_>, table: &TraceTable) {
        let mut selection = std::mem::take(&mut self.selection);
        table.select_traces(self.required_steps, self.column_search.is_some(), &mut selection);
        self.collect_matches(&selection.one_to_one, tuples, table, Joiner::match_by_column);
        self.collect_matches(&selection.others, tuples, table, Joiner::match_by_trace);
        self.selection = selection;
    }

    fn collect_matches(
        &mut self,
        traces: &[u32],
        tuples: &DecodedTuples<'_>,
        table: &TraceTable,
        find_matches: fn(&mut Self, &[u32], &DecodedTuples<'_>, &TraceTable, &mut Matches),
    ) {
        let placeholder = Winner { match_time: 0, fingerprint: 0, verdict: Verdict::Possible };
        let mut matches =
            Matches { winners: [placeholder; MAX_TRACES], last_tuples: [0; MAX_TRACES], count: 0 };
        let positive_steps = self.evaluator.positive_steps;
        for chunk in traces.chunks(MAX_TRACES) {
            matches.count = 0;
            find_matches(self, chunk, tuples, table, &mut matches);
            self.collector.add_matches(&matches.winners[..matches.count], |index| {
                let groups = table.iterate_tuples(matches.last_tuples[index]).filter_map(|tuple| {
                    let event =
                        Some(tuples.events[tuple]).filter(|event| event.steps & positive_steps != 0)?;
                    Some((event, (*tuples.groups.get(tuple)?)?))
                });
                groups.max().map(|(_, group)| group)
            });
        }
    }

    fn match_by_column(
        &mut self,
        traces: &[u32],
        tuples: &DecodedTuples<'_>,
        table: &TraceTable,
        matches: &mut Matches,
    ) {
        let Some(search) = &mut self.column_search else { return };
        let ColumnResults { outcomes, match_times } =
            &search.evaluate_traces(traces, table, &tuples.events, self.context.clocks);
        let window = self.context.window;
        for ((&trace, outcome), &match_time) in traces.iter().zip(outcomes).zip(match_times) {
            let verdict = if outcome.is_certain { Verdict::Certain } else { Verdict::Possible };
            let winner = Winner { match_time, fingerprint: tuples.fingerprints[trace as usize], verdict };
            matches.push_if(outcome.is_possible & window.contains(match_time), winner, trace);
        }
    }

    fn match_by_trace(
        &mut self,
        traces: &[u32],
        tuples: &DecodedTuples<'_>,
        table: &TraceTable,
        matches: &mut Matches,
    ) {
        let root = &self.context.pattern.root;
        let has_alternatives = !could_match(root, self.required_steps);
        for &trace in
            traces.iter().filter(|&&trace| !has_alternatives || could_match(root, table.get_steps(trace)))
        {
            self.events.clear();
            self.events.extend(table.iterate_tuples(trace).map(|tuple| tuples.events[tuple]));
            let Some((outcome, match_time)) = self.evaluator.evaluate(&mut self.events) else { continue };
            if outcome == Outcome::Undecided {
                self.collector.add_undecided_match();
            }
            let fingerprint = tuples.fingerprints[trace as usize];
            matches.push_if(true, Winner { match_time, fingerprint, verdict: outcome.get_verdict() }, trace);
        }
    }
}
