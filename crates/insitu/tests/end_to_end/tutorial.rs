//! Runs the commands of docs/guide/tutorial.md on the demo.

use crate::support::{BINARY, reserve_machine};
use rustix::process::{Pid, Signal, kill_process};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

const TUTORIAL: &str = include_str!("../../../../docs/guide/tutorial.md");

/// What the tutorial's text relies on in the output of each command.
const EXPECTED_OUTPUTS: &[&str] = &[
    "index stock_by_depot not found",
    "retrying charge",
    "score\nprovider ",
    "connection pool exhausted",
    "showing 1 of 1 event,",
    "dangerous goods declaration",
    "",
    "dangerous goods declaration",
    "duration_ms",
    "\ninventory",
    "score\nversion  2.4.0",
    "dropped index",
    "\n2.4.0 ",
    "\n2.4.0 ",
    "p99",
    "showing 2 of ",
    "\ncheckout  payment ",
    "showing the oldest 1 of ",
    "previous share",
    "",
    "\npayment,warn,",
    "nearest: payment",
];

struct Demo(Child);

impl Drop for Demo {
    fn drop(&mut self) {
        if kill_process(Pid::from_child(&self.0), Signal::TERM).is_ok() {
            let _ = self.0.wait();
        }
    }
}

fn find_trace_id(output: &str) -> Option<&str> {
    output
        .lines()
        .find_map(|line| line.strip_prefix("trace ")?.split(' ').next())
}

#[test]
fn each_incident_leads_to_its_cause() {
    let _machine = reserve_machine();
    let mut demo = Demo(
        Command::new(BINARY)
            .arg("demo")
            .stdout(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let mut demo_lines = BufReader::new(demo.0.stdout.as_mut().unwrap())
        .lines()
        .map(Result::unwrap);
    let export = demo_lines
        .find(|line| line.contains("export INSITU_CONFIG="))
        .unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = format!(
        "{}:{}",
        Path::new(BINARY).parent().unwrap().display(),
        std::env::var("PATH").unwrap()
    );

    let commands: Vec<&str> = TUTORIAL
        .lines()
        .filter_map(|line| line.strip_prefix("$ "))
        .collect();
    assert_eq!(commands.len(), EXPECTED_OUTPUTS.len());
    let example_id = find_trace_id(TUTORIAL).unwrap();
    let mut trace_id = None;
    for (command, expected) in commands.into_iter().zip(EXPECTED_OUTPUTS) {
        let command = command.replace(example_id, trace_id.as_deref().unwrap_or(example_id));
        let script = format!("{export}; exec 2>&1; {command}");
        let output = Command::new("sh")
            .args(["-c", &script])
            .env("PATH", &path)
            .current_dir(&directory)
            .output()
            .unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(
            output.status.success() && text.contains(expected),
            "$ {command}\n{text}"
        );
        trace_id = trace_id.or(find_trace_id(&text).map(str::to_owned));
    }
}
