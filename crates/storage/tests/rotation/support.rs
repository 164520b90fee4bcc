//! One node's directories and store.

use insitu_formats::FormatConfig;
use insitu_query::coverage::{Gap, GapReason};
use insitu_query::record::Line;
use insitu_query::store::{LineSearch, LogStore, Snapshot};
use insitu_query::syntax::parse_filter;
use insitu_query::time::Window;
use insitu_storage::{IndexConfig, SourceConfig, SourcePaths, StoreConfig, open_store};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use tempfile::TempDir;

pub const FINGERPRINT_SEED: u64 = 11;
const INDEX_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Node {
    store: Option<Arc<dyn LogStore>>,
    directory: TempDir,
    is_indexed: bool,
}

impl Node {
    pub fn new(is_indexed: bool) -> Node {
        let node = Node { store: None, directory: tempfile::tempdir().unwrap(), is_indexed };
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
        let format = FormatConfig { timezone: Some("UTC".to_owned()), ..FormatConfig::default() };
        let paths = SourcePaths::Directory(self.get_log_path(""));
        let config = StoreConfig {
            node: "node".to_owned(),
            labels: Default::default(),
            sources: vec![SourceConfig { paths, service: None, path_pattern: None, format }],
            fingerprint_seed: FINGERPRINT_SEED,
            index: self.is_indexed.then(|| IndexConfig {
                directory: self.get_index_path(),
                max_bytes: 1 << 30,
                min_free_bytes: 0,
                backfill_bytes_per_second: None,
            }),
            scan_thread_count: 2,
        };
        self.store.get_or_insert_with(|| open_store(config).unwrap()).clone()
    }

    pub fn close_store(&mut self) {
        self.store = None;
    }

    pub fn open_snapshot(&mut self) -> Arc<dyn Snapshot> {
        self.get_store().open_snapshot(Arc::default())
    }

    pub fn wait_until_indexed(&mut self) {
        let deadline = Instant::now() + INDEX_TIMEOUT;
        while self.get_store().get_status().index_lag_bytes > 0 {
            assert!(Instant::now() < deadline, "the index still lags after {INDEX_TIMEOUT:?}");
            std::thread::sleep(Duration::from_millis(2));
        }
    }
}

pub fn append(path: &Path, bytes: &[u8]) {
    File::options().create(true).append(true).open(path).unwrap().write_all(bytes).unwrap();
}

/// Makes the file look idle, so that an unterminated last line is an event.
pub fn mark_idle(path: &Path) {
    File::open(path).unwrap().set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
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
