//! An idle agent does not poll its size.

use crate::support::{share_machine, start_cluster};
use insitu_testkit::LocalCluster;
use std::fs;
use std::time::Duration;

/// How often the purge thread of `node` has slept.
fn count_purge_wakeups(cluster: &LocalCluster, node: &str) -> u64 {
    let pid = cluster.get_pid(node).unwrap().as_raw_nonzero();
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let mut statuses =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
    let status = statuses
        .find(|status| status.contains("jemalloc-purge"))
        .unwrap();
    let mut lines = status.lines();
    let count = lines.find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
    count.unwrap().trim().parse().unwrap()
}

#[test]
fn purge_thread_of_an_idle_agent_sleeps() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    fs::create_dir(logs.path().join("alpha")).unwrap();
    let cluster = start_cluster(logs.path());
    let first_count = count_purge_wakeups(&cluster, "alpha");
    std::thread::sleep(Duration::from_secs(2));
    let wakeup_count = count_purge_wakeups(&cluster, "alpha") - first_count;
    assert!(wakeup_count < 20, "{wakeup_count} wake-ups in 2 s");
}
