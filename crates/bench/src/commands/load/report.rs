//! Prints a stage's figures.

use super::early_revisions::print_early_revisions;
use super::mix::QueryClass;
use super::verdict::{CheckedOutcome, Outcome, SickNodes, Verdict};
use crate::model::Model;
use crate::observation::{Observation, format_traffic};
use crate::statistics::{Sample, format_bytes, to_milliseconds};
use anyhow::Result;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::io::Write;
use std::time::Duration;

const MAX_LISTED_NODES: usize = 12;
const MAX_LISTED_RECORD_NODES: usize = 40;
const MAX_LISTED_CAUSES: usize = 3;
/// A final answer is timely if it is right and arrives within this time.
const MAX_FINAL_ANSWER_MS: f64 = 30_000.0;

pub struct StageReport {
    user_count: usize,
    duration: Duration,
    outcomes: Vec<CheckedOutcome>,
}

impl StageReport {
    pub fn new(
        model: &Model,
        sick_nodes: &SickNodes,
        user_count: usize,
        duration: Duration,
        outcomes: Vec<Outcome>,
    ) -> StageReport {
        let outcomes = outcomes
            .into_par_iter()
            .map(|outcome| CheckedOutcome::new(model, sick_nodes, outcome))
            .collect();
        StageReport {
            user_count,
            duration,
            outcomes,
        }
    }

    pub fn count_wrong_answers(&self) -> usize {
        self.outcomes
            .iter()
            .filter(|checked| checked.verdict == Verdict::Wrong)
            .count()
    }

    /// One line, to compare runs by.
    pub fn format_summary(&self) -> String {
        let useful_latencies: Sample = (self.outcomes.iter())
            .map(|checked| checked.get_useful_ms().unwrap_or(f64::INFINITY))
            .collect();
        let is_timely = |checked: &&CheckedOutcome| {
            checked.verdict == Verdict::Right
                && (checked.get_elapsed_ms()).is_some_and(|elapsed| elapsed <= MAX_FINAL_ANSWER_MS)
        };
        format!(
            "useful answer {}; final answer right within 30 s in {} of {}; {:.1} right answers/s; {} wrong",
            useful_latencies.format_latencies(),
            self.outcomes.iter().filter(is_timely).count(),
            self.outcomes.len(),
            self.get_throughput(),
            self.count_wrong_answers()
        )
    }

    /// Right answers per second, over the stage and the time that its last right answer took beyond it.
    fn get_throughput(&self) -> f64 {
        let right = self
            .outcomes
            .iter()
            .filter(|checked| checked.verdict == Verdict::Right);
        let ends: Vec<Duration> = right
            .filter_map(|checked| Some(checked.outcome.offset + checked.get_final()?.elapsed))
            .collect();
        ends.len() as f64
            / ends
                .iter()
                .fold(self.duration, |latest, &end| latest.max(end))
                .as_secs_f64()
    }

    pub fn print(&self) {
        let start = self
            .outcomes
            .first()
            .map(|checked| checked.outcome.due_time - checked.outcome.offset);
        let observations = self.outcomes.iter().filter_map(CheckedOutcome::get_final);
        println!(
            "== {} users from {:.3}: {:.2} queries/s offered, {:.2} right answers/s, {} reported in all",
            self.user_count,
            start.unwrap_or_default(),
            self.outcomes.len() as f64 / self.duration.as_secs_f64(),
            self.get_throughput(),
            format_bytes(
                observations
                    .map(|observation| observation.network_bytes as f64)
                    .sum()
            )
        );
        let mut classes: BTreeMap<QueryClass, Vec<&CheckedOutcome>> = BTreeMap::new();
        for checked in &self.outcomes {
            classes
                .entry(checked.outcome.class)
                .or_default()
                .push(checked);
        }
        for (class, outcomes) in classes {
            print_class(class, &outcomes);
        }
        self.print_first_rounds();
        self.print_uncovered_nodes();
        println!("{}", self.format_summary());
    }

    /// The time of each round until the first revision, and the nodes that it waited for last most often.
    fn print_first_rounds(&self) {
        let first_revisions = (self.outcomes.iter())
            .filter_map(|checked| checked.outcome.revisions.observations.first());
        let mut entries_by_round: BTreeMap<String, Vec<_>> = BTreeMap::new();
        for entry in first_revisions.flat_map(|revision| &revision.rounds) {
            let entries = entries_by_round.entry(format!("{:?}", entry.round));
            entries.or_default().push(entry);
        }
        for (round, entries) in entries_by_round {
            let latencies: Sample = entries.iter().map(|entry| entry.stats.elapsed_ms).collect();
            let mut wait_counts: BTreeMap<&String, usize> = BTreeMap::new();
            for node in entries.iter().filter_map(|entry| entry.last_node.as_ref()) {
                *wait_counts.entry(node).or_default() += 1;
            }
            let mut wait_counts = Vec::from_iter(wait_counts);
            wait_counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
            wait_counts.truncate(MAX_LISTED_CAUSES);
            println!(
                "revision 1, {round}: {}; waited last for {wait_counts:?}",
                latencies.format_latencies()
            );
        }
    }

    fn print_uncovered_nodes(&self) {
        let mut offsets_by_node: BTreeMap<String, Vec<f64>> = BTreeMap::new();
        for checked in self
            .outcomes
            .iter()
            .filter(|checked| checked.verdict != Verdict::Refused)
        {
            for node in checked
                .get_final()
                .iter()
                .flat_map(|observation| &observation.uncovered_nodes)
            {
                let label = format!(
                    "{} {:?} ({})",
                    node.name,
                    node.status,
                    node.reason.as_deref().unwrap_or("no reason")
                );
                offsets_by_node
                    .entry(label)
                    .or_default()
                    .push(checked.outcome.offset.as_secs_f64());
            }
        }
        let mut nodes: Vec<_> = offsets_by_node.into_iter().collect();
        nodes.sort_by_key(|(_, offsets)| std::cmp::Reverse(offsets.len()));
        for (label, offsets) in nodes.iter().take(MAX_LISTED_NODES) {
            println!(
                "{label} in {} queries due from {:.1} s to {:.1} s",
                offsets.len(),
                offsets[0],
                offsets[offsets.len() - 1]
            );
        }
        if nodes.len() > MAX_LISTED_NODES {
            println!(
                "and {} more pairs of a node and a reason",
                nodes.len() - MAX_LISTED_NODES
            );
        }
    }

    pub fn write_records(&self, output: &mut impl Write) -> Result<()> {
        for checked in &self.outcomes {
            let record = serde_json::json!({
                "users": self.user_count,
                "user": checked.outcome.user,
                "class": checked.outcome.class,
                "due_time": checked.outcome.due_time.to_string(),
                "query": checked.outcome.query.query.to_string(),
                "elapsed_ms": checked.get_elapsed_ms(),
                "useful_ms": checked.get_useful_ms(),
                "revisions": Vec::from_iter(checked.outcome.revisions.observations.iter().map(describe_revision)),
                "verdict": checked.verdict,
                "cause": checked.cause,
                "answer": checked.get_final(),
            });
            output.write_all(format!("{record}\n").as_bytes())?;
        }
        Ok(())
    }
}

fn describe_revision(revision: &Observation) -> serde_json::Value {
    let uncovered_names = revision.uncovered_nodes.iter().map(|node| &node.name);
    serde_json::json!({
        "elapsed_ms": to_milliseconds(revision.elapsed),
        "count": revision.count,
        "estimate": revision.estimate,
        "network_bytes": revision.network_bytes,
        "uncovered_node_count": uncovered_names.len(),
        "uncovered_nodes": Vec::from_iter(uncovered_names.take(MAX_LISTED_RECORD_NODES)),
        "rounds": revision.rounds,
    })
}

/// The time to the first useful answer, and what the revisions cost.
fn print_revisions(outcomes: &[&CheckedOutcome]) {
    let latencies: Sample = outcomes
        .iter()
        .map(|checked| checked.get_useful_ms().unwrap_or(f64::INFINITY))
        .collect();
    let useful = Vec::from_iter(outcomes.iter().filter_map(|checked| checked.get_useful()));
    println!(
        "  useful answer in {} of {}: {}",
        useful.len(),
        outcomes.len(),
        latencies.format_latencies()
    );
    let all_revisions = || {
        outcomes
            .iter()
            .map(|checked| &checked.outcome.revisions.observations)
    };
    let revision_counts: Sample = all_revisions()
        .map(|revisions| revisions.len() as f64)
        .collect();
    let useful_numbers: Sample = useful
        .iter()
        .map(|revision| f64::from(revision.revision))
        .collect();
    let format_sizes = |sizes: Sample| {
        format!(
            "{} (max {})",
            format_bytes(sizes.get_median()),
            format_bytes(sizes.get_max())
        )
    };
    println!(
        "  revisions {revision_counts}, the useful one is number {useful_numbers}; network {} until it, {} in all",
        format_sizes(
            useful
                .iter()
                .map(|revision| revision.network_bytes as f64)
                .collect()
        ),
        format_sizes(
            all_revisions()
                .filter_map(|revisions| Some(revisions.last()?.network_bytes as f64))
                .collect()
        ),
    );
}

fn print_class(class: QueryClass, outcomes: &[&CheckedOutcome]) {
    let mut verdict_counts: BTreeMap<Verdict, usize> = BTreeMap::new();
    for checked in outcomes {
        *verdict_counts.entry(checked.verdict).or_default() += 1;
    }
    let latencies: Sample = outcomes
        .iter()
        .map(|checked| {
            let elapsed_ms = checked
                .get_elapsed_ms()
                .filter(|_| checked.verdict == Verdict::Right);
            elapsed_ms.unwrap_or(f64::INFINITY)
        })
        .collect();
    println!("{class:?} {verdict_counts:?}");
    print_early_revisions(outcomes);
    print_revisions(outcomes);
    println!("  final answer: {}", latencies.format_latencies());
    for &verdict in verdict_counts
        .keys()
        .filter(|_| latencies.get_max().is_infinite())
    {
        let same_verdict = outcomes.iter().filter(|checked| checked.verdict == verdict);
        let elapsed: Sample = same_verdict
            .clone()
            .filter_map(|checked| checked.get_elapsed_ms())
            .collect();
        println!("  {verdict:?} alone: {}", elapsed.format_latencies());
        let mut causes: Vec<&String> = same_verdict
            .filter_map(|checked| checked.cause.as_ref())
            .collect();
        causes.dedup();
        causes
            .iter()
            .take(MAX_LISTED_CAUSES)
            .for_each(|cause| println!("    {cause:.700}"));
    }
    let right = outcomes
        .iter()
        .filter(|checked| checked.verdict == Verdict::Right);
    let observations: Vec<&Observation> = right.filter_map(|checked| checked.get_final()).collect();
    if let Some(last) = observations.last() {
        println!("  {}", format_traffic(&observations));
        let node_counts = observations
            .iter()
            .map(|observation| observation.max_timeline_node_count);
        println!(
            "  widest timeline: {} nodes",
            node_counts.max().unwrap_or(0)
        );
        println!(
            "  last: {} matches; {:.200}",
            last.count,
            last.plan.as_deref().unwrap_or("no plan")
        );
    }
}

/// Compares the stages of an overload test.
pub fn print_throughput(stages: &[StageReport]) {
    let peak = stages
        .iter()
        .map(StageReport::get_throughput)
        .fold(0.0, f64::max);
    for stage in stages.iter().filter(|_| stages.len() > 1) {
        let offered = stage.outcomes.len() as f64 / stage.duration.as_secs_f64();
        println!(
            "{} users: offered {:.1} times the peak of {peak:.2}/s, and got {:.0}% of it",
            stage.user_count,
            offered / peak,
            100.0 * stage.get_throughput() / peak
        );
    }
}
