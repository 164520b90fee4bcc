//! What all query commands share: build the query, run it, and print its records.

use crate::config::ClientSetup;
use crate::output::{Chunk, Console, OutputArguments, Renderer, finish_output, print_error};
use crate::{ExitStatus, saved_cluster};
use clap::builder::ArgPredicate;
use insitu_client::arguments::BuildQuery;
use insitu_client::{CancellationToken, Client, Extension, Query, run_query};
use insitu_model::record::Record;
use insitu_query::Micros;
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
#[command(mut_args(|flag| match flag.get_id() == "since" {
    true => flag.default_value_if("from", ArgPredicate::IsPresent, "all"),
    false => flag,
}))]
pub struct Arguments<T: BuildQuery> {
    #[command(flatten)]
    query: T,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Connection options")]
pub struct ConnectionArguments {
    /// Client config [default: $INSITU_CONFIG, then ~/.config/insitu/client.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Use this agent, at HOST:PORT if given [default: any agent in the client config, with failover]
    #[arg(long, value_name = "NODE[=HOST:PORT]")]
    coordinator: Option<String>,
    /// Query the events of a result that was saved with --output ndjson, without a cluster. The default window is the file's
    #[arg(long, value_name = "FILE", conflicts_with = "coordinator")]
    pub from: Option<PathBuf>,
}

impl ConnectionArguments {
    /// Also returns the expiry of the user's credential, if the client has one.
    async fn create_client(self) -> anyhow::Result<(Client, Option<Micros>)> {
        if let Some(path) = &self.from {
            return Ok((saved_cluster::start_cluster(path)?, None));
        }
        let mut setup = ClientSetup::load(self.config.as_deref())?;
        if let Some(coordinator) = self.coordinator
            && setup.select_coordinator(coordinator.clone()).is_err()
        {
            // The node may have joined a pool since this client's last query.
            setup.refresh_roster().await;
            setup.select_coordinator(coordinator)?;
        }
        let expiry = setup.credential.identity.expiry;
        Ok((setup.create_client()?, Some(expiry)))
    }
}

pub async fn run<T: BuildQuery>(arguments: Arguments<T>) -> anyhow::Result<ExitStatus> {
    let now = ZonedDateTime::now();
    match arguments.query.build_query(&now) {
        Ok(query) => run_and_print(query, &now, &arguments.output, arguments.connection).await,
        Err(error) => {
            print_error(&error);
            Ok(ExitStatus::Usage)
        }
    }
}

pub async fn run_and_print(
    mut query: Query,
    now: &ZonedDateTime,
    output: &OutputArguments,
    connection: ConnectionArguments,
) -> anyhow::Result<ExitStatus> {
    // Reading a saved result can take long, and only the default handler ends that.
    let early_signals = (connection.from.is_none()).then(|| signal(SignalKind::interrupt()));
    let (client, credential_expiry) = connection.create_client().await?;
    if let Some(scope) = client.get_saved_scope() {
        scope.fill_window(&mut query.request.window);
    }
    let options = &mut query.request.options;
    options.revisions =
        output.has_revisions() && query.extension.is_none() && options.limit.is_some();
    let has_default_histogram = output.has_charts()
        && query.request.options.limit != Some(0)
        && query.add_default_histogram(now.timestamp().as_microsecond());
    let zone = now.time_zone().clone();
    let mut renderer = match Renderer::new(output, query.request.clone(), zone) {
        Ok(renderer) => renderer,
        Err(error) => {
            print_error(&error);
            return Ok(ExitStatus::Usage);
        }
    };
    renderer.has_default_histogram = has_default_histogram;
    renderer.is_following = query.extension == Some(Extension::Follow);
    if let Some(expiry) = credential_expiry {
        renderer.add_expiry_warning(expiry);
    }

    let interrupt = CancellationToken::new();
    tokio::spawn(handle_interrupts(
        early_signals.unwrap_or_else(|| signal(SignalKind::interrupt()))?,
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
