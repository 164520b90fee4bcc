//! The list of this node's files that its peers keep, and the lists that this node keeps for them.
//!
//! A node that has lost its state cannot tell a rebuild from a first start, or a restored snapshot from a restart. Its peers
//! return the last list that its state does not know, and the times of the files that it now lacks are a `deleted` gap.
//! The list also restores the access groups of the files.

use crate::state_file::{decode_state_file, encode_state_file};
use bytes::Bytes;
use insitu_model::store::{FileEnd, SnapshotFile};
use insitu_protocol::{LogRecord, LogRecordReply, LogRecordUpdate, RecordedFile};
use insitu_query::Micros;
use insitu_query::time::{MINUTE, SECOND, Window};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

/// It lies beside the store's record of its files, and is lost with that.
pub(crate) const FILE_PATH: &str = "files/log-records-v1";
/// Has [`LogRecords::secondary_records`], which are many and are written less often.
pub(crate) const SECONDARY_FILE_PATH: &str = "files/secondary-log-records-v1";
/// A record has the newest files.
const MAX_FILE_COUNT: usize = 256;
/// And the newest deleted ones. The older ones become one time window.
const MAX_DELETED_FILE_COUNT: usize = 64;
/// A peer keeps no record with a longer [`LogRecord::group_backup`]. A store's is far below it.
const MAX_GROUP_BACKUP_BYTES: usize = 4 << 20;
/// A peer keeps the records of this many nodes that have left the inventory, since one may return with an older disk, and
/// the access groups of as many, since one may join again with its logs.
const MAX_UNLISTED_NODE_COUNT: usize = 32;
/// Of the peers that answer, this many get each version of the record.
const KEEPER_COUNT: usize = 3;
/// The limit of what a node sends to all its other peers together, and of what it writes of their records.
const SECONDARY_BYTES_PER_SECOND: usize = 8 << 10;
/// A peer without a pong for this long is replaced as a keeper.
const KEEPER_TIMEOUT: Micros = MINUTE;
/// An unchanged record gets a new time this often, which shows that the state is still written.
const RENEWAL_PERIOD: Micros = 5 * MINUTE;
/// If the state has had no new record for this long, as on a full disk, the peers get one that is not stored.
const MAX_SAVE_WAIT: Micros = 2 * RENEWAL_PERIOD;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct SavedRecords {
    state_time: Micros,
    /// See [`LogRecordUpdate::restored_time`].
    restored_time: Option<Micros>,
    /// The [`LogRecord::time`] of the node's own last record.
    record_time: Option<Micros>,
    /// The [`LogRecord::deleted_files`] of earlier states that no listing has had since.
    deleted_files: Vec<RecordedFile>,
    /// The files of earlier states that no listing has had since. One may return, as with a volume that is mounted late.
    missing_files: Vec<RecordedFile>,
    /// See [`LogRecord::omitted_since`]. Those files are taken to be lost with any other.
    omitted_since: Option<Micros>,
    /// The times of what cannot return.
    lost_window: Option<Window>,
    kept_records: KeptRecords,
}

/// By peer, with the hash of its key, since a pool's name may pass to another machine.
type KeptRecords = BTreeMap<String, (Option<u64>, LogRecord)>;

pub(crate) struct LogRecords {
    node: String,
    records: SavedRecords,
    /// As the state directory has them.
    saved: Option<SavedRecords>,
    /// Those of [`LogRecordUpdate::is_secondary`].
    secondary_records: KeptRecords,
    /// They have changed since [`Self::encode_secondary_records`].
    pub has_secondary_changes: bool,
    own_record: Option<LogRecord>,
    own_record_bytes: usize,
    /// The [`LogRecord::state_time`] and the generations of the last record that a peer has returned to this process.
    returned_files: (Micros, HashSet<u64>),
    /// See [`LogRecordUpdate::unknown_window`].
    unknown_window: Window,
    /// The state directory had no records at the agent's start.
    pub is_new: bool,
    /// A query has waited for a first pong in vain.
    pub has_missed_first_pong: bool,
    /// The store has no state, so the peers are to return even a record that this state knows.
    pub needs_groups: bool,
    /// `missing_files` has files that no listing has been compared with.
    pub needs_listing: bool,
    /// The last of each peer that keeps records.
    replies: HashMap<String, PeerReply>,
}

struct PeerReply {
    time: Micros,
    /// See [`LogRecordReply::kept_time`].
    kept_time: Option<Micros>,
    /// About when the peer has got that record.
    kept_since: Micros,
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
            has_missed_first_pong: false,
            needs_groups: false,
            unknown_window: Window {
                since: (records.record_time)
                    .map_or(records.state_time, |time| time.saturating_add(1)),
                until: now,
            },
            records,
            saved,
            secondary_records: KeptRecords::new(),
            has_secondary_changes: false,
            own_record: None,
            own_record_bytes: 0,
            returned_files: Default::default(),
            replies: HashMap::new(),
        }
    }

    /// `bytes` are the content of [`SECONDARY_FILE_PATH`].
    pub fn load_secondary_records(&mut self, bytes: &[u8]) {
        self.secondary_records = decode_state_file(bytes).unwrap_or_default();
    }

    /// The content of [`SECONDARY_FILE_PATH`], if that has changed since the last call.
    pub fn encode_secondary_records(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.has_secondary_changes)
            .then(|| encode_state_file(&self.secondary_records))
    }

    /// See [`LogRecordUpdate::restored_time`].
    pub fn get_restored_time(&self) -> Option<Micros> {
        self.records.restored_time
    }

    pub fn get_own_record_bytes(&self) -> usize {
        self.own_record_bytes
    }

    pub fn has_group_backup(&self) -> bool {
        (self.own_record.as_ref()).is_some_and(|record| !record.group_backup.is_empty())
    }

    /// Whether the node has keepers, and none of them has confirmed its last record.
    pub fn awaits_keeper(&self, now: Micros) -> bool {
        let keepers = self.list_keepers(now);
        let lacks_record = |peer: &&str| self.replies[*peer].kept_time != self.records.record_time;
        !keepers.is_empty() && keepers.iter().all(lacks_record)
    }

    /// The times of the logs that the node has lost before or together with an earlier state.
    pub fn list_lost_windows(&self) -> Vec<Window> {
        let files = self.records.missing_files.iter();
        let windows = files.map(|file| widen_window(file.window, self.records.omitted_since));
        let deleted_windows = self.records.deleted_files.iter().map(|file| file.window);
        Vec::from_iter(
            windows
                .chain(deleted_windows)
                .chain(self.records.lost_window),
        )
    }

    /// The generation of each of `files` that may stand for a missing file, with the last end of that one.
    pub fn list_expected_ends(&self, files: &[SnapshotFile]) -> Vec<(u64, FileEnd)> {
        let mut ends = Vec::new();
        for missing in &self.records.missing_files {
            let Some(end) = missing.get_end() else {
                continue;
            };
            match files.iter().find(|it| it.generation == missing.generation) {
                Some(file) => ends.push((file.generation, end)),
                None => {
                    let moved =
                        (files.iter()).filter(|it| self.needs_listing && may_be_moved(missing, it));
                    ends.extend(moved.map(|file| (file.generation, end)));
                }
            }
        }
        ends
    }

    /// Takes a listing of all files, in which those of a stream are adjacent and the oldest is first. `deleted_files`
    /// are those that the store has lost, and `lacked_ends` those of [`Self::list_expected_ends`] that `files` lack.
    pub fn set_files(
        &mut self,
        files: &[SnapshotFile],
        deleted_files: &[SnapshotFile],
        lacked_ends: &[(u64, FileEnd)],
        group_backup: Bytes,
        now: Micros,
    ) {
        self.remove_present_files(files, lacked_ends);
        let describe_present_file = |(index, file): (usize, &SnapshotFile)| {
            let next = (files.get(index + 1)).filter(|it| it.stream_index == file.stream_index);
            let until = next.map_or(Micros::MAX, |next| next.window.since.max(file.window.until));
            RecordedFile {
                window: Window {
                    until,
                    ..file.window
                },
                ..describe_file(file)
            }
        };
        let mut files = Vec::from_iter(files.iter().enumerate().map(describe_present_file));
        files.sort_by_key(|file| Reverse((file.window.until, file.window.since)));
        let omitted_files = files.drain(MAX_FILE_COUNT.min(files.len())..);
        let omitted_since = omitted_files.map(|file| file.window.since).min();
        files.shrink_to_fit();
        let (deleted_files, lost_window) = self.list_losses(deleted_files);
        let mut record = LogRecord {
            state_time: self.records.state_time,
            time: self.own_record.as_ref().map_or(now, |record| record.time),
            files,
            omitted_since,
            lost_window,
            deleted_files,
            group_backup,
        };
        if self.own_record.as_ref() != Some(&record) || now - record.time >= RENEWAL_PERIOD {
            record.time = now;
        }
        self.records.record_time = Some(record.time);
        self.own_record_bytes = encode_state_file(&record).len();
        self.own_record = Some(record);
    }

    /// The files that the store or an earlier state has lost, and the time of those that exceed the limit or cannot return.
    fn list_losses(&self, deleted_files: &[SnapshotFile]) -> (Vec<RecordedFile>, Option<Window>) {
        let records = &self.records;
        let missing_files = records.missing_files.iter().map(|file| RecordedFile {
            window: widen_window(file.window, records.omitted_since),
            ..*file
        });
        let files = deleted_files.iter().map(describe_file).chain(missing_files);
        let mut files = Vec::from_iter(files.chain(records.deleted_files.iter().copied()));
        files.sort_by_key(|file| Reverse((file.window.until, file.window.since)));
        let oldest_files = files.split_off(MAX_DELETED_FILE_COUNT.min(files.len()));
        let windows = oldest_files.iter().map(|file| file.window);
        files.shrink_to_fit();
        (
            files,
            windows.chain(records.lost_window).reduce(Window::unite),
        )
    }

    fn remove_present_files(&mut self, files: &[SnapshotFile], lacked_ends: &[(u64, FileEnd)]) {
        let lacked_ends = HashSet::<_>::from_iter(lacked_ends);
        let lacks_end = |file: &SnapshotFile, missing: &RecordedFile| {
            (missing.get_end()).is_some_and(|end| lacked_ends.contains(&(file.generation, end)))
        };
        let is_first_comparison = std::mem::take(&mut self.needs_listing);
        let SavedRecords {
            missing_files,
            deleted_files,
            lost_window,
            omitted_since,
            ..
        } = &mut self.records;
        if missing_files.is_empty() && deleted_files.is_empty() {
            return;
        }
        let files = HashMap::<u64, _>::from_iter(files.iter().map(|it| (it.generation, it)));
        let mut new_files = files.clone();
        for (lost_files, since) in [
            (&mut *missing_files, *omitted_since),
            (&mut *deleted_files, None),
        ] {
            lost_files.retain(|missing| {
                let Some(file) = files.get(&missing.generation) else {
                    return true;
                };
                new_files.remove(&missing.generation);
                // It has the start of the earlier file, as an image's log does, and will grow with other lines.
                let is_shorter = file.length.is_some() && file.length < missing.length;
                // It has only the same banner.
                let is_other_file =
                    (file.first_time.zip(missing.first_time)).is_some_and(|(new, old)| new != old);
                if is_shorter || is_other_file || lacks_end(file, missing) {
                    *lost_window = unite_windows(*lost_window, widen_window(missing.window, since));
                }
                false
            });
        }
        // Without the state, a file that was moved to another stream has a new generation. Only now is it known which of
        // the files were not in the record.
        let mut new_files = Vec::from_iter(new_files.into_values().filter(|_| is_first_comparison));
        for lost_files in [missing_files, deleted_files] {
            lost_files.retain(|missing| {
                let is_moved =
                    |file: &&SnapshotFile| may_be_moved(missing, file) && !lacks_end(file, missing);
                let index = new_files.iter().position(is_moved);
                index.map(|index| new_files.swap_remove(index)).is_none()
            });
        }
    }

    /// The peers that get each version of the record.
    pub fn list_keepers(&self, now: Micros) -> Vec<&str> {
        let seed = xxhash_rust::xxh3::xxh3_64(self.node.as_bytes());
        let peers = (self.replies.iter()).filter(|(_, reply)| now - reply.time < KEEPER_TIMEOUT);
        let mut peers = Vec::from_iter(peers.map(|(name, _)| name.as_str()));
        peers
            .sort_by_cached_key(|name| xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), seed));
        peers.truncate(KEEPER_COUNT);
        peers
    }

    pub fn build_update(&self, peer: &str, now: Micros) -> LogRecordUpdate {
        let is_secondary = !self.list_keepers(now).contains(&peer);
        let record_time = self.own_record.as_ref().map(|record| record.time);
        let secondary_count = self.replies.len().saturating_sub(KEEPER_COUNT);
        let secondary_period = get_secondary_period(self.own_record_bytes * secondary_count);
        let is_due = |reply: &PeerReply| {
            !is_secondary
                || reply.kept_time.is_none()
                || now.abs_diff(reply.kept_since) >= secondary_period as u64
        };
        let is_outdated =
            (self.replies.get(peer)).is_some_and(|it| it.kept_time != record_time && is_due(it));
        // After a crash, a record that only the peers know would look like a restored snapshot.
        let awaits_save = self.saved.as_ref().is_some_and(|saved| {
            let last_time = saved
                .record_time
                .unwrap_or(Micros::MIN)
                .max(self.unknown_window.until);
            saved.record_time != record_time && now - last_time < MAX_SAVE_WAIT
        });
        let mut unknown_window = self.unknown_window;
        if self.needs_groups {
            unknown_window.since = unknown_window.since.min(self.records.state_time);
        }
        LogRecordUpdate {
            state_time: self.records.state_time,
            // The peer may replace the earlier record only once a crash cannot lose it.
            restored_time: self.saved.as_ref().and_then(|saved| saved.restored_time),
            record_time,
            is_secondary,
            record: (is_outdated && !awaits_save)
                .then(|| self.own_record.clone())
                .flatten(),
            unknown_window: Some(unknown_window).filter(|window| window.since < window.until),
        }
    }

    /// Returns the [`LogRecord::group_backup`] of an earlier record that is new to this node.
    pub fn accept_reply(
        &mut self,
        peer: &str,
        reply: LogRecordReply,
        now: Micros,
    ) -> Option<Bytes> {
        self.replies.retain(|_, it| now - it.time < KEEPER_TIMEOUT);
        let kept_time = reply.kept_time;
        let kept_since = match self.replies.get(peer) {
            Some(last) if last.kept_time == kept_time => last.kept_since,
            Some(_) => now,
            None => kept_time.unwrap_or(now),
        };
        self.replies.insert(
            peer.to_owned(),
            PeerReply {
                time: now,
                kept_time,
                kept_since,
            },
        );
        let records = &mut self.records;
        let record = (reply.earlier_record).filter(|it| Some(it.time) > records.restored_time)?;
        records.restored_time = Some(record.time);
        let is_known =
            record.state_time >= records.state_time && !self.unknown_window.contains(record.time);
        if self.needs_groups && is_known {
            self.needs_listing |= !record.group_backup.is_empty();
            return Some(record.group_backup);
        }
        records.omitted_since = record.omitted_since;
        // A newer record of the same state has each of those files that was not rewritten or left out by the config.
        let generations = record.files.iter().map(|file| file.generation).collect();
        let (state_time, superseded) =
            std::mem::replace(&mut self.returned_files, (record.state_time, generations));
        (records.missing_files)
            .retain(|it| state_time != record.state_time || !superseded.contains(&it.generation));
        if let Some(window) = record.lost_window {
            records.lost_window = unite_windows(records.lost_window, window);
        }
        for file in record
            .deleted_files
            .into_iter()
            .take(MAX_DELETED_FILE_COUNT)
        {
            if !records.deleted_files.contains(&file) {
                records.deleted_files.push(file);
            }
        }
        let loss_time = match record.state_time < records.state_time {
            true => records.state_time,
            false => self.unknown_window.until,
        };
        for mut file in record.files.into_iter().take(MAX_FILE_COUNT) {
            let Window { since, until } = &mut file.window;
            *until = (*until).min(loss_time.max(since.saturating_add(1)));
            (records.missing_files).retain(|it| it.generation != file.generation);
            records.missing_files.push(file);
        }
        let excess_count = records.missing_files.len().saturating_sub(MAX_FILE_COUNT);
        for file in records.missing_files.drain(..excess_count) {
            records.lost_window = unite_windows(records.lost_window, file.window);
        }
        self.needs_listing = true;
        Some(record.group_backup)
    }

    /// `key_hash` is that of the key that the roster has for `peer`. A terminated machine returns with the same one.
    pub fn answer_update(
        &mut self,
        (peer, key_hash): (&str, Option<u64>),
        update: LogRecordUpdate,
    ) -> LogRecordReply {
        let primary = self.records.kept_records.remove(peer);
        let secondary = self.secondary_records.remove(peer);
        let secondary_time = secondary.as_ref().map(|(_, record)| record.time);
        let was_secondary = primary.is_none();
        // A crash between the writes of the two files can leave one in each.
        let kept = (primary.into_iter().chain(secondary)).max_by_key(|(_, record)| record.time);
        // While this node's roster lacks the peer's admission, only the state tells a return from another machine.
        let same_state = (kept.as_ref()).filter(|(_, it)| it.state_time == update.state_time);
        let key_hash = key_hash.or(same_state.and_then(|(known, _)| *known));
        let kept = kept.and_then(|(known, record)| match known {
            Some(_) if known != key_hash => extract_groups(&record),
            _ => Some(record),
        });
        let earlier_record = kept.clone().filter(|record| {
            let is_unknown = record.state_time < update.state_time
                || (update.unknown_window).is_some_and(|window| window.contains(record.time));
            is_unknown && Some(record.time) > update.restored_time
        });
        let is_current = |record: &LogRecord| record.state_time >= update.state_time;
        let new_record = update.record.filter(|record| {
            record.files.len() <= MAX_FILE_COUNT
                && record.deleted_files.len() <= MAX_DELETED_FILE_COUNT
                && record.group_backup.len() <= MAX_GROUP_BACKUP_BYTES
        });
        let is_secondary = match new_record.is_some() && earlier_record.is_none() {
            true => update.is_secondary,
            false => was_secondary,
        };
        let record = (earlier_record.clone().or(new_record)).or(kept.filter(is_current));
        let kept_time = record.as_ref().map(|record| record.time);
        self.has_secondary_changes |= secondary_time != kept_time.filter(|_| is_secondary);
        let kept_records = match is_secondary {
            true => &mut self.secondary_records,
            false => &mut self.records.kept_records,
        };
        kept_records.extend(record.map(|record| (peer.to_owned(), (key_hash, record))));
        LogRecordReply {
            kept_time,
            earlier_record,
        }
    }

    pub fn retain_nodes(&mut self, is_listed: impl Fn(&str) -> bool) {
        remove_unlisted_nodes(&mut self.records.kept_records, &is_listed);
        self.has_secondary_changes |=
            remove_unlisted_nodes(&mut self.secondary_records, &is_listed);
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

/// The time in which [`SECONDARY_BYTES_PER_SECOND`] allows `byte_count`.
pub(crate) fn get_secondary_period(byte_count: usize) -> Micros {
    byte_count as Micros * SECOND / SECONDARY_BYTES_PER_SECOND as Micros
}

/// Keeps the records of the last nodes that have left, and the groups of the last ones that have any. Returns whether
/// it has removed a node.
fn remove_unlisted_nodes(kept_records: &mut KeptRecords, is_listed: impl Fn(&str) -> bool) -> bool {
    let node_count = kept_records.len();
    let mut unlisted = Vec::from_iter(kept_records.extract_if(.., |node, _| !is_listed(node)));
    unlisted.sort_by_key(|(_, (_, record))| Reverse(record.time));
    let grouped_records = (unlisted.iter()).filter_map(|(node, (key_hash, record))| {
        Some((node.clone(), (*key_hash, extract_groups(record)?)))
    });
    kept_records.extend(grouped_records.take(MAX_UNLISTED_NODE_COUNT));
    kept_records.extend(unlisted.into_iter().take(MAX_UNLISTED_NODE_COUNT));
    kept_records.len() < node_count
}

/// The part of `record` that holds for any later node of that name: its groups apply only to the same content.
fn extract_groups(record: &LogRecord) -> Option<LogRecord> {
    (!record.group_backup.is_empty()).then(|| LogRecord {
        state_time: record.state_time,
        time: record.time,
        group_backup: record.group_backup.clone(),
        ..LogRecord::default()
    })
}

fn may_be_moved(missing: &RecordedFile, file: &SnapshotFile) -> bool {
    file.window.since == missing.window.since
        && (file.length.is_none() || file.length >= missing.length)
}

fn describe_file(file: &SnapshotFile) -> RecordedFile {
    RecordedFile {
        generation: file.generation,
        length: file.length,
        window: file.window,
        first_time: file.first_time,
        end_hash: file.end_hash,
    }
}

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
