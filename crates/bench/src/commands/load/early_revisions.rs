//! Prints what the early revisions of broad queries and of long windows have shown, and when.

use super::mix::QueryClass;
use super::verdict::{CheckedOutcome, Verdict};
use crate::model::{Claim, Model};
use crate::observation::Observation;
use crate::statistics::{Sample, to_milliseconds};
use insitu_testkit::answer::Status;

/// The count of the whole window, if the final revision or the model gives it without visiting each line.
pub fn find_true_count(model: &Model, checked: &CheckedOutcome) -> Option<u64> {
    let last = checked.get_final()?;
    match checked.outcome.class {
        _ if last.status == Status::Complete => Some(last.count),
        QueryClass::AllLines => Some(model.count_traces(&checked.outcome.query.query.window)),
        _ => None,
    }
}

/// The first revision of `checked` that `is_expected` accepts. `None` too if any revision is wrong.
fn find_revision(
    checked: &CheckedOutcome,
    is_expected: impl Fn(&Observation) -> bool,
) -> Option<&Observation> {
    let mut revisions = checked.outcome.revisions.observations.iter();
    (revisions.find(|revision| is_expected(revision))).filter(|_| checked.verdict != Verdict::Wrong)
}

fn print_times<'a>(name: &str, revisions: impl Iterator<Item = Option<&'a Observation>>) {
    let get_time = |revision: Option<&Observation>| {
        revision.map_or(f64::INFINITY, |revision| to_milliseconds(revision.elapsed))
    };
    let times: Sample = revisions.map(get_time).collect();
    println!("  {name}: {}", times.format_latencies());
}

/// Prints nothing if each of `outcomes` has one complete revision.
pub fn print_early_revisions(outcomes: &[&CheckedOutcome]) {
    let is_single = |checked: &&CheckedOutcome| matches!(&checked.outcome.revisions.observations[..], [only] if only.status == Status::Complete);
    if outcomes.iter().all(is_single) {
        return;
    }
    let count_results = |revision: &Observation| revision.lines.len() + revision.traces.len();
    print_times(
        "first result",
        (outcomes.iter())
            .map(|checked| find_revision(checked, |revision| count_results(revision) > 0)),
    );
    print_times(
        "first full page",
        outcomes.iter().map(|checked| {
            let limit = checked.outcome.query.query.limit;
            find_revision(checked, |revision| Some(count_results(revision)) == limit)
        }),
    );
    print_estimates(outcomes);
    let count_rangeless = |last: &Observation| {
        let nodes = last.uncovered_nodes.iter();
        nodes.filter(|node| node.claim == Claim::MISSING).count()
    };
    let finals = outcomes.iter().filter_map(|checked| checked.get_final());
    println!(
        "  most nodes without a searched range in a final answer: {}",
        finals.map(count_rangeless).max().unwrap_or(0)
    );
}

fn print_estimates(outcomes: &[&CheckedOutcome]) {
    let revisions = Vec::from_iter(
        (outcomes.iter())
            .map(|checked| find_revision(checked, |revision| revision.estimate.is_some())),
    );
    if revisions.iter().all(Option::is_none) {
        return;
    }
    print_times("estimate", revisions.iter().copied());
    let mut errors = Vec::new();
    let mut hit_count = 0;
    for (revision, checked) in revisions.into_iter().zip(outcomes) {
        if let Some((estimate, count)) = revision.and_then(|it| it.estimate).zip(checked.true_count)
        {
            errors.push(estimate.value.abs_diff(count) as f64 / count as f64);
            hit_count += usize::from((estimate.low..=estimate.high).contains(&count));
        }
    }
    println!(
        "  the interval holds the true count in {hit_count} of {}; the largest error is {:.2}%",
        errors.len(),
        100.0 * errors.into_iter().fold(0.0, f64::max)
    );
}
