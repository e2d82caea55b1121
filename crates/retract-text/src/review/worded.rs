//! Reports on a text that is read by the rule for words.

use rustc_hash::FxHashMap;

use crate::checkout::{Gathered, OpSet, View};
use crate::local::{Op, Ops, RunIx};
use crate::words::{Finding, Reading};
use crate::{Kept, KeptKind, Side};

impl View<'_> {
    pub(super) fn kept_by_revert(self, revert: RunIx) -> Vec<Kept> {
        let levels = self.reported_by(revert).into_iter().flat_map(|revert| self.selected_levels(revert));
        self.kept_by(levels.map(|(target, _)| target))
    }

    /// The same for all reverts and undos that stand.
    pub(super) fn kept_by_all(self) -> Vec<Kept> {
        self.kept_by(
            (0..self.history.targets.len() as u32)
                .filter(|&it| self.level(it) > 0 && !self.history.targets[it as usize].own),
        )
    }

    /// Each region is read once, however many of the targets have edits there.
    fn kept_by(self, targets: impl Iterator<Item = u32>) -> Vec<Kept> {
        let (history, mut by_run, mut kept) = (self.history, FxHashMap::<RunIx, Vec<_>>::default(), Vec::new());
        for (target, named) in targets.map(|target| (target, &history.targets[target as usize])) {
            let turned = OpSet::new(history, history.target_ops(named));
            by_run.entry(named.run).or_default().push((turned, self.stands_reverted(target)));
        }
        let seeds = Ops::normalize(by_run.values().flatten().flat_map(|it| it.0.ops.clone()));
        self.met_regions(&seeds, |gathered| {
            let mut runs = Vec::from_iter(gathered.region.keys.iter().map(|key| key.run));
            runs.sort_unstable();
            runs.dedup();
            let here = runs.into_iter().flat_map(|run| by_run.get(&run).into_iter().flatten().map(move |it| (run, it)));
            let ops = &gathered.ops;
            let asked =
                here.map(|(run, (turned, is_out))| (run, move |key: u32| turned.holds(ops[key as usize]), *is_out));
            kept.extend(Reading::of(&gathered.region).findings(asked).iter().map(|it| self.entry(&gathered, it)));
        });
        kept.sort_by(|a, b| (a.at.chars, &a.id, a.kind, &a.text).cmp(&(b.at.chars, &b.id, b.kind, &b.text)));
        kept.dedup_by(|a, b| (&a.id, a.kind, &a.text) == (&b.id, b.kind, &b.text));
        kept
    }

    fn entry(self, gathered: &Gathered, Finding { kind, cells, by }: &Finding) -> Kept {
        let (history, slots) = (self.history, Vec::from_iter(cells.iter().map(|&cell| gathered.slots[cell as usize])));
        let at = self.offset_of(self.point_before(slots[0]));
        let text = match kind {
            KeptKind::NotRemoved | KeptKind::Stranded => {
                self.slice(at.chars as usize..self.offset_of(self.point_after(slots[slots.len() - 1])).chars as usize)
            }
            _ => slots.iter().map(|&slot| history.char(slot)).collect(),
        };
        let author = |op: Op| (history.run_of(op.chain).opening.signature.author.clone(), history.id(history.lv(op)));
        let mut by = Vec::from_iter(by.iter().map(|&key| author(gathered.ops[key as usize])));
        by.sort_by(|a, b| a.0.cmp(&b.0));
        by.dedup_by(|a, b| a.0 == b.0);
        Kept { id: history.anchor(slots[0], Side::Before).to_string(), kind: *kind, text, at, by, settled_by: None }
    }
}
