//! Rules 3 and 4, and pastes: what an edit holds of the replacements that it meets.

use std::rc::Rc;

use retract_prose::{is_letter, is_line_end};

use crate::edits::{Atom, Edit, Word, overlap};
use crate::holds::{Force, Hold, Pins};
use crate::sites::Site;
use crate::spelling::is_stop;
use crate::view::View;
use crate::{History, How, Mark, OpId, SlotId};

/// The most values in a replacement that one changed value holds whole.
const SHORT: usize = 3;

impl History {
    /// An edit meets sites as they were once its last row had made its cut and written its first letter.
    fn sight(&self, edit: &Edit) -> OpId {
        let row = self.ops[edit.last()].row.iter().filter(|op| edit.ops.contains(op));
        let cuts = |op: &&OpId| self.ops[**op].deleted.iter().any(|&it| !edit.ops.contains(&self.slots[it].writer));
        let writes = |op: &&OpId| self.ops[**op].wrote.iter().any(|&it| is_letter(self.slots[it].letter));
        *row.clone().rfind(cuts).max(row.clone().find(writes)).unwrap_or(&edit.last())
    }

    pub(crate) fn site_holds(&self, edit: &Rc<Edit>) -> Vec<Hold> {
        let seen = &self.ops[self.sight(edit)].seen;
        let others = seen
            .edits
            .iter()
            .filter(|it| (it.run != edit.run || seen.is_out(it.last())) && !edit.beside.contains(&it.last()));
        let others: Vec<_> = others.map(|it| self.read_apart(it, |op| self.saw(edit.last(), op))).collect();
        let sites = self.sites(others.iter(), |op| seen.standing(op));
        let meetings = sites.iter().flat_map(|site| [true, false].map(|new| Meeting::new(self, edit, site, new)));
        let meetings: Vec<Meeting> = meetings.flatten().collect();
        let holds =
            |it: &Meeting| [it.overwritten(), it.surrounded(), it.typed_back(), it.line_end(), it.supplied(&meetings)];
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
        let seen = &*history.ops[history.sight(edit)].seen;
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
        let is_since = |atom: &&Atom| self.history.saw(atom.birth(), self.site.edits[0].ops[0]);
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
        let order = &self.edit.order;
        // It is enough that a stop stood there when one of the site's rows was begun.
        let is_edge = |beyond: Vec<&SlotId>| {
            self.site.ops().map(|op| &self.history.ops[self.history.ops[op].row[0]].seen).any(|then| {
                let mut letters =
                    beyond.iter().filter(|it| then.shows(***it)).map(|it| self.history.slots[**it].letter);
                letters.find(|&it| is_letter(it) || is_stop(it)).is_none_or(is_stop)
            })
        };
        let own = self.site.edits.iter().map(|edit| edit.side(!self.new).collect::<Vec<_>>());
        own.chain([self.site.side(!self.new, &self.edit.order)]).any(|far| {
            let rows: Vec<_> = far.split(|word| word.is_stop()).collect();
            let is_whole = |index: usize| {
                let (start, end) = (*far[0].span(order).start(), *far[far.len() - 1].span(order).end());
                (index > 0 || is_edge(order.slots[..start].iter().rev().collect()))
                    && (index + 1 < rows.len() || is_edge(order.slots[end + 1..].iter().collect()))
            };
            (0..rows.len())
                .any(|index| rows[index].iter().filter(|word| word.is_value()).count() > 1 && is_whole(index))
        })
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
        let then = self.history.read(
            &self.edit.ops[..=self.edit.ops.binary_search(&self.history.sight(self.edit)).ok()?],
            self.seen,
            &self.edit.beside,
        );
        let before = &then.before;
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
        let stops = self.seen.edits.iter().flat_map(|edit| edit.side(true)).filter(|word| word.is_stop());
        let is_beside = |word: &&Word| {
            let at = *word.span(order).start();
            !stops
                .clone()
                .any(|stop| [at + 1..start, end + 1..at].iter().any(|it| it.contains(stop.span(order).start())))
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
        let mut hold = Hold::new(needs, Vec::new(), self.pins(|atom| !atom.side(!self.new).is_empty()));
        hold.force = Force::TypedBack;
        Some(hold)
    }

    /// Writing into a line that the site added keeps the line end that was added with it.
    fn line_end(&self) -> Option<Hold> {
        let (order, any, span) = (&self.edit.order, self.written(), self.edit.span(&self.edit.order)?);
        let is_end = |word: &&Word| word.text.starts_with(is_line_end);
        let (near, at) = (
            self.site.side(self.new, order),
            self.edit.before.partition_point(|it| it.span(order).end() < span.start()),
        );
        let kept = |word: &&Word| self.cut(word).is_none();
        let left: Vec<&Word> = self.edit.before[..at].iter().rev().collect();
        let right: Vec<&Word> = self.edit.before[at..].iter().filter(kept).collect();
        let (side, own) = match near.first().is_some_and(is_end) {
            true => (&left, self.edit.side(true).next()?),
            false => (&right, self.edit.side(true).next_back()?),
        };
        let end = *side.iter().find(|it| is_end(it))?;
        let is_older = |word: &&Word| {
            let writer = self.history.slots[word.slots[0]].writer;
            word.is_value()
                && !near.contains(word)
                && !self.site.ops().any(|op| op == writer)
                && self.history.saw(self.site.edits[0].ops[0], writer)
        };
        let is_added = [&left, &right].iter().all(|side| !side.iter().take_while(|it| !is_end(it)).any(is_older));
        let holds =
            is_added && self.site.edits[0].last() > 0 && self.far.is_empty() && near.contains(&end) && !any.is_empty();
        (holds && !is_end(&own)).then(|| Hold::new(Vec::new(), any, self.pins(|it| it.side(self.new).contains(end))))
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
