//! What a reply may claim. While a fault lasts it is right, a 503, or says what is missing. Afterwards it is right.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use retract_client::{Client, Error, api};

use crate::cluster::{Cluster, SOON, eventually, splice};

pub const OLD: &str = "Pay within 30 days.";
/// How far `in_touch` may trail.
pub const TRAIL: Duration = Duration::from_secs(2);
/// Until then, what is sent to a silent peer waits in its sockets.
pub const LINKS_ARE_GIVEN_UP: Duration = Duration::from_millis(3_500);
const AT_ONCE: usize = 16;

pub async fn for_each<T, R>(items: impl IntoIterator<Item = T>, work: impl AsyncFn(T) -> R) -> Vec<R> {
    stream::iter(items).map(|item| work(item)).buffered(AT_ONCE).collect().await
}

/// So many saved documents with this text, once all their copies are made.
pub async fn fill(cluster: &Cluster, count: usize, text: &str) -> Vec<String> {
    let docs = for_each(0..count, async |_| cluster.import("Terms", text).await.id().to_owned()).await;
    cluster.status_where(0, |status| status.safe && status.documents >= count as u64).await;
    docs
}

/// Saves these words at the start of each document.
pub async fn prepend(client: &Client, docs: &[String], words: &str) {
    for_each(docs, async |id| {
        let (doc, edits) = (client.doc(id), vec![api::Edit::Splice(splice(0, 0, words))]);
        let base = Some(doc.brief().await.unwrap().version);
        let edit = api::EditRequest { edits, base, wait_ms: Some(30_000), ..Default::default() };
        assert!(doc.edit(edit).await.unwrap().saved);
    })
    .await;
}

/// Leaves each document to its importer alone, and saves that.
pub async fn restrict(client: &Client, docs: &[String]) {
    let share = api::Share { authors: Some(Some(vec!["importer".into()])), ..Default::default() };
    for_each(docs, async |id| assert!(client.doc(id).share(share.clone()).await.unwrap().saved)).await;
}

/// The reply, unless the peer put the request off or is not listening yet. Any refusal fails the test.
#[track_caller]
pub fn answer<T>(reply: Result<T, Error>) -> Option<T> {
    reply.inspect_err(|error| assert!(error.is_transient(), "{error}")).ok()
}

pub fn out_of_touch(doc: &api::Doc) -> Vec<&str> {
    doc.replicas.iter().filter(|replica| !replica.in_touch).map(|replica| &*replica.machine).collect()
}

/// A peer that cannot answer takes five seconds to say so. This gives it up sooner.
pub async fn glance(client: &Client, doc: &str) -> Result<api::Doc, Error> {
    let read = tokio::time::timeout(Duration::from_secs(1), client.doc(doc).read()).await;
    read.unwrap_or_else(|_| Err(api::Error::new(api::Code::CatchingUp, "no answer yet").into()))
}

/// Whether the peer gives this text as current. It may give no other as that.
pub async fn gives_as_current(client: &Client, doc: &str, text: &str) -> bool {
    let current = answer(glance(client, doc).await).filter(|doc| out_of_touch(doc).is_empty());
    current.inspect(|doc| assert!(doc.text == text, "an old text passed for current: {:.200}", doc.text)).is_some()
}

/// Whether the peer calls its list whole, which it then has to be.
pub async fn lists_all(client: &Client, docs: &[String]) -> bool {
    let (mut listed, mut cursor) = (Vec::new(), None);
    // While documents move, a page can end early.
    loop {
        let page = answer(client.docs(&api::ListDocs { limit: Some(1_000), cursor, ..Default::default() }).await);
        let Some(page) = page.filter(|page| page.unreachable.is_empty()) else { return false };
        listed.extend(page.docs.into_iter().map(|doc| doc.id));
        cursor = page.next;
        if cursor.is_none() {
            break;
        }
        eprintln!("a page ended after {} documents", listed.len());
    }
    let missing = docs.iter().filter(|id| !listed.contains(id)).count();
    assert_eq!(missing, 0, "of {} documents, with none unreachable", docs.len());
    true
}

/// Whether the peer calls a sweep of the agent complete.
pub async fn sweeps_all(client: &Client, wait: Duration) -> bool {
    let wait_ms = Some(wait.as_millis() as u64);
    let sweep = client.start_sweep(api::SweepRequest { author: "agent".into(), wait_ms, ..Default::default() }).await;
    answer(sweep).is_some_and(|sweep| sweep.complete)
}

/// Asks again without a pause, as the most impatient operator would.
pub async fn until(what: &str, holds: impl AsyncFn() -> bool) {
    tokio::time::timeout(SOON, async { while !holds().await {} }).await.unwrap_or_else(|_| panic!("never: {what}"));
}

pub async fn says_safe(client: &Client) -> bool {
    answer(client.status().await).is_some_and(|status| status.safe)
}

/// Waits until these peers are sure of everything, and right.
pub async fn every_claim_turns_positive(
    cluster: &Cluster,
    peers: impl IntoIterator<Item = usize>,
    docs: &[String],
    text: &str,
) {
    for client in peers.into_iter().map(|peer| cluster.only(peer, "admin")) {
        until("safe", async || says_safe(&client).await).await;
        until("a whole list", async || lists_all(&client, docs).await).await;
        for_each(docs, async |doc| until("in touch", async || gives_as_current(&client, doc, text).await).await).await;
        eventually(SOON, async || match client.doc("0".repeat(32)).read().await {
            Err(error) if error.code() == Some(api::Code::NotFound) => Ok(()),
            other => Err(other),
        })
        .await;
    }
}

/// Kills every peer, and shows that this one's disk has that text of every document.
pub async fn assert_holds_alone(
    cluster: &mut Cluster,
    peer: usize,
    docs: impl IntoIterator<Item = (&String, &String)>,
) {
    cluster.kill(0..cluster.peers.len());
    cluster.spawn(peer);
    let (client, own_copy) = (cluster.client(peer, "admin").fixed(), api::Read { stale: true, ..Default::default() });
    for (id, text) in docs {
        let held = client.doc(id).reading(own_copy.clone()).read().await.unwrap().text;
        assert!(held == *text, "it has {held:.60} in place of {text:.60}");
    }
}

pub async fn add_six_machines(cluster: &mut Cluster) {
    for _ in 0..6 {
        let newcomer = cluster.plan_server().await;
        cluster.spawn(newcomer);
    }
}
