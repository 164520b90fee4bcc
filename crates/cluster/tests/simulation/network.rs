//! An in-memory network with latency, flow control, regions, one-way partitions, broken links and byte counts.

use async_trait::async_trait;
use bytes::Bytes;
use insitu_transport::{Channel, Incoming, Network, Peer, Receiver, Sender, TransportError};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep_until};

/// The address of all clients.
pub const CLIENT: usize = usize::MAX;
const WINDOW_BYTES: usize = 128 << 10;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const FRAME_OVERHEAD_BYTES: u64 = 32;

pub struct Switch {
    pub state: Mutex<SwitchState>,
    healed: Notify,
}

pub struct SwitchState {
    pub listeners: BTreeMap<usize, mpsc::Sender<Incoming>>,
    pub latency_ms: Range<u64>,
    /// The addresses whose messages take this much longer, and of which one in ten is sent again.
    pub lossy_links: BTreeMap<usize, Duration>,
    /// By address.
    pub slow_hosts: BTreeMap<usize, SlowHost>,
    /// The one-way time from one address to another, beyond `latency_ms`. If it is not zero, they are *far* apart.
    pub get_extra_latency: fn(usize, usize) -> Duration,
    /// The channels that were opened between far addresses.
    pub far_channel_count: u64,
    /// By source and destination.
    link_faults: BTreeMap<(usize, usize), LinkFault>,
    /// While it is present, each message to a client is added.
    pub client_messages: Option<Vec<Bytes>>,
    /// The same for each message from a client.
    pub client_requests: Option<Vec<Bytes>>,
    /// The rate of each channel between agents, if it is limited.
    pub bytes_per_ms: Option<u64>,
    /// If present, an agent's channel to a node that is cut off fails after this long, as a TCP connection does.
    pub connection_timeout: Option<Duration>,
    /// Of agents: each channel that fails, and the first one to each destination, as with a pool of connections.
    pub connection_attempt_count: u64,
    /// By source and destination.
    pooled_connections: BTreeSet<(usize, usize)>,
    /// Of the messages between agents.
    pub message_count: u64,
    pub received_bytes: BTreeMap<usize, u64>,
    /// Messages are held back while their sender's or their receiver's side is cut.
    cuts: BTreeSet<(usize, Direction)>,
    rng: StdRng,
}

/// A host that takes `message_duration` for each message that it sends or receives, one after another.
pub struct SlowHost {
    pub message_duration: Duration,
    pub message_count: u64,
    busy_until: Instant,
}

impl SlowHost {
    pub fn new(message_duration: Duration) -> SlowHost {
        SlowHost {
            message_duration,
            message_count: 0,
            busy_until: Instant::now(),
        }
    }

    pub fn pause(&mut self, duration: Duration) {
        self.busy_until = self.busy_until.max(Instant::now()) + duration;
    }

    /// Returns the message's time in the host.
    fn enqueue_message(&mut self) -> Duration {
        self.message_count += 1;
        self.busy_until = self.busy_until.max(Instant::now()) + self.message_duration;
        self.busy_until - Instant::now()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    Inbound,
    Outbound,
}

/// A fault of one direction between two addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkFault {
    DropMessages,
    /// A firewall drops the source's attempts to open a channel. The destination can still open one.
    DropConnections,
    RejectConnections,
}

pub struct Endpoint {
    pub switch: Arc<Switch>,
    pub address: usize,
    pub identity: Peer,
    /// When the connection to each far address is ready.
    pub connections: Mutex<BTreeMap<usize, Instant>>,
}

/// One direction of a channel.
struct Pipe {
    switch: Arc<Switch>,
    route: (usize, usize),
    state: Mutex<PipeState>,
    changed: Notify,
}

#[derive(Default)]
struct PipeState {
    /// `None` is the end.
    queue: VecDeque<(Instant, Option<Bytes>)>,
    queued_bytes: usize,
    is_receiver_dropped: bool,
}

struct PipeSender(Arc<Pipe>);
struct PipeReceiver(Arc<Pipe>);

impl Switch {
    pub fn new(seed: u64) -> Arc<Switch> {
        let state = SwitchState {
            listeners: BTreeMap::new(),
            latency_ms: 1..3,
            lossy_links: BTreeMap::new(),
            slow_hosts: BTreeMap::new(),
            get_extra_latency: |_, _| Duration::ZERO,
            far_channel_count: 0,
            link_faults: BTreeMap::new(),
            client_messages: None,
            client_requests: None,
            bytes_per_ms: None,
            connection_timeout: None,
            connection_attempt_count: 0,
            pooled_connections: BTreeSet::new(),
            message_count: 0,
            received_bytes: BTreeMap::new(),
            cuts: BTreeSet::new(),
            rng: StdRng::seed_from_u64(seed),
        };
        Arc::new(Switch {
            state: Mutex::new(state),
            healed: Notify::new(),
        })
    }

    pub fn set_cut(&self, address: usize, direction: Direction, is_cut: bool) {
        let cuts = &mut self.state.lock().cuts;
        if is_cut {
            cuts.insert((address, direction));
        } else if cuts.remove(&(address, direction)) {
            self.healed.notify_waiters();
        }
    }

    pub fn set_link_fault(&self, from: usize, to: usize, fault: Option<LinkFault>) {
        let faults = &mut self.state.lock().link_faults;
        let previous = match fault {
            Some(fault) => faults.insert((from, to), fault),
            None => faults.remove(&(from, to)),
        };
        if previous.is_some() {
            self.healed.notify_waiters();
        }
    }

    fn get_link_fault(&self, link: (usize, usize)) -> Option<LinkFault> {
        self.state.lock().link_faults.get(&link).copied()
    }

    fn create_pipe(
        self: &Arc<Self>,
        route: (usize, usize),
    ) -> (Box<PipeSender>, Box<PipeReceiver>) {
        let pipe = Arc::new(Pipe {
            switch: self.clone(),
            route,
            state: Mutex::default(),
            changed: Notify::new(),
        });
        (
            Box::new(PipeSender(pipe.clone())),
            Box::new(PipeReceiver(pipe)),
        )
    }
}

impl Endpoint {
    /// Waits for the link's firewall, and for the TCP and TLS handshakes with a far `destination`.
    async fn connect(&self, destination: usize) -> Result<(), TransportError> {
        loop {
            match self.switch.get_link_fault((self.address, destination)) {
                Some(LinkFault::DropConnections) => self.switch.healed.notified().await,
                Some(LinkFault::RejectConnections) => {
                    return Err(TransportError::Unreachable("rejected".into()));
                }
                Some(LinkFault::DropMessages) | None => break,
            }
        }
        let latency = (self.switch.state.lock().get_extra_latency)(self.address, destination);
        if !latency.is_zero() {
            let ready = Instant::now() + 4 * latency;
            let ready = *self.connections.lock().entry(destination).or_insert(ready);
            sleep_until(ready).await;
            self.switch.state.lock().far_channel_count += 1;
        }
        Ok(())
    }
}

#[async_trait]
impl Network for Endpoint {
    async fn open(&self, _node: &str, address: &str) -> Result<Channel, TransportError> {
        // A machine that has yet to join its pool has no address.
        let destination: usize =
            (address.parse()).map_err(|_| TransportError::Unreachable("no address".into()))?;
        let result = self.open_channel(destination).await;
        let mut switch = self.switch.state.lock();
        let link = (self.address, destination);
        if self.address != CLIENT && (result.is_err() || switch.pooled_connections.insert(link)) {
            switch.connection_attempt_count += 1;
        }
        result
    }
}

impl Endpoint {
    async fn open_channel(&self, destination: usize) -> Result<Channel, TransportError> {
        self.connect(destination).await?;
        let (sender, remote_receiver) = self.switch.create_pipe((self.address, destination));
        let (remote_sender, receiver) = self.switch.create_pipe((destination, self.address));
        let channel = Channel {
            sender: remote_sender,
            receiver: remote_receiver,
        };
        let listener = self
            .switch
            .state
            .lock()
            .listeners
            .get(&destination)
            .cloned();
        match listener.map(|listener| {
            listener.try_send(Incoming {
                peer: self.identity.clone(),
                channel,
            })
        }) {
            Some(Ok(())) => Ok(Channel { sender, receiver }),
            _ => Err(TransportError::Unreachable("connection refused".into())),
        }
    }
}

impl Pipe {
    fn is_cut(&self) -> bool {
        if self.switch.get_link_fault(self.route) == Some(LinkFault::DropMessages) {
            return true;
        }
        let cuts = &self.switch.state.lock().cuts;
        cuts.contains(&(self.route.0, Direction::Outbound))
            || cuts.contains(&(self.route.1, Direction::Inbound))
    }

    fn push(&self, message: Option<Bytes>) {
        let mut switch = self.switch.state.lock();
        let latency_ms = switch.latency_ms.clone();
        let mut arrival =
            Instant::now() + Duration::from_millis(switch.rng.random_range(latency_ms));
        arrival += (switch.get_extra_latency)(self.route.0, self.route.1);
        if let Some(&delay) = switch.lossy_links.get(&self.route.0) {
            arrival += delay + RETRANSMISSION_TIMEOUT * u32::from(switch.rng.random_bool(0.1));
        }
        for address in [self.route.0, self.route.1] {
            if let Some(host) = switch.slow_hosts.get_mut(&address) {
                arrival += host.enqueue_message();
            }
        }
        let length = message.as_ref().map_or(0, Bytes::len);
        if message.is_some() && self.route.0 != CLIENT && self.route.1 != CLIENT {
            switch.message_count += 1;
            if let Some(rate) = switch.bytes_per_ms {
                arrival += Duration::from_millis(length as u64 / rate);
            }
            *switch.received_bytes.entry(self.route.1).or_default() +=
                length as u64 + FRAME_OVERHEAD_BYTES;
        }
        if let (CLIENT, Some(messages)) = (self.route.1, &mut switch.client_messages) {
            messages.extend(message.clone());
        }
        if let (CLIENT, Some(requests)) = (self.route.0, &mut switch.client_requests) {
            requests.extend(message.clone());
        }
        let mut state = self.state.lock();
        state.queued_bytes += length;
        state.queue.push_back((arrival, message));
        self.changed.notify_waiters();
    }
}

#[async_trait]
impl Sender for PipeSender {
    fn is_loopback(&self) -> bool {
        false
    }

    async fn send(&mut self, message: Bytes) -> Result<(), TransportError> {
        loop {
            let changed = self.0.changed.notified();
            match &*self.0.state.lock() {
                state if state.is_receiver_dropped => {
                    return Err(TransportError::Unreachable("reset".into()));
                }
                state if state.queued_bytes < WINDOW_BYTES => break,
                _ => {}
            }
            changed.await;
        }
        self.0.push(Some(message));
        Ok(())
    }
}

#[async_trait]
impl Receiver for PipeReceiver {
    /// Only the bytes of a slow message that is on its way.
    fn count_connection_bytes(&self) -> u64 {
        let state = self.0.state.lock();
        let arrival = state.queue.front().map(|entry| entry.0);
        let is_slow = self.0.switch.state.lock().bytes_per_ms.is_some();
        match arrival.filter(|_| is_slow && !self.0.is_cut()) {
            Some(arrival) => u64::MAX - (arrival - Instant::now()).as_millis() as u64,
            None => 0,
        }
    }

    async fn receive(&mut self) -> Result<Option<Bytes>, TransportError> {
        let pipe = &self.0;
        tokio::select! {
            biased;
            message = pipe.receive_message() => Ok(message),
            () = pipe.wait_for_timeout() => Err(TransportError::TimedOut("no acknowledgement".into())),
        }
    }
}

impl Pipe {
    /// Returns once the pipe has been cut for [`SwitchState::connection_timeout`].
    async fn wait_for_timeout(&self) {
        let timeout = self.switch.state.lock().connection_timeout;
        let Some(timeout) = timeout.filter(|_| self.route.1 != CLIENT) else {
            return std::future::pending().await;
        };
        loop {
            let was_cut = self.is_cut();
            sleep_until(Instant::now() + timeout).await;
            if was_cut && self.is_cut() {
                return;
            }
        }
    }

    async fn receive_message(&self) -> Option<Bytes> {
        loop {
            let changed = self.changed.notified();
            let arrival = self.state.lock().queue.front().map(|entry| entry.0);
            match arrival {
                None => changed.await,
                Some(arrival) if arrival > Instant::now() => sleep_until(arrival).await,
                Some(_) if self.is_cut() => self.switch.healed.notified().await,
                Some(_) => break,
            }
        }
        let mut state = self.state.lock();
        let message = state
            .queue
            .pop_front_if(|entry| entry.1.is_some())
            .and_then(|entry| entry.1);
        state.queued_bytes -= message.as_ref().map_or(0, Bytes::len);
        self.changed.notify_waiters();
        message
    }
}

impl Drop for PipeSender {
    fn drop(&mut self) {
        self.0.push(None);
    }
}

impl Drop for PipeReceiver {
    fn drop(&mut self) {
        self.0.state.lock().is_receiver_dropped = true;
        self.0.changed.notify_waiters();
    }
}
