//! Keeps the logs of deleted pods by hard links, in two directories beside the kubelet's `pods` directory.
//!
//! `.insitu-links` mirrors the kubelet's files, and no source reads it. A container's files move to `.insitu-kept` only once the
//! kubelet has none of them. So no line is in two files that the agent reads, and a running pod takes no further space.

use insitu_logfiles::get_kept_directory;
use insitu_query::Micros;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirEntry};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};

/// The agent needs 8 KiB of memory for each file.
const MAX_KEPT_FILE_COUNT: usize = 2_000;

pub struct KeptLogs {
    pod_directory: PathBuf,
    link_directory: PathBuf,
    kept_directory: PathBuf,
}

pub struct Budget {
    /// Since the kubelet has deleted a file.
    pub max_age: Micros,
    pub max_bytes: u64,
    pub min_free_percent: u8,
}

/// The inode of each file of one run of a container, by its name.
type Files = BTreeMap<String, u64>;
/// By `POD/CONTAINER/N.log`.
type Streams = BTreeMap<PathBuf, Files>;

/// The kubelet may delete any file or directory at any moment.
fn ignore_absence<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

fn list_entries(directory: &Path, is_directory: bool) -> io::Result<Vec<DirEntry>> {
    let mut entries: Vec<DirEntry> =
        ignore_absence(fs::read_dir(directory).and_then(Iterator::collect))?;
    let has_type = |kind: fs::FileType| {
        if is_directory {
            kind.is_dir()
        } else {
            kind.is_file()
        }
    };
    entries.retain(|entry| entry.file_type().is_ok_and(has_type));
    Ok(entries)
}

fn list_streams(root: &Path) -> io::Result<Streams> {
    let mut streams = Streams::new();
    for pod in list_entries(root, true)? {
        for container in list_entries(&pod.path(), true)? {
            let directory = Path::new(&pod.file_name()).join(container.file_name());
            for file in list_entries(&container.path(), false)? {
                let name = file.file_name().to_string_lossy().into_owned();
                if let Some((run, _)) = name.split_once(".log").filter(|_| !name.ends_with(".tmp"))
                {
                    let files = streams.entry(directory.join(format!("{run}.log")));
                    files.or_default().insert(name, file.ino());
                }
            }
        }
    }
    Ok(streams)
}

/// Rotations have the time in their names, and the live file has no suffix.
fn list_oldest_first(files: &Files) -> Vec<&String> {
    let mut names = Vec::from_iter(files.keys());
    names.sort_by_key(|name| name.ends_with(".log"));
    names
}

fn create_parent(path: &Path) -> io::Result<()> {
    let parent = path.parent().expect("a log is in a directory");
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(parent)
}

/// Removes the directories of the container and of the pod of `path` if they are empty.
fn remove_empty_parents(path: &Path) {
    let _ = path
        .ancestors()
        .skip(1)
        .take(2)
        .try_for_each(fs::remove_dir);
}

impl KeptLogs {
    pub fn new(pod_directory: PathBuf) -> KeptLogs {
        let name = pod_directory.file_name().unwrap_or_default();
        KeptLogs {
            link_directory: pod_directory.with_file_name(".insitu-links").join(name),
            kept_directory: get_kept_directory(&pod_directory),
            pod_directory,
        }
    }

    /// It has no state besides the files, so a restart at any point is safe. An error in one stream stops no other.
    pub fn synchronize_links(&self) -> io::Result<()> {
        // An unmounted directory must not pass for the deletion of all pods.
        fs::read_dir(&self.pod_directory)?;
        let (linked, current) = (
            list_streams(&self.link_directory)?,
            list_streams(&self.pod_directory)?,
        );
        let no_files = Files::new();
        let streams = BTreeSet::from_iter(linked.keys().chain(current.keys()));
        let synchronize_stream = |stream: &PathBuf| {
            let links = linked.get(stream).unwrap_or(&no_files);
            match current.get(stream) {
                Some(files) if files == links => Ok(()),
                Some(files) => self.mirror_stream(stream, links, files),
                None => self.keep_stream(stream, links),
            }
        };
        let results = Vec::from_iter(streams.into_iter().map(synchronize_stream));
        results.into_iter().collect()
    }

    fn mirror_stream(&self, stream: &Path, links: &Files, files: &Files) -> io::Result<()> {
        let (source, target) = (
            self.pod_directory.join(stream),
            self.link_directory.join(stream),
        );
        // The kubelet deletes a container's live file first. Its other deletions are retention, which applies here too.
        let is_running = source.try_exists()?;
        let is_compressed = |name: &String| files.contains_key(&format!("{name}.gz"));
        for (name, inode) in links {
            let is_replaced = files.contains_key(name) || files.values().any(|it| it == inode);
            if is_compressed(name) || files.get(name) != Some(inode) && (is_running || is_replaced)
            {
                fs::remove_file(target.with_file_name(name))?;
            }
        }
        create_parent(&target)?;
        for (name, inode) in files {
            if links.get(name) != Some(inode) && !is_compressed(name) {
                ignore_absence(fs::hard_link(
                    source.with_file_name(name),
                    target.with_file_name(name),
                ))?;
            }
        }
        Ok(())
    }

    fn keep_stream(&self, stream: &Path, links: &Files) -> io::Result<()> {
        // A listing during a rotation can miss a file under both of its names.
        if self.pod_directory.join(stream).try_exists()? {
            return Ok(());
        }
        let (source, target) = (
            self.link_directory.join(stream),
            self.kept_directory.join(stream),
        );
        create_parent(&target)?;
        // A static pod that returns has the same directory, so its earlier log becomes a rotation.
        if let Ok(metadata) = target.metadata() {
            let time = jiff::Timestamp::from_second(metadata.mtime()).map_err(io::Error::other)?;
            let suffix = time.strftime("%Y%m%d-%H%M%S").to_string();
            fs::rename(&target, target.with_added_extension(suffix))?;
        }
        for name in list_oldest_first(links) {
            fs::rename(source.with_file_name(name), target.with_file_name(name))?;
        }
        remove_empty_parents(&source);
        Ok(())
    }

    /// Deletes the files that were kept first until the others are within `budget` at `now`.
    pub fn enforce_budget(&self, budget: &Budget, now: Micros) -> io::Result<()> {
        let mut kept = Vec::new();
        for (stream, files) in list_streams(&self.kept_directory)? {
            for name in list_oldest_first(&files) {
                let path = self.kept_directory.join(&stream).with_file_name(name);
                let metadata = path.metadata()?;
                // The move to this directory has set the change time.
                let time = metadata.ctime() * 1_000_000 + metadata.ctime_nsec() / 1_000;
                kept.push((time, metadata.blocks() * 512, path));
            }
        }
        kept.sort_by_key(|&(time, ..)| time);
        let disk = rustix::fs::statvfs(&self.pod_directory)?;
        let floor_blocks = disk.f_blocks * u64::from(budget.min_free_percent) / 100;
        let lacking_bytes = floor_blocks.saturating_sub(disk.f_bavail) * disk.f_frsize;
        let mut byte_count: u64 = kept.iter().map(|(_, size, _)| size).sum();
        let max_bytes = (budget.max_bytes).min(byte_count.saturating_sub(lacking_bytes));
        for (index, (time, size, path)) in kept.iter().enumerate() {
            if byte_count <= max_bytes
                && kept.len() - index <= MAX_KEPT_FILE_COUNT
                && now.saturating_sub(*time) <= budget.max_age
            {
                break;
            }
            fs::remove_file(path)?;
            remove_empty_parents(path);
            byte_count -= size;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::time::{DAY, get_current_time};

    struct Host {
        logs: KeptLogs,
        _root: tempfile::TempDir,
    }

    impl Host {
        fn new() -> Host {
            let root = tempfile::tempdir().unwrap();
            let logs = KeptLogs::new(root.path().join("pods"));
            Host { logs, _root: root }
        }

        /// Runs the kubelet's `commands` in the directory of a container of `pod`, and then one synchronization.
        fn run_kubelet(&self, pod: &str, commands: &str) {
            let directory = self.logs.pod_directory.join(pod).join("app");
            fs::create_dir_all(&directory).unwrap();
            let mut shell = std::process::Command::new("sh");
            let status = shell
                .args(["-ec", commands])
                .current_dir(directory)
                .status();
            assert!(status.unwrap().success());
            self.logs.synchronize_links().unwrap();
        }

        fn describe_kept_files(&self) -> String {
            let mut descriptions = Vec::new();
            for (stream, files) in list_streams(&self.logs.kept_directory).unwrap() {
                for name in list_oldest_first(&files) {
                    let path = self.logs.kept_directory.join(&stream).with_file_name(name);
                    descriptions.push(format!(
                        "{name}={}",
                        fs::read_to_string(path).unwrap().trim()
                    ));
                }
            }
            descriptions.join(" ")
        }
    }

    #[test]
    fn kept_files_are_the_kubelets_last_ones_whichever_steps_are_seen() {
        let steps = [
            "echo a >0.log",
            "mv 0.log 0.log.1",
            "echo b >0.log",
            "cp 0.log.1 0.log.1.tmp",
            "mv 0.log.1.tmp 0.log.1.gz",
            "rm 0.log.1",
            "mv 0.log 0.log.2; echo c >0.log",
            "rm 0.log.1.gz; cp 0.log.2 0.log.2.gz; rm 0.log.2; mv 0.log 0.log.3; echo d >0.log",
            "echo -n e >>0.log; rm 0.log",
            "rm 0.log.2.gz",
            "rm 0.log.3",
        ];
        for seen_steps in (0..1 << 7).map(|mask| mask | 1 << 7 | (mask & 3) << 8 | 1 << 10) {
            let (host, mut commands) = (Host::new(), String::new());
            for (index, step) in steps.iter().enumerate() {
                commands += &format!("{step}\n");
                if seen_steps >> index & 1 == 1 {
                    assert_eq!(host.describe_kept_files(), "");
                    host.run_kubelet("pod", &std::mem::take(&mut commands));
                }
            }
            assert_eq!(
                host.describe_kept_files(),
                "0.log.2.gz=b 0.log.3=c 0.log=d\ne"
            );
            assert!(
                list_entries(&host.logs.link_directory, true)
                    .unwrap()
                    .is_empty()
            );
        }
    }

    #[test]
    fn returning_static_pod_replaces_no_kept_log() {
        let host = Host::new();
        for text in ["first", "second"] {
            host.run_kubelet("pod", &format!("echo {text} >0.log; touch -d @0 0.log"));
            host.run_kubelet("pod", "rm 0.log");
        }
        assert_eq!(
            host.describe_kept_files(),
            "0.log.19700101-000000=first 0.log=second"
        );
    }

    #[test]
    fn budget_deletes_the_oldest_kept_files() {
        let count_bytes = |host: &Host| {
            let metadata = host.logs.kept_directory.join("b/app/0.log").metadata();
            metadata.unwrap().blocks() * 512
        };
        for (max_age, max_file_count, min_free_percent, expected) in [
            (DAY, 3, 0, "0.log.1=a 0.log=b 0.log=c"),
            (DAY, 2, 0, "0.log=b 0.log=c"),
            (-DAY, 3, 0, ""),
            (DAY, 3, 100, ""),
        ] {
            let host = Host::new();
            host.run_kubelet("a", "echo a >0.log.1; echo b >0.log");
            host.run_kubelet("b", "echo c >0.log");
            host.run_kubelet("running", "echo live >0.log");
            host.run_kubelet("a", "rm -r ../../a");
            host.run_kubelet("b", "rm -r ../../b");
            let budget = Budget {
                max_age,
                max_bytes: max_file_count * count_bytes(&host),
                min_free_percent,
            };
            host.logs
                .enforce_budget(&budget, get_current_time())
                .unwrap();
            assert_eq!(host.describe_kept_files(), expected);
            assert_eq!(list_streams(&host.logs.link_directory).unwrap().len(), 1);
        }
    }
}
