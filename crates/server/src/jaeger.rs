//! The JSON API of Jaeger's query service, which Jaeger's UI and Grafana read.

mod convert;
mod search;

use crate::error::ApiError;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use insitu_cluster::Client;
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::record::{Record, Status, Summary};
use insitu_model::request::{Operation, Options, Request};
use insitu_query::time::{Window, get_current_time};
use search::Search;
use serde_json::{Value, json};

pub(crate) fn create_router() -> Router<Client> {
    Router::new()
        .route("/api/services", get(list_services))
        // Logs name no operations.
        .route(
            "/api/services/{service}/operations",
            get(Json(json!({ "data": [] }))),
        )
        .route("/api/traces", get(search_traces))
        .route("/api/traces/{trace_id}", get(get_trace))
}

/// Lists the services of the whole retention, since the request has no window.
async fn list_services(State(client): State<Client>) -> Result<Json<Value>, ApiError> {
    let aggregate = AggregateSpec {
        by: GroupBy::Fields(vec!["service".into()]),
        ..AggregateSpec::default()
    };
    let (records, _) = run_request(
        &client,
        Operation::Stats {
            filter: "*".into(),
            aggregate,
        },
        Window::ALL,
        None,
    )
    .await?;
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
    parameters: Result<Query<Vec<(String, String)>>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let mut traces = Vec::new();
    match Search::parse(&parameters?, get_current_time())? {
        Search::ByIds(trace_ids) => {
            for trace_id in trace_ids {
                traces.extend(
                    find_traces(&client, Operation::Trace { trace_id }, Window::ALL, 1).await?,
                );
            }
        }
        Search::ByPattern {
            pattern,
            window,
            limit,
        } => {
            traces = find_traces(
                &client,
                Operation::Traces {
                    pattern,
                    aggregate: None,
                },
                window,
                limit,
            )
            .await?;
        }
    }
    Ok(Json(json!({ "data": traces })))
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
    let mut response = client.run(Request {
        operation,
        window,
        options: Options {
            limit,
            ..Options::default()
        },
    });
    let mut records = Vec::new();
    while let Some(record) = response.next_record().await? {
        match record {
            Record::Summary(summary)
                if records.is_empty() && summary.status != Status::Complete =>
            {
                let message = format!(
                    "nothing found, but the search is incomplete: {}",
                    convert::describe_coverage(&summary)
                );
                return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message));
            }
            Record::Summary(summary) => return Ok((records, *summary)),
            Record::Progress(_) => {}
            // A match whose nodes were all lost has no span, and Jaeger's model has no trace without one.
            Record::Trace(trace) if trace.spans.is_empty() => {}
            record => records.push(record),
        }
    }
    Err(ApiError::new(
        StatusCode::BAD_GATEWAY,
        "the result ended before its summary",
    ))
}
