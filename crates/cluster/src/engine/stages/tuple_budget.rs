//! Shortens a pattern's window until its tuples fit `max_join_tuples`.

use super::estimates::estimate_count;
use super::selections::{Selections, prepare_join, select_again};
use crate::engine::budget::BudgetSearch;
use crate::engine::pass::Pass;
use insitu_model::coverage::GapReason;
use insitu_query::Micros;
use insitu_query::pattern::Pattern;

/// Starts from the `counted` tuples of the first round, and moves `since` until the fleet's tuples fit the budget. If it
/// does, the whole window gets an estimate.
pub(super) async fn select_within_budget(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: Selections,
) -> Selections {
    let window = pass.request.window;
    let max_count = pass
        .session
        .resources
        .config
        .limits
        .borrow()
        .max_join_tuples;
    let mut selections = prepare_join(pass, pattern, counted.clone()).await;
    let has_estimate = pass.context.early_revisions.lock().estimate.is_some();
    if selections.count_tuples() > max_count && !has_estimate && !pass.context.is_due() {
        let volume = counted.measure_volume(pass, pattern);
        let manifest = pass.manifest.clone();
        estimate_count(pass, pattern, (&counted, manifest), &volume).await;
    }
    // A range after the end of the logs would cost the search its recounts.
    let ends = (counted.by_node.values()).filter_map(|tuples| Some(tuples.extent?.until));
    let until = (window.until.min(pass.session.start.parameters.started))
        .min(ends.max().unwrap_or(Micros::MAX));
    let mut length = until.saturating_sub(pass.manifest.get_oldest_log_time());
    let mut search = BudgetSearch::new(max_count);
    while length > 0 {
        let count = search.charge_tuples(selections.count_tuples(), selections.links.excess_factor);
        let Some(next_length) = search.choose_length(length, count) else {
            break;
        };
        length = next_length;
        let since = until - length;
        pass.manifest.move_since(since);
        let cause = match selections.links.excess_factor {
            Some(_) => "a node has more IDs to link than it has memory for".into(),
            None => format!("the steps match over {max_count} events"),
        };
        pass.truncate(format!(
            "{cause}, so only the end of the window is searched"
        ));
        selections = select_again(pass, pattern, since).await;
    }
    if selections.links.excess_factor.is_some() {
        (selections.by_node.keys())
            .for_each(|&node| pass.manifest.remove_node(node, GapReason::Budget));
    }
    selections
}
