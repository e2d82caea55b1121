//! The commands that show runs.

use std::process::ExitCode;

use anyhow::Result;
use retract_client::api;

use super::{Action, Context, DocName, render};
use crate::connect::{find_run, handle, short};
use crate::terminal::{self, FAINT, NOTICE, STRONG, brief, count, grouped, line, paint, say};

/// Which entries of a document's list to show.
#[derive(clap::Args)]
pub struct Listing {
    /// Only this author's
    #[arg(long)]
    author: Option<String>,
    /// From 1 to 1,000
    #[arg(long, default_value_t = 50)]
    limit: u32,
    /// Go on from an earlier list: the `next` of its JSON
    #[arg(long)]
    cursor: Option<String>,
}

impl Listing {
    pub fn page(self) -> api::Page {
        api::Page { limit: Some(self.limit), cursor: self.cursor, author: self.author, ..Default::default() }
    }
}

#[derive(clap::Args)]
pub struct Runs {
    #[command(flatten)]
    doc: DocName,
    #[command(flatten)]
    listing: Listing,
}

impl Action for Runs {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        context.print(&doc.runs(&self.listing.page()).await?, |list| {
            let row = |run: &api::Run| {
                let size = format!("+{} -{}", grouped(run.inserted.into()), grouped(run.deleted.into()));
                let (began, author) = (terminal::time(run.started_ms), render::author(&run.author, run.kind));
                [short(&run.run), began, author, grouped(run.edits.into()), size, standing(run), brief(&run.label, 60)]
            };
            let rows = list.runs.iter().filter(|run| run.open || run.edits > 0).map(row);
            terminal::table(["RUN", "BEGAN", "AUTHOR", "EDITS", "CHARACTERS", "STATE", "LABEL"], rows);
            render::more(&list.next);
        })
    }
}

fn standing(run: &api::Run) -> String {
    match run {
        api::Run { reverted: true, .. } => paint(NOTICE, "taken back"),
        api::Run { reverted_by, .. } if !reverted_by.is_empty() => paint(NOTICE, "partly taken back"),
        api::Run { open: true, .. } => "open".into(),
        _ => "closed".into(),
    }
}

#[derive(clap::Args)]
pub struct Show {
    #[command(flatten)]
    doc: DocName,
    /// The run's ID, or the start of it
    run: String,
}

impl Action for Show {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        context.print(
            &doc.redline(&find_run(&doc, &self.run).await?).await?,
            |api::Redline { run, passages, .. }| {
                let began = render::signed(&render::author(&run.author, run.kind), run.started_ms, &run.label);
                say!("Run {} by {began}", short(&run.run));
                say!("{} in {}, {}", count(passages.len(), "change"), count(run.edits, "edit"), standing(run));
                for by in &run.reverted_by {
                    say!("Revert {} by {}", short(&by.revert), render::signed(&by.author, by.time_ms, &by.reason));
                }
                for clause in passages.chunk_by(|one, next| one.clause == next.clause) {
                    say!("\n{}", paint(STRONG, clause[0].clause.as_deref().map_or("Outside any clause".into(), line)));
                    clause.iter().for_each(passage);
                }
            },
        )
    }
}

pub(super) fn passage(passage: &api::Passage) {
    let taken_back = if passage.reverted { paint(NOTICE, " (taken back)") } else { String::new() };
    let id = paint(FAINT, handle(&passage.id));
    say!("  {id}  {}{taken_back}", render::passage(passage));
    if passage.moved_from.is_some() && passage.original.trim() != passage.written.trim() {
        say!("          {} {}", paint(NOTICE, "was:"), brief(passage.original.trim(), 120));
    }
    let expected = if passage.reverted { &passage.original } else { &passage.written };
    if passage.present != *expected && passage.moved_from.is_none() {
        say!("          {} {}", paint(NOTICE, "now:"), line(&passage.present));
    }
}
