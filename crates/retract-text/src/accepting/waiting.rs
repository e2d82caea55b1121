//! Which runs wait for a reviewer, and for which of them that can have changed since a version.

use std::collections::BTreeSet;

use super::{ATTRIBUTES, Review};
use crate::change::Role;
use crate::local::{Effect, Link, Ops, RunIx};
use crate::{AuthorKind, Document, LAPSE, OUTSIDE, RunId, RunInfo, Version};

impl Document {
    fn is_for_review(&self, run: RunIx) -> bool {
        let opening = &self.history.run(run).opening;
        opening.role.edits_text()
            && (opening.signature.kind == AuthorKind::Agent || self.history.attribute_of(run, OUTSIDE).is_some())
    }

    /// An agent's or an outsider's run, if it has changed something and its review is open. Costs in proportion to the run.
    pub fn waiting_run(&self, run: RunId) -> Option<RunInfo> {
        let index = self.history.find_run(run).ok().filter(|&it| self.is_for_review(it))?;
        let has_restores = !self.restores_of(run).is_empty();
        (has_restores || !self.is_reverted(index)).then_some(())?;
        (self.review_of(run) == Review::Open).then_some(())?;
        let info = self.run(run)?;
        // A move counts no characters.
        let has_changes = || info.edits > 0 && self.redline(run).is_ok_and(|all| !all.is_empty());
        (info.inserted > 0 || info.deleted > 0 || has_restores || has_changes()).then_some(info)
    }

    /// The runs for which [`Self::waiting_run`] may give another answer than at a version. People's typing costs next to
    /// nothing. `None` unless this replica holds that version.
    pub fn reviews_touched_since(&self, version: &Version) -> Option<BTreeSet<RunId>> {
        let (history, mut touched) = (&self.history, BTreeSet::new());
        let is_typing = |run: RunIx| history.run(run).opening.role.edits_text() && !self.is_for_review(run);
        let cuts = self.cuts_at(version).ok()?.into_iter().filter(|cut| !is_typing(history.chain(cut.chain).run));
        let rest = |chain, start| Ops { chain, start, end: history.chain(chain).next_seq };
        let mut unread = Vec::from_iter(cuts.map(|cut| rest(cut.chain, cut.seq)));
        let mut seen = BTreeSet::from_iter(unread.iter().copied());
        let accepted = |name: &str| history.find_run(name.strip_prefix(ATTRIBUTES)?.parse().ok()?).ok();
        while let Some(ops) = unread.pop() {
            let (chain, mut led_to) = (history.chain(ops.chain), Vec::new());
            touched.insert(chain.run);
            touched.extend(self.run_of_restore(chain.name).and_then(|run| history.find_run(run).ok()));
            chain.each_effect(ops.start..ops.end, |_, effect| match effect {
                Effect::Level { target, .. } | Effect::Target(_, target) => {
                    let target = &history.targets[target as usize];
                    touched.insert(target.run);
                    // What is done to a step or a Ctrl-Z is done to all that it names.
                    match history.run(target.run).opening.role.edits_text() {
                        true => led_to.extend(history.target_ops(target)),
                        false => led_to.push(rest(history.opening(target.run).chain, 0)),
                    }
                }
                Effect::Op(Link::Release | Link::Vetoes, op) => led_to.push(op.into()),
                Effect::Attribute(index) if history.run(chain.run).opening.role == Role::Attributes => {
                    let name = &history.attributes[index as usize].0;
                    touched.extend(accepted(name));
                    if name.starts_with(LAPSE) {
                        touched.extend(self.attributes(ATTRIBUTES).filter_map(|(name, _)| accepted(name)));
                    }
                }
                _ => {}
            });
            led_to.extend(history.needing(ops).map(Ops::from));
            unread.extend(led_to.into_iter().filter(|ops| seen.insert(*ops)));
        }
        Some(touched.into_iter().filter(|&run| self.is_for_review(run)).map(|run| history.run(run).id).collect())
    }
}
