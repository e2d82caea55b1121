//! The commands that show runs, take them back, and undo that.

use std::process::ExitCode;

use anyhow::Result;
use retract_client::api;

use super::when::Period;
use super::{Action, Context, DocName, render};
use crate::connect::{by_handle, find_revert, find_run, handle, short};
use crate::terminal::{self, FAINT, NOTICE, STRONG, brief, count, grouped, line, paint, say};

/// Which entries of a document's list to show.
#[derive(clap::Args)]
struct Listing {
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
    fn page(self) -> api::Page {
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

fn passage(passage: &api::Passage) {
    let marked = terminal::redline(&passage.original, &passage.written);
    let taken_back = if passage.reverted { paint(NOTICE, " (taken back)") } else { String::new() };
    let id = paint(FAINT, handle(&passage.id));
    say!("  {id}  {}{taken_back}", render::in_context(&passage.before, &marked, &passage.after));
    if passage.present != *if passage.reverted { &passage.original } else { &passage.written } {
        say!("          {} {}", paint(NOTICE, "now:"), line(&passage.present));
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("selection").required(true).args(["run", "author", "first"]))]
#[command(group = clap::ArgGroup::new("part").args(["clause", "change", "through", "include_unseen"]).conflicts_with_all(["author", "first"]))]
#[command(override_usage = "retract revert [OPTIONS] <DOC> <RUN | --author AUTHOR | --first ID --last ID>")]
pub struct Revert {
    #[command(flatten)]
    doc: DocName,
    /// The run's ID, or the start of it
    run: Option<String>,
    /// Only the run's changes in this clause
    #[arg(long)]
    clause: Option<String>,
    /// Only these of the run's changes, as `retract show` names them
    #[arg(long, value_delimiter = ',')]
    change: Vec<String>,
    /// Wait until the peer holds this change of the run
    #[arg(long, value_name = "CHANGE_ID")]
    through: Option<String>,
    /// Do not wait for a writer that is cut off or gone; its later edits arrive taken back
    #[arg(long)]
    include_unseen: bool,
    /// With --last: one run's edits from this one to that one
    #[arg(long, value_name = "CHANGE_ID", requires = "last")]
    first: Option<String>,
    #[arg(long, value_name = "CHANGE_ID", requires = "first")]
    last: Option<String>,
    /// Every run by this author in this document
    #[arg(long)]
    author: Option<String>,
    #[command(flatten)]
    period: Period,
    /// Show what would happen, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Why; history shows it, and the run's writer is told
    #[arg(long, default_value = "")]
    reason: String,
}

impl Action for Revert {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let Self { clause, through, include_unseen, first, last, author, dry_run, reason, .. } = self;
        let Period { since, until } = self.period;
        let mut request =
            api::RevertRequest { first, last, author, since, until, dry_run, reason, ..Default::default() };
        if let Some(run) = &self.run {
            let run = find_run(&doc, run).await?;
            let passages = if self.change.is_empty() { None } else { Some(chosen(&doc, &run, &self.change).await?) };
            request = api::RevertRequest { run: Some(run), passages, clause, through, include_unseen, ..request };
        }
        let reply = doc.revert(request).await?;
        if !dry_run {
            return context.receipt(&reply, reply.saved || reply.revert.is_none(), |reply| receipt(doc.id(), reply));
        }
        context.print(&reply, |reply| {
            let hunks = reply.hunks.as_deref().unwrap_or_default();
            render::hunks(hunks);
            render::kept(&reply.kept);
            say!(
                "This would take back {} and keep {}. Nothing was changed.",
                count(hunks.len(), "change"),
                reply.kept.len()
            );
        })
    }
}

async fn chosen(doc: &retract_client::Doc, run: &str, handles: &[String]) -> Result<Vec<String>> {
    let passages = doc.redline(run).await?.passages;
    let ids = || passages.iter().map(|passage| &passage.id);
    handles.iter().map(|name| by_handle("change in this run named", name, ids())).collect()
}

fn receipt(doc: &str, reply: &api::RevertReply) {
    let Some(revert) = &reply.revert else {
        return say!("There is no run to take back.");
    };
    let runs = match &reply.runs[..] {
        [run] => format!("run {}", short(run)),
        runs => count(runs.len(), "run"),
    };
    match (reply.changed, reply.state) {
        (true, api::State::Reverted) => say!("Took back edits of {runs}."),
        (true, api::State::Restored) => say!("Restored edits of {runs}."),
        (false, api::State::Reverted) => say!("No text changed. Those edits stand taken back."),
        (false, api::State::Restored) => say!("No text changed. Those edits stand in effect."),
    }
    if let Some(by) = &reply.undone_by {
        say!("{} {}", paint(NOTICE, "This has been undone by"), render::signed(&by.author, by.time_ms, &by.reason));
    }
    render::kept(&reply.kept);
    if reply.kept.iter().any(|place| place.settled_by.is_none()) && reply.state == api::State::Reverted {
        say!("To look at those places: retract places {}", short(doc));
    }
    if reply.changed {
        say!("To undo this: retract undo {} {}", short(doc), short(revert));
    }
}

#[derive(clap::Args)]
pub struct Undo {
    #[command(flatten)]
    doc: DocName,
    /// The ID of the revert or undo, or the start of it
    revert: String,
    /// Why; history shows it
    #[arg(long, default_value = "")]
    reason: String,
}

impl Action for Undo {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let request = api::UndoRevert { reason: self.reason, ..Default::default() };
        let reply = doc.undo(&find_revert(&doc, &self.revert).await?, request).await?;
        context.receipt(&reply, reply.saved, |reply| receipt(doc.id(), reply))
    }
}

#[derive(clap::Args)]
pub struct History {
    #[command(flatten)]
    doc: DocName,
    /// Show this revert or undo in full
    revert: Option<String>,
    #[command(flatten)]
    listing: Listing,
}

#[derive(serde::Serialize)]
struct Entry {
    #[serde(flatten)]
    report: api::Report,
    hunks: Vec<api::Hunk>,
}

impl Action for History {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let Some(revert) = &self.revert else {
            return context.print(&doc.reverts(&self.listing.page()).await?, |list| {
                if list.reverts.is_empty() {
                    return say!("Nothing has been taken back in this document.");
                }
                let row = |each: &api::Revert| {
                    let (time, author) = (terminal::time(each.time_ms), render::author(&each.author, each.kind));
                    [short(&each.revert), time, author, deed(each), brief(&each.reason, 60)]
                };
                terminal::table(["REVERT", "WHEN", "BY", "WHAT", "REASON"], list.reverts.iter().map(row));
                render::more(&list.next);
            });
        };
        let revert = find_revert(&doc, revert).await?;
        let (report, effect) = tokio::try_join!(doc.report(&revert), doc.effect(&revert))?;
        context.print(&Entry { report, hunks: effect.hunks }, |Entry { report, hunks }| {
            let revert = &report.revert;
            say!("{}", render::signed(&revert.author, revert.time_ms, &revert.reason));
            say!("This {}.", paint(STRONG, deed(revert)));
            render::hunks(hunks);
            render::kept(&report.kept);
            say!("The document just afterwards: retract print {} --at {}", short(doc.id()), line(&revert.change));
        })
    }
}

fn deed(revert: &api::Revert) -> String {
    let deed = match (&revert.undoes, &revert.runs[..]) {
        (Some(undone), _) => format!("undid {}", short(undone)),
        (None, [run]) => format!("took back {}run {}", if revert.whole { "" } else { "part of " }, short(run)),
        (None, runs) => format!("took back {}", count(runs.len(), "run")),
    };
    revert.undone_by.as_ref().map_or(deed.clone(), |by| format!("{deed}, undone by {}", brief(&by.author, 40)))
}
