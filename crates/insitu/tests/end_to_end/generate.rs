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

#[test]
fn live_rotation_overwrites_no_file() {
    let logs = tempfile::tempdir().unwrap();
    let build_command = |arguments: &[&str]| {
        let mut command = Command::new(BINARY);
        command.args([
            "generate",
            "--only=0",
            "--gigabytes-per-day=0.1",
            "--rotate=2s",
            "--plain-files=100",
        ]);
        command.arg("--logs").arg(logs.path()).args(arguments);
        command
    };
    let now = insitu_trust::get_current_time();
    let [since, until] =
        [6, 66].map(|seconds| insitu_trust::format_time(now + seconds * 1_000_000));
    assert!(
        build_command(&["--since", &since, "--until", &until])
            .status()
            .unwrap()
            .success()
    );
    let mut rotations = Vec::new();
    let directories = logs
        .path()
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path());
    for entry in directories
        .filter_map(|path| path.read_dir().ok())
        .flatten()
    {
        let path = entry.unwrap().path();
        std::fs::remove_file(&path).unwrap();
        if path
            .file_name()
            .unwrap()
            .as_encoded_bytes()
            .iter()
            .filter(|byte| byte.is_ascii_digit())
            .count()
            >= 6
        {
            std::fs::write(&path, "existing\n").unwrap();
            rotations.push(path);
        }
    }
    assert!(!rotations.is_empty());
    let is_intact = || {
        rotations
            .iter()
            .all(|path| std::fs::read(path).is_ok_and(|text| text == b"existing\n"))
    };
    let mut generator = build_command(&["--history=2s", "--live"]).spawn().unwrap();
    let timeout = std::time::Duration::from_secs(90);
    let result = insitu_testkit::wait_until("a rotation meets a file", timeout, || {
        Ok(generator.try_wait()?.is_some() || !is_intact())
    });
    let _ = generator.kill().and_then(|()| generator.wait());
    assert!(result.is_ok() && is_intact());
}
