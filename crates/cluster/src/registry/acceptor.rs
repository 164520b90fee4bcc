//! A registrar's promises and votes, and the roster that it requires of coordinators.

use super::{Context, PHASE_TIMEOUT};
use crate::state_file::{decode_state_file, encode_state_file};
use insitu_protocol::registry::{BallotState, RegistryResponse};
use insitu_protocol::runtime::JobKind;
use insitu_trust::{Ballot, Batch, Decision, Roster, TrustError, Visibility, write_atomically};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep, timeout};

const BALLOT_FILE_NAME: &str = "registrar-ballot";
const WRITE_RETRY_PERIOD: Duration = Duration::from_secs(5);

impl Context {
    pub(super) fn is_active(&self) -> bool {
        self.get_state().acceptor.is_active.load(SeqCst) && self.is_registrar()
    }

    /// A file that is absent, damaged or from an earlier authority counts as an empty disk.
    pub(super) async fn load_ballot_state(&self) {
        let read = self.run_job(JobKind::Store(Arc::default()), |store| {
            let bytes = std::fs::read(store.get_state_path(BALLOT_FILE_NAME));
            let bytes = bytes
                .ok()
                .filter(|_| store.get_roster().is_some() || !store.has_foreign_roster());
            Ok(bytes.and_then(|bytes| decode_state_file(&bytes)))
        });
        let acceptor = &self.get_state().acceptor;
        if let Ok(Some(state)) = read.await {
            acceptor.latest_state.lock().clone_from(&state);
            *acceptor.state.lock().await = state;
        }
        acceptor.loaded.cancel();
    }

    /// Writes the roster first, since `state` replaces the vote for it. The job keeps the lock, also if the caller is cancelled.
    pub(super) async fn store_ballot_state(
        &self,
        mut guard: OwnedMutexGuard<BallotState>,
        state: BallotState,
    ) -> Result<(), TrustError> {
        let (acceptor, context) = (&self.get_state().acceptor, self.clone());
        *acceptor.latest_state.lock() = state.clone();
        (acceptor.unstored_since.lock()).get_or_insert_with(Instant::now);
        let write = self.run_job(JobKind::Store(Arc::default()), move |store| {
            store.store_roster()?;
            let (path, bytes) = (
                store.get_state_path(BALLOT_FILE_NAME),
                encode_state_file(&state),
            );
            write_atomically(&path, &bytes, Visibility::Public, true)?;
            *guard = state;
            *context.get_state().acceptor.unstored_since.lock() = None;
            Ok(())
        });
        let log_error = |error: &_| tracing::error!(%error, "this registrar cannot vote");
        write.await.inspect_err(log_error)
    }

    /// After a failed write, rewrites the last stored state until that succeeds, so that `status` shows a repair. Never returns.
    pub(super) async fn retry_failed_writes(&self) {
        let acceptor = &self.get_state().acceptor;
        loop {
            sleep(WRITE_RETRY_PERIOD).await;
            let is_unstored = acceptor.unstored_since.lock().is_some();
            if is_unstored && let Ok(guard) = acceptor.state.clone().try_lock_owned() {
                let state = guard.clone();
                let _ = self.store_ballot_state(guard, state).await;
            }
        }
    }

    pub(super) async fn decide_batch(
        &self,
        base: Option<Arc<Roster>>,
        batch: Batch,
    ) -> Option<Decision> {
        let decide = self.run_job(JobKind::Compute, move |store| {
            Ok(batch.decide(base.as_deref(), &store.get_credential()))
        });
        decide.await.ok()
    }

    /// Answers a `Prepare` of `proposer` or, with `batch`, an `Accept`.
    pub(super) async fn answer_ballot(
        &self,
        proposer: &str,
        serial: u64,
        ballot: Ballot,
        batch: Option<Batch>,
    ) -> RegistryResponse {
        if serial > self.get_next_serial() {
            self.pull_update(proposer, serial - 1).await;
        }
        let acceptor = &self.get_state().acceptor;
        let Ok(guard) = timeout(PHASE_TIMEOUT, acceptor.state.clone().lock_owned()).await else {
            return self.build_unavailable();
        };
        let base = self.get_store().get_roster();
        if !self.is_active()
            || !self.get_inventory().is_registrar(proposer)
            || serial != self.get_next_serial()
            || serial < guard.serial
        {
            return self.build_unavailable();
        }
        let mut state = match guard.serial == serial {
            true => guard.clone(),
            false => BallotState {
                serial,
                ..BallotState::default()
            },
        };
        if ballot < state.promised {
            return RegistryResponse::Preempted(state.promised);
        }
        state.promised = ballot;
        let response = match batch {
            None => RegistryResponse::Promised {
                accepted: state.accepted.clone(),
            },
            Some(batch) => {
                let decision = self.decide_batch(base, batch.clone()).await;
                let credential = self.get_store().get_credential();
                let Some((decision, Ok(vote))) = decision
                    .as_ref()
                    .map(|it| (it, it.sign_vote(ballot, &credential)))
                else {
                    return self.build_unavailable();
                };
                self.require_new_registrars(decision, serial);
                state.accepted = Some((ballot, batch));
                RegistryResponse::Accepted(vote)
            }
        };
        match self.store_ballot_state(guard, state).await {
            Ok(()) => response,
            Err(_) => self.build_unavailable(),
        }
    }

    /// Other registrars may take over with roster `serial` without this one learning of it. So from its vote on, this one
    /// confirms no earlier roster.
    pub(super) fn require_new_registrars(&self, decision: &Decision, serial: u64) {
        if decision.changes_registrars {
            (self.get_state().acceptor.required_serial).fetch_max(serial, SeqCst);
        }
    }

    pub(super) async fn require_roster(&self, sender: &str, serial: u64) -> RegistryResponse {
        if !self.pull_update(sender, serial).await || !self.is_active() {
            return self.build_unavailable();
        }
        let write = self.run_job(JobKind::Store(Arc::default()), |store| store.store_roster());
        if write.await.is_err() {
            return self.build_unavailable();
        }
        (self.get_state().acceptor.required_serial).fetch_max(serial, SeqCst);
        RegistryResponse::Done
    }

    pub(super) fn report_required_serial(&self) -> RegistryResponse {
        if !self.is_active() || self.get_store().get_roster().is_none() {
            return self.build_unavailable();
        }
        let serial = self.get_state().acceptor.required_serial.load(SeqCst);
        RegistryResponse::RequiredSerial(serial.max(insitu_trust::FIRST_ROSTER_SERIAL))
    }

    pub(super) async fn report_ballot_state(&self) -> RegistryResponse {
        let acceptor = &self.get_state().acceptor;
        if self.has_registrars() {
            acceptor.loaded.cancelled().await;
        }
        // In this order, a vote that the next one replaces meanwhile is in the roster.
        let (is_active, mut state) = (self.is_active(), acceptor.latest_state.lock().clone());
        let serial = self.get_serial();
        // The roster has what was decided, and release 0.4.0 cannot decode every batch.
        state.accepted.take_if(|_| state.serial <= serial);
        RegistryResponse::BallotState {
            state,
            serial,
            is_active,
        }
    }
}
