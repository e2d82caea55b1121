//! Works out the [`Legacy`] of each version that a region's keys saw, and of the one that it was taken from.

use std::cell::RefCell;
use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::claims::{Claimed, Space};
use super::{Legacy, Since};
use crate::change::Role;
use crate::checkout::{Form, Gathered, Links, MarkKind, Standing, View, would_touch};
use crate::history::Past;
use crate::local::{Op, Slot};
use crate::words::{self, CellIx, KeyIx, Region, Sight};

/// A released slot. A region leaves out what its given text had lost, which may have been cut since.
struct Entry {
    slot: Slot,
    cell: Option<CellIx>,
    /// Its writer, and then its released cutters. `None` is older than the region's keys.
    keys: SmallVec<[Option<KeyIx>; 2]>,
    claimed: Option<Box<Claimed>>,
    is_soft: bool,
    /// A released edit has written or marked it, or else the word that it is in or the one before.
    is_touched: bool,
    /// A newer move, or a newer revert or undo of one, may have put it after the entry before it.
    follows_seam: bool,
}

struct Reader<'a> {
    view: View<'a>,
    region: &'a Region,
    ops: &'a [Op],
    keys: FxHashMap<Op, KeyIx>,
    entries: Vec<Entry>,
    /// The released keys whose standing depends on more than levels and Ctrl-Z.
    linked: Vec<KeyIx>,
}

type Standings = Rc<[(words::Standing, bool)]>;

/// Gives each sight of a region its legacy, unless no released edit is there. If a claim holds something that was taken as
/// given, the error is that one's time.
pub(crate) fn add_legacies(view: View, gathered: &mut Gathered) -> Result<(), u32> {
    let Some(reader) = view.history.has_released.then(|| Reader::new(view, gathered)).flatten() else { return Ok(()) };
    let read = reader.read_all()?;
    let Region { keys, now, .. } = &mut gathered.region;
    for (sight, (standings, legacy)) in keys.iter_mut().map(|key| &mut key.saw).chain([now]).zip(read) {
        (sight.standings, sight.legacy) = (standings, Some(legacy));
    }
    Ok(())
}

fn entries_of(view: View, gathered: &Gathered, keys: &FxHashMap<Op, KeyIx>) -> Vec<Entry> {
    let (history, mut cells) = (view.history, (0..).zip(&gathered.slots).peekable());
    let (mut entries, mut follows_seam, mut follows_marker) = (Vec::<Entry>::new(), false, false);
    let had = |op: Op| history.is_released(op.chain) && op.seq < view.cut(op.chain);
    let released = Past::new(history, &had);
    for strip in &gathered.strips {
        let is_released = history.is_released(strip.slots.chain);
        for slot in strip.slots.each().take_while(|slot| slot.n < view.cut_char(slot.chain)) {
            let cell = cells.next_if(|it| *it.1 == slot).map(|it| it.0);
            if strip.form == Form::Marker {
                let [was, is] = [released.standing(history.writer(slot)), view.standing(history.writer(slot))];
                follows_seam |= (was == Standing::InEffect) != (is == Standing::InEffect);
                follows_marker |= is_released;
                entries.last_mut().into_iter().for_each(|entry| entry.is_touched |= is_released);
            }
            if strip.form == Form::Marker || !is_released {
                continue;
            }
            let marks = view.marks().iter(strip.marks).map(|mark| (mark.kind, mark.op(slot.n)));
            let marks = marks.filter(|(_, op)| history.is_released(op.chain) && op.seq < view.cut(op.chain));
            let cutters = marks.clone().filter(|it| it.0 == MarkKind::Delete).map(|it| it.1);
            let is_soft = strip.form != Form::Text;
            let has_claims = marks.clone().any(|it| matches!(it.0, MarkKind::Keep | MarkKind::Cover));
            entries.push(Entry {
                slot,
                cell,
                keys: [history.writer(slot)].into_iter().chain(cutters).map(|op| keys.get(&op).copied()).collect(),
                claimed: (is_soft || has_claims).then(|| Claimed::new(view, slot, strip.marks).into()),
                is_soft,
                is_touched: std::mem::take(&mut follows_marker)
                    || marks.map(|it| it.1.chain).chain([slot.chain]).any(|chain| !history.is_import(chain)),
                follows_seam: std::mem::take(&mut follows_seam),
            });
        }
    }
    let ends_word = |entry: &Entry| !entry.is_touched && history.char(entry.slot).is_whitespace();
    for word in entries.split_inclusive_mut(ends_word).filter(|word| word.iter().any(|it| it.is_touched)) {
        word.iter_mut().for_each(|entry| entry.is_touched = true);
    }
    entries
}

impl<'a> Reader<'a> {
    fn new(view: View<'a>, gathered: &'a Gathered) -> Option<Self> {
        let (history, ops) = (view.history, &gathered.ops[..]);
        let released = || ops.iter().copied().zip(0..).filter(|(op, _)| history.is_released(op.chain));
        let keys = released().collect();
        let entries = Some(entries_of(view, gathered, &keys)).filter(|all| all.iter().any(|it| it.is_touched))?;
        let is_linked = |op: Op| {
            let run = history.chain(op.chain).run;
            let has_condition = |op: Op| history.effects(op).iter().filter(|effect| effect.binds()).nth(1).is_some();
            history.effects(op).iter().any(|effect| effect.binds())
                || history.releasing(op).next().is_some()
                || !history.choices(run).is_empty()
                || !history.withdrawals(run).is_empty() && history.switches_of(op.into()).into_iter().any(has_condition)
        };
        let linked = released().filter(|it| is_linked(it.0)).map(|it| it.1).collect();
        Some(Self { view, region: &gathered.region, ops, keys, entries, linked })
    }

    /// For each key, and then for the version that is shown. Sights that are alike share both.
    fn read_all(&self) -> Result<Vec<(Standings, Rc<Legacy>)>, u32> {
        let (view, history, region) = (self.view, self.view.history, self.region);
        let mut all = Vec::<(Standings, Rc<Legacy>)>::with_capacity(self.ops.len() + 1);
        // What the last reading asked for and its version lacked.
        let lacked = RefCell::new(Vec::new());
        for (index, (&op, key)) in self.ops.iter().zip(&region.keys).enumerate() {
            let saw = |other: Op| match self.keys.get(&other) {
                Some(&other) => region.knows(&key.saw, other),
                None => history.clock(other) < history.clock(op) && history.saw(op, other),
            };
            let last =
                all.last().filter(|last| self.goes_on(index, last) && !lacked.borrow().iter().any(|&it| saw(it)));
            if let Some(last) = last {
                all.push(last.clone());
                continue;
            }
            lacked.borrow_mut().clear();
            let has = |other: Op| {
                let has = saw(other);
                lacked.borrow_mut().extend((!has).then_some(other));
                has
            };
            let read = self.read(&key.saw, &Past::new(history, &has), (!self.saw_only_released(op)).then_some(&has))?;
            all.push(shared(read, all.last()));
        }
        let now = self.read(&region.now, &*view, Some(&|op| op.seq < view.cut(op.chain)))?;
        all.push(shared(now, all.last()));
        Ok(all)
    }

    fn saw_only_released(&self, op: Op) -> bool {
        self.view.history.is_released(op.chain) && !self.view.history.is_import(op.chain)
    }

    /// Whether a key saw in the region just what the last one left, and that one cannot have changed the legacy.
    fn goes_on(&self, index: usize, (standings, legacy): &(Standings, Rc<Legacy>)) -> bool {
        let (last, [before, own]) = (index as KeyIx - 1, [index - 1, index].map(|key| &self.region.keys[key].saw));
        let is_out =
            |it: &(words::Standing, bool)| matches!(it.0, words::Standing::Reverted | words::Standing::Withdrawn);
        let is_kept = || match self.saw_only_released(self.ops[index]) {
            true => **legacy == Legacy::default() && !self.linked.contains(&last) && !standings.iter().any(is_out),
            false => !self.view.history.is_released(self.ops[index - 1].chain),
        };
        self.region.knows(own, last)
            && before.unseen == own.unseen
            && Rc::ptr_eq(&before.standings, &own.standings)
            && is_kept()
    }

    /// A version that may have newer changes says which operations it `has`.
    fn read(
        &self,
        sight: &Sight,
        version: &dyn Links,
        has: Option<&dyn Fn(Op) -> bool>,
    ) -> Result<(Standings, Legacy), u32> {
        let (history, mut standings) = (self.view.history, sight.standings.clone());
        for &key in self.linked.iter().filter(|&&key| self.region.knows(sight, key)) {
            let standing = match (version.standing(self.ops[key as usize]), standings[key as usize].0) {
                (Standing::InEffect, _) => words::Standing::InEffect,
                (_, words::Standing::Restated) => words::Standing::Restated,
                (Standing::Withdrawn, _) => words::Standing::Withdrawn,
                _ => words::Standing::Reverted,
            };
            if standing != standings[key as usize].0 {
                Rc::make_mut(&mut standings)[key as usize].0 = standing;
            }
        }
        let standing = |key: KeyIx| match standings[key as usize].0 {
            _ if !self.region.knows(sight, key) => Standing::Absent,
            words::Standing::InEffect => Standing::InEffect,
            words::Standing::Reverted => Standing::Reverted,
            _ => Standing::Withdrawn,
        };
        let own = Version { links: version, standing: &standing };
        let Some(has) = has else {
            let legacy = self.legacy(&own, None)?;
            return Ok((standings, legacy));
        };
        let had = |op: Op| history.is_released(op.chain) && has(op);
        let past = Past::new(history, &had);
        let stood = |(key, &op): (KeyIx, &Op)| match history.targets_in(history.chain(op.chain).run).next() {
            _ if !history.is_released(op.chain) || standing(key) == Standing::Absent => Standing::Absent,
            None if self.linked.binary_search(&key).is_err() => Standing::InEffect,
            _ => past.standing(op),
        };
        let stood = Vec::from_iter((0..).zip(self.ops).map(stood));
        let legacy = self.legacy(&Version { links: &past, standing: &|key| stood[key as usize] }, Some(&own))?;
        Ok((standings, legacy))
    }

    fn outcome(&self, claimed: &Claimed, version: &Version) -> super::claims::Outcome {
        claimed.outcome(self.view.history, version.links, &|op| version.of(self.keys.get(&op).copied()))
    }

    /// What some released changes showed, and of that what still holds in a version that has `newer` ones too.
    fn legacy(&self, released: &Version, newer: Option<&Version>) -> Result<Legacy, u32> {
        let (mut legacy, mut freed, mut chosen) = (Legacy::default(), FxHashSet::default(), Vec::new());
        let turned = newer.map(|newer| self.turned(released, newer));
        let is_turned =
            |key: &Option<KeyIx>| turned.as_ref().zip(*key).is_some_and(|(turned, key)| turned[key as usize]);
        let mut states = Vec::with_capacity(self.entries.len());
        for entry in &self.entries {
            let mut acts = entry.keys.iter().map(|&key| released.of(key) == Standing::InEffect);
            let shows = acts.next() == Some(true) && !acts.any(|it| it);
            let mut state = State { shows, is_settled: !entry.keys.iter().any(is_turned) };
            if let Some(claimed) = entry.claimed.as_ref().filter(|it| it.has_claims()) {
                let mut then = self.outcome(claimed, released);
                let now = newer.map(|newer| self.outcome(claimed, newer)).filter(|now| *now != then);
                (state.shows, state.is_settled) = (then.shows, state.is_settled && now.is_none());
                if entry.is_soft {
                    then.held.retain(|op| *op != claimed.writer && then.shows);
                }
                let is_anew = |it: &Version| claimed.is_chosen_anew(self.view.history, [released.links, it.links]);
                if !entry.is_soft && newer.is_some_and(is_anew) {
                    let now = now.unwrap_or(then);
                    for op in now.held {
                        let key = *self.keys.get(&op).ok_or_else(|| self.view.history.clock(op))?;
                        legacy.claimed.extend(entry.cell.map(|cell| (key, cell)));
                    }
                    legacy.covered.extend(entry.cell.filter(|_| now.is_covered));
                    chosen.extend(entry.cell);
                    states.push(state);
                    continue;
                }
                for op in then.held {
                    let key = *self.keys.get(&op).ok_or_else(|| self.view.history.clock(op))?;
                    let is_freed = is_turned(&Some(key)) || now.as_ref().is_some_and(|now| !now.held.contains(&op));
                    if is_freed { &mut freed } else { &mut legacy.claimed }.extend(entry.cell.map(|cell| (key, cell)));
                }
                let held_now =
                    now.iter().flat_map(|now| &now.held).filter_map(|op| self.keys.get(op).copied().zip(entry.cell));
                freed.extend(held_now.filter(|mark| !legacy.claimed.contains(mark)));
                legacy.covered.extend(entry.cell.filter(|_| then.is_covered && now.is_none_or(|now| now.is_covered)));
            }
            if let Some(claimed) = entry.claimed.as_ref().filter(|_| entry.is_soft) {
                state.shows = claimed.has_keeps() && claimed.as_space(released.links) == Space::Kept;
            }
            states.push(state);
        }
        self.show_spaces(released, &mut states);
        let stays = |&at: &usize| newer.is_none_or(|newer| self.is_gap_settled(at, &states, [released, newer]));
        let spaces = (0..states.len()).filter(|&at| self.entries[at].is_soft && states[at].shows);
        legacy.spaces = spaces.filter(stays).filter_map(|at| self.entries[at].cell).collect();
        legacy.since = newer.map(|_| {
            let is_settled = |key: KeyIx| released.of(Some(key)) != Standing::Absent && !is_turned(&Some(key));
            Since {
                settled: (0..self.ops.len() as KeyIx).map(is_settled).collect(),
                released: self.ops.iter().map(|op| self.view.history.is_released(op.chain)).collect(),
                freed,
                chosen,
                places: self.places(&states),
            }
        });
        Ok(legacy)
    }

    /// By key: it stands otherwise than it did, or a newer revert has taken it back anew.
    fn turned(&self, released: &Version, newer: &Version) -> Vec<bool> {
        let (history, mut by_run) = (self.view.history, FxHashMap::default());
        let is_anew = |&target: &u32| {
            let is_newer =
                |op: Op| !history.is_released(op.chain) && history.run_of(op.chain).opening.role == Role::Revert;
            let mut writes = history.uses(target).levels.iter().filter(|it| is_newer(it.0));
            writes.any(|&(op, level)| newer.links.counts(history, op) && level > released.links.level(target))
                && newer.links.level(target) % 2 == 1
                && released.links.level(target) % 2 == 1
        };
        let is_turned = |(key, op): (KeyIx, &Op)| {
            let run = history.chain(op.chain).run;
            let anew = by_run.entry(run).or_insert_with(|| {
                let targets = history.run(run).targets.iter().copied().filter(is_anew);
                Vec::from_iter(targets.flat_map(|target| history.target_ops(&history.targets[target as usize])))
            });
            newer.of(Some(key)) != released.of(Some(key)) || anew.iter().any(|ops| ops.covers((*op).into()))
        };
        (0..).zip(self.ops).map(is_turned).collect()
    }

    /// The rule of `checkout/spaces.rs`.
    fn show_spaces(&self, released: &Version, states: &mut [State]) {
        let (history, entries, mut left) = (self.view.history, &self.entries, None);
        for right in 0..states.len() {
            let Some(left) = states[right].shows.then(|| left.replace(right)).flatten().filter(|it| it + 1 < right)
            else {
                continue;
            };
            let [a, b] = [left, right].map(|at| entries[at].slot);
            let is_ready = |&at: &usize| {
                entries[at].is_soft
                    && entries[at].claimed.as_ref().is_some_and(|it| it.as_space(released.links) == Space::Ready)
            };
            if would_touch(history.char(a), history.char(b))
                && !history.is_row(a, b)
                && !entries[left + 1..=right].iter().any(|entry| entry.follows_seam)
                && let Some(space) = (left + 1..right).find(is_ready)
            {
                states[space].shows = true;
            }
        }
    }

    /// For a soft space, up to what showed on its two sides.
    fn is_gap_settled(&self, at: usize, states: &[State], versions: [&Version; 2]) -> bool {
        let start = states[..at].iter().rposition(|it| it.shows).unwrap_or(0);
        let end = (at + 1..states.len()).find(|&it| states[it].shows).map_or(states.len(), |it| it + 1);
        let [then, now] =
            versions.map(|version| self.entries[at].claimed.as_ref().map(|it| it.as_space(version.links)));
        then == now && states[start..end].iter().all(|it| it.is_settled)
    }

    fn places(&self, states: &[State]) -> Vec<Option<u32>> {
        let (mut places, mut place) = (vec![None; self.region.cells.len()], 0);
        for (entry, state) in self.entries.iter().zip(states) {
            place += u32::from(state.shows) + u32::from(!entry.is_touched || entry.follows_seam);
            entry.cell.filter(|_| state.shows).into_iter().for_each(|cell| places[cell as usize] = Some(place));
        }
        places
    }
}

/// A version, with a quick way to the standings of the region's keys.
struct Version<'a> {
    links: &'a dyn Links,
    standing: &'a dyn Fn(KeyIx) -> Standing,
}

impl Version<'_> {
    fn of(&self, key: Option<KeyIx>) -> Standing {
        key.map_or(Standing::InEffect, self.standing)
    }
}

/// Whether an entry shows by the released changes alone, and whether all its marks are settled.
struct State {
    shows: bool,
    is_settled: bool,
}

/// The rule takes two sights for alike just if they share their standings.
fn shared((standings, legacy): (Standings, Legacy), last: Option<&(Standings, Rc<Legacy>)>) -> (Standings, Rc<Legacy>) {
    match last.filter(|last| *last.1 == legacy && last.0 == standings) {
        Some(last) => last.clone(),
        None => (standings[..].into(), legacy.into()),
    }
}
