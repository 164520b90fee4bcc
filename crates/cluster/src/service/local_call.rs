//! Runs one call on this node's own logs, and reports meanwhile whether its disk makes progress.

use crate::call_timing::CallTimer;
use crate::fanout::Updates;
use crate::leaf::{NodeCall, Notification, Operator};
use crate::liveness::{Contact, Detector};
use crate::operators::decode_task;
use crate::operators::probe::Probe;
use crate::resources::overload::Backlog;
use crate::resources::store_calls::StoreWatch;
use crate::session::Session;
use crate::session::table::Activity;
use futures::future::{BoxFuture, join, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use insitu_memory::Reservation;
use insitu_model::coverage::GapReason;
use insitu_model::store::Priority;
use insitu_protocol::runtime::to_duration;
use insitu_protocol::statement::is_administrative;
use insitu_protocol::timeouts::{
    MAX_LEAF_POLL_PERIOD, MIN_POLL_PERIOD, SLOW_DISK_WAIT, URGENT_PERIOD, YOUNG_QUERY_AGE,
};
use insitu_protocol::watch::Ticker;
use insitu_protocol::{Block, Call, CallMode, Frame, Liveness, Update, Urgency};
use insitu_query::Micros;
use insitu_query::time::Window;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::Instant;

pub(crate) enum LocalEvent {
    /// It belongs to the block that follows, and counts only if one does.
    Frame(Frame),
    Update(Box<Update>),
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
    is_urgent: bool,
    /// When the call started, this node had a backlog of other queries.
    is_behind_backlog: bool,
    /// Counts this call towards that backlog.
    _first_round: Option<Arc<dyn Send + Sync>>,
    /// See [`crate::resources::Resources::slow_calls`].
    is_slowness_expected: bool,
    /// The operator's tag, until the call has given its sample of slowness.
    unsampled_tag: Option<u32>,
    reservations: Vec<Reservation>,
    store_watch: StoreWatch,
    started: Instant,
    /// Of the query when the call started.
    earlier_disk_wait: Duration,
    ticker: Ticker,
    detector: Detector,
    /// `None` for a probe.
    _activity: Option<Activity>,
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
    // A preview reads nothing.
    let unsampled_tag =
        matches!(call.mode, CallMode::First | CallMode::Later).then_some(call.task.tag);
    let call_session = session.clone();
    let resources = &session.resources;
    resources.config.metrics.call_count.fetch_add(1, Relaxed);
    // An administrative request must reach a busy node, and a hedge joins a first round that runs already.
    let is_new_scan = call.mode == CallMode::First
        && !session.leaf.has_first_round()
        && !is_administrative(&session.get_request().operation);
    let backlog = match is_new_scan {
        true => (session.sessions).measure_backlog(&session.user, resources.runtime.get_cpu_time()),
        false => Backlog::Short,
    };
    // A first round may have waited for long in the socket of a paused node, so only the query's age counts for it.
    match call.urgency.filter(|_| call.mode == CallMode::Later) {
        Some(Urgency::Urgent) => session.leaf.work.set_urgency(URGENT_PERIOD),
        Some(Urgency::Background) => session.leaf.work.set_urgency(Duration::ZERO),
        None => {}
    }
    let is_late = call.mode == CallMode::First && session.leaf.is_reached_late;
    let urgency = (call.urgency).map(|urgency| {
        if is_late {
            Urgency::Background
        } else {
            urgency
        }
    });
    // The time that a client has lost with another coordinator makes a query late on all nodes.
    let first_round = is_new_scan.then(|| {
        let age = to_duration(resources.estimate_query_age(&session.start));
        let delay = match is_late && age >= URGENT_PERIOD {
            true => Duration::ZERO,
            false => YOUNG_QUERY_AGE,
        };
        (resources.slow_calls).add_first_round(session.leaf.work.clone(), delay)
    });
    let is_counted = call.task.tag != Probe::TAG || urgency == Some(Urgency::Background);
    let activity = is_counted.then(|| Activity::new(&session, urgency));
    if backlog != Backlog::Short {
        sender.send(Notification::Overloaded).ok();
    }
    let is_completion = call.mode == CallMode::Later
        && urgency == Some(Urgency::Background)
        && call.task.tag != Probe::TAG;
    let timer = CallTimer::start(&session.leaf, session.query.id, &call);
    let result = async move {
        let _timer = timer;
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
        let operator = decode_task(&call.task, node_call.session.resources.config.feature_level)?;
        let run = operator.start(node_call, target.argument);
        let (admission, rank) = (&call_session.resources.admission, call_session.get_rank());
        let run = async {
            match is_completion {
                true => admission.run_completion_call(rank, run).await,
                false => run.await,
            }
        };
        join(run, call_session.wait_until_recorded()).await.0
    };
    let running = RunningCall {
        result: Some(result.boxed()),
        notifications,
        frames: Vec::new(),
        has_early_frames,
        has_reported_slowness: false,
        is_urgent: urgency == Some(Urgency::Urgent),
        is_behind_backlog: urgency == Some(Urgency::Urgent) && resources.slow_calls.has_backlog(),
        _first_round: first_round,
        is_slowness_expected: unsampled_tag
            .is_some_and(|tag| resources.slow_calls.is_slowness_expected(tag)),
        unsampled_tag,
        reservations: Vec::new(),
        store_watch: session
            .resources
            .store_calls
            .watch(session.leaf.work.clone()),
        started: Instant::now(),
        earlier_disk_wait: session.leaf.work.get_disk_wait(),
        ticker: Ticker::new(MIN_POLL_PERIOD),
        detector: Detector::new(session.stall_timeout, Duration::ZERO),
        _activity: activity,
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
            self.sample_slowness();
            let cause = self.find_slowness_cause();
            let result = self.result.as_mut()?;
            if let Some(cause) = cause
                && !std::mem::replace(&mut self.has_reported_slowness, true)
            {
                let query_id = self.session.query.id;
                tracing::debug!(query_id = format_args!("{query_id:016x}"), cause, "slow");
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

    fn has_slow_store(&self) -> bool {
        let work = &self.session.leaf.work;
        work.is_unindexed() || work.get_disk_wait() >= self.earlier_disk_wait + SLOW_DISK_WAIT
    }

    fn sample_slowness(&mut self) {
        let is_slow = self.has_slow_store();
        if let Some(tag) = self
            .unsampled_tag
            .take_if(|_| is_slow || self.result.is_none())
        {
            self.session.resources.slow_calls.add_sample(tag, is_slow);
        }
    }

    /// `None` unless the call is slow.
    fn find_slowness_cause(&self) -> Option<&'static str> {
        let (work, resources) = (&self.session.leaf.work, &self.session.resources);
        if self.is_slowness_expected {
            Some("history")
        } else if self.is_behind_backlog {
            Some("backlog")
        } else if self.has_slow_store() {
            Some(if work.is_unindexed() { "index" } else { "disk" })
        } else if self.started.elapsed() >= SLOW_DISK_WAIT && resources.slow_calls.has_slow_calls()
        {
            Some("other calls")
        } else {
            // At the low priority, a saturated host gives a query a fiftieth of a core. A short call still ends sooner
            // than another pass would.
            let is_starved =
                work.get_priority() == Priority::Low && (work.is_long() || !self.is_urgent);
            (is_starved && resources.peers.is_own_host_saturated()).then_some("budget")
        }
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
                .adapt_to_age(self.started.elapsed(), MAX_LEAF_POLL_PERIOD),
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
            let metrics = &self.session.resources.config.metrics;
            metrics.stalled_store_call_count.fetch_add(1, Relaxed);
        }
        Some(Update::from_liveness(self.session.own_node, liveness))
    }

    fn finish(&mut self, result: Result<Block, GapReason>) -> Update {
        self.result = None;
        self.sample_slowness();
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
