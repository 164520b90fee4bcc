//! Delivers an inventory to one agent: a 4-byte length and the signed bytes, answered by the 8-byte serial number
//! that the agent then has. It does not depend on `PROTOCOL_VERSION`, so a revocation also reaches an agent of
//! another release.

use crate::frame::read_payload;
use crate::tls::run_with_timeout;
use crate::{MAX_INVENTORY_BYTES, TransportError};
use insitu_trust::{SignedInventory, TrustStore, Verifier};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) async fn send_inventory(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    signed: &SignedInventory,
) -> Result<u64, TransportError> {
    let exchange = async {
        stream.write_u32(signed.as_bytes().len() as u32).await?;
        stream.write_all(signed.as_bytes()).await?;
        stream.flush().await?;
        stream.read_u64().await
    };
    run_with_timeout("delivering the inventory", EXCHANGE_TIMEOUT, exchange).await
}

/// Answers only once the inventory is on disk, so that a confirmed revocation survives a restart.
pub(crate) async fn receive_inventory(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    trust: Arc<TrustStore>,
) -> Result<(), TransportError> {
    let exchange = async {
        let length = stream.read_u32().await? as usize;
        trust.import_inventory(&read_payload(&mut stream, length, MAX_INVENTORY_BYTES).await?)?;
        let serial = trust.get_inventory().serial;
        let store_result = tokio::task::spawn_blocking(move || trust.store_inventory()).await;
        store_result
            .map_err(std::io::Error::other)?
            .map_err(std::io::Error::other)?;
        stream.write_u64(serial).await?;
        Ok::<(), TransportError>(stream.shutdown().await?)
    };
    run_with_timeout("receiving an inventory", EXCHANGE_TIMEOUT, exchange).await
}
