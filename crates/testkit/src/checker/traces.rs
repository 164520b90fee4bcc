//! Checks the answer to a pattern query or a trace lookup.

use super::evidence::{Case, require};
use super::record::RecordedTrace;
use super::schedule::{Event, Kind};
use super::{Probe, Promise, Report, Violation};
use crate::Query;
use crate::answer::{Certainty, Status, Trace};
use crate::compare::timeline;
use crate::reference::pattern::{Assumptions, Occurrence, Pattern};
use crate::reference::{DEFAULT_CLOCK_SKEW, parse_pattern};
use crate::time::Micros;
use std::collections::HashSet;

/// Evaluates the request's pattern on the events that a bound admits.
struct Matcher {
    pattern: Pattern,
    step_kinds: &'static [Kind],
    query: Query,
}

impl Matcher {
    /// Steps that are not negated see the events that pass `is_positive`, and the others those that pass
    /// `is_negative`. Each occurrence has the time that `get_time` returns.
    fn select_occurrences(
        &self,
        events: &[Event],
        is_positive: impl Fn(&Event) -> bool,
        is_negative: impl Fn(&Event) -> bool,
        get_time: fn(&Event) -> Micros,
    ) -> Vec<Occurrence> {
        let create_occurrence = |event: &Event| {
            let steps =
                self.pattern.steps.iter().zip(self.step_kinds).enumerate().filter(|(_, (step, kind))| {
                    let window = if step.is_negated {
                        self.query.get_outer_window()
                    } else {
                        self.query.get_step_window()
                    };
                    **kind == event.kind
                        && window.contains(&event.time)
                        && if step.is_negated { is_negative(event) } else { is_positive(event) }
                });
            Occurrence {
                node: event.node,
                stream: event.get_stream(),
                position: event.true_time as u64,
                time: get_time(event),
                resolution: 1,
                steps: steps.map(|(index, _)| 1 << index).sum(),
            }
        };
        events.iter().map(create_occurrence).filter(|occurrence| occurrence.steps != 0).collect()
    }

    fn evaluate(&self, occurrences: &[Occurrence], clock_skew: Micros) -> Option<Certainty> {
        self.pattern.root.evaluate(occurrences, Assumptions { clock_skew, absence: Certainty::Certain })
    }

    /// The match time, if the trace is a result.
    fn find_match(&self, occurrences: &[Occurrence], clock_skew: Micros) -> Option<Micros> {
        let match_time = self.pattern.get_match_time(occurrences);
        match_time.filter(|time| {
            self.query.window.contains(time) && self.evaluate(occurrences, clock_skew).is_some()
        })
    }
}

impl Case<'_> {
    pub fn check_lookup(&self, number: u64) -> Result<(), Violation> {
        let traces = &self.answer.traces;
        require!(traces.len() <= 1, Authenticity, "a lookup returned {} traces", traces.len());
        if let Some(trace) = traces.first() {
            require!(trace.number == Ok(number), Authenticity, "a lookup returned trace {:?}", trace.number);
            return self.check_timeline(number, trace);
        }
        let has_events = self.evidence.schedule.get_trace(number).iter().any(|event| self.is_required(event));
        require!(!has_events || self.is_cut_off(), Completeness, "trace {number} was not found");
        Ok(())
    }

    pub fn check_pattern(&self, report: &mut Report) -> Result<(), Violation> {
        let (schedule, request) = (&self.evidence.schedule, &self.record.request);
        let (text, step_kinds) = request.probe.get_pattern().expect("the probe is a pattern");
        let pattern = parse_pattern(text).expect("the load's patterns are valid");
        let matcher = Matcher { pattern, step_kinds, query: request.to_query(schedule) };

        let mut returned = HashSet::new();
        // No later result can have a match time above this.
        let mut max_match_time = Micros::MAX;
        let (placeholders, traces): (Vec<_>, Vec<_>) =
            self.answer.traces.iter().partition(|trace| trace.is_placeholder());
        for trace in traces {
            let number = *trace.number.as_ref().unwrap_or(&u64::MAX);
            require!(trace.number.is_ok(), Authenticity, "never written: trace {:?}", trace.number);
            require!(returned.insert(number), Authenticity, "trace {number} is returned twice");
            let events = schedule.get_trace(number);
            let latest = self.find_allowed_match(&matcher, &events);
            require!(latest.is_some(), Authenticity, "trace {number} is not a match");
            let earliest = self.find_required_match(&matcher, &events, Case::is_required);
            require!(
                earliest <= Some(max_match_time),
                Order,
                "trace {number} is newer than an earlier result"
            );
            max_match_time = max_match_time.min(latest.unwrap_or(Micros::MAX));
            self.check_timeline(number, trace)?;
            self.check_certainty(&matcher, trace, &events, report)?;
        }

        max_match_time = max_match_time.min(self.check_placeholders(&matcher, &placeholders, &returned)?);
        report.placeholder_count += placeholders.len() as u64;

        let cutoff = if self.is_cut_off() { max_match_time } else { Micros::MIN };
        let (mut required_count, mut allowed_count) = (0, 0);
        for number in schedule.get_traces_near(&request.window) {
            let events = schedule.get_trace(number);
            let is_due = self.find_required_match(&matcher, &events, Case::is_required) > Some(cutoff);
            require!(!is_due || returned.contains(&number), Completeness, "lacks trace {number}: {events:?}");
            required_count +=
                self.find_required_match(&matcher, &events, Case::is_required_in_count).iter().count();
            allowed_count += self.find_allowed_match(&matcher, &events).iter().count();
        }
        self.check_count(required_count, allowed_count)
    }

    /// Each placeholder must stand for another match that nodes reported before they were lost, and of which no
    /// event had to be fetched. Returns an upper bound on the match time of the oldest one.
    fn check_placeholders(
        &self,
        matcher: &Matcher,
        placeholders: &[&RecordedTrace],
        returned: &HashSet<u64>,
    ) -> Result<Micros, Violation> {
        let Some(last_index) = placeholders.len().checked_sub(1) else { return Ok(Micros::MAX) };
        let ids: HashSet<_> = placeholders.iter().map(|trace| &trace.number).collect();
        require!(ids.len() == placeholders.len(), Authenticity, "a trace without an ID is returned twice");
        let schedule = &self.evidence.schedule;
        let find_lost_match = |number| {
            let mut events = schedule.get_trace(number);
            if returned.contains(&number) || events.iter().any(|event| self.is_required(event)) {
                return None;
            }
            events.retain(|event| self.is_on_partial_node(event));
            self.find_allowed_match(matcher, &events)
        };
        let mut match_times: Vec<Micros> =
            schedule.get_traces_near(&self.record.request.window).filter_map(find_lost_match).collect();
        require!(
            placeholders.len() <= match_times.len(),
            Authenticity,
            "{} traces without an ID, but {} matches lie wholly on lost nodes",
            placeholders.len(),
            match_times.len()
        );
        match_times.sort_unstable_by(|left, right| right.cmp(left));
        Ok(match_times[last_index])
    }

    /// The earliest match time of a trace that every right answer counts.
    fn find_required_match(
        &self,
        matcher: &Matcher,
        events: &[Event],
        is_required: fn(&Self, &Event) -> bool,
    ) -> Option<Micros> {
        let is_positive = |event: &Event| is_required(self, event);
        let occurrences = matcher.select_occurrences(
            events,
            is_positive,
            |event| self.is_allowed(event),
            |event| event.time,
        );
        matcher.find_match(&occurrences, DEFAULT_CLOCK_SKEW)
    }

    /// The latest match time of a trace that a right answer may count.
    fn find_allowed_match(&self, matcher: &Matcher, events: &[Event]) -> Option<Micros> {
        // Measured offsets may widen the bound.
        let widening =
            if self.record.request.clock_skew.is_none() { self.evidence.clock_tolerance } else { 0 };
        let is_negative = |event: &Event| self.is_required(event);
        let occurrences = matcher.select_occurrences(
            events,
            |event| self.is_allowed(event),
            is_negative,
            |event| event.time,
        );
        matcher.find_match(&occurrences, DEFAULT_CLOCK_SKEW + widening)
    }

    fn check_certainty(
        &self,
        matcher: &Matcher,
        trace: &RecordedTrace,
        events: &[Event],
        report: &mut Report,
    ) -> Result<(), Violation> {
        let is_negative = |event: &Event| self.was_on_disk_before(event);
        let in_true_time = matcher.select_occurrences(
            events,
            |event| self.is_allowed(event),
            is_negative,
            |event| event.true_time,
        );
        let is_certain = trace.certainty == Certainty::Certain;
        let true_certainty = matcher.evaluate(&in_true_time, self.evidence.clock_tolerance);
        require!(
            !is_certain || true_certainty.is_some(),
            Certainty,
            "certain, but no match in true time: {events:?}"
        );

        let request = &self.record.request;
        let is_measured = request.probe == Probe::FLAGSHIP && request.clock_skew.is_none();
        if is_measured
            && self.answer.summary.status == Status::Complete
            && true_certainty == Some(Certainty::Certain)
        {
            report.true_flagship_count += 1;
            report.certain_flagship_count += u64::from(is_certain);
        }
        Ok(())
    }

    fn check_timeline(&self, number: u64, recorded: &RecordedTrace) -> Result<(), Violation> {
        let schedule = &self.evidence.schedule;
        let events = self.resolve_lines(&recorded.events)?;
        for event in &events {
            require!(event.get_trace_number() == number, Authenticity, "trace {number} holds {event:?}");
        }
        for event in schedule.get_trace(number).iter().filter(|event| self.is_required(event)) {
            let is_returned = events.iter().any(|returned| returned.number == event.number);
            require!(
                is_returned || recorded.is_truncated,
                Completeness,
                "a timeline lacks {}",
                self.describe_event(event)
            );
        }
        let lines = events.iter().map(|event| schedule.render_line(event)).collect();
        let trace = Trace { spans: recorded.spans.clone(), events: lines, ..Trace::default() };
        let positions: Vec<_> =
            events.iter().map(|event| (event.get_stream(), event.true_time as u64)).collect();
        timeline::check_order(&trace, &positions).map_err(|error| Violation {
            promise: Promise::Order,
            description: format!("trace {number}: {error}"),
        })
    }
}
