//! Real agents in the middle of an upgrade.

use crate::cause_routes::Server;
use crate::partial_answers::{RELAY_PLAN, build_queries, create_logs, get_node_state, list_nodes};
use crate::support::{FLEET_START, Fixture, share_machine};
use insitu_protocol::{BASE_LEVEL, FEATURE_LEVEL};
use insitu_query::time::SECOND;
use insitu_testkit::answer::NodeStatus;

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
fn agent_below_the_base_level_is_named_and_coordinates_nothing() {
    let _machine = share_machine();
    let logs = create_logs(&list_nodes(2), 10);
    let setting = format!("simulated_feature_level = {}", BASE_LEVEL - 1);
    logs.write_settings("host-0", &setting).unwrap();
    let fixture = Fixture::start_scripted(&logs);
    for query in build_queries(&[]) {
        let answer = fixture.check_claims(&query);
        let state = get_node_state(&answer, "host-0");
        assert_eq!(state, (NodeStatus::Missing, Some("version")), "{query}");
    }
}

#[test]
fn only_loki_queries_with_a_computed_label_need_its_level() {
    let _machine = share_machine();
    let logs = create_logs(&list_nodes(2), 10);
    (logs.write_settings("host-0", "simulated_feature_level = 3")).unwrap();
    let fixture = Fixture::start_scripted(&logs);
    let server = Server::start(&fixture.cluster.client);
    let start = FLEET_START / SECOND - 60;
    for (query, needs_level) in [
        (r#"{} | json | line_format "{{.msg}}""#, false),
        (r#"{} |= "" | message=~".+" or size > 5"#, false),
        (
            "sum by (level) (count_over_time({} | json | drop __error__ | keep node [1m]))",
            false,
        ),
        (r#"{} |= "work""#, true),
        (r#"{} | json | absent="""#, true),
        ("sum by (msg) (count_over_time({} | json [1m]))", true),
        ("sum(sum_over_time({} | unwrap duration(took) [1m]))", true),
    ] {
        let encoded = String::from_iter(query.bytes().map(|byte| format!("%{byte:02x}")));
        let window = format!("start={start}&end={}&step=60", start + 120);
        let text = server.fetch_text(&format!(
            "/loki/api/v1/query_range?query={encoded}&{window}"
        ));
        assert_eq!(
            text.contains("needs feature level 4"),
            needs_level,
            "{query}: {text}"
        );
        assert_eq!(
            text.contains("not covered: host-0"),
            needs_level,
            "{query}: {text}"
        );
    }
}
