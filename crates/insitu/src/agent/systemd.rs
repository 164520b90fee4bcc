//! systemd's readiness and watchdog protocol. Without `NOTIFY_SOCKET`, it does nothing.

use sd_notify::NotifyState;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// Above `MemoryHigh`, the kernel stalls only the threads that need new pages. So each ping first takes this much.
const PROBE_BYTES: usize = 8 << 20;
/// The pings in each period of the watchdog.
const PING_COUNT: u32 = 4;
/// A usual start is over by then.
const FIRST_STATUS_DELAY: Duration = Duration::from_secs(2);
const STATUS_PERIOD: Duration = Duration::from_secs(5);
const WAITING_STATUS: &str =
    "waiting to join the fleet: no registrar or earlier node has admitted this node yet";

static HAS_STATUS: AtomicBool = AtomicBool::new(false);

pub fn report_ready() {
    let cleared_status = HAS_STATUS.load(Relaxed).then_some(NotifyState::Status(""));
    send_states(&Vec::from_iter(
        [NotifyState::Ready].into_iter().chain(cleared_status),
    ));
}

/// Never returns. Run it while the agent waits to join: it shows why in `systemctl status`, and keeps the start from
/// timing out.
pub async fn report_waiting() {
    let mut delay = FIRST_STATUS_DELAY;
    loop {
        tokio::time::sleep(delay).await;
        delay = STATUS_PERIOD;
        let extension = NotifyState::ExtendTimeoutUsec(6 * STATUS_PERIOD.as_micros() as u32);
        let send = || send_states(&[NotifyState::Status(WAITING_STATUS), extension]);
        HAS_STATUS.store(true, Relaxed);
        tokio::task::spawn_blocking(send).await.ok();
    }
}

/// Pings for as long as the network threads run and the process can get memory.
pub async fn ping_watchdog() {
    let Some(timeout) = sd_notify::watchdog_enabled() else {
        return;
    };
    loop {
        // The send blocks while the socket's queue is full.
        let ping = tokio::task::spawn_blocking(|| send_states(&[NotifyState::Watchdog]));
        if ping.await.is_err() {
            return;
        }
        tokio::time::sleep(timeout / PING_COUNT).await;
        let probe =
            tokio::task::spawn_blocking(|| drop(std::hint::black_box(vec![1_u8; PROBE_BYTES])));
        if probe.await.is_err() {
            return;
        }
    }
}

fn send_states(states: &[NotifyState<'_>]) {
    if let Err(error) = sd_notify::notify(states) {
        tracing::warn!(%error, "cannot notify systemd");
    }
}
