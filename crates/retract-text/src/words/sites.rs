//! Replacements. A site is the edits of one run that are tied, directly or through others.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::edits::{Edit, Sum};
use super::region::{CellIx, KeyIx, Span, hull, overlap};
use super::spelling::{Word, Words, net};
use super::view::View;
use crate::local::count_step;

pub(super) struct Site<'a> {
    /// Oldest first.
    pub edits: Vec<Rc<Edit<'a>>>,
    /// From its first word to its last, and the same with the words that came to nothing or were only restyled.
    pub span: Span,
    pub cells: Span,
    keys: Vec<KeyIx>,
    sides: OnceCell<[Words; 2]>,
    values: [OnceCell<Words>; 2],
}

/// The sites of one run, as some key saw them. Each is named by the first key of its newest edit.
#[derive(Default)]
pub(super) struct Sites<'a> {
    /// That key.
    seen_by: Option<KeyIx>,
    pub all: BTreeMap<KeyIx, Site<'a>>,
    /// Their names by row, and by how the first value of a side is spelt. Some of those may have gone since.
    pub by_row: FxHashMap<usize, SmallVec<[KeyIx; 2]>>,
    pub by_spelling: FxHashMap<String, BTreeSet<KeyIx>>,
}

impl Site<'_> {
    pub fn run(&self) -> u32 {
        self.edits[0].run
    }

    pub fn has_key(&self, key: KeyIx) -> bool {
        self.keys.binary_search(&key).is_ok()
    }

    pub fn is_held(&self, view: View) -> bool {
        view.held.marks.iter().any(|mark| self.has_key(mark.0))
    }

    /// The words that it leaves, or those that it replaced. What one of its edits wrote and another changed is neither.
    pub fn side(&self, new: bool) -> &[Word] {
        let all = |side: bool| self.edits.iter().flat_map(|edit| edit.side(side)).cloned().collect();
        &self.sides.get_or_init(|| net([false, true].map(all)))[usize::from(new)]
    }

    pub fn values(&self, new: bool) -> &[Word] {
        self.values[usize::from(new)]
            .get_or_init(|| self.side(new).iter().filter(|word| word.is_value).cloned().collect())
    }
}

/// The nearest value, stop or picture among the words on each side of a span, and all that lies between them.
pub(super) fn flanks(sides: [impl Iterator<Item = Word>; 2], end: CellIx) -> ([Option<Word>; 2], Span) {
    let [left, right] = sides.map(|mut side| side.find(|word| word.is_value || word.is_stop || word.is_picture));
    let reach = left.as_ref().map_or(0, |word| word.span().end)..right.as_ref().map_or(end, |word| word.cells[0]);
    ([left, right], reach)
}

impl<'a> Sum<'a> {
    /// The words wholly on one side of a place, nearest first, on the page before a key or `after` it.
    pub fn words_from(&self, (key, after): (KeyIx, bool), from: CellIx, forward: bool) -> impl Iterator<Item = Word> {
        let (view, page) = (self.view, self.view.reading.page_of_key(key, after));
        let parts = move |whole: Word| {
            let mut words = view.part(key, after, &[whole]);
            if !forward {
                words.reverse();
            }
            words
        };
        let is_beyond = move |word: &Word| if forward { word.cells[0] >= from } else { word.span().end <= from };
        page.words_from(from, forward).flat_map(parts).filter(is_beyond)
    }

    /// Brings the sites of a run up to those that a key saw and could hold. Of its own run, those are the ones that were out.
    pub fn update(&self, sites: &mut Sites<'a>, key: KeyIx, run: u32) {
        let (reading, region, seen) = (self.view.reading, self.view.reading.region, self.view.reading.seen_by(key));
        let then = sites.seen_by.map(|key| &region.key(key).saw).filter(|then| then.stands_as(seen.sight));
        if then.is_none() {
            *sites = Sites::default();
        }
        sites.seen_by = Some(key);
        // Only the rows with keys that the two sights may differ in are read again, and the sites that those touch.
        let (keys, differ) = (
            &reading.runs[&run].keys,
            then.map_or([0, key], |then| [then.floor().min(seen.sight.floor()), then.before.max(key)]),
        );
        let [from, to] = differ.map(|end| keys.partition_point(|&it| it < end));
        let mut todo = Vec::from_iter(keys[from..to].iter().map(|&key| reading.fact(key).row));
        let (mut done, mut edits, is_own) = (BTreeSet::new(), Vec::new(), region.key(key).run == run);
        while let Some(row) = todo.pop() {
            if !done.insert(row) {
                continue;
            }
            let stale = sites.by_row.remove(&row).into_iter().flatten().filter_map(|name| sites.all.remove(&name));
            todo.extend(stale.flat_map(|site| site.edits).map(|edit| reading.fact(edit.last()).row));
            for edit in self.stretches(row, seen).filter(|keys| !is_own || seen.is_out(keys[0])).map(|it| self.edit(it))
            {
                count_step();
                todo.extend(edit.ties.get_or_init(|| self.ties(&edit)).iter().map(|&key| reading.fact(key).row));
                edits.push(edit);
            }
        }
        edits.sort_by_key(|edit| edit.keys[0]);
        for site in self.sites(edits, key) {
            let name = site.edits[site.edits.len() - 1].keys[0];
            site.edits
                .iter()
                .for_each(|edit| sites.by_row.entry(reading.fact(edit.last()).row).or_default().push(name));
            for first in [false, true].into_iter().filter_map(|new| site.values(new).first()) {
                sites.by_spelling.entry(first.text(region).collect()).or_default().insert(name);
            }
            sites.all.insert(name, site);
        }
    }

    /// The sites of some edits, which come oldest first. Edits whose standing differed for a key are not tied.
    fn sites(&self, edits: Vec<Rc<Edit<'a>>>, key: KeyIx) -> Vec<Site<'a>> {
        let (reading, seen) = (self.view.reading, self.view.reading.seen_by(key));
        // Each edit leads to an older one of its site, or to itself.
        let (mut leaders, mut by_row) = (Vec::from_iter(0..edits.len()), BTreeMap::<usize, Vec<usize>>::new());
        let oldest = |leaders: &[usize], at: usize| {
            std::iter::successors(Some(at), |&at| Some(leaders[at]).filter(|&it| it != at)).last().unwrap_or(at)
        };
        for (at, edit) in edits.iter().enumerate() {
            let of_row = |key: KeyIx| by_row.get(&reading.fact(key).row).into_iter().flatten().copied();
            let ties = edit.ties.get_or_init(|| self.ties(edit)).iter();
            let tied =
                ties.filter_map(|&key| of_row(key).find(|&it| edits[it].has_key(key))).chain(of_row(edit.last()));
            for other in tied.filter(|&it| seen.standing(edits[it].last()) == seen.standing(edit.last())) {
                let [one, other] = [at, other].map(|it| oldest(&leaders, it));
                leaders[one.max(other)] = one.min(other);
            }
            by_row.entry(reading.fact(edit.last()).row).or_default().push(at);
        }
        let mut sites = BTreeMap::<usize, Vec<_>>::new();
        edits.into_iter().enumerate().for_each(|(at, edit)| sites.entry(oldest(&leaders, at)).or_default().push(edit));
        let site = |edits: Vec<Rc<Edit<'a>>>| {
            let mut keys = Vec::from_iter(edits.iter().flat_map(|edit| edit.keys).copied());
            keys.sort_unstable();
            let (sides, values) = Default::default();
            let cells = hull(edits.iter().filter_map(|edit| reading.row(edit.last()).span.clone())).unwrap_or_default();
            Site {
                span: hull(edits.iter().filter_map(|edit| edit.span.clone())).unwrap_or_default(),
                cells,
                edits,
                keys,
                sides,
                values,
            }
        };
        sites.into_values().map(site).collect()
    }

    /// The flanks of an edit on the page of its first key, and all that lies between them.
    pub fn flanks(&self, edit: &Edit) -> ([Option<Word>; 2], Span) {
        let Some(span) = &edit.span else { return Default::default() };
        let sides =
            [(span.start, false), (span.end, true)].map(|it| self.words_from((edit.keys[0], false), it.0, it.1));
        flanks(sides, self.view.reading.region.end())
    }

    /// An edit is tied to those of its run whose values it changes, that it writes against, that are beside it in its
    /// change, or that are the other half of a cut and an insertion. That is read on the page of its first key.
    fn ties(&self, edit: &Edit) -> Vec<KeyIx> {
        let (region, key, Some(_)) = (self.view.reading.region, edit.keys[0], &edit.span) else { return Vec::new() };
        if self.view.reading.runs[&edit.run].keys[0] == key {
            return Vec::new();
        }
        let (first, seen, (flanks, reach)) = (region.key(key), self.view.reading.seen_by(key), self.flanks(edit));
        let is_only = |edit: &Edit, new: bool| edit.has_values(new) && !edit.has_values(!new);
        let adds_a_sentence = |edit: &Edit| !edit.has_values(false) && edit.side(true).iter().any(|word| word.is_stop);
        let is_tied = |other: &Rc<Edit>| {
            let is_against = flanks.iter().flatten().any(|word| word.is_value && other.has(true, word));
            let is_beside = is_against || other.span.as_ref().is_some_and(|span| overlap(&reach, span));
            let is_pair = is_only(other, false) && is_only(edit, true) && self.flanks(other).0 == flanks
                || is_only(other, true) && is_only(edit, false) && first.follows == Some(other.last());
            edit.changes_value_of(other)
                || is_beside
                    && (is_pair
                        || region.key(other.last()).change == first.change
                        || is_against && edit.has_values(true))
                    && !(adds_a_sentence(other) || adds_a_sentence(edit))
                    && !seen.is_singled_out(other.last())
        };
        let (is_insertion, reading, run) = (is_only(edit, true), self.view.reading, &self.view.reading.runs[&edit.run]);
        let by_words = edit.values(false).chain(flanks.iter().flatten()).flat_map(|word| self.rows_at(edit.run, word));
        let before = run.keys[..run.keys.partition_point(|&it| it < key)].iter().rev().copied();
        let before = before
            .take_while(|&it| region.key(it).change == first.change || region.key(it).lane != first.lane)
            .chain(first.follows);
        let cuts = run.cutting.iter().copied().take_while(|_| is_insertion);
        let is_near = |row: &usize| reading.rows[*row].span.as_ref().is_some_and(|span| overlap(span, &reach));
        let earlier =
            self.edits_of(seen, by_words.chain(before.map(|key| reading.fact(key).row).chain(cuts).filter(is_near)));
        earlier.filter(|other| !seen.is_out(other.last())).filter(is_tied).map(|other| other.last()).collect()
    }
}
