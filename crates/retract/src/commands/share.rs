//! `retract share`: who can open a document, and who changed that.

use std::process::ExitCode;

use anyhow::Result;
use retract_client::{Doc, api};

use super::{Action, Context, DocName, render};
use crate::terminal::{self, line, say};

#[derive(clap::Args)]
pub struct Share {
    #[command(flatten)]
    doc: DocName,
    /// Restrict it to you and these authors. Someone who was shut out comes back only by --add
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
        if let Some(request) = self.request() {
            let shared = doc.share(request).await?;
            if !shared.unknown.is_empty() {
                render::warn(&format!("nobody has written or signed in as {}", shared.unknown.join(", ")));
            }
            (about, saved) = (doc.after(&shared.version).brief().await?, shared.saved);
        } else {
            // After this look, the peer lets a whole list overrule a colleague's change.
            about.authors = doc.access(&Default::default()).await?.authors;
        }
        context.receipt(&about, saved, |about| {
            let matters = Vec::from_iter(about.matters.iter().map(|it| crate::connect::short(it))).join(" and ");
            let open_to = match about.authors.as_deref() {
                authors if matters.is_empty() => who(authors),
                None => format!("the members of the matter {matters}"),
                authors => format!("{}, as far as they are members of the matter {matters}", who(authors)),
            };
            say!("“{}” is open to {open_to}.", line(&about.title));
            say!("{}", line(&crate::editor::link(&context.client.url(), &[("doc", &about.id)])));
        })
    }
}

impl Share {
    fn request(self) -> Option<api::Share> {
        let Self { only, add, remove, everyone, .. } = self;
        let authors = (everyone || only.is_some()).then_some(only);
        let is_asked = authors.is_some() || !add.is_empty() || !remove.is_empty();
        is_asked.then(|| api::Share { authors, add, remove, ..Default::default() })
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
