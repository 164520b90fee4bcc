//! Logs stay on their host, and an agent does nothing to them that could block or change a writer.

use crate::exports::run_export;
use crate::support::{ALL_TIME, share_machine, start_cluster};
use insitu_testkit::Query;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use std::fs::{self, File};
use std::path::Path;

const PAYLOAD_BYTES: usize = 20_000;
const TRACE_COUNT: usize = 1_000;

/// One line for each of the first `trace_count` traces, with a payload that does not compress.
fn write_log(directory: &Path, message: &str, trace_count: usize) {
    let rng = &mut StdRng::seed_from_u64(1);
    let lines = (1..=trace_count).map(|number| {
        let payload = Alphanumeric.sample_string(rng, PAYLOAD_BYTES);
        format!(
            "ts={} msg={message} trace_id={number:032x} payload={payload}\n",
            1_780_000_000 + number
        )
    });
    fs::create_dir(directory).unwrap();
    fs::write(directory.join("app.log"), lines.collect::<String>()).unwrap();
}

#[test]
fn only_the_lines_of_matching_traces_leave_a_node() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    write_log(&logs.path().join("payment"), "retrying", TRACE_COUNT);
    write_log(&logs.path().join("checkout"), "failed", 1);
    let cluster = start_cluster(logs.path());
    let client = cluster
        .client
        .with_coordinators(&["checkout".into()])
        .unwrap();
    let query = Query::traces("{retrying} and {failed}", ALL_TIME)
        .with_arguments(&["--plan-semi-join=off"]);
    let [count_bytes, result_bytes] = [0, 100].map(|limit| {
        let summary = client
            .run_query(&query.clone().with_limit(Some(limit)))
            .unwrap()
            .summary;
        assert_eq!(summary.count.total, 1);
        summary.stats.network_bytes as usize
    });
    assert!(
        count_bytes < PAYLOAD_BYTES,
        "{count_bytes} bytes for the count"
    );
    let fetched_bytes = result_bytes - count_bytes;
    assert!(
        (PAYLOAD_BYTES / 2..PAYLOAD_BYTES * 3 / 2).contains(&fetched_bytes),
        "{fetched_bytes} bytes"
    );
}

#[test]
fn an_agent_neither_changes_nor_locks_nor_maps_a_log() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let directory = logs.path().join("payment");
    write_log(&directory, "retrying", TRACE_COUNT);
    let path = directory.join("app.log");
    let read_modification_times = || {
        [logs.path(), &directory, &path].map(|path| path.metadata().unwrap().modified().unwrap())
    };
    let initial_times = read_modification_times();
    let cluster = start_cluster(logs.path());
    let pid = cluster.get_pid("payment").unwrap().as_raw_nonzero();
    let answer = run_export(
        &cluster.client,
        &Query::search("*", ALL_TIME).with_limit(None),
        || {
            let file = File::options().append(true).open(&path).unwrap();
            file.try_lock().unwrap();
            rustix::fs::fcntl_lock(&file, rustix::fs::FlockOperation::NonBlockingLockExclusive)
                .unwrap();
            assert!(
                !fs::read_to_string(format!("/proc/{pid}/maps"))
                    .unwrap()
                    .contains("app.log")
            );
        },
    );
    cluster.client.wait_until_indexed().unwrap();
    assert_eq!((answer.exit_code, answer.lines.len()), (0, TRACE_COUNT));
    assert_eq!(read_modification_times(), initial_times);
}
