//! Who belongs to the cluster and who may query it: the signed inventory, credentials and signed requests.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The nodes that should exist. Times are microseconds since the Unix epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// The highest serial number wins.
    pub serial: u64,
    pub fingerprint_seed: u64,
    /// Nodes are only appended, so an index names the same node under every serial number.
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

/// An agent's view of the cluster's trust. The simulation has its own implementation.
pub trait Verifier: Send + Sync {
    fn get_inventory(&self) -> Arc<Inventory>;

    /// The current inventory with its signature, to send to a peer that has an older one.
    fn export_inventory(&self) -> Vec<u8>;

    /// Adopts and stores a peer's inventory if its signature is valid and its serial number is higher.
    fn import_inventory(&self, signed_inventory: &[u8]) -> Result<(), TrustError>;

    /// Checks the user's credential, its revocation, the signature and the expiry.
    fn verify_request(&self, signed_request: &[u8], now: i64) -> Result<VerifiedRequest, TrustError>;

    fn get_certificate_expiry(&self) -> i64;
}

pub struct VerifiedRequest {
    pub user: String,
    pub payload: Vec<u8>,
}

/// A user's key.
pub trait Signer: Send + Sync {
    /// Adds under 200 bytes to `payload`, since every node receives the result.
    fn sign_request(&self, payload: &[u8], expiry: i64) -> Vec<u8>;
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct TrustError(pub String);
