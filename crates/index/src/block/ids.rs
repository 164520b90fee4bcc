//! A column with one ID for each row.

use foldhash::HashMap;

/// The fingerprints of some or all rows of a block.
#[derive(Clone, Debug, Default)]
pub struct IdColumn {
    /// By row, an index into `fingerprints`.
    pub indexes: Vec<u32>,
    /// 0 for "none", and then the fingerprints in the order of their first rows.
    pub fingerprints: Vec<u64>,
}

impl IdColumn {
    pub fn clear(&mut self) {
        self.indexes.clear();
        self.fingerprints.clear();
    }

    /// 0 if the row has no ID, or the column is not loaded.
    #[inline]
    pub fn get_fingerprint(&self, row: usize) -> u64 {
        (self.indexes.get(row)).map_or(0, |&index| self.fingerprints[index as usize])
    }

    /// Fills the empty column with one of `fingerprints` for each row. `known_indexes` is a buffer.
    pub fn fill(
        &mut self,
        fingerprints: impl Iterator<Item = u64>,
        known_indexes: &mut HashMap<u64, u32>,
    ) {
        known_indexes.clear();
        known_indexes.insert(0, 0);
        self.fingerprints.push(0);
        self.indexes.extend(fingerprints.map(|fingerprint| {
            *known_indexes.entry(fingerprint).or_insert_with(|| {
                self.fingerprints.push(fingerprint);
                self.fingerprints.len() as u32 - 1
            })
        }));
    }

    /// The distinct fingerprints.
    pub fn list_fingerprints(&self) -> &[u64] {
        self.fingerprints.get(1..).unwrap_or_default()
    }
}
