//! The arguments of `patterns` and `compare`.

use super::commands::check_filter;
use super::common::parse_bound;
use super::{ArgumentError, BuildQuery, CommonArguments, GroupArguments, LinkArguments};
use crate::Query;
use insitu_model::causes::{Analysis, DEFAULT_EVENT_SAMPLE, DEFAULT_TRACE_SAMPLE, MAX_SAMPLE_SIZE};
use insitu_model::request::Operation;
use insitu_query::syntax::{is_pattern_text, parse_pattern};
use insitu_query::time::{HOUR, to_timestamp};
use jiff::ZonedDateTime;

const DEFAULT_DIFFERENCE_COUNT: u64 = 10;

#[derive(Clone, Debug, clap::Args)]
pub struct PatternsArguments {
    /// The events to group [default: *]
    #[arg(value_name = "FILTER")]
    pub query: Vec<String>,
    /// List only the templates that occur from TIME on, and not in the window before it. The default window starts an hour earlier
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    pub new_since: Option<String>,
    /// Also list the templates that may be old, since their logs do not reach back
    #[arg(long, requires = "new_since")]
    pub possible: bool,
    #[command(flatten)]
    pub common: CommonArguments,
}

impl BuildQuery for PatternsArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let operation = Operation::Search {
            filter: check_filter(&self.query)?,
            context: 0,
        };
        let mut request = self.common.build_request(operation, now)?;
        let parse_time = |text| parse_bound("new-since", text, now);
        let new_since = self.new_since.as_deref().map(parse_time).transpose()?;
        if let Some(time) = new_since {
            let window = &mut request.window;
            if self.common.since.is_none() {
                window.since = time.saturating_sub(HOUR);
            }
            if time <= window.since || time >= window.until {
                return Err(ArgumentError::Invalid(format!(
                    "--new-since ({}) is not after --since and before --until",
                    to_timestamp(time)
                )));
            }
        }
        request.options.analysis = Some(Analysis::Patterns {
            new_since,
            includes_possible: self.possible,
        });
        Ok(Query {
            request,
            extension: None,
        })
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct CompareArguments {
    /// A filter compares events. A pattern, as in '{status:500}', compares traces by the fields of all their events
    #[arg(value_name = "FILTER|PATTERN", required = true)]
    pub query: Vec<String>,
    /// Compare with the other events that match FILTER, or the other traces that have one [default: the services of the matches]
    #[arg(long, value_name = "FILTER", allow_hyphen_values = true)]
    pub baseline: Option<String>,
    /// Number of matches to read, and of the baseline [default: 5000 events or 1000 traces]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(10..=i64::from(MAX_SAMPLE_SIZE)))]
    pub sample: Option<u32>,
    #[command(flatten)]
    pub common: CommonArguments,
    #[command(flatten)]
    pub links: LinkArguments,
    #[command(flatten)]
    pub groups: GroupArguments,
}

impl BuildQuery for CompareArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let text = self.query.join(" ");
        let (operation, default_sample) = if is_pattern_text(&text) {
            parse_pattern(&text).map_err(|error| ArgumentError::Syntax {
                text: text.clone(),
                error,
            })?;
            (
                Operation::Traces {
                    pattern: text,
                    aggregate: None,
                },
                DEFAULT_TRACE_SAMPLE,
            )
        } else {
            let filter = check_filter(&self.query)?;
            (
                Operation::Search { filter, context: 0 },
                DEFAULT_EVENT_SAMPLE,
            )
        };
        let mut request = self.common.build_request(operation, now)?;
        self.links.apply_to(&mut request)?;
        self.groups.apply_to(&mut request)?;
        if self.common.limit.is_none() {
            request.options.limit = Some(DEFAULT_DIFFERENCE_COUNT);
        }
        let check_baseline = |text| check_filter(std::slice::from_ref(text));
        request.options.analysis = Some(Analysis::Compare {
            baseline: self.baseline.as_ref().map(check_baseline).transpose()?,
            sample_size: self.sample.unwrap_or(default_sample),
        });
        Ok(Query {
            request,
            extension: None,
        })
    }
}
