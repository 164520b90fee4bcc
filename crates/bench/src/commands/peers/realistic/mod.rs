//! `insitu-bench peers --variant realistic`: insitu, ClickHouse, VictoriaLogs and ripgrep on realistic logs.

mod answers;
mod cases;
mod filters;
mod keys;
mod records;

use super::Arguments;
use super::engines::{PeerResult, REALISTIC_WORKER, Ripgrep, Worker};
use super::timings::Timings;
use crate::dataset::Dataset;
use crate::statistics::to_milliseconds;
use crate::system;
use crate::testbed::Testbed;
use anyhow::{Result, ensure};
use cases::Case;
use insitu_model::record::Status;
use insitu_model::request::{Options, Request};
use insitu_query::time::Window;
use std::path::Path;
use std::time::Instant;

struct Peers {
    clickhouse: Option<Worker>,
    victorialogs: Option<Worker>,
    ripgrep: Ripgrep,
    thread_count: usize,
}

/// What one case has shown.
struct Comparison {
    /// The faster database's median time divided by insitu's. `None` if no database ran the case.
    speedup: Option<f64>,
    is_right: bool,
}

pub(super) fn compare_peers(
    mut arguments: Arguments,
    python: &Path,
    ripgrep: Ripgrep,
    dataset: &Dataset,
    compressed_dataset: Option<&Dataset>,
) -> Result<()> {
    let mut cases = cases::list_cases(&dataset.model)?;
    cases.retain(|case| case.name.contains(arguments.only.as_deref().unwrap_or("")));
    ensure!(!cases.is_empty(), "--only matches no query");
    let mut peers = Peers::load(&arguments, python, ripgrep, dataset)?;
    println!(
        "{} cores; milliseconds as median (range)",
        peers.thread_count
    );
    let mut wrong_count = peers.compare_cases(&arguments, dataset, &cases)?;
    if let Some(dataset) = compressed_dataset {
        println!("gzip files:");
        arguments.testbed.state = None;
        for case in &mut cases {
            case.ripgrep_arguments.clear();
        }
        wrong_count += peers.compare_cases(&arguments, dataset, &cases)?;
    }
    ensure!(
        wrong_count == 0,
        "the answers to {wrong_count} queries differ"
    );
    println!("all answers agree");
    Ok(())
}

impl Peers {
    fn load(
        arguments: &Arguments,
        python: &Path,
        ripgrep: Ripgrep,
        dataset: &Dataset,
    ) -> Result<Peers> {
        let scratch_directory = dataset.scratch_directory.path();
        let parent_directory = arguments.databases.as_deref().unwrap_or(scratch_directory);
        let record_directory = tempfile::tempdir_in(scratch_directory)?;
        let clickhouse_name = (!arguments.no_sql).then_some("clickhouse");
        let victorialogs_name = arguments.victorialogs.as_ref().map(|_| "victorialogs");
        let mut names = clickhouse_name.iter().chain(&victorialogs_name);
        if names.any(|name| !Worker::is_loaded(parent_directory, name)) {
            records::write_records(&dataset.log_directory, record_directory.path())?;
        }
        let thread_count = system::restrict_cores(arguments.testbed.cores)?;
        let inputs = Vec::from_iter(
            [record_directory.path()]
                .into_iter()
                .chain(arguments.victorialogs.as_deref()),
        );
        let load_worker = |name| {
            Worker::load(
                python,
                REALISTIC_WORKER,
                name,
                parent_directory,
                thread_count,
                &inputs,
            )
        };
        Ok(Peers {
            clickhouse: clickhouse_name.map(load_worker).transpose()?,
            victorialogs: victorialogs_name.map(load_worker).transpose()?,
            ripgrep,
            thread_count,
        })
    }

    /// Returns the number of cases whose answers differ.
    fn compare_cases(
        &mut self,
        arguments: &Arguments,
        dataset: &Dataset,
        cases: &[Case],
    ) -> Result<usize> {
        let testbed = arguments.testbed.start_testbed(dataset)?;
        println!("insitu: {}", testbed.describe_index(dataset)?);
        let mut speedups = Vec::new();
        let mut wrong_count = 0;
        for case in cases {
            let comparison = self.compare_case(&testbed, dataset, case, arguments.repeats)?;
            speedups.extend(comparison.speedup.map(|speedup| (speedup, case.name)));
            wrong_count += usize::from(!comparison.is_right);
        }
        if let Some((worst, name)) = speedups
            .iter()
            .min_by(|left, right| left.0.total_cmp(&right.0))
        {
            let logarithm_sum: f64 = speedups.iter().map(|(speedup, _)| speedup.ln()).sum();
            println!(
                "best database / insitu: geometric mean {:.2} of {} queries; {} below 1, the lowest {worst:.2} ({name})",
                (logarithm_sum / speedups.len() as f64).exp(),
                speedups.len(),
                speedups
                    .iter()
                    .filter(|(speedup, _)| *speedup < 1.0)
                    .count(),
            );
        }
        Ok(wrong_count)
    }

    fn compare_case(
        &mut self,
        testbed: &Testbed,
        dataset: &Dataset,
        case: &Case,
        repeat_count: usize,
    ) -> Result<Comparison> {
        let request = Request {
            operation: case.operation.clone(),
            window: Window::ALL,
            options: Options {
                limit: Options::default().limit.filter(|_| case.kind != "export"),
                clock_skew: Some(0),
                ..Options::default()
            },
        };
        let mut timings = Timings::default();
        let mut differences = Vec::new();
        let mut outcome = String::new();
        for _ in 0..=repeat_count {
            let response = testbed
                .connection
                .receive_revisions(request.clone(), Instant::now());
            let (mut revisions, result) = testbed.runtime.block_on(response);
            result?;
            let last = revisions
                .pop()
                .expect("a response without an error has a summary");
            timings.add_time("insitu", to_milliseconds(last.elapsed));
            outcome = match last.summary.status {
                Status::Complete => last.summary.count.total.to_string(),
                status => format!("{}, {status:?}", last.summary.count.total),
            };
            for result in self.run_case(dataset, case)? {
                let agreement =
                    answers::check_agreement(case, &last.records, &last.summary, &result);
                differences.extend(agreement.err().map(|error| error.to_string()));
                timings.add_time(&result.peer, result.elapsed_ms);
            }
        }
        let insitu_times = timings.take_sample("insitu");
        let mut cells = vec![format!("insitu {insitu_times}")];
        let mut database_medians = Vec::new();
        for (peer, times) in timings.into_samples() {
            database_medians.extend((peer != Ripgrep::NAME).then(|| times.get_median()));
            cells.push(format!("{peer} {times}"));
        }
        let speedup = database_medians
            .into_iter()
            .reduce(f64::min)
            .map(|best| best / insitu_times.get_median());
        cells.extend(speedup.map(|speedup| format!("{speedup:.2}x")));
        println!("{} ({outcome}): {}", case.name, cells.join("; "));
        differences.sort_unstable();
        differences.dedup();
        for difference in &differences {
            println!("  DIFFERENT: {difference}");
        }
        Ok(Comparison {
            speedup,
            is_right: differences.is_empty(),
        })
    }

    fn run_case(&mut self, dataset: &Dataset, case: &Case) -> Result<Vec<PeerResult>> {
        let mut results = Vec::new();
        if let Some((worker, sql)) = self.clickhouse.as_mut().zip(case.sql.as_ref()) {
            results.push(worker.run_query(case.kind, sql)?);
        }
        if let Some(worker) = &mut self.victorialogs {
            results.push(worker.run_query(case.kind, &case.logsql)?);
        }
        results.extend(
            self.ripgrep
                .count_lines(&case.ripgrep_arguments, &dataset.log_directory)?,
        );
        Ok(results)
    }
}
