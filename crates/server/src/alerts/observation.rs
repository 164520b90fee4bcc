//! The requests of one evaluation: the bounds of the counts and, while the alert fires, the nodes that decide its matches.

use super::losses::{Evidence, Loss, Losses, is_known, list_losses};
use super::recounts::{
    count_by_coordinator_clock, count_settled_matches, find_newest_line, has_early_negation,
};
use super::sample::{MatchSample, NodeShares, has_step};
use super::targets::Grouping;
use insitu_client::saved_queries::{Condition, SavedQuery};
use insitu_client::{Client, add_default_links};
use insitu_model::aggregate::{AggregateSpec, GroupBy, GroupFilter, Row};
use insitu_model::coverage::caveats::Caveat;
use insitu_model::coverage::{Coverage, GapReason, NodeStatus};
use insitu_model::record::{Record, ResultClocks, Status, Summary};
use insitu_model::request::{Operation, Options, Request};
use insitu_protocol::statement::Statement;
use insitu_query::Micros;
use insitu_query::time::{SECOND, Window, format_utc, get_current_time, to_timestamp};
use insitu_trust::{SHUTDOWN_DURATION, strip_reused_name};
use jiff::ZonedDateTime;
use std::collections::{BTreeMap, BTreeSet};

/// The timelines of this many of the newest matches show which nodes decide a pattern without an event of a step.
const SAMPLED_TRACE_COUNT: u64 = 200;
/// A lost pair is taken to split a trace into at most this many matches.
const MAX_PART_COUNT: u64 = 3;

/// The values of the fields of `by`.
pub(crate) type Group = Vec<Option<String>>;
/// A group without matches may be absent.
pub(crate) type Counts = BTreeMap<Group, u64>;

/// What the requests of an evaluation take from the earlier ones.
#[derive(Clone, Copy)]
pub(super) struct History {
    /// See [`Observation::early_negation_time`].
    pub early_negation_time: Option<Micros>,
    /// Logs are deleted so often that the window always has some of their time.
    pub has_constant_deletions: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Observation {
    pub since: Micros,
    pub until: Micros,
    /// The time of the newest match, if it is dated after `until` and the alert may fire.
    pub newest_match_time: Option<Micros>,
    /// How long before its time a match is taken to have begun.
    pub reach: Micros,
    pub group_names: Vec<String>,
    pub access_groups: Option<Vec<String>>,
    /// Without the matches that a loss may have created, as far as the remaining logs show those.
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
    /// When a negated event was last seen to precede a match by more than `reach`.
    pub early_negation_time: Option<Micros>,
    /// When the last of the deleted logs ends.
    pub deletion_end: Option<Micros>,
    /// The loss of a node can move a match to another group.
    pub has_movable_groups: bool,
    /// `None` if the timelines could not be read.
    pub node_shares: Option<NodeShares>,
    /// The matches of which `node_shares` are parts. It includes those that the rule's `group` leaves out.
    pub ungrouped_total: u64,
    /// From [`count_settled_matches`], for a `<` condition on the groups of a pattern.
    pub settled_counts: Option<Counts>,
    /// How many of `min_counts` are parts of other matches, if a lost node had pairs.
    pub max_split_count: u64,
    /// From [`list_present_nodes`].
    pub present_nodes: Option<BTreeSet<String>>,
    /// The nodes that may decide each group's matches, or under the empty group those of any. `None` if that is unknown.
    pub matching_nodes: Option<BTreeMap<Group, BTreeSet<String>>>,
}

/// The error says why the query has no result.
pub(super) async fn observe_query(
    client: &Client,
    query: &SavedQuery,
    condition: Condition,
    history: History,
) -> Result<Observation, String> {
    let now = get_current_time();
    let (request, statement) = build_request(client, query, now)?;
    let (counts, summary) = count_matches(client, &request).await?;
    let total = summary.count.total;
    let group_names = request.operation.get_group_names();
    let reach = statement.get_pattern().map_or(0, |pattern| {
        let durations = pattern.root.list_duration_bounds().into_iter();
        durations.fold(request.options.lookback, Micros::max)
    });
    let grouping = build_grouping(query, &request);
    let mut observation = Observation {
        since: request.window.since,
        until: (summary.coverage.get_end()).unwrap_or_else(get_current_time),
        reach,
        early_negation_time: history.early_negation_time,
        has_movable_groups: grouping.by.is_some() || !grouping.filters.is_empty(),
        ungrouped_total: total,
        present_nodes: list_present_nodes(&summary.coverage),
        group_names,
        min_counts: counts.clone(),
        total,
        max_counts: counts,
        node_shares: Some(NodeShares::new()),
        ..Observation::default()
    };
    observation.add_caveats(&summary);
    if has_negation(&statement) && has_early_negation(client, &request, &observation).await {
        observation.early_negation_time = Some(observation.until);
    }
    let is_high = |count: u64| condition.is_met(count) != condition.is_met(0);
    let may_fire = matches!(condition, Condition::Above(_))
        && (observation.max_counts.values()).any(|count| is_high(*count));
    let remembers_groups = matches!(condition, Condition::Below(_)) && grouping.by.is_some();
    let mut sample = Some(MatchSample::default());
    if query.is_pattern && (remembers_groups || is_high(total.saturating_mul(MAX_PART_COUNT))) {
        sample = sample_matches(client, &request, &statement, &grouping, &observation).await;
        observation.node_shares = (sample.as_ref())
            .map(|sample| sample.estimate_shares(total, observation.has_movable_groups));
    }
    if !grouping.filters.is_empty() {
        (observation.add_unselected_matches(client, &request, &statement, &grouping)).await;
    }
    if summary.get_count_bounds().min < total {
        let has_unlisted_loss = (sample.as_ref())
            .is_some_and(|sample| observation.add_unlisted_loss(&request, &summary, sample));
        if has_unlisted_loss || summary.list_caveats().iter().any(Caveat::is_loss) {
            let sample = sample.as_ref();
            (observation.remove_doubtful_matches(client, &request, &statement, &summary, sample))
                .await?;
            (observation.add_hidden_loss(client, &request, &statement, &summary)).await;
            (observation.restore_later_matches(client, &request)).await?;
        }
        let unsettled_count = sample
            .as_ref()
            .map_or(0, |it| it.estimate_unsettled_matches(total));
        (observation.remove_unsettled_matches(client, &request, &summary, unsettled_count)).await?;
        if observation.min_counts != observation.max_counts {
            observation.total = observation.min_counts.values().sum();
        }
    }
    if remembers_groups {
        let includes_deleted_time = history.has_constant_deletions;
        let counts = count_settled_matches(
            client,
            &request,
            &mut observation,
            now,
            includes_deleted_time,
        );
        observation.settled_counts = Some(counts.await?);
    }
    if let Some((lead, counts)) =
        count_by_coordinator_clock(client, query, &request, &summary, now).await?
    {
        observation.add_other_counts(counts, lead);
    }
    if request.window.until == Micros::MAX
        && (observation.max_counts.values()).any(|it| condition.is_met(*it))
    {
        let newest_time = match query.is_pattern {
            true => sample.as_ref().and_then(|sample| sample.newest_match_time),
            false if total > 0 => find_newest_line(client, &request, observation.until).await,
            false => None,
        };
        // An earlier match may have been written after the count.
        let end = observation.until.saturating_add(get_current_time() - now);
        observation.newest_match_time = newest_time.filter(|time| *time > end);
    }
    if let Some(sample) = sample.filter(|_| may_fire) {
        observation.matching_nodes =
            find_matching_nodes(client, &request, &statement, &observation, sample).await;
    }
    Ok(observation)
}

/// The values of the field `node` of the machines that have not been removed. `None` if the list may lack some.
fn list_present_nodes(coverage: &Coverage) -> Option<BTreeSet<String>> {
    let mut gaps = coverage.nodes.iter().flat_map(|node| &node.gaps);
    // Without a coordinator, the list is the client's own.
    let has_answer = (coverage.nodes.iter()).any(|node| !node.ranges.is_empty());
    if !has_answer || gaps.any(|gap| gap.reason == GapReason::Inventory) {
        return None;
    }
    let nodes = (coverage.nodes.iter())
        .filter(|node| node.status != NodeStatus::Terminated && !node.is_retired());
    Some(BTreeSet::from_iter(
        nodes.map(|node| strip_reused_name(&node.node).to_owned()),
    ))
}

fn find_last_log_start(summary: &Summary) -> Option<Micros> {
    let gaps = summary.coverage.nodes.iter().flat_map(|node| &node.gaps);
    let starts = gaps.filter(|gap| gap.reason == GapReason::BeforeOldestLog);
    starts.map(|gap| gap.window.until).max()
}

fn has_negation(statement: &Statement) -> bool {
    (statement.get_pattern()).is_some_and(|pattern| pattern.root.has_negation())
}

fn has_short_span(statement: &Statement) -> bool {
    has_step(statement, |step| {
        (step.span_duration).is_some_and(|range| range.max < Micros::MAX)
    })
}

fn build_grouping(query: &SavedQuery, request: &Request) -> Grouping {
    let parse_filter = |text: &String| GroupFilter::parse(text).ok();
    let names = request.operation.get_group_names();
    Grouping {
        by: (names.first().filter(|_| query.is_pattern)).and_then(parse_filter),
        filters: Vec::from_iter(
            request
                .options
                .group_filters
                .iter()
                .filter_map(parse_filter),
        ),
    }
}

/// The window of a pattern with an absence or with an upper bound on a duration ends `--settle` before `now`, since a
/// younger request may still be running.
pub(super) fn build_request(
    client: &Client,
    query: &SavedQuery,
    now: Micros,
) -> Result<(Request, Statement), String> {
    let time_zone = ZonedDateTime::now().time_zone().clone();
    let build_at = |time: Micros| {
        query
            .build_count_query(&to_timestamp(time).to_zoned_datetime(time_zone.clone()))
            .map_err(|error| error.to_string())
    };
    let mut request = build_at(now)?.request;
    let statement = Statement::parse(&request).map_err(|error| error.to_string())?;
    if has_negation(&statement) || has_short_span(&statement) {
        let end = now.saturating_sub(request.options.settle);
        request = build_at(end)?.request;
        request.window.until = request.window.until.min(end);
    }
    request.options.is_scheduled = true;
    add_default_links(client, &mut request);
    Ok((request, statement))
}

/// A request for lines, on the nodes and with the fields of `request`.
pub(super) fn derive_request(request: &Request, operation: Operation, window: Window) -> Request {
    Request {
        operation,
        window,
        options: Options {
            limit: Options::default().limit,
            only_certain: false,
            group_filters: Vec::new(),
            ..request.options.clone()
        },
    }
}

/// Passes each record but the summary to `add_record`.
pub(super) async fn run_request(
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

pub(super) async fn count_matches(
    client: &Client,
    request: &Request,
) -> Result<(Counts, Summary), String> {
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
    pub fn get_min_count(&self, group: &Group) -> u64 {
        self.min_counts.get(group).copied().unwrap_or(0)
    }

    pub fn get_max_count(&self, group: &Group) -> u64 {
        self.max_counts.get(group).copied().unwrap_or(0)
    }

    /// The nodes of `evidence` that have lost logs since its count, whose window ended at `until`.
    pub(super) fn list_lost_nodes(&self, evidence: &Evidence, until: Micros) -> Vec<&String> {
        let since = self.since.saturating_sub(self.reach);
        evidence.list_lost_nodes(&self.losses, Window { since, until })
    }

    /// Whether `group` is that of a machine that has been terminated or retired.
    pub fn is_of_removed_node(&self, group: &Group) -> bool {
        let mut values = self.group_names.iter().zip(group);
        let node = values.find_map(|(name, value)| value.as_ref().filter(|_| name == "node"));
        (node.zip(self.present_nodes.as_ref())).is_some_and(|(node, nodes)| !nodes.contains(node))
    }

    /// A rebuilt node whose list of files no peer has leaves no gap, but only `possible` absences until its logs start
    /// again. Takes that time for a deletion if `sample` has such absences, and returns whether it has.
    fn add_unlisted_loss(
        &mut self,
        request: &Request,
        summary: &Summary,
        sample: &MatchSample,
    ) -> bool {
        let Some(last_start) = find_last_log_start(summary) else {
            return false;
        };
        let skew = request
            .options
            .clock_skew
            .unwrap_or(ResultClocks::DEFAULT_SKEW);
        let margin = request.options.margin.max(self.reach).saturating_add(skew);
        let listed_end = summary
            .coverage
            .get_uncovered_windows()
            .last()
            .map(|it| it.until);
        let is_unlisted = |time: &Micros| {
            *time < last_start.saturating_add(self.reach)
                && listed_end.is_none_or(|end| end.saturating_add(margin) < *time)
        };
        if !sample.deleted_absence_times.iter().any(is_unlisted) {
            return false;
        }
        self.deletion_end = self.deletion_end.max(Some(last_start));
        let time = format_utc(last_start);
        (self.causes).push(format!("a node has no record of its logs before {time}"));
        true
    }

    /// Within the margin of a listed deletion, all absences have the reason that [`Self::add_unlisted_loss`] looks for.
    /// So this repeats it with a margin of `reach`, if a log starts after the last deletion.
    async fn add_hidden_loss(
        &mut self,
        client: &Client,
        request: &Request,
        statement: &Statement,
        summary: &Summary,
    ) {
        let end = self.find_end_of_losses();
        let may_be_hidden = end.is_some()
            && find_last_log_start(summary) > end
            && self.reach < request.options.margin;
        if !may_be_hidden || !has_negation(statement) || self.min_counts == self.max_counts {
            return;
        }
        let mut request = request.clone();
        request.options.margin = self.reach;
        if let Some(sample) =
            sample_matches(client, &request, statement, &Grouping::default(), self).await
        {
            self.add_unlisted_loss(&request, summary, &sample);
        }
    }

    /// Lowers `min_counts` by the `possible` matches of `summary` that a loss at any time may have created.
    async fn remove_doubtful_matches(
        &mut self,
        client: &Client,
        request: &Request,
        statement: &Statement,
        summary: &Summary,
        sample: Option<&MatchSample>,
    ) -> Result<(), String> {
        let total = summary.count.total;
        let is_refutable = has_negation(statement) || has_short_span(statement);
        let tests_spans = statement.outlines.tests_spans;
        let [duplicate_count, max_duplicate_count] = sample.map_or([u64::MAX; 2], |it| {
            it.compute_max_duplicate_counts(total, tests_spans)
        });
        self.max_split_count = max_duplicate_count - duplicate_count;
        let doubtful_count = match sample {
            _ if is_refutable => u64::MAX,
            Some(sample) => sample.estimate_doubtful_calls(total),
            None if tests_spans => u64::MAX,
            None => 0,
        };
        if doubtful_count == 0 && duplicate_count == 0 {
            return Ok(());
        }
        let certain_counts = self.count_certain_matches(client, request, summary).await?;
        for (group, count) in &mut self.min_counts {
            let certain_count = certain_counts.get(group).copied().unwrap_or(0);
            // Each unpaired match is a request of its own, but may be one of the certain matches.
            let request_count = count.saturating_sub(match tests_spans {
                // A loss leaves no call certain. Each duplicate has another part.
                true => duplicate_count.min(*count / 2),
                false => duplicate_count.min(certain_count),
            });
            *count = certain_count.max(request_count.saturating_sub(doubtful_count));
        }
        Ok(())
    }

    /// `summary` is that of `request`.
    async fn count_certain_matches(
        &mut self,
        client: &Client,
        request: &Request,
        summary: &Summary,
    ) -> Result<Counts, String> {
        if self.group_names.is_empty() {
            return Ok(Counts::from([(
                Group::new(),
                summary.get_count_bounds().min,
            )]));
        }
        let mut certain_request = request.clone();
        certain_request.options.only_certain = true;
        let (counts, summary) = count_matches(client, &certain_request).await?;
        self.add_caveats(&summary);
        Ok(counts)
    }

    /// Lowers `min_counts` by the `unsettled_count` running requests that a wrong clock has put into the window.
    async fn remove_unsettled_matches(
        &mut self,
        client: &Client,
        request: &Request,
        summary: &Summary,
        unsettled_count: u64,
    ) -> Result<(), String> {
        if unsettled_count == 0 {
            return Ok(());
        }
        let certain_counts = self.count_certain_matches(client, request, summary).await?;
        for (group, count) in &mut self.min_counts {
            let certain_count = certain_counts.get(group).copied().unwrap_or(0);
            *count = (count.saturating_sub(unsettled_count)).max(certain_count.min(*count));
        }
        (self.causes).push("some matches are newer than settle, since a clock is wrong".to_owned());
        Ok(())
    }

    /// Raises `max_counts` to the `counts` by a clock that is `lead` behind the server's.
    fn add_other_counts(&mut self, counts: Counts, lead: Micros) {
        for (group, count) in counts {
            let max_count = self.max_counts.entry(group).or_default();
            *max_count = count.max(*max_count);
        }
        let seconds = lead / SECOND;
        (self.causes).push(format!(
            "the server's clock is {seconds} s ahead of the coordinator's"
        ));
    }

    /// Takes the targets of `node_shares` from all matches of the pattern, since a loss can move those that the
    /// filters of `grouping` leave out into the count.
    async fn add_unselected_matches(
        &mut self,
        client: &Client,
        request: &Request,
        statement: &Statement,
        grouping: &Grouping,
    ) {
        let mut request = request.clone();
        request.options.group_filters.clear();
        let sample = sample_matches(client, &request, statement, grouping, self).await;
        let (Some(sample), Some(shares)) = (sample, &mut self.node_shares) else {
            self.node_shares = None;
            return;
        };
        self.ungrouped_total = sample.total;
        for (node, share) in sample.estimate_shares(sample.total, true) {
            let own = shares.entry(node).or_default();
            (own.targets, own.hidden_count) = (share.targets, share.hidden_count);
        }
    }

    /// If all losses are deletions, raises `min_counts` to the matches that began after the last of them.
    async fn restore_later_matches(
        &mut self,
        client: &Client,
        request: &Request,
    ) -> Result<(), String> {
        let is_needed = self.min_counts != self.max_counts;
        let Some(end) = self.find_end_of_losses().filter(|_| is_needed) else {
            return Ok(());
        };
        let margin = request.options.margin;
        let needs_margin = self.early_negation_time > Some(end.saturating_sub(margin));
        let reach = if needs_margin {
            margin.max(self.reach)
        } else {
            self.reach
        };
        if end.saturating_add(reach) >= self.until {
            return Ok(());
        }
        let mut later_counts = self.max_counts.clone();
        if end.saturating_add(reach) > self.since {
            let mut later_request = request.clone();
            later_request.window.since = end + reach;
            let (counts, summary) = count_matches(client, &later_request).await?;
            later_counts = counts;
            self.add_caveats(&summary);
        }
        if self.find_end_of_losses() == Some(end) {
            for (group, count) in &mut self.min_counts {
                let later_count = later_counts.get(group).copied().unwrap_or(0);
                *count = later_count.min(self.max_counts[group]).max(*count);
            }
        }
        Ok(())
    }

    /// `None` unless there are losses, and all are deletions.
    fn find_end_of_losses(&self) -> Option<Micros> {
        let mut losses = self.losses.values().flatten();
        let has_only_deletions = losses.all(|loss| matches!(loss, Loss::Deletion(..)));
        (self.deletion_end).filter(|_| has_only_deletions && self.truncation.is_none())
    }

    pub(super) fn add_caveats(&mut self, summary: &Summary) {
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
        let deletions = self
            .losses
            .values()
            .flatten()
            .filter_map(|loss| match loss {
                Loss::Deletion(window, _) => Some(*window),
                Loss::Node | Loss::Gap(..) => None,
            });
        // Like the gap of a terminated node, that window has the time of a shutdown.
        let expired_end =
            (summary.coverage.expired_window).map(|it| it.until.saturating_sub(SHUTDOWN_DURATION));
        let ends = deletions.map(|window| window.until).chain(expired_end);
        self.deletion_end = self.deletion_end.max(ends.max());
        self.may_lack_matches |= self.is_inexact || self.has_deleted_time();
    }

    /// Whether a match of the window may have had an event in a deleted log.
    pub fn has_deleted_time(&self) -> bool {
        self.deletion_end > Some(self.since.saturating_sub(self.reach))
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
    grouping: &Grouping,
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
            sample.add_trace(
                trace,
                statement,
                observation.has_movable_groups.then_some(grouping),
            );
        }
    };
    let summary = run_request(client, &request, add_trace).await.ok()?;
    let has_traces = summary.returned > 0 || summary.status != Status::Truncated;
    sample.total = summary.count.total;
    sample.lost_nodes = observation.list_later_losses(&summary);
    sample.nodes.extend(sample.lost_nodes.clone());
    has_traces.then_some(sample)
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
    let request = derive_request(request, Operation::Stats { filter, aggregate }, window);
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
