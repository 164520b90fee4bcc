//! Tells a silent node from a busy one. No verdict is permanent, so a wrong one costs only time.
//!
//! `insitu_protocol`'s `watch` polls a peer and measures its silence. A [`Detector`] turns silence into a liveness, for a node that no
//! other can replace. A `insitu_protocol`'s `Race` gives a role to further nodes while all that have it are silent. [`Peers`] remembers
//! the outcome for later queries, [`Leases`] share the polls of long calls, and `insitu_protocol`'s `timeouts` has every duration.

mod detector;
mod leases;
mod peers;

pub(crate) use detector::{Contact, Detector, Observation};
pub(crate) use leases::Leases;
pub(crate) use peers::Peers;
