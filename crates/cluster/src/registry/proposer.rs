//! Turns the proposals that a registrar is sent into changes of the roster.
//!
//! There is no leader. Senders try the registrars in the same order, so two rarely compete.

use super::state::Submission;
use super::{Context, PHASE_TIMEOUT};
use futures::future::try_join;
use futures::{FutureExt, StreamExt};
use insitu_protocol::registry::{RegistryRequest, RegistryResponse};
use insitu_protocol::runtime::{JobKind, run_until};
use insitu_trust::{
    Ballot, Batch, Commit, Decision, Inventory, Proposal, Roster, TrustError, count_majority,
};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

/// Between a commit and its requirement. Coordinators get the change meanwhile, so that no query has to start again.
const SPREAD_DELAY: Duration = Duration::from_millis(300);
/// Bounds the changes a second, and so their cost to every agent. Further proposals share the next change.
const MIN_COMMIT_PERIOD: Duration = Duration::from_millis(200);
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_BACKOFF_RANGE_MS: u64 = 200;
const MAX_BATCH_LENGTH: usize = 256;
const MAX_QUEUE_LENGTH: usize = 16_384;

impl Context {
    pub(super) async fn answer_submission(&self, proposal: Proposal) -> RegistryResponse {
        let submissions = &self.get_state().submissions;
        if !self.is_active() || submissions.queue.lock().len() >= MAX_QUEUE_LENGTH {
            return self.build_unavailable();
        }
        let (result, receiver) = oneshot::channel();
        (submissions.queue.lock()).push_back(Submission { proposal, result });
        submissions.added.notify_one();
        let serial = match timeout(SUBMISSION_TIMEOUT, receiver).await {
            Ok(Ok(Ok(serial))) => serial,
            Ok(Ok(Err(error))) => return RegistryResponse::Refused(error.0),
            _ => return self.build_unavailable(),
        };
        sleep(SPREAD_DELAY).await;
        let (inventory, request) = (self.get_inventory(), RegistryRequest::Require { serial });
        let is_done = |_: &str, response| matches!(response, RegistryResponse::Done).then_some(());
        match self.gather_majority(&inventory, request, is_done).await {
            Some(_) => RegistryResponse::Committed { serial },
            None => self.build_unavailable(),
        }
    }

    /// Returns when this node is no longer a registrar.
    pub(super) async fn propose_changes(&self) {
        let submissions = &self.get_state().submissions;
        let (mut pending, mut ballot_number) = (Vec::<Submission>::new(), 0);
        // The serial number for which this registrar had a vote, and no commit, at the last check.
        let mut open_serial = None;
        while self.is_active() {
            let mut is_abandoned = false;
            if pending.is_empty()
                && submissions.queue.lock().is_empty()
                && timeout(PHASE_TIMEOUT, submissions.added.notified())
                    .await
                    .is_err()
            {
                let previous = std::mem::replace(&mut open_serial, self.find_open_serial().await);
                is_abandoned = previous.is_some() && previous == open_serial;
            }
            {
                let mut queue = submissions.queue.lock();
                let count = queue.len().min(MAX_BATCH_LENGTH - pending.len());
                pending.extend(queue.drain(..count));
            }
            pending.retain(|submission| !submission.result.is_closed());
            if pending.is_empty() && !is_abandoned {
                continue;
            }
            let started = Instant::now();
            let delay = match self.run_ballot(&mut pending, &mut ballot_number).await {
                Some(()) => MIN_COMMIT_PERIOD,
                None => {
                    // A competing proposer needs about as long for each of its two phases.
                    let max_ms = MIN_BACKOFF_RANGE_MS.max(2 * started.elapsed().as_millis() as u64);
                    Duration::from_millis(1 + self.0.runtime.get_random() % max_ms)
                }
            };
            sleep(delay).await;
        }
        submissions.queue.lock().clear();
    }

    async fn find_open_serial(&self) -> Option<u64> {
        let state = self.get_state().acceptor.state.lock().await;
        (state.accepted.is_some() && state.serial == self.get_next_serial()).then_some(state.serial)
    }

    /// Decides one change, and answers the `pending` submissions if it is theirs.
    async fn run_ballot(
        &self,
        pending: &mut Vec<Submission>,
        ballot_number: &mut u64,
    ) -> Option<()> {
        let serial = self.get_next_serial();
        let (base, inventory) = (self.get_store().get_roster(), self.get_inventory());
        *ballot_number = ballot_number.saturating_add(1);
        let ballot = Ballot {
            number: *ballot_number,
            nonce: self.0.runtime.get_random(),
        };
        let read_promise = |_: &str, response| match response {
            RegistryResponse::Promised { accepted } => Some(accepted),
            RegistryResponse::Preempted(other) => {
                *ballot_number = other.number.max(*ballot_number);
                None
            }
            _ => None,
        };
        let request = RegistryRequest::Prepare { serial, ballot };
        let gather_promises = async {
            let promises = self.gather_majority(&inventory, request, read_promise);
            promises.await.ok_or(())
        };
        let measure_offset = self.measure_clock_offset().map(Ok);
        let (promises, clock_offset) = try_join(gather_promises, measure_offset).await.ok()?;
        if serial != self.get_next_serial() {
            return None;
        }
        let earlier_batch = promises.into_iter().flatten().max_by_key(|it| it.0);
        let is_own = earlier_batch.is_none();
        let (batch, decision, results) = match earlier_batch {
            Some((_, batch)) => (
                batch.clone(),
                self.decide_batch(base, batch).await?,
                Vec::new(),
            ),
            None => {
                let batch = self.build_batch(pending, clock_offset);
                self.decide_own_batch(base, &inventory, batch).await?
            }
        };
        let mut resulting_serial = serial - 1;
        if !is_own || !decision.is_empty() {
            let credential = self.get_store().get_credential();
            let read_vote = |name: &str, response| match response {
                RegistryResponse::Accepted(vote) => {
                    (vote.is_valid(name, &decision, ballot, &credential)).then_some(vote)
                }
                _ => None,
            };
            let request = RegistryRequest::Accept {
                serial,
                ballot,
                batch,
            };
            let votes = self.gather_majority(&inventory, request, read_vote).await?;
            self.publish_commit(decision.into_commit(ballot, votes))
                .await?;
            resulting_serial = serial;
        }
        if is_own {
            for (submission, result) in pending.drain(..).rev().zip(results) {
                submission
                    .result
                    .send(result.map(|()| resulting_serial))
                    .ok();
            }
        }
        Some(())
    }

    /// Also returns the result of each proposal of `batch`, in reverse order.
    async fn decide_own_batch(
        &self,
        base: Option<Arc<Roster>>,
        inventory: &Inventory,
        mut batch: Batch,
    ) -> Option<(Batch, Decision, Vec<Result<(), TrustError>>)> {
        let mut allows_level_4 = false;
        if (batch.proposals.iter()).any(|it| matches!(it, Proposal::Operator(_))) {
            // A registrar of 0.4.0 may answer before an upgraded majority.
            let mut answer_count = 0;
            let read_consent = |_: &str, response| {
                answer_count += 1;
                matches!(response, RegistryResponse::Done).then_some(())
            };
            let consents =
                self.gather_majority(inventory, RegistryRequest::CheckLevel4Rules, read_consent);
            allows_level_4 = consents.await.is_some();
            if answer_count < count_majority(inventory.list_registrars().len()) {
                return None;
            }
        }
        let decide = self.run_job(JobKind::Compute, move |store| {
            let credential = store.get_credential();
            let refusals = batch.review(base.as_deref(), allows_level_4, &credential);
            let mut decision = batch.decide(base.as_deref(), &credential);
            let take_result =
                |refusal: Option<_>| refusal.map(Err).or_else(|| decision.results.pop());
            let results = refusals.into_iter().rev().map_while(take_result).collect();
            Ok((batch, decision, results))
        });
        decide.await.ok()
    }

    /// The proposals of `pending` are its last ones. The first roster starts with this node's charter.
    fn build_batch(&self, pending: &[Submission], clock_offset: i64) -> Batch {
        let store = self.get_store();
        let charter = store.get_roster().is_none().then(|| store.get_charter());
        let charter = charter.map(|charter| Proposal::Charter(charter.as_bytes().to_vec()));
        let proposals = pending.iter().map(|submission| submission.proposal.clone());
        Batch {
            time: self.get_median_time(clock_offset),
            proposals: charter.into_iter().chain(proposals).collect(),
        }
    }

    async fn publish_commit(&self, commit: Commit) -> Option<()> {
        let (serial, update) = (commit.get_serial(), Commit::encode_list(&[&commit]));
        let apply = self.run_job(JobKind::Compute, |store| store.apply_commit(commit));
        let log_error = |error: &_| tracing::warn!(%error, "cannot apply a change of the roster");
        apply.await.inspect_err(log_error).ok()?;
        self.0.membership.inventory_changed.notify_one();
        self.announce_to_all(serial, update.into());
        Some(())
    }

    /// Sends `request` to the registrars of `inventory`, and returns what `read` makes of the responses of a majority.
    ///
    /// This node answers first, so a starting registrar that has heard from all others knows of every running phase.
    pub(super) async fn gather_majority<T>(
        &self,
        inventory: &Inventory,
        request: RegistryRequest,
        mut read: impl FnMut(&str, RegistryResponse) -> Option<T>,
    ) -> Option<Vec<T>> {
        let (registrars, own_name) = (inventory.list_registrars(), self.get_name());
        let mut values = Vec::new();
        if inventory.is_registrar(own_name) {
            values.push(read(
                own_name,
                self.call_node(own_name, request.clone()).await?,
            )?);
        }
        let started = Instant::now();
        let others = registrars.iter().filter(|name| *name != own_name);
        let mut responses = self.call_nodes(others, &request);
        let gather = async {
            while values.len() < count_majority(registrars.len()) {
                match responses.next().await? {
                    (name, Some(RegistryResponse::Unavailable { serial }))
                        if serial > inventory.serial =>
                    {
                        self.pull_update(&name, serial).await;
                        return None;
                    }
                    (name, response) => values.extend(response.and_then(|it| read(&name, it))),
                }
            }
            Some(())
        };
        run_until(gather, sleep(PHASE_TIMEOUT)).await??;
        // A process that was paused finds its responses before its timer.
        (started.elapsed() < PHASE_TIMEOUT).then_some(values)
    }
}
