//! Generated fleets with a steady load: a fault neither starts nor ends an alert, and a deletion holds none for long.

use super::tests::parse_rule;
use super::*;
use crate::alerts::losses::{Loss, Losses};
use crate::alerts::sample::NodeShares;
use crate::alerts::state_file::{StateFile, encode_state};
use insitu_query::time::{HOUR, MINUTE};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const NODE_COUNT: usize = 8;
const WINDOW_LENGTH: Micros = 5 * MINUTE;

/// Each event has its node, whether it matches the step, and its value of `by`. The first remaining value is the group.
type Trace = Vec<(String, bool, Option<String>)>;

fn generate_traces(random: &mut StdRng) -> Vec<Trace> {
    let mut traces = Vec::new();
    for _ in 0..random.random_range(1..6) {
        let trace = Trace::from_iter((0..random.random_range(1..4)).map(|index| {
            let node = random.random_range(0..NODE_COUNT).to_string();
            let value = (random.random_bool(0.7)).then(|| random.random_range(0..4).to_string());
            (node, index == 0 || random.random_bool(0.5), value)
        }));
        let reversed = Trace::from_iter(trace.into_iter().rev());
        traces.extend(vec![reversed; random.random_range(1..9)]);
    }
    traces
}

/// The result at `now`, if every window has `traces`.
fn observe_traces(traces: &[Trace], losses: &Losses, now: Micros) -> Observation {
    let since = now - WINDOW_LENGTH;
    let is_lost = |node: &String| match losses.get(node).map(|losses| &losses[0]) {
        Some(Loss::Deletion(window, _)) => window.until > since,
        loss => loss.is_some(),
    };
    let (mut counts, mut shares, mut nodes) = (BTreeMap::new(), NodeShares::new(), BTreeSet::new());
    for trace in traces {
        let events = Vec::from_iter(trace.iter().filter(|(node, ..)| !is_lost(node)));
        if !events.iter().any(|(_, is_step, _)| *is_step) {
            continue;
        }
        let value = events.iter().find_map(|(.., value)| value.clone());
        *counts.entry(vec![value]).or_default() += 1;
        for node in BTreeSet::from_iter(events.iter().map(|(node, ..)| node)) {
            nodes.insert(node.clone());
            let is_movable = (events.iter()).any(|(other, is_step, _)| *is_step && other != node);
            shares.entry(node.clone()).or_default().movable_count += u64::from(is_movable);
        }
    }
    let failed_node_count = losses.values().filter(|it| it[0] == Loss::Node).count();
    Observation {
        since,
        until: now,
        min_counts: counts.clone(),
        max_counts: counts,
        may_lack_matches: losses.keys().any(is_lost),
        is_inexact: failed_node_count > 0,
        searched_node_count: 1_000,
        failed_node_count,
        losses: losses.clone(),
        has_movable_groups: true,
        node_shares: Some(shares),
        matching_nodes: Some([(Group::new(), nodes)].into()),
        ..Observation::default()
    }
}

#[test]
fn a_fault_neither_starts_nor_ends_an_alert() {
    let directory = tempfile::tempdir().unwrap();
    let file = StateFile::new(directory.path(), "server", "q");
    for seed in 0..2_000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let operator = if seed % 2 == 0 { '>' } else { '<' };
        let rule = parse_rule(&format!("count {operator} {}", random.random_range(1..12)));
        let traces = generate_traces(random);
        let (mut state, mut expected, mut losses) = <(AlertState, AlertState, Losses)>::default();
        let mut evaluate = |state: &mut AlertState, traces: &[Trace], losses: &Losses, now| {
            expected.apply_result(&rule, Ok(observe_traces(traces, &Losses::new(), now)), now);
            state.apply_result(&rule, Ok(observe_traces(traces, losses, now)), now);
            let [groups, expected] =
                [&*state, &expected].map(|it| Vec::from_iter(it.firing.keys()));
            assert_eq!(groups, expected, "seed {seed}, at {now}, with {losses:?}");
        };
        let times = &mut (0..).map(|minute| HOUR + minute * MINUTE);
        for now in times.take(20) {
            evaluate(&mut state, &traces, &losses, now);
            let node = random.random_range(0..NODE_COUNT).to_string();
            if losses.get(&node) == Some(&vec![Loss::Node]) {
                losses.remove(&node);
            } else if !losses.contains_key(&node) && random.random_bool(0.4) {
                let deletion = Loss::Deletion(
                    Window {
                        since: 0,
                        until: now,
                    },
                    None,
                );
                losses.insert(
                    node,
                    vec![if random.random_bool(0.7) {
                        Loss::Node
                    } else {
                        deletion
                    }],
                );
            }
            if seed < 20 && random.random_bool(0.2) {
                file.write_content(encode_state(&state)).unwrap();
                state = file.load_state().unwrap();
            }
        }
        // Once the deletions have left the window, another load has exactly its own alerts.
        losses.retain(|_, losses| losses[0] != Loss::Node);
        let (now, traces) = (times.nth(5).unwrap(), generate_traces(random));
        evaluate(&mut state, &traces, &losses, now);
        assert_eq!(state.problem, None, "seed {seed}");
    }
}
