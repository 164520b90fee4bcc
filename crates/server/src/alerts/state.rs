//! Decides from each observation which of a rule's alerts fire. No I/O.

use super::observation::{Group, Observation};
use insitu_client::saved_queries::{AlertRule, Condition};
use insitu_model::coverage::NodeStatus;
use insitu_query::Micros;
use insitu_query::time::{DAY, Window};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Group values come from logs, so their number has no bound.
const MAX_FIRING_GROUPS: usize = 1_000;
/// A `<` condition counts 0 for a group that it has seen within this long.
const GROUP_MEMORY: Micros = DAY;
const MAX_KNOWN_GROUPS: usize = 10_000;
const NAMED_NODE_COUNT: usize = 5;

#[derive(Default)]
pub(crate) struct AlertState {
    pub firing: BTreeMap<Group, FiringAlert>,
    pub group_names: Vec<String>,
    /// Why `InsituCoverage` fires.
    pub problem: Option<String>,
    /// Of the last evaluation that had a result.
    pub last_result: Option<ResultFigures>,
    /// When each group last had matches.
    known_groups: BTreeMap<Group, Micros>,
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
    /// `None` if any node may have had its matches.
    matching_nodes: Option<BTreeSet<String>>,
    /// The count was reached although these had failed in this way.
    failed_nodes: BTreeMap<String, NodeStatus>,
}

impl FiringAlert {
    /// Those that had its matches, and have failed since.
    fn list_lost_nodes<'a>(
        &'a self,
        observation: &'a Observation,
    ) -> impl Iterator<Item = &'a String> {
        let is_lost = |(node, status): &(&String, &NodeStatus)| {
            self.failed_nodes.get(*node) != Some(*status)
                && (self.matching_nodes.as_ref()).is_none_or(|nodes| nodes.contains(*node))
        };
        observation
            .failed_nodes
            .iter()
            .filter(is_lost)
            .map(|(node, _)| node)
    }
}

impl AlertState {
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
        (self.firing).retain(|_, alert| now - alert.confirmed < rule.hold);
        let previous = std::mem::replace(&mut self.problem, problem);
        self.problem.clone().filter(|_| previous.is_none())
    }

    /// Returns the problem.
    fn apply_observation(
        &mut self,
        rule: &AlertRule,
        observation: &Observation,
        now: Micros,
    ) -> Option<String> {
        let (failed_count, node_count) = (
            observation.failed_nodes.len(),
            observation.searched_node_count,
        );
        let coverage = node_count.saturating_sub(failed_count) as f64 / node_count.max(1) as f64;
        self.last_result = Some(ResultFigures {
            time: now,
            count: observation.total,
            coverage,
        });
        self.group_names.clone_from(&observation.group_names);
        if matches!(rule.condition, Condition::Below(_)) {
            self.remember_groups(observation, now);
        }
        let counted_groups = (observation.counts.keys()).chain(observation.undecided_counts.keys());
        let groups = counted_groups
            .chain(self.firing.keys())
            .chain(self.known_groups.keys());
        let get_count = |group: &Group| observation.counts.get(group).copied().unwrap_or(0);
        let mut groups = Vec::from_iter(BTreeSet::from_iter(groups).into_iter().cloned());
        groups.sort_by_cached_key(|group| {
            (!self.firing.contains_key(group), Reverse(get_count(group)))
        });
        let (mut is_undecided, mut is_over_limit) = (false, false);
        for group in groups {
            match self.decide_condition(rule.condition, &group, observation) {
                Some(true)
                    if self.firing.len() >= MAX_FIRING_GROUPS
                        && !self.firing.contains_key(&group) =>
                {
                    is_over_limit = true
                }
                Some(true) => self.confirm_alert(get_count(&group), group, observation, now),
                Some(false) => drop(self.firing.remove(&group)),
                None => is_undecided = true,
            }
        }
        let cause = match &observation.truncation {
            Some(reason) => format!("the result is truncated: {reason}"),
            None if is_undecided => "the condition cannot be decided without all logs".to_owned(),
            None if coverage < rule.min_coverage => "the coverage is below min_coverage".to_owned(),
            None if is_over_limit => format!(
                "over {MAX_FIRING_GROUPS} groups meet the condition, and the others have no alert"
            ),
            None => return None,
        };
        let names = Vec::from_iter(
            observation
                .failed_nodes
                .keys()
                .take(NAMED_NODE_COUNT)
                .map(String::as_str),
        );
        Some(match failed_count {
            0 => cause,
            _ => format!(
                "{cause}; {failed_count} of {node_count} nodes are missing or partial, such as {}",
                names.join(", ")
            ),
        })
    }

    fn remember_groups(&mut self, observation: &Observation, now: Micros) {
        (self.known_groups).retain(|_, last_seen| now - *last_seen < GROUP_MEMORY);
        for group in observation.counts.keys() {
            if self.known_groups.len() < MAX_KNOWN_GROUPS || self.known_groups.contains_key(group) {
                self.known_groups.insert(group.clone(), now);
            }
        }
    }

    /// `None` if what the result lacks may change the answer.
    fn decide_condition(
        &self,
        condition: Condition,
        group: &Group,
        observation: &Observation,
    ) -> Option<bool> {
        let count = observation.counts.get(group).copied().unwrap_or(0);
        let max_count = observation
            .undecided_counts
            .get(group)
            .copied()
            .unwrap_or(count);
        let is_met = condition.is_met(count);
        let needs_more_logs = match condition {
            // A count is a lower bound.
            Condition::Above(_) if is_met => return Some(true),
            Condition::Below(_) if !is_met => return Some(false),
            Condition::Above(_) => (self.firing.get(group))
                .is_some_and(|alert| alert.list_lost_nodes(observation).next().is_some()),
            Condition::Below(_)
                if !self.known_groups.contains_key(group)
                    && !observation.counts.contains_key(group) =>
            {
                return Some(false);
            }
            Condition::Below(_) => !observation.is_exact,
        };
        let is_decided = !needs_more_logs
            && observation.truncation.is_none()
            && condition.is_met(max_count) == is_met;
        is_decided.then_some(is_met)
    }

    fn confirm_alert(&mut self, count: u64, group: Group, observation: &Observation, now: Micros) {
        let matching_nodes = observation.matching_nodes.as_ref();
        let mut alert = FiringAlert {
            started: now,
            confirmed: now,
            count,
            window: Window {
                since: observation.since,
                until: observation.until,
            },
            matching_nodes: matching_nodes
                .and_then(|nodes| nodes.get(&group).or(nodes.get(&Group::new())).cloned()),
            failed_nodes: observation.failed_nodes.clone(),
        };
        if let Some(previous) = self.firing.get(&group) {
            alert.started = previous.started;
            for node in previous.list_lost_nodes(observation) {
                alert.failed_nodes.remove(node);
                if let Some(nodes) = &mut alert.matching_nodes {
                    nodes.insert(node.clone());
                }
            }
        }
        self.firing.insert(group, alert);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_client::saved_queries::parse_rules;
    use insitu_query::time::{HOUR, MINUTE};

    fn parse_rule(condition: &str) -> AlertRule {
        let text = format!("[[query]]\nname = 'q'\nsearch = '*'\nalert.condition = '{condition}'");
        parse_rules(&text).unwrap().remove(0).alert.unwrap()
    }

    /// One of 1,000 nodes. Each of `counts` is a group, its count and the node that has the matches.
    fn observe(
        counts: &[(&str, u64, &str)],
        missing_nodes: &[&str],
    ) -> Result<Observation, String> {
        let create_group = |name: &str| vec![Some(name.to_owned())];
        let nodes = counts
            .iter()
            .map(|(group, _, node)| (create_group(group), BTreeSet::from([node.to_string()])));
        Ok(Observation {
            counts: (counts.iter())
                .map(|(group, count, _)| (create_group(group), *count))
                .collect(),
            is_exact: missing_nodes.is_empty(),
            searched_node_count: 1_000,
            failed_nodes: (missing_nodes.iter())
                .map(|node| (node.to_string(), NodeStatus::Missing))
                .collect(),
            matching_nodes: Some(nodes.collect()),
            ..Observation::default()
        })
    }

    /// Each step is a time, its result, the groups that then fire, and whether there is a problem.
    #[track_caller]
    fn check_steps(condition: &str, steps: Vec<(Micros, Result<Observation, String>, &str, bool)>) {
        let (rule, mut state) = (parse_rule(condition), AlertState::default());
        for (time, result, expected_groups, has_problem) in steps {
            state.apply_result(&rule, result, time);
            let groups = String::from_iter(state.firing.keys().flatten().flatten().cloned());
            assert_eq!(
                (groups.as_str(), state.problem.is_some()),
                (expected_groups, has_problem),
                "at {time}"
            );
        }
    }

    #[test]
    fn only_a_node_with_its_matches_holds_an_alert() {
        check_steps(
            "count > 5",
            vec![
                (
                    0,
                    observe(&[("x", 9, "a"), ("y", 9, "b"), ("z", 5, "b")], &["c"]),
                    "xy",
                    false,
                ),
                (1, observe(&[], &["a", "c"]), "x", true),
                (2, Err("no coordinator".into()), "x", true),
                (3, observe(&[("x", 9, "b")], &["a"]), "x", false),
                (4, observe(&[], &["a"]), "x", true),
                (5, observe(&[], &["c"]), "", false),
                (6, observe(&[("x", 9, "a")], &[]), "x", false),
                (59 * MINUTE, observe(&[], &["a"]), "x", true),
                (2 * HOUR, observe(&[], &["a"]), "", true),
                (3 * HOUR, observe(&[], &["a"]), "", false),
            ],
        );
    }

    #[test]
    fn a_low_count_needs_all_nodes_and_a_silent_group_counts_zero() {
        check_steps(
            "count < 5",
            vec![
                (0, observe(&[("x", 9, "a"), ("y", 9, "b")], &[]), "", false),
                (1, observe(&[("y", 9, "b")], &["a"]), "", true),
                (2, observe(&[("y", 9, "b")], &[]), "x", false),
                (3, observe(&[("y", 9, "b")], &["c"]), "x", true),
                (
                    4,
                    observe(&[("x", 5, "a"), ("y", 9, "b")], &["c"]),
                    "",
                    false,
                ),
                (5, observe(&[("y", 9, "b")], &[]), "x", false),
                (2 * DAY, observe(&[("y", 9, "b")], &[]), "", false),
            ],
        );
    }

    #[test]
    fn absences_that_rest_on_a_gap_neither_fire_nor_resolve() {
        let observe_undecided = || {
            observe(&[("x", 9, "a")], &["c"]).map(|observation| Observation {
                undecided_counts: observation.counts,
                counts: BTreeMap::new(),
                ..observation
            })
        };
        check_steps(
            "count >= 1",
            vec![
                (0, observe_undecided(), "", true),
                (1, observe(&[("x", 9, "a")], &[]), "x", false),
                (2, observe_undecided(), "x", true),
            ],
        );
    }
}
