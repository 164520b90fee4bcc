//! Groups events into traces, and finds the ways in which each trace can be a result.

use super::bounds::{Bounds, Evaluator};
use super::claims::{Claims, Inclusion, Inclusions};
use super::links::{Linker, Path};
use super::{Batch, KnownEvent, TraceKey};
use crate::Query;
use crate::answer::Certainty;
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
    /// The key is a request ID without a parent, so a pair in a gap would replace the trace.
    pub is_unpaired: bool,
}

/// What a right answer can say of one trace.
#[derive(Debug, Default)]
pub struct Outcomes {
    /// The match times that it can have, ascending, each with its verdicts.
    pub matches: Vec<(Micros, Bounds)>,
    /// The weakest verdict. `None` if a right answer need not count the trace.
    pub min_certainty: Option<Certainty>,
}

/// The traces of `batch`, with their events in the outer window.
pub fn group_traces<'a>(
    batch: &'a Batch<'_>,
    query: &'a Query,
    claims: &Claims,
) -> Vec<KnownTrace<'a>> {
    let linker = Linker::new(&batch.events, query, claims);
    let window = query.get_outer_window();
    let mut traces = HashMap::new();
    let mut paths = Vec::new();
    for event in batch
        .events
        .iter()
        .filter(|event| window.contains(&event.occurrence.time))
    {
        for id in event.split_ids().0 {
            linker.find_paths(
                id,
                event.occurrence.time,
                claims.get_inclusions(event),
                &mut paths,
            );
        }
        for Path {
            key,
            mut inclusions,
            is_unpaired,
        } in paths.drain(..).filter(|path| (batch.has_trace)(path.key))
        {
            // A link that the join has used holds in the fetch too, even if its pairs are lost by then.
            if event.occurrence.steps != 0 && inclusions.count == Inclusion::Required {
                inclusions.fetch = claims.get_inclusions(event).fetch;
            }
            let trace = traces.entry(key).or_insert(KnownTrace {
                key,
                members: Vec::new(),
                is_unpaired,
            });
            trace.is_unpaired &= is_unpaired;
            match trace
                .members
                .last_mut()
                .filter(|last| std::ptr::eq(last.event, event))
            {
                Some(last) => last.inclusions = last.inclusions.unite(inclusions),
                None => trace.members.push(Member { event, inclusions }),
            }
        }
    }
    traces.into_values().collect()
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
        let evaluate = |time| {
            let mut bounds = evaluator.evaluate(&events, time);
            if self.is_unpaired {
                bounds.min = bounds.min.min(evaluator.covered_absence.min);
                bounds.max = bounds.max.min(evaluator.covered_absence.max);
            }
            (time, bounds)
        };
        let mut matches: Vec<_> = times.into_iter().map(evaluate).collect();
        let is_in_window = required_time.is_some_and(|time| query.window.contains(&time));
        let min_certainty = matches.iter().map(|(_, bounds)| bounds.min).min();
        matches.retain(|(_, bounds)| bounds.max.is_some());
        Outcomes {
            matches,
            min_certainty: min_certainty.flatten().filter(|_| is_in_window),
        }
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
