//! Names the token that made a document, wherever that may have been revoked already.
//!
//! An import can name none, since a retry must build the same bytes, and a further change would cost every document. So a
//! peer remembers its latest new documents, and writes that change once it finds that it had missed the revocation.

use std::collections::VecDeque;

use retract_text::{Key, Signature};

use crate::clocks::Date;
use crate::{DocId, Node, attribute};

const MOST_REMEMBERED: usize = 4_096;

struct Creation {
    doc: DocId,
    signature: Signature,
}

#[derive(Default)]
pub(crate) struct Creations {
    /// The oldest first.
    unnamed: VecDeque<Creation>,
    /// Those that wait for their document to be loaded.
    due: Vec<Creation>,
    /// How many revocations had a date at the last look.
    endings: usize,
}

/// Of the change that names the token.
pub(crate) fn key() -> Key {
    Key::new("", attribute::CREATED, &[])
}

impl Node {
    pub(crate) fn note_creation(&mut self, doc: DocId, signature: Signature, is_apart: bool) {
        if is_apart || self.may_lack_revocations() {
            return self.name_creator(doc, &signature);
        }
        let unnamed = &mut self.creations.unnamed;
        unnamed.drain(..(unnamed.len() + 1).saturating_sub(MOST_REMEMBERED));
        unnamed.push_back(Creation { doc, signature });
    }

    pub(crate) fn review_creations(&mut self) {
        if std::mem::replace(&mut self.creations.endings, self.endings.len()) != self.endings.len() {
            let ledger = &self.clocks.ledger;
            let is_late = |it: &Creation| {
                let made_ms = ledger.latest_ms(Date::of(&it.signature));
                self.endings.of(&it.signature).any(|ending| ending.times_ms(ledger)[0] <= made_ms)
            };
            let all = std::mem::take(&mut self.creations.unnamed).into_iter();
            let (due, unnamed): (Vec<_>, Vec<_>) = all.partition(is_late);
            self.creations.due.extend(due);
            self.creations.unnamed = unnamed.into();
        }
        for creation in std::mem::take(&mut self.creations.due) {
            if self.summary(creation.doc).is_none() || self.needs_upgrade(creation.doc) {
                continue;
            }
            match self.check_writable().is_ok() && self.ensure_loaded(creation.doc) {
                true => self.name_creator(creation.doc, &creation.signature),
                false => self.creations.due.push(creation),
            }
        }
    }

    fn name_creator(&mut self, doc: DocId, signature: &Signature) {
        self.write_after(doc, |document| document.set_attributes(&[(attribute::CREATED, "")], signature, Some(key())));
    }
}
