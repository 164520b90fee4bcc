//! Text output in a terminal, which gets revisions.

use crate::support::{share_machine, start_cluster};
use insitu_testkit::LocalCluster;
use rustix::pty::{OpenptFlags, grantpt, ioctl_tiocgptpeer, openpt, unlockpt};
use std::fs::File;
use std::io::Read;
use std::process::Child;

const REFUNDED_ID: &str = "1c0ffee01c0ffee01c0ffee01c0ffee0";
const EXTENDED_ID: &str = "2c0ffee02c0ffee02c0ffee02c0ffee0";
const LATE_ID: &str = "3c0ffee03c0ffee03c0ffee03c0ffee0";

/// Starts a command whose output goes to a new terminal, and returns it with the terminal's other end.
fn start_in_terminal(cluster: &LocalCluster, arguments: &[&str]) -> (Child, File) {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let controller = openpt(flags).unwrap();
    grantpt(&controller)
        .and_then(|()| unlockpt(&controller))
        .unwrap();
    let terminal = ioctl_tiocgptpeer(&controller, flags).unwrap();
    let options = ["--since=all", "--color=never", "--coordinator=prompt"];
    let child = (cluster
        .client
        .build_command(&[arguments, &options].concat()))
    .stdout(terminal.try_clone().unwrap())
    .stderr(terminal)
    .spawn()
    .unwrap();
    (child, File::from(controller))
}

/// What the terminal shows while the node `late` is paused, and what it shows after that.
fn run_in_terminal(cluster: &LocalCluster, arguments: &[&str]) -> (String, String) {
    cluster.pause_agent("late").unwrap();
    let (mut child, mut controller) = start_in_terminal(cluster, arguments);
    let mut output = Vec::new();
    let mut buffer = [0; 4096];
    while !String::from_utf8_lossy(&output).contains("so far, 1/2 nodes; pending late") {
        let length = controller.read(&mut buffer);
        let length = length
            .unwrap_or_else(|_| panic!("no live footer in {}", String::from_utf8_lossy(&output)));
        output.extend(&buffer[..length]);
    }
    cluster.resume_agent("late").unwrap();
    let mut rest = Vec::new();
    // Reading a terminal that was closed ends with `EIO`.
    controller.read_to_end(&mut rest).unwrap_err();
    assert!(child.wait().unwrap().success());
    [output, rest]
        .map(|bytes| String::from_utf8_lossy(&bytes).into_owned())
        .into()
}

#[test]
fn the_first_revision_is_printed_at_once_and_the_final_one_as_changes() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let prompt_events = [
        (1, "info", "charged", REFUNDED_ID),
        (2, "info", "charged", EXTENDED_ID),
        (5, "error", "aborted", EXTENDED_ID),
    ];
    let late_events = [
        (3, "error", "declined", EXTENDED_ID),
        (6, "info", "refunded", REFUNDED_ID),
        (7, "info", "charged", LATE_ID),
    ];
    for (node, events) in [("prompt", prompt_events), ("late", late_events)] {
        let lines = events.map(|(second, level, message, id)| {
            format!(
                "time=2024-03-05T10:00:0{second}.000Z level={level} msg={message} size=1 trace_id={id}\n"
            )
        });
        std::fs::create_dir(logs.path().join(node)).unwrap();
        std::fs::write(logs.path().join(node).join("app.log"), lines.concat()).unwrap();
    }
    let cluster = start_cluster(logs.path());
    cluster.client.wait_until_indexed().unwrap();

    let (first, rest) = run_in_terminal(&cluster, &["traces", "{charged} and not {refunded}"]);
    assert!(
        first.contains(REFUNDED_ID) && first.contains("aborted") && !first.contains(LATE_ID),
        "{first}"
    );
    assert!(
        rest.contains(&format!("no longer matches: trace {REFUNDED_ID}")),
        "{rest}"
    );
    assert!(
        rest.contains(LATE_ID) && rest.contains("complete: 2/2") && !rest.contains("aborted"),
        "{rest}"
    );
    assert!(
        rest.lines()
            .any(|line| line.starts_with(" !") && line.contains("declined")),
        "{rest}"
    );

    let (first, rest) = run_in_terminal(&cluster, &["search", "level:error"]);
    assert!(
        first.contains("aborted") && rest.contains("declined") && !rest.contains("aborted"),
        "{first}{rest}"
    );

    let (first, rest) = run_in_terminal(&cluster, &["stats", "--by=message"]);
    for (text, share) in [(&first, "33.3%"), (&rest, "16.7%")] {
        let row = text.lines().find(|line| line.contains("aborted"));
        assert!(row.is_some_and(|row| row.contains(share)), "{first}{rest}");
    }

    // A table with `--value` has no shares, so a row with the same count is unchanged.
    let (first, rest) = run_in_terminal(&cluster, &["stats", "--by=message", "--value=size"]);
    assert!(
        first.contains("aborted") && rest.contains("charged") && !rest.contains("aborted"),
        "{first}{rest}"
    );

    let (first, rest) = run_in_terminal(&cluster, &["stats", "-n0"]);
    let has_count = |text: &str, count| {
        text.lines()
            .any(|line| line.rsplit("\x1b[K").next() == Some(count))
    };
    assert!(
        has_count(&first, "3") && has_count(&rest, "6"),
        "{first}{rest}"
    );

    for flags in [&[][..], &["--step=1s"]] {
        let pattern = ["traces", "{aborted} and not {declined}"];
        let (_, rest) = run_in_terminal(&cluster, &[&pattern, flags].concat());
        assert!(
            rest.contains("the final result has no rows") && !rest.contains("no longer listed"),
            "{rest}"
        );
    }
}

#[test]
fn ndjson_escapes_the_codes_that_a_terminal_would_obey() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let line = format!("2024-03-05T10:00:00Z INFO \u{9b}31m \u{202e}red\u{7f} trace_id={LATE_ID}");
    std::fs::create_dir(logs.path().join("prompt")).unwrap();
    std::fs::write(logs.path().join("prompt/app.log"), format!("{line}\n")).unwrap();
    let cluster = start_cluster(logs.path());
    for (command, query, pointer) in [
        ("search", "*", "/text"),
        ("trace", LATE_ID, "/events/0/text"),
    ] {
        let (mut child, mut controller) =
            start_in_terminal(&cluster, &[command, query, "-o", "ndjson"]);
        let mut output = Vec::new();
        controller.read_to_end(&mut output).unwrap_err();
        assert!(child.wait().unwrap().success());
        let output = String::from_utf8(output).unwrap();
        assert!(
            !output.contains(['\u{9b}', '\u{202e}', '\u{7f}']),
            "{output:?}"
        );
        let json = output
            .lines()
            .find_map(|line| Some(&line[line.find("{\"type\"")?..]));
        let record: serde_json::Value = serde_json::from_str(json.unwrap()).unwrap();
        assert_eq!(record.pointer(pointer).unwrap(), &line);
    }
}
