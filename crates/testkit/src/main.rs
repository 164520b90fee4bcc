//! The testkit's commands.

use anyhow::Result;
use clap::Parser;
use insitu_testkit::time::{Micros, format_time, parse_duration, parse_time};
use insitu_testkit::{Client, Expected, Operation, Query, Reference};
use serde_json::json;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

/// Checks insitu from outside.
#[derive(Parser)]
enum Command {
    /// Answers a query by reading every log file, and optionally compares a cluster's answer with it.
    Reference(ReferenceArguments),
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
    #[command(subcommand)]
    operation: Operation,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Reference(arguments) => run_reference(arguments),
    }
}

fn run_reference(arguments: ReferenceArguments) -> Result<()> {
    let query = Query {
        lookback: arguments.lookback,
        margin: arguments.margin,
        clock_skew: arguments.clock_skew,
        limit: Some(arguments.limit),
        ..Query::new(arguments.operation, arguments.since..arguments.until)
    };
    let expected = Reference::open(&arguments.logs)?.evaluate(&query)?;
    let Some(config) = arguments.compare else { return print_expected(&expected) };
    expected.check(&Client { binary: arguments.insitu, config }.run_query(&query)?)?;
    println!("the cluster's answer equals the reference: {}", json!(expected.count));
    Ok(())
}

fn print_expected(expected: &Expected) -> Result<()> {
    let mut output = BufWriter::new(std::io::stdout().lock());
    for line in expected.lines.iter().take(expected.query.limit.unwrap_or(usize::MAX)) {
        writeln!(output, "{}", json!(line.line))?;
    }
    for trace in &expected.traces {
        let events: Vec<_> = trace.events.iter().map(|event| &event.line).collect();
        let record = json!({
            "trace_id": events[0].trace_id,
            "match": trace.certainty,
            "match_time": format_time(trace.match_time),
            "events": events,
        });
        writeln!(output, "{record}")?;
    }
    writeln!(output, "{}", json!({ "count": expected.count }))?;
    Ok(output.flush()?)
}
