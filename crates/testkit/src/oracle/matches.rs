//! Groups events into traces, and finds the ways in which each trace can be a result.

use super::bounds::{Bounds, Evaluator};
use super::claims::{Claims, Inclusion, Inclusions};
use super::{KnownEvent, TraceKey};
use crate::Query;
use crate::answer::Certainty;
use crate::reference::Group;
use crate::reference::pattern::Occurrence;
use crate::time::Micros;
use std::collections::{BTreeSet, HashMap};

/// An event in one trace.
#[derive(Clone, Copy, Debug)]
pub struct Member<'a> {
    pub event: &'a KnownEvent,
    pub inclusions: Inclusions,
}

#[derive(Debug)]
pub struct KnownTrace<'a> {
    pub key: &'a TraceKey,
    pub members: Vec<Member<'a>>,
}

/// What a right answer can say of one trace.
#[derive(Debug, Default)]
pub struct Outcomes {
    /// The match times that it can have, ascending, each with its verdicts.
    pub matches: Vec<(Micros, Bounds)>,
    /// The weakest verdict. `None` if a right answer need not count the trace.
    pub min_certainty: Option<Certainty>,
}

pub fn group_traces<'a>(events: &'a [KnownEvent], claims: &Claims) -> Vec<KnownTrace<'a>> {
    let mut traces: HashMap<&TraceKey, Vec<Member<'_>>> = HashMap::new();
    for event in events {
        if let Some(key) = &event.trace_key {
            let inclusions = claims.get_inclusions(event);
            traces
                .entry(key)
                .or_default()
                .push(Member { event, inclusions });
        }
    }
    let traces = traces.into_iter();
    traces
        .map(|(key, members)| KnownTrace { key, members })
        .collect()
}

impl KnownTrace<'_> {
    /// The events that match a step, with the inclusion that `get_inclusion` gives them, unless that forbids them.
    pub fn list_step_events(
        &self,
        get_inclusion: impl Fn(&Member<'_>) -> Inclusion,
    ) -> Vec<(Occurrence, Inclusion)> {
        let members = self.members.iter();
        members
            .map(|member| (member.event.occurrence, get_inclusion(member)))
            .filter(|(event, inclusion)| event.steps != 0 && *inclusion != Inclusion::Forbidden)
            .collect()
    }

    pub fn find_outcomes(&self, evaluator: &Evaluator, query: &Query) -> Outcomes {
        let events = self.list_step_events(|member| member.inclusions.count);
        let positive_steps = evaluator.pattern.get_positive_steps();
        let positive_events = || {
            events
                .iter()
                .filter(|(event, _)| event.steps & positive_steps != 0)
        };
        let required_time = positive_events()
            .filter(|(_, inclusion)| *inclusion == Inclusion::Required)
            .map(|(event, _)| event.time)
            .max();
        let times: BTreeSet<Micros> = positive_events()
            .map(|(event, _)| event.time)
            .filter(|time| Some(*time) >= required_time && query.window.contains(time))
            .collect();
        let evaluate = |time| (time, evaluator.evaluate(&events, time));
        let mut matches: Vec<_> = times.into_iter().map(evaluate).collect();
        let is_in_window = required_time.is_some_and(|time| query.window.contains(&time));
        let min_certainty = matches.iter().map(|(_, bounds)| bounds.min).min();
        matches.retain(|(_, bounds)| bounds.max.is_some());
        Outcomes {
            matches,
            min_certainty: min_certainty.flatten().filter(|_| is_in_window),
        }
    }

    /// The groups that `--by` can put the trace in: that of its latest event that has the field and matches one
    /// of `positive_steps`.
    pub fn list_groups(&self, query: &Query, positive_steps: u32) -> BTreeSet<Group> {
        let has_value = |member: &&Member<'_>| {
            member.event.occurrence.steps & positive_steps != 0
                && member.inclusions.count != Inclusion::Forbidden
                && member.event.groups.iter().flatten().any(Option::is_some)
        };
        let candidates: Vec<_> = self.members.iter().filter(has_value).collect();
        let required = candidates
            .iter()
            .filter(|member| member.inclusions.count == Inclusion::Required);
        let required: Vec<_> = required.map(|member| member.event.occurrence).collect();
        // Equal timestamps in different streams have no defined order.
        let is_latest = |member: &&&Member<'_>| {
            let event = member.event.occurrence;
            !required.iter().any(|other| {
                other.time > event.time
                    || (other.time == event.time
                        && other.stream == event.stream
                        && other.position > event.position)
            })
        };
        let latest = candidates.iter().filter(is_latest);
        let mut groups: BTreeSet<_> = latest
            .flat_map(|member| member.event.groups.clone())
            .collect();
        if !required.is_empty() {
            return groups;
        }
        groups.insert(vec![None; query.grouping.by.len()]);
        groups
    }
}

impl Outcomes {
    pub fn get_bounds(&self, match_time: Micros) -> Option<Bounds> {
        let entry = self.matches.iter().find(|(time, _)| *time == match_time);
        entry.map(|(_, bounds)| *bounds)
    }

    pub fn get_max_certainty(&self) -> Option<Certainty> {
        self.matches
            .iter()
            .filter_map(|(_, bounds)| bounds.max)
            .max()
    }
}

pub fn create_evaluator(
    source: &dyn super::EventSource,
    pattern: &str,
    query: &Query,
    claims: &Claims,
) -> anyhow::Result<Evaluator> {
    let pattern = crate::reference::parse_pattern(pattern)?;
    Ok(Evaluator::new(pattern, query, claims, source.get_timing()))
}
