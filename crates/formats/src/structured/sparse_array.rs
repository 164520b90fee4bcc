//! Finds the indexes of a scalar array's elements where `null`, which is no field, has shifted them.

use crate::SparseArray;
use crate::fields::record::Record;

/// Follows a parser through one array.
pub(super) struct ElementIndexes {
    first_field_index: usize,
    field_count: usize,
    length: usize,
    indexes_after_null: Vec<u32>,
}

impl ElementIndexes {
    pub fn new(record: &Record<'_>) -> ElementIndexes {
        ElementIndexes {
            first_field_index: record.fields.len(),
            field_count: 0,
            length: 0,
            indexes_after_null: Vec::new(),
        }
    }

    pub fn end_element(&mut self, record: &Record<'_>) {
        let field_count = record.fields.len() - self.first_field_index;
        if field_count > self.field_count && field_count <= self.length {
            self.indexes_after_null.push(self.length as u32);
        }
        (self.field_count, self.length) = (field_count, self.length + 1);
    }

    /// Adds the array `name`, which lies at `depth`, to the sparse arrays of `record` if it is one.
    pub fn end_array(self, record: &mut Record<'_>, name: &[u8], depth: u8) {
        let fields = &mut record.fields[self.first_field_index..];
        if !(1..self.length).contains(&fields.len())
            || (fields.iter()).any(|field| field.name != name || field.nesting.depth != depth)
        {
            return;
        }
        for field in &mut *fields {
            field.nesting.is_in_sparse_array = true;
        }
        let dense_count = fields.len() - self.indexes_after_null.len();
        let get_index = |index: usize| match index.checked_sub(dense_count) {
            Some(index) => self.indexes_after_null[index],
            None => index as u32,
        };
        record.sparse_arrays.push(SparseArray {
            first_field_index: self.first_field_index,
            length: self.length,
            indexes: record.arena.alloc_slice_fill_with(fields.len(), get_index),
        });
    }
}
