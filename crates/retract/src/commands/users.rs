//! `retract user` and `retract agent`.

use std::process::ExitCode;

use anyhow::Result;
use retract_client::api;
use retract_peer::access::Kind;

use super::matters::warn_of_unknown;
use super::{Action, Call, Context, find_matter_if};
use crate::connect::short;
use crate::terminal::{self, line, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List those who have signed in, and for an admin those who are disabled
    List(Call<List>),
    /// Stop every token and laptop of a name, and its agents'. It needs an admin's token
    Disable(Call<Disable>),
    /// Let another account at the provider sign in under a name, and revoke its tokens and laptops. It needs an admin's token
    Release(Call<Release>),
}

impl Command {
    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::List(call) => call.run().await,
            Self::Disable(call) => call.run().await,
            Self::Release(call) => call.run().await,
        }
    }
}

#[derive(clap::Args)]
pub struct List {
    /// Only names that hold this
    part: Option<String>,
}

impl Action for List {
    const KIND: Kind = Kind::Admin;

    async fn run(self, context: &Context) -> Result<ExitCode> {
        let mut query = api::ListUsers { q: self.part, limit: Some(api::limits::PAGE), cursor: None };
        let mut all = context.client.users(&query).await?;
        while let Some(next) = all.next.take() {
            query.cursor = Some(next);
            let page = context.client.users(&query).await?;
            all.users.extend(page.users);
            all.next = page.next;
        }
        context.print(&all, |all| {
            if all.users.is_empty() {
                return say!("Nobody has signed in.");
            }
            let row = |user: &api::User| {
                let since = user.first_signed_in_ms.map_or("never".into(), terminal::time);
                [since, line(&user.name) + if user.disabled { " (disabled)" } else { "" }]
            };
            terminal::table(["FIRST SIGNED IN", "NAME"], all.users.iter().map(row));
        })
    }
}

#[derive(clap::Args)]
pub struct Disable {
    /// In any case or spacing
    name: String,
    /// Let them in again. Their tokens that have not expired then work again
    #[arg(long)]
    undo: bool,
}

impl Action for Disable {
    const KIND: Kind = Kind::Admin;

    async fn run(self, context: &Context) -> Result<ExitCode> {
        let request = api::DisableUser { disabled: !self.undo, ..Default::default() };
        let done = context.client.disable_user(&self.name, request).await?;
        warn_of_unknown(if done.authors.is_empty() { std::slice::from_ref(&self.name) } else { &[] });
        let state = if self.undo { "is no longer" } else { "is" };
        context.recorded(&done, (done.saved, &done.unconfirmed), |_| say!("{} {state} disabled.", line(&self.name)))
    }
}

#[derive(clap::Args)]
pub struct Release {
    name: String,
}

impl Action for Release {
    const KIND: Kind = Kind::Admin;

    async fn run(self, context: &Context) -> Result<ExitCode> {
        let done = context.client.release_user(&self.name, Default::default()).await?;
        let said = |_: &_| {
            let name = line(&self.name);
            say!(
                "Whoever next signs in as {name} gets that name, with its roles and walls. Its old tokens are revoked."
            )
        };
        context.recorded(&done, (done.saved, &done.unconfirmed), said)
    }
}

#[derive(clap::Subcommand)]
pub enum AgentCommand {
    /// Print a token for an agent that gets in wherever you do. `retract revoke` ends it
    Token(Call<Token>),
    /// List your agents' tokens that still work
    List(Call<Tokens>),
}

impl AgentCommand {
    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Token(call) => call.run().await,
            Self::List(call) => call.run().await,
        }
    }
}

#[derive(clap::Args)]
pub struct Token {
    /// It writes as "NAME (for YOU)"
    name: String,
    /// How long it lasts, up to 720 [default: 24]
    #[arg(long)]
    hours: Option<f64>,
    /// Limit it to this matter
    #[arg(long)]
    matter: Option<String>,
}

impl Action for Token {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (name, hours, matter) =
            (self.name, self.hours, find_matter_if(&context.client, self.matter.as_deref()).await?);
        let made = context.client.create_token(api::CreateToken { name, hours, matter, ..Default::default() }).await?;
        context.receipt(&made, made.saved, |made| say!("{}", line(&made.token)))
    }
}

#[derive(clap::Args)]
pub struct Tokens {}

impl Action for Tokens {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        context.print(&context.client.tokens().await?, |list| {
            if list.tokens.is_empty() {
                return say!("No tokens. Make one with `retract agent token NAME`.");
            }
            let row = |it: &api::AgentToken| {
                let matter = it.matter.as_deref().map_or("any".into(), short);
                [line(&it.token_id), terminal::time(it.expires_ms), matter, line(&it.author)]
            };
            terminal::table(["ID", "UNTIL", "MATTER", "AGENT"], list.tokens.iter().map(row));
        })
    }
}
