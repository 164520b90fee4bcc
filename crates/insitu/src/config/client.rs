//! The client's config file.

use super::ConfigText;
use crate::deployment::{CLIENT_CONFIG_FILE_NAME, CREDENTIAL_FILE_NAME, INVENTORY_FILE_NAME};
use anyhow::{Context, ensure};
use insitu_cluster::Client;
use insitu_transport::TlsNetwork;
use insitu_trust::{Credential, Inventory, Role, SignedInventory, UserSigner, get_current_time};
use serde::Deserialize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ClientFile {
    credential: PathBuf,
    inventory: PathBuf,
    /// Empty means every node of the inventory.
    coordinators: Vec<String>,
}

impl Default for ClientFile {
    fn default() -> ClientFile {
        let (credential, inventory) = (CREDENTIAL_FILE_NAME.into(), INVENTORY_FILE_NAME.into());
        ClientFile {
            credential,
            inventory,
            coordinators: Vec::new(),
        }
    }
}

/// A client config with the files that it names.
pub struct ClientSetup {
    pub credential: Credential,
    /// Only says where to find coordinators. Queries cover the agents' inventory, which may be newer.
    pub inventory: Arc<Inventory>,
    /// The names of the nodes to use. Empty means all that are not retired.
    pub coordinators: Vec<String>,
}

impl ClientSetup {
    /// Reads the config at `config_path`, or else at `$INSITU_CONFIG`, or else in the user's config directory.
    pub fn load(config_path: Option<&Path>) -> anyhow::Result<ClientSetup> {
        let text = ConfigText::read(
            &config_path.map_or_else(find_default_config, |path| Ok(path.to_owned()))?,
        )?;
        let (file, directory): (ClientFile, _) = (text.parse()?, text.get_directory()?);
        let credential = Credential::load(&directory.join(file.credential), Role::User)?;
        let inventory =
            SignedInventory::load(&directory.join(file.inventory), &credential)?.inventory;
        Ok(ClientSetup {
            credential,
            inventory,
            coordinators: file.coordinators,
        })
    }

    /// Call it inside a Tokio runtime. The client connects on its first query.
    pub fn create_client(self) -> anyhow::Result<Client> {
        self.credential.identity.check_expiry(get_current_time())?;
        for name in &self.coordinators {
            let is_active = self
                .inventory
                .find_node(name)
                .is_some_and(|node| node.retired.is_none());
            ensure!(
                is_active,
                "coordinator {name:?} is not an active node of the client's inventory"
            );
        }
        let coordinators = (self.inventory.list_active_nodes())
            .filter(|node| self.coordinators.is_empty() || self.coordinators.contains(&node.name))
            .map(|node| (node.name.clone(), node.address.clone()))
            .collect();
        let signer = UserSigner::new(&self.credential)?;
        Ok(Client::new(
            Arc::new(TlsNetwork::for_user(self.credential)?),
            Arc::new(signer),
            coordinators,
        ))
    }
}

/// Creates a client from the config that [`ClientSetup::load`] finds. Call it inside a Tokio runtime.
pub fn load_client(config_path: Option<&Path>) -> anyhow::Result<Client> {
    ClientSetup::load(config_path)?.create_client()
}

fn find_default_config() -> anyhow::Result<PathBuf> {
    let get_variable = |name| {
        std::env::var_os(name)
            .filter(|value| !value.is_empty())
            .map(PathBuf::from)
    };
    if let Some(path) = get_variable("INSITU_CONFIG") {
        return Ok(path);
    }
    let directory =
        get_variable("XDG_CONFIG_HOME").or_else(|| Some(std::env::home_dir()?.join(".config")));
    let path = directory
        .context("no home directory: pass --config")?
        .join("insitu")
        .join(CLIENT_CONFIG_FILE_NAME);
    ensure!(
        path.try_exists()?,
        "no client config: pass --config, set INSITU_CONFIG, or create {}",
        path.display()
    );
    Ok(path)
}
