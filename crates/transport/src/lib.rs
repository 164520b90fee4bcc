//! Message channels between processes, multiplexed over persistent mutual TLS connections.

use async_trait::async_trait;
use bytes::Bytes;

pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// The cluster protocol's only way to other processes. The simulation has its own implementation.
#[async_trait]
pub trait Network: Send + Sync {
    /// Opens a channel on the connection to `node`, which is made if there is none. On an existing connection
    /// this waits for nothing, so a stalled peer shows only as silence.
    async fn open(&self, node: &str, address: &str) -> Result<Channel, TransportError>;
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
}

/// Ordered messages in both directions. Dropping both halves cancels the channel: what was sent still
/// arrives, then the peer's `receive` ends and its `send` fails.
pub struct Channel {
    pub sender: Box<dyn Sender>,
    pub receiver: Box<dyn Receiver>,
}

#[async_trait]
pub trait Sender: Send {
    /// Waits while the peer has not read this channel's earlier messages. Other channels are unaffected.
    async fn send(&mut self, message: Bytes) -> Result<(), TransportError>;
}

#[async_trait]
pub trait Receiver: Send {
    /// `None` once the peer has dropped its sender. Safe to cancel.
    async fn receive(&mut self) -> Result<Option<Bytes>, TransportError>;
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum TransportError {
    #[error("unreachable: {0}")]
    Unreachable(String),
    #[error("the peer speaks another protocol version")]
    Version,
    #[error("unauthorized: {0}")]
    Unauthorized(String),
    #[error("protocol violation: {0}")]
    Protocol(String),
}
