//! The client's config file.

use super::{Address, ConfigText};
use crate::deployment::{
    ADOPTED_INVENTORY_FILE_NAME, CLIENT_CONFIG_FILE_NAME, CREDENTIAL_FILE_NAME, INVENTORY_FILE_NAME,
};
use crate::inventory_sample::sample_inventories;
use crate::registry_client::{RegistryClient, list_registrars};
use anyhow::{Context, ensure};
use futures::future::BoxFuture;
use insitu_client::{Client, ClientInventory};
use insitu_transport::TlsNetwork;
use insitu_trust::{
    Credential, EXPIRY_NOTICE_PERIOD, Inventory, Node, Role, SignedInventory, TrustError,
    UserSigner, Visibility, format_time, get_current_time, is_roster_serial, write_atomically,
};
use parking_lot::RwLock;
use serde::Deserialize;
use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ClientFile {
    credential: PathBuf,
    inventory: PathBuf,
    /// Empty means every node of the inventory.
    coordinators: Vec<String>,
    /// The default of `--link`.
    link: Vec<String>,
}

impl Default for ClientFile {
    fn default() -> ClientFile {
        let (credential, inventory) = (CREDENTIAL_FILE_NAME.into(), INVENTORY_FILE_NAME.into());
        ClientFile {
            credential,
            inventory,
            coordinators: Vec::new(),
            link: Vec::new(),
        }
    }
}

/// A client config with the files that it names.
pub struct ClientSetup {
    pub credential: Credential,
    /// The names of the nodes to use. Empty means all that are not retired.
    coordinators: Vec<String>,
    default_links: Vec<String>,
    /// By name: where a coordinator is reached instead of at its address in the inventory.
    addresses: HashMap<String, String>,
    /// The newer of the configured inventory and the one at `adopted_path`.
    inventory: RwLock<SignedInventory>,
    /// Each with its address in the configured inventory, which the operator replaces after a move of all nodes.
    installed_registrars: Vec<(String, String)>,
    /// Those of a charter that the registrars have yet to adopt. No later inventory lifts a revocation.
    pending_revocations: RwLock<HashSet<String>>,
    /// Where an inventory from a coordinator is stored.
    adopted_path: PathBuf,
    /// Why the last inventory from a coordinator could not be adopted or stored.
    import_error: RwLock<Option<TrustError>>,
}

impl ClientSetup {
    /// Reads the config at `config_path`, or else at `$INSITU_CONFIG`, or else in the user's config directory.
    pub fn load(config_path: Option<&Path>) -> anyhow::Result<ClientSetup> {
        let text = ConfigText::read(
            &config_path.map_or_else(find_default_config, |path| Ok(path.to_owned()))?,
        )?;
        let file: ClientFile = text.parse()?;
        let directory = text.get_directory()?;
        let credential = Credential::load(&directory.join(file.credential), Role::User)?;
        let installed_path = directory.join(file.inventory);
        let installed = SignedInventory::load_any(&installed_path, &credential)?;
        let adopted_path = installed_path.with_file_name(ADOPTED_INVENTORY_FILE_NAME);
        let adopted = SignedInventory::load_any(&adopted_path, &credential).ok();
        let adopted = adopted.filter(|it| it.inventory.serial > installed.inventory.serial);
        let mut addresses = HashMap::new();
        let coordinators = (file.coordinators.iter())
            .map(|text| parse_coordinator(text, &mut addresses))
            .collect::<anyhow::Result<_>>()?;
        Ok(ClientSetup {
            credential,
            coordinators,
            addresses,
            default_links: file.link,
            installed_registrars: list_registrars(&installed.inventory),
            inventory: RwLock::new(adopted.unwrap_or(installed)),
            pending_revocations: RwLock::default(),
            adopted_path,
            import_error: RwLock::default(),
        })
    }

    /// Uses only `coordinator`, which is `NAME` or `NAME=HOST:PORT`, whatever the config lists.
    pub fn select_coordinator(&mut self, coordinator: String) -> anyhow::Result<()> {
        let name = parse_coordinator(&coordinator, &mut self.addresses)?;
        let inventory = self.get_inventory();
        ensure!(
            (inventory.list_active_nodes()).any(|node| node.name == name && !node.is_expected()),
            "coordinator {name:?} is not an active node of the client's inventory"
        );
        self.coordinators = vec![name];
        Ok(())
    }

    /// Call it inside a Tokio runtime. The client connects on its first query.
    pub fn create_client(self) -> anyhow::Result<Client> {
        self.credential.identity.check_expiry(get_current_time())?;
        let inventory = self.get_inventory();
        // A name may be that of a node which only a coordinator's inventory has yet.
        let is_known = |name: &String| inventory.find_node(name).is_some();
        if let Some(name) = self.coordinators.first() {
            ensure!(
                self.coordinators.iter().any(is_known),
                "coordinator {name:?} is not an active node of the client's inventory"
            );
        }
        let signer = UserSigner::new(&self.credential)?;
        let network = TlsNetwork::for_user(self.credential.clone())?;
        let setup = Arc::new(self);
        let store = setup.clone();
        let network = network.with_inventory(move || store.get_inventory());
        let client = Client::new(Arc::new(network), Arc::new(signer), Vec::new());
        Ok(client.with_inventory(setup))
    }

    /// Fetches the roster from a registrar, if the fleet has any.
    pub async fn refresh_roster(&self) {
        let mut registrars = list_registrars(&self.get_inventory());
        // Alternately, since the timeout covers only the first hedged request.
        for (index, registrar) in self.installed_registrars.iter().enumerate() {
            if !registrars.contains(registrar) {
                registrars.insert(registrars.len().min(2 * index + 1), registrar.clone());
            }
        }
        if !registrars.is_empty()
            && let Ok(client) = RegistryClient::new(&self.credential, registrars)
            && let Ok(roster) = client.fetch_roster(false, REFRESH_TIMEOUT).await
        {
            self.import_inventory(&roster.encode_snapshot());
        }
    }

    fn is_listed(&self, node: &Node) -> bool {
        self.coordinators.contains(&node.name)
    }

    fn store_inventory(&self, signed_inventory: &[u8]) -> Result<(), TrustError> {
        let signed = SignedInventory::parse_any(signed_inventory, &self.credential)?;
        let mut current = self.inventory.write();
        if signed.inventory.serial <= current.inventory.serial {
            (self.pending_revocations.write()).extend(signed.revocations.into_keys());
            return Ok(());
        }
        *current = signed;
        write_atomically(
            &self.adopted_path,
            signed_inventory,
            Visibility::Public,
            false,
        )
    }
}

impl ClientInventory for ClientSetup {
    fn get_inventory(&self) -> Arc<Inventory> {
        self.inventory.read().inventory.clone()
    }

    fn has_revocation(&self, user: &str) -> bool {
        self.inventory.read().revocations.contains_key(user)
            || self.pending_revocations.read().contains(user)
    }

    fn export_inventory(&self) -> Vec<u8> {
        self.inventory.read().as_bytes().to_vec()
    }

    fn import_inventory(&self, signed_inventory: &[u8]) {
        if let Err(error) = self.store_inventory(signed_inventory) {
            *self.import_error.write() = Some(error);
        }
    }

    fn parse_inventory(&self, signed_inventory: &[u8]) -> Option<Arc<Inventory>> {
        let signed = SignedInventory::parse_any(signed_inventory, &self.credential);
        signed.ok().map(|signed| signed.inventory)
    }

    fn refresh_inventory(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            let inventory = self.get_inventory();
            self.refresh_roster().await;
            if is_roster_serial(self.get_inventory().serial) {
                return;
            }
            let is_untried = |node: &&Node| !self.coordinators.is_empty() && !self.is_listed(node);
            let nodes = Vec::from_iter(inventory.list_active_nodes().filter(is_untried));
            let sample = sample_inventories(&self.credential, nodes).await;
            for (_, signed) in sample.unwrap_or_default().inventories {
                self.import_inventory(signed.as_bytes());
            }
        })
    }

    fn list_coordinators(&self, inventory: &Inventory) -> Vec<(String, String)> {
        let has_listed_node = inventory
            .list_active_nodes()
            .any(|node| self.is_listed(node));
        inventory
            .list_active_nodes()
            .filter(|node| !node.is_expected() && (!has_listed_node || self.is_listed(node)))
            .map(|node| {
                let address = self.addresses.get(&node.name).unwrap_or(&node.address);
                (node.name.clone(), address.clone())
            })
            .collect()
    }

    fn list_default_links(&self) -> Vec<String> {
        self.default_links.clone()
    }

    fn list_notices(&self) -> Vec<String> {
        let mut notices = Vec::new();
        let expiry = self.credential.identity.expiry;
        if expiry.saturating_sub(get_current_time()) < EXPIRY_NOTICE_PERIOD {
            let time = format_time(expiry);
            notices.push(format!(
                "your credential expires at {time}; `insitu user add` issues a new one"
            ));
        }
        let inventory = self.get_inventory();
        for name in &self.coordinators {
            if inventory.find_node(name).is_none() {
                notices.push(format!(
                    "coordinator {name:?} of the client config is not in the inventory"
                ));
            }
        }
        if !self.coordinators.is_empty()
            && !inventory
                .list_active_nodes()
                .any(|node| self.is_listed(node))
        {
            notices.push(
                "every coordinator of the client config is retired, so other nodes are used".into(),
            );
        }
        if let Some(error) = &*self.import_error.read() {
            notices.push(format!(
                "the client's inventory is outdated, and the newer one is not stored: {error}"
            ));
        }
        notices
    }
}

/// Creates a client from the config that [`ClientSetup::load`] finds. Call it inside a Tokio runtime.
pub fn load_client(config_path: Option<&Path>) -> anyhow::Result<Client> {
    ClientSetup::load(config_path)?.create_client()
}

/// Returns the name in `NAME` or `NAME=HOST:PORT`, and adds any address to `addresses`.
fn parse_coordinator(
    text: &str,
    addresses: &mut HashMap<String, String>,
) -> anyhow::Result<String> {
    let Some((name, address)) = text.split_once('=') else {
        return Ok(text.to_owned());
    };
    let address = Address::try_from(address.trim().to_owned()).map_err(anyhow::Error::msg);
    let address = address.with_context(|| format!("coordinator {text:?}"))?;
    addresses.insert(name.trim().to_owned(), address.to_string());
    Ok(name.trim().to_owned())
}

pub fn find_default_config() -> anyhow::Result<PathBuf> {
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
