//! What earlier builds have learned about the fields of a stream.
//!
//! A build without it keeps each distinct value of a varied field, such as a URL, until it can count their words. With
//! it, the collector masks rare words at once. A profile decides only speed and detail, and never an answer.

use crate::dictionary::FieldKey;
use foldhash::{HashMap, HashSet};
use lru::LruCache;
use parking_lot::Mutex;
use std::hint::select_unpredictable;
use std::num::NonZeroUsize;
use std::sync::Arc;

const MAX_STREAM_COUNT: NonZeroUsize = NonZeroUsize::new(64).unwrap();
pub(super) const MAX_CONSTANT_COUNT: usize = 1 << 13;
const CANDIDATE_SLOT_COUNT: usize = 1 << 12;

/// The words without a digit that stay in the templates of a field, by their directory keys.
#[derive(Clone)]
pub struct Vocabulary {
    pub(super) constants: HashSet<u32>,
    /// Another word becomes constant once one build has seen it this often.
    pub(super) min_count: u32,
    /// Direct-mapped: keys of other words, with a lower bound of their counts.
    pub(super) candidates: Vec<(u32, u32)>,
}

impl Vocabulary {
    /// Counts the word with `key`, and returns whether it is constant.
    #[inline(always)]
    pub fn count_word(&mut self, key: u32) -> bool {
        self.constants.contains(&key) || self.count_candidate(key)
    }

    #[inline(always)]
    fn count_candidate(&mut self, key: u32) -> bool {
        let Some(slot) = self.candidates.get_mut(key as usize % CANDIDATE_SLOT_COUNT) else {
            return false;
        };
        let (known_key, count) = *slot;
        let other = select_unpredictable(count >= 2, (known_key, count.wrapping_sub(1)), (key, 1));
        *slot = select_unpredictable(known_key == key, (key, count + 1), other);
        let is_frequent = select_unpredictable(slot.0 == key, slot.1, 0) >= self.min_count.max(1);
        if is_frequent && self.constants.len() < MAX_CONSTANT_COUNT {
            *slot = (0, 0);
            return self.constants.insert(key);
        }
        false
    }
}

#[derive(Clone, Default)]
pub struct FieldProfile {
    /// See `Field::has_overflowed`.
    pub has_overflowed: bool,
    /// See `Field::has_short_templates`.
    pub has_short_templates: bool,
    /// The values are too varied for any template.
    pub has_only_words: bool,
    pub(super) vocabulary: Option<Vocabulary>,
}

impl FieldProfile {
    /// The vocabulary for one build.
    pub fn create_vocabulary(&self) -> Option<Box<Vocabulary>> {
        self.vocabulary.as_ref().map(|vocabulary| {
            Box::new(Vocabulary {
                candidates: vec![(0, 0); CANDIDATE_SLOT_COUNT],
                ..vocabulary.clone()
            })
        })
    }
}

#[derive(Clone, Default)]
pub struct Profile {
    pub fields: HashMap<FieldKey, FieldProfile>,
    /// The log bytes of the builds that it was learned from.
    pub(super) log_bytes: u64,
}

/// The profiles of the streams that were indexed last, by a hash of the stream's path.
pub struct Profiles(Mutex<LruCache<u64, Arc<Profile>>>);

impl Default for Profiles {
    fn default() -> Profiles {
        Profiles(Mutex::new(LruCache::new(MAX_STREAM_COUNT)))
    }
}

impl Profiles {
    pub fn get_profile(&self, stream_id: u64) -> Arc<Profile> {
        self.0.lock().get(&stream_id).cloned().unwrap_or_default()
    }

    pub fn set_profile(&self, stream_id: u64, profile: Profile) {
        self.0.lock().put(stream_id, Arc::new(profile));
    }
}
