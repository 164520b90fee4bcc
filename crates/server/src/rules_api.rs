//! The endpoints of saved queries: their list, their results, and the metrics of their alerts.

use crate::alerts::{AlertContext, AlertState};
use crate::api::{Parameters, stream_query};
use crate::error::ApiError;
use crate::guard::Caller;
use crate::rules::Rules;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use insitu_client::Client;
use insitu_client::saved_queries::{AlertRule, SavedQuery, find_query};
use insitu_query::time::{SECOND, format_duration, format_utc};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

type Labels = [(&'static str, String); 1];

#[derive(Clone)]
struct RulesState {
    rules: Arc<Mutex<Rules>>,
    context: Arc<AlertContext>,
}

pub(crate) fn create_router(
    rules: Arc<Mutex<Rules>>,
    context: Arc<AlertContext>,
) -> Router<Client> {
    Router::new()
        .route("/api/v1/saved", get(list_queries))
        .route("/api/v1/run", get(run_saved_query))
        .route("/metrics", get(export_metrics))
        .layer(Extension(RulesState { rules, context }))
}

/// An alert's counts and groups come from all logs that the server can read.
async fn list_queries(
    Extension(state): Extension<RulesState>,
    Extension(caller): Extension<Caller>,
) -> Json<Value> {
    let rules = state.rules.lock();
    let describe_query = |query: &SavedQuery| {
        let alert = query.alert.as_ref().zip(rules.alerts.get(&query.name));
        let alert = alert.filter(|_| caller.has_server_access);
        json!({
            "name": query.name,
            "description": query.description,
            "command": query.get_command(),
            "parameters": query.parameters,
            "alert": alert.map(|(rule, alert)| describe_alert(rule, &state.context.lock_state(&alert.state))),
        })
    };
    let queries = Vec::from_iter(rules.queries.iter().map(describe_query));
    Json(json!({ "queries": queries, "error": rules.error }))
}

fn describe_alert(rule: &AlertRule, state: &AlertState) -> Value {
    let firing = state.firing.iter().map(|(group, alert)| {
        json!({
            "group": BTreeMap::from_iter(state.group_names.iter().zip(group)),
            "count": alert.count,
            "since": format_utc(alert.started).to_string(),
        })
    });
    json!({
        "condition": rule.condition.to_string(),
        "every": format_duration(rule.every),
        "labels": rule.labels,
        "evaluated": state.last_result.map(|result| format_utc(result.time).to_string()),
        "count": state.last_result.map(|result| result.count),
        "firing": Vec::from_iter(firing),
        "problem": state.problem,
    })
}

async fn run_saved_query(
    State(client): State<Client>,
    Extension(state): Extension<RulesState>,
    parameters: Parameters,
) -> Result<Response, ApiError> {
    let Query(mut parameters) = parameters?;
    let name = parameters.extract_if(.., |(name, _)| name == "name").last();
    let (_, name) = name.ok_or_else(|| ApiError::bad_request("the parameter `name` is missing"))?;
    let query = find_query(&state.rules.lock().queries, &name).cloned();
    let query = query.map_err(|error| ApiError::new(StatusCode::NOT_FOUND, error))?;
    stream_query(client, parameters, move |overrides, now| {
        query.override_parameters(overrides).build_query(now)
    })
    .await
}

/// The encoder writes a label's value as it is.
fn escape_label(value: &str) -> String {
    (value.replace('\\', "\\\\").replace('"', "\\\"")).replace('\n', "\\n")
}

async fn export_metrics(
    Extension(state): Extension<RulesState>,
    Extension(caller): Extension<Caller>,
) -> Result<impl IntoResponse, ApiError> {
    if !caller.has_server_access {
        let message = "the metrics of alerts need all access groups of the server";
        return Err(ApiError::new(StatusCode::FORBIDDEN, message));
    }
    let mut registry = Registry::with_prefix("insitu");
    let gauges = [
        (
            "query_count",
            "The matches in the last evaluation of an alert",
        ),
        (
            "query_coverage_ratio",
            "The share of the searched nodes that were complete in it",
        ),
        (
            "query_last_result_timestamp_seconds",
            "The time of that evaluation",
        ),
        ("query_firing_alerts", "The groups whose alerts fire"),
    ]
    .map(|(name, help)| {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        registry.register(name, help, family.clone());
        family
    });
    let rules = state.rules.lock();
    for (name, alert) in &rules.alerts {
        let (state, labels) = (
            state.context.lock_state(&alert.state),
            [("query", escape_label(name))],
        );
        let Some(result) = state.last_result else {
            continue;
        };
        let values = [
            result.count as f64,
            result.coverage,
            (result.time / SECOND) as f64,
            state.firing.len() as f64,
        ];
        for (family, value) in gauges.iter().zip(values) {
            family.get_or_create(&labels).set(value);
        }
    }
    let is_loaded = ConstGauge::new(i64::from(rules.error.is_none()));
    registry.register(
        "rules_loaded",
        "0 while the rules file is invalid, and its previous rules run",
        is_loaded,
    );
    let failures = Family::<Labels, Counter>::default();
    for alertmanager in &state.context.alertmanagers {
        let labels = [("url", escape_label(&alertmanager.url.to_string()))];
        (failures.get_or_create(&labels)).inc_by(alertmanager.failure_count.load(Relaxed));
    }
    registry.register(
        "alertmanager_failures",
        "The requests that an Alertmanager has not accepted",
        failures,
    );
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, error))?;
    Ok((
        [(
            CONTENT_TYPE,
            "application/openmetrics-text; version=1.0.0; charset=utf-8",
        )],
        text,
    ))
}
