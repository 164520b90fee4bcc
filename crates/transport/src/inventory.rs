//! An operator's, a client's or a refused node's exchange of inventories with one agent. Each side sends a 4-byte length and a signed inventory:
//! the caller one to adopt, or none, and the agent the one that it then has, or none if that is the same. It does
//! not depend on `PROTOCOL_VERSION`, so a revocation also reaches an agent of another release.
//!
//! TLS does not tell which of a name's credentials a user has. So a user whose name was ever revoked sends a signed
//! request in place of an inventory.

use crate::frame::read_payload;
use crate::tls::run_with_timeout;
use crate::{MAX_INVENTORY_BYTES, TransportError};
use bytes::Bytes;
use insitu_trust::{Identity, OPERATOR_USER, Role, TrustStore, Verifier, get_current_time};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(20);
/// Starts an error message in place of an inventory, whose format versions start at 1.
const ERROR_PREFIX: &[u8] = &[0];

/// Returns the agent's inventory after it has seen `offered`, which may be empty.
pub(crate) async fn offer_inventory(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    offered: &[u8],
) -> Result<Vec<u8>, TransportError> {
    let exchange = async {
        write_inventory(&mut stream, offered).await?;
        let answer = read_inventory(&mut stream).await?;
        if let Some(cause) = answer.strip_prefix(ERROR_PREFIX) {
            return Err(TransportError::Failed(
                String::from_utf8_lossy(cause).escape_debug().to_string(),
            ));
        }
        Ok::<_, TransportError>(if answer.is_empty() { offered } else { &answer }.to_vec())
    };
    run_with_timeout("exchanging inventories", EXCHANGE_TIMEOUT, exchange).await
}

/// Confirms an inventory only once it is on disk, so that a confirmed revocation survives a restart.
pub(crate) async fn answer_offer(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: &Identity,
    trust: Arc<TrustStore>,
) -> Result<(), TransportError> {
    peer.check_expiry(get_current_time())?;
    trust.get_inventory().check_issued_identity(peer)?;
    if peer.role == Role::Token {
        let cause = "a join token cannot fetch or deliver an inventory";
        return Err(TransportError::Unauthorized(cause.into()));
    }
    let exchange = async {
        let mut offered = read_inventory(&mut stream).await?;
        if peer.role == Role::Node && !offered.is_empty() {
            let cause = "a node can only fetch an inventory";
            return Err(TransportError::Unauthorized(cause.into()));
        }
        if peer.role == Role::User && trust.has_revocation(&peer.name) {
            let request = trust.verify_request(&offered, get_current_time());
            if !request.is_ok_and(|request| request.user == peer.name) {
                let cause = "a revoked user cannot fetch or deliver an inventory";
                return Err(TransportError::Unauthorized(cause.into()));
            }
            offered.clear();
        }
        if !offered.is_empty()
            && let Err(error) = trust.import_inventory(&offered)
        {
            tracing::warn!(%error, "cannot adopt a delivered inventory");
        }
        // The operator's directory has no roster, and only a roster tells a pool's node of its retirement.
        let mut current = match peer.issuer {
            Some(_) => trust.export_inventory(),
            None => trust.get_charter().as_bytes().to_vec(),
        };
        if current == offered {
            if peer.name == OPERATOR_USER {
                trust.mark_caught_up();
            }
            let store_result = tokio::task::spawn_blocking(move || trust.store_inventory()).await;
            current = match store_result.map_err(std::io::Error::other)? {
                Ok(()) => Vec::new(),
                Err(error) => {
                    let cause = format!(
                        "the agent has the inventory, but a restart would undo it: {error}"
                    );
                    [ERROR_PREFIX, cause.as_bytes()].concat()
                }
            };
        }
        write_inventory(&mut stream, &current).await?;
        Ok::<(), TransportError>(stream.shutdown().await?)
    };
    run_with_timeout("exchanging inventories", EXCHANGE_TIMEOUT, exchange).await
}

async fn write_inventory(
    stream: &mut (impl AsyncWrite + Unpin),
    signed_inventory: &[u8],
) -> std::io::Result<()> {
    stream.write_u32(signed_inventory.len() as u32).await?;
    stream.write_all(signed_inventory).await?;
    stream.flush().await
}

async fn read_inventory(stream: &mut (impl AsyncRead + Unpin)) -> Result<Bytes, TransportError> {
    let length = stream.read_u32().await? as usize;
    read_payload(stream, length, MAX_INVENTORY_BYTES).await
}
