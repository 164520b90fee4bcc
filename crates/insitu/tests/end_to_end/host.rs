//! An agent on a host in trouble.

use crate::support::{share_machine, start_cluster};
use std::fs;
use std::process::Stdio;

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

/// Each query keeps its aggregate, which no budget counts, while it waits for the paused node.
#[test]
#[should_panic(expected = "waiting aggregates exceed the memory bound")]
fn known_issue_516_many_large_aggregates_exceed_the_memory_bound() {
    const MAX_BYTES: u64 = 256 << 20;
    const MAX_QUERY_COUNT: usize = 200;
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for (node, line_count) in [("alpha", 90_000), ("beta", 1)] {
        let format_line = |index| format!("2026-05-01T10:00:01Z INFO login user=name-{index}\n");
        let text: String = (0..line_count).map(format_line).collect();
        fs::create_dir(logs.path().join(node)).unwrap();
        fs::write(logs.path().join(node).join("app.log"), text).unwrap();
    }
    let cluster = start_cluster(logs.path());
    cluster.client.wait_until_indexed().unwrap();
    cluster.pause_agent("beta").unwrap();
    let arguments = [
        "stats",
        "--by=user,level",
        "--since=all",
        "--coordinator=alpha",
        "--stall-timeout=10m",
        "--timeout=10m",
    ];
    let read_peak = || cluster.read_peak_memory("alpha").unwrap();
    let mut queries = Vec::new();
    while read_peak() < MAX_BYTES && queries.len() < MAX_QUERY_COUNT {
        let mut command = cluster.client.build_command(&arguments);
        command.stdout(Stdio::null()).stderr(Stdio::null());
        queries.push(command.spawn().unwrap());
        std::thread::sleep(std::time::Duration::from_millis(300));
    }
    let (peak_bytes, query_count) = (read_peak(), queries.len());
    for mut query in queries {
        query.kill().unwrap();
        query.wait().unwrap();
    }
    cluster.resume_agent("beta").unwrap();
    assert!(
        peak_bytes < MAX_BYTES,
        "waiting aggregates exceed the memory bound: {peak_bytes} bytes with {query_count} queries"
    );
}
