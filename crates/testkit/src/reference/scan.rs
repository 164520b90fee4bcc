//! The reference as the oracle's source of events. Each call scans every file.

use super::pattern::Occurrence;
use super::sources::LogFile;
use super::spans::SpanIds;
use super::{Group, Reference, ReferenceFile, filter, syntax};
use crate::answer::Line;
use crate::linking::{get_low_half, normalize_value};
use crate::oracle::groups::FIRST_ERROR_PREFIX;
use crate::oracle::{
    Batch, ErrorSpans, EventSource, KnownEvent, RankedId, Timing, TraceKey, may_announce_retry,
    may_report_success, violation,
};
use crate::time::{HOUR, MILLISECOND, Micros, SECOND};
use crate::{Operation, Query};
use anyhow::Result;
use insitu_formats::{Event, Field, Level, Role};
use rayon::prelude::*;
use regex::bytes::Regex;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

const MATCHES_PER_BATCH: usize = 10_000;
pub(super) const ALL_TIME: Range<Micros> = Micros::MIN..Micros::MAX;

/// An event during a scan.
pub(super) struct ScannedEvent<'a> {
    pub event: &'a Event<'a>,
    pub file: &'a LogFile,
    pub occurrence: Occurrence,
    path: &'a Arc<str>,
    offset: u64,
    written: Option<&'a super::WrittenEvent>,
}

impl Reference {
    /// Collects what `visit` appends for the events in `window`, in file order, one stream after the other.
    pub(super) fn scan<Item: Send>(
        &self,
        query: &Query,
        window: &Range<Micros>,
        visit: impl Fn(&mut Vec<Item>, ScannedEvent<'_>) + Sync,
    ) -> Result<Vec<Item>> {
        let extractor = query.extract.as_deref().map(Regex::new).transpose()?;
        let mut files = Vec::new();
        let (mut log_count, mut run_count) = (0, 0);
        for (streams, node) in self.nodes.values().zip(0..) {
            for (file, generation) in streams.iter().flat_map(|files| files.iter().zip(0u64..)) {
                log_count += u32::from(generation == 0);
                run_count += u32::from(generation == 0 || file.starts_run);
                let occurrence = Occurrence {
                    node,
                    stream: run_count,
                    log: log_count,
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
            source.visit_events(|event, offset, written| {
                occurrence.position += 1;
                occurrence.time = event.time;
                // The reference has no write times, so it knows only the bound of a line that follows its timestamp closely.
                let is_inherited = event.time_source == insitu_formats::TimeSource::Previous;
                occurrence.resolution =
                    event.resolution.as_micros() + 10 * SECOND * Micros::from(is_inherited);
                if window.contains(&event.time) {
                    let fields = extractor.as_ref().map(|regex| extract_fields(regex, event));
                    let event = &Event {
                        frame: event.frame.clone(),
                        fields: fields.as_deref().unwrap_or(event.fields),
                        ..*event
                    };
                    visit(
                        &mut items,
                        ScannedEvent {
                            event,
                            file,
                            occurrence,
                            path,
                            offset,
                            written,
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

/// The fields of `event`, and the named groups of `regex` in its message.
fn extract_fields<'a>(regex: &'a Regex, event: &Event<'a>) -> Vec<Field<'a>> {
    let captures = regex.captures(event.message);
    let extracted = regex.capture_names().flatten().filter_map(|name| {
        let value = captures.as_ref()?.name(name)?.as_bytes();
        Some(Field {
            name: name.as_bytes(),
            name_id: 0,
            value,
            role: Role::Other,
            is_derived: true,
            is_mention: false,
            nesting: Default::default(),
        })
    });
    event.fields().chain(extracted).collect()
}

impl EventSource for Reference {
    fn list_nodes(&self) -> Vec<String> {
        self.nodes.keys().cloned().collect()
    }

    fn list_deleted_times(&self, node: &str) -> Vec<Range<Micros>> {
        self.deleted_times.get(node).cloned().unwrap_or_default()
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
        let remainder = self.scan(query, &query.window, |events, scanned| {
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
        visit: &mut dyn FnMut(Batch<'_>) -> Result<()>,
    ) -> Result<()> {
        self.visit_batches(query, timeline_keys, visit)
    }

    fn identify_lines(&self, lines: &[&Line]) -> Result<Vec<KnownEvent>> {
        if lines.is_empty() {
            return Ok(Vec::new());
        }
        let locations: HashSet<_> = lines
            .iter()
            .map(|line| (&*line.node, &*line.path, line.offset))
            .collect();
        let found = self.scan(
            &Query::search("*", ALL_TIME),
            &ALL_TIME,
            |found, scanned| {
                if locations.contains(&(&scanned.file.fields["node"], scanned.path, scanned.offset))
                {
                    found.push((scanned.to_line(), scanned.to_known_event()));
                }
            },
        )?;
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

    /// The values of the query's ID fields. A request ID does not stand in for a trace ID here.
    pub fn list_ids(&self, query: &Query) -> Vec<RankedId> {
        let mut ids = Vec::new();
        for (rank, field) in query.linking.list_fields().into_iter().enumerate() {
            let values = match field {
                "trace_id" => self.event.trace_ids().collect(),
                _ => filter::get_values(field, self.event, self.file),
            };
            let is_child_trace = field == "trace_id" && !ids.is_empty();
            for id in values
                .iter()
                .filter_map(|value| normalize_value(field, value))
            {
                // The 64-bit ID that belongs to a child has the same parents.
                ids.extend(is_child_trace.then(|| (rank, get_low_half(&id).to_owned())));
                ids.push((rank, id));
            }
        }
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    pub fn list_groups(&self, query: &Query) -> Vec<Group> {
        let names = &query.grouping.by;
        match &query.operation {
            Operation::Fields { .. } => self.list_field_names(),
            Operation::Values { field, .. } => self.list_combinations(std::slice::from_ref(field)),
            operation if !operation.is_aggregate() && names.is_empty() => Vec::new(),
            _ => {
                let names = names
                    .iter()
                    .map(|name| name.trim_start_matches(FIRST_ERROR_PREFIX).into());
                self.list_combinations(&Vec::from_iter(names))
            }
        }
    }

    /// Of the fields that state a duration, the oracle knows only `duration_ms`, `took_ms`, and `took` with a unit.
    fn get_logged_duration(&self) -> Option<Micros> {
        let units = [("ms", MILLISECOND), ("µs", 1), ("s", SECOND)];
        let took = self.get_field("took").and_then(|text| {
            (units.iter())
                .find_map(|(name, unit)| Some((text.strip_suffix(name)?.parse().ok()?, *unit)))
        });
        let numbers = ["duration_ms", "took_ms"]
            .into_iter()
            .flat_map(|name| self.list_numbers(name));
        (numbers.map(|number| (number, MILLISECOND)).chain(took))
            .map(|(number, unit): (f64, Micros)| (number * unit as f64) as Micros)
            .filter(|duration| (0..=24 * HOUR).contains(duration))
            .max()
    }

    pub fn to_known_event(&self) -> KnownEvent {
        let get_spans = || ErrorSpans {
            may_announce_retry: may_announce_retry(&String::from_utf8_lossy(self.event.raw)),
            service: self.get_field("service").unwrap_or_default(),
            span_id: self.get_field("span_id"),
            parent_span_id: self.get_field("parent_span_id"),
        };
        let logged_duration = self.get_logged_duration();
        let hash_id = |id: &[u8]| {
            xxh3_64(
                String::from_utf8_lossy(id)
                    .trim_start_matches('0')
                    .as_bytes(),
            )
        };
        KnownEvent {
            occurrence: Occurrence {
                logged_duration: logged_duration.unwrap_or(0),
                states_duration: logged_duration.is_some(),
                ids: SpanIds {
                    service: xxh3_64(
                        self.event
                            .service
                            .unwrap_or(self.file.fields["service"].as_bytes()),
                    ),
                    span: self.event.span_id.map(hash_id),
                    parent: self.event.parent_span_id.map(hash_id),
                },
                ..self.occurrence
            },
            error: (self.event.level >= Some(Level::Error)).then(|| get_spans().into()),
            may_show_progress: self.event.level < Some(Level::Warn),
            may_report_success: self.event.level < Some(Level::Warn)
                && may_report_success(&String::from_utf8_lossy(self.event.raw)),
            path: self.path.clone(),
            offset: self.offset,
            line_id: self
                .written
                .map(|written| written.line_id.clone())
                .unwrap_or_default(),
            is_concurrent: self.written.is_some_and(|written| written.is_concurrent),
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
