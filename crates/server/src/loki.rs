//! Loki's query API, for Grafana and Loki's other clients. `insitu_logql` translates its queries.
//!
//! A [`Call`] runs the requests of one HTTP request and collects their coverage, which decides in [`Call::respond`]
//! whether the result is returned. docs/guide/grafana.md has the endpoints.

mod call;
mod labels;
mod lines;
mod metrics;
mod parameters;
mod tail;

use crate::error::ApiError;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get};
use axum::{Extension, Json, Router};
use call::Call;
pub(crate) use call::DEFAULT_OPTIONS;
use insitu_client::Client;
use insitu_logql::syntax::{Query, parse_query};
use serde_json::json;
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct LokiConfig {
    /// The fields that are stream labels, besides the built-in ones and those of the inventory and the kubelet.
    pub labels: Vec<String>,
    /// The percentage of the searched nodes that must be complete for an empty result, or one for an alert rule.
    pub min_coverage: f64,
}

impl Default for LokiConfig {
    fn default() -> LokiConfig {
        LokiConfig {
            labels: Vec::new(),
            min_coverage: 100.0,
        }
    }
}

/// An error with the body that Loki's clients show.
struct LokiError(ApiError);

type LokiResult<T = Response> = Result<T, LokiError>;

impl LokiError {
    fn bad_request(message: impl ToString) -> LokiError {
        LokiError(ApiError::bad_request(message))
    }
}

impl From<insitu_logql::Error> for LokiError {
    fn from(error: insitu_logql::Error) -> LokiError {
        LokiError::bad_request(error)
    }
}

impl IntoResponse for LokiError {
    fn into_response(self) -> Response {
        let ApiError { status, message } = self.0;
        let body = json!({ "status": "error", "error": message, "message": message });
        (status, Json(body)).into_response()
    }
}

pub(crate) fn create_router(config: LokiConfig) -> Router<Client> {
    // Each also takes its parameters as a form.
    macro_rules! accept_form {
        ($handler:expr) => {
            get($handler).post($handler)
        };
    }
    let routes = Router::new()
        .route("/query", accept_form!(run_instant_query))
        .route("/query_range", accept_form!(run_range_query))
        .route("/labels", accept_form!(labels::list_labels))
        .route("/label", accept_form!(labels::list_labels))
        .route("/label/{name}/values", accept_form!(labels::list_values))
        .route("/series", accept_form!(labels::list_series))
        .route("/index/stats", accept_form!(labels::measure_streams))
        .route("/detected_fields", accept_form!(lines::list_fields))
        .route(
            "/detected_field/{name}/values",
            accept_form!(lines::list_field_values),
        )
        .route("/tail", get(tail::start_tail))
        .route("/{*endpoint}", any(refuse_endpoint))
        .layer(Extension(Arc::new(config)));
    Router::new().nest("/loki/api/v1", routes)
}

async fn run_instant_query(call: Call) -> LokiResult {
    match parse_query(call.parameters.get_query()?)? {
        Query::Metric(expression) => metrics::evaluate_instant(call, expression).await,
        Query::Log(_) => Err(LokiError::bad_request(
            "a log query is no instant query: use the query type Range, or /loki/api/v1/query_range",
        )),
    }
}

async fn run_range_query(call: Call) -> LokiResult {
    match parse_query(call.parameters.get_query()?)? {
        Query::Metric(expression) => metrics::evaluate_range(call, expression).await,
        Query::Log(query) => lines::search_lines(call, &query).await,
    }
}

async fn refuse_endpoint(Path(endpoint): Path<String>) -> LokiError {
    let message = format!("insitu does not support /loki/api/v1/{endpoint}");
    LokiError(ApiError::new(StatusCode::NOT_FOUND, message))
}
