//! The headers that keep browsers safe.
//!
//! No credential is ever ambient: no peer reads a cookie, and a page must hold a token to send one. So any origin may
//! call the API, which the editor needs in order to move to another peer, and a foreign page gains nothing by it.

use axum::extract::Request;
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

type Headers = &'static [(HeaderName, HeaderValue)];

const fn value(text: &'static str) -> HeaderValue {
    HeaderValue::from_static(text)
}

static API: [(HeaderName, HeaderValue); 5] = [
    (header::ACCESS_CONTROL_EXPOSE_HEADERS, value("retract-elsewhere, retract-after, retract-machine")),
    (header::ACCESS_CONTROL_ALLOW_ORIGIN, value("*")),
    (header::CACHE_CONTROL, value("no-store")),
    (header::CONTENT_SECURITY_POLICY, value("default-src 'none'; frame-ancestors 'none'")),
    (header::X_CONTENT_TYPE_OPTIONS, value("nosniff")),
];

static PREFLIGHT: [(HeaderName, HeaderValue); 4] = [
    (header::ACCESS_CONTROL_ALLOW_ORIGIN, value("*")),
    (header::ACCESS_CONTROL_ALLOW_METHODS, value("GET, POST, PUT, DELETE")),
    (
        header::ACCESS_CONTROL_ALLOW_HEADERS,
        value("authorization, content-type, retract-movable, retract-alone-on, retract-resent"),
    ),
    (header::ACCESS_CONTROL_MAX_AGE, value("7200")),
];

/// The editor runs only its own scripts. It may connect anywhere, since peers can join after the page has loaded.
static PAGE: [(HeaderName, HeaderValue); 5] = [
    (
        header::CONTENT_SECURITY_POLICY,
        value(
            "default-src 'none'; script-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:; \
             connect-src http: https: ws: wss:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
        ),
    ),
    (header::X_CONTENT_TYPE_OPTIONS, value("nosniff")),
    (header::X_FRAME_OPTIONS, value("DENY")),
    (header::REFERRER_POLICY, value("no-referrer")),
    (HeaderName::from_static("cross-origin-opener-policy"), value("same-origin")),
];

pub async fn secure(request: Request, next: Next) -> Response {
    let is_api = request.uri().path().starts_with("/v1/");
    let is_preflight =
        request.method() == Method::OPTIONS && request.headers().contains_key(header::ACCESS_CONTROL_REQUEST_METHOD);
    let (mut response, headers): (_, Headers) = match (is_api, is_preflight) {
        (true, true) => (StatusCode::NO_CONTENT.into_response(), &PREFLIGHT),
        (true, false) => (next.run(request).await, &API),
        (false, _) => (next.run(request).await, &PAGE),
    };
    for (name, value) in headers {
        response.headers_mut().insert(name, value.clone());
    }
    response
}
