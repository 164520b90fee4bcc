//! Posts alerts to one Alertmanager.

use crate::http_client::{HttpClient, format_error};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::http::{HeaderValue, Request, Uri};
use base64::prelude::{BASE64_STANDARD, Engine};
use percent_encoding::percent_decode_str;
use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

const ALERTS_PATH: &str = "/api/v2/alerts";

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
    client: HttpClient,
    pub(crate) failure_count: AtomicU64,
    has_failed: AtomicBool,
}

impl Alertmanager {
    /// `url` is that of its web UI, and may have a user and a password for basic authentication.
    pub fn new(url: &str) -> Result<Alertmanager, AlertmanagerError> {
        let (url, authorization) = parse_url(url).ok_or(AlertmanagerError::InvalidUrl)?;
        let client = HttpClient::new(url.scheme_str() == Some("https"));
        Ok(Alertmanager {
            url,
            authorization,
            client: client.map_err(AlertmanagerError::Authorities)?,
            failure_count: AtomicU64::new(0),
            has_failed: AtomicBool::new(false),
        })
    }

    /// `body` is a JSON list. A failure is counted, and printed if it is the first after a success.
    pub(crate) async fn send_alerts(self: Arc<Self>, body: String) {
        let Err(error) = self.post_body(body).await else {
            return self.has_failed.store(false, Relaxed);
        };
        self.failure_count.fetch_add(1, Relaxed);
        if !self.has_failed.swap(true, Relaxed) {
            let cause = format_error(&*error);
            crate::print_warning(format_args!("cannot send alerts to {}: {cause}", self.url));
        }
    }

    async fn post_body(&self, body: String) -> Result<(), Box<dyn Error + Send + Sync>> {
        let mut request = Request::post(&self.url).header(CONTENT_TYPE, "application/json");
        if let Some(value) = &self.authorization {
            request = request.header(AUTHORIZATION, value);
        }
        let response = self.client.send_request(request.body(body.into())?).await?;
        let (status, text) = (response.status(), response.into_body());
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
