//! The coordinator's side of a client's channel: admission, heartbeats, records, and cancellation.

use super::agent::Agent;
use super::deliveries::offer_relays;
use crate::engine::{ResultWriter, build_refusal, run_query};
use crate::liveness::Contact;
use crate::registry::{QueryCheck, start_query_check};
use crate::resources::{Resources, find_node};
use crate::service::inventory_exchange::synchronize_inventory;
use crate::session::access::Access;
use crate::session::table::Attachment;
use crate::session::{Refusal, Session, VerifiedQuery};
use bytes::Bytes;
use futures::future::BoxFuture;
use insitu_model::coverage::GapReason;
use insitu_model::record::Record;
use insitu_protocol::LATE_LINES_LEVEL;
use insitu_protocol::coverage::CoverageCodec;
use insitu_protocol::runtime::{run_until, run_with, to_duration, to_micros};
use insitu_protocol::statement::{find_offset_window, has_open_window, is_administrative};
use insitu_protocol::timeouts::{BLOCKED_WRITE_TIMEOUT, MAX_STALL_CREDIT};
use insitu_protocol::{
    ClientHedge, Frame, FromClient, InventoryVersion, NodeIndex, Outgoing, Parameters, Start,
    ToClient, Wire, WireError, WireReader, WireWriter,
};
use insitu_query::Micros;
use insitu_query::time::MILLISECOND;
use insitu_trust::QuerySecret;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// A client that reads nothing for its query's timeout, or at least this long, loses its coordinator.
const MIN_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn serve_client(
    agent: &Agent,
    user: &str,
    signed_query: Bytes,
    hedge: ClientHedge,
    client_inventory: Option<InventoryVersion>,
    secret: Bytes,
    mut wire: Wire,
) {
    let resources = &agent.resources;
    let (output, receiver) = ResultWriter::create_queue();
    let interrupt = CancellationToken::new();
    let verification = verify_and_check(resources, user, &signed_query, &secret, hedge.may_repeat);
    let (
        verified,
        secret,
        QueryCheck {
            is_unconfirmed,
            is_valid,
        },
    ) = match verification.await {
        Ok(verified) => verified,
        Err(Refusal { reason, cause }) => {
            resources.record_refusal(user, &cause);
            let message = match reason {
                GapReason::Version => ToClient::Outdated(cause),
                _ => ToClient::Error(cause),
            };
            return wire.writer.send(&message).await.unwrap_or_default();
        }
    };
    if hedge.may_decline
        && (resources.peers.is_own_host_saturated() || resources.membership.registry.is_leaving())
    {
        return wire
            .writer
            .send(&ToClient::Saturated)
            .await
            .unwrap_or_default();
    }
    if let Some(version) = client_inventory {
        match synchronize_inventory(resources, &mut wire, version).await {
            Ok(true) => interrupt.cancel(),
            Ok(false) => {}
            Err(_) => return,
        }
    }
    let Wire {
        mut writer,
        mut reader,
    } = wire;
    let (request, query_id) = (verified.query.request.clone(), verified.query.id);
    let inventory = resources.verifier.get_inventory();
    let find_coordinator = |name: &String| find_node(&inventory, name);
    let silent_nodes = Vec::from_iter(
        hedge
            .silent_coordinators
            .iter()
            .filter_map(find_coordinator),
    );
    let contact = Arc::new(Contact::new());
    let may_offer_relays = hedge.accepts_relays && !writer.is_loopback();
    let admit_and_run = async {
        // It is dropped with this future, which ends the messages.
        let output = output;
        let started = Instant::now();
        let refusal = match start_session(
            agent,
            verified,
            signed_query,
            secret,
            &silent_nodes,
            (hedge.elapsed, is_unconfirmed),
            interrupt.clone(),
        )
        .await
        {
            Ok(attachment) => {
                // Like every message, it waits until the roster is confirmed, so a revoked user gets no key.
                if may_offer_relays && let Some(offer) = offer_relays(&attachment.session) {
                    output.try_send(ToClient::Relays(offer));
                }
                let contact = contact.clone();
                // Completions that are ahead of it in the engine threads' queue must already give way.
                let urgent_query = resources.admission.add_urgent_query();
                let run = async move {
                    run_query(
                        &attachment.session,
                        &output,
                        &contact,
                        (started, urgent_query),
                        &silent_nodes,
                        hedge.may_decline,
                    )
                    .await;
                    drop(attachment);
                };
                return resources.runtime.run_on_engine_thread(Box::pin(run)).await;
            }
            Err(refusal) => refusal,
        };
        resources.record_refusal(user, &refusal.cause);
        let message = match refusal.reason {
            GapReason::Overloaded | GapReason::Deadline => {
                ToClient::Records(vec![build_refusal(resources, &request, refusal)])
            }
            _ => ToClient::Error(refusal.cause),
        };
        output.send(message).await;
    };
    let write_timeout = to_duration(request.options.timeout).max(MIN_WRITE_TIMEOUT);
    let wait_until_blocked = || {
        let wait_for_waiters = async {
            sleep(BLOCKED_WRITE_TIMEOUT).await;
            resources.admission.keep_paused_query(query_id).await;
        };
        timeout(write_timeout, wait_for_waiters)
    };
    let polled = Notify::new();
    let write = run_with(
        async {
            wait_for_confirmation(&mut writer, is_valid, &polled).await?;
            write_messages(
                resources,
                &mut writer,
                receiver,
                hedge.accepts_compact_coverage.then(CoverageCodec::default),
                &polled,
                wait_until_blocked,
            )
            .await
        },
        admit_and_run,
    );
    run_until(
        write,
        read_messages(&mut reader, &contact, &polled, &interrupt),
    )
    .await;
}

/// Also starts the check of the roster. A newer roster that it brings may revoke the user.
async fn verify_and_check(
    resources: &Arc<Resources>,
    user: &str,
    signed_query: &[u8],
    secret: &[u8],
    may_repeat: bool,
) -> Result<(VerifiedQuery, QuerySecret, QueryCheck), Refusal> {
    let serial = resources.verifier.get_inventory().serial;
    let (verified, query_secret) = verify_query(resources, user, signed_query, secret)?;
    let stall_timeout = verified
        .query
        .request
        .options
        .stall_timeout
        .map(to_duration);
    let check = start_query_check(resources, may_repeat, stall_timeout).await;
    if check.is_unconfirmed && resources.membership.is_catching_up() {
        let cause = "since its start, the agent has reached no other node that has caught up and no majority of the \
            registrars, so it cannot know which users are revoked; start the registrars, or run `insitu node publish`";
        return Err(Refusal::new(GapReason::Unauthorized, cause));
    }
    if resources.verifier.get_inventory().serial != serial {
        verify_query(resources, user, signed_query, secret)?;
    }
    Ok((verified, query_secret, check))
}

/// Answers polls until the registrars have answered. `None` if the query must end without a result.
async fn wait_for_confirmation(
    writer: &mut WireWriter,
    mut is_valid: BoxFuture<'_, bool>,
    polled: &Notify,
) -> Option<()> {
    loop {
        match run_until(&mut is_valid, polled.notified()).await {
            Some(true) => return Some(()),
            Some(false) => return writer.send(&ToClient::RosterChanged).await.ok().and(None),
            None => writer.send(&ToClient::Heartbeat).await.ok()?,
        }
    }
}

fn verify_query(
    resources: &Resources,
    user: &str,
    signed_query: &[u8],
    secret: &[u8],
) -> Result<(VerifiedQuery, QuerySecret), Refusal> {
    let verified = VerifiedQuery::verify(resources, signed_query)?;
    let signer = (verified.delegated.as_ref()).map_or(&verified.user, |delegated| &delegated.via);
    if signer != user {
        return Err(Refusal::new(
            GapReason::Unauthorized,
            "the request is signed by another user",
        ));
    }
    let secret = secret
        .try_into()
        .map_err(|_| Refusal::new(GapReason::Version, "the request lacks its secret"))?;
    Ok((verified, QuerySecret(secret)))
}

async fn start_session(
    agent: &Agent,
    verified: VerifiedQuery,
    signed_query: Bytes,
    secret: QuerySecret,
    silent_nodes: &[NodeIndex],
    (elapsed, is_unconfirmed): (Micros, bool),
    interrupt: CancellationToken,
) -> Result<Attachment, Refusal> {
    let Agent {
        resources,
        sessions,
    } = agent;
    let request = &verified.query.request;
    if let Some(resume) = &verified.query.resume
        && resources.cancelled_queries.contains(resume.lost.query_id)
    {
        let cause = "the query was cancelled";
        return Err(Refusal::new(GapReason::Deadline, cause));
    }
    let limits = resources.config.limits.borrow().clone();
    let is_stalled = |node| !resources.peers.is_responsive(node) || silent_nodes.contains(&node);
    // A resumed query was admitted by its first coordinator, and the user has a part of its result.
    let user_share = match is_administrative(&request.operation) || verified.query.resume.is_some()
    {
        true => 0,
        false => sessions
            .admit(&verified.user, is_stalled)
            .await
            .ok_or_else(|| {
                let cause = format!(
                    "overloaded: the cluster is at its limit of {} queries",
                    limits.max_queries
                );
                Refusal::new(GapReason::Overloaded, cause)
            })?,
    };
    let (inventory, version) = resources.membership.get_inventory();
    let started = resources.runtime.get_time();
    let default_stall_timeout = Micros::try_from(limits.stall_timeout_ms).unwrap_or(Micros::MAX);
    let mut stall_timeout = request
        .options
        .stall_timeout
        .unwrap_or(default_stall_timeout.saturating_mul(MILLISECOND));
    // Nodes tend to stall together, so the time lost with a silent coordinator counts towards their timeout.
    if !silent_nodes.is_empty() && request.options.limit.is_some() {
        stall_timeout -= elapsed
            .clamp(0, to_micros(MAX_STALL_CREDIT))
            .min(stall_timeout / 3);
    }
    let excludes_late_lines = resources.config.feature_level >= LATE_LINES_LEVEL
        && has_open_window(request, started.saturating_add(resources.config.clock_skew));
    let start_uptime = excludes_late_lines.then(|| resources.uptimes.get_uptime());
    let latest_start = (start_uptime.map(|uptime| uptime.time))
        .filter(|_| resources.config.feature_level >= insitu_protocol::QUERY_AGE_LEVEL);
    let parameters = Parameters {
        coordinator: find_node(&inventory, &resources.config.node).unwrap_or(NodeIndex::MAX),
        inventory: version,
        node_count: inventory.nodes.len() as u32,
        started,
        user_share,
        stall_timeout,
        client_elapsed: elapsed,
        excludes_late_lines,
        is_unconfirmed,
        accepts_candidates: resources.config.feature_level >= insitu_protocol::CANDIDATE_LEVEL,
        first_started: (verified.query.resume.as_ref())
            .and_then(|resume| resume.lost.first_started),
    };
    let (clock_offset, clock_movement, reference_changes) = find_offset_window(request, started)
        .map(|window| {
            let steps = resources.sample_own_clock();
            (
                Some(steps.build_reference_offset(window)),
                Some(steps.get_reading().movement),
                steps.list_reference_changes(window),
            )
        })
        .unwrap_or_default();
    resources
        .config
        .metrics
        .coordinated_query_count
        .fetch_add(1, Relaxed);
    Session::open(
        resources,
        sessions,
        verified,
        Start {
            signed_query,
            parameters,
            clock_offset,
            start_uptime,
            latest_start,
            clock_movement,
            reference_changes,
        },
        Some(interrupt),
        Access::new_coordinator(secret, parameters.coordinator),
    )
}

/// Returns when the client has gone.
async fn read_messages(
    reader: &mut WireReader,
    contact: &Contact,
    polled: &Notify,
    interrupt: &CancellationToken,
) {
    while let Ok(message) = reader.receive().await {
        match message {
            FromClient::Poll => {
                contact.renew();
                polled.notify_one();
            }
            FromClient::Interrupt => interrupt.cancel(),
            FromClient::Inventory(_) => {}
        }
    }
}

fn compact_coverage(message: ToClient, codec: &mut CoverageCodec) -> ToClient {
    let ToClient::Records(records) = message else {
        return message;
    };
    match <[Record; 1]>::try_from(records) {
        Ok([Record::Summary(mut summary)]) if !summary.coverage.nodes.is_empty() => {
            ToClient::Summary {
                nodes: codec.encode_nodes(std::mem::take(&mut summary.coverage.nodes)),
                summary,
            }
        }
        Ok(records) => ToClient::Records(records.into()),
        Err(records) => ToClient::Records(records),
    }
}

/// Returns after the last message, when the client has gone, or when `wait_until_blocked` outruns a write. The client
/// then resumes from its cursor.
async fn write_messages<Blocked: Future>(
    resources: &Resources,
    writer: &mut WireWriter,
    mut messages: mpsc::Receiver<Outgoing>,
    mut coverage: Option<CoverageCodec>,
    polled: &Notify,
    wait_until_blocked: impl Fn() -> Blocked,
) -> Option<()> {
    let is_sent = |result| matches!(result, Some(Ok::<(), WireError>(()))).then_some(());
    let mut paced_bytes = writer.byte_count;
    loop {
        let byte_count = writer.byte_count - paced_bytes;
        if !writer.is_loopback() {
            let mut pause = pin!(resources.wait_for_send_rate(paced_bytes, byte_count));
            while run_until(&mut pause, polled.notified()).await.is_none() {
                is_sent(run_until(writer.send(&ToClient::Heartbeat), wait_until_blocked()).await)?;
            }
        }
        paced_bytes += byte_count;
        let heartbeat = Some(Outgoing::Message(ToClient::Heartbeat));
        match run_until(messages.recv(), polled.notified())
            .await
            .unwrap_or(heartbeat)?
        {
            Outgoing::Message(mut message) => {
                if let Some(codec) = &mut coverage {
                    message = compact_coverage(message, codec);
                }
                is_sent(run_until(writer.send(&message), wait_until_blocked()).await)?
            }
            Outgoing::Lines { group, frames } => {
                let announce = |header| ToClient::Frame { header, group };
                for frame in Frame::pack(frames, writer.is_loopback()) {
                    is_sent(run_until(frame.send(writer, announce), wait_until_blocked()).await)?;
                }
            }
        }
    }
}
