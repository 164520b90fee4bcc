//! Runs a query on one coordinator after another until one of them completes it.
//!
//! A silent coordinator is hedged, and the first to send a record continues. Each new one resumes strictly after the
//! last record that the user has, or else starts with a new revision.

mod outage;

use super::attempt::{Event, start_attempt};
use super::records::{BufferedRecords, ReturnedRecords};
use super::subscriptions::{SubscriptionState, are_subscriptions_suspended};
use super::timelines::build_traces;
use super::versions::describe_other_versions;
use super::{ClientError, ClientState};
use insitu_model::record::{Record, Status};
use insitu_model::request::Request;
use insitu_protocol::race::Race;
use insitu_protocol::runtime::{to_duration, to_micros};
use insitu_protocol::statement::Statement;
use insitu_protocol::timeouts::{
    CONNECT_HEDGE_DELAY, COORDINATOR_HEDGE_DELAY, MAX_POLL_PERIOD, MAX_ROUND_TRIP, MIN_POLL_PERIOD,
};
use insitu_protocol::watch::Signal;
use insitu_protocol::{
    ClientHedge, FileOwner, FileSharing, Hello, Losses, Query, WireError, encode,
    get_required_level,
};
use insitu_query::Micros;
use insitu_query::time::SECOND;
use insitu_transport::TransportError;
use insitu_trust::REQUEST_LIFETIME;
use insitu_trust::{QuerySecret, Signer};
use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

const MAX_CONCURRENT_ATTEMPTS: usize = 16;
/// The client fails once every coordinator that it may try has been silent for this long, or for the query's timeout
/// plus [`MAX_ROUND_TRIP`].
const MAX_SILENCE: Duration = Duration::from_secs(10);
/// The same after an interrupt, for a coordinator that has not yet answered.
const MAX_INTERRUPTED_SILENCE: Duration = Duration::from_secs(2);
/// A later attempt gets the rest of the timeout, but at least this.
const MIN_RETRY_TIMEOUT: Micros = SECOND;
const MAX_REJECTIONS: usize = 3;
/// How often a query starts again with other owners of shared files. A file takes up to three, and a rotation makes a new one.
const MAX_SHARING_RESTARTS: usize = 6;
/// After this many coordinators that are saturated or reach few nodes, the next one has to accept the query.
const MAX_DECLINES: usize = 2;
/// If this many others fail or are silent, the client returns to the coordinator that has declined.
const CANDIDATES_BEFORE_RETRY: usize = 3;
/// After the query's timeout, the client fails once this many polls have been answered without a part of the result.
/// That takes about 20 s. A count stands still while the client is suspended or its output is blocked.
const MAX_OVERDUE_HEARTBEATS: u32 = 200;
/// The range of [`Failover::hedge_backoff`], which is also at most a quarter of the query's timeout.
const MIN_HEDGE_BACKOFF: Duration = Duration::from_secs(2);
const MAX_HEDGE_BACKOFF: Duration = Duration::from_secs(8);

type BatchSender = mpsc::Sender<Result<Vec<Record>, ClientError>>;

pub(super) struct Failover {
    client: Arc<ClientState>,
    signer: Arc<dyn Signer>,
    request: Request,
    interrupt: CancellationToken,
    started: Instant,
    race: Race<Attempt, Event>,
    /// The indexes of the coordinators that may still be tried.
    candidates: VecDeque<usize>,
    /// How many more of them are dialed without a hedge delay.
    dial_count: usize,
    /// Each coordinator gets a second try, since a pooled connection may be stale.
    failed_coordinators: HashSet<usize>,
    rejection_count: usize,
    decline_count: usize,
    /// The query has started again for another roster. Coordinators then confirm theirs first.
    has_repeated: bool,
    subscription_state: Arc<SubscriptionState>,
    /// The least silence before the next hedge, if the link may be congested. See [`Self::increase_hedge_backoff`].
    hedge_backoff: Duration,
    file_owners: Vec<FileOwner>,
    sharing_restart_count: usize,
    overdue_heartbeat_count: u32,
    /// Since the last part of the result, or the last report that the coordinator waits for a node.
    idle_heartbeat_count: u32,
    /// This client has interrupted an export that made no progress.
    is_stuck: bool,
    last_error: Option<String>,
    /// It says more than another coordinator's failure does.
    last_rejection: Option<String>,
    /// The names of the coordinators that have another protocol version.
    incompatible_coordinators: BTreeSet<String>,
    returned_records: ReturnedRecords,
    outage: Option<outage::Outage>,
}

struct Attempt {
    coordinator_index: usize,
    phase: Phase,
    buffered: BufferedRecords,
}

#[derive(Clone, Copy)]
enum Phase {
    Connecting { since: Instant },
    AwaitingFirstMessage { since: Instant },
    Running,
}

impl Failover {
    pub fn new(
        client: Arc<ClientState>,
        signer: Arc<dyn Signer>,
        request: Request,
        interrupt: CancellationToken,
    ) -> Failover {
        let (candidates, dial_count) = client.preferences.list_candidates(&*client.runtime);
        Failover {
            started: Instant::now(),
            returned_records: ReturnedRecords::new(client.runtime.get_time()),
            client,
            signer,
            request,
            interrupt: interrupt.child_token(),
            race: Race::default(),
            candidates,
            dial_count,
            failed_coordinators: HashSet::new(),
            rejection_count: 0,
            decline_count: 0,
            has_repeated: false,
            subscription_state: Arc::default(),
            hedge_backoff: Duration::ZERO,
            file_owners: Vec::new(),
            sharing_restart_count: 0,
            overdue_heartbeat_count: 0,
            idle_heartbeat_count: 0,
            is_stuck: false,
            last_error: None,
            last_rejection: None,
            incompatible_coordinators: BTreeSet::new(),
            outage: None,
        }
    }

    pub async fn run(mut self, output: &BatchSender) -> Result<(), ClientError> {
        let statement = Statement::parse(&self.request);
        let statement =
            Arc::new(statement.map_err(|error| ClientError::Failed(error.to_string()))?);
        while let Err(error) = self.race_attempts(&statement, output).await {
            if !self.wait_out_outage(error, output).await? {
                break;
            }
        }
        Ok(())
    }

    /// Returns after the final summary, or when the user has gone.
    async fn race_attempts(
        &mut self,
        statement: &Arc<Statement>,
        output: &BatchSender,
    ) -> Result<(), ClientError> {
        loop {
            self.hedge_silent_attempts()?;
            let (index, event) = match self.race.receive_signal().await {
                (_, Some(Signal::Silence(_))) => continue,
                (index, Some(Signal::Heartbeat)) => {
                    self.count_heartbeat(index)?;
                    self.accept_sign_of_life(index);
                    continue;
                }
                (index, Some(Signal::Message(event))) => (index, event),
                (index, None) => (index, Event::Failed(WireError::Closed)),
            };
            let mut records = self.accept_event(index, event, statement).await?;
            if let Some(Record::Summary(summary)) = records.last_mut()
                && self.is_stuck
                && summary.status == Status::Truncated
            {
                summary.reason = Some("the export made no progress within its timeout".into());
            }
            let is_last =
                matches!(records.last(), Some(Record::Summary(summary)) if summary.is_final);
            if (!records.is_empty() && output.send(Ok(records)).await.is_err()) || is_last {
                return Ok(());
            }
        }
    }

    /// Returns the records for the user.
    async fn accept_event(
        &mut self,
        index: usize,
        event: Event,
        statement: &Arc<Statement>,
    ) -> Result<Vec<Record>, ClientError> {
        if let Event::Part | Event::Records(_) | Event::Timelines(..) = event {
            self.overdue_heartbeat_count = 0;
        }
        self.idle_heartbeat_count = 0;
        // An attempt that ends with one of these sends no page.
        if let Event::Rejected(_)
        | Event::Outdated(_)
        | Event::Saturated
        | Event::RosterChanged
        | Event::Failed(_) = event
            && !matches!(
                self.race.attempts[index].key.phase,
                Phase::Connecting { .. }
            )
        {
            self.hedge_backoff = Duration::ZERO;
        }
        match event {
            Event::Part => _ = self.accept_sign_of_life(index),
            Event::PrecedingMatches(matches) => {
                let index = self.accept_sign_of_life(index);
                let buffered = &mut self.race.attempts[index].key.buffered;
                self.returned_records
                    .check_preceding_matches(matches, buffered);
            }
            Event::FileLengths(lengths) => {
                let index = self.accept_sign_of_life(index);
                self.race.attempts[index].key.buffered.file_lengths = lengths;
            }
            Event::PrecedingLines(keys) => {
                let index = self.accept_sign_of_life(index);
                let buffered = &mut self.race.attempts[index].key.buffered;
                self.returned_records.count_preceding_lines(keys, buffered);
            }
            Event::Connected => self.accept_connection(index),
            Event::Rejected(cause) => {
                self.rejection_count += 1;
                self.remove_rejected_attempt(index, &cause)?;
            }
            Event::Saturated => {
                self.decline_count += 1;
                let attempt = self.race.attempts.remove(index).key;
                self.prefer_unreached_nodes(&attempt.buffered.lost);
                let retry_index = self.candidates.len().min(CANDIDATES_BEFORE_RETRY);
                self.candidates
                    .insert(retry_index, attempt.coordinator_index);
            }
            Event::FileOwners(owners) => {
                self.file_owners = owners;
                self.sharing_restart_count += 1;
                let ended = self.race.end_other_attempts(index);
                (self.candidates).extend(ended.iter().map(|attempt| attempt.coordinator_index));
                let attempt = self.race.attempts.remove(0).key;
                self.candidates.push_front(attempt.coordinator_index);
            }
            Event::RosterChanged => {
                self.has_repeated = true;
                let attempt = self.race.attempts.remove(index).key;
                self.candidates.push_front(attempt.coordinator_index);
            }
            Event::Outdated(cause) => self.remove_rejected_attempt(index, &cause)?,
            Event::Failed(cause) => self.remove_failed_attempt(index, &cause),
            Event::Progress(progress) => {
                self.accept_sign_of_life(index);
                return Ok(vec![Record::Progress(progress)]);
            }
            Event::Lost(losses) if self.lacks_starting_nodes(&losses) => {
                _ = self.restart_attempts().await
            }
            Event::Lost(losses) => {
                let index = self.accept_sign_of_life(index);
                self.race.attempts[index].key.buffered.lost = losses;
            }
            Event::Records(records) => {
                let accept = |returned_records: &mut ReturnedRecords,
                              request: &Request,
                              buffered: &mut BufferedRecords| {
                    returned_records.accept_records(request, records, buffered)
                };
                return Ok(self.deliver_records(index, accept));
            }
            Event::Timelines(page, lines) => {
                let runtime = &*self.client.runtime;
                let coordinator_index = self.race.attempts[index].key.coordinator_index;
                let query = (
                    &self.request,
                    &*self.client.coordinators[coordinator_index].0,
                );
                match build_traces(runtime, query, statement.clone(), *page, lines).await {
                    Ok(traces) => {
                        let accept =
                            |returned_records: &mut ReturnedRecords,
                             request: &Request,
                             buffered: &mut BufferedRecords| {
                                returned_records.accept_traces(request, traces, buffered)
                            };
                        return Ok(self.deliver_records(index, accept));
                    }
                    Err(cause) => self.remove_failed_attempt(index, &cause),
                }
            }
        }
        Ok(Vec::new())
    }

    /// Moves the nodes that a declining coordinator has lost to the front. The others share its side of a partition.
    fn prefer_unreached_nodes(&mut self, losses: &Losses) {
        let Some(inventory) = &self.client.inventory else {
            return;
        };
        let nodes = (losses.nodes.iter())
            .filter_map(|loss| inventory.content.nodes.get(loss.node as usize));
        let names: HashSet<&str> = nodes.map(|node| node.name.as_str()).collect();
        let is_reached =
            |&index: &usize| !names.contains(self.client.coordinators[index].0.as_str());
        self.candidates.make_contiguous().sort_by_key(is_reached);
    }

    /// Fails if coordinators answer polls long after the query should have ended. An export has no deadline, and is
    /// interrupted once it has made no progress for as long.
    fn count_heartbeat(&mut self, index: usize) -> Result<(), ClientError> {
        let options = &self.request.options;
        self.idle_heartbeat_count += 1;
        let idle_count = (self.idle_heartbeat_count).saturating_sub(MAX_OVERDUE_HEARTBEATS);
        if options.limit.is_none() && MAX_POLL_PERIOD * idle_count > to_duration(options.timeout) {
            self.is_stuck = true;
            self.interrupt.cancel();
        }
        let is_overdue = self.interrupt.is_cancelled()
            || (options.limit.is_some() && self.started.elapsed() > to_duration(options.timeout));
        self.overdue_heartbeat_count += u32::from(is_overdue);
        if self.overdue_heartbeat_count < MAX_OVERDUE_HEARTBEATS {
            return Ok(());
        }
        let cause = "the coordinator answers polls, but does not end the query";
        Err(ClientError::Failed(self.describe_error(index, cause)))
    }

    fn is_hedge_due(&self) -> bool {
        let may_be_congested = || {
            self.subscription_state.has_delivery_started.load(Relaxed)
                || are_subscriptions_suspended(&self.client)
        };
        self.race.is_hedge_due()
            && ((self.race.attempts.iter()).all(|attempt| attempt.silence >= self.hedge_backoff)
                || !may_be_congested())
    }

    /// Call it when an attempt gets the query. On a slow link, a running attempt is silent behind its relays' deliveries, and
    /// then behind the page of each hedge. Without a backoff, those pages would cause hedges faster than the link carries them.
    fn increase_hedge_backoff(&mut self) {
        let is_hedge =
            (self.race.attempts.iter()).any(|attempt| matches!(attempt.key.phase, Phase::Running));
        if is_hedge {
            self.hedge_backoff = (4 * self.hedge_backoff)
                .clamp(MIN_HEDGE_BACKOFF, MAX_HEDGE_BACKOFF)
                .min(to_duration(self.request.options.timeout) / 4);
        }
    }

    /// Starts another attempt if all running ones are silent.
    fn hedge_silent_attempts(&mut self) -> Result<(), ClientError> {
        while (self.dial_count > 0 || self.is_hedge_due())
            && self.race.attempts.len() < MAX_CONCURRENT_ATTEMPTS
            && let Some(coordinator_index) = self.candidates.pop_front()
        {
            self.dial_count = self.dial_count.saturating_sub(1);
            let signals = start_attempt(
                self.client.clone(),
                coordinator_index,
                self.build_hello(coordinator_index),
                self.interrupt.clone(),
                self.subscription_state.clone(),
            );
            let attempt = Attempt {
                coordinator_index,
                phase: Phase::Connecting {
                    since: Instant::now(),
                },
                buffered: BufferedRecords::default(),
            };
            self.race
                .start_attempt(attempt, CONNECT_HEDGE_DELAY, signals);
        }
        let options = &self.request.options;
        let max_silence = MAX_SILENCE
            .min(to_duration(options.timeout) + MAX_ROUND_TRIP)
            .max(to_duration(options.stall_timeout.unwrap_or(0)));
        let get_max_silence = |attempt: &Attempt| match attempt.phase {
            Phase::Connecting { .. } | Phase::AwaitingFirstMessage { .. }
                if self.interrupt.is_cancelled() =>
            {
                MAX_INTERRUPTED_SILENCE
            }
            _ => max_silence,
        };
        if (self.race.attempts.iter())
            .any(|attempt| attempt.silence < get_max_silence(&attempt.key))
        {
            return Ok(());
        }
        let cause = match self.race.attempts.is_empty() {
            true => self
                .last_rejection
                .take()
                .or(self.last_error.take())
                .unwrap_or_else(|| "the config names none".into()),
            false => self.describe_error(0, "it does not answer"),
        };
        let remedy = describe_other_versions(&self.incompatible_coordinators);
        Err(ClientError::Outage(format!("{cause}{remedy}")))
    }

    fn build_hello(&self, coordinator_index: usize) -> Hello {
        let client = &self.client;
        let mut request = self.request.clone();
        let timeout = request.options.timeout;
        if request.options.limit.is_some() {
            let remaining = timeout.saturating_sub(to_micros(self.started.elapsed()));
            request.options.timeout = remaining.max(timeout.min(MIN_RETRY_TIMEOUT));
        }
        let secret = [(); 4].map(|()| client.runtime.get_random().to_le_bytes());
        let secret = QuerySecret(std::array::from_fn(|index| secret.as_flattened()[index]));
        let query = Query {
            coordinator: client.coordinators[coordinator_index].0.clone(),
            permit_key: secret.derive_permit_key().get_public_key().to_vec().into(),
            id: client.runtime.get_random(),
            sharing: FileSharing {
                owners: self.file_owners.clone(),
                may_restart: self.sharing_restart_count < MAX_SHARING_RESTARTS,
            },
            checks_lines: true,
            reads_line_runs: true,
            reads_line_columns: true,
            required_level: get_required_level(&request),
            request,
            resume: self.returned_records.resume.clone().map(Box::new),
        };
        let expiry = client.runtime.get_time() + REQUEST_LIFETIME;
        let attempts = self.race.attempts.iter().map(|attempt| &attempt.key);
        let connected =
            attempts.filter(|attempt| !matches!(attempt.phase, Phase::Connecting { .. }));
        Hello::Query {
            secret: secret.0.to_vec().into(),
            signed_query: self.signer.sign_request(&encode(&query), expiry).into(),
            hedge: ClientHedge {
                silent_coordinators: connected
                    .map(|attempt| client.coordinators[attempt.coordinator_index].0.clone())
                    .collect(),
                elapsed: to_micros(self.started.elapsed()),
                may_decline: !self.candidates.is_empty()
                    && (self.decline_count == 0
                        || (self.race.attempts.is_empty() && self.failed_coordinators.is_empty()))
                    && self.decline_count < MAX_DECLINES,
                may_repeat: !self.has_repeated,
                accepts_compact_coverage: true,
                accepts_relays: true,
            },
            inventory: client.inventory.as_ref().map(|inventory| inventory.version),
        }
    }

    fn describe_error(&self, index: usize, cause: &str) -> String {
        let (name, address) =
            &self.client.coordinators[self.race.attempts[index].key.coordinator_index];
        format!("{name} ({address}): {cause}")
    }

    /// Another coordinator may accept the query, for example during an upgrade.
    fn remove_rejected_attempt(&mut self, index: usize, cause: &str) -> Result<(), ClientError> {
        let error = self.describe_error(index, cause);
        self.race.attempts.remove(index);
        if self.rejection_count >= MAX_REJECTIONS
            || (self.candidates.is_empty() && self.race.attempts.is_empty())
        {
            return Err(ClientError::Failed(error));
        }
        self.last_rejection = Some(error);
        Ok(())
    }

    fn remove_failed_attempt(&mut self, index: usize, cause: &WireError) {
        self.last_error = Some(self.describe_error(index, &cause.to_string()));
        let coordinator_index = self.race.attempts.remove(index).key.coordinator_index;
        if let WireError::Transport(TransportError::Version) = cause {
            let (name, _) = &self.client.coordinators[coordinator_index];
            self.incompatible_coordinators.insert(name.clone());
        }
        if self.failed_coordinators.insert(coordinator_index) {
            self.candidates.push_back(coordinator_index);
        }
    }

    /// Only the first of several connections gets the query.
    fn accept_connection(&mut self, index: usize) {
        self.increase_hedge_backoff();
        let attempt = &mut self.race.attempts[index];
        self.client
            .preferences
            .record_connection(attempt.key.coordinator_index);
        let mut round_trip = *self.client.response_time.lock();
        if let Phase::Connecting { since } = attempt.key.phase {
            // TCP and TLS take a round trip each.
            round_trip = round_trip.max(since.elapsed() / 2).min(MAX_ROUND_TRIP);
        }
        attempt.key.phase = Phase::AwaitingFirstMessage {
            since: Instant::now(),
        };
        attempt.hedge_delay = COORDINATOR_HEDGE_DELAY + 2 * round_trip;
        let unconnected = self.race.attempts.extract_if(.., |attempt| {
            matches!(attempt.key.phase, Phase::Connecting { .. })
        });
        self.candidates
            .extend(unconnected.map(|attempt| attempt.key.coordinator_index));
    }

    /// Returns the new index of the attempt at `index`.
    ///
    /// An earlier attempt may still recover, until this one sends a record. But one that has never answered is behind
    /// a slow link or on a busy host, and would slow every round down.
    fn accept_sign_of_life(&mut self, index: usize) -> usize {
        let mut ended = self.race.end_later_attempts(index);
        let has_never_answered = |attempt: &Attempt| !matches!(attempt.phase, Phase::Running);
        let overtaken = self
            .race
            .attempts
            .extract_if(..index, |attempt| has_never_answered(&attempt.key));
        ended.extend(overtaken.map(|attempt| attempt.key));
        self.candidates
            .extend(ended.iter().map(|attempt| attempt.coordinator_index));
        let index = self.race.attempts.len() - 1;
        let attempt = &mut self.race.attempts[index].key;
        self.client
            .preferences
            .record_answer(attempt.coordinator_index);
        if let Phase::AwaitingFirstMessage { since } =
            std::mem::replace(&mut attempt.phase, Phase::Running)
        {
            let sample = since
                .elapsed()
                .saturating_sub(MIN_POLL_PERIOD)
                .min(MAX_ROUND_TRIP);
            let mut response_time = self.client.response_time.lock();
            *response_time = (*response_time * 3 + sample) / 4;
        }
        index
    }

    /// Lets only the attempt at `index` continue, and returns the records that `accept` releases.
    fn deliver_records(
        &mut self,
        index: usize,
        accept: impl FnOnce(&mut ReturnedRecords, &Request, &mut BufferedRecords) -> Vec<Record>,
    ) -> Vec<Record> {
        let index = self.accept_sign_of_life(index);
        let ended = self.race.end_other_attempts(index);
        self.candidates
            .extend(ended.iter().map(|attempt| attempt.coordinator_index));
        let attempt = &mut self.race.attempts[0].key;
        let records = accept(
            &mut self.returned_records,
            &self.request,
            &mut attempt.buffered,
        );
        if !records.is_empty() {
            self.failed_coordinators.remove(&attempt.coordinator_index);
            self.outage = None;
        }
        records
    }
}
