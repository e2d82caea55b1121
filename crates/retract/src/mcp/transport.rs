//! The two ways to reach the tools: standard input and output, and `/mcp` on every peer.

use std::sync::{Arc, LazyLock};

use anyhow::Context;
use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use retract_client::{Client, api};
use rmcp::ServiceExt;
use rmcp::transport::streamable_http_server::session::never::NeverSessionManager;
use rmcp::transport::{StreamableHttpServerConfig, StreamableHttpService};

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
        let tools = Tools::new(client.clone()).await.context("cannot sign in to the cluster")?;
        // Learns the other peers, to carry on if this one dies. The tools work without that.
        tokio::spawn(async move { client.status().await });
        tools.serve(rmcp::transport::stdio()).await?.waiting().await?;
        Ok(())
    }
}

/// The tools call the peer at `own_url` with the caller's token, so they can do only what the caller can.
pub fn routes(own_url: &str) -> Router {
    // Made at the first call, so that a peer which serves no agent pays nothing for it.
    let own_url = own_url.to_owned();
    let pool = Arc::new(LazyLock::new(move || Client::new([own_url], "").map(Client::fixed)));
    Router::new().route("/mcp", axum::routing::any(async move |request| serve(&pool, request).await))
}

async fn serve(pool: &retract_client::Result<Client>, request: Request) -> Response {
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
    // A browser never adds a bearer token by itself, so a page that rebinds a host name gains nothing.
    let config = StreamableHttpServerConfig::default()
        .disable_allowed_hosts()
        .with_legacy_session_mode(false)
        .with_json_response(true)
        .with_max_request_body_bytes(api::limits::REQUEST_BYTES);
    let service =
        StreamableHttpService::new(move || Ok(tools.clone()), Arc::new(NeverSessionManager::default()), config);
    service.handle(request).await.into_response()
}
