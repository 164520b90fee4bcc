//! The chain of arrays that lists the offsets of all entries in order. Unlike a walk over the objects, it leads past damage.

use crate::error::{JournalError, Result};
use crate::header::Header;
use crate::input::{Input, OBJECT_HEADER_BYTES, ObjectType, ReadAt, get_item_offset, get_u64};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The object header and `next_entry_array_offset` precede the items.
const ITEMS_START: usize = OBJECT_HEADER_BYTES + 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EntryArrays(Vec<EntryArray>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct EntryArray {
    offset: u64,
    /// The indexes of the entries that it has room for.
    indexes: Range<u64>,
}

fn get_item_size(header: &Header) -> usize {
    if header.is_compact { 4 } else { 8 }
}

impl EntryArrays {
    /// Follows the chain until it has the entry at `index`.
    pub fn extend_to(&mut self, file: &dyn ReadAt, header: &Header, index: u64) -> Result<()> {
        let item_size = get_item_size(header);
        while self.0.last().is_none_or(|last| last.indexes.end <= index) {
            let (mut input, mut arena) = (Input::default(), header.get_arena());
            let (offset, start) = match self.0.last() {
                None => (header.entry_array_offset, 0),
                Some(last) => {
                    let capacity = last.indexes.end - last.indexes.start;
                    arena.start = last.offset + ITEMS_START as u64 + capacity * item_size as u64;
                    let bytes = input.read_bytes(file, last.offset, ITEMS_START)?;
                    (get_u64(bytes, OBJECT_HEADER_BYTES), last.indexes.end)
                }
            };
            let expected = (ObjectType::EntryArray, ITEMS_START + item_size);
            let size = input.read_object_size(file, offset, expected, arena)?;
            let indexes = start..start + (size - ITEMS_START as u64) / item_size as u64;
            self.0.push(EntryArray { offset, indexes });
        }
        Ok(())
    }

    /// The file offsets of the first entries of `indexes`, which are at least one.
    pub fn read_offsets(
        &self,
        file: &dyn ReadAt,
        header: &Header,
        indexes: Range<u64>,
    ) -> Result<Vec<u64>> {
        let error = JournalError::Damaged("the list of entries is truncated");
        let position = (self.0).partition_point(|array| array.indexes.end <= indexes.start);
        let Some(array) = self.0.get(position) else {
            return Err(error);
        };
        let item_size = get_item_size(header);
        let count = indexes.end.min(array.indexes.end) - indexes.start;
        let mut bytes = vec![0; count as usize * item_size];
        let skipped_length = (indexes.start - array.indexes.start) * item_size as u64;
        let offset = array.offset + ITEMS_START as u64 + skipped_length;
        let length = file.read_at(offset, &mut bytes)?;
        let offsets = Vec::from_iter(bytes[..length].chunks_exact(item_size).map(get_item_offset));
        Some(offsets).filter(|it| !it.is_empty()).ok_or(error)
    }
}
