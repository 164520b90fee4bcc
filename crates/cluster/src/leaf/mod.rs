//! Answers a task from this node's own logs.

mod lines;
mod partitions;
mod store_calls;
mod traces;
mod tuples;

pub(crate) use store_calls::StoreCalls;
pub(crate) use traces::get_trace_event;
pub(crate) use tuples::ENCODED_TUPLE_BYTES;

use crate::agent::Agent;
use crate::agent::admission::Budget;
use crate::agent::session::Session;
use crate::config::Metrics;
use crate::fanout::CallControl;
use crate::protocol::{Call, NodeIndex, Output, Reply, Task};
use crate::statement::{Statement, describe_operation};
use insitu_join::{ClockOffset, get_negated_window, get_step_scans};
use insitu_model::coverage::GapReason;
use insitu_model::record::{NodeHealth, RunningQuery};
use insitu_model::request::{Operation, Request};
use insitu_model::store::{LogStore, Snapshot, SnapshotReport, StepScan, Work};
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use store_calls::call_store;

/// The part of a session that store calls use. A hung call may keep it after the session has ended.
pub(crate) struct Leaf {
    node: NodeIndex,
    name: String,
    pub request: Request,
    pub statement: Statement,
    pub work: Arc<Work>,
    clock_offset: Option<ClockOffset>,
    store: Arc<dyn LogStore>,
    cache_memory: Arc<Budget>,
    metrics: Arc<Metrics>,
    /// Only store calls lock it, since opening the snapshot may hang.
    snapshot: Mutex<Option<Arc<dyn Snapshot>>>,
    first_report: OnceLock<SnapshotReport>,
    /// The log and index bytes that replies have reported so far.
    reported_bytes: Mutex<(u64, u64)>,
    /// The last scan's call number and result, so that a hedged call does not scan again.
    last_scan: tokio::sync::Mutex<Option<(u32, Result<Reply, GapReason>)>>,
    selection: Mutex<Option<Arc<tuples::Selection>>>,
    partitions: tokio::sync::Mutex<partitions::PendingPass>,
}

pub(crate) async fn run_task(
    session: &Arc<Session>,
    call: Call,
    control: &CallControl,
) -> Result<Reply, GapReason> {
    let is_first_call = call.number == 0 && !matches!(call.task, Task::Probe);
    let mut reply = dispatch_task(session, call, control).await?;
    if is_first_call {
        if reply.reports.is_empty() {
            let report = SnapshotReport {
                snapshot_time: session.agent.runtime.get_time(),
                ..SnapshotReport::default()
            };
            reply.reports.push((session.own_node, report));
        }
        let parameters = session.start.parameters;
        session.agent.membership.amend_report(
            &mut reply.reports[0].1,
            parameters.inventory,
            parameters.started,
            get_searched_window(session.get_request(), &session.leaf.statement),
        );
    }
    Ok(reply)
}

async fn dispatch_task(
    session: &Arc<Session>,
    call: Call,
    control: &CallControl,
) -> Result<Reply, GapReason> {
    let leaf = session.leaf.clone();
    match call.task {
        Task::SelectTuples { .. } | Task::CountLines { .. } | Task::Aggregate => {
            run_scan(session, call).await
        }
        Task::ReadPartition(partition) => {
            partitions::read_partition(session, call.number, partition, control).await
        }
        Task::Probe => Ok(Reply::default()),
        Task::GetStatus => get_status(session).await,
        Task::ListQueries => Ok(list_queries(session, None)),
        Task::CancelQuery { query_id } => Ok(list_queries(session, Some(query_id))),
        _ => call_store(session, move || leaf.run_store_task(call)).await,
    }
}

async fn run_scan(session: &Session, call: Call) -> Result<Reply, GapReason> {
    let (leaf, number) = (session.leaf.clone(), call.number);
    let mut last_scan = session.leaf.last_scan.lock().await;
    match &*last_scan {
        Some((last_number, result)) if *last_number == number => return result.clone(),
        // The call comes from a relay that was replaced, and must not undo a later selection.
        Some((last_number, _)) if *last_number > number => return Err(GapReason::Failed),
        _ => {}
    }
    let _permit = if number == 0 {
        Some(
            session
                .agent
                .budgets
                .scans
                .reserve(session.get_rank(), 1)
                .await?,
        )
    } else {
        None
    };
    let result = call_store(session, move || leaf.run_store_task(call)).await;
    *last_scan = Some((number, result.clone()));
    result
}

async fn get_status(session: &Session) -> Result<Reply, GapReason> {
    let (agent, store) = (&session.agent, session.agent.store.clone());
    let health = NodeHealth {
        version: env!("CARGO_PKG_VERSION").into(),
        inventory_serial: session.inventory.serial,
        certificate_expiry: agent.verifier.get_certificate_expiry(),
        clock_offset: session
            .start
            .clock_offset
            .as_ref()
            .map(|offset| offset.low.midpoint(offset.high)),
        store: call_store(session, move || Ok(store.get_status())).await?,
    };
    Ok(Reply {
        output: Output {
            health: vec![(session.own_node, health)],
            ..Output::default()
        },
        ..Reply::default()
    })
}

/// The other queries that this node coordinates. With `cancelled_id` only that one, which is interrupted.
fn list_queries(session: &Session, cancelled_id: Option<u64>) -> Reply {
    let mut reply = Reply::default();
    for other in session.agent.sessions.list_sessions() {
        let Some(interrupt) = &other.interrupt else {
            continue;
        };
        if other.query.id == session.query.id || cancelled_id.is_some_and(|id| id != other.query.id)
        {
            continue;
        }
        if cancelled_id.is_some() {
            interrupt.cancel();
        }
        reply.output.queries.push(RunningQuery {
            query_id: other.query.id,
            user: other.user.clone(),
            coordinator: session.agent.config.node.clone(),
            started: other.start.parameters.started,
            text: describe_operation(&other.get_request().operation),
        });
    }
    reply
}

/// The range that timelines are collected from.
pub(crate) fn get_timeline_window(request: &Request) -> Window {
    get_negated_window(request.window, &request.options)
}

/// The range that decides which events or traces match.
pub(crate) fn get_searched_window(request: &Request, statement: &Statement) -> Window {
    match statement.get_pattern() {
        Some(pattern) if pattern.steps.iter().any(|step| step.is_negated) => {
            get_timeline_window(request)
        }
        Some(_) => request.window.widen(request.options.lookback, 0),
        None => request.window,
    }
}

impl Leaf {
    pub fn new(
        agent: &Agent,
        node: NodeIndex,
        request: Request,
        statement: Statement,
        clock_offset: Option<ClockOffset>,
    ) -> Leaf {
        Leaf {
            node,
            request,
            statement,
            clock_offset,
            name: agent.config.node.clone(),
            work: Arc::default(),
            store: agent.store.clone(),
            cache_memory: agent.budgets.cache_memory.clone(),
            metrics: agent.config.metrics.clone(),
            snapshot: Mutex::default(),
            first_report: OnceLock::new(),
            reported_bytes: Mutex::default(),
            last_scan: tokio::sync::Mutex::default(),
            selection: Mutex::default(),
            partitions: tokio::sync::Mutex::default(),
        }
    }

    /// What the store returns after a cancellation is incomplete, and must not be sent.
    pub fn check_cancellation(&self) -> Result<(), GapReason> {
        if self.work.is_cancelled.load(Relaxed) {
            Err(GapReason::Deadline)
        } else {
            Ok(())
        }
    }

    fn get_snapshot(&self) -> Arc<dyn Snapshot> {
        self.snapshot
            .lock()
            .get_or_insert_with(|| self.store.open_snapshot(self.work.clone()))
            .clone()
    }

    /// A store call that still runs closes the snapshot itself, when it drops the last reference to this leaf.
    pub fn close_snapshot(&self) {
        let snapshot = self
            .snapshot
            .try_lock()
            .and_then(|mut snapshot| snapshot.take());
        drop(snapshot);
    }

    /// Empty unless the query has a pattern.
    fn get_step_scans(&self, window: Window) -> Vec<StepScan> {
        let pattern = self.statement.get_pattern();
        pattern
            .map(|pattern| get_step_scans(pattern, window, &self.request.options))
            .unwrap_or_default()
    }

    fn run_store_task(&self, call: Call) -> Result<Reply, GapReason> {
        let mut window = get_searched_window(&self.request, &self.statement);
        let output = match call.task {
            Task::SelectTuples {
                since,
                filter,
                max_inline_tuples,
            } => self.select_tuples(since, filter, max_inline_tuples)?,
            Task::ReadTuples { steps } => self.read_tuples(steps)?,
            Task::FetchTraces { fingerprints, mode } => {
                window = get_timeline_window(&self.request);
                self.fetch_traces(
                    &fingerprints
                        .into_iter()
                        .map(u64::from_le_bytes)
                        .collect::<Vec<_>>(),
                    &mode,
                )
            }
            Task::CountLines { limit, before } => self.count_lines(limit, before.as_ref())?,
            Task::FindLines(pages) => self.find_lines(pages.first().ok_or(GapReason::Failed)?)?,
            Task::ReadLines {
                keys,
                context,
                max_bytes_per_key,
            } => self.read_lines(&keys, context, max_bytes_per_key),
            Task::Aggregate => self.aggregate()?,
            _ => return Err(GapReason::Failed),
        };
        self.build_reply(output, window, call.number == 0)
    }

    fn aggregate(&self) -> Result<Output, GapReason> {
        let (
            Statement::Filter(filter),
            Operation::Stats {
                aggregate: spec, ..
            },
        ) = (&self.statement, &self.request.operation)
        else {
            return Err(GapReason::Failed);
        };
        let aggregate = self
            .get_snapshot()
            .aggregate(filter, self.request.window, spec);
        let line_counts = self.list_line_count(aggregate.get_total());
        Ok(Output {
            aggregate: Some(Box::new(aggregate)),
            line_counts,
            ..Output::default()
        })
    }

    fn list_line_count(&self, line_count: u64) -> Vec<(NodeIndex, u64)> {
        Vec::from_iter((line_count > 0).then_some((self.node, line_count)))
    }

    /// Adds to `output` what the store could not cover in `window`, and what it has read.
    fn build_reply(
        &self,
        output: Output,
        window: Window,
        is_first_round: bool,
    ) -> Result<Reply, GapReason> {
        self.check_cancellation()?;
        let mut report = self.get_snapshot().get_report(window);
        if is_first_round {
            self.first_report.get_or_init(|| report.clone());
        } else if let Some(first) = self.first_report.get() {
            report.gaps.retain(|gap| {
                gap.reason != GapReason::BeforeOldestLog && !first.gaps.contains(gap)
            });
            report
                .notices
                .retain(|notice| !first.notices.contains(notice));
        }
        let needs_report = is_first_round || !report.gaps.is_empty() || !report.notices.is_empty();
        let mut reported = self.reported_bytes.lock();
        let totals = (
            self.work.log_bytes_read.load(Relaxed),
            self.work.index_bytes_read.load(Relaxed),
        );
        let previous = std::mem::replace(&mut *reported, totals);
        let (log_bytes_read, index_bytes_read) = (totals.0 - previous.0, totals.1 - previous.1);
        self.metrics
            .log_bytes_read
            .fetch_add(log_bytes_read, Relaxed);
        self.metrics
            .index_bytes_read
            .fetch_add(index_bytes_read, Relaxed);
        let reports = Vec::from_iter(needs_report.then_some((self.node, report)));
        Ok(Reply {
            output,
            reports,
            log_bytes_read,
            index_bytes_read,
            ..Reply::default()
        })
    }
}
