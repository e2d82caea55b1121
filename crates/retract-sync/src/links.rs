//! The open links, and the frame that is being filled for each.

use std::collections::{BTreeMap, VecDeque};

use crate::entropy::Comparison;
use crate::wire::{self, Beat, DocMessage, Message};
use crate::{Action, Credential, DocId, PeerId};

/// A frame goes out once it is this full, so that one link's bulk does not sit in one allocation.
const FULL_FRAME_BYTES: usize = 256 << 10;

pub(crate) struct Link {
    pub credential: Credential,
    pub heard_ms: u64,
    /// When either end last had a use for the link.
    pub wanted_ms: u64,
    pub last_beat: Beat,
    pub comparison: Comparison,
    /// The frame that should arrive next. Any other shows that something may be lost.
    pub expected: u32,
    sent: u32,
    frame: Vec<u8>,
}

impl Link {
    pub fn new(credential: Credential, now_ms: u64) -> Self {
        Self {
            credential,
            heard_ms: now_ms,
            wanted_ms: now_ms,
            last_beat: Beat::default(),
            comparison: Comparison::default(),
            expected: 0,
            sent: 0,
            frame: Vec::new(),
        }
    }

    pub fn is_server(&self) -> bool {
        self.credential == Credential::Server
    }

    /// The author whose rights the far end has, if it is a laptop.
    pub fn owner(&self) -> Option<&str> {
        match &self.credential {
            Credential::Server => None,
            Credential::Laptop { owner, .. } => Some(owner),
        }
    }
}

#[derive(Default)]
pub(crate) struct Links {
    pub open: BTreeMap<PeerId, Link>,
    /// The links with a frame begun, in the order of their first message.
    filling: VecDeque<PeerId>,
    full: VecDeque<(PeerId, Vec<u8>)>,
}

impl Links {
    pub fn is_server(&self, peer: PeerId) -> bool {
        self.open.get(&peer).is_some_and(Link::is_server)
    }

    /// Does nothing without a link: every exchange is repeated or made up for once there is one.
    pub fn send(&mut self, peer: PeerId, message: &Message) {
        let Some(link) = self.open.get_mut(&peer) else { return };
        if link.frame.is_empty() {
            link.frame.reserve(256);
            wire::begin_frame(&mut link.frame, link.sent);
            link.sent = link.sent.wrapping_add(1);
            self.filling.push_back(peer);
        }
        wire::put(&mut link.frame, message);
        if link.frame.len() >= FULL_FRAME_BYTES {
            self.full.push_back((peer, std::mem::take(&mut link.frame)));
        }
    }

    pub fn tell(&mut self, peer: PeerId, doc: DocId, message: DocMessage) {
        self.send(peer, &Message::Doc(doc, message));
    }

    pub fn tell_each(&mut self, peers: &[PeerId], doc: DocId, message: DocMessage) {
        let message = Message::Doc(doc, message);
        for peer in peers {
            self.send(*peer, &message);
        }
    }

    pub fn remove(&mut self, peer: PeerId) -> Option<Link> {
        self.full.retain(|(other, _)| *other != peer);
        self.open.remove(&peer)
    }

    pub fn poll_frame(&mut self) -> Option<Action> {
        if let Some((peer, bytes)) = self.full.pop_front() {
            return Some(Action::Send { peer, bytes });
        }
        while let Some(peer) = self.filling.pop_front() {
            if let Some(link) = self.open.get_mut(&peer).filter(|link| !link.frame.is_empty()) {
                return Some(Action::Send { peer, bytes: std::mem::take(&mut link.frame) });
            }
        }
        None
    }
}
