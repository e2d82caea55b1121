//! Rules 3 and 4 of docs/reverts.md, and pastes: what a key holds of the replacements that it meets.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use retract_prose::is_line_end;
use rustc_hash::FxHashMap;
use smallvec::smallvec;

use super::edits::{Atom, Edit, Sum};
use super::holds::{Force, Hold, Needs};
use super::keys::Reading;
use super::region::{CellIx, How, KeyIx, Region, Span, hull, overlap};
use super::sites::{Site, Sites, flanks};
use super::spelling::{Word, has_word, is_stop};
use super::view::View;
use crate::local::count_step;

/// The most values in a replacement that one changed value holds whole.
const SHORT: usize = 3;
/// Of the values that are written in place of a cut, only the first so many keep up its hold.
const IN_PLACE: usize = 16;

/// Is told of each hold, with an atom that it holds.
type Add<'f, 's> = &'f mut dyn FnMut(&'s Atom, Rc<Hold<'s>>);

/// What a key had before it: its edit as far as that had come, and the page that it left, with the edit's old words in
/// place of the new.
struct Scene<'s, 'a> {
    sum: &'s Sum<'a>,
    key: KeyIx,
    edit: Edit<'a>,
    /// The rest of its edit's keys.
    later: &'a [KeyIx],
    /// The knots of its row, and the nearest value or stop on each side of the edit with all that lies between them.
    knots: Span,
    flanks: OnceCell<([Option<Word>; 2], Span)>,
    /// The atoms that the key made what they are.
    dated: Needs<'s>,
}

/// A key, and another site as that key saw it.
struct Meeting<'m, 's, 'a> {
    reading: &'a Reading<'a>,
    region: &'a Region,
    sum: &'s Sum<'a>,
    seen: View<'a>,
    key: KeyIx,
    scene: &'m Scene<'s, 'a>,
    edit: &'m Edit<'a>,
    site: &'m Site<'a>,
    /// Whether it is the site's new side that showed.
    new: bool,
    /// The values of the side that showed, and those of the other.
    near: &'m [Word],
    far: &'m [Word],
}

impl<'a> Sum<'a> {
    /// Gives every hold on a site that is ever out, with the atom that it holds.
    pub fn site_holds<'s>(&'s self, add: Add<'_, 's>) {
        let (view, reading) = (self.view, self.view.reading);
        let mut named = Vec::from_iter(reading.runs.iter().filter(|it| !it.1.ever_out.is_empty()).map(|it| *it.0));
        named.sort_unstable();
        let mut sites = FxHashMap::<(u32, bool), Sites>::default();
        for keys in (0..reading.rows.len()).flat_map(|row| self.stretches(row, view)) {
            let (run, mut edit) = (reading.region.key(keys[0]).run, None);
            for (at, &key) in keys.iter().enumerate() {
                let (own, seen) = (reading.region.key(key), reading.seen_by(key));
                let could_hold = |other: &&u32| {
                    let mut keys = reading.runs[*other].ever_out.iter().take_while(|&&it| it < key);
                    keys.any(|&it| seen.has(it) && (**other != run || seen.is_out(it)))
                };
                let mut runs = named.iter().filter(could_hold).peekable();
                let is_idle = || own.how == How::Restyled || self.atoms_dated(key).next().is_none();
                if runs.peek().is_none() || own.supplies.is_empty() && is_idle() {
                    continue;
                }
                let scene = Scene::new(self, self.add_up(&keys[..=at], edit.take()), &keys[at + 1..]);
                runs.for_each(|&other| scene.meet(other, sites.entry((other, other == run)).or_default(), add));
                edit = Some(scene.edit);
            }
        }
    }

    /// Whether a site was seen in the middle of a word, which its run went on with before any hold of it bit.
    fn is_half_done(&self, site: &Site) -> bool {
        let (view, edit) = (self.view, &site.edits[site.edits.len() - 1]);
        let next = view.keys_after(edit.last()).find(|&key| self.words(key)[0].iter().any(|word| edit.has(true, word)));
        next.is_some_and(|next| view.went_on(edit.last(), next) && !site.is_held(view.reading.seen_by(next)))
    }

    /// The atoms that a key made what they are.
    fn atoms_dated(&self, key: KeyIx) -> impl Iterator<Item = &Atom> {
        let span = hull(self.words(key).iter().flatten().map(Word::span));
        span.into_iter().flat_map(|span| self.atoms_near(span)).filter(move |it| it.date == key && it.revised.is_none())
    }
}

impl<'s, 'a> Scene<'s, 'a> {
    fn new(sum: &'s Sum<'a>, edit: Edit<'a>, later: &'a [KeyIx]) -> Self {
        let (reading, key) = (sum.view.reading, edit.last());
        let ends = reading.row(key).span.iter().flat_map(|span| [span.start, span.end - 1]);
        let knots = hull(ends.flat_map(|cell| reading.knots_over(cell..cell + 1))).unwrap_or_default();
        Self { sum, key, edit, later, knots, flanks: OnceCell::new(), dated: sum.atoms_dated(key).collect() }
    }

    fn reach(&self) -> &Span {
        &self.flanks().1
    }

    fn flanks(&self) -> &([Option<Word>; 2], Span) {
        self.flanks.get_or_init(|| {
            let Some(span) = &self.edit.span else { return Default::default() };
            flanks(
                [self.before_from(span.start, false), self.before_from(span.end, true)],
                self.sum.view.reading.region.end(),
            )
        })
    }

    /// The words wholly on one side of a place, nearest first.
    fn before_from(&self, place: CellIx, forward: bool) -> impl Iterator<Item = Word> {
        let page = self.sum.words_from((self.key, true), place, forward);
        let mut page = page.filter(|word| !self.edit.has(true, word)).peekable();
        let old = self.edit.side(false);
        let (left, right) = old.split_at(old.partition_point(|word| word.cells[0] < place));
        let (left, right) = if forward { (&[][..], right) } else { (left, &[][..]) };
        let mut old = left.iter().rev().filter(move |word| word.span().end <= place).chain(right).peekable();
        std::iter::from_fn(move || {
            let is_nearer = |word: &&Word| page.peek().is_none_or(|it| (word.cells[0] < it.cells[0]) == forward);
            old.next_if(is_nearer).cloned().or_else(|| page.next())
        })
    }

    fn had(&self, word: &Word) -> bool {
        let view = self.sum.view;
        let (page, cell) = (view.reading.page_of_key(self.key, true), word.cells[0]);
        let is_on_page = || page.shows(cell) && view.part(self.key, true, &[page.word_at(cell)]).contains(word);
        self.edit.has(false, word) || !self.edit.has(true, word) && is_on_page()
    }

    fn meet(&self, run: u32, sites: &mut Sites<'a>, add: Add<'_, 's>) {
        let (&Self { sum, key, ref edit, .. }, reading) = (self, self.sum.view.reading);
        let (region, seen, supplies) = (reading.region, reading.seen_by(key), &reading.region.key(key).supplies);
        let around = || self.reach().start.saturating_sub(1)..self.reach().end + 1;
        let is_met = |span: &Span| {
            edit.span.as_ref().is_some_and(|own| overlap(span, own))
                || overlap(span, &around())
                || supplies.iter().any(|cell| span.contains(cell))
        };
        if !reading.runs[&run].span.as_ref().is_some_and(is_met) {
            return;
        }
        sum.update(sites, key, run);
        let meetings = |name: &KeyIx| {
            count_step();
            let site = sites.all.get(name).filter(|site| {
                is_met(if supplies.is_empty() { &site.span } else { &site.cells }) && !sum.is_half_done(site)
            });
            let sides = site.into_iter().flat_map(|site| [(site, true), (site, false)]);
            sides.filter(|&(site, new)| seen.is_out(site.edits[0].last()) != new || site.is_held(seen)).map(
                |(site, new)| {
                    let [near, far] = [new, !new].map(|side| site.values(side));
                    Meeting { reading, region, sum, seen, key, scene: self, edit, site, new, near, far }
                },
            )
        };
        // One value for another can hold only the sites of the first, and those that hide the second.
        let is_small = edit.keys.len() == 1
            && [false, true].iter().all(|&new| edit.values(new).nth(1).is_none())
            && !edit.side(false).iter().any(|word| word.is_stop)
            && supplies.is_empty()
            && !reading.runs[&run].turns_lines
            && self.flanks().0.iter().flatten().any(|word| word.is_value);
        if is_small {
            let rows = self.dated.iter().flat_map(|atom| &atom.old).flat_map(|word| sum.rows_at(run, word));
            let names = BTreeSet::from_iter(rows.filter_map(|row| sites.by_row.get(&row)).flatten());
            names.into_iter().flat_map(meetings).for_each(|meeting| meeting.hold(add));
            let names =
                edit.values(true).next().and_then(|word| sites.by_spelling.get(&String::from_iter(word.text(region))));
            names.into_iter().flatten().rev().flat_map(meetings).any(|meeting| meeting.hold_typed_back(add));
        } else {
            sites.all.keys().flat_map(meetings).for_each(|meeting| meeting.hold(add));
            let mut typed_back =
                sites.all.keys().rev().flat_map(meetings).filter(|meeting| meeting.hold_typed_back(add));
            typed_back.find(|_| edit.values(true).nth(1).is_none());
        }
    }
}

impl<'s> Meeting<'_, 's, '_> {
    /// Holds the `wanted` atoms of the site among some cells.
    fn keep(&self, add: Add<'_, 's>, force: Force, needs: Needs<'s>, cells: &Span, wanted: &dyn Fn(&Atom) -> bool) {
        let Self { reading, region, seen, key, new, .. } = *self;
        // What was hidden by others who did not know of the site is not held.
        let was_seen = |word: &Word| !self.is_near(word) || self.scene.had(word) || self.struck(word).is_some();
        let is_as_seen = |atom: &&Atom| {
            self.site.has_key(atom.date)
                && reading.as_seen(key, atom) == Some(new)
                && atom.revised.is_none_or(|by| seen.standing(by) != seen.standing(atom.date))
                && atom.side(new).iter().all(was_seen)
        };
        // A run holds only what all the keys that the hold rests on saw alike.
        let own = needs.iter().filter(|atom| region.key(atom.date).run == self.edit.run);
        let keys =
            own.clone().flat_map(|it| it.slips.iter().map(|slip| slip.0.max(it.date)).chain([it.date])).chain([key]);
        let newest = own.map(|atom| atom.date).filter(|&date| region.saw(date, key)).max();
        let mut keys = Vec::from_iter(keys);
        keys.sort_unstable();
        keys.dedup_by(|later, first| reading.sees_as(*later, *first));
        let hold = Hold::new(force, newest.unwrap_or(key), needs);
        for atom in self.sum.atoms_near(cells.clone()).filter(|atom| wanted(atom)).filter(is_as_seen) {
            if keys.iter().all(|&key| reading.as_seen(key, atom) == Some(new)) {
                add(atom, hold.clone());
            }
        }
    }

    fn hold_typed_back(&self, add: Add<'_, 's>) -> bool {
        let is_hidden = |atom: &Atom| !atom.side(!self.new).is_empty();
        self.typed_back().map(|needs| self.keep(add, Force::TypedBack, needs, &self.site.cells, &is_hidden)).is_some()
    }

    fn hold(&self, add: Add<'_, 's>) {
        let (&Self { region, key, new, .. }, all) = (self, &self.site.cells);
        let mut hold =
            |force, needs, cells: &Span, wanted: &dyn Fn(&Atom) -> bool| self.keep(add, force, needs, cells, wanted);
        if self.scene.dated.iter().any(|atom| !atom.old.is_empty()) {
            for needs in self.overwritten().into_iter().flatten().chain(self.surrounded()) {
                hold(Force::Site, needs, all, &|_| true);
            }
        }
        if let Some((cut, word)) = self.repeated() {
            hold(Force::TypedBack, smallvec![cut], &word.span(), &|atom| atom.side(!new).contains(word));
        }
        if let Some(end) = self.line_end() {
            for &atom in self.scene.dated.iter().filter(|atom| self.is_written(atom)) {
                hold(Force::Site, smallvec![atom], &end.span(), &|atom| atom.side(new).contains(&end));
            }
        }
        let supplies = &region.key(key).supplies;
        if !new || supplies.is_empty() || self.sum.view.is_out(key) {
            return;
        }
        let is_supplied = |word: &Word| {
            let is_own =
                |cell: &&CellIx| region.cell(**cell).writer.is_some_and(|by| region.key(by).run == self.site.run());
            word.cells.iter().filter(is_own).any(|cell| supplies.binary_search(cell).is_ok())
        };
        let is_whole = self.near.iter().any(|word| self.cut(word).is_none()) && self.near.iter().all(is_supplied);
        hold(Force::Site, Needs::new(), all, &|atom| is_whole || atom.side(new).iter().any(is_supplied));
    }

    /// A site's first value may only repeat its original's. Changing that value then keeps the one that it repeats away.
    fn repeated(&self) -> Option<(&'s Atom, &Word)> {
        let (near, far) = self.near.first().zip(self.far.first())?;
        let cut = (near.is_spelt_as(far, self.region) && near.cells[0] < far.cells[0]).then(|| self.cut(near))??;
        (cut.date == self.key && !cut.new.is_empty()).then_some((cut, far))
    }

    fn is_near(&self, word: &Word) -> bool {
        word.is_value && has_word(self.site.side(self.new), word)
    }

    fn is_change(&self, atom: &Atom) -> bool {
        atom.revised.is_none() && self.region.key(atom.date).how != How::Restyled
    }

    /// Whether the key's run has written a value by an atom.
    fn is_written(&self, atom: &Atom) -> bool {
        self.is_change(atom) && self.region.key(atom.date).run == self.edit.run && atom.new.iter().any(|it| it.is_value)
    }

    /// The atom by which the edit had changed or deleted a word.
    fn cut(&self, word: &Word) -> Option<&'s Atom> {
        let cuts = |it: &&Atom| it.old.contains(word) && it.revised.is_none() && self.edit.has_key(it.date);
        self.sum.atoms_at(word.cells[0]).iter().rfind(cuts)
    }

    /// The same, or by which another run had done so that knew of the site.
    fn struck(&self, word: &Word) -> Option<&'s Atom> {
        let strikes = |atom: &&Atom| {
            self.is_change(atom)
                && atom.old.contains(word)
                && atom.marks.iter().any(|&mark| self.seen.acts(mark))
                && self.region.key(atom.date).run != self.site.run()
                && self.site.edits.iter().any(|edit| self.region.saw(atom.date, edit.keys[0]))
        };
        let theirs = || self.sum.atoms_at(word.cells[0]).iter().rfind(strikes).filter(|_| !self.scene.had(word));
        self.cut(word).or_else(theirs)
    }

    /// Those of the edit, for the values of a replacement.
    fn cuts(&self) -> impl Iterator<Item = &'s Atom> {
        let [from, to] =
            [self.scene.knots.start, self.scene.knots.end].map(|at| self.near.partition_point(|it| it.cells[0] < at));
        self.near[from..to].iter().filter(|_| !self.far.is_empty()).filter_map(|word| self.cut(word))
    }

    fn all_struck(&self) -> Option<Needs<'s>> {
        self.near.iter().map(|word| self.struck(word)).collect()
    }

    /// Writing over a value of a short replacement, or over the last value left of a long one, holds all of it.
    /// Gives what that needs, once for each value that is written there.
    fn overwritten(&self) -> Option<Vec<Needs<'s>>> {
        let Self { reading, region, sum, key, .. } = *self;
        let mut cuts = self.cuts();
        let (cut, is_short) = (cuts.find(|atom| atom.date == self.key)?, self.near.len() <= SHORT);
        let needs = if is_short { smallvec![cut] } else { self.all_struck()? };
        // In its place is what the cut's edit writes, and each edit that changes a value of such an edit.
        let (mut heirs, mut done) = (vec![sum.edit(sum.keys_with(key))], 0);
        while let Some(heir) = heirs.get(done).cloned() {
            for edit in sum.edits_of(sum.view, heir.values(true).flat_map(|word| sum.rows_at(heir.run, word))) {
                if edit.changes_value_of(&heir)
                    && heirs.iter().all(|it| it.last() != edit.last())
                    && (done == 0 || heir.keys[0] < edit.keys[0])
                {
                    heirs.push(edit);
                }
            }
            done += 1;
        }
        // So is a later insertion between the same flanks, and a flank that the row before has inserted.
        let previous = region.key(self.edit.keys[0]).follows;
        let [whole, so_far] = [&*heirs[0], self.edit].map(|edit| sum.flanks(edit));
        let is_in_place = |atom: &&Atom| match atom.date {
            date if region.key(date).run != self.edit.run || atom.new.is_empty() => false,
            date if heirs.iter().any(|heir| heir.has_key(date)) => true,
            date if region.saw(date, key) => sum.flanks(&sum.so_far(date)).0 == whole.0,
            date => {
                atom.new[0].is_value
                    && so_far.0.contains(&atom.new.first().cloned())
                    && previous.is_some_and(|last| reading.goes_on(last, date))
                    && !sum.edit(sum.keys_with(date)).has_values(false)
            }
        };
        let rows = heirs.iter().filter_map(|heir| reading.row(heir.last()).span.clone());
        let cells = hull(rows.chain([whole.1.clone(), so_far.1.clone()]))?;
        let (cells, all) =
            (cells.start.saturating_sub(1)..region.end().min(cells.end + 1), &reading.runs[&self.edit.run].keys);
        let first = heirs.iter().map(|heir| heir.keys[0]).chain(previous.map(|key| reading.row(key).keys[0])).min()?;
        // The keys are found by place or by time, whichever has fewer.
        let mut keys = Cow::from(&all[all.partition_point(|&key| key < first)..]);
        if cells.len() < keys.len() {
            keys = reading.keys_in(hull(reading.knots_over(cells.clone()))?).into_vec().into();
        }
        let is_near = |key: &&KeyIx| {
            sum.view.has(**key)
                && region.key(**key).run == self.edit.run
                && reading.row(**key).span.as_ref().is_some_and(|span| overlap(span, &cells))
        };
        let atoms = |&key: &KeyIx| {
            let mut atoms = Needs::from_iter(sum.atoms_dated(key));
            atoms.sort_by_key(|atom| atom.id());
            atoms
        };
        let own =
            || keys.iter().filter(is_near).flat_map(atoms).filter(|atom| self.is_change(atom)).filter(is_in_place);
        let mut values = own().filter(|atom| self.is_written(atom));
        let sentence = match is_short && self.hides_a_sentence() {
            true => Some([values.next()?, own().find(|atom| atom.new.iter().any(|word| word.is_stop))?]),
            false => None,
        };
        let needs = needs.iter().copied().chain(sentence.into_iter().flatten());
        Some(values.take(IN_PLACE).map(|atom| needs.clone().chain([atom]).collect()).collect())
    }

    /// Whether the hidden side has all the values of a sentence, and more than one, on the page of one of its edits.
    fn hides_a_sentence(&self) -> bool {
        self.site.edits.iter().any(|edit| {
            let page = self.reading.page_of_key(if self.new { edit.keys[0] } else { edit.last() }, !self.new);
            let is_hidden = |word: &Word| has_word(self.site.side(!self.new), word) || edit.has(!self.new, word);
            let sides = [(self.site.span.start, false), (self.site.span.end, true)]
                .map(|it| page.words_from(it.0, it.1).filter(|word| !overlap(&word.span(), &self.site.span)));
            let (_, reach) = flanks(sides, self.region.end());
            let words = page.words_over(reach.start.saturating_sub(1)..self.region.end().min(reach.end + 1));
            words.split_inclusive(|word| word.is_stop).any(|sentence| {
                let values = || sentence.iter().filter(|word| word.is_value);
                values().all(is_hidden) && values().count() > 1 && sentence[sentence.len() - 1].is_stop
            })
        })
    }

    /// Whether the hidden side lies where the edit worked, and nothing is left of the other.
    fn bare(&self) -> Option<Needs<'s>> {
        self.all_struck().filter(|_| self.far.iter().any(|word| overlap(&word.span(), self.scene.reach())))
    }

    /// The edits that the key saw with a word on one side.
    fn edits_with(&self, new: bool, word: &Word, run: u32) -> bool {
        self.sum.edits_of(self.seen, self.sum.rows_at(run, word)).any(|edit| edit.has(new, word))
    }

    /// Removing the nearest word on each side of a bare site, or the last word left in its sentence, keeps it away.
    fn surrounded(&self) -> Option<Needs<'s>> {
        let (mut needs, &Self { reading, region, scene, .. }) = (self.bare()?, self);
        let place = hull(self.near.iter().chain(self.far).map(|word| word.span()))?;
        let side = |forward: bool| scene.before_from(if forward { place.end } else { place.start }, forward);
        let removed = |word: &Word| self.cut(word).filter(|atom| atom.new.is_empty());
        // The run's own words do not count, since what those replaced may return as well.
        let nearest = |forward: bool| {
            let mut gone = side(forward).filter(|word| word.is_value).take_while(|word| removed(word).is_some());
            removed(&gone.find(|word| !self.edits_with(self.new, word, self.site.run()))?)
        };
        if let (Some(left), Some(right)) = (nearest(false), nearest(true)) {
            needs.extend([left, right]);
        } else {
            let from = side(false).next().map_or(0, |word| word.cells[0]);
            let inner = scene.before_from(from, true).take_while(|word| word.cells[0] < place.end);
            let inner = inner.filter(|word| overlap(&word.span(), &place) && !self.is_near(word));
            let rest = [false, true].into_iter().flat_map(|it| side(it).take_while(|word| !word.is_stop)).chain(inner);
            let rest: Vec<_> =
                rest.filter(|it| it.is_value).map(|it| Some((removed(&it)?, it))).collect::<Option<_>>()?;
            // What was removed must be of its own sentence, which may end at a stop that has been hidden since the site began.
            let then = reading.seen_by(self.site.edits[0].keys[0]);
            let has_stood = |cell: CellIx| {
                let (own, word) = (region.cell(cell), || region.word(smallvec![cell]));
                is_stop(own.ch)
                    && !own.is_marker
                    && (then.has_word(&word())
                        || own.writer.is_some_and(|by| {
                            !then.knows(by) && self.seen.has(by) && self.edits_with(true, &word(), region.key(by).run)
                        }))
            };
            let is_beside =
                |word: &Word| !(word.cells[0] + 1..place.start).chain(place.end..word.cells[0]).any(has_stood);
            let stop = side(true).find(|word| word.is_stop);
            let lost_its_stop = stop.is_some_and(|word| is_beside(&word) && removed(&word).is_some());
            let is_last = lost_its_stop || rest.iter().any(|it| is_beside(&it.1)) && !self.hides_a_sentence();
            (is_last && !self.site.side(!self.new).iter().any(|word| word.is_stop)).then_some(())?;
            needs.extend(rest.into_iter().map(|it| it.0));
        }
        needs.iter().any(|atom| atom.date == self.key).then_some(needs)
    }

    /// Typing the hidden side back keeps it away, over a value of the other side or where nothing is left of that.
    fn typed_back(&self) -> Option<Needs<'s>> {
        let is_typed = |word: &Word| self.far.iter().any(|far| word.is_spelt_as(far, self.region));
        (self.far.len() <= self.edit.side(true).len()
            && self.scene.dated.iter().any(|atom| !atom.old.is_empty() || atom.new.iter().any(is_typed)))
        .then_some(())?;
        let cut = self.cuts().next().map(|atom| smallvec![atom]);
        let (mut needs, written) = (cut.or_else(|| self.bare())?, Vec::from_iter(self.edit.values(true)));
        let is_far = |row: &&[&Word]| row.iter().zip(self.far).all(|(new, far)| new.is_spelt_as(far, self.region));
        for word in written.windows(self.far.len()).find(is_far)? {
            let wrote = |it: &&Atom| self.is_written(it) && it.new.contains(word) && self.edit.has_key(it.date);
            needs.push(self.sum.atoms_at(word.cells[0]).iter().find(wrote)?);
        }
        needs.iter().any(|atom| atom.date == self.key).then_some(needs)
    }

    /// The line end that the site added, if the edit has written into the line that came with it.
    fn line_end(&self) -> Option<Word> {
        let Self { reading, region, scene, .. } = *self;
        reading.runs[&self.site.run()].turns_lines.then_some(())?;
        let (span, near) = (self.edit.span.as_ref().filter(|_| self.far.is_empty())?, self.site.side(self.new));
        let is_end = |word: &Word| is_line_end(region.cell(word.cells[0]).ch);
        let is_left = near.iter().position(is_end)? == 0;
        let is_older = |word: &Word| {
            let is_before = |by: KeyIx| !self.site.has_key(by) && region.saw(self.site.edits[0].keys[0], by);
            word.is_value && !has_word(near, word) && region.cell(word.cells[0]).writer.is_none_or(is_before)
        };
        let ends = [false, true].map(|forward| {
            let mut side = scene.before_from(span.start, forward).filter(|word| !self.edit.has(false, word));
            side.find(|word| is_end(word) || is_older(word))
        });
        let end = ends[usize::from(!is_left)].clone().filter(|_| ends.iter().flatten().all(is_end))?;
        // An edit needs none if it writes a line end of its own on that side, unless it did so once this one was held.
        let is_held = |key: KeyIx| region.marks(end.cells[0]).any(|it| reading.seen_by(key).held.marks.contains(&it));
        let mut keys = scene.later.iter().filter(|&&key| !is_left && !is_held(key));
        let own = if is_left { self.edit.side(true).first() } else { self.edit.side(true).last() };
        let has_own = is_end(own?) || keys.any(|&key| self.sum.words(key)[1].iter().any(is_end));
        (has_word(near, &end) && !has_own).then_some(end)
    }
}
