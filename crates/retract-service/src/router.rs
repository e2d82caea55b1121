//! Finds the handler for a request.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use http::request::Parts;
use http::{HeaderMap, HeaderValue, Method, header};
use http_body::Body;
use http_body_util::BodyExt;
use retract_api::Code;
use retract_sync::Deed;

use crate::access::Claims;
use crate::failure::{Failure, Result};
use crate::host::Task;
use crate::message::{IntoResponse, Payload, Request, Response};
use crate::pace::Pace;
use crate::{Api, Core, Identity, guard, routes, steering};

/// How long the rest of a refused body is read and thrown away.
const LINGER: Duration = Duration::from_secs(10);
/// So many bytes of one arrive within that time on any line, so their connection is kept.
const SMALL_REST: u64 = 64 << 10;

/// One call of the API.
pub(crate) struct Route {
    pub methods: Vec<Method>,
    pub path: &'static str,
    /// As in the OpenAPI spec.
    pub name: &'static str,
    pub needs_token: bool,
    pub precedence: Precedence,
    /// What its caller must be allowed in the document that its path names.
    pub deed: Deed,
    /// It needs the register, so a laptop passes it on.
    pub is_for_servers: bool,
    pub changes_rights: bool,
    /// The names that its query may have.
    pub query: Vec<String>,
    pub handler: Box<dyn Fn(Api, Parts) -> Task<Result<Response>> + Send + Sync>,
}

/// How a call fares on a peer that has more to do than it can.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Precedence {
    /// It has its author's rank, and is refused if it waits too long.
    Usual,
    /// It has that rank, and is never refused for the load.
    Certain,
    /// Nor is this, which also goes ahead of that rank.
    First,
}

/// An extension on a response: the path of its call as the spec has it, which holds no user's text.
#[derive(Clone, Copy)]
pub struct Pattern(pub &'static str);

/// An extension on a request: the last name in its path, as it was sent.
#[derive(Clone)]
pub(crate) struct LastName(pub String);

static PATHS: LazyLock<matchit::Router<Vec<Route>>> = LazyLock::new(|| {
    let (mut all, mut paths) = (routes::table().into_routes(), matchit::Router::new());
    while let Some(path) = all.first().map(|route| route.path) {
        let routes = all.extract_if(.., |route| route.path == path).collect();
        // A heading may have a slash, and some proxies take off its escape.
        paths.insert(path.replace("{clause}", "{*clause}"), routes).expect("no two paths can be confused");
    }
    paths
});

/// The whole API of one peer. Cheap to clone.
#[derive(Clone)]
pub struct Service {
    api: Api,
    calls: Arc<steering::Calls>,
}

impl Service {
    pub fn new(core: Core) -> Self {
        Self::paced(Arc::new(Pace::new(core.clock())), core)
    }

    /// For another lane of this process, on the same clock. An author's limits hold for all lanes together.
    pub fn for_fellow_lane(&self, core: Core) -> Self {
        Self::paced(self.api.pace.clone(), core)
    }

    fn paced(pace: Arc<Pace>, core: Core) -> Self {
        let api = Api {
            pace,
            texts: Arc::default(),
            shown_lists: Arc::default(),
            lines: Arc::default(),
            indexing: Arc::default(),
            core,
        };
        crate::sweeps::watch_records(&api);
        crate::across::indexing::keep_index(&api);
        Self { api, calls: Arc::default() }
    }

    pub async fn answer(&self, request: Request) -> Response {
        let (parts, mut body) = request.into_parts();
        let waits_to_send = parts.headers.contains_key(header::EXPECT);
        let (_call, advice) = (self.calls.begin(), steering::advice(&self.api.core, &parts));
        let mut response = self.route(parts, &mut body).await;
        if let Some(urls) = advice {
            response.headers_mut().insert(retract_api::headers::ELSEWHERE, urls);
        }
        self.finish(response, body, waits_to_send)
    }

    /// Has `serve` answer a request for `/mcp`, once its token, its size and its author's share have been checked.
    pub async fn answer_mcp<F>(
        &self,
        request: Request,
        serve: impl FnOnce(http::Request<bytes::Bytes>) -> F,
    ) -> Response
    where
        F: Future<Output = Response>,
    {
        let (parts, mut body) = request.into_parts();
        let waits_to_send = parts.headers.contains_key(header::EXPECT);
        let _call = self.calls.begin();
        let response = guard::guard_mcp(&self.api, parts, &mut body, serve).await.into_response();
        self.finish(response, body, waits_to_send)
    }

    /// The claims for someone whom the firm's provider vouches for. If it did not, that only goes in the access log.
    pub async fn sign_in(&self, identity: Result<Identity>, headers: &HeaderMap) -> Result<Claims> {
        crate::firm::sign_in(&self.api, identity, headers).await
    }

    /// Comes before a clean stop, and takes a few seconds at most. The peer has to work on meanwhile.
    pub async fn hand_clients_on(&self) {
        steering::stop(&self.api.core, &self.calls).await;
    }

    /// Deals with what a refusal has left unread of its request's body.
    fn finish(&self, mut response: Response, mut body: Payload, waits_to_send: bool) -> Response {
        if response.status().is_success() || body.is_end_stream() {
            return response;
        }
        // The client must not send its next request after a body that may never be read to its end.
        if waits_to_send || body.size_hint().upper().is_none_or(|left| left > SMALL_REST) {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        if !waits_to_send {
            // Many clients send all of a body before they read. Hanging up would show them a reset in place of the reason.
            let discard = async move { while let Some(Ok(_)) = body.frame().await {} };
            let core = self.api.core.clone();
            drop(self.api.core.spawn(async move { core.within(LINGER, discard).await.unwrap_or(()) }));
        }
        response
    }

    async fn route(&self, mut request: Parts, body: &mut Payload) -> Response {
        let Ok(found) = PATHS.at(request.uri.path()) else { return no_such_route().into_response() };
        let (routes, name) = (found.value, found.params.iter().last().map(|(_, name)| LastName(name.to_owned())));
        if let Some(name) = name {
            request.extensions.insert(name);
        }
        let mut response = match routes.iter().find(|route| route.methods.contains(&request.method)) {
            Some(route) if route.needs_token => guard::guard(&self.api, request, body, route).await,
            Some(route) => (route.handler)(self.api.clone(), request).await.into_response(),
            None => wrong_method(routes),
        };
        response.extensions_mut().insert(Pattern(routes[0].path));
        response
    }
}

pub fn no_such_route() -> Failure {
    Failure::new(Code::NotFound, "no such route; GET /v1/openapi.json lists them")
}

fn wrong_method(routes: &[Route]) -> Response {
    let methods: Vec<_> = routes.iter().flat_map(|route| &route.methods).map(Method::as_str).collect();
    let mut response = Failure::new(Code::MethodNotAllowed, "this route takes another method").into_response();
    let allowed = HeaderValue::try_from(methods.join(",")).expect("methods are ASCII");
    response.headers_mut().insert(header::ALLOW, allowed);
    response
}
