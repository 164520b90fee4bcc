//! The rank of the ID that the index has for a row, as a table for loops over rows.

use insitu_index::dictionary::Attributes;
use insitu_query::ids::{IdFields, IdKinds, Rank};

/// [`IdFields::get_primary_rank`] by the ID kinds of a shape. The default has only the rank of the key.
#[derive(Clone, Default)]
pub struct PrimaryRanks([Rank; 1 << (u16::BITS - Attributes::ID_KINDS_SHIFT)]);

impl PrimaryRanks {
    pub fn new(fields: &IdFields) -> PrimaryRanks {
        PrimaryRanks(std::array::from_fn(|kinds| {
            fields.get_primary_rank(IdKinds(kinds as u8))
        }))
    }

    #[inline]
    pub fn get_rank(&self, attributes: Attributes) -> Rank {
        self.0[usize::from(attributes.get_id_kinds().0)]
    }
}
