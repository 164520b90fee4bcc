//! An agent's credential and inventory, both of which change while it runs.

mod patch;
mod roster;

use patch::Patch;
pub use roster::{PoolSetup, ROSTER_FILE_NAME};

use crate::copy_marker::{get_marker_path, is_copy, renew_marker};
use crate::signature::{Purpose, verify_signature};
use crate::{
    Credential, Identity, Inventory, Role, SignedInventory, TrustError, VerifiedRequest, Verifier,
    Visibility, request, write_atomically,
};
use parking_lot::{Mutex, RwLock};
use roster::RosterState;
use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const MAX_CACHED_GRANTS: usize = 1024;

#[derive(Clone, Debug)]
pub struct TrustPaths {
    pub credential: PathBuf,
    /// The inventory that the operator installed. It is only read.
    pub installed_inventory: PathBuf,
    /// Where the agent stores its current inventory, which an outdated installed one then cannot undo.
    pub adopted_inventory: PathBuf,
}

impl TrustPaths {
    fn get_state_directory(&self) -> &Path {
        self.adopted_inventory.parent().unwrap_or(Path::new("."))
    }
}

pub struct TrustStore {
    paths: TrustPaths,
    credential: RwLock<Arc<Credential>>,
    membership: RwLock<Arc<Membership>>,
    roster: RosterState,
    installed: Arc<Inventory>,
    /// See [`Verifier::is_inventory_confirmed`].
    is_confirmed: AtomicBool,
    is_alone_without_state: bool,
    /// The state directory is a restored backup, so only a confirmed peer or the operator confirms its inventory.
    is_restored: bool,
    /// See [`TrustStore::has_caught_up`].
    has_caught_up: AtomicBool,
    /// Together, these two also confirm the inventory.
    has_unconfirmed_peer: AtomicBool,
    trusts_unconfirmed_peers: AtomicBool,
    /// Grants whose signature was checked, which halves the cost of a user's later requests.
    verified_grants: Mutex<HashSet<(Purpose, Vec<u8>)>>,
    /// The serial number in the adopted inventory's file.
    stored_serial: Mutex<Option<u64>>,
    /// The inode number and change time of the installed inventory when it was last read.
    installed_version: Mutex<Option<(u64, i64, i64)>>,
    inventory_listeners: Mutex<Vec<Box<dyn Fn() + Send>>>,
}

struct Membership {
    signed: Arc<SignedInventory>,
    retired_nodes: HashSet<String>,
    patch: Option<Patch>,
}

impl Membership {
    fn new(
        signed: Arc<SignedInventory>,
        previous: Option<Arc<SignedInventory>>,
    ) -> Arc<Membership> {
        let retired = signed
            .inventory
            .nodes
            .iter()
            .filter(|node| node.retired.is_some());
        Arc::new(Membership {
            retired_nodes: retired.map(|node| node.name.clone()).collect(),
            signed,
            patch: previous.map(|base| Patch {
                base,
                bytes: Default::default(),
            }),
        })
    }
}

impl TrustStore {
    /// Loads a node's credential and its last inventory, or the installed one if that is newer and undoes nothing.
    /// An adopted inventory that is absent or invalid is ignored, since peers send it again.
    pub fn open(paths: TrustPaths) -> Result<TrustStore, TrustError> {
        let credential = Credential::load(&paths.credential, Role::Node)?;
        let installed = SignedInventory::load(&paths.installed_inventory, &credential)?;
        let adopted = SignedInventory::load(&paths.adopted_inventory, &credential).ok();
        let stored_serial = adopted.as_ref().map(|adopted| adopted.inventory.serial);
        // The state of a machine that had another node's name does not apply.
        let adopted = adopted.filter(|adopted| {
            let identity = &credential.identity;
            identity.issuer.is_some() || adopted.inventory.find_node(&identity.name).is_some()
        });
        let is_alone_without_state = adopted.is_none()
            && installed.inventory.registry.is_none()
            && installed.inventory.list_active_nodes().count() == 1;
        let roster_path = paths.adopted_inventory.with_file_name(ROSTER_FILE_NAME);
        let state_directory = paths.get_state_directory();
        // A node that knows no other has none to ask.
        let is_restored = is_copy(state_directory)
            && adopted.as_ref().is_some_and(|adopted| {
                adopted.inventory.registry.is_some()
                    || adopted.inventory.list_active_nodes().count() > 1
            });
        let is_confirmed = (adopted.is_some() && !is_restored) || is_alone_without_state;
        let newest = adopted.filter(|adopted| {
            installed.inventory.serial <= adopted.inventory.serial
                || installed.find_loss(adopted).is_some()
        });
        let is_marked = get_marker_path(state_directory).exists() && !is_copy(state_directory);
        let stored_serial = stored_serial.filter(|_| newest.is_some() && is_marked);
        let store = TrustStore {
            roster: RosterState::load(roster_path, &credential),
            installed: installed.inventory.clone(),
            is_confirmed: is_confirmed.into(),
            is_alone_without_state,
            is_restored,
            has_caught_up: false.into(),
            has_unconfirmed_peer: false.into(),
            trusts_unconfirmed_peers: (installed.inventory.serial <= 1).into(),
            paths,
            credential: RwLock::new(Arc::new(credential)),
            stored_serial: Mutex::new(stored_serial),
            installed_version: Mutex::default(),
            membership: RwLock::new(Membership::new(newest.unwrap_or(installed).into(), None)),
            verified_grants: Mutex::default(),
            inventory_listeners: Mutex::default(),
        };
        if let Some(roster) = store.get_roster() {
            // A conflict shows when the registrars refuse the installed inventory.
            store.adopt_inventory(roster.charter.clone()).ok();
        }
        Ok(store)
    }

    /// Call it once this node reaches the network of the fleet, where any node with stored state would have informed it.
    pub fn trust_unconfirmed_peers(&self) {
        self.trusts_unconfirmed_peers.store(true, Relaxed);
    }

    /// Whether this process has every revocation that was confirmed before its start. A snapshot of a disk looks current,
    /// so with registrars only they, the operator or another process that has caught up can show that.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Relaxed)
    }

    pub fn mark_caught_up(&self) {
        self.confirm_inventory();
        self.has_caught_up.store(true, Relaxed);
    }

    /// Calls `listener`, which must not block, after each adoption of a newer inventory.
    pub fn add_inventory_listener(&self, listener: impl Fn() + Send + 'static) {
        self.inventory_listeners.lock().push(Box::new(listener));
    }

    pub fn get_credential(&self) -> Arc<Credential> {
        self.credential.read().clone()
    }

    /// Checks what a TLS handshake does not: that neither end is retired, and that the peer's certificate is
    /// still valid on an old connection. A node that the inventory lacks is accepted, as it may have a newer one.
    pub fn authorize_peer(&self, peer: &Identity, now: i64) -> Result<(), TrustError> {
        peer.check_expiry(now)?;
        let inventory = self.get_inventory();
        inventory.check_issued_identity(peer)?;
        let (credential, membership) = (self.get_credential(), self.membership.read());
        let is_retired = |end: &&Identity| match end.issuer {
            Some(_) => (inventory.find_node(&end.name)).is_some_and(|it| it.retired.is_some()),
            None => end.role == Role::Node && membership.retired_nodes.contains(&end.name),
        };
        match [peer, &credential.identity].into_iter().find(is_retired) {
            Some(node) => Err(TrustError(format!("{node} is retired"))),
            None => Ok(()),
        }
    }

    /// Whether any credential of `user` is revoked. Only a signed request tells which credential a user has.
    pub fn has_revocation(&self, user: &str) -> bool {
        self.membership.read().signed.revocations.contains_key(user)
    }

    /// Reads the credential file, and returns whether it was renewed. On an error the old credential stays.
    /// A pool's node renews its own, so its file can only be older.
    pub fn reload_credential(&self) -> Result<bool, TrustError> {
        if self.get_pool_setup().is_some() {
            return self.store_credential().map(|()| false);
        }
        let (old, new) = (
            self.get_credential(),
            Credential::load(&self.paths.credential, Role::Node)?,
        );
        if new.identity.name != old.identity.name
            || new.authority_certificate != old.authority_certificate
        {
            let path = self.paths.credential.display();
            return Err(TrustError(format!(
                "{path} is damaged, or now belongs to another node or cluster; that needs a restart"
            )));
        }
        if new.identity.expiry < old.identity.expiry {
            new.identity.check_expiry(crate::get_current_time())?;
        }
        let is_renewed = new != *old;
        if is_renewed {
            *self.credential.write() = Arc::new(new);
        }
        Ok(is_renewed)
    }

    /// Adopts the installed inventory if its file was replaced with a newer one.
    pub fn reload_inventory(&self) -> Result<(), TrustError> {
        let metadata = self.paths.installed_inventory.metadata().ok();
        let version =
            metadata.map(|metadata| (metadata.ino(), metadata.ctime(), metadata.ctime_nsec()));
        if std::mem::replace(&mut *self.installed_version.lock(), version) != version {
            let path = &self.paths.installed_inventory;
            self.adopt_inventory(SignedInventory::load(path, &self.get_credential())?.into())?;
        }
        Ok(())
    }

    /// Writes the current inventory unless it is on disk or unconfirmed, since the next start takes a stored one for confirmed.
    /// This is apart from [`Verifier::import_inventory`] so that a hung disk cannot block the network's threads.
    pub fn store_inventory(&self) -> Result<(), TrustError> {
        let mut stored_serial = self.stored_serial.lock();
        let is_confirmed = self.is_inventory_confirmed();
        let membership = self.membership.read().clone();
        let serial = membership.signed.inventory.serial;
        if is_confirmed && Some(serial) > *stored_serial {
            write_atomically(
                &self.paths.adopted_inventory,
                membership.signed.as_bytes(),
                Visibility::Public,
                true,
            )?;
            renew_marker(self.paths.get_state_directory())?;
            *stored_serial = Some(serial);
        }
        Ok(())
    }

    /// Compares the bytes first, since most peers send an inventory that this node has just got.
    fn import_charter(&self, bytes: &[u8]) -> Result<(), TrustError> {
        if bytes == self.get_charter().as_bytes() {
            return Ok(());
        }
        self.adopt_inventory(SignedInventory::parse(bytes, &self.get_credential())?.into())
    }

    fn adopt_inventory(&self, signed: Arc<SignedInventory>) -> Result<(), TrustError> {
        let mut membership = self.membership.write();
        let serial = signed.inventory.serial;
        let current_serial = membership.signed.inventory.serial;
        if serial <= current_serial {
            return Ok(());
        }
        if !signed.includes(&membership.signed) {
            let loss = signed.find_loss(&membership.signed);
            let loss = loss.unwrap_or_else(|| "the order of the nodes".into());
            return Err(TrustError(format!(
                "inventory {serial} lacks {loss} in inventory {current_serial}, so it comes from an outdated \
                 copy of the operator's directory; run `insitu node pull`"
            )));
        }
        tracing::info!(serial, "adopted a newer inventory");
        *membership = Membership::new(signed, Some(membership.signed.clone()));
        drop(membership);
        self.notify_listeners();
        Ok(())
    }

    fn notify_listeners(&self) {
        for listener in self.inventory_listeners.lock().iter() {
            listener();
        }
    }

    fn verify_grant(&self, purpose: Purpose, signed_grant: &[u8]) -> Result<(), TrustError> {
        let key = (purpose, signed_grant.to_vec());
        if self.verified_grants.lock().contains(&key) {
            return Ok(());
        }
        verify_signature(purpose, signed_grant, &self.get_credential().authority_key)?;
        let mut verified_grants = self.verified_grants.lock();
        if verified_grants.len() == MAX_CACHED_GRANTS {
            verified_grants.clear();
        }
        verified_grants.insert(key);
        Ok(())
    }
}

impl Verifier for TrustStore {
    fn get_inventory(&self) -> Arc<Inventory> {
        match self.get_roster() {
            Some(roster) => roster.inventory.clone(),
            None => self.get_charter().inventory.clone(),
        }
    }

    fn get_installed_inventory(&self) -> Arc<Inventory> {
        self.installed.clone()
    }

    fn is_inventory_confirmed(&self) -> bool {
        self.is_confirmed.load(Relaxed)
            || (self.has_unconfirmed_peer.load(Relaxed)
                && self.trusts_unconfirmed_peers.load(Relaxed)
                && !self.is_restored
                && self.get_charter().inventory.registry.is_none())
    }

    fn is_alone_without_state(&self) -> bool {
        self.is_alone_without_state
    }

    fn add_unconfirmed_peer(&self) {
        self.has_unconfirmed_peer.store(true, Relaxed);
    }

    fn confirm_inventory(&self) {
        self.is_confirmed.store(true, Relaxed);
    }

    fn export_inventory(&self) -> Vec<u8> {
        self.encode_update(0)
    }

    fn export_update(&self, serial: u64) -> Vec<u8> {
        self.encode_update(serial)
    }

    fn get_store(&self) -> Option<&TrustStore> {
        Some(self)
    }

    fn import_inventory(&self, signed_inventory: &[u8]) -> Result<(), TrustError> {
        self.import_update(signed_inventory)
    }

    fn verify_request(
        &self,
        signed_request: &[u8],
        now: i64,
    ) -> Result<VerifiedRequest, TrustError> {
        let membership = self.membership.read().clone();
        request::verify_request(
            signed_request,
            &membership.signed.revocations,
            now,
            |purpose, grant| self.verify_grant(purpose, grant),
        )
    }

    fn get_certificate_expiry(&self) -> i64 {
        self.credential.read().identity.expiry
    }
}
