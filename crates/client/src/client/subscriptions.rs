//! Takes lines directly from the relays that a coordinator has offered. See [`insitu_protocol::delivery`].

use super::ClientState;
use super::received_lines::ReceivedLines;
use futures::StreamExt;
use insitu_protocol::delivery::{Delivery, RelayOffer};
use insitu_protocol::runtime::run_until;
use insitu_protocol::{Hello, Wire, WireError};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio_util::sync::{CancellationToken, DropGuard};

/// A fleet of 10,000 nodes has 104.
const MAX_RELAY_COUNT: usize = 128;

/// Adds the deliveries to `lines` until the returned guard is dropped. The lines of a relay that this client does not reach
/// come from the coordinator.
pub(super) fn subscribe_to_relays(
    client: &Arc<ClientState>,
    RelayOffer { key, mut names }: RelayOffer,
    lines: Arc<Mutex<ReceivedLines>>,
) -> DropGuard {
    names.truncate(MAX_RELAY_COUNT);
    let (state, end) = (client.clone(), CancellationToken::new());
    let cancelled = end.clone().cancelled_owned();
    client.runtime.spawn(Box::pin(async move {
        let subscribe = async |name: String| {
            receive_deliveries(&state, &name, key, &lines).await.ok();
        };
        let subscriptions = futures::stream::iter(names).for_each_concurrent(None, subscribe);
        run_until(subscriptions, cancelled).await;
    }));
    end.drop_guard()
}

async fn receive_deliveries(
    client: &ClientState,
    relay: &str,
    key: u64,
    lines: &Mutex<ReceivedLines>,
) -> Result<(), WireError> {
    let Some(address) = find_address(client, relay) else {
        return Ok(());
    };
    let mut wire = Wire::new(client.network.open(relay, address).await?);
    wire.writer.send(&Hello::Subscription { key }).await?;
    loop {
        let delivery = Delivery::receive(&mut wire, ReceivedLines::MAX_DELIVERED_BYTES).await?;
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
