//! The list of this node's files that a few peers keep, and the lists that this node keeps for them.
//!
//! A node that has lost its state cannot tell a rebuild from a first start. Its peers return the last list of the earlier
//! state, and the times of the files that it now lacks are a `deleted` gap.

use crate::state_file::{decode_state_file, encode_state_file};
use insitu_model::store::SnapshotFile;
use insitu_protocol::{LogRecord, LogRecordReply, LogRecordUpdate, RecordedFile};
use insitu_query::Micros;
use insitu_query::time::{MINUTE, Window};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

/// It lies beside the store's record of its files, and is lost with that.
pub(crate) const FILE_PATH: &str = "files/log-records-v1";
/// A record has the newest files.
const MAX_FILE_COUNT: usize = 256;
/// Of the peers that answer, this many get the record.
const KEEPER_COUNT: usize = 3;
/// A peer without a pong for this long is replaced as a keeper.
const KEEPER_TIMEOUT: Micros = MINUTE;
/// An unchanged record gets a new time this often. A peer drops one that is older than two such periods.
const RENEWAL_PERIOD: Micros = 5 * MINUTE;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct SavedRecords {
    state_time: Micros,
    /// See [`LogRecordUpdate::restored_time`].
    restored_time: Option<Micros>,
    /// The files of earlier states that no listing has had since. One may return, as with a volume that is mounted late.
    missing_files: Vec<RecordedFile>,
    /// See [`LogRecord::omitted_since`]. Those files are taken to be lost with any other.
    omitted_since: Option<Micros>,
    /// The times of what cannot return.
    lost_window: Option<Window>,
    /// By peer, with the time of its enrolment, since a pool's name may pass to another machine.
    kept_records: BTreeMap<String, (Option<Micros>, LogRecord)>,
}

pub(crate) struct LogRecords {
    node: String,
    records: SavedRecords,
    /// As the state directory has them.
    saved: Option<SavedRecords>,
    own_record: Option<LogRecord>,
    /// The state directory had no records at the agent's start.
    pub is_new: bool,
    /// `missing_files` has files that no listing has been compared with.
    pub needs_listing: bool,
    /// For each peer that keeps records: when it last answered, and the time of the record that it had.
    replies: HashMap<String, (Micros, Option<Micros>)>,
}

impl LogRecords {
    /// `bytes` are the content of [`FILE_PATH`].
    pub fn new(node: &str, bytes: &[u8], now: Micros) -> LogRecords {
        let saved: Option<SavedRecords> = decode_state_file(bytes);
        let records = saved.clone().unwrap_or(SavedRecords {
            state_time: now,
            ..SavedRecords::default()
        });
        LogRecords {
            node: node.to_owned(),
            needs_listing: false,
            is_new: saved.is_none(),
            records,
            saved,
            own_record: None,
            replies: HashMap::new(),
        }
    }

    /// The time of the logs that the node has lost together with an earlier state.
    pub fn get_lost_window(&self) -> Option<Window> {
        let files = self.records.missing_files.iter();
        let windows = files.map(|file| widen_window(file.window, self.records.omitted_since));
        windows
            .chain(self.records.lost_window)
            .reduce(Window::unite)
    }

    /// Takes a listing of all files, in which those of a stream are adjacent and the oldest is first.
    pub fn set_files(&mut self, files: &[SnapshotFile], now: Micros) {
        self.remove_present_files(files);
        let describe_file = |(index, file): (usize, &SnapshotFile)| {
            let next = (files.get(index + 1)).filter(|it| it.stream_index == file.stream_index);
            let until = next.map_or(Micros::MAX, |next| next.window.since.max(file.window.until));
            RecordedFile {
                generation: file.generation,
                length: file.length,
                window: Window {
                    until,
                    ..file.window
                },
            }
        };
        let mut files = Vec::from_iter(files.iter().enumerate().map(describe_file));
        files.sort_by_key(|file| Reverse((file.window.until, file.window.since)));
        let omitted_files = files.drain(MAX_FILE_COUNT.min(files.len())..);
        let omitted_since = omitted_files.map(|file| file.window.since).min();
        files.shrink_to_fit();
        let mut record = LogRecord {
            state_time: self.records.state_time,
            time: self.own_record.as_ref().map_or(now, |record| record.time),
            files,
            omitted_since,
            lost_window: self.get_lost_window(),
        };
        if self.own_record.as_ref() != Some(&record) || now - record.time >= RENEWAL_PERIOD {
            record.time = now;
        }
        self.own_record = Some(record);
    }

    fn remove_present_files(&mut self, files: &[SnapshotFile]) {
        let is_first_comparison = std::mem::take(&mut self.needs_listing);
        let SavedRecords {
            missing_files,
            lost_window,
            omitted_since,
            ..
        } = &mut self.records;
        if missing_files.is_empty() {
            return;
        }
        let mut files = HashMap::<u64, _>::from_iter(files.iter().map(|it| (it.generation, it)));
        missing_files.retain(|missing| {
            let Some(file) = files.remove(&missing.generation) else {
                return true;
            };
            // It has the start of the earlier file, as an image's log does, and will grow with other lines.
            if file.length.is_some() && file.length < missing.length {
                *lost_window =
                    unite_windows(*lost_window, widen_window(missing.window, *omitted_since));
            }
            false
        });
        // Without the state, a file that was moved to another stream has a new generation. Only now is it known which of
        // the files were not in the record.
        let mut new_files = Vec::from_iter(files.into_values().filter(|_| is_first_comparison));
        missing_files.retain(|missing| {
            let is_moved = |file: &&SnapshotFile| {
                file.window.since == missing.window.since
                    && (file.length.is_none() || file.length >= missing.length)
            };
            let index = new_files.iter().position(is_moved);
            index.map(|index| new_files.swap_remove(index)).is_none()
        });
    }

    pub fn build_update(&self, peer: &str, now: Micros) -> LogRecordUpdate {
        let get_rank = |name: &str| {
            xxhash_rust::xxh3::xxh3_64_with_seed(
                name.as_bytes(),
                xxhash_rust::xxh3::xxh3_64(self.node.as_bytes()),
            )
        };
        let peers = (self.replies.iter()).filter(|(_, (time, _))| now - time < KEEPER_TIMEOUT);
        let is_keeper = || {
            let rank = get_rank(peer);
            peers.filter(|(name, _)| get_rank(name) < rank).count() < KEEPER_COUNT
        };
        let record_time = self.own_record.as_ref().map(|record| record.time);
        let is_outdated = (self.replies.get(peer)).is_some_and(|(_, kept)| *kept != record_time);
        LogRecordUpdate {
            state_time: self.records.state_time,
            // The peer may replace the earlier record only once a crash cannot lose it.
            restored_time: self.saved.as_ref().and_then(|saved| saved.restored_time),
            record_time,
            record: (is_outdated && is_keeper())
                .then(|| self.own_record.clone())
                .flatten(),
        }
    }

    pub fn accept_reply(&mut self, peer: &str, reply: LogRecordReply, now: Micros) {
        self.replies
            .retain(|_, (time, _)| now - *time < KEEPER_TIMEOUT);
        self.replies.insert(peer.to_owned(), (now, reply.kept_time));
        let records = &mut self.records;
        let Some(record) = reply
            .earlier_record
            .filter(|it| Some(it.time) > records.restored_time)
        else {
            return;
        };
        records.restored_time = Some(record.time);
        records.omitted_since = record.omitted_since;
        if let Some(window) = record.lost_window {
            records.lost_window = unite_windows(records.lost_window, window);
        }
        for mut file in record.files.into_iter().take(MAX_FILE_COUNT) {
            let Window { since, until } = &mut file.window;
            *until = (*until).min(records.state_time.max(since.saturating_add(1)));
            (records.missing_files).retain(|it| it.generation != file.generation);
            records.missing_files.push(file);
        }
        let excess_count = records.missing_files.len().saturating_sub(MAX_FILE_COUNT);
        for file in records.missing_files.drain(..excess_count) {
            records.lost_window = unite_windows(records.lost_window, file.window);
        }
        self.needs_listing = true;
    }

    /// `enrolled` is that of `peer` in the inventory.
    pub fn answer_update(
        &mut self,
        (peer, enrolled): (&str, Option<Micros>),
        update: LogRecordUpdate,
    ) -> LogRecordReply {
        let kept_records = &mut self.records.kept_records;
        let kept = kept_records.remove(peer);
        let kept =
            kept.filter(|(known, _)| known.zip(enrolled).is_none_or(|(old, new)| old == new));
        let kept = kept.map(|(_, record)| record);
        let earlier_record = kept.clone().filter(|record| {
            record.state_time < update.state_time && Some(record.time) > update.restored_time
        });
        let is_current = |record: &LogRecord| {
            let age = update
                .record_time
                .map_or(0, |time| time.saturating_sub(record.time));
            record.state_time >= update.state_time && age <= 2 * RENEWAL_PERIOD
        };
        let new_record = update
            .record
            .filter(|record| record.files.len() <= MAX_FILE_COUNT);
        let record = (earlier_record.clone().or(new_record)).or(kept.filter(is_current));
        let kept_time = record.as_ref().map(|record| record.time);
        kept_records.extend(record.map(|record| (peer.to_owned(), (enrolled, record))));
        LogRecordReply {
            kept_time,
            earlier_record,
        }
    }

    pub fn retain_nodes(&mut self, is_listed: impl Fn(&str) -> bool) {
        (self.records.kept_records).retain(|node, _| is_listed(node));
    }

    /// The content of [`FILE_PATH`] if that has changed and needs no listing, and what [`Self::mark_saved`] needs.
    pub fn encode_changes(&self) -> Option<(Vec<u8>, SavedState)> {
        let is_changed = !self.needs_listing && self.saved.as_ref() != Some(&self.records);
        is_changed.then(|| {
            (
                encode_state_file(&self.records),
                SavedState(self.records.clone()),
            )
        })
    }

    pub fn mark_saved(&mut self, state: SavedState) {
        self.saved = Some(state.0);
    }
}

pub(crate) struct SavedState(SavedRecords);

fn widen_window(window: Window, since: Option<Micros>) -> Window {
    Window {
        since: window.since.min(since.unwrap_or(Micros::MAX)),
        ..window
    }
}

fn unite_windows(known: Option<Window>, window: Window) -> Option<Window> {
    Some(known.map_or(window, |known| known.unite(window)))
}

#[cfg(test)]
mod tests;
