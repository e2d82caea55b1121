//! Starts and stops a peer: one event-loop thread, the disk's threads, and workers on demand.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use axum::Router;
use retract_service::{Clock as _, Service};
use retract_store::{Completion, Folder, Recovered, Store};
use retract_sync::{ClusterId, FoundingError, Level, Membership, Node, PeerId, Profile, Release};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{Notify, oneshot};

use crate::access::Claims;
use crate::clock::{Clock, random};
use crate::disk::Disk;
use crate::metrics::{self, Metrics};
use crate::net::forward::Forwarder;
use crate::net::http::HttpServer;
use crate::net::links::Links;
use crate::net::listen::Listener;
use crate::net::secure::Secure;
use crate::rhythm::Rhythm;
use crate::shell::{Shared, Tokio};
use crate::{Config, Shell, StartError, driver, net, news};

/// Tasks that run before the loop looks at its sockets again, if that many are ready. Enough for all of a busy turn,
/// which the runtime's 61 would cut into pieces with a commit each.
const TURN_POLLS: u32 = 2_048;

/// A running peer. Dropping it hands its clients on, and stops it cleanly.
pub struct Peer {
    profile: Profile,
    stop: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Peer {
    /// Returns once the folder is recovered and both ports are open. Joining the cluster follows in the background.
    ///
    /// `pages` adds routes beside the API, such as the editor's. It is given this peer's URL and the API's routes.
    pub fn start(
        config: Config,
        pages: impl FnOnce(&str, Router) -> Router + Send + 'static,
    ) -> Result<Self, StartError> {
        let (stop, stopped) = oneshot::channel();
        let (report, started) = std::sync::mpsc::channel();
        let thread = std::thread::Builder::new().name("peer".to_owned()).spawn(move || {
            let rhythm = Arc::new(Rhythm::new(Instant::now()));
            let (resting, waking) = (rhythm.clone(), rhythm.clone());
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .event_interval(TURN_POLLS)
                .global_queue_interval(TURN_POLLS)
                .on_thread_park(move || resting.rest())
                .on_thread_unpark(move || waking.wake())
                .thread_name("worker")
                .on_thread_start(yield_to_typing)
                .build();
            runtime.expect("the system can start a runtime").block_on(async {
                let (shell, service, completions) = match assemble(config, pages).await {
                    Ok(assembled) => assembled,
                    Err(error) => return drop(report.send(Err(error))),
                };
                report.send(Ok(shell.profile().clone())).ok();
                // As a task, the driver takes its turn after those that were ready before it.
                let mut driver = tokio::spawn(driver::run(shell.clone(), rhythm, completions));
                let handed_on = async {
                    stopped.await.ok();
                    service.hand_clients_on().await;
                };
                tokio::select! {
                    ended = &mut driver => std::panic::resume_unwind(ended.expect_err("it never ends").into_panic()),
                    () = handed_on => driver.abort(),
                }
                shell.with(|node, now| node.prepare_to_stop(now));
                shell.flush();
                shell.0.disk.stop();
                tracing::info!("stopped");
            });
        });
        let thread = Some(thread.expect("the system can start a thread"));
        let profile = started.recv().expect("the peer's thread panicked")?;
        Ok(Self { profile, stop: Some(stop), thread })
    }

    /// Its name and its addresses, with the ports that it really has.
    pub fn profile(&self) -> &Profile {
        &self.profile
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.stop.take();
        self.thread.take().map(JoinHandle::join);
    }
}

/// Lowers the calling thread's priority, so that on one core the event loop runs first. Only Linux sets it per thread.
pub(crate) fn yield_to_typing() {
    take_short_slices(10);
}

/// A thread that has the core keeps it for a slice of some milliseconds. This asks for the shortest slice, which kernels
/// before 6.12 ignore, and lowers the thread's priority by `nicer`.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub(crate) fn take_short_slices(nicer: i32) {
    #[cfg(target_os = "linux")]
    if let Ok(sched_nice) = rustix::process::nice(nicer) {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: 0,
            sched_nice,
            sched_priority: 0,
            sched_runtime: 100_000,
            sched_deadline: 0,
            sched_period: 0,
        };
        #[allow(unsafe_code)]
        // SAFETY: The call only reads the attributes, which state their own size and outlive it.
        unsafe {
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

async fn assemble(
    config: Config,
    pages: impl FnOnce(&str, Router) -> Router,
) -> Result<(Shell, Service, UnboundedReceiver<Vec<Completion>>), StartError> {
    let laptop = config.credential.laptop_token();
    let in_folder = |error| StartError::Store(config.dir.clone(), error);
    let folder = lock(&config.dir).await.map_err(in_folder)?;
    let http = HttpServer::bind(&config.http, &config.transport, config.idle_timeout).await?;
    let listener = match (&laptop, &config.listen) {
        (Some(_), _) => None,
        (None, Some(address)) => Some(Listener::bind(address).await?),
        (None, None) => return Err(StartError::NoListen),
    };
    let mut profile = profile(&config, &http, listener.as_ref())?;
    // Before recovery, which may write.
    check_readable(&config.dir, &retract_store::read_blobs(&folder).map_err(in_folder)?, config.level)?;
    let (store, recovered) = Store::open(folder.clone(), retract_store::Options::default()).map_err(in_folder)?;
    if let Some(token) = &laptop {
        let claims = Claims::unverified(token)?;
        (profile.id, profile.owner) = (PeerId::derive("laptop", &claims.id), Some(claims.author));
    }
    log_recovery(&recovered);

    let (clock, metrics, secure) =
        (Clock::start(config.clock_error_ms), Metrics::new(), Secure::new(&config.credential)?);
    let (seed, key_mark) = (u64::from_le_bytes(random()), config.credential.key_mark());
    let release = Release { level: config.level, ..Release::this() };
    let settings =
        retract_sync::Config { me: profile, join: config.join, key_mark, release, seed, tuning: config.tuning };
    let documents = recovered.docs.len();
    let mut node = Node::new(clock.now(), settings, recovered);
    let profile = node.profile().clone();
    let Profile { id, name, machine, office, address, url, .. } = &profile;
    tracing::info!(%id, name, machine, office, address, url, documents, release = node.release().number, format_level = node.level().0, "started");
    if node.cluster().is_none() {
        tracing::info!("joining through --join; a new cluster needs `retract found` on one server's folder first");
    }
    config.credential.notary().into_iter().for_each(|notary| node.set_notary(notary));
    let (disk, completions) = Disk::start(store, folder, metrics.commits.clone());
    let shared = Arc::new(Shared {
        touched: Notify::new(),
        links: Links::new(secure.clone()),
        forwarder: Forwarder::new(secure.clone()),
        clock,
        disk,
        metrics,
    });
    let host = Tokio(shared.clone());
    let shell =
        Shell(shared, retract_service::Core::new(node, profile, config.credential.gate(), Arc::new(clock), host));
    // The runtime would otherwise make every socket after the 128th of a round look full.
    tokio::spawn(tokio::task::unconstrained(shell.rooms().deliver()));
    tokio::spawn(news::log(shell.clone()));
    tokio::spawn(shell.1.clone().call_rounds());

    let scrape = axum::routing::get(metrics::scrape).with_state(shell.clone());
    let service = Service::new(shell.1.clone());
    let api = net::api::router(service.clone(), |api| pages(&shell.profile().url, api).route("/metrics", scrape));
    if let Some(listener) = listener {
        tokio::spawn(net::serve_peers(shell.clone(), listener, secure, api.clone()));
    }
    let api = api.layer(axum::middleware::from_fn_with_state(shell.clone(), metrics::time_request));
    tokio::spawn(http.serve(api, shell.schedule().clone()));
    Ok((shell, service, completions))
}

/// Whether a program that lists the levels up to this one may use the folder that has these values.
pub fn check_readable(dir: &Path, blobs: &BTreeMap<String, Vec<u8>>, listed: Level) -> Result<(), StartError> {
    match Membership::of(blobs, listed) {
        Membership::Unreadable => Err(StartError::Roster(dir.into())),
        Membership::Later(level) => Err(StartError::Level(dir.into(), level, listed)),
        Membership::None | Membership::Of(_) => Ok(()),
    }
}

/// Makes the folder, which need not exist, the first of a new cluster.
pub fn found(dir: &Path) -> Result<(), FoundingError> {
    let (mut store, recovered) = Store::open(Folder::lock(dir)?, retract_store::Options::default())?;
    retract_sync::found(&mut store, &recovered, ClusterId(u64::from_le_bytes(random())))
}

/// Waits a moment for a predecessor that is still on its way out.
async fn lock(dir: &Path) -> Result<Folder, retract_store::Error> {
    for _ in 0..40 {
        match Folder::lock(dir) {
            Err(retract_store::Error::Locked(_)) => tokio::time::sleep(Duration::from_millis(50)).await,
            result => return result,
        }
    }
    Folder::lock(dir)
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

fn log_recovery(recovered: &Recovered) {
    if recovered.torn_bytes > 0 {
        tracing::info!(bytes = recovered.torn_bytes, "cut an unfinished write, never confirmed, from the log");
    }
    for damage in &recovered.damage {
        tracing::warn!(damage, "found damage, which other replicas will mend");
    }
}
