//! Times taking one agent back in many documents at once.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use retract_api::{AuthorKind, Doc, Me, Sweep, SweptState};
use serde_json::json;

use super::corpus::{Corpus, first_difference, write_run};
use crate::clock::{now_us, sleep_ms};
use crate::cluster::Target;

#[derive(Clone, Debug, clap::Args)]
pub struct SweepOptions {
    #[command(flatten)]
    pub target: Target,
    /// A file that `create` wrote, of documents that no other load is using.
    #[arg(long)]
    pub docs: PathBuf,
    /// The edits in the agent's run in each document.
    #[arg(long, default_value_t = 2_000)]
    pub run_edits: u32,
}

pub async fn sweep(options: SweepOptions) -> Result<()> {
    let SweepOptions { target, docs, run_edits } = options;
    let Corpus { documents, prose, .. } = Corpus::read(&docs)?;
    let prose = Arc::new(prose);
    let since = now_us() / 1000;
    let agent = target.http(&format!("agent-{since}"), AuthorKind::Agent, Duration::from_secs(70))?;
    let reviewer = agent.with_token(target.token_for("reviewer", AuthorKind::Person)?);
    let author = agent.get::<Me>(target.any_url(), "me").await?.author;
    let writes =
        stream::iter(&documents).map(|document| write_run(&agent, &prose, document, AuthorKind::Agent, run_edits));
    let originals: Vec<(String, String)> = writes.buffered(4).try_collect().await?;
    sleep_ms(2_000).await;

    let began_us = now_us();
    let request = json!({"author": author, "since": since - 1_000, "wait_ms": 60_000});
    let sweep: Sweep = reviewer.post(target.any_url(), "sweeps", &request).await?;
    let reverted = sweep.docs.iter().filter(|doc| doc.saved && doc.state == SweptState::Reverted).count();
    println!(
        "{reverted} documents taken back and saved in {} ms, at {}",
        (now_us() - began_us) / 1000,
        began_us / 1_000_000
    );
    ensure!(sweep.complete && reverted == documents.len(), "the sweep is incomplete: {:?}", sweep.unreachable);

    sleep_ms(1_000).await;
    for (document, (original, _)) in documents.iter().zip(&originals) {
        for url in &document.replicas {
            let text = reviewer.get::<Doc>(url, &format!("docs/{}", document.id)).await?.text;
            ensure!(text == *original, "{} on {url}: {}", document.id, first_difference(original, &text));
        }
    }
    println!("every replica has its original text");
    Ok(())
}
