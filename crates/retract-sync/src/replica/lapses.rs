//! Marks the edits that had not seen their writer's removal, or the revocation of their token.
//!
//! A peer that is cut off has to take those, and a saved edit is never dropped. So each server looks at what it gains, and
//! writes what it finds as a change. [`retract_text::Stint`] has the form of that.

use std::collections::{BTreeMap, BTreeSet};

use retract_text::{AuthorKind, ChangeId, Document, Lapse, Revoked, RunId, Seen, Signature};

use super::{Context, Replica};
use crate::Access;

const LAPSES_PER_CHANGE: usize = 1_000;

/// How far a document in memory has been looked at.
#[derive(Default)]
pub(crate) struct Vigil {
    /// How many operations it had then.
    operations: u64,
    /// How many revocations were known at the last look at all its runs. `None` if another is due.
    revocations: Option<usize>,
    /// When the copy was last seen incomplete. What it held before then says nothing.
    partial_ms: u64,
    /// Since access last changed: what let each author who has written here in again.
    readmissions: BTreeMap<String, Vec<ChangeId>>,
    /// The runs whose present stint is known to come after those.
    renewed: BTreeSet<RunId>,
}

impl Vigil {
    pub fn after_load(document: &Document) -> Self {
        Self { operations: document.operations(), ..Self::default() }
    }

    pub fn note_access_changed(&mut self) {
        (self.revocations, self.readmissions, self.renewed) = Default::default();
    }

    /// A copy that was made at so many operations has taken the document's place.
    pub fn note_merge(&mut self, copied: u64) {
        self.operations = self.operations.min(copied);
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
            *vigil = Vigil { operations, partial_ms: cx.now.unix_ms, ..Vigil::default() };
        } else if has_nothing_ended || self.summary.is_record() || cx.is_on_laptop() {
            vigil.operations = operations;
        } else if cx.is_writable() {
            let held = std::mem::replace(&mut vigil.operations, operations);
            let has_seen_all = vigil.revocations.replace(cx.endings.len()) == Some(cx.endings.len());
            let found = self.find_lapses(cx, if has_seen_all { held } else { 0 }, held);
            found.chunks(LAPSES_PER_CHANGE).for_each(|lapses| self.write_lapses(cx, lapses));
        }
    }

    fn find_lapses(&self, cx: &Context, since: u64, held: u64) -> Vec<(RunId, Lapse)> {
        let (loaded, mut removals, mut found) = (self.in_memory(), Removals::default(), Vec::new());
        let document = &loaded.document;
        let is_out = |by: &Signature| by.kind != AuthorKind::Admin && !self.summary.may_read(&by.author);
        for (run, stint) in document.stints_since(since, |by| is_out(by) || cx.endings.of(by).is_some()) {
            if is_out(&stint.by) {
                let all = removals.of(document, &stint.by.author);
                found.extend(all.filter_map(|seen| Some((run, document.lapse_by_removal(&stint, seen)?))));
            }
            if let Some(revoked) = cx.endings.of(&stint.by) {
                let revoked = Revoked { heard_ms: revoked.heard_ms.max(loaded.vigil.partial_ms), ..revoked };
                let changed_ms = loaded.activity.changed_ms(run, cx.now);
                found.extend(document.lapse_by_revocation(&stint, revoked, held, changed_ms).map(|it| (run, it)));
            }
        }
        found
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
