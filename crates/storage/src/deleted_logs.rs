//! The times of the logs that one listing had and a later one lacks. No absence in those times is certain.

use crate::layout::{LogFile, hash_path};
use crate::scan_cache::ScanCache;
use foldhash::{HashMap, HashSet};
use insitu_logfiles::Problem;
use insitu_query::Micros;
use insitu_query::time::{HOUR, Window};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, io};

const STATE_FILE_NAME: &str = "deleted-logs-v1";
/// Past this, the oldest entries become one that spans their times.
const MAX_DELETED_COUNT: usize = 1024;
/// An event that is dated this much after its file's last write is misdated, whatever its zone.
const MAX_TIMESTAMP_LEAD: Micros = 14 * HOUR;

pub struct DeletedLogs {
    state: Mutex<State>,
    /// Locked during a write.
    state_directory: Option<Mutex<PathBuf>>,
}

#[derive(Default)]
struct State {
    /// By generation ID.
    listed: HashMap<u64, ListedLog>,
    deleted: Vec<DeletedLog>,
    is_dirty: bool,
}

struct ListedLog {
    stream_hash: u64,
    /// From the first event to the latest one that is known.
    window: Window,
    /// The end of `window`. Unindexed content may reach the modification time, or the start of the stream's next file.
    content_until: Micros,
    /// It is the newest of its stream, so it may have grown since `listed_at`.
    is_live: bool,
    listed_at: Instant,
    first_listed_at: Instant,
}

#[derive(Clone, Serialize, Deserialize)]
struct DeletedLog {
    generation_id: u64,
    stream_hash: u64,
    window: Window,
    /// `None` if that was before the agent's start.
    #[serde(skip)]
    recorded_at: Option<Instant>,
}

impl DeletedLogs {
    pub fn open(state_directory: Option<&Path>) -> DeletedLogs {
        let bytes =
            state_directory.and_then(|directory| fs::read(directory.join(STATE_FILE_NAME)).ok());
        let deleted = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok());
        DeletedLogs {
            state: Mutex::new(State {
                deleted: deleted.unwrap_or_default(),
                ..State::default()
            }),
            state_directory: state_directory.map(|directory| Mutex::new(directory.into())),
        }
    }

    /// `files` are all those of a listing that began after `started`. It shows no deletion in a stream among its `problems`.
    pub fn record_listing(
        &self,
        files: &[LogFile],
        problems: &[Problem],
        started: Instant,
        scan_cache: &ScanCache,
    ) {
        let unlisted_streams =
            HashSet::from_iter(problems.iter().map(|problem| hash_path(&problem.path)));
        let mut listed = describe_files(files, scan_cache);
        let state = &mut *self.state.lock();
        // A listing that began before a deletion was recorded does not show that the file has returned.
        for log in state
            .deleted
            .iter()
            .filter(|log| log.recorded_at >= Some(started))
        {
            listed.remove(&log.generation_id);
        }
        let mut has_changed = false;
        // A concurrent listing may have added a file that is newer than `files`.
        let is_deleted = |id: &u64, log: &mut ListedLog| {
            !listed.contains_key(id)
                && log.first_listed_at <= started
                && !unlisted_streams.contains(&log.stream_hash)
        };
        for (generation_id, log) in state.listed.extract_if(is_deleted) {
            let unobserved = started.saturating_duration_since(log.listed_at).as_micros() as Micros;
            let until =
                (log.content_until).saturating_add(if log.is_live { unobserved } else { 0 });
            state.deleted.push(DeletedLog {
                generation_id,
                stream_hash: log.stream_hash,
                recorded_at: Some(Instant::now()),
                window: Window {
                    until,
                    ..log.window
                },
            });
            has_changed = true;
        }
        let mut new_windows: HashMap<u64, Vec<Window>> = HashMap::default();
        for (id, mut log) in listed {
            match state.listed.get(&id) {
                Some(known) => log.first_listed_at = known.first_listed_at,
                None => new_windows
                    .entry(log.stream_hash)
                    .or_default()
                    .push(log.window),
            }
            state.listed.insert(id, log);
        }
        if (has_changed || !new_windows.is_empty()) && !state.deleted.is_empty() {
            state.subtract_new_files(&new_windows);
            state.enforce_count_limit();
            state.is_dirty = true;
        }
    }

    pub fn list_windows(&self) -> Vec<Window> {
        Vec::from_iter(self.state.lock().deleted.iter().map(|log| log.window))
    }

    /// Does nothing unless the entries have changed. The next call repeats a write that fails.
    pub fn save_state(&self) {
        let Some(directory) = self.state_directory.as_ref().map(Mutex::lock) else {
            return;
        };
        let mut state = self.state.lock();
        if !std::mem::take(&mut state.is_dirty) {
            return;
        }
        let deleted = state.deleted.clone();
        drop(state);
        if let Err(error) = write_state(&directory, &deleted) {
            tracing::debug!(%error, "cannot store the times of deleted logs");
            self.state.lock().is_dirty = true;
        }
    }
}

impl State {
    /// A file can return, and a rewrite gives the same events a new generation. `new_windows` is by stream hash.
    fn subtract_new_files(&mut self, new_windows: &HashMap<u64, Vec<Window>>) {
        self.deleted.retain_mut(|log| {
            let first_time = log.window.since;
            for listed in new_windows.get(&log.stream_hash).into_iter().flatten() {
                if listed.since >= first_time {
                    log.window.until = log.window.until.min(listed.since);
                }
            }
            first_time < log.window.until && !self.listed.contains_key(&log.generation_id)
        });
    }

    fn enforce_count_limit(&mut self) {
        let excess_count = self.deleted.len().saturating_sub(MAX_DELETED_COUNT);
        self.deleted.sort_by_key(|log| log.window.until);
        let excess = self.deleted.drain(..excess_count).map(|log| log.window);
        if let Some(window) = excess.reduce(Window::unite) {
            self.deleted[0] = DeletedLog {
                generation_id: 0,
                stream_hash: 0,
                recorded_at: None,
                window: window.unite(self.deleted[0].window),
            };
        }
    }
}

fn describe_files(files: &[LogFile], scan_cache: &ScanCache) -> HashMap<u64, ListedLog> {
    let now = Instant::now();
    let mut listed = HashMap::default();
    for files in files.chunk_by(|left, right| left.stream_index == right.stream_index) {
        let stream_hash = hash_path(&files[0].get_stream().path);
        for (index, file) in files.iter().enumerate() {
            let generation = &file.content.generation;
            let known = file.get_known_window(scan_cache);
            let next_time = files.get(index + 1).and_then(|next| next.head.first_time);
            let log = ListedLog {
                stream_hash,
                window: Window {
                    since: file.head.first_time.unwrap_or(known.since),
                    ..known
                },
                content_until: match file.get_unindexed_length() {
                    0 => known.until,
                    _ => known
                        .until
                        .max(generation.modified.min(next_time.unwrap_or(Micros::MAX))),
                }
                .min(generation.modified.saturating_add(MAX_TIMESTAMP_LEAD)),
                is_live: index + 1 == files.len(),
                listed_at: now,
                first_listed_at: now,
            };
            listed.insert(generation.id, log);
        }
    }
    listed
}

fn write_state(directory: &Path, deleted: &[DeletedLog]) -> io::Result<()> {
    let path = directory.join(STATE_FILE_NAME);
    let temporary_path = path.with_extension("new");
    fs::create_dir_all(directory)?;
    fs::write(
        &temporary_path,
        postcard::to_vec(deleted).map_err(io::Error::other)?,
    )?;
    fs::rename(temporary_path, path)
}
