//! The cells of one slot, block by block. A count whose window cuts the slot reads them and one block, and no shape table.

use super::format::{Cell, CellService, Rollup, SLOT_LENGTH};
use crate::block::{Block, BlockReader};
use crate::codec::{Result, ensure};
use crate::section::SectionReader;
use insitu_formats::Level;
use insitu_model::store::Work;
use insitu_query::time::Window;
use serde::{Deserialize, Serialize};

/// Each block with rows in a slot, and one cell for each service and level of those rows.
pub type SlotBlocks = Vec<(Block, Vec<Cell>)>;

/// The service and the level of each shape.
#[derive(Default, Serialize, Deserialize)]
pub struct ShapeKeys {
    pub keys: Vec<(CellService, Option<Level>)>,
    /// By shape: an index into `keys`.
    pub indexes: Vec<u32>,
}

impl Rollup {
    /// Cells with exactly those rows of `slots` that are in `window`, but for the cells that `is_needed` rejects. `None` if
    /// the segment does not have them.
    pub fn read_cut_cells(
        &self,
        reader: &SectionReader,
        (slots, window): (&[i64], Window),
        is_needed: impl Fn(&Cell) -> bool,
        work: &Work,
    ) -> Result<Option<Vec<Cell>>> {
        let Some(key_section) = self.shape_keys else {
            return Ok(None);
        };
        let (mut cells, mut block_reader) = (Vec::new(), BlockReader::default());
        let mut shape_keys = None::<ShapeKeys>;
        for slot in slots {
            let index = self.slots.binary_search_by_key(slot, |(slot, _)| *slot);
            ensure(index.is_ok(), "rollup slot")?;
            let blocks: SlotBlocks = reader.read_value(self.slots[index.unwrap_or(0)].1, work)?;
            for (block, block_cells) in blocks {
                block_reader.rows.clear();
                for mut cell in block_cells {
                    ensure(self.has_service(cell.service), "rollup cell")?;
                    let times = cell.get_times().to_window();
                    if !times.overlaps(window) || !is_needed(&cell) {
                        continue;
                    }
                    if window.intersect(times) != times {
                        let keys = match &mut shape_keys {
                            Some(keys) => keys,
                            empty => empty.insert(reader.read_value(key_section, work)?),
                        };
                        block_reader.load_times(reader, work, &block, keys.indexes.len())?;
                        let key = (cell.service, cell.level);
                        let key_index = keys.keys.iter().position(|known| *known == key);
                        let rows = &block_reader.rows;
                        let (mut min_time, mut max_time) = (times.until, times.since);
                        cell.row_count = 0;
                        for (&shape, &time) in rows.shapes.iter().zip(&rows.times) {
                            if Some(keys.indexes[shape as usize] as usize) == key_index
                                && time.div_euclid(SLOT_LENGTH) == *slot
                                && window.contains(time)
                            {
                                (min_time, max_time) = (min_time.min(time), max_time.max(time));
                                cell.row_count += 1;
                            }
                        }
                        cell.min_time = min_time;
                        cell.duration = max_time.wrapping_sub(min_time) as u32;
                    }
                    cells.extend((cell.row_count > 0).then_some(cell));
                }
            }
        }
        Ok(Some(cells))
    }
}
