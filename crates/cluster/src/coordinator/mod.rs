//! Runs one query from its first call to its summary.

mod connection;
mod coverage;
mod lines;
mod planner;
mod probes;
mod selection;
mod simple_operations;
mod timeline_builder;
mod timelines;
mod traces;
mod usage;

pub(crate) use connection::serve_client;

use crate::agent::Agent;
use crate::agent::admission::Reservation;
use crate::agent::session::Session;
use crate::fanout::{CallControl, Tree};
use crate::protocol::{Call, Cursor, NodeIndex, Output, Reply, Task, ToClient};
use crate::runtime::to_duration;
use crate::timing::{run_until, run_with};
use coverage::CoverageTracker;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::{Count, Plan, Progress, Record, Stats, Status, Summary};
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::Inventory;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use usage::QueryUsage;

/// After the deadline or an interrupt, each remaining call gets this long to return what is covered so far.
const LATE_CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// Results leave in messages of about this size, so that the client decodes one while the next is encoded.
const LINES_PER_MESSAGE: usize = 500;
const QUERIES_WITH_FULL_PAGES: usize = 3;

/// Dropping it ends the query on every node.
struct Coordinator<'a> {
    session: &'a Arc<Session>,
    request: &'a Request,
    output: &'a mpsc::Sender<ToClient>,
    activity: &'a Activity,
    started: Instant,
    tree: Tree,
    coverage: CoverageTracker,
    usage: QueryUsage,
    call_count: u32,
    /// What the client has waited for other coordinators. Only the first call carries it.
    silences: Vec<(NodeIndex, Micros)>,
    /// Collects the silences that probes find.
    probe_control: Arc<CallControl>,
    /// See [`Call::is_delayed`].
    is_delayed: bool,
    /// The number of lost nodes that the client knows of.
    announced_lost_count: usize,
    findings: Findings,
}

/// The operation's share of the summary.
#[derive(Default)]
struct Findings {
    count: Count,
    returned_count: u64,
    step_counts: Vec<u64>,
    first_seen: Option<Micros>,
    notices: Vec<String>,
    /// Why the result is truncated.
    truncation: Option<String>,
    plan_description: String,
    /// The returned matches of which no event could be fetched.
    unknown_trace_count: usize,
}

/// The call that is running, for progress records.
#[derive(Default)]
struct Activity(Mutex<Option<RunningCall>>);

struct RunningCall {
    round: Round,
    target_count: u32,
    control: Arc<CallControl>,
    inventory: Arc<Inventory>,
}

/// Ends the session before a call's future is dropped, so that the links inside it pass the end on.
struct EndOnDrop<'a>(Option<&'a Session>);

impl Activity {
    fn get_progress(&self) -> Option<Progress> {
        let guard = self.0.lock();
        let call = guard.as_ref()?;
        let pending = call.control.get_pending();
        let nodes = pending
            .nodes
            .iter()
            .filter_map(|&node| call.inventory.nodes.get(node as usize));
        Some(Progress {
            round: call.round,
            finished_node_count: call.target_count.saturating_sub(pending.node_count),
            node_count: call.target_count,
            waiting_for: nodes.map(|node| node.name.clone()).collect(),
        })
    }
}

impl<'a> Coordinator<'a> {
    fn new(
        session: &'a Arc<Session>,
        output: &'a mpsc::Sender<ToClient>,
        activity: &'a Activity,
        started: Instant,
        silences: Vec<(NodeIndex, Micros)>,
    ) -> Coordinator<'a> {
        let (request, resume) = (session.get_request(), session.query.resume.as_deref());
        Coordinator {
            session,
            request,
            output,
            activity,
            started,
            tree: Tree::new(session, is_flat(session)),
            coverage: CoverageTracker::new(session),
            usage: QueryUsage::new(session.own_node),
            call_count: 0,
            silences,
            probe_control: Arc::default(),
            is_delayed: false,
            announced_lost_count: 0,
            findings: Findings {
                count: Count {
                    exact: true,
                    ..Count::default()
                },
                returned_count: resume.map_or(0, |resume| resume.returned_count),
                ..Findings::default()
            },
        }
    }

    async fn run(&mut self) -> Summary {
        match &self.request.operation {
            Operation::Search { context, .. } => self.search_lines(*context).await,
            Operation::Context { key, count } => self.read_context(key, *count).await,
            Operation::Traces { aggregate, .. } => self.search_traces(aggregate.as_ref()).await,
            Operation::Trace { trace_id } => self.look_up_trace(trace_id).await,
            Operation::Stats { aggregate, .. } => self.aggregate_lines(aggregate).await,
            Operation::Status => self.report_status().await,
            Operation::ListQueries => self.list_queries(Task::ListQueries).await,
            &Operation::Cancel { query_id } => {
                self.list_queries(Task::CancelQuery { query_id }).await
            }
        }
        self.build_summary()
    }

    /// Has those of `targets` that are not lost run `task`. `targets` are in increasing order.
    async fn gather(&mut self, round: Round, task: Task, mut targets: Vec<NodeIndex>) -> Output {
        targets.retain(|&node| self.coverage.is_live(node));
        let control = self.start_call(round, targets.len() as u32);
        let call = self.build_call(task, targets);
        let (lost, started, stopper) = (
            self.coverage.list_lost_nodes(),
            Instant::now(),
            self.supervise_call(&control),
        );
        let reply = run_call(
            self.session,
            self.tree.gather(&call, &control, &lost),
            stopper,
        )
        .await;
        self.finish_call(round, started, reply)
    }

    async fn gather_from_all(&mut self, round: Round, task: Task) -> Output {
        self.gather(
            round,
            task,
            (0..self.session.start.parameters.node_count).collect(),
        )
        .await
    }

    fn build_call(&mut self, task: Task, targets: Vec<NodeIndex>) -> Call {
        let silences = [
            std::mem::take(&mut self.silences),
            self.probe_control.take_silences(),
        ]
        .concat();
        // An export is better slow than incomplete.
        self.is_delayed =
            (self.is_delayed || !silences.is_empty()) && self.get_deadline().is_some();
        Call {
            number: self.call_count,
            task,
            targets,
            silences,
            is_delayed: self.is_delayed,
        }
    }

    fn start_call(&self, round: Round, target_count: u32) -> Arc<CallControl> {
        let (control, inventory) = (
            Arc::<CallControl>::default(),
            self.session.inventory.clone(),
        );
        *self.activity.0.lock() = Some(RunningCall {
            round,
            target_count,
            control: control.clone(),
            inventory,
        });
        control
    }

    fn finish_call(&mut self, round: Round, started: Instant, mut reply: Reply) -> Output {
        for &(node, _) in reply
            .lost
            .iter()
            .filter(|(_, reason)| *reason == GapReason::Stalled)
        {
            self.session
                .agent
                .peers
                .add_suspect(node, self.session.timing.stall_timeout);
            self.is_delayed |= started.elapsed() >= self.session.timing.stall_timeout / 2;
        }
        let output = std::mem::take(&mut reply.output);
        self.usage.add_reply(round, started.elapsed(), &reply);
        self.coverage.add_reply(round, self.call_count == 0, reply);
        self.call_count += 1;
        output
    }

    /// An export has none, since each node's stall timeout bounds its time without progress.
    fn get_deadline(&self) -> Option<Instant> {
        self.request
            .options
            .limit
            .map(|_| self.started + to_duration(self.request.options.timeout))
    }

    /// Runs beside a call.
    fn supervise_call(&self, control: &Arc<CallControl>) -> impl Future + use<> {
        futures::future::join(
            self.stop_when_due(control),
            self.probe_while_silent(control),
        )
    }

    fn stop_when_due(&self, control: &CallControl) -> impl Future<Output = ()> + use<> {
        let (stop, interrupt) = (
            control.stop.clone(),
            self.session.interrupt.clone().unwrap_or_default(),
        );
        let (deadline, is_first_call) = (self.get_deadline(), self.call_count == 0);
        async move {
            match deadline {
                Some(deadline) => {
                    run_until(interrupt.cancelled(), sleep_until(deadline)).await;
                }
                None => interrupt.cancelled().await,
            }
            if !is_first_call {
                sleep(LATE_CALL_TIMEOUT).await;
            }
            stop.cancel();
        }
    }

    fn reserve_memory(
        &self,
        byte_count: u64,
    ) -> impl Future<Output = Result<Reservation, GapReason>> + use<'a> {
        let (session, stopper) = (self.session, self.stop_when_due(&CallControl::default()));
        async move {
            run_until(session.reserve_memory(byte_count), stopper)
                .await
                .unwrap_or(Err(GapReason::Deadline))
        }
    }

    /// A query's usual page sizes are divided by this, which bounds the pages of all queries on this node.
    fn get_page_divisor(&self) -> usize {
        let sessions = self.session.agent.sessions.list_sessions();
        sessions
            .iter()
            .filter(|session| session.interrupt.is_some())
            .count()
            .div_ceil(QUERIES_WITH_FULL_PAGES)
            .max(1)
    }

    fn is_interrupted(&self) -> bool {
        self.session
            .interrupt
            .as_ref()
            .is_some_and(|interrupt| interrupt.is_cancelled())
    }

    /// Whether another page of results may be started. If not, the result is marked truncated.
    fn check_deadline(&mut self) -> bool {
        let is_due = self.is_interrupted()
            || self
                .get_deadline()
                .is_some_and(|deadline| deadline <= Instant::now());
        if is_due {
            self.truncate(self.describe_cut(GapReason::Deadline));
        }
        !is_due
    }

    fn describe_cut(&self, reason: GapReason) -> &'static str {
        match reason {
            GapReason::Deadline if self.is_interrupted() => "the query was interrupted",
            GapReason::Deadline => "the query reached its timeout",
            GapReason::Budget => "an agent reached its memory budget",
            _ => "a part of the work failed on every agent that was tried",
        }
    }

    fn truncate(&mut self, reason: impl Into<String>) {
        self.findings.truncation.get_or_insert(reason.into());
    }

    fn get_cursor(&self) -> Option<&'a Cursor> {
        self.session
            .query
            .resume
            .as_ref()
            .map(|resume| &resume.cursor)
    }

    /// The number of results that the limit still allows.
    fn get_remaining_count(&self) -> u64 {
        self.request
            .options
            .limit
            .unwrap_or(u64::MAX)
            .saturating_sub(self.findings.returned_count)
    }

    /// Waits while the client is behind.
    async fn emit(&mut self, mut records: Vec<Record>) {
        for record in &mut records {
            if let Record::Trace(trace) = record {
                if let Operation::Trace { .. } = self.request.operation {
                    let (since, last) = trace.get_time_range();
                    let margin = self.request.options.margin;
                    let extent = Window {
                        since,
                        until: last.saturating_add(1),
                    };
                    self.coverage
                        .exclude_retired_outside(extent.widen(margin, margin));
                }
                trace.is_whole = self.coverage.is_complete();
            }
        }
        let lost = self.coverage.list_losses();
        if std::mem::replace(&mut self.announced_lost_count, lost.len()) != lost.len() {
            self.output.send(ToClient::Lost(lost)).await.ok();
        }
        let is_context = |record: &&Record| matches!(record, Record::Line(line) if line.is_context);
        self.findings.returned_count +=
            records.iter().filter(|record| !is_context(record)).count() as u64;
        if !records.is_empty() {
            self.output.send(ToClient::Records(records)).await.ok();
        }
    }

    fn build_summary(&mut self) -> Summary {
        if let Some(reason) = self.coverage.find_cut() {
            self.truncate(self.describe_cut(reason));
        }
        let mut findings = std::mem::take(&mut self.findings);
        if let count @ 1.. = findings.unknown_trace_count {
            let notice = format!("the nodes of {count} matches were lost, so they have no events");
            findings
                .notices
                .push(notice + " and an ID that starts with \"unknown-\"");
        }
        let status = match findings.truncation {
            Some(_) => Status::Truncated,
            None if self.coverage.is_complete() => Status::Complete,
            None => Status::Partial,
        };
        let plan = Plan {
            description: findings.plan_description,
            rounds: self.usage.list_round_stats(),
        };
        Summary {
            revision: 1,
            is_final: true,
            status,
            reason: findings.truncation,
            retry_after_ms: None,
            count: Count {
                exact: findings.count.exact && self.coverage.is_count_covered(),
                ..findings.count
            },
            returned: findings.returned_count,
            notices: [findings.notices, self.coverage.list_notices()].concat(),
            step_counts: findings.step_counts,
            first_seen: findings.first_seen,
            coverage: self.coverage.build_coverage(),
            stats: self.usage.get_total_stats(self.started.elapsed()),
            plan: self.request.options.explain.then_some(plan),
        }
    }
}

impl Drop for Coordinator<'_> {
    fn drop(&mut self) {
        let stalled = self
            .coverage
            .list_losses()
            .into_iter()
            .filter(|loss| loss.reason == GapReason::Stalled);
        self.session.end(stalled.map(|loss| loss.node).collect());
    }
}

impl Drop for EndOnDrop<'_> {
    fn drop(&mut self) {
        if let Some(session) = self.0 {
            session.end(Vec::new());
        }
    }
}

fn is_flat(session: &Session) -> bool {
    session
        .get_request()
        .options
        .plan
        .flat_fan_out
        .unwrap_or(session.grid.is_fully_connected())
}

async fn run_call<T>(session: &Session, call: impl Future<Output = T>, stopper: impl Future) -> T {
    let call = std::pin::pin!(call);
    let mut guard = EndOnDrop(Some(session));
    let output = run_with(call, stopper).await;
    guard.0 = None;
    output
}

fn build_refusal(agent: &Agent, request: &Request, reason: String) -> Record {
    let inventory = agent.verifier.get_inventory();
    Record::Summary(Box::new(Summary {
        revision: 1,
        is_final: true,
        status: Status::Refused,
        reason: Some(reason),
        retry_after_ms: Some(agent.config.limits.queue_timeout_ms),
        count: Count::default(),
        returned: 0,
        notices: Vec::new(),
        step_counts: Vec::new(),
        first_seen: None,
        coverage: coverage::build_refused_coverage(
            &inventory,
            request.window,
            agent.runtime.get_time(),
        ),
        stats: Stats::default(),
        plan: None,
    }))
}
