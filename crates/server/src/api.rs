//! The query commands over HTTP. Parameters are the CLI's flags, and the body is its NDJSON output.

use crate::commands::{QUERY_COMMANDS, QueryCommand};
use crate::error::ApiError;
use crate::guard::Caller;
use axum::body::{Body, Bytes};
use axum::extract::rejection::QueryRejection;
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use futures::{StreamExt, stream};
use insitu_client::arguments::{ArgumentError, CancelArguments, parse_parameters};
use insitu_client::{CancellationToken, Client, run_query};
use insitu_model::display::EventParser;
use insitu_model::ndjson::write_record;
use insitu_model::record::Record;
use insitu_model::request::Request;
use insitu_query::time::format_utc;
use jiff::ZonedDateTime;
use jiff::tz::TimeZone;
use serde_json::{Value, json};
use std::io;
use tokio::sync::mpsc;

/// Above the longest event, even after its invalid bytes have been replaced.
const MAX_EVENT_BYTES: usize = 32 << 20;

pub(crate) type Parameters = Result<Query<Vec<(String, String)>>, QueryRejection>;

pub(crate) fn create_router() -> Router<Client> {
    let add_route = |router: Router<Client>, command: &'static QueryCommand| {
        let handler = async |State(client): State<Client>, parameters: Parameters| {
            stream_query(client, parameters?.0, command.build_query).await
        };
        router.route(&format!("/api/v1/{}", command.name), get(handler))
    };
    (QUERY_COMMANDS.iter().fold(Router::new(), add_route))
        .route(
            "/api/v1/openapi.json",
            get(async || Json(crate::openapi::build_document())),
        )
        .route("/api/v1/source", get(describe_source))
        .route("/api/v1/cancel", post(cancel_query))
        .route(
            "/api/v1/decode",
            post(decode_event).layer(DefaultBodyLimit::max(MAX_EVENT_BYTES)),
        )
}

/// Lists the fields of the event whose text is the body.
async fn decode_event(text: Bytes) -> Json<Value> {
    let fields = EventParser::default().list_fields(&text).into_iter();
    Json(
        fields
            .map(|(name, value)| json!({ "name": name, "value": value }))
            .collect(),
    )
}

/// Says whether the queries read a saved result, and of which window, and who has signed in.
async fn describe_source(
    State(client): State<Client>,
    Extension(caller): Extension<Caller>,
) -> Json<Value> {
    let saved = client.get_saved_scope().map(|scope| {
        let [since, until] = [scope.window.since.max(0), scope.window.until].map(format_utc);
        json!({ "since": since.to_string(), "until": until.to_string() })
    });
    let mut source = json!({ "saved": saved });
    if let Some((user, person)) = caller.person {
        source["person"] =
            json!({ "user": user, "name": person.display_name, "groups": person.groups });
    }
    Json(source)
}

async fn cancel_query(
    State(client): State<Client>,
    parameters: Parameters,
) -> Result<Response, ApiError> {
    stream_query(client, parameters?.0, parse_parameters::<CancelArguments>).await
}

/// A slow reader slows the query down, and one that disconnects cancels it, since the body owns the receiver.
/// `build_query` gets the `parameters` that are flags of the query's command.
pub(crate) async fn stream_query(
    client: Client,
    mut parameters: Vec<(String, String)>,
    build_query: impl FnOnce(
        &[(String, String)],
        &ZonedDateTime,
    ) -> Result<insitu_client::Query, ArgumentError>,
) -> Result<Response, ApiError> {
    if client.get_saved_scope().is_some() && parameters.iter().all(|(name, _)| name != "since") {
        parameters.push(("since".into(), "all".into()));
    }
    let is_readable = parameters
        .extract_if(.., |(name, _)| name == "readable")
        .any(|(_, value)| value != "false");
    let has_revisions = parameters
        .extract_if(.., |(name, _)| name == "revisions")
        .any(|(_, value)| value != "false");
    let output = parameters
        .extract_if(.., |(name, _)| name == "output")
        .last();
    let is_csv = match output.as_ref().map(|(_, format)| format.as_str()) {
        None | Some("ndjson") => false,
        Some("csv") => true,
        Some(format) => {
            let message = format!("invalid value {format:?} for output: expected ndjson or csv");
            return Err(ApiError::bad_request(message));
        }
    };
    let zone = match parameters
        .extract_if(.., |(name, _)| name == "timezone")
        .last()
    {
        Some((_, name)) => TimeZone::get(&name).map_err(ApiError::bad_request)?,
        None => TimeZone::system(),
    };
    let now = ZonedDateTime::now().with_time_zone(zone);
    let mut query = build_query(&parameters, &now).map_err(ApiError::bad_request)?;
    if is_csv {
        return crate::csv::send_table(&client, &query).await;
    }
    query.request.options.revisions = has_revisions;
    let request = query.request.clone();
    let (sender, mut receiver) = mpsc::channel(1);
    let task =
        tokio::spawn(
            async move { run_query(&client, &query, sender, &CancellationToken::new()).await },
        );
    let batches = stream::poll_fn(move |context| receiver.poll_recv(context));
    // The status line has been sent by the time a query fails, so the failure is the last record.
    let failure = stream::once(task).map(|result| match result? {
        Ok(()) => Ok(Vec::new()),
        Err(error) => Ok(format!(
            "{}\n",
            json!({ "type": "error", "error": error.to_string() })
        )
        .into_bytes()),
    });
    let body = Body::from_stream(
        batches
            .map(move |batch| encode_batch(batch, &request, is_readable))
            .chain(failure),
    );
    Ok((
        [
            (CONTENT_TYPE.as_str(), "application/x-ndjson"),
            (CACHE_CONTROL.as_str(), "no-store"),
            // By default nginx would hold revisions and followed lines until its buffer is full.
            ("x-accel-buffering", "no"),
        ],
        body,
    )
        .into_response())
}

fn encode_batch(batch: Vec<Record>, request: &Request, is_readable: bool) -> io::Result<Vec<u8>> {
    let (mut bytes, mut parser) = (Vec::new(), is_readable.then(EventParser::default));
    batch
        .into_iter()
        .try_for_each(|record| write_record(record, request, parser.as_mut(), &mut bytes))?;
    Ok(bytes)
}
