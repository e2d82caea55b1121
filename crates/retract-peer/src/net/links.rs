//! The replication links: at most one per neighbour. The node decides whom to dial and when a link is dead.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use retract_sync::{Channel, Credential, Greeting, Level, Mismatch, Node, PeerId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::channels::Channels;
use super::frames::{read_frame, write_frame};
use super::secure::{HANDSHAKE_GAP, HANDSHAKE_TIMEOUT, Purpose, Secure, Stream, refusal};
use crate::Shell;
use crate::access::{Claims, Gate, Revocation};
use crate::clock::{now_ms, random};

const MAX_HELLO: usize = 4 << 10;
const MAX_CLAIM: usize = 16 << 10;
const MAX_DISMISSAL: usize = 16 << 20;

/// Two links to one peer that come up within this time, and a long handshake's, were dialled at once. It is below the
/// node's link timeout, so a later one means that the other end has given the first up.
const CROSSING: Duration = Duration::from_secs(2);

/// The first frame each way. It comes before the level is known, so a later release may only add fields at its end.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Hello {
    peer: PeerId,
    /// Random at each start.
    start: u64,
    /// Counts the sender's connections.
    serial: u64,
    greeting: Greeting,
}

pub struct Links {
    secure: Secure,
    start: u64,
    serial: AtomicU64,
    open: Mutex<FxHashMap<PeerId, Arc<Link>>>,
}

struct Link {
    /// The ID that this end gave, which the node may have changed since.
    me: PeerId,
    peer: PeerId,
    start: u64,
    since: Instant,
    handshake: Duration,
    /// Both ends compute the same value, and keep the greater of two links that crossed.
    rank: (PeerId, u64),
    laptop: Option<Arc<Claims>>,
    channels: Channels,
    closing: Notify,
}

impl Links {
    pub fn new(secure: Secure) -> Self {
        Self { secure, start: u64::from_le_bytes(random()), serial: AtomicU64::new(0), open: Mutex::default() }
    }

    pub fn send(&self, peer: PeerId, channel: Channel, frame: &[u8]) {
        if let Some(link) = self.open().get(&peer)
            && link.channels.push(channel, frame).is_err()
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
    async fn greet(
        &self,
        shell: &Shell,
        stream: &mut Stream,
        laptop: Option<Arc<Claims>>,
        dialled: bool,
        began: Instant,
    ) -> io::Result<Link> {
        let (me, greeting) = shell.peek(|node| (node.id(), node.greeting()));
        let ours = Hello { peer: me, start: self.start, serial: self.serial.fetch_add(1, Ordering::Relaxed), greeting };
        let encoded = postcard::to_stdvec(&ours).map_err(io::Error::other)?;
        if dialled {
            write_frame(stream, &encoded).await?;
        }
        let asked = Instant::now();
        let theirs = tokio::time::timeout(HANDSHAKE_GAP + began.elapsed(), read_frame(stream, MAX_HELLO)).await??;
        if dialled && theirs.is_empty() {
            let lines = tokio::time::timeout(HANDSHAKE_TIMEOUT, read_frame(stream, MAX_DISMISSAL)).await??;
            let lines = postcard::from_bytes(&lines).map_err(refusal)?;
            shell.with(|node, now| node.handle_dismissal(now, lines));
            let why = "this laptop's credential has expired or been revoked, or its owner is disabled; ask an admin";
            return Err(io::Error::new(io::ErrorKind::Unsupported, why));
        }
        let theirs: Hello =
            postcard::from_bytes(&theirs).map_err(|_| mismatch(Mismatch::OtherIsOutdated(Level::FIRST)))?;
        let is_twin = theirs.peer == ours.peer && theirs.start != ours.start;
        if is_twin && laptop.is_some() {
            return Err(refusal("a laptop claims this peer's name"));
        }
        if !dialled {
            write_frame(stream, &encoded).await?;
        }
        shell
            .with(|node, now| node.handle_greeting(now, &credential_of(&laptop), theirs.greeting))
            .map_err(mismatch)?;
        if is_twin {
            exchange_claims(shell, stream).await?;
            return Err(refusal("another process has this peer's name; was its folder copied?"));
        }
        Ok(Link {
            me,
            peer: theirs.peer,
            start: theirs.start,
            since: Instant::now(),
            // A dial can begin long before a partition ends, so only its last step shows how long the link is.
            handshake: if dialled { asked } else { began }.elapsed(),
            rank: if dialled { (ours.peer, ours.serial) } else { (theirs.peer, theirs.serial) },
            laptop,
            channels: Channels::new(),
            closing: Notify::new(),
        })
    }

    /// Makes `link` the one to its peer, unless that is this peer itself or a better link crossed it.
    fn adopt(&self, link: &Arc<Link>) -> bool {
        let mut open = self.open();
        let crossing = CROSSING + 3 * link.handshake;
        let beats = |old: &Arc<Link>| old.start == link.start && old.since.elapsed() < crossing && old.rank > link.rank;
        if link.peer == link.me || open.get(&link.peer).is_some_and(beats) {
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

fn mismatch(mismatch: Mismatch) -> io::Error {
    io::Error::new(io::ErrorKind::Unsupported, mismatch)
}

fn credential_of(laptop: &Option<Arc<Claims>>) -> Credential {
    laptop.as_deref().map_or(Credential::Server, laptop_credential)
}

fn laptop_credential(claims: &Claims) -> Credential {
    let id = Revocation::Id(claims.id.clone()).to_string();
    Credential::Laptop { owner: claims.author.clone(), id, groups: claims.groups.clone() }
}

/// The frame that tells a laptop to stop serving.
pub fn dismissal(shell: &Shell, laptop: &Claims) -> Option<Vec<u8>> {
    postcard::to_stdvec(&shell.peek(|node| node.dismissal(&laptop_credential(laptop)))?).ok()
}

/// One of the two then takes another ID, under which they can be linked.
async fn exchange_claims(shell: &Shell, stream: &mut Stream) -> io::Result<()> {
    write_frame(stream, &postcard::to_stdvec(&shell.peek(Node::claim)).map_err(io::Error::other)?).await?;
    let theirs = tokio::time::timeout(HANDSHAKE_TIMEOUT, read_frame(stream, MAX_CLAIM)).await??;
    let theirs = postcard::from_bytes(&theirs).map_err(refusal)?;
    shell.with(|node, now| node.handle_claim(now, theirs));
    Ok(())
}

/// Makes one attempt, and then carries the link for as long as it lasts.
pub async fn dial(shell: Shell, address: String) {
    let (links, began) = (&shell.0.links, Instant::now());
    let greeted = async {
        let late = || shell.with(|node, now| node.handle_dial_late(now, &address));
        let answered = || shell.with(Node::handle_dial_answered);
        let eager = shell.peek(|node| node.is_ready());
        let mut stream = links.secure.dial_noting(&address, Purpose::Replication, eager, late, answered).await?;
        links.greet(&shell, &mut stream, None, true, began).await.map(|link| (stream, link))
    };
    match Box::pin(greeted).await {
        Ok((stream, link)) => carry(&shell, stream, link, Some(&address)).await,
        Err(error) => {
            shell.0.metrics.note_failed_handshake(&address, &error);
            shell.with(|node, now| node.handle_dial_failed(now, &address));
        }
    }
}

pub async fn answer(shell: &Shell, mut stream: Stream, laptop: Option<Arc<Claims>>, began: Instant) -> io::Result<()> {
    let link = shell.0.links.greet(shell, &mut stream, laptop, false, began).await?;
    carry(shell, stream, link, None).await;
    Ok(())
}

/// A bulk connection names its link by that link's rank.
async fn dial_bulk(secure: &Secure, address: &str, rank: (PeerId, u64)) -> io::Result<Stream> {
    let mut stream = Box::pin(secure.dial(address, Purpose::Bulk, true)).await?;
    write_frame(&mut stream, &postcard::to_stdvec(&rank).map_err(io::Error::other)?).await.map(|()| stream)
}

/// Hands a bulk connection to its link, if that is still open and was made with the same credential.
pub async fn answer_bulk(shell: &Shell, mut stream: Stream, laptop: Option<Arc<Claims>>) -> io::Result<()> {
    let rank = tokio::time::timeout(HANDSHAKE_TIMEOUT, read_frame(&mut stream, MAX_HELLO)).await??;
    let rank: (PeerId, u64) = postcard::from_bytes(&rank).map_err(refusal)?;
    let credential = |laptop: &Option<Arc<Claims>>| laptop.as_ref().map(|claims| claims.id.clone());
    match shell.0.links.open().get(&rank.0).filter(|link| link.rank == rank) {
        Some(link) if credential(&link.laptop) == credential(&laptop) => link.channels.attach(stream),
        Some(_) => return Err(refusal("it claims another peer's link")),
        None => {}
    }
    Ok(())
}

async fn carry(shell: &Shell, stream: Stream, link: Link, dialled: Option<&str>) {
    let (peer, link) = (link.peer, Arc::new(link));
    let credential = credential_of(&link.laptop);
    // Checked before the link replaces another, which a laptop could otherwise do to any peer's.
    if !shell.peek(|node| link.me == node.id() && node.admits(peer, &credential)) {
        return dialled.into_iter().for_each(|address| shell.with(|node, now| node.handle_dial_failed(now, address)));
    }
    // Actions that are still waiting were meant for the link as it was, and a `Close` among them must not hit this one.
    shell.flush();
    let adopted = shell.0.links.adopt(&link);
    shell.with(|node, now| {
        node.handle_link_up(now, peer, credential, dialled);
        // Also if the older link stays: the node has begun anew with it, and its first frame may be a round trip away.
        node.note_handshake(peer, link.handshake.as_millis() as u64);
    });
    if !adopted {
        return;
    }
    if let Some(claims) = &link.laptop {
        shell.with(|node, now| node.note_bearer(now, &claims.id, &claims.author, claims.issued_ms));
    }
    let bad_frames = || shell.peek(|node| node.counters().bad_frames);
    let bad_before = bad_frames();
    tracing::debug!(%peer, dialled, laptop = link.laptop.is_some(), "link up");
    let second = dialled.map(|address| dial_bulk(&shell.0.links.secure, address, link.rank));
    let take = |channel, frame: Option<&[u8]>| {
        shell.with(|node, now| match frame {
            Some(frame) => node.handle_message(now, peer, frame),
            None => node.handle_bytes(now, peer, channel),
        });
    };
    let ended = tokio::select! {
        biased;
        () = link.closing.notified() => Ok(()),
        ended = link.channels.carry(stream, second, take) => ended,
    };
    if link.since.elapsed() >= CROSSING {
        let reason = ended.err().map_or("closed here".to_owned(), |error| error.to_string());
        tracing::info!(%peer, reason, "link down");
    } else if bad_frames() > bad_before && shell.0.metrics.may_warn() {
        tracing::warn!(%peer, "a peer's messages cannot be understood; is either a build between two releases?");
    }
    if shell.0.links.retire(&link) {
        shell.with(|node, now| node.handle_link_down(now, peer));
    }
}
