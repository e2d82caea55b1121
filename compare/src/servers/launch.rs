//! Starts and stops the servers, and keeps the typists off their cores.

use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use super::{Options, Server};

const TYPIST_THREADS: usize = 5;

pub struct Running {
    child: Child,
    folder: TempDir,
    pub port: u16,
}

/// Keeps all of a process's threads on these cores.
fn pin(pid: &str, cores: &str) -> Result<()> {
    let status = Command::new("taskset").args(["-a", "-p", "-c", cores, pid]).stdout(Stdio::null()).status();
    ensure!(status.context("cannot run taskset")?.success(), "cannot use core {cores}");
    Ok(())
}

/// The first core that this process may use, so that `taskset` moves a whole comparison.
pub fn first_core() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    allowed.and_then(|list| list.trim().split([',', '-']).next()?.parse().ok()).unwrap_or(0)
}

/// The typists' cores.
pub fn cores_beside(taken: Range<usize>) -> Range<usize> {
    taken.end..taken.end + TYPIST_THREADS
}

pub fn runtime_beside(taken: Range<usize>) -> Result<Runtime> {
    let cores: Vec<_> = cores_beside(taken).map(|core| core.to_string()).collect();
    pin(&std::process::id().to_string(), &cores.join(","))?;
    Ok(Builder::new_multi_thread().worker_threads(TYPIST_THREADS).enable_all().build()?)
}

/// The first of eight free ports in a row, below those that the system hands out.
pub fn free_ports() -> Result<u16> {
    let free = |first: &u16| (*first..first + 8).all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok());
    (0..100).map(|_| fastrand::u16(20_000..30_000)).find(free).context("no ports are free")
}

impl Running {
    pub fn start(server: Server, options: &Options) -> Result<Self> {
        // Not the system's temporary folder, which may be in memory and so make fsync free.
        let folder = TempDir::new_in(concat!(env!("CARGO_MANIFEST_DIR"), "/target"))?;
        let port = free_ports()?;
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/hocuspocus/server.js");
        let mut command = Command::new("taskset");
        command.args(["-c", &options.core.to_string()]);
        match server {
            Server::Retract => {
                command.arg(&options.retract).args(["up", "--peers", "3", "--dir"]).arg(folder.path());
                command.args(["--port", &port.to_string()])
            }
            Server::Hocuspocus => command.args(["node", script, &port.to_string(), "0"]),
            Server::HocuspocusBatching => command.args(["node", script, &port.to_string(), "5"]),
            Server::YSweet => command.arg(std::env::current_exe()?).args(["y-sweet", &port.to_string()]),
        };
        let child = command.stdout(Stdio::null()).spawn().context("cannot run taskset")?;
        let mut running = Self { child, folder, port };
        let deadline = Instant::now() + Duration::from_secs(30);
        while !running.is_ready(server) {
            ensure!(running.child.try_wait()?.is_none() && Instant::now() < deadline, "{server:?} did not start");
            std::thread::sleep(Duration::from_millis(20));
        }
        if server == Server::Retract {
            for (index, peer) in running.cluster()?["peers"].as_array().into_iter().flatten().enumerate() {
                pin(&peer["pid"].to_string(), &(options.core + index).to_string())?;
            }
        }
        Ok(running)
    }

    fn is_ready(&self, server: Server) -> bool {
        match server {
            Server::Retract => self.cluster().is_ok(),
            _ => TcpStream::connect((Ipv4Addr::LOCALHOST, self.port)).is_ok(),
        }
    }

    fn cluster(&self) -> Result<serde_json::Value> {
        Ok(serde_json::from_slice(&std::fs::read(self.folder.path().join("cluster.json"))?)?)
    }

    pub fn key_file(&self) -> Result<PathBuf> {
        Ok(self.cluster()?["key_file"].as_str().context("cluster.json names no key")?.into())
    }
}

impl Drop for Running {
    /// SIGTERM, so that `retract up` stops its peers too.
    fn drop(&mut self) {
        if let Ok(None) = self.child.try_wait() {
            let _ = Command::new("sh").args(["-c", &format!("kill {}", self.child.id())]).status();
            let _ = self.child.wait();
        }
    }
}

/// The released server, in memory only. Its own command leaves Nagle's algorithm on, which costs it up to 40 ms a
/// message, so this one gives it a listener with `TCP_NODELAY`, which accepted sockets inherit.
pub fn serve_y_sweet(port: u16) -> Result<()> {
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.set_nodelay(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
        let stop = tokio_util::sync::CancellationToken::new();
        let server =
            y_sweet::server::Server::new(None, Duration::from_secs(3600), None, None, stop, false, None).await?;
        server.serve(socket.listen(1024)?, false).await
    })
}
