//! The requests of a command to the registrars.

use anyhow::{anyhow, bail};
use insitu_protocol::WireError;
use insitu_protocol::registry::{
    Backoff, RegistryRequest, RegistryResponse, ask_registrars, send_registry_request,
};
use insitu_transport::{TlsNetwork, TransportError};
use insitu_trust::{
    Credential, Inventory, OperatorAction, Proposal, REQUEST_LIFETIME, Role, Roster, Signer,
    UserSigner, get_current_time,
};
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout_at};

/// Covers the start of the registrars, and a change that has to be repeated.
pub const REGISTRAR_TIMEOUT: Duration = Duration::from_secs(15);

pub struct RegistryClient {
    /// It accepts the pools' nodes of the last roster that was fetched.
    pub network: TlsNetwork,
    credential: Credential,
    /// Each with its address.
    registrars: Vec<(String, String)>,
    inventory: Arc<RwLock<Arc<Inventory>>>,
    /// With the earliest time of the next attempt. It lasts until a registrar answers, also over several requests.
    backoff: Mutex<(Backoff, Option<Instant>)>,
}

#[derive(Debug, thiserror::Error)]
pub enum RegistryError {
    #[error("{0}")]
    Refused(String),
    #[error("no majority of the registrars answers ({0})")]
    Unavailable(String),
}

/// Each with its address.
pub fn list_registrars(inventory: &Inventory) -> Vec<(String, String)> {
    let nodes = (inventory.list_registrars().iter()).flat_map(|name| inventory.find_node(name));
    Vec::from_iter(nodes.map(|node| (node.name.clone(), node.address.clone())))
}

impl RegistryClient {
    pub fn new(credential: &Credential, registrars: Vec<(String, String)>) -> anyhow::Result<Self> {
        let inventory = Arc::<RwLock<Arc<Inventory>>>::default();
        let shared = inventory.clone();
        let network = TlsNetwork::for_user(credential.clone())?;
        Ok(RegistryClient {
            network: network.with_inventory(move || shared.read().clone()),
            credential: credential.clone(),
            registrars,
            inventory,
            backoff: Mutex::default(),
        })
    }

    /// Repeats `request` until a registrar answers it, for up to `limit`.
    pub async fn send_request(
        &self,
        request: &RegistryRequest,
        limit: Duration,
    ) -> Result<RegistryResponse, RegistryError> {
        let deadline = Instant::now() + limit;
        let causes = Mutex::new(vec!["silent".to_owned(); self.registrars.len()]);
        loop {
            let started = self
                .backoff
                .lock()
                .1
                .unwrap_or_else(Instant::now)
                .max(Instant::now());
            sleep_until(started.min(deadline)).await;
            if started >= deadline {
                break;
            }
            // Whether any registrar has accepted the credential, and the last refusal of it.
            let outcome = Mutex::new((false, None));
            let call = async |index: usize| {
                let (name, address) = &self.registrars[index];
                let result = send_registry_request(&self.network, (name, address), request).await;
                causes.lock()[index] = match &result {
                    Ok(_) => "it waits for the others".into(),
                    Err(error) => error.to_string(),
                };
                match &result {
                    Ok(_) => outcome.lock().0 = true,
                    Err(WireError::Transport(TransportError::Unauthorized(cause))) => {
                        outcome.lock().1 =
                            Some(format!("registrar {name:?} at {address}: {cause}"));
                    }
                    Err(_) => {}
                }
                result.ok()
            };
            let result = timeout_at(deadline, ask_registrars(self.registrars.len(), &call)).await;
            match (result, outcome.into_inner()) {
                (Ok(Some((_, RegistryResponse::Refused(cause)))), _)
                | (Ok(None), (false, Some(cause))) => {
                    return Err(RegistryError::Refused(cause));
                }
                (Ok(Some((_, response))), _) => {
                    *self.backoff.lock() = Default::default();
                    return Ok(response);
                }
                _ => {
                    let (backoff, next_attempt) = &mut *self.backoff.lock();
                    let delay = backoff.draw_delay(started.elapsed(), rand::random());
                    *next_attempt = Some(Instant::now() + delay);
                }
            }
        }
        let causes = self.registrars.iter().zip(causes.into_inner());
        let causes = Vec::from_iter(causes.map(|((name, _), cause)| format!("{name}: {cause}")));
        Err(RegistryError::Unavailable(causes.join("; ")))
    }

    /// With `is_confirmed`, the roster has every change that was confirmed before the call.
    pub async fn fetch_roster(
        &self,
        is_confirmed: bool,
        limit: Duration,
    ) -> anyhow::Result<Roster> {
        let signed_request = match self.credential.identity.role {
            Role::User => {
                let expiry = get_current_time() + REQUEST_LIFETIME;
                UserSigner::new(&self.credential)?.sign_request(&[], expiry)
            }
            _ => Vec::new(),
        };
        let request = RegistryRequest::GetRoster {
            signed_request,
            is_confirmed,
        };
        let RegistryResponse::Update(snapshot) = self.send_request(&request, limit).await? else {
            bail!("a registrar has not answered with a roster");
        };
        let roster = Roster::parse_snapshot(&snapshot, &self.credential)?;
        *self.inventory.write() = roster.inventory.clone();
        Ok(roster)
    }

    /// Returns once every later `complete` result has the change.
    pub async fn submit_proposal(&self, proposal: Proposal, limit: Duration) -> anyhow::Result<()> {
        match self
            .send_request(&RegistryRequest::Submit(proposal), limit)
            .await?
        {
            RegistryResponse::Committed { .. } => Ok(()),
            _ => Err(anyhow!("a registrar has not answered with a decision")),
        }
    }

    /// `action` is based on `roster`.
    pub async fn submit_action(
        &self,
        action: &OperatorAction,
        roster: &Roster,
    ) -> anyhow::Result<()> {
        let signer = UserSigner::new(&self.credential)?;
        let (serial, expiry) = (
            roster.inventory.serial,
            get_current_time() + REQUEST_LIFETIME,
        );
        let proposal = Proposal::build_operator_request(action, serial, expiry, &signer);
        self.submit_proposal(proposal, REGISTRAR_TIMEOUT).await
    }
}
