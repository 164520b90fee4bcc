//! Counts the lines that `--limit` left out: at the start, and for a node that was missing then, when it returns.

use super::counted_lengths::CountedLengths;
use super::node_counts::{NodeCounts, is_included};
use super::skipped_lines::{SkippedLines, create_min_key};
use super::{
    Follower, MAX_NAMED_NODE_COUNT, floor_time, format_node_filter, list_lost_nodes, select_lines,
};
use crate::runner::Stop;
use insitu_model::coverage::Coverage;
use insitu_model::record::{Line, LineKey, Status, Summary};
use insitu_model::request::Operation;
use insitu_query::Micros;
use insitu_query::time::{MINUTE, SECOND, Window, get_current_time};
use std::collections::BTreeSet;

/// The time between two attempts to count, each of which covers the whole window.
const RETRY_INTERVAL: Micros = 10 * SECOND;

/// A line dated from the start until this long after a count may have been written since the start, so it is never
/// left out.
const MAX_CLOCK_LEAD: Micros = MINUTE;

/// Whether the request with `summary` has covered all of `nodes`.
fn is_counted(summary: &Summary, nodes: &BTreeSet<String>) -> bool {
    summary.status <= Status::Partial && list_lost_nodes(&summary.coverage).is_disjoint(nodes)
}

/// A bucket that splits those of `counts` in two halves, if it has two.
fn find_middle_bucket(counts: &NodeCounts) -> Option<Micros> {
    let mut buckets = Vec::from_iter(counts.0.keys().map(|(bucket, _)| *bucket));
    buckets.dedup();
    (buckets.len() > 1).then(|| buckets[buckets.len() / 2])
}

/// `filter` for only `nodes` of `all_nodes`. It first shortens `nodes` if that would name too many.
fn restrict_filter<'a>(
    filter: &str,
    nodes: &mut BTreeSet<String>,
    all_nodes: impl Iterator<Item = &'a String>,
) -> String {
    let other_nodes = Vec::from_iter(all_nodes.filter(|node| !nodes.contains(*node)));
    match other_nodes.len() {
        0 => filter.to_owned(),
        1..=MAX_NAMED_NODE_COUNT => format!("not {} ({filter})", format_node_filter(other_nodes)),
        _ => {
            *nodes = nodes.iter().take(MAX_NAMED_NODE_COUNT).cloned().collect();
            format!("{} ({filter})", format_node_filter(&*nodes))
        }
    }
}

impl Follower<'_> {
    /// Counts the matches before `first_key`. `lines` and `summary` are the result of the search that began at `start`.
    pub(super) async fn count_skipped_lines(
        &mut self,
        first_key: LineKey,
        lines: &[Line],
        summary: &Summary,
        start: Micros,
    ) -> Result<(), Stop> {
        let skipped_lines = SkippedLines::new(first_key, lines, summary, start);
        let end_key = skipped_lines.first_key.clone();
        self.skipped_lines = Some(skipped_lines);
        self.count_new_nodes(&summary.coverage, &end_key).await
    }

    /// Counts the left-out lines of the nodes that `coverage` is the first to include.
    pub(super) async fn count_returned_nodes(&mut self, coverage: &Coverage) -> Result<(), Stop> {
        let Some(skipped_lines) = &self.skipped_lines else {
            return Ok(());
        };
        // A line from the future must not hide those that were written since the start.
        let end_key = create_min_key(skipped_lines.start);
        self.count_new_nodes(coverage, &end_key).await
    }

    /// Takes the lines before `end_key` and their node's first key as left out, on the uncounted nodes that `coverage` includes.
    async fn count_new_nodes(
        &mut self,
        coverage: &Coverage,
        end_key: &LineKey,
    ) -> Result<(), Stop> {
        let mut lost_nodes = list_lost_nodes(coverage);
        lost_nodes.extend(
            self.unsearched_nodes
                .iter()
                .flat_map(|nodes| nodes.names.clone()),
        );
        while let Some(skipped_lines) = &self.skipped_lines {
            let mut nodes = &skipped_lines.uncounted_nodes - &lost_nodes;
            let get_end_key = |node: &String| skipped_lines.get_first_key(node).min(end_key);
            let end_key = nodes.first().map(get_end_key);
            let Some(end_key) = end_key.filter(|_| get_current_time() >= skipped_lines.retry_time)
            else {
                break;
            };
            nodes.retain(|node| get_end_key(node) == end_key);
            let all_nodes = coverage.nodes.iter().map(|node| &node.node);
            let filter = restrict_filter(self.filter, &mut nodes, all_nodes);
            let result = self
                .count_nodes(skipped_lines, &nodes, filter, end_key)
                .await?;
            let Some(skipped_lines) = &mut self.skipped_lines else {
                break;
            };
            match result {
                Ok((mut counts, lengths)) => {
                    let recounting_nodes = lengths
                        .list_recounting_nodes(&skipped_lines.counted_lengths, &self.known_files);
                    skipped_lines.counted_lengths.add_nodes(lengths);
                    let current = Window {
                        since: skipped_lines.start + 1,
                        until: get_current_time() + MAX_CLOCK_LEAD,
                    };
                    counts.remove_counts(current, |_| true);
                    skipped_lines.add_counts(&counts);
                    // Their counts include the late lines since the first count, which a sweep must still fetch.
                    counts.remove_counts(Window::ALL, |(_, node)| {
                        !is_included(node.as_ref(), &recounting_nodes)
                    });
                    self.fetched_counts.add_counts(&counts);
                    skipped_lines
                        .uncounted_nodes
                        .retain(|node| !nodes.contains(node));
                }
                Err(_) if self.runner.interrupt.is_cancelled() => break,
                // The other nodes do not wait for those that were lost meanwhile.
                Err(summary) if summary.status <= Status::Partial => {
                    lost_nodes.extend(list_lost_nodes(&summary.coverage));
                }
                Err(summary) => {
                    skipped_lines.failure = Some(summary.reason.unwrap_or_default());
                    skipped_lines.retry_time = get_current_time() + RETRY_INTERVAL;
                }
            }
        }
        Ok(())
    }

    /// The matches of `filter` before `end_key` by bucket, or the summary of a request that has not covered `nodes`.
    async fn count_nodes(
        &self,
        skipped_lines: &SkippedLines,
        nodes: &BTreeSet<String>,
        filter: String,
        end_key: &LineKey,
    ) -> Result<Result<(NodeCounts, CountedLengths), Summary>, Stop> {
        let since = self.request.window.since;
        let start = skipped_lines.start;
        let next_second = floor_time(start, SECOND) + SECOND;
        let is_after_start_in_its_second = |time| (start..next_second).contains(&time);
        let mut bounds = [
            start,
            next_second,
            since,
            skipped_lines.by_node_start,
            skipped_lines.seconds_start,
            end_key.time,
        ]
        .map(|time| time.min(end_key.time).max(since));
        bounds.sort_unstable();
        let mut windows = Vec::from_iter(
            bounds
                .array_windows()
                .map(|&[since, until]| Window { since, until }),
        );
        windows.retain(|window| {
            window.since < window.until && !is_after_start_in_its_second(window.since)
        });
        let mut counts = NodeCounts::default();
        let mut lengths = CountedLengths::new(nodes.clone());
        while let Some(window) = windows.pop() {
            let step = skipped_lines.get_step(window.since);
            let is_by_node = window.since >= skipped_lines.by_node_start;
            let (part, summary) = self
                .count_filter(&filter, window, Some(step), is_by_node)
                .await?;
            lengths.add_listings(&summary);
            match find_middle_bucket(&part) {
                _ if is_counted(&summary, nodes) => counts.add_counts(&part),
                // An aggregate has a limit in bytes.
                Some(middle)
                    if summary.status == Status::Truncated
                        && !self.runner.interrupt.is_cancelled() =>
                {
                    windows.push(Window {
                        until: middle,
                        ..window
                    });
                    windows.push(Window {
                        since: middle,
                        ..window
                    });
                }
                _ => return Ok(Err(summary)),
            }
        }
        if end_key.node.is_empty() || is_after_start_in_its_second(end_key.time) {
            return Ok(Ok((counts, lengths)));
        }
        // Of the lines that have the time of the first returned line, only those with smaller keys were left out.
        let window = Window {
            since: end_key.time,
            until: end_key.time + 1,
        };
        let operation = Operation::Search { filter, context: 0 };
        let (records, summary) = self
            .runner
            .collect(self.build_request(operation, window))
            .await?;
        if !is_counted(&summary, nodes) {
            return Ok(Err(summary));
        }
        for line in select_lines(records)
            .iter()
            .filter(|line| line.key < *end_key)
        {
            counts.add_count(skipped_lines.get_count_key(line), 1);
        }
        lengths.add_listings(&summary);
        Ok(Ok((counts, lengths)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::syntax::parse_filter;

    #[test]
    fn filter_for_any_part_of_a_large_fleet_is_valid() {
        let all_nodes = Vec::from_iter(
            (0..2_000).map(|index| format!("ip-10-0-0-{index}.eu-west-1.compute.internal")),
        );
        for (node_count, expected_count) in [(1, 1), (1_000, 100), (1_999, 1_999), (2_000, 2_000)] {
            let mut nodes = BTreeSet::from_iter(all_nodes[..node_count].iter().cloned());
            parse_filter(&restrict_filter("failed", &mut nodes, all_nodes.iter())).unwrap();
            assert_eq!(nodes.len(), expected_count);
        }
    }
}
