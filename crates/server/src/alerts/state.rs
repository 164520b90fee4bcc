//! Decides from each observation which of a rule's alerts fire. No I/O.

use super::baselines::{AddedMatches, Baselines};
use super::losses::Evidence;
use super::observation::{Group, History, Observation};
use insitu_client::saved_queries::{AlertRule, Condition, Parameter};
use insitu_query::Micros;
use insitu_query::time::{DAY, Window};
use insitu_trust::includes_groups;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Group values come from logs, so their number has no bound.
const MAX_FIRING_GROUPS: usize = 1_000;
/// A `<` condition counts 0 for a group that it has seen within this long.
const GROUP_MEMORY: Micros = DAY;
/// More than one result has.
const MAX_KNOWN_GROUPS: usize = 100_000;

#[derive(Default)]
pub(crate) struct AlertState {
    pub firing: BTreeMap<Group, FiringAlert>,
    pub group_names: Vec<String>,
    /// Those of the evaluations that the state comes from. `None` if they could read all logs.
    pub(super) access_groups: Option<Vec<String>>,
    /// Why `InsituCoverage` fires.
    pub problem: Option<String>,
    /// Of the last evaluation that had a result.
    pub last_result: Option<ResultFigures>,
    /// Of the rule's query.
    pub(super) parameters: Vec<Parameter>,
    /// When each group last had matches.
    pub(super) known_groups: BTreeMap<Group, Micros>,
    /// Since when each group has met a `<` condition in the logs that remain, while only deleted logs put that in doubt.
    pub(super) low_count_starts: BTreeMap<Group, Micros>,
    pub(super) baselines: Baselines,
    /// See [`Observation::early_negation_time`].
    pub(super) early_negation_time: Option<Micros>,
    /// Since when each window has had the time of a deleted log.
    pub(super) deletions_start: Option<Micros>,
    /// That is longer than one deletion stays in the window.
    pub(super) has_constant_deletions: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct ResultFigures {
    pub time: Micros,
    pub count: u64,
    /// The fraction of the searched nodes that were complete.
    pub coverage: f64,
}

pub(crate) struct FiringAlert {
    pub started: Micros,
    /// When the condition was last seen to hold, with `count` in `window`.
    pub confirmed: Micros,
    pub count: u64,
    pub window: Window,
    /// It includes the matches that are dated after `window`.
    pub link_end: Micros,
    pub(super) evidence: Arc<Evidence>,
}

impl FiringAlert {
    /// Those that decided its matches, and have lost logs since.
    fn list_lost_nodes<'a>(&self, observation: &'a Observation) -> Vec<&'a String> {
        observation.list_lost_nodes(&self.evidence, self.window.until)
    }
}

/// Whether a group meets the condition.
#[derive(Clone, Copy, PartialEq)]
enum Decision {
    Met,
    NotMet,
    /// What the result lacks may change the answer.
    Undecided,
    /// Only deleted logs may change the answer, and those do not return.
    MetInRemainingLogs,
}

/// By the group whose nodes it has, and the lost nodes that it keeps. All groups of a pattern have the same nodes.
type SharedEvidence = BTreeMap<(Group, Vec<String>), Arc<Evidence>>;

impl AlertState {
    pub(super) fn get_history(&self) -> History {
        History {
            early_negation_time: self.early_negation_time,
            has_constant_deletions: self.has_constant_deletions,
        }
    }

    /// Adapts the state to the query's `parameters`. An edit during an outage ends no alert whose groups stay the same.
    pub fn set_parameters(&mut self, parameters: &[Parameter]) {
        let has_changed = |is_compared: fn(&str) -> bool| {
            let is_compared = |(name, _): &&Parameter| is_compared(name);
            !(self.parameters.iter().filter(is_compared)).eq(parameters.iter().filter(is_compared))
        };
        if has_changed(|name| name == "by") {
            *self = AlertState::default();
        } else if has_changed(|name| ["query", "nodes", "extract", "key", "group"].contains(&name))
        {
            // The new query may leave out any of them.
            self.known_groups.clear();
        }
        self.parameters = parameters.to_vec();
    }

    /// Forgets what earlier evaluations have seen, unless `access_groups` include all of theirs.
    pub fn set_access_groups(&mut self, access_groups: Option<Vec<String>>) {
        if !includes_groups(access_groups.as_deref(), self.access_groups.as_deref()) {
            *self = AlertState {
                parameters: std::mem::take(&mut self.parameters),
                ..AlertState::default()
            };
        }
        self.access_groups = access_groups;
    }

    /// Returns the problem, if there was none before.
    pub fn apply_result(
        &mut self,
        rule: &AlertRule,
        result: Result<Observation, String>,
        now: Micros,
    ) -> Option<String> {
        let problem = match result {
            Ok(observation) => self.apply_observation(rule, &observation, now),
            Err(error) => Some(format!("the query failed: {error}")),
        };
        self.remove_expired_alerts(rule, now);
        let previous = std::mem::replace(&mut self.problem, problem);
        self.problem.clone().filter(|_| previous.is_none())
    }

    pub fn remove_expired_alerts(&mut self, rule: &AlertRule, now: Micros) {
        (self.firing).retain(|_, alert| now - alert.confirmed < rule.hold);
    }

    /// Returns the problem.
    fn apply_observation(
        &mut self,
        rule: &AlertRule,
        observation: &Observation,
        now: Micros,
    ) -> Option<String> {
        let node_count = observation.searched_node_count;
        let complete_count = node_count.saturating_sub(observation.failed_node_count);
        // A result to which no node has contributed does not state the credential's groups.
        let has_matches = observation.max_counts.values().any(|count| *count > 0);
        if complete_count > 0 || has_matches || observation.access_groups.is_some() {
            self.set_access_groups(observation.access_groups.clone());
        }
        let coverage = complete_count as f64 / node_count.max(1) as f64;
        self.last_result = Some(ResultFigures {
            time: now,
            count: observation.total,
            coverage,
        });
        self.group_names.clone_from(&observation.group_names);
        self.early_negation_time = observation.early_negation_time;
        let added = self.baselines.add_observation(observation, rule.hold, now);
        let has_unknown_groups = match rule.condition {
            Condition::Below(_) => !self.remember_groups(observation, &added, now),
            Condition::Above(_) => {
                self.known_groups.clear();
                false
            }
        };
        let length = observation.until.saturating_sub(observation.since);
        self.deletions_start =
            (observation.has_deleted_time()).then(|| self.deletions_start.unwrap_or(now));
        let max_duration = length
            .saturating_add(observation.reach.saturating_mul(2))
            .min(rule.hold);
        self.has_constant_deletions = self
            .deletions_start
            .is_some_and(|start| now - start > max_duration);
        let groups = (observation.max_counts.keys())
            .chain(self.firing.keys())
            .chain(self.known_groups.keys());
        let mut groups = Vec::from_iter(BTreeSet::from_iter(groups).into_iter().cloned());
        groups.sort_by_cached_key(|group| {
            (
                !self.firing.contains_key(group),
                Reverse(observation.get_min_count(group)),
            )
        });
        let previous_starts = std::mem::take(&mut self.low_count_starts);
        let mut shared_evidence = SharedEvidence::new();
        let (mut is_undecided, mut is_over_limit) = (false, false);
        for group in groups {
            let mut decision = self.decide_condition(rule, &group, observation, &added);
            is_undecided |= !matches!(decision, Decision::Met | Decision::NotMet);
            let previous_start = previous_starts.get(&group).copied();
            // A failed node leaves the wait running, unless the count is high without it.
            if decision == Decision::Undecided
                && rule.condition.is_met(observation.get_max_count(&group))
                && let Some(start) = previous_start
            {
                self.low_count_starts.insert(group.clone(), start);
            }
            if decision == Decision::MetInRemainingLogs {
                let start = previous_start.unwrap_or(now);
                self.low_count_starts.insert(group.clone(), start);
                // By then a single deletion has left the window, so this is retention, which has no end.
                if self.firing.contains_key(&group) || now - start >= rule.hold.max(length.min(DAY))
                {
                    decision = Decision::Met;
                }
            }
            match decision {
                Decision::Met
                    if self.firing.len() >= MAX_FIRING_GROUPS
                        && !self.firing.contains_key(&group) =>
                {
                    is_over_limit = true
                }
                Decision::Met => self.confirm_alert(group, observation, now, &mut shared_evidence),
                Decision::NotMet => drop(self.firing.remove(&group)),
                Decision::Undecided | Decision::MetInRemainingLogs => {}
            }
        }
        let cause = match &observation.truncation {
            Some(reason) => format!("the result is truncated: {reason}"),
            None if node_count == 0 => "no node is searched".to_owned(),
            None if is_undecided => "the condition cannot be decided without all logs".to_owned(),
            None if coverage < rule.min_coverage => "the coverage is below min_coverage".to_owned(),
            None if is_over_limit => format!(
                "over {MAX_FIRING_GROUPS} groups meet the condition, and the others have no alert"
            ),
            None if has_unknown_groups => format!(
                "over {MAX_KNOWN_GROUPS} groups had matches within a day, and the others have no alert if their matches end"
            ),
            None => return None,
        };
        Some([&[cause][..], &observation.causes].concat().join("; "))
    }

    /// Returns whether the limit has allowed all.
    fn remember_groups(
        &mut self,
        observation: &Observation,
        added: &AddedMatches,
        now: Micros,
    ) -> bool {
        (self.known_groups).retain(|group, last_seen| {
            now - *last_seen < GROUP_MEMORY && !observation.is_of_removed_node(group)
        });
        // A node that failed before the baselines may also have moved matches to a group that has none on all logs.
        let accepts_new_groups = !(observation.has_movable_groups && observation.is_inexact);
        let mut has_all_groups = true;
        let settled_counts = observation.settled_counts.as_ref();
        for (group, &count) in settled_counts.unwrap_or(&observation.max_counts) {
            let is_known = self.known_groups.contains_key(group);
            let includes_deleted_time = settled_counts.is_some() && self.has_constant_deletions;
            let max_count = count.max(observation.get_max_count(group));
            let may_be_empty = includes_deleted_time && !is_known && group.contains(&None)
                || count > 0 && added.compute_max_count(group, max_count) >= max_count;
            if may_be_empty || !(is_known || accepts_new_groups) {
                continue;
            }
            if is_known || self.known_groups.len() < MAX_KNOWN_GROUPS {
                self.known_groups.insert(group.clone(), now);
            } else {
                has_all_groups = false;
            }
        }
        has_all_groups
    }

    fn decide_condition(
        &self,
        rule: &AlertRule,
        group: &Group,
        observation: &Observation,
        added: &AddedMatches,
    ) -> Decision {
        let (min_count, max_count) = (
            observation.get_min_count(group),
            observation.get_max_count(group),
        );
        let own_count = min_count.saturating_sub(added.compute_max_count(group, max_count));
        let (condition, alert) = (rule.condition, self.firing.get(group));
        let is_truncated = observation.truncation.is_some();
        match condition {
            Condition::Above(_) => {
                let count = if alert.is_some() {
                    min_count
                } else {
                    own_count
                };
                // Some node of a large fleet is always missing, so only those that decided the alert count.
                let has_lost_node =
                    || alert.is_some_and(|alert| !alert.list_lost_nodes(observation).is_empty());
                if condition.is_met(count) {
                    Decision::Met
                } else if condition.is_met(max_count) || is_truncated || has_lost_node() {
                    Decision::Undecided
                } else {
                    Decision::NotMet
                }
            }
            Condition::Below(_) => {
                // A pattern's group may have only running requests, or only matches that have lost an event.
                let is_known = self.known_groups.contains_key(group)
                    || own_count > 0 && observation.settled_counts.is_none();
                let is_inexact = observation.is_inexact || observation.searched_node_count == 0;
                let may_be_new = !is_known && observation.may_lack_matches && own_count > 0;
                if !condition.is_met(own_count) {
                    Decision::NotMet
                } else if !condition.is_met(max_count) || is_truncated || is_inexact || may_be_new {
                    Decision::Undecided
                } else if !is_known {
                    Decision::NotMet
                } else if observation.may_lack_matches {
                    Decision::MetInRemainingLogs
                } else {
                    Decision::Met
                }
            }
        }
    }

    fn confirm_alert(
        &mut self,
        group: Group,
        observation: &Observation,
        now: Micros,
        shared_evidence: &mut SharedEvidence,
    ) {
        let previous = self.firing.get(&group);
        let lost_nodes = previous.map_or_else(Vec::new, |it| it.list_lost_nodes(observation));
        let (node_group, nodes) = (observation.matching_nodes.as_ref())
            .and_then(|nodes| (nodes.get_key_value(&group)).or(nodes.get_key_value(&Group::new())))
            .unzip();
        let key = (
            node_group.cloned().unwrap_or_default(),
            lost_nodes.iter().copied().cloned().collect(),
        );
        let evidence = shared_evidence.entry(key).or_insert_with(|| {
            let mut evidence = Evidence::new(nodes, &observation.losses);
            if let Some(previous) = previous.map(|previous| &previous.evidence) {
                (lost_nodes.iter()).for_each(|node| evidence.keep_lost_node(node, previous));
            }
            Arc::new(evidence)
        });
        let alert = FiringAlert {
            started: previous.map_or(now, |previous| previous.started),
            confirmed: now,
            count: observation.get_min_count(&group),
            window: Window {
                since: observation.since,
                until: observation.until,
            },
            link_end: (observation.newest_match_time)
                .map_or(observation.until, |time| time.saturating_add(1)),
            evidence: evidence.clone(),
        };
        self.firing.insert(group, alert);
    }
}

#[cfg(test)]
mod fault_tests;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod timeline_tests;
