//! A new document that begins as another is now, and is open to nobody else than that one.

use http::HeaderMap;
use retract_api::{Code, CreateDoc, Read};
use retract_sync::{Deed, DocId, Node};

use crate::access_log::Visit;
use crate::extract::{Caller, parse_doc};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::{Api, files, firm, views, word};

/// The document that is copied.
pub struct Original {
    pub doc: DocId,
    pub is_plain: bool,
}

/// Fills in what a request with `copy` takes from its original.
pub async fn take(
    api: &Api,
    caller: &Caller,
    headers: &HeaderMap,
    request: &mut CreateDoc,
) -> Result<Option<Original>> {
    let Some(doc) = request.copy.take().as_deref().map(parse_doc).transpose()? else { return Ok(None) };
    if !request.text.is_empty()
        || [&request.docx, &request.from].iter().any(|it| it.is_some())
        || request.file.is_some()
    {
        return Err(Failure::bad("`copy` takes no `text`, `file`, `docx` or `from`"));
    }
    let handle = Handle::open(api.clone(), caller.clone(), doc, &Read::default()).await?;
    handle.require(Deed::Edit)?;
    inherit_access(&handle, request).await?;
    Visit { doc: Some(doc), ..Visit::new("copyDoc", headers) }.log(&api.core, 200, Some(&caller.0));
    let about = |it: &mut retract_text::Document| {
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
    Ok(Some(Original { doc, is_plain }))
}

async fn inherit_access(handle: &Handle, request: &mut CreateDoc) -> Result<()> {
    let asked = match &request.matter {
        Some(name) => Some(firm::find_matter(&handle.api, &handle.caller, name).await?),
        None => None,
    };
    let about = |node: &mut Node, _| {
        let summary = node.summary(handle.doc).ok_or(retract_sync::Error::NotOpen)?;
        let matter = asked.or(summary.filing.matters.first().copied());
        let is_refiled = summary.filing.matters.iter().any(|own| Some(*own) != matter);
        Ok((matter, is_refiled, node.register().passes_wall(summary, matter), summary.access.to_vec()))
    };
    let (matter, is_refiled, passes_wall, list) = handle.with(about).await?;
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
    request.matter = matter.map(|it| it.to_string());
    request.authors = request.authors.take().or(Some(list).filter(|list| !list.is_empty()));
    Ok(())
}
