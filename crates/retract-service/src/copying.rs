//! A new document that begins as another is now, and is open to nobody else than that one.

use http::HeaderMap;
use retract_api::{Code, CreateDoc, Read};
use retract_sync::{Deed, DocId, MatterId, Need, Node, attribute};
use retract_text::{Document, Key};

use crate::access_log::Visit;
use crate::docs::Created;
use crate::extract::{Caller, wait_ms};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::{Api, files, firm, views, word};

/// The document that is copied.
pub struct Original {
    pub is_plain: bool,
    /// Those of the copy.
    pub matters: Vec<MatterId>,
}

/// Fills in what a request with `copy` takes from its original.
pub async fn take(
    api: &Api,
    caller: &Caller,
    headers: &HeaderMap,
    doc: DocId,
    request: &mut CreateDoc,
) -> Result<Original> {
    if !request.text.is_empty()
        || [&request.docx, &request.from].iter().any(|it| it.is_some())
        || request.file.is_some()
    {
        return Err(Failure::bad("`copy` takes no `text`, `file`, `docx` or `from`"));
    }
    let handle = Handle::open(api.clone(), caller.clone(), doc, &Read::default()).await?;
    // Another holder may have saved a narrower list, or a filing.
    handle.request(Need::CaughtUp { doc }, wait_ms(request.wait_ms)).await?;
    handle.require(Deed::Edit)?;
    let matters = inherit_access(&handle, request).await?;
    Visit { doc: Some(doc), ..Visit::new("copyDoc", headers) }.log(&api.core, 200, Some(&caller.0));
    let about = |it: &mut Document| {
        let text = it.attachment().is_none().then(|| handle.text(it)).transpose()?;
        Ok((views::title(it), files::is_plain(it), text))
    };
    let (title, is_plain, text) = handle.read(about).await?;
    match text {
        Some(text) => request.text = text,
        None => request.docx = word::exports::clean_file(&handle).await?,
    }
    if request.title.is_empty() {
        request.title = title;
    }
    Ok(Original { is_plain, matters })
}

async fn inherit_access(handle: &Handle, request: &mut CreateDoc) -> Result<Vec<MatterId>> {
    let asked = match &request.matter {
        Some(name) => Some(firm::find_matter(&handle.api, &handle.caller, name).await?),
        None => None,
    };
    let about = |node: &mut Node, _| {
        let summary = node.summary(handle.doc).ok_or(retract_sync::Error::NotOpen)?;
        let matters = asked.map_or_else(|| summary.filing.matters.clone(), |matter| vec![matter]);
        let is_refiled = summary.filing.matters.iter().any(|own| !matters.contains(own));
        let passes_wall = node.register().passes_wall(summary, &matters);
        Ok((matters, is_refiled, passes_wall, summary.access.to_vec()))
    };
    let (matters, is_refiled, passes_wall, list) = handle.with(about).await?;
    let is_widened = !list.is_empty() && request.authors.iter().flatten().any(|name| !list.contains(name));
    if is_refiled || is_widened {
        handle.require(Deed::Manage)?;
    }
    if passes_wall && !handle.caller.is_admin() {
        return Err(Failure::new(
            Code::Forbidden,
            "this document's matter has a wall, so only an admin can copy it out",
        ));
    }
    // Whoever may edit the original may do so in each of its matters.
    request.matter = asked.or(handle.caller.0.matter).or(matters.first().copied()).map(|it| it.to_string());
    request.authors = request.authors.take().or(Some(list).filter(|list| !list.is_empty()));
    Ok(matters)
}

/// Any document that was made with the key that this ID stands for.
pub async fn made_with(api: &Api, caller: &Caller, key_id: DocId, wait: u64) -> Result<Option<DocId>> {
    let known = || api.core.peek(|node| node.known_twin_of(key_id));
    if known().is_none() {
        // No copy has that very ID, but a home that is asked for it names the others.
        let asked = api.core.request_as(&caller.0, Need::Open { doc: key_id, stale: false }, wait, false).await?;
        asked.or_else(|error| match error {
            retract_sync::Error::NoSuchDocument => Ok(retract_sync::Outcome::Ready),
            error => known().map(|_| retract_sync::Outcome::Ready).ok_or(error),
        })?;
    }
    Ok(known())
}

/// What an earlier try made of the original as it was then. This only reads: an ID stands for one text.
pub async fn earlier(api: &Api, caller: &Caller, doc: DocId, key: Key) -> Result<Created> {
    let handle = Handle::open(api.clone(), caller.clone(), doc, &Read::default()).await?;
    let about = |it: &mut Document| {
        let import = it.written_with(key)?.ok_or(retract_text::Error::KeyReused)?;
        let change = it.written_with(Key::new("", attribute::CREATED, &[]))?.unwrap_or(import);
        Ok((change, it.writes_of(attribute::TITLE).first().map(|it| it.value.to_owned()).unwrap_or_default()))
    };
    let (change, title) = handle.read(about).await?;
    let chars = handle.look_back(&change.into(), move |it| Ok(it.text_at(&change.into())?.chars().count())).await?;
    Ok(Created { doc, change, title, chars, is_repeat: true, runs: Vec::new(), warnings: Vec::new() })
}
