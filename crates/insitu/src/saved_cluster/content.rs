//! Reads the events and the coverage of the results in a file.

use crate::output::describe_query;
use anyhow::ensure;
use insitu_client::SavedScope;
use insitu_model::coverage::{DeletedContent, Gap, GapReason, NodeStatus};
use insitu_model::ndjson::{ResultReader, SavedResult};
use insitu_model::record::{Line, Record, Status, Summary, Trace};
use insitu_model::request::Request;
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, Window, to_timestamp};
use insitu_storage::SavedNode;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

/// The default of an agent's `clock_skew`.
const CLOCK_SKEW: Micros = 500 * MILLISECOND;
const READ_BUFFER_BYTES: usize = 256 << 10;
const EMPTY_WINDOW: Window = Window {
    since: Micros::MAX,
    until: Micros::MIN,
};

pub struct SavedContent {
    /// By name. There is at least one.
    pub nodes: BTreeMap<String, SavedNode>,
    pub scope: SavedScope,
    /// Includes the largest correction of a saved timeline.
    pub clock_skew: Micros,
}

/// The final revisions in the file at `path`, or in stdin for `-`. The last may be cut or provisional.
pub fn read_results(
    path: &Path,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<SavedResult>> + use<>> {
    let input: Box<dyn BufRead> = match path.as_os_str() == "-" {
        true => Box::new(io::stdin().lock()),
        false => Box::new(BufReader::with_capacity(
            READ_BUFFER_BYTES,
            File::open(path)?,
        )),
    };
    let mut reader = ResultReader::new(input);
    let mut results = std::iter::from_fn(move || reader.read_result().transpose()).peekable();
    let is_provisional = |result: &SavedResult| matches!(result.records.last(), Some(Record::Summary(summary)) if !summary.is_final);
    Ok(std::iter::from_fn(move || {
        loop {
            let result = results.next()?;
            if !result.as_ref().is_ok_and(is_provisional) || results.peek().is_none() {
                return Some(result.map_err(Into::into));
            }
        }
    }))
}

impl SavedContent {
    pub fn read(path: &Path) -> anyhow::Result<SavedContent> {
        let mut content = SavedContent {
            nodes: BTreeMap::new(),
            scope: SavedScope {
                window: EMPTY_WINDOW,
                notices: Vec::new(),
                truncation: None,
                groups: None,
                unsearched_nodes: Default::default(),
                whole_trace_ids: Default::default(),
            },
            clock_skew: CLOCK_SKEW,
        };
        for result in read_results(path)? {
            content.add_result(result?, path)?;
        }
        ensure!(
            !content.nodes.is_empty(),
            "it has no records of `--output ndjson`"
        );
        let start = Gap {
            window: Window {
                since: Micros::MIN,
                until: content.scope.window.since,
            },
            reason: GapReason::BeforeOldestLog,
            path: Some(path.display().to_string()),
            round: None,
            detail: None,
        };
        for (name, node) in &mut content.nodes {
            if !node.lines.is_empty() {
                content.scope.unsearched_nodes.remove(name);
            }
            node.gaps.push(start.clone());
        }
        Ok(content)
    }

    fn add_result(&mut self, mut result: SavedResult, path: &Path) -> anyhow::Result<()> {
        let summary = result
            .records
            .pop_if(|record| matches!(record, Record::Summary(_)));
        let (mut has_events, mut has_other_records) = (false, false);
        for record in result.records {
            has_events |= matches!(record, Record::Line(_) | Record::Trace(_));
            match record {
                Record::Line(line) => self.add_line(line),
                Record::Trace(trace) => self.add_trace(trace),
                _ => has_other_records = true,
            }
        }
        ensure!(
            has_events || !has_other_records,
            "it has a result without events; save that of `search`, `traces` or `trace`"
        );
        match (summary, result.request) {
            (Some(Record::Summary(summary)), Some(request)) => {
                self.add_summary(*summary, &request, path)
            }
            _ => {
                self.scope.truncation =
                    Some("the file ends before its summary, so its coverage is unknown".into())
            }
        }
        Ok(())
    }

    fn add_line(&mut self, line: Line) {
        self.scope.window = self.scope.window.unite(Window::at(line.key.time));
        match self.nodes.get_mut(line.key.node.as_str()) {
            Some(node) => node.lines.push(line),
            None => (self
                .nodes
                .entry(line.key.node.to_string())
                .or_default()
                .lines)
                .push(line),
        }
    }

    fn add_trace(&mut self, trace: Trace) {
        let spans = trace.spans.iter().filter(|span| span.correction.is_some());
        let start = trace.get_time_range().0;
        let corrections = spans.map(|span| (span.start - start).abs_diff(span.offset));
        let correction = corrections.max().unwrap_or(0) as Micros;
        self.clock_skew = self.clock_skew.max(CLOCK_SKEW.saturating_add(correction));
        if trace.is_whole && !trace.is_truncated {
            self.scope.whole_trace_ids.insert(trace.trace_id);
        }
        trace
            .events
            .into_iter()
            .for_each(|line| self.add_line(line));
    }

    fn add_summary(&mut self, summary: Summary, request: &Request, path: &Path) {
        let (scope, window) = (&mut self.scope, summary.coverage.window);
        scope.window = scope.window.unite(window);
        let limit = request
            .options
            .limit
            .map_or("all".into(), |limit| limit.to_string());
        let since = match window.since {
            Micros::MIN => "the oldest log".to_owned(),
            since => format!("{:.0}", to_timestamp(since)),
        };
        scope.notices.push(format!(
            "{} has only saved events: {} of the {} results of {} --limit {limit}, from {since} to {:.0}",
            path.display(),
            summary.returned,
            summary.count.total,
            describe_query(request).unwrap_or("its query".into()),
            to_timestamp(window.until),
        ));
        if summary.status >= Status::Truncated || !summary.is_final {
            let reason = summary
                .reason
                .as_deref()
                .unwrap_or("it is no final revision");
            scope.truncation = Some(format!("the saved result is incomplete: {reason}"));
        }
        scope.groups = summary.groups.or(scope.groups.take());
        // Any node can report it, since it concerns no listed one.
        let mut expired_content = summary
            .coverage
            .expired_window
            .map(|window| DeletedContent {
                window,
                path: None,
                is_hole: false,
                may_match: true,
            });
        for coverage in summary.coverage.nodes {
            let is_new = !self.nodes.contains_key(&coverage.node);
            match coverage.status {
                NodeStatus::Missing | NodeStatus::Excluded | NodeStatus::Terminated if is_new => {
                    (scope.unsearched_nodes)
                        .insert(coverage.node.clone(), (coverage.status, coverage.reason));
                }
                _ => drop(scope.unsearched_nodes.remove(&coverage.node)),
            }
            let node = self.nodes.entry(coverage.node).or_default();
            node.deleted.extend(coverage.deleted);
            node.deleted.extend(expired_content.take());
            node.gaps.extend(coverage.gaps.into_iter().map(|gap| Gap {
                reason: match gap.reason {
                    GapReason::Pending => GapReason::Deadline,
                    reason => reason,
                },
                round: None,
                ..gap
            }));
        }
    }
}
