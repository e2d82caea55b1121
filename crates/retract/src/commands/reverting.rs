//! The commands that take runs back, undo that, and list both.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::Result;
use retract_client::{Doc, api};

use super::marks::{self, Marks};
use super::review::Listing;
use super::when::Period;
use super::{Action, Context, DocName, render};
use crate::choice::Choice;
use crate::connect::{by_handle, find_revert, find_run, short};
use crate::terminal::{self, NOTICE, STRONG, brief, count, line, paint, say};

fn parse_choice(given: &str) -> Result<(String, Choice), &'static str> {
    let parsed = |(name, choice): (&str, &str)| Some((name.into(), clap::ValueEnum::from_str(choice, true).ok()?));
    given.rsplit_once('=').and_then(parsed).ok_or("give NAME=exact, NAME=keep or NAME=original")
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
    // Sets `RevertRequest::include_unseen`, which has its reasons.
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
    // Sets `spare_accepted`, which has its reasons.
    /// Leave the edits that a person has accepted
    #[arg(long, requires = "author")]
    spare_accepted: bool,
    /// Show what would happen, with each way that a contested change could read, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// What becomes of the changes that someone else has since edited in or against
    #[arg(long, value_name = "CHOICE", value_enum, default_value_t)]
    contested: Choice,
    /// The same for single ones, as the dry run names them
    #[arg(long, value_name = "NAME=CHOICE", value_delimiter = ',', value_parser = parse_choice)]
    choose: Vec<(String, Choice)>,
    /// The version that the dry run printed; the receipt says if the text has changed there since
    #[arg(long, value_name = "VERSION")]
    previewed: Option<String>,
    /// Why; history shows it, and the run's writer is told
    #[arg(long, default_value = "")]
    reason: String,
}

impl Action for Revert {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let Self { clause, through, include_unseen, first, last, author, dry_run, previewed, reason, .. } = self;
        let [since, until] = self.period.announce();
        let mut request = api::RevertRequest {
            first,
            last,
            author,
            since,
            until,
            spare_accepted: self.spare_accepted,
            ..Default::default()
        };
        if let Some(run) = &self.run {
            let run = find_run(&doc, run).await?;
            let passages = if self.change.is_empty() { None } else { Some(chosen(&doc, &run, &self.change).await?) };
            request = api::RevertRequest { run: Some(run), passages, clause, through, include_unseen, ..request };
        }
        let (contested, choices) = (self.contested.into(), choices(&doc, &request, &self.choose).await?);
        let request = api::RevertRequest { contested, choices, dry_run, previewed, reason, ..request };
        let reply = match doc.revert(request.clone()).await {
            Err(retract_client::Error::Peer(error)) if !error.selected.is_empty() && !context.json => {
                let reply = doc.revert(api::RevertRequest { dry_run: true, ..request }).await?;
                in_clause(&reply);
                anyhow::bail!(
                    "the run may have moved text into this clause or out of it, so nothing was changed; \
                     add --previewed {} to take back just the clause, or name the changes with --change",
                    line(&reply.version)
                );
            }
            reply => reply?,
        };
        if dry_run {
            return context.print(&reply, |reply| preview(&request, reply));
        }
        context.receipt(&reply, reply.saved || reply.revert.is_none(), |reply| receipt(doc.id(), reply, false))
    }
}

async fn chosen(doc: &Doc, run: &str, handles: &[String]) -> Result<Vec<String>> {
    let passages = doc.redline(run).await?.passages;
    let ids = || passages.iter().map(|passage| &passage.id);
    handles.iter().map(|name| by_handle("change in this run named", name, ids())).collect()
}

/// Short names are looked up among the contested passages of a dry run, which any selection has.
async fn choices(
    doc: &Doc,
    selection: &api::RevertRequest,
    named: &[(String, Choice)],
) -> Result<BTreeMap<String, api::Choice>> {
    let mut choices = BTreeMap::new();
    if named.is_empty() {
        return Ok(choices);
    }
    let contested = doc.revert(api::RevertRequest { dry_run: true, ..selection.clone() }).await?.contested;
    for (name, choice) in named {
        let id = by_handle("contested change named", name, contested.iter().map(|passage| &passage.id))?;
        let earlier = choices.insert(id, api::Choice::from(*choice));
        anyhow::ensure!(earlier.is_none_or(|it| it == (*choice).into()), "{name:?} is given two different choices");
    }
    Ok(choices)
}

/// What a revert by clause takes, and what it leaves that may belong with that.
fn in_clause(reply: &api::RevertReply) {
    let related = "In other clauses, and perhaps the other half of a moved line. These stay:";
    for (heading, passages) in [("In the clause:", &reply.selected), (related, &reply.related)] {
        if !passages.is_empty() {
            say!("\n{}", paint(STRONG, heading));
            passages.iter().for_each(super::review::passage);
        }
    }
}

fn preview(request: &api::RevertRequest, reply: &api::RevertReply) {
    let hunks = reply.hunks.as_deref().unwrap_or_default();
    let changes = count(render::hunks(hunks), "change");
    if !reply.related.is_empty() {
        in_clause(reply);
    }
    if !reply.accepted.is_empty() {
        say!("\n{}", paint(NOTICE, "These would go although they were accepted:"));
        reply.accepted.iter().for_each(super::review::passage);
    }
    if !reply.contested.is_empty() {
        let changes = count(reply.contested.len(), "change");
        say!("\n{}", paint(NOTICE, format_args!("Others have since edited {changes}. Choose how each should read:")));
    }
    for passage in &reply.contested {
        marks::readings(passage, request.choices.get(&passage.id).copied().unwrap_or(request.contested), hunks);
    }
    let left = Marks::new(&reply.kept, &reply.check).summary(&reply.spots);
    say!("\nThis would take back {changes}, and leave {} to read. Nothing was changed.", count(left, "place"));
    if !reply.contested.is_empty() {
        say!("To choose, add --choose NAME=keep or NAME=original, or for all of them --contested keep or original.");
    }
    if reply.changed || !reply.contested.is_empty() {
        say!("To go ahead, put this in place of --dry-run: --previewed {}", line(&reply.version));
    }
}

fn receipt(doc: &str, reply: &api::RevertReply, of_settlement: bool) {
    let Some(revert) = &reply.revert else {
        return say!("There is no run to take back.");
    };
    let runs = match &reply.runs[..] {
        [run] => format!("run {}", short(run)),
        runs => count(runs.len(), "run"),
    };
    match (reply.changed, reply.state) {
        (_, api::State::Reverted) if of_settlement => say!("The settlement stands again."),
        (_, api::State::Restored) if of_settlement => say!("Undid the settlement, so its place is marked again."),
        (true, api::State::Reverted) => say!("Took back edits of {runs}."),
        (true, api::State::Restored) => say!("Restored edits of {runs}."),
        (false, api::State::Reverted) => say!("No text changed. Those edits stand taken back."),
        (false, api::State::Restored) => say!("No text changed. Those edits stand in effect."),
    }
    if reply.moved {
        say!("{}", paint(NOTICE, "The text had changed there since the dry run, so the result differs from it."));
        say!("To see what was done: retract history {} {}", short(doc), short(revert));
    }
    if let Some(by) = &reply.undone_by {
        say!("{} {}", paint(NOTICE, "This has been undone by"), render::signed(&by.author, by.time_ms, &by.reason));
    }
    marks::outvoted(&reply.outvoted);
    if reply.state == api::State::Reverted && Marks::new(&reply.kept, &reply.check).summary(&reply.spots) > 0 {
        say!("\nTo settle those places: retract places {}", short(doc));
    }
    if reply.changed || of_settlement || !reply.spots.is_empty() {
        say!("To undo this: retract undo {} {}", short(doc), short(revert));
    }
}

#[derive(clap::Args)]
pub struct Undo {
    #[command(flatten)]
    doc: DocName,
    /// The ID of the revert, settlement or undo, or the start of it
    revert: String,
    /// Why; history shows it
    #[arg(long, default_value = "")]
    reason: String,
}

impl Action for Undo {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let request = api::UndoRevert { reason: self.reason, ..Default::default() };
        let undone = find_revert(&doc, &self.revert).await?;
        let reply = doc.undo(&undone.revert, request).await?;
        context.receipt(&reply, reply.saved, |reply| receipt(doc.id(), reply, undone.settlement.is_some()))
    }
}

#[derive(clap::Args)]
pub struct History {
    #[command(flatten)]
    doc: DocName,
    /// Show this revert, settlement or undo in full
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
        let revert = find_revert(&doc, revert).await?.revert;
        let (report, effect) = tokio::try_join!(doc.report(&revert), doc.effect(&revert))?;
        context.print(&Entry { report, hunks: effect.hunks }, |Entry { report, hunks }| {
            let revert = &report.revert;
            say!("{}", render::signed(&revert.author, revert.time_ms, &revert.reason));
            say!("This {}.", paint(STRONG, deed(revert)));
            render::hunks(hunks);
            marks::outvoted(&report.outvoted);
            let marks = Marks::new(&report.kept, &report.check);
            marks.summary(&report.spots);
            marks.settled();
            say!("The document just afterwards: retract print {} --at {}", short(doc.id()), line(&revert.change));
        })
    }
}

fn deed(revert: &api::Revert) -> String {
    let deed = match (&revert.undoes, revert.settlement, &revert.runs[..]) {
        (Some(undone), Some(_), _) if revert.takes_back => format!("undid {}, settling a place again", short(undone)),
        (Some(undone), Some(_), _) => format!("undid the settlement {}", short(undone)),
        (Some(undone), None, _) => format!("undid {}", short(undone)),
        (None, Some(action), _) => format!("settled a place: {}", marks::settled_how(action)),
        (None, None, runs) if !revert.lifts.is_empty() => {
            format!("took back {} and {}", count(runs.len(), "run"), count(revert.lifts.len(), "revert"))
        }
        (None, None, [run]) => format!("took back {}run {}", if revert.whole { "" } else { "part of " }, short(run)),
        (None, None, runs) => format!("took back {}", count(runs.len(), "run")),
    };
    revert.undone_by.as_ref().map_or(deed.clone(), |by| format!("{deed}, undone by {}", brief(&by.author, 40)))
}
