//! The queries of a rules file. Each is a list of the parameters that the HTTP API takes, so it can have any flag.

mod alert_rule;
mod file;

pub use alert_rule::{AlertRule, Condition};
pub use file::{COVERAGE_ALERT_NAME, RulesError, parse_rules};

use crate::Query;
use crate::arguments::{
    ArgumentError, SearchArguments, StatsArguments, TracesArguments, parse_parameters,
};
use jiff::ZonedDateTime;

/// The name of a flag with `_` for `-`, and one of its values.
pub type Parameter = (String, String);

/// A filter with one of these is a query of `stats`.
const AGGREGATE_PARAMETERS: [&str; 8] = [
    "by", "step", "value", "distinct", "share", "offset", "sort", "top",
];
/// These decide what matches and how it is grouped. An alert ignores the others, which only shape the output.
pub const COUNT_PARAMETERS: [&str; 17] = [
    "query",
    "since",
    "until",
    "by",
    "nodes",
    "extract",
    "key",
    "link",
    "no_link",
    "certain",
    "group",
    "lookback",
    "margin",
    "settle",
    "clock_skew",
    "timeout",
    "stall_timeout",
];

#[derive(Clone, Debug, PartialEq)]
pub struct SavedQuery {
    pub name: String,
    pub description: Option<String>,
    /// It has a trace pattern, and not a filter.
    pub is_pattern: bool,
    /// The filter or pattern is `query`.
    pub parameters: Vec<Parameter>,
    pub alert: Option<AlertRule>,
}

/// The error lists the names of `queries`.
pub fn find_query<'a>(
    queries: &'a [SavedQuery],
    name: &str,
) -> Result<&'a SavedQuery, ArgumentError> {
    queries
        .iter()
        .find(|query| query.name == name)
        .ok_or_else(|| {
            let names = Vec::from_iter(queries.iter().map(|query| query.name.clone()));
            let nearest = crate::diagnosis::suggest_names(name, &names);
            ArgumentError::Invalid(format!("no saved query has the name {name:?}{nearest}"))
        })
}

impl SavedQuery {
    /// `search`, `stats` or `traces`.
    pub fn get_command(&self) -> &'static str {
        let is_aggregate = |(name, _): &Parameter| AGGREGATE_PARAMETERS.contains(&name.as_str());
        match self.is_pattern {
            true => "traces",
            false if self.parameters.iter().any(is_aggregate) => "stats",
            false => "search",
        }
    }

    /// A copy in which `overrides` replace all values of their names. An empty value only removes those.
    pub fn override_parameters(&self, overrides: &[Parameter]) -> SavedQuery {
        let overrides = Vec::from_iter(
            overrides
                .iter()
                .map(|(name, value)| (name.replace('-', "_"), value.clone())),
        );
        let mut query = self.clone();
        (query.parameters).retain(|(name, _)| overrides.iter().all(|(other, _)| other != name));
        (query.parameters).extend(overrides.into_iter().filter(|(_, value)| !value.is_empty()));
        query
    }

    pub fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        match self.get_command() {
            "traces" => parse_parameters::<TracesArguments>(&self.parameters, now),
            "stats" => parse_parameters::<StatsArguments>(&self.parameters, now),
            _ => parse_parameters::<SearchArguments>(&self.parameters, now),
        }
    }

    /// A query that only counts the matches, by group if there is `by`.
    pub fn build_count_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let mut parameters = self.parameters.clone();
        parameters.retain(|(name, _)| COUNT_PARAMETERS.contains(&name.as_str()));
        match self.is_pattern {
            true => {
                parameters.push(("limit".into(), "0".into()));
                parse_parameters::<TracesArguments>(&parameters, now)
            }
            false => parse_parameters::<StatsArguments>(&parameters, now),
        }
    }
}
