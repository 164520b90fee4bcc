//! `insitu patterns`: counts the templates, and reads an example of each listed one.

use super::lines::accept_line_counts;
use super::template_examples::emit_with_examples;
use crate::engine::health::Health;
use crate::engine::pass::Pass;
use crate::operators::count_templates::CountTemplates;
use insitu_model::causes::templates::{TemplateRow, TemplateStats};
use insitu_model::coverage::{Coverage, GapReason, NodeCoverage};
use insitu_protocol::Loss;
use insitu_protocol::runtime::{JobKind, run_blocking};
use insitu_query::Micros;
use insitu_query::time::Window;

const ROWS_PER_PAGE: usize = 500;
/// With at most one pending node in this many, the templates so far decide whether an exact result is possible.
const NODES_PER_PENDING_NODE: usize = 10;
/// After an eviction, a template is listed as new if it has this many times more events than it can have lost.
const MIN_ERROR_RATIO: u64 = 10;

pub(super) async fn list_templates(
    pass: &mut Pass<'_>,
    new_since: Option<Micros>,
    includes_possible: bool,
) {
    let is_rough = pass.calls.recounted_nodes.is_none() && pass.context.plan.scopes.len() > 1;
    let output = pass.scan(CountTemplates { is_rough }).await.output;
    if is_recount_overdue(pass) {
        pass.calls.recounted_nodes = None;
        pass.aggregate_memory.release_reservation();
        // The executor then repeats the pass.
        return pass.aggregate_memory.mark_exhausted();
    }
    let (mut pending_nodes, live_nodes) = (
        pass.manifest.list_pending_nodes(),
        pass.manifest.list_live_nodes(),
    );
    // A silent node may stay pending until the deadline, which leaves no time for another scan.
    pending_nodes.retain(|&node| pass.calls.nodes.get_health(node) < Health::Silent);
    if is_rough
        && output.is_needlessly_rough()
        && pending_nodes.len() * NODES_PER_PENDING_NODE <= live_nodes.len()
        && !pass.context.is_due()
    {
        let is_finished = |node: &_| !pending_nodes.contains(node);
        pass.calls.recounted_nodes = Some(live_nodes.into_iter().filter(is_finished).collect());
        // The executor then repeats the pass.
        pass.aggregate_memory.mark_exhausted();
    }
    if pass.aggregate_memory.is_exhausted() {
        return;
    }
    let is_unfinished = output.is_needlessly_rough() && pass.context.is_due();
    if is_unfinished {
        pass.truncate_for(GapReason::Deadline);
    }
    accept_line_counts(pass, &output.counts);
    let (count_error, total) = (output.templates.count_error, output.templates.total);
    let rank = move || output.templates.into_ranked();
    let mut ranked =
        match run_blocking(&*pass.session.resources.runtime, JobKind::Compute, rank).await {
            Ok(ranked) => ranked,
            Err(reason) => return pass.truncate_for(reason),
        };
    let extents = ranked.iter().map(|(_, stats)| Window {
        since: stats.first_seen,
        until: stats.newest.time + 1,
    });
    let extent = extents.reduce(Window::unite).unwrap_or(Window::at(0));
    let exponents = ranked.iter().map(|(_, stats)| stats.histogram.exponent);
    let exponent = exponents.max().unwrap_or(0);
    pass.summary.first_seen = (!ranked.is_empty()).then_some(extent.since);
    // A row merges any number of variants, so `count_error` is no bound for it.
    if count_error > 0 {
        let dropped_count = total.saturating_sub(ranked.iter().map(|(_, stats)| stats.count).sum());
        let loss = match dropped_count {
            0 => "similar ones were merged early, so any count may be too low".to_owned(),
            _ => format!(
                "{dropped_count} events of rare ones are left out, and any count may be too low"
            ),
        };
        match is_unfinished {
            true => pass
                .summary
                .notices
                .push(format!("no time was left to count all templates: {loss}")),
            false => pass.truncate(format!(
                "too many templates: {loss}; narrow the filter or the window"
            )),
        }
    }

    let coverage = pass.manifest.build_coverage();
    let before = new_since.map(|until| Window {
        until,
        ..pass.request.window
    });
    let doubt = before.and_then(|before| describe_gap(&coverage, before));
    let deletion = before.and_then(|before| describe_deleted_stream(&coverage, before));
    let lacks_evidence = |stats: &TemplateStats| {
        before.is_some_and(|before| {
            deletion.is_some()
                || !stats.is_absence_shown(before)
                || stats.count <= MIN_ERROR_RATIO * count_error
        })
    };
    if let Some(before) = before {
        ranked.retain(|(_, stats)| stats.first_seen >= before.until);
        let doubtful_count = ranked
            .iter()
            .filter(|(_, stats)| lacks_evidence(stats))
            .count();
        ranked.retain(|(_, stats)| includes_possible || !lacks_evidence(stats));
        if let Some(cause) = doubt.as_ref().filter(|_| !ranked.is_empty()) {
            (pass.summary.notices).push(format!(
                "{cause}, so the listed templates may be old, and are marked"
            ));
        }
        if doubtful_count > 0 {
            let cause = deletion.as_deref().unwrap_or(match count_error {
                0 => "their logs do not reach back far enough",
                _ => "rare templates were dropped",
            });
            let treatment = match includes_possible {
                true => "marked",
                false => "left out; --possible lists them",
            };
            pass.summary.notices.push(format!(
                "{cause}, so {doubtful_count} of the templates that are first seen after --new-since may be old, and are {treatment}"
            ));
        }
    }
    let are_all_possibly_old = doubt.is_some() || (before.is_some() && count_error > 0);

    ranked.truncate(usize::try_from(pass.get_remaining_count()).unwrap_or(usize::MAX));
    for page in ranked.chunks(ROWS_PER_PAGE) {
        let build_row = |(template, stats): &(String, Box<TemplateStats>)| TemplateRow {
            template: template.clone(),
            count: stats.count,
            first_seen: stats.first_seen,
            last_seen: stats.newest.time,
            level: stats.level,
            services: stats.services.clone(),
            series: stats.histogram.build_series(extent, exponent),
            example: None,
            is_possibly_old: are_all_possibly_old || lacks_evidence(stats),
        };
        let rows = page.iter().map(|entry| (build_row(entry), &entry.1.newest));
        emit_with_examples(pass, rows.collect()).await;
    }
}

/// Whether the query is due, and the exact count lacks memory, or covers less of a responsive node than the rough one.
fn is_recount_overdue(pass: &Pass<'_>) -> bool {
    let Some(nodes) = (pass.calls.recounted_nodes.as_ref()).filter(|_| pass.context.is_due())
    else {
        return false;
    };
    let losses = pass.manifest.list_losses();
    let is_unfinished = |&node: &_| {
        let is_late = |loss: &Loss| {
            loss.node == node && matches!(loss.reason, GapReason::Pending | GapReason::Deadline)
        };
        (pass.manifest.get_frontier(node).is_some() || losses.iter().any(is_late))
            && pass.calls.nodes.get_health(node) < Health::Silent
    };
    pass.aggregate_memory.is_exhausted() || nodes.iter().any(is_unfinished)
}

fn describe_node(node: &NodeCoverage) -> String {
    format!("the earlier logs of {} are not covered", node.node)
}

/// Names a node that may have had any template in `before`, since it has a gap there.
fn describe_gap(coverage: &Coverage, before: Window) -> Option<String> {
    let has_gap = |node: &&NodeCoverage| {
        let losses = node.gaps.iter().filter(|gap| gap.is_loss());
        let mut windows = losses
            .map(|gap| gap.window)
            .chain(node.list_deleted_windows());
        windows.any(|window| window.overlaps(before))
    };
    let mut nodes = (coverage.list_failed_nodes().into_iter()).chain(&coverage.nodes);
    nodes.find(has_gap).map(describe_node)
}

/// Names a node that has lost a whole stream of `before`, whose successor's routine templates would all look new.
fn describe_deleted_stream(coverage: &Coverage, before: Window) -> Option<String> {
    let node = coverage.nodes.iter().find(|node| {
        let is_remaining =
            |path: &Option<String>| path.is_some() && node.gaps.iter().any(|gap| gap.path == *path);
        (node.deleted.iter())
            .any(|content| content.window.overlaps(before) && !is_remaining(&content.path))
    });
    let expired_window = coverage.expired_window.filter(|it| it.overlaps(before));
    (node.map(describe_node))
        .or(expired_window.map(|_| "the earlier logs of terminated nodes are not covered".into()))
}
