//! What two peers tell each other with each ping and pong.

use crate::{InventoryVersion, tag_struct};
use bytes::Bytes;
use insitu_query::Micros;

#[derive(Default)]
pub struct Gossip {
    pub instance_id: u64,
    pub inventory: InventoryVersion,
    /// Present once, if the receiver has an older inventory.
    pub signed_inventory: Option<Bytes>,
    /// In a ping: another process pings in the receiver's name. In a pong: the receiver is that other process.
    pub is_cloned: bool,
    /// In a ping, if they have changed: the identities of the sender's streams.
    pub streams: Option<Vec<u64>>,
    /// In a pong: some of the receiver's streams, each with another node that reads it.
    pub shared_streams: Vec<(u64, String)>,
    /// In a pong: the sender's silent peers, each with the time since its last pong.
    pub silent_nodes: Vec<(String, Micros)>,
    /// In a pong: the sender's peers have its inventory.
    pub is_spread: bool,
    /// See [`insitu_trust::Verifier::is_inventory_confirmed`].
    pub is_unconfirmed: bool,
    /// In a ping: the inventory has given the sender's name to another address, so its logs are left out on purpose.
    pub has_moved: bool,
    /// In a pong: the sender has neither found the receiver's process at its address, nor told the process there of this second one.
    pub is_unverified: bool,
    /// In place of `signed_inventory` at first, if the receiver `accepts_patches`: see [`insitu_trust::TrustStore::export_patch`].
    pub inventory_patch: Option<Bytes>,
    pub accepts_patches: bool,
    /// The fleet has registrars, and the sender lacks [`insitu_trust::TrustStore::has_caught_up`].
    pub is_catching_up: bool,
    /// In a ping of a node with a state directory.
    pub log_record_update: Option<crate::LogRecordUpdate>,
    /// In the pong to such a ping.
    pub log_record_reply: Option<crate::LogRecordReply>,
    /// That of [`insitu_trust::TrustStore::get_charter`]. 0.4.0 sends none.
    pub charter_serial: Option<u64>,
    /// Present once, if the receiver has an older one: the charter that the registrars have yet to adopt.
    pub pending_charter: Option<Bytes>,
}
tag_struct!(Gossip {
    1: instance_id,
    2: inventory,
    3: signed_inventory,
    4: is_cloned,
    5: streams,
    6: shared_streams,
    7: silent_nodes,
    8: is_spread,
    9: is_unconfirmed,
    10: has_moved,
    11: is_unverified,
    20: inventory_patch,
    21: accepts_patches,
    22: is_catching_up,
    23: charter_serial,
    24: pending_charter,
    30: log_record_update,
    31: log_record_reply,
});
