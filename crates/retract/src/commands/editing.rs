//! The commands that change a document's text, each in a run of its own.

use std::process::ExitCode;

use anyhow::Result;
use retract_client::{Doc, api};

use super::{Action, Context, DocName, render};
use crate::connect::{found_anywhere, short};
use crate::terminal::say;

#[derive(clap::Args)]
pub struct Edit {
    #[command(flatten)]
    doc: DocName,
    /// The passage as it stands, which without --all must match once
    #[arg(allow_hyphen_values = true)]
    find: String,
    /// What it should say
    #[arg(allow_hyphen_values = true)]
    replace: String,
    /// Look only in this clause
    #[arg(long)]
    clause: Option<String>,
    /// Replace every match
    #[arg(long)]
    all: bool,
    /// What to call the run that holds this edit
    #[arg(long, default_value = "")]
    label: String,
    /// A name that the run shares with others, such as one rule of a playbook
    #[arg(long)]
    task: Option<String>,
    /// Why, for reviewers. It is never exported.
    #[arg(long, allow_hyphen_values = true)]
    note: Option<String>,
    /// With an agent's token: make the change also where a person has taken it back
    #[arg(long)]
    again: bool,
    /// Show what would change, and write nothing
    #[arg(long)]
    dry_run: bool,
}

impl Action for Edit {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let quote = api::Quote {
            clause: self.clause,
            all: self.all,
            again: self.again,
            ..api::Quote::new(self.find, self.replace)
        };
        let edit = api::Edit::Quote(quote).with_note(self.note);
        if !self.dry_run {
            return write(
                context,
                &self.doc,
                api::OpenRun { label: self.label, task: self.task, ..Default::default() },
                edit,
            )
            .await;
        }
        let (doc, _) = context.find(&self.doc).await?;
        let tried = dry_run(&doc, edit).await?;
        context.print(&tried, |tried| {
            render::hunks(tried.hunks.as_deref().unwrap_or_default());
            say!("This was a dry run. Nothing was written.");
        })
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true).multiple(true).args(["quote", "clause"]))]
#[command(group = clap::ArgGroup::new("place").required(true).args(["before", "after", "before_clause", "after_clause"]))]
#[command(
    override_usage = "retract move [OPTIONS] <DOC> <QUOTE | --clause C> <--before[-clause] X | --after[-clause] X>"
)]
pub struct Move {
    #[command(flatten)]
    doc: DocName,
    /// The passage to move, as it stands, which must match once
    quote: Option<String>,
    /// Move this clause with its sub-clauses, or look for the quote only in it
    #[arg(long)]
    clause: Option<String>,
    /// Put it before these words
    #[arg(long, value_name = "QUOTE", allow_hyphen_values = true)]
    before: Option<String>,
    /// Put it after these words
    #[arg(long, value_name = "QUOTE", allow_hyphen_values = true)]
    after: Option<String>,
    /// Put it before this clause
    #[arg(long, value_name = "CLAUSE")]
    before_clause: Option<String>,
    /// Put it after this clause and its sub-clauses
    #[arg(long, value_name = "CLAUSE")]
    after_clause: Option<String>,
    /// What to call the run that holds this move
    #[arg(long, default_value = "")]
    label: String,
}

impl Action for Move {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let place = |clause, find| Some(api::Named { clause, find }).filter(|it| *it != api::Named::default());
        let edit = api::Relocate {
            moved: api::Named { clause: self.clause, find: self.quote },
            before: place(self.before_clause, self.before),
            after: place(self.after_clause, self.after),
        };
        write(context, &self.doc, api::OpenRun { label: self.label, ..Default::default() }, api::Edit::Relocate(edit))
            .await
    }
}

async fn write(context: &Context, name: &DocName, run: api::OpenRun, edit: api::Edit) -> Result<ExitCode> {
    let (doc, _) = context.find(name).await?;
    // A refusal must not leave an empty run behind.
    let check = || async { Ok(dry_run(&doc, edit.clone()).await?) };
    found_anywhere(&doc, check).await?;
    write_in_run(context, &doc, run, edit).await
}

async fn dry_run(doc: &Doc, edit: api::Edit) -> retract_client::Result<api::EditReply> {
    doc.edit(api::EditRequest { edits: vec![edit], dry_run: true, ..Default::default() }).await
}

/// A restore takes no `time:`, so this names that version.
async fn without_time(doc: &Doc, mut edit: api::Edit) -> retract_client::Result<api::Edit> {
    if let api::Edit::Restore(api::Restore { restore, .. }) = &mut edit
        && restore.starts_with("time:")
    {
        *restore = doc.read_with(&api::ReadDoc { view: None, at: Some(restore.clone()), brief: true }).await?.version;
    }
    Ok(edit)
}

pub(super) async fn write_in_run(context: &Context, doc: &Doc, run: api::OpenRun, edit: api::Edit) -> Result<ExitCode> {
    let (done, needless) = match &edit {
        api::Edit::Relocate(edit) if edit.moved.find.is_none() => {
            ("Moved, without renumbering,", "it is there already")
        }
        api::Edit::Relocate(_) => ("Moved", "it is there already"),
        api::Edit::Restore(_) => ("Restored", "the text is that already"),
        _ => ("Edited", "the text already says that"),
    };
    // Only the edit waits in full to be saved. On a peer that is alone, each wait runs to its end.
    let wait_ms = Some(250);
    let opened = doc.open_run(api::OpenRun { wait_ms, ..run }).await?;
    // The run may have opened on another peer, which lacks what the first could not save.
    let (run, base) = (Some(opened.run.clone()), Some(opened.version.clone()));
    let edited = match without_time(&doc.after(&opened.version), edit).await {
        Ok(edit) => doc.edit(api::EditRequest { edits: vec![edit], run, base, ..Default::default() }).await,
        Err(error) => Err(error),
    };
    let closed = doc.close_run(&opened.run, &api::Write { key: None, wait_ms }).await;
    let edited = edited?;
    // The edit stands whatever happens from here on, so a later failure must not hide its receipt.
    if let Err(error) = closed {
        render::warn(&format!("the run is still open: {error}"));
    }
    let passages = doc.after(&edited.version).redline(&edited.run).await.map(|redline| redline.passages);
    edited.warnings.iter().for_each(|warning| render::warn(&warning.message));
    context.receipt(&edited, edited.saved, |edited| {
        for api::Skipped { text, reverted_by: by, .. } in &edited.skipped {
            say!("Left {text:?} where {} has taken that change back.", render::author(&by.author, by.kind));
        }
        if !edited.changed && edited.left.is_empty() && edited.skipped.is_empty() {
            return say!("Nothing changed: {needless}.");
        }
        passages.unwrap_or_default().iter().for_each(|passage| say!("  {}", render::passage(passage)));
        for by in &edited.left {
            say!("Left run {}, in which {} is still typing.", short(&by.run), render::author(&by.author, by.kind));
        }
        if edited.adjusted && edited.left.is_empty() {
            say!("Others had just changed this text, and it has their changes in it.");
        }
        match &edited.revert {
            Some(revert) => say!("{done} by revert {}, which `retract undo` undoes.", short(revert)),
            None => say!("{done} in run {}.", short(&edited.run)),
        }
    })
}
