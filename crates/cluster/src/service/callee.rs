//! The receiving end of a link: runs each call of another agent, as a leaf, a relay or a forwarder.

use super::agent::Agent;
use super::deliveries::deliver_lines;
use super::incomplete_nodes::describe_incomplete_nodes;
use super::local_call::{LocalEvent, run_call_with_early_frames};
use super::query_age::{confirm_start, receive_answer};
use super::route_checks::has_query_ended;
use crate::fanout::{RelayKind, Tree, merge_updates};
use crate::liveness::Contact;
use crate::operators::{decode_task, is_pulled};
use crate::resources::{Resources, find_node};
use crate::session::access::{Access, check_first_call};
use crate::session::table::Attachment;
use crate::session::{Refusal, Session, VerifiedQuery};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join;
use futures::stream::{BoxStream, Fuse};
use insitu_model::coverage::GapReason;
use insitu_protocol::engine_threads::poll_on_engine_thread;
use insitu_protocol::runtime::{run_until, to_duration};
use insitu_protocol::timeouts::{
    ABANDONED_OWNER_TIMEOUT, KEEPALIVE_PERIOD, LINGER_DURATION, MAX_HEDGE_DELAY,
};
use insitu_protocol::{
    Block, Call, Frame, Hello, NodeIndex, Open, Start, ToCallee, ToCaller, Wire, WireError,
    WireWriter,
};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long a link outlives its query's timeout, which covers the rounds that follow the deadline.
const IDLE_MARGIN: Duration = Duration::from_secs(5);
/// An output of this size leaves only once the caller has memory for it, since all its callees may answer at once.
const MIN_OFFERED_BYTES: usize = 256 << 10;
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(10);
const AGE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn serve_caller(agent: &Agent, caller: &str, mut open: Open, mut wire: Wire) {
    let Agent {
        resources,
        sessions,
    } = agent;
    if !open.accepts_offers {
        resources.record_refusal(caller, "the agent is older than 0.3.0");
        wire.writer
            .send(&ToCaller::Refusal(GapReason::Version))
            .await
            .ok();
        return;
    }
    if let Some(start) = &mut open.start {
        resources.compose_offset(caller, start);
        let convert_uptime = |uptime| resources.uptimes.convert_uptime(caller, uptime);
        start.start_uptime = start.start_uptime.and_then(convert_uptime);
    }
    if let Some(callee) = open.forward_to.take() {
        open.is_forwarded = true;
        forward_link(resources, callee, open, wire).await.ok();
        return;
    }
    let attachment = sessions.attach(open.query_id);
    let may_make_first_call = attachment.is_none();
    let attachment = match (attachment, open.start.take()) {
        (Some(attachment), _) => Ok(attachment),
        (None, Some(start)) => {
            let session = open_session(agent, caller, &open, start, &mut wire).await;
            session.map_err(|refusal| {
                resources.record_refusal(caller, &refusal.cause);
                refusal.reason
            })
        }
        // This agent has restarted since the first round, and the snapshot is gone.
        (None, None) => Err(GapReason::Unreachable),
    };
    match attachment {
        Ok(attachment) => serve_session(attachment, caller, open, may_make_first_call, wire).await,
        Err(reason) => wire
            .writer
            .send(&ToCaller::Refusal(reason))
            .await
            .unwrap_or_default(),
    }
}

async fn forward_link(
    resources: &Resources,
    callee: NodeIndex,
    open: Open,
    mut inbound: Wire,
) -> Result<(), GapReason> {
    let mut outbound = resources
        .open_wire(&resources.verifier.get_inventory(), callee)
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
    agent: &Agent,
    caller: &str,
    open: &Open,
    mut start: Start,
    wire: &mut Wire,
) -> Result<Attachment, Refusal> {
    let Agent {
        resources,
        sessions,
    } = agent;
    let serial = resources.verifier.get_inventory().serial;
    if start.parameters.inventory.serial > serial
        && let Ok(Ok(signed)) = timeout(INVENTORY_TIMEOUT, request_inventory(wire, serial)).await
    {
        let import = resources.membership.import_update(signed);
        timeout(INVENTORY_TIMEOUT, import).await.ok();
    }
    let verified =
        VerifiedQuery::verify(resources, &start.signed_query).map_err(|mut refusal| {
            let started = start.parameters.started;
            if refusal.reason == GapReason::Unauthorized
                && resources
                    .verifier
                    .verify_request(&start.signed_query, started)
                    .is_ok()
                && resources.runtime.get_time().saturating_sub(started)
                    > resources.config.clock_skew
            {
                refusal.reason = GapReason::Clock;
            }
            refusal
        })?;
    if verified.query.id != open.query_id {
        return Err(Refusal::new(
            GapReason::Unauthorized,
            "the query ID differs from the signed one",
        ));
    }
    super::log_records::wait_for_earlier_record(
        resources,
        caller,
        verified.statement.groups.is_some(),
    )
    .await;
    let direct_caller = Some(caller).filter(|_| !open.is_forwarded);
    check_first_call(
        resources,
        &verified.query,
        start.parameters.coordinator,
        direct_caller,
        &open.call,
    )?;
    // A replay gets its refusal, and no other message.
    if !sessions.has_seen_query(&verified) {
        let confirmation = timeout(AGE_TIMEOUT, confirm_start(resources, &mut start, wire)).await;
        let cause = "the caller has not stated the query's age";
        (confirmation.ok().and_then(Result::ok))
            .ok_or_else(|| Refusal::new(GapReason::Unreachable, cause))?;
    }
    Session::open(
        resources,
        sessions,
        verified,
        start,
        None,
        Access::default(),
    )
}

async fn request_inventory(wire: &mut Wire, own_serial: u64) -> Result<Bytes, WireError> {
    let request = match insitu_trust::is_roster_serial(own_serial) {
        true => ToCaller::NeedUpdate(own_serial),
        false => ToCaller::NeedInventory,
    };
    wire.writer.send(&request).await?;
    match receive_answer(wire).await? {
        ToCallee::Inventory(signed) => Ok(signed),
        _ => Err(WireError::Closed),
    }
}

async fn serve_session(
    attachment: Attachment,
    caller: &str,
    open: Open,
    may_make_first_call: bool,
    wire: Wire,
) {
    let session = attachment.session.clone();
    let lease_contact = (!open.is_forwarded).then(|| session.resources.leases.get_contact(caller));
    let mut callee = Callee {
        session: &session,
        caller,
        is_forwarded: open.is_forwarded,
        may_make_first_call,
        wire,
        contact: Arc::new(Contact::with_lease(lease_contact)),
        relay_tree: None,
        has_replied: false,
        is_owner: false,
    };
    run_until(callee.serve_calls(open.call), session.ended.cancelled()).await;
    let has_replied = callee.has_replied;
    drop((callee, attachment));
    if has_replied && !session.ended.is_cancelled() {
        session.sessions.mark_used(&session);
        let linger = sleep(get_linger_duration(&session));
        let linger = run_until(linger, wait_for_dead_coordinator(&session));
        run_until(session.ended.cancelled(), linger).await;
    }
}

/// The coordinator searches for a route to this node until the stall timeout or the query's deadline. The replay
/// protection refuses its call once the session is gone.
fn get_linger_duration(session: &Session) -> Duration {
    let options = &session.get_request().options;
    let deadline = (options.limit).map_or(Duration::MAX, |_| to_duration(options.timeout));
    (session.stall_timeout.min(deadline) + MAX_HEDGE_DELAY).max(LINGER_DURATION)
}

/// Returns after [`LINGER_DURATION`] at the earliest, once the coordinator is known not to run the query.
async fn wait_for_dead_coordinator(session: &Session) {
    if get_linger_duration(session) == LINGER_DURATION {
        return std::future::pending().await;
    }
    let (coordinator, query_id) = (session.start.parameters.coordinator, session.query.id);
    let check_periodically = async {
        sleep(KEEPALIVE_PERIOD).await;
        loop {
            sleep(KEEPALIVE_PERIOD).await;
            if has_query_ended(&session.resources, coordinator, query_id).await {
                break;
            }
        }
    };
    join(sleep(LINGER_DURATION), check_periodically).await;
}

struct Callee<'a> {
    session: &'a Arc<Session>,
    caller: &'a str,
    is_forwarded: bool,
    /// The link has passed [`check_first_call`].
    may_make_first_call: bool,
    wire: Wire,
    contact: Arc<Contact>,
    relay_tree: Option<Arc<Tree>>,
    has_replied: bool,
    /// The last call has made this node an owner.
    is_owner: bool,
}

impl Callee<'_> {
    /// Returns when the link or the query has ended.
    async fn serve_calls(&mut self, first_call: Call) -> Option<()> {
        let mut events = self.start_call(first_call).await?;
        let mut offered_event = None;
        loop {
            // The caller comes first, so that a call that it abandoned during a pause is not started.
            let message = tokio::select! {
                biased;
                message = self.wire.reader.receive() => message.ok()?,
                Some(event) = events.next(), if offered_event.is_none() => {
                    if let Some(byte_count) = measure_large_output(&event) {
                        self.wire.writer.send(&ToCaller::Offer(byte_count)).await.ok();
                        offered_event = Some(event);
                    } else {
                        self.send_event(event).await?;
                    }
                    continue;
                }
                () = wait_for_idle_timeout(self.session, self.caller) => return None,
                // A coordinator that continues gives the role to another node.
                () = wait_until_blocking(self.session), if self.is_owner && !events.is_done() => return None,
            };
            match message {
                ToCallee::Call(call) => {
                    (events, offered_event) = (self.start_call(call).await?, None)
                }
                ToCallee::Accept => self.send_event(offered_event.take()?).await?,
                ToCallee::Poll => {
                    self.contact.renew();
                    // After the call's last update, the heartbeat would be taken for a part of the next call.
                    if !events.is_done() {
                        self.wire.writer.send(&ToCaller::Heartbeat).await.ok();
                    }
                }
                ToCallee::End(end) => {
                    self.session.finish(end);
                    return None;
                }
                ToCallee::Inventory(_) | ToCallee::Age(_) => {}
            }
        }
    }

    /// `None` if the caller has stopped reading.
    async fn send_event(&mut self, event: LocalEvent) -> Option<()> {
        let send = send_event(&mut self.wire.writer, event, &mut self.has_replied);
        // If the caller has gone, the end of the query may still be among its unread messages.
        run_until(send, wait_for_idle_timeout(self.session, self.caller))
            .await
            .map(drop)
    }

    fn check_access(&mut self, call: &Call) -> Result<(), GapReason> {
        let Session {
            resources,
            query,
            start,
            ..
        } = &**self.session;
        if call.number == 0 && !self.may_make_first_call {
            let direct_caller = Some(self.caller).filter(|_| !self.is_forwarded);
            check_first_call(
                resources,
                query,
                start.parameters.coordinator,
                direct_caller,
                call,
            )
            .inspect_err(|refusal| resources.record_refusal(self.caller, &refusal.cause))
            .map_err(|refusal| refusal.reason)?;
            self.may_make_first_call = true;
        }
        self.session
            .check_token(call, is_pulled(&call.task))
            .inspect_err(|&reason| {
                if reason == GapReason::Unauthorized {
                    resources.record_refusal(
                        self.caller,
                        "the call lacks this node's token for the query",
                    );
                }
            })
    }

    /// `None` if the call is refused.
    async fn start_call(&mut self, call: Call) -> Option<Fuse<BoxStream<'static, LocalEvent>>> {
        let session = self.session;
        if let Err(reason) = self.check_access(&call) {
            self.wire.writer.send(&ToCaller::Refusal(reason)).await.ok();
            return None;
        }
        self.contact.renew();
        self.is_owner = call.is_for_owner();
        let targets = BTreeSet::from_iter(call.targets.iter().map(|target| target.node));
        if targets.iter().eq([&session.own_node]) {
            let mut events =
                run_call_with_early_frames(session.clone(), call, self.contact.clone());
            if self.is_owner {
                events = poll_on_engine_thread(&*session.resources.runtime, events);
            }
            return Some(self.pace_events(events));
        }
        let Ok(operator) = decode_task(&call.task, session.resources.config.feature_level) else {
            self.wire
                .writer
                .send(&ToCaller::Refusal(GapReason::Version))
                .await
                .ok();
            return None;
        };
        let tree = self
            .relay_tree
            .get_or_insert_with(|| session.get_relay_tree());
        // A gateway has the nodes of a whole region.
        let needs_engine_thread = call.is_regional || !operator.is_merge_cheap();
        let merger = operator.into_merger(session.inventory.clone());
        let kind = match (call.is_regional, session.is_far_from_coordinator()) {
            (true, _) => RelayKind::Gateway,
            (false, true) => RelayKind::Far,
            (false, false) => RelayKind::Near,
        };
        let delivery_key = call.delivery_key;
        let shared_updates = (session.bundle_pulls).share_call(session, tree, &call, &self.contact);
        let updates = shared_updates.unwrap_or_else(|| tree.call(call, &self.contact));
        let updates = merge_updates(updates, targets.clone(), merger, kind);
        let updates = describe_incomplete_nodes(session.clone(), updates, targets);
        let mut events = updates
            .map(|update| LocalEvent::Update(Box::new(update)))
            .boxed();
        if needs_engine_thread {
            events = poll_on_engine_thread(&*session.resources.runtime, events);
        }
        let events = self.pace_events(events);
        Some(match delivery_key {
            Some(key) => deliver_lines(self.session.clone(), key, events.boxed()).fuse(),
            None => events,
        })
    }

    /// Delays `events` to the agent's send rate. Polls are answered meanwhile.
    fn pace_events(
        &self,
        events: BoxStream<'static, LocalEvent>,
    ) -> Fuse<BoxStream<'static, LocalEvent>> {
        if self.wire.writer.is_loopback() {
            return events.fuse();
        }
        let session = self.session.clone();
        let pace_event = move |event: LocalEvent| {
            let byte_count = match &event {
                LocalEvent::Frame(frame) => frame.bytes.len(),
                LocalEvent::Update(update) => {
                    update.block.as_ref().map_or(0, Block::get_size_bytes)
                }
            };
            let session = session.clone();
            async move {
                let sent_bytes = session.sent_bytes.fetch_add(byte_count as u64, Relaxed);
                (session.resources)
                    .wait_for_send_rate(sent_bytes, byte_count as u64)
                    .await;
                event
            }
        };
        events.then(pace_event).boxed().fuse()
    }
}

/// The size of the output in `event`, if that is at least [`MIN_OFFERED_BYTES`].
fn measure_large_output(event: &LocalEvent) -> Option<u64> {
    let LocalEvent::Update(update) = event else {
        return None;
    };
    let byte_count = update.block.as_ref()?.output.len();
    (byte_count >= MIN_OFFERED_BYTES).then_some(byte_count as u64)
}

async fn send_event(
    writer: &mut WireWriter,
    event: LocalEvent,
    has_replied: &mut bool,
) -> Result<(), WireError> {
    let mut update = match event {
        LocalEvent::Frame(frame) => return frame.send(writer, ToCaller::Frame).await,
        LocalEvent::Update(update) => update,
    };
    if let Some(block) = &mut update.block {
        *has_replied = true;
        for frame in Frame::pack(std::mem::take(&mut block.frames), writer.is_loopback()) {
            match frame.is_separate() {
                true => frame.send(writer, ToCaller::Frame).await?,
                false => block.frames.push(frame),
            }
        }
    }
    writer.send(&ToCaller::Update(update)).await
}

/// Returns once an owner whose caller is silent keeps another query waiting.
async fn wait_until_blocking(session: &Session) {
    sleep(ABANDONED_OWNER_TIMEOUT).await;
    (session.resources.admission)
        .wait_until_blocking(session.query.id)
        .await;
}

/// Returns once a caller that neither calls nor reads can no longer need the session. An export has no
/// deadline, so there the caller must also have stopped answering pings.
async fn wait_for_idle_timeout(session: &Session, caller: &str) {
    let options = &session.get_request().options;
    loop {
        sleep(to_duration(options.timeout) + IDLE_MARGIN).await;
        if options.limit.is_some()
            || find_node(&session.inventory, caller)
                .is_none_or(|node| session.resources.peers.is_suspect(node))
        {
            return;
        }
    }
}
