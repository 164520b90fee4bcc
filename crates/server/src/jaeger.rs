//! The JSON API of Jaeger's query service, which Jaeger's UI and Grafana read.

mod convert;
mod search;
mod v3;

use crate::error::ApiError;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use insitu_cluster::Client;
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::record::{Record, Status, Summary, Trace};
use insitu_model::request::{Operation, Options, Request};
use insitu_query::pattern::StepMask;
use insitu_query::time::{Window, get_current_time};
use search::Search;
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// The most traces that a lookup returns, or that a search fetches to find those whose tags are all in one span.
const MAX_CANDIDATE_COUNT: u64 = 6_400;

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
        .merge(v3::create_router())
}

/// Lists the services of the whole retention, since the request has no window. A node that does not answer
/// contributes the services that it last reported, and is named in `errors`.
async fn list_services(State(client): State<Client>) -> Result<Json<Value>, ApiError> {
    let aggregate = AggregateSpec {
        by: GroupBy::Fields(vec!["service".into()]),
        ..AggregateSpec::default()
    };
    let (records, summary) = run_request(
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
    let nodes = summary.coverage.nodes.iter();
    let names = BTreeSet::from_iter(names.chain(nodes.flat_map(|node| node.services.clone())));
    if summary.status == Status::Complete {
        return Ok(Json(json!({ "data": names })));
    }
    if names.is_empty() {
        return Err(create_incomplete_error(&summary));
    }
    let message = format!(
        "services may be missing: {}",
        convert::describe_coverage(&summary)
    );
    let error = json!({ "code": StatusCode::SERVICE_UNAVAILABLE.as_u16(), "msg": message });
    Ok(Json(json!({ "data": names, "errors": [error] })))
}

async fn get_trace(
    State(client): State<Client>,
    Path(trace_id): Path<String>,
) -> Result<Json<Value>, ApiError> {
    let traces = look_up_trace(&client, trace_id).await?;
    if traces.is_empty() {
        return Err(ApiError::new(StatusCode::NOT_FOUND, "trace not found"));
    }
    Ok(Json(json!({ "data": traces })))
}

async fn search_traces(
    State(client): State<Client>,
    parameters: Result<Query<Vec<(String, String)>>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let search = Search::parse(&parameters?, get_current_time())?;
    Ok(Json(json!({ "data": find_traces(&client, search).await? })))
}

async fn find_traces(client: &Client, search: Search) -> Result<Vec<Value>, ApiError> {
    let mut traces = Vec::new();
    match search {
        Search::ByIds(trace_ids) => {
            for trace_id in trace_ids {
                traces.extend(look_up_trace(client, trace_id).await?);
            }
            // Several IDs can lead to one trace.
            let mut listed_ids = BTreeSet::new();
            traces.retain(|trace| listed_ids.insert(trace["traceID"].to_string()));
        }
        Search::ByPattern {
            pattern,
            step_count,
            window,
            limit,
        } => traces = find_matches(client, &pattern, step_count, window, limit).await?,
    }
    Ok(traces)
}

async fn look_up_trace(client: &Client, trace_id: String) -> Result<Vec<Value>, ApiError> {
    let operation = Operation::Trace { trace_id };
    let (records, mut summary) =
        run_request(client, operation, Window::ALL, Some(MAX_CANDIDATE_COUNT)).await?;
    if summary.count.total > MAX_CANDIDATE_COUNT {
        summary.status = summary.status.max(Status::Truncated);
        summary.reason = Some(format!("the ID leads to over {MAX_CANDIDATE_COUNT} traces"));
    }
    convert_traces(list_traces(&records), &summary)
}

/// The newest `limit` traces in which one span matches all `step_count` steps of `pattern`.
async fn find_matches(
    client: &Client,
    pattern: &str,
    step_count: usize,
    window: Window,
    limit: u64,
) -> Result<Vec<Value>, ApiError> {
    let mut candidate_count = limit;
    loop {
        let operation = Operation::Traces {
            pattern: pattern.to_owned(),
            aggregate: None,
        };
        let (records, mut summary) =
            run_request(client, operation, window, Some(candidate_count)).await?;
        let matches = list_traces(&records).filter(|trace| has_matching_span(trace, step_count));
        let matches = Vec::from_iter(matches.take(limit as usize));
        if (matches.len() as u64) < limit && summary.count.total > candidate_count {
            if candidate_count < MAX_CANDIDATE_COUNT {
                candidate_count = (4 * candidate_count).min(MAX_CANDIDATE_COUNT);
                continue;
            }
            summary.status = summary.status.max(Status::Truncated);
            summary.reason = Some(format!(
                "only the newest {MAX_CANDIDATE_COUNT} traces with all tags were tested for one span that has them all"
            ));
        }
        return convert_traces(matches.into_iter(), &summary);
    }
}

fn has_matching_span(trace: &Trace, step_count: usize) -> bool {
    let mut span_steps = vec![0; trace.spans.len()];
    for event in &trace.events {
        span_steps[event.placement.span as usize] |= event.steps;
    }
    let is_whole_match = |steps: &StepMask| steps.count_ones() as usize == step_count;
    span_steps.iter().any(is_whole_match)
}

/// A match whose nodes were all lost has no span, and Jaeger's model has no trace without one.
fn list_traces(records: &[Record]) -> impl Iterator<Item = &Trace> {
    records.iter().filter_map(|record| match record {
        Record::Trace(trace) if !trace.spans.is_empty() => Some(trace),
        _ => None,
    })
}

/// An empty result has no span to carry its coverage, so it is an error unless it is complete.
fn convert_traces<'a>(
    traces: impl Iterator<Item = &'a Trace>,
    summary: &Summary,
) -> Result<Vec<Value>, ApiError> {
    let traces = Vec::from_iter(traces.map(|trace| convert::convert_trace(trace, summary)));
    if traces.is_empty() && summary.status != Status::Complete {
        return Err(create_incomplete_error(summary));
    }
    Ok(traces)
}

fn create_incomplete_error(summary: &Summary) -> ApiError {
    let coverage = convert::describe_coverage(summary);
    let message = format!("nothing found, but the search is incomplete: {coverage}");
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message)
}

async fn run_request(
    client: &Client,
    operation: Operation,
    window: Window,
    limit: Option<u64>,
) -> Result<(Vec<Record>, Summary), ApiError> {
    let mut request = Request {
        operation,
        window,
        options: Options {
            limit,
            ..Options::default()
        },
    };
    insitu_client::add_default_links(client, &mut request);
    let mut response = client.run(request);
    let mut records = Vec::new();
    while let Some(record) = response.next_record().await? {
        match record {
            Record::Summary(summary) => return Ok((records, *summary)),
            Record::Progress(_) => {}
            record => records.push(record),
        }
    }
    Err(ApiError::new(
        StatusCode::BAD_GATEWAY,
        "the result ended before its summary",
    ))
}
