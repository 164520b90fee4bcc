//! Keeps the logs of deleted pods by hard links, in two directories beside the kubelet's `pods` directory.
//!
//! `.insitu-links` mirrors the kubelet's files, and no source reads it. A container's files move to `.insitu-kept` only once the
//! kubelet has none of them. So no line is in two files that the agent reads, and a running pod takes no further space.

mod directory;

use directory::Directory;
use insitu_logfiles::get_kept_directory;
use insitu_query::Micros;
use jiff::{SignedDuration, Timestamp, tz::TimeZone};
use rustix::fs::FileType;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// The agent needs 8 KiB of memory for each file.
const MAX_KEPT_FILE_COUNT: usize = 2_000;
/// The suffix that the kubelet gives a rotation.
const ROTATION_TIME_FORMAT: &str = "%Y%m%d-%H%M%S";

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
/// The directory `POD/CONTAINER`, and the name `N.log` of the live file.
type StreamKey = (PathBuf, String);
type Streams = BTreeMap<StreamKey, Files>;

/// The kubelet may delete any file or directory at any moment.
fn ignore_absence<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

/// Calls `visit` with the name and the handle of each subdirectory.
fn visit_subdirectories(
    parent: &Directory,
    mut visit: impl FnMut(&Path, &Directory) -> io::Result<()>,
) -> io::Result<()> {
    for (name, _) in parent.list_entries(FileType::Directory)? {
        let name = Path::new(&name);
        ignore_absence((parent.open_descendant(name)).and_then(|child| visit(name, &child)))?;
    }
    Ok(())
}

fn list_streams(root: &Directory) -> io::Result<Streams> {
    let mut streams = Streams::new();
    visit_subdirectories(root, |pod_name, pod| {
        visit_subdirectories(pod, |container_name, container| {
            for (name, inode) in container.list_entries(FileType::RegularFile)? {
                if let Some((run, _)) = name.split_once(".log").filter(|_| !name.ends_with(".tmp"))
                {
                    let key = (pod_name.join(container_name), format!("{run}.log"));
                    streams.entry(key).or_default().insert(name, inode);
                }
            }
            Ok(())
        })
    })?;
    Ok(streams)
}

/// Rotations have the time in their names, and the live file has no suffix.
fn list_oldest_first(files: &Files) -> Vec<&String> {
    let mut names = Vec::from_iter(files.keys());
    names.sort_by_key(|name| name.ends_with(".log"));
    names
}

fn has_live_file(pods: &Directory, (container, live_name): &StreamKey) -> io::Result<bool> {
    let container = pods.open_descendant(container);
    ignore_absence(container.and_then(|it| it.read_metadata(live_name).map(|_| true)))
}

/// Whether `directory` has the rotation `name`, plain or compressed.
fn has_rotation(directory: &Directory, name: &str) -> bool {
    let plain_name = name.trim_end_matches(".gz");
    let names = [plain_name.to_owned(), format!("{plain_name}.gz")];
    names.iter().any(|it| directory.read_metadata(it).is_ok())
}

/// Moves the file `name` to `target` as a rotation of `live_name`. Its new name has the first second that no rotation has,
/// from the time in `name` or else from its last write.
fn move_as_rotation(
    (source, name): (&Directory, &str),
    target: &Directory,
    live_name: &str,
) -> io::Result<()> {
    let plain_name = name.trim_end_matches(".gz");
    let extension = &name[plain_name.len()..];
    let suffix = plain_name.rsplit('.').next().unwrap_or_default();
    let time = match jiff::civil::DateTime::strptime(ROTATION_TIME_FORMAT, suffix) {
        Ok(time) => time,
        Err(_) => {
            let modified = Timestamp::from_second(source.read_metadata(name)?.st_mtime);
            TimeZone::UTC.to_datetime(modified.map_err(io::Error::other)?)
        }
    };
    let times = std::iter::successors(Some(time), |time| {
        time.checked_add(SignedDuration::from_secs(1)).ok()
    });
    let free_name = times
        .map(|it| {
            format!(
                "{live_name}.{}{extension}",
                it.strftime(ROTATION_TIME_FORMAT)
            )
        })
        .find(|name| !has_rotation(target, name));
    source.move_file(name, target, &free_name.ok_or(ErrorKind::AlreadyExists)?)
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

    /// Opens `root`, which is `link_directory` or `kept_directory`, by `open_descendant`.
    fn open_own_root(
        &self,
        root: &Path,
        open_descendant: fn(&Directory, &Path) -> io::Result<Directory>,
    ) -> io::Result<Directory> {
        let parent = self.pod_directory.parent().ok_or(ErrorKind::InvalidInput)?;
        let relative_path = root.strip_prefix(parent).map_err(io::Error::other)?;
        open_descendant(&Directory::open_root(parent)?, relative_path)
    }

    /// It has no state besides the files, so a restart at any point is safe. An error in one stream stops no other.
    pub fn synchronize_links(&self) -> io::Result<()> {
        // An unmounted directory must not pass for the deletion of all pods.
        let pods = Directory::open_root(&self.pod_directory)?;
        let link_root =
            self.open_own_root(&self.link_directory, Directory::create_private_descendant)?;
        let (linked, current) = (list_streams(&link_root)?, list_streams(&pods)?);
        let no_files = Files::new();
        let streams = BTreeSet::from_iter(linked.keys().chain(current.keys()));
        let synchronize_stream = |stream: &StreamKey| {
            let links = linked.get(stream).unwrap_or(&no_files);
            match current.get(stream) {
                Some(files) if files == links => Ok(()),
                Some(files) => mirror_stream(&pods, &link_root, stream, links, files),
                // A listing during a rotation can miss a file under both of its names.
                None if has_live_file(&pods, stream)? => Ok(()),
                None => self.keep_stream(&link_root, stream, links),
            }
        };
        let results = Vec::from_iter(streams.into_iter().map(synchronize_stream));
        results.into_iter().collect()
    }

    fn keep_stream(
        &self,
        link_root: &Directory,
        (container, live_name): &StreamKey,
        links: &Files,
    ) -> io::Result<()> {
        let source = link_root.open_private_descendant(container)?;
        let target = self
            .open_own_root(&self.kept_directory, Directory::create_private_descendant)?
            .create_private_descendant(container)?;
        // A static pod that returns has the same directory, so its earlier log becomes a rotation.
        if target.read_metadata(live_name).is_ok() {
            move_as_rotation((&target, live_name), &target, live_name)?;
        }
        let kept_files = target.list_entries(FileType::RegularFile)?;
        for name in list_oldest_first(links) {
            if kept_files.iter().any(|(_, inode)| *inode == links[name]) {
                source.remove_file(name)?;
            } else if has_rotation(&target, name) && name != live_name {
                move_as_rotation((&source, name), &target, live_name)?;
            } else {
                source.move_file(name, &target, name)?;
            }
        }
        let _ = link_root.remove_empty_directories(container);
        Ok(())
    }

    /// Deletes the files that were kept first until the others are within `budget` at `now`.
    pub fn enforce_budget(&self, budget: &Budget, now: Micros) -> io::Result<()> {
        let root = self.open_own_root(&self.kept_directory, Directory::open_private_descendant);
        let Some(root) = ignore_absence(root.map(Some))? else {
            return Ok(());
        };
        let (streams, mut kept) = (list_streams(&root)?, Vec::new());
        for ((container, _), files) in &streams {
            let directory = root.open_descendant(container)?;
            for name in list_oldest_first(files) {
                let metadata = directory.read_metadata(name)?;
                // The move to this directory has set the change time.
                let time = metadata.st_ctime * 1_000_000 + metadata.st_ctime_nsec as i64 / 1_000;
                kept.push((time, metadata.st_blocks as u64 * 512, container, name));
            }
        }
        kept.sort_by_key(|&(time, ..)| time);
        let disk = rustix::fs::fstatvfs(&root)?;
        let floor_blocks = disk.f_blocks * u64::from(budget.min_free_percent) / 100;
        let lacking_bytes = floor_blocks.saturating_sub(disk.f_bavail) * disk.f_frsize;
        let mut byte_count: u64 = kept.iter().map(|(_, size, ..)| size).sum();
        let max_bytes = (budget.max_bytes).min(byte_count.saturating_sub(lacking_bytes));
        for (index, (time, size, container, name)) in kept.iter().enumerate() {
            if byte_count <= max_bytes
                && kept.len() - index <= MAX_KEPT_FILE_COUNT
                && now.saturating_sub(*time) <= budget.max_age
            {
                break;
            }
            root.open_descendant(container)?.remove_file(name)?;
            let _ = root.remove_empty_directories(container);
            byte_count -= size;
        }
        Ok(())
    }
}

/// Makes the `links` of `stream` equal to the kubelet's `files`.
fn mirror_stream(
    pods: &Directory,
    link_root: &Directory,
    stream: &StreamKey,
    links: &Files,
    files: &Files,
) -> io::Result<()> {
    let Some(source) = ignore_absence(pods.open_descendant(&stream.0).map(Some))? else {
        return Ok(());
    };
    let target = link_root.create_private_descendant(&stream.0)?;
    // The kubelet deletes a container's live file first. Its other deletions are retention, which applies here too.
    let is_running = has_live_file(pods, stream)?;
    let is_compressed = |name: &String| files.contains_key(&format!("{name}.gz"));
    for (name, inode) in links {
        let is_replaced = files.contains_key(name) || files.values().any(|it| it == inode);
        if is_compressed(name) || files.get(name) != Some(inode) && (is_running || is_replaced) {
            target.remove_file(name)?;
        }
    }
    for (name, inode) in files {
        if links.get(name) != Some(inode) && !is_compressed(name) {
            ignore_absence(source.link_file(name, &target))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::time::{DAY, get_current_time};
    use std::fs;
    use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};

    fn list_streams_at(path: &Path) -> Streams {
        ignore_absence(Directory::open_root(path).and_then(|it| list_streams(&it))).unwrap()
    }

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
            for ((container, _), files) in list_streams_at(&self.logs.kept_directory) {
                for name in list_oldest_first(&files) {
                    let path = self.logs.kept_directory.join(&container).join(name);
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
            assert_eq!(host.logs.link_directory.read_dir().unwrap().count(), 0);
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
    fn runs_of_a_static_pod_with_equal_names_and_times_are_all_kept() {
        let runs = [
            "echo $RUN-live >0.log",
            "echo $RUN-rotated >0.log.19700101-000000; echo $RUN-live >0.log",
            "echo $RUN-rotated >0.log.19700101-000000.gz; echo $RUN-live >0.log",
            "echo $RUN-rotated >0.log.19700101-000001; echo $RUN-live >0.log",
        ];
        for sequence in 0..runs.len().pow(3) {
            let (host, mut file_count) = (Host::new(), 0);
            for run in 0..3 {
                let commands = runs[sequence / runs.len().pow(run) % runs.len()];
                file_count += commands.matches("echo").count();
                host.run_kubelet("pod", &format!("RUN={run}; {commands}; touch -d @0 *"));
                host.run_kubelet("pod", "rm *");
            }
            let description = host.describe_kept_files();
            let run_numbers = description.split('=').skip(1).map(|text| &text[..1]);
            assert_eq!(run_numbers.clone().count(), file_count, "{description}");
            assert!(run_numbers.is_sorted(), "{description}");
        }
    }

    #[test]
    fn files_behind_a_symlink_or_in_a_shared_directory_are_left_alone() {
        let budget = Budget {
            max_age: -DAY,
            max_bytes: 0,
            min_free_percent: 0,
        };
        for root_name in [".insitu-kept", ".insitu-links"] {
            // At depth 4, the root is no symlink, but a directory that every user can write to.
            for depth in 0..5 {
                let host = Host::new();
                let root = host.logs.pod_directory.with_file_name(root_name);
                let (foreign_root, names) = (root.with_file_name("archive"), ["pods", "a", "app"]);
                let mut foreign_file = foreign_root.join("pods/a/app/0.log");
                fs::create_dir_all(foreign_file.parent().unwrap()).unwrap();
                fs::write(&foreign_file, "foreign").unwrap();
                if let Some(names) = names.get(..depth) {
                    let append_names =
                        |path: &Path| names.iter().fold(path.to_owned(), |it, name| it.join(name));
                    fs::create_dir_all(append_names(&root).parent().unwrap()).unwrap();
                    symlink(append_names(&foreign_root), append_names(&root)).unwrap();
                } else {
                    fs::rename(&foreign_root, &root).unwrap();
                    fs::set_permissions(&root, fs::Permissions::from_mode(0o777)).unwrap();
                    foreign_file = root.join("pods/a/app/0.log");
                }
                let live_file = host.logs.pod_directory.join("a/app/0.log");
                fs::create_dir_all(live_file.parent().unwrap()).unwrap();
                fs::write(&live_file, "live").unwrap();
                let mirror_result = host.logs.synchronize_links();
                fs::remove_file(&live_file).unwrap();
                assert!(host.logs.synchronize_links().and(mirror_result).is_err());
                let _ = host.logs.enforce_budget(&budget, get_current_time());
                assert_eq!(fs::read_to_string(&foreign_file).unwrap(), "foreign");
                assert_eq!(
                    foreign_file.parent().unwrap().read_dir().unwrap().count(),
                    1
                );
            }
        }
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
            assert_eq!(list_streams_at(&host.logs.link_directory).len(), 1);
        }
    }
}
