//! The exchange of inventories with a client: whichever has the older one gets the other's.

use crate::resources::Resources;
use insitu_protocol::{FromClient, InventoryVersion, ToClient, Wire, WireError};
use insitu_transport::MAX_INVENTORY_BYTES;
use insitu_trust::is_roster_serial;
use std::time::Duration;
use tokio::time::timeout;

const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);

/// The coordinator's half of the exchange, before it starts the query of a client with `client_version`. Returns
/// whether the client has interrupted the query meanwhile. On an error the query must not start.
pub(crate) async fn synchronize_inventory(
    resources: &Resources,
    wire: &mut Wire,
    client_version: InventoryVersion,
) -> Result<bool, WireError> {
    let serial = resources.verifier.get_inventory().serial;
    let mut is_interrupted = false;
    if client_version.serial > serial {
        wire.writer.send(&ToClient::NeedInventory).await?;
        let usual_limit = wire.reader.max_message_bytes;
        wire.reader.max_message_bytes = MAX_INVENTORY_BYTES;
        let receive = async {
            loop {
                match wire.reader.receive().await? {
                    FromClient::Inventory(signed) => return Ok::<_, WireError>(signed),
                    FromClient::Interrupt => is_interrupted = true,
                    FromClient::Poll => wire.writer.send(&ToClient::Heartbeat).await?,
                }
            }
        };
        let signed_inventory = timeout(TRANSFER_TIMEOUT, receive).await;
        let signed_inventory = signed_inventory.map_err(|_| WireError::Closed)??;
        resources.membership.import_update(signed_inventory).await;
        wire.reader.max_message_bytes = usual_limit;
    }
    if is_roster_serial(client_version.serial)
        && let Some(store) = resources.verifier.get_store()
        && let Some((charter, roster)) = store.find_pending_charter().zip(store.get_roster())
        && charter.revocations != roster.charter.revocations
    {
        // A server with sign-in enforces these revocations too, and no roster has them yet.
        let message = ToClient::Inventory(charter.as_bytes().to_vec().into());
        let send = timeout(TRANSFER_TIMEOUT, wire.writer.send(&message));
        send.await.map_err(|_| WireError::Closed)??;
    }
    // After a conflict, the client must know before its first record whether the result lacks nodes.
    let version = resources.membership.get_inventory().1;
    let is_conflict = !is_roster_serial(client_version.serial) && client_version != version;
    if client_version.serial < serial || is_conflict {
        let message = ToClient::Inventory(resources.verifier.export_inventory().into());
        let send = timeout(TRANSFER_TIMEOUT, wire.writer.send(&message));
        send.await.map_err(|_| WireError::Closed)??;
    }
    if resources.membership.is_replaced() {
        let cause = "the node has moved to another address; if this is its machine, install its new files and restart its agent";
        wire.writer.send(&ToClient::Error(cause.into())).await?;
        return Err(WireError::Closed);
    }
    Ok(is_interrupted)
}
