//! The logs that one listing had and a later one lacks. Their times are `deleted` gaps, and no absence in them is certain.

mod records;
mod state_files;
pub mod view;

use crate::cache::scans::ScanCache;
use crate::config::SourceConfig;
use crate::snapshot::log_file::{LogFile, hash_path};
use crate::snapshot::stream::tail::Tail;
use foldhash::{HashMap, HashSet};
use insitu_logfiles::{Listing, SourcePaths};
use insitu_model::store::Work;
use insitu_query::Micros;
use insitu_query::time::{DAY, Window, get_current_time};
use parking_lot::Mutex;
use records::{DeletedLog, DeletionDetails, ListedLog, describe_files};
use state_files::{SavedListing, load_deleted_logs, load_listing, save_deleted_logs, save_listing};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

/// Past this, the oldest entries become one that spans their times.
const MAX_DELETED_COUNT: usize = 1024;
/// A log that was idle for longer is assumed not to be written between its last listing and its deletion.
const MAX_WRITER_IDLE_TIME: Micros = DAY;

pub struct DeletedLogs {
    state: Mutex<State>,
    /// Locked during a write.
    state_directory: Option<Mutex<PathBuf>>,
    /// By source index.
    source_patterns: Vec<BTreeSet<String>>,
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
}

/// A file that no earlier listing had.
struct NewFile {
    /// `u64::MAX` if it is unknown.
    length: u64,
    /// It is read only if the file is shorter than a log with the same stream and first time.
    last_time: Option<Micros>,
}

/// A stream's hash and the time of a file's first event.
type StartKey = (u64, Micros);

impl DeletedLogs {
    pub fn open(state_directory: Option<&Path>, sources: &[SourceConfig]) -> DeletedLogs {
        let source_patterns = Vec::from_iter(sources.iter().map(list_patterns));
        let all_patterns = BTreeSet::from_iter(source_patterns.iter().flatten().cloned());
        let saved = state_directory.and_then(load_listing);
        let is_new = state_directory.is_some() && saved.is_none();
        let mut saved = saved.unwrap_or_default();
        let deleted = state_directory.map(load_deleted_logs).unwrap_or_default();
        // After a crash between the two writes, the listing still has the logs whose deletion is stored.
        let deleted_ids = HashSet::from_iter(deleted.iter().map(|log| log.generation_id));
        saved.logs.retain(|(id, _)| !deleted_ids.contains(id));
        for (_, log) in &mut saved.logs {
            log.saved_time.get_or_insert(saved.time);
            log.is_source_changed = (saved.source_patterns.get(log.source_index))
                .is_none_or(|patterns| !patterns.is_subset(&all_patterns));
        }
        DeletedLogs {
            state: Mutex::new(State {
                listed: HashMap::from_iter(saved.logs),
                deleted: Arc::new(deleted),
                is_listing_dirty: saved.source_patterns != source_patterns,
                record_start: saved.record_start.or(is_new.then(get_current_time)),
                is_new,
                recorded_files: None,
                is_dirty: false,
            }),
            state_directory: state_directory.map(|directory| Mutex::new(directory.into())),
            source_patterns,
        }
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
        let ids = HashSet::from_iter(generations.map(|generation| generation.id));
        let state = self.state.lock();
        ids.len() != state.listed.len() || state.listed.keys().any(|id| !ids.contains(id))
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
        if self.record_growth(files, listing, scan_cache) {
            return;
        }
        let mut listed = describe_files(files, |_| true, scan_cache);
        let new_files = self.describe_new_files(files, &listed, work);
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
            !listed.contains_key(id)
                && log.first_listed_at <= started
                && !unlisted_streams.contains(&log.stream_hash)
                && !is_in_unlisted_directory(log)
        };
        let missing_logs = Vec::from_iter(state.listed.extract_if(is_deleted));
        let mut has_changed = !missing_logs.is_empty();
        let listed_count = listed.len();
        has_changed |= state.add_logs(listed);
        state.recorded_files = (listed_count == files.len() && state.listed.len() == files.len())
            .then(|| (listing.file_set_id, list_summary_ids(files).collect()));
        if !has_changed {
            return;
        }
        state.is_listing_dirty = true;
        let mut deleted = Vec::clone(&state.deleted);
        let mut is_dirty = !missing_logs.is_empty();
        for (generation_id, log) in missing_logs {
            deleted.extend(state.describe_deletion(generation_id, log, started));
        }
        let deleted_count = deleted.len();
        deleted.retain(|log| !state.listed.contains_key(&log.generation_id));
        is_dirty |= subtract_new_files(&mut deleted, &new_files) || deleted.len() != deleted_count;
        enforce_count_limit(&mut deleted);
        state.deleted = Arc::new(deleted);
        state.is_dirty |= is_dirty;
    }

    /// Updates only the files whose layouts have changed. Returns false if `listing` may have other generations than the last.
    fn record_growth(&self, files: &[LogFile], listing: &Listing, scan_cache: &ScanCache) -> bool {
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
        let listed = describe_files(files, is_needed, scan_cache);
        let mut state = self.state.lock();
        let Some(recorded) = state.recorded_files.as_mut().filter(|it| is_current(it)) else {
            return false;
        };
        recorded.1 = ids;
        state.add_logs(listed);
        true
    }

    /// The longest of those with the same key. It holds no lock while it reads a file.
    fn describe_new_files(
        &self,
        files: &[LogFile],
        listed: &HashMap<u64, ListedLog>,
        work: &Arc<Work>,
    ) -> HashMap<StartKey, NewFile> {
        let state = self.state.lock();
        let is_new = |file: &&LogFile| !state.listed.contains_key(&file.content.generation.id);
        let mut files = Vec::from_iter(files.iter().filter(is_new));
        if files.is_empty() {
            return HashMap::default();
        }
        let deleted_logs = state.deleted.iter().filter_map(|log| log.listed.as_deref());
        let missing_logs = (state.listed.iter()).filter(|(id, _)| !listed.contains_key(id));
        let old_logs = deleted_logs.chain(missing_logs.map(|(_, log)| log));
        let old_lengths = HashMap::from_iter(old_logs.map(|log| (get_start_key(log), log.length)));
        drop(state);
        files.sort_by_key(|file| file.content.generation.length.unwrap_or(u64::MAX));
        let describe_file = |file: &LogFile| {
            let log = &listed[&file.content.generation.id];
            let (key, length) = (get_start_key(log), log.length.unwrap_or(u64::MAX));
            let is_shorter = old_lengths.get(&key).is_some_and(|&old| Some(length) < old);
            let tail = is_shorter.then(|| Tail::read(&file.content, log.length, work));
            let last_time = tail.and_then(|tail| tail.ok()?.max_time);
            (key, NewFile { length, last_time })
        };
        HashMap::from_iter(files.into_iter().map(describe_file))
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
        });
        drop(state);
        // In this order, a crash between the two writes loses no deletion.
        let write_files = || {
            (deleted.iter()).try_for_each(|logs| save_deleted_logs(&directory, logs))?;
            (listing.iter()).try_for_each(|listing| save_listing(&directory, listing))
        };
        if let Err(error) = write_files() {
            tracing::debug!(%error, "cannot store the times of deleted logs");
            let mut state = self.state.lock();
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
    /// Returns whether any of `logs` is new.
    fn add_logs(&mut self, logs: HashMap<u64, ListedLog>) -> bool {
        let mut has_new_log = false;
        for (id, mut log) in logs {
            match self.listed.get(&id) {
                Some(known) => {
                    log.keep_known_times(known);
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
        // Past its known events, the log cannot have reached further than the start of its stream's next file.
        let known_until = log.window.until.min(window.until);
        let next_starts = (self.listed.values())
            .filter(|other| {
                other.stream_hash == log.stream_hash && other.window.since >= known_until
            })
            .map(|other| other.window.since);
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
            listed: Some(Box::new(log)),
            details: DeletionDetails {
                fields,
                ..DeletionDetails::default()
            },
        };
        let unlisted = may_have_writer.then(|| DeletedLog {
            window: Window::at(now).widen(unlisted_duration, 0),
            ..deleted.clone()
        });
        deleted.details.lost_window = Some(lost_window);
        Vec::from_iter([deleted].into_iter().chain(unlisted))
    }
}

fn get_start_key(log: &ListedLog) -> StartKey {
    (log.stream_hash, log.window.since)
}

/// A rewrite gives the same events a new generation. One that starts at another time, or is shorter, may lack any of
/// them. Returns whether any entry has changed.
fn subtract_new_files(
    deleted: &mut Vec<DeletedLog>,
    new_files: &HashMap<StartKey, NewFile>,
) -> bool {
    let mut has_changed = false;
    deleted.retain_mut(|log| {
        let key =
            (log.listed.as_deref()).map_or((log.stream_hash, log.window.since), get_start_key);
        let Some(file) = new_files.get(&key) else {
            return true;
        };
        has_changed = true;
        let Some(listed) =
            (log.listed.as_deref()).filter(|listed| Some(file.length) < listed.length)
        else {
            return false;
        };
        log.details.is_start_kept = true;
        log.details.lost_window = log
            .details
            .lost_window
            .and_then(|window| match file.last_time {
                Some(time) if time + 1 < listed.window.until.min(window.until) => Some(Window {
                    since: time + 1,
                    ..window
                }),
                // The unindexed events may have any time up to the last write, also that of the last remaining one.
                Some(time) if time < listed.content_until && listed.has_unknown_end() => {
                    Some(Window {
                        since: time.min(window.until - 1),
                        ..window
                    })
                }
                // An edit has kept the last known event.
                Some(time) if time <= listed.content_until => None,
                // The file has grown again, which hides where it was cut.
                _ => Some(window),
            });
        true
    });
    has_changed
}

fn enforce_count_limit(deleted: &mut Vec<DeletedLog>) {
    if deleted.len() <= MAX_DELETED_COUNT {
        return;
    }
    deleted.sort_by_key(|log| log.window.until);
    let mut merged = DeletedLog::from_window(deleted[0].window);
    for log in deleted.drain(..=deleted.len() - MAX_DELETED_COUNT) {
        merged.window = merged.window.unite(log.window);
        let lost_windows = [merged.details.lost_window, log.details.lost_window];
        merged.details.lost_window = lost_windows.into_iter().flatten().reduce(Window::unite);
    }
    deleted.push(merged);
}

fn list_patterns(source: &SourceConfig) -> BTreeSet<String> {
    match &source.paths {
        SourcePaths::Globs(globs) => globs.iter().cloned().collect(),
        SourcePaths::Directory(path) => [path.to_string_lossy().into_owned()].into(),
    }
}
