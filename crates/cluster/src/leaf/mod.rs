//! One node's share of one query: its snapshot, and what the operators' node halves have in common.
//!
//! | Module | Job |
//! | --- | --- |
//! | `operator`, `call`, `reply` | The interface of an operator, and what its node half works with |
//! | `first_round`, `slicer` | Scan newest first, and keep what is finished |
//! | `selections`, `encoding`, `trace_lines` | The tuples of a pattern, their batches, and the lines of traces |
//! | `links`, `link_packs`, `link_memory` | What it keeps to link the tuples that lack the key, its own links for owners, and the budget for those |
//! | `regex_memory` | The budget for its compiled regexes |
//! | `file_lists` | What a resumed query has lost of its first snapshot |
//! | `deleted_logs` | The content that the node had listed and no longer has |
//! | `deferred_check` | The comparison of changed files with the index, beside the rounds |
//! | `snapshot_bounds` | Where that snapshot ended |
//! | `late_lines` | What a node that the query reaches late leaves out |
//! | `cursors`, `path_filters` | What a follower has read, and under which names |
//! | `sharing` | The files that other nodes read too |
//! | `pull` | An owner's call to the senders of its partition |
//! | `scan_state`, `selection`, `link_state`, `partition_scan` | The state that the calls of one query share |

mod call;
mod candidates;
mod clock_offset;
mod copies;
mod cursors;
mod deferred_check;
mod deleted_logs;
mod encoding;
mod file_lists;
mod first_round;
mod late_lines;
mod link_memory;
mod link_packs;
mod link_state;
mod links;
mod operator;
mod partition_scan;
mod path_filters;
mod pull;
mod regex_memory;
mod reply;
mod saved_result;
mod scan_state;
mod selection;
mod selections;
mod sharing;
mod slicer;
mod snapshot_bounds;
mod trace_lines;

pub(crate) use call::{NodeCall, Notification};
pub(crate) use encoding::Presence;
pub(crate) use link_packs::PackFilter;
pub(crate) use link_state::{BYTES_PER_ID, MAX_COORDINATOR_IDS, MAX_NODE_IDS};
pub(crate) use links::IdPartition;
pub(crate) use operator::{Operator, OutputSize, ReplyMerger, encode_task};
pub(crate) use partition_scan::PartitionScan;
pub(crate) use pull::{OwnerOutput, Senders};
pub(crate) use reply::Reply;
pub(crate) use selection::{Selection, SelectionKey, SemiJoinFilter};
pub(crate) use selections::ENCODED_TUPLE_BYTES;
pub(crate) use slicer::Slicing;
pub(crate) use trace_lines::{MemberList, TraceSet};

use crate::job_timing::{JobTimer, JobTimes};
use crate::resources::Resources;
use crate::resources::tuple_history::InlineShares;
use insitu_join::get_step_scans;
use insitu_memory::Rank;
use insitu_model::aggregate::ValueKinds;
use insitu_model::coverage::GapReason;
use insitu_model::late_lines::LateLines;
use insitu_model::record::LogReadCause;
use insitu_model::request::{Operation, Request};
use insitu_model::store::{LogStore, Snapshot, SnapshotReport, StepScan, Work};
use insitu_protocol::runtime::to_duration;
use insitu_protocol::runtime::{JobKind, run_blocking};
use insitu_protocol::statement::{Statement, get_timeline_window};
use insitu_protocol::timeouts::URGENT_PERIOD;
use insitu_protocol::{
    Block, CallMode, FileOwner, LeafReport, NodeIndex, Query, Resume, Start, Usage, Value, encode,
};
use insitu_query::Micros;
use insitu_query::number::describe_ambiguous_numbers;
use insitu_query::time::Window;
use parking_lot::Mutex;
use partition_scan::PendingPass;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

/// The part of a session that store calls use. A hung call may keep it after the session has ended.
pub(crate) struct Leaf {
    resources: Arc<Resources>,
    start: Start,
    query_id: u64,
    pub node: NodeIndex,
    pub request: Request,
    resume: Option<Box<Resume>>,
    file_owners: Vec<FileOwner>,
    line_format: insitu_protocol::timelines::LineFormat,
    pub statement: Statement,
    pub work: Arc<Work>,
    pub job_times: Mutex<JobTimes>,
    /// The query was older than [`URGENT_PERIOD`] when it reached this node, as after a pause.
    pub is_reached_late: bool,
    /// Only store calls lock it, since opening the snapshot may hang.
    snapshot: Mutex<Option<Arc<dyn Snapshot>>>,
    /// Set when the snapshot is opened.
    late_lines: OnceLock<Option<LateLines>>,
    /// Set with `snapshot`, if the request is a follower's poll.
    poll: OnceLock<cursors::OpenPoll>,
    /// The result of [`Leaf::save_bounds`].
    bounds_hash: OnceLock<Option<u64>>,
    /// The paths of a limited user's streams. It is set only if another node reads one of this node's streams too.
    readable_paths: OnceLock<Vec<String>>,
    /// The log and index bytes that updates have reported so far.
    reported_bytes: Mutex<(u64, u64)>,
    first_round: OnceLock<Arc<scan_state::FirstRound>>,
    /// See [`Operator::allows_provisional_reply`].
    pub has_provisional_reply: AtomicBool,
    /// A slice that relied on the index has exceeded its cost limit, so all scans charge the full cost for each byte.
    has_costly_scan: AtomicBool,
    /// The scan that replaces such a reply.
    exact_first_round: OnceLock<Arc<scan_state::FirstRound>>,
    /// Oldest first.
    selections: Mutex<Vec<Arc<Selection>>>,
    /// Set once the node has met an event with undecided IDs. Its selections then have their step.
    has_candidates: AtomicBool,
    pub links: link_state::LinkState,
    pub check: deferred_check::CheckState,
    /// On the coordinator: those of the first round, which is the same request in every pass.
    pub inline_shares: OnceLock<InlineShares>,
    /// Of the aggregates so far.
    pub value_kinds: Mutex<ValueKinds>,
    pub partitions: tokio::sync::Mutex<PendingPass>,
    regex_memory: tokio::sync::Mutex<Weak<regex_memory::RegexMemory>>,
}

/// The part of `window` in `range`. A store ends a window soon after the present if it has a start but no end, so the
/// part of a window without a start gets an end.
pub(crate) fn narrow_window(window: Window, range: Window) -> Window {
    let mut part = window.intersect(range);
    if window.since == Micros::MIN && part.since != Micros::MIN {
        part.until = part.until.min(Micros::MAX - 1);
    }
    part
}

impl Leaf {
    pub fn new(
        resources: &Arc<Resources>,
        node: NodeIndex,
        query: &Query,
        mut statement: Statement,
        start: Start,
        user: &str,
    ) -> Leaf {
        let parameters = start.parameters;
        if parameters.accepts_candidates
            && statement.fields.ids.is_default()
            && (statement.get_pattern())
                .is_some_and(|pattern| pattern.get_undecided_step().is_some())
        {
            Arc::make_mut(&mut statement.fields).ids.includes_candidates = true;
        }
        let age = (resources
            .runtime
            .get_time()
            .saturating_sub(parameters.started))
        .saturating_add(parameters.client_elapsed);
        let work =
            Work::for_user(user).limit_urgency(URGENT_PERIOD.saturating_sub(to_duration(age)));
        Leaf {
            resources: resources.clone(),
            start,
            node,
            request: query.request.clone(),
            query_id: query.id,
            resume: query.resume.clone(),
            file_owners: query.sharing.owners.clone(),
            line_format: insitu_protocol::timelines::LineFormat::choose_for(query),
            statement,
            work: Arc::new(work),
            job_times: Mutex::default(),
            is_reached_late: to_duration(age) >= URGENT_PERIOD,
            snapshot: Mutex::default(),
            poll: OnceLock::new(),
            bounds_hash: OnceLock::new(),
            late_lines: OnceLock::new(),
            readable_paths: OnceLock::new(),
            reported_bytes: Mutex::default(),
            first_round: OnceLock::new(),
            has_provisional_reply: AtomicBool::new(false),
            has_costly_scan: AtomicBool::new(false),
            exact_first_round: OnceLock::new(),
            selections: Mutex::default(),
            has_candidates: AtomicBool::new(false),
            links: link_state::LinkState::default(),
            check: deferred_check::CheckState::default(),
            inline_shares: OnceLock::new(),
            value_kinds: Mutex::default(),
            partitions: tokio::sync::Mutex::default(),
            regex_memory: tokio::sync::Mutex::default(),
        }
    }

    /// Runs `job` on a blocking thread. A panic in it becomes [`GapReason::Failed`].
    pub async fn call_store<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Leaf) -> Result<T, GapReason> + Send + 'static,
    ) -> Result<T, GapReason> {
        let regex_memory = self.reserve_regex_memory().await?;
        let registration = self.resources.store_calls.register(self.work.clone())?;
        let rank = Rank {
            started: self.start.parameters.started,
            ..Rank::default()
        };
        let permit = self
            .resources
            .store_calls
            .wait_for_disk(&self.work, rank)
            .await;
        let leaf = self.clone();
        let timer = JobTimer::start();
        let run_job = move || {
            let _guards = (registration, permit);
            let result = timer.run_job(&leaf.job_times, || job(&leaf));
            if let Some(memory) = regex_memory {
                leaf.release_regex_memory(memory);
            }
            result
        };
        run_blocking(
            &*self.resources.runtime,
            JobKind::Store(self.work.clone()),
            run_job,
        )
        .await?
    }

    pub fn has_first_round(&self) -> bool {
        self.first_round.get().is_some()
    }

    /// What the store returns after a cancellation is incomplete, and must not be sent.
    pub fn check_cancellation(&self) -> Result<(), GapReason> {
        match self.work.is_cancelled.load(Relaxed) {
            true => Err(GapReason::Deadline),
            false => Ok(()),
        }
    }

    /// The node's store, limited to the user's access groups.
    pub fn get_store(&self) -> Arc<dyn LogStore> {
        match &self.statement.groups {
            Some(groups) => self.resources.store.limit_to_groups(groups),
            None => self.resources.store.clone(),
        }
    }

    /// Blocks, so only a store call may use it.
    pub fn get_snapshot(&self) -> Arc<dyn Snapshot> {
        self.get_or_open_snapshot(false)
    }

    /// Lets calls skip unread archives until [`Self::end_assumptions`]. Context lines, followers and shared files need
    /// the events at the ends of files whatever their times.
    fn allow_assumptions(&self) {
        let options = &self.request.options;
        let is_early = !matches!(
            self.request.operation,
            Operation::Search { context: 1.., .. }
        ) && options.follow.is_none()
            && options.follower_id.is_none()
            && self.file_owners.is_empty();
        self.get_or_open_snapshot(is_early).allow_assumptions();
    }

    fn get_or_open_snapshot(&self, is_early: bool) -> Arc<dyn Snapshot> {
        let open_snapshot = || {
            let bounds = self.load_bounds();
            let snapshot = match &bounds {
                Some((_, bounds)) => self.get_store().reopen_snapshot(self.work.clone(), bounds),
                None if is_early && self.check.may_defer.load(Relaxed) => {
                    let (snapshot, check) =
                        self.get_store().open_unchecked_snapshot(self.work.clone());
                    check.map(|check| self.check.deferred.get_or_init(|| check));
                    snapshot
                }
                None if is_early => self.get_store().open_early_snapshot(self.work.clone()),
                None => self.get_store().open_snapshot(self.work.clone()),
            };
            self.exclude_late_lines(&*snapshot, bounds.map(|(hash, _)| hash));
            let snapshot = self.exclude_shared_files(self.apply_followed_paths(snapshot));
            snapshot.bind_fields(self.statement.fields.clone());
            if self.statement.groups.is_some() && self.resources.membership.has_shared_streams() {
                let streams = self.get_store().list_stream_identities().into_iter();
                (self.readable_paths).get_or_init(|| streams.map(|(_, path)| path).collect());
            }
            snapshot
        };
        self.snapshot
            .lock()
            .get_or_insert_with(|| self.open_poll(open_snapshot))
            .clone()
    }

    /// Lets the indexer read what `window` needs, once for all queries. A regex would have to read the log again.
    fn wait_for_index(&self, window: Window) {
        let filters = self.statement.list_filters();
        let since = self.get_searched_window().since;
        let snapshot = self.get_snapshot();
        let indexed = (!self.statement.has_regex())
            .then(|| snapshot.wait_for_index(window, &filters, since))
            .flatten();
        // The lock keeps a concurrent call from replacing the snapshot with one that has joined fewer files.
        let mut current = self.snapshot.lock();
        let snapshot = indexed.or(current.clone()).unwrap_or(snapshot);
        *current = Some(snapshot.join_files(window).unwrap_or(snapshot));
    }

    /// Reads the archives that the first round has skipped, and returns whether it may have missed events in `window`.
    fn end_assumptions(&self, window: Window) -> bool {
        let Some((snapshot, has_missed_events)) = self.get_snapshot().end_assumptions(window)
        else {
            return false;
        };
        *self.snapshot.lock() = Some(snapshot);
        has_missed_events
    }

    /// A store call that still runs closes the snapshot itself, when it drops the last reference to this leaf.
    pub fn close_snapshot(&self) {
        let snapshot = self
            .snapshot
            .try_lock()
            .and_then(|mut snapshot| snapshot.take());
        drop(snapshot);
    }

    pub fn get_searched_window(&self) -> Window {
        self.statement.get_searched_window(&self.request)
    }

    pub fn get_timeline_window(&self) -> Window {
        get_timeline_window(&self.request)
    }

    /// The steps of a window that starts at `since`, each limited to `range`. Empty unless the query has a pattern.
    fn get_step_scans(&self, since: Micros, range: Window) -> Vec<StepScan> {
        let Some(pattern) = self.statement.get_pattern() else {
            return Vec::new();
        };
        let window = Window {
            since,
            ..self.request.window
        };
        let mut scans = get_step_scans(pattern, window, &self.request.options);
        for scan in &mut scans {
            scan.window = narrow_window(scan.window, range);
        }
        scans
    }

    /// Encodes `reply` to a call in `mode`. After the first round, `store` is sent only if it has something to say.
    fn build_block(
        &self,
        mode: CallMode,
        reply: &Reply<impl Value>,
        mut store: SnapshotReport,
    ) -> Block {
        let mut report = LeafReport::default();
        self.amend_poll_report(&mut store);
        for filter in self.statement.list_filters() {
            store.notices.extend(filter.describe_skipped_values());
        }
        let spec = self.request.operation.get_aggregate();
        if let Some(name) = spec.and_then(|spec| spec.value.as_deref())
            && self.value_kinds.lock().has_ambiguous_numbers
        {
            store
                .notices
                .push(describe_ambiguous_numbers("--value", name));
        }
        if mode == CallMode::Later {
            store
                .gaps
                .retain(|gap| gap.reason != GapReason::BeforeOldestLog);
        } else {
            self.report_late_lines(&mut store);
            report.query_age = self.report_query_age();
            report.is_checked = self.check.may_defer.load(Relaxed) && !self.check.is_deferred();
            let parameters = self.start.parameters;
            let window = self.get_searched_window();
            report.has_clock_notice = self.resources.membership.amend_report(
                &mut store,
                parameters.inventory,
                parameters.started,
                window,
                (self.statement.groups.as_ref())
                    .map(|_| self.readable_paths.get().map_or(&[][..], Vec::as_slice)),
            );
            report.feature_level = self.resources.config.feature_level;
            if self.resources.config.shares_writer_clock {
                report.clock_offset = self.report_clock_offset();
            }
            self.report_saved_result(&mut report, &mut store);
        }
        let is_empty =
            store.gaps.is_empty() && store.notices.is_empty() && store.assumed.is_empty();
        report.store = store;
        Block {
            nodes: vec![self.node],
            reports: Vec::from_iter(
                (mode != CallMode::Later || !is_empty).then_some((self.node, report)),
            ),
            output: encode(&reply.output),
            frames: reply.frames.clone(),
        }
    }

    /// What the store has read since the last call of this method.
    pub fn take_usage(&self) -> Usage {
        let mut reported = self.reported_bytes.lock();
        let totals = (
            self.work.log_bytes_read.load(Relaxed),
            self.work.index_bytes_read.load(Relaxed),
        );
        let previous = std::mem::replace(&mut *reported, totals);
        let usage = Usage {
            received_bytes: Vec::new(),
            log_bytes_read: totals.0 - previous.0,
            index_bytes_read: totals.1 - previous.1,
            log_read_causes: std::mem::take(&mut *self.work.log_read_causes.lock())
                .into_iter()
                .map(|(cause, bytes)| LogReadCause { cause, bytes })
                .collect(),
        };
        let metrics = &self.resources.config.metrics;
        metrics
            .log_bytes_read
            .fetch_add(usage.log_bytes_read, Relaxed);
        metrics
            .index_bytes_read
            .fetch_add(usage.index_bytes_read, Relaxed);
        usage
    }
}
