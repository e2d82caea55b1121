//! Changing who can open a document, and the history of that. [`Access`] has the rules by which changes merge.

use std::collections::{BTreeMap, BTreeSet};

use retract_api::{self as api, Code, ReadAccess, Share, Shared, limits};
use retract_prose::{is_same_name, name_key};
use retract_sync::{Access, AccessAction, AccessChange, Need, Node, Query, Time, attribute, fold_name};
use retract_text::{AuthorKind, ChangeId, Document, Key, Version};

use super::agreeing::Made;
use super::cluster::survey;
use super::extract::{Body, Caller, Params, Reply, check_name, page_size, wait_ms};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::once::{Keyed, Once};
use super::{Api, shown_lists, views};

/// What people put between names. A name may hold one too, as in `Smith, Jo`.
const SEPARATORS: [char; 6] = [',', ';', '\t', '，', '；', '、'];

/// A page of history ends with the change that takes it past this many names.
const PAGE_NAMES: usize = 10_000;

/// The names to store, in order, the caller's among them so that nobody locks themselves out. An agent gets in by
/// the name of whom it works for: its own would outlast that person's removal.
pub fn listed(caller: &Caller, authors: Option<Vec<String>>) -> Result<Option<Vec<String>>> {
    authors.map(|authors| tidied(authors, &[caller.0.person()])).transpose()
}

fn tidied(authors: Vec<String>, also: &[&str]) -> Result<Vec<String>> {
    let mut authors = trimmed("authors", authors)?;
    authors.extend(also.iter().map(|name| name.trim().to_owned()));
    authors.sort();
    authors.dedup();
    Ok(authors)
}

/// The names in a field of a request, if they are few enough and each is one line.
pub(super) fn trimmed(field: &str, names: Vec<String>) -> Result<Vec<String>> {
    if names.len() > limits::READERS {
        return Err(Failure::new(Code::TooLarge, format!("`{field}` may hold {} names", limits::READERS)));
    }
    if bytes_of(&names) > limits::READER_BYTES {
        let message = format!("the names in `{field}` may take {} KiB", limits::READER_BYTES >> 10);
        return Err(Failure::new(Code::TooLarge, message));
    }
    let trim = |name: String| match (check_name(field, &name)?, name.trim()) {
        (_, name) if name.is_empty() || name.contains(['\n', '\r']) => {
            Err(Failure::bad(format!("each of `{field}` must be one name on one line")))
        }
        (_, name) => Ok(name.to_owned()),
    };
    names.into_iter().map(trim).collect()
}

/// What a request to share asks for. Its names are in order.
enum Wanted {
    /// `None` opens the document.
    List(Option<Vec<String>>),
    Amendment {
        add: Vec<String>,
        remove: Vec<String>,
    },
}

impl Wanted {
    fn new(caller: &Caller, Share { authors, add, remove, .. }: Share) -> Result<Self> {
        let (add, remove) = (tidied(add, &[])?, tidied(remove, &[])?);
        if let Some(name) = remove.iter().find(|name| caller.is(name) || add.binary_search(name).is_ok()) {
            return Err(Failure::bad(format!("you cannot remove yourself, nor a name that you also add: {name:?}")));
        }
        match (authors, add.is_empty() && remove.is_empty()) {
            (Some(authors), true) => Ok(Self::List(listed(caller, authors)?)),
            (None, false) => Ok(Self::Amendment { add, remove }),
            _ => Err(Failure::bad("give either `authors`, or names in `add` and `remove`")),
        }
    }

    fn admitted(&self) -> &[String] {
        match self {
            Self::List(authors) => authors.as_deref().unwrap_or_default(),
            Self::Amendment { add, .. } => add,
        }
    }

    /// All that a retry must keep the same. No name is empty, so no list reads as an amendment.
    fn content(&self) -> String {
        match self {
            Self::List(_) => self.admitted().join("\n"),
            Self::Amendment { add, remove } => format!("{}\n\n{}", add.join("\n"), remove.join("\n")),
        }
    }

    /// The list that it comes to. A whole list whose sender names no revision may be stale, so it readmits nobody.
    fn list(&self, access: &Access, caller: &str, is_seen: bool) -> Result<Option<Vec<String>>> {
        let conflict = |message: String| Err(Failure::new(Code::Conflict, message));
        let ever = access.ever_listed();
        match (self, access.authors()) {
            (Self::List(wanted), now) => {
                let is_out = |name: &&String| now.as_ref().is_some_and(|now| now.binary_search(name).is_err());
                match self.admitted().iter().filter(is_out).find(|name| !is_seen && ever.contains(name)) {
                    Some(name) => conflict(format!("{name} was shut out; to let them in again, name them in `add`")),
                    None => Ok(wanted.clone()),
                }
            }
            (Self::Amendment { .. }, None) => conflict("this document is open to everyone; restrict it first".into()),
            (Self::Amendment { add, remove }, Some(mut authors)) => {
                // Nobody can tell two encodings of a name apart, so both go.
                let ever = BTreeSet::from_iter(ever.iter().map(|name| name_key(name)));
                if let Some(name) = remove.iter().find(|name| !ever.contains(&name_key(name))) {
                    return conflict(format!("{name:?} has never been on this document's list; names must be exact"));
                }
                let remove = BTreeSet::from_iter(remove.iter().map(|name| name_key(name)));
                authors.retain(|name| is_same_name(name, caller) || !remove.contains(&name_key(name)));
                authors.extend(
                    add.iter().filter(|name| authors.binary_search(name).is_err()).cloned().collect::<Vec<_>>(),
                );
                tidied(authors, &[]).map(Some)
            }
        }
    }
}

fn bytes_of(names: &[String]) -> usize {
    names.iter().map(String::len).sum()
}

/// Refuses a name that nobody bears where it is plainly meant for someone who exists. Returns the other unknown names,
/// since a colleague can be added before they first sign in.
pub(super) async fn check_names(api: &Api, caller: &Caller, names: &[String]) -> Result<Vec<String>> {
    let (unknown, slip) = look_up(api, caller, names).await?;
    slip.map_or(Ok(unknown), Err)
}

/// The names that nobody bears, and what is wrong with the first that is meant for someone who exists.
pub(super) async fn look_up(api: &Api, caller: &Caller, names: &[String]) -> Result<(Vec<String>, Option<Failure>)> {
    let is_new_here = |node: &Node, name: &String| name != caller.author() && !node.has_seen_bearer(name);
    let mut unknown: Vec<String> =
        api.core.peek(|node| names.iter().filter(|it| is_new_here(node, it)).cloned().collect());
    if unknown.is_empty() {
        return Ok((unknown, None));
    }
    // The first two parts are enough to tell a list, and keep the question in proportion to the request's names.
    let parts = |name: &str| name.split(SEPARATORS).take(2).map(str::to_owned).collect::<Vec<_>>();
    let asked: BTreeSet<String> = unknown.iter().flat_map(|name| parts(name)).chain(unknown.iter().cloned()).collect();
    let known = survey(api, caller, Query::Authors(asked.into_iter().collect())).await?.authors;
    unknown.retain(|name| !known.contains_key(name));
    let spellings: BTreeMap<String, &String> = known.keys().map(|name| (fold_name(name), name)).collect();
    let slip = unknown.iter().find_map(|name| {
        let is_list = || parts(name).iter().any(|part| spellings.contains_key(&fold_name(part)));
        let as_list = || Failure::bad(format!("nobody is called {name:?}; give each name as an entry of its own"));
        spellings.get(&fold_name(name)).map(|spelling| misspelt(name, spelling)).or_else(|| is_list().then(as_list))
    });
    Ok((unknown, slip))
}

fn misspelt(name: &str, spelling: &str) -> Failure {
    Failure::bad(format!("nobody is called {name:?}; names must be exact, so write {spelling:?}"))
}

/// For a request that names one author.
pub(super) fn check_author(author: &str) -> Result<()> {
    check_name("author", author)?;
    if fold_name(author).is_empty() { Err(Failure::bad("`author` is empty")) } else { Ok(()) }
}

/// The author whom a request means, in the encoding that they write in. A release before this one finds no other.
fn meant<'a>(typed: &'a str, known: impl Iterator<Item = &'a str>) -> String {
    let alike = BTreeSet::from_iter(known.filter(|name| is_same_name(name, typed)));
    alike.first().filter(|_| alike.len() == 1).map_or(typed, |name| name).to_owned()
}

/// The one that is [`meant`] among all that are known.
pub(super) async fn known_as(api: &Api, caller: &Caller, author: String) -> Result<String> {
    if author.is_ascii() {
        return Ok(author);
    }
    let known = survey(api, caller, Query::Authors(vec![author.clone()])).await?.authors;
    Ok(meant(&author, known.keys().map(String::as_str)))
}

fn writers(document: &Document) -> impl Iterator<Item = &str> {
    let all = document.runs().map(|(run, _)| run).chain(document.reverts());
    all.filter_map(|run| Some(document.signature(run)?.author.as_str()))
}

/// Refuses an author who has written in a document only in another case or spacing.
pub(super) fn check_writer(document: &Document, author: &str) -> Result<()> {
    check_author(author)?;
    let (writers, folded) = (BTreeSet::from_iter(writers(document)), fold_name(author));
    let has_written = writers.iter().any(|name| is_same_name(name, author));
    let other = writers.iter().find(|name| fold_name(name) == folded).filter(|_| !has_written);
    other.map_or(Ok(()), |spelling| Err(misspelt(author, spelling)))
}

pub async fn share(handle: Handle, Body(request): Body<Share>) -> Result<Reply<Shared>> {
    let (wanted, wait) = (Wanted::new(&handle.caller, request.clone())?, wait_ms(request.wait_ms));
    let key = handle.caller.key(request.key.as_deref(), &("share", wanted.content()))?;
    // The change is the difference from this copy, so a name that only another replica has would not be removed.
    handle.request(Need::CaughtUp { doc: handle.doc }, wait).await?;
    let write = async {
        let before = handle.with(|node, _| Ok(views::readers(node, handle.doc).unwrap_or_default())).await?;
        let added: Vec<_> = wanted.admitted().iter().filter(|it| before.binary_search(it).is_err()).cloned().collect();
        let unknown = check_names(&handle.api, &handle.caller, &added).await?;
        let turn = handle.line_up("").await;
        let made = handle.with(|node, now| write(node, now, &handle, &wanted, request.seen.as_deref(), key)).await?;
        Ok((handle.conclude(made, wait).await?, unknown, turn))
    };
    let (change, unknown, turn) = match handle.once(Keyed::Agreed(key), wait, write).await? {
        Once::New(written) => written,
        Once::Repeat(first) => {
            let added = handle.read(|document| Ok(added_by(document, first))).await?;
            (first, look_up(&handle.api, &handle.caller, &added).await?.0, handle.line_up("").await)
        }
    };
    let access = handle.api.core.with(|node, now| node.read(now, handle.doc, |document| Access::of(document)))?;
    drop(turn);
    let (saved, version) = (handle.saved(change, wait).await?, Version::from(change).to_string());
    let authors = access.authors();
    shown_lists::note(&handle, authors.as_deref());
    Reply::written(saved, Shared { version, saved, authors, revision: access.revision(), unknown })
}

fn added_by(document: &Document, change: ChangeId) -> Vec<String> {
    let (access, by) = (Access::of(document), document.signature(change.run));
    let is_its = |it: &&AccessChange| by.is_some_and(|by| (&by.author, by.time_ms) == (&it.author, it.time_ms));
    access.history().map(|(_, it)| it).rfind(is_its).map(|it| it.added.clone()).unwrap_or_default()
}

fn write(
    node: &mut Node,
    now: Time,
    handle: &Handle,
    wanted: &Wanted,
    seen: Option<&str>,
    key: Option<Key>,
) -> Result<Made> {
    let earlier = node.read(now, handle.doc, |document| key.map(|key| document.written_with(key)).transpose())??;
    if let Some(change) = earlier.flatten() {
        return Ok(Made::Written(change));
    }
    let signature = node.sign(now, &handle.caller.writer(), "");
    let change = node.read(now, handle.doc, |document| {
        let access = Access::of(document);
        let change =
            access.change_to(wanted.list(&access, handle.caller.author(), seen.is_some())?.as_deref(), &signature);
        if let Some(change) = &change {
            seen.map_or_else(|| check_unseen(handle, &access, wanted), |seen| check_seen(&access, seen))?;
            check_creator(document, change)?;
            check_room(document, change)?;
        }
        Ok::<_, Failure>(change)
    })??;
    handle.make(node, now, key, |document| Access::write(document, change.as_ref(), &signature, key))
}

fn check_seen(access: &Access, seen: &str) -> Result<()> {
    if seen == access.revision() {
        return Ok(());
    }
    let latest = access.history().next_back().map(|(_, change)| format!(", last by {}", change.author));
    let message = format!("who can open this document has changed{}; look again first", latest.unwrap_or_default());
    Err(Failure::new(Code::Conflict, message))
}

/// Without `seen`, a whole list overrules a colleague only if its sender has been shown the present one.
fn check_unseen(handle: &Handle, access: &Access, wanted: &Wanted) -> Result<()> {
    let (Wanted::List(wanted), Some(now)) = (wanted, access.authors()) else { return Ok(()) };
    if shown_lists::was_last(handle, &now) {
        return Ok(());
    }
    let is_in = |name: &String| now.binary_search(name).is_ok();
    let is_wanted = |name: &String| wanted.as_ref().is_none_or(|list| list.binary_search(name).is_ok());
    for AccessChange { author, added, removed, .. } in access.amendments_new_to(handle.caller.author()) {
        let readmitted = removed.iter().find(|name| !is_in(name) && is_wanted(name)).map(|name| ("removed", name));
        // A whole list adds its sender unasked.
        let mut added = added.iter().filter(|name| *name != author);
        let dropped = || added.find(|name| is_in(name) && !is_wanted(name)).map(|name| ("added", name));
        if let Some((done, name)) = readmitted.or_else(dropped) {
            let message =
                format!("{author} has {done} {name}, which this would undo; look again at who can open it first");
            return Err(Failure::new(Code::Conflict, message));
        }
    }
    Ok(())
}

/// Every replica reads the whole history at each change. Removing people, or adding a few, is never refused.
fn check_room(document: &Document, change: &AccessChange) -> Result<()> {
    let stored: usize = document.attributes(attribute::ACCESS_CHANGE).map(|(_, value)| value.len()).sum();
    if stored > limits::ACCESS_HISTORY_BYTES && bytes_of(&change.added) > limits::FEW_READER_BYTES {
        let message = "this document's history of access is too long to add so many names at once; add them in parts";
        return Err(Failure::new(Code::TooLarge, message));
    }
    Ok(())
}

/// The import has no time, so it is the first run.
pub(super) fn creator(document: &Document) -> Option<(&str, AuthorKind)> {
    document.runs().next().map(|(_, import)| (import.author.as_str(), import.kind))
}

/// People may shut out an agent that made a document, since it cannot look after the list itself.
fn check_creator(document: &Document, change: &AccessChange) -> Result<()> {
    let Some((creator, kind)) = creator(document) else { return Ok(()) };
    let holds = |names: &[String]| names.iter().any(|name| is_same_name(name, creator));
    let shuts_out = holds(&change.removed) || (change.action == AccessAction::Restrict && !holds(&change.added));
    if shuts_out && kind != AuthorKind::Agent && !change.by_admin {
        let message = format!("{creator} created this document, so only an admin can shut them out; list them too");
        return Err(Failure::new(Code::Forbidden, message));
    }
    Ok(())
}

pub async fn read(handle: Handle, Params(query): Params<ReadAccess>) -> Result<Reply<api::Access>> {
    let limit = page_size(query.limit)?;
    let (access, creator) =
        handle.read(|document| Ok((Access::of(document), creator(document).map(|(name, _)| name.to_owned())))).await?;
    let mut history = access.history().rev().peekable();
    if query.cursor.is_some_and(|cursor| !history.any(|(name, _)| name == cursor)) {
        return Err(Failure::bad("`cursor` must be the `next` of an earlier page"));
    }
    let (mut changes, mut names, mut next) = (Vec::new(), 0, None);
    while let Some((name, change)) = history.next_if(|_| changes.len() < limit && names < PAGE_NAMES) {
        names += change.added.len() + change.removed.len();
        changes.push(view(change));
        next = history.peek().map(|_| name);
    }
    let authors = access.authors();
    shown_lists::note(&handle, authors.as_deref());
    let matters = handle.with(|node, _| Ok(views::matters(node, handle.doc))).await?;
    Reply::ok(api::Access {
        authors,
        matters,
        revision: access.revision(),
        creator: creator.unwrap_or_default(),
        initial: access.initial().map(<[String]>::to_vec),
        changes,
        next,
    })
}

fn view(change: &AccessChange) -> api::AccessChange {
    let action = match change.action {
        AccessAction::Restrict => api::AccessAction::Restrict,
        AccessAction::Amend => api::AccessAction::Amend,
        AccessAction::Open => api::AccessAction::Open,
    };
    let AccessChange { author, time_ms, added, removed, .. } = change.clone();
    api::AccessChange { author, time_ms, action, added, removed }
}
