//! Answers the questions about a whole trace from the facts of its events.

use crate::clocks::TraceEvent;
use foldhash::HashMap;
use insitu_model::facts::EventFacts;
use insitu_model::store::{TupleRun, get_log_id};
use insitu_query::pattern::StepMask;
use std::cmp::Reverse;

/// The value of the latest event that has one and matches one of `steps`, or else of the first that has one. Events
/// with equal timestamps are in the order of their nodes, their logs and their lines.
pub(crate) fn find_group<'a>(
    events: &[(TraceEvent, EventFacts<'a>)],
    steps: StepMask,
) -> Option<&'a [u8]> {
    let values = (events.iter()).filter_map(|(event, facts)| Some((event, facts.value?)));
    let matching_values = values.clone().filter(|(event, _)| event.steps & steps != 0);
    // Among the streams of one log, an older one has a higher ID.
    let get_order = |(event, _): &(&TraceEvent, &[u8])| {
        let log = (event.node, get_log_id(event.stream));
        (event.time, log, Reverse(event.stream), event.position)
    };
    let (_, value) =
        (matching_values.max_by_key(get_order)).or_else(|| values.min_by_key(get_order))?;
    Some(value)
}

/// `run` with only those group values that [`find_group`] may choose for `steps`: one for each trace.
pub fn retain_candidate_groups(run: &TupleRun, steps: StepMask) -> TupleRun {
    let mut candidates: HashMap<u64, usize> = HashMap::default();
    let is_matching = |index: usize| run.tuples[index].steps & steps != 0;
    for (index, tuple) in run.tuples.iter().enumerate() {
        if run.groups[index].is_some() {
            let best = candidates.entry(tuple.fingerprint).or_insert(index);
            let is_later = tuple.time >= run.tuples[*best].time;
            let is_better = match is_matching(*best) {
                true => is_matching(index) && is_later,
                false => is_matching(index) || !is_later,
            };
            if is_better {
                *best = index;
            }
        }
    }
    let mut groups = vec![None; run.groups.len()];
    for index in candidates.into_values() {
        groups[index].clone_from(&run.groups[index]);
    }
    TupleRun {
        tuples: run.tuples.clone(),
        groups,
        ..*run
    }
}

/// What the errors of a trace say of its group.
pub(crate) enum ErrorGroup<'a> {
    /// The value of the error at which the failure began. `None` if that has none, or if there is no error.
    Value(Option<&'a [u8]>),
    /// It depends on the trace's other events.
    NeedsTimeline,
}

/// Errors with different values do not decide the group, since the request may have recovered from some of them.
pub(crate) fn find_error_group<'a>(events: &[(TraceEvent, EventFacts<'a>)]) -> ErrorGroup<'a> {
    let errors = events.iter().filter(|(_, facts)| facts.error.is_some());
    let mut values = errors.map(|(_, facts)| facts.value);
    let first = values.next().flatten();
    match values.all(|value| value == first) {
        true => ErrorGroup::Value(first),
        false => ErrorGroup::NeedsTimeline,
    }
}
