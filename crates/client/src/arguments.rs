//! The flags of the query commands, and the queries that they stand for.

mod causes;
mod commands;
mod common;
mod graph;
mod groups;
mod links;

pub use causes::{CompareArguments, PatternsArguments};
pub use commands::{
    CancelArguments, ContextArguments, FieldsArguments, QueriesArguments, SearchArguments,
    StatsArguments, StatusArguments, TraceArguments, TracesArguments, ValuesArguments,
};
pub use common::{CommonArguments, Limit};
pub use graph::GraphArguments;
pub use groups::GroupArguments;
pub use links::LinkArguments;

use crate::Query;
use insitu_query::syntax::SyntaxError;
use insitu_query::time::TimeError;
use jiff::ZonedDateTime;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ArgumentError {
    #[error("{}", error.render(text))]
    Syntax { text: String, error: SyntaxError },
    #[error("invalid value {text:?} for --{flag}: {cause}")]
    Time {
        flag: &'static str,
        text: String,
        cause: TimeError,
    },
    #[error("{0}")]
    Invalid(String),
}

pub trait BuildQuery: clap::Args + clap::FromArgMatches {
    /// Checks the query's syntax. Relative times count back from `now`, and times without a zone are in its zone.
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError>;
}

/// Builds a query from the parameters of a URL. A name is that of a flag, with `-` or `_`, or else `query` for
/// the filter, pattern or ID, or `field`. A switch such as `explain` or `nearby` takes `true` or `false`.
pub fn parse_parameters<T: BuildQuery>(
    parameters: &[(String, String)],
    now: &ZonedDateTime,
) -> Result<Query, ArgumentError> {
    let command = T::augment_args(
        clap::Command::new("insitu")
            .no_binary_name(true)
            .disable_help_flag(true),
    );
    let (mut words, mut positionals) = (Vec::new(), Vec::new());
    for (name, value) in parameters {
        let argument = command
            .get_arguments()
            .enumerate()
            .find(|(_, known)| *known.get_id() == name.replace('-', "_"));
        let (index, argument) = argument
            .ok_or_else(|| ArgumentError::Invalid(format!("unknown parameter {name:?}")))?;
        let needs_value = argument.get_action().takes_values()
            && (argument.get_num_args()).is_none_or(|range| range.min_values() > 0);
        match (argument.get_long(), needs_value, value.as_str()) {
            (None, _, _) => positionals.push((index, value.clone())),
            (Some(_), false, "false") => {}
            (Some(flag), false, "true" | "") => words.push(format!("--{flag}")),
            (Some(flag), _, _) => words.push(format!("--{flag}={value}")),
        }
    }
    positionals.sort_by_key(|(index, _)| *index);
    words.push("--".to_owned());
    words.extend(positionals.into_iter().map(|(_, value)| value));
    let arguments = command
        .try_get_matches_from(words)
        .and_then(|matches| T::from_arg_matches(&matches));
    let describe_error = |error: clap::Error| {
        let message = error.to_string();
        let first_paragraph = message.split("\n\n").next().unwrap_or_default();
        ArgumentError::Invalid(first_paragraph.trim_start_matches("error: ").to_owned())
    };
    arguments.map_err(describe_error)?.build_query(now)
}
