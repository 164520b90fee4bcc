//! The read-only query commands and their parameters, for the HTTP API, its OpenAPI document and the MCP tools.

use clap::{Arg, ArgAction};
use insitu_client::Query;
use insitu_client::arguments::{
    ArgumentError, BuildQuery, CompareArguments, ContextArguments, FieldsArguments, GraphArguments,
    PatternsArguments, QueriesArguments, SearchArguments, StatsArguments, StatusArguments,
    TraceArguments, TracesArguments, ValuesArguments, parse_parameters,
};
use jiff::ZonedDateTime;
use serde_json::{Value, json};

type QueryBuilder = fn(&[(String, String)], &ZonedDateTime) -> Result<Query, ArgumentError>;

pub(crate) struct QueryCommand {
    pub name: &'static str,
    pub description: &'static str,
    pub build_query: QueryBuilder,
    add_arguments: fn(clap::Command) -> clap::Command,
}

#[derive(Clone, PartialEq)]
pub(crate) struct Parameter {
    pub name: String,
    pub description: String,
    pub is_required: bool,
    /// A JSON Schema.
    pub schema: Value,
}

pub(crate) static QUERY_COMMANDS: [QueryCommand; 12] = [
    QueryCommand::new::<SearchArguments>(
        "search",
        "Count the events that match a filter, and return the newest",
    ),
    QueryCommand::new::<TracesArguments>(
        "traces",
        "Count the traces that match a pattern, and return the newest with their timelines",
    ),
    QueryCommand::new::<TraceArguments>("trace", "Return the timeline of one trace or request ID"),
    QueryCommand::new::<StatsArguments>(
        "stats",
        "Count events by field and over time, with sums and percentiles",
    ),
    QueryCommand::new::<PatternsArguments>(
        "patterns",
        "Group the matching events by their message template",
    ),
    QueryCommand::new::<CompareArguments>(
        "compare",
        "Rank the field values that distinguish some events or traces from a baseline",
    ),
    QueryCommand::new::<GraphArguments>(
        "graph",
        "List which services call which, with counts, errors and durations",
    ),
    QueryCommand::new::<FieldsArguments>("fields", "List the fields of the matching events"),
    QueryCommand::new::<ValuesArguments>("values", "List the most frequent values of one field"),
    QueryCommand::new::<ContextArguments>(
        "context",
        "Return the events around one event, from the same file",
    ),
    QueryCommand::new::<StatusArguments>(
        "status",
        "Return each node's reachability, index lag, log range and clock offset",
    ),
    QueryCommand::new::<QueriesArguments>("queries", "List the running queries"),
];

impl QueryCommand {
    const fn new<T: BuildQuery>(name: &'static str, description: &'static str) -> QueryCommand {
        QueryCommand {
            name,
            description,
            build_query: parse_parameters::<T>,
            add_arguments: T::augment_args,
        }
    }

    /// The command's documented flags, and `timezone`.
    pub fn list_parameters(&self) -> Vec<Parameter> {
        let command = (self.add_arguments)(clap::Command::new(self.name));
        let arguments = command
            .get_arguments()
            .filter(|argument| !argument.is_hide_set());
        let timezone = Parameter::new(
            "timezone",
            "The zone of times without one and of daily buckets, such as UTC [default: that of the process]",
            json!({ "type": "string" }),
        );
        arguments.map(describe_argument).chain([timezone]).collect()
    }
}

impl Parameter {
    /// An optional one.
    pub fn new(name: &str, description: &str, schema: Value) -> Parameter {
        Parameter {
            name: name.to_owned(),
            description: description.to_owned(),
            is_required: false,
            schema,
        }
    }
}

fn describe_argument(argument: &Arg) -> Parameter {
    let name = argument.get_id().as_str();
    let choices = argument.get_possible_values();
    let is_number = (argument.get_value_names()).is_some_and(|names| names[0].starts_with('N'));
    let schema = match argument.get_action() {
        action if !action.takes_values() => json!({ "type": "boolean" }),
        ArgAction::Append if !argument.is_positional() => {
            json!({ "type": "array", "items": { "type": "string" } })
        }
        _ if !choices.is_empty() => {
            let names = Vec::from_iter(choices.iter().map(|choice| choice.get_name()));
            json!({ "type": "string", "enum": names })
        }
        _ if is_number => json!({ "type": ["integer", "string"] }),
        _ => json!({ "type": "string" }),
    };
    let mut description = argument
        .get_help()
        .map(ToString::to_string)
        .unwrap_or_default();
    if let [default] = argument.get_default_values() {
        description += &format!(" [default: {}]", default.display());
    }
    Parameter {
        is_required: argument.is_required_set(),
        ..Parameter::new(name, &description, schema)
    }
}
