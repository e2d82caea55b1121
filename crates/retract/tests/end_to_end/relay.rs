//! A TCP relay in front of a peer's link port. Cutting it makes a partition without root.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

pub struct Relay {
    pub address: String,
    /// The only processes whose connections pass, or `None` if all do.
    callers: watch::Sender<Option<Vec<u32>>>,
}

impl Relay {
    pub async fn to(target: String) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (callers, gate) = watch::channel(None);
        tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(carry(caller, target.clone(), gate.clone()));
            }
        });
        Self { address, callers }
    }

    /// While cut, bytes wait and nobody is told, as when a cable is pulled.
    pub fn cut(&self, cut: bool) {
        self.callers.send_replace(cut.then(Vec::new));
    }

    /// Cuts the connections of all but these processes.
    pub fn admit_only(&self, processes: Vec<u32>) {
        self.callers.send_replace(Some(processes));
    }
}

async fn carry(
    caller: TcpStream,
    target: String,
    mut callers: watch::Receiver<Option<Vec<u32>>>,
) -> std::io::Result<()> {
    let callee = TcpStream::connect(target).await?;
    let ports = (caller.peer_addr()?.port(), caller.local_addr()?.port());
    let passes =
        |callers: Option<Vec<u32>>| callers.is_none_or(|callers| !callers.is_empty() && is_dialled_by(&callers, ports));
    let (open, gate) = watch::channel(passes(callers.borrow_and_update().clone()));
    let keep_gate = async {
        while callers.changed().await.is_ok() {
            open.send_replace(passes(callers.borrow_and_update().clone()));
        }
    };
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.into_split(), callee.into_split());
    tokio::select! {
        biased;
        () = keep_gate => Ok(()),
        ended = pump(from_caller, to_callee, gate.clone()) => ended,
        ended = pump(from_callee, to_caller, gate) => ended,
    }
}

/// All peers dial from one address, so only Linux's table of sockets tells them apart. Elsewhere, every link is cut.
fn is_dialled_by(processes: &[u32], (from, to): (u16, u16)) -> bool {
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap_or_default();
    let ends = format!(":{from:04X} 0100007F:{to:04X} ");
    let Some(inode) = table.lines().find(|row| row.contains(&ends)).and_then(|row| row.split_whitespace().nth(9))
    else {
        return false;
    };
    let socket = std::path::PathBuf::from(format!("socket:[{inode}]"));
    let files = processes.iter().flat_map(|process| std::fs::read_dir(format!("/proc/{process}/fd"))).flatten();
    files.flatten().any(|file| std::fs::read_link(file.path()).is_ok_and(|target| target == socket))
}

async fn pump(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, mut gate: watch::Receiver<bool>) -> std::io::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    loop {
        let count = from.read(&mut buffer).await.unwrap_or(0);
        if gate.wait_for(|open| *open).await.is_err() || count == 0 {
            return Ok(());
        }
        to.write_all(&buffer[..count]).await?;
    }
}
