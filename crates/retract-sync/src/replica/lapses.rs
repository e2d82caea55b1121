//! Marks the edits that had not seen their writer's removal, or the revocation of their token.
//!
//! A peer that is cut off has to take those, and a saved edit is never dropped. So each server looks at what it gains, and
//! writes what it finds as a change. [`retract_text::Stint`] has the form of that.

use std::collections::{BTreeMap, BTreeSet};

use retract_text::{AuthorKind, ChangeId, Document, Lapse, Revoked, RunId, Seen, Signature, Stint};

use super::{Context, Loaded, Replica};
use crate::Access;
use crate::clocks::{CLOCK_SLACK_MS, Date};
use crate::endings::Ending;

const LAPSES_PER_CHANGE: usize = 1_000;

/// A copy's growth is noted this finely, and ever less so further back, in at most so many entries.
const GROWTH_STEP_MS: u64 = 500;
const MOST_GROWTH: usize = 256;

/// How far a document in memory has been looked at.
#[derive(Default)]
pub(crate) struct Vigil {
    /// How many operations it had then.
    operations: u64,
    /// How many of those came before any change that has been written since the load and is not saved.
    saved: u64,
    /// What was known of revocations and clocks at the last look at all its runs. `None` if another is due.
    revocations: Option<usize>,
    /// When the copy was last seen incomplete. What it held before then says nothing.
    partial: Option<Date>,
    /// Unless it has been incomplete since: when it had last grown before it was loaded.
    grown: Option<Date>,
    /// Times by the steady clock, each with the operations that it had by then.
    growth: Vec<(u64, u64)>,
    /// Since access last changed: what let each author who has written here in again.
    readmissions: BTreeMap<String, Vec<ChangeId>>,
    /// The runs whose present stint is known to come after those.
    renewed: BTreeSet<RunId>,
}

impl Vigil {
    pub fn after_load(document: &Document, grown: Option<Date>) -> Self {
        Self { operations: document.operations(), saved: document.operations(), grown, ..Self::default() }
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
            *vigil = Vigil { operations, saved: vigil.saved, partial: Some(cx.date()), ..Vigil::default() };
            self.summary.forget_growth_after(0);
            return;
        }
        vigil.note_size(cx.now.steady_ms, operations);
        if has_nothing_ended || self.summary.is_record() || cx.is_on_laptop() {
            vigil.operations = operations;
        } else if cx.is_writable() {
            let held = std::mem::replace(&mut vigil.operations, operations);
            let revision = cx.endings.len() + cx.clocks.ledger.len();
            let has_seen_all = vigil.revocations.replace(revision) == Some(revision);
            let found = self.find_lapses(cx, if has_seen_all { held } else { 0 }, held);
            found.chunks(LAPSES_PER_CHANGE).for_each(|lapses| self.write_lapses(cx, lapses));
            // Or the next look would take the edits for held in time, and these lapses for another server's.
            self.loaded_mut().into_iter().for_each(|loaded| loaded.vigil.operations = loaded.document.operations());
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
        for (run, stint) in document.stints_since(since, |by| is_out(by) || cx.endings.of(by).next().is_some()) {
            if is_out(&stint.by) {
                let all = removals.of(document, &stint.by.author);
                found.extend(all.filter_map(|seen| Some((run, document.lapse_by_removal(&stint, seen)?))));
            }
            if let Some(ending) = cx.endings.of(&stint.by).min_by_key(|it| it.times_ms(&cx.clocks.ledger)) {
                found.extend(self.lapse_by_revocation(cx, (run, &stint), ending, held).map(|lapse| (run, lapse)));
            }
        }
        found
    }

    /// How many operations the copy surely had at a time of the cluster's. A date by a clock whose error was never
    /// learnt says nothing of that, unless the time is by the same.
    fn held_at(&self, cx: &Context, then_ms: u64, by: Date) -> Option<u64> {
        let ledger = &cx.clocks.ledger;
        let steady_ms = cx.now.steady_ms.checked_sub(ledger.latest_ms(cx.date()).saturating_sub(then_ms));
        let seen = self.in_memory().vigil.growth.iter().rfind(|(at_ms, _)| Some(*at_ms) <= steady_ms);
        let is_before =
            |it: Date| ledger.latest_ms(it) <= then_ms && (it.shares_clock_with(by) || !ledger.is_guess(it));
        let stored = self.summary.growth().iter().rfind(|it| is_before(it.date(cx.me)));
        seen.map(|(_, held)| *held).max(stored.map(|it| it.operations.into()))
    }

    /// Puts all times by the cluster's.
    fn lapse_by_revocation(
        &self,
        cx: &Context,
        (run, stint): (RunId, &Stint),
        ending: Ending,
        held: u64,
    ) -> Option<Lapse> {
        let (Loaded { document, vigil, activity, .. }, ledger) = (self.in_memory(), &cx.clocks.ledger);
        let ([at_ms, heard_ms], begun) = (ending.times_ms(ledger), Date::of(document.signature(run)?));
        let (latest_ms, began_ms) = (ledger.latest_ms(ending.at), ledger.latest_ms(Date::of(&stint.by)));
        let is_vague = latest_ms.saturating_sub(at_ms) > CLOCK_SLACK_MS && !ledger.is_guess(ending.at);
        if is_vague && began_ms <= latest_ms && ending.at.shares_clock_with(cx.date()) && !cx.clocks.is_settled() {
            // A mark is for good, and the next server that this peer meets will tell it when it took the revocation.
            return None;
        }
        let heard_ms = vigil.partial.map_or(heard_ms, |it| heard_ms.max(ledger.latest_ms(it)));
        // A run that was ended here before the clock's error was learnt has that error in its end's date.
        let is_own_end = stint.by.origin.parse() == Ok(cx.me) && !document.held_whole(stint, vigil.saved);
        let own_lead = (is_own_end && !begun.shares_clock_with(cx.date())).then(|| ledger.lead(cx.date()).0);
        let lead_ms = ledger.lead(begun).0.min(own_lead.unwrap_or(i64::MAX));
        let revoked = Revoked { at_ms, heard_ms, began_ms, lead_ms };
        if let Some(then) = self.held_at(cx, at_ms, ending.at).filter(|_| !revoked.is_prompt()) {
            // That is as good as having heard at once.
            return document.lapse_by_revocation(stint, Revoked { heard_ms: at_ms, ..revoked }, held.min(then), None);
        }
        // The stint may have come later, and have passed for an earlier one until its clock's note came too.
        let bound = self.held_at(cx, heard_ms.saturating_add(GROWTH_STEP_MS), ending.heard).filter(|_| lead_ms < 0);
        // Whatever the copy gained before it was loaded may have been the run's.
        let grown_ms =
            vigil.grown.map(|it| if ledger.is_guess(it) { heard_ms } else { heard_ms.min(ledger.latest_ms(it)) });
        let changed_ms =
            activity.changed_ms(run).map(|it| ledger.latest_ms(cx.date()).saturating_sub(cx.now.steady_ms - it));
        document.lapse_by_revocation(stint, revoked, held.min(bound.unwrap_or(held)), changed_ms.or(grown_ms))
    }

    /// In the name of a writer of the document, and with a time that it has already, so that no list changes.
    #[cold]
    pub(super) fn write_lapses(&mut self, cx: &mut Context, lapses: &[(RunId, Lapse)]) {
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
