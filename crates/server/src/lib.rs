//! `insitu serve`: the web UI, a streaming HTTP API and the query APIs of Jaeger and Loki, over one [`Client`].
//!
//! A request passes `guard`, becomes a cluster request in `api`, `jaeger` or `loki`, and its records stream back.
//! The page in `ui/` is a client of `api` like any other. docs/reference/http-api.md has the endpoints.
//! With `sign_in`, `guard` gives each request a client that signs as its person.
//! `rules` holds the saved queries, and `alerts` evaluates those that have an alert.

mod alerts;
mod api;
mod assets;
mod commands;
mod connections;
mod csv;
mod error;
mod guard;
mod http_client;
mod jaeger;
mod loki;
mod mcp;
mod openapi;
mod request_limits;
mod results;
mod rules;
mod rules_api;
mod sign_in;
mod tls;

pub use alerts::{Alertmanager, AlertmanagerError, StateLocation};
pub use connections::serve_public_routes;
pub use loki::LokiConfig;
pub use mcp::serve_mcp;
pub use rules::RulesFile;
pub use sign_in::SignInArguments;

use axum::handler::Handler;
use axum::middleware::from_fn_with_state;
use axum_server::tls_rustls::RustlsAcceptor;
use insitu_client::Client;
use parking_lot::Mutex;
use sign_in::SignIn;
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use tokio_util::task::AbortOnDropHandle;

const MIN_TOKEN_LENGTH: usize = 16;
const MAX_CONNECTIONS: usize = 2_048;

pub struct ServerConfig {
    pub listen: SocketAddr,
    /// `None` generates one, unless there is `sign_in`.
    pub token: Option<String>,
    /// The PEM files of the certificate chain and of its key.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// The names that the `Host` header may have, besides `localhost` and IP addresses.
    pub host_names: Vec<String>,
    pub rules: Option<RulesFile>,
    pub alertmanagers: Vec<Alertmanager>,
    /// `None` keeps the state of alerts only in memory.
    pub state_location: Option<StateLocation>,
    /// The URL under which people reach the page, for sign-in and the links of alerts. `None` is the server's own.
    pub external_url: Option<String>,
    pub loki: LokiConfig,
    pub sign_in: Option<SignInArguments>,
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
            state_location: None,
            external_url: None,
            loki: LokiConfig::default(),
            sign_in: None,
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
    #[error("{0}")]
    SignIn(String),
    #[error("cannot listen on {0}")]
    Listen(SocketAddr, #[source] io::Error),
}

pub struct Server {
    listener: std::net::TcpListener,
    /// Without a final slash, like `base_url`.
    origin: String,
    tls: Option<tls::TlsFiles>,
    access: Arc<guard::Access>,
    rules: Option<RulesFile>,
    alertmanagers: Vec<Alertmanager>,
    state_location: Option<StateLocation>,
    base_url: String,
    loki: LokiConfig,
}

impl Server {
    pub async fn bind(config: ServerConfig, client: Client) -> Result<Server, ServerError> {
        let tls = match config.tls {
            Some(paths) => Some(tls::TlsFiles::load(paths).await.map_err(ServerError::Tls)?),
            None if config.listen.ip().is_loopback() => None,
            None => return Err(ServerError::TlsRequired(config.listen)),
        };
        let generate_token = || format!("{:032x}", rand::random::<u128>());
        let token = (config.token).or_else(|| config.sign_in.is_none().then(generate_token));
        if let Some(token) = &token
            && (token.len() < MIN_TOKEN_LENGTH
                || !token
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)))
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
        let mut host_names = config.host_names;
        let origin = match host_names.first() {
            Some(name) => format!("{scheme}://{name}:{}", address.port()),
            None => format!("{scheme}://{address}"),
        };
        let base_url = config.external_url.as_ref().unwrap_or(&origin);
        let base_url = base_url.trim_end_matches('/').to_owned();
        let sign_in = (config.sign_in).map(|it| SignIn::new(it, &base_url, client.clone()));
        let sign_in = sign_in.transpose().map_err(ServerError::SignIn)?;
        let public_name = sign_in.as_ref().and_then(|it| it.get_base_url().host_str());
        host_names.extend(public_name.map(String::from));
        Ok(Server {
            listener,
            origin,
            tls,
            rules: config.rules,
            alertmanagers: config.alertmanagers,
            state_location: config.state_location,
            base_url,
            loki: config.loki,
            access: Arc::new(guard::Access {
                client,
                token,
                sign_in: sign_in.map(Arc::new),
                host_names,
                scheme,
                limits: Arc::default(),
            }),
        })
    }

    /// The page's URL. The token is in its fragment, which a browser sends to no server.
    pub fn get_url(&self) -> String {
        match (&self.access.token, &self.access.sign_in) {
            (Some(token), None) => format!("{}/#token={token}", self.origin),
            _ => format!("{}/", self.origin),
        }
    }

    pub async fn run(self) -> io::Result<()> {
        let context = Arc::new(alerts::AlertContext {
            client: self.access.client.clone(),
            alertmanagers: self.alertmanagers.into_iter().map(Arc::new).collect(),
            base_url: self.base_url,
            state_location: self.state_location,
        });
        let rules = Arc::new(Mutex::new(rules::Rules::default()));
        let _watcher = self.rules.map(|file| {
            (rules.lock()).replace_queries(file.queries.clone(), &context);
            let watch = rules::watch_file(file, rules.clone(), context.clone());
            AbortOnDropHandle::new(tokio::spawn(watch))
        });
        let api = api::create_router()
            .merge(jaeger::create_router())
            .merge(loki::create_router(self.loki))
            .merge(rules_api::create_router(rules, context));
        let mut pages = assets::create_router();
        if let Some(sign_in) = &self.access.sign_in {
            tokio::spawn(sign_in.clone().check_provider());
            pages = pages
                .route_layer(from_fn_with_state(
                    sign_in.clone(),
                    sign_in::redirect_to_sign_in,
                ))
                .merge(sign_in::create_router(sign_in.clone()));
        }
        let service = pages
            .fallback_service(guard::call_api.with_state((self.access.clone(), api)))
            .layer(from_fn_with_state(
                self.access,
                guard::check_host_and_origin,
            ))
            .into_make_service();
        let server = axum_server::from_tcp(self.listener)?;
        let acceptor = connections::LimitedAcceptor::new(MAX_CONNECTIONS);
        match self.tls {
            Some(tls) => {
                let acceptor = RustlsAcceptor::new(tls.config.clone()).acceptor(acceptor);
                let _watcher = AbortOnDropHandle::new(tokio::spawn(tls.watch_files()));
                server.acceptor(acceptor).serve(service).await
            }
            None => server.acceptor(acceptor).serve(service).await,
        }
    }
}

/// Unlike `eprintln!`, it does not end its task if stderr is closed.
fn print_warning(message: std::fmt::Arguments<'_>) {
    writeln!(io::stderr(), "warning: {message}").ok();
}
