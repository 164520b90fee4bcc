//! A list of IDs in which each fingerprint has the same ranks, as those of a set of traces have.

use bytes::Bytes;
use insitu_join::DecodeError;
use insitu_join::links::{decode_ids, encode_ids};
use insitu_protocol::tag_struct;
use insitu_query::ids::{Id, KEY_RANK, Rank, RankMask};

/// It takes about 6 bytes for each fingerprint, where a list of [`Id`] takes 13 for each of its ranks.
#[derive(Clone)]
pub(crate) struct PackedIds {
    ranks: RankMask,
    /// By [`encode_ids`], all with the key's rank.
    fingerprints: Bytes,
}
tag_struct!(PackedIds {
    1: ranks,
    2: fingerprints
});

impl PackedIds {
    /// `None` unless `ids` are a nonempty list of fingerprints in one rank, followed by the same in each further rank.
    pub fn pack(ids: &[Id]) -> Option<PackedIds> {
        let sections = ids.chunk_by(|left, right| left.rank == right.rank);
        let first = sections.clone().next()?;
        let mut ranks = 0;
        for section in sections {
            let get_fingerprint = |id: &Id| id.fingerprint;
            let fingerprints = section.iter().map(get_fingerprint);
            (fingerprints.eq(first.iter().map(get_fingerprint))).then_some(())?;
            ranks |= 1 << section[0].rank;
        }
        let mut keys = Vec::from_iter(first.iter().map(|&id| Id {
            rank: KEY_RANK,
            ..id
        }));
        keys.sort_unstable();
        keys.dedup();
        let fingerprints = encode_ids(&keys).into();
        Some(PackedIds {
            ranks,
            fingerprints,
        })
    }

    /// In ascending order.
    pub fn unpack(&self) -> Result<Vec<Id>, DecodeError> {
        let keys = decode_ids(&self.fingerprints)?;
        let ranks = (0..RankMask::BITS as Rank).filter(|rank| self.ranks >> rank & 1 == 1);
        let ids = ranks.flat_map(|rank| keys.iter().map(move |&id| Id { rank, ..id }));
        Ok(ids.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_ids(ids: &[(Rank, u64)]) -> Vec<Id> {
        Vec::from_iter((ids.iter()).map(|&(rank, fingerprint)| Id { rank, fingerprint }))
    }

    #[test]
    fn only_equal_lists_of_fingerprints_are_packed() {
        let packed = PackedIds::pack(&create_ids(&[(0, 9), (0, 4), (2, 9), (2, 4)])).unwrap();
        let expected = create_ids(&[(0, 4), (0, 9), (2, 4), (2, 9)]);
        assert_eq!(packed.unpack().unwrap(), expected);
        for ids in [&[][..], &[(0, 9), (2, 4)], &[(0, 9), (0, 4), (2, 9)]] {
            assert!(PackedIds::pack(&create_ids(ids)).is_none());
        }
    }
}
