//! Checks every revision of a query, and finds its first useful answer.

use super::early_revisions::find_true_count;
use super::mix::QueryClass;
use crate::model::{Model, ModelQuery};
use crate::observation::{Observation, Revisions};
use crate::statistics::to_milliseconds;
use anyhow::{Context, Result, ensure};
use insitu_testkit::answer::{NodeStatus, Status};
use jiff::Timestamp;
use serde::Serialize;
use std::time::Duration;

pub struct Outcome {
    pub class: QueryClass,
    pub user: usize,
    /// From the start of the stage to `due_time`.
    pub offset: Duration,
    pub due_time: Timestamp,
    pub query: ModelQuery,
    pub revisions: Revisions,
}

/// The names of the nodes that are not healthy.
#[derive(Default)]
pub struct SickNodes {
    /// Any revision may lack these.
    pub faulty: Vec<String>,
    /// The final revision must cover these.
    pub slow: Vec<String>,
}

/// Every verdict but `Right` makes the final answer infinitely slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Right,
    /// Right for its coverage, which lacks a part of a node that is not faulty.
    Uncovered,
    Truncated,
    Refused,
    /// The client got no final summary.
    Failed,
    /// Some revision is wrong.
    Wrong,
}

pub struct CheckedOutcome {
    pub outcome: Outcome,
    pub verdict: Verdict,
    pub cause: Option<String>,
    /// The index of the first revision that has its results and covers every healthy node.
    /// `None` too if any revision is wrong.
    pub useful_revision: Option<usize>,
    /// See [`find_true_count`].
    pub true_count: Option<u64>,
}

impl CheckedOutcome {
    pub fn new(model: &Model, sick_nodes: &SickNodes, outcome: Outcome) -> CheckedOutcome {
        let revisions = &outcome.revisions;
        let is_faulty = |name: &String| sick_nodes.faulty.contains(name);
        let is_sick = |name: &String| is_faulty(name) || sick_nodes.slow.contains(name);
        let check_result = check_revisions(model, &outcome.query, &revisions.observations);
        let useful_revision = (revisions.observations.iter())
            .position(|revision| {
                is_checkable(revision)
                    && !revision.is_over_budget
                    && revision.has_all_results(outcome.query.query.limit)
                    && lacks_only(revision, is_sick)
            })
            .filter(|_| check_result.is_ok());
        let (verdict, cause) = match (check_result, revisions.get_final()) {
            (Err(error), _) => (
                Verdict::Wrong,
                Some(format!("{error:#}: {}", outcome.query.query)),
            ),
            (_, Err(error)) => (Verdict::Failed, Some(format!("{error:#}"))),
            (_, Ok(last)) => match last.status {
                Status::Refused => (Verdict::Refused, last.reason.clone()),
                Status::Truncated => (Verdict::Truncated, last.reason.clone()),
                _ if lacks_only(last, is_faulty) => (Verdict::Right, None),
                _ => (Verdict::Uncovered, None),
            },
        };
        let mut checked = CheckedOutcome {
            true_count: None,
            outcome,
            verdict,
            cause,
            useful_revision,
        };
        checked.true_count = find_true_count(model, &checked);
        checked
    }

    pub fn get_final(&self) -> Option<&Observation> {
        self.outcome.revisions.get_final().ok()
    }

    pub fn get_useful(&self) -> Option<&Observation> {
        Some(&self.outcome.revisions.observations[self.useful_revision?])
    }

    /// The time of the final revision, whatever its verdict.
    pub fn get_elapsed_ms(&self) -> Option<f64> {
        Some(to_milliseconds(self.get_final()?.elapsed))
    }

    pub fn get_useful_ms(&self) -> Option<f64> {
        Some(to_milliseconds(self.get_useful()?.elapsed))
    }
}

/// A truncated result must be right for its ranges too.
fn is_checkable(revision: &Observation) -> bool {
    revision.status != Status::Refused
}

fn lacks_only(revision: &Observation, is_allowed: impl Fn(&String) -> bool) -> bool {
    let mut nodes = revision.uncovered_nodes.iter();
    nodes.all(|node| is_allowed(&node.name))
}

fn check_revisions(model: &Model, query: &ModelQuery, revisions: &[Observation]) -> Result<()> {
    for (number, revision) in (1..).zip(revisions) {
        ensure!(
            revision.revision == number,
            "revision {number} has the number {}",
            revision.revision
        );
        if revision.is_final {
            ensure!(
                number as usize == revisions.len(),
                "revision {number} of {} is final",
                revisions.len()
            );
            let mut nodes = revision.uncovered_nodes.iter();
            ensure!(
                nodes.all(|node| node.status != NodeStatus::Pending),
                "the final revision has a pending node"
            );
        }
        if is_checkable(revision) {
            (model.check(query, revision)).with_context(|| format!("revision {number}"))?;
        }
    }
    Ok(())
}
