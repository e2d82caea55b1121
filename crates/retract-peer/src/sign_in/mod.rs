//! Signing in. Each server is a small OAuth server for the editor, for codes with PKCE, in front of the firm's provider.
//!
//! `/oauth/authorize` sends the browser to the provider, `/oauth/callback` takes the provider's word, and `/oauth/token`
//! gives an ordinary token for the code. No server keeps anything between these steps.

mod provider;
mod sealing;

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{RawQuery, Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{Html, IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use retract_api::Code;
use retract_service::{Failure, Service};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;

pub use self::provider::Oidc;
pub(crate) use self::provider::Provider;
use self::provider::Secrets;
use self::sealing::Sealed;
use crate::Shell;
use crate::access::Claims;

/// The only client.
const EDITOR: &str = "editor";
const STATE_BYTES: usize = 1_000;
const FORM_BYTES: usize = 64 << 10;
const FORM_WAIT: Duration = Duration::from_secs(10);

/// What the editor asks for.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Asked {
    client_id: String,
    redirect_uri: String,
    response_type: String,
    code_challenge: String,
    code_challenge_method: String,
    state: Option<String>,
    /// With `none`, nobody is watching, so a failure goes back to the editor.
    prompt: Option<String>,
}

/// The `state` that the provider gets.
#[derive(Serialize, Deserialize)]
struct Visit(Asked, Secrets);

impl Sealed for Visit {
    const KIND: &str = "state";
    const LIFE: Duration = Duration::from_secs(15 * 60);
}

/// The code that the editor gets. Claims are signed the same way each time, so it always gives the same token.
#[derive(Serialize, Deserialize)]
struct Grant {
    claims: Claims,
    redirect_uri: String,
    code_challenge: String,
}

impl Sealed for Grant {
    const KIND: &str = "code";
    const LIFE: Duration = Duration::from_secs(60);
}

#[derive(Clone)]
struct Server {
    provider: Arc<Provider>,
    shell: Shell,
    service: Service,
}

pub fn routes(provider: Option<Arc<Provider>>, shell: Shell, service: Service) -> Router {
    let Some(provider) = provider else {
        let unset = Failure::new(Code::NotFound, "this peer has no oidc-issuer, so nobody signs in here; use a token");
        return Router::new().route("/oauth/{step}", axum::routing::any(async move |headers| explain(unset, &headers)));
    };
    let never_stored = async |mut response: Response| {
        response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
        response
    };
    let authorize = async |State(server): State<Server>, RawQuery(query), headers: HeaderMap| {
        server.authorize(query).await.unwrap_or_else(|failure| explain(failure, &headers))
    };
    let callback = async |State(server): State<Server>, RawQuery(query), headers: HeaderMap| {
        server.callback(query, &headers).await.unwrap_or_else(|failure| explain(failure, &headers))
    };
    Router::new()
        .route("/oauth/authorize", get(authorize))
        .route("/oauth/callback", get(callback))
        .route("/oauth/token", post(token))
        .route_layer(axum::middleware::map_response(never_stored))
        .with_state(Server { provider, shell, service })
}

fn parse<T: DeserializeOwned>(query: Option<String>) -> Result<T, Failure> {
    serde_urlencoded::from_str(&query.unwrap_or_default())
        .map_err(|it| Failure::bad(format!("the query is not valid: {it}")))
}

/// A page for a browser, and the API's form of error for anyone else.
fn explain(failure: Failure, headers: &HeaderMap) -> Response {
    let wants_page =
        headers.get(header::ACCEPT).and_then(|it| it.to_str().ok()).is_some_and(|it| it.contains("text/html"));
    if !wants_page {
        return retract_service::IntoResponse::into_response(failure).map(Body::new);
    }
    let cause = failure.0.message.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    let page = format!(
        "<!doctype html><html lang=en><meta charset=utf-8><meta name=viewport content='width=device-width'>\
         <title>Sign in · Retract</title><body style='font: 16px/1.5 system-ui; max-width: 36em; margin: 15vh auto; padding: 1em'>\
         <main><h1>You could not be signed in</h1><p role=alert>The cause: {cause}.</p><p><a href='../'>Back to Retract</a></main>"
    );
    (StatusCode::from_u16(failure.code().status()).expect("every code has a valid status"), Html(page)).into_response()
}

impl Asked {
    fn send_back(&self, fields: &[(&str, &str)]) -> Response {
        let fields = Vec::from_iter(fields.iter().copied().chain(self.state.as_deref().map(|state| ("state", state))));
        let query = serde_urlencoded::to_string(fields).expect("they are pairs of text");
        Redirect::to(&format!("{}?{query}", self.redirect_uri)).into_response()
    }
}

impl Server {
    fn now_ms(&self) -> u64 {
        self.shell.now().unix_ms
    }

    fn check(&self, asked: &Asked) -> Result<(), Failure> {
        let is_ours = |url: &str| {
            let is_its =
                |node: &retract_sync::Node, it: &retract_sync::Member| node.url_for_clients(it.id()) == Some(url);
            self.provider.settings.url.as_deref() == Some(url)
                || self.shell.peek(|node| node.members().any(|it| !it.is_laptop() && is_its(node, it)))
        };
        let is_digest = URL_SAFE_NO_PAD.decode(&asked.code_challenge).is_ok_and(|digest| digest.len() == 32);
        Err(Failure::bad(if asked.client_id != EDITOR {
            "`client_id` must be `editor`"
        } else if !asked.redirect_uri.strip_suffix('/').is_some_and(|url| !url.is_empty() && is_ours(url)) {
            "`redirect_uri` must be `/` at a server's `url`, or at `oidc-url`; open the editor at one of those"
        } else if asked.response_type != "code" || asked.code_challenge_method != "S256" || !is_digest {
            "this server gives only a `code`, for a `code_challenge` by the method S256"
        } else if asked.state.as_ref().is_some_and(|state| state.len() > STATE_BYTES) {
            "`state` is too long"
        } else if !matches!(asked.prompt.as_deref(), None | Some("none" | "login")) {
            "`prompt` must be `none` or `login`"
        } else {
            return Ok(());
        }))
    }

    async fn authorize(&self, query: Option<String>) -> Result<Response, Failure> {
        let (asked, provider) = (parse::<Asked>(query)?, &self.provider);
        self.check(&asked)?;
        self.shell.peek(|node| node.check_has_register())?;
        let home = provider.settings.url.as_ref().unwrap_or(&self.shell.profile().url);
        let visit = Visit(asked, Secrets::new(format!("{home}/oauth/callback"))?);
        let state = provider.sealer.seal(&visit, self.now_ms());
        Ok(Redirect::to(provider.url_for(&visit.1, state, visit.0.prompt.as_deref()).await?.as_str()).into_response())
    }

    async fn callback(&self, query: Option<String>, headers: &HeaderMap) -> Result<Response, Failure> {
        #[derive(Default, Deserialize)]
        #[serde(default)]
        struct Answer {
            state: String,
            code: Option<String>,
            error: String,
            error_description: String,
        }
        let (Answer { state, code, error, error_description }, sealer) = (parse(query)?, &self.provider.sealer);
        let stale = || Failure::bad("this sign-in is not one of this cluster's, or took over 15 minutes; start again");
        let Visit(asked, secrets) = sealer.open(&state, self.now_ms()).ok_or_else(stale)?;
        let signed_in = async {
            let refused = format!("the provider refused: {error:.100} {error_description:.300}");
            let code = code.ok_or_else(|| Failure::new(Code::Forbidden, refused.trim_end()))?;
            let identity = self.provider.identify(secrets, code).await;
            let identity = identity.inspect_err(|it| tracing::warn!(cause = it.0.message, "a sign-in failed"));
            self.service.sign_in(identity, headers).await
        };
        match signed_in.await {
            Ok(claims) => {
                let (redirect_uri, code_challenge) = (asked.redirect_uri.clone(), asked.code_challenge.clone());
                let code = sealer.seal(&Grant { claims, redirect_uri, code_challenge }, self.now_ms());
                Ok(asked.send_back(&[("code", &code)]))
            }
            Err(failure) if asked.prompt.as_deref() == Some("none") => {
                Ok(asked.send_back(&[("error", "login_required"), ("error_description", &failure.0.message)]))
            }
            Err(failure) => Err(failure),
        }
    }

    /// A refusal is OAuth's name for it, and its cause.
    async fn exchange(&self, body: Body) -> Result<serde_json::Value, (&'static str, String)> {
        #[derive(Deserialize)]
        struct Form {
            grant_type: String,
            client_id: String,
            code: String,
            code_verifier: String,
            redirect_uri: Option<String>,
        }
        let body = tokio::time::timeout(FORM_WAIT, axum::body::to_bytes(body, FORM_BYTES)).await;
        let body = body.ok().and_then(Result::ok).ok_or(("invalid_request", "the form did not arrive whole".into()))?;
        let form: Form = serde_urlencoded::from_bytes(&body).map_err(|error| ("invalid_request", error.to_string()))?;
        if form.grant_type != "authorization_code" {
            return Err(("unsupported_grant_type", "`grant_type` must be `authorization_code`".into()));
        }
        if form.client_id != EDITOR {
            return Err(("invalid_client", "`client_id` must be `editor`".into()));
        }
        let digest = URL_SAFE_NO_PAD.encode(ring::digest::digest(&ring::digest::SHA256, form.code_verifier.as_bytes()));
        let is_its = |grant: &Grant| {
            grant.code_challenge == digest && form.redirect_uri.as_ref().is_none_or(|uri| *uri == grant.redirect_uri)
        };
        let stale = || ("invalid_grant", "this code is over a minute old, or was made for another request".into());
        let Grant { claims, .. } =
            self.provider.sealer.open(&form.code, self.now_ms()).filter(is_its).ok_or_else(stale)?;
        let gate = self.shell.gate();
        gate.recheck(&claims, self.now_ms()).map_err(|denied| ("invalid_grant", denied.to_string()))?;
        let expires_in = claims.expires_ms.saturating_sub(self.now_ms()) / 1_000;
        Ok(json!({"access_token": gate.sign(&claims), "token_type": "Bearer", "expires_in": expires_in}))
    }
}

async fn token(State(server): State<Server>, request: Request) -> Response {
    match server.exchange(request.into_body()).await {
        Ok(token) => Json(token).into_response(),
        Err((error, cause)) => {
            (StatusCode::BAD_REQUEST, Json(json!({"error": error, "error_description": cause}))).into_response()
        }
    }
}
