//! Pings each grid peer, which keeps the connection warm, measures the clock offset, carries the gossip of
//! `membership`, and finds and clears suspects.

use crate::membership::Exchange;
use crate::resources::clock_history::build_peer_key;
use crate::resources::clock_samples::PingTimes;
use crate::resources::{Resources, find_node};
use futures::FutureExt;
use futures::future::{join, join_all, join3};
use insitu_model::coverage::GapReason;
use insitu_protocol::runtime::{JobKind, run_blocking, run_until, run_with};
use insitu_protocol::timeouts::SLOW_LINK_DELAY;
use insitu_protocol::watch::Ticker;
use insitu_protocol::{Hello, LEASE_LEVEL, NodeIndex, Ping, Pong, Wire};
use insitu_query::Micros;
use insitu_trust::{Inventory, Node, is_roster_serial};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

const PING_PERIOD: Duration = Duration::from_secs(15);
/// The first pings follow each other quickly, since a busy start makes round trips long.
const FIRST_PING_PERIOD: Duration = Duration::from_millis(500);
/// A wait for a core on either host widens a ping's interval of offsets. While that is wider than this, up to
/// [`MAX_EXTRA_PINGS`] follow at once, of which some meet no such wait.
const MAX_OFFSET_UNCERTAINTY: Micros = 4_000;
const MAX_EXTRA_PINGS: u32 = 24;
/// Those that follow each other quickly until the period is [`PING_PERIOD`] again.
const EARLY_PING_COUNT: u32 = 3;
/// What a ping of all peers is charged as.
const USUAL_PEER_COUNT: u32 = 64;
/// A peer that is silent for this long becomes a suspect.
const PONG_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long without a pong the channel is opened again.
const CHANNEL_TIMEOUT: Duration = Duration::from_secs(30);
const INVENTORY_CHECK_PERIOD: Duration = Duration::from_secs(1);
/// Shorter than a measurement's validity, so that a quick restart leaves no interruption in the history.
const HISTORY_SAVE_PERIOD: Duration = Duration::from_secs(20);
const STREAM_CHECK_PERIOD: Duration = Duration::from_secs(30);
/// How long a starting agent waits for the list of its streams.
const FIRST_STREAM_TIMEOUT: Duration = Duration::from_millis(250);
/// How many other nodes a starting agent gives its inventory to if none of its peers runs.
const MAX_FALLBACK_NODES: usize = 64;
/// How long a node that knows no other waits for a ping. Its peers try every [`FIRST_PING_PERIOD`] while it is down.
const UNKNOWN_PEER_TIMEOUT: Duration = Duration::from_millis(1_500);
const CONFIRMATION_POLL_PERIOD: Duration = Duration::from_millis(20);
pub const UNCONFIRMED_INVENTORY_MESSAGE: &str = "the agent has no stored inventory, or one from a backup, and has reached no node that has its own, so it \
    cannot know which users are revoked; start another node, or run `insitu node publish`";

struct PingChannel<'a> {
    wire: Wire,
    exchange: Exchange<'a>,
    /// The peer's address when the channel was opened.
    address: String,
    /// From [`build_peer_key`] at that time.
    clock_key: String,
}

/// Pings the peers for as long as the agent runs, and reports when the fleet knows this node.
pub(super) async fn join_fleet(resources: &Arc<Resources>) {
    let first_listing = Notify::new();
    let watch_streams = async {
        loop {
            resources.update_own_services().await;
            if resources
                .membership
                .update_streams(resources.store.clone())
                .await
            {
                resources.peers.request_all_pings();
            }
            first_listing.notify_one();
            // A node has no index for its services until it is admitted.
            let status = &resources.config.status;
            match resources.membership.is_unlisted() && !status.admitted.is_cancelled() {
                true => status.admitted.cancelled().await,
                false => sleep(STREAM_CHECK_PERIOD).await,
            }
        }
    };
    let announce = async {
        if resources.verifier.is_alone_without_state() {
            run_until(wait_for_other_node(resources), sleep(UNKNOWN_PEER_TIMEOUT)).await;
        }
        resources.membership.wait_until_spread().await;
        if !resources.membership.has_reached_a_peer() {
            run_until(inform_other_nodes(resources), sleep(PONG_TIMEOUT / 2)).await;
        }
        resources.config.status.synchronized.cancel();
        resources.config.status.joined.cancel();
        while !resources.membership.has_reached_a_peer() || is_pending(resources) {
            sleep(PONG_TIMEOUT).await;
            run_until(inform_other_nodes(resources), sleep(PONG_TIMEOUT)).await;
        }
    };
    let ping = async {
        run_until(first_listing.notified(), sleep(FIRST_STREAM_TIMEOUT)).await;
        join(ping_peers(resources), announce).await;
    };
    let run_registry = Box::pin(crate::registry::run_registry_tasks(resources));
    join3(watch_streams, ping, run_registry).await;
}

/// Whether the running fleet may lack this node, even if it has reached a peer, which can be as new.
fn is_pending(resources: &Resources) -> bool {
    let inventory = resources.verifier.get_inventory();
    !resources.verifier.is_inventory_confirmed()
        && (inventory.find_node(&resources.config.node)).is_some_and(|node| node.is_pending)
}

async fn wait_for_other_node(resources: &Resources) {
    while resources
        .verifier
        .get_inventory()
        .list_active_nodes()
        .count()
        == 1
    {
        sleep(CONFIRMATION_POLL_PERIOD).await;
    }
}

fn is_reachable(node: &Node) -> bool {
    node.retired.is_none() && !node.is_expected()
}

/// This node's active peers, and whether they must pass a new inventory on to other nodes.
fn list_peers(resources: &Resources, inventory: &Arc<Inventory>) -> (Vec<NodeIndex>, bool) {
    let Some(own_node) = inventory.find_index(&resources.config.node) else {
        return Default::default();
    };
    let topology = resources.get_topology(inventory, inventory.nodes.len());
    let mut peers = topology.list_peers(own_node as NodeIndex);
    peers
        .retain(|&peer| peer as usize != own_node && is_reachable(&inventory.nodes[peer as usize]));
    let mut active_nodes = inventory
        .nodes
        .iter()
        .enumerate()
        .filter(|it| it.0 != own_node && is_reachable(it.1));
    let has_other_nodes =
        !is_roster_serial(inventory.serial) && active_nodes.nth(peers.len()).is_some();
    (peers, has_other_nodes)
}

/// When many nodes are added at once, all peers of the first to start can be new ones that do not run yet.
async fn inform_other_nodes(resources: &Resources) {
    let inventory = resources.verifier.get_inventory();
    if inventory.serial <= 1 && resources.verifier.is_inventory_confirmed() {
        return;
    }
    let inform = async |node| {
        let mut channel = None;
        while let Ok(Some(_)) = ping_node(resources, node, &mut channel).await {}
    };
    let (peers, _) = list_peers(resources, &inventory);
    let others = (0..).zip(&inventory.nodes).filter(|(index, node)| {
        is_reachable(node) && node.name != resources.config.node && !peers.contains(index)
    });
    let others = Vec::from_iter(others.map(|it| it.0).take(MAX_FALLBACK_NODES));
    if !resources.membership.is_unlisted() {
        join_all(others.into_iter().map(inform)).await;
    }
}

/// Keeps one ping task running for each peer of the current inventory.
async fn ping_peers(resources: &Arc<Resources>) {
    let mut previous: Option<Arc<Inventory>> = None;
    loop {
        let inventory = resources.verifier.get_inventory();
        if previous
            .as_ref()
            .is_none_or(|previous| previous.serial != inventory.serial)
        {
            let (peers, has_other_nodes) = list_peers(resources, &inventory);
            let get_node = |index: &NodeIndex| &inventory.nodes[*index as usize];
            let names = peers.iter().map(|peer| get_node(peer).name.clone());
            let names = names.collect();
            // Registrars spread a roster, and decide when a node is ready.
            let is_roster = is_roster_serial(inventory.serial);
            if let Some(previous) = previous.as_ref().filter(|_| is_roster) {
                resources.membership.forget_other_nodes(&names);
                forget_previous_occupants(resources, previous.serial, &inventory);
            }
            (resources.membership).start_spreading(inventory.serial, names, has_other_nodes);
            // A peer that has moved gets a new task, and is no suspect for its old machine's silence.
            let old_nodes = previous
                .as_ref()
                .map_or(&[][..], |previous| &previous.nodes);
            let has_same_address = |peer: &NodeIndex| {
                old_nodes.get(*peer as usize).is_some_and(|old| {
                    old.address == get_node(peer).address
                        && old.get_key() == get_node(peer).get_key()
                })
            };
            resources
                .peers
                .retain_peers(|peer| peers.binary_search(peer).is_ok() && has_same_address(peer));
            if !is_roster || !resources.config.status.synchronized.is_cancelled() {
                resources.peers.request_all_pings();
            }
            for (peer, wakeup) in resources.peers.add_peers(peers) {
                resources.spawn(ping_peer(resources.clone(), peer, wakeup));
            }
            previous = Some(inventory);
        }
        // Frequent samples tell when the clock was stepped, and show one that returns between two pings.
        drop(resources.sample_own_clock());
        run_until(
            resources.membership.inventory_changed.notified(),
            sleep(INVENTORY_CHECK_PERIOD),
        )
        .await;
    }
}

/// Clears what is known under the indexes that `inventory` has given to other nodes since roster `serial`.
fn forget_previous_occupants(resources: &Resources, serial: u64, inventory: &Inventory) {
    for (index, node) in (0..).zip(&inventory.nodes) {
        if node.admission_serial > serial && node.name != resources.config.node {
            resources.peers.clear_suspect(index);
            resources.routes.record_answer(index);
            resources.services.set_services(index, Vec::new());
        }
    }
}

pub(super) async fn save_history_periodically(resources: &Resources) {
    // The first saves follow each other quickly, so that an agent that keeps crashing still keeps a history.
    let mut period = FIRST_PING_PERIOD;
    loop {
        period = (period * 2).min(HISTORY_SAVE_PERIOD);
        sleep(period).await;
        save_history(resources).await;
    }
}

pub(super) async fn save_history(resources: &Resources) {
    let Some(directory) = resources.config.state_directory.clone() else {
        return;
    };
    let history = resources.clock_history.lock().clone();
    let steps = resources.sample_own_clock().clone();
    if let Ok(Err(error)) = run_blocking(
        &*resources.runtime,
        JobKind::Store(Arc::default()),
        move || {
            history
                .save(&directory, steps.get_reading())
                .and_then(|()| steps.save(&directory))
        },
    )
    .await
    {
        tracing::warn!(%error, "cannot save the history of clock offsets");
    }
}

async fn ping_peer(resources: Arc<Resources>, peer: NodeIndex, wakeup: Arc<Notify>) {
    let mut channel = None;
    let mut period = FIRST_PING_PERIOD;
    let (mut last_uncertainty, mut extra_ping_count) = (Micros::MAX, 0);
    while resources.peers.is_current(peer, &wakeup) {
        let started = Instant::now();
        let inventory = resources.verifier.get_inventory();
        let had_channel = channel.is_some();
        let earlier_round_trip = resources.peers.get_round_trip(peer);
        let exchange = timeout(CHANNEL_TIMEOUT, ping_node(&resources, peer, &mut channel));
        let result = run_with(exchange, suspect_after_timeout(&resources, peer, &wakeup)).await;
        if !resources.peers.is_current(peer, &wakeup) {
            break;
        }
        let result = result.unwrap_or(Err(GapReason::Stalled));
        // That an old channel has broken does not tell whether the peer refuses a new one.
        if result.is_err() && channel.take().is_some() && had_channel {
            period = FIRST_PING_PERIOD;
            continue;
        }
        // A peer that refuses at once costs a query no wait, and must get a full one after its restart.
        if result.is_ok() || started.elapsed() < PONG_TIMEOUT / 2 {
            let was_suspect = resources.peers.is_suspect(peer);
            resources.peers.clear_suspect(peer);
            // Suspicion asks for a ping, which this one has made unnecessary.
            if was_suspect {
                wakeup.notified().now_or_never();
            }
        }
        let name = &inventory.nodes[peer as usize].name;
        if result == Err(GapReason::Unreachable) {
            resources.routes.record_refusal(peer);
        }
        if result.is_err() {
            resources
                .membership
                .confirm_peer(name, inventory.serial, true);
        }
        if let Ok(Some(delay)) = result {
            drop(inventory);
            sleep(delay).await;
            continue;
        }
        let uncertainty = resources
            .clock_history
            .lock()
            .get_uncertainty(&build_peer_key(&inventory, &resources.config.node, name));
        if uncertainty / 2 > std::mem::replace(&mut last_uncertainty, uncertainty) {
            extra_ping_count = 0;
        }
        if result.is_ok()
            && uncertainty > MAX_OFFSET_UNCERTAINTY
            && extra_ping_count < MAX_EXTRA_PINGS
            && resources.ping_budget.try_spend(1)
        {
            extra_ping_count += 1;
            // Only a regular ping starts another series.
            last_uncertainty = Micros::MAX;
            continue;
        }
        // The next ping narrows the wide interval of offsets that a slow one leaves.
        // It also clears a link that has only seemed slow, while either host was busy.
        let round_trip = resources.peers.get_round_trip(peer);
        let has_slowed =
            round_trip >= SLOW_LINK_DELAY.max(earlier_round_trip + SLOW_LINK_DELAY / 4);
        let is_slow = started.elapsed() >= FIRST_PING_PERIOD;
        if has_slowed || (is_slow && resources.ping_budget.try_spend(EARLY_PING_COUNT)) {
            period = FIRST_PING_PERIOD;
        }
        let jitter = period.mul_f64((resources.runtime.get_random() % 256) as f64 / 1024.0);
        // Only the first active node can once have been alone. If it or a registrar returns without state, it waits for this ping.
        let is_first_node = inventory
            .list_active_nodes()
            .next()
            .is_some_and(|node| node.name == *name)
            || inventory.is_registrar(name);
        let is_awaited = is_first_node && result == Err(GapReason::Unreachable);
        let delay = if is_awaited || resources.peers.is_suspect(peer) {
            FIRST_PING_PERIOD
        } else {
            period - jitter
        };
        // Under churn, the sleeping tasks would otherwise keep many rosters in memory.
        drop(inventory);
        let wait = run_until(sleep(delay), wakeup.notified());
        match channel.as_mut().filter(|_| is_first_node) {
            // The peer sends only pongs, so this is the end of the channel.
            Some(channel) => _ = run_until(wait, channel.wire.reader.receive_frame()).await,
            None => _ = wait.await,
        }
        period = (period * 3).min(PING_PERIOD);
    }
    // Nobody pings the old machine of a moved node any more, so this is how it learns of the move.
    if let Some(mut channel) = channel {
        let gossip = channel.exchange.build_ping();
        run_until(
            channel.wire.writer.send(&Ping { gossip }),
            sleep(PONG_TIMEOUT),
        )
        .await;
    }
}

/// A peer becomes a suspect only if another one answers meanwhile, since this node may be the one that is cut off.
async fn suspect_after_timeout(resources: &Resources, peer: NodeIndex, wakeup: &Arc<Notify>) {
    let started = Instant::now();
    let mut has_asked_others = resources.peers.is_suspect(peer);
    let (mut ticker, mut silence) = (Ticker::new(PONG_TIMEOUT / 20), Duration::ZERO);
    loop {
        silence += ticker.tick().await;
        let is_connected = || resources.membership.has_pong_since(started);
        if silence >= PONG_TIMEOUT / 2
            && !has_asked_others
            && !is_connected()
            && resources.ping_budget.try_spend(USUAL_PEER_COUNT)
        {
            has_asked_others = true;
            resources.peers.request_all_pings();
        }
        if silence >= PONG_TIMEOUT && is_connected() && resources.peers.is_current(peer, wakeup) {
            resources.peers.add_silence(peer, silence);
        }
    }
}

/// Like [`exchange_ping`]. A node that refuses this one may know of its retirement, so its inventory is fetched.
async fn ping_node<'a>(
    resources: &'a Resources,
    peer: NodeIndex,
    channel: &mut Option<PingChannel<'a>>,
) -> Result<Option<Duration>, GapReason> {
    let result = exchange_ping(resources, peer, channel).await;
    let inventory = resources.verifier.get_inventory();
    let node = &inventory.nodes[peer as usize];
    if result == Err(GapReason::Unauthorized)
        && !resources.membership.is_retired()
        && let Some(signed) = resources
            .network
            .fetch_inventory(&node.name, &node.address)
            .await
    {
        resources.membership.import_inventory(&signed);
        resources.verifier.confirm_inventory();
    }
    // Only release 0.2.0 can have pinged that node. It has left this state directory, and would have stored any newer inventory there.
    if result == Err(GapReason::Version)
        && resources.clock_history.lock().has_peer(&build_peer_key(
            &inventory,
            &resources.config.node,
            &node.name,
        ))
    {
        resources.verifier.confirm_inventory();
    }
    result
}

/// Waits until this node can know of its own retirement and of revocations. The error says why it cannot coordinate.
/// A call from another node needs no wait, because it brings its coordinator's inventory.
pub(super) async fn wait_for_current_inventory(resources: &Resources) -> Result<(), &'static str> {
    resources.config.status.synchronized.cancelled().await;
    if !resources.verifier.is_inventory_confirmed() {
        resources.peers.request_all_pings();
        let poll = async {
            while !resources.verifier.is_inventory_confirmed() {
                sleep(CONFIRMATION_POLL_PERIOD).await;
            }
        };
        timeout(PONG_TIMEOUT / 2, poll)
            .await
            .map_err(|_| UNCONFIRMED_INVENTORY_MESSAGE)?;
    }
    match resources.membership.is_retired() {
        true => Err("the node is retired"),
        false if resources.membership.is_unlisted() => {
            Err("the node has left the fleet, or has yet to join it")
        }
        false => Ok(()),
    }
}

/// Returns the delay until the next ping, if the gossip needs one soon.
async fn exchange_ping<'a>(
    resources: &'a Resources,
    peer: NodeIndex,
    channel: &mut Option<PingChannel<'a>>,
) -> Result<Option<Duration>, GapReason> {
    let inventory = resources.verifier.get_inventory();
    let name = &inventory.nodes[peer as usize].name;
    let PingChannel {
        wire,
        exchange,
        address,
        clock_key,
    } = match channel {
        Some(channel) => channel,
        None => {
            let mut wire = resources.open_wire(&inventory, peer).await?;
            wire.writer.send(&Hello::Pings).await?;
            channel.insert(PingChannel {
                wire,
                exchange: Exchange::new(&resources.membership, name),
                address: inventory.nodes[peer as usize].address.clone(),
                clock_key: build_peer_key(&inventory, &resources.config.node, name),
            })
        }
    };
    let mut gossip = exchange.build_ping();
    let log_records = resources.log_records.as_ref();
    gossip.log_record_update = log_records.map(|records| {
        records
            .lock()
            .build_update(name, resources.runtime.get_time())
    });
    let ping = Ping { gossip };
    let sent_instant = Instant::now();
    let sent = resources.read_own_clock();
    let sent_uptime = resources.uptimes.get_uptime().time;
    wire.writer.send(&ping).await?;
    let mut pong: Pong = wire.reader.receive().await?;
    let received = resources.read_own_clock();
    if let Some(uptime) = pong.uptime {
        resources.uptimes.add_sample(name, sent_uptime, uptime);
    }
    if let Some((records, reply)) = log_records.zip(pong.gossip.log_record_reply.take()) {
        let mut records = records.lock();
        if let Some(backup) = records.accept_reply(name, reply, received.time) {
            resources.store.restore_groups(&backup);
        }
        if records.needs_listing {
            resources.earlier_record_received.notify_one();
        }
    }
    resources.routes.record_answer(peer);
    resources
        .peers
        .add_pong(peer, sent_instant.elapsed(), &pong);
    resources.services.set_services(peer, pong.services);
    let times = PingTimes {
        sent,
        peer_time: pong.time,
        peer_movement: pong.clock_movement,
        received,
    };
    resources.add_clock_sample(clock_key, &times);
    Ok(exchange.accept_pong(pong.gossip, address, sent_instant, pong.time))
}

pub(super) async fn answer_pings(resources: &Resources, peer: &str, mut wire: Wire) {
    let request_ping = || {
        if let Some(node) = find_node(&resources.verifier.get_inventory(), peer) {
            resources.routes.record_answer(node);
            resources.peers.request_ping(node);
        }
    };
    let mut exchange = Exchange::new(&resources.membership, peer);
    // A peer that has restarted is pinged back at once.
    request_ping();
    while let Ok(mut ping) = wire.reader.receive::<Ping>().await {
        let update = ping.gossip.log_record_update.take();
        let (mut gossip, needs_ping) = exchange.answer_ping(ping.gossip);
        if let Some((records, update)) = resources.log_records.as_ref().zip(update) {
            let inventory = resources.verifier.get_inventory();
            // An expected member's first ping precedes its admission, so its key is unknown.
            let node = inventory.find_node(peer).filter(|node| !node.is_expected());
            let key_hash = node.map(|node| {
                node.get_key()
                    .map_or(0, |key| xxhash_rust::xxh3::xxh3_64(key))
            });
            gossip.log_record_reply = Some(records.lock().answer_update((peer, key_hash), update));
        }
        if needs_ping {
            request_ping();
        }
        let reading = resources.read_own_clock();
        let services = resources.list_own_services();
        if wire
            .writer
            .send(&Pong {
                time: reading.time,
                clock_movement: Some(reading.movement),
                services,
                gossip,
                accepts_leases: resources.config.feature_level >= LEASE_LEVEL,
                uptime: Some(resources.uptimes.get_uptime()),
                host_load: resources
                    .peers
                    .add_own_load(resources.runtime.get_host_load()),
            })
            .await
            .is_err()
        {
            break;
        }
    }
    // The peer may have left for another machine with this node's host name, which its next pong tells.
    if let Some(node) = find_node(&resources.verifier.get_inventory(), peer) {
        resources.peers.check_round_trip(node);
    }
}
