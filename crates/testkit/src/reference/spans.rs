//! What the logged IDs and times of a trace prove about its spans, and what they leave open.
//!
//! Nothing here nests a span by time or shifts a clock. A call that the IDs leave open is a possible match.

use super::pattern::Occurrence;
use crate::answer::Certainty::{self, Certain, Possible};
use crate::time::{Micros, SECOND};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// An event's node, service and span ID.
type SpanName = (u32, u64, Option<u64>);

/// The hashes of an event's service, span ID and parent span ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpanIds {
    pub service: u64,
    pub span: Option<u64>,
    pub parent: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Parent,
    Ancestor,
}

/// The spans of some events.
pub struct LoggedSpans {
    spans: BTreeMap<SpanName, Vec<Occurrence>>,
    /// Each span ID belongs to one span, which names one parent, and no span is its own ancestor.
    is_tree: bool,
}

/// One side of what a right answer can say of the spans of a trace.
#[derive(Clone, Copy)]
pub struct SpanBound<'a> {
    pub required: &'a LoggedSpans,
    /// Includes the required events.
    pub allowed: &'a LoggedSpans,
    /// It is the strongest verdict, and not the weakest.
    pub is_upper: bool,
    /// The test decides an absence.
    pub is_negated: bool,
    /// The verdict on what a missing log could change.
    pub if_covered: Option<Certainty>,
    /// The verdict on what a missing log or a later event could change.
    pub if_settled: Option<Certainty>,
    /// How far a timeline can move the events of two nodes against each other.
    pub max_shift: Micros,
}

fn get_name(event: &Occurrence) -> SpanName {
    (event.node, event.ids.service, event.ids.span)
}

fn get_start(event: &Occurrence) -> Micros {
    event.time - event.logged_duration
}

impl LoggedSpans {
    pub fn new(events: &[Occurrence]) -> LoggedSpans {
        let mut spans: BTreeMap<SpanName, Vec<Occurrence>> = BTreeMap::new();
        for event in events {
            spans.entry(get_name(event)).or_default().push(*event);
        }
        let mut logged = LoggedSpans {
            spans,
            is_tree: true,
        };
        logged.is_tree = logged.spans.iter().all(|(name, events)| {
            let mut parents = events.iter().filter_map(|event| event.ids.parent);
            let owner_count = logged.spans.keys().filter(|it| it.2 == name.2).count();
            match (name.2, parents.next()) {
                (None, parent) => parent.is_none(),
                (Some(_), parent) => {
                    owner_count == 1
                        && parents.all(|other| Some(other) == parent)
                        && !logged.list_ancestors(*name).contains(name)
                }
            }
        });
        logged
    }

    /// The innermost first, as far as each has events.
    fn list_ancestors(&self, name: SpanName) -> Vec<SpanName> {
        let find_parent = |name: &SpanName| {
            let id = (self.spans.get(name)?.iter()).find_map(|event| event.ids.parent)?;
            self.spans.keys().find(|other| other.2 == Some(id)).copied()
        };
        let ancestors = std::iter::successors(find_parent(&name), find_parent);
        ancestors.take(self.spans.len()).collect()
    }

    fn find_root(&self, name: SpanName) -> SpanName {
        self.list_ancestors(name).pop().unwrap_or(name)
    }

    fn proves_call(&self, call: Call, caller: SpanName, callee: SpanName) -> bool {
        let ancestors = self.list_ancestors(callee);
        match call {
            Call::Parent => ancestors.first() == Some(&caller),
            Call::Ancestor => ancestors.contains(&caller),
        }
    }

    /// Whether only nesting by time can decide the call.
    fn leaves_call_open(&self, call: Call, caller: SpanName, callee: SpanName) -> bool {
        let root = self.find_root(callee);
        root != self.find_root(caller) && (call == Call::Ancestor || root == callee)
    }

    /// The start and the end of the span's own events. `None` if that gives it no duration.
    fn find_extent(&self, name: SpanName) -> Option<(Micros, Micros)> {
        let events = self.spans.get(&name)?;
        let start = events.iter().map(get_start).min()?;
        let end = events.iter().map(|event| event.time).max()?;
        (events.len() > 1 || events[0].states_duration).then_some((start, end))
    }
}

impl SpanBound<'_> {
    pub fn test_call(
        &self,
        call: Call,
        caller: &Occurrence,
        callee: &Occurrence,
    ) -> Option<Certainty> {
        let (caller, callee) = (get_name(caller), get_name(callee));
        let proven = match call {
            Call::Parent => self.if_covered,
            Call::Ancestor => Some(Certain),
        };
        if caller == callee && self.allowed.is_tree {
            return None;
        }
        let [own, other] = match self.is_upper {
            true => [self.allowed, self.required],
            false => [self.required, self.allowed],
        };
        if !self.allowed.is_tree {
            return proven.filter(|_| self.is_upper);
        }
        if own.proves_call(call, caller, callee) {
            return proven;
        }
        (other.leaves_call_open(call, caller, callee)).then_some(Possible)
    }

    pub fn test_duration(
        &self,
        range: &RangeInclusive<Micros>,
        event: &Occurrence,
    ) -> Option<Certainty> {
        let name = get_name(event);
        let verdict = match *range.end() {
            Micros::MAX => Some(Certain),
            _ => self.if_settled,
        };
        // A timeline places a whole-second timestamp anywhere in its second.
        let is_coarse = (self.allowed.spans[&name].iter()).any(|event| event.resolution >= SECOND);
        if range.is_empty() || !self.allowed.is_tree || is_coarse {
            return verdict.filter(|_| self.is_upper && !range.is_empty());
        }
        let Some((start, end)) = self.allowed.find_extent(name) else {
            return (self.is_upper || !self.may_rule_out(name, *range.start())).then_some(Possible);
        };
        let Some((required_start, required_end)) = self.required.find_extent(name) else {
            return verdict.filter(|_| self.is_upper);
        };
        let slack = (self.allowed.spans[&name].iter())
            .map(|event| event.resolution - 1)
            .max()
            .unwrap_or(0);
        let (min, max) = (
            (required_end - required_start - slack).max(0),
            end + slack - start.min(self.bound_start(name)),
        );
        let is_match = match self.is_upper {
            true => min <= *range.end() && max >= *range.start(),
            false => range.contains(&min) && range.contains(&max),
        };
        // A descendant with whole-second timestamps may last a second longer, and this span with it.
        let may_exceed_range = !self.is_upper
            && max.saturating_add(SECOND) > *range.end()
            && self.allowed.spans.iter().any(|(other, events)| {
                self.allowed.proves_call(Call::Ancestor, name, *other)
                    && events.iter().any(|event| event.resolution >= SECOND)
                    && self.allowed.find_extent(*other).is_some()
            });
        let verdict = verdict.map(|verdict| if may_exceed_range { Possible } else { verdict });
        verdict.filter(|_| is_match)
    }

    /// Whether the logged parent of the span `name`, whose duration is unknown, may be shorter than `min_duration`.
    fn may_rule_out(&self, name: SpanName, min_duration: Micros) -> bool {
        let Some(&parent) = self.allowed.list_ancestors(name).first() else {
            return false;
        };
        let extent = self.required.find_extent(parent);
        !self.is_negated
            && min_duration > 0
            && extent.is_none_or(|(start, end)| end - start - SECOND < min_duration)
    }

    /// The earliest time at which a descendant of the span `name` can start.
    fn bound_start(&self, name: SpanName) -> Micros {
        let may_descend = |other: SpanName| {
            self.allowed.proves_call(Call::Ancestor, name, other)
                || self.required.leaves_call_open(Call::Ancestor, name, other)
        };
        let spans = (self.allowed.spans.iter()).filter(|(other, _)| may_descend(**other));
        let starts = (spans.flat_map(|(_, events)| events))
            .map(|event| get_start(event) - self.max_shift * Micros::from(event.node != name.0));
        starts.min().unwrap_or(Micros::MAX)
    }
}
