//! The reference as the oracle's source of events. Each call scans every file.

use super::pattern::Occurrence;
use super::sources::LogFile;
use super::{Group, Reference, ReferenceFile, filter, normalize_id, syntax};
use crate::answer::Line;
use crate::oracle::{EventSource, KnownEvent, Timing, TraceKey, violation};
use crate::time::Micros;
use crate::{Operation, Query};
use anyhow::Result;
use insitu_formats::Event;
use rayon::prelude::*;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64;

/// About 2 GB. A query with more step events is evaluated in several passes, each for a share of the traces.
const MAX_EVENTS_PER_PASS: usize = 6_000_000;
const MATCHES_PER_BATCH: usize = 10_000;
pub(super) const ALL_TIME: Range<Micros> = Micros::MIN..Micros::MAX;

/// An event during a scan.
pub(super) struct ScannedEvent<'a> {
    pub event: &'a Event<'a>,
    pub file: &'a LogFile,
    pub occurrence: Occurrence,
    path: &'a Arc<str>,
    offset: u64,
    line_id: &'a str,
}

impl Reference {
    /// Collects what `visit` appends for the events in `window`, in file order, one stream after the other.
    pub(super) fn scan<Item: Send>(
        &self,
        window: &Range<Micros>,
        visit: impl Fn(&mut Vec<Item>, ScannedEvent<'_>) + Sync,
    ) -> Result<Vec<Item>> {
        let mut files = Vec::new();
        let mut run_count = 0;
        for (streams, node) in self.nodes.values().zip(0..) {
            for (file, generation) in streams.iter().flat_map(|files| files.iter().zip(0u64..)) {
                run_count += u32::from(generation == 0 || file.starts_run);
                let occurrence = Occurrence {
                    node,
                    stream: run_count,
                    position: generation << 40,
                    ..Occurrence::default()
                };
                files.push((file, occurrence));
            }
        }
        let scan_file = |(source, mut occurrence): (&ReferenceFile, Occurrence)| {
            let mut items = Vec::new();
            let file = &source.file;
            let path = &Arc::from(file.path.to_string_lossy());
            source.visit_events(|event, offset, line_id| {
                occurrence.position += 1;
                occurrence.time = event.time;
                occurrence.resolution = event.resolution.as_micros();
                if window.contains(&event.time) {
                    visit(
                        &mut items,
                        ScannedEvent {
                            event,
                            file,
                            occurrence,
                            path,
                            offset,
                            line_id,
                        },
                    );
                }
            })?;
            Ok(items)
        };
        let items: Vec<_> = files
            .into_par_iter()
            .with_max_len(1)
            .map(scan_file)
            .collect::<Result<_>>()?;
        Ok(items.into_iter().flatten().collect())
    }
}

impl EventSource for Reference {
    fn list_nodes(&self) -> Vec<String> {
        self.nodes.keys().cloned().collect()
    }

    fn get_timing(&self) -> Timing {
        self.timing.clone().unwrap_or_else(Timing::for_recent_query)
    }

    fn visit_matches(&self, query: &Query, visit: &(dyn Fn(Vec<KnownEvent>) + Sync)) -> Result<()> {
        let filter = match &query.operation {
            Operation::Values { field, filter } => {
                syntax::parse_filter(&format!("{field}:* ({filter})"))?
            }
            operation => syntax::parse_filter(operation.get_text())?,
        };
        let remainder = self.scan(&query.window, |events, scanned| {
            if filter.matches(scanned.event, scanned.file) {
                let value = query.grouping.value.as_ref();
                events.push(KnownEvent {
                    groups: scanned.list_groups(query),
                    values: value.map_or(Vec::new(), |name| scanned.list_numbers(name)),
                    ..scanned.to_known_event()
                });
            }
            if events.len() == MATCHES_PER_BATCH {
                visit(std::mem::take(events));
            }
        })?;
        visit(remainder);
        Ok(())
    }

    fn visit_traces(
        &self,
        query: &Query,
        timeline_keys: &HashSet<TraceKey>,
        visit: &mut dyn FnMut(Vec<KnownEvent>) -> Result<()>,
    ) -> Result<()> {
        let mut steps = Vec::new();
        if let Operation::Traces { pattern } = &query.operation {
            let pattern = syntax::parse_pattern(pattern)?;
            steps.extend(
                pattern
                    .list_step_windows(query)
                    .into_iter()
                    .zip(pattern.steps),
            );
        }
        // Each entry selects the traces whose hash is `remainder` modulo `modulus`.
        let mut partitions = vec![(0, 1)];
        while let Some((remainder, modulus)) = partitions.pop() {
            let event_count = AtomicUsize::new(0);
            let events = self.scan(&query.get_outer_window(), |events, scanned| {
                let key = scanned.event.trace_id.and_then(normalize_id);
                let Some(key) = key.filter(|key| xxh3_64(key.as_bytes()) % modulus == remainder)
                else {
                    return;
                };
                let mut step_mask = 0;
                for (index, (window, step)) in steps.iter().enumerate() {
                    let is_match = window.contains(&scanned.event.time)
                        && step.filter.matches(scanned.event, scanned.file);
                    step_mask |= u32::from(is_match) << index;
                }
                if (step_mask != 0 || timeline_keys.contains(&key))
                    && event_count.fetch_add(1, Relaxed) < MAX_EVENTS_PER_PASS
                {
                    let mut event = scanned.to_known_event();
                    event.occurrence.steps = step_mask;
                    event.trace_key = Some(key);
                    event.groups = scanned.list_groups(query);
                    events.push(event);
                }
            })?;
            if event_count.into_inner() <= MAX_EVENTS_PER_PASS {
                visit(events)?;
            } else {
                partitions.extend([(remainder, 2 * modulus), (remainder + modulus, 2 * modulus)]);
            }
        }
        Ok(())
    }

    fn identify_lines(&self, lines: &[&Line]) -> Result<Vec<KnownEvent>> {
        if lines.is_empty() {
            return Ok(Vec::new());
        }
        let locations: HashSet<_> = lines
            .iter()
            .map(|line| (&*line.node, &*line.path, line.offset))
            .collect();
        let found = self.scan(&ALL_TIME, |found, scanned| {
            if locations.contains(&(&scanned.file.fields["node"], scanned.path, scanned.offset)) {
                found.push((scanned.to_line(), scanned.to_known_event()));
            }
        })?;
        // One frame can hold several events, which share a location.
        let mut candidates: HashMap<_, Vec<_>> = HashMap::new();
        for (line, event) in &found {
            candidates
                .entry((&line.node, &line.path, line.offset))
                .or_default()
                .push((line, event));
        }
        let mut events = Vec::new();
        for line in lines {
            let location = (&line.node, &line.path, line.offset);
            let candidates = candidates
                .get_mut(&location)
                .map_or(&mut [][..], Vec::as_mut_slice);
            let index = candidates
                .iter()
                .position(|(logged, _)| logged.is_same_event(line));
            let index = index.ok_or_else(|| {
                let logged = candidates.first().map(|(logged, _)| logged);
                violation!(Authenticity, "got {line:?}, but the log has {logged:?}")
            })?;
            events.push(candidates[index].1.clone());
            // An equal line gets the next equal event first.
            candidates[index..].rotate_left(1);
        }
        Ok(events)
    }
}

impl ScannedEvent<'_> {
    pub fn get_field(&self, name: &str) -> Option<String> {
        let values = filter::get_values(name, self.event, self.file);
        values
            .first()
            .map(|value| String::from_utf8_lossy(value).into_owned())
    }

    fn list_groups(&self, query: &Query) -> Vec<Group> {
        let names = &query.grouping.by;
        match &query.operation {
            Operation::Fields { .. } => self.list_field_names(),
            Operation::Values { field, .. } => self.list_combinations(std::slice::from_ref(field)),
            operation if !operation.is_aggregate() && names.is_empty() => Vec::new(),
            _ => self.list_combinations(names),
        }
    }

    fn to_known_event(&self) -> KnownEvent {
        KnownEvent {
            occurrence: self.occurrence,
            path: self.path.clone(),
            offset: self.offset,
            line_id: self.line_id.into(),
            ..KnownEvent::default()
        }
    }

    pub fn to_line(&self) -> Line {
        let get_field = |name| self.get_field(name);
        let mut line = Line {
            node: get_field("node").unwrap_or_default(),
            service: get_field("service").unwrap_or_default(),
            path: get_field("path").unwrap_or_default(),
            offset: self.offset,
            time: self.event.time,
            level: get_field("level"),
            trace_id: get_field("trace_id"),
            span_id: get_field("span_id"),
            parent_span_id: get_field("parent_span_id"),
            ..Line::default()
        };
        line.set_bytes(self.event.raw);
        line
    }
}
