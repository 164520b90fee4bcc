//! Decides whether one trace matches a pattern, and how certainly.

use crate::chains::{Chain, find_chain, is_chain};
use crate::clocks::{Clocks, TraceEvent};
use crate::copies::{CopyEvidence, list_repeating_streams, may_have_copies, remove_copies};
use crate::general_search::GeneralSearch;
use crate::large_search;
use crate::small_search::{self, SmallSearch};
use crate::span_tests::SpanTests;
use crate::steps::get_positive_steps;
use crate::trace_duration::TraceDuration;
use insitu_model::record::Certainty;
use insitu_model::store::{ANY_LOG_ID, get_log_id};
use insitu_model::timeline::TraceSpans;
use insitu_query::pattern::{Expression, Group, Pattern, Sequence, StepMask};
use insitu_query::time::Window;
use insitu_query::{Dating, Micros, Resolution};

/// Why a trace that is named by a request ID is only possible while there is a gap.
pub const UNPAIRED_REASON: &str =
    "a missing or partial node, or a deleted log, may link this request ID to a trace";
/// The start of the reason of a match whose request may still be running.
pub const UNSETTLED_REASON: &str = "newer than --settle";
/// Why an absence is only possible near the time of a deleted log.
pub const DELETED_LOG_REASON: &str =
    "a log of that time has been deleted or has no timestamps, so a negated step may have occurred";
/// Why a call that logged parent IDs show is only possible while there is a gap.
pub const UNCOVERED_CALL_REASON: &str =
    "a missing or deleted log may have a span between the two; `>>` needs no such log";

/// In increasing order of certainty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Possible,
    /// The match rests on an absence or on an unpaired request ID, and only the coordinator knows whether every node was searched.
    CertainIfCovered,
    Certain,
}

impl Verdict {
    /// `is_covered`: no node is missing or partial in the range of the negated steps.
    pub fn get_certainty(self, is_covered: bool) -> Certainty {
        let is_certain =
            self == Verdict::Certain || (self == Verdict::CertainIfCovered && is_covered);
        if is_certain {
            Certainty::Certain
        } else {
            Certainty::Possible
        }
    }
}

/// What a verdict depends on besides the trace.
#[derive(Clone, Copy)]
pub struct MatchContext<'a> {
    pub pattern: &'a Pattern,
    /// The range of a result's match time.
    pub window: Window,
    /// By the reference clock. An absence is not certain in a trace with a later match time, since the request may still be running.
    pub settled_until: Micros,
    /// A node is known to be missing or partial, so no absence is certain, and none excludes a trace.
    pub has_gaps: bool,
    /// Ascending and disjoint. A deleted log may have refuted an absence, or had a pair, in a trace whose steps overlap one of them.
    pub deleted_times: &'a [Window],
    pub clocks: &'a Clocks,
    pub copies: CopyEvidence<'a>,
    /// By node and log ID, in increasing order: the times of the events that may match other steps than they seem to.
    pub ambiguous_logs: &'a [((u32, u32), Window)],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Match {
    pub verdict: Verdict,
    pub match_time: Micros,
    /// The indexes of the events of one match.
    pub events: Vec<usize>,
    /// What keeps the verdict from being [`Verdict::Certain`].
    pub reason: Option<String>,
}

/// Evaluates the pattern on one trace's events, which may be in any order and may include events of no step.
pub fn find_match(context: MatchContext<'_>, events: &[TraceEvent]) -> Option<Match> {
    find_match_with_duration(context, events, TraceDuration::default())
}

/// Like [`find_match`], for a pattern that may test the trace's `duration`.
pub fn find_match_with_duration(
    context: MatchContext<'_>,
    events: &[TraceEvent],
    duration: TraceDuration,
) -> Option<Match> {
    find_match_with_spans(context, events, duration, None)
}

/// Like [`find_match_with_duration`]. Without the trace's `spans`, each test of them is possible.
pub fn find_match_with_spans(
    context: MatchContext<'_>,
    events: &[TraceEvent],
    duration: TraceDuration,
    spans: Option<TraceSpans>,
) -> Option<Match> {
    let mut evaluator = Evaluator::new(context);
    let (mut order, mut sorted) = (Vec::new(), Vec::new());
    let (outcome, match_time) =
        evaluator.evaluate_whole_trace(events, (duration, spans), (&mut order, &mut sorted))?;
    let mut matched = Vec::from_iter(evaluator.witness.iter().map(|&it| order[it as usize]));
    matched.sort_unstable();
    matched.dedup();
    Some(Match {
        verdict: outcome.get_verdict(),
        match_time,
        events: matched,
        reason: outcome.describe(&sorted, context.clocks),
    })
}

/// Like [`find_match`], for a trace that is known to match, and whose duration is not known.
pub fn find_match_with_any_duration(
    context: MatchContext<'_>,
    events: &[TraceEvent],
) -> Option<Match> {
    let durations = std::iter::once(0).chain(context.pattern.root.list_duration_bounds());
    let mut durations = durations
        .map(TraceDuration::from)
        .chain([TraceDuration::UNKNOWN]);
    durations.find_map(|duration| find_match_with_duration(context, events, duration))
}

/// A match, named by what limits its certainty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Certain,
    Absence,
    UnpairedRequest,
    /// Like the last, in a time of which a log has been deleted.
    DeletedLogPair,
    UncoveredAbsence,
    UnsettledAbsence,
    DeletedLogAbsence,
    PossibleNegatedMatch,
    /// A sequence needs events that may be one record in several files.
    PossibleCopies,
    /// One of the trace's events may be in another trace, or may link other events to it.
    UndecidedIds,
    /// One of the trace's events is in an `ambiguous` gap.
    AmbiguousEvent,
    UncertainDuration,
    /// The span tree has not been read.
    UnknownSpans,
    InferredNesting,
    /// The timeline does not show the call, and no logged parent ID rules it out.
    UnknownParent,
    InferredSpanStart,
    UncoveredCall,
    UnknownSpanDuration,
    UncoveredSpan,
    UnsettledSpan,
    /// The events, by index, on which a test passes only under the best error.
    UncertainPair(u32, u32),
    /// The search reached its step limit, so the trace may not match at all.
    Undecided,
}

impl Outcome {
    pub fn get_verdict(self) -> Verdict {
        match self {
            Outcome::Certain => Verdict::Certain,
            Outcome::Absence | Outcome::UnpairedRequest => Verdict::CertainIfCovered,
            _ => Verdict::Possible,
        }
    }

    fn get_rank(&self) -> (bool, Verdict) {
        (*self != Outcome::Undecided, self.get_verdict())
    }

    /// Among equals, `self`.
    pub fn choose_weaker(self, other: Outcome) -> Outcome {
        std::cmp::min_by_key(self, other, Outcome::get_rank)
    }

    fn describe(self, events: &[TraceEvent], clocks: &Clocks) -> Option<String> {
        Some(match self {
            Outcome::Certain => return None,
            Outcome::Absence | Outcome::UncoveredAbsence => {
                "a node is missing or partial in the range of a negated step".into()
            }
            Outcome::UnpairedRequest | Outcome::DeletedLogPair => UNPAIRED_REASON.into(),
            Outcome::UnsettledAbsence => {
                format!("{UNSETTLED_REASON}, so a negated step may still occur")
            }
            Outcome::DeletedLogAbsence => DELETED_LOG_REASON.into(),
            Outcome::PossibleNegatedMatch => "the negated pattern has a possible match".into(),
            Outcome::PossibleCopies => {
                "events within 500 ms in two files may be one record; if no file repeats another, set `has_copies = false`".into()
            }
            Outcome::UndecidedIds => "an event has several candidates for its trace or request ID".into(),
            Outcome::AmbiguousEvent => "an event lies in an ambiguous gap".into(),
            Outcome::UncertainDuration => "the timestamps' resolution, the clocks of two nodes or a single event leave the duration open".into(),
            Outcome::UnknownSpans => "the trace has too many events to test its spans".into(),
            Outcome::InferredNesting => "no logged parent ID proves the call, which is inferred from timestamps".into(),
            Outcome::UnknownParent => "timestamps do not suggest the call, but only a logged parent ID (`fields.parent_span_id`) rules it out; `~>` leaves such matches out".into(),
            Outcome::InferredSpanStart => "the span's duration depends on a call that is inferred from timestamps".into(),
            Outcome::UncoveredCall => UNCOVERED_CALL_REASON.into(),
            Outcome::UnknownSpanDuration => "the span has one event, which states no duration".into(),
            Outcome::UncoveredSpan => "a missing or deleted log may change the span's duration".into(),
            Outcome::UnsettledSpan => format!("{UNSETTLED_REASON}, so the span may still be running"),
            Outcome::Undecided => "too many combinations of events to test them all".into(),
            Outcome::UncertainPair(first, second) => {
                describe_pair(&events[first as usize], &events[second as usize], clocks)
            }
        })
    }
}

fn describe_pair(first: &TraceEvent, second: &TraceEvent, clocks: &Clocks) -> String {
    let to_milliseconds = |micros: Micros| micros as f64 / 1e3;
    let distance = to_milliseconds(first.time.saturating_sub(second.time).saturating_abs());
    let resolution = first.resolution.max(second.resolution);
    let mut reason = format!("{distance} ms apart on ");
    reason += &match (
        first.node == second.node,
        clocks.get_offset(first),
        clocks.get_offset(second),
    ) {
        (true, ..) if clocks.measure_own_steps([first, second].into_iter()) > 0 => {
            "one node, whose clock was corrected".into()
        }
        (true, ..) => "one node".into(),
        (_, Some(from), Some(to)) => {
            let (low, high) = (
                to.low.saturating_sub(from.high),
                to.high.saturating_sub(from.low),
            );
            format!(
                "two nodes, clock offset measured as {} to {} ms",
                to_milliseconds(low),
                to_milliseconds(high)
            )
        }
        _ => format!(
            "two nodes, clocks within {} ms",
            to_milliseconds(clocks.skew)
        ),
    };
    if [first, second]
        .iter()
        .any(|event| matches!(event.resolution, Resolution::Undated(_)))
    {
        reason += ", and an event has no timestamp of its own";
    } else if ([first, second]
        .iter()
        .filter_map(|event| event.resolution.get_request_timing()))
    .any(|timing| timing.get_dating() != Dating::End)
    {
        reason += ", and a line that may be dated at its request's start counts at about its end";
    } else if first.node == second.node && matches!(resolution, Resolution::Queued(_)) {
        reason += ", and journald may have received an entry late";
    } else if resolution.get_unit() > Resolution::Microsecond {
        reason += &format!(
            ", timestamp resolution {} ms",
            to_milliseconds(resolution.as_micros())
        );
    }
    reason
}

pub(crate) struct Evaluator<'a> {
    context: MatchContext<'a>,
    /// The steps that are not negated.
    positive_steps: StepMask,
    /// See [`Pattern::get_undecided_mask`].
    undecided_mask: StepMask,
    /// The trace that is being evaluated has an event that may not be what it seems, so no negation excludes it.
    is_in_doubt: bool,
    max_skew: Micros,
    has_lagging_clock: bool,
    /// The clocks without their measurements.
    bound: Clocks,
    /// Set while a negated expression is evaluated by `bound` alone.
    ignores_offsets: bool,
    small_search: SmallSearch,
    general_search: GeneralSearch,
    /// The events of the last match.
    witness: Vec<u32>,
    /// Of the trace that is evaluated next.
    pub duration: TraceDuration,
    /// One of the events that `duration` was measured from is [unpaired](TraceEvent::is_unpaired).
    pub has_unpaired_duration: bool,
    /// Of that trace, for its events in the order in which they are evaluated.
    spans: Option<TraceSpans>,
}

impl<'a> Evaluator<'a> {
    pub fn new(context: MatchContext<'a>) -> Evaluator<'a> {
        let positive_steps = get_positive_steps(context.pattern);
        Evaluator {
            context,
            positive_steps,
            undecided_mask: context.pattern.get_undecided_mask(),
            is_in_doubt: false,
            max_skew: context.clocks.get_max_skew(),
            has_lagging_clock: context.clocks.has_lagging_clock(),
            bound: Clocks {
                skew: context.clocks.skew,
                offsets: Vec::new(),
            },
            ignores_offsets: false,
            small_search: SmallSearch::default(),
            general_search: GeneralSearch::default(),
            witness: Vec::new(),
            duration: TraceDuration::default(),
            has_unpaired_duration: false,
            spans: None,
        }
    }

    /// Like [`Self::evaluate_with_doubt`], for all `events` of a trace, in any order. Leaves those that have a step in
    /// `sorted`, and their indexes in `order`.
    pub fn evaluate_whole_trace(
        &mut self,
        events: &[TraceEvent],
        (duration, spans): (TraceDuration, Option<TraceSpans>),
        (order, sorted): (&mut Vec<usize>, &mut Vec<TraceEvent>),
    ) -> Option<(Outcome, Micros)> {
        order.clear();
        order.extend((0..events.len()).filter(|&index| events[index].steps != 0));
        order.sort_unstable_by_key(|&index| events[index]);
        sorted.clear();
        sorted.extend(order.iter().map(|&index| events[index]));
        self.duration = duration;
        self.has_unpaired_duration = self.context.pattern.root.has_duration()
            && events.iter().any(|event| event.is_unpaired);
        self.spans = spans.map(|spans| TraceSpans {
            event_spans: order
                .iter()
                .map(|&index| spans.event_spans[index])
                .collect(),
            ..spans
        });
        self.evaluate_with_doubt(sorted)
    }

    /// The outcome and the match time, if the trace is a result. It must not be [in doubt](Self::may_be_in_doubt).
    /// May sort `events`.
    #[inline(always)]
    pub fn evaluate(&mut self, events: &mut [TraceEvent]) -> Option<(Outcome, Micros)> {
        let match_time = self.find_match_time(events)?;
        if events.len() > small_search::MAX_EVENTS {
            events.sort_unstable();
        }
        self.witness.clear();
        let is_settled = match_time <= self.context.settled_until
            && (!self.has_lagging_clock || self.is_settled_with_lag(events));
        let outcome = self.evaluate_expression(&self.context.pattern.root, events, is_settled)?;
        if outcome == Outcome::Certain
            && (self.has_unpaired_duration || events.iter().any(|event| event.is_unpaired))
        {
            return Some(match self.overlaps_deleted_time(events) {
                true => (Outcome::DeletedLogPair, match_time),
                false => (Outcome::UnpairedRequest, match_time),
            });
        }
        Some((outcome, match_time))
    }

    #[cold]
    fn find_doubt(&self, events: &[TraceEvent]) -> Option<Outcome> {
        let logs = self.context.ambiguous_logs;
        let is_ambiguous = |event: &TraceEvent| {
            [get_log_id(event.stream), ANY_LOG_ID]
                .into_iter()
                .any(|id| {
                    let index = logs.binary_search_by_key(&(event.node, id), |log| log.0);
                    index.is_ok_and(|index| logs[index].1.contains(event.time))
                })
        };
        if (events.iter()).any(|event| event.steps & self.undecided_mask != 0) {
            return Some(Outcome::UndecidedIds);
        }
        events
            .iter()
            .any(is_ambiguous)
            .then_some(Outcome::AmbiguousEvent)
    }

    /// False if no trace with `steps` is in doubt.
    #[inline(always)]
    pub fn may_be_in_doubt(&self, steps: StepMask) -> bool {
        steps & self.undecided_mask != 0 || !self.context.ambiguous_logs.is_empty()
    }

    /// Like [`Self::evaluate`], also for a trace with an event that may not be what it seems.
    #[inline(never)]
    pub fn evaluate_with_doubt(&mut self, events: &mut [TraceEvent]) -> Option<(Outcome, Micros)> {
        let doubt = self.find_doubt(events);
        self.is_in_doubt = doubt.is_some();
        let found = self.evaluate(events);
        self.is_in_doubt = false;
        let (outcome, match_time) = found?;
        Some((
            doubt
                .filter(|_| outcome != Outcome::Undecided)
                .unwrap_or(outcome),
            match_time,
        ))
    }

    #[inline]
    fn overlaps_deleted_time(&self, events: &[TraceEvent]) -> bool {
        let deleted_times = self.context.deleted_times;
        if deleted_times.is_empty() {
            return false;
        }
        let times = (events.iter())
            .filter(|event| event.steps & self.positive_steps != 0)
            .map(|event| Window::at(event.time));
        times.reduce(Window::unite).is_some_and(|extent| {
            let extent = extent.widen(self.max_skew, self.max_skew);
            let index = deleted_times.partition_point(|window| window.until <= extent.since);
            deleted_times
                .get(index)
                .is_some_and(|window| window.overlaps(extent))
        })
    }

    /// A clock that is behind makes its node's events seem older than they are.
    #[cold]
    fn is_settled_with_lag(&self, events: &[TraceEvent]) -> bool {
        (events.iter())
            .filter(|event| event.steps & self.positive_steps != 0)
            .all(|event| self.context.clocks.add_lag(event) <= self.context.settled_until)
    }

    /// Like [`Self::evaluate`], for a subset of a trace's events that has the latest one of each step. The subset
    /// proves only a match without an absence, and not the trace's group, which `needs_group` asks for.
    #[cold]
    pub fn evaluate_subset(
        &mut self,
        events: &mut [TraceEvent],
        needs_group: bool,
    ) -> Option<(Outcome, Micros)> {
        let match_time = self.find_match_time(events)?;
        let is_provable = !needs_group && !self.context.pattern.root.has_negation();
        let proven = self
            .evaluate_with_doubt(events)
            .filter(|found| is_provable && found.0.get_verdict() != Verdict::Possible);
        proven.or(Some((Outcome::Undecided, match_time)))
    }

    /// `None` if it is outside the window.
    #[inline(always)]
    fn find_match_time(&self, events: &[TraceEvent]) -> Option<Micros> {
        let positive = events
            .iter()
            .filter(|event| event.steps & self.positive_steps != 0);
        let match_time = positive.map(|event| event.time).max()?;
        self.context
            .window
            .contains(match_time)
            .then_some(match_time)
    }

    #[inline(always)]
    fn evaluate_sequence(
        &mut self,
        sequence: &Sequence,
        events: &[TraceEvent],
        is_settled: bool,
    ) -> Option<Outcome> {
        let start = self.witness.len();
        let outcome = self.search_sequence(sequence, events, is_settled)?;
        let copies = self.context.copies;
        if outcome == Outcome::Certain
            && may_have_copies(sequence, events, copies)
            && let Some(distinct) = remove_copies(sequence, events, copies, None)
        {
            let middle = self.witness.len();
            // Any file's copies may stand for the records, and the order of one file may prove the match.
            let alternatives = (list_repeating_streams(sequence, events).into_iter())
                .filter_map(|stream| remove_copies(sequence, events, copies, Some(stream)));
            let is_certain = std::iter::once(distinct)
                .chain(alternatives)
                .any(|distinct| {
                    self.witness.truncate(middle);
                    self.search_sequence(sequence, &distinct, is_settled) == Some(Outcome::Certain)
                });
            if !is_certain {
                self.witness.truncate(middle);
                return Some(Outcome::PossibleCopies);
            }
            self.witness.drain(start..middle);
        }
        Some(outcome)
    }

    #[inline(always)]
    fn search_sequence(
        &mut self,
        sequence: &Sequence,
        events: &[TraceEvent],
        is_settled: bool,
    ) -> Option<Outcome> {
        let (clocks, max_skew) = match self.ignores_offsets {
            true => (&self.bound, self.bound.skew),
            false => (self.context.clocks, self.max_skew),
        };
        if !sequence.is_plain() {
            let spans = self.spans.as_ref().map(|tree| SpanTests {
                tree,
                is_negated: self.context.pattern.steps[sequence.groups[0].step].is_negated,
                allows_any_parent: false,
                is_covered: !self.context.has_gaps && !self.overlaps_deleted_time(events),
                is_settled,
            });
            let (search, witness) = (&mut self.general_search, &mut self.witness);
            let mut find_match =
                |spans| search.find_match(sequence, events, (clocks, max_skew), spans, witness);
            // A call that the timeline shows comes first, so that the match has its events and its reason.
            return find_match(spans).or_else(|| {
                let mut spans = spans.filter(SpanTests::has_unknown_parents)?;
                spans.allows_any_parent = true;
                find_match(Some(spans)).map(|it| Outcome::UnknownParent.choose_weaker(it))
            });
        }
        let start = self.witness.len();
        let outcome = match events.len() <= small_search::MAX_EVENTS {
            true => (self.small_search).find_match(sequence, events, clocks, &mut self.witness),
            false => large_search::find(sequence, events, clocks, max_skew, &mut self.witness),
        }?;
        if !is_chain(sequence) || !matches!(outcome, Outcome::UncertainPair(..)) {
            return Some(outcome);
        }
        let witness = (events.len() > small_search::MAX_EVENTS).then(|| &self.witness[start..]);
        match find_chain(sequence, events, clocks, witness) {
            Chain::Found(chosen, uncertain_pair) => {
                self.witness.splice(start.., chosen);
                Some(uncertain_pair.map_or(Outcome::Certain, |(first, second)| {
                    Outcome::UncertainPair(first, second)
                }))
            }
            Chain::Impossible => None,
            Chain::Unchanged => Some(outcome),
            Chain::Undecided => Some(Outcome::Undecided),
        }
    }

    /// Appends the events of a match to the witness. Without a match, what it appends is to be discarded.
    fn evaluate_expression(
        &mut self,
        expression: &Expression,
        events: &[TraceEvent],
        is_settled: bool,
    ) -> Option<Outcome> {
        match expression {
            Expression::Sequence(Sequence {
                groups,
                has_spans: false,
                ..
            }) if let [Group { step, count: 1, .. }] = groups[..] => {
                self.witness
                    .push(events.iter().position(|event| event.has_step(step))? as u32);
                Some(Outcome::Certain)
            }
            Expression::Sequence(sequence) => self.evaluate_sequence(sequence, events, is_settled),
            Expression::MinDuration(bound) if self.duration.min >= *bound => Some(Outcome::Certain),
            Expression::MinDuration(bound) => {
                (self.duration.max >= *bound).then_some(Outcome::UncertainDuration)
            }
            Expression::And(left, right) => {
                let left = self.evaluate_expression(left, events, is_settled)?;
                let right = self.evaluate_expression(right, events, is_settled)?;
                Some(left.choose_weaker(right))
            }
            Expression::AndNot(left, right) => {
                let left = self.evaluate_expression(left, events, is_settled)?;
                if self.is_in_doubt {
                    return Some(left);
                }
                let witness_length = self.witness.len();
                // A certain match removes the trace, and the count must not depend on the coordinator's measurements.
                let ignores_offsets = !self.context.clocks.is_beyond_bound(events.iter());
                let outer_ignores = std::mem::replace(&mut self.ignores_offsets, ignores_offsets);
                let negated = match **right {
                    // Inside another negation, the certainty of this one would decide the count.
                    Expression::MinDuration(bound)
                        if ignores_offsets
                            && !outer_ignores
                            && self.duration.measured_max < bound
                            && self.duration.min < bound =>
                    {
                        None
                    }
                    _ => self.evaluate_expression(right, events, is_settled),
                };
                self.ignores_offsets = outer_ignores;
                let absence = match negated {
                    // This reason comes first, since the coverage may not show it.
                    None if self.overlaps_deleted_time(events) => Outcome::DeletedLogAbsence,
                    None if self.context.has_gaps => Outcome::UncoveredAbsence,
                    None if is_settled => Outcome::Absence,
                    None => Outcome::UnsettledAbsence,
                    Some(Outcome::Certain | Outcome::Absence) => return None,
                    Some(Outcome::Undecided) => Outcome::Undecided,
                    Some(_) => Outcome::PossibleNegatedMatch,
                };
                self.witness.truncate(witness_length);
                Some(left.choose_weaker(absence))
            }
            Expression::Or(left, right) => {
                let start = self.witness.len();
                let left = self.evaluate_expression(left, events, is_settled);
                if left == Some(Outcome::Certain) {
                    return left;
                }
                let middle = self.witness.len();
                let right = self.evaluate_expression(right, events, is_settled);
                if right.as_ref().map(Outcome::get_rank) > left.as_ref().map(Outcome::get_rank) {
                    self.witness.drain(start..middle);
                    return right;
                }
                self.witness.truncate(middle);
                left
            }
        }
    }
}
