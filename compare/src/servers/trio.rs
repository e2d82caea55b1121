//! Three Retract peers, each on a core of its own, that can be restarted and looked at through `/proc`.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use retract_client::Client;
use retract_store::{Folder, Request, Store};
use tempfile::TempDir;

use super::launch::{first_core, free_ports};

pub const PEERS: usize = 3;

#[derive(clap::Args)]
pub struct Options {
    /// The `retract` program, built for release.
    retract: PathBuf,
    /// The folder with the recordings of typing.
    pub recordings: PathBuf,
    /// The first of the three cores for peers. The clients get the next five.
    #[arg(long, default_value_t = first_core())]
    pub core: usize,
}

pub struct Trio<'a> {
    options: &'a Options,
    port: u16,
    children: [Option<Child>; PEERS],
    folder: TempDir,
}

impl<'a> Trio<'a> {
    /// No peer runs yet.
    pub fn new(options: &'a Options) -> Result<Self> {
        let folder = TempDir::new_in(concat!(env!("CARGO_MANIFEST_DIR"), "/target"))?;
        let trio = Self { options, port: free_ports()?, children: Default::default(), folder };
        trio.run(&["init", "key"])?;
        trio.run(&["found", "--dir", "0"])?;
        Ok(trio)
    }

    /// Puts saved documents into the folder of a peer that is not running.
    pub fn store(&self, peer: usize, documents: impl IntoIterator<Item = ([u8; 16], Vec<u8>)>) -> Result<()> {
        let (mut store, _) =
            Store::open(Folder::lock(&self.folder.path().join(peer.to_string()))?, Default::default())?;
        for (doc, bytes) in documents {
            store.submit(Request::Snapshot { doc, through: 0, bytes, summary: Vec::new() });
        }
        store.settle();
        Ok(())
    }

    /// A client of this peer alone.
    pub fn client(&self, peer: usize, author: &str) -> Result<Client> {
        let token = self.run(&["token", "--key", "key", "--kind", "person", "--author", author])?;
        Ok(Client::new([format!("http://{}", self.address(peer))], &token)?.fixed())
    }

    /// How long the peer took from its process's start until it said that it is ready.
    pub async fn start(&mut self, peer: usize) -> Result<Duration> {
        let (client, began) = (self.client(peer, "operator")?, Instant::now());
        self.spawn(peer)?;
        while !client.health().await?.ready {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        Ok(began.elapsed())
    }

    /// Waits only until it listens. A peer that is alone never says that it is ready.
    pub fn spawn(&mut self, peer: usize) -> Result<()> {
        let mut command = Command::new("taskset");
        command.args(["-c", &(self.options.core + peer).to_string()]).arg(self.options.retract.canonicalize()?);
        command.args(["peer", "--supervised", "--log", "warn", "--key", "key", "--dir", &peer.to_string()]);
        command.args(["--machine", &peer.to_string(), "--http", &self.address(peer)]);
        command.args(["--listen", &self.address(PEERS + peer), "--join", &self.address(PEERS)]);
        let mut child = command.current_dir(self.folder.path()).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let listening = BufReader::new(child.stdout.take().context("it is piped")?).lines().next().is_some();
        self.children[peer] = Some(child);
        ensure!(listening, "peer {peer} did not start");
        Ok(())
    }

    /// Also waits until each peer knows the others and has nothing left to repair.
    pub async fn start_all(&mut self) -> Result<()> {
        for peer in 0..PEERS {
            self.spawn(peer)?;
        }
        let client = self.client(0, "operator")?;
        while !client.status().await.is_ok_and(|status| status.safe && status.peers.len() == PEERS) {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        Ok(())
    }

    pub fn stop(&mut self, peer: usize, kill: bool) {
        if let Some(mut child) = self.children[peer].take() {
            if kill {
                let _ = child.kill();
            }
            // Waiting closes its standard input, which asks it to stop.
            let _ = child.wait();
        }
    }

    pub fn signal(&self, peer: usize, signal: &str) -> Result<()> {
        let id = self.children[peer].as_ref().context("the peer does not run")?.id();
        ensure!(Command::new("sh").args(["-c", &format!("kill -{signal} {id}")]).status()?.success(), "no {signal}");
        Ok(())
    }

    /// The process's folder in `/proc`.
    pub fn process(&self, peer: usize) -> PathBuf {
        format!("/proc/{}", self.children[peer].as_ref().expect("the peer runs").id()).into()
    }

    fn address(&self, index: usize) -> String {
        format!("127.0.0.1:{}", self.port + index as u16)
    }

    fn run(&self, arguments: &[&str]) -> Result<String> {
        let mut command = Command::new(self.options.retract.canonicalize()?);
        let output = command.args(arguments).current_dir(self.folder.path()).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }
}

impl Drop for Trio<'_> {
    fn drop(&mut self) {
        (0..PEERS).for_each(|peer| self.stop(peer, true));
    }
}
