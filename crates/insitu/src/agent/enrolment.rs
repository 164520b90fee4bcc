//! Fills the state directory of a pool's node with what a fixed node gets from `insitu init`: a credential, an
//! inventory and a config. The running agent then has the registrars admit it.

use super::{pid_file, systemd};
use crate::config::{Address, AgentFile, Name, merge_tables};
use crate::deployment::{AGENT_CONFIG_FILE_NAME, CREDENTIAL_FILE_NAME, INVENTORY_FILE_NAME};
use crate::registry_client::{RegistryClient, RegistryError, list_registrars};
use anyhow::{Context, bail, ensure};
use insitu_protocol::registry::{PodApplication, RegistryRequest, RegistryResponse};
use insitu_protocol::runtime::run_with;
use insitu_trust::{
    Applicant, Application, Credential, FORMER_ISSUER_CAUSE, JoinToken, LogRange, NodeKey,
    PoolSetup, Proposal, ROSTER_FILE_NAME, Role, Roster, TrustError, Visibility, get_current_time,
    write_atomically,
};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// After this long without a registrar, the agent says so, and goes on trying.
const WARNING_PERIOD: Duration = Duration::from_secs(10);
/// A start that takes longer runs with the pool's stored settings, until the agent gets a newer inventory.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);
const TOKEN_LIMITS_FILE_NAME: &str = "token-limits.json";
const CONFIG_COMMENT: &str =
    "# The settings of the node's pool. Each start of the agent writes this file again.\n";

pub struct PoolNode {
    pub token_path: PathBuf,
    pub service_account_token_path: Option<PathBuf>,
    pub name: Name,
    pub address: Address,
    pub state_directory: PathBuf,
    pub log_directory: Option<PathBuf>,
    pub kept_pod_logs: Option<PathBuf>,
}

/// The pool's settings from which a node's config was made.
pub struct PoolConfig {
    node: PoolNode,
    pub pool: String,
    /// `None` if the inventory has none, as after release 0.4.0 has removed the pool.
    pub settings: Option<String>,
    /// Why the last attempt to apply newer settings failed.
    pub error: Option<String>,
}

impl PoolConfig {
    /// The config that `settings` give this node. It is also stored for the next start, unless the disk is full.
    pub fn create_config(&self, settings: &str) -> anyhow::Result<AgentFile> {
        let path = self.node.state_directory.join(AGENT_CONFIG_FILE_NAME);
        let text = self.node.build_config(settings)?;
        if let Err(error) = store_config(&path, &text) {
            tracing::warn!(%error, "cannot store the pool's settings");
        }
        AgentFile::parse_as_file(&path, text)
    }
}

impl PoolNode {
    /// Enrols unless the state directory has a valid credential. Returns the path of the agent's config.
    pub async fn prepare(self) -> anyhow::Result<(PathBuf, (PoolSetup, PoolConfig))> {
        let directory = &self.state_directory;
        let _pid_file = pid_file::claim_state_directory(directory)?;
        let token = read_token(&self.token_path);
        let credential = self.load_credential(token.as_ref().ok())?;
        let is_valid = |it: &&Credential| it.identity.check_expiry(get_current_time()).is_ok();
        let (credential, roster) = match credential.as_ref().filter(is_valid) {
            Some(credential) => (
                credential.clone(),
                self.find_roster(credential, &token).await,
            ),
            None => (self.enrol(token.clone()?, credential).await).map(|it| (it.0, Some(it.1)))?,
        };
        let (credential, roster) = match roster {
            Some(roster) => (credential, roster),
            None => self.enrol(token.clone()?, Some(credential)).await?,
        };
        let (inventory, identity) = (&roster.inventory, &credential.identity);
        let entry = inventory
            .find_node(&identity.name)
            .filter(|it| it.get_key() == Some(&identity.key));
        let termination = inventory.find_termination(&identity.name, &identity.key);
        let pool = match entry
            .or(termination.map(|it| &it.node))
            .and_then(|it| it.enrolment.as_ref())
        {
            Some(enrolment) => enrolment.pool.clone(),
            None => token.clone()?.grant.pool,
        };
        let config_path = directory.join(AGENT_CONFIG_FILE_NAME);
        let settings = inventory.find_pool_settings(&pool).cloned();
        let inventory_path = directory.join(INVENTORY_FILE_NAME);
        let inventory_result = write_file(&inventory_path, roster.charter.as_bytes());
        match &settings {
            Some(text) => store_config(&config_path, &self.build_config(text)?)
                .unwrap_or_else(|error| eprintln!("warning: {error}")),
            // The node keeps its stored config, which a read-only disk may have left outdated.
            None => ensure!(
                config_path.exists() && inventory_result.is_ok(),
                "pool {pool:?} is removed, and {} may lack its last settings, since the disk is or was not writable; restore the pool, or replace this machine",
                config_path.display()
            ),
        }
        match inventory_result {
            // The agent also has the stored roster's inventory, and catches up.
            Err(error) if inventory_path.exists() => eprintln!("warning: {error}"),
            result => result?,
        }
        let setup = PoolSetup {
            address: self.address.to_string(),
            token_limits: self.update_token_limits(token.as_ref().ok()),
            token,
            service_account_token_path: self.service_account_token_path.clone(),
        };
        let config = PoolConfig {
            node: self,
            pool,
            settings,
            error: None,
        };
        Ok((config_path, (setup, config)))
    }

    /// Adds the limit of `token` to the stored ones, since a return needs no token, and its file may be replaced.
    fn update_token_limits(&self, token: Option<&JoinToken>) -> BTreeMap<u64, u32> {
        let path = self.state_directory.join(TOKEN_LIMITS_FILE_NAME);
        let bytes = std::fs::read(&path).unwrap_or_default();
        let mut limits: BTreeMap<u64, u32> = serde_json::from_slice(&bytes).unwrap_or_default();
        if let Some(JoinToken { grant, .. }) = token
            && let Some(limit) = grant.max_node_count
        {
            limits.insert(grant.get_id(), limit);
            let bytes = serde_json::to_vec(&limits).expect("the keys are numbers");
            write_file(&path, &bytes).unwrap_or_else(|error| eprintln!("warning: {error}"));
        }
        limits
    }

    fn load_credential(&self, token: Option<&JoinToken>) -> anyhow::Result<Option<Credential>> {
        let path = self.state_directory.join(CREDENTIAL_FILE_NAME);
        if !path.try_exists()? {
            return Ok(None);
        }
        let credential = Credential::load(&path, Role::Node)?;
        let (path, identity) = (path.display(), &credential.identity);
        ensure!(
            identity.name == self.name.0 && identity.issuer.is_some(),
            "{path} is the credential of another machine, {identity}; empty --state-directory to join as {:?}",
            self.name.0
        );
        ensure!(
            token.is_none_or(
                |it| it.credential.authority_certificate == credential.authority_certificate
            ),
            "the join token is from another cluster than {path}; empty --state-directory to join that one"
        );
        Ok(Some(credential))
    }

    /// A registrar's roster, for the pool's current settings, or else the stored one. `None` if the node must enrol again.
    async fn find_roster(
        &self,
        credential: &Credential,
        token: &Result<JoinToken, TrustError>,
    ) -> Option<Roster> {
        let stored = Roster::load(&self.state_directory.join(ROSTER_FILE_NAME), credential).ok()?;
        let mut registrars = list_registrars(&stored.inventory);
        let token_registrars = token.iter().flat_map(|token| token.registrars.clone());
        registrars.extend(Vec::from_iter(
            token_registrars.filter(|it| !registrars.contains(it)),
        ));
        let client = RegistryClient::new(credential, registrars).ok()?;
        // After a failed write of the settings, those of the stored roster may be outdated too.
        if !self.state_directory.join(AGENT_CONFIG_FILE_NAME).exists() {
            return client.fetch_roster(true, WARNING_PERIOD).await.ok();
        }
        let fetched = client.fetch_roster(false, REFRESH_TIMEOUT).await;
        if (fetched.as_ref()).is_err_and(|error| error.to_string().contains(FORMER_ISSUER_CAUSE)) {
            return None;
        }
        Some(
            fetched
                .ok()
                .filter(|it| it.inventory.serial > stored.inventory.serial)
                .unwrap_or(stored),
        )
    }

    /// Keeps the key of an `earlier` credential, by which the roster knows this machine.
    async fn enrol(
        &self,
        token: JoinToken,
        earlier: Option<Credential>,
    ) -> anyhow::Result<(Credential, Roster)> {
        let key = match &earlier {
            Some(credential) => NodeKey::from_credential(credential),
            None => NodeKey::generate()?,
        };
        let applicant = Applicant {
            name: self.name.0.clone(),
            address: self.address.to_string(),
            key: key.get_public_key()?,
            log_range: LogRange::default(),
        };
        let build_request = || match &self.service_account_token_path {
            Some(path) => {
                let application = Application::sign(&applicant, None, &key)?;
                PodApplication::load(&token.grant.pool, application, path)
                    .map(RegistryRequest::EnrolPod)
            }
            None => Proposal::build_join(&applicant, &token).map(RegistryRequest::Enrol),
        };
        let client = RegistryClient::new(&token.credential, token.registrars.clone())?;
        let ask = async {
            loop {
                token.grant.check_expiry(get_current_time())?;
                match client.send_request(&build_request()?, WARNING_PERIOD).await {
                    Err(error @ RegistryError::Unavailable(_)) => {
                        eprintln!("warning: the agent waits to join: {error}");
                    }
                    result => return result.context("the join token is refused"),
                }
            }
        };
        let response = run_with(ask, systemd::report_waiting()).await?;
        let RegistryResponse::Enrolled { chain, snapshot } = response else {
            bail!("a registrar has not answered with a certificate");
        };
        let credential = key.build_credential(chain, &token.credential)?;
        let roster = Roster::parse_snapshot(&snapshot, &credential)?;
        write_file(&self.state_directory.join(ROSTER_FILE_NAME), &snapshot)?;
        let path = self.state_directory.join(CREDENTIAL_FILE_NAME);
        write_atomically(
            &path,
            credential.to_pem().as_bytes(),
            Visibility::Private,
            true,
        )?;
        Ok((credential, roster))
    }

    fn build_config(&self, settings: &str) -> anyhow::Result<String> {
        let mut table: toml::Table = settings.parse().context("invalid settings of the pool")?;
        table.extend(toml::toml! {
            name = (self.name.0.as_str())
            address = (self.address.to_string())
            state_directory = "."
        });
        if let Some(directory) = &self.log_directory {
            let directory = toml::Value::try_from(std::path::absolute(directory)?)?;
            table.insert("log_directory".into(), directory);
        }
        if let Some(directory) = &self.kept_pod_logs {
            let directory = toml::Value::try_from(std::path::absolute(directory)?)?;
            merge_tables(
                &mut table,
                toml::toml! { kubernetes = { kept_pod_logs = directory } },
            );
        }
        Ok(format!("{CONFIG_COMMENT}{}", toml::to_string(&table)?))
    }
}

fn read_token(path: &Path) -> Result<JoinToken, TrustError> {
    let describe =
        |error: &dyn std::fmt::Display| TrustError(format!("{}: {error}", path.display()));
    let text = std::fs::read_to_string(path).map_err(|error| describe(&error))?;
    JoinToken::parse(&text).map_err(|error| describe(&error))
}

/// If the write fails, it deletes the earlier config, which may lack an access group. That needs no space.
fn store_config(path: &Path, text: &str) -> Result<(), TrustError> {
    write_file(path, text.as_bytes()).inspect_err(|_| _ = std::fs::remove_file(path))
}

/// Leaves an equal file alone, so that an agent can restart on a full disk.
fn write_file(path: &Path, content: &[u8]) -> Result<(), TrustError> {
    match std::fs::read(path).is_ok_and(|old| old == content) {
        true => Ok(()),
        false => write_atomically(path, content, Visibility::Public, true),
    }
}
