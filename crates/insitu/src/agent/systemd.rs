//! systemd's readiness and watchdog protocol. Without `NOTIFY_SOCKET`, it does nothing.

use sd_notify::NotifyState;

/// Above `MemoryHigh`, the kernel stalls only the threads that need new pages. So each ping first takes this much.
const PROBE_BYTES: usize = 8 << 20;
/// The pings in each period of the watchdog.
const PING_COUNT: u32 = 4;

pub fn report_ready() {
    send_state(NotifyState::Ready);
}

/// Pings for as long as the network threads run and the process can get memory.
pub async fn ping_watchdog() {
    let Some(timeout) = sd_notify::watchdog_enabled() else {
        return;
    };
    loop {
        // The send blocks while the socket's queue is full.
        let ping = tokio::task::spawn_blocking(|| send_state(NotifyState::Watchdog));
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

fn send_state(state: NotifyState<'_>) {
    if let Err(error) = sd_notify::notify(&[state]) {
        tracing::warn!(%error, "cannot notify systemd");
    }
}
