//! The share of the registrars in the operator's commands.

use crate::deployment::Deployment;
use crate::fleet::list_outdated_nodes;
use crate::registry_client::{REGISTRAR_TIMEOUT, RegistryClient, list_registrars};
use anyhow::{bail, ensure};
use insitu_protocol::registry::ROSTER_LEVEL;
use insitu_trust::{OperatorAction, Pool, Proposal, Registry, Roster};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// For a roster that a command can do without.
const OPTIONAL_ROSTER_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers the first vote of registrars that have only just got their role.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(8);

/// A node that is terminated or returns during its retirement makes that request outdated.
const MAX_RETIREMENT_ATTEMPTS: usize = 3;

/// Gives the inventory of `deployment` the `registrars` and `pools` of the inventory file.
pub async fn set_registry(
    deployment: &mut Deployment,
    registrars: Vec<String>,
    pools: BTreeMap<String, Pool>,
) -> anyhow::Result<()> {
    let roster = fetch_optional_roster(deployment).await?;
    let inventory = &mut deployment.inventory;
    if registrars.is_empty() && pools.is_empty() && inventory.registry.is_none() {
        return Ok(());
    }
    ensure!(
        [1, 3, 5].contains(&registrars.len()),
        "{} nodes have `registrar = true`, but a fleet that has pools or has had registrars needs 1, 3 or 5",
        registrars.len()
    );
    let mut registry = inventory.registry.as_deref().cloned().unwrap_or(Registry {
        founder_count: inventory.nodes.len() as u32,
        ..Registry::default()
    });
    let is_new = |names: &[String]| BTreeSet::from_iter(names) != BTreeSet::from_iter(&registrars);
    // The fleet's registrars sign the change, and they may not have adopted the directory's last one.
    let voters = (roster.as_ref().map(|it| it.inventory.list_registrars())).filter(|it| is_new(it));
    let voters = voters.map(<[String]>::to_vec);
    if is_new(&registry.registrars) {
        registry.former_registrars = std::mem::replace(&mut registry.registrars, registrars);
        // A fleet that runs without registrars has no roster, and its first ones must not wait for unpublished ones.
        let answers = &deployment.agent_inventories;
        if !answers.is_empty() && answers.iter().all(|it| it.1.inventory.registry.is_none()) {
            registry.former_registrars.clear();
        }
    }
    if let Some(voters) = voters {
        registry.former_registrars = voters;
    }
    let members = roster
        .iter()
        .flat_map(|it| it.inventory.list_active_nodes());
    let mut removed_pools =
        BTreeSet::from_iter(members.filter_map(|it| Some(&it.enrolment.as_ref()?.pool)));
    removed_pools.retain(|name| !pools.contains_key(*name));
    for name in &removed_pools {
        eprintln!(
            "warning: pool {name:?} is not in the file, and has members; their certificates are not renewed, so replace those machines"
        );
    }
    // Until the removal is published, the pool can get further members.
    registry.set_pools(pools, |name| {
        removed_pools.iter().any(|it| *it == name)
            || (roster.as_ref()).is_none_or(|it| it.inventory.find_pool(name).is_some())
    });
    inventory.registry = Some(Arc::new(registry));
    Ok(())
}

/// After a restore, the inventory file may be as old as the backup. Fails if it would change a pool's source that has an
/// access group, and warns of its other changes to the pools and the registrars.
pub fn check_restored_registry(deployment: &Deployment) -> anyhow::Result<()> {
    let published = &deployment.get_published_inventory().inventory;
    let (Some(old), Some(new)) = (&published.registry, &deployment.inventory.registry) else {
        return Ok(());
    };
    if deployment.has_current_defaults()? {
        return Ok(());
    }
    for (name, pool) in (new.pools.iter()).filter(|(name, it)| old.pools.get(*name) != Some(it)) {
        let sources = parse_sources(&pool.settings)?;
        let mut lost_sources =
            parse_sources(published.find_pool_settings(name).map_or("", |it| it))?;
        lost_sources.retain(|source| source.get("group").is_some() && !sources.contains(source));
        ensure!(
            lost_sources.is_empty(),
            "--dir is from a backup, and pool {name:?} in the inventory file lacks these sources of the fleet, whose logs \
             could lose their access groups: {}; add them to the file. A later `insitu init` may change them",
            toml::Value::Array(lost_sources)
        );
        eprintln!(
            "warning: --dir is from a backup, and the inventory file adds or changes pool {name:?}; check that the file is current"
        );
    }
    for name in (old.pools.keys()).filter(|name| !new.pools.contains_key(*name)) {
        eprintln!(
            "warning: --dir is from a backup, and the inventory file removes pool {name:?}; check that the file is current"
        );
    }
    if old.registrars != new.registrars {
        eprintln!(
            "warning: --dir is from a backup, and the inventory file replaces the registrars {:?} with {:?}; check that the file is current",
            old.registrars, new.registrars
        );
    }
    Ok(())
}

/// The `[[source]]` tables of a [`Pool::settings`].
fn parse_sources(settings: &str) -> anyhow::Result<Vec<toml::Value>> {
    let sources = settings.parse::<toml::Table>()?.remove("source");
    Ok(sources.map_or(Ok(Vec::new()), toml::Value::try_into)?)
}

/// Fails if the fleet is about to get its first registrars while an agent runs that cannot read a roster.
pub async fn check_releases(deployment: &Deployment) -> anyhow::Result<()> {
    let published = &deployment.get_published_inventory().inventory;
    if published.registry.is_some()
        || deployment.inventory.registry.is_none()
        || deployment.agent_inventories.is_empty()
    {
        return Ok(());
    }
    let names = list_outdated_nodes(deployment, ROSTER_LEVEL).await?;
    ensure!(
        names.is_empty(),
        "{} nodes, such as {:?}, run a release without registrars, and would be missing from every result; upgrade them first",
        names.len(),
        names[0]
    );
    Ok(())
}

/// It also asks the former registrars, which decide until they have adopted the directory's inventory.
fn create_client(deployment: &Deployment) -> anyhow::Result<RegistryClient> {
    let inventory = &deployment.inventory;
    let mut registrars = list_registrars(inventory);
    let former = (inventory.registry.iter()).flat_map(|registry| &registry.former_registrars);
    let former = former.filter(|name| !inventory.is_registrar(name));
    let former = former.flat_map(|name| inventory.find_node(name));
    registrars.extend(former.map(|node| (node.name.clone(), node.address.clone())));
    RegistryClient::new(&deployment.operator, registrars)
}

/// The roster of a running fleet, from an agent that has answered the directory's check.
async fn fetch_optional_roster(deployment: &Deployment) -> anyhow::Result<Option<Roster>> {
    let published = &deployment.get_published_inventory().inventory;
    let agents = deployment.agent_inventories.iter();
    let agents = agents.filter(|(_, signed)| signed.inventory.registry.is_some());
    let mut nodes = Vec::from_iter(agents.filter_map(|(name, _)| published.find_node(name)));
    if nodes.is_empty() {
        return Ok(None);
    }
    nodes.sort_by_key(|node| !published.is_registrar(&node.name));
    let addresses = nodes.iter().map(|it| (it.name.clone(), it.address.clone()));
    let client = RegistryClient::new(&deployment.operator, addresses.collect())?;
    // An agent that has just returned may have an outdated one.
    match client.fetch_roster(true, OPTIONAL_ROSTER_TIMEOUT).await {
        Ok(roster) => Ok(Some(roster)),
        Err(_) => Ok(client
            .fetch_roster(false, OPTIONAL_ROSTER_TIMEOUT)
            .await
            .ok()),
    }
}

/// Fails if one of the fixed nodes `names` is a registrar in the directory or in the running fleet. Every node would
/// refuse its votes, also those for its replacement.
pub async fn check_retirements(deployment: &Deployment, names: &[String]) -> anyhow::Result<()> {
    let inventory = &deployment.inventory;
    if let Some(name) = names.iter().find(|name| inventory.is_registrar(name)) {
        bail!(
            "node {name:?} is a registrar: first give its role to another node in the inventory file, and run `insitu init` and `insitu node publish`"
        );
    }
    if !names.iter().any(|name| inventory.find_node(name).is_some()) {
        return Ok(());
    }
    let roster = fetch_optional_roster(deployment).await?;
    let is_voter = |name: &&String| match &roster {
        Some(roster) => roster.inventory.is_registrar(name),
        None => {
            (deployment.agent_inventories.iter()).any(|(_, it)| it.inventory.is_registrar(name))
        }
    };
    if let Some(name) = names.iter().find(is_voter) {
        bail!(
            "node {name:?} is still a registrar of the running fleet: first run `insitu node publish`"
        );
    }
    Ok(())
}

/// Fails if a node that the directory is about to add has the name of a pool's node.
pub async fn check_new_names(deployment: &Deployment) -> anyhow::Result<()> {
    let published = &deployment.get_published_inventory().inventory;
    let new_nodes = &deployment.inventory.nodes[published.nodes.len()..];
    if new_nodes.is_empty() {
        return Ok(());
    }
    let Some(roster) = fetch_optional_roster(deployment).await? else {
        return Ok(());
    };
    for node in new_nodes {
        if let Some(enrolment) =
            (roster.inventory.find_node(&node.name)).and_then(|it| it.enrolment.as_ref())
        {
            bail!("node {:?} exists in pool {:?}", node.name, enrolment.pool);
        }
    }
    Ok(())
}

/// Retires the nodes `names`, which the directory lacks, in their pools.
pub async fn retire_pool_nodes(deployment: &Deployment, names: Vec<String>) -> anyhow::Result<()> {
    let client = create_client(deployment)?;
    let mut roster = client.fetch_roster(true, REGISTRAR_TIMEOUT).await?;
    for name in &names {
        let inventory = &roster.inventory;
        ensure!(
            inventory
                .find_node(name)
                .is_some_and(|it| it.enrolment.is_some())
                || inventory.find_last_termination(name).is_some(),
            "the inventory has no node {name:?}"
        );
    }
    let mut remaining_names = names;
    for _ in 0..MAX_RETIREMENT_ATTEMPTS {
        let action = OperatorAction::Retire(remaining_names.clone());
        client.submit_action(&action, &roster).await?;
        roster = client.fetch_roster(true, REGISTRAR_TIMEOUT).await?;
        remaining_names.retain(|name| {
            (roster.inventory.find_node(name)).is_none_or(|node| node.retired.is_none())
        });
        if remaining_names.is_empty() {
            return Ok(());
        }
    }
    bail!(
        "the registrars have not retired {remaining_names:?}; those of release 0.4.0 cannot retire a terminated node"
    )
}

/// What the registrars have made of the directory's inventory.
pub struct Publication {
    pub client: RegistryClient,
    /// For the pools' nodes. `None` if no registrar answers.
    pub roster: Option<Roster>,
    pub result: anyhow::Result<()>,
}

/// Has the registrars adopt the published inventory. `None` in a fleet without registrars.
pub async fn publish_to_registrars(deployment: &Deployment) -> anyhow::Result<Option<Publication>> {
    if deployment.inventory.registry.is_none() {
        return Ok(None);
    }
    let client = create_client(deployment)?;
    let proposal = Proposal::Charter(deployment.get_published_inventory().as_bytes().to_vec());
    let result = client.submit_proposal(proposal, PUBLICATION_TIMEOUT).await;
    let roster = client
        .fetch_roster(result.is_ok(), OPTIONAL_ROSTER_TIMEOUT)
        .await;
    Ok(Some(Publication {
        client,
        result: result.and(
            roster
                .as_ref()
                .map(drop)
                .map_err(|error| anyhow::anyhow!("{error}")),
        ),
        roster: roster.ok(),
    }))
}
