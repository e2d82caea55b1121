//! A replacement as its edits made it, wherever its words now sit and whatever lies among them.
//!
//! A site is found by a walk, which others' words cut short and in which separate edits run into one. A *family* follows
//! only what the edits name: the words that they typed on from or wrote over, and the deletions that made room for them.

use retract_prose::{is_letter, values};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::gaps::origins_of;
use super::sight::{NOBODY, Sight};
use super::site::Site;
use crate::AuthorKind;
use crate::checkout::{Form, MarkKind, OpSet, Standing, Stretch};
use crate::local::{Effect, Op, Slot, Slots};

/// A family is followed through so many edits, and so many of its characters are read.
const MOST_EDITS: usize = 400;
const MOST_SLOTS: usize = 1_000;
/// How far past a slot the text that was put after it is looked for, in breaks and in characters that show.
const CHILD_BREAKS: u32 = 8;
const CHILD_CHARS: u32 = 200;
/// How far a cut is looked for beside the one before it, in breaks, and how many asides may lie between the two.
const CUT_BREAKS: u32 = 32;
const MOST_ASIDES: usize = 16;

pub(super) struct Family {
    edits: FxHashSet<Op>,
    /// All of it was found.
    pub is_whole: bool,
    /// What shows because of it, and what it hides, in document order. Its own slips are in neither.
    pub new: Vec<Slot>,
    pub old: Vec<Slot>,
}

impl Family {
    pub fn has(&self, edit: Op) -> bool {
        self.edits.contains(&edit)
    }

    pub fn words(&self, sight: Sight) -> usize {
        values(&spelling(sight, &self.new)).count()
    }
}

/// Some slots as a text, with a space where one shows between two of them.
pub(super) fn spelling(sight: Sight, slots: &[Slot]) -> Vec<char> {
    let (history, mut text) = (sight.view.history, Vec::new());
    for (index, &slot) in slots.iter().enumerate() {
        let is_parted = |&last: &Slot| {
            let from = sight.offset_of(last) + u32::from(sight.shows(last));
            let between = sight.offset_of(slot).saturating_sub(from) as usize;
            sight.view.chars_from(from, true).take(between.min(MOST_SLOTS)).any(char::is_whitespace)
        };
        let last = slots[..index].last().filter(|&&last| !history.follows(Slots::from(last), slot.into()));
        text.extend(last.is_some_and(is_parted).then_some(' '));
        text.push(history.char(slot));
    }
    text
}

impl Site<'_> {
    /// The edits of the site's run that are tied to some.
    pub fn family(&self, seeds: impl Iterator<Item = Op>) -> Family {
        let (view, mut edits) = (self.sight.view, FxHashSet::default());
        let mut found: Vec<Op> = seeds.filter(|&op| edits.insert(op)).collect();
        let mut done = 0;
        while let Some(&edit) = found.get(done).filter(|_| found.len() <= MOST_EDITS) {
            let is_alike =
                |&op: &Op| self.sight.run_of(op.chain) == self.run && view.standing(op) == view.standing(edit);
            found.extend(self.ties(edit).into_iter().filter(is_alike).filter(|&op| edits.insert(op)));
            done += 1;
        }
        let mut family = Family { edits, is_whole: done == found.len(), new: Vec::new(), old: Vec::new() };
        let written = OpSet::of_slots(found.iter().map(|&edit| self.text_of(edit)));
        let deleted = OpSet::of_slots(found.iter().flat_map(|&edit| self.deleted_by(edit)));
        for &edit in found.iter().filter(|_| family.is_whole) {
            let (shown, hidden) = match view.standing(edit) {
                Standing::InEffect => (&mut family.new, &mut family.old),
                _ => (&mut family.old, &mut family.new),
            };
            shown.extend(deleted.others(self.text_of(edit)).flat_map(Slots::each).take(MOST_SLOTS + 1));
            let taken = self.deleted_by(edit).into_iter().flat_map(|slots| written.others(slots));
            hidden.extend(taken.flat_map(Slots::each).take(MOST_SLOTS + 1));
        }
        for side in [&mut family.new, &mut family.old] {
            side.retain(|&slot| self.form_of(slot) == Form::Text);
            side.sort_by_cached_key(|&slot| view.order(view.point_before(slot)));
            side.dedup();
        }
        family.is_whole &= family.new.len().max(family.old.len()) <= MOST_SLOTS;
        family
    }

    fn form_of(&self, slot: Slot) -> Form {
        self.sight.view.fragment(self.sight.view.point_before(slot).at).form()
    }

    /// What an edit wrote, unless that is a soft space or a marker.
    fn text_of(&self, edit: Op) -> Slots {
        let written = self.sight.view.history.written(edit.into());
        let is_text = written.len() != 1 || self.form_of(written.first()) == Form::Text;
        if is_text { written } else { Slots { end: written.start, ..written } }
    }

    fn deleted_by(&self, edit: Op) -> SmallVec<[Slots; 2]> {
        let mut deleted = SmallVec::new();
        self.sight.view.history.chain(edit.chain).each_effect(edit.seq..edit.seq + 1, |_, effect| {
            if let Effect::Delete(slots) = effect {
                deleted.push(slots);
            }
        });
        deleted
    }

    /// The edits that one is tied to directly, and some of other runs.
    fn ties(&self, edit: Op) -> Vec<Op> {
        let (sight, view, history) = (self.sight, self.sight.view, self.sight.view.history);
        let (written, deleted, mut ties) = (self.text_of(edit), self.deleted_by(edit), Vec::new());
        let deleters = |slot: Slot| view.marks().live_of_kind(sight.marks_of(slot), slot.n, MarkKind::Delete);
        let own = deleted.iter().filter(|slots| sight.run_of(slots.chain) == self.run).flat_map(|slots| slots.each());
        ties.extend(own.take(MOST_SLOTS).map(|slot| history.writer(slot)));
        if !written.is_empty() {
            ties.extend(written.each().take(MOST_SLOTS).flat_map(deleters));
            if let Some(left) = self.text_before(written.first()) {
                ties.extend(deleters(left).filter(|&op| sight.clock(op) <= sight.clock(edit)));
                ties.extend(Some(history.writer(left)).filter(|&op| history.written(op.into()).last() == left));
            }
            ties.extend(self.writers_after(written.last()));
        }
        if let Some(last) = deleted.last() {
            ties.extend(self.writers_after(last.last()).filter(|&op| sight.clock(op) > sight.clock(edit)));
        }
        if !deleted.is_empty() && history.run(self.run).opening.signature.kind != AuthorKind::Agent {
            let is_edit = |op: &Op| !history.is_aside(*op);
            let earlier = std::iter::successors(history.prev(edit), |&op| history.prev(op));
            ties.extend(earlier.take(MOST_ASIDES).find(is_edit).filter(|&cut| self.goes_on(cut, edit)));
            let chains = history.run(self.run).chains.iter();
            let later = chains.filter_map(|&chain| {
                let end = history.chain(chain).next_seq.min(view.cut(chain));
                let mut ops = (edit.seq + 1..end).map(|seq| Op { chain: history.holder::<true>(chain, seq), seq });
                let follows = edit.seq < end && history.holder::<true>(chain, edit.seq) == edit.chain;
                follows.then(|| ops.by_ref().take(MOST_ASIDES).find(is_edit))?
            });
            ties.extend(later.filter(|&next| self.goes_on(edit, next)));
        }
        ties.dedup();
        ties
    }

    /// The character that a slot was put after.
    fn text_before(&self, slot: Slot) -> Option<Slot> {
        let lefts = std::iter::successors(Some(slot), |&slot| origins_of(self.sight.view, slot).left);
        lefts.skip(1).take(MOST_ASIDES).find(|&left| self.form_of(left) == Form::Text)
    }

    /// The run's edits that put text after a slot.
    fn writers_after(&self, slot: Slot) -> impl Iterator<Item = Op> {
        let sight = self.sight;
        let (mut passed, mut last_break) = (0, None);
        let near = sight.walk(sight.view.point_after(slot), true).take_while(move |&(one, breaks)| {
            let shown = if one.visible { one.slots.len() } else { 0 };
            passed += shown;
            breaks <= CHILD_BREAKS && passed - shown <= CHILD_CHARS
        });
        let starts =
            near.filter(move |&(one, breaks)| last_break.replace(breaks) != Some(breaks) && one.form == Form::Text);
        let firsts = starts.map(|(one, _)| one.slots.first());
        let children =
            firsts.filter(move |&first| sight.run_of(first.chain) == self.run && self.text_before(first) == Some(slot));
        children.map(move |first| sight.view.history.writer(first))
    }

    /// Whether a person's next edit carries on from a cut, as a row of backspaces does.
    fn goes_on(&self, cut: Op, next: Op) -> bool {
        let (sight, [first, second]) = (self.sight, [cut, next].map(|op| self.deleted_by(op)));
        let meets = |left: &[Slots], right: &[Slots]| {
            let Some((from, to)) = left.last().zip(right.first()) else { return false };
            let stood = |one: &Stretch| self.may_be_flank(one) && self.was_there(one.slots.first(), sight.clock(cut));
            let between =
                sight.walk(sight.view.point_after(from.last()), true).take_while(|&(_, breaks)| breaks <= CUT_BREAKS);
            let mut between = between.map(|(stretch, _)| stretch);
            between
                .find(|one| one.slots.overlap(to.first().into()) > 0 || stood(one))
                .is_some_and(|one| one.slots.first() == to.first())
        };
        self.text_of(cut).is_empty()
            && (meets(&second, &first) || (sight.is_erasure(cut) && sight.is_erasure(next) && meets(&first, &second)))
    }

    /// Whether one of a family's words shows, and nobody holds it as a changed value or as supplied by a paste.
    pub fn any_stands(&self, family: &Family) -> bool {
        let view = self.sight.view;
        let letters = family.new.iter().filter(|&&slot| is_letter(view.history.char(slot)));
        let mut stretches = letters.flat_map(|&slot| view.stretches_in(slot.into(), NOBODY));
        stretches.any(|one| one.visible && self.holders(one.marks).next().is_none())
    }
}
