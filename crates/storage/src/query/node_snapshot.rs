//! The state of one query on this node, which all of its calls share.

use crate::cache::tails::RowIds;
use crate::query::aggregates::last_count::LastCount;
use crate::query::lines::last_search::LastSearch;
use crate::query::report::findings::Findings;
use crate::query::scan::scanned_range::ScannedRange;
use crate::shared::{Shared, reserve_file_state};
use crate::snapshot::deleted_logs::view::DeletionView;
use crate::snapshot::layout::Layout;
use crate::snapshot::log_file::LogFile;
use foldhash::HashMap;
use insitu_index::SegmentUse;
use insitu_memory::Reservation;
use insitu_model::links::QueryFields;
use insitu_model::store::Work;
use insitu_query::Micros;
use parking_lot::Mutex;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

/// By generation ID and start offset, the rows of the short ends of files that a scan has parsed.
type RestRows = HashMap<(u64, u64), Arc<[RowIds]>>;

pub struct NodeSnapshot {
    pub shared: Arc<Shared>,
    pub work: Arc<Work>,
    pub time: Micros,
    /// No earlier than the end of the listing.
    pub listing_end: Instant,
    /// See [`Layout::read_error_count`].
    pub read_error_count: u64,
    pub listing: Arc<insitu_logfiles::Listing>,
    /// By stream, and then oldest first.
    pub files: Vec<LogFile>,
    /// Newest first.
    pub segments: Arc<[SegmentUse]>,
    /// For `files`.
    pub reservation: Arc<Reservation>,
    pub deletions: Arc<DeletionView>,
    pub fields: OnceLock<Arc<QueryFields>>,
    /// See [`Snapshot::allow_assumptions`]. The snapshots that replace this one share it.
    pub may_assume: Arc<AtomicBool>,
    /// The ascending indexes of the files whose last frame may continue in the next one. See `scan::deferred_joins`.
    pub unjoined_files: Vec<usize>,
    /// By the index of a file, the identity under which other nodes are known to read it.
    pub shared_identities: HashMap<usize, u64>,
    pub findings: Arc<Mutex<Findings>>,
    pub scanned_ranges: Mutex<Vec<ScannedRange>>,
    pub rest_rows: Mutex<RestRows>,
    pub last_search: Mutex<Option<Arc<LastSearch>>>,
    pub last_count: Mutex<Option<LastCount>>,
}

impl Drop for NodeSnapshot {
    fn drop(&mut self) {
        (self.shared.layout_cache).set_spare_files(std::mem::take(&mut self.files));
    }
}

impl NodeSnapshot {
    pub fn new(shared: Arc<Shared>, work: Arc<Work>, layout: Layout) -> NodeSnapshot {
        let findings = Arc::new(Mutex::new(Findings::new(&layout.listing)));
        let segments = shared.layout_cache.get_segment_uses(&layout.files);
        NodeSnapshot {
            reservation: Arc::new(reserve_file_state(size_of_val(&*layout.files))),
            shared,
            work,
            time: layout.time,
            listing_end: Instant::now(),
            read_error_count: layout.read_error_count,
            listing: layout.listing,
            files: layout.files,
            segments,
            deletions: Arc::new(layout.deletions),
            fields: OnceLock::new(),
            may_assume: Arc::default(),
            unjoined_files: Vec::new(),
            shared_identities: HashMap::default(),
            findings,
            scanned_ranges: Mutex::default(),
            rest_rows: Mutex::default(),
            last_search: Mutex::default(),
            last_count: Mutex::default(),
        }
    }

    pub fn get_fields(&self) -> &QueryFields {
        self.fields.get_or_init(Arc::default)
    }

    /// Counts one unit of progress, and breaks if the query is cancelled.
    pub fn report_progress(&self) -> ControlFlow<()> {
        self.work.report_progress();
        if self.work.is_cancelled.load(Ordering::Relaxed) {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    }
}
