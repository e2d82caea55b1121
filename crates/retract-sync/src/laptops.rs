//! What a server lets a laptop read and write: only documents that its owner may read.

use crate::catalog::CopyRole;
use crate::catch_up::CatchUp;
use crate::replica::{Context, Replica, Reply};
use crate::wire::{DocMessage, Stamp};
use crate::{Action, Credential, DocId, Node, PeerId};

impl Replica {
    /// Tells a laptop that its owner may not read the document. One that has a copy also learns where that is filed now.
    pub fn refuse(&self, cx: &mut Context, laptop: PeerId, stamp: Stamp) {
        cx.tell(laptop, DocMessage::Refused { stamp, has_saved: false });
        if let Some(notice) = self.summary.filing.notice().filter(|_| self.summary.pins.contains(&laptop)) {
            cx.tell(laptop, notice);
        }
    }
}

impl Node {
    /// True for a server's link, and for a document of which this peer knows nothing.
    pub(crate) fn link_may_touch(&self, peer: PeerId, doc: DocId) -> bool {
        self.links.open.contains_key(&peer)
            && self.docs.get(&doc).is_none_or(|entry| !self.links.is_shut_out(peer, &entry.summary, self.register()))
    }

    /// A laptop repeats whatever is ignored for the moment.
    pub(crate) fn link_may_say(&mut self, peer: PeerId, doc: DocId, message: &DocMessage) -> bool {
        if self.links.is_server(peer) {
            return true;
        }
        match message {
            DocMessage::Pull { stamp, .. } | DocMessage::Confirm { stamp, .. } if !self.link_may_touch(peer, doc) => {
                self.with(doc, |replica, cx| replica.refuse(cx, peer, *stamp));
                if let DocMessage::Confirm { version, saved: Some(saved), .. } = message {
                    self.take_back_saved(peer, doc, *stamp, version, saved);
                }
                false
            }
            DocMessage::Absent { .. } => true,
            // It may never take the answer, so asking again would keep its copy here for good.
            DocMessage::Slice(_) if self.docs.get(&doc).is_some_and(|replica| replica.role != CopyRole::Home) => {
                self.with(doc, |replica, _| replica.forget_peer(peer));
                self.agenda.lags.note_answer(doc, peer, Stamp::MAX);
                false
            }
            // Of an owner who is out, only the sealed changes are taken from it.
            DocMessage::Slice(_) => self.knows_access(doc),
            DocMessage::Push { .. } | DocMessage::Confirm { .. } | DocMessage::Have(_) => {
                self.link_may_write(peer, doc)
            }
            // A partial copy may lack the change that restricted the document.
            DocMessage::Pull { .. } | DocMessage::AskPart { .. } => {
                let partial = self.docs.get(&doc).is_some_and(|entry| !entry.state.is_whole() && entry.is_created());
                let may = !partial && self.link_may_touch(peer, doc) && !self.is_owner_being_removed(doc, peer);
                if may && let Credential::Laptop { owner, id, .. } = self.links.open[&peer].credential.clone() {
                    self.actions.push_back(Action::Fetched { doc, owner, credential: id });
                }
                may
            }
            _ => self.link_may_touch(peer, doc),
        }
    }

    /// On a laptop: the server tells it nothing more of the document, so its heartbeats and answers show nothing.
    pub(crate) fn on_refused(&mut self, from: PeerId, doc: DocId, stamp: Stamp, has_saved: bool) {
        if self.links.is_server(from) && self.docs.contains_key(&doc) {
            let is_news = self.knowledge.note_refusal(doc, from);
            if has_saved {
                self.on_shown(from, doc, stamp);
            } else if is_news && self.knowledge.losses.is_showing(doc) {
                self.show_copy(doc, Some(from));
            }
            self.with(doc, |replica, cx| {
                if replica.awaits(cx, from, stamp) {
                    replica.end_pull(cx, from, stamp, Reply::default());
                }
            });
        }
    }

    pub(crate) fn link_may_write(&mut self, peer: PeerId, doc: DocId) -> bool {
        self.links.is_server(peer) || (self.knows_access(doc) && self.link_may_touch(peer, doc))
    }

    /// Only a home takes a laptop's changes. Like any other client's, they wait after its start or return until it has
    /// caught up. What it takes without knowing of a removal is marked later.
    fn knows_access(&mut self, doc: DocId) -> bool {
        let is_caught_up = match self.docs.get(&doc).filter(|replica| replica.is_sound()) {
            Some(replica) if replica.role != CopyRole::Home => return false,
            replica => replica.is_some_and(|replica| replica.state.is_caught_up()),
        };
        if !is_caught_up && (!self.ensure_loaded(doc) || self.docs[&doc].role != CopyRole::Home) {
            return false;
        }
        let holders = self.possible_holders(doc);
        if !self.docs[&doc].state.is_whole() {
            // The laptop may have the only copy. Any that a server has comes first.
            let mut poll = self.poll_peers(doc, &holders, 0);
            poll.unreachable.retain(|peer| !self.is_down(*peer));
            return !poll.waiting && self.count_machines(&poll.unreachable) <= 1;
        }
        self.catch_up(doc, 0) == CatchUp::CaughtUp && !self.has_just_returned(doc)
    }
}
