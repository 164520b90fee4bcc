//! The arguments of each query command.

use super::common::{CommonArguments, parse_positive_duration};
use super::links::parse_field_name;
use super::{ArgumentError, BuildQuery, LinkArguments};
use crate::{Extension, Query};
use insitu_model::aggregate::{AggregateSpec, GroupBy, SortOrder};
use insitu_model::facts::{FIRST_ERROR_PREFIX, FactSpec};
use insitu_model::ndjson::parse_line_id;
use insitu_model::record::LineKey;
use insitu_model::request::Operation;
use insitu_protocol::statement::Statement;
use insitu_query::Micros;
use insitu_query::ids::KEY_RANK;
use insitu_query::syntax::{parse_filter, parse_pattern};
use insitu_query::time::{Window, parse_time};
use jiff::ZonedDateTime;

const MAX_CONTEXT: i64 = 1_000;
/// The only value of a whole trace.
const TRACE_DURATION: &str = "duration";
const MAX_GROUP_FIELDS: usize = 8;

/// The filter that `words` spell, which is `*` if there are none.
pub(super) fn check_filter(words: &[String]) -> Result<String, ArgumentError> {
    let text = if words.is_empty() {
        "*".to_owned()
    } else {
        words.join(" ")
    };
    match parse_filter(&text) {
        Ok(_) => Ok(text),
        Err(error) => Err(ArgumentError::Syntax { text, error }),
    }
}

fn build_group_by(fields: &[String]) -> Result<GroupBy, ArgumentError> {
    if fields.len() > MAX_GROUP_FIELDS || fields.iter().any(|field| field.trim().is_empty()) {
        return Err(ArgumentError::Invalid(format!(
            "--by takes 1 to {MAX_GROUP_FIELDS} field names"
        )));
    }
    let fields: Vec<String> = fields.iter().map(|field| field.trim().to_owned()).collect();
    Ok(if fields.is_empty() {
        GroupBy::Nothing
    } else {
        GroupBy::Fields(fields)
    })
}

/// An explicit `--limit` stands in for `--top`.
fn build_stats_query(
    filter: String,
    mut aggregate: AggregateSpec,
    common: &CommonArguments,
    now: &ZonedDateTime,
) -> Result<Query, ArgumentError> {
    let limit = common
        .limit
        .map(|limit| limit.0.and_then(|count| u32::try_from(count).ok()));
    aggregate.top = limit.unwrap_or(aggregate.top);
    Ok(Query {
        extension: (aggregate.offset).map(|length| {
            Extension::PreviousPeriod(crate::PeriodOffset::new(
                length,
                aggregate.step,
                now.time_zone(),
            ))
        }),
        request: common.build_request(Operation::Stats { filter, aggregate }, now)?,
    })
}

#[derive(Clone, Debug, clap::Args)]
pub struct SearchArguments {
    /// Words, "phrases" and field:value tests, as in 'service:payment level>=warn timeout'
    #[arg(value_name = "FILTER", required = true)]
    pub query: Vec<String>,
    /// Also return N events before and after each match, from the same file
    #[arg(long, short = 'C', value_name = "N", value_parser = clap::value_parser!(u32).range(..=MAX_CONTEXT))]
    pub context: Option<u32>,
    /// Print matches oldest first, and keep printing new ones until Ctrl-C
    #[arg(long, short, conflicts_with_all = ["until", "context"])]
    pub follow: bool,
    /// Return the oldest matches, oldest first
    #[arg(long, conflicts_with = "follow")]
    pub reverse: bool,
    /// Show these fields of each event as columns; repeat the flag or separate names with commas
    #[arg(long, value_name = "FIELD", value_delimiter = ',', value_parser = parse_field_name)]
    pub fields: Vec<String>,
    #[command(flatten)]
    pub common: CommonArguments,
}

impl BuildQuery for SearchArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let operation = Operation::Search {
            filter: check_filter(&self.query)?,
            context: self.context.unwrap_or(0),
        };
        let mut request = self.common.build_request(operation, now)?;
        request.options.fields.columns.clone_from(&self.fields);
        request.options.is_reversed = self.reverse;
        Statement::parse(&request).map_err(|error| ArgumentError::Invalid(error.to_string()))?;
        Ok(Query {
            request,
            extension: self.follow.then_some(Extension::Follow),
        })
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct TracesArguments {
    /// Filters in braces joined by times, span_duration, >, >>, ~>, ~>>, then, within, after, and, and not, or, as in '{retrying} then {level:error}'
    #[arg(value_name = "PATTERN", required = true)]
    pub query: Vec<String>,
    /// Count all matching traces by this field of their latest matching event, or else of their first event that has it.
    /// first_error.FIELD takes it from the error where the failure began. Lists none without --limit
    #[arg(long, value_name = "FIELD")]
    pub by: Option<String>,
    /// Count all matching traces in time buckets of this width. Lists none without --limit
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    pub step: Option<Micros>,
    /// Return only the N largest groups
    #[arg(long, value_name = "N", requires = "by")]
    pub top: Option<u32>,
    /// Give the sum, extremes and percentiles of all matching traces' durations, in ms. Lists none without --limit
    #[arg(long, value_parser = [TRACE_DURATION])]
    pub value: Option<String>,
    /// List the slowest matches instead of the newest
    #[arg(long, value_parser = [TRACE_DURATION])]
    pub sort: Option<String>,
    /// List the oldest matches, oldest first, or with --sort the fastest
    #[arg(long)]
    pub reverse: bool,
    /// Leave out the matches that are only possible
    #[arg(long)]
    pub certain: bool,
    #[command(flatten)]
    pub common: CommonArguments,
    #[command(flatten)]
    pub links: LinkArguments,
    #[command(flatten)]
    pub groups: super::GroupArguments,
}

impl BuildQuery for TracesArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let pattern = self.query.join(" ");
        let parsed = parse_pattern(&pattern).map_err(|error| ArgumentError::Syntax {
            text: pattern.clone(),
            error,
        })?;
        let error_field =
            (self.by.as_deref()).and_then(|name| name.trim().strip_prefix(FIRST_ERROR_PREFIX));
        if error_field == Some("") || self.by.as_deref() == FIRST_ERROR_PREFIX.strip_suffix('.') {
            return Err(ArgumentError::Invalid(
                "--by first_error needs a field, as in first_error.service".to_owned(),
            ));
        }
        if self.by.as_ref().is_some_and(|field| field.contains(',')) {
            return Err(ArgumentError::Invalid(
                "traces --by takes one field name".to_owned(),
            ));
        }
        let spec = AggregateSpec {
            by: build_group_by(self.by.as_slice())?,
            step: self.step,
            value: self.value.clone(),
            top: self.top,
            ..AggregateSpec::default()
        };
        (FactSpec::new(&parsed, Some(&spec)).check_step_count(&parsed))
            .map_err(ArgumentError::Invalid)?;
        let aggregate = Some(spec).filter(|spec| *spec != AggregateSpec::default());
        let mut request = self
            .common
            .build_request(Operation::Traces { pattern, aggregate }, now)?;
        self.links.apply_to(&mut request)?;
        self.groups.apply_to(&mut request)?;
        request.options.only_certain = self.certain;
        request.options.sorts_by_duration = self.sort.is_some();
        request.options.is_reversed = self.reverse;
        let is_listed = self.common.limit.is_some() || self.sort.is_some() || self.reverse;
        if request.operation.get_aggregate().is_some() && !is_listed {
            request.options.limit = Some(0);
        }
        Ok(Query {
            request,
            extension: None,
        })
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct TraceArguments {
    /// Any ID of the request, in any spelling, or the value of --key. The default window is the whole retention
    #[arg(value_name = "ID")]
    pub query: String,
    /// Also return the untraced events that match FILTER on the same nodes in the same seconds
    #[arg(long, value_name = "FILTER", num_args = 0..=1, default_missing_value = "*")]
    pub nearby: Option<String>,
    #[command(flatten)]
    pub common: CommonArguments,
    #[command(flatten)]
    pub links: LinkArguments,
}

impl BuildQuery for TraceArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let trace_id = self.query.trim().to_owned();
        let filter = self
            .nearby
            .is_some()
            .then(|| check_filter(self.nearby.as_slice()))
            .transpose()?;
        let operation = Operation::Trace {
            trace_id: trace_id.clone(),
        };
        let mut request = self.common.build_request(operation, now)?;
        let ids = self.links.apply_to(&mut request)?.ids;
        if (ids.list_ranks()).all(|rank| ids.parse_id(0, rank, trace_id.as_bytes()).is_none()) {
            return Err(ArgumentError::Invalid(match ids.has_trace_key() {
                true => format!("{trace_id:?} is not a trace ID"),
                false => format!(
                    "{trace_id:?} stands for no value of {}",
                    ids.get_name(KEY_RANK)
                ),
            }));
        }
        Ok(Query {
            request,
            extension: filter.map(|filter| Extension::Nearby { filter }),
        })
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct StatsArguments {
    /// The events to count [default: *]
    #[arg(value_name = "FILTER")]
    pub query: Vec<String>,
    /// Group by these fields; repeat the flag or separate names with commas
    #[arg(long, value_name = "FIELD", value_delimiter = ',')]
    pub by: Vec<String>,
    /// Count in time buckets of this width
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    pub step: Option<Micros>,
    /// Also give the sum, extremes and percentiles (within 1%) of this numeric field
    #[arg(long, value_name = "FIELD")]
    pub value: Option<String>,
    /// Also count the distinct values of this field: exactly up to 10,000, and then within 2%
    #[arg(long, value_name = "FIELD", value_parser = parse_field_name)]
    pub distinct: Option<String>,
    /// Also count each row's events that pass this filter, as in --share status:5xx
    #[arg(long, value_name = "FILTER", allow_hyphen_values = true)]
    pub share: Option<String>,
    /// Also give each row's figures of this long before, as in --offset 1d
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    pub offset: Option<Micros>,
    /// Order the groups by count, by share, or by the sum, max, p50, p90, p95 or p99 of --value
    #[arg(long, value_name = "STATISTIC", default_value = "count", value_parser = parse_sort_order)]
    pub sort: SortOrder,
    /// Return only the first N groups [default: all]
    #[arg(long, value_name = "N", conflicts_with = "limit")]
    pub top: Option<u32>,
    #[command(flatten)]
    pub common: CommonArguments,
}

fn parse_sort_order(text: &str) -> Result<SortOrder, &'static str> {
    Ok(match text.to_ascii_lowercase().as_str() {
        "count" => SortOrder::Count,
        "share" => SortOrder::Share,
        "sum" => SortOrder::Sum,
        "max" => SortOrder::Max,
        "p50" => SortOrder::P50,
        "p90" => SortOrder::P90,
        "p95" => SortOrder::P95,
        "p99" => SortOrder::P99,
        _ => return Err("expected count, share, sum, max, p50, p90, p95 or p99"),
    })
}

impl BuildQuery for StatsArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let missing_flag = match self.sort {
            SortOrder::Count => None,
            SortOrder::Share => (self.share.is_none()).then_some("--share, the filter to sort by"),
            _ => (self.value.is_none()).then_some("--value, the numeric field to sort by"),
        };
        if let Some(flag) = missing_flag {
            return Err(ArgumentError::Invalid(format!("--sort needs {flag}")));
        }
        let check_share = |text| check_filter(std::slice::from_ref(text));
        let by = build_group_by(&self.by)?;
        let aggregate = AggregateSpec {
            by,
            step: self.step,
            value: self.value.clone(),
            distinct: self.distinct.clone(),
            share: self.share.as_ref().map(check_share).transpose()?,
            offset: self.offset,
            sort: self.sort,
            top: self.top,
            ..AggregateSpec::default()
        };
        build_stats_query(check_filter(&self.query)?, aggregate, &self.common, now)
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct FieldsArguments {
    /// The events whose fields to list [default: *]
    #[arg(value_name = "FILTER")]
    pub query: Vec<String>,
    #[command(flatten)]
    pub common: CommonArguments,
}

impl BuildQuery for FieldsArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let aggregate = AggregateSpec {
            by: GroupBy::FieldName,
            ..AggregateSpec::default()
        };
        build_stats_query(check_filter(&self.query)?, aggregate, &self.common, now)
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct ValuesArguments {
    /// The field whose most frequent values to list
    pub field: String,
    /// The events to take the values from [default: *]
    #[arg(value_name = "FILTER")]
    pub query: Vec<String>,
    #[command(flatten)]
    pub common: CommonArguments,
}

impl BuildQuery for ValuesArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let by = build_group_by(std::slice::from_ref(&self.field))?;
        let presence = format!("{}:*", insitu_query::syntax::quote_value(self.field.trim()));
        let filter = check_filter(&self.query)?;
        let filter = if self.query.is_empty() {
            presence
        } else {
            format!("{presence} ({filter})")
        };
        build_stats_query(
            filter,
            AggregateSpec {
                by,
                top: Some(100),
                ..AggregateSpec::default()
            },
            &self.common,
            now,
        )
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct ContextArguments {
    /// The `id` of a line in NDJSON output
    #[arg(value_name = "ID")]
    pub query: String,
    /// The `time` of that line
    #[arg(long)]
    pub time: String,
    /// Number of events before and after the line
    #[arg(long, short = 'C', value_name = "N", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u32).range(..=MAX_CONTEXT))]
    pub context: u32,
    #[command(flatten)]
    pub common: CommonArguments,
}

impl BuildQuery for ContextArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let invalid_id =
            || ArgumentError::Invalid(format!("{:?} is not the id of a line", self.query));
        let (node, id) = parse_line_id(&self.query).ok_or_else(invalid_id)?;
        let invalid_time = |cause| ArgumentError::Time {
            flag: "time",
            text: self.time.clone(),
            cause,
        };
        let time = parse_time(&self.time, now).map_err(invalid_time)?;
        let operation = Operation::Context {
            key: LineKey {
                time,
                node: node.into(),
                id,
            },
            count: self.context,
        };
        let mut request = self.common.build_request(operation, now)?;
        request.window = Window {
            since: time,
            until: time + 1,
        };
        Ok(Query {
            request,
            extension: None,
        })
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct StatusArguments {
    /// Return once every reachable node has indexed what is on disk. Waits without limit unless --timeout is set
    #[arg(long)]
    pub wait_indexed: bool,
    /// List only the nodes that need attention
    #[arg(long, conflicts_with = "wait_indexed")]
    pub problems: bool,
    #[command(flatten)]
    pub common: CommonArguments,
}

impl BuildQuery for StatusArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let extension = self.wait_indexed.then_some(Extension::WaitIndexed {
            timeout: self.common.timeout,
        });
        let extension = extension.or(self.problems.then_some(Extension::Problems));
        Ok(Query {
            request: self.common.build_request(Operation::Status, now)?,
            extension,
        })
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct QueriesArguments {
    #[command(flatten)]
    pub common: CommonArguments,
}

impl BuildQuery for QueriesArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        Ok(Query {
            request: self.common.build_request(Operation::ListQueries, now)?,
            extension: None,
        })
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct CancelArguments {
    /// The ID that `insitu queries` lists
    #[arg(value_name = "QUERY_ID", value_parser = |text: &str| u64::from_str_radix(text, 16))]
    pub query: u64,
    #[command(flatten)]
    pub common: CommonArguments,
}

impl BuildQuery for CancelArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let request = self.common.build_request(
            Operation::Cancel {
                query_id: self.query,
            },
            now,
        )?;
        Ok(Query {
            request,
            extension: None,
        })
    }
}
