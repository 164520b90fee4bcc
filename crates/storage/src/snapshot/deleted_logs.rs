//! The times of the logs that one listing had and a later one lacks. No absence in those times is certain.

use crate::cache::scans::ScanCache;
use crate::config::SourceConfig;
use crate::snapshot::log_file::{LogFile, Part, hash_path};
use foldhash::{HashMap, HashSet};
use insitu_logfiles::{Problem, SourcePaths};
use insitu_query::Micros;
use insitu_query::filter::{Filter, Predicate, Target};
use insitu_query::time::{HOUR, SECOND, Window, get_current_time};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, io};

const STATE_FILE_NAME: &str = "deleted-logs-v1";
/// Has the last listing, which shows the deletions while no agent runs.
const LISTING_FILE_NAME: &str = "listed-logs-v1";
/// Past this, the oldest entries become one that spans their times.
const MAX_DELETED_COUNT: usize = 1024;
/// An event that is dated this much after its file's last write is misdated, whatever its zone.
const MAX_TIMESTAMP_LEAD: Micros = 14 * HOUR;

pub struct DeletedLogs {
    state: Mutex<State>,
    /// Locked during a write.
    state_directory: Option<Mutex<PathBuf>>,
    /// By source index.
    source_patterns: Vec<BTreeSet<String>>,
}

#[derive(Default)]
struct State {
    /// By generation ID.
    listed: HashMap<u64, ListedLog>,
    deleted: Vec<DeletedLog>,
    is_dirty: bool,
    is_listing_dirty: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct SavedListing {
    time: Micros,
    source_patterns: Vec<BTreeSet<String>>,
    logs: Vec<(u64, ListedLog)>,
}

/// What a filter can still test of a deleted log's events.
#[derive(Clone, Default, Serialize, Deserialize)]
struct LogFields {
    path: String,
    /// Has the service of every listed event. `None` unless the index shows that.
    services: Option<BTreeSet<Box<[u8]>>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct ListedLog {
    stream_hash: u64,
    source_index: usize,
    /// Uncompressed, if it is known.
    length: Option<u64>,
    #[serde(skip)]
    fields: LogFields,
    /// From the first event to the latest one that is known.
    window: Window,
    /// The end of `window`. Unindexed content may reach the modification time, or the start of the stream's next file.
    content_until: Micros,
    /// It is the newest of its stream, so it may have grown since `listed_at`.
    is_live: bool,
    #[serde(skip, default = "Instant::now")]
    listed_at: Instant,
    #[serde(skip, default = "Instant::now")]
    first_listed_at: Instant,
    /// [`SavedListing::time`], if no listing has had the file since.
    saved_time: Option<Micros>,
}

#[derive(Clone, Serialize, Deserialize)]
struct DeletedLog {
    generation_id: u64,
    stream_hash: u64,
    window: Window,
    /// `None` if that was before the agent's start.
    #[serde(skip)]
    recorded_at: Option<Instant>,
    /// See [`ListedLog::length`].
    #[serde(skip)]
    length: Option<u64>,
    /// Stored after all entries, where earlier releases ignore it.
    #[serde(skip)]
    fields: Option<LogFields>,
}

impl DeletedLogs {
    pub fn open(state_directory: Option<&Path>, sources: &[SourceConfig]) -> DeletedLogs {
        let listing_bytes =
            state_directory.and_then(|directory| fs::read(directory.join(LISTING_FILE_NAME)).ok());
        let source_patterns = Vec::from_iter(sources.iter().map(list_patterns));
        let all_patterns = BTreeSet::from_iter(source_patterns.iter().flatten().cloned());
        let mut saved: SavedListing =
            postcard::from_bytes(&listing_bytes.unwrap_or_default()).unwrap_or_default();
        // A file that only the config has dropped is not deleted.
        saved.logs.retain_mut(|(_, log)| {
            log.saved_time.get_or_insert(saved.time);
            (saved.source_patterns.get(log.source_index))
                .is_some_and(|patterns| patterns.is_subset(&all_patterns))
        });
        DeletedLogs {
            state: Mutex::new(State {
                listed: HashMap::from_iter(saved.logs),
                deleted: state_directory.map(load_deleted_logs).unwrap_or_default(),
                is_listing_dirty: saved.source_patterns != source_patterns,
                is_dirty: false,
            }),
            state_directory: state_directory.map(|directory| Mutex::new(directory.into())),
            source_patterns,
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
        let mut unobserved_windows = HashMap::default();
        let now = get_current_time();
        for (generation_id, log) in state.listed.extract_if(is_deleted) {
            let unobserved = match log.saved_time {
                _ if !log.is_live => 0,
                Some(since) => {
                    unobserved_windows
                        .insert(generation_id, Window::at(since).unite(Window::at(now)));
                    now.saturating_sub(since).max(0)
                }
                None => started.saturating_duration_since(log.listed_at).as_micros() as Micros,
            };
            state.deleted.push(DeletedLog {
                generation_id,
                stream_hash: log.stream_hash,
                length: log.length,
                recorded_at: Some(Instant::now()),
                window: Window {
                    until: log.content_until.saturating_add(unobserved),
                    ..log.window
                },
                // Without an agent, the file may have got any name and any lines.
                fields: log.saved_time.is_none().then_some(log.fields),
            });
            has_changed = true;
        }
        let mut new_lengths = HashMap::default();
        for (id, mut log) in listed {
            match state.listed.get(&id) {
                Some(known) => {
                    log.first_listed_at = known.first_listed_at;
                    state.is_listing_dirty |=
                        !known.is_live && (log.is_live || log.content_until > known.content_until);
                }
                None => {
                    let length = new_lengths
                        .entry((log.stream_hash, log.window.since))
                        .or_default();
                    *length = log.length.unwrap_or(u64::MAX).max(*length);
                }
            }
            state.listed.insert(id, log);
        }
        if has_changed || !new_lengths.is_empty() {
            state.is_listing_dirty = true;
            let deleted_count = state.deleted.len();
            state.subtract_new_files(&new_lengths);
            // A file that was idle in the saved listing may have been written later. That is moot if it was only rewritten.
            let unobserved_logs = Vec::from_iter(state.deleted.iter().filter_map(|log| {
                let window = unobserved_windows.remove(&log.generation_id)?;
                Some(DeletedLog {
                    window,
                    ..log.clone()
                })
            }));
            state.deleted.extend(unobserved_logs);
            state.enforce_count_limit();
            state.is_dirty |= has_changed || state.deleted.len() != deleted_count;
        }
    }

    /// Of all deleted logs, or of those that may have matched one of `filters`.
    pub fn list_windows(&self, filters: Option<&[&Filter]>) -> Vec<Window> {
        let may_match = |log: &&DeletedLog| {
            (filters.zip(log.fields.as_ref())).is_none_or(|(filters, fields)| {
                filters.iter().any(|filter| fields.may_match(filter))
            })
        };
        let state = self.state.lock();
        Vec::from_iter(state.deleted.iter().filter(may_match).map(|log| log.window))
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
        });
        drop(state);
        // In this order, a crash between the two writes loses no deletion.
        let write_files = || {
            if let Some(deleted) = &deleted {
                let fields = Vec::from_iter(deleted.iter().map(|log| &log.fields));
                write_state(&directory, STATE_FILE_NAME, &(deleted, fields))?;
            }
            (listing.iter())
                .try_for_each(|listing| write_state(&directory, LISTING_FILE_NAME, listing))
        };
        if let Err(error) = write_files() {
            tracing::debug!(%error, "cannot store the times of deleted logs");
            let mut state = self.state.lock();
            state.is_dirty |= deleted.is_some();
            state.is_listing_dirty |= listing.is_some();
        }
    }
}

impl LogFields {
    fn from_file(file: &LogFile) -> LogFields {
        let list_services = || {
            let mut services = BTreeSet::from([file.get_fields().service.as_bytes()]);
            for part in &file.parts {
                let Part::Indexed(extent) = part else {
                    return None;
                };
                let names = extent.segment.header.summary.services.as_ref()?;
                services.extend(names.iter().map(|name| &**name));
            }
            Some(services.into_iter().map(Box::from).collect())
        };
        LogFields {
            path: file.get_fields().path.clone(),
            services: list_services(),
        }
    }

    fn may_match(&self, filter: &Filter) -> bool {
        let mut decide = |Predicate { target, test }: &Predicate| match target {
            Target::Path => Some(test.matches(self.path.as_bytes())),
            Target::Service => {
                let mut services = self.services.as_ref()?.iter();
                services.all(|name| !test.matches(name)).then_some(false)
            }
            _ => None,
        };
        filter.evaluate(&mut decide) != Some(false)
    }
}

fn list_patterns(source: &SourceConfig) -> BTreeSet<String> {
    match &source.paths {
        SourcePaths::Globs(globs) => globs.iter().cloned().collect(),
        SourcePaths::Directory(path) => [path.to_string_lossy().into_owned()].into(),
    }
}

/// A file that cannot be read or decoded stands for a deleted log of all times up to its last write.
fn load_deleted_logs(directory: &Path) -> Vec<DeletedLog> {
    let path = directory.join(STATE_FILE_NAME);
    let Ok(metadata) = fs::metadata(&path) else {
        return Vec::new();
    };
    let logs = fs::read(&path)
        .ok()
        .and_then(|bytes| decode_deleted_logs(&bytes));
    logs.unwrap_or_else(|| {
        tracing::warn!(path = %path.display(), "cannot read the times of deleted logs, so no earlier absence is certain");
        vec![DeletedLog {
            generation_id: 0,
            stream_hash: 0,
            window: Window {
                since: Micros::MIN,
                until: metadata.mtime().saturating_add(1).saturating_mul(SECOND),
            },
            recorded_at: None,
            length: None,
            fields: None,
        }]
    })
}

fn decode_deleted_logs(bytes: &[u8]) -> Option<Vec<DeletedLog>> {
    let (mut logs, rest) = postcard::take_from_bytes::<Vec<DeletedLog>>(bytes).ok()?;
    let fields: Vec<Option<LogFields>> = postcard::from_bytes(rest).unwrap_or_default();
    for (log, fields) in logs.iter_mut().zip(fields) {
        log.fields = fields;
    }
    Some(logs)
}

impl State {
    /// A file can return, and a rewrite gives the same events a new generation. One that starts at another time, or is
    /// shorter, may lack any of them. `new_lengths` is by stream hash and first time.
    fn subtract_new_files(&mut self, new_lengths: &HashMap<(u64, Micros), u64>) {
        self.deleted.retain(|log| {
            let new_length = new_lengths.get(&(log.stream_hash, log.window.since));
            new_length.is_none_or(|&length| Some(length) < log.length)
                && log.window.since < log.window.until
                && !self.listed.contains_key(&log.generation_id)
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
                fields: None,
                length: None,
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
                source_index: generation.source_index,
                fields: LogFields::from_file(file),
                saved_time: None,
                length: generation.length,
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

fn write_state(directory: &Path, name: &str, value: &impl Serialize) -> io::Result<()> {
    let path = directory.join(name);
    let temporary_path = path.with_extension("new");
    fs::create_dir_all(directory)?;
    fs::write(
        &temporary_path,
        postcard::to_vec(value).map_err(io::Error::other)?,
    )?;
    if name == STATE_FILE_NAME {
        // A file that a power loss has emptied would cost all earlier absences their certainty.
        fs::File::open(&temporary_path)?.sync_data()?;
    }
    fs::rename(temporary_path, path)
}
