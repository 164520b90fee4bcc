//! What a node's peers keep of its logs, so that it learns of their loss after it has lost its own state too.

use crate::tag_struct;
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
    /// What the node has lost together with earlier states.
    pub lost_window: Option<Window>,
}
tag_struct!(LogRecord {
    1: state_time,
    2: time,
    3: files,
    4: omitted_since,
    5: lost_window,
});

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordedFile {
    pub generation: u64,
    /// Uncompressed, if it is known.
    pub length: Option<u64>,
    /// It has no end for the newest file of a stream.
    pub window: Window,
}
tag_struct!(RecordedFile {
    1: generation,
    2: length,
    3: window,
});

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
}
tag_struct!(LogRecordUpdate {
    1: state_time,
    2: restored_time,
    3: record_time,
    4: record,
});

/// A part of each pong.
#[derive(Clone, Debug, Default)]
pub struct LogRecordReply {
    /// The [`LogRecord::time`] of what the sender keeps for the receiver.
    pub kept_time: Option<Micros>,
    /// That record, if it is of an earlier state and the receiver has not stored it.
    pub earlier_record: Option<LogRecord>,
}
tag_struct!(LogRecordReply {
    1: kept_time,
    2: earlier_record,
});
