//! The replication links: at most one per neighbour. The node decides whom to dial and when a link is dead.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use retract_sync::{Credential, PeerId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::frames::{Outbox, read_frame, read_frames, write_frame};
use super::secure::{HANDSHAKE_TIMEOUT, Purpose, Secure, Stream, refusal};
use crate::Shell;
use crate::access::{Claims, Gate, Revocation};
use crate::clock::{now_ms, random};

const MAX_HELLO: usize = 256;

/// Two links to one peer that come up within this time were dialled at once. It is below the node's link timeout,
/// so a later one means that the other end has given the first up.
const CROSSING: Duration = Duration::from_secs(2);

/// The first frame each way.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Hello {
    peer: PeerId,
    /// Random at each start.
    start: u64,
    /// Counts the sender's connections.
    serial: u64,
}

/// A laptop's name follows from its credential, so that it cannot claim another peer's.
pub fn laptop_id(claims: &Claims) -> PeerId {
    PeerId::derive("laptop", &claims.id)
}

pub struct Links {
    secure: Secure,
    hello: Hello,
    serial: AtomicU64,
    open: Mutex<FxHashMap<PeerId, Arc<Link>>>,
}

struct Link {
    peer: PeerId,
    start: u64,
    since: Instant,
    /// Both ends compute the same value, and keep the greater of two links that crossed.
    rank: (PeerId, u64),
    laptop: Option<Arc<Claims>>,
    outbox: Outbox,
    closing: Notify,
}

impl Links {
    pub fn new(secure: Secure, peer: PeerId) -> Self {
        let hello = Hello { peer, start: u64::from_le_bytes(random()), serial: 0 };
        Self { secure, hello, serial: AtomicU64::new(0), open: Mutex::default() }
    }

    pub fn send(&self, peer: PeerId, frame: &[u8]) {
        if let Some(link) = self.open().get(&peer)
            && link.outbox.push(frame).is_err()
        {
            tracing::warn!(%peer, "cutting off a peer that does not keep up");
            link.closing.notify_one();
        }
    }

    /// Ends a link without telling the node, which asked for it.
    pub fn close(&self, peer: PeerId) {
        if let Some(link) = self.open().remove(&peer) {
            link.closing.notify_one();
        }
    }

    /// Ends the links of laptops whose credential has expired or been revoked.
    pub fn expel_laptops(&self, gate: &Gate) {
        for link in self.open().values() {
            if link.laptop.as_ref().is_some_and(|claims| gate.recheck(claims, now_ms()).is_err()) {
                link.closing.notify_one();
            }
        }
    }

    /// The dialler speaks first, so that nothing is said to one that turns out to be refused.
    async fn greet(&self, stream: &mut Stream, laptop: Option<Arc<Claims>>, dialled: bool) -> io::Result<Link> {
        let ours = Hello { serial: self.serial.fetch_add(1, Ordering::Relaxed), ..self.hello };
        let encoded = postcard::to_stdvec(&ours).map_err(io::Error::other)?;
        if dialled {
            write_frame(stream, &encoded).await?;
        }
        let theirs = tokio::time::timeout(HANDSHAKE_TIMEOUT, read_frame(stream, MAX_HELLO)).await??;
        let theirs: Hello = postcard::from_bytes(&theirs).map_err(refusal)?;
        if laptop.as_ref().is_some_and(|claims| laptop_id(claims) != theirs.peer) {
            return Err(refusal("a laptop claims another peer's name"));
        }
        if theirs.peer == ours.peer && theirs.start != ours.start {
            return Err(refusal("another process has this peer's name; was its folder copied?"));
        }
        if !dialled {
            write_frame(stream, &encoded).await?;
        }
        Ok(Link {
            peer: theirs.peer,
            start: theirs.start,
            since: Instant::now(),
            rank: if dialled { (ours.peer, ours.serial) } else { (theirs.peer, theirs.serial) },
            laptop,
            outbox: Outbox::default(),
            closing: Notify::new(),
        })
    }

    /// Makes `link` the one to its peer, unless that is this peer itself or a better link crossed it.
    fn adopt(&self, link: &Arc<Link>) -> bool {
        let mut open = self.open();
        let beats = |old: &Arc<Link>| old.start == link.start && old.since.elapsed() < CROSSING && old.rank > link.rank;
        if link.peer == self.hello.peer || open.get(&link.peer).is_some_and(beats) {
            return false;
        }
        if let Some(old) = open.insert(link.peer, link.clone()) {
            old.closing.notify_one();
        }
        true
    }

    /// Forgets a link that has ended, and says whether the node still counted on it.
    fn retire(&self, link: &Arc<Link>) -> bool {
        let mut open = self.open();
        open.get(&link.peer).is_some_and(|current| Arc::ptr_eq(current, link)) && open.remove(&link.peer).is_some()
    }

    fn open(&self) -> MutexGuard<'_, FxHashMap<PeerId, Arc<Link>>> {
        self.open.lock().expect("no holder of the lock panics")
    }
}

/// Makes one attempt, and then carries the link for as long as it lasts.
pub async fn dial(shell: Shell, address: String) {
    let links = &shell.0.links;
    let greeted = async {
        let mut stream = links.secure.dial(&address, Purpose::Replication, shell.peek(|node| node.is_ready())).await?;
        links.greet(&mut stream, None, true).await.map(|link| (stream, link))
    };
    match Box::pin(greeted).await {
        Ok((stream, link)) => carry(&shell, stream, link, Some(&address)).await,
        Err(error) => {
            shell.0.metrics.note_failed_handshake(&address, &error);
            shell.with(|node, now| node.handle_dial_failed(now, &address));
        }
    }
}

pub async fn answer(shell: &Shell, mut stream: Stream, laptop: Option<Arc<Claims>>) -> io::Result<()> {
    let link = shell.0.links.greet(&mut stream, laptop, false).await?;
    carry(shell, stream, link, None).await;
    Ok(())
}

async fn carry(shell: &Shell, stream: Stream, link: Link, dialled: Option<&str>) {
    let (peer, link) = (link.peer, Arc::new(link));
    let credential = link.laptop.as_ref().map_or(Credential::Server, |claims| Credential::Laptop {
        owner: claims.author.clone(),
        id: Revocation::Id(claims.id.clone()).to_string(),
    });
    // Actions that are still waiting were meant for the link as it was, and a `Close` among them must not hit this one.
    shell.flush();
    let adopted = shell.0.links.adopt(&link);
    shell.with(|node, now| node.handle_link_up(now, peer, credential, dialled));
    if !adopted {
        return;
    }
    let bad_frames = || shell.peek(|node| node.counters().bad_frames);
    let bad_before = bad_frames();
    tracing::debug!(%peer, dialled, laptop = link.laptop.is_some(), "link up");
    let (reader, writer) = tokio::io::split(stream);
    let ended = tokio::select! {
        biased;
        () = link.closing.notified() => Ok(()),
        ended = link.outbox.drain_into(writer) => ended,
        ended = read_frames(reader, |frame| shell.with(|node, now| node.handle_message(now, peer, frame))) => ended,
    };
    if link.since.elapsed() >= CROSSING {
        let reason = ended.err().map_or("closed here".to_owned(), |error| error.to_string());
        tracing::info!(%peer, reason, "link down");
    } else if bad_frames() > bad_before && shell.0.metrics.may_warn() {
        tracing::warn!(%peer, "a peer's messages cannot be understood; do both run the same version?");
    }
    if shell.0.links.retire(&link) {
        shell.with(|node, now| node.handle_link_down(now, peer));
    }
}
