//! The laptop's side: it stores each seal before it takes the change or calls it saved, so no crash leaves it with one and
//! not the other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use retract_store::Request;
use retract_text::{Document, Version};
use serde::{Deserialize, Serialize};

use super::unsealed::{OLD_BLOB, Unsealed};
use super::{Evidence, MAX_PROOFS, Saved, Seal};
use crate::{Action, DocId, Node, PeerId};

pub(crate) const BLOB: &str = "evidence";
const FORMAT: u8 = 1;

/// A seal is dropped once one of this many later ones covers it.
const NEWEST_SEALS: usize = 8;
/// Seals of changes that never arrive are covered by nothing, so the oldest of a document go past this many.
const MAX_SEALS: usize = 16_384;
/// Apart from the room for orphans, which would otherwise crowd out the very answers that bring their parents.
const MAX_WAITING_BYTES: usize = 32 << 20;

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    /// Each after what its token allows, in words. Oldest first.
    proofs: Vec<(String, String)>,
    /// Oldest first.
    seals: BTreeMap<DocId, Vec<Seal>>,
}

#[derive(Default)]
pub(crate) struct Keeping {
    stored: Stored,
    unsealed: Unsealed,
    unstored: bool,
    /// How long the log was when the first proof came that is being written, and the first that waits for the next write.
    proofs_since: [Option<u64>; 2],
    /// While a write is under way: how many of the waiting messages it covers.
    storing: Option<usize>,
    waiting: VecDeque<(PeerId, DocId, Vec<u8>)>,
    waiting_bytes: usize,
}

impl Keeping {
    /// Where in the log changes may begin whose proof is not on the disk yet.
    pub fn proved_through(&self) -> Option<u64> {
        self.proofs_since[0].or(self.proofs_since[1])
    }

    pub fn evidence(&self, doc: DocId) -> Evidence {
        Evidence { seals: self.stored.seals.get(&doc).cloned().unwrap_or_default(), ..self.proofs() }
    }

    pub fn proofs(&self) -> Evidence {
        Evidence { seals: Vec::new(), proofs: self.stored.proofs.iter().map(|(_, proof)| proof.clone()).collect() }
    }

    pub fn note_loaded(&mut self, doc: DocId, held: &Version) {
        self.unstored |= self.unsealed.note_loaded(doc, held);
    }

    /// A confirmation must not pass for one from the process at the far end of the next link.
    pub fn forget_peer(&mut self, peer: PeerId) {
        for (.., message) in self.waiting.iter_mut().filter(|(from, ..)| *from == peer) {
            self.waiting_bytes -= std::mem::take(message).len();
        }
    }

    pub fn forget(&mut self, doc: DocId) {
        self.unsealed.forget(doc);
        if !self.waiting.iter().any(|(_, other, _)| *other == doc) {
            self.stored.seals.remove(&doc);
        }
    }
}

/// Drops the seals of changes that the newest sealed ones descend from.
fn prune(seals: &mut Vec<Seal>, document: &Document) {
    let alone = |seal: &Seal| Version::from(vec![seal.head]);
    let newest: Version = seals
        .iter()
        .rev()
        .filter(|seal| document.holds(&alone(seal)))
        .take(NEWEST_SEALS)
        .map(|seal| seal.head)
        .collect();
    seals.retain(|seal| newest.heads().contains(&seal.head) || document.includes(&newest, &alone(seal)) != Ok(true));
}

impl Node {
    /// On a laptop, once its documents are listed.
    pub(crate) fn recover_evidence(&mut self, blobs: &BTreeMap<String, Vec<u8>>) {
        let blob = |name: &str| blobs.get(name)?.strip_prefix(&[FORMAT]);
        let (stored, rest) = blob(BLOB).and_then(|bytes| postcard::take_from_bytes(bytes).ok()).unzip();
        let rest = rest.and_then(|rest| if rest.is_empty() { blob(OLD_BLOB) } else { Some(rest) });
        let unsealed = rest.and_then(|bytes| postcard::from_bytes(bytes).ok());
        self.keeping = Keeping {
            stored: stored.unwrap_or_default(),
            unstored: unsealed.is_none(),
            unsealed: unsealed.unwrap_or_else(|| Unsealed::all_of(self.docs.keys().copied())),
            ..Keeping::default()
        };
    }

    /// A copy that is not in memory may lack some sealed changes. A home's pull loads it, and the next answer is exact.
    pub(crate) fn saved_here(&mut self, doc: DocId, with_earlier: bool) -> Saved {
        self.prune_seals(doc);
        let replica = &self.docs[&doc];
        let may_hold = |seal: &Seal| replica.loaded().is_none_or(|it| it.document.holds(&vec![seal.head].into()));
        let (seals, missing): (_, Vec<Seal>) =
            self.keeping.stored.seals.get(&doc).into_iter().flatten().copied().partition(may_hold);
        let mut unsealed = self.keeping.unsealed.of(doc, &replica.summary.version, with_earlier);
        if self.knowledge.damage.contains_key(&doc) {
            // Their ancestors may be here, with no seal left that leads to them.
            unsealed.extend(missing.iter().map(|seal| seal.head));
        }
        Saved { seals, unsealed }
    }

    fn prune_seals(&mut self, doc: DocId) {
        // A crash could otherwise take the newer change, and leave the older without its seal.
        let durable = self.docs.get(&doc).filter(|replica| replica.appended <= self.disk.durable);
        if let (Some(seals), Some(live)) = (self.keeping.stored.seals.get_mut(&doc), durable.and_then(|it| it.loaded()))
        {
            prune(seals, &live.document);
        }
    }

    /// On a laptop: a token that may write was shown. Its proof replaces any other with the same `scope`.
    pub fn keep_proof(&mut self, scope: String, proof: String) {
        let proofs = &mut self.keeping.stored.proofs;
        if proofs.iter().any(|(_, known)| *known == proof) {
            return;
        }
        proofs.retain(|(known, _)| *known != scope);
        proofs.push((scope, proof));
        proofs.drain(..proofs.len().saturating_sub(MAX_PROOFS));
        self.keeping.unstored = true;
        self.keeping.proofs_since[1].get_or_insert(self.disk.appended);
        self.store_evidence();
    }

    /// `message` waits until its seals are stored. If there is no room, the sender's repeat makes up for it.
    pub(crate) fn on_sealed(&mut self, from: PeerId, doc: DocId, seals: Vec<Seal>, message: &[u8]) {
        if !self.links.is_server(from) || self.keeping.waiting_bytes > MAX_WAITING_BYTES {
            return;
        }
        let kept = self.keeping.stored.seals.entry(doc).or_default();
        let known: BTreeSet<Seal> = kept.iter().copied().collect();
        kept.extend(seals.into_iter().filter(|seal| !known.contains(seal)));
        self.keeping.unstored |= kept.len() > known.len();
        kept.drain(..kept.len().saturating_sub(MAX_SEALS));
        // With a failed disk it takes no change and calls none saved, but can still show and hand on its copies.
        if (!self.keeping.unstored && self.keeping.storing.is_none()) || self.disk.failure.is_some() {
            return self.dispatch_all(from, message);
        }
        self.keeping.waiting_bytes += message.len();
        self.keeping.waiting.push_back((from, doc, message.to_vec()));
        if !self.keeping.unstored {
            // Each home confirms with the same seal, which the write that is under way has.
            self.keeping.storing = Some(self.keeping.waiting.len());
        }
    }

    pub(crate) fn store_evidence(&mut self) {
        let keeping = &mut self.keeping;
        if keeping.storing.is_none() && keeping.unstored {
            (keeping.unstored, keeping.storing) = (false, Some(keeping.waiting.len()));
            keeping.proofs_since.rotate_left(1);
            let bytes = postcard::to_extend(&(&keeping.stored, &keeping.unsealed), vec![FORMAT])
                .expect("a vector takes any length");
            self.actions.push_back(Action::Disk(Request::PutBlob { name: BLOB.to_owned(), bytes }));
        }
    }

    pub(crate) fn on_evidence_stored(&mut self) {
        self.keeping.proofs_since[0] = None;
        let covered = self.keeping.storing.take().unwrap_or(0);
        let messages: Vec<_> = self.keeping.waiting.drain(..covered).collect();
        for doc in messages.iter().map(|(_, doc, _)| *doc).collect::<BTreeSet<_>>() {
            self.prune_seals(doc);
        }
        for (from, _, message) in messages {
            self.keeping.waiting_bytes -= message.len();
            self.dispatch_all(from, &message);
        }
        self.store_evidence();
    }
}
