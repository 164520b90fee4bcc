//! A query with an absolute window, which both the CLI and the reference evaluator can answer.

use crate::time::{HOUR, MINUTE, Micros, format_duration, format_time};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, clap::Subcommand)]
pub enum Operation {
    /// The events that match a filter.
    Search { filter: String },
    /// The traces that match a pattern.
    Traces { pattern: String },
    /// One timeline.
    Trace { trace_id: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub operation: Operation,
    pub window: Range<Micros>,
    pub lookback: Micros,
    pub margin: Micros,
    /// `None` is `--limit all`.
    pub limit: Option<usize>,
    /// `None` lets the cluster use its default bound and its measured offsets.
    pub clock_skew: Option<Micros>,
    /// CLI arguments that do not change the answer, such as `--explain`.
    pub extra_arguments: Vec<String>,
}

impl Query {
    /// A query with the CLI's defaults.
    pub fn new(operation: Operation, window: Range<Micros>) -> Query {
        Query {
            operation,
            window,
            lookback: MINUTE,
            margin: HOUR,
            limit: Some(100),
            clock_skew: None,
            extra_arguments: Vec::new(),
        }
    }

    pub fn search(filter: &str, window: Range<Micros>) -> Query {
        Query::new(Operation::Search { filter: filter.into() }, window)
    }

    pub fn traces(pattern: &str, window: Range<Micros>) -> Query {
        Query::new(Operation::Traces { pattern: pattern.into() }, window)
    }

    pub fn trace(trace_id: &str, window: Range<Micros>) -> Query {
        Query::new(Operation::Trace { trace_id: trace_id.into() }, window)
    }

    pub fn with_limit(self, limit: Option<usize>) -> Query {
        Query { limit, ..self }
    }

    pub fn with_clock_skew(self, clock_skew: Micros) -> Query {
        Query { clock_skew: Some(clock_skew), ..self }
    }

    pub fn with_arguments(mut self, arguments: &[&str]) -> Query {
        self.extra_arguments.extend(arguments.iter().map(ToString::to_string));
        self
    }

    /// What a step that is not negated sees.
    pub fn get_step_window(&self) -> Range<Micros> {
        self.window.start - self.lookback..self.window.end
    }

    /// What timelines and negated steps see.
    pub fn get_outer_window(&self) -> Range<Micros> {
        self.window.start - self.margin.max(self.lookback)..self.window.end + self.margin
    }

    /// The arguments of `insitu`, without `--config` and `--output`.
    pub fn to_arguments(&self) -> Vec<String> {
        let (command, text) = match &self.operation {
            Operation::Search { filter } => ("search", filter),
            Operation::Traces { pattern } => ("traces", pattern),
            Operation::Trace { trace_id } => ("trace", trace_id),
        };
        let mut arguments = vec![
            command.to_string(),
            text.clone(),
            format!("--since={}", format_time(self.window.start)),
            format!("--until={}", format_time(self.window.end)),
            format!("--lookback={}", format_duration(self.lookback)),
            format!("--margin={}", format_duration(self.margin)),
            format!("--limit={}", self.limit.map_or("all".into(), |limit| limit.to_string())),
        ];
        arguments.extend(self.clock_skew.map(|skew| format!("--clock-skew={}", format_duration(skew))));
        arguments.extend(self.extra_arguments.iter().cloned());
        arguments
    }
}

/// A command line that repeats the query.
impl fmt::Display for Query {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let arguments = self.to_arguments();
        write!(formatter, "insitu {} '{}' {}", arguments[0], arguments[1], arguments[2..].join(" "))
    }
}
