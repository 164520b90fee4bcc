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
    Applicant, Application, Inventory, LogRange, Node, NodeKey, PoolSetup, Proposal, TrustError,
    Verifier,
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

    /// This node's entry, unless another machine has its name.
    fn find_own_entry<'a>(&self, inventory: &'a Inventory) -> Option<&'a Node> {
        let identity = &self.get_store().get_credential().identity;
        let own_key = identity.issuer.as_ref().map(|_| &identity.key);
        let node = inventory.find_node(self.get_name());
        node.filter(|node| node.get_key() == own_key && !node.is_expected())
    }

    /// A node stores its first roster when it is ready. So a fixed node was ready before if the one from its disk lists it.
    fn is_listed(&self) -> bool {
        let installed = self.get_store().get_installed_inventory();
        let address = installed.find_node(self.get_name()).map(|it| &it.address);
        self.get_store().get_roster().is_some_and(|roster| {
            let entry = self.find_own_entry(&roster.inventory);
            entry.is_some_and(|node| node.retired.is_none() && Some(&node.address) == address)
        })
    }

    async fn admit_fixed_node(&self) -> Result<(), TrustError> {
        let charter = self.get_store().get_charter();
        let founder_count = (charter.inventory.registry.as_ref()).map_or(0, |it| it.founder_count);
        let mut founders = charter.inventory.nodes.iter().take(founder_count as usize);
        if self.is_listed() || founders.any(|node| node.name == self.get_name()) {
            // Every roster has this node. A fleet may start one node after the other, so it cannot wait for a majority.
            let wait_for_majority = async {
                while !self.is_active() || self.confirm_roster(PHASE_TIMEOUT).await.is_none() {
                    sleep(RETRY_PERIOD / 5).await;
                }
            };
            if self.is_registrar() {
                run_until(wait_for_majority, sleep(FOUNDER_TIMEOUT)).await;
            }
            return Ok(());
        }
        let proposal = Proposal::Charter(charter.as_bytes().to_vec());
        self.submit_proposal(proposal).await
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
        let termination = inventory.find_termination(&applicant.name, &applicant.key);
        let entry = self.find_own_entry(&inventory);
        let is_current = entry.is_some_and(|node| node.address == setup.address);
        let node = entry.or(termination.map(|record| &record.node)).cloned();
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
            (_, Some(node)) => Proposal::build_update(&applicant, node, &credential)?,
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
                sleep(CHARTER_DELAY).await;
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
        let is_known = status.notices.is_empty() || status.file_count == 0;
        Some(LogRange {
            oldest: is_known.then(|| status.oldest_time.unwrap_or(now).min(now)),
            // In whole hours, so that it rarely changes.
            max_lead: match lead {
                ..MINUTE => 0,
                _ => (lead.min(MAX_LEAD) + HOUR - 1) / HOUR * HOUR,
            },
        })
    }

    /// Returns this node to the roster if an operator has taken it for gone, and widens its log range.
    async fn maintain_entry(&self, setup: &PoolSetup) {
        let key = self.get_store().get_credential().identity.key;
        let needs_return = || {
            let inventory = self.get_inventory();
            self.find_own_entry(&inventory).is_none()
                && (inventory.find_termination(self.get_name(), &key))
                    .is_some_and(|it| !it.has_left)
        };
        loop {
            let next_check = Instant::now() + CHECK_PERIOD;
            let (log_range, inventory) = (self.measure_log_range().await, self.get_inventory());
            let entry = self
                .find_own_entry(&inventory)
                .filter(|node| node.retired.is_none());
            let ranges = entry.map(LogRange::from_node).zip(log_range);
            drop(inventory);
            if needs_return() || ranges.is_some_and(|(known, new)| known.unite(new) != known) {
                let log_range = log_range.unwrap_or_default();
                if let Err(error) = self.submit_own_entry(setup, log_range).await {
                    tracing::error!(%error, "the registrars refuse this node");
                    sleep_until(next_check).await;
                }
            }
            run_until(self.wait_until(needs_return), sleep_until(next_check)).await;
        }
    }

    /// Renews between 40% and 50% of the lifetime, or once the issuer is no longer a registrar.
    async fn renew_certificates(&self) {
        let remaining_percent = 50 + (self.0.runtime.get_random() % 10) as Micros;
        loop {
            let (inventory, credential) = (self.get_inventory(), self.get_store().get_credential());
            let enrolment = self
                .find_own_entry(&inventory)
                .and_then(|it| it.enrolment.as_ref());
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
