//! The calling end of a channel to another agent's session.

use super::CallControl;
use crate::agent::session::Session;
use crate::protocol::{Batch, Call, Hello, NodeIndex, Open, Poll, Reply, ToCallee, ToCaller, Wire};
use crate::runtime::to_duration;
use crate::timing::{SUSPECT_TIMEOUT, Silence, Ticker, Timing, run_until};
use insitu_query::coverage::GapReason;
use std::sync::Arc;
use std::time::Duration;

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
        Link { session: session.clone(), node, forwarder: None, wire: None }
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
            link.forwarder =
                Some(session.grid.get_forwarders(session.own_node, node).into_iter().find(is_usable)?);
        }
        Some(link)
    }

    pub fn has_suspect_hop(&self) -> bool {
        self.session.agent.peers.is_suspect(self.forwarder.unwrap_or(self.node))
    }

    /// Calls a node for its own logs, which no other node has, so it is awaited for as long as it is heard.
    pub async fn call_leaf(&mut self, call: Call, control: &CallControl) -> Result<Reply, GapReason> {
        let (session, node, silence) = (self.session.clone(), self.node, Silence::default());
        silence.add(get_earlier_wait(&call, node, session.timing));
        tokio::select! {
            biased;
            result = self.call(call, control, &silence, session.timing.get_leaf_poll_period()) => result,
            () = control.stop.cancelled() => Err(GapReason::Deadline),
            () = wait_for_stall(&session, node, &silence) => Err(GapReason::Stalled),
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
        let first_target = call.targets[0];
        let wire = match &mut self.wire {
            Some(wire) => {
                wire.writer.send(&ToCallee::Call(call)).await?;
                wire
            }
            None => {
                let first_hop = self.forwarder.unwrap_or(self.node);
                let wire = self.session.agent.open_wire(&self.session.inventory, first_hop).await?;
                let wire = self.wire.insert(wire);
                let start = (call.number == 0).then(|| self.session.start.clone());
                let forward_to = self.forwarder.map(|_| self.node);
                let open = Open { query_id: self.session.query.id, forward_to, start, call };
                wire.writer.send(&Hello::Open(Box::new(open))).await?;
                wire
            }
        };
        let (mut batches, mut trace_lines) = (Vec::new(), Vec::new());
        let (mut is_stop_sent, mut poll_ticker) = (false, Ticker::new(poll_period));
        loop {
            let message = tokio::select! {
                            biased;
                            message = wire.reader.receive_part() => message?,
                            () = control.stop.cancelled(), if !is_stop_sent => {
                                is_stop_sent = true;
                                wire.writer.send(&ToCallee::Stop).await.ok();
                                continue;
                            }
                            _ = poll_ticker.tick() => {
                                let is_heard = silence.get_duration() < self.session.timing.hedge_delay;
            wire.writer.send(&ToCallee::Poll(Poll { is_heard })).await.ok();
                                continue;
                            }
                        };
            silence.reset();
            self.session.agent.peers.clear_suspect(self.node);
            match message {
                None => {}
                Some(ToCaller::Heartbeat(pending)) => control.update_branch(first_target, pending),
                Some(ToCaller::NeedInventory) => {
                    let signed_inventory = self.session.agent.verifier.export_inventory().into();
                    wire.writer.send(&ToCallee::Inventory(signed_inventory)).await?;
                }
                Some(ToCaller::Batch(node)) => {
                    batches.push(Batch { node, bytes: wire.reader.receive_frame().await? })
                }
                Some(ToCaller::TraceLines(lines)) => trace_lines.extend(lines),
                Some(ToCaller::Refusal(reason)) => return Err(reason),
                Some(ToCaller::Reply(mut reply)) => {
                    let sent = std::mem::take(&mut wire.writer.byte_count);
                    let received = std::mem::take(&mut wire.reader.byte_count);
                    reply.received_bytes.extend([(self.node, sent), (self.session.own_node, received)]);
                    reply.received_bytes.extend(self.forwarder.map(|node| (node, sent + received)));
                    reply.output.batches.append(&mut batches);
                    reply.output.add_trace_lines(trace_lines);
                    return Ok(*reply);
                }
            }
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        if let (Some(mut wire), Some(stalled)) = (self.wire.take(), self.session.stalled_nodes.get()) {
            let end = ToCallee::End { stalled: stalled.clone() };
            self.session.agent.spawn(async move {
                run_until(wire.writer.send(&end), tokio::time::sleep(END_TIMEOUT)).await;
            });
        }
    }
}

/// The part of the stall timeout of `node` that earlier callers have used up.
fn get_earlier_wait(call: &Call, node: NodeIndex, timing: Timing) -> Duration {
    let waits = call.silences.iter().filter(|entry| entry.0 == node).map(|entry| to_duration(entry.1));
    // After several hedges, every node gets less time, so that the query as a whole stays within a second.
    let min_wait = if call.silences.len() > 1 { timing.hedge_delay } else { Duration::ZERO };
    // The earlier callers may have had a broken path, so the node keeps time for two polls.
    waits.fold(min_wait, Duration::max).min(timing.stall_timeout * 3 / 5)
}

async fn wait_for_stall(session: &Session, node: NodeIndex, silence: &Silence) {
    let (peers, timing) = (&session.agent.peers, session.timing);
    let mut ticker =
        Ticker::new(if peers.is_suspect(node) { SUSPECT_TIMEOUT / 2 } else { timing.tick_period });
    let mut own_wait = Duration::ZERO;
    while own_wait < SUSPECT_TIMEOUT
        || silence.get_duration() + peers.get_silence(node) < timing.stall_timeout
    {
        let elapsed = ticker.tick().await;
        if session.is_connected() {
            own_wait += elapsed;
            silence.add(elapsed);
        }
    }
    peers.add_suspect(node, timing.stall_timeout);
}
