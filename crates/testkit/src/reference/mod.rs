//! The reference evaluator: no index, no network and no plan. Each query reads every file.

mod filter;
pub mod pattern;
mod rows;
mod sources;
mod syntax;
mod traces;

pub use rows::{ExpectedRow, Group, Rows};
pub use syntax::parse_pattern;

use crate::answer::{Certainty, Count, Line};
use crate::time::{MILLISECOND, Micros};
use crate::{Operation, Query};
use anyhow::{Context, Result};
use insitu_formats::{Event, normalize_trace_id};
use pattern::{Occurrence, Pattern};
use rayon::prelude::*;
use sources::{LogFile, Stream};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::path::Path;

pub const DEFAULT_CLOCK_SKEW: Micros = 500 * MILLISECOND;

/// The logs of a cluster, in the layout of `insitu local --logs`.
#[derive(Clone)]
pub struct Reference {
    nodes: BTreeMap<String, Vec<Stream>>,
    missing_nodes: BTreeSet<String>,
}

/// The reference's result for one query.
pub struct Expected {
    pub query: Query,
    pub count: Count,
    /// Newest first, with every line that ties with the last one inside the limit.
    pub lines: Vec<ExpectedLine>,
    /// Newest first, up to the limit.
    pub traces: Vec<ExpectedTrace>,
    pub rows: Rows,
    pub(crate) pattern: Option<Pattern>,
    pub(crate) nodes: Vec<String>,
    pub(crate) missing_nodes: Vec<String>,
}

pub struct ExpectedLine {
    pub line: Line,
    pub occurrence: Occurrence,
}

pub struct ExpectedTrace {
    /// The normalized trace ID.
    pub key: Vec<u8>,
    pub certainty: Certainty,
    pub match_time: Micros,
    /// The value of the query's `by` field.
    pub group: Group,
    /// In file order, one stream after the other.
    pub events: Vec<ExpectedLine>,
}

/// An event during a scan.
struct ScannedEvent<'a> {
    event: &'a Event<'a>,
    file: &'a LogFile,
    offset: u64,
    occurrence: Occurrence,
}

impl Reference {
    /// Lists the files once. Later appends are seen, but later rotations are not.
    pub fn open(logs_directory: impl AsRef<Path>) -> Result<Reference> {
        let directory = std::path::absolute(logs_directory)?;
        let entries = directory
            .read_dir()
            .with_context(|| format!("cannot list {}", directory.display()))?;
        let entries: Vec<_> = entries
            .flatten()
            .filter(|entry| entry.path().is_dir())
            .collect();
        let nodes = entries.par_iter().map(|entry| {
            let node = entry.file_name().to_string_lossy().into_owned();
            sources::find_streams(&node, &entry.path()).map(|streams| (node, streams))
        });
        Ok(Reference {
            nodes: nodes.collect::<Result<_>>()?,
            missing_nodes: BTreeSet::new(),
        })
    }

    /// The same cluster while `nodes` do not answer.
    pub fn with_missing_nodes(&self, nodes: &[impl AsRef<str>]) -> Reference {
        Reference {
            missing_nodes: nodes.iter().map(|node| node.as_ref().into()).collect(),
            ..self.clone()
        }
    }

    /// The same cluster once `nodes` answer again.
    pub fn with_restored_nodes<'a>(&self, nodes: impl Iterator<Item = &'a str>) -> Reference {
        Reference {
            missing_nodes: &self.missing_nodes - &nodes.map(String::from).collect(),
            ..self.clone()
        }
    }

    pub fn evaluate(&self, query: &Query) -> Result<Expected> {
        let mut expected = Expected {
            query: query.clone(),
            count: Count {
                exact: self.missing_nodes.is_empty(),
                ..Count::default()
            },
            lines: Vec::new(),
            traces: Vec::new(),
            rows: Rows::new(),
            pattern: None,
            nodes: self.nodes.keys().cloned().collect(),
            missing_nodes: self.missing_nodes.iter().cloned().collect(),
        };
        match &query.operation {
            Operation::Search { filter } => self.search_lines(filter, &mut expected)?,
            Operation::Traces { pattern } => {
                self.search_traces(parse_pattern(pattern)?, &mut expected)?
            }
            Operation::Trace { trace_id } => self.look_up_trace(trace_id, &mut expected)?,
            Operation::Stats { filter } => {
                self.aggregate_events(filter, &mut expected, |scanned| {
                    vec![
                        query
                            .grouping
                            .by
                            .iter()
                            .map(|name| scanned.get_field(name))
                            .collect(),
                    ]
                })?
            }
            Operation::Fields { filter } => {
                self.aggregate_events(filter, &mut expected, |scanned| scanned.list_field_names())?
            }
            Operation::Values { field, filter } => {
                let filter = format!("{field}:* ({filter})");
                self.aggregate_events(&filter, &mut expected, |scanned| {
                    vec![vec![scanned.get_field(field)]]
                })?;
            }
        }
        Ok(expected)
    }

    fn search_lines(&self, filter: &str, expected: &mut Expected) -> Result<()> {
        #[derive(Default)]
        struct FileResult {
            count: u64,
            lines: Vec<ExpectedLine>,
            pruned_length: usize,
        }
        let filter = syntax::parse_filter(filter)?;
        let limit = expected.query.limit.unwrap_or(usize::MAX);
        let results = self.scan(
            &expected.query.window,
            |result: &mut FileResult, scanned| {
                if !filter.matches(scanned.event, scanned.file) {
                    return;
                }
                result.count += 1;
                result
                    .lines
                    .extend((limit > 0).then(|| scanned.to_expected_line()));
                if result.lines.len() > 2 * result.pruned_length {
                    keep_newest(&mut result.lines, limit);
                    result.pruned_length = result.lines.len();
                }
            },
        )?;
        expected.count.total = results.iter().map(|result| result.count).sum();
        expected.count.certain = expected.count.total;
        expected.lines = results
            .into_iter()
            .flat_map(|result| result.lines)
            .collect();
        keep_newest(&mut expected.lines, limit);
        Ok(())
    }

    /// Folds the events of each file that lie in `window`. Returns one state per file, in stream order.
    fn scan<State: Default + Send>(
        &self,
        window: &Range<Micros>,
        visit: impl Fn(&mut State, ScannedEvent<'_>) + Sync,
    ) -> Result<Vec<State>> {
        let nodes = self
            .nodes
            .iter()
            .filter(|(node, _)| !self.missing_nodes.contains(*node))
            .zip(0..);
        let streams =
            nodes.flat_map(|((_, streams), node)| streams.iter().map(move |stream| (node, stream)));
        let mut files = Vec::new();
        for ((node, stream_files), stream) in streams.zip(0..) {
            for (file, generation) in stream_files.iter().zip(0u64..) {
                files.push((
                    file,
                    Occurrence {
                        node,
                        stream,
                        position: generation << 40,
                        ..Occurrence::default()
                    },
                ));
            }
        }
        let scan_file = |(file, mut occurrence): (&LogFile, Occurrence)| {
            let mut state = State::default();
            file.visit_events(|event, offset| {
                occurrence.position += 1;
                occurrence.time = event.time;
                occurrence.resolution = event.resolution.as_micros();
                if window.contains(&event.time) {
                    visit(
                        &mut state,
                        ScannedEvent {
                            event,
                            file,
                            offset,
                            occurrence,
                        },
                    );
                }
                ControlFlow::Continue(())
            })?;
            Ok(state)
        };
        files
            .into_par_iter()
            .with_max_len(1)
            .map(scan_file)
            .collect()
    }
}

impl ScannedEvent<'_> {
    fn get_trace_key(&self) -> Option<Vec<u8>> {
        normalize_trace_id(self.event.trace_id?)
    }

    fn get_field(&self, name: &str) -> Option<String> {
        let values = filter::get_values(name, self.event, self.file);
        values
            .first()
            .map(|value| String::from_utf8_lossy(value).into_owned())
    }

    fn to_expected_line(&self) -> ExpectedLine {
        let get_field = |name| self.get_field(name);
        let mut line = Line {
            node: get_field("node").unwrap_or_default(),
            service: get_field("service").unwrap_or_default(),
            path: get_field("path").unwrap_or_default(),
            offset: self.offset,
            time: self.event.time,
            level: get_field("level"),
            trace_id: get_field("trace_id"),
            span_id: get_field("span_id"),
            parent_span_id: get_field("parent_span_id"),
            ..Line::default()
        };
        line.set_bytes(self.event.raw);
        ExpectedLine {
            line,
            occurrence: self.occurrence,
        }
    }
}

/// Sorts `lines` newest first and keeps `limit` of them, and those that tie with the last.
fn keep_newest(lines: &mut Vec<ExpectedLine>, limit: usize) {
    lines.sort_by_key(|expected| Reverse(expected.line.time));
    if let Some(last) = lines.get(limit.saturating_sub(1)) {
        let oldest_time = last.line.time;
        lines.retain(|expected| expected.line.time >= oldest_time);
    }
}
