//! A pattern query: its join round, and the pages of its winners.

use super::planner::{Shuffle, plan_shuffle};
use super::selection::Selections;
use super::{Coordinator, run_call};
use crate::agent::session::Session;
use crate::fanout::{CallControl, Link, Links, race_attempts};
use crate::leaf::ENCODED_TUPLE_BYTES;
use crate::owner::{MAX_TIED_WINNERS, Matcher, get_join_memory, join_locally, join_partition};
use crate::protocol::{Call, Cursor, JoinTask, NodeIndex, Partition, Reply, Task};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use insitu_join::JoinResult;
use insitu_model::aggregate::AggregateSpec;
use insitu_model::coverage::{GapReason, Round};
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use std::sync::Arc;
use tokio::time::Instant;

/// The winners that all owners together return from one join. An export joins again for each such page.
const WINNERS_PER_JOIN: u64 = 200_000;
const MAX_OWNER_ATTEMPTS: usize = 3;

/// The result of one join. Only the winners down to `min_match_time` are all known.
struct JoinPage {
    result: JoinResult,
    min_match_time: Option<Micros>,
}

impl JoinPage {
    fn add_partition(&mut self, result: JoinResult, limit: u64) {
        if result.winners.len() as u64 >= limit {
            self.min_match_time = self
                .min_match_time
                .max(result.winners.last().map(|winner| winner.match_time));
        }
        self.result.merge(result, usize::MAX);
        self.result
            .winners
            .retain(|winner| Some(winner.match_time) >= self.min_match_time);
    }
}

impl Coordinator<'_> {
    pub(super) async fn search_traces(&mut self, aggregate: Option<&AggregateSpec>) {
        let mut selections = self.select_within_budget().await;
        let mut task = self.build_join_task(&selections);
        let matcher = Arc::new(Matcher::new(self.session, &task));
        let mut page = self.join_tuples(&mut selections, &task).await;
        let mut winners = std::mem::take(&mut page.result.winners);
        let mut min_match_time = page.min_match_time;
        while self.emit_timelines(&winners, &matcher).await
            && self.get_remaining_count() > 0
            && let Some(previous_min) = min_match_time
            && self.check_deadline()
        {
            task.max_match_time = previous_min.saturating_sub(1);
            let next_page = self.join_tuples(&mut selections, &task).await;
            (winners, min_match_time) = (next_page.result.winners, next_page.min_match_time);
        }
        self.findings.count = page.result.get_count(self.coverage.is_complete());
        self.findings.first_seen = page.result.first_match_time;
        if page.result.undecided_count > 0 {
            let count = page.result.undecided_count;
            self.truncate(format!(
                "{count} traces have too many events to test every combination, and count as possible"
            ));
        }
        if let Some(spec) = aggregate {
            let trace_count = self.findings.returned_count;
            self.emit_rows(page.result.aggregate, spec).await;
            self.findings.returned_count = trace_count;
        }
    }

    /// The fields that all partitions and pages share.
    fn build_join_task(&mut self, selections: &Selections) -> JoinTask {
        let clock_offsets: Vec<_> = selections
            .by_node
            .values()
            .filter_map(|tuples| Some((tuples.node, tuples.clock_offset.clone()?)))
            .collect();
        for (node, offset) in &clock_offsets {
            self.check_clock_offset(*node, 0.min(offset.high).max(offset.low));
        }
        JoinTask {
            partition: Partition {
                index: 0,
                count: 1,
                count_per_pass: 1,
            },
            senders: Vec::new(),
            lost: Vec::new(),
            expected_bytes: 0,
            since: selections.since,
            has_gaps: !self.coverage.is_complete(),
            clock_skew: self
                .request
                .options
                .clock_skew
                .unwrap_or(self.session.agent.config.clock_skew),
            clock_offsets,
            limit: 0,
            max_match_time: match self.get_cursor() {
                Some(Cursor::Trace { match_time, .. }) => *match_time,
                _ => Micros::MAX,
            },
        }
    }

    async fn join_tuples(&mut self, selections: &mut Selections, task: &JoinTask) -> JoinPage {
        let mut page = JoinPage {
            result: JoinResult::default(),
            min_match_time: None,
        };
        selections
            .by_node
            .retain(|&node, tuples| tuples.is_inline || self.coverage.is_live(node));
        if selections.by_node.is_empty() {
            return page;
        }
        let tuple_counts: Vec<u64> = selections
            .by_node
            .values()
            .map(|tuples| tuples.tuple_count)
            .collect();
        let shuffle = plan_shuffle(
            &self.request.options.plan,
            &tuple_counts,
            self.coverage.list_live_nodes().len(),
        );
        let partition_count = shuffle.map_or(1, |shuffle| {
            u64::from(shuffle.owner_count * shuffle.pass_count)
        });
        let task = JoinTask {
            expected_bytes: selections.count_tuples() * ENCODED_TUPLE_BYTES / partition_count,
            limit: self
                .get_remaining_count()
                .min(WINNERS_PER_JOIN.div_ceil(partition_count * self.get_page_divisor() as u64)),
            ..task.clone()
        };
        let (results, description) = match shuffle {
            None => (
                vec![self.join_on_coordinator(selections, &task).await],
                "; one owner, the coordinator".into(),
            ),
            Some(
                shuffle @ Shuffle {
                    owner_count,
                    pass_count,
                },
            ) => (
                self.join_on_owners(selections, &task, shuffle).await,
                format!("; hash partitions on {owner_count} owners, passes: {pass_count}"),
            ),
        };
        if !self.findings.plan_description.ends_with(&description) {
            self.findings.plan_description += &description;
        }
        for result in results {
            match result {
                Ok(result) => {
                    if result.winners.len() >= task.limit as usize + MAX_TIED_WINNERS {
                        self.report_too_many_ties();
                    }
                    page.add_partition(result, task.limit);
                }
                Err(reason) => {
                    self.coverage
                        .add_gaps(&selections.list_nodes(|_| true), reason, Round::Join);
                    self.truncate(self.describe_cut(reason));
                }
            }
        }
        page
    }

    async fn join_on_coordinator(
        &mut self,
        selections: &mut Selections,
        task: &JoinTask,
    ) -> Result<JoinResult, GapReason> {
        let _reservation = self
            .reserve_memory(get_join_memory(task.expected_bytes))
            .await?;
        let senders = selections.list_nodes(|tuples| !tuples.is_inline);
        let mut batches = self
            .gather(
                Round::Join,
                Task::ReadTuples {
                    steps: StepMask::MAX,
                },
                senders,
            )
            .await
            .batches;
        batches.extend(selections.batches.iter().cloned());
        let started = Instant::now();
        let result = join_locally(self.session, task.clone(), batches).await;
        self.usage.add_elapsed(Round::Join, started.elapsed());
        result
    }

    /// Returns the result of each partition.
    async fn join_on_owners(
        &mut self,
        selections: &Selections,
        task: &JoinTask,
        Shuffle {
            owner_count,
            pass_count,
        }: Shuffle,
    ) -> Vec<Result<JoinResult, GapReason>> {
        let mut results = Vec::new();
        for pass in 0..pass_count {
            if pass > 0 && !self.check_deadline() {
                results.push(Err(GapReason::Deadline));
                break;
            }
            let senders = selections.list_nodes(|tuples| self.coverage.is_live(tuples.node));
            let task = JoinTask {
                senders,
                lost: self.coverage.list_lost_nodes(),
                ..task.clone()
            };
            let pass_call = self.build_call(Task::Join(Box::new(task.clone())), Vec::new());
            let control = self.start_call(Round::Join, owner_count);
            let (session, live_nodes, started) = (
                self.session,
                self.coverage.list_live_nodes(),
                Instant::now(),
            );
            let call_pass_owner = |owner: u32| {
                let (index, count) = (pass * owner_count + owner, pass_count * owner_count);
                let partition = Partition {
                    index,
                    count,
                    count_per_pass: owner_count,
                };
                call_owner(
                    session,
                    &pass_call,
                    JoinTask {
                        partition,
                        ..task.clone()
                    },
                    &live_nodes,
                    &control,
                )
            };
            let replies = (0..owner_count)
                .map(call_pass_owner)
                .collect::<FuturesUnordered<_>>()
                .collect::<Vec<_>>();
            let mut merged = Reply::default();
            for reply in run_call(session, replies, self.supervise_call(&control)).await {
                results.push(reply.and_then(|mut reply| {
                    let result = reply.output.join_result.take();
                    merged.merge_bookkeeping(reply);
                    result.map(|result| *result).ok_or(GapReason::Failed)
                }));
            }
            self.finish_call(Round::Join, started, merged);
        }
        results
    }
}

/// Owners are spaced evenly over `live_nodes`, and so over the grid's layers, from a start that
/// varies by query.
async fn call_owner(
    session: &Arc<Session>,
    pass_call: &Call,
    task: JoinTask,
    live_nodes: &[NodeIndex],
    control: &CallControl,
) -> Result<Reply, GapReason> {
    let Partition {
        index,
        count_per_pass,
        ..
    } = task.partition;
    let (owner_index, node_count) = (index % count_per_pass, live_nodes.len());
    let first = session.query.id as u32 as usize
        + owner_index as usize * node_count / count_per_pass as usize;
    let candidates = (first..first + node_count).map(|index| live_nodes[index % node_count]);
    let remote_candidates = candidates.take_while(|&node| node != session.own_node);
    let unfit: Vec<_> = pass_call
        .silences
        .iter()
        .map(|entry| entry.0)
        .chain(task.lost.iter().copied())
        .collect();
    let links = remote_candidates
        .filter_map(|node| Link::route(session, node, &unfit))
        .take(MAX_OWNER_ATTEMPTS);
    let targets = vec![owner_index];
    control.start_branch(&targets);
    let call = pass_call.replace_task(Task::Join(Box::new(task.clone())), targets);
    let task = &task;
    let join_here = |call: Call| {
        let join = async move {
            let own_control = CallControl::with_stop(control.stop.clone());
            Ok((
                join_partition(session, &call, task, &own_control).await?,
                Links::Leaves(Vec::new()),
            ))
        };
        join.boxed()
    };
    let result = race_attempts(session, call, control, links, join_here).await;
    control.finish_branch(owner_index);
    result.map(|(reply, _)| reply)
}
