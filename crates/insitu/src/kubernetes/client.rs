//! Sends requests to the API server, with the credentials of the pod's service account.

use crate::config::KubernetesTable;
use anyhow::Context;
use axum::body::Body;
use axum::http::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE};
use axum::http::{Request, Response, StatusCode};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

pub const JSON: &str = "application/json";
/// For a response's head, and then for a whole body.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// Ends a watch whose server has vanished.
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(5);
const MAX_RESPONSE_BYTES: usize = 256 << 20;

type HttpClient = Client<HttpsConnector<HttpConnector>, Body>;

pub struct ApiClient {
    config: KubernetesTable,
    /// With the content of `ca.crt` that it trusts.
    http_client: Mutex<Option<(Vec<u8>, HttpClient)>>,
}

/// A response whose status is no success, with what its `Status` object says.
#[derive(Debug, Default, Deserialize, thiserror::Error)]
#[error("the API server answers {code}: {message}")]
#[serde(default)]
pub struct ApiFailure {
    #[serde(skip)]
    pub code: StatusCode,
    pub message: String,
    pub details: FailureDetails,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct FailureDetails {
    pub kind: String,
    pub name: String,
}

fn create_http_client(authorities: &[u8]) -> anyhow::Result<HttpClient> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(authorities) {
        roots.add(certificate?)?;
    }
    #[expect(deprecated, reason = "the agents' transport has no other provider")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_keepalive(Some(KEEPALIVE_PERIOD));
    connector.set_keepalive_interval(Some(KEEPALIVE_PERIOD));
    let builder = HttpsConnectorBuilder::new().with_tls_config(config);
    let connector = (builder.https_or_http().enable_http1()).wrap_connector(connector);
    Ok(Client::builder(TokioExecutor::new()).build(connector))
}

pub async fn read_json<T: DeserializeOwned>(body: Body) -> anyhow::Result<T> {
    let read = axum::body::to_bytes(body, MAX_RESPONSE_BYTES);
    let bytes = timeout(RESPONSE_TIMEOUT, read).await??;
    serde_json::from_slice(&bytes).context("the API server's response is invalid")
}

impl ApiClient {
    pub fn new(config: KubernetesTable) -> ApiClient {
        ApiClient {
            config,
            http_client: Mutex::default(),
        }
    }

    fn get_server_url(&self) -> anyhow::Result<String> {
        if let Some(url) = &self.config.api_server {
            return Ok(url.trim_end_matches('/').to_owned());
        }
        let [host, port] =
            ["KUBERNETES_SERVICE_HOST", "KUBERNETES_SERVICE_PORT"].map(std::env::var);
        let (host, port) = (host.ok().zip(port.ok()))
            .context("the agent runs in no pod, so it needs `kubernetes.api_server`")?;
        Ok(match host.contains(':') {
            true => format!("https://[{host}]:{port}"),
            false => format!("https://{host}:{port}"),
        })
    }

    /// The kubelet replaces both files, so each request reads them.
    async fn read_credential_file(&self, name: &str) -> anyhow::Result<Vec<u8>> {
        let path = self.config.credential_directory.join(name);
        (tokio::fs::read(&path).await).with_context(|| format!("cannot read {}", path.display()))
    }

    async fn get_http_client(&self) -> anyhow::Result<HttpClient> {
        let authorities = self.read_credential_file("ca.crt").await?;
        let mut cached = self.http_client.lock();
        let client = match cached.take().filter(|(known, _)| *known == authorities) {
            Some((_, client)) => client,
            None => create_http_client(&authorities).context("invalid ca.crt")?,
        };
        *cached = Some((authorities, client.clone()));
        Ok(client)
    }

    /// A `POST` of `content`, or else a `GET`. The error is an [`ApiFailure`] if the server has answered.
    pub async fn send_request(
        &self,
        path: &str,
        accept: &str,
        content: Option<serde_json::Value>,
    ) -> anyhow::Result<Body> {
        let url = format!("{}{path}", self.get_server_url()?);
        let token = self.read_credential_file("token").await?;
        let request = Request::builder()
            .uri(url)
            .header(ACCEPT, accept)
            .header(AUTHORIZATION, [b"Bearer ", token.trim_ascii()].concat());
        let request = match content {
            Some(content) => (request.method("POST").header(CONTENT_TYPE, JSON))
                .body(Body::from(content.to_string())),
            None => request.body(Body::empty()),
        };
        let response = self.get_http_client().await?.request(request?);
        let response: Response<_> = timeout(RESPONSE_TIMEOUT, response).await??;
        let (code, body) = (response.status(), Body::new(response.into_body()));
        if code.is_success() {
            return Ok(body);
        }
        let failure = read_json(body).await.unwrap_or_default();
        Err(ApiFailure { code, ..failure }.into())
    }
}
