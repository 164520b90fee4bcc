//! Decides, for one record, which events its answer had to include and which it was allowed to.

use super::coverage::{self, NodeClaim};
use super::journal::{Journal, TickState};
use super::record::{RecordedAnswer, RecordedLine};
use super::schedule::Event;
use super::{Probe, Record, Report, Schedule};
use crate::answer::Status;
use crate::time::Micros;
use anyhow::Result;
use serde::Serialize;
use std::collections::HashSet;
use std::path::Path;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// Every result lists exactly which nodes and time ranges it covers.
    Coverage,
    /// Every returned line exists byte for byte, matches the query, and appears once.
    Authenticity,
    /// Lines that were on disk before the query, on covered nodes, are included.
    Completeness,
    /// Results are newest first. Timelines keep file order and put parents first.
    Order,
    /// A refusal or truncation is flagged, with its reason and exit code.
    Flags,
    /// A `certain` match is a match in true time.
    Certainty,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub promise: Promise,
    pub description: String,
}

/// Returns a [`Violation`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $promise:ident, $($description:tt)+) => {
        let is_kept: bool = $condition;
        if !is_kept {
            let promise = $crate::checker::Promise::$promise;
            return Err($crate::checker::Violation { promise, description: format!($($description)+) });
        }
    };
}
pub(super) use require;

/// What the writers did.
pub struct Evidence {
    pub schedule: Schedule,
    /// By node and tick.
    journals: Vec<Vec<TickState>>,
    /// How far two machines' clocks may differ, beyond the schedule's offsets.
    pub(super) clock_tolerance: Micros,
}

/// One answer under examination.
pub(super) struct Case<'a> {
    pub evidence: &'a Evidence,
    pub record: &'a Record,
    pub answer: &'a RecordedAnswer,
    claims: Vec<NodeClaim<'a>>,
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
        let answer = record.answer.as_ref().map_err(|error| Violation {
            promise: Promise::Coverage,
            description: format!("the client printed no result: {error}"),
        })?;
        coverage::check_flags(answer)?;
        let mut report = Report::from_answer(record, answer);
        if answer.summary.status == Status::Refused {
            return Ok(report);
        }
        let case = Case {
            evidence: self,
            record,
            answer,
            claims: coverage::read_claims(self, record, answer)?,
        };
        match record.request.probe {
            Probe::Filter(_) | Probe::Order(_) | Probe::Node(_) => case.check_search()?,
            Probe::Stats(_) => case.check_stats()?,
            Probe::Pattern(_) => case.check_pattern(&mut report)?,
            Probe::Trace(number) => case.check_lookup(number)?,
        }
        Ok(report)
    }

    /// The number of ticks, over all nodes, that a writer skipped.
    pub(super) fn count_skipped_ticks(&self) -> usize {
        self.journals
            .iter()
            .flatten()
            .filter(|&&state| state == TickState::Skipped)
            .count()
    }
}

impl Case<'_> {
    /// The state of the event's tick, and the tick's end.
    fn get_tick_state(&self, event: &Event) -> (TickState, Micros) {
        let schedule = &self.evidence.schedule;
        let tick = schedule.get_tick(event.true_time);
        let state = self.evidence.journals[event.node as usize]
            .get(tick)
            .copied();
        (
            state.unwrap_or(TickState::Skipped),
            schedule.get_tick_end(tick),
        )
    }

    pub fn was_on_disk_before(&self, event: &Event) -> bool {
        matches!(self.get_tick_state(event), (TickState::Synced { lag }, end)
            if end + lag + self.evidence.clock_tolerance <= self.record.period.start)
    }

    pub fn is_required(&self, event: &Event) -> bool {
        self.was_on_disk_before(event) && self.claims[event.node as usize].covers(event)
    }

    pub fn is_lost_after_count(&self, event: &Event) -> bool {
        self.claims[event.node as usize].is_lost_after_count(event)
    }

    pub fn has_missing_node(&self) -> bool {
        self.claims.iter().any(NodeClaim::is_missing)
    }

    /// A count that claims to be exact includes the events of every node, whatever the coverage says.
    pub fn is_required_in_count(&self, event: &Event) -> bool {
        if self.answer.summary.count.exact {
            self.was_on_disk_before(event)
        } else {
            self.is_required(event)
        }
    }

    /// No data of a missing node is in a result, not even in its count.
    pub fn is_allowed(&self, event: &Event) -> bool {
        self.may_be_on_disk(event) && !self.claims[event.node as usize].is_missing()
    }

    fn may_be_on_disk(&self, event: &Event) -> bool {
        let (state, end) = self.get_tick_state(event);
        state != TickState::Skipped && end <= self.record.period.end + self.evidence.clock_tolerance
    }

    /// Whether the limit or a truncation may have cut off results after the last returned one.
    pub fn is_cut_off(&self) -> bool {
        self.record.request.limit == Some(self.answer.count_records())
            || self.answer.summary.status == Status::Truncated
    }

    /// The events of `lines`, which must be allowed and distinct.
    pub fn resolve_lines(&self, lines: &[RecordedLine]) -> Result<Vec<Event>, Violation> {
        let mut numbers = HashSet::new();
        let mut events = Vec::new();
        for line in lines {
            let event = match line {
                RecordedLine::Scheduled(number) => self.evidence.schedule.get_event(*number),
                RecordedLine::Unknown(_) => None,
            };
            require!(
                event.is_some_and(|event| self.may_be_on_disk(&event)),
                Authenticity,
                "never written: {line:?}"
            );
            events.extend(event);
        }
        for event in &events {
            require!(
                numbers.insert(event.number),
                Authenticity,
                "returned twice: {event:?}"
            );
            require!(
                !self.claims[event.node as usize].is_missing(),
                Coverage,
                "from a missing node: {event:?}"
            );
        }
        Ok(events)
    }

    pub fn check_count(
        &self,
        required_count: usize,
        allowed_count: usize,
    ) -> Result<(), Violation> {
        let summary = &self.answer.summary;
        let total = summary.count.total as usize;
        require!(
            total <= allowed_count,
            Authenticity,
            "the count is {total}, expected at most {allowed_count}"
        );
        if summary.status != Status::Truncated || summary.count.exact {
            require!(
                total >= required_count,
                Completeness,
                "the count is {total}, expected at least {required_count}"
            );
        }
        // A trace stays in the result when its nodes are lost after the count, but a line cannot.
        let keeps_results = match self.record.request.probe {
            Probe::Pattern(_) => summary.count.exact && summary.status != Status::Truncated,
            _ => summary.status == Status::Complete,
        };
        if keeps_results {
            let expected = total.min(self.record.request.limit.unwrap_or(usize::MAX)) as u64;
            require!(
                summary.returned == expected,
                Completeness,
                "{} results, expected {expected}",
                summary.returned
            );
        }
        Ok(())
    }

    pub fn describe_event(&self, event: &Event) -> String {
        format!(
            "{event:?}, {:?}, {:?}",
            self.get_tick_state(event),
            self.claims[event.node as usize].0
        )
    }
}
