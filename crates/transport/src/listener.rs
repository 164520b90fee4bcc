//! Accepts connections, and logs each refusal with the target `audit`.

use crate::connection::{ChannelAcceptor, Connection, send_refusal};
use crate::frame::ChannelId;
use crate::inventory::answer_offer;
use crate::lanes::{ConnectionToken, LANE_COUNT, LaneAdder, derive_token};
use crate::network::{Pool, check_host_name};
use crate::socket::Socket;
use crate::tls::{Endpoint, HANDSHAKE_TIMEOUT, Protocol, Session, run_with_timeout};
use crate::{
    Incoming, MAX_MESSAGE_BYTES, MAX_USER_MESSAGE_BYTES, Peer, TlsNetwork, TransportError,
};
use foldhash::HashMap;
use insitu_trust::{Identity, Role, TrustStore, get_current_time};
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsStream;

/// Further connections wait in the kernel's backlog. A registrar can have one from every node.
const MAX_CONNECTIONS: usize = 32_768;
const BACKLOG: i32 = 4096;
const INCOMING_QUEUE_LENGTH: usize = 256;
/// The pause after a failed `accept`, which usually means that the process is out of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a peer that the roster refuses waits for the registrars. It is below the timeout of a request to one.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(8);
const CONFIRMATION_PERIOD: Duration = Duration::from_secs(1);
const CONFIRMATION_POLL_PERIOD: Duration = Duration::from_millis(10);

/// An agent's side of the connections that nodes and users make to it.
pub struct Listener {
    endpoint: Arc<Endpoint>,
    outgoing_pool: Weak<Pool>,
    trust: Arc<TrustStore>,
    incoming: mpsc::Sender<Incoming>,
    /// Of the connections of nodes, each with its peer's name.
    lane_adders: Mutex<HashMap<ConnectionToken, (String, LaneAdder)>>,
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
            outgoing_pool: Arc::downgrade(&network.pool),
            trust,
            incoming,
            lane_adders: Mutex::default(),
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
        let result = match protocol {
            Protocol::Inventory => answer_offer(&mut stream, &peer, self.trust.clone()).await,
            Protocol::Lane => self.accept_lane(stream, &peer).await,
            Protocol::Channels => {
                let error = self.serve_channels(&mut stream, &peer).await;
                self.log_end(address, Some(&peer), &error);
                if let TransportError::Unauthorized(reason) = error {
                    send_refusal(&mut stream, &reason).await;
                }
                return;
            }
        };
        if let Err(error) = result {
            self.log_end(address, Some(&peer), &error);
        }
    }

    /// A roster that refuses a pool's node may have missed its join, or its issuer's new role. Returns once the roster
    /// accepts `peer`, or is known to be current.
    async fn wait_for_roster(&self, peer: &Identity) {
        let trust = &self.trust;
        let is_refused = || {
            peer.issuer.is_some()
                && peer.role == Role::Node
                && (trust.get_roster())
                    .is_some_and(|it| it.inventory.check_issued_identity(peer).is_err())
        };
        let mut first_number = None;
        while is_refused() {
            let number = *first_number.get_or_insert(trust.request_confirmation());
            let poll = async {
                while is_refused() && !trust.has_confirmation(number) {
                    sleep(CONFIRMATION_POLL_PERIOD).await;
                }
            };
            if timeout(CONFIRMATION_PERIOD, poll).await.is_ok() {
                return;
            }
        }
    }

    /// Returns why the connection has ended.
    async fn serve_channels(
        &self,
        stream: &mut TlsStream<Socket>,
        peer: &Identity,
    ) -> TransportError {
        if timeout(CONFIRMATION_TIMEOUT, self.wait_for_roster(peer))
            .await
            .is_err()
        {
            return TransportError::Unreachable(
                "no registrar shows whether the roster is current".into(),
            );
        }
        let token = match derive_token(stream) {
            Ok(token) => token,
            Err(error) => return error,
        };
        let socket = stream.get_ref().0;
        let (adder, new_lanes) = LaneAdder::create_queue(socket);
        if peer.role == Role::Node {
            check_host_name(&self.outgoing_pool, &peer.name).await;
            self.lane_adders
                .lock()
                .insert(token, (peer.name.clone(), adder));
        }
        let acceptor = PeerAcceptor {
            listener: self,
            peer,
        };
        let error = Connection::new(socket)
            .run(stream, new_lanes, acceptor)
            .await;
        self.lane_adders.lock().remove(&token);
        error
    }

    /// Adds `stream` to the connection that its first bytes name, which must be of the same node.
    async fn accept_lane(
        &self,
        mut stream: TlsStream<Socket>,
        peer: &Identity,
    ) -> Result<(), TransportError> {
        self.trust.authorize_peer(peer, get_current_time())?;
        let mut token = ConnectionToken::default();
        let read_id = async {
            stream.read_exact(&mut token).await?;
            stream.read_u8().await
        };
        let id = run_with_timeout("a lane's first bytes", HANDSHAKE_TIMEOUT, read_id).await?;
        match self.lane_adders.lock().get(&token) {
            Some((name, adder))
                if peer.role == Role::Node && *name == peer.name && id < LANE_COUNT =>
            {
                adder.add_lane(id, stream);
                Ok(())
            }
            _ => Err(TransportError::Unreachable(format!(
                "lane {id} is of no open connection"
            ))),
        }
    }

    fn log_end(&self, address: SocketAddr, peer: Option<&Identity>, cause: &TransportError) {
        let peer = peer.map(Identity::to_string);
        if matches!(
            cause,
            TransportError::Unreachable(_) | TransportError::TimedOut(_)
        ) {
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
            Role::User | Role::Token => MAX_USER_MESSAGE_BYTES,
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
            Role::Token => Peer::Token(self.peer.name.clone()),
        };
        let result = self
            .listener
            .incoming
            .send(Incoming { peer, channel })
            .await;
        result.map_err(|_| TransportError::Unreachable("the agent is stopping".into()))
    }
}
