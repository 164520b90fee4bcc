//! An index that is killed in the middle of a write, damaged, or out of space costs time and never an answer.

use crate::support::{check_query, share_machine, start_cluster, write_fleet};
use insitu_generator::{FLAGSHIP_PATTERN, FleetConfig, Variant};
use insitu_testkit::time::SECOND;
use insitu_testkit::{LocalCluster, Query, Reference, damage_files, wait_until};
use rand::prelude::*;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use tempfile::TempDir;

/// The node whose index suffers. Its log is compressed, so that it has checkpoints too.
const NODE: &str = "payment-1";

struct Fleet {
    cluster: LocalCluster,
    reference: Reference,
    queries: [Query; 3],
    index_directory: PathBuf,
    _logs: TempDir,
}

impl Fleet {
    fn start() -> Fleet {
        let logs = tempfile::tempdir().unwrap();
        let config = FleetConfig {
            node_count: 8,
            variants: vec![Variant::JsonOnly],
            failure_scale: 20.0,
            ..FleetConfig::default()
        };
        let window = write_fleet(logs.path(), config, 15 * SECOND);
        run_command(
            Command::new("gzip")
                .arg("--recursive")
                .arg(logs.path().join(NODE)),
        );
        let cluster = start_cluster(logs.path());
        let queries = [
            Query::traces(FLAGSHIP_PATTERN, window.clone())
                .with_clock_skew(SECOND / 2)
                .with_limit(Some(5)),
            Query::search("service:payment duration_ms>100", window.clone()),
            Query::search(
                "retrying",
                window.start + 5 * SECOND..window.start + 9 * SECOND,
            ),
        ];
        let index_directory = cluster.get_node_directory(NODE).join("index");
        Fleet {
            cluster,
            reference: Reference::open(logs.path()).unwrap(),
            queries,
            index_directory,
            _logs: logs,
        }
    }

    fn restart_agent(&mut self) {
        self.cluster.restart_agent(NODE).unwrap();
        self.cluster.wait_until_complete().unwrap();
    }

    fn check_queries(&self) {
        for query in &self.queries {
            assert!(
                check_query(&self.cluster.client, &self.reference, query)
                    .summary
                    .count
                    .total
                    > 0,
                "{query}"
            );
        }
    }

    /// Checks the answers while the index recovers, and that it is then used again.
    fn check_recovery(&self) {
        self.check_queries();
        self.cluster.client.wait_until_indexed().unwrap();
        self.check_queries();
        let query = Query::search("service:payment level:warn", self.queries[0].window.clone())
            .with_limit(Some(0));
        let stats = check_query(&self.cluster.client, &self.reference, &query)
            .summary
            .stats;
        assert!(stats.log_bytes_read < 1 << 20, "{stats:?}");
    }
}

fn run_command(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

/// A small file system, which needs the privilege to mount.
struct Tmpfs(PathBuf);

impl Tmpfs {
    fn mount(path: &Path, size: &str) -> Option<Tmpfs> {
        let output = Command::new("mount")
            .args(["-t", "tmpfs", "-o", &format!("size={size}"), "tmpfs"])
            .arg(path)
            .output();
        output
            .is_ok_and(|output| output.status.success())
            .then(|| Tmpfs(path.to_owned()))
    }

    fn resize(&self, size: &str) {
        run_command(
            Command::new("mount")
                .args(["-o", &format!("remount,size={size}")])
                .arg(&self.0),
        );
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[test]
fn index_survives_kills_while_it_is_built() {
    let _machine = share_machine();
    let mut fleet = Fleet::start();
    let mut random = SmallRng::seed_from_u64(3);
    for _ in 0..3 {
        fleet.cluster.kill_agent(NODE).unwrap();
        fs::remove_dir_all(&fleet.index_directory).unwrap();
        for _ in 0..6 {
            fleet.cluster.restart_agent(NODE).unwrap();
            let has_started = || {
                Ok(fs::read_dir(&fleet.index_directory)
                    .is_ok_and(|mut entries| entries.next().is_some()))
            };
            wait_until(
                "the index directory has an entry",
                Duration::from_secs(60),
                has_started,
            )
            .unwrap();
            std::thread::sleep(Duration::from_millis(random.random_range(0..150)));
            fleet.cluster.kill_agent(NODE).unwrap();
        }
        fleet.restart_agent();
        fleet.check_recovery();
    }
}

#[test]
fn damaged_index_is_rebuilt() {
    let _machine = share_machine();
    let mut fleet = Fleet::start();
    fleet.check_recovery();
    for seed in 0..6 {
        let is_running = seed % 2 == 0;
        if !is_running {
            fleet.cluster.kill_agent(NODE).unwrap();
        }
        damage_files(&fleet.index_directory, seed).unwrap();
        if !is_running {
            fleet.restart_agent();
        }
        fleet.check_recovery();
    }
}

#[test]
fn full_disk_only_delays_the_index() {
    let _machine = share_machine();
    let mut fleet = Fleet::start();
    fleet.cluster.client.wait_until_indexed().unwrap();
    fleet.cluster.kill_agent(NODE).unwrap();
    let Some(disk) = Tmpfs::mount(&fleet.index_directory, "32k") else {
        return insitu_testkit::skip_test("root", "this user cannot mount a tmpfs");
    };
    // Without a floor, the writes themselves fail.
    let config_path = fleet.cluster.get_node_directory(NODE).join("agent.toml");
    let mut config: toml::Table = fs::read_to_string(&config_path).unwrap().parse().unwrap();
    config.insert(
        "index".to_owned(),
        toml::toml! { min_free_space = "0B" }.into(),
    );
    fs::write(config_path, config.to_string()).unwrap();
    fleet.restart_agent();
    for _ in 0..5 {
        fleet.check_queries();
        std::thread::sleep(Duration::from_millis(200));
    }
    let has_notice = || {
        Ok(
            String::from_utf8(fleet.cluster.client.run(&["status"])?.stdout)?
                .contains("No space left"),
        )
    };
    wait_until(
        "status names the full disk",
        Duration::from_secs(60),
        has_notice,
    )
    .unwrap();
    disk.resize("64m");
    let has_resumed = || Ok(!has_notice()?);
    wait_until("indexing resumes", Duration::from_secs(60), has_resumed).unwrap();
    fleet.check_recovery();
}
