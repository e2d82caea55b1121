//! The operator's commands that talk to a running cluster.

use std::time::Duration;

use anyhow::{Result, ensure};
use retract_client::api;
use retract_peer::access::Kind;

use crate::connect::{Connection, find_doc, short};
use crate::terminal::{count, line, say, time};

#[derive(clap::Args)]
pub struct Drain {
    /// The machine's name, as `retract status` shows it
    machine: String,
    /// Return at once. The documents move either way
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Drain {
    pub async fn run(self) -> Result<()> {
        let client = self.connection.client(Kind::Admin)?;
        let draining = client.drain(&api::Drain { machine: self.machine.clone() }).await?;
        let machine = line(&self.machine);
        say!("Draining {} on {machine}.", count(draining.peers.len(), "peer"));
        if self.no_wait {
            return Ok(());
        }
        let mut shown = None;
        loop {
            let status = client.status().await?;
            let remaining: Vec<_> = status.peers.iter().filter(|peer| peer.machine == self.machine).collect();
            if remaining.is_empty() {
                say!("{machine} has left the cluster, and can be switched off.");
                if status.short_of_copies > 0 {
                    say!("Still short of copies: {}. See `retract status`.", count(status.short_of_copies, "document"));
                }
                return Ok(());
            }
            let documents: u64 = remaining.iter().map(|peer| peer.documents).sum();
            if shown.replace(documents) != Some(documents) {
                say!("{} to go.", count(documents, "document"));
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
    pub async fn run(self) -> Result<()> {
        let now_ms = self.all_of.is_some().then(retract_peer::now_ms);
        let request = api::Revoke { token: self.revoked.unwrap_or_default(), author: self.all_of, now_ms };
        let revoked = self.connection.client(Kind::Admin)?.revoke(&request).await?;
        let (Some(author), Some(until_ms)) = (request.author, revoked.until_ms) else {
            let id = line(&revoked.token_id);
            ensure!(
                !revoked.authors.is_empty(),
                "no running peer has seen a token {id}, so check the ID, or give the whole token; \
                 if it is an unused one's, that is now revoked"
            );
            say!("Revoked the token {id} of {}.", line(&revoked.authors.join(", ")));
            return Ok(());
        };
        ensure!(
            !revoked.authors.is_empty(),
            "no peer has seen anyone write or sign in as {author:?}, so check the name; \
             if unused tokens were made for it, they are now revoked"
        );
        say!("Revoked every token that was made for {} until {}.", line(&revoked.authors.join(", ")), time(until_ms));
        Ok(())
    }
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
        let (_, about) = find_doc(&client, &self.doc, api::Read::default()).await?;
        client.pin(&about.id, pinned).await?;
        let state = if pinned { "is kept on this laptop, for working offline" } else { "is no longer pinned" };
        say!("{} ({}) {state}.", line(&about.title), short(&about.id));
        Ok(())
    }
}
