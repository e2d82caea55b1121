//! Reports on a text that is read by the rule for words.

use crate::checkout::{OpSet, View};
use crate::local::{Op, RunIx};
use crate::words::Reading;
use crate::{Kept, KeptKind, Report, Side};

impl View<'_> {
    pub(super) fn report_by_words(self, revert: RunIx) -> Report {
        let (history, mut kept) = (self.history, Vec::new());
        let targets = self.reported_by(revert).into_iter().flat_map(|revert| self.selected_levels(revert));
        let turned = OpSet::new(history, targets.flat_map(|(target, _)| history.target_ops(&history.targets[target as usize])));
        self.regions_of(&turned.ops, |gathered| {
            for finding in Reading::of(&gathered.region).findings(|key| turned.holds(gathered.ops[key as usize])) {
                let slots = || finding.cells.iter().map(|&cell| gathered.slots[cell as usize]);
                let first = gathered.slots[finding.cells[0] as usize];
                let shows = matches!(finding.kind, KeptKind::NotRemoved | KeptKind::Stranded);
                let letters = slots().filter(|&slot| !shows || self.fragment(self.point_before(slot).at).visible());
                let by = |op: Op| (history.run_of(op.chain).opening.signature.author.clone(), history.id(history.lv(op)));
                kept.push(Kept {
                    id: history.anchor(first, Side::Before).to_string(),
                    kind: finding.kind,
                    text: letters.map(|slot| history.char(slot)).collect(),
                    at: self.offset_of(self.point_before(first)),
                    by: finding.by.iter().map(|&key| by(gathered.ops[key as usize])).collect(),
                    settled_by: None,
                });
            }
        });
        kept.sort_by(|a, b| (a.at.chars, &a.id).cmp(&(b.at.chars, &b.id)));
        kept.dedup_by(|a, b| a.id == b.id);
        Report { kept, ..Report::default() }
    }
}
