//! The operations that take one call: aggregates, the cluster's status, and the running queries.

use super::Coordinator;
use crate::protocol::{NodeIndex, Task};
use crate::runtime::{JobKind, run_blocking};
use insitu_model::aggregate::{Aggregate, AggregateSpec};
use insitu_model::coverage::Round;
use insitu_model::record::{Count, NodeReport, Record};
use insitu_query::Micros;
use std::collections::BTreeMap;

impl Coordinator<'_> {
    pub(super) async fn aggregate_lines(&mut self, spec: &AggregateSpec) {
        self.findings.plan_description =
            "each node aggregates its events, and relays merge the groups".into();
        let output = self.gather_line_counts(Task::Aggregate).await;
        let aggregate = *output.aggregate.unwrap_or_default();
        self.findings.first_seen = aggregate.get_first_time();
        self.emit_rows(aggregate, spec).await;
    }

    pub(super) async fn emit_rows(&mut self, aggregate: Aggregate, spec: &AggregateSpec) {
        if aggregate.is_capped() {
            let count_error = aggregate.get_count_error();
            self.truncate(format!(
                "too many groups: small ones are left out, and a count may be {count_error} too low"
            ));
        }
        let (spec, coverage) = (spec.clone(), self.coverage.build_coverage());
        let build_rows = move || {
            aggregate
                .into_rows(&spec, &coverage)
                .into_iter()
                .map(Record::Row)
                .collect()
        };
        match run_blocking(&*self.session.agent.runtime, JobKind::Compute, build_rows).await {
            Ok(rows) => self.emit(rows).await,
            Err(reason) => self.truncate(self.describe_cut(reason)),
        }
    }

    pub(super) async fn report_status(&mut self) {
        let output = self.gather_from_all(Round::Count, Task::GetStatus).await;
        let losses = self
            .coverage
            .list_losses()
            .into_iter()
            .map(|loss| (loss.node, Err(loss.reason)));
        let answers = output
            .health
            .into_iter()
            .map(|(node, health)| (node, Ok(health)));
        let mut reports: BTreeMap<_, _> = losses.chain(answers).collect();
        let mut records = Vec::new();
        for (index, node) in (0..).zip(self.session.get_nodes()) {
            let Some(health) = reports.remove(&index) else {
                continue;
            };
            records.push(Record::Node(NodeReport {
                node: node.name.clone(),
                health,
            }));
        }
        self.set_total(records.len() as u64);
        self.emit(records).await;
    }

    /// Adds a notice if `offset`, relative to the coordinator, exceeds the configured bound, unless the node has
    /// reported its clock itself.
    pub(super) fn check_clock_offset(&mut self, node: NodeIndex, offset: Micros) {
        let bound = self.session.agent.config.clock_skew;
        if offset.saturating_abs() > bound && !self.coverage.has_notice(node, "clock is ") {
            let (offset_ms, bound_ms) = (offset / 1_000, bound / 1_000);
            let coordinator = &self.session.agent.config.node;
            let notice = format!(
                "clock is {offset_ms:+} ms from that of {coordinator}, beyond the {bound_ms} ms bound"
            );
            self.coverage.add_notice(node, notice);
        }
    }

    pub(super) async fn list_queries(&mut self, task: Task) {
        let mut queries = self.gather_from_all(Round::Count, task).await.queries;
        queries.sort_by_key(|query| std::cmp::Reverse((query.started, query.query_id)));
        self.set_total(queries.len() as u64);
        self.emit(queries.into_iter().map(Record::Query).collect())
            .await;
    }

    pub(super) fn set_total(&mut self, total: u64) {
        self.findings.count = Count {
            total,
            certain: total,
            possible: 0,
            estimate: None,
            exact: true,
        };
    }
}
