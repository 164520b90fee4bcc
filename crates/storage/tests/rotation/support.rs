//! One node's directories and store.

use insitu_formats::FormatConfig;
use insitu_model::coverage::{Gap, GapReason};
use insitu_model::record::Line;
use insitu_model::store::{LineSearch, LogStore, Snapshot, StepScan};
use insitu_query::Micros;
use insitu_query::syntax::parse_filter;
use insitu_query::time::{SECOND, Window};
use insitu_storage::{IndexConfig, SourceConfig, SourcePaths, StoreConfig, open_store};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use tempfile::TempDir;

pub const FINGERPRINT_SEED: u64 = 11;
const INDEX_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Node {
    load: Option<BackgroundLoad>,
    store: Option<Arc<dyn LogStore>>,
    directory: TempDir,
    is_indexed: bool,
    /// The number of threads that query the store while it is open.
    pub load_thread_count: usize,
    /// Empty for the host's.
    pub timezone: &'static str,
}

/// Queries and indexer passes that see the files in every intermediate state. Their answers are not checked:
/// what they leave in the caches and the index must not change later answers.
struct BackgroundLoad {
    is_stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl BackgroundLoad {
    fn start(store: &Arc<dyn LogStore>, thread_count: usize) -> BackgroundLoad {
        let is_stopped = Arc::new(AtomicBool::new(false));
        let start_thread = |index: usize| {
            let (store, is_stopped) = (store.clone(), is_stopped.clone());
            let steps = [StepScan {
                filter: parse_filter("retrying").unwrap(),
                window: Window::ALL,
            }];
            std::thread::spawn(move || {
                while !is_stopped.load(Ordering::Relaxed) {
                    match index % 2 {
                        0 => drop(store.open_snapshot(Arc::default()).count_steps(&steps, 0)),
                        _ => drop(store.get_status()),
                    }
                }
            })
        };
        let threads = (0..thread_count).map(start_thread).collect();
        BackgroundLoad {
            is_stopped,
            threads,
        }
    }
}

impl Drop for BackgroundLoad {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.threads
            .drain(..)
            .for_each(|thread| thread.join().unwrap());
    }
}

impl Node {
    pub fn new(is_indexed: bool) -> Node {
        let directory = tempfile::tempdir().unwrap();
        let node = Node {
            load: None,
            store: None,
            directory,
            is_indexed,
            load_thread_count: 0,
            timezone: "UTC",
        };
        fs::create_dir(node.get_log_path("")).unwrap();
        node
    }

    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("logs").join(name)
    }

    pub fn get_index_path(&self) -> PathBuf {
        self.directory.path().join("index")
    }

    /// Opens the store, unless it is open.
    pub fn get_store(&mut self) -> Arc<dyn LogStore> {
        let format = FormatConfig {
            timezone: Some(self.timezone.to_owned()).filter(|name| !name.is_empty()),
            ..FormatConfig::default()
        };
        let paths = SourcePaths::Directory(self.get_log_path(""));
        let config = StoreConfig {
            node: "node".to_owned(),
            labels: Default::default(),
            sources: vec![SourceConfig {
                has_copies: true,
                group: None,
                identity: Default::default(),
                paths,
                service: None,
                path_pattern: None,
                format,
            }],
            fingerprint_seed: FINGERPRINT_SEED,
            index: self.is_indexed.then(|| IndexConfig {
                directory: self.get_index_path(),
                max_bytes: 1 << 30,
                min_free_bytes: 0,
                backfill_bytes_per_second: None,
            }),
            scheduler: insitu_storage::Scheduler::new(2, 0).unwrap(),
        };
        let store = self
            .store
            .get_or_insert_with(|| open_store(config).unwrap());
        self.load
            .get_or_insert_with(|| BackgroundLoad::start(store, self.load_thread_count));
        store.clone()
    }

    pub fn close_store(&mut self) {
        (self.load, self.store) = (None, None);
    }

    pub fn open_snapshot(&mut self) -> Arc<dyn Snapshot> {
        self.get_store().open_snapshot(Arc::default())
    }

    pub fn wait_until_indexed(&mut self) {
        let deadline = Instant::now() + INDEX_TIMEOUT;
        while self.get_store().get_status().index_lag_bytes > 0 {
            assert!(
                Instant::now() < deadline,
                "the index still lags after {INDEX_TIMEOUT:?}"
            );
            std::thread::sleep(Duration::from_millis(2));
        }
    }
}

pub fn append(path: &Path, bytes: &[u8]) {
    File::options()
        .create(true)
        .append(true)
        .open(path)
        .unwrap()
        .write_all(bytes)
        .unwrap();
}

/// 2024-03-05T00:00:00Z.
pub const MIDNIGHT: Micros = 1_709_596_800 * SECOND;

pub fn set_modified(path: &Path, time: Micros) {
    File::open(path)
        .unwrap()
        .set_modified(UNIX_EPOCH + Duration::from_micros(time as u64))
        .unwrap();
}

/// Makes the file look idle, so that an unterminated last line is an event.
pub fn mark_idle(path: &Path) {
    File::open(path)
        .unwrap()
        .set_modified(SystemTime::now() - Duration::from_secs(60))
        .unwrap();
}

pub fn compress_gzip(content: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(content).unwrap();
    encoder.finish().unwrap()
}

/// The count of the matching events, and those that can be read, oldest first.
pub fn search_lines(snapshot: &dyn Snapshot, filter: &str, window: Window) -> (u64, Vec<Line>) {
    let filter = parse_filter(filter).unwrap();
    let found = snapshot.find_lines(&LineSearch {
        is_reversed: false,
        filter: &filter,
        window,
        limit: 1 << 20,
        before: None,
        needs_count: true,
    });
    let mut lines = snapshot.read_lines(&found.keys, 0);
    lines.reverse();
    (found.count, lines)
}

/// The gaps that make a node partial.
pub fn list_gaps(snapshot: &dyn Snapshot) -> Vec<Gap> {
    let mut gaps = snapshot.get_report(Window::ALL).gaps;
    gaps.retain(|gap| gap.reason != GapReason::BeforeOldestLog);
    gaps
}
