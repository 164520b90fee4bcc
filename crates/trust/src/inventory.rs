//! The list of nodes and revoked users, signed by the authority.

use crate::files::parse_file;
use crate::signature::{Purpose, decode_value, sign_value, verify_signature};
use crate::{Credential, TrustError};
use ring::signature::Ed25519KeyPair;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

/// The nodes that should exist. Times are microseconds since the Unix epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// The highest serial number wins.
    pub serial: u64,
    pub fingerprint_seed: u64,
    /// While agents run, nodes are only appended, so an index names the same node under every serial number.
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    /// `host:port`
    pub address: String,
    pub labels: BTreeMap<String, String>,
    pub joined: Option<i64>,
    pub retired: Option<i64>,
}

impl Inventory {
    pub fn find_node(&self, name: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// The nodes that are not retired.
    pub fn list_active_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.retired.is_none())
    }
}

/// For each revoked user, the serial number of the inventory that revoked them. A credential that was issued
/// under a lower serial number is invalid, so the name can be given a new credential later.
pub type Revocations = BTreeMap<String, u64>;

/// An inventory whose signature was checked.
#[derive(Clone, Debug)]
pub struct SignedInventory {
    pub inventory: Arc<Inventory>,
    pub revocations: Revocations,
    bytes: Vec<u8>,
}

impl SignedInventory {
    pub(crate) fn sign(
        inventory: Inventory,
        revocations: Revocations,
        key: &Ed25519KeyPair,
    ) -> SignedInventory {
        let bytes = sign_value(Purpose::Inventory, &(&inventory, &revocations), key);
        SignedInventory {
            inventory: Arc::new(inventory),
            revocations,
            bytes,
        }
    }

    /// Accepts `bytes` if the authority that issued `credential` signed them.
    pub fn parse(bytes: &[u8], credential: &Credential) -> Result<SignedInventory, TrustError> {
        verify_signature(Purpose::Inventory, bytes, &credential.authority_key)?;
        let (inventory, revocations) = decode_value(Purpose::Inventory, bytes)?;
        Ok(SignedInventory {
            inventory,
            revocations,
            bytes: bytes.to_vec(),
        })
    }

    pub fn load(path: &Path, credential: &Credential) -> Result<SignedInventory, TrustError> {
        parse_file(path, |bytes| SignedInventory::parse(bytes, credential))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }
}
