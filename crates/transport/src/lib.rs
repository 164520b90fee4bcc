//! Message channels between processes, multiplexed over persistent mutual TLS connections.
//!
//! A [`TlsNetwork`] keeps one connection to each peer that it has opened a [`Channel`] to, and a [`Listener`]
//! accepts connections and hands their channels over as [`Incoming`]. Only the side that connected opens
//! channels, so it can close an idle connection without a race.
//!
//! From the bottom up: `socket` buffers and counts bytes, `tls` and `certificates` authenticate both ends and agree on the
//! protocol version, `frame` is the wire format, `multiplexer` holds the channels' queues and flow control
//! without doing I/O, and `connection` moves frames between the two, on the TCP connections of `lanes`.
//! `inventory` is a separate protocol of one
//! exchange, with which an operator delivers or fetches an inventory.

mod certificates;
mod connection;
mod frame;
mod inventory;
mod lanes;
mod listener;
mod multiplexer;
mod network;
mod socket;
mod tls;

use async_trait::async_trait;
use bytes::Bytes;

pub use frame::MAX_PAYLOAD_BYTES;
pub use listener::Listener;
pub use network::TlsNetwork;
pub use socket::TrafficCounters;

/// Peers with different versions do not connect. It covers the frames of this crate. The messages in them have tags and
/// feature levels, so a change to those leaves it as it is.
pub const PROTOCOL_VERSION: u32 = 5;

/// The limit on a message from a node.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// The limit on a message from a user, who only sends requests.
pub const MAX_USER_MESSAGE_BYTES: usize = 1 << 20;

/// The limit on a signed inventory.
pub const MAX_INVENTORY_BYTES: usize = 16 << 20;

/// The cluster protocol's only way to other processes. The simulation has its own implementation.
#[async_trait]
pub trait Network: Send + Sync {
    /// Opens a channel on the connection to `node`, which is made if there is none. On an existing connection
    /// this waits for nothing, so a stalled peer shows only as silence.
    async fn open(&self, node: &str, address: &str) -> Result<Channel, TransportError>;

    /// The signed inventory of `node`, which also a retired node gets.
    async fn fetch_inventory(&self, _node: &str, _address: &str) -> Option<Vec<u8>> {
        None
    }
}

/// A channel that a peer opened.
pub struct Incoming {
    pub peer: Peer,
    pub channel: Channel,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peer {
    Node(String),
    User(String),
    /// The holder of this pool's join token.
    Token(String),
}

/// Ordered messages in both directions. Dropping both halves cancels the channel: what was sent still
/// arrives, then the peer's `receive` ends and its `send` fails.
pub struct Channel {
    pub sender: Box<dyn Sender>,
    pub receiver: Box<dyn Receiver>,
}

#[async_trait]
pub trait Sender: Send {
    /// Whether the peer is on this machine, where bytes cost less than compressing them.
    fn is_loopback(&self) -> bool;

    /// Tells the connection, if this side made it, that large messages will cross a long distance on it. It then adds
    /// TCP connections, whose initial windows together hold 640 kB in each direction.
    fn request_lanes(&self) {}

    /// Waits while the peer has not read this channel's earlier messages. Other channels are unaffected.
    /// Safe to cancel: the message is then not sent.
    async fn send(&mut self, message: Bytes) -> Result<(), TransportError>;
}

#[async_trait]
pub trait Receiver: Send {
    /// The bytes that have arrived on the channel's connection, for any channel and in whole messages or not. While
    /// this grows the peer is alive, even if its answer waits behind other data.
    fn count_connection_bytes(&self) -> u64;

    /// `None` once the peer has dropped its sender. Safe to cancel.
    async fn receive(&mut self) -> Result<Option<Bytes>, TransportError>;
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum TransportError {
    #[error("unreachable: {0}")]
    Unreachable(String),
    /// Nothing has come from the peer's host, not even a refusal. A new connection may still reach it.
    #[error("unreachable: {0}")]
    TimedOut(String),
    #[error("the peer speaks another protocol version")]
    Version,
    #[error("unauthorized: {0}")]
    Unauthorized(String),
    #[error("protocol violation: {0}")]
    Protocol(String),
    /// The peer reports an error of its own.
    #[error("{0}")]
    Failed(String),
}
