//! Finds the skeleton of a text, and creates skeletons for the texts that recur.

use super::bounds::{CHUNK_BYTES, hash_text};
use super::{Skeleton, count_envelope_fields};
use crate::fields::record::Record;
use crate::format::{Format, Syntax};
use crate::scan::find_digit;
use crate::text::header::HeaderRules;
use hashbrown::HashTable;

/// A longer text seldom has the length of an earlier one of its kind.
const MAX_TEXT_BYTES: usize = 2 << 10;
/// The most skeletons with one hash, which differ in bytes that the hash ignores.
const MAX_CANDIDATE_COUNT: usize = 8;
const MISS_COUNTER_COUNT: usize = 1 << 13;
/// A full table is cleared after this many texts without a skeleton, since a program's output changes.
const MAX_MISSES_WHEN_FULL: usize = 1 << 17;

/// Texts whose lengths differ by less than this count as one kind when it is decided whether to look for skeletons.
const LENGTH_CLASS_BYTES: usize = 256;
/// A hit pays for this many misses. Past `MAX_LOSS`, only one in `SAMPLE_PERIOD` texts of a kind is looked up.
const MISSES_PER_HIT: u32 = 8;
const MAX_LOSS: u32 = 8 << 10;
const SAMPLE_PERIOD: u32 = 16;

/// How much a reader invests in skeletons. Creating one costs about as much as five uses save.
#[derive(Clone, Copy)]
pub struct Effort {
    /// A reader of fewer texts creates none, and allocates nothing.
    warm_up_text_count: usize,
    capacity_bytes: usize,
}

impl Effort {
    /// For queries, which have many readers at once, and some of only a few lines.
    const LOW: Effort = Effort {
        warm_up_text_count: 256,
        capacity_bytes: 512 << 10,
    };
    pub const HIGH: Effort = Effort {
        warm_up_text_count: 16,
        capacity_bytes: 3 << 20,
    };
}

/// A record borrows the table while the admission counts its text.
pub struct SkeletonCache {
    pub table: SkeletonTable,
    pub admission: Admission,
}

pub struct SkeletonTable {
    is_enabled: bool,
    header_rules: HeaderRules,
    pub effort: Effort,
    skeletons: HashTable<(u64, Box<Skeleton>)>,
    memory_size: usize,
    next_id: u64,
}

/// Decides which texts get a skeleton.
#[derive(Default)]
pub struct Admission {
    /// Direct-mapped by hash: more bits of the hash, and how many texts with it had no skeleton.
    miss_counters: Vec<(u16, u16)>,
    /// The texts without a skeleton since the last that was admitted.
    miss_count: usize,
    /// By length class: the misses that no hit has paid for, plus the texts that were skipped since the last lookup.
    losses: [u32; MAX_TEXT_BYTES / LENGTH_CLASS_BYTES + 1],
}

#[derive(Clone, Copy)]
pub struct Key {
    hash: u64,
    envelope_field_count: usize,
}

impl SkeletonCache {
    pub fn new(format: &Format) -> SkeletonCache {
        // A regex or a configured name can look for certain digits, and a later header changes the columns of a row.
        let is_enabled = !matches!(format.syntax, Syntax::Regex(_))
            && !format.added_fields.has_extracts()
            && format.context.layout.columns.is_empty()
            && format
                .configured_names
                .iter()
                .all(|(name, _)| find_digit(name, 0) == name.len());
        let (effort, skeletons) = (Effort::LOW, HashTable::new());
        let table = SkeletonTable {
            is_enabled,
            header_rules: format.context.layout.header_rules,
            effort,
            skeletons,
            memory_size: 0,
            next_id: 0,
        };
        SkeletonCache {
            table,
            admission: Admission::default(),
        }
    }
}

impl SkeletonTable {
    /// The key under which to look for the skeleton of `text`, unless `text` cannot have one.
    #[inline(always)]
    pub fn create_key(&self, record: &Record<'_>, text: &[u8]) -> Option<Key> {
        (self.is_enabled && (CHUNK_BYTES..=MAX_TEXT_BYTES).contains(&text.len())).then_some(())?;
        Some(Key {
            envelope_field_count: count_envelope_fields(record)?,
            hash: hash_text(text),
        })
    }

    /// If `text` has a skeleton, adds its fields to `record` and returns it.
    #[inline(always)]
    pub fn add_fields<'a>(
        &'a self,
        key: Key,
        record: &mut Record<'a>,
        text: &'a [u8],
    ) -> Option<&'a Skeleton> {
        let (_, skeleton) = self.skeletons.find(key.hash, |(hash, skeleton)| {
            *hash == key.hash
                && skeleton.envelope_field_count == key.envelope_field_count
                && skeleton.is_within_bounds(text)
        })?;
        skeleton.add_fields(record, text).map(|()| &**skeleton)
    }

    /// The skeleton of `text`, which the parsers have added to `record`.
    #[inline(never)]
    pub fn create_skeleton(
        &self,
        key: Key,
        record: &Record<'_>,
        text: &[u8],
    ) -> Option<Box<Skeleton>> {
        Skeleton::create(
            self.next_id,
            record,
            key.envelope_field_count,
            self.header_rules,
            text,
        )
        .map(Box::new)
    }

    /// A full table is cleared.
    pub fn insert(&mut self, key: Key, skeleton: Box<Skeleton>) {
        if self.is_full() {
            (self.skeletons, self.memory_size) = Default::default();
        }
        self.memory_size += skeleton.get_memory_size();
        self.next_id += 1;
        self.skeletons
            .insert_unique(key.hash, (key.hash, skeleton), |(hash, _)| *hash);
    }

    fn is_full(&self) -> bool {
        self.memory_size >= self.effort.capacity_bytes
    }
}

impl Admission {
    /// Whether to look for the skeleton of `text`, which counts as a miss until [`Self::count_hit`].
    #[inline(always)]
    pub fn count_text(&mut self, text: &[u8]) -> bool {
        let Some(loss) = self.losses.get_mut(text.len() / LENGTH_CLASS_BYTES) else {
            return false;
        };
        *loss += 1;
        if *loss == MAX_LOSS + SAMPLE_PERIOD {
            *loss = MAX_LOSS;
        }
        *loss <= MAX_LOSS
    }

    #[inline(always)]
    pub fn count_hit(&mut self, text: &[u8]) {
        let loss = &mut self.losses[text.len() / LENGTH_CLASS_BYTES];
        *loss = loss.saturating_sub(MISSES_PER_HIT);
    }

    /// Counts a text without a skeleton, and returns whether to create one. It admits the 2nd, 8th, 32nd and so on
    /// of each hash, so texts that never match cost little.
    #[inline(never)]
    pub fn count_miss(&mut self, key: Key, table: &SkeletonTable) -> bool {
        self.miss_count += 1;
        if self.miss_count <= table.effort.warm_up_text_count && self.miss_counters.is_empty()
            || self.miss_count <= MAX_MISSES_WHEN_FULL && table.is_full()
        {
            return false;
        }
        self.miss_counters.resize(MISS_COUNTER_COUNT, (0, 0));
        let (counter, tag) = (
            &mut self.miss_counters[key.hash as usize % MISS_COUNTER_COUNT],
            (key.hash >> 48) as u16,
        );
        *counter = (
            tag,
            if counter.0 == tag {
                counter.1.wrapping_add(1)
            } else {
                1
            },
        );
        let is_admitted = counter.1.is_power_of_two()
            && counter.1.ilog2() % 2 == 1
            && table.skeletons.iter_hash(key.hash).count() < MAX_CANDIDATE_COUNT;
        if is_admitted {
            self.miss_count = 0;
        }
        is_admitted
    }
}
