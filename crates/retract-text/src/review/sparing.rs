//! What `keep` holds in effect besides a passage's edits, and ending a `keep` for only some of them.

use std::ops::Range;

use retract_prose::{VALUE_CONTEXT, values};

use super::choices::{Decision, overlaps};
use super::lens::{Edits, Supposal, When};
use super::meter::spend;
use super::scene::{Scene, without};
use super::survey::{Survey, Traced};
use super::window::Reading;
use crate::checkout::{MarkKind, Standing, View};
use crate::local::{Effect, Link, Op, Operation, Ops, Target};
use crate::rules::gaps::origins_after;
use crate::rules::softening;

/// So many deletions are asked how a word once read.
const MOST_WITNESSES: usize = 8;

/// The operations of a scope that are in no passage, since they wrote and deleted no text.
#[derive(Default)]
pub(super) struct Unplaced {
    ops: Vec<Ops>,
    /// Those that put others out of effect, as a Ctrl-Z does, each with those.
    links: Vec<(Op, Vec<Ops>)>,
}

impl Unplaced {
    pub fn of(scene: &Scene, placed: impl Iterator<Item = Ops>) -> Self {
        let (history, mut links) = (scene.view.history, Vec::new());
        let ops = without(&scene.scope.named.ops, &Ops::normalize(placed));
        for &Ops { chain, start, end } in &ops {
            history.chain(chain).each_effect(start..end, |seq, effect| match effect {
                Effect::Op(Link::Release, other) => links.push((Op { chain, seq }, vec![other.into()])),
                Effect::Target(Link::Withdraw | Link::Restates, target) => {
                    links.push((Op { chain, seq }, history.targets[target as usize].edits.to_vec()));
                }
                _ => {}
            });
        }
        Self { ops, links }
    }
}

impl Survey<'_> {
    /// Holds some of a passage's edits in effect, with the unplaced operations that decide how they read: those on its soft
    /// spaces, and its Ctrl-Zs.
    pub fn keeping_passage(&self, passage: &Traced, edits: &[Ops]) -> Vec<Decision> {
        let (view, window, Unplaced { ops, links }) = (self.scene.view, self.window(passage), &self.unplaced);
        let near = window.cells[window.around(&passage.reach, 1, &window.all())].iter().filter(|cell| cell.soft);
        let on_spaces = near.flat_map(|cell| cell.ops(view)).filter(|&op| overlaps(ops, &[op.into()]));
        // A move is a passage of its own.
        let whole =
            on_spaces.map(|op| view.history.whole_edits(op.into())).filter(|&ops| view.moves_of(ops).is_empty());
        let mut more = Ops::normalize(whole).to_vec();
        loop {
            spend(links.len());
            let is_new = |(op, ended): &&(Op, Vec<Ops>)| {
                !overlaps(&more, &[(*op).into()]) && (overlaps(edits, ended) || overlaps(&more, ended))
            };
            let new: Vec<Ops> = links.iter().filter(is_new).map(|&(op, _)| op.into()).collect();
            if new.is_empty() {
                break;
            }
            more = Ops::normalize(more.into_iter().chain(new)).to_vec();
        }
        let (mut decisions, more) = (self.keeping(edits), self.edits_by_target(&more));
        for decision in &mut decisions {
            let run = decision.links[0].1.run;
            decision
                .links
                .extend(more.iter().filter(|(it, _)| it.run == run).map(|(it, _)| (Link::Spares, it.clone())));
        }
        decisions
    }

    /// The cells after which a settlement `keep` writes a soft space, since two whole words would touch there for the first
    /// time. The scraps of a race stay as they stood, and are marked.
    /// Then the spaces that it turns soft, since each would follow another for the first time.
    pub fn parting(&self, passage: &Traced, keeping: &Supposal) -> [Vec<usize>; 2] {
        let window = self.window(passage);
        let [kept, now] =
            [When::Decided(keeping), When::Now].map(|when| window.read(&passage.margin, &self.scene.lens(when)));
        let is_new = |&at: &usize| {
            let pair = &kept.cells[at - 1..=at];
            window.takes_space([pair[0], pair[1]])
                && !now.has_pair(pair)
                && !self.stood(passage, pair, Reading::has_pair)
        };
        let seams: Vec<usize> = (1..kept.cells.len()).filter(is_new).collect();
        let is_word = |cells: &[u32]| now.has_value(cells) || self.stood(passage, cells, Reading::has_value);
        // The nearest value on one side of a seam.
        let side = |chars: Range<usize>, is_last: bool| {
            let mut all = values(&kept.chars[chars.clone()]).map(|it| chars.start + it.start..chars.start + it.end);
            if is_last { all.last() } else { all.next() }.is_none_or(|value| is_word(&kept.cells[value]))
        };
        let ends: Vec<usize> = [0].into_iter().chain(seams).chain([kept.cells.len()]).collect();
        let parts = |it: &&[usize]| side(it[0]..it[1], true) && side(it[1]..it[2], false);
        let spaces = ends.windows(3).filter(parts).map(|it| kept.cells[it[1] - 1] as usize).collect();
        let is_space = |&cell: &u32| window.cells[cell as usize].char == ' ' && !window.cells[cell as usize].soft;
        let is_doubled = |pair: &&[u32]| {
            pair.iter().all(is_space) && !now.has_pair(pair) && !self.stood(passage, pair, Reading::has_pair)
        };
        [spaces, kept.cells.windows(2).filter(is_doubled).map(|pair| pair[1] as usize).collect()]
    }

    /// What it writes for both.
    pub fn spacing(&self, passage: &Traced, keeping: &Supposal) -> Vec<Decision> {
        let (view, cells) = (self.scene.view, &self.window(passage).cells);
        let targets = self.edits_by_target(&passage.edits).into_iter().take(1);
        let links: Vec<_> = targets.map(|(_, target)| (Link::While, target.clone())).collect();
        let space = |cell: usize| Operation::soft_space(origins_after(view, Some(cells[cell].slot), false));
        let [spaces, doubled] = self.parting(passage, keeping);
        let softened = doubled.into_iter().map(|cell| softening(view, cells[cell].slot));
        spaces
            .into_iter()
            .map(space)
            .chain(softened)
            .map(|operation| Decision { operation, links: links.clone() })
            .collect()
    }

    /// Whether some cells passed a test after one of the latest edits that wrote them, or deleted among or against them.
    fn stood(&self, passage: &Traced, cells: &[u32], test: fn(&Reading, &[u32]) -> bool) -> bool {
        let (view, window) = (self.scene.view, self.window(passage));
        let own = cells[0] as usize..cells[cells.len() - 1] as usize + 1;
        let near = window.cells[own.start.saturating_sub(1)..window.cells.len().min(own.end + 1)].iter();
        let deleters = near.flat_map(|cell| view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete));
        let mut edits: Vec<Op> = deleters.filter(|&op| view.standing(op) != Standing::Absent).collect();
        edits.sort_by(|a, b| view.history.by_age(b, a));
        edits.dedup();
        edits.truncate(MOST_WITNESSES);
        edits.extend(
            cells.iter().map(|&cell| window.cells[cell as usize].writer).max_by(|a, b| view.history.by_age(a, b)),
        );
        let context = window.around(&own, VALUE_CONTEXT as u32, &window.all());
        edits
            .into_iter()
            .any(|op| test(&window.read(&context, &self.scene.lens(When::After(Edits::from_elem(op, 1)))), cells))
    }
}

impl View<'_> {
    /// The standing `keep`s of some of a run's edits, or of any if none are given.
    pub(crate) fn sparers(self, edits: &Target) -> Vec<Op> {
        let history = self.history;
        let spares = |effect: &Effect| match *effect {
            Effect::Target(Link::Spares, it) => {
                edits.edits.is_empty() || overlaps(&edits.edits, &history.targets[it as usize].edits)
            }
            _ => false,
        };
        spend(history.choices(edits.run).len());
        let choices = history.choices(edits.run).iter().copied();
        choices
            .filter(|&op| self.standing(op) == Standing::InEffect && history.effects(op).iter().any(spares))
            .collect()
    }

    /// Spares anew what a `keep` spares besides some edits, for as long as it and the revert of `target` stand.
    pub(super) fn sparing_the_rest(self, keep: Op, edits: &[Ops], target: &Target) -> Option<Decision> {
        let rest = |effect: &Effect| {
            let Effect::Target(link, index) = *effect else { return None };
            let named = self.history.targets[index as usize].clone();
            let edits = if link == Link::Spares { without(&named.edits, edits).into() } else { named.edits };
            (link == Link::While || !edits.is_empty()).then_some((link, Target { edits, ..named }))
        };
        let mut links: Vec<_> = self.history.effects(keep).iter().filter_map(rest).collect();
        let condition = (Link::While, target.clone());
        links.extend((!links.contains(&condition)).then_some(condition));
        let spares = !edits.is_empty() && links.iter().any(|(link, _)| *link == Link::Spares);
        spares.then(|| Decision { operation: Operation::default(), links })
    }
}
