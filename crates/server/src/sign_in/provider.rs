//! Talks to the identity provider. `openidconnect` checks every token, except for its `azp`, `nbf` and age.

use super::{SignInArguments, parse_secure_url};
use crate::error::ApiError;
use crate::http_client::{HttpClient, format_error};
use axum::http::StatusCode;
use futures::future::BoxFuture;
use insitu_query::Micros;
use insitu_query::time::{MINUTE, SECOND, get_current_time};
use insitu_trust::MAX_SUBJECT_BYTES;
use openidconnect::core::*;
use openidconnect::url::Url;
use openidconnect::*;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long the provider's endpoints and keys are reused.
const MAX_METADATA_AGE: Duration = Duration::from_secs(300);
/// The same after a failure, or for a token with an unknown key, as after the provider has rotated its keys.
const MIN_METADATA_AGE: Duration = Duration::from_secs(2);
/// How far the provider's clock may be ahead.
const MAX_CLOCK_SKEW: Micros = MINUTE;
const DEFAULT_SCOPES: [&str; 3] = ["profile", "email", "groups"];

#[derive(Clone, Debug, Deserialize, Serialize)]
struct OtherClaims(Map<String, Value>);

impl AdditionalClaims for OtherClaims {}

type Claims = IdTokenClaims<OtherClaims, CoreGenderClaim>;
type Token = IdToken<
    OtherClaims,
    CoreGenderClaim,
    CoreJweContentEncryptionAlgorithm,
    CoreJwsSigningAlgorithm,
>;
type TokenFields = IdTokenFields<
    OtherClaims,
    EmptyExtraTokenFields,
    CoreGenderClaim,
    CoreJweContentEncryptionAlgorithm,
    CoreJwsSigningAlgorithm,
>;
/// [`CoreClient`] with [`OtherClaims`].
type OidcClient = Client<
    OtherClaims,
    CoreAuthDisplay,
    CoreGenderClaim,
    CoreJweContentEncryptionAlgorithm,
    CoreJsonWebKey,
    CoreAuthPrompt,
    StandardErrorResponse<CoreErrorResponseType>,
    StandardTokenResponse<TokenFields, CoreTokenType>,
    CoreTokenIntrospectionResponse,
    CoreRevocableToken,
    CoreRevocationErrorResponse,
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;
type Metadata = Arc<ProviderMetadataWithLogout>;

/// What the provider has said about a person.
#[derive(Clone, Deserialize, Serialize)]
pub(super) struct Login {
    pub subject: String,
    pub display_name: String,
    /// The provider's.
    pub groups: BTreeSet<String>,
    pub expiry: Micros,
}

/// What only the browser that has started a sign-in can present at its end.
#[derive(Deserialize, Serialize)]
pub(super) struct FlowSecrets {
    nonce: Nonce,
    pkce_verifier: PkceCodeVerifier,
}

pub(super) struct Provider {
    http_client: HttpClient,
    issuer: IssuerUrl,
    client_id: ClientId,
    client_secret: Option<ClientSecret>,
    redirect_url: RedirectUrl,
    groups_claim: String,
    scopes: Vec<String>,
    audiences: Vec<String>,
    /// The time and the result of the last discovery. Its lock makes concurrent calls share one.
    discovery: tokio::sync::Mutex<Option<(Instant, Result<Metadata, String>)>>,
}

impl<'a> AsyncHttpClient<'a> for HttpClient {
    type Error = io::Error;
    type Future = BoxFuture<'a, io::Result<HttpResponse>>;

    fn call(&'a self, request: HttpRequest) -> Self::Future {
        Box::pin(self.send_request(request))
    }
}

impl Provider {
    pub fn new(arguments: &SignInArguments, redirect_url: Url) -> Result<Provider, String> {
        let issuer = arguments.oidc_issuer.clone().unwrap_or_default();
        let uses_tls = parse_secure_url("--oidc-issuer", &issuer)?.scheme() == "https";
        let client_secret = arguments.oidc_client_secret.clone();
        Ok(Provider {
            http_client: HttpClient::new(uses_tls).map_err(|error| {
                format!(
                    "cannot load the system's certificate authorities for --oidc-issuer: {error}"
                )
            })?,
            issuer: IssuerUrl::new(issuer).map_err(|error| error.to_string())?,
            client_id: ClientId::new(arguments.oidc_client_id.clone().unwrap_or_default()),
            client_secret: client_secret
                .filter(|it| !it.is_empty())
                .map(ClientSecret::new),
            redirect_url: RedirectUrl::from_url(redirect_url),
            groups_claim: arguments.oidc_groups_claim.clone(),
            scopes: arguments.oidc_scope.clone(),
            audiences: arguments.oidc_audience.clone(),
            discovery: Default::default(),
        })
    }

    pub fn format_identity(&self) -> String {
        format!("{} {} {}", *self.issuer, *self.client_id, self.groups_claim)
    }

    pub async fn fetch_metadata(&self) -> Result<Metadata, ApiError> {
        self.refresh_metadata(MAX_METADATA_AGE).await
    }

    async fn refresh_metadata(&self, max_age: Duration) -> Result<Metadata, ApiError> {
        let mut discovery = self.discovery.lock().await;
        let is_fresh = |(time, result): &&(Instant, Result<Metadata, String>)| {
            time.elapsed()
                < if result.is_ok() {
                    max_age
                } else {
                    MIN_METADATA_AGE
                }
        };
        let result = match discovery.as_ref().filter(is_fresh) {
            Some((_, result)) => result.clone(),
            None => {
                let result = ProviderMetadataWithLogout::discover_async(
                    self.issuer.clone(),
                    &self.http_client,
                )
                .await;
                let result = result.map(Arc::new).map_err(|error| format_error(&error));
                discovery.insert((Instant::now(), result)).1.clone()
            }
        };
        result.map_err(|cause| {
            let message = format!("cannot discover --oidc-issuer {}: {cause}", *self.issuer);
            ApiError::new(StatusCode::BAD_GATEWAY, message)
        })
    }

    fn create_client(&self, metadata: &Metadata) -> OidcClient {
        let methods = metadata.token_endpoint_auth_methods_supported();
        let auth_type =
            match methods.is_none_or(|it| it.contains(&CoreClientAuthMethod::ClientSecretBasic)) {
                true => AuthType::BasicAuth,
                false => AuthType::RequestBody,
            };
        let (id, secret) = (self.client_id.clone(), self.client_secret.clone());
        OidcClient::from_provider_metadata((**metadata).clone(), id, secret)
            .set_redirect_uri(self.redirect_url.clone())
            .set_auth_type(auth_type)
    }

    /// Returns the provider's page for the browser, and the `state` that it will come back with.
    pub async fn start_flow(&self) -> Result<(Url, String, FlowSecrets), ApiError> {
        let metadata = self.fetch_metadata().await?;
        let mut scopes = Vec::from_iter(self.scopes.iter().cloned().map(Scope::new));
        if scopes.is_empty() {
            let supported = metadata.scopes_supported().into_iter().flatten();
            scopes.extend(
                supported
                    .filter(|it| DEFAULT_SCOPES.contains(&it.as_str()))
                    .cloned(),
            );
        }
        let (challenge, pkce_verifier) = PkceCodeChallenge::new_random_sha256();
        let (url, state, nonce) = (self.create_client(&metadata))
            .authorize_url(
                CoreAuthenticationFlow::AuthorizationCode,
                CsrfToken::new_random,
                Nonce::new_random,
            )
            .add_scopes(scopes)
            .set_pkce_challenge(challenge)
            .url();
        Ok((
            url,
            state.into_secret(),
            FlowSecrets {
                nonce,
                pkce_verifier,
            },
        ))
    }

    pub async fn finish_flow(&self, code: String, secrets: FlowSecrets) -> Result<Login, ApiError> {
        let client = self.create_client(&self.fetch_metadata().await?);
        let request = client.exchange_code(AuthorizationCode::new(code));
        let request = request
            .map_err(create_provider_error)?
            .set_pkce_verifier(secrets.pkce_verifier);
        let response =
            (request.request_async(&self.http_client).await).map_err(create_provider_error)?;
        let token = response.id_token().ok_or_else(|| {
            ApiError::new(
                StatusCode::BAD_GATEWAY,
                "the identity provider has returned no ID token",
            )
        })?;
        let claims = self.verify_token(token, Some(&secrets.nonce)).await?;
        self.create_login(claims, Some(response.access_token().clone()), false)
            .await
    }

    /// Accepts only an `id_token` for one of `--oidc-audience`. The login ends `lifetime` after the provider has stated its
    /// groups, so a token that is older than that needs `access_token` to fetch them again.
    pub async fn verify_forwarded_token(
        &self,
        id_token: &str,
        access_token: Option<&str>,
        lifetime: Micros,
    ) -> Result<Login, ApiError> {
        if self.audiences.is_empty() {
            let message = "a forwarded ID token needs --oidc-audience";
            return Err(ApiError::new(StatusCode::UNAUTHORIZED, message));
        }
        let token: Token = id_token.parse().map_err(create_token_error)?;
        let claims = self.verify_token(&token, None).await?;
        let now = get_current_time();
        let issue_time = claims.issue_time().timestamp_micros().min(now);
        let is_outdated = issue_time.saturating_add(lifetime) <= now;
        let access_token = access_token.map(|token| AccessToken::new(token.to_owned()));
        let mut login = self.create_login(claims, access_token, is_outdated).await?;
        let statement_time = if is_outdated { now } else { issue_time };
        login.expiry = login.expiry.min(statement_time.saturating_add(lifetime));
        Ok(login)
    }

    /// A token without `nonce` is a forwarded one.
    async fn verify_token<'a>(
        &self,
        token: &'a Token,
        nonce: Option<&Nonce>,
    ) -> Result<&'a Claims, ApiError> {
        let verify = |metadata: Metadata| match nonce {
            Some(nonce) => {
                let client = self.create_client(&metadata);
                // The token has come from the provider in exchange for this client's code.
                let verifier = client
                    .id_token_verifier()
                    .set_other_audience_verifier_fn(|_| true);
                token.claims(&verifier, nonce)
            }
            None => {
                let algorithms = metadata.id_token_signing_alg_values_supported();
                let results = self.audiences.iter().map(|audience| {
                    let (id, keys) = (ClientId::new(audience.clone()), metadata.jwks().clone());
                    let verifier =
                        CoreIdTokenVerifier::new_public_client(id, self.issuer.clone(), keys)
                            .set_allowed_algs(algorithms.clone())
                            .set_other_audience_verifier_fn(|_| true);
                    token.claims(&verifier, |_: Option<&Nonce>| Ok(()))
                });
                let is_for_other_audience = |result: &Result<_, _>| {
                    matches!(result, Err(ClaimsVerificationError::InvalidAudience(_)))
                };
                results
                    .min_by_key(is_for_other_audience)
                    .expect("the caller has checked for an audience")
            }
        };
        let mut result = verify(self.fetch_metadata().await?);
        if let Err(ClaimsVerificationError::SignatureVerification(_)) = result {
            result = verify(self.refresh_metadata(MIN_METADATA_AGE).await?);
        }
        let claims = result.map_err(create_token_error)?;
        let is_accepted = |id: &str| match nonce {
            Some(_) => *self.client_id == id,
            None => self.audiences.iter().any(|audience| audience == id),
        };
        // Without `azp`, any of a forwarded token's audiences may be the client that it was issued to.
        let is_for_accepted_client = match claims.authorized_party() {
            Some(party) => is_accepted(party),
            None => nonce.is_some() || claims.audiences().iter().all(|id| is_accepted(id)),
        };
        let start = claims
            .additional_claims()
            .0
            .get("nbf")
            .and_then(Value::as_f64);
        let cause = if !is_for_accepted_client {
            "it was issued to another client"
        } else if start.is_some_and(|seconds| {
            (seconds * SECOND as f64) as Micros > get_current_time() + MAX_CLOCK_SKEW
        }) {
            "its `nbf` lies in the future"
        } else if claims.subject().is_empty() || claims.subject().contains('\0') {
            "its `sub` is empty or has a NUL, so it could not be revoked"
        } else {
            return Ok(claims);
        };
        Err(create_token_error(io::Error::other(cause)))
    }

    /// A provider may list the groups only at its UserInfo endpoint, which takes `access_token`. With `is_outdated`, those
    /// in `claims` do not count.
    async fn create_login(
        &self,
        claims: &Claims,
        access_token: Option<AccessToken>,
        is_outdated: bool,
    ) -> Result<Login, ApiError> {
        let subject = claims.subject();
        if subject.len() > MAX_SUBJECT_BYTES {
            let message = format!("the ID token's `sub` has over {MAX_SUBJECT_BYTES} bytes");
            return Err(ApiError::new(StatusCode::UNAUTHORIZED, message));
        }
        let mut sources = vec![serde_json::to_value(claims).map_err(create_provider_error)?];
        if (is_outdated || find_claim(&sources[0], &self.groups_claim).is_none())
            && let Some(access_token) = access_token
            && let client = self.create_client(&self.fetch_metadata().await?)
            && let Ok(request) = client.user_info(access_token, Some(subject.clone()))
        {
            let response = request.request_async(&self.http_client).await;
            let user_info: UserInfoClaims<OtherClaims, CoreGenderClaim> =
                response.map_err(create_provider_error)?;
            sources.push(serde_json::to_value(user_info).map_err(create_provider_error)?);
        }
        let find = |name: &str| sources.iter().find_map(|source| find_claim(source, name));
        let mut group_sources = sources.iter().skip(is_outdated.into());
        let groups = match group_sources.find_map(|source| find_claim(source, &self.groups_claim)) {
            None if is_outdated => {
                let cause = "it is older than --oidc-session-lifetime, and UserInfo states no groups for the access token in \
                    `Authorization`";
                return Err(create_token_error(io::Error::other(cause)));
            }
            Some(Value::Array(groups)) => groups.as_slice(),
            group => group.map_or(&[][..], std::slice::from_ref),
        };
        let names = ["email", "preferred_username", "name"].into_iter();
        let name = names
            .filter_map(find)
            .find_map(Value::as_str)
            .unwrap_or(subject);
        Ok(Login {
            subject: subject.to_string(),
            display_name: name[..name.floor_char_boundary(MAX_SUBJECT_BYTES)].to_owned(),
            groups: groups
                .iter()
                .filter_map(Value::as_str)
                .map(String::from)
                .collect(),
            expiry: claims.expiration().timestamp_micros(),
        })
    }

    /// The provider's page that ends its own session, if it has one.
    pub async fn find_logout_url(&self) -> Option<Url> {
        let metadata = self.fetch_metadata().await.ok()?;
        let endpoint = metadata
            .additional_metadata()
            .end_session_endpoint
            .clone()?;
        Some(
            LogoutRequest::from(endpoint)
                .set_client_id(self.client_id.clone())
                .http_get_url(),
        )
    }
}

/// The claim `name`, which may itself have dots, as `https://example.com/groups` has, or else that at such a path.
fn find_claim<'a>(claims: &'a Value, name: &str) -> Option<&'a Value> {
    (claims.get(name)).or_else(|| {
        name.split('.')
            .try_fold(claims, |object, key| object.get(key))
    })
}

fn create_provider_error(error: impl std::error::Error + 'static) -> ApiError {
    let message = format!(
        "the call of the identity provider has failed: {}",
        format_error(&error)
    );
    ApiError::new(StatusCode::BAD_GATEWAY, message)
}

fn create_token_error(error: impl std::error::Error + 'static) -> ApiError {
    let message = format!("invalid ID token: {}", format_error(&error));
    ApiError::new(StatusCode::UNAUTHORIZED, message)
}
