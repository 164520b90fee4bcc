//! Decides which files hold one generation, and gives each generation the ID that it had before or a new one.
//!
//! Only files of which one starts with all the content of the other are compared. The decision table of docs/reference/files.md
//! has the rules: rows 1 to 3 are in `succession`, and rows 4 to 10 in `table`. They see a file as a `candidate` with a
//! `location`. `assignment` applies them to a listing, and `update` and `verdicts` record the result. A verdict is stored, and holds
//! until the files diverge. `groups` passes access groups between such files, whatever the verdict is.

mod absent;
mod assignment;
mod candidate;
mod groups;
mod ids;
mod location;
mod possible_times;
mod prefix_index;
mod succession;
mod table;
mod update;
mod verdicts;

pub(crate) use absent::AbsentIdentities;
pub(crate) use candidate::{SourceRules, has_dated_head, list_head_timestamps};
pub(crate) use ids::RetiredIds;
pub(crate) use update::update_identities;

use crate::cache::Cache;
use crate::fingerprint::{Fingerprint, find_timed_line_end};
use crate::generation::Generation;
use crate::stamp::{FileId, Stamp};
use foldhash::{HashMap, HashSet};
use insitu_streams::write_history::WriteHistory;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// Bounds on the write history of a file that starts with a time, and of one that does not. A span has 40 bytes.
const MAX_DATED_SPAN_COUNT: usize = 32;
const MAX_UNDATED_SPAN_COUNT: usize = 512;
/// Growth alone rewrites the state file at most once in this many microseconds.
const HISTORY_SAVE_INTERVAL: i64 = 60_000_000;

/// Of the generations of one stream, by the file that queries read.
pub(crate) type Identities = HashMap<FileId, Identity>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: u64,
    pub revision: u64,
    /// Where the content was in the last listing.
    pub real_path: Arc<OsStr>,
    pub fingerprint: Arc<Fingerprint>,
    pub write_history: Arc<WriteHistory>,
    /// Reused while the file is unchanged.
    #[serde(skip)]
    pub generation: Option<Arc<Generation>>,
    /// The file had only undated text that starts another one, as does a copy that is still written. It is compared
    /// again when it grows.
    #[serde(skip)]
    pub is_provisional: bool,
    /// A file that seemed to have the same events could not be read. The next listing compares them again.
    #[serde(skip)]
    pub is_unverified: bool,
    /// The content has moved to another file since [`Self::record_growth`] last ran, as with `copytruncate`.
    #[serde(skip)]
    pub is_copied: bool,
}

/// What the table has decided, beyond the identities.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Verdicts {
    /// The further files of generations, each with its stamp at the verdict and its generation's ID.
    pub copies: HashMap<FileId, (Stamp, u64)>,
    /// The IDs of a generation and of one that it may repeat.
    ambiguous_pairs: BTreeSet<(u64, u64)>,
    /// By ID, the generations that may be an edit of the one that they have replaced.
    replacements: BTreeMap<u64, Replacement>,
    /// The keys of the streams that have had a live file.
    live_streams: HashSet<Arc<OsStr>>,
    /// By the key of a stream that never had one, that of the stream whose `olddir` it has turned out to be.
    olddir_origins: HashMap<Arc<OsStr>, Arc<OsStr>>,
    /// A hash of the settings that the verdicts follow. With any other, all files are compared again.
    settings_hash: Option<u64>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Replacement {
    end: u64,
    write_times: RangeInclusive<i64>,
}

/// Bytes at the start of a generation that are a copy in one reading, and the output of another run in the other.
#[derive(Clone, Debug, PartialEq)]
pub struct Repetition {
    /// Of the generation.
    pub id: u64,
    /// The offset at which the repeated bytes end.
    pub end: u64,
    pub original: Original,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Original {
    /// The ID of another generation of the listing. Both are read.
    Listed(u64),
    /// An earlier file at the same path, with its write times in microseconds since the Unix epoch.
    Replaced(RangeInclusive<i64>),
}

impl Identity {
    /// In nanoseconds since the Unix epoch.
    fn get_first_write_time(&self) -> i64 {
        self.write_history.get_write_time(0).saturating_mul(1000)
    }

    /// Whether the generation keeps its verdicts now that its file is `current`, which has the same lineage.
    pub fn is_settled_at(&self, current: &Fingerprint, has_named_group: bool) -> bool {
        !(self.needs_review(current) || (has_named_group && self.has_shorter_head(current)))
    }

    /// Whether the generation is unverified, or provisional and has grown to `current`.
    fn needs_review(&self, current: &Fingerprint) -> bool {
        let get_end = |file: &Fingerprint| file.get_end_mark().map_or(u64::MAX, |end| end.offset);
        self.is_unverified || (self.is_provisional && get_end(current) > get_end(&self.fingerprint))
    }

    /// Whether `current` has grown from so little, such as a banner, that a copy of another log may have overwritten it.
    fn has_shorter_head(&self, current: &Fingerprint) -> bool {
        self.fingerprint.head.len() < current.head.len()
    }

    /// Adds the current fingerprint to the write history. An archive's modification time may be that of the compression.
    pub fn record_growth(&mut self, cache: &Cache) {
        let file = &self.fingerprint;
        if file.compression.is_some() {
            return;
        }
        let is_dated = find_timed_line_end(&file.head).is_some();
        let max_span_count = match is_dated {
            true => MAX_DATED_SPAN_COUNT,
            false => MAX_UNDATED_SPAN_COUNT,
        };
        let modified = file.stamp.get_modified_micros();
        let history = Arc::make_mut(&mut self.write_history);
        let previous_time = history.get_write_time(u64::MAX);
        history.record_clock_step(file.get_used_size(), modified, file.stamp.changed / 1000);
        let is_new_span = history.add_listing(file.get_used_size(), modified, max_span_count);
        if std::mem::take(&mut self.is_copied) && is_new_span {
            history.mark_last_span_as_copied();
        }
        // In a dated log, undated lines after a pause are mostly the output of a crash, which is one write.
        if is_new_span && !(is_dated && history.has_resumed_after_pause()) {
            let now = std::time::UNIX_EPOCH
                .elapsed()
                .unwrap_or_default()
                .as_micros() as i64;
            // The change time is the earliest at which a listing can have seen the write, and the same for each reader.
            let change_time = modified.max(file.stamp.changed / 1000);
            history.backdate_last_span(if is_dated { now.min(change_time) } else { now });
        }
        if is_new_span && modified / HISTORY_SAVE_INTERVAL != previous_time / HISTORY_SAVE_INTERVAL
        {
            cache.mark_dirty();
        }
    }
}

/// The identity of `file`, unless its content has been replaced since.
pub(crate) fn find_identity<'a>(
    identities: &'a Identities,
    file: &Fingerprint,
) -> Option<&'a Identity> {
    let identity = identities.get(&file.stamp.get_file_id());
    identity.filter(|identity| identity.fingerprint.has_same_lineage(file))
}
