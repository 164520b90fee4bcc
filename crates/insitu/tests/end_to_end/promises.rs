//! The promise checker on one machine, and proof that it notices a broken promise.
//!
//! `INSITU_TEST_SECONDS` and `INSITU_TEST_SEED` select a longer or another run with faults.

use crate::support::{BINARY, read_variable, share_machine};
use anyhow::Result;
use insitu_testkit::answer::{Certainty, NodeStatus, Status, Trace};
use insitu_testkit::checker::{
    Evidence, LoadOptions, Probe, Promise, Record, Report, Request, Schedule, WriterOptions, read_records,
    run_load, run_writer,
};
use insitu_testkit::time::{MILLISECOND, Micros, SECOND, format_duration, get_now, sleep_until};
use insitu_testkit::{Answer, LocalCluster};
use rand::prelude::*;
use std::time::Duration;
use std::{fs, thread};
use tempfile::TempDir;

/// A cluster whose agents and writers share skewed clocks.
struct Run {
    cluster: LocalCluster,
    schedule: Schedule,
    directory: TempDir,
}

impl Run {
    /// `limits` is the content of each agent's `[limits]` table.
    fn start(seed: u64, duration: Micros, limits: &str) -> Run {
        let directory = tempfile::tempdir().unwrap();
        let schedule = Schedule { seed, start: 0, duration, node_count: 9, traces_per_second: 200 };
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
        Run { cluster, schedule: Schedule { start: get_now() + SECOND, ..schedule }, directory }
    }

    /// Runs the writers, the load and `inject_fault` until the schedule ends, and checks the records.
    fn run_under_faults(
        &mut self,
        user_count: u64,
        mut inject_fault: impl FnMut(&mut LocalCluster) -> Result<()>,
    ) -> Report {
        let (schedule, directory, client) =
            (&self.schedule, self.directory.path(), self.cluster.client.clone());
        let load =
            LoadOptions { records: directory.join("records"), user_count, interval: 100 * MILLISECOND };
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
            while get_now() < schedule.start + schedule.duration {
                sleep_until(get_now() + SECOND);
                inject_fault(&mut self.cluster).unwrap();
            }
        });
        let report = self.load_evidence().check_records(read_records(&load.records).unwrap().1).unwrap();
        println!("{report}");
        if !report.violations.is_empty() {
            self.directory.disable_cleanup(true);
            panic!("a promise is broken; logs and records are in {}", self.directory.path().display());
        }
        report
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
        if *is_killed { cluster.kill_agent(node)? } else { cluster.pause_agent(node)? }
    }
    thread::sleep(Duration::from_millis(rng.random_range(50..2_000)));
    for (node, is_killed) in &faults {
        let index = cluster.get_node_directory(node).join("index");
        if *is_killed && rng.random_bool(0.3) && index.exists() {
            fs::remove_dir_all(index)?;
        }
        if *is_killed { cluster.restart_agent(node)? } else { cluster.resume_agent(node)? }
    }
    Ok(())
}

#[test]
fn promises_hold_under_kills_pauses_and_rotation() {
    let _machine = share_machine();
    let seed = read_variable("INSITU_TEST_SEED").unwrap_or(1);
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut run = Run::start(seed, read_variable("INSITU_TEST_SECONDS").unwrap_or(20) * SECOND, "");
    let report = run.run_under_faults(3, |cluster| inject_random_fault(cluster, rng));
    assert!(
        report.status_counts.contains_key(&Status::Complete)
            && report.status_counts.contains_key(&Status::Partial)
    );
    assert!(report.line_count > 0 && report.trace_count > 0);
}

/// The checker also verifies that certain matches are true, and that true matches are returned.
#[test]
fn measured_offsets_make_true_matches_certain() {
    let _machine = share_machine();
    let report = Run::start(2, 15 * SECOND, "").run_under_faults(3, |_| Ok(()));
    assert_eq!(report.status_counts.keys().collect::<Vec<_>>(), [&Status::Complete]);
    assert!(report.true_flagship_count > 0);
    assert!(report.certain_flagship_count * 100 >= report.true_flagship_count * 95);
}

#[test]
fn overload_is_flagged_and_gives_no_wrong_answer() {
    let _machine = share_machine();
    let limits = "max_queries = 1\nmax_queued_queries = 1\nqueue_timeout = \"5ms\"\nmax_join_tuples = 500";
    let report = Run::start(4, 12 * SECOND, limits).run_under_faults(12, |_| Ok(()));
    for status in [Status::Complete, Status::Truncated, Status::Refused] {
        assert!(report.status_counts.contains_key(&status), "no answer is {status:?}");
    }
}

/// Breaks one promise in a right answer.
type Fault = (&'static str, Promise, fn(&mut Answer));

const LINE_FAULTS: &[Fault] = &[
    ("a dropped line", Promise::Completeness, |answer| {
        answer.lines.remove(5);
        answer.summary.count.total -= 1;
    }),
    ("a duplicate", Promise::Authenticity, |answer| answer.lines[5] = answer.lines[4].clone()),
    ("a changed byte", Promise::Authenticity, |answer| answer.lines[5].text.as_mut().unwrap().push(' ')),
    ("a count that is too high", Promise::Authenticity, |answer| answer.summary.count.total += 1),
    ("oldest first", Promise::Order, |answer| answer.lines.reverse()),
    ("an unnamed missing node", Promise::Completeness, |answer| {
        answer.lines.retain(|line| line.node != "host-3");
        answer.summary.count.total = answer.lines.len() as u64;
    }),
    ("an unlisted node", Promise::Coverage, |answer| answer.summary.coverage.nodes.truncate(8)),
    ("a missing node in a complete result", Promise::Coverage, |answer| {
        answer.summary.coverage.nodes[0].status = NodeStatus::Missing;
    }),
    ("an unflagged truncation", Promise::Completeness, |answer| answer.lines.truncate(10)),
    ("a wrong exit code", Promise::Flags, |answer| answer.exit_code = 3),
];

const TRACE_FAULTS: &[Fault] = &[
    ("a dropped trace", Promise::Completeness, |answer| {
        answer.traces.remove(1);
        answer.summary.count.total -= 1;
    }),
    ("a dropped event", Promise::Completeness, |answer| drop(answer.traces[1].events.pop())),
    ("a repeated trace", Promise::Authenticity, |answer| answer.traces[1] = answer.traces[0].clone()),
    ("a placeholder although no node was lost", Promise::Authenticity, |answer| {
        answer.traces.push(Trace { trace_id: "unknown-0123456789abcdef".into(), ..Trace::default() });
    }),
    ("a placeholder although no node ever answered", Promise::Authenticity, |answer| {
        (answer.summary.status, answer.exit_code) = (Status::Partial, 3);
        for node in &mut answer.summary.coverage.nodes {
            (node.status, node.reason) = (NodeStatus::Missing, Some("unreachable".into()));
            node.gaps = std::mem::take(&mut node.ranges);
        }
        answer.traces = vec![Trace { trace_id: "unknown-0123456789abcdef".into(), ..Trace::default() }];
    }),
    ("swapped traces", Promise::Order, |answer| answer.traces.swap(0, 1)),
    ("a reversed timeline", Promise::Order, |answer| answer.traces[0].events.reverse()),
    ("timelines sorted by timestamp", Promise::Order, |answer| {
        answer.traces.iter_mut().for_each(|trace| trace.events.sort_by_key(|event| event.time));
    }),
    ("children before parents", Promise::Order, |answer| answer.traces[0].spans.reverse()),
    ("near misses called certain", Promise::Certainty, |answer| {
        answer.traces.iter_mut().for_each(|trace| trace.certainty = Certainty::Certain);
    }),
];

#[test]
fn checker_catches_planted_faults() {
    let _machine = share_machine();
    let mut run = Run::start(3, 5 * SECOND, "");
    run.run_under_faults(3, |_| Ok(()));
    sleep_until(get_now() + SECOND / 10);
    let (schedule, evidence) = (&run.schedule, run.load_evidence());
    for (probe, faults) in [(Probe::EVERY_LINE, LINE_FAULTS), (Probe::FLAGSHIP, TRACE_FAULTS)] {
        let request = Request {
            probe,
            window: schedule.start..get_now(),
            limit: None,
            clock_skew: None,
            plan: Vec::new(),
        };
        let start = get_now();
        let answer = run.cluster.client.run_query(&request.to_query(schedule)).unwrap();
        let period = start..get_now();
        let find_violation = |mut answer: Answer| {
            answer.summary.returned = (answer.lines.len() + answer.traces.len()) as u64;
            evidence.check_record(&Record::new(schedule, request.clone(), period.clone(), Ok(answer))).err()
        };
        assert!(find_violation(answer.clone()).is_none());
        for (name, promise, plant_fault) in faults {
            let mut faulty = answer.clone();
            plant_fault(&mut faulty);
            let violation = find_violation(faulty);
            assert_eq!(
                violation.as_ref().map(|violation| violation.promise),
                Some(*promise),
                "{name}: {violation:?}"
            );
        }
    }
}
