//! A revert, an undo or a Ctrl-Z leaves no two spaces side by side that nobody typed so.

use super::Repairer;
use super::lives::heads;
use super::strip::{Cell, Shows, Strip};
use super::tiling::Repair;
use crate::change::Role;
use crate::checkout::{Form, MarkKind, Standing};
use crate::local::{Op, Target};
use crate::review::lens::{Edits, Lens, When};
use crate::rules::softening;

/// So many of the latest runs at a place may be taken back by a revert that races the turn.
const MOST_RACERS: usize = 4;

impl Repairer<'_> {
    /// Turns the second of two spaces soft, if the turn has brought them together for the first time.
    pub(super) fn single_spaces(&mut self, strip: &mut Strip) {
        self.update(strip);
        let (view, cells) = (self.view, &strip.cells);
        let shown: Vec<usize> = strip.focus.clone().filter(|&index| cells[index].shows == Shows::Yes).collect();
        for pair in shown.windows(2).filter(|pair| pair.iter().all(|&index| cells[index].char == ' ')) {
            let (span, edits) = (pair[0]..pair[1] + 1, strip.edits(pair[0]..=pair[1]));
            let stood = |when| self.stood(strip, [pair[0], pair[1]], when);
            let one = |op: Op| Edits::from_elem(op, 1);
            let mut turned = edits.iter().copied().filter(|&op| self.turned.holds(op));
            let claims = span.clone().flat_map(|index| strip.marking(&cells[index], MarkKind::Keep));
            let first = turned.clone().chain(claims).find(|&op| self.turned.holds(op));
            let acting = edits.iter().copied().filter(|&op| view.standing(op) == Standing::InEffect);
            let met = Some(heads(&self.past, acting.clone())).filter(|heads| heads.len() > 1);
            let after = acting.rev().take(1).chain(turned.next_back()).map(one).chain(met).map(When::After);
            if !after.chain(first.into_iter().chain(self.turn.undone).map(one).map(When::Before)).any(stood) {
                self.decided.insert(cells[pair[1]].slot, Shows::No);
                let repair = Repair { grounds: span.collect(), ..Repair::default() };
                self.add(strip, &repair, [softening(view, cells[pair[1]].slot)].into_iter());
            }
        }
    }

    /// The same for two that would meet if another reviewer were taking back a further run meanwhile.
    pub(super) fn single_raced_spaces(&mut self, strip: &Strip) {
        let (view, history, cells) = (self.view, self.view.history, &strip.cells);
        let (run_of, mut racers) = (|op: Op| history.chain(op.chain).run, Vec::new());
        for op in strip.edits(strip.focus.clone()).into_iter().rev() {
            let stands = view.standing(op) == Standing::InEffect && !self.turned.holds(op);
            let is_new = history.run_of(op.chain).opening.role == Role::Edits && !racers.contains(&run_of(op));
            racers.extend((stands && is_new).then(|| run_of(op)));
        }
        for racer in racers.into_iter().take(MOST_RACERS) {
            let would_show = |cell: &Cell| {
                let is_written = view.standing(cell.writer) == Standing::InEffect && run_of(cell.writer) != racer;
                let acts = |kind, op| run_of(op) != racer && view.acts(kind, op);
                cell.form == Form::Text
                    && self.decided.get(&cell.slot) != Some(&Shows::No)
                    && view.marks().shows(cell.marks, cell.slot.n, is_written, acts)
            };
            let shown = Vec::from_iter((0..cells.len()).filter(|&index| would_show(&cells[index])));
            for pair @ [left, right] in shown.windows(2).map(|pair| [pair[0], pair[1]]) {
                if pair.iter().any(|&it| cells[it].char != ' ') || right < strip.focus.start || strip.focus.end <= left
                {
                    continue;
                }
                let (theirs, others): (Vec<Op>, _) =
                    strip.edits(left..=right).into_iter().partition(|&op| run_of(op) == racer);
                let turned = others.iter().find(|&&op| self.turned.holds(op));
                let mut firsts = theirs.first().into_iter().chain(turned).map(|&op| Edits::from_elem(op, 1));
                let is_new = !theirs.is_empty() && !firsts.any(|edit| self.stood(strip, pair, When::Before(edit)));
                if is_new && self.softened.insert((cells[right].slot, racer)) {
                    let (needs, mut targets) = self.conditions_of(others, None);
                    targets.push(Target::whole(racer));
                    self.decide(softening(view, cells[right].slot), &needs, &targets);
                }
            }
        }
    }

    /// Whether two cells stood side by side in some version.
    fn stood(&self, strip: &Strip, [left, right]: [usize; 2], when: When) -> bool {
        let (lens, cells) = (Lens::new(&self.past, when), &strip.cells);
        let is_moved = |cell: &Cell| cell.form == Form::Marker && lens.differs_on(cell.writer);
        let showed = |&at: &usize| cells[at].form != Form::Marker && strip.shows_then(&cells[at], &lens) == Shows::Yes;
        !cells[left..right].iter().any(is_moved) && (left..=right).filter(showed).eq([left, right])
    }
}
