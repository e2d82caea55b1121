//! The client commands. Each makes its calls, then prints the reply for people or as JSON.

mod across;
mod comments;
mod documents;
mod editing;
mod folders;
pub mod marks;
mod matters;
mod places;
pub mod render;
mod reverting;
mod review;
mod share;
mod status;
mod sweep;
mod users;
mod versions;
mod when;
mod word;

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use retract_client::{Client, Doc, api};
use retract_peer::access::Kind;

use crate::connect::{Connection, Gone, find_doc};
use crate::terminal::{self, say};
use crate::written::Memory;
pub use documents::read_file;
pub use matters::find_matter_if;

/// The exit code of a command that did its work, but found something unsaved, unsafe or unfinished.
pub const NOT_SAFE: u8 = 3;
/// How long a person will watch a command retry.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make documents from Word, Markdown or text files, or bring in a reply
    Import(Call<documents::Import>),
    /// List documents, the latest changed first
    #[command(visible_alias = "ls")]
    List(Call<documents::List>),
    /// Print a document or one clause
    #[command(visible_alias = "cat")]
    Print(Call<documents::Print>),
    /// Write a document to a text or Word file
    Export(Call<documents::Export>),
    /// Say who sent the Word file that a document was imported from
    Sender(Call<word::Sender>),
    /// List a document's headings and numbered clauses
    Outline(Call<documents::Outline>),
    /// Find a phrase in a document
    Search(Call<documents::Search>),
    /// Find a phrase in all documents
    Grep(Call<across::Grep>),
    /// Replace a quoted passage
    Edit(Call<editing::Edit>),
    /// Move a clause or a quoted passage, with its authors and history
    Move(Call<editing::Move>),
    /// Change a document's title
    Rename(Call<documents::Rename>),
    /// Show or change who can open a document
    Share(Call<share::Share>),
    /// List the runs of agents and outsiders that wait for a reviewer, in all documents
    Review(Call<across::Review>),
    /// Make and list matters, and change their members and walls
    #[command(subcommand)]
    Matter(matters::Command),
    /// Put documents in a matter
    File(Call<matters::File>),
    /// Put documents in the trash, or take them out
    Trash(Call<matters::Trash>),
    /// List those who have signed in, or disable one
    #[command(subcommand)]
    User(users::Command),
    /// Make and list tokens for agents that work for you
    #[command(subcommand)]
    Agent(users::AgentCommand),
    /// List a document's runs, the newest first
    Runs(Call<review::Runs>),
    /// Show what a run changed, as a redline
    #[command(visible_alias = "redline")]
    Show(Call<review::Show>),
    /// Accept a run's changes, which leaves the text as it is
    Accept(Call<review::Accept>),
    /// List a document's threads of comments
    Comments(Call<comments::Comments>),
    /// Comment on a quoted passage
    Comment(Call<comments::Comment>),
    /// Reply in a thread
    Reply(Call<comments::Reply>),
    /// Resolve a thread, or open it again
    Resolve(Call<comments::Resolve>),
    /// List a document's named versions, or name one
    Versions(Call<versions::Versions>),
    /// Show what changed between two versions, and who changed it
    Diff(Call<versions::Diff>),
    /// Restore an earlier version, by a revert that can be undone
    Rollback(Call<versions::Rollback>),
    /// Take back a run, a part of one, or an author's runs in one document
    Revert(Call<reverting::Revert>),
    /// Undo a revert, a settlement or an undo
    Undo(Call<reverting::Undo>),
    /// List a document's reverts and settlements, or show what one removed, restored and kept
    History(Call<reverting::History>),
    /// List the places that someone should read after reverts, the weightiest first
    Places(Call<places::Places>),
    /// Decide about one such place, and take its mark off for everyone
    Settle(Call<places::Settle>),
    /// Take back what one author did across all documents
    #[command(subcommand)]
    Sweep(sweep::Command),
    /// Say whether every edit is safe
    Status(Call<status::Status>),
}

/// A command's own arguments, and those that every client command takes.
#[derive(clap::Args)]
pub struct Call<T: clap::Args> {
    #[command(flatten)]
    arguments: T,
    /// Print the reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

trait Action: clap::Args {
    /// Of the token that is made for the cluster of `retract up`.
    const KIND: Kind = Kind::Person;

    async fn run(self, context: &Context) -> Result<ExitCode>;
}

struct Context {
    client: Client,
    memory: Memory,
    json: bool,
}

/// The argument that names a document.
#[derive(clap::Args)]
struct DocName {
    /// The document's ID, the start of it, or its whole title
    doc: String,
    // Sets `Read::stale`, which has its reasons.
    /// Accept a peer's own copy while it cannot reach the others, as on a laptop that is offline
    #[arg(long)]
    stale: bool,
}

pub async fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Import(call) => call.run().await,
        Command::List(call) => call.run().await,
        Command::Print(call) => call.run().await,
        Command::Export(call) => call.run().await,
        Command::Sender(call) => call.run().await,
        Command::Outline(call) => call.run().await,
        Command::Search(call) => call.run().await,
        Command::Grep(call) => call.run().await,
        Command::Edit(call) => call.run().await,
        Command::Move(call) => call.run().await,
        Command::Rename(call) => call.run().await,
        Command::Share(call) => call.run().await,
        Command::Review(call) => call.run().await,
        Command::Matter(command) => command.run().await,
        Command::File(call) => call.run().await,
        Command::Trash(call) => call.run().await,
        Command::User(command) => command.run().await,
        Command::Agent(command) => command.run().await,
        Command::Runs(call) => call.run().await,
        Command::Show(call) => call.run().await,
        Command::Accept(call) => call.run().await,
        Command::Comments(call) => call.run().await,
        Command::Comment(call) => call.run().await,
        Command::Reply(call) => call.run().await,
        Command::Resolve(call) => call.run().await,
        Command::Versions(call) => call.run().await,
        Command::Diff(call) => call.run().await,
        Command::Rollback(call) => call.run().await,
        Command::Revert(call) => call.run().await,
        Command::Undo(call) => call.run().await,
        Command::History(call) => call.run().await,
        Command::Places(call) => call.run().await,
        Command::Settle(call) => call.run().await,
        Command::Sweep(command) => command.run().await,
        Command::Status(call) => call.run().await,
    }
}

#[expect(private_bounds, reason = "only this module runs a call")]
impl<T: Action> Call<T> {
    async fn run(self) -> Result<ExitCode> {
        let result = match self.connection.client(T::KIND) {
            Ok(client) => {
                let context =
                    Context { client: client.patience(PATIENCE), memory: self.connection.memory(), json: self.json };
                let result = self.arguments.run(&context).await;
                context.memory.store();
                result
            }
            Err(error) => Err(error),
        };
        match result {
            Err(error) if self.json => {
                say!("{}", terminal::json(&api::ErrorReply { error: crate::as_api_error(&error) }));
                Ok(ExitCode::FAILURE)
            }
            result => result,
        }
    }
}

impl Context {
    async fn find(&self, name: &DocName) -> Result<(Doc, api::Doc)> {
        let read = api::Read { stale: name.stale, ..Default::default() };
        let find = || find_doc(&self.client, &self.memory, &name.doc, read.clone());
        let (doc, about) = match find().await {
            Err(error) if error.is::<Gone>() => {
                render::warn(&Gone.to_string());
                find().await?
            }
            found => found?,
        };
        if let Some(warning) = crate::connect::out_of_touch(&about) {
            render::warn(&warning);
        }
        Ok((doc, about))
    }

    fn print<T: serde::Serialize>(&self, reply: &T, for_people: impl FnOnce(&T)) -> Result<ExitCode> {
        if self.json {
            say!("{}", terminal::json(reply));
        } else {
            for_people(reply);
        }
        Ok(ExitCode::SUCCESS)
    }

    /// Prints the reply to a write, and says so if it is not yet on two machines.
    fn receipt<T: serde::Serialize>(&self, reply: &T, saved: bool, for_people: impl FnOnce(&T)) -> Result<ExitCode> {
        let done = self.print(reply, for_people)?;
        if saved {
            return Ok(done);
        }
        render::warn("this is on one machine only so far; it will spread when another replica is reachable");
        Ok(ExitCode::from(NOT_SAFE))
    }
}
