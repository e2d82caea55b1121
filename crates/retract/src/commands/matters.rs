//! `retract matter`, `file` and `trash`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::{Result, bail};
use retract_client::Client;
use retract_client::api::{self, Role};
use retract_peer::access::Kind;
use retract_prose::caseless_key;

use super::{Action, Call, Context, DocName, render};
use crate::connect::{all_docs, only, short};
use crate::terminal::{self, brief, line, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a matter that you own, closed to all but its members
    Create(Call<Create>),
    /// List your matters, the newest first
    List(Call<List>),
    /// Show or change a matter's members
    Members(Call<Members>),
    /// Wall an author off from a matter, lift that, or list its walls. It needs an admin's token
    Wall(Call<Wall>),
}

impl Command {
    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Create(call) => call.run().await,
            Self::List(call) => call.run().await,
            Self::Members(call) => call.run().await,
            Self::Wall(call) => call.run().await,
        }
    }
}

fn is_whole_id(name: &str) -> bool {
    name.len() == 32 && name.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn means(name: &str, id: &str, title: &str) -> bool {
    !name.is_empty() && (id.starts_with(name) || caseless_key(title) == caseless_key(name))
}

pub async fn all_matters(client: &Client, q: Option<String>) -> Result<Vec<api::MatterSummary>> {
    let (mut all, mut query) = (Vec::new(), api::ListMatters { q, limit: Some(api::limits::PAGE), cursor: None });
    loop {
        let page = client.matters(&query).await?;
        all.extend(page.matters);
        let Some(next) = page.next else { return Ok(all) };
        query.cursor = Some(next);
    }
}

/// The matter with this ID, ID prefix or whole name.
pub async fn find_matter(client: &Client, name: &str) -> Result<String> {
    if is_whole_id(name) {
        return Ok(name.to_ascii_lowercase());
    }
    let meant = all_matters(client, None).await?.into_iter().filter(|it| means(name, &it.matter, &it.name));
    only("matter", name, meant.map(|it| (it.matter, format!("{} {}", it.name, it.client))).collect())
}

pub async fn find_matter_if(client: &Client, name: Option<&str>) -> Result<Option<String>> {
    Ok(if let Some(name) = name { Some(find_matter(client, name).await?) } else { None })
}

impl Context {
    /// Prints the reply to a write of records, and says who has yet to hear of it.
    pub(super) fn recorded<T: serde::Serialize>(
        &self,
        reply: &T,
        (saved, unconfirmed): (bool, &[String]),
        for_people: impl FnOnce(&T),
    ) -> Result<ExitCode> {
        if !unconfirmed.is_empty() {
            let machines = line(&unconfirmed.join(", "));
            render::warn(&format!(
                "not confirmed by {machines}; one that is cut off goes by what it knew until it hears"
            ));
        }
        self.receipt(reply, saved, for_people)
    }
}

pub(super) fn warn_of_unknown(names: &[String]) {
    if !names.is_empty() {
        render::warn(&format!("nobody has written or signed in as {}; check the spelling", line(&names.join(", "))));
    }
}

fn role_name(role: Role) -> &'static str {
    match role {
        Role::View => "view",
        Role::Edit => "edit",
        Role::Own => "own",
    }
}

fn print_members(members: &BTreeMap<String, Role>) {
    terminal::table(["ROLE", "MEMBER"], members.iter().map(|(name, role)| [role_name(*role).into(), line(name)]));
}

/// Each takes an author's name, group:NAME, or group:* for all people.
#[derive(clap::Args)]
struct Roles {
    /// May read, search and export: an author, group:NAME, or group:* for all people. May be repeated
    #[arg(long, value_name = "MEMBER")]
    view: Vec<String>,
    /// May also comment, edit, revert, send and make documents. May be repeated
    #[arg(long, value_name = "MEMBER")]
    edit: Vec<String>,
    /// May also change members, share, file and trash. May be repeated
    #[arg(long, value_name = "MEMBER")]
    own: Vec<String>,
}

impl Roles {
    fn with_removals(self, removed: Vec<String>) -> Result<BTreeMap<String, Option<Role>>> {
        let mut members = BTreeMap::new();
        let all = [
            (self.view, Some(Role::View)),
            (self.edit, Some(Role::Edit)),
            (self.own, Some(Role::Own)),
            (removed, None),
        ];
        for (name, role) in all.into_iter().flat_map(|(names, role)| names.into_iter().map(move |name| (name, role))) {
            if members.insert(name.clone(), role).is_some_and(|other| other != role) {
                bail!("{name:?} is named twice");
            }
        }
        Ok(members)
    }
}

#[derive(clap::Args)]
pub struct Create {
    name: String,
    /// Whom the firm acts for
    #[arg(long)]
    client: Option<String>,
    #[command(flatten)]
    roles: Roles,
}

impl Action for Create {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let members = self.roles.with_removals(Vec::new())?.into_iter().filter_map(|(name, role)| Some((name, role?)));
        let (name, client, members) = (self.name.clone(), self.client, Some(members.collect()));
        let made =
            context.client.create_matter(api::CreateMatter { name, client, members, ..Default::default() }).await?;
        warn_of_unknown(&made.unknown);
        context.recorded(&made, (made.saved, &made.unconfirmed), |made| {
            say!("Made the matter “{}” as {}", line(&self.name), short(&made.matter));
            print_members(&made.members);
        })
    }
}

#[derive(clap::Args)]
pub struct List {
    /// Only matters with all these words in their name or client
    words: Vec<String>,
}

impl Action for List {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let matters = all_matters(&context.client, (!self.words.is_empty()).then(|| self.words.join(" "))).await?;
        context.print(&api::MatterList { matters, next: None }, |list| {
            if list.matters.is_empty() {
                return say!("No matters. Make one with `retract matter create NAME`.");
            }
            let row = |it: &api::MatterSummary| {
                [short(&it.matter), role_name(it.role).into(), brief(&it.client, 40), brief(&it.name, 80)]
            };
            terminal::table(["ID", "ROLE", "CLIENT", "NAME"], list.matters.iter().map(row));
        })
    }
}

#[derive(clap::Args)]
pub struct Members {
    /// The matter's ID, the start of it, or its whole name
    matter: String,
    #[command(flatten)]
    roles: Roles,
    /// Is no longer a member. May be repeated
    #[arg(long, value_name = "MEMBER")]
    remove: Vec<String>,
}

impl Action for Members {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (matter, members) =
            (find_matter(&context.client, &self.matter).await?, self.roles.with_removals(self.remove)?);
        if members.is_empty() {
            return context.print(&context.client.matter(&matter).await?, |matter| print_members(&matter.members));
        }
        let changed = context.client.set_members(&matter, api::SetMembers { members, ..Default::default() }).await?;
        warn_of_unknown(&changed.unknown);
        context.recorded(&changed, (changed.saved, &changed.unconfirmed), |it| match it.members.is_empty() {
            true => say!("You can no longer see this matter."),
            false => print_members(&it.members),
        })
    }
}

#[derive(clap::Args)]
pub struct Wall {
    /// The matter's ID, the start of it, or its whole name
    matter: String,
    /// In any case or spacing [default: list the walls]
    author: Option<String>,
    /// Take the wall down
    #[arg(long, requires = "author")]
    lift: bool,
    /// Why; the matter's owners see it
    #[arg(long, requires = "author")]
    reason: Option<String>,
}

impl Action for Wall {
    const KIND: Kind = Kind::Admin;

    async fn run(self, context: &Context) -> Result<ExitCode> {
        let matter = find_matter(&context.client, &self.matter).await?;
        let Some(author) = self.author else {
            return context.print(&context.client.matter(&matter).await?, |matter| match matter.walls.is_empty() {
                true if matter.role != Role::Own => say!("Only a matter's owners are shown its walls."),
                true => say!("Nobody is walled off from “{}”.", line(&matter.name)),
                false => {
                    let row =
                        |it: &api::Wall| [terminal::time(it.time_ms), line(&it.by), line(&it.author), line(&it.reason)];
                    terminal::table(["SINCE", "BY", "WALLED OFF", "REASON"], matter.walls.iter().map(row));
                }
            });
        };
        let request =
            api::SetWall { author: author.clone(), walled: !self.lift, reason: self.reason, ..Default::default() };
        let set = context.client.set_wall(&matter, request).await?;
        warn_of_unknown(if set.authors.is_empty() { std::slice::from_ref(&author) } else { &[] });
        let state = if self.lift { "is no longer" } else { "is" };
        context.recorded(&set, (set.saved, &set.unconfirmed), |_| {
            say!("{} {state} walled off from {}.", line(&author), short(&matter))
        })
    }
}

/// Does the same to each document, once all have been found.
async fn for_each(
    context: &Context,
    docs: Vec<String>,
    write: impl AsyncFn(&retract_client::Doc) -> retract_client::Result<api::Receipt>,
    state: &str,
) -> Result<ExitCode> {
    let (mut found, mut receipts) = (Vec::new(), Vec::new());
    for doc in docs {
        found.push(context.find(&DocName { doc, stale: false }).await?);
    }
    for (doc, about) in found {
        let failed = || format!("“{}” and any documents after it are as they were", line(&about.title));
        receipts.push(anyhow::Context::with_context(write(&doc).await, failed)?);
        if !context.json {
            say!("“{}” ({}) {state}.", line(&about.title), short(&about.id));
        }
    }
    context.receipt(&receipts, receipts.iter().all(|it| it.saved), |_| {})
}

#[derive(clap::Args)]
pub struct File {
    /// The matter's ID, the start of it, or its whole name
    matter: String,
    /// Each document's ID, the start of it, or its whole title
    #[arg(required = true)]
    docs: Vec<String>,
}

impl Action for File {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let request = api::FileDoc { matter: find_matter(&context.client, &self.matter).await?, ..Default::default() };
        let state = format!("is in the matter {}", short(&request.matter));
        for_each(context, self.docs, async |doc| doc.file(request.clone()).await, &state).await
    }
}

#[derive(clap::Args)]
pub struct Trash {
    /// Each document's ID, the start of it, or its whole title. `retract list --trashed` lists the trash
    #[arg(required = true)]
    docs: Vec<String>,
    /// Take them out of the trash
    #[arg(long)]
    undo: bool,
}

impl Action for Trash {
    async fn run(mut self, context: &Context) -> Result<ExitCode> {
        if self.undo {
            let trash =
                all_docs(&context.client, api::ListDocs { trashed: true, ..Default::default() }, usize::MAX).await?;
            for name in self.docs.iter_mut().filter(|name| !is_whole_id(name)) {
                let meant = trash
                    .docs
                    .iter()
                    .filter(|it| means(name, &it.id, &it.title))
                    .map(|it| (it.id.clone(), it.title.clone()));
                *name = only("document in the trash called", name, meant.collect())?;
            }
        }
        let request = api::TrashDoc { trashed: !self.undo, ..Default::default() };
        let state = if self.undo { "is out of the trash" } else { "is in the trash" };
        for_each(context, self.docs, async |doc| doc.trash(request.clone()).await, state).await
    }
}
