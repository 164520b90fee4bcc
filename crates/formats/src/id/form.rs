//! The prefix and length that the random IDs of one file share. Some random letters are pronounceable, and only this
//! tells them from words.

use super::classify::is_words;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MIN_ID_COUNT: usize = 3;
const MIN_RANDOM_BYTES: usize = 8;

/// A hash of an ID's length, and of its text up to the last separator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdForm(u64);

impl IdForm {
    /// `None` unless `id` has a prefix, and then characters that are no known word.
    pub fn from_id(id: &[u8]) -> Option<IdForm> {
        let (prefix, random) =
            id.split_at(id.iter().rposition(|byte| !byte.is_ascii_alphanumeric())? + 1);
        (random.len() >= MIN_RANDOM_BYTES && !is_words(random))
            .then(|| IdForm(xxh3_64_with_seed(prefix, id.len() as u64)))
    }

    /// The form of all `ids`, and whether enough of them have letters other than hex digits.
    pub fn find_common(ids: &BTreeSet<Vec<u8>>) -> Option<(IdForm, bool)> {
        let form = IdForm::from_id(ids.first()?)?;
        let has_letter = |id: &&Vec<u8>| {
            !id[id.len() - MIN_RANDOM_BYTES..]
                .iter()
                .all(u8::is_ascii_hexdigit)
        };
        let is_common = ids.iter().all(|id| IdForm::from_id(id) == Some(form));
        is_common.then(|| (form, ids.iter().filter(has_letter).count() >= MIN_ID_COUNT))
    }
}
