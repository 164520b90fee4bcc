//! Renames, copies and truncations, between listings and between a listing and its reads.

use crate::support::*;
use insitu_logfiles::{Catalog, ReadError};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

const BANNER: &str = "# freight gateway, fields: time level message\n";

#[test]
fn renamed_file_keeps_its_id_and_its_late_lines() {
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(0..50));
    let catalog = logs.open_glob_catalog(&["a.log"]);
    let id = list_ids(&catalog)[0];
    logs.rename("a.log", "a.log.1");
    logs.write("a.log", generate_lines(60..70));
    assert_eq!(list_ids(&catalog)[0], id);
    logs.append("a.log.1", generate_lines(50..60));
    assert_content(&catalog, &generate_lines(0..70));
    assert_eq!(list_ids(&catalog)[0], id);
}

#[test]
fn copytruncate_gives_each_line_once_at_every_stage() {
    for line_count in [1, 30, 2000] {
        let logs = LogDirectory::new();
        let content = generate_lines(0..line_count);
        logs.write("a.log", &content);
        let catalog = logs.open_catalog();
        let listed = list_generations(&catalog).remove(0);
        for copied_length in [
            0,
            1,
            40,
            content.len() / 2,
            content.len() - 1,
            content.len(),
        ] {
            logs.write("a.log.1", &content[..copied_length]);
            assert_content(&catalog, &content);
            assert_eq!(list_names(&logs.open_catalog()), ["a.log"]);
        }
        logs.write("a.log", "");
        assert_content(&catalog, &content);
        logs.append("a.log", generate_lines(line_count..5000));
        assert_content(&catalog, &generate_lines(0..5000));
        assert_eq!(list_ids(&catalog)[0], listed.id);
        assert_eq!(read_generation(&listed), content);
    }
}

#[test]
fn reader_follows_its_content_between_two_reads() {
    let logs = LogDirectory::new();
    let content = generate_lines(0..3000);
    logs.write("a.log", &content);
    let catalog = logs.open_catalog();
    let generation = list_generations(&catalog).remove(0);
    let mut reader = generation.open_reader();
    let mut check_range = |offset: usize| {
        let mut buffer = [0; 500];
        assert_eq!(reader.read_at(offset as u64, &mut buffer), Ok(500));
        assert_eq!(buffer, content.as_bytes()[offset..offset + 500]);
        assert_eq!(read_generation(&generation), content);
    };
    check_range(0);
    logs.copy("a.log", "a.log.1");
    logs.write("a.log", generate_lines(3000..9000));
    check_range(100_000);
    logs.rename("a.log.1", "a.log.2");
    check_range(5000);
    logs.compress("a.log.2", "a.log.3.gz");
    check_range(200_000);
}

#[test]
fn lines_that_copytruncate_destroys_are_gone() {
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(0..100));
    logs.copy("a.log", "a.log.1");
    logs.append("a.log", generate_lines(100..110));
    let catalog = logs.open_catalog();
    let listed = list_generations(&catalog).remove(0);
    logs.write("a.log", generate_lines(110..400));
    assert_eq!(
        read_until_error(&listed),
        (generate_lines(0..100).into_bytes(), Some(ReadError::Gone))
    );
}

#[test]
fn regrown_file_is_other_content() {
    let long_banner = BANNER.repeat(50);
    for (banner, regrown_end) in [
        ("", 1500),
        (BANNER, 1500),
        (&long_banner, 1500),
        (&long_banner, 1020),
    ] {
        let logs = LogDirectory::new();
        logs.write("a.log", banner.to_owned() + &generate_lines(0..100));
        let catalog = logs.open_catalog();
        let listed = list_generations(&catalog).remove(0);
        let mut reader = listed.open_reader();
        let mark = reader.create_mark(4000).unwrap();
        let regrown = banner.to_owned() + &generate_lines(1000..regrown_end);
        logs.write("a.log", &regrown);
        assert_eq!(reader.read_at(3000, &mut [0; 100]), Err(ReadError::Gone));
        assert_content(&catalog, &regrown);
        let current = list_generations(&catalog).remove(0);
        assert_ne!(current.id, listed.id);
        assert!(!current.has_mark(&mark));
    }
}

#[test]
fn overwrite_with_equal_size_and_mtime_is_noticed() {
    let logs = LogDirectory::new();
    let content = generate_lines(0..100);
    logs.write("a.log", &content);
    logs.wait_for_settled_stamps();
    let catalog = logs.open_catalog();
    let listed = list_generations(&catalog).remove(0);
    let modified = fs::metadata(logs.get_path("a.log"))
        .unwrap()
        .modified()
        .unwrap();
    logs.write("a.log", content.replace("INFO", "WARN"));
    File::open(logs.get_path("a.log"))
        .unwrap()
        .set_modified(modified)
        .unwrap();
    assert_eq!(
        read_until_error(&listed),
        (Vec::new(), Some(ReadError::Gone))
    );
    assert_content(&catalog, &content.replace("INFO", "WARN"));
}

#[test]
fn edit_between_the_samples_invalidates_the_marks_and_keeps_the_id() {
    for keeps_inode in [true, false] {
        let logs = LogDirectory::new();
        let content = generate_lines(0..3000);
        logs.write("a.log", &content);
        logs.wait_for_settled_stamps();
        let listed = list_generations(&logs.open_catalog()).remove(0);
        let mark = listed
            .open_reader()
            .create_mark(content.len() as u64)
            .unwrap();
        let redacted = content.replace("line=1500 ", "line=XXXX ");
        logs.write(if keeps_inode { "a.log" } else { ".edited" }, &redacted);
        if !keeps_inode {
            logs.rename(".edited", "a.log");
        }
        let edited = list_generations(&logs.open_catalog()).remove(0);
        assert!(
            edited.id == listed.id
                && !edited.has_mark(&mark)
                && !edited.open_reader().has_mark(&mark)
        );
        let new_mark = edited.open_reader().create_mark(mark.offset).unwrap();
        logs.compress("a.log", "a.log.1.gz");
        let compressed = list_generations(&logs.open_catalog()).remove(0);
        assert!(compressed.has_mark(&new_mark) && !compressed.has_mark(&mark));
    }
}

#[test]
fn leading_hole_is_skipped_and_is_no_identity() {
    let logs = LogDirectory::new();
    for (name, hole_length, numbers) in [
        ("a.log.2", 70_001, 0..5),
        ("a.log.1", 70_001, 5..9),
        ("a.log", 50 << 30, 9..40),
    ] {
        logs.write(name, "");
        let file = File::options()
            .write(true)
            .open(logs.get_path(name))
            .unwrap();
        file.write_all_at(generate_lines(numbers).as_bytes(), hole_length)
            .unwrap();
    }
    logs.write("only-hole.log", [0; 5000]);
    let catalog = logs.open_catalog();
    let ids = list_ids(&catalog);
    logs.compress("a.log.2", "a.log.2.gz");
    assert_content(&catalog, &generate_lines(0..40));
    assert_eq!(list_ids(&catalog), ids);
    let starts: Vec<_> = list_generations(&catalog)
        .iter()
        .map(|generation| generation.start)
        .collect();
    assert_eq!(starts, [70_001, 70_001, 50 << 30]);
}

#[test]
fn each_restart_that_overwrites_a_file_with_the_same_banner_gets_a_new_id() {
    let logs = LogDirectory::new();
    let (catalog, mut ids) = (logs.open_catalog(), Vec::new());
    for restart in 0..4 {
        logs.write("a.log", BANNER);
        let id = list_ids(&catalog)[0];
        assert!(!ids.contains(&id), "restart {restart}");
        ids.push(id);
        logs.append("a.log", generate_lines(100 * restart..100 * (restart + 1)));
        assert_eq!(list_ids(&catalog), [id]);
    }
}

#[test]
fn recreated_file_is_a_new_generation() {
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(0..100));
    let catalog = logs.open_catalog();
    let listed = list_generations(&catalog).remove(0);
    let mark = listed.open_reader().create_mark(2000).unwrap();
    logs.remove("a.log");
    logs.write("a.log", generate_lines(100..300));
    let recreated = list_generations(&catalog).remove(0);
    assert_ne!(recreated.id, listed.id);
    assert!(!recreated.has_mark(&mark));
    assert_eq!(
        read_until_error(&listed),
        (Vec::new(), Some(ReadError::Gone))
    );
}

#[test]
fn files_with_one_banner_are_distinct_and_keep_their_ids() {
    for banner in [
        generate_lines(0..1),
        BANNER.to_owned(),
        BANNER.repeat(40),
        BANNER.repeat(2000),
    ] {
        let logs = LogDirectory::new();
        let contents = [10..20, 20..50, 50..55, 55..60]
            .map(|numbers| banner.clone() + &generate_lines(numbers));
        for (name, content) in ["a.log.2", "a.log.1", "a.log", "b.log"]
            .iter()
            .zip(&contents)
        {
            logs.write(name, content);
        }
        let catalog = logs.open_catalog();
        assert_content(&catalog, &contents.concat());
        let ids = list_ids(&catalog);
        assert!((1..4).all(|index| !ids[..index].contains(&ids[index])));
        logs.remove("a.log.2");
        logs.compress("a.log.1", "a.log.2.gz");
        logs.copy("a.log", "a.log.1");
        logs.write("a.log", "");
        assert_content(&catalog, &contents[1..].concat());
        assert_eq!(list_ids(&catalog), ids[1..]);
        drop(catalog);
        assert_eq!(list_ids(&logs.open_catalog()), ids[1..]);
    }
}

#[test]
fn file_with_only_the_banner_is_no_copy() {
    let logs = LogDirectory::new();
    let contents = [
        BANNER.to_owned(),
        BANNER.to_owned() + &generate_lines(0..9),
        BANNER.to_owned(),
    ];
    for (name, content) in ["a.log.2", "a.log.1", "a.log"].iter().zip(&contents) {
        logs.write(name, content);
        logs.wait_for_settled_stamps();
    }
    assert_content(&logs.open_catalog(), &contents.concat());
}

#[test]
fn short_file_keeps_its_id_as_it_grows() {
    let logs = LogDirectory::new();
    let content = generate_lines(0..2000);
    logs.write("a.log", &content[..3]);
    let catalog = logs.open_catalog();
    let ids = list_ids(&catalog);
    for range in [
        3..40,
        40..1000,
        1000..1100,
        1100..70_000,
        70_000..content.len(),
    ] {
        logs.append("a.log", &content[range.clone()]);
        assert_content(&catalog, &content[..range.end]);
        assert_eq!(list_ids(&catalog), ids);
    }
}

#[test]
fn id_does_not_depend_on_the_cache_or_on_the_length() {
    let logs = LogDirectory::new();
    logs.write("a.log", BANNER.to_owned() + &generate_lines(0..1));
    let ids = list_ids(&logs.open_catalog());
    fs::remove_dir_all(logs.get_cache_path()).unwrap();
    logs.append("a.log", generate_lines(1..2000));
    logs.compress("a.log", "a.log-20270107.gz");
    assert_eq!(list_ids(&logs.open_catalog()), ids);
}

#[test]
fn generations_are_oldest_first_under_each_naming_scheme() {
    for names in [
        ["a.log.10.gz", "a.log.9", "a.log.1", "a.log"],
        [
            "a.log-20150815.gz",
            "a.log-20150816",
            "a.log-20150901",
            "a.log",
        ],
        [
            "a-2027-01-07-9.log.gz",
            "a-2027-01-07-10.log",
            "a-2027-01-08-1.log",
            "a.log",
        ],
    ] {
        let logs = LogDirectory::new();
        for (index, name) in names.into_iter().enumerate().rev() {
            let content = generate_lines(index as u64 * 10..index as u64 * 10 + 10);
            logs.write(
                name,
                if name.ends_with(".gz") {
                    compress_gzip(content)
                } else {
                    content.into()
                },
            );
        }
        assert_content(&logs.open_glob_catalog(&["a.log"]), &generate_lines(0..40));
    }
}

#[test]
fn restored_and_repeated_copies_add_nothing() {
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(1000..3000));
    logs.write("a.log.1", generate_lines(1000..2500));
    logs.write("a.log.2.gz", compress_gzip(generate_lines(1000..1005)));
    logs.write("a.log.3.gz", compress_gzip(generate_lines(0..1000)));
    logs.write("a.log.3", generate_lines(0..800));
    logs.write("a.log.4.gz", compress_gzip(generate_lines(0..900)));
    logs.copy("a.log.3.gz", "a.log.3.gz.bak");
    assert_content(&logs.open_catalog(), &generate_lines(0..3000));
}

#[test]
fn reader_follows_its_content_into_another_stream() {
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(0..100));
    logs.write("2027-01/b.log", "");
    let catalog = logs.open_catalog();
    let listed = list_generations(&catalog).remove(0);
    logs.rename("a.log", "2027-01/a-1.log");
    assert_eq!(read_generation(&listed), generate_lines(0..100));
    logs.compress("2027-01/a-1.log", "2027-01/a-1.log.gz");
    assert_eq!(read_generation(&listed), generate_lines(0..100));
}

#[test]
fn copies_in_an_archive_directory_belong_to_the_stream() {
    let logs = LogDirectory::new();
    for number in 2..6 {
        logs.write(
            &format!("old/a.log.{number}"),
            generate_lines(5 - number..6 - number),
        );
    }
    logs.write("a.log", generate_lines(4..100));
    let catalog = logs.open_catalog();
    let ids = list_ids(&catalog);
    logs.copy("a.log", "old/a.log.1");
    assert_content(&catalog, &generate_lines(0..100));
    logs.write("a.log", "");
    assert_eq!(list_ids(&catalog), ids);
    assert_eq!(catalog.list().streams[0].path, logs.get_path("a.log"));
}

#[test]
fn a_copy_in_any_other_directory_adds_nothing() {
    for directory in ["app/previous", "history"] {
        let (logs, content) = (LogDirectory::new(), generate_lines(0..100));
        logs.write("app/a.log", &content);
        let (catalog, copy) = (logs.open_catalog(), format!("{directory}/a.log.1"));
        for length in [5, 300, 5000, content.len()] {
            logs.write(&copy, &content[..length]);
            assert_content(&catalog, &content);
        }
        let listed = list_generations(&catalog);
        logs.write("app/a.log", "");
        assert_eq!(read_generation(&listed[0]), content);
        assert_content(&catalog, &content);
    }
}

#[test]
fn files_of_two_directories_that_only_start_alike_are_both_read() {
    let logs = LogDirectory::new();
    let contents =
        [100..110, 200..205].map(|numbers| generate_lines(0..50) + &generate_lines(numbers));
    logs.write("first/a.log", &contents[0]);
    logs.write("second/a.log.1", &contents[1]);
    assert_content(&logs.open_catalog(), &contents.concat());
}

#[test]
fn rotated_files_with_an_added_extension_belong_to_their_stream() {
    let logs = LogDirectory::new();
    logs.write("syslog.2.log.gz", compress_gzip(generate_lines(0..10)));
    logs.write("syslog.1.log", generate_lines(10..20));
    assert_content(&logs.open_glob_catalog(&["syslog"]), &generate_lines(0..20));
    logs.write("syslog", generate_lines(20..30));
    for catalog in [logs.open_glob_catalog(&["syslog"]), logs.open_catalog()] {
        assert_eq!(catalog.list().streams.len(), 1);
        assert_content(&catalog, &generate_lines(0..30));
    }
    logs.write("syslog.log", generate_lines(30..40));
    assert_content(
        &logs.open_glob_catalog(&["syslog"]),
        &generate_lines(20..30),
    );
}

#[test]
fn preallocated_file_ends_where_its_padding_starts() {
    let logs = LogDirectory::new();
    logs.write("a.log", vec![0; 1 << 20]);
    let file = File::options()
        .write(true)
        .open(logs.get_path("a.log"))
        .unwrap();
    let catalog = logs.open_catalog();
    assert_content(&catalog, "");
    let content = generate_lines(0..3000);
    let mut listed = Vec::new();
    for range in [0..200, 200..300, 300..200_000, 200_000..content.len()] {
        file.write_all_at(content[range.clone()].as_bytes(), range.start as u64)
            .unwrap();
        assert_content(&catalog, &content[..range.end]);
        listed.extend(list_generations(&catalog));
    }
    file.set_len(content.len() as u64).unwrap();
    assert_content(&catalog, &content);
    assert!(
        listed
            .iter()
            .all(|generation| [generation.id] == *list_ids(&catalog))
    );
    assert_eq!(read_generation(&listed[1]), content[..300]);
}

#[test]
fn only_readers_hold_descriptors() {
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(100..200));
    logs.write("a.log.1.gz", compress_gzip(generate_lines(0..100)));
    let catalog = logs.open_catalog();
    let generations = list_generations(&catalog);
    let mut reader = generations[1].open_reader();
    assert_eq!(count_descriptors(&logs), 0);
    reader.read_at(0, &mut [0; 10]).unwrap();
    assert_eq!(count_descriptors(&logs), 1);
    drop(reader);
    assert_eq!(count_descriptors(&logs), 0);
    logs.remove("a.log.1.gz");
    assert_eq!(read_until_error(&generations[0]).1, Some(ReadError::Gone));
}

#[test]
fn generation_keeps_its_id_in_an_olddir_of_any_name() {
    let rotations: [fn(&LogDirectory, &Catalog); 3] = [
        |logs, _| logs.rename("a.log", "past/a.log.1"),
        |logs, _| logs.compress("a.log", "past/a.log.1.gz"),
        |logs, catalog| {
            logs.copy("a.log", "past/a.log.1");
            catalog.list();
            logs.write("a.log", "");
        },
    ];
    for (rotate, is_listed_between) in rotations
        .into_iter()
        .flat_map(|rotate| [(rotate, false), (rotate, true)])
    {
        let logs = LogDirectory::new();
        logs.write("past/a.log.2", generate_lines(0..5));
        logs.write("a.log", generate_lines(5..50));
        let list_ids = |catalog: &Catalog| -> Vec<u64> {
            catalog
                .list()
                .streams
                .iter()
                .flat_map(|stream| &stream.generations)
                .map(|file| file.id)
                .collect()
        };
        let catalog = logs.open_catalog();
        let [live_id, old_id] = list_ids(&catalog)[..] else {
            panic!("expected two generations")
        };
        rotate(&logs, &catalog);
        if is_listed_between {
            assert_eq!(list_ids(&catalog), [old_id, live_id]);
        }
        // The new file starts with the line that the moved generation's ID was derived from.
        logs.write("a.log", generate_lines(5..6) + &generate_lines(60..70));
        let ids = list_ids(&catalog);
        assert!(
            ids[0] != live_id && ids[1..] == [old_id, live_id],
            "{ids:?}, {live_id}"
        );
        drop(catalog);
        assert_eq!(list_ids(&logs.open_catalog()), ids);
    }
}

/// Bug 2346.
#[test]
fn passes_of_shred_over_a_rotation_are_no_logs() {
    let directory = LogDirectory::new();
    let text = generate_lines(0..500);
    directory.write("app.log.2", &text);
    directory.write("app.log.1", "x".repeat(10_000) + "\n");
    directory.write("app.log", generate_lines(500..600));
    let catalog = directory.open_catalog();
    assert_eq!(list_ids(&catalog).len(), 3);
    let length = text.len().next_multiple_of(4096);
    let random = (0..length as u32).map(|index| (index.wrapping_mul(2_654_435_761) >> 24) as u8);
    for pass in [
        Vec::from_iter(random),
        vec![0x55; length],
        vec![0xff; length],
    ] {
        let file = std::fs::File::options()
            .write(true)
            .open(directory.get_path("app.log.2"));
        std::io::Write::write_all(&mut file.unwrap(), &pass).unwrap();
        for _ in 0..2 {
            assert_eq!(list_names(&catalog), ["app.log.1", "app.log"]);
        }
    }
}

/// Bug 2502.
#[test]
fn log_with_an_overwritten_start_is_still_read() {
    for (name, length) in [
        ("app.log", 512),
        ("app.log", 4096),
        ("app.log", 65_536),
        ("app.log.1", 512),
        ("app.log.1", 16_384),
    ] {
        let directory = LogDirectory::new();
        directory.write("app.log.1", generate_lines(0..5000));
        directory.write("app.log", generate_lines(5000..10_000));
        let catalog = directory.open_catalog();
        assert_eq!(list_ids(&catalog).len(), 2);
        let random = (0..length).map(|index: u32| (index.wrapping_mul(2_654_435_761) >> 24) as u8);
        let file = std::fs::File::options()
            .write(true)
            .open(directory.get_path(name));
        std::io::Write::write_all(&mut file.unwrap(), &Vec::from_iter(random)).unwrap();
        // A write within the same tick of the clock leaves the stamp unchanged.
        let file = std::fs::File::open(directory.get_path(name)).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        (file.set_modified(modified + std::time::Duration::from_millis(1))).unwrap();
        assert_eq!(list_ids(&catalog).len(), 2, "{length} bytes of {name}");
    }
}
