//! Waits until the nodes have indexed their logs.

use crate::runner::{Runner, Stop};
use foldhash::HashMap;
use insitu_model::coverage::Round;
use insitu_model::record::{NodeReport, Progress, Record, Summary};
use insitu_model::request::Request;
use insitu_query::Micros;
use std::time::Duration;
use tokio::time::Instant;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Sets `target_bytes` to 0 once a node has indexed that many. The lag of a busy node need never be 0, so the target is
/// the smallest size that its logs have had: compression and deletion shrink them.
fn update_target(target_bytes: &mut u64, log_bytes: u64, lag_bytes: u64) {
    *target_bytes = log_bytes.min(*target_bytes);
    if log_bytes.saturating_sub(lag_bytes) >= *target_bytes {
        *target_bytes = 0;
    }
}

pub async fn wait_until_indexed(
    runner: &Runner<'_>,
    request: &Request,
    timeout: Option<Micros>,
) -> Result<Summary, Stop> {
    let deadline =
        timeout.map(|timeout| Instant::now() + Duration::from_micros(timeout.unsigned_abs()));
    let mut target_bytes: HashMap<String, u64> = HashMap::default();
    loop {
        let (records, mut summary) = runner.collect(request.clone()).await?;
        let mut waiting_for = Vec::new();
        for record in &records {
            let Record::Node(NodeReport {
                node,
                health: Ok(health),
            }) = record
            else {
                continue;
            };
            let (log_bytes, lag_bytes) = (health.store.log_bytes, health.store.index_lag_bytes);
            let target = target_bytes.entry(node.clone()).or_insert(log_bytes);
            update_target(target, log_bytes, lag_bytes);
            if *target > 0 {
                waiting_for.push(node.clone());
            }
        }
        let is_expired =
            runner.interrupt.is_cancelled() || deadline.is_some_and(|end| Instant::now() >= end);
        if waiting_for.is_empty() || is_expired {
            if let Some(node) = waiting_for.first() {
                summary.truncate(format!(
                    "{} nodes are still indexing, such as {node}",
                    waiting_for.len()
                ));
            }
            runner.send(records).await?;
            return Ok(summary);
        }
        let (node_count, finished_node_count) = (
            records.len() as u32,
            (records.len() - waiting_for.len()) as u32,
        );
        let progress = Progress {
            round: Round::Count,
            finished_node_count,
            node_count,
            waiting_for,
            notices: Vec::new(),
        };
        runner.send(vec![Record::Progress(progress)]).await?;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn target_is_reached_on_a_busy_node_whose_logs_were_compressed() {
        let mut target_bytes = 1_000;
        let targets = [(1_010, 900), (300, 200), (305, 10), (320, 10), (330, 100)].map(
            |(log_bytes, lag_bytes)| {
                update_target(&mut target_bytes, log_bytes, lag_bytes);
                target_bytes
            },
        );
        assert_eq!(targets, [1_000, 300, 300, 0, 0]);
    }
}
