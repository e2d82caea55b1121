//! Puts the service behind axum.

use axum::body::Body;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use axum::routing::any;
use axum::{Router, middleware};
use http_body_util::BodyExt;
use retract_api::{Code, limits};
use retract_service::{Failure, IntoResponse, Payload, Service, no_such_route};

use super::headers;

/// Every route under `/v1`, and those that `extra` builds on them, all with the security headers.
/// `answer` takes the calls, and `service` guards `/mcp`.
pub fn router<F: Future<Output = retract_service::Response> + Send>(
    service: Service,
    answer: impl Fn(retract_service::Request) -> F + Clone + Send + Sync + 'static,
    extra: impl FnOnce(Router) -> Router,
) -> Router {
    let guard = middleware::from_fn_with_state(service, guard_mcp);
    let answer = move |request: Request| async move { answer(request.map(payload)).await };
    let routes = Router::new().route("/v1/{*call}", any(answer));
    extra(routes.clone())
        .layer(guard)
        .merge(routes)
        .fallback(async || no_such_route().into_response())
        .layer(middleware::from_fn(limit_head))
        .layer(middleware::from_fn(headers::secure))
}

/// Comes before all else, so that a head which one peer takes is one that it can pass on, and that the next takes too.
async fn limit_head(request: Request, next: Next) -> Response {
    let url = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    let headers: usize = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len()).sum();
    let message = if url > limits::URL_BYTES {
        format!("a URL may be {} KiB", limits::URL_BYTES >> 10)
    } else if url + headers > limits::HEAD_BYTES {
        format!("a request's URL and headers may be {} KiB", limits::HEAD_BYTES >> 10)
    } else {
        return next.run(request).await;
    };
    Failure::new(Code::TooLarge, message).into_response().map(Body::new)
}

/// `/mcp` is the one route outside the service that takes a body.
async fn guard_mcp(State(service): State<Service>, request: Request, next: Next) -> Response {
    if request.uri().path() != "/mcp" {
        return next.run(request).await;
    }
    let serve =
        async |request: axum::http::Request<axum::body::Bytes>| next.run(request.map(Body::from)).await.map(payload);
    service.answer_mcp(request.map(payload), serve).await.map(Body::new)
}

pub fn payload(body: Body) -> Payload {
    body.map_err(Into::into).boxed_unsync()
}
