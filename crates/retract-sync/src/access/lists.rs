//! The whole lists in the `access` attribute: the one that a document starts with, and those that the first release wrote
//! over it. There the latest won, so each is read as a change from the one before.

use retract_text::{ChangeId, Document};

use super::{AccessAction, AccessChange, EntryId, attribute_name, id_of};
use crate::attribute;

pub(super) struct Lists<'a> {
    document: &'a Document,
    /// The one that won comes last.
    written: Vec<(ChangeId, &'a str)>,
}

/// `None` if the document is open to all.
fn names(list: &str) -> Option<Vec<String>> {
    let names: Vec<String> = list.split('\n').filter(|name| !name.is_empty()).map(str::to_owned).collect();
    (!names.is_empty()).then_some(names)
}

impl<'a> Lists<'a> {
    pub fn of(document: &'a Document) -> Self {
        let mut written = document.attribute_history(attribute::ACCESS);
        // Among the copies of a keyed write, that need not be the latest.
        let winner = written.iter().rposition(|(_, list)| Some(*list) == document.attribute(attribute::ACCESS));
        if let Some(winner) = winner {
            written[winner..].rotate_left(1);
        }
        Self { document, written }
    }

    /// At least the starting point. Each comes with whether it changes anything.
    pub fn changes(&self) -> Vec<(EntryId, AccessChange, bool)> {
        let start = self.written.first().map_or("", |(_, list)| list);
        let added = names(start).unwrap_or_default();
        let action = if added.is_empty() { AccessAction::Open } else { AccessAction::Restrict };
        let (author, removed, after) = Default::default();
        let first = AccessChange { author, by_admin: true, time_ms: 0, action, added, removed, after, nonce: 0 };
        let mut changes = vec![(id_of(start), first, true)];
        for ((_, before), (write, list)) in self.written.iter().zip(self.written.iter().skip(1)) {
            let signature = self.document.signature(write.run).expect("a write opens its run");
            let after = vec![format!("{:032x}", changes[changes.len() - 1].0)];
            let change = AccessChange::between(names(before).as_deref(), names(list).as_deref(), signature, after);
            changes.push((id_of(&write.to_string()), change, before != list));
        }
        changes
    }

    /// The write behind one of [`Self::changes`].
    pub fn write_of(&self, change: EntryId) -> Option<ChangeId> {
        let id =
            |at: usize, (write, list): &(ChangeId, &str)| if at == 0 { id_of(list) } else { id_of(&write.to_string()) };
        self.written.iter().enumerate().find(|(at, it)| id(*at, it) == change).map(|(_, (write, _))| *write)
    }

    /// Where among [`Self::changes`] the list is that a change names by its content, as the second release did.
    pub fn seen_by(&self, change: EntryId, content: EntryId) -> Option<usize> {
        let writer = self.document.attribute_writer(&attribute_name(change)).filter(|_| self.written.len() > 1)?;
        let later = self.document.copies_of(writer).into_iter().find(|copy| copy.run == writer)?;
        let is_seen = |write: ChangeId| self.document.includes(&later.into(), &write.into()) == Ok(true);
        self.written.iter().rposition(|(write, list)| id_of(list) == content && is_seen(*write))
    }
}
