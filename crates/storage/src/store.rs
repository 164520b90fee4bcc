//! The long-lived state of one node.

mod identities;

use crate::cache::create_result_cache;
use crate::cache::id_rows::IdRowCache;
use crate::cache::scans::ScanCache;
use crate::cache::tails::TailCache;
use crate::cache::tuples::TUPLE_CACHE_BYTES;
use crate::config::{AgentDirectories, OpenError, StoreConfig};
use crate::content::EventStream;
use crate::indexer::IndexerHandle;
use crate::indexer::control::Control;
use crate::indexer::recheck::CheckedFiles;
use crate::pool::Pool;
use crate::query::node_snapshot::NodeSnapshot;
use crate::shared::Shared;
use crate::snapshot::deleted_logs::DeletedLogs;
use crate::snapshot::layout::Layout;
use crate::snapshot::listing_history::ListingHistory;
use crate::snapshot::log_file::{LogFile, Part};
use crate::snapshot::stream::continuation::{has_unread_end, join_continuations};
use crate::source::Source;
use insitu_index::Index;
use insitu_index::events::{EventSource, FrameCursor, LocatedEvent, Stage, TimeRange};
use insitu_logfiles::{Catalog, CatalogConfig};
use insitu_model::store::{DeferredCheck, LogStore, Snapshot, SnapshotBounds, StoreStatus, Work};
use insitu_query::Micros;
use insitu_query::time::Window;
use std::collections::BTreeSet;
use std::sync::Arc;

/// A query that finds more unindexed bytes wakes the indexer early.
const WAKEUP_LAG_BYTES: u64 = 4 << 20;

/// How much of an unindexed file's end the status reads for its newest time.
const TAIL_BYTES: u64 = 16 << 10;

/// What the opening of a snapshot may leave for later.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Deferral {
    Nothing,
    Joins,
    JoinsAndCheck,
}

pub struct Store {
    shared: Arc<Shared>,
    indexer: Option<IndexerHandle>,
    /// The access groups that this view of the store is limited to.
    groups: Option<Vec<String>>,
}

/// Validates `config` and starts the background indexer, which stops when the store is dropped.
pub fn open_store(config: StoreConfig) -> Result<Arc<dyn LogStore>, OpenError> {
    Ok(Arc::new(Store::open(config, AgentDirectories::default())?))
}

impl Store {
    /// Stores what is known about the files, which otherwise happens in the indexer's next pass.
    pub fn save_state(&self) {
        self.shared.catalog.save_final_state();
        self.shared.deleted_logs.save_final_state();
    }

    /// Like [`open_store`], for an agent.
    pub fn open(config: StoreConfig, directories: AgentDirectories) -> Result<Store, OpenError> {
        Store::create(config, directories, None)
    }

    /// A store of `config` that knows all that this one has learned about the files. Unless `config` is invalid, this
    /// one stops indexing, since they may share a directory. It still answers queries.
    pub fn reopen(
        &self,
        config: StoreConfig,
        directories: AgentDirectories,
    ) -> Result<Store, OpenError> {
        Store::create(config, directories, Some(self))
    }

    fn create(
        config: StoreConfig,
        directories: AgentDirectories,
        predecessor: Option<&Store>,
    ) -> Result<Store, OpenError> {
        let create_source = |source| {
            let mut source = Source::new(&config, source)?;
            source.pod_labels.clone_from(&directories.pod_labels);
            Ok(Arc::new(source))
        };
        let sources = config
            .sources
            .iter()
            .map(create_source)
            .collect::<Result<_, _>>()?;
        let catalog_config = CatalogConfig {
            sources: Vec::from_iter(
                config
                    .sources
                    .iter()
                    .map(|source| source.to_catalog_source()),
            ),
            cache_directory: (config.index.as_ref()).map(|index| index.directory.join("files")),
            state_directory: directories.file_state.clone(),
            private_directory: directories.private,
        };
        let catalog = match predecessor {
            Some(store) => store.shared.catalog.reopen(catalog_config),
            None => Catalog::open(catalog_config),
        };
        let catalog = catalog.map_err(|error| OpenError(error.to_string()))?;
        if let Some(indexer) = predecessor.and_then(|store| store.indexer.as_ref()) {
            indexer.stop_indexer();
        }
        if let Some(store) = predecessor {
            store.shared.deleted_logs.save_final_state();
        }
        let state_directory = directories.file_state.as_deref();
        let deleted_logs = DeletedLogs::open(state_directory, &config.sources, &catalog);
        let shared = Arc::new(Shared {
            node: config.node.clone(),
            fingerprint_seed: config.fingerprint_seed,
            sources,
            pod_labels: directories.pod_labels,
            catalog,
            scan_cache: ScanCache::open(config.index.as_ref().map(|index| &*index.directory)),
            tail_cache: TailCache::default(),
            tuple_cache: create_result_cache(TUPLE_CACHE_BYTES),
            id_row_cache: IdRowCache::default(),
            index: Index::default(),
            layout_cache: Default::default(),
            file_set_id: Default::default(),
            listed_lengths: Default::default(),
            file_memory: Default::default(),
            checked_files: CheckedFiles::default(),
            deleted_logs,
            indexer: config.index.as_ref().map(|_| Arc::new(Control::new())),
            listing_history: ListingHistory::default(),
            pool: Pool {
                scheduler: config.scheduler,
            },
        });
        // The indexer grants a quota once it has measured the directory.
        shared.catalog.set_cache_quota(0);
        let indexer = config
            .index
            .zip(shared.indexer.clone())
            .map(|(index, control)| IndexerHandle::start(shared.clone(), control, index));
        Ok(Store {
            shared,
            indexer: indexer.transpose()?,
            groups: None,
        })
    }

    fn create_snapshot(
        &self,
        work: Arc<Work>,
        bounds: Option<&SnapshotBounds>,
        deferral: Deferral,
    ) -> (Arc<dyn Snapshot>, Option<DeferredCheck>) {
        let create_layout =
            || Layout::create_within(&self.shared, self.groups.as_deref(), bounds, true, &work);
        let mut layout = create_layout();
        let (is_valid, check) = (self.shared.checked_files).recheck_files(
            &layout.files,
            (&self.shared.index, &self.shared.pool),
            &work,
            deferral == Deferral::JoinsAndCheck,
        );
        if !is_valid {
            layout = create_layout();
        }
        let check = check.map(|check| -> DeferredCheck {
            let (shared, work) = (self.shared.clone(), work.clone());
            Arc::new(move || {
                (shared.checked_files).run_check(&check, (&shared.index, &shared.pool), &work)
            })
        });
        let may_defer_joins = deferral != Deferral::Nothing;
        if let Some(indexer) = &self.shared.indexer
            && layout
                .files
                .iter()
                .map(LogFile::get_unindexed_length)
                .sum::<u64>()
                > WAKEUP_LAG_BYTES
        {
            indexer.wake_indexer();
        }
        let scan_cache = &self.shared.scan_cache;
        let should_defer = |_, file: &LogFile| may_defer_joins && has_unread_end(file, scan_cache);
        let unjoined_files = join_continuations(
            &mut layout.files,
            &layout.deletions,
            should_defer,
            scan_cache,
            &work,
        );
        let mut snapshot = NodeSnapshot::new(self.shared.clone(), work, layout);
        snapshot.unjoined_files = unjoined_files;
        (Arc::new(snapshot), check)
    }
}

impl LogStore for Store {
    fn open_snapshot(&self, work: Arc<Work>) -> Arc<dyn Snapshot> {
        self.create_snapshot(work, None, Deferral::Nothing).0
    }

    fn open_early_snapshot(&self, work: Arc<Work>) -> Arc<dyn Snapshot> {
        self.create_snapshot(work, None, Deferral::Joins).0
    }

    fn open_unchecked_snapshot(
        &self,
        work: Arc<Work>,
    ) -> (Arc<dyn Snapshot>, Option<DeferredCheck>) {
        self.create_snapshot(work, None, Deferral::JoinsAndCheck)
    }

    fn reopen_snapshot(&self, work: Arc<Work>, bounds: &SnapshotBounds) -> Arc<dyn Snapshot> {
        self.create_snapshot(work, Some(bounds), Deferral::Nothing)
            .0
    }

    fn limit_to_groups(&self, groups: &[String]) -> Arc<dyn LogStore> {
        Arc::new(Store {
            shared: self.shared.clone(),
            indexer: None,
            groups: Some(groups.to_vec()),
        })
    }

    fn encode_group_backup(&self) -> Vec<u8> {
        self.shared.catalog.encode_group_backup()
    }

    fn count_file_changes(&self) -> u64 {
        self.shared.deleted_logs.get_change_count() + self.shared.catalog.get_access_version()
    }

    fn needs_group_backup(&self) -> bool {
        self.shared.catalog.needs_group_backup()
    }

    fn restore_groups(&self, backup: &[u8]) {
        self.shared.catalog.restore_groups(backup);
    }

    fn list_services(&self) -> BTreeSet<String> {
        // Without an indexer, only this periodic call records the files between queries, for `deleted_logs`.
        if self.shared.indexer.is_none() && self.groups.is_none() {
            Layout::create(&self.shared, None, &Arc::default());
            self.shared.deleted_logs.save_growth();
        }
        let listing = self.shared.list_files(self.groups.as_deref());
        let mut services = BTreeSet::new();
        for stream in &listing.streams {
            for files in stream
                .generations
                .chunk_by(|a, b| a.source_index == b.source_index)
            {
                let source = &self.shared.sources[files[0].source_index];
                services.insert(source.create_fields(stream, &stream.path).service);
            }
        }
        services
    }

    fn list_stream_identities(&self) -> Vec<(u64, String)> {
        identities::list_stream_identities(&self.shared.list_files(self.groups.as_deref()))
    }

    fn get_status(&self) -> StoreStatus {
        let layout = Layout::create(&self.shared, self.groups.as_deref(), &Arc::default());
        let windows: Vec<Window> = layout
            .files
            .iter()
            .map(|file| file.get_known_window(&self.shared.scan_cache))
            .collect();
        let mut services = BTreeSet::new();
        services.extend(layout.files.iter().map(|file| &file.get_fields().service));
        let problems = layout.listing.problems.iter();
        let mut status = StoreStatus {
            file_count: layout.files.len() as u64,
            has_no_sources: self.shared.sources.is_empty(),
            services: services.into_iter().cloned().collect(),
            log_bytes: layout
                .files
                .iter()
                .map(|file| file.content.generation.file_size)
                .sum(),
            oldest_time: windows.iter().map(|window| window.since).min(),
            newest_time: windows
                .iter()
                .map(|window| window.until - 1)
                .chain(layout.files.iter().filter_map(read_last_time))
                .max(),
            notices: problems
                .map(|problem| match problem.get_visible_path() {
                    Some(path) => format!("{path}: {}", problem.error),
                    None => problem.error.to_string(),
                })
                .chain(layout.listing.describe_skipped_files())
                .collect(),
            ..StoreStatus::default()
        };
        if let Some(indexer) = &self.indexer {
            indexer.add_status(&layout, &mut status);
            status.index_bytes += self.shared.index.get_segments().get_size();
        } else if let Some(control) = &self.shared.indexer {
            // The indexer's other figures and its notices are of all groups.
            status.index_lag_bytes = control.count_lag_bytes(&layout.files);
            if status.index_lag_bytes > 0 {
                control.wake_indexer();
            }
        }
        status
    }
}

/// The newest timestamp near the end of a plain file that the index does not cover up to its end.
pub fn read_last_time(file: &LogFile) -> Option<Micros> {
    let generation = &file.content.generation;
    let Some(Part::Unindexed { start, end: None }) =
        file.parts.last().filter(|_| !generation.is_compressed)
    else {
        return None;
    };
    let offset = generation.length?.saturating_sub(TAIL_BYTES);
    let (is_boundary, cursor) = (
        offset <= start.offset,
        FrameCursor {
            offset,
            ..FrameCursor::default()
        },
    );
    let mut stream = EventStream::new(
        &file.content,
        &Arc::default(),
        if is_boundary { start.clone() } else { cursor },
        None,
    );
    let mut times = TimeRange::default();
    // The first frame after an arbitrary offset is a fragment.
    let mut add_event = |located: LocatedEvent<'_, '_>| {
        if is_boundary || located.locator.offset > offset {
            times.add_event(located.event);
        }
    };
    while stream.advance(&mut add_event).ok()? != Stage::Finished {}
    (times.min <= times.max).then_some(times.max)
}
