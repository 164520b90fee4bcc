//! The requests of one evaluation: the bounds of the counts and, while the alert fires, the nodes that decide its matches.

use super::losses::{Loss, Losses, is_known, list_losses};
use insitu_client::saved_queries::{Condition, SavedQuery};
use insitu_client::{Client, add_default_links};
use insitu_model::aggregate::{AggregateSpec, GroupBy, Row};
use insitu_model::coverage::GapReason;
use insitu_model::coverage::caveats::Caveat;
use insitu_model::record::{Certainty, Line, Record, Status, Summary, Trace};
use insitu_model::request::{Operation, Options, Request};
use insitu_protocol::statement::Statement;
use insitu_protocol::timelines::is_unpaired;
use insitu_query::ids::is_unpaired_request;
use insitu_query::time::{Window, to_timestamp};
use jiff::ZonedDateTime;
use std::collections::{BTreeMap, BTreeSet};

/// The timelines of this many of the newest matches show which nodes decide a pattern without an event of a step.
const SAMPLED_TRACE_COUNT: u64 = 200;

/// The values of the fields of `by`.
pub(crate) type Group = Vec<Option<String>>;
/// A group without matches may be absent.
type Counts = BTreeMap<Group, u64>;

#[derive(Clone, Default)]
pub(crate) struct Observation {
    pub since: insitu_query::Micros,
    pub until: insitu_query::Micros,
    pub group_names: Vec<String>,
    pub access_groups: Option<Vec<String>>,
    /// Without the matches that a loss may have created.
    pub min_counts: Counts,
    /// Like `min_counts`, for all groups.
    pub total: u64,
    /// With those matches. They are upper bounds, but for `may_lack_matches` and `truncation`.
    pub max_counts: Counts,
    pub may_lack_matches: bool,
    /// One cause of that: a node that can match is missing or partial. The other is a deleted log.
    pub is_inexact: bool,
    pub truncation: Option<String>,
    /// Describes the failed nodes and the deleted logs.
    pub causes: Vec<String>,
    pub searched_node_count: usize,
    pub failed_node_count: usize,
    pub losses: Losses,
    /// The loss of a node can move a match to another group.
    pub is_grouped_by_first_error: bool,
    /// The nodes that may decide each group's matches, or under the empty group those of any. `None` if that is unknown.
    pub matching_nodes: Option<BTreeMap<Group, BTreeSet<String>>>,
}

/// What the timelines of the newest matches show.
#[derive(Default)]
struct MatchSample {
    /// Those with an event that decides a match.
    nodes: BTreeSet<String>,
    /// The services of each `possible` match that may be a part of a trace whose pair of IDs is lost.
    unpaired_services: Vec<BTreeSet<String>>,
    /// For each other match, the services with a line that has both its trace ID and a request ID.
    pairing_services: Vec<BTreeSet<String>>,
}

/// The error says why the query has no result.
pub(super) async fn observe_query(
    client: &Client,
    query: &SavedQuery,
    condition: Condition,
) -> Result<Observation, String> {
    let (request, statement) = build_request(client, query)?;
    let (counts, summary) = count_matches(client, &request).await?;
    let mut observation = Observation {
        since: request.window.since,
        until: (summary.coverage.get_end()).unwrap_or_else(insitu_query::time::get_current_time),
        group_names: request.operation.get_group_names(),
        min_counts: counts.clone(),
        total: summary.count.total,
        max_counts: counts,
        is_grouped_by_first_error: statement.facts.needs_errors,
        ..Observation::default()
    };
    observation.add_caveats(&summary);
    let has_high_count = (observation.max_counts.values())
        .any(|count| condition.is_met(*count) != condition.is_met(0));
    let may_fire = has_high_count && matches!(condition, Condition::Above(_));
    let bounds = summary.get_count_bounds();
    let may_have_false_matches =
        bounds.min < summary.count.total && summary.list_caveats().iter().any(Caveat::is_loss);
    let is_refutable = has_negation(&statement) || statement.outlines.tests_spans;
    let mut sample = Some(MatchSample::default());
    if query.is_pattern && (may_fire || has_high_count && may_have_false_matches && !is_refutable) {
        sample = sample_matches(client, &request, &statement, &observation).await;
    }
    let max_duplicate_count = (sample.as_ref()).map_or(u64::MAX, |sample| {
        sample.compute_max_duplicate_count(summary.count.total)
    });
    if may_have_false_matches && (is_refutable || max_duplicate_count > 0) {
        let mut certain_counts = Counts::from([(Group::new(), bounds.min)]);
        if !observation.group_names.is_empty() {
            let mut certain_request = request.clone();
            certain_request.options.only_certain = true;
            let (counts, summary) = count_matches(client, &certain_request).await?;
            certain_counts = counts;
            observation.add_caveats(&summary);
        }
        for (group, count) in &mut observation.min_counts {
            let certain_count = certain_counts.get(group).copied().unwrap_or(0);
            *count = match is_refutable {
                true => certain_count,
                // Each unpaired match is a request of its own, but may be one of the certain matches.
                false => (certain_count.max(count.saturating_sub(certain_count)))
                    .max(count.saturating_sub(max_duplicate_count)),
            };
        }
        observation.total = observation.min_counts.values().sum();
    }
    if let Some(sample) = sample.filter(|_| may_fire) {
        observation.matching_nodes =
            find_matching_nodes(client, &request, &statement, &observation, sample).await;
    }
    Ok(observation)
}

fn has_negation(statement: &Statement) -> bool {
    (statement.get_pattern()).is_some_and(|pattern| pattern.root.has_negation())
}

/// The window of a pattern with an absence or with `duration<D` ends `--settle` ago, since a younger request may
/// still be running.
fn build_request(client: &Client, query: &SavedQuery) -> Result<(Request, Statement), String> {
    let build_at = |now: &ZonedDateTime| {
        query
            .build_count_query(now)
            .map_err(|error| error.to_string())
    };
    let now = ZonedDateTime::now();
    let mut request = build_at(&now)?.request;
    let statement = Statement::parse(&request).map_err(|error| error.to_string())?;
    if has_negation(&statement) {
        let end = (now.timestamp().as_microsecond()).saturating_sub(request.options.settle);
        request = build_at(&to_timestamp(end).to_zoned_datetime(now.time_zone().clone()))?.request;
        request.window.until = request.window.until.min(end);
    }
    request.options.is_scheduled = true;
    add_default_links(client, &mut request);
    Ok((request, statement))
}

/// Passes each record but the summary to `add_record`.
async fn run_request(
    client: &Client,
    request: &Request,
    mut add_record: impl FnMut(Record),
) -> Result<Summary, String> {
    let mut response = client.run(request.clone());
    loop {
        let record = response.next_record().await;
        match record.map_err(|error| error.to_string())? {
            Some(Record::Summary(summary)) if summary.status == Status::Refused => {
                return Err(format!("refused: {}", summary.reason.unwrap_or_default()));
            }
            Some(Record::Summary(summary)) => return Ok(*summary),
            Some(record) => add_record(record),
            None => return Err("the result has no summary".into()),
        }
    }
}

async fn count_matches(client: &Client, request: &Request) -> Result<(Counts, Summary), String> {
    let mut counts = Counts::new();
    let add_row = |record| {
        if let Record::Row(Row { group, count, .. }) = record {
            counts.insert(group, count);
        }
    };
    let summary = run_request(client, request, add_row).await?;
    if request.operation.get_group_names().is_empty() {
        counts = Counts::from([(Group::new(), summary.count.total)]);
    }
    Ok((counts, summary))
}

impl Observation {
    fn add_caveats(&mut self, summary: &Summary) {
        self.may_lack_matches |= summary.get_count_bounds().max.is_none();
        self.is_inexact |= !summary.count.exact;
        self.searched_node_count = summary.coverage.count_searched_nodes();
        for caveat in summary.list_caveats() {
            let cause = caveat.to_string();
            match caveat {
                Caveat::FailedNodes { nodes, .. } => {
                    self.failed_node_count = self.failed_node_count.max(nodes.len());
                }
                Caveat::Refused(reason) | Caveat::Truncated(reason) => {
                    self.truncation = Some(reason.to_owned());
                    continue;
                }
                Caveat::DeletedLogs { .. } | Caveat::Estimate(_) | Caveat::InexactCount => {}
                Caveat::AccessGroups(groups) => {
                    self.access_groups = Some(groups.to_vec());
                    continue;
                }
            }
            if !self.causes.contains(&cause) {
                self.causes.push(cause);
            }
        }
        for (node, losses) in list_losses(&summary.coverage) {
            let new_losses = losses
                .into_iter()
                .filter(|it| !is_known(&self.losses, &node, it));
            let new_losses = Vec::from_iter(new_losses);
            self.losses.entry(node).or_default().extend(new_losses);
        }
    }

    /// The nodes that have lost logs between the count and `summary`. They may have had any of the matches.
    fn list_later_losses(&self, summary: &Summary) -> Vec<String> {
        // An ambiguous gap depends on the request.
        let is_new = |node: &str, loss: &Loss| {
            !matches!(loss, Loss::Gap(GapReason::Ambiguous, _))
                && !is_known(&self.losses, node, loss)
        };
        let mut losses = list_losses(&summary.coverage);
        losses.retain(|node, losses| losses.iter().any(|loss| is_new(node, loss)));
        losses.into_keys().collect()
    }
}

/// `None` if there are no timelines.
async fn sample_matches(
    client: &Client,
    request: &Request,
    statement: &Statement,
    observation: &Observation,
) -> Option<MatchSample> {
    let mut request = request.clone();
    if let Operation::Traces { aggregate, .. } = &mut request.operation {
        *aggregate = None;
    }
    request.options.limit = Some(SAMPLED_TRACE_COUNT);
    let mut sample = MatchSample::default();
    let add_trace = |record: Record| {
        if let Some(trace) = record.as_trace() {
            sample.add_trace(trace, statement);
        }
    };
    let summary = run_request(client, &request, add_trace).await.ok()?;
    let has_traces = summary.returned > 0 || summary.status != Status::Truncated;
    let lost_nodes = observation.list_later_losses(&summary);
    sample.nodes.extend(lost_nodes);
    has_traces.then_some(sample)
}

impl MatchSample {
    /// How many of the `total` matches may be a second part of another one. A service that logs the pair of a trace's
    /// request itself would have done so for a further request of that trace.
    fn compute_max_duplicate_count(&self, total: u64) -> u64 {
        let may_have_duplicate = |pairing: &&BTreeSet<String>| {
            (self.unpaired_services.iter()).any(|unpaired| unpaired.is_disjoint(pairing))
        };
        let (unpaired_count, paired_count) =
            (self.unpaired_services.len(), self.pairing_services.len());
        let candidate_count = self
            .pairing_services
            .iter()
            .filter(may_have_duplicate)
            .count();
        if unpaired_count == 0 || paired_count > 0 && candidate_count == 0 {
            return 0;
        }
        let unsampled_count = total.saturating_sub((unpaired_count + paired_count) as u64);
        unpaired_count.min(candidate_count) as u64 + unsampled_count
    }

    fn add_trace(&mut self, trace: &Trace, statement: &Statement) {
        let events = || trace.events.iter();
        let get_service = |line: &Line| line.content.get_service().to_owned();
        if trace.certainty == Certainty::Possible && events().any(is_unpaired) {
            (self.unpaired_services).push(events().map(get_service).collect());
        } else {
            let has_pair = |line: &&Line| {
                line.ids.as_deref().is_some_and(|ids| {
                    ids.trace.is_some()
                        && (ids.others.iter()).any(|(id, _)| is_unpaired_request(id.rank))
                })
            };
            (self.pairing_services).push(events().filter(has_pair).map(get_service).collect());
        }
        let has_linked_step = events().any(|it| it.steps != 0 && it.get_trace_name().is_none());
        let is_pair = |line: &Line| {
            let count_ids = |ids: &insitu_model::record::LineIds| {
                ids.others.len() + usize::from(ids.trace.is_some())
            };
            line.ids.as_deref().is_some_and(|ids| count_ids(ids) > 1)
        };
        let deciding_events = events()
            .filter(|line| statement.needs_all_events() || (has_linked_step && is_pair(line)));
        (self.nodes).extend(deciding_events.map(|line| line.key.node.to_string()));
    }
}

/// For a pattern, these are the nodes of `sample`, and those that have an event of any step that is not negated.
async fn find_matching_nodes(
    client: &Client,
    request: &Request,
    statement: &Statement,
    observation: &Observation,
    sample: MatchSample,
) -> Option<BTreeMap<Group, BTreeSet<String>>> {
    let (filter, mut names, window): (String, Vec<String>, Window) = match &request.operation {
        Operation::Stats { filter, .. } => (
            filter.clone(),
            observation.group_names.clone(),
            request.window,
        ),
        _ => {
            let steps = (statement.get_pattern()?.steps.iter()).filter(|step| !step.is_negated);
            let filters = Vec::from_iter(steps.map(|step| format!("({})", step.text)));
            (
                filters.join(" or "),
                Vec::new(),
                request.window.widen(request.options.lookback, 0),
            )
        }
    };
    names.push("node".to_owned());
    let aggregate = AggregateSpec {
        by: GroupBy::Fields(names),
        ..AggregateSpec::default()
    };
    let request = Request {
        operation: Operation::Stats { filter, aggregate },
        window,
        options: Options {
            limit: Options::default().limit,
            only_certain: false,
            ..request.options.clone()
        },
    };
    let (counts, summary) = count_matches(client, &request).await.ok()?;
    if summary.status == Status::Truncated {
        return None;
    }
    let mut nodes = BTreeMap::<Group, BTreeSet<String>>::new();
    if !sample.nodes.is_empty() {
        nodes.insert(Group::new(), sample.nodes);
    }
    for mut group in counts.into_keys() {
        let node = group.pop()??;
        nodes.entry(group).or_default().insert(node);
    }
    let lost_nodes = observation.list_later_losses(&summary);
    (nodes.values_mut()).for_each(|nodes| nodes.extend(lost_nodes.iter().cloned()));
    Some(nodes)
}
