//! Pings each grid peer, which keeps the connection warm, measures the clock offset, spreads the inventory,
//! and finds and clears suspects.

use super::{Agent, find_node};
use crate::protocol::{Hello, NodeIndex, Ping, Pong, Wire};
use crate::runtime::{JobKind, run_blocking};
use crate::timing::{Ticker, run_until, run_with};
use futures::FutureExt;
use insitu_model::coverage::GapReason;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

const PING_PERIOD: Duration = Duration::from_secs(15);
/// The first pings follow each other quickly, since a busy start makes round trips long.
const FIRST_PING_PERIOD: Duration = Duration::from_millis(500);
/// A peer that is silent for this long becomes a suspect.
const PONG_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long without a pong the channel is opened again.
const CHANNEL_TIMEOUT: Duration = Duration::from_secs(30);
const INVENTORY_CHECK_PERIOD: Duration = Duration::from_secs(1);
/// Shorter than a measurement's validity, so that a quick restart leaves no interruption in the history.
const HISTORY_SAVE_PERIOD: Duration = Duration::from_secs(20);

/// Keeps one ping task running for each peer of the current inventory.
pub(super) async fn ping_peers(agent: &Arc<Agent>) {
    let mut last_serial = None;
    loop {
        let serial = agent.verifier.get_inventory().serial;
        if last_serial.replace(serial) != Some(serial) {
            for (peer, wakeup) in agent.peers.replace_peers(agent.list_peers()) {
                agent.spawn(ping_peer(agent.clone(), peer, wakeup));
            }
            agent.peers.request_all_pings();
        }
        sleep(INVENTORY_CHECK_PERIOD).await;
    }
}

pub(super) async fn save_history_periodically(agent: &Agent) {
    // The first saves follow each other quickly, so that an agent that keeps crashing still keeps a history.
    let mut period = FIRST_PING_PERIOD;
    loop {
        period = (period * 2).min(HISTORY_SAVE_PERIOD);
        sleep(period).await;
        save_history(agent).await;
    }
}

pub(super) async fn save_history(agent: &Agent) {
    let Some(directory) = agent.config.state_directory.clone() else {
        return;
    };
    let history = agent.clock_history.lock().clone();
    if let Ok(Err(error)) =
        run_blocking(&*agent.runtime, JobKind::Store(Arc::default()), move || {
            history.save(&directory)
        })
        .await
    {
        tracing::warn!(%error, "cannot save the history of clock offsets");
    }
}

async fn ping_peer(agent: Arc<Agent>, peer: NodeIndex, wakeup: Arc<Notify>) {
    let mut wire = None;
    let mut period = FIRST_PING_PERIOD;
    while agent.peers.is_current(peer, &wakeup) {
        let started = Instant::now();
        let exchange = timeout(CHANNEL_TIMEOUT, exchange_ping(&agent, peer, &mut wire));
        let result = run_with(exchange, suspect_after_timeout(&agent, peer)).await;
        // A peer that refuses at once costs a query no wait, and must get a full one after its restart.
        if matches!(result, Ok(Ok(()))) || started.elapsed() < PONG_TIMEOUT / 2 {
            agent.peers.clear_suspect(peer);
            wakeup.notified().now_or_never();
        }
        if !matches!(result, Ok(Ok(()))) && wire.take().is_some() {
            period = FIRST_PING_PERIOD;
        }
        // The next ping narrows the wide interval of offsets that a slow one leaves.
        if started.elapsed() >= FIRST_PING_PERIOD {
            period = FIRST_PING_PERIOD;
        }
        let jitter = period.mul_f64((agent.runtime.get_random() % 256) as f64 / 1024.0);
        let delay = if agent.peers.is_suspect(peer) {
            FIRST_PING_PERIOD
        } else {
            period - jitter
        };
        run_until(sleep(delay), wakeup.notified()).await;
        period = (period * 3).min(PING_PERIOD);
    }
}

async fn suspect_after_timeout(agent: &Agent, peer: NodeIndex) {
    let (mut ticker, mut silence) = (Ticker::new(PONG_TIMEOUT / 20), Duration::ZERO);
    loop {
        silence += ticker.tick().await;
        if silence >= PONG_TIMEOUT {
            agent.peers.add_suspect(peer, silence);
        }
    }
}

async fn exchange_ping(
    agent: &Agent,
    peer: NodeIndex,
    wire: &mut Option<Wire>,
) -> Result<(), GapReason> {
    let inventory = agent.verifier.get_inventory();
    let wire = match wire {
        Some(wire) => wire,
        None => {
            let wire = wire.insert(agent.open_wire(&inventory, peer).await?);
            wire.writer.send(&Hello::Pings).await?;
            wire
        }
    };
    let sent = agent.runtime.get_time();
    wire.writer
        .send(&Ping {
            inventory_serial: inventory.serial,
        })
        .await?;
    let pong: Pong = wire.reader.receive().await?;
    agent.clock_history.lock().add_sample(
        &inventory.nodes[peer as usize].name,
        sent,
        pong.time,
        agent.runtime.get_time(),
    );
    if let Some(signed_inventory) = pong.signed_inventory {
        agent.import_inventory(&signed_inventory);
    }
    Ok(())
}

pub(super) async fn answer_pings(agent: &Agent, peer: &str, mut wire: Wire) {
    // A peer that has restarted, or that has a newer inventory, is pinged back at once.
    let request_ping = || {
        find_node(&agent.verifier.get_inventory(), peer).map(|node| agent.peers.request_ping(node))
    };
    request_ping();
    while let Ok(ping) = wire.reader.receive::<Ping>().await {
        let inventory = agent.verifier.get_inventory();
        let is_outdated = ping.inventory_serial < inventory.serial;
        if ping.inventory_serial > inventory.serial {
            request_ping();
        }
        let signed_inventory = is_outdated.then(|| agent.verifier.export_inventory().into());
        if wire
            .writer
            .send(&Pong {
                time: agent.runtime.get_time(),
                signed_inventory,
            })
            .await
            .is_err()
        {
            return;
        }
    }
}
