//! The parameters of `/api/traces`, read as Jaeger's query service reads them.

use crate::error::ApiError;
use insitu_model::timeline::STATUS_NAMES;
use insitu_query::Micros;
use insitu_query::duration::parse_nanoseconds;
use insitu_query::filter::Target;
use insitu_query::pattern::DurationRange;
use insitu_query::syntax::{parse_pattern, quote_value};
use insitu_query::time::{DAY, Window};
use std::collections::BTreeMap;

const DEFAULT_TRACE_COUNT: u64 = 100;
const DEFAULT_LOOKBACK: Micros = 2 * DAY;
/// The answer is one JSON document in memory.
const MAX_TRACE_COUNT: u64 = 1_500;

pub(super) enum Search {
    /// The `traceID` parameters, which override all others but `start` and `end`.
    ByIds {
        trace_ids: Vec<String>,
        window: Window,
    },
    ByPattern {
        /// Has one step per tag, since a span's tags can be on different lines.
        pattern: String,
        span_test: SpanTest,
        window: Window,
        limit: u64,
    },
}

/// What one span of a trace must satisfy.
#[derive(Clone, Copy)]
pub(super) struct SpanTest {
    /// It has an event of each step.
    pub step_count: usize,
    /// Its duration is in this range, or unknown.
    pub durations: DurationRange,
}

impl Search {
    /// The lookup of `trace_id`, between the `start` and the `end` of `parameters`.
    pub fn parse_lookup(
        trace_id: String,
        mut parameters: Vec<(String, String)>,
        now: Micros,
    ) -> Result<Search, ApiError> {
        parameters.retain(|(name, _)| name == "start" || name == "end");
        parameters.push(("traceID".to_owned(), trace_id));
        Search::parse(&parameters, now)
    }

    /// An empty value counts as absent, and an unknown parameter is ignored. Times are in microseconds.
    pub fn parse(parameters: &[(String, String)], now: Micros) -> Result<Search, ApiError> {
        let mut trace_ids = Vec::new();
        let mut service = "*".to_owned();
        let mut terms = Vec::new();
        let mut conditions = String::new();
        let mut durations = DurationRange::ALL;
        let mut limit = 0;
        let mut window = Window::ALL;
        for (name, value) in parameters.iter().filter(|(_, value)| !value.is_empty()) {
            let reject = |cause: &dyn std::fmt::Display| {
                ApiError::bad_request(format!("invalid {name}: {cause}"))
            };
            match name.as_str() {
                "traceID" => trace_ids.push(value.clone()),
                "service" => service = format_term("service", value),
                "operation" => terms.push(format_term("message", value)),
                "tag" => {
                    let (field, value) = value
                        .split_once(':')
                        .ok_or_else(|| reject(&"expected key:value"))?;
                    terms.push(format_tag(field, value));
                }
                "tags" => {
                    let tags: BTreeMap<String, String> =
                        serde_json::from_str(value).map_err(|error| reject(&error))?;
                    terms.extend(tags.iter().map(|(field, value)| format_tag(field, value)));
                }
                "start" => window.since = value.parse().map_err(|error| reject(&error))?,
                // Jaeger's upper bound is inclusive.
                "end" => {
                    window.until = value
                        .parse::<Micros>()
                        .map_err(|error| reject(&error))?
                        .saturating_add(1)
                }
                "limit" => limit = value.parse().map_err(|error| reject(&error))?,
                "minDuration" | "maxDuration" => {
                    let nanoseconds = parse_nanoseconds(value.trim());
                    let nanoseconds =
                        nanoseconds.ok_or_else(|| reject(&"expected a duration such as 1.2s"))?;
                    let (operator, bound) = match name.as_str() {
                        "minDuration" => (">=", &mut durations.min),
                        _ => ("<=", &mut durations.max),
                    };
                    *bound = nanoseconds as Micros / 1_000;
                    conditions += &format!(" span_duration{operator}{bound}us");
                }
                _ => {}
            }
        }
        if limit.max(trace_ids.len() as u64) > MAX_TRACE_COUNT {
            return Err(ApiError::bad_request(format!(
                "a request returns at most {MAX_TRACE_COUNT} traces"
            )));
        }
        if trace_ids.is_empty() && window.since == Micros::MIN {
            window.since = now - DEFAULT_LOOKBACK;
        }
        if window.until <= window.since {
            return Err(ApiError::bad_request(
                "end is before start, which defaults to 2 days ago in a search",
            ));
        }
        if !trace_ids.is_empty() {
            return Ok(Search::ByIds { trace_ids, window });
        }
        if terms.is_empty() {
            terms.push("*".to_owned());
        }
        let steps = Vec::from_iter(
            terms
                .iter()
                .map(|term| format!("{{{service} {term}}}{conditions}")),
        );
        let pattern = steps.join(" and ");
        parse_pattern(&pattern).map_err(|error| ApiError::bad_request(error.render(&pattern)))?;
        Ok(Search::ByPattern {
            pattern,
            span_test: SpanTest {
                step_count: steps.len(),
                durations,
            },
            window,
            limit: if limit == 0 {
                DEFAULT_TRACE_COUNT
            } else {
                limit
            },
        })
    }
}

/// Both parts are quoted, so that neither is read as query syntax.
fn format_term(field: &str, value: &str) -> String {
    format!("{}:{}", quote_value(field), quote_value(value))
}

/// The filter for one tag. Jaeger has no spelling for the logged field that a canonical name hides, so both count.
fn format_tag(field: &str, value: &str) -> String {
    let term = format_term(field, value);
    match (field, value, Target::from_name(field)) {
        ("error", "true", _) => format!("(level>=error or {}:5xx)", STATUS_NAMES.join(":5xx or ")),
        (_, _, Target::Named(_)) => term,
        _ => format!("({term} or {})", format_term(&format!(".{field}"), value)),
    }
}
