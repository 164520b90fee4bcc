//! The rounds of each kind of query. A stage runs once per pass, and keeps nothing from one to the next.

mod administration;
mod aggregates;
mod comparison;
mod earlier_tuples;
mod estimates;
mod first_errors;
mod graph;
mod growing_ranges;
mod incremental_fetch;
mod joins;
mod line_merger;
mod line_pages;
mod lines;
mod link_memory;
mod links;
mod members;
mod newest_range;
mod prefetch;
mod read_ranges;
mod resumption;
mod sample_links;
mod selections;
mod span_matches;
mod span_pages;
mod template_examples;
mod templates;
mod timelines;
mod top_groups;
mod trace_sample;
mod traces;
mod tuple_budget;

use super::pass::Pass;
use super::plan::Stage;

pub(super) async fn run_stage(pass: &mut Pass<'_>, stage: &Stage) {
    match stage {
        Stage::SearchLines { context } => lines::search_lines(pass, *context).await,
        Stage::ReadContext { key, context } => lines::read_context(pass, key, *context).await,
        Stage::AggregateLines { aggregate } => aggregates::aggregate_lines(pass, aggregate).await,
        Stage::MatchTraces { aggregate } => traces::match_traces(pass, aggregate.as_ref()).await,
        &Stage::ListTemplates {
            new_since,
            includes_possible,
        } => templates::list_templates(pass, new_since, includes_possible).await,
        Stage::CompareEvents { sample_size } => {
            comparison::compare_events(pass, *sample_size).await
        }
        Stage::CompareTraces { sample_size } => {
            comparison::compare_traces(pass, *sample_size).await
        }
        Stage::BuildGraph => graph::build_graph(pass).await,
        Stage::LookUpTrace { trace_id } => timelines::look_up_trace(pass, trace_id).await,
        Stage::ReportStatus => administration::report_status(pass).await,
        Stage::ListQueries { cancelled_id } => {
            administration::list_queries(pass, *cancelled_id).await
        }
    }
}
