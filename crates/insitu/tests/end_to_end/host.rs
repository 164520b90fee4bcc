//! An agent on a host in trouble.

use crate::support::{share_machine, start_cluster};
use insitu_testkit::answer::Status;
use insitu_testkit::{Client, LocalCluster};
use std::fs;
use std::path::Path;

#[test]
fn agent_starts_and_answers_without_a_writable_state_directory() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    fs::create_dir(logs.path().join("alpha")).unwrap();
    fs::write(
        logs.path().join("alpha/app.log"),
        "2026-05-01T10:00:01Z INFO disk failed\n",
    )
    .unwrap();
    let mut cluster = start_cluster(logs.path());
    cluster.kill_agent("alpha").unwrap();
    // Permissions do not stop root, but a file in the place of a directory, or the reverse, does.
    let directory = cluster.get_node_directory("alpha");
    for name in ["index", "audit"] {
        fs::remove_dir_all(directory.join(name)).unwrap();
        fs::write(directory.join(name), "").unwrap();
    }
    fs::remove_file(directory.join("pid")).unwrap();
    fs::create_dir(directory.join("pid")).unwrap();
    cluster.restart_agent("alpha").unwrap();
    cluster.wait_until_complete().unwrap();
    let output = cluster
        .client
        .run(&["search", "\"disk failed\"", "--since=all", "--limit=0"])
        .unwrap();
    assert_eq!((output.exit_code, output.stdout), (0, b"1\n".to_vec()));
    for expected in ["cannot write to state_directory", "disk failed"] {
        let is_logged = || Ok(cluster.read_output().contains(expected));
        insitu_testkit::wait_until(expected, std::time::Duration::from_secs(60), is_logged)
            .unwrap();
    }
}

#[test]
fn scans_and_indexing_of_long_lines_stay_within_the_memory_limit() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    fs::create_dir(logs.path().join("alpha")).unwrap();
    let body: String = (0..1_500_000).map(|number| format!("w{number} ")).collect();
    for file_index in 0..8 {
        let line = format!(
            "{{\"ts\":\"2026-05-01T10:00:0{file_index}Z\",\"msg\":\"dump\",\"body\":\"\\n{body}\"}}\n"
        );
        fs::write(
            logs.path().join(format!("alpha/worker{file_index}.log")),
            line.repeat(2),
        )
        .unwrap();
    }
    let cluster = start_cluster(logs.path());
    std::thread::scope(|scope| {
        for arguments in [
            ["search", "~\"w14+\"", "--limit=0"],
            ["stats", "--by=body", "--limit=0"],
        ]
        .repeat(4)
        {
            let client = &cluster.client;
            scope.spawn(move || {
                let output = client.run(
                    &[
                        &arguments[..],
                        &["--since=all", "--stall-timeout=1m", "--timeout=5m"],
                    ]
                    .concat(),
                );
                assert_eq!(output.unwrap().stdout, b"16\n");
            });
        }
    });
    cluster.client.wait_until_indexed().unwrap();
    let peak_bytes = cluster.read_peak_memory("alpha").unwrap();
    assert!(peak_bytes < 256 << 20, "the peak is {peak_bytes} bytes");
}

const GROUP_COUNT: usize = 90_000;

/// Each line of "alpha" is a group of its own. No query is refused.
fn start_cluster_with_many_groups(logs: &Path, settings: &str) -> LocalCluster {
    for (node, line_count) in [("alpha", GROUP_COUNT), ("beta", 1)] {
        let format_line = |index| format!("2026-05-01T10:00:01Z INFO login user=name-{index}\n");
        let text: String = (0..line_count).map(format_line).collect();
        fs::create_dir(logs.join(node)).unwrap();
        fs::write(logs.join(node).join("app.log"), text).unwrap();
        fs::write(
            logs.join(node).join("insitu.toml"),
            format!("limits.queue_timeout = '10m'\n{settings}"),
        )
        .unwrap();
    }
    let cluster = start_cluster(logs);
    cluster.client.wait_until_indexed().unwrap();
    cluster
}

/// Each query needs its aggregate for as long as it waits for the paused node.
#[test]
fn many_large_aggregates_wait_within_the_memory_bound() {
    const QUERY_COUNT: usize = 32;
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let cluster = start_cluster_with_many_groups(logs.path(), "");
    cluster.pause_agent("beta").unwrap();
    let client = &Client {
        stall_timeout: Some("10m"),
        ..cluster.client.clone()
    };
    let run_stats = || {
        let arguments = [
            "stats",
            "--by=user,level",
            "--timeout=10m",
            "--since=all",
            "--coordinator=alpha",
        ];
        client.run_ndjson(&arguments).unwrap().summary
    };
    std::thread::scope(|scope| {
        for _ in 0..QUERY_COUNT {
            scope.spawn(|| {
                let summary = run_stats();
                let expected = (Status::Complete, GROUP_COUNT as u64 + 1, GROUP_COUNT as u64);
                assert_eq!(
                    (summary.status, summary.count.total, summary.returned),
                    expected
                );
            });
            std::thread::sleep(std::time::Duration::from_millis(300));
        }
        cluster.resume_agent("beta").unwrap();
    });
    let peak_bytes = cluster.read_peak_memory("alpha").unwrap();
    assert!(peak_bytes < 256 << 20, "the peak is {peak_bytes} bytes");
}

/// The one group needs no permit, and the index has none of its values.
#[test]
fn scans_that_start_together_stay_within_the_memory_bound() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    // That is the most that an installed agent has by default.
    let cluster = start_cluster_with_many_groups(logs.path(), "limits.scan_threads = 8");
    let client = &Client {
        stall_timeout: Some("10m"),
        ..cluster.client.clone()
    };
    let arguments = [
        "stats",
        "--extract=(?<a>n)(?<b>a)(?<c>m)(?<d>e)",
        "--by=a,b,c,d",
        "--timeout=10m",
        "--since=all",
        "--coordinator=alpha",
    ];
    cluster.pause_agent("alpha").unwrap();
    std::thread::scope(|scope| {
        for _ in 0..32 {
            scope.spawn(|| {
                let summary = client.run_ndjson(&arguments).unwrap().summary;
                assert_eq!(
                    (summary.status, summary.count.total),
                    (Status::Complete, GROUP_COUNT as u64 + 1)
                );
            });
        }
        std::thread::sleep(std::time::Duration::from_millis(300));
        cluster.resume_agent("alpha").unwrap();
    });
    let peak_bytes = cluster.read_peak_memory("alpha").unwrap();
    assert!(peak_bytes < 256 << 20, "the peak is {peak_bytes} bytes");
}

/// Each other node's reply has about 7 MB, and all wait for the coordinator at once.
#[test]
fn replies_in_transit_stay_within_the_memory_bound() {
    const NODE_COUNT: usize = 48;
    let _machine = crate::support::reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    let padding = "x".repeat(900);
    let format_line = |index| format!("2026-05-01T10:00:01Z INFO login user=name-{index}\n");
    let text: String = (0..8_000).map(format_line).collect();
    let nodes = Vec::from_iter((0..NODE_COUNT).map(|index| format!("node-{index}")));
    for node in &nodes {
        let directory = logs.path().join(node);
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join("app.log"), &text).unwrap();
        fs::write(
            directory.join("insitu.toml"),
            format!("labels.padding = '{padding}'"),
        )
        .unwrap();
    }
    let cluster = start_cluster(logs.path());
    cluster.client.wait_until_indexed().unwrap();
    let arguments = [
        "stats",
        "--by=user,padding",
        "--since=all",
        "--coordinator=node-0",
        "--timeout=5m",
    ];
    // Whether the replies coincide is a race, so there are several attempts.
    for _ in 0..10 {
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    let summary = cluster.client.run_ndjson(&arguments).unwrap().summary;
                    assert_eq!(
                        (summary.status, summary.count.total),
                        (Status::Complete, 8_000 * NODE_COUNT as u64)
                    );
                });
            }
            // The nodes scan meanwhile, and their replies then arrive together.
            for _ in 0..8 {
                std::thread::sleep(std::time::Duration::from_millis(30));
                cluster.pause_agent("node-0").unwrap();
                std::thread::sleep(std::time::Duration::from_millis(500));
                cluster.resume_agent("node-0").unwrap();
            }
        });
        let peak_bytes = cluster.read_peak_memory("node-0").unwrap();
        assert!(
            peak_bytes < 256 << 20,
            "replies in transit exceed the memory bound: {peak_bytes} bytes"
        );
    }
}
