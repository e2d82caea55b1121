//! The server's side: it seals what it sends to a laptop, and judges what it gets from one.

use std::collections::{BTreeMap, BTreeSet};

use retract_text::{AuthorKind, Change, Head, LAPSE, Label, RunId, Signature, Version};
use serde_bytes::Bytes;

use super::{Evidence, Grant, MAX_PROOFS, Notary};
use crate::replica::Context;
use crate::wire::{self, DocMessage, Message, Stamp};
use crate::{AccessChange, DocId, Node, PeerId, Role, Tenure, attribute};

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
    /// The whole answer waits, since a restriction that no server knows of may come last: the document is new here, or the laptop
    /// has it from before a new key.
    is_held_back: bool,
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

fn narrows_access(change: &Change) -> bool {
    let narrows = |&(name, value): &(&str, &str)| {
        (name == attribute::ACCESS && !value.is_empty())
            || name == attribute::MATTER
            || AccessChange::read(name, value).is_some_and(|it| it.narrows())
    };
    change.label().is_ok_and(|label| label.attributes.iter().any(narrows))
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
        let grants = || link.grants.values().flatten().filter(|grant| covers(grant));
        let known = (link.owner() == Some(&by.author) && suffices(AuthorKind::Person))
            || grants().any(|grant| grant.author == by.author && suffices(grant.kind));
        // What the servers of a lost cluster wrote. Its holders mean nothing here, and an admin may end any mark or alarm.
        let is_harmless = |(name, value): &(&str, &str)| match Tenure::of_attribute(name, value) {
            Some(tenure) => Some(tenure.cluster) != self.cluster() && by.time_ms == 0,
            None => {
                (name.starts_with(LAPSE) || name.starts_with(attribute::LOST))
                    && grants().any(|grant| grant.kind == AuthorKind::Admin)
            }
        };
        let is_note = label.only_attributes && !label.attributes.is_empty();
        if is_note && label.key.is_none() && label.attributes.iter().all(is_harmless) {
            return true;
        }
        // Any replica ends an automatic run that its own peer has left open.
        label.only_closes
            || (known
                && label.attributes.iter().all(|attribute| is_honest(attribute, by))
                && self.has_role_for(laptop, doc, label, by))
    }

    /// A laptop writes no more than its owner's role allows. It can always say whether it keeps a copy.
    fn has_role_for(&self, laptop: PeerId, doc: DocId, label: &Label, by: &Signature) -> bool {
        let (Some(summary), Some(owner)) = (self.summary(doc), self.links.open[&laptop].owner()) else { return true };
        let sets = |start: &str| label.attributes.iter().any(|(name, _)| name.starts_with(start));
        if summary.filing.matters.is_empty()
            || (sets(attribute::PIN) && label.only_attributes && label.attributes.len() == 1)
        {
            return true;
        }
        let manages = [attribute::ACCESS, attribute::MATTER, attribute::TRASHED].into_iter().any(sets);
        let passes_wall =
            sets(attribute::MATTER) && by.kind != AuthorKind::Admin && self.register().passes_wall(summary, &[]);
        !passes_wall
            && self.register().role_of_laptop(laptop, owner, summary)
                >= Some(if manages { Role::Own } else { Role::Edit })
    }

    /// `opened` is the signature of its run, if that has yet to be taken.
    fn needs_no_seal(
        &self,
        laptop: PeerId,
        doc: DocId,
        change: &Change,
        opened: Option<&Signature>,
        is_shut_out: bool,
    ) -> bool {
        let (Some(live), Ok(label)) = (self.loaded(doc), change.label()) else { return false };
        (!is_shut_out
            && self.may_have_written(laptop, doc, &label, live.document.signature(change.id().run).or(opened)))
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
        self.note_source(doc);
        row.is_empty()
    }

    /// Call it before taking changes from a laptop.
    fn note_source(&mut self, doc: DocId) {
        if let Some(loaded) = self.loaded_mut(doc) {
            loaded.vigil.is_from_laptop |= !loaded.document.is_created();
        }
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
        let is_stale = |seal| self.notary.as_ref().is_some_and(|notary| !notary.made(doc, seal));
        suspects.is_held_back |= self.summary(doc).is_none() || evidence.iter().flat_map(|it| &it.seals).any(is_stale);
        let (has_evidence, mut unweighed) = (evidence.is_some(), evidence);
        if let Some(evidence) = unweighed.take_if(|_| !is_last) {
            suspects.sealed = self.weigh(laptop, doc, evidence);
        }
        for change in changes {
            let is_next = suspects.changes.is_empty() && !suspects.is_held_back;
            if is_next && self.needs_no_seal(laptop, doc, &change, None, suspects.is_shut_out) {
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
        let has_new_seal = std::mem::take(&mut suspects.has_new_seal);
        let cannot_wait = is_last || suspects.bytes > self.tuning.unsynced_bytes;
        let is_due = if suspects.is_held_back { cannot_wait } else { has_new_seal };
        if is_due {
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
        let (mut believed, mut refused, mut has_gap) = (BTreeSet::new(), BTreeSet::new(), false);
        let (mut opened, mut would_widen) = (BTreeMap::new(), false);
        for change in &changes {
            let (mut lacking, id) = (parents(change), change.id());
            let is_held =
                |parent: Head| self.loaded(doc).is_some_and(|it| it.document.holds(&Version::from(vec![parent])));
            // A run's opening has no parents, so it is taken even where the document's first change is not.
            lacking.retain(|parent| !believed.contains(parent) && !is_held(*parent));
            has_gap |= lacking.iter().any(|parent| !refused.contains(parent));
            if lacking.is_empty()
                && (sealed.contains(&id.head())
                    || self.needs_no_seal(laptop, doc, change, opened.get(&id.run), suspects.is_shut_out))
            {
                believed.insert(id.head());
                opened.extend(change.label().ok().and_then(|label| Some((id.run, label.signature?))));
            } else {
                refused.insert(id.head());
                would_widen |= suspects.is_held_back && (has_gap || narrows_access(change));
            }
        }
        // Without its restriction, what came before it would be shown to those whom that shuts out.
        believed.retain(|head| !would_widen || sealed.contains(head));
        let (taken, left): (Vec<_>, _) = changes.into_iter().partition(|it| believed.contains(&it.id().head()));
        if !taken.is_empty() {
            self.note_source(doc);
        }
        let mut judged = Vec::from_iter(suspects.sealed.iter().copied());
        self.with(doc, |replica, cx| replica.receive_judged(cx, taken, |it| it.note_judged(&mut judged)));
        (suspects.bytes, suspects.changes) = (size(&left), left);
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
