//! Putting a document in a matter, and in the trash.

use retract_api::{Code, FileDoc, Receipt, TrashDoc};
use retract_sync::{Deed, MatterId, Need, Node, attribute};
use retract_text::{Key, Version};

use super::{agents, find_matter, matters};
use crate::extract::{Body, Caller, Reply, wait_ms};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::{Api, sharing};

/// The matter for a new document: the one that its request names, or else the one that its token is limited to.
pub async fn for_new(api: &Api, caller: &Caller, named: Option<&str>) -> Result<Option<MatterId>> {
    let matter = match (named, caller.0.matter) {
        (Some(name), _) => find_matter(api, caller, name).await?,
        (None, Some(only)) => only,
        (None, None) => return caller.require_unlimited().map(|()| None),
    };
    api.core.peek(|node| matters::require(node, caller, matter, Deed::Edit)).map(|_| Some(matter))
}

/// Only its creator or an admin takes a document from the firm's sight, and only an admin takes one from behind a wall.
fn check_filing(node: &Node, handle: &Handle, matter: MatterId, creator: &str) -> Result<()> {
    let caller = &handle.caller;
    matters::require(node, caller, matter, Deed::Edit)?;
    let summary = node.summary(handle.doc).ok_or(retract_sync::Error::NotOpen)?;
    let is_theirs = caller.is(creator) || agents::person_in(creator).is_some_and(|person| caller.is(person));
    let message = if summary.filing.matters.is_empty() && !is_theirs {
        format!("{creator} created this document, so only they or an admin can first put it in a matter")
    } else if node.register().passes_wall(summary, &[matter]) {
        "this document's matter has a wall, so only an admin can move it".to_owned()
    } else {
        return Ok(());
    };
    if caller.is_admin() { Ok(()) } else { Err(Failure::new(Code::Forbidden, message)) }
}

/// Writes the attribute that `prepare` gives, once this copy has all that the others in reach do.
async fn manage(
    handle: &Handle,
    (key, wait): (Option<Key>, Option<u64>),
    name: &str,
    prepare: impl FnOnce(&mut Node, &str) -> Result<String>,
) -> Result<Reply<Receipt>> {
    handle.api.core.peek(Node::check_has_register)?;
    handle.request(Need::CaughtUp { doc: handle.doc }, wait_ms(wait)).await?;
    // Not for a retry, since a filing can leave its author with a lesser role.
    let attribute = handle.with(|node, now| {
        node.allows(handle.caller.principal(), handle.doc, Deed::Manage)?;
        let creator = node.read(now, handle.doc, |it| sharing::creator(it).map(|(name, _)| name.to_owned()))?;
        Ok((name.to_owned(), prepare(node, &creator.unwrap_or_default())?))
    });
    let (change, saved) = handle.set_attribute((key, wait), attribute).await?;
    Reply::written(saved, Receipt { version: Version::from(change).to_string(), saved })
}

pub async fn file(handle: Handle, Body(request): Body<FileDoc>) -> Result<Reply<Receipt>> {
    let matter = find_matter(&handle.api, &handle.caller, &request.matter).await?;
    let key = handle.caller.key(request.key.as_deref(), &("file", matter))?;
    let value = |node: &mut Node, creator: &str| {
        check_filing(node, &handle, matter, creator)?;
        Ok(node.filing_anew(handle.api.core.now(), handle.doc, handle.caller.author(), matter)?)
    };
    manage(&handle, (key, request.wait_ms), attribute::MATTER, value).await
}

pub async fn trash(handle: Handle, Body(request): Body<TrashDoc>) -> Result<Reply<Receipt>> {
    let key = handle.caller.key(request.key.as_deref(), &("trash", request.trashed))?;
    let value = |_: &mut Node, _: &str| Ok(if request.trashed { "1" } else { "" }.to_owned());
    manage(&handle, (key, request.wait_ms), attribute::TRASHED, value).await
}
