//! Decides which HTTP requests may use the user's credentials.

use crate::error::ApiError;
use axum::extract::{Request, State};
use axum::http::header::{
    AUTHORIZATION, CONTENT_SECURITY_POLICY, HOST, ORIGIN, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::Response;
use std::net::IpAddr;
use std::sync::Arc;
use subtle::ConstantTimeEq;

/// The page may load and contact only its own origin, and runs no inline script.
const POLICY: &str =
    "default-src 'self'; img-src 'self' data:; base-uri 'none'; frame-ancestors 'none'";

pub(crate) struct Access {
    pub token: String,
    pub host_names: Vec<String>,
    pub scheme: &'static str,
}

impl Access {
    fn has_host_name(&self, host: &str) -> bool {
        self.host_names
            .iter()
            .any(|name| name.eq_ignore_ascii_case(host))
    }
}

/// Refuses a host name that was not configured, which is how DNS rebinding shows, and calls from other sites.
pub(crate) async fn check_host_and_origin(
    State(access): State<Arc<Access>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let host_header = request
        .headers()
        .get(HOST)
        .and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let authority = request.uri().authority().cloned().or(host_header);
    let authority = authority
        .ok_or_else(|| ApiError::new(StatusCode::BAD_REQUEST, "the Host header is missing"))?;
    let host = authority.host();
    let is_address = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    if !is_address && !host.eq_ignore_ascii_case("localhost") && !access.has_host_name(host) {
        return Err(ApiError::new(
            StatusCode::FORBIDDEN,
            format!("host {host:?} is not allowed: see --host-name"),
        ));
    }
    if let Some(origin) = request.headers().get(ORIGIN)
        && *origin != format!("{}://{authority}", access.scheme)
        // A reverse proxy changes the scheme, the port or the `Host` header, but the page keeps its public name.
        && !Uri::try_from(origin.as_bytes()).is_ok_and(|uri| uri.host().is_some_and(|host| access.has_host_name(host)))
    {
        return Err(ApiError::new(
            StatusCode::FORBIDDEN,
            format!("origin {origin:?} is not allowed: see --host-name"),
        ));
    }
    let mut response = next.run(request).await;
    for (name, value) in [
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "no-referrer"),
    ] {
        response
            .headers_mut()
            .insert(name, HeaderValue::from_static(value));
    }
    Ok(response)
}

pub(crate) async fn check_token(
    State(access): State<Arc<Access>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let header = request
        .headers()
        .get(AUTHORIZATION)
        .and_then(|value| value.to_str().ok()?.split_once(' '));
    let is_valid = header.is_some_and(|(scheme, token)| {
        scheme.eq_ignore_ascii_case("bearer")
            && bool::from(token.trim().as_bytes().ct_eq(access.token.as_bytes()))
    });
    if !is_valid {
        let message = "missing or wrong token: open the URL that `insitu serve` printed, or send `Authorization: Bearer TOKEN`";
        return Err(ApiError::new(StatusCode::UNAUTHORIZED, message));
    }
    Ok(next.run(request).await)
}
