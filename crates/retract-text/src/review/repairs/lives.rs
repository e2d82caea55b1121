//! Which words have stood at a place, and which edits began and ended each. It is read from the history, so it serves
//! text of any release.

use std::collections::BTreeMap;
use std::ops::Range;

use retract_prose::is_letter;
use smallvec::SmallVec;

use super::strip::{Cell, Shows, Strip, Unit};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, Standing, View};
use crate::local::{Aside, Op};
use crate::review::lens::{Edits, Lens, Past, When};
use crate::review::meter::is_spent;

/// Of the changes at a place, so many of the latest are read, and those that wrote what shows or deleted against it.
const MOST_CHANGES: usize = 192;
/// Fewer are where all of them would have more cells than this, but not fewer than the least.
const MOST_CELLS: usize = 1_024 * MOST_CHANGES;
const LEAST_CHANGES: usize = 8;

#[derive(Default)]
pub(super) struct Life {
    /// Both oldest first.
    births: Edits,
    deaths: SmallVec<[Death; 2]>,
    /// It stood on a page for longer than a key.
    lasted: bool,
    /// The edit since which it stands, and whether another has found it so.
    since: Option<Op>,
    is_seen: bool,
    /// When it last stood, that was only between two keys of a row.
    has_passed: bool,
}

/// The cell before which a change has left its writer's caret.
struct Caret {
    key: Op,
    cell: usize,
}

impl Caret {
    /// `places` are the cells at which the change worked, in order.
    fn after(strip: &Strip, places: &[(usize, Op)]) -> Self {
        let written = places.iter().filter(|&&(index, op)| strip.cells[index].writer == op);
        let last =
            written.filter(|it| strip.cells[it.0].form == Form::Text).max_by_key(|&&(index, op)| (op.seq, index));
        let edit = places.iter().find(|it| !strip.view.history.is_aside(it.1)).unwrap_or(&places[0]);
        Self { key: edit.1, cell: last.map_or(places[0].0, |&(index, _)| index + 1) }
    }

    /// Whether the run's next change types or erases on from here, among the `words` that it found.
    fn leads_to(&self, strip: &Strip, places: &[(usize, Op)], words: &[Unit]) -> bool {
        let mut edited = places.iter().filter(|&&(_, op)| !strip.view.history.is_aside(op));
        let is_beside = |index: usize| {
            let between = if index < self.cell { index + 1..self.cell } else { self.cell..index };
            !words.iter().flat_map(Unit::cells).any(|cell| between.contains(cell))
        };
        edited.clone().filter(|&&(index, op)| strip.cells[index].writer != op).count() <= 1
            && edited.next().is_some_and(|&(index, _)| is_beside(index))
    }
}

struct Death {
    by: Op,
    /// The same run's edit that has put the word right again.
    mended_by: Option<Op>,
}

impl Life {
    /// Notes the edit that ends it. If that went on from a `key` of its row, a word that began with or after this key
    /// is nobody's, whatever a colleague did to it meanwhile.
    fn end(&mut self, past: &Past, by: Op, key: Option<Op>) {
        let typed = |op: Op| past.view.history.written(op.into()).len();
        let key = key.filter(|&key| past.view.standing(key) == past.view.standing(by) && typed(by) <= 1);
        // Whoever turns from typing to erasing may have finished the word.
        let is_between =
            |(key, since): (Op, Op)| !past.saw(key, since) && (typed(key) == typed(by) || !past.includes(key, since));
        self.has_passed = key.zip(self.since).is_some_and(is_between);
        self.lasted |= std::mem::take(&mut self.is_seen) && !self.has_passed;
        if self.has_passed && self.births.last() == self.since.as_ref() {
            self.births.pop();
        } else {
            self.deaths.push(Death { by, mended_by: None });
        }
    }

    /// The latest edit in effect that began it, unless one has ended it since.
    pub fn birth(&self, view: View) -> Option<Op> {
        let acts = |op: Op| view.standing(op) == Standing::InEffect;
        let birth = self.births.iter().copied().rfind(|&op| acts(op))?;
        let ends = |death: &Death| {
            acts(death.by)
                && !death.mended_by.is_some_and(acts)
                && view.history.clock(death.by) > view.history.clock(birth)
        };
        (!self.deaths.iter().any(ends)).then_some(birth)
    }

    /// Whether somebody wrote it. What one key spelt and the next changed counts only while just the first is in effect.
    pub fn is_written(&self, view: View) -> bool {
        let is_mended = |death: &Death| death.mended_by.is_some_and(|op| view.standing(op) == Standing::InEffect);
        self.lasted || self.is_seen || self.birth(view).is_some() || self.deaths.last().is_some_and(is_mended)
    }

    /// The edits that ended it, whatever their standing.
    pub fn enders(&self) -> impl Iterator<Item = Op> {
        self.deaths.iter().filter(|death| death.mended_by.is_none()).map(|death| death.by)
    }
}

pub(super) type Lives = BTreeMap<Unit, Life>;

/// The units of a strip before or after the change that holds an operation.
pub(super) fn read(strip: &Strip, past: &Past, op: Op, after: bool) -> Vec<Unit> {
    let when = if after { When::After } else { When::Before };
    strip.then(&Lens::new(past, when(Edits::from_elem(op, 1))))
}

/// Those of some edits, given oldest first, that no other has seen.
pub(super) fn heads(past: &Past, edits: impl DoubleEndedIterator<Item = Op>) -> Edits {
    let mut heads = Edits::new();
    for op in edits.rev().take_while(|_| !is_spent()) {
        heads.extend((!heads.iter().any(|&later| past.includes(later, op))).then_some(op));
    }
    heads
}

/// Whether a key has only set its own letters apart from a word, which is just as another run wrote it.
fn is_freed(strip: &Strip, word: &Unit, key: Op) -> bool {
    let (history, cells) = (strip.view.history, &strip.cells);
    let (first, last) = word.span().into_inner();
    let run = |cell: &Cell| history.chain(cell.slot.chain).run;
    let goes_on = |left: &Cell, right: &Cell| {
        is_letter(left.char) && is_letter(right.char) && history.is_row(left.slot, right.slot)
    };
    !history.written(key.into()).is_empty()
        && run(&cells[first]) != history.chain(key.chain).run
        && word.cells().iter().all(|&index| run(&cells[index]) == run(&cells[first]))
        && !cells[..first].iter().any(|left| goes_on(left, &cells[first]))
        && !cells[last + 1..].iter().any(|right| goes_on(&cells[last], right))
}

/// Whether a colleague was typing on inside a word while a `key` formed it.
fn was_half_typed(strip: &Strip, past: &Past, word: &Unit, key: Op) -> bool {
    word.cells().windows(2).any(|pair| is_typed_on(strip, past, pair[0]..pair[1], key))
}

/// Whether the row of the first of some cells goes on among the others, by an edit that raced a `key`.
fn is_typed_on(strip: &Strip, past: &Past, cells: Range<usize>, key: Op) -> bool {
    let (view, left) = (strip.view, &strip.cells[cells.start]);
    strip.cells[cells.start + 1..cells.end].iter().any(|next| {
        view.history.is_row(left.slot, next.slot)
            && view.standing(left.writer) == view.standing(next.writer)
            && !(past.includes(key, next.writer) || past.saw(next.writer, key))
    })
}

pub(super) fn lives(strip: &Strip, past: &Past) -> Lives {
    let (view, history) = (strip.view, strip.view.history);
    let change = |op: Op| history.graph.change_of(history.lv(op));
    // Each change, with the cells at which its operations worked.
    let mut places = BTreeMap::<u32, Vec<(usize, Op)>>::new();
    for index in 0..strip.cells.len() {
        for op in strip.edits(index..index + 1) {
            places.entry(change(op).start).or_default().push((index, op));
        }
    }
    let mut changes: Vec<_> = places.into_values().collect();
    changes.sort_by(|a, b| history.by_age(&a[0].1, &b[0].1));
    let is_there = |index: usize| strip.cells.get(index).is_some_and(|cell| cell.shows == Shows::Yes);
    let shows = |&(index, op): &(usize, Op)| match strip.cells[index].writer == op {
        true => is_there(index),
        false => view.standing(op) == Standing::InEffect && (is_there(index.wrapping_sub(1)) || is_there(index + 1)),
    };
    let most = (MOST_CELLS / strip.cells.len().max(1)).clamp(LEAST_CHANGES, MOST_CHANGES);
    let latest = changes.split_off(changes.len().saturating_sub(most));
    changes.retain(|places| places.iter().any(shows));
    changes.extend(latest);

    let mut lives = Lives::new();
    // What each change began, until the next key shows it to have been passing.
    let mut fresh = BTreeMap::<u32, Vec<Unit>>::new();
    let mut carets = BTreeMap::<u32, Caret>::new();
    for places in changes.iter().take_while(|_| !is_spent()) {
        let op = places[0].1;
        let [before, after] = [false, true].map(|after| read(strip, past, op, after));
        let nearest = |unit: &Unit| {
            let distance =
                |index: usize| unit.span().start().saturating_sub(index) + index.saturating_sub(*unit.span().end());
            let rank = |&&(index, op): &&(usize, Op)| (view.standing(op) == Standing::Withdrawn, distance(index));
            places.iter().min_by_key(rank).expect("a change has a place").1
        };
        let previous = history.prev(history.graph.op(change(op).start)).map(|prev| change(prev).start);
        let key = previous.and_then(|it| carets.get(&it)).filter(|it| it.leads_to(strip, places, &before));
        let mut passing = key.and(previous).and_then(|previous| fresh.remove(&previous)).unwrap_or_default();
        for unit in &before {
            let life = lives.entry(unit.clone()).or_default();
            // A colleague who lags still sees what the next key has ended.
            life.is_seen |= !passing.contains(unit) && !life.has_passed;
            if !after.contains(unit) {
                let is_typed = || passing.iter().flat_map(Unit::cells).any(|cell| unit.cells().contains(cell));
                life.end(past, nearest(unit), key.filter(|_| is_typed()).map(|it| it.key));
            }
        }
        carets.insert(change(op).start, Caret::after(strip, places));
        passing.retain(|unit| after.contains(unit));
        for unit in after.into_iter().filter(|unit| !before.contains(unit)) {
            let (life, by) = (lives.entry(unit.clone()).or_default(), nearest(&unit));
            let is_own = |death: &&mut Death| {
                death.mended_by.is_none() && history.chain(death.by.chain).run == history.chain(by.chain).run
            };
            match life.deaths.last_mut().filter(is_own) {
                Some(death) => death.mended_by = Some(by),
                None => life.births.extend((!was_half_typed(strip, past, &unit, by)).then_some(by)),
            }
            life.lasted |= is_freed(strip, &unit, by);
            (life.since, life.has_passed) = (Some(by), false);
            passing.push(unit);
        }
        fresh.insert(change(op).start, passing);
    }
    // A word that a claim holds was on its writer's page.
    let mut keepers: Vec<Op> =
        strip.cells[strip.focus.clone()].iter().flat_map(|cell| strip.marking(cell, MarkKind::Keep)).collect();
    // So was what the release of an outgrown claim left, which finished its writer's key.
    let ends_outgrown =
        |op: &Op| view.standing(*op) != Standing::Absent && history.run_of(op.chain).opening.role == Role::Attributes;
    let mut releases: Vec<Op> = keepers.iter().flat_map(|&op| history.releasing(op)).filter(ends_outgrown).collect();
    releases.sort_by(|a, b| history.by_age(b, a));
    releases.dedup();
    let released = releases.into_iter().take(most).flat_map(|op| read(strip, past, op, true));
    keepers.retain(|&op| view.standing(op) == Standing::InEffect && history.chain(op.chain).edits_text);
    keepers.sort_by(|a, b| history.by_age(b, a));
    keepers.dedup();
    keepers.retain(|&op| {
        history.is_claim(op, Aside::Supplied) || changes.iter().all(|places| change(places[0].1) != change(op))
    });
    let page = |claim: Op| {
        // Whoever held a replacement has not chosen the word that its run was still typing.
        let is_half =
            |it: &Unit| history.is_claim(claim, Aside::Replacement) && lives.get(it).is_some_and(|it| it.has_passed);
        Vec::from_iter(read(strip, past, claim, false).into_iter().filter(|it| !is_half(it)))
    };
    let witnessed = Vec::from_iter(keepers.into_iter().take(most).take_while(|_| !is_spent()).flat_map(page));
    // Where the last keys raced, a run's word first stood on the page that they left together.
    let heads = heads(past, changes.iter().map(|places| places[0].1));
    let mut met = if heads.len() > 1 { strip.then(&Lens::new(past, When::After(heads))) } else { Vec::new() };
    let run = |index: usize| history.chain(strip.cells[index].slot.chain).run;
    met.retain(|unit| unit.cells().windows(2).all(|pair| run(pair[0]) == run(pair[1])));
    // Nor has whoever made a word with the first keys of another's.
    let left = Vec::from_iter(fresh.into_values().flatten().filter(|it| !lives[it].has_passed));
    for unit in left.into_iter().chain(witnessed).chain(released).chain(met) {
        lives.entry(unit).or_default().lasted = true;
    }
    lives
}
