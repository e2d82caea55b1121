//! Serves the browser editor, which is built into the binary from `web/dist`.

use axum::Router;
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;

/// By this the service worker tells a peer's file from a proxy's page.
const RELEASE: HeaderName = HeaderName::from_static("retract-release");

#[derive(rust_embed::Embed)]
#[folder = "../../web/dist"]
struct Files;

/// One route for each file, so that any other path gets the API's own error.
pub fn routes() -> Router {
    let page = Router::new().route("/", get(async |headers: HeaderMap| serve("index.html", &headers)));
    Files::iter().fold(page, |router, path| {
        router.route(&format!("/{path}"), get(async move |headers: HeaderMap| serve(&path, &headers)))
    })
}

/// A link into the editor. `token` signs in, `doc` opens a document and `run` selects a run in it. The fields follow
/// the `#`, which a browser sends to no server.
pub fn link(peer_url: &str, fields: &[(&str, &str)]) -> String {
    let fields: Vec<_> = fields.iter().map(|(name, value)| format!("{name}={value}")).collect();
    format!("{peer_url}/#{}", fields.join("&"))
}

fn serve(path: &str, request: &HeaderMap) -> Response {
    let Some(file) = Files::get(path) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let hash = file.metadata.sha256_hash();
    let tag = format!("\"{:x}\"", u128::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes")));
    let headers = [
        (header::CONTENT_TYPE, file.metadata.mimetype()),
        (header::ETAG, &tag),
        (header::CACHE_CONTROL, "no-cache"),
        (RELEASE, env!("CARGO_PKG_VERSION")),
    ];
    if request.get(header::IF_NONE_MATCH).is_some_and(|known| *known == *tag) {
        return (StatusCode::NOT_MODIFIED, headers).into_response();
    }
    (headers, file.data.clone()).into_response()
}
