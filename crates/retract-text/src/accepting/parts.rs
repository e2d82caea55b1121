//! Passages of which only a part is accepted, as a reader is shown them.

use super::overlap;
use crate::checkout::Standing;
use crate::local::{Ops, Target};
use crate::review::without;
use crate::{AcceptedPart, Document, Error, Passage, RunId};

impl Document {
    /// Gives each open passage its [`Passage::accepted_part`], and parts an accepted one from the words that were taken
    /// back without having been accepted. Costs a second pass only over such passages.
    pub(crate) fn with_accepted_parts(&self, run: RunId, passages: Vec<Passage>) -> Result<Vec<Passage>, Error> {
        let accepted = self.accepted(run);
        if accepted.edits.is_empty() {
            return Ok(passages);
        }
        let (view, whole) = (self.view(), Target::whole(self.find_edit_run(run)?));
        let passages_in = |edits: Vec<Ops>| {
            let matters = |it: &Passage| it.original != it.written;
            let target = Target { edits: edits.into_iter().collect(), ..whole.clone() };
            Ok::<_, Error>(Vec::from_iter(self.passages_of(target)?.into_iter().filter(matters)))
        };
        let mut shown = Vec::new();
        for mut passage in passages {
            let edits = self.history.passage_edits([&passage.id])?;
            let unread = without(&edits, &accepted.edits);
            if unread.is_empty() || passage.moved_from.is_some() || !overlap(&edits, &accepted.edits) {
                shown.push(passage);
                continue;
            }
            let standing = without(&without(&edits, &unread), &view.out_of_effect(&edits));
            let taken = view.that_stand(&unread, |standing| standing == Standing::Reverted);
            if standing.is_empty() || (passage.accepted_by.is_some() && taken.is_empty()) {
                shown.push(passage);
            } else if passage.accepted_by.is_some() {
                shown.extend(self.with_acceptors(passages_in(standing)?).into_iter().chain(passages_in(taken)?));
            } else {
                let parts = self.with_acceptors(passages_in(standing)?);
                let join = |side: fn(&Passage) -> &str| Vec::from_iter(parts.iter().map(side)).join(" … ");
                passage.accepted_part = parts.last().and_then(|last| last.accepted_by.clone()).map(|by| AcceptedPart {
                    by,
                    original: join(|it| &it.original),
                    written: join(|it| &it.written),
                });
                shown.push(passage);
            }
        }
        shown.sort_by_key(|it| it.at);
        Ok(shown)
    }
}
