//! Finds an event by its offset, and the events around it in its stream.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::scan::ScanTask;
use crate::snapshot::log_file::{LogFile, Part};
use foldhash::HashMap;
use insitu_index::ExtentRef;
use insitu_index::block::{Block, BlockReader, Rows};
use insitu_index::events::Locator;
use insitu_index::shape_table::ShapeHead;
use insitu_query::time::Window;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

/// The events of one unit.
enum Events {
    Scanned(Vec<Locator>),
    Indexed(Box<(Rows, Block, Arc<Vec<ShapeHead>>)>),
}

impl Events {
    /// The number of events that start before `offset`.
    fn count_before(&self, offset: u64) -> usize {
        match self {
            Events::Scanned(locators) => {
                locators.partition_point(|locator| locator.offset < offset)
            }
            Events::Indexed(indexed) => indexed
                .0
                .starts
                .partition_point(|&start| indexed.1.start.offset + u64::from(start) < offset),
        }
    }

    /// The events that start in `range`.
    fn list_locators(&self, range: Range<u64>) -> impl DoubleEndedIterator<Item = Locator> {
        (self.count_before(range.start)..self.count_before(range.end)).map(
            move |index| match self {
                Events::Scanned(locators) => locators[index].clone(),
                Events::Indexed(indexed) => indexed.0.get_locator(index, &indexed.1, &indexed.2),
            },
        )
    }
}

/// Up to a few megabytes of one file.
#[derive(Clone)]
enum Unit<'a> {
    /// The extent has the block at this index of its segment.
    Block(&'a ExtentRef, usize),
    Range(Box<ScanTask<'a>>),
}

/// Lists the events of a file one unit at a time, and stores the last few units.
pub struct LocatorFinder<'a> {
    snapshot: &'a NodeSnapshot,
    /// By file index, each with its start offset.
    units: HashMap<usize, Vec<(u64, Unit<'a>)>>,
    recent: Vec<((usize, usize), Events)>,
    /// The times of the deleted content at which neighbours have ended, by the index of the file after it.
    pub holes: HashMap<usize, Window>,
}

impl<'a> LocatorFinder<'a> {
    const MAX_RECENT_UNITS: usize = 4;
    const MAX_UNIT_BYTES: u64 = 4 << 20;
    /// The context of one match is cut at this size, so it crosses no longer file.
    const MAX_COUNTED_BYTES: u64 = 16 << 20;

    pub fn new(snapshot: &'a NodeSnapshot) -> LocatorFinder<'a> {
        LocatorFinder {
            snapshot,
            units: HashMap::default(),
            recent: Vec::new(),
            holes: HashMap::default(),
        }
    }

    fn get_units(&mut self, file_index: usize) -> &[(u64, Unit<'a>)] {
        let (snapshot, file) = (self.snapshot, &self.snapshot.files[file_index]);
        self.units.entry(file_index).or_insert_with(|| {
            file.parts
                .iter()
                .flat_map(|part| Self::split_part(snapshot, file, part))
                .collect()
        })
    }

    fn split_part(
        snapshot: &'a NodeSnapshot,
        file: &'a LogFile,
        part: &'a Part,
    ) -> Vec<(u64, Unit<'a>)> {
        let (start, end) = match part {
            Part::Unindexed { start, end } => (start, *end),
            Part::Indexed(extent) => {
                match snapshot
                    .shared
                    .index
                    .load_block_table(&extent.segment, &snapshot.work)
                {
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

    fn get_events(&mut self, key: (usize, usize)) -> &Events {
        let index = self
            .recent
            .iter()
            .position(|(recent_key, _)| *recent_key == key)
            .unwrap_or_else(|| {
                let events = match self.get_units(key.0)[key.1].1.clone() {
                    Unit::Range(task) => self.scan_events(&task),
                    Unit::Block(extent, index) => {
                        self.read_events(&self.snapshot.files[key.0], extent, index)
                    }
                };
                self.recent.truncate(Self::MAX_RECENT_UNITS - 1);
                self.recent.insert(0, (key, events));
                0
            });
        &self.recent[index].1
    }

    fn scan_events(&self, task: &ScanTask<'_>) -> Events {
        let mut locators = Vec::new();
        let _ = self.snapshot.scan(task, |located| {
            locators.extend(located.map(|located| located.locator));
            ControlFlow::Continue(())
        });
        Events::Scanned(locators)
    }

    fn read_events(&self, file: &LogFile, extent: &ExtentRef, index: usize) -> Events {
        let NodeSnapshot { shared, work, .. } = self.snapshot;
        let Ok(blocks) = shared.index.load_block_table(&extent.segment, work) else {
            return Events::Scanned(Vec::new());
        };
        let (block, mut reader) = (&blocks[index], BlockReader::default());
        let result = shared
            .index
            .load_shape_heads(&extent.segment, work)
            .and_then(|heads| {
                reader.load_locations(&extent.segment.reader, work, block, &heads)?;
                Ok(Events::Indexed(Box::new((
                    reader.rows,
                    block.clone(),
                    heads,
                ))))
            });
        result.unwrap_or_else(|error| {
            extent.segment.mark_damaged(&error);
            self.scan_events(&ScanTask::from_block(file, block))
        })
    }

    /// See [`insitu_model::store::Snapshot::count_events`].
    pub fn count_events(&mut self, file_index: usize, max_count: usize) -> usize {
        let content = &self.snapshot.files[file_index].content;
        if content.estimate_length(0, None) > Self::MAX_COUNTED_BYTES {
            return max_count;
        }
        let mut count = 0;
        for index in 0..self.get_units(file_index).len() {
            count += self.get_events((file_index, index)).count_before(u64::MAX);
            if count >= max_count {
                return max_count;
            }
        }
        count
    }

    /// The offset of the first event of a file from `offset` on that passes `is_found`.
    pub fn find_offset(
        &mut self,
        (file_index, offset): (usize, u64),
        is_found: impl Fn(&Locator) -> bool,
    ) -> Option<u64> {
        let units = self.get_units(file_index);
        let first_index = units.partition_point(|(start, _)| *start <= offset);
        (first_index.saturating_sub(1)..units.len()).find_map(|index| {
            let events = self.get_events((file_index, index));
            Some(
                events
                    .list_locators(offset..u64::MAX)
                    .find(&is_found)?
                    .offset,
            )
        })
    }

    /// The unit before or after `unit` in its stream, unless deleted content lies between them.
    fn find_adjacent_unit(
        &mut self,
        (file_index, index): (usize, usize),
        is_after: bool,
    ) -> Option<(usize, usize)> {
        let step = if is_after { 1 } else { -1 };
        if let Some(index) = index
            .checked_add_signed(step)
            .filter(|&index| index < self.get_units(file_index).len())
        {
            return Some((file_index, index));
        }
        let files = &self.snapshot.files;
        let next_file_index = file_index.checked_add_signed(step)?;
        let newer_index = next_file_index.max(file_index);
        let newer = files.get(newer_index)?;
        if !newer.position.has_predecessor() {
            return None;
        }
        let (pair, scan_cache) = (
            [&files[newer_index - 1], newer],
            &self.snapshot.shared.scan_cache,
        );
        if let Some(hole) = self.snapshot.deletions.find_hole(pair, scan_cache) {
            self.holes.insert(newer_index, hole);
            return None;
        }
        Some((
            next_file_index,
            if is_after {
                0
            } else {
                self.get_units(next_file_index).len().checked_sub(1)?
            },
        ))
    }

    /// The event at `offset` with up to `context` events on either side, in file order.
    pub fn find_neighbours(
        &mut self,
        (file_index, offset): (usize, u64),
        context: usize,
    ) -> Vec<(usize, Locator)> {
        let index = self
            .get_units(file_index)
            .partition_point(|(start, _)| *start <= offset);
        let Some(unit) = index.checked_sub(1).map(|index| (file_index, index)) else {
            return Vec::new();
        };
        let before = self.collect_events(unit, offset.saturating_add(1), context + 1, false);
        if before
            .first()
            .is_none_or(|(index, locator)| (*index, locator.offset) != (file_index, offset))
        {
            return Vec::new();
        }
        let after = self.collect_events(unit, offset + 1, context, true);
        before.into_iter().rev().chain(after).collect()
    }

    /// Up to `count` events that start from `offset` on, or else before it and the nearest first.
    fn collect_events(
        &mut self,
        first_unit: (usize, usize),
        offset: u64,
        count: usize,
        is_after: bool,
    ) -> Vec<(usize, Locator)> {
        let (mut events, mut next_unit) = (Vec::new(), Some(first_unit));
        while events.len() < count
            && let Some(unit) = next_unit
        {
            let file = &self.snapshot.files[unit.0];
            let mut range = file.visible_start..u64::MAX;
            if unit == first_unit {
                *(if is_after {
                    &mut range.start
                } else {
                    &mut range.end
                }) = offset;
            }
            let mut locators = self.get_events(unit).list_locators(range);
            let next = || {
                if is_after {
                    locators.next()
                } else {
                    locators.next_back()
                }
            };
            events.extend(
                std::iter::from_fn(next)
                    .filter(|locator| !file.is_hidden(locator.offset, locator.time))
                    .take(count - events.len())
                    .map(|locator| (unit.0, locator)),
            );
            drop(locators);
            next_unit = if events.len() < count {
                self.find_adjacent_unit(unit, is_after)
            } else {
                None
            };
        }
        events
    }
}
