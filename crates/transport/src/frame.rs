//! The wire format: a header of a 4-byte channel ID, a 1-byte kind and a 3-byte number, all big-endian. For the
//! kinds that have a payload, the number is its length.

use crate::TransportError;
use crate::lanes::LaneId;
use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt};

pub(crate) type ChannelId = u32;

/// With its header, the largest frame fills four TLS records. A longer message is copied to reassemble it.
pub const MAX_PAYLOAD_BYTES: usize = (64 << 10) - 8;

const OPEN: u8 = 0;
const DATA: u8 = 1;
const LAST_DATA: u8 = 2;
const CREDIT: u8 = 3;
const FINISH: u8 = 4;
const STOP: u8 = 5;
const REFUSE: u8 = 6;
const SWITCH: u8 = 7;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Frame {
    Open,
    Data(Fragment),
    /// The receiver allows this many more bytes, fewer than 2^24.
    Credit(usize),
    /// The sender was dropped, and all its messages were sent.
    Finish,
    /// The receiver was dropped.
    Stop,
    /// The peer is not authorized, for this reason. It ends the whole connection.
    Refuse(Bytes),
    /// The sender's next frames are on this lane.
    Switch(LaneId),
}

/// A part of a message.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Fragment {
    pub payload: Bytes,
    pub is_last: bool,
}

impl Frame {
    pub(crate) fn encode(&self, channel: ChannelId, output: &mut Vec<u8>) {
        let (kind, number, payload): (u8, usize, &[u8]) = match self {
            Frame::Open => (OPEN, 0, &[]),
            Frame::Data(Fragment { payload, is_last }) => (
                if *is_last { LAST_DATA } else { DATA },
                payload.len(),
                payload,
            ),
            Frame::Credit(byte_count) => (CREDIT, *byte_count, &[]),
            Frame::Finish => (FINISH, 0, &[]),
            Frame::Stop => (STOP, 0, &[]),
            Frame::Refuse(reason) => (REFUSE, reason.len(), reason),
            Frame::Switch(lane) => (SWITCH, (*lane).into(), &[]),
        };
        output.put_u32(channel);
        output.put_u8(kind);
        output.put_uint(number as u64, 3);
        output.put_slice(payload);
    }

    pub(crate) async fn read(
        input: &mut (impl AsyncRead + Unpin),
    ) -> Result<(ChannelId, Frame), TransportError> {
        let header = input.read_u64().await?;
        let (channel, kind, number) = (
            (header >> 32) as u32,
            (header >> 24) as u8,
            header as usize & 0xff_ffff,
        );
        let frame = match kind {
            OPEN => Frame::Open,
            DATA | LAST_DATA => {
                let payload = read_payload(input, number, MAX_PAYLOAD_BYTES).await?;
                Frame::Data(Fragment {
                    payload,
                    is_last: kind == LAST_DATA,
                })
            }
            CREDIT => Frame::Credit(number),
            FINISH => Frame::Finish,
            STOP => Frame::Stop,
            REFUSE => Frame::Refuse(read_payload(input, number, MAX_PAYLOAD_BYTES).await?),
            SWITCH if let Ok(lane) = number.try_into() => Frame::Switch(lane),
            _ => {
                return Err(TransportError::Protocol(format!(
                    "unknown frame kind {kind}"
                )));
            }
        };
        Ok((channel, frame))
    }
}

/// Reads `length` bytes, after checking that they are at most `max_length`.
pub(crate) async fn read_payload(
    input: &mut (impl AsyncRead + Unpin),
    length: usize,
    max_length: usize,
) -> Result<Bytes, TransportError> {
    if length > max_length {
        return Err(TransportError::Protocol(format!(
            "a payload of {length} bytes exceeds the limit of {max_length}"
        )));
    }
    let mut payload = Vec::with_capacity(length).limit(length);
    while payload.has_remaining_mut() {
        if input.read_buf(&mut payload).await? == 0 {
            return Err(std::io::Error::from(std::io::ErrorKind::UnexpectedEof).into());
        }
    }
    Ok(payload.into_inner().into())
}
