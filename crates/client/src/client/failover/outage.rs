//! Continues a result after all coordinators have failed, as in a restart of all agents, or ends it with a summary.

use super::{BatchSender, Failover};
use crate::client::ClientError;
use crate::client::records::BufferedRecords;
use insitu_model::coverage::{Coverage, Gap, GapReason, NodeCoverage, NodeStatus, Round};
use insitu_model::record::{Count, Progress, Record, Stats, Status, Summary};
use insitu_protocol::Losses;
use insitu_protocol::runtime::{run_until, to_duration};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const RETRY_PERIOD: Duration = Duration::from_millis(500);
/// After the first coordinator is back, the other nodes have this long to start. A lost node stays lost.
const START_TIMEOUT: Duration = Duration::from_secs(10);

/// It lasts until the user gets further records.
pub(super) struct Outage {
    started: Instant,
    /// When a coordinator first ran the query again.
    first_answer: Option<Instant>,
}

impl Failover {
    /// Call when no coordinator is left after `error`. Returns whether to try them all again. Fails with `error` unless
    /// the user has a revision or a part of the result, which otherwise gets its summary.
    pub(super) async fn wait_out_outage(
        &mut self,
        error: ClientError,
        output: &BatchSender,
    ) -> Result<bool, ClientError> {
        // A follower repeats its poll. An agent that is starting may reject the query.
        if !self.returned_records.has_records()
            || self.request.options.follow.is_some()
            || !(error.is_outage() || self.outage.is_some())
        {
            return Err(error);
        }
        if self.outage.is_none() {
            let progress = Progress {
                round: Round::Fetch,
                finished_node_count: 0,
                node_count: self.list_node_names().len() as u32,
                waiting_for: Vec::new(),
                notices: vec![format!("{error}; trying again until --timeout")],
            };
            output.send(Ok(vec![Record::Progress(progress)])).await.ok();
        }
        let outage = self.outage.get_or_insert(Outage {
            started: Instant::now(),
            first_answer: None,
        });
        let options = &self.request.options;
        let started = options.limit.map_or(outage.started, |_| self.started);
        if started.elapsed() < to_duration(options.timeout) && self.restart_attempts().await {
            return Ok(true);
        }
        output.send(Ok(self.summarize_outage(&error))).await.ok();
        Ok(false)
    }

    /// Whether the attempt that reports `losses` should be repeated, since it lacks nodes that may still be starting.
    pub(super) fn lacks_starting_nodes(&mut self, losses: &Losses) -> bool {
        let (Some(outage), Some(resume)) = (&mut self.outage, &self.returned_records.resume) else {
            return false;
        };
        let first_answer = *outage.first_answer.get_or_insert_with(Instant::now);
        let is_down = |reason| matches!(reason, GapReason::Unreachable | GapReason::Stalled);
        let count_down =
            |losses: &Losses| losses.nodes.iter().filter(|it| is_down(it.reason)).count();
        count_down(losses) > count_down(&resume.lost)
            && first_answer.elapsed() < START_TIMEOUT
            && !self.interrupt.is_cancelled()
    }

    /// Ends all attempts, and makes every coordinator a candidate after [`RETRY_PERIOD`]. False after an interrupt.
    pub(super) async fn restart_attempts(&mut self) -> bool {
        self.race.attempts.clear();
        self.failed_coordinators.clear();
        self.rejection_count = 0;
        (self.candidates, self.dial_count) = self
            .client
            .preferences
            .list_candidates(&*self.client.runtime);
        run_until(self.interrupt.cancelled(), sleep(RETRY_PERIOD))
            .await
            .is_none()
    }

    /// Without an inventory, the client knows only its coordinators.
    fn list_node_names(&self) -> Vec<String> {
        match &self.client.inventory {
            Some(pinned) => (pinned.content.list_active_nodes())
                .map(|node| node.name.clone())
                .collect(),
            None => (self.client.coordinators.iter())
                .map(|(name, _)| name.clone())
                .collect(),
        }
    }

    /// The best revision as the final one, or else a final summary that claims no range of any node.
    fn summarize_outage(&mut self, error: &ClientError) -> Vec<Record> {
        let mut window = self.request.window;
        window.until = window.until.min(self.client.runtime.get_time());
        let build_node = |node| NodeCoverage {
            node,
            status: NodeStatus::Missing,
            reason: Some(GapReason::Unreachable),
            ranges: Vec::new(),
            gaps: vec![Gap {
                window,
                reason: GapReason::Unreachable,
                path: None,
                round: None,
                detail: None,
            }],
            deleted: Vec::new(),
            services: Vec::new(),
            assumed: Vec::new(),
            last_seen: None,
        };
        let refusal = Summary {
            clocks: Default::default(),
            revision: 1,
            is_final: true,
            status: Status::Refused,
            reason: None,
            retry_after_ms: None,
            count: Count::default(),
            returned: 0,
            notices: Vec::new(),
            step_counts: Vec::new(),
            first_seen: None,
            groups: None,
            coverage: Coverage {
                window: self.request.window,
                timeline_window: None,
                expired_window: None,
                nodes: self.list_node_names().into_iter().map(build_node).collect(),
            },
            stats: Stats {
                elapsed_ms: self.started.elapsed().as_secs_f64() * 1e3,
                ..Stats::default()
            },
            plan: None,
            files: Vec::new(),
        };
        // That gives it the status `truncated`, and the counts of the returned records.
        let mut records = self.returned_records.accept_records(
            &self.request,
            vec![Record::Summary(Box::new(refusal))],
            &mut BufferedRecords::default(),
        );
        if let Some(Record::Summary(summary)) = records.last_mut() {
            summary.reason = Some(format!("the result ends early, since {error}"));
        }
        records
    }
}
