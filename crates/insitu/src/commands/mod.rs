//! One module per subcommand, each with its `Arguments` and a `run` function.

mod agent;
mod generate;
mod init;
mod local;
mod node;
mod publish;
mod user;

use crate::ExitStatus;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the daemon that indexes this server's logs and answers queries
    Agent(agent::Arguments),
    /// Start a cluster on this machine, with one agent for each subdirectory of logs
    Local(local::Arguments),
    /// Create or update a cluster's authority, credentials and configs from an inventory file
    Init(init::Arguments),
    /// Add or retire nodes, or renew their credentials
    Node(node::Arguments),
    /// Issue or revoke users' credentials
    User(user::Arguments),
    /// Write the logs of a seeded synthetic fleet, or of some of its nodes
    Generate(generate::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitStatus> {
        match self {
            Command::Agent(arguments) => agent::run(arguments),
            Command::Local(arguments) => block_on(local::run(arguments)),
            Command::Init(arguments) => init::run(arguments),
            Command::Node(arguments) => block_on(node::run(arguments)),
            Command::User(arguments) => block_on(user::run(arguments)),
            Command::Generate(arguments) => generate::run(arguments),
        }
    }
}

/// Runs `command` on a single-threaded runtime, which starts faster than a thread pool.
fn block_on(command: impl Future<Output = anyhow::Result<ExitStatus>>) -> anyhow::Result<ExitStatus> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(command);
    // A blocking task, such as a name lookup or a read of a hung disk, must not delay the exit.
    runtime.shutdown_background();
    result
}
