//! Finds the untraced events that a trace's nodes logged during its seconds.

use crate::result_clocks::ClockCollector;
use crate::runner::{Runner, Stop};
use insitu_model::record::{Line, Record, Summary, Trace};
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::syntax::quote_value;
use insitu_query::time::{SECOND, Window};
use std::collections::BTreeSet;

/// How far before and after the trace an event is still nearby. It exceeds the default bound on clock skew.
const MARGIN: Micros = 2 * SECOND;

/// Streams the traces, and then the events near each as context lines, once each. The count remains that of the traces.
pub async fn run_with_nearby(
    runner: &Runner<'_>,
    request: &Request,
    filter: &str,
) -> Result<Summary, Stop> {
    let mut searches = Vec::new();
    let mut returned_keys = BTreeSet::new();
    let mut clocks = ClockCollector::default();
    let inspect_record = |mut record| {
        clocks.take_clocks(&mut record);
        if let Record::Trace(trace) = &record
            && !trace.events.is_empty()
        {
            searches.push(build_search(trace, request, filter));
            returned_keys.extend(trace.events.iter().map(|event| event.key.clone()));
        }
        Some(record)
    };
    let mut summary = runner.run(request.clone(), inspect_record).await?;
    summary.clocks = clocks.merged;
    if searches.is_empty() {
        return Ok(summary);
    }
    searches.dedup();
    let is_single_search = searches.len() == 1;
    let limit = request.options.limit;
    let (mut returned_count, mut omitted_count) = (0, 0);
    for mut search in searches {
        // A line of a timeline or of an earlier search takes no place of the limit.
        search.options.limit =
            limit.map(|limit| (limit - returned_count).saturating_add(returned_keys.len() as u64));
        let mut included_count = 0;
        let select_new_line = |record| match record {
            Record::Line(line) if returned_keys.contains(&line.key) => {
                included_count += 1;
                None
            }
            Record::Line(_) if Some(returned_count) == limit => None,
            Record::Line(line) => {
                returned_keys.insert(line.key.clone());
                included_count += 1;
                returned_count += 1;
                Some(Record::Line(Line {
                    is_context: true,
                    ..line
                }))
            }
            other => Some(other),
        };
        let nearby = runner.run(search, select_new_line).await?;
        omitted_count = nearby
            .count
            .total
            .saturating_sub(included_count)
            .max(omitted_count);
        summary.merge_losses(nearby);
    }
    // Several searches may have omitted the same lines.
    let bound = if is_single_search || omitted_count == 0 {
        ""
    } else {
        "at least "
    };
    let total = returned_count + omitted_count;
    summary.notices.insert(
        0,
        format!("showing {returned_count} of {bound}{total} nearby events"),
    );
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
