//! Trace queries: one scan groups the steps' events by trace, and a second one collects the timelines.

use super::pattern::{Assumptions, Occurrence, Pattern};
use super::rows::add_to_rows;
use super::{DEFAULT_CLOCK_SKEW, Expected, ExpectedLine, ExpectedTrace, Reference, ScannedEvent};
use crate::Query;
use crate::answer::Certainty;
use crate::time::{Micros, SECOND, get_current_time};
use anyhow::Result;
use insitu_formats::normalize_trace_id;
use rayon::prelude::*;
use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use xxhash_rust::xxh3::xxh3_64;

/// About 2 GB. A query with more step events is evaluated in several passes, each for a share of the traces.
const MAX_OCCURRENCES_PER_PASS: usize = 12_000_000;
const DEFAULT_SETTLE: Micros = 30 * SECOND;

/// An event that matches a step.
struct StepEvent {
    /// The normalized trace ID.
    key: Vec<u8>,
    occurrence: Occurrence,
    /// The value of the query's `by` field.
    value: Option<String>,
}

impl Reference {
    pub(super) fn search_traces(&self, pattern: Pattern, expected: &mut Expected) -> Result<()> {
        let query = &expected.query;
        // Each entry selects the traces whose hash is `remainder` modulo `modulus`.
        let mut partitions = vec![(0, 1)];
        while let Some((remainder, modulus)) = partitions.pop() {
            let is_selected = |key: &[u8]| xxh3_64(key) % modulus == remainder;
            let Some(mut occurrences) = self.collect_occurrences(&pattern, query, is_selected)?
            else {
                partitions.extend([(remainder, 2 * modulus), (remainder + modulus, 2 * modulus)]);
                continue;
            };
            occurrences.par_sort_by(|left, right| left.key.cmp(&right.key));
            let traces = occurrences.par_chunk_by(|left, right| left.key == right.key);
            let matches: Vec<_> = traces
                .filter_map(|trace| self.match_trace(&pattern, query, trace))
                .collect();
            expected.count.total += matches.len() as u64;
            expected.count.certain += matches
                .iter()
                .filter(|trace| trace.certainty == Certainty::Certain)
                .count() as u64;
            for trace in &matches {
                add_to_rows(
                    &mut expected.rows,
                    &query.grouping,
                    trace.group.clone(),
                    trace.match_time,
                    None,
                );
            }
            expected.traces.extend(matches);
            expected
                .traces
                .par_sort_by(|a, b| (b.match_time, &b.key).cmp(&(a.match_time, &a.key)));
            expected.traces.truncate(query.limit.unwrap_or(usize::MAX));
        }
        expected.count.possible = expected.count.total - expected.count.certain;
        expected.pattern = Some(pattern);
        self.collect_timelines(expected)
    }

    pub(super) fn look_up_trace(&self, trace_id: &str, expected: &mut Expected) -> Result<()> {
        if let Some(key) = normalize_trace_id(trace_id.as_bytes()) {
            expected.traces.push(ExpectedTrace {
                key,
                certainty: Certainty::Certain,
                match_time: 0,
                group: Vec::new(),
                events: Vec::new(),
            });
        }
        self.collect_timelines(expected)?;
        expected.traces.retain(|trace| !trace.events.is_empty());
        expected.count.total = expected.traces.len() as u64;
        expected.count.certain = expected.count.total;
        Ok(())
    }

    /// Returns `None` if the selected traces have more than [`MAX_OCCURRENCES_PER_PASS`] step events.
    fn collect_occurrences(
        &self,
        pattern: &Pattern,
        query: &Query,
        is_selected: impl Fn(&[u8]) -> bool + Sync,
    ) -> Result<Option<Vec<StepEvent>>> {
        let count = AtomicUsize::new(0);
        let files = self.scan(
            &query.get_outer_window(),
            |occurrences: &mut Vec<StepEvent>, scanned| {
                let steps = match_steps(pattern, query, &scanned);
                if steps != 0
                    && let Some(key) = scanned.get_trace_key().filter(|key| is_selected(key))
                    && count.fetch_add(1, Ordering::Relaxed) < MAX_OCCURRENCES_PER_PASS
                {
                    let value = query
                        .grouping
                        .by
                        .first()
                        .and_then(|name| scanned.get_field(name));
                    occurrences.push(StepEvent {
                        key,
                        occurrence: Occurrence {
                            steps,
                            ..scanned.occurrence
                        },
                        value,
                    });
                }
            },
        )?;
        Ok((count.into_inner() <= MAX_OCCURRENCES_PER_PASS)
            .then(|| files.into_iter().flatten().collect()))
    }

    fn match_trace(
        &self,
        pattern: &Pattern,
        query: &Query,
        trace: &[StepEvent],
    ) -> Option<ExpectedTrace> {
        let events: Vec<Occurrence> = trace.iter().map(|event| event.occurrence).collect();
        let match_time = pattern
            .get_match_time(&events)
            .filter(|time| query.window.contains(time))?;
        let is_absence_certain =
            self.missing_nodes.is_empty() && match_time + DEFAULT_SETTLE <= get_current_time();
        let assumptions = Assumptions {
            clock_skew: query.clock_skew.unwrap_or(DEFAULT_CLOCK_SKEW),
            absence: if is_absence_certain {
                Certainty::Certain
            } else {
                Certainty::Possible
            },
        };
        let certainty = pattern.root.evaluate(&events, assumptions)?;
        let candidates = trace.iter().filter(|event| {
            event.value.is_some() && event.occurrence.steps & pattern.get_positive_steps() != 0
        });
        let latest = candidates.max_by_key(|StepEvent { occurrence, .. }| {
            (occurrence.time, occurrence.stream, occurrence.position)
        });
        let group = query
            .grouping
            .by
            .iter()
            .map(|_| latest.and_then(|event| event.value.clone()))
            .collect();
        Some(ExpectedTrace {
            key: trace[0].key.clone(),
            certainty,
            match_time,
            group,
            events: Vec::new(),
        })
    }

    fn collect_timelines(&self, expected: &mut Expected) -> Result<()> {
        if expected.traces.is_empty() {
            return Ok(());
        }
        let Expected {
            query,
            pattern,
            traces,
            ..
        } = expected;
        let indexes: HashMap<&[u8], usize> = traces
            .iter()
            .map(|trace| trace.key.as_slice())
            .zip(0..)
            .collect();
        let files = self.scan(
            &query.get_outer_window(),
            |lines: &mut Vec<(usize, ExpectedLine)>, scanned| {
                if let Some(&index) = scanned
                    .get_trace_key()
                    .and_then(|key| indexes.get(key.as_slice()))
                {
                    let mut line = scanned.to_expected_line();
                    line.occurrence.steps = pattern
                        .as_ref()
                        .map_or(0, |pattern| match_steps(pattern, query, &scanned));
                    lines.push((index, line));
                }
            },
        )?;
        for (index, line) in files.into_iter().flatten() {
            traces[index].events.push(line);
        }
        Ok(())
    }
}

/// The mask of the steps that an event of the query's outer window matches.
fn match_steps(pattern: &Pattern, query: &Query, scanned: &ScannedEvent<'_>) -> u32 {
    let is_in_step_window = query.get_step_window().contains(&scanned.event.time);
    let steps = pattern
        .steps
        .iter()
        .enumerate()
        .filter(|(_, step)| step.is_negated || is_in_step_window);
    steps
        .filter(|(_, step)| step.filter.matches(scanned.event, scanned.file))
        .map(|(index, _)| 1 << index)
        .sum()
}
