//! Times listings of a directory, and checkpoints, fetches and a parallel scan of its largest gzip file.
//!
//! `cargo run --release -p insitu-logfiles --example measure -- DIRECTORY [THREAD_COUNT]`

use insitu_logfiles::{Catalog, Generation, SourcePaths};
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

const SAMPLE_COUNT: usize = 1000;
const SCAN_RANGE_LENGTH: u64 = 32 << 20;

fn print_duration<T>(label: &str, action: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = action();
    println!("{label}: {:.1?}", start.elapsed());
    result
}

/// Prints the means of this thread's CPU time and reads over the `repeat_count` operations of `action`.
fn print_resource_usage<T>(label: &str, repeat_count: u32, action: impl FnOnce() -> T) -> T {
    let read_usage = || {
        let text = std::fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
        let find_counter = |name| {
            let value = text.lines().find_map(|line| line.strip_prefix(name));
            value.and_then(|value| value.parse().ok()).unwrap_or(0.0)
        };
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
        let microseconds = cpu_time.unwrap_or_default().as_secs_f64() * 1e6;
        [
            microseconds,
            find_counter("rchar: "),
            find_counter("syscr: "),
        ]
    };
    let (before, result, after) = (read_usage(), action(), read_usage());
    let [microseconds, byte_count, read_count] =
        [0, 1, 2].map(|index| (after[index] - before[index]) / f64::from(repeat_count));
    println!(
        "{label}: {microseconds:.0} µs of CPU, {byte_count:.0} bytes in {read_count:.1} reads"
    );
    result
}

fn print_percentiles(label: &str, mut action: impl FnMut()) {
    let time_once = |_| {
        let start = Instant::now();
        action();
        start.elapsed()
    };
    let mut durations: Vec<_> = (0..SAMPLE_COUNT).map(time_once).collect();
    durations.sort();
    println!(
        "{label}: p50 {:.0?}, p99 {:.0?}",
        durations[SAMPLE_COUNT / 2],
        durations[SAMPLE_COUNT * 99 / 100]
    );
}

/// Counts the occurrences of a literal within each read, on threads that take ranges in turn.
fn scan_in_parallel(generation: &Arc<Generation>, length: u64, thread_count: usize) -> u64 {
    let (next_start, match_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let scan_ranges = || {
        let (mut reader, mut buffer) = (generation.open_reader(), vec![0; 512 << 10]);
        while let start = next_start.fetch_add(SCAN_RANGE_LENGTH, Relaxed)
            && start < length
        {
            for offset in (start..start + SCAN_RANGE_LENGTH).step_by(buffer.len()) {
                let count = reader
                    .read_at(offset, &mut buffer)
                    .expect("the file is intact");
                match_count.fetch_add(
                    memchr::memmem::find_iter(&buffer[..count], "retrying").count() as u64,
                    Relaxed,
                );
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(scan_ranges))));
    match_count.into_inner()
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory = arguments
        .next()
        .ok_or("usage: measure DIRECTORY [THREAD_COUNT]")?;
    let thread_count = arguments.next().map_or(Ok(8), |text| text.parse())?;
    let cache = tempfile::tempdir()?;
    let open_catalog = || {
        Catalog::new(
            vec![SourcePaths::Directory(directory.clone().into())],
            Some(cache.path().into()),
        )
    };

    let catalog = open_catalog()?;
    print_duration("first listing", || catalog.list());
    drop(catalog);
    let catalog = print_duration("restart and listing", || {
        open_catalog().inspect(|catalog| drop(catalog.list()))
    })?;
    print_percentiles("listing", || drop(catalog.list()));

    let find_largest = || {
        catalog
            .list()
            .streams
            .into_iter()
            .flat_map(|stream| stream.generations)
            .max_by_key(|file| file.file_size)
    };
    let largest = find_largest().ok_or("the directory has no log file")?;
    let state_size = catalog.prune_cache(&catalog.list());
    print_resource_usage("building checkpoints", 1, || largest.build_checkpoints())?;
    let length = find_largest()
        .and_then(|file| file.length)
        .ok_or("the largest file is not seekable")?;
    let checkpoint_size = catalog.prune_cache(&catalog.list()) - state_size;
    println!(
        "state: {state_size} bytes; checkpoints: {checkpoint_size} bytes for {length} bytes of content"
    );

    let match_count = print_duration("parallel scan", || {
        scan_in_parallel(&largest, length, thread_count)
    });
    println!("matches: {match_count}");
    let mut random = SmallRng::seed_from_u64(0);
    let mut fetches = Vec::new();
    print_resource_usage("fetch", SAMPLE_COUNT as u32, || {
        print_percentiles("fetch", || {
            let (offset, mut bytes) = (random.random_range(0..length), [0; 300]);
            let result = largest.open_reader().read_at(offset, &mut bytes);
            fetches.push((
                offset,
                bytes[..result.expect("the file is intact")].to_vec(),
            ));
        })
    });

    // Without a cache directory, the reader has no checkpoints.
    let catalog = Catalog::new(vec![SourcePaths::Directory(directory.into())], None)?;
    let files = catalog
        .list()
        .streams
        .into_iter()
        .flat_map(|it| it.generations);
    let file = files.max_by_key(|file| file.file_size);
    let mut reader = file.ok_or("the file is gone")?.open_reader();
    fetches.sort();
    print_resource_usage("pass without checkpoints", 1, || {
        for (offset, bytes) in fetches {
            let mut expected = vec![0; bytes.len()];
            reader.read_at(offset, &mut expected)?;
            assert_eq!(bytes, expected, "the fetch at offset {offset} is wrong");
        }
        Ok(())
    })
}
