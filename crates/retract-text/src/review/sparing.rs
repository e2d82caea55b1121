//! What `keep` holds in effect besides a passage's edits, and ending a `keep` for only some of them.

use super::choices::{Decision, overlaps};
use super::meter::spend;
use super::scene::{Scene, without};
use super::survey::{Survey, Traced};
use crate::checkout::{Standing, View};
use crate::local::{Effect, Link, Op, Operation, Ops, Target};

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
