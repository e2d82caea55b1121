//! The HTTP API and the live socket: who may call, where a call runs, and its JSON.
//!
//! A request passes [`guard`] (token, pace, size), then [`relay`] if another peer holds its document, and then a
//! handler, which reaches the document only through a [`handle::Handle`] that checks access each time.

mod cluster;
mod docs;
mod edits;
mod extract;
mod failure;
mod guard;
mod handle;
mod headers;
mod live;
mod pace;
mod places;
mod reading;
mod relay;
mod resolve;
mod reverts;
mod routes;
mod runs;
mod spec;
mod sweeps;
mod texts;
mod views;
mod wording;

use std::sync::Arc;

use axum::{Router, middleware};
use retract_api::Code;

use self::failure::Failure;
pub use self::live::Rooms;
use self::pace::Pace;
pub use self::routes::openapi;
use self::texts::Texts;
use crate::Core;

/// What every handler shares.
#[derive(Clone)]
struct Api {
    core: Core,
    pace: Arc<Pace>,
    texts: Arc<Texts>,
}

/// Every route under `/v1`, and those that `extra` builds on them, all with the security headers.
pub fn router(core: Core, extra: impl FnOnce(Router) -> Router) -> Router {
    tokio::spawn(core.rooms().deliver());
    let api = Api { core, pace: Arc::default(), texts: Arc::default() };
    let (open, guarded) = routes::table().into_routers();
    let routes = guarded
        .route_layer(middleware::from_fn_with_state(api.clone(), guard::guard))
        .merge(open)
        .method_not_allowed_fallback(async || Failure::new(Code::MethodNotAllowed, "this route takes another method"))
        .with_state(api);
    extra(routes.clone())
        .merge(routes)
        .fallback(async || Failure::new(Code::NotFound, "no such route; GET /v1/openapi.json lists them"))
        .layer(middleware::from_fn(headers::secure))
}
