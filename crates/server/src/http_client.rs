//! The client with which the server calls Alertmanager and the identity provider. It follows no redirect.

use axum::body::Body;
use axum::http::{Request, Response};
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use rustls::{ClientConfig, RootCertStore};
use std::error::Error;
use std::io;
use std::sync::Arc;
use std::time::Duration;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct HttpClient(Client<HttpsConnector<HttpConnector>, Body>);

impl HttpClient {
    /// With `uses_tls`, it trusts the system's certificate authorities and refuses plain HTTP.
    pub fn new(uses_tls: bool) -> io::Result<HttpClient> {
        #[expect(deprecated, reason = "the agents' transport has no other provider")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let config = config.expect("the provider supports the default versions");
        let config = match uses_tls {
            true => config.with_native_roots()?,
            false => config.with_root_certificates(RootCertStore::empty()),
        };
        let builder = HttpsConnectorBuilder::new().with_tls_config(config.with_no_client_auth());
        let builder = match uses_tls {
            true => builder.https_only(),
            false => builder.https_or_http(),
        };
        let connector = builder.enable_http1().build();
        Ok(HttpClient(
            Client::builder(TokioExecutor::new()).build(connector),
        ))
    }

    pub async fn send_request(&self, request: Request<Vec<u8>>) -> io::Result<Response<Vec<u8>>> {
        let exchange = async {
            let response = self.0.request(request.map(Body::from)).await;
            let (parts, body) = response.map_err(io::Error::other)?.into_parts();
            let body = axum::body::to_bytes(Body::new(body), MAX_RESPONSE_BYTES).await;
            Ok(Response::from_parts(
                parts,
                body.map_err(io::Error::other)?.into(),
            ))
        };
        tokio::time::timeout(REQUEST_TIMEOUT, exchange).await?
    }
}

/// `error` with all its sources.
pub(crate) fn format_error(error: &(dyn Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |error| (*error).source());
    Vec::from_iter(causes.map(ToString::to_string)).join(": ")
}
