//! Accepts connections, and logs each refusal with the target `audit`.

use crate::connection::{ChannelAcceptor, Connection, send_refusal};
use crate::frame::ChannelId;
use crate::inventory::answer_offer;
use crate::tls::{Endpoint, Protocol, Session};
use crate::{
    Incoming, MAX_MESSAGE_BYTES, MAX_USER_MESSAGE_BYTES, Peer, TlsNetwork, TransportError,
};
use insitu_trust::{Identity, Role, TrustStore, get_current_time};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};

/// Further connections wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 8192;
const BACKLOG: i32 = 4096;
const INCOMING_QUEUE_LENGTH: usize = 256;
/// The pause after a failed `accept`, which usually means that the process is out of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// An agent's side of the connections that nodes and users make to it.
pub struct Listener {
    endpoint: Arc<Endpoint>,
    trust: Arc<TrustStore>,
    incoming: mpsc::Sender<Incoming>,
}

impl Listener {
    /// Serves `socket` with the credential and counters of `network` until the returned receiver is dropped.
    pub fn start(
        socket: std::net::TcpListener,
        network: &TlsNetwork,
        trust: Arc<TrustStore>,
    ) -> std::io::Result<mpsc::Receiver<Incoming>> {
        socket.set_nonblocking(true)?;
        socket2::SockRef::from(&socket).listen(BACKLOG)?;
        let socket = TcpListener::from_std(socket)?;
        let (incoming, receiver) = mpsc::channel(INCOMING_QUEUE_LENGTH);
        let listener = Arc::new(Listener {
            endpoint: network.endpoint.clone(),
            trust,
            incoming,
        });
        tokio::spawn(async move {
            tokio::select! {
                () = listener.accept_connections(socket) => {}
                () = listener.incoming.closed() => {}
            }
        });
        Ok(receiver)
    }

    /// Dropping this future closes all the connections.
    async fn accept_connections(self: &Arc<Self>, socket: TcpListener) {
        let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        let mut tasks = tokio::task::JoinSet::new();
        while let Ok(permit) = permits.clone().acquire_owned().await {
            match socket.accept().await {
                Ok((stream, address)) => {
                    let listener = self.clone();
                    tasks.spawn(async move {
                        listener.serve_connection(stream, address).await;
                        drop(permit);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
            while tasks.try_join_next().is_some() {}
        }
    }

    async fn serve_connection(&self, stream: TcpStream, address: SocketAddr) {
        // Boxed, so that the task does not keep the handshake's memory for the connection's life.
        let Session {
            mut stream,
            peer,
            protocol,
        } = match Box::pin(self.endpoint.accept(stream)).await {
            Ok(session) => session,
            Err(error) => return self.log_end(address, None, &error),
        };
        if protocol == Protocol::Inventory {
            if let Err(error) = answer_offer(&mut stream, &peer, self.trust.clone()).await {
                self.log_end(address, Some(&peer), &error);
            }
            return;
        }
        let error = Connection::new(stream.get_ref().0)
            .run(
                &mut stream,
                PeerAcceptor {
                    listener: self,
                    peer: &peer,
                },
            )
            .await;
        self.log_end(address, Some(&peer), &error);
        if let TransportError::Unauthorized(reason) = error {
            send_refusal(&mut stream, &reason).await;
        }
    }

    fn log_end(&self, address: SocketAddr, peer: Option<&Identity>, cause: &TransportError) {
        let peer = peer.map(Identity::to_string);
        if matches!(cause, TransportError::Unreachable(_)) {
            tracing::debug!(%address, peer, %cause, "an incoming connection ended");
        } else {
            tracing::warn!(target: "audit", %address, peer, %cause, "refused a connection");
        }
    }
}

struct PeerAcceptor<'a> {
    listener: &'a Listener,
    peer: &'a Identity,
}

impl ChannelAcceptor for PeerAcceptor<'_> {
    fn get_max_message_bytes(&self) -> usize {
        match self.peer.role {
            Role::Node => MAX_MESSAGE_BYTES,
            Role::User => MAX_USER_MESSAGE_BYTES,
        }
    }

    async fn accept_channel(
        &self,
        connection: &Connection,
        id: ChannelId,
    ) -> Result<(), TransportError> {
        self.listener
            .trust
            .authorize_peer(self.peer, get_current_time())?;
        let Some(channel) = connection.accept_channel(id)? else {
            return Ok(());
        };
        let peer = match self.peer.role {
            Role::Node => Peer::Node(self.peer.name.clone()),
            Role::User => Peer::User(self.peer.name.clone()),
        };
        let result = self
            .listener
            .incoming
            .send(Incoming { peer, channel })
            .await;
        result.map_err(|_| TransportError::Unreachable("the agent is stopping".into()))
    }
}
