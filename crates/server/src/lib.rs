//! `insitu serve`: the web UI, a streaming HTTP API and the query APIs of Jaeger and Loki, over one user's [`Client`].
//!
//! A request passes `guard`, becomes a cluster request in `api`, `jaeger` or `loki`, and its records stream back.
//! The page in `ui/` is a client of `api` like any other. docs/reference/http-api.md has the endpoints.
//! `rules` holds the saved queries, and `alerts` evaluates those that have an alert.

mod alerts;
mod api;
mod assets;
mod commands;
mod csv;
mod error;
mod guard;
mod jaeger;
mod loki;
mod mcp;
mod openapi;
mod results;
mod rules;
mod rules_api;

pub use alerts::{Alertmanager, AlertmanagerError};
pub use loki::LokiConfig;
pub use mcp::serve_mcp;
pub use rules::RulesFile;

use axum::middleware::from_fn_with_state;
use axum_server::accept::NoDelayAcceptor;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use insitu_client::Client;
use parking_lot::Mutex;
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use tokio_util::task::AbortOnDropHandle;

const MIN_TOKEN_LENGTH: usize = 16;

pub struct ServerConfig {
    pub listen: SocketAddr,
    /// `None` generates one.
    pub token: Option<String>,
    /// The PEM files of the certificate chain and of its key.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// The names that the `Host` header may have, besides `localhost` and IP addresses.
    pub host_names: Vec<String>,
    pub rules: Option<RulesFile>,
    pub alertmanagers: Vec<Alertmanager>,
    /// The URL under which people reach the page, for the links of alerts. `None` is the server's own.
    pub external_url: Option<String>,
    pub loki: LokiConfig,
}

impl Default for ServerConfig {
    /// A free loopback port.
    fn default() -> ServerConfig {
        ServerConfig {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            token: None,
            tls: None,
            host_names: Vec::new(),
            rules: None,
            alertmanagers: Vec::new(),
            external_url: None,
            loki: LokiConfig::default(),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("{0} is not a loopback address, so it needs --tls-certificate and --tls-key")]
    TlsRequired(SocketAddr),
    #[error(
        "the token must have at least {MIN_TOKEN_LENGTH} characters, all letters, digits, `-` or `_`"
    )]
    InvalidToken,
    #[error("cannot load --tls-certificate and --tls-key")]
    Tls(#[source] io::Error),
    #[error("cannot listen on {0}")]
    Listen(SocketAddr, #[source] io::Error),
}

pub struct Server {
    listener: std::net::TcpListener,
    address: SocketAddr,
    tls: Option<RustlsConfig>,
    access: Arc<guard::Access>,
    rules: Option<RulesFile>,
    alertmanagers: Vec<Alertmanager>,
    external_url: Option<String>,
    loki: LokiConfig,
}

impl Server {
    pub async fn bind(config: ServerConfig) -> Result<Server, ServerError> {
        let tls = match config.tls {
            Some((chain, key)) => Some(
                RustlsConfig::from_pem_file(chain, key)
                    .await
                    .map_err(ServerError::Tls)?,
            ),
            None if config.listen.ip().is_loopback() => None,
            None => return Err(ServerError::TlsRequired(config.listen)),
        };
        let token = config
            .token
            .unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
        if token.len() < MIN_TOKEN_LENGTH
            || !token
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        {
            return Err(ServerError::InvalidToken);
        }
        let listen = async {
            let listener = tokio::net::TcpListener::bind(config.listen).await?;
            Ok((listener.local_addr()?, listener.into_std()?))
        };
        let (address, listener) = listen
            .await
            .map_err(|error| ServerError::Listen(config.listen, error))?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        Ok(Server {
            listener,
            address,
            tls,
            rules: config.rules,
            alertmanagers: config.alertmanagers,
            external_url: config.external_url,
            loki: config.loki,
            access: Arc::new(guard::Access {
                token,
                host_names: config.host_names,
                scheme,
            }),
        })
    }

    /// The page's URL. The token is in its fragment, which a browser sends to no server.
    pub fn get_url(&self) -> String {
        format!("{}/#token={}", self.format_origin(), self.access.token)
    }

    fn format_origin(&self) -> String {
        let name = self.access.host_names.first();
        let named = name.map(|name| format!("{name}:{}", self.address.port()));
        let authority = named.unwrap_or_else(|| self.address.to_string());
        format!("{}://{authority}", self.access.scheme)
    }

    pub async fn run(self, client: Client) -> io::Result<()> {
        let base_url = (self.external_url.clone()).unwrap_or_else(|| self.format_origin());
        let context = Arc::new(alerts::AlertContext {
            client: client.clone(),
            alertmanagers: self.alertmanagers.into_iter().map(Arc::new).collect(),
            base_url: base_url.trim_end_matches('/').to_owned(),
        });
        let rules = Arc::new(Mutex::new(rules::Rules::default()));
        let _watcher = self.rules.map(|file| {
            (rules.lock()).replace_queries(file.queries.clone(), &context);
            let watch = rules::watch_file(file, rules.clone(), context.clone());
            AbortOnDropHandle::new(tokio::spawn(watch))
        });
        let service = (api::create_router()
            .merge(jaeger::create_router())
            .merge(loki::create_router(self.loki))
            .merge(rules_api::create_router(rules, context))
            .with_state(client))
        .route_layer(from_fn_with_state(self.access.clone(), guard::check_token))
        .merge(assets::create_router())
        .layer(from_fn_with_state(
            self.access,
            guard::check_host_and_origin,
        ))
        .into_make_service();
        let server = axum_server::from_tcp(self.listener)?;
        match self.tls {
            Some(tls) => {
                server
                    .acceptor(RustlsAcceptor::new(tls).acceptor(NoDelayAcceptor))
                    .serve(service)
                    .await
            }
            None => server.acceptor(NoDelayAcceptor).serve(service).await,
        }
    }
}

/// Unlike `eprintln!`, it does not end its task if stderr is closed.
fn print_warning(message: std::fmt::Arguments<'_>) {
    writeln!(io::stderr(), "warning: {message}").ok();
}
