//! One HTTP request: its parameters, the cluster requests that it makes, and their coverage.

use super::parameters::Parameters;
use super::{LokiConfig, LokiError, LokiResult};
use crate::error::ApiError;
use crate::results::{collect_records, describe_coverage};
use axum::body::Bytes;
use axum::extract::{FromRequest, Request as HttpRequest};
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::IntoResponse;
use futures::future::try_join_all;
use insitu_client::Client;
use insitu_client::arguments::{StatusArguments, parse_parameters};
use insitu_logql::StreamLabels;
use insitu_logql::metrics::{GroupedCount, GroupedRows};
use insitu_model::coverage::NodeStatus;
use insitu_model::record::{Record, Status, Summary};
use insitu_model::request::{Options, Request};
use insitu_query::time::{Window, format_utc};
use parking_lot::Mutex;
use serde::Serialize;
use std::sync::{Arc, LazyLock};

/// The fields that agents take from the paths of a kubelet's logs.
const KUBELET_LABELS: [&str; 3] = ["namespace", "pod", "container"];
/// Grafana sends it with the queries of its alert rules.
const ALERT_HEADER: &str = "FromAlert";

/// Those of a command without flags, so `$INSITU_STALL_TIMEOUT` applies.
pub(super) static DEFAULT_OPTIONS: LazyLock<Options> = LazyLock::new(|| {
    let query = parse_parameters::<StatusArguments>(&[], &jiff::ZonedDateTime::now());
    query.map_or_else(|_| Options::default(), |query| query.request.options)
});

pub(super) struct Call {
    pub client: Client,
    pub parameters: Parameters,
    pub stream_labels: StreamLabels,
    min_coverage: f64,
    is_for_alert: bool,
    coverage: Mutex<CallCoverage>,
}

#[derive(Default)]
struct CallCoverage {
    warnings: Vec<String>,
    /// The warning of a request that is truncated, or covers less than [`LokiConfig::min_coverage`].
    shortfall: Option<String>,
    /// A range aggregation has no series. Operators above it could hide that, as `or vector(0)` does.
    has_empty_count: bool,
}

#[derive(Serialize)]
struct ResponseBody<T> {
    status: &'static str,
    #[serde(flatten)]
    content: T,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct Data<T> {
    data: T,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct QueryResult<T> {
    result_type: &'static str,
    result: T,
}

impl FromRequest<Client> for Call {
    type Rejection = LokiError;

    async fn from_request(request: HttpRequest, client: &Client) -> LokiResult<Call> {
        let config = request.extensions().get::<Arc<LokiConfig>>().cloned();
        let config = config.expect("the router adds the config");
        let is_for_alert = request.headers().contains_key(ALERT_HEADER);
        let query = request.uri().query().unwrap_or_default().to_owned();
        let body = (Bytes::from_request(request, &()).await)
            .map_err(|error| LokiError(ApiError::new(error.status(), error.body_text())))?;
        let pairs = form_urlencoded::parse(&body).chain(form_urlencoded::parse(query.as_bytes()));
        let node_labels = client.list_label_names();
        let fields = (config.labels.iter().chain(&node_labels)).map(String::as_str);
        Ok(Call {
            client: client.clone(),
            parameters: Parameters::new(pairs.map(|(name, value)| (name.into(), value.into()))),
            stream_labels: StreamLabels::new(fields.chain(KUBELET_LABELS)),
            min_coverage: config.min_coverage,
            is_for_alert,
            coverage: Mutex::default(),
        })
    }
}

impl Call {
    /// The records of `request`, and the number of its matches.
    pub async fn run_request(&self, request: Request) -> LokiResult<(Vec<Record>, u64)> {
        // Bounds that differ by less than a microsecond contain no event.
        if request.window.until <= request.window.since {
            return Ok((Vec::new(), 0));
        }
        let (records, summary) =
            (collect_records(&self.client, request).await).map_err(LokiError)?;
        if summary.status == Status::Refused {
            let message = format!("refused: {}", summary.reason.unwrap_or_default());
            return Err(LokiError(ApiError::new(
                StatusCode::SERVICE_UNAVAILABLE,
                message,
            )));
        }
        let mut coverage = self.coverage.lock();
        let warnings = list_warnings(&summary);
        if !has_min_coverage(&summary, self.min_coverage) {
            coverage.shortfall = Some(warnings.join("; "));
        }
        for warning in warnings {
            if !coverage.warnings.contains(&warning) {
                coverage.warnings.push(warning);
            }
        }
        Ok((records, summary.count.total))
    }

    pub async fn run_count(&self, count: &GroupedCount, window: Window) -> LokiResult<GroupedRows> {
        let run_part = async |count: GroupedCount| -> LokiResult<_> {
            let request = Request {
                operation: count.build_operation()?,
                window,
                options: DEFAULT_OPTIONS.clone(),
            };
            let (records, total) = self.run_request(request).await?;
            let rows = records.into_iter().filter_map(|record| match record {
                Record::Row(row) => Some(row),
                _ => None,
            });
            Ok((count, Vec::from_iter(rows), total))
        };
        let (mut groups, mut pending) = (GroupedRows::default(), vec![count.clone()]);
        while !pending.is_empty() {
            let parts = std::mem::take(&mut pending).into_iter().map(run_part);
            for (count, rows, total) in try_join_all(parts).await? {
                pending.extend(count.add_rows(rows, total, &mut groups)?);
            }
        }
        self.coverage.lock().has_empty_count |= groups.is_empty();
        Ok(groups)
    }

    /// Returns `content` with the warnings. Grafana drops those of a result without series, and its alert rules ignore
    /// them, so for both a shortfall is an error.
    pub fn respond(&self, content: impl Serialize, is_empty: bool) -> LokiResult {
        let coverage = std::mem::take(&mut *self.coverage.lock());
        let cause = match coverage.shortfall {
            Some(shortfall) if is_empty || coverage.has_empty_count => {
                format!("nothing found in an {shortfall}")
            }
            Some(shortfall) if self.is_for_alert => format!("an alert rule gets no {shortfall}"),
            _ => {
                let body = ResponseBody {
                    status: "success",
                    content,
                    warnings: coverage.warnings,
                };
                // `Json` writes into a `BytesMut`, which is slower.
                let bytes = serde_json::to_vec(&body).expect("all keys are strings");
                let headers = [
                    (CONTENT_TYPE, "application/json"),
                    (CACHE_CONTROL, "no-store"),
                ];
                return Ok((headers, bytes).into_response());
            }
        };
        Err(LokiError(ApiError::new(
            StatusCode::SERVICE_UNAVAILABLE,
            cause,
        )))
    }

    pub fn respond_with_list(&self, items: Vec<impl Serialize>) -> LokiResult {
        let is_empty = items.is_empty();
        self.respond(Data { data: items }, is_empty)
    }

    pub fn respond_with_result(
        &self,
        result_type: &'static str,
        result: Vec<impl Serialize>,
    ) -> LokiResult {
        let is_empty = result.is_empty();
        let data = QueryResult {
            result_type,
            result,
        };
        self.respond(Data { data }, is_empty)
    }
}

fn has_min_coverage(summary: &Summary, min_coverage: f64) -> bool {
    let nodes = summary.coverage.nodes.iter();
    let complete_count = nodes
        .filter(|node| node.status == NodeStatus::Complete)
        .count();
    let searched_count = complete_count + summary.coverage.list_failed_nodes().len();
    match summary.status {
        Status::Complete => true,
        // A partial result without a failed node may lack nodes that its coordinator does not know.
        Status::Partial if complete_count < searched_count => {
            100.0 * complete_count as f64 >= min_coverage * searched_count as f64
        }
        _ => false,
    }
}

/// What the result of `summary` may lack.
pub(super) fn list_warnings(summary: &Summary) -> Vec<String> {
    let mut warnings = Vec::new();
    if summary.status != Status::Complete {
        warnings.push(format!("incomplete result: {}", describe_coverage(summary)));
        warnings.extend(summary.notices.iter().cloned());
    } else if let Some(groups) = &summary.groups {
        warnings.push(format!("only the access groups {}", groups.join(", ")));
    }
    let deleted = summary.coverage.nodes.iter().flat_map(|node| &node.deleted);
    let windows = (deleted.filter(|content| content.may_match)).map(|content| content.window);
    if let Some(window) = windows.reduce(Window::unite) {
        let window = window.intersect(summary.coverage.window);
        let [since, until] = [window.since, window.until].map(format_utc);
        warnings.push(format!(
            "some logs between {since} and {until} have been deleted"
        ));
    }
    warnings
}
