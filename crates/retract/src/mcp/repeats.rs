//! Tells an agent's retry from its making the same write again, when it gives no key.
//!
//! Agents seldom choose keys, and they repeat calls that timed out. So equal arguments count as one call, until history
//! shows that the agent itself has undone it. What anyone else did to its result makes no difference. A clause's name is
//! the same argument only while it names the same clause.

use anyhow::Result;
use retract_client::{Doc, api};

/// An equal call for a run of its own that comes later than this is the next round of a playbook.
const RETRIES_MS: u64 = 600_000;

/// Sends an edit that names its run or brings one, under a key that a retry finds again on any peer.
pub async fn edit(doc: &Doc, mut request: api::EditRequest) -> Result<api::EditReply> {
    // A quote means the same at any base.
    let is_rewrite = matches!(request.edits[..], [api::Edit::Rewrite(_)]);
    let mut key = key_of(&(&request.run, &request.edits, request.base.as_ref().filter(|_| is_rewrite)));
    if request.run.is_none() {
        key = key_of(&(key, &request.label, &request.task));
    }
    if request.again {
        key = key_of(&key);
    }
    loop {
        let reply = match doc.edit(api::EditRequest { key: Some(key.clone()), ..request.clone() }).await {
            // An earlier call differed only in what its key leaves out.
            Err(error) if error.code() == Some(api::Code::KeyReused) => {
                key = key_of(&(key, request.renumber));
                continue;
            }
            reply => reply?,
        };
        let is_meant_again = reply.undone
            || reply.in_base && names_other_clauses(doc, &request, &reply).await?
            || reply.repeated && request.run.is_none() && is_next_round(doc, &request, &reply).await?;
        if !is_meant_again {
            return Ok(reply);
        }
        catch_up(doc, &mut request).await?;
        key = key_of(&(key, &reply.change, request.base.as_ref().filter(|_| is_rewrite)));
    }
}

/// After a person's revert, a call with a task does only what that person has not refused, unless it insists.
async fn is_next_round(doc: &Doc, request: &api::EditRequest, earlier: &api::EditReply) -> Result<bool> {
    let is_refused = earlier.reverted_by.iter().any(|by| by.kind != api::AuthorKind::Agent);
    // A call that changed nothing left no run, and cannot be made twice.
    if earlier.run.is_empty() || is_refused && request.task.is_some() && !request.again {
        return Ok(true);
    }
    let now_ms = jiff::Timestamp::now().as_millisecond() as u64;
    Ok(doc.run(&earlier.run).await?.started_ms + RETRIES_MS < now_ms)
}

/// Whether an agent that has seen an earlier call's result now means another clause by each name of that call. In doubt
/// it is a repeat, whose note says to pass a new key.
async fn names_other_clauses(doc: &Doc, request: &api::EditRequest, earlier: &api::EditReply) -> Result<bool> {
    let (then, now) = (Some(earlier.version.clone()), &request.base);
    for edit in request.edits.iter().map(api::Edit::bare) {
        let name = match edit {
            api::Edit::Quote(quote) => quote.clause.as_deref(),
            api::Edit::Relocate(relocate) => relocate.moved.clause.as_deref(),
            _ => None,
        };
        let Some(name) = name else { return Ok(false) };
        let Some((old, new)) = named(doc, name, &then).await?.zip(named(doc, name, now).await?) else {
            return Ok(false);
        };
        let is_other = if matches!(edit, api::Edit::Relocate(_)) {
            // The move itself gave the number to the clause that still has it.
            let is_number = new.number.is_some_and(|number| name.ends_with(&number));
            request.renumber && earlier.changed && earlier.reverted_by.is_empty() && is_number && old.title == new.title
        } else {
            // Both clauses are there at both versions, each apart from the other.
            let is_apart =
                |one: &api::Clause, other: &api::Clause| one.at + one.len <= other.at || other.at + other.len <= one.at;
            let is_beside = async |own: &api::Clause, other: &api::Clause, at| {
                let found = named(doc, &own.title, at).await?.filter(|it| it.title == own.title);
                anyhow::Ok(found.is_some_and(|it| is_apart(&it, other)))
            };
            is_beside(&old, &new, now).await? && is_beside(&new, &old, &then).await?
        };
        if !is_other {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The one clause that has a name at a version.
async fn named(doc: &Doc, name: &str, at: &Option<String>) -> Result<Option<api::Clause>> {
    use api::Code::{Ambiguous, BadRequest, NotFound};
    match doc.clause_with(name, &api::ReadClause { at: at.clone(), view: None }).await {
        Err(error) if matches!(error.code(), Some(NotFound | Ambiguous | BadRequest)) => Ok(None),
        read => Ok(Some(read?.clause)),
    }
}

/// Takes the present version if the clause to rewrite is back to what the agent read, so that the rewrite is not stale.
async fn catch_up(doc: &Doc, request: &mut api::EditRequest) -> Result<()> {
    let [api::Edit::Rewrite(api::Rewrite { clause: Some(clause), read, .. })] = &mut request.edits[..] else {
        return Ok(());
    };
    let (then, now) =
        (super::reading::text_at(doc, Some(clause), request.base.clone()).await?, doc.clause(clause).await?);
    if then.text == now.text {
        request.base = Some(now.version);
        read.iter_mut().for_each(|read| read.at = read.at.saturating_add(now.clause.at).saturating_sub(then.at));
    }
    Ok(())
}

/// The keys for a revert, an undo or a settlement, one for each time that the agent has meant it.
pub struct Decision {
    pub key: String,
    /// The agent chose the key, and with that whether this is a repeat.
    is_given: bool,
    author: String,
    /// Its latest decisions before this call.
    earlier: Vec<api::Revert>,
}

impl Decision {
    pub async fn new(doc: &Doc, author: &str, key: Option<String>, arguments: &impl serde::Serialize) -> Result<Self> {
        let own = api::Page { author: Some(author.into()), limit: Some(api::limits::PAGE), ..Default::default() };
        let (is_given, earlier) = (key.is_some(), doc.reverts(&own).await?.reverts);
        Ok(Self { key: key.unwrap_or_else(|| key_of(arguments)), is_given, author: author.into(), earlier })
    }

    /// The decision that a receipt names, if it is from before this call.
    pub fn repeated(&self, revert: Option<&String>) -> Option<&api::Revert> {
        self.earlier.iter().find(|earlier| Some(&earlier.revert) == revert)
    }

    /// Moves on to the next key if the receipt is an old one that the agent has undone, or that stands but `is_outgrown`.
    pub fn is_meant_again(&mut self, revert: Option<&String>, is_outgrown: bool) -> bool {
        let is_spent =
            |earlier: &api::Revert| earlier.undone_by.as_ref().map_or(is_outgrown, |by| by.author == self.author);
        let is_meant = !self.is_given && self.repeated(revert).is_some_and(is_spent);
        if is_meant {
            self.key = key_of(&(&self.key, revert));
        }
        is_meant
    }

    /// What to tell the agent about an old receipt.
    pub fn note(&self, revert: Option<&String>) -> Option<String> {
        Some(match &self.repeated(revert)?.undone_by {
            Some(by) => format!("{} has undone this since. Do not redo it unless asked. {REPEATED}", by.author),
            None => REPEATED.into(),
        })
    }
}

pub const REPEATED: &str =
    "This is the receipt of an earlier, identical call. Nothing was applied again; to do that, pass a new key.";

pub const REPEATED_CREATE: &str = "This is the document that an earlier, identical call made, with any edits since. \
     For a fresh one, pass a new key or another title.";

pub fn key_of(arguments: &impl serde::Serialize) -> String {
    blake3::hash(&serde_json::to_vec(arguments).expect("arguments are plain data")).to_string()
}

/// The handle for a call's writes.
pub fn vouched(doc: Doc, alone: bool) -> Doc {
    if alone { doc.alone() } else { doc }
}
