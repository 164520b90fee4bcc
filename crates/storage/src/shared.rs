//! The state that queries and the indexer share.

use crate::cache::id_rows::IdRowCache;
use crate::cache::scans::ScanCache;
use crate::cache::tails::TailCache;
use crate::cache::tuples::TupleCache;
use crate::indexer::control::Control;
use crate::indexer::recheck::CheckedFiles;
use crate::pool::Pool;
use crate::snapshot::deleted_logs::DeletedLogs;
use crate::snapshot::listed_lengths::ListedLengths;
use crate::snapshot::listing_history::ListingHistory;
use crate::source::Source;
use insitu_index::Index;
use insitu_logfiles::{Catalog, Listing};
use insitu_query::time::get_current_time;
use std::sync::Arc;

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
    pub listed_lengths: ListedLengths,
    /// `None` without an index.
    pub indexer: Option<Arc<Control>>,
}

impl Shared {
    /// All files, or those of `groups`.
    pub fn list_files(&self, groups: Option<&[String]>) -> Listing {
        let start = get_current_time();
        let mut listing = self.catalog.list();
        self.listed_lengths.record_listing(&listing);
        self.listing_history.record_listing(&listing, start);
        if self.indexer.is_none() {
            self.catalog.save_state();
        }
        let generations = listing
            .streams
            .iter()
            .flat_map(|stream| &stream.generations);
        self.scan_cache
            .retain(generations.map(|generation| generation.id));
        if let Some(groups) = groups {
            listing.limit_to_groups(groups);
        }
        listing
    }
}
