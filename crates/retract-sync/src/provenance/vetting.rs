//! The server's side: it seals what it sends to a laptop, and judges what it gets from one.

use std::collections::{BTreeMap, BTreeSet};

use retract_text::{AuthorKind, Change, Head, LAPSE, Label, RunId, Signature, Version};
use serde_bytes::Bytes;

use super::{Evidence, Grant, MAX_PROOFS, Notary};
use crate::replica::Context;
use crate::wire::{self, DocMessage, Message, Stamp};
use crate::{AccessChange, DocId, Node, PeerId, attribute};

/// The rest of a laptop's answer, from its first change that needs a seal. The sealed one may come later.
#[derive(Default)]
pub(crate) struct Suspects {
    stamp: Stamp,
    changes: Vec<Change>,
    bytes: usize,
    sealed: BTreeSet<Head>,
    /// One of those has come since the changes were last judged.
    has_new_seal: bool,
    /// The owner was out when the last slice came, so only seals count. That slice may itself have her leave.
    is_shut_out: bool,
}

fn size(changes: &[Change]) -> usize {
    changes.iter().map(|change| change.bytes().len()).sum()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Nothing was refused, though some may be missing or held back.
    Open,
    /// The laptop has nothing more that this peer would take.
    Refused,
}

/// A change of access is read by what it says of its author, which must be what its signature says. Only
/// servers say whose access has ended, what is lost, and who holds the document.
fn is_honest((name, value): &(&str, &str), by: &Signature) -> bool {
    let matches = |change: AccessChange| {
        change.author == by.author && change.by_admin == (by.kind == AuthorKind::Admin) && by.kind != AuthorKind::Agent
    };
    !name.starts_with(LAPSE)
        && !name.starts_with(attribute::LOST)
        && !name.starts_with(attribute::HOLDER)
        && (!name.starts_with(attribute::ACCESS_CHANGE) || AccessChange::read(name, value).is_some_and(matches))
}

impl Context<'_> {
    /// Sends a message that carries or confirms changes. To a laptop, it goes with seals for those that `heads` gives.
    pub fn tell_sealed(&mut self, to: PeerId, message: DocMessage, heads: impl FnOnce() -> Vec<Head>) {
        let Some(notary) = self.notary.filter(|_| self.links.is_laptop(to)) else { return self.tell(to, message) };
        let (seals, mut encoded) = (heads().into_iter().map(|head| notary.seal(self.doc, head)).collect(), Vec::new());
        wire::put(&mut encoded, &Message::Doc(self.doc, message));
        self.tell(to, DocMessage::Sealed { seals, message: Bytes::new(&encoded) });
    }
}

impl Node {
    /// A server needs this before it meets a laptop. Without it, it believes none but the laptop's owner.
    pub fn set_notary(&mut self, notary: Notary) {
        self.notary = Some(notary);
    }

    /// Whether the laptop's owner, or the holder of a token that it has proved, could have written the change there.
    fn may_have_written(&self, laptop: PeerId, doc: DocId, label: &Label, by: Option<&Signature>) -> bool {
        let (Some(link), Some(by)) = (self.links.open.get(&laptop), label.signature.as_ref().or(by)) else {
            return false;
        };
        // Whoever bears a name may go on with its runs. Posing as an agent gains nothing.
        let suffices = |kind| label.signature.is_none() || by.kind == kind || by.kind == AuthorKind::Agent;
        let covers = |grant: &Grant| grant.docs.as_ref().is_none_or(|docs| docs.contains(&doc));
        let mut grants = link.grants.values().flatten();
        let known = (link.owner() == Some(&by.author) && suffices(AuthorKind::Person))
            || grants.any(|grant| grant.author == by.author && suffices(grant.kind) && covers(grant));
        // Any replica ends an automatic run that its own peer has left open.
        label.only_closes || (known && label.attributes.iter().all(|attribute| is_honest(attribute, by)))
    }

    fn needs_no_seal(&self, laptop: PeerId, doc: DocId, change: &Change, is_shut_out: bool) -> bool {
        let (Some(live), Ok(label)) = (self.loaded(doc), change.label()) else { return false };
        (!is_shut_out && self.may_have_written(laptop, doc, &label, live.document.signature(change.id().run)))
            || live.document.holds(&change.id().into())
    }

    /// A push carries no evidence, so one that needs any is fetched again by a pull.
    pub(crate) fn vet_push(&mut self, laptop: PeerId, doc: DocId, mut row: &[u8]) -> bool {
        let mut opened: BTreeMap<RunId, Signature> = BTreeMap::new();
        while let Ok((change, rest)) = wire::take_change(row) {
            let (Some(live), Ok(label), run) = (self.loaded(doc), change.label(), change.id().run) else {
                return false;
            };
            if !self.may_have_written(laptop, doc, &label, live.document.signature(run).or(opened.get(&run))) {
                self.context(doc).note_lag(laptop, change.id().into(), true);
                return false;
            }
            opened.extend(label.signature.map(|signature| (run, signature)));
            row = rest;
        }
        row.is_empty()
    }

    /// Takes what it can of one slice from a laptop. `evidence` comes with the first and the last.
    pub(crate) fn vet_slice(
        &mut self,
        laptop: PeerId,
        doc: DocId,
        (stamp, is_last): (Stamp, bool),
        changes: impl Iterator<Item = Change>,
        evidence: Option<Evidence>,
    ) -> Verdict {
        let kept = self.suspects(doc, laptop).map(std::mem::take);
        let mut suspects = kept.filter(|kept| kept.stamp == stamp).unwrap_or(Suspects { stamp, ..Suspects::default() });
        suspects.is_shut_out = !self.link_may_touch(laptop, doc);
        let (has_evidence, mut unweighed) = (evidence.is_some(), evidence);
        if let Some(evidence) = unweighed.take_if(|_| !is_last) {
            suspects.sealed = self.weigh(laptop, doc, evidence);
        }
        for change in changes {
            if suspects.changes.is_empty() && self.needs_no_seal(laptop, doc, &change, suspects.is_shut_out) {
                self.with(doc, |replica, cx| replica.receive(cx, [change]));
            } else if !self.holds(doc, &change.id().into()) {
                suspects.bytes += change.bytes().len();
                suspects.has_new_seal |= suspects.sealed.contains(&change.id().head());
                suspects.changes.push(change);
            }
        }
        if is_last && has_evidence {
            let evidence = unweighed.filter(|_| !suspects.changes.is_empty());
            suspects.sealed.extend(evidence.into_iter().flat_map(|evidence| self.weigh(laptop, doc, evidence)));
            return self.judge(laptop, doc, &mut suspects);
        }
        if std::mem::take(&mut suspects.has_new_seal) {
            self.judge(laptop, doc, &mut suspects);
        }
        // What waits for a seal is short. Other servers have the rest of it.
        if suspects.bytes > self.tuning.unsynced_bytes {
            return Verdict::Refused;
        }
        self.suspects(doc, laptop).into_iter().for_each(|kept| *kept = std::mem::take(&mut suspects));
        Verdict::Open
    }

    fn suspects(&mut self, doc: DocId, laptop: PeerId) -> Option<&mut Suspects> {
        self.docs.get_mut(&doc)?.suspects(laptop)
    }

    /// Takes those that it believes, and leaves the rest. The verdict holds if no more are to come.
    fn judge(&mut self, laptop: PeerId, doc: DocId, suspects: &mut Suspects) -> Verdict {
        let (changes, mut sealed) = (std::mem::take(&mut suspects.changes), suspects.sealed.clone());
        let parents = |change: &Change| change.label().map(|label| label.parents).unwrap_or_default();
        for change in changes.iter().rev() {
            if sealed.contains(&change.id().head()) {
                sealed.extend(parents(change));
            }
        }
        let (mut refused, mut has_gap) = (BTreeSet::new(), false);
        for change in changes {
            let mut lacking = parents(&change);
            // A run's opening has no parents, so it is taken even where the document's first change is not.
            lacking
                .retain(|parent| !self.loaded(doc).is_some_and(|it| it.document.holds(&Version::from(vec![*parent]))));
            has_gap |= lacking.iter().any(|parent| !refused.contains(parent));
            if lacking.is_empty()
                && (sealed.contains(&change.id().head())
                    || self.needs_no_seal(laptop, doc, &change, suspects.is_shut_out))
            {
                self.with(doc, |replica, cx| replica.receive(cx, [change]));
            } else {
                refused.insert(change.id().head());
                suspects.changes.push(change);
            }
        }
        suspects.bytes = size(&suspects.changes);
        // A lost slice can have held the link to a seal, so the pull is repeated.
        if refused.is_empty() || has_gap { Verdict::Open } else { Verdict::Refused }
    }

    /// Notes the link's sound proofs, and gives the changes whose seals are sound.
    pub(crate) fn weigh(&mut self, laptop: PeerId, doc: DocId, Evidence { seals, proofs }: Evidence) -> BTreeSet<Head> {
        let (Some(notary), Some(link)) = (&self.notary, self.links.open.get_mut(&laptop)) else {
            return BTreeSet::new();
        };
        let mut known = std::mem::take(&mut link.grants);
        for proof in proofs.into_iter().take(MAX_PROOFS) {
            let grant = known.remove(&proof).unwrap_or_else(|| (notary.check_proof)(&proof));
            link.grants.insert(proof, grant);
        }
        seals.iter().filter(|seal| notary.made(doc, seal)).map(|seal| seal.head).collect()
    }
}
