//! Counts the values of one field for its most frequent ones. It keeps numbers and addresses as integers, and creates
//! groups only for the values that may be among the first.

use crate::pool::{Cost, Pool};
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use insitu_index::decimal::{Decimal, DecimalText};
use insitu_memory::AggregateSize;
use insitu_model::aggregate::{
    Aggregate, AggregateSpec, GroupBy, MAX_GROUP_VALUE_BYTES, SortOrder, is_packed,
};
use insitu_query::Micros;
use parking_lot::Mutex;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize, Ordering};

/// Threads add to different shards at the same time, and each shard fits in a core's cache.
const SHARD_COUNT: usize = 64;
/// Past these, a shard evicts its less frequent half. All shards then hold 900,000 numbers in 18 MB, and 450,000
/// texts in at most 30 MB.
const MAX_SHARD_NUMBERS: usize = 14_000;
const MAX_SHARD_TEXTS: usize = 7_000;
const MAX_SHARD_TEXT_BYTES: usize = 256 << 10;
/// A shard counts this many numbers at a time, since its table first has to move to the cache of the thread's core.
const PENDING_NUMBER_COUNT: usize = 8 << 10;
const NUMBER_COST: Cost = 15;
/// With [`AggregateSpec::omits_small_groups`], a value is left out if the last of the top is this many times as
/// frequent, unless it is among the first [`MIN_KEPT_COUNT`].
const OMISSION_FACTOR: u64 = 4;
const MIN_KEPT_COUNT: usize = 512;
/// About as many groups as an aggregate holds.
const MAX_KEPT_COUNT: usize = 100_000;

struct TextEntry {
    start: u32,
    end: u32,
    count: u64,
}

#[derive(Default)]
struct Shard {
    numbers: HashTable<(Decimal, u64)>,
    /// Not yet in `numbers`.
    pending_numbers: Vec<Decimal>,
    /// No text is that of a [`Decimal`].
    texts: HashTable<TextEntry>,
    text_bytes: Vec<u8>,
    /// The most by which eviction has lowered a count.
    count_error: u64,
}

pub struct ValueCounts {
    hasher: RandomState,
    shards: Box<[Mutex<Shard>]>,
    /// Where the next batch starts, so that threads do not wait for each other at every shard.
    next_shard: AtomicUsize,
    total: AtomicU64,
    first_time: AtomicI64,
}

/// The hash table uses the lowest and the highest bits.
#[inline]
fn get_shard_index(hash: u64) -> usize {
    (hash >> u32::BITS) as usize % SHARD_COUNT
}

fn parse_decimal(text: &[u8]) -> Option<Decimal> {
    Decimal::parse(text).or_else(|| Decimal::parse_address(text))
}

/// The count at `rank` in descending order, from 0, or 0 if there are fewer.
fn find_count_at(counts: &mut [u64], rank: usize) -> u64 {
    match rank < counts.len() {
        true => *counts.select_nth_unstable_by(rank, |a, b| b.cmp(a)).1,
        false => 0,
    }
}

impl TextEntry {
    #[inline]
    fn get_text<'a>(&self, text_bytes: &'a [u8]) -> &'a [u8] {
        &text_bytes[self.start as usize..self.end as usize]
    }
}

impl Shard {
    #[inline]
    fn add_number(&mut self, hasher: &RandomState, number: Decimal, count: u64) {
        let hash = hasher.hash_one(number);
        match self.numbers.find_mut(hash, |entry| entry.0 == number) {
            Some(entry) => entry.1 += count,
            None => {
                if self.numbers.len() >= MAX_SHARD_NUMBERS {
                    self.evict_values(hasher);
                }
                let get_hash = |entry: &(Decimal, u64)| hasher.hash_one(entry.0);
                self.numbers.insert_unique(hash, (number, count), get_hash);
            }
        }
    }

    fn count_pending_numbers(&mut self, hasher: &RandomState) {
        let mut numbers = std::mem::take(&mut self.pending_numbers);
        (numbers.drain(..)).for_each(|number| self.add_number(hasher, number, 1));
        self.pending_numbers = numbers;
    }

    fn add_text(&mut self, hasher: &RandomState, text: &[u8], count: u64) {
        let hash = hasher.hash_one(text);
        let is_equal = |entry: &TextEntry| entry.get_text(&self.text_bytes) == text;
        if let Some(entry) = self.texts.find_mut(hash, is_equal) {
            entry.count += count;
            return;
        }
        while self.texts.len() >= MAX_SHARD_TEXTS || self.text_bytes.len() > MAX_SHARD_TEXT_BYTES {
            self.evict_values(hasher);
        }
        let start = self.text_bytes.len() as u32;
        self.text_bytes.extend_from_slice(text);
        let end = self.text_bytes.len() as u32;
        let get_hash = |entry: &TextEntry| hasher.hash_one(entry.get_text(&self.text_bytes));
        (self.texts).insert_unique(hash, TextEntry { start, end, count }, get_hash);
    }

    fn list_counts(&self) -> impl Iterator<Item = u64> {
        let number_counts = self.numbers.iter().map(|entry| entry.1);
        number_counts.chain(self.texts.iter().map(|entry| entry.count))
    }

    #[cold]
    fn evict_values(&mut self, hasher: &RandomState) {
        let mut counts = Vec::from_iter(self.list_counts());
        let middle = counts.len() / 2;
        let median = find_count_at(&mut counts, middle);
        let old = std::mem::take(self);
        self.count_error = old.count_error + median;
        self.pending_numbers = old.pending_numbers;
        for (number, count) in old.numbers.into_iter().filter(|entry| entry.1 > median) {
            self.add_number(hasher, number, count);
        }
        for entry in old.texts.into_iter().filter(|entry| entry.count > median) {
            self.add_text(hasher, entry.get_text(&old.text_bytes), entry.count);
        }
    }

    /// `number` is what [`parse_decimal`] gives for `text`, and `hash` is the hash of that or else of `text`.
    fn get_count(&self, hash: u64, number: Option<Decimal>, text: &[u8]) -> u64 {
        let is_equal = |entry: &TextEntry| entry.get_text(&self.text_bytes) == text;
        match number {
            Some(number) => {
                (self.numbers.find(hash, |entry| entry.0 == number)).map_or(0, |entry| entry.1)
            }
            None => (self.texts.find(hash, is_equal)).map_or(0, |entry| entry.count),
        }
    }
}

impl ValueCounts {
    /// `None` unless `spec` asks only for the most frequent values of one field, or for the counts of some of them.
    pub fn new(spec: &AggregateSpec) -> Option<ValueCounts> {
        let is_suitable = matches!(&spec.by, GroupBy::Fields(names) if names.len() == 1)
            && spec.top.is_some()
            && spec.sort == SortOrder::Count
            && (spec.step.is_none() && spec.value.is_none() && spec.distinct.is_none())
            && spec.hash_ranges.iter().all(|(first, last)| first == last);
        is_suitable.then(|| ValueCounts {
            hasher: RandomState::default(),
            shards: (0..SHARD_COUNT).map(|_| Mutex::default()).collect(),
            next_shard: AtomicUsize::new(0),
            total: AtomicU64::new(0),
            first_time: AtomicI64::new(Micros::MAX),
        })
    }

    /// `None` while the counts take under about a megabyte, as estimated from one shard.
    pub fn classify_size(&self) -> Option<AggregateSize> {
        let shard = self.shards[0].lock();
        let entry_count = shard.numbers.len() + shard.pending_numbers.len() + shard.texts.len();
        let byte_count =
            SHARD_COUNT * (entry_count * size_of::<TextEntry>() + shard.text_bytes.len());
        match byte_count >> 20 {
            0 => None,
            1..8 => Some(AggregateSize::Large),
            _ => Some(AggregateSize::Huge),
        }
    }

    /// False for the elements of an array, and for a value that its group would cut.
    pub fn accepts_text(text: &[u8]) -> bool {
        !is_packed(text) && text.len() <= MAX_GROUP_VALUE_BYTES
    }

    /// Counts each of `numbers` once. None of their events is before `time`, and one is at it.
    pub fn add_numbers(&self, numbers: &[Decimal], time: Micros) {
        let get_hash = |number| self.hasher.hash_one(number);
        self.add_by_shard(numbers, get_hash, |shard, numbers| {
            if shard.pending_numbers.len() + numbers.len() > PENDING_NUMBER_COUNT {
                shard.count_pending_numbers(&self.hasher);
            }
            shard.pending_numbers.extend_from_slice(numbers);
        });
        self.add_total(numbers.len() as u64, time);
    }

    /// Like [`Self::add_numbers`], for values with their counts. Each passes [`Self::accepts_text`].
    pub fn add_texts(&self, texts: &[(&[u8], u64)], time: Micros) {
        let parse_entry = |&(text, count)| (parse_decimal(text), text, count);
        let entries = Vec::from_iter(texts.iter().map(parse_entry));
        let get_hash = |(number, text, _)| self.hash_value(number, text);
        self.add_by_shard(&entries, get_hash, |shard, entries| {
            for &(number, text, count) in entries {
                match number {
                    Some(number) => shard.add_number(&self.hasher, number, count),
                    None => shard.add_text(&self.hasher, text, count),
                }
            }
        });
        self.add_total(texts.iter().map(|(_, count)| count).sum(), time);
    }

    #[inline]
    fn hash_value(&self, number: Option<Decimal>, text: &[u8]) -> u64 {
        match number {
            Some(number) => self.hasher.hash_one(number),
            None => self.hasher.hash_one(text),
        }
    }

    fn add_total(&self, count: u64, time: Micros) {
        if count > 0 {
            self.total.fetch_add(count, Ordering::Relaxed);
            self.first_time.fetch_min(time, Ordering::Relaxed);
        }
    }

    /// Sorts `entries` by shard, so that each shard is locked once.
    #[inline]
    fn add_by_shard<T: Copy>(
        &self,
        entries: &[T],
        get_hash: impl Fn(T) -> u64,
        add_entries: impl Fn(&mut Shard, &[T]),
    ) {
        let mut bounds = [0; SHARD_COUNT + 1];
        for &entry in entries {
            bounds[get_shard_index(get_hash(entry))] += 1;
        }
        for index in 1..bounds.len() {
            bounds[index] += bounds[index - 1];
        }
        // Each bound begins as its shard's end, and moves back to its start.
        let mut sorted = entries.to_vec();
        for &entry in entries {
            let bound = &mut bounds[get_shard_index(get_hash(entry))];
            *bound -= 1;
            sorted[*bound] = entry;
        }
        let first = (self.next_shard).fetch_add(SHARD_COUNT * 3 / 8 + 1, Ordering::Relaxed);
        for index in (first..first + SHARD_COUNT).map(|index| index % SHARD_COUNT) {
            if let entries @ [_, ..] = &sorted[bounds[index]..bounds[index + 1]] {
                add_entries(&mut self.shards[index].lock(), entries);
            }
        }
    }

    /// Call it after the last addition.
    pub fn finish_counting(&self, pool: &Pool) {
        let lengths = (self.shards.iter()).map(|shard| shard.lock().pending_numbers.len() as Cost);
        pool.map(&self.shards, lengths.sum::<Cost>() * NUMBER_COST, |shard| {
            let mut shard = shard.lock();
            shard.count_pending_numbers(&self.hasher);
            shard.pending_numbers = Vec::new();
        });
    }

    /// Whether some value has been evicted.
    pub fn is_capped(&self) -> bool {
        (self.shards.iter()).any(|shard| shard.lock().count_error > 0)
    }

    /// In memory.
    pub fn get_size(&self) -> usize {
        let get_size = |shard: &Shard| {
            shard.numbers.allocation_size()
                + shard.texts.allocation_size()
                + shard.text_bytes.capacity()
        };
        (self.shards.iter().map(|shard| get_size(&shard.lock()))).sum()
    }

    /// Adds the counts to `aggregate`, which has those of the absent values and of arrays.
    pub fn add_to_aggregate(&self, aggregate: &mut Aggregate, spec: &AggregateSpec) {
        let time = self.first_time.load(Ordering::Relaxed);
        let total = aggregate.total + self.total.load(Ordering::Relaxed);
        let shards = Vec::from_iter(self.shards.iter().map(Mutex::lock));
        let shards = Vec::from_iter(shards.iter().map(|shard| &**shard));
        let max_omitted_count = match spec.selected_values.is_empty() {
            true => find_max_omitted_count(&shards, spec),
            false => u64::MAX,
        };
        let is_kept = |count: u64| count > max_omitted_count;
        // A value that has a cell already must not be omitted.
        let mut named_values = aggregate.list_first_values();
        named_values.extend_from_slice(&spec.selected_values);
        named_values.sort_unstable();
        named_values.dedup();
        for text in &named_values {
            let number = parse_decimal(text);
            let hash = self.hash_value(number, text);
            let count = shards[get_shard_index(hash)].get_count(hash, number, text);
            if !is_kept(count) {
                aggregate.add(spec, time, &[Some(text)], count, None);
            }
        }
        if spec.selected_values.is_empty() {
            for shard in &shards {
                for (number, count) in shard.numbers.iter().filter(|entry| is_kept(entry.1)) {
                    let mut buffer = DecimalText::default();
                    aggregate.add(
                        spec,
                        time,
                        &[Some(number.format(&mut buffer))],
                        *count,
                        None,
                    );
                }
                for entry in shard.texts.iter().filter(|entry| is_kept(entry.count)) {
                    let text = entry.get_text(&shard.text_bytes);
                    aggregate.add(spec, time, &[Some(text)], entry.count, None);
                }
            }
            aggregate.record_omission(max_omitted_count);
        }
        aggregate.count_error += (shards.iter().map(|shard| shard.count_error).max()).unwrap_or(0);
        aggregate.total = total;
        let first_times = aggregate.first_time.into_iter().chain([time]);
        aggregate.first_time = first_times.min().filter(|_| total > 0);
    }
}

/// The greatest count of the values that get no group, or 0 if all do.
fn find_max_omitted_count(shards: &[&Shard], spec: &AggregateSpec) -> u64 {
    let Some(top) = spec.top.filter(|_| spec.omits_small_groups) else {
        return 0;
    };
    let mut counts = Vec::with_capacity(
        shards
            .iter()
            .map(|shard| shard.numbers.len() + shard.texts.len())
            .sum(),
    );
    shards
        .iter()
        .for_each(|shard| counts.extend(shard.list_counts()));
    let last_rank = (top as usize).saturating_sub(1);
    let min_kept_count = find_count_at(&mut counts, MIN_KEPT_COUNT.max(last_rank));
    let kept_length = counts.len().min(MIN_KEPT_COUNT.max(last_rank) + 1);
    let last_top_count = find_count_at(&mut counts[..kept_length], last_rank);
    let small_count = min_kept_count.min(last_top_count / OMISSION_FACTOR);
    counts.retain(|&count| count > small_count);
    let excess_count = find_count_at(&mut counts, MAX_KEPT_COUNT);
    // Where the top ties with the excess, the aggregate's own eviction keeps some of those groups.
    small_count.max(excess_count.min(last_top_count.saturating_sub(1)))
}
