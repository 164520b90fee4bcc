//! What all query commands share: build the query, run it, and print its records.

use crate::ExitStatus;
use crate::config::ClientSetup;
use crate::output::{OutputArguments, Printer, finish_printing, print_error};
use insitu_client::arguments::BuildQuery;
use insitu_client::{CancellationToken, Extension, run_query};
use jiff::ZonedDateTime;
use std::path::PathBuf;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;

/// The number of batches that may wait for a slow reader before the query waits too.
const QUEUED_BATCH_COUNT: usize = 4;
/// What a shell reports for a process that SIGINT has killed.
const INTERRUPTED_EXIT_CODE: i32 = 130;

#[derive(clap::Args)]
pub struct Arguments<T: BuildQuery> {
    #[command(flatten)]
    query: T,
    #[command(flatten)]
    output: OutputArguments,
    /// Client config [default: $INSITU_CONFIG, then ~/.config/insitu/client.toml]
    #[arg(long, value_name = "FILE", help_heading = "Connection options")]
    config: Option<PathBuf>,
    /// Use this agent [default: any agent in the client config, with failover]
    #[arg(long, value_name = "NODE", help_heading = "Connection options")]
    coordinator: Option<String>,
}

pub async fn run<T: BuildQuery>(arguments: Arguments<T>) -> anyhow::Result<ExitStatus> {
    let now = ZonedDateTime::now();
    let mut query = match arguments.query.build_query(&now) {
        Ok(query) => query,
        Err(error) => {
            print_error(&error);
            return Ok(ExitStatus::Usage);
        }
    };
    let mut setup = ClientSetup::load(arguments.config.as_deref())?;
    if let Some(coordinator) = arguments.coordinator {
        setup.coordinators = vec![coordinator];
    }
    let client = setup.create_client()?;

    let has_default_histogram = arguments.output.is_text()
        && query.request.options.limit != Some(0)
        && query.add_default_histogram(now.timestamp().as_microsecond());
    let mut printer = Printer::new(&arguments.output, query.request.clone(), now.time_zone().clone());
    printer.has_default_histogram = has_default_histogram;
    printer.is_following = query.extension == Some(Extension::Follow);

    // Writing blocks while a pager waits, so it has its own thread and the connection stays alive.
    let (sender, mut receiver) = mpsc::channel(QUEUED_BATCH_COUNT);
    let printing = tokio::task::spawn_blocking(move || {
        while let Some(batch) = receiver.blocking_recv() {
            printer.print_batch(batch)?;
        }
        Ok(printer.get_exit_status())
    });
    let interrupt = CancellationToken::new();
    tokio::spawn(handle_interrupts(signal(SignalKind::interrupt())?, interrupt.clone()));
    let result = run_query(&client, &query, sender, &interrupt).await;
    let exit_status = finish_printing(printing.await?)?;
    result?;
    Ok(exit_status)
}

/// The first Ctrl-C ends the query with what it has covered, and the second ends the process.
async fn handle_interrupts(mut signals: Signal, interrupt: CancellationToken) {
    signals.recv().await;
    interrupt.cancel();
    signals.recv().await;
    std::process::exit(INTERRUPTED_EXIT_CODE);
}
