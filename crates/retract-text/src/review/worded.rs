//! Reports on a text that is read by the rule for words.

use crate::checkout::{OpSet, View};
use crate::local::{Op, RunIx};
use crate::words::Reading;
use crate::{Kept, KeptKind, Report, Side};

impl View<'_> {
    pub(super) fn report_by_words(self, revert: RunIx) -> Report {
        let (history, mut kept) = (self.history, Vec::new());
        let levels = Vec::from_iter(self.reported_by(revert).into_iter().flat_map(|revert| self.selected_levels(revert)));
        for is_out in [true, false] {
            let targets = levels.iter().map(|it| it.0).filter(|&target| self.stands_reverted(target) == is_out);
            let turned = OpSet::new(history, targets.flat_map(|it| history.target_ops(&history.targets[it as usize])));
            kept.extend(self.kept_by_words(&turned, is_out));
        }
        kept.sort_by(|a, b| (a.at.chars, &a.id).cmp(&(b.at.chars, &b.id)));
        kept.dedup_by(|a, b| a.id == b.id);
        Report { kept, ..Report::default() }
    }

    fn kept_by_words(self, turned: &OpSet, is_out: bool) -> Vec<Kept> {
        let (history, mut kept) = (self.history, Vec::new());
        let by = |op: Op| (history.run_of(op.chain).opening.signature.author.clone(), history.id(history.lv(op)));
        self.met_regions(&turned.ops, |gathered| {
            let names = |key| turned.holds(gathered.ops[key as usize]);
            for finding in Reading::of(&gathered.region).findings(names, is_out) {
                let slots = Vec::from_iter(finding.cells.iter().map(|&cell| gathered.slots[cell as usize]));
                let at = self.offset_of(self.point_before(slots[0]));
                let text = match finding.kind {
                    KeptKind::NotRemoved | KeptKind::Stranded => {
                        self.slice(at.chars as usize..self.offset_of(self.point_after(slots[slots.len() - 1])).chars as usize)
                    }
                    _ => slots.iter().map(|&slot| history.char(slot)).collect(),
                };
                let id = history.anchor(slots[0], Side::Before).to_string();
                let by = finding.by.iter().map(|&key| by(gathered.ops[key as usize])).collect();
                kept.push(Kept { id, kind: finding.kind, text, at, by, settled_by: None });
            }
        });
        kept
    }
}
