//! Reads the events and the coverage of the results in a file.

use crate::output::describe_query;
use anyhow::ensure;
use insitu_client::SavedScope;
use insitu_model::coverage::{DeletedContent, Gap, GapReason, NodeStatus};
use insitu_model::display::EventParser;
use insitu_model::ndjson::{ResultReader, SavedResult};
use insitu_model::record::{Line, Record, ResultClocks, Status, Summary, Trace};
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::time::{Window, to_timestamp};
use insitu_storage::SavedNode;
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

const READ_BUFFER_BYTES: usize = 256 << 10;
const EMPTY_WINDOW: Window = Window {
    since: Micros::MAX,
    until: Micros::MIN,
};

pub struct SavedContent {
    /// By name. There is at least one.
    pub nodes: BTreeMap<String, SavedNode>,
    pub scope: SavedScope,
    pub clocks: ResultClocks,
    /// For each result: its window. For one without a summary, the times of its events.
    windows: Vec<Window>,
    /// For each node, the indexes in `windows` of the results that exclude it.
    excluding_results: BTreeMap<String, Vec<usize>>,
}

/// The final revisions in the file at `path`, or in stdin for `-`. A result's last one may be cut or provisional.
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
    let get_revision = |result: &Result<SavedResult, _>| match result.as_ref().ok()?.records.last()
    {
        Some(Record::Summary(summary)) => Some((summary.revision, summary.is_final)),
        _ => None,
    };
    Ok(std::iter::from_fn(move || {
        loop {
            let mut result = results.next()?;
            let is_replaced = get_revision(&result).is_some_and(|(revision, is_final)| {
                let is_later = |next| get_revision(next).is_none_or(|next| next.0 > revision);
                !is_final && results.peek().is_some_and(is_later)
            });
            if !is_replaced {
                result.iter_mut().for_each(check_record_count);
                return Some(result.map_err(Into::into));
            }
        }
    }))
}

/// Truncates the summary of `result` unless that has as many lines and traces as it has returned. More are of an earlier result
/// without its end.
fn check_record_count(result: &mut SavedResult) {
    let (Some(request), Some((Record::Summary(summary), records))) =
        (&result.request, result.records.split_last_mut())
    else {
        return;
    };
    let expected_count = match request.operation {
        Operation::Context { .. } => return,
        _ if request.options.analysis.is_some() => 0,
        Operation::Search { .. } | Operation::Traces { .. } | Operation::Trace { .. } => {
            summary.returned
        }
        _ => 0,
    };
    let is_result = |record: &&Record| match record {
        Record::Line(line) => !line.is_context,
        record => record.as_trace().is_some(),
    };
    let count = records.iter().filter(is_result).count() as u64;
    // A follower prints the oldest line first without `is_reversed`.
    let count_rests = || match request.options.is_reversed {
        true => 0,
        false => count_continuing_lines(records),
    };
    if count < expected_count || count > expected_count && count - expected_count > count_rests() {
        summary.count.exact = false;
        summary.truncate(format!(
            "the file has {count} lines or traces before a summary of {expected_count}, so a part of a result is missing"
        ));
    }
}

/// The lines that directly follow an earlier one in its file, have its time, and continue its event. A follower prints the
/// late rest of an event so, and does not count it.
fn count_continuing_lines(records: &[Record]) -> u64 {
    // By the end of each event so far, its first record's text.
    let (mut first_texts, mut parser, mut count) = (HashMap::new(), EventParser::default(), 0);
    for record in records {
        let Record::Line(line) = record else {
            continue;
        };
        let (key, text) = (&line.key, line.content.get_text());
        let locate = |offset: u64| (&key.node, key.id.generation, key.time, offset);
        let first_text = (1..=2)
            .find_map(|length| first_texts.remove(&locate(key.id.offset.wrapping_sub(length))))
            .filter(|&first_text| parser.is_continuation(first_text, text));
        count += u64::from(first_text.is_some());
        let end = key.id.offset.saturating_add(text.len() as u64);
        first_texts.insert(locate(end), first_text.unwrap_or(text));
    }
    count
}

/// The largest difference between the shifts of two events of `trace`, for a result without its clocks.
fn measure_correction(trace: &Trace) -> Micros {
    let has_correction = trace.spans.iter().any(|span| span.correction.is_some());
    let lines = trace.events.iter().filter(|_| has_correction);
    let starts = lines.map(|line| line.key.time.saturating_sub(line.placement.offset));
    let bounds = starts.clone().max().zip(starts.min());
    bounds.map_or(0, |(last, first)| last.saturating_sub(first))
}

/// Up to 0.4.0, only the trace's `ids` show which request IDs have linked its events.
fn restore_request_ids(trace: &mut Trace) {
    let ids = Vec::from_iter(trace.list_ids().into_iter().skip(1).map(str::to_owned));
    // A 64-bit trace ID is linked as the end of a longer one.
    for id in ids.iter().filter(|id| !trace.trace_id.ends_with(*id)) {
        let is_pair = |line: &Line| {
            line.content.get_trace_id() == Some(&trace.trace_id)
                && String::from_utf8_lossy(line.content.get_text()).contains(id)
        };
        let is_child = |line: &Line| line.content.get_trace_id() == Some(id);
        if !trace.events.iter().any(is_pair) || !trace.events.iter().any(is_child) {
            continue;
        }
        for line in trace.events.iter_mut().filter(|line| !line.parse.is_known) {
            line.parse.has_lone_request_id |= is_child(line);
            if is_pair(line) {
                line.parse.details.get_or_insert_default().request_id = Some(id.into());
            }
        }
    }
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
                whole_traces: Default::default(),
            },
            clocks: ResultClocks::default(),
            windows: Vec::new(),
            excluding_results: BTreeMap::new(),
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
        let unsaved_gaps = Self::list_unsaved_gaps(content.windows.clone(), path);
        for (name, node) in &mut content.nodes {
            if !node.lines.is_empty() {
                content.scope.unsearched_nodes.remove(name);
            }
            node.gaps.push(start.clone());
            node.clock = content.clocks.offsets.remove(name);
            if !content.scope.unsearched_nodes.contains_key(name) {
                node.unsaved_gaps.clone_from(&unsaved_gaps);
                let indexes = content.excluding_results.remove(name).unwrap_or_default();
                (node.unsaved_gaps).extend(Self::list_excluded_gaps(
                    &content.windows,
                    &indexes,
                    path,
                ));
                node.default_window = Some(content.scope.window);
            }
        }
        Ok(content)
    }

    /// The times that only the results at the sorted `indexes` of `windows` have.
    fn list_excluded_gaps(windows: &[Window], indexes: &[usize], path: &Path) -> Vec<Gap> {
        let others = (0..windows.len()).filter(|index| indexes.binary_search(index).is_err());
        let mut gaps = Self::list_unsaved_gaps(others.map(|index| windows[index]).collect(), path);
        gaps.retain_mut(|gap| {
            let excluded = indexes.iter().map(|&index| windows[index]);
            let parts = excluded.filter(|window| window.overlaps(gap.window));
            let extent = parts.reduce(Window::unite);
            gap.window = gap.window.intersect(extent.unwrap_or(gap.window));
            extent.is_some()
        });
        gaps
    }

    /// The times outside of `windows`.
    fn list_unsaved_gaps(mut windows: Vec<Window>, path: &Path) -> Vec<Gap> {
        windows.sort_unstable_by_key(|window| window.since);
        let (mut gaps, mut since) = (Vec::new(), Micros::MIN);
        let windows = windows.iter().filter(|window| **window != EMPTY_WINDOW);
        for window in windows.chain([&EMPTY_WINDOW]) {
            gaps.extend((since < window.since).then(|| Gap {
                window: Window {
                    since,
                    until: window.since,
                },
                reason: GapReason::Unreadable,
                path: Some(path.display().to_string()),
                round: None,
                detail: Some("the file has no result of this time".into()),
            }));
            since = since.max(window.until);
        }
        gaps
    }

    fn add_window(&mut self, window: Window) {
        self.scope.window = self.scope.window.unite(window);
        if let Some(last) = self.windows.last_mut() {
            *last = last.unite(window);
        }
    }

    fn add_result(&mut self, mut result: SavedResult, path: &Path) -> anyhow::Result<()> {
        let summary = result
            .records
            .pop_if(|record| matches!(record, Record::Summary(_)));
        self.windows.push(EMPTY_WINDOW);
        match &summary {
            Some(Record::Summary(summary)) if let Some(clocks) = &summary.clocks => {
                let (mut clocks, coverage) = (clocks.clone(), &summary.coverage);
                if (result.request.as_ref())
                    .is_some_and(|it| matches!(it.operation, Operation::Search { .. }))
                {
                    let nodes = coverage.nodes.iter().map(|it| it.node.as_str());
                    // Without `--until`, a fast node has lines after the earliest snapshot.
                    let lines = result.records.iter().filter_map(Record::as_line);
                    let times = lines.map(|line| Window::at(line.key.time));
                    clocks.add_bounded_clocks(nodes, times.fold(coverage.window, Window::unite));
                }
                self.clocks.merge(&clocks)
            }
            _ => {
                let traces = result.records.iter().filter_map(Record::as_trace);
                let correction = traces.map(measure_correction).max().unwrap_or(0);
                let skew = ResultClocks::DEFAULT_SKEW.saturating_add(correction);
                self.clocks.skew = self.clocks.skew.max(skew);
            }
        }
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
        self.add_window(Window::at(line.key.time));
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

    fn add_trace(&mut self, mut trace: Trace) {
        if trace.events.iter().any(|line| !line.parse.is_known) {
            restore_request_ids(&mut trace);
        }
        if trace.is_whole && !trace.is_truncated {
            let event_count = self.scope.whole_traces.entry(trace.trace_id).or_default();
            *event_count = trace.events.len().max(*event_count);
        }
        trace
            .events
            .into_iter()
            .for_each(|line| self.add_line(line));
    }

    fn add_summary(&mut self, summary: Summary, request: &Request, path: &Path) {
        self.add_window(summary.coverage.window);
        // A timeline and a context have events beyond the window, but not all of those times.
        if let Some(last) = self.windows.last_mut()
            && !matches!(request.operation, Operation::Context { .. })
        {
            *last = summary.coverage.window;
        }
        let (scope, window) = (&mut self.scope, summary.coverage.window);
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
                NodeStatus::Missing | NodeStatus::Excluded | NodeStatus::Terminated => {
                    // Of the results that lack a node, one that needed it decides.
                    let is_needed = coverage.status != NodeStatus::Excluded;
                    if is_new || is_needed && scope.unsearched_nodes.contains_key(&coverage.node) {
                        (scope.unsearched_nodes)
                            .insert(coverage.node.clone(), (coverage.status, coverage.reason));
                    }
                }
                _ => drop(scope.unsearched_nodes.remove(&coverage.node)),
            }
            // A node that has saved events was read, at least for timelines.
            let has_lines = (self.nodes.get(&coverage.node)).is_some_and(|node| {
                (node.lines.last()).is_some_and(|line| window.contains(line.key.time))
            });
            if coverage.status == NodeStatus::Excluded && !has_lines {
                (self
                    .excluding_results
                    .entry(coverage.node.clone())
                    .or_default())
                .push(self.windows.len() - 1);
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Bugs 2366 and 2505.
    #[test]
    fn only_lines_of_the_same_event_are_its_rest() {
        const ERROR: &str = "2026-10-30T10:00:00Z ERROR payment failed";
        const SYSLOG: &str = "Oct 30 10:00:00 web1 shop[8]: payment failed";
        const JSON: &str = r#"{"ts":1793354400,"msg":"payment failed"}"#;
        let mut parser = EventParser::default();
        for (text, rest, expected) in [
            (ERROR, "java.lang.Error: no\n\tat a.B.c(B.java:1)", true),
            (ERROR, "retrying later", true),
            ("payment failed", "\tat a.B.c(B.java:1)", true),
            (ERROR, ERROR, false),
            (SYSLOG, SYSLOG, false),
            (JSON, JSON, false),
            ("payment failed", "payment failed", false),
        ] {
            let is_rest = parser.is_continuation(text.as_bytes(), rest.as_bytes());
            assert_eq!(is_rest, expected, "{rest} after {text}");
        }
    }
}
