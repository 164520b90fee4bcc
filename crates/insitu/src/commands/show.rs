//! `insitu show`: renders saved results without a cluster.

use crate::ExitStatus;
use crate::output::{OutputArguments, Printer, finish_printing};
use anyhow::Context;
use insitu_query::ndjson::ResultReader;
use insitu_query::request::{Operation, Options, Request};
use insitu_query::time::Window;
use jiff::tz::TimeZone;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// A file written with --output ndjson, or - for stdin
    file: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let describe_file = || format!("cannot read {}", arguments.file.display());
    let input: Box<dyn BufRead> = if arguments.file.as_os_str() == "-" {
        Box::new(io::stdin().lock())
    } else {
        Box::new(BufReader::new(File::open(&arguments.file).with_context(describe_file)?))
    };
    let mut reader = ResultReader::new(input);
    let mut exit_status = None;
    while let Some(result) = reader.read_result().with_context(describe_file)? {
        let has_summary = result.request.is_some();
        let operation = Operation::Search { filter: String::new(), context: 0 };
        let request =
            result.request.unwrap_or(Request { operation, window: Window::ALL, options: Options::default() });
        let mut printer = Printer::new(&arguments.output, request, TimeZone::system());
        let printed = printer.print_query().and_then(|()| printer.print_batch(result.records));
        let mut status = finish_printing(printed.map(|()| printer.get_exit_status()))?;
        if !has_summary {
            eprintln!("TRUNCATED: the file ends before the summary, so its coverage is unknown");
            status = ExitStatus::Partial;
        }
        exit_status = exit_status.filter(|previous| *previous != ExitStatus::Complete).or(Some(status));
    }
    exit_status.with_context(|| format!("{} has no records", arguments.file.display()))
}
