//! The user who runs raw-regex scans of the whole retention without a pause.

use crate::connection::Connection;
use insitu_query::Micros;
use insitu_testkit::Query;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

/// A scan that is refused at once is repeated only after this time, so that the client does not spin.
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(100);

pub struct Scans {
    tasks: JoinSet<()>,
    /// How many scans have ended with each status.
    status_counts: Arc<Mutex<BTreeMap<String, usize>>>,
}

impl Scans {
    /// Keeps `scan_count` scans running. Must be called inside a Tokio runtime.
    pub fn start(connection: &Connection, scan_count: usize) -> Scans {
        let mut scans = Scans {
            tasks: JoinSet::new(),
            status_counts: Arc::default(),
        };
        for index in 0..scan_count {
            let connection = connection.clone();
            let status_counts = scans.status_counts.clone();
            scans.tasks.spawn(async move {
                for serial in (index..).step_by(scan_count) {
                    let start = Instant::now();
                    let status = match connection.run_query(&create_scan(serial), start).await {
                        Ok(observation) => format!("{:?}", observation.status),
                        Err(_) => "Failed".to_owned(),
                    };
                    *status_counts.lock().unwrap().entry(status).or_default() += 1;
                    tokio::time::sleep_until((start + MIN_SCAN_INTERVAL).into()).await;
                }
            });
        }
        scans
    }

    /// Cancels the running scans, and describes those that have ended.
    pub async fn stop(mut self) -> String {
        self.tasks.shutdown().await;
        format!("{:?}", self.status_counts.lock().unwrap())
    }
}

/// The regex has no literal that an index could use, and differs for each `serial`, so no result can be reused.
fn create_scan(serial: usize) -> Query {
    let filter = format!(
        r#"~"(?i)\w+\d{{3}}[a-f]\w+[x-z]{{4}}\d{{3,{}}}""#,
        3 + serial % 40
    );
    Query::search(&filter, Micros::MIN..Micros::MAX)
}
