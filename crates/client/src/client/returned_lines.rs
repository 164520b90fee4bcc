//! Remembers the first lines that an export has returned, so that a resumption repeats none, and skips none
//! without a flag.
//!
//! The cursor is a time. A line without a timestamp gets another time if its node loses its write times, and can so
//! move past the cursor in either direction.

use super::summary::MISSING_LINES_REASON;
use compact_str::CompactString;
use foldhash::HashMap;
use insitu_model::coverage::NodeStatus;
use insitu_model::record::{LineKey, Record, Status, Summary};
use insitu_protocol::{FileLength, Resume};

/// Each takes 8 bytes.
const MAX_LINE_COUNT: u64 = 1_000_000;

/// A node and a generation.
type FileKey = (CompactString, u64);

/// The matches of the first snapshots that a resuming coordinator has ahead of the cursor.
pub(super) type PrecedingCounts = HashMap<FileKey, u64>;

#[derive(Default)]
pub(super) struct ReturnedLines {
    /// Of the first snapshots, by node and generation. A node with too many files is absent.
    first_lengths: HashMap<CompactString, HashMap<u64, FileLength>>,
    files: HashMap<FileKey, FileOffsets>,
    /// With those that are not remembered.
    line_count: u64,
    /// The value of `line_count` at the last resumption.
    earlier_line_count: u64,
}

#[derive(Default)]
struct FileOffsets {
    offsets: Vec<u64>,
    /// So many leading `offsets` were returned before the last resumption, and are sorted.
    earlier_count: usize,
    match_count: u64,
    /// The value of `match_count` at the last resumption.
    earlier_match_count: u64,
}

impl ReturnedLines {
    pub fn new(first_lengths: Vec<(String, Vec<FileLength>)>) -> ReturnedLines {
        let index_files = |(node, files): (String, Vec<FileLength>)| {
            let files = files.into_iter().map(|file| (file.generation, file));
            (node.into(), files.collect())
        };
        ReturnedLines {
            first_lengths: first_lengths.into_iter().map(index_files).collect(),
            ..ReturnedLines::default()
        }
    }

    pub fn begin_resumption(&mut self) {
        self.earlier_line_count = self.line_count;
        for file in self.files.values_mut() {
            file.offsets.sort_unstable();
            file.earlier_count = file.offsets.len();
            file.earlier_match_count = file.match_count;
        }
    }

    /// Adds those of `keys` that lie within the first snapshots to `counts`.
    pub fn count_preceding_lines(&self, keys: Vec<LineKey>, counts: &mut PrecedingCounts) {
        for LineKey { node, id, .. } in keys {
            if let Some(files) = self.first_lengths.get(&node)
                && let Some(file) = files.get(&id.generation)
                && file.length.is_none_or(|length| id.offset < length)
            {
                *counts.entry((node, id.generation)).or_default() += 1;
            }
        }
    }

    /// Whether a node that is `complete` in `summary` has more matches ahead of the cursor than were returned.
    fn has_skipped_line(&self, summary: &Summary, counts: &PrecedingCounts) -> bool {
        counts.iter().any(|(key @ (name, generation), &count)| {
            let returned_count = self
                .files
                .get(key)
                .map_or(0, |file| file.earlier_match_count);
            // A line that was being written was no event of the first snapshot.
            let fragment_count = u64::from(!self.first_lengths[name][generation].is_settled);
            count > returned_count + fragment_count
                && (summary.coverage.nodes.iter())
                    .any(|node| node.node == *name && node.status == NodeStatus::Complete)
        })
    }

    /// Removes from `records` the lines with the time and the node of `cursor` whose file is not of the first snapshot.
    /// Only IDs order those lines, and an edit such as `sed -i` gives returned lines new ones.
    pub fn remove_edited_ties(&self, records: &mut Vec<Record>, cursor: &LineKey) {
        let Some(first_files) = self.first_lengths.get(&cursor.node) else {
            return;
        };
        records.retain(|record| {
            record.as_line().is_none_or(|line| {
                (line.key.time, &line.key.node) != (cursor.time, &cursor.node)
                    || first_files.contains_key(&line.key.id.generation)
            })
        });
    }

    /// Removes the lines of earlier attempts from `records`, and remembers the others.
    pub fn remove_repeated_lines(&mut self, records: &mut Vec<Record>) {
        records.retain(|record| {
            let Record::Line(line) = record else {
                return true;
            };
            let (node, id) = (line.key.node.clone(), line.key.id);
            let file = self.files.entry((node, id.generation)).or_default();
            if file.offsets[..file.earlier_count]
                .binary_search(&id.offset)
                .is_ok()
            {
                return false;
            }
            self.line_count += 1;
            file.match_count += u64::from(!line.is_context);
            (file.offsets).extend((self.line_count <= MAX_LINE_COUNT).then_some(id.offset));
            true
        });
    }

    /// Takes the removed lines out of the `summary` of a resumed search, whose records `resume` describes.
    pub fn amend_summary(
        &self,
        summary: &mut Summary,
        resume: &Resume,
        preceding_counts: &PrecedingCounts,
    ) {
        let first_total = resume.lost.first_total;
        if summary.returned > resume.returned_count {
            if summary.count.total == summary.returned {
                summary.count.total = resume.returned_count.max(first_total.min(summary.returned));
                summary.count.certain = summary.count.total;
            }
            summary.returned = resume.returned_count;
        }
        if summary.status != Status::Truncated && self.has_skipped_line(summary, preceding_counts) {
            (summary.status, summary.count.exact) = (Status::Truncated, false);
            summary.reason = Some(MISSING_LINES_REASON.into());
        }
        if self.earlier_line_count > MAX_LINE_COUNT
            && resume.returned_count > first_total
            && summary.status != Status::Truncated
        {
            (summary.status, summary.count.exact) = (Status::Truncated, false);
            summary.reason = Some(format!(
                "the query was resumed after over {MAX_LINE_COUNT} lines and has more than were counted, so some may be repeated"
            ));
        }
    }
}
