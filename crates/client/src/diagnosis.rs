//! Explains a count of zero or a field that no event has, so that a typo or a wrong window is not taken for an
//! absence of errors.

mod hints;
mod url_parameters;

use crate::runner::Runner;
use futures::future::join_all;
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::facts::FIRST_ERROR_PREFIX;
use insitu_model::record::{NodeReport, Record, Status, Summary};
use insitu_model::request::{Operation, Options, Request};
use insitu_model::store::StoreStatus;
use insitu_query::Micros;
use insitu_query::filter::{CANONICAL_FIELDS, Filter, Predicate, Target, Test};
use insitu_query::names::{is_same_name, is_within_name};
use insitu_query::syntax::{parse_filter, parse_pattern, quote_value};
use insitu_query::time::{SECOND, get_current_time, to_timestamp};
use std::collections::{BTreeMap, BTreeSet};

/// The timeout of each extra request. One that does not finish adds no notice.
const TIMEOUT: Micros = 2 * SECOND;
/// The most unknown fields or values that get a notice each.
const MAX_NOTICES: usize = 5;
const SUGGESTION_COUNT: usize = 3;
/// The least Jaro-Winkler similarity of a name that is suggested.
const MIN_SIMILARITY: f64 = 0.75;
const PATH_NOTICE: &str =
    "`path` is the log file's path; an event's own field of that name is `.path`";

struct Diagnosis<'a> {
    runner: &'a Runner<'a>,
    request: &'a Request,
    summary: &'a Summary,
}

/// Which fields of an aggregate had a value in the rows of a result, and which columns in its lines.
#[derive(Default)]
pub struct SeenFields {
    has_rows: bool,
    /// The indexes of the `--by` fields.
    groups: BTreeSet<usize>,
    has_value: bool,
    has_distinct_value: bool,
    has_share: bool,
    /// By the name in `--fields`.
    columns: BTreeMap<String, bool>,
}

impl SeenFields {
    pub fn add_record(&mut self, record: &Record) {
        for (name, values) in record.as_line().iter().flat_map(|line| &line.columns) {
            match self.columns.get_mut(name) {
                Some(has_value) => *has_value |= !values.is_empty(),
                None => _ = self.columns.insert(name.clone(), !values.is_empty()),
            }
        }
        if let Record::Row(row) = record {
            self.has_rows |= row.count > 0;
            self.has_distinct_value |= row.distinct.is_some_and(|distinct| distinct.count > 0);
            self.has_share |= row.share_count > Some(0);
            self.has_value |= row.value.is_some();
            self.groups
                .extend((0..row.group.len()).filter(|&index| row.group[index].is_some()));
        }
    }

    /// The logged fields that `operation` aggregates and that no row had, or the columns that no line had.
    fn list_absent_names(&self, operation: &Operation) -> Vec<String> {
        let Some(spec) = operation.get_aggregate().filter(|_| self.has_rows) else {
            let absent = self.columns.iter().filter(|(_, has_value)| !**has_value);
            return Vec::from_iter(
                absent.filter_map(|(name, _)| match Target::from_name(name) {
                    Target::Named(name) => Some(name),
                    _ => None,
                }),
            );
        };
        let groups = if let GroupBy::Fields(names) = &spec.by {
            names.as_slice()
        } else {
            &[]
        };
        let absent = groups
            .iter()
            .enumerate()
            .filter(|(index, _)| !self.groups.contains(index));
        let is_pattern = matches!(operation, Operation::Traces { .. });
        let names = absent
            .map(|(_, name)| name)
            .chain(spec.value.iter().filter(|_| !self.has_value && !is_pattern))
            .chain(spec.distinct.iter().filter(|_| !self.has_distinct_value));
        let get_logged_name = |name: &String| {
            let error_field = name.strip_prefix(FIRST_ERROR_PREFIX).filter(|_| is_pattern);
            match Target::from_name(error_field.unwrap_or(name)) {
                Target::Named(name) => Some(name),
                _ => None,
            }
        };
        names.filter_map(get_logged_name).collect()
    }
}

/// The filter of `operation`, or each step's, with its text and whether it has matched nothing.
fn list_filters(operation: &Operation, summary: &Summary) -> Vec<(Filter, String, bool)> {
    match operation {
        Operation::Search { filter: text, .. } | Operation::Stats { filter: text, .. } => {
            Vec::from_iter(
                parse_filter(text).map(|filter| (filter, text.clone(), summary.count.total == 0)),
            )
        }
        Operation::Traces { pattern, .. } => {
            let steps = parse_pattern(pattern)
                .into_iter()
                .flat_map(|pattern| pattern.steps);
            let counted = steps.zip(&summary.step_counts);
            counted
                .map(|(step, count)| (step.filter, step.text, *count == 0))
                .collect()
        }
        _ => Vec::new(),
    }
}

/// The predicates of `filter` whose fields its text names.
fn list_written_predicates(filter: &Filter) -> Vec<&Predicate> {
    let mut predicates = filter.get_predicates();
    predicates.retain(|predicate| !predicate.is_implied());
    predicates
}

/// The predicates whose field need not exist for `filter` to match: those under `not`, or under an `or` of
/// several fields.
fn list_optional_predicates(filter: &Filter) -> Vec<&Predicate> {
    let predicates = list_written_predicates(filter);
    match filter {
        Filter::Predicate(_) => Vec::new(),
        Filter::Not(_) => predicates,
        Filter::Or(_)
            if predicates
                .windows(2)
                .any(|pair| pair[0].target != pair[1].target) =>
        {
            predicates
        }
        Filter::And(operands) | Filter::Or(operands) => {
            operands.iter().flat_map(list_optional_predicates).collect()
        }
    }
}

/// Adds notices to `summary` if the query, or a step of its pattern, has matched nothing, or if it names a field that
/// no event has. `seen` is from the rows of the result.
pub async fn explain_result(
    runner: &Runner<'_>,
    request: &Request,
    seen: &SeenFields,
    summary: &mut Summary,
) {
    if summary.status > Status::Partial || runner.interrupt.is_cancelled() {
        return;
    }
    let diagnosis = Diagnosis {
        runner,
        request,
        summary,
    };
    let url_notice = diagnosis.check_url_parameter().await;
    summary.notices.extend(url_notice);
    let filters = list_filters(&request.operation, summary);
    let share = (request.operation.get_aggregate()).and_then(|spec| spec.share.as_ref());
    let share = share.and_then(|text| parse_filter(text).ok());
    let unverified = (filters
        .iter()
        .map(|(filter, _, is_zero)| (filter, *is_zero)))
    .chain(share.iter().map(|filter| (filter, !seen.has_share)))
    .flat_map(|(filter, is_zero)| match is_zero {
        true => list_written_predicates(filter),
        false => list_optional_predicates(filter),
    });
    let unverified: Vec<&Predicate> = unverified.collect();
    let empty_filters: Vec<_> = filters.iter().filter(|(_, _, is_zero)| *is_zero).collect();
    let diagnosis = Diagnosis {
        runner,
        request,
        summary,
    };
    let check_fields =
        diagnosis.check_fields(&unverified, seen.list_absent_names(&request.operation));
    if empty_filters.is_empty() {
        let (mut notices, path_notice) =
            tokio::join!(check_fields, diagnosis.check_logged_path(&unverified));
        notices.extend(path_notice);
        summary.notices.splice(0..0, notices);
        return;
    }
    let predicates: Vec<&Predicate> = empty_filters
        .iter()
        .flat_map(|(filter, ..)| filter.get_predicates())
        .collect();
    let is_pattern = matches!(request.operation, Operation::Traces { .. });
    let empty_steps = empty_filters.iter().filter(|_| is_pattern);
    let check_logs = async {
        let stores = diagnosis.list_stores().await;
        (
            diagnosis.check_window(&stores).await,
            report_nodes_without_logs(&stores),
        )
    };
    let ((window, nodes_without_logs), fields, services, comparison, untraced) = tokio::join!(
        check_logs,
        check_fields,
        diagnosis.check_services(&predicates),
        diagnosis.check_comparison(&predicates),
        join_all(empty_steps.map(|(_, step, _)| diagnosis.check_untraced(step))),
    );
    let comparison = comparison.filter(|_| fields.is_empty());
    let mut notices: Vec<String> = match window {
        Some(notice) => vec![notice],
        None => fields
            .into_iter()
            .chain(services)
            .chain(comparison)
            .chain(untraced.into_iter().flatten())
            .collect(),
    };
    notices.extend(
        empty_filters
            .iter()
            .filter_map(|(filter, text, _)| hints::find_syntax_hint(filter, text)),
    );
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
            revisions: false,
            is_reversed: false,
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
        let (records, _) = self.run(operation, None).await?;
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
        let window = self.request.window.exclude_far_future(get_current_time());
        if oldest < window.until && window.since <= newest {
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

    /// One notice for each field of `predicates` or `aggregated_names` that no event has. Takes one request at most.
    async fn check_fields(
        &self,
        predicates: &[&Predicate],
        aggregated_names: Vec<String>,
    ) -> Vec<String> {
        let mut notices = Vec::new();
        // Each name, and whether an object of that name is enough.
        let mut names: BTreeSet<(&str, bool)> = aggregated_names
            .iter()
            .map(|name| (name.as_str(), false))
            .collect();
        for Predicate { target, test } in predicates {
            match (target, test) {
                (Target::Named(name), Test::Equals(equals)) if name == "level" && notices.is_empty() => notices.push(format!(
                    "`{equals}` is compared with the level as logged: the levels are trace, debug, info, warn, error and fatal"
                )),
                (Target::Named(name), _) => _ = names.insert((name, matches!(test, Test::Present))),
                _ => {}
            }
        }
        if names.is_empty() {
            return notices;
        }
        let Some(mut known) = self.list_groups(GroupBy::FieldName).await else {
            return notices;
        };
        known.extend(CANONICAL_FIELDS.map(|(name, _)| name.to_owned()));
        let is_unknown = |&(name, allows_object): &(&str, bool)| {
            let is_match = if allows_object {
                is_within_name
            } else {
                is_same_name
            };
            !known.iter().any(|logged| is_match(logged.as_bytes(), name))
        };
        let unknown = names.into_iter().filter(is_unknown).take(MAX_NOTICES);
        notices.extend(unknown.map(|(name, _)| {
            format!(
                "no searched event has the field `{name}`{}",
                suggest_names(name, &known)
            )
        }));
        notices.dedup();
        notices
    }

    /// A notice if one of `predicates` tests the file's path, and an event has a field of that name.
    async fn check_logged_path(&self, predicates: &[&Predicate]) -> Option<String> {
        (predicates.iter()).find(|predicate| predicate.target == Target::Path)?;
        let filter = ".path:*".to_owned();
        let (_, summary) = self
            .run(Operation::Search { filter, context: 0 }, Some(0))
            .await?;
        (summary.count.total > 0).then(|| PATH_NOTICE.to_owned())
    }

    /// A notice if the first comparison of `predicates` is on a field without a value of its bound's type.
    async fn check_comparison(&self, predicates: &[&Predicate]) -> Option<String> {
        let (name, compare) = predicates.iter().find_map(|predicate| match predicate {
            Predicate {
                target: Target::Named(name),
                test: Test::Compare(compare),
            } => Some((name, compare)),
            _ => None,
        })?;
        let (zero, expected) = match compare.numbers {
            Some(_) => ("0", "a number: compare durations with a unit, as in >500ms"),
            None => ("0s", "a duration with a unit: compare numbers without one"),
        };
        let field = quote_value(&format!(".{name}"));
        let filter = format!("{field}>={zero} or {field}<{zero}");
        let (_, summary) = self
            .run(Operation::Search { filter, context: 0 }, Some(0))
            .await?;
        (summary.count.total == 0)
            .then(|| format!("no value of `{name}` is {expected}, and see `insitu values {name}`"))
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
        let fields = &self.request.options.fields;
        let (filter, key) = match (&fields.key, fields.links.is_empty()) {
            (None, true) => (format!("not trace_id:* ({step})"), "a trace ID".to_owned()),
            (key, _) => {
                let key = key.as_deref().unwrap_or("trace_id");
                (step.to_owned(), format!("`{key}` and a link to it"))
            }
        };
        let (_, summary) = self
            .run(Operation::Search { filter, context: 0 }, Some(0))
            .await?;
        let count = summary.count.total;
        // A node that the query missed may have events with a trace ID too.
        (count > 0 && list_failed_nodes(&summary) == list_failed_nodes(self.summary)).then(|| {
            format!(
                "every event that matches {{{step}}} lacks {key}: `insitu search` finds {count}"
            )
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
            notices.push(PATH_NOTICE.to_owned());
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
        .filter(|(_, store)| store.file_count == 0 && !store.has_no_sources)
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
        .filter(|predicate| predicate.target == *target);
    let names = tests.filter_map(|predicate| match &predicate.test {
        Test::Equals(equals)
            if !equals.is_latin1() && !known.iter().any(|name| equals.matches(name.as_bytes())) =>
        {
            Some(equals.to_string())
        }
        _ => None,
    });
    names
        .take(MAX_NOTICES)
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
pub(crate) fn suggest_names(name: &str, known: &[String]) -> String {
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
