//! Mutual TLS between peers, under a certificate authority that is derived from the cluster's secret.
//!
//! Every server's certificate bears the same name, since each holds the secret and could make any other. A laptop's
//! names its token and is good only for dialling, so a laptop can never pose as a server.

use std::sync::Arc;
use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

const SERVER_NAME: &str = "server.retract.invalid";

/// What precedes the seed in the PKCS #8 form of an Ed25519 key (RFC 8410, section 7).
const PKCS8_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

/// A certificate with its private key and its authority's certificate, all in DER.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Identity {
    authority: Vec<u8>,
    certificate: Vec<u8>,
    private_key: Vec<u8>,
}

/// Certificates are checked as of one day on which all are valid, so that a wrong clock cannot split the cluster.
/// A laptop's token expires.
#[derive(Debug)]
struct FixedDay;

impl TimeProvider for FixedDay {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_000_000_000)))
    }
}

/// A new identity for a server, or for the laptop whose token has this ID.
pub(super) fn issue(authority_seed: &[u8; 32], laptop: Option<&str>) -> Identity {
    let issue = || -> Result<Identity, rcgen::Error> {
        let pkcs8 = PrivatePkcs8KeyDer::from([&PKCS8_PREFIX[..], authority_seed].concat());
        let authority_key = KeyPair::from_pkcs8_der_and_sign_algo(&pkcs8, &rcgen::PKCS_ED25519)?;
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, "Retract cluster");
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));

        let mut leaf = CertificateParams::new([laptop.map_or(SERVER_NAME.to_owned(), laptop_name)])?;
        leaf.distinguished_name.push(DnType::CommonName, "Retract peer");
        leaf.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        leaf.extended_key_usages.extend(laptop.is_none().then_some(ExtendedKeyUsagePurpose::ServerAuth));
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        Ok(Identity {
            authority: authority.self_signed(&authority_key)?.der().to_vec(),
            certificate: leaf.signed_by(&key, &Issuer::new(authority, authority_key))?.der().to_vec(),
            private_key: key.serialize_der(),
        })
    };
    issue().expect("the parameters are fixed and valid")
}

fn laptop_name(token_id: &str) -> String {
    format!("t{token_id}.laptop.retract.invalid")
}

/// For links. Earlier releases insist on P-384, and would cost a dialler that led with anything else a round trip.
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider { kx_groups: vec![aws_lc_rs::kx_group::SECP384R1], ..aws_lc_rs::default_provider() })
}

/// The name that a dialler expects of every server.
pub fn server_name() -> ServerName<'static> {
    ServerName::try_from(SERVER_NAME).expect("the name is valid")
}

/// Whether a certificate that the handshake accepted is a server's (`None`), or that of the laptop with this token ID.
pub fn belongs_to(certificate: &CertificateDer<'_>, laptop: Option<&str>) -> bool {
    let name = laptop.map_or_else(|| Some(server_name()), |id| ServerName::try_from(laptop_name(id)).ok());
    let parsed = ParsedCertificate::try_from(certificate).ok();
    parsed.zip(name).is_some_and(|(parsed, name)| rustls::client::verify_server_name(&parsed, &name).is_ok())
}

/// Both ends' settings: TLS 1.3, and a certificate of this cluster required from the other side.
#[derive(Clone)]
pub struct LinkTls {
    pub(crate) client: ClientConfig,
    pub(crate) server: ServerConfig,
}

impl LinkTls {
    pub(super) fn new(identity: &Identity) -> Result<Self, rustls::Error> {
        let provider = provider();
        let mut roots = RootCertStore::empty();
        roots.add(identity.authority.clone().into())?;
        let roots = Arc::new(roots);
        let chain = || vec![CertificateDer::from(identity.certificate.clone())];
        let key = || PrivatePkcs8KeyDer::from(identity.private_key.clone()).into();

        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedDay))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain(), key())?;
        // All servers share a name, so a ticket from one would be offered to another, which cannot use it.
        client.resumption = rustls::client::Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(|error| rustls::Error::General(error.to_string()))?;
        let mut server = ServerConfig::builder_with_details(provider, Arc::new(FixedDay))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain(), key())?;
        server.send_tls13_tickets = 0;
        Ok(Self { client, server })
    }
}
