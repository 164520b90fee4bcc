//! The calling end of a channel to another agent's session.

use super::{Host, Route, Tree};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use insitu_model::coverage::GapReason;
use insitu_protocol::timeouts::MIN_POLL_PERIOD;
use insitu_protocol::watch::{Pacing, Signal, watch};
use insitu_protocol::{
    Call, Frame, FrameHeader, NodeIndex, ToCallee, ToCaller, Update, Wire, WireError,
};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::sleep;

/// From this distance to a gateway on, TCP's slow start costs a query more than further connections do.
const MIN_LANE_ROUND_TRIP: Duration = Duration::from_millis(10);

/// It ends after an error, or once the updates have accounted for each target.
pub(super) type Signals = BoxStream<'static, Signal<Result<Update, GapReason>>>;

/// Carries one call at a time. Between calls it rests in its tree, which keeps the callee's session alive.
pub(super) struct Link {
    host: Arc<dyn Host>,
    callee: NodeIndex,
    /// `None` only while the link is dropped.
    wire: Option<Wire>,
}

/// One call on a link.
struct Exchange {
    tree: Arc<Tree>,
    route: Route,
    /// `None` once it has been sent.
    call: Option<Call>,
    link: Option<Link>,
    /// In increasing order.
    outstanding: Vec<NodeIndex>,
    /// The frames of the next block.
    frames: Vec<Frame>,
    /// Their size.
    frame_bytes: usize,
    /// Announces the frame that comes next.
    frame_header: Option<FrameHeader>,
    poll_due: Arc<Notify>,
    /// Those of a [`ToCaller::Offer`] that is not accepted yet.
    offered_bytes: Option<u64>,
    /// From [`Host::reserve_transfer`], until the accepted update has arrived.
    transfer: Option<tokio::sync::watch::Sender<()>>,
}

enum Part {
    Message(ToCaller),
    Frame(Frame),
}

/// Makes `call` on an idle link for `route`, or else on a new one.
pub(super) fn call_route(
    tree: &Arc<Tree>,
    route: Route,
    call: Call,
    max_poll_period: Duration,
    is_stalled: Arc<AtomicBool>,
) -> Signals {
    let mut pacing = Pacing {
        take_lease: None,
        is_stalled,
    };
    // An owner without polls gives up its memory.
    if route.forwarder.is_none() && !call.is_for_owner() {
        let host = tree.host.clone();
        pacing.take_lease = Some(Box::new(move || host.take_lease(route.node)));
    }
    let poll_due = Arc::new(Notify::new());
    let exchange = Exchange {
        tree: tree.clone(),
        route,
        outstanding: call.targets.iter().map(|target| target.node).collect(),
        call: Some(call),
        link: None,
        frames: Vec::new(),
        frame_bytes: 0,
        frame_header: None,
        poll_due: poll_due.clone(),
        offered_bytes: None,
        transfer: None,
    };
    let messages = stream::unfold(Some(exchange), async |exchange| {
        let mut exchange = exchange?;
        let message = exchange.receive_update().await.transpose();
        if let Some(Err(_)) = message {
            return Some((message, None));
        }
        if exchange.outstanding.is_empty() {
            exchange.tree.add_idle_link(exchange.route, exchange.link?);
            return Some((message, None));
        }
        Some((message, Some(exchange)))
    });
    watch(messages.boxed(), poll_due, max_poll_period, pacing)
}

impl Exchange {
    /// `None` is any other sign of life.
    async fn receive_update(&mut self) -> Result<Option<Update>, GapReason> {
        if let Some(call) = self.call.take() {
            self.send_call(call).await?;
        }
        let host = &self.tree.host;
        let wire = self.link.as_mut().ok_or(GapReason::Failed)?.get_wire();
        let is_direct = self.route.forwarder.is_none();
        let part = loop {
            tokio::select! {
                biased;
                transfer = wait_for_transfer(&**host, self.offered_bytes) => self.transfer = Some(transfer),
                part = receive_part(wire, self.frame_header, &self.poll_due, is_direct) => break part?,
            }
            self.offered_bytes = None;
            wire.writer.send(&ToCallee::Accept).await?;
        };
        if let Some(transfer) = &self.transfer {
            transfer.send_replace(());
        }
        host.get_peers()
            .record_answer(self.route.get_first_hop(), self.route.node);
        let message = match part {
            Some(Part::Message(message)) => Some(message),
            Some(Part::Frame(mut frame)) => {
                self.frame_header = None;
                self.tree.charge_frame(&mut frame, self.frame_bytes)?;
                self.frame_bytes += frame.bytes.len();
                self.frames.push(frame);
                None
            }
            None => None,
        };
        match message {
            None | Some(ToCaller::Heartbeat | ToCaller::Reached(_)) => {}
            Some(ToCaller::NeedInventory) => {
                let message = ToCallee::Inventory(host.export_inventory(0));
                wire.writer.send(&message).await?;
            }
            Some(ToCaller::NeedUpdate(serial)) => {
                let message = ToCallee::Inventory(host.export_inventory(serial));
                wire.writer.send(&message).await?;
            }
            Some(ToCaller::NeedAge) => {
                let message = ToCallee::Age(host.measure_min_query_age());
                wire.writer.send(&message).await?;
            }
            Some(ToCaller::Frame(header)) => self.frame_header = Some(header),
            Some(ToCaller::Refusal(reason)) => return Err(reason),
            Some(ToCaller::Offer(byte_count)) => self.offered_bytes = Some(byte_count),
            Some(ToCaller::Update(mut update)) => {
                self.transfer = None;
                let sent_bytes = std::mem::take(&mut wire.writer.byte_count);
                let received_bytes = std::mem::take(&mut wire.reader.byte_count);
                let counts = &mut update.usage.received_bytes;
                counts.push((self.route.node, sent_bytes));
                counts.push((host.get_own_node(), received_bytes));
                counts.extend(
                    self.route
                        .forwarder
                        .map(|node| (node, sent_bytes + received_bytes)),
                );
                if let Some(block) = &mut update.block {
                    (block.frames.iter_mut())
                        .try_for_each(|frame| self.tree.charge_frame(frame, 0))?;
                    self.frame_bytes = 0;
                    block.frames.append(&mut self.frames);
                }
                self.remove_finished_nodes(&update)?;
                return Ok(Some(*update));
            }
        }
        Ok(None)
    }

    async fn send_call(&mut self, mut call: Call) -> Result<(), GapReason> {
        (self.tree.host).authorize_call(self.route, &mut call, self.tree.is_root());
        // An abandoned call closes its link, so an owner gets another than the one that must carry the query's end.
        if !call.is_for_owner() {
            self.link = self.tree.take_idle_link(self.route);
        }
        if let Some(link) = &mut self.link {
            return Ok(link
                .get_wire()
                .writer
                .send_call(&ToCallee::Call(call))
                .await?);
        }
        let host = self.tree.host.clone();
        let round_trip = host.get_peers().get_round_trip(self.route.get_first_hop());
        let needs_lanes = call.is_regional && round_trip >= MIN_LANE_ROUND_TRIP;
        let wire = host.open_link(self.route, call).await?;
        if needs_lanes {
            wire.writer.request_lanes();
        }
        let wire = Some(wire);
        self.link = Some(Link {
            host,
            callee: self.route.node,
            wire,
        });
        Ok(())
    }

    /// Fails if `update` speaks for a node that is not an outstanding target.
    fn remove_finished_nodes(&mut self, update: &Update) -> Result<(), GapReason> {
        let changed = update.liveness.iter().map(|change| &change.0);
        let reports = update.block.iter().flat_map(|block| &block.reports);
        let mut named = changed
            .chain(&update.advanced)
            .chain(&update.slow)
            .chain(reports.map(|report| &report.0));
        if !named.all(|node| self.outstanding.binary_search(node).is_ok()) {
            return Err(GapReason::Failed);
        }
        let mut finished = Vec::from_iter(update.list_finished_nodes());
        finished.sort_unstable();
        let mut finished = finished.into_iter().peekable();
        (self.outstanding).retain(|node| finished.next_if_eq(node).is_none());
        finished.next().map_or(Ok(()), |_| Err(GapReason::Failed))
    }
}

/// Never returns without `offered_bytes`. It joins no queue, where a call that nothing polls would get memory.
async fn wait_for_transfer(
    host: &dyn Host,
    offered_bytes: Option<u64>,
) -> tokio::sync::watch::Sender<()> {
    let Some(byte_count) = offered_bytes else {
        return std::future::pending().await;
    };
    loop {
        if let Some(transfer) = host.reserve_transfer(byte_count) {
            return transfer;
        }
        sleep(MIN_POLL_PERIOD).await;
    }
}

/// Receives the next message, or the frame of `frame_header`, and sends the polls that fall due. `None` is a sign of
/// life: a chunk of a message, or, if `is_direct`, any bytes on the connection while a poll is unanswered. On a long or
/// slow link, the heartbeat can wait behind other data for several round trips.
async fn receive_part(
    wire: &mut Wire,
    frame_header: Option<FrameHeader>,
    poll_due: &Notify,
    is_direct: bool,
) -> Result<Option<Part>, WireError> {
    let mut bytes_at_poll = None;
    loop {
        let receive = async {
            Ok(match frame_header {
                Some(header) => Some(Part::Frame(Frame::receive(header, &mut wire.reader).await?)),
                None => wire.reader.receive_part().await?.map(Part::Message),
            })
        };
        let is_poll_due = tokio::select! {
            biased;
            part = receive => return part,
            () = poll_due.notified() => true,
            () = sleep(MIN_POLL_PERIOD), if is_direct && bytes_at_poll.is_some() => false,
        };
        let byte_count = wire.reader.count_connection_bytes();
        if is_poll_due {
            bytes_at_poll = Some(byte_count);
            // A callee that has closed the channel may have sent its reply before, so an error is ignored.
            wire.writer.send(&ToCallee::Poll).await.ok();
        } else if bytes_at_poll != Some(byte_count) {
            return Ok(None);
        }
    }
}

impl Link {
    /// For an idle link, on which only the end of its channel can arrive.
    pub fn is_open(&mut self) -> bool {
        let receive = tokio::task::unconstrained(self.get_wire().reader.receive_frame());
        receive.now_or_never().is_none()
    }

    fn get_wire(&mut self) -> &mut Wire {
        self.wire.as_mut().expect("only `drop` takes the wire")
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        if let Some(wire) = self.wire.take() {
            self.host.close_link(self.callee, wire);
        }
    }
}
