//! The JSON API of Jaeger's query service, which Jaeger's UI and Grafana read.

mod convert;

use crate::error::ApiError;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use insitu_cluster::Client;
use insitu_query::Micros;
use insitu_query::aggregate::{AggregateSpec, GroupBy};
use insitu_query::record::{Record, Status, Summary};
use insitu_query::request::{Operation, Options, Request};
use insitu_query::syntax::{parse_pattern, quote_value};
use insitu_query::time::{HOUR, Window};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;

const DEFAULT_TRACE_COUNT: u64 = 20;
/// The answer is one JSON document in memory.
const MAX_TRACE_COUNT: u64 = 1_500;

pub(crate) fn create_router() -> Router<Client> {
    Router::new()
        .route("/api/services", get(list_services))
        // Logs name no operations.
        .route("/api/services/{service}/operations", get(Json(json!({ "data": [] }))))
        .route("/api/traces", get(search_traces))
        .route("/api/traces/{trace_id}", get(get_trace))
}

/// Times are in microseconds.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Search {
    service: String,
    operation: String,
    /// A JSON object of field names and values.
    tags: String,
    min_duration: String,
    max_duration: String,
    limit: Option<u64>,
    start: Option<Micros>,
    end: Option<Micros>,
}

/// Lists the services of the whole retention, since the request has no window.
async fn list_services(State(client): State<Client>) -> Result<Json<Value>, ApiError> {
    let aggregate = AggregateSpec { by: GroupBy::Fields(vec!["service".into()]), ..AggregateSpec::default() };
    let (records, _) =
        run_request(&client, Operation::Stats { filter: "*".into(), aggregate }, Window::ALL, None).await?;
    let names = records.into_iter().filter_map(|record| match record {
        Record::Row(row) => row.group.into_iter().next()?,
        _ => None,
    });
    Ok(Json(json!({ "data": Vec::from_iter(names) })))
}

async fn get_trace(
    State(client): State<Client>,
    Path(trace_id): Path<String>,
) -> Result<Json<Value>, ApiError> {
    let traces = find_traces(&client, Operation::Trace { trace_id }, Window::ALL, 1).await?;
    if traces.is_empty() {
        return Err(ApiError::new(StatusCode::NOT_FOUND, "trace not found"));
    }
    Ok(Json(json!({ "data": traces })))
}

async fn search_traces(
    State(client): State<Client>,
    search: Result<Query<Search>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let Query(search) = search?;
    let limit = search.limit.filter(|&limit| limit > 0).unwrap_or(DEFAULT_TRACE_COUNT);
    if limit > MAX_TRACE_COUNT {
        return Err(ApiError::bad_request(format!("limit is {limit}, and the maximum is {MAX_TRACE_COUNT}")));
    }
    let since = search.start.unwrap_or_else(|| jiff::Timestamp::now().as_microsecond() - HOUR);
    let window = Window { since, until: search.end.unwrap_or(Micros::MAX) };
    let operation = Operation::Traces { pattern: create_pattern(search)?, aggregate: None };
    Ok(Json(json!({ "data": find_traces(&client, operation, window, limit).await? })))
}

/// One step: an event of the service that has all the tags, with the operation as a phrase of its message.
fn create_pattern(search: Search) -> Result<String, ApiError> {
    if !search.min_duration.is_empty() || !search.max_duration.is_empty() {
        return Err(ApiError::bad_request(
            "minDuration and maxDuration are not supported, since logs state no span durations",
        ));
    }
    let mut terms = vec!["*".to_owned()];
    for (field, value) in [("service", search.service), ("message", search.operation)] {
        terms.extend((!value.is_empty()).then(|| format!("{field}:{}", quote_value(&value))));
    }
    let tags: BTreeMap<String, String> = match search.tags.as_str() {
        "" => BTreeMap::new(),
        tags => serde_json::from_str(tags)
            .map_err(|error| ApiError::bad_request(format!("invalid tags: {error}")))?,
    };
    terms.extend(tags.iter().map(|(field, value)| match (field.as_str(), value.as_str()) {
        ("error", "true") => "level>=error".to_owned(),
        _ => format!("{field}:{}", quote_value(value)),
    }));
    let pattern = format!("{{{}}}", terms.join(" "));
    parse_pattern(&pattern).map_err(|error| ApiError::bad_request(error.render(&pattern)))?;
    Ok(pattern)
}

async fn find_traces(
    client: &Client,
    operation: Operation,
    window: Window,
    limit: u64,
) -> Result<Vec<Value>, ApiError> {
    let (records, summary) = run_request(client, operation, window, Some(limit)).await?;
    let traces = records.iter().filter_map(|record| match record {
        Record::Trace(trace) => Some(convert::convert_trace(trace, &summary)),
        _ => None,
    });
    Ok(traces.collect())
}

/// An empty result has no span to carry its coverage, so it is an error unless it is complete.
async fn run_request(
    client: &Client,
    operation: Operation,
    window: Window,
    limit: Option<u64>,
) -> Result<(Vec<Record>, Summary), ApiError> {
    let mut response =
        client.run(Request { operation, window, options: Options { limit, ..Options::default() } });
    let mut records = Vec::new();
    while let Some(record) = response.next_record().await? {
        match record {
            Record::Summary(summary) if records.is_empty() && summary.status != Status::Complete => {
                let message = format!(
                    "nothing found, but the search is incomplete: {}",
                    convert::describe_coverage(&summary)
                );
                return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message));
            }
            Record::Summary(summary) => return Ok((records, *summary)),
            Record::Progress(_) => {}
            record => records.push(record),
        }
    }
    Err(ApiError::new(StatusCode::BAD_GATEWAY, "the result ended before its summary"))
}
