//! Making, listing, reading and renaming documents.

mod cursor;

use std::sync::Arc;

use retract_api::{
    Code, CreateDoc, Doc, DocCreated, DocList, DocSummary, FileWarning, ListDocs, ReadDoc, Receipt, Rename, Run, limits,
};
use retract_sync::{
    DocId, Filter, Listing, MAX_REPLICAS, MIN_REPLICAS, Member, Need, NewDocument, Node, Outcome, PeerId, Query,
    SURVEY_PAGE, Scope, Survey, attribute,
};
use retract_text::{AuthorKind, ChangeId, Key, Version};

use self::cursor::Cursor;
use super::cluster::{peer_names, survey};
use super::copying::{self, Original};
use super::extract::{
    Admission, BODY_COPIES, Body, Caller, Params, Reply, check_name, page_size, parse_doc, parse_matter, wait_ms,
};
use super::failure::{Failure, Result};
use super::handle::{Handle, saved, written};
use super::message::{IntoResponse, Response};
use super::relay::is_guest;
use super::word::Incoming;
use super::{Api, files, firm, sharing, views};

/// A document as it was when this request or an earlier try made it.
pub(super) struct Created {
    pub doc: DocId,
    pub change: ChangeId,
    pub title: String,
    pub chars: usize,
    pub is_repeat: bool,
    pub runs: Vec<Run>,
    pub warnings: Vec<FileWarning>,
}

pub(super) async fn create(
    api: Api,
    caller: Caller,
    admission: Admission,
    headers: http::HeaderMap,
    Body(mut request): Body<CreateDoc>,
) -> Result<Response> {
    caller.require_writer()?;
    let (wait, key_id) =
        (wait_ms(request.wait_ms), request.key.as_ref().map(|key| DocId::for_key(caller.author(), key)));
    let Created { doc, change, title, chars, is_repeat: repeated, runs, warnings } = match request.copy.take() {
        None => make(&api, &caller, admission, request, None).await?,
        Some(original) => {
            // The original may have changed since the first try, or gone to the trash.
            let original = parse_doc(&original)?;
            let asked = ("copy", original, (&request.title, &request.matter, &request.authors));
            let key = caller.key(request.key.as_deref(), &asked)?;
            match (Box::pin(copying::take(&api, &caller, &headers, original, &mut request)).await, key_id.zip(key)) {
                (Err(refusal), Some((key_id, key))) if refusal.code() == Code::Trashed => {
                    let first = Box::pin(copying::made_with(&api, &caller, key_id, wait)).await?.ok_or(refusal)?;
                    Box::pin(copying::earlier(&api, &caller, first, key)).await?
                }
                (taken, _) => make(&api, &caller, admission, request, Some((taken?, key))).await?,
            }
        }
    };
    let saved = saved(&api, doc, change, wait).await?;
    let replicas = api.core.with(|node, now| {
        // Without a key, no other server can have taken the same create.
        let replicas = if key_id.is_some() { node.replicas_for_readers(now, doc) } else { node.replicas(now, doc) };
        views::holders(node, replicas)
    });
    let (id, version) = (doc.to_string(), Version::from(change).to_string());
    let receipt = DocCreated { id, title, chars, version, saved, repeated, replicas, runs, warnings };
    let mut response = Reply::created(saved, receipt)?.into_response();
    response.extensions_mut().insert(doc);
    Ok(response)
}

/// A copy comes with its key.
async fn make(
    api: &Api,
    caller: &Caller,
    admission: Admission,
    mut request: CreateDoc,
    copy: Option<(Original, Option<Key>)>,
) -> Result<Created> {
    let (original, copys_key) = copy.unzip();
    let matter = firm::filing::for_new(api, caller, request.matter.as_deref()).await?;
    let mut is_plain = original.as_ref().is_some_and(|it| it.is_plain);
    let (mut word, mut held) = (None, api.pace.account(caller).hold_nothing());
    let bytes = request.docx.as_ref().or(request.file.as_ref().map(|file| &file.data)).map_or(0, String::len);
    if let Some(read) = Incoming::take(&mut request)? {
        let word = word.insert(Arc::new(admission.off_loop_in_turn(api, bytes, read).await?));
        held.grow(word.bytes().min(limits::BYTES_IN_FLIGHT / 2))?;
        request.text = word.digest.clone();
    } else if let Some(file) = request.file.take() {
        let name = file.name.clone();
        is_plain = files::names_plain(&name);
        let read = admission.off_loop(api, BODY_COPIES * bytes, move || files::text_of(&file));
        request.text = read.await?.map_err(Failure::bad)?;
        if request.title.is_empty() {
            request.title = files::title_of(&request.text, &name);
        }
    }
    check_name("title", &request.title)?;
    let (chars, warnings) =
        word.as_ref().map_or_else(|| (request.text.chars().count(), Vec::new()), |word| word.summary());
    check_size(0, chars)?;
    check_wide_rows(std::iter::once(request.text.as_str()))?;
    let replicas = request.replicas.unwrap_or(MIN_REPLICAS as u8);
    if !(MIN_REPLICAS..=MAX_REPLICAS).contains(&replicas.into()) {
        return Err(Failure::bad(format!("`replicas` must be from {MIN_REPLICAS} to {MAX_REPLICAS}")));
    }
    let private = (caller.0.source.is_some() && matter.is_none() && original.is_none())
        .then(|| vec![caller.0.person().to_owned()]);
    let access = sharing::listed(caller, request.authors)?.or(private).unwrap_or_default();
    // Servers would take nothing more of it from here.
    if api.core.profile().owner.as_ref().is_some_and(|owner| !access.is_empty() && !access.contains(owner)) {
        let message = "this laptop reaches no server, and can make only documents that its owner may open; \
                       add the owner to `authors`, or send this to a server";
        return Err(Failure::new(Code::Unavailable, message));
    }
    let verb = matter.map_or("create".to_owned(), |matter| format!("create in {matter}"));
    let key = match copys_key {
        Some(key) => key,
        None => caller.key(request.key.as_deref(), &(verb, &request.title, &request.text, replicas, &access))?,
    };
    let matters = original.map_or_else(|| Vec::from_iter(matter), |it| it.matters);
    let mut content =
        NewDocument { title: request.title, text: request.text, replicas, access, matters, ..Default::default() };
    let key_id = request.key.map(|key| DocId::for_key(caller.author(), &key));
    let mut writer = caller.writer();
    let mut doc = match key_id {
        Some(key_id) => key_id.with_content(&content, writer.kind),
        None => api.core.with(|node, _| node.new_own_doc_id()),
    };
    let wait = wait_ms(request.wait_ms);
    if let Err(refusal) = sharing::check_names(api, caller, &content.access).await {
        // The name may have been unknown at the first try, which then made the document.
        let is_retry = key.is_some() && api.core.request(Need::Open { doc, stale: false }, wait).await.is_ok();
        is_retry.then_some(()).ok_or(refusal)?;
    }
    let mut kinds = vec![AuthorKind::Person, AuthorKind::Agent, AuthorKind::Admin];
    let outcome = loop {
        if let Some(word) = word.clone() {
            let (plain, writer) = (content.clone(), writer.clone());
            content.changes = admission
                .off_loop(api, BODY_COPIES * word.bytes(), move || word.changes(&plain, doc, &writer, key))
                .await??;
        } else if is_plain {
            let (plain, writer) = (content.clone(), writer.clone());
            content.changes = admission
                .off_loop(api, BODY_COPIES * bytes, move || files::plain_changes(&plain, doc, &writer, key))
                .await??;
        }
        let need = Need::Create { doc, content: content.clone(), writer: writer.clone(), key };
        match api.core.request_as(&caller.0, need, wait, false).await?? {
            Outcome::KeyTaken(first) if copys_key.is_some() => {
                let key = key.expect("only a key can be taken");
                return Ok(Created { warnings, ..Box::pin(copying::earlier(api, caller, first, key)).await? });
            }
            // The first release named a document by its key alone. That document can tell whether this is a retry.
            Outcome::KeyTaken(first) if Some(first) == key_id => doc = first,
            // The first try may have come with another kind of token.
            Outcome::KeyTaken(first) => {
                let is_its = |kind: &AuthorKind| key_id.map(|id| id.with_content(&content, *kind)) == Some(first);
                let kind = kinds.extract_if(.., |kind| is_its(kind)).next().ok_or(retract_text::Error::KeyReused)?;
                (doc, writer.kind) = (first, kind);
            }
            outcome => break outcome,
        }
    };
    // Before the wait, since this peer may hand the document on and keep no copy.
    let opened = content.changes.iter().skip(1).map(|change| change.id()).filter(|id| id.seq == 1).map(|id| id.run);
    // They are described as they are now, and the caller of a repeat may have been shut out since.
    let describe = |node: &mut Node, now| {
        caller.may_read(node, doc).then(|| node.read(now, doc, |it| views::runs(it, opened)).ok()?.ok())?
    };
    let (runs, is_repeat) = (word.and_then(|_| api.core.with(describe)), matches!(outcome, Outcome::Repeated(_)));
    let (change, title, runs) = (written(outcome), content.title, runs.unwrap_or_default());
    Ok(Created { doc, change, title, chars, is_repeat, runs, warnings })
}

/// Refuses a text that would grow past the limit. One that merges or reverts have pushed past it can still shrink.
pub fn check_size(chars_before: usize, chars_after: usize) -> Result<()> {
    if chars_after > limits::DOCUMENT_CHARS && chars_after > chars_before {
        let message = format!("a document may hold {} characters, not {chars_after}", limits::DOCUMENT_CHARS);
        return Err(Failure::new(Code::TooLarge, message));
    }
    Ok(())
}

pub fn check_wide_rows<'a>(texts: impl Iterator<Item = &'a str> + Clone) -> Result<()> {
    const WIDE_BYTES: usize = 4;
    let is_wide = |byte: u8| byte >= 0xf0;
    let rows = |text: &str| {
        let bytes = text.as_bytes();
        let goes_on = |at: usize| bytes.get(at + WIDE_BYTES).is_some_and(|&next| is_wide(next));
        (0..bytes.len()).filter(|&at| is_wide(bytes[at]) && !goes_on(at)).count()
    };
    let may_pass = texts.clone().map(str::len).sum::<usize>() > WIDE_BYTES * limits::WIDE_ROWS;
    if may_pass && texts.filter(|text| !text.is_ascii()).map(rows).sum::<usize>() > limits::WIDE_ROWS {
        let most = limits::WIDE_ROWS;
        let message =
            format!("a request may add {most} separate emoji or other characters beyond U+FFFF; send it in parts");
        return Err(Failure::new(Code::TooLarge, message));
    }
    Ok(())
}

pub async fn read(handle: Handle, Params(query): Params<ReadDoc>) -> Result<Response> {
    let (mut at, mut past_text) = (None, None);
    if query.at.is_some() || query.view.is_some() {
        let version = at.insert(handle.version_at(query.at.as_deref()).await?);
        past_text = Some(if query.brief { String::new() } else { handle.view_at(version, query.view).await? });
    }
    let look =
        |node: &mut Node, now| Ok((views::replicas(node, now, handle.doc), node.has_unwatched_servers(handle.doc)));
    let (replicas, others_unknown) = handle.with(look).await?;
    let authors = handle.with(|node, _| Ok(views::readers(node, handle.doc))).await?;
    // Clients make a brief read to find a document, and show nothing of it.
    crate::shown_lists::note(&handle, authors.as_deref().filter(|_| !query.brief));
    let lost_changes = handle.with(|node, _| Ok(node.lacks_stored_changes(handle.doc))).await?;
    let standing = |node: &mut Node, _| {
        let role = node.allows(handle.caller.principal(), handle.doc, retract_sync::Deed::Read)?;
        Ok((role, views::matters(node, handle.doc)))
    };
    let (role, matters) = handle.with(standing).await?;
    let doc = handle.read(|document| {
        let text = past_text.map_or_else(|| if query.brief { Ok(String::new()) } else { handle.text(document) }, Ok)?;
        let version = at.unwrap_or_else(|| document.version()).to_string();
        let title = views::title(document);
        Ok(Doc {
            format: views::format(document),
            plain: files::is_plain(document),
            view: query.view,
            id: handle.doc.to_string(),
            title,
            text,
            version,
            replicas,
            others_unknown,
            authors,
            matters,
            role: Some(firm::matters::role_view(role)),
            trashed: views::is_trashed(document),
            lost_changes,
        })
    });
    let doc = doc.await?;
    // Writing a text as JSON is much quicker than other passes over it.
    handle.compute(doc.text.len() / 16, || Reply::ok(doc).into_response()).await
}

pub(super) async fn list(
    api: Api,
    caller: Caller,
    headers: http::HeaderMap,
    Params(query): Params<ListDocs>,
) -> Result<Reply<DocList>> {
    if let Some(since_ms) = query.active_since {
        query.q.iter().try_for_each(|words| check_name("q", words))?;
        return Reply::ok(crate::across::active::list(&api, &caller, &headers, &query, since_ms).await?);
    }
    let limit = page_size(query.limit)?;
    let title = query.q.unwrap_or_default();
    check_name("q", &title)?;
    let cursor = query.cursor.as_deref().map(Cursor::parse).transpose()?;
    let list = cursor.as_ref().map_or_else(|| u128::from_le_bytes(api.core.random()) as u64, |cursor| cursor.list);
    let matter = query.matter.as_deref().map(parse_matter).transpose()?;
    if (matter.is_some() || query.trashed) && api.core.peek(Node::check_has_register).is_err() {
        return Reply::ok(DocList { whole: true, ..DocList::default() });
    }
    let filter = Filter {
        scope: Scope { matter, trashed: Some(query.trashed), ..Scope::default() }.into(),
        title,
        list,
        id_prefix: query.prefix.unwrap_or_default().to_ascii_lowercase(),
        before: cursor.as_ref().map(|cursor| cursor.before),
        as_of_ms: cursor.as_ref().map(|cursor| cursor.as_of_ms),
        missed: cursor.as_ref().map_or(0, |cursor| cursor.missed),
        limit: limit as u32 + 1,
        ..Filter::default()
    };
    let Found { docs: mut found, resume, unreachable, may_hide, missed, slowest_clock_ms, .. } =
        find(&api, &caller, as_seen_by(&caller, filter)).await?;
    let next = Cursor::end_page(cursor, &mut found, (limit, resume), (list, slowest_clock_ms, missed))
        .map(|next| next.to_string());
    let view = |(doc, listing): (DocId, Listing)| DocSummary {
        id: doc.to_string(),
        restricted: listing.restricted,
        title: listing.title,
        updated_ms: listing.changed_ms,
        active_ms: None,
    };
    Reply::ok(DocList { docs: found.into_iter().map(view).collect(), next, unreachable, whole: !may_hide })
}

/// The cluster's documents that pass a filter and that the caller may read.
pub struct Found {
    pub docs: Vec<(DocId, Listing)>,
    /// As in [`Survey`].
    resume: Option<(u64, DocId)>,
    /// The peers that did not answer, or cannot vouch for their answer.
    pub unreachable: Vec<String>,
    /// As in [`Survey`].
    may_hide: bool,
    /// The same peers as `unreachable`, for [`Filter::missed`].
    missed: u64,
    /// And by their IDs.
    pub silent: Vec<PeerId>,
    /// As in [`Survey`].
    pub forgetful: Vec<PeerId>,
    pub slowest_clock_ms: u64,
}

/// The filter, narrowed to what the caller may read.
pub(super) fn as_seen_by(caller: &Caller, filter: Filter) -> Filter {
    let reader = (!caller.is_admin()).then(|| caller.author().to_owned());
    let only = caller.principal().docs.clone();
    Filter { reader, only, scope: Scope { caller: Some(caller.principal().clone()), ..*filter.scope }.into(), ..filter }
}

async fn find(api: &Api, caller: &Caller, filter: Filter) -> Result<Found> {
    let Survey { documents: mut docs, resume, mut silent, mut may_hide, forgetful, slowest_clock_ms, .. } =
        survey(api, caller, Query::Documents(filter)).await?;
    if api.core.peek(|node| is_guest(node, caller)) {
        // No server took the call, and any that answered now did so with the owner's rights.
        api.core.peek(|node| {
            let is_open = |listing: &Listing| !listing.restricted && caller.0.matter.is_none();
            docs.retain(|(doc, listing)| is_open(listing) || caller.may_read(node, *doc));
            silent =
                node.members().filter(|it| it.can_be_home() || silent.contains(&it.id())).map(Member::id).collect();
            may_hide = true;
        });
    }
    let missed = silent.iter().fold(0, |missed, peer| missed | Filter::bit_of(*peer));
    Ok(Found {
        docs,
        resume,
        unreachable: peer_names(api, &silent),
        may_hide,
        missed,
        silent,
        forgetful,
        slowest_clock_ms,
    })
}

/// Every document that passes the filter, fetched a page at a time. Only [`as_seen_by`] makes that fit to show.
pub(super) async fn find_all(api: &Api, caller: &Caller, filter: Filter) -> Result<Found> {
    let page = |before| find(api, caller, Filter { before, by_id: true, limit: SURVEY_PAGE as u32, ..filter.clone() });
    let mut all = page(None).await?;
    let next_of = |page: &Found| page.docs.get(SURVEY_PAGE - 1).map(|(doc, _)| (0, *doc)).or(page.resume);
    let mut next = next_of(&all);
    while next.is_some() {
        let found = page(next).await?;
        next = next_of(&found);
        all.docs.extend(found.docs);
        all.unreachable.extend(found.unreachable);
        all.silent.extend(found.silent);
        all.forgetful.extend(found.forgetful);
        all.may_hide |= found.may_hide;
    }
    all.unreachable.sort();
    all.unreachable.dedup();
    Ok(all)
}

pub async fn rename(handle: Handle, Body(request): Body<Rename>) -> Result<Reply<Receipt>> {
    check_name("title", &request.title)?;
    let key = handle.caller.key(request.key.as_deref(), &("rename", &request.title))?;
    let title = async { Ok((attribute::TITLE.to_owned(), request.title)) };
    let (change, saved) = handle.set_attribute((key, request.wait_ms), title).await?;
    Reply::written(saved, Receipt { version: Version::from(change).to_string(), saved })
}
