//! One module per subcommand, each with its `Arguments` and a `run` function.

mod agent;
mod check;
mod completions;
mod demo;
mod departures;
mod generate;
mod helm_values;
mod init;
mod keep_pod_logs;
mod local;
mod mcp;
mod node;
mod operator;
mod pool;
mod query;
mod run;
mod serve;
mod show;
mod user;

use crate::ExitStatus;
use insitu_client::arguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Count the events that match a filter, and show the newest
    Search(query::Arguments<arguments::SearchArguments>),
    /// Count the traces that match a pattern, and show the newest with their timelines
    Traces(query::Arguments<arguments::TracesArguments>),
    /// Show the timeline of one trace
    Trace(query::Arguments<arguments::TraceArguments>),
    /// Count events by field and over time, with sums and percentiles
    Stats(query::Arguments<arguments::StatsArguments>),
    /// Group messages by template, or list the templates that are new
    Patterns(query::Arguments<arguments::PatternsArguments>),
    /// Rank the field values that set matching events or traces apart from the others
    Compare(query::Arguments<arguments::CompareArguments>),
    /// Show which services call which, with the number of calls, their errors and their durations
    Graph(query::Arguments<arguments::GraphArguments>),
    /// List the names of the fields that events have
    Fields(query::Arguments<arguments::FieldsArguments>),
    /// List the most frequent values of a field
    Values(query::Arguments<arguments::ValuesArguments>),
    /// Show the events around one line of an earlier result
    Context(query::Arguments<arguments::ContextArguments>),
    /// Show each node's reachability, index lag, log range and clock offset
    Status(query::Arguments<arguments::StatusArguments>),
    /// List the queries that are running
    Queries(query::Arguments<arguments::QueriesArguments>),
    /// Cancel a running query
    Cancel(query::Arguments<arguments::CancelArguments>),
    /// Run a saved query of a rules file
    Run(run::Arguments),
    /// Render a result that was saved with --output ndjson
    Show(show::Arguments),
    /// Serve the web UI and the HTTP APIs
    Serve(serve::Arguments),
    /// Offer the query commands to an assistant, as an MCP server on stdin and stdout
    Mcp(mcp::Arguments),
    /// Print the completion script for a shell
    Completions(completions::Arguments),
    /// Run the daemon that indexes this server's logs and answers queries
    Agent(agent::Arguments),
    /// Keep the logs of a Kubernetes Node's deleted pods, by hard links
    KeepPodLogs(keep_pod_logs::Arguments),
    /// Generate a live fleet, start its agents, run a query and serve the web UI
    Demo(demo::Arguments),
    /// Start a cluster on this machine, with one agent for each subdirectory of logs
    Local(local::Arguments),
    /// Show how log files are found and parsed, and fail if a source has nothing to search
    Check(check::Arguments),
    /// Create or update a cluster's authority, credentials and configs from an inventory file
    Init(init::Arguments),
    /// Add or retire nodes, renew their credentials, publish or pull the inventory, or report a pool's departures
    Node(operator::Arguments<node::Action>),
    /// Issue the tokens with which machines join a pool, or the values of the Helm chart
    Pool(operator::Arguments<pool::Action>),
    /// Issue or revoke users' credentials
    User(operator::Arguments<user::Action>),
    /// Write the logs of a seeded synthetic fleet, or of some of its nodes
    Generate(generate::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitStatus> {
        match self {
            Command::Search(arguments) => block_on(query::run(arguments)),
            Command::Traces(arguments) => block_on(query::run(arguments)),
            Command::Trace(arguments) => block_on(query::run(arguments)),
            Command::Stats(arguments) => block_on(query::run(arguments)),
            Command::Patterns(arguments) => block_on(query::run(arguments)),
            Command::Compare(arguments) => block_on(query::run(arguments)),
            Command::Graph(arguments) => block_on(query::run(arguments)),
            Command::Fields(arguments) => block_on(query::run(arguments)),
            Command::Values(arguments) => block_on(query::run(arguments)),
            Command::Context(arguments) => block_on(query::run(arguments)),
            Command::Status(arguments) => block_on(query::run(arguments)),
            Command::Queries(arguments) => block_on(query::run(arguments)),
            Command::Cancel(arguments) => block_on(query::run(arguments)),
            Command::Run(arguments) => block_on(run::run(arguments)),
            Command::Show(arguments) => show::run(arguments),
            Command::Serve(arguments) => serve::run(arguments),
            Command::Mcp(arguments) => mcp::run(arguments),
            Command::Completions(arguments) => completions::run(arguments),
            Command::Agent(arguments) => agent::run(arguments),
            Command::KeepPodLogs(arguments) => block_on(keep_pod_logs::run(arguments)),
            Command::Demo(arguments) => block_on(demo::run(arguments)),
            Command::Local(arguments) => block_on(local::run(arguments)),
            Command::Check(arguments) => check::run(arguments),
            Command::Init(arguments) => block_on(init::run(arguments)),
            Command::Node(arguments) => block_on(node::run(arguments)),
            Command::Pool(arguments) => block_on(pool::run(arguments)),
            Command::User(arguments) => block_on(user::run(arguments)),
            Command::Generate(arguments) => generate::run(arguments),
        }
    }
}

/// Runs `command` on a single-threaded runtime, which starts faster than a thread pool.
fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let result = runtime.block_on(command);
    // A blocking task, such as a name lookup or a read of a hung disk, must not delay the exit.
    runtime.shutdown_background();
    result
}
