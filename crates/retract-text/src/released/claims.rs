//! What the claims on one slot come to, in terms of the marks that the rule for words knows.

use smallvec::SmallVec;

use crate::checkout::{Links, MarkKind, MarkList, Standing, View};
use crate::history::History;
use crate::local::{Op, Slot};

/// The first release restored a passage by an edit, in a run with this label.
const PUT_BACK: &str = "Put the original back";

type OpList = SmallVec<[Op; 2]>;

/// A slot with claims, or a soft space.
pub(super) struct Claimed {
    pub writer: Op,
    /// Oldest first.
    cutters: OpList,
    covers: OpList,
    /// Each with the operations that it excuses.
    keeps: Vec<(Op, OpList)>,
}

#[derive(Default, PartialEq)]
pub(super) struct Outcome {
    /// Those of its writer and its cutters whose marks act otherwise than they stand.
    pub held: OpList,
    pub shows: bool,
    /// A cover hides it, although it is imported and nobody has cut it.
    pub is_covered: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Space {
    Hidden,
    /// It shows if it is the first in its gap, and the two sides would touch.
    Ready,
    /// It shows like any character.
    Kept,
}

impl Claimed {
    pub fn new(view: View, slot: Slot, marks: MarkList) -> Self {
        let (writer, (cutters, covers, keeps)) = (view.history.writer(slot), Default::default());
        let (mut own, mut excused) = (Self { writer, cutters, covers, keeps }, OpList::new());
        for (kind, op) in view.marks().iter(marks).map(|mark| (mark.kind, mark.op(slot.n))) {
            let is_present = op.seq < view.cut(op.chain);
            match kind {
                MarkKind::Excuse => excused.push(op),
                MarkKind::Keep if is_present && view.history.claims(op) => {
                    own.keeps.push((op, excused.drain(..).collect()))
                }
                MarkKind::Keep => excused.clear(),
                MarkKind::Delete => {
                    own.cutters.extend((is_present && view.history.is_released(op.chain)).then_some(op))
                }
                MarkKind::Cover => own.covers.extend(is_present.then_some(op)),
            }
        }
        own.cutters.sort_by(|a, b| view.history.by_age(a, b));
        own
    }

    pub fn has_claims(&self) -> bool {
        self.has_keeps() || !self.covers.is_empty()
    }

    pub fn has_keeps(&self) -> bool {
        !self.keeps.is_empty()
    }

    /// Whether a reviewer's choice claims it in one version, and did not in another. The first release's always count.
    pub fn is_chosen_anew(&self, history: &History, [then, now]: [&dyn Links; 2]) -> bool {
        let keeps = self.keeps.iter().map(|it| (MarkKind::Keep, it.0));
        let mut claims = keeps.chain(self.covers.iter().map(|&op| (MarkKind::Cover, op)));
        claims.any(|(kind, op)| {
            let (chain, label) = (history.chain(op.chain), &history.run_of(op.chain).opening.signature.label);
            (chain.format == 1 && label == PUT_BACK || !chain.edits_text && !then.acts(kind, op)) && now.acts(kind, op)
        })
    }

    fn is_excused(&self, version: &dyn Links, op: Op) -> bool {
        self.keeps.iter().any(|(keep, excused)| excused.contains(&op) && version.acts(MarkKind::Keep, *keep))
    }

    fn is_kept(&self, version: &dyn Links) -> bool {
        self.keeps.iter().any(|(keep, _)| version.acts(MarkKind::Keep, *keep))
    }

    fn hides(&self, version: &dyn Links, kind: MarkKind, op: Op) -> bool {
        version.acts(kind, op) && !self.is_excused(version, op)
    }

    /// `standing` is a quicker way to the same for its writer and its cutters, so that few claims are asked about.
    pub fn outcome(&self, history: &History, version: &dyn Links, standing: &dyn Fn(Op) -> Standing) -> Outcome {
        let (written, mut held) = (standing(self.writer), OpList::new());
        if written == Standing::Absent {
            return Outcome::default();
        }
        held.extend((written != Standing::InEffect && self.is_kept(version)).then_some(self.writer));
        let mut shows = written == Standing::InEffect || !held.is_empty();
        for &cutter in self.cutters.iter().filter(|&&cutter| standing(cutter) == Standing::InEffect) {
            if self.is_excused(version, cutter) { held.push(cutter) } else { shows = false }
        }
        // A cover stands for the last deletion before it, or else against the writer.
        let is_out = |op: &Op| matches!(standing(*op), Standing::Reverted | Standing::Withdrawn);
        let (may_hold, mut is_covered) = (self.cutters.iter().any(is_out), false);
        for &cover in self.covers.iter().filter(|_| shows || may_hold) {
            let cutter = self.cutters.iter().copied().rfind(|cutter| history.by_age(cutter, &cover).is_lt());
            let cutter = cutter.filter(is_out);
            let is_news = cutter.map_or(shows && !is_covered, |cutter| !held.contains(&cutter));
            if is_news && self.hides(version, MarkKind::Cover, cover) {
                held.extend(cutter);
                is_covered |= cutter.is_none();
            }
        }
        let shows = shows && !is_covered && !held.iter().any(|op| *op != self.writer && is_out(op));
        if is_covered && !history.is_import(self.writer.chain) {
            held.retain(|op| *op != self.writer);
            held.extend((written == Standing::InEffect).then_some(self.writer));
            is_covered = false;
        }
        held.sort_unstable();
        Outcome { held, shows, is_covered }
    }

    pub fn as_space(&self, version: &dyn Links) -> Space {
        let is_hidden = || {
            self.cutters.iter().any(|&op| self.hides(version, MarkKind::Delete, op))
                || self.covers.iter().any(|&op| self.hides(version, MarkKind::Cover, op))
        };
        match (self.is_kept(version), version.standing(self.writer) == Standing::InEffect) {
            (false, false) => Space::Hidden,
            _ if is_hidden() => Space::Hidden,
            (true, _) => Space::Kept,
            (false, true) => Space::Ready,
        }
    }
}
