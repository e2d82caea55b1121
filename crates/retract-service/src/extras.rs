//! What a request for edits has besides those: notes for reviewers, a run of its own, or that it is only a trial.

use std::ops::Range;

use retract_api::{Edit, EditRequest, Insisted, Noted};
use retract_prose::Modelled;
use retract_text::{Note, RunId, TASK};
use serde::Serialize;

use crate::extract::check_name;
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::runs::check_task;

#[derive(Clone, Default, PartialEq, Serialize)]
pub struct Extras {
    /// The run that is opened and closed with the edits.
    pub own_run: Option<OwnRun>,
    /// Each with the edits that it is about.
    notes: Vec<(Range<usize>, String)>,
    /// It may repeat what a person has taken back.
    pub again: bool,
    /// The edits that say so themselves. A quote keeps that in a field of its own.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub insisting: Vec<usize>,
    #[serde(skip)]
    pub is_dry: bool,
}

#[derive(Clone, PartialEq, Serialize)]
pub struct OwnRun {
    pub label: String,
    pub task: Option<String>,
}

/// What goes into a change with its steps. Any of it is planned on a copy of the document.
#[derive(Clone, Default)]
pub struct Annex {
    pub modelled: Vec<Modelled>,
    pub notes: Vec<Note>,
}

impl Annex {
    pub fn is_empty(&self) -> bool {
        self.modelled.is_empty() && self.notes.is_empty()
    }
}

impl Extras {
    /// Leaves the request's edits [bare](Edit::bare).
    pub fn take(request: &mut EditRequest) -> Result<Self> {
        let mut notes = Vec::from_iter(request.note.take().map(|note| (0..request.edits.len(), note)));
        notes.iter().try_for_each(|(_, note)| check_name("note", note))?;
        let mut insisting = Vec::new();
        for (index, edit) in request.edits.iter_mut().enumerate() {
            loop {
                *edit = match edit {
                    Edit::Noted(Noted { note, edit }) => {
                        let note = note.take().unwrap_or_default();
                        check_name("note", &note).map_err(|it| it.with(|error| error.edit = Some(index as u32)))?;
                        notes.push((index..index + 1, note));
                        Edit::clone(edit)
                    }
                    Edit::Insisted(Insisted { again, edit }) => {
                        insisting.extend(again.then_some(index));
                        Edit::clone(edit)
                    }
                    _ => break,
                };
            }
        }
        notes.retain(|(_, note)| !note.trim().is_empty());
        request.label.iter().try_for_each(|label| check_name("label", label))?;
        request.task.as_deref().map(check_task).transpose()?;
        let label = request.label.as_ref().or(request.task.as_ref()).filter(|_| request.run.is_none());
        let own_run = label.map(|label| OwnRun { label: label.clone(), task: request.task.clone() });
        Ok(Self { own_run, notes, again: request.again, insisting, is_dry: request.dry_run })
    }

    /// The name of a call in its key, which has to cover all that is written.
    pub fn in_key(&self, call: &str) -> String {
        match self.own_run.is_none() && self.notes.is_empty() && !self.again && self.insisting.is_empty() {
            true => call.to_owned(),
            false => format!("{call} {}", crate::attributes::to_value(self)),
        }
    }

    /// `first_step` gives that of an edit, or after the last edit the number of steps.
    pub fn annex(&self, modelled: Vec<Modelled>, first_step: impl Fn(usize) -> usize) -> Annex {
        let note = |(edits, text): &(Range<usize>, String)| Note {
            steps: first_step(edits.start)..first_step(edits.end),
            text: text.clone(),
        };
        Annex { modelled, notes: self.notes.iter().map(note).collect() }
    }

    pub fn has_notes(&self) -> bool {
        !self.notes.is_empty()
    }
}

/// A request that names its run may also say what that is, but cannot change it.
pub async fn check_run(handle: &Handle, run: RunId, request: &EditRequest, wait: u64) -> Result<()> {
    handle.await_run(run, wait).await?;
    let differs = |document: &mut retract_text::Document| {
        let own = [document.signature(run).map(|it| &it.label[..]), document.attribute_of(run, TASK)];
        Ok([&request.label, &request.task]
            .into_iter()
            .zip(own)
            .any(|(said, own)| said.is_some() && said.as_deref() != own))
    };
    match handle.read(differs).await? {
        true => Err(Failure::bad("a run gets its `label` and `task` when it is opened; send either those or `run`")),
        false => Ok(()),
    }
}
