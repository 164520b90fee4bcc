//! Real agents in the middle of an upgrade.

use crate::partial_answers::{RELAY_PLAN, build_queries, create_logs, get_node_state, list_nodes};
use crate::support::{ALL_TIME, Fixture, share_machine, start_cluster};
use insitu_protocol::FEATURE_LEVEL;
use insitu_testkit::answer::{NodeStatus, Status};
use insitu_testkit::{Operation, Query, ScriptedLogs};

#[test]
fn fleet_with_two_feature_levels_answers_whole_and_names_outdated_nodes() {
    let _machine = share_machine();
    let nodes = list_nodes(9);
    let logs = create_logs(&nodes, 90);
    let (outdated, upgraded) = nodes.split_at(4);
    let next_level = FEATURE_LEVEL + 1;
    for node in upgraded {
        let setting = format!("simulated_feature_level = {next_level}");
        logs.write_settings(node, &setting).unwrap();
    }
    let fixture = Fixture::start_scripted(&logs);
    let requirement = format!("--min-feature-level={next_level}");
    for arguments in [&[][..], &RELAY_PLAN] {
        for query in build_queries(arguments) {
            for coordinator in ["--coordinator=host-0", "--coordinator=host-8"] {
                fixture.check_query(&query.clone().with_arguments(&[coordinator]));
            }
            let answer = fixture.check_claims(&query.with_arguments(&[&requirement]));
            for node in &nodes {
                let is_named =
                    get_node_state(&answer, node) == (NodeStatus::Missing, Some("version"));
                assert_eq!(is_named, outdated.contains(node), "{node}");
            }
            let notice = format!(
                "host-0 and 3 more: this query needs feature level {next_level}; upgrade the agent"
            );
            assert!(answer.summary.notices.contains(&notice));
        }
    }
}

#[test]
fn result_is_partial_if_the_base_level_has_other_groups_or_negations() {
    let _machine = share_machine();
    let nodes = list_nodes(2);
    let count_by = |option| {
        Query::new(Operation::Stats { filter: "*".into() }, ALL_TIME).with_arguments(&[option])
    };
    for level in [1, FEATURE_LEVEL] {
        let logs = ScriptedLogs::new(&nodes).unwrap();
        let setting = format!("simulated_feature_level = {level}");
        logs.write_settings("host-0", &setting).unwrap();
        let id = ScriptedLogs::format_trace_id(1);
        for node in &nodes {
            let event =
                serde_json::json!({"msg": "work", "trace_id": id, "stack": "frame ".repeat(300)});
            crate::causes::write_log(logs.get_directory(), node, "app", [(0, event)].into_iter());
        }
        let cluster = start_cluster(logs.get_directory());
        for (query, differs) in [
            (Query::traces("{work} and not {end}", ALL_TIME), false),
            (Query::trace(&id, ALL_TIME), false),
            (count_by("--by=trace_id"), false),
            (count_by("--distinct=trace_id"), false),
            (count_by("--by=stack"), true),
            (count_by("--distinct=stack"), true),
            (count_by("--by=msg"), false),
            (Query::search("work -/health", ALL_TIME), true),
            (Query::search("work -health \"-/\"", ALL_TIME), false),
        ] {
            let expected = if differs && level == 1 {
                Status::Partial
            } else {
                Status::Complete
            };
            for coordinator in ["--coordinator=host-0", "--coordinator=host-1"] {
                let query = match query.operation.get_text().contains("-/health") {
                    true => query.clone(),
                    false => query.clone().with_arguments(&[coordinator]),
                };
                let summary = cluster.client.run_query(&query).unwrap().summary;
                assert_eq!(summary.status, expected, "{query} at level {level}");
            }
        }
    }
}
