//! A change that builds on another keeps that as its author saw it.
//!
//! A hold only ever says "as I saw it". So it changes nothing when it is made, and reverts and undos mirror each other.
//! It names only older atoms, so one pass from the newest atom to the oldest settles all.

use std::cell::{Cell, OnceCell};
use std::cmp::Reverse;
use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::{SmallVec, smallvec};

use super::edits::{Atom, AtomId, Sum};
use super::keys::Reading;
use super::region::{How, KeyIx, Mark, Sight, Span, Standing, overlap};
use super::spelling::Word;
use super::view::View;
use crate::local::count_step;

pub(super) type Needs<'a> = SmallVec<[&'a Atom; 2]>;

pub(super) struct Hold<'a> {
    force: Force,
    /// The key that saw the held atoms as they are to be.
    key: KeyIx,
    /// It counts while all of these act. The oldest is first.
    needs: Needs<'a>,
    /// Whether they do and none is idle, once all are decided, and whether it has been found to bite.
    counts: OnceCell<bool>,
    is_busy: OnceCell<bool>,
    bites: Cell<bool>,
}

impl<'a> Hold<'a> {
    pub fn new(force: Force, key: KeyIx, mut needs: Needs<'a>) -> Rc<Self> {
        needs.sort_unstable_by_key(|atom| atom.id());
        Rc::new(Self { force, key, needs, counts: OnceCell::new(), is_busy: OnceCell::new(), bites: Cell::new(false) })
    }
}

/// A hold gives way to one of a later kind here, and then to a newer one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Force {
    /// It only keeps words from showing twice.
    TypedBack,
    Site,
    Word,
}

/// What the edits of a version hold.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Held {
    /// The marks that act otherwise than their keys.
    pub marks: FxHashSet<Mark>,
    /// The marks of the atoms whose holds bite: without them, the text would be another.
    pub holders: FxHashSet<Mark>,
    /// The date and span of each atom that acts although its key is out. Its marks do not tell, since a revised one shares them.
    pub revived: FxHashSet<(KeyIx, Span)>,
}

impl Held {
    pub fn is_empty(&self) -> bool {
        self.marks.is_empty() && self.holders.is_empty()
    }
}

impl Reading<'_> {
    /// Whether a mark acted on the page that a key left.
    fn acted(&self, key: KeyIx, mark: Mark) -> bool {
        mark.0 == key || self.seen_by(key).acts(mark)
    }

    /// Whether an atom did, if the key knew of it.
    pub(super) fn as_seen(&self, key: KeyIx, atom: &Atom) -> Option<bool> {
        self.region.saw(key, atom.date).then(|| atom.marks.iter().all(|&mark| self.acted(key, mark)))
    }

    /// Whether a key saw all that an earlier one did, and as that one did.
    pub(super) fn sees_as(&self, key: KeyIx, earlier: KeyIx) -> bool {
        let [own, then] = [key, earlier].map(|key| self.seen_by(key));
        self.region.saw(key, earlier) && own.sight.stands_as(then.sight) && std::ptr::eq(own.held, then.held)
    }

    /// Whether an atom lies on another, and then whether it saw that act.
    fn rests_on(&self, atom: &Atom, other: &Atom) -> Option<bool> {
        let meets = other.revised.is_none() && overlap(&atom.span, &other.span);
        // A word that only stands between the halves of one that it split is none of its ground.
        let stands = |word: &Word| self.page_of_key(atom.date, true).has_word(word);
        let seen =
            (meets && self.region.key(atom.date).how != How::Restyled).then(|| self.as_seen(atom.date, other))?;
        seen.filter(|_| !(other.old.is_empty() && other.new.iter().all(stands)))
    }

    /// What an atom holds of its `knot` so that its words stay whole: all that it rests on, and in turn all that those
    /// rest on which acted, and all that would hold one of those otherwise.
    fn ground<'a>(&self, knot: &'a [Atom], root: &'a Atom) -> Vec<&'a Atom> {
        let (mut ground, mut next, mut is_met) = (vec![root], 0, vec![false; knot.len()]);
        let seen = |atom: &Atom| self.as_seen(root.date, atom);
        is_met[root.index] = true;
        while let Some(&atom) = ground.get(next) {
            let acted = seen(atom) == Some(true);
            for other in knot {
                count_step();
                let is_rival = || {
                    (atom.index..root.index).contains(&other.index)
                        && self.rests_on(other, atom) == Some(!acted)
                        && seen(other) == Some(false)
                };
                if !is_met[other.index] && (acted && self.rests_on(atom, other).is_some() || is_rival()) {
                    is_met[other.index] = true;
                    ground.push(other);
                }
            }
            next += 1;
        }
        ground.split_off(1)
    }

    /// Whether any key in effect saw a mark otherwise than its level now says. No other can begin to hold one so.
    fn is_contested(&self, now: View) -> bool {
        let (mut first_turned, is_in) = (FxHashMap::default(), |it: &(Standing, bool)| it.0 == Standing::InEffect);
        (0..now.sight.before).filter(|&key| now.standing(key) == Standing::InEffect && self.is_key(key)).any(|key| {
            let then = self.seen_by(key);
            let mut both = then.sight.standings.iter().zip(now.sight.standings.iter());
            let turned = || both.position(|(was, is)| is_in(was) != is_in(is));
            !then.held.is_empty()
                || first_turned
                    .entry(then.sight.standings.as_ptr())
                    .or_insert_with(turned)
                    .is_some_and(|it| it < key as usize)
        })
    }

    /// Only the knots are read that have a mark which is out in some version, since no hold makes a difference elsewhere.
    pub(super) fn holds(&self, sight: &Sight) -> Held {
        let claimed =
            || Held { marks: sight.legacy.iter().flat_map(|it| &it.claimed).copied().collect(), ..Held::default() };
        let (unheld, held) = (claimed(), claimed());
        let view = View::new(self, sight, &unheld);
        let is_chosen = self.region.choices.droppers.keys().any(|&mark| self.region.dropper(sight, mark).is_some());
        if sight.legacy.as_ref().is_some_and(|it| it.is_all())
            || held.is_empty() && !is_chosen && (self.is_wordless || !self.is_contested(view))
        {
            return held;
        }
        if self.lacks_words() {
            return held;
        }
        self.recall_held(sight, || self.settle(view, held))
    }

    /// In `view`, and so far in `held`, only claims hold.
    fn settle(&self, view: View, mut held: Held) -> Held {
        let (sum, unheld) = (Sum::new(view), view.held);
        let (mut holds, mut atoms) = (FxHashMap::<AtomId, Vec<Rc<Hold>>>::default(), Vec::new());
        let mut is_held = vec![false; self.region.cells.len()];
        held.marks.iter().for_each(|mark| is_held[mark.1 as usize] = true);
        sum.site_holds(&mut |atom, hold| {
            is_held[atom.span.start as usize] = true;
            holds.entry(atom.id()).or_default().push(hold);
        });
        for knot in self.knots_over(0..self.region.end()) {
            let mut keys = knot.clone().flat_map(|cell| &self.words_at[cell as usize]).filter(|&&key| view.has(key));
            if keys.clone().any(|&key| self.is_ever_out[key as usize])
                && (keys.any(|&key| !view.is_out(key)) || knot.clone().any(|cell| is_held[cell as usize]))
            {
                let knot = sum.atoms_of(knot);
                atoms.extend(knot.iter().map(|atom| (atom, knot)));
            }
        }
        atoms.sort_by_key(|it| Reverse(it.0.id()));
        let mut decided = FxHashMap::<AtomId, bool>::default();
        // An atom that acts only so that its word can be deleted holds no site. Nor does one whose own run went on to
        // change its word, or a key on that word would wake its holds by keeping the two from merging.
        let mut idle = FxHashSet::<AtomId>::default();
        for (atom, knot) in atoms {
            let acts =
                |it: &Atom| decided.get(&it.id()).copied().unwrap_or_else(|| it.revised.is_none() && it.acts(view));
            let mut own = holds.remove(&atom.id()).unwrap_or_default();
            if own.is_empty() && !acts(atom) {
                continue;
            }
            let ground = self.ground(knot, atom);
            let all_pass = |hold: &Hold, known: &OnceCell<bool>, test: &dyn Fn(&Atom) -> bool| {
                let all = || hold.needs.iter().inspect(|_| count_step()).all(|it| test(it));
                if hold.needs.first().is_some_and(|it| it.id() > atom.id()) { *known.get_or_init(all) } else { all() }
            };
            let counts = |hold: &Rc<Hold>| all_pass(hold, &hold.counts, &acts);
            // What would not return anyway need not be kept away.
            let has_ground = own.iter().all(|hold| hold.force != Force::TypedBack)
                || ground.iter().all(|it| {
                    let mut all = holds.get(&it.id()).into_iter().flatten();
                    self.as_seen(atom.date, it) == Some(acts(it)) || all.any(counts)
                });
            own.retain(|hold| counts(hold) && (has_ground || hold.force != Force::TypedBack));
            own.retain(|hold| {
                hold.force == Force::Word || all_pass(hold, &hold.is_busy, &|it| !idle.contains(&it.id()))
            });
            let deletes = |hold: &Hold| hold.needs.iter().all(|it| idle.contains(&it.id()) || it.new.is_empty());
            let hand = |it: &Atom| (self.region.key(it.date).run, view.standing(it.date));
            let revises = |it: &Atom| hand(it) == hand(atom) && it.old.iter().any(|word| atom.new.contains(word));
            if view.is_out(atom.date)
                && (own.iter().all(|hold| hold.force == Force::Word && deletes(hold))
                    || knot[atom.index + 1..].iter().any(revises))
            {
                idle.insert(atom.id());
            }
            own.sort_by_key(|hold| Reverse((hold.force, hold.key)));
            // A word that its run has revised shows only for a holder who saw it, and while nothing takes its place.
            let is_covered = || knot[atom.index + 1..].iter().any(|it| acts(it) && overlap(&it.span, &atom.span));
            let is_wanted = own.first().is_some_and(|hold| self.as_seen(hold.key, atom) == Some(true));
            if atom.revised.is_some() && (!is_wanted || is_covered() || !view.is_out(atom.date)) {
                continue;
            }
            for &mark in atom.marks.iter().chain(&atom.slips) {
                let (acts, holder) = self.decide(view, mark, &own);
                if acts == view.is_out(mark.0) {
                    held.marks.insert(mark);
                } else if unheld.marks.contains(&mark) {
                    held.marks.remove(&mark);
                }
                let holder = holder.filter(|hold| !hold.bites.replace(true));
                held.holders.extend(holder.iter().flat_map(|hold| &hold.needs).flat_map(|it| &it.marks));
            }
            let acts = atom.marks.iter().all(|mark| view.is_out(mark.0) == held.marks.contains(mark));
            decided.insert(atom.id(), acts);
            held.revived.extend((acts && view.is_out(atom.date)).then(|| (atom.date, atom.span.clone())));
            let hold = Hold::new(Force::Word, atom.date, smallvec![atom]);
            ground.into_iter().filter(|_| acts).for_each(|it| holds.entry(it.id()).or_default().push(hold.clone()));
        }
        held
    }

    /// Whether a mark acts, given the holds on it, strongest first. Also gives the hold that bites: the oldest that
    /// would be enough.
    fn decide<'h, 'a>(&self, view: View, mark: Mark, holds: &'h [Rc<Hold<'a>>]) -> (bool, Option<&'h Hold<'a>>) {
        let (region, chosen) = (self.region, self.region.dropper(view.sight, mark));
        // What an earlier release wrote holds by its claims alone, while both sides are as it left them.
        let is_as_released = |hold: &Hold| {
            view.sight.legacy.as_ref().is_some_and(|legacy| {
                let did_act = |&mark: &Mark| legacy.did_act(mark, view.standing(mark.0) == Standing::InEffect);
                legacy.is_chosen_over(mark.1, hold.key)
                    || legacy.is_settled(mark)
                        && !hold.needs.is_empty()
                        && hold.needs.iter().flat_map(|it| &it.marks).all(did_act)
            })
        };
        let prevails = |hold: &&Hold| {
            region.saw(hold.key, mark.0)
                && chosen.is_none_or(|choice| region.prevails(hold.key, hold.force == Force::Word, choice))
                && !is_as_released(hold)
        };
        let (holds, unheld) = (holds.iter().map(Rc::as_ref).filter(prevails), chosen.is_none() && view.acts(mark));
        let acts = holds.clone().next().map_or(unheld, |hold| self.acted(hold.key, mark));
        let agrees = |hold: &&Hold| self.acted(hold.key, mark) == acts;
        let bites = acts != unheld || !holds.clone().all(|hold| agrees(&hold));
        let oldest = holds.take_while(agrees).min_by_key(|hold| (hold.key, hold.needs.last().map(|it| it.id())));
        (acts, oldest.filter(|_| bites))
    }
}
