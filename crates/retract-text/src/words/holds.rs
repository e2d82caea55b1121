//! An edit that builds on another's change keeps that change as its author saw it.
//!
//! A hold only ever says "as I saw it". So it changes nothing when it is made, and reverts and undos mirror each other.
//! It names only older marks, so one pass from the newest edit to the oldest settles all.

use std::collections::BTreeMap;
use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::edits::{Atom, Edit, Word};
use super::region::{CellIx, KeyIx, Mark, Sight, Standing};
use super::rows::{PieceIx, Reading};
use super::view::{Held, View};

/// Marks that act as the holder saw them, each with the edit that it belongs to.
pub(super) type Pins = Vec<(Rc<Edit>, Vec<Mark>)>;

pub(super) struct Hold {
    /// It counts while all of these act, and one of `any` if there are some.
    pub needs: Vec<Mark>,
    pub any: Vec<Mark>,
    pub pins: Pins,
}

/// A pin gives way only to one of a later kind here.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Force {
    Site,
    Word,
}

struct Pin {
    acts: bool,
    force: Force,
    by: PieceIx,
}

/// The last key of an edit that sets its run's letters apart from others' in one word, and those two groups of cells.
type Parting = (KeyIx, [Vec<CellIx>; 2]);

impl Reading<'_> {
    pub(super) fn holds(&self, sight: &Sight) -> Held {
        let now = View { reading: self, sight, held: &Held::default() };
        let (mut pins, mut holders) = (FxHashMap::<Mark, Pin>::default(), FxHashSet::default());
        // An edit that saw all as it stands now holds nothing by itself.
        if self.holders.iter().all(|&piece| !now.has(piece) || Rc::ptr_eq(&self.seen_by(piece).sight.standings, &sight.standings) && self.seen_by(piece).held.marks.is_empty()) {
            return Held::default();
        }
        let key = |edit: &Rc<Edit>| ((edit.last(), edit.pieces.clone()), edit.clone());
        let in_effect = self.holders.iter().copied().filter(|&piece| now.standing_of(piece) == Standing::InEffect);
        let standing = |piece| now.has(piece).then(|| now.standing_of(piece));
        let mut waiting = BTreeMap::from_iter(self.edits_of(in_effect, &standing).iter().map(key));
        while let Some((_, edit)) = waiting.pop_last() {
            let seen = self.seen_by(edit.last());
            let acts = |mark: &Mark| pins.get(mark).map_or(now.standing(mark.0) == Standing::InEffect, |pin| pin.acts);
            let counts = |it: &&Hold| it.needs.iter().all(acts) && (it.any.is_empty() || it.any.iter().any(acts));
            let acting = Vec::from_iter(edit.changes().filter(|atom| atom.marks.iter().all(acts)));
            if acting.is_empty() {
                continue;
            }
            let of_sites = edit.holds.get_or_init(|| self.site_holds(&edit)).iter().filter(counts);
            let mut wanted = Vec::from_iter(self.word_holds(&edit, &acting, now).into_iter().map(|it| (it, Force::Word)));
            wanted.extend(of_sites.flat_map(|hold| &hold.pins).map(|it| (it.clone(), Force::Site)));
            let partings = if wanted.is_empty() { Vec::new() } else { self.partings_in(&edit, now) };
            wanted.retain(|((theirs, _), _)| !partings.iter().any(|it| self.is_let_go(&edit, theirs.run, it)));
            for ((theirs, marks), force) in wanted {
                for mark in marks.into_iter().filter(|mark| now.standing(mark.0) != Standing::Restated) {
                    let new = Pin { acts: seen.acts(mark), force, by: edit.last() };
                    let wins = pins.get(&mark).is_none_or(|old| old.force < force);
                    let contested = pins.get(&mark).filter(|old| old.acts != new.acts);
                    holders.extend(contested.map(|old| if wins { new.by } else { old.by }));
                    if wins && new.acts && now.is_out(mark.0) {
                        // An edit that is held counts as it was seen, so holds chain.
                        waiting.extend([key(&theirs)]);
                    }
                    pins.extend(wins.then_some((mark, new)));
                }
            }
        }
        pins.retain(|mark, pin| pin.acts == now.is_out(mark.0));
        holders.extend(pins.values().map(|pin| pin.by));
        Held { marks: pins.into_keys().collect(), holders }
    }

    /// An atom holds all that it overlaps, and through those that did not act, all that they overlap. So words stay whole.
    fn word_holds(&self, edit: &Edit, acting: &[&Atom], now: View) -> Pins {
        let seen = self.seen_by(edit.last());
        let is_other = |piece: PieceIx| seen.has(piece) && edit.pieces.binary_search(&piece).is_err();
        let standing = |piece: PieceIx| is_other(piece).then(|| (seen.standing_of(piece), now.standing_of(piece)));
        let (mut spans, mut pins) = (Vec::from_iter(acting.iter().map(|atom| atom.span.clone())), Vec::new());
        let mut met = FxHashSet::default();
        while let Some(span) = spans.pop() {
            for theirs in self.edits_among(span.clone(), &standing).into_iter().filter(|it| self.piece(it.last()).is_ever_out) {
                for atom in theirs.atoms_over(span.clone()).filter(|it| !it.is_mend && met.insert((theirs.last(), it.span.start))) {
                    spans.extend((!atom.acts(&seen)).then(|| atom.span.clone()));
                    pins.push((theirs.clone(), atom.marks.to_vec()));
                }
            }
        }
        pins
    }

    fn partings_in(&self, holder: &Edit, now: View) -> Vec<Parting> {
        let near = holder.span.iter().flat_map(|span| now.edits_among(span.clone()));
        near.flat_map(|it| Vec::from_iter(it.changes().filter_map(|atom| Some((it.last_key, self.parting(atom)?))))).collect()
    }

    fn run_of(&self, cell: CellIx) -> Option<u32> {
        self.region.cell(cell).writer.map(|key| self.region.key(key).run)
    }

    /// If an atom only sets its run's letters apart from those of others in one word: those two groups of cells.
    pub(super) fn parting(&self, atom: &Atom) -> Option<[Vec<CellIx>; 2]> {
        let (run, [old], [_, _, ..]) = (self.region.key(atom.marks[0].0).run, &atom.old[..], &atom.new[..]) else { return None };
        let is_own = |cell: &CellIx| self.run_of(*cell) == Some(run);
        let is_pure = |word: &Word| word.cells.iter().all(|cell| is_own(cell) == is_own(&word.cells[0]));
        let (own, others): (Vec<CellIx>, Vec<CellIx>) = old.cells.iter().copied().partition(is_own);
        let is_kept = others.iter().all(|cell| atom.new.iter().any(|word| word.cells.contains(cell)));
        (!own.is_empty() && !others.is_empty() && is_kept && atom.new.iter().all(is_pure)).then_some([own, others])
    }

    /// Once a word is parted so, the edits that made it hold nothing across that place.
    fn is_let_go(&self, holder: &Edit, held: u32, (by, sides): &Parting) -> bool {
        let has = |side: &Vec<CellIx>| holder.side(true).any(|word| word.cells.iter().any(|it| side.contains(it)));
        let wrote = |side: usize, run| sides[side].iter().any(|&cell| self.run_of(cell) == Some(run));
        let is_across = wrote(0, holder.run) && wrote(1, held) || wrote(1, holder.run) && wrote(0, held);
        is_across && sides.iter().all(has) && (*by == holder.last_key || !self.region.saw(holder.last_key, *by))
    }
}
