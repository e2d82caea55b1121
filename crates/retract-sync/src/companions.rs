//! Reverts and undos that take several changes, and those that several peers took.
//!
//! The last change of a request stands for all. The others, its *companions*, are undos and a join, which bear its
//! signature with the next nonce. Saving it saves them, as its ancestors. An undo lifts all that the request which it names became: each
//! copy of it, and the companions of each.
//!
//! They lie in a row in every replica's history, and are never parted: not by the end of a push, a slice or a log record,
//! nor by a disk that falls behind. So no replica shows a part of the request.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::rc::Rc;

use retract_text::{Change, ChangeId, Document, Key, Lift, RevertInfo, RunId, Signature, Written};

use crate::{DocId, Error, InForce, Node, Time, Trial, attribute};

fn signed_with<'a>(document: &'a Document, signature: &'a Signature) -> impl Iterator<Item = RunId> {
    document.reverts_at(signature.time_ms).filter(move |&other| document.signature(other) == Some(signature))
}

/// The undos and the join that were written with a revert or an undo, and that it stands for.
pub fn companions(document: &Document, revert: RunId) -> Vec<RunId> {
    let signature = document.signature(revert).map(Signature::for_companions);
    signature.iter().flat_map(|signature| signed_with(document, signature)).collect()
}

/// The change that stands for a companion.
fn principal(document: &Document, companion: RunId) -> Option<RunId> {
    let own = document.signature(companion)?;
    signed_with(document, &Signature { nonce: own.nonce.wrapping_sub(1), ..own.clone() }).next()
}

fn copies(document: &Document, revert: RunId) -> impl DoubleEndedIterator<Item = RunId> + use<> {
    document.copies_of(revert).into_iter().map(|copy| copy.run)
}

/// All that the request for a revert or an undo became.
fn parts(document: &Document, revert: RunId) -> impl Iterator<Item = RunId> {
    copies(document, revert).flat_map(|copy| companions(document, copy).into_iter().chain([copy]))
}

/// Those of a request's parts whose undo would lift more than the undos of `done` do.
fn parts_beyond(document: &Document, revert: RunId, done: &[RunId]) -> Vec<RunId> {
    let mut lifted: BTreeSet<_> = done.iter().filter_map(|&part| document.levels_of(part)).flatten().collect();
    let mut adds = |part: RunId| {
        let before = lifted.len();
        document.levels_of(part).map(|levels| lifted.extend(levels)).is_none() || lifted.len() > before
    };
    parts(document, revert).filter(|part| !done.contains(part) && adds(*part)).collect()
}

/// What an undo of a revert undoes besides that.
pub fn undone_with(document: &Document, revert: RunId) -> Vec<RunId> {
    parts_beyond(document, revert, &[revert])
}

/// Whether a companion only does to a second copy of a request what another change does to the first.
fn is_for_copy(document: &Document, companion: RunId) -> bool {
    let mut line = std::iter::successors(Some(companion), |&undo| document.undone_by_undo(undo));
    let steps = std::iter::from_fn(|| line.next().and_then(|step| Some((step, principal(document, step)?))));
    steps.into_iter().any(|(step, principal)| {
        let undone = document.undone_by_undo(step).zip(document.undone_by_undo(principal));
        let undoes_copy = undone.is_some_and(|(undone, named)| copies(document, named).any(|copy| copy == undone));
        undoes_copy || copies(document, principal).next_back() != Some(principal)
    })
}

/// These reverts and undos, with only one for a request that several peers took.
pub fn without_copies(document: &Document, mut reverts: Vec<RunId>) -> Vec<RunId> {
    if document.has_copies() {
        let given: BTreeSet<RunId> = reverts.iter().copied().collect();
        let is_listed = |revert: RunId| copies(document, revert).rfind(|copy| given.contains(copy)) == Some(revert);
        reverts.retain(|&revert| is_listed(revert) && !is_for_copy(document, revert));
    }
    reverts
}

/// The reverts that were lifted when an author was taken back by this change.
pub fn lifted_by(document: &Document, revert: RunId) -> Vec<RunId> {
    companions(document, revert).into_iter().chain([revert]).filter_map(|it| document.undone_by_undo(it)).collect()
}

/// Undoes a revert that turned up after the undo that was meant for it.
pub(crate) fn undo_late_revert(document: &mut Document) -> Option<Written> {
    let orders = document.attributes(attribute::CALLED_OFF).count();
    if !(document.has_copies() || orders > 0) || !document.has_new_reverts(orders) {
        return None;
    }
    let (late, signature) = late_copy(document).or_else(|| called_off_part(document))?;
    document.undo(late, &signature, None).ok()
}

/// Of a request whose other copy has been undone. It is undone by a companion of that undo.
fn late_copy(document: &Document) -> Option<(RunId, Signature)> {
    let mut undos = document.reverts().take_while(|_| document.has_copies());
    let (late, undo) = undos.find_map(|undo| Some((late_part(document, undo)?, undo)))?;
    Some((late, document.signature(undo)?.for_companions()))
}

/// The keys of a sweep's reverts in one document. There is one, unless a replica made it while it lacked some of the work.
pub struct SweepKeys {
    pub name: String,
    pub content: String,
}

impl SweepKeys {
    /// Under no author's name, so that any reviewer's resumption finds the part done.
    pub fn of(&self, part: usize) -> Key {
        let suffix = if part == 0 { String::new() } else { format!(" {part}") };
        Key::new("", &format!("sweep revert {}{suffix}", self.name), self.content.as_bytes())
    }

    /// Of the change by which an undo stops the sweep in a document that it has yet to reach.
    pub fn called_off(&self) -> Key {
        self.of(u32::MAX as usize)
    }

    /// An attribute for that change, with which any of the sweep's reverts that still turns up is undone in its name.
    pub fn order_to_undo(&self) -> (String, String) {
        (format!("{}{}", attribute::CALLED_OFF, self.name), self.content.clone())
    }

    /// The sweep's reverts, by part.
    pub fn parts(&self, document: &Document) -> Vec<Vec<ChangeId>> {
        (0..).map(|part| document.all_written_with(self.of(part))).take_while(|reverts| !reverts.is_empty()).collect()
    }
}

/// Of a sweep that has been called off here, unless someone has undone it before or would be overruled.
fn called_off_part(document: &Document) -> Option<(RunId, Signature)> {
    document.attributes(attribute::CALLED_OFF).find_map(|(name, content)| {
        let keys = SweepKeys { name: name[attribute::CALLED_OFF.len()..].to_owned(), content: content.to_owned() };
        let reverts = keys.parts(document).concat();
        let signature = document.signature(document.written_with(keys.called_off()).ok()??.run)?;
        let own = Vec::from_iter(reverts.iter().flat_map(|revert| parts(document, revert.run)));
        let undone = BTreeSet::from_iter(
            own.first().into_iter().flat_map(|_| document.reverts()).filter_map(|it| document.undone_by_undo(it)),
        );
        let is_due = |info: &RevertInfo| {
            !undone.contains(&info.revert) && info.undone_by.is_none() && !overrules(document, info, &own)
        };
        let late = own.iter().filter_map(|part| document.revert_info(*part)).find(is_due)?.revert;
        let is_companion = reverts.iter().all(|revert| revert.run != late);
        Some((late, if is_companion { signature.for_companions() } else { signature.clone() }))
    })
}

/// Whether undoing one of a request's `own` parts would lift another reviewer's revert.
fn overrules(document: &Document, part: &RevertInfo, own: &[RunId]) -> bool {
    // The undo of a lift only puts a step back, and undoing that in turn spares whatever others hold.
    let undoes_toggle = part.undoes.and_then(|undone| document.revert_info(undone)).is_some_and(|it| it.is_toggle);
    if document.is_join(part.revert) || (part.is_toggle && undoes_toggle) {
        return false;
    }
    let alongside = InForce::new(document).on_any(&part.runs);
    let others = alongside.iter().map(Rc::as_ref).filter(|other| !own.contains(&other.revert));
    part.takes_back && Trial::new(document).first_lifted(part, others).is_some()
}

/// A part of what an undo names that it had not seen, unless lifting that would overrule another reviewer.
fn late_part(document: &Document, undo: RunId) -> Option<RunId> {
    let named = document.undone_by_undo(undo).filter(|&named| parts(document, named).nth(1).is_some())?;
    let seen = document.copies_of(undo).into_iter().find(|copy| copy.run == undo)?.into();
    let done: Vec<RunId> = parts(document, undo).filter_map(|part| document.undone_by_undo(part)).collect();
    let own: Vec<RunId> = parts(document, named).collect();
    let is_late = |part: &RunId| {
        document.revert_info(*part).is_some_and(|info| {
            document.includes(&seen, &info.change.into()) == Ok(false) && !overrules(document, &info, &own)
        })
    };
    parts_beyond(document, named, &done).into_iter().find(is_late).filter(|_| principal(document, undo).is_none())
}

impl Node {
    /// The undos of all else that a revert's request became, and its own.
    pub fn plan_undo(document: &Document, revert: RunId) -> (Vec<Lift>, Lift) {
        // Of equal parts, the first writes the levels.
        let mut others = document.undos(&[vec![revert], undone_with(document, revert)].concat());
        let own = others.remove(0);
        (others, own)
    }

    /// Undoes a revert, a settlement or an undo, with all that its request became.
    pub fn undo(
        &mut self,
        now: Time,
        doc: DocId,
        revert: RunId,
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<ChangeId, Error> {
        let (others, own) = self.read(now, doc, |document| Self::plan_undo(document, revert))?;
        let last = |document: &mut Document| document.lift(&own, signature, key);
        self.write_with_companions(now, doc, (&others, &[]), (signature, key), last)
    }

    /// Writes the companions and then the change that stands for them, or on an error nothing.
    pub(crate) fn write_with_companions(
        &mut self,
        now: Time,
        doc: DocId,
        (lifts, joined): Companions,
        (signature, key): (&Signature, Option<Key>),
        last: impl FnOnce(&mut Document) -> Result<Written, retract_text::Error>,
    ) -> Result<ChangeId, Error> {
        let document = self.document(doc)?;
        let is_alone = lifts.is_empty() && joined.is_empty();
        if is_alone || key.map(|key| document.written_with(key)).transpose()?.flatten().is_some() {
            return self.write_revert(now, doc, last);
        }
        let mut copy = document.clone();
        let drafted = crate::contain(|| draft_with_companions(&mut copy, (lifts, joined), (signature, key), last))??;
        self.take_over(now, doc, drafted, key)
    }

    /// Makes on a copy the changes that [`Self::undo`] would, for [`Self::take_over`].
    pub fn draft_undo(
        copy: &mut Document,
        revert: RunId,
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<Vec<Written>, retract_text::Error> {
        let (others, own) = Self::plan_undo(copy, revert);
        draft_with_companions(copy, (&others, &[]), (signature, key), |it| it.lift(&own, signature, key))
    }

    /// Writes a revert or an undo that a copy has made, after its companions. It is then as if made on another peer.
    pub fn take_over(
        &mut self,
        now: Time,
        doc: DocId,
        drafted: Vec<Written>,
        key: Option<Key>,
    ) -> Result<ChangeId, Error> {
        let document = self.document(doc)?;
        if let Some(first) = key.map(|key| document.written_with(key)).transpose()?.flatten() {
            return Ok(first);
        }
        let id = drafted.last().expect("a draft has a change").id;
        let mut changes: Vec<_> = drafted.into_iter().filter_map(|written| written.change).collect();
        if changes.len() == 1 {
            self.write_revert(now, doc, |document| document.take_over(changes.remove(0), None))?;
        } else {
            self.check_writable()?;
            self.with(doc, |replica, cx| replica.publish_together(cx, &changes)).ok_or(Error::NotOpen)??;
        }
        Ok(id)
    }
}

/// The steps to undo, and the runs whose reverts to join.
type Companions<'a> = (&'a [Lift], &'a [RunId]);

/// The companions, unless the key has been used, and then the change that stands for them.
pub(crate) fn draft_with_companions(
    copy: &mut Document,
    (lifts, joined): Companions,
    (signature, key): (&Signature, Option<Key>),
    last: impl FnOnce(&mut Document) -> Result<Written, retract_text::Error>,
) -> Result<Vec<Written>, retract_text::Error> {
    let is_new = key.map(|key| copy.written_with(key)).transpose()?.flatten().is_none();
    let join = (is_new && !joined.is_empty()).then(|| copy.join(joined, &signature.for_companions()));
    let undos = lifts.iter().filter(|_| is_new).map(|lift| copy.lift(lift, &signature.for_companions(), None));
    let mut drafted = join.into_iter().chain(undos).collect::<Result<Vec<_>, _>>()?;
    if drafted.iter().flat_map(|it| &it.change).map(|it| it.bytes().len()).sum::<usize>() > Change::COMPANION_BYTES {
        let advice = "this lifts too many reverts at once; give a shorter reason, or take back a shorter time";
        return Err(retract_text::Error::TooLarge(advice));
    }
    drafted.push(last(copy)?);
    Ok(drafted)
}
