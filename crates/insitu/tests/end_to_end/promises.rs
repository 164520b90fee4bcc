//! The promise checker on one machine.
//!
//! `INSITU_TEST_SECONDS` and `INSITU_TEST_SEED` select a longer or another run with faults.

mod combined_faults;
mod planted_faults;

use crate::exports::run_export;
use crate::support::{BINARY, LONG_STALL_TIMEOUT, read_variable, share_machine};
use anyhow::Result;
use insitu_testkit::answer::Status;
use insitu_testkit::checker::{
    Evidence, LoadOptions, Probe, Record, Report, Request, Schedule, WriterOptions, read_records,
    run_load, run_writer,
};
use insitu_testkit::time::{
    MILLISECOND, Micros, SECOND, format_duration, get_current_time, sleep_until,
};
use insitu_testkit::{LocalCluster, wait_until};
use rand::prelude::*;
use std::time::Duration;
use std::{fs, thread};
use tempfile::TempDir;

/// A cluster whose agents and writers share skewed clocks.
struct Run {
    cluster: LocalCluster,
    schedule: Schedule,
    directory: TempDir,
    has_revisions: bool,
}

impl Run {
    /// `limits` is the content of each agent's `[limits]` table.
    fn start(seed: u64, duration: Micros, limits: &str) -> Run {
        let directory = tempfile::tempdir().unwrap();
        let schedule = Schedule {
            seed,
            start: 0,
            duration,
            node_count: 9,
            traces_per_second: 200,
            linked_ids: false,
        };
        for node in 0..schedule.node_count {
            let logs = directory.path().join(Schedule::get_node_name(node));
            let offset = format_duration(schedule.get_clock_offset(node));
            fs::create_dir(&logs).unwrap();
            fs::write(
                logs.join("insitu.toml"),
                format!("simulated_clock_offset = \"{offset}\"\n[limits]\n{limits}"),
            )
            .unwrap();
        }
        let cluster = LocalCluster::start(BINARY, directory.path()).unwrap();
        Run {
            cluster,
            schedule: Schedule {
                start: get_current_time() + SECOND,
                ..schedule
            },
            directory,
            has_revisions: false,
        }
    }

    /// Runs the writers, the load and `inject_fault` until the schedule ends, and checks the records.
    fn run_under_faults(
        &mut self,
        user_count: u64,
        mut inject_fault: impl FnMut(&mut LocalCluster) -> Result<()>,
    ) -> Report {
        let (schedule, directory, client) = (
            &self.schedule,
            self.directory.path(),
            self.cluster.client.clone(),
        );
        let load = LoadOptions {
            records: directory.join("records"),
            user_count,
            burst_user_count: 0,
            interval: 100 * MILLISECOND,
            revisions: self.has_revisions,
        };
        thread::scope(|scope| {
            for node in 0..schedule.node_count {
                let options = WriterOptions {
                    node,
                    logs: directory.join(Schedule::get_node_name(node)),
                    journals: directory.into(),
                    rotation_interval: 3 * SECOND,
                    system_clock_is_offset: false,
                };
                scope.spawn(move || run_writer(schedule, &options).unwrap());
            }
            scope.spawn(|| run_load(schedule, &client, &load).unwrap());
            while get_current_time() < schedule.start + schedule.duration {
                sleep_until(get_current_time() + SECOND);
                inject_fault(&mut self.cluster).unwrap();
            }
        });
        let report = self
            .load_evidence()
            .check_records(read_records(&load.records).unwrap().1)
            .unwrap();
        println!("{report}");
        if !report.violations.is_empty() {
            self.directory.disable_cleanup(true);
            panic!(
                "a promise is broken; logs and records are in {}",
                self.directory.path().display()
            );
        }
        report
    }

    /// Runs and checks one export of the whole schedule, which has ended.
    fn check_export(&self, probe: Probe) -> Report {
        let mut client = self.cluster.client.clone();
        client.stall_timeout = Some(LONG_STALL_TIMEOUT);
        let (schedule, start) = (&self.schedule, get_current_time());
        let request = Request::new(probe, schedule.start..start);
        let arguments = request.to_query(schedule).to_ndjson_arguments();
        let answer = client.run(&arguments).unwrap().parse_answer();
        let record = Record::new(schedule, request, start..get_current_time(), answer);
        self.load_evidence().check_record(&record).unwrap()
    }

    fn load_evidence(&self) -> Evidence {
        Evidence::load(self.schedule.clone(), self.directory.path(), 0).unwrap()
    }
}

/// Pauses or kills up to three agents for up to two seconds. A killed agent may lose its index.
fn inject_random_fault(cluster: &mut LocalCluster, rng: &mut StdRng) -> Result<()> {
    let node_count = rng.random_range(1..=3);
    let nodes = cluster.get_node_names().into_iter().sample(rng, node_count);
    let faults: Vec<(String, bool)> = nodes.into_iter().map(|node| (node, rng.random())).collect();
    for (node, is_killed) in &faults {
        if *is_killed {
            cluster.kill_agent(node)?
        } else {
            cluster.pause_agent(node)?
        }
    }
    thread::sleep(Duration::from_millis(rng.random_range(50..2_000)));
    for (node, is_killed) in &faults {
        let index = cluster.get_node_directory(node).join("index");
        if *is_killed && rng.random_bool(0.3) && index.exists() {
            fs::remove_dir_all(index)?;
        }
        if *is_killed {
            cluster.restart_agent(node)?
        } else {
            cluster.resume_agent(node)?
        }
    }
    Ok(())
}

/// `configure` changes the run before its writers start.
fn run_under_random_faults(
    default_seed: u64,
    default_seconds: i64,
    configure: fn(&mut Run),
) -> Report {
    let _machine = share_machine();
    let seed = read_variable("INSITU_TEST_SEED").unwrap_or(default_seed);
    let rng = &mut StdRng::seed_from_u64(seed);
    let seconds = read_variable("INSITU_TEST_SECONDS").unwrap_or(default_seconds);
    let mut run = Run::start(seed, seconds * SECOND, "");
    configure(&mut run);
    run.run_under_faults(3, |cluster| inject_random_fault(cluster, rng))
}

#[test]
fn promises_hold_under_kills_pauses_and_rotation() {
    let report = run_under_random_faults(1, 20, |_| {});
    assert!(
        report.status_counts.contains_key(&Status::Complete)
            && report.status_counts.contains_key(&Status::Partial)
    );
    assert!(report.line_count > 0 && report.trace_count > 0);
}

#[test]
fn every_revision_keeps_the_promises() {
    let report = run_under_random_faults(6, 15, |run| run.has_revisions = true);
    assert!(report.early_revision_count > 0);
}

#[test]
fn linked_ids_keep_the_promises() {
    let report = run_under_random_faults(7, 15, |run| {
        run.has_revisions = true;
        run.schedule.linked_ids = true;
    });
    assert!(report.trace_count > 0);
}

/// Whether a random load returns a line in two timelines depends on how many requests it has time for.
#[test]
fn shared_lines_keep_the_promises_without_a_node() {
    let _machine = share_machine();
    let mut run = Run::start(7, 3 * SECOND, "");
    run.schedule.linked_ids = true;
    run.run_under_faults(0, |_| Ok(()));
    run.cluster.kill_agent(&Schedule::get_node_name(0)).unwrap();
    let report = run.check_export(Probe::PROXIED_REQUESTS);
    assert!(report.status_counts.contains_key(&Status::Partial));
    assert!(report.shared_event_count > 0);
}

/// The checker also verifies that certain matches are true, and that true matches are returned.
#[test]
fn measured_offsets_make_true_matches_certain() {
    let _machine = share_machine();
    let report = Run::start(2, 15 * SECOND, "").run_under_faults(3, |_| Ok(()));
    assert_eq!(
        report.status_counts.keys().collect::<Vec<_>>(),
        [&Status::Complete]
    );
    assert!(report.true_flagship_count > 0);
    assert!(report.certain_flagship_count * 100 >= report.true_flagship_count * 95);
}

#[test]
fn overload_is_flagged_and_gives_no_wrong_answer() {
    let _machine = share_machine();
    let limits =
        "max_queries = 1\nmax_queued_queries = 1\nqueue_timeout = \"5ms\"\nmax_join_tuples = 500";
    let mut run = Run::start(4, 12 * SECOND, limits);
    let report = run.run_under_faults(12, |_| Ok(()));
    for status in [Status::Complete, Status::Refused] {
        assert!(
            report.status_counts.contains_key(&status),
            "no answer is {status:?}"
        );
    }
    // On a busy machine, every request of the load that exceeds `max_join_tuples` may have been refused.
    let is_truncated = || {
        let report = run.check_export(Probe::COMPLETED_REQUESTS);
        assert!(!report.status_counts.contains_key(&Status::Complete));
        Ok(report.status_counts.contains_key(&Status::Truncated))
    };
    wait_until("the overload ends", Duration::from_secs(60), is_truncated).unwrap();
}

/// Random faults seldom hit between the join and the fetch, so this test makes the engine return placeholders.
#[test]
fn matches_stay_when_their_nodes_are_lost_during_the_fetch() {
    let _machine = share_machine();
    let mut run = Run::start(5, 3 * SECOND, "");
    run.schedule.traces_per_second = 8_000;
    run.run_under_faults(0, |_| Ok(()));
    let (evidence, schedule, nodes) = (
        run.load_evidence(),
        &run.schedule,
        run.cluster.get_node_names(),
    );
    let mut client = run.cluster.client.with_coordinators(&nodes[..1]).unwrap();
    client.stall_timeout = Some(LONG_STALL_TIMEOUT);
    let start = get_current_time();
    let request = Request::new(Probe::COMPLETED_REQUESTS, schedule.start..start);
    let answer = run_export(&client, &request.to_query(schedule), || {
        nodes[3..]
            .iter()
            .for_each(|node| run.cluster.kill_agent(node).unwrap());
    });
    let record = Record::new(schedule, request, start..get_current_time(), Ok(answer));
    assert!(evidence.check_record(&record).unwrap().placeholder_count > 0);
}
