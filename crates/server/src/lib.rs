//! `insitu serve`: the web UI, a streaming HTTP API and Jaeger's query API, over one user's [`Client`].
//!
//! A request passes `guard`, becomes a cluster request in `api` or `jaeger`, and its records stream back.
//! The page in `ui/` is a client of `api` like any other. docs/http-api.md has the endpoints.

mod api;
mod assets;
mod csv;
mod error;
mod guard;
mod jaeger;

use axum::middleware::from_fn_with_state;
use axum_server::accept::NoDelayAcceptor;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use insitu_client::Client;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

const MIN_TOKEN_LENGTH: usize = 16;

pub struct ServerConfig {
    pub listen: SocketAddr,
    /// `None` generates one.
    pub token: Option<String>,
    /// The PEM files of the certificate chain and of its key.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// The names that the `Host` header may have, besides `localhost` and IP addresses.
    pub host_names: Vec<String>,
}

impl Default for ServerConfig {
    /// A free loopback port.
    fn default() -> ServerConfig {
        ServerConfig {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            token: None,
            tls: None,
            host_names: Vec::new(),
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
            access: Arc::new(guard::Access {
                token,
                host_names: config.host_names,
                scheme,
            }),
        })
    }

    /// The page's URL. The token is in its fragment, which a browser sends to no server.
    pub fn get_url(&self) -> String {
        let guard::Access {
            token,
            host_names,
            scheme,
        } = &*self.access;
        let named = host_names
            .first()
            .map(|name| format!("{name}:{}", self.address.port()));
        format!(
            "{scheme}://{}/#token={token}",
            named.unwrap_or_else(|| self.address.to_string())
        )
    }

    pub async fn run(self, client: Client) -> io::Result<()> {
        let service = (api::create_router()
            .merge(jaeger::create_router())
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
