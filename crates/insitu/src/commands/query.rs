//! What all query commands share: build the query, run it, and print its records.

use crate::ExitStatus;
use crate::config::ClientSetup;
use crate::output::{Chunk, Console, OutputArguments, Renderer, finish_output, print_error};
use insitu_client::arguments::BuildQuery;
use insitu_client::{CancellationToken, Extension, run_query};
use insitu_model::record::Record;
use jiff::ZonedDateTime;
use std::io;
use std::path::PathBuf;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;

/// The number of chunks that may wait for a slow reader before the query waits too.
const QUEUED_CHUNK_COUNT: usize = 4;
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
    /// Use this agent, at HOST:PORT if given [default: any agent in the client config, with failover]
    #[arg(
        long,
        value_name = "NODE[=HOST:PORT]",
        help_heading = "Connection options"
    )]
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
    if let Some(coordinator) = arguments.coordinator
        && setup.select_coordinator(coordinator.clone()).is_err()
    {
        // The node may have joined a pool since this client's last query.
        setup.refresh_roster().await;
        setup.select_coordinator(coordinator)?;
    }
    let credential_expiry = setup.credential.identity.expiry;
    let client = setup.create_client()?;

    let options = &mut query.request.options;
    options.revisions =
        arguments.output.has_revisions() && query.extension.is_none() && options.limit.is_some();
    let has_default_histogram = arguments.output.has_charts()
        && query.request.options.limit != Some(0)
        && query.add_default_histogram(now.timestamp().as_microsecond());
    let zone = now.time_zone().clone();
    let mut renderer = match Renderer::new(&arguments.output, query.request.clone(), zone) {
        Ok(renderer) => renderer,
        Err(error) => {
            print_error(&error);
            return Ok(ExitStatus::Usage);
        }
    };
    renderer.has_default_histogram = has_default_histogram;
    renderer.is_following = query.extension == Some(Extension::Follow);
    renderer.add_expiry_warning(credential_expiry);

    let interrupt = CancellationToken::new();
    tokio::spawn(handle_interrupts(
        signal(SignalKind::interrupt())?,
        interrupt.clone(),
    ));
    let (sender, receiver) = mpsc::channel(1);
    let (result, written) = tokio::join!(
        run_query(&client, &query, sender, &interrupt),
        print_records(receiver, &mut renderer)
    );
    result?;
    finish_output(written, renderer.get_exit_status())
}

/// Writing blocks while a pager waits, so it has its own thread and the connection stays alive. Rendering does
/// not: freeing records on another thread contends for the allocator's lock (journal/design/terminal-output.md).
async fn print_records(
    mut batches: mpsc::Receiver<Vec<Record>>,
    renderer: &mut Renderer,
) -> io::Result<()> {
    let (sender, mut chunks) = mpsc::channel(QUEUED_CHUNK_COUNT);
    let writer = tokio::task::spawn_blocking(move || {
        let mut console = Console::default();
        while let Some(chunk) = chunks.blocking_recv() {
            console.write_chunk(&chunk)?;
        }
        console.write_chunk(&Chunk::default())
    });
    loop {
        let batch = tokio::select! {
            batch = batches.recv() => batch,
            () = sender.closed() => None,
        };
        let Some(batch) = batch else { break };
        if sender.send(renderer.render_batch(batch)?).await.is_err() {
            break;
        }
    }
    drop((batches, sender));
    writer.await?
}

/// The first Ctrl-C ends the query with what it has covered, and the second ends the process.
async fn handle_interrupts(mut signals: Signal, interrupt: CancellationToken) {
    signals.recv().await;
    interrupt.cancel();
    signals.recv().await;
    std::process::exit(INTERRUPTED_EXIT_CODE);
}
