//! Rules 3 and 4, and pastes: what a key holds of the replacements that it meets.

use std::ops::RangeInclusive;
use std::rc::Rc;

use retract_prose::is_line_end;

use crate::edits::{Atom, Edit};
use crate::holds::{AtomId, Force, Hold};
use crate::keys::Key;
use crate::order::Order;
use crate::sites::{Site, flanks};
use crate::spelling::{Word, overlap, span};
use crate::view::View;
use crate::{History, How, OpId, SlotId};

/// The most values in a replacement that one changed value holds whole.
const SHORT: usize = 3;
/// Of the values that are written in place of a cut, only the first so many keep up its hold.
const IN_PLACE: usize = 16;

/// What a key had before it.
pub(crate) struct Scene {
    /// The words of the steps up to it. The rest follows from those, and from where its edit starts.
    words: Vec<Rc<[Vec<Word>; 2]>>,
    /// Its edit as far as that had come, and the page that it left, with the edit's old words in place of the new.
    edit: Edit,
    before: Vec<Word>,
    /// All that lies between the edit's flanks, and the other sites there.
    reach: RangeInclusive<usize>,
    sites: Vec<Site>,
}

/// A key, and another site as that key saw it.
struct Meeting<'a> {
    history: &'a History,
    view: &'a View,
    key: OpId,
    order: &'a Order,
    edit: &'a Edit,
    before: &'a [Word],
    reach: &'a RangeInclusive<usize>,
    site: &'a Site,
    /// Whether it is the site's new side that showed.
    new: bool,
    /// The values of the side that showed, and those of the other.
    near: Vec<&'a Word>,
    far: Vec<&'a Word>,
}

impl History {
    fn scene(&self, view: &View, key: OpId) -> Scene {
        let (op, order, edit) = (&self.ops[key], &self.ops[key].key.order, self.so_far(view, key));
        let mut before = self.part(view, key, true, &op.key.pages[1]).into_owned();
        before.retain(|word| edit.side(true).all(|it| it != word));
        before.extend(edit.side(false).cloned());
        before.sort_by_key(|word| *word.span(order).start());
        let reach = flanks(&before, &edit.span(order).unwrap_or(0..=0), order).1;
        let around = reach.start().saturating_sub(1)..=reach.end().saturating_add(1);
        let all = self.edits_seen(view, key);
        let mut sites =
            self.sites(view, all.iter().filter(|it| it.run != op.run || op.seen.is_out(it.last())), &op.seen);
        sites.retain(|site| overlap(&site.span(order), &around) && op.how != How::Restyled || !op.supplies.is_empty());
        Scene { words: view.words[..=key].to_vec(), edit, before, reach, sites }
    }

    /// Whether a site was seen in the middle of a word, which its run went on with before any hold of it bit.
    fn is_half_done(&self, view: &View, site: &Site) -> bool {
        let edit = &site.edits[site.edits.len() - 1];
        let changes_it =
            |op: &&OpId| **op > edit.last() && edit.side(true).any(|word| view.words[**op][0].contains(word));
        let next = view.edit_of(edit.last()).ops.iter().find(changes_it);
        next.is_some_and(|&next| self.goes_on(view, edit.last(), next) && !site.is_held(&self.ops[next].seen))
    }

    pub(crate) fn site_holds(&self, view: &View, key: OpId, mut add: impl FnMut(AtomId, Hold)) {
        let Key { order, scene, .. } = &*self.ops[key].key;
        let known =
            scene.take().filter(|it| it.edit.ops[0] == view.edit_of(key).ops[0] && it.words == view.words[..=key]);
        let known = known.unwrap_or_else(|| self.scene(view, key).into());
        let Scene { edit, before, reach, sites, .. } = &*known;
        // One value types back only the newest site of each run that it could.
        let mut typed_back = Vec::new();
        for (site, new) in sites.iter().rev().flat_map(|site| [(site, true), (site, false)]) {
            let seen = &self.ops[key].seen;
            if seen.is_out(site.edits[0].last()) == new && !site.is_held(seen) || self.is_half_done(view, site) {
                continue;
            }
            let [near, far] = [new, !new].map(|side| site.values(side, order));
            Meeting { history: self, view, key, order, edit, before, reach, site, new, near, far }
                .hold(&mut add, &mut typed_back);
        }
        scene.replace(Some(known));
    }
}

impl<'a> Meeting<'a> {
    fn hold(&self, add: &mut impl FnMut(AtomId, Hold), typed_back: &mut Vec<crate::RunId>) {
        let Self { history, view, key, new, .. } = *self;
        let (op, seen) = (&history.ops[key], &history.ops[key].seen);
        // What was hidden by others who did not know of the site is not held.
        let was_seen =
            |word: &Word| !self.near.contains(&word) || self.before.contains(word) || self.struck(word).is_some();
        let is_as_seen = |&at: &AtomId| {
            let atom = &view.atoms[at];
            history.ops[atom.date].run == self.site.run()
                && history.as_seen(key, atom) == Some(new)
                && self.site.ops().any(|op| op == atom.date)
                && atom.revised.is_none_or(|by| seen.standing(by) != seen.standing(atom.date))
                && atom.side(new).iter().all(was_seen)
        };
        let theirs = std::cell::LazyCell::new(|| Vec::from_iter((0..view.atoms.len()).filter(is_as_seen)));
        // A run holds only what all the keys that the hold rests on saw alike.
        let mut hold = |force, needs: Vec<AtomId>, wanted: &dyn Fn(&Atom) -> bool| {
            let own = needs.iter().map(|&at| &view.atoms[at]).filter(|atom| history.ops[atom.date].run == op.run);
            let keys = own
                .clone()
                .flat_map(|it| it.slips.iter().map(|slip| slip.0.max(it.date)).chain([it.date]))
                .chain([key]);
            for &at in theirs.iter().filter(|&&at| wanted(&view.atoms[at])) {
                if keys.clone().all(|key| history.as_seen(key, &view.atoms[at]) == Some(new)) {
                    let dates = own.clone().map(|atom| atom.date).filter(|&date| history.saw(date, key));
                    add(at, Hold { force, key: dates.max().unwrap_or(key), needs: needs.clone() });
                }
            }
        };
        for needs in self.overwritten().into_iter().flatten().chain(self.surrounded()) {
            hold(Force::Site, needs, &|_| true);
        }
        if let Some(needs) = self.typed_back().filter(|_| !typed_back.contains(&self.site.run())) {
            typed_back.extend((self.edit.values(true).count() == 1).then_some(self.site.run()));
            hold(Force::TypedBack, needs, &|atom| !atom.side(!new).is_empty());
        }
        if let Some((cut, word)) = self.repeated() {
            hold(Force::TypedBack, vec![cut], &|atom| atom.side(!new).contains(word));
        }
        if let Some(end) = self.line_end() {
            for (at, _) in self.written().filter(|it| it.1.date == key) {
                hold(Force::Site, vec![at], &|atom| atom.side(new).contains(end));
            }
        }
        if !new || op.supplies.is_empty() || view.is_out(key) {
            return;
        }
        let is_supplied = |word: &Word| {
            let mut own =
                word.slots.iter().filter(|&&slot| history.ops[history.slots[slot].writer].run == self.site.run());
            own.any(|slot| op.supplies.contains(slot))
        };
        let is_whole =
            self.near.iter().any(|word| self.cut(word).is_none()) && self.near.iter().all(|word| is_supplied(word));
        hold(Force::Site, Vec::new(), &|atom| is_whole || atom.side(new).iter().any(is_supplied));
    }

    fn atoms(&self) -> impl DoubleEndedIterator<Item = (AtomId, &'a Atom)> {
        let all = self.view.atoms.iter().map(|atom| &**atom).enumerate();
        all.filter(|it| it.1.revised.is_none() && self.history.ops[it.1.date].how != How::Restyled)
    }

    /// The atoms by which the key's run has written values.
    fn written(&self) -> impl Iterator<Item = (AtomId, &'a Atom)> {
        self.atoms()
            .filter(|(_, it)| self.history.ops[it.date].run == self.edit.run && it.new.iter().any(Word::is_value))
    }

    /// The atom by which the edit had changed or deleted a word.
    fn cut(&self, word: &Word) -> Option<AtomId> {
        self.view
            .atoms
            .iter()
            .rposition(|it| it.old.contains(word) && it.revised.is_none() && self.edit.ops.contains(&it.date))
    }

    /// The same, or by which another run had done so that knew of the site.
    fn struck(&self, word: &Word) -> Option<AtomId> {
        let strikes = |(_, atom): &(AtomId, &Atom)| {
            atom.old.contains(word)
                && atom.marks.iter().any(|&mark| self.history.ops[self.key].seen.acts(mark))
                && self.history.ops[atom.date].run != self.site.run()
                && self.site.ops().any(|op| self.history.saw(atom.date, op))
        };
        self.cut(word).or_else(|| Some(self.atoms().rfind(strikes).filter(|_| !self.before.contains(word))?.0))
    }

    fn all_struck(&self) -> Option<Vec<AtomId>> {
        self.near.iter().map(|word| self.struck(word)).collect()
    }

    /// Writing over a value of a short replacement, or over the last value left of a long one, holds all of it.
    /// Gives what that needs, once for each value that is written there.
    fn overwritten(&self) -> Option<Vec<Vec<AtomId>>> {
        let (&Self { history, view, key, .. }, is_short) = (self, self.near.len() <= SHORT);
        let mut cuts = self.near.iter().filter(|_| !self.far.is_empty()).filter_map(|word| self.cut(word));
        let cut = cuts.find(|&at| view.atoms[at].date == key)?;
        let mut needs = if is_short { vec![cut] } else { self.all_struck()? };
        // In its place is what the cut's edit writes, and each edit that changes a value of such an edit.
        let mut heirs = vec![view.edit_of(key)];
        for edit in view.edits.iter().filter(|edit| edit.run == self.edit.run) {
            heirs.extend(heirs.iter().any(|heir| edit.changes_value_of(heir)).then_some(&**edit));
        }
        // So is a later insertion between the same flanks, and a flank that the row before has inserted.
        let previous = history.previous(self.edit.ops[0]).map_or(&[][..], |op| &history.ops[op].row);
        let [whole, so_far] = [heirs[0], self.edit].map(|edit| history.flanks(view, edit).0);
        let is_in_place = |(_, atom): &(AtomId, &Atom)| match atom.date {
            date if history.ops[date].run != self.edit.run || atom.new.is_empty() => false,
            date if heirs.iter().any(|heir| heir.ops.contains(&date)) => true,
            date if history.saw(date, key) => history.flanks(view, &history.so_far(view, date)).0 == whole,
            date => {
                let is_flank = atom.new[0].is_value() && so_far.contains(&atom.new.first().cloned());
                is_flank && previous.contains(&date) && !view.edit_of(date).has_values(false)
            }
        };
        let written = Vec::from_iter(self.atoms().filter(is_in_place));
        let mut values = written.iter().filter(|it| it.1.new.iter().any(Word::is_value));
        if is_short && self.hides_a_sentence() {
            needs.extend([values.next()?.0, written.iter().find(|it| it.1.new.iter().any(Word::is_stop))?.0]);
        }
        Some(values.take(IN_PLACE).map(|it| [&needs[..], &[it.0]].concat()).collect())
    }

    /// Whether the hidden side has all the values of a sentence, and more than one, on the page of one of its edits.
    fn hides_a_sentence(&self) -> bool {
        self.site.edits.iter().any(|edit| {
            let key = &self.history.ops[if self.new { edit.ops[0] } else { edit.last() }].key;
            let is_hidden = |word: &Word| self.far.contains(&word) || edit.side(!self.new).any(|it| it == word);
            key.pages[usize::from(!self.new)].split_inclusive(Word::is_stop).any(|sentence| {
                let values = || sentence.iter().filter(|word| word.is_value());
                values().all(is_hidden) && values().count() > 1 && sentence[sentence.len() - 1].is_stop()
            })
        })
    }

    /// Whether the hidden side lies where the edit worked, and nothing is left of the other.
    fn bare(&self) -> Option<Vec<AtomId>> {
        self.far.iter().any(|word| overlap(&word.span(self.order), self.reach)).then(|| self.all_struck())?
    }

    /// Removing the nearest word on each side of a bare site, or the last word left in its sentence, keeps it away.
    fn surrounded(&self) -> Option<Vec<AtomId>> {
        let (mut needs, &Self { history, order, before, .. }) = (self.bare()?, self);
        let (start, end) = span(self.near.iter().chain(&self.far).copied(), order)?.into_inner();
        let left: Vec<&Word> = before.iter().rev().filter(|word| *word.span(order).end() < start).collect();
        let right: Vec<&Word> = before.iter().filter(|word| *word.span(order).start() > end).collect();
        let removed = |word: &Word| self.cut(word).filter(|&at| self.view.atoms[at].new.is_empty());
        let edits = history.edits_seen(self.view, self.key);
        // The run's own words do not count, since what those replaced may return as well.
        let is_foreign = |word: &&&Word| {
            let mut own = edits.iter().filter(|edit| edit.run == self.site.run());
            !own.any(|edit| edit.side(self.new).any(|it| it == **word))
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
        let emptied: Option<Vec<AtomId>> = rest.iter().map(|word| removed(word)).collect();
        // What was removed must be of its own sentence, which may end at a stop that has been hidden since the site began.
        let then = &history.ops[self.site.edits[0].ops[0]].seen;
        let has_stood = |slot: SlotId| then.shows(slot) || !then.has(history.slots[slot].writer);
        let stops = edits.iter().flat_map(|edit| edit.side(true)).filter(|it| it.is_stop() && has_stood(it.slots[0]));
        let is_beside = |word: &&Word| {
            let at = *word.span(order).start();
            !stops
                .clone()
                .any(|stop| [at + 1..start, end + 1..at].iter().any(|it| it.contains(stop.span(order).start())))
        };
        let has_stop = self.site.side(!self.new, order).iter().any(|word| word.is_stop());
        let lost_its_stop = stop.first().is_some_and(|word| is_beside(word) && removed(word).is_some());
        let is_last = lost_its_stop || rest.iter().any(is_beside) && !self.hides_a_sentence();
        match (nearest(&left), nearest(&right)) {
            (Some(left), Some(right)) => needs.extend([left, right]),
            _ => needs.extend(emptied.filter(|_| is_last && !has_stop)?),
        }
        needs.iter().any(|&at| self.view.atoms[at].date == self.key).then_some(needs)
    }

    /// Typing the hidden side back keeps it away, over a value of the other side or where nothing is left of that.
    fn typed_back(&self) -> Option<Vec<AtomId>> {
        let cut = self.near.iter().filter(|_| !self.far.is_empty()).find_map(|word| Some(vec![self.cut(word)?]));
        let (mut needs, written) = (cut.or_else(|| self.bare())?, Vec::from_iter(self.edit.values(true)));
        let is_far = |row: &&[&Word]| row.iter().zip(&self.far).all(|(new, far)| new.text == far.text);
        for word in written.windows(self.far.len()).find(is_far)? {
            needs.push(self.written().find(|it| it.1.new.contains(word) && self.edit.ops.contains(&it.1.date))?.0);
        }
        needs.iter().any(|&at| self.view.atoms[at].date == self.key).then_some(needs)
    }

    /// A site's first value may only repeat its original's. Changing that value then keeps the one that it repeats away.
    fn repeated(&self) -> Option<(AtomId, &'a Word)> {
        let (&near, &far) = self.near.first().zip(self.far.first())?;
        let is_repeated = near.text == far.text && near.span(self.order).start() < far.span(self.order).start();
        let (cut, atoms) = (is_repeated.then(|| self.cut(near))??, &self.view.atoms);
        (atoms[cut].date == self.key && !atoms[cut].new.is_empty()).then_some((cut, far))
    }

    /// The line end that the site added, if the edit has written into the line that came with it.
    fn line_end(&self) -> Option<&'a Word> {
        let (order, span) =
            (self.order, self.edit.span(self.order).filter(|_| self.far.is_empty() && self.site.edits[0].last() > 0)?);
        let is_end = |word: &&Word| word.text.starts_with(is_line_end);
        let (near, at) =
            (self.site.side(self.new, order), self.before.partition_point(|it| it.span(order).end() < span.start()));
        let left: Vec<&Word> = self.before[..at].iter().rev().collect();
        let right: Vec<&Word> =
            self.before[at..].iter().filter(|word| self.edit.side(false).all(|it| it != *word)).collect();
        let side = if near.first().is_some_and(is_end) { &left } else { &right };
        let end = *side.iter().find(|it| is_end(it))?;
        let is_older = |word: &&Word| {
            let writer = self.history.slots[word.slots[0]].writer;
            word.is_value()
                && !near.contains(word)
                && !self.site.ops().any(|op| op == writer)
                && self.history.saw(self.site.edits[0].ops[0], writer)
        };
        let is_added = || [&left, &right].iter().all(|side| !side.iter().take_while(|it| !is_end(it)).any(is_older));
        // An edit needs none if it writes a line end of its own on that side, unless it did so once this one was held.
        let (history, is_left) = (self.history, end.span(order).end() < span.start());
        let is_held = |op: OpId| history.marks(end.slots[0]).any(|it| history.ops[op].seen.held.marks.contains(&it));
        let mut keys = self.view.edit_of(self.key).ops.iter().filter(|&&op| op > self.key && !is_left && !is_held(op));
        let own = if is_left { self.edit.side(true).next() } else { self.edit.side(true).next_back() };
        let has_own = is_end(&own?) || keys.any(|&op| self.view.words[op][1].iter().any(|it| is_end(&it)));
        (near.contains(&end) && !has_own && is_added()).then_some(end)
    }
}
