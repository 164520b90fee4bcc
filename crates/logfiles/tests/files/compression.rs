//! Compressed files: unfinished, damaged, in several members, and read at random offsets.

use crate::support::*;
use insitu_logfiles::{Generation, ReadError};
use rand::prelude::*;
use std::fs;
use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::Arc;

fn check_random_reads(generation: &Arc<Generation>, content: &[u8], read_count: usize) {
    let mut random = SmallRng::seed_from_u64(content.len() as u64);
    let mut reader = generation.open_reader();
    for _ in 0..read_count {
        let offset = random.random_range(0..content.len());
        let mut buffer = vec![0; 1 << random.random_range(0..19)];
        let expected = &content[offset..content.len().min(offset + buffer.len())];
        assert_eq!(
            reader.read_at(offset as u64, &mut buffer),
            Ok(expected.len())
        );
        assert!(
            buffer[..expected.len()] == *expected,
            "other bytes at offset {offset}"
        );
    }
}

fn list_checkpoint_files(logs: &LogDirectory) -> Vec<PathBuf> {
    let paths = fs::read_dir(logs.get_cache_path())
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension().unwrap() != "state")
        .collect()
}

fn compress_with_each_format(content: &[u8]) -> [(&'static str, Vec<u8>); 4] {
    let (mut xz, mut bzip2) = (Vec::new(), Vec::new());
    liblzma::read::XzEncoder::new(content, 1)
        .read_to_end(&mut xz)
        .unwrap();
    bzip2::read::BzEncoder::new(content, bzip2::Compression::fast())
        .read_to_end(&mut bzip2)
        .unwrap();
    [
        ("gz", compress_gzip(content)),
        ("zst", zstd::encode_all(content, 1).unwrap()),
        ("xz", xz),
        ("bz2", bzip2),
    ]
}

#[test]
fn compression_keeps_id_marks_and_late_lines() {
    let content = generate_lines(0..3002);
    for (extension, archive) in compress_with_each_format(content.as_bytes()) {
        let logs = LogDirectory::new();
        logs.write("a.log", generate_lines(0..3000));
        let catalog = logs.open_catalog();
        let plain = list_generations(&catalog).remove(0);
        let marks = [1, 70_000, plain.length.unwrap()]
            .map(|offset| plain.open_reader().create_mark(offset).unwrap());
        logs.write(&format!("a.log.1.{extension}"), archive);
        logs.remove("a.log");
        let compressed = list_generations(&catalog).remove(0);
        assert_eq!((compressed.id, compressed.is_compressed), (plain.id, true));
        assert!(marks.iter().all(|mark| compressed.has_mark(mark)));
        assert_content(&catalog, &content);
        assert_eq!(
            list_generations(&catalog)[0].length,
            Some(content.len() as u64)
        );
        assert_eq!(read_generation(&plain), generate_lines(0..3000));
        check_random_reads(&compressed, content.as_bytes(), 10);
    }
}

#[test]
fn compressing_a_known_file_needs_no_pass_until_checkpoints_verify_it() {
    let content = generate_lines(0..120_000);
    for is_damaged in [false, true] {
        let logs = LogDirectory::new();
        logs.write("a.log.1", &content);
        let catalog = logs.open_catalog();
        let mark = list_generations(&catalog)[0]
            .open_reader()
            .create_mark(9_000_000)
            .unwrap();
        let mut archive = compress_gzip_at(content.as_bytes(), 1);
        let checksum_index = archive.len() - 8;
        archive[checksum_index] ^= u8::from(is_damaged);
        logs.write("a.log.2.gz", archive);
        logs.remove("a.log.1");
        let check_listing = || {
            let generation = list_generations(&catalog).remove(0);
            assert!(generation.has_mark(&mark) && generation.length == Some(content.len() as u64));
        };
        assert!(count_bytes_read(check_listing) < 200_000);
        list_generations(&catalog)[0].build_checkpoints().unwrap();
        let generation = list_generations(&catalog).remove(0);
        assert_eq!(
            (generation.is_seekable(), generation.length.is_none()),
            (true, is_damaged)
        );
    }
}

#[test]
fn readers_that_take_turns_verify_a_new_archive_in_one_pass() {
    let content = generate_lines(0..120_000);
    let logs = LogDirectory::new();
    logs.write("a.log.1", &content);
    let catalog = logs.open_catalog();
    list_generations(&catalog);
    let archive = compress_gzip_at(content.as_bytes(), 1);
    logs.write("a.log.2.gz", &archive);
    logs.remove("a.log.1");
    let generation = list_generations(&catalog).remove(0);
    let offset = content.len() - 100;
    let byte_count = count_bytes_read(|| {
        let mut readers = [(); 8].map(|()| generation.open_reader());
        let mut is_running = true;
        while std::mem::take(&mut is_running) {
            for reader in &mut readers {
                is_running |= reader.step_toward(offset as u64).unwrap();
            }
        }
        for reader in &mut readers {
            let mut bytes = [0; 100];
            reader.read_at(offset as u64, &mut bytes).unwrap();
            assert_eq!(bytes, content.as_bytes()[offset..]);
        }
    });
    assert!(
        byte_count < 4 * archive.len() as u64,
        "{byte_count} bytes read"
    );
}

#[test]
fn far_offset_of_a_sequential_archive_is_reached_in_steps() {
    let logs = LogDirectory::new();
    let content = generate_lines(0..1000).repeat(300);
    logs.write(
        "a.log.1.zst",
        zstd::encode_all(content.as_bytes(), 1).unwrap(),
    );
    let mut reader = list_generations(&logs.open_catalog())[0].open_reader();
    for (offset, expected_step_count) in [
        (20_000_000, 19),
        (20_000_050, 0),
        (9_000_000, 8),
        (1 << 40, (content.len() - 9_000_100) >> 20),
    ] {
        let step_count =
            std::iter::from_fn(|| reader.step_toward(offset as u64).unwrap().then_some(())).count();
        let mut buffer = [0; 100];
        let length = reader.read_at(offset as u64, &mut buffer).unwrap();
        assert_eq!(step_count, expected_step_count, "offset {offset}");
        assert_eq!(
            &buffer[..length],
            content
                .as_bytes()
                .get(offset..offset + 100)
                .unwrap_or_default()
        );
    }
}

#[test]
fn unfinished_archive_adds_nothing_while_its_source_exists() {
    let content = generate_lines(0..8000);
    for (extension, archive) in compress_with_each_format(content.as_bytes()) {
        let logs = LogDirectory::new();
        logs.write("a.log.1", &content);
        let catalog = logs.open_catalog();
        for length in [
            0,
            1,
            2,
            9,
            300,
            archive.len() / 2,
            archive.len() - 1,
            archive.len(),
        ] {
            logs.write(&format!("a.log.1.{extension}"), &archive[..length]);
            assert_eq!(
                list_names(&catalog),
                ["a.log.1"],
                "{extension} cut at {length}"
            );
        }
    }
}

#[test]
fn new_file_with_only_the_banner_does_not_hide_its_archive() {
    let logs = LogDirectory::new();
    let content = "# banner\n".to_owned() + &generate_lines(0..9000);
    logs.write("a.log.gz", compress_gzip(&content));
    logs.write("a.log", "# banner\n");
    assert_eq!(
        read_generation(&list_generations(&logs.open_catalog())[0]),
        content
    );
}

#[test]
fn truncated_archive_gives_its_start_and_then_damage() {
    let content = generate_lines(0..8000);
    for (extension, archive) in compress_with_each_format(content.as_bytes()) {
        let logs = LogDirectory::new();
        logs.write(
            &format!("a.log.1.{extension}"),
            &archive[..archive.len() * 3 / 4],
        );
        let catalog = logs.open_catalog();
        for _ in 0..2 {
            let generation = list_generations(&catalog).remove(0);
            let (start, error) = read_until_error(&generation);
            assert!(
                start.len() > content.len() / 2 && content.as_bytes().starts_with(&start),
                "{extension}"
            );
            assert!(
                matches!(error, Some(ReadError::Damaged(_))),
                "{extension}: {error:?}"
            );
            assert_eq!(generation.length, None);
        }
    }
}

#[test]
fn wrong_checksum_and_trailing_garbage_are_damage() {
    let content = generate_lines(0..30_000);
    let archive = compress_gzip(&content);
    let mut wrong_checksum = archive.clone();
    wrong_checksum[archive.len() - 6] ^= 1;
    for damaged in [
        wrong_checksum,
        [&archive[..], b"appended as text\n"].concat(),
    ] {
        let logs = LogDirectory::new();
        logs.write("a.log.1.gz", damaged);
        for _ in 0..2 {
            let catalog = logs.open_catalog();
            let generation = list_generations(&catalog).remove(0);
            let (start, error) = read_until_error(&generation);
            assert!(
                start == content.as_bytes() && matches!(error, Some(ReadError::Damaged(_))),
                "{error:?}"
            );
            let result = generation
                .open_reader()
                .read_at(content.len() as u64, &mut [0]);
            assert!(matches!(result, Err(ReadError::Damaged(_))));
        }
    }
}

#[test]
fn every_member_is_read_also_one_appended_later() {
    let parts = [0..10, 10..10, 10..2000]
        .map(|numbers| compress_with_each_format(generate_lines(numbers).as_bytes()));
    for (format_index, (extension, first)) in parts[0].iter().enumerate() {
        let logs = LogDirectory::new();
        let name = format!("a.log.{extension}");
        logs.write(&name, first);
        let catalog = logs.open_catalog();
        assert_content(&catalog, &generate_lines(0..10));
        let ids = list_ids(&catalog);
        logs.append(&name, &parts[1][format_index].1);
        logs.append(&name, &parts[2][format_index].1);
        assert_content(&catalog, &generate_lines(0..2000));
        assert_eq!(list_ids(&catalog), ids);
    }
}

#[test]
fn checkpoints_give_the_same_bytes_for_each_kind_of_deflate_data() {
    let text = generate_lines(0..50_000).into_bytes();
    let repetitive = [
        generate_lines(0..1).repeat(150_000).as_bytes(),
        &text[..2 << 20],
    ]
    .concat();
    let in_members = |length| {
        text.chunks(length)
            .flat_map(compress_gzip)
            .chain([0; 512])
            .collect()
    };
    for (content, archive) in [
        (&text, compress_gzip_at(&text, 0)),
        (&text, compress_gzip_at(&text, 1)),
        (&text, compress_gzip_at(&text, 9)),
        (&text, in_members(20_000)),
        (&text, in_members(1 << 20)),
        (&text, in_members(1_500_000)),
        (&repetitive, compress_gzip(&repetitive)),
    ] {
        let logs = LogDirectory::new();
        logs.write("a.log.1.gz", archive);
        let catalog = logs.open_catalog();
        let generation = list_generations(&catalog).remove(0);
        assert!(!generation.is_seekable());
        assert!(read_until_error(&generation) == (content.clone(), None));
        assert!(generation.is_seekable());
        check_random_reads(&generation, content, 60);
        assert!(generation.is_seekable());
    }
}

#[test]
fn restart_needs_no_read_to_list_and_one_short_read_to_fetch() {
    let logs = LogDirectory::new();
    let content = generate_lines(0..100_000);
    logs.write("a.log.1.gz", compress_gzip(&content));
    logs.wait_for_settled_stamps();
    let catalog = logs.open_catalog();
    let generation = list_generations(&catalog).remove(0);
    generation.build_checkpoints().unwrap();
    let mark = generation.open_reader().create_mark(5_000_000).unwrap();
    let cache_size = catalog.prune_cache(&catalog.list());
    assert!(
        cache_size < content.len() as u64 / 200,
        "the cache has {cache_size} bytes"
    );
    drop(catalog);

    let catalog = logs.open_catalog();
    let check_listing = || {
        let generation = list_generations(&catalog).remove(0);
        assert!(generation.is_seekable() && generation.has_mark(&mark));
        assert_eq!(generation.length, Some(content.len() as u64));
    };
    assert_eq!(count_bytes_read(check_listing), 0);
    let fetch = || {
        assert_eq!(
            list_generations(&catalog)[0]
                .open_reader()
                .read_at(8_000_000, &mut [0; 99]),
            Ok(99)
        )
    };
    assert!(count_bytes_read(fetch) < 100_000);

    logs.remove("a.log.1.gz");
    catalog.prune_cache(&catalog.list());
    assert!(list_checkpoint_files(&logs).is_empty());
}

#[test]
fn damaged_cache_files_count_as_absent() {
    let logs = LogDirectory::new();
    let content = generate_lines(0..40_000);
    logs.write("a.log.1.gz", compress_gzip(&content));
    let ids = list_ids(&logs.open_catalog());
    let mut random = SmallRng::seed_from_u64(7);
    for round in 0..24 {
        let catalog = logs.open_catalog();
        let generation = list_generations(&catalog).remove(0);
        check_random_reads(&generation, content.as_bytes(), 6);
        generation.build_checkpoints().unwrap();
        assert!(generation.is_seekable());
        assert_eq!([generation.id], *ids);
        drop(catalog);
        let state_path = logs.get_cache_path().join("files.state");
        let path = if round % 4 == 0 {
            state_path
        } else {
            list_checkpoint_files(&logs).remove(0)
        };
        let mut bytes = fs::read(&path).unwrap();
        let distance_from_end =
            random.random_range(1..=bytes.len().min(if round % 2 == 0 { 1 << 20 } else { 96 }));
        let index = bytes.len() - distance_from_end;
        if round % 3 == 0 {
            bytes.truncate(index)
        } else {
            bytes[index] ^= 1 << random.random_range(0..8)
        }
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn unwritable_cache_directory_costs_only_time() {
    let logs = LogDirectory::new();
    let content = generate_lines(0..30_000);
    logs.write("a.log.1.gz", compress_gzip(&content));
    fs::write(
        logs.get_cache_path(),
        "a file where the directory should be",
    )
    .unwrap();
    let catalog = logs.open_catalog();
    assert_content(&catalog, &content);
    assert!(!list_generations(&catalog)[0].is_seekable());
    check_random_reads(&list_generations(&catalog)[0], content.as_bytes(), 5);
}

#[test]
fn long_deflate_blocks_have_checkpoints_inside() {
    // Level 1 writes one block with the fixed code. Level 9 gives repeated text long blocks with their own codes.
    let contents = [
        (generate_lines(0..120_000), 1),
        (generate_lines(0..40).repeat(9_000), 9),
    ];
    for (content, level) in contents {
        let logs = LogDirectory::new();
        logs.write("a.log.1.gz", compress_gzip_at(content.as_bytes(), level));
        let catalog = logs.open_catalog();
        list_generations(&catalog)[0].build_checkpoints().unwrap();
        let generation = list_generations(&catalog).remove(0);
        for offset in ((3 << 20) / 2..content.len() as u64).step_by(1 << 20) {
            let mut reader = generation.open_reader();
            let mut steps =
                std::iter::from_fn(|| reader.step_toward(offset).unwrap().then_some(()));
            assert!(steps.nth(1).is_none(), "offset {offset} at level {level}");
        }
        check_random_reads(&generation, content.as_bytes(), 200);
    }
}

#[test]
fn zstd_frames_have_checkpoints_inside() {
    let content = generate_lines(0..600_000);
    let content = content.as_bytes();
    let long = content.len() * 3 / 4;
    for (level, has_checksum, frame_length) in [
        (1, true, long),
        (3, false, long),
        (7, true, long),
        (1, true, 700_000),
    ] {
        let mut archive = Vec::new();
        for part in content.chunks(frame_length) {
            let mut encoder = zstd::Encoder::new(&mut archive, level).unwrap();
            encoder.include_checksum(has_checksum).unwrap();
            encoder.write_all(part).unwrap();
            encoder.finish().unwrap();
            archive.extend(b"\x50\x2a\x4d\x18\x02\0\0\0ab");
        }
        let logs = LogDirectory::new();
        logs.write("a.log.1.zst", archive);
        let catalog = logs.open_catalog();
        list_generations(&catalog)[0].build_checkpoints().unwrap();
        let generation = list_generations(&catalog).remove(0);
        for offset in (0..content.len()).step_by(7 << 20) {
            let mut reader = generation.open_reader();
            let steps =
                std::iter::from_fn(|| reader.step_toward(offset as u64).unwrap().then_some(()));
            let step_count = steps.count();
            assert!(
                step_count <= 22,
                "{step_count} steps to {offset} at level {level}"
            );
            let mut rest = vec![0; content.len() - offset + 1];
            assert_eq!(
                reader.read_at(offset as u64, &mut rest),
                Ok(content.len() - offset)
            );
            assert!(
                rest.starts_with(&content[offset..]),
                "from {offset} at level {level}"
            );
        }
        check_random_reads(&generation, content, 20);
    }
}

#[test]
fn corrupt_archive_of_a_known_file_returns_no_altered_bytes() {
    for line_count in [3000, 30_000] {
        let (logs, content) = (LogDirectory::new(), generate_lines(0..line_count));
        logs.write("a.log.1", &content);
        let catalog = logs.open_catalog();
        catalog.list();
        let mut archive = compress_gzip_at(content.as_bytes(), 0);
        let index = memchr::memmem::find(&archive, b"line=1500 ").unwrap();
        archive[index] ^= 1;
        logs.write("a.log.2.gz", archive);
        logs.remove("a.log.1");
        let generation = list_generations(&catalog).remove(0);
        let offset = content.find("line=1500 ").unwrap() as u64;
        let result = generation.open_reader().read_at(offset, &mut [0; 10]);
        // Without a length, a query reads to the end, and finds the damage there.
        assert!(
            generation.length.is_none() || matches!(result, Err(ReadError::Damaged(_))),
            "{line_count} lines: {result:?}"
        );
    }
}

#[test]
fn xz_and_bzip2_give_all_content_before_the_damage() {
    let content = generate_lines(0..300);
    let xz = liblzma::encode_all(content.as_bytes(), 1).unwrap();
    let mut bzip2 = Vec::new();
    bzip2::read::BzEncoder::new(content.as_bytes(), bzip2::Compression::fast())
        .read_to_end(&mut bzip2)
        .unwrap();
    for (name, stream) in [("a.log.1.xz", xz), ("a.log.1.bz2", bzip2)] {
        let mut archive = stream.repeat(2);
        let footer_index = archive.len() - 2;
        archive[footer_index] ^= 1;
        let logs = LogDirectory::new();
        logs.write(name, archive);
        let (actual, error) = read_until_error(&list_generations(&logs.open_catalog())[0]);
        assert_eq!(actual.len(), 2 * content.len(), "{name}");
        assert!(matches!(error, Some(ReadError::Damaged(_))), "{name}");
    }
}

/// Fixed-width lines use only a repeat offset, and the long line leaves the window after a checkpoint without a match.
#[test]
fn zstd_checkpoint_restores_repeat_offsets_that_are_used_late() {
    const ALPHABET: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    for seed in 0..3 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut content = Vec::new();
        for (line_count, token_length) in [(34_700, 200), (1, 800_000), (10_000, 200)] {
            for _ in 0..line_count {
                content.extend(b"2027-01-07T10:00:00Z INFO issued token=");
                content.extend((0..token_length).map(|_| ALPHABET.choose(&mut random).unwrap()));
                content.push(b'\n');
            }
        }
        let logs = LogDirectory::new();
        logs.write("a.log.1.zst", zstd::encode_all(&content[..], 1).unwrap());
        let catalog = logs.open_catalog();
        list_generations(&catalog)[0].build_checkpoints().unwrap();
        let mut reader = list_generations(&catalog)[0].open_reader();
        let (mut last_bytes, offset) = ([0; 4096], content.len() - 4096);
        assert_eq!(reader.read_at(offset as u64, &mut last_bytes), Ok(4096));
        assert!(last_bytes == content[offset..], "seed {seed}");
    }
}

/// Flips a bit in the middle of an archive of `content` that has been read once, and returns the result of reading `length` bytes around it.
fn read_after_bit_flip(content: &str, archive: Vec<u8>, length: usize) -> Result<usize, ReadError> {
    let logs = LogDirectory::new();
    let write_archive = |bytes: &[u8]| {
        logs.write("a.log.1", bytes);
        let file = std::fs::File::open(logs.get_path("a.log.1")).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        logs.wait_for_settled_stamps();
    };
    write_archive(&archive);
    let catalog = logs.open_catalog();
    assert_content(&catalog, content);
    let mut corrupt_archive = archive.clone();
    corrupt_archive[archive.len() / 2] ^= 4;
    write_archive(&corrupt_archive);
    let mut reader = list_generations(&catalog)[0].open_reader();
    let result = reader.read_at((content.len() - length) as u64 / 2, &mut vec![0; length]);
    write_archive(&archive);
    assert_content(&catalog, content);
    result
}

#[test]
fn bit_that_flips_after_the_checkpoints_were_recorded_is_damage() {
    let content = generate_lines(0..60_000);
    for archive in [
        compress_gzip_at(content.as_bytes(), 0),
        zstd::encode_all(content.as_bytes(), 1).unwrap(),
    ] {
        let result = read_after_bit_flip(&content, archive, content.len() / 5);
        assert!(matches!(result, Err(ReadError::Damaged(_))), "{result:?}");
    }
}

#[test]
fn bit_that_flips_in_an_archive_without_checkpoints_is_damage() {
    let content = generate_lines(0..5000);
    for archive in [
        compress_gzip_at(content.as_bytes(), 0),
        zstd::encode_all(content.as_bytes(), 1).unwrap(),
        liblzma::encode_all(content.as_bytes(), 1).unwrap(),
    ] {
        let result = read_after_bit_flip(&content, archive, content.len() / 5);
        assert!(matches!(result, Err(ReadError::Damaged(_))), "{result:?}");
    }
}

#[test]
fn bit_that_flips_directly_after_a_checkpoint_is_damage() {
    let content = &generate_lines(0..60_000)[..(4 << 20) + (160 << 10)];
    let result = read_after_bit_flip(content, compress_gzip_at(content.as_bytes(), 0), 100);
    assert!(matches!(result, Err(ReadError::Damaged(_))), "{result:?}");
}

/// Lines with `field_count` fields from a large vocabulary, so that a checkpoint has much of its window.
fn generate_wide_lines(field_count: usize, length: usize) -> String {
    let mut random = SmallRng::seed_from_u64(0);
    let words = Vec::from_iter((0..1000).map(|_| format!("{:x} ", random.random::<u64>())));
    let mut content = String::new();
    while content.len() < length {
        content.extend((0..field_count).map(|_| words.choose(&mut random).unwrap().as_str()));
        content.push('\n');
    }
    content
}

#[test]
fn checkpoints_are_as_dense_as_half_a_percent_of_the_content_allows() {
    for (content, max_mean_read_length) in [
        (generate_lines(0..100_000), 100_000),
        (generate_wide_lines(20, 12 << 20), 180_000),
    ] {
        let logs = LogDirectory::new();
        logs.write("a.log.1.gz", compress_gzip(&content));
        logs.wait_for_settled_stamps();
        let catalog = logs.open_catalog();
        list_generations(&catalog)[0].build_checkpoints().unwrap();
        let size = fs::read(&list_checkpoint_files(&logs)[0]).unwrap().len();
        assert!(size < content.len() / 200, "{size} bytes of checkpoints");
        let generation = list_generations(&catalog).remove(0);
        let read_length = count_bytes_read(|| {
            for offset in (0..100).map(|index| index * content.len() / 100) {
                let mut bytes = [0; 100];
                let result = generation.open_reader().read_at(offset as u64, &mut bytes);
                assert!(result == Ok(100) && content.as_bytes()[offset..].starts_with(&bytes));
            }
        });
        assert!(read_length / 100 < max_mean_read_length, "{read_length}");
    }
}

#[test]
fn damage_in_any_part_of_the_checkpoints_changes_no_byte() {
    let (logs, content) = (LogDirectory::new(), generate_lines(0..15_000));
    logs.write("a.log.1.gz", compress_gzip(&content));
    let catalog = logs.open_catalog();
    list_generations(&catalog)[0].build_checkpoints().unwrap();
    let path = list_checkpoint_files(&logs).remove(0);
    let original = fs::read(&path).unwrap();
    let tail_start = original.len() - 128;
    let indexes = (0..tail_start).step_by(tail_start / 40);
    for index in indexes.chain((tail_start..original.len()).step_by(3)) {
        let mut bytes = original.clone();
        bytes[index] ^= 1 << (index % 8);
        fs::write(&path, bytes).unwrap();
        let generation = list_generations(&catalog).remove(0);
        for offset in (1000..content.len() - 40_000).step_by(256 << 10) {
            let mut bytes = vec![0; 40_000];
            let result = generation.open_reader().read_at(offset as u64, &mut bytes);
            assert_eq!(result, Ok(bytes.len()), "byte {index}");
            assert!(content.as_bytes()[offset..].starts_with(&bytes));
        }
        generation.build_checkpoints().unwrap();
        assert!(generation.is_seekable());
    }
}
