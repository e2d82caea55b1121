//! The commands that name, compare and restore versions.

use std::process::ExitCode;

use anyhow::Result;
use retract_client::api;

use super::{Action, Context, DocName, editing, render};
use crate::terminal::{self, FAINT, brief, count, line, paint, say};

#[derive(clap::Args)]
pub struct Versions {
    #[command(flatten)]
    doc: DocName,
    /// Give the present version this name, for good
    #[arg(long, value_name = "NAME")]
    add: Option<String>,
    /// Name this version instead
    #[arg(long, value_name = "VERSION", requires = "add")]
    at: Option<String>,
}

impl Action for Versions {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        if let Some(name) = self.add {
            let named = doc.name_version(api::NameVersion { name, at: self.at, ..Default::default() }).await?;
            return context.receipt(&named, named.saved, |named| say!("Named it. Call it name:{}", line(&named.name)));
        }
        let mut all = doc.versions(&api::PlainPage::default()).await?;
        while let cursor @ Some(_) = all.next.take() {
            let page = doc.versions(&api::PlainPage { cursor, limit: None }).await?;
            all.versions.extend(page.versions);
            all.next = page.next;
        }
        context.print(&all, |list| {
            if list.versions.is_empty() {
                return say!("No version has a name. Give one with --add NAME.");
            }
            let row = |it: &api::NamedVersion| {
                [brief(&it.name, 60), terminal::time(it.created_ms), brief(&it.author, 40), line(&it.version)]
            };
            terminal::table(["NAME", "NAMED", "BY", "VERSION"], list.versions.iter().map(row));
        })
    }
}

#[derive(clap::Args)]
pub struct Diff {
    #[command(flatten)]
    doc: DocName,
    /// A version, name:NAME, time:2027-01-04T09:30:00Z or original
    #[arg(long, value_name = "VERSION")]
    since: String,
    /// [default: the present]
    #[arg(long, value_name = "VERSION")]
    until: Option<String>,
}

impl Action for Diff {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let query = api::ReadChanges { since: self.since, until: self.until, ..Default::default() };
        let authors = |hunk: &api::Hunk| {
            let all = std::collections::BTreeSet::from_iter(
                hunk.by.iter().map(|by| render::author_or_outside(&by.author, by.kind, &by.outside)),
            );
            Vec::from_iter(all).join(", ")
        };
        context.print(&doc.changes_with(&query).await?, |changes| {
            let mut shown = 0;
            for same in changes.hunks.chunk_by(|one, next| authors(one) == authors(next)) {
                say!("{}", paint(FAINT, authors(&same[0])));
                shown += render::hunks(same);
            }
            say!("{}.", count(shown, "difference"));
        })
    }
}

#[derive(clap::Args)]
pub struct Rollback {
    #[command(flatten)]
    doc: DocName,
    /// A version, name:NAME, time:2027-01-04T09:30:00Z or original
    #[arg(value_name = "VERSION")]
    to: String,
    /// Also take back what others are still typing
    #[arg(long)]
    all: bool,
}

impl Action for Rollback {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let label = format!("Restore {:.200}", self.to.strip_prefix("name:").unwrap_or(&self.to));
        let edit = api::Restore { restore: self.to, leave: self.all.then(Vec::new) };
        editing::write_in_run(context, &doc, api::OpenRun { label, ..Default::default() }, api::Edit::Restore(edit))
            .await
    }
}
