//! The reference: a cluster's logs without an index, a network or a plan. Each query reads every event.

pub(crate) mod copies;
mod expected;
mod filter;
mod operands;
pub mod pattern;
mod rows;
mod runs;
mod scan;
mod sources;
pub(crate) mod spans;
mod syntax;
mod templates;
mod text;
mod traces;
mod values;
mod written;

pub use expected::{Expected, ExpectedLine, ExpectedTrace};
pub(crate) use rows::add_to_rows;
pub use rows::{ExpectedRow, Group, Rows};
pub use syntax::parse_pattern;
pub use templates::{ExpectedTemplate, ExpectedTemplates};
pub use written::{WrittenEvent, WrittenFile, WrittenNode};

use crate::answer::{NodeStatus, Status};
use crate::oracle::{Timing, check_answer};
use crate::time::{MILLISECOND, Micros};
use crate::{Answer, Query};
use anyhow::{Context, Result, ensure};
use insitu_formats::Event;
use rayon::prelude::*;
use sources::LogFile;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

pub const DEFAULT_CLOCK_SKEW: Micros = 500 * MILLISECOND;

/// The logs of a cluster, at rest.
#[derive(Clone)]
pub struct Reference {
    /// By node and stream, oldest first.
    nodes: Arc<BTreeMap<String, Vec<Vec<ReferenceFile>>>>,
    missing_nodes: BTreeSet<String>,
    deleted_times: BTreeMap<String, Vec<Range<Micros>>>,
    timing: Option<Timing>,
}

struct ReferenceFile {
    file: LogFile,
    /// The writer's record. Without it, the file is read and parsed.
    written_events: Option<Vec<WrittenEvent>>,
    /// File position does not order its events against those of the stream's older files.
    starts_run: bool,
}

impl ReferenceFile {
    fn new(file: LogFile, written_events: Option<Vec<WrittenEvent>>) -> ReferenceFile {
        ReferenceFile {
            file,
            written_events,
            starts_run: false,
        }
    }

    /// Visits each event with its offset and, if the writer knows it, its line ID.
    fn visit_events(
        &self,
        mut visit: impl FnMut(&Event<'_>, u64, Option<&WrittenEvent>),
    ) -> Result<()> {
        match &self.written_events {
            Some(events) => written::visit_written_events(&self.file, events, |event, written| {
                visit(event, written.offset, Some(written))
            }),
            None => self.file.visit_events(|event, offset| {
                visit(event, offset, None);
                ControlFlow::Continue(())
            }),
        }
    }
}

impl Reference {
    /// Lists the files of a directory in the layout of `insitu local --logs`, once: later appends are seen, but
    /// later rotations are not. Times, levels and IDs come from the engine's line parser, so prefer
    /// [`Reference::from_written`] for logs that a test writes.
    pub fn open(logs_directory: impl AsRef<Path>) -> Result<Reference> {
        let directory = std::path::absolute(logs_directory)?;
        let entries = directory
            .read_dir()
            .with_context(|| format!("cannot list {}", directory.display()))?;
        let entries: Vec<_> = entries
            .flatten()
            .filter(|entry| entry.path().is_dir())
            .collect();
        let wrap_file = |file| ReferenceFile::new(file, None);
        let nodes = entries.par_iter().map(|entry| {
            let node = entry.file_name().to_string_lossy().into_owned();
            let streams = sources::find_streams(&node, &entry.path())?.into_iter();
            Ok((
                node,
                streams
                    .map(|files| files.into_iter().map(wrap_file).collect())
                    .collect(),
            ))
        });
        Reference::new(nodes.collect::<Result<_>>()?)
    }

    fn new(mut nodes: BTreeMap<String, Vec<Vec<ReferenceFile>>>) -> Result<Reference> {
        let streams = nodes.par_iter_mut().flat_map(|(_, streams)| streams);
        streams.try_for_each(|files| runs::mark_runs(files))?;
        Ok(Reference {
            nodes: Arc::new(nodes),
            missing_nodes: BTreeSet::new(),
            deleted_times: BTreeMap::new(),
            timing: None,
        })
    }

    /// The same cluster while `nodes` do not answer.
    pub fn with_missing_nodes(&self, nodes: &[impl AsRef<str>]) -> Reference {
        Reference {
            missing_nodes: nodes.iter().map(|node| node.as_ref().into()).collect(),
            ..self.clone()
        }
    }

    /// The same cluster after `node` has lost a further log with events from the start to the end of `times`.
    pub fn with_deleted_log(mut self, node: &str, times: Range<Micros>) -> Reference {
        let node_times = self.deleted_times.entry(node.into()).or_default();
        node_times.push(times);
        self
    }

    /// The same cluster with other clocks than this machine's. The offsets are in the order of the nodes' names.
    pub fn with_timing(&self, timing: Timing) -> Reference {
        Reference {
            timing: Some(timing),
            ..self.clone()
        }
    }

    /// Checks that `answer` is right for whatever coverage it claims.
    pub fn check_claims(&self, query: &Query, answer: &Answer) -> Result<()> {
        check_answer(self, query, answer)
    }

    /// Checks that `answer` is right, is not truncated, and covers exactly the nodes that are not missing.
    pub fn check(&self, query: &Query, answer: &Answer) -> Result<()> {
        let decided = crate::oracle::remove_first_error_gaps(query, answer)?;
        let summary = &decided.summary;
        ensure!(
            summary.status <= Status::Partial || summary.reports_constant(),
            "{query}: the status is {:?} ({:?})",
            summary.status,
            summary.reason
        );
        for node in &summary.coverage.nodes {
            let is_missing = self.missing_nodes.contains(&node.node);
            ensure!(
                node.status == NodeStatus::Excluded || node.is_covered() != is_missing,
                "{query}: the coverage has {node:?}, expected the missing nodes {:?}",
                self.missing_nodes
            );
        }
        self.check_claims(query, answer)
    }
}
