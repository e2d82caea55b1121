//! Puts the service behind axum.

use axum::body::Body;
use axum::extract::Request;
use axum::routing::any;
use axum::{Router, middleware};
use http_body_util::BodyExt;
use retract_service::{IntoResponse, Payload, Service, no_such_route};

use super::headers;

/// Every route under `/v1`, and those that `extra` builds on them, all with the security headers.
pub fn router(service: Service, extra: impl FnOnce(Router) -> Router) -> Router {
    let answer = async move |request: Request| service.answer(request.map(payload)).await;
    let routes = Router::new().route("/v1/{*call}", any(answer));
    extra(routes.clone())
        .merge(routes)
        .fallback(async || no_such_route().into_response())
        .layer(middleware::from_fn(headers::secure))
}

pub fn payload(body: Body) -> Payload {
    body.map_err(Into::into).boxed_unsync()
}
