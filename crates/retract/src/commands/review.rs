//! The commands that show runs.

use std::process::ExitCode;

use anyhow::Result;
use retract_client::api;

use super::{Action, Context, DocName, render};
use crate::connect::{by_handle, find_run, handle, short};
use crate::terminal::{self, FAINT, GOOD, NOTICE, STRONG, brief, count, grouped, line, paint, say};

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
                let (began, author) =
                    (terminal::time(run.started_ms), render::author_or_outside(&run.author, run.kind, &run.outside));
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
        api::Run { review: api::Review::TakenBack, .. } => paint(NOTICE, "taken back"),
        api::Run { review: api::Review::Accepted, reverted_by, .. } => {
            paint(GOOD, if reverted_by.is_empty() { "accepted" } else { "partly taken back, the rest accepted" })
        }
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
                let began = render::signed(
                    &render::author_or_outside(&run.author, run.kind, &run.outside),
                    run.started_ms,
                    &run.label,
                );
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

#[derive(clap::Args)]
pub struct Accept {
    #[command(flatten)]
    shown: Show,
    /// Only these of the run's changes, as `retract show` names them
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    change: Vec<String>,
    /// The version that you read; the run's later edits stay open [default: the present]
    #[arg(long, value_name = "VERSION")]
    previewed: Option<String>,
    /// Lift the acceptance instead
    #[arg(long)]
    lift: bool,
}

impl Action for Accept {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.shown.doc).await?;
        let api::Redline { version, run, passages } = doc.redline(&find_run(&doc, &self.shown.run).await?).await?;
        let named = |name: &String| by_handle("change in this run named", name, passages.iter().map(|it| &it.id));
        let chosen = Some(self.change.iter().map(named).collect::<Result<Vec<_>>>()?).filter(|ids| !ids.is_empty());
        let (previewed, accepted) = (self.previewed.unwrap_or(version), Some(!self.lift));
        let reply =
            doc.accept(&run.run, api::Accept { previewed, passages: chosen, accepted, ..Default::default() }).await?;
        let now = doc.after(&reply.version).redline(&run.run).await;
        context.receipt(&reply, reply.saved, |reply| {
            now.iter().flat_map(|redline| &redline.passages).for_each(passage);
            let left = if reply.review == api::Review::Open { "still has changes" } else { "has nothing left" };
            say!("{} Run {} {left} to review.", if self.lift { "Lifted." } else { "Accepted." }, short(&run.run));
        })
    }
}

pub(super) fn passage(passage: &api::Passage) {
    let review = match &passage.accepted_by {
        _ if passage.reverted => paint(NOTICE, " (taken back)"),
        Some(author) => paint(GOOD, format_args!(" (accepted by {})", brief(author, 40))),
        None => String::new(),
    };
    let id = paint(FAINT, handle(&passage.id));
    say!("  {id}  {}{review}", render::passage(passage));
    if let Some(part) = &passage.accepted_part {
        let words = if part.written.is_empty() { format!("deleting {}", part.original) } else { part.written.clone() };
        say!("          {} {}", paint(GOOD, format_args!("{} accepted only:", brief(&part.by, 40))), line(&words));
    }
    passage.notes.iter().for_each(|note| say!("          {} {}", paint(FAINT, "note:"), line(note)));
    if passage.moved_from.is_some() && passage.original.trim() != passage.written.trim() {
        say!("          {} {}", paint(NOTICE, "was:"), brief(passage.original.trim(), 120));
    }
    let expected = if passage.reverted { &passage.original } else { &passage.written };
    if passage.present != *expected && passage.moved_from.is_none() {
        say!("          {} {}", paint(NOTICE, "now:"), line(&passage.present));
    }
}
