//! Channels between the agents and the client of one process.

use async_trait::async_trait;
use bytes::Bytes;
use insitu_transport::{Channel, Incoming, Network, Peer, Receiver, Sender, TransportError};
use std::collections::HashMap;
use std::sync::Arc;
use tokio::sync::mpsc;

const QUEUED_MESSAGE_COUNT: usize = 8;

pub struct MemoryNetwork {
    /// Who opens the channels.
    pub peer: Peer,
    /// By node.
    pub listeners: Arc<HashMap<String, mpsc::Sender<Incoming>>>,
}

struct MemorySender(mpsc::Sender<Bytes>);

struct MemoryReceiver {
    messages: mpsc::Receiver<Bytes>,
    byte_count: u64,
}

fn create_pipe() -> (Box<dyn Sender>, Box<dyn Receiver>) {
    let (sender, messages) = mpsc::channel(QUEUED_MESSAGE_COUNT);
    let receiver = MemoryReceiver {
        messages,
        byte_count: 0,
    };
    (Box::new(MemorySender(sender)), Box::new(receiver))
}

fn describe_closure<T>(_: mpsc::error::SendError<T>) -> TransportError {
    TransportError::Unreachable("the channel is closed".into())
}

#[async_trait]
impl Network for MemoryNetwork {
    async fn open(&self, node: &str, _address: &str) -> Result<Channel, TransportError> {
        let listener = (self.listeners.get(node))
            .ok_or_else(|| TransportError::Unreachable(format!("the file has no node {node}")))?;
        let ((own_sender, receiver), (sender, own_receiver)) = (create_pipe(), create_pipe());
        let incoming = Incoming {
            peer: self.peer.clone(),
            channel: Channel { sender, receiver },
        };
        listener.send(incoming).await.map_err(describe_closure)?;
        Ok(Channel {
            sender: own_sender,
            receiver: own_receiver,
        })
    }
}

#[async_trait]
impl Sender for MemorySender {
    fn is_loopback(&self) -> bool {
        true
    }

    async fn send(&mut self, message: Bytes) -> Result<(), TransportError> {
        self.0.send(message).await.map_err(describe_closure)
    }
}

#[async_trait]
impl Receiver for MemoryReceiver {
    fn count_connection_bytes(&self) -> u64 {
        self.byte_count
    }

    async fn receive(&mut self) -> Result<Option<Bytes>, TransportError> {
        let message = self.messages.recv().await;
        self.byte_count += message.as_ref().map_or(0, |message| message.len() as u64);
        Ok(message)
    }
}
