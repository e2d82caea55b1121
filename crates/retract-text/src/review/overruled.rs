//! A correction that a choice undoes holds nothing any more, so the choice ends its claims on other runs' words.
//!
//! No release may depend on a choice that a rival can beat. So only claims are ended that change nothing until another
//! run is taken back, in an operation of its own that follows the choice, and ends with it.

use rustc_hash::FxHashSet;

use super::choices::chosen_edits;
use super::lens::{Lens, Supposal, When};
use super::meter::affords;
use super::rewrite::Rewrite;
use super::survey::{Survey, Traced};
use crate::checkout::{MarkKind, Standing};
use crate::history::History;
use crate::local::{Aside, Effect, Link, Op, Ops, Slot, Slots};

/// The operation that ends claims for a choice.
pub(super) fn overruling(history: &History, choice: Op) -> Option<Op> {
    let next = Some(Op { seq: choice.seq + 1, ..choice }).filter(|it| it.seq < history.chain(it.chain).next_seq)?;
    chosen_edits(history, choice)?;
    matches!(history.effects(next).first(), Some(&Effect::Op(Link::Release, op)) if is_hold(history, op))
        .then_some(next)
}

fn is_hold(history: &History, op: Op) -> bool {
    [Aside::Value, Aside::Replacement].into_iter().any(|kind| history.is_claim(op, kind))
}

/// The slots that show or go with a claim.
fn held_by(history: &History, claim: Op) -> Vec<Slots> {
    let (mut open, mut seen, mut held) = (vec![claim], FxHashSet::default(), Vec::new());
    while let Some(op) = open.pop().filter(|_| affords(1)) {
        if seen.insert(op) {
            open.extend(history.needing(op.into()));
            held.push(history.written(op.into()));
            history.chain(op.chain).each_effect(op.seq..op.seq + 1, |_, effect| match effect {
                Effect::Keep(slots) | Effect::Cover(slots) => held.push(slots),
                Effect::Inherit(other) | Effect::Op(Link::Release, other) => open.push(other),
                _ => {}
            });
        }
    }
    held
}

impl Survey<'_> {
    /// Those claims of the edits that a rewrite undoes.
    pub fn overruled_claims(&self, passage: &Traced, rewrite: &Rewrite) -> Vec<Op> {
        let (view, history, cells) = (self.scene.view, self.scene.view.history, &self.window(passage).cells);
        let shown = rewrite.result.cells.iter().map(|&cell| &cells[cell as usize]);
        let stays = FxHashSet::from_iter(shown.filter(|it| !it.char.is_whitespace()).map(|it| it.writer));
        let deleters = |&cell: &usize| view.marks().of_kind(cells[cell].marks, cells[cell].slot.n, MarkKind::Delete);
        let edits = rewrite.hides.iter().map(|&cell| cells[cell].writer).chain(rewrite.shows.iter().flat_map(deleters));
        let undone =
            Ops::normalize(edits.filter(|op| !stays.contains(op) && self.is_rival(passage, *op)).map(Ops::from));
        let undone = Ops::normalize(undone.into_iter().map(|ops| history.whole_edits(ops)));
        let all =
            undone.into_iter().flat_map(|Ops { chain, start, end }| (start..end).map(move |seq| Op { chain, seq }));
        // Also those that a later one has replaced, which would come back with its end.
        let mut claims = Vec::from_iter(all.filter(|&op| is_hold(history, op)));
        let shows = |lens: &Lens, slot: Slot| {
            let (marks, writer) = (view.fragment(view.point_before(slot).at).marks(), history.writer(slot));
            view.marks()
                .shows(marks, slot.n, lens.standing(writer) == Standing::InEffect, |kind, op| lens.acts(kind, op))
        };
        loop {
            let supposals = [Vec::new(), claims.clone()].map(|it| Supposal::releasing(&self.scene.scope, it));
            let [with, without] = supposals.each_ref().map(|it| self.scene.lens(When::Decided(it)));
            let count = claims.len();
            claims.retain(|&claim| {
                held_by(history, claim)
                    .into_iter()
                    .flat_map(Slots::each)
                    .all(|it| shows(&with, it) == shows(&without, it))
            });
            if claims.len() == count {
                return claims;
            }
        }
    }
}
