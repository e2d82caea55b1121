//! Rules 3 and 4: an edit that builds on another's change keeps that change as its author saw it.
//!
//! A hold only ever says "as I saw it". So it changes nothing when it is made, and reverts and undos mirror each other.
//! It names only older marks, so one pass from the newest edit to the oldest settles all.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use retract_prose::{is_letter, is_line_end};

use crate::edits::{Atom, Edit, Word, overlap};
use crate::sites::Site;
use crate::spelling::is_stop;
use crate::view::{Standing, View};
use crate::{ChangeId, Form, History, How, Mark, OpId};

/// The most values in a replacement that one changed value holds whole.
const SHORT: usize = 3;

/// Marks that act as the holder saw them, each with the edit that it belongs to.
type Pins = Vec<(Option<Rc<Edit>>, Vec<(Mark, bool)>)>;

pub(crate) struct Hold {
    /// It counts while all of these act, and one of `any` if there are some.
    needs: Vec<Mark>,
    any: Vec<Mark>,
    pins: Pins,
    force: Force,
}

impl Hold {
    fn new(needs: Vec<Mark>, any: Vec<Mark>, pins: Pins) -> Self {
        Self { needs, any, pins, force: Force::Site }
    }
}

/// A pin gives way only to one of a later kind here. But a choice gives way to an edit that has seen it.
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
                        Force::Choice(choice) => self.changes[self.ops[edit.last()].change].base.has(choice),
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
    /// words stay whole.
    /// It holds them as its own last key saw them, in edits that are parted as they are now.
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

            let edits: Vec<_> = seen
                .edits
                .iter()
                .chain(held)
                .flat_map(parted)
                .map(|it| self.read_apart(&it, |op| now.has(op)))
                .collect();
            let mut atoms: Vec<_> = edits.iter().flat_map(|it| it.atoms.iter().map(move |atom| (it, atom))).collect();
            let is_met =
                |it: &mut (_, &Atom)| own.iter().any(|own| overlap(&it.1.span(&edit.order), &own.span(&edit.order)));
            let mut met: Vec<_> = atoms.extract_if(.., is_met).collect();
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

    /// An edit meets sites as they were once its last row had made its cut and written its first letter.
    fn sight(&self, edit: &Edit) -> &View {
        let row = self.ops[edit.last()].row.iter().filter(|op| edit.ops.contains(op));
        let cuts = |op: &&OpId| self.ops[**op].deleted.iter().any(|&it| !edit.ops.contains(&self.slots[it].writer));
        let writes = |op: &&OpId| self.ops[**op].wrote.iter().any(|&it| is_letter(self.slots[it].letter));
        &self.ops[*row.clone().rfind(cuts).max(row.clone().find(writes)).unwrap_or(&edit.last())].seen
    }

    fn site_holds(&self, edit: &Rc<Edit>) -> Vec<Hold> {
        let seen = self.sight(edit);
        let others = seen
            .edits
            .iter()
            .filter(|it| (it.run != edit.run || seen.is_out(it.last())) && !edit.beside.contains(&it.last()));
        let others: Vec<_> = others.map(|it| self.read_apart(it, |op| self.saw(edit.last(), op))).collect();
        let sites = self.sites(others.iter(), |op| seen.standing(op));
        let meetings = sites.iter().flat_map(|site| [true, false].map(|new| Meeting::new(self, edit, site, new)));
        let meetings: Vec<Meeting> = meetings.flatten().collect();
        let holds =
            |it: &Meeting| [it.overwritten(), it.surrounded(), it.typed_back(), it.line_ends(), it.supplied(&meetings)];
        meetings.iter().flat_map(holds).flatten().collect()
    }
}

/// An edit, and another site as that edit saw it.
struct Meeting<'a> {
    history: &'a History,
    seen: &'a View,
    edit: &'a Edit,
    site: &'a Site,
    /// Whether it is the site's new side that showed.
    new: bool,
    /// The values of the side that showed, and those of the other.
    near: Vec<&'a Word>,
    far: Vec<&'a Word>,
}

impl<'a> Meeting<'a> {
    fn new(history: &'a History, edit: &'a Edit, site: &'a Site, new: bool) -> Option<Self> {
        let seen = history.sight(edit);
        let [near, far] = [new, !new].map(|side| site.values(side, &edit.order));
        site.atoms().any(|it| it.1.acts(seen) == new).then_some(Self { history, seen, edit, site, new, near, far })
    }

    fn pins(&self, wanted: impl Fn(&Atom) -> bool) -> Pins {
        // What was hidden by others who did not know of the site is not held.
        let was_seen =
            |word: &Word| !self.near.contains(&word) || self.edit.before.contains(word) || self.struck(word).is_some();
        let views = [self.seen, &self.history.ops[self.edit.last()].seen];
        let is_as_seen = |atom: &Atom| {
            views.iter().all(|view| atom.acts(view) == self.new) && atom.side(self.new).iter().all(was_seen)
        };
        let atoms = self.site.atoms().filter(|it| is_as_seen(it.1) && wanted(it.1));
        atoms.map(|(edit, atom)| (Some(edit.clone()), atom.as_in(self.seen))).collect()
    }

    /// A mark by which the edit changed or deleted a word, of a key that saw the site as its last key did.
    fn cut(&self, word: &Word) -> Option<Mark> {
        let saw_it_so = |&(op, _): &Mark| {
            let then = &self.history.ops[op].seen;
            let mut atoms = self.site.atoms().filter(|it| then.has(it.0.last()));
            then.has(self.site.edits[0].ops[0]) && atoms.all(|(_, atom)| atom.acts(then) == atom.acts(self.seen))
        };
        self.edit
            .changes()
            .find(|atom| atom.old.iter().any(|old| word.slots.iter().all(|it| old.slots.contains(it))))?
            .marks
            .iter()
            .copied()
            .find(saw_it_so)
    }

    /// The same, or by which another run had done so that knew of the site.
    fn struck(&self, word: &Word) -> Option<Mark> {
        let knew = |edit: &&Rc<Edit>| {
            edit.run != self.site.run() && self.site.ops().any(|op| self.history.saw(edit.last(), op))
        };
        let mut atoms = self.seen.edits.iter().filter(knew).flat_map(|edit| edit.changes());
        self.cut(word).or_else(|| {
            atoms
                .find(|it| it.old.contains(word) && it.acts(self.seen) && !self.edit.before.contains(word))
                .map(|it| it.marks[0])
        })
    }

    fn all_struck(&self) -> Option<Vec<Mark>> {
        self.near.iter().map(|word| self.struck(word)).collect()
    }

    /// A mark for each value that the edit wrote.
    fn written(&self) -> Vec<Mark> {
        let is_since = |atom: &&Atom| self.history.saw(atom.date, self.site.edits[0].ops[0]);
        self.edit
            .changes()
            .filter(|it| it.new.iter().any(Word::is_value))
            .filter(is_since)
            .map(|atom| atom.marks[0])
            .collect()
    }

    /// Writing over a value of a short replacement, or over the last value left of a long one, holds all of it.
    fn overwritten(&self) -> Option<Hold> {
        let cut = self.near.iter().find_map(|word| self.cut(word))?;
        let is_short = self.near.len() <= SHORT;
        let needs = if is_short { vec![cut] } else { self.all_struck()? };
        let spares = is_short && self.hides_a_sentence() && !self.edit.side(true).any(Word::is_stop);
        let any = self.written();
        (!any.is_empty() && !self.far.is_empty() && !spares).then(|| Hold::new(needs, any, self.pins(|_| true)))
    }

    fn hides_a_sentence(&self) -> bool {
        let (span, slots) = (self.site.span(&self.edit.order), &self.edit.order.slots);
        let sides = [slots[..*span.start()].iter().rev().collect::<Vec<_>>(), slots[span.end() + 1..].iter().collect()];
        // It is enough that a stop stood there when one of the site's rows was begun.
        let is_edge = |side: usize| {
            self.site.ops().map(|op| &self.history.ops[self.history.ops[op].row[0]].seen).any(|then| {
                let mut letters =
                    sides[side].iter().filter(|it| then.shows(***it)).map(|it| self.history.slots[**it].letter);
                letters.find(|&it| is_letter(it) || is_stop(it)).is_none_or(is_stop)
            })
        };
        let far = self.site.side(!self.new, &self.edit.order);
        let rows: Vec<_> = far.split(|word| word.is_stop()).collect();
        let is_whole = |index: usize| (index > 0 || is_edge(0)) && (index + 1 < rows.len() || is_edge(1));
        (0..rows.len()).any(|index| is_whole(index) && rows[index].iter().filter(|word| word.is_value()).count() > 1)
    }

    /// Whether the hidden side lies where the edit worked, and nothing is left of the other.
    fn bare(&self) -> Option<Vec<Mark>> {
        let reach = self.edit.reach();
        self.far.iter().any(|word| overlap(&word.span(&self.edit.order), &reach)).then(|| self.all_struck())?
    }

    /// Removing the nearest word on each side of a bare site, or the last word left in its sentence, keeps it away.
    fn surrounded(&self) -> Option<Hold> {
        let (mut needs, order) = (self.bare()?, &self.edit.order);
        let spans = || self.near.iter().chain(&self.far).map(|word| word.span(order));
        let (start, end) = (spans().map(|it| *it.start()).min()?, spans().map(|it| *it.end()).max()?);
        let before = &self.edit.before;
        let left: Vec<&Word> = before.iter().rev().filter(|word| *word.span(order).end() < start).collect();
        let right: Vec<&Word> = before.iter().filter(|word| *word.span(order).start() > end).collect();
        let removed = |word: &Word| {
            let is_left = self.edit.side(true).any(|new| overlap(&new.span(order), &word.span(order)));
            self.cut(word).filter(|_| !is_left)
        };
        // The run's own words do not count, since what those replaced may return as well.
        let is_foreign = |word: &&&Word| {
            let mut edits = self.seen.edits.iter().filter(|edit| edit.run == self.site.run());
            !edits.any(|edit| edit.side(self.new).any(|it| it == **word))
        };
        let nearest = |side: &[&Word]| {
            let gone = side.iter().filter(|word| word.is_value()).take_while(|word| removed(word).is_some());
            gone.filter(is_foreign).find_map(|word| removed(word))
        };
        let [(rest_left, _), (rest_right, stop)] =
            [&left, &right].map(|side| side.split_at(side.iter().position(|it| it.is_stop()).unwrap_or(side.len())));
        let inner =
            before.iter().filter(|word| overlap(&word.span(order), &(start..=end)) && !self.near.contains(word));
        let rest: Vec<&Word> =
            rest_left.iter().chain(rest_right).copied().chain(inner).filter(|it| it.is_value()).collect();
        let emptied: Option<Vec<Mark>> = rest.iter().map(|word| removed(word)).collect();
        // What was removed must be of its own sentence, which may end at a hidden stop.
        let is_beside = |word: &&Word| {
            let at = *word.span(order).start();
            let is_text = |at: usize| self.history.slots[order.slots[at]].form == Form::Text;
            !(at + 1..start).chain(end + 1..at).any(|at| {
                is_text(at)
                    && self.history.ends(order, at, false)
                    && !self.edit.ops.contains(&self.history.slots[order.slots[at]].writer)
            })
        };
        let has_stop = self.site.side(!self.new, order).iter().any(|word| word.is_stop());
        let lost_its_stop = stop.first().is_some_and(|word| is_beside(word) && removed(word).is_some());
        let is_last = match self.hides_a_sentence() {
            true => lost_its_stop && self.written().is_empty(),
            false => lost_its_stop || rest.iter().any(is_beside),
        };
        match (nearest(&left), nearest(&right)) {
            (Some(left), Some(right)) => needs.extend([left, right]),
            _ => needs.extend(emptied.filter(|_| is_last && !has_stop)?),
        }
        Some(Hold::new(needs, Vec::new(), self.pins(|_| true)))
    }

    /// Typing the hidden side back keeps it away.
    fn typed_back(&self) -> Option<Hold> {
        let mut needs = self.bare()?;
        let written: Vec<(&Word, Mark)> = (self.edit.changes())
            .flat_map(|atom| atom.new.iter().filter(|word| word.is_value()).map(|word| (word, atom.marks[0])))
            .collect();
        let is_far = |row: &&[(&Word, Mark)]| row.iter().zip(&self.far).all(|(new, far)| new.0.text == far.text);
        needs.extend(written.windows(self.far.len()).find(is_far)?.iter().map(|it| it.1));
        Some(Hold {
            needs,
            any: Vec::new(),
            pins: self.pins(|atom| !atom.side(!self.new).is_empty()),
            force: Force::TypedBack,
        })
    }

    /// Writing into a line that the site added keeps the line end that was added with it.
    fn line_ends(&self) -> Option<Hold> {
        let (order, any, span) = (&self.edit.order, self.written(), self.edit.span(&self.edit.order)?);
        let is_end = |word: &&Word| word.text.starts_with(is_line_end);
        let near = self.site.side(self.new, order);
        let leads = near.first().is_some_and(is_end);
        let mut ends = self.edit.before.iter().filter(is_end).filter(|word| self.cut(word).is_none());
        let (end, own) = match leads {
            true => (ends.rfind(|it| it.span(order).end() < span.start())?, self.edit.side(true).next()?),
            false => (ends.find(|it| it.span(order).start() > span.end())?, self.edit.side(true).next_back()?),
        };
        let is_inside = {
            let (first, last) = self.site.span(order).into_inner();
            overlap(&(first - usize::from(!leads && first > 0)..=last + usize::from(leads)), &span)
        };
        let is_added = self.site.edits[0].last() > 0
            && self.far.is_empty()
            && near.contains(&end)
            && !any.is_empty()
            && !is_end(&own);
        (is_inside && is_added).then(|| Hold::new(Vec::new(), any, self.pins(|it| it.side(self.new).contains(end))))
    }

    /// A long paste that alters a run's words supplies all that run's words in the sentence.
    fn supplied(&self, all: &[Meeting]) -> Option<Hold> {
        let alike = all.iter().filter(|it| it.site.run() == self.site.run() && it.new == self.new);
        let is_paste = self.history.ops[self.edit.last()].how == How::Pasted;
        let altered: Vec<&Word> =
            alike.filter(|_| is_paste).flat_map(|it| &it.near).copied().filter(|it| self.cut(it).is_some()).collect();
        let needs = vec![self.cut(altered.first()?)?];
        let sentences = self.edit.before.split_inclusive(Word::is_stop);
        let supplied: Vec<&Word> =
            sentences.filter(|it| altered.iter().any(|word| it.contains(word))).flatten().collect();
        let is_whole = !self.near.is_empty() && self.near.iter().all(|word| supplied.contains(word));
        let pins = self.pins(|atom| is_whole || atom.side(self.new).iter().any(|word| supplied.contains(&word)));
        Some(Hold::new(needs, Vec::new(), pins))
    }
}
