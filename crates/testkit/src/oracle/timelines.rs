//! Checks the timelines of an answer, and the answer to a trace lookup.

use super::claims::Inclusion;
use super::matches::{KnownTrace, Member, group_traces};
use super::{Case, KnownEvent, TraceKey, require, timeline_order, violation};
use crate::answer::{Status, Trace};
use crate::reference::normalize_id;
use anyhow::Result;
use std::collections::{HashMap, HashSet};

/// A trace record with the event of each of its lines.
pub(super) struct Timeline<'a> {
    pub record: &'a Trace,
    events: Vec<KnownEvent>,
}

impl Timeline<'_> {
    pub fn list_marked_positions(&self) -> HashSet<(u32, u64)> {
        let events = self.events.iter().zip(&self.record.events);
        let marked = events.filter(|(_, line)| line.matched);
        marked.map(|(event, _)| event.get_position()).collect()
    }
}

impl Case<'_> {
    /// The records that are no placeholders, by their keys, which must be distinct.
    pub(super) fn resolve_timelines(&self) -> Result<HashMap<TraceKey, Timeline<'_>>> {
        let lines: Vec<_> = self.answer.get_all_lines().collect();
        let mut events = self.resolve_lines(&lines)?.into_iter();
        let mut timelines = HashMap::new();
        for record in self
            .answer
            .traces
            .iter()
            .filter(|trace| !trace.is_placeholder())
        {
            let timeline = Timeline {
                record,
                events: events.by_ref().take(record.events.len()).collect(),
            };
            let key = normalize_id(&record.trace_id).unwrap_or_default();
            require!(
                timelines.insert(key, timeline).is_none(),
                Authenticity,
                "trace {} is returned twice",
                record.trace_id
            );
        }
        Ok(timelines)
    }

    pub(super) fn check_lookup(&self, trace_id: &str) -> Result<()> {
        let mut timelines = self.resolve_timelines()?;
        let keys = HashSet::from_iter(normalize_id(trace_id));
        let mut counts = [0; 2];
        self.source
            .visit_traces(&self.query, &keys, &mut |events| {
                let traces = group_traces(&events, &self.claims);
                for trace in traces.iter().filter(|trace| keys.contains(trace.key)) {
                    let inclusions = trace.members.iter().map(|member| member.inclusions);
                    let fetch = inclusions.clone().map(|inclusions| inclusions.fetch).max();
                    let count = inclusions.map(|inclusions| inclusions.count).max();
                    counts[0] += u64::from(fetch == Some(Inclusion::Required));
                    counts[1] += u64::from(count != Some(Inclusion::Forbidden));
                    match timelines.remove(trace.key) {
                        Some(timeline) => self.check_timeline(trace, &timeline)?,
                        None => {
                            require!(
                                fetch != Some(Inclusion::Required) || self.is_cut_off(),
                                Completeness,
                                "the result lacks {trace:?}"
                            );
                        }
                    }
                }
                Ok(())
            })?;
        require!(
            timelines.is_empty(),
            Authenticity,
            "the ID does not lead to {:?}",
            timelines.keys()
        );
        if self.answer.summary.status == Status::Truncated {
            counts[0] = self.answer.summary.returned;
        }
        self.check_total(counts[0], counts[1])
    }

    pub(super) fn check_timeline(
        &self,
        trace: &KnownTrace<'_>,
        timeline: &Timeline<'_>,
    ) -> Result<()> {
        let record = timeline.record;
        let is_allowed = |member: &&Member<'_>| member.inclusions.fetch != Inclusion::Forbidden;
        let allowed = trace.members.iter().filter(is_allowed);
        let allowed: HashSet<_> = allowed.map(|member| member.event.get_position()).collect();
        let returned: HashSet<_> = timeline
            .events
            .iter()
            .map(KnownEvent::get_position)
            .collect();
        let max_event_count = self.query.get_max_timeline_events();
        require!(
            !record.truncated || allowed.len() > max_event_count,
            Flags,
            "a timeline of {} events is truncated",
            allowed.len()
        );
        for event in &timeline.events {
            require!(
                allowed.contains(&event.get_position()),
                Authenticity,
                "the timeline holds {event:?}, which is not in the trace"
            );
        }
        let is_required = |member: &&Member<'_>| match record.whole {
            Some(true) => member.inclusions.complete == Inclusion::Required,
            _ => member.inclusions.fetch == Inclusion::Required,
        };
        if let Some(member) = trace
            .members
            .iter()
            .filter(is_required)
            .find(|member| !returned.contains(&member.event.get_position()))
        {
            require!(
                record.truncated && timeline.events.len() >= max_event_count,
                Completeness,
                "the timeline lacks {}",
                self.claims.describe_event(member.event)
            );
        }
        let positions: Vec<_> = timeline
            .events
            .iter()
            .map(KnownEvent::get_position)
            .collect();
        timeline_order::check_order(record, &positions)
            .map_err(|error| violation!(Order, "{error}"))
    }
}
