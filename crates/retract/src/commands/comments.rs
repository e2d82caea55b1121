//! The commands for comments.

use std::process::ExitCode;

use anyhow::Result;
use retract_client::api;

use super::{Action, Context, DocName, render};
use crate::connect::{find_comment, short};
use crate::terminal::{self, FAINT, NOTICE, STRONG, brief, count, paint, say};

#[derive(clap::Args)]
pub struct Comments {
    #[command(flatten)]
    doc: DocName,
}

impl Action for Comments {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        context.print(&doc.threads().await?, |list| {
            for thread in &list.comments {
                let words = match (thread.detached, &thread.first_quote) {
                    (true, None) => paint(NOTICE, "Its words are no longer in the text"),
                    (true, Some(words)) => {
                        paint(NOTICE, format_args!("No longer in the text: “{}”", brief(words, 100)))
                    }
                    (false, _) => paint(STRONG, format_args!("“{}”", brief(&thread.quote, 100))),
                };
                say!("{words}{}", if thread.resolved { " (resolved)" } else { "" });
                [thread.first()].iter().chain(&thread.replies).for_each(comment);
                say!("");
            }
            let open = list.comments.iter().filter(|thread| !thread.resolved).count();
            say!("{}, {open} open.", count(list.comments.len(), "thread"));
        })
    }
}

fn comment(it: &api::Comment) {
    let signed = render::signed(&render::author_or_outside(&it.author, it.kind, &it.outside), it.created_ms, "");
    let shared = if it.shared { paint(NOTICE, " (shared)") } else { String::new() };
    say!("  {}  {signed}{shared}", paint(FAINT, short(&it.comment)));
    terminal::block(&it.text).lines().for_each(|line| say!("      {line}"));
}

/// What a new comment says.
#[derive(clap::Args)]
struct Words {
    #[arg(allow_hyphen_values = true)]
    text: String,
    /// Mark it as one that the other side may see
    #[arg(long)]
    shared: bool,
}

#[derive(clap::Args)]
pub struct Comment {
    #[command(flatten)]
    doc: DocName,
    /// The words that it is about, which must match once
    #[arg(allow_hyphen_values = true)]
    find: String,
    #[command(flatten)]
    words: Words,
    /// Look only in this clause
    #[arg(long)]
    clause: Option<String>,
}

impl Action for Comment {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let Self { find, words: Words { text, shared }, clause, .. } = self;
        let made =
            doc.comment(api::AddComment { text, shared, find: Some(find), clause, ..Default::default() }).await?;
        context.receipt(&made, made.saved, |made| say!("Began thread {}.", short(&made.comment)))
    }
}

#[derive(clap::Args)]
pub struct Reply {
    #[command(flatten)]
    doc: DocName,
    /// The thread's ID, or the start of it
    comment: String,
    #[command(flatten)]
    words: Words,
}

impl Action for Reply {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let (thread, Words { text, shared }) = (find_comment(&doc, &self.comment).await?, self.words);
        let made = doc.reply(&thread, api::AddReply { text, shared, ..Default::default() }).await?;
        context.receipt(&made, made.saved, |_| say!("Replied to {}.", short(&thread)))
    }
}

#[derive(clap::Args)]
pub struct Resolve {
    #[command(flatten)]
    doc: DocName,
    /// The thread's ID, or the start of it
    comment: String,
    /// Open it again instead
    #[arg(long)]
    reopen: bool,
}

impl Action for Resolve {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let thread = find_comment(&doc, &self.comment).await?;
        let receipt = doc.resolve(&thread, api::ResolveThread { resolved: !self.reopen, ..Default::default() }).await?;
        let done = if self.reopen { "Reopened" } else { "Resolved" };
        context.receipt(&receipt, receipt.saved, |_| say!("{done} {}.", short(&thread)))
    }
}
