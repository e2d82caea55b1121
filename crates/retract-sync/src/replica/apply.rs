//! The one path by which a change enters a document: applied, logged, shown to watchers, and pushed if it is new.

use std::collections::BTreeSet;
use std::slice;

use retract_text::{Change, ChangeId, Document, Head, Patches, Received, Retake, Written};

use super::orphans::Orphan;
use super::{Context, Loaded, Replica};
use crate::companions::undo_late_revert;
use crate::wire::{self, Stamp, Urgency};
use crate::{Action, Changed, PeerId};

/// Changes came live from their origin, which awaits an answer.
#[derive(Clone, Copy)]
pub(crate) struct Pushed {
    pub origin: PeerId,
    pub stamp: Stamp,
    pub urgency: Urgency,
}

/// What taking some changes has led to so far.
#[derive(Default)]
struct Intake {
    freed: Vec<Orphan>,
    grew: bool,
}

/// A change was not taken. Unless it only lacks this parent, it is left to be fetched later.
struct NotTaken(Option<Head>);

impl Replica {
    /// Logs and pushes a change just written here. A retry has neither to do.
    pub fn publish(&mut self, cx: &mut Context, written: Written) -> ChangeId {
        let id = self.log_and_push(cx, written);
        self.reconcile(cx);
        id
    }

    pub(super) fn log_and_push(&mut self, cx: &mut Context, written: Written) -> ChangeId {
        let Some(change) = written.change else { return written.id };
        cx.counters.changes_written += 1;
        let before = cx.clock.last();
        // A retry elsewhere can have built this very change first, and others can have built on it.
        let freed = self.in_one_append(cx, |replica, cx| replica.record(cx, &change, written.patches, Some(cx.me)));
        self.push(cx, slice::from_ref(&change), before);
        self.finish_intake(cx, Intake { freed, grew: false });
        written.id
    }

    /// The first list of holders shares the import's push, since that is what seats those who are to confirm it. So does
    /// the `rest` of what came from its file, so that no replica shows a part of that.
    pub fn publish_import(&mut self, cx: &mut Context, (import, rest): (Written, &[Change]), is_keyed: bool) {
        let (before, mut changes, mut intake) = (cx.clock.last(), Vec::new(), Intake::default());
        self.in_one_append(cx, |replica, cx| {
            let mut next = Some(import);
            while let Some(Written { change: Some(change), patches, .. }) = next {
                cx.counters.changes_written += 1;
                intake.freed.extend(replica.record(cx, &change, patches, Some(cx.me)));
                next = changes.is_empty().then(|| replica.draft_first_list(cx, is_keyed)).flatten();
                changes.push(change);
            }
            for change in rest {
                let Some(Ok(Received::Applied(patches))) = replica.loaded_mut().map(|it| it.document.receive(change))
                else {
                    continue;
                };
                cx.counters.changes_written += 1;
                intake.freed.extend(replica.record(cx, change, patches, Some(cx.me)));
                changes.push(change.clone());
            }
        });
        self.push(cx, &changes, before);
        self.finish_intake(cx, intake);
    }

    /// Logs a change just written here that nobody waits for. The others hear of it, and fetch it when they have room.
    pub fn log_for_pulls(&mut self, cx: &mut Context, written: Written) {
        let Some(change) = written.change else { return };
        cx.counters.changes_written += 1;
        let freed = self.record(cx, &change, written.patches, Some(cx.me));
        self.finish_intake(cx, Intake { freed, grew: true });
    }

    /// The changes share a row. `before` is the logical time just before they were logged.
    fn push(&mut self, cx: &mut Context, changes: &[Change], before: Stamp) {
        let mut row = cx.agenda.rows.open(cx.doc, before);
        for change in changes {
            let head = change.id().head();
            let open = row.filter(|stamp| self.extend_unsaved(*stamp, head));
            let stamp = *row.insert(open.unwrap_or_else(|| self.track(cx, head, true)));
            cx.agenda.rows.add(cx.doc, stamp, change, cx.clock.last());
        }
    }

    /// Applies changes from elsewhere, and any orphans that they free. What cannot be taken now is fetched later.
    pub fn receive(&mut self, cx: &mut Context, changes: impl IntoIterator<Item = Change>) {
        self.receive_judged(cx, changes, |_| {});
    }

    /// The same, where `note` then tells the document which of them a server has judged.
    pub fn receive_judged(
        &mut self,
        cx: &mut Context,
        changes: impl IntoIterator<Item = Change>,
        note: impl FnOnce(&mut Document),
    ) {
        let mut intake = Intake::default();
        for change in changes {
            if let Err(NotTaken(Some(parent))) = self.take(cx, &change, None, &mut intake) {
                let mut changes = Vec::new();
                wire::put_change(&mut changes, change.bytes());
                self.keep_orphan(cx, parent, Orphan { changes, push: None });
            }
            // A copy that is being filled judges nothing. Any other judges these changes before what waited for them.
            if !self.state.is_whole() {
                self.take_freed(cx, &mut intake);
            }
        }
        if let Some(loaded) = self.loaded_mut().filter(|_| intake.grew) {
            note(&mut loaded.document);
        }
        self.finish_intake(cx, intake);
    }

    pub fn on_push(&mut self, cx: &mut Context, push: Pushed, changes: &[u8]) {
        let Some(loaded) = self.loaded_mut() else { return };
        loaded.use_now(cx.now);
        let was_empty = loaded.document.operations() == 0 && loaded.salvage.is_none();
        let mut intake = Intake::default();
        let is_whole = self.take_row(cx, changes, Some(push), &mut intake);
        self.finish_intake(cx, intake);
        if is_whole && was_empty && self.in_memory().document.is_created() {
            // It began with the document's first change, straight from where that was made.
            self.note_whole(cx);
            if cx.links.is_laptop(push.origin) && self.is_unlisted(cx.roster) {
                self.found_list(cx, &[]);
                self.confirm_push(cx, push, changes);
            }
        }
    }

    /// For a document that has gained changes by another way than this module's.
    pub(super) fn note_growth(&mut self, cx: &mut Context) {
        let Some(loaded) = self.loaded_mut() else { return };
        let freed = loaded.orphans.take_all(&mut cx.agenda.queued);
        self.finish_intake(cx, Intake { freed, grew: true });
    }

    fn take_freed(&mut self, cx: &mut Context, intake: &mut Intake) {
        while let Some(Orphan { changes, push }) = intake.freed.pop() {
            self.take_row(cx, &changes, push, intake);
        }
    }

    /// Unlike an orphan, a stored change may be the only copy, so it waits for any time and takes no budget.
    fn take_salvage(&mut self, cx: &mut Context, intake: &mut Intake) {
        while let Some(changes) = self.loaded_mut().and_then(Loaded::take_due_salvage) {
            let (before, mut lacking) = (changes.len(), BTreeSet::new());
            let stays = |change: &Change| {
                self.take(cx, change, None, intake).map_err(|NotTaken(parent)| lacking.extend(parent)).is_err()
            };
            let changes: Vec<_> = changes.into_iter().filter(stays).collect();
            self.take_freed(cx, intake);
            let is_stuck = changes.len() == before;
            let loaded = self.loaded_mut().expect("only a document in memory has salvage");
            loaded.keep_salvage(changes, cx.is_writable().then_some(lacking));
            if is_stuck {
                return;
            }
            loaded.document.note_all_judged();
        }
    }

    fn finish_intake(&mut self, cx: &mut Context, mut intake: Intake) {
        // A race is judged before what was written on top of it, as it would be if that had not overtaken it.
        while let Some(Orphan { changes, push }) = intake.freed.pop() {
            while let Some(repair) = self.for_own_writes(cx).and_then(Document::reconcile) {
                self.log_and_push(cx, repair);
            }
            self.take_row(cx, &changes, push, &mut intake);
        }
        self.take_salvage(cx, &mut intake);
        cx.agenda.agreements.wake(cx.doc);
        if intake.grew {
            self.review_damage(cx);
            self.reconcile(cx);
            self.answer_confirms(cx);
            self.wake_waiters(cx);
        }
    }

    /// Writes what changes that have just met need. Edits that outlasted their access are marked too.
    #[inline]
    fn reconcile(&mut self, cx: &mut Context) {
        self.reconcile_races(cx);
        self.mark_lapses(cx);
    }

    /// A laptop may write only in its owner's name, so it leaves these to the servers. A busy disk is no reason to wait:
    /// a race is not judged again after a load, so its repair has to share the record of the change that called for it.
    fn for_own_writes(&mut self, cx: &Context) -> Option<&mut Document> {
        let document = &mut self.loaded_mut().filter(|_| cx.disk.failure.is_none() && !cx.is_on_laptop())?.document;
        cx.links.level().govern(document);
        Some(document)
    }

    pub(super) fn reconcile_races(&mut self, cx: &mut Context) {
        // What is yet to come may have cancelled a late revert, and then undone that.
        let puts_off_steps = self.is_catching_up() || !cx.is_writable();
        self.loaded_mut().into_iter().for_each(|loaded| loaded.has_put_off_steps = puts_off_steps);
        while let Some(document) = self.for_own_writes(cx)
            && let Some((written, retake)) = (document.reconcile().map(|it| (it, None)))
                .or_else(|| if puts_off_steps { None } else { undo_late_revert(document) })
                .or_else(|| Some((document.follow_late_stream()?, None)))
        {
            match retake {
                None => _ = self.log_and_push(cx, written),
                Some(retake) => self.publish_with_retake(cx, written, retake),
            }
        }
    }

    /// The two share a record and a push, so that no replica is left with the first alone.
    fn publish_with_retake(&mut self, cx: &mut Context, cancelling: Written, retake: Retake) {
        let (before, mut changes, mut intake) = (cx.clock.last(), Vec::new(), Intake::default());
        self.in_one_append(cx, |replica, cx| {
            let (mut next, mut retake) = (Some(cancelling), Some(retake));
            while let Some(Written { change: Some(change), patches, .. }) = next {
                cx.counters.changes_written += 1;
                intake.freed.extend(replica.record(cx, &change, patches, Some(cx.me)));
                next = retake.take().and_then(|it| replica.loaded_mut()?.document.retake(it));
                changes.push(change);
            }
        });
        if !changes.is_empty() {
            self.push(cx, &changes, before);
            self.finish_intake(cx, intake);
        }
    }

    /// A push is answered only when all of it is held, so the rest waits with the first change that has to.
    fn take_row(&mut self, cx: &mut Context, whole: &[u8], push: Option<Pushed>, intake: &mut Intake) -> bool {
        let mut row = whole;
        while !row.is_empty() {
            let Ok((change, rest)) = wire::take_change(row) else {
                cx.counters.bad_frames += 1;
                return false;
            };
            if let Err(NotTaken(missing)) = self.take(cx, &change, push.map(|push| push.origin), intake) {
                if let Some(parent) = missing {
                    // The answer to a laptop has to seal all of its push.
                    let kept = if push.is_some_and(|push| !cx.links.is_server(push.origin)) { whole } else { row };
                    self.keep_orphan(cx, parent, Orphan { changes: kept.to_vec(), push });
                }
                if let Some(push) = push {
                    cx.note_lag(push.origin, change.id().into(), false);
                }
                return false;
            }
            row = rest;
        }
        if let Some(push) = push {
            self.confirm_push(cx, push, whole);
        }
        true
    }

    fn take(
        &mut self,
        cx: &mut Context,
        change: &Change,
        from: Option<PeerId>,
        intake: &mut Intake,
    ) -> Result<(), NotTaken> {
        if !cx.is_writable() {
            return Err(NotTaken(None));
        }
        self.in_one_append(cx, |replica, cx| replica.take_one(cx, change, from, intake))
    }

    fn take_one(
        &mut self,
        cx: &mut Context,
        change: &Change,
        from: Option<PeerId>,
        intake: &mut Intake,
    ) -> Result<(), NotTaken> {
        let loaded = self.loaded_mut().ok_or(NotTaken(None))?;
        match loaded.document.receive(change) {
            Ok(Received::Applied(patches)) => {
                intake.grew = true;
                cx.counters.changes_received += 1;
                intake.freed.extend(self.record(cx, change, patches, from));
                Ok(())
            }
            Ok(Received::Duplicate) => Ok(()),
            Err(retract_text::Error::Missing(parent)) => Err(NotTaken(Some(parent))),
            Err(_) => {
                cx.counters.bad_frames += 1;
                Err(NotTaken(None))
            }
        }
    }

    fn keep_orphan(&mut self, cx: &mut Context, parent: Head, orphan: Orphan) {
        if let Some(loaded) = self.loaded_mut() {
            loaded.orphans.keep(&mut cx.agenda.queued, cx.now.steady_ms, parent, orphan);
        }
    }

    /// A partial copy's summary follows its first changes. It would end their append, so it waits for the last.
    fn in_one_append<T>(&mut self, cx: &mut Context, log: impl FnOnce(&mut Self, &mut Context) -> T) -> T {
        let are_first_of_partial = self.appended == 0 && !self.state.is_whole();
        let result = log(self, cx);
        if are_first_of_partial && self.appended != 0 {
            cx.agenda.mending.insert(cx.doc);
            self.store_summary(cx);
        }
        result
    }

    /// Logs a change that the document has just applied. The log thus has parents before children, so a durable
    /// change has durable ancestors. `origin` is the peer where the change was made, if that is known. Returns
    /// the orphans that waited for it.
    fn record(&mut self, cx: &mut Context, change: &Change, patches: Patches, origin: Option<PeerId>) -> Vec<Orphan> {
        let (doc, id) = (cx.doc, change.id());
        let loaded = self.loaded.as_mut().expect("only a document in memory applies a change");
        self.appended = cx.append(change);
        self.altered = cx.clock.stamp();
        loaded.snapshots.tail_bytes += change.bytes().len();
        (loaded.summary_is_stored, loaded.touched_ms) = (false, cx.now.steady_ms);
        cx.agenda.changes.unsummed.insert(doc);
        let children = loaded.orphans.take_children(&mut cx.agenda.queued, id.head());

        // Attributes change only in a run's first change, and must take effect before anyone is told of it.
        let (mut moved, partial) = (false, !self.state.is_whole());
        if loaded.activity.note(id.run, origin, cx.me, &loaded.document, cx.now) {
            if let Some(signature) = loaded.document.signature(id.run) {
                self.summary.note_author(&signature.author, signature.time_ms);
            }
            cx.counters.reverts_applied += u64::from(loaded.document.is_step(id.run));
            // Of the runs that edit text, only the import sets any.
            let edits_text = !matches!(loaded.document.check_open(id.run), Err(retract_text::Error::UnknownRun(_)));
            moved = (partial || !edits_text) && self.summary.read_attributes(&loaded.document);
        }
        let changed = (self.watchers > 0).then(|| Changed { doc, id, patches, version: loaded.document.version() });
        if moved {
            loaded.vigil.note_access_changed();
            self.keep_restriction(cx);
            self.place(cx);
            self.tell_watchers_to_check(cx);
        }
        if let Some(changed) = changed {
            cx.actions.push_back(Action::Changed(changed));
        }
        children
    }
}
