//! Serves clients over HTTP or HTTPS.

use std::hash::BuildHasher;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, HeaderValue};
use hyper_util::rt::{TokioIo, TokioTimer};
use retract_api::limits;
use retract_service::{Buffers, Party, Rank};
use rustc_hash::FxBuildHasher;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::AbortHandle;
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use super::idle::{Idlers, Seat};
use super::listen::{Listener, accept_each};
use super::roaming::Socket;
use crate::lanes::Lanes;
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
    tls: Option<Arc<Certificate>>,
}

/// The files that HTTPS is served with, and what was last read from them.
pub struct Certificate {
    chain: PathBuf,
    key: PathBuf,
    /// With the task that watches its dates.
    current: Mutex<(TlsAcceptor, AbortHandle)>,
}

impl Certificate {
    fn load(chain: &Path, key: &Path) -> Result<Self, StartError> {
        Ok(Self { chain: chain.into(), key: key.into(), current: acceptor(chain, key)?.into() })
    }

    /// Connections that are open keep the old one.
    pub fn reload(&self) -> Result<(), StartError> {
        let new = acceptor(&self.chain, &self.key)?;
        std::mem::replace(&mut *self.current.lock().expect("no holder of the lock panics"), new).1.abort();
        Ok(())
    }

    fn acceptor(&self) -> TlsAcceptor {
        self.current.lock().expect("no holder of the lock panics").0.clone()
    }
}

impl HttpServer {
    pub async fn bind(address: &str, transport: &Transport, idle_timeout: Duration) -> Result<Self, StartError> {
        let tls = match transport {
            Transport::Tls { certificate, key } => Some(Certificate::load(certificate, key)?.into()),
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

    pub fn certificate(&self) -> Option<Arc<Certificate>> {
        self.tls.clone()
    }

    pub fn scheme(&self) -> &'static str {
        if self.tls.is_some() { "https" } else { "http" }
    }

    pub async fn serve(self, router: Router, lanes: Arc<Lanes>) {
        let idlers = Idlers::default();
        accept_each(
            self.listener,
            MAX_CONNECTIONS,
            || idlers.dismiss_longest(),
            |socket, permit| {
                let (tls, router, seat) =
                    (self.tls.as_deref().map(Certificate::acceptor), router.clone(), idlers.seat());
                let (lanes, party) = (lanes.clone(), newcomer(&socket));
                let client = Client { ip: socket.peer_addr().ok().map(|it| it.ip()), may_be_proxy: tls.is_none() };
                async move {
                    socket.set_nodelay(true).ok();
                    #[cfg(target_os = "linux")]
                    rustix::net::sockopt::set_tcp_user_timeout(&socket, STALL_MS).ok();
                    let socket = seat.attend(Socket::new(socket));
                    let served = async {
                        match tls {
                            None => converse(socket, client, router, &lanes, &seat, self.idle_timeout).await,
                            Some(tls) => {
                                let lane = lanes.for_newcomer();
                                lane.enter().await;
                                let handshake = lane.shell.schedule().run(party, tls.accept(socket));
                                if let Ok(Ok(stream)) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await {
                                    converse(stream, client, router, &lanes, &seat, self.idle_timeout).await;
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

#[derive(Clone, Copy)]
struct Client {
    ip: Option<IpAddr>,
    may_be_proxy: bool,
}

impl Client {
    /// For the access log. Anyone can claim to be a proxy, so its own address stays.
    fn address(self, headers: &HeaderMap) -> HeaderValue {
        let own = self.ip.map(|ip| ip.to_canonical().to_string()).unwrap_or_default();
        let named = headers.get_all("x-forwarded-for").iter().next_back().filter(|_| self.may_be_proxy);
        let named = named.and_then(|list| list.to_str().ok()?.rsplit(',').next()?.trim().parse::<IpAddr>().ok());
        named.map_or(own.clone(), |ip| format!("{ip} via {own}")).try_into().expect("addresses are ASCII")
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    client: Client,
    router: Router,
    lanes: &Lanes,
    seat: &Seat,
    idle_timeout: Duration,
) {
    let service = hyper::service::service_fn(|mut request: hyper::Request<_>| {
        if seat.is_heavy() {
            request.extensions_mut().insert(Buffers(limits::HEAD_BYTES));
        }
        let address = client.address(request.headers());
        request.headers_mut().insert(retract_api::headers::ADDRESS, address);
        let (lane, router) = (lanes.choose(&mut request), router.clone());
        seat.busy(async move {
            lane.enter().await;
            router.oneshot(request).await
        })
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

fn acceptor(certificate: &Path, key: &Path) -> Result<(TlsAcceptor, AbortHandle), StartError> {
    let unusable = |path: &Path, error: &dyn std::error::Error| StartError::Certificate(path.into(), error.to_string());
    let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
    let chain: Vec<CertificateDer> = chain.map_err(|error| unusable(certificate, &error))?;
    let private_key = PrivateKeyDer::from_pem_file(key).map_err(|error| unusable(key, &error))?;
    let config = rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain.clone(), private_key)
        .map_err(|error| unusable(certificate, &error))?;
    Ok((Arc::new(config).into(), tokio::spawn(super::expiry::watch(chain[0].clone())).abort_handle()))
}

#[cfg(test)]
mod tests {
    use rustls::crypto::CryptoProvider;
    use rustls::crypto::aws_lc_rs::kx_group::{SECP256R1, SECP384R1, X25519};
    use rustls::{ClientConfig, HandshakeKind, NamedGroup, RootCertStore};
    use tokio_rustls::TlsConnector;

    use super::*;

    #[tokio::test]
    async fn our_client_gets_the_cheap_hybrid_key_exchange_and_an_earlier_one_needs_no_second_try() {
        let (folder, made) = (tempfile::tempdir().unwrap(), rcgen::generate_simple_self_signed(["a".into()]).unwrap());
        let write = |name: &str, der: &[u8]| {
            let text = base64::Engine::encode(&base64::prelude::BASE64_STANDARD, der);
            std::fs::write(folder.path().join(name), format!("-----BEGIN {name}-----\n{text}\n-----END {name}-----\n"))
                .map(|()| folder.path().join(name))
        };
        let chain = write("CERTIFICATE", made.cert.der()).unwrap();
        let (acceptor, _) =
            acceptor(&chain, &write("PRIVATE KEY", made.signing_key.serialized_der()).unwrap()).unwrap();

        let ours = CryptoProvider::clone(retract_client::tls_config(false).unwrap().crypto_provider());
        let earlier = CryptoProvider { kx_groups: vec![SECP384R1, X25519, SECP256R1], ..ours.clone() };
        for (provider, group) in [(ours, NamedGroup::X25519MLKEM768), (earlier, NamedGroup::secp384r1)] {
            let mut roots = RootCertStore::empty();
            roots.add(made.cert.der().clone()).unwrap();
            let config = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
            let connector =
                TlsConnector::from(Arc::new(config.unwrap().with_root_certificates(roots).with_no_client_auth()));
            let (near, far) = tokio::io::duplex(1 << 16);
            let (client, _) =
                tokio::try_join!(connector.connect("a".try_into().unwrap(), near), acceptor.accept(far)).unwrap();
            let session = client.get_ref().1;
            assert_eq!(session.negotiated_key_exchange_group().unwrap().name(), group);
            assert_eq!(session.handshake_kind(), Some(HandshakeKind::Full));
        }
    }
}
