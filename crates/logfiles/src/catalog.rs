//! Keeps the state between listings, and lets one thread list at a time.

use crate::access::{Access, GroupBackup, GroupConfig, GroupSet};
use crate::baseline::{Baseline, Counts, Watches};
use crate::binary::Loss;
use crate::cache::Cache;
use crate::comparison::Comparer;
use crate::config::{CatalogConfig, CatalogSource};
use crate::discovery::report_closed_olddirs;
use crate::error::{CatalogError, Problem, ReadError, SkippedFile};
use crate::file::report_unchecked_holes;
use crate::generation::Generation;
use crate::identity::{Repetition, SourceRules};
use crate::mounts::{MountGuard, Mounts};
use crate::observe::{CONSISTENCY_TIMEOUT, FileObserver};
use crate::pattern::{Pattern, SourcePaths};
use crate::reconcile::{CatalogState, ReaderContext, list_identities, reconcile_observation};
use crate::sharing::AppearanceTimes;
use crate::stamp::Stamp;
use crate::stored_state::StoredState;
use crate::stream::Stream;
use insitu_scheduler::{ThreadWatch, get_current_work, pin_thread, start_wait};
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// How often a thread that waits for another's listing checks whether that advances.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(15);

/// A listing examines all files if none has done so for this long. The first is for [`Catalog::list`], so that a periodic
/// caller spares queries that work.
const MAX_BASELINE_AGE: Duration = Duration::from_secs(15);
const MAX_QUERY_BASELINE_AGE: Duration = Duration::from_secs(60);

/// Long-lived: caches what it has learned about unchanged files, so that a listing costs only system calls.
pub struct Catalog(Arc<SharedCatalog>);

#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Ordered by source, then by path. A stream without content is left out, and one whose files differ in their
    /// access groups is split.
    pub streams: Vec<Stream>,
    /// Files and directories that could not be listed or identified.
    pub problems: Vec<Problem>,
    pub skipped: Vec<SkippedFile>,
    /// The events that listed binary logs are known to lack.
    pub losses: Vec<Loss>,
    /// The content that counts although it may be a copy.
    pub repetitions: Vec<Repetition>,
    pub empty_files: Vec<EmptyFile>,
    /// Equal for the listings of one process in which only the growth of some generations differs.
    pub file_set_id: u64,
    pub(crate) appearance_times: Arc<AppearanceTimes>,
}

#[derive(Clone, Debug)]
pub struct EmptyFile {
    pub path: PathBuf,
    pub stamp: Stamp,
    pub access: Access,
}

impl Listing {
    /// One sentence for each cause in `skipped`, which names the first file.
    pub fn describe_skipped_files(&self) -> Vec<String> {
        let mut paths_by_cause: BTreeMap<&str, BTreeSet<&Path>> = BTreeMap::new();
        for file in &self.skipped {
            paths_by_cause
                .entry(file.cause)
                .or_default()
                .insert(&file.path);
        }
        let describe = |(cause, paths): (&str, BTreeSet<&Path>)| {
            let others = match paths.len() - 1 {
                0 => String::new(),
                count => format!(" (and {count} more)"),
            };
            let path = paths.first()?.display();
            Some(format!("{path}{others} is not read, because {cause}"))
        };
        paths_by_cause.into_iter().filter_map(describe).collect()
    }
}

pub(crate) struct SharedCatalog {
    config: CatalogConfig,
    patterns: Vec<Pattern>,
    sources: Vec<SourceRules>,
    cache: Arc<Cache>,
    mounts: Arc<Mounts>,
    watches: Watches,
    /// Never held during a system call on a log or its directory.
    latest: Mutex<Latest>,
    listing_ended: Condvar,
    /// Another catalog writes the state file now. The lock orders the writes.
    is_superseded: Mutex<bool>,
    /// The `access_version` of the last state that was written, or whose write has failed.
    saved_access_version: AtomicU64,
    /// It only grows. A successor shares it, since one may arrive during a reload.
    group_backups: Arc<Mutex<Vec<Arc<GroupBackup>>>>,
    has_empty_initial_state: bool,
}

#[derive(Default)]
struct Latest {
    /// Of the last full listing. See [`Latest::get_state`].
    state: Arc<CatalogState>,
    baseline: Option<Arc<Baseline>>,
    listing: Arc<Listing>,
    listing_start: Option<Instant>,
    /// The last listing has tried to enter no remote mount.
    is_local: bool,
    /// The listing that may replace `state`.
    running: Option<RunningListing>,
    /// How many of [`SharedCatalog::group_backups`] `state` includes.
    applied_backup_count: usize,
}

#[derive(Clone)]
struct RunningListing {
    guard: Arc<MountGuard>,
    /// `None` until its thread has started.
    thread: Option<ThreadWatch>,
}

/// Ends a listing's turn, also if it panics.
struct Turn {
    catalog: Arc<SharedCatalog>,
    guard: Arc<MountGuard>,
    max_baseline_age: Duration,
}

/// `state`, with the growth that `baseline` has seen since.
fn apply_baseline(state: Arc<CatalogState>, baseline: Option<&Baseline>) -> Arc<CatalogState> {
    match baseline {
        Some(baseline) => Arc::new(baseline.apply_growth(&state)),
        None => state,
    }
}

impl Latest {
    /// Releases the lock before it copies anything.
    fn get_state(latest: MutexGuard<'_, Latest>) -> Arc<CatalogState> {
        let (state, baseline) = (latest.state.clone(), latest.baseline.clone());
        drop(latest);
        apply_baseline(state, baseline.as_deref())
    }

    fn is_running(&self, guard: &Arc<MountGuard>) -> bool {
        let running = self.running.as_ref();
        running.is_some_and(|running| Arc::ptr_eq(&running.guard, guard))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut latest = self.catalog.latest.lock();
        if latest.is_running(&self.guard) {
            latest.running = None;
        }
        // Otherwise the lock would pass to a waiter, which may have the low priority.
        drop(latest);
        self.catalog.listing_ended.notify_all();
    }
}

impl Catalog {
    /// A catalog without access groups.
    pub fn new(
        sources: Vec<SourcePaths>,
        cache_directory: Option<PathBuf>,
    ) -> Result<Catalog, CatalogError> {
        Catalog::open(CatalogConfig {
            sources: sources
                .into_iter()
                .map(|paths| CatalogSource::new(paths, None))
                .collect(),
            cache_directory,
            ..CatalogConfig::default()
        })
    }

    pub fn open(config: CatalogConfig) -> Result<Catalog, CatalogError> {
        Catalog::create(config, None)
    }

    /// A catalog of `config` that knows all that this one has learned. This one stays usable.
    pub fn reopen(&self, config: CatalogConfig) -> Result<Catalog, CatalogError> {
        match config == self.0.config {
            true => Ok(Catalog(self.0.clone())),
            false => Catalog::create(config, Some(&self.0)),
        }
    }

    fn create(
        config: CatalogConfig,
        predecessor: Option<&SharedCatalog>,
    ) -> Result<Catalog, CatalogError> {
        let patterns = Pattern::parse_sources(&config)?;
        let sources = config
            .sources
            .iter()
            .map(SourceRules::new)
            .collect::<Result<_, _>>()?;
        let cache = Arc::new(Cache::open(
            config.cache_directory.clone(),
            config.state_directory.clone(),
        ));
        // The sources may have changed, or a copy of the state may be missing.
        cache.mark_dirty();
        let mut applied_backup_count = 0;
        let stored_state = match predecessor {
            Some(predecessor) => {
                *predecessor.is_superseded.lock() = true;
                let latest = predecessor.latest.lock();
                applied_backup_count = latest.applied_backup_count;
                StoredState::copy_from(&Latest::get_state(latest))
            }
            None => StoredState::load(&cache)?,
        };
        let state = Arc::new(stored_state.restore(&config, &patterns));
        Ok(Catalog(Arc::new(SharedCatalog {
            has_empty_initial_state: state.streams.is_empty(),
            latest: Mutex::new(Latest {
                state,
                applied_backup_count,
                ..Latest::default()
            }),
            config,
            patterns,
            sources,
            cache,
            mounts: predecessor.map_or_else(|| Arc::new(Mounts::open()), |it| it.mounts.clone()),
            watches: Watches::default(),
            listing_ended: Condvar::new(),
            is_superseded: Mutex::new(false),
            saved_access_version: AtomicU64::new(0),
            group_backups: predecessor.map_or_else(Arc::default, |it| it.group_backups.clone()),
        })))
    }

    /// A consistent view of all streams, with each piece of content once and each length fixed.
    /// The access groups that it shows are stored before it is returned.
    pub fn list(&self) -> Listing {
        Listing::clone(&self.list_shared(false))
    }

    /// Like [`Catalog::list`], without a copy. With `is_urgent`, it postpones the periodic examination of idle files.
    pub fn list_shared(&self, is_urgent: bool) -> Arc<Listing> {
        let max_baseline_age = match is_urgent {
            true => MAX_QUERY_BASELINE_AGE,
            false => MAX_BASELINE_AGE,
        };
        let listing = self.0.list_after(Instant::now(), max_baseline_age);
        self.0.save_new_groups();
        listing
    }

    pub fn get_group_config(&self) -> GroupConfig {
        let latest = self.0.latest.lock();
        GroupConfig(latest.state.group_history.get_group_paths().clone())
    }

    /// What [`Catalog::restore_groups`] needs to give the files of the last listing their groups without the state. It is
    /// empty if none needs a named group.
    ///
    /// It syncs the state first, so that no power loss leaves one that is older than a stored backup.
    pub fn encode_group_backup(&self) -> Vec<u8> {
        if !self.0.latest.lock().state.group_history.has_named_group() {
            return Vec::new();
        }
        let state = Latest::get_state(self.0.latest.lock());
        self.0.save_new_groups();
        self.0.cache.sync_state();
        let backup = GroupBackup::new(&state.group_history, list_identities(&state.streams));
        (backup.and_then(|it| postcard::to_vec(&it).ok())).unwrap_or_default()
    }

    /// It rises with each change of the access groups that [`Catalog::list`] has stored. It does not block.
    pub fn get_access_version(&self) -> u64 {
        self.0.saved_access_version.load(SeqCst)
    }

    /// Whether the catalog was opened without a record of any file, as after damage to its state file.
    pub fn needs_group_backup(&self) -> bool {
        self.0.has_empty_initial_state
    }

    /// Every listing that starts after this call applies `backup`, which can only add groups. It does not block.
    pub fn restore_groups(&self, backup: &[u8]) {
        let backup = postcard::from_bytes(backup).ok().map(Arc::new);
        self.0.group_backups.lock().extend(backup);
    }

    /// Gives a deleted file, which had `access` under the `earlier` config, the groups of its `paths` in the present one.
    /// Unless it `is_selected` or a source matches one of `paths`, it keeps its groups: `retained_groups` has those that it would lose.
    pub fn update_access(
        &self,
        (access, retained_groups): (&mut Access, &mut Vec<Arc<str>>),
        paths: &[&Path],
        is_selected: bool,
        earlier: Option<&GroupConfig>,
    ) {
        let mut matched = is_selected.then(GroupSet::default);
        for pattern in &self.0.patterns {
            if paths.iter().any(|path| pattern.matches_path(path)) {
                matched.get_or_insert_default().insert_all(&pattern.groups);
            }
        }
        let configs = (earlier, &self.get_group_config());
        access.apply_config(configs, matched.as_ref(), retained_groups);
    }

    /// Lets the cache directory grow by at most `bytes` from now on. A gzip file whose checkpoints do not fit
    /// stays without them. There is no limit before the first call.
    pub fn set_cache_quota(&self, bytes: u64) {
        self.0.cache.quota.set(bytes);
    }

    /// Deletes all gzip checkpoints. A later pass over a file stores them again, if the quota allows it.
    pub fn delete_checkpoints(&self) {
        self.0
            .cache
            .retain_checkpoints(&foldhash::HashSet::default());
    }

    /// Stores what was learned since the last call, which dropping the catalog does too.
    pub fn save_state(&self) {
        self.0.save_state();
    }

    /// Also stores the latest write times, which [`Catalog::save_state`] does only once a minute.
    pub fn save_final_state(&self) {
        self.0.cache.mark_dirty();
        self.0.save_state();
    }

    /// Like [`Catalog::save_state`]. Also deletes cache files
    /// of generations that neither `listing` nor the latest listing has, and returns the size of the others.
    pub fn prune_cache(&self, listing: &Listing) -> u64 {
        self.0.save_state();
        let state = self.0.latest.lock().state.clone();
        let listed = listing
            .streams
            .iter()
            .flat_map(|stream| &stream.generations)
            .map(|file| &*file.fingerprint);
        let fingerprints = state
            .streams
            .values()
            .flat_map(|stream| stream.fingerprints.values().map(Arc::as_ref))
            .chain(listed);
        let kept_paths = fingerprints
            .filter_map(|file| match &file.binary_log {
                Some(log) => log.save_table(&self.0.cache),
                None => Some(self.0.cache.get_checkpoint_file(file)?.path),
            })
            .collect();
        self.0.cache.retain_checkpoints(&kept_paths)
    }
}

impl Drop for Catalog {
    fn drop(&mut self) {
        self.save_final_state();
    }
}

impl SharedCatalog {
    /// Where the content of `lost` is, now that it is no longer where `tried` has it.
    pub fn relocate(
        self: &Arc<Self>,
        lost: &Generation,
        tried: &Arc<Generation>,
    ) -> Option<Arc<Generation>> {
        let call_start = Instant::now();
        let listing = self.latest.lock().listing.clone();
        // Another reader has usually listed since the rotation.
        find_successor(&listing, lost)
            .filter(|found| !Arc::ptr_eq(found, tried))
            .or_else(|| find_successor(&self.list_after(call_start, Duration::ZERO), lost))
    }

    /// Why [`Self::relocate`] has not found `lost`. The state keeps the identity of a file that is only unreadable.
    pub fn explain_loss(&self, lost: &Generation) -> ReadError {
        let latest = self.latest.lock();
        let (state, listing) = (latest.state.clone(), latest.listing.clone());
        drop(latest);
        let mut identities = state.streams.values().flat_map(|it| it.identities.values());
        let mut files = listing.streams.iter().flat_map(|it| &it.generations);
        let is_unreadable = !listing.problems.is_empty()
            && files.all(|it| it.id != lost.id)
            && (identities.any(|it| it.id == lost.id)
                || state.absent_identities.is_unreadable(lost.id));
        match is_unreadable {
            true => ReadError::Unreadable(
                "it has moved during the query, and cannot be opened".to_owned(),
            ),
            false => ReadError::Gone,
        }
    }

    fn save_new_groups(&self) {
        let version = self.latest.lock().state.access_version;
        if self.saved_access_version.load(SeqCst) < version {
            self.cache.mark_dirty();
            self.save_state();
            self.saved_access_version.fetch_max(version, SeqCst);
        }
    }

    fn save_state(&self) {
        let is_superseded = self.is_superseded.lock();
        if *is_superseded {
            return;
        }
        let get_state = || {
            let latest = self.latest.lock();
            // A running listing may have marked the cache dirty for a state that it has not published yet.
            if latest.running.is_some() {
                self.cache.mark_dirty();
            }
            StoredState::new(&Latest::get_state(latest))
        };
        let body = self.cache.encode_dirty_state(get_state);
        body.inspect(|body| self.cache.write_state(body));
    }

    /// A listing that has started after `call_start`, on this thread or on another.
    fn list_after(
        self: &Arc<Self>,
        call_start: Instant,
        max_baseline_age: Duration,
    ) -> Arc<Listing> {
        let is_outdated =
            |latest: &Latest| latest.listing_start.is_none_or(|start| start <= call_start);
        let mut latest = self.latest.lock();
        let mut own_thread: Option<JoinHandle<()>> = None;
        while is_outdated(&latest) {
            if let Some(Err(panic)) = own_thread
                .take_if(|thread| thread.is_finished())
                .map(JoinHandle::join)
            {
                std::panic::resume_unwind(panic);
            }
            let Some(running) = latest.running.clone() else {
                let guard = Arc::new(MountGuard::new(&self.mounts, latest.is_local));
                latest.running = Some(RunningListing {
                    guard: guard.clone(),
                    thread: None,
                });
                let catalog = self.clone();
                own_thread = MutexGuard::unlocked(&mut latest, || {
                    Turn {
                        catalog,
                        guard,
                        max_baseline_age,
                    }
                    .start_listing()
                });
                continue;
            };
            let guard = running.guard.clone();
            // A thread that loses its turn keeps only a copy of the state, and discards its listing.
            if !MutexGuard::unlocked(&mut latest, || self.wait_for_listing(&guard))
                && latest.is_running(&guard)
            {
                latest.running = None;
            }
        }
        latest.listing.clone()
    }

    /// Waits for the listing of `guard` to end. Returns false if the caller should rather list itself: a hung mount
    /// blocks that listing, or it has a lower priority, at which it may wait long for a core.
    fn wait_for_listing(&self, guard: &Arc<MountGuard>) -> bool {
        let _wait = start_wait();
        let work = get_current_work().unwrap_or_default();
        let mut watch: Option<ThreadWatch> = None;
        loop {
            if watch.as_ref().is_some_and(ThreadWatch::has_lower_priority) {
                return false;
            }
            let mut latest = self.latest.lock();
            if !latest.is_running(guard) {
                return true;
            }
            if watch.is_none() {
                watch = (latest.running.as_ref()).and_then(|running| running.thread.clone());
                if watch.is_some() {
                    continue;
                }
            }
            let wait = self.listing_ended.wait_for(&mut latest, PROGRESS_INTERVAL);
            drop(latest);
            if !wait.timed_out() || watch.as_mut().is_none_or(ThreadWatch::check_progress) {
                work.report_progress();
            } else if guard.is_blocked() {
                work.report_progress();
                return false;
            }
        }
    }
}

impl Turn {
    /// Lists on a thread of its own if a remote mount may hang meanwhile, and otherwise on this one.
    fn start_listing(self) -> Option<JoinHandle<()>> {
        let is_local = !self.guard.table.has_remote_mount || self.guard.is_local;
        #[cfg(test)]
        let is_local = is_local || crate::histories::clock::get_time().is_some();
        if is_local {
            let _pin = pin_thread();
            self.run_listing();
            return None;
        }
        let builder = std::thread::Builder::new().name("listing".to_owned());
        let thread = builder.spawn(move || self.run_listing());
        Some(thread.expect("cannot start a thread to list the log files"))
    }

    /// Updates the catalog, unless another thread takes over meanwhile.
    fn run_listing(self) {
        let catalog = &self.catalog;
        let mut latest = catalog.latest.lock();
        let is_running = latest.is_running(&self.guard);
        let Some(running) = latest.running.as_mut().filter(|_| is_running) else {
            return;
        };
        running.thread = Some(ThreadWatch::for_current_thread());
        let (previous, baseline) = (latest.state.clone(), latest.baseline.clone());
        let (previous_listing, previous_start) = (latest.listing.clone(), latest.listing_start);
        let applied_backup_count = latest.applied_backup_count;
        drop(latest);
        let start = Instant::now();
        let group_backups = catalog.group_backups.lock()[applied_backup_count..].to_vec();
        let context = ReaderContext {
            cache: catalog.cache.clone(),
            catalog: Arc::downgrade(catalog),
            guard: self.guard.clone(),
        };
        let (sources, watches) = (&catalog.sources, &catalog.watches);
        if let Some((baseline, listing)) = (baseline.as_ref())
            .filter(|it| start - it.start < self.max_baseline_age && group_backups.is_empty())
            .and_then(|it| {
                it.list_growth((&previous, &previous_listing), sources, watches, &context)
            })
        {
            return self.publish_listing(previous, Some(baseline), listing, start, 0);
        }
        let previous = apply_baseline(previous, baseline.as_deref());
        let counts = Counts {
            event_count: watches.count_events(),
            change_count: catalog.cache.get_change_count(),
        };
        let mut result = self.list_files(&previous, &context);
        if let Some((mut state, _)) = result.take_if(|_| !group_backups.is_empty()) {
            for backup in &group_backups {
                let history = Arc::make_mut(&mut state.group_history);
                backup.restore_groups(history, list_identities(&state.streams));
            }
            state.access_version += 1;
            result = self.list_files(&state, &context);
        }
        let Some((mut state, mut listing)) = result else {
            // The caller lists again, on a thread that it can leave behind.
            catalog.latest.lock().is_local = false;
            return;
        };
        let earlier = (
            &*previous_listing,
            previous_start.unwrap_or(start).elapsed(),
        );
        if report_closed_olddirs(&mut state.discovery, earlier, &mut listing) {
            catalog.cache.mark_dirty();
        }
        report_unchecked_holes(&mut listing);
        listing.update_losses();
        static NEXT_FILE_SET_ID: AtomicU64 = AtomicU64::new(1);
        listing.file_set_id = NEXT_FILE_SET_ID.fetch_add(1, SeqCst);
        let baseline = (state.is_settled && listing.problems.is_empty())
            .then(|| Baseline::new((&state, &listing), (start, counts), watches))
            .flatten();
        let (state, listing) = (Arc::new(state), Arc::new(listing));
        self.publish_listing(state, baseline, listing, start, group_backups.len());
    }

    fn publish_listing(
        &self,
        state: Arc<CatalogState>,
        baseline: Option<Baseline>,
        listing: Arc<Listing>,
        start: Instant,
        new_backup_count: usize,
    ) {
        let mut latest = self.catalog.latest.lock();
        if latest.is_running(&self.guard) {
            latest.applied_backup_count += new_backup_count;
            (latest.state, latest.listing) = (state, listing);
            latest.baseline = baseline.map(Arc::new);
            latest.listing_start = Some(start);
            latest.is_local = self.guard.list_mount_points().is_empty();
        }
    }

    /// The next state and the listing. It observes again if files move while their contents are compared. `None` if a listing that was to stay local has met a remote mount.
    fn list_files(
        &self,
        previous: &CatalogState,
        context: &ReaderContext,
    ) -> Option<(CatalogState, Listing)> {
        let SharedCatalog {
            patterns,
            sources,
            cache,
            mounts,
            ..
        } = &*self.catalog;
        let mut observer = FileObserver::new(patterns, sources, previous, &self.guard, cache);
        let mut deadline = None;
        loop {
            let observation = observer.observe_sources(mounts);
            if self.guard.is_local && !self.guard.list_mount_points().is_empty() {
                return None;
            }
            let comparer = Comparer::new(cache);
            let result = reconcile_observation(previous, observation, &comparer, sources, context);
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + CONSISTENCY_TIMEOUT);
            if !comparer.is_outdated() || Instant::now() > deadline {
                return Some(result);
            }
        }
    }
}

/// The generation with the ID of `lost`. Another one that starts alike may only have the same banner.
fn find_successor(listing: &Listing, lost: &Generation) -> Option<Arc<Generation>> {
    let mut generations = listing
        .streams
        .iter()
        .flat_map(|stream| &stream.generations);
    generations
        .find(|found| found.id == lost.id && found.fingerprint.starts_like(&lost.fingerprint))
        .filter(|found| {
            let required = found.access.get_required_groups();
            (lost.reader_groups.as_ref()).is_none_or(|groups| groups.grants(required))
        })
        .cloned()
}
