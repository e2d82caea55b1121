//! Marks the edits that one keyed request became on peers that could not hear of each other. None is hidden, since a
//! colleague's saved words may stand in any.

use std::collections::BTreeMap;

use super::check::Mark;
use super::meter::affords;
use crate::change::{Opening, Role};
use crate::checkout::{OpSet, Standing, View};
use crate::local::{Lv, Ops, RunIx, Target};
use crate::{RunId, Signature, Why};

/// Looking at one copy costs as much as reading this many characters.
const COPY_STEPS: usize = 50;

impl View<'_> {
    /// The edits that carry one key, while more than one of them is in effect and not struck.
    pub(super) fn doubled(self) -> Vec<Mark> {
        let mut by_run = BTreeMap::<RunIx, Vec<Ops>>::new();
        for copies in self.history.copies.values().take_while(|copies| affords(COPY_STEPS * copies.len())) {
            let standing = copies.iter().map(|&(change, key)| (key, self.edits_in_effect(change)));
            let standing = Vec::from_iter(standing.filter(|(_, edits)| !edits.is_empty() && !self.is_struck(edits)));
            let doubled = standing.iter().filter(|own| standing.iter().filter(|it| it.0 == own.0).count() > 1);
            for &ops in doubled.flat_map(|(_, edits)| edits) {
                by_run.entry(self.history.chain(ops.chain).run).or_default().push(ops);
            }
        }
        let traces = |(run, edits)| self.traces_of(Target { run, edits: Ops::normalize(edits), own: false });
        self.marks_at(by_run.into_iter().flat_map(traces).collect(), Why::Repeated)
    }

    /// Whether some edits wrote words, and none of those shows.
    fn is_struck(self, edits: &[Ops]) -> bool {
        let (history, none) = (self.history, OpSet::EMPTY);
        let stretches = edits.iter().flat_map(|&ops| self.stretches_in(history.written(ops), &none));
        let mut words =
            stretches.filter_map(|it| it.slots.each().find(|&it| !history.char(it).is_whitespace())).peekable();
        words.peek().is_some() && words.all(|slot| !self.fragment(self.point_before(slot).at).visible())
    }

    /// A keyed edit or import, or the runs of the returned file that a keyed change records. Those were signed in the same moment.
    pub(crate) fn edits_in_effect(self, change: Lv) -> Vec<Ops> {
        let (history, all) = (self.history, self.history.graph.change_of(change));
        let first = history.graph.op(all.start);
        let Opening { role, signature: by, .. } = &*history.run_of(first.chain).opening;
        let mut edits = Vec::new();
        if *role == Role::Attributes {
            let begun = history.edit_runs.range((by.time_ms, RunId(0))..=(by.time_ms, RunId(u64::MAX)));
            for run in begun.filter_map(|&(_, run)| history.find_run(run).ok()) {
                let Signature { author, origin, .. } = &history.run(run).opening.signature;
                if (author, origin) == (&by.author, &by.origin) {
                    edits.extend(self.edits_in(&Target::whole(run)));
                }
            }
        } else if *role == Role::Import || first != history.opening(history.chain(first.chain).run) {
            edits.push(Ops { chain: first.chain, start: first.seq, end: first.seq + all.len() as u32 });
        }
        edits.retain(|&ops| self.standings_of(ops).any(|(standing, _)| standing == Standing::InEffect));
        edits
    }
}
