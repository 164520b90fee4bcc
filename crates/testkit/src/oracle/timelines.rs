//! Checks the timelines of an answer.

pub(super) mod recovery;
pub(super) mod undecided;

use super::claims::Inclusion;
use super::groups::list_first_errors;
use super::matches::{KnownTrace, Member};
use super::{Case, KnownEvent, TraceKey, require, timeline_order, violation};
use crate::answer::{Line, Marks, Trace};
use crate::linking::get_low_half;
use crate::time::SECOND;
use anyhow::Result;
use recovery::Recoveries;
use std::collections::{BTreeSet, HashMap, HashSet};

/// A trace record with the event of each of its lines.
pub(super) struct Timeline<'a> {
    pub record: &'a Trace,
    key: TraceKey,
    /// Those of `events` and `shared_events`, in the order of the timeline.
    events: Vec<(KnownEvent, Marks)>,
    /// One for each of `events`. That of a shared event is in an earlier record.
    lines: Vec<&'a Line>,
}

/// The records of an answer that are no placeholders, and that no trace has claimed yet.
pub(super) struct Timelines<'a>(HashMap<TraceKey, Timeline<'a>>);

impl Timeline<'_> {
    /// Whether this can be the timeline of `trace` after all its events with the key were lost. A linked line can be in
    /// several traces, so this can hold for several.
    pub fn is_unnamed_part(&self, trace: &KnownTrace<'_>) -> bool {
        let members = || trace.members.iter().map(|member| member.event);
        (trace.members.iter()).any(|member| member.inclusions.is_lost_after_count)
            && members().any(|member| member.occurrence.time == self.record.match_time)
            && self.events.iter().all(|(event, _)| {
                members().any(|member| {
                    member.get_position() == event.get_position() && !member.has_key(trace.key)
                })
            })
    }

    /// `None` unless the timeline is whole.
    pub fn find_first_error(&self) -> Option<(u32, u64)> {
        let (event, _) = self.events.iter().find(|(_, marks)| marks.first_error)?;
        (self.record.whole == Some(true) && !self.record.truncated).then(|| event.get_position())
    }

    pub fn list_marked_positions(&self) -> HashSet<(u32, u64)> {
        let marked = self.events.iter().filter(|(_, marks)| marks.matched);
        marked.map(|(event, _)| event.get_position()).collect()
    }
}

impl<'a> Timelines<'a> {
    /// Also has the keys that the events of an `unknown-` record log, which are 64-bit IDs.
    pub fn list_keys(&self) -> HashSet<TraceKey> {
        let unnamed = self
            .0
            .values()
            .filter(|timeline| timeline.record.has_unknown_id());
        let lines = unnamed.flat_map(|timeline| &timeline.record.events);
        let logged_keys = lines.filter_map(|line| Some(line.trace_id.as_ref()?.to_lowercase()));
        self.0.keys().cloned().chain(logged_keys).collect()
    }

    /// A trace whose events with the 128-bit ID are not in its timeline has the 64-bit ID.
    pub fn take_named(&mut self, trace: &KnownTrace<'_>) -> Option<Timeline<'a>> {
        let low_half = get_low_half(trace.key);
        let has_short_id = trace
            .members
            .iter()
            .any(|member| member.event.has_key(low_half));
        self.0
            .remove(trace.key)
            .or_else(|| has_short_id.then(|| self.0.remove(low_half))?)
    }

    /// Removes the `unknown-` records.
    pub fn take_unnamed(&mut self) -> Vec<Timeline<'a>> {
        let entries = (self.0).extract_if(|_, timeline| timeline.record.has_unknown_id());
        entries.map(|(_, timeline)| timeline).collect()
    }

    pub fn check_all_taken(&self) -> Result<()> {
        require!(
            self.0.is_empty(),
            Authenticity,
            "the query leads to no trace with the IDs {:?}",
            self.0.keys()
        );
        Ok(())
    }
}

impl Case<'_> {
    /// Also checks that the keys are distinct, and that each shared event refers to a line of an earlier record.
    pub(super) fn resolve_timelines(&self) -> Result<Timelines<'_>> {
        let lines: Vec<_> = self.answer.get_all_lines().collect();
        let mut events = self.resolve_lines(&lines)?.into_iter();
        let has_shared_events = self
            .answer
            .traces
            .iter()
            .any(|trace| !trace.shared_events.is_empty());
        let mut earlier_lines: HashMap<&String, (KnownEvent, &Line)> = HashMap::new();
        let mut timelines = HashMap::new();
        for record in self
            .answer
            .traces
            .iter()
            .filter(|trace| !trace.is_placeholder())
        {
            let own_events = record.events.iter().zip(events.by_ref());
            let mut timeline = Timeline {
                record,
                key: self
                    .query
                    .linking
                    .normalize_key(&record.trace_id)
                    .unwrap_or_default(),
                events: own_events
                    .map(|(line, event)| (event, line.get_marks()))
                    .collect(),
                lines: record.events.iter().collect(),
            };
            let own_lines = record.events.iter().zip(&timeline.events);
            let own_lines = Vec::from_iter(
                (own_lines.filter(|_| has_shared_events))
                    .map(|(line, (event, _))| (&line.id, (event.clone(), line))),
            );
            for shared in &record.shared_events {
                let (event, line) = earlier_lines.get(&shared.id).ok_or_else(|| {
                    violation!(
                        Authenticity,
                        "no record before {} has the line of {shared:?}",
                        record.trace_id
                    )
                })?;
                require!(
                    shared.index <= timeline.events.len(),
                    Order,
                    "the index of {shared:?} is past the events of {}",
                    record.trace_id
                );
                (timeline.events).insert(shared.index, (event.clone(), shared.marks));
                timeline.lines.insert(shared.index, line);
            }
            earlier_lines.extend(own_lines);
            require!(
                timelines.insert(timeline.key.clone(), timeline).is_none(),
                Authenticity,
                "trace {} is returned twice",
                record.trace_id
            );
        }
        Ok(Timelines(timelines))
    }

    pub(super) fn check_timeline(
        &self,
        trace: &KnownTrace<'_>,
        timeline: &Timeline<'_>,
    ) -> Result<()> {
        self.check_members(trace, timeline)?;
        self.check_ids(trace, timeline)?;
        let events: Vec<_> = timeline.events.iter().map(|(event, _)| event).collect();
        timeline_order::check_order(timeline.record, &timeline.lines, &events)
            .map_err(|error| violation!(Order, "{error}"))?;
        self.check_first_error(timeline)
    }

    fn check_members(&self, trace: &KnownTrace<'_>, timeline: &Timeline<'_>) -> Result<()> {
        let record = timeline.record;
        let allowed = trace
            .members
            .iter()
            .filter(|member| member.inclusions.fetch != Inclusion::Forbidden);
        let allowed: HashSet<_> = allowed.map(|member| member.event.get_position()).collect();
        let max_event_count = self.query.get_max_timeline_events();
        require!(
            !record.truncated || allowed.len() > max_event_count,
            Flags,
            "a timeline of {} events is truncated",
            allowed.len()
        );
        let mut returned = HashSet::new();
        for (event, _) in &timeline.events {
            require!(
                allowed.contains(&event.get_position()) && returned.insert(event.get_position()),
                Authenticity,
                "{event:?} is in the timeline twice, or is not in {trace:?}"
            );
        }
        let is_required = |member: &&Member<'_>| match record.whole {
            Some(true) => member.inclusions.complete == Inclusion::Required,
            _ => member.inclusions.fetch == Inclusion::Required,
        };
        let mut required = trace.members.iter().filter(is_required);
        if let Some(member) =
            required.find(|member| !returned.contains(&member.event.get_position()))
        {
            require!(
                record.truncated && returned.len() >= max_event_count,
                Completeness,
                "the timeline lacks {}",
                self.claims.describe_event(member.event)
            );
        }
        Ok(())
    }

    /// `trace_id` is the 128-bit ID if an event has it. `ids` has the key, and each request ID that links an event.
    fn check_ids(&self, trace: &KnownTrace<'_>, timeline: &Timeline<'_>) -> Result<()> {
        let events = || timeline.events.iter().map(|(event, _)| event);
        require!(
            timeline.key == *trace.key || !events().any(|event| event.has_key(trace.key)),
            Authenticity,
            "trace_id is {}, expected {}",
            timeline.key,
            trace.key
        );
        let Some(ids) = timeline
            .record
            .ids
            .as_ref()
            .filter(|_| !timeline.record.has_unknown_id())
        else {
            return Ok(());
        };
        let linking = &self.query.linking;
        let listed: HashSet<_> = ids
            .iter()
            .flat_map(|id| linking.list_readings(id))
            .collect();
        let linking_ids = events().filter_map(|event| match event.split_ids().0 {
            [id @ (rank, _)] if *rank > 0 && !linking.is_link_rank(*rank) => Some(id.clone()),
            _ => None,
        });
        for id in linking_ids.chain([(0, timeline.key.clone())]) {
            require!(
                listed.contains(&id),
                Completeness,
                "ids is {ids:?}, without {}",
                id.1
            );
        }
        Ok(())
    }

    fn check_first_error(&self, timeline: &Timeline<'_>) -> Result<()> {
        let events = timeline.events.iter();
        let recoveries = Recoveries {
            events: (timeline.lines.iter().copied())
                .zip(events.clone().map(|(_, marks)| *marks))
                .collect(),
            spans: &timeline.record.spans,
        };
        // Only errors of several services need the spans. The promise checker's have one service, and its records no spans.
        let errors = events.clone().filter_map(|(event, _)| event.error.as_ref());
        if HashSet::<&String>::from_iter(errors.map(|error| &error.service)).len() > 1 {
            let trim_id =
                |id: &Option<String>| id.as_ref().map(|id| id.trim_start_matches('0').to_owned());
            for (line, marks) in &recoveries.events {
                let span = recoveries.spans.get(marks.span);
                require!(
                    span.is_some_and(|span| trim_id(&span.span_id) == trim_id(&line.span_id)),
                    Order,
                    "{line:?} is in {span:?}"
                );
            }
        }
        let recovered = recoveries.list_possible();
        let errors = events
            .clone()
            .enumerate()
            .filter(|(_, (event, _))| event.error.is_some());
        let errors =
            Vec::from_iter(errors.map(|(index, (event, _))| (event, !recovered.contains(&index))));
        let marked_index = events.clone().position(|(_, marks)| marks.first_error);
        require!(
            marked_index.is_none_or(|index| !recoveries.is_certain(index, &recovered)),
            Order,
            "first_error is on event {marked_index:?}, which the request recovered from"
        );
        let marked = events.filter(|(_, marks)| marks.first_error);
        let marked: Vec<_> = marked.map(|(event, _)| event.get_position()).collect();
        let candidates = list_first_errors(&errors, &self.query, &self.timing);
        let is_right = match marked[..] {
            [] => errors.is_empty(),
            [position] => candidates
                .iter()
                .any(|event| event.get_position() == position),
            _ => false,
        };
        require!(
            is_right,
            Order,
            "first_error is on {marked:?}, expected one of {candidates:?}"
        );
        self.check_possible_first_errors(timeline, &recoveries, &recovered)
    }

    /// Each needs a possible recovery, or must not be proven later than an error without one.
    fn check_possible_first_errors(
        &self,
        timeline: &Timeline<'_>,
        recoveries: &Recoveries<'_>,
        recovered: &BTreeSet<usize>,
    ) -> Result<()> {
        let events = || timeline.events.iter().enumerate();
        if !events().any(|(_, (_, marks))| marks.possible_first_error) {
            return Ok(());
        }
        let errors = events().filter(|(_, (event, _))| event.error.is_some());
        let errors = Vec::from_iter(errors.map(|(index, (event, _))| {
            let is_dated = event.occurrence.resolution <= SECOND;
            (
                event,
                is_dated && !recovered.contains(&index) && !recoveries.may_have_evidence(index),
            )
        }));
        let candidates = list_first_errors(&errors, &self.query, &self.timing);
        let marked = Vec::from_iter(events().filter(|(_, (_, marks))| marks.possible_first_error));
        // A callee's error does not rule out its caller's if it follows another candidate in its file.
        let has_late_callee = |caller: &KnownEvent| {
            let span_id = caller.error.as_ref().and_then(|it| it.span_id.as_ref());
            marked.iter().any(|(index, (callee, _))| {
                let parent_id = callee
                    .error
                    .as_ref()
                    .and_then(|it| it.parent_span_id.as_ref());
                let mut earlier = marked.iter().filter(|(other_index, _)| other_index < index);
                span_id.is_some()
                    && parent_id == span_id
                    && earlier
                        .any(|(_, (other, _))| other.occurrence.stream == callee.occurrence.stream)
            })
        };
        for &(index, (event, _)) in &marked {
            require!(
                recovered.contains(&index)
                    || has_late_callee(event)
                    || event.occurrence.resolution > SECOND
                    || (candidates.iter()).any(|it| it.get_position() == event.get_position()),
                Coverage,
                "an unrecovered error precedes the possible first error {event:?}"
            );
        }
        Ok(())
    }
}
