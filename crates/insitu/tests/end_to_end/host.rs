//! An agent on a host in trouble.

use crate::support::{share_machine, start_cluster};
use std::fs;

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
