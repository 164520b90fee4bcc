//! The messages with which a relay sends lines directly to the client, past the coordinator's one core.
//!
//! The coordinator gets a [`FrameKind::Delivered`] in their place, and only once the client has acknowledged them. So a client
//! has the lines of each such frame, and a failed delivery costs only time. See journal/design/line-delivery.md.

use crate::{Frame, FrameHeader, FrameKind, NodeIndex, Wire, WireError, tag_struct};

/// See [`crate::ToClient::Relays`].
pub struct RelayOffer {
    /// Random. It is the [`crate::Call::delivery_key`] of the query's fetches.
    pub key: u64,
    pub names: Vec<String>,
}
tag_struct!(RelayOffer { 1: key, 2: names });

/// The bytes of each frame follow it. The client answers with `id`.
pub struct DeliveryHeader {
    id: u64,
    headers: Vec<FrameHeader>,
}
tag_struct!(DeliveryHeader { 1: id, 2: headers });

pub struct Delivery {
    /// A hash of the frames.
    pub id: u64,
    pub frames: Vec<Frame>,
}

impl Delivery {
    /// Returns once the client has acknowledged it.
    pub async fn send(self, wire: &mut Wire) -> Result<(), WireError> {
        let (id, headers) = (self.id, self.frames.iter().map(|it| it.header).collect());
        wire.writer.send(&DeliveryHeader { id, headers }).await?;
        for frame in self.frames {
            wire.writer.send_frame(frame.bytes).await?;
        }
        match wire.reader.receive::<u64>().await? == id {
            true => Ok(()),
            false => Err(WireError::Malformed),
        }
    }

    /// Fails if the frames have over `max_text_bytes`.
    pub async fn receive(wire: &mut Wire, max_text_bytes: usize) -> Result<Delivery, WireError> {
        let DeliveryHeader { id, headers } = wire.reader.receive().await?;
        let (mut frames, mut text_bytes) = (Vec::new(), 0);
        for header in headers {
            let frame = Frame::receive(header, &mut wire.reader).await?;
            text_bytes += frame.get_text_bytes().max(frame.bytes.len());
            if text_bytes > max_text_bytes {
                return Err(WireError::TooLarge(max_text_bytes));
            }
            frames.push(frame);
        }
        Ok(Delivery { id, frames })
    }

    /// The frame that stands for the delivery `id` of `relay`.
    pub fn build_reference(relay: NodeIndex, id: u64) -> Frame {
        Frame::new(relay, FrameKind::Delivered, id.to_le_bytes().to_vec())
    }

    /// Reverses [`Self::build_reference`].
    pub fn parse_reference(frame: &Frame) -> Result<u64, WireError> {
        let bytes = frame.bytes[..].try_into().or(Err(WireError::Malformed))?;
        Ok(u64::from_le_bytes(bytes))
    }
}
