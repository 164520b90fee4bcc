//! One module per subcommand, each with its `Arguments` and a `run` function.

mod busy;
mod churn;
mod classes;
mod host;
mod incident;
mod inventory;
pub mod load;
mod main_job;
mod pause;
mod peers;
mod retention;
mod traffic;
mod week;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Time the flagship query on a local cluster
    MainJob(main_job::Arguments),
    /// Compare with ClickHouse, DuckDB and ripgrep on the same logs and cores
    Peers(peers::Arguments),
    /// Time every class of query on a tenth of the logs and on all of them
    Classes(classes::Arguments),
    /// Measure what one agent costs its host: CPU, memory, disk, and the log writer's latency
    Host(host::Arguments),
    /// Time queries over days of compressed logs on one node, with a cold page cache
    Retention(retention::Arguments),
    /// Time queries, a fresh install and the backfill on a week of realistic logs on one node
    Week(week::Arguments),
    /// Run the incident workload on this machine: a fleet of agents, faults and a load
    Incident(incident::Arguments),
    /// Replace the machines of an autoscaled fleet on this machine, under queries and outages of its registrars
    Churn(churn::Arguments),
    /// Send an open-loop load to a running cluster that serves generated logs
    Load(load::Arguments),
    /// Take a share of the CPU until killed, which makes a host busy or saturated
    Busy(busy::Arguments),
    /// Stop and continue a process on a schedule
    Pause(pause::Arguments),
    /// Print the inventory file of a generated fleet, for `insitu init`
    Inventory(inventory::Arguments),
    /// Print the bytes that some processes have received over their open TCP connections
    Traffic(traffic::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Command::MainJob(arguments) => main_job::run(arguments),
            Command::Peers(arguments) => peers::run(arguments),
            Command::Classes(arguments) => classes::run(arguments),
            Command::Host(arguments) => host::run(arguments),
            Command::Retention(arguments) => retention::run(arguments),
            Command::Week(arguments) => week::run(arguments),
            Command::Incident(arguments) => incident::run(arguments),
            Command::Churn(arguments) => churn::run(arguments),
            Command::Load(arguments) => load::run(arguments),
            Command::Busy(arguments) => busy::run(arguments),
            Command::Pause(arguments) => pause::run(arguments),
            Command::Inventory(arguments) => inventory::run(arguments),
            Command::Traffic(arguments) => traffic::run(arguments),
        }
    }
}
