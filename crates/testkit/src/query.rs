//! A query with an absolute window, which both the CLI and the reference evaluator can answer.

use crate::time::{HOUR, MINUTE, Micros, SECOND, format_duration, format_time, parse_duration};

use crate::Linking;
use std::fmt;
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq, clap::Subcommand)]
pub enum Operation {
    /// The events that match a filter.
    Search { filter: String },
    /// The traces that match a pattern.
    Traces { pattern: String },
    /// One timeline.
    Trace { trace_id: String },
    /// The counts of the events that match a filter.
    Stats { filter: String },
    /// The field names of the events that match a filter.
    Fields { filter: String },
    /// The values of a field in the events that match a filter.
    Values { field: String, filter: String },
}

impl Operation {
    /// The filter, pattern or ID.
    pub fn get_text(&self) -> &str {
        match self {
            Operation::Traces { pattern: text }
            | Operation::Trace { trace_id: text }
            | Operation::Search { filter: text }
            | Operation::Stats { filter: text }
            | Operation::Fields { filter: text }
            | Operation::Values { filter: text, .. } => text,
        }
    }

    /// Whether the result has rows only.
    pub fn is_aggregate(&self) -> bool {
        matches!(
            self,
            Operation::Stats { .. } | Operation::Fields { .. } | Operation::Values { .. }
        )
    }
}

/// How `stats` and `traces` group their matches.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args)]
pub struct Grouping {
    #[arg(long)]
    pub by: Vec<String>,
    #[arg(long, value_parser = parse_duration)]
    pub step: Option<Micros>,
    #[arg(long)]
    pub value: Option<String>,
    #[arg(long)]
    pub top: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    pub operation: Operation,
    pub window: Range<Micros>,
    pub grouping: Grouping,
    /// Only trace queries have it.
    pub linking: Linking,
    /// A regex whose named groups, matched in the message, are fields.
    pub extract: Option<String>,
    /// Asks for every revision.
    pub revisions: bool,
    /// Asks for the oldest results, oldest first.
    pub is_reversed: bool,
    pub lookback: Micros,
    pub margin: Micros,
    /// `None` is `--limit all`. Aggregates ignore it.
    pub limit: Option<usize>,
    /// `None` lets the cluster use its default bound and its measured offsets.
    pub clock_skew: Option<Micros>,
    /// `None` is the CLI's default.
    pub settle: Option<Micros>,
    /// `None` is the CLI's default.
    pub max_timeline_events: Option<usize>,
    /// CLI arguments that do not change the answer, such as `--explain`.
    pub extra_arguments: Vec<String>,
}

impl Query {
    /// A query with the CLI's defaults.
    pub fn new(operation: Operation, window: Range<Micros>) -> Query {
        Query {
            operation,
            window,
            grouping: Grouping::default(),
            linking: Linking::default(),
            extract: None,
            revisions: false,
            is_reversed: false,
            lookback: MINUTE,
            margin: HOUR,
            limit: Some(100),
            clock_skew: None,
            settle: None,
            max_timeline_events: None,
            extra_arguments: Vec::new(),
        }
    }

    pub fn search(filter: &str, window: Range<Micros>) -> Query {
        Query::new(
            Operation::Search {
                filter: filter.into(),
            },
            window,
        )
    }

    pub fn traces(pattern: &str, window: Range<Micros>) -> Query {
        Query::new(
            Operation::Traces {
                pattern: pattern.into(),
            },
            window,
        )
    }

    pub fn trace(trace_id: &str, window: Range<Micros>) -> Query {
        Query::new(
            Operation::Trace {
                trace_id: trace_id.into(),
            },
            window,
        )
    }

    pub fn with_limit(self, limit: Option<usize>) -> Query {
        Query { limit, ..self }
    }

    pub fn with_clock_skew(self, clock_skew: Micros) -> Query {
        Query {
            clock_skew: Some(clock_skew),
            ..self
        }
    }

    pub fn with_arguments(mut self, arguments: &[&str]) -> Query {
        self.extra_arguments
            .extend(arguments.iter().map(ToString::to_string));
        self
    }

    pub fn get_settle(&self) -> Micros {
        self.settle.unwrap_or(30 * SECOND)
    }

    pub fn get_max_timeline_events(&self) -> usize {
        self.max_timeline_events.unwrap_or(100_000)
    }

    /// What a step that is not negated sees.
    pub fn get_step_window(&self) -> Range<Micros> {
        self.window.start.saturating_sub(self.lookback)..self.window.end
    }

    /// What timelines and negated steps see.
    pub fn get_outer_window(&self) -> Range<Micros> {
        let start = self
            .window
            .start
            .saturating_sub(self.margin.max(self.lookback));
        start..self.window.end.saturating_add(self.margin)
    }

    /// The arguments of `insitu`, without `--config`.
    pub fn to_ndjson_arguments(&self) -> Vec<String> {
        [self.to_arguments(), vec!["--output=ndjson".into()]].concat()
    }

    /// The arguments of `insitu`, without `--config` and `--output`.
    pub fn to_arguments(&self) -> Vec<String> {
        let mut arguments = match self.operation.clone() {
            Operation::Search { filter } => vec!["search".into(), filter],
            Operation::Traces { pattern } => vec!["traces".into(), pattern],
            Operation::Trace { trace_id } => vec!["trace".into(), trace_id],
            Operation::Stats { filter } => vec!["stats".into(), filter],
            Operation::Fields { filter } => vec!["fields".into(), filter],
            Operation::Values { field, filter } => vec!["values".into(), field, filter],
        };
        arguments.extend([
            format!("--since={}", format_time(self.window.start)),
            format!("--until={}", format_time(self.window.end)),
            format!("--lookback={}", format_duration(self.lookback)),
            format!("--margin={}", format_duration(self.margin)),
        ]);
        if !self.operation.is_aggregate() {
            arguments.push(format!(
                "--limit={}",
                self.limit.map_or("all".into(), |limit| limit.to_string())
            ));
        }
        arguments.extend(self.grouping.by.iter().map(|field| format!("--by={field}")));
        arguments.extend(
            self.grouping
                .step
                .map(|step| format!("--step={}", format_duration(step))),
        );
        arguments.extend(
            self.grouping
                .value
                .iter()
                .map(|field| format!("--value={field}")),
        );
        arguments.extend(self.grouping.top.map(|top| format!("--top={top}")));
        arguments.extend(
            self.clock_skew
                .map(|skew| format!("--clock-skew={}", format_duration(skew))),
        );
        arguments.extend(
            self.settle
                .map(|settle| format!("--settle={}", format_duration(settle))),
        );
        arguments.extend(
            self.max_timeline_events
                .map(|count| format!("--max-timeline-events={count}")),
        );
        arguments.extend(self.linking.to_arguments());
        arguments.extend(
            self.extract
                .iter()
                .map(|regex| format!("--extract={regex}")),
        );
        arguments.extend(self.revisions.then(|| "--revisions".into()));
        arguments.extend(self.is_reversed.then(|| "--reverse".into()));
        arguments.extend(self.extra_arguments.iter().cloned());
        arguments
    }
}

/// A command line that repeats the query.
impl fmt::Display for Query {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let quote = |argument: String| {
            if argument.starts_with("--") && !argument.contains(' ') {
                argument
            } else {
                format!("'{argument}'")
            }
        };
        write!(
            formatter,
            "insitu {}",
            self.to_arguments()
                .into_iter()
                .map(quote)
                .collect::<Vec<_>>()
                .join(" ")
        )
    }
}
