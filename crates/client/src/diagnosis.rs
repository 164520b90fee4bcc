//! Explains a count of zero, so that a typo or a wrong window is not taken for an absence of errors.

use crate::runner::Runner;
use futures::future::join_all;
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::record::{NodeReport, Record, Status, Summary};
use insitu_model::request::{Operation, Options, Request};
use insitu_model::store::StoreStatus;
use insitu_query::Micros;
use insitu_query::filter::{CANONICAL_FIELDS, Filter, Predicate, Target, Test};
use insitu_query::syntax::{parse_filter, parse_pattern, quote_value};
use insitu_query::time::{SECOND, to_timestamp};
use std::collections::BTreeSet;

/// The timeout of each extra request. One that does not finish adds no notice.
const TIMEOUT: Micros = 2 * SECOND;
const SUGGESTION_COUNT: usize = 3;
/// The least Jaro-Winkler similarity of a name that is suggested.
const MIN_SIMILARITY: f64 = 0.75;

struct Diagnosis<'a> {
    runner: &'a Runner<'a>,
    request: &'a Request,
    summary: &'a Summary,
}

/// Adds notices to `summary` if the query, or a step of its pattern, has matched nothing.
pub async fn explain_zeros(runner: &Runner<'_>, request: &Request, summary: &mut Summary) {
    if summary.status > Status::Partial || runner.interrupt.is_cancelled() {
        return;
    }
    let is_zero = summary.count.total == 0;
    let (mut filters, mut empty_steps) = (Vec::new(), Vec::new());
    match &request.operation {
        Operation::Search { filter, .. } | Operation::Stats { filter, .. } if is_zero => {
            filters.extend(parse_filter(filter));
        }
        Operation::Traces { pattern, .. } => {
            let steps = parse_pattern(pattern)
                .into_iter()
                .flat_map(|pattern| pattern.steps);
            for (step, _) in steps
                .zip(&summary.step_counts)
                .filter(|(_, count)| **count == 0)
            {
                filters.push(step.filter);
                empty_steps.push(step.text);
            }
        }
        _ => {}
    }
    if filters.is_empty() {
        return;
    }
    let predicates: Vec<&Predicate> = filters.iter().flat_map(Filter::get_predicates).collect();
    let diagnosis = Diagnosis {
        runner,
        request,
        summary,
    };
    let check_logs = async {
        let stores = diagnosis.list_stores().await;
        (
            diagnosis.check_window(&stores).await,
            report_nodes_without_logs(&stores),
        )
    };
    let ((window, nodes_without_logs), fields, services, untraced) = tokio::join!(
        check_logs,
        diagnosis.check_fields(&predicates),
        diagnosis.check_services(&predicates),
        join_all(
            empty_steps
                .iter()
                .map(|step| diagnosis.check_untraced(step))
        ),
    );
    let mut notices: Vec<String> = match window {
        Some(notice) => vec![notice],
        None => fields
            .into_iter()
            .chain(services)
            .chain(untraced.into_iter().flatten())
            .collect(),
    };
    notices.extend(diagnosis.check_source_names(&predicates));
    notices.extend(nodes_without_logs);
    notices.dedup();
    summary.notices.splice(0..0, notices);
}

impl Diagnosis<'_> {
    /// `None` unless the request covers as much as the query did.
    async fn run(
        &self,
        operation: Operation,
        limit: Option<u64>,
    ) -> Option<(Vec<Record>, Summary)> {
        let options = Options {
            limit,
            timeout: TIMEOUT,
            explain: false,
            ..self.request.options.clone()
        };
        let result = self
            .runner
            .collect(Request {
                operation,
                window: self.request.window,
                options,
            })
            .await;
        let failed_nodes = list_failed_nodes(self.summary);
        result.ok().filter(|(_, summary)| {
            summary.status <= self.summary.status
                && list_failed_nodes(summary).is_subset(&failed_nodes)
        })
    }

    /// The values of `by` in the window, the most frequent first. `None` if there is no event.
    async fn list_groups(&self, by: GroupBy) -> Option<Vec<String>> {
        let aggregate = AggregateSpec {
            by,
            ..AggregateSpec::default()
        };
        let operation = Operation::Stats {
            filter: "*".to_owned(),
            aggregate,
        };
        let (records, _) = self.run(operation, Options::default().limit).await?;
        let names = records.into_iter().filter_map(|record| match record {
            Record::Row(mut row) => row.group.pop().flatten(),
            _ => None,
        });
        Some(names.collect()).filter(|names: &Vec<String>| !names.is_empty())
    }

    /// The name and status of each node that answers.
    async fn list_stores(&self) -> Vec<(String, StoreStatus)> {
        let records = self
            .run(Operation::Status, None)
            .await
            .into_iter()
            .flat_map(|(records, _)| records);
        let get_store = |record| match record {
            Record::Node(NodeReport {
                node,
                health: Ok(health),
                ..
            }) => Some((node, health.store)),
            _ => None,
        };
        records.filter_map(get_store).collect()
    }

    async fn check_window(&self, stores: &[(String, StoreStatus)]) -> Option<String> {
        let mut ranges = Vec::new();
        for (_, store) in stores.iter().filter(|(_, store)| store.log_bytes > 0) {
            ranges.push((store.oldest_time?, store.newest_time?));
        }
        let oldest = ranges.iter().map(|range| range.0).min()?;
        let newest = ranges.iter().map(|range| range.1).max()?;
        if oldest < self.request.window.until && self.request.window.since <= newest {
            return None;
        }
        // The status can lag behind the files, so only a count is proof.
        let (_, all) = self
            .run(
                Operation::Search {
                    filter: "*".to_owned(),
                    context: 0,
                },
                Some(0),
            )
            .await?;
        let (oldest, newest) = (to_timestamp(oldest), to_timestamp(newest));
        (all.count.total == 0).then(|| {
            format!("the window has no events: the logs run from {oldest:.0} to {newest:.0}; set --since and --until")
        })
    }

    async fn check_fields(&self, predicates: &[&Predicate]) -> Vec<String> {
        let names = predicates
            .iter()
            .filter_map(|predicate| match &predicate.target {
                Target::Named(name) => Some(name.as_str()),
                _ => None,
            });
        let mut notices = Vec::new();
        for (name, result) in
            join_all(names.map(async |name| (name, self.count_field(name).await))).await
        {
            if result != Some(0) {
                continue;
            }
            let mut known = self
                .list_groups(GroupBy::FieldName)
                .await
                .unwrap_or_default();
            known.extend(CANONICAL_FIELDS.map(|(name, _)| name.to_owned()));
            notices.push(match name {
                "level" => "the levels are trace, debug, info, warn, error and fatal".to_owned(),
                _ => format!(
                    "no searched event has the field `{name}`{}",
                    suggest_names(name, &known)
                ),
            });
        }
        notices
    }

    async fn count_field(&self, name: &str) -> Option<u64> {
        let filter = format!("{}:*", quote_value(&format!(".{name}")));
        let (_, summary) = self
            .run(Operation::Search { filter, context: 0 }, Some(0))
            .await?;
        Some(summary.count.total)
    }

    async fn check_services(&self, predicates: &[&Predicate]) -> Vec<String> {
        if !predicates
            .iter()
            .any(|predicate| predicate.target == Target::Service)
        {
            return Vec::new();
        }
        let services = self
            .list_groups(GroupBy::Fields(vec!["service".to_owned()]))
            .await;
        services.map_or(Vec::new(), |services| {
            report_unknown_values(predicates, &Target::Service, "service", &services)
        })
    }

    async fn check_untraced(&self, step: &str) -> Option<String> {
        let filter = format!("not trace_id:* ({step})");
        let (_, summary) = self
            .run(Operation::Search { filter, context: 0 }, Some(0))
            .await?;
        let count = summary.count.total;
        // A node that the query missed may have events with a trace ID too.
        (count > 0 && list_failed_nodes(&summary) == list_failed_nodes(self.summary)).then(|| {
            format!("every event that matches {{{step}}} lacks a trace ID: `insitu search` finds {count}")
        })
    }

    fn check_source_names(&self, predicates: &[&Predicate]) -> Vec<String> {
        let nodes: Vec<String> = self
            .summary
            .coverage
            .nodes
            .iter()
            .map(|node| node.node.clone())
            .collect();
        let mut notices = report_unknown_values(predicates, &Target::Node, "node", &nodes);
        if predicates
            .iter()
            .any(|predicate| predicate.target == Target::Path)
        {
            notices.push(
                "`path` is the log file's path; an event's own field of that name is `.path`"
                    .to_owned(),
            );
        }
        notices
    }
}

fn list_failed_nodes(summary: &Summary) -> BTreeSet<&str> {
    let nodes = summary
        .coverage
        .nodes
        .iter()
        .filter(|node| node.status.is_failed());
    nodes.map(|node| node.node.as_str()).collect()
}

fn report_nodes_without_logs(stores: &[(String, StoreStatus)]) -> Option<String> {
    let mut nodes = stores
        .iter()
        .filter(|(_, store)| store.file_count == 0)
        .map(|(node, _)| node);
    let first_node = nodes.next()?;
    let others = match nodes.count() {
        0 => String::new(),
        count => format!(" and {count} more"),
    };
    Some(format!(
        "no source has a log file with content on node {first_node}{others}: see `insitu check`"
    ))
}

/// One notice for each value that a predicate on `target` asks for and that is not in `known`.
fn report_unknown_values(
    predicates: &[&Predicate],
    target: &Target,
    field: &str,
    known: &[String],
) -> Vec<String> {
    let tests = predicates
        .iter()
        .filter(|predicate| predicate.target == *target)
        .map(|predicate| &predicate.test);
    let unknown = tests.filter(|test| !known.iter().any(|name| test.matches(name.as_bytes())));
    let names = unknown.filter_map(|test| {
        if let Test::Equals(equals) = test {
            Some(equals.to_string())
        } else {
            None
        }
    });
    names
        .map(|name| {
            format!(
                "no searched event has the {field} `{name}`{}",
                suggest_names(&name, known)
            )
        })
        .collect()
}

/// The nearest of `known` as the end of a sentence. A name that contains `name` is near, as `ts-order-service`
/// is to `order`.
fn suggest_names(name: &str, known: &[String]) -> String {
    let name = name.trim_matches('*').to_lowercase();
    let score_name = |candidate: &String| {
        let candidate = candidate.to_lowercase();
        strsim::jaro_winkler(&name, &candidate) + f64::from(candidate.contains(&name))
    };
    let mut scored: Vec<(f64, &str)> = known
        .iter()
        .map(|known| (score_name(known), known.as_str()))
        .collect();
    scored.sort_by(|left, right| right.0.total_cmp(&left.0).then(left.1.cmp(right.1)));
    scored.dedup();
    let near_count = scored
        .iter()
        .take_while(|(score, _)| *score >= MIN_SIMILARITY)
        .count();
    let count = if near_count == 0 {
        SUGGESTION_COUNT
    } else {
        near_count.min(SUGGESTION_COUNT)
    };
    let names: Vec<&str> = scored.iter().take(count).map(|(_, name)| *name).collect();
    if names.is_empty() {
        String::new()
    } else {
        format!("; nearest: {}", names.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn suggests_misspelled_and_abbreviated_names() {
        let known = ["gateway", "payment", "ts-order-service"].map(String::from);
        assert_eq!(suggest_names("paymnet", &known), "; nearest: payment");
        assert_eq!(
            suggest_names("Order", &known),
            "; nearest: ts-order-service"
        );
        assert_eq!(suggest_names("payment", &[]), "");
    }
}
