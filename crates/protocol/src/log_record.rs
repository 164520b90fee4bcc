//! What a node's peers keep of its logs, so that it learns of their loss after it has lost its own state too.

use crate::tag_struct;
use bytes::Bytes;
use insitu_query::Micros;
use insitu_query::time::Window;
use serde::{Deserialize, Serialize};

/// All times are on the clock of the node that it describes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogRecord {
    /// When the node's state was created.
    pub state_time: Micros,
    /// When the files were listed.
    pub time: Micros,
    pub files: Vec<RecordedFile>,
    /// The start of the files that a limit has left out of `files`.
    pub omitted_since: Option<Micros>,
    /// What the node has lost and no entry of `deleted_files` describes.
    pub lost_window: Option<Window>,
    /// The newest files that the node knows to have lost.
    pub deleted_files: Vec<RecordedFile>,
    /// The access groups of its content, in the encoding of its store. Empty if none needs a named group.
    pub group_backup: Bytes,
}
tag_struct!(LogRecord {
    1: state_time,
    2: time,
    3: files,
    4: omitted_since,
    5: lost_window,
    6: deleted_files,
    7: group_backup,
});

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordedFile {
    pub generation: u64,
    /// Uncompressed, if it is known.
    pub length: Option<u64>,
    /// It has no end for the newest file of a stream.
    pub window: Window,
    /// Its first timestamp, if that is known.
    pub first_time: Option<Micros>,
    /// Of the bytes just before `length`.
    pub end_hash: Option<u64>,
}
tag_struct!(RecordedFile {
    1: generation,
    2: length,
    3: window,
    4: first_time,
    5: end_hash,
});

impl RecordedFile {
    /// Its `length` and its `end_hash`.
    pub fn get_end(&self) -> Option<(u64, u64)> {
        self.length.zip(self.end_hash)
    }
}

/// A part of each ping.
#[derive(Clone, Debug, Default)]
pub struct LogRecordUpdate {
    /// See [`LogRecord::state_time`].
    pub state_time: Micros,
    /// The [`LogRecord::time`] of the newest record of an earlier state that the sender has stored.
    pub restored_time: Option<Micros>,
    /// That of its current record.
    pub record_time: Option<Micros>,
    /// That record, if the receiver is to keep it and does not have it.
    pub record: Option<LogRecord>,
    /// From the last record that the sender's state knew until the agent's start. A record of this time shows that the
    /// state was restored from a snapshot.
    pub unknown_window: Option<Window>,
    /// The receiver is none of the few peers that get each version of the record.
    pub is_secondary: bool,
}
tag_struct!(LogRecordUpdate {
    1: state_time,
    2: restored_time,
    3: record_time,
    4: record,
    5: unknown_window,
    6: is_secondary,
});

/// A part of each pong.
#[derive(Clone, Debug, Default)]
pub struct LogRecordReply {
    /// The [`LogRecord::time`] of what the sender keeps for the receiver.
    pub kept_time: Option<Micros>,
    /// That record, if it is of an earlier state or of [`LogRecordUpdate::unknown_window`], and the receiver has not stored it.
    pub earlier_record: Option<LogRecord>,
}
tag_struct!(LogRecordReply {
    1: kept_time,
    2: earlier_record,
});
