//! Reads the events with given keys, and their neighbours.

pub mod last_search;
pub mod line_page;
pub mod locate;
pub mod search;

use crate::content::located::LocatedReader;
use crate::pool::{COMPRESSED_BLOCK_COST, Cost, TASK_COST};
use crate::query::lines::last_search::LastSearch;
use crate::query::node_snapshot::NodeSnapshot;
use crate::snapshot::log_file::{LogFile, Part};
use foldhash::{HashMap, HashSet};
use insitu_formats::Event;
use insitu_index::codec::IndexError;
use insitu_index::events::{LocatedEvent, Locator};
use insitu_logfiles::ReadError;
use insitu_model::record::{self, ContentFields, EventId, Line, LineKey, Placement};
use insitu_model::timeline::find_logged_duration;
use insitu_query::filter::Filter;
use insitu_query::time::Window;
use locate::LocatorFinder;
use std::ops::Range;

/// About the length of a block.
const BLOCK_BYTES: u64 = 1 << 20;
/// Decoding the offsets and times of a block.
const BLOCK_COST: Cost = 25_000;
const LINE_COST: Cost = 1_500;
/// Each task may scan the unindexed part of its file for its lines.
const MAX_REPEATED_SCAN_BYTES: u64 = 4 << 20;

/// The index of a file, and an offset in it.
pub(super) type Position = (usize, u64);
/// The position of a key's line, and the index of the key.
type ContextRequest = (Position, usize);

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
            Err(error) => self
                .findings
                .lock()
                .add_error(file, get_window(locators), &error),
        }
    }

    /// A function that finds the position of one of `keys`, unless its generation is not in the snapshot.
    pub(super) fn index_positions(
        &self,
        keys: &[LineKey],
    ) -> impl Fn(&LineKey) -> Option<Position> + use<> {
        let ids = HashSet::from_iter(keys.iter().map(|key| key.id.generation));
        let all_ids = self.files.iter().map(LogFile::get_generation_id).zip(0..);
        let file_indexes = HashMap::from_iter(all_ids.filter(|(id, _)| ids.contains(id)));
        move |key| Some((*file_indexes.get(&key.id.generation)?, key.id.offset))
    }

    /// `search` is the one that has found `keys`.
    pub(super) fn read_keyed_lines(
        &self,
        keys: &[LineKey],
        context: usize,
        search: Option<&LastSearch>,
    ) -> Vec<Line> {
        let find_position = self.index_positions(keys);
        let mut requests: Vec<(Position, usize)> = keys
            .iter()
            .enumerate()
            .filter_map(|(index, key)| Some((find_position(key)?, index)))
            .collect();
        requests.sort_unstable();
        let is_located = context == 0
            && search
                .is_some_and(|search| keys.iter().all(|key| search.find_locator(key.id).is_some()));
        let (tasks, cost) = self.split_requests(&requests, context, is_located);
        let results = self.shared.pool.map(&tasks, cost, |requests| {
            self.read_neighbourhoods(requests, context, search)
        });
        let mut lines: Vec<(usize, Line)> = results.into_iter().flatten().collect();
        // The stable sort keeps each neighbourhood in order, and takes a reversed sequence in linear time.
        lines.sort_by_key(|(key_index, _)| *key_index);
        let mut found_indexes = lines
            .iter()
            .filter(|(_, line)| !line.is_context)
            .map(|(index, _)| *index)
            .peekable();
        for (_, key) in keys
            .iter()
            .enumerate()
            .filter(|(index, _)| found_indexes.next_if_eq(index).is_none())
        {
            let path =
                find_position(key).map(|(index, _)| self.files[index].get_path().into_owned());
            self.findings.lock().add_missing_line(path, key.time);
        }
        lines.into_iter().map(|(_, line)| line).collect()
    }

    /// Divides `requests`, which ascend, into tasks, and estimates their total cost. `is_located` says that
    /// the last search has the locators of all their lines.
    fn split_requests<'a>(
        &self,
        requests: &'a [ContextRequest],
        context: usize,
        is_located: bool,
    ) -> (Vec<&'a [ContextRequest]>, Cost) {
        let (mut tasks, mut start, mut task_cost, mut total_cost) = (Vec::new(), 0, 0, 0);
        for (index, &((file_index, offset), _)) in requests.iter().enumerate() {
            let file = &self.files[file_index];
            let next = requests
                .get(index + 1)
                .map(|request| request.0)
                .filter(|next| next.0 == file_index);
            let distance = next.map_or(BLOCK_BYTES, |next| (next.1 - offset).min(BLOCK_BYTES));
            let block_cost = match file.content.generation.is_compressed {
                true => COMPRESSED_BLOCK_COST,
                false if is_located => 0,
                false => BLOCK_COST,
            };
            task_cost +=
                block_cost * distance / BLOCK_BYTES + LINE_COST * (2 * context as Cost + 1);
            // A file without an index or checkpoints is read in order.
            if next.is_none_or(|next| {
                task_cost >= 2 * block_cost.max(TASK_COST)
                    && is_random_access(file)
                    && !self.are_parsed_together(file, offset, next.1)
            }) {
                tasks.push(&requests[start..=index]);
                (start, total_cost) = (index + 1, total_cost + std::mem::take(&mut task_cost));
            }
        }
        (tasks, total_cost)
    }

    /// Whether the events at `offset` and at the later `next_offset` lie in one block that can only be parsed whole.
    fn are_parsed_together(&self, file: &LogFile, offset: u64, next_offset: u64) -> bool {
        let has_both = |range: Range<u64>| range.start <= offset && next_offset < range.end;
        file.parts.iter().any(|part| match part {
            Part::Indexed(extent)
                if has_both(extent.chunk.start.offset..extent.chunk.end.offset) =>
            {
                let table = (self.shared.index).load_block_table(&extent.segment, &self.work);
                table.is_ok_and(|table| {
                    let mut blocks = extent.blocks.clone().map(|index| &table[index as usize]);
                    blocks.any(|block| block.has_shared_frames && has_both(block.get_range()))
                })
            }
            _ => false,
        })
    }

    /// The line of each of `requests` among its neighbours, newest first and with the index of its key.
    fn read_neighbourhoods(
        &self,
        requests: &[ContextRequest],
        context: usize,
        search: Option<&LastSearch>,
    ) -> Vec<(usize, Line)> {
        let mut finder = LocatorFinder::new(self);
        let (mut members, mut locators) = (Vec::new(), Vec::new());
        for &request @ ((file_index, offset), _) in requests {
            let mut add_member = |(file_index, locator): (usize, Locator)| {
                members.push(((file_index, locator.offset), request));
                locators.push((file_index, locator));
            };
            let id = EventId {
                generation: self.files[file_index].content.generation.id,
                offset,
            };
            match search
                .filter(|_| context == 0)
                .and_then(|search| search.find_locator(id))
            {
                Some(locator) => add_member((file_index, locator.clone())),
                None => finder
                    .find_neighbours((file_index, offset), context)
                    .into_iter()
                    .rev()
                    .for_each(add_member),
            }
        }
        for (file_index, hole) in finder.holes.into_iter().filter(|_| context > 0) {
            (self.findings.lock()).add_context_hole(&self.files[file_index], hole);
        }
        let (positions, lines) =
            self.read_located_lines(locators, requests, search.map(|search| &search.filter));
        let find_line = |position: Position| positions.binary_search(&position).ok();
        // Without context, no line is needed twice.
        if context == 0 && members.iter().map(|(position, _)| position).eq(&positions) {
            return members
                .into_iter()
                .map(|(_, request)| request.1)
                .zip(lines)
                .collect();
        }
        let copy_line = |(position, (key_position, key_index)): (Position, ContextRequest)| {
            let line = &lines[find_line(key_position).and(find_line(position))?];
            Some((
                key_index,
                Line {
                    is_context: position != key_position,
                    ..line.clone()
                },
            ))
        };
        members.into_iter().filter_map(copy_line).collect()
    }

    /// The distinct lines of `locators` that can be read, and their positions, which ascend. Those of
    /// `requests` must match `filter`.
    fn read_located_lines(
        &self,
        mut locators: Vec<(usize, Locator)>,
        requests: &[ContextRequest],
        filter: Option<&Filter>,
    ) -> (Vec<Position>, Vec<Line>) {
        locators.sort_by_key(|(file_index, locator)| (*file_index, locator.offset));
        locators.dedup_by_key(|(file_index, locator)| (*file_index, locator.offset));
        let (mut positions, mut lines) = (
            Vec::with_capacity(locators.len()),
            Vec::with_capacity(locators.len()),
        );
        for group in locators.chunk_by(|left, right| left.0 == right.0) {
            let (file_index, file) = (group[0].0, &self.files[group[0].0]);
            let locators: Vec<Locator> = group.iter().map(|(_, locator)| locator.clone()).collect();
            let mut reader = LocatedReader::new(&file.content, &self.work);
            let mut frames = Vec::with_capacity(locators.len());
            self.read_events(file, &mut reader, &locators, |located| {
                let position = (file_index, located.locator.offset);
                let is_key = || {
                    requests
                        .binary_search_by_key(&position, |request| request.0)
                        .is_ok()
                };
                if filter.is_some_and(|filter| is_mismatch(filter, file, &located)) && is_key() {
                    let cause = format!(
                        "the content at offset {} has changed",
                        located.locator.offset
                    );
                    return self.discard_index(file, &ReadError::Damaged(cause));
                }
                self.add_event_notices(file, &located);
                positions.push(position);
                lines.push(Line {
                    columns: self
                        .get_fields()
                        .list_columns(located.event, file.get_fields()),
                    ..create_line(file, &located)
                });
                let (frame, offset) = (&located.event.frame, located.buffer_offset);
                frames.push(offset + frame.start as u64..offset + frame.end as u64);
            });
            // An event that awaits its writer's next line may precede those of other writers that are whole.
            let has_several_writers =
                file.content.format.has_wrapper() || file.content.generation.is_binary;
            let (mut last_frame, mut is_open) = (None, false);
            for (line, frame) in lines.iter_mut().rev().zip(frames.iter().rev()) {
                if last_frame.replace(frame) != Some(frame) {
                    is_open = reader.is_last_frame(frame.clone());
                }
                if !is_open && !has_several_writers {
                    break;
                }
                line.is_last_in_file = is_open;
            }
        }
        (positions, lines)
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
    let event = Event {
        time: located.locator.time,
        frame: located.event.frame.clone(),
        ..*located.event
    };
    !filter.matches(&event, file.get_fields())
}

fn is_random_access(file: &LogFile) -> bool {
    let is_long_scan = file.get_unindexed_length() > MAX_REPEATED_SCAN_BYTES;
    file.content.generation.is_seekable() && !is_long_scan
}

fn get_window(locators: &[Locator]) -> Window {
    let times = locators.iter().map(|locator| locator.time);
    Window {
        since: times.clone().min().unwrap_or(0),
        until: times.max().map_or(0, |time| time.saturating_add(1)),
    }
}

/// The bytes of an event of several lines, if the lines of its file end in CR, which the parser saw as LF.
fn read_untranslated_text(file: &LogFile, located: &LocatedEvent<'_, '_>) -> Option<Vec<u8>> {
    let (event, generation) = (located.event, &file.content.generation);
    if !generation.translates_line_ends(located.locator.offset) || !event.raw.contains(&b'\n') {
        return None;
    }
    let (mut reader, mut text) = (generation.open_reader(), event.raw.to_vec());
    let mut rest = text.as_mut_slice();
    for part in event.parts {
        let bytes = rest.split_off_mut(..part.len())?;
        reader
            .read_untranslated(located.buffer_offset + part.start as u64, bytes)
            .ok()?;
    }
    Some(text)
}

pub(super) fn create_line(file: &LogFile, located: &LocatedEvent<'_, '_>) -> Line {
    let (event, locator, source) = (located.event, &located.locator, file.get_fields());
    let [span_id, parent_span_id, trace_id, service] = [
        event.span_id,
        event.parent_span_id,
        event.trace_id,
        event.service,
    ]
    .map(|bytes| bytes.map(String::from_utf8_lossy));
    let untranslated = read_untranslated_text(file, located);
    let content = ContentFields {
        span_id: span_id.as_deref(),
        parent_span_id: parent_span_id.as_deref(),
        trace_id: trace_id.as_deref(),
        service: service.as_deref().unwrap_or(&source.service),
        path: &file.get_path(),
        text: untranslated.as_deref().unwrap_or(event.raw),
    };
    let mut parts = Vec::new();
    // Most events have one part, which the line does not list.
    for range in event
        .parts
        .iter()
        .filter(|_| event.parts.len() > 1 || file.content.continuation.is_some())
    {
        add_parts(
            file,
            located.buffer_offset + range.start as u64..located.buffer_offset + range.end as u64,
            &mut parts,
        );
    }
    let is_in_later_file =
        (file.content.continuation.as_ref()).is_some_and(|it| locator.offset >= it.offset);
    let end = event.parts.last().map_or(event.frame.end, |part| part.end);
    Line {
        key: LineKey {
            time: locator.time,
            node: source.node.as_str().into(),
            id: EventId {
                generation: file.content.generation.id,
                offset: locator.offset,
            },
        },
        stream: file.get_ordered_stream(),
        position: file.get_position(locator.offset),
        resolution: locator.resolution,
        level: event.level,
        content: content.into(),
        parts: if parts.len() > 1 || is_in_later_file {
            parts
        } else {
            Vec::new()
        },
        is_unterminated: end == located.buffer.len(),
        steps: 0,
        is_matched: false,
        is_context: false,
        is_last_in_file: false,
        columns: Default::default(),
        parse: record::ParseResult::from_event(event),
        duration: find_logged_duration(event),
        placement: Placement::default(),
        ids: None,
    }
}

/// Appends the locations on disk of `range`, which may extend into the continuation of `file`.
fn add_parts(file: &LogFile, range: Range<u64>, parts: &mut Vec<record::Part>) {
    let own_length = file
        .content
        .continuation
        .as_ref()
        .map_or(u64::MAX, |continuation| continuation.offset);
    let continued = file
        .content
        .continuation
        .iter()
        .flat_map(|continuation| &continuation.origins);
    let origins = continued.map(|(generation, length)| (generation, generation.start, *length));
    let mut origin_start = 0u64;
    for (generation, file_offset, length) in [(&file.content.generation, 0, own_length)]
        .into_iter()
        .chain(origins)
    {
        let (start, end) = (
            range.start.max(origin_start),
            range.end.min(origin_start.saturating_add(length)),
        );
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
