//! Runs a query on one coordinator after another until one of them completes it.
//!
//! A silent coordinator is hedged, and the first to send a record continues. Each new one resumes
//! strictly after the last record that the user has.

use super::attempt::Attempt;
use super::summary::amend_summary;
use super::{ClientError, ClientState};
use crate::protocol::{Cursor, Hello, Query, Resume, ToClient, WireError, encode};
use crate::runtime::{to_duration, to_micros};
use crate::statement::Statement;
use crate::timing::{MAX_HEDGE_DELAY, Ticker};
use futures::StreamExt;
use futures::future::select_all;
use insitu_model::record::Record;
use insitu_model::request::Request;
use insitu_query::Micros;
use insitu_query::time::SECOND;
use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// How long a signed request may start sessions, which allows for wrong clocks.
const REQUEST_LIFETIME: Micros = 600 * SECOND;
const MAX_CONCURRENT_ATTEMPTS: usize = 16;
/// Another connection costs only a handshake, so a coordinator that does not complete one is hedged early.
const CONNECT_HEDGE_DELAY: Duration = Duration::from_millis(20);
/// The client fails once every coordinator that it may try has been silent for this long.
const MAX_SILENCE: Duration = Duration::from_secs(10);
/// A later attempt gets the rest of the timeout, but at least this.
const MIN_RETRY_TIMEOUT: Micros = SECOND;
const MAX_REJECTIONS: usize = 3;
/// A client that every agent refuses must not dial a whole large fleet.
const MAX_CANDIDATES: usize = 256;
const HEDGE_DELAY_DIVISOR: u32 = 4;
const MAX_LATE_HEDGE_DELAY: Duration = Duration::from_secs(1);
const TICKS_PER_HEDGE_DELAY: u32 = 20;

type BatchSender = mpsc::Sender<Result<Vec<Record>, ClientError>>;

pub(super) struct Failover {
    client: Arc<ClientState>,
    request: Request,
    interrupt: CancellationToken,
    started: (Instant, Micros),
    attempts: Vec<Attempt>,
    /// The indexes of the coordinators that may still be tried.
    candidates: VecDeque<usize>,
    /// Each coordinator gets a second try, since a pooled connection may be stale.
    failed_coordinators: HashSet<usize>,
    rejection_count: usize,
    last_error: Option<String>,
    resume: Option<Resume>,
    is_resumed: bool,
    /// The hashes of the returned trace IDs. Without a lost node's events, a trace's match time can move
    /// back into a later page.
    returned_traces: (HashSet<u64>, RandomState),
}

impl Failover {
    pub fn new(
        client: Arc<ClientState>,
        request: Request,
        interrupt: CancellationToken,
    ) -> Failover {
        // Neighbours in the inventory tend to fail together, so all but the first are tried in random order.
        let mut candidates: VecDeque<usize> = (0..client.coordinators.len()).collect();
        let preferred_index = client.preferred_coordinator.load(Relaxed);
        candidates
            .make_contiguous()
            .sort_by_cached_key(|&index| (index != preferred_index, client.runtime.get_random()));
        candidates.truncate(MAX_CANDIDATES);
        Failover {
            started: (Instant::now(), client.runtime.get_time()),
            client,
            request,
            interrupt,
            attempts: Vec::new(),
            candidates,
            failed_coordinators: HashSet::new(),
            rejection_count: 0,
            last_error: None,
            resume: None,
            is_resumed: false,
            returned_traces: Default::default(),
        }
    }

    pub async fn run(mut self, output: &BatchSender) -> Result<(), ClientError> {
        Statement::parse(&self.request.operation)
            .map_err(|error| ClientError(error.to_string()))?;
        let mut ticker = Ticker::new(MAX_HEDGE_DELAY / TICKS_PER_HEDGE_DELAY);
        loop {
            self.hedge_silent_attempts()?;
            let next_message = select_all(
                self.attempts
                    .iter_mut()
                    .map(|attempt| attempt.messages.next()),
            );
            let (message, index) = tokio::select! {
                biased;
                (message, index, _) = next_message => (message, index),
                elapsed = ticker.tick() => {
                    self.attempts.iter_mut().for_each(|attempt| attempt.silence += elapsed);
                    continue;
                }
            };
            let records = match message.unwrap_or(Err(WireError::Closed)) {
                Ok(Some(ToClient::Error(cause))) => {
                    self.remove_rejected_attempt(index, &cause)?;
                    continue;
                }
                Ok(None) if !self.attempts[index].is_connected => {
                    self.accept_connection(index);
                    continue;
                }
                Ok(message) => self.accept_message(index, message),
                Err(cause) => {
                    self.remove_failed_attempt(index, &cause.to_string());
                    continue;
                }
            };
            let is_last = matches!(records.last(), Some(Record::Summary(_)));
            if (!records.is_empty() && output.send(Ok(records)).await.is_err()) || is_last {
                return Ok(());
            }
        }
    }

    /// Starts another attempt if all running ones are silent.
    fn hedge_silent_attempts(&mut self) -> Result<(), ClientError> {
        let silence = self
            .attempts
            .iter()
            .map(|attempt| attempt.silence)
            .min()
            .unwrap_or(Duration::MAX);
        let min_delay = if self.attempts.len() > 1 {
            MAX_HEDGE_DELAY / 2
        } else {
            MAX_HEDGE_DELAY
        };
        // A hedge repeats all work of an attempt, so one that has run for long is awaited longer. The longest
        // silence spaces the hedges out while no coordinator answers.
        let max_attempt_silence = self
            .attempts
            .iter()
            .map(|attempt| attempt.silence)
            .max()
            .unwrap_or_default();
        let get_hedge_delay = |attempt: &Attempt| {
            (attempt.active_time.max(max_attempt_silence) / HEDGE_DELAY_DIVISOR)
                .clamp(min_delay, MAX_LATE_HEDGE_DELAY)
        };
        let options = &self.request.options;
        let max_silence = MAX_SILENCE.min(to_duration(options.timeout) + 2 * MAX_HEDGE_DELAY);
        let is_overdue = |attempt: &Attempt| {
            attempt.silence
                >= if attempt.is_connected {
                    get_hedge_delay(attempt)
                } else {
                    CONNECT_HEDGE_DELAY
                }
        };
        if self.attempts.iter().all(is_overdue)
            && self.attempts.len() < MAX_CONCURRENT_ATTEMPTS
            && let Some(coordinator_index) = self.candidates.pop_front()
        {
            let hello = self.build_hello();
            self.is_resumed |= self.resume.is_some();
            self.attempts.push(Attempt::start(
                self.client.clone(),
                coordinator_index,
                hello,
                self.interrupt.clone(),
            ));
        } else if silence >= max_silence.max(to_duration(options.stall_timeout.unwrap_or(0))) {
            let cause = match self.attempts.is_empty() {
                true => self
                    .last_error
                    .take()
                    .unwrap_or_else(|| "the config names none".into()),
                false => self.describe_error(0, "it does not answer"),
            };
            return Err(ClientError(format!("no coordinator is available: {cause}")));
        }
        Ok(())
    }

    fn build_hello(&self) -> Hello {
        let (client, mut request) = (&self.client, self.request.clone());
        let timeout = request.options.timeout;
        if request.options.limit.is_some() {
            let remaining = timeout.saturating_sub(to_micros(self.started.0.elapsed()));
            request.options.timeout = remaining.max(timeout.min(MIN_RETRY_TIMEOUT));
        }
        let query = Query {
            id: client.runtime.get_random(),
            request,
            resume: self.resume.clone().map(Box::new),
        };
        let expiry = client.runtime.get_time() + REQUEST_LIFETIME;
        let get_silence = |attempt: &Attempt| {
            (
                client.coordinators[attempt.coordinator_index].0.clone(),
                to_micros(attempt.silence),
            )
        };
        Hello::Query {
            signed_query: client.signer.sign_request(&encode(&query), expiry).into(),
            silent_coordinators: self
                .attempts
                .iter()
                .filter(|attempt| attempt.is_connected)
                .map(get_silence)
                .collect(),
            inventory: client.inventory.as_ref().map(|inventory| inventory.version),
        }
    }

    fn describe_error(&self, index: usize, cause: &str) -> String {
        let (name, address) = &self.client.coordinators[self.attempts[index].coordinator_index];
        format!("{name} ({address}): {cause}")
    }

    /// Another coordinator may accept the query, for example during an upgrade.
    fn remove_rejected_attempt(&mut self, index: usize, cause: &str) -> Result<(), ClientError> {
        let error = self.describe_error(index, cause);
        self.attempts.remove(index);
        self.rejection_count += 1;
        if self.rejection_count >= MAX_REJECTIONS
            || (self.candidates.is_empty() && self.attempts.is_empty())
        {
            return Err(ClientError(error));
        }
        self.last_error = Some(error);
        Ok(())
    }

    fn remove_failed_attempt(&mut self, index: usize, cause: &str) {
        self.last_error = Some(self.describe_error(index, cause));
        let coordinator_index = self.attempts.remove(index).coordinator_index;
        if self.failed_coordinators.insert(coordinator_index) {
            self.candidates.push_back(coordinator_index);
        }
    }

    /// Only the first of several connections gets the query.
    fn accept_connection(&mut self, index: usize) {
        (
            self.attempts[index].is_connected,
            self.attempts[index].silence,
        ) = (true, Duration::ZERO);
        let unconnected = self
            .attempts
            .extract_if(.., |attempt| !attempt.is_connected);
        self.candidates
            .extend(unconnected.map(|attempt| attempt.coordinator_index));
    }

    /// Returns the records for the user.
    ///
    /// The attempts after the one at `index` end, since it has a head start on them. Those before it may still
    /// recover, until it sends a record.
    fn accept_message(&mut self, index: usize, message: Option<ToClient>) -> Vec<Record> {
        self.candidates.extend(
            self.attempts
                .drain(index + 1..)
                .map(|attempt| attempt.coordinator_index),
        );
        let attempt = &mut self.attempts[index];
        attempt.active_time += std::mem::take(&mut attempt.silence);
        self.client
            .preferred_coordinator
            .store(attempt.coordinator_index, Relaxed);
        match message {
            Some(ToClient::Progress(progress)) => return vec![Record::Progress(progress)],
            Some(ToClient::Events(events)) => attempt.held_events.extend(events),
            Some(ToClient::Records(mut records)) => {
                if let Some(Record::Trace(trace)) = records.first_mut() {
                    trace
                        .events
                        .splice(..0, std::mem::take(&mut attempt.held_events));
                }

                self.candidates.extend(
                    self.attempts
                        .drain(..index)
                        .map(|attempt| attempt.coordinator_index),
                );
                return self.accept_records(records);
            }
            Some(ToClient::Lost(lost)) => attempt.lost = lost,
            _ => {}
        }
        Vec::new()
    }

    fn accept_records(&mut self, mut records: Vec<Record>) -> Vec<Record> {
        let (hashes, hasher) = &mut self.returned_traces;
        records.retain(|record| match record {
            Record::Trace(trace) => hashes.insert(hasher.hash_one(&trace.trace_id)),
            _ => true,
        });
        let cursor = match records.last_mut() {
            Some(Record::Line(line)) => Cursor::Line(line.key.clone()),
            Some(Record::Trace(trace)) => Cursor::Trace {
                match_time: trace.match_time,
                trace_id: trace.trace_id.clone(),
            },
            Some(Record::Summary(summary)) => {
                if let Some(resume) = &self.resume {
                    amend_summary(summary, &self.request, resume, self.is_resumed);
                }
                records.splice(..0, std::mem::take(&mut self.attempts[0].held_records));
                return records;
            }
            _ => {
                self.attempts[0].held_records.append(&mut records);
                return records;
            }
        };
        let result_count = records
            .iter()
            .filter(|record| !matches!(record, Record::Line(line) if line.is_context))
            .count();
        let previous = self.resume.take();
        let returned_count =
            previous.as_ref().map_or(0, |resume| resume.returned_count) + result_count as u64;
        // A batch of context lines may be newer than the batch before it.
        let cursor = previous
            .map(|resume| resume.cursor)
            .into_iter()
            .fold(cursor, Ord::min);
        self.resume = Some(Resume {
            cursor,
            returned_count,
            lost: self.attempts[0].lost.clone(),
            started: self.started.1,
        });
        self.failed_coordinators
            .remove(&self.attempts[0].coordinator_index);
        records
    }
}
