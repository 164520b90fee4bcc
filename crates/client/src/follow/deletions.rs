//! Finds the late lines that a deletion on another node has hidden, by leaving the fleet's count of their minute equal.

use super::{Follower, POLL_HORIZON, floor_time, get_bucket_window, list_lost_nodes, select_worse};
use crate::runner::Stop;
use insitu_model::record::{Status, Summary};
use insitu_query::Micros;
use insitu_query::syntax::quote_value;
use insitu_query::time::{MINUTE, SECOND, Window, get_current_time};
use std::collections::{BTreeMap, BTreeSet};

impl Follower<'_> {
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
        if nodes.is_empty() {
            return Ok(summary);
        }
        let reduced = self
            .list_reduced_counts(Some(&nodes), buckets, Some(MINUTE))
            .await?;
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
            Some(nodes) => {
                let names = Vec::from_iter(nodes.iter().map(|node| quote_value(node)));
                format!("node:({}) ({})", names.join(" or "), self.filter)
            }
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
