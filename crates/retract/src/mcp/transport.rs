//! The two ways to reach the tools: standard input and output, and `/mcp` on every peer.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use futures_util::{StreamExt as _, stream};
use retract_client::{Client, api};
use retract_peer::access::Kind;
use rmcp::model::{CallToolRequestParams, CallToolResponse, CallToolResult, ServerConfig};
use rmcp::service::RequestContext;
use rmcp::transport::streamable_http_server::session::never::NeverSessionManager;
use rmcp::transport::{StreamableHttpServerConfig, StreamableHttpService};
use rmcp::{ErrorData, RoleServer, ServerHandler, ServiceExt as _, tool_handler};
use serde_json::{Value, json};
use tokio::sync::OnceCell;
use tower::ServiceExt as _;

use super::{LastRead, Tools, batches};
use crate::connect::Connection;

/// How long the start waits to learn whether the cluster refuses the token.
const FIRST_TRY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Serve {
    #[command(flatten)]
    connection: Connection,
}

impl Serve {
    pub async fn run(self) -> anyhow::Result<()> {
        let tools = SigningIn { connection: self.connection, tools: OnceCell::new() };
        if !tools.connection.awaits_local_cluster() {
            tools.connection.client(Kind::Agent)?;
            // Any other answer than a peer's may be the sign-in page of a network.
            if let Ok(Err(error)) = tokio::time::timeout(FIRST_TRY, tools.signed_in()).await
                && error.downcast_ref().and_then(retract_client::Error::code).is_some()
            {
                return Err(error);
            }
        }
        let (pipe, carry) = super::stdio::pipe();
        let serve = async { anyhow::Ok(tools.serve(pipe).await?.waiting().await?) };
        tokio::try_join!(serve, async { Ok(carry.await?) })?;
        Ok(())
    }
}

/// An agent's host may start before the cluster or the VPN, and does not start a server again that has ended.
struct SigningIn {
    connection: Connection,
    tools: OnceCell<Tools>,
}

impl SigningIn {
    async fn signed_in(&self) -> anyhow::Result<&Tools> {
        let sign_in = || async {
            let client = self.connection.client(Kind::Agent)?;
            Tools::new(client, self.connection.memory(), LastRead::kept())
                .await
                .context("cannot sign in to the cluster")
        };
        self.tools.get_or_try_init(sign_in).await
    }
}

#[tool_handler(router = Tools::all())]
impl ServerHandler for SigningIn {
    fn get_info(&self) -> ServerConfig {
        Tools::info()
    }

    async fn call_tool(
        &self,
        request: CallToolRequestParams,
        context: RequestContext<RoleServer>,
    ) -> Result<CallToolResponse, ErrorData> {
        match self.signed_in().await {
            Ok(tools) => tools.call_tool(request, context).await,
            Err(error) => {
                let code = error.downcast_ref().and_then(retract_client::Error::code).unwrap_or(api::Code::Unavailable);
                let next = "Nothing was changed. Tell your user, and repeat this call once they have mended that.";
                Ok(CallToolResult::structured_error(
                    json!({"error": code, "message": format!("{error:#}"), "next": next}),
                )
                .into())
            }
        }
    }
}

/// The tools call the peer's own `api` with the caller's token, so they can do only what the caller can.
///
/// They do not go through the peer's URL, whose certificate the peer itself may have no reason to trust.
pub fn routes(own_url: &str, api: Router) -> Router {
    let routes = api.clone();
    let pool = Client::in_process(own_url, move |request| call(routes.clone(), request));
    // Agents send no `Origin`, and reach a peer by any of its names. A page must be one of the peer's own.
    let config = StreamableHttpServerConfig::default()
        .disable_allowed_hosts()
        .with_allowed_origins([own_url])
        .with_legacy_session_mode(false)
        .with_json_response(true)
        .with_max_request_body_bytes(api::limits::REQUEST_BYTES);
    let handler = async move |request: Request| {
        // The access log names the agent's address.
        let (api, address) = (api.clone(), request.headers().get(api::headers::ADDRESS).cloned());
        let from_there = move |mut inner: axum::http::Request<_>| {
            address.iter().for_each(|it| _ = inner.headers_mut().insert(api::headers::ADDRESS, it.clone()));
            call(api.clone(), inner)
        };
        closing_if_refused(serve(&pool.clone().map(|it| it.handled_by(from_there)), config.clone(), request).await)
    };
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
    let tools = match async {
        Tools::new(pool.clone()?.with_token(token), Default::default(), LastRead::default()).await
    }
    .await
    {
        Ok(tools) => tools,
        Err(error) => {
            let error = crate::as_api_error(&error.into());
            let status = StatusCode::from_u16(error.code.status()).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
            return (status, [(header::WWW_AUTHENTICATE, "Bearer")], Json(api::ErrorReply { error })).into_response();
        }
    };
    let service =
        StreamableHttpService::new(move || Ok(tools.clone()), Arc::new(NeverSessionManager::default()), config);
    let (head, body) = request.into_parts();
    let Ok(body) = axum::body::to_bytes(body, api::limits::REQUEST_BYTES).await else {
        return (StatusCode::PAYLOAD_TOO_LARGE, "the request is too large, or broke off").into_response();
    };
    let handle = move |body: Body| {
        let (service, request) = (service.clone(), Request::from_parts(head.clone(), body));
        async move { service.handle(request).await.into_response() }
    };
    let Some(messages) = batches::parts(&body) else { return handle(body.into()).await };
    // The library judges the headers with each message. A batch that it refuses for those gets that refusal's status.
    let trial = handle(json!({"jsonrpc": "2.0", "id": 0, "method": "ping"}).to_string().into()).await;
    if !trial.status().is_success() {
        return trial;
    }
    // Each reply is sent before the next is made, so a batch holds no more memory than one call.
    let replies =
        stream::iter(messages).filter_map(move |it| reply_in(it["id"].clone(), handle(it.to_string().into())));
    let mut replies = replies.boxed();
    let Some(first) = replies.next().await else { return StatusCode::ACCEPTED.into_response() };
    let rest = replies.map(|reply| format!(",{reply}"));
    let array = stream::iter([format!("[{first}")]).chain(rest).chain(stream::iter(["]".to_owned()]));
    ([(header::CONTENT_TYPE, "application/json")], Body::from_stream(array.map(anyhow::Ok))).into_response()
}

/// `None` for a notification.
async fn reply_in(id: Value, response: impl Future<Output = Response>) -> Option<Value> {
    let body = axum::body::to_bytes(response.await.into_body(), usize::MAX).await.unwrap_or_default();
    let refusal = |_| {
        let error = ErrorData::invalid_request(String::from_utf8_lossy(&body).into_owned(), None);
        json!({ "jsonrpc": "2.0", "id": id, "error": error })
    };
    (!body.is_empty()).then(|| serde_json::from_slice(&body).unwrap_or_else(refusal))
}
