//! Prints how fast one core indexes each log directory that is given, and the size of its index.
//!
//! `cargo run --release -p insitu-storage --example backfill -- DIRECTORY...`

use insitu_formats::FormatConfig;
use insitu_storage::{IndexConfig, SourceConfig, SourcePaths, StoreConfig, open_store};
use nix::time::{ClockId, clock_gettime};
use std::error::Error;
use std::path::Path;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

fn main() -> Result<(), Box<dyn Error>> {
    for log_directory in std::env::args().skip(1) {
        let index_directory = tempfile::tempdir()?;
        let start = get_background_cpu_time()?;
        let store = open_store(create_config(
            log_directory.as_ref(),
            index_directory.path(),
        ))?;
        let status = loop {
            std::thread::sleep(POLL_INTERVAL);
            let status = store.get_status();
            if status.index_lag_bytes == 0 {
                break status;
            }
        };
        let seconds = (get_background_cpu_time()? - start).as_secs_f64();
        let (rate, share) = (
            status.log_bytes as f64 / 1e6 / seconds,
            status.index_bytes as f64 / status.log_bytes as f64,
        );
        println!(
            "{log_directory}: {rate:.0} MB/s, index {:.2}% of the files' size",
            100.0 * share
        );
    }
    Ok(())
}

/// Leaves out the calling thread, whose status requests parse the end of each unindexed file.
fn get_background_cpu_time() -> Result<Duration, Box<dyn Error>> {
    let thread_time = clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID)?;
    Ok((clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)? - thread_time).into())
}

fn create_config(log_directory: &Path, index_directory: &Path) -> StoreConfig {
    let source = SourceConfig {
        has_copies: true,
        group: None,
        identity: Default::default(),
        paths: SourcePaths::Directory(log_directory.into()),
        service: None,
        path_pattern: None,
        format: FormatConfig::default(),
    };
    let index = IndexConfig {
        directory: index_directory.into(),
        max_bytes: 1 << 40,
        min_free_bytes: 0,
        backfill_bytes_per_second: None,
    };
    StoreConfig {
        node: "node".into(),
        labels: Default::default(),
        sources: vec![source],
        fingerprint_seed: 1,
        index: Some(index),
        scheduler: insitu_storage::Scheduler::new(1, 0).unwrap(),
    }
}
