//! The commands that take back one author across documents.

use std::io::IsTerminal;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use retract_client::api::{self, SweptState};

use super::when::Period;
use super::{Action, Call, Context, NOT_SAFE, render};
use crate::connect::short;
use crate::terminal::{self, BAD, STRONG, brief, count, grouped, line, paint, say};

/// How long each call waits, and so how often progress is shown.
const WAIT: api::Wait = api::Wait { wait_ms: Some(1_000) };
/// A sweep that has made no progress for this long is reported as it stands.
const STALL: Duration = Duration::from_secs(10);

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
    /// List what would be taken back, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Why; each document's history shows it, and the author is told
    #[arg(long, default_value = "")]
    reason: String,
}

impl Action for Start {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let Self { author, period: Period { since, until }, dry_run, reason } = self;
        let wait_ms = if dry_run { Some(api::limits::WAIT_MS) } else { WAIT.wait_ms };
        let request = api::SweepRequest { author, since, until, dry_run, reason, key: None, wait_ms };
        let started = context.client.start_sweep(request).await?;
        let Some(id) = started.sweep.clone() else {
            return context.print(&started, |sweep| report(sweep, "resume"));
        };
        if !started.complete {
            anstream::eprintln!("If this is interrupted, go on with: retract sweep resume {}", line(&id));
        }
        follow(context, started, SweptState::Reverted, async || context.client.resume_sweep(&id, &WAIT).await).await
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
}

impl Action for Resume {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let resume = async || context.client.resume_sweep(&self.sweep, &WAIT).await;
        follow(context, resume().await?, SweptState::Reverted, resume).await
    }
}

#[derive(clap::Args)]
pub struct Undo {
    sweep: String,
}

impl Action for Undo {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let undo = async || context.client.undo_sweep(&self.sweep, &WAIT).await;
        follow(context, undo().await?, SweptState::Restored, undo).await
    }
}

/// Repeats `step`, which is safe to repeat, until the sweep is complete or stalls. Then prints the report.
async fn follow(
    context: &Context,
    mut sweep: api::Sweep,
    goal: SweptState,
    step: impl AsyncFn() -> retract_client::Result<api::Sweep>,
) -> Result<ExitCode> {
    let mut best = (0, Instant::now());
    while !sweep.complete && best.1.elapsed() < STALL {
        let done = sweep.docs.iter().filter(|doc| doc.state == goal && doc.saved).count();
        if done > best.0 {
            best = (done, Instant::now());
            let end = if std::io::stderr().is_terminal() { '\r' } else { '\n' };
            eprint!("{} of {} done{end}", grouped(done as u64), count(sweep.docs.len(), "document"));
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
        sweep = step().await?;
    }
    let done =
        context.print(&sweep, |sweep| report(sweep, if goal == SweptState::Restored { "undo" } else { "resume" }))?;
    Ok(if sweep.complete { done } else { ExitCode::from(NOT_SAFE) })
}

/// `again` is the subcommand that finishes an incomplete sweep.
fn report(sweep: &api::Sweep, again: &str) {
    if !sweep.unreachable.is_empty() {
        render::warn(&format!("no answer from {}, so documents may be missing", sweep.unreachable.join(", ")));
    }
    if sweep.docs.is_empty() {
        return say!("That author has no runs to take back in that time.");
    }
    let row = |doc: &api::SweptDoc| {
        let [runs, edits, kept] = [doc.runs.len(), doc.edits as usize, doc.kept.len()].map(|n| grouped(n as u64));
        [short(&doc.doc), brief(&doc.title, 50), runs, edits, kept, standing(doc)]
    };
    terminal::table(["DOCUMENT", "TITLE", "RUNS", "EDITS", "KEPT", "STATE"], sweep.docs.iter().map(row));
    for doc in sweep.docs.iter().filter(|doc| !doc.kept.is_empty()) {
        say!("\n{}", paint(STRONG, line(&doc.title)));
        render::kept(&doc.kept);
    }
    let total = |state| {
        let docs: Vec<_> = sweep.docs.iter().filter(|doc| doc.state == state).collect();
        let edits: u64 = docs.iter().map(|doc| u64::from(doc.edits)).sum();
        (!docs.is_empty()).then(|| format!("{} in {}", count(edits, "edit"), count(docs.len(), "document")))
    };
    let Some(id) = sweep.sweep.as_deref().map(line) else {
        return say!(
            "\nThis would take back {}. Nothing was changed.",
            total(SweptState::Pending).unwrap_or("nothing".into())
        );
    };
    if let Some(total) = total(SweptState::Restored) {
        say!("\nRestored {total}.");
    }
    if let Some(total) = total(SweptState::Reverted) {
        say!("\nTook back {total}. To undo this: retract sweep undo {id}");
    }
    if !sweep.complete {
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
