//! Marks the edits that had not seen their writer's removal from a document or a matter, a wall, or the revocation of their token.
//!
//! A peer that is cut off has to take those, and a saved edit is never dropped. So each server looks at what it gains, and
//! writes what it finds as a change. [`retract_text::Stint`] has the form of that.

use std::collections::{BTreeMap, BTreeSet};

use retract_prose::is_same_name;
use retract_text::{AuthorKind, ChangeId, Document, Held, Lapse, RunId, Seen, Signature, Stint};

use super::{Context, Replica};
use crate::catalog::CopyRole;
use crate::endings::Ending;
use crate::growth::Growth;
use crate::{Access, Filing, FoldedName, Role, Summary, Time};

const LAPSES_PER_CHANGE: usize = 1_000;

/// A server that hears of a revocation no later than this after it was made vouches for all that it holds by then.
const PROMPT_MS: u64 = 1_000;

/// How far a document in memory has been looked at.
#[derive(Default)]
pub(crate) struct Vigil {
    /// How many operations it had then.
    operations: u64,
    /// How many dates of revocations, and narrowings of the register, were known at the last look at all its runs. `None` if
    /// another is due.
    revocations: Option<(usize, u64)>,
    /// The same for its filings, with the revision of the register.
    pub moves: Option<(usize, u64)>,
    /// The tokens whose access had not ended at that look or since, so that a keystroke does not ask again.
    sound: BTreeSet<u64>,
    /// When it last grew, by the steady clock.
    grown_ms: u64,
    /// Since access last changed: what let each author who has written here in again.
    readmissions: BTreeMap<String, Vec<ChangeId>>,
    /// The runs whose present stint is known to come after those.
    renewed: BTreeSet<RunId>,
    /// A laptop brought its first change, so no server has judged what it came with.
    pub is_from_laptop: bool,
    /// What it gains just now comes from a server, and makes up for the age of a backup.
    is_filling_gap: bool,
}

impl Vigil {
    pub fn after_load(document: &Document, now_ms: u64) -> Self {
        Self { operations: document.operations(), grown_ms: now_ms, ..Self::default() }
    }

    pub fn grown_ms(&self, now: Time, document: &Document) -> u64 {
        if document.operations() == self.operations { self.grown_ms } else { now.steady_ms }
    }

    pub fn note_access_changed(&mut self) {
        (self.revocations, self.moves, self.readmissions, self.renewed) = Default::default();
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
    /// `None` if the document's list lets the writer in, or whom they work for.
    fn of(&mut self, document: &Document, summary: &Summary, by: &Signature) -> Option<Vec<ChangeId>> {
        let is_served = |name: &&String| FoldedName::behind(by).is_some_and(|it| it.contains(&FoldedName::of(name)));
        if by.kind == AuthorKind::Admin || summary.lists(&by.author) || summary.access.iter().any(|it| is_served(&it)) {
            return None;
        }
        let access = self.access.get_or_insert_with(|| Access::of(document));
        let find = || {
            let listed = access.ever_listed().into_iter();
            let name = listed.rev().find(|name| is_same_name(name, &by.author) || is_served(name));
            access.removals_of(document, name.unwrap_or(&by.author))
        };
        Some(self.by_author.entry(by.author.clone()).or_insert_with(find).clone())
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
        self.undo_late_moves(cx);
        let (is_whole, has_nothing_ended) =
            (self.state.is_whole(), self.summary.access.is_empty() && cx.endings.is_empty());
        let Some(loaded) = self.loaded.as_deref_mut() else { return };
        let (vigil, operations) = (&mut loaded.vigil, loaded.document.operations());
        let held_ms = vigil.grown_ms;
        vigil.grown_ms = vigil.grown_ms(cx.now, &loaded.document);
        let held = std::mem::replace(&mut vigil.operations, operations);
        if !is_whole {
            vigil.note_access_changed();
            return self.summary.forget_growth_after(0);
        }
        if vigil.is_filling_gap && operations > held {
            self.summary.growth_mut().note(cx.clocks, held_ms, held);
            self.summary.growth_mut().note_brought(cx.clocks, vigil.grown_ms, operations);
        }
        if self.summary.growth().is_none() {
            self.summary.growth_mut().note(cx.clocks, vigil.grown_ms, operations);
        }
        if std::mem::take(&mut vigil.is_from_laptop) && !cx.endings.is_empty() {
            self.summary.growth_mut().disown_from(0);
        }
        if has_nothing_ended || self.summary.is_record() || cx.is_on_laptop() {
            return;
        }
        // Without the cluster's time, it cannot tell what it held, nor when it took a revocation itself. A copy that is
        // about to go cannot wait for that, and errs towards marking.
        let can_judge = cx.agenda.handoffs.to_judge.remove(&cx.doc) || cx.clocks.time_at(0).is_some();
        let known = if can_judge { cx.endings.len() } else { 0 };
        let heard = (known, cx.roster.register.narrowings());
        let has_seen_all = std::mem::replace(&mut vigil.revocations, cx.is_writable().then_some(heard)) == Some(heard);
        // A date that cannot be judged by yet changes no count.
        if !has_seen_all || !can_judge {
            vigil.sound.clear();
        }
        if cx.is_writable() {
            let found = self.find_lapses(cx, if has_seen_all { held } else { 0 }, known > 0);
            found.chunks(LAPSES_PER_CHANGE).for_each(|lapses| self.write_lapses(cx, lapses));
            if can_judge && self.role != CopyRole::Home {
                cx.agenda.handoffs.judged.insert(cx.doc, known);
            }
        }
    }

    /// This server has just heard of a revocation. What the copy holds goes to the disk, for a restart or a backup to judge by.
    pub fn note_revocation(&mut self, cx: &mut Context, ending: Ending) {
        if self.summary.growth().is_none() {
            return;
        }
        let growth = self.summary.growth_mut();
        let is_altered = growth.backdate(ending.at_ms, vouched_until_ms(ending)) | growth.disown_from(ending.at_ms);
        if cx.is_writable() {
            if is_altered { self.store_summary(cx) } else { self.store_summary_if_due(cx) }
        }
    }

    /// Lets `take` add what a server has sent. A restored record ends at its backup, and would pass for what the servers held at any
    /// later revocation. So what such a copy catches up with is noted as brought.
    pub fn take_from_server<T>(&mut self, cx: &mut Context, take: impl FnOnce(&mut Self, &mut Context) -> T) -> T {
        if !cx.knowledge.losses.began_restored() || self.state.is_caught_up() {
            return take(self, cx);
        }
        self.loaded_mut().into_iter().for_each(|loaded| loaded.vigil.is_filling_gap = true);
        let taken = take(self, cx);
        self.loaded_mut().into_iter().for_each(|loaded| loaded.vigil.is_filling_gap = false);
        if cx.is_writable() {
            self.store_summary_if_due(cx);
        }
        taken
    }

    /// For when the process has come to know the cluster's time.
    pub fn date_growth(&mut self, cx: &mut Context) {
        self.summary.growth_mut().date(cx.clocks);
        if cx.is_writable() {
            self.store_summary(cx);
        }
    }

    fn find_lapses(&mut self, cx: &Context, since: u64, by_revocations: bool) -> Vec<(RunId, Lapse)> {
        let (Some(loaded), summary) = (self.loaded.as_deref_mut(), &mut self.summary) else { return Vec::new() };
        let (document, vigil) = (&loaded.document, &mut loaded.vigil);
        let (register, mut removals, mut found) = (&cx.roster.register, Removals::default(), Vec::new());
        let token = |by: &Signature| by.token.map(|token| token.id);
        for (run, stint) in document.stints_since(since, |by| token(by).is_none_or(|it| !vigil.sound.contains(&it))) {
            let by = &stint.by;
            if token(by).is_some_and(|it| vigil.sound.contains(&it)) {
                continue;
            }
            let mut removed_by = removals.of(document, summary, by);
            let disabling = cx.endings.of_entries(register.disablings_of(by)).filter(|_| register.is_whole);
            let mut ending = cx.endings.of(by).into_iter().chain(disabling).min();
            for &matter in summary.filing.matters.iter().filter(|_| register.is_whole) {
                let (wall, removal) =
                    (register.walls_against(matter, by), register.demotion(matter, by, (Role::Edit, None), cx.endings));
                let Some(wall) = cx.endings.of_entries(wall).into_iter().chain(removal).min() else { continue };
                // A document that came behind the wall later was the writer's to edit until then.
                let is_later = |it: &ChangeId| document.signature(it.run).is_some_and(|by| by.time_ms > wall.at_ms);
                match Filing::change_for(document, matter).filter(is_later) {
                    Some(filing) => removed_by.get_or_insert_default().push(filing),
                    None => ending = ending.into_iter().chain([wall]).min(),
                }
            }
            vigil.sound.extend(token(by).filter(|_| removed_by.is_none() && ending.is_none()));
            for change in removed_by.into_iter().flatten() {
                let seen = removals.seen.entry(change).or_insert_with(|| document.seen_by(change).ok());
                found.extend(seen.as_ref().and_then(|seen| Some((run, document.lapse_by_removal(&stint, seen)?))));
            }
            if let Some(ending) = ending.filter(|_| by_revocations) {
                summary.growth_mut().note(cx.clocks, vigil.grown_ms, document.operations());
                let held = held_at(summary.growth_mut(), ending, document, &stint);
                found.extend(document.lapse_by_revocation(&stint, held).map(|lapse| (run, lapse)));
            }
        }
        found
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

pub(super) fn vouched_until_ms(Ending { at_ms, heard_ms }: Ending) -> u64 {
    heard_ms
        .filter(|heard_ms| *heard_ms <= at_ms.saturating_add(PROMPT_MS))
        .map_or(at_ms, |heard_ms| heard_ms.max(at_ms))
}

/// A copy that came after its server had heard of a revocation leaves what it came with to the servers that it came from, which drop
/// no copy unjudged. If a stint's own date is later, it marks that all the same, since an earlier release's backup has no record.
/// The same holds for what servers brought to a restored copy.
fn held_at(growth: &mut Growth, ending: Ending, document: &Document, stint: &Stint) -> Held {
    let held = growth.pin(ending.at_ms, vouched_until_ms(ending));
    let came_with = growth.brought().fold(held.unwrap_or_else(|| growth.at_first()), |count, brought| {
        if document.first_unheld(stint, count).is_some_and(|it| brought.contains(&it)) { brought.end } else { count }
    });
    if held == Some(came_with) {
        Held::AtRevocation(came_with)
    } else {
        Held::AtFirst(if stint.by.time_ms > ending.at_ms { 0 } else { came_with })
    }
}
