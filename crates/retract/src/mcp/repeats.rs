//! Tells an agent's retry from its making the same edit again, when it gives no key.
//!
//! Agents seldom choose keys, and they repeat calls that timed out. So equal arguments count as one call, until the
//! run has gone on and the first call's result is no longer there.

use anyhow::Result;
use retract_client::{Doc, api};

/// Sends an edit that names its run and base, under a key that a retry finds again on any peer.
pub async fn edit(doc: &Doc, mut request: api::EditRequest) -> Result<api::EditReply> {
    // A quote means the same at any base, and each call reads a fresh one.
    let is_rewrite = matches!(request.edits[..], [api::Edit::Rewrite(_)]);
    let mut key = key_of(&(&request.run, &request.edits, request.base.as_ref().filter(|_| is_rewrite)));
    loop {
        let reply = doc.edit(api::EditRequest { key: Some(key.clone()), ..request.clone() }).await?;
        if !reply.repeated || doc.after(&reply.version).run(&reply.run).await?.last.as_ref() == Some(&reply.change) {
            return Ok(reply);
        }
        let (then, now) = tokio::try_join!(text_at(doc, &reply.version), async { Ok(doc.read().await?) })?;
        if !request.edits.iter().any(|edit| is_undone(edit, &then, &now.text)) {
            return Ok(reply);
        }
        if !is_rewrite || reads_as_at_base(doc, &request).await? {
            request.base = Some(now.version);
        }
        key = key_of(&(key, &reply.change, request.base.as_ref().filter(|_| is_rewrite)));
    }
}

fn key_of(arguments: &impl serde::Serialize) -> String {
    blake3::hash(&serde_json::to_vec(arguments).expect("arguments are plain data")).to_string()
}

async fn text_at(doc: &Doc, version: &str) -> Result<String> {
    Ok(doc.read_with(&api::ReadDoc { at: Some(version.into()), ..Default::default() }).await?.text)
}

/// Whether the words that an edit wrote have gone since the text was `then`, or those that it replaced are back.
fn is_undone(edit: &api::Edit, then: &str, now: &str) -> bool {
    let growth = |words: &str| retract_prose::occurrences(now, words).cmp(&retract_prose::occurrences(then, words));
    match edit {
        // An edit that only adds words leaves its quote standing, so more copies of that say nothing.
        api::Edit::Quote(api::Quote { find, replace, .. }) => {
            growth(replace).is_lt() || (!replace.contains(find) && growth(find).is_gt())
        }
        api::Edit::Rewrite(rewrite) => growth(&rewrite.text).is_lt(),
        // A move that stands changes nothing when it is made again.
        api::Edit::Relocate(_) => true,
        api::Edit::Splice(_) | api::Edit::Move(_) => false,
    }
}

/// Whether the clause to rewrite is back to what the agent read, so that the rewrite is not stale.
async fn reads_as_at_base(doc: &Doc, request: &api::EditRequest) -> Result<bool> {
    let ([api::Edit::Rewrite(api::Rewrite { clause: Some(clause), .. })], Some(base)) =
        (&request.edits[..], &request.base)
    else {
        return Ok(false);
    };
    Ok(text_at(doc, base).await?.contains(&doc.clause(clause).await?.text))
}
