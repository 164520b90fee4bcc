//! Counts the lines that `--limit` left out: at the start, and for a node that was missing then, when it returns.

use super::node_counts::NodeCounts;
use super::skipped_lines::SkippedLines;
use super::{Follower, list_lost_nodes, select_lines};
use crate::runner::Stop;
use insitu_model::coverage::Coverage;
use insitu_model::record::{EventId, Line, LineKey, Status, Summary};
use insitu_model::request::Operation;
use insitu_query::Micros;
use insitu_query::syntax::quote_value;
use insitu_query::time::{MINUTE, SECOND, Window, get_current_time};
use std::collections::BTreeSet;

/// The time between two attempts to count, each of which covers the whole window.
const RETRY_INTERVAL: Micros = 10 * SECOND;

/// Whether the request with `summary` has covered all of `nodes`.
fn is_counted(summary: &Summary, nodes: &BTreeSet<String>) -> bool {
    summary.status <= Status::Partial && list_lost_nodes(&summary.coverage).is_disjoint(nodes)
}

impl Follower<'_> {
    /// Counts the matches before `lines`, the result with `summary` of the search that began at `start`.
    pub(super) async fn count_skipped_lines(
        &mut self,
        lines: &[Line],
        summary: &Summary,
        start: Micros,
    ) -> Result<(), Stop> {
        let start_key = LineKey {
            time: start,
            node: "".into(),
            id: EventId {
                generation: 0,
                offset: 0,
            },
        };
        // A line from the future must not hide those that are written before its time comes.
        let first_key = lines
            .last()
            .map(|line| line.key.clone())
            .filter(|key| key.time < start)
            .unwrap_or(start_key);
        let nodes = summary.coverage.nodes.iter().map(|node| node.node.clone());
        self.skipped_lines = Some(SkippedLines::new(
            first_key,
            lines,
            nodes.collect(),
            summary.count.total,
        ));
        self.count_returned_nodes(&summary.coverage).await
    }

    /// Counts the left-out lines of the nodes that `coverage` is the first to include.
    pub(super) async fn count_returned_nodes(&mut self, coverage: &Coverage) -> Result<(), Stop> {
        let Some(skipped_lines) = &self.skipped_lines else {
            return Ok(());
        };
        let nodes = &skipped_lines.uncounted_nodes - &list_lost_nodes(coverage);
        if nodes.is_empty() || get_current_time() < skipped_lines.retry_time {
            return Ok(());
        }
        let counts = self.count_nodes(skipped_lines, &nodes, coverage).await?;
        if let Some(skipped_lines) = &mut self.skipped_lines {
            let Some(counts) = counts else {
                skipped_lines.retry_time = get_current_time() + RETRY_INTERVAL;
                return Ok(());
            };
            self.fetched_counts.add_counts(&counts);
            skipped_lines.add_counts(&counts);
            skipped_lines
                .uncounted_nodes
                .retain(|node| !nodes.contains(node));
        }
        Ok(())
    }

    /// The left-out lines of `nodes` by bucket, or `None` if one of them did not answer.
    async fn count_nodes(
        &self,
        skipped_lines: &SkippedLines,
        nodes: &BTreeSet<String>,
        coverage: &Coverage,
    ) -> Result<Option<NodeCounts>, Stop> {
        let mut filter = self.filter.to_owned();
        let other_nodes = coverage
            .nodes
            .iter()
            .map(|node| &node.node)
            .filter(|node| !nodes.contains(*node));
        let other_nodes: Vec<String> = other_nodes.map(|node| quote_value(node)).collect();
        if !other_nodes.is_empty() {
            filter = format!("not node:({}) ({filter})", other_nodes.join(" or "));
        }
        let first_key = &skipped_lines.first_key;
        let since = self.request.window.since;
        let seconds_start = skipped_lines.seconds_start.max(since);
        let mut counts = NodeCounts::default();
        for (since, until, step) in [
            (since, seconds_start, MINUTE),
            (seconds_start, first_key.time, SECOND),
        ] {
            if since < until {
                let (step_counts, summary) = self
                    .count_filter(
                        &filter,
                        Window { since, until },
                        step,
                        skipped_lines.is_by_node,
                    )
                    .await?;
                if !is_counted(&summary, nodes) {
                    return Ok(None);
                }
                counts.add_counts(&step_counts);
            }
        }
        // Of the lines that have the time of the first returned line, only those with smaller keys were left out.
        let window = Window {
            since: first_key.time,
            until: first_key.time + 1,
        };
        let operation = Operation::Search { filter, context: 0 };
        let (records, summary) = self
            .runner
            .collect(self.build_request(operation, window))
            .await?;
        if !is_counted(&summary, nodes) {
            return Ok(None);
        }
        for line in select_lines(records)
            .iter()
            .filter(|line| line.key < *first_key)
        {
            counts.add_count(skipped_lines.get_count_key(line), 1);
        }
        Ok(Some(counts))
    }
}
