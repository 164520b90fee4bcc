//! The receiving end of a link: runs each call of another agent, as a leaf, a relay, an owner or a forwarder.

use super::session::{Refusal, Session, VerifiedQuery};
use super::sessions::Attachment;
use super::{Agent, find_node};
use crate::fanout::{CallControl, Tree};
use crate::owner::join_partition;
use crate::protocol::{
    Batch, Call, Hello, NodeIndex, Open, Reply, Start, Task, ToCallee, ToCaller, Wire, WireError,
    WireWriter,
};
use crate::runtime::to_duration;
use crate::timing::run_until;
use insitu_model::coverage::GapReason;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{sleep, timeout};

/// How long a session outlives a link that closed without an end, so that a new relay finds the snapshot.
const LINGER_DURATION: Duration = Duration::from_secs(10);
/// How long a link outlives its query's timeout, which covers the rounds that follow the deadline.
const IDLE_MARGIN: Duration = Duration::from_secs(5);
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn serve_caller(agent: &Arc<Agent>, caller: &str, mut open: Open, mut wire: Wire) {
    if let Some(start) = &mut open.start {
        start.clock_offset = agent.compose_offset(caller, start.clock_offset.take());
    }
    if let Some(callee) = open.forward_to.take() {
        forward_link(agent, callee, open, wire).await.ok();
        return;
    }
    let attachment = match (agent.sessions.attach(open.query_id), open.start) {
        (Some(attachment), _) => Ok(attachment),
        (None, Some(start)) => open_session(agent, open.query_id, start, &mut wire)
            .await
            .map_err(|refusal| {
                agent.record_refusal(caller, &refusal.cause);
                refusal.reason
            }),
        // This agent has restarted since the first round, and the snapshot is gone.
        (None, None) => Err(GapReason::Unreachable),
    };
    match attachment {
        Ok(attachment) => serve_session(attachment, caller, open.call, wire).await,
        Err(reason) => wire
            .writer
            .send(&ToCaller::Refusal(reason))
            .await
            .unwrap_or_default(),
    }
}

async fn forward_link(
    agent: &Agent,
    callee: NodeIndex,
    open: Open,
    mut inbound: Wire,
) -> Result<(), GapReason> {
    let mut outbound = agent
        .open_wire(&agent.verifier.get_inventory(), callee)
        .await?;
    outbound.writer.send(&Hello::Open(Box::new(open))).await?;
    run_until(
        inbound.reader.copy_to(&mut outbound.writer),
        outbound.reader.copy_to(&mut inbound.writer),
    )
    .await;
    Ok(())
}

async fn open_session(
    agent: &Arc<Agent>,
    query_id: u64,
    start: Start,
    wire: &mut Wire,
) -> Result<Attachment, Refusal> {
    if start.parameters.inventory.serial > agent.verifier.get_inventory().serial
        && wire.writer.send(&ToCaller::NeedInventory).await.is_ok()
        && let Ok(Ok(ToCallee::Inventory(signed))) =
            timeout(INVENTORY_TIMEOUT, wire.reader.receive()).await
    {
        agent.membership.import_inventory(&signed);
    }
    let verified = VerifiedQuery::verify(agent, &start.signed_query).map_err(|mut refusal| {
        let started = start.parameters.started;
        if refusal.reason == GapReason::Unauthorized
            && agent
                .verifier
                .verify_request(&start.signed_query, started)
                .is_ok()
            && agent.runtime.get_time().saturating_sub(started) > agent.config.clock_skew
        {
            refusal.reason = GapReason::Clock;
        }
        refusal
    })?;
    if verified.query.id != query_id {
        return Err(Refusal::new(
            GapReason::Unauthorized,
            "the query ID differs from the signed one",
        ));
    }
    Session::open(agent, verified, start, None)
}

async fn serve_session(attachment: Attachment, caller: &str, first_call: Call, wire: Wire) {
    let session = attachment.session.clone();
    let mut callee = Callee {
        session: &session,
        caller,
        wire,
        tree: Tree::new(&session, true),
        has_replied: false,
    };
    run_until(callee.serve_calls(first_call), session.ended.cancelled()).await;
    let has_replied = callee.has_replied;
    drop((callee, attachment));
    if has_replied && !session.ended.is_cancelled() {
        session.agent.sessions.mark_used(&session);
        run_until(session.ended.cancelled(), sleep(LINGER_DURATION)).await;
    }
}

struct Callee<'a> {
    session: &'a Arc<Session>,
    caller: &'a str,
    wire: Wire,
    tree: Tree,
    has_replied: bool,
}

impl Callee<'_> {
    /// Returns when the link or the query has ended.
    async fn serve_calls(&mut self, mut call: Call) -> Option<()> {
        loop {
            let result = self.run_call(&call).await?;
            let send = send_result(&mut self.wire.writer, result);
            // If the caller has gone, the end of the query may still be among its unread messages.
            run_until(send, wait_for_idle_timeout(self.session, self.caller))
                .await?
                .ok();

            self.has_replied = true;
            call = self.receive_call().await?;
        }
    }

    async fn receive_call(&mut self) -> Option<Call> {
        loop {
            let idle_timeout = wait_for_idle_timeout(self.session, self.caller);
            match run_until(self.wire.reader.receive(), idle_timeout)
                .await?
                .ok()?
            {
                ToCallee::Call(call) => return Some(call),
                ToCallee::End { stalled } => return end_session(self.session, stalled),
                ToCallee::Poll(_) | ToCallee::Stop | ToCallee::Inventory(_) => {}
            }
        }
    }

    async fn run_call(&mut self, call: &Call) -> Option<Result<Reply, GapReason>> {
        let (session, mut control) = (self.session, CallControl::default());
        let (batch_sender, mut early_batches) = unbounded_channel();
        // A relay must go on polling its links while its caller is slow to read.
        let is_leaf_pull =
            matches!(call.task, Task::ReadPartition(_)) && call.targets == [session.own_node];
        control.early_batches = is_leaf_pull.then_some(batch_sender);
        if !call.task.is_part_of(
            &session.get_request().operation,
            session.inventory.fingerprint_seed,
        ) {
            session
                .agent
                .record_refusal(self.caller, "the task is no part of the signed request");
            return Some(Err(GapReason::Unauthorized));
        }
        let work = async {
            match &call.task {
                Task::Join(task) => join_partition(session, call, task, &control).await,
                _ => Ok(self.tree.gather(call, &control, &[]).await),
            }
        };
        tokio::pin!(work);
        loop {
            // The caller comes first, so that a call that it abandoned during a pause is not started.
            let message = tokio::select! {
                biased;
                message = self.wire.reader.receive() => message.ok()?,
                Some(batch) = early_batches.recv() => {
                    let send = send_batch(&mut self.wire.writer, batch);
                    run_until(send, wait_for_idle_timeout(session, self.caller)).await?.ok();
                    continue;
                }
                mut result = &mut work => {
                    if let Ok(reply) = &mut result {
                        reply.output.batches.extend(std::iter::from_fn(|| early_batches.try_recv().ok()));
                    }
                    return Some(result);
                }
                () = wait_for_idle_timeout(session, self.caller) => return None,
            };
            match message {
                ToCallee::Poll(poll) => {
                    session.record_poll(&poll);
                    self.wire.writer.send(&control.build_heartbeat()).await.ok();
                }
                ToCallee::Stop => control.stop.cancel(),
                ToCallee::End { stalled } => return end_session(session, stalled),
                ToCallee::Call(_) | ToCallee::Inventory(_) => return None,
            }
        }
    }
}

async fn send_result(
    writer: &mut WireWriter,
    result: Result<Reply, GapReason>,
) -> Result<(), WireError> {
    let mut reply = match result {
        Ok(reply) => reply,
        Err(reason) => return writer.send(&ToCaller::Refusal(reason)).await,
    };
    for batch in reply
        .output
        .batches
        .extract_if(.., |batch| batch.needs_own_frame())
    {
        send_batch(writer, batch).await?;
    }
    for lines in reply.output.trace_lines.split_leading_parts() {
        writer.send(&ToCaller::TraceLines(lines)).await?;
    }
    writer.send(&ToCaller::Reply(Box::new(reply))).await
}

async fn send_batch(writer: &mut WireWriter, batch: Batch) -> Result<(), WireError> {
    writer.send(&ToCaller::Batch(batch.node)).await?;
    writer.send_frame(batch.bytes).await
}

/// Always `None`.
fn end_session<T>(session: &Session, stalled: Vec<NodeIndex>) -> Option<T> {
    for &node in &stalled {
        session
            .agent
            .peers
            .add_suspect(node, session.timing.stall_timeout);
    }
    session.end(stalled);
    None
}

/// Returns once a caller that neither calls nor reads can no longer need the session. An export has no
/// deadline, so there the caller must also have stopped answering pings.
async fn wait_for_idle_timeout(session: &Session, caller: &str) {
    let options = &session.get_request().options;
    loop {
        sleep(to_duration(options.timeout) + IDLE_MARGIN).await;
        if options.limit.is_some()
            || find_node(&session.inventory, caller)
                .is_none_or(|node| session.agent.peers.is_suspect(node))
        {
            return;
        }
    }
}
