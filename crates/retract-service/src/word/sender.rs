//! Who sent a document's first file, if that was not said at its import.
//!
//! It is a write of `received/sender`. One of `version/received` would pass for the latest reply.

use retract_api::{Code, NameSender, Receipt};
use retract_sync::Level;
use retract_text::{AttributeWrite, Document, Version};

use super::parties::Senders;
use crate::attributes::to_value;
use crate::extract::{Body, Reply};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::versions::{Named, is_same_party, party_of};
use crate::{rights, views};

const SENDER: &str = "received/sender";

pub async fn name(handle: Handle, Body(request): Body<NameSender>) -> Result<Reply<Receipt>> {
    let NameSender { from, key, wait_ms } = request;
    super::check_party("from", &from)?;
    rights::require_person(&handle.caller, "name a file's sender")?;
    let key = handle.caller.key(key.as_deref(), &("sender", &from))?;
    let prepare = async {
        if handle.with(|node, _| Ok(node.level() < Level::THIRD)).await? {
            return Err(Failure::new(Code::Conflict, "a sender can be named later only once every server is upgraded"));
        }
        let version = handle.read(|document| first_file(document)).await?.to_string();
        Ok((SENDER.to_owned(), to_value(&Named { version, to: None, from: Some(from.clone()) })))
    };
    let (change, saved) = handle.set_attribute((key, wait_ms), prepare).await?;
    Reply::written(saved, Receipt { version: Version::from(change).to_string(), saved })
}

/// The version with the tracked changes of a file that has no sender from its import.
fn first_file(document: &Document) -> Result<Version> {
    if document.attachment().is_none() {
        return Err(Failure::bad("this document was not made from a Word file"));
    } else if let Some(sender) = Senders::of(document).of_import() {
        return Err(Failure::new(Code::Conflict, format!("the first file was imported as sent by {sender:.200}")));
    }
    let tracked = document.runs().filter(|(_, by)| by.time_ms == views::WITH_IMPORT_MS);
    let ends = Vec::from_iter(tracked.filter_map(|(run, _)| Some(document.run(run)?.last?.head())));
    Ok(if ends.is_empty() { document.original().unwrap_or_default() } else { ends.into_iter().collect() })
}

/// The latest naming. If two that raced differ, the file goes whole to neither party until it is named again.
pub fn naming(document: &Document) -> Option<AttributeWrite<'_>> {
    let mut writes = document.writes_of(SENDER);
    writes.retain(|write| !document.has_lapsed(write.run));
    let standing = document.standing(writes);
    let party = party_of(standing.first()?)?;
    standing.iter().all(|it| party_of(it).is_some_and(|own| is_same_party(&own, &party))).then_some(standing[0])
}
