//! The operator's commands that talk to a running cluster.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use retract_client::api;
use retract_peer::access::Kind;

use crate::commands::{NOT_SAFE, render};
use crate::connect::{Connection, find_doc, short};
use crate::terminal::{count, line, say, time};

#[derive(clap::Args)]
pub struct Drain {
    /// The machine's name, as `retract status` shows it, or one peer's
    machine: String,
    /// Return at once. The documents move either way
    #[arg(long)]
    no_wait: bool,
    /// Call the drain off
    #[arg(long, conflicts_with = "no_wait")]
    cancel: bool,
    // Sets `Drain::accept_loss`, which has its reasons.
    /// Give up a machine that does not answer even if saved edits may be on its disk alone
    #[arg(long, conflicts_with = "cancel")]
    accept_loss: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Drain {
    pub async fn run(self) -> Result<()> {
        let client = self.connection.client(Kind::Admin)?;
        let request = api::Drain { machine: self.machine.clone(), cancel: self.cancel, accept_loss: self.accept_loss };
        let draining = client.drain(&request).await?;
        let machine = line(&self.machine);
        if self.cancel {
            say!("{machine} stays in the cluster.");
            return Ok(());
        }
        match draining.peers.len() {
            0 => say!("{machine} was drained or given up before."),
            peers => say!("Draining {} on {machine}.", count(peers, "peer")),
        }
        if draining.given_up && self.accept_loss {
            render::warn(
                "it does not answer, so it was given up; saved edits that only its disk holds are lost with it",
            );
        } else if draining.given_up {
            render::warn("it does not answer, so it was given up; keep its disk until `retract status` says Safe");
        }
        if self.no_wait {
            return Ok(());
        }
        let mut shown = None;
        loop {
            let status = client.status().await?;
            let remaining = status.remains_of(&self.machine, &draining.ids);
            if status.has_left(&self.machine, &draining.ids) {
                say!("{machine} has left the cluster, and can be switched off.");
                if status.short_of_copies > 0 {
                    say!("Still short of copies: {}. See `retract status`.", count(status.short_of_copies, "document"));
                }
                return Ok(());
            }
            // The first look may be at a peer that has yet to hear of the order.
            ensure!(
                shown.is_none() || remaining.is_empty() || remaining.iter().any(|peer| peer.draining),
                "the drain of {machine} was called off"
            );
            let progress = if remaining.is_empty() {
                "Waiting for a peer that is in doubt. See `retract status`.".into()
            } else if remaining.iter().any(|peer| peer.undecided > 0) {
                render::UNDECIDED.into()
            } else if remaining.iter().all(|peer| peer.up) {
                format!("{} to go.", count(remaining.iter().map(|peer| peer.documents).sum::<u64>(), "document"))
            } else {
                format!("{machine} does not answer. If it is gone for good, run this command again to give it up.")
            };
            if shown.replace(progress.clone()).as_ref() != Some(&progress) {
                say!("{progress}");
            }
            // Each look asks every peer in the cluster.
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}

#[derive(clap::Args)]
pub struct Revoke {
    /// The token, or its ID. For a laptop, the token that `retract laptop` printed
    #[arg(value_name = "TOKEN_OR_ID", required_unless_present = "all_of")]
    revoked: Option<String>,
    /// Every token and laptop credential made for this author so far
    #[arg(long = "author", value_name = "NAME", conflicts_with = "revoked")]
    all_of: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

impl Revoke {
    pub async fn run(self) -> Result<ExitCode> {
        let now_ms = self.all_of.is_some().then(retract_peer::now_ms);
        let request =
            api::Revoke { token: self.revoked.unwrap_or_default(), author: self.all_of, now_ms, wait_ms: None };
        let revoked = self.connection.client(Kind::Admin)?.revoke(&request).await?;
        if !revoked.saved {
            render::warn("this is on one machine only so far; it will spread when another is reachable");
        }
        if !revoked.unconfirmed.is_empty() {
            let machines = line(&revoked.unconfirmed.join(", "));
            render::warn(&format!(
                "not confirmed by {machines}; a machine that is cut off honours tokens until it hears"
            ));
        }
        say!("{}", what_was_revoked(request.author, &revoked)?);
        Ok(if revoked.saved { ExitCode::SUCCESS } else { ExitCode::from(NOT_SAFE) })
    }
}

fn what_was_revoked(author: Option<String>, revoked: &api::Revoked) -> Result<String> {
    let (id, authors) = (line(&revoked.token_id), line(&revoked.authors.join(", ")));
    let (Some(author), Some(until_ms)) = (author, revoked.until_ms) else {
        ensure!(
            !revoked.authors.is_empty(),
            "no running server has seen a token {id}, so check the ID, or give the whole token; \
             if that is unused, or was used only on laptops, it is now revoked"
        );
        return Ok(format!("Revoked the token {id} of {authors}."));
    };
    ensure!(
        !revoked.authors.is_empty(),
        "no peer has seen anyone write or sign in as {author:?}, so check the name; \
         if unused tokens were made for it, they are now revoked"
    );
    Ok(format!("Revoked every token that was made for {authors} until {}.", time(until_ms)))
}

#[derive(clap::Args)]
pub struct Pin {
    /// The document's ID, the start of its ID, or its title
    doc: String,
    #[command(flatten)]
    connection: Connection,
}

impl Pin {
    pub async fn run(self, pinned: bool) -> Result<()> {
        // A pin belongs to one laptop, so the request must not fail over to another peer.
        let client = self.connection.client(Kind::Person)?.fixed();
        let (_, about) =
            find_doc(&client, &Default::default(), &self.doc, api::Read { stale: !pinned, ..Default::default() })
                .await?;
        client.pin(&about.id, pinned).await?;
        let state = if pinned { "is kept on this laptop, for working offline" } else { "is no longer pinned" };
        say!("{} ({}) {state}.", line(&about.title), short(&about.id));
        Ok(())
    }
}
