//! Posts alerts to one Alertmanager.

use axum::body::Body;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::http::{HeaderValue, Request, Uri};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use percent_encoding::percent_decode_str;
use rustls::{ClientConfig, RootCertStore};
use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const ALERTS_PATH: &str = "/api/v2/alerts";
const SEND_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum AlertmanagerError {
    #[error("--alertmanager takes a URL such as http://localhost:9093")]
    InvalidUrl,
    #[error("cannot load the system's certificate authorities for --alertmanager")]
    Authorities(#[source] std::io::Error),
}

pub struct Alertmanager {
    /// Without the user and the password.
    pub(crate) url: Uri,
    authorization: Option<HeaderValue>,
    client: Client<HttpsConnector<HttpConnector>, Body>,
    pub(crate) failure_count: AtomicU64,
    has_failed: AtomicBool,
}

impl Alertmanager {
    /// `url` is that of its web UI, and may have a user and a password for basic authentication.
    pub fn new(url: &str) -> Result<Alertmanager, AlertmanagerError> {
        let (url, authorization) = parse_url(url).ok_or(AlertmanagerError::InvalidUrl)?;
        #[expect(deprecated, reason = "the agents' transport has no other provider")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let config = config.expect("the provider supports the default versions");
        let config = match url.scheme_str() {
            Some("https") => {
                (config.with_native_roots()).map_err(AlertmanagerError::Authorities)?
            }
            _ => config.with_root_certificates(RootCertStore::empty()),
        };
        let builder = HttpsConnectorBuilder::new().with_tls_config(config.with_no_client_auth());
        let connector = builder.https_or_http().enable_http1().build();
        Ok(Alertmanager {
            url,
            authorization,
            client: Client::builder(TokioExecutor::new()).build(connector),
            failure_count: AtomicU64::new(0),
            has_failed: AtomicBool::new(false),
        })
    }

    /// `body` is a JSON list. A failure is counted, and printed if it is the first after a success.
    pub(crate) async fn send_alerts(self: Arc<Self>, body: String) {
        let result = tokio::time::timeout(SEND_TIMEOUT, self.post_body(body)).await;
        let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) else {
            return self.has_failed.store(false, Relaxed);
        };
        self.failure_count.fetch_add(1, Relaxed);
        if !self.has_failed.swap(true, Relaxed) {
            let causes =
                std::iter::successors(Some(&*error as &dyn Error), |error| (*error).source());
            let cause = Vec::from_iter(causes.map(ToString::to_string)).join(": ");
            crate::print_warning(format_args!("cannot send alerts to {}: {cause}", self.url));
        }
    }

    async fn post_body(&self, body: String) -> Result<(), Box<dyn Error + Send + Sync>> {
        let mut request = Request::post(&self.url).header(CONTENT_TYPE, "application/json");
        if let Some(value) = &self.authorization {
            request = request.header(AUTHORIZATION, value);
        }
        let response = self.client.request(request.body(Body::from(body))?).await?;
        let status = response.status();
        let text =
            axum::body::to_bytes(Body::new(response.into_body()), MAX_RESPONSE_BYTES).await?;
        match status.is_success() {
            true => Ok(()),
            false => Err(format!("{status} {:?}", String::from_utf8_lossy(&text)).into()),
        }
    }
}

/// The URL to post to, and the value of the `Authorization` header.
fn parse_url(text: &str) -> Option<(Uri, Option<HeaderValue>)> {
    let url = text.parse::<Uri>().ok()?;
    let scheme = (url.scheme_str()).filter(|scheme| matches!(*scheme, "http" | "https"))?;
    let authority = url.authority()?.as_str();
    let (authorization, host) = match authority.rsplit_once('@') {
        Some((user, host)) => {
            let encoded = BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(user)));
            (Some(format!("Basic {encoded}").parse().ok()?), host)
        }
        None => (None, authority),
    };
    let prefix = url
        .path()
        .trim_end_matches('/')
        .trim_end_matches(ALERTS_PATH);
    let url = format!("{scheme}://{host}{prefix}{ALERTS_PATH}")
        .parse()
        .ok()?;
    Some((url, authorization))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_keeps_its_prefix_and_loses_its_password() {
        let (url, authorization) =
            parse_url("https://user:p%40ss@localhost:9093/alerting/").unwrap();
        assert_eq!(url, "https://localhost:9093/alerting/api/v2/alerts");
        assert_eq!(authorization.unwrap(), "Basic dXNlcjpwQHNz");
        let (url, _) = parse_url("http://localhost/api/v2/alerts").unwrap();
        assert_eq!(url, "http://localhost/api/v2/alerts");
        assert!(parse_url("localhost:9093").is_none());
    }
}
