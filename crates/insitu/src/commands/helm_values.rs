//! `insitu pool helm-values`: all that the Helm chart needs of the operator's directory, which excludes the authority's key.

use crate::config::AgentFile;
use crate::deployment::{AGENT_CONFIG_FILE_NAME, CREDENTIAL_FILE_NAME, Deployment};
use crate::registry_client::list_registrars;
use anyhow::{Context, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use insitu_query::Micros;
use insitu_trust::Pool;
use serde_json::{Value, json};
use std::path::Path;

fn read_text(path: &Path) -> anyhow::Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// The value of the chart's key `fleet`. `user` is the one whose credential `serve` gets.
pub fn build_values(
    deployment: &Deployment,
    (name, pool): (&str, &Pool),
    user: &str,
) -> anyhow::Result<Value> {
    let kubernetes = pool.kubernetes.as_ref().with_context(|| {
        format!("[pool.{name}] needs a `service_account`, such as \"insitu/insitu-agent\"")
    })?;
    ensure!(
        deployment.has_user(user)?,
        "there is no user {user:?}; run `insitu user add {user}`"
    );
    let registrars = list_registrars(&deployment.inventory);
    let describe_registrar = |(name, address): &(String, String)| {
        let directory = deployment.get_node_directory(name);
        anyhow::Ok(json!({
            "name": name,
            "address": address,
            "config": read_text(&directory.join(AGENT_CONFIG_FILE_NAME))?,
            "credential": read_text(&directory.join(CREDENTIAL_FILE_NAME))?,
        }))
    };
    let descriptions: anyhow::Result<Vec<_>> = registrars.iter().map(describe_registrar).collect();
    // It only pins the authority and names the registrars, so it admits no node, and need not expire.
    let token = (deployment.authority).issue_join_token(name, Micros::MAX, Some(0), registrars)?;
    let settings: AgentFile = toml::from_str(&pool.settings)?;
    Ok(json!({
        "inventory": BASE64_STANDARD.encode(deployment.get_published_inventory().as_bytes()),
        "registrars": descriptions?,
        "joinToken": token.to_line(),
        "serviceAccount": kubernetes.service_account,
        "nodeSelector": kubernetes.node_selector,
        "podLabels": settings.kubernetes.pod_labels,
        "metricsPort": settings.metrics_listen.map(|address| address.port()),
        "userCredential": read_text(&deployment.get_user_directory(user).join(CREDENTIAL_FILE_NAME))?,
    }))
}
