//! A change that builds on another keeps that as its author saw it.
//!
//! A hold only ever says "as I saw it". So it changes nothing when it is made, and reverts and undos mirror each other.
//! It names only older atoms, so one pass from the newest atom to the oldest settles all.

use std::collections::BTreeSet;

use crate::edits::Atom;
use crate::spelling::overlap;
use crate::view::View;
use crate::{ChangeId, History, How, Mark, OpId};

/// An index into a view's atoms.
pub(crate) type AtomId = usize;

#[derive(Clone)]
pub(crate) struct Hold {
    pub(crate) force: Force,
    /// The step that saw the held atoms as they are to be.
    pub(crate) key: OpId,
    /// It counts while all of these act.
    pub(crate) needs: Vec<AtomId>,
}

/// A hold gives way to one of a later kind here, and then to a newer one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Force {
    /// It only keeps words from showing twice.
    TypedBack,
    Site,
    Word,
}

#[derive(Default)]
pub(crate) struct Held {
    /// The marks that act otherwise than their steps.
    pub(crate) marks: BTreeSet<Mark>,
    /// The marks of the atoms whose holds bite: without them, the text would be another.
    pub(crate) holders: BTreeSet<Mark>,
    /// The atoms that act, oldest first.
    pub(crate) acting: Vec<AtomId>,
}

impl History {
    /// Whether a mark acted on the page that a key left.
    fn acted(&self, key: OpId, mark: Mark) -> bool {
        mark.0 == key || self.ops[key].seen.acts(mark)
    }

    /// Whether an atom did, if the key knew of it.
    pub(crate) fn as_seen(&self, key: OpId, atom: &Atom) -> Option<bool> {
        self.saw(key, atom.date).then(|| atom.marks.iter().all(|&mark| self.acted(key, mark)))
    }

    /// Whether an atom lies on another, and then whether it saw that act.
    fn rests_on(&self, atom: &Atom, other: &Atom) -> Option<bool> {
        let (op, is_known) = (&self.ops[atom.date], other.revised.is_none() && self.saw(atom.date, other.date));
        let meets = is_known && overlap(&atom.span(&op.key.order), &other.span(&op.key.order));
        // A word that only stands between the halves of one that it split is none of its ground.
        let stands = || other.old.is_empty() && other.new.iter().all(|word| op.key.pages[1].contains(word));
        (meets && op.how != How::Restyled && !stands()).then(|| self.as_seen(atom.date, other))?
    }

    /// What an atom holds so that its words stay whole: all that it rests on, and in turn all that those rest on which
    /// acted, and all that would hold one of those otherwise.
    fn ground(&self, view: &View, under: &[Vec<(AtomId, bool)>], root: AtomId) -> Vec<AtomId> {
        let (mut ground, mut next) = (vec![root], 0);
        let seen = |at: AtomId| self.as_seen(view.atoms[root].date, &view.atoms[at]);
        while let Some(&at) = ground.get(next) {
            let acted = seen(at) == Some(true);
            let rivals = (at..root).filter(|&it| under[it].contains(&(at, !acted)) && seen(it) == Some(false));
            for more in under[at].iter().map(|it| it.0).filter(|_| acted).chain(rivals) {
                ground.extend((!ground.contains(&more)).then_some(more));
            }
            next += 1;
        }
        ground.split_off(1)
    }

    pub(crate) fn holds(&self, view: &View) -> Held {
        let (atoms, mut held) = (&view.atoms, Held::default());
        let mut acts = Vec::from_iter(atoms.iter().map(|it| it.revised.is_none() && !view.is_out(it.date)));
        let count = if self.reviews(&view.version).next().is_some() { atoms.len() } else { 0 };
        let under = |at: AtomId| {
            let older = atoms.iter().rposition(|it| it.date == atoms[at].date).filter(|_| atoms[at].date > 0);
            (0..older.map_or(0, |it| it + 1))
                .filter_map(|it| Some((it, self.rests_on(&atoms[at], &atoms[it])?)))
                .collect()
        };
        let under: Vec<Vec<_>> = (0..count).map(under).collect();
        let chosen = &view.dropped;
        let mut holds = vec![Vec::new(); count];
        let keys = BTreeSet::from_iter(atoms.iter().filter(|it| it.revised.is_none()).map(|it| it.date));
        for &key in
            view.ops.iter().filter(|&key| count > 0 && (keys.contains(key) || !self.ops[*key].supplies.is_empty()))
        {
            self.site_holds(view, key, |at, hold| holds[at].push(hold));
        }
        // An atom that acts only so that its word can be deleted holds no site. Nor does one whose own run went on to
        // change its word, or a key on that word would wake its holds by keeping the two from merging.
        let mut is_idle = vec![false; count];
        for (at, atom) in atoms[..count].iter().enumerate().rev() {
            if holds[at].is_empty() && !acts[at] && chosen.is_empty() {
                continue;
            }
            let (mut own, ground) = (std::mem::take(&mut holds[at]), self.ground(view, &under, at));
            // What would not return anyway need not be kept away.
            let has_ground = ground.iter().all(|&it| {
                let mut all = holds[it].iter().filter(|hold: &&Hold| hold.needs.iter().all(|&it| acts[it]));
                self.as_seen(atom.date, &atoms[it]) == Some(acts[it]) || all.next().is_some()
            });
            own.retain(|hold| hold.needs.iter().all(|&it| acts[it]) && (has_ground || hold.force != Force::TypedBack));
            own.retain(|hold| hold.force == Force::Word || !hold.needs.iter().any(|&it| is_idle[it]));
            let deletes = |hold: &Hold| hold.needs.iter().all(|&it| is_idle[it] || atoms[it].new.is_empty());
            let hand = |it: &Atom| (self.ops[it.date].run, view.standing(it.date));
            let revises = |it: &Atom| hand(it) == hand(atom) && it.old.iter().any(|word| atom.new.contains(word));
            is_idle[at] = view.is_out(atom.date)
                && (own.iter().all(|hold| hold.force == Force::Word && deletes(hold))
                    || atoms[at + 1..].iter().any(|it| revises(it)));
            own.sort_by_key(|hold| std::cmp::Reverse((hold.force, self.age(hold.key))));
            // A word that its run has revised shows only for a holder who saw it, and while nothing takes its place.
            let is_covered =
                || (at + 1..count).any(|it| acts[it] && overlap(&atoms[it].span(&view.order), &atom.span(&view.order)));
            let is_wanted = own.first().is_some_and(|hold| self.as_seen(hold.key, atom) == Some(true));
            if atom.revised.is_some() && (!is_wanted || is_covered() || !view.is_out(atom.date)) {
                continue;
            }
            for &mark in atom.marks.iter().chain(&atom.slips) {
                if own.is_empty() && chosen.is_empty() {
                    break;
                }
                let (acts, holder) = self.decide(view, mark, &own, chosen.get(&mark).copied());
                held.marks.extend((acts == view.is_out(mark.0)).then_some(mark));
                held.holders.extend(holder.iter().flat_map(|hold| &hold.needs).flat_map(|&it| &atoms[it].marks));
            }
            acts[at] = atom.marks.iter().all(|mark| view.is_out(mark.0) == held.marks.contains(mark));
            let hold = Hold { force: Force::Word, key: atom.date, needs: vec![at] };
            ground.into_iter().filter(|_| acts[at]).for_each(|it| holds[it].push(hold.clone()));
        }
        Held { acting: (0..atoms.len()).filter(|&at| acts[at]).collect(), ..held }
    }

    /// Whether a mark acts, given the holds on it, strongest first. Also gives the hold that bites: the oldest that
    /// would be enough. A choice gives way only to an edit that has seen it, and to a word that it has seen and left.
    fn decide<'a>(
        &self,
        view: &View,
        mark: Mark,
        holds: &'a [Hold],
        chosen: Option<ChangeId>,
    ) -> (bool, Option<&'a Hold>) {
        let prevails = |hold: &&Hold| {
            let (own, saw) = (self.ops[hold.key].change, |a: ChangeId, b| self.changes[a].base.has(b));
            self.saw(hold.key, mark.0)
                && chosen.is_none_or(|choice| saw(own, choice) || hold.force == Force::Word && saw(choice, own))
        };
        let (holds, unheld) = (holds.iter().filter(prevails), chosen.is_none() && !view.is_out(mark.0));
        let acts = holds.clone().next().map_or(unheld, |hold| self.acted(hold.key, mark));
        let agrees = |hold: &&Hold| self.acted(hold.key, mark) == acts;
        let bites = acts != unheld || !holds.clone().all(|hold| agrees(&hold));
        let oldest = holds.take_while(agrees).min_by_key(|hold| (self.age(hold.key), hold.needs.iter().max()));
        (acts, oldest.filter(|_| bites))
    }
}
