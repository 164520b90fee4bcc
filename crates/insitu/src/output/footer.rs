//! What goes to stderr: progress, and the footer that says how far a result can be trusted.

use super::chart::shorten_end;
use super::style::{DIM, ERROR, PLAIN, Terminal, WARNING};
use super::style::{
    escape_text, format_count, format_elapsed, format_quantity, format_variant, truncate_text,
};
use insitu_model::aggregate::GroupBy;
use insitu_model::causes::Analysis;
use insitu_model::coverage::caveats::Caveat;
use insitu_model::coverage::{Coverage, GapReason, NodeCoverage, NodeStatus};
use insitu_model::record::{Estimate, Progress, Status, Summary};
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::syntax::parse_pattern;
use insitu_query::time::{DAY, HOUR, MILLISECOND, MINUTE, SECOND, Window, get_current_time};
use std::cmp::Reverse;

/// The number of nodes that a line names before it counts the rest.
const NAMED_NODE_COUNT: usize = 3;
/// The number of notices that are printed in full when nothing matched.
const MAX_NOTICES: usize = 8;
/// The number of notices on the footer's last line.
const LAST_LINE_NOTICE_COUNT: usize = 3;

/// At most three lines, but a result without matches is preceded by whatever explains it.
pub fn build_footer(terminal: &Terminal, request: &Request, summary: &Summary) -> String {
    let reason = escape_text(summary.reason.as_deref().unwrap_or("no reason given"));
    if summary.status == Status::Refused {
        let retry = summary
            .retry_after_ms
            .map(|delay| format!("; retry in {delay} ms"))
            .unwrap_or_default();
        return format!(
            "{}\n",
            terminal.paint(ERROR, format_args!("REFUSED: {reason}{retry}"))
        );
    }
    let mut lines = Vec::new();
    let mut notices = summary
        .notices
        .iter()
        .map(|notice| format!("note: {}", escape_text(notice)));
    if summary.count.total == 0 {
        lines.extend(
            describe_steps(request, summary)
                .into_iter()
                .map(|line| (PLAIN, line)),
        );
        lines.extend(
            notices
                .by_ref()
                .take(MAX_NOTICES)
                .map(|notice| (WARNING, notice)),
        );
    }
    lines.push((PLAIN, describe_count(terminal, request, summary)));
    let mut nodes = describe_coverage(&summary.coverage)
        + &describe_deleted_logs(terminal, &summary.coverage).unwrap_or_default()
        + &describe_retention(terminal, &summary.coverage).unwrap_or_default();
    for caveat in summary.list_caveats() {
        match caveat {
            Caveat::AccessGroups(groups) => {
                nodes += &format!("; only the groups {}", escape_text(&groups.join(", ")));
            }
            // The line of the coverage has these in more detail, and that of the count the last two.
            Caveat::Refused(_)
            | Caveat::FailedNodes { .. }
            | Caveat::Truncated(_)
            | Caveat::DeletedLogs { .. }
            | Caveat::Estimate(_)
            | Caveat::InexactCount => {}
        }
    }
    lines.push(match summary.status {
        Status::Complete => (DIM, format!("complete: {nodes}")),
        Status::Partial => (ERROR, format!("PARTIAL {nodes}")),
        _ => (ERROR, format!("TRUNCATED ({reason}) {nodes}")),
    });
    let last_notices = Vec::from_iter(notices.by_ref().take(LAST_LINE_NOTICE_COUNT));
    if !last_notices.is_empty() {
        let rest = match notices.len() {
            0 => String::new(),
            count => format!(" (+{count} more in --output ndjson)"),
        };
        lines.push((WARNING, last_notices.join(" | ") + &rest));
    }
    lines
        .into_iter()
        .map(|(style, line)| format!("{}\n", terminal.paint(style, line)))
        .collect()
}

fn describe_steps(request: &Request, summary: &Summary) -> Vec<String> {
    let Operation::Traces { pattern, .. } = &request.operation else {
        return Vec::new();
    };
    let steps = parse_pattern(pattern)
        .into_iter()
        .flat_map(|pattern| pattern.steps)
        .zip(&summary.step_counts);
    let lines = steps.enumerate().map(|(index, (step, count))| {
        format!(
            "step {} {{{}}}: {}",
            index + 1,
            escape_text(&step.text),
            format_quantity(*count, "event")
        )
    });
    lines.collect()
}

fn describe_count(terminal: &Terminal, request: &Request, summary: &Summary) -> String {
    let elapsed = format_elapsed((summary.stats.elapsed_ms * MILLISECOND as f64) as Micros);
    let count = summary.count;
    let qualifier = if count.exact { "" } else { " found" };
    let matches = match &request.operation {
        Operation::Status | Operation::ListQueries => return format!("answered in {elapsed}"),
        Operation::Cancel { query_id } => {
            return format!("asked every node to cancel query {query_id:016x}");
        }
        Operation::Context { .. } => format_quantity(summary.returned, "event"),
        Operation::Stats { aggregate, .. } if aggregate.by == GroupBy::FieldName => {
            format!(
                "{} in {}",
                format_quantity(summary.returned, "field"),
                format_quantity(count.total, "event")
            )
        }
        Operation::Stats { .. } => format_quantity(count.total, "event"),
        operation => {
            let total = format_quantity(
                count.total,
                if matches!(operation, Operation::Search { .. }) {
                    "event"
                } else {
                    "trace"
                },
            );
            if request.options.limit == Some(0) {
                total
            } else if let Some(analysis) = &request.options.analysis {
                let noun = match analysis {
                    Analysis::Patterns {
                        new_since: None, ..
                    } => "template",
                    Analysis::Patterns { .. } => "new template",
                    Analysis::Compare { .. } => "difference",
                    Analysis::Graph => "edge",
                };
                format!(
                    "showing {} of {total}",
                    format_quantity(summary.returned, noun)
                )
            } else if request.options.is_reversed {
                let order = match request.options.sorts_by_duration {
                    true => "fastest",
                    false => "oldest",
                };
                format!(
                    "showing the {order} {} of {total}",
                    format_count(summary.returned)
                )
            } else {
                format!("showing {} of {total}", format_count(summary.returned))
            }
        }
    };
    let margin = match (&request.operation, request.options.margin) {
        (Operation::Traces { .. }, Micros::MAX) => " (margin all)".to_owned(),
        (Operation::Traces { .. }, margin) => {
            format!(" (margin {})", insitu_query::time::format_duration(margin))
        }
        _ => String::new(),
    };
    let certainty = match count.possible {
        0 => String::new(),
        possible => {
            format!(
                " ({} certain, {} possible)",
                format_count(count.certain),
                format_count(possible)
            )
        }
    };
    format!(
        "{matches}{qualifier}{certainty}{}, {}{margin}, in {elapsed}",
        describe_estimate(summary),
        describe_window(terminal, &summary.coverage)
    )
}

fn describe_window(terminal: &Terminal, coverage: &Coverage) -> String {
    let since = coverage.window.since;
    let start = if since == Micros::MIN {
        "the oldest log".to_owned()
    } else {
        terminal.format_time(since, 0)
    };
    match coverage.get_end() {
        Some(until) => {
            let (start_zone, zone) = (terminal.format_zone(since), terminal.format_zone(until));
            let start_zone = if since == Micros::MIN || start_zone == zone {
                String::new()
            } else {
                format!(" {start_zone}")
            };
            format!(
                "from {start}{start_zone} to {} {zone}",
                shorten_end(&start, &terminal.format_time(until, 0))
            )
        }
        None => format!("from {start} {}", terminal.format_zone(since)),
    }
}

/// `a, b, c, +2 more`, where `total` may exceed the number of `names`.
fn list_names(names: impl Iterator<Item = String>, total: usize) -> String {
    let mut names: Vec<String> = names.take(NAMED_NODE_COUNT).collect();
    if total > names.len() {
        names.push(format!(
            "+{} more",
            format_count((total - names.len()) as u64)
        ));
    }
    names.join(", ")
}

/// `now` is for the time since the node was last seen.
fn describe_failure(node: &NodeCoverage, now: Micros) -> String {
    let gap = node
        .gaps
        .iter()
        .find(|gap| gap.reason != GapReason::BeforeOldestLog);
    let reason = node
        .reason
        .or(gap.map(|gap| gap.reason))
        .unwrap_or(GapReason::Failed);
    let path = gap
        .and_then(|gap| gap.path.as_ref())
        .map(|path| format!(" {}", escape_text(path)));
    let silence = node.last_seen.map(|time| now.saturating_sub(time));
    let silence = silence.map(|silence| format!(", last seen {} ago", format_age(silence)));
    let cause = match reason {
        GapReason::Pending => format!("{:.0}% searched", 100.0 * get_searched_share(node)),
        _ => format_variant(reason),
    };
    let services = node
        .services
        .iter()
        .map(|service| escape_text(service).into_owned());
    let services = (!node.services.is_empty())
        .then(|| format!("; has {}", list_names(services, node.services.len())));
    format!(
        "{} ({cause}{}{}{})",
        escape_text(&node.node),
        path.unwrap_or_default(),
        silence.unwrap_or_default(),
        services.unwrap_or_default()
    )
}

fn get_searched_share(node: &NodeCoverage) -> f64 {
    let get_length = |window: &Window| window.until as f64 - window.since.max(0) as f64;
    let searched: f64 = node.ranges.iter().map(get_length).sum();
    let remaining: f64 = node.gaps.iter().map(|gap| get_length(&gap.window)).sum();
    searched / (searched + remaining).max(1.0)
}

fn describe_estimate(summary: &Summary) -> String {
    let describe = |estimate: Estimate| {
        format!(
            " (an estimated {} in the whole window)",
            format_count(estimate.value)
        )
    };
    summary.count.estimate.map(describe).unwrap_or_default()
}

/// The live footer after a revision that is not final.
pub fn describe_revision(terminal: &Terminal, summary: &Summary) -> String {
    let text = format!(
        "{} so far{}, {}",
        format_count(summary.count.total),
        describe_estimate(summary),
        describe_coverage(&summary.coverage)
    );
    fit_line(terminal, &text)
}

/// Fits one line of the terminal, so that it can be erased.
fn fit_line(terminal: &Terminal, text: &str) -> String {
    let width = terminal.width.unwrap_or(usize::MAX).saturating_sub(1);
    terminal.paint(DIM, truncate_text(text, width)).to_string()
}

/// `age` in its largest whole unit.
fn format_age(age: Micros) -> String {
    let units = [(DAY, "d"), (HOUR, "h"), (MINUTE, "min")];
    let (unit, name) = units
        .into_iter()
        .find(|&(unit, _)| age >= 2 * unit)
        .unwrap_or((SECOND, "s"));
    format!("{} {name}", (age / unit).max(1))
}

fn describe_coverage(coverage: &Coverage) -> String {
    let select_nodes = |status| {
        coverage
            .nodes
            .iter()
            .filter(move |node| node.status == status)
    };
    let count_nodes = |status| select_nodes(status).count();
    let searched_count = coverage.count_searched_nodes();
    let complete_count = count_nodes(NodeStatus::Complete);
    let mut text = format!(
        "{}/{} nodes",
        format_count(complete_count as u64),
        format_count(searched_count as u64)
    );
    let now = get_current_time();
    let failed_nodes = coverage.list_failed_nodes().into_iter();
    let (retired, active): (Vec<_>, Vec<_>) = failed_nodes.partition(|node| node.is_retired());
    for status in [
        NodeStatus::Missing,
        NodeStatus::Partial,
        NodeStatus::Pending,
    ] {
        let nodes = Vec::from_iter(active.iter().filter(|node| node.status == status));
        if !nodes.is_empty() {
            let names = nodes.iter().map(|node| describe_failure(node, now));
            text += &format!(
                "; {} {}",
                format_variant(status),
                list_names(names, nodes.len())
            );
        }
    }
    if !retired.is_empty() {
        let names = retired
            .iter()
            .map(|node| escape_text(&node.node).into_owned());
        text += &format!("; retired {}", list_names(names, retired.len()));
    }
    if let terminated_count @ 1.. = count_nodes(NodeStatus::Terminated) {
        let nodes = select_nodes(NodeStatus::Terminated).rev();
        let names = nodes.map(|node| escape_text(&node.node).into_owned());
        text += &format!("; terminated {}", list_names(names, terminated_count));
    }
    let has_no_logs = |node: &&NodeCoverage| {
        let mut gaps = node.gaps.iter();
        gaps.any(|gap| gap.reason == GapReason::BeforeOldestLog && gap.path.is_none())
    };
    let empty = Vec::from_iter(select_nodes(NodeStatus::Complete).filter(has_no_logs));
    if !empty.is_empty() {
        let names = empty
            .iter()
            .map(|node| escape_text(&node.node).into_owned());
        text += &format!("; no logs on {}", list_names(names, empty.len()));
    }
    // A node that was retired before the window is no longer part of the cluster.
    let excluded = select_nodes(NodeStatus::Excluded).filter(|node| !node.is_retired());
    if let excluded_count @ 1.. = excluded.count() {
        text += &format!("; {} excluded", format_count(excluded_count as u64));
    }
    text
}

/// Names the time of the `deleted` gaps, and their streams: holes first, and then the newest.
fn describe_deleted_logs(terminal: &Terminal, coverage: &Coverage) -> Option<String> {
    let mut gaps = Vec::new();
    for node in &coverage.nodes {
        let holes = node
            .gaps
            .iter()
            .filter(|gap| gap.reason == GapReason::Deleted);
        gaps.extend(holes.map(|gap| (true, gap.window, &gap.path, &node.node)));
        let others = node.deleted.iter();
        gaps.extend(others.map(|content| (false, content.window, &content.path, &node.node)));
    }
    let expired_nodes = "earlier nodes".to_owned();
    gaps.extend((coverage.expired_window).map(|window| (false, window, &None, &expired_nodes)));
    let window = gaps.iter().map(|gap| gap.1).reduce(Window::unite)?;
    gaps.sort_by_key(|&(is_hole, window, ..)| Reverse((is_hole, window.until)));
    let mut streams = std::collections::HashSet::new();
    gaps.retain(|&(_, _, path, node)| streams.insert((path, node)));
    let names = gaps.iter().map(|(_, _, path, node)| {
        let file_name = path.as_deref().and_then(|path| path.rsplit('/').next());
        escape_text(&format!("{} on {node}", file_name.unwrap_or("logs"))).into_owned()
    });
    let end = terminal.format_time(window.until, 0);
    let range = match window.since {
        Micros::MIN => format!("before {end}"),
        since => {
            let start = terminal.format_time(since, 0);
            format!("between {start} and {}", shorten_end(&start, &end))
        }
    };
    Some(format!(
        "; lines {range} were deleted ({})",
        list_names(names, gaps.len())
    ))
}

/// Names the streams that do not reach back to `--since`. Their nodes may have others that do.
/// A delay of under 1% of the window, up to a minute, is only the
/// wait for a stream's first event.
fn describe_retention(terminal: &Terminal, coverage: &Coverage) -> Option<String> {
    let (since, end) = (coverage.window.since, coverage.get_end()?);
    let threshold = since + (end.saturating_sub(since) / 100).clamp(0, MINUTE);
    let (mut starts, mut has_merged_gap) = (Vec::new(), false);
    for node in &coverage.nodes {
        for gap in &node.gaps {
            let start = gap.window.until.min(end);
            if let Some(path) = &gap.path
                && gap.reason == GapReason::BeforeOldestLog
                && start > threshold
            {
                starts.push((start, &node.node, path));
                has_merged_gap |= gap.detail.is_some();
            }
        }
    }
    let (earliest, latest) = (starts.iter().min()?.0, starts.iter().max()?.0);
    let (first, last) = (
        terminal.format_time(earliest, 0),
        terminal.format_time(latest, 0),
    );
    if since == Micros::MIN {
        return Some(format!("; logs reach back to {first}"));
    }
    let range = match latest - earliest {
        _ if earliest == end => "after the window".to_owned(),
        ..MINUTE => format!("at {first}"),
        _ => format!("between {first} and {}", shorten_end(&first, &last)),
    };
    starts.sort_by_key(|&(start, ..)| Reverse(start));
    let names = starts.iter().map(|(_, node, path)| {
        let file_name = path.rsplit('/').next().unwrap_or(path);
        escape_text(&format!("{file_name} on {node}")).into_owned()
    });
    let predicate = match starts.len() {
        1 => "does not reach back to --since: it starts",
        _ => "do not reach back to --since: they start",
    };
    Some(format!(
        "; {}{} {predicate} {range} ({})",
        if has_merged_gap { "at least " } else { "" },
        format_quantity(starts.len(), "log"),
        list_names(names, starts.len())
    ))
}

fn list_awaited_nodes(progress: &Progress) -> String {
    let names = progress
        .waiting_for
        .iter()
        .map(|node| escape_text(node).into_owned());
    list_names(
        names,
        progress
            .node_count
            .saturating_sub(progress.finished_node_count) as usize,
    )
}

pub fn describe_progress(terminal: &Terminal, request: &Request, progress: &Progress) -> String {
    let activity = if request.operation == Operation::Status {
        "index".to_owned()
    } else {
        format_variant(progress.round)
    };
    let (finished, total) = (
        format_count(progress.finished_node_count.into()),
        format_count(progress.node_count.into()),
    );
    let mut text = format!("{activity}: {finished}/{total} nodes done");
    if !progress.waiting_for.is_empty() {
        text += &format!("; waiting for {}", list_awaited_nodes(progress));
    }
    fit_line(terminal, &text)
}

/// Reports a change in the nodes that `--follow` cannot reach.
pub fn describe_outage(terminal: &Terminal, progress: &Progress) -> String {
    if progress.waiting_for.is_empty() {
        return terminal
            .paint(DIM, "complete again: every node answers")
            .to_string();
    }
    terminal
        .paint(
            ERROR,
            format!(
                "PARTIAL: lines are delayed from {}",
                list_awaited_nodes(progress)
            ),
        )
        .to_string()
}

/// The command and text of a query.
pub fn describe_query(request: &Request) -> Option<String> {
    let (command, text) = match &request.operation {
        Operation::Search { filter, .. } => ("search", filter),
        Operation::Traces { pattern, .. } => ("traces", pattern),
        Operation::Trace { trace_id } => ("trace", trace_id),
        Operation::Stats { filter, .. } => ("stats", filter),
        _ => return None,
    };
    let command = match request.options.analysis {
        Some(Analysis::Patterns { .. }) => "patterns",
        Some(Analysis::Compare { .. }) => "compare",
        Some(Analysis::Graph) => "graph",
        None => command,
    };
    let groups = (request.options.group_filters.iter())
        .map(|group| format!(" --group '{}'", escape_text(group)));
    let groups = String::from_iter(groups);
    (!text.is_empty()).then(|| format!("insitu {command} '{}'{groups}", escape_text(text)))
}
