//! The commands of docs/guide/recipes.md and docs/guide/equivalents.md are valid, and give complete answers.

use crate::support::{BINARY, LONG_STALL_TIMEOUT, share_machine, start_cluster};
use insitu_testkit::time::{format_time, get_current_time};
use std::fs;
use std::process::Command;

const PAGES: [&str; 2] = [
    include_str!("../../../../docs/guide/recipes.md"),
    include_str!("../../../../docs/guide/equivalents.md"),
];

#[test]
fn each_command_gives_a_complete_answer() {
    let _machine = share_machine();
    let (logs, output_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let time = format_time(get_current_time());
    let line = format!("{time} ERROR retrying trace_id=4bf92f3577b34da6a3ce929d0e0e4736\n");
    fs::create_dir(logs.path().join("payment-1")).unwrap();
    fs::write(logs.path().join("payment-1/payment.log"), line).unwrap();
    let cluster = start_cluster(logs.path());
    for page in PAGES {
        let is_command = |line: &&str| line.starts_with("insitu ") && !line.contains("--follow");
        let commands = Vec::from_iter(page.lines().filter(is_command));
        assert!(commands.len() > 20);
        for command in commands {
            let output = Command::new("sh")
                .args(["-c", &command.replacen("insitu", "\"$0\"", 1), BINARY])
                .env("INSITU_CONFIG", &cluster.client.config)
                .env("INSITU_STALL_TIMEOUT", LONG_STALL_TIMEOUT)
                .current_dir(&output_directory)
                .output()
                .unwrap();
            let stderr = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success(), "$ {command}\n{stderr}");
        }
    }
}
