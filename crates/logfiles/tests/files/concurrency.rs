//! Lists and reads while another thread writes and rotates, so that each step of a rotation meets each step of
//! a listing.

use crate::support::*;
use insitu_logfiles::Catalog;
use rand::prelude::*;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

const ROTATION_COUNT: usize = 60;
const MAX_LINES_PER_APPEND: u64 = 500;

#[derive(Clone, Copy, Debug)]
enum Rotation {
    Rename,
    CopyTruncate,
    /// Copies and keeps appending to the original, as logrotate's `copy` does.
    Copy,
    /// Renames to `.tmp` and copies from there, as logrotate's `renamecopy` does.
    RenameCopy,
}

fn write_in_pieces(logs: &LogDirectory, name: &str, content: &[u8]) {
    logs.write(name, "");
    content
        .chunks(content.len() / 4 + 1)
        .for_each(|piece| logs.append(name, piece));
}

/// The rotated files are `base` with a number.
fn rotate(
    logs: &LogDirectory,
    base: &str,
    rotation: Rotation,
    suffixes: &mut Vec<&str>,
    compresses: bool,
) {
    let read = |name| std::fs::read(logs.get_path(name)).unwrap();
    for (index, suffix) in suffixes.iter().enumerate().rev() {
        logs.rename(
            &format!("{base}.{}{suffix}", index + 1),
            &format!("{base}.{}{suffix}", index + 2),
        );
    }
    let first = &format!("{base}.1");
    match rotation {
        Rotation::Rename => logs.rename("a.log", first),
        Rotation::CopyTruncate | Rotation::Copy => write_in_pieces(logs, first, &read("a.log")),
        Rotation::RenameCopy => {
            logs.rename("a.log", "a.log.tmp");
            write_in_pieces(logs, first, &read("a.log.tmp"));
            logs.remove("a.log.tmp");
        }
    }
    if !matches!(rotation, Rotation::Copy) {
        logs.write("a.log", "");
    }
    if compresses {
        write_in_pieces(
            logs,
            &format!("{first}.gz"),
            &compress_gzip_at(&read(first), 1),
        );
        logs.remove(first);
    }
    suffixes.insert(0, if compresses { ".gz" } else { "" });
}

fn check_listing(catalog: &Catalog, content: &str, written_length: &AtomicU64) {
    let length_before = written_length.load(SeqCst) as usize;
    let listing = catalog.list();
    let generations = get_generations(&listing);
    let mut contents: Vec<_> = generations.iter().map(read_generation).collect();
    if listing.streams.len() > 1 {
        // Each content starts with its timestamp.
        contents.sort();
    }
    let actual = contents.concat();
    let summary: Vec<_> = generations
        .iter()
        .map(|file| (file.path.file_name().unwrap(), file.length))
        .collect();
    assert!(
        actual.len() >= length_before,
        "{} of {length_before} bytes in {summary:?}",
        actual.len()
    );
    assert!(
        content.starts_with(&actual),
        "lines are lost or repeated, with {:?}, in {summary:?}",
        listing.repetitions
    );
}

fn run_rotations(base: &str, rotations: &[Rotation]) {
    let mut random = SmallRng::seed_from_u64(1);
    let logs = LogDirectory::new();
    logs.write("a.log", "");
    std::fs::create_dir_all(logs.get_path(base).parent().unwrap()).unwrap();
    let catalog = logs.open_glob_catalog(&[base, "a.log"]);
    let content = generate_lines(0..3 * MAX_LINES_PER_APPEND * ROTATION_COUNT as u64);
    let mut lines = content.split_inclusive('\n');
    let written_length = AtomicU64::new(0);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut suffixes = Vec::new();
            for _ in 0..ROTATION_COUNT {
                let max_line_count = *[2, 20, MAX_LINES_PER_APPEND as usize]
                    .choose(&mut random)
                    .unwrap();
                for _ in 0..3 {
                    let batch: String = lines
                        .by_ref()
                        .take(random.random_range(1..max_line_count))
                        .collect();
                    logs.append("a.log", &batch);
                    written_length.fetch_add(batch.len() as u64, SeqCst);
                    thread::sleep(Duration::from_micros(random.random_range(0..5000)));
                }
                rotate(
                    &logs,
                    base,
                    *rotations.choose(&mut random).unwrap(),
                    &mut suffixes,
                    random.random(),
                );
            }
        });
        let writer = std::sync::Arc::new(writer);
        for _ in 0..3 {
            let (writer, catalog, content, written_length) =
                (writer.clone(), &catalog, &content, &written_length);
            scope.spawn(move || {
                while !writer.is_finished() {
                    check_listing(catalog, content, written_length);
                }
            });
        }
    });
    check_listing(&catalog, &content, &written_length);
}

#[test]
fn append_in_progress_is_not_taken_for_an_edit() {
    let logs = LogDirectory::new();
    let batch = generate_lines(0..30);
    logs.write("a.log", &batch);
    let catalog = logs.open_catalog();
    let mark = list_generations(&catalog)[0]
        .open_reader()
        .create_mark(100)
        .unwrap();
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for _ in 0..3000 {
                logs.append("a.log", &batch);
                thread::sleep(Duration::from_micros(100));
            }
        });
        while !writer.is_finished() {
            assert!(list_generations(&catalog)[0].has_mark(&mark));
        }
    });
}

#[test]
fn rename_loses_and_repeats_nothing() {
    run_rotations("a.log", &[Rotation::Rename, Rotation::RenameCopy]);
}

#[test]
fn copytruncate_loses_and_repeats_nothing() {
    run_rotations("a.log", &[Rotation::CopyTruncate]);
}

#[test]
fn mixed_rotation_loses_and_repeats_nothing() {
    run_rotations(
        "a.log",
        &[Rotation::Rename, Rotation::CopyTruncate, Rotation::Copy],
    );
}

#[test]
fn rotation_into_another_directory_loses_and_repeats_nothing() {
    run_rotations(
        "history/a.log",
        &[
            Rotation::CopyTruncate,
            Rotation::CopyTruncate,
            Rotation::Rename,
        ],
    );
}

/// Renames the logs of all streams and then compresses each, as logrotate's `sharedscripts` does, so that an archive
/// reuses the inode of another stream's file. The rotated files are in `directory`.
fn run_shared_rotations(directory: &str) {
    const STREAM_COUNT: u64 = 6;
    let logs = LogDirectory::new();
    let get_line = |stream: u64, rotation: u64| {
        let number = rotation * STREAM_COUNT + stream;
        generate_lines(number..number + 1)
    };
    let get_live_name = |stream: u64| format!("service-{stream}.log");
    (0..STREAM_COUNT).for_each(|stream| logs.write(&get_live_name(stream), get_line(stream, 0)));
    std::fs::create_dir_all(logs.get_path(directory)).unwrap();
    let catalog = logs.open_catalog();
    let finished_count = AtomicU64::new(0);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for rotation in 1..ROTATION_COUNT as u64 {
                let get_name = |stream| format!("{directory}{}.{rotation}", get_live_name(stream));
                for stream in 0..STREAM_COUNT {
                    logs.rename(&get_live_name(stream), &get_name(stream));
                    logs.write(&get_live_name(stream), get_line(stream, rotation));
                }
                for stream in 0..STREAM_COUNT {
                    logs.compress(&get_name(stream), &(get_name(stream) + ".gz"));
                }
                finished_count.store(rotation, SeqCst);
                thread::sleep(Duration::from_millis(10));
            }
        });
        while !writer.is_finished() {
            let line_count = (finished_count.load(SeqCst) + 1) * STREAM_COUNT;
            let files = list_generations(&catalog);
            let mut lines = Vec::from_iter(files.iter().map(|it| (read_generation(it), &it.path)));
            lines.sort();
            assert_eq!(lines.windows(2).find(|pair| pair[0].0 == pair[1].0), None);
            let lines = Vec::from_iter(lines.into_iter().map(|it| it.0));
            assert!(lines.concat().starts_with(&generate_lines(0..line_count)));
        }
    });
}

#[test]
fn several_streams_rotate_at_once_without_loss() {
    run_shared_rotations("");
    run_shared_rotations("previous/");
}
