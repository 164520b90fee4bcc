//! Typed messages on a channel.
//!
//! A large message is sent in chunks, so that its receiver sees progress on a slow network, and so that it
//! does not hold up the other channels of its connection. Between machines, each chunk is compressed.

use crate::codec::{Value, append_value, decode};
use crate::compression::{compress, decompress};
use bytes::Bytes;
use insitu_model::coverage::GapReason;
use insitu_transport::{Channel, MAX_PAYLOAD_BYTES, Receiver, Sender, TransportError};

/// Holds a poll, or a leaf's call or count.
const USUAL_MESSAGE_BYTES: usize = 256;
/// The length of a chunk before its compression. Other chunks fill one frame of the transport.
const COMPRESSED_CHUNK_BYTES: usize = 256 << 10;
/// A shorter message is one or two log lines or a list of hashes, and would shrink by less than its header.
const MIN_COMPRESSED_BYTES: usize = 1_200;
/// Most of a shorter call is tokens, signatures and fingerprints, and a coordinator sends one to each relay.
const MIN_COMPRESSED_CALL_BYTES: usize = 8 << 10;
pub const MAX_MESSAGE_BYTES: usize = 128 << 20;
/// What the transport adds to a message: its frame header, and a TLS record's header and tag.
const FRAME_OVERHEAD_BYTES: u64 = 32;
/// Starts the frame that announces a chunked message, and is followed by 1 if that is compressed and by its
/// length. No CBOR value starts with this byte.
const CHUNKED_TAG: [u8; 1] = [0xff];

#[derive(Debug, thiserror::Error)]
pub enum WireError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("the peer closed the channel")]
    Closed,
    #[error("a message is malformed or of another version")]
    Malformed,
    #[error("a message exceeds {0} bytes")]
    TooLarge(usize),
}

pub struct Wire {
    pub writer: WireWriter,
    pub reader: WireReader,
}

pub struct WireWriter {
    sender: Box<dyn Sender>,
    pub byte_count: u64,
}

pub struct WireReader {
    receiver: Box<dyn Receiver>,
    partial: Option<PartialMessage>,
    pub max_message_bytes: usize,
    pub byte_count: u64,
}

struct PartialMessage {
    bytes: Vec<u8>,
    full_length: usize,
    is_compressed: bool,
}

impl PartialMessage {
    fn from_header(header: &[u8], max_bytes: usize) -> Result<PartialMessage, WireError> {
        let (&flag, length) = header.split_first().ok_or(WireError::Malformed)?;
        let length = length
            .try_into()
            .map(u64::from_le_bytes)
            .map_err(|_| WireError::Malformed)?;
        if length > max_bytes as u64 {
            return Err(WireError::TooLarge(max_bytes));
        }
        let full_length = length as usize;
        Ok(PartialMessage {
            bytes: Vec::with_capacity(full_length),
            full_length,
            is_compressed: flag == 1,
        })
    }

    fn append_chunk(&mut self, chunk: &[u8]) -> Result<(), WireError> {
        if self.is_compressed {
            let missing_length = self.full_length - self.bytes.len();
            let max_length = missing_length.min(COMPRESSED_CHUNK_BYTES);
            self.bytes.extend(decompress(chunk, max_length)?);
        } else {
            self.bytes.extend_from_slice(chunk);
        }
        Ok(())
    }
}

impl Wire {
    pub fn new(channel: Channel) -> Wire {
        Wire {
            writer: WireWriter {
                sender: channel.sender,
                byte_count: 0,
            },
            reader: WireReader {
                receiver: channel.receiver,
                partial: None,
                max_message_bytes: MAX_MESSAGE_BYTES,
                byte_count: 0,
            },
        }
    }
}

impl WireWriter {
    /// Whether the peer is on this machine, where bytes cost less than compressing them.
    pub fn is_loopback(&self) -> bool {
        self.sender.is_loopback()
    }

    /// See [`Sender::request_lanes`].
    pub fn request_lanes(&self) {
        self.sender.request_lanes();
    }

    pub async fn send(&mut self, message: &(impl Value + Sync)) -> Result<(), WireError> {
        self.send_message(message, MIN_COMPRESSED_BYTES).await
    }

    /// Like [`Self::send`], for a `message` with a [`crate::Call`].
    pub async fn send_call(&mut self, message: &(impl Value + Sync)) -> Result<(), WireError> {
        self.send_message(message, MIN_COMPRESSED_CALL_BYTES).await
    }

    async fn send_message(
        &mut self,
        message: &(impl Value + Sync),
        min_compressed_bytes: usize,
    ) -> Result<(), WireError> {
        let mut bytes = Vec::with_capacity(USUAL_MESSAGE_BYTES);
        append_value(message, &mut bytes);
        let mut bytes = Bytes::from(bytes);
        let is_compressed = bytes.len() >= min_compressed_bytes && !self.sender.is_loopback();
        let chunk_length = if is_compressed {
            COMPRESSED_CHUNK_BYTES
        } else {
            MAX_PAYLOAD_BYTES
        };
        if is_compressed || bytes.len() > chunk_length {
            self.send_frame(
                [
                    &CHUNKED_TAG[..],
                    &[u8::from(is_compressed)],
                    &(bytes.len() as u64).to_le_bytes(),
                ]
                .concat()
                .into(),
            )
            .await?;
        }
        while !bytes.is_empty() {
            let mut chunk = bytes.split_to(bytes.len().min(chunk_length));
            if is_compressed {
                chunk = compress(&chunk).into();
            }
            self.send_frame(chunk).await?;
        }
        Ok(())
    }

    /// Sends `frame` as it is, without a copy.
    pub async fn send_frame(&mut self, frame: Bytes) -> Result<(), WireError> {
        self.byte_count += frame.len() as u64 + FRAME_OVERHEAD_BYTES;
        Ok(self.sender.send(frame).await?)
    }
}

impl WireReader {
    /// The next message. Safe to cancel.
    pub async fn receive<T: Value>(&mut self) -> Result<T, WireError> {
        loop {
            if let Some(message) = self.receive_part().await? {
                return Ok(message);
            }
        }
    }

    /// Like [`Self::receive`], but returns `None` for each chunk that does not complete a message.
    pub async fn receive_part<T: Value>(&mut self) -> Result<Option<T>, WireError> {
        let frame = self.receive_frame().await?;
        if let Some(mut message) = self.partial.take() {
            message.append_chunk(&frame)?;
            if message.bytes.len() >= message.full_length {
                return decode(&message.bytes).map(Some);
            }
            self.partial = Some(message);
        } else if let Some(header) = frame.strip_prefix(&CHUNKED_TAG) {
            self.partial = Some(PartialMessage::from_header(header, self.max_message_bytes)?);
        } else {
            return decode(&frame).map(Some);
        }
        Ok(None)
    }

    /// See [`Receiver::count_connection_bytes`].
    pub fn count_connection_bytes(&self) -> u64 {
        self.receiver.count_connection_bytes()
    }

    /// Copies frames to `writer` until this channel ends.
    pub async fn copy_to(&mut self, writer: &mut WireWriter) {
        while let Ok(frame) = self.receive_frame().await {
            writer.send_frame(frame).await.ok();
        }
    }

    /// Safe to cancel.
    pub async fn receive_frame(&mut self) -> Result<Bytes, WireError> {
        let frame = self.receiver.receive().await?.ok_or(WireError::Closed)?;
        self.byte_count += frame.len() as u64 + FRAME_OVERHEAD_BYTES;
        Ok(frame)
    }
}

impl From<WireError> for GapReason {
    fn from(error: WireError) -> GapReason {
        tracing::debug!(%error, "channel failed");
        match error {
            WireError::Closed | WireError::Transport(TransportError::Unreachable(_)) => {
                GapReason::Unreachable
            }
            WireError::Transport(TransportError::TimedOut(_)) => GapReason::Stalled,
            WireError::Malformed | WireError::Transport(TransportError::Version) => {
                GapReason::Version
            }
            WireError::Transport(TransportError::Unauthorized(_)) => GapReason::Unauthorized,
            WireError::Transport(TransportError::Protocol(_) | TransportError::Failed(_)) => {
                GapReason::Failed
            }
            WireError::TooLarge(_) => GapReason::Budget,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn announced_length_is_checked_before_any_allocation() {
        let parse = |length: u64| {
            PartialMessage::from_header(&[&[1], &length.to_le_bytes()[..]].concat(), 100)
        };
        assert!(parse(100).is_ok());
        assert!(matches!(parse(101), Err(WireError::TooLarge(100))));
        assert!(matches!(parse(u64::MAX), Err(WireError::TooLarge(100))));
    }
}
