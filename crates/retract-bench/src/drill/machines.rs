//! The drill's own cluster: one peer process for each machine, on loopback.

use std::collections::VecDeque;
use std::fs::File;
use std::net::{TcpStream, UdpSocket};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use retract_client::Client;

use crate::clock::sleep_ms;

/// A port below those that the system hands out, so that it stays free while its peer restarts.
///
/// Ports come in blocks, which a process claims by holding the UDP port of the first. So two processes never take the
/// same. They are tried by connecting: a trial listener can linger in a child that another thread is starting.
pub fn free_address() -> String {
    const BLOCK: u16 = 100;
    static CLAIMS: Mutex<(Vec<UdpSocket>, Range<u16>)> = Mutex::new((Vec::new(), 0..0));
    let (claims, ports) = &mut *CLAIMS.lock().expect("no holder of the lock panics");
    loop {
        let mut addresses = ports.map(|port| format!("127.0.0.1:{port}"));
        if let Some(address) = addresses.find(|address| TcpStream::connect(address).is_err()) {
            return address;
        }
        let claim = |first| UdpSocket::bind(("127.0.0.1", first)).ok().map(|claim| (claim, first));
        let (claim, first) = (10_000..32_000).step_by(BLOCK.into()).find_map(claim).expect("a block of ports is free");
        claims.push(claim);
        *ports = first..first + BLOCK;
    }
}

/// Kills its process when dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

pub(super) struct Machine {
    pub name: String,
    http: String,
    listen: String,
    process: Option<Running>,
}

impl Machine {
    pub fn url(&self) -> String {
        format!("http://{}", self.http)
    }
}

pub(super) struct Machines {
    program: PathBuf,
    dir: PathBuf,
    /// The oldest first.
    pub all: VecDeque<Machine>,
    made: usize,
}

impl Machines {
    pub fn start(program: &Path, dir: &Path, count: usize) -> Result<Self> {
        std::fs::create_dir(dir).with_context(|| format!("cannot make the new folder {}", dir.display()))?;
        let mut machines = Self { program: program.into(), dir: dir.into(), all: VecDeque::new(), made: 0 };
        let init = Command::new(program).arg("init").arg(machines.key()).output();
        ensure!(init.with_context(|| format!("cannot run {}", program.display()))?.status.success(), "no key");
        (0..count).for_each(|_| machines.plan());
        // Nobody is told to join the oldest, which is the first to be replaced.
        let found = Command::new(program).args(["found", "--dir"]).arg(dir.join("m1")).output()?;
        ensure!(found.status.success(), "cannot found a cluster");
        (0..count).try_for_each(|index| machines.spawn(index))?;
        Ok(machines)
    }

    pub fn key(&self) -> PathBuf {
        self.dir.join("key")
    }

    /// One client for each machine, which starts there and falls back on the others.
    pub fn clients(&self, token: &str) -> Result<Vec<Client>> {
        let urls = |first| self.all.iter().cycle().skip(first).take(self.all.len()).map(Machine::url);
        (0..self.all.len()).map(|first| Ok(Client::new(urls(first), token)?)).collect()
    }

    fn plan(&mut self) {
        let name = format!("m{}", self.made);
        self.all.push_back(Machine { name, http: free_address(), listen: free_address(), process: None });
        self.made += 1;
    }

    /// The peer stops when its standard input closes, so it cannot outlive the drill.
    fn spawn(&mut self, index: usize) -> Result<()> {
        let join: Vec<&str> = self.all.iter().skip(1).take(3).map(|machine| &*machine.listen).collect();
        let Machine { name, http, listen, .. } = &self.all[index];
        let log = File::options().create(true).append(true).open(self.dir.join(format!("{name}.log")))?;
        let mut command = Command::new(&self.program);
        command.args(["peer", "--supervised", "--machine", name, "--http", http, "--listen", listen]);
        command.args(["--join", &join.join(","), "--key"]).arg(self.key()).arg("--dir").arg(self.dir.join(name));
        self.all[index].process =
            Some(Running(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn()?));
        Ok(())
    }

    fn destroy_disk(&mut self, index: usize) -> Result<()> {
        self.all[index].process = None;
        Ok(std::fs::remove_dir_all(self.dir.join(&self.all[index].name))?)
    }

    pub fn replace_disk(&mut self, index: usize) -> Result<()> {
        self.destroy_disk(index)?;
        self.spawn(index)
    }

    pub fn add(&mut self) -> Result<()> {
        self.plan();
        self.spawn(self.all.len() - 1)
    }

    /// Runs `retract drain` on the oldest machine, and destroys that the moment the command returns.
    pub async fn retire_oldest(&mut self, admin_token: &str) -> Result<()> {
        let mut command = Command::new(&self.program);
        command
            .args(["drain", &self.all[0].name])
            .env("RETRACT_URL", self.all[1].url())
            .env("RETRACT_TOKEN", admin_token);
        let log = File::options().create(true).append(true).open(self.dir.join("drain.log"))?;
        let mut drain = Running(command.stdout(log.try_clone()?).stderr(log).spawn()?);
        while drain.0.try_wait()?.is_none() {
            sleep_ms(2).await;
        }
        ensure!(drain.0.wait()?.success(), "the drain of {} failed: see drain.log", self.all[0].name);
        self.destroy_disk(0)?;
        self.all.pop_front();
        Ok(())
    }
}
