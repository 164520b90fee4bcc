//! Runs the playbook's tasks after the package installation, below a temporary root and with a mock `systemctl`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

/// A restart copies the config and the drop-ins to `running`. Every call fails while `unreachable` exists.
const MOCK_SYSTEMCTL: &str = r#"#!/bin/sh
cd "$(dirname "$0")"
[ -e unreachable ] && exit 1
case "$1" in
    show) printf 'LoadState=loaded\nActiveState=active\n' ;;
    daemon-reload) cat etc/systemd/system/*/*.conf > loaded ;;
    restart) cat etc/insitu/agent.toml loaded > running ;;
esac
exit 0
"#;

fn create_host(root: &Path) {
    for directory in ["etc/insitu", "var/cache", "nodes/localhost"] {
        fs::create_dir_all(root.join(directory)).unwrap();
    }
    for file in ["credential.pem", "inventory.signed"] {
        fs::write(root.join("nodes/localhost").join(file), "").unwrap();
    }
    let playbook = include_str!("../../../../../packaging/ansible/playbook.yml");
    let privileged_parts = r"(?m) +- name: \w+ the package\n(.+\n)+|^ +(become|owner|group): .*\n";
    let playbook = (regex::Regex::new(privileged_parts).unwrap())
        .replace_all(playbook, "")
        .replace(" /etc/", &format!(" {}/etc/", root.display()))
        .replace(" /var/", &format!(" {}/var/", root.display()));
    fs::write(root.join("playbook.yml"), playbook).unwrap();
    fs::write(root.join("systemctl"), MOCK_SYSTEMCTL).unwrap();
    fs::set_permissions(root.join("systemctl"), PermissionsExt::from_mode(0o755)).unwrap();
}

/// What the agent was restarted with, if it was.
fn run_playbook(root: &Path, config: &str) -> Option<String> {
    fs::write(root.join("nodes/localhost/agent.toml"), config).unwrap();
    let _ = fs::remove_file(root.join("running"));
    let search_path = format!("{}:{}", root.display(), std::env::var("PATH").unwrap());
    let output = Command::new("ansible-playbook")
        .args(["-i", "localhost,", "-c", "local", "playbook.yml", "-e"])
        .arg(format!("insitu_dir={}", root.display()))
        .envs([("PATH", &*search_path), ("ANSIBLE_GATHERING", "explicit")])
        .envs([("ANSIBLE_HOME", root), ("ANSIBLE_REMOTE_TMP", root)])
        .env("ANSIBLE_PYTHON_INTERPRETER", "python3")
        .current_dir(root)
        .output()
        .unwrap();
    let is_reachable = !root.join("unreachable").exists();
    assert_eq!(output.status.success(), is_reachable, "{output:?}");
    fs::read_to_string(root.join("running")).ok()
}

fn run_on_host(test: impl FnOnce(&Path)) {
    if Command::new("ansible-playbook").output().is_err() {
        return insitu_testkit::skip_test("ansible", "ansible-playbook is not installed");
    }
    let root = tempfile::tempdir().unwrap();
    create_host(root.path());
    test(root.path());
}

#[test]
fn rerun_restarts_an_agent_whose_config_an_interrupted_run_copied() {
    run_on_host(|root| {
        assert!(run_playbook(root, "# first\n").is_some());
        fs::write(root.join("unreachable"), "").unwrap();
        assert_eq!(run_playbook(root, "# second\n"), None);
        fs::remove_file(root.join("unreachable")).unwrap();
        assert!(run_playbook(root, "# second\n").is_some_and(|text| text.contains("second")));
        assert_eq!(run_playbook(root, "# second\n"), None);
    });
}

#[test]
fn configured_directories_are_writable_in_the_unit() {
    run_on_host(|root| {
        let config = toml::toml! {
            log_directory = "/logs"
            state_directory = "/data/insitu state"
            index = { backfill_per_second = 0, directory = "100%" }
            labels = { directory = "/label" }
        };
        let text = run_playbook(root, &config.to_string()).unwrap();
        let paths = (text.lines()).filter_map(|line| line.strip_prefix("ReadWritePaths="));
        let expected = [r#""-/data/insitu state""#, r#""-/etc/insitu/100%%""#];
        assert_eq!(Vec::from_iter(paths), expected);
    });
}
