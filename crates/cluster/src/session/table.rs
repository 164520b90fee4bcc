//! The table of the queries that one node takes part in.
//!
//! Nearly every query has a session on every node, so this table is also the node's view of the whole
//! fleet's load. A coordinator admits queries by it, and refuses the excess before it costs any other node. A query
//! that only waits for other nodes is no load, and neither is its completion, which gives way to new queries.

use super::Session;
use crate::config::{Limits, Metrics};
use crate::resources::overload::{Backlog, Overload, THROTTLE_DURATION};
use crate::resources::used_queries::UsedQueries;
use insitu_model::coverage::GapReason;
use insitu_model::store::Work;
use insitu_protocol::statement::is_administrative;
use insitu_protocol::timeouts::{SLOW_DISK_WAIT, URGENT_PERIOD};
use insitu_protocol::{NodeIndex, Urgency};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::Instant;

/// With this many times `max_queries` sessions, the user with the most has a query interrupted. A node refuses twice as many.
const SESSION_LIMIT_FACTOR: usize = 8;
/// One user's exports may be the session limit divided by this.
const USER_EXPORT_DIVISOR: usize = 2;
/// A query counts as load while it works on this node, and for this long afterwards, which bridges its other rounds.
const ACTIVITY_TIMEOUT: Duration = Duration::from_millis(250);
/// The same for an urgent query, whose round waits for the queues of other nodes. Its coordinator ends this early.
pub(crate) const URGENT_ACTIVITY_TIMEOUT: Duration = Duration::from_secs(3);
/// How often a queued query looks for queries that have stopped counting as load.
const QUEUE_CHECK_PERIOD: Duration = Duration::from_millis(100);
/// While queries are being refused, the queue holds `max_queries` divided by this.
const OVERLOADED_QUEUE_DIVISOR: usize = 4;
/// One user's queries count against another user only up to `max_queries` divided by this.
const USER_LOAD_DIVISOR: usize = 4;

pub(crate) struct Sessions {
    limits: watch::Receiver<Limits>,
    metrics: Arc<Metrics>,
    table: Mutex<Table>,
    /// Only counts the queued queries, since their limit can change.
    queue_slots: Semaphore,
    last_refusal: Mutex<Option<Instant>>,
    load_decreased: Notify,
}

#[derive(Default)]
struct Table {
    entries: BTreeMap<u64, Entry>,
    used_queries: UsedQueries,
    overload: Overload,
}

struct Entry {
    session: Weak<Session>,
    work: Arc<Work>,
    user: String,
    coordinator: NodeIndex,
    /// This node is the coordinator.
    is_coordinated: bool,
    /// It has no limit, and so no deadline.
    is_export: bool,
    start_time: Instant,
    attachment_count: usize,
    activity_count: usize,
    /// That of its latest call on this node.
    urgency: Option<Urgency>,
    last_activity: Instant,
}

/// Counts a query as load while it exists.
pub(crate) struct Activity {
    sessions: Arc<Sessions>,
    query_id: u64,
}

/// Keeps a session alive. A session without one is no load.
pub(crate) struct Attachment {
    pub session: Arc<Session>,
}

impl Sessions {
    pub fn new(limits: watch::Receiver<Limits>, metrics: Arc<Metrics>) -> Sessions {
        let queue_slots = Semaphore::new(Semaphore::MAX_PERMITS);
        Sessions {
            limits,
            metrics,
            table: Mutex::default(),
            queue_slots,
            last_refusal: Mutex::default(),
            load_decreased: Notify::new(),
        }
    }

    /// Waits until this node may coordinate another query of `user`, and returns the number of that user's
    /// running queries. `None` refuses the query.
    ///
    /// The queries of a stalled coordinator stay until their timeout, but are no load.
    pub async fn admit(&self, user: &str, is_stalled: impl Fn(NodeIndex) -> bool) -> Option<u32> {
        let user_share = self.wait_for_admission(user, is_stalled).await;
        if user_share.is_none() {
            *self.last_refusal.lock() = Some(Instant::now());
        }
        user_share
    }

    async fn wait_for_admission(
        &self,
        user: &str,
        is_stalled: impl Fn(NodeIndex) -> bool,
    ) -> Option<u32> {
        let queued_count = Semaphore::MAX_PERMITS - self.queue_slots.available_permits();
        if let Some(user_share) = self
            .try_admit(user, &is_stalled)
            .filter(|&share| queued_count == 0 || (share as usize) < self.get_max_user_load())
        {
            return Some(user_share);
        }
        // A long queue absorbs a burst. Under lasting overload it would only delay every answer and refusal, and
        // cost heartbeats, so it is kept just long enough that no capacity stays unused.
        let queue_timeout = Duration::from_millis(self.limits.borrow().queue_timeout_ms);
        let is_overloaded = self
            .last_refusal
            .lock()
            .is_some_and(|time| time.elapsed() < queue_timeout);
        if is_overloaded
            && queued_count
                >= self
                    .limits
                    .borrow()
                    .max_queries
                    .div_ceil(OVERLOADED_QUEUE_DIVISOR)
        {
            return None;
        }
        if queued_count >= self.limits.borrow().max_queued_queries {
            return None;
        }
        let _slot = self.queue_slots.try_acquire().ok()?;
        let wait_for_capacity = async {
            loop {
                tokio::time::timeout(QUEUE_CHECK_PERIOD, self.load_decreased.notified())
                    .await
                    .ok();
                if let Some(user_share) = self.try_admit(user, &is_stalled) {
                    return user_share;
                }
            }
        };
        tokio::time::timeout(queue_timeout, wait_for_capacity)
            .await
            .ok()
            .or_else(|| self.try_admit(user, &is_stalled))
    }

    /// The most queries of one user that count against another user.
    fn get_max_user_load(&self) -> usize {
        self.limits.borrow().max_queries.div_ceil(USER_LOAD_DIVISOR)
    }

    /// A user with many queries blocks only further ones of its own, and a user without a running query may exceed
    /// the limit. So no user can lock out the others.
    fn try_admit(&self, user: &str, is_stalled: &impl Fn(NodeIndex) -> bool) -> Option<u32> {
        let table = self.table.lock();
        // An older query may only be waiting for a slow node, and must not block the user's next one.
        let is_recent = |entry: &Entry| {
            entry.is_coordinated
                && entry.user == user
                && entry.start_time.elapsed() < THROTTLE_DURATION
        };
        if table.overload.is_throttled(user) && table.entries.values().any(is_recent) {
            return None;
        }
        let (user_share, load) = self.count_load(&table, user, |entry| {
            entry.is_active() && !is_stalled(entry.coordinator)
        });
        // Coordinators admit at the same time, so this leaves a margin below a node's `Backlog::Full`.
        let max_queries = self.limits.borrow().max_queries;
        let extra_count = if user_share == 0 {
            max_queries.div_ceil(2)
        } else {
            0
        };
        (load < max_queries.saturating_add(extra_count)).then_some(user_share as u32)
    }

    /// Of the entries that pass `is_load`, the number that `user` has, and the number that count against that user.
    /// Long scans have the low priority, so they count only against the users who run one.
    fn count_load(
        &self,
        table: &Table,
        user: &str,
        is_load: impl Fn(&Entry) -> bool,
    ) -> (usize, usize) {
        let mut counts_by_user: BTreeMap<&str, usize> = BTreeMap::new();
        let entries = (table.entries.values())
            .filter(|entry| entry.urgency != Some(Urgency::Background) && is_load(entry));
        let has_long_scan =
            (entries.clone()).any(|entry| entry.user == user && entry.work.is_long());
        for entry in entries.filter(|entry| has_long_scan || !entry.work.is_long()) {
            *counts_by_user.entry(&entry.user).or_default() += 1;
        }
        let user_share = counts_by_user.remove(user).unwrap_or(0);
        let other_loads =
            (counts_by_user.values()).map(|&count| count.min(self.get_max_user_load()));
        (user_share, user_share + other_loads.sum::<usize>())
    }

    /// The number of queries that compete with one of `user`, if that is over half of `max_queries`. Healthy nodes then
    /// answer late because of their queues.
    pub fn measure_congestion(&self, user: &str) -> Option<usize> {
        let table = self.table.lock();
        let (_, load) = self.count_load(&table, user, |entry| entry.is_active());
        (load > self.limits.borrow().max_queries.div_ceil(2)).then_some(load)
    }

    /// Whether enough queries count as load that a further one should stop counting as soon as it can.
    pub fn is_busy(&self) -> bool {
        let table = self.table.lock();
        let is_load = |entry: &&Entry| {
            entry.urgency == Some(Urgency::Urgent) && entry.is_active() && !entry.work.is_long()
        };
        table.entries.values().filter(is_load).count() > self.get_max_user_load()
    }

    /// The queries of the fleet that have run for over [`URGENT_PERIOD`], without the long scans.
    pub fn count_waiting_queries(&self) -> usize {
        let table = self.table.lock();
        let is_waiting =
            |entry: &&Entry| entry.start_time.elapsed() > URGENT_PERIOD && !entry.work.is_long();
        table.entries.values().filter(is_waiting).count()
    }

    /// What a new query of `user` finds on this node, whose process has used `cpu_time`.
    pub fn measure_backlog(&self, user: &str, cpu_time: Duration) -> Backlog {
        let mut table = self.table.lock();
        let (_, load) = self.count_load(&table, user, Entry::is_working);
        (table.overload).classify_backlog(load, self.limits.borrow().max_queries, cpu_time)
    }

    /// Call when a node has reported a [`Backlog::Long`] to a query of `user` that this node coordinates.
    pub fn throttle_user(&self, user: &str) {
        self.table.lock().overload.throttle_user(user);
    }

    pub fn attach(&self, query_id: u64) -> Option<Attachment> {
        self.table.lock().entries.get_mut(&query_id)?.attach()
    }

    pub fn has_session(&self, query_id: u64) -> bool {
        self.table.lock().entries.contains_key(&query_id)
    }

    pub fn has_seen_query(&self, verified: &super::VerifiedQuery) -> bool {
        let key = (verified.expiry, verified.query.id);
        self.table.lock().used_queries.contains(&verified.user, key)
    }

    /// Attaches to `session`, or to an earlier session of the same query if there is one.
    pub fn insert(&self, session: &Arc<Session>) -> Result<Attachment, GapReason> {
        let mut table = self.table.lock();
        if let Some(attachment) = table
            .entries
            .get_mut(&session.query.id)
            .and_then(Entry::attach)
        {
            return Ok(attachment);
        }
        if table
            .used_queries
            .contains(&session.user, (session.expiry, session.query.id))
        {
            // A running query meets this on a node that has restarted, or that it has not reached for long.
            return Err(GapReason::Unreachable);
        }
        let session_limit = self
            .limits
            .borrow()
            .max_queries
            .saturating_mul(SESSION_LIMIT_FACTOR);
        let request = session.get_request();
        let is_exempt = is_administrative(&request.operation);
        let is_export = request.options.limit.is_none() && !is_exempt;
        let is_new_export =
            is_export && session.interrupt.is_some() && session.query.resume.is_none();
        if (table.entries.len() / 2 >= session_limit && !is_exempt)
            || (is_new_export && !table.may_start_export(&session.user, session_limit))
        {
            return Err(GapReason::Overloaded);
        }
        let is_crowded = table.entries.len() >= session_limit && !is_exempt;
        let entry = Entry {
            session: Arc::downgrade(session),
            work: session.leaf.work.clone(),
            user: session.user.clone(),
            coordinator: session.start.parameters.coordinator,
            is_coordinated: session.interrupt.is_some(),
            is_export,
            start_time: Instant::now(),
            attachment_count: 1,
            activity_count: 0,
            urgency: None,
            last_activity: Instant::now(),
        };
        table.entries.insert(session.query.id, entry);
        self.metrics.query_count.fetch_add(1, Relaxed);
        self.metrics
            .active_query_count
            .store(table.entries.len() as u64, Relaxed);
        drop(table);
        if is_crowded {
            self.interrupt_oldest_query(session);
        }
        Ok(Attachment {
            session: session.clone(),
        })
    }

    /// Interrupts the oldest query with a deadline of the user who has the most such queries, but not `newest`. Every node
    /// finds about the same query, and only its coordinator acts.
    fn interrupt_oldest_query(&self, newest: &Session) {
        let sessions = self.list_sessions();
        let mut sessions_by_user: BTreeMap<&str, Vec<&Session>> = BTreeMap::new();
        for session in &sessions {
            let request = session.get_request();
            if request.options.limit.is_some() && !is_administrative(&request.operation) {
                sessions_by_user
                    .entry(&session.user)
                    .or_default()
                    .push(session);
            }
        }
        // The table may be full of exports, which must not cost a user the few queries that are their share.
        let max_user_load = self.get_max_user_load();
        let candidates = (sessions_by_user.into_values().max_by_key(Vec::len))
            .filter(|sessions| sessions.len() > max_user_load);
        let oldest = (candidates.into_iter().flatten())
            .filter(|session| session.query.id != newest.query.id)
            .min_by_key(|session| session.start.parameters.started);
        if let Some(interrupt) = oldest.and_then(|session| session.interrupt.as_ref()) {
            interrupt.cancel();
        }
    }

    fn record_activity(&self, query_id: u64, update: impl FnOnce(&mut Entry)) {
        if let Some(entry) = self.table.lock().entries.get_mut(&query_id) {
            update(entry);
            entry.last_activity = Instant::now();
        }
    }

    /// Refuses any later session of the same query, whether a relay resumes after a pause or a node replays it.
    pub fn mark_used(&self, session: &Session) {
        let (key, now) = (
            (session.expiry, session.query.id),
            session.resources.runtime.get_time(),
        );
        self.table
            .lock()
            .used_queries
            .insert(&session.user, key, now);
    }

    pub fn restore_used_queries(&self, used_queries: UsedQueries) {
        self.table.lock().used_queries = used_queries;
    }

    /// Call when a session of `query_id` ends or is dropped.
    pub fn remove(&self, query_id: u64, is_ended: bool) {
        let mut table = self.table.lock();
        if is_ended
            || table
                .entries
                .get(&query_id)
                .is_some_and(|entry| entry.session.strong_count() == 0)
        {
            table.entries.remove(&query_id);
            self.metrics
                .active_query_count
                .store(table.entries.len() as u64, Relaxed);
        }
        if is_ended {
            self.load_decreased.notify_one();
        }
    }

    pub fn list_sessions(&self) -> Vec<Arc<Session>> {
        self.table
            .lock()
            .entries
            .values()
            .filter_map(|entry| entry.session.upgrade())
            .collect()
    }
}

impl Table {
    /// Nothing interrupts an export, so all users' together stay near `session_limit`, and leave room for other queries.
    fn may_start_export(&self, user: &str, session_limit: usize) -> bool {
        let exports = self.entries.values().filter(|entry| entry.is_export);
        let user_count = exports.clone().filter(|entry| entry.user == user).count();
        user_count == 0
            || (user_count < session_limit / USER_EXPORT_DIVISOR && exports.count() < session_limit)
    }
}

impl Activity {
    pub fn new(session: &Session, urgency: Option<Urgency>) -> Activity {
        session.sessions.record_activity(session.query.id, |entry| {
            entry.activity_count += 1;
            entry.urgency = urgency;
        });
        Activity {
            sessions: session.sessions.clone(),
            query_id: session.query.id,
        }
    }
}

impl Drop for Activity {
    fn drop(&mut self) {
        self.sessions.record_activity(self.query_id, |entry| {
            entry.activity_count = entry.activity_count.saturating_sub(1);
        });
    }
}

impl Entry {
    /// A query that waits for this node's disk or index says nothing of the fleet's load.
    fn is_working(&self) -> bool {
        self.activity_count > 0
            && !self.work.is_unindexed()
            && self.work.get_disk_wait() < SLOW_DISK_WAIT
    }

    fn is_active(&self) -> bool {
        let timeout = match self.urgency {
            Some(Urgency::Urgent) => URGENT_ACTIVITY_TIMEOUT,
            _ => ACTIVITY_TIMEOUT,
        };
        self.attachment_count > 0 && (self.is_working() || self.last_activity.elapsed() < timeout)
    }

    fn attach(&mut self) -> Option<Attachment> {
        let session = self.session.upgrade()?;
        self.attachment_count += 1;
        Some(Attachment { session })
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        let sessions = &self.session.sessions;
        if let Some(entry) = sessions
            .table
            .lock()
            .entries
            .get_mut(&self.session.query.id)
        {
            entry.attachment_count = entry.attachment_count.saturating_sub(1);
            if entry.attachment_count == 0 {
                sessions.load_decreased.notify_one();
            }
        }
    }
}
