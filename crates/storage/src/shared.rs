//! The state that queries and the indexer share.

use crate::cache::id_rows::IdRowCache;
use crate::cache::scans::ScanCache;
use crate::cache::tails::TailCache;
use crate::cache::tuples::TupleCache;
use crate::indexer::control::Control;
use crate::indexer::recheck::CheckedFiles;
use crate::pool::Pool;
use crate::snapshot::deleted_logs::DeletedLogs;
use crate::snapshot::layout_cache::LayoutCache;
use crate::snapshot::listed_lengths::ListedLengths;
use crate::snapshot::listing_history::ListingHistory;
use crate::source::Source;
use insitu_index::Index;
use insitu_logfiles::{Catalog, Listing};
use insitu_query::time::get_current_time;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub struct Shared {
    pub node: String,
    pub fingerprint_seed: u64,
    pub sources: Vec<Arc<Source>>,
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
    /// `None` without an index.
    pub indexer: Option<Arc<Control>>,
}

impl Shared {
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
        }
        listing
    }
}
