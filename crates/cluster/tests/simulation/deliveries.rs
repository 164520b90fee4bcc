//! The lines that relays send directly to the client.

use crate::fleet::*;
use crate::network::{CLIENT, LinkFault, SlowHost};
use crate::prefetch::run_beside_faults;
use crate::random_faults::{choose, run_seeds_of};
use crate::revisions::{read_revisions, run_with_revisions, with_revisions};
use futures::future::{join, join_all};
use insitu_client::Client;
use insitu_cluster::Limits;
use insitu_model::coverage::Round;
use insitu_model::record::Status;
use insitu_model::request::Request;
use insitu_protocol::timeouts::DELIVERY_TIMEOUT;
use insitu_protocol::{Hello, ToClient, Wire, decode};
use insitu_transport::{Network, Peer};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Enough for relays.
const NODE_COUNT: usize = 70;
/// Those of node 0, with that of its own group.
const RELAYS: Range<usize> = 1..9;
/// It gives each relay's lines the size from which they are delivered.
const PADDING_BYTES: usize = 1_000;

async fn start_fleet(seed: u64) -> Fleet {
    let events = generate_events(seed, NODE_COUNT, 2_000);
    let fleet = Fleet::new(seed, events, Limits::default());
    (fleet.nodes.iter()).for_each(|node| node.logs.padding.store(PADDING_BYTES, Relaxed));
    let fleet = fleet.start_agents().await;
    sleep(Duration::from_secs(1)).await;
    fleet
}

fn build_flagship() -> Request {
    let mut request = with_revisions(build_traces_request(FLAGSHIP));
    request.options.limit = Some(100);
    request.options.explain = true;
    request
}

/// The only revision of a flagship on node 0, and the bytes of its fetch into that node.
async fn run_flagship(fleet: &Fleet) -> (Answer, u64) {
    let answer = (run_with_revisions(fleet, 0, &build_flagship()).await).remove(0);
    assert_eq!(answer.summary.status, Status::Complete);
    assert!(answer.summary.is_final);
    let mut rounds = answer.summary.plan.as_ref().unwrap().rounds.iter();
    let fetch = rounds.find(|it| it.round == Round::Fetch).unwrap();
    let byte_count = fetch.stats.coordinator_bytes;
    (answer, byte_count)
}

fn set_relay_faults(fleet: &Fleet, fault: Option<LinkFault>) {
    RELAYS.for_each(|relay| fleet.switch.set_link_fault(CLIENT, relay, fault));
}

#[test]
fn lines_pass_the_coordinator_only_if_the_client_reaches_no_relay() {
    use LinkFault::{DropConnections, DropMessages, RejectConnections};
    simulate(async {
        let fleet = start_fleet(1).await;
        let (expected, direct_bytes) = run_flagship(&fleet).await;
        for fault in [DropConnections, DropMessages, RejectConnections] {
            set_relay_faults(&fleet, Some(fault));
            let (answer, byte_count) = run_flagship(&fleet).await;
            assert_eq!(answer.list_traces(), expected.list_traces());
            assert!(answer.elapsed < expected.elapsed + DELIVERY_TIMEOUT / 10);
            assert!(byte_count > 4 * direct_bytes, "{byte_count} {direct_bytes}");
        }
        sleep(Duration::from_secs(12)).await;
        fleet.assert_idle();
    });
}

#[test]
fn lines_without_an_acknowledgement_pass_the_coordinator() {
    simulate(async {
        let fleet = start_fleet(1).await;
        let (expected, direct_bytes) = run_flagship(&fleet).await;
        let fault = Some(LinkFault::DropMessages);
        RELAYS.for_each(|relay| fleet.switch.set_link_fault(relay, CLIENT, fault));
        let (answer, byte_count) = run_flagship(&fleet).await;
        assert_eq!(answer.list_traces(), expected.list_traces());
        assert!(answer.elapsed < expected.elapsed + DELIVERY_TIMEOUT * 11 / 10);
        assert!(byte_count > 4 * direct_bytes, "{byte_count} {direct_bytes}");
    });
}

#[test]
fn far_client_dials_only_its_coordinator() {
    simulate(async {
        let fleet = start_fleet(1).await;
        fleet.switch.state.lock().get_extra_latency =
            |from, to| Duration::from_millis(if from == CLIENT || to == CLIENT { 8 } else { 0 });
        let request = build_flagship();
        let client = fleet.create_client("alice", 0..NODE_COUNT);
        read_revisions(&fleet, &request, client.run(request.clone())).await;
        fleet.switch.state.lock().far_channel_count = 0;
        read_revisions(&fleet, &request, client.run(request.clone())).await;
        assert_eq!(fleet.switch.state.lock().far_channel_count, 1);
    });
}

fn list_subscription_keys(fleet: &Fleet) -> BTreeSet<u64> {
    let switch = fleet.switch.state.lock();
    let keys = (switch.client_requests.iter().flatten()).filter_map(|bytes| match decode(bytes) {
        Ok(Hello::Subscription { key }) => Some(key),
        _ => None,
    });
    keys.collect()
}

/// Runs a flagship on `client`, calls `inject_fault` once it has subscribed, and counts its attempts that subscribe.
async fn count_subscribed_attempts(
    fleet: &Fleet,
    client: &Client,
    inject_fault: impl FnOnce(),
) -> usize {
    fleet.switch.state.lock().client_requests = Some(Vec::new());
    let wait_for_subscription = timeout(Duration::from_secs(1), async {
        while list_subscription_keys(fleet).is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        inject_fault();
    });
    let request = build_flagship();
    let revisions = read_revisions(fleet, &request, client.run(request.clone()));
    let (revisions, _) = join(revisions, wait_for_subscription).await;
    assert_eq!(revisions.last().unwrap().summary.status, Status::Complete);
    list_subscription_keys(fleet).len()
}

#[test]
fn hedged_attempt_does_not_subscribe_again() {
    simulate(async {
        let fleet = start_fleet(1).await;
        let client = fleet.create_client("alice", 0..NODE_COUNT);
        let fault = Some(LinkFault::DropMessages);
        let cut_coordinator = || fleet.switch.set_link_fault(0, CLIENT, fault);
        assert_eq!(
            count_subscribed_attempts(&fleet, &client, cut_coordinator).await,
            1
        );
    });
}

#[test]
fn hedges_back_off_while_the_client_s_link_is_congested() {
    simulate(async {
        let fleet = start_fleet(1).await;
        let client = fleet.create_client("alice", [0].into_iter().chain((1..NODE_COUNT).rev()));
        // Only the deliveries arrive in time.
        let delay_messages_to_client = || {
            fleet.switch.state.lock().get_extra_latency = |from, to| {
                Duration::from_secs(if to == CLIENT && !RELAYS.contains(&from) {
                    2
                } else {
                    0
                })
            };
        };
        count_subscribed_attempts(&fleet, &client, delay_messages_to_client).await;
        let switch = fleet.switch.state.lock();
        let attempt_count = (switch.client_requests.iter().flatten())
            .filter(|bytes| matches!(decode(bytes), Ok(Hello::Query { signed_query, .. }) if !signed_query.is_empty()))
            .count();
        assert!((2..=3).contains(&attempt_count), "{attempt_count}");
    });
}

#[test]
fn late_deliveries_suspend_subscriptions() {
    simulate(async {
        let fleet = start_fleet(1).await;
        let client = fleet.create_client("alice", 0..NODE_COUNT);
        assert_eq!(count_subscribed_attempts(&fleet, &client, || ()).await, 1);
        let slow_down_client = || {
            let host = SlowHost::new(Duration::from_millis(8));
            fleet.switch.state.lock().slow_hosts.insert(CLIENT, host);
        };
        assert_eq!(
            count_subscribed_attempts(&fleet, &client, slow_down_client).await,
            1
        );
        fleet.switch.state.lock().slow_hosts.clear();
        assert_eq!(count_subscribed_attempts(&fleet, &client, || ()).await, 0);
        sleep(Duration::from_secs(300)).await;
        assert_eq!(count_subscribed_attempts(&fleet, &client, || ()).await, 1);
    });
}

/// Whether `user` gets a delivery from a relay of alice's query, with that query's key plus `key_difference`.
async fn receives_lines(user: &str, key_difference: u64) -> bool {
    let fleet = start_fleet(1).await;
    fleet.switch.state.lock().client_messages = Some(Vec::new());
    let find_key = || {
        let switch = fleet.switch.state.lock();
        (switch.client_messages.iter().flatten()).find_map(|bytes| match decode(bytes) {
            Ok(ToClient::Relays(offer)) => Some(offer.key),
            _ => None,
        })
    };
    let subscribe = async {
        while find_key().is_none() {
            sleep(Duration::from_millis(1)).await;
        }
        let key = find_key().unwrap().wrapping_add(key_difference);
        let endpoint = fleet.create_endpoint(CLIENT, Peer::User(user.into()));
        let mut wire = Wire::new(endpoint.open("node-1", "1").await.unwrap());
        (wire.writer.send(&Hello::Subscription { key }).await).unwrap();
        let frame = timeout(Duration::from_secs(1), wire.reader.receive_frame()).await;
        frame.is_ok_and(|frame| frame.is_ok())
    };
    let request = build_flagship();
    let response = fleet.create_client("alice", [0]).run(request.clone());
    (join(subscribe, read_revisions(&fleet, &request, response)).await).0
}

#[test]
fn subscription_needs_the_query_s_user_and_key() {
    assert!(simulate(receives_lines("alice", 0)));
    assert!(!simulate(receives_lines("alice", 1)));
    assert!(!simulate(receives_lines("bob", 0)));
}

async fn run_seed(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let fleet = &start_fleet(seed).await;
    fleet.switch.state.lock().latency_ms = 1..6;
    let relay = rng.random_range(RELAYS);
    let faulty_nodes = [relay, rng.random_range(RELAYS.end..NODE_COUNT)];
    let cuts = join_all(RELAYS.step_by(2).map(|relay| {
        let (from, to) = choose(rng, &[(relay, CLIENT), (CLIENT, relay)]);
        let times_ms = [rng.random_range(0..45), rng.random_range(1..200)];
        async move {
            for (time_ms, fault) in times_ms
                .into_iter()
                .zip([Some(LinkFault::DropMessages), None])
            {
                sleep(Duration::from_millis(time_ms)).await;
                fleet.switch.set_link_fault(from, to, fault);
            }
        }
    }));
    let (request, context) = (
        build_flagship(),
        "cuts between relays and the client".into(),
    );
    join(
        run_beside_faults((fleet, &request), rng, (faulty_nodes, 45), context),
        cuts,
    )
    .await;
}

#[test]
fn answers_with_deliveries_are_right_for_their_coverage() {
    run_seeds_of("0..12", |seed| simulate(run_seed(seed)));
}
