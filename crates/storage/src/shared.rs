//! The state that queries and the indexer share.

use crate::cache::id_rows::IdRowCache;
use crate::cache::scans::ScanCache;
use crate::cache::tails::TailCache;
use crate::cache::tuples::TupleCache;
use crate::indexer::control::Control;
use crate::indexer::recheck::CheckedFiles;
use crate::pod_labels::PodLabels;
use crate::pool::Pool;
use crate::snapshot::deleted_logs::DeletedLogs;
use crate::snapshot::layout_cache::LayoutCache;
use crate::snapshot::listed_lengths::ListedLengths;
use crate::snapshot::listing_history::ListingHistory;
use crate::source::Source;
use insitu_index::Index;
use insitu_logfiles::{Catalog, Listing};
use insitu_memory::{MemoryPool, Purpose, Reservation};
use insitu_query::time::get_current_time;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Of the catalog, the layouts, the index's headers and the record of listed logs together, as measured.
const BYTES_PER_FILE: usize = 8 << 10;
/// Less is not worth the pool's lock.
const MIN_RESERVED_BYTES: u64 = 256 << 10;

pub struct Shared {
    pub node: String,
    pub fingerprint_seed: u64,
    pub sources: Vec<Arc<Source>>,
    pub pod_labels: Option<Arc<PodLabels>>,
    pub catalog: Catalog,
    pub scan_cache: ScanCache,
    pub tail_cache: TailCache,
    pub tuple_cache: TupleCache,
    pub id_row_cache: IdRowCache,
    pub index: Index,
    pub checked_files: CheckedFiles,
    pub deleted_logs: DeletedLogs,
    pub listing_history: ListingHistory,
    pub pool: Pool,
    pub layout_cache: LayoutCache,
    /// Of the last listing.
    pub file_set_id: AtomicU64,
    pub listed_lengths: ListedLengths,
    /// A number of files, and the memory of all that is kept for them.
    pub file_memory: Mutex<Option<(usize, Reservation)>>,
    /// `None` without an index.
    pub indexer: Option<Arc<Control>>,
}

/// As much of `byte_count` as the pool has. The memory is in use either way, so caches and other work must yield.
pub fn reserve_file_state(byte_count: usize) -> Reservation {
    let budget = MemoryPool::get_process_pool().get_budget(Purpose::FileState);
    let mut reservation = budget.create_empty_reservation();
    let mut amount = byte_count as u64;
    while amount >= MIN_RESERVED_BYTES && !reservation.try_resize_borrowing(amount) {
        amount -= amount / 4;
    }
    reservation
}

impl Shared {
    /// Counts the state of `file_count` files in the memory pool.
    pub fn reserve_file_memory(&self, file_count: usize) {
        let byte_count = file_count * BYTES_PER_FILE;
        let mut memory = self.file_memory.lock();
        let is_current = |(count, reservation): &(usize, Reservation)| {
            *count == file_count
                && reservation.get_amount() + MIN_RESERVED_BYTES > byte_count as u64
        };
        if !memory.as_ref().is_some_and(is_current) {
            *memory = None;
            *memory = Some((file_count, reserve_file_state(byte_count)));
        }
    }

    /// All files, or those of `groups`.
    pub fn list_files(&self, groups: Option<&[String]>) -> Arc<Listing> {
        let mut listing = self.list_all_files(false);
        if let Some(groups) = groups {
            Arc::make_mut(&mut listing).limit_to_groups(groups);
        }
        listing
    }

    /// See [`Catalog::list_shared`].
    pub fn list_all_files(&self, is_urgent: bool) -> Arc<Listing> {
        let start = get_current_time();
        let listing = self.catalog.list_shared(is_urgent);
        self.listed_lengths.record_listing(&listing);
        self.listing_history.record_listing(&listing, start);
        if self.indexer.is_none() {
            self.catalog.save_state();
        }
        if self
            .file_set_id
            .swap(listing.file_set_id, Ordering::Relaxed)
            != listing.file_set_id
        {
            let generations = listing.streams.iter().flat_map(|it| &it.generations);
            self.scan_cache
                .retain(generations.map(|generation| generation.id));
            if let Some(labels) = &self.pod_labels {
                labels.retain_listed(&listing);
            }
        }
        listing
    }
}
