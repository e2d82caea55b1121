//! Which words have stood at a place, and which edits began and ended each. It is read from the history, so it serves
//! text of any release.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::strip::{Shows, Strip, Unit};
use crate::change::Role;
use crate::checkout::{MarkKind, Standing, View};
use crate::local::Op;
use crate::review::lens::{Edits, Lens, Past, When};
use crate::review::meter::is_spent;

/// Of the changes at a place, so many of the latest are read, and those that wrote what shows or deleted against it.
const MOST_CHANGES: usize = 192;

#[derive(Default)]
pub(super) struct Life {
    /// Both oldest first.
    births: Edits,
    deaths: SmallVec<[Death; 2]>,
    /// It stood on a page for longer than a key.
    lasted: bool,
}

struct Death {
    by: Op,
    /// The same run's edit that has put the word right again.
    mended_by: Option<Op>,
}

impl Life {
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
        self.lasted || self.birth(view).is_some() || self.deaths.last().is_some_and(is_mended)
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
    let is_there = |index: usize| strip.cells.get(index).is_some_and(|cell| cell.shows != Shows::No);
    let shows = |&(index, op): &(usize, Op)| match strip.cells[index].writer == op {
        true => is_there(index),
        false => view.standing(op) == Standing::InEffect && (is_there(index.wrapping_sub(1)) || is_there(index + 1)),
    };
    let latest = changes.split_off(changes.len().saturating_sub(MOST_CHANGES));
    changes.retain(|places| places.iter().any(shows));
    changes.extend(latest);

    let mut lives = Lives::new();
    // What each change began, until the next key shows it to have been passing.
    let mut fresh = BTreeMap::<u32, Vec<Unit>>::new();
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
        let mut passing = previous.and_then(|previous| fresh.remove(&previous)).unwrap_or_default();
        for unit in &before {
            let life = lives.entry(unit.clone()).or_default();
            life.lasted |= !passing.contains(unit);
            life.deaths.extend((!after.contains(unit)).then(|| Death { by: nearest(unit), mended_by: None }));
        }
        passing.retain(|unit| after.contains(unit));
        for unit in after.into_iter().filter(|unit| !before.contains(unit)) {
            let (life, by) = (lives.entry(unit.clone()).or_default(), nearest(&unit));
            let is_own = |death: &&mut Death| {
                death.mended_by.is_none() && history.chain(death.by.chain).run == history.chain(by.chain).run
            };
            match life.deaths.last_mut().filter(is_own) {
                Some(death) => death.mended_by = Some(by),
                None => life.births.push(by),
            }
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
    let released = releases.into_iter().take(MOST_CHANGES).flat_map(|op| read(strip, past, op, true));
    keepers.retain(|&op| view.standing(op) == Standing::InEffect && history.chain(op.chain).edits_text);
    keepers.sort_by(|a, b| history.by_age(b, a));
    keepers.dedup();
    keepers.retain(|&op| changes.iter().all(|places| change(places[0].1) != change(op)));
    let witnessed =
        keepers.into_iter().take(MOST_CHANGES).take_while(|_| !is_spent()).flat_map(|op| read(strip, past, op, false));
    // Where the last keys raced, a run's word first stood on the page that they left together.
    let mut heads = Edits::new();
    for op in changes.iter().rev().map(|places| places[0].1).take_while(|_| !is_spent()) {
        heads.extend((!heads.iter().any(|&later| past.includes(later, op))).then_some(op));
    }
    let mut met = if heads.len() > 1 { strip.then(&Lens::new(past, When::After(heads))) } else { Vec::new() };
    let run = |index: usize| history.chain(strip.cells[index].slot.chain).run;
    met.retain(|unit| unit.cells().windows(2).all(|pair| run(pair[0]) == run(pair[1])));
    for unit in fresh.into_values().flatten().chain(witnessed).chain(released).chain(met) {
        lives.entry(unit).or_default().lasted = true;
    }
    lives
}
