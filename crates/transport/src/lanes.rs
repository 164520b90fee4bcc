//! Spreads one connection's frames over several TCP connections, its *lanes*.
//!
//! After a pause, TCP sends only 10 packets in its first round trip, and no option of an unprivileged socket changes
//! that. Half a megabyte then takes six round trips on one lane, and one on 48. The frames keep their order: the sender
//! fills one lane's initial window, and ends it with a [`Frame::Switch`] to the next. `journal/design/routes.md` has the figures.

use crate::TransportError;
use crate::frame::Frame;
use crate::socket::Socket;
use crate::tls::{HANDSHAKE_TIMEOUT, run_with_timeout};
use foldhash::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio_rustls::TlsStream;

/// With the first, which made the connection and has ID 0.
pub(crate) const LANE_COUNT: LaneId = 48;
const INITIAL_WINDOW_PACKETS: usize = 10;
/// The payload of a packet of 1,500 bytes, less the headers of a tunnel.
const PACKET_BYTES: usize = 1_380;
/// What a write adds to its payload: a frame's header, a switch, and a TLS record's header and tag.
const WRITE_OVERHEAD_BYTES: usize = 48;

pub(crate) type LaneId = u8;
/// Names a connection to its later lanes. Only its two ends know it.
pub(crate) type ConnectionToken = [u8; 16];

type Reader<'a> = Box<dyn AsyncRead + Send + Unpin + 'a>;
type Writer<'a> = Box<dyn AsyncWrite + Send + Unpin + 'a>;

/// Adds lanes to a running connection.
#[derive(Clone)]
pub(crate) struct LaneAdder {
    readers: mpsc::Sender<(LaneId, Reader<'static>)>,
    writers: mpsc::Sender<(LaneId, Writer<'static>)>,
    received_bytes: Arc<AtomicU64>,
}

/// The lanes that a [`LaneAdder`] has added, and that their connection has not taken yet.
pub(crate) struct NewLanes {
    readers: mpsc::Receiver<(LaneId, Reader<'static>)>,
    writers: mpsc::Receiver<(LaneId, Writer<'static>)>,
}

pub(crate) struct LaneReader<'a> {
    pub current: Reader<'a>,
    current_id: LaneId,
    others: HashMap<LaneId, Reader<'a>>,
    new_lanes: mpsc::Receiver<(LaneId, Reader<'static>)>,
}

pub(crate) struct LaneWriter<'a> {
    lanes: Vec<(LaneId, Writer<'a>)>,
    current_index: usize,
    /// Since the switch to the current lane.
    packet_count: usize,
    new_lanes: mpsc::Receiver<(LaneId, Writer<'static>)>,
}

/// The token of the connection whose first lane is `stream`.
pub(crate) fn derive_token(stream: &TlsStream<Socket>) -> Result<ConnectionToken, TransportError> {
    const LABEL: &[u8] = b"EXPORTER-insitu-lanes";
    let token = ConnectionToken::default();
    Ok(match stream {
        TlsStream::Client(stream) => stream
            .get_ref()
            .1
            .export_keying_material(token, LABEL, None)?,
        TlsStream::Server(stream) => stream
            .get_ref()
            .1
            .export_keying_material(token, LABEL, None)?,
    })
}

impl LaneAdder {
    /// `socket` is that of the first lane.
    pub fn create_queue(socket: &Socket) -> (LaneAdder, NewLanes) {
        let (reader_sender, readers) = mpsc::channel(LANE_COUNT.into());
        let (writer_sender, writers) = mpsc::channel(LANE_COUNT.into());
        let adder = LaneAdder {
            readers: reader_sender,
            writers: writer_sender,
            received_bytes: socket.received_bytes.clone(),
        };
        (adder, NewLanes { readers, writers })
    }

    /// Closes `stream` if the connection has ended.
    pub fn add_lane(&self, id: LaneId, mut stream: TlsStream<Socket>) {
        stream.get_mut().0.received_bytes = self.received_bytes.clone();
        let (reader, writer) = tokio::io::split(stream);
        if self.readers.try_send((id, Box::new(reader))).is_ok() {
            self.writers.try_send((id, Box::new(writer))).ok();
        }
    }
}

impl NewLanes {
    pub fn split_with_first<'a>(
        self,
        first: impl AsyncRead + AsyncWrite + Send + 'a,
    ) -> (LaneReader<'a>, LaneWriter<'a>) {
        let (reader, writer) = tokio::io::split(first);
        let reader = LaneReader {
            current: Box::new(reader),
            current_id: 0,
            others: HashMap::default(),
            new_lanes: self.readers,
        };
        let writer = LaneWriter {
            lanes: vec![(0, Box::new(writer))],
            current_index: 0,
            packet_count: 0,
            new_lanes: self.writers,
        };
        (reader, writer)
    }
}

impl LaneReader<'_> {
    /// Waits if the peer has added lane `id` before this side.
    pub async fn switch_lane(&mut self, id: LaneId) -> Result<(), TransportError> {
        let take_lane = async {
            loop {
                if let Some(reader) = self.others.remove(&id) {
                    return Ok(reader);
                }
                let unknown = || TransportError::Protocol(format!("there is no lane {id}"));
                let (new_id, reader) = self.new_lanes.recv().await.ok_or_else(unknown)?;
                self.others.insert(new_id, reader);
            }
        };
        let reader =
            run_with_timeout::<_, TransportError>("a lane", HANDSHAKE_TIMEOUT, take_lane).await?;
        let previous_id = std::mem::replace(&mut self.current_id, id);
        let previous = std::mem::replace(&mut self.current, reader);
        self.others.insert(previous_id, previous);
        Ok(())
    }
}

impl LaneWriter<'_> {
    /// What the current lane's initial window still holds. `None` while there is only one lane.
    pub fn get_batch_limit(&mut self) -> Option<usize> {
        while self.lanes.len() < LANE_COUNT.into()
            && let Ok((id, writer)) = self.new_lanes.try_recv()
        {
            self.lanes.push((id, writer));
        }
        let free_bytes = (INITIAL_WINDOW_PACKETS - self.packet_count) * PACKET_BYTES;
        (self.lanes.len() > 1).then_some(free_bytes - WRITE_OVERHEAD_BYTES)
    }

    /// `batch` holds whole frames.
    pub async fn write_batch(&mut self, mut batch: Vec<u8>) -> io::Result<()> {
        let index = self.current_index;
        if self.lanes.len() > 1 {
            self.packet_count += (batch.len() + WRITE_OVERHEAD_BYTES).div_ceil(PACKET_BYTES);
        }
        if self.packet_count >= INITIAL_WINDOW_PACKETS {
            self.packet_count = 0;
            self.current_index = (index + 1) % self.lanes.len();
            Frame::Switch(self.lanes[self.current_index].0).encode(0, &mut batch);
        }
        let writer = &mut self.lanes[index].1;
        writer.write_all(&batch).await?;
        writer.flush().await
    }

    /// Ends the lane that the peer reads last.
    pub async fn shutdown(&mut self) -> io::Result<()> {
        self.lanes[self.current_index].1.shutdown().await
    }
}
