//! The flags that every query command has.

use super::ArgumentError;
use insitu_model::links::{FieldOptions, QueryFields};
use insitu_model::request::{Operation, Options, PlanOverrides, Request, SemiJoin};
use insitu_query::Micros;
use insitu_query::syntax::parse_pattern;
use insitu_query::time::{
    DAY, HOUR, SECOND, TimeError, Window, parse_duration, parse_time, to_timestamp,
};
use jiff::ZonedDateTime;

/// `None` is `all`.
#[derive(Clone, Copy, Debug)]
pub struct Limit(pub Option<u64>);

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Query options")]
pub struct CommonArguments {
    /// Start of the window: 15m, 10:00, "2027-01-07 10:00", RFC 3339, epoch, or all [default: 1h]
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    pub since: Option<String>,
    /// End of the window, which excludes it [default: none]
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    pub until: Option<String>,
    /// Number of results; 0 gives only the count, and all streams every result [default: 100]
    #[arg(long, short = 'n', value_name = "N|all", value_parser = parse_limit)]
    pub limit: Option<Limit>,
    /// How long before --since a pattern's earlier steps may lie [default: 10s more than its `within`, and at least 1m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub lookback: Option<Micros>,
    /// How far outside the window timelines and `and not` look [default: 1h]
    #[arg(long, value_name = "DURATION|all", value_parser = parse_margin)]
    pub margin: Option<Micros>,
    /// How old a match must be for an absence (`and not`) to be certain [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub settle: Option<Micros>,
    /// Bound on the difference between two nodes' clocks; 0 takes timestamps as logged
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub clock_skew: Option<Micros>,
    /// Deadline for the query; with --limit all, only time without progress counts [default: 60s]
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    pub timeout: Option<Micros>,
    /// How long a node may make no progress before it is named missing
    #[arg(long, value_name = "DURATION", env = "INSITU_STALL_TIMEOUT", value_parser = parse_positive_duration)]
    pub stall_timeout: Option<Micros>,
    /// Number of events past which a timeline is truncated [default: 100000]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub max_timeline_events: Option<u32>,
    /// Make the named groups of this regex, matched in the message, fields for this query. Can be repeated
    #[arg(long, value_name = "REGEX", allow_hyphen_values = true)]
    pub extract: Vec<String>,
    /// Query only the nodes whose name (node:NAME) and inventory labels match this filter
    #[arg(long, value_name = "FILTER", allow_hyphen_values = true)]
    pub nodes: Option<String>,
    /// Also print the plan that ran, with time and bytes per round
    #[arg(long)]
    pub explain: bool,
    /// Name the nodes below this feature level as missing, to check an upgrade
    #[arg(long, value_name = "LEVEL", hide_short_help = true)]
    pub min_feature_level: Option<u32>,
    #[arg(long, hide = true, value_parser = clap::value_parser!(u32).range(1..))]
    pub plan_owner_count: Option<u32>,
    #[arg(long, hide = true, value_parser = parse_semi_join)]
    pub plan_semi_join: Option<SemiJoin>,
    #[arg(long, hide = true)]
    pub plan_flat_fan_out: Option<bool>,
    #[arg(long, hide = true)]
    pub plan_direct_shuffle: Option<bool>,
    #[arg(long, hide = true)]
    pub plan_broad_tuple_count: Option<u64>,
    #[arg(long, hide = true)]
    pub plan_sample_bits: Option<u8>,
    #[arg(long, hide = true)]
    pub plan_prefix_bits: Option<u8>,
}

fn is_all(text: &str) -> bool {
    text.eq_ignore_ascii_case("all")
}

fn parse_limit(text: &str) -> Result<Limit, &'static str> {
    let count = (!is_all(text)).then(|| text.parse()).transpose();
    count
        .map(Limit)
        .map_err(|_| "expected a whole number or `all`")
}

fn parse_margin(text: &str) -> Result<Micros, TimeError> {
    if is_all(text) {
        Ok(Micros::MAX)
    } else {
        parse_duration(text)
    }
}

pub(super) fn parse_positive_duration(text: &str) -> Result<Micros, String> {
    let duration = parse_duration(text).map_err(|error| error.to_string())?;
    if duration > 0 {
        Ok(duration)
    } else {
        Err("expected a duration greater than 0".to_owned())
    }
}

fn parse_semi_join(text: &str) -> Result<SemiJoin, &'static str> {
    match text {
        "off" => Ok(SemiJoin::Off),
        "sorted-set" => Ok(SemiJoin::SortedSet),
        "bloom" => Ok(SemiJoin::Bloom),
        _ => Err("expected off, sorted-set or bloom"),
    }
}

pub(super) fn parse_bound(
    flag: &'static str,
    text: &str,
    now: &ZonedDateTime,
) -> Result<Micros, ArgumentError> {
    parse_time(text, now).map_err(|cause| ArgumentError::Time {
        flag,
        text: text.to_owned(),
        cause,
    })
}

/// How far apart the timestamps of a match of the pattern of `operation` can be, as far as it says.
fn get_max_span(operation: &Operation, clock_skew: Option<Micros>) -> Micros {
    // Only the agents know the configured bound. Each of two timestamps may also be rounded to a second.
    let max_error = (clock_skew.unwrap_or(0).saturating_add(2 * SECOND)).max(10 * SECOND);
    match operation {
        Operation::Traces { pattern, .. } => parse_pattern(pattern)
            .map_or(0, |pattern| pattern.root.get_max_span())
            .saturating_add(max_error),
        _ => 0,
    }
}

impl CommonArguments {
    pub(super) fn build_request(
        &self,
        mut operation: Operation,
        now: &ZonedDateTime,
    ) -> Result<Request, ArgumentError> {
        let window = self.resolve_window(matches!(operation, Operation::Trace { .. }), now)?;
        if let Operation::Stats { aggregate, .. }
        | Operation::Traces {
            aggregate: Some(aggregate),
            ..
        } = &mut operation
        {
            aggregate.align_buckets(now.time_zone(), window, now.timestamp().as_microsecond());
        }
        if let Some(text) = &self.nodes {
            insitu_query::syntax::parse_filter(text).map_err(|error| ArgumentError::Syntax {
                text: text.clone(),
                error,
            })?;
        }
        let defaults = Options::default();
        let fields = FieldOptions {
            extracts: self.extract.clone(),
            ..FieldOptions::default()
        };
        QueryFields::parse(&fields).map_err(ArgumentError::Invalid)?;
        let options = Options {
            limit: self.limit.map_or(defaults.limit, |limit| limit.0),
            lookback: self.lookback.unwrap_or_else(|| {
                defaults
                    .lookback
                    .max(get_max_span(&operation, self.clock_skew))
            }),
            margin: self.margin.unwrap_or(defaults.margin),
            settle: self.settle.unwrap_or(defaults.settle),
            timeout: self.timeout.unwrap_or(defaults.timeout),
            stall_timeout: self.stall_timeout,
            clock_skew: self.clock_skew,
            max_timeline_events: self
                .max_timeline_events
                .unwrap_or(defaults.max_timeline_events),
            fields,
            only_certain: false,
            group_filters: Vec::new(),
            nodes: self.nodes.clone(),
            explain: self.explain,
            revisions: false,
            min_feature_level: self.min_feature_level.unwrap_or(0),
            lists_files: false,
            follower_id: None,
            follow: None,
            analysis: None,
            is_reversed: false,
            is_scheduled: false,
            sorts_by_duration: false,
            plan: PlanOverrides {
                owner_count: self.plan_owner_count,
                semi_join: self.plan_semi_join,
                flat_fan_out: self.plan_flat_fan_out,
                direct_shuffle: self.plan_direct_shuffle,
                broad_tuple_count: self.plan_broad_tuple_count,
                sample_bits: self.plan_sample_bits,
                prefix_bits: self.plan_prefix_bits,
            },
        };
        Ok(Request {
            operation,
            window,
            options,
        })
    }

    fn resolve_window(
        &self,
        defaults_to_all: bool,
        now: &ZonedDateTime,
    ) -> Result<Window, ArgumentError> {
        let current_time = now.timestamp().as_microsecond();
        let mut until = self
            .until
            .as_ref()
            .map_or(Ok(Micros::MAX), |text| parse_bound("until", text, now))?;
        let since = match &self.since {
            Some(text) if is_all(text) => Micros::MIN,
            Some(text) => parse_bound("since", text, now)?,
            None if defaults_to_all => Micros::MIN,
            None if until <= current_time - HOUR => until - HOUR,
            None => current_time - HOUR,
        };
        // At 10:15, `--since 10:00 --until 10:30` does not mean yesterday's 10:30.
        if let Some(text) = self
            .until
            .as_ref()
            .filter(|text| until <= since && text.contains(':'))
        {
            let later =
                to_timestamp(current_time + DAY / 2).to_zoned_datetime(now.time_zone().clone());
            until = parse_bound("until", text, &later)?;
        }
        if until <= since {
            let (since, until) = (to_timestamp(since), to_timestamp(until));
            return Err(ArgumentError::Invalid(format!(
                "--since ({since}) is not before --until ({until})"
            )));
        }
        Ok(Window { since, until })
    }
}
