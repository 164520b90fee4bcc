//! A listing that examines only the files which may have a writer gives what a new catalog gives.

use crate::support::{LogDirectory, compress_gzip, generate_lines, get_generations};
use insitu_logfiles::{Catalog, SourcePaths};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, UNIX_EPOCH};

const ROTATION_COUNT: u64 = 40;

fn encode_lines(numbers: std::ops::Range<u64>, is_compressed: bool) -> Vec<u8> {
    match is_compressed {
        true => compress_gzip(generate_lines(numbers)),
        false => generate_lines(numbers).into_bytes(),
    }
}

/// Returns a catalog whose next listing only looks for growth.
fn open_idle_catalog(directory: &LogDirectory, is_compressed: bool) -> Catalog {
    for number in 1..=ROTATION_COUNT {
        let name = format!("app.log.{number}");
        directory.write(
            &name,
            encode_lines(number * 100..number * 100 + 50, is_compressed),
        );
        let modified = UNIX_EPOCH + Duration::from_secs(1_700_000_000 - number * 3_600);
        let file = File::open(directory.get_path(&name)).unwrap();
        file.set_modified(modified).unwrap();
    }
    directory.write("app.log", generate_lines(0..50));
    directory.write("empty.log", "");
    directory.wait_for_settled_stamps();
    let catalog = directory.open_catalog();
    let mut ids = [0; 3];
    ids.fill_with(|| catalog.list_shared(true).file_set_id);
    assert_eq!(ids[1], ids[2]);
    catalog
}

fn describe_files(catalog: &Catalog) -> Vec<String> {
    let files = get_generations(&catalog.list_shared(true)).into_iter();
    Vec::from_iter(files.map(|file| {
        let times = (file.modified, file.get_change_time());
        format!("{:?} {:?} {times:?}", file.path, file.length)
    }))
}

#[track_caller]
fn assert_current(catalog: &Catalog, directory: &LogDirectory, case: &str) {
    let sources = vec![SourcePaths::Directory(directory.get_path(""))];
    let expected = describe_files(&Catalog::new(sources, None).unwrap());
    assert_eq!(describe_files(catalog), expected, "{case}");
}

#[test]
fn growth_of_a_live_file_needs_no_full_listing() {
    let directory = LogDirectory::new();
    let catalog = open_idle_catalog(&directory, false);
    let file_set_id = catalog.list_shared(true).file_set_id;
    for index in 50..55 {
        directory.append("app.log", generate_lines(index..index + 1));
        assert_current(&catalog, &directory, "append");
    }
    assert_eq!(catalog.list_shared(true).file_set_id, file_set_id);
    let live_file = get_generations(&catalog.list()).pop().unwrap();
    directory.rename("app.log", "app.log.0");
    let rotation = get_generations(&catalog.list()).pop().unwrap();
    assert_eq!(
        (rotation.id, rotation.length),
        (live_file.id, live_file.length)
    );
}

#[test]
fn each_change_of_an_idle_file_is_in_the_next_listing() {
    let cases = [
        "append", "link", "edit", "truncate", "touch", "remove", "empty", "overflow",
    ];
    let cases = cases
        .into_iter()
        .flat_map(|case| [(case, false), (case, true)]);
    for (case, is_compressed) in cases.chain([("map", false)]) {
        let (directory, other) = (LogDirectory::new(), tempfile::tempdir().unwrap());
        let catalog = open_idle_catalog(&directory, is_compressed);
        let open_file = |path| File::options().read(true).write(true).open(path).unwrap();
        // It stays open, so that no event of its closing shows the change.
        let mut file = open_file(directory.get_path("app.log.7"));
        let (length, line) = (
            file.metadata().unwrap().len(),
            encode_lines(9000..9001, is_compressed),
        );
        match case {
            "append" => file.write_all_at(&line, length).unwrap(),
            "link" => {
                let link = other.path().join("link");
                fs::hard_link(directory.get_path("app.log.8"), &link).unwrap();
                directory.wait_for_settled_stamps();
                (0..3).for_each(|_| drop(catalog.list_shared(true)));
                file = open_file(link);
                let length = file.metadata().unwrap().len();
                file.write_all_at(&line, length).unwrap();
            }
            "edit" => file.write_all_at(b"x", length / 2).unwrap(),
            "map" => {
                // SAFETY: nothing truncates the file while it is mapped.
                #[allow(unsafe_code)]
                let mut mapping = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
                mapping[length as usize / 2] = b'x';
            }
            "truncate" => file.set_len(length / 2).unwrap(),
            "touch" => file.set_modified(UNIX_EPOCH).unwrap(),
            "remove" => directory.remove("app.log.7"),
            "empty" => directory.append("empty.log", line),
            _ => {
                // Events of alternating files are not merged, and the kernel queues 16,384 by default.
                let paths = ["app.log.1", "app.log.2"].map(|name| directory.get_path(name));
                (0..20_000).for_each(|index| drop(open_file(paths[index % 2].clone())));
                file.write_all_at(&line, length).unwrap();
            }
        }
        assert_current(&catalog, &directory, case);
    }
}
