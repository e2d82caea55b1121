//! Starts and stops a process's lanes. The first one's thread also listens on both ports, and opens the others.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures_util::future::join_all;
use retract_store::{Completion, Folder, Store};
use retract_sync::{ClusterId, FoundingError, Hindrance, Level, MAX_LANES, Node, PeerId, Profile};
use tokio::sync::Notify;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::spawn_blocking;

use crate::access::Claims;
use crate::access_log::AccessLog;
use crate::clock::{Clock, random};
use crate::folders::{self, Opened};
use crate::lane::{self, Process, Thread};
use crate::lanes::{Lane, Lanes};
use crate::metrics::{self, Metrics};
use crate::net::http::{Certificate, HttpServer};
use crate::net::listen::Listener;
use crate::net::secure::Secure;
use crate::sign_in::{self, Provider};
use crate::{Config, StartError, net};

/// How often the first lane looks for others to open: while it is joining, afterwards, and after a failure.
const JOINING_GAP: Duration = Duration::from_millis(10);
const USUAL_GAP: Duration = Duration::from_millis(500);
const FAILED_GAP: Duration = Duration::from_secs(10);

/// A running peer. Dropping it hands its clients on, and stops it cleanly.
pub struct Peer {
    profile: Profile,
    reload: Arc<Notify>,
    _first_lane: Thread,
}

impl Peer {
    /// Returns once the folder is recovered and both ports are open. Joining the cluster follows in the background.
    ///
    /// `pages` adds routes beside the API, such as the editor's. It is given this peer's URL and the API's routes.
    pub fn start(
        config: Config,
        pages: impl FnOnce(&str, Router) -> Router + Send + 'static,
    ) -> Result<Self, StartError> {
        crate::memory::return_large_blocks();
        let (report, started) = std::sync::mpsc::channel();
        let reload = Arc::new(Notify::new());
        let reloads = reload.clone();
        let first_lane = Thread::spawn(0, async move |rhythm, stopped| {
            let (process, completions, mut others) = match assemble(config, pages, reloads).await {
                Ok(assembled) => assembled,
                Err(error) => return drop(report.send(Err(error))),
            };
            let shell = &process.lanes.first().shell;
            report.send(Ok(shell.profile().clone())).ok();
            let until = async {
                tokio::select! { _ = stopped => {}, () = open_lanes(&process, &mut others) => {} }
                let hand_on = async |lane: &Lane| {
                    let service = lane.service.clone();
                    lane.run(async move { service.hand_clients_on().await }).await
                };
                join_all(process.lanes.iter().map(hand_on)).await;
                others.iter_mut().for_each(Thread::begin_stopping);
            };
            lane::drive(shell, rhythm, completions, until).await;
            drop(others);
            process.access_log.sync();
            tracing::info!("stopped");
        });
        let profile = started.recv().expect("the peer's thread panicked")?;
        Ok(Self { profile, reload, _first_lane: first_lane })
    }

    /// Has it read its certificate, that one's key and the secret for signing in again. No connection is closed.
    pub fn reload(&self) {
        self.reload.notify_one();
    }

    /// Its name and its addresses, with the ports that it really has.
    pub fn profile(&self) -> &Profile {
        &self.profile
    }
}

async fn assemble(
    config: Config,
    pages: impl FnOnce(&str, Router) -> Router,
    reloads: Arc<Notify>,
) -> Result<(Arc<Process>, UnboundedReceiver<Vec<Completion>>, Vec<Thread>), StartError> {
    let laptop = config.credential.laptop_token().map(Claims::unverified).transpose()?;
    if !(1..=if laptop.is_some() { 1 } else { MAX_LANES }).contains(&config.cores) {
        return Err(StartError::TooManyCores);
    }
    let folder = folders::lock(&config.dir)?;
    let http = HttpServer::bind(&config.http, &config.transport, config.idle_timeout).await?;
    let listener = match (&laptop, &config.listen) {
        (Some(_), _) => None,
        (None, Some(address)) => Some(Listener::bind(address).await?),
        (None, None) => return Err(StartError::NoListen),
    };
    let provider = config.oidc.clone().map(|oidc| Provider::new(oidc, &config.credential)).transpose();
    let provider = provider.map_err(StartError::SignIn)?.map(Arc::new);
    let mut profile = profile(&config, &http, listener.as_ref())?;
    if let Some(claims) = laptop {
        (profile.id, profile.owner) = (PeerId::derive("laptop", &claims.id), Some(claims.author));
    }
    let secure = Secure::new(&config.credential)?.beside(&profile.address, listener.as_ref().map(Listener::address));
    folders::check(&config.dir, &folder, config.level)?;
    folders::store_cores(&config.dir, config.cores)?;
    let (first, others) = recover_all(&config, folder, profile.owner.is_none())?;
    let documents: usize = others.iter().map(|(_, it)| it).chain([&first]).map(|it| it.recovered.docs.len()).sum();

    let (clock, lanes) = (Clock::start(config.clock_error_ms), Arc::new(Lanes::new(config.cores)));
    let (metrics, access_log) = (Arc::new(Metrics::new()), Arc::new(AccessLog::new(config.dir.clone())));
    let process = Arc::new(Process { config, clock, secure, metrics, access_log, lanes: lanes.clone() });
    let (first, completions) = process.assemble(profile, process.config.join.clone(), first);
    first.shell.peek(|node| log_start(node, documents, lanes.cores));
    let (threads, started): (Vec<_>, Vec<_>) =
        others.into_iter().map(|(number, opened)| process.start_lane(number, opened)).unzip();
    join_all(started).await;

    let scrape = axum::routing::get(metrics::scrape).with_state(lanes.clone());
    let all = lanes.clone();
    let answer = move |request| {
        let all = all.clone();
        async move { all.answer(request).await }
    };
    let oauth = sign_in::routes(provider.clone(), first.shell.clone(), first.service.clone());
    let pages = |api| pages(&first.shell.profile().url, api).route("/metrics", scrape).merge(oauth);
    tokio::spawn(reload_when_told(reloads, http.certificate(), provider));
    let api = net::api::router(first.service.clone(), answer, pages);
    if let Some(listener) = listener {
        tokio::spawn(net::serve_peers(lanes.clone(), listener, process.secure.clone()));
    }
    let api = api.layer(axum::middleware::from_fn_with_state(process.metrics.clone(), metrics::time_request));
    tokio::spawn(http.serve(api, lanes));
    Ok((process, completions, threads))
}

async fn reload_when_told(
    reloads: Arc<Notify>,
    certificate: Option<Arc<Certificate>>,
    provider: Option<Arc<Provider>>,
) {
    loop {
        reloads.notified().await;
        let certificate = certificate.as_ref().map(|it| ("the certificate", it.reload().map_err(|it| it.to_string())));
        for (what, result) in
            certificate.into_iter().chain(provider.as_ref().map(|it| ("the OIDC secret", it.reload())))
        {
            match result {
                Ok(()) => tracing::info!("reloaded {what}"),
                Err(error) => tracing::error!(error, "cannot reload {what}, and keeps the old one"),
            }
        }
    }
}

/// Reads the folders of all lanes at once.
fn recover_all(config: &Config, first: Folder, is_server: bool) -> Result<(Opened, Vec<(usize, Opened)>), StartError> {
    let (dir, level) = (&config.dir, config.level);
    std::thread::scope(|scope| {
        let numbers = folders::lane_dirs(dir).map(|(number, _)| number).filter(|number| is_server && *number > 0);
        let others = Vec::from_iter(numbers.map(|it| (it, scope.spawn(move || folders::open_lane(dir, it, level)))));
        let first = folders::recover(dir, first)?;
        let mut needed = Vec::new();
        for (number, opening) in others {
            let opened = opening.join().expect("recovery does not panic")?;
            if number < config.cores || !folders::remove_if_spent(dir, number, &opened) {
                needed.push((number, opened));
            }
        }
        Ok((first, needed))
    })
}

fn log_start(node: &Node, documents: usize, cores: usize) {
    let (Profile { id, name, machine, office, address, url, .. }, release) = (node.profile(), &node.release().number);
    tracing::info!(%id, name, machine, office, address, url, documents, cores, release, format_level = node.level().0, "started");
    if node.cluster().is_none() {
        tracing::info!("joining through --join; a new cluster needs `retract found` on one server's folder first");
    } else if cores > 1 && node.level() < Level::THIRD {
        tracing::info!("using one core until the cluster's format level has risen to {}", Level::THIRD);
    }
    let available = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_LANES);
    if cores == 1 && available > 1 && node.profile().owner.is_none() {
        tracing::info!("using one core; `--cores {available}` would use more, unless other peers share this machine");
    }
}

/// Opens the lanes that have no folder: new ones, and those that have lost theirs. Earlier releases could not dial them.
async fn open_lanes(process: &Arc<Process>, threads: &mut Vec<Thread>) {
    let (lanes, first) = (&process.lanes, &process.lanes.first().shell);
    loop {
        let wanted = |node: &Node| {
            let may_open = node.is_ready() && node.cluster_level() >= Level::THIRD && node.profile().owner.is_none();
            let new = (0..lanes.cores).filter(|_| !node.is_leaving());
            BTreeSet::from_iter(may_open.then(|| new.chain(node.listed_lanes())).into_iter().flatten())
        };
        let mut gap = if lanes.cores > 1 && !first.peek(Node::is_ready) { JOINING_GAP } else { USUAL_GAP };
        let (dir, level) = (&process.config.dir, process.config.level);
        let open =
            |(number, dir): (usize, PathBuf)| (number, spawn_blocking(move || folders::open_lane(&dir, number, level)));
        let lacking = first.peek(wanted).into_iter().filter(|number| lanes.get(*number).is_none());
        for (number, opening) in Vec::from_iter(lacking.map(|number| (number, dir.clone())).map(open)) {
            match opening.await.expect("recovery does not panic") {
                Ok(opened) => {
                    let (thread, started) = process.start_lane(number, opened);
                    threads.push(thread);
                    started.await.ok();
                }
                Err(error) => {
                    tracing::error!(%error, lane = number, "cannot open a lane");
                    lanes.report(number, Some(Hindrance::DiskFailed));
                    gap = FAILED_GAP;
                }
            }
        }
        tokio::time::sleep(gap).await;
    }
}

/// Makes the folder, which need not exist, the first of a new cluster.
pub fn found(dir: &Path) -> Result<(), FoundingError> {
    let (mut store, recovered) = Store::open(Folder::lock(dir)?, retract_store::Options::default())?;
    retract_sync::found(&mut store, &recovered, ClusterId(u64::from_le_bytes(random())))
}

/// What a server with an empty folder would say about itself.
fn profile(config: &Config, http: &HttpServer, listener: Option<&Listener>) -> Result<Profile, StartError> {
    let address = match (listener.map(Listener::address), &config.advertise) {
        (None, _) => String::new(),
        (Some(_), Some(advertised)) => advertised.clone(),
        (Some(bound), None) if bound.ip().is_unspecified() => return Err(StartError::NotDiallable(bound)),
        (Some(bound), None) => bound.to_string(),
    };
    let url = match &config.url {
        Some(url) => url.trim_end_matches('/').to_owned(),
        None => format!("{}://{}", http.scheme(), client_address(&config.http, http.address(), &address)),
    };
    // A peer that has lost its disk finds its old place by what stays the same, and a free port does not.
    let any_port = config.advertise.is_none() && config.listen.as_ref().is_some_and(|listen| listen.ends_with(":0"));
    Ok(Profile {
        id: PeerId::derive(&config.machine, config.name.as_ref().filter(|_| any_port).unwrap_or(&address)),
        name: config.name.clone().unwrap_or_default(),
        machine: config.machine.clone(),
        office: config.office.clone(),
        address,
        url,
        owner: None,
    })
}

/// The host as the operator wrote it, since a certificate names that. For "every interface", the one that peers dial.
fn client_address(asked: &str, bound: SocketAddr, link_address: &str) -> String {
    let named = if bound.ip().is_unspecified() { link_address } else { asked };
    format!("{}:{}", named.rsplit_once(':').map_or("localhost", |(host, _)| host), bound.port())
}
