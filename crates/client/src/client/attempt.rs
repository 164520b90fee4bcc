//! One run of a query on one coordinator.

use super::ClientState;
use super::inventory::{add_unlisted_pool_nodes, has_unlisted_nodes, mark_message};
use super::received_lines::{PageLines, ReceivedLines};
use super::subscriptions::{SubscriptionState, are_subscriptions_suspended, subscribe_to_relays};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use insitu_model::record::{LineKey, Progress, Record};
use insitu_protocol::coverage::CoverageCodec;
use insitu_protocol::delivery::RelayOffer;
use insitu_protocol::timelines::TimelinePage;
use insitu_protocol::timeouts::{MAX_DELIVERY_ROUND_TRIP, MAX_POLL_PERIOD};
use insitu_protocol::watch::{Pacing, Signal, watch};
use insitu_protocol::{
    FileLength, FileOwner, Frame, FromClient, Hello, Losses, ToClient, Wire, WireError,
};
use insitu_trust::{Inventory, is_roster_serial};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

pub(super) enum Event {
    /// The first event. The query is sent only after it.
    Connected,
    Progress(Progress),
    Lost(Losses),
    /// See [`ToClient::PrecedingMatches`].
    PrecedingMatches(Vec<[u8; 8]>),
    /// See [`ToClient::FileLengths`].
    FileLengths(Vec<(String, Vec<FileLength>)>),
    /// See [`ToClient::PrecedingLines`].
    PrecedingLines(Vec<LineKey>),
    /// A part of a large message, or a frame.
    Part,
    Records(Vec<Record>),
    Timelines(
        Box<TimelinePage>,
        BoxFuture<'static, Result<PageLines, WireError>>,
    ),
    /// The coordinator does not accept the query.
    Rejected(String),
    /// The same, because its release is too old.
    Outdated(String),
    /// See [`ToClient::Saturated`].
    Saturated,
    /// See [`ToClient::FileOwners`].
    FileOwners(Vec<FileOwner>),
    /// See [`ToClient::RosterChanged`].
    RosterChanged,
    Failed(WireError),
}

struct Connection {
    client: Arc<ClientState>,
    coordinator_index: usize,
    connected: Instant,
    wire: Wire,
    /// `None` once it has been sent.
    hello: Option<Hello>,
    poll_due: Arc<Notify>,
    interrupt: CancellationToken,
    is_interrupt_sent: bool,
    lines: Arc<Mutex<ReceivedLines>>,
    /// Ends the subscriptions to relays.
    subscriptions: Option<DropGuard>,
    subscription_state: Arc<SubscriptionState>,
    coverage: CoverageCodec,
    /// The coordinator's inventory lacks some of the client's nodes.
    has_unlisted_nodes: bool,
    /// The coordinator had an older inventory than the client.
    has_sent_inventory: bool,
}

/// Connects to the client's coordinator at `coordinator_index`, and sends `hello`.
pub(super) fn start_attempt(
    client: Arc<ClientState>,
    coordinator_index: usize,
    hello: Hello,
    interrupt: CancellationToken,
    subscription_state: Arc<SubscriptionState>,
) -> BoxStream<'static, Signal<Event>> {
    let dialer = client.clone();
    let connect = async move {
        let (name, address) = &dialer.coordinators[coordinator_index];
        Some(dialer.network.open(name, address).await)
    };
    let mut start = Some((client, hello, interrupt));
    let continue_attempt = move |signal| match signal {
        Signal::Message(Ok(channel)) if let Some((client, hello, interrupt)) = start.take() => {
            let poll_due = Arc::new(Notify::new());
            let connection = Connection {
                lines: Arc::new(Mutex::new(ReceivedLines::new(client.runtime.clone()))),
                subscriptions: None,
                subscription_state: subscription_state.clone(),
                coordinator_index,
                connected: Instant::now(),
                coverage: CoverageCodec::default(),
                has_unlisted_nodes: false,
                has_sent_inventory: false,
                client,
                wire: Wire::new(channel),
                hello: Some(hello),
                poll_due: poll_due.clone(),
                interrupt,
                is_interrupt_sent: false,
            };
            let events = stream::unfold(connection, async |mut connection| {
                let event = connection.receive_event().await;
                Some((
                    event.unwrap_or_else(|error| Some(Event::Failed(error))),
                    connection,
                ))
            });
            let connected = stream::iter([Signal::Message(Event::Connected)]);
            connected
                .chain(watch(
                    events.boxed(),
                    poll_due,
                    MAX_POLL_PERIOD,
                    Pacing::default(),
                ))
                .boxed()
        }
        Signal::Message(Err(error)) => {
            stream::iter([Signal::Message(Event::Failed(WireError::from(error)))]).boxed()
        }
        Signal::Silence(silence) => stream::iter([Signal::Silence(silence)]).boxed(),
        Signal::Message(Ok(_)) | Signal::Heartbeat => stream::empty().boxed(),
    };
    watch(
        stream::once(connect).boxed(),
        Arc::default(),
        MAX_POLL_PERIOD,
        Pacing::default(),
    )
    .flat_map(continue_attempt)
    .boxed()
}

impl Connection {
    /// `None` is a heartbeat.
    async fn receive_event(&mut self) -> Result<Option<Event>, WireError> {
        if let Some(hello) = self.hello.take() {
            self.wire.writer.send(&hello).await?;
        }
        let Some(mut message) = self.receive_part().await? else {
            return Ok(Some(Event::Part));
        };
        if self.has_unlisted_nodes {
            mark_message(&mut message);
        }
        let inventory = self.client.inventory.as_ref();
        match message {
            ToClient::Progress(progress) => return Ok(Some(Event::Progress(progress))),
            ToClient::Lost(losses) => return Ok(Some(Event::Lost(losses))),
            ToClient::PrecedingMatches(matches) => {
                return Ok(Some(Event::PrecedingMatches(matches)));
            }
            ToClient::FileLengths(lengths) => return Ok(Some(Event::FileLengths(lengths))),
            ToClient::PrecedingLines(keys) => return Ok(Some(Event::PrecedingLines(keys))),
            ToClient::Records(records) => return Ok(Some(self.build_records_event(records))),
            ToClient::Summary { mut summary, nodes } => {
                summary.coverage.nodes = self.coverage.decode_nodes(nodes)?;
                return Ok(Some(
                    self.build_records_event(vec![Record::Summary(summary)]),
                ));
            }
            ToClient::Timelines(page) => {
                let lines = self.lines.lock().take_lines(&page);
                return Ok(Some(Event::Timelines(page, lines)));
            }
            ToClient::Error(cause) => return Ok(Some(Event::Rejected(cause))),
            ToClient::FileOwners(owners) => return Ok(Some(Event::FileOwners(owners))),
            ToClient::Saturated => return Ok(Some(Event::Saturated)),
            ToClient::RosterChanged => return Ok(Some(Event::RosterChanged)),
            ToClient::Outdated(cause) => return Ok(Some(Event::Outdated(cause))),
            ToClient::Frame { header, group } => {
                let frame = Frame::receive(header, &mut self.wire.reader).await?;
                self.lines.lock().add_frame(group, frame)?;
            }
            ToClient::Inventory(signed) => {
                let pinned = inventory.ok_or(WireError::Malformed)?;
                pinned.store.import_inventory(&signed);
                // A charter that comes to a client with a roster only brings revocations.
                let is_same_kind = |other: &Arc<Inventory>| {
                    is_roster_serial(other.serial) || !is_roster_serial(pinned.content.serial)
                };
                self.has_unlisted_nodes = (pinned.store.parse_inventory(&signed))
                    .filter(is_same_kind)
                    .is_some_and(|other| has_unlisted_nodes(&pinned.content, &other));
            }
            ToClient::NeedInventory => {
                self.has_sent_inventory = true;
                let signed = inventory
                    .ok_or(WireError::Malformed)?
                    .store
                    .export_inventory();
                self.wire
                    .writer
                    .send(&FromClient::Inventory(signed.into()))
                    .await?;
            }
            ToClient::Relays(offer) => self.accept_relays(offer),
            ToClient::Heartbeat => return Ok(None),
        }
        Ok(Some(Event::Part))
    }

    fn accept_relays(&mut self, offer: RelayOffer) {
        let mut near_coordinators = self.client.near_coordinators.lock();
        if self.connected.elapsed() <= MAX_DELIVERY_ROUND_TRIP {
            near_coordinators.insert(self.coordinator_index);
        }
        if near_coordinators.contains(&self.coordinator_index)
            && !are_subscriptions_suspended(&self.client)
            && !self.subscription_state.has_subscribed.swap(true, Relaxed)
        {
            self.subscriptions = Some(subscribe_to_relays(
                &self.client,
                offer,
                self.lines.clone(),
                self.subscription_state.clone(),
            ));
        }
    }

    fn build_records_event(&self, mut records: Vec<Record>) -> Event {
        if let Some(pinned) = (self.client.inventory.as_ref()).filter(|_| self.has_sent_inventory) {
            add_unlisted_pool_nodes(&mut records, &pinned.content);
        }
        Event::Records(records)
    }

    async fn receive_part(&mut self) -> Result<Option<ToClient>, WireError> {
        loop {
            let request = tokio::select! {
                biased;
                () = self.interrupt.cancelled(), if !self.is_interrupt_sent => {
                    self.is_interrupt_sent = true;
                    FromClient::Interrupt
                }
                message = self.wire.reader.receive_part() => return message,
                () = self.poll_due.notified() => FromClient::Poll,
            };
            // A coordinator that has closed the channel may have sent its last records before.
            self.wire.writer.send(&request).await.ok();
        }
    }
}
