//! The JSON form of aggregate rows, node reports and running queries.

use super::JsonTime;
use crate::aggregate::{
    AggregateSpec, DistinctCount, GroupBy, Measures, Row, ValueSummary, compute_fraction,
};
use crate::coverage::GapReason;
use crate::record::{NodeHealth, NodeReport, RunningQuery};
use crate::request::{Operation, Options, Request};
use crate::store::StoreStatus;
use insitu_query::Micros;
use insitu_query::time::MILLISECOND;
use insitu_query::time::Window;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Serialize, Deserialize)]
pub(super) struct JsonRow {
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<JsonTime>,
    group: BTreeMap<String, Option<String>>,
    #[serde(flatten)]
    measures: JsonMeasures,
    #[serde(skip_serializing_if = "Option::is_none")]
    covered: Option<JsonCovered>,
    #[serde(skip_serializing_if = "Option::is_none")]
    previous: Option<JsonMeasures>,
}

/// What a row has of each period.
#[derive(Serialize, Deserialize)]
struct JsonMeasures {
    count: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    share: Option<JsonShare>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<ValueSummary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    distinct: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    distinct_exact: Option<bool>,
    partial: bool,
}

#[derive(Serialize, Deserialize)]
struct JsonShare {
    count: u64,
    fraction: Option<f64>,
}

impl From<Measures> for JsonMeasures {
    fn from(measures: Measures) -> JsonMeasures {
        JsonMeasures {
            count: measures.count,
            share: measures.share_count.map(|count| JsonShare {
                count,
                fraction: compute_fraction(count, measures.count),
            }),
            value: measures.value,
            distinct: measures.distinct.map(|distinct| distinct.count),
            distinct_exact: measures.distinct.map(|distinct| distinct.is_exact),
            partial: measures.is_partial,
        }
    }
}

impl From<JsonMeasures> for Measures {
    fn from(measures: JsonMeasures) -> Measures {
        Measures {
            count: measures.count,
            value: measures.value,
            distinct: measures.distinct.map(|count| DistinctCount {
                count,
                is_exact: measures.distinct_exact != Some(false),
            }),
            share_count: measures.share.map(|share| share.count),
            is_partial: measures.partial,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct JsonCovered {
    from: JsonTime,
    to: JsonTime,
}

impl JsonRow {
    pub fn new(row: Row, request: &Request) -> JsonRow {
        let measures = row.get_measures().into();
        let group = request
            .operation
            .get_group_names()
            .into_iter()
            .zip(row.group)
            .collect();
        JsonRow {
            time: row.time.map(JsonTime),
            group,
            measures,
            previous: row.previous.map(|previous| (*previous).into()),
            covered: row.covered.map(|window| JsonCovered {
                from: JsonTime(window.since),
                to: JsonTime(window.until),
            }),
        }
    }

    /// A request with this row's group names.
    pub fn infer_request(&self) -> Request {
        let aggregate = AggregateSpec {
            by: GroupBy::Fields(self.group.keys().cloned().collect()),
            ..AggregateSpec::default()
        };
        Request {
            operation: Operation::Stats {
                filter: String::new(),
                aggregate,
            },
            window: Window::ALL,
            options: Options::default(),
        }
    }

    pub fn into_row(self, request: &Request) -> Row {
        let names = request.operation.get_group_names();
        let group = names
            .iter()
            .map(|name| self.group.get(name).cloned().flatten())
            .collect();
        let time = self.time.map(|time| time.0);
        let measures = Measures::from(self.measures);
        Row {
            time,
            group,
            count: measures.count,
            value: measures.value,
            distinct: measures.distinct,
            share_count: measures.share_count,
            is_partial: measures.is_partial,
            previous: self.previous.map(|previous| Box::new(previous.into())),
            covered: self.covered.map(|range| Window {
                since: range.from.0,
                until: range.to.0,
            }),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct JsonNode {
    node: String,
    reachable: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<GapReason>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    problems: Vec<String>,
    #[serde(flatten)]
    health: Option<JsonHealth>,
}

#[derive(Serialize, Deserialize)]
struct JsonHealth {
    version: String,
    inventory_serial: u64,
    certificate_expiry: JsonTime,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    renews_certificate: bool,
    clock_offset_ms: Option<f64>,
    file_count: u64,
    index_lag_bytes: u64,
    log_bytes: u64,
    index_bytes: u64,
    oldest_time: Option<JsonTime>,
    newest_time: Option<JsonTime>,
    #[serde(default)]
    services: Vec<String>,
    notices: Vec<String>,
}

impl From<NodeReport> for JsonNode {
    fn from(report: NodeReport) -> JsonNode {
        let problems = report.list_problems(insitu_query::time::get_current_time());
        let reason = report.health.as_ref().err().copied();
        let health = report.health.ok().map(|health| JsonHealth {
            version: health.version,
            inventory_serial: health.inventory_serial,
            certificate_expiry: JsonTime(health.certificate_expiry),
            renews_certificate: health.renews_certificate,
            clock_offset_ms: health
                .clock_offset
                .map(|offset| offset as f64 / MILLISECOND as f64),
            file_count: health.store.file_count,
            index_lag_bytes: health.store.index_lag_bytes,
            log_bytes: health.store.log_bytes,
            index_bytes: health.store.index_bytes,
            oldest_time: health.store.oldest_time.map(JsonTime),
            newest_time: health.store.newest_time.map(JsonTime),
            services: health.store.services,
            notices: health.store.notices,
        });
        JsonNode {
            node: report.node,
            reachable: health.is_some(),
            reason,
            problems,
            health,
        }
    }
}

impl From<JsonNode> for NodeReport {
    fn from(node: JsonNode) -> NodeReport {
        let health = node.health.map(|health| NodeHealth {
            version: health.version,
            inventory_serial: health.inventory_serial,
            certificate_expiry: health.certificate_expiry.0,
            renews_certificate: health.renews_certificate,
            clock_offset: health
                .clock_offset_ms
                .map(|offset| (offset * MILLISECOND as f64).round() as Micros),
            store: StoreStatus {
                has_no_sources: false,
                file_count: health.file_count,
                index_lag_bytes: health.index_lag_bytes,
                log_bytes: health.log_bytes,
                index_bytes: health.index_bytes,
                oldest_time: health.oldest_time.map(|time| time.0),
                newest_time: health.newest_time.map(|time| time.0),
                services: health.services,
                notices: health.notices,
            },
        });
        NodeReport {
            node: node.node,
            health: health.ok_or(node.reason.unwrap_or(GapReason::Unreachable)),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct JsonRunningQuery {
    /// In hexadecimal, since JavaScript and jq round 64-bit integers.
    query_id: String,
    user: String,
    coordinator: String,
    started: JsonTime,
    text: String,
}

impl From<RunningQuery> for JsonRunningQuery {
    fn from(
        RunningQuery {
            query_id,
            user,
            coordinator,
            started,
            text,
        }: RunningQuery,
    ) -> JsonRunningQuery {
        JsonRunningQuery {
            query_id: format!("{query_id:016x}"),
            user,
            coordinator,
            started: JsonTime(started),
            text,
        }
    }
}

impl From<JsonRunningQuery> for RunningQuery {
    fn from(
        JsonRunningQuery {
            query_id,
            user,
            coordinator,
            started,
            text,
        }: JsonRunningQuery,
    ) -> RunningQuery {
        let query_id = u64::from_str_radix(&query_id, 16).unwrap_or_default();
        RunningQuery {
            query_id,
            user,
            coordinator,
            started: started.0,
            text,
        }
    }
}
