//! `insitu-bench load`: many users on an open-loop schedule, against a cluster that is already running.
//!
//! A query's latency counts from the time at which it was due, so a slow cluster cannot slow the load down.
//! Every revision is checked after each stage.

mod early_revisions;
pub mod mix;
pub mod report;
mod scans;
pub mod verdict;

use crate::connection::Connection;
use crate::model::{Model, ModelQuery};
use anyhow::{Context, Result, ensure};
use insitu_generator::{FleetConfig, Manifest, get_current_time};
use insitu_model::request::{Options, PlanOverrides, SemiJoin};
use insitu_query::Micros;
use insitu_query::time::{MINUTE, parse_duration};
use jiff::Timestamp;
use mix::{QueryClass, QuerySource};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use report::StageReport;
use scans::Scans;
use std::fs::File;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;
use verdict::{Outcome, SickNodes};

#[derive(clap::Parser)]
pub struct Arguments {
    /// The client config. With several, users take them in turn
    #[arg(long = "config", value_name = "FILE", required = true)]
    configs: Vec<PathBuf>,
    /// Read the fleet parameters and the history's bounds from this output of `insitu generate`
    #[arg(long, value_name = "DIR", conflicts_with_all = ["since", "until"])]
    logs: Option<PathBuf>,
    #[command(flatten)]
    fleet: FleetConfig,
    /// The --since that `insitu generate` had on every node
    #[arg(long, value_name = "T", required_unless_present = "logs")]
    since: Option<Timestamp>,
    /// The --until that `insitu generate` had on every node
    #[arg(long, value_name = "T", required_unless_present_any = ["logs", "live"])]
    until: Option<Timestamp>,
    /// The nodes run `insitu generate --live`
    #[arg(long)]
    live: bool,
    /// With --live, how old a line must be to count as written. Windows end at least this long ago
    #[arg(long, value_name = "D", default_value = "3s", value_parser = parse_duration)]
    write_lag: Micros,
    /// The query classes to draw from. Repeat a class to raise its share
    #[arg(
        long,
        value_name = "CLASSES",
        value_delimiter = ',',
        default_value = "flagship"
    )]
    mix: Vec<QueryClass>,
    /// The longest window of a query
    #[arg(long, value_name = "D", default_value = "1h", value_parser = parse_duration)]
    window: Micros,
    /// The number of results per query. 0 leaves out the fetch round
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: usize,
    /// The number of users. A list runs one stage for each, and compares their throughput
    #[arg(
        long,
        value_name = "COUNTS",
        value_delimiter = ',',
        default_value = "20"
    )]
    users: Vec<usize>,
    /// The time between two queries of one user
    #[arg(long, value_name = "D", default_value = "10s", value_parser = parse_duration)]
    interval: Micros,
    /// The length of each stage
    #[arg(long, value_name = "D", default_value = "1m", value_parser = parse_duration)]
    duration: Micros,
    /// Users beyond this number share connections
    #[arg(long, value_name = "N", default_value = "20")]
    connections: std::num::NonZeroUsize,
    /// Leave the connections cold, instead of sending one untimed query over each
    #[arg(long)]
    no_warm_up: bool,
    /// The indexes of the nodes that you stall or kill during the run, which any revision may lack
    #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
    faulty: Vec<usize>,
    /// The indexes of the sick nodes that a useful answer may lack, but the final one must cover
    #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
    slow: Vec<usize>,
    /// Ask only for the final answer, as a script does
    #[arg(long)]
    no_revisions: bool,
    /// How long a query waits for a silent node [default: the coordinator's]
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    stall_timeout: Option<Micros>,
    /// The timeout of each query
    #[arg(long, value_name = "D", default_value = "1m", value_parser = parse_duration)]
    timeout: Micros,
    /// The client config of one more user, who runs raw-regex scans of the whole retention without a pause
    #[arg(long, value_name = "FILE")]
    scan_config: Option<PathBuf>,
    /// How many scans that user runs at a time
    #[arg(long, value_name = "N", default_value_t = 8, requires = "scan_config")]
    scans: usize,
    /// Wait until this RFC 3339 time between the warm-up and the first stage, so that faults can start with it
    #[arg(long, value_name = "T")]
    start_at: Option<Timestamp>,
    /// Seeds the schedule and the queries
    #[arg(long, value_name = "N", default_value_t = 1)]
    load_seed: u64,
    /// Write one JSON object per query
    #[arg(long, value_name = "FILE")]
    records: Option<PathBuf>,
    #[command(flatten)]
    plan: PlanArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Overrides of the planner")]
struct PlanArguments {
    #[arg(long, value_name = "N")]
    owner_count: Option<u32>,
    #[arg(long, value_name = "KIND")]
    semi_join: Option<SemiJoinKind>,
    #[arg(long, value_name = "BOOL")]
    flat_fan_out: Option<bool>,
    #[arg(long, value_name = "BOOL")]
    direct_shuffle: Option<bool>,
    /// Lets a small fleet have the early revisions of a broad pattern
    #[arg(long, value_name = "N")]
    broad_tuple_count: Option<u64>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SemiJoinKind {
    Off,
    SortedSet,
    Bloom,
}

impl PlanArguments {
    fn to_overrides(&self) -> PlanOverrides {
        PlanOverrides {
            owner_count: self.owner_count,
            semi_join: self.semi_join.map(|kind| match kind {
                SemiJoinKind::Off => SemiJoin::Off,
                SemiJoinKind::SortedSet => SemiJoin::SortedSet,
                SemiJoinKind::Bloom => SemiJoin::Bloom,
            }),
            flat_fan_out: self.flat_fan_out,
            direct_shuffle: self.direct_shuffle,
            broad_tuple_count: self.broad_tuple_count,
            sample_bits: None,
            prefix_bits: None,
        }
    }
}

impl Arguments {
    pub fn load_model(&self) -> Result<Model> {
        let mut manifest = match &self.logs {
            Some(directory) => Manifest::load(directory)?,
            None => {
                let [since, until] =
                    [self.since, self.until].map(|time| time.unwrap_or_default().as_microsecond());
                Manifest {
                    config: self.fleet.clone(),
                    since,
                    until,
                    byte_count: 0,
                }
            }
        };
        if self.live {
            manifest.until = Micros::MAX;
        }
        ensure!(
            manifest.config.gigabytes_per_day > 0.0,
            "--gigabytes-per-day must be above 0"
        );
        ensure!(
            manifest.since < manifest.until.min(get_current_time() - self.write_lag),
            "the history is empty"
        );
        Model::from_manifest(manifest)
    }
}

pub struct Driver<'a> {
    arguments: &'a Arguments,
    source: QuerySource<'a>,
    connections: Vec<Connection>,
    scan_connection: Option<Connection>,
    random: StdRng,
}

pub fn run(arguments: Arguments) -> Result<()> {
    ensure!(
        arguments.interval > 0 && arguments.window > 0,
        "--interval and --window must be above 0"
    );
    let model = arguments.load_model()?;
    let sick_nodes = SickNodes {
        faulty: list_node_names(&model, "faulty", &arguments.faulty)?,
        slow: list_node_names(&model, "slow", &arguments.slow)?,
    };
    let mut records = arguments.records.as_ref().map(File::create).transpose()?;
    let runtime = tokio::runtime::Runtime::new()?;
    let mut driver = runtime.block_on(Driver::connect(&arguments, &model))?;
    if let Some(start) = arguments.start_at {
        let Ok(delay) = start.duration_since(Timestamp::now()).try_into() else {
            anyhow::bail!("the warm-up ended after --start-at {start}");
        };
        std::thread::sleep(delay);
    }
    let mut stages = Vec::new();
    for &user_count in &arguments.users {
        let outcomes = runtime.block_on(driver.run_stage(user_count));
        let stage = StageReport::new(
            &model,
            &sick_nodes,
            user_count,
            to_duration(arguments.duration),
            outcomes,
        );
        stage.print();
        if let Some(file) = &mut records {
            stage.write_records(file)?;
        }
        stages.push(stage);
    }
    report::print_throughput(&stages);
    let wrong_count: usize = stages.iter().map(StageReport::count_wrong_answers).sum();
    ensure!(wrong_count == 0, "{wrong_count} answers were wrong");
    Ok(())
}

fn list_node_names(model: &Model, option: &str, indexes: &[usize]) -> Result<Vec<String>> {
    let get_name = |&index: &usize| {
        let node = (model.fleet.nodes.get(index))
            .with_context(|| format!("--{option}: there is no node {index}"))?;
        println!("{option} node {index} is {}", node.name);
        Ok(node.name.clone())
    };
    indexes.iter().map(get_name).collect()
}

fn to_duration(micros: Micros) -> Duration {
    Duration::from_micros(micros as u64)
}

impl<'a> Driver<'a> {
    pub async fn connect(arguments: &'a Arguments, model: &'a Model) -> Result<Driver<'a>> {
        let connection_count = arguments
            .users
            .iter()
            .fold(1, |most, &count| count.max(most))
            .min(arguments.connections.get());
        let configs = arguments.configs.iter().cycle().take(connection_count);
        let options = Options {
            revisions: !arguments.no_revisions,
            stall_timeout: arguments.stall_timeout,
            timeout: arguments.timeout,
            plan: arguments.plan.to_overrides(),
            ..Options::default()
        };
        let connections = configs.map(|path| Connection::new(Some(path), options.clone()));
        let scan_connection = (arguments.scan_config.as_ref())
            .map(|path| Connection::new(Some(path), Options::default()))
            .transpose()?;
        let source = QuerySource {
            model,
            max_window: arguments.window,
            write_lag: arguments.write_lag,
        };
        let connections = connections.collect::<Result<Vec<_>>>()?;
        if !arguments.no_warm_up {
            let until = source.get_written_until();
            for connection in &connections {
                connection
                    .run_query(
                        &ModelQuery::flagship(until - MINUTE..until).query,
                        Instant::now(),
                    )
                    .await?;
            }
        }
        Ok(Driver {
            arguments,
            source,
            connections,
            scan_connection,
            random: StdRng::seed_from_u64(arguments.load_seed),
        })
    }

    /// Each user starts at a random phase, and then sends a query every interval, answered or not.
    pub async fn run_stage(&mut self, user_count: usize) -> Vec<Outcome> {
        let Arguments {
            interval,
            duration,
            ref mix,
            ..
        } = *self.arguments;
        let mut schedule = Vec::new();
        for user in 0..user_count {
            let phase = self.random.random_range(0..interval);
            schedule.extend(
                (phase..duration)
                    .step_by(interval as usize)
                    .map(|offset| (to_duration(offset), user)),
            );
        }
        schedule.sort_unstable();

        let scans = (self.scan_connection.as_ref())
            .map(|connection| Scans::start(connection, self.arguments.scans));
        let (start, start_time) = (Instant::now(), Timestamp::now());
        let mut tasks = JoinSet::new();
        for (offset, user) in schedule {
            // Tokio's timer rounds up to a millisecond. This thread is not a worker, so it may block.
            std::thread::sleep(offset.saturating_sub(start.elapsed()));
            let class = mix[self.random.random_range(0..mix.len())];
            let mut query = self.source.draw_query(class, &mut self.random);
            query.query.limit = Some(self.arguments.limit);
            let connection = self.connections[user % self.connections.len()].clone();
            tasks.spawn(async move {
                let revisions = connection
                    .collect_revisions(&query.query, start + offset)
                    .await;
                Outcome {
                    class,
                    user,
                    offset,
                    due_time: start_time + offset,
                    query,
                    revisions,
                }
            });
        }
        let mut outcomes = tasks.join_all().await;
        if let Some(scans) = scans {
            println!("scans that ended: {}", scans.stop().await);
        }
        outcomes.sort_by_key(|outcome| outcome.offset);
        outcomes
    }
}
