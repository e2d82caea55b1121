//! The commands that look into all documents.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::Result;
use retract_client::api;

use super::{Action, Context, render, when};
use crate::connect::short;
use crate::terminal::{self, FAINT, STRONG, brief, count, grouped, paint, say};

#[derive(clap::Args)]
pub struct Review {
    /// Only this agent's or outsider's runs
    #[arg(long)]
    author: Option<String>,
    #[arg(long, value_parser = ["agent", "outside"])]
    kind: Option<String>,
    #[arg(long)]
    task: Option<String>,
    /// Only in the matter with this ID
    #[arg(long)]
    matter: Option<String>,
    /// Only runs from then on: `12h` ago, `09:30` today, `2027-01-04 09:30`, or RFC 3339
    #[arg(long, value_name = "TIME", value_parser = when::parse)]
    since: Option<jiff::Timestamp>,
    /// From 1 to 1,000
    #[arg(long, default_value_t = 200)]
    limit: u32,
    /// Go on from an earlier list: the `next` of its JSON
    #[arg(long)]
    cursor: Option<String>,
}

impl Action for Review {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let Self { author, task, matter, cursor, .. } = self;
        let kind = self.kind.map(|it| if it == "agent" { api::AuthorKind::Agent } else { api::AuthorKind::Outside });
        let (since, limit) = (self.since.map(|it| it.as_millisecond().max(0).to_string()), Some(self.limit));
        let queue = context.client.review(&api::ReadQueue { author, kind, task, matter, since, limit, cursor }).await?;
        render::warn_if_short(queue.whole, &queue.unreachable);
        context.print(&queue, |queue| {
            if queue.runs.is_empty() && queue.next.is_none() {
                return say!("Nothing waits for review.");
            }
            let row = |api::QueuedRun { doc, title, run }: &api::QueuedRun| {
                let size = format!("+{} -{}", grouped(run.inserted.into()), grouped(run.deleted.into()));
                let author = render::author_or_outside(&run.author, run.kind, &run.outside);
                let task = brief(run.task.as_ref().unwrap_or(&run.label), 40);
                [short(doc), short(&run.run), terminal::time(run.started_ms), author, size, task, brief(title, 50)]
            };
            terminal::table(
                ["DOC", "RUN", "BEGAN", "AUTHOR", "CHARACTERS", "TASK", "TITLE"],
                queue.runs.iter().map(row),
            );
            render::more(&queue.next);
            let link = crate::editor::link(&context.client.url(), &[("page", "review")]);
            say!(
                "{} in all. Read one with `retract show DOC RUN`, or all at {link}",
                count(queue.total as usize, "run")
            );
        })
    }
}

#[derive(clap::Args)]
pub struct Grep {
    /// Found in any case, and with any style of quotation marks and spaces
    #[arg(allow_hyphen_values = true)]
    phrase: String,
    /// Only in the matter with this ID
    #[arg(long)]
    matter: Option<String>,
    /// How many documents
    #[arg(long, default_value_t = 200)]
    limit: u32,
}

impl Action for Grep {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let limit = |found: usize| Some((self.limit - found as u32).min(api::limits::PAGE));
        let query = api::SearchAll { q: self.phrase, matter: self.matter, limit: limit(0), ..Default::default() };
        let mut all = context.client.search(&query).await?;
        while all.next.is_some() && all.docs.len() < self.limit as usize {
            let query = api::SearchAll { cursor: all.next, limit: limit(all.docs.len()), ..query.clone() };
            let page = context.client.search(&query).await?;
            all.docs.extend(page.docs);
            all.unreachable = BTreeSet::from_iter([all.unreachable, page.unreachable].concat()).into_iter().collect();
            (all.next, all.whole) = (page.next, all.whole && page.whole);
        }
        render::warn_if_short(all.whole, &all.unreachable);
        context.print(&all, |all| {
            for api::FoundDoc { id, title, total, matches, .. } in &all.docs {
                let more =
                    (*total as usize > matches.len()).then(|| format!(" ({} matches)", grouped((*total).into())));
                say!("{}  {}{}", short(id), paint(STRONG, brief(title, 80)), paint(FAINT, more.unwrap_or_default()));
                matches.iter().for_each(|found| say!("{}", render::excerpt(found)));
            }
            say!("Found in {}.", count(all.docs.len(), "document"));
            render::more(&all.next);
        })
    }
}
