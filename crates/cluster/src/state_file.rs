//! The encoding of an agent's small state files: a checksum, and then the value.

use insitu_trust::{TrustError, Visibility, write_atomically};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::path::Path;

pub(crate) fn encode_state_file(value: &impl Serialize) -> Vec<u8> {
    let content = postcard::to_vec(value).expect("a vector can grow");
    [&crc32fast::hash(&content).to_le_bytes(), &content[..]].concat()
}

/// A power loss may undo the write.
pub(crate) fn write_state_file(path: &Path, value: &impl Serialize) -> Result<(), TrustError> {
    write_atomically(path, &encode_state_file(value), Visibility::Public, false)
}

/// `None` if `bytes` are damaged or of another format.
pub(crate) fn decode_state_file<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (checksum, content) = bytes.split_first_chunk()?;
    let is_intact = *checksum == crc32fast::hash(content).to_le_bytes();
    postcard::from_bytes_exact(content)
        .ok()
        .filter(|_| is_intact)
}
