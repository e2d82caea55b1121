//! `retract up`: a cluster of separate processes on this computer.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use retract_client::Client;
use retract_client::api::{Health, NotReady};
use retract_peer::Membership;
use retract_peer::Profile;
use retract_peer::access::{ClusterKey, Kind};
use retract_store::Folder;
use serde::{Deserialize, Serialize};

use super::mint;
use super::signals::Signals;
use crate::terminal::{say, tell};

const CLUSTER_FILE: &str = "cluster.json";
const MAX_PEERS: u16 = 1_000;
const READY_WITHIN: Duration = Duration::from_secs(120);
const STOP_WITHIN: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Up {
    /// Holds the key and each peer's folder and log. A second start finds the same documents [env: RETRACT_DIR]
    #[arg(long, default_value_os_t = default_dir())]
    dir: PathBuf,
    /// How many peers to start
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_PEERS)))]
    peers: u16,
    /// Peer i serves HTTP on this port plus i. With 0, each takes a free port
    #[arg(long, value_name = "P", default_value_t = 7400)]
    port: u16,
}

impl Up {
    pub fn run(self) -> Result<()> {
        let signals = Signals::catch()?;
        let cluster = LocalCluster::start(&self.dir, self.peers.into(), Some(self.port))?;
        let file = cluster.file();
        for peer in &file.peers {
            say!("{}  {}  process {}", peer.name, peer.url, peer.pid);
        }
        say!(
            "\nEach peer counts as a machine of its own, but these \"machines\" share one disk: a saved edit survives \
             a peer's crash,\nnot this computer's loss. Documents and logs are in {}.\n",
            self.dir.display()
        );
        if self.peers == 1 {
            say!("With one peer no edit can count as saved, since that takes two.\n");
        }
        let token = mint(&file.key_file, &super::login_name(), Kind::Admin)?;
        say!(
            "Open the editor: {}\nCtrl-C stops the cluster.",
            crate::editor::link(&file.peers[0].url, &[("token", &token)])
        );
        cluster.watch(signals);
        Ok(())
    }
}

/// Where `retract up` keeps its cluster, and where the client commands look for one.
pub fn default_dir() -> PathBuf {
    let set = |name| std::env::var_os(name).filter(|path| !path.is_empty()).map(PathBuf::from);
    let data = || set("XDG_DATA_HOME").or_else(|| Some(std::env::home_dir()?.join(".local/share")));
    set("RETRACT_DIR").unwrap_or_else(|| data().unwrap_or_default().join("retract"))
}

/// `cluster.json`, which exists while the cluster runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFile {
    pub key_file: PathBuf,
    pub peers: Vec<LocalPeer>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalPeer {
    pub name: String,
    pub machine: String,
    pub url: String,
    pub pid: u32,
    /// With the rest, all that `retract peer` needs to start this one again by hand.
    pub listen: String,
    pub dir: PathBuf,
}

impl ClusterFile {
    pub fn read(dir: &Path) -> Result<Self> {
        let path = dir.join(CLUSTER_FILE);
        let json = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&json).with_context(|| format!("cannot understand {}", path.display()))
    }

    /// Appears whole, since scripts wait for it.
    fn write(&self, dir: &Path) -> Result<()> {
        let draft = dir.join("cluster.json.new");
        fs::write(&draft, serde_json::to_vec_pretty(self)?)?;
        Ok(fs::rename(draft, dir.join(CLUSTER_FILE))?)
    }
}

/// Dropping it stops its peers. They also stop if this process is killed.
pub struct LocalCluster {
    dir: PathBuf,
    file: ClusterFile,
    children: BTreeMap<usize, Child>,
    _lock: Folder,
}

impl LocalCluster {
    /// Returns once every peer is ready and knows all the others. With no port, or 0, each takes a free one.
    pub fn start(dir: &Path, peers: usize, port: Option<u16>) -> Result<Self> {
        let port = port.unwrap_or(0);
        ensure!(usize::from(port) + peers <= 1 << 16, "{peers} peers do not fit in the ports from {port} on");
        let mut cluster = Self::claim(dir)?;
        let earlier: Vec<usize> =
            (0..MAX_PEERS.into()).filter(|index| dir.join(format!("peer{index}")).exists()).collect();
        // The documents are spread over all the earlier peers, so with fewer some would be missing.
        let needed = earlier.last().map_or(0, |last| last + 1);
        ensure!(
            needed <= peers,
            "{} holds a cluster of {needed} peers; use --peers {needed} or another --dir",
            dir.display()
        );
        let folder = |index: usize| dir.join(format!("peer{index}"));
        let is_member = |index: &usize| {
            let blobs = Folder::read_only(&folder(*index)).and_then(|folder| retract_store::read_blobs(&folder));
            !blobs.is_ok_and(|blobs| Membership::of(&blobs, retract_peer::Level::NEWEST) == Membership::None)
        };
        // The folder holds the whole cluster. So if no peer there belongs to one, it is new or restored.
        let member = earlier.iter().copied().find(is_member);
        if member.is_none() {
            retract_peer::found(&folder(0)).with_context(|| format!("cannot found a cluster in {}", dir.display()))?;
        }
        let first = member.unwrap_or(0);
        let http_port = |index: usize| if port == 0 { 0 } else { port + index as u16 };
        for batch in [vec![first], (0..peers).filter(|&index| index != first).collect()] {
            batch.iter().try_for_each(|&index| cluster.spawn(index, http_port(index)))?;
            batch.into_iter().try_for_each(|index| cluster.await_profile(index))?;
        }
        cluster.file.peers[..=first].rotate_left(1);
        crate::block_on(cluster.await_ready())?;
        cluster.file.write(&cluster.dir).context("cannot write cluster.json")?;
        Ok(cluster)
    }

    pub fn file(&self) -> &ClusterFile {
        &self.file
    }

    /// Returns at Ctrl-C or SIGTERM. A peer that ends meanwhile is reported, and the others go on.
    pub fn wait_for_signal(self) -> Result<()> {
        Signals::catch().map(|signals| self.watch(signals))
    }

    fn watch(mut self, mut signals: Signals) {
        let mut running = vec![true; self.children.len()];
        signals.interrupt(async {
            loop {
                tokio::time::sleep(Duration::from_millis(200)).await;
                for (&index, child) in &mut self.children {
                    if let (true, Ok(Some(status))) = (running[index], child.try_wait()) {
                        running[index] = false;
                        tell!("peer{index} has ended ({status}); the others keep running.");
                    }
                }
            }
        });
    }

    fn claim(dir: &Path) -> Result<Self> {
        let lock = match Folder::lock(dir) {
            Err(retract_store::Error::Locked(_)) => bail!("a cluster is already running in {}", dir.display()),
            lock => lock?,
        };
        let dir = dir.canonicalize()?;
        fs::remove_file(dir.join(CLUSTER_FILE)).ok();
        let key_file = dir.join("key");
        if !key_file.exists() {
            ClusterKey::create(&key_file)?;
        }
        Ok(Self { dir, file: ClusterFile { key_file, peers: Vec::new() }, children: BTreeMap::new(), _lock: lock })
    }

    fn spawn(&mut self, index: usize, http_port: u16) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.log_path(index))?;
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(["peer", "--supervised", "--listen", "127.0.0.1:0", "--http", &format!("127.0.0.1:{http_port}")])
            .args(["--name", &format!("peer{index}"), "--machine", &format!("machine{index}")])
            .args(self.file.peers.first().iter().flat_map(|first| ["--join", &first.listen]))
            .args([
                Path::new("--dir"),
                &self.dir.join(format!("peer{index}")),
                Path::new("--key"),
                &self.file.key_file,
            ]);
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).spawn();
        self.children.insert(index, child.context("cannot start a peer")?);
        Ok(())
    }

    fn await_profile(&mut self, index: usize) -> Result<()> {
        let child = self.child(index);
        let (pid, mut line) = (child.id(), String::new());
        BufReader::new(child.stdout.take().expect("it is piped")).read_line(&mut line)?;
        let Ok(Profile { name, machine, url, address, .. }) = serde_json::from_str(&line) else {
            return Err(self.failure(index));
        };
        self.file.peers.push(LocalPeer { dir: self.dir.join(&name), name, machine, url, pid, listen: address });
        Ok(())
    }

    /// A ready peer is known to the one that it joined, so once all count the same members, all know each other. That
    /// number need not be the number of processes, since some may have been drained.
    async fn await_ready(&mut self) -> Result<()> {
        let client = |peer: &LocalPeer| Ok(Client::new([&peer.url], "")?.fixed().patience(Duration::from_secs(1)));
        let clients: Vec<Client> = self.file.peers.iter().map(client).collect::<Result<_>>()?;
        let is_up = |health: &Health| matches!(health.reason, None | Some(NotReady::Draining | NotReady::Left));
        let deadline = Instant::now() + READY_WITHIN;
        while Instant::now() < deadline {
            let mut counts = Vec::new();
            for (index, client) in clients.iter().enumerate() {
                if self.child(index).try_wait()?.is_some() {
                    return Err(self.failure(index));
                }
                counts.push(client.health().await.ok().filter(is_up).map(|health| health.peers));
            }
            if counts.iter().all(|count| count.is_some() && *count == counts[0]) {
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        bail!("the peers did not become ready; their logs are in {}", self.dir.display())
    }

    fn child(&mut self, index: usize) -> &mut Child {
        self.children.get_mut(&index).expect("the peer was started")
    }

    fn failure(&self, index: usize) -> anyhow::Error {
        let log = fs::read_to_string(self.log_path(index)).unwrap_or_default();
        let last = log.lines().last().unwrap_or_default().trim_start_matches("error: ");
        anyhow::anyhow!("peer{index} did not start: {last}\nIts log is {}.", self.log_path(index).display())
    }

    fn log_path(&self, index: usize) -> PathBuf {
        self.dir.join(format!("peer{index}.log"))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        fs::remove_file(self.dir.join(CLUSTER_FILE)).ok();
        self.children.values_mut().for_each(|child| drop(child.stdin.take()));
        let deadline = Instant::now() + STOP_WITHIN;
        for child in self.children.values_mut() {
            while matches!(child.try_wait(), Ok(None)) && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(5));
            }
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}
