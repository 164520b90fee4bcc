//! Live tail: `search --follow` over a WebSocket. Its messages have no warnings, so those are lines of a stream of their own.

use super::call::list_warnings;
use super::lines::{DEFAULT_LINE_COUNT, EntryTime, Stream, build_search, build_streams};
use super::{Call, LokiError, LokiResult};
use crate::request_limits::extend_request;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code};
use insitu_client::{CancellationToken, Client, Extension, Query, run_query};
use insitu_logql::Selection;
use insitu_logql::syntax::parse_log_query;
use insitu_model::coverage::caveats::MAX_NAMED_NODES;
use insitu_model::record::{Progress, Record};
use insitu_query::time::get_current_time;
use serde::Serialize;
use std::time::Duration;
use tokio::sync::mpsc;

/// Proxies close a connection that is idle for long.
const PING_INTERVAL: Duration = Duration::from_secs(15);
/// A close frame has at most 125 bytes, with two for its code.
const MAX_REASON_BYTES: usize = 123;
/// A client sends only control frames.
const MAX_RECEIVED_BYTES: usize = 4_096;

#[derive(Serialize)]
struct TailMessage<'a> {
    streams: Vec<Stream<'a>>,
}

pub(super) async fn start_tail(
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
    call: Call,
) -> LokiResult {
    let parameters = &call.parameters;
    let selection = Selection::new(
        &parse_log_query(parameters.get_query()?)?,
        &call.stream_labels,
    )?;
    let limit = parameters.parse_limit("limit", DEFAULT_LINE_COUNT)?;
    let query = Query {
        request: build_search(&selection, parameters.parse_open_window()?, limit)?,
        extension: Some(Extension::Follow),
    };
    let upgrade = upgrade.map_err(|error| LokiError::bad_request(error.body_text()))?;
    let upgrade = upgrade
        .max_message_size(MAX_RECEIVED_BYTES)
        .max_frame_size(MAX_RECEIVED_BYTES);
    let request = extend_request();
    Ok(upgrade.on_upgrade(async move |socket| {
        let _request = request;
        // An error means that the client has gone, which ends the query.
        send_lines(socket, &call.client, &query, &selection)
            .await
            .ok();
    }))
}

async fn send_lines(
    mut socket: WebSocket,
    client: &Client,
    query: &Query,
    selection: &Selection,
) -> Result<(), axum::Error> {
    let (sender, mut receiver) = mpsc::channel(1);
    let interrupt = CancellationToken::new();
    let forward_batches = async {
        let mut warnings = Warnings::default();
        let mut pings = tokio::time::interval(PING_INTERVAL);
        loop {
            let batch: Vec<Record> = tokio::select! {
                batch = receiver.recv() => match batch {
                    Some(batch) => batch,
                    None => return Ok(warnings.last_text),
                },
                _ = pings.tick() => {
                    socket.send(Message::Ping(Default::default())).await?;
                    continue;
                }
                message = socket.recv() => {
                    message.unwrap_or_else(|| Err(axum::Error::new("the client has closed the connection")))?;
                    continue;
                }
            };
            let mut streams = match build_streams(selection, &batch).await {
                Ok(streams) => streams,
                Err(reason) => {
                    receiver.close();
                    interrupt.cancel();
                    return Ok(reason);
                }
            };
            streams.extend(warnings.build_stream(&batch));
            if !streams.is_empty() {
                let text =
                    serde_json::to_string(&TailMessage { streams }).map_err(axum::Error::new)?;
                socket.send(Message::text(text)).await?;
            }
        }
    };
    let follow = async { Ok::<_, axum::Error>(run_query(client, query, sender, &interrupt).await) };
    let (result, last_warning) = tokio::try_join!(follow, forward_batches)?;
    let reason = result.map_or_else(|error| error.to_string(), |()| last_warning);
    let frame = CloseFrame {
        code: close_code::ERROR,
        reason: reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].into(),
    };
    socket.send(Message::Close(Some(frame))).await
}

/// What the client has been told.
#[derive(Default)]
struct Warnings {
    missing_nodes: Vec<String>,
    last_text: String,
}

impl Warnings {
    fn build_stream(&mut self, batch: &[Record]) -> Option<Stream<'static>> {
        let mut texts = Vec::new();
        for record in batch {
            match record {
                Record::Progress(progress) => {
                    texts.extend(self.describe_change(progress));
                    texts.extend(progress.notices.iter().cloned());
                }
                Record::Summary(summary) => texts.push(list_warnings(summary).join("; ")),
                _ => {}
            }
        }
        self.last_text = texts.last()?.clone();
        let build_entry = |text| {
            (
                EntryTime(get_current_time()),
                format!("insitu: {text}").into(),
            )
        };
        let labels = [("detected_level", "warn"), ("insitu", "coverage")];
        Some(Stream {
            stream: labels
                .map(|(name, value)| (name.into(), value.into()))
                .into(),
            values: texts.into_iter().map(build_entry).collect(),
        })
    }

    fn describe_change(&mut self, progress: &Progress) -> Option<String> {
        if progress.waiting_for == self.missing_nodes {
            return None;
        }
        self.missing_nodes.clone_from(&progress.waiting_for);
        Some(match self.missing_nodes.len() {
            0 => "all nodes answer again".to_owned(),
            count => format!(
                "the lines of {count} of {} nodes are delayed: {}",
                progress.node_count,
                self.missing_nodes[..count.min(MAX_NAMED_NODES)].join(", ")
            ),
        })
    }
}
