//! Logs on several file systems, of which one is unmounted or hangs. Each test runs in a mount namespace of its own.

use crate::access::{assert_views, create_config, create_logs, open_catalog};
use crate::support::*;
use insitu_logfiles::{Catalog, CatalogConfig, ReadError};
use insitu_testkit::{FuseMirror, skip_test};
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_bind, unmount};
use std::ffi::CString;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;
use std::thread;

/// Runs the current test again in a new mount namespace. Returns true in that process.
fn enter_mount_namespace() -> bool {
    const MARKER: &str = "INSITU_TEST_MOUNT_NAMESPACE";
    if std::env::var_os(MARKER).is_some() {
        return true;
    }
    let trial = Command::new("unshare").args(["--mount", "true"]).output();
    if !trial.is_ok_and(|output| output.status.success()) {
        eprintln!("skipped: this user cannot create a mount namespace");
        return false;
    }
    let output = Command::new("unshare")
        .arg("--mount")
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", thread::current().name().unwrap()])
        .env(MARKER, "1")
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains("ok. 1 passed"), "{report}");
    false
}

/// Unmounts when it is dropped.
struct Mount(PathBuf);

impl Mount {
    fn new(path: PathBuf, file_system_type: &str, options: &str) -> Mount {
        fs::create_dir_all(&path).unwrap();
        let options = CString::new(options).unwrap();
        mount(
            "test",
            &path,
            file_system_type,
            MountFlags::empty(),
            &*options,
        )
        .unwrap();
        Mount(path)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        unmount(&self.0, UnmountFlags::DETACH).unwrap();
    }
}

fn list_problem_paths(catalog: &Catalog) -> Vec<PathBuf> {
    let problems = catalog.list().problems.into_iter();
    problems.map(|problem| problem.path).collect()
}

#[test]
fn equal_inode_numbers_on_two_file_systems_are_two_files() {
    if !enter_mount_namespace() {
        return;
    }
    let logs = LogDirectory::new();
    let _live_volume = Mount::new(logs.get_path("app"), "tmpfs", "");
    logs.write("app/a.log", generate_lines(5..9));
    let _archive_volume = Mount::new(logs.get_path("app/old"), "tmpfs", "");
    logs.write("app/old/a.log.1", generate_lines(0..5));
    let [live_inode, archive_inode] =
        ["app/a.log", "app/old/a.log.1"].map(|name| logs.get_path(name).metadata().unwrap().ino());
    if live_inode != archive_inode {
        return eprintln!("skipped: tmpfs numbers inodes per mount only since Linux 5.9");
    }
    assert_content(&logs.open_catalog(), &generate_lines(0..9));
}

#[test]
fn unmounted_volume_is_a_problem_until_its_directory_is_removed() {
    if !enter_mount_namespace() {
        return;
    }
    let logs = LogDirectory::new();
    let volume = Mount::new(logs.get_path("data"), "tmpfs", "");
    logs.write("data/a.log", generate_lines(0..5));
    let catalog = logs.open_catalog();
    assert_content(&catalog, &generate_lines(0..5));
    drop(volume);
    assert_eq!(list_problem_paths(&catalog), [logs.get_path("data")]);

    drop(catalog);
    logs.write("data/a.log", generate_lines(5..9));
    let catalog = logs.open_catalog();
    assert_eq!(list_problem_paths(&catalog), [logs.get_path("data")]);
    fs::remove_dir_all(logs.get_path("data")).unwrap();
    assert_content(&catalog, "");
}

#[test]
fn an_unmounted_volume_is_a_gap_only_for_the_groups_of_its_logs() {
    if !enter_mount_namespace() {
        return;
    }
    let logs = create_logs("a.log");
    let volume = Mount::new(logs.get_path("data"), "tmpfs", "");
    logs.write("data/b.log", generate_lines(50..55));
    let sources = ["**/*.log", "data/*.log partner"];
    open_catalog(&logs, &sources).list();
    drop(volume);
    assert_views(&logs, &open_catalog(&logs, &sources), ["gap:data", "a.log"]);
}

#[test]
fn an_unmounted_volume_is_a_gap_while_any_source_leads_into_it() {
    if !enter_mount_namespace() {
        return;
    }
    let logs = create_logs("a.log");
    let volume = Mount::new(logs.get_path("data"), "tmpfs", "");
    logs.write("data/b.log", generate_lines(50..55));
    open_catalog(&logs, &["data/b.log"]).list();
    drop(volume);
    for sources in [&["data/b.log", "a.log"][..], &["*/*.log"]] {
        assert_eq!(
            list_problem_paths(&open_catalog(&logs, sources)),
            [logs.get_path("data")]
        );
    }
    assert_views(&logs, &open_catalog(&logs, &["a.log"]), ["", "a.log"]);
}

#[test]
fn files_keep_their_groups_and_write_times_while_their_volume_is_unmounted() {
    if !enter_mount_namespace() {
        return;
    }
    for has_log_below_mount in [false, true] {
        let logs = create_logs("other.log");
        let _disk = Mount::new(logs.get_path("disk"), "tmpfs", "");
        let mount_point = logs.get_path("data");
        let mount_volume = || mount_bind(logs.get_path("disk"), &mount_point).unwrap();
        let unmount_volume = || unmount(&mount_point, UnmountFlags::DETACH).unwrap();
        let open_catalog = || open_catalog(&logs, &["data/a.log partner", "data/*.log"]);
        let list_histories = |catalog: &Catalog| {
            let files = list_generations(catalog);
            Vec::from_iter(files.iter().map(|it| (it.id, it.write_history.clone())))
        };
        fs::create_dir(&mount_point).unwrap();
        mount_volume();
        logs.write("data/a.log", generate_lines(50..55));
        logs.write("data/job.log", "started\n");
        let file = File::open(logs.get_path("data/job.log"));
        file.unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        open_catalog().list();
        logs.rename("data/a.log", "data/saved.log");
        logs.append("data/job.log", "finished\n");
        let histories = list_histories(&open_catalog());

        unmount_volume();
        if has_log_below_mount {
            logs.write("data/job.log", "started\n");
        }
        open_catalog().list();
        let catalog = open_catalog();
        catalog.list();
        mount_volume();
        assert_views(&logs, &catalog, ["data/saved.log", "data/job.log"]);
        assert_eq!(list_histories(&catalog), histories);
        unmount_volume();
    }
}

#[test]
fn a_hung_mount_is_a_gap_only_for_the_groups_that_lead_into_it() {
    if !enter_mount_namespace() {
        return;
    }
    let logs = create_logs("a.log");
    let Some(_fuse) = FuseMount::new(logs.get_path("remote")) else {
        return;
    };
    for (sources, expected) in [
        (["a.log", "remote/b.log partner"], ["gap:remote", "a.log"]),
        (["**", "remote/b.log partner"], ["gap:remote", "a.log gap:"]),
        (["**", "remote partner"], ["gap:remote", "a.log"]),
    ] {
        assert_views(&logs, &open_catalog(&logs, &sources), expected);
    }
}

/// A FUSE mount whose daemon answers only when the test says so. Closing `device` fails all waiting calls.
struct FuseMount {
    device: File,
    _mount: Mount,
}

impl FuseMount {
    /// `None` without FUSE.
    fn new(path: PathBuf) -> Option<FuseMount> {
        let device = File::options().read(true).write(true).open("/dev/fuse");
        let device = device
            .inspect_err(|error| eprintln!("skipped: /dev/fuse: {error}"))
            .ok()?;
        let descriptor = device.as_raw_fd();
        let options = format!("fd={descriptor},rootmode=40000,user_id=0,group_id=0");
        let _mount = Mount::new(path, "fuse", &options);
        let mut fuse = FuseMount { device, _mount };
        // `fuse_init_out` of protocol 7.22.
        let init_reply = [7u32, 22, 0, 0, 0, 4096].map(u32::to_ne_bytes).concat();
        let request_id = fuse.receive_request();
        fuse.send_reply(request_id, &init_reply);
        Some(fuse)
    }

    fn receive_request(&mut self) -> [u8; 8] {
        let mut request = vec![0; 1 << 16];
        assert!(self.device.read(&mut request).unwrap() >= 16);
        request[8..16].try_into().unwrap()
    }

    fn send_reply(&mut self, request_id: [u8; 8], body: &[u8]) {
        let length = (16 + body.len() as u32).to_ne_bytes();
        let reply = [&length[..], &[0; 4], &request_id, body].concat();
        self.device.write_all(&reply).unwrap();
    }
}

#[test]
fn hung_mount_costs_only_its_own_files() {
    if !enter_mount_namespace() {
        return;
    }
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(0..5));
    logs.create_symlink("link.log", "../remote/b.log");
    let remote_path = logs.get_path("").with_file_name("remote");
    let Some(_fuse) = FuseMount::new(remote_path.clone()) else {
        return;
    };
    for globs in [&["../remote/*.log", "a.log"][..], &["*.log"], &["**"]] {
        let catalog = logs.open_glob_catalog(globs);
        assert_eq!(list_problem_paths(&catalog), [&*remote_path]);
        let generation = &catalog.list().streams[0].generations[0];
        assert_eq!(read_generation(generation), generate_lines(0..5));
    }
    assert_content(&logs.open_glob_catalog(&["a.log"]), &generate_lines(0..5));
}

#[test]
fn mount_that_hangs_during_a_listing_blocks_neither_it_nor_another() {
    const STATFS_REPLY_LENGTH: usize = 80;
    if !enter_mount_namespace() {
        return;
    }
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(0..5));
    let catalog = logs.open_catalog();
    thread::scope(|scope| {
        let Some(mut fuse) = FuseMount::new(logs.get_path("remote")) else {
            return;
        };
        let blocked_listing = scope.spawn(|| catalog.list());
        let probe_id = fuse.receive_request();
        fuse.send_reply(probe_id, &[0; STATFS_REPLY_LENGTH]);
        fuse.receive_request();

        let listing = catalog.list();
        assert_eq!(listing.problems[0].path, logs.get_path("remote"));
        assert_eq!(listing.streams.len(), 1);
        let listing = blocked_listing.join().unwrap();
        assert_eq!(listing.problems[0].path, logs.get_path("remote"));
        assert_eq!(listing.streams.len(), 1);
    });
}

#[test]
fn read_in_flight_fails_when_its_mount_hangs_and_works_again_afterwards() {
    if !enter_mount_namespace() {
        return;
    }
    let logs = LogDirectory::new();
    let disk = LogDirectory::new();
    let content = generate_lines(0..50_000);
    disk.write("plain.log", &content);
    disk.write(
        "archive.log.1.gz",
        compress_gzip(generate_lines(50_000..200_000)),
    );
    logs.write("local.log", generate_lines(200_000..200_005));
    fs::create_dir(logs.get_path("remote")).unwrap();
    let mirror = match FuseMirror::mount(&disk.get_path(""), &logs.get_path("remote")) {
        Ok(mirror) => mirror,
        Err(error) => return skip_test("fuse", &format!("cannot mount with bindfs: {error}")),
    };
    let catalog = logs.open_catalog();
    let [local, archive, plain] = list_generations(&catalog).try_into().unwrap();
    let mut readers = [&archive, &plain].map(|generation| generation.open_reader());
    let mut buffer = [0; 100];
    for reader in &mut readers {
        assert_eq!(reader.read_at(0, &mut buffer), Ok(100));
    }

    mirror.set_hung(true);
    for mut reader in readers.into_iter().chain([plain.open_reader()]) {
        let result = reader.read_at(1 << 20, &mut buffer);
        assert!(
            matches!(result, Err(ReadError::Unreadable(_))),
            "{result:?}"
        );
    }
    assert_eq!(read_generation(&local), generate_lines(200_000..200_005));

    mirror.set_hung(false);
    while !list_problem_paths(&catalog).is_empty() {}
    assert!(read_generation(&plain) == content);
    assert!(read_generation(&archive) == generate_lines(50_000..200_000));
}

#[test]
fn mount_that_hangs_in_the_first_listing_that_enters_it_is_a_problem() {
    const STATFS_REPLY_LENGTH: usize = 80;
    if !enter_mount_namespace() {
        return;
    }
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(0..5));
    let catalog = logs.open_catalog();
    assert_content(&catalog, &generate_lines(0..5));
    let (sender, receiver) = std::sync::mpsc::channel();
    thread::scope(|scope| {
        let Some(mut fuse) = FuseMount::new(logs.get_path("remote")) else {
            return;
        };
        scope.spawn(|| drop(sender.send(catalog.list())));
        let probe_id = fuse.receive_request();
        fuse.send_reply(probe_id, &[0; STATFS_REPLY_LENGTH]);

        let listing = receiver.recv_timeout(std::time::Duration::from_secs(30));
        let listing = listing.expect("the listing leaves the hung mount behind");
        assert_eq!(listing.problems[0].path, logs.get_path("remote"));
        assert_eq!(listing.streams.len(), 1);
    });
}

#[test]
fn groups_are_stored_on_a_full_disk() {
    if !enter_mount_namespace() {
        return;
    }
    let logs = create_logs("b.log");
    let disk = Mount::new(logs.get_cache_path(), "tmpfs", "size=1m");
    let config = CatalogConfig {
        state_directory: Some(disk.0.join("state")),
        ..create_config(&logs, &["a.log partner", "*.log"])
    };
    let open_catalog = || Catalog::open(config.clone()).unwrap();
    open_catalog().list();
    for index in 1..4 {
        fs::write(disk.0.join(index.to_string()), vec![1; 1 << 20]).unwrap_err();
        logs.write("a.log", generate_lines(index * 20..index * 20 + 20));
        open_catalog().list();
        logs.rename("a.log", "saved.log");
        assert_views(&logs, &open_catalog(), ["saved.log", "b.log"]);
    }
}
