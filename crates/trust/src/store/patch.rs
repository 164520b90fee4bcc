//! Sends an inventory that the authority has signed as its difference from the one before, which the receiver has.
//!
//! The signature is that of the whole inventory, so a patch needs no trust.

use super::TrustStore;
use crate::TrustError;
use std::io::{Read, Write};
use std::sync::Arc;
use zstd::stream::{read::Decoder, write::Encoder};

/// The transport's limit on a whole inventory.
const MAX_INVENTORY_BYTES: u64 = 16 << 20;
/// Spans two inventories of that size.
const WINDOW_LOG: u32 = 25;

/// From the previous charter to the current one.
pub(super) struct Patch {
    pub base: Arc<crate::SignedInventory>,
    pub bytes: std::sync::OnceLock<Option<Vec<u8>>>,
}

fn encode_patch(base: &[u8], new: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut encoder = Encoder::with_ref_prefix(Vec::new(), 1, base)?;
    encoder.set_pledged_src_size(Some(new.len() as u64))?;
    encoder.window_log(WINDOW_LOG)?;
    encoder.long_distance_matching(true)?;
    encoder.write_all(new)?;
    encoder.finish()
}

fn apply_patch(base: &[u8], patch: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let decoder = Decoder::with_ref_prefix(patch, base)?;
    decoder.take(MAX_INVENTORY_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

impl TrustStore {
    /// For a node with inventory `serial`, if that is the one before this node's.
    pub fn export_patch(&self, serial: u64) -> Option<Vec<u8>> {
        let membership = self.membership.read().clone();
        let patch = (membership.patch.as_ref()).filter(|it| it.base.inventory.serial == serial)?;
        let encode = || encode_patch(patch.base.as_bytes(), membership.signed.as_bytes()).ok();
        patch.bytes.get_or_init(encode).clone()
    }

    /// Fails if the patch is for another inventory than this node's. Otherwise this node passes the same patch on.
    pub fn import_patch(&self, patch: &[u8]) -> Result<(), TrustError> {
        let base = self.get_charter();
        let bytes = apply_patch(base.as_bytes(), patch)
            .map_err(|error| TrustError::with_cause("invalid patch", error))?;
        self.import_charter(&bytes)?;
        let membership = self.membership.read().clone();
        if let Some(own) = &membership.patch
            && Arc::ptr_eq(&own.base, &base)
            && membership.signed.as_bytes() == bytes
        {
            own.bytes.get_or_init(|| Some(patch.to_vec()));
        }
        Ok(())
    }
}
