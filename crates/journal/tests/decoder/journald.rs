//! The files of a real journald, while it writes them.

use crate::support::{build_table, read_text};
use insitu_journal::{EntryTable, Header, LossCause};
use insitu_testkit::{Journald, parse_journal_entries, run_journalctl, wait_until};
use rand::prelude::*;
use std::fs::File;
use std::io::Write;
use std::time::Duration;

fn send_random_entries(journald: &Journald, seed: u64, count: usize) {
    const PIECES: [&[u8]; 12] = [
        b"word",
        b" ",
        b"\"",
        b"\\",
        b"\n",
        b"\t",
        b"=",
        "é€😀".as_bytes(),
        b"\x1b[31m",
        b"\xff",
        b"\0",
        "\u{fdd0}".as_bytes(),
    ];
    let mut random = StdRng::seed_from_u64(seed);
    let mut output = journald.open_output("app").unwrap();
    for index in 0..count {
        let fields = Vec::from_iter((0..random.random_range(0..6)).map(|_| {
            let pieces = &PIECES[..*[2, 8, PIECES.len()].choose(&mut random).unwrap()];
            let length = *[0, 1, 5, 20, 900].choose(&mut random).unwrap();
            let value = Vec::from_iter((0..length).map(|_| *pieces.choose(&mut random).unwrap()));
            (
                *["A", "B_2", "MESSAGE"].choose(&mut random).unwrap(),
                value.concat(),
            )
        }));
        let fields = Vec::from_iter(fields.iter().map(|(name, value)| (*name, &value[..])));
        journald.send_entry(&fields).unwrap();
        writeln!(output, "line {index}").unwrap();
    }
    writeln!(output, "{}", "long ".repeat(20_000)).unwrap();
}

#[test]
fn active_archived_and_crashed_files_have_the_fields_of_journalctl() {
    let variants = [
        [
            ("SYSTEMD_JOURNAL_COMPACT", "1"),
            ("SYSTEMD_JOURNAL_KEYED_HASH", "1"),
        ],
        [
            ("SYSTEMD_JOURNAL_COMPACT", "0"),
            ("SYSTEMD_JOURNAL_KEYED_HASH", "0"),
        ],
    ];
    for variables in variants {
        let logs = tempfile::tempdir().unwrap();
        let mut directory = None;
        for seed in 0..2 {
            let Some(journald) = Journald::start(logs.path(), "", &variables).unwrap() else {
                return;
            };
            send_random_entries(&journald, seed, 200);
            journald.run_action("--rotate").unwrap();
            send_random_entries(&journald, seed + 2, 200);
            journald.run_action("--sync").unwrap();
            // A write after the sync marks the file as open again, and the next start then renames it.
            let file = File::open(journald.get_directory().join("system.journal")).unwrap();
            journald.send_entry(&[("MESSAGE", b"last")]).unwrap();
            wait_until("the entry is written", Duration::from_secs(60), || {
                Ok(read_text(&file, &build_table(&file)?).contains(r#""last""#))
            })
            .unwrap();
            directory = Some(journald.get_directory());
        }
        let files = std::fs::read_dir(directory.unwrap()).unwrap();
        let paths = Vec::from_iter(files.map(|entry| entry.unwrap().path()));
        assert!(
            paths
                .iter()
                .any(|path| path.extension().unwrap() == "journal~")
        );
        let mut entry_count = 0;
        for path in paths {
            let file = File::open(&path).unwrap();
            let table = build_table(&file).unwrap();
            let entries = parse_journal_entries(&read_text(&file, &table)).unwrap();
            assert_eq!(table.get_losses(), []);
            assert!(entries == run_journalctl(&path).unwrap(), "{path:?}");
            entry_count += entries.len();
        }
        assert!(entry_count > 1300, "{entry_count}");
    }
}

#[test]
fn the_text_of_a_file_that_is_being_written_only_grows() {
    let logs = tempfile::tempdir().unwrap();
    let Some(journald) = Journald::start(logs.path(), "", &[]).unwrap() else {
        return;
    };
    let file = File::open(journald.get_directory().join("system.journal")).unwrap();
    let (mut table, mut lengths) = (build_table(&file).unwrap(), Vec::new());
    let mut extend_table = |table: &mut EntryTable| {
        let header = Header::read(&file).unwrap();
        assert!(table.get_header().can_precede(&header));
        let mut extended = table.clone();
        extended
            .extend(&file, header, |_, _| Default::default(), || ())
            .unwrap();
        // As in the agent, a header that was read during a write gets another attempt.
        if !extended.has_skipped_entry(0) {
            lengths.push(extended.get_text_length());
            *table = extended;
        }
    };
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| send_random_entries(&journald, 9, 3000));
        while !writer.is_finished() {
            extend_table(&mut table);
        }
    });
    let earlier_text = read_text(&file, &table);
    journald.run_action("--rotate").unwrap();
    extend_table(&mut table);
    let text = read_text(&file, &table);
    assert!(text.starts_with(&earlier_text) && text.lines().count() > 100);
    assert!(text == read_text(&file, &build_table(&file).unwrap()));
    assert!(
        lengths
            .iter()
            .all(|&it| it == 0 || text.as_bytes()[it as usize - 1] == b'\n')
    );
}

#[test]
fn rate_limiting_is_a_loss_from_the_last_accepted_message_on() {
    let logs = tempfile::tempdir().unwrap();
    let settings = "RateLimitIntervalSec=500ms\nRateLimitBurst=2\n";
    let Some(journald) = Journald::start(logs.path(), settings, &[]).unwrap() else {
        return;
    };
    let file = File::open(journald.get_directory().join("system.journal")).unwrap();
    let mut output = journald.open_output("app").unwrap();
    wait_until("journald reports a loss", Duration::from_secs(60), || {
        output.write_all("flood\n".repeat(100).as_bytes())?;
        journald.run_action("--sync")?;
        Ok(!build_table(&file)?.get_losses().is_empty())
    })
    .unwrap();
    journald.run_action("--sync").unwrap();
    let table = build_table(&file).unwrap();
    let entries = parse_journal_entries(&read_text(&file, &table)).unwrap();
    let get_time = |index: usize| -> i64 {
        entries[index]["__REALTIME_TIMESTAMP"]
            .as_str()
            .unwrap()
            .parse()
            .unwrap()
    };
    let index = entries
        .iter()
        .position(|entry| entry.contains_key("N_DROPPED"))
        .unwrap();
    let loss = &table.get_losses()[0];
    assert_eq!(loss.cause, LossCause::Limit);
    assert_eq!(
        loss.times,
        get_time(index - 1) - 1_000_000..get_time(index) + 1
    );
    assert!(loss.detail.contains(Journald::UNIT), "{loss:?}");
}

#[test]
fn other_files_show_when_the_reported_loss_of_a_user_or_before_a_rotation_began() {
    for has_user in [false, true] {
        let logs = tempfile::tempdir().unwrap();
        let settings = "RateLimitIntervalSec=2s\nRateLimitBurst=200\n";
        let Some(journald) = Journald::start(logs.path(), settings, &[]).unwrap() else {
            return;
        };
        let user_id = 1000 * u32::from(has_user);
        let output = journald.open_output("app").unwrap();
        let write_output = |text: &str| journald.write_as_user(&output, user_id, text).unwrap();
        let list_tables = || {
            let paths = std::fs::read_dir(journald.get_directory()).unwrap();
            Vec::from_iter(
                paths.map(|it| build_table(&File::open(it.unwrap().path()).unwrap()).unwrap()),
            )
        };
        // A journald that is slowed down may accept all, or report a loss early.
        wait_until(
            "other files shorten a loss",
            Duration::from_secs(120),
            || {
                let start = std::time::UNIX_EPOCH.elapsed()?.as_micros() as i64;
                write_output(&"flood\n".repeat(3000));
                journald.run_action("--sync")?;
                if !has_user {
                    journald.run_action("--rotate")?;
                }
                std::thread::sleep(Duration::from_millis(2100));
                write_output("resumed\n");
                journald.run_action("--sync")?;
                let tables = list_tables();
                let mut losses = tables.iter().flat_map(|table| table.get_losses().to_vec());
                Ok(losses.any(|mut loss| {
                    let own_start = loss.times.start;
                    tables.iter().for_each(|table| table.narrow_loss(&mut loss));
                    own_start < start - 1_000_000
                        && (start - 1_000_000..loss.times.end - 3_000_000)
                            .contains(&loss.times.start)
                }))
            },
        )
        .unwrap();
    }
}
