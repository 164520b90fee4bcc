//! `/api/dependencies`: the edges of `insitu graph`, which Jaeger's UI and Grafana draw.

use super::{Parameters, collect_records, encode_partial_list};
use crate::error::ApiError;
use crate::loki::DEFAULT_OPTIONS;
use axum::Json;
use axum::extract::State;
use insitu_client::Client;
use insitu_model::causes::Analysis;
use insitu_model::record::Record;
use insitu_model::request::{Operation, Options, Request};
use insitu_query::Micros;
use insitu_query::time::{DAY, MILLISECOND, Window, get_current_time};
use serde_json::{Value, json};

/// The window is the `lookback` before `endTs`, both in milliseconds. `service` keeps the edges from and to it.
pub(super) async fn list_dependencies(
    State(client): State<Client>,
    parameters: Parameters,
) -> Result<Json<Value>, ApiError> {
    let (mut until, mut lookback, mut service) = (get_current_time(), DAY, None);
    for (name, value) in (parameters?.0.into_iter()).filter(|(_, value)| !value.is_empty()) {
        let parse_milliseconds = || match value.parse::<Micros>() {
            Ok(count @ 1..) => Ok(count.saturating_mul(MILLISECOND)),
            _ => Err(ApiError::bad_request(format!(
                "invalid {name}: expected a positive number of milliseconds"
            ))),
        };
        match name.as_str() {
            "endTs" => until = parse_milliseconds()?,
            "lookback" => lookback = parse_milliseconds()?,
            "service" => service = Some(value),
            _ => {}
        }
    }
    let request = Request {
        operation: Operation::Traces {
            pattern: "{*}".into(),
            aggregate: None,
        },
        window: Window {
            since: until - lookback,
            until,
        },
        options: Options {
            // Without a limit, the query would have no timeout.
            limit: Some(u32::MAX.into()),
            analysis: Some(Analysis::Graph),
            ..DEFAULT_OPTIONS.clone()
        },
    };
    let (records, summary) = collect_records(&client, request).await?;
    let is_selected = |name: &String| service.as_ref().is_none_or(|service| service == name);
    let links = records.into_iter().filter_map(|record| match record {
        Record::Edge(edge) if is_selected(&edge.caller) || is_selected(&edge.callee) => {
            let mut link =
                json!({ "parent": edge.caller, "child": edge.callee, "callCount": edge.count });
            if edge.is_estimated {
                link["estimated"] = true.into();
            }
            Some(link)
        }
        _ => None,
    });
    encode_partial_list("calls", links.collect(), &summary)
}
