//! Finds each trace's verdict, duration, group and calls from its outline.

use super::OutlineSpec;
use super::codec::{GroupValues, HAS_SERVER_ERROR_STATUS, IS_FROM_LINK_FIELD};
use super::reader::{DecodedTrace, PageReader};
use crate::evaluator::{Evaluator, Outcome};
use crate::trace_facts::find_group;
use crate::{
    DecodeError, Match, MatchContext, TraceDuration, TraceEvent, Verdict, find_match_with_spans,
    get_positive_steps, measure_duration,
};
use foldhash::HashMap;
use insitu_model::facts::{EventFacts, encode_stated_duration};
use insitu_model::graph::{EdgeCounts, Edges};
use insitu_model::store::Work;
use insitu_model::timeline::{Doubt, GetClock, NodeClock, Outline, TraceSpans};
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

/// About 100,000 events, which take 30 MB while they are evaluated.
pub const MAX_OUTLINE_BYTES: usize = 2 << 20;

pub struct OutlineRequest<'a> {
    pub context: MatchContext<'a>,
    pub spec: &'a OutlineSpec,
    /// The indexes of all nodes, in the order of their names.
    pub sorted_nodes: &'a [u32],
    /// The number of traces that each stands for in the edges.
    pub weight: u64,
    pub work: &'a Work,
}

impl OutlineRequest<'_> {
    /// `rank` is an index into `sorted_nodes`.
    fn get_clock(&self, rank: u32, time: Micros) -> NodeClock {
        let node = self.sorted_nodes[rank as usize];
        self.context.clocks.get_node_clock(Some(node), time)
    }
}

/// Has only what the [`OutlineSpec`] asks for.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TraceResult {
    /// `None` if the tests of spans fail.
    pub verdict: Option<Verdict>,
    /// The search has reached its step limit.
    pub is_undecided: bool,
    /// The outline is too large, so the other fields are empty.
    pub is_skipped: bool,
    /// The first error depends on evidence that the outline lacks, so the other fields are empty.
    pub lacks_evidence: bool,
    pub duration: Option<Micros>,
    pub group: Option<Box<[u8]>>,
}

/// The events of one file with another reading that may change a result.
#[derive(Clone, Debug, PartialEq)]
pub struct UndecidedTimes {
    pub doubt: Doubt,
    pub node: u32,
    pub path: String,
    pub times: Window,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct OutlineResults {
    pub traces: Vec<TraceResult>,
    pub edges: Edges,
    /// The sum of [`TraceSpans::count_unknown_parents`] over the traces of `edges`, times their weight.
    pub unknown_parent_count: u64,
    pub undecided: Vec<UndecidedTimes>,
}

impl OutlineResults {
    /// `other` is that of the next traces.
    pub fn append(&mut self, other: OutlineResults) {
        self.traces.extend(other.traces);
        self.edges.merge(other.edges);
        self.unknown_parent_count =
            (self.unknown_parent_count).saturating_add(other.unknown_parent_count);
        self.undecided.extend(other.undecided);
    }
}

/// Evaluates the `traces` of a page, whose events are in `frames`, each with the index of its node.
pub fn evaluate_outlines(
    request: &OutlineRequest<'_>,
    frames: &[(u32, &[u8])],
    traces: Range<usize>,
) -> Result<OutlineResults, DecodeError> {
    let reader = parse_page(request, frames, traces)?;
    let get_clock = |rank, time| request.get_clock(rank, time);
    let mut page = PageEvaluator {
        request,
        get_clock: &get_clock,
        evaluator: Evaluator::new(request.context),
        order: Vec::new(),
        sorted_events: Vec::new(),
        edges: HashMap::default(),
        unknown_parent_count: 0,
        undecided: BTreeMap::new(),
    };
    let (mut trace, mut results) = (DecodedTrace::default(), Vec::new());
    for parts in (reader.traces.iter()).take_while(|_| !request.work.is_cancelled.load(Relaxed)) {
        let is_skipped =
            parts.iter().map(|part| part.bytes.len()).sum::<usize>() > MAX_OUTLINE_BYTES;
        reader.decode_trace(if is_skipped { &[] } else { parts }, &mut trace)?;
        results.push(TraceResult {
            is_skipped,
            ..page.evaluate_trace(&trace)
        });
        request.work.progress.fetch_add(1, Relaxed);
    }
    Ok(page.finish(results, &reader))
}

fn parse_page<'a>(
    request: &OutlineRequest<'_>,
    frames: &[(u32, &'a [u8])],
    traces: Range<usize>,
) -> Result<PageReader<'a>, DecodeError> {
    let mut node_ranks = vec![0; request.sorted_nodes.len()];
    for (&node, rank) in request.sorted_nodes.iter().zip(0..) {
        node_ranks[node as usize] = rank;
    }
    PageReader::parse(frames, &node_ranks, traces)
}

/// The events of the only trace of `frames`, and a match among them.
pub fn find_outline_match(
    request: &OutlineRequest<'_>,
    frames: &[(u32, &[u8])],
) -> Option<(Vec<TraceEvent>, Match)> {
    let (reader, mut trace) = (
        parse_page(request, frames, 0..1).ok()?,
        DecodedTrace::default(),
    );
    reader.decode_trace(&reader.traces[0], &mut trace).ok()?;
    let spans = Outline::new(trace.events.clone(), &|rank, time| {
        request.get_clock(rank, time)
    })
    .list_spans();
    let duration = measure_outline_duration(&trace, request.context);
    let found = find_match_with_spans(request.context, &trace.step_events, duration, Some(spans))?;
    Some((trace.step_events, found))
}

fn measure_outline_duration(trace: &DecodedTrace<'_>, context: MatchContext<'_>) -> TraceDuration {
    if !context.pattern.root.has_duration() {
        return TraceDuration::default();
    }
    let texts = trace.texts.iter().enumerate();
    let counted = texts.filter(|(_, text)| text.flags & IS_FROM_LINK_FIELD == 0);
    let timed_events = counted.map(|(index, text)| {
        let stated = trace.events[index].duration.map(|it| it.length);
        let stated = encode_stated_duration(text.details.other_duration.or(stated));
        (trace.step_events[index], stated)
    });
    measure_duration(&mut Vec::from_iter(timed_events), context.clocks)
}

struct PageEvaluator<'a> {
    request: &'a OutlineRequest<'a>,
    get_clock: GetClock<'a>,
    evaluator: Evaluator<'a>,
    /// The buffers of [`Evaluator::evaluate_whole_trace`].
    order: Vec<usize>,
    sorted_events: Vec<TraceEvent>,
    /// By the services of the caller and the callee.
    edges: HashMap<(u64, u64), EdgeCounts>,
    unknown_parent_count: u64,
    /// By an index into [`PageReader::sources`].
    undecided: BTreeMap<(Doubt, usize), Window>,
}

impl PageEvaluator<'_> {
    fn evaluate_trace(&mut self, trace: &DecodedTrace<'_>) -> TraceResult {
        let (spec, mut result) = (self.request.spec, TraceResult::default());
        let outline = Outline::new(trace.events.clone(), self.get_clock);
        let has_named_spans = (trace.texts.iter()).any(|it| !it.details.named_spans.is_empty());
        let findings = match has_named_spans || spec.reads_first_error() {
            true => outline.examine_texts(trace, spec.reads_first_error()),
            false => Default::default(),
        };
        if trace.lacks_evidence.get() {
            result.lacks_evidence = true;
            return result;
        }
        self.add_doubt(Doubt::Parent, trace, findings.undecided_parents);
        if spec.tests_spans {
            let outcome = (self.find_outcome(trace, &outline))
                .filter(|_| self.test_group_filters(trace, &findings.first_errors));
            result.verdict = outcome.map(Outcome::get_verdict);
            result.is_undecided = outcome == Some(Outcome::Undecided);
            if outcome.is_none() {
                return result;
            }
        }
        if spec.needs_duration || spec.needs_edges {
            result.duration = outline.get_duration().filter(|_| spec.needs_duration);
            self.add_doubt(Doubt::Duration, trace, list_ambiguous_durations(trace));
        }
        if spec.needs_edges {
            let mut tree = outline.list_spans();
            for (text, span) in trace.texts.iter().zip(&tree.event_spans) {
                tree.spans[*span as usize].has_error |= text.flags & HAS_SERVER_ERROR_STATUS != 0;
            }
            self.add_edges(&tree);
        }
        if spec.field.is_some() {
            let first_errors = spec.needs_first_error.then_some(&findings.first_errors[..]);
            let group = self.find_group(trace, (0, StepMask::MAX), first_errors, |value| value);
            result.group = group.map(Box::from);
        }
        result
    }

    fn test_group_filters(&mut self, trace: &DecodedTrace<'_>, first_errors: &[u32]) -> bool {
        let mut filters = self.request.spec.group_filters.iter().zip(1..);
        filters.all(|((filter, _), column)| {
            let first_errors = filter.is_of_first_error.then_some(first_errors);
            self.find_group(trace, (column, filter.steps), first_errors, |value| {
                filter.accepts(value)
            })
        })
    }

    /// What `map_value` makes of the trace's group by the field that has the index `column` in [`GroupValues`], as if
    /// the pattern had only `steps`. With `first_errors`, the last of those decides, and each other one that would
    /// change the result is a doubt.
    fn find_group<'a, T: PartialEq>(
        &mut self,
        trace: &DecodedTrace<'a>,
        (column, steps): (usize, StepMask),
        first_errors: Option<&[u32]>,
        map_value: impl Fn(Option<&'a [u8]>) -> T,
    ) -> T {
        let has_columns = !self.request.spec.group_filters.is_empty();
        let get_value = |index: u32| match trace.texts[index as usize].details.value? {
            bytes if has_columns => *postcard::from_bytes::<GroupValues<'a>>(bytes)
                .ok()?
                .get(column)?,
            value => Some(value),
        };
        if let Some(errors) = first_errors {
            let group = map_value(errors.last().copied().and_then(get_value));
            let others = errors
                .iter()
                .filter(|it| map_value(get_value(**it)) != group);
            self.add_doubt(Doubt::Recovery, trace, others.copied());
            return group;
        }
        let facts = (0..).map(|index| EventFacts {
            value: get_value(index),
            ..EventFacts::default()
        });
        let events = Vec::from_iter(trace.step_events.iter().copied().zip(facts));
        let steps = steps & get_positive_steps(self.request.context.pattern);
        map_value(find_group(&events, steps))
    }

    /// A trace that matches under only one reading of its stated durations is possible.
    fn find_outcome(&mut self, trace: &DecodedTrace<'_>, outline: &Outline<'_>) -> Option<Outcome> {
        let outcome = self.test_pattern(trace, outline);
        if list_ambiguous_durations(trace).next().is_none() {
            return outcome;
        }
        let mut events = trace.events.clone();
        for (event, text) in events.iter_mut().zip(&trace.texts) {
            if let Some((duration, other)) =
                event.duration.as_mut().zip(text.details.other_duration)
            {
                duration.length = other;
            }
        }
        let other_outcome = self.test_pattern(trace, &Outline::new(events, self.get_clock));
        if other_outcome.map(Outcome::get_verdict) == outcome.map(Outcome::get_verdict) {
            return outcome;
        }
        self.add_doubt(Doubt::Duration, trace, list_ambiguous_durations(trace));
        Some(Outcome::AmbiguousEvent)
    }

    fn test_pattern(&mut self, trace: &DecodedTrace<'_>, outline: &Outline<'_>) -> Option<Outcome> {
        let duration = measure_outline_duration(trace, self.request.context);
        let facts = (duration, Some(outline.list_spans()));
        let buffers = (&mut self.order, &mut self.sorted_events);
        let found = (self.evaluator).evaluate_whole_trace(&trace.step_events, facts, buffers);
        found.map(|(outcome, _)| outcome)
    }

    fn add_edges(&mut self, tree: &TraceSpans) {
        self.unknown_parent_count += tree.count_unknown_parents() * self.request.weight;
        for callee in &tree.spans {
            let caller = callee.parent.map(|parent| &tree.spans[parent as usize]);
            if let Some(caller) = caller.filter(|caller| caller.service != callee.service) {
                let counts = self.edges.entry((caller.service, callee.service));
                counts.or_default().add_span(callee, self.request.weight);
            }
        }
    }

    fn add_doubt(
        &mut self,
        doubt: Doubt,
        trace: &DecodedTrace<'_>,
        events: impl IntoIterator<Item = u32>,
    ) {
        for index in events {
            let instant = Window::at(trace.events[index as usize].time);
            let source = trace.texts[index as usize].source;
            let times = self.undecided.entry((doubt, source)).or_insert(instant);
            *times = times.unite(instant);
        }
    }

    fn finish(self, traces: Vec<TraceResult>, reader: &PageReader<'_>) -> OutlineResults {
        let sources = reader.sources.iter();
        let names = HashMap::from_iter(sources.map(|it| (it.service, it.packed.service)));
        let edges = self.edges.into_iter().map(|((caller, callee), counts)| {
            ((names[&caller].into(), names[&callee].into()), counts)
        });
        let undecided =
            (self.undecided.into_iter()).map(|((doubt, index), times)| UndecidedTimes {
                doubt,
                node: reader.sources[index].node,
                path: reader.sources[index].packed.path.into(),
                times,
            });
        OutlineResults {
            traces,
            edges: Edges(edges.collect()),
            unknown_parent_count: self.unknown_parent_count,
            undecided: undecided.collect(),
        }
    }
}

/// The events whose stated duration has two readings.
fn list_ambiguous_durations(trace: &DecodedTrace<'_>) -> impl Iterator<Item = u32> {
    let texts = trace.texts.iter().zip(0..);
    texts.filter_map(|(text, index)| text.details.other_duration.map(|_| index))
}
