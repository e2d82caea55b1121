//! Marks the edits that had not seen their writer's removal, or the revocation of their token.
//!
//! A peer that is cut off has to take those, and a saved edit is never dropped. So each server looks at what it gains, and
//! writes what it finds as a change. [`retract_text::Stint`] has the form of that.

use std::collections::{BTreeMap, BTreeSet};

use retract_text::{AuthorKind, ChangeId, Document, Lapse, Revoked, RunId, Seen, Signature, Stint};

use super::{Context, Loaded, Replica};
use crate::endings::Ending;
use crate::{Access, Time};

const LAPSES_PER_CHANGE: usize = 1_000;

/// A copy's growth is noted this finely, and ever less so further back, in at most so many entries.
const GROWTH_STEP_MS: u64 = 500;
const MOST_GROWTH: usize = 256;

/// How far a document in memory has been looked at.
#[derive(Default)]
pub(crate) struct Vigil {
    /// How many operations it had then.
    operations: u64,
    /// How many of those came before any change that was written here and was not saved.
    saved: u64,
    /// What was known of revocations at the last look at all its runs. `None` if another is due.
    revocations: Option<usize>,
    /// When the copy was last seen incomplete. What it held before then says nothing.
    partial_ms: u64,
    /// Unless it has been incomplete since: when it had last grown before it was loaded, and to how many operations.
    stored: Option<(u64, u64)>,
    /// Times by the steady clock, each with the operations that it had by then.
    growth: Vec<(u64, u64)>,
    /// Since access last changed: what let each author who has written here in again.
    readmissions: BTreeMap<String, Vec<ChangeId>>,
    /// The runs whose present stint is known to come after those.
    renewed: BTreeSet<RunId>,
}

impl Vigil {
    pub fn after_load(document: &Document, grown_ms: Option<u64>, unsaved_changes: u64) -> Self {
        let (operations, saved) = (document.operations(), document.operations_before_last(unsaved_changes));
        Self { operations, saved, stored: grown_ms.map(|grown_ms| (grown_ms, operations)), ..Self::default() }
    }

    fn note_size(&mut self, now_ms: u64, operations: u64) {
        match self.growth.last_mut() {
            Some(last) if last.1 == operations => {}
            Some(last) if last.0 / GROWTH_STEP_MS == now_ms / GROWTH_STEP_MS => *last = (now_ms, operations),
            _ => self.growth.push((now_ms, operations)),
        }
        if self.growth.len() > MOST_GROWTH {
            let mut places = 0..;
            self.growth.retain(|_| places.next().is_some_and(|at| at % 2 == 0 || at > MOST_GROWTH / 2));
        }
    }

    /// How many operations the copy surely had when a token was revoked. Its age and its date must agree on that, since
    /// the one can have been delayed on its way, and the other is from another clock.
    ///
    /// A slow clock may have been put right since it dated `stored`. So what no other server has seen is taken
    /// to be no older than `unsaved_since_ms`, which is by the steady clock.
    fn held_at(&self, ending: Ending, now: Time, unsaved_since_ms: Option<u64>) -> Option<u64> {
        let by_date_ms = i128::from(now.steady_ms) - i128::from(now.unix_ms) + i128::from(ending.at_ms);
        let then_ms = ending.steady_ms.map_or(by_date_ms, |it| by_date_ms.min(it.into()));
        let stored = self.stored.filter(|(grown_ms, _)| grown_ms.saturating_add(ending.behind_ms) <= ending.at_ms);
        let most = if unsaved_since_ms.is_some_and(|it| i128::from(it) > then_ms) { self.saved } else { u64::MAX };
        let seen = self.growth.iter().rfind(|(at_ms, _)| i128::from(*at_ms) <= then_ms);
        seen.map(|(_, held)| *held).or(stored.map(|(_, held)| held.min(most)))
    }

    pub fn note_access_changed(&mut self) {
        (self.revocations, self.readmissions, self.renewed) = Default::default();
    }

    /// A copy that was made at so many operations has taken the document's place.
    pub fn note_merge(&mut self, copied: u64) {
        (self.operations, self.saved) = (self.operations.min(copied), self.saved.min(copied));
        self.growth.retain(|(_, operations)| *operations <= copied);
        self.note_access_changed();
    }
}

/// The changes that shut each author out, and what each had seen. Both are worked out when first asked for.
#[derive(Default)]
struct Removals {
    access: Option<Access>,
    by_author: BTreeMap<String, Vec<ChangeId>>,
    seen: BTreeMap<ChangeId, Option<Seen>>,
}

impl Removals {
    fn of(&mut self, document: &Document, author: &String) -> impl Iterator<Item = &Seen> {
        let access = self.access.get_or_insert_with(|| Access::of(document));
        let changes = self.by_author.entry(author.clone()).or_insert_with(|| access.removals_of(document, author));
        for &change in &*changes {
            self.seen.entry(change).or_insert_with(|| document.seen_by(change).ok());
        }
        changes.iter().filter_map(|change| self.seen[change].as_ref())
    }
}

impl Replica {
    /// Whether an edit just written here must begin a stint because its author has been let in again. A server that
    /// lacks that news may mark the stint that it would otherwise be in.
    pub fn follows_readmission(&mut self, edit: ChangeId, author: &String) -> bool {
        let Some(loaded) = self.loaded_mut() else { return false };
        let (document, Vigil { readmissions, renewed, .. }) = (&loaded.document, &mut loaded.vigil);
        if !readmissions.contains_key(author) {
            readmissions.insert(author.clone(), Access::of(document).readmissions_of(document, author));
        }
        let grants = &readmissions[author];
        !grants.is_empty() && renewed.insert(edit.run) && grants.iter().any(|&it| document.stint_predates(edit, it))
    }

    /// A laptop may write only in its owner's name, so it leaves this to the servers.
    #[inline]
    pub(super) fn mark_lapses(&mut self, cx: &mut Context) {
        let (is_whole, has_nothing_ended) =
            (self.state.is_whole(), self.summary.access.is_empty() && cx.endings.is_empty());
        let Some(loaded) = self.loaded.as_deref_mut() else { return };
        let (vigil, operations) = (&mut loaded.vigil, loaded.document.operations());
        if !is_whole {
            *vigil = Vigil { operations, saved: vigil.saved, partial_ms: cx.now.unix_ms, ..Vigil::default() };
            return;
        }
        vigil.note_size(cx.now.steady_ms, operations);
        if has_nothing_ended || self.summary.is_record() || cx.is_on_laptop() {
            vigil.operations = operations;
        } else if cx.is_writable() {
            let held = std::mem::replace(&mut vigil.operations, operations);
            let has_seen_all = vigil.revocations.replace(cx.endings.revision()) == Some(cx.endings.revision());
            let found = self.find_lapses(cx, if has_seen_all { held } else { 0 }, held);
            found.chunks(LAPSES_PER_CHANGE).for_each(|lapses| self.write_lapses(cx, lapses));
        }
        // Only now, since the link that brings a revocation also saves what has waited for it.
        if self.unsaved().is_none()
            && let Some(loaded) = self.loaded.as_deref_mut()
        {
            loaded.vigil.saved = operations;
        }
    }

    fn find_lapses(&self, cx: &Context, since: u64, held: u64) -> Vec<(RunId, Lapse)> {
        let (document, mut removals, mut found) = (&self.in_memory().document, Removals::default(), Vec::new());
        let is_out = |by: &Signature| by.kind != AuthorKind::Admin && !self.summary.may_read(&by.author);
        for (run, stint) in document.stints_since(since, |by| is_out(by) || cx.endings.of(by).is_some()) {
            if is_out(&stint.by) {
                let all = removals.of(document, &stint.by.author);
                found.extend(all.filter_map(|seen| Some((run, document.lapse_by_removal(&stint, seen)?))));
            }
            if let Some(ending) = cx.endings.of(&stint.by) {
                found.extend(self.lapse_by_revocation(cx, (run, &stint), ending, held).map(|lapse| (run, lapse)));
            }
        }
        found
    }

    /// Puts all times by the clock that dated the revocation.
    fn lapse_by_revocation(
        &self,
        cx: &Context,
        (run, stint): (RunId, &Stint),
        ending: Ending,
        held: u64,
    ) -> Option<Lapse> {
        let (Loaded { document, vigil, activity, .. }, Ending { at_ms, behind_ms, .. }) = (self.in_memory(), ending);
        let heard_ms = ending.heard_ms.max(vigil.partial_ms).saturating_add(behind_ms);
        let is_saved = document.held_whole(stint, vigil.saved);
        // The clock may have fallen behind since it dated the stint, so saved work keeps its dates. So does any whose
        // date the clock has yet to reach.
        let is_slow = !is_saved && stint.by.origin.parse() == Ok(cx.me) && stint.by.time_ms <= ending.heard_ms;
        let revoked = Revoked { at_ms, heard_ms, slow_by_ms: if is_slow { behind_ms } else { 0 } };
        let unsaved_since_ms = self.unsaved().map(|(since_ms, _)| since_ms);
        // Without an age, nothing would show that the clock is slow.
        let recalls = !revoked.is_prompt() && (is_saved || ending.steady_ms.is_some());
        if let Some(then) = vigil.held_at(ending, cx.now, unsaved_since_ms).filter(|_| recalls) {
            // That is as good as having heard at once.
            return document.lapse_by_revocation(stint, Revoked { heard_ms: at_ms, ..revoked }, held.min(then), None);
        }
        // Whatever the copy gained before it was loaded may have been the run's.
        let stored_ms = vigil.stored.map(|(grown_ms, _)| grown_ms.min(ending.heard_ms));
        let changed_ms = activity.changed_ms(run, cx.now).or(stored_ms).map(|it| it.saturating_add(behind_ms));
        document.lapse_by_revocation(stint, revoked, held, changed_ms)
    }

    /// In the name of a writer of the document, and with a time that it has already, so that no list changes.
    #[cold]
    fn write_lapses(&mut self, cx: &mut Context, lapses: &[(RunId, Lapse)]) {
        let Some(document) = self.loaded_mut().map(|loaded| &mut loaded.document) else { return };
        let Some(Signature { author, kind, time_ms, .. }) = document.signature(lapses[0].0).cloned() else { return };
        let (label, origin) = Default::default();
        let signature = Signature { author, kind, label, origin, time_ms, nonce: 0, automatic: false, token: None };
        let attributes: Vec<_> = lapses.iter().map(|(_, (name, value))| (&name[..], &value[..])).collect();
        if let Ok(written) = document.set_attributes(&attributes, &signature, None) {
            self.log_and_push(cx, written);
        }
    }
}
