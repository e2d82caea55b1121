//! A peer's settings, which come from flags and from a TOML file with the same names.

use std::net::SocketAddr;
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use retract_peer::access::Credential;
use retract_peer::{Config, Level, MAX_LANES, Transport, Tuning};
use serde::Deserialize;

use super::keys::name;
use super::oidc::OidcSettings;

#[derive(Default, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Settings {
    /// This peer's own folder
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The cluster's key, or a laptop's credential
    #[arg(long, value_name = "KEYFILE")]
    key: Option<PathBuf>,
    /// The same for all peers that would fail together. An edit is saved once two machines have it
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    /// The same for all machines that would be cut off together
    #[arg(long, value_name = "NAME")]
    office: Option<String>,
    /// What to call this peer [default: the machine's name and the start of the peer's ID]
    #[arg(long)]
    name: Option<String>,
    /// Where other peers connect. A laptop needs none
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// The address that other peers should dial, if it is not --listen
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Any existing peers. One that is not up yet is tried again, and this peer's own address is ignored
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    join: Vec<String>,
    /// Where clients connect. Off loopback it needs --tls-cert or --plain-http
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
    /// The address that clients should use, if it does not follow from --http
    #[arg(long)]
    url: Option<String>,
    /// Serve HTTPS with this PEM certificate chain
    #[arg(long, value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE")]
    tls_key: Option<PathBuf>,
    // Spares the peer a certificate. The gain was not measured. Off because tokens and text would cross the network in
    // clear. Turn it on only behind a proxy that does TLS. No journal entry covers it; docs/security.md does.
    /// Allow unencrypted HTTP off loopback, as behind a proxy that does TLS
    #[arg(long)]
    plain_http: bool,
    /// How long an idle connection is kept. Set it above a proxy's own [default: 2m]
    #[arg(long, value_name = "TIME")]
    idle_timeout: Option<String>,
    /// How many cores a server uses, up to 16. The folder remembers it [default: all for a new server off loopback, or else 1]
    #[arg(long, value_name = "N")]
    cores: Option<usize>,
    /// Idle documents leave memory while the open ones take more than this [default: a third of the peer's share of the machine]
    #[arg(long, value_name = "MIB")]
    memory_mib: Option<u32>,
    /// How long a machine may be down before its documents are copied elsewhere [default: 5m]
    #[arg(long, value_name = "TIME")]
    grace: Option<String>,
    /// List no format level above this, so that the cluster can still go back to an earlier release [default: the newest]
    #[arg(long, value_name = "LEVEL")]
    max_level: Option<NonZeroU8>,
    // Lets a test upgrade a cluster without a second build. Off because no release could open the folder afterwards. Turn
    // it on only in a cluster that is thrown away. See journal/format-level.md.
    #[arg(long, hide = true)]
    #[serde(skip)]
    pretend_level: Option<NonZeroU8>,
    /// The least level to log: error, warn, info or debug [default: info]
    #[arg(long, value_name = "LEVEL")]
    log: Option<String>,
    #[command(flatten)]
    #[serde(skip)]
    oidc: OidcSettings,
}

impl Settings {
    /// Fills in whatever the flags left out. Paths in the file are relative to its folder.
    pub fn or_file(self, path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let unclear = || format!("cannot understand {}", path.display());
        let mut table: toml::Table = toml::from_str(&text).with_context(unclear)?;
        let beside = |listed: Option<PathBuf>| listed.map(|listed| path.parent().unwrap_or(Path::new("")).join(listed));
        let oidc = self.oidc.or_file(&mut table, beside).with_context(unclear)?;
        let file: Self = table.try_into().with_context(unclear)?;
        Ok(Self {
            oidc,
            dir: self.dir.or(beside(file.dir)),
            key: self.key.or(beside(file.key)),
            machine: self.machine.or(file.machine),
            office: self.office.or(file.office),
            name: self.name.or(file.name),
            listen: self.listen.or(file.listen),
            advertise: self.advertise.or(file.advertise),
            join: if self.join.is_empty() { file.join } else { self.join },
            http: self.http.or(file.http),
            url: self.url.or(file.url),
            tls_cert: self.tls_cert.or(beside(file.tls_cert)),
            tls_key: self.tls_key.or(beside(file.tls_key)),
            plain_http: self.plain_http || file.plain_http,
            idle_timeout: self.idle_timeout.or(file.idle_timeout),
            cores: self.cores.or(file.cores),
            memory_mib: self.memory_mib.or(file.memory_mib),
            grace: self.grace.or(file.grace),
            max_level: self.max_level.or(file.max_level),
            pretend_level: self.pretend_level,
            log: self.log.or(file.log),
        })
    }

    pub fn log_level(&self) -> Result<tracing::Level> {
        self.log.as_deref().unwrap_or("info").parse().ok().context("--log is one of error, warn, info and debug")
    }

    pub fn into_config(self) -> Result<Config> {
        let named = |flag, text: Option<String>| text.map(|text| name(&text).context(flag)).transpose();
        let credential = Credential::load(&required(self.key.clone(), "key")?);
        let is_server = credential.as_ref().is_ok_and(|it| it.laptop_token().is_none());
        let available = if is_server { std::thread::available_parallelism().map_or(1, usize::from) } else { 1 };
        let (cores, usable_cores) = (self.cores(available), self.usable_cores(available));
        let tuning = self.tuning(cores)?;
        let newest = self.pretend_level.map_or(Level::NEWEST, |level| Level(level.get()));
        let level = self.max_level.map_or(newest, |most| newest.min(Level(most.get())));
        let transport = match (self.tls_cert, self.tls_key, self.plain_http) {
            (None, None, false) => Transport::Loopback,
            (None, None, true) => Transport::Plain,
            (Some(certificate), Some(key), false) => Transport::Tls { certificate, key },
            (Some(_), Some(_), true) => bail!("--plain-http contradicts --tls-cert"),
            _ => bail!("--tls-cert and --tls-key go together"),
        };
        for address in [&self.listen, &self.advertise, &self.http].into_iter().flatten().chain(&self.join) {
            let well_formed =
                |(host, port): (&str, &str)| !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok();
            ensure!(address.rsplit_once(':').is_some_and(well_formed), "{address:?} is not of the form HOST:PORT");
        }
        if let Some(url) = &self.url {
            ensure!(url.starts_with("https://") || url.starts_with("http://"), "--url starts with https:// or http://");
        }
        Ok(Config {
            clock_error_ms: 0,
            dir: required(self.dir, "dir")?,
            credential: credential?,
            name: named("--name", self.name)?,
            machine: required(named("--machine", self.machine)?, "machine")?,
            office: named("--office", self.office)?.unwrap_or_default(),
            listen: self.listen,
            advertise: self.advertise,
            http: required(self.http, "http")?,
            url: self.url,
            transport,
            oidc: self.oidc.into_config()?,
            idle_timeout: self.idle_timeout.map_or(Ok(Config::IDLE_TIMEOUT), |text| time("--idle-timeout", &text))?,
            join: self.join,
            level,
            cores,
            usable_cores,
            tuning,
        })
    }

    /// Peers that dial each other on loopback share one computer, so none of them takes all its cores.
    fn usable_cores(&self, available: usize) -> usize {
        let is_loopback = |address: &String| match address.parse::<SocketAddr>() {
            Ok(address) => address.ip().is_loopback(),
            Err(_) => address.starts_with("localhost:"),
        };
        let has_own_computer = self.advertise.as_ref().or(self.listen.as_ref()).is_some_and(|it| !is_loopback(it));
        if has_own_computer { available.min(MAX_LANES) } else { 1 }
    }

    fn cores(&self, available: usize) -> usize {
        let stored = || self.dir.as_deref().and_then(retract_peer::stored_cores);
        self.cores.or_else(stored).unwrap_or(self.usable_cores(available))
    }

    fn tuning(&self, cores: usize) -> Result<Tuning> {
        let mut tuning = Tuning::default();
        let usual = retract_peer::usual_memory_budget(cores);
        tuning.memory_budget_bytes = self.memory_mib.map_or(usual, |mib| (mib as usize) << 20);
        if let Some(grace) = &self.grace {
            tuning.grace_ms = time("--grace", grace)?.as_millis() as u64;
        }
        Ok(tuning)
    }
}

fn time(flag: &str, text: &str) -> Result<Duration> {
    let time = humantime::parse_duration(text).with_context(|| format!("{flag} is a time such as 90s or 5m"))?;
    ensure!((1..=366 * 24 * 3_600).contains(&time.as_secs()), "{flag} is from a second to a year");
    Ok(time)
}

fn required<T>(value: Option<T>, flag: &str) -> Result<T> {
    value.with_context(|| format!("a peer needs --{flag}, or `{flag}` in its --config file"))
}

#[test]
fn only_a_new_folder_of_a_server_with_its_own_computer_takes_the_cores_that_there_are() {
    let dir = tempfile::tempdir().unwrap();
    let cores = |flags: &str, available| {
        let settings = Settings { dir: Some(dir.path().into()), ..toml::from_str(flags).unwrap() };
        settings.cores(available)
    };
    let server = "listen = '0.0.0.0:7300'\nadvertise = 'london-1:7300'";
    assert_eq!([6, 64].map(|available| cores(server, available)), [6, 16]);
    for local in ["listen = '127.0.0.2:1'", "listen = '[::1]:1'", "listen = '0.0.0.0:1'\nadvertise = 'localhost:1'", ""]
    {
        assert_eq!(cores(local, 6), 1);
    }
    std::fs::write(dir.path().join("cores"), "4\n").unwrap();
    assert_eq!([server, "cores = 2"].map(|flags| cores(flags, 6)), [4, 2]);
}
