//! The calling end of a channel to another agent's session.

use super::CallControl;
use super::stall::{get_earlier_wait, wait_for_stall};
use crate::agent::session::Session;
use crate::protocol::{
    Batch, Call, Hello, NodeIndex, Open, Poll, Reply, Task, ToCallee, ToCaller, TraceLines, Wire,
    WireError,
};
use crate::runtime::{to_duration, to_micros};
use crate::timing::{Silence, Ticker, run_until};
use insitu_model::coverage::GapReason;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const END_TIMEOUT: Duration = Duration::from_secs(5);

/// It is opened by its first call and lasts through the query's rounds, so the request is sent once.
pub(crate) struct Link {
    session: Arc<Session>,
    pub node: NodeIndex,
    /// The peer that copies the messages, if `node` is not a peer.
    pub forwarder: Option<NodeIndex>,
    wire: Option<Wire>,
}

impl Link {
    pub fn new(session: &Arc<Session>, node: NodeIndex) -> Link {
        Link {
            session: session.clone(),
            node,
            forwarder: None,
            wire: None,
        }
    }

    /// A link for a role that another node could take, over connections that already exist. `None` if the
    /// node or both of its forwarders are retired, suspects or in `lost`.
    pub fn route(session: &Arc<Session>, node: NodeIndex, lost: &[NodeIndex]) -> Option<Link> {
        let is_usable = |&node: &NodeIndex| {
            session.get_nodes()[node as usize].retired.is_none()
                && session.agent.peers.is_fit_for_role(node)
                && !lost.contains(&node)
        };
        let mut link = Link::new(session, Some(node).filter(is_usable)?);
        if !session.grid.are_peers(session.own_node, node) {
            link.forwarder = Some(
                session
                    .grid
                    .get_forwarders(session.own_node, node)
                    .into_iter()
                    .find(is_usable)?,
            );
        }
        Some(link)
    }

    pub fn has_suspect_hop(&self) -> bool {
        self.session
            .agent
            .peers
            .is_suspect(self.forwarder.unwrap_or(self.node))
    }

    /// Calls a node for its own logs, which no other node has, so it is awaited for as long as it is heard.
    pub async fn call_leaf(
        &mut self,
        call: Call,
        control: &CallControl,
    ) -> Result<Reply, GapReason> {
        let (session, node, silence) = (self.session.clone(), self.node, Silence::default());
        silence.add(get_earlier_wait(&call, node, session.timing));
        tokio::select! {
            biased;
            result = self.call(call, control, &silence, session.timing.get_leaf_poll_period()) => result,
            () = control.stop.cancelled() => Err(GapReason::Deadline),
            () = wait_for_stall(&session, control, node, &silence) => Err(GapReason::Stalled),
        }
    }

    /// Waits for the reply without a timeout, and resets `silence` on every message.
    pub async fn call(
        &mut self,
        call: Call,
        control: &CallControl,
        silence: &Silence,
        poll_period: Duration,
    ) -> Result<Reply, GapReason> {
        let (session, node, first_target) = (self.session.clone(), self.node, call.targets[0]);
        let wire = self.send_call(call).await?;
        let mut poller = Poller::new(control, silence, poll_period);
        let (mut batches, mut trace_lines) = (Vec::new(), TraceLines::default());
        loop {
            let message = poller.receive_part(wire).await?;
            session.agent.peers.clear_suspect(node);
            match message {
                None => {}
                Some(ToCaller::Heartbeat { pending, silences }) => {
                    control.update_branch(first_target, pending);
                    silences.into_iter().for_each(|(node, silence)| {
                        control.report_silence(node, to_duration(silence))
                    });
                }
                Some(ToCaller::NeedInventory) => {
                    let signed_inventory = session.agent.verifier.export_inventory().into();
                    wire.writer
                        .send(&ToCallee::Inventory(signed_inventory))
                        .await?;
                }
                Some(ToCaller::Batch(node)) => batches.push(Batch {
                    node,
                    bytes: wire.reader.receive_frame().await?,
                }),
                Some(ToCaller::TraceLines(lines)) => trace_lines.merge(lines),
                Some(ToCaller::Refusal(reason)) => return Err(reason),
                Some(ToCaller::Reply(mut reply)) => {
                    reply.output.batches.append(&mut batches);
                    // A node may fail after it has sent some of its batches.
                    reply
                        .output
                        .batches
                        .retain(|batch| reply.lost.iter().all(|lost| lost.0 != batch.node));
                    reply.output.trace_lines.merge(trace_lines);
                    self.move_byte_counts(&mut reply);
                    return Ok(*reply);
                }
            }
        }
    }

    async fn send_call(&mut self, call: Call) -> Result<&mut Wire, GapReason> {
        let session = &self.session;
        match &mut self.wire {
            Some(wire) => {
                wire.writer.send(&ToCallee::Call(call)).await?;
                Ok(wire)
            }
            no_wire @ None => {
                let first_hop = self.forwarder.unwrap_or(self.node);
                let wire = no_wire.insert(
                    session
                        .agent
                        .open_wire(&session.inventory, first_hop)
                        .await?,
                );
                // A probe would give a node that has restarted since its reply a second snapshot.
                let may_start = call.number == 0 && !matches!(call.task, Task::Probe);
                let start = may_start.then(|| session.start.clone());
                let forward_to = self.forwarder.map(|_| self.node);
                let open = Open {
                    query_id: session.query.id,
                    forward_to,
                    start,
                    call,
                };
                wire.writer.send(&Hello::Open(Box::new(open))).await?;
                Ok(wire)
            }
        }
    }

    /// Adds the bytes that have crossed this link since its last reply to `reply`.
    fn move_byte_counts(&mut self, reply: &mut Reply) {
        let Some(wire) = &mut self.wire else { return };
        let sent = std::mem::take(&mut wire.writer.byte_count);
        let received = std::mem::take(&mut wire.reader.byte_count);
        reply
            .received_bytes
            .extend([(self.node, sent), (self.session.own_node, received)]);
        reply
            .received_bytes
            .extend(self.forwarder.map(|node| (node, sent + received)));
    }
}

/// Sends the polls and the stop of one call while its caller waits for a message.
struct Poller<'a> {
    control: &'a CallControl,
    silence: &'a Silence,
    ticker: Ticker,
    last_message: Option<Instant>,
    is_stop_sent: bool,
}

impl<'a> Poller<'a> {
    fn new(control: &'a CallControl, silence: &'a Silence, period: Duration) -> Poller<'a> {
        Poller {
            control,
            silence,
            ticker: Ticker::new(period),
            last_message: None,
            is_stop_sent: false,
        }
    }

    async fn receive_part(&mut self, wire: &mut Wire) -> Result<Option<ToCaller>, WireError> {
        loop {
            let request = tokio::select! {
                biased;
                message = wire.reader.receive_part() => {
                    self.silence.reset();
                    self.last_message = Some(Instant::now());
                    return message;
                }
                () = self.control.stop.cancelled(), if !self.is_stop_sent => {
                    self.is_stop_sent = true;
                    ToCallee::Stop
                }
                _ = self.ticker.tick() => {
                    ToCallee::Poll(Poll { silence: self.last_message.map(|time| to_micros(time.elapsed())) })
                }
            };
            // A callee that has closed the channel may have sent its reply before.
            wire.writer.send(&request).await.ok();
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        if let (Some(mut wire), Some(stalled)) =
            (self.wire.take(), self.session.stalled_nodes.get())
        {
            let end = ToCallee::End {
                stalled: stalled.clone(),
            };
            self.session.agent.spawn(async move {
                run_until(wire.writer.send(&end), tokio::time::sleep(END_TIMEOUT)).await;
            });
        }
    }
}
