//! Version 3 of Jaeger's API, which its current UI calls. It has the answers of the older API, as OTLP's JSON.

use super::search::Search;
use super::{FoundTrace, Parameters, encode_list, find_traces, list_services};
use crate::error::ApiError;
use axum::extract::{Extension, Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use insitu_client::Client;
use insitu_query::time::get_current_time;
use insitu_query::{fingerprint_trace_id, normalize_trace_id};
use lru::LruCache;
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

const MAX_ALIAS_COUNT: NonZeroUsize = NonZeroUsize::new(100_000).unwrap();
/// OTLP's `STATUS_CODE_ERROR`.
const ERROR_STATUS: u8 = 2;

/// The logged ID behind each alias that was returned lately. This API allows only IDs of 32 hexadecimal digits.
#[derive(Clone)]
struct Aliases(Arc<Mutex<LruCache<String, String>>>);

impl Aliases {
    fn encode_id(&self, trace: &Value) -> String {
        let id = trace["traceID"].as_str().unwrap_or_default();
        let key = normalize_trace_id(id.as_bytes()).unwrap_or_default();
        if [16, 32].contains(&key.len()) && key.iter().all(u8::is_ascii_hexdigit) {
            return format!("{:0>32}", String::from_utf8_lossy(&key));
        }
        let [high, low] = [0, 1].map(|seed| fingerprint_trace_id(seed, id.as_bytes()).unwrap_or(1));
        let alias = format!("{high:016x}{low:016x}");
        self.0.lock().put(alias.clone(), id.to_owned());
        alias
    }
}

struct V3Error(ApiError);

impl<T: Into<ApiError>> From<T> for V3Error {
    fn from(error: T) -> V3Error {
        V3Error(error.into())
    }
}

impl IntoResponse for V3Error {
    fn into_response(self) -> Response {
        let error = json!({ "httpCode": self.0.status.as_u16(), "message": self.0.message });
        (self.0.status, Json(json!({ "error": error }))).into_response()
    }
}

pub(super) fn create_router() -> Router<Client> {
    let aliases = Aliases(Arc::new(Mutex::new(LruCache::new(MAX_ALIAS_COUNT))));
    Router::new()
        .route("/api/v3/services", get(get_services))
        .route("/api/v3/operations", get(Json(json!({ "operations": [] }))))
        .route("/api/v3/traces", get(search_traces))
        .route("/api/v3/traces/{trace_id}", get(get_trace))
        .route("/api/v3/trace-summaries", get(summarize_traces))
        .layer(Extension(aliases))
}

async fn get_services(client: State<Client>) -> Result<Json<Value>, V3Error> {
    let Json(answer) = list_services(client).await?;
    Ok(Json(
        json!({ "services": answer["data"], "errors": answer["errors"], "warnings": answer["warnings"] }),
    ))
}

async fn get_trace(
    State(client): State<Client>,
    Extension(aliases): Extension<Aliases>,
    Path(trace_id): Path<String>,
    parameters: Parameters,
) -> Result<Response, V3Error> {
    let logged_id = aliases.0.lock().get(&trace_id).cloned();
    let parameters = translate_parameters(parameters)?;
    let search = Search::parse_lookup(
        logged_id.unwrap_or(trace_id),
        parameters,
        get_current_time(),
    )?;
    let traces = find_traces(&client, search).await?;
    convert_traces(&traces, &aliases)
}

async fn search_traces(
    State(client): State<Client>,
    Extension(aliases): Extension<Aliases>,
    parameters: Parameters,
) -> Result<Response, V3Error> {
    let traces = find_traces(&client, parse_search(parameters)?).await?;
    convert_traces(&traces, &aliases)
}

async fn summarize_traces(
    State(client): State<Client>,
    Extension(aliases): Extension<Aliases>,
    parameters: Parameters,
) -> Result<Json<Value>, V3Error> {
    let traces = find_traces(&client, parse_search(parameters)?).await?;
    let summaries = Vec::from_iter(
        traces
            .iter()
            .map(|trace| summarize_trace(&trace.to_json(), &aliases)),
    );
    Ok(Json(json!({ "summaries": summaries })))
}

fn parse_search(parameters: Parameters) -> Result<Search, ApiError> {
    Search::parse(&translate_parameters(parameters)?, get_current_time())
}

/// Translates the parameters, in camel case or in snake case, to those of the older API. An empty one counts as absent.
fn translate_parameters(parameters: Parameters) -> Result<Vec<(String, String)>, ApiError> {
    let mut translated = Vec::new();
    for (name, value) in (parameters?.0.into_iter()).filter(|(_, value)| !value.is_empty()) {
        let parse_time = || match value.parse::<jiff::Timestamp>() {
            Ok(time) => Ok(time.as_microsecond().to_string()),
            Err(error) => Err(ApiError::bad_request(format!("invalid {name}: {error}"))),
        };
        let (name, value) = match name.replace('_', "").to_lowercase().as_str() {
            "query.servicename" => ("service", value),
            "query.operationname" => ("operation", value),
            "query.attributes" => ("tags", value),
            "query.starttimemin" | "starttime" => ("start", parse_time()?),
            "query.starttimemax" | "endtime" => ("end", parse_time()?),
            "query.durationmin" => ("minDuration", value),
            "query.durationmax" => ("maxDuration", value),
            "query.searchdepth" | "query.numtraces" => ("limit", value),
            "query.rawtraces" | "rawtraces" | "prettyprint" => continue,
            _ => {
                return Err(ApiError::bad_request(format!(
                    "unsupported parameter {name:?}"
                )));
            }
        };
        translated.push((name.to_owned(), value));
    }
    Ok(translated)
}

fn list_items(array: &Value) -> &[Value] {
    array.as_array().map_or(&[], Vec::as_slice)
}

fn get_process<'a>(trace: &'a Value, span: &Value) -> &'a Value {
    &trace["processes"][span["processID"].as_str().unwrap_or_default()]
}

fn is_failed(span: &Value) -> bool {
    list_items(&span["tags"])
        .iter()
        .any(|tag| tag["key"] == "error")
}

/// In microseconds.
fn get_time_range(span: &Value) -> (i64, i64) {
    let start = span["startTime"].as_i64().unwrap_or(0);
    (start, start + span["duration"].as_i64().unwrap_or(0))
}

fn format_nanoseconds(microseconds: i64) -> String {
    (i128::from(microseconds.max(0)) * 1_000).to_string()
}

fn convert_tags(tags: &Value) -> Vec<Value> {
    let convert_tag = |tag: &Value| {
        let kind = if tag["value"].is_boolean() {
            "boolValue"
        } else {
            "stringValue"
        };
        json!({ "key": tag["key"], "value": { kind: tag["value"] } })
    };
    list_items(tags).iter().map(convert_tag).collect()
}

/// An empty result is an error, as in Jaeger.
fn convert_traces(traces: &[FoundTrace], aliases: &Aliases) -> Result<Response, V3Error> {
    if traces.is_empty() {
        return Err(ApiError::new(StatusCode::NOT_FOUND, "trace not found").into());
    }
    let resources = (traces.iter()).flat_map(|trace| list_resources(&trace.to_json(), aliases));
    Ok(Json(BTreeMap::from([(
        "result",
        encode_list("resourceSpans", resources),
    )]))
    .into_response())
}

fn list_resources(trace: &Value, aliases: &Aliases) -> Vec<Value> {
    let trace_id = aliases.encode_id(trace);
    Vec::from_iter(list_items(&trace["spans"]).iter().map(|span| {
        let process = get_process(trace, span);
        let mut attributes = convert_tags(&process["tags"]);
        let service = json!({ "stringValue": process["serviceName"] });
        attributes.push(json!({ "key": "service.name", "value": service }));
        json!({
            "resource": { "attributes": attributes },
            "scopeSpans": [{ "scope": {}, "spans": [convert_span(span, &trace_id)] }],
        })
    }))
}

fn convert_span(span: &Value, trace_id: &str) -> Value {
    let (start, end) = get_time_range(span);
    let mut attributes = convert_tags(&span["tags"]);
    if let warnings @ [_, ..] = list_items(&span["warnings"]) {
        let values = warnings.iter().map(|it| json!({ "stringValue": it }));
        let warnings = json!({ "arrayValue": { "values": Vec::from_iter(values) } });
        attributes.push(json!({ "key": "@jaeger@warnings", "value": warnings }));
    }
    let events = list_items(&span["logs"]).iter().map(|log| {
        let time = format_nanoseconds(log["timestamp"].as_i64().unwrap_or(0));
        json!({ "timeUnixNano": time, "name": "log", "attributes": convert_tags(&log["fields"]) })
    });
    json!({
        "traceId": trace_id,
        "spanId": span["spanID"],
        "parentSpanId": span["references"][0]["spanID"].as_str().unwrap_or_default(),
        "name": span["operationName"],
        "startTimeUnixNano": format_nanoseconds(start),
        "endTimeUnixNano": format_nanoseconds(end),
        "attributes": attributes,
        "events": Vec::from_iter(events),
        "status": if is_failed(span) { json!({ "code": ERROR_STATUS }) } else { json!({}) },
    })
}

fn summarize_trace(trace: &Value, aliases: &Aliases) -> Value {
    let spans = list_items(&trace["spans"]);
    let root = &trace["spans"][0];
    let mut failures_by_service: BTreeMap<&str, Vec<bool>> = BTreeMap::new();
    for span in spans {
        let service = get_process(trace, span)["serviceName"]
            .as_str()
            .unwrap_or_default();
        failures_by_service
            .entry(service)
            .or_default()
            .push(is_failed(span));
    }
    let services = failures_by_service.iter().map(|(name, failures)| {
        let error_count = failures.iter().filter(|is_failed| **is_failed).count();
        json!({ "name": name, "spanCount": failures.len(), "errorSpanCount": error_count })
    });
    // A summary has no field for warnings.
    let warnings = list_items(&root["warnings"])
        .iter()
        .filter_map(Value::as_str);
    let warnings = String::from_iter(warnings.map(|warning| format!(" [{warning}]")));
    let name = root["operationName"].as_str().unwrap_or_default();
    let ranges = spans.iter().map(get_time_range);
    json!({
        "traceId": aliases.encode_id(trace),
        "rootServiceName": get_process(trace, root)["serviceName"],
        "rootOperationName": format!("{name}{warnings}"),
        "minStartTimeUnixNano": format_nanoseconds(ranges.clone().map(|range| range.0).min().unwrap_or(0)),
        "maxEndTimeUnixNano": format_nanoseconds(ranges.map(|range| range.1).max().unwrap_or(0)),
        "spanCount": spans.len(),
        "errorSpanCount": spans.iter().filter(|span| is_failed(span)).count(),
        "orphanSpanCount": 0,
        "services": Vec::from_iter(services),
    })
}
