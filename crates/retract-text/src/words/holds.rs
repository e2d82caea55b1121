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
pub(super) type Pins = Vec<(Option<Rc<Edit>>, Vec<(Mark, bool)>)>;

pub(super) struct Hold {
    /// It counts while all of these act, and one of `any` if there are some.
    pub needs: Vec<Mark>,
    pub any: Vec<Mark>,
    pub pins: Pins,
    pub force: Force,
}

impl Hold {
    pub fn new(needs: Vec<Mark>, any: Vec<Mark>, pins: Pins) -> Self {
        Self { needs, any, pins, force: Force::Site }
    }
}

/// A pin gives way only to one of a later kind here.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Force {
    /// The claim of an earlier release.
    Claim,
    /// It only keeps words from showing twice, and makes no further hold count.
    TypedBack,
    Site,
    Word,
}

#[derive(Clone, Copy)]
struct Pin {
    acts: bool,
    force: Force,
    by: Option<PieceIx>,
}

/// The last key of an edit that sets its run's letters apart from others' in one word, and those two groups of cells.
type Parting = (KeyIx, [Vec<CellIx>; 2]);

impl Reading<'_> {
    pub(super) fn holds(&self, sight: &Sight) -> Held {
        let now = View { reading: self, sight, held: &Held::default() };
        let (mut pins, mut holders) = (FxHashMap::<Mark, Pin>::default(), FxHashSet::default());
        let claimed = || sight.legacy.iter().flat_map(|legacy| &legacy.claimed).copied();
        let is_plain = |mark: Mark| now.standing(mark.0) == Standing::InEffect;
        pins.extend(claimed().map(|mark| (mark, Pin { acts: !is_plain(mark), force: Force::Claim, by: None })));
        let dropped = self.region.choices.droppers.keys().filter(|&&mark| self.region.dropper(sight, mark).is_some());
        pins.extend(dropped.map(|&mark| (mark, Pin { acts: false, force: Force::Claim, by: None })));
        // An edit that saw all as it stands now holds nothing by itself.
        if pins.is_empty()
            && self.holders.iter().all(|&piece| {
                !now.has(piece)
                    || Rc::ptr_eq(&self.seen_by(piece).sight.standings, &sight.standings)
                        && self.seen_by(piece).held.marks.is_empty()
            })
        {
            return Held::default();
        }
        let key = |edit: &Rc<Edit>| ((edit.last(), edit.pieces.clone()), edit.clone());
        let in_effect = self.holders.iter().copied().filter(|&piece| now.standing_of(piece) == Standing::InEffect);
        let in_effect = in_effect.filter(|_| !sight.legacy.as_ref().is_some_and(|legacy| legacy.is_all()));
        let in_effect = in_effect.chain(claimed().map(|mark| self.piece_of[mark.0 as usize]));
        let is_settled = |mark: Mark| sight.legacy.as_ref().is_some_and(|legacy| legacy.is_settled(mark));
        let standing = |piece| now.has(piece).then(|| now.standing_of(piece));
        let mut waiting = BTreeMap::from_iter(self.edits_of(in_effect, &standing).iter().map(key));
        let mut counted = Vec::new();
        while let Some((_, edit)) = waiting.pop_last() {
            let acts = |mark: &Mark| pins.get(mark).map_or(now.standing(mark.0) == Standing::InEffect, |pin| pin.acts);
            let builds = |mark: &Mark| acts(mark) && (!now.is_out(mark.0) || pins[mark].force != Force::TypedBack);
            let counts = |it: &&Hold| it.needs.iter().all(builds) && (it.any.is_empty() || it.any.iter().any(builds));
            let acting = Vec::from_iter(edit.changes().filter(|atom| atom.marks.iter().all(acts)));
            if acting.is_empty() {
                continue;
            }
            counted.extend(now.is_out(edit.last_key).then(|| edit.clone()));
            let did_act = |&mark: &Mark| sight.legacy.as_ref().is_some_and(|it| it.did_act(mark, is_plain(mark)));
            let is_as_released = acting.iter().all(|atom| atom.marks.iter().all(did_act));
            let of_sites = edit.holds.get_or_init(|| self.site_holds(&edit)).iter().filter(counts);
            let of_words = self.word_holds(&edit, &acting, now);
            let wanted = of_words.iter().map(|it| (it, Force::Word));
            let wanted =
                Vec::from_iter(wanted.chain(of_sites.flat_map(|hold| hold.pins.iter().map(|it| (it, hold.force)))));
            let partings = if wanted.is_empty() { Vec::new() } else { self.partings_in(&edit, now) };
            let is_let_go = |key: KeyIx| partings.iter().any(|it| self.is_let_go(&edit, self.region.key(key).run, it));
            for ((theirs, marks), force) in wanted {
                for &(mark, acts) in
                    marks.iter().filter(|it| now.standing(it.0.0) != Standing::Restated && !is_let_go(it.0.0))
                {
                    let yields = |choice| !self.region.prevails(edit.last_key, force == Force::Word, choice);
                    if is_as_released && is_settled(mark) || self.region.dropper(sight, mark).is_some_and(yields) {
                        continue;
                    }
                    let new = Pin { acts, force, by: Some(edit.last()) };
                    let pin = pins.entry(mark).or_insert(new);
                    let winner = if pin.force < force { new } else { *pin };
                    // Where two runs hold alike, neither's hold makes a difference. Within a run, the older one's does.
                    let is_own = pin.by.is_some_and(|by| self.region.key(self.piece(by).keys.start).run == edit.run);
                    holders.extend(winner.by.filter(|_| pin.acts != acts));
                    *pin = Pin { by: if pin.acts == acts { new.by.filter(|_| is_own) } else { winner.by }, ..winner };
                    // An edit that is held counts as it was seen, so holds chain.
                    waiting.extend(theirs.as_ref().filter(|_| pin.acts && now.is_out(mark.0)).map(key));
                }
            }
        }
        pins.retain(|mark, pin| pin.acts != is_plain(*mark));
        holders.extend(pins.values().filter_map(|pin| pin.by));
        Held { marks: pins.into_keys().collect(), holders, counted }
    }

    /// An atom holds all that it overlaps, and through those that did not act, all that share their letters. So words
    /// stay whole. It holds them as its own last key saw them, in edits that are parted as they are now.
    fn word_holds(&self, edit: &Edit, acting: &[&Atom], now: View) -> Pins {
        let mut pins = Vec::new();
        for own in acting.chunk_by(|a, b| a.date == b.date) {
            let seen = self.seen_by(own[0].date);
            let is_other = |piece: PieceIx| seen.has(piece) && edit.pieces.binary_search(&piece).is_err();
            let standing = |piece: PieceIx| is_other(piece).then(|| (seen.standing_of(piece), now.standing_of(piece)));
            let counted = || seen.held.counted.iter().filter(|it| is_other(it.last())).cloned();
            let mut todo = Vec::from_iter(own.iter().map(|atom| (atom.span.clone(), None::<Vec<CellIx>>)));
            let mut met = FxHashSet::default();
            while let Some((span, letters)) = todo.pop() {
                let near = self.edits_among(span.clone(), &standing).into_iter().chain(counted());
                for theirs in near.filter(|it| self.piece(it.last()).is_ever_out) {
                    let shares =
                        |atom: &&Atom| letters.as_ref().is_none_or(|all| atom.cells().any(|it| all.contains(&it)));
                    for atom in
                        theirs.atoms_over(span.clone()).filter(shares).filter(|&it| met.insert(std::ptr::from_ref(it)))
                    {
                        todo.extend((!atom.acts(&seen)).then(|| (atom.span.clone(), Some(atom.cells().collect()))));
                        pins.push((Some(theirs.clone()), atom.as_in(&seen)));
                    }
                }
            }
            let marks = own.iter().flat_map(|atom| atom.span.clone()).flat_map(|cell| self.region.marks(cell));
            let is_wanted =
                |piece: PieceIx| self.pieces.get(piece as usize).is_some_and(|it| it.is_ever_out) && is_other(piece);
            let marks = Vec::from_iter(
                marks.filter(|mark| is_wanted(self.piece_of[mark.0 as usize])).map(|it| (it, seen.acts(it))),
            );
            pins.extend((!marks.is_empty()).then_some((None, marks)));
        }
        pins
    }

    fn partings_in(&self, holder: &Edit, now: View) -> Vec<Parting> {
        let near = holder.span.iter().flat_map(|span| now.edits_among(span.clone()));
        near.flat_map(|it| Vec::from_iter(it.changes().filter_map(|atom| Some((it.last_key, self.parting(atom)?)))))
            .collect()
    }

    fn run_of(&self, cell: CellIx) -> Option<u32> {
        self.region.cell(cell).writer.map(|key| self.region.key(key).run)
    }

    /// If an atom only sets its run's letters apart from those of others in one word: those two groups of cells.
    pub(super) fn parting(&self, atom: &Atom) -> Option<[Vec<CellIx>; 2]> {
        let (run, [old], [_, _, ..]) = (self.region.key(atom.marks[0].0).run, &atom.old[..], &atom.new[..]) else {
            return None;
        };
        let is_own = |cell: &CellIx| self.run_of(*cell) == Some(run);
        let is_pure = |word: &Word| word.cells.iter().all(|cell| is_own(cell) == is_own(&word.cells[0]));
        let (own, others): (Vec<CellIx>, Vec<CellIx>) = old.cells.iter().copied().partition(is_own);
        let is_kept = old.cells.iter().all(|cell| atom.new.iter().any(|word| word.cells.contains(cell)));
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
