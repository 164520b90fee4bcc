//! Keeps [`crate::resources::log_records`] current and stored.

use crate::resources::log_records::{
    FILE_PATH, LogRecords, SECONDARY_FILE_PATH, get_secondary_period,
};
use crate::resources::{Resources, find_node};
use futures::future::join3;
use insitu_protocol::runtime::{JobKind, run_blocking, run_until};
use insitu_trust::{Visibility, write_atomically};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// The first updates follow each other quickly, as the first pings do.
const FIRST_UPDATE_PERIOD: Duration = Duration::from_millis(500);
const UPDATE_PERIOD: Duration = Duration::from_secs(30);
/// A new or deleted file, or a change of a file's access groups, starts an update early.
const CHANGE_POLL_PERIOD: Duration = Duration::from_secs(1);
/// These two limit the share of time that early updates take, and their traffic to 10 KiB/s for each keeper.
const MIN_PERIOD_PER_UPDATE_DURATION: u32 = 50;
const MIN_PERIOD_PER_KIBIBYTE: Duration = Duration::from_millis(100);
const PONG_POLL_PERIOD: Duration = Duration::from_millis(10);
/// Longer than the wait for a silent peer.
const MAX_FIRST_PONG_WAIT: Duration = Duration::from_secs(3);

pub(super) async fn update_log_records(resources: &Arc<Resources>) {
    if let Some(records) = &resources.log_records {
        let secondary_saves = save_secondary_records_periodically(resources);
        let own_updates = async {
            update_own_record(resources, records).await;
            resources.config.status.groups_sent.cancel();
        };
        let skip_last_update = async {
            resources.config.status.stop_requested.cancelled().await;
            if !records.lock().has_group_backup() {
                resources.config.status.groups_sent.cancel();
            }
        };
        join3(own_updates, secondary_saves, skip_last_update).await;
    }
    resources.config.status.groups_sent.cancel();
}

/// Returns after a stop request, once a keeper has the record of a later listing.
async fn update_own_record(resources: &Arc<Resources>, records: &Mutex<LogRecords>) {
    let (mut period, mut has_changed_files) = (FIRST_UPDATE_PERIOD, false);
    let stop_requested = &resources.config.status.stop_requested;
    loop {
        let is_last = stop_requested.is_cancelled();
        if is_last && !records.lock().has_group_backup() {
            return;
        }
        let (started, change_count) = (Instant::now(), resources.store.count_file_changes());
        let shared = resources.clone();
        let list = move || shared.list_recorded_files();
        (run_blocking(&*resources.runtime, JobKind::Store(Arc::default()), list).await).ok();
        save_log_records(resources).await;
        if has_changed_files || is_last {
            ping_keepers(resources, records);
        }
        if is_last {
            while records.lock().awaits_keeper(resources.runtime.get_time()) {
                sleep(PONG_POLL_PERIOD).await;
            }
            return;
        }
        let kibibyte_count = (records.lock().get_own_record_bytes() >> 10) as u32;
        let min_period = (started.elapsed() * MIN_PERIOD_PER_UPDATE_DURATION)
            .max(MIN_PERIOD_PER_KIBIBYTE * kibibyte_count);
        let wait_for_change = async {
            sleep(min_period.max(CHANGE_POLL_PERIOD)).await;
            while resources.store.count_file_changes() == change_count {
                sleep(CHANGE_POLL_PERIOD).await;
            }
        };
        let wait = run_until(sleep(period), wait_for_change);
        let wait = run_until(wait, stop_requested.cancelled());
        run_until(wait, resources.earlier_record_received.notified()).await;
        has_changed_files = resources.store.count_file_changes() != change_count;
        period = (2 * period).min(UPDATE_PERIOD);
    }
}

fn ping_keepers(resources: &Resources, records: &Mutex<LogRecords>) {
    let (inventory, records) = (resources.verifier.get_inventory(), records.lock());
    let keepers = records.list_keepers(resources.runtime.get_time());
    let nodes = Vec::from_iter(keepers.iter().filter_map(|it| find_node(&inventory, it)));
    drop(records);
    for node in nodes {
        resources.peers.check_round_trip(node);
    }
}

async fn save_secondary_records_periodically(resources: &Resources) {
    let mut period = FIRST_UPDATE_PERIOD;
    loop {
        let byte_count = save_secondary_records(resources).await;
        sleep(period.max(Duration::from_micros(
            get_secondary_period(byte_count) as u64
        )))
        .await;
        period = (2 * period).min(UPDATE_PERIOD);
    }
}

/// Returns the number of bytes that it has written.
pub(super) async fn save_secondary_records(resources: &Resources) -> usize {
    let Some(records) = &resources.log_records else {
        return 0;
    };
    let Some(bytes) = records.lock().encode_secondary_records() else {
        return 0;
    };
    let byte_count = bytes.len();
    if !write_records(resources, SECONDARY_FILE_PATH, bytes).await {
        records.lock().has_secondary_changes = true;
    }
    byte_count
}

/// Returns whether the file at `relative_path` in the state directory now has `bytes`.
async fn write_records(resources: &Resources, relative_path: &str, bytes: Vec<u8>) -> bool {
    let Some(directory) = &resources.config.state_directory else {
        return false;
    };
    let path = directory.join(relative_path);
    let write = move || write_atomically(&path, &bytes, Visibility::Private, true);
    let result = run_blocking(&*resources.runtime, JobKind::Store(Arc::default()), write).await;
    if let Ok(Err(error)) = &result {
        tracing::debug!(%error, "cannot store the records of the nodes' files");
    }
    matches!(result, Ok(Ok(())))
}

pub(super) async fn save_log_records(resources: &Resources) {
    let Some(records) = &resources.log_records else {
        return;
    };
    let inventory = resources.verifier.get_inventory();
    // An agent that has just started may not have its roster yet.
    if resources.config.status.synchronized.is_cancelled() {
        (records.lock()).retain_nodes(|node| inventory.find_node(node).is_some());
    }
    let Some((bytes, state)) = records.lock().encode_changes() else {
        return;
    };
    if write_records(resources, FILE_PATH, bytes).await {
        records.lock().mark_saved(state);
    }
}

/// Returns once a node without an earlier state has had the pongs that tell it whether it has lost logs. With
/// `is_limited_user`, any node waits, since its state may be an old snapshot that lacks the groups of a log.
///
/// `caller` runs, even if all peers were down at this node's start, so a node that has had no pong yet waits for one.
pub(super) async fn wait_for_earlier_record(
    resources: &Resources,
    caller: &str,
    is_limited_user: bool,
) {
    let records = resources.log_records.as_ref();
    let Some(records) = records.filter(|records| is_limited_user || records.lock().is_new) else {
        return;
    };
    let needs_pong = || {
        caller != resources.config.node
            && !resources.membership.has_reached_a_peer()
            && !records.lock().has_missed_first_pong
    };
    let wait = async {
        resources.config.status.synchronized.cancelled().await;
        if needs_pong() {
            resources.peers.request_all_pings();
        }
        while needs_pong() {
            sleep(PONG_POLL_PERIOD).await;
        }
    };
    if timeout(MAX_FIRST_PONG_WAIT, wait).await.is_err() {
        records.lock().has_missed_first_pong = true;
    }
}
