//! What the agent keeps of each listed log, and of each deleted one.

use crate::cache::scans::ScanCache;
use crate::snapshot::log_file::{LogFile, Part, hash_path};
use foldhash::HashMap;
use insitu_logfiles::{Access, ContentMark};
use insitu_query::Micros;
use insitu_query::time::{HOUR, MINUTE, Window};
use insitu_streams::order::FileNaming;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

/// An event that is dated this much after its file's last write is misdated, whatever its zone.
const MAX_TIMESTAMP_LEAD: Micros = 14 * HOUR;

pub type FileKey = ((u64, u64), Option<Micros>);

/// What filters and access groups can still test of a deleted log's events.
#[derive(Clone, Serialize, Deserialize)]
pub struct LogFields {
    pub stream_path: Arc<str>,
    /// `None` if the file may have been renamed since its last listing.
    pub path: Option<String>,
    /// For 0.4.0, which lacks [`Evidence::access`].
    pub groups: Vec<Arc<str>>,
    /// Has the service of every event before `tail_since`. `None` unless the index shows that.
    pub services: Option<BTreeSet<Box<[u8]>>>,
    /// The events from this time on may have any service, since they were not indexed or not even listed.
    pub tail_since: Option<Micros>,
    /// Some listed events were not indexed.
    pub has_listed_tail: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ListedLog {
    pub stream_hash: u64,
    pub source_index: usize,
    /// Uncompressed, if it is known.
    pub length: Option<u64>,
    /// `None` in a listing that 0.3.0 has stored.
    #[serde(skip)]
    pub fields: Option<LogFields>,
    /// From the first event to the latest one that is known.
    pub window: Window,
    /// The end of `window`. Unindexed content may reach the modification time, or the start of the stream's next file.
    pub content_until: Micros,
    /// It is the newest of its stream, so it may have grown since `listed_at`.
    pub is_live: bool,
    /// Its first time is a timestamp, and not a write time. Stored with `evidence`.
    #[serde(skip)]
    pub is_dated: bool,
    /// It `is_dated`, but its last time is a write time. Stored with `evidence`.
    #[serde(skip)]
    pub has_undated_end: bool,
    /// If it `has_undated_end`: from its first time to the end of the last timestamp that was read, or 0. Stored with `evidence`.
    #[serde(skip)]
    pub dated_duration: Micros,
    /// The length at which `dated_duration` was read, and the hash of the undated end. `None` before the agent's start.
    #[serde(skip)]
    pub undated_end: Option<(u64, u64)>,
    /// The device, the inode and the birth time of its file. `None` before the agent's start.
    #[serde(skip)]
    pub file_key: Option<FileKey>,
    #[serde(skip)]
    pub modified: Micros,
    #[serde(skip, default = "Instant::now")]
    pub listed_at: Instant,
    #[serde(skip, default = "Instant::now")]
    pub first_listed_at: Instant,
    /// When the listing was stored, if no listing has had the file since.
    pub saved_time: Option<Micros>,
    /// The config has lost a pattern of its source since `saved_time`.
    #[serde(skip)]
    pub is_source_changed: bool,
    /// The [`insitu_logfiles::Listing::file_set_id`] of the last listing that had `length`, or 0 before the agent's start.
    #[serde(skip)]
    pub file_set_id: u64,
    /// Stored after all logs, where earlier releases ignore it. It has no `extent`.
    #[serde(skip)]
    pub evidence: Evidence,
    /// Stored with `evidence`.
    #[serde(skip)]
    pub end_mark: Option<ContentMark>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct DeletedLog {
    pub generation_id: u64,
    pub stream_hash: u64,
    /// Has all times that the file may have had.
    pub window: Window,
    /// `None` if that was before the agent's start.
    #[serde(skip)]
    pub recorded_at: Option<Instant>,
    /// Stored after all entries, where earlier releases ignore it.
    #[serde(skip)]
    pub details: DeletionDetails,
    /// Stored after all `details`.
    #[serde(skip)]
    pub evidence: Evidence,
}

/// What 0.4.0 did not store of a log.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Evidence {
    /// `None` if the log may be of any group.
    pub access: Option<Access>,
    /// The groups that `access` keeps only because no source selects the log any more.
    pub retained_groups: Vec<Arc<str>>,
    /// Of an event that is dated before the first one.
    pub oldest_time: Option<Micros>,
    /// `None` if the entry stands for several logs.
    pub extent: Option<Extent>,
    /// The entry stands for several logs, and no retention explains their loss.
    pub is_hole: bool,
}

/// The longest content that a listing had, with which a later file is compared.
#[derive(Clone, Serialize, Deserialize)]
pub struct Extent {
    pub generation_id: u64,
    pub first_time: Micros,
    pub length: Option<u64>,
    pub end_mark: Option<ContentMark>,
    /// The end of [`ListedLog::window`], or of its [`ListedLog::dated_duration`] if [`ListedLog::has_undated_end`].
    pub known_until: Micros,
    /// See [`ListedLog::content_until`].
    pub content_until: Micros,
    /// The generation has reached `length` again, with other content.
    pub is_overwritten: bool,
    /// Of the events from the last timestamp to `length`, if this run of the agent has read them.
    #[serde(skip)]
    pub undated_end_hash: Option<u64>,
}

impl Extent {
    /// Whether [`ListedLog::has_undated_end`], and the log's last timestamp is not known.
    pub fn has_undated_end(&self) -> bool {
        self.known_until == self.first_time
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DeletionDetails {
    pub fields: Option<LogFields>,
    /// The times of the listed content that no other file has. `None` if it is not known that any is lost.
    pub lost_window: Option<Window>,
    /// The file was cut short, and its first events remain.
    pub is_start_kept: bool,
}

impl ListedLog {
    pub fn get_extent(&self, generation_id: u64) -> Extent {
        Extent {
            generation_id,
            first_time: self.window.since,
            length: self.length,
            end_mark: self.end_mark,
            known_until: match self.has_undated_end {
                true => self.window.since.saturating_add(self.dated_duration),
                false => self.window.until,
            },
            content_until: self.content_until,
            is_overwritten: false,
            undated_end_hash: (self.undated_end)
                .and_then(|(length, hash)| (Some(length) == self.length).then_some(hash)),
        }
    }

    /// Whether the later listing `file_set_id` has this generation with only `length`, as after a shorter copy has replaced it.
    pub fn is_cut_to(&self, length: Option<u64>, file_set_id: u64) -> bool {
        length.is_some() && length < self.length && file_set_id > self.file_set_id
    }

    /// `known` is from another listing, which may be the later one, or have read the first events that this one could not.
    pub fn keep_known_times(&mut self, known: &ListedLog) {
        self.first_listed_at = known.first_listed_at;
        let is_shorter = self.length.is_some() && self.length < known.length;
        if is_shorter || known.is_dated && !self.is_dated {
            (self.window, self.is_dated) = (known.window, known.is_dated);
            self.has_undated_end = known.has_undated_end;
            (self.dated_duration, self.undated_end) = (known.dated_duration, known.undated_end);
            self.content_until = match self.length > known.length {
                true => known.content_until.max(self.content_until),
                false => known.content_until,
            };
            self.fields.clone_from(&known.fields);
        }
        if self.length < known.length {
            (self.length, self.end_mark) = (known.length, known.end_mark);
            self.file_set_id = known.file_set_id;
        }
        // Only the listing of a query that has scanned the file knows its late lines.
        if self.window.since == known.window.since {
            let times = [self.evidence.oldest_time, known.evidence.oldest_time];
            self.evidence.oldest_time = times.into_iter().flatten().min();
        }
    }
}

impl DeletedLog {
    /// Stands for any logs in `window`.
    pub fn from_window(window: Window) -> DeletedLog {
        DeletedLog {
            generation_id: 0,
            stream_hash: 0,
            window,
            recorded_at: None,
            details: DeletionDetails::default(),
            evidence: Evidence::default(),
        }
    }

    /// `window`, with the times of late lines.
    pub fn get_possible_window(&self) -> Window {
        let since = self.evidence.oldest_time.unwrap_or(Micros::MAX);
        Window {
            since: since.min(self.window.since),
            ..self.window
        }
    }

    /// [`DeletionDetails::lost_window`], with the times of late lines if the log's start is lost too.
    pub fn get_lost_window(&self) -> Option<Window> {
        let mut window = self.details.lost_window?;
        if window.since == self.window.since {
            window.since = self.get_possible_window().since;
        }
        Some(window)
    }
}

impl LogFields {
    fn from_file(file: &LogFile, stream_path: Arc<str>, is_live: bool) -> LogFields {
        let (indexed_parts, has_listed_tail) = match file.parts.as_slice() {
            [parts @ .., Part::Unindexed { .. }] if !parts.is_empty() => (parts, true),
            parts => (parts, false),
        };
        let mut last_indexed_time = Micros::MIN;
        let mut list_services = || {
            let mut services = BTreeSet::from([file.get_fields().service.as_bytes()]);
            for part in indexed_parts {
                let Part::Indexed(extent) = part else {
                    return None;
                };
                let names = extent.segment.header.summary.services.as_ref()?;
                services.extend(names.iter().map(|name| &**name));
                last_indexed_time = last_indexed_time.max(extent.chunk.times.max);
            }
            Some(services.into_iter().map(Box::from).collect())
        };
        let services = list_services();
        let generation = &file.content.generation;
        LogFields {
            stream_path,
            path: Some(file.get_fields().path.clone()),
            groups: generation.get_required_groups().to_vec(),
            services,
            tail_since: (is_live || has_listed_tail)
                .then_some(last_indexed_time.min(generation.modified)),
            has_listed_tail,
        }
    }
}

/// The time of the first event of `file`.
pub fn get_start_time(file: &LogFile, scan_cache: &ScanCache) -> Micros {
    (file.head.first_time).unwrap_or_else(|| file.get_known_window(scan_cache).since)
}

/// The time of the last event of `file`, which the index does not cover. That is its last write, since the next file may overlap
/// it. But a rotation that was written at once and well after the next one began, as a copy is, has no such time.
fn estimate_end(file: &LogFile, next: Option<&LogFile>) -> Micros {
    let generation = &file.content.generation;
    let write_duration = (generation.get_birth_time()).map(|time| generation.modified - time);
    let is_copy = file.get_stream().naming == FileNaming::Rotations
        && write_duration.is_some_and(|duration| (0..MINUTE).contains(&duration));
    (next.and_then(|next| next.head.first_time))
        .filter(|&time| is_copy && time.saturating_add(MINUTE) < generation.modified)
        .unwrap_or(generation.modified)
}

/// Those of `files` whose index `is_needed` accepts, by generation ID.
pub fn describe_files(
    files: &[LogFile],
    is_needed: impl Fn(usize) -> bool,
    scan_cache: &ScanCache,
) -> HashMap<u64, ListedLog> {
    let now = Instant::now();
    let (mut listed, mut indexes) = (HashMap::default(), 0..);
    for files in files.chunk_by(|left, right| left.stream_index == right.stream_index) {
        let stream_hash = hash_path(&files[0].get_stream().path);
        let stream_path = Arc::<str>::from(files[0].get_stream().path.to_string_lossy());
        for (index, file) in files.iter().enumerate() {
            if !indexes.next().is_some_and(&is_needed) {
                continue;
            }
            let generation = &file.content.generation;
            let known = file.get_known_window(scan_cache);
            let since = file.head.first_time.unwrap_or(known.since);
            let is_live = index + 1 == files.len();
            let log = ListedLog {
                stream_hash,
                source_index: generation.source_index,
                fields: Some(LogFields::from_file(file, stream_path.clone(), is_live)),
                saved_time: None,
                length: generation.length,
                window: Window { since, ..known },
                content_until: match file.get_unindexed_length() {
                    0 => known.until,
                    _ => known.until.max(estimate_end(file, files.get(index + 1))),
                }
                .min(generation.modified.saturating_add(MAX_TIMESTAMP_LEAD)),
                is_live,
                is_dated: file.head.first_time.is_some(),
                has_undated_end: file.head.first_time.is_some()
                    && (generation.write_history).is_write_time(known.until.saturating_sub(1)),
                dated_duration: 0,
                undated_end: None,
                file_key: Some((generation.get_file_id(), generation.get_birth_time())),
                modified: generation.modified,
                listed_at: now,
                first_listed_at: now,
                is_source_changed: false,
                file_set_id: file.listing.file_set_id,
                evidence: Evidence {
                    access: Some(generation.get_access().clone()),
                    oldest_time: (known.since < since).then_some(known.since),
                    ..Evidence::default()
                },
                end_mark: generation.get_end_mark(),
            };
            listed.insert(generation.id, log);
        }
    }
    listed
}
