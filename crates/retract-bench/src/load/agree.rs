//! Times how long the replicas take to become identical, for use at a heal once the load has ended.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use retract_api::{AuthorKind, Doc};

use super::corpus::{Corpus, Document};
use crate::clock::{SECOND_US, now_us, sleep_ms};
use crate::cluster::{Http, Target};

const GIVE_UP_US: u64 = 60 * SECOND_US;

#[derive(Clone, Debug, clap::Args)]
pub struct AgreeOptions {
    #[command(flatten)]
    pub target: Target,
    /// The file that `create` wrote on this machine.
    #[arg(long)]
    pub docs: PathBuf,
}

pub async fn agree(options: AgreeOptions) -> Result<()> {
    let http = options.target.http("reader", AuthorKind::Person, Duration::from_secs(1))?;
    let (mut apart, give_up_us) = (Corpus::read(&options.docs)?.documents, now_us() + GIVE_UP_US);
    let mut reported = usize::MAX;
    while !apart.is_empty() {
        ensure!(now_us() < give_up_us, "the replicas of {} still differ", apart[0].id);
        let polls = stream::iter(apart).map(|document| poll(&http, document)).buffer_unordered(64);
        apart = polls.filter_map(async |document| document).collect().await;
        if std::mem::replace(&mut reported, apart.len()) != apart.len() {
            println!("at {:.2}, {} documents differ", now_us() as f64 / SECOND_US as f64, apart.len());
        }
        sleep_ms(100).await;
    }
    Ok(())
}

/// Returns the document unless its replicas all name each other and hold one version.
async fn poll(http: &Http, mut document: Document) -> Option<Document> {
    let path = format!("docs/{}?brief=true", document.id);
    let copies = join_all(document.replicas.iter().map(|url| http.get::<Doc>(url, &path))).await;
    let named = copies.iter().flatten().flat_map(|doc| &doc.replicas);
    let unasked: Vec<_> = named.map(|it| it.url.clone()).filter(|url| !document.replicas.contains(url)).collect();
    let version = |copy: &Result<Doc, _>| copy.as_ref().ok().map(|doc| doc.version.clone());
    let same = copies.iter().all(|copy| copy.is_ok() && version(copy) == version(&copies[0]));
    document.replicas.extend(unasked.iter().cloned().collect::<std::collections::BTreeSet<_>>());
    (!same || !unasked.is_empty()).then_some(document)
}
