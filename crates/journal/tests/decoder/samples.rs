//! Files in each compression, layout and hash function.

use crate::support::{SAMPLE_NAMES, build_table, read_sample, read_text};
use insitu_journal::TextReader;
use insitu_testkit::{parse_journal_entries, run_journalctl, skip_test};
use rand::prelude::*;
use std::sync::Arc;

/// Offsets in the text are event IDs, so no release may change these.
const TEXT_HASHES: [u64; 3] = [
    0xf817_b39d_5210_b562,
    0x253b_1401_c596_8f2d,
    0xacf0_d463_8bdd_5fa0,
];

#[test]
fn text_is_that_of_earlier_releases() {
    let hashes = SAMPLE_NAMES.map(read_sample).map(|file| {
        let text = read_text(&file, &build_table(&file).unwrap());
        xxhash_rust::xxh3::xxh3_64(text.as_bytes())
    });
    assert_eq!(hashes, TEXT_HASHES, "{hashes:#x?}");
}

#[test]
fn every_field_is_that_of_journalctl() {
    if std::process::Command::new("journalctl")
        .arg("--version")
        .output()
        .is_err()
    {
        return skip_test("journald", "journalctl is absent");
    }
    let directory = tempfile::tempdir().unwrap();
    for (name, flags) in SAMPLE_NAMES.into_iter().zip([0b1_0101, 0b10, 0b1_1100]) {
        let (file, path) = (read_sample(name), directory.path().join("a.journal"));
        assert_eq!(file[12], flags, "the incompatible_flags of {name}");
        std::fs::write(&path, &file).unwrap();
        let table = build_table(&file).unwrap();
        let entries = parse_journal_entries(&read_text(&file, &table)).unwrap();
        assert_eq!((entries.len(), table.get_losses()), (40, &[][..]), "{name}");
        assert_eq!(entries, run_journalctl(&path).unwrap(), "{name}");
    }
}

#[test]
fn any_range_is_that_of_the_whole_text() {
    let (file, mut random) = (read_sample("zstd"), StdRng::seed_from_u64(1));
    let table = build_table(&file).unwrap();
    let text = read_text(&file, &table);
    let (mut reader, mut offset) = (TextReader::new(Arc::new(table)), 0);
    for _ in 0..2000 {
        if random.random_bool(0.3) {
            offset = random.random_range(0..text.len() + 10);
        }
        let mut buffer = vec![0; random.random_range(0..3000)];
        let length = reader.read_at(&file, offset as u64, &mut buffer).unwrap();
        let expected = text.as_bytes().get(offset..).unwrap_or_default();
        assert_eq!(
            buffer[..length],
            expected[..expected.len().min(buffer.len())]
        );
        offset += length;
    }
}
