//! The coordinator's side of a client's channel: admission, heartbeats, records, and cancellation.

use super::{Activity, Coordinator, LINES_PER_MESSAGE, build_refusal};
use crate::agent::session::{Refusal, Session, VerifiedQuery};
use crate::agent::sessions::Attachment;
use crate::agent::{Agent, find_node};
use crate::client::synchronize_inventory;
use crate::membership::InventoryVersion;
use crate::protocol::{
    FromClient, NodeIndex, Parameters, Start, ToClient, Wire, WireReader, WireWriter,
    split_leading_parts,
};
use crate::runtime::to_duration;
use crate::statement::is_administrative;
use crate::timing::{run_until, run_with};
use bytes::Bytes;
use insitu_join::ClockOffset;
use insitu_model::coverage::GapReason;
use insitu_model::record::Record;
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, Window};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

const PROGRESS_PERIOD: Duration = Duration::from_millis(500);
/// A client that reads nothing for its query's timeout, or at least this long, loses its coordinator.
const MIN_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) async fn serve_client(
    agent: &Arc<Agent>,
    user: &str,
    signed_query: Bytes,
    silent_coordinators: Vec<(String, Micros)>,
    client_inventory: Option<InventoryVersion>,
    mut wire: Wire,
) {
    let (sender, receiver) = mpsc::channel(1);
    let (activity, interrupt) = (Activity::default(), CancellationToken::new());
    let verified = match verify_query(agent, user, &signed_query) {
        Ok(verified) => verified,
        Err(Refusal { cause, .. }) => {
            agent.record_refusal(user, &cause);
            return wire
                .writer
                .send(&ToClient::Error(cause))
                .await
                .unwrap_or_default();
        }
    };
    if let Some(version) = client_inventory {
        match synchronize_inventory(agent, &mut wire, version).await {
            Ok(true) => interrupt.cancel(),
            Ok(false) => {}
            Err(_) => return,
        }
    }
    let Wire {
        mut writer,
        mut reader,
    } = wire;
    let (request, inventory) = (
        verified.query.request.clone(),
        agent.verifier.get_inventory(),
    );
    let find_silent =
        |(name, silence): &(String, _)| Some((find_node(&inventory, name)?, *silence));
    let silences: Vec<_> = silent_coordinators.iter().filter_map(find_silent).collect();
    let started_session = OnceLock::new();
    let run_query =
        async {
            let (sender, started) = (sender, Instant::now());
            let message =
                match start_session(agent, verified, signed_query, &silences, interrupt.clone())
                    .await
                {
                    Ok(attachment) => {
                        let session = &attachment.session;
                        started_session.get_or_init(|| Arc::downgrade(session));
                        let mut coordinator =
                            Coordinator::new(session, &sender, &activity, started, silences);
                        let summary = Box::new(coordinator.run().await);
                        sender
                            .send(ToClient::Records(vec![Record::Summary(summary)]))
                            .await
                            .ok();
                        // The summary leaves before the end of the query is sent to the other nodes.
                        sender.reserve().await.ok();
                        return;
                    }
                    Err(Refusal { reason, cause }) => {
                        agent.record_refusal(user, &cause);
                        match reason {
                            GapReason::Overloaded => {
                                ToClient::Records(vec![build_refusal(agent, &request, cause)])
                            }
                            _ => ToClient::Error(cause),
                        }
                    }
                };
            sender.send(message).await.ok();
        };
    let write_timeout = to_duration(request.options.timeout).max(MIN_WRITE_TIMEOUT);
    let polled = Notify::new();
    let write_result = run_with(
        write_messages(&mut writer, receiver, &polled, &activity, write_timeout),
        run_query,
    );
    run_until(
        write_result,
        read_messages(&mut reader, &started_session, &polled, &interrupt),
    )
    .await;
}

fn verify_query(agent: &Agent, user: &str, signed_query: &[u8]) -> Result<VerifiedQuery, Refusal> {
    let verified = VerifiedQuery::verify(agent, signed_query)?;
    if verified.user != user {
        return Err(Refusal::new(
            GapReason::Unauthorized,
            "the request is signed by another user",
        ));
    }
    Ok(verified)
}

async fn start_session(
    agent: &Arc<Agent>,
    verified: VerifiedQuery,
    signed_query: Bytes,
    silences: &[(NodeIndex, Micros)],
    interrupt: CancellationToken,
) -> Result<Attachment, Refusal> {
    let (request, limits) = (&verified.query.request, &agent.config.limits);
    let is_stalled =
        |node| !agent.peers.is_fit_for_role(node) || silences.iter().any(|entry| entry.0 == node);
    // A resumed query was admitted by its first coordinator, and the user has a part of its result.
    let user_share = match is_administrative(&request.operation) || verified.query.resume.is_some()
    {
        true => 0,
        false => agent
            .sessions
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
    let (inventory, version) = agent.membership.get_inventory();
    let started = agent.runtime.get_time();
    let default_stall_timeout = Micros::try_from(limits.stall_timeout_ms).unwrap_or(Micros::MAX);
    let parameters = Parameters {
        coordinator: find_node(&inventory, &agent.config.node).unwrap_or(NodeIndex::MAX),
        inventory: version,
        node_count: inventory.nodes.len() as u32,
        started,
        user_share,
        stall_timeout: request
            .options
            .stall_timeout
            .unwrap_or(default_stall_timeout.saturating_mul(MILLISECOND)),
    };
    let clock_offset = get_offset_window(&verified, started).map(|window| ClockOffset {
        low: 0,
        high: 0,
        window,
        interruptions: Vec::new(),
    });
    agent
        .config
        .metrics
        .coordinated_query_count
        .fetch_add(1, Relaxed);
    Session::open(
        agent,
        verified,
        Start {
            signed_query,
            parameters,
            clock_offset,
        },
        Some(interrupt),
    )
}

/// The range for which the query needs the nodes' clock offsets.
fn get_offset_window(verified: &VerifiedQuery, now: Micros) -> Option<Window> {
    let request @ Request {
        operation, options, ..
    } = &verified.query.request;
    match operation {
        Operation::Status => Some(Window {
            since: now,
            until: Micros::MAX,
        }),
        Operation::Traces { .. } if options.clock_skew.is_none() => Some(
            crate::leaf::get_searched_window(request, &verified.statement),
        ),
        _ => None,
    }
}

/// Returns when the client has gone.
async fn read_messages(
    reader: &mut WireReader,
    session: &OnceLock<Weak<Session>>,
    polled: &Notify,
    interrupt: &CancellationToken,
) {
    while let Ok(message) = reader.receive().await {
        match message {
            FromClient::Poll(poll) => {
                if let Some(session) = session.get().and_then(Weak::upgrade) {
                    session.record_poll(&poll);
                }
                polled.notify_one();
            }
            FromClient::Interrupt => interrupt.cancel(),
            FromClient::Inventory(_) => {}
        }
    }
}

/// Returns after the last message, or when the client has gone or stopped reading.
async fn write_messages(
    writer: &mut WireWriter,
    mut messages: mpsc::Receiver<ToClient>,
    polled: &Notify,
    activity: &Activity,
    write_timeout: Duration,
) -> Option<()> {
    let mut last_progress = Instant::now();
    loop {
        let message = match run_until(messages.recv(), polled.notified()).await {
            Some(message) => message?,
            None if last_progress.elapsed() < PROGRESS_PERIOD => ToClient::Heartbeat,
            None => {
                last_progress = Instant::now();
                activity
                    .get_progress()
                    .map_or(ToClient::Heartbeat, ToClient::Progress)
            }
        };
        for part in split_message(message) {
            timeout(write_timeout, writer.send(&part))
                .await
                .ok()?
                .ok()?;
        }
    }
}

fn split_message(message: ToClient) -> Vec<ToClient> {
    let ToClient::Records(mut records) = message else {
        return vec![message];
    };
    if let [Record::Trace(trace)] = &mut records[..] {
        let parts = split_leading_parts(&mut trace.events);
        return parts
            .into_iter()
            .map(ToClient::Events)
            .chain([ToClient::Records(records)])
            .collect();
    }
    let mut records = records.into_iter();
    let part_count = records.len().div_ceil(LINES_PER_MESSAGE);
    (0..part_count)
        .map(|_| ToClient::Records(records.by_ref().take(LINES_PER_MESSAGE).collect()))
        .collect()
}
