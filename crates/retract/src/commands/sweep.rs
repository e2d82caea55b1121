//! The commands that take back one author across documents.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use retract_client::api::{self, SweptState};

use super::when::Period;
use super::{Action, Call, Context, NOT_SAFE, find_matter_if, marks, render};
use crate::connect::short;
use crate::terminal::{self, BAD, STRONG, brief, count, grouped, line, paint, say, tell};

/// How long the first call waits before progress is shown.
const WAIT: api::Wait = api::Wait { wait_ms: Some(FIRST_WAIT_MS) };
const FIRST_WAIT_MS: u64 = 1_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take back an author's runs, with one revert in each document
    Start(Call<Start>),
    /// Show a sweep's report as things stand now
    Show(Call<Show>),
    /// Finish a sweep that left documents out
    Resume(Call<Resume>),
    /// Undo a sweep in every document
    Undo(Call<Undo>),
}

impl Command {
    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Start(call) => call.run().await,
            Self::Show(call) => call.run().await,
            Self::Resume(call) => call.run().await,
            Self::Undo(call) => call.run().await,
        }
    }
}

#[derive(clap::Args)]
pub struct Start {
    author: String,
    #[command(flatten)]
    period: Period,
    /// Only their runs with this task
    #[arg(long)]
    task: Option<String>,
    /// Only in this matter's documents
    #[arg(long)]
    matter: Option<String>,
    // Sets `spare_accepted`, which has its reasons.
    /// Leave the edits that a person has accepted
    #[arg(long)]
    spare_accepted: bool,
    /// List what would be taken back, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// What the dry run printed; nothing that it did not list is then taken back
    #[arg(long, value_name = "PREVIEW", conflicts_with = "dry_run")]
    previewed: Option<String>,
    /// Why; each document's history shows it, and the author is told
    #[arg(long, default_value = "")]
    reason: String,
}

impl Action for Start {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let Self { author, period, task, matter, spare_accepted, dry_run, previewed, reason } = self;
        let matter = find_matter_if(&context.client, matter.as_deref()).await?;
        let [since, until] = period.announce();
        let wait_ms = if dry_run { Some(api::limits::WAIT_MS) } else { WAIT.wait_ms };
        let request = api::SweepRequest {
            unit: api::Unit::Scalar,
            author,
            since,
            until,
            task,
            matter,
            spare_accepted,
            dry_run,
            previewed,
            reason,
            wait_ms,
            key: None,
        };
        let started = context.client.start_sweep(request).await?;
        let Some(id) = started.sweep.clone() else {
            return context.print(&started, |sweep| report(sweep, "resume"));
        };
        if !started.complete {
            tell!("If this is interrupted, go on with: retract sweep resume {}", line(&id));
        }
        follow(context, started, SweptState::Reverted, async |wait| context.client.resume_sweep(&id, &wait).await).await
    }
}

#[derive(clap::Args)]
pub struct Show {
    sweep: String,
}

impl Action for Show {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        context.print(&context.client.sweep(&self.sweep).await?, |sweep| report(sweep, "resume"))
    }
}

#[derive(clap::Args)]
pub struct Resume {
    sweep: String,
    /// What to do with the work that the sweep lists as unsure
    #[arg(long)]
    unsure: Option<Unsure>,
    /// What the report printed; work that it did not list then stays unsure
    #[arg(long, value_name = "PREVIEW", requires = "unsure")]
    previewed: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Unsure {
    Take,
    Leave,
}

impl Action for Resume {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let resume = async |wait| context.client.resume_sweep(&self.sweep, &wait).await;
        let unsure = self.unsure.map(|unsure| match unsure {
            Unsure::Take => api::UnsureChoice::Take,
            Unsure::Leave => api::UnsureChoice::Leave,
        });
        let answer = api::ResumeSweep { unsure, previewed: self.previewed.clone(), ..(&WAIT).into() };
        let first = context.client.resume_sweep(&self.sweep, answer).await?;
        follow(context, first, SweptState::Reverted, resume).await
    }
}

#[derive(clap::Args)]
pub struct Undo {
    sweep: String,
}

impl Action for Undo {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let key = Some(retract_client::new_key());
        let undo = async |api::Wait { wait_ms }| {
            context
                .client
                .undo_sweep(&self.sweep, api::UndoSweep { key: key.clone(), wait_ms, ..Default::default() })
                .await
        };
        follow(context, undo(WAIT).await?, SweptState::Restored, undo).await
    }
}

/// Repeats `step`, which is safe to repeat, until the sweep is complete or gets no further. Then prints the report.
async fn follow(
    context: &Context,
    mut sweep: api::Sweep,
    goal: SweptState,
    step: impl AsyncFn(api::Wait) -> retract_client::Result<api::Sweep>,
) -> Result<ExitCode> {
    let progress = |sweep: &api::Sweep| sweep.docs.iter().filter(|doc| doc.state == goal && doc.saved).count();
    let mut wait_ms = FIRST_WAIT_MS;
    context.memory.note_sweep(&sweep);
    while !sweep.complete {
        let (before, began) = (progress(&sweep), Instant::now());
        tell!("{} of {} done", grouped(before as u64), count(sweep.docs.len(), "document"));
        // Each step looks at every document again, so the waits double to keep that work in proportion.
        wait_ms = (2 * wait_ms).min(api::limits::WAIT_MS);
        sweep = step(api::Wait { wait_ms: Some(wait_ms) }).await?;
        context.memory.note_sweep(&sweep);
        let more_time_may_help = began.elapsed() >= Duration::from_millis(wait_ms) && wait_ms < api::limits::WAIT_MS;
        if progress(&sweep) <= before && !more_time_may_help {
            break;
        }
    }
    let done =
        context.print(&sweep, |sweep| report(sweep, if goal == SweptState::Restored { "undo" } else { "resume" }))?;
    Ok(if sweep.complete { done } else { ExitCode::from(NOT_SAFE) })
}

/// `again` is the subcommand that finishes an incomplete sweep.
fn report(sweep: &api::Sweep, again: &str) {
    if !sweep.unreachable.is_empty() {
        render::warn(&format!("no full answer from {}, so documents may be missing", sweep.unreachable.join(", ")));
    }
    if sweep.docs.is_empty() && sweep.unreachable.is_empty() {
        return say!("That author has no runs to take back in that time.");
    }
    let row = |doc: &api::SweptDoc| {
        let [runs, edits, kept] = [doc.runs.len(), doc.edits as usize, doc.kept.len()].map(|n| grouped(n as u64));
        [short(&doc.doc), brief(&doc.title, 50), runs, edits, kept, standing(doc)]
    };
    terminal::table(["DOCUMENT", "TITLE", "RUNS", "EDITS", "KEPT", "STATE"], sweep.docs.iter().map(row));
    for doc in sweep.docs.iter().filter(|doc| !doc.kept.is_empty()) {
        say!("\n{}", paint(STRONG, line(&doc.title)));
        doc.kept.iter().for_each(|place| say!("  {}", marks::kept(place)));
    }
    for doc in sweep.docs.iter().filter(|doc| !doc.unsure.is_empty()) {
        say!("\n{}", paint(STRONG, line(&doc.title)));
        for work in &doc.unsure {
            let what = if work.is_revert { "revert".into() } else { format!("run of {}", count(work.edits, "edit")) };
            say!("  {}", render::signed(&format!("unsure: {what} {}", short(&work.id)), work.started_ms, &work.label));
        }
    }
    let total = |state| {
        let docs: Vec<_> = sweep.docs.iter().filter(|doc| doc.state == state).collect();
        let edits: u64 = docs.iter().map(|doc| u64::from(doc.edits)).sum();
        (!docs.is_empty()).then(|| format!("{} in {}", count(edits, "edit"), count(docs.len(), "document")))
    };
    let lifts: usize = sweep.docs.iter().map(|doc| doc.lifts.len()).sum();
    if lifts > 0 {
        say!("\nThe sweep also covers {} that the author made.", count(lifts, "revert"));
    }
    let Some(id) = sweep.sweep.as_deref().map(line) else {
        say!("\nThis would take back {}. Nothing was changed.", total(SweptState::Pending).unwrap_or("nothing".into()));
        if let Some(preview) = &sweep.preview {
            say!("To do no more than that, put this in place of --dry-run: --previewed {}", line(preview));
        }
        return;
    };
    if let Some(total) = total(SweptState::Restored) {
        say!("\nRestored {total}.");
    }
    if let Some(total) = total(SweptState::Reverted) {
        say!("\nTook back {total}. To undo this: retract sweep undo {id}");
    }
    if sweep.docs.iter().any(|doc| !doc.unsure.is_empty()) {
        let why = "The unsure work may be older than the sweep, which could not reach its peers.";
        say!("{} {why}", paint(BAD, "It is not complete."));
        let listed = sweep.preview.as_deref().map(|it| format!(" --previewed {}", line(it))).unwrap_or_default();
        say!("To take it back: retract sweep resume {id} --unsure take{listed}");
        say!("To leave it: retract sweep resume {id} --unsure leave{listed}");
    } else if !sweep.complete {
        say!("{} To go on: retract sweep {again} {id}", paint(BAD, "It is not complete."));
    }
}

fn standing(doc: &api::SweptDoc) -> String {
    let state = match doc.state {
        SweptState::Pending => return "pending".into(),
        SweptState::Failed => {
            return paint(BAD, "failed: ") + &doc.error.as_ref().map(|error| line(&error.message)).unwrap_or_default();
        }
        SweptState::Reverted => "taken back",
        SweptState::Restored => "restored",
    };
    format!("{state}{}", if doc.saved { "" } else { ", on one machine only" })
}
