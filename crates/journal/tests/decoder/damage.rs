//! Damage costs the entries that it hits, and each of them lies in a loss.

use crate::support::{SAMPLE_NAMES, build_table, read_sample, read_text};
use insitu_journal::{JournalError, LossCause, TextReader};
use insitu_testkit::parse_journal_entries;
use rand::prelude::*;
use std::sync::Arc;

fn find_bytes(file: &[u8], bytes: &[u8]) -> usize {
    memchr::memmem::find(file, bytes).unwrap()
}

#[test]
fn a_changed_value_loses_only_its_entry() {
    let mut file = read_sample("zstd");
    let table = build_table(&file).unwrap();
    let index = find_bytes(&file, b"entry 13 has");
    file[index] = b'E';
    let result = TextReader::new(Arc::new(table)).read_at(&file, 0, &mut vec![0; 1 << 20]);
    assert!(matches!(result, Err(JournalError::Damaged(_))));

    let table = build_table(&file).unwrap();
    let text = read_text(&file, &table);
    assert!(text.lines().count() == 39 && !text.contains("ntry 13 "));
    let [loss] = table.get_losses() else {
        panic!("expected one loss in {table:?}");
    };
    assert_eq!(loss.cause, LossCause::Damage);
    assert_eq!(loss.times, 1_780_315_319_000_000..1_780_315_340_000_001);
}

#[test]
fn an_unknown_incompatible_flag_is_an_error_and_a_compatible_one_is_none() {
    let mut file = read_sample("xz");
    file[9] = 1;
    assert_eq!(build_table(&file).unwrap().get_entry_count(), 40);
    file[12] |= 1 << 5;
    assert!(matches!(
        build_table(&file),
        Err(JournalError::UnknownFormat(_))
    ));
}

#[test]
fn a_reader_notices_another_file() {
    let table = build_table(&read_sample("xz")).unwrap();
    let result = TextReader::new(Arc::new(table)).read_at(&read_sample("zstd"), 0, &mut [0; 9]);
    assert!(matches!(result, Err(JournalError::Replaced)));
}

/// A power loss leaves blocks of zeros, or a shorter file.
#[test]
fn each_entry_is_intact_or_in_a_loss_after_zeros_or_a_truncation() {
    let mut random = StdRng::seed_from_u64(2);
    for mut original in SAMPLE_NAMES.map(read_sample) {
        let end = original.iter().rposition(|&byte| byte != 0).unwrap();
        original.truncate(end + 4096);
        let start = find_bytes(&original, b"_BOOT_ID=") / 512 * 512;
        let text = read_text(&original, &build_table(&original).unwrap());
        let entries = parse_journal_entries(&text).unwrap();
        for offset in (start..end).step_by(512) {
            let mut file = original.clone();
            match random.random_range(0..4) {
                0 => file.truncate(offset),
                count => file[offset..offset + 512 * count].fill(0),
            }
            let table = build_table(&file).unwrap();
            let remaining = parse_journal_entries(&read_text(&file, &table)).unwrap();
            assert!(remaining.iter().all(|entry| entries.contains(entry)));
            for entry in entries.iter().filter(|entry| !remaining.contains(entry)) {
                let time = entry["__REALTIME_TIMESTAMP"]
                    .as_str()
                    .unwrap()
                    .parse()
                    .unwrap();
                let losses = table.get_losses();
                let is_flagged = losses.iter().any(|loss| loss.times.contains(&time));
                assert!(
                    is_flagged,
                    "{time} is not in {losses:?} after damage at {offset}"
                );
            }
        }
    }
}

#[test]
fn random_bytes_give_valid_json() {
    let mut random = StdRng::seed_from_u64(3);
    for mut file in SAMPLE_NAMES.map(read_sample) {
        let start = find_bytes(&file, b"_BOOT_ID=") - 72;
        let end = file.iter().rposition(|&byte| byte != 0).unwrap();
        for _ in 0..1000 {
            let index = match random.random_bool(0.1) {
                true => random.random_range(0..256),
                false => random.random_range(start..end),
            };
            let byte = std::mem::replace(&mut file[index], random.random());
            if let Ok(table) = build_table(&file) {
                parse_journal_entries(&read_text(&file, &table)).unwrap();
            }
            file[index] = byte;
        }
    }
}
