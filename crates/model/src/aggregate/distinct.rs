//! A mergeable count of distinct values.

use serde::{Deserialize, Serialize};
use simple_hll::HyperLogLog;
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

/// A count up to this is exact.
pub const MAX_EXACT_DISTINCT: usize = 10_000;
/// 2 to this power registers have a standard error of 0.41%, so an error of 2% is five standard deviations.
const PRECISION: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DistinctCount {
    pub count: u64,
    pub is_exact: bool,
}

impl DistinctCount {
    pub const ZERO: DistinctCount = DistinctCount {
        count: 0,
        is_exact: true,
    };
}

/// The hashes of few values, or else a HyperLogLog sketch. The fields are public for the protocol's schema.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DistinctSketch {
    /// Empty if there are `registers`.
    pub hashes: BTreeSet<u64>,
    /// In the layout of [`HyperLogLog`], which offers no update of borrowed registers.
    pub registers: Box<[u8]>,
}

impl DistinctSketch {
    pub(super) fn add(&mut self, value: &[u8]) {
        self.add_hash(xxh3_64(value));
    }

    fn add_hash(&mut self, hash: u64) {
        let index = hash as usize % (1 << PRECISION);
        if let Some(register) = self.registers.get_mut(index) {
            let rank = (hash >> PRECISION | 1 << (64 - PRECISION)).trailing_zeros() + 1;
            *register = (*register).max(rank as u8);
        } else if self.hashes.insert(hash) && self.hashes.len() > MAX_EXACT_DISTINCT {
            self.create_registers();
        }
    }

    fn create_registers(&mut self) {
        self.registers = vec![0; 1 << PRECISION].into();
        (std::mem::take(&mut self.hashes).into_iter()).for_each(|hash| self.add_hash(hash));
    }

    pub(super) fn merge(&mut self, other: &DistinctSketch) {
        if self.registers.is_empty() && !other.registers.is_empty() {
            self.create_registers();
        }
        for (register, other_register) in self.registers.iter_mut().zip(&other.registers) {
            *register = (*register).max(*other_register);
        }
        other.hashes.iter().for_each(|&hash| self.add_hash(hash));
    }

    /// It never shrinks.
    pub(super) fn get_size(&self) -> usize {
        let hash_count = match self.registers.is_empty() {
            true => self.hashes.len(),
            false => MAX_EXACT_DISTINCT,
        };
        size_of::<DistinctSketch>() + hash_count * size_of::<u64>()
    }

    pub(super) fn count_values(&self) -> DistinctCount {
        let is_exact = self.registers.len() != 1 << PRECISION;
        let count = match is_exact {
            true => self.hashes.len(),
            false => {
                let max_rank = (65 - PRECISION) as u8;
                let registers = self.registers.iter().map(|&rank| rank.min(max_rank));
                let sketch = HyperLogLog::<PRECISION>::with_registers(registers.collect());
                sketch.count().max(MAX_EXACT_DISTINCT + 1)
            }
        };
        DistinctCount {
            count: count as u64,
            is_exact,
        }
    }
}
