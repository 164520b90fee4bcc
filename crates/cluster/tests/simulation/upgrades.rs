//! Fleets in the middle of an upgrade, and the recorded answers of an earlier release.

use crate::checker::check_answer;
use crate::fleet::*;
use crate::random_faults::draw_request;
use crate::revisions::{run_with_revisions, with_revisions};
use crate::store::{Event, format_trace_id};
use bytes::{Buf, BufMut, Bytes};
use insitu_cluster::Limits;
use insitu_model::aggregate::AggregateSpec;
use insitu_model::coverage::GapReason;
use insitu_model::record::Status;
use insitu_model::request::{Operation, Request};
use insitu_protocol::{BASE_LEVEL, FEATURE_LEVEL};
use insitu_query::time::SECOND;
use insitu_transport::Incoming;
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::time::Duration;
use tokio::sync::mpsc;

const NEXT_LEVEL: u32 = FEATURE_LEVEL + 1;

async fn start_mixed_fleet(node_count: usize, is_upgraded: impl Fn(usize) -> bool) -> Fleet {
    let mut fleet = Fleet::new(1, generate_events(1, node_count, 300), Limits::default());
    for index in (0..node_count).filter(|&index| is_upgraded(index)) {
        fleet.nodes[index].feature_level = NEXT_LEVEL;
    }
    fleet.start_agents().await
}

fn has_run_at_next_level(answer: &Answer) -> bool {
    let description = &answer.summary.plan.as_ref().unwrap().description;
    description.contains(&format!("feature level {NEXT_LEVEL}"))
}

#[test]
fn fleet_with_two_levels_answers_whole_at_the_lower_one() {
    let stages: [fn(usize) -> bool; 4] = [
        |node| node == 0,
        |node| node % 3 != 1,
        |node| node != 67,
        |_| true,
    ];
    for (stage, is_upgraded) in (0..).zip(stages) {
        simulate(async {
            let fleet = start_mixed_fleet(70, is_upgraded).await;
            let mut rng = StdRng::seed_from_u64(stage);
            for coordinator in 0..16 {
                let request = draw_request(&mut rng);
                let answer = fleet.run_query(coordinator % 4, &request).await;
                assert_eq!(answer.summary.status, Status::Complete, "{request:?}");
                check_answer(&fleet, &request, &answer);
            }
            let mut request = build_traces_request(FLAGSHIP);
            request.options.explain = true;
            let answer = fleet.run_query(0, &request).await;
            assert_eq!(has_run_at_next_level(&answer), (0..70).all(is_upgraded));
        });
    }
}

/// Node 3 is also a relay, which must not get the calls of the first revision.
#[test]
fn late_node_lowers_the_level_of_the_next_revision() {
    simulate(async {
        let fleet = start_mixed_fleet(70, |node| node != 3).await;
        fleet.slow_down_scans(3, Duration::from_secs(1));
        let mut request = with_revisions(build_traces_request(FLAGSHIP));
        request.options.explain = true;
        let revisions = run_with_revisions(&fleet, 0, &request).await;
        let (first, last) = (&revisions[0], revisions.last().unwrap());
        assert_eq!(crate::revisions::list_incomplete_nodes(first), [3]);
        assert!(has_run_at_next_level(first) && !has_run_at_next_level(last));
        assert_eq!(last.summary.status, Status::Complete);
    });
}

#[test]
fn query_that_needs_the_newer_level_names_the_nodes_that_lack_it() {
    simulate(async {
        // They include the first coordinators that the client tries, and every relay of one group.
        let is_outdated = |node: usize| node < 5 || node % 8 == 6;
        let fleet = start_mixed_fleet(70, |node| !is_outdated(node)).await;
        let outdated = (0..70).filter(|&node| is_outdated(node));
        let expected = Vec::from_iter(outdated.map(|node| (node, GapReason::Version)));
        for owner_count in [None, Some(4)] {
            let mut request = build_traces_request(FLAGSHIP);
            request.options.min_feature_level = NEXT_LEVEL;
            request.options.plan.owner_count = owner_count;
            let client = fleet.create_client("alice", 0..6);
            let answer = read_answer(client.run(request.clone())).await.unwrap();
            assert_eq!(answer.list_losses(), expected);
            check_answer(&fleet, &request, &answer);
            let notice = format!(
                "node-0 and 12 more: this query needs feature level {NEXT_LEVEL}; upgrade the agent"
            );
            assert_eq!(answer.summary.notices, [notice]);
            let client = fleet.create_client("alice", [0]);
            let error = read_answer(client.run(request)).await.err().unwrap();
            assert!(
                error.to_string().contains(&format!(
                    "node-0 (0): the agent has feature level {FEATURE_LEVEL}"
                )),
                "{error}"
            );
        }
    });
}

/// The logs that the golden answers were recorded from. They must not change.
fn list_recorded_events() -> Vec<Vec<Event>> {
    let mut events = vec![Vec::new(); 3];
    for trace in 0..4 {
        for (step, word) in ["retry", "retry", "error", "ok"].into_iter().enumerate() {
            let time = WINDOW.since + (10 * i64::from(trace) + step as i64) * SECOND;
            let node = if word == "ok" {
                2
            } else {
                (trace as usize + step) % 2
            };
            events[node].push(Event { time, trace, word });
        }
    }
    events
}

/// Each message that the coordinator sends for `request`, after its length.
async fn record_answer(fleet: &Fleet, request: &Request) -> Vec<u8> {
    fleet.switch.state.lock().client_messages = Some(Vec::new());
    read_answer(fleet.create_client("alice", [0]).run(request.clone()))
        .await
        .unwrap();
    let mut recording = Vec::new();
    for message in fleet.switch.state.lock().client_messages.take().unwrap() {
        recording.put_u32(message.len() as u32);
        recording.put(message);
    }
    recording
}

async fn replay_answer(fleet: &Fleet, request: &Request, mut recording: Bytes) -> Answer {
    let (listener, mut incoming) = mpsc::channel(1);
    fleet.switch.state.lock().listeners.insert(0, listener);
    let response = fleet.create_client("alice", [0]).run(request.clone());
    let Incoming { mut channel, .. } = incoming.recv().await.unwrap();
    while !recording.is_empty() {
        let length = recording.get_u32() as usize;
        channel
            .sender
            .send(recording.split_to(length))
            .await
            .unwrap();
    }
    read_answer(response).await.unwrap()
}

/// `INSITU_GOLDEN=add` records the answers that have no file. Delete a file only if no release has sent its messages.
#[test]
fn golden_answers_are_still_read_rightly() {
    let stats = Operation::Stats {
        filter: "retry".into(),
        aggregate: AggregateSpec::default(),
    };
    let lookup = Operation::Trace {
        trace_id: format_trace_id(2),
    };
    for (name, request) in [
        ("search", build_search_request("error", Some(3))),
        ("traces", build_traces_request(FLAGSHIP)),
        ("trace", build_request(lookup, Some(20))),
        ("stats", build_request(stats, Some(20))),
    ] {
        let path = format!("{}/tests/golden/{name}.answer", env!("CARGO_MANIFEST_DIR"));
        simulate(async {
            let fleet = Fleet::new(1, list_recorded_events(), Limits::default());
            let fleet = fleet.start_agents().await;
            fleet.set_fault(2, Fault::Crash, true);
            if std::env::var("INSITU_GOLDEN").is_ok() && !std::fs::exists(&path).unwrap() {
                std::fs::write(&path, record_answer(&fleet, &request).await).unwrap();
            }
            let answer =
                replay_answer(&fleet, &request, std::fs::read(&path).unwrap().into()).await;
            assert_eq!(answer.list_losses(), [(2, GapReason::Unreachable)]);
            assert!(answer.summary.count.total > 0, "{name} has no match");
            check_answer(&fleet, &request, &answer);
        });
    }
}

#[test]
fn resumed_export_is_complete_beside_a_node_of_the_base_level() {
    for level in [BASE_LEVEL, FEATURE_LEVEL] {
        simulate(async {
            let mut fleet = Fleet::new(4, generate_events(4, 4, 12_000), Limits::default());
            fleet.nodes[2].feature_level = level;
            let fleet = fleet.start_agents().await;
            let request = build_search_request("*", None);
            let response = fleet.create_client("alice", [0]).run(request.clone());
            tokio::time::sleep(std::time::Duration::from_secs(62)).await;
            let answer = read_answer(response).await.unwrap();
            assert_eq!(answer.summary.status, Status::Complete);
            assert_eq!(answer.summary.returned, answer.summary.count.total);
            assert!(answer.summary.count.exact);
        });
    }
}
