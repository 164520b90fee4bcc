//! Repeats the first search when a node that it has lacked returns, so that `--limit` applies to that node too.

use super::counted_lengths::CountedLengths;
use super::skipped_lines::SkippedLines;
use super::{Follower, POLL_HORIZON, list_lost_nodes, search_newest_lines};
use crate::runner::Stop;
use insitu_model::coverage::Coverage;
use insitu_model::record::{Line, Status, Summary};
use insitu_query::Micros;
use insitu_query::time::Window;
use std::collections::BTreeSet;

pub struct UnsearchedNodes {
    pub names: BTreeSet<String>,
    /// When the first search began.
    start: Micros,
}

impl UnsearchedNodes {
    /// `None` if the search with `summary` has lacked no node.
    pub fn new(summary: &Summary, start: Micros) -> Option<UnsearchedNodes> {
        let names = list_lost_nodes(&summary.coverage);
        (!names.is_empty()).then_some(UnsearchedNodes { names, start })
    }

    pub fn may_leave_out(&self, line: &Line) -> bool {
        line.key.time < self.start && self.names.contains(line.key.node.as_str())
    }
}

impl Follower<'_> {
    /// Applies `--limit` to the unsearched nodes that `coverage`, of a count of `window`, includes.
    pub(super) async fn search_returned_nodes(
        &mut self,
        window: Window,
        coverage: &Coverage,
    ) -> Result<(), Stop> {
        let has_returned =
            |nodes: &mut UnsearchedNodes| !nodes.names.is_subset(&list_lost_nodes(coverage));
        let Some(UnsearchedNodes { names, start }) = self.unsearched_nodes.take_if(has_returned)
        else {
            return Ok(());
        };
        let mut request = self.request.clone();
        // A later line may have been written since the start.
        request.window.until = (start - POLL_HORIZON).max(request.window.since);
        let (batches, first_key, summary) =
            search_newest_lines(self.runner, &request, start).await?;
        self.add_failed_nodes(window, &summary);
        if self.runner.interrupt.is_cancelled() {
            self.unsearched_nodes = Some(UnsearchedNodes { names, start });
            return Ok(());
        }
        let lost_names = &names & &list_lost_nodes(&summary.coverage);
        if let Some(first_key) = first_key.filter(|_| summary.status <= Status::Partial) {
            let skipped_lines = self.skipped_lines.get_or_insert_with(|| {
                let mut lines = batches.last_batch;
                lines.retain(|line| names.contains(line.key.node.as_str()));
                let mut skipped_lines =
                    SkippedLines::new(first_key.clone(), &lines, &summary, start);
                // Without lengths, no line of the other nodes is left out.
                skipped_lines.counted_lengths =
                    CountedLengths::new(&skipped_lines.uncounted_nodes - &names);
                skipped_lines.uncounted_nodes.clone_from(&names);
                skipped_lines
            });
            for node in &names - &lost_names {
                let key = first_key.clone().max(skipped_lines.first_key.clone());
                skipped_lines.node_first_keys.insert(node, key);
            }
        }
        self.unsearched_nodes = (!lost_names.is_empty()).then_some(UnsearchedNodes {
            names: lost_names,
            start,
        });
        self.count_returned_nodes(&summary.coverage).await
    }
}
