//! The membership of a fleet with registrars.
//!
//! The inventory that the authority signs is then a *charter*: it lists the fixed nodes, the registrars and the pools.
//! A [`Roster`] is a charter with the pools' nodes. Each change of it gets the next serial number, and is valid with
//! the signatures of a majority of the registrars. Each of those checks the change's [`Proposal`]s itself, so no single
//! machine can add or remove a node.

mod attestation;
mod commit;
mod operation;
mod proposal;
mod review;

pub use attestation::{Application, Attestation, NodeClaim, NodeFact};
pub use commit::{Ballot, Commit, Update, Vote};
pub use proposal::{Applicant, Batch, Decision, LogRange, OperatorAction, Proposal};

use crate::{Inventory, SignedInventory};
use commit::{Endorsement, KnownVoters};
use std::sync::Arc;

/// The serial number of the first roster. It is above that of any charter, so the newest of both kinds has the highest.
pub const FIRST_ROSTER_SERIAL: u64 = 1_000_000_001;

#[derive(Clone)]
pub struct Roster {
    pub inventory: Arc<Inventory>,
    pub charter: Arc<SignedInventory>,
    endorsement: Endorsement,
    voters: KnownVoters,
}

/// Whether `serial` is that of a roster.
pub fn is_roster_serial(serial: u64) -> bool {
    serial >= FIRST_ROSTER_SERIAL
}
