//! Runs one call on this node's own logs, and reports meanwhile whether its disk makes progress.

use super::Leaf;
use super::store_calls::StoreWatch;
use crate::agent::admission::Reservation;
use crate::agent::overload::Backlog;
use crate::agent::session::Session;
use crate::agent::sessions::Activity;
use crate::fanout::Updates;
use crate::liveness::{Contact, Detector};
use crate::operators::{Operator, Reply, decode_task};
use futures::future::{BoxFuture, join, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use insitu_model::coverage::GapReason;
use insitu_model::store::{Priority, SnapshotReport};
use insitu_protocol::statement::is_administrative;
use insitu_protocol::timeouts::{MAX_LEAF_POLL_PERIOD, MIN_POLL_PERIOD, SLOW_DISK_WAIT};
use insitu_protocol::watch::Ticker;
use insitu_protocol::{Block, Call, CallMode, FeatureLevel, Frame, Liveness, Update, Value};
use insitu_query::Micros;
use insitu_query::time::Window;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::Instant;

/// What the node half of an operator works with.
#[derive(Clone)]
pub(crate) struct NodeCall {
    pub session: Arc<Session>,
    pub number: u32,
    /// The reply must use nothing of a higher level.
    pub feature_level: FeatureLevel,
    pub(super) mode: CallMode,
    /// The node ignores its events outside it.
    range: Window,
    pub(super) contact: Arc<Contact>,
    notifications: UnboundedSender<Notification>,
}

enum Notification {
    Frame(Frame),
    Advanced,
    Overloaded,
    Reservation(Reservation),
}

pub(crate) enum LocalEvent {
    /// It belongs to the block that follows, and counts only if one does.
    Frame(Frame),
    Update(Box<Update>),
}

impl NodeCall {
    /// The block of an operator that reads no log.
    pub fn build_block(&self, output: impl Value) -> Block {
        let report = SnapshotReport {
            snapshot_time: self.session.agent.runtime.get_time(),
            ..SnapshotReport::default()
        };
        self.session
            .leaf
            .build_block(self.mode, &output.into(), report)
    }

    /// Runs `read` on a blocking thread with the call's range, and adds what the store could not cover.
    pub async fn read_store<O: Operator>(
        &self,
        operator: O,
        read: impl FnOnce(&O, &Leaf, Window) -> Result<Reply<O::Output>, GapReason> + Send + 'static,
    ) -> Result<Block, GapReason> {
        let mode = self.mode;
        let range = self.range;
        let read_block = move |leaf: &Leaf| {
            let window = operator.get_window(leaf).intersect(range);
            leaf.wait_for_index(window);
            let reply = read(&operator, leaf, range)?;
            leaf.check_cancellation()?;
            let report = leaf.get_snapshot().get_report(window);
            let mut block = leaf.build_block(mode, &reply, report);
            for (_, report) in block.reports.iter_mut().filter(|_| mode != CallMode::Later) {
                report.ids = leaf.get_id_presence(range);
                leaf.report_deleted_times(report);
            }
            Ok(block)
        };
        self.session.leaf.call_store(read_block).await
    }

    /// Adds `frame` to the reply, and lets it leave before the rest.
    pub fn add_early_frame(&self, frame: Frame) {
        self.notifications.send(Notification::Frame(frame)).ok();
    }

    /// Reserves up to `byte_count` until the reply has been sent.
    pub async fn reserve_reply_memory(&self, byte_count: u64) -> Result<(), GapReason> {
        let budget = &self.session.agent.budgets.reply_memory;
        let reservation = budget
            .reserve_at_most(self.session.get_rank(), byte_count)
            .await?;
        self.hold_until_sent(reservation);
        Ok(())
    }

    pub(super) fn hold_until_sent(&self, reservation: Reservation) {
        self.notifications
            .send(Notification::Reservation(reservation))
            .ok();
    }

    /// See [`Update::advanced`].
    pub(super) fn announce_advance(&self) {
        self.notifications.send(Notification::Advanced).ok();
    }
}

struct RunningCall {
    session: Arc<Session>,
    /// `None` once it has completed.
    result: Option<BoxFuture<'static, Result<Block, GapReason>>>,
    notifications: UnboundedReceiver<Notification>,
    /// The frames that do not leave before the block.
    frames: Vec<Frame>,
    has_early_frames: bool,
    has_reported_slowness: bool,
    reservations: Vec<Reservation>,
    store_watch: StoreWatch,
    started: Instant,
    /// Of the query when the call started.
    earlier_disk_wait: Duration,
    ticker: Ticker,
    detector: Detector,
    _activity: Activity,
}

/// Runs `call`, whose only target is this node. `contact` follows the caller.
pub(crate) fn run_call(session: Arc<Session>, call: Call, contact: Arc<Contact>) -> Updates {
    let get_update = |event| match event {
        LocalEvent::Update(update) => ready(Some(*update)),
        LocalEvent::Frame(_) => ready(None),
    };
    start_call(session, call, contact, false)
        .filter_map(get_update)
        .boxed()
}

/// Like [`run_call`], but large frames come ahead of their block.
pub(crate) fn run_call_with_early_frames(
    session: Arc<Session>,
    call: Call,
    contact: Arc<Contact>,
) -> BoxStream<'static, LocalEvent> {
    start_call(session, call, contact, true)
}

fn start_call(
    session: Arc<Session>,
    mut call: Call,
    contact: Arc<Contact>,
    has_early_frames: bool,
) -> BoxStream<'static, LocalEvent> {
    let (sender, notifications) = unbounded_channel();
    let call_session = session.clone();
    let agent = &session.agent;
    // An administrative request must reach a busy node, and a hedge joins a first round that runs already.
    let is_new_scan = call.mode == CallMode::First
        && session.leaf.first_round.get().is_none()
        && !is_administrative(&session.get_request().operation);
    let backlog = match is_new_scan {
        true => (agent.sessions).measure_backlog(&session.user, agent.runtime.get_cpu_time()),
        false => Backlog::Short,
    };
    if backlog != Backlog::Short {
        sender.send(Notification::Overloaded).ok();
    }
    let result = async move {
        if backlog == Backlog::Full {
            return Err(GapReason::Overloaded);
        }
        let target = call.targets.pop().ok_or(GapReason::Failed)?;
        let node_call = NodeCall {
            session: call_session.clone(),
            number: call.number,
            feature_level: call.task.feature_level,
            mode: call.mode,
            range: Window {
                since: target.frontier.unwrap_or(Micros::MIN),
                until: Micros::MAX,
            },
            contact,
            notifications: sender,
        };
        let operator = decode_task(&call.task, node_call.session.agent.config.feature_level)?;
        let run = operator.start(node_call, target.argument);
        join(run, call_session.wait_until_recorded()).await.0
    };
    let running = RunningCall {
        result: Some(result.boxed()),
        notifications,
        frames: Vec::new(),
        has_early_frames,
        has_reported_slowness: false,
        reservations: Vec::new(),
        store_watch: session.agent.store_calls.watch(session.leaf.work.clone()),
        started: Instant::now(),
        earlier_disk_wait: session.leaf.work.get_disk_wait(),
        ticker: Ticker::new(MIN_POLL_PERIOD),
        detector: Detector::new(session.stall_timeout, Duration::ZERO),
        _activity: Activity::new(&session),
        session,
    };
    stream::unfold(running, async |mut running| {
        Some((running.receive_event().await?, running))
    })
    .boxed()
}

impl RunningCall {
    async fn receive_event(&mut self) -> Option<LocalEvent> {
        loop {
            let is_slow = self.is_slow();
            let result = self.result.as_mut()?;
            if is_slow && !std::mem::replace(&mut self.has_reported_slowness, true) {
                return Some(LocalEvent::Update(Box::new(Update::from_slow(
                    self.session.own_node,
                ))));
            }
            let update = tokio::select! {
                biased;
                Some(notification) = self.notifications.recv() => match notification {
                    Notification::Frame(frame) if self.has_early_frames && frame.is_separate() => {
                        return Some(LocalEvent::Frame(frame));
                    }
                    notification => self.accept_notification(notification),
                },
                result = result => Some(self.finish(result)),
                elapsed = self.ticker.tick() => self.observe_store(elapsed),
            };
            if let Some(update) = update {
                return Some(LocalEvent::Update(Box::new(update)));
            }
        }
    }

    /// At the low priority, a saturated host gives a query a fiftieth of a core.
    fn is_slow(&self) -> bool {
        let work = &self.session.leaf.work;
        work.is_unindexed()
            || work.get_disk_wait() >= self.earlier_disk_wait + SLOW_DISK_WAIT
            || (work.get_priority() == Priority::Low
                && self.session.agent.peers.is_own_host_saturated())
    }

    fn accept_notification(&mut self, notification: Notification) -> Option<Update> {
        match notification {
            Notification::Frame(frame) => self.frames.push(frame),
            Notification::Reservation(reservation) => self.reservations.push(reservation),
            Notification::Overloaded => {
                return Some(Update {
                    is_overloaded: true,
                    ..Update::default()
                });
            }
            Notification::Advanced => {
                return Some(Update {
                    advanced: vec![self.session.own_node],
                    ..Update::default()
                });
            }
        }
        None
    }

    fn observe_store(&mut self, elapsed: Duration) -> Option<Update> {
        let observation = self.store_watch.observe(elapsed);
        match observation.silence.is_zero() {
            true => self
                .ticker
                .adapt_to_age(self.started.elapsed() / 4, MAX_LEAF_POLL_PERIOD),
            false => self.ticker.adapt_to_silence(observation.silence),
        }
        let liveness = self.detector.observe(observation)?;
        if liveness == Liveness::Stalled {
            self.store_watch.mark_hung(observation);
            let silence_ms = observation
                .silence
                .max(observation.known_silence)
                .as_millis();
            tracing::warn!(silence_ms, "a query's read of the logs makes no progress");
            let metrics = &self.session.agent.config.metrics;
            metrics.stalled_store_call_count.fetch_add(1, Relaxed);
        }
        Some(Update::from_liveness(self.session.own_node, liveness))
    }

    fn finish(&mut self, result: Result<Block, GapReason>) -> Update {
        self.result = None;
        while let Ok(notification) = self.notifications.try_recv() {
            self.accept_notification(notification);
        }
        let mut update = Update::default();
        match result {
            Ok(block) => update.block.insert(block).frames.append(&mut self.frames),
            Err(reason) => update.lost.push((self.session.own_node, reason)),
        }
        update.usage = self.session.leaf.take_usage();
        update
    }
}
