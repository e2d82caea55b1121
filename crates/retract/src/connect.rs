//! Finds the cluster that a client command talks to, and the document, run or revert that a short name means.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use retract_client::api::{self, Code};
use retract_client::{Client, Doc};
use retract_peer::access::Kind;

use crate::operate::{self, ClusterFile};
use crate::terminal::line;

/// How many characters of an ID the commands print. Any unique prefix is accepted.
const SHORT_ID: usize = 8;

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
    /// `kind` matters only where the token is made here.
    pub fn client(&self, kind: Kind) -> Result<Client> {
        if let (Some(token), false) = (&self.token, self.url.is_empty()) {
            return Ok(Client::new(&self.url, token)?);
        }
        let dir = self.dir.clone().unwrap_or_else(operate::default_dir);
        let local = ClusterFile::read(&dir).ok();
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
        Ok(Client::new(if self.url.is_empty() { &local_urls } else { &self.url }, &token)?)
    }
}

pub fn short(id: &str) -> String {
    line(&id.chars().take(SHORT_ID).collect::<String>())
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
    entries.iter().take(10).map(|(id, about)| format!("\n  {id}  {}", line(about))).collect()
}

/// The one entry that `name` matched. Each entry is an ID and a description.
fn only(what: &str, name: &str, mut matches: Vec<(String, String)>) -> Result<String> {
    match matches.len() {
        0 => Err(unknown(format!("there is no {what} {name:?}"))),
        1 => Ok(matches.remove(0).0),
        _ => {
            let message = format!("{name:?} could be any of these {what}s:{}", listed(&matches));
            Err(retract_client::Error::from(api::Error::new(Code::Ambiguous, message)).into())
        }
    }
}

/// The document with this ID, ID prefix or whole title, and all about it but its text.
pub async fn find_doc(client: &Client, name: &str, read: api::Read) -> Result<(Doc, api::Doc)> {
    if name.is_empty() {
        return Err(unknown("the document's name is empty".into()));
    }
    // Asking by ID touches one replica, and a list asks every peer.
    let doc = client.doc(name).reading(read.clone());
    if let Some(about) = found(doc.brief().await)? {
        return Ok((doc, about));
    }
    let by_prefix = api::ListDocs { prefix: Some(name.into()), ..Default::default() };
    let by_title = api::ListDocs { q: Some(name.into()), limit: Some(api::limits::PAGE), ..Default::default() };
    let (by_prefix, by_title) = tokio::join!(client.docs(&by_prefix), client.docs(&by_title));
    let (mut docs, by_title) = (found(by_prefix)?.unwrap_or_default().docs, by_title?);
    let titled = |doc: &api::DocSummary| doc.title.to_lowercase() == name.to_lowercase() && !doc.id.starts_with(name);
    docs.extend(by_title.docs.iter().filter(|doc| titled(doc)).cloned());
    let entries = |docs: Vec<api::DocSummary>| docs.into_iter().map(|doc| (doc.id, doc.title)).collect::<Vec<_>>();
    if docs.is_empty() && !by_title.unreachable.is_empty() {
        let silent = by_title.unreachable.join(", ");
        return Err(unknown(format!("no peer that answered has a document {name:?}; these did not answer: {silent}")));
    } else if docs.is_empty() && !by_title.docs.is_empty() {
        return Err(unknown(format!(
            "no document has that ID or whole title; these come close:{}",
            listed(&entries(by_title.docs))
        )));
    }
    let doc = client.doc(only("document", name, entries(docs))?);
    let doc = doc.reading(read);
    let about = doc.brief().await?;
    Ok((doc, about))
}

pub async fn find_run(doc: &Doc, name: &str) -> Result<String> {
    if let Some(run) = found(doc.run(name).await)? {
        return Ok(run.run);
    }
    let page = |page| async move {
        let list = doc.runs(&page).await?;
        Ok((list.runs.into_iter().map(|run| (run.run, format!("{}: {}", run.author, run.label))).collect(), list.next))
    };
    by_prefix("run", name, page).await
}

pub async fn find_revert(doc: &Doc, name: &str) -> Result<String> {
    let page = |page| async move {
        let list = doc.reverts(&page).await?;
        Ok((list.reverts.into_iter().map(|revert| (revert.revert, revert.author)).collect(), list.next))
    };
    by_prefix("revert", name, page).await
}

async fn by_prefix<F>(what: &str, prefix: &str, page: impl Fn(api::Page) -> F) -> Result<String>
where
    F: Future<Output = retract_client::Result<(Vec<(String, String)>, Option<String>)>>,
{
    let (mut matches, mut cursor) = (Vec::new(), None);
    loop {
        let (entries, next) = page(api::Page { limit: Some(api::limits::PAGE), cursor, author: None }).await?;
        matches.extend(entries.into_iter().filter(|(id, _)| !prefix.is_empty() && id.starts_with(prefix)));
        match next {
            None => return only(what, prefix, matches),
            next => cursor = next,
        }
    }
}
