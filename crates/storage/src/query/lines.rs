//! Reads the events with given keys, and their neighbours.

use super::NodeSnapshot;
use super::locate::LocatorFinder;
use crate::content::{LocatedEvent, LocatedReader, Locator};
use crate::index::codec::IndexError;
use crate::layout::{LogFile, Part};
use foldhash::HashMap;
use insitu_formats::Event;
use insitu_logfiles::ReadError;
use insitu_query::filter::Filter;
use insitu_query::record::{self, ContentFields, EventId, Line, LineKey};
use insitu_query::time::Window;
use std::collections::BTreeMap;
use std::ops::Range;

impl NodeSnapshot {
    /// Visits the events of `locators`, which ascend. What cannot be read becomes a gap.
    pub(super) fn read_events(
        &self,
        file: &LogFile,
        reader: &mut LocatedReader,
        locators: &[Locator],
        visit: impl FnMut(LocatedEvent<'_, '_>),
    ) {
        match reader.read_events(locators, visit) {
            Ok(()) => {}
            Err(error @ ReadError::Damaged(_)) if !file.content.generation.is_compressed => {
                self.discard_index(file, &error)
            }
            Err(error) => self.findings.lock().add_error(file, get_window(locators), &error),
        }
    }

    pub(super) fn read_keyed_lines(&self, keys: &[LineKey], context: usize) -> Vec<Line> {
        let file_indexes: HashMap<u64, usize> =
            self.files.iter().enumerate().map(|(index, file)| (file.content.generation.id, index)).collect();
        let mut positions: Vec<(usize, u64)> = keys
            .iter()
            .filter_map(|key| Some((*file_indexes.get(&key.id.generation)?, key.id.offset)))
            .collect();
        positions.sort_unstable();
        // Each key's neighbourhood, newest first, and the locators of all of them by file and offset.
        let mut groups: HashMap<(usize, u64), Vec<(usize, u64)>> = HashMap::default();
        let mut locators: BTreeMap<usize, BTreeMap<u64, Locator>> = BTreeMap::new();
        let mut finder = LocatorFinder::new(self);
        for &position in &positions {
            let mut group = Vec::new();
            for (file_index, locator) in finder.find_neighbours(position, context).into_iter().rev() {
                group.push((file_index, locator.offset));
                locators.entry(file_index).or_default().insert(locator.offset, locator);
            }
            groups.insert(position, group);
        }
        let mut lines: HashMap<(usize, u64), Line> = HashMap::default();
        let filter = self.searched_filter.lock().clone();
        for (file_index, locators) in locators {
            let (file, locators) = (&self.files[file_index], Vec::from_iter(locators.into_values()));
            let mut reader = LocatedReader::new(&file.content, &self.work);
            self.read_events(file, &mut reader, &locators, |located| {
                let is_key = || positions.binary_search(&(file_index, located.locator.offset)).is_ok();
                if filter.as_ref().is_some_and(|filter| is_mismatch(filter, file, &located)) && is_key() {
                    let cause = format!("the content at offset {} has changed", located.locator.offset);
                    return self.discard_index(file, &ReadError::Damaged(cause));
                }
                self.add_event_notices(file, &located);
                lines.insert((file_index, located.locator.offset), create_line(file, &located));
            });
        }
        let mut result = Vec::new();
        for key in keys {
            let position = file_indexes.get(&key.id.generation).map(|&index| (index, key.id.offset));
            let Some(position) = position.filter(|position| lines.contains_key(position)) else {
                let path = position.map(|(index, _)| self.files[index].get_fields().path.clone());
                let window = Window { since: key.time, until: key.time.saturating_add(1) };
                self.findings.lock().add_gap(path, window, &ReadError::Gone);
                continue;
            };
            result.extend(groups[&position].iter().filter_map(|member| {
                Some(Line { is_context: *member != position, ..lines.get(member)?.clone() })
            }));
        }
        result
    }

    /// Reports that `file` was overwritten after it was indexed, and has it indexed again.
    fn discard_index(&self, file: &LogFile, error: &ReadError) {
        for part in &file.parts {
            if let Part::Indexed(extent) = part {
                extent.segment.mark_damaged(&IndexError::Stale);
            }
        }
        self.findings.lock().add_error(file, Window::ALL, error);
    }
}

/// An event that is parsed alone lacks the earlier lines that its time may depend on, so the locator supplies that.
fn is_mismatch(filter: &Filter, file: &LogFile, located: &LocatedEvent<'_, '_>) -> bool {
    let event = Event { time: located.locator.time, frame: located.event.frame.clone(), ..*located.event };
    !filter.matches(&event, file.get_fields())
}

fn get_window(locators: &[Locator]) -> Window {
    let times = locators.iter().map(|locator| locator.time);
    Window {
        since: times.clone().min().unwrap_or(0),
        until: times.max().map_or(0, |time| time.saturating_add(1)),
    }
}

pub(super) fn create_line(file: &LogFile, located: &LocatedEvent<'_, '_>) -> Line {
    let (event, locator, source) = (located.event, &located.locator, file.get_fields());
    let [span_id, parent_span_id, trace_id, service] =
        [event.span_id, event.parent_span_id, event.trace_id, event.service]
            .map(|bytes| bytes.map(String::from_utf8_lossy));
    let content = ContentFields {
        span_id: span_id.as_deref(),
        parent_span_id: parent_span_id.as_deref(),
        trace_id: trace_id.as_deref(),
        service: service.as_deref().unwrap_or(&source.service),
        path: &source.path,
        text: event.raw,
    };
    let mut parts = Vec::new();
    // Most events have one part, which the line does not list.
    for range in event.parts.iter().filter(|_| event.parts.len() > 1 || file.content.continuation.is_some()) {
        add_parts(
            file,
            located.buffer_offset + range.start as u64..located.buffer_offset + range.end as u64,
            &mut parts,
        );
    }
    let end = event.parts.last().map_or(event.frame.end, |part| part.end);
    Line {
        key: LineKey {
            time: locator.time,
            node: source.node.as_str().into(),
            id: EventId { generation: file.content.generation.id, offset: locator.offset },
        },
        stream: file.get_ordered_stream(),
        position: file.get_position(locator.offset),
        resolution: locator.resolution,
        level: event.level,
        content: content.into(),
        parts: if parts.len() > 1 { parts } else { Vec::new() },
        is_unterminated: end == located.buffer.len(),
        steps: 0,
        is_matched: false,
        is_context: false,
    }
}

/// Appends the locations on disk of `range`, which may extend into the continuation of `file`.
fn add_parts(file: &LogFile, range: Range<u64>, parts: &mut Vec<record::Part>) {
    let own_length = file.content.continuation.as_ref().map_or(u64::MAX, |continuation| continuation.offset);
    let continued = file.content.continuation.iter().flat_map(|continuation| &continuation.origins);
    let origins = continued.map(|(generation, length)| (generation, generation.start, *length));
    let mut origin_start = 0u64;
    for (generation, file_offset, length) in
        [(&file.content.generation, 0, own_length)].into_iter().chain(origins)
    {
        let (start, end) =
            (range.start.max(origin_start), range.end.min(origin_start.saturating_add(length)));
        if start < end {
            let path = generation.path.to_string_lossy().into_owned();
            parts.push(record::Part {
                path,
                offset: file_offset + start - origin_start,
                length: end - start,
            });
        }
        origin_start = origin_start.saturating_add(length);
    }
}
