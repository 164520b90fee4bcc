//! Tests `>`, `>>` and `span_duration` on a trace's span tree.

use crate::evaluator::Outcome;
use insitu_model::timeline::{OutlineSpan, SpanDuration, TraceSpans};
use insitu_query::Micros;
use insitu_query::pattern::{Call, DurationRange};

/// Events are named by their index in [`TraceSpans::event_spans`]. Each test returns `None` if it fails.
#[derive(Clone, Copy)]
pub(crate) struct SpanTests<'a> {
    pub tree: &'a TraceSpans,
    /// The tests decide an absence, so whatever only nesting by time or an unknown duration rules out is possible.
    pub is_negated: bool,
    /// Each call that the logged parent IDs leave open is possible, unless it [follows the timeline](Call::follows_timeline).
    /// Timestamps rule out none, since a caller may log before, during or after a call.
    pub allows_any_parent: bool,
    /// The tree has all events that the trace has logged so far.
    pub is_covered: bool,
    /// The trace is too old to log more.
    pub is_settled: bool,
}

impl SpanTests<'_> {
    fn get_span(&self, event: u32) -> (u32, &OutlineSpan) {
        let index = self.tree.event_spans[event as usize];
        (index, &self.tree.spans[index as usize])
    }

    pub fn has_unknown_parents(&self) -> bool {
        self.tree.count_unknown_parents() > 0
    }

    pub fn is_same_span(&self, event: u32, other: u32) -> bool {
        self.get_span(event).0 == self.get_span(other).0
    }

    /// Whether the span of `callee` would have another `call` to some span, if its nesting by time were wrong.
    fn may_be_moved(&self, call: Call, callee: u32) -> bool {
        let (index, span) = self.get_span(callee);
        (self.is_negated || self.allows_any_parent && !call.follows_timeline)
            && (!call.is_direct || span.logged_root == index)
    }

    pub fn test_call(&self, call: Call, caller: u32, callee: u32) -> Option<Outcome> {
        let ((caller_index, caller_span), (callee_index, callee_span)) =
            (self.get_span(caller), self.get_span(callee));
        let is_shown = match call.is_direct {
            true => callee_span.parent == Some(caller_index),
            false => (caller_index + 1..caller_span.subtree_end).contains(&callee_index),
        };
        if caller_span.logged_root != callee_span.logged_root {
            if is_shown
                && !call.is_direct
                && caller_span.proven_root == callee_span.proven_root
                && caller_span.id_group != callee_span.id_group
            {
                return Some(Outcome::Certain);
            }
            let is_possible = is_shown || self.may_be_moved(call, callee);
            return is_possible.then_some(Outcome::InferredNesting);
        }
        // A missing callee that logs its caller's span ID would be between the two.
        is_shown.then_some(match call.is_direct && !self.is_covered {
            true => Outcome::UncoveredCall,
            false => Outcome::Certain,
        })
    }

    /// Sets `is_caller` for each span that passes `call` with one of `callees`, so that no search tries the others.
    pub fn mark_callers(&self, call: Call, callees: &[u32], is_caller: &mut Vec<bool>) {
        let spans = &self.tree.spans;
        is_caller.clear();
        is_caller.resize(spans.len(), false);
        for &callee in callees {
            let mut ancestor = self.get_span(callee).1.parent;
            while let Some(index) = ancestor.filter(|index| !is_caller[*index as usize]) {
                is_caller[index as usize] = true;
                ancestor = (spans[index as usize].parent).filter(|_| !call.is_direct);
            }
        }
        let movable = callees.iter().filter(|it| self.may_be_moved(call, **it));
        let mut roots = movable.map(|&callee| self.get_span(callee).1.logged_root);
        if let Some(root) = roots.next() {
            let has_other_root = roots.any(|other| other != root);
            for (span, is_caller) in spans.iter().zip(is_caller) {
                *is_caller |= has_other_root || span.logged_root != root;
            }
        }
    }

    pub fn test_duration(&self, range: DurationRange, event: u32) -> Option<Outcome> {
        let (_, span) = self.get_span(event);
        let SpanDuration {
            mut possible,
            mut measured,
            own_min,
        } = span.bounds;
        // A certain match of a negated test removes the trace, and the count must not depend on measurements.
        if self.is_negated {
            measured = (measured.0.min(possible.0), measured.1.max(possible.1));
            possible.1 = span.duration.map_or(Micros::MAX, |_| possible.1);
        }
        let inferred = span.duration.filter(|_| span.has_inferred_start);
        let overlaps = |(min, max): (Micros, Micros)| range.min.max(min) <= range.max.min(max);
        let is_proven = range.contains(measured.0) && range.contains(measured.1);
        if span.duration.is_none() {
            return overlaps(possible).then_some(Outcome::UnknownSpanDuration);
        }
        if !is_proven && overlaps(possible) {
            return Some(Outcome::UncertainDuration);
        }
        if !is_proven || inferred.is_some_and(|duration| duration > range.max) {
            let is_possible = is_proven || inferred.is_some_and(|max| overlaps((possible.0, max)));
            return is_possible.then_some(Outcome::InferredSpanStart);
        }
        let has_upper_bound = range.max < DurationRange::ALL.max;
        let depends_on_other_events = has_upper_bound || own_min < range.min;
        Some(match () {
            () if depends_on_other_events && !self.is_covered => Outcome::UncoveredSpan,
            () if has_upper_bound && !self.is_settled => Outcome::UnsettledSpan,
            () => Outcome::Certain,
        })
    }
}
