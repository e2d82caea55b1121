//! Which copies can do without the servers that are marked down.
//!
//! No ring settles while a server is down, and after a start no copy has caught up. But a copy that had caught up when
//! those servers were marked down stays as good as it was, and so does one of a later document. So a peer stores the
//! servers that it has seen marked down, and the copies that were then still waiting for two machines. Such a copy is
//! *doubtful*, and so is any that is made from it, until it has caught up.

use std::collections::{BTreeMap, BTreeSet};

use retract_store::Request;
use serde::{Deserialize, Serialize};

use crate::contacts::Reach;
use crate::replica::{Context, Replica};
use crate::wire::Quality;
use crate::{Action, DocId, Member, Node, PeerId};

const BLOB: &str = "doubts";
const FORMAT: u8 = 1;
/// A doubt that has ended is in no hurry to leave the disk.
const TIDY_MS: u64 = 1_000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Doubts {
    /// The servers that are marked down, each with its incarnation, which tells this absence from an earlier one.
    noted: BTreeSet<(PeerId, u64)>,
    docs: BTreeSet<DocId>,
    /// At most one machine is silent without being noted, so no further copy is about to become doubtful.
    #[serde(skip)]
    is_calm: bool,
    #[serde(skip)]
    store_ms: Option<u64>,
}

impl Doubts {
    pub fn insert(&mut self, doc: DocId) {
        if self.docs.insert(doc) {
            self.store_ms = Some(0);
        }
    }
}

fn absence(member: &Member) -> Option<(PeerId, u64)> {
    (member.down && !member.is_laptop()).then_some((member.id(), member.incarnation))
}

impl Replica {
    /// What this copy is good for to a peer that asks.
    pub fn quality(&self, cx: &Context) -> Quality {
        let doubts = &cx.knowledge.settling.doubts;
        match self.state.quality() {
            Quality::Whole if !doubts.is_calm || doubts.docs.contains(&cx.doc) => Quality::Doubtful,
            quality => quality,
        }
    }
}

impl Node {
    /// A folder of an earlier release has only its roster to go by.
    pub(crate) fn recover_doubts(&mut self, blobs: &BTreeMap<String, Vec<u8>>) {
        self.knowledge.settling.doubts = match blobs.get(BLOB) {
            Some(bytes) => {
                bytes.strip_prefix(&[FORMAT]).and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default()
            }
            None => {
                Doubts { noted: self.members().filter_map(absence).collect(), store_ms: Some(0), ..Doubts::default() }
            }
        };
    }

    pub(crate) fn is_doubtful(&self, doc: DocId) -> bool {
        self.knowledge.settling.doubts.docs.contains(&doc)
    }

    /// The server is marked down, and the copies that may lack something of it are known.
    pub(crate) fn is_noted_down(&self, peer: PeerId) -> bool {
        self.member(peer).and_then(absence).is_some_and(|it| self.knowledge.settling.doubts.noted.contains(&it))
    }

    /// Whether these include two machines that are silent and not yet noted as down.
    fn lacks_two_machines(&self, peers: impl IntoIterator<Item = PeerId>) -> bool {
        let is_server = |peer: PeerId| self.member(peer).is_some_and(|member| !member.is_laptop());
        let is_silent =
            |&peer: &PeerId| is_server(peer) && self.reach(peer) != Reach::InTouch && !self.is_noted_down(peer);
        self.count_machines(&Vec::from_iter(peers.into_iter().filter(is_silent))) > 1
    }

    pub(super) fn review_doubts(&mut self) {
        let down = self.ring.servers().filter(|(_, is_down)| *is_down);
        let down: BTreeSet<_> = down.filter_map(|(peer, _)| absence(self.member(peer)?)).collect();
        let is_behind = |it: &Replica| (it.is_created() || it.summary_is_old) && !it.stays_caught_up();
        if !down.is_subset(&self.knowledge.settling.doubts.noted) {
            let behind = self.docs.iter().filter(|(_, replica)| is_behind(replica)).map(|(doc, _)| *doc);
            let unheard = |doc| {
                Vec::from_iter(self.possible_holders(doc).into_iter().filter(|peer| !self.has_all_of(doc, *peer)))
            };
            let doubtful = Vec::from_iter(behind.filter(|doc| self.lacks_two_machines(unheard(*doc))));
            self.knowledge.settling.doubts.docs.extend(doubtful);
            self.knowledge.has_news = true;
        }
        let doubts = &mut self.knowledge.settling.doubts;
        if down != doubts.noted {
            (doubts.noted, doubts.store_ms) = (down, Some(0));
        }
        let count = doubts.docs.len();
        doubts.docs.retain(|doc| self.docs.get(doc).is_some_and(|replica| !replica.stays_caught_up()));
        if doubts.docs.len() < count {
            doubts.store_ms.get_or_insert(self.now.steady_ms + TIDY_MS);
        }
        if self.gossip.joined && doubts.store_ms.take_if(|due_ms| *due_ms <= self.now.steady_ms).is_some() {
            let bytes = postcard::to_extend(&*doubts, vec![FORMAT]).expect("a vector takes any length");
            self.actions.push_back(Action::Disk(Request::PutBlob { name: BLOB.to_owned(), bytes }));
        }
        self.knowledge.settling.doubts.is_calm = !self.lacks_two_machines(self.neighbours());
    }
}
