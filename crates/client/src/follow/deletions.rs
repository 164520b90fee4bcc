//! Finds the late lines that a deletion has hidden, by leaving the fleet's count of their minute equal.

use super::returned_lines::get_file_key;
use super::{
    FETCH_LINE_COUNT, Follower, MAX_NAMED_NODE_COUNT, POLL_HORIZON, floor_time, format_node_filter,
    get_bucket_window, list_lost_nodes, select_worse,
};
use crate::runner::Stop;
use insitu_model::record::{Record, Status, Summary};
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::syntax::quote_value;
use insitu_query::time::{MINUTE, SECOND, Window, get_current_time};
use std::collections::{BTreeMap, BTreeSet};

/// The search of `node` after a deletion. New lines wait for it, so it has a limit whatever that of `followed` is.
fn build_node_search(followed: &Request, filter: &str, node: &str, window: Window) -> Request {
    let filter = format!("node:{} ({filter})", quote_value(node));
    let mut options = followed.options.clone();
    options.limit = Some(FETCH_LINE_COUNT);
    options.revisions = false;
    Request {
        operation: Operation::Search { filter, context: 0 },
        window,
        options,
    }
}

impl Follower<'_> {
    /// Searches each node that has deleted a file for new lines in that file's times, since it may have gained as many as
    /// it has lost. Returns the less complete of `summary` and those of its requests.
    pub(super) async fn fetch_cancelled_lines(
        &mut self,
        mut summary: Summary,
    ) -> Result<Summary, Stop> {
        let lost_nodes = list_lost_nodes(&summary.coverage);
        for (node, window) in self.known_files.unchecked_windows.clone() {
            let window = window.intersect(Window {
                until: Micros::MAX,
                ..self.request.window
            });
            let mut is_checked =
                !lost_nodes.contains(&node) && !self.runner.interrupt.is_cancelled();
            if is_checked && window.since < window.until {
                let has_node = |summary: &Summary| {
                    summary.status <= Status::Partial
                        && !list_lost_nodes(&summary.coverage).contains(&node)
                };
                let (minutes, search) = self.find_minutes_with_new_lines(&node, window).await?;
                is_checked = has_node(&search);
                self.add_failed_nodes(window, &search);
                summary = select_worse(summary, search);
                for minute in minutes {
                    let update = self
                        .update_minute(get_bucket_window(minute, MINUTE), true)
                        .await?;
                    is_checked &= has_node(&update);
                    summary = select_worse(summary, update);
                }
            }
            if is_checked {
                self.known_files.unchecked_windows.remove(&node);
            }
        }
        Ok(summary)
    }

    async fn find_minutes_with_new_lines(
        &self,
        node: &str,
        window: Window,
    ) -> Result<(BTreeSet<Micros>, Summary), Stop> {
        let request = build_node_search(self.request, self.filter, node, window);
        let add_minute = |minutes: &mut BTreeSet<Micros>, record| {
            let Record::Line(line) = record else { return };
            let is_left_out = self.skipped_lines.as_ref().is_some_and(|skipped_lines| {
                line.key < skipped_lines.first_key
                    && skipped_lines
                        .counted_lengths
                        .is_late(&line, &self.known_files)
                        != Some(true)
            });
            if !is_left_out
                && !self.known_files.may_be_edited_copy(&get_file_key(&line))
                && !self.returned_lines.is_known(&line)
            {
                minutes.insert(floor_time(line.key.time, MINUTE));
            }
        };
        self.runner.fold_records(request, add_minute).await
    }

    /// Fetches the minutes in which a node has fewer matches than it had. Returns the less complete of `summary` and
    /// those of its fetches.
    pub(super) async fn fetch_reduced_minutes(
        &mut self,
        mut summary: Summary,
    ) -> Result<Summary, Stop> {
        let by_node_start = (self.skipped_lines.as_ref())
            .map_or(Micros::MIN, |skipped_lines| skipped_lines.by_node_start);
        let buckets = Window {
            since: by_node_start,
            until: floor_time(get_current_time() - POLL_HORIZON, SECOND),
        };
        let reduced = self.list_reduced_counts(None, buckets, None).await?;
        let nodes = BTreeSet::from_iter(reduced.into_iter().map(|(_, node)| node));
        let mut reduced = Vec::new();
        for nodes in Vec::from_iter(nodes).chunks(MAX_NAMED_NODE_COUNT) {
            let nodes = BTreeSet::from_iter(nodes.iter().cloned());
            reduced.extend(
                self.list_reduced_counts(Some(&nodes), buckets, Some(MINUTE))
                    .await?,
            );
        }
        for minute in BTreeSet::from_iter(reduced.into_iter().map(|(minute, _)| minute)) {
            if self.runner.interrupt.is_cancelled() {
                break;
            }
            let update = self
                .update_minute(get_bucket_window(minute, MINUTE), true)
                .await?;
            summary = select_worse(summary, update);
        }
        Ok(summary)
    }

    /// Each `step` of `buckets`, or 0 without one, with each node that now has fewer matches in it. Without `nodes`,
    /// all are counted. A count that fails is repeated by the next sweep.
    async fn list_reduced_counts(
        &self,
        nodes: Option<&BTreeSet<String>>,
        buckets: Window,
        step: Option<Micros>,
    ) -> Result<Vec<(Micros, String)>, Stop> {
        let window = Window {
            since: buckets.since.max(self.request.window.since),
            ..buckets
        };
        let mut known_counts: BTreeMap<(Micros, &String), u64> = BTreeMap::new();
        for ((bucket, node), count) in self.fetched_counts.list_counts(buckets) {
            if let Some(node) = node
                .as_ref()
                .filter(|node| nodes.is_none_or(|nodes| nodes.contains(*node)))
            {
                let time = step.map_or(0, |step| floor_time(*bucket, step));
                *known_counts.entry((time, node)).or_default() += count;
            }
        }
        if known_counts.is_empty() || window.since >= window.until {
            return Ok(Vec::new());
        }
        let filter = match nodes {
            Some(nodes) => format!("{} ({})", format_node_filter(nodes), self.filter),
            None => self.filter.to_owned(),
        };
        let (counts, summary) = self.count_filter(&filter, window, step, true).await?;
        let lost_nodes = list_lost_nodes(&summary.coverage);
        let is_reduced = |((time, node), known_count): &((Micros, &String), u64)| {
            let count = counts.0.get(&(*time, Some((*node).clone())));
            summary.status <= Status::Partial
                && !lost_nodes.contains(*node)
                && count.unwrap_or(&0) < known_count
        };
        let reduced = known_counts.into_iter().filter(is_reduced);
        Ok(Vec::from_iter(
            reduced.map(|((time, node), _)| (time, node.clone())),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_model::request::Options;

    #[test]
    fn search_after_a_deletion_reads_at_most_one_fetch() {
        for limit in [None, Some(0), Some(u64::MAX)] {
            let followed = Request {
                operation: Operation::Search {
                    filter: "*".into(),
                    context: 0,
                },
                window: Window::ALL,
                options: Options {
                    limit,
                    ..Options::default()
                },
            };
            let search = build_node_search(&followed, "*", "web", Window::ALL);
            assert_eq!(search.options.limit, Some(FETCH_LINE_COUNT));
        }
    }
}
