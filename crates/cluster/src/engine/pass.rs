//! One run of a plan, which gives one revision: its state, its records and its summary.

use super::broad::EarlyRevisions;
use super::calls::Calls;
use super::cut::CutRule;
use super::kept_join::KeptJoin;
use super::manifest::Manifest;
use super::output::ResultWriter;
use super::plan::{Decision, Plan};
use super::prefetch::Prefetch;
use super::publication::Publication;
use crate::liveness::Contact;
use crate::resources::aggregate_memory::AggregateMemory;
use crate::resources::page_shares::PageShare;
use crate::session::Session;
use insitu_join::links::MAX_PARENT_COUNT;
use insitu_memory::{Purpose, Reservation};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::{self, Count, Progress, Record, Status, Summary};
use insitu_model::request::Request;
use insitu_model::timeline::UndecidedLines;
use insitu_protocol::runtime::{run_until, to_duration};
use insitu_protocol::timelines::TimelinePage;
use insitu_protocol::timeouts::{LATE_ROUND_TIMEOUT, REPEATED_SCAN_TIMEOUT};
use insitu_protocol::{
    FEATURE_LEVEL, Frame, Losses, NodeIndex, Resume, ResumeCursor, ToClient, Urgency,
};
use insitu_query::Micros;
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

pub(super) const PROGRESS_PERIOD: Duration = Duration::from_millis(500);
const MAX_NAMED_PENDING_NODES: usize = 5;
/// Records leave in messages of at most this many, so that the client decodes one while the next is encoded.
const RECORDS_PER_MESSAGE: usize = 500;
/// A message also ends with the record that takes it past this size.
const MESSAGE_BYTES: usize = 1 << 20;
/// Besides a merged aggregate, a pass holds the next reply or the ranking of the groups.
const COPIES_PER_AGGREGATE: usize = 3;
/// The longest that one pass of a completion waits for new queries in all, so that a steady load does not starve it.
const MAX_YIELD_DURATION: Duration = Duration::from_secs(1);

/// What all passes of a query share.
pub(super) struct Context<'a> {
    pub session: &'a Arc<Session>,
    pub plan: &'a Plan,
    pub started: Instant,
    pub output: &'a ResultWriter,
    /// The client has another coordinator to turn to.
    pub may_decline: bool,
    contact: &'a Contact,
    interrupt: CancellationToken,
    /// An export has none, since each node's stall timeout bounds its time without progress.
    deadline: Option<Instant>,
    /// When a wait first met the deadline or the interrupt.
    due_time: OnceLock<Instant>,
    last_progress: Mutex<Instant>,
    first_page_divisor: OnceLock<usize>,
    /// The fingerprints of each fetch that a later pass may use again.
    pub fetched_sets: Mutex<Vec<Vec<u64>>>,
    pub kept_join: Mutex<Option<KeptJoin>>,
    pub early_revisions: Mutex<EarlyRevisions>,
    /// See [`crate::fanout::keep_sessions_alive`].
    pub completion: Notify,
    /// A pass has covered all healthy nodes.
    pub useful_answer: Notify,
    /// See [`Pass::restart`].
    pub restart: Notify,
}

pub(super) struct Pass<'a> {
    pub context: &'a Context<'a>,
    pub session: &'a Arc<Session>,
    pub request: &'a Request,
    pub calls: &'a mut Calls,
    pub rule: CutRule,
    /// Whatever `rule` says, a round that half of its nodes have answered waits no longer than this.
    pub round_timeout: Option<Duration>,
    pub manifest: Manifest,
    pub summary: SummaryDraft,
    /// Of the timelines that the coordinator has stitched.
    pub undecided_lines: UndecidedLines,
    pub has_first_round: bool,
    pub prefetch: Prefetch,
    /// See [`super::checks`].
    pub is_void: bool,
    /// `None` until the pass has records.
    pub publication: Option<Publication>,
    /// The nodes that have left the manifest because they had not answered.
    pub cut_nodes: Vec<NodeIndex>,
    /// When a join has first and last started again because it had lost a node.
    pub restart_times: Option<(Instant, Instant)>,
    /// See [`insitu_join::CopyEvidence`].
    pub copy_free_nodes: Vec<NodeIndex>,
    pub logs_with_copies: Vec<(NodeIndex, u32)>,
    /// The link set of the join if owners have made it, and the nodes that hold it, in increasing order.
    pub held_links: Option<(u64, Vec<NodeIndex>)>,
    /// Each node that leaves a shared file out, with that file's owner.
    pub excluded_readers: Vec<(NodeIndex, NodeIndex)>,
    pub aggregate_memory: AggregateMemory,
    /// Those that the client knows of.
    announced_losses: Option<Losses>,
    /// Present once the pass has sized a page, until [`Pass::release_page_share`].
    page_share: Mutex<Option<PageShare>>,
    reply_reservation: Reservation,
    /// What is left of [`MAX_YIELD_DURATION`].
    yield_duration: Duration,
}

/// The stage's share of the summary.
#[derive(Default)]
pub(super) struct SummaryDraft {
    pub count: Count,
    pub returned_count: u64,
    pub step_counts: Vec<u64>,
    pub files: Vec<(String, Vec<record::ListedFile>)>,
    pub first_seen: Option<Micros>,
    pub notices: Vec<String>,
    /// Why the result is truncated.
    pub truncation: Option<String>,
    pub decisions: Vec<Decision>,
}

impl<'a> Context<'a> {
    pub fn new(
        session: &'a Arc<Session>,
        plan: &'a Plan,
        output: &'a ResultWriter,
        contact: &'a Contact,
        started: Instant,
        may_decline: bool,
    ) -> Self {
        let options = &session.get_request().options;
        Context {
            session,
            plan,
            started,
            output,
            may_decline,
            contact,
            interrupt: session.interrupt.clone().unwrap_or_default(),
            deadline: options
                .limit
                .map(|_| started + to_duration(options.timeout)),
            due_time: OnceLock::new(),
            last_progress: Mutex::new(started),
            first_page_divisor: OnceLock::new(),
            fetched_sets: Mutex::default(),
            kept_join: Mutex::default(),
            early_revisions: Mutex::default(),
            completion: Notify::new(),
            useful_answer: Notify::new(),
            restart: Notify::new(),
        }
    }

    pub fn is_interrupted(&self) -> bool {
        self.interrupt.is_cancelled()
    }

    /// Whether the query has reached its deadline or was interrupted.
    pub fn is_due(&self) -> bool {
        self.interrupt.is_cancelled()
            || self
                .deadline
                .is_some_and(|deadline| deadline <= Instant::now())
    }

    /// The time until the query is due. For an export, that is its timeout.
    pub fn get_remaining_time(&self) -> Duration {
        match self.deadline {
            _ if self.is_due() => Duration::ZERO,
            Some(deadline) => deadline.duration_since(Instant::now()),
            None => to_duration(self.session.get_request().options.timeout),
        }
    }

    pub async fn wait_until_due(&self) {
        match self.deadline {
            Some(deadline) => {
                _ = run_until(self.interrupt.cancelled(), sleep_until(deadline)).await
            }
            None => self.interrupt.cancelled().await,
        }
        self.due_time.get_or_init(Instant::now);
    }

    /// Returns [`REPEATED_SCAN_TIMEOUT`] after the query became due, however late it is called.
    pub async fn wait_for_repeated_scan_timeout(&self) {
        self.wait_past_due_time(REPEATED_SCAN_TIMEOUT).await;
    }

    /// Returns `duration` after the query became due, however late it is called.
    pub async fn wait_past_due_time(&self, duration: Duration) {
        self.wait_until_due().await;
        sleep_until(*self.due_time.get_or_init(Instant::now) + duration).await;
    }

    /// Returns when a round after the first one must end.
    pub async fn wait_until_overdue(&self) {
        self.wait_until_due().await;
        sleep(LATE_ROUND_TIMEOUT).await;
    }

    /// Waits while the client is behind.
    pub async fn send(&self, message: ToClient) {
        self.output.send(message).await;
    }

    /// Returns once everything before has been written to the client's channel.
    pub async fn flush(&self) {
        self.send(ToClient::Heartbeat).await;
        self.output.wait_until_empty().await;
    }

    /// Tells the client which of `node_count` nodes the query waits for, unless it has done so lately. Returns when
    /// the next report is due.
    pub fn report_progress(
        &self,
        round: Round,
        node_count: usize,
        waiting_for: impl Iterator<Item = NodeIndex>,
    ) -> Instant {
        let mut last_progress = self.last_progress.lock();
        if last_progress.elapsed() < PROGRESS_PERIOD {
            return *last_progress + PROGRESS_PERIOD;
        }
        // A coordinator that cannot hear its client must look silent to it.
        if !self.contact.is_confirmed() {
            return Instant::now() + PROGRESS_PERIOD;
        }
        *last_progress = Instant::now();
        let nodes = Vec::from_iter(waiting_for);
        let get_name = |&node: &NodeIndex| self.session.get_nodes()[node as usize].name.clone();
        let progress = Progress {
            round,
            notices: Vec::new(),
            finished_node_count: node_count.saturating_sub(nodes.len()) as u32,
            node_count: node_count as u32,
            waiting_for: nodes
                .iter()
                .take(MAX_NAMED_PENDING_NODES)
                .map(get_name)
                .collect(),
        };
        self.output.try_send(ToClient::Progress(progress));
        *last_progress + PROGRESS_PERIOD
    }
}

impl<'a> Pass<'a> {
    pub fn new(context: &'a Context<'a>, calls: &'a mut Calls, rule: CutRule) -> Pass<'a> {
        let session = context.session;
        let resume = session.query.resume.as_deref();
        calls.unreserved_bytes = 0;
        let mut pass = Pass {
            context,
            session,
            request: session.get_request(),
            calls,
            rule,
            round_timeout: None,
            manifest: Manifest::new(session, &context.plan.scopes),
            summary: SummaryDraft::default(),
            undecided_lines: UndecidedLines::default(),
            has_first_round: false,
            prefetch: Prefetch::default(),
            is_void: false,
            publication: None,
            cut_nodes: Vec::new(),
            restart_times: None,
            copy_free_nodes: Vec::new(),
            logs_with_copies: Vec::new(),
            held_links: None,
            excluded_readers: Vec::new(),
            aggregate_memory: AggregateMemory::new(
                &session.resources.get_budget(Purpose::Merge),
                session.get_rank(),
            ),
            announced_losses: None,
            page_share: Mutex::default(),
            reply_reservation: (session.resources.get_budget(Purpose::Retained))
                .create_empty_reservation(),
            yield_duration: MAX_YIELD_DURATION,
        };
        pass.set_total(0);
        pass.summary.returned_count = resume.map_or(0, |resume| resume.returned_count);
        pass
    }

    /// Whether the query has its useful answer, and this pass only adds sick nodes.
    pub fn is_completion(&self) -> bool {
        self.calls.urgency == Some(Urgency::Background)
    }

    /// In a completion, waits while this coordinator has urgent queries. Call it before each piece of work.
    pub async fn yield_to_urgent_queries(&mut self) {
        // An urgent query may wait for that memory.
        if self.is_completion() && !self.aggregate_memory.is_reserved() {
            let started = Instant::now();
            let admission = &self.session.resources.admission;
            let wait = timeout(self.yield_duration, admission.wait_for_urgent_queries());
            run_until(wait, self.context.interrupt.cancelled()).await;
            self.yield_duration = self.yield_duration.saturating_sub(started.elapsed());
        }
    }

    pub fn reserve_memory(
        &self,
        byte_count: u64,
    ) -> impl Future<Output = Result<Reservation, GapReason>> + use<'a> {
        let context = self.context;
        async move {
            let reserve = context.session.reserve_memory(byte_count);
            run_until(reserve, context.wait_until_overdue())
                .await
                .unwrap_or(Err(GapReason::Deadline))
        }
    }

    /// Reserves memory for an aggregate of `aggregate_bytes`, and for `row_bytes`. Without it all nodes leave the pass,
    /// which then emits nothing, and the executor repeats it. A pass that has emitted a record goes on instead.
    pub fn reserve_aggregate(&mut self, aggregate_bytes: usize, row_bytes: usize) -> bool {
        let byte_count = COPIES_PER_AGGREGATE * aggregate_bytes + row_bytes;
        if self.publication.is_some() {
            self.aggregate_memory.grow_if_possible(byte_count);
            return !self.aggregate_memory.is_exhausted();
        }
        let is_reserved = self.aggregate_memory.try_grow(byte_count);
        if !is_reserved {
            for node in self.manifest.list_live_nodes() {
                self.manifest.remove_node(node, GapReason::Budget);
            }
        }
        is_reserved
    }

    /// A query's usual page sizes are divided by this, which bounds the pages of all queries on this node. It is the
    /// same in every pass, so that their requests are equal.
    pub fn get_page_divisor(&self) -> usize {
        let take_share = || self.session.resources.page_shares.take_share();
        let divisor = (self.page_share.lock().get_or_insert_with(take_share)).get_divisor();
        match self.context.plan.has_revisions {
            true => *self.context.first_page_divisor.get_or_init(|| divisor),
            false => divisor,
        }
    }

    /// Replaces the page share of a pass that waits for a few nodes by a reservation for the replies that it holds.
    /// A result of several pages keeps its share, since it holds more than replies.
    pub fn release_page_share(&mut self) {
        if self.summary.returned_count == 0
            && (self.reply_reservation).try_resize(self.calls.unreserved_bytes)
        {
            *self.page_share.get_mut() = None;
        }
    }

    /// Whether another page of results may be started. If not, the result is marked truncated.
    pub fn may_start_page(&mut self) -> bool {
        let is_due = self.context.is_due();
        if is_due {
            self.truncate_for(GapReason::Deadline);
        }
        !is_due
    }

    pub fn truncate_for(&mut self, reason: GapReason) {
        self.truncate(match reason {
            GapReason::Deadline if self.context.interrupt.is_cancelled() => {
                "the query was interrupted"
            }
            GapReason::Deadline => "the query reached its timeout",
            GapReason::Budget => "an agent reached its memory budget",
            _ => "a part of the work failed on every agent that was tried",
        });
    }

    /// Like [`Pass::truncate_for`], if `reason` has decided the covered range. It replaces any earlier reason.
    pub fn truncate_range_for(&mut self, reason: GapReason) {
        self.summary.truncation = None;
        self.truncate_for(reason);
    }

    pub fn truncate(&mut self, reason: impl Into<String>) {
        self.summary.truncation.get_or_insert(reason.into());
    }

    /// Records that the result lacks events whose ID has too many parents to be linked.
    pub fn report_constant(&mut self) {
        self.manifest.mark_unlinked_events();
        self.truncate(format!(
            "a linked ID is logged with too many traces to tell a batch from a placeholder, so its events are in none of them \
             (the limit is {MAX_PARENT_COUNT} in an hour on one node, or 100 for a request ID)"
        ));
    }

    pub fn set_total(&mut self, total: u64) {
        self.summary.count = Count {
            total,
            certain: total,
            exact: true,
            ..Count::default()
        };
    }

    /// The last record that the client has from an earlier coordinator.
    pub fn get_cursor(&self) -> Option<&'a ResumeCursor> {
        self.session
            .query
            .resume
            .as_ref()
            .map(|resume| &resume.cursor)
    }

    /// The number of results that the limit still allows.
    pub fn get_remaining_count(&self) -> u64 {
        let limit = self.request.options.limit.unwrap_or(u64::MAX);
        limit.saturating_sub(self.summary.returned_count)
    }

    /// Waits while the client is behind.
    pub async fn emit(&mut self, records: impl IntoIterator<Item = Record>) {
        let mut records = records.into_iter().peekable();
        while records.peek().is_some() {
            let (mut part, mut byte_count) = (Vec::new(), 0);
            while part.len() < RECORDS_PER_MESSAGE
                && byte_count < MESSAGE_BYTES
                && let Some(record) = records.next()
            {
                byte_count += record.measure_size();
                part.push(record);
            }
            self.emit_page(part).await;
        }
    }

    /// Like [`Pass::emit`], but the client gets all of `records` or none.
    pub async fn emit_page(&mut self, records: Vec<Record>) {
        if records.is_empty() || self.aggregate_memory.is_exhausted() {
            return;
        }
        self.announce_losses().await;
        let is_context = |record: &&Record| matches!(record, Record::Line(line) if line.is_context);
        self.summary.returned_count +=
            records.iter().filter(|record| !is_context(record)).count() as u64;
        if !self.may_emit().await {
            return;
        }
        let mut send = std::pin::pin!(self.context.send(ToClient::Records(records)));
        // A call advances only while its updates are received.
        loop {
            tokio::select! {
                biased;
                _ = self.calls.receive_update(), if self.calls.has_early_calls => {}
                () = &mut send => break,
            }
        }
    }

    /// Like [`Pass::emit`], for traces whose records the client builds from `frames`.
    pub async fn emit_timelines(&mut self, page: TimelinePage, frames: Vec<Frame>) {
        if self.aggregate_memory.is_exhausted() {
            return;
        }
        self.announce_losses().await;
        self.summary.returned_count += page.max_count.min(page.winners.len() as u64);
        if !self.may_emit().await {
            return;
        }
        let may_repeat = self.calls.keeps_blocks;
        self.context
            .output
            .send_page(page, frames, may_repeat)
            .await;
    }

    /// The count of the query's first coordinator.
    pub fn get_first_total(&self) -> u64 {
        let resume = self.session.query.resume.as_ref();
        resume.map_or(self.summary.count.total, |resume| resume.lost.first_total)
    }

    /// A client that resumes on another coordinator must know what its records lack.
    pub async fn announce_losses(&mut self) {
        if self.context.plan.has_revisions {
            return;
        }
        let losses = Losses {
            truncation: self.summary.truncation.clone(),
            first_total: self.get_first_total(),
            ..self.manifest.describe_losses()
        };
        if self.announced_losses.as_ref() != Some(&losses) {
            self.announced_losses = Some(losses.clone());
            self.context.send(ToClient::Lost(losses)).await;
        }
    }

    pub fn into_summary(mut self) -> Summary {
        self.report_lost_owners();
        if let Some(reason) = self.manifest.find_cut() {
            self.truncate_for(reason);
        }
        let resume = self.session.query.resume.as_ref();
        if let Some(reason) = resume.and_then(|resume| resume.lost.truncation.as_ref()) {
            self.truncate(reason);
        }
        if self.manifest.has_unchecked_node() {
            self.truncate(Resume::UNCHECKED_REASON);
            self.summary.count.exact = false;
        }
        let draft = self.summary;
        let status = match draft.truncation {
            Some(_) => Status::Truncated,
            None if self.manifest.is_complete() => Status::Complete,
            None => Status::Partial,
        };
        let describe_plan = || {
            let description = self.context.plan.stage.describe(&draft.decisions);
            match self.manifest.get_feature_level() {
                FEATURE_LEVEL => description,
                level => format!("{description} (feature level {level})"),
            }
        };
        let plan = self.request.options.explain.then(|| record::Plan {
            description: describe_plan(),
            rounds: self.calls.usage.list_round_stats(self.session.get_nodes()),
            log_read_causes: self.calls.usage.log_read_causes.clone(),
        });
        let mut summary = Summary {
            clocks: self.manifest.build_search_clocks(),
            revision: self.calls.sent_revision.number,
            is_final: self.manifest.list_pending_nodes().is_empty(),
            status,
            reason: draft.truncation,
            retry_after_ms: None,
            count: Count {
                exact: draft.count.exact && self.manifest.is_count_covered(),
                ..draft.count
            },
            returned: draft.returned_count,
            notices: [draft.notices, self.manifest.list_notices()].concat(),
            step_counts: draft.step_counts,
            files: draft.files,
            first_seen: draft.first_seen,
            groups: self.session.leaf.statement.groups.clone(),
            coverage: self.manifest.build_coverage(),
            stats: self
                .calls
                .usage
                .get_total_stats(self.context.started.elapsed()),
            plan,
        };
        self.undecided_lines.add_gaps(&mut summary);
        summary
    }
}
