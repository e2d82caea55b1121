//! Undoes a move out of a matter that was made where a wall, a removal or a revocation had not been heard of.
//!
//! An edit of that kind stays and is marked. A move cannot, since it would take the document from behind the wall for good.
//! So each server that knows of both files the document again.

use retract_text::{AttributeWrite, AuthorKind, Document, Signature};

use super::lapses::vouched_until_ms;
use super::{Context, Replica};
use crate::attribute;
use crate::endings::Ending;
use crate::firm::{Move, filings, matters_in};
use crate::growth::Growth;

/// Why a move would have been refused by a server that knew all.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fault {
    /// Its author was out. It counts for nothing.
    ShutOut,
    /// A wall stood against someone else, so it took an admin. Both matters must admit a caller, as after any race.
    PastWall,
}

fn fault_of(cx: &Context, growth: &mut Growth, document: &Document, write: &AttributeWrite) -> Option<Fault> {
    let (moved, by) = (Move::parse(write)?, document.signature(write.run)?);
    let (register, endings) = (&cx.roster.register, cx.endings);
    let (moved_ms, left) = (endings.of_deed(moved.id(cx.doc)).unwrap_or(moved.at_ms), &moved.left);
    // The clocks of two servers differ a little, and one that was away holds nothing in time, so it takes both to say so.
    let mut came_before = |ending: Ending| {
        let mut held = || growth.pin(ending.at_ms, vouched_until_ms(ending));
        ending.at_ms <= moved_ms && !held().is_some_and(|count| document.began_within(write.run, count))
    };
    if register.oustings(by, left, None, endings).into_iter().any(&mut came_before) {
        return register.has_all(&moved.grounds).then_some(Fault::ShutOut);
    }
    let walls = left.iter().filter_map(|matter| register.matter(*matter)).flat_map(|matter| matter.walls());
    let first = endings
        .of_entries(walls.flat_map(|(_, entry)| register.with_repeats(entry)))
        .filter(|_| by.kind != AuthorKind::Admin);
    first.is_some_and(came_before).then_some(Fault::PastWall)
}

impl Replica {
    /// Costs a keystroke one comparison, and nothing unless the document has moved.
    #[inline]
    pub fn undo_late_moves(&mut self, cx: &mut Context) {
        if self.summary.filing.has_moved() && self.state.is_whole() && !cx.endings.is_empty() {
            let known = Some((cx.endings.len(), cx.roster.register.revision()));
            let Some(loaded) = self.loaded.as_deref_mut().filter(|it| it.vigil.moves != known) else { return };
            // A server that does not know the time has dated its own walls too early.
            let can_judge = cx.roster.register.is_whole && cx.clocks.time_at(0).is_some();
            if can_judge && cx.is_writable() && !cx.is_on_laptop() {
                loaded.vigil.moves = known;
                self.file_again(cx);
            }
        }
    }

    #[cold]
    fn file_again(&mut self, cx: &mut Context) -> Option<()> {
        let (loaded, summary) = (self.loaded.as_deref_mut()?, &mut self.summary);
        let (grown_ms, document) = (loaded.vigil.grown_ms(cx.now, &loaded.document), &mut loaded.document);
        let mut growth = summary.growth().cloned().unwrap_or_default();
        growth.note(cx.clocks, grown_ms, document.operations());
        let all =
            Vec::from_iter(filings(document).into_iter().map(|it| (it, fault_of(cx, &mut growth, document, &it))));
        // An admin has had the last word since, or a server has been here before.
        let settles = |(later, fault): &(AttributeWrite, Option<Fault>)| {
            let by = document.signature(later.run);
            fault.is_none() && by.is_some_and(|by| by.kind == AuthorKind::Admin || by.token.is_none())
        };
        let is_settled = |write: &AttributeWrite| {
            all.iter().any(|later| settles(later) && document.has_seen(later.0.run, write.run))
        };
        let late = Vec::from_iter(all.iter().filter(|(write, fault)| fault.is_some() && !is_settled(write)));
        late.first()?;
        let is_sound = |write: &AttributeWrite| {
            !late.iter().any(|(late, _)| late.run == write.run || document.has_seen(write.run, late.run))
        };
        let sound = document.standing(all.iter().map(|(write, _)| *write).filter(is_sound).collect());
        let mut matters = matters_in(&sound);
        if late.iter().all(|(_, fault)| *fault == Some(Fault::PastWall)) {
            matters.extend(&summary.filing.matters);
        }
        // In the name and at the time of the filing that it restores, so that no list changes, and her late edits are marked.
        let Signature { author, kind, time_ms, .. } = document.signature(sound.first()?.run)?.clone();
        let (label, origin) = Default::default();
        let signature = Signature { author, kind, label, origin, time_ms, nonce: 0, automatic: false, token: None };
        let value = summary.filing.value_for(&matters);
        let written = document.set_attributes(&[(attribute::MATTER, &value)], &signature, None).ok()?;
        self.log_and_push(cx, written);
        Some(())
    }
}
