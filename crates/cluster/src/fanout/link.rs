//! The calling end of a channel to another agent's session.

use super::{Host, Route, Tree};
use crate::liveness::{Signal, watch};
use crate::protocol::{Call, Frame, NodeIndex, ToCallee, ToCaller, Update, Wire, WireError};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use insitu_model::coverage::GapReason;
use std::sync::Arc;
use tokio::sync::Notify;

/// It ends after an error, or once the updates have accounted for each target.
pub(super) type Signals = BoxStream<'static, Signal<Result<Update, GapReason>>>;

/// Carries one call at a time. Between calls it rests in its tree, which keeps the callee's session alive.
pub(super) struct Link {
    host: Arc<dyn Host>,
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
    poll_due: Arc<Notify>,
}

/// Makes `call` on an idle link for `route`, or else on a new one.
pub(super) fn call_route(tree: &Arc<Tree>, route: Route, call: Call) -> Signals {
    let poll_due = Arc::new(Notify::new());
    let exchange = Exchange {
        tree: tree.clone(),
        route,
        outstanding: call.targets.iter().map(|target| target.node).collect(),
        call: Some(call),
        link: None,
        frames: Vec::new(),
        poll_due: poll_due.clone(),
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
    watch(messages.boxed(), poll_due)
}

impl Exchange {
    /// `None` is any other sign of life.
    async fn receive_update(&mut self) -> Result<Option<Update>, GapReason> {
        if let Some(call) = self.call.take() {
            self.send_call(call).await?;
        }
        let host = &self.tree.host;
        let wire = self.link.as_mut().ok_or(GapReason::Failed)?.get_wire();
        let message = receive_part(wire, &self.poll_due).await?;
        host.get_peers()
            .record_answer(self.route.get_first_hop(), self.route.node);
        match message {
            None | Some(ToCaller::Heartbeat) => {}
            Some(ToCaller::NeedInventory) => {
                let message = ToCallee::Inventory(host.export_inventory());
                wire.writer.send(&message).await?;
            }
            Some(ToCaller::Frame(header)) => {
                self.frames
                    .push(Frame::receive(header, &mut wire.reader).await?);
            }
            Some(ToCaller::Refusal(reason)) => return Err(reason),
            Some(ToCaller::Update(mut update)) => {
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
                    block.frames.append(&mut self.frames);
                }
                self.remove_finished_nodes(&update)?;
                return Ok(Some(*update));
            }
        }
        Ok(None)
    }

    async fn send_call(&mut self, call: Call) -> Result<(), GapReason> {
        self.link = self.tree.take_idle_link(self.route);
        if let Some(link) = &mut self.link {
            return Ok(link.get_wire().writer.send(&ToCallee::Call(call)).await?);
        }
        let host = self.tree.host.clone();
        let wire = Some(host.open_link(self.route, call).await?);
        self.link = Some(Link { host, wire });
        Ok(())
    }

    /// Fails if `update` speaks for a node that is not an outstanding target.
    fn remove_finished_nodes(&mut self, update: &Update) -> Result<(), GapReason> {
        let changed = update.liveness.iter().map(|change| &change.0);
        let reports = update.block.iter().flat_map(|block| &block.reports);
        let mut named = changed
            .chain(&update.advanced)
            .chain(reports.map(|report| &report.0));
        if !named.all(|node| self.outstanding.binary_search(node).is_ok()) {
            return Err(GapReason::Failed);
        }
        for node in update.list_finished_nodes() {
            let index = self.outstanding.binary_search(&node);
            self.outstanding
                .remove(index.map_err(|_| GapReason::Failed)?);
        }
        Ok(())
    }
}

async fn receive_part(wire: &mut Wire, poll_due: &Notify) -> Result<Option<ToCaller>, WireError> {
    loop {
        tokio::select! {
            biased;
            message = wire.reader.receive_part() => return message,
            // A callee that has closed the channel may have sent its reply before, so an error is ignored.
            () = poll_due.notified() => drop(wire.writer.send(&ToCallee::Poll).await),
        }
    }
}

impl Link {
    fn get_wire(&mut self) -> &mut Wire {
        self.wire.as_mut().expect("only `drop` takes the wire")
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        if let Some(wire) = self.wire.take() {
            self.host.close_link(wire);
        }
    }
}
