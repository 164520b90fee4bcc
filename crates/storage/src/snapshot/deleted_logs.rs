//! The logs that one listing had and a later one lacks. Their times are `deleted` gaps, and no absence in them is certain.

mod count_limit;
mod records;
mod remainders;
mod state_files;
pub mod view;

use crate::cache::scans::ScanCache;
use crate::config::SourceConfig;
use crate::snapshot::log_file::{LogFile, hash_path};
use crate::snapshot::stream::tail::Tail;
use count_limit::enforce_count_limit;
use foldhash::{HashMap, HashSet};
use insitu_logfiles::{Catalog, ContentMark, GroupConfig, Listing, SourcePaths};
use insitu_model::store::Work;
use insitu_query::Micros;
use insitu_query::time::{DAY, MINUTE, Window, get_current_time};
use parking_lot::Mutex;
use records::{
    DeletedLog, DeletionDetails, Evidence, Extent, ListedLog, LogFields, describe_files,
};
use remainders::{Remainder, find_remainder};
use state_files::{SavedListing, load_deleted_logs, load_listing, save_deleted_logs, save_listing};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Growth alone rewrites the stored listing at most once in this time, which rises with the number of files.
const MIN_GROWTH_SAVE_INTERVAL: Duration = Duration::from_secs(5);
const MAX_GROWTH_SAVE_INTERVAL: Duration = Duration::from_secs(60);
const GROWTH_SAVE_INTERVAL_PER_FILE: Duration = Duration::from_millis(50);
/// A log that was idle for longer is assumed not to be written between its last listing and its deletion.
const MAX_WRITER_IDLE_TIME: Micros = DAY;
/// A rotation that is written again later than this has got the content of another run.
const MAX_COPY_DURATION: Micros = 10 * MINUTE;

pub struct DeletedLogs {
    state: Mutex<State>,
    /// Locked during a write.
    state_directory: Option<Mutex<PathBuf>>,
    /// By source index.
    source_patterns: Vec<BTreeSet<String>>,
    group_config: GroupConfig,
    /// The number of listings that had a new, deleted or cut log.
    change_count: AtomicU64,
}

struct State {
    /// By generation ID.
    listed: HashMap<u64, ListedLog>,
    deleted: Arc<Vec<DeletedLog>>,
    /// The [`Listing::file_set_id`] whose generations `listed` has, and [`list_summary_ids`] of its last layout.
    recorded_files: Option<(u64, Vec<u64>)>,
    record_start: Option<Micros>,
    /// The state directory had no listing, and none has been recorded since.
    is_new: bool,
    is_dirty: bool,
    is_listing_dirty: bool,
    /// A log has grown since the listing was stored, at `listing_saved_at`.
    has_grown: bool,
    listing_saved_at: Option<Instant>,
    /// The last write has failed.
    has_failed: bool,
}

impl DeletedLogs {
    pub fn open(
        state_directory: Option<&Path>,
        sources: &[SourceConfig],
        catalog: &Catalog,
    ) -> DeletedLogs {
        let source_patterns = Vec::from_iter(sources.iter().map(list_patterns));
        let all_patterns = BTreeSet::from_iter(source_patterns.iter().flatten().cloned());
        let saved = state_directory.and_then(load_listing);
        let is_new = state_directory.is_some() && saved.is_none();
        let mut saved = saved.unwrap_or_default();
        let (mut deleted, deleted_config) =
            state_directory.map(load_deleted_logs).unwrap_or_default();
        let group_config = catalog.get_group_config();
        let keeps_patterns = (saved.source_patterns.iter()).all(|it| it.is_subset(&all_patterns));
        // Returns whether `evidence` needs to be stored again.
        let update_access =
            |evidence: &mut Evidence, fields: &Option<LogFields>, earlier: &Option<GroupConfig>| {
                let was_selected = evidence.retained_groups.is_empty();
                let is_current = was_selected && earlier.as_ref() == Some(&group_config);
                let Some(access) = evidence.access.as_mut().filter(|_| !is_current) else {
                    return false;
                };
                let paths = (fields.iter())
                    .flat_map(|it| it.path.as_deref().into_iter().chain([&*it.stream_path]));
                // The stored patterns are those of `earlier` only if the listing has that config too.
                let is_selection_kept =
                    keeps_patterns && earlier.is_some() && *earlier == saved.group_config;
                catalog.update_access(
                    (access, &mut evidence.retained_groups),
                    &Vec::from_iter(paths.map(Path::new)),
                    fields.is_none() || was_selected && is_selection_kept,
                    earlier.as_ref(),
                );
                earlier.is_some()
            };
        let mut is_dirty = false;
        for log in &mut deleted {
            is_dirty |= update_access(&mut log.evidence, &log.details.fields, &deleted_config);
        }
        let mut is_listing_dirty = is_dirty || saved.source_patterns != source_patterns;
        // After a crash between the two writes, the listing still has the logs whose deletion is stored.
        let deleted_ids = HashSet::from_iter(deleted.iter().map(|log| log.generation_id));
        saved.logs.retain(|(id, _)| !deleted_ids.contains(id));
        for (_, log) in &mut saved.logs {
            log.saved_time.get_or_insert(saved.time);
            is_listing_dirty |= update_access(&mut log.evidence, &log.fields, &saved.group_config);
            log.is_source_changed = (saved.source_patterns.get(log.source_index))
                .is_none_or(|patterns| !patterns.is_subset(&all_patterns));
        }
        DeletedLogs {
            state: Mutex::new(State {
                listed: HashMap::from_iter(saved.logs),
                deleted: Arc::new(deleted),
                is_listing_dirty,
                record_start: saved.record_start.or(is_new.then(get_current_time)),
                is_new,
                recorded_files: None,
                is_dirty,
                has_grown: false,
                listing_saved_at: None,
                has_failed: false,
            }),
            state_directory: state_directory.map(|directory| Mutex::new(directory.into())),
            source_patterns,
            group_config,
            change_count: AtomicU64::new(0),
        }
    }

    pub fn get_change_count(&self) -> u64 {
        self.change_count.load(Relaxed)
    }

    /// See [`GroupConfig::hides_files_from`].
    pub fn hides_files_from(&self, user_groups: &[String]) -> bool {
        self.group_config.hides_files_from(user_groups)
    }

    pub fn get_logs(&self) -> Arc<Vec<DeletedLog>> {
        self.state.lock().deleted.clone()
    }

    /// Before this time, logs may have been lost together with an earlier state directory: the creation of this one, or
    /// the latest start of a stream then. `None` if 0.3.0 has created it.
    pub fn get_record_start(&self) -> Option<Micros> {
        self.state.lock().record_start
    }

    /// Whether [`Self::record_listing`] may change the deleted logs for `listing`, which is of all access groups.
    pub fn has_unrecorded_change(&self, listing: &Listing) -> bool {
        let generations = (listing.streams.iter()).flat_map(|stream| &stream.generations);
        let lengths = HashMap::from_iter(generations.map(|it| (it.id, it.length)));
        let state = self.state.lock();
        let has_changed = |(id, log): (&u64, &ListedLog)| {
            (lengths.get(id)).is_none_or(|&length| log.is_cut_to(length, listing.file_set_id))
        };
        lengths.len() != state.listed.len() || state.listed.iter().any(has_changed)
    }

    /// `files` are all those of `listing`, which began after `started`. It shows no deletion in a stream or directory among its problems.
    pub fn record_listing(
        &self,
        files: &[LogFile],
        listing: &Listing,
        started: Instant,
        scan_cache: &ScanCache,
        work: &Arc<Work>,
    ) {
        if self.record_growth(files, listing, scan_cache, work) {
            return;
        }
        let mut listed = describe_files(files, |_| true, scan_cache);
        self.add_dated_durations(files, &mut listed, work);
        let remainders = self.find_remainders(files, &listed, started, work);
        let deselected_ids = self.list_deselected_ids(files, &listed);
        let state = &mut *self.state.lock();
        if std::mem::take(&mut state.is_new) {
            let streams = files.chunk_by(|left, right| left.stream_index == right.stream_index);
            let starts = streams.map(|files| listed[&files[0].content.generation.id].window.since);
            let latest_start = starts.max().unwrap_or(Micros::MAX);
            state.record_start = state.record_start.map(|time| time.min(latest_start));
        }
        // A listing that began before a deletion was recorded does not show that the file has returned.
        for log in (state.deleted.iter()).filter(|log| log.recorded_at >= Some(started)) {
            listed.remove(&log.generation_id);
        }
        for id in deselected_ids {
            state.listed.remove(&id);
        }
        let problems = listing.problems.iter();
        let unlisted_streams = HashSet::from_iter(problems.map(|problem| hash_path(&problem.path)));
        let is_in_unlisted_directory = |log: &ListedLog| {
            let path = (log.fields.as_ref()).map(|fields| Path::new(&*fields.stream_path));
            let mut ancestors = path.into_iter().flat_map(Path::ancestors);
            ancestors.any(|directory| unlisted_streams.contains(&hash_path(directory)))
        };
        // A concurrent listing may have added a file that is newer than `files`.
        let is_deleted = |id: &u64, log: &mut ListedLog| {
            if let Some(current) = listed.get(id) {
                return remainders.contains_key(id)
                    && log.is_cut_to(current.length, current.file_set_id);
            }
            log.first_listed_at <= started
                && !unlisted_streams.contains(&log.stream_hash)
                && !is_in_unlisted_directory(log)
        };
        let missing_logs = Vec::from_iter(state.listed.extract_if(is_deleted));
        let mut has_changed = !missing_logs.is_empty() || !remainders.is_empty();
        let listed_count = listed.len();
        has_changed |= state.add_logs(listed);
        state.recorded_files = (listed_count == files.len() && state.listed.len() == files.len())
            .then(|| (listing.file_set_id, list_summary_ids(files).collect()));
        if !has_changed {
            return;
        }
        self.change_count.fetch_add(1, Relaxed);
        state.is_listing_dirty = true;
        let mut deleted = Vec::clone(&state.deleted);
        let mut is_dirty = !missing_logs.is_empty();
        for (generation_id, log) in missing_logs {
            deleted.extend(state.describe_deletion(generation_id, log, started));
        }
        deleted.retain_mut(|log| {
            let is_listed = state.listed.contains_key(&log.generation_id);
            let remainder = remainders.get(&log.generation_id);
            is_dirty |= is_listed || remainder.is_some();
            let is_lost = remainder.map_or(!is_listed, |&it| log.subtract_remainder(it));
            // The lost end of a listed generation needs an ID of its own.
            if is_listed && let Some(extent) = &log.evidence.extent {
                let length = extent.length.unwrap_or_default().to_le_bytes();
                log.generation_id = xxh3_64_with_seed(&length, log.generation_id);
            }
            is_lost
        });
        enforce_count_limit(&mut deleted, &state.listed);
        state.deleted = Arc::new(deleted);
        state.is_dirty |= is_dirty;
    }

    /// Updates only the files whose layouts have changed. Returns false if `listing` may have other generations than the last.
    fn record_growth(
        &self,
        files: &[LogFile],
        listing: &Listing,
        scan_cache: &ScanCache,
        work: &Arc<Work>,
    ) -> bool {
        let is_current = |recorded: &(u64, Vec<u64>)| recorded.0 == listing.file_set_id;
        let state = self.state.lock();
        let Some((_, recorded_ids)) = state.recorded_files.as_ref().filter(|it| is_current(it))
        else {
            return false;
        };
        let ids = Vec::from_iter(list_summary_ids(files));
        let is_changed =
            Vec::from_iter((ids.iter().zip(recorded_ids)).map(|(&id, &old)| id == 0 || id != old));
        drop(state);
        // The newest file of a stream gets the time of each listing, and any other depends on its successor.
        let is_needed = |index: usize| {
            let next = files.get(index + 1);
            is_changed[index]
                || next.is_none_or(|next| next.stream_index != files[index].stream_index)
                || is_changed[index + 1]
        };
        let mut listed = describe_files(files, is_needed, scan_cache);
        self.add_dated_durations(files, &mut listed, work);
        let mut state = self.state.lock();
        if state.list_resized_extents(&listed).next().is_some() {
            return false;
        }
        let Some(recorded) = state.recorded_files.as_mut().filter(|it| is_current(it)) else {
            return false;
        };
        recorded.1 = ids;
        state.add_logs(listed);
        true
    }

    /// Reads the last timestamp of a live log once, when undated events start to follow it. It holds no lock meanwhile.
    fn add_dated_durations(
        &self,
        files: &[LogFile],
        listed: &mut HashMap<u64, ListedLog>,
        work: &Arc<Work>,
    ) {
        let mut unread_ids = HashSet::default();
        let state = self.state.lock();
        for (id, log) in listed.iter_mut().filter(|it| it.1.has_undated_end) {
            match state.listed.get(id).filter(|known| known.has_undated_end) {
                Some(known) => {
                    (log.dated_duration, log.undated_end) =
                        (known.dated_duration, known.undated_end);
                }
                None => unread_ids.extend(log.is_live.then_some(*id)),
            }
        }
        drop(state);
        for file in files.iter().take_while(|_| !unread_ids.is_empty()) {
            let generation = &file.content.generation;
            if unread_ids.contains(&generation.id)
                && !generation.is_compressed
                && let Some(log) = listed.get_mut(&generation.id)
                && let Ok(tail) = Tail::read(&file.content, generation.length, work)
            {
                log.undated_end = generation.length.zip(tail.undated_end_hash);
                if let Some(time) = tail.max_time.filter(|time| log.window.contains(*time)) {
                    log.dated_duration = (time + 1).saturating_sub(log.window.since);
                }
            }
        }
    }

    /// By the ID of a deleted log, or of a listed one that `files` lack or have shorter, how much of it one of `files` has.
    /// It holds no lock while it reads a file.
    fn find_remainders(
        &self,
        files: &[LogFile],
        listed: &HashMap<u64, ListedLog>,
        started: Instant,
        work: &Arc<Work>,
    ) -> HashMap<u64, Remainder> {
        let get_id = |file: &LogFile| file.content.generation.id;
        let state = self.state.lock();
        // A listing that began before a deletion was recorded does not show that the file has returned.
        let (deleted_logs, later_logs): (Vec<_>, Vec<_>) =
            (state.deleted.iter()).partition(|log| log.recorded_at < Some(started));
        let later_ids = HashSet::from_iter(later_logs.iter().map(|log| log.generation_id));
        let is_new = |id: &u64| !state.listed.contains_key(id) && !later_ids.contains(id);
        let mut new_files = Vec::from_iter(files.iter().filter(|file| is_new(&get_id(file))));
        new_files.sort_by_key(|file| file.content.generation.length.unwrap_or(u64::MAX));
        // A rewrite gives the same events a new generation. One that starts at another time may lack any of them.
        let new_ids_by_start = HashMap::from_iter(new_files.iter().map(|file| {
            let log = &listed[&get_id(file)];
            ((log.stream_hash, log.window.since), get_id(file))
        }));
        let deleted_extents = (deleted_logs.iter()).filter_map(|log| {
            Some((
                log.generation_id,
                log.stream_hash,
                log.evidence.extent.clone()?,
            ))
        });
        let missing_extents = (state.listed.iter())
            .filter(|(id, _)| !listed.contains_key(id))
            .map(|(&id, log)| (id, log.stream_hash, log.get_extent(id)));
        // By the ID of the entry, the ID of the file and the extent.
        let mut comparisons = HashMap::default();
        for (id, stream_hash, extent) in deleted_extents.chain(missing_extents) {
            let file_id = Some(&extent.generation_id)
                .filter(|id| listed.contains_key(id) && is_new(id))
                .or(new_ids_by_start.get(&(stream_hash, extent.first_time)));
            comparisons.extend(file_id.copied().map(|file_id| (id, (file_id, extent))));
        }
        let finished_copies = state.list_finished_copies(listed);
        let resized_extents = state.list_resized_extents(listed);
        let resized_extents = resized_extents.filter(|(id, _)| !later_ids.contains(id));
        let mut regrown_ids = HashSet::default();
        for (id, extent) in resized_extents {
            regrown_ids.extend((id != extent.generation_id).then_some(id));
            comparisons.insert(id, (extent.generation_id, extent));
        }
        drop(state);
        let files = files
            .iter()
            .filter(|_| !comparisons.is_empty() || !finished_copies.is_empty());
        let files_by_id = HashMap::from_iter(files.map(|file| (get_id(file), file)));
        let compare_file = |(&id, (file_id, extent)): (&u64, &(u64, Extent))| {
            (
                id,
                find_remainder(
                    extent,
                    files_by_id[file_id],
                    regrown_ids.contains(&id),
                    work,
                ),
            )
        };
        let mut remainders = HashMap::from_iter(comparisons.iter().map(compare_file));
        for (id, file_id, mark) in finished_copies {
            let generation = &files_by_id[&file_id].content.generation;
            if generation.has_end_mark(&mark, &|| work.report_progress()) {
                remainders.insert(id, Remainder::All);
            }
        }
        remainders
    }

    /// The stored logs that `files` lack only because the config no longer selects them.
    fn list_deselected_ids(&self, files: &[LogFile], listed: &HashMap<u64, ListedLog>) -> Vec<u64> {
        let state = self.state.lock();
        let candidates = (state.listed.iter())
            .filter(|(id, log)| log.is_source_changed && !listed.contains_key(id));
        let candidates = Vec::from_iter(candidates.map(|(id, log)| (*id, log.clone())));
        drop(state);
        let is_deselected =
            |log: &ListedLog| match log.fields.as_ref().and_then(|it| it.path.as_ref()) {
                Some(path) => {
                    std::fs::metadata(path).is_ok_and(|metadata| metadata.len() > 0)
                        && files.iter().all(|file| file.get_path() != *path)
                }
                None => (listed.values()).all(|other| other.stream_hash != log.stream_hash),
            };
        let candidates = candidates.into_iter().filter(|(_, log)| is_deselected(log));
        Vec::from_iter(candidates.map(|(id, _)| id))
    }

    /// Also stores an unchanged listing, since its time bounds what a file may get before the next start.
    pub fn save_final_state(&self) {
        self.state.lock().is_listing_dirty = true;
        self.save_state();
    }

    /// Like [`Self::save_state`], and at intervals also stores the growth of logs, which a crash may then cut. No query waits for it.
    pub fn save_growth(&self) {
        let mut state = self.state.lock();
        let interval = (GROWTH_SAVE_INTERVAL_PER_FILE * state.listed.len() as u32)
            .clamp(MIN_GROWTH_SAVE_INTERVAL, MAX_GROWTH_SAVE_INTERVAL);
        state.is_listing_dirty |=
            state.has_grown && (state.listing_saved_at).is_none_or(|it| it.elapsed() >= interval);
        drop(state);
        self.save_state();
    }

    /// Does nothing unless the entries have changed. The next call repeats a write that fails.
    pub fn save_state(&self) {
        let Some(directory) = self.state_directory.as_ref().map(Mutex::lock) else {
            return;
        };
        let mut state = self.state.lock();
        let deleted = std::mem::take(&mut state.is_dirty).then(|| state.deleted.clone());
        let listing = std::mem::take(&mut state.is_listing_dirty).then(|| SavedListing {
            time: get_current_time(),
            source_patterns: self.source_patterns.clone(),
            logs: Vec::from_iter(state.listed.clone()),
            record_start: state.record_start,
            group_config: Some(self.group_config.clone()),
        });
        if listing.is_some() {
            (state.has_grown, state.listing_saved_at) = (false, Some(Instant::now()));
        } else if deleted.is_none() {
            return;
        }
        drop(state);
        // In this order, a crash between the two writes loses no deletion.
        let write_files = || {
            (deleted.iter())
                .try_for_each(|logs| save_deleted_logs(&directory, logs, &self.group_config))?;
            (listing.iter()).try_for_each(|listing| save_listing(&directory, listing))
        };
        let result = write_files();
        let mut state = self.state.lock();
        let had_failed = std::mem::replace(&mut state.has_failed, result.is_err());
        if let Err(error) = result {
            if !had_failed {
                tracing::warn!(%error, "cannot store the times of deleted logs; a restart would lose the latest");
            }
            state.is_dirty |= deleted.is_some();
            state.is_listing_dirty |= listing.is_some();
        }
    }
}

/// 0 for a file without a summary.
fn list_summary_ids(files: &[LogFile]) -> impl Iterator<Item = u64> {
    (files.iter()).map(|file| file.get_outline().map_or(0, |outline| outline.id))
}

impl State {
    /// The known generations that `listed` has cut short, and the lost ends that it has reached again. Each has its entry's ID.
    fn list_resized_extents<'a>(
        &'a self,
        listed: &'a HashMap<u64, ListedLog>,
    ) -> impl Iterator<Item = (u64, Extent)> {
        let cut_extents = listed.iter().filter_map(|(&id, log)| {
            let known = self.listed.get(&id)?;
            (known.is_cut_to(log.length, log.file_set_id)).then(|| (id, known.get_extent(id)))
        });
        let reached_extents = self.deleted.iter().filter_map(|log| {
            let extent = log.evidence.extent.as_ref()?;
            let is_reached = log.generation_id != extent.generation_id
                && !extent.is_overwritten
                && listed.get(&extent.generation_id)?.length >= extent.length;
            is_reached.then(|| (log.generation_id, extent.clone()))
        });
        cut_extents.chain(reached_extents)
    }

    /// The known generations that `listed` lacks, and whose file has since grown into another one, as the copy of
    /// `copytruncate` does. Each has its ID, that of the other one, and its last end.
    fn list_finished_copies(
        &self,
        listed: &HashMap<u64, ListedLog>,
    ) -> Vec<(u64, u64, ContentMark)> {
        let missing_logs =
            (self.listed.iter()).filter(|(id, log)| !log.is_live && !listed.contains_key(id));
        let by_file = HashMap::from_iter(missing_logs.map(|(id, log)| (log.file_key, (*id, log))));
        let find_copy = |(&file_id, log): (&u64, &ListedLog)| {
            let &(id, copy) = by_file.get(&log.file_key)?;
            let is_continued = log.length > copy.length
                && (0..MAX_COPY_DURATION).contains(&log.modified.saturating_sub(copy.modified));
            Some((id, file_id, copy.end_mark.filter(|_| is_continued)?))
        };
        Vec::from_iter(listed.iter().filter_map(find_copy))
    }

    /// Returns whether any of `logs` is new.
    fn add_logs(&mut self, logs: HashMap<u64, ListedLog>) -> bool {
        let mut has_new_log = false;
        for (id, mut log) in logs {
            match self.listed.get(&id) {
                Some(known) => {
                    log.keep_known_times(known);
                    self.has_grown |= (log.length, log.window) != (known.length, known.window);
                    self.is_listing_dirty |=
                        !known.is_live && (log.is_live || log.content_until > known.content_until);
                }
                None => has_new_log = true,
            }
            self.listed.insert(id, log);
        }
        has_new_log
    }

    /// One entry for the times of `log`, and one for the time since its last listing if it may have been written then.
    /// `started` is the start of the listing that lacks it.
    fn describe_deletion(
        &self,
        generation_id: u64,
        mut log: ListedLog,
        started: Instant,
    ) -> Vec<DeletedLog> {
        let now = get_current_time();
        let unlisted_duration = match log.saved_time {
            _ if !log.is_live => 0,
            Some(saved_time) => now.saturating_sub(saved_time).max(0),
            None => started.saturating_duration_since(log.listed_at).as_micros() as Micros,
        };
        let window = Window {
            until: log.content_until.saturating_add(unlisted_duration),
            ..log.window
        };
        if window.since >= window.until {
            return Vec::new();
        }
        // Past its known events, a live log cannot have reached further than the first timestamp of its stream's next file.
        let known_until = log.window.until.min(window.until);
        let next_starts = (self.listed.values())
            .filter(|other| {
                log.is_live
                    && other.stream_hash == log.stream_hash
                    && other.window.since >= known_until
            })
            .map(|other| other.window.since.saturating_add(1));
        let lost_window = Window {
            until: next_starts.fold(window.until, Micros::min),
            ..window
        };
        let mut fields = log.fields.take();
        if let Some(fields) = fields.as_mut().filter(|_| log.saved_time.is_some()) {
            fields.path = None;
        }
        let may_have_writer = log.is_live
            && (log.saved_time.is_some()
                || now.saturating_sub(log.modified) < MAX_WRITER_IDLE_TIME);
        let mut deleted = DeletedLog {
            generation_id,
            stream_hash: log.stream_hash,
            window,
            recorded_at: Some(Instant::now()),
            evidence: Evidence {
                extent: Some(log.get_extent(generation_id)),
                ..log.evidence
            },
            details: DeletionDetails {
                fields,
                ..DeletionDetails::default()
            },
        };
        let unlisted = may_have_writer.then(|| DeletedLog {
            window: Window::at(now).widen(unlisted_duration, 0),
            evidence: Evidence {
                oldest_time: None,
                ..deleted.evidence.clone()
            },
            ..deleted.clone()
        });
        deleted.details.lost_window = Some(lost_window);
        Vec::from_iter([deleted].into_iter().chain(unlisted))
    }
}

fn list_patterns(source: &SourceConfig) -> BTreeSet<String> {
    match &source.paths {
        SourcePaths::Globs(globs) => globs.iter().cloned().collect(),
        SourcePaths::Directory(path) => [path.to_string_lossy().into_owned()].into(),
    }
}
