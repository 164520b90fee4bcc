//! systemd's journal as a source, with a real journald and `journalctl` as the reference.

use crate::follow::Follower;
use crate::support::{BINARY, LONG_STALL_TIMEOUT, share_machine, start_cluster};
use insitu_testkit::{
    Answer, Client, JournalEntry, Journald, LocalCluster, parse_journal_entries, run_journalctl,
    wait_until,
};
use rand::prelude::*;
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(60);
const TRACE_ID: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
const STACK_TRACE: &str = "ERROR charge failed\njava.lang.IllegalStateException: declined\n\tat shop.Pay.run(Pay.java:7)\n\tat shop.Main.main(Main.java:3)\n";

/// The journald of the node `alpha` in `logs`.
fn start_journald(logs: &Path, settings: &str) -> Option<Journald> {
    Journald::start(&logs.join("alpha"), settings, &[]).unwrap()
}

fn search(client: &Client, filter: &str) -> Answer {
    let arguments = ["search", filter, "--since=1h", "--limit=1000000"];
    client.run_ndjson(&arguments).unwrap()
}

fn list_entries(answer: &Answer) -> Vec<JournalEntry> {
    let texts = answer.lines.iter().map(|line| line.text.as_ref().unwrap());
    (texts.flat_map(|text| parse_journal_entries(text).unwrap())).collect()
}

/// The reason and the detail of each gap that makes a node partial.
fn list_gaps(client: &Client, window: &str) -> Vec<(String, String)> {
    let output = client
        .run(&["search", "*", window, "--limit=0", "--output=ndjson"])
        .unwrap();
    let summary = str::from_utf8(&output.stdout)
        .unwrap()
        .lines()
        .last()
        .unwrap();
    let summary: Value = serde_json::from_str(summary).unwrap();
    let gaps = summary["coverage"]["nodes"][0]["gaps"].as_array();
    let gaps = (gaps.into_iter().flatten())
        .filter(|gap| gap["reason"] != "before_oldest_log" && gap["complete"] != true);
    let get_text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
    let gaps = Vec::from_iter(gaps.map(|gap| (get_text(&gap["reason"]), get_text(&gap["detail"]))));
    assert_eq!(output.exit_code == 0, gaps.is_empty(), "{summary}");
    gaps
}

/// Asserts that a search returns each entry of `journald` once, with the values of journalctl. Returns the events' IDs.
#[track_caller]
fn assert_all_entries(client: &Client, directory: &Path) -> BTreeSet<String> {
    let answer = search(client, "*");
    assert_eq!(answer.exit_code, 0, "{:?}", answer.summary);
    let [mut actual, mut expected] = [list_entries(&answer), run_journalctl(directory).unwrap()];
    for entries in [&mut actual, &mut expected] {
        entries.sort_by_cached_key(|entry| entry["__CURSOR"].to_string());
    }
    assert_eq!(actual.len(), expected.len());
    (actual.iter().zip(&expected)).for_each(|(actual, expected)| assert_eq!(actual, expected));
    answer.lines.into_iter().map(|line| line.id).collect()
}

fn list_archives(journald: &Journald) -> Vec<PathBuf> {
    let paths = fs::read_dir(journald.get_directory())
        .unwrap()
        .map(|it| it.unwrap().path());
    let paths = BTreeSet::from_iter(paths.filter(|path| !path.ends_with("system.journal")));
    paths.into_iter().collect()
}

#[test]
fn each_entry_is_returned_once_while_journald_writes_rotates_and_crashes() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let Some(journald) = start_journald(logs.path(), "") else {
        return;
    };
    let mut cluster = start_cluster(logs.path());
    let follower = Follower::start(&cluster, &["NUMBER:*", "--since=1h", "--limit=1000000"]);
    let (synced_count, is_done) = (AtomicUsize::new(0), AtomicBool::new(false));
    let write_batches = || {
        let mut output = journald.open_output("payment").unwrap();
        for batch in (0..40).take_while(|&batch| batch < 8 || !is_done.load(SeqCst)) {
            for number in 200 * batch..200 * (batch + 1) {
                let message = format!("order {number} {}", "is \"long\"\n".repeat(number % 70));
                let bytes = (number as u16).to_le_bytes();
                let number = number.to_string();
                let fields = [
                    ("NUMBER", number.as_bytes()),
                    ("MESSAGE", message.as_bytes()),
                    ("BYTES", &bytes),
                ];
                journald.send_entry(&fields).unwrap();
                std::thread::sleep(Duration::from_micros(200));
            }
            output.write_all(STACK_TRACE.as_bytes()).unwrap();
            journald.run_action("--sync").unwrap();
            synced_count.store(200 * (batch + 1), SeqCst);
            if batch % 2 == 1 {
                journald.run_action("--rotate").unwrap();
            }
        }
    };
    let mut earlier_ids = BTreeSet::new();
    std::thread::scope(|scope| {
        let writer = scope.spawn(write_batches);
        for query_count in (1..).take_while(|_| !writer.is_finished()) {
            let min_count = synced_count.load(SeqCst);
            let answer = search(&cluster.client, "NUMBER:*");
            assert_eq!(answer.exit_code, 0, "{:?}", answer.summary);
            let entries = list_entries(&answer);
            let parse_number =
                |entry: &JournalEntry| entry["NUMBER"].as_str().unwrap().parse().unwrap();
            let numbers = BTreeSet::<usize>::from_iter(entries.iter().map(parse_number));
            assert_eq!(numbers.len(), entries.len());
            assert_eq!(numbers.range(..min_count).count(), min_count);
            earlier_ids.extend(answer.lines.into_iter().map(|line| line.id));
            is_done.store(query_count >= 10, SeqCst);
        }
    });
    let (directory, count) = (journald.get_directory(), synced_count.load(SeqCst));
    assert!(assert_all_entries(&cluster.client, &directory).is_superset(&earlier_ids));
    assert_eq!(
        search(&cluster.client, "level:error declined").lines.len(),
        count / 200
    );

    journald.send_entry(&[("NUMBER", b"crash")]).unwrap();
    follower.wait_for_text(r#""NUMBER":"crash""#);
    drop(journald);
    let journald = start_journald(logs.path(), "").unwrap();
    journald.send_entry(&[("NUMBER", b"restart")]).unwrap();
    follower.wait_for_text(r#""NUMBER":"restart""#);
    let output = follower.read_final_output();
    assert_eq!(
        (
            output.lines().count(),
            BTreeSet::from_iter(output.lines()).len()
        ),
        (count + 2, count + 2)
    );
    assert!(
        list_archives(&journald)
            .iter()
            .any(|path| path.extension().unwrap() == "journal~")
    );

    cluster.client.wait_until_indexed().unwrap();
    let ids = assert_all_entries(&cluster.client, &directory);
    cluster.kill_agent("alpha").unwrap();
    cluster.restart_agent("alpha").unwrap();
    cluster.wait_until_complete().unwrap();
    assert!(
        assert_all_entries(&cluster.client, &directory) == ids && ids.is_superset(&earlier_ids)
    );
}

#[test]
fn a_trace_has_the_events_of_a_journal_and_of_a_plain_file() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let Some(journald) = start_journald(logs.path(), "") else {
        return;
    };
    let mut output = journald.open_output("payment").unwrap();
    writeln!(
        output,
        r#"{{"level":"warn","msg":"retrying","trace_id":"{TRACE_ID}"}}"#
    )
    .unwrap();
    writeln!(
        output,
        "\x1b[33mWARN\x1b[0m retrying in color trace_id={TRACE_ID}"
    )
    .unwrap();
    output
        .write_all(
            STACK_TRACE
                .replace("failed", &format!("failed trace_id={TRACE_ID}"))
                .as_bytes(),
        )
        .unwrap();
    journald.run_action("--sync").unwrap();
    fs::create_dir(logs.path().join("beta")).unwrap();
    let time = jiff::Timestamp::now() + Duration::from_secs(1);
    let line = format!("{time:.3} ERROR checkout failed trace_id={TRACE_ID}\n");
    fs::write(logs.path().join("beta/checkout.log"), line).unwrap();
    let cluster = start_cluster(logs.path());
    let until = format!("--until={}", time + Duration::from_secs(60));
    for _ in ["scanned or indexed", "indexed"] {
        let pattern =
            "({service:payment level:warn retrying} times 2) then {service:checkout level:error}";
        let answer = cluster
            .client
            .run_ndjson(&["traces", pattern, "--since=1h", &until])
            .unwrap();
        let events = answer.traces[0].events.iter();
        let line_counts =
            Vec::from_iter(events.map(|it| it.text.as_ref().unwrap().lines().count()));
        assert_eq!((answer.exit_code, &line_counts[..]), (0, &[1, 1, 4, 1][..]));
        for (filter, count) in [
            ("unit:shop.service service:payment", 3),
            ("color", 1),
            ("olo", 0),
            ("*olo*", 1),
            (r#"message~"in col""#, 1),
            (r#"~"WARN retry\w+ in""#, 1),
            (r#"service:payment not ~"in col\w+""#, 2),
            (r#"~"Exception.*\s+at ""#, 1),
            (r#""retrying in color""#, 1),
            ("IllegalStateException Main.java", 1),
        ] {
            assert_eq!(
                search(&cluster.client, filter).lines.len(),
                count,
                "{filter}"
            );
        }
        cluster.client.wait_until_indexed().unwrap();
    }
}

/// Bug 1701. journald reads its sockets in turn, so each failure can precede its retry in the file.
/// Writes the datagrams of each trace, and then its lines on stdout.
fn write_traces_to_two_sockets(journald: &Journald, trace_count: u64) {
    let mut output = journald.open_output("checkout").unwrap();
    for number in 1..=trace_count {
        let trace = format!("trace_id={number:08x}5e41aa07c3d94b1f8e6a2c70");
        for word in ["item", "item", "item", "item", "charging", "retry"] {
            let message = format!("{word} {trace}");
            (journald.send_entry(&[("MESSAGE", message.as_bytes())])).unwrap();
        }
        let text = format!("ERROR failed {trace}\nINFO answered {trace}\n");
        output.write_all(text.as_bytes()).unwrap();
    }
    journald.run_action("--sync").unwrap();
}

/// Whether the journal dates a `failed` line before the `retry` that preceded it. journald reads its clock before
/// it reads a socket, and a line can arrive between them (bug 2481). A loaded machine can exceed the 2 ms allowed for that.
fn has_line_dated_before_its_write(journald: &Journald) -> bool {
    let entries = run_journalctl(&journald.get_directory()).unwrap();
    let list_times = |prefix: &str, field: &str| -> Vec<u64> {
        (entries.iter())
            .filter(|entry| entry["MESSAGE"].as_str().unwrap().starts_with(prefix))
            .map(|entry| entry[field].as_str().unwrap().parse().unwrap())
            .collect()
    };
    let retry_times = list_times("retry", "_SOURCE_REALTIME_TIMESTAMP");
    let failure_times = list_times("ERROR failed", "__REALTIME_TIMESTAMP");
    (retry_times.iter().zip(&failure_times)).any(|(retry, failure)| failure < retry)
}

#[test]
fn file_position_orders_only_the_entries_of_one_socket() {
    const TRACE_COUNT: u64 = 30;
    let _machine = share_machine();
    let mut attempt_count = 0;
    let (logs, _journald) = loop {
        attempt_count += 1;
        assert!(attempt_count <= 10, "each journal has bug 2481's trigger");
        let logs = tempfile::tempdir().unwrap();
        let Some(journald) = start_journald(logs.path(), "") else {
            return;
        };
        write_traces_to_two_sockets(&journald, TRACE_COUNT);
        if !has_line_dated_before_its_write(&journald) {
            break (logs, journald);
        }
    };
    let cluster = start_cluster(logs.path());
    for _ in ["scanned or indexed", "indexed"] {
        // A ranking evaluates the pattern on outlines.
        for order in ["--limit=50", "--sort=duration"] {
            let count = |pattern| {
                let arguments = ["traces", pattern, "--since=1h", order];
                let count = cluster.client.run_ndjson(&arguments).unwrap().summary.count;
                (count.total, count.certain)
            };
            assert_eq!(count("{retry} then {failed}").0, TRACE_COUNT);
            assert_eq!(count("{failed} then {retry}").1, 0);
            for [pattern, reverse] in [
                ["{charging} then {retry}", "{retry} then {charging}"],
                ["{failed} then {answered}", "{answered} then {failed}"],
            ] {
                assert_eq!(count(pattern), (TRACE_COUNT, TRACE_COUNT));
                assert_eq!(count(reverse), (0, 0));
            }
        }
        cluster.client.wait_until_indexed().unwrap();
    }
}

/// Bug 2481. The entries have the form and the distance of those that journald 252 has written under load.
#[test]
fn line_of_stdout_may_follow_an_entry_with_a_slightly_later_time() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let start = jiff::Timestamp::now().as_microsecond() - 60_000_000;
    let mut text = String::new();
    for (number, distance) in [(1, 4), (2, 1_500), (3, 5_000)] {
        let (time, trace_id) = (
            start + number * 1_000_000,
            format!("{number}{}", &TRACE_ID[1..]),
        );
        let own_time = format!(r#""_SOURCE_REALTIME_TIMESTAMP":"{}""#, time + distance);
        for (received, transport, member, word) in [
            (time, "stdout", r#""_STREAM_ID":"1""#, "failed"),
            (time + distance + 50, "journal", &own_time, "retry"),
        ] {
            text += &format!(
                r#"{{"__CURSOR":"s=1;t={received:x}","__REALTIME_TIMESTAMP":"{received}","__MONOTONIC_TIMESTAMP":"1","_TRANSPORT":"{transport}",{member},"MESSAGE":"{word} trace_id={trace_id}"}}"#
            );
            text.push('\n');
        }
    }
    fs::create_dir(logs.path().join("alpha")).unwrap();
    fs::write(logs.path().join("alpha/entries.log"), text).unwrap();
    let cluster = start_cluster(logs.path());
    for _ in ["scanned or indexed", "indexed"] {
        for (pattern, expected) in [
            ("{retry} then {failed}", (2, 0)),
            ("{failed} then {retry}", (3, 1)),
        ] {
            let arguments = ["traces", pattern, "--since=1h"];
            let count = cluster.client.run_ndjson(&arguments).unwrap().summary.count;
            assert_eq!((count.total, count.certain), expected, "{pattern}");
        }
        cluster.client.wait_until_indexed().unwrap();
    }
}

#[test]
fn damage_and_an_unknown_format_are_gaps() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let Some(journald) = start_journald(logs.path(), "") else {
        return;
    };
    for message in ["first", "second", "third"] {
        journald
            .send_entry(&[("MESSAGE", message.as_bytes()), ("KIND", b"test")])
            .unwrap();
    }
    journald.run_action("--sync").unwrap();
    journald.run_action("--rotate").unwrap();
    journald.run_action("--sync").unwrap();
    let path = list_archives(&journald).pop().unwrap();
    wait_until("the file is archived", TIMEOUT, || {
        Ok(fs::read(&path)?[16] == 2)
    })
    .unwrap();
    let cluster = start_cluster(logs.path());
    cluster.client.wait_until_indexed().unwrap();
    let (bytes, file) = (
        fs::read(&path).unwrap(),
        fs::File::options().write(true).open(&path).unwrap(),
    );
    let message_offset = bytes.windows(7).position(|it| it == b"=second").unwrap() + 1;
    for (offset, byte, reason, detail, count) in [
        (message_offset, b'S', "damaged", "hash", 2),
        (12, 0xff, "unreadable", "incompatible_flags", 0),
        (0, 0, "damaged", "header", 0),
    ] {
        assert_eq!(search(&cluster.client, "KIND:test").lines.len(), 3);
        file.write_all_at(&[byte], offset as u64).unwrap();
        let gaps = list_gaps(&cluster.client, "--since=1h");
        assert!(
            gaps.iter()
                .any(|gap| gap.0 == reason && gap.1.contains(detail)),
            "{gaps:?}"
        );
        assert_eq!(search(&cluster.client, "KIND:test").lines.len(), count);
        file.write_all_at(&[bytes[offset]], offset as u64).unwrap();
    }
}

#[test]
fn rate_limiting_is_a_gap_in_its_time_only() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let Some(journald) = start_journald(
        logs.path(),
        "RateLimitIntervalSec=500ms\nRateLimitBurst=2\n",
    ) else {
        return;
    };
    let cluster = start_cluster(logs.path());
    let mut output = journald.open_output("payment").unwrap();
    wait_until("a query has a gap", TIMEOUT, || {
        output.write_all("flood\n".repeat(100).as_bytes())?;
        journald.run_action("--sync")?;
        let mut gaps = list_gaps(&cluster.client, "--since=1h").into_iter();
        Ok(gaps.any(|gap| gap.0 == "unreadable" && gap.1.contains("messages from shop.service")))
    })
    .unwrap();
    assert_eq!(
        list_gaps(
            &cluster.client,
            &format!("--since={}", jiff::Timestamp::now())
        ),
        []
    );
}

#[test]
fn only_a_source_that_names_the_journal_reads_it() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let Some(journald) = start_journald(logs.path(), "") else {
        return;
    };
    journald.send_entry(&[("MESSAGE", b"marker")]).unwrap();
    journald.run_action("--sync").unwrap();
    let line = format!("{:.3} host shop[7]: marker\n", jiff::Timestamp::now());
    fs::write(logs.path().join("alpha/syslog"), line).unwrap();
    let binary = journald.wrap_binary(BINARY).unwrap();
    let config = logs.path().join("alpha/insitu.toml");
    for (sources, count, exit_code, warns) in [
        ("paths = ['/var/log']", 1, 3, false),
        ("paths = ['/var/log/journal']", 1, 0, false),
        (
            "paths = ['/var/log']\n[[source]]\njournal = true",
            2,
            0,
            true,
        ),
        ("journal = true", 1, 0, false),
    ] {
        fs::write(&config, format!("[[source]]\n{sources}\n")).unwrap();
        let mut cluster = LocalCluster::start(&binary, logs.path()).unwrap();
        cluster.client = Client {
            binary: BINARY.into(),
            stall_timeout: Some(LONG_STALL_TIMEOUT),
            ..cluster.client.clone()
        };
        let answer = search(&cluster.client, "marker");
        assert_eq!(
            (answer.lines.len(), answer.exit_code),
            (count, exit_code),
            "{sources}"
        );
        let checker = Client::new(&binary, PathBuf::new());
        let report = checker
            .run(&["check", "--config", config.to_str().unwrap()])
            .unwrap();
        let report = String::from_utf8(report.stdout).unwrap();
        assert_eq!(report.contains("rsyslog"), warns, "{report}");
    }
}

#[test]
fn a_runtime_journal_is_read_and_its_unfinished_flush_is_ambiguous() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let Some(journald) = start_journald(logs.path(), "") else {
        return;
    };
    fs::write(
        logs.path().join("alpha/insitu.toml"),
        "[[source]]\njournal = true\n",
    )
    .unwrap();
    let mut cluster =
        LocalCluster::start(journald.wrap_binary(BINARY).unwrap(), logs.path()).unwrap();
    cluster.client.stall_timeout = Some(LONG_STALL_TIMEOUT);
    journald.run_action("--relinquish-var").unwrap();
    journald.send_entry(&[("MESSAGE", b"volatile")]).unwrap();
    journald.run_action("--sync").unwrap();
    let path = journald.get_runtime_directory().join("system.journal");
    let runtime_file = fs::read(&path).unwrap();
    for _ in ["in /run", "in /var"] {
        let answer = search(&cluster.client, "volatile");
        assert_eq!(
            (answer.lines.len(), answer.exit_code),
            (1, 0),
            "{:?}",
            answer.summary
        );
        journald.run_action("--flush").unwrap();
    }
    fs::create_dir(journald.get_runtime_directory()).unwrap();
    fs::write(path, runtime_file).unwrap();
    assert_eq!(list_gaps(&cluster.client, "--since=1h")[0].0, "ambiguous");
}

#[test]
fn interleaved_stack_traces_lose_no_entry_across_rotations_copies_and_vacuuming() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let Some(journald) = start_journald(logs.path(), "") else {
        return;
    };
    let cluster = start_cluster(logs.path());
    let (client, directory) = (&cluster.client, journald.get_directory());
    let mut outputs =
        ["payment", "checkout", "mail"].map(|name| journald.open_output(name).unwrap());
    let mut lines = outputs.each_ref().map(|_| STACK_TRACE.lines().cycle());
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..12 {
        for _ in 0..random.random_range(1..300) {
            let index = random.random_range(0..outputs.len());
            outputs[index]
                .write_all(format!("{}\n", lines[index].next().unwrap()).as_bytes())
                .unwrap();
            std::thread::sleep(Duration::from_micros(100));
        }
        journald.run_action("--sync").unwrap();
        journald.run_action("--rotate").unwrap();
        journald.run_action("--sync").unwrap();
        if round % 4 == 0 {
            assert_all_entries(client, &directory);
        }
    }
    let ids = assert_all_entries(client, &directory);
    client.wait_until_indexed().unwrap();
    assert_eq!(assert_all_entries(client, &directory), ids);

    // On Btrfs, journald replaces an archived file with a copy.
    let mut paths = list_archives(&journald);
    paths.sort_by_key(|path| path.to_string_lossy().rsplit('-').next().map(str::to_owned));
    let copy_path = directory.join(format!("system@{0:016x}-{0:016x}.journal~", 1));
    fs::copy(&paths[3], &copy_path).unwrap();
    assert_eq!(assert_all_entries(client, &directory), ids);
    fs::rename(copy_path, &paths[3]).unwrap();
    assert_eq!(assert_all_entries(client, &directory), ids);

    fs::remove_file(&paths[0]).unwrap();
    assert_all_entries(client, &directory);
    fs::remove_file(&paths[5]).unwrap();
    assert_eq!(list_gaps(client, "--since=1h")[0].0, "deleted");
}
