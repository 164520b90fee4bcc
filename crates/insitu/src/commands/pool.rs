//! `insitu pool`: issues the tokens with which machines join a pool.

use super::helm_values::build_values;
use super::operator::Arguments;
use crate::ExitStatus;
use crate::deployment::{Deployment, FIRST_USER};
use crate::fleet::check_directory;
use crate::registry_client::list_registrars;
use anyhow::{Context, ensure};
use insitu_query::Micros;
use insitu_query::time::parse_duration;
use insitu_trust::{Pool, format_time, get_current_time};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Print a token for `insitu agent --join-token-file`
    Token {
        /// A [pool.NAME] of the inventory file
        pool: String,
        /// How long machines can join with it
        #[arg(long, value_name = "D", default_value = "90d", value_parser = parse_duration)]
        lifetime: Micros,
        /// The most nodes of this token that can be members at a time [default: no limit]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
        max_nodes: Option<u32>,
    },
    /// Print the values of the Helm chart, which include credentials
    HelmValues {
        /// A [pool.NAME] with a `service_account`
        pool: String,
        /// The user whose credential `serve` gets
        #[arg(long, value_name = "NAME", default_value = FIRST_USER)]
        user: String,
    },
}

pub async fn run(arguments: Arguments<Action>) -> anyhow::Result<ExitStatus> {
    let deployment = Deployment::open(&arguments.dir)?;
    match arguments.action {
        Action::Token {
            pool,
            lifetime,
            max_nodes,
        } => print_token(deployment, pool, lifetime, max_nodes).await?,
        Action::HelmValues { pool, user } => {
            let settings = find_pool(&deployment, &pool)?;
            let values = build_values(&deployment, (&pool, &settings), &user)?;
            println!("{:#}", serde_json::json!({ "fleet": values }));
        }
    }
    Ok(ExitStatus::Complete)
}

fn find_pool(deployment: &Deployment, pool: &str) -> anyhow::Result<Pool> {
    let registry = deployment.inventory.registry.clone().unwrap_or_default();
    registry.pools.get(pool).cloned().with_context(|| {
        let names = Vec::from_iter(registry.pools.keys());
        format!("there is no [pool.{pool}]; the pools are {names:?}: add it to the inventory file, and run `insitu init`")
    })
}

async fn print_token(
    mut deployment: Deployment,
    pool: String,
    lifetime: Micros,
    max_nodes: Option<u32>,
) -> anyhow::Result<()> {
    ensure!(lifetime > 0, "--lifetime must be above 0");
    let settings = &find_pool(&deployment, &pool)?;
    check_directory(&mut deployment).await?;
    let mut inventories = deployment.agent_inventories.iter();
    if inventories.any(|(_, signed)| signed.inventory.find_pool(&pool) != Some(settings)) {
        eprintln!(
            "warning: the running agents lack the settings of pool {pool:?}; run `insitu node publish`"
        );
    }
    let expiry = get_current_time().saturating_add(lifetime);
    let registrars = list_registrars(&deployment.inventory);
    let token = (deployment.authority).issue_join_token(&pool, expiry, max_nodes, registrars)?;
    println!("{}", token.to_line());
    eprintln!(
        "machines can join pool {pool:?} with this token until {}",
        format_time(expiry)
    );
    Ok(())
}
