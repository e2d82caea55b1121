//! `retract share`: who can open a document, and who changed that.

use std::process::ExitCode;

use anyhow::{Context as _, Result, ensure};
use retract_client::{Doc, api};

use super::{Action, Context, DocName, render};
use crate::terminal::{self, line, say};

#[derive(clap::Args)]
pub struct Share {
    #[command(flatten)]
    doc: DocName,
    /// Restrict it to you and these authors
    #[arg(long, value_name = "AUTHORS", value_delimiter = ',', conflicts_with_all = ["everyone", "add", "remove"])]
    only: Option<Vec<String>>,
    /// Add these authors to a restricted document
    #[arg(long, value_name = "AUTHORS", value_delimiter = ',')]
    add: Vec<String>,
    /// Shut these authors out of a restricted document
    #[arg(long, value_name = "AUTHORS", value_delimiter = ',')]
    remove: Vec<String>,
    /// Open it to everyone with a token
    #[arg(long, conflicts_with_all = ["add", "remove"])]
    everyone: bool,
    /// List who added and removed whom, the newest first
    #[arg(long, conflicts_with_all = ["only", "add", "remove", "everyone"])]
    history: bool,
}

impl Action for Share {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, mut about) = context.find(&self.doc).await?;
        if self.history {
            return context.print(&whole_history(&doc).await?, print_history);
        }
        let mut saved = true;
        if let Some(request) = self.request(context, &doc).await? {
            let shared = doc.share(request).await?;
            if !shared.unknown.is_empty() {
                render::warn(&format!("nobody has written or signed in as {}", shared.unknown.join(", ")));
            }
            (about, saved) = (doc.after(&shared.version).brief().await?, shared.saved);
        }
        context.receipt(&about, saved, |about| {
            say!("“{}” is open to {}.", line(&about.title), who(about.authors.as_deref()));
            say!("{}", line(&crate::editor::link(&context.client.url(), &[("doc", &about.id)])));
        })
    }
}

impl Share {
    async fn request(self, context: &Context, doc: &Doc) -> Result<Option<api::Share>> {
        if self.add.is_empty() && self.remove.is_empty() {
            let asked = self.everyone || self.only.is_some();
            return Ok(asked.then(|| api::Share { authors: self.only, ..Default::default() }));
        }
        let access = doc.access(&api::ReadAccess { limit: Some(1), cursor: None }).await?;
        let mut authors = access.authors.context("it is open to everyone; restrict it first, with --only")?;
        let me = context.client.me().await?.author;
        for name in self.remove.iter().map(|name| name.trim()) {
            ensure!(name != me, "you cannot remove yourself; ask someone else who can open it");
            ensure!(authors.iter().any(|it| it == name), "{name:?} is not among {}", who(Some(&authors)));
            authors.retain(|it| it != name);
        }
        authors.extend(self.add);
        Ok(Some(api::Share { authors: Some(authors), seen: Some(access.revision), ..Default::default() }))
    }
}

async fn whole_history(doc: &Doc) -> Result<api::Access> {
    let mut access = doc.access(&api::ReadAccess::default()).await?;
    while let Some(cursor) = access.next.take() {
        let page = doc.access(&api::ReadAccess { cursor: Some(cursor), limit: None }).await?;
        access.changes.extend(page.changes);
        access.next = page.next;
    }
    Ok(access)
}

fn who(authors: Option<&[String]>) -> String {
    match authors {
        None => "everyone with a token".into(),
        Some([]) => "admins only".into(),
        Some(names) => line(&names.join(", ")),
    }
}

fn print_history(access: &api::Access) {
    say!("It is open to {}.", who(access.authors.as_deref()));
    let deed = |change: &api::AccessChange| match change.action {
        api::AccessAction::Restrict => format!("restricted it to {}", who(Some(&change.added))),
        api::AccessAction::Open => "opened it to everyone".into(),
        api::AccessAction::Amend => {
            let parts = [("added", &change.added), ("removed", &change.removed)].into_iter();
            let parts = parts.filter(|(_, names)| !names.is_empty());
            parts.map(|(verb, names)| format!("{verb} {}", who(Some(names)))).collect::<Vec<_>>().join("; ")
        }
    };
    if !access.changes.is_empty() {
        let row = |change: &api::AccessChange| [terminal::time(change.time_ms), line(&change.author), deed(change)];
        terminal::table(["WHEN", "WHO", "WHAT"], access.changes.iter().map(row));
    }
    say!("{} created it. At first it was open to {}.", line(&access.creator), who(access.initial.as_deref()));
}
