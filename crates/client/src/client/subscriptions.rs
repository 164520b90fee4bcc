//! Takes lines directly from the relays that a coordinator has offered. See [`insitu_protocol::delivery`].

use super::ClientState;
use super::received_lines::ReceivedLines;
use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use insitu_protocol::delivery::{Delivery, RelayOffer};
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::MAX_SUBSCRIPTION_DURATION;
use insitu_protocol::{Hello, Wire, WireError};
use insitu_transport::{Channel, Receiver, TransportError};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

/// A fleet of 10,000 nodes has 104.
const MAX_RELAY_COUNT: usize = 128;
/// One late relay may be a busy host. This many in one query suggest a slow link, which then carries their lines twice.
const MIN_LATE_RELAY_COUNT: usize = 2;
/// How long the client then subscribes to no relay.
const SUBSCRIPTION_BACKOFF: Duration = Duration::from_secs(300);

/// Shared by the attempts of a query.
#[derive(Default)]
pub(super) struct SubscriptionState {
    /// Only one attempt subscribes. Deliveries delay the coordinator's messages on a slow link, so each further
    /// subscription would cause the next hedge.
    pub has_subscribed: AtomicBool,
    pub has_delivery_started: AtomicBool,
}

/// Sets [`SubscriptionState::has_delivery_started`] at a relay's first message, long before its lines have crossed a slow link.
struct RelayReceiver {
    receiver: Box<dyn Receiver>,
    state: Arc<SubscriptionState>,
}

#[async_trait]
impl Receiver for RelayReceiver {
    fn count_connection_bytes(&self) -> u64 {
        self.receiver.count_connection_bytes()
    }

    async fn receive(&mut self) -> Result<Option<Bytes>, TransportError> {
        let message = self.receiver.receive().await?;
        self.state
            .has_delivery_started
            .fetch_or(message.is_some(), Relaxed);
        Ok(message)
    }
}

pub(super) fn are_subscriptions_suspended(client: &ClientState) -> bool {
    (client.subscription_resume_time.lock()).is_some_and(|time| Instant::now() < time)
}

/// Adds the deliveries to `lines` until the returned guard is dropped. The lines of a relay that this client does not reach
/// come from the coordinator.
pub(super) fn subscribe_to_relays(
    client: &Arc<ClientState>,
    RelayOffer { key, mut names }: RelayOffer,
    lines: Arc<Mutex<ReceivedLines>>,
    subscription_state: Arc<SubscriptionState>,
) -> DropGuard {
    names.truncate(MAX_RELAY_COUNT);
    let (state, end) = (client.clone(), CancellationToken::new());
    let cancelled = end.clone().cancelled_owned();
    client.runtime.spawn(Box::pin(async move {
        let (started, late_relay_count) = (Instant::now(), AtomicUsize::new(0));
        let subscribe = async |name: String| {
            let Some(mut wire) = connect_to_relay(&state, &name, subscription_state.clone()).await
            else {
                return;
            };
            let result = receive_deliveries(&mut wire, key, &lines).await;
            // A relay closes the channel when an acknowledgement is late.
            let is_late = matches!(result, Err(WireError::Closed | WireError::Transport(_)))
                && wire.reader.byte_count > 0
                && started.elapsed() < MAX_SUBSCRIPTION_DURATION;
            if is_late && late_relay_count.fetch_add(1, Relaxed) + 1 >= MIN_LATE_RELAY_COUNT {
                *state.subscription_resume_time.lock() =
                    Some(Instant::now() + SUBSCRIPTION_BACKOFF);
            }
        };
        let subscriptions = futures::stream::iter(names).for_each_concurrent(None, subscribe);
        run_until(subscriptions, cancelled).await;
    }));
    end.drop_guard()
}

async fn connect_to_relay(
    client: &ClientState,
    relay: &str,
    state: Arc<SubscriptionState>,
) -> Option<Wire> {
    let channel = client.network.open(relay, find_address(client, relay)?);
    let Channel { sender, receiver } = channel.await.ok()?;
    let receiver = Box::new(RelayReceiver { receiver, state });
    Some(Wire::new(Channel { sender, receiver }))
}

async fn receive_deliveries(
    wire: &mut Wire,
    key: u64,
    lines: &Mutex<ReceivedLines>,
) -> Result<(), WireError> {
    wire.writer.send(&Hello::Subscription { key }).await?;
    loop {
        let delivery = Delivery::receive(wire, ReceivedLines::MAX_DELIVERED_BYTES).await?;
        let id = delivery.id;
        lines.lock().add_delivery(delivery)?;
        wire.writer.send(&id).await?;
        // The connection writes the acknowledgement, which the page waits for, before this thread decodes.
        tokio::task::yield_now().await;
        lines.lock().decode_delivery(id);
    }
}

/// The client dials only the addresses that its own files have.
fn find_address<'a>(client: &'a ClientState, name: &str) -> Option<&'a str> {
    match client.coordinators.iter().find(|it| it.0 == name) {
        Some((_, address)) => Some(address),
        None => Some(&client.inventory.as_ref()?.content.find_node(name)?.address),
    }
}
