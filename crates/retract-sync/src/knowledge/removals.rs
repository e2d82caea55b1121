//! Removals that a server has heard of, and does not hold yet.
//!
//! A removal builds on all that came before it, so after a partition it comes last. A long answer to a pull therefore begins by
//! naming who may still read. Until the changes that say so are here, nobody else is served. That ends sooner if they
//! have stopped coming and turn out to be on one machine only, which has saved nothing by itself.

use std::collections::BTreeMap;

use retract_text::{AuthorKind, Version};
use serde::{Deserialize, Serialize};

use crate::ids::all_peers_of;
use crate::replica::{Context, Replica};
use crate::wire::DocMessage;
use crate::{Access, DocId, MemberState, Node, PeerId, Principal};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Readers {
    authors: Vec<String>,
    /// The latest changes that shut anyone out.
    since: Version,
}

/// By the server that told of them.
pub(crate) type Removals = BTreeMap<(DocId, PeerId), Readers>;

impl Replica {
    /// Goes ahead of an answer that may take a while. The document is in memory.
    pub fn tell_of_removals(&self, cx: &mut Context, to: PeerId) {
        if let Some(notice) = self.summary.filing.notice().filter(|_| cx.links.is_server(to) && !cx.is_on_laptop()) {
            cx.tell(to, notice);
        }
        if !self.summary.access.is_empty() && self.state.is_whole() && cx.links.is_server(to) && !cx.is_on_laptop() {
            let document = &self.in_memory().document;
            let since = Access::of(document).last_narrowings(document);
            cx.tell(to, DocMessage::Readers(Readers { authors: self.summary.access.clone(), since }));
        }
    }
}

impl Node {
    pub(crate) fn on_readers(&mut self, from: PeerId, doc: DocId, readers: Readers) {
        let is_asked = self.docs.get(&doc).is_some_and(|replica| replica.is_fetching_from(from));
        if is_asked && self.links.is_server(from) && !self.holds(doc, &readers.since) {
            self.knowledge.removals.insert((doc, from), readers);
            self.with(doc, |replica, cx| replica.tell_watchers_to_check(cx));
        }
    }

    /// Another server has a change that shuts the author out, and the copy here lacks it. Or its backup may have one.
    pub(crate) fn is_being_removed(&self, doc: DocId, who: &Principal) -> bool {
        let mut told = self.knowledge.removals.range(all_peers_of(doc));
        told.any(|(_, it)| !who.is_among(&it.authors) && !self.holds(doc, &it.since)) || self.may_lack_a_backup(doc)
    }

    /// The same for the owner of a laptop.
    pub(crate) fn is_owner_being_removed(&self, doc: DocId, peer: PeerId) -> bool {
        let is_out = |owner| self.is_being_removed(doc, &Principal::new(owner, AuthorKind::Person, None, &[]));
        (!self.knowledge.removals.is_empty() || self.may_lack_a_backup(doc))
            && self.links.open.get(&peer).and_then(|link| link.owner()).is_some_and(is_out)
    }

    fn may_still_bring(&self, doc: DocId, peer: PeerId) -> bool {
        let replica = &self.docs[&doc];
        self.is_healthy(peer)
            && (replica.is_fetching_from(peer) || replica.is_receiving() || self.unmet_due(doc, peer).is_some())
    }

    /// What the copy here lacks of this server's may be on a second machine.
    fn may_have_saved_more(&self, doc: DocId, peer: PeerId) -> bool {
        let mut unheard = self.possible_holders(doc);
        unheard.retain(|other| !self.is_in_touch(doc, *other));
        unheard.push(peer);
        self.count_machines(&unheard) > 1
    }

    /// What a server had when it was given up will never come.
    pub(super) fn review_removals(&mut self) {
        let mut removals = std::mem::take(&mut self.knowledge.removals);
        removals.retain(|(doc, peer), readers| {
            let has_left = self.member(*peer).is_some_and(|member| member.state == MemberState::Left);
            !has_left
                && self.docs.contains_key(doc)
                && !self.holds(*doc, &readers.since)
                && (self.may_still_bring(*doc, *peer) || self.may_have_saved_more(*doc, *peer))
        });
        self.knowledge.removals = removals;
    }
}
