//! The list of nodes and revoked users, signed by the authority.

use crate::files::parse_file;
use crate::signature::{Purpose, decode_prefix, sign_value, verify_signature};
use crate::{Credential, Enrolment, NameIndex, Registry, Terminations, TrustError};
use ring::signature::Ed25519KeyPair;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;

/// Follows the revocations, where release 0.2.0 has nothing and ignores what it finds. The indexes of the pending
/// nodes come after it, and then each node's [`Node::enrolled`], the [`Registry`], and its `removed_pool_settings`.
const CONTENT_VERSION: u8 = 2;

/// The nodes that should exist. Times are microseconds since the Unix epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// The highest serial number wins, unless that inventory undoes a change: see [`SignedInventory::find_loss`].
    pub serial: u64,
    pub fingerprint_seed: u64,
    /// While agents run, an index names the same node under every serial number from its [`Node::admission_serial`] on.
    /// Only the index of a terminated node is reused.
    pub nodes: Vec<Node>,
    /// `None` in a fleet without registrars.
    #[serde(skip)]
    pub registry: Option<Arc<Registry>>,
    #[serde(skip)]
    pub terminations: Arc<Terminations>,
    /// Only a roster has it: the start of the hash that its registrars have signed.
    #[serde(skip)]
    pub roster_hash: Option<[u8; 8]>,
    #[serde(skip)]
    pub name_index: NameIndex,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    /// `host:port`
    pub address: String,
    pub labels: BTreeMap<String, String>,
    /// The time of a retired node's oldest log. `None` if the node did not answer when it was retired.
    pub oldest_log: Option<i64>,
    pub retired: Option<i64>,
    /// When the inventory was signed, a running agent lacked this node or its address.
    #[serde(skip)]
    pub is_pending: bool,
    /// When the node was added. `None` if a release up to 0.3.0 has added it, or has signed the inventory since.
    #[serde(skip)]
    pub enrolled: Option<i64>,
    /// In a roster, the serial number of the change that gave the node its index, or that took it out of its pool.
    #[serde(skip)]
    pub admission_serial: u64,
    /// `None` for a fixed node.
    #[serde(skip)]
    pub enrolment: Option<Arc<Enrolment>>,
}

impl Inventory {
    pub fn find_node(&self, name: &str) -> Option<&Node> {
        Some(&self.nodes[self.find_index(name)?])
    }

    /// The nodes that are not retired.
    pub fn list_active_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.retired.is_none())
    }

    /// A hash of each node's name, address and labels, which decide what a query reads.
    pub fn hash_nodes(&self) -> [u8; 8] {
        let nodes = self.nodes.iter();
        let nodes = Vec::from_iter(nodes.map(|node| (&node.name, &node.address, &node.labels)));
        let bytes = postcard::to_vec(&nodes).expect("a Vec has a known length");
        let hash = ring::digest::digest(&ring::digest::SHA256, &bytes);
        *hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }
}

/// For each revoked user, the time of the revocation or, from earlier releases, its inventory's serial number. A
/// credential with a lower number is invalid, so the name can be given a new credential later.
pub type Revocations = BTreeMap<String, u64>;

/// An inventory whose signature was checked.
#[derive(Clone, Debug, PartialEq)]
pub struct SignedInventory {
    pub inventory: Arc<Inventory>,
    pub revocations: Revocations,
    pub(crate) bytes: Vec<u8>,
}

/// Removes the next section from `bytes`. An earlier release has written none.
fn take_section<T: serde::de::DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (section, rest) = postcard::take_from_bytes(std::mem::take(bytes)).ok()?;
    *bytes = rest;
    Some(section)
}

impl SignedInventory {
    pub(crate) fn sign(
        inventory: Inventory,
        revocations: Revocations,
        key: &Ed25519KeyPair,
    ) -> SignedInventory {
        let nodes = inventory.nodes.iter().enumerate();
        let pending_indexes = Vec::from_iter(nodes.filter(|it| it.1.is_pending).map(|it| it.0));
        let content = (&inventory, &revocations, CONTENT_VERSION);
        let enrolment_times = Vec::from_iter(inventory.nodes.iter().map(|node| node.enrolled));
        let sections = (content, pending_indexes, enrolment_times);
        let bytes = match &inventory.registry {
            Some(registry) if !registry.removed_pool_settings.is_empty() => {
                let sections = (sections, registry, &registry.removed_pool_settings);
                sign_value(Purpose::Inventory, &sections, key)
            }
            Some(registry) => sign_value(Purpose::Inventory, &(sections, registry), key),
            None => sign_value(Purpose::Inventory, &sections, key),
        };
        SignedInventory {
            inventory: Arc::new(inventory),
            revocations,
            bytes,
        }
    }

    /// Accepts `bytes` if the authority that issued `credential` signed them.
    pub fn parse(bytes: &[u8], credential: &Credential) -> Result<SignedInventory, TrustError> {
        verify_signature(Purpose::Inventory, bytes, &credential.authority_key)?;
        let ((mut inventory, revocations), mut rest): ((Inventory, _), _) =
            decode_prefix(Purpose::Inventory, bytes)?;
        // Release 0.2.0 stored the time of `node add` there, and a node can have older logs.
        if take_section::<u8>(&mut rest).is_none() {
            (inventory.nodes.iter_mut()).for_each(|node| node.oldest_log = None);
        }
        let pending_indexes: BTreeSet<usize> = take_section(&mut rest).unwrap_or_default();
        let enrolment_times: Vec<Option<i64>> = take_section(&mut rest).unwrap_or_default();
        for (index, node) in inventory.nodes.iter_mut().enumerate() {
            node.is_pending = pending_indexes.contains(&index);
            node.enrolled = enrolment_times.get(index).copied().flatten();
        }
        inventory.registry = take_section(&mut rest).map(|registry| {
            Arc::new(Registry {
                removed_pool_settings: take_section(&mut rest).unwrap_or_default(),
                ..registry
            })
        });
        Ok(SignedInventory {
            inventory: Arc::new(inventory),
            revocations,
            bytes: bytes.to_vec(),
        })
    }

    pub fn load(path: &Path, credential: &Credential) -> Result<SignedInventory, TrustError> {
        parse_file(path, |bytes| SignedInventory::parse(bytes, credential))
    }

    /// Describes a node, a retirement or a revocation that `older` has and this inventory lacks. There is one only
    /// if the two come from different copies of the operator's directory.
    pub fn find_loss(&self, older: &SignedInventory) -> Option<String> {
        let nodes = self.inventory.nodes.iter();
        let nodes: HashMap<&str, &Node> = nodes.map(|node| (node.name.as_str(), node)).collect();
        for old in &older.inventory.nodes {
            let name = old.name.as_str();
            match nodes.get(name) {
                None => return Some(format!("the addition of node {name:?}")),
                Some(new) if old.retired.is_some() && new.retired.is_none() => {
                    return Some(format!("the retirement of node {name:?}"));
                }
                Some(_) => {}
            }
        }
        if older.inventory.registry.is_some() && self.inventory.registry.is_none() {
            return Some("the addition of registrars".into());
        }
        let mut revocations = older.revocations.iter();
        let (user, _) =
            revocations.find(|(user, serial)| self.revocations.get(*user) < Some(serial))?;
        Some(format!("the revocation of user {user:?}"))
    }

    /// Whether this inventory is `other`, or one that a running agent with `other` adopts: a newer one that undoes
    /// nothing, and has each node at the same index.
    pub fn includes(&self, other: &SignedInventory) -> bool {
        let mut pairs = self.inventory.nodes.iter().zip(&other.inventory.nodes);
        self.bytes == other.bytes
            || (self.inventory.serial > other.inventory.serial
                && pairs.all(|(new, old)| new.name == old.name)
                && self.find_loss(other).is_none())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;
    use crate::credential::{PRIVATE_KEY_TAG, PemBlocks};
    use crate::signature::parse_private_key;

    #[test]
    fn signed_inventory_keeps_the_settings_of_a_removed_pool_while_it_is_in_use() {
        let authority = Authority::generate().unwrap();
        let credential = authority.issue_node_credential("a", i64::MAX).unwrap();
        let mut registry = Registry::default();
        for (settings, in_use, expected) in [
            (Some("first"), false, Some("first")),
            (None, false, Some("first")),
            (Some("second"), true, Some("second")),
            (None, false, Some("second")),
            (None, true, Some("second")),
            (None, false, None),
        ] {
            let pool = settings.map(|settings| crate::Pool {
                settings: settings.into(),
                ..crate::Pool::default()
            });
            let pools = BTreeMap::from_iter(pool.map(|pool| ("web".into(), pool)));
            registry.set_pools(pools, |_| in_use);
            let inventory = Inventory {
                registry: Some(Arc::new(registry.clone())),
                ..Inventory::default()
            };
            let signed = authority.sign_inventory(inventory, Revocations::new());
            let parsed = SignedInventory::parse(signed.as_bytes(), &credential).unwrap();
            let found = parsed.inventory.find_pool_settings("web");
            assert_eq!(found.map(String::as_str), expected);
            assert_eq!(
                parsed.inventory.find_pool("web").is_some(),
                settings.is_some()
            );
        }
    }

    #[test]
    fn join_time_of_release_0_2_0_is_not_taken_for_the_oldest_log() {
        let authority = Authority::generate().unwrap();
        let credential = authority.issue_node_credential("a", i64::MAX).unwrap();
        let mut blocks = PemBlocks::parse(authority.to_pem().as_bytes()).unwrap();
        let key = parse_private_key(&blocks.take_block(PRIVATE_KEY_TAG).unwrap()).unwrap();
        let node = Node {
            oldest_log: Some(7),
            ..Node::default()
        };
        let inventory = Inventory {
            nodes: vec![node],
            ..Inventory::default()
        };
        let old = sign_value(Purpose::Inventory, &(&inventory, Revocations::new()), &key);
        let new = authority.sign_inventory(inventory, Revocations::new());
        for (bytes, expected) in [(&old[..], None), (new.as_bytes(), Some(7))] {
            let parsed = SignedInventory::parse(bytes, &credential).unwrap();
            assert_eq!(parsed.inventory.nodes[0].oldest_log, expected);
        }
    }
}
