//! Opens and accepts the TLS connections between peers. All uses share the `--listen` port.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use retract_sync::{MAX_LANES, split_address};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::frames::{read_frame, write_frame};
use super::roaming::Socket;
use crate::access::tls::{LinkTls, belongs_to, server_name};
use crate::access::{Claims, Credential, Gate};
use crate::clock::now_ms;

/// A machine that has not answered by then is dead or far away. Nobody should wait for it, but the dial goes on.
pub const CONNECT_WAIT: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = HANDSHAKE_GAP;
/// TCP would wait 1, 2, 4 and then 8 s between its own attempts, which outlasts a healed partition. So fresh ones are
/// made beside the first. The gap is longer than most round trips between offices.
const ATTEMPT_GAP: Duration = Duration::from_millis(200);

/// After this, a handshake may have been lost. Long, because a machine that starts with its whole office has many
/// waiting for its one core.
pub const HANDSHAKE_GAP: Duration = Duration::from_secs(3);
/// It may also be on a long link, so it goes on beside the next.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);

const MAX_TOKEN: usize = 16 << 10;

pub type Stream = TlsStream<Socket>;

/// What a connection is for. It is agreed through ALPN, with the lane that it is for. A new purpose may be dialled from the level that adds it on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Replication,
    /// The second connection of a replication link.
    Bulk,
    Forwarding,
}

impl Purpose {
    /// Each with every lane.
    fn all() -> impl Iterator<Item = (Self, usize)> {
        (0..MAX_LANES).flat_map(|lane| [Self::Replication, Self::Bulk, Self::Forwarding].map(|purpose| (purpose, lane)))
    }

    fn protocol(self, lane: usize) -> Vec<u8> {
        let name = match self {
            Self::Replication => "retract-link/1",
            Self::Bulk => "retract-bulk/1",
            Self::Forwarding => "retract-forward/1",
        };
        if lane == 0 { name.into() } else { format!("{name}/{lane}").into() }
    }
}

/// A connection from a server of this cluster, or from one of its laptops.
pub struct Admitted {
    pub stream: Stream,
    pub purpose: Purpose,
    pub lane: usize,
    pub laptop: Option<Arc<Claims>>,
}

#[derive(Clone)]
pub struct Secure {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    /// The first frame of each dial: a laptop's token, which its certificate names, or nothing for a server.
    token: Arc<str>,
    /// The address at which others dial this process, and the one at which its lanes dial each other.
    own: Option<(Arc<str>, SocketAddr)>,
}

impl Secure {
    pub fn new(credential: &Credential) -> Result<Self, rustls::Error> {
        let LinkTls { client, mut server } = credential.link_tls()?;
        server.alpn_protocols = Purpose::all().map(|(purpose, lane)| purpose.protocol(lane)).collect();
        let token = credential.laptop_token().unwrap_or_default().into();
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into(), token, own: None })
    }

    /// For a process that listens on `bound`. Behind a router, its own `advertised` address may not lead back to it.
    pub fn beside(self, advertised: &str, bound: Option<SocketAddr>) -> Self {
        let local = |bound: SocketAddr| match bound {
            _ if !bound.ip().is_unspecified() => bound,
            SocketAddr::V4(_) => (Ipv4Addr::LOCALHOST, bound.port()).into(),
            SocketAddr::V6(_) => (Ipv6Addr::LOCALHOST, bound.port()).into(),
        };
        Self { own: bound.map(|bound| (advertised.into(), local(bound))), ..self }
    }

    /// Succeeds only if a server of this cluster answers at `address`.
    ///
    /// A newcomer must not be `eager`: it may be one of thousands at one address, whose silence means a full queue.
    pub async fn dial(&self, address: &str, purpose: Purpose, eager: bool) -> io::Result<Stream> {
        self.dial_noting(address, purpose, eager, || {}, || {}).await
    }

    /// As [`Self::dial`]. Calls `late` when [`CONNECT_WAIT`] has passed without an answer, and `answered` when the far
    /// end shows that it is there. A prompt connection shows nothing, since a hung peer's system accepts it too.
    pub async fn dial_noting(
        &self,
        address: &str,
        purpose: Purpose,
        eager: bool,
        late: impl Fn(),
        answered: impl Fn(),
    ) -> io::Result<Stream> {
        let (address, lane) = split_address(address);
        // A slow name server should not count against the short limit on connecting.
        let resolved = match &self.own {
            Some((advertised, local)) if **advertised == *address => vec![*local],
            _ => tokio::net::lookup_host(address).await?.collect(),
        };
        let turn = AtomicUsize::new(0);
        let shake_hands = || async {
            let mut connecting = pin!(connect(&resolved, &turn, eager));
            let socket = match timeout(CONNECT_WAIT, &mut connecting).await {
                Ok(socket) => socket?,
                Err(_) => {
                    late();
                    timeout(CONNECT_TIMEOUT - CONNECT_WAIT, connecting).await?.inspect(|_| answered())?
                }
            };
            socket.set_nodelay(true)?;
            self.connector.with_alpn(vec![purpose.protocol(lane)]).connect(server_name(), Socket::new(socket)).await
        };
        let mut stream = timeout(HANDSHAKE_TIMEOUT, first_to_end(HANDSHAKE_GAP, shake_hands)).await??.into();
        answered();
        write_frame(&mut stream, self.token.as_bytes()).await.map(|()| stream)
    }

    /// Succeeds only if the dialler holds a certificate of this cluster and, if that is a laptop's, its token is good.
    /// A laptop whose token is good no more is sent its `dismissal`, if there is one.
    pub async fn accept(
        &self,
        socket: TcpStream,
        gate: &Gate,
        dismissal: impl FnOnce(&Claims) -> Option<Vec<u8>>,
    ) -> io::Result<Admitted> {
        socket.set_nodelay(true)?;
        let mut stream = timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(Socket::new(socket))).await??;
        let token = timeout(HANDSHAKE_TIMEOUT, read_frame(&mut stream, MAX_TOKEN)).await??;
        let token = std::str::from_utf8(&token).map_err(refusal)?;
        let laptop = (!token.is_empty()).then(|| gate.check_signature(token)).transpose().map_err(refusal)?;
        let session = stream.get_ref().1;
        let certificate = &session.peer_certificates().expect("the handshake requires a certificate")[0];
        if !belongs_to(certificate, laptop.as_ref().map(|claims| claims.id.as_str())) {
            return Err(refusal("its certificate is not that of the peer it claims to be"));
        }
        let named = Purpose::all().find(|(purpose, lane)| Some(&*purpose.protocol(*lane)) == session.alpn_protocol());
        let (purpose, lane) = named.ok_or_else(|| refusal("it named no protocol"))?;
        if let Some(claims) = &laptop
            && let Err(denied) = gate.recheck(claims, now_ms())
        {
            if let Some(frame) = (purpose == Purpose::Replication).then(|| dismissal(claims)).flatten() {
                timeout(HANDSHAKE_GAP, dismiss(stream.into(), &frame)).await.ok();
            }
            return Err(refusal(denied));
        }
        Ok(Admitted { purpose, lane, stream: stream.into(), laptop: laptop.map(Arc::new) })
    }
}

/// An empty frame takes the place of the greeting. Closing with the laptop's own unread would reset the connection.
async fn dismiss(mut stream: Stream, frame: &[u8]) -> io::Result<()> {
    read_frame(&mut stream, MAX_TOKEN).await?;
    write_frame(&mut stream, &[]).await?;
    write_frame(&mut stream, frame).await
}

/// Any of a name's addresses may be silent, so each attempt begins with the next. One that is not `eager` makes one
/// attempt for each address.
async fn connect(addresses: &[SocketAddr], turn: &AtomicUsize, eager: bool) -> io::Result<TcpStream> {
    let first = turn.fetch_add(1, Ordering::Relaxed);
    let made = AtomicUsize::new(0);
    let attempt = || async {
        let number = made.fetch_add(1, Ordering::Relaxed);
        if !eager && number >= addresses.len().max(1) {
            return std::future::pending().await;
        }
        let in_turn: Vec<_> = addresses.iter().cycle().skip(first + number).take(addresses.len()).copied().collect();
        TcpStream::connect(&in_turn[..]).await
    };
    first_to_end(ATTEMPT_GAP, attempt).await
}

/// Starts another attempt after each `gap`, and gives the result of whichever ends first.
async fn first_to_end<F: Future>(gap: Duration, attempt: impl Fn() -> F) -> F::Output {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(attempt());
        if let Ok(Some(result)) = timeout(gap, attempts.next()).await {
            return result;
        }
    }
}

/// The kind of error that TLS gives for a bad certificate, which sets a refusal apart from a peer that is down.
pub fn refusal(reason: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.to_string())
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::access::{ClusterKey, Kind, Revocation, new_claims};

    fn server(key: &ClusterKey) -> Secure {
        Secure::new(&Credential::Cluster(key.clone())).unwrap()
    }

    fn laptop(key: &ClusterKey, claims: &Claims) -> Secure {
        Secure::new(&Credential::Laptop(key.enrol_laptop(claims))).unwrap()
    }

    /// Whether the dialler accepts the other end, and as which laptop it is admitted there.
    async fn meet(dialler: &Secure, acceptor: &Secure, gate: &Gate) -> (bool, Result<Option<String>, io::ErrorKind>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let accept = async { acceptor.accept(listener.accept().await?.0, gate, |_| None).await };
        let (dialled, accepted) = tokio::join!(dialler.dial(&address, Purpose::Replication, false), accept);
        let owner = |admitted: Admitted| admitted.laptop.map(|claims| claims.author.clone());
        (dialled.is_ok(), accepted.map(owner).map_err(|error| error.kind()))
    }

    #[tokio::test]
    async fn a_lost_attempt_to_connect_does_not_hold_up_the_next_and_a_slow_one_still_counts() {
        for answered in [0, 2] {
            let made = std::cell::Cell::new(0);
            let attempt = || {
                let number = made.replace(made.get() + 1);
                async move {
                    tokio::time::sleep(if number == answered { ATTEMPT_GAP * 2 } else { Duration::MAX }).await;
                    number
                }
            };
            assert_eq!(first_to_end(ATTEMPT_GAP, attempt).await, answered);
        }
    }

    #[tokio::test]
    async fn a_name_whose_first_address_is_silent_connects_by_its_second() {
        // A port whose queue is full drops new connections in silence, as a dead machine does.
        let silent = tokio::net::TcpSocket::new_v4().unwrap();
        silent.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (silent, working) = (silent.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let addresses = [&silent, &working].map(|listener| listener.local_addr().unwrap());
        let _filler = TcpStream::connect(addresses[0]).await.unwrap();
        for eager in [false, true] {
            let connected = timeout(10 * CONNECT_TIMEOUT, connect(&addresses, &AtomicUsize::new(0), eager)).await;
            assert_eq!(connected.unwrap().unwrap().peer_addr().unwrap(), addresses[1]);
        }
    }

    const REFUSED: Result<Option<String>, io::ErrorKind> = Err(io::ErrorKind::InvalidData);

    #[tokio::test]
    async fn two_servers_of_one_cluster_know_each_other() {
        let key = ClusterKey::generate();
        assert_eq!(meet(&server(&key), &server(&key), &key.gate()).await, (true, Ok(None)));
    }

    #[tokio::test]
    async fn a_dialler_that_trusts_the_cluster_still_needs_its_certificate() {
        let key = ClusterKey::generate();
        let foreign = server(&ClusterKey::generate()).connector.config().client_auth_cert_resolver.clone();
        let anonymous = rustls::ClientConfig::builder_with_provider(crate::access::tls::provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(rustls::RootCertStore::empty())
            .with_no_client_auth();
        for certificates in [foreign, anonymous.client_auth_cert_resolver] {
            let mut config = rustls::ClientConfig::clone(server(&key).connector.config());
            config.client_auth_cert_resolver = certificates;
            let stranger = Secure { connector: Arc::new(config).into(), ..server(&key) };
            assert_eq!(meet(&stranger, &server(&key), &key.gate()).await.1, REFUSED);
        }
    }

    #[tokio::test]
    async fn a_laptop_passes_only_as_itself_only_when_dialling_and_only_until_revoked() {
        let (key, claims) = (ClusterKey::generate(), new_claims("ada", Kind::Person));
        let (ada, server, gate) = (laptop(&key, &claims), server(&key), key.gate());
        assert_eq!(meet(&ada, &server, &gate).await, (true, Ok(Some("ada".to_owned()))));
        for token in [String::new(), key.sign(&new_claims("bo", Kind::Person))] {
            assert_eq!(meet(&Secure { token: token.into(), ..ada.clone() }, &server, &gate).await.1, REFUSED);
        }
        assert!(!meet(&server, &ada, &gate).await.0);
        gate.revoke(Revocation::Id(claims.id));
        assert_eq!(meet(&ada, &server, &gate).await.1, REFUSED);
    }
}
