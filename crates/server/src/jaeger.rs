//! The JSON API of Jaeger's query service, which Jaeger's UI and Grafana read.

mod convert;
mod dependencies;
mod search;
mod v3;

use crate::error::ApiError;
use crate::loki::DEFAULT_OPTIONS;
use crate::results::{collect_records, collect_selected_records, describe_caveats};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use insitu_client::Client;
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::coverage::caveats::Caveat;
use insitu_model::record::{Record, Span, Status, Summary, Trace};
use insitu_model::request::{Operation, Options, Request};
use insitu_query::pattern::StepMask;
use insitu_query::time::{Window, get_current_time};
use search::{Search, SpanTest};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The most traces that a lookup returns, or that a search fetches to find those whose tags are all in one span.
const MAX_CANDIDATE_COUNT: u64 = 6_400;

type Parameters = Result<Query<Vec<(String, String)>>, QueryRejection>;
type JsonLists = BTreeMap<&'static str, Vec<Box<RawValue>>>;

struct FoundTrace {
    trace: Trace,
    summary: Arc<Summary>,
}

impl FoundTrace {
    fn to_json(&self) -> Value {
        convert::convert_trace(&self.trace, &self.summary)
    }
}

pub(crate) fn create_router() -> Router<Client> {
    Router::new()
        .route("/api/services", get(list_services))
        // Logs name no operations.
        .route(
            "/api/services/{service}/operations",
            get(Json(json!({ "data": [] }))),
        )
        .route("/api/dependencies", get(dependencies::list_dependencies))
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
    let (records, mut summary) = run_request(
        &client,
        Operation::Stats {
            filter: "*".into(),
            aggregate,
        },
        Window::ALL,
        None,
    )
    .await?;
    // The list stands for the logs that remain.
    (summary.coverage.nodes.iter_mut()).for_each(|node| node.deleted.clear());
    summary.coverage.expired_window = None;
    let names = records.into_iter().filter_map(|record| match record {
        Record::Row(row) => row.group.into_iter().next()?,
        _ => None,
    });
    let nodes = summary.coverage.nodes.iter();
    let names = BTreeSet::from_iter(names.chain(nodes.flat_map(|node| node.services.clone())));
    encode_partial_list("services", Vec::from_iter(names), &summary)
}

/// Jaeger's response with `items`, and the caveats of `summary` in `warnings`. A status other than `complete` is also
/// in `errors`. Without items, any loss is an error.
fn encode_partial_list(
    noun: &str,
    items: Vec<impl serde::Serialize>,
    summary: &Summary,
) -> Result<Json<Value>, ApiError> {
    if items.is_empty() && has_loss(summary) {
        return Err(create_incomplete_error(summary));
    }
    let (mut response, warnings) = (json!({ "data": items }), describe_caveats(summary));
    if summary.status != Status::Complete {
        let message = format!("{noun} may be missing: {}", warnings.join("; "));
        let error = json!({ "code": StatusCode::SERVICE_UNAVAILABLE.as_u16(), "msg": message });
        response["errors"] = json!([error]);
    }
    if !warnings.is_empty() {
        response["warnings"] = warnings.into();
    }
    Ok(Json(response))
}

fn has_loss(summary: &Summary) -> bool {
    summary.list_caveats().iter().any(Caveat::is_loss)
}

async fn get_trace(
    State(client): State<Client>,
    Path(trace_id): Path<String>,
    parameters: Parameters,
) -> Result<Json<JsonLists>, ApiError> {
    let search = Search::parse_lookup(trace_id, parameters?.0, get_current_time())?;
    let traces = find_traces(&client, search).await?;
    if traces.is_empty() {
        return Err(ApiError::new(StatusCode::NOT_FOUND, "trace not found"));
    }
    Ok(Json(encode_list(
        "data",
        traces.into_iter().map(|trace| trace.to_json()),
    )))
}

async fn search_traces(
    State(client): State<Client>,
    parameters: Parameters,
) -> Result<Json<JsonLists>, ApiError> {
    let search = Search::parse(&parameters?, get_current_time())?;
    let traces = find_traces(&client, search).await?;
    Ok(Json(encode_list(
        "data",
        traces.into_iter().map(|trace| trace.to_json()),
    )))
}

/// An object whose member `name` has `items`. Each is encoded at once, since a [`Value`] is many times as large.
fn encode_list(name: &'static str, items: impl Iterator<Item = Value>) -> JsonLists {
    let encode_item = |item| to_raw_value(&item).expect("a value has only string keys");
    BTreeMap::from([(name, items.map(encode_item).collect())])
}

/// An empty result has no span to carry its coverage, so it is an error if it has a loss.
async fn find_traces(client: &Client, search: Search) -> Result<Vec<FoundTrace>, ApiError> {
    let mut results = Vec::new();
    match search {
        Search::ByIds { trace_ids, window } => {
            for trace_id in trace_ids {
                results.push(look_up_trace(client, trace_id, window).await?);
            }
        }
        Search::ByPattern {
            pattern,
            span_test,
            window,
            limit,
        } => results.push(find_matches(client, &pattern, span_test, window, limit).await?),
    }
    let incomplete = results
        .iter()
        .find(|(traces, summary)| traces.is_empty() && has_loss(summary));
    let incomplete = incomplete.map(|(_, summary)| Arc::new(summary.clone()));
    // Several IDs can lead to one trace.
    let (mut found, mut listed_ids) = (Vec::new(), BTreeSet::new());
    for (mut traces, summary) in results {
        let summary = match &incomplete {
            Some(incomplete) if !has_loss(&summary) => incomplete.clone(),
            _ => Arc::new(summary),
        };
        traces.retain(|trace| listed_ids.insert(trace.trace_id.clone()));
        found.extend(traces.into_iter().map(|trace| FoundTrace {
            trace,
            summary: summary.clone(),
        }));
    }
    match incomplete {
        Some(summary) if found.is_empty() => Err(create_incomplete_error(&summary)),
        _ => Ok(found),
    }
}

async fn look_up_trace(
    client: &Client,
    trace_id: String,
    window: Window,
) -> Result<(Vec<Trace>, Summary), ApiError> {
    let operation = Operation::Trace { trace_id };
    let (records, mut summary) =
        run_request(client, operation, window, Some(MAX_CANDIDATE_COUNT)).await?;
    if summary.count.total > MAX_CANDIDATE_COUNT {
        summary.truncate(format!("the ID leads to over {MAX_CANDIDATE_COUNT} traces"));
    }
    Ok((list_traces(records).collect(), summary))
}

/// The newest `limit` traces in which one span passes `span_test` for `pattern`.
async fn find_matches(
    client: &Client,
    pattern: &str,
    span_test: SpanTest,
    window: Window,
    limit: u64,
) -> Result<(Vec<Trace>, Summary), ApiError> {
    let mut candidate_count = limit;
    loop {
        let operation = Operation::Traces {
            pattern: pattern.to_owned(),
            aggregate: None,
        };
        let mut match_count = 0;
        let is_match = |record: &Record| {
            let is_match =
                (record.as_trace()).is_some_and(|trace| has_matching_span(trace, span_test));
            match_count += u64::from(is_match);
            is_match && match_count <= limit
        };
        let request = build_request(operation, window, Some(candidate_count));
        let (records, mut summary) = collect_selected_records(client, request, is_match).await?;
        let matches = Vec::from_iter(list_traces(records));
        // A match that `records` lacks has exceeded the memory, which more candidates do not change.
        let has_all_matches = matches.len() as u64 == match_count;
        if has_all_matches && match_count < limit && summary.count.total > candidate_count {
            if candidate_count < MAX_CANDIDATE_COUNT {
                candidate_count = (4 * candidate_count).min(MAX_CANDIDATE_COUNT);
                continue;
            }
            summary.truncate(format!(
                "only the newest {MAX_CANDIDATE_COUNT} traces with all tags were tested for one span that has them all"
            ));
        }
        return Ok((matches, summary));
    }
}

fn has_matching_span(trace: &Trace, test: SpanTest) -> bool {
    let mut span_steps = vec![0; trace.spans.len()];
    for event in &trace.events {
        span_steps[event.placement.span as usize] |= event.steps;
    }
    let is_whole_match = |(steps, span): (&StepMask, &Span)| {
        steps.count_ones() as usize == test.step_count
            && (span.duration).is_none_or(|duration| test.durations.contains(duration))
    };
    span_steps.iter().zip(&trace.spans).any(is_whole_match)
}

/// A match whose nodes were all lost has no span, and Jaeger's model has no trace without one.
fn list_traces(records: Vec<Record>) -> impl Iterator<Item = Trace> {
    records.into_iter().filter_map(|record| match record {
        Record::Trace(trace) if !trace.spans.is_empty() => Some(trace),
        _ => None,
    })
}

fn create_incomplete_error(summary: &Summary) -> ApiError {
    let causes = describe_caveats(summary).join("; ");
    let message = format!("nothing found, but the search is incomplete: {causes}");
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message)
}

async fn run_request(
    client: &Client,
    operation: Operation,
    window: Window,
    limit: Option<u64>,
) -> Result<(Vec<Record>, Summary), ApiError> {
    collect_records(client, build_request(operation, window, limit)).await
}

fn build_request(operation: Operation, window: Window, limit: Option<u64>) -> Request {
    let options = Options {
        limit,
        ..DEFAULT_OPTIONS.clone()
    };
    Request {
        operation,
        window,
        options,
    }
}
