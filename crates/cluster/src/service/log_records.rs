//! Keeps [`crate::resources::log_records`] current and stored.

use crate::resources::Resources;
use crate::resources::log_records::FILE_PATH;
use insitu_protocol::runtime::{JobKind, run_blocking, run_until};
use insitu_trust::{Visibility, write_atomically};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The first updates follow each other quickly, as the first pings do.
const FIRST_UPDATE_PERIOD: Duration = Duration::from_millis(500);
const UPDATE_PERIOD: Duration = Duration::from_secs(30);
/// Longer than the wait for a silent peer.
const MAX_FIRST_PONG_WAIT: Duration = Duration::from_secs(3);

pub(super) async fn update_log_records(resources: &Arc<Resources>) {
    let mut period = FIRST_UPDATE_PERIOD;
    while resources.log_records.is_some() {
        let shared = resources.clone();
        let list = move || shared.list_recorded_files();
        (run_blocking(&*resources.runtime, JobKind::Store(Arc::default()), list).await).ok();
        save_log_records(resources).await;
        run_until(sleep(period), resources.earlier_record_received.notified()).await;
        period = (2 * period).min(UPDATE_PERIOD);
    }
}

pub(super) async fn save_log_records(resources: &Resources) {
    let (Some(records), Some(directory)) =
        (&resources.log_records, &resources.config.state_directory)
    else {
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
    let path = directory.join(FILE_PATH);
    let write = move || write_atomically(&path, &bytes, Visibility::Private, true);
    match run_blocking(&*resources.runtime, JobKind::Store(Arc::default()), write).await {
        Ok(Ok(())) => records.lock().mark_saved(state),
        Ok(Err(error)) => tracing::debug!(%error, "cannot store the records of the nodes' files"),
        Err(_) => {}
    }
}

/// Returns once a node without an earlier state has had the pongs that tell it whether it has lost logs. With
/// `is_limited_user`, any node waits, since its state may be an old snapshot that lacks the groups of a log.
pub(super) async fn wait_for_earlier_record(resources: &Resources, is_limited_user: bool) {
    let records = resources.log_records.as_ref();
    if records.is_some_and(|records| is_limited_user || records.lock().is_new) {
        let synchronized = resources.config.status.synchronized.cancelled();
        timeout(MAX_FIRST_PONG_WAIT, synchronized).await.ok();
    }
}
