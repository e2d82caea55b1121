//! What a sweep selects. That is settled when it starts, so that a retry or a resumption spares later work.

use std::collections::{BTreeMap, BTreeSet};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use retract_api::{Code, SweptDoc};
use retract_sync::{
    AuthorWork, CLOCK_SLACK_MS, DocId, Ledger, Listing, MIN_REPLICAS, Need, NewDocument, PeerId, SweepKeys, attribute,
};
use retract_text::{ChangeId, Document, Key, RevertInfo, RunId, Signature, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::clocks::{Clocks, Order, Start};
use crate::docs::Found;
use crate::extract::{Caller, check_name, parse_doc, parse_run, to_json, wait_ms};
use crate::failure::{Failure, Result};
use crate::handle::written;
use crate::{Api, rights};

/// Each starts a kind of packed text, and carries its format's version.
const NAME: &str = "s3";
const SCOPE: &str = "r3";
/// These have a [`Plan`] alone, and what follows it no longer counts.
const EARLY_NAMES: [&str; 2] = ["s1", "s2"];
/// Likewise for an [`EarlyScope`].
const EARLY_SCOPES: [&str; 2] = ["r1", "r2"];
const CUT: &str = "c1";
const PREVIEW: &str = "p1";

/// A record names no more of the clocks that are behind the median.
const MOST_SLOW_CLOCKS: usize = 64;

/// The attribute of a sweep's record that holds its scope.
const RECORDED_SCOPE: &str = "scope";

fn pack(prefix: &str, value: &impl Serialize) -> String {
    format!("{prefix}{}", URL_SAFE_NO_PAD.encode(postcard::to_stdvec(value).expect("it is plain data")))
}

fn unpack<T: DeserializeOwned>(prefix: &str, text: &str) -> Option<T> {
    postcard::from_bytes(&URL_SAFE_NO_PAD.decode(text.strip_prefix(prefix)?).ok()?).ok()
}

/// Which of the author's work in one document existed when the sweep began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Bound {
    Until(u64),
    /// The runs and reverts that a preview listed.
    Only(Vec<String>),
    /// Both. Only an earlier release's records have it.
    UntilAnd(u64, Vec<String>),
    Cut(Cut),
}

/// A bound that allows for clocks that disagree, by which later work can be dated before earlier work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cut {
    /// What is earlier by these is within the bound. They are worked out for each pass.
    clocks: Option<Clocks>,
    /// So is all that the copies held.
    seen: Version,
    /// None of that is dated later.
    latest_ms: u64,
}

impl Cut {
    fn of(listing: &Listing, floor_ms: u64) -> Self {
        Self { clocks: None, seen: listing.seen.clone(), latest_ms: listing.author_ms.max(floor_ms) }
    }

    pub fn pack(&self) -> String {
        pack(CUT, self)
    }

    pub fn parse(cut: &str) -> Result<Self> {
        unpack(CUT, cut).ok_or_else(|| Failure::bad("`cut` must be one that a peer made"))
    }

    /// An author's runs and reverts that began in this order with the sweep. A copy that lacks some of `seen` cannot tell
    /// for those that are dated ahead, and leaving some behind would be the worse mistake.
    pub fn select(&self, document: &Document, author: &str, ledger: &Ledger, wanted: Order) -> BTreeSet<RunId> {
        let was_seen = |run: RunId, begun: &Signature| {
            begun.time_ms <= self.latest_ms && document.has_begun_in(&self.seen, run) != Ok(false)
        };
        let by_date = |begun: &Signature| self.clocks.as_ref().map_or(Order::Later, |it| it.order(begun, ledger));
        let order = |run: RunId, begun: &Signature| match by_date(begun) {
            order if order == Order::Earlier || !was_seen(run, begun) => order,
            _ => Order::Earlier,
        };
        let reverts = document.reverts().filter_map(|revert| Some((revert, document.signature(revert)?)));
        let theirs = document.runs().chain(reverts).filter(|(_, begun)| begun.author == author);
        let spared = self.restored_since(document, author, ledger);
        theirs
            .filter(|(run, begun)| !spared.contains(run) && order(*run, begun) == wanted)
            .map(|(run, _)| run)
            .collect()
    }

    /// A later undo is someone's decision, which stands. But an author does not escape by reverting a run and undoing that.
    fn restored_since(&self, document: &Document, author: &str, ledger: &Ledger) -> BTreeSet<RunId> {
        let is_later = |step: RunId| {
            self.clocks.as_ref().zip(document.signature(step)).is_some_and(|(clocks, begun)| {
                clocks.is_surely_later(begun, ledger) && document.has_begun_in(&self.seen, step) != Ok(true)
            })
        };
        let is_decision = |undo: &RevertInfo| {
            let is_own_doing = undo.signature.author == author && undo.undoes.is_none_or(is_later);
            undo.whole && !undo.takes_back && !is_own_doing
        };
        let undos = document.reverts().filter(|&step| document.undone_by_undo(step).is_some() && is_later(step));
        let runs = undos.filter_map(|undo| document.revert_info(undo)).filter(is_decision).flat_map(|undo| undo.runs);
        runs.filter(|&run| !document.is_taken_back(run)).collect()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scope {
    docs: BTreeMap<DocId, Bound>,
    /// The bound in every other document. `None` leaves them alone.
    elsewhere_ms: Option<u64>,
    /// What the clocks read that were behind the median, if a server was silent.
    #[serde(skip)]
    slow_clocks: Vec<(PeerId, u64)>,
    /// Goes with `elsewhere_ms`.
    #[serde(skip)]
    start: Option<Start>,
}

impl Scope {
    pub fn until(time_ms: u64) -> Self {
        Self { docs: BTreeMap::new(), elsewhere_ms: Some(time_ms), slow_clocks: Vec::new(), start: None }
    }

    /// All that the author has done so far, whatever the clocks say. Work that is dated after the sweep's start is in the
    /// versions that were listed.
    pub fn so_far(found: &Found) -> Self {
        let start = Start::of(found);
        let floor_ms = start.map_or(found.clock_ms, |start| start.floor_ms());
        let is_slow = |behind_ms: i64| behind_ms > CLOCK_SLACK_MS.cast_signed() && !found.unreachable.is_empty();
        let slow = found.clocks.iter().filter(|clock| is_slow(clock.behind_ms)).take(MOST_SLOW_CLOCKS);
        let slow_clocks = Vec::from_iter(slow.map(|clock| (clock.peer, clock.reading.unix_ms)));
        let earliest_ms = slow_clocks.iter().map(|(_, read_ms)| *read_ms).fold(floor_ms, u64::min);
        let later = found.docs.iter().filter(|(_, listing)| listing.author_ms > earliest_ms);
        let docs = later.map(|(doc, listing)| (*doc, Bound::Cut(Cut::of(listing, floor_ms)))).collect();
        Self { docs, elsewhere_ms: Some(floor_ms), slow_clocks, start }
    }

    /// For the pass that has settled the scope: whatever it found is earlier, so no note can be wrong about that.
    pub fn with_all_of(mut self, found: &Found) -> Self {
        let cuts = self.elsewhere_ms.into_iter().flat_map(|floor_ms| {
            found.docs.iter().map(move |(doc, listing)| (*doc, Bound::Cut(Cut::of(listing, floor_ms))))
        });
        self.docs.extend(cuts);
        self
    }

    pub fn clocks(&self, ledger: &Ledger) -> Option<Clocks> {
        Some(self.start?.look_back(ledger, &self.slow_clocks))
    }

    pub fn starts_as(&self, other: &Self) -> bool {
        self.start.is_some() && self.start == other.start
    }

    /// What a dry run hands out, for [`Scope::previewed`].
    pub fn preview(author: &str, docs: &[SweptDoc]) -> String {
        let listed = |it: &SweptDoc| {
            Some((parse_doc(&it.doc).ok()?, Bound::Only([&it.runs[..], &it.lifts, &it.relies_on].concat())))
        };
        let docs = docs.iter().filter_map(listed).collect();
        pack(PREVIEW, &(author, Self { docs, elsewhere_ms: None, slow_clocks: Vec::new(), start: None }))
    }

    pub fn previewed(author: &str, preview: &str) -> Result<Self> {
        let unpacked = unpack::<(String, Self)>(PREVIEW, preview).filter(|(previewed, _)| previewed == author);
        let wrong = || Failure::bad("`previewed` must be the `preview` of a dry run for the same author");
        unpacked.map(|(_, scope)| scope).ok_or_else(wrong)
    }

    pub fn bound(&self, doc: DocId, clocks: &Option<Clocks>) -> Option<Bound> {
        Some(match self.docs.get(&doc).cloned().or(self.elsewhere_ms.map(Bound::Until))? {
            Bound::Cut(cut) => Bound::Cut(Cut { clocks: clocks.clone(), ..cut }),
            Bound::Until(_) if clocks.is_some() => {
                Bound::Cut(Cut { clocks: clocks.clone(), seen: Version::default(), latest_ms: 0 })
            }
            bound => bound,
        })
    }

    /// The one time that says it all, if there is one.
    fn as_time(&self) -> Option<u64> {
        self.elsewhere_ms.filter(|_| self.docs.is_empty() && self.slow_clocks.is_empty())
    }
}

/// A sweep's name is this, packed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    /// The same for a retry with the same key.
    pub nonce: [u8; 16],
    pub author: String,
    pub since_ms: u64,
    pub until_ms: u64,
    /// The scope, as a time. Zero where it takes more to say, and is in the sweep's record.
    pub began_ms: u64,
    pub reason: String,
    /// Goes with `began_ms`.
    #[serde(skip)]
    pub start: Option<Start>,
    /// A reviewer began it, so only reviewers go on with it or undo it. Its keys say so too, since anyone can make up a name.
    #[serde(skip)]
    pub is_reviewers: bool,
}

impl Plan {
    pub fn name(&self) -> String {
        match (self.start, self.is_reviewers) {
            (None, false) => pack(EARLY_NAMES[0], self),
            rest => pack(NAME, &(self, rest)),
        }
    }

    pub fn parse(name: &str) -> Result<Self> {
        let plan = unpack(NAME, name).map(|(plan, (start, is_reviewers))| Self { start, is_reviewers, ..plan });
        let plan = plan.or_else(|| EARLY_NAMES.iter().find_map(|prefix| unpack(prefix, name)));
        let plan = plan.ok_or_else(|| Failure::new(Code::NotFound, "no such sweep"))?;
        check_name("author", &plan.author)?;
        check_name("reason", &plan.reason).map(|()| plan)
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
        SweepKeys { name: URL_SAFE_NO_PAD.encode(self.nonce) + if self.is_reviewers { "!" } else { "" }, content }
    }

    /// Hashed again, since a caller's own key for a new document could be the one that the nonce was made from.
    pub fn record(&self) -> DocId {
        DocId::for_key("", &URL_SAFE_NO_PAD.encode(self.nonce))
    }

    /// For [`Bound::UntilAnd`], only what it lists. For a [`Cut`], all that it might select.
    pub fn work(&self, bound: &Bound) -> Result<AuthorWork> {
        let (until_ms, only) = match bound {
            Bound::Until(time_ms) => (self.until_ms.min(*time_ms), None),
            Bound::Cut(_) => (self.until_ms, None),
            Bound::Only(ids) | Bound::UntilAnd(_, ids) => {
                (self.until_ms, Some(ids.iter().map(|id| parse_run(id)).collect::<Result<BTreeSet<_>>>()?))
            }
        };
        Ok(AuthorWork { author: self.author.clone(), since_ms: self.since_ms, until_ms, only })
    }

    /// Settles the scope, which for a retry is that of the first try. Also gives the record's last change, if the key
    /// or the scope needs a record. That is an empty document that nobody can open, and so is kept like any other.
    pub(super) async fn settle(
        &mut self,
        api: &Api,
        caller: &Caller,
        scope: Scope,
        [key, first_releases_key]: [Option<Key>; 2],
        wait: u64,
    ) -> Result<(Scope, Option<ChangeId>)> {
        if let (Some(time_ms), None) = (scope.as_time(), key) {
            (self.began_ms, self.start) = (time_ms, scope.start);
            return Ok((scope, None));
        }
        // Servers take a document from a laptop only if its owner is listed.
        let (replicas, access) = (MIN_REPLICAS as u8, vec![attribute::RECORD.to_owned(), caller.author().to_owned()]);
        let content = NewDocument { title: String::new(), text: String::new(), replicas, access };
        let doc = self.record();
        let create = async |key| {
            let create = Need::Create { doc, content: content.clone(), writer: caller.writer(), key };
            api.core.request_as(&caller.0, create, wait, false).await
        };
        match create(key).await? {
            Err(retract_sync::Error::Text(retract_text::Error::KeyReused)) if first_releases_key.is_some() => {
                // Its record holds no scope. The sweep took all the runs begun until the record was made.
                let change = written(create(first_releases_key).await??);
                let import = api.core.with(|node, now| node.read(now, doc, |record| record.run(change.run)))?;
                self.is_reviewers = false;
                self.began_ms = import.and_then(|import| import.closed_ms).ok_or_else(unrecorded)?;
                return Ok((Scope::until(self.began_ms), Some(change)));
            }
            created => drop(created?),
        }
        // The scope is a change of its own, since two tries must build the same first change.
        let (stored, once) = (
            pack(SCOPE, &(&scope, &scope.slow_clocks, scope.start, self.is_reviewers)),
            Some(Key::new("", RECORDED_SCOPE, &[])),
        );
        let (change, (scope, is_reviewers)) = api.core.with(|node, now| {
            let signature = node.sign(now, &caller.writer(), "");
            let write = |record: &mut Document| record.set_attributes(&[(RECORDED_SCOPE, &stored)], &signature, once);
            Ok::<_, Failure>((node.write(now, doc, write)?, node.read(now, doc, |record| recorded(record))??))
        })?;
        self.is_reviewers = is_reviewers;
        (self.began_ms, self.start) = scope.as_time().map_or((0, None), |time_ms| (time_ms, scope.start));
        Ok((scope, Some(change)))
    }

    pub(super) async fn scope(&self, api: &Api) -> Result<Scope> {
        if self.began_ms > 0 {
            return Ok(Scope { start: self.start, ..Scope::until(self.began_ms) });
        }
        let doc = self.record();
        let read = async |stale| match api.core.request(Need::Open { doc, stale }, wait_ms(None)).await {
            Err(retract_sync::Error::NoSuchDocument) => Err(unrecorded()),
            Err(error) => Err(error.into()),
            Ok(_) => api.core.with(|node, now| node.read(now, doc, |record| Ok(recorded(record)?.0)))?,
        };
        // A scope is written once, so this peer's copy will do while the record's homes are out of reach.
        match read(false).await {
            Err(failure) if failure.code() != Code::NotFound => read(true).await.or(Err(failure)),
            scope => scope,
        }
    }
}

/// A [`Bound`] as it was first recorded. The four bytes are zero.
#[derive(Deserialize)]
enum EarlyBound {
    Until(u64),
    Only(Vec<String>),
    UntilAnd(u64, Vec<String>),
    Cut(#[allow(dead_code)] [u8; 4], Version, u64),
}

#[derive(Deserialize)]
struct EarlyScope(BTreeMap<DocId, EarlyBound>, Option<u64>);

impl From<EarlyScope> for Scope {
    fn from(EarlyScope(docs, elsewhere_ms): EarlyScope) -> Self {
        let bound = |early| match early {
            EarlyBound::Until(time_ms) => Bound::Until(time_ms),
            EarlyBound::Only(ids) => Bound::Only(ids),
            EarlyBound::UntilAnd(time_ms, ids) => Bound::UntilAnd(time_ms, ids),
            EarlyBound::Cut(_, seen, latest_ms) => Bound::Cut(Cut { clocks: None, seen, latest_ms }),
        };
        let has_cuts = docs.values().any(|early| matches!(early, EarlyBound::Cut(..)));
        let (docs, start) =
            (docs.into_iter().map(|(doc, early)| (doc, bound(early))), elsewhere_ms.filter(|_| has_cuts));
        Self { docs: docs.collect(), elsewhere_ms, slow_clocks: Vec::new(), start: start.map(Start::at) }
    }
}

/// The scope, and whether a reviewer began the sweep.
fn recorded(record: &Document) -> Result<(Scope, bool)> {
    let stored = record.attribute(RECORDED_SCOPE).ok_or_else(unrecorded)?;
    let scope = unpack(SCOPE, stored)
        .map(|(scope, slow_clocks, start, is_reviewers)| (Scope { slow_clocks, start, ..scope }, is_reviewers));
    let early = || EARLY_SCOPES.iter().find_map(|prefix| unpack::<EarlyScope>(prefix, stored));
    scope.or_else(|| Some((early()?.into(), false))).ok_or_else(unrecorded)
}

fn unrecorded() -> Failure {
    Failure::new(Code::NotFound, "this peer finds no record of what that sweep selects; ask a server, or start another")
}

#[cfg(test)]
mod tests {
    use retract_text::AuthorKind;

    use super::*;

    /// A peer gave this name, before names said who began the sweep.
    const EARLY: &str = "s1c-2gIv9YYi45xMTs0DYecwNib3QA____________AavJ_N2uNAN3aHk";

    #[test]
    fn an_early_name_selects_the_same_and_finds_its_reverts() {
        let plain = Plan::parse(EARLY).ok().unwrap();
        let witness = (PeerId(7), plain.began_ms, 9u64, -5i64, true, 100u64);
        for plan in [&plain, &Plan::parse(&pack("s2", &(&plain, witness))).ok().unwrap()] {
            assert_eq!((&plan.author[..], &plan.reason[..], plan.since_ms, plan.until_ms), ("bot", "why", 0, u64::MAX));
            assert_eq!((plan.began_ms, plan.is_reviewers, plan.name()), (1_799_251_502_251, false, EARLY.to_owned()));
            let content = format!("[\"bot\",0,{}]", u64::MAX);
            assert_eq!(plan.keys().of(0), Key::new("", "sweep revert c-2gIv9YYi45xMTs0DYecw", content.as_bytes()));
        }
    }

    #[test]
    fn an_early_record_gives_its_bounds() {
        let (mut record, [cut, other]) = (Document::new(), ["cut", "other"].map(|key| DocId::for_key("", key)));
        let (author, kind, label, origin) = ("ada".to_owned(), AuthorKind::Person, String::new(), String::new());
        let signature = Signature { author, kind, label, origin, time_ms: 1, nonce: 0, automatic: false, token: None };
        record.create(&signature, "", &[], None).unwrap();
        let version = record.version();
        // The fourth kind of bound, with clocks that say nothing.
        let scope = (BTreeMap::from([(cut, (3u32, [0u8; 4], &version, 900u64))]), Some(500u64));
        for stored in [pack("r1", &scope), pack("r2", &(&scope, vec![(PeerId(7), 400u64)], None::<()>))] {
            record.set_attributes(&[(RECORDED_SCOPE, &stored)], &signature, None).unwrap();
            let (scope, is_reviewers) = recorded(&record).ok().unwrap();
            assert!(
                matches!(scope.bound(cut, &None), Some(Bound::Cut(it)) if it.seen == version && it.latest_ms == 900)
            );
            assert!(matches!(scope.bound(other, &None), Some(Bound::Until(500))) && !is_reviewers);
        }
    }
}
