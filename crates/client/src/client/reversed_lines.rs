//! Streams a reversed search. Another coordinator starts it from the beginning, and the user gets only its further lines.

use compact_str::CompactString;
use foldhash::HashMap;
use foldhash::fast::FixedState;
use insitu_model::coverage::{NodeStatus, Round};
use insitu_model::record::{LineKey, Record, Status, Summary};
use std::hash::BuildHasher;

/// By node, the number of some lines and the sum of their keys' hashes.
#[derive(Default)]
pub(super) struct LineDigests(HashMap<CompactString, (u64, u64)>);

impl LineDigests {
    fn add_key(&mut self, key: &LineKey) {
        let (count, sum) = self.0.entry(key.node.clone()).or_default();
        *count += 1;
        *sum = sum.wrapping_add(FixedState::default().hash_one(key));
    }
}

/// The lines that the user has.
#[derive(Default)]
pub(super) struct ReversedLines {
    last_key: Option<LineKey>,
    pub count: u64,
    digests: LineDigests,
}

impl ReversedLines {
    /// Returns those of `records` that the user lacks. `sent` has the lines of their coordinator up to the user's last.
    pub fn accept_records(
        &mut self,
        mut records: Vec<Record>,
        limit: u64,
        sent: &mut LineDigests,
    ) -> Vec<Record> {
        records.retain(|record| {
            let Record::Line(line) = record else {
                return true;
            };
            let is_new = self.last_key.as_ref() < Some(&line.key);
            if is_new && self.count == limit {
                return false;
            }
            sent.add_key(&line.key);
            if is_new {
                self.digests.add_key(&line.key);
                self.count += 1;
                self.last_key = Some(line.key.clone());
            }
            is_new
        });
        if let Some(Record::Summary(summary)) = records.last_mut() {
            self.amend_summary(summary, sent);
        }
        records
    }

    /// Makes `summary` true of the lines of earlier coordinators too.
    fn amend_summary(&self, summary: &mut Summary, sent: &LineDigests) {
        summary.returned = self.count;
        let mut has_changed = summary.status == Status::Refused && self.count > 0;
        for node in &mut summary.coverage.nodes {
            let [returned, sent] =
                [&self.digests, sent].map(|digests| digests.0.get(node.node.as_str()));
            match (node.status, returned) {
                _ if returned == sent => {}
                (NodeStatus::Missing, Some((count, _))) => {
                    node.status = NodeStatus::Partial;
                    (node.gaps.iter_mut()).for_each(|gap| gap.round = Some(Round::Fetch));
                    summary.count.total += count;
                    summary.count.certain += count;
                }
                _ => has_changed = true,
            }
        }
        if has_changed {
            let reason = "the query lost its coordinator, and the next one did not find the same oldest lines";
            (summary.status, summary.reason) = (Status::Truncated, Some(reason.into()));
            summary.retry_after_ms = None;
            summary.count.total = summary.count.total.max(self.count);
            summary.count.certain = summary.count.total;
            summary.count.exact = false;
        }
    }
}
