//! The groups that `traces --by` can put a trace in, and the errors at which its failure can have begun.

use super::claims::Inclusion;
use super::matches::{KnownTrace, Member};
use super::{KnownEvent, Timing};
use crate::Query;
use crate::reference::pattern::Occurrence;
use crate::reference::{DEFAULT_CLOCK_SKEW, Group};
use std::collections::BTreeSet;

pub const FIRST_ERROR_PREFIX: &str = "first_error.";

impl KnownTrace<'_> {
    /// `first_error` is the event that the trace's whole timeline marks, if the answer has that timeline.
    pub fn list_groups(
        &self,
        query: &Query,
        positive_steps: u32,
        timing: &Timing,
        first_error: Option<(u32, u64)>,
    ) -> BTreeSet<Group> {
        let counted = self
            .members
            .iter()
            .filter(|member| member.inclusions.count != Inclusion::Forbidden);
        let is_required = |member: &Member<'_>| member.inclusions.count == Inclusion::Required;
        let mut groups = BTreeSet::new();
        if query
            .grouping
            .by
            .iter()
            .any(|field| field.starts_with(FIRST_ERROR_PREFIX))
        {
            let (errors, others): (Vec<_>, Vec<_>) =
                counted.partition(|member| member.event.error.is_some());
            // The fetch round reads the events that decide between errors.
            let is_required = |member: &Member<'_>| {
                is_required(member) && member.inclusions.fetch == Inclusion::Required
            };
            let has_required_error = errors.iter().any(is_required);
            let follows = |event: &KnownEvent, other: &KnownEvent| {
                may_follow(&event.occurrence, &other.occurrence, query, timing)
            };
            let list_errors = || errors.iter().map(|member| member.event);
            let has_other_service = |error: &KnownEvent, other: &KnownEvent| {
                (error.error.as_ref().zip(other.error.as_ref()))
                    .is_some_and(|(error, other)| error.service != other.service)
            };
            // Without a timeline the spans are unknown. An error after one of another service may be its caller's.
            let may_be_recovered = |event: &KnownEvent| {
                let may_be_caller = list_errors()
                    .any(|other| has_other_service(event, other) && follows(event, other));
                let others = others.iter().map(|member| member.event);
                let mut progress =
                    others.filter(|other| other.may_show_progress && follows(other, event));
                progress.any(|progress| {
                    let is_retried = |error: &KnownEvent| {
                        error.error.as_ref().is_some_and(|it| it.may_announce_retry)
                            && follows(progress, error)
                    };
                    let is_own_success = progress.may_report_success
                        && progress.occurrence.ids.service == event.occurrence.ids.service;
                    is_own_success && list_errors().any(is_retried)
                        || list_errors().any(|error| {
                            follows(error, event)
                                && follows(error, progress)
                                && (may_be_caller
                                    || has_other_service(error, event)
                                    || is_own_success)
                        })
                })
            };
            let errors = Vec::from_iter(errors.iter().map(|member| {
                (
                    member.event,
                    is_required(member) && !may_be_recovered(member.event),
                )
            }));
            let mut candidates = list_first_errors(&errors, query, timing);
            candidates.retain(|event| {
                first_error.is_none_or(|position| position == event.get_position())
            });
            groups.extend(candidates.iter().flat_map(|event| event.groups.clone()));
            if has_required_error {
                return groups;
            }
        } else {
            let has_value =
                |member: &&Member<'_>| member.event.groups.iter().flatten().any(Option::is_some);
            let candidates: Vec<_> = counted.filter(has_value).collect();
            let mut add_groups =
                |steps: Option<u32>, outranks: fn(&Occurrence, &Occurrence) -> bool| {
                    let is_selected = |member: &&&Member<'_>| {
                        steps.is_none_or(|steps| member.event.occurrence.steps & steps != 0)
                    };
                    let selected = || candidates.iter().filter(is_selected);
                    let required = || selected().filter(|member| is_required(member));
                    for Member { event, .. } in selected() {
                        if !required()
                            .any(|other| outranks(&other.event.occurrence, &event.occurrence))
                        {
                            groups.extend(event.groups.iter().cloned());
                        }
                    }
                    required().next().is_some()
                };
            // The latest matching event with the field, or else the trace's first event with it.
            if add_groups(Some(positive_steps), is_later) || add_groups(None, is_earlier) {
                return groups;
            }
        }
        groups.insert(vec![None; query.grouping.by.len()]);
        groups
    }
}

/// Streams are numbered by node, source, path and age, which is also the order of equal timestamps.
fn is_later(event: &Occurrence, other: &Occurrence) -> bool {
    (event.time, event.stream, event.position) > (other.time, other.stream, other.position)
}

fn is_earlier(event: &Occurrence, other: &Occurrence) -> bool {
    is_later(other, event)
}

fn is_later_by_clocks(
    event: &Occurrence,
    other: &Occurrence,
    query: &Query,
    timing: &Timing,
) -> bool {
    let skew = query.clock_skew.unwrap_or(DEFAULT_CLOCK_SKEW);
    // Each of two nodes may be shifted by the skew bound, or by its measured offset.
    let max_shift = 2 * skew + timing.get_clock_spread() + timing.clock_tolerance;
    let slack = if event.node == other.node {
        0
    } else {
        max_shift
    };
    event.time > other.time + other.resolution.min(crate::time::SECOND) + slack
        && (event.stream != other.stream || event.position > other.position)
}

/// Whether a timeline can have `event` after `other`.
pub fn may_follow(event: &Occurrence, other: &Occurrence, query: &Query, timing: &Timing) -> bool {
    match event.stream == other.stream {
        true => event.position > other.position,
        false => !is_later_by_clocks(other, event, query, timing),
    }
}

/// Those of `errors`, each with whether it is required, that can be the first error.
///
/// That is the earliest by corrected time, or an error of its callee that the clocks do not prove to be later.
pub fn list_first_errors<'a>(
    errors: &[(&'a KnownEvent, bool)],
    query: &Query,
    timing: &Timing,
) -> Vec<&'a KnownEvent> {
    let is_proven_later = |event: &KnownEvent, other: &KnownEvent| {
        is_later_by_clocks(&event.occurrence, &other.occurrence, query, timing)
    };
    let list_required = || {
        errors
            .iter()
            .filter(|(_, is_required)| *is_required)
            .map(|(event, _)| *event)
    };
    let events = errors.iter().map(|(event, _)| *event);
    let (mut candidates, mut others): (Vec<_>, Vec<_>) =
        events.partition(|event| !list_required().any(|other| is_proven_later(event, other)));
    while let Some(index) = others.iter().position(|event| {
        candidates
            .iter()
            .any(|caller| !is_proven_later(event, caller))
    }) {
        candidates.push(others.swap_remove(index));
    }
    let is_cause = |callee: &KnownEvent, caller: &KnownEvent| {
        let (Some(callee_spans), Some(caller_spans)) = (&callee.error, &caller.error) else {
            return false;
        };
        caller_spans.span_id.is_some()
            && callee_spans.parent_span_id == caller_spans.span_id
            && callee_spans.span_id != caller_spans.span_id
            && callee.occurrence.stream != caller.occurrence.stream
            && callee.occurrence.time <= caller.occurrence.time
            && callee
                .occurrence
                .resolution
                .max(caller.occurrence.resolution)
                == 1
            && timing.get_clock_spread() == 0
    };
    candidates.retain(|event| !list_required().any(|other| is_cause(other, event)));
    candidates
}
