//! Operations that are withdrawn for good once a version holds a veto of an edit that they name.
//!
//! A veto counts whatever its own standing is, so no standing can come to depend on itself.

use super::standings::Hold;
use super::{Checkout, Standing, Unsettled};
use crate::history::History;
use crate::local::{Effect, Link, Op};

impl Checkout {
    /// Whether this version holds a veto of an edit.
    pub fn is_vetoed(&self, history: &History, edit: Op) -> bool {
        history.vetoing(edit).any(|veto| self.standing(veto) != Standing::Absent)
    }

    /// Brings up to date an operation that yields to vetoes, and those that yield to its own.
    pub(super) fn heed_vetoes(&mut self, history: &History, op: Op, unsettled: &mut Unsettled) {
        let mut yielding = Vec::new();
        for effect in history.bonds(op) {
            match *effect {
                Effect::Op(Link::Unless, _) => yielding.push(op),
                Effect::Op(Link::Vetoes, edit) => yielding.extend(history.needing(edit.into())),
                _ => {}
            }
        }
        yielding.sort_unstable();
        yielding.dedup();
        for op in yielding {
            let is_present = |op: Op| self.standing(op) != Standing::Absent;
            let lapses = is_present(op) && history.vetoes_against(op).any(is_present);
            if if lapses { self.lapsed.insert(op) } else { self.lapsed.remove(&op) } {
                self.hold_ops(history, op.into(), Hold::Withdrawn, lapses, unsettled);
            }
        }
    }
}
