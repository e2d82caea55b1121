//! How a peer is set up, and why it may refuse to start.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use retract_sync::{Level, MAX_LANES, Tuning};

use crate::Oidc;
use crate::access::{Credential, Denied};

/// Addresses are `HOST:PORT`, where port 0 picks a free one.
pub struct Config {
    /// This peer's own folder. It is made if need be, and only one process can use it.
    pub dir: PathBuf,
    pub credential: Credential,
    /// What people call this peer. By default, the machine's name and the start of the peer's ID.
    pub name: Option<String>,
    /// Peers that would fail together share a machine name. An edit is saved once two different ones have it.
    pub machine: String,
    /// Machines that would be cut off together share an office name. It may be empty.
    pub office: String,
    /// Where other peers connect. A laptop only dials out, and needs none.
    pub listen: Option<String>,
    /// The address that other peers should dial, if it is not `listen`.
    pub advertise: Option<String>,
    pub http: String,
    /// The address that clients should use, if it does not follow from `http`.
    pub url: Option<String>,
    pub transport: Transport,
    /// Without it, only tokens that were made with the key let anyone in.
    pub oidc: Option<Oidc>,
    /// How long a client's connection is kept without a request.
    pub idle_timeout: Duration,
    /// Any peers of the cluster. Only the folder that was [founded](crate::found) can do without.
    pub join: Vec<String>,
    /// The highest format level that this peer lists.
    pub level: Level,
    /// How many lanes it runs, each a whole peer on a thread of its own. They share the memory budget.
    pub cores: usize,
    /// How many it could run, for `status` to suggest.
    pub usable_cores: usize,
    pub tuning: Tuning,
    /// Added to the time of day, so that a test can give peers in one process clocks that disagree.
    pub clock_error_ms: i64,
}

impl Config {
    /// Longer than clients' pools keep their connections, so that they hang up first.
    pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

    /// A peer on free loopback ports.
    pub fn local(dir: PathBuf, credential: Credential, machine: &str) -> Self {
        Self {
            dir,
            credential,
            name: None,
            machine: machine.to_owned(),
            office: String::new(),
            listen: Some("127.0.0.1:0".to_owned()),
            advertise: None,
            http: "127.0.0.1:0".to_owned(),
            url: None,
            transport: Transport::Loopback,
            oidc: None,
            idle_timeout: Self::IDLE_TIMEOUT,
            join: Vec::new(),
            level: Level::NEWEST,
            cores: 1,
            usable_cores: 1,
            tuning: Tuning::default(),
            clock_error_ms: 0,
        }
    }
}

/// How clients' tokens and text are protected on their way here.
pub enum Transport {
    /// Plain HTTP, allowed only on a loopback address.
    Loopback,
    /// Plain HTTP anywhere, for a peer behind a proxy that does TLS.
    Plain,
    /// HTTPS with a certificate chain and its private key, both in PEM files.
    Tls { certificate: PathBuf, key: PathBuf },
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {0}: {1}")]
    Bind(String, io::Error),
    #[error(
        "{0} is not a loopback address, so tokens would cross the network unencrypted; \
         give --tls-cert and --tls-key, or --plain-http behind a proxy that does TLS"
    )]
    Unencrypted(SocketAddr),
    #[error("other peers cannot dial {0}; name this machine's address with --advertise")]
    NotDiallable(SocketAddr),
    #[error("a peer with the cluster's key needs --listen")]
    NoListen,
    #[error("--cores is from 1 to {MAX_LANES}, and a laptop uses one")]
    TooManyCores,
    #[error(
        "another number of cores has documents copied within the folder, which needs {needed_mib} MiB free; \
         make room, or keep --cores {before}"
    )]
    NoRoom { before: usize, needed_mib: u64 },
    #[error("cannot use {0} for HTTPS: {1}")]
    Certificate(PathBuf, String),
    #[error("cannot set up sign-in: {0}")]
    SignIn(String),
    #[error("the key file's certificate is unusable: {0}")]
    Credential(#[from] rustls::Error),
    #[error("cannot open {0}: {1}")]
    Store(PathBuf, retract_store::Error),
    #[error("cannot read the roster in {0}; a later release may have written it, so start that one")]
    Roster(PathBuf),
    #[error(
        "{0} is at format level {1}, and this program lists levels up to {2}; use a later release, with no lower max-level"
    )]
    Level(PathBuf, Level, Level),
    #[error("the laptop's credential is unusable: {0}")]
    Laptop(#[from] Denied),
}
