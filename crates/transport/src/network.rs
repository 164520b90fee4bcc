//! The pool of outgoing connections.

use crate::connection::{Connection, NoChannels};
use crate::lanes::{ConnectionToken, LANE_COUNT, LaneAdder, derive_token};
use crate::tls::{Endpoint, Protocol};
use crate::{Channel, Network, TrafficCounters, TransportError, inventory};
use async_trait::async_trait;
use foldhash::HashMap;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, stream};
use insitu_trust::{
    Credential, Inventory, SignedInventory, Signer, TrustStore, UserSigner, Verifier,
    get_current_time,
};
use parking_lot::Mutex;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::time::Instant;

const EVICTION_INTERVAL: Duration = Duration::from_secs(30);
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);
/// Beyond this many connections, which is more than a node has grid peers, `SURPLUS_IDLE_TIMEOUT` applies.
const MAX_IDLE_CONNECTIONS: usize = 256;
const SURPLUS_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Each takes about 1 ms of a network thread on both sides.
const MAX_CONCURRENT_LANE_HANDSHAKES: usize = 8;
/// Of the request that shows a user's credential not to be revoked, in microseconds.
const PROOF_LIFETIME: i64 = 600_000_000;
/// How often the host name of a connection that is in use is resolved again.
const RESOLUTION_PERIOD: Duration = Duration::from_secs(10);
/// How long an incoming connection waits for the resolution of its node's host name.
const RESOLUTION_TIMEOUT: Duration = Duration::from_millis(250);

pub(crate) type Pool = Mutex<HashMap<String, PoolEntry>>;

/// The [`Network`] over mutual TLS. Create and use it inside a Tokio runtime.
pub struct TlsNetwork {
    pub(crate) endpoint: Arc<Endpoint>,
    pub(crate) pool: Arc<Pool>,
}

pub(crate) struct PoolEntry {
    address: String,
    credential: Arc<Credential>,
    attempt: Shared<BoxFuture<'static, Result<Arc<Link>, TransportError>>>,
    last_use: Instant,
    last_resolution: Instant,
}

/// The pool's hold on a connection. Without it, the connection closes after its last channel.
struct Link {
    connection: Connection,
    peer_expiry: i64,
    peer_ip: Option<IpAddr>,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.connection.multiplexer.lock().drain();
    }
}

impl PoolEntry {
    fn connect(endpoint: Arc<Endpoint>, node: String, address: String) -> PoolEntry {
        let (credential, entry_address) = ((endpoint.get_credential)(), address.clone());
        let attempt = async move {
            let session = endpoint
                .connect(&node, &address, Protocol::Channels)
                .await?;
            let connection = Connection::new(session.stream.get_ref().0);
            let link = Link {
                connection: connection.clone(),
                peer_expiry: session.peer.expiry,
                peer_ip: session.stream.get_ref().0.get_peer_ip(),
            };
            let token = derive_token(&session.stream)?;
            let (adder, new_lanes) = LaneAdder::create_queue(session.stream.get_ref().0);
            tokio::spawn(async move {
                let keep_lanes = async {
                    connection.lanes_requested.notified().await;
                    let _permit = endpoint.lane_permits.acquire().await;
                    Box::pin(connect_lanes(&endpoint, (&node, &address), token, &adder)).await;
                    std::future::pending().await
                };
                let cause = tokio::select! {
                    biased;
                    cause = connection.run(session.stream, new_lanes, NoChannels) => cause,
                    cause = keep_lanes => cause,
                };
                tracing::debug!(node, %cause, "an outgoing connection ended");
            });
            Ok(Arc::new(link))
        };
        // A task drives the attempt, so that it goes on when all who wait for it are cancelled.
        let attempt = attempt.boxed().shared();
        tokio::spawn(attempt.clone());
        PoolEntry {
            address: entry_address,
            credential,
            attempt,
            last_use: Instant::now(),
            last_resolution: Instant::now(),
        }
    }

    /// Starts a task that fails the connection if its host name now leads only to other machines.
    fn spawn_resolution(&mut self) -> Option<tokio::task::JoinHandle<()>> {
        self.last_resolution = Instant::now();
        let address = Some(self.address.clone()).filter(|it| it.parse::<SocketAddr>().is_err())?;
        let link = self.attempt.peek()?.clone().ok()?;
        let peer_ip = link.peer_ip?;
        Some(tokio::spawn(async move {
            if let Ok(mut addresses) = tokio::net::lookup_host(address.clone()).await
                && addresses.all(|it| it.ip().to_canonical() != peer_ip)
            {
                let cause = format!("{address} no longer resolves to {peer_ip}");
                (link.connection.multiplexer.lock()).fail(TransportError::Unreachable(cause));
            }
        }))
    }

    /// A peer's ping channel stays open, and keeps its connection for the next query.
    fn has_channels(&self) -> bool {
        let link = self.attempt.peek().and_then(|result| result.as_ref().ok());
        link.is_some_and(|link| link.connection.multiplexer.lock().get_channel_count() > 0)
    }

    /// Whether the connection works or is still being made.
    fn is_alive(&self) -> bool {
        match self.attempt.peek() {
            None => true,
            Some(Err(_)) => false,
            Some(Ok(link)) => {
                get_current_time() <= link.peer_expiry
                    && link.connection.multiplexer.lock().check_health().is_ok()
            }
        }
    }
}

/// Call it for each connection from `node`, which may have started on another machine under the same host name.
pub(crate) async fn check_host_name(pool: &Weak<Pool>, node: &str) {
    let task = (pool.upgrade()).and_then(|pool| pool.lock().get_mut(node)?.spawn_resolution());
    if let Some(task) = task {
        let _ = tokio::time::timeout(RESOLUTION_TIMEOUT, task).await;
    }
}

/// Adds lanes to the connection with `token`. It works without those that fail.
async fn connect_lanes(
    endpoint: &Endpoint,
    (node, address): (&str, &str),
    token: ConnectionToken,
    adder: &LaneAdder,
) {
    let connect_lane = |id| async move {
        let mut stream = endpoint
            .connect(node, address, Protocol::Lane)
            .await?
            .stream;
        stream.write_all(&[&token[..], &[id]].concat()).await?;
        stream.flush().await?;
        adder.add_lane(id, stream);
        Ok::<_, TransportError>(())
    };
    let ids = stream::iter(1..LANE_COUNT);
    ids.for_each_concurrent(MAX_CONCURRENT_LANE_HANDSHAKES, |id| async move {
        if let Err(error) = connect_lane(id).await {
            tracing::debug!(node, %error, "cannot add a lane");
        }
    })
    .await;
}

impl TlsNetwork {
    pub fn for_user(credential: Credential) -> Result<TlsNetwork, TransportError> {
        let credential = Arc::new(credential);
        Ok(TlsNetwork::new(Endpoint::new(move || credential.clone())?))
    }

    /// After a renewal of the credential in `trust`, new channels use new connections.
    pub fn for_node(trust: Arc<TrustStore>) -> Result<TlsNetwork, TransportError> {
        let store = trust.clone();
        let network = TlsNetwork::new(Endpoint::new(move || store.get_credential())?);
        Ok(network.with_inventory(move || trust.get_inventory()))
    }

    /// Accepts the nodes of pools, by the inventory that `get_inventory` returns. Without it, only the authority's own
    /// certificates are accepted.
    #[must_use]
    pub fn with_inventory(
        self,
        get_inventory: impl Fn() -> Arc<Inventory> + Send + Sync + 'static,
    ) -> TlsNetwork {
        (self.endpoint.get_inventory).get_or_init(|| Box::new(get_inventory));
        self
    }

    fn new(endpoint: Endpoint) -> TlsNetwork {
        let pool = Arc::default();
        tokio::spawn(evict_idle_connections(Arc::downgrade(&pool)));
        TlsNetwork {
            endpoint: Arc::new(endpoint),
            pool,
        }
    }

    pub fn get_counters(&self) -> Arc<TrafficCounters> {
        self.endpoint.counters.clone()
    }

    /// Offers `signed` to `node` on a connection of its own, and returns the inventory that it then enforces.
    pub async fn exchange_inventory(
        &self,
        node: &str,
        address: &str,
        signed: Option<&SignedInventory>,
    ) -> Result<SignedInventory, TransportError> {
        let credential = (self.endpoint.get_credential)();
        let connect = || self.endpoint.connect(node, address, Protocol::Inventory);
        let offered = signed.map_or(&[][..], SignedInventory::as_bytes);
        let mut result = inventory::offer_inventory(connect().await?.stream, offered).await;
        if result.is_err()
            && signed.is_none()
            && let Ok(signer) = UserSigner::new(&credential)
        {
            let request = signer.sign_request(&[], get_current_time() + PROOF_LIFETIME);
            result = inventory::offer_inventory(connect().await?.stream, &request).await;
        }
        match (signed, result?) {
            (Some(signed), enforced) if enforced == offered => Ok(signed.clone()),
            (_, enforced) => Ok(SignedInventory::parse_any(&enforced, &credential)?),
        }
    }
}

#[async_trait]
impl Network for TlsNetwork {
    async fn fetch_inventory(&self, node: &str, address: &str) -> Option<Vec<u8>> {
        let signed = self.exchange_inventory(node, address, None).await.ok()?;
        Some(signed.as_bytes().to_vec())
    }

    async fn open(&self, node: &str, address: &str) -> Result<Channel, TransportError> {
        let credential = (self.endpoint.get_credential)();
        let attempt = {
            let mut pool = self.pool.lock();
            match pool.get_mut(node) {
                Some(entry)
                    if entry.address == address
                        && Arc::ptr_eq(&entry.credential, &credential)
                        && entry.is_alive() =>
                {
                    entry.last_use = Instant::now();
                    if entry.last_use - entry.last_resolution >= RESOLUTION_PERIOD {
                        entry.spawn_resolution();
                    }
                    entry.attempt.clone()
                }
                _ => {
                    let entry = PoolEntry::connect(
                        self.endpoint.clone(),
                        node.to_owned(),
                        address.to_owned(),
                    );
                    pool.entry(node.to_owned())
                        .insert_entry(entry)
                        .get()
                        .attempt
                        .clone()
                }
            }
        };
        attempt.await?.connection.open_channel()
    }
}

async fn evict_idle_connections(pool: Weak<Pool>) {
    loop {
        tokio::time::sleep(EVICTION_INTERVAL).await;
        let Some(pool) = pool.upgrade() else { return };
        let mut pool = pool.lock();
        let idle_timeout = if pool.len() > MAX_IDLE_CONNECTIONS {
            SURPLUS_IDLE_TIMEOUT
        } else {
            IDLE_TIMEOUT
        };
        pool.retain(|_, entry| {
            entry.is_alive() && (entry.has_channels() || entry.last_use.elapsed() < idle_timeout)
        });
    }
}
