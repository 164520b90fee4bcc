//! `insitu serve`: the web UI and the HTTP APIs.

use crate::config::{ClientSetup, find_default_config};
use crate::{ExitStatus, host, saved_cluster};
use insitu_client::Client;
use insitu_server::{
    Alertmanager, LokiConfig, RulesFile, Server, ServerConfig, SignInArguments, StateLocation,
};
use insitu_trust::Credential;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// The client config, whose credential signs every query [default: $INSITU_CONFIG, or the user's]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,

    /// An address other than loopback needs TLS. Port 0 takes a free one
    #[arg(long, value_name = "ADDRESS:PORT", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,

    /// The bearer token that callers must send [default: a new random one, or none with sign-in]
    #[arg(long, env = "INSITU_TOKEN", hide_env_values = true)]
    token: Option<String>,

    /// Leave the token out of the URL that is printed, as when stdout goes to a log
    #[arg(long, requires = "token")]
    hide_token: bool,

    /// The server's certificate chain, in PEM. It is loaded again when it changes
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,

    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,

    /// A DNS name under which callers reach this server. localhost and IP addresses are always accepted
    #[arg(long, value_name = "NAME")]
    host_name: Vec<String>,

    /// The file of saved queries and alerts. It is loaded again when it changes
    #[arg(long, value_name = "FILE")]
    rules: Option<PathBuf>,

    /// Send the alerts of --rules to this Alertmanager. Repeat the flag for each member of its cluster
    #[arg(
        long,
        value_name = "URL",
        requires = "rules",
        conflicts_with = "from",
        value_delimiter = ','
    )]
    #[arg(env = "INSITU_ALERTMANAGER", hide_env_values = true)]
    alertmanager: Vec<String>,

    /// The URL under which people reach this server, for sign-in and the links of alerts [default: its own]
    #[arg(long, value_name = "URL", value_parser = parse_external_url)]
    external_url: Option<axum::http::Uri>,

    /// Make this field a stream label in Loki's API, as the inventory's labels are. Repeat the flag or use commas
    #[arg(long, value_name = "FIELD", value_delimiter = ',')]
    loki_label: Vec<String>,

    /// In Loki's API, an empty result or one for an alert rule is an error unless this share of the nodes is complete
    #[arg(long, value_name = "PERCENT", default_value = "100%", value_parser = parse_percentage)]
    loki_min_coverage: f64,

    /// Serve the events of a result that was saved with --output ndjson, without a cluster
    #[arg(long, value_name = "FILE", conflicts_with = "oidc_issuer")]
    from: Option<PathBuf>,

    #[command(flatten)]
    sign_in: SignInArguments,
}

fn parse_percentage(text: &str) -> Result<f64, &'static str> {
    let number = text.strip_suffix('%').and_then(|text| text.parse().ok());
    (number.filter(|number| (0.0..=100.0).contains(number)))
        .ok_or("expected a percentage from 0% to 100%")
}

/// `None` without rules, for a saved result, and without a home directory.
fn find_state_location(arguments: &Arguments) -> Option<StateLocation> {
    let rules_path = arguments
        .rules
        .as_ref()
        .filter(|_| arguments.from.is_none())?;
    let config_path = (arguments.config.clone()).or_else(|| find_default_config().ok())?;
    let [rules_path, config_path] =
        [rules_path, &config_path].map(|it| std::path::absolute(it).ok());
    let directory = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    let directory = (directory.filter(|directory| directory.is_absolute()))
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
    Some(StateLocation {
        directory: directory.join("insitu/alerts"),
        server_key: format!(
            "{}\n{}\n{}",
            config_path?.display(),
            rules_path?.display(),
            arguments.listen
        ),
    })
}

fn parse_external_url(text: &str) -> anyhow::Result<axum::http::Uri> {
    let url: axum::http::Uri = text.parse()?;
    anyhow::ensure!(
        matches!(url.scheme_str(), Some("http" | "https")),
        "it must start with https:// or http://"
    );
    Ok(url)
}

#[tokio::main(worker_threads = 4)]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    host::raise_descriptor_limit()?;
    let stop_signal = host::watch_stop_signals()?;
    let rules = arguments.rules.as_deref().map(RulesFile::load);
    let rules = rules.transpose().map_err(anyhow::Error::msg)?;
    let alertmanagers = arguments
        .alertmanager
        .iter()
        .map(|url| Alertmanager::new(url));
    let alertmanagers = alertmanagers.collect::<Result<_, _>>()?;
    let state_location = find_state_location(&arguments);
    let client = start_client(arguments.config, arguments.from.as_deref())?;
    let config = ServerConfig {
        listen: arguments.listen,
        token: arguments.token,
        tls: arguments.tls_certificate.zip(arguments.tls_key),
        host_names: arguments.host_name,
        rules,
        alertmanagers,
        state_location,
        external_url: arguments.external_url.map(|url| url.to_string()),
        loki: LokiConfig {
            labels: arguments.loki_label,
            min_coverage: arguments.loki_min_coverage,
        },
        sign_in: Some(arguments.sign_in).filter(|sign_in| sign_in.oidc_issuer.is_some()),
    };
    let server = Server::bind(config, client).await?;
    let mut url = server.get_url();
    if arguments.hide_token {
        url.truncate(url.find('#').unwrap_or(url.len()));
    }
    writeln!(std::io::stdout(), "ready: {url}")?;
    tokio::select! {
        result = server.run() => result?,
        () = stop_signal => {}
    }
    Ok(ExitStatus::Complete)
}

/// A client of the saved result at `saved_path` if there is one, and else one that follows its credential's renewals.
pub(super) fn start_client(
    config_path: Option<PathBuf>,
    saved_path: Option<&Path>,
) -> anyhow::Result<Client> {
    if let Some(path) = saved_path {
        return saved_cluster::start_cluster(path);
    }
    let setup = ClientSetup::load(config_path.as_deref())?;
    let credential = setup.credential.clone();
    let client = setup.create_client()?;
    tokio::spawn(reload_credential(client.clone(), credential, config_path));
    Ok(client)
}

/// Gives `client` each new valid credential of the config at `config_path`. Running queries keep the old one.
async fn reload_credential(
    client: Client,
    mut credential: Credential,
    config_path: Option<PathBuf>,
) {
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let setup = tokio::task::block_in_place(|| ClientSetup::load(config_path.as_deref()));
        if let Some(setup) = setup.ok().filter(|setup| setup.credential != credential) {
            credential = setup.credential.clone();
            match setup.create_client() {
                Ok(renewed) => client.replace_with(&renewed),
                Err(error) => eprintln!("warning: the new credential is not used: {error:#}"),
            }
        }
    }
}
