//! What a reviewer's choice writes. Each operation stands only while its revert does, so an undo needs nothing more.

use retract_prose::joins;
use rustc_hash::{FxHashMap, FxHashSet};

use super::lens::{Edits, When, holds};
use super::scene::{Scene, Zone};
use super::survey::{Sides, Survey, Traced};
use super::window::{Cell, Cells, Reading, Window, whole_values};
use crate::checkout::{MarkKind, Standing, View, would_touch};
use crate::history::{History, cut_of};
use crate::local::{Effect, Link, Op, Operation, Ops, Slot, Slots, Target};
use crate::rules::gaps::origins_after;
use crate::{Choice, Choices, Error};

/// A change to some cells of a window.
pub(super) struct Rewrite {
    pub hides: Vec<usize>,
    pub shows: Vec<usize>,
    /// The cells after which a soft space must go.
    spaces: Vec<usize>,
    /// How it then reads, but for those spaces.
    result: Reading,
}

impl Rewrite {
    pub fn is_empty(&self) -> bool {
        self.hides.is_empty() && self.shows.is_empty()
    }

    /// How some cells then read, with the spaces at their ends.
    pub fn spell(&self, cells: &Cells) -> String {
        let (chars, mut text) = (self.result.chars_in(cells), String::new());
        let is_spaced = |at: usize| self.spaces.binary_search(&(self.result.cells[at] as usize)).is_ok();
        text.extend(chars.start.checked_sub(1).filter(|&before| is_spaced(before)).map(|_| ' '));
        for at in chars {
            text.push(self.result.chars[at]);
            text.extend(is_spaced(at).then_some(' '));
        }
        text
    }
}

/// One operation of a revert or a settlement, whose targets have no index yet.
pub(crate) struct Decision {
    pub operation: Operation<'static>,
    pub links: Vec<(Link, Target)>,
}

impl Decision {
    pub fn intern(mut self, history: &mut History) -> Operation<'static> {
        self.operation
            .effects
            .extend(self.links.into_iter().map(|(link, target)| Effect::Target(link, history.intern(target))));
        self.operation
    }

    /// Ends earlier choices for as long as a target stands taken back.
    pub fn releasing(view: View, mut earlier: Vec<Op>, target: &Target) -> Option<Self> {
        earlier.sort_by(|a, b| view.history.by_age(a, b));
        earlier.dedup();
        let operation = Operation::with(earlier.iter().map(|&op| Effect::Op(Link::Release, op)));
        (!earlier.is_empty()).then(|| Self { operation, links: vec![(Link::While, target.clone())] })
    }
}

/// The edits that a choice is about.
pub(super) fn chosen_edits(history: &History, choice: Op) -> Option<(Link, u32)> {
    history.effects(choice).iter().find_map(|effect| match *effect {
        Effect::Target(link @ (Link::Spares | Link::Original), edits) => Some((link, edits)),
        _ => None,
    })
}

pub(super) fn overlaps(sorted: &[Ops], others: &[Ops]) -> bool {
    let next = |ops: &Ops| sorted.get(sorted.partition_point(|it| (it.chain, it.end) <= (ops.chain, ops.start)));
    others.iter().any(|ops| next(ops).is_some_and(|next| next.overlap(*ops) > 0))
}

impl View<'_> {
    /// What a revert writes besides its levels. One that changes no level decides nothing anew.
    pub(crate) fn decisions(self, targets: &[Target], choices: &Choices) -> Result<Vec<Decision>, Error> {
        let history = self.history;
        let is_raised =
            |target: &&Target| history.find_target(target).is_none_or(|it| self.level(it).is_multiple_of(2));
        let raised: Vec<Target> = targets.iter().filter(is_raised).cloned().collect();
        let mut decisions: Vec<_> =
            raised.iter().filter_map(|it| Decision::releasing(self, self.superseded(it), it)).collect();
        let mut named = Vec::new();
        for (id, choice) in &choices.named {
            let edits = history.passage_edits([id])?;
            let is_selected =
                |ops: &Ops| targets.iter().any(|it| holds(self, it, Op { chain: ops.chain, seq: ops.start }));
            if !edits.iter().any(is_selected) {
                return Err(Error::BadSelection("a choice names a passage that this revert does not take back"));
            }
            named.extend(edits.into_iter().map(|ops| (ops, *choice)));
        }
        if choices.contested == Choice::Exact && named.iter().all(|(_, choice)| *choice == Choice::Exact) {
            return Ok(decisions);
        }
        named.sort_by_key(|(ops, _)| *ops);
        let unseen =
            choices.seen.as_ref().map(|seen| history.find_version(seen)).transpose()?.map(|it| history.cuts(&it));
        let is_unseen = |op: Op| unseen.as_ref().is_some_and(|cuts| op.seq >= cut_of(cuts, op.chain));
        let survey = Survey::noisy(Scene::new(self, raised, Some(Standing::InEffect)), |_, _: &Zone| !named.is_empty());
        for passage in &survey.passages {
            let choice_of = |ops: &Ops| {
                let next = named.get(named.partition_point(|(it, _)| (it.chain, it.end) <= (ops.chain, ops.start)));
                next.filter(|(it, _)| it.overlap(*ops) > 0).map(|(_, choice)| *choice)
            };
            let contested = !passage.rivals.is_empty();
            match passage.edits.iter().find_map(choice_of).or(contested.then_some(choices.contested)) {
                Some(Choice::Keep) => decisions.extend(survey.keeping(passage)),
                Some(Choice::Original) if !passage.rivals.iter().all(|&op| is_unseen(op)) => {
                    let rewrite = survey.restoring(passage, &survey.sides(passage), &|cell| is_unseen(cell.writer));
                    decisions.extend(survey.writing(passage, &rewrite, true));
                }
                _ => {}
            }
        }
        Ok(decisions)
    }

    /// The choices that would come back with a target's level, and those that spare its edits now.
    fn superseded(self, target: &Target) -> Vec<Op> {
        let history = self.history;
        let links = history.find_target(target).map_or(&[][..], |it| &history.uses(it).links);
        let releases = |op: Op| matches!(history.effects(op).first(), Some(Effect::Op(Link::Release, _)));
        let spares = |&op: &Op| {
            let edits = chosen_edits(history, op).filter(|(link, _)| *link == Link::Spares);
            self.standing(op) == Standing::InEffect
                && edits.is_some_and(|(_, it)| {
                    target.edits.is_empty() || overlaps(&target.edits, &history.targets[it as usize].edits)
                })
        };
        let dormant = links.iter().copied().filter(|&op| !releases(op));
        dormant.chain(history.choices(target.run).iter().copied().filter(spares)).collect()
    }
}

impl Survey<'_> {
    /// A passage's edits by run, each with the target that takes them back.
    pub fn edits_by_target(&self, passage: &Traced) -> Vec<(Target, &Target)> {
        let history = self.scene.view.history;
        let mut runs: Vec<_> = passage.edits.iter().map(|ops| history.chain(ops.chain).run).collect();
        runs.sort_by_key(|&run| history.run(run).id);
        runs.dedup();
        let of_run = |run| {
            let edits = passage.edits.iter().copied().filter(|ops| history.chain(ops.chain).run == run).collect();
            Some((Target { run, edits, own: false }, self.scene.targets.iter().find(|target| target.run == run)?))
        };
        runs.into_iter().filter_map(of_run).collect()
    }

    pub fn keeping(&self, passage: &Traced) -> Vec<Decision> {
        let links = |(edits, target): (_, &Target)| vec![(Link::Spares, edits), (Link::While, target.clone())];
        self.edits_by_target(passage)
            .into_iter()
            .map(|it| Decision { operation: Operation::default(), links: links(it) })
            .collect()
    }

    /// Makes a passage read as it did before its edits, but for others' whole sentences and the cells to `leave`.
    pub fn restoring(&self, passage: &Traced, sides: &Sides, leave: &dyn Fn(&Cell) -> bool) -> Rewrite {
        let (window, Sides { base, with, .. }) = (self.window(passage), sides);
        let lens = self.scene.lens(When::Without(&self.scene.scope));
        let (mut hides, mut shows) = (Vec::new(), Vec::new());
        let is_left = |index: usize| sides.spares(index) || leave(&window.cells[index]);
        let (apart, cuts) = self.apart(passage, base);
        for index in passage.reach.clone() {
            let cell = &window.cells[index];
            if let Some(&returns) = apart.get(&index) {
                shows.extend(returns.then_some(index));
                continue;
            }
            let parts_old_word = || {
                let at = base.chars_in(&(index..index)).start;
                joins(&base.chars[..at], &base.chars[at..])
            };
            match (base.has(index), lens.shows(cell)) {
                // What its own author has withdrawn since is not the reviewer's to bring back.
                (true, false) if lens.standing(cell.writer) == Standing::InEffect => shows.push(index),
                (false, true) if cell.soft && !lens.keeps(cell) => hides.extend(parts_old_word().then_some(index)),
                (false, true) if !is_left(index) => hides.push(index),
                _ => {}
            }
        }
        let shown = |_, cell: &Cell| lens.shows(cell).then(|| !cell.soft || lens.keeps(cell));
        let before = |cut| window.read(&passage.margin, &self.scene.lens(When::Before(Edits::from_elem(cut, 1))));
        let uncut: Vec<Reading> = cuts.into_iter().map(before).collect();
        finish(
            window,
            &passage.margin,
            (hides, shows),
            shown,
            &[base, with].into_iter().chain(&uncut).collect::<Vec<_>>(),
        )
    }

    /// Edits that were made away from a passage are no corrections of it, also once another run has cut the text between.
    /// Gives the hidden cells that they deleted or wrote, each with whether it returns, and those cuts.
    fn apart(&self, passage: &Traced, base: &Reading) -> (FxHashMap<usize, bool>, Vec<Op>) {
        let (view, window, Traced { core, reach, .. }) = (self.scene.view, self.window(passage), passage);
        let (mut apart, mut cuts) = (FxHashMap::default(), Vec::new());
        let counts = |op: Op| view.standing(op) == Standing::InEffect && self.is_later(passage, op);
        let run = |op: Op| view.history.chain(op.chain).run;
        for outwards in [(reach.start..core.start).rev().collect(), (core.end..reach.end).collect::<Vec<_>>()] {
            let mut nearer = Edits::new();
            for index in outwards.into_iter().filter(|&index| !window.cells[index].soft) {
                let cell = &window.cells[index];
                let deleters = view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete);
                let deleters: Edits = deleters.filter(|&op| !cell.visible && counts(op)).collect();
                let is_apart = |op: Op| {
                    !nearer.is_empty() && nearer.iter().all(|&cut| run(cut) != run(op) && !self.scene.past.saw(op, cut))
                };
                if deleters.iter().any(|&op| is_apart(op)) {
                    apart.insert(index, false);
                } else if base.has(index) {
                    nearer = if cell.char.is_whitespace() { nearer } else { deleters };
                } else if !deleters.is_empty() && counts(cell.writer) && is_apart(cell.writer) {
                    apart.insert(index, true);
                    cuts.extend(deleters.first().filter(|&cut| cuts.last() != Some(cut)));
                }
            }
        }
        (apart, cuts)
    }

    /// Deletes what shows of some cells, as whole values, unless the text had it before the passage's edits.
    pub fn removing(&self, passage: &Traced, cells: &Cells, goes: &dyn Fn(usize) -> bool) -> Rewrite {
        const MARGIN: u32 = 64;
        let (scene, window) = (&self.scene, self.window(passage));
        // A short passage is read whole, so that the result can be shown in it.
        let reach = if passage.is_short() { &passage.reach } else { cells };
        let margin = window.around(&(cells.start.min(reach.start)..cells.end.max(reach.end)), MARGIN, &window.all());
        let [now, base] = [When::Now, When::Base(passage.first.clone(), &scene.scope)]
            .map(|when| window.read(&margin, &scene.lens(when)));
        let wide = now.chars_in(&whole_values(cells.clone(), &[&now]));
        let is_marked = |at: usize| cells.contains(&(now.cells[at] as usize)) && goes(now.cells[at] as usize);
        let is_old = |at: usize| base.has(now.cells[at] as usize);
        let mut going: Vec<bool> = (0..now.chars.len()).map(|at| is_marked(at) && !is_old(at)).collect();
        let original: FxHashSet<&[char]> = (base.values())
            .filter(|value| {
                passage.core.contains(&base.cells_of(value).start)
                    && !value.clone().any(|at| now.has(base.cells[at] as usize))
            })
            .map(|value| &base.chars[value])
            .collect();
        for value in now.values().filter(|value| wide.start <= value.start && value.end <= wide.end) {
            let stays = value.clone().any(is_old) || original.contains(&now.chars[value.clone()]);
            let goes = !stays && value.clone().any(is_marked);
            going[value].fill(goes);
        }
        let mut hides: Vec<usize> = wide.filter(|&at| going[at]).map(|at| now.cells[at] as usize).collect();
        let lens = scene.lens(When::Without(&scene.scope));
        hides.retain(|&cell| !window.cells[cell].soft || lens.keeps(&window.cells[cell]));
        // Blanks alone would only push the words that stay together.
        if hides.iter().all(|&cell| window.cells[cell].char.is_whitespace()) {
            hides.clear();
        }
        let shown = |_, cell: &Cell| cell.visible.then(|| !cell.soft || lens.keeps(cell));
        finish(window, &margin, (hides, Vec::new()), shown, &[&now])
    }

    /// The operations of a rewrite. As the choice `original`, it yields to concurrent reviewers who chose otherwise.
    pub fn writing(&self, passage: &Traced, rewrite: &Rewrite, is_original: bool) -> Vec<Decision> {
        let (view, cells) = (self.scene.view, &self.window(passage).cells);
        let mut effects: Vec<Effect> = Vec::new();
        for cell in rewrite.hides.iter().map(|&cell| &cells[cell]) {
            let is_own = cell.soft || self.touched(cell).is_some_and(|one| one.wrote);
            let joined = match effects.last_mut() {
                Some(Effect::Cover(last)) if is_own => last.join(cell.slot.into()),
                Some(Effect::Delete(last)) if !is_own => last.join(cell.slot.into()),
                _ => false,
            };
            effects.extend((!joined).then(|| if is_own { Effect::Cover } else { Effect::Delete }(cell.slot.into())));
        }
        let alike = |&a: &usize, &b: &usize| {
            let next = Slot { n: cells[a].slot.n + 1, ..cells[a].slot };
            cells[b].slot == next && cells[a].marks == cells[b].marks && cells[a].like_its_neighbours
        };
        for row in rewrite.shows.chunk_by(alike) {
            let Cell { slot, marks, .. } = cells[row[0]];
            let mut hiders: Vec<Op> = view.marks().hiders(marks, slot.n).map(|(_, op)| op).collect();
            hiders.sort_by(|a, b| view.history.by_age(a, b));
            effects.push(Effect::Keep(Slots { chain: slot.chain, start: slot.n, end: slot.n + row.len() as u32 }));
            effects.extend(hiders.into_iter().map(Effect::Excuse));
        }
        let space = |&cell: &usize| Operation::soft_space(origins_after(view, Some(cells[cell].slot), false));
        let Some((edits, target)) = self.edits_by_target(passage).into_iter().next() else { return Vec::new() };
        let links: Vec<_> =
            is_original.then_some((Link::Original, edits)).into_iter().chain([(Link::While, target.clone())]).collect();
        let operations = [Operation::with(effects)].into_iter().chain(rewrite.spaces.iter().map(space));
        operations.map(|operation| Decision { operation, links: links.clone() }).collect()
    }
}

/// Works out how some cells read after a rewrite, and parts the characters that it makes neighbours for the first time.
fn finish(
    window: &Window,
    cells: &Cells,
    (hides, shows): (Vec<usize>, Vec<usize>),
    shown: impl Fn(usize, &Cell) -> Option<bool>,
    stood: &[&Reading],
) -> Rewrite {
    let result = window.read_if(cells, |index, cell| match shows.binary_search(&index) {
        Ok(_) => Some(true),
        Err(_) => shown(index, cell).filter(|_| hides.binary_search(&index).is_err()),
    });
    let were_neighbours = |pair: &[u32]| stood.iter().any(|it| it.has_pair(pair));
    let pairs = result.chars.windows(2).zip(result.cells.windows(2));
    let seams = pairs.filter(|(chars, cells)| would_touch(chars[0], chars[1]) && !were_neighbours(cells));
    let spaces = seams.map(|(_, cells)| cells[0] as usize).collect();
    Rewrite { hides, shows, spaces, result }
}
