//! A clause's name means what it did in the text that the agent knows, which a peer that lags behind may not have.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::Result;
use retract_client::{Doc, Error, api};

/// The version of each document that the agent was last shown. `/mcp` has none, since it keeps nothing between calls.
#[derive(Clone, Default)]
pub struct LastRead(Option<Arc<Mutex<HashMap<String, String>>>>);

impl LastRead {
    pub fn kept() -> Self {
        Self(Some(Arc::default()))
    }

    pub fn is_kept(&self) -> bool {
        self.0.is_some()
    }

    pub fn note(&self, doc: &Doc, version: &str) {
        if let Some(versions) = &self.0 {
            versions.lock().unwrap_or_else(PoisonError::into_inner).insert(doc.id().into(), version.into());
        }
    }

    /// Comes before a call that names a clause and no version. `about` is from the peer in use.
    pub async fn require(&self, doc: &Doc, about: &api::Doc) -> Result<()> {
        let Some(versions) = &self.0 else { return require_company(about) };
        let version = versions.lock().unwrap_or_else(PoisonError::into_inner).get(doc.id()).cloned();
        let Some(version) = version.filter(|version| *version != about.version) else { return Ok(()) };
        match doc.after(&version).brief().await {
            Err(error) if error.code() == Some(api::Code::MissingChanges) => Err(lacking(
                "no peer in reach has the text that you last read, so a clause's name may mean another clause there; \
                 read the outline again, and name yours as it is called there",
            )),
            read => Ok(read.map(drop)?),
        }
    }
}

/// What the caller has saved is on two machines, and neither is a colleague's laptop.
fn require_company(about: &api::Doc) -> Result<()> {
    let servers = about.replicas.iter().filter(|it| !it.laptop);
    let silent = BTreeSet::from_iter(servers.filter(|it| !it.in_touch).map(|it| &it.machine));
    if silent.len() < 2 {
        return Ok(());
    }
    Err(lacking(
        "this peer may lack saved edits, so a clause's name may mean another clause here; if you have sent this call \
         to no other peer, repeat it with the `version` of the latest reply that you had for this document",
    ))
}

fn lacking(message: &str) -> anyhow::Error {
    Error::from(api::Error::new(api::Code::MissingChanges, message)).into()
}

pub fn names_a_clause(edit: &api::Edit) -> bool {
    match edit.bare() {
        api::Edit::Quote(quote) => quote.clause.is_some(),
        api::Edit::Relocate(it) => {
            [&it.moved].into_iter().chain(&it.before).chain(&it.after).any(|it| it.clause.is_some())
        }
        api::Edit::AddClause(_) => true,
        _ => false,
    }
}
