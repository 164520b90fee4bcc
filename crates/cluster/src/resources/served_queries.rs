//! Records each signed query in the state directory before this node answers it, so that a restart serves none again.
//!
//! The file is a sequence of values, each behind its length: a [`UsedQueries`], and then the later queries one by one.

use super::used_queries::{QueryKey, UsedQueries};
use crate::state_file::{decode_state_file, encode_state_file};
use insitu_protocol::runtime::{JobKind, Runtime, run_blocking};
use insitu_query::Micros;
use insitu_trust::{Visibility, write_atomically};
use parking_lot::Mutex;
use std::fs::OpenOptions;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

const FILE_NAME: &str = "used-queries";
/// After this many appended queries, the file is written again without the expired ones.
const MAX_APPENDED_COUNT: usize = 16_384;
/// While the disk hangs, further queries are not recorded.
const MAX_QUEUED_COUNT: usize = 16_384;
/// A disk that hangs delays one query by this, and then none until it has recovered.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

type Entry = (String, QueryKey);

/// The queue of [`write_served_queries`].
pub(crate) struct ServedQueries {
    /// `None` without a state directory.
    queue: Option<Mutex<Queue>>,
    queued: Notify,
    progress: watch::Sender<Progress>,
}

#[derive(Default)]
struct Queue {
    entries: Vec<Entry>,
    /// Of all entries since the start.
    total_count: u64,
}

#[derive(Default)]
struct Progress {
    written_count: u64,
    is_overdue: bool,
}

pub(crate) struct QueryFile {
    path: PathBuf,
    pub queries: UsedQueries,
    /// `None` if the file may end in a partial value.
    appended_count: Option<usize>,
}

impl ServedQueries {
    pub fn new(has_state_directory: bool) -> ServedQueries {
        ServedQueries {
            queue: has_state_directory.then(Mutex::default),
            queued: Notify::new(),
            progress: watch::Sender::default(),
        }
    }

    /// Returns the entry's number, for [`Self::wait_until_written`].
    pub fn enqueue_query(&self, user: &str, key: QueryKey) -> u64 {
        let Some(mut queue) = self.queue.as_ref().map(Mutex::lock) else {
            return 0;
        };
        if queue.entries.len() < MAX_QUEUED_COUNT {
            queue.entries.push((user.to_owned(), key));
            queue.total_count += 1;
            self.queued.notify_one();
        }
        queue.total_count
    }

    pub async fn wait_until_written(&self, entry_number: u64) {
        let mut receiver = self.progress.subscribe();
        let wait = receiver.wait_for(|it| it.written_count >= entry_number || it.is_overdue);
        if timeout(WRITE_TIMEOUT, wait).await.is_err() {
            (self.progress).send_modify(|it| it.is_overdue = it.written_count < entry_number);
        }
    }
}

/// Writes the queued queries of `served` to `file`, for as long as the agent runs.
pub(crate) async fn write_served_queries(
    served: &ServedQueries,
    runtime: &dyn Runtime,
    file: Option<QueryFile>,
) {
    let (Some(file), Some(queue)) = (file, &served.queue) else {
        return;
    };
    let file = std::sync::Arc::new(Mutex::new(file));
    loop {
        served.queued.notified().await;
        let (entries, written_count) = {
            let mut queue = queue.lock();
            (std::mem::take(&mut queue.entries), queue.total_count)
        };
        let (file, now) = (file.clone(), runtime.get_time());
        let write = move || file.lock().add_entries(&entries, now);
        run_blocking(runtime, JobKind::StateWrite, write).await.ok();
        served.progress.send_replace(Progress {
            written_count,
            is_overdue: false,
        });
    }
}

impl QueryFile {
    /// An absent file has no queries, and a damaged one has those before the damage.
    pub fn load(state_directory: &Path) -> QueryFile {
        let path = state_directory.join(FILE_NAME);
        let bytes = std::fs::read(&path).unwrap_or_default();
        let mut rest = &bytes[..];
        let mut values = std::iter::from_fn(|| {
            let length;
            (length, rest) = rest.split_first_chunk()?;
            rest.split_off(..u32::from_le_bytes(*length) as usize)
        });
        let mut queries: UsedQueries = values
            .next()
            .and_then(decode_state_file)
            .unwrap_or_default();
        for (user, key) in values.map_while(decode_state_file::<Entry>) {
            queries.insert(&user, key, Micros::MIN);
        }
        QueryFile {
            path,
            queries,
            appended_count: None,
        }
    }

    fn add_entries(&mut self, entries: &[Entry], now: Micros) {
        for (user, key) in entries {
            self.queries.insert(user, *key, now);
        }
        // An open file would block a read-only remount.
        let append = || {
            let bytes = Vec::from_iter(entries.iter().flat_map(encode_value));
            OpenOptions::new()
                .append(true)
                .open(&self.path)?
                .write_all(&bytes)
        };
        self.appended_count = match self.appended_count {
            Some(count) if count < MAX_APPENDED_COUNT && append().is_ok() => {
                Some(count + entries.len())
            }
            _ => write_atomically(
                &self.path,
                &encode_value(&self.queries),
                Visibility::Private,
                false,
            )
            .inspect_err(
                |error| tracing::debug!(%error, "cannot save the queries that were served"),
            )
            .ok()
            .map(|()| 0),
        };
    }
}

fn encode_value(value: &impl serde::Serialize) -> Vec<u8> {
    let bytes = encode_state_file(value);
    [&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partial_entry_loses_neither_earlier_nor_later_queries() {
        let directory = tempfile::tempdir().unwrap();
        let add_queries = |ids: std::ops::Range<u64>| {
            let mut file = QueryFile::load(directory.path());
            ids.for_each(|id| file.add_entries(&[("alice".into(), (9, id))], 0));
        };
        add_queries(0..3);
        let path = directory.path().join(FILE_NAME);
        let bytes = std::fs::read(&path).unwrap();
        std::fs::write(path, &bytes[..bytes.len() - 1]).unwrap();
        add_queries(3..5);
        let queries = QueryFile::load(directory.path()).queries;
        let ids = Vec::from_iter((0..6).filter(|&id| queries.contains("alice", (9, id))));
        assert_eq!(ids, [0, 1, 3, 4]);
    }

    #[tokio::test(start_paused = true)]
    async fn hung_disk_delays_only_one_query() {
        let (served, started) = (ServedQueries::new(true), tokio::time::Instant::now());
        for id in 0..3 {
            served
                .wait_until_written(served.enqueue_query("alice", (9, id)))
                .await;
            assert_eq!(started.elapsed(), WRITE_TIMEOUT);
        }
    }
}
