//! What `keep` holds in effect besides a passage's edits, and ending a `keep` for only some of them.

use std::ops::Range;

use retract_prose::VALUE_CONTEXT;
use rustc_hash::FxHashSet;

use super::choices::{Decision, overlaps};
use super::lens::{Edits, Supposal, When};
use super::meter::spend;
use super::rewrite::Rewrite;
use super::scene::{Scene, without};
use super::survey::{Survey, Traced};
use super::whole_words::Leeway;
use super::window::Cell;
use crate::checkout::{Form, MarkKind, OpSet, Standing, View};
use crate::local::{Effect, Link, Op, Operation, Ops, Target};
use crate::rules::gaps::origins_after;
use crate::rules::{key_before, softening};

/// So many deletions are asked how a word once read.
const MOST_WITNESSES: usize = 8;
/// Its neighbours then may lie so many characters of restored text away.
const WITNESS_CONTEXT: u32 = 80;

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
        let mut more = Ops::normalize(whole.chain(self.sequels(edits))).to_vec();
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

    /// What the scope's other edits did to finish some of a passage's: they ended their claims, wrote their letters again
    /// in a better place, or are all that keeps those away. Without that, what showed earlier would come back.
    fn sequels(&self, edits: &[Ops]) -> Vec<Ops> {
        let (view, history, nobody) = (self.scene.view, self.scene.view.history, OpSet::EMPTY);
        let is_left_out = |&op: &Op| self.scene.scope.named.holds(op) && !overlaps(edits, &[op.into()]);
        let mut all = Vec::new();
        for &ops in edits {
            let erased =
                || view.stretches_in(history.written(ops), &nobody).filter(|it| !it.visible && it.form == Form::Text);
            for it in erased().filter(|it| it.writer == Standing::InEffect) {
                let stands = |&op: &Op| view.standing(op) == Standing::InEffect;
                let hiders = |kind| view.marks().live_of_kind(it.marks, it.slots.start, kind).filter(stands);
                if hiders(MarkKind::Delete).next().is_none() {
                    all.extend(hiders(MarkKind::Cover).inspect(|_| spend(1)).filter(is_left_out).map(Ops::from));
                }
            }
            let hops = erased().flat_map(|it| view.marks().of_kind(it.marks, it.slots.start, MarkKind::Delete));
            let hops = hops.inspect(|_| spend(1)).filter(|&op| history.is_aside(op)).filter(is_left_out);
            all.extend(hops.map(|op| history.whole_edits(op.into())));
            history.chain(ops.chain).each_effect(ops.start..ops.end, |seq, effect| {
                if let Effect::Number(Link::Aside, _) = effect {
                    all.extend(history.releasing(Op { chain: ops.chain, seq }).filter(is_left_out).map(Ops::from));
                }
            });
        }
        all
    }

    /// What a settlement `keep` mends in its result. Two whole words that would touch for the first time get a soft space,
    /// and of two such spaces the second turns soft. Each word is one that someone wrote.
    pub fn mending(&self, passage: &Traced, keeping: &Supposal) -> Rewrite {
        let (window, decided) = (self.window(passage), self.scene.lens(When::Decided(keeping)));
        let (mut own, shows) = (passage.reach.clone(), |cell: usize| window.cells[cell].visible);
        // The claims of kept edits can reach past their passage, and it answers for all that those change.
        let (cells, now, kept) = loop {
            let near = window.around(&own, WITNESS_CONTEXT, &window.all());
            let margin = window.around(&passage.margin, VALUE_CONTEXT as u32, &window.all());
            let cells = near.start.min(margin.start)..near.end.max(margin.end);
            let (now, kept) =
                (window.read(&cells, &self.scene.lens(When::Now)), Rewrite::to(window.read(&cells, &decided)));
            let wider = kept.with_changes(&now, own.clone(), |_| true);
            if std::mem::replace(&mut own, wider) == own {
                break (cells, now, kept);
            }
        };
        let (lenses, within) = (&[&decided], cells.clone());
        let leeway = Leeway { lenses, own, within, is_due: &shows, is_left: &|_| false, may_show: &shows };
        let mended = self.with_whole_words(passage, kept, &cells, &leeway);
        let is_space = |&cell: &u32| window.cells[cell as usize].char == ' ' && !window.cells[cell as usize].soft;
        let is_doubled = |pair: &&[u32]| pair.iter().all(is_space) && !now.has_pair(pair) && !self.stood(passage, pair);
        let blanks = mended.result.cells.windows(2).filter(is_doubled).map(|pair| pair[1] as usize).collect();
        Rewrite { blanks, ..mended }
    }

    /// What it writes for that.
    pub fn mends(&self, passage: &Traced, mending: Rewrite) -> Vec<Decision> {
        let (view, cells) = (self.scene.view, &self.window(passage).cells);
        let targets = self.edits_by_target(&passage.edits).into_iter().take(1);
        let links: Vec<_> = targets.map(|(_, target)| (Link::While, target.clone())).collect();
        let after = |cell: usize| origins_after(view, Some(cells[cell].slot), false);
        let Rewrite { hides, shows, spaces, blanks, firm, .. } = mending;
        let (shown, bound) = self.showing(passage, &shows, Some(Vec::new()), 0);
        let marks = Vec::from_iter(hides.into_iter().map(|cell| Effect::Cover(cells[cell].slot.into())).chain(shown));
        let marks = [marks].into_iter().chain(bound).filter(|it| !it.is_empty()).map(Operation::with);
        let softened = blanks.into_iter().map(|cell| softening(view, cells[cell].slot));
        spaces
            .into_iter()
            .map(|cell| Operation::soft_space(after(cell)))
            .chain(firm.into_iter().map(|cell| Operation::space(after(cell))))
            .chain(softened)
            .chain(marks)
            .map(|operation| Decision { operation, links: links.clone() })
            .collect()
    }

    /// Some cells with so many `more` on each side, but for soft spaces and what reviewers wrote, which an undo leaves behind.
    fn edited(&self, passage: &Traced, own: &Range<usize>, more: usize) -> impl Iterator<Item = &Cell> {
        let (history, cells) = (self.scene.view.history, &self.window(passage).cells);
        let counts = move |cell: &&Cell| !cell.soft && history.chain(cell.slot.chain).edits_text;
        let before = cells[..own.start].iter().rev().filter(counts).take(more);
        before.chain(cells[own.clone()].iter().filter(counts)).chain(cells[own.end..].iter().filter(counts).take(more))
    }

    /// Whether two cells were neighbours after one of the latest edits that wrote them or deleted there.
    fn stood(&self, passage: &Traced, cells: &[u32]) -> bool {
        let (view, window) = (self.scene.view, self.window(passage));
        let own = cells[0] as usize..cells[cells.len() - 1] as usize + 1;
        let near = self.edited(passage, &own, 1);
        let deleters = near.flat_map(|cell| view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete));
        let mut edits: Vec<Op> = deleters
            .filter(|&op| view.standing(op) != Standing::Absent && view.history.chain(op.chain).edits_text)
            .collect();
        edits.sort_by(|a, b| view.history.by_age(b, a));
        edits.dedup();
        // What stood between two keys of a row is nobody's.
        edits.truncate(8 * MOST_WITNESSES);
        let keys = edits.iter().copied().chain(self.edited(passage, &own, 1).map(|cell| cell.writer));
        let passing = FxHashSet::from_iter(keys.inspect(|_| spend(1)).filter_map(|op| key_before(view, op)));
        edits.retain(|op| !passing.contains(op));
        edits.truncate(MOST_WITNESSES);
        let writers = cells.iter().map(|&cell| window.cells[cell as usize].writer);
        edits.extend(writers.max_by(|a, b| view.history.by_age(a, b)).filter(|op| !passing.contains(op)));
        let context = window.around(&own, WITNESS_CONTEXT, &window.all());
        let mut versions = edits.into_iter().map(|op| When::After(Edits::from_elem(op, 1)));
        versions.any(|when| window.read(&context, &self.scene.lens(when)).has_pair(cells))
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
