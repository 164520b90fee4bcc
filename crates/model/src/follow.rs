//! What a follower tells the nodes in each poll, and the cursors that a node keeps for it.

use crate::store::FileEnd;
use insitu_query::Micros;
use insitu_query::filter::Filter;
use insitu_query::time::Window;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A change of a growing file's detected format can make a poll return earlier events from this many bytes at its start.
pub const MAX_RETESTED_BYTES: u64 = insitu_formats::SAMPLE_BYTES as u64;

/// Makes a search return only what each node has got since the last poll that the follower has received from it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FollowPoll {
    /// Counts the follower's polls from 0.
    pub number: u64,
    /// The follower ends, so a last line without its newline is returned too.
    pub is_last: bool,
    /// The last poll that the follower has received whole from all nodes but `delayed_nodes`.
    pub received: Option<ReceivedPoll>,
    pub delayed_nodes: Vec<DelayedNode>,
    /// For a node from which no poll was received.
    pub start_limit: Option<StartLimit>,
    /// Since the follower's start, by its timer.
    pub elapsed: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceivedPoll {
    pub number: u64,
    /// When it began, on the follower's clock.
    pub time: Micros,
}

#[derive(Clone, Debug, PartialEq)]
pub struct DelayedNode {
    pub node: String,
    pub received: Option<ReceivedPoll>,
}

/// A node returns its newest `limit` matches in `window` and all later ones. It only counts the others.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StartLimit {
    pub limit: u64,
    pub window: Window,
}

impl FollowPoll {
    /// Whether some node may count more lines than it returns.
    pub fn applies_limit(&self) -> bool {
        let mut delayed_nodes = self.delayed_nodes.iter();
        self.start_limit.is_some()
            && (self.received.is_none() || delayed_nodes.any(|it| it.received.is_none()))
    }

    pub fn get_received_poll(&self, node: &str) -> Option<ReceivedPoll> {
        let delayed = self.delayed_nodes.iter().find(|it| it.node == node);
        delayed.map_or(self.received, |delayed| delayed.received)
    }
}

/// The argument of [`crate::store::Snapshot::apply_cursors`].
pub struct CursorSearch<'a> {
    pub filter: &'a Filter,
    pub window: Window,
    /// `None` reads every file from its start.
    pub cursors: Option<&'a Cursors>,
    /// Without `cursors`, for how long the follower has run without this node.
    pub unfollowed_duration: Micros,
    /// Those of a limited user.
    pub groups: Option<&'a [String]>,
    /// The follower has not received the previous poll.
    pub has_missed_poll: bool,
    /// See [`FollowPoll::is_last`].
    pub is_last: bool,
}

/// Where one snapshot of a follower has ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cursors {
    /// Of the snapshot.
    pub time: Micros,
    /// By [`crate::record::EventId::generation`].
    pub files: BTreeMap<u64, FileCursor>,
    /// The files and directories that the snapshot could not read.
    pub unread_paths: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileCursor {
    /// Uncompressed, and without a last line that is held back. `None` for an archive that was never read to its end.
    pub length: Option<u64>,
    /// The bytes of later generations that continue its last event.
    pub continued_length: u64,
    /// Shows whether a later file still has this content.
    pub end: FileEnd,
    pub is_compressed: bool,
    /// The parser's state at a frame boundary shortly before `length`, in the store's encoding. It may be empty.
    pub boundary: Vec<u8>,
    /// What the parser has detected of the file, in the store's encoding. Empty once growth cannot change that.
    pub format_context: Vec<u8>,
    /// The file's modification time.
    pub modified: Micros,
    /// See [`crate::store::FileIdentity::identity`].
    pub identity: u64,
    /// The identity that the file had with only its first line, if that is another.
    #[serde(skip)]
    pub first_line_identity: Option<u64>,
    pub path: String,
    pub stream_path: String,
    /// Of its events, as far as they are known.
    pub times: Window,
    /// The result of each test of a path, a service or a pod's label in the filter.
    pub name_verdicts: Vec<bool>,
    /// Its path rules out a match, so it is not read.
    pub is_excluded: bool,
    /// It is a plain file without a successor.
    pub is_live: bool,
    /// A notice has shown the last line that is held back.
    pub has_fragment_notice: bool,
    /// The time of the first snapshot that has lacked the file. It may still return.
    pub absent_since: Option<Micros>,
}
