//! Reads the events with given keys, and their neighbours.

use super::NodeSnapshot;
use super::scan::ScanTask;
use crate::content::{LocatedEvent, Locator, Reader, read_located_events};
use crate::index::ExtentRef;
use crate::index::block::{Block, BlockBuffers, Columns};
use crate::index::codec;
use crate::index::dictionary::Shape;
use crate::index::segment::Segment;
use crate::layout::{LogFile, Part};
use foldhash::HashMap;
use insitu_logfiles::ReadError;
use insitu_query::record::{self, EventId, Line, LineKey};
use insitu_query::time::Window;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

impl NodeSnapshot {
    /// Visits the events of `locators`, which ascend. What cannot be read becomes a gap.
    pub(super) fn read_events(
        &self,
        file: &LogFile,
        reader: &mut Reader,
        locators: &[Locator],
        visit: impl FnMut(LocatedEvent<'_, '_>),
    ) {
        if let Err(error) = read_located_events(reader, locators, visit) {
            self.findings.lock().add_error(file, get_window(locators), &error);
        }
    }

    /// Decodes `block` of `segment` into `rows`.
    pub(super) fn read_block(
        &self,
        (segment, shapes): (&Segment, &[Shape]),
        (file, block): (&LogFile, &Block),
        columns: Columns,
        buffers: &mut BlockBuffers,
    ) -> codec::Result<()> {
        let BlockBuffers { bytes, codec, rows } = buffers;
        segment.reader.read_sections(&[block.section], &self.work, bytes, |_, bytes| {
            codec.decode(bytes, block, shapes, columns, rows)
        })?;
        if block.times.uses_modified {
            rows.set_modified_time(shapes, file.content.generation.modified);
        }
        Ok(())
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
        let mut finder = LocatorFinder {
            snapshot: self,
            units: HashMap::default(),
            buffers: BlockBuffers::default(),
            recent: Vec::new(),
        };
        for position in positions {
            let mut group = Vec::new();
            for (file_index, locator) in finder.find_neighbours(position, context).into_iter().rev() {
                group.push((file_index, locator.offset));
                locators.entry(file_index).or_default().insert(locator.offset, locator);
            }
            groups.insert(position, group);
        }
        let mut lines: HashMap<(usize, u64), Line> = HashMap::default();
        for (file_index, locators) in locators {
            let (file, locators) = (&self.files[file_index], Vec::from_iter(locators.into_values()));
            self.read_events(file, &mut file.content.open_reader(&self.work), &locators, |located| {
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
}

fn get_window(locators: &[Locator]) -> Window {
    let times = locators.iter().map(|locator| locator.time);
    Window {
        since: times.clone().min().unwrap_or(0),
        until: times.max().map_or(0, |time| time.saturating_add(1)),
    }
}

/// Up to a few megabytes of one file.
#[derive(Clone)]
enum Unit<'a> {
    /// The extent has the block at this index of its segment.
    Block(&'a ExtentRef, usize),
    Range(Box<ScanTask<'a>>),
}

/// Lists the events of a file one unit at a time, and remembers the last few units.
struct LocatorFinder<'a> {
    snapshot: &'a NodeSnapshot,
    /// By file index, each with its start offset.
    units: HashMap<usize, Vec<(u64, Unit<'a>)>>,
    buffers: BlockBuffers,
    recent: Vec<((usize, usize), Vec<Locator>)>,
}

impl<'a> LocatorFinder<'a> {
    const MAX_RECENT_UNITS: usize = 4;
    const MAX_UNIT_BYTES: u64 = 4 << 20;

    fn get_units(&mut self, file_index: usize) -> &[(u64, Unit<'a>)] {
        let (snapshot, file) = (self.snapshot, &self.snapshot.files[file_index]);
        self.units.entry(file_index).or_insert_with(|| {
            file.parts.iter().flat_map(|part| Self::split_part(snapshot, file, part)).collect()
        })
    }

    fn split_part(snapshot: &'a NodeSnapshot, file: &'a LogFile, part: &'a Part) -> Vec<(u64, Unit<'a>)> {
        let (start, end) = match part {
            Part::Unindexed { start, end } => (start, *end),
            Part::Indexed(extent) => {
                match snapshot.shared.index.load_block_table(&extent.segment, &snapshot.work) {
                    Ok(blocks) => {
                        let indexes = extent.blocks.clone().map(|index| index as usize);
                        return indexes
                            .map(|index| (blocks[index].start.offset, Unit::Block(extent, index)))
                            .collect();
                    }
                    Err(error) => {
                        extent.segment.mark_damaged(&error);
                        (&extent.chunk.start, Some(extent.chunk.end.offset))
                    }
                }
            }
        };
        // A first scan divides a long unknown range into chunks.
        for task in snapshot.split_range(file, start, end) {
            if task.times.is_none() && task.get_length() > Self::MAX_UNIT_BYTES {
                let _ = snapshot.scan(&task, |_| ControlFlow::Continue(()));
            }
        }
        snapshot
            .split_range(file, start, end)
            .into_iter()
            .map(|task| (task.start.offset, Unit::Range(task.into())))
            .collect()
    }

    fn get_locators(&mut self, key: (usize, usize)) -> &[Locator] {
        let index = self.recent.iter().position(|(recent_key, _)| *recent_key == key).unwrap_or_else(|| {
            let file = &self.snapshot.files[key.0];
            let locators = match self.get_units(key.0)[key.1].1.clone() {
                Unit::Range(task) => self.scan_locators(&task),
                Unit::Block(extent, index) => self.read_locators(file, extent, index),
            };
            self.recent.truncate(Self::MAX_RECENT_UNITS - 1);
            self.recent.insert(0, (key, locators));
            0
        });
        &self.recent[index].1
    }

    fn scan_locators(&self, task: &ScanTask<'_>) -> Vec<Locator> {
        let mut locators = Vec::new();
        let _ = self.snapshot.scan(task, |located| {
            locators.extend(located.map(|located| located.locator));
            ControlFlow::Continue(())
        });
        locators
    }

    fn read_locators(&mut self, file: &LogFile, extent: &ExtentRef, index: usize) -> Vec<Locator> {
        let NodeSnapshot { shared, work, .. } = self.snapshot;
        let Ok(blocks) = shared.index.load_block_table(&extent.segment, work) else { return Vec::new() };
        let block = &blocks[index];
        let result = shared.index.load_shape_table(&extent.segment, work).and_then(|table| {
            let (shapes, columns) =
                (&table.dictionary.shapes, Columns { fingerprints: false, numbers: false });
            self.snapshot.read_block((&extent.segment, shapes), (file, block), columns, &mut self.buffers)?;
            let rows = &self.buffers.rows;
            let locators = (0..rows.shapes.len()).map(|row| rows.get_locator(row, block, shapes));
            Ok(locators.filter(|locator| locator.offset >= file.visible_start).collect())
        });
        result.unwrap_or_else(|error| {
            extent.segment.mark_damaged(&error);
            self.scan_locators(&ScanTask::of_block(file, block))
        })
    }

    /// The unit before or after `unit` in its stream.
    fn find_adjacent_unit(
        &mut self,
        (file_index, index): (usize, usize),
        is_after: bool,
    ) -> Option<(usize, usize)> {
        let step = if is_after { 1 } else { -1 };
        if let Some(index) =
            index.checked_add_signed(step).filter(|&index| index < self.get_units(file_index).len())
        {
            return Some((file_index, index));
        }
        let files = &self.snapshot.files;
        let next_file_index = file_index.checked_add_signed(step)?;
        if files.get(next_file_index)?.stream_index != files[file_index].stream_index {
            return None;
        }
        Some((
            next_file_index,
            if is_after { 0 } else { self.get_units(next_file_index).len().checked_sub(1)? },
        ))
    }

    /// The event at `offset` with up to `context` events on either side, in file order.
    fn find_neighbours(
        &mut self,
        (file_index, offset): (usize, u64),
        context: usize,
    ) -> Vec<(usize, Locator)> {
        let index = self.get_units(file_index).partition_point(|(start, _)| *start <= offset);
        let Some(unit) = index.checked_sub(1).map(|index| (file_index, index)) else { return Vec::new() };
        let locators = self.get_locators(unit);
        let Ok(row) = locators.binary_search_by_key(&offset, |locator| locator.offset) else {
            return Vec::new();
        };
        let attach = |file_index: usize| move |locator: &Locator| (file_index, locator.clone());
        let mut before: Vec<_> =
            locators[..=row].iter().rev().take(context + 1).map(attach(file_index)).collect();
        let mut after: Vec<_> = locators[row + 1..].iter().take(context).map(attach(file_index)).collect();
        let (mut first, mut last) = (unit, unit);
        while before.len() <= context
            && let Some(unit) = self.find_adjacent_unit(first, false)
        {
            let missing_count = context + 1 - before.len();
            before.extend(self.get_locators(unit).iter().rev().take(missing_count).map(attach(unit.0)));
            first = unit;
        }
        while after.len() < context
            && let Some(unit) = self.find_adjacent_unit(last, true)
        {
            let missing_count = context - after.len();
            after.extend(self.get_locators(unit).iter().take(missing_count).map(attach(unit.0)));
            last = unit;
        }
        before.into_iter().rev().chain(after).collect()
    }
}

pub(super) fn create_line(file: &LogFile, located: &LocatedEvent<'_, '_>) -> Line {
    let (event, locator, source) = (located.event, &located.locator, file.get_fields());
    let to_text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    let mut parts = Vec::new();
    for range in event.parts {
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
            node: source.node.clone(),
            id: EventId { generation: file.content.generation.id, offset: locator.offset },
        },
        stream: file.stream_index,
        position: file.get_position(locator.offset),
        resolution: locator.resolution,
        service: event.service.map_or_else(|| source.service.clone(), to_text),
        path: source.path.clone(),
        level: event.level,
        trace_id: event.trace_id.map(to_text),
        span_id: event.span_id.map(to_text),
        parent_span_id: event.parent_span_id.map(to_text),
        text: event.raw.to_vec(),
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
