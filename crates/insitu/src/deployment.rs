//! The operator's directory, which `init`, `node`, `user` and `local` maintain:
//!
//! ```text
//! authority.pem       the authority's key, which never goes to a server
//! inventory.signed    the newest inventory
//! defaults.toml       the settings that `node add` gives a new node
//! roles.toml          the settings that `node add --role` adds
//! client.toml         a config for the user "admin"
//! copy-marker         tells the directory from its copies
//! restored            exists if `users` may be outdated
//! user-groups.toml    the groups of each user's last credential, which outlive `users/NAME`
//! nodes/NAME/         agent.toml, credential.pem, inventory.signed: all that one server needs
//! users/NAME/         client.toml, credential.pem, inventory.signed: all that one user needs
//! ```

use crate::config::{AgentFile, ConfigText, SharedSettings};
use anyhow::{Context, bail, ensure};
use insitu_query::Micros;
use insitu_query::filter::CANONICAL_FIELDS;
use insitu_query::time::HOUR;
use insitu_trust::copy_marker::{get_marker_path, is_copied_file, is_copy, renew_marker};
use insitu_trust::{
    Authority, Credential, Inventory, Node, OPERATOR_USER, Revocations, Role, SignedInventory,
    Visibility, get_current_time, includes_groups, write_atomically,
};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

pub const AGENT_CONFIG_FILE_NAME: &str = "agent.toml";
pub const CLIENT_CONFIG_FILE_NAME: &str = "client.toml";
pub const CREDENTIAL_FILE_NAME: &str = "credential.pem";
pub const INVENTORY_FILE_NAME: &str = "inventory.signed";
/// Where an agent or a client stores the newest inventory that it has seen.
pub const ADOPTED_INVENTORY_FILE_NAME: &str = "adopted-inventory.signed";
pub const DEFAULT_NODE_LIFETIME: &str = "365d";
pub const NODES_DIRECTORY_NAME: &str = "nodes";
pub const USERS_DIRECTORY_NAME: &str = "users";
const RESTORED_FILE_NAME: &str = "restored";
const AUTHORITY_FILE_NAME: &str = "authority.pem";
/// Has the key until the first inventory is written, so that an interrupted `init` can start again.
const NEW_AUTHORITY_FILE_NAME: &str = "authority.pem.new";
const DEFAULTS_FILE_NAME: &str = "defaults.toml";
const ROLES_FILE_NAME: &str = "roles.toml";
const USER_GROUPS_FILE_NAME: &str = "user-groups.toml";
const OUTDATED_COMMENT: &str = "# From a backup. `insitu init` writes this file again.\n";
pub const FIRST_USER: &str = "admin";

const OPERATOR_LIFETIME: Micros = HOUR;

/// One node's settings: the keys of its `agent.toml`, and its entry in the inventory.
pub struct NodeSettings {
    pub node: Node,
    /// See [`AgentFile::find_unused_log_directory`].
    pub unused_log_directory: Option<PathBuf>,
    pub source_count: usize,
    pub is_registrar: bool,
    table: toml::Table,
}

impl NodeSettings {
    pub fn new(mut table: toml::Table) -> anyhow::Result<NodeSettings> {
        let is_registrar = table
            .remove("registrar")
            .map_or(Ok(false), toml::Value::try_into)?;
        let file: AgentFile = table.clone().try_into()?;
        file.check_sources()?;
        let unused_log_directory = file.find_unused_log_directory().map(Path::to_owned);
        let node = Node {
            name: file.name.context("`name` is missing")?.0,
            address: file.address.context("`address` is missing")?.to_string(),
            labels: file.labels,
            ..Node::default()
        };
        Ok(NodeSettings {
            node,
            unused_log_directory,
            is_registrar,
            source_count: file.source.len(),
            table,
        })
    }
}

#[derive(Serialize, Deserialize)]
struct UserRecord {
    /// `None` is all.
    groups: Option<Vec<String>>,
    /// The record predates a restore, so it counts only once `restored` is deleted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    may_be_outdated: bool,
    /// The prefix of the people for whom the user's server signs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    delegation: Option<String>,
}

/// The directory, locked against other commands. Changes to `inventory` and `revocations` take effect in
/// [`Deployment::publish_inventory`].
pub struct Deployment {
    pub inventory: Inventory,
    pub revocations: Revocations,
    pub operator: Credential,
    /// The inventories of the running agents that have answered, each with its node's name.
    pub agent_inventories: Vec<(String, SignedInventory)>,
    pub authority: Authority,
    directory: PathBuf,
    published: SignedInventory,
    /// The directory is a copy that no agent has been compared with.
    is_unverified_copy: bool,
    _lock: File,
}

impl Deployment {
    pub fn open(directory: &Path) -> anyhow::Result<Deployment> {
        let lock = lock_directory(directory)?;
        Deployment::load(directory, lock)
    }

    /// Creates an authority and an empty inventory, unless `directory` has either.
    pub fn open_or_create(directory: &Path) -> anyhow::Result<Deployment> {
        create_directory(directory)?;
        let lock = lock_directory(directory)?;
        let (authority_path, inventory_path) = (
            directory.join(AUTHORITY_FILE_NAME),
            directory.join(INVENTORY_FILE_NAME),
        );
        let new_authority_path = directory.join(NEW_AUTHORITY_FILE_NAME);
        if !authority_path.try_exists()?
            && (new_authority_path.try_exists()? || !inventory_path.try_exists()?)
        {
            let authority = Authority::generate()?;
            let inventory = Inventory {
                serial: 0,
                fingerprint_seed: rand::random(),
                ..Inventory::default()
            };
            let signed = authority.sign_inventory(inventory, Revocations::new());
            write_atomically(
                &new_authority_path,
                authority.to_pem().as_bytes(),
                Visibility::Private,
                true,
            )?;
            write_atomically(&inventory_path, signed.as_bytes(), Visibility::Public, true)?;
            // Without these two, a directory with nodes counts as a backup or as one of an earlier release.
            create_directory(&directory.join(USERS_DIRECTORY_NAME))?;
            let groups_path = directory.join(USER_GROUPS_FILE_NAME);
            if !groups_path.try_exists()? {
                write_if_changed(&groups_path, "")?;
            }
            std::fs::rename(new_authority_path, &authority_path)
                .with_context(|| format!("cannot write {}", authority_path.display()))?;
        }
        Deployment::load(directory, lock)
    }

    fn load(directory: &Path, lock: File) -> anyhow::Result<Deployment> {
        let authority = Authority::load(&directory.join(AUTHORITY_FILE_NAME))
            .context("this command needs the output directory of `insitu init`")?;
        let operator = authority.issue_user_credential(
            OPERATOR_USER,
            get_current_time() + OPERATOR_LIFETIME,
            0,
        )?;
        let published = SignedInventory::load(&directory.join(INVENTORY_FILE_NAME), &operator)?;
        let deployment = Deployment {
            inventory: (*published.inventory).clone(),
            revocations: published.revocations.clone(),
            operator,
            agent_inventories: Vec::new(),
            directory: directory.to_owned(),
            authority,
            published,
            is_unverified_copy: false,
            _lock: lock,
        };
        if deployment.inventory.serial > 0 && !directory.join(USERS_DIRECTORY_NAME).try_exists()? {
            deployment.mark_restored()?;
        } else if deployment.inventory.serial > 0 {
            deployment.mark_copy_of_earlier_release()?;
            deployment.record_existing_users()?;
        }
        Ok(deployment)
    }

    /// Gives a copy of an earlier release's directory, which has no marker, one that is never valid.
    fn mark_copy_of_earlier_release(&self) -> anyhow::Result<()> {
        let marker_path = get_marker_path(&self.directory);
        if marker_path.try_exists()? || self.directory.join(USER_GROUPS_FILE_NAME).try_exists()? {
            return Ok(());
        }
        let path = self.directory.join(INVENTORY_FILE_NAME);
        let nodes = self.inventory.list_active_nodes();
        let mut directories = nodes.map(|node| self.get_node_directory(&node.name));
        if directories.any(|it| is_copied_file(&path, &it.join(INVENTORY_FILE_NAME))) {
            write_if_changed(&marker_path, "")?;
        }
        Ok(())
    }

    /// Records the credentials that an earlier release has issued. It kept no record of a restore or of a removed user.
    /// If a source has a group, a user that its directory lacks may thus be a limited one.
    fn record_existing_users(&self) -> anyhow::Result<()> {
        let has_group = |node: &Node| {
            let path = self
                .get_node_directory(&node.name)
                .join(AGENT_CONFIG_FILE_NAME);
            let config = ConfigText::read(&path).and_then(|text| text.parse::<toml::Table>());
            let sources = config.ok().and_then(|mut config| config.remove("source"));
            let mut sources = sources.iter().filter_map(toml::Value::as_array).flatten();
            sources.any(|source| source.get("group").is_some())
        };
        let is_migration = !self.directory.join(USER_GROUPS_FILE_NAME).try_exists()?;
        // The commands that need the records report damaged ones, and `node pull` replaces them.
        let Ok(mut records) = self.read_user_records() else {
            return Ok(());
        };
        let is_restored = self.is_restored()?;
        for entry in self.directory.join(USERS_DIRECTORY_NAME).read_dir()? {
            let directory = entry?.path();
            if let Ok(credential) =
                Credential::load(&directory.join(CREDENTIAL_FILE_NAME), Role::User)
                && (directory.ends_with(&credential.identity.name)
                    || !records.contains_key(&credential.identity.name))
                // After a restore, only a user that was added since then has a credential that is known to be current.
                && (!is_restored || records.get(&credential.identity.name).is_some_and(|record| !record.may_be_outdated))
            {
                let (groups, delegation) =
                    (credential.get_groups(), credential.get_delegation_prefix());
                records.insert(
                    credential.identity.name,
                    UserRecord {
                        delegation,
                        groups,
                        may_be_outdated: false,
                    },
                );
            }
        }
        if is_migration && self.inventory.list_active_nodes().any(has_group) {
            self.mark_restored()?;
        }
        write_if_changed(
            &self.directory.join(USER_GROUPS_FILE_NAME),
            &toml::to_string(&records)?,
        )
    }

    /// Records that the directory is from a backup, so a user that it lacks need not be new, and one that it has
    /// may have other groups.
    pub fn mark_restored(&self) -> anyhow::Result<()> {
        // `node pull` must also repair a directory whose records are damaged.
        let mut records = self.read_user_records().unwrap_or_default();
        for record in records.values_mut() {
            record.may_be_outdated = true;
        }
        write_if_changed(
            &self.directory.join(USER_GROUPS_FILE_NAME),
            &toml::to_string(&records)?,
        )?;
        write_if_changed(
            &self.directory.join(RESTORED_FILE_NAME),
            "While this file exists, `insitu user add` asks for the groups of a user that user-groups.toml lacks or marks as outdated.\n",
        )
    }

    /// Makes `node add` ask for `init`, since no agent can show that the sources and groups of a backup are current.
    pub fn mark_defaults_outdated(&self) -> anyhow::Result<()> {
        let path = self.directory.join(DEFAULTS_FILE_NAME);
        match std::fs::read_to_string(&path) {
            Ok(text) if !text.starts_with(OUTDATED_COMMENT) => {
                write_if_changed(&path, &format!("{OUTDATED_COMMENT}{text}"))
            }
            _ => Ok(()),
        }
    }

    /// Treats a copy of the directory as a restored backup. Unless `is_verified` by an agent, it signs no inventory.
    pub fn check_for_copy(&mut self, is_verified: bool) -> anyhow::Result<()> {
        let marker_path = get_marker_path(&self.directory);
        if !marker_path.try_exists()? {
            // A backup of only the authority and the inventory gets a marker that is never valid.
            let users_directory = self.directory.join(USERS_DIRECTORY_NAME);
            if self.inventory.serial > 0 && !users_directory.try_exists()? {
                write_if_changed(&marker_path, "")?;
                // From now on, a missing marker is one that the operator has deleted.
                create_directory(&users_directory)?;
            } else {
                renew_marker(&self.directory)?;
            }
        }
        if is_copy(&self.directory) {
            self.mark_restored()?;
            self.mark_defaults_outdated()?;
            self.is_unverified_copy = !is_verified;
            self.record_change()?;
        }
        Ok(())
    }

    fn refuse_unverified_copy(&self) -> anyhow::Result<()> {
        ensure!(
            !self.is_unverified_copy,
            "--dir is a copy, such as a backup, and no agent answers to show that it is up to date; start an agent, \
                 or delete {} if no inventory was signed since the copy was made",
            get_marker_path(&self.directory).display()
        );
        Ok(())
    }

    fn record_change(&self) -> anyhow::Result<()> {
        match self.is_unverified_copy {
            true => Ok(()),
            false => Ok(renew_marker(&self.directory)?),
        }
    }

    pub fn get_node_directory(&self, name: &str) -> PathBuf {
        self.directory.join(NODES_DIRECTORY_NAME).join(name)
    }

    pub fn get_user_directory(&self, name: &str) -> PathBuf {
        self.directory.join(USERS_DIRECTORY_NAME).join(name)
    }

    pub fn get_published_inventory(&self) -> &SignedInventory {
        &self.published
    }

    /// Appends `node` to the inventory, or updates the address and labels of the node with its name.
    pub fn register_node(&mut self, node: &Node) -> anyhow::Result<()> {
        match self
            .inventory
            .nodes
            .iter_mut()
            .find(|known| known.name == node.name)
        {
            Some(known) => {
                ensure!(
                    known.retired.is_none(),
                    "node {:?} is retired, and its name cannot be used again",
                    node.name
                );
                (known.address, known.labels) = (node.address.clone(), node.labels.clone());
            }
            None => self.inventory.nodes.push(Node {
                enrolled: Some(get_current_time()),
                ..node.clone()
            }),
        }
        Ok(())
    }

    /// Signs the inventory under the next serial number if it has changed, and puts it in each node's and user's
    /// directory. Returns whether it had changed.
    pub fn publish_inventory(&mut self) -> anyhow::Result<bool> {
        let mut names_by_address = BTreeMap::new();
        for node in self.inventory.list_active_nodes() {
            if let Some(other) = names_by_address.insert(&node.address, &node.name) {
                bail!(
                    "nodes {other:?} and {:?} have the same address {}",
                    node.name,
                    node.address
                );
            }
        }
        let is_changed = self.inventory != *self.published.inventory
            || self.revocations != self.published.revocations;
        match is_changed {
            true => self.publish_next_serial()?,
            false => self.write_inventory()?,
        }
        Ok(is_changed)
    }

    /// Like [`Deployment::publish_inventory`], whether or not the inventory has changed.
    pub fn publish_next_serial(&mut self) -> anyhow::Result<()> {
        self.refuse_unverified_copy()?;
        self.warn_of_canonical_labels();
        self.mark_pending_nodes();
        self.inventory.serial += 1;
        self.published = self.sign_inventory();
        self.write_inventory()
    }

    /// Sets [`Node::is_pending`]. Only the answer of an established node clears it, since pending ones may be isolated together.
    fn mark_pending_nodes(&mut self) {
        let active_nodes = self.inventory.list_active_nodes();
        let pending_by_name = BTreeMap::from_iter(active_nodes.map(|it| (&it.name, it.is_pending)));
        let answers = self.agent_inventories.iter();
        let answers = Vec::from_iter(answers.filter(|it| pending_by_name.contains_key(&it.0)));
        let keeps_pending_nodes = pending_by_name.values().any(|is_pending| !is_pending)
            && answers.iter().all(|(name, _)| pending_by_name[name]);
        for (index, node) in self.inventory.nodes.iter_mut().enumerate() {
            let is_known = answers.iter().all(|(_, signed)| {
                (signed.inventory.nodes.get(index))
                    .is_some_and(|known| known.name == node.name && known.address == node.address)
            });
            // Without an answer, a fleet with the last inventory may be running all the same.
            let is_added =
                self.inventory.serial > 0 && index >= self.published.inventory.nodes.len();
            node.is_pending = is_added || !is_known || (node.is_pending && keeps_pending_nodes);
        }
    }

    /// Warns of each label with a canonical field's name that the published inventory lacks.
    fn warn_of_canonical_labels(&self) {
        for (name, _) in CANONICAL_FIELDS {
            let has_label = |inventory: &Inventory| {
                (inventory.list_active_nodes()).any(|node| node.labels.contains_key(name))
            };
            if has_label(&self.inventory) && !has_label(&self.published.inventory) {
                eprintln!(
                    "warning: the filter {name}:VALUE does not test the label {name:?}; write .{name}:VALUE for that"
                );
            }
        }
    }

    /// Takes over `signed`. If an inventory with `discarded_serial` conflicts with it, it is signed again under a
    /// higher serial number, so that the clients with the discarded one adopt it.
    pub fn replace_inventory(
        &mut self,
        signed: SignedInventory,
        discarded_serial: Option<u64>,
    ) -> anyhow::Result<()> {
        self.inventory = (*signed.inventory).clone();
        self.revocations = signed.revocations.clone();
        self.published = signed;
        if let Some(serial) = discarded_serial.filter(|&serial| serial >= self.inventory.serial) {
            self.inventory.serial = serial + 1;
            self.published = self.sign_inventory();
        }
        self.write_inventory()
    }

    fn sign_inventory(&self) -> SignedInventory {
        self.authority
            .sign_inventory(self.inventory.clone(), self.revocations.clone())
    }

    /// Puts the published inventory in the directory itself, and in each node's and user's.
    fn write_inventory(&self) -> anyhow::Result<()> {
        let path = self.directory.join(INVENTORY_FILE_NAME);
        if std::fs::read(&path)? != self.published.as_bytes() {
            write_atomically(&path, self.published.as_bytes(), Visibility::Public, true)?;
            self.record_change()?;
        }
        for node in self.inventory.list_active_nodes() {
            self.link_inventory(&self.get_node_directory(&node.name))?;
        }
        for entry in self
            .directory
            .join(USERS_DIRECTORY_NAME)
            .read_dir()
            .into_iter()
            .flatten()
            .flatten()
        {
            if entry.path().is_dir() {
                self.link_inventory(&entry.path())?;
            }
        }
        Ok(())
    }

    /// A hard link makes each directory complete without storing the inventory once per node.
    fn link_inventory(&self, directory: &Path) -> anyhow::Result<()> {
        let path = directory.join(INVENTORY_FILE_NAME);
        if std::fs::read(&path).is_ok_and(|content| content == self.published.as_bytes()) {
            return Ok(());
        }
        let source = self.directory.join(INVENTORY_FILE_NAME);
        std::fs::create_dir_all(directory)
            .and_then(|()| {
                tempfile::Builder::new()
                    .make_in(directory, |link| std::fs::hard_link(&source, link))
            })
            .and_then(|link| Ok(link.persist(&path)?))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Writes each node's config, and a credential for `lifetime` unless it has a valid one. Concurrent writes share the
    /// file system's commits.
    pub fn write_node_files(&self, nodes: &[NodeSettings], lifetime: Micros) -> anyhow::Result<()> {
        (nodes.par_iter()).try_for_each(|settings| self.write_files_of_node(settings, lifetime))
    }

    fn write_files_of_node(&self, settings: &NodeSettings, lifetime: Micros) -> anyhow::Result<()> {
        let directory = self.get_node_directory(&settings.node.name);
        // An agent needs a restart for another authority, and deployment tools restart it when its config changes.
        let signature_end = self.operator.authority_certificate.last_chunk();
        let authority_id = signature_end.map_or(0, |bytes| u64::from_be_bytes(*bytes));
        let config = toml::to_string(&settings.table)?;
        write_if_changed(
            &directory.join(AGENT_CONFIG_FILE_NAME),
            &format!("# Authority {authority_id:016x}\n{config}"),
        )?;
        if !self.has_valid_credential(&directory, Role::Node) {
            self.issue_node_credential(
                &settings.node.name,
                get_current_time().saturating_add(lifetime),
            )?;
        }
        Ok(())
    }

    pub fn issue_node_credential(&self, name: &str, expiry: Micros) -> anyhow::Result<()> {
        write_credential(
            &self.get_node_directory(name),
            &self.authority.issue_node_credential(name, expiry)?,
        )
    }

    /// The access groups of the credential that the user was last given. `None` for an unlimited or a new user.
    /// Fails if the directory cannot tell.
    pub fn read_user_groups(&self, name: &str) -> anyhow::Result<Option<Vec<String>>> {
        let directory = self.get_user_directory(name);
        let record = self.read_user_records()?.remove(name);
        ensure!(
            record
                .as_ref()
                .is_some_and(|record| !record.may_be_outdated)
                || !self.is_restored()?,
            "{} is from a backup or an earlier release, and may lack the user's last credential; if it was only moved, \
             delete its files {RESTORED_FILE_NAME} and copy-marker",
            self.directory.display()
        );
        if directory.try_exists()? {
            return Ok(
                Credential::load(&directory.join(CREDENTIAL_FILE_NAME), Role::User)?.get_groups(),
            );
        }
        if let Some(record) = record {
            return Ok(record.groups);
        }
        ensure!(
            !self.revocations.contains_key(name),
            "the user was revoked, and {} does not exist",
            directory.display()
        );
        Ok(None)
    }

    /// The prefix in the delegation of the user's last credential. Fails if that may have been removed since a backup.
    pub fn read_user_delegation(&self, name: &str) -> anyhow::Result<Option<String>> {
        let Some(record) = self.read_user_records()?.remove(name) else {
            return Ok(None);
        };
        ensure!(
            record.delegation.is_none() || !record.may_be_outdated || !self.is_restored()?,
            "{} is from a backup, and may lack the user's last credential",
            self.directory.display()
        );
        Ok(record.delegation)
    }

    /// Whether a credential with `groups` and `has_delegation` lacks something that a renewal without flags would grant.
    pub fn is_user_narrowed(
        &self,
        name: &str,
        groups: Option<&[String]>,
        has_delegation: bool,
    ) -> bool {
        let record = (self.read_user_records().ok()).and_then(|mut records| records.remove(name));
        let (old_groups, old_delegation) =
            record.map_or((None, None), |it| (it.groups, it.delegation));
        !includes_groups(groups, old_groups.as_deref())
            || old_delegation.is_some() && !has_delegation
    }

    /// Whether the directory has the user's files or record.
    pub fn has_user(&self, name: &str) -> anyhow::Result<bool> {
        Ok(self.get_user_directory(name).try_exists()?
            || self.read_user_records()?.contains_key(name))
    }

    fn is_restored(&self) -> std::io::Result<bool> {
        self.directory.join(RESTORED_FILE_NAME).try_exists()
    }

    fn read_user_records(&self) -> anyhow::Result<BTreeMap<String, UserRecord>> {
        self.read_optional_file(USER_GROUPS_FILE_NAME)
    }

    /// Revokes the user's credentials so far. A backup may lack serial numbers that those have, so the time is used.
    pub fn revoke_user(&mut self, name: String) {
        let number = (self.get_grant_number(&name) + 1).max(get_current_time().unsigned_abs());
        self.revocations.insert(name, number);
    }

    /// The number in a new credential of the user, which no revocation so far covers.
    fn get_grant_number(&self, name: &str) -> u64 {
        let revocation = self.revocations.get(name).copied();
        self.inventory.serial.max(revocation.unwrap_or(0))
    }

    /// Writes the user's whole directory.
    pub fn issue_user_credential(
        &self,
        name: &str,
        expiry: Micros,
        groups: Option<&[String]>,
        delegation: Option<String>,
    ) -> anyhow::Result<()> {
        let record = UserRecord {
            delegation,
            groups: groups.map(<[String]>::to_vec),
            may_be_outdated: false,
        };
        self.write_user_files(name, expiry, record)
    }

    fn write_user_files(
        &self,
        name: &str,
        expiry: Micros,
        record: UserRecord,
    ) -> anyhow::Result<()> {
        let directory = self.get_user_directory(name);
        let mut credential = self.authority.issue_limited_credential(
            name,
            expiry,
            self.get_grant_number(name),
            record.groups.as_deref(),
        )?;
        if let Some(prefix) = &record.delegation {
            credential = self.authority.add_delegation(credential, prefix);
        }
        write_client_config(&directory, CREDENTIAL_FILE_NAME)?;
        self.link_inventory(&directory)?;
        let mut records = self.read_user_records()?;
        records.insert(name.to_owned(), record);
        write_if_changed(
            &self.directory.join(USER_GROUPS_FILE_NAME),
            &toml::to_string(&records)?,
        )?;
        self.record_change()?;
        write_credential(&directory, &credential)
    }

    /// Keeps the inventory file's `[defaults]` and roles for nodes that are added later.
    pub(crate) fn write_shared_settings(&self, shared: &SharedSettings) -> anyhow::Result<()> {
        for (name, text) in [
            (DEFAULTS_FILE_NAME, toml::to_string(&shared.defaults)?),
            (ROLES_FILE_NAME, toml::to_string(&shared.roles)?),
        ] {
            let path = self.directory.join(name);
            if !std::fs::read_to_string(&path).is_ok_and(|content| content == text) {
                write_if_changed(&path, &text)?;
                self.record_change()?;
            }
        }
        Ok(())
    }

    /// Whether an `init` has ended since the directory was created or restored.
    pub(crate) fn has_current_defaults(&self) -> std::io::Result<bool> {
        let defaults = std::fs::read_to_string(self.directory.join(DEFAULTS_FILE_NAME));
        let is_restored = self.is_restored()?;
        Ok(defaults.is_ok_and(|text| !is_restored || !text.starts_with(OUTDATED_COMMENT)))
    }

    pub(crate) fn read_shared_settings(&self) -> anyhow::Result<SharedSettings> {
        self.refuse_unverified_copy()?;
        ensure!(
            self.has_current_defaults()?,
            "{} is from a backup or an interrupted `init`, and may lack the current [defaults] and roles: run `insitu init` first",
            self.directory.display()
        );
        Ok(SharedSettings {
            defaults: self.read_optional_file(DEFAULTS_FILE_NAME)?,
            roles: self.read_optional_file(ROLES_FILE_NAME)?,
        })
    }

    fn read_optional_file<T: Default + DeserializeOwned>(&self, name: &str) -> anyhow::Result<T> {
        let path = self.directory.join(name);
        if path.try_exists()? {
            ConfigText::read(&path)?.parse()
        } else {
            Ok(T::default())
        }
    }

    /// Adds the first user unless it has a valid credential or was revoked, and returns the path of its config.
    pub fn write_first_user(&self, lifetime: Micros) -> anyhow::Result<PathBuf> {
        let is_revoked = self.revocations.contains_key(FIRST_USER);
        let directory = self.get_user_directory(FIRST_USER);
        if !is_revoked && !self.has_valid_credential(&directory, Role::User) {
            // Without a credential file or a record, this is the operator's own first access to the fleet.
            let groups = match directory.join(CREDENTIAL_FILE_NAME).try_exists()? {
                true => self.read_user_groups(FIRST_USER).with_context(|| {
                    format!("run `insitu user add {FIRST_USER}` with --groups or --all-groups")
                })?,
                false => self
                    .read_user_records()?
                    .remove(FIRST_USER)
                    .and_then(|record| record.groups),
            };
            let expiry = get_current_time().saturating_add(lifetime);
            let may_be_outdated =
                self.read_user_groups(FIRST_USER).is_err() && self.is_restored()?;
            self.write_user_files(
                FIRST_USER,
                expiry,
                UserRecord {
                    groups,
                    may_be_outdated,
                    delegation: self.read_user_delegation(FIRST_USER).unwrap_or_default(),
                },
            )?;
            if may_be_outdated {
                eprintln!(
                    "warning: if {FIRST_USER} was limited since the backup, run `insitu user add {FIRST_USER} --groups A,B`"
                );
            }
        }
        write_client_config(
            &self.directory,
            &format!("users/{FIRST_USER}/{CREDENTIAL_FILE_NAME}"),
        )
    }

    fn has_valid_credential(&self, directory: &Path, role: Role) -> bool {
        Credential::load(&directory.join(CREDENTIAL_FILE_NAME), role).is_ok_and(|credential| {
            credential.authority_certificate == self.operator.authority_certificate
                && credential.identity.check_expiry(get_current_time()).is_ok()
        })
    }
}

fn create_directory(directory: &Path) -> anyhow::Result<()> {
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))
}

fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let lock =
        File::open(directory).with_context(|| format!("cannot open {}", directory.display()))?;
    lock.lock()
        .with_context(|| format!("cannot lock {}", directory.display()))?;
    Ok(lock)
}

fn write_credential(directory: &Path, credential: &Credential) -> anyhow::Result<()> {
    write_atomically(
        &directory.join(CREDENTIAL_FILE_NAME),
        credential.to_pem().as_bytes(),
        Visibility::Private,
        true,
    )?;
    Ok(())
}

/// Keeps an existing config, which its user may have edited.
fn write_client_config(directory: &Path, credential: &str) -> anyhow::Result<PathBuf> {
    let path = directory.join(CLIENT_CONFIG_FILE_NAME);
    if !path.try_exists()? {
        write_if_changed(
            &path,
            &toml::toml! { credential = credential inventory = INVENTORY_FILE_NAME }.to_string(),
        )?;
    }
    Ok(path)
}

fn write_if_changed(path: &Path, text: &str) -> anyhow::Result<()> {
    if !std::fs::read(path).is_ok_and(|content| content == text.as_bytes()) {
        write_atomically(path, text.as_bytes(), Visibility::Public, true)?;
    }
    Ok(())
}
