//! The bulk of a reply, such as tuples and lines, which relays and the coordinator forward without decoding it.

use crate::compression::{compress, decompress};
use crate::timelines::merge_columns;
use crate::wire::MAX_MESSAGE_BYTES;
use crate::{NodeIndex, Value, WireError, WireReader, WireWriter, tag_enum, tag_struct};
use bytes::{Bytes, BytesMut};

/// Text frames are filled up to this size, plus one record.
pub const MAX_TEXT_FRAME_BYTES: usize = 256 << 10;
/// Less text stays inside its message, so that the next hop can compress it together with that of other nodes.
const MIN_COMPRESSED_TEXT_BYTES: usize = 32 << 10;
/// From this size on, a frame is sent by itself, which saves three copies on each hop.
const MIN_SEPARATE_FRAME_BYTES: usize = 8 << 10;

#[derive(Clone)]
pub struct Frame {
    pub header: FrameHeader,
    pub bytes: Bytes,
}
tag_struct!(Frame {
    1: header,
    2: bytes
});

#[derive(Clone, Copy)]
pub struct FrameHeader {
    /// The node that made the frame. Of concatenated text, that is the first part's.
    pub node: NodeIndex,
    pub kind: FrameKind,
    /// In a reply with several hash partitions of tuples, the index of this frame's. Otherwise 0.
    pub partition: u32,
}
tag_struct!(FrameHeader {
    1: node,
    2: kind,
    3: partition
});

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FrameKind {
    /// Travels unchanged.
    Binary,
    /// Whole records, which may be concatenated with those of other frames, and compressed.
    Text,
    CompressedText {
        text_bytes: u32,
    },
    /// One of [`insitu_join::presence`]'s sets, which a relay may unite with others.
    PresenceSet,
    /// One of [`insitu_join::presence::prefixes`]'s sets, which must keep its node.
    PrefixSet,
    /// Names a [`crate::delivery::Delivery`] that the client has.
    Delivered,
}
tag_enum!(FrameKind {
    1: Binary,
    2: Text,
    3: CompressedText { 1: text_bytes },
    4: PresenceSet,
    5: PrefixSet,
    6: Delivered
});

impl Frame {
    pub fn new(node: NodeIndex, kind: FrameKind, bytes: impl Into<Bytes>) -> Frame {
        Frame {
            header: FrameHeader {
                node,
                kind,
                partition: 0,
            },
            bytes: bytes.into(),
        }
    }

    /// Concatenates the small text frames of `frames`. Unless `is_loopback`, it also compresses the larger results.
    pub fn pack(frames: Vec<Frame>, is_loopback: bool) -> impl Iterator<Item = Frame> {
        let min_bytes = if is_loopback {
            usize::MAX
        } else {
            MIN_COMPRESSED_TEXT_BYTES
        };
        Frame::pack_above(frames, min_bytes)
    }

    /// Like [`Frame::pack`], and compresses each result of at least `min_bytes`.
    pub fn pack_above(frames: Vec<Frame>, min_bytes: usize) -> impl Iterator<Item = Frame> {
        let is_small_text = |frame: &Frame| {
            frame.header.kind == FrameKind::Text && frame.bytes.len() < MAX_TEXT_FRAME_BYTES
        };
        let (small, others): (Vec<_>, Vec<_>) = frames.into_iter().partition(is_small_text);
        let mut small = small.into_iter().peekable();
        let concatenated = std::iter::from_fn(move || {
            let first = small.next()?;
            if small.peek().is_none() {
                return Some(first);
            }
            let mut text = BytesMut::from(first.bytes);
            while let Some(next) = small.next_if(|_| text.len() < MAX_TEXT_FRAME_BYTES) {
                text.extend_from_slice(&next.bytes);
            }
            Some(Frame::new(first.header.node, FrameKind::Text, text))
        });
        others.into_iter().chain(concatenated).map(move |frame| {
            let is_large = frame.header.kind == FrameKind::Text && frame.bytes.len() >= min_bytes;
            if is_large { frame.compress() } else { frame }
        })
    }

    /// Each column gets a zstd frame, and so Huffman tables, of its own. Those frames decompress as one.
    fn compress(self) -> Frame {
        let (text_bytes, bytes) = match merge_columns(&self.bytes) {
            Some(parts) => (
                parts.iter().map(Vec::len).sum(),
                parts.map(|part| compress(&part)).concat(),
            ),
            None => (self.bytes.len(), compress(&self.bytes)),
        };
        let text_bytes = text_bytes as u32;
        Frame::new(
            self.header.node,
            FrameKind::CompressedText { text_bytes },
            bytes,
        )
    }

    /// The length without compression.
    pub fn get_text_bytes(&self) -> usize {
        match self.header.kind {
            FrameKind::CompressedText { text_bytes } => text_bytes as usize,
            _ => self.bytes.len(),
        }
    }

    pub fn into_decompressed(self) -> Result<Bytes, WireError> {
        let FrameKind::CompressedText { text_bytes } = self.header.kind else {
            return Ok(self.bytes);
        };
        let capacity = MAX_MESSAGE_BYTES.min(text_bytes as usize);
        decompress(&self.bytes, capacity).map(Bytes::from)
    }

    /// Whether the frame should be sent by itself instead of inside a message.
    pub fn is_separate(&self) -> bool {
        match self.header.kind {
            FrameKind::Binary | FrameKind::PresenceSet | FrameKind::PrefixSet => {
                self.bytes.len() >= MIN_SEPARATE_FRAME_BYTES
            }
            FrameKind::Text => self.bytes.len() >= MIN_COMPRESSED_TEXT_BYTES,
            FrameKind::CompressedText { .. } => true,
            FrameKind::Delivered => false,
        }
    }

    /// Sends the message that `announce` makes of the header, and then the bytes.
    pub async fn send<Message: Value + Sync>(
        self,
        writer: &mut WireWriter,
        announce: impl FnOnce(FrameHeader) -> Message,
    ) -> Result<(), WireError> {
        writer.send(&announce(self.header)).await?;
        writer.send_frame(self.bytes).await
    }

    /// Receives the bytes that follow `header`.
    pub async fn receive(header: FrameHeader, reader: &mut WireReader) -> Result<Frame, WireError> {
        let bytes = reader.receive_frame().await?;
        Ok(Frame { header, bytes })
    }
}
