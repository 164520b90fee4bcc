use super::*;
use crate::alerts::losses::Loss;
use crate::alerts::sample::NodeShare;
use crate::alerts::state_file::{StateFile, encode_state};
use insitu_client::saved_queries::parse_rules;
use insitu_model::coverage::GapReason;
use insitu_query::time::{HOUR, MINUTE};

pub(super) fn parse_rule(condition: &str) -> AlertRule {
    let text = format!("[[query]]\nname = 'q'\nsearch = '*'\nalert.condition = '{condition}'");
    parse_rules(&text).unwrap().remove(0).alert.unwrap()
}

/// One of 1,000 nodes. Each of `counts` is a group, its count and the node that has the matches.
fn observe(counts: &[(&str, u64, &str)], missing_nodes: &[&str]) -> Result<Observation, String> {
    let create_group = |name: &str| vec![Some(name.to_owned())];
    let nodes = counts
        .iter()
        .map(|(group, _, node)| (create_group(group), BTreeSet::from([node.to_string()])));
    let counts = (counts.iter()).map(|(group, count, _)| (create_group(group), *count));
    Ok(Observation {
        until: HOUR,
        min_counts: counts.clone().collect(),
        max_counts: counts.collect(),
        may_lack_matches: !missing_nodes.is_empty(),
        is_inexact: !missing_nodes.is_empty(),
        searched_node_count: 1_000,
        failed_node_count: missing_nodes.len(),
        losses: (missing_nodes.iter())
            .map(|node| (node.to_string(), vec![Loss::Node]))
            .collect(),
        matching_nodes: Some(nodes.collect()),
        ..Observation::default()
    })
}

/// Each step is a time, its result, the groups that then fire, and whether there is a problem. The steps
/// run once more with a restart after each.
#[track_caller]
fn check_steps(condition: &str, steps: Vec<(Micros, Result<Observation, String>, &str, bool)>) {
    let directory = tempfile::tempdir().unwrap();
    let file = StateFile::new(directory.path(), "server", "q");
    let (rule, mut states) = (parse_rule(condition), <[AlertState; 2]>::default());
    for (time, result, expected_groups, has_problem) in steps {
        for (index, state) in states.iter_mut().enumerate() {
            state.apply_result(&rule, result.clone(), time);
            let groups = String::from_iter(state.firing.keys().flatten().flatten().cloned());
            assert_eq!(
                (groups.as_str(), state.problem.is_some()),
                (expected_groups, has_problem),
                "at {time}, in state {index}"
            );
        }
        file.write_content(encode_state(&states[1])).unwrap();
        states[1] = file.load_state().unwrap();
    }
}

/// Like [`observe`], with `losses` on the node `a`.
fn observe_losses(counts: &[(&str, u64, &str)], losses: &[Loss]) -> Result<Observation, String> {
    let is_deletion = |loss: &Loss| matches!(loss, Loss::Deletion(..));
    observe(counts, &[]).map(|observation| Observation {
        may_lack_matches: true,
        is_inexact: !losses.iter().all(is_deletion),
        losses: [("a".to_owned(), losses.to_vec())].into(),
        ..observation
    })
}

fn build_deletion(since: Micros, until: Micros) -> Loss {
    Loss::Deletion(Window { since, until }, Some("app.log".into()))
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
            min_counts: BTreeMap::new(),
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

#[test]
fn only_a_further_loss_of_its_node_holds_an_alert() {
    let high = [("x", 9, "a")];
    let known = [
        Loss::Gap(GapReason::Damaged, Some("jobs.log".into())),
        build_deletion(0, MINUTE),
    ];
    let cases = [
        (
            Loss::Gap(GapReason::Unreadable, Some("app.log".into())),
            true,
        ),
        (Loss::Gap(GapReason::Damaged, Some("app.log".into())), true),
        (Loss::Gap(GapReason::Deadline, None), true),
        (Loss::Node, true),
        (build_deletion(0, 2 * MINUTE), true),
        (build_deletion(1, MINUTE), false),
        // It follows the window in which the matches were counted.
        (build_deletion(HOUR, 2 * HOUR), false),
    ];
    for (loss, is_held) in cases {
        let losses = [&known[..], &[loss]].concat();
        let held = if is_held { "x" } else { "" };
        check_steps(
            "count > 5",
            vec![
                (0, observe_losses(&high, &known), "x", false),
                (1, observe_losses(&high, &losses), "x", false),
                (2, observe_losses(&[], &losses), held, is_held),
                (3, observe_losses(&[], &known), "", false),
            ],
        );
    }
}

#[test]
fn a_deletion_starts_no_alert_and_retention_prevents_none() {
    let (high, low) = ([("x", 9, "a")], [("x", 1, "a")]);
    let deletion = [build_deletion(0, MINUTE)];
    check_steps(
        "count < 5",
        vec![
            (0, observe_losses(&high, &deletion), "", false),
            (1, observe_losses(&low, &deletion), "", true),
            (2, observe_losses(&high, &deletion), "", false),
            (HOUR, observe_losses(&low, &deletion), "", true),
            (2 * HOUR - 1, observe_losses(&low, &deletion), "", true),
            (2 * HOUR, observe_losses(&low, &deletion), "x", true),
            (4 * HOUR, observe_losses(&low, &deletion), "x", true),
            (5 * HOUR, observe_losses(&high, &deletion), "", false),
        ],
    );
}

#[test]
fn matches_that_lose_their_first_error_start_no_other_alert() {
    let observe_errors = |counts: &[(&str, u64, &str)], missing_nodes| {
        let shares = counts.iter().map(|&(_, movable_count, node)| {
            (
                node.to_owned(),
                NodeShare {
                    movable_count,
                    ..NodeShare::default()
                },
            )
        });
        observe(counts, missing_nodes).map(|observation| Observation {
            has_movable_groups: true,
            node_shares: Some(shares.collect()),
            ..observation
        })
    };
    check_steps(
        "count > 5",
        vec![
            (0, observe_errors(&[("x", 9, "a")], &[]), "x", false),
            (1, observe_errors(&[("y", 9, "b")], &["a"]), "x", true),
            (2, observe_errors(&[("y", 15, "b")], &["a"]), "xy", true),
        ],
    );
}

#[test]
fn a_group_past_the_limit_is_a_problem() {
    let (rule, mut state) = (parse_rule("count < 1"), AlertState::default());
    let names = Vec::from_iter((0..=MAX_KNOWN_GROUPS).map(|index| index.to_string()));
    let counts = Vec::from_iter(names.iter().map(|name| (name.as_str(), 1, "a")));
    assert_eq!(
        state.apply_result(&rule, observe(&counts[1..], &[]), 0),
        None
    );
    let problem = state.apply_result(&rule, observe(&counts, &[]), 1);
    assert!(problem.unwrap().contains("over 100000 groups"));
}

#[test]
fn an_edit_forgets_only_the_groups_that_it_may_leave_out() {
    let rule = parse_rule("count < 1");
    for (name, missing_nodes, expected_count) in [
        ("since", &[][..], 1),
        ("query", &[], 0),
        ("query", &["a"], 1),
    ] {
        let mut state = AlertState::default();
        state.apply_result(&rule, observe(&[("x", 1, "a")], &[]), 0);
        state.apply_result(&rule, observe(&[], &[]), 1);
        state.set_parameters(&[(name.into(), "5m".into())]);
        state.apply_result(&rule, observe(&[], missing_nodes), 2);
        assert_eq!(state.firing.len(), expected_count, "{name}");
    }
}

#[test]
fn only_a_narrower_credential_discards_the_state() {
    let (rule, mut state) = (parse_rule("count > 5"), AlertState::default());
    let list_groups = |names: &[&str]| Some(Vec::from_iter(names.iter().map(|it| it.to_string())));
    let observation = Observation {
        access_groups: list_groups(&["web"]),
        ..observe(&[("x", 9, "a")], &[]).unwrap()
    };
    state.apply_result(&rule, Ok(observation), 0);
    state.set_access_groups(list_groups(&["payments", "web"]));
    assert_eq!(state.firing.len(), 1);
    state.set_access_groups(list_groups(&["web"]));
    assert!(state.firing.is_empty() && state.last_result.is_none());
}

#[test]
fn a_failed_node_does_not_restart_the_wait_beside_retention() {
    let (low, deletion) = ([("x", 1, "a")], [build_deletion(0, MINUTE)]);
    check_steps(
        "count < 5",
        vec![
            (0, observe_losses(&low, &deletion), "", true),
            (30 * MINUTE, observe(&low, &["c"]), "", true),
            (HOUR, observe_losses(&low, &deletion), "x", true),
        ],
    );
}

#[test]
fn a_low_count_needs_a_searched_node_and_ends_with_its_machine() {
    let observe_nodes = |counts, present_nodes: &[&str]| {
        observe(counts, &[]).map(|observation| Observation {
            group_names: vec!["node".into()],
            searched_node_count: present_nodes.len(),
            present_nodes: (!present_nodes.is_empty())
                .then(|| present_nodes.iter().map(|it| it.to_string()).collect()),
            ..observation
        })
    };
    check_steps(
        "count < 1",
        vec![
            (
                0,
                observe_nodes(&[("a", 1, "a"), ("b", 1, "b")], &["a", "b"]),
                "",
                false,
            ),
            (1, observe_nodes(&[], &[]), "", true),
            (2, observe_nodes(&[], &["a", "b"]), "ab", false),
            (3, observe_nodes(&[], &["b"]), "b", false),
        ],
    );
}

#[test]
fn unpaired_requests_count_unless_the_lost_node_had_pairs() {
    for (node, expected_groups) in [("a", ""), ("c", "x")] {
        let share = NodeShare {
            paired_count: 10,
            ..NodeShare::default()
        };
        let healthy = observe(&[("x", 10, "b")], &[]).map(|observation| Observation {
            node_shares: Some([("a".to_owned(), share)].into()),
            ..observation
        });
        let doubled = observe(&[("x", 20, "b")], &[node]).map(|observation| Observation {
            max_split_count: 10,
            ..observation
        });
        let has_problem = expected_groups.is_empty();
        check_steps(
            "count > 15",
            vec![
                (0, healthy, "", false),
                (1, doubled, expected_groups, has_problem),
            ],
        );
    }
}

#[test]
fn a_total_outage_keeps_the_alerts_of_a_limited_credential() {
    let observe_limited = |counts, missing_nodes| {
        observe(counts, missing_nodes).map(|observation| Observation {
            access_groups: Some(vec!["web".into()]),
            ..observation
        })
    };
    let outage = observe(&[], &["a"]).map(|observation| Observation {
        searched_node_count: 1,
        ..observation
    });
    check_steps(
        "count > 5",
        vec![
            (0, observe_limited(&[("x", 9, "a")], &[]), "x", false),
            (1, outage, "x", true),
            (2, observe_limited(&[], &["a"]), "x", true),
        ],
    );
}

#[test]
fn a_group_of_a_pattern_needs_a_settled_match() {
    let observe_settled = |counts, settled| {
        let settled_counts = observe(settled, &[]).unwrap().max_counts;
        observe(counts, &[]).map(|observation| Observation {
            settled_counts: Some(settled_counts),
            ..observation
        })
    };
    let (old, both) = ([("x", 9, "a")], [("x", 9, "a"), ("y", 1, "a")]);
    check_steps(
        "count < 5",
        vec![
            (0, observe_settled(&both[..], &old[..]), "", false),
            (1, observe_settled(&old, &old), "", false),
            (2, observe_settled(&both, &both), "y", false),
            (3, observe_settled(&old, &old), "y", false),
        ],
    );
}
