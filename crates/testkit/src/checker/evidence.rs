//! The schedule and the writers' journals as the oracle's source of events.

use super::journal::{Journal, TickState};
use super::schedule::{Event, Kind, LOG_NAMES};
use super::{Probe, Record, Report, Schedule, Violation};
use crate::Query;
use crate::answer::{Answer, Certainty, Line, Status};
use crate::oracle::{
    Batch, ErrorSpans, EventSource, KnownEvent, Timing, TraceKey, check_answer, violation,
};
use crate::reference::parse_pattern;
use crate::reference::pattern::{Assumptions, DURATION_BIT, Occurrence};
use crate::time::Micros;
use anyhow::Result;
use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

const TRACES_PER_BATCH: usize = 10_000;

/// What the writers did.
pub struct Evidence {
    pub schedule: Schedule,
    /// By node and tick.
    journals: Vec<Vec<TickState>>,
    /// How far two machines' clocks may differ, beyond the schedule's offsets.
    clock_tolerance: Micros,
}

/// The logs while one request ran.
struct RequestLogs<'a> {
    evidence: &'a Evidence,
    record: &'a Record,
    paths: [Arc<str>; 2],
}

impl Evidence {
    pub fn load(
        schedule: Schedule,
        journal_directory: &Path,
        clock_tolerance: Micros,
    ) -> Result<Evidence> {
        let nodes = 0..schedule.node_count;
        let journals =
            nodes.map(|node| Journal::read_states(&Journal::get_path(journal_directory, node)));
        Ok(Evidence {
            journals: journals.collect::<Result<_>>()?,
            schedule,
            clock_tolerance,
        })
    }

    /// Returns the first violation, or what was checked.
    pub fn check_record(&self, record: &Record) -> Result<Report, Violation> {
        let check_all = || {
            let answer = record.answer.as_ref();
            let answer = answer
                .map_err(|error| violation!(Coverage, "the client printed no result: {error}"))?;
            let answer = answer.restore(&self.schedule);
            let logs = RequestLogs {
                evidence: self,
                record,
                paths: LOG_NAMES.map(Arc::from),
            };
            let query = record.request.to_query(&self.schedule);
            check_answer(&logs, &query, &answer)?;
            let mut report = Report::from_answer(record, &answer);
            logs.count_certain_flagships(&query, &answer, &mut report)?;
            anyhow::Ok(report)
        };
        check_all().map_err(|error| error.downcast().expect("the load's queries are valid"))
    }

    /// The number of ticks, over all nodes, that a writer skipped.
    pub(super) fn count_skipped_ticks(&self) -> usize {
        let states = self.journals.iter().flatten();
        states.filter(|&&state| state == TickState::Skipped).count()
    }
}

impl RequestLogs<'_> {
    /// `None` if `event` cannot have been on disk when the answer ended.
    fn observe_event(&self, event: &Event) -> Option<KnownEvent> {
        let Evidence {
            schedule,
            journals,
            clock_tolerance,
        } = self.evidence;
        let period = &self.record.period;
        let tick = schedule.get_tick(event.true_time);
        let state = *journals[event.node as usize].get(tick)?;
        let tick_end = schedule.get_tick_end(tick);
        if state == TickState::Skipped || tick_end > period.end + clock_tolerance {
            return None;
        }
        let was_synced = matches!(state, TickState::Synced { lag } if tick_end + lag + clock_tolerance <= period.start);
        Some(KnownEvent {
            occurrence: Occurrence {
                node: event.node,
                stream: event.get_stream(),
                position: event.position,
                time: event.time,
                resolution: event.get_resolution(),
                ..Occurrence::default()
            },
            path: self.paths[event.get_log_index()].clone(),
            offset: event.number,
            is_concurrent: !was_synced,
            error: (event.kind == Kind::Failed).then(|| {
                let line = schedule.render_line(event);
                Box::new(ErrorSpans {
                    may_announce_retry: false,
                    service: line.service,
                    span_id: line.span_id,
                    parent_span_id: line.parent_span_id,
                })
            }),
            ..KnownEvent::default()
        })
    }

    /// The events of the trace `number` that have an ID of the query, with their steps.
    fn observe_trace(
        &self,
        number: u64,
        query: &Query,
        step_windows: &[Range<Micros>],
    ) -> Vec<KnownEvent> {
        let schedule = &self.evidence.schedule;
        if number >= schedule.get_first_trace(schedule.start + schedule.duration) {
            return Vec::new();
        }
        let step_kinds = self.record.request.probe.get_step_kinds();
        let fields = query.linking.list_fields();
        let tests_duration = query.operation.get_text().contains("duration");
        let observe_event = |event: &Event| {
            let mut known = self.observe_event(event)?;
            for (index, (kind, window)) in step_kinds.iter().zip(step_windows).enumerate() {
                known.occurrence.steps |=
                    u32::from(*kind == event.kind && window.contains(&event.time)) << index;
            }
            let rank_id = |(field, id)| Some((fields.iter().position(|name| *name == field)?, id));
            known
                .ids
                .extend(schedule.list_ids(event).into_iter().filter_map(rank_id));
            known.ids.sort_unstable();
            if !query.linking.is_link_rank(known.ids.first()?.0) && tests_duration {
                known.occurrence.steps |= DURATION_BIT;
            }
            Some(known)
        };
        schedule
            .get_trace(number)
            .iter()
            .filter_map(observe_event)
            .collect()
    }

    /// Counts the returned flagship matches that hold in true time, and how many of them are certain.
    fn count_certain_flagships(
        &self,
        query: &Query,
        answer: &Answer,
        report: &mut Report,
    ) -> Result<()> {
        let schedule = &self.evidence.schedule;
        let is_measured =
            self.record.request.probe == Probe::FLAGSHIP && query.clock_skew.is_none();
        if !is_measured || query.linking.key.is_some() || answer.summary.status != Status::Complete
        {
            return Ok(());
        }
        let pattern = parse_pattern(query.operation.get_text())?;
        let step_windows = pattern.list_step_windows(query);
        let assumptions = Assumptions {
            spans: None,
            clock_skew: self.evidence.clock_tolerance,
            absence: Certainty::Certain,
        };
        let correct_time = |KnownEvent { occurrence, .. }| Occurrence {
            time: occurrence.time - schedule.get_clock_offset(occurrence.node),
            ..occurrence
        };
        for trace in &answer.traces {
            let number = schedule.parse_id(&trace.trace_id);
            let events = number
                .into_iter()
                .flat_map(|number| self.observe_trace(number, query, &step_windows));
            let occurrences: Vec<_> = events.map(correct_time).collect();
            if pattern.root.evaluate(&occurrences, assumptions) == Some(Certainty::Certain) {
                report.true_flagship_count += 1;
                report.certain_flagship_count += u64::from(trace.certainty == Certainty::Certain);
            }
        }
        Ok(())
    }
}

impl EventSource for RequestLogs<'_> {
    fn list_nodes(&self) -> Vec<String> {
        (0..self.evidence.schedule.node_count)
            .map(Schedule::get_node_name)
            .collect()
    }

    fn list_deleted_times(&self, _node: &str) -> Vec<Range<Micros>> {
        Vec::new()
    }

    fn get_timing(&self) -> Timing {
        let schedule = &self.evidence.schedule;
        Timing {
            period: self.record.period.clone(),
            clock_offsets: (0..schedule.node_count)
                .map(|node| schedule.get_clock_offset(node))
                .collect(),
            clock_tolerance: self.evidence.clock_tolerance,
        }
    }

    fn visit_matches(&self, query: &Query, visit: &(dyn Fn(Vec<KnownEvent>) + Sync)) -> Result<()> {
        let schedule = &self.evidence.schedule;
        let probe = self.record.request.probe;
        let is_match =
            |event: &Event| query.window.contains(&event.time) && probe.matches_line(event);
        let observe_event = |event: Event| {
            let mut known = self.observe_event(&event)?;
            if query.operation.is_aggregate() {
                known
                    .groups
                    .push(vec![Some(Schedule::get_node_name(event.node))]);
            }
            Some(known)
        };
        let numbers = Vec::from_iter(schedule.get_traces_near(&query.window));
        for batch in numbers.chunks(TRACES_PER_BATCH) {
            let events = batch.iter().flat_map(|&number| schedule.get_trace(number));
            visit(events.filter(is_match).filter_map(observe_event).collect());
        }
        Ok(())
    }

    fn visit_traces(
        &self,
        query: &Query,
        timeline_keys: &HashSet<TraceKey>,
        visit: &mut dyn FnMut(Batch<'_>) -> Result<()>,
    ) -> Result<()> {
        let schedule = &self.evidence.schedule;
        let ids = timeline_keys
            .iter()
            .map(String::as_str)
            .chain([query.operation.get_text()]);
        let first_numbers = ids.filter_map(|id| schedule.parse_id(id));
        let mut numbers: Vec<_> = first_numbers
            .flat_map(|number| [number, number + 1])
            .collect();
        let mut step_windows = Vec::new();
        if let Probe::Pattern(_) = self.record.request.probe {
            step_windows = parse_pattern(query.operation.get_text())?.list_step_windows(query);
            numbers.extend(schedule.get_traces_near(&query.window));
        }
        numbers.sort_unstable();
        numbers.dedup();
        for batch in numbers.chunks(TRACES_PER_BATCH) {
            // A retry and a batch line tie a trace to its neighbour.
            let neighbours = batch
                .iter()
                .flat_map(|number| number.saturating_sub(1)..=number + 1);
            let neighbours: BTreeSet<_> = neighbours.collect();
            let events = neighbours
                .into_iter()
                .flat_map(|number| self.observe_trace(number, query, &step_windows));
            visit(Batch {
                events: events.collect(),
                has_trace: &|key| {
                    schedule
                        .parse_id(key)
                        .is_some_and(|number| batch.binary_search(&number).is_ok())
                },
            })?;
        }
        Ok(())
    }

    fn identify_lines(&self, lines: &[&Line]) -> Result<Vec<KnownEvent>> {
        let identify_line = |line: &&Line| {
            let event = self.evidence.schedule.identify_line(line);
            let known = event.and_then(|event| self.observe_event(&event));
            known.ok_or_else(|| violation!(Authenticity, "never written: {line:?}"))
        };
        lines.iter().map(identify_line).collect()
    }
}
