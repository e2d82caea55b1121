//! Two people have put emphasis on the same words at once. Their Markdown marks would then pair otherwise than either meant:
//! two italics read as bold, and pairs that cross show their marks. A server that holds both hides one pair, for as long as
//! both edits stand. Every server, and every editor that saw the race, picks the same characters.

use crate::AuthorKind;
use crate::checkout::{Standing, View};
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, Slot, Slots};

const SIGNS: [char; 3] = ['*', '_', '~'];
/// Emphasis on more than this is left as it merged.
const LONGEST: u32 = 50_000;
/// A longer change is no restyling of one stretch.
const MOST_OPERATIONS: usize = 32;

/// A person's edit that writes nothing but a pair of marks.
#[derive(Clone, Copy)]
struct Pair {
    edit: Op,
    marks: [Slots; 2],
    /// Where each shows.
    at: [u32; 2],
}

impl View<'_> {
    /// Those of some operations that write a sign of emphasis.
    pub(super) fn writing_marks(self, ops: Ops) -> Vec<Op> {
        let signs = self.history.written(ops).each().filter(|&slot| SIGNS.contains(&self.history.char(slot)));
        signs.map(|slot| self.history.writer(slot)).collect()
    }

    /// The pair that an operation writes a mark of, while both its marks show.
    fn pair_of(self, op: Op) -> Option<Pair> {
        let (history, opening) = (self.history, &self.history.run_of(op.chain).opening);
        let change = Some(history.change_of(op)).filter(|it| it.len() <= MOST_OPERATIONS)?;
        // An agent gets just the text that it wrote, and what earlier rules merged stays as it read.
        (opening.signature.kind != AuthorKind::Agent && opening.rules >= 6).then_some(())?;
        let edits = Vec::from_iter(change.map(|lv| history.graph.op(lv)).filter(|&op| !history.is_aside(op)));
        let [one, other] = <[Op; 2]>::try_from(edits).ok()?.map(|op| history.written(op.into()));
        let sign = (1..=2).contains(&one.len()).then(|| history.char(one.first())).filter(|it| SIGNS.contains(it))?;
        (one.len() == other.len() && one.each().chain(other.each()).all(|slot| history.char(slot) == sign))
            .then_some(())?;
        let shown_at = |slot: Slot| {
            let [start, end] = [self.point_before(slot), self.point_after(slot)].map(|it| self.offset_of(it).chars);
            (start < end).then_some(start)
        };
        let mut ends = [(shown_at(one.first())?, one), (shown_at(other.first())?, other)];
        ends.sort_by_key(|&(at, _)| at);
        let edit = history.writer(one.first());
        (self.standing(edit) == Standing::InEffect).then(|| Pair {
            edit,
            marks: ends.map(|it| it.1),
            at: ends.map(|it| it.0),
        })
    }

    /// The two edits of the next race that the pair of `op` is in, with its repair.
    pub(super) fn raced_marks(self, op: Op) -> Option<([Op; 2], Operation<'static>)> {
        let (history, own) = (self.history, self.pair_of(op).filter(|it| it.at[1] - it.at[0] <= LONGEST)?);
        let start = own.at[0].saturating_sub(1);
        let near = self.slice(start as usize..(own.at[1] + own.marks[1].len() + 1).min(self.size().chars) as usize);
        let signs = near.chars().zip(start..).filter(|(char, _)| SIGNS.contains(char));
        let pairs = signs.map(|(_, at)| self.slot_at(at).0).filter_map(|slot| self.pair_of(history.writer(slot)));
        let rivals = pairs.filter(|it| it.edit != own.edit && history.are_concurrent(it.edit, own.edit));
        let mut rivals = rivals.filter(|it| !history.have_met_elsewhere([it.edit, own.edit]));
        rivals.find_map(|rival| {
            let covers = self.spare_marks(own, rival)?.map(Effect::Cover);
            let mut edits = [own.edit, rival.edit];
            edits.sort_by(|a, b| history.by_age(a, b));
            let needs = edits.map(|edit| Effect::Op(Link::Needs, edit));
            Some((edits, Operation::with([Aside::Pin.effect()].into_iter().chain(covers).chain(needs))))
        })
    }

    /// The first of each two if two pairs are the same, or the one that opens later if they cross.
    fn spare_marks(self, one: Pair, other: Pair) -> Option<[Slots; 2]> {
        let form = |it: Pair| (self.history.char(it.marks[0].first()), it.marks[0].len());
        let by_place = |end: usize| if one.at[end] < other.at[end] { [one, other] } else { [other, one] };
        let [outer, inner] = by_place(0);
        if form(one) != form(other) {
            return (inner.at[0] < outer.at[1] && outer.at[1] < inner.at[1]).then_some(inner.marks);
        }
        let touch = |end: usize| one.at[end].abs_diff(other.at[end]) == form(one).1;
        (touch(0) && touch(1)).then(|| [0, 1].map(|end| by_place(end)[0].marks[end]))
    }
}
