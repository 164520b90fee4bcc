//! A segment with any bytes changed opens and answers queries, or is rejected.
//!
//! The input is a list of edits to a valid segment, each a 2-byte position and a new byte. In a fuzzing build,
//! the index verifies no checksum and compresses no metadata, so the edits reach every decoder. Answers may be
//! wrong here, since it is the checksums that prevent that.
#![no_main]

use insitu_model::aggregate::AggregateSpec;
use insitu_model::store::{LineSearch, LogStore, StepScan};
use insitu_query::fingerprint_trace_id;
use insitu_query::syntax::parse_filter;
use insitu_query::time::Window;
use insitu_storage::{IndexConfig, SourceConfig, SourcePaths, StoreConfig, open_store};
use std::fs;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

struct Fixture {
    directory: tempfile::TempDir,
    segment_path: PathBuf,
    segment: Vec<u8>,
    steps: Vec<StepScan>,
}

fn open(directory: &tempfile::TempDir) -> Arc<dyn LogStore> {
    let paths = SourcePaths::Directory(directory.path().join("logs"));
    let source = SourceConfig {
        has_copies: true,
        group: None,
        identity: Default::default(),
        paths,
        service: None,
        path_pattern: None,
        format: Default::default(),
    };
    let directory = directory.path().join("index");
    let config = StoreConfig {
        node: "node".into(),
        labels: Default::default(),
        sources: vec![source],
        fingerprint_seed: 1,
        index: Some(IndexConfig {
            directory,
            max_bytes: 1 << 30,
            min_free_bytes: 0,
            backfill_bytes_per_second: None,
        }),
        scheduler: insitu_storage::Scheduler::new(1, 0).unwrap(),
    };
    open_store(config).unwrap()
}

fn create_fixture() -> Fixture {
    let directory = tempfile::tempdir().unwrap();
    let format_line = |index: u32| {
        let (time, trace) = (1_700_000_000_000 + u64::from(index) * 7, index / 12 + 1);
        let message = if index % 70 == 3 {
            "level=error msg=failed"
        } else {
            "level=info msg=paid"
        };
        format!(
            "ts={time} {message} trace_id={trace:016x} order=o{} ms={}\n",
            index % 40,
            index * 13 % 500
        )
    };
    let log_path = directory.path().join("logs/app.log");
    fs::create_dir(log_path.parent().unwrap()).unwrap();
    fs::write(&log_path, (0..300).map(format_line).collect::<String>()).unwrap();
    fs::File::open(log_path)
        .unwrap()
        .set_modified(UNIX_EPOCH + Duration::from_secs(1_700_000_100))
        .unwrap();
    let store = open(&directory);
    while store.get_status().index_lag_bytes > 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    let mut paths = fs::read_dir(directory.path().join("index"))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let segment_path = paths
        .find(|path| path.extension().is_some_and(|name| name == "segment"))
        .unwrap();
    let filters = ["level:error", "paid ms>400", "o7", "\"error failed\""]
        .map(|text| parse_filter(text).unwrap());
    let steps = filters
        .map(|filter| StepScan {
            filter,
            window: Window::ALL,
        })
        .into();
    Fixture {
        segment: fs::read(&segment_path).unwrap(),
        directory,
        segment_path,
        steps,
    }
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(create_fixture);

libfuzzer_sys::fuzz_target!(|edits: &[u8]| {
    let Fixture {
        directory,
        segment_path,
        segment,
        steps,
    } = &*FIXTURE;
    let mut edited = segment.clone();
    for &[low, high, byte] in edits.as_chunks().0 {
        edited[usize::from(u16::from_le_bytes([low, high])) % segment.len()] = byte;
    }
    // The indexer may have replaced the previous input's segment.
    let index_directory = segment_path.parent().unwrap();
    fs::remove_dir_all(index_directory).unwrap();
    fs::create_dir(index_directory).unwrap();
    fs::write(segment_path, edited).unwrap();
    let store = open(directory);
    let snapshot = store.open_snapshot(Arc::default());
    snapshot.count_steps(steps, 0);
    snapshot.read_tuples(steps, Some("order"), &|_| ControlFlow::Continue(()));
    snapshot.count_steps(&steps[..1], u64::MAX);
    snapshot.read_sample_tuples(steps, &|_| ControlFlow::Continue(()));
    let fingerprint = fingerprint_trace_id(1, b"0000000000000001").unwrap();
    // The last lookup decodes the whole block.
    for _ in 0..4 {
        snapshot.read_traces(&[fingerprint], Window::ALL, steps, &|_| {
            ControlFlow::Continue(())
        });
    }
    for StepScan { filter, window } in steps {
        let search = LineSearch {
            filter,
            window: *window,
            limit: 2,
            before: None,
            needs_count: true,
        };
        snapshot.read_lines(&snapshot.find_lines(&search).keys, 1);
    }
    let spec = AggregateSpec {
        value: Some("ms".into()),
        ..AggregateSpec::default()
    };
    snapshot.aggregate(&steps[1].filter, Window::ALL, &spec);
    snapshot.get_report(Window::ALL);
});
