//! A sweep's name, and its record: an empty document that nobody can open, which holds its sightings.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use retract_api::Code;
use retract_sync::{AuthorWork, DocId, MIN_REPLICAS, MatterId, Need, NewDocument, SweepKeys, attribute};
use retract_text::{AuthorKind, ChangeId, Document, Key};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::sighting::{Purpose, Scope, Sighting};
use crate::access::{Claims, Kind};
use crate::extract::{Caller, check_name, to_json, wait_ms};
use crate::failure::{Failure, Result};
use crate::{Api, rights};

/// Each starts a kind of packed text, and carries its format's version.
const NAME: &str = "s4";
const SPARING_NAME: &str = "u4";
const NARROWED_NAME: &str = "t4";
/// Comes before any of those, with the matter that the sweep is limited to.
const IN_MATTER: &str = "m";
const SIGHTING: &str = "r4";
const SCOPE: &str = "c2";
const PREVIEW: &str = "p2";
const QUESTION: &str = "q1";
/// Earlier releases selected by date. Of what they packed, only a name's start and whether a reviewer began it are read.
const EARLY_NAMES: [&str; 3] = ["s1", "s2", "s3"];
const EARLY_PREVIEW: &str = "p1";
const EARLY_SCOPE: &str = "scope";

/// Starts the name of each attribute of a record that holds a sighting.
const SIGHTINGS: &str = "sighting/";
/// The sweep's name, in a record that has been open: one that had no whole sighting.
const SWEEP: &str = "sweep";
/// Some 300,000 documents. One message must carry it.
const MOST_SIGHTING_BYTES: usize = 16 << 20;

fn pack(prefix: &str, value: &impl Serialize) -> String {
    format!("{prefix}{}", URL_SAFE_NO_PAD.encode(postcard::to_stdvec(value).expect("it is plain data")))
}

fn unpack<T: DeserializeOwned>(prefix: &str, text: &str) -> Option<T> {
    postcard::from_bytes(&URL_SAFE_NO_PAD.decode(text.strip_prefix(prefix)?).ok()?).ok()
}

/// Whether an early name or scope says that a reviewer began the sweep. In the third format, that is its last byte.
fn is_early_reviewers(text: &str) -> bool {
    let bytes = text.get(1..).and_then(|rest| URL_SAFE_NO_PAD.decode(rest.strip_prefix('3')?).ok());
    bytes.is_some_and(|bytes| bytes.last() == Some(&1))
}

pub fn pack_scope(scope: &Scope) -> String {
    pack(SCOPE, scope)
}

pub fn parse_scope(scope: &str) -> Result<Scope> {
    unpack(SCOPE, scope).ok_or_else(|| Failure::bad("`scope` must be one that a peer made"))
}

/// What a dry run hands out.
pub fn pack_preview(author: &str, sighting: &Sighting) -> String {
    pack(PREVIEW, &(author, sighting))
}

pub fn parse_preview(author: &str, preview: &str) -> Result<Sighting> {
    let early = || Some((unpack(EARLY_PREVIEW, preview)?, Sighting::blind()));
    let unpacked = unpack::<(String, Sighting)>(PREVIEW, preview)
        .or_else(early)
        .filter(|(of, _)| retract_prose::is_same_name(of, author));
    let wrong = || Failure::bad("`previewed` must be the `preview` of a dry run for the same author");
    unpacked.map(|(_, sighting)| Sighting { purpose: Purpose::Start, ..sighting }).ok_or_else(wrong)
}

/// What a reply that lists unsure work hands out.
pub fn pack_question(plan: &Plan, sighting: &Sighting) -> String {
    pack(QUESTION, &(plan.nonce, sighting))
}

pub fn parse_question(plan: &Plan, question: &str) -> Result<Sighting> {
    let unpacked = unpack::<([u8; 16], Sighting)>(QUESTION, question).filter(|(of, _)| *of == plan.nonce);
    unpacked.map(|(_, sighting)| sighting).ok_or_else(|| Failure::bad("`previewed` must be a `preview` of this sweep"))
}

/// A sweep's name is this, packed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    /// The same for a retry with the same key.
    pub nonce: [u8; 16],
    pub author: String,
    pub since_ms: u64,
    pub until_ms: u64,
    pub reason: String,
    /// A reviewer began it, so only reviewers go on with it or undo it. Its keys say so too, since anyone can make up a name.
    pub is_reviewers: bool,
    /// Its name's first letter says so.
    #[serde(skip)]
    pub spares_accepted: bool,
    /// So does this.
    #[serde(skip)]
    pub task: Option<String>,
    /// So does the start of its name.
    #[serde(skip)]
    pub matter: Option<MatterId>,
    /// The name that an earlier release gave it. Such a sweep may have no record.
    #[serde(skip)]
    pub early_name: Option<String>,
}

impl Plan {
    pub fn name(&self) -> String {
        let limit = self.matter.map(|matter| format!("{IN_MATTER}{matter}")).unwrap_or_default();
        let name = match &self.task {
            Some(task) => pack(NARROWED_NAME, &(self, self.spares_accepted, task)),
            None => pack(if self.spares_accepted { SPARING_NAME } else { NAME }, self),
        };
        self.early_name.clone().unwrap_or(limit + &name)
    }

    pub fn parse(name: &str) -> Result<Self> {
        let limit = name.strip_prefix(IN_MATTER).and_then(|rest| rest.split_at_checked(2 * size_of::<MatterId>()));
        let (matter, name) = limit.and_then(|(id, rest)| Some((Some(id.parse().ok()?), rest))).unwrap_or((None, name));
        let early = |(nonce, author, since_ms, until_ms, _, reason): (_, _, _, _, u64, _)| {
            let (is_reviewers, early_name) = (is_early_reviewers(name), Some(name.to_owned()));
            Self {
                nonce,
                author,
                since_ms,
                until_ms,
                reason,
                is_reviewers,
                spares_accepted: false,
                task: None,
                matter,
                early_name,
            }
        };
        let sparing = || unpack(SPARING_NAME, name).map(|plan| Self { spares_accepted: true, ..plan });
        let narrowed = |(plan, spares_accepted, task)| Self { spares_accepted, task: Some(task), ..plan };
        let plan = unpack(NAME, name)
            .or_else(|| unpack(NARROWED_NAME, name).map(narrowed))
            .or_else(sparing)
            .or_else(|| EARLY_NAMES.iter().find_map(|it| unpack(it, name)).map(early));
        let plan = plan.ok_or_else(|| Failure::new(Code::NotFound, "no such sweep"))?;
        check_name("author", &plan.author)?;
        check_name("reason", &plan.reason).map(|()| Self { matter, ..plan })
    }

    /// Of an open record. Also gives whoever began the sweep, as a caller who may read no document.
    pub(super) fn in_record(record: &Document) -> Option<(Self, Caller)> {
        let write = record.writes_of(SWEEP).pop()?;
        let by = record.signature(write.run)?;
        let kind = if by.kind == AuthorKind::Agent { Kind::Agent } else { Kind::Person };
        let claims = Claims { docs: Some(Vec::new()), ..Claims::issue(&by.author, kind, 0, 0) };
        Some((Self::parse(write.value).ok()?, Caller::new(claims.into())))
    }

    /// For all but a look.
    pub fn require_steering(&self, caller: &Caller) -> Result<()> {
        if self.is_reviewers && !rights::is_reviewer(caller) {
            return Err(Failure::new(
                Code::Forbidden,
                "an agent may not resume or undo a reviewer's sweep; ask a person",
            ));
        }
        Ok(())
    }

    pub fn keys(&self) -> SweepKeys {
        let content = String::from_utf8(to_json(&(&self.author, self.since_ms, self.until_ms))).expect("JSON is UTF-8");
        let content = content + self.task.as_deref().unwrap_or_default();
        SweepKeys { name: URL_SAFE_NO_PAD.encode(self.nonce) + if self.is_reviewers { "!" } else { "" }, content }
    }

    /// Hashed again, since a caller's own key for a new document could be the one that the nonce was made from.
    pub fn record(&self) -> DocId {
        DocId::for_key("", &URL_SAFE_NO_PAD.encode(self.nonce))
    }

    /// All that it might select.
    pub fn work(&self) -> AuthorWork {
        AuthorWork {
            author: self.author.clone(),
            since_ms: self.since_ms,
            until_ms: self.until_ms,
            spares_accepted: self.spares_accepted,
            task: self.task.clone(),
        }
    }

    async fn create_record(
        &self,
        api: &Api,
        caller: &Caller,
        key: Option<Key>,
        wait: u64,
    ) -> Result<Result<(), retract_sync::Error>> {
        // Servers take a document from a laptop only if its owner is listed.
        let (replicas, access) = (MIN_REPLICAS as u8, vec![attribute::RECORD.to_owned(), caller.author().to_owned()]);
        let content = NewDocument { title: String::new(), text: String::new(), replicas, access, ..Default::default() };
        let create = Need::Create { doc: self.record(), content, writer: caller.writer(), key };
        Ok(api.core.request_as(&caller.0, create, wait, false).await?.map(drop))
    }

    /// Makes the record unless an earlier try has, and gives the sightings that this peer finds in it. With them comes whether
    /// the first release made it, whose records hold no scope.
    pub(super) async fn begin(
        &mut self,
        api: &Api,
        caller: &Caller,
        [key, first_releases_key]: [Option<Key>; 2],
        wait: u64,
    ) -> Result<(Option<Vec<Sighting>>, bool)> {
        let created = self.create_record(api, caller, key, wait).await?;
        let is_reused = matches!(created, Err(retract_sync::Error::Text(retract_text::Error::KeyReused)));
        let is_first_releases = is_reused && first_releases_key.is_some();
        if is_first_releases {
            self.create_record(api, caller, first_releases_key, wait).await??;
        } else {
            created?;
        }
        let (sightings, is_reviewers) =
            api.core.with(|node, now| node.read(now, self.record(), |record| recorded(record)))?.unzip();
        self.is_reviewers = is_reviewers.unwrap_or(self.is_reviewers && !is_first_releases);
        Ok((sightings, is_first_releases))
    }

    /// Adds a later sighting to a record that has been read.
    pub(super) async fn add(&self, api: &Api, caller: &Caller, sighting: &Sighting, wait: u64) -> Result<ChangeId> {
        if self.open_record(api).await.is_err_and(|failure| failure.code() == Code::NotFound) {
            self.create_record(api, caller, None, wait).await??;
        }
        self.write(api, caller, sighting)
    }

    /// A change of its own, since two tries must build the same first change.
    pub(super) fn write(&self, api: &Api, caller: &Caller, sighting: &Sighting) -> Result<ChangeId> {
        let stored = pack(SIGHTING, &(sighting, self.is_reviewers));
        if stored.len() > MOST_SIGHTING_BYTES {
            return Err(Failure::new(
                Code::TooLarge,
                "that author has worked in too many documents; give a later `since`",
            ));
        }
        Ok(api.core.with(|node, now| {
            let signature = node.sign(now, &caller.writer(), "");
            node.write(now, self.record(), |record| {
                let name = format!("{SIGHTINGS}{:08}/{:016x}", record.attributes(SIGHTINGS).count(), signature.nonce);
                let (sweep, mut attributes) = (self.name(), vec![(&name[..], &stored[..])]);
                match (sighting.purpose == Purpose::Start, sighting.is_whole()) {
                    (true, false) => attributes.extend([(SWEEP, &sweep[..]), (attribute::TITLE, "open")]),
                    (false, true) => attributes.push((attribute::TITLE, "")),
                    _ => {}
                }
                record.set_attributes(&attributes, &signature, None)
            })
        })?)
    }

    /// This peer's copy will do while the record's homes are out of reach. At worst, it lacks an answer.
    async fn open_record(&self, api: &Api) -> Result<()> {
        let open = async |stale| api.core.request(Need::Open { doc: self.record(), stale }, wait_ms(None)).await;
        match open(false).await {
            Ok(_) => Ok(()),
            Err(retract_sync::Error::NoSuchDocument) => Err(unrecorded()),
            Err(error) => open(true).await.map(drop).or(Err(error.into())),
        }
    }

    /// Oldest first.
    pub(super) async fn sightings(&self, api: &Api) -> Result<Vec<Sighting>> {
        let found = match self.open_record(api).await {
            Err(failure) if failure.code() == Code::NotFound => None,
            opened => {
                opened?;
                api.core.with(|node, now| node.read(now, self.record(), |record| recorded(record)))?
            }
        };
        match found {
            Some((sightings, _)) => Ok(sightings),
            None => self.early_name.as_ref().map(|_| vec![Sighting::blind()]).ok_or_else(unrecorded),
        }
    }
}

/// The sightings, and whether a reviewer began the sweep. One that began under an earlier release saw nothing for sure.
fn recorded(record: &Document) -> Option<(Vec<Sighting>, bool)> {
    let stored = record.attributes(SIGHTINGS).filter_map(|(_, stored)| unpack::<(Sighting, bool)>(SIGHTING, stored));
    let early = record.attribute(EARLY_SCOPE).map(|scope| (Sighting::blind(), is_early_reviewers(scope)));
    let (mut sightings, by_reviewer): (Vec<_>, Vec<_>) = early.into_iter().chain(stored).unzip();
    let is_reviewers = *by_reviewer.first()?;
    if sightings.iter().all(|it| it.purpose != Purpose::Start) {
        sightings.insert(0, Sighting::blind());
    }
    Some((sightings, is_reviewers))
}

fn unrecorded() -> Failure {
    Failure::new(Code::NotFound, "this peer finds no record of what that sweep selects; ask a server, or start another")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Peers gave these names, before and after names said who began the sweep.
    const FIRST: &str = "s1c-2gIv9YYi45xMTs0DYecwNib3QA____________AavJ_N2uNAN3aHk";
    const THIRD: &str =
        "s3zyi9dceO5OulcfSe06_I-wNib3QA____________AYLAnKuvNA1BIGJhZCByZWxlYXNlAU9LJEJvhLRDsqmVAoLAnKuvNAAAAAABAQE";

    #[test]
    fn an_early_name_finds_its_reverts() {
        let content = format!("[\"bot\",0,{}]", u64::MAX);
        for (name, reason, key) in
            [(FIRST, "why", "c-2gIv9YYi45xMTs0DYecw"), (THIRD, "A bad release", "zyi9dceO5OulcfSe06_I-w!")]
        {
            let plan = Plan::parse(name).ok().unwrap();
            assert_eq!(
                (&plan.author[..], &plan.reason[..], plan.since_ms, plan.until_ms),
                ("bot", reason, 0, u64::MAX)
            );
            assert_eq!(plan.name(), name);
            assert_eq!(plan.keys().of(0), Key::new("", &format!("sweep revert {key}"), content.as_bytes()));
        }
    }
}
