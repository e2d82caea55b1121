//! Finds the cluster that a client command talks to, and the document, run or revert that a short name means.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use retract_client::api::{self, Code};
use retract_client::{Client, Doc};
use retract_peer::access::Kind;
use retract_prose::caseless_key;

use crate::operate::{self, ClusterFile};
use crate::terminal::line;
use crate::written::Memory;

/// How many characters of an ID the commands print. Any unique prefix is accepted.
const SHORT_ID: usize = 8;
/// How many candidates an error lists.
const LISTED: usize = 10;

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// A peer's address, or several with commas between them [default: the cluster of `retract up`]
    #[arg(long, env = "RETRACT_URL", value_delimiter = ',')]
    url: Vec<String>,
    /// Your token [default: made from the key of the `retract up` cluster]
    #[arg(long, env = "RETRACT_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The folder that `retract up` or `retract demo` runs in, if not the usual one
    #[arg(long, env = "RETRACT_DIR")]
    dir: Option<PathBuf>,
    /// Who you are on the `retract up` cluster [default: your login name, or `agent` for MCP]
    #[arg(long = "as", value_name = "NAME", conflicts_with = "token", value_parser = operate::name)]
    identity: Option<String>,
}

impl Connection {
    /// Whether it names the cluster of `retract up`, and that is not running.
    pub fn awaits_local_cluster(&self) -> bool {
        self.url.is_empty() && running_in(&self.dir.clone().unwrap_or_else(operate::default_dir)).is_none()
    }

    /// The peers of `retract up` share one machine, so no cut leaves one of them behind.
    pub fn memory(&self) -> Memory {
        self.token
            .as_ref()
            .filter(|_| !self.url.is_empty())
            .map_or_else(Memory::default, |it| Memory::of(&self.url, it))
    }

    /// `kind` matters only where the token is made here.
    pub fn client(&self, kind: Kind) -> Result<Client> {
        if let (Some(token), false) = (&self.token, self.url.is_empty()) {
            return Ok(Client::new(&self.url, token)?);
        }
        let dir = self.dir.clone().unwrap_or_else(operate::default_dir);
        let local = running_in(&dir);
        let local_urls: Vec<_> = local.iter().flat_map(|local| &local.peers).map(|peer| peer.url.clone()).collect();
        // A token made from the local key must not reach a server that is not part of that cluster.
        if let Some(url) = self.url.iter().find(|url| !local_urls.iter().any(|own| own == url.trim_end_matches('/'))) {
            bail!("{url} needs a token: pass --token or set RETRACT_TOKEN");
        }
        let local = local.with_context(|| {
            format!(
                "no cluster is running in {}: start one with `retract up`, or pass --url and --token",
                dir.display()
            )
        })?;
        let usual = || if kind == Kind::Agent { "agent".into() } else { operate::login_name() };
        let token = match &self.token {
            Some(token) => token.clone(),
            None => operate::mint(&local.key_file, &self.identity.clone().unwrap_or_else(usual), kind)?,
        };
        let client = Client::new(if self.url.is_empty() { &local_urls } else { &self.url }, &token)?;
        // A command such as `mcp` can outlive the cluster, which may come back on other ports.
        let is_same =
            move |now: ClusterFile| local_urls.iter().all(|url| now.peers.iter().any(|peer| peer.url == *url));
        Ok(client.only_while(move || running_in(&dir).is_some_and(&is_same)))
    }
}

/// A cluster that was killed leaves its file behind, and any program may have its ports by now.
fn running_in(dir: &Path) -> Option<ClusterFile> {
    let is_held = matches!(File::open(dir.join("lock")).ok()?.try_lock_shared(), Err(TryLockError::WouldBlock));
    ClusterFile::read(dir).ok().filter(|_| is_held)
}

pub fn short(id: &str) -> String {
    line(&id.chars().take(SHORT_ID).collect::<String>())
}

/// A short name for a passage, whose IDs are long and start alike. Unlike a number in a list, it still
/// names the same thing after others have typed.
pub fn handle(id: &str) -> String {
    blake3::hash(id.as_bytes()).to_hex()[..6].into()
}

pub fn by_handle<'a>(what: &str, name: &str, ids: impl Iterator<Item = &'a String>) -> Result<String> {
    let ids: BTreeSet<_> = ids.filter(|id| handle(id) == name || *id == name).collect();
    only(what, name, ids.into_iter().map(|id| (id.clone(), String::new())).collect())
}

/// `None` where the peer knows nothing by that name, which may then be a prefix.
fn found<T>(result: retract_client::Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if matches!(error.code(), Some(Code::NotFound | Code::BadRequest)) => Ok(None),
        other => Ok(Some(other?)),
    }
}

fn unknown(message: String) -> anyhow::Error {
    retract_client::Error::from(api::Error::new(Code::NotFound, message)).into()
}

fn listed(entries: &[(String, String)]) -> String {
    entries.iter().take(LISTED).map(|(id, about)| format!("\n  {id}  {}", line(about))).collect()
}

/// The one entry that `name` matched. Each entry is an ID and a description.
pub fn only(what: &str, name: &str, mut matches: Vec<(String, String)>) -> Result<String> {
    match matches.len() {
        0 => Err(unknown(format!("there is no {what} {name:?}"))),
        1 => Ok(matches.remove(0).0),
        _ => {
            let message = format!("{name:?} could mean any of these:{}", listed(&matches));
            Err(retract_client::Error::from(api::Error::new(Code::Ambiguous, message)).into())
        }
    }
}

/// The pages of a list until it has `most` entries, with every peer that was missing from any.
pub async fn all_docs(client: &Client, mut query: api::ListDocs, most: usize) -> Result<api::DocList> {
    let (mut all, mut seen) = (api::DocList { whole: true, ..Default::default() }, BTreeSet::new());
    loop {
        query.limit = Some((most - all.docs.len()).min(api::limits::PAGE as usize) as u32);
        let page = client.docs(&query).await?;
        // A document that is edited meanwhile can be on two pages.
        all.docs.extend(page.docs.into_iter().filter(|doc| seen.insert(doc.id.clone())));
        all.whole &= page.whole;
        all.unreachable =
            BTreeSet::from_iter(all.unreachable.into_iter().chain(page.unreachable)).into_iter().collect();
        if page.next.is_none() || all.docs.len() >= most {
            return Ok(api::DocList { next: page.next, ..all });
        }
        query.cursor = page.next;
    }
}

/// The warning for a copy whose peer cannot reach all of its replicas.
pub fn out_of_touch(about: &api::Doc) -> Option<String> {
    let silent: Vec<_> = about.replicas.iter().filter(|peer| !peer.in_touch).map(|peer| &*peer.machine).collect();
    (!silent.is_empty()).then(|| format!("out of touch with {}, so edits made there may be missing", silent.join(", ")))
}

/// Laptops can be awaited for weeks, and hold no document that the servers have never heard of.
async fn are_several_servers(client: &Client, silent: &[String]) -> bool {
    if silent.len() < 2 {
        return false;
    }
    let peers = client.status().await.map(|status| status.peers).unwrap_or_default();
    silent.iter().filter(|name| !peers.iter().any(|it| it.laptop && it.peer == **name)).count() > 1
}

/// The document with this ID, ID prefix or whole title, and all about it but its text.
pub async fn find_doc(client: &Client, memory: &Memory, name: &str, read: api::Read) -> Result<(Doc, api::Doc)> {
    if name.is_empty() {
        return Err(unknown("the document's name is empty".into()));
    }
    // Asking by ID touches one replica, and a list asks every peer.
    let doc = memory.doc(client, name).reading(read.clone());
    if let Some(about) = found(brief(&doc).await?)? {
        return Ok((doc, about));
    }
    let by_prefix = api::ListDocs { prefix: Some(name.into()), ..Default::default() };
    let by_title = api::ListDocs { q: Some(name.into()), ..Default::default() };
    let mut docs = client.docs(&by_prefix).await?.docs;
    // A title such as `2027` can also be the start of another document's ID. One as long as a printed ID will not be.
    let by_title = if docs.is_empty() || name.len() < SHORT_ID {
        all_docs(client, by_title, usize::MAX).await?
    } else {
        Default::default()
    };
    let titled = |doc: &api::DocSummary| caseless_key(&doc.title) == caseless_key(name) && !doc.id.starts_with(name);
    docs.extend(by_title.docs.iter().filter(|doc| titled(doc)).cloned());
    let entries = |docs: Vec<api::DocSummary>| docs.into_iter().map(|doc| (doc.id, doc.title)).collect::<Vec<_>>();
    if docs.is_empty() && !by_title.unreachable.is_empty() {
        let silent = by_title.unreachable.join(", ");
        return Err(unknown(format!(
            "no peer that answered has a document {name:?}; these did not answer in full (see `retract status`): {silent}"
        )));
    } else if docs.is_empty() && !by_title.docs.is_empty() {
        return Err(unknown(format!(
            "no document has that ID or whole title; these come close:{}",
            listed(&entries(by_title.docs))
        )));
    }
    if docs.iter().any(titled)
        && !by_title.whole
        && !read.stale
        && are_several_servers(client, &by_title.unreachable).await
    {
        let (silent, found) = (by_title.unreachable.join(", "), listed(&entries(docs)));
        let message = format!(
            "{silent} did not answer in full (see `retract status`), and may hold another {name:?}; name one of these by its ID:{found}"
        );
        return Err(retract_client::Error::from(api::Error::new(Code::Ambiguous, message)).into());
    }
    let doc = memory.doc(client, &only("document", name, entries(docs))?).reading(read);
    let about = brief(&doc).await??;
    Ok((doc, about))
}

/// Every server of a document lacks what was saved from here. It is forgotten, so the next call goes on without it.
#[derive(Debug)]
pub struct Gone;

impl std::fmt::Display for Gone {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(
            "what you last saved in this document is gone, as after a restore from an older backup; read it again",
        )
    }
}

async fn brief(doc: &Doc) -> Result<retract_client::Result<api::Doc>> {
    let lack = match doc.brief().await {
        Err(lack) if lack.code() == Some(Code::MissingChanges) => anyhow::Error::from(lack),
        other => return Ok(other),
    };
    let replicas = doc.sharing(&Default::default()).brief().await?.replicas;
    if replicas.iter().any(|it| !it.in_touch && !it.url.is_empty()) {
        return Err(lack.context("no peer in reach has what you last saved in this document"));
    }
    // That may be another peer than those that lacked it.
    let again = doc.brief().await;
    if again.as_ref().is_err_and(|error| error.code() == Some(Code::MissingChanges)) {
        doc.written().forget();
        return Err(lack.context(Gone));
    }
    Ok(again)
}

pub async fn find_run(doc: &Doc, name: &str) -> Result<String> {
    // Asking by the whole ID waits for a run that is still on its way to this peer.
    if let Some(run) = found(doc.run(name).await)? {
        return Ok(run.run);
    }
    let page = starting_with(name)?;
    let runs = listed_anywhere(doc, || async { Ok(doc.runs(&page).await?.runs) }).await?.into_iter();
    only("run", name, runs.map(|run| (run.run, format!("{}: {}", run.author, run.label))).collect())
}

/// A thread or a reply.
pub async fn find_comment(doc: &Doc, name: &str) -> Result<String> {
    // The peer waits for one that is still on its way, if it is given the whole ID.
    if name.len() == 2 * size_of::<u64>() {
        return Ok(name.to_owned());
    }
    let matching = || async {
        let all = doc.threads().await?.comments.into_iter().flat_map(|it| [it.first()].into_iter().chain(it.replies));
        let named = all.filter(|it| !name.is_empty() && it.comment.starts_with(name));
        Ok(named.map(|it| (it.comment, it.author)).collect())
    };
    only("comment", name, listed_anywhere(doc, matching).await?)
}

pub async fn find_revert(doc: &Doc, name: &str) -> Result<api::Revert> {
    let page = starting_with(name)?;
    let mut reverts = listed_anywhere(doc, || async { Ok(doc.reverts(&page).await?.reverts) }).await?;
    if reverts.is_empty() {
        reverts.extend(found(doc.report(name).await)?.map(|report| report.revert));
    }
    only("revert", name, reverts.iter().map(|revert| (revert.revert.clone(), revert.author.clone())).collect())?;
    Ok(reverts.remove(0))
}

/// A peer that is cut off would say of saved runs and reverts that there are none.
async fn listed_anywhere<T, F>(doc: &Doc, list: impl Fn() -> F) -> Result<Vec<T>>
where
    F: Future<Output = Result<Vec<T>>>,
{
    let here = list().await?;
    if here.is_empty() && doc.leave_cut_off_peer().await { list().await } else { Ok(here) }
}

/// Nor would it find a saved place or quote.
pub async fn found_anywhere<T, F>(doc: &Doc, look_up: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let here = look_up().await;
    if here.is_err() && doc.leave_cut_off_peer().await { look_up().await } else { here }
}

fn starting_with(prefix: &str) -> Result<api::Page> {
    ensure!(!prefix.is_empty(), "the ID is empty");
    Ok(api::Page { prefix: Some(prefix.into()), limit: Some(LISTED as u32), ..Default::default() })
}
