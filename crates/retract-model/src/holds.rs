//! An edit that builds on another's change keeps that change as its author saw it.
//!
//! A hold only ever says "as I saw it". So it changes nothing when it is made, and reverts and undos mirror each other.
//! It names only older marks, so one pass from the newest edit to the oldest settles all.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use crate::edits::{Atom, Edit, overlap};
use crate::view::{Standing, View};
use crate::{ChangeId, History, Mark, OpId};

/// Marks that act as the holder saw them, each with the edit that it belongs to.
pub(crate) type Pins = Vec<(Option<Rc<Edit>>, Vec<(Mark, bool)>)>;

pub(crate) struct Hold {
    /// It counts while all of these act, and one of `any` if there are some.
    needs: Vec<Mark>,
    any: Vec<Mark>,
    pins: Pins,
    pub(crate) force: Force,
}

impl Hold {
    pub(crate) fn new(needs: Vec<Mark>, any: Vec<Mark>, pins: Pins) -> Self {
        Self { needs, any, pins, force: Force::Site }
    }
}

/// A pin gives way only to one of a later kind here. But a choice gives way to an edit that has seen it, and to
/// the hold of a word that it has seen and left.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Force {
    /// It only keeps words from showing twice, and makes no further hold count.
    TypedBack,
    Site,
    Word,
    Choice(ChangeId),
}

#[derive(Default)]
pub(crate) struct Held {
    /// The marks that act otherwise than their steps.
    pub(crate) marks: BTreeSet<Mark>,
    /// The last steps of the edits without whose holds that would be otherwise.
    pub(crate) holders: BTreeSet<OpId>,
    /// The edits of which some atom acts, oldest first. One that is held counts as its holder saw it.
    pub(crate) counted: Vec<Rc<Edit>>,
}

#[derive(Clone, Copy)]
struct Pin {
    acts: bool,
    force: Force,
    by: Option<OpId>,
}

impl Edit {
    pub(crate) fn types_back(&self) -> bool {
        self.holds.get().into_iter().flatten().any(|hold| hold.force == Force::TypedBack)
    }
}

impl History {
    pub(crate) fn holds(&self, now: &View) -> Held {
        let (version, mut counted) = (&now.version, Vec::new());
        let (mut pins, mut holders) = (BTreeMap::<Mark, Pin>::new(), BTreeSet::new());
        if self.reviews(version).next().is_none() {
            return Held { counted: now.edits.clone(), ..Held::default() };
        }
        for (mark, acts, force) in self.chosen(version, now) {
            pins.entry(mark).or_insert(Pin { acts, force, by: None });
        }
        let key = |edit: &Rc<Edit>| ((self.age(edit.last()), edit.ops.clone()), edit.clone());
        let mut waiting: BTreeMap<_, _> = now.edits.iter().map(key).collect();
        while let Some((_, edit)) = waiting.pop_last() {
            let acts = |mark: &Mark| pins.get(mark).map_or(now.standing(mark.0) == Standing::InEffect, |pin| pin.acts);
            let builds = |mark: &Mark| acts(mark) && (!now.is_out(mark.0) || pins[mark].force != Force::TypedBack);
            let counts = |it: &&Hold| it.needs.iter().all(builds) && (it.any.is_empty() || it.any.iter().any(builds));
            let acting: Vec<&Atom> = edit.changes().filter(|atom| atom.marks.iter().all(acts)).collect();
            if edit.atoms.iter().any(|atom| atom.marks.iter().all(acts)) {
                counted.insert(0, edit.clone());
            }
            if acting.is_empty() {
                continue;
            }
            let of_sites = edit.holds.get_or_init(|| self.site_holds(&edit)).iter().filter(counts);
            let mut wanted: Vec<_> =
                self.word_holds(&edit, &acting, now).into_iter().map(|it| (it, Force::Word)).collect();
            // What another run was still typing is held only if that run left it so.
            let typing = self.rows_met(edit.last(), edit.last(), |op| now.has(op));
            let is_left = |(_, marks): &&(_, Vec<(Mark, bool)>)| {
                let (op, _) = marks[0].0;
                let mut rows =
                    typing.iter().filter(|it| it.0.contains(&op)).map(|it| self.edit_at(it.1[it.1.len() - 1]));
                rows.all(|row| row.atoms.iter().any(|atom| atom.marks.iter().eq(marks.iter().map(|it| &it.0))))
            };
            wanted
                .extend(of_sites.flat_map(|hold| hold.pins.iter().filter(is_left).map(|it| (it.clone(), hold.force))));
            for ((theirs, marks), force) in wanted {
                for (mark, acts) in marks.into_iter().filter(|it| now.standing(it.0.0) != Standing::Restated) {
                    let new = Pin { acts, force, by: Some(edit.last()) };
                    let pin = pins.entry(mark).or_insert(new);
                    let wins = match pin.force {
                        Force::Choice(choice) => {
                            let (own, saw) =
                                (self.ops[edit.last()].change, |a: ChangeId, b| self.changes[a].base.has(b));
                            saw(own, choice) || force == Force::Word && saw(choice, own)
                        }
                        weaker => weaker < force,
                    };
                    if pin.acts != new.acts {
                        holders.extend(if wins { new.by } else { pin.by });
                    }
                    // Where two runs hold alike, neither's hold makes a difference. Within a run, the older one's does.
                    let is_own = pin.by.is_some_and(|by| self.ops[by].run == edit.run);
                    let by = if pin.acts == acts {
                        new.by.filter(|_| is_own)
                    } else if wins {
                        new.by
                    } else {
                        pin.by
                    };
                    *pin = Pin { by, ..if wins { new } else { *pin } };
                    if pin.acts && now.is_out(mark.0) {
                        waiting.extend(theirs.as_ref().map(key));
                    }
                }
            }
        }
        pins.retain(|mark, pin| pin.acts == now.is_out(mark.0));
        holders.extend(pins.values().filter_map(|pin| pin.by));
        Held { marks: pins.into_keys().collect(), holders, counted }
    }

    /// An atom holds all that it overlaps, and through those that did not act, all that share their letters. So
    /// words stay whole. It holds them as its own last key saw them, in edits that are parted as they are now.
    fn word_holds(&self, edit: &Rc<Edit>, acting: &[&Atom], now: &View) -> Pins {
        let mut pins = Vec::new();
        for own in acting.chunk_by(|a, b| a.date == b.date) {
            let seen = &self.ops[own[0].date].seen;
            let met = self
                .rows_met(own[0].date, edit.last(), |op| now.has(op))
                .into_iter()
                .filter(|it| self.is_clear_of(edit, &it.1));
            let beside: Vec<OpId> = met.flat_map(|it| it.0).chain(edit.beside.iter().copied()).collect();
            let is_other = |op: &OpId| seen.has(*op) && !edit.ops.contains(op) && !beside.contains(op);
            let held = seen.held.counted.iter().filter(|it| seen.is_out(it.last()));
            let parted = |other: &Rc<Edit>| {
                let ops: Vec<OpId> = other.ops.iter().copied().filter(is_other).collect();
                let is_whole = ops == other.ops && ops.iter().all(|&op| now.standing(op) == now.standing(ops[0]));
                if is_whole { vec![other.clone()] } else { self.edits(&ops, |op| now.standing(op)) }
            };

            let meets = |atom: &Atom| own.iter().any(|own| overlap(&atom.span(&edit.order), &own.span(&edit.order)));
            let edits: Vec<_> = seen
                .edits
                .iter()
                .chain(held)
                .flat_map(parted)
                .map(|it| if it.atoms.iter().any(meets) { self.read_apart(&it, |op| now.has(op)) } else { it })
                .collect();
            let mut atoms: Vec<_> = edits.iter().flat_map(|it| it.atoms.iter().map(move |atom| (it, atom))).collect();
            let mut met: Vec<_> = atoms.extract_if(.., |it| meets(it.1)).collect();
            while let Some((theirs, atom)) = met.pop() {
                if !atom.acts(seen) {
                    met.extend(atoms.extract_if(.., |it| it.1.slots().any(|slot| atom.slots().any(|it| it == slot))));
                }
                pins.push((Some(theirs.clone()), atom.as_in(seen)));
            }
            let slots = own.iter().flat_map(|it| &edit.order.slots[it.span(&edit.order)]);
            let marks = slots.flat_map(|&slot| self.marks(slot)).filter(|mark| is_other(&mark.0));
            pins.push((None, marks.map(|mark| (mark, seen.acts(mark))).collect()));
        }
        pins
    }
}
