//! Keeps this node in the roster: its join, its return after a termination, its log range and its certificate.

use super::{Context, PHASE_TIMEOUT};
use insitu_protocol::WireError;
use insitu_protocol::registry::{
    Backoff, PodApplication, RegistryRequest, RegistryResponse, ask_registrars,
};
use insitu_protocol::runtime::{JobKind, run_blocking, run_until, to_duration};
use insitu_query::Micros;
use insitu_query::time::{HOUR, MINUTE};
use insitu_transport::TransportError;
use insitu_trust::{
    Applicant, Application, LogRange, MemberState, NodeKey, PoolSetup, Proposal, SHUTDOWN_DURATION,
    TrustError, Verifier,
};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

const RETRY_PERIOD: Duration = Duration::from_millis(250);
const CHECK_PERIOD: Duration = Duration::from_secs(30);
/// An agent catches up after its start, so the file only saves it a snapshot.
const STORE_PERIOD: Duration = Duration::from_secs(600);
/// How long a registrar of the first inventory waits for the others before it reports that it is ready.
const FOUNDER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a node leaves the proposal of a new charter to the registrars.
const CHARTER_DELAY: Duration = Duration::from_secs(2);
/// A node that still runs after `insitu node leave` returns this long before its gap would end.
const RETURN_MARGIN: Micros = MINUTE;
/// The largest difference between two time zones.
const MAX_LEAD: Micros = 26 * HOUR;

impl Context {
    pub(super) async fn maintain_membership(&self) {
        let admit_and_maintain = async {
            let admission = match self.get_store().get_pool_setup() {
                Some(setup) => self.admit_pool_node(setup).await,
                None => self.admit_fixed_node().await,
            };
            let status = &self.0.config.status;
            if let Err(error) = admission {
                status.refusal.get_or_init(|| error.0);
                return status.admitted.cancel();
            }
            self.store_roster().await;
            status.admitted.cancel();
            let maintain_pool_node = async {
                if let Some(setup) = self.get_store().get_pool_setup() {
                    futures::join!(self.maintain_entry(setup), self.renew_certificates());
                }
            };
            futures::join!(maintain_pool_node, self.store_roster_periodically());
        };
        let confirm_first_inventory = async {
            let mut backoff = Backoff::default();
            while !self.get_store().is_inventory_confirmed() {
                let started = Instant::now();
                self.confirm_roster(PHASE_TIMEOUT).await;
                self.wait_for_retry(&mut backoff, started).await;
            }
        };
        futures::join!(
            admit_and_maintain,
            confirm_first_inventory,
            self.propose_charters()
        );
    }

    /// A fleet may start one node after the other, so a node that it may already list cannot wait for a majority.
    async fn admit_fixed_node(&self) -> Result<(), TrustError> {
        let store = self.get_store();
        let charter = store.get_charter();
        let founder_count = (charter.inventory.registry.as_ref()).map_or(0, |it| it.founder_count);
        let index = charter.inventory.find_index(self.get_name());
        let is_founder = index.is_some_and(|index| index < founder_count as usize);
        let is_pending = index.is_some_and(|index| charter.inventory.nodes[index].is_pending);
        let proposal = Proposal::Charter(charter.as_bytes().to_vec());
        let has_roster = || store.get_roster().is_some();
        // A node stores its first roster when it is ready. So it was ready before if the one from its disk lists it.
        // A roster from before the charter that moved the node here can list an earlier stay at this address.
        let is_listed =
            || store.is_listed() && !(is_pending && store.find_pending_charter().is_some());
        let was_listed = has_roster() && is_listed();
        if !is_founder && !was_listed {
            return self.submit_proposal(proposal).await;
        }
        if self.is_registrar() {
            let wait_for_majority = async {
                while !self.is_active() || self.confirm_roster(PHASE_TIMEOUT).await.is_none() {
                    sleep(RETRY_PERIOD / 5).await;
                }
            };
            run_until(wait_for_majority, sleep(FOUNDER_TIMEOUT)).await;
        } else if store.find_pending_charter().is_some() {
            self.confirm_roster(PHASE_TIMEOUT).await;
        }
        // A fleet is known to run with another address for this node, and only its nodes can tell whether it has a roster.
        while is_pending && !has_roster() && !store.is_inventory_confirmed() {
            sleep(RETRY_PERIOD / 5).await;
        }
        // Even if the roster has just adopted the entry, only the answer to a proposal shows that a majority requires it.
        let has_moved = !is_listed();
        if has_roster()
            && (is_pending && !was_listed || store.has_pending_entry())
            && (is_pending && has_moved || self.confirm_roster(PHASE_TIMEOUT).await.is_some())
        {
            let result = self.submit_proposal(proposal).await;
            // `propose_charters` logs the refusal of new labels.
            return if has_moved { result } else { Ok(()) };
        }
        Ok(())
    }

    async fn admit_pool_node(&self, setup: &PoolSetup) -> Result<(), TrustError> {
        // Even a stored roster that lists this node proves nothing: it may have been terminated since.
        self.confirm_roster(PHASE_TIMEOUT).await;
        let log_range = self.measure_log_range().await.unwrap_or_default();
        loop {
            let serial = self.get_serial();
            match self.submit_own_entry(setup, log_range).await {
                // The proposal may have been for an outdated entry.
                Err(_) if self.confirm_roster(PHASE_TIMEOUT).await > Some(serial) => {}
                result => return result,
            }
        }
    }

    /// Has the registrars list this node at its address, with `log_range`.
    async fn submit_own_entry(
        &self,
        setup: &PoolSetup,
        log_range: LogRange,
    ) -> Result<(), TrustError> {
        let (inventory, credential) = (self.get_inventory(), self.get_store().get_credential());
        let applicant = Applicant {
            name: self.get_name().to_owned(),
            address: setup.address.clone(),
            key: credential.identity.key,
            log_range,
        };
        let (node, is_current) = match self.get_store().get_own_state(&inventory) {
            MemberState::Active(_, node) => (Some(node.clone()), node.address == setup.address),
            MemberState::Terminated(record) => (Some(record.node.clone()), false),
            MemberState::Retired => {
                return Err(TrustError(format!("node {:?} is retired", applicant.name)));
            }
            MemberState::Unknown | MemberState::Expected | MemberState::Superseded => (None, false),
        };
        drop(inventory);
        let get_token = || setup.token.as_ref().map_err(Clone::clone);
        let proposal = match (&setup.service_account_token_path, &node) {
            (Some(token_path), _) if !is_current => {
                let key = NodeKey::from_credential(&credential);
                let application = Application::sign(&applicant, node.as_ref(), &key)?;
                let pool = &get_token()?.grant.pool;
                // The token may expire while the registrars are unavailable.
                let build_request = || {
                    PodApplication::load(pool, application.clone(), token_path)
                        .map(RegistryRequest::SubmitPod)
                };
                return self.submit_until_decided(build_request).await;
            }
            (_, Some(node)) => {
                let token_id = node.enrolment.as_ref().map(|it| it.token_id);
                let limit = token_id.and_then(|id| setup.token_limits.get(&id).copied());
                Proposal::build_update(&applicant, node, limit, &credential)?
            }
            (_, None) => Proposal::build_join(&applicant, get_token()?)?,
        };
        self.submit_proposal(proposal).await
    }

    async fn submit_proposal(&self, proposal: Proposal) -> Result<(), TrustError> {
        let build_request = || Ok(RegistryRequest::Submit(proposal.clone()));
        self.submit_until_decided(build_request).await
    }

    /// Returns once this node has the roster in which the request's proposal holds, or it is refused.
    async fn submit_until_decided(
        &self,
        build_request: impl Fn() -> Result<RegistryRequest, TrustError>,
    ) -> Result<(), TrustError> {
        let mut backoff = Backoff::default();
        loop {
            let started = Instant::now();
            match self.ask_registrars(&build_request()?).await {
                Some((name, RegistryResponse::Committed { serial }))
                    if self.pull_update(&name, serial).await =>
                {
                    self.get_store().mark_caught_up();
                    return Ok(());
                }
                Some((_, RegistryResponse::Refused(cause))) => return Err(TrustError(cause)),
                // The registrars may have been replaced.
                _ => _ = self.confirm_roster(PHASE_TIMEOUT).await,
            }
            self.wait_for_retry(&mut backoff, started).await;
        }
    }

    async fn wait_for_retry(&self, backoff: &mut Backoff, attempt_start: Instant) {
        sleep(backoff.draw_delay(attempt_start.elapsed(), self.0.runtime.get_random())).await;
    }

    /// If a registrar refuses this node's certificate and none accepts it, that is a refusal of `request`.
    async fn ask_registrars(
        &self,
        request: &RegistryRequest,
    ) -> Option<(String, RegistryResponse)> {
        let inventory = self.get_inventory();
        let registrars = inventory.list_registrars();
        let (has_response, refusal) = (&OnceLock::new(), &OnceLock::new());
        let call = |index: usize| async move {
            let result = self
                .try_call_node(&registrars[index], request.clone())
                .await;
            match &result {
                Ok(_) => _ = has_response.set(()),
                Err(WireError::Transport(TransportError::Unauthorized(cause))) => {
                    _ = refusal.set((index, RegistryResponse::Refused(cause.clone())));
                }
                Err(_) => {}
            }
            result.ok()
        };
        let answer = ask_registrars(registrars.len(), call).await;
        let is_pool_node = self.get_store().get_pool_setup().is_some();
        let refusal = refusal
            .get()
            .filter(|_| is_pool_node && has_response.get().is_none());
        let (index, response) = answer.or(refusal.cloned())?;
        Some((registrars[index].clone(), response))
    }

    /// Has the registrars adopt each charter that an operator gives to this node.
    async fn propose_charters(&self) {
        let (store, mut proposed_serial) = (self.get_store(), 0);
        loop {
            let find_new = || {
                (store.find_pending_charter()).filter(|it| it.inventory.serial > proposed_serial)
            };
            self.wait_until(|| find_new().is_some()).await;
            if !self.is_registrar() {
                // The registrars make the first roster of their own charter.
                self.wait_until(|| store.get_roster().is_some()).await;
                // Until the roster has this node's new address or labels, queries take the old ones.
                run_until(
                    self.wait_until(|| store.has_pending_entry()),
                    sleep(CHARTER_DELAY),
                )
                .await;
            }
            if let Some(charter) = find_new() {
                proposed_serial = charter.inventory.serial;
                let proposal = Proposal::Charter(charter.as_bytes().to_vec());
                if let Err(error) = self.submit_proposal(proposal).await {
                    tracing::warn!(%error, "the registrars refuse this node's inventory");
                }
            }
        }
    }

    /// `None` if the disk does not answer.
    pub(super) async fn measure_log_range(&self) -> Option<LogRange> {
        let store = self.0.store.clone();
        let kind = JobKind::Store(Arc::default());
        let status = run_blocking(&*self.0.runtime, kind, move || store.get_status());
        let status = timeout(PHASE_TIMEOUT, status).await.ok()?.ok()?;
        let now = self.0.runtime.get_time();
        let lead = status
            .newest_time
            .map_or(0, |time| time.saturating_sub(now));
        let is_known = status.notices.is_empty();
        Some(LogRange {
            oldest: is_known.then(|| status.oldest_time.unwrap_or(now).min(now)),
            // In few steps, so that it rarely changes.
            max_lead: match lead {
                ..=0 => 0,
                1..MINUTE => MINUTE,
                _ => (lead.min(MAX_LEAD) + HOUR - 1) / HOUR * HOUR,
            },
        })
    }

    /// Compares this running agent with the roster: returns it if it is not listed, and widens its log range.
    async fn maintain_entry(&self, setup: &PoolSetup) {
        let store = self.get_store();
        // The end of a shutdown after `insitu node leave`. It outlasts a record with a short `retention`.
        let mut shutdown_end = Micros::MIN;
        let mut previous_check = None;
        loop {
            let started = Instant::now();
            // No peer pings a node that is not listed, and those that this one knows may all be gone.
            if previous_check.is_some_and(|time: Instant| {
                time.elapsed() >= CHECK_PERIOD && !self.0.membership.has_pong_since(time)
            }) {
                self.confirm_roster(PHASE_TIMEOUT).await;
            }
            previous_check = Some(started);
            let (log_range, inventory) = (self.measure_log_range().await, self.get_inventory());
            let state = store.get_own_state(&inventory);
            let was_active = matches!(state, MemberState::Active(..));
            let now = self.0.runtime.get_time();
            let is_outdated = match state {
                MemberState::Active(_, node) => {
                    shutdown_end = Micros::MIN;
                    let known = LogRange::from_node(node);
                    log_range.is_some_and(|range| known.unite(range) != known)
                }
                MemberState::Terminated(record) if record.has_left => {
                    let end = record.node.retired.unwrap_or(now);
                    let leave_time = end.saturating_sub(LogRange::from_node(&record.node).max_lead);
                    shutdown_end = leave_time.saturating_add(SHUTDOWN_DURATION - RETURN_MARGIN);
                    now >= shutdown_end
                }
                MemberState::Terminated(_) | MemberState::Unknown | MemberState::Expected => {
                    now >= shutdown_end
                }
                MemberState::Retired | MemberState::Superseded => false,
            };
            drop(inventory);
            if is_outdated
                && let Err(error) =
                    (self.submit_own_entry(setup, log_range.unwrap_or_default())).await
            {
                tracing::error!(%error, "the registrars refuse this node");
                sleep_until(started + CHECK_PERIOD).await;
            }
            let is_removed = || {
                (was_active || is_outdated)
                    && !matches!(
                        store.get_own_state(&self.get_inventory()),
                        MemberState::Active(..)
                    )
            };
            run_until(
                self.wait_until(is_removed),
                sleep_until(started + CHECK_PERIOD),
            )
            .await;
        }
    }

    /// Renews between 40% and 50% of the lifetime, or once the issuer is no longer a registrar.
    async fn renew_certificates(&self) {
        let remaining_percent = 50 + (self.0.runtime.get_random() % 10) as Micros;
        loop {
            let (inventory, credential) = (self.get_inventory(), self.get_store().get_credential());
            let enrolment = match self.get_store().get_own_state(&inventory) {
                MemberState::Active(_, node) => node.enrolment.as_ref(),
                _ => None,
            };
            let pool = enrolment.and_then(|enrolment| inventory.find_pool(&enrolment.pool));
            let lifetime = pool.map(|pool| pool.certificate_lifetime);
            let remaining = (credential.identity.expiry).saturating_sub(self.0.runtime.get_time());
            let issuer = credential.identity.issuer.as_deref().unwrap_or_default();
            let has_valid_issuer = inventory.is_registrar(issuer);
            drop(inventory);
            if lifetime
                .is_some_and(|it| remaining < it / 100 * remaining_percent || !has_valid_issuer)
                && let Some((_, RegistryResponse::Renewed(chain))) =
                    self.ask_registrars(&RegistryRequest::Renew).await
            {
                let kind = JobKind::Store(Arc::default());
                match self
                    .run_job(kind, |store| store.replace_certificate(chain))
                    .await
                {
                    Ok(()) => tracing::info!("renewed the certificate"),
                    Err(error) => tracing::warn!(%error, "cannot store a renewed certificate"),
                }
            }
            let period = lifetime.map_or(CHECK_PERIOD, |lifetime| to_duration(lifetime / 20));
            sleep(period.clamp(RETRY_PERIOD, CHECK_PERIOD)).await;
        }
    }

    async fn store_roster(&self) {
        let write = self.run_job(JobKind::Store(Arc::default()), |store| store.store_roster());
        if let Ok(Err(error)) = timeout(PHASE_TIMEOUT, write).await {
            tracing::warn!(%error, "cannot store the roster");
        }
    }

    /// Stores a new charter at once, since the next start takes its registrars and its pool's settings from the file.
    async fn store_roster_periodically(&self) {
        let get_charter_serial = || Some(self.get_store().get_roster()?.charter.inventory.serial);
        loop {
            let stored_serial = get_charter_serial();
            self.store_roster().await;
            let has_new_charter = self.wait_until(|| get_charter_serial() != stored_serial);
            run_until(has_new_charter, sleep(STORE_PERIOD)).await;
        }
    }
}
