//! The testkit's commands.

use anyhow::{Result, ensure};
use clap::Parser;
use insitu_testkit::checker::{
    Evidence, LoadOptions, Schedule, WriterOptions, read_records, run_load, run_writer,
};
use insitu_testkit::time::{Micros, SECOND, format_time, parse_duration, parse_time};
use insitu_testkit::{Client, Expected, Grouping, Linking, Operation, Query, Reference};
use serde_json::json;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

/// Checks insitu from outside.
#[derive(Parser)]
enum Command {
    /// Answers a query by reading every log file, and optionally compares a cluster's answer with it.
    Reference(ReferenceArguments),
    /// Promise checker: prints the seconds by which to shift a node's clock.
    ClockOffset {
        #[command(flatten)]
        schedule: Schedule,
        #[arg(long)]
        node: u32,
    },
    /// Promise checker: writes one node's logs and its journal. Start it again after a crash.
    Write {
        #[command(flatten)]
        schedule: Schedule,
        #[command(flatten)]
        options: WriterOptions,
    },
    /// Promise checker: queries a cluster of the nodes host-0, host-1, ... and records the answers.
    Load {
        #[command(flatten)]
        schedule: Schedule,
        #[command(flatten)]
        options: LoadOptions,
        /// The client config.
        #[arg(long)]
        config: PathBuf,
        #[arg(long, default_value = "insitu")]
        insitu: PathBuf,
    },
    /// Promise checker: checks the recorded answers, and fails if one breaks a promise.
    Check {
        #[arg(long)]
        records: PathBuf,
        /// A directory with every node's journal.
        #[arg(long)]
        journals: PathBuf,
        /// How far the machines' clocks differed before they were shifted.
        #[arg(long, value_parser = parse_duration, default_value = "0s")]
        clock_tolerance: Micros,
    },
}

#[derive(clap::Args)]
struct ReferenceArguments {
    /// A directory with one subdirectory per node.
    #[arg(long)]
    logs: PathBuf,
    /// An RFC 3339 time.
    #[arg(long, value_parser = parse_time, default_value = "2000-01-01T00:00:00Z")]
    since: Micros,
    /// An RFC 3339 time.
    #[arg(long, value_parser = parse_time, default_value = "2100-01-01T00:00:00Z")]
    until: Micros,
    #[arg(long, value_parser = parse_duration, default_value = "1m")]
    lookback: Micros,
    #[arg(long, value_parser = parse_duration, default_value = "1h")]
    margin: Micros,
    #[arg(long, value_parser = parse_duration)]
    clock_skew: Option<Micros>,
    #[arg(long, default_value_t = 100)]
    limit: usize,
    /// A client config. Sends the query to that cluster and compares, instead of printing the result.
    #[arg(long, value_name = "CLIENT_CONFIG")]
    compare: Option<PathBuf>,
    /// The binary that `--compare` runs.
    #[arg(long, default_value = "insitu")]
    insitu: PathBuf,
    #[command(flatten)]
    grouping: Grouping,
    #[command(flatten)]
    linking: Linking,
    #[arg(long)]
    extract: Option<String>,
    #[command(subcommand)]
    operation: Operation,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Reference(arguments) => run_reference(arguments),
        Command::ClockOffset { schedule, node } => {
            println!("{}", schedule.get_clock_offset(node) as f64 / SECOND as f64);
            Ok(())
        }
        Command::Write { schedule, options } => run_writer(&schedule, &options),
        Command::Load {
            schedule,
            options,
            config,
            insitu,
        } => run_load(&schedule, &Client::new(insitu, config), &options),
        Command::Check {
            records,
            journals,
            clock_tolerance,
        } => {
            let (schedule, records) = read_records(&records)?;
            let report =
                Evidence::load(schedule, &journals, clock_tolerance)?.check_records(records)?;
            println!("{report}");
            ensure!(report.violations.is_empty(), "the cluster broke a promise");
            Ok(())
        }
    }
}

fn run_reference(arguments: ReferenceArguments) -> Result<()> {
    let query = Query {
        grouping: arguments.grouping,
        linking: arguments.linking,
        extract: arguments.extract,
        lookback: arguments.lookback,
        margin: arguments.margin,
        clock_skew: arguments.clock_skew,
        limit: Some(arguments.limit),
        ..Query::new(arguments.operation, arguments.since..arguments.until)
    };
    let reference = Reference::open(&arguments.logs)?;
    let Some(config) = arguments.compare else {
        return print_expected(&reference.evaluate(&query)?);
    };
    let answer = Client::new(arguments.insitu, config).run_query(&query)?;
    reference.check(&query, &answer)?;
    println!(
        "the cluster's answer equals the reference: {}",
        json!(answer.summary.count)
    );
    Ok(())
}

fn print_expected(expected: &Expected) -> Result<()> {
    let mut output = BufWriter::new(std::io::stdout().lock());
    for line in &expected.lines {
        writeln!(output, "{}", json!(line.line))?;
    }
    for trace in &expected.traces {
        let events: Vec<_> = trace.events.iter().map(|event| &event.line).collect();
        let record = json!({
            "trace_id": trace.key,
            "match": trace.certainty,
            "match_time": format_time(trace.match_time),
            "events": events,
        });
        writeln!(output, "{record}")?;
    }
    for ((group, time), row) in &expected.rows {
        writeln!(
            output,
            "{}",
            json!({ "group": group, "time": time.map(format_time), "count": row.count })
        )?;
    }
    writeln!(output, "{}", json!({ "count": expected.count }))?;
    Ok(output.flush()?)
}
