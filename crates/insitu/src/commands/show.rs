//! `insitu show`: renders saved results without a cluster.

use crate::ExitStatus;
use crate::output::{Console, OutputArguments, Renderer, finish_output};
use crate::saved_cluster::read_results;
use anyhow::Context;
use insitu_model::request::{Operation, Options, Request};
use insitu_query::time::Window;
use jiff::tz::TimeZone;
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
    let mut exit_status = None;
    for result in read_results(&arguments.file).with_context(describe_file)? {
        let result = result.with_context(describe_file)?;
        let operation = Operation::Search {
            filter: String::new(),
            context: 0,
        };
        let unknown_request = Request {
            operation,
            window: Window::ALL,
            options: Options::default(),
        };
        let mut renderer = Renderer::new(
            &arguments.output,
            result.request.unwrap_or(unknown_request),
            TimeZone::system(),
        )
        .map_err(anyhow::Error::msg)?;
        renderer.add_query_heading();
        let mut chunk = renderer.render_batch(result.records)?;
        if renderer.get_exit_status().is_none() {
            chunk.stdout.extend(renderer.format_cut_tables().bytes());
            chunk.stderr +=
                "TRUNCATED: the file ends before the summary, so its coverage is unknown\n";
        }
        let status = renderer.get_exit_status().or(Some(ExitStatus::Partial));
        let status = finish_output(Console::default().write_chunk(&chunk), status)?;
        exit_status = exit_status
            .filter(|previous| *previous != ExitStatus::Complete)
            .or(Some(status));
    }
    exit_status.with_context(|| format!("{} has no records", arguments.file.display()))
}
