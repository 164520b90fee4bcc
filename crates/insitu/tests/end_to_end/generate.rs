//! `insitu generate` as separate machines run it.

use crate::support::BINARY;
use std::path::Path;
use std::process::{Command, Output};

fn run_generate(directory: &Path, arguments: &[&str]) -> Output {
    let mut command = Command::new(BINARY);
    command.args([
        "generate",
        "--nodes=8",
        "--gigabytes-per-day=1",
        "--until=2026-06-01T12:00:00Z",
    ]);
    command
        .arg("--logs")
        .arg(directory)
        .args(arguments)
        .output()
        .unwrap()
}

#[test]
fn one_node_alone_writes_its_share_of_the_fleet() {
    let (fleet, share) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    assert!(
        run_generate(fleet.path(), &["--history=1m"])
            .status
            .success()
    );
    assert!(
        run_generate(share.path(), &["--since=2026-06-01T11:59:00Z", "--only=4"])
            .status
            .success()
    );

    let read_log =
        |directory: &Path| std::fs::read(directory.join("payment-1/payment.log")).unwrap();
    assert!(read_log(share.path()).len() > 100_000);
    assert!(read_log(share.path()) == read_log(fleet.path()));
    assert!(!share.path().join("payment-2").exists());
}

#[test]
fn invalid_options_name_their_cause() {
    let directory = tempfile::tempdir().unwrap();
    let cases = [
        ("--only=8", "node indexes"),
        ("--only=5-2", "node indexes"),
        ("--history=0", "must start before it ends"),
        ("--rotate=10ms", "rotation interval"),
        ("--gzip-level=10", "gzip level"),
        ("--variant=tidy", "possible values"),
    ];
    for (argument, expected) in cases {
        let output = run_generate(directory.path(), &[argument]);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected),
            "{argument}: {message}"
        );
    }
}
