//! Finds the handler for a request.

use std::sync::{Arc, LazyLock};

use http::request::Parts;
use http::{HeaderValue, Method, header};
use retract_api::Code;

use crate::failure::{Failure, Result};
use crate::host::Task;
use crate::message::{IntoResponse, Request, Response};
use crate::pace::Pace;
use crate::{Api, Core, guard, routes};

/// One call of the API.
pub(crate) struct Route {
    pub methods: Vec<Method>,
    pub path: &'static str,
    pub needs_token: bool,
    pub handler: Box<dyn Fn(Api, Parts) -> Task<Result<Response>> + Send + Sync>,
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
        paths.insert(path, routes).expect("no two paths can be confused");
    }
    paths
});

/// The whole API of one peer. Cheap to clone.
#[derive(Clone)]
pub struct Service {
    api: Api,
}

impl Service {
    pub fn new(core: Core) -> Self {
        Self { api: Api { pace: Arc::new(Pace::new(core.clone())), texts: Arc::default(), core } }
    }

    pub async fn answer(&self, mut request: Request) -> Response {
        let Ok(found) = PATHS.at(request.uri().path()) else { return no_such_route().into_response() };
        let (routes, name) = (found.value, found.params.iter().last().map(|(_, name)| LastName(name.to_owned())));
        if let Some(name) = name {
            request.extensions_mut().insert(name);
        }
        let mut response = match routes.iter().find(|route| route.methods.contains(request.method())) {
            Some(route) if route.needs_token => guard::guard(&self.api, request, route).await.into_response(),
            Some(route) => (route.handler)(self.api.clone(), request.into_parts().0).await.into_response(),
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
