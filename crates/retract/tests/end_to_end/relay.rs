//! A TCP relay in front of a peer's link port. Cutting it makes a partition without root, and it can slow a link too.

use std::sync::{Arc, OnceLock};

use futures_util::future::OptionFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use crate::dialler::Dialler;
use crate::line::{Line, Way};

/// A line, and the only process whose connections take it, or `None` if all do.
type Slowing = Option<(Line, Option<u32>)>;

pub struct Relay {
    pub address: String,
    /// The only processes whose connections pass, or `None` if all do.
    callers: watch::Sender<Option<Vec<u32>>>,
    slowing: watch::Sender<Slowing>,
}

impl Relay {
    pub async fn to(target: String) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (callers, gate) = watch::channel(None);
        let (slowing, slowed) = watch::channel(None);
        tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(carry(caller, target.clone(), gate.clone(), slowed.clone()));
            }
        });
        Self { address, callers, slowing }
    }

    /// The connections of that process, or all, pass through `line` from now on.
    pub fn slow(&self, caller: Option<u32>, line: &Line) {
        self.slowing.send_replace(Some((line.clone(), caller)));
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
    slowing: watch::Receiver<Slowing>,
) -> std::io::Result<()> {
    let callee = TcpStream::connect(target).await?;
    let dialler = Dialler::between(caller.peer_addr()?.port(), caller.local_addr()?.port());
    let is_dialled_by = |processes: &[u32]| dialler.as_ref().is_some_and(|dialler| dialler.is_one_of(processes));
    let passes =
        |callers: Option<Vec<u32>>| callers.is_none_or(|callers| !callers.is_empty() && is_dialled_by(&callers));
    let admitted = callers.borrow_and_update().clone();
    let (open, gate) = watch::channel(passes(admitted));
    let keep_gate = async {
        while callers.changed().await.is_ok() {
            let admitted = callers.borrow_and_update().clone();
            open.send_replace(passes(admitted));
        }
    };
    let line = OnceLock::new();
    let line = || {
        let (given, process) = slowing.borrow().clone()?;
        line.get_or_init(|| process.is_none_or(|process| is_dialled_by(&[process])).then_some(given)).as_ref()
    };
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.into_split(), callee.into_split());
    tokio::select! {
        biased;
        () = keep_gate => Ok(()),
        ended = pump(from_caller, to_callee, gate.clone(), || line().map(|line| line.out.clone())) => ended,
        ended = pump(from_callee, to_caller, gate, || line().map(|line| line.back.clone())) => ended,
    }
}

async fn pump(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    mut gate: watch::Receiver<bool>,
    way: impl Fn() -> Option<Arc<Way>>,
) -> std::io::Result<()> {
    let (packets, mut flying) = mpsc::channel::<(Option<Instant>, Vec<u8>)>(1_024);
    let send = async move {
        let mut buffer = vec![0; 16 << 10];
        loop {
            let count = from.read(&mut buffer).await.unwrap_or(0);
            if gate.wait_for(|open| *open).await.is_err() || count == 0 {
                return Ok(());
            }
            let way = way();
            for packet in buffer[..count].chunks(if way.is_some() { Way::PACKET_BYTES } else { count }) {
                let arrival = OptionFuture::from(way.as_ref().map(|way| way.send(packet.len()))).await;
                packets.send((arrival, packet.to_vec())).await.ok();
            }
        }
    };
    let deliver = async {
        while let Some((arrival, packet)) = flying.recv().await {
            OptionFuture::from(arrival.map(sleep_until)).await;
            to.write_all(&packet).await?;
        }
        Ok(())
    };
    tokio::try_join!(send, deliver).map(drop)
}
