//! Counts the matches that a follower's `--limit` has left out.

use super::returned_lines::{FileKey, get_file_key};
use foldhash::HashMap;
use insitu_model::coverage::GapReason;
use insitu_model::follow::StartLimit;
use insitu_model::record::{Line, Status, Summary};
use insitu_query::Micros;
use insitu_query::time::{SECOND, Window};

/// The limit leaves out no line of a late node that is dated this shortly before the start, unless it has left out such
/// lines of the others.
const START_MARGIN: Micros = 10 * SECOND;

pub struct LeftOutLines {
    pub line_count: u64,
    pub is_exact: bool,
    /// For the nodes that the first search has lacked.
    pub start_limit: Option<StartLimit>,
    /// Of the files in which the first search has counted matches, if it has left out any.
    counted_lengths: HashMap<FileKey, u64>,
}

/// Below its `limit`, a search lacks counted lines only if it has lost them in the fetch. A later poll returns those.
fn count_left_out_lines(limit: Option<u64>, returned_count: u64, total: u64) -> u64 {
    match limit.is_some_and(|limit| returned_count >= limit) {
        true => total.saturating_sub(returned_count),
        false => 0,
    }
}

/// Whether the count of `summary` may include matches that a later poll returns or counts again.
fn has_unsettled_count(summary: &Summary) -> bool {
    let mut nodes = summary.coverage.nodes.iter();
    summary.status > Status::Partial
        || nodes.any(|node| {
            let has_sharing_gap = node.gaps.iter().any(|it| it.reason == GapReason::Inventory);
            !node.ranges.is_empty() && (has_sharing_gap || !super::run_coverage::has_answered(node))
        })
}

impl LeftOutLines {
    /// `first` is the summary of the first search, which began at `start`. It has `returned_count` lines from `oldest_time` on.
    pub fn new(
        limit: Option<u64>,
        first: &Summary,
        returned_count: u64,
        (oldest_time, start): (Option<Micros>, Micros),
    ) -> LeftOutLines {
        let line_count = count_left_out_lines(limit, returned_count, first.count.total);
        let since = match line_count {
            0 => Micros::MIN,
            _ => oldest_time.unwrap_or(start).min(start),
        };
        let until = since.max(start - START_MARGIN);
        let listings = first.files.iter().filter(|_| line_count > 0);
        let counted_lengths = listings.flat_map(|(node, files)| {
            let counted = files.iter().filter(|file| file.has_matches);
            counted.map(|file| {
                (
                    (node.clone(), file.generation),
                    file.length.unwrap_or(u64::MAX),
                )
            })
        });
        LeftOutLines {
            line_count,
            is_exact: line_count == 0 || !has_unsettled_count(first),
            start_limit: limit.map(|limit| StartLimit {
                limit,
                window: Window { since, until },
            }),
            counted_lengths: counted_lengths.collect(),
        }
    }

    /// `summary` is that of a poll with `returned_count` lines, which was the first of some node.
    pub fn add_late_start(&mut self, summary: &Summary, returned_count: u64) {
        let line_count = summary.count.total.saturating_sub(returned_count);
        match has_unsettled_count(summary) {
            true => self.is_exact &= line_count == 0 || self.start_limit.is_none(),
            false => self.line_count += line_count * u64::from(self.start_limit.is_some()),
        }
    }

    /// Whether `line` was on disk at the first search.
    pub fn may_include(&self, line: &Line) -> bool {
        !self.counted_lengths.is_empty()
            && self.counted_lengths.get(&get_file_key(line)) > Some(&line.key.id.offset)
    }

    /// A line that [`Self::may_include`] was returned. If `has_changed`, it may not have matched at the first search.
    pub fn remove_line(&mut self, has_changed: bool) {
        self.line_count = self.line_count.saturating_sub(1);
        self.is_exact &= !has_changed;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_that_are_lost_in_the_first_fetch_are_not_left_out() {
        let counts = [None, Some(100), Some(20)].map(|limit| count_left_out_lines(limit, 20, 300));
        assert_eq!(counts, [0, 0, 280]);
    }
}
