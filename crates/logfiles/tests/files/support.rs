//! A log directory to act on, and ways to read it back through a catalog.

use flate2::write::GzEncoder;
use insitu_logfiles::Stamp;
use insitu_logfiles::{Catalog, Generation, Listing, ReadError, SourcePaths};
use insitu_testkit::wait_until;
use rand::prelude::*;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;

pub struct LogDirectory(TempDir);

impl LogDirectory {
    pub fn new() -> LogDirectory {
        LogDirectory(tempfile::tempdir().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join("logs").join(name)
    }

    pub fn get_cache_path(&self) -> PathBuf {
        self.0.path().join("cache")
    }

    /// A catalog of every log file in the directory.
    pub fn open_catalog(&self) -> Catalog {
        Catalog::new(
            vec![SourcePaths::Directory(self.get_path(""))],
            Some(self.get_cache_path()),
        )
        .unwrap()
    }

    pub fn open_glob_catalog(&self, globs: &[&str]) -> Catalog {
        let globs = globs
            .iter()
            .map(|glob| self.get_path(glob).to_str().unwrap().to_owned())
            .collect();
        Catalog::new(vec![SourcePaths::Globs(globs)], Some(self.get_cache_path())).unwrap()
    }

    /// Replaces the content of `name`, keeping its inode.
    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        let path = self.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    pub fn append(&self, name: &str, content: impl AsRef<[u8]>) {
        let mut file = OpenOptions::new()
            .append(true)
            .open(self.get_path(name))
            .unwrap();
        file.write_all(content.as_ref()).unwrap();
    }

    pub fn rename(&self, from: &str, to: &str) {
        fs::rename(self.get_path(from), self.get_path(to)).unwrap();
    }

    pub fn copy(&self, from: &str, to: &str) {
        self.write(to, fs::read(self.get_path(from)).unwrap());
    }

    /// Dates the last write to `name` well after the creation of all other files.
    pub fn mark_written_later(&self, name: &str) {
        let time = std::time::SystemTime::now() + Duration::from_secs(60);
        let file = fs::File::open(self.get_path(name)).unwrap();
        file.set_modified(time).unwrap();
    }

    pub fn remove(&self, name: &str) {
        fs::remove_file(self.get_path(name)).unwrap();
    }

    pub fn compress(&self, from: &str, to: &str) {
        self.write(to, compress_gzip(fs::read(self.get_path(from)).unwrap()));
        self.remove(from);
    }

    pub fn create_symlink(&self, name: &str, target: &str) {
        let path = self.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(target, path).unwrap();
    }
}

/// Distinct lines of about 100 bytes that compress as logs do. Equal numbers give equal lines.
pub fn generate_lines(numbers: Range<u64>) -> String {
    let format_line = |number: u64| {
        let mut random = SmallRng::seed_from_u64(number);
        let (trace_id, duration) = (random.random::<u64>(), random.random_range(1..5000));
        let route = ["/v1/quote", "/v2/checkout", "/health"]
            .choose(&mut random)
            .unwrap();
        let time = format!(
            "{:02}:{:02}:{:02}",
            number / 3600 % 24,
            number / 60 % 60,
            number % 60
        );
        format!(
            "2027-01-07T{time}Z INFO line={number} trace_id={trace_id:016x} route={route} ms={duration}\n"
        )
    };
    numbers.map(format_line).collect()
}

pub fn compress_gzip(content: impl AsRef<[u8]>) -> Vec<u8> {
    compress_gzip_at(content.as_ref(), 6)
}

pub fn compress_gzip_at(content: &[u8], level: u32) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::new(level));
    encoder.write_all(content).unwrap();
    encoder.finish().unwrap()
}

/// The content from the generation's start, and the error that ended it.
pub fn read_until_error(generation: &Arc<Generation>) -> (Vec<u8>, Option<ReadError>) {
    let mut reader = generation.open_reader();
    let (mut content, mut buffer) = (Vec::new(), vec![0; 100_003]);
    loop {
        match reader.read_at(generation.start + content.len() as u64, &mut buffer) {
            Ok(0) => return (content, None),
            Ok(count) => content.extend(&buffer[..count]),
            Err(error) => return (content, Some(error)),
        }
    }
}

pub fn read_generation(generation: &Arc<Generation>) -> String {
    let (content, error) = read_until_error(generation);
    assert_eq!(error, None, "{}", generation.path.display());
    String::from_utf8(content).unwrap()
}

/// The generations of all streams. The listing must have no problem.
pub fn get_generations(listing: &Listing) -> Vec<Arc<Generation>> {
    assert!(listing.problems.is_empty(), "{:?}", listing.problems);
    listing
        .streams
        .iter()
        .flat_map(|stream| stream.generations.clone())
        .collect()
}

pub fn list_generations(catalog: &Catalog) -> Vec<Arc<Generation>> {
    get_generations(&catalog.list())
}

pub fn list_ids(catalog: &Catalog) -> Vec<u64> {
    list_generations(catalog)
        .iter()
        .map(|generation| generation.id)
        .collect()
}

/// The number of generations, with a `?` if any is flagged as a possible repetition.
pub fn describe_count(catalog: &Catalog) -> String {
    let listing = catalog.list();
    let flag = if listing.repetitions.is_empty() {
        ""
    } else {
        "?"
    };
    format!("{}{flag}", get_generations(&listing).len())
}

pub fn list_names(catalog: &Catalog) -> Vec<String> {
    let get_name = |file: &Arc<Generation>| {
        file.path
            .file_name()
            .unwrap()
            .to_string_lossy()
            .into_owned()
    };
    list_generations(catalog).iter().map(get_name).collect()
}

#[track_caller]
pub fn assert_content(catalog: &Catalog, expected: &str) {
    let actual: String = list_generations(catalog)
        .iter()
        .map(read_generation)
        .collect();
    assert_eq!(actual.len(), expected.len());
    assert!(
        actual == expected,
        "the content has the expected length but other bytes"
    );
}

/// The number of this process's descriptors that refer to files in `directory`.
pub fn count_descriptors(directory: &LogDirectory) -> usize {
    let targets = fs::read_dir("/proc/self/fd")
        .unwrap()
        .filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
    targets
        .filter(|target| target.starts_with(directory.0.path()))
        .count()
}

/// The increase of a counter of proc_pid_io(5) while this thread runs `action`, with the length of that file.
pub fn measure_io(counter: &str, action: impl FnOnce()) -> (u64, u64) {
    let read_counter = || {
        let text = fs::read_to_string("/proc/thread-self/io").unwrap();
        let value = text
            .lines()
            .find_map(|line| line.strip_prefix(counter)?.strip_prefix(": "))
            .unwrap();
        (value.parse::<u64>().unwrap(), text.len() as u64)
    };
    let (before, own_length) = read_counter();
    action();
    (read_counter().0 - before, own_length)
}

/// The bytes that this thread reads from files while it runs `action`.
pub fn count_bytes_read(action: impl FnOnce()) -> u64 {
    let (total, own_length) = measure_io("rchar", action);
    total - own_length
}

impl LogDirectory {
    /// Waits until the stamp of each file and directory proves it unchanged.
    pub fn wait_for_settled_stamps(&self) {
        let are_all_settled = || Ok(is_tree_settled(&self.get_path("")));
        wait_until(
            "all stamps are settled",
            Duration::from_secs(30),
            are_all_settled,
        )
        .unwrap();
    }
}

fn is_tree_settled(path: &Path) -> bool {
    let mut entries = path.read_dir().into_iter().flatten().flatten();
    Stamp::read(path)
        .ok()
        .is_none_or(|stamp| stamp.is_settled())
        && entries.all(|entry| is_tree_settled(&entry.path()))
}
