//! Creates segment builders, each with its share of the memory pool.

use super::control::Control;
use insitu_index::SegmentUse;
use insitu_index::build::{BuildLimits, Profiles, SegmentBuilder};
use insitu_memory::{Budget, MemoryPool, Purpose, Reservation};
use std::ops::RangeInclusive;
use std::sync::Arc;

/// What a build takes beside its rows and values: the parser's skeletons, the buffers and the caches.
const BASE_BYTES: u64 = 6 << 20;
/// The peak of a full build, and of an outline, in percent of what it has collected.
const PEAK_PERCENTS: [u64; 2] = [150, 120];
/// The range of [`BuildLimits::max_memory_bytes`]. Smaller builds choose worse templates, and larger ones gain nothing.
const COLLECTED_BYTES: RangeInclusive<u64> = (4 << 20)..=(22 << 20);
/// Builds are not made smaller to run more than this many full builds, or outlines, at once.
const MAX_SHARE_COUNTS: [usize; 2] = [4, 6];
/// Small inputs take at most this many bytes for each of theirs, plus [`MIN_RESERVED_BYTES`].
const MAX_EXPANSION: u64 = 4;
const MIN_RESERVED_BYTES: u64 = 1 << 20;

/// The peak of merging template rollups, which ends before the dictionaries are read. It is at most half of the inputs' size.
const MAX_TEMPLATE_MERGE_BYTES: u64 = 24 << 20;

/// What one builder is for.
#[derive(Clone, Copy)]
pub struct BuildRequest {
    /// The stream with most of the content.
    pub stream_id: u64,
    /// An estimate of the content.
    pub log_bytes: u64,
    pub max_log_bytes: u64,
    pub is_outline: bool,
}

pub struct Builders {
    control: Arc<Control>,
    fingerprint_seed: u64,
    profiles: Profiles,
    budget: Budget,
    /// The threads of the current pass.
    thread_count: usize,
}

impl Builders {
    pub fn new(control: Arc<Control>, fingerprint_seed: u64) -> Builders {
        Builders {
            control,
            fingerprint_seed,
            profiles: Profiles::default(),
            budget: MemoryPool::get_process_pool().get_budget(Purpose::IndexBuild),
            thread_count: 1,
        }
    }

    /// Sizes later builds for up to `max_thread_count` threads, and returns how many such builds fit the pool.
    pub fn divide_memory(&mut self, max_thread_count: usize, is_outline: bool) -> usize {
        self.thread_count = max_thread_count;
        let fitting_count = self.budget.get_capacity() / self.compute_sizes(is_outline).1;
        fitting_count.clamp(1, max_thread_count as u64) as usize
    }

    /// What a build may collect, and its peak.
    fn compute_sizes(&self, is_outline: bool) -> (u64, u64) {
        let kind = usize::from(is_outline);
        let share_count = self.thread_count.min(MAX_SHARE_COUNTS[kind]) as u64;
        let free_bytes = (self.budget.get_capacity() / share_count).saturating_sub(BASE_BYTES);
        let collected_bytes = (free_bytes / PEAK_PERCENTS[kind] * 100)
            .clamp(*COLLECTED_BYTES.start(), *COLLECTED_BYTES.end());
        let peak_bytes = BASE_BYTES + collected_bytes / 100 * PEAK_PERCENTS[kind];
        (collected_bytes, peak_bytes)
    }

    /// Waits for `peak_bytes`, or for less if `input_bytes` cannot need them. `None` if the indexer is cancelled.
    fn reserve_memory(&self, peak_bytes: u64, input_bytes: u64) -> Option<Reservation> {
        let max_bytes =
            (input_bytes.saturating_mul(MAX_EXPANSION)).saturating_add(MIN_RESERVED_BYTES);
        let amount = peak_bytes.min(max_bytes).min(self.budget.get_capacity());
        self.budget.reserve_blocking(amount, &self.control.work)
    }

    /// Waits for the memory, which the caller holds until the builder has finished. `None` if the indexer is cancelled.
    pub fn create_builder(
        &self,
        request: BuildRequest,
    ) -> Option<(SegmentBuilder<'_>, Reservation)> {
        let (collected_bytes, peak_bytes) = self.compute_sizes(request.is_outline);
        let reservation = self.reserve_memory(peak_bytes, request.log_bytes)?;
        let limits = BuildLimits {
            max_log_bytes: request.max_log_bytes,
            max_memory_bytes: collected_bytes as usize,
        };
        let mut builder = SegmentBuilder::new(
            self.fingerprint_seed,
            limits,
            &self.profiles,
            request.stream_id,
        );
        builder.interruption = Some(&self.control.is_interrupted);
        if request.is_outline {
            builder.start_outline();
        }
        Some((builder, reservation))
    }

    /// Waits for the memory of a merge, which holds the dictionaries of all `inputs` if it `has_dictionaries`. `None` if the indexer is cancelled.
    pub fn reserve_merge(
        &self,
        inputs: &[&SegmentUse],
        has_dictionaries: bool,
    ) -> Option<Reservation> {
        let segments = inputs.iter().map(|used| &used.segment);
        let dictionary_sizes = segments.clone().map(|it| it.header.dictionary_size);
        let dictionary_bytes = dictionary_sizes.sum::<u64>() * u64::from(has_dictionaries);
        let input_bytes = segments.map(|segment| segment.reader.length).sum::<u64>();
        let template_bytes =
            (input_bytes / 2).min(MAX_TEMPLATE_MERGE_BYTES) * u64::from(has_dictionaries);
        self.reserve_memory(
            2 * BASE_BYTES + dictionary_bytes.max(template_bytes),
            input_bytes + dictionary_bytes,
        )
    }
}
