//! `insitu stats`, and the rows of any aggregate.

use super::lines::accept_line_counts;
use super::top_groups::find_top_groups;
use crate::engine::pass::Pass;
use crate::operators::aggregate::AggregateLines;
use insitu_model::aggregate::{Aggregate, AggregateSpec, CAPPED_REASON, GroupBy, Row};
use insitu_model::coverage::{Coverage, GapReason};
use insitu_model::record::Record;
use insitu_protocol::runtime::{JobKind, run_blocking};
use insitu_query::time::Window;

/// A row and the allocations of its group.
const ROW_BYTES: usize = size_of::<Row>() + 128;

pub(super) async fn aggregate_lines(pass: &mut Pass<'_>, spec: &AggregateSpec) {
    let groups = pass
        .scan(AggregateLines {
            omits_small_groups: true,
            ..AggregateLines::default()
        })
        .await
        .output;
    if pass.aggregate_memory.is_exhausted() {
        return;
    }
    accept_line_counts(pass, &groups.counts);
    pass.summary.first_seen = groups.aggregate.get_first_time();
    let mut aggregate = groups.aggregate;
    (pass.summary.notices).extend(aggregate.value_kinds.describe_unit(spec));
    let contenders = (aggregate.is_capped())
        .then(|| aggregate.find_contenders(spec))
        .flatten();
    if contenders
        .as_ref()
        .is_some_and(|groups| !groups.has_inexact_count)
    {
        aggregate.count_error = 0;
    }
    // An early revision does not wait for further scans.
    if aggregate.is_capped()
        && (spec.top.is_some() || spec.distinct.is_some() || spec.by == GroupBy::Nothing)
        && pass.manifest.list_pending_nodes().is_empty()
        && let Some(top_groups) = find_top_groups(pass, &aggregate, contenders, spec).await
    {
        aggregate = top_groups;
    }
    let row_count = match (spec.top, spec.step) {
        (Some(top), None) => aggregate.cells.len().min(top as usize),
        _ => aggregate.cells.len(),
    };
    if pass.reserve_aggregate(aggregate.get_size_bytes(), row_count * ROW_BYTES) {
        emit_rows(pass, aggregate, spec, false).await;
    }
}

/// The coverage with an end, and with each gap as wide as the times of the rows that it may change.
fn build_row_coverage(pass: &Pass<'_>) -> Coverage {
    let mut coverage = pass.manifest.build_coverage();
    if pass.manifest.is_window_open() {
        let end = (coverage.find_common_end()).unwrap_or(pass.session.resources.runtime.get_time());
        coverage.window.until = coverage.window.until.min(end.max(coverage.window.since));
    }
    let statement = &pass.session.leaf.statement;
    if let Some(pattern) = statement.get_pattern() {
        let options = &pass.request.options;
        let (mut before, after) = pattern.root.get_event_reach();
        // A later event moves a match out of its row, and the margin does not bound the lifetime of a `--key` value.
        if !statement.fields.ids.has_trace_key() {
            before = insitu_query::Micros::MAX;
        }
        let has_keyless_events = pass.manifest.get_id_presence().has_keyless_events();
        let widen_window = |window: Window| {
            let window = window.widen(
                before.max(options.margin),
                after.max(options.margin).max(options.lookback),
            );
            // A pair may lie another margin away from the event that it links.
            match has_keyless_events {
                true => window.widen(options.margin, options.margin),
                false => window,
            }
        };
        let lacks_matches = pass.manifest.lacks_certain_matches();
        for node in &mut coverage.nodes {
            for gap in &mut node.gaps {
                gap.window = match gap.reason {
                    _ if lacks_matches => Window::ALL,
                    // A budget gives all nodes a later start, with its own lookback and margin.
                    GapReason::Budget => gap.window,
                    _ => widen_window(gap.window),
                };
            }
            for content in &mut node.deleted {
                content.window = widen_window(content.window);
            }
        }
        coverage.expired_window = coverage.expired_window.map(widen_window);
    }
    coverage
}

/// With `lacks_matches`, `aggregate` lacks some of the counted matches, of any time.
pub(super) async fn emit_rows(
    pass: &mut Pass<'_>,
    aggregate: Aggregate,
    spec: &AggregateSpec,
    lacks_matches: bool,
) {
    // An evicted cell looks like an empty bucket, or like one with fewer events.
    let lacks_matches = lacks_matches || (aggregate.is_capped() && spec.step.is_some());
    // A join is too costly to repeat for the memory of its rows.
    (pass.aggregate_memory).grow_if_possible(aggregate.get_size_bytes());
    if aggregate.is_capped() {
        let count_error = aggregate.get_count_error();
        pass.truncate(format!(
            "{CAPPED_REASON}: small ones are left out, and a count may be {count_error} too low"
        ));
    }
    let spec = spec.clone();
    let coverage = build_row_coverage(pass);
    let build_rows = move || aggregate.list_rows(&spec, &coverage);
    match run_blocking(
        &*pass.session.resources.runtime,
        JobKind::Compute,
        build_rows,
    )
    .await
    {
        Ok((mut rows, notice)) => {
            // A limit has dropped matches of an unknown time.
            let is_cut = !pass.summary.count.exact && pass.summary.truncation.is_some();
            rows.iter_mut()
                .for_each(|row| row.is_partial |= is_cut || lacks_matches);
            pass.summary.notices.extend(notice);
            if (rows.iter().flat_map(|row| &row.value)).any(|value| value.may_have_saturated()) {
                pass.truncate(
                    "a sum may exceed the limit of 1.7e29; filter out the largest values",
                );
            }
            pass.emit(rows.into_iter().map(Record::Row)).await
        }
        Err(reason) => pass.truncate_for(reason),
    }
}
