//! Steps that are several changes, and reverts that turn up after their undo.
//!
//! A *companion* bears a step's signature with the next nonce. Earlier releases took back an author with such undos.
//! An undo lifts the step that it names, and its companions.

use std::collections::BTreeSet;

use retract_text::{ChangeId, Document, Key, Retake, RevertInfo, RunId, Signature, Written};

use crate::attribute;

fn signed_with<'a>(document: &'a Document, signature: &'a Signature) -> impl Iterator<Item = RunId> {
    document.reverts_at(signature.time_ms).filter(move |&other| document.signature(other) == Some(signature))
}

/// The changes that a revert or an undo stands for.
pub fn companions(document: &Document, revert: RunId) -> Vec<RunId> {
    let signature = document.signature(revert).map(Signature::for_companions);
    signature.iter().flat_map(|signature| signed_with(document, signature)).collect()
}

/// The change that stands for a companion.
fn principal(document: &Document, companion: RunId) -> Option<RunId> {
    let own = document.signature(companion)?;
    signed_with(document, &Signature { nonce: own.nonce.wrapping_sub(1), ..own.clone() }).next()
}

/// All that the request for a revert or an undo became.
fn parts(document: &Document, revert: RunId) -> impl Iterator<Item = RunId> {
    companions(document, revert).into_iter().chain([revert])
}

/// The companions whose undo lifts more than that of the revert itself.
pub fn undone_with(document: &Document, revert: RunId) -> Vec<RunId> {
    let mut lifted = BTreeSet::from_iter(document.levels_of(revert).into_iter().flatten());
    let mut adds = |part: RunId| {
        let before = lifted.len();
        document.levels_of(part).map(|levels| lifted.extend(levels)).is_none() || lifted.len() > before
    };
    companions(document, revert).into_iter().filter(|part| adds(*part)).collect()
}

/// Whether a step is a companion that wrote no level, and so has nothing to show.
pub fn is_blank(document: &Document, step: RunId) -> bool {
    document.levels_of(step).is_some_and(|levels| levels.is_empty()) && principal(document, step).is_some()
}

/// The reverts that were lifted when an author was taken back by this change.
pub fn lifted_by(document: &Document, revert: RunId) -> Vec<RunId> {
    let undone = companions(document, revert).into_iter().chain([revert]).filter_map(|it| document.undone_by_undo(it));
    undone.chain(document.revert_info(revert).into_iter().flat_map(|info| info.lifts)).collect()
}

/// Cancels a revert that turned up after the undo that was meant for it. That overrules nobody who has made an equal one.
pub(crate) fn undo_late_revert(document: &mut Document) -> Option<(Written, Option<Retake>)> {
    let orders = document.attributes(attribute::CALLED_OFF).count();
    if !document.has_new_reverts(orders) {
        return None;
    }
    let Some((late, signature)) = called_off_part(document) else {
        return document.cancel_late_copy().map(|it| (it, None)).or_else(|| document.retire_stranded_copy());
    };
    Some((document.cancel(late, &signature, None).ok()?, None))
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

    /// Of the change by which an undo stops the sweep in a document.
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

/// Of a sweep that has been called off here, unless that had seen it, or someone has undone it before.
fn called_off_part(document: &Document) -> Option<(RunId, Signature)> {
    document.attributes(attribute::CALLED_OFF).find_map(|(name, content)| {
        let keys = SweepKeys { name: name[attribute::CALLED_OFF.len()..].to_owned(), content: content.to_owned() };
        let mut reverts = keys.parts(document).concat();
        let note = document.written_with(keys.called_off()).ok()??;
        let signature = document.signature(note.run)?;
        reverts.retain(|&revert| document.includes(&note.into(), &revert.into()) == Ok(false));
        let own = Vec::from_iter(reverts.iter().flat_map(|revert| parts(document, revert.run)));
        let undone = BTreeSet::from_iter(
            own.first().into_iter().flat_map(|_| document.reverts()).filter_map(|it| document.undone_by_undo(it)),
        );
        let is_due = |info: &RevertInfo| !undone.contains(&info.revert) && info.undone_by.is_none();
        let late = own.iter().filter_map(|part| document.revert_info(*part)).find(is_due)?.revert;
        let is_companion = reverts.iter().all(|revert| revert.run != late);
        Some((late, if is_companion { signature.for_companions() } else { signature.clone() }))
    })
}

/// Undoes a revert, a settlement or an undo, with its companions.
pub fn undo_request(
    document: &mut Document,
    revert: RunId,
    signature: &Signature,
    key: Option<Key>,
) -> Result<Written, retract_text::Error> {
    document.undo_with(revert, &undone_with(document, revert), signature, key)
}
