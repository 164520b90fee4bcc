//! Sign-in by OpenID Connect. docs/guide/sign-in.md has the setup.
//!
//! `routes` leads a browser through `provider`, and leaves a [`Login`] in one of `cookies`. The server stores nothing,
//! so replicas with one credential accept each other's cookies. Each API call maps the login's `groups` again, and gets
//! a client that signs as that person.

mod arguments;
mod cookies;
mod groups;
mod provider;
mod routes;

pub use arguments::SignInArguments;
pub(crate) use routes::{create_router, redirect_to_sign_in};

use crate::error::ApiError;
use crate::guard::Caller;
use axum::http::header::ORIGIN;
use axum::http::{HeaderMap, StatusCode};
use cookies::Cookies;
use groups::GroupMap;
use insitu_client::Client;
use insitu_query::Micros;
use insitu_query::time::{MINUTE, get_current_time};
use insitu_trust::{Delegate, Person, includes_groups};
use lru::LruCache;
use openidconnect::url::{Host, Url};
use parking_lot::Mutex;
use provider::{Login, Provider};
use std::num::NonZeroUsize;
use std::sync::Arc;

const SESSION_COOKIE: &str = "session";
/// Where Grafana forwards a person's ID token. The access token is in `Authorization`.
pub(crate) const ID_TOKEN_HEADER: &str = "x-id-token";
/// How long after a session's end agents accept the further requests of a query that started before it.
const GRACE_PERIOD: Micros = 10 * MINUTE;
const MAX_CACHED_TOKENS: NonZeroUsize = NonZeroUsize::new(1_024).unwrap();

pub(crate) struct SignIn {
    /// The server's own, which only derives those of people.
    client: Client,
    provider: Provider,
    groups: GroupMap,
    /// Where people reach the page. Its path ends with a slash.
    base_url: Url,
    session_lifetime: Micros,
    /// By the whole ID token.
    forwarded_logins: Mutex<LruCache<String, Login>>,
}

impl SignIn {
    /// `arguments` must have an issuer. It does not contact the provider.
    pub fn new(
        arguments: SignInArguments,
        base_url: &str,
        client: Client,
    ) -> Result<SignIn, String> {
        let delegate = get_delegate(&client).map_err(|error| error.message)?;
        let base_url = parse_secure_url("--external-url", &format!("{base_url}/"))?;
        if base_url
            .host_str()
            .is_some_and(|host| ["0.0.0.0", "[::]"].contains(&host))
        {
            return Err(
                "sign-in needs --external-url, to which the provider returns people".into(),
            );
        }
        Ok(SignIn {
            provider: Provider::new(&arguments, join_url(&base_url, routes::CALLBACK_PATH))?,
            groups: GroupMap::new(arguments.oidc_group, delegate.get_groups())?,
            session_lifetime: arguments.oidc_session_lifetime,
            forwarded_logins: Mutex::new(LruCache::new(MAX_CACHED_TOKENS)),
            base_url,
            client,
        })
    }

    pub fn get_base_url(&self) -> &Url {
        &self.base_url
    }

    /// Only warns, since alerts must run while the provider is down.
    pub async fn check_provider(self: Arc<Self>) {
        if let Err(error) = self.provider.fetch_metadata().await {
            crate::print_warning(format_args!("nobody can sign in: {}", error.message));
        }
    }

    /// The person whose session cookie is in `headers`.
    pub fn find_session(&self, headers: &HeaderMap) -> Result<Option<Caller>, ApiError> {
        let Some(login) = self.read_login(headers) else {
            return Ok(None);
        };
        // A browser also attaches the cookie to links from other sites, and to calls from other ports and subdomains.
        let origin = self.base_url.origin().ascii_serialization();
        if headers.get(ORIGIN).is_some_and(|it| *it != origin)
            || (headers.get("sec-fetch-site")).is_some_and(|it| it != "same-origin" && it != "none")
        {
            let message = format!("a session is valid only for calls from {origin}");
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
        self.create_caller(login).map(Some)
    }

    /// The person whose `id_token` another application has forwarded.
    pub async fn verify_forwarded_token(
        &self,
        id_token: &str,
        access_token: Option<&str>,
    ) -> Result<Caller, ApiError> {
        let cached = self.forwarded_logins.lock().get(id_token).cloned();
        if let Some(login) = cached.filter(|login| login.expiry > get_current_time()) {
            return self.create_caller(login);
        }
        let login =
            (self.provider).verify_forwarded_token(id_token, access_token, self.session_lifetime);
        let mut login = login.await?;
        self.groups.retain_mapped(&mut login.groups);
        let caller = self.create_caller(login.clone())?;
        self.forwarded_logins.lock().put(id_token.to_owned(), login);
        Ok(caller)
    }

    fn compute_session_end(&self) -> Micros {
        get_current_time().saturating_add(self.session_lifetime)
    }

    fn read_login(&self, headers: &HeaderMap) -> Option<Login> {
        let login: Login = self
            .open_cookies()
            .ok()?
            .read_value(headers, SESSION_COOKIE)?;
        (login.expiry > get_current_time()).then_some(login)
    }

    /// The key depends on the provider, so no session outlives a change of it.
    fn open_cookies(&self) -> Result<Cookies, ApiError> {
        let purpose = format!("cookies {}", self.provider.format_identity());
        let key = get_delegate(&self.client)?.derive_key(purpose.as_bytes());
        Ok(Cookies::new(&key, self.base_url.scheme() == "https"))
    }

    fn create_caller(&self, login: Login) -> Result<Caller, ApiError> {
        let delegate = get_delegate(&self.client)?;
        let (user, server_groups) = (delegate.format_user(&login.subject), delegate.get_groups());
        // Agents refuse the person's queries, but the alerts' state is the server's own.
        if self.client.has_revocation(&user) {
            let message = format!("user {user:?} is revoked");
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
        let groups = (self.groups).map_groups(&login.groups, server_groups.as_deref());
        if groups.as_ref().is_some_and(Vec::is_empty) {
            let message = format!(
                "{} ({user}) is in no group that may read logs: ask the operator of this server",
                login.display_name
            );
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
        let person = Person {
            subject: login.subject,
            display_name: login.display_name,
            groups,
        };
        let max_expiry = login.expiry.saturating_add(GRACE_PERIOD);
        let signer = delegate.create_signer(person.clone(), max_expiry);
        Ok(Caller {
            client: self.client.clone().with_signer(signer),
            has_server_access: includes_groups(person.groups.as_deref(), server_groups.as_deref()),
            person: Some((user, person)),
        })
    }
}

fn get_delegate(client: &Client) -> Result<Arc<Delegate>, ApiError> {
    let message = "the server's credential cannot sign people in: issue one with `insitu user add NAME --delegate oidc`";
    (client.get_delegate()).ok_or_else(|| ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message))
}

/// `text` is the value of `flag`.
fn parse_secure_url(flag: &str, text: &str) -> Result<Url, String> {
    let url = Url::parse(text).map_err(|error| format!("invalid {flag} {text:?}: {error}"))?;
    let is_loopback = match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    };
    match url.scheme() {
        "https" => Ok(url),
        "http" if is_loopback => Ok(url),
        _ => Err(format!(
            "for sign-in, {flag} must be an https URL, or an http URL on loopback, and not {text:?}"
        )),
    }
}

/// The public URL of the route at `path`.
fn join_url(base_url: &Url, path: &str) -> Url {
    (base_url.join(path.trim_start_matches('/'))).expect("a route's path is a relative URL")
}
