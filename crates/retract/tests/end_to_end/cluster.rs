//! Starts, kills and cuts off real peers, and runs commands against them.

use std::cell::RefCell;
use std::fmt::Debug;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::time::{Duration, Instant};

pub use retract_bench::drill::free_address;
use retract_client::{Client, Doc, api};
use retract_peer::access::{ClusterKey, Kind, new_claims};
use tempfile::TempDir;

use crate::line::Line;
use crate::relay::Relay;

/// For whatever has no promised time. It is long, since only a broken run waits it out.
pub const SOON: Duration = Duration::from_secs(60);
/// The promise: replicas are identical within this time of a heal.
pub const CONVERGENCE: Duration = Duration::from_secs(5);

/// `RETRACT_TEST_BINARY` names another build, to see a test fail before its fix.
pub fn binary() -> String {
    std::env::var("RETRACT_TEST_BINARY").unwrap_or_else(|_| env!("CARGO_BIN_EXE_retract").into())
}

/// The binary, deaf to any cluster of the person who runs the tests.
pub fn retract() -> Command {
    let mut command = Command::new(binary());
    command.env_remove("RETRACT_URL").env_remove("RETRACT_TOKEN").env_remove("RETRACT_DIR").env("NO_COLOR", "1");
    command.env("XDG_CACHE_HOME", env!("CARGO_TARGET_TMPDIR"));
    command
}

/// What a command that must succeed prints.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let stdout = String::from_utf8(stdout).unwrap();
    assert!(status.success(), "{status}\n{stdout}\n{}", String::from_utf8_lossy(&stderr));
    stdout
}

/// What a command that must end with this code prints, on both outputs.
#[track_caller]
pub fn fail(command: &mut Command, code: i32) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let printed = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert_eq!(status.code(), Some(code), "{printed}");
    printed
}

/// Tries until `attempt` succeeds. Panics with its last error if that takes longer than `limit`.
pub async fn eventually<T, E: Debug>(limit: Duration, attempt: impl AsyncFn() -> Result<T, E>) -> T {
    let began = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => assert!(began.elapsed() < limit, "not within {limit:?}: {error:?}"),
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

pub struct Peer {
    pub url: String,
    pub dir: PathBuf,
    flags: Vec<String>,
    relay: Option<Relay>,
    process: Option<Child>,
}

/// Peer i is on the machine `mi`. All links to it pass through a relay.
pub struct Cluster {
    pub dir: TempDir,
    pub peers: Vec<Peer>,
    flags: Vec<String>,
}

impl Cluster {
    pub async fn start(size: usize) -> Self {
        let mut cluster = Self::plan(size, &[]).await;
        cluster.start_all().await;
        // A peer that has yet to hear that another is ready leaves that one out of a new document's first list of holders.
        for peer in 0..size {
            cluster.status_where(peer, |status| status.peers.iter().all(|other| other.up)).await;
        }
        cluster
    }

    /// One server for each entry, which uses so many cores.
    pub async fn with_cores(cores: &[usize]) -> Self {
        let mut cluster = Self::plan(cores.len(), &[]).await;
        cores.iter().enumerate().for_each(|(index, cores)| cluster.set_flag(index, "--cores", &cores.to_string()));
        cluster.start_all().await;
        cluster
    }

    /// A cluster with a new key, none of whose peers runs yet. Each will get `flags`.
    pub async fn plan(size: usize, flags: &[&str]) -> Self {
        let flags = flags.iter().map(|flag| flag.to_string()).collect();
        let mut cluster = Self { dir: TempDir::new().unwrap(), peers: Vec::new(), flags };
        succeed(retract().arg("init").arg(cluster.key()));
        for _ in 0..size {
            cluster.plan_server().await;
        }
        cluster.found(0);
        cluster
    }

    pub fn found(&self, index: usize) {
        succeed(retract().args(["found", "--dir"]).arg(self.dir.path().join(format!("peer{index}"))));
    }

    pub fn key(&self) -> PathBuf {
        self.dir.path().join("key")
    }

    pub async fn plan_server(&mut self) -> usize {
        let listen = free_address();
        let relay = Relay::to(listen.clone()).await;
        let flags = ["--listen", &listen, "--advertise", &relay.address].map(String::from);
        self.plan_peer(&self.key(), &flags, Some(relay))
    }

    /// A peer that joins with `credential`, and that nobody dials.
    pub fn plan_laptop(&mut self, credential: &Path) -> usize {
        self.plan_peer(credential, &[], None)
    }

    /// A running laptop of Lee's: its index, its credential and Lee's token.
    pub async fn start_laptop(&mut self) -> (usize, PathBuf, String) {
        let (credential, token) = self.enrol("Lee");
        let laptop = self.plan_laptop(&credential);
        self.spawn(laptop);
        self.ready(laptop).await;
        (laptop, credential, token)
    }

    /// A new credential for a laptop, and its owner's token.
    pub fn enrol(&self, owner: &str) -> (PathBuf, String) {
        let credential = tempfile::tempdir_in(&self.dir).unwrap().keep().join("laptop.key");
        let token = succeed(retract().args(["laptop", "--author", owner, "--key"]).arg(self.key()).arg(&credential));
        (credential, token.trim().to_owned())
    }

    pub fn plan_peer(&mut self, key: &Path, own: &[String], relay: Option<Relay>) -> usize {
        let (index, http) = (self.peers.len(), free_address());
        let usual = ["--machine", &format!("m{index}"), "--http", &http, "--key", key.to_str().unwrap()];
        let flags = [&usual.map(String::from)[..], own, &self.flags].concat();
        let dir = self.dir.path().join(format!("peer{index}"));
        self.peers.push(Peer { url: format!("http://{http}"), dir, flags, relay, process: None });
        index
    }

    /// Where the others dial this server.
    pub fn address(&self, index: usize) -> String {
        self.peers[index].relay.as_ref().unwrap().address.clone()
    }

    /// Changes or adds one of a peer's settings, from its next start on.
    pub fn set_flag(&mut self, index: usize, flag: &str, value: &str) {
        let flags = &mut self.peers[index].flags;
        match flags.iter().position(|other| other == flag) {
            Some(at) => flags[at + 1] = value.to_owned(),
            None => flags.extend([flag, value].map(String::from)),
        }
    }

    /// Two servers exchange their folders, as if each had moved to the other's machine and address.
    pub fn swap_folders(&mut self, one: usize, other: usize) {
        let [one, other] = self.peers.get_disjoint_mut([one, other]).unwrap();
        std::mem::swap(&mut one.dir, &mut other.dir);
    }

    /// Returns at once. The peer stops when its standard input closes, so it cannot outlive the tests.
    pub fn spawn(&mut self, index: usize) {
        let relays = self.peers.iter().filter_map(|peer| peer.relay.as_ref());
        let join = relays.take(3).map(|relay| relay.address.clone()).collect::<Vec<_>>();
        self.spawn_joining(index, &join);
    }

    pub fn spawn_joining(&mut self, index: usize, join: &[String]) {
        let peer = &mut self.peers[index];
        let log = File::options().create(true).append(true).open(peer.dir.with_extension("log")).unwrap();
        let mut command = retract();
        command.args(["peer", "--supervised", "--dir"]).arg(&peer.dir).args(&peer.flags);
        command.args((!join.is_empty()).then(|| format!("--join={}", join.join(","))));
        peer.process = Some(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn().unwrap());
    }

    pub async fn start_all(&mut self) {
        (0..self.peers.len()).for_each(|index| self.spawn(index));
        for index in 0..self.peers.len() {
            self.ready(index).await;
        }
    }

    /// Waits until the peer is ready, and knows of at least the servers that run.
    pub async fn ready(&self, index: usize) {
        let servers = self.peers.iter().filter(|peer| peer.process.is_some() && peer.relay.is_some()).count();
        eventually(SOON, async || match self.only(index, "tester").health().await {
            Ok(health) if health.ready && health.peers as usize >= servers => Ok(()),
            other => Err(other),
        })
        .await;
    }

    pub async fn status_where(&self, peer: usize, holds: impl Fn(&api::ClusterStatus) -> bool) -> api::ClusterStatus {
        eventually(SOON, async || match self.only(peer, "admin").status().await {
            Ok(status) if holds(&status) => Ok(status),
            other => Err(other),
        })
        .await
    }

    /// Waits until `/v1/health` gives this reason for not being ready, or with `None` says that it is.
    pub async fn hindered(&self, peer: usize, reason: Option<api::NotReady>) {
        eventually(SOON, async || match self.only(peer, "tester").health().await {
            Ok(health) if (health.ready, health.reason) == (reason.is_none(), reason) => Ok(()),
            other => Err(other),
        })
        .await;
    }

    /// SIGKILL, to all of them before waiting for any.
    pub fn kill(&mut self, peers: impl IntoIterator<Item = usize>) {
        let mut doomed: Vec<_> = peers.into_iter().filter_map(|index| self.peers[index].process.take()).collect();
        doomed.iter_mut().for_each(|process| process.kill().unwrap());
        doomed.iter_mut().for_each(|process| drop(process.wait()));
    }

    /// SIGTERM, and waits until the peer has ended cleanly.
    pub async fn stop(&mut self, index: usize) {
        self.signal(index, rustix::process::Signal::TERM);
        assert!(self.end_of(index).await.success());
    }

    /// Waits until the peer ends by itself.
    pub async fn end_of(&mut self, index: usize) -> ExitStatus {
        let process = RefCell::new(self.peers[index].process.take().unwrap());
        eventually(SOON, async || process.borrow_mut().try_wait().unwrap().ok_or("it still runs")).await
    }

    pub fn log(&self, index: usize) -> String {
        std::fs::read_to_string(self.peers[index].dir.with_extension("log")).unwrap()
    }

    /// Waits until the peer's metrics have this line.
    pub async fn metric(&self, index: usize, line: &str) {
        let http = crate::settings::http().tls_certs_only([]).build().unwrap();
        let request = || http.get(format!("{}/metrics", self.peers[index].url));
        eventually(SOON, async || {
            let metrics = request().bearer_auth(self.token("admin")).send().await?.text().await?;
            anyhow::ensure!(metrics.lines().any(|each| each == line), "no {line} in {metrics}");
            Ok(())
        })
        .await;
    }

    /// SIGSTOP: its connections stay open, and nothing answers.
    pub fn freeze(&self, index: usize) {
        self.signal(index, rustix::process::Signal::STOP);
        // Its threads run on for a moment after the signal.
        rustix::process::waitpid(Some(self.pid(index)), rustix::process::WaitOptions::UNTRACED).unwrap();
    }

    pub fn thaw(&self, index: usize) {
        self.signal(index, rustix::process::Signal::CONT);
    }

    pub fn pid(&self, index: usize) -> rustix::process::Pid {
        rustix::process::Pid::from_child(self.peers[index].process.as_ref().unwrap())
    }

    fn signal(&self, index: usize, signal: rustix::process::Signal) {
        rustix::process::kill_process(self.pid(index), signal).unwrap();
    }

    /// Cuts every link between peers, or mends them. Clients still reach each peer.
    pub fn cut(&self, cut: bool) {
        self.peers.iter().filter_map(|peer| peer.relay.as_ref()).for_each(|relay| relay.cut(cut));
    }

    /// Cuts the links between these peers and the rest, until `cut(false)`. A peer that is started later has no
    /// link until this is called again.
    pub fn split(&self, side: &[usize]) {
        for (index, relay) in self.relays() {
            let fellows = (0..self.peers.len()).filter(|other| side.contains(other) == side.contains(&index));
            let processes = fellows.filter_map(|other| Some(self.peers[other].process.as_ref()?.id()));
            relay.admit_only(if self.peers[index].process.is_some() { processes.collect() } else { Vec::new() });
        }
    }

    fn relays(&self) -> impl Iterator<Item = (usize, &Relay)> {
        self.peers.iter().enumerate().filter_map(|(index, peer)| Some((index, peer.relay.as_ref()?)))
    }

    /// Kills these peers and empties their disks.
    pub fn wipe(&mut self, peers: impl IntoIterator<Item = usize> + Clone) {
        self.kill(peers.clone());
        peers.into_iter().for_each(|index| std::fs::remove_dir_all(&self.peers[index].dir).unwrap());
    }

    /// All of this running peer's links pass through `line` from now on. Its way `out` leads away from the peer.
    pub fn put_behind(&self, index: usize, line: &Line) {
        let process = self.peers[index].process.as_ref().unwrap().id();
        for (other, relay) in self.relays() {
            if other == index { relay.slow(None, &line.reversed()) } else { relay.slow(Some(process), line) }
        }
    }

    /// Every link that is dialled to this server passes through `line` from now on.
    pub fn slow_way_to(&self, index: usize, line: &Line) {
        self.peers[index].relay.as_ref().unwrap().slow(None, line);
    }

    /// The authors `admin` and `agent` are of those kinds.
    pub fn token(&self, author: &str) -> String {
        let kind = match author {
            "admin" => Kind::Admin,
            "agent" => Kind::Agent,
            _ => Kind::Person,
        };
        ClusterKey::load(&self.key()).unwrap().sign(&new_claims(author, kind))
    }

    /// A client as users have it, which starts at this peer.
    pub fn client(&self, index: usize, author: &str) -> Client {
        Client::new([&self.peers[index].url], &self.token(author)).unwrap()
    }

    /// A client that asks this peer once, and no other.
    pub fn only(&self, index: usize, author: &str) -> Client {
        self.client(index, author).fixed().patience(Duration::ZERO)
    }

    pub fn command(&self, index: usize, author: &str, arguments: &[&str]) -> Command {
        let mut command = retract();
        command.args(arguments).env("RETRACT_URL", &self.peers[index].url).env("RETRACT_TOKEN", self.token(author));
        command
    }

    /// A document that is saved. Its handle belongs to the author `importer`, on peer 0.
    pub async fn import(&self, title: &str, text: &str) -> Doc {
        let request = api::CreateDoc { title: title.into(), text: text.into(), ..Default::default() };
        let (doc, created) = self.client(0, "importer").create(request).await.unwrap();
        assert!(created.saved);
        doc
    }

    /// The document, once all these peers give the same version and text.
    pub async fn agreed(&self, doc: &str, peers: impl IntoIterator<Item = usize>, limit: Duration) -> api::Doc {
        let readers: Vec<_> = peers.into_iter().map(|index| self.only(index, "admin").doc(doc)).collect();
        eventually(limit, async || {
            let mut copies = futures_util::future::try_join_all(readers.iter().map(Doc::read)).await?;
            let same = copies.iter().all(|copy| (&copy.version, &copy.text) == (&copies[0].version, &copies[0].text));
            anyhow::ensure!(same, "the replicas differ: {copies:?}");
            Ok(copies.swap_remove(0))
        })
        .await
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill(0..self.peers.len());
        for log in self.peers.iter().filter(|_| std::thread::panicking()).map(|peer| peer.dir.with_extension("log")) {
            let lines = std::fs::read_to_string(&log).unwrap_or_default();
            let last: Vec<_> = lines.lines().skip(lines.lines().count().saturating_sub(15)).collect();
            eprintln!("--- the end of {}\n{}", log.display(), last.join("\n"));
        }
    }
}

pub fn splice(at: usize, delete: usize, insert: &str) -> api::Splice {
    api::Splice { at: at as u32, delete: delete as u32, insert: insert.into() }
}

/// Makes one edit by quote in a run of its own, and returns that run once it is closed and saved.
pub async fn replace(doc: &Doc, find: &str, replace: &str) -> String {
    let mut run = doc.start_run("A test").await.unwrap();
    let quote = api::Quote::new(find, replace);
    run.edit(vec![api::Edit::Quote(quote)]).await.unwrap();
    let closed = run.close().await.unwrap();
    assert!(closed.saved);
    closed.run
}
