//! Named versions, and the ways to speak of a past version.
//!
//! Each naming is a write of `version/name/NAME`, `version/sent` or `version/received`, whose value is a [`Named`].

use retract_api::{Code, NameVersion, NamedVersion, PlainPage, Time, VersionList, VersionNamed};
use retract_prose::{caseless_key, is_same_name};
use retract_text::{AttributeWrite, Document, RunId, Version};
use serde::{Deserialize, Serialize};

use super::attributes::to_value;
use super::extract::{Body, Params, Reply, check_name, parse_period, parse_version, wait_ms};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::word::sender;

const ALL: &str = "version/";
pub const SENT: &str = "version/sent";
pub const RECEIVED: &str = "version/received";
const BY_NAME: &str = "version/name/";

#[derive(Serialize, Deserialize)]
pub struct Named {
    pub version: String,
    pub to: Option<String>,
    pub from: Option<String>,
}

pub fn is_same_party(one: &str, other: &str) -> bool {
    caseless_key(one.trim()) == caseless_key(other.trim())
}

/// Whom a version was sent to or received from.
pub fn party_of(write: &AttributeWrite) -> Option<String> {
    Named::read(write).and_then(|named| named.to.or(named.from))
}

pub fn version_in(write: &AttributeWrite) -> Option<Version> {
    Named::read(write)?.version.parse().ok()
}

/// As [`resolve`], but `sent` and `received` go by the party, if one is given. A party that has none gets the latest only
/// if all are of one name, which may be another spelling of its own.
pub async fn resolve_for(handle: &Handle, field: &str, text: &str, party: Option<&str>) -> Result<Version> {
    let look = |document: &mut Document| {
        let mut writes = document.writes_of(&format!("{ALL}{text}"));
        writes.extend(sender::naming(document).filter(|_| text == "received"));
        let names = Vec::from_iter(writes.iter().filter_map(party_of));
        let party = party.filter(|_| names.iter().any(|name| !is_same_party(name, &names[0])));
        let counts =
            |write: &AttributeWrite| party.zip(party_of(write)).is_none_or(|(party, own)| is_same_party(party, &own));
        let whose = party.map(|party| format!(" for {party}"));
        find(document, field, text, counts).map_err(|failure| failure.with(|error| error.message.extend(whose)))
    };
    let version = handle.read(look).await?;
    handle.await_version(&version, wait_ms(None)).await.map(|()| version)
}

impl Named {
    fn read(write: &AttributeWrite) -> Option<Self> {
        serde_json::from_str(write.value).ok()
    }
}

/// The attributes of the versions with this name. Earlier releases let two have it, if their letters were encoded differently.
fn namesakes(document: &Document, name: &str) -> impl Iterator<Item = String> {
    let all = document.attributes(BY_NAME).map(|(attribute, _)| attribute);
    all.filter(move |attribute| is_same_name(&attribute[BY_NAME.len()..], name)).map(str::to_owned)
}

/// A version or a change, or else a name as the writes that `counts` accepts give it.
fn find(document: &Document, field: &str, text: &str, counts: impl Fn(&AttributeWrite) -> bool) -> Result<Version> {
    let writes = |attribute: String| Vec::from_iter(document.writes_of(&attribute).into_iter().filter(&counts));
    let versions = |writes: Vec<AttributeWrite>| Vec::from_iter(writes.iter().filter_map(version_in));
    let mut found = match text.split_once(':') {
        Some(("name", name)) => {
            let exact = versions(writes(format!("{BY_NAME}{name}")));
            if exact.is_empty() { versions(namesakes(document, name).flat_map(writes).collect()) } else { exact }
        }
        Some(("time", time)) => {
            let time = time.parse().map_or_else(|_| Time::Text(time.to_owned()), Time::Millis);
            let wrong = |_| Failure::bad("`time:` takes milliseconds since 1970, or a time like 2027-01-04T09:30:00Z");
            Vec::from_iter(document.version_by(parse_period(None, Some(&time)).map_err(wrong)?.1))
        }
        _ if text == "original" => Vec::from_iter(document.original()),
        _ if text == "received" && writes(RECEIVED.to_owned()).is_empty() => {
            versions(Vec::from_iter(sender::naming(document).filter(&counts)))
        }
        _ if text == "sent" || text == "received" => versions(document.standing(writes(format!("{ALL}{text}")))),
        _ => {
            let forms = "a version, `name:NAME`, `time:TIME`, `original`, `sent` or `received`";
            return parse_version(field, text).map_err(|_| Failure::bad(format!("`{field}` must be {forms}")));
        }
    };
    found.dedup();
    match &found[..] {
        [one] => Ok(one.clone()),
        [] => Err(Failure::new(Code::NotFound, format!("this document has no version `{text:.100}`"))),
        _ => {
            let message =
                format!("several versions became `{text:.100}` at once; name one by its `version` in the list");
            Err(Failure::new(Code::Ambiguous, message))
        }
    }
}

/// The past version that a request names, once this peer holds it.
pub async fn resolve(handle: &Handle, field: &str, text: &str) -> Result<Version> {
    resolve_for(handle, field, text, None).await
}

/// The version that a `{restore}` names. A retry on any peer must find the same one, so a name is read at `base`, and a
/// time will not do.
pub async fn resolve_at(handle: &Handle, text: &str, base: &Version, wait: u64) -> Result<Version> {
    if text.starts_with("time:") {
        return Err(Failure::bad("`restore` takes no time; read the document at that time, and send its `version`"));
    }
    let look = |document: &mut Document| {
        let is_at_base = |run| document.version_of(run).is_some_and(|it| document.includes(base, &it) == Ok(true));
        find(document, "restore", text, |write| is_at_base(write.run)).map_err(|failure| match failure.code() {
            Code::NotFound => failure.with(|error| error.message.push_str(" at `base`")),
            _ => failure,
        })
    };
    let version = handle.read(look).await?;
    handle.await_version(&version, wait).await.map(|()| version)
}

pub async fn name(handle: Handle, Body(request): Body<NameVersion>) -> Result<Reply<VersionNamed>> {
    let NameVersion { name, at, key, wait_ms } = request;
    check_name("name", &name)?;
    if name.trim().is_empty() {
        return Err(Failure::bad("`name` is empty"));
    }
    let (key, attribute) = (handle.caller.key(key.as_deref(), &("version", &name, &at))?, format!("{BY_NAME}{name}"));
    let _turn = handle.line_up(&retract_prose::name_key(&attribute)).await;
    let prepare = async {
        let version = handle.version_at(at.as_deref()).await?;
        if handle.read(|document| Ok(namesakes(document, &name).next().is_some())).await? {
            return Err(Failure::new(Code::Conflict, "a version has that name already"));
        }
        Ok((attribute.clone(), to_value(&Named { version: version.to_string(), to: None, from: None })))
    };
    let (change, saved) = handle.set_attribute((key, wait_ms), prepare).await?;
    let stored = |document: &mut Document| {
        Ok(document
            .attribute_in(change.run)
            .and_then(|(_, value)| Named::read(&AttributeWrite { run: change.run, value })))
    };
    let at = handle.read(stored).await?.map(|named| named.version).unwrap_or_default();
    Reply::created(saved, VersionNamed { name, at, version: Version::from(change).to_string(), saved })
}

/// The latest named first.
pub fn all(document: &Document) -> Vec<(RunId, NamedVersion)> {
    let describe = |attribute: &str, write: AttributeWrite| {
        let (Named { version, to, from }, by) = (Named::read(&write)?, document.signature(write.run)?);
        let name = attribute.strip_prefix(BY_NAME).unwrap_or(&attribute[ALL.len()..]).to_owned();
        Some((
            write.run,
            NamedVersion {
                name,
                version,
                author: by.author.clone(),
                created_ms: crate::views::started_ms(document, write.run),
                to,
                from,
            },
        ))
    };
    let named =
        |(attribute, _)| document.writes_of(attribute).into_iter().filter_map(move |it| describe(attribute, it));
    let mut all = Vec::from_iter(document.attributes(ALL).flat_map(named));
    all.sort_by_key(|(run, it)| std::cmp::Reverse((it.created_ms, *run)));
    // The first file came before all these, whenever its sender was named.
    let first = sender::naming(document).and_then(|write| describe(RECEIVED, write));
    let imported_ms = document.original().map(|it| crate::views::started_ms(document, it.heads()[0].run));
    all.extend(first.zip(imported_ms).map(|((run, it), created_ms)| (run, NamedVersion { created_ms, ..it })));
    all
}

/// The version that a run has named `sent` or `received`.
pub fn named_by(document: &Document, run: RunId, attribute: &str) -> Option<Version> {
    version_in(&AttributeWrite { run, value: document.attribute_of(run, attribute)? })
}

pub async fn list(handle: Handle, Params(page): Params<PlainPage>) -> Result<Reply<VersionList>> {
    let (limit, last) = handle.page_start(&page).await?;
    let list = handle.read(|document| {
        let mut all = all(document);
        all.drain(..all.iter().position(|(run, _)| Some(*run) == last).map_or(0, |at| at + 1));
        let next = all.get(limit).map(|_| all[limit - 1].0.to_string());
        Ok(VersionList { versions: all.into_iter().take(limit).map(|(_, it)| it).collect(), next })
    });
    Reply::ok(list.await?)
}
