//! A paste withdraws its cut, and that ends the cut's claims and the repairs that need it. Some of those are about
//! other text, such as the end of a line above. The paste says that again, so that it changes nothing there.

use retract_prose::is_line_end;

use super::holes::Ends;
use super::sight::NOBODY;
use crate::checkout::{Form, Standing, View};
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, Slot, Slots, Target};

/// The operations that may end with some edits, oldest first. Each comes with the keeps and covers by which it has its
/// way now, and its conditions.
pub(super) struct Lapses(Vec<(Op, Vec<Effect>)>);

impl Lapses {
    pub fn of(view: View, edits: &[Target]) -> Self {
        let history = view.history;
        let with_dependants =
            |ops: Ops| (ops.start..ops.end).map(move |seq| Op { chain: ops.chain, seq }).chain(history.needing(ops));
        let ops = edits.iter().flat_map(|target| history.target_ops(target)).flat_map(with_dependants);
        let mut ops: Vec<Op> = ops.filter(|&op| view.standing(op) == Standing::InEffect).collect();
        ops.sort_by(|a, b| history.by_age(a, b));
        ops.dedup();
        let having_way = |op: Op| {
            let mut effects = Vec::new();
            for &effect in history.effects(op) {
                match effect {
                    Effect::Keep(slots) => effects.extend(text_in(view, slots, true).map(Effect::Keep)),
                    Effect::Cover(slots) => effects.extend(text_in(view, slots, false).map(Effect::Cover)),
                    Effect::Op(Link::Needs | Link::Unless, _) | Effect::Target(Link::While, _) => effects.push(effect),
                    _ => {}
                }
            }
            (op, effects)
        };
        Self(ops.into_iter().map(having_way).collect())
    }

    /// Undoes what the end of those has done outside some holes, on the conditions that still hold.
    pub fn renew(self, draft: &mut Draft, holes: &[Ends]) {
        for (op, effects) in self.0 {
            let view = draft.view();
            if let Some(operation) = renewal(view, &effects, holes).filter(|_| view.standing(op) != Standing::InEffect)
            {
                draft.write(&operation);
            }
        }
    }
}

/// Those of some slots that are text, and show or do not.
fn text_in(view: View<'_>, slots: Slots, shows: bool) -> impl Iterator<Item = Slots> + '_ {
    view.stretches_in(slots, NOBODY).filter(move |it| it.form == Form::Text && it.visible == shows).map(|it| it.slots)
}

fn renewal(view: View, effects: &[Effect], holes: &[Ends]) -> Option<Operation<'static>> {
    let (history, place) = (view.history, |slot: Slot| view.order(view.point_before(slot)));
    let is_outside = |&slot: &Slot| !holes.iter().any(|&[from, to]| (place(from)..=place(to)).contains(&place(slot)));
    let turned = |slots, shows| text_in(view, slots, shows).flat_map(Slots::each).filter(is_outside);
    // No edit can last only while a revert does. So of a revert's repairs, it renews just those that part two lines.
    let is_of_revert = effects.iter().any(|effect| matches!(effect, Effect::Target(Link::While, _)));
    let is_pending = |it: &Effect| matches!(*it, Effect::Op(Link::Unless, cut) if !view.is_vetoed(history, cut));
    let awaits_paste = effects.iter().any(is_pending);
    let (mut operation, mut conditions) = (Operation::with([Aside::Pin.effect()]), Vec::new());
    for &effect in effects {
        match effect {
            Effect::Keep(slots) => {
                for slot in turned(slots, false).filter(|&slot| !is_of_revert || is_line_end(history.char(slot))) {
                    let hiders = view.marks().hiders(view.fragment(view.point_before(slot).at).marks(), slot.n);
                    let mut hiders: Vec<Op> = hiders.filter(|&(kind, op)| view.acts(kind, op)).map(|it| it.1).collect();
                    hiders.sort_by(|a, b| history.by_age(a, b));
                    hiders.dedup();
                    operation.effects.push(Effect::Keep(slot.into()));
                    operation.effects.extend(hiders.into_iter().map(Effect::Excuse));
                }
            }
            Effect::Cover(slots) if !is_of_revert => {
                // Words stay away only until another cut is pasted. Otherwise this paste would delete them for good.
                let hidden = turned(slots, true).filter(|&slot| awaits_paste || is_line_end(history.char(slot)));
                operation.effects.extend(hidden.map(|slot| Effect::Cover(slot.into())))
            }
            Effect::Op(Link::Needs, op) if view.standing(op) == Standing::InEffect => conditions.push(effect),
            _ if is_pending(&effect) => conditions.push(effect),
            _ => {}
        }
    }
    (operation.effects.len() > 1).then(|| Operation::with(operation.effects.into_iter().chain(conditions)))
}
