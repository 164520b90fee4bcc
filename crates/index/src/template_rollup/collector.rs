//! Collects the template tables of one build.

use super::cells::{SLOT_EXPONENTS, TemplateCell, combine_cells, get_slot};
use super::page::{CellEncoding, Entry};
use super::table::{EncodedTable, TEMPLATE_MEMORY_BYTES, TemplateTable};
use super::{CLASS_COUNT, LEVEL_CLASSES};
use crate::codec::Result;
use crate::events::LocatedEvent;
use crate::segment::Extent;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use insitu_formats::Level;
use insitu_model::causes::masking::write_template;
use insitu_model::causes::templates::HASH_SAMPLING_INTERVAL;
use std::hash::BuildHasher;
use xxhash_rust::xxh3::xxh3_64;

/// A build with more cells has no tables. Its times are scattered, or its services are many.
const MAX_CELL_COUNT: usize = 1 << 15;
/// An event is added to one of this many last entries of its template, or else gets a new one.
const RECENT_ENTRY_COUNT: usize = 4;

/// The extent, the shortest slot, the level and the service.
type CellKey<'a> = (u32, i64, Option<Level>, Option<&'a [u8]>);

#[derive(Default)]
pub struct TemplateCollector {
    tables: [TemplateTable; CLASS_COUNT],
    /// By class.
    cell_indexes: [HashTable<u32>; CLASS_COUNT],
    hasher: RandomState,
    text: String,
    memory_bytes: usize,
    is_abandoned: bool,
}

fn get_cell_key(cell: &TemplateCell) -> CellKey<'_> {
    let slot = get_slot(cell.min_time, *SLOT_EXPONENTS.start());
    (cell.extent, slot, cell.level, cell.service.as_deref())
}

impl TemplateCollector {
    pub fn get_memory_size(&self) -> usize {
        self.memory_bytes
    }

    /// Makes the build one without tables.
    pub fn abandon(&mut self) {
        *self = TemplateCollector {
            is_abandoned: true,
            ..TemplateCollector::default()
        };
    }

    /// `extent` is the index of the event's extent in the build.
    #[inline]
    pub fn add_event(&mut self, extent: u32, located: &LocatedEvent<'_, '_>) {
        if !self.is_abandoned {
            self.count_event(extent, located);
        }
    }

    #[inline(never)]
    fn count_event(&mut self, extent: u32, located: &LocatedEvent<'_, '_>) {
        let (event, offset) = (located.event, located.locator.offset);
        let class = (LEVEL_CLASSES.iter()).position(|levels| levels.contains(&event.level));
        let Some(class) = class else {
            return self.abandon();
        };
        let cell_index = self.find_cell(class, extent, located);
        let TemplateTable {
            directory,
            templates,
        } = &mut self.tables[class];
        if directory.cells.len() > MAX_CELL_COUNT {
            return self.abandon();
        }
        let cell = &mut directory.cells[cell_index as usize];
        cell.add_times(event.time, event.time);
        cell.first_offset = cell.first_offset.min(offset);
        cell.event_count += 1;

        write_template(event, &mut self.text);
        let entries = match templates.get_mut(&self.text) {
            Some(entries) => &mut entries.0,
            None => {
                self.memory_bytes += TEMPLATE_MEMORY_BYTES + self.text.len();
                &mut templates.entry(self.text.clone()).or_default().0
            }
        };
        let entry = Entry {
            cell: cell_index,
            count: 1,
            first_time: event.time,
            newest: (event.time, offset),
        };
        let mut recent_entries = entries.iter_mut().rev().take(RECENT_ENTRY_COUNT);
        if let Some(known) = recent_entries.find(|known| known.cell == cell_index) {
            return known.merge(&entry);
        }
        self.memory_bytes += size_of::<Entry>() * usize::from(!entries.is_empty());
        entries.push(entry);
        let hash = xxh3_64(self.text.as_bytes());
        if hash.is_multiple_of(HASH_SAMPLING_INTERVAL) {
            cell.sampled_hashes.push((hash >> u32::BITS) as u32);
        }
    }

    /// Creates the cell of `located` if the table of `class` lacks it.
    fn find_cell(&mut self, class: usize, extent: u32, located: &LocatedEvent<'_, '_>) -> u32 {
        let (event, cells) = (located.event, &mut self.tables[class].directory.cells);
        let slot = get_slot(event.time, *SLOT_EXPONENTS.start());
        let key: CellKey<'_> = (extent, slot, event.level, event.service);
        let (hash, indexes) = (self.hasher.hash_one(key), &mut self.cell_indexes[class]);
        if let Some(&index) =
            indexes.find(hash, |&index| get_cell_key(&cells[index as usize]) == key)
        {
            return index;
        }
        self.memory_bytes += size_of::<TemplateCell>() + event.service.map_or(0, <[u8]>::len);
        let index = cells.len() as u32;
        cells.push(TemplateCell {
            extent,
            first_offset: located.locator.offset,
            min_time: event.time,
            duration: 0,
            service: event.service.map(Box::from),
            level: event.level,
            event_count: 0,
            sampled_hashes: Vec::new(),
            encoding: CellEncoding::default(),
        });
        let hash_cell = |&index: &u32| self.hasher.hash_one(get_cell_key(&cells[index as usize]));
        indexes.insert_unique(hash, index, hash_cell);
        index
    }

    /// `extents` are those of the build.
    pub fn finish(self, extents: &[Extent]) -> Result<[Option<EncodedTable>; CLASS_COUNT]> {
        let mut encoded = [const { None }; CLASS_COUNT];
        if self.is_abandoned {
            return Ok(encoded);
        }
        for (class, mut table) in self.tables.into_iter().enumerate() {
            let new_indexes;
            (table.directory.cells, new_indexes) = combine_cells(table.directory.cells, extents);
            for entry in table.templates.values_mut().flat_map(|it| &mut it.0) {
                entry.cell = new_indexes[entry.cell as usize];
            }
            encoded[class] = table.encode(class, extents)?;
        }
        Ok(encoded)
    }
}
