//! The JSON form of the summary, which also records the query.

use super::causes::JsonAnalysis;
use super::{JsonTime, format_line_id, parse_line_id};
use crate::aggregate::{AggregateSpec, GroupBy, SortOrder};
use crate::causes::Analysis;
use crate::coverage::{Coverage, DeletedContent, Gap, GapReason, NodeCoverage, NodeStatus, Round};
use crate::links::FieldOptions;
use crate::record::{Count, Estimate, LineKey, Plan, ResultClocks, Stats, Status, Summary};
use crate::request::{Operation, Options, Request};
use insitu_query::Micros;
use insitu_query::syntax::is_pattern_text;
use insitu_query::time::{Window, format_duration, get_current_time, parse_duration};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct JsonSummary {
    /// This and `final` are absent in the saved results of 0.2.0.
    revision: Option<u32>,
    #[serde(rename = "final")]
    is_final: Option<bool>,
    status: Status,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_ms: Option<u64>,
    #[serde(with = "JsonCount")]
    count: Count,
    /// They follow from the other fields.
    #[serde(skip_deserializing, skip_serializing_if = "Vec::is_empty")]
    caveats: Vec<JsonCaveat>,
    returned: u64,
    notices: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    step_counts: Vec<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_seen: Option<JsonTime>,
    #[serde(skip_serializing_if = "Option::is_none")]
    groups: Option<Vec<String>>,
    query: JsonQuery,
    coverage: JsonCoverage,
    #[serde(skip_serializing_if = "Option::is_none")]
    clocks: Option<ResultClocks>,
    stats: Stats,
    #[serde(skip_serializing_if = "Option::is_none")]
    plan: Option<Plan>,
}

#[derive(Serialize)]
struct JsonCaveat {
    kind: &'static str,
    message: String,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Count")]
struct JsonCount {
    total: u64,
    certain: u64,
    possible: u64,
    exact: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    estimate: Option<Estimate>,
}

#[derive(Serialize, Deserialize)]
struct JsonCoverage {
    since: JsonTime,
    until: JsonTime,
    #[serde(skip_serializing_if = "Option::is_none")]
    timelines: Option<JsonRange>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expired: Option<JsonRange>,
    nodes: Vec<JsonNodeCoverage>,
}

#[derive(Serialize, Deserialize)]
struct JsonNodeCoverage {
    node: String,
    status: NodeStatus,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<GapReason>,
    ranges: Vec<JsonRange>,
    gaps: Vec<JsonGap>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    services: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    assumed: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    last_seen: Option<JsonTime>,
}

#[derive(Serialize, Deserialize)]
struct JsonRange {
    from: JsonTime,
    to: JsonTime,
}

#[derive(Serialize, Deserialize)]
struct JsonGap {
    #[serde(flatten)]
    range: JsonRange,
    reason: GapReason,
    #[serde(skip_serializing_if = "Option::is_none")]
    path: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    round: Option<Round>,
    #[serde(skip_serializing_if = "Option::is_none")]
    detail: Option<String>,
    /// Set for a `deleted` gap that leaves its node complete.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    complete: bool,
}

impl JsonRange {
    /// An absent lower bound becomes the Unix epoch, and an absent upper bound becomes `end`.
    fn new(window: Window, end: Micros) -> JsonRange {
        let from = if window.since == Micros::MIN {
            window.until.min(0)
        } else {
            window.since
        };
        let to = if window.until == Micros::MAX {
            end.max(from)
        } else {
            window.until
        };
        JsonRange {
            from: JsonTime(from),
            to: JsonTime(to),
        }
    }

    fn into_window(self) -> Window {
        Window {
            since: if self.from.0 == 0 {
                Micros::MIN
            } else {
                self.from.0
            },
            until: self.to.0,
        }
    }
}

impl JsonCoverage {
    fn new(coverage: Coverage) -> JsonCoverage {
        let end = coverage.get_end().unwrap_or_else(get_current_time);
        let convert_gap = |Gap {
                               window,
                               reason,
                               path,
                               round,
                               detail,
                           }| JsonGap {
            range: JsonRange::new(window, end),
            reason,
            path,
            round,
            detail,
            complete: false,
        };
        let convert_deleted = |content: &DeletedContent| JsonGap {
            complete: true,
            ..convert_gap(content.to_gap())
        };
        let nodes = coverage.nodes.into_iter().map(|node| JsonNodeCoverage {
            node: node.node,
            status: node.status,
            reason: node.reason,
            ranges: node
                .ranges
                .into_iter()
                .map(|range| JsonRange::new(range, end))
                .collect(),
            gaps: (node.gaps.into_iter().map(convert_gap))
                .chain(node.deleted.iter().map(convert_deleted))
                .collect(),
            services: node.services,
            assumed: node.assumed,
            last_seen: node.last_seen.map(JsonTime),
        });
        let JsonRange {
            from: since,
            to: until,
        } = JsonRange::new(coverage.window, end);
        let timelines = coverage
            .timeline_window
            .map(|window| JsonRange::new(window, end));
        JsonCoverage {
            since,
            until,
            timelines,
            expired: (coverage.expired_window).map(|window| JsonRange::new(window, end)),
            nodes: nodes.collect(),
        }
    }

    fn into_coverage(self) -> Coverage {
        let convert_gap = |JsonGap {
                               range,
                               reason,
                               path,
                               round,
                               detail,
                               complete: _,
                           }| Gap {
            window: range.into_window(),
            reason,
            path,
            round,
            detail,
        };
        let convert_deleted = |gap: JsonGap| DeletedContent {
            window: gap.range.into_window(),
            path: gap.path,
            is_hole: false,
            may_match: true,
        };
        let nodes = self.nodes.into_iter().map(|mut node| NodeCoverage {
            deleted: Vec::from_iter(
                node.gaps
                    .extract_if(.., |gap| gap.complete)
                    .map(convert_deleted),
            ),
            node: node.node,
            status: node.status,
            reason: node.reason,
            ranges: node
                .ranges
                .into_iter()
                .map(JsonRange::into_window)
                .collect(),
            gaps: node.gaps.into_iter().map(convert_gap).collect(),
            services: node.services,
            assumed: node.assumed,
            last_seen: node.last_seen.map(|time| time.0),
        });
        Coverage {
            window: JsonRange {
                from: self.since,
                to: self.until,
            }
            .into_window(),
            timeline_window: self.timelines.map(JsonRange::into_window),
            expired_window: self.expired.map(JsonRange::into_window),
            nodes: nodes.collect(),
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum JsonCommand {
    Search,
    Traces,
    Trace,
    Stats,
    Fields,
    Patterns,
    Compare,
    Graph,
    Context,
    Status,
    Queries,
    Cancel,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum JsonSort {
    /// Of traces.
    Duration,
    #[serde(untagged)]
    Groups(SortOrder),
}

/// The arguments that decide the answer. An absent bound or limit is `null`.
#[derive(Serialize, Deserialize)]
struct JsonQuery {
    command: JsonCommand,
    text: String,
    since: Option<JsonTime>,
    until: Option<JsonTime>,
    limit: Option<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    by: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    group: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    step: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    top: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sort: Option<JsonSort>,
    #[serde(skip_serializing_if = "Option::is_none")]
    distinct: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    share: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    offset: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    reverse: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    fields: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    context: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    lookback: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    margin: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    clock_skew: Option<String>,
    #[serde(flatten)]
    analysis: JsonAnalysis,
}

impl JsonQuery {
    fn new(
        Request {
            operation,
            window,
            options,
        }: &Request,
    ) -> JsonQuery {
        let spec = operation.get_aggregate().cloned().unwrap_or_default();
        let (command, text, context) = match operation.clone() {
            Operation::Search { filter, context } => (JsonCommand::Search, filter, context),
            Operation::Traces { pattern, .. } => (JsonCommand::Traces, pattern, 0),
            Operation::Trace { trace_id } => (JsonCommand::Trace, trace_id, 0),
            Operation::Stats { filter, .. } if spec.by == GroupBy::FieldName => {
                (JsonCommand::Fields, filter, 0)
            }
            Operation::Stats { filter, .. } => (JsonCommand::Stats, filter, 0),
            Operation::Context { key, count } => (
                JsonCommand::Context,
                format_line_id(&key.node, key.id).to_string(),
                count,
            ),
            Operation::Status => (JsonCommand::Status, String::new(), 0),
            Operation::ListQueries => (JsonCommand::Queries, String::new(), 0),
            Operation::Cancel { query_id } => (JsonCommand::Cancel, format!("{query_id:016x}"), 0),
        };
        let is_pattern = matches!(command, JsonCommand::Traces);
        let margin = if options.margin == Micros::MAX {
            "all".into()
        } else {
            format_duration(options.margin)
        };
        JsonQuery {
            command: match options.analysis {
                Some(Analysis::Patterns { .. }) => JsonCommand::Patterns,
                Some(Analysis::Compare { .. }) => JsonCommand::Compare,
                Some(Analysis::Graph) => JsonCommand::Graph,
                None => command,
            },
            analysis: JsonAnalysis::new(options.analysis.clone()),
            text,
            since: (window.since != Micros::MIN).then_some(JsonTime(window.since)),
            until: (window.until != Micros::MAX).then_some(JsonTime(window.until)),
            limit: options.limit,
            by: operation.get_group_names(),
            group: options.group_filters.clone(),
            step: spec.step.map(format_duration),
            value: spec.value,
            top: spec.top,
            sort: match spec.sort {
                _ if options.sorts_by_duration => Some(JsonSort::Duration),
                SortOrder::Count => None,
                order => Some(JsonSort::Groups(order)),
            },
            distinct: spec.distinct,
            share: spec.share,
            offset: spec.offset.map(format_duration),
            reverse: options.is_reversed,
            fields: options.fields.columns.clone(),
            context: (context > 0).then_some(context),
            lookback: is_pattern.then(|| format_duration(options.lookback)),
            margin: is_pattern.then_some(margin),
            clock_skew: options.clock_skew.map(format_duration),
        }
    }

    /// Restores what is needed to display the result.
    fn into_request(self) -> Request {
        let by = match self.command {
            JsonCommand::Fields => GroupBy::FieldName,
            _ if self.by.is_empty() => GroupBy::Nothing,
            _ => GroupBy::Fields(self.by),
        };
        let step = self
            .step
            .and_then(|step| parse_duration(&step).ok())
            .filter(|step| *step > 0);
        let aggregate = AggregateSpec {
            by,
            step,
            value: self.value,
            top: self.top,
            sort: match self.sort {
                Some(JsonSort::Groups(order)) => order,
                _ => SortOrder::Count,
            },
            distinct: self.distinct,
            share: self.share,
            offset: self.offset.and_then(|offset| parse_duration(&offset).ok()),
            ..AggregateSpec::default()
        };
        let (text, context) = (self.text, self.context.unwrap_or(0));
        let operation = match self.command {
            JsonCommand::Context if let Some((node, id)) = parse_line_id(&text) => {
                Operation::Context {
                    key: LineKey {
                        time: 0,
                        node: node.into(),
                        id,
                    },
                    count: context,
                }
            }
            JsonCommand::Compare if is_pattern_text(&text) => Operation::Traces {
                pattern: text,
                aggregate: None,
            },
            JsonCommand::Search
            | JsonCommand::Context
            | JsonCommand::Patterns
            | JsonCommand::Compare => Operation::Search {
                filter: text,
                context,
            },
            JsonCommand::Traces | JsonCommand::Graph => {
                let aggregate = Some(aggregate).filter(|spec| *spec != AggregateSpec::default());
                Operation::Traces {
                    pattern: text,
                    aggregate,
                }
            }
            JsonCommand::Trace => Operation::Trace { trace_id: text },
            JsonCommand::Stats | JsonCommand::Fields => Operation::Stats {
                filter: text,
                aggregate,
            },
            JsonCommand::Status => Operation::Status,
            JsonCommand::Queries => Operation::ListQueries,
            JsonCommand::Cancel => Operation::Cancel {
                query_id: u64::from_str_radix(&text, 16).unwrap_or(0),
            },
        };
        let window = Window {
            since: self.since.map_or(Micros::MIN, |time| time.0),
            until: self.until.map_or(Micros::MAX, |time| time.0),
        };
        Request {
            operation,
            window,
            options: Options {
                limit: self.limit,
                is_reversed: self.reverse,
                group_filters: self.group,
                fields: FieldOptions {
                    columns: self.fields,
                    ..FieldOptions::default()
                },
                sorts_by_duration: matches!(self.sort, Some(JsonSort::Duration)),
                analysis: match self.command {
                    JsonCommand::Patterns | JsonCommand::Compare => {
                        Some(self.analysis.into_analysis())
                    }
                    JsonCommand::Graph => Some(Analysis::Graph),
                    _ => None,
                },
                margin: match self.margin.as_deref() {
                    Some("all") => Micros::MAX,
                    margin => margin
                        .and_then(|text| parse_duration(text).ok())
                        .unwrap_or(Options::default().margin),
                },
                ..Options::default()
            },
        }
    }
}

impl JsonSummary {
    pub fn new(summary: Summary, request: &Request) -> JsonSummary {
        let caveats = summary.list_caveats().into_iter().map(|caveat| JsonCaveat {
            kind: caveat.get_kind(),
            message: caveat.to_string(),
        });
        JsonSummary {
            caveats: caveats.collect(),
            revision: Some(summary.revision),
            is_final: Some(summary.is_final),
            status: summary.status,
            reason: summary.reason,
            retry_after_ms: summary.retry_after_ms,
            count: summary.count,
            returned: summary.returned,
            notices: summary.notices,
            step_counts: summary.step_counts,
            first_seen: summary.first_seen.map(JsonTime),
            groups: summary.groups,
            query: JsonQuery::new(request),
            coverage: JsonCoverage::new(summary.coverage),
            clocks: summary.clocks,
            stats: summary.stats,
            plan: summary.plan,
        }
    }

    pub fn into_parts(self) -> (Request, Summary) {
        let summary = Summary {
            revision: self.revision.unwrap_or(1),
            is_final: self.is_final.unwrap_or(true),
            status: self.status,
            reason: self.reason,
            retry_after_ms: self.retry_after_ms,
            count: self.count,
            returned: self.returned,
            notices: self.notices,
            step_counts: self.step_counts,
            files: Vec::new(),
            first_seen: self.first_seen.map(|time| time.0),
            groups: self.groups,
            coverage: self.coverage.into_coverage(),
            clocks: self.clocks,
            stats: self.stats,
            plan: self.plan,
        };
        (self.query.into_request(), summary)
    }
}
