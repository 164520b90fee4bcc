//! `insitu stats`, and the rows of any aggregate.

use super::lines::accept_line_counts;
use super::top_groups::find_top_groups;
use crate::engine::pass::Pass;
use crate::operators::aggregate::AggregateLines;
use crate::runtime::{JobKind, run_blocking};
use insitu_model::aggregate::{Aggregate, AggregateSpec};
use insitu_model::record::Record;

pub(super) async fn aggregate_lines(pass: &mut Pass<'_>, spec: &AggregateSpec) {
    let groups = pass
        .scan(AggregateLines {
            omits_small_groups: true,
            ..AggregateLines::default()
        })
        .await
        .output;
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
        && (spec.top.is_some() || spec.distinct.is_some())
        && pass.manifest.list_pending_nodes().is_empty()
        && let Some(top_groups) = find_top_groups(pass, &aggregate, contenders, spec).await
    {
        aggregate = top_groups;
    }
    emit_rows(pass, aggregate, spec).await;
}

pub(super) async fn emit_rows(pass: &mut Pass<'_>, aggregate: Aggregate, spec: &AggregateSpec) {
    if aggregate.is_capped() {
        let count_error = aggregate.get_count_error();
        pass.truncate(format!(
            "too many groups: small ones are left out, and a count may be {count_error} too low"
        ));
    }
    let spec = spec.clone();
    let coverage = pass.manifest.build_coverage();
    let build_rows = move || {
        let (rows, notice) = aggregate.list_rows(&spec, &coverage);
        (Vec::from_iter(rows.into_iter().map(Record::Row)), notice)
    };
    match run_blocking(&*pass.session.agent.runtime, JobKind::Compute, build_rows).await {
        Ok((rows, notice)) => {
            pass.summary.notices.extend(notice);
            pass.emit(rows).await
        }
        Err(reason) => pass.truncate_for(reason),
    }
}
