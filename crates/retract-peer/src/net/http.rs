//! Serves clients over HTTP or HTTPS.

use std::hash::BuildHasher;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper_util::rt::{TokioIo, TokioTimer};
use retract_api::limits;
use retract_service::{Buffers, Party, Rank, Schedule};
use rustc_hash::FxBuildHasher;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use super::idle::{Idlers, Seat};
use super::listen::{Listener, accept_each};
use crate::{StartError, Transport};

/// HTTP connections at once. One that becomes a WebSocket leaves this count for the API's own.
const MAX_CONNECTIONS: usize = 16_384;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// A client that takes no byte of what waits for it for this long is given up, and with it the memory of its reply.
#[cfg(target_os = "linux")]
const STALL_MS: u32 = 30_000;

pub struct HttpServer {
    listener: Listener,
    /// Also the time for a request's head to arrive.
    idle_timeout: Duration,
    tls: Option<TlsAcceptor>,
}

impl HttpServer {
    pub async fn bind(address: &str, transport: &Transport, idle_timeout: Duration) -> Result<Self, StartError> {
        let tls = match transport {
            Transport::Tls { certificate, key } => Some(acceptor(certificate, key)?),
            Transport::Loopback | Transport::Plain => None,
        };
        let server = Self { listener: Listener::bind(address).await?, idle_timeout, tls };
        if matches!(transport, Transport::Loopback)
            && let Some(open) = server.listener.addresses().find(|it| !it.ip().is_loopback())
        {
            return Err(StartError::Unencrypted(open));
        }
        Ok(server)
    }

    pub fn address(&self) -> std::net::SocketAddr {
        self.listener.address()
    }

    pub fn scheme(&self) -> &'static str {
        if self.tls.is_some() { "https" } else { "http" }
    }

    pub async fn serve(self, router: Router, schedule: Schedule) {
        let idlers = Idlers::default();
        accept_each(
            self.listener,
            MAX_CONNECTIONS,
            || idlers.dismiss_longest(),
            |socket, permit| {
                let (tls, router, seat) = (self.tls.clone(), router.clone(), idlers.seat());
                let (schedule, party) = (schedule.clone(), newcomer(&socket));
                async move {
                    socket.set_nodelay(true).ok();
                    #[cfg(target_os = "linux")]
                    rustix::net::sockopt::set_tcp_user_timeout(&socket, STALL_MS).ok();
                    let socket = seat.attend(socket);
                    let served = async {
                        match tls {
                            None => converse(socket, router, &seat, self.idle_timeout).await,
                            Some(tls) => {
                                let handshake = schedule.run(party, tls.accept(socket));
                                if let Ok(Ok(stream)) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await {
                                    converse(stream, router, &seat, self.idle_timeout).await;
                                }
                            }
                        }
                    };
                    tokio::select! {
                        biased;
                        () = served => {}
                        () = seat.dismissal() => {}
                    }
                    drop(permit);
                }
            },
        )
        .await;
    }
}

/// It has shown no token yet. Addresses take turns, so that a lawyer's laptop gets past a machine full of agents.
fn newcomer(socket: &TcpStream) -> Party {
    let author = FxBuildHasher.hash_one(socket.peer_addr().ok().map(|address| address.ip()));
    Party { rank: Rank::Handshake, author }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    seat: &Seat,
    idle_timeout: Duration,
) {
    let service = hyper::service::service_fn(|mut request: hyper::Request<_>| {
        if seat.is_heavy() {
            request.extensions_mut().insert(Buffers(limits::HEAD_BYTES));
        }
        seat.busy(router.clone().oneshot(request))
    });
    let served = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(idle_timeout)
        .max_buf_size(limits::HEAD_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    if let Err(error) = served.await {
        tracing::debug!(%error, "a client's connection ended");
    }
}

fn acceptor(certificate: &Path, key: &Path) -> Result<TlsAcceptor, StartError> {
    let unusable = |path: &Path, error: &dyn std::error::Error| StartError::Certificate(path.into(), error.to_string());
    let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
    let chain: Vec<CertificateDer> = chain.map_err(|error| unusable(certificate, &error))?;
    if let Some(own) = chain.first() {
        tokio::spawn(super::expiry::watch(own.clone()));
    }
    let private_key = PrivateKeyDer::from_pem_file(key).map_err(|error| unusable(key, &error))?;
    let config = rustls::ServerConfig::builder_with_provider(crate::access::tls::provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, private_key)
        .map_err(|error| unusable(certificate, &error))?;
    Ok(Arc::new(config).into())
}
