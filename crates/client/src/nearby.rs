//! Finds the untraced events that a trace's nodes logged during its seconds.

use crate::runner::{Runner, Stop};
use insitu_model::coverage::NodeStatus;
use insitu_model::record::{Line, Record, Status, Summary, Trace};
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::syntax::quote_value;
use insitu_query::time::{SECOND, Window};
use std::collections::BTreeSet;

/// How far before and after the trace an event is still nearby. It exceeds the default bound on clock skew.
const MARGIN: Micros = 2 * SECOND;

/// Streams the trace, and then the nearby events as context lines. The count remains that of the trace.
pub async fn run_with_nearby(
    runner: &Runner<'_>,
    request: &Request,
    filter: &str,
) -> Result<Summary, Stop> {
    let mut search = None;
    let inspect_record = |record| {
        if let Record::Trace(trace) = &record {
            search = Some(build_search(trace, request, filter));
        }
        Some(record)
    };
    let mut summary = runner.run(request.clone(), inspect_record).await?;
    let Some(search) = search else {
        return Ok(summary);
    };
    let mark_as_context = |record| match record {
        Record::Line(line) => Some(Record::Line(Line {
            is_context: true,
            ..line
        })),
        other => Some(other),
    };
    let nearby = runner.run(search, mark_as_context).await?;
    let notice = format!(
        "showing {} of {} nearby events",
        nearby.returned, nearby.count.total
    );
    summary.notices.insert(0, notice);
    include_failures(&mut summary, nearby);
    Ok(summary)
}

fn build_search(trace: &Trace, request: &Request, filter: &str) -> Request {
    let nodes: BTreeSet<&str> = trace
        .events
        .iter()
        .map(|event| event.key.node.as_str())
        .collect();
    let nodes: Vec<String> = nodes.into_iter().map(quote_value).collect();
    let filter = format!("node:({}) not trace_id:* ({filter})", nodes.join(" or "));
    let (since, until) = trace.get_time_range();
    Request {
        operation: Operation::Search { filter, context: 0 },
        window: Window { since, until }.widen(MARGIN, MARGIN),
        options: request.options.clone(),
    }
}

/// Adds to `summary` what the search for nearby events could not cover.
fn include_failures(summary: &mut Summary, nearby: Summary) {
    summary.status = summary.status.max(nearby.status.min(Status::Truncated));
    summary.reason = summary.reason.take().or(nearby.reason);
    for failed in nearby.coverage.nodes {
        if failed.status.is_failed()
            && let Some(node) = summary
                .coverage
                .nodes
                .iter_mut()
                .find(|node| node.node == failed.node)
            && node.status == NodeStatus::Complete
        {
            (node.status, node.reason) = (NodeStatus::Partial, failed.reason);
            node.gaps.extend(failed.gaps);
        }
    }
}
