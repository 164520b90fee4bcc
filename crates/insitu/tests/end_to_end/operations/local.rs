//! What `insitu local` promises about its directories and processes.

use super::installation::*;
use crate::support::start_cluster;
use insitu_testkit::{Client, LocalCluster, wait_until};
use std::fs;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;

fn list_searched_nodes(cluster: &LocalCluster) -> Vec<String> {
    let answer = cluster.client.run_ndjson(&SEARCH_ALL).unwrap();
    assert_eq!(answer.exit_code, 0);
    check_answer(&answer);
    answer
        .summary
        .coverage
        .nodes
        .into_iter()
        .map(|node| node.node)
        .collect()
}

fn build_arguments<'a>(logs: &'a Path, state: &'a Path) -> [&'a str; 5] {
    [
        "local",
        "--logs",
        logs.to_str().unwrap(),
        "--state",
        state.to_str().unwrap(),
    ]
}

#[test]
fn second_start_keeps_the_ports_and_follows_added_and_removed_nodes() {
    let root = tempfile::tempdir().unwrap();
    let (logs, state) = (root.path().join("logs [*]"), root.path().join("state"));
    for node in ["kept", "removed"] {
        write_log(&logs.join(node), node);
    }
    fs::write(
        logs.join("kept/insitu.toml"),
        "[[source]]\npaths = ['./app.log']",
    )
    .unwrap();
    fs::write(logs.join("kept/other.log"), "not a source\n").unwrap();
    let cluster = LocalCluster::start_with(BINARY, &logs, Some(&state), &[]).unwrap();
    assert_eq!(list_searched_nodes(&cluster), ["kept", "removed"]);
    assert_output(
        &cluster.client.run(&build_arguments(&logs, &state)).unwrap(),
        1,
        "another `insitu local`",
    );
    // A node's share of the cores depends on the other nodes.
    let read_kept_files = || {
        ["agent.toml", "credential.pem"].map(|file| {
            let text = fs::read_to_string(state.join("nodes/kept").join(file)).unwrap();
            text.lines()
                .filter(|line| !line.starts_with("network_cores"))
                .collect::<Vec<_>>()
                .join("\n")
        })
    };
    let kept_files = read_kept_files();
    drop(cluster);

    fs::remove_dir_all(logs.join("removed")).unwrap();
    write_log(&root.path().join("elsewhere"), "a Link");
    std::os::unix::fs::symlink("../elsewhere", logs.join("a Link")).unwrap();
    let cluster = LocalCluster::start_with(BINARY, &logs, Some(&state), &[]).unwrap();
    assert_eq!(list_searched_nodes(&cluster), ["a Link", "kept"]);
    assert_eq!(read_kept_files(), kept_files);
}

#[test]
fn only_the_network_threads_keep_to_an_agents_share_of_the_cores() {
    let logs = tempfile::tempdir().unwrap();
    ["a", "b"]
        .iter()
        .for_each(|node| write_log(&logs.path().join(node), node));
    let cluster = start_cluster(logs.path());
    assert_eq!(list_searched_nodes(&cluster), ["a", "b"]);
    let core_count = insitu::list_cores().unwrap().len();
    let share = if core_count > 1 { core_count / 2 } else { 1 };
    let pid = cluster.get_pid("b").unwrap().as_raw_nonzero();
    let has_expected_cores = |task: fs::DirEntry| {
        let id = rustix::process::Pid::from_raw(task.file_name().to_str()?.parse().ok()?);
        let name = fs::read_to_string(task.path().join("comm")).ok()?;
        let is_network = ["network", "engine"].contains(&name.trim());
        let count = rustix::thread::sched_getaffinity(id).ok()?.count() as usize;
        Some(count == if is_network { share } else { core_count })
    };
    // Blocking threads start and end meanwhile.
    let check_threads = || {
        Ok(fs::read_dir(format!("/proc/{pid}/task"))?
            .flatten()
            .all(|task| has_expected_cores(task) == Some(true)))
    };
    wait_until("each thread has its cores", TIMEOUT, check_threads).unwrap();
}

#[test]
fn agents_end_with_local_however_it_ends() {
    use rustix::process::{Pid, Signal, kill_process};
    let root = tempfile::tempdir().unwrap();
    let (logs, state) = (root.path().join("logs"), root.path().join("state"));
    write_log(&logs.join("a"), "a");
    let client = Client::new(BINARY, state.join("client.toml"));
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let mut local = client
            .build_command(&build_arguments(&logs, &state))
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        local
            .stdout
            .as_mut()
            .unwrap()
            .read_exact(&mut [0; 5])
            .unwrap();
        let pid_file = fs::File::open(state.join("nodes/a/pid")).unwrap();
        assert!(pid_file.try_lock_shared().is_err());
        kill_process(Pid::from_child(&local), signal).unwrap();
        assert_eq!(local.wait().unwrap().success(), signal != Signal::KILL);
        let process_directory =
            Path::new("/proc").join(std::io::read_to_string(&pid_file).unwrap().trim());
        assert!(
            signal == Signal::KILL || !process_directory.exists(),
            "the agent was not reaped"
        );
        wait_until("the agent has ended", TIMEOUT, || {
            Ok(pid_file.try_lock_shared().is_ok())
        })
        .unwrap();
    }
}

#[test]
fn other_users_cannot_read_the_index() {
    let logs = tempfile::tempdir().unwrap();
    write_log(&logs.path().join("a"), "a");
    let cluster = start_cluster(logs.path());
    cluster.client.wait_until_indexed().unwrap();
    let index = fs::metadata(cluster.get_node_directory("a").join("index")).unwrap();
    assert_eq!(index.permissions().mode() & 0o007, 0);
}

#[test]
fn unusable_directories_are_errors() {
    let installation = Installation::create(&["a"]);
    let (logs, state) = (
        installation.get_path("logs"),
        installation.get_path("state"),
    );
    let check = |state: &Path, expected| {
        assert_output(
            &installation
                .admin
                .run(&build_arguments(&logs, state))
                .unwrap(),
            1,
            expected,
        );
    };
    check(&state, "cannot read --logs");
    write_log(&logs, "a");
    check(&state, "has no subdirectory");
    write_log(&logs.join("a"), "a");
    check(&logs.join("a/state"), "nothing may be written below --logs");
    check(
        &installation.get_path("cluster"),
        "holds a cluster from `insitu init`",
    );
    fs::write(logs.join("a/insitu.toml"), "[label]").unwrap();
    check(&state, "insitu.toml: TOML parse error at line 1, column 2");
    assert_eq!(fs::read_dir(logs.join("a")).unwrap().count(), 2);
}

#[test]
fn demo_prints_the_flagship_and_removes_its_files() {
    let _machine = crate::support::reserve_machine();
    let directory = tempfile::tempdir().unwrap();
    let mut command = std::process::Command::new(BINARY);
    let output = command
        .args(["demo", "--once"])
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    let (stdout, stderr) = (
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr),
    );
    assert!(
        output.status.success()
            && stderr.contains("showing 2 of")
            && stderr.contains("24/24 nodes"),
        "{stderr}"
    );
    assert!(
        stdout.contains("retrying") && stdout.contains("checkout failed"),
        "{stdout}"
    );
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn logs_in_the_state_directorys_own_subdirectories_are_refused() {
    for (subdirectory, link) in [
        ("state/nodes", None),
        ("state/users", None),
        ("logs", Some(("state/nodes", "../logs"))),
        ("logs", Some(("state/nodes/web", "../../logs/web"))),
    ] {
        let root = tempfile::tempdir().unwrap();
        let (logs, state) = (root.path().join(subdirectory), root.path().join("state"));
        write_log(&logs.join("web"), "web");
        if let Some((path, target)) = link {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::os::unix::fs::symlink(target, path).unwrap();
        }
        assert!(LocalCluster::start_with(BINARY, &logs, Some(&state), &[]).is_err());
        let file_count = fs::read_dir(logs.join("web")).unwrap().count();
        assert_eq!(file_count, 1, "{subdirectory} {link:?}");
    }
}

#[test]
fn files_in_the_state_of_a_removed_node_are_kept() {
    let root = tempfile::tempdir().unwrap();
    let (logs, state) = (root.path().join("logs"), root.path());
    for node in ["kept", "removed"] {
        write_log(&logs.join(node), node);
    }
    drop(LocalCluster::start_with(BINARY, &logs, Some(state), &[]).unwrap());
    let moved = state.join("nodes/removed/logs");
    fs::rename(logs.join("removed"), &moved).unwrap();
    let cluster = LocalCluster::start_with(BINARY, &logs, Some(state), &[]).unwrap();
    assert_eq!(list_searched_nodes(&cluster), ["kept"]);
    drop(cluster);

    fs::rename(&moved, logs.join("removed")).expect("the logs still exist");
    let cluster = LocalCluster::start_with(BINARY, &logs, Some(state), &[]).unwrap();
    assert_eq!(list_searched_nodes(&cluster), ["kept", "removed"]);
}

#[test]
fn known_node_behind_a_broken_symlink_is_not_left_out() {
    let root = tempfile::tempdir().unwrap();
    let [logs, state, volume] = ["logs", "state", "volume"].map(|name| root.path().join(name));
    write_log(&logs.join("a"), "a");
    write_log(&volume, "b");
    std::os::unix::fs::symlink(&volume, logs.join("b")).unwrap();
    let start = || LocalCluster::start_with(BINARY, &logs, Some(&state), &[]);
    assert_eq!(list_searched_nodes(&start().unwrap()), ["a", "b"]);
    fs::rename(&volume, root.path().join("unmounted")).unwrap();
    assert!(start().is_err());
    fs::remove_file(logs.join("b")).unwrap();
    assert_eq!(list_searched_nodes(&start().unwrap()), ["a"]);
}

#[test]
fn nothing_is_written_through_a_symlink_in_the_state_directory() {
    for (name, target) in [
        ("local.lock", "notes.txt"),
        ("nodes/a/agent.stderr", "notes.txt"),
        ("nodes/a/agent.pid", "notes.txt"),
        ("nodes/a/index/rechecks.state", "notes.txt"),
        ("nodes/a/agent.stderr", "logs/a/absent.log"),
        ("nodes/a/index", "logs/a"),
    ] {
        let root = tempfile::tempdir().unwrap();
        let [logs, state, notes] =
            ["logs", "state", "notes.txt"].map(|name| root.path().join(name));
        write_log(&logs.join("a"), "a");
        fs::write(&notes, "kept").unwrap();
        fs::create_dir_all(state.join(name).parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(root.path().join(target), state.join(name)).unwrap();
        let result = LocalCluster::start_with(BINARY, &logs, Some(&state), &[]);
        assert_eq!(fs::read_to_string(&notes).unwrap(), "kept", "{name}");
        assert!(result.is_err(), "{name}");
    }
}

#[test]
fn index_may_be_a_symlink_to_another_directory() {
    let root = tempfile::tempdir().unwrap();
    let [logs, state, disk] = ["logs", "state", "disk"].map(|name| root.path().join(name));
    write_log(&logs.join("a"), "a");
    fs::create_dir_all(disk.join("files")).unwrap();
    fs::write(disk.join("files/download.partial"), "kept").unwrap();
    fs::create_dir_all(state.join("nodes/a")).unwrap();
    std::os::unix::fs::symlink(&disk, state.join("nodes/a/index")).unwrap();
    let cluster = LocalCluster::start_with(BINARY, &logs, Some(&state), &[]).unwrap();
    assert_eq!(list_searched_nodes(&cluster), ["a"]);
    assert!(disk.join("files/download.partial").exists());
}
