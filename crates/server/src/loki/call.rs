//! One HTTP request: its parameters, the cluster requests that it makes, and their coverage.

use super::parameters::Parameters;
use super::{LokiConfig, LokiError, LokiResult};
use crate::error::ApiError;
use crate::request_limits::reserve_result_memory;
use crate::results::{collect_records, collect_selected_records};
use axum::body::Bytes;
use axum::extract::{FromRequest, Request as HttpRequest};
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::IntoResponse;
use futures::future::try_join_all;
use insitu_client::Client;
use insitu_client::arguments::{StatusArguments, parse_parameters};
use insitu_logql::StreamLabels;
use insitu_logql::metrics::{CountRows, GroupedCount, GroupedRows};
use insitu_model::aggregate::CAPPED_REASON;
use insitu_model::coverage::caveats::Caveat;
use insitu_model::record::{Record, Status, Summary};
use insitu_model::request::{Options, Request};
use insitu_query::time::Window;
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::HashSet;
use std::sync::{Arc, LazyLock};

/// The fields that agents take from the paths of a kubelet's logs.
const KUBELET_LABELS: [&str; 3] = ["namespace", "pod", "container"];
/// Grafana sends it with the queries of its alert rules.
const ALERT_HEADER: &str = "FromAlert";
/// The most requests of one count, and those of them that run at once.
const MAX_REQUEST_COUNT: usize = 256;
const MAX_CONCURRENT_REQUESTS: usize = 4;
const INCOMPLETE_PREFIX: &str = "incomplete result: ";

/// Those of a command without flags, so `$INSITU_STALL_TIMEOUT` applies.
pub(crate) static DEFAULT_OPTIONS: LazyLock<Options> = LazyLock::new(|| {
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
        self.add_coverage(&summary)?;
        Ok((records, summary.count.total))
    }

    fn add_coverage(&self, summary: &Summary) -> LokiResult<()> {
        if summary.status == Status::Refused {
            let message = format!("refused: {}", summary.reason.as_deref().unwrap_or_default());
            return Err(LokiError(ApiError::new(
                StatusCode::SERVICE_UNAVAILABLE,
                message,
            )));
        }
        let mut coverage = self.coverage.lock();
        let warnings = list_warnings(summary);
        if self.has_shortfall(summary) {
            let text = warnings.join("; ");
            let causes = text.strip_prefix(INCOMPLETE_PREFIX).unwrap_or(&text);
            coverage.shortfall = Some(format!("{INCOMPLETE_PREFIX}{causes}"));
        }
        for warning in warnings {
            if !coverage.warnings.contains(&warning) {
                coverage.warnings.push(warning);
            }
        }
        Ok(())
    }

    /// If the groups of all buckets exceed the size of an aggregate, it counts parts of `window`.
    pub async fn run_count(&self, count: &GroupedCount, window: Window) -> LokiResult<GroupedRows> {
        let operation = count.build_operation()?;
        let run_part = async |window: Window| -> LokiResult<_> {
            let request = Request {
                operation: operation.clone(),
                window,
                options: DEFAULT_OPTIONS.clone(),
            };
            let mut rows = CountRows::default();
            let add_row = |record: &Record| {
                if let Record::Row(row) = record {
                    rows.add_row(row);
                }
                false
            };
            let response = collect_selected_records(&self.client, request, add_row).await;
            Ok((window, rows, response.map_err(LokiError)?.1))
        };
        let mut groups = GroupedRows::default();
        let mut pending = Vec::from_iter((window.since < window.until).then_some(window));
        let mut request_count = pending.len();
        while !pending.is_empty() {
            let parts = pending.split_off(pending.len().saturating_sub(MAX_CONCURRENT_REQUESTS));
            for (window, rows, mut summary) in try_join_all(parts.into_iter().map(run_part)).await?
            {
                let is_capped = (summary.list_caveats().iter()).any(
                    |caveat| matches!(caveat, Caveat::Truncated(reason) if reason.starts_with(CAPPED_REASON)),
                );
                let windows = is_capped.then(|| count.split_window(window, &rows));
                if let Some(windows) = windows.filter(|windows| !windows.is_empty())
                    && request_count + windows.len() <= MAX_REQUEST_COUNT
                {
                    request_count += windows.len();
                    pending.extend(windows);
                    continue;
                }
                if let Err(reason) = reserve_result_memory(rows.measure_size()).await {
                    summary.truncate(reason);
                    self.add_coverage(&summary)?;
                    return Ok(groups);
                }
                self.add_coverage(&summary)?;
                count.add_rows(rows, summary.count.total, &mut groups)?;
            }
        }
        Ok(groups)
    }

    /// See [`CallCoverage::has_empty_count`].
    pub fn report_empty_count(&self) {
        self.coverage.lock().has_empty_count = true;
    }

    /// Whether the result of `summary` is truncated, or has too few nodes without a loss.
    fn has_shortfall(&self, summary: &Summary) -> bool {
        let mut lost_nodes = HashSet::new();
        for caveat in summary.list_caveats() {
            let nodes = match caveat {
                Caveat::Refused(_) | Caveat::Truncated(_) => return true,
                Caveat::FailedNodes { nodes, .. } => nodes,
                // A panel often reaches past the retention.
                Caveat::DeletedLogs { nodes, .. } if self.is_for_alert => nodes,
                Caveat::DeletedLogs { .. }
                | Caveat::Estimate(_)
                | Caveat::InexactCount
                | Caveat::AccessGroups(_) => continue,
            };
            // The number of nodes that the result does not list is unknown.
            if nodes.is_empty() {
                return true;
            }
            lost_nodes.extend(nodes.into_iter().map(|node| &node.node));
        }
        let searched_count = summary.coverage.count_searched_nodes();
        let complete_count = searched_count.saturating_sub(lost_nodes.len());
        100.0 * (complete_count as f64) < self.min_coverage * searched_count as f64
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

/// What the result of `summary` may lack.
pub(super) fn list_warnings(summary: &Summary) -> Vec<String> {
    let (mut failures, mut warnings) = (Vec::new(), Vec::new());
    for caveat in summary.list_caveats() {
        match caveat {
            Caveat::Refused(_) | Caveat::FailedNodes { .. } | Caveat::Truncated(_) => {
                failures.push(caveat.to_string());
            }
            Caveat::DeletedLogs { .. }
            | Caveat::Estimate(_)
            | Caveat::InexactCount
            | Caveat::AccessGroups(_) => warnings.push(caveat.to_string()),
        }
    }
    if !failures.is_empty() {
        let failure = format!("{INCOMPLETE_PREFIX}{}", failures.join("; "));
        warnings.splice(..0, [failure].into_iter().chain(summary.notices.clone()));
    }
    warnings
}
