//! The count round of a pattern query, and the semi-join that reduces what the nodes have selected.

use super::Coordinator;
use super::planner::{Source, choose_filter_kind, get_max_inline_tuples, is_filter_worthwhile};
use crate::owner::borrow_batches;
use crate::protocol::{Batch, NodeIndex, NodeTuples, Output, SemiJoinFilter, Task};
use crate::runtime::{JobKind, run_blocking};
use insitu_join::{IdFilter, choose_source_steps, read_fingerprints};
use insitu_model::coverage::Round;
use insitu_model::request::SemiJoin;
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use std::collections::BTreeMap;
use std::fmt::Write;

const MAX_WINDOW_REDUCTIONS: usize = 4;
/// A Bloom filter from this many bytes of tuples is built on the network thread, in about the time of two
/// thread switches.
const MAX_QUICK_BUILD_BYTES: usize = 400 << 10;

/// What the nodes have selected for the join.
#[derive(Default)]
pub(super) struct Selections {
    pub since: Micros,
    pub by_node: BTreeMap<NodeIndex, NodeTuples>,
    /// The tuples of the nodes that are marked inline.
    pub batches: Vec<Batch>,
}

impl Selections {
    fn add(&mut self, output: Output) {
        self.by_node.extend(
            output
                .tuples
                .into_iter()
                .map(|tuples| (tuples.node, tuples)),
        );
        self.batches.extend(output.batches);
    }

    pub fn list_nodes(&self, is_included: impl Fn(&NodeTuples) -> bool) -> Vec<NodeIndex> {
        self.by_node
            .values()
            .filter(|tuples| is_included(tuples))
            .map(|tuples| tuples.node)
            .collect()
    }

    pub fn count_tuples(&self) -> u64 {
        self.by_node.values().map(|tuples| tuples.tuple_count).sum()
    }

    fn count_steps(&self, step_count: usize) -> Vec<u64> {
        let count_step = |step: usize| {
            self.by_node
                .values()
                .filter_map(|tuples| tuples.step_counts.get(step))
                .sum()
        };
        (0..step_count).map(count_step).collect()
    }
}

impl Coordinator<'_> {
    /// Moves `since` until the fleet's tuples fit the budget.
    pub(super) async fn select_within_budget(&mut self) -> Selections {
        let (window, max_count) = (
            self.request.window,
            self.session.agent.config.limits.max_join_tuples,
        );
        let mut selections = self.select_tuples(window.since).await;
        for _ in 0..MAX_WINDOW_REDUCTIONS {
            let tuple_count = selections.count_tuples();
            let until = window.until.min(self.session.start.parameters.started);
            if tuple_count <= max_count || until <= selections.since {
                break;
            }
            let since = selections
                .since
                .max(self.coverage.get_oldest_log_time())
                .min(until - 1);
            let length =
                until.saturating_sub(since) as f64 * 0.9 * max_count as f64 / tuple_count as f64;
            let since = until - (length as Micros).max(1);
            self.coverage.move_since(since);
            self.truncate(format!(
                "the steps match over {max_count} events, so only the end of the window is searched"
            ));
            selections = self.select_tuples(since).await;
        }
        selections
    }

    async fn select_tuples(&mut self, since: Micros) -> Selections {
        let mut selections = Selections {
            since,
            ..Selections::default()
        };
        let Some(pattern) = self.session.leaf.statement.get_pattern() else {
            return selections;
        };
        let max_inline_tuples =
            get_max_inline_tuples(&self.request.options.plan, self.session.get_nodes().len());
        let task = Task::SelectTuples {
            since,
            filter: None,
            max_inline_tuples,
        };
        selections.add(self.gather_from_all(Round::Count, task).await);
        selections
            .by_node
            .retain(|&node, _| self.coverage.is_live(node));
        self.findings.step_counts = selections.count_steps(pattern.steps.len());
        self.findings.plan_description = format!(
            "{} tuples on {} nodes",
            selections.count_tuples(),
            selections.by_node.len()
        );
        match choose_source_steps(&pattern.root, &self.findings.step_counts) {
            (_, 0) => {
                self.findings.plan_description += "; a required step has none, so there is no join";
                return Selections {
                    since,
                    ..Selections::default()
                };
            }
            (steps, tuple_count) => {
                self.reduce_by_semi_join(&mut selections, steps, tuple_count)
                    .await
            }
        }
        selections
    }

    /// Sends the IDs of the source steps to the nodes where that saves more bytes than it costs.
    async fn reduce_by_semi_join(
        &mut self,
        selections: &mut Selections,
        source_steps: StepMask,
        source_count: u64,
    ) {
        let (overrides, total) = (&self.request.options.plan, selections.count_tuples());
        let sources = selections
            .list_nodes(|tuples| !tuples.is_inline && count_step_tuples(tuples, source_steps) > 0);
        let source = Source {
            tuple_count: source_count,
            is_inline: sources.is_empty(),
        };
        let targets = selections.list_nodes(|tuples| {
            let other_count = count_step_tuples(tuples, !source_steps).min(tuples.tuple_count);
            !tuples.is_inline && is_filter_worthwhile(overrides, total, &source, other_count)
        });
        if targets.is_empty() {
            return;
        }
        let mut batches = self
            .read_source_tuples(selections, source_steps, sources)
            .await;
        batches.extend(selections.batches.iter().cloned());
        let is_bloom =
            choose_filter_kind(overrides, &source, total, targets.len()) == SemiJoin::Bloom;
        let encode_ids = if is_bloom {
            IdFilter::encode_bloom
        } else {
            IdFilter::encode_sorted_set
        };
        let is_quick = is_bloom
            && batches.iter().map(|batch| batch.bytes.len()).sum::<usize>()
                <= MAX_QUICK_BUILD_BYTES;
        let build = move || {
            read_fingerprints(&borrow_batches(&batches), source_steps).map(|ids| encode_ids(&ids))
        };
        let result = match is_quick {
            true => Ok(build()),
            false => run_blocking(&*self.session.agent.runtime, JobKind::Compute, build).await,
        };
        let Ok(Ok(encoded_ids)) = result else { return };
        let (kind, byte_count) = (
            if is_bloom {
                "Bloom filter"
            } else {
                "sorted ID set"
            },
            encoded_ids.len(),
        );
        let filter = Some(SemiJoinFilter {
            source_steps,
            encoded_ids: encoded_ids.into(),
        });
        let max_inline_tuples = get_max_inline_tuples(overrides, selections.by_node.len());
        selections
            .by_node
            .retain(|node, _| targets.binary_search(node).is_err());
        let task = Task::SelectTuples {
            since: selections.since,
            filter,
            max_inline_tuples,
        };
        let node_count = targets.len();
        selections.add(self.gather(Round::Join, task, targets).await);
        let remaining_count = selections.count_tuples();
        let description = &mut self.findings.plan_description;
        write!(
            description,
            "; semi-join: a {kind} of {byte_count} bytes to {node_count} nodes leaves {remaining_count}"
        )
        .ok();
    }

    /// The nodes that have no other tuples become inline. Returns the batches of the rest.
    async fn read_source_tuples(
        &mut self,
        selections: &mut Selections,
        source_steps: StepMask,
        sources: Vec<NodeIndex>,
    ) -> Vec<Batch> {
        let mut batches = self
            .gather(
                Round::Join,
                Task::ReadTuples {
                    steps: source_steps,
                },
                sources,
            )
            .await
            .batches;
        let is_whole = |batch: &mut Batch| {
            selections
                .by_node
                .get_mut(&batch.node)
                .is_some_and(|tuples| {
                    tuples.is_inline = count_step_tuples(tuples, !source_steps) == 0;
                    tuples.is_inline
                })
        };
        selections.batches.extend(batches.extract_if(.., is_whole));
        batches
    }
}

fn count_step_tuples(tuples: &NodeTuples, steps: StepMask) -> u64 {
    (0..StepMask::BITS)
        .zip(&tuples.step_counts)
        .filter(|(step, _)| steps >> step & 1 == 1)
        .map(|entry| entry.1)
        .sum()
}
