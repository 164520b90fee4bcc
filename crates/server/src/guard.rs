//! Decides which HTTP requests may run queries, and as whom.

use crate::connections::Connection;
use crate::error::ApiError;
use crate::request_limits::RequestLimits;
use crate::sign_in::{ID_TOKEN_HEADER, SignIn};
use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::{
    AUTHORIZATION, CACHE_CONTROL, CONTENT_SECURITY_POLICY, HOST, ORIGIN, REFERRER_POLICY,
    X_CONTENT_TYPE_OPTIONS,
};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use insitu_client::Client;
use insitu_trust::Person;
use std::net::IpAddr;
use std::sync::Arc;
use subtle::ConstantTimeEq;
use tower_service::Service;

/// The page may load and contact only its own origin, and runs no inline script.
const POLICY: &str =
    "default-src 'self'; img-src 'self' data:; base-uri 'none'; frame-ancestors 'none'";
/// Marks a 401 that the page resolves by loading again.
const SIGN_IN_HEADER: &str = "insitu-sign-in";

/// Who has made an API call. Each handler finds it in the request's extensions.
#[derive(Clone)]
pub(crate) struct Caller {
    pub client: Client,
    /// With their user name. `None` is a holder of the token.
    pub person: Option<(String, Person)>,
    /// Whether the caller may see what the server's own queries have found.
    pub has_server_access: bool,
}

pub(crate) struct Access {
    /// Has the server's own access.
    pub client: Client,
    pub token: Option<String>,
    pub sign_in: Option<Arc<SignIn>>,
    pub host_names: Vec<String>,
    pub scheme: &'static str,
    pub limits: Arc<RequestLimits>,
}

impl Access {
    fn has_host_name(&self, host: &str) -> bool {
        self.host_names
            .iter()
            .any(|name| name.eq_ignore_ascii_case(host))
    }

    /// A person outranks the token, whose access may be wider.
    async fn authenticate_caller(&self, headers: &HeaderMap) -> Result<Caller, ApiError> {
        let bearer_token = (headers.get(AUTHORIZATION))
            .and_then(|value| value.to_str().ok()?.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .map(|(_, token)| token.trim());
        let has_token = (bearer_token.zip(self.token.as_ref()))
            .is_some_and(|(token, expected)| token.as_bytes().ct_eq(expected.as_bytes()).into());
        if let Some(sign_in) = &self.sign_in {
            if let Some(id_token) = headers.get(ID_TOKEN_HEADER) {
                let id_token = id_token.to_str().unwrap_or_default();
                let access_token = bearer_token.filter(|_| !has_token);
                return sign_in.verify_forwarded_token(id_token, access_token).await;
            }
            if let Some(caller) = sign_in.find_session(headers)? {
                return Ok(caller);
            }
        }
        if has_token {
            return Ok(Caller {
                client: self.client.clone(),
                person: None,
                has_server_access: true,
            });
        }
        let message = match self.sign_in {
            Some(_) => {
                "not signed in: open the server's page in a browser, or send `Authorization: Bearer TOKEN` if it has a --token"
            }
            None => {
                "missing or wrong token: open the URL that `insitu serve` printed, or send `Authorization: Bearer TOKEN`"
            }
        };
        Err(ApiError::new(StatusCode::UNAUTHORIZED, message))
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

/// Runs `request` on the routes of `api`, whose only client is thus the caller's.
pub(crate) async fn call_api(
    State((access, api)): State<(Arc<Access>, Router<Client>)>,
    mut request: Request,
) -> Result<Response, Response> {
    let caller = access.authenticate_caller(request.headers()).await;
    let caller = caller.map_err(|error| {
        let can_sign_in = access.sign_in.is_some() && error.status == StatusCode::UNAUTHORIZED;
        (can_sign_in.then_some([(SIGN_IN_HEADER, "required")]), error).into_response()
    })?;
    let mut api = api.with_state(caller.client.clone());
    let user = caller.person.as_ref().map(|(user, _)| user.clone());
    request.extensions_mut().insert(caller);
    let activity = (request.extensions().get::<Arc<Connection>>()).map(Connection::start_activity);
    let handler = async move { api.call(request).await.into_response() };
    let mut response = (access.limits.run_request(user, activity, handler).await).into_response();
    // A proxy must not give one caller's result to another.
    (response.headers_mut()).insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(response)
}
