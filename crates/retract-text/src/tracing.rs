//! A text with what each character came from, for writing it back into a file.

use std::ops::Range;

use crate::checkout::{Likeness, OpSet, Standing, View, Watch};
use crate::local::{Op, Ops, Slots, Target};
use crate::review::without;
use crate::versions::Between;
use crate::{AnchorRange, Document, Error, RunId, Version};

/// How characters are related to one that came from a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    /// They are it, and those that its run wrote next.
    Own,
    Like,
    Replacing,
}

/// Some characters of a [`Traced`] text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trace {
    pub bytes: Range<usize>,
    /// They have consecutive numbers from this on, which mean the same in the texts of one call.
    pub slot: Option<u32>,
    /// With the run that wrote that character, and how many it had written before. `None` without an attachment.
    pub source: Option<(Kinship, RunId, u32)>,
    /// The run or revert because of which the other text of a comparison lacks them, or has them elsewhere.
    pub by: Option<RunId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Traced {
    pub text: String,
    pub traces: Vec<Trace>,
    /// The characters that each move has taken.
    pub moved: Vec<Range<u32>>,
}

/// Slots that show, with the operations that may have made them differ from the other text.
type Bearing = Vec<(Slots, Vec<Op>)>;

impl Document {
    /// The text now or at a version. The characters of the import and of the `outside` runs came from files.
    pub fn traced(&mut self, version: Option<&Version>, outside: &[RunId]) -> Result<Traced, Error> {
        let read = |view: View| view.traced(view.visible().map(|fragment| (fragment.slots, None)), outside);
        match version {
            Some(version) => self.at(version, read),
            None => Ok(read(self.view())),
        }
    }

    /// Where some stretches are at a version. One whose words were written later is empty there.
    pub fn ranges_at(&mut self, version: &Version, ranges: &[(AnchorRange, RunId)]) -> Result<Vec<Range<u32>>, Error> {
        self.present.look_at(&self.history, self.cuts_at(version)?, &mut Watch::Nothing);
        let found = self
            .stretches_of(ranges)
            .into_iter()
            .map(|range| range.map_or(0..0, |it| it.start.chars..it.end.chars))
            .collect();
        self.look_at_present();
        Ok(found)
    }

    /// The two texts of a redline. Edits of `outside` runs that nobody has accepted or taken back are left out of the
    /// older one, so that they stay tracked.
    pub fn traced_pair(&self, versions: [&Version; 2], outside: &[RunId]) -> Result<[Traced; 2], Error> {
        let [older, newer] = [self.cuts_at(versions[0])?, self.cuts_at(versions[1])?];
        let unaccepted =
            outside.iter().filter_map(|&run| self.unaccepted(Target::whole(self.find_edit_run(run).ok()?)));
        let mut open = Vec::from_iter(unaccepted.flat_map(|target| self.history.target_ops(&target)));
        let (history, between) = (&self.history, Between::new(&self.history, &older, &newer));
        let mut checkouts = [self.present.clone(), self.present.clone()];
        for (checkout, cuts) in checkouts.iter_mut().zip([older, newer]) {
            checkout.look_at(history, cuts, &mut Watch::Nothing);
            let standings = open.iter().flat_map(|&ops| checkout.standings_of(ops));
            open = standings.filter(|(standing, _)| *standing == Standing::InEffect).map(|(_, ops)| ops).collect();
        }
        let open = Ops::normalize(open).into_vec();
        checkouts[0].suppose(history, &history.by_run(open.clone(), false), &[], &mut Watch::Nothing);
        let views = checkouts.each_ref().map(|checkout| checkout.view(history));
        let cause = |op: Op| {
            let is_open = without(&[op.into()], &open).is_empty();
            let run = is_open.then(|| history.chain(op.chain).run);
            let run = run.or_else(|| between.causes(views[1], op, views.map(|view| view.standing(op))).pop());
            run.map(|run| history.run(run).id)
        };
        Ok([0, 1].map(|side| {
            let bearing = views[side].bearing(views[1 - side], &between).into_iter();
            views[side].traced(bearing.map(|(slots, ops)| (slots, ops.into_iter().find_map(cause))), outside)
        }))
    }
}

impl View<'_> {
    fn traced(self, shown: impl Iterator<Item = (Slots, Option<RunId>)>, outside: &[RunId]) -> Traced {
        let (history, mut traced, mut total) = (self.history, Traced::default(), 0);
        let starts = Vec::from_iter(history.chains.iter().map(|chain| {
            total += chain.numbers::<false>().len() as u32;
            total.wrapping_sub(chain.next_char())
        }));
        let mut likeness = history.attachment().map(|_| Likeness::new(self, outside));
        for (slots, by) in shown {
            let mut push = |slots: Slots, source: Option<(Kinship, RunId, u32)>| {
                let (start, is_space) = (traced.text.len(), slots.first().is_space());
                history.spell(slots, &mut traced.text);
                let last = traced.traces.last().and_then(|last| {
                    let ((kinship, run, n), len) =
                        (last.source.filter(|_| is_space)?, traced.text[last.bytes.clone()].chars().count());
                    Some((Kinship::Like, run, if kinship == Kinship::Own { n + len as u32 - 1 } else { n }))
                });
                let slot = (!is_space).then(|| starts[slots.chain as usize].wrapping_add(slots.start));
                traced.traces.push(Trace { bytes: start..traced.text.len(), slot, source: source.or(last), by });
            };
            match likeness.as_mut().filter(|_| !slots.first().is_space()) {
                Some(likeness) => likeness.each(slots, |slots, source| {
                    push(slots, source.map(|(kinship, slot)| (kinship, history.chain(slot.chain).name, slot.n)))
                }),
                None => push(slots, None),
            }
        }
        let moved = self.applied_moves().into_iter().map(|one| self.ends_of(&one).0);
        Traced { moved: moved.map(|(at, len)| at.chars..(at + len).chars).collect(), ..traced }
    }

    fn bearing(self, other: View, between: &Between) -> Bearing {
        let (shared, none) =
            (OpSet::of_slots(other.visible().map(|it| it.slots).filter(|it| !it.first().is_space())), OpSet::EMPTY);
        let (moves, mut at, mut bearing) = (between.moves(self), 0, Bearing::new());
        for fragment in self.visible() {
            if fragment.slots.first().is_space() {
                bearing.push((fragment.slots, Vec::new()));
                at += 1;
                continue;
            }
            let mut rest = fragment.slots;
            for own in shared.others(fragment.slots).chain([Slots { start: rest.end, ..rest }]) {
                let (same, offset) = (Slots { end: own.start, ..rest }, at + rest.start - fragment.slots.start);
                let movers = moves.iter().filter(|(_, moved)| moved.contains(&offset)).map(|(op, _)| *op);
                bearing.extend((!same.is_empty()).then(|| (same, movers.collect())));
                for even in (!own.is_empty()).then(|| self.stretches_in(own, &none)).into_iter().flatten() {
                    let hiders = self.marks().hiders(even.marks, even.slots.start).map(|(_, op)| op);
                    bearing.push((
                        even.slots,
                        [self.history.writer(even.slots.first())].into_iter().chain(hiders).collect(),
                    ));
                }
                rest.start = own.end;
            }
            at += fragment.slots.len();
        }
        bearing
    }
}
