//! What `insitu node` and `insitu user` share: their arguments, and the delivery of the inventory to the agents.

use crate::deployment::Deployment;
use crate::{ExitStatus, host};
use futures::StreamExt;
use insitu_transport::TlsNetwork;
use insitu_trust::Node;
use std::path::PathBuf;

const MAX_CONCURRENT_DELIVERIES: usize = 256;

#[derive(clap::Args)]
pub struct Arguments<Action: clap::Subcommand> {
    /// The directory that `insitu init` wrote
    #[arg(
        long,
        value_name = "DIR",
        global = true,
        default_value = ".",
        env = "INSITU_DIR"
    )]
    pub dir: PathBuf,

    #[command(subcommand)]
    pub action: Action,
}

/// Publishes the changes in `deployment`, and names the active nodes that did not confirm them. The nodes in
/// `retired_names` get the inventory too, so that they stop serving, but may be gone.
pub async fn deliver_inventory(
    deployment: &mut Deployment,
    retired_names: &[String],
) -> anyhow::Result<ExitStatus> {
    host::raise_descriptor_limit()?;
    deployment.publish_inventory()?;
    let network = &TlsNetwork::for_user(deployment.operator.clone())?;
    let (signed, serial) = (
        deployment.get_published_inventory(),
        deployment.inventory.serial,
    );
    let deliver = async |node: &Node| {
        let cause = match network
            .deliver_inventory(&node.name, &node.address, signed)
            .await
        {
            Ok(node_serial) if node_serial == serial => return None,
            Ok(node_serial) => {
                format!("it has inventory {node_serial}, so --dir is an outdated copy")
            }
            Err(error) => error.to_string(),
        };
        node.retired.is_none().then(|| (node.name.clone(), cause))
    };
    let nodes = signed
        .inventory
        .nodes
        .iter()
        .filter(|node| node.retired.is_none() || retired_names.contains(&node.name));
    let deliveries = futures::stream::iter(nodes)
        .map(deliver)
        .buffer_unordered(MAX_CONCURRENT_DELIVERIES);
    let mut failures: Vec<(String, String)> =
        deliveries.filter_map(std::future::ready).collect().await;
    failures.sort();

    let node_count = signed.inventory.list_active_nodes().count();
    println!(
        "{} of {node_count} nodes enforce inventory {serial}",
        node_count - failures.len()
    );
    for (name, cause) in &failures {
        println!("not yet enforced on {name}: {cause}");
    }
    if failures.is_empty() {
        return Ok(ExitStatus::Complete);
    }
    println!(
        "these nodes get it from their peers when they return; `insitu node publish` checks again"
    );
    Ok(ExitStatus::Partial)
}
