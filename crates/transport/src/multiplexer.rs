//! The state of one connection's channels: queues, flow control and closing. It does no I/O.
//!
//! Each direction of a channel has a window. The sender spends credit on each fragment, and the receiver returns
//! it when the application takes the fragment. So an unread channel holds one window, and blocks no other.

use crate::TransportError;
use crate::frame::{ChannelId, Fragment, Frame, MAX_PAYLOAD_BYTES};
use bytes::Bytes;
use foldhash::HashMap;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::task::{Context, Poll, Waker};

/// The first window from the side that opened a channel. It bounds what a peer can send unasked.
const REQUEST_WINDOW_BYTES: usize = 128 << 10;
/// The first window in the other direction, so that a usual result needs no round trip for credit.
const REPLY_WINDOW_BYTES: usize = 1 << 20;
/// A window doubles up to this size while the application reads as fast as data arrives.
const MAX_WINDOW_BYTES: usize = 4 << 20;
/// Charged for each fragment beside its length, which bounds the number of small ones.
const FRAGMENT_OVERHEAD_BYTES: usize = 64;
/// `send` waits while a channel has this much that is not written yet.
const MAX_UNSENT_BYTES: usize = 64 << 10;

fn get_cost(payload: &[u8]) -> usize {
    payload.len() + FRAGMENT_OVERHEAD_BYTES
}

fn wake(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

#[derive(Default)]
struct Outbound {
    messages: VecDeque<Bytes>,
    unsent_bytes: usize,
    /// A fragment may be sent while this is positive.
    credit: i64,
    is_dropped: bool,
    /// `Finish` was sent or `Stop` was received.
    is_closed: bool,
    waker: Option<Waker>,
}

#[derive(Default)]
struct Inbound {
    fragments: VecDeque<Fragment>,
    /// The length so far of the message that is arriving.
    message_bytes: usize,
    /// The sender's credit once it has all that was returned.
    credit: i64,
    window_bytes: usize,
    /// Credit that is not returned yet.
    consumed_bytes: usize,
    is_dropped: bool,
    /// `Finish` was received or `Stop` was sent.
    is_closed: bool,
    waker: Option<Waker>,
}

struct ChannelState {
    outbound: Outbound,
    inbound: Inbound,
    needs_open_frame: bool,
    is_scheduled: bool,
}

impl Outbound {
    fn take_frame(&mut self, max_payload_bytes: usize) -> Option<Frame> {
        let Some(message) = self.messages.front_mut() else {
            let needs_finish = self.is_dropped && !self.is_closed;
            self.is_closed |= needs_finish;
            return needs_finish.then_some(Frame::Finish);
        };
        if self.credit <= 0 {
            return None;
        }
        let payload = message.split_to(message.len().min(max_payload_bytes));
        let is_last = message.is_empty();
        self.credit -= get_cost(&payload) as i64;
        self.unsent_bytes -= if is_last {
            get_cost(&payload)
        } else {
            payload.len()
        };
        if is_last {
            self.messages.pop_front();
        }
        if self.unsent_bytes < MAX_UNSENT_BYTES {
            wake(&mut self.waker);
        }
        Some(Frame::Data(Fragment { payload, is_last }))
    }
}

impl Inbound {
    fn has_credit_to_return(&self) -> bool {
        self.consumed_bytes >= self.window_bytes / 2
    }

    fn take_frame(&mut self) -> Option<Frame> {
        if self.is_closed {
            return None;
        }
        if self.is_dropped {
            self.is_closed = true;
            return Some(Frame::Stop);
        }
        if !self.has_credit_to_return() {
            return None;
        }
        let can_grow = self.fragments.is_empty() && self.window_bytes < MAX_WINDOW_BYTES;
        let growth = if can_grow { self.window_bytes } else { 0 };
        let credit = std::mem::take(&mut self.consumed_bytes) + growth;
        self.window_bytes += growth;
        self.credit += credit as i64;
        Some(Frame::Credit(credit))
    }

    fn push_fragment(
        &mut self,
        fragment: Fragment,
        max_message_bytes: usize,
    ) -> Result<(), TransportError> {
        if self.is_dropped {
            return Ok(());
        }
        if self.credit <= 0 || self.is_closed {
            return Err(TransportError::Protocol(
                "data beyond the channel's window or after its end".into(),
            ));
        }
        let message_bytes = self.message_bytes + fragment.payload.len();
        if message_bytes > max_message_bytes {
            return Err(TransportError::Protocol(format!(
                "a message exceeds the limit of {max_message_bytes} bytes"
            )));
        }
        self.message_bytes = if fragment.is_last { 0 } else { message_bytes };
        self.credit -= get_cost(&fragment.payload) as i64;
        self.fragments.push_back(fragment);
        wake(&mut self.waker);
        Ok(())
    }
}

impl ChannelState {
    fn new(is_opener: bool) -> ChannelState {
        let (outbound_bytes, window_bytes) = match is_opener {
            true => (REQUEST_WINDOW_BYTES, REPLY_WINDOW_BYTES),
            false => (REPLY_WINDOW_BYTES, REQUEST_WINDOW_BYTES),
        };
        ChannelState {
            outbound: Outbound {
                credit: outbound_bytes as i64,
                ..Outbound::default()
            },
            inbound: Inbound {
                credit: window_bytes as i64,
                window_bytes,
                ..Inbound::default()
            },
            needs_open_frame: is_opener,
            is_scheduled: false,
        }
    }

    fn take_frame(&mut self, max_payload_bytes: usize) -> Option<Frame> {
        if std::mem::take(&mut self.needs_open_frame) {
            return Some(Frame::Open);
        }
        self.inbound
            .take_frame()
            .or_else(|| self.outbound.take_frame(max_payload_bytes))
    }
}

#[derive(Default)]
pub(crate) struct Multiplexer {
    /// A channel stays until both of its halves are dropped and it has nothing more to send.
    channels: HashMap<ChannelId, ChannelState>,
    /// Channels that may have a frame to send, served in turn.
    schedule: VecDeque<ChannelId>,
    next_channel: ChannelId,
    writer_waker: Option<Waker>,
    is_draining: bool,
    error: Option<TransportError>,
}

impl Multiplexer {
    pub(crate) fn get_channel_count(&self) -> usize {
        self.channels.len()
    }

    pub(crate) fn check_health(&self) -> Result<(), TransportError> {
        self.error.clone().map_or(Ok(()), Err)
    }

    pub(crate) fn open_channel(&mut self) -> ChannelId {
        while self.channels.contains_key(&self.next_channel) {
            self.next_channel = self.next_channel.wrapping_add(1);
        }
        let id = self.next_channel;
        self.next_channel = id.wrapping_add(1);
        self.channels.insert(id, ChannelState::new(true));
        self.schedule_channel(id);
        id
    }

    pub(crate) fn accept_channel(&mut self, id: ChannelId) -> Result<(), TransportError> {
        let Entry::Vacant(entry) = self.channels.entry(id) else {
            return Err(TransportError::Protocol(format!(
                "channel {id} is already open"
            )));
        };
        entry.insert(ChannelState::new(false));
        Ok(())
    }

    fn get_channel(&mut self, id: ChannelId) -> &mut ChannelState {
        self.channels
            .get_mut(&id)
            .expect("a channel stays while it has a half or is scheduled")
    }

    fn schedule_channel(&mut self, id: ChannelId) {
        if !std::mem::replace(&mut self.get_channel(id).is_scheduled, true) {
            self.schedule.push_back(id);
            wake(&mut self.writer_waker);
        }
    }

    /// Takes `message` and queues it once the channel has room.
    pub(crate) fn poll_send(
        &mut self,
        context: &Context<'_>,
        id: ChannelId,
        message: &mut Bytes,
    ) -> Poll<Result<(), TransportError>> {
        self.check_health()?;
        let outbound = &mut self.get_channel(id).outbound;
        if outbound.is_closed {
            return Poll::Ready(Err(TransportError::Unreachable(
                "the peer closed the channel".into(),
            )));
        }
        if outbound.unsent_bytes >= MAX_UNSENT_BYTES {
            outbound.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        outbound.unsent_bytes += get_cost(message);
        outbound.messages.push_back(std::mem::take(message));
        self.schedule_channel(id);
        Poll::Ready(Ok(()))
    }

    /// What arrived before the connection failed is returned before the error.
    pub(crate) fn poll_receive(
        &mut self,
        context: &Context<'_>,
        id: ChannelId,
    ) -> Poll<Result<Option<Fragment>, TransportError>> {
        let inbound = &mut self.get_channel(id).inbound;
        if let Some(fragment) = inbound.fragments.pop_front() {
            inbound.consumed_bytes += get_cost(&fragment.payload);
            if inbound.has_credit_to_return() {
                self.schedule_channel(id);
            }
            return Poll::Ready(Ok(Some(fragment)));
        }
        if inbound.is_closed {
            return Poll::Ready(Ok(None));
        }
        inbound.waker = Some(context.waker().clone());
        self.check_health()?;
        Poll::Pending
    }

    pub(crate) fn drop_sender(&mut self, id: ChannelId) {
        self.get_channel(id).outbound.is_dropped = true;
        self.schedule_channel(id);
    }

    pub(crate) fn drop_receiver(&mut self, id: ChannelId) {
        let inbound = &mut self.get_channel(id).inbound;
        inbound.is_dropped = true;
        inbound.fragments.clear();
        self.schedule_channel(id);
    }

    /// Like the other handlers, ignores an unknown channel: the frame crossed this side's `Stop` or `Finish`.
    pub(crate) fn handle_data(
        &mut self,
        id: ChannelId,
        fragment: Fragment,
        max_message_bytes: usize,
    ) -> Result<(), TransportError> {
        self.channels.get_mut(&id).map_or(Ok(()), |channel| {
            channel.inbound.push_fragment(fragment, max_message_bytes)
        })
    }

    pub(crate) fn handle_credit(&mut self, id: ChannelId, byte_count: usize) {
        let Some(ChannelState { outbound, .. }) = self.channels.get_mut(&id) else {
            return;
        };
        outbound.credit = outbound.credit.saturating_add(byte_count as i64);
        self.schedule_channel(id);
    }

    pub(crate) fn handle_finish(&mut self, id: ChannelId) {
        let Some(ChannelState { inbound, .. }) = self.channels.get_mut(&id) else {
            return;
        };
        inbound.is_closed = true;
        wake(&mut inbound.waker);
    }

    pub(crate) fn handle_stop(&mut self, id: ChannelId) {
        let Some(ChannelState { outbound, .. }) = self.channels.get_mut(&id) else {
            return;
        };
        outbound.is_closed = true;
        outbound.messages.clear();
        wake(&mut outbound.waker);
        self.schedule_channel(id);
    }

    /// Encodes the next frames into one buffer, or returns `None` once the connection has drained. The buffer
    /// exceeds a `limit` by at most a frame's header.
    pub(crate) fn poll_batch(
        &mut self,
        context: &Context<'_>,
        limit: Option<usize>,
    ) -> Poll<Option<Vec<u8>>> {
        let mut batch = Vec::new();
        while batch.len() < limit.unwrap_or(MAX_PAYLOAD_BYTES)
            && let Some(id) = self.schedule.pop_front()
        {
            let channel = self.get_channel(id);
            let max_payload_bytes = limit.map_or(MAX_PAYLOAD_BYTES, |limit| limit - batch.len());
            if let Some(frame) = channel.take_frame(max_payload_bytes) {
                frame.encode(id, &mut batch);
                self.schedule.push_back(id);
            } else if channel.inbound.is_dropped
                && channel.outbound.is_dropped
                && channel.outbound.is_closed
            {
                self.channels.remove(&id);
            } else {
                channel.is_scheduled = false;
            }
        }
        if !batch.is_empty() {
            return Poll::Ready(Some(batch));
        }
        if self.is_draining && self.channels.is_empty() {
            return Poll::Ready(None);
        }
        self.writer_waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// Ends the connection once its channels have ended.
    pub(crate) fn drain(&mut self) {
        self.is_draining = true;
        wake(&mut self.writer_waker);
    }

    pub(crate) fn fail(&mut self, error: TransportError) {
        self.error.get_or_insert(error);
        for channel in self.channels.values_mut() {
            wake(&mut channel.inbound.waker);
            wake(&mut channel.outbound.waker);
        }
    }
}
