//! `retract accept-loss`.

use anyhow::{Result, bail};
use retract_peer::access::Kind;

use crate::commands::render;
use crate::connect::{Connection, short};
use crate::terminal::{count, line, say};

#[derive(clap::Args)]
pub struct AcceptLoss {
    /// The document's ID or the start of it, as `retract status` shows it
    doc: String,
    #[command(flatten)]
    connection: Connection,
}

impl AcceptLoss {
    pub async fn run(self) -> Result<()> {
        let client = self.connection.client(Kind::Admin)?.fixed();
        // A document that has lost its first change is in no list.
        let mut lost = client.status().await?.at_risk;
        lost.retain(|doc| doc.lost_changes && !self.doc.is_empty() && doc.id.starts_with(&self.doc));
        let [doc] = &lost[..] else {
            bail!(
                "{:?} starts the IDs of {} with lost changes; see `retract status`",
                self.doc,
                count(lost.len(), "document")
            );
        };
        let accepted = client.accept_loss(&doc.id).await?;
        if !accepted.unreachable.is_empty() {
            let silent = line(&accepted.unreachable.join(", "));
            render::warn(&format!("{silent} did not answer; if the alarm returns with them, run this again"));
        }
        if accepted.peers.is_empty() {
            bail!("no peer that this one can give orders to has that alarm; ask the peer that shows it");
        }
        say!("Accepted the loss in {} on {}.", short(&doc.id), count(accepted.peers.len(), "peer"));
        say!("The bytes that could not be used stay in their folders, as damaged-*.");
        Ok(())
    }
}
