//! Random histories of loggers, rotators and operators on real files, against the real catalog.
//!
//! Only the clock and the files' times are simulated, since no system call sets a birth time. Each listing is compared
//! with the ground truth: each line counts once or is flagged, keeps its ID, and stays in its access group.
//!
//! `HISTORY_SEEDS=0..50 cargo test -p insitu-logfiles histories -- --nocapture` prints the counts for more seeds.
//! `HISTORY_TRACE=TEXT` prints the steps of the histories whose description has that text.

pub(crate) mod clock;
mod host;
mod operations;
mod rotators;

use host::{HOUR, Host, Name, Outcome, Schedule};
use operations::Operation;
use rand::prelude::*;
use rotators::{Content, Log, Rotator};
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Copy, Debug)]
struct History {
    seed: u64,
    schedule: Schedule,
    rotator: Rotator,
    content: Content,
    operation: Option<Operation>,
    /// The `olddir` is elsewhere, and both instances' logs have one name.
    is_contested: bool,
}

impl History {
    fn is_dated(&self) -> bool {
        self.content == Content::Dated || self.rotator.adds_timestamps()
    }

    fn get_olddir(&self) -> &'static str {
        let index = self.seed as usize + self.content as usize + self.schedule as usize;
        match self.rotator.is_logrotate() && self.operation.is_none() {
            true if self.is_contested => "store",
            true => ["eu", "eu/old", "store"][index % 3],
            false => "eu",
        }
    }

    /// Two instances write the same kind of content, and sometimes equal lines, over seven rotations.
    fn run_steps(&self) -> BTreeSet<Outcome> {
        let description = format!("{self:?}");
        let is_traced = std::env::var("HISTORY_TRACE").is_ok_and(|it| description.contains(&it));
        let mut host = Host::new(
            xxh3_64_with_seed(description.as_bytes(), self.seed),
            self.schedule,
            is_traced,
        );
        let olddir = self.get_olddir();
        let second_name = match olddir == "store" && !self.is_contested {
            true => "web",
            false => "app",
        };
        let mut logs =
            [("eu", "app", olddir), ("us", second_name, "us")].map(|(directory, log, olddir)| {
                let live = Name::for_live_file(directory, log);
                Log::new(&mut host, live, self.rotator, self.content, olddir)
            });
        let operation_day = host.random.random_range(1..7);
        for day in 0..7 {
            match self.schedule {
                Schedule::Outages => host.is_running = day % 2 == 0 || host.random.random_bool(0.3),
                _ => host.is_running |= day == 3,
            }
            for _ in 0..[1, 1, 2, 4][host.random.random_range(0..4)] {
                let shared_seed = host.random.random();
                for log in &mut logs {
                    let own_seed = host.random.random::<bool>().then(|| host.random.random());
                    log.write_output(&mut host, own_seed.unwrap_or(shared_seed));
                }
                let pause = [5000, HOUR][host.random.random_range(0..2)];
                host.advance_time(pause);
            }
            if let Some(operation) = self.operation.filter(|_| day == operation_day) {
                operation.apply_to(&mut host, &mut logs[0]);
                host.advance_time(HOUR);
            }
            if self.schedule == Schedule::Outages {
                host.is_running = host.random.random_bool(0.4);
            }
            logs.iter_mut().for_each(|log| log.rotate_files(&mut host));
            host.advance_time(HOUR);
        }
        host.is_running = true;
        host.check_listing();
        host.outcomes
    }

    /// The row of the printed counts.
    fn get_label(&self) -> String {
        let content = if self.is_dated() { "dated" } else { "undated" };
        match (self.operation, self.rotator) {
            (Some(operation), _) => format!("{operation:?}, {content}"),
            (None, Rotator::Copy | Rotator::CopyTruncate) if !self.is_dated() => {
                format!("{:?}, {content}, {:?}", self.rotator, self.schedule)
            }
            (None, rotator) => format!("{rotator:?}, {content}"),
        }
    }
}

fn list_histories(
    rotators: &[Rotator],
    operation: Option<Operation>,
    is_contested: bool,
) -> Vec<History> {
    let seeds = std::env::var("HISTORY_SEEDS").unwrap_or("0..1".to_owned());
    let (start, end) = seeds.split_once("..").expect("HISTORY_SEEDS is a range");
    let mut histories = Vec::new();
    for seed in start.parse().unwrap()..end.parse().unwrap() {
        for &rotator in rotators {
            for content in Content::ALL {
                histories.extend(Schedule::ALL.map(|schedule| History {
                    seed,
                    schedule,
                    rotator,
                    content,
                    operation,
                    is_contested,
                }));
            }
        }
    }
    histories
}

/// Prints the number of histories with each outcome, and fails on any outcome for which `is_allowed` does not hold.
fn check_histories(histories: &[History], is_allowed: fn(&History, Outcome) -> bool) {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(4));
    let results = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|index| {
            let part = histories.iter().skip(index).step_by(thread_count);
            scope.spawn(move || Vec::from_iter(part.map(|it| (it, it.run_steps()))))
        }));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()))
    });
    let mut counts: BTreeMap<String, (usize, BTreeMap<Outcome, usize>)> = BTreeMap::new();
    let mut failures = Vec::new();
    for (history, outcomes) in results {
        let (total, by_outcome) = counts.entry(history.get_label()).or_default();
        *total += 1;
        for outcome in outcomes {
            *by_outcome.entry(outcome).or_default() += 1;
            failures.extend(
                (!is_allowed(history, outcome)).then(|| format!("{outcome:?}: {history:?}")),
            );
        }
    }
    for (label, (total, by_outcome)) in counts {
        println!("{label:45} {total:6} {by_outcome:?}");
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// Whether the history can leave the files and times of another ordinary one, which has other events.
fn is_undecidable(history: &History) -> bool {
    let is_observed = history.schedule == Schedule::Running;
    match history.rotator {
        // The rotations of an instance that has no live file at the first start can be another's `olddir`.
        Rotator::NoCreate => history.schedule == Schedule::Installed,
        _ if history.is_dated() => false,
        // A rotation that starts a live file which was written since is a copy, or the live file has repeated its start.
        Rotator::Copy => true,
        // The first copy in an `olddir` elsewhere can be another instance's output, until its source is truncated.
        Rotator::CopyTruncate => !is_observed || history.get_olddir() == "store",
        // The copy of the renamed file can be one of the new live file, if that has the same text by then.
        Rotator::RenameCopy => !is_observed,
        _ => false,
    }
}

#[test]
fn ordinary_histories_are_exact() {
    check_histories(
        &list_histories(&Rotator::ALL, None, false),
        |history, outcome| outcome == Outcome::Flagged && is_undecidable(history),
    );
}

#[test]
fn olddir_elsewhere_beside_an_equal_log_is_exact_or_flagged() {
    let rotators = Vec::from_iter(Rotator::ALL.into_iter().filter(|it| it.is_logrotate()));
    check_histories(&list_histories(&rotators, None, true), |_, outcome| {
        outcome == Outcome::Flagged
    });
}

#[test]
fn manual_operations_are_exact_or_flagged_or_assumed() {
    let list_for = |operation| list_histories(&[Rotator::Create], Some(operation), false);
    let histories = Vec::from_iter(Operation::ALL.into_iter().flat_map(list_for));
    check_histories(&histories, |history, outcome| {
        let is_assumed = |it: Operation| {
            it.breaks_assumption(
                history.is_dated(),
                history.schedule == Schedule::Outages,
                outcome,
            )
        };
        outcome == Outcome::Flagged || history.operation.is_some_and(is_assumed)
    });
}
