//! The part of a [`TrustStore`] that only a fleet with registrars uses.

use super::TrustStore;
use crate::{
    CertificateChain, Commit, Credential, Inventory, JoinToken, MemberState, Node, NodeKey, Roster,
    SignedInventory, TrustError, Update, Verifier, Visibility, write_atomically,
};
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// Beside the adopted inventory.
pub const ROSTER_FILE_NAME: &str = "roster.signed";
/// An agent that lacks more changes gets a snapshot.
const MAX_KEPT_COMMITS: usize = 128;

/// What the agent of a pool's node was started with.
pub struct PoolSetup {
    pub address: String,
    /// Only a node that the roster has no record of needs it.
    pub token: Result<JoinToken, TrustError>,
    /// The `max_node_count` of each token that this machine has had, by its ID. The roster has no limits.
    pub token_limits: BTreeMap<u64, u32>,
    /// In a Kubernetes pool. The kubelet replaces the file before the token expires.
    pub service_account_token_path: Option<PathBuf>,
}

pub(super) struct RosterState {
    path: PathBuf,
    current: RwLock<Option<Arc<Roster>>>,
    /// The last changes, of which the newest has led to `current`. Its lock orders the imports.
    commits: Mutex<VecDeque<Commit>>,
    /// The roster before `current`. See [`Commit::apply`].
    spare: Mutex<Option<Arc<Roster>>>,
    /// The serial number in the file at `path`.
    stored_serial: Mutex<u64>,
    /// The last number of [`TrustStore::request_confirmation`], and the last one that the registrars have answered.
    requested_confirmation: AtomicU64,
    received_confirmation: AtomicU64,
    pub pool_setup: Option<PoolSetup>,
}

impl RosterState {
    /// A file that is absent or invalid is ignored, since peers send the roster again.
    pub fn load(path: PathBuf, credential: &Credential) -> RosterState {
        let roster = Roster::load(&path, credential).ok().map(Arc::new);
        RosterState {
            stored_serial: Mutex::new(roster.as_ref().map_or(0, |it| it.inventory.serial)),
            current: RwLock::new(roster),
            commits: Mutex::default(),
            spare: Mutex::default(),
            requested_confirmation: AtomicU64::default(),
            received_confirmation: AtomicU64::default(),
            pool_setup: None,
            path,
        }
    }
}

impl TrustStore {
    /// Makes this the store of a pool's node, which no installed inventory lists.
    #[must_use]
    pub fn with_pool_setup(mut self, setup: PoolSetup) -> TrustStore {
        let token = setup.token.as_ref().ok();
        let pool = token.and_then(|token| self.installed.find_pool(&token.grant.pool));
        let labels = pool.map(|pool| pool.labels.clone()).unwrap_or_default();
        Arc::make_mut(&mut self.installed).nodes = vec![Node {
            name: self.get_credential().identity.name.clone(),
            labels,
            address: setup.address.clone(),
            ..Node::default()
        }];
        self.roster.pool_setup = Some(setup);
        self
    }

    /// This node's entry or, if the roster has yet to admit it, what it will be.
    pub fn find_own_node(&self) -> Option<Node> {
        let (inventory, identity) = (self.get_inventory(), &self.get_credential().identity);
        let entry = inventory.find_node(&identity.name);
        match self.get_pool_setup() {
            Some(setup) => (entry
                .filter(|it| it.get_key() == Some(&identity.key) && it.address == setup.address))
            .or(self.installed.nodes.first())
            .cloned(),
            // The roster gets a new address only once the agent listens there.
            None => match self.get_charter().inventory.find_node(&identity.name) {
                Some(node) => Some(Node {
                    address: node.address.clone(),
                    ..entry.unwrap_or(node).clone()
                }),
                None => entry.cloned(),
            },
        }
    }

    /// What `inventory` says about this machine.
    pub fn get_own_state<'a>(&self, inventory: &'a Inventory) -> MemberState<'a> {
        let identity = &self.get_credential().identity;
        let key = identity.issuer.as_ref().map(|_| &identity.key);
        inventory.get_member_state(&identity.name, key)
    }

    /// Whether the current inventory leads queries to this machine.
    pub fn is_listed(&self) -> bool {
        (self.find_own_addresses()).is_some_and(|[listed, installed]| listed == installed)
    }

    /// This node's address in the current inventory and in the installed one. `None` unless it is an active member.
    pub fn find_own_addresses(&self) -> Option<[String; 2]> {
        let inventory = self.get_inventory();
        let MemberState::Active(_, node) = self.get_own_state(&inventory) else {
            return None;
        };
        Some([node, self.installed.find_node(&node.name)?].map(|it| it.address.clone()))
    }

    /// Whether the roster has another address or other labels for this fixed node than a charter that it has yet to adopt.
    pub fn has_pending_entry(&self) -> bool {
        let name = &self.get_credential().identity.name;
        let Some((charter, roster)) = self.find_pending_charter().zip(self.get_roster()) else {
            return false;
        };
        let entries = (charter.inventory.find_node(name)).zip(roster.inventory.find_node(name));
        entries.is_some_and(|(new, old)| new.address != old.address || new.labels != old.labels)
    }

    /// Whether the state directory has the roster of an earlier authority. It reads the file.
    pub fn has_foreign_roster(&self) -> bool {
        let is_foreign =
            |bytes: Vec<u8>| Roster::is_foreign_snapshot(&bytes, &self.get_credential());
        std::fs::read(&self.roster.path).is_ok_and(is_foreign)
    }

    /// Has the agent ask the registrars whether its roster is current. Returns the number of that request.
    pub fn request_confirmation(&self) -> u64 {
        let number = self.roster.requested_confirmation.fetch_add(1, SeqCst) + 1;
        self.notify_listeners();
        number
    }

    pub fn get_requested_confirmation(&self) -> u64 {
        self.roster.requested_confirmation.load(SeqCst)
    }

    /// Records that the roster has every change that was confirmed before request `number`.
    pub fn record_confirmation(&self, number: u64) {
        self.roster.received_confirmation.fetch_max(number, SeqCst);
    }

    pub fn has_confirmation(&self, number: u64) -> bool {
        self.roster.received_confirmation.load(SeqCst) >= number
    }

    pub fn get_pool_setup(&self) -> Option<&PoolSetup> {
        self.roster.pool_setup.as_ref()
    }

    pub fn get_roster(&self) -> Option<Arc<Roster>> {
        self.roster.current.read().clone()
    }

    /// The newest inventory that the authority has signed. Its revocations apply even before a roster has it.
    pub fn get_charter(&self) -> Arc<SignedInventory> {
        self.membership.read().signed.clone()
    }

    /// The charter, if it has registrars that have yet to adopt it.
    pub fn find_pending_charter(&self) -> Option<Arc<SignedInventory>> {
        let charter = self.get_charter();
        let adopted_serial = self.get_roster().map(|it| it.charter.inventory.serial);
        (charter.inventory.registry.is_some() && adopted_serial < Some(charter.inventory.serial))
            .then_some(charter)
    }

    /// The shortest [`Update`] for an agent that has inventory `serial`.
    pub(super) fn encode_update(&self, serial: u64) -> Vec<u8> {
        let commits = self.roster.commits.lock();
        let first_index = (commits.iter()).position(|it| it.get_serial() - 1 == serial);
        if let Some(index) = first_index {
            return Commit::encode_list(&Vec::from_iter(commits.range(index..)));
        }
        drop(commits);
        match self.get_roster() {
            Some(roster) if roster.inventory.serial == serial => Commit::encode_list(&[]),
            Some(roster) => roster.encode_snapshot(),
            None => self.get_charter().as_bytes().to_vec(),
        }
    }

    pub(super) fn import_update(&self, bytes: &[u8]) -> Result<(), TrustError> {
        let credential = self.get_credential();
        match Update::decode(bytes)? {
            Update::Charter(bytes) => self.import_charter(bytes),
            Update::Commits(commits) => {
                commits.into_iter().try_for_each(|it| self.apply_commit(it))
            }
            Update::Snapshot(bytes) => {
                let roster = Roster::parse_snapshot(bytes, &credential)?;
                let mut commits = self.roster.commits.lock();
                let current = self.get_roster();
                if (current.as_ref())
                    .is_some_and(|it| it.inventory.serial >= roster.inventory.serial)
                {
                    return Ok(());
                }
                if current.is_some_and(|it| !roster.charter.includes(&it.charter)) {
                    return Err(TrustError(format!(
                        "roster {} has an outdated list of registrars",
                        roster.inventory.serial
                    )));
                }
                commits.clear();
                self.adopt_roster(roster);
                Ok(())
            }
        }
    }

    /// Ignores a `commit` that the roster already has.
    pub fn apply_commit(&self, commit: Commit) -> Result<(), TrustError> {
        let mut commits = self.roster.commits.lock();
        let base = self.get_roster();
        if (base.as_ref()).is_some_and(|base| base.inventory.serial >= commit.get_serial()) {
            return Ok(());
        }
        let spare = self.roster.spare.lock().take().map(Arc::unwrap_or_clone);
        let roster = commit.apply(
            base.as_deref(),
            spare.zip(commits.back()),
            &self.get_credential(),
        )?;
        self.adopt_roster(roster);
        if commits.len() == MAX_KEPT_COMMITS {
            commits.pop_front();
        }
        commits.push_back(commit);
        Ok(())
    }

    fn adopt_roster(&self, roster: Roster) {
        tracing::debug!(serial = roster.inventory.serial, "adopted a newer roster");
        if let Err(error) = self.adopt_inventory(roster.charter.clone()) {
            tracing::warn!(%error, "the roster's inventory conflicts with this node's");
        }
        let previous = self.roster.current.write().replace(Arc::new(roster));
        *self.roster.spare.lock() = previous;
        self.notify_listeners();
    }

    /// Writes the roster unless it is on disk.
    pub fn store_roster(&self) -> Result<(), TrustError> {
        let mut stored_serial = self.roster.stored_serial.lock();
        if let Some(roster) = (self.get_roster()).filter(|it| it.inventory.serial > *stored_serial)
        {
            let snapshot = roster.encode_snapshot();
            write_atomically(&self.roster.path, &snapshot, Visibility::Public, true)?;
            *stored_serial = roster.inventory.serial;
        }
        Ok(())
    }

    /// The path of a file `name` beside the roster.
    pub fn get_state_path(&self, name: &str) -> PathBuf {
        self.roster.path.with_file_name(name)
    }

    /// Uses a renewed certificate of a pool's node, also if it cannot be stored.
    pub fn replace_certificate(&self, chain: CertificateChain) -> Result<(), TrustError> {
        let old = self.get_credential();
        let new = NodeKey::from_credential(&old).build_credential(chain, &old)?;
        if new.identity.name != old.identity.name {
            return Err(TrustError(format!(
                "the certificate is for {}",
                new.identity
            )));
        }
        *self.credential.write() = Arc::new(new);
        self.store_credential()
    }

    /// Writes the credential of a pool's node, unless the file has it or has been deleted, as for an image.
    pub(super) fn store_credential(&self) -> Result<(), TrustError> {
        let (path, pem) = (&self.paths.credential, self.get_credential().to_pem());
        match !path.exists() || std::fs::read(path).is_ok_and(|bytes| bytes == pem.as_bytes()) {
            true => Ok(()),
            false => write_atomically(path, pem.as_bytes(), Visibility::Private, true),
        }
    }
}
