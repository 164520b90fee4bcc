//! Moves frames between a TLS stream and its multiplexer, and gives each channel its two halves.

use crate::frame::{ChannelId, Frame};
use crate::lanes::{LaneReader, LaneWriter, NewLanes};
use crate::multiplexer::Multiplexer;
use crate::socket::Socket;
use crate::{Channel, MAX_MESSAGE_BYTES, Receiver, Sender, TransportError};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::timeout;

/// How long the peer has to read the last frames and close its end.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CHANNELS: usize = 4096;

/// Decides about the channels that the peer opens.
pub(crate) trait ChannelAcceptor {
    fn get_max_message_bytes(&self) -> usize;

    /// An error closes the connection.
    async fn accept_channel(
        &self,
        connection: &Connection,
        id: ChannelId,
    ) -> Result<(), TransportError>;
}

/// The acceptor of the side that connected, whose peer is always a node.
pub(crate) struct NoChannels;

impl ChannelAcceptor for NoChannels {
    fn get_max_message_bytes(&self) -> usize {
        MAX_MESSAGE_BYTES
    }

    async fn accept_channel(&self, _: &Connection, id: ChannelId) -> Result<(), TransportError> {
        Err(TransportError::Protocol(format!(
            "the accepting side opened channel {id}"
        )))
    }
}

#[derive(Clone)]
pub(crate) struct Connection {
    is_loopback: bool,
    received_bytes: Arc<AtomicU64>,
    pub multiplexer: Arc<Mutex<Multiplexer>>,
    /// See [`Sender::request_lanes`].
    pub lanes_requested: Arc<Notify>,
}

impl Connection {
    pub(crate) fn new(socket: &Socket) -> Connection {
        Connection {
            is_loopback: socket.is_loopback(),
            received_bytes: socket.received_bytes.clone(),
            multiplexer: Arc::default(),
            lanes_requested: Arc::default(),
        }
    }

    pub(crate) fn open_channel(&self) -> Result<Channel, TransportError> {
        let mut multiplexer = self.multiplexer.lock();
        multiplexer.check_health()?;
        if multiplexer.get_channel_count() >= MAX_CHANNELS {
            return Err(TransportError::Unreachable(format!(
                "{MAX_CHANNELS} channels to the peer are still open"
            )));
        }
        Ok(self.create_halves(multiplexer.open_channel()))
    }

    /// Registers a channel that the peer opened. Beyond the limit it is closed at once, and `None` is returned.
    pub(crate) fn accept_channel(&self, id: ChannelId) -> Result<Option<Channel>, TransportError> {
        let channel_count = {
            let mut multiplexer = self.multiplexer.lock();
            multiplexer.accept_channel(id)?;
            multiplexer.get_channel_count()
        };
        if channel_count > 4 * MAX_CHANNELS {
            return Err(TransportError::Protocol(format!(
                "more than {MAX_CHANNELS} channels are open"
            )));
        }
        let channel = self.create_halves(id);
        Ok((channel_count <= MAX_CHANNELS).then_some(channel))
    }

    fn create_halves(&self, id: ChannelId) -> Channel {
        Channel {
            sender: Box::new(ChannelSender {
                connection: self.clone(),
                id,
            }),
            receiver: Box::new(ChannelReceiver {
                connection: self.clone(),
                id,
                partial_message: Vec::new(),
            }),
        }
    }

    /// Runs until the connection ends, and fails its remaining channels with the returned cause.
    pub(crate) async fn run(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send,
        new_lanes: NewLanes,
        acceptor: impl ChannelAcceptor,
    ) -> TransportError {
        let (mut reader, mut writer) = new_lanes.split_with_first(stream);
        let mut reading = pin!(self.read_frames(&mut reader, acceptor));
        let Err(error) = tokio::select! {
            biased;
            result = &mut reading => result,
            // The reader has the better cause, such as a TLS alert, and may still have messages to deliver.
            _ = self.write_frames(&mut writer) => timeout(CLOSE_TIMEOUT, reading)
                .await
                .unwrap_or_else(|_| Err(TransportError::Unreachable("the connection is closed".into()))),
        };
        self.multiplexer.lock().fail(error.clone());
        error
    }

    async fn read_frames(
        &self,
        reader: &mut LaneReader<'_>,
        acceptor: impl ChannelAcceptor,
    ) -> Result<std::convert::Infallible, TransportError> {
        loop {
            match Frame::read(&mut reader.current).await? {
                (id, Frame::Open) => acceptor.accept_channel(self, id).await?,
                (id, Frame::Data(fragment)) => {
                    self.multiplexer.lock().handle_data(
                        id,
                        fragment,
                        acceptor.get_max_message_bytes(),
                    )?;
                }
                (id, Frame::Credit(byte_count)) => {
                    self.multiplexer.lock().handle_credit(id, byte_count)
                }
                (id, Frame::Finish) => self.multiplexer.lock().handle_finish(id),
                (id, Frame::Stop) => self.multiplexer.lock().handle_stop(id),
                (_, Frame::Switch(lane)) => reader.switch_lane(lane).await?,
                (_, Frame::Refuse(reason)) => {
                    return Err(TransportError::Unauthorized(
                        String::from_utf8_lossy(&reason).into_owned(),
                    ));
                }
            }
        }
    }

    async fn write_frames(&self, writer: &mut LaneWriter<'_>) -> std::io::Result<()> {
        while let Some(batch) = poll_fn(|context| {
            let limit = writer.get_batch_limit();
            self.multiplexer.lock().poll_batch(context, limit)
        })
        .await
        {
            writer.write_batch(batch).await?;
        }
        writer.shutdown().await
    }
}

/// Tells a peer why it is refused, and waits for it to close: closing first could discard the reason.
pub(crate) async fn send_refusal(mut stream: impl AsyncRead + AsyncWrite + Unpin, reason: &str) {
    let mut frame = Vec::new();
    Frame::Refuse(Bytes::copy_from_slice(reason.as_bytes())).encode(0, &mut frame);
    let exchange = async {
        stream.write_all(&frame).await?;
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    // The connection ends whether or not the reason arrives.
    let _ = timeout(CLOSE_TIMEOUT, exchange).await;
}

struct ChannelSender {
    connection: Connection,
    id: ChannelId,
}

#[async_trait]
impl Sender for ChannelSender {
    fn is_loopback(&self) -> bool {
        self.connection.is_loopback
    }

    fn request_lanes(&self) {
        self.connection.lanes_requested.notify_one();
    }

    async fn send(&mut self, mut message: Bytes) -> Result<(), TransportError> {
        if message.len() > MAX_MESSAGE_BYTES {
            let length = message.len();
            let cause =
                format!("a message of {length} bytes exceeds the limit of {MAX_MESSAGE_BYTES}");
            return Err(TransportError::Protocol(cause));
        }
        poll_fn(|context| {
            self.connection
                .multiplexer
                .lock()
                .poll_send(context, self.id, &mut message)
        })
        .await
    }
}

impl Drop for ChannelSender {
    fn drop(&mut self) {
        self.connection.multiplexer.lock().drop_sender(self.id);
    }
}

struct ChannelReceiver {
    connection: Connection,
    id: ChannelId,
    /// Kept here and not in the future, which makes `receive` safe to cancel.
    partial_message: Vec<u8>,
}

#[async_trait]
impl Receiver for ChannelReceiver {
    fn count_connection_bytes(&self) -> u64 {
        self.connection.received_bytes.load(Ordering::Relaxed)
    }

    async fn receive(&mut self) -> Result<Option<Bytes>, TransportError> {
        while let Some(fragment) = poll_fn(|context| {
            self.connection
                .multiplexer
                .lock()
                .poll_receive(context, self.id)
        })
        .await?
        {
            if fragment.is_last && self.partial_message.is_empty() {
                return Ok(Some(fragment.payload));
            }
            self.partial_message.extend_from_slice(&fragment.payload);
            if fragment.is_last {
                return Ok(Some(std::mem::take(&mut self.partial_message).into()));
            }
        }
        if !self.partial_message.is_empty() {
            return Err(TransportError::Protocol(
                "the channel ended inside a message".into(),
            ));
        }
        Ok(None)
    }
}

impl Drop for ChannelReceiver {
    fn drop(&mut self) {
        self.connection.multiplexer.lock().drop_receiver(self.id);
    }
}
