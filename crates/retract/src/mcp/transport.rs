//! The two ways to reach the tools: standard input and output, and `/mcp` on every peer.

use std::sync::Arc;

use anyhow::Context;
use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use retract_client::{Client, api};
use rmcp::ServiceExt as _;
use rmcp::transport::streamable_http_server::session::never::NeverSessionManager;
use rmcp::transport::{StreamableHttpServerConfig, StreamableHttpService};
use tower::ServiceExt as _;

use super::Tools;
use crate::connect::Connection;

#[derive(clap::Args)]
pub struct Serve {
    #[command(flatten)]
    connection: Connection,
}

impl Serve {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.connection.client(retract_peer::access::Kind::Agent)?;
        let tools = Tools::new(client).await.context("cannot sign in to the cluster")?;
        let (pipe, carry) = super::stdio::pipe();
        let serve = async { anyhow::Ok(tools.serve(pipe).await?.waiting().await?) };
        tokio::try_join!(serve, async { Ok(carry.await?) })?;
        Ok(())
    }
}

/// The tools call the peer's own `api` with the caller's token, so they can do only what the caller can.
///
/// They do not go through the peer's URL, whose certificate the peer itself may have no reason to trust.
pub fn routes(own_url: &str, api: Router) -> Router {
    let pool = Client::in_process(own_url, move |request| call(api.clone(), request));
    // Agents send no `Origin`, and reach a peer by any of its names. A page must be one of the peer's own.
    let config = StreamableHttpServerConfig::default()
        .disable_allowed_hosts()
        .with_allowed_origins([own_url])
        .with_legacy_session_mode(false)
        .with_json_response(true)
        .with_max_request_body_bytes(api::limits::REQUEST_BYTES);
    let handler = async move |request| closing_if_refused(serve(&pool, config.clone(), request).await);
    Router::new().route("/mcp", axum::routing::any(handler))
}

/// A refusal can come before the body has, and the connection then ends. The client must know not to use it again.
fn closing_if_refused(mut response: Response) -> Response {
    if !response.status().is_success() {
        response.headers_mut().insert(header::CONNECTION, header::HeaderValue::from_static("close"));
    }
    response
}

async fn call(api: Router, request: Request<Bytes>) -> Response<Bytes> {
    let Ok(response) = api.oneshot(request.map(Body::from)).await;
    let (mut head, body) = response.into_parts();
    // A reply that another peer passes on can break off.
    let body = axum::body::to_bytes(body, usize::MAX).await.inspect_err(|_| head.status = StatusCode::BAD_GATEWAY);
    Response::from_parts(head, body.unwrap_or_default())
}

async fn serve(
    pool: &retract_client::Result<Client>,
    config: StreamableHttpServerConfig,
    request: Request,
) -> Response {
    let bearer = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let token = bearer.and_then(|value| value.split_once(' ')).map_or("", |(_, token)| token);
    let tools = match async { Tools::new(pool.clone()?.with_token(token)).await }.await {
        Ok(tools) => tools,
        Err(error) => {
            let error = crate::as_api_error(&error.into());
            let status = StatusCode::from_u16(error.code.status()).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
            return (status, [(header::WWW_AUTHENTICATE, "Bearer")], Json(api::ErrorReply { error })).into_response();
        }
    };
    let service =
        StreamableHttpService::new(move || Ok(tools.clone()), Arc::new(NeverSessionManager::default()), config);
    service.handle(request).await.into_response()
}
