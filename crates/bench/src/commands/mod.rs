//! One module per subcommand, each with its `Arguments` and a `run` function.

mod inventory;
mod load;
mod main_job;
mod traffic;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Time the flagship query on a local cluster
    MainJob(main_job::Arguments),
    /// Send an open-loop load to a running cluster that serves generated logs
    Load(load::Arguments),
    /// Print the inventory file of a generated fleet, for `insitu init`
    Inventory(inventory::Arguments),
    /// Print the bytes that some processes have received over their open TCP connections
    Traffic(traffic::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::MainJob(arguments) => main_job::run(arguments),
            Command::Load(arguments) => load::run(arguments),
            Command::Inventory(arguments) => inventory::run(arguments),
            Command::Traffic(arguments) => traffic::run(arguments),
        }
    }
}
