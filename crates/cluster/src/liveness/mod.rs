//! Tells a silent node from a busy one. No verdict is permanent, so a wrong one costs only time.
//!
//! [`watch`] polls a peer and measures its silence. A [`Detector`] turns silence into a liveness, for a node that no
//! other can replace. A [`Race`] gives a role to further nodes while all that have it are silent. [`Peers`] remembers
//! the outcome for later queries, and [`timeouts`] has every duration.

mod detector;
mod peers;
mod race;
pub(crate) mod timeouts;
mod watch;

pub(crate) use detector::{Contact, Detector, Observation};
pub(crate) use peers::Peers;
pub(crate) use race::Race;
pub(crate) use watch::{Signal, Ticker, watch};
