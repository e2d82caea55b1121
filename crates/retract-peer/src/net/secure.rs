//! Opens and accepts the TLS connections between peers. Both uses share the `--listen` port.

use std::io;
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::access::tls::{LinkTls, server_name};

/// TCP would wait 1, 2, 4 and then 8 s between its own attempts, which outlasts a healed partition.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_000);

/// Long, because a machine that starts with its whole office has many handshakes waiting for its one core.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

pub type Stream = TlsStream<TcpStream>;

/// What a connection is for. It is agreed through ALPN, whose names carry the version of the wire format.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Replication,
    Forwarding,
}

impl Purpose {
    const ALL: [Self; 2] = [Self::Replication, Self::Forwarding];

    fn protocol(self) -> &'static [u8] {
        match self {
            Self::Replication => b"retract-link/1",
            Self::Forwarding => b"retract-forward/1",
        }
    }
}

#[derive(Clone)]
pub struct Secure {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Secure {
    pub fn new(mut tls: LinkTls) -> Self {
        tls.server.alpn_protocols = Purpose::ALL.map(|purpose| purpose.protocol().to_vec()).into();
        Self { connector: std::sync::Arc::new(tls.client).into(), acceptor: std::sync::Arc::new(tls.server).into() }
    }

    /// Succeeds only if a server of this cluster answers at `address`.
    pub async fn dial(&self, address: &str, purpose: Purpose) -> io::Result<Stream> {
        // A slow name server should not count against the short limit on connecting.
        let resolved: Vec<_> = tokio::net::lookup_host(address).await?.collect();
        let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(&resolved[..])).await??;
        socket.set_nodelay(true)?;
        let handshake = self.connector.with_alpn(vec![purpose.protocol().to_vec()]).connect(server_name(), socket);
        Ok(timeout(HANDSHAKE_TIMEOUT, handshake).await??.into())
    }

    /// Succeeds only if the dialler holds a certificate of this cluster.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Stream, Purpose)> {
        socket.set_nodelay(true)?;
        let stream = timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(socket)).await??;
        let agreed = stream.get_ref().1.alpn_protocol();
        let purpose = Purpose::ALL.into_iter().find(|purpose| Some(purpose.protocol()) == agreed);
        Ok((stream.into(), purpose.ok_or_else(|| io::Error::other("the dialler named no protocol"))?))
    }
}

pub fn certificate(stream: &Stream) -> &CertificateDer<'static> {
    &stream.get_ref().1.peer_certificates().expect("both ends require a certificate")[0]
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::net::TcpListener;

    use super::*;
    use crate::access::tls::belongs_to;
    use crate::access::{Claims, ClusterKey, Credential, Kind};

    fn settings(credential: Credential) -> LinkTls {
        credential.link_tls().unwrap()
    }

    /// What the dialler and the acceptor each make of the other.
    async fn meet(dialler: LinkTls, acceptor: LinkTls) -> (io::Result<Stream>, io::Result<Stream>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (dialler, acceptor) = (Secure::new(dialler), Secure::new(acceptor));
        let accept = async { acceptor.accept(listener.accept().await?.0).await.map(|(stream, _)| stream) };
        tokio::join!(dialler.dial(&address, Purpose::Replication), accept)
    }

    #[tokio::test]
    async fn two_servers_of_one_cluster_know_each_other() {
        let key = Credential::Cluster(ClusterKey::generate());
        let (dialled, accepted) = meet(settings(key.clone()), settings(key)).await;
        assert!(belongs_to(certificate(&dialled.unwrap()), None));
        assert!(belongs_to(certificate(&accepted.unwrap()), None));
    }

    #[tokio::test]
    async fn a_dialler_that_trusts_the_cluster_still_needs_its_certificate() {
        let ours = settings(Credential::Cluster(ClusterKey::generate()));
        let foreign = settings(Credential::Cluster(ClusterKey::generate())).client.client_auth_cert_resolver;
        let anonymous = rustls::ClientConfig::builder_with_provider(crate::access::tls::provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(Arc::new(rustls::RootCertStore::empty()))
            .with_no_client_auth();
        for certificates in [foreign, anonymous.client_auth_cert_resolver] {
            let mut stranger = ours.clone();
            stranger.client.client_auth_cert_resolver = certificates;
            let (_, accepted) = meet(stranger, ours.clone()).await;
            assert_eq!(accepted.unwrap_err().kind(), io::ErrorKind::InvalidData);
        }
    }

    #[tokio::test]
    async fn a_laptop_passes_only_as_itself_and_only_when_dialling() {
        let (key, claims) = (ClusterKey::generate(), Claims::new("ada", Kind::Person));
        let laptop = settings(Credential::Laptop(key.enrol_laptop(&claims)));
        let server = settings(Credential::Cluster(key));
        let accepted = meet(laptop.clone(), server.clone()).await.1.unwrap();
        assert!(belongs_to(certificate(&accepted), Some(&claims.id)));
        assert!(!belongs_to(certificate(&accepted), Some(&Claims::new("bo", Kind::Person).id)));
        assert!(!belongs_to(certificate(&accepted), None));
        assert_eq!(meet(server, laptop).await.0.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
