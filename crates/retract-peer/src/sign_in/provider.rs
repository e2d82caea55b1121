//! The firm's OpenID Connect provider, as its client sees it.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use openidconnect::core::{CoreAuthenticationFlow, CoreClient, CoreClientAuthMethod, CoreProviderMetadata};
use openidconnect::url::Url;
use openidconnect::{
    AuthType, AuthorizationCode, ClientId, ClientSecret, CsrfToken, EndpointMaybeSet, EndpointNotSet, EndpointSet,
    HttpRequest, HttpResponse, IssuerUrl, Nonce, OAuth2TokenResponse, PkceCodeChallenge, PkceCodeVerifier, RedirectUrl,
    Scope, TokenResponse, http,
};
use retract_api::Code;
use retract_service::{Failure, Identity};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::sealing::Sealer;
use crate::access::Credential;

const PATIENCE: Duration = Duration::from_secs(10);
const MOST_REPLY_BYTES: usize = 1 << 20;
/// How long what the provider said of itself, or its silence, is gone by. Strangers can then not have it flooded.
const FRESH: Duration = Duration::from_secs(1);

type Client =
    CoreClient<EndpointSet, EndpointNotSet, EndpointNotSet, EndpointNotSet, EndpointMaybeSet, EndpointMaybeSet>;

/// The settings whose names start with `oidc-`.
#[derive(Clone)]
pub struct Oidc {
    pub issuer: String,
    pub client_id: String,
    pub secret_file: PathBuf,
    pub author_claim: String,
    pub scopes: Vec<String>,
    pub groups_claim: String,
    pub admin_group: Option<String>,
    /// Of a token.
    pub life: Duration,
    /// The firm's one address, if it is not this peer's.
    pub url: Option<String>,
}

/// What ties the provider's answer to one visit.
#[derive(Serialize, Deserialize)]
pub struct Secrets {
    callback: RedirectUrl,
    nonce: Nonce,
    verifier: PkceCodeVerifier,
}

impl Secrets {
    pub fn new(callback: String) -> Result<Self, Failure> {
        let callback = RedirectUrl::new(callback).map_err(|error| trouble("this peer's `url` is no URL", &error))?;
        Ok(Self { callback, nonce: Nonce::new_random(), verifier: PkceCodeChallenge::new_random_sha256().1 })
    }
}

pub struct Provider {
    pub settings: Oidc,
    pub sealer: Sealer,
    issuer: IssuerUrl,
    secret: Mutex<ClientSecret>,
    http: reqwest::Client,
    discovered: tokio::sync::Mutex<Option<(Instant, Result<CoreProviderMetadata, Failure>)>>,
}

fn is_safe(url: &Url) -> bool {
    let is_own = |host: &str| {
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    };
    url.scheme() == "https" || (url.scheme() == "http" && url.host_str().is_some_and(is_own))
}

fn read_secret(settings: &Oidc) -> Result<ClientSecret, String> {
    let path = settings.secret_file.display();
    let text =
        std::fs::read_to_string(&settings.secret_file).map_err(|error| format!("cannot read {path}: {error}"))?;
    match text.trim_start_matches('\u{feff}').trim() {
        "" => Err(format!("oidc-secret-file {path} is empty")),
        secret => Ok(ClientSecret::new(secret.to_owned())),
    }
}

/// With every cause, since whoever reads it has a setting to find.
fn trouble(what: &str, error: &(dyn std::error::Error + 'static)) -> Failure {
    let causes =
        std::iter::successors(Some(error), |error| error.source()).map(|it| format!(": {:.300}", it.to_string()));
    Failure::new(Code::Unavailable, format!("{what}{}", String::from_iter(causes)))
}

/// By its whole name, or else by a path such as `realm_access.roles`.
fn claim<'a>(claims: &'a Value, name: &str) -> Option<&'a Value> {
    claims
        .get(name)
        .or_else(|| name.split('.').try_fold(claims, |value, part| value.get(part)))
        .filter(|it| !it.is_null())
}

impl Provider {
    /// Asks the provider nothing, so a peer starts while that is down.
    pub fn new(settings: Oidc, credential: &Credential) -> Result<Self, String> {
        let Credential::Cluster(key) = credential else { return Err("only a server signs people in".into()) };
        let issuer = IssuerUrl::new(settings.issuer.clone()).ok().filter(|issuer| is_safe(issuer.url()));
        let issuer = issuer.ok_or("oidc-issuer must be an https:// URL, or an http:// one on loopback")?;
        let http = retract_client::http_client(issuer.url().scheme() == "https").map_err(|error| error.to_string())?;
        let (secret, sealer) = (read_secret(&settings)?.into(), Sealer::new(key.sign_in_key()));
        Ok(Self { settings, sealer, issuer, secret, http, discovered: Default::default() })
    }

    pub fn reload(&self) -> Result<(), String> {
        read_secret(&self.settings).map(|new| *self.secret.lock().expect("no holder of the lock panics") = new)
    }

    fn fetch(&self, request: HttpRequest) -> impl Future<Output = std::io::Result<HttpResponse>> + Send + use<> {
        let client = self.http.clone();
        async move {
            let mut request = reqwest::Request::try_from(request).map_err(std::io::Error::other)?;
            if !is_safe(request.url()) {
                return Err(std::io::Error::other(format!("{} is not HTTPS", request.url())));
            }
            *request.timeout_mut() = Some(PATIENCE);
            // The provider can close an idle connection just as it is used again, and a code cannot be sent twice.
            request.headers_mut().insert(http::header::CONNECTION, http::HeaderValue::from_static("close"));
            let mut reply = client.execute(request).await.map_err(std::io::Error::other)?;
            let mut whole = HttpResponse::default();
            (*whole.status_mut(), *whole.headers_mut()) = (reply.status(), reply.headers().clone());
            while let Some(chunk) = reply.chunk().await.map_err(std::io::Error::other)? {
                whole.body_mut().extend_from_slice(&chunk);
                if whole.body().len() > MOST_REPLY_BYTES {
                    return Err(std::io::Error::other("its reply is too long"));
                }
            }
            Ok(whole)
        }
    }

    /// With the provider's present keys.
    async fn client(&self, secrets: &Secrets) -> Result<Client, Failure> {
        let mut discovered = self.discovered.lock().await;
        if discovered.as_ref().is_none_or(|(at, _)| at.elapsed() > FRESH) {
            let found = CoreProviderMetadata::discover_async(self.issuer.clone(), &|it| self.fetch(it)).await;
            let failed = |error| trouble(&format!("cannot use the provider at oidc-issuer {}", *self.issuer), &error);
            *discovered = Some((Instant::now(), found.map_err(failed)));
        }
        let about = discovered.as_ref().expect("it was just set").1.clone()?;
        let methods = about.token_endpoint_auth_methods_supported();
        let takes_basic = methods.is_none_or(|all| all.contains(&CoreClientAuthMethod::ClientSecretBasic));
        let secret = self.secret.lock().expect("no holder of the lock panics").clone();
        let client =
            CoreClient::from_provider_metadata(about, ClientId::new(self.settings.client_id.clone()), Some(secret));
        let client = client.set_auth_type(if takes_basic { AuthType::BasicAuth } else { AuthType::RequestBody });
        Ok(client.set_redirect_uri(secrets.callback.clone()))
    }

    /// Where to send the browser. `prompt` is as OpenID Connect has it.
    pub async fn url_for(&self, secrets: &Secrets, state: String, prompt: Option<&str>) -> Result<Url, Failure> {
        let (client, nonce) = (self.client(secrets).await?, secrets.nonce.clone());
        let scopes = self.settings.scopes.iter().filter(|scope| *scope != "openid").cloned().map(Scope::new);
        let request = client
            .authorize_url(CoreAuthenticationFlow::AuthorizationCode, || CsrfToken::new(state), || nonce)
            .add_scopes(scopes)
            .set_pkce_challenge(PkceCodeChallenge::from_code_verifier_sha256(&secrets.verifier));
        Ok(prompt.into_iter().fold(request, |request, prompt| request.add_extra_param("prompt", prompt)).url().0)
    }

    /// Exchanges the provider's code, and checks the ID token that it gives.
    pub async fn identify(&self, secrets: Secrets, code: String) -> Result<Identity, Failure> {
        let client = self.client(&secrets).await?;
        let exchange = client.exchange_code(AuthorizationCode::new(code));
        let exchange = exchange.map_err(|error| trouble("the provider takes no codes", &error))?;
        let tokens = exchange.set_pkce_verifier(secrets.verifier).request_async(&|it| self.fetch(it)).await;
        let refused = "the provider gave no token for its code; check oidc-client-id and oidc-secret-file";
        let tokens = tokens.map_err(|error| trouble(refused, &error))?;
        let id_token = tokens.id_token().ok_or(Failure::new(Code::Unavailable, "the provider gave no ID token"))?;
        let checked = id_token.claims(&client.id_token_verifier(), &secrets.nonce).map_err(|error| {
            trouble("the provider's ID token is not valid", &error).with(|it| it.code = Code::Forbidden)
        })?;
        let payload = id_token.to_string().split('.').nth(1).and_then(|part| URL_SAFE_NO_PAD.decode(part).ok());
        let mut said = Vec::from_iter(payload.and_then(|json| serde_json::from_slice::<Value>(&json).ok()));
        let Oidc { author_claim, groups_claim, .. } = &self.settings;
        // Many providers keep all but the subject for this second call.
        let is_lacking =
            [author_claim, groups_claim].iter().any(|name| said.iter().all(|it| claim(it, name).is_none()));
        if let Some(url) = client.user_info_url().filter(|_| is_lacking) {
            said.push(self.user_info(url.url(), tokens.access_token().secret(), checked.subject()).await?);
        }
        self.identity_in(&said, checked.subject())
    }

    async fn user_info(&self, url: &Url, token: &str, subject: &str) -> Result<Value, Failure> {
        let failed = |error: &(dyn std::error::Error + 'static)| trouble("cannot read the provider's user info", error);
        let request = http::Request::get(url.as_str()).header(http::header::AUTHORIZATION, format!("Bearer {token}"));
        let request = request.header(http::header::ACCEPT, "application/json").body(Vec::new());
        let reply = self.fetch(request.map_err(|it| failed(&it))?).await.map_err(|it| failed(&it))?;
        match serde_json::from_slice::<Value>(reply.body()) {
            Ok(info) if reply.status().is_success() && info["sub"] == subject => Ok(info),
            _ => Err(failed(&std::io::Error::other(format!("it answered {} without that subject", reply.status())))),
        }
    }

    fn identity_in(&self, said: &[Value], subject: &str) -> Result<Identity, Failure> {
        let Oidc { author_claim, groups_claim, admin_group, life, .. } = &self.settings;
        let (find, refusal) =
            (|name| said.iter().find_map(|it| claim(it, name)), |why| Failure::new(Code::Forbidden, why));
        let name = find(author_claim).and_then(Value::as_str).ok_or_else(|| {
            refusal(format!("the provider sent no claim `{author_claim}`; check oidc-author-claim and oidc-scopes"))
        })?;
        if author_claim == "email" && find("email_verified").is_some_and(|it| *it == false || *it == "false") {
            return Err(refusal(format!("the provider has not verified the address {name:.100}")));
        }
        let groups =
            find(groups_claim).map_or(&[][..], |it| it.as_array().map_or(std::slice::from_ref(it), Vec::as_slice));
        let groups = Vec::from_iter(groups.iter().filter_map(Value::as_str).map(str::to_owned));
        let is_admin = admin_group.as_ref().is_some_and(|group| groups.contains(group));
        Ok(Identity {
            subject: format!("{} {subject}", *self.issuer),
            name: name.into(),
            groups,
            is_admin,
            life: *life,
        })
    }
}
