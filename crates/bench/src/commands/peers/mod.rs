//! `insitu-bench peers`: insitu, ClickHouse, DuckDB and ripgrep in turn, on the same logs and cores.
//! With `--variant realistic`, `realistic` has the queries and the peers.

mod engines;
mod realistic;
mod timings;

use crate::dataset::{Dataset, Layout};
use crate::observation::Observation;
use crate::statistics::{Sample, to_milliseconds};
use crate::system;
use crate::testbed::{Interface, Testbed, TestbedArguments};
use anyhow::{Result, ensure};
use engines::{PeerResult, Ripgrep, TIDY_WORKER, Worker, install_sql_engines};
use insitu_generator::{FLAGSHIP_PATTERN, Variant};
use insitu_testkit::{Answer, Operation, Query};
use std::path::PathBuf;
use timings::Timings;

const BROAD_JOIN_PATTERN: &str = r#"{service:gateway "request received"} then {service:checkout "checkout completed"} within 50ms"#;
/// The peers take timestamps as logged, so the nodes' clocks must be close for the broad join to have matches.
const CLOCK_SKEW_MS: u32 = 4;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    testbed: TestbedArguments,
    /// The number of timed runs of each query and peer, after one warm-up
    #[arg(long, value_name = "N", default_value_t = 9)]
    repeats: usize,
    /// Keep the peers' databases here, and reuse those of an earlier run on the same logs
    #[arg(long, value_name = "DIR", requires = "logs")]
    databases: Option<PathBuf>,
    /// Use this ripgrep instead of building one
    #[arg(long, value_name = "FILE")]
    ripgrep: Option<PathBuf>,
    /// Use this Python, which has the SQL engines' packages, instead of installing them
    #[arg(long, value_name = "FILE")]
    python: Option<PathBuf>,
    /// With --variant realistic, also compare with this VictoriaLogs server binary
    #[arg(long, value_name = "FILE")]
    victorialogs: Option<PathBuf>,
    /// Run only the queries whose name contains this text
    #[arg(long, value_name = "TEXT")]
    only: Option<String>,
    /// Leave out ClickHouse and DuckDB, whose loading takes minutes
    #[arg(long)]
    no_sql: bool,
    /// Leave out the queries on gzip files, which need a second set of logs
    #[arg(long)]
    no_gzip: bool,
}

/// One question, in each tool's terms.
struct Case {
    /// Also the name of the query in the SQL engines' worker.
    name: &'static str,
    query: Query,
    /// `None` if the SQL engines do not run it.
    sql_argument: Option<String>,
    /// Empty if ripgrep does not run it.
    ripgrep_arguments: Vec<String>,
}

impl Case {
    fn new(
        name: &'static str,
        query: Query,
        sql_argument: Option<&str>,
        ripgrep_arguments: &[&str],
    ) -> Case {
        let ripgrep_arguments = ripgrep_arguments.iter().map(ToString::to_string).collect();
        Case {
            name,
            query: query.with_clock_skew(0),
            sql_argument: sql_argument.map(str::to_owned),
            ripgrep_arguments,
        }
    }
}

fn list_indexed_cases(dataset: &Dataset) -> Vec<Case> {
    let window = || dataset.model.history.clone();
    let (trace_id, order) = dataset.choose_keys();
    let server_error = r#""level":"error".*"status":[5-9][0-9][0-9]"#;
    vec![
        Case::new(
            "flagship",
            Query::traces(FLAGSHIP_PATTERN, window()),
            Some(""),
            &[],
        ),
        Case::new(
            "broad join",
            Query::traces(BROAD_JOIN_PATTERN, window()),
            Some(""),
            &[],
        ),
        Case::new(
            "trace by ID",
            Query::trace(&trace_id, window()),
            Some(&trace_id),
            &["-F", &trace_id],
        ),
        Case::new(
            "field search",
            Query::search("level:error status>=500", window()),
            Some(""),
            &[server_error],
        ),
        Case::new(
            "rare token",
            Query::search(&order, window()),
            Some(&order),
            &["-F", &order],
        ),
    ]
}

/// Searches that only count, like ripgrep. The SQL engines hold no source lines to scan.
fn list_scan_cases(dataset: &Dataset) -> Vec<Case> {
    let count =
        |filter: &str| Query::search(filter, dataset.model.history.clone()).with_limit(Some(0));
    let raw_regex = "[0-9]{3}77,.currency";
    vec![
        Case::new(
            "message regex",
            count(r#"message~"tenant t-8[0-9]{2}$""#),
            Some(""),
            &[r#"tenant t-8[0-9]{2}""#],
        ),
        Case::new(
            "raw regex",
            count(&format!("~\"{raw_regex}\"")),
            None,
            &[raw_regex],
        ),
        Case::new(
            "substring",
            count("*c0ffee*"),
            None,
            &["-F", "--ignore-case", "c0ffee"],
        ),
    ]
}

struct Peers {
    sql_engines: Vec<Worker>,
    ripgrep: Ripgrep,
}

pub fn run(mut arguments: Arguments) -> Result<()> {
    let variants = match &arguments.testbed.dataset.fleet.variants[..] {
        [] => vec![Variant::JsonOnly],
        variants => variants.to_vec(),
    };
    let is_realistic = variants == [Variant::Realistic];
    ensure!(
        is_realistic || variants == [Variant::JsonOnly],
        "the peers load only --variant json-only or --variant realistic"
    );
    ensure!(
        is_realistic || arguments.victorialogs.is_none(),
        "--victorialogs needs --variant realistic"
    );
    let python = match arguments.python.take() {
        Some(python) => python,
        None if arguments.no_sql => PathBuf::from("python3"),
        None => install_sql_engines()?,
    };
    let ripgrep = arguments
        .ripgrep
        .take()
        .map_or_else(Ripgrep::install, |binary| Ok(Ripgrep { binary }))?;
    let options = &mut arguments.testbed.dataset;
    options.fleet.variants = variants;
    options.fleet.clock_skew_ms = if is_realistic { 0 } else { CLOCK_SKEW_MS };
    options.history = Some(options.choose_history()?);
    let dataset = options.prepare_dataset(&Layout::default())?;
    let config = &dataset.model.fleet.config;
    ensure!(
        (&config.variants, config.clock_skew_ms)
            == (&options.fleet.variants, options.fleet.clock_skew_ms),
        "the logs must have the variant {:?} and --clock-skew-ms {}",
        options.fleet.variants[0],
        options.fleet.clock_skew_ms
    );
    // The same events, but for one more microsecond.
    let history = &dataset.model.history;
    let compressed_layout = Layout {
        until: history.end + 1,
        ..Layout::compressed()
    };
    options.fleet = config.clone();
    options.history = Some(compressed_layout.until - history.start);
    options.logs = None;
    let compressed_dataset = (!arguments.no_gzip)
        .then(|| options.prepare_dataset(&compressed_layout))
        .transpose()?;
    if is_realistic {
        return realistic::compare_peers(
            arguments,
            &python,
            ripgrep,
            &dataset,
            compressed_dataset.as_ref(),
        );
    }

    let thread_count = system::restrict_cores(arguments.testbed.cores)?;
    let mut peers = Peers {
        sql_engines: Vec::new(),
        ripgrep,
    };
    if !arguments.no_sql {
        for name in ["clickhouse", "duckdb"] {
            let parent_directory = arguments
                .databases
                .as_deref()
                .unwrap_or(dataset.scratch_directory.path());
            peers.sql_engines.push(Worker::load(
                &python,
                TIDY_WORKER,
                name,
                parent_directory,
                thread_count,
                &[&dataset.log_directory.join("*/*.log*")],
            )?);
        }
    }
    println!("{thread_count} cores; milliseconds as median (range)");
    let mut cases = list_indexed_cases(&dataset);
    cases.extend(list_scan_cases(&dataset));
    peers.compare(&arguments, &dataset, &cases)?;
    if let Some(dataset) = &compressed_dataset {
        println!("gzip files:");
        peers.sql_engines.clear();
        arguments.testbed.state = None;
        peers.compare(&arguments, dataset, &list_scan_cases(dataset))?;
    }
    println!("all answers agree");
    Ok(())
}

impl Peers {
    fn compare(&mut self, arguments: &Arguments, dataset: &Dataset, cases: &[Case]) -> Result<()> {
        let testbed = arguments.testbed.start_testbed(dataset)?;
        println!("insitu: {}", testbed.describe_index(dataset)?);
        cases
            .iter()
            .filter(|case| case.name.contains(arguments.only.as_deref().unwrap_or("")))
            .try_for_each(|case| self.compare_case(&testbed, dataset, case, arguments.repeats))
    }

    fn compare_case(
        &mut self,
        testbed: &Testbed,
        dataset: &Dataset,
        case: &Case,
        repeat_count: usize,
    ) -> Result<()> {
        let answer = testbed.cluster.client.run_query(&case.query)?;
        let expected = Observation::from_answer(&answer, Default::default());
        let mut timings = Timings::default();
        for _ in 0..=repeat_count {
            for (interface, tool) in [
                (Interface::OpenConnection, "insitu"),
                (Interface::CommandLine, "CLI"),
            ] {
                timings.add_time(
                    tool,
                    to_milliseconds(
                        testbed
                            .repeat_query(&case.query, interface, &expected)?
                            .elapsed,
                    ),
                );
            }
            for result in self.run_case(dataset, case)? {
                check_agreement(case, &answer, &result)?;
                timings.add_time(&result.peer, result.elapsed_ms);
            }
        }
        let open_times = timings.take_sample("insitu");
        println!(
            "{} ({}): insitu {open_times}, CLI {}",
            case.name,
            expected.count,
            timings.take_sample("CLI")
        );
        let describe_peer = |(peer, times): (String, Sample)| {
            format!(
                "{peer} {times} {:.1}x",
                times.get_median() / open_times.get_median()
            )
        };
        println!(
            "  {}",
            timings
                .into_samples()
                .into_iter()
                .map(describe_peer)
                .collect::<Vec<_>>()
                .join("; ")
        );
        Ok(())
    }

    fn run_case(&mut self, dataset: &Dataset, case: &Case) -> Result<Vec<PeerResult>> {
        let mut results = Vec::new();
        if let Some(argument) = &case.sql_argument {
            for engine in &mut self.sql_engines {
                results.push(engine.run_query(case.name, argument)?);
            }
        }
        results.extend(
            self.ripgrep
                .count_lines(&case.ripgrep_arguments, &dataset.log_directory)?,
        );
        Ok(results)
    }
}

fn check_agreement(case: &Case, answer: &Answer, result: &PeerResult) -> Result<()> {
    let mut lines: Vec<_> = answer
        .get_all_lines()
        .map(|line| (line.node.clone(), line.time))
        .collect();
    let counts_timeline =
        result.lines.is_none() && matches!(case.query.operation, Operation::Trace { .. });
    let count = if counts_timeline {
        lines.len() as u64
    } else {
        answer.summary.count.total
    };
    ensure!(
        result.count == count,
        "{}: {} counts {}, and insitu {count}",
        case.name,
        result.peer,
        result.count
    );
    if let Some(mut peer_lines) = result.lines.clone() {
        peer_lines.sort();
        lines.sort();
        ensure!(
            peer_lines == lines,
            "{}: the {} lines of {} differ from the {} of insitu",
            case.name,
            peer_lines.len(),
            result.peer,
            lines.len()
        );
    }
    Ok(())
}
