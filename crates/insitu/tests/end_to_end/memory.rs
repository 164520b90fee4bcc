//! An idle agent does not poll its size.

use crate::support::{share_machine, start_cluster};
use insitu_testkit::{LocalCluster, wait_until};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Its directory in `/proc`. A listing can skip threads while others exit.
fn find_purge_thread(cluster: &LocalCluster, node: &str) -> PathBuf {
    let pid = cluster.get_pid(node).unwrap().as_raw_nonzero();
    let is_purge_thread = |directory: &PathBuf| {
        fs::read_to_string(directory.join("comm")).is_ok_and(|name| name.trim() == "jemalloc-purge")
    };
    let mut directory = None;
    wait_until("the purge thread runs", Duration::from_secs(60), || {
        let threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
        directory = threads.map(|thread| thread.path()).find(is_purge_thread);
        Ok(directory.is_some())
    })
    .unwrap();
    directory.unwrap()
}

fn count_wakeups(thread_directory: &Path) -> u64 {
    let status = fs::read_to_string(thread_directory.join("status")).unwrap();
    let count = (status.lines()).find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
    count.unwrap().trim().parse().unwrap()
}

#[test]
fn purge_thread_of_an_idle_agent_sleeps() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    fs::create_dir(logs.path().join("alpha")).unwrap();
    let cluster = start_cluster(logs.path());
    let thread_directory = find_purge_thread(&cluster, "alpha");
    let first_count = count_wakeups(&thread_directory);
    std::thread::sleep(Duration::from_secs(2));
    let wakeup_count = count_wakeups(&thread_directory) - first_count;
    assert!(wakeup_count < 20, "{wakeup_count} wake-ups in 2 s");
}
