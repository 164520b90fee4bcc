//! Who belongs to the cluster and who may query it.
//!
//! One Ed25519 key, the [`Authority`], signs three things: the certificate in each [`Credential`], which TLS
//! checks; the [`SignedInventory`], which lists the nodes and the revoked users; and each user's *grant*, a
//! compact form of the certificate that travels with every request that a [`UserSigner`] signs. An agent keeps
//! its credential and the newest inventory in a [`TrustStore`], which is the cluster protocol's [`Verifier`].
//!
//! A server whose credential has a delegation signs for each [`Person`] through its [`Delegate`].
//!
//! In a fleet with registrars, nodes join pools with a [`JoinToken`], and the list of nodes is a [`Roster`].
//!
//! Times are microseconds since the Unix epoch.

mod authority;
pub mod copy_marker;
mod credential;
mod delegation;
mod enrolled;
mod files;
mod inventory;
mod member_state;
mod name_index;
mod query_secret;
mod registry;
mod request;
mod roster;
mod signature;
mod store;
mod token;

use std::sync::Arc;

pub use authority::Authority;
pub use credential::{Credential, Identity, NODE_DNS_NAME, Role};
pub use delegation::{Delegate, Delegated, MAX_SUBJECT_BYTES, Person, includes_groups};
pub use enrolled::{CertificateChain, NodeKey};
pub use files::{Visibility, write_atomically};
pub use inventory::{Inventory, Node, Revocations, SignedInventory};
pub use member_state::{MemberState, SHUTDOWN_DURATION, format_reused_name, strip_reused_name};
pub use name_index::NameIndex;
pub use query_secret::{
    PermitKey, QuerySecret, Token, derive_pull_token, verify_gateway_certificate, verify_permit,
};
pub use registry::{
    Enrolment, FORMER_ISSUER_CAUSE, KubernetesPool, Pool, Registry, Termination, Terminations,
    count_majority,
};
pub use request::UserSigner;
pub use roster::{
    Applicant, Application, Attestation, Ballot, Batch, Commit, Decision, FIRST_ROSTER_SERIAL,
    LogRange, NodeClaim, NodeFact, OperatorAction, Proposal, Roster, Update, Vote,
    is_roster_serial,
};
pub use signature::PublicKey;
pub use store::{PoolSetup, ROSTER_FILE_NAME, TrustPaths, TrustStore};
pub use token::{JoinToken, TokenGrant};

/// How long before a credential expires each result gets a notice: 14 days.
pub const EXPIRY_NOTICE_PERIOD: i64 = 14 * 86_400 * 1_000_000;

/// How long a signed request may start sessions, which allows for wrong clocks: 10 minutes.
pub const REQUEST_LIFETIME: i64 = 600 * 1_000_000;

/// The user in whose name the operator's commands reach agents, with a credential that is never stored.
pub const OPERATOR_USER: &str = "(authority)";

/// An agent's view of the cluster's trust. The simulation has its own implementation.
pub trait Verifier: Send + Sync {
    fn get_inventory(&self) -> Arc<Inventory>;

    /// The inventory that the operator had installed on this machine when the agent started.
    fn get_installed_inventory(&self) -> Arc<Inventory> {
        self.get_inventory()
    }

    /// False while the node has no stored state or only a copy of it, and no other node or operator has shown that its inventory is current.
    fn is_inventory_confirmed(&self) -> bool {
        true
    }

    /// Whether the node has started without stored state, and as the only active node of its installed inventory.
    /// It knows no node to ask, but later ones may know it.
    fn is_alone_without_state(&self) -> bool {
        false
    }

    /// Records that another node has no newer inventory.
    fn confirm_inventory(&self) {}

    /// The same for a node whose own inventory is unconfirmed, and which may thus be cut off from the fleet too.
    fn add_unconfirmed_peer(&self) {}

    /// The current inventory with its signature, to send to a peer that has an older one.
    fn export_inventory(&self) -> Vec<u8>;

    /// Like [`Verifier::export_inventory`], but only the changes since inventory `serial` if this node has them.
    fn export_update(&self, _serial: u64) -> Vec<u8> {
        self.export_inventory()
    }

    /// What a fleet with registrars needs beyond this trait.
    fn get_store(&self) -> Option<&TrustStore> {
        None
    }

    /// Adopts and stores a peer's inventory if its signature is valid and it supersedes the current one. One with
    /// a higher serial number that does not is an error.
    fn import_inventory(&self, signed_inventory: &[u8]) -> Result<(), TrustError>;

    /// Checks the user's credential, its revocation, the signature and the expiry.
    fn verify_request(
        &self,
        signed_request: &[u8],
        now: i64,
    ) -> Result<VerifiedRequest, TrustError>;

    fn get_certificate_expiry(&self) -> i64;
}

#[derive(Debug)]
pub struct VerifiedRequest {
    pub user: String,
    /// The access groups whose logs the user may read. `None` is all.
    pub groups: Option<Vec<String>>,
    /// Present if a server has signed for a person, whose `user` and `groups` these are.
    pub delegated: Option<Delegated>,
    pub expiry: i64,
    pub payload: Vec<u8>,
}

/// A user's key.
pub trait Signer: Send + Sync {
    /// Adds under 200 bytes to `payload`, or about 400 for a person, since every node receives the result.
    fn sign_request(&self, payload: &[u8], expiry: i64) -> Vec<u8>;

    /// Present if the key may also sign for people who have signed in.
    fn get_delegate(&self) -> Option<Arc<Delegate>> {
        None
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct TrustError(pub String);

impl TrustError {
    fn with_cause(context: impl std::fmt::Display, cause: impl std::fmt::Display) -> TrustError {
        TrustError(format!("{context}: {cause}"))
    }
}

/// The system clock.
pub fn get_current_time() -> i64 {
    jiff::Timestamp::now().as_microsecond()
}

/// Formats `time` as RFC 3339 in whole seconds, for messages.
pub fn format_time(time: i64) -> String {
    jiff::Timestamp::from_microsecond(time)
        .map_or_else(|_| time.to_string(), |time| format!("{time:.0}"))
}
