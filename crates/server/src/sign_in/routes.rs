//! The redirects of a browser's sign-in and sign-out.

use super::provider::FlowSecrets;
use super::{SESSION_COOKIE, SignIn, join_url};
use crate::error::ApiError;
use axum::extract::{Query, RawQuery, Request, State};
use axum::http::header::{CACHE_CONTROL, SET_COOKIE};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{AppendHeaders, IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use insitu_query::Micros;
use insitu_query::time::MINUTE;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::sync::Arc;

const SIGN_IN_PATH: &str = "/auth/sign-in";
pub(super) const CALLBACK_PATH: &str = "/auth/callback";
const SIGNED_OUT_PATH: &str = "/auth/signed-out";
/// How long a person may stay on the provider's pages.
const FLOW_LIFETIME: Micros = 15 * MINUTE;

/// A sign-in in progress. Its cookie is named after its `state`, so each tab has its own.
#[derive(Deserialize, Serialize)]
struct Flow {
    secrets: FlowSecrets,
    /// The query string of the link that the person has opened.
    page_query: Option<String>,
}

#[derive(Deserialize)]
struct CallbackParameters {
    #[serde(default)]
    state: String,
    code: Option<String>,
    error: Option<String>,
}

/// An error as plain text, since a person reads it.
struct PageError(ApiError);

impl From<ApiError> for PageError {
    fn from(error: ApiError) -> PageError {
        PageError(error)
    }
}

impl IntoResponse for PageError {
    fn into_response(self) -> Response {
        let text = format!("You are not signed in: {}\n", self.0.message);
        (self.0.status, text).into_response()
    }
}

pub(crate) fn create_router(sign_in: Arc<SignIn>) -> Router {
    Router::new()
        .route(SIGN_IN_PATH, get(start_sign_in))
        .route(CALLBACK_PATH, get(finish_sign_in))
        .route("/auth/sign-out", post(sign_out))
        .route(
            SIGNED_OUT_PATH,
            get("You are signed out of insitu, but not of the identity provider.\n"),
        )
        .with_state(sign_in)
}

/// Serves the page only within a session. The detour over the public URL puts the cookies on the callback's host.
pub(crate) async fn redirect_to_sign_in(
    State(sign_in): State<Arc<SignIn>>,
    request: Request,
    next: Next,
) -> Response {
    if request.uri().path() != "/" || sign_in.read_login(request.headers()).is_some() {
        return next.run(request).await;
    }
    let mut url = join_url(&sign_in.base_url, SIGN_IN_PATH);
    url.set_query(request.uri().query());
    attach_cookies(Vec::new(), Redirect::to(url.as_str()))
}

async fn start_sign_in(
    State(sign_in): State<Arc<SignIn>>,
    RawQuery(page_query): RawQuery,
) -> Result<Response, PageError> {
    let (url, state, secrets) = sign_in.provider.start_flow().await?;
    let flow = Flow {
        secrets,
        page_query,
    };
    let stored =
        (sign_in.open_cookies()?).store_value(&format_flow_name(&state), &flow, FLOW_LIFETIME);
    Ok(attach_cookies(stored, Redirect::to(url.as_str())))
}

async fn finish_sign_in(
    State(sign_in): State<Arc<SignIn>>,
    Query(parameters): Query<CallbackParameters>,
    headers: HeaderMap,
) -> Result<Response, PageError> {
    let (cookies, flow_name) = (sign_in.open_cookies()?, format_flow_name(&parameters.state));
    let flow: Flow = cookies.read_value(&headers, &flow_name).ok_or_else(|| {
        ApiError::bad_request(
            "this sign-in has expired, or the browser refuses cookies. Open your link again.",
        )
    })?;
    let start_session = async {
        let code = parameters.code.ok_or_else(|| {
            let error = parameters.error.unwrap_or_default();
            let message = format!("the identity provider has answered {error:?}");
            ApiError::new(StatusCode::FORBIDDEN, message)
        })?;
        let mut login = sign_in.provider.finish_flow(code, flow.secrets).await?;
        login.expiry = sign_in.compute_session_end();
        let provider_groups = login.groups.clone();
        sign_in.groups.retain_mapped(&mut login.groups);
        sign_in.create_caller(login.clone()).map_err(|mut error| {
            error.message +=
                &format!(". The identity provider lists the groups {provider_groups:?}.");
            error
        })?;
        let stored = cookies.store_value(SESSION_COOKIE, &login, sign_in.session_lifetime);
        let mut url = sign_in.base_url.clone();
        url.set_query(flow.page_query.as_deref());
        Ok::<_, PageError>(attach_cookies(stored, Redirect::to(url.as_str())))
    };
    let removed = cookies.remove_value(&headers, &flow_name);
    Ok(attach_cookies(removed, start_session.await))
}

/// Returns the URL that the page goes to.
async fn sign_out(
    State(sign_in): State<Arc<SignIn>>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let removed = sign_in
        .open_cookies()?
        .remove_value(&headers, SESSION_COOKIE);
    let url = sign_in.provider.find_logout_url().await;
    let url = url.unwrap_or_else(|| join_url(&sign_in.base_url, SIGNED_OUT_PATH));
    Ok(attach_cookies(
        removed,
        Json(json!({ "url": url.as_str() })),
    ))
}

fn format_flow_name(state: &str) -> String {
    format!("flow-{state}")
}

fn attach_cookies(set_cookies: Vec<String>, response: impl IntoResponse) -> Response {
    let headers = AppendHeaders(set_cookies.into_iter().map(|value| (SET_COOKIE, value)));
    (headers, [(CACHE_CONTROL, "no-store")], response).into_response()
}
