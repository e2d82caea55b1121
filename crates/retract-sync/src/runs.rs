//! Runs as a client sees them: who may write to one, and which takes an edit that names none.

use retract_prose::is_same_name;
use retract_text::{AuthorKind, ChangeId, Document, Edit, Key, RunId, Signature};

use crate::catalog::CopyRole;
use crate::catch_up::CatchUp;
use crate::replica::{Activity, Replica};
use crate::{DocId, EditRequest, Error, Node, Time, Writer};

impl Node {
    /// A signature with this peer as its origin, and a fresh nonce.
    pub fn sign(&mut self, now: Time, writer: &Writer, label: &str) -> Signature {
        let nonce = self.random();
        self.note_signed(nonce);
        Signature {
            author: writer.author.clone(),
            kind: writer.kind,
            label: label.to_owned(),
            origin: self.me.to_string(),
            time_ms: now.unix_ms,
            nonce,
            automatic: false,
            token: writer.token,
        }
    }

    /// The run is the result's `run`.
    pub fn open_run(
        &mut self,
        now: Time,
        doc: DocId,
        writer: &Writer,
        label: &str,
        key: Option<Key>,
    ) -> Result<ChangeId, Error> {
        let signature = self.sign(now, writer, label);
        self.write(now, doc, |document| document.open_run(&signature, key))
    }

    /// Only its author or an admin may close a run.
    pub fn close_run(&mut self, now: Time, doc: DocId, writer: &Writer, run: RunId) -> Result<ChangeId, Error> {
        self.enter(now);
        if writer.kind != AuthorKind::Admin {
            check_author(self.document(doc)?, run, writer)?;
        }
        self.write(now, doc, |document| document.close_run(run, now.unix_ms))
    }

    /// Only its author writes in a run.
    pub fn check_author(&mut self, now: Time, doc: DocId, writer: &Writer, run: RunId) -> Result<(), Error> {
        self.enter(now);
        check_author(self.document(doc)?, run, writer)
    }

    /// The writer's automatic run on this peer, if there is one that takes edits.
    pub fn automatic_run(&mut self, now: Time, doc: DocId, writer: &Writer) -> Option<RunId> {
        self.enter(now);
        let loaded = self.loaded(doc)?;
        let run = loaded.activity.automatic_run(&writer.author, self.now, &self.tuning)?;
        (loaded.document.check_open(run).is_ok() && !loaded.document.has_other_rules(run)).then_some(run)
    }

    pub fn sign_automatic(&mut self, now: Time, writer: &Writer) -> Signature {
        Signature { automatic: true, ..self.sign(now, writer, "") }
    }

    /// Opens the run that takes its author's edits which name none from now on.
    pub fn begin_automatic_run(&mut self, now: Time, doc: DocId, signature: &Signature) -> Result<RunId, Error> {
        let run = self.write(now, doc, |document| document.open_run(signature, None))?.run;
        self.loaded_mut(doc).ok_or(Error::NotOpen)?.activity.set_automatic_run(signature.author.clone(), run);
        Ok(run)
    }

    /// After an edit that the holders have agreed on: if its plan opened an automatic run here, that takes the next edits.
    pub fn note_agreed_edit(&mut self, now: Time, doc: DocId, writer: &Writer, edit: ChangeId) {
        let (me, has_run) = (self.me, self.automatic_run(now, doc, writer).is_some());
        let now = self.now;
        let Some(loaded) = self.loaded_mut(doc) else { return };
        if !has_run && loaded.document.signature(edit.run).is_some_and(|it| it.automatic && it.origin.parse() == Ok(me))
        {
            loaded.activity.take_up(writer.author.clone(), edit.run, now);
        }
    }

    /// The writer's automatic run. If there is none, one is begun, unless `check` refuses the change that it is for.
    pub fn automatic_run_for(
        &mut self,
        now: Time,
        doc: DocId,
        writer: &Writer,
        check: impl FnOnce(&mut Document) -> Result<(), retract_text::Error>,
    ) -> Result<RunId, Error> {
        if let Some(run) = self.automatic_run(now, doc, writer) {
            return Ok(run);
        }
        self.work_on(doc, check)??;
        let signature = self.sign_automatic(now, writer);
        self.begin_automatic_run(now, doc, &signature)
    }

    /// Notes that an author has sent an edit after a revert of their automatic run, and says whether it is the first.
    /// What they write from then on goes into a new run.
    pub fn note_told(&mut self, doc: DocId, author: &str, run: RunId, revert: RunId) -> bool {
        self.loaded_mut(doc).is_some_and(|loaded| loaded.activity.note_told(author, run, revert))
    }

    /// On `Text(Missing)` or `Text(UnknownRun)`, wait for `Need::Version` or `Need::Run` and try again.
    pub fn edit(&mut self, now: Time, doc: DocId, writer: &Writer, edit: &EditRequest) -> Result<ChangeId, Error> {
        self.enter(now);
        let (document, EditRequest { base, steps, unit, key, .. }) = (self.document(doc)?, *edit);
        let run = match edit.run {
            Some(run) => check_author(document, run, writer).map(|()| run)?,
            None => match key.map(|key| document.written_with(key)).transpose()?.flatten() {
                Some(first) => return Ok(first),
                None => self.automatic_run_for(now, doc, writer, |document| document.check_edit(base, steps, unit))?,
            },
        };
        self.write_in_run(now, doc, writer, |document| document.edit(&Edit { run, base, steps, unit, key }))
    }

    /// The machine has slept for longer than the pause that ends a run, or its clock was set forward.
    pub(crate) fn end_runs_after_sleep(&mut self) {
        self.agenda.residency.parked.values_mut().for_each(Activity::note_sleep);
        self.with_each(|index| &index.loaded, Replica::end_runs_after_sleep);
    }

    pub(crate) fn resume_runs(&mut self) {
        let parked = self.agenda.residency.parked.iter().filter(|_| self.disk.failure.is_none());
        for doc in Vec::from_iter(parked.filter(|(_, it)| it.has_due_run(self.now, &self.tuning)).map(|(doc, _)| *doc))
        {
            self.ensure_loaded(doc);
        }
        for doc in self.agenda.resuming.next_turn() {
            if self.docs.get(&doc).is_none_or(|it| it.role == CopyRole::Guest) || self.disk.failure.is_some() {
                self.agenda.resuming.remove(doc);
            } else if self.ensure_loaded(doc) && self.catch_up(doc, 0) == CatchUp::CaughtUp {
                self.with(doc, Replica::adopt_runs);
            }
        }
    }
}

fn check_author(document: &Document, run: RunId, writer: &Writer) -> Result<(), Error> {
    let signature = document.signature(run).ok_or(retract_text::Error::UnknownRun(run))?;
    if is_same_name(&signature.author, &writer.author) { Ok(()) } else { Err(Error::NotYourRun(run)) }
}
