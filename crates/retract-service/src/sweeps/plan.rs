//! What a sweep selects. That is settled when it starts, so that a retry or a resumption spares later work.

use std::collections::{BTreeMap, BTreeSet};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use retract_api::{Code, SweptDoc};
use retract_sync::{AuthorWork, DocId, MIN_REPLICAS, Need, NewDocument, PeerId, attribute};
use retract_text::{ChangeId, Document, Key, RunId, Signature, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::clocks::{Clocks, Order, Witness};
use crate::Api;
use crate::docs::Found;
use crate::extract::{Caller, check_name, parse_doc, parse_run, to_json, wait_ms};
use crate::failure::{Failure, Result};
use crate::handle::written;

/// Each starts a kind of packed text, and carries its format's version.
const NAME: &str = "s1";
const NAME_WITH_WITNESS: &str = "s2";
const SCOPE: &str = "r2";
const SCOPE_WITHOUT_CLOCKS: &str = "r1";
const CUT: &str = "c1";
const PREVIEW: &str = "p1";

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

/// A bound for clocks that disagree, so that later work can be dated before earlier work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cut {
    /// What is earlier by these is within the bound. They are worked out for each pass.
    clocks: Clocks,
    /// So is all that the copies held.
    seen: Version,
    /// None of that is dated later.
    latest_ms: u64,
}

impl Cut {
    pub fn pack(&self) -> String {
        pack(CUT, self)
    }

    pub fn parse(cut: &str) -> Result<Self> {
        unpack(CUT, cut).ok_or_else(|| Failure::bad("`cut` must be one that a peer made"))
    }

    /// An author's runs and reverts that began in this order with the sweep. A copy that lacks some of `seen` cannot tell
    /// for those that are dated ahead, and leaving some behind would be the worse mistake.
    pub fn select(&self, document: &Document, author: &str, wanted: Order) -> BTreeSet<RunId> {
        let was_seen = |run: RunId, begun: &Signature| {
            begun.time_ms <= self.latest_ms && document.has_begun_in(&self.seen, run) != Ok(false)
        };
        let order = |run: RunId, begun: &Signature| match self.clocks.order(begun) {
            order if order == Order::Earlier || !was_seen(run, begun) => order,
            _ => Order::Earlier,
        };
        let reverts = document.reverts().filter_map(|revert| Some((revert, document.signature(revert)?)));
        let theirs = document.runs().chain(reverts).filter(|(_, begun)| begun.author == author);
        theirs.filter(|(run, begun)| order(*run, begun) == wanted).map(|(run, _)| run).collect()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scope {
    docs: BTreeMap<DocId, Bound>,
    /// The bound in every other document. `None` leaves them alone.
    elsewhere_ms: Option<u64>,
    /// What the clocks that may have been slow read.
    #[serde(skip)]
    slow_clocks: Vec<(PeerId, u64)>,
    /// If a server was silent.
    #[serde(skip)]
    witness: Option<Witness>,
}

impl Scope {
    pub fn until(time_ms: u64) -> Self {
        Self { docs: BTreeMap::new(), elsewhere_ms: Some(time_ms), slow_clocks: Vec::new(), witness: None }
    }

    /// All that the author has done so far, whatever the clocks say. Nothing begun from now on is stamped before the
    /// slowest of them, and work that a faster one has stamped later than that is in the versions that were listed.
    pub fn so_far(found: &Found) -> Self {
        // Where peers are silent, so are their versions, and leaving work behind would be the worse mistake.
        let (floor_ms, slow_clocks) = if found.unreachable.is_empty() {
            (found.slowest_clock_ms, Vec::new())
        } else {
            (found.clock_ms, found.slow_clocks.iter().map(|clock| (clock.peer, clock.read_ms)).collect())
        };
        let earliest_ms = slow_clocks.iter().map(|(_, read_ms)| *read_ms).fold(floor_ms, u64::min);
        let later = found.docs.iter().filter(|(_, listing)| listing.author_ms > earliest_ms).map(|(doc, listing)| {
            let (seen, latest_ms) = (listing.seen.clone(), listing.author_ms.max(floor_ms));
            (*doc, Bound::Cut(Cut { clocks: Clocks::default(), seen, latest_ms }))
        });
        let witness = Witness::choose(found).filter(|_| !found.unreachable.is_empty());
        Self { docs: later.collect(), elsewhere_ms: Some(floor_ms), slow_clocks, witness }
    }

    /// The servers that were silent when the sweep began may have been ahead of all that answered, or behind.
    pub fn clocks(&self, found: &Found) -> Clocks {
        let (floor_ms, recorded) = (self.elsewhere_ms.unwrap_or(0), &self.slow_clocks);
        self.witness.map_or_else(|| Clocks::at(floor_ms, recorded), |it| it.look_back(found, floor_ms, recorded))
    }

    /// What a dry run hands out, for [`Scope::previewed`].
    pub fn preview(author: &str, docs: &[SweptDoc]) -> String {
        let listed = |it: &SweptDoc| Some((parse_doc(&it.doc).ok()?, Bound::Only([&it.runs[..], &it.lifts].concat())));
        let docs = docs.iter().filter_map(listed).collect();
        pack(PREVIEW, &(author, Self { docs, elsewhere_ms: None, slow_clocks: Vec::new(), witness: None }))
    }

    pub fn previewed(author: &str, preview: &str) -> Result<Self> {
        let unpacked = unpack::<(String, Self)>(PREVIEW, preview).filter(|(previewed, _)| previewed == author);
        let wrong = || Failure::bad("`previewed` must be the `preview` of a dry run for the same author");
        unpacked.map(|(_, scope)| scope).ok_or_else(wrong)
    }

    pub fn bound(&self, doc: DocId, clocks: &Clocks) -> Option<Bound> {
        Some(match self.docs.get(&doc).cloned().or(self.elsewhere_ms.map(Bound::Until))? {
            Bound::Cut(cut) => Bound::Cut(Cut { clocks: clocks.clone(), ..cut }),
            Bound::Until(_) if *clocks != Clocks::at(self.elsewhere_ms.unwrap_or(0), &[]) => {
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
    pub witness: Option<Witness>,
}

impl Plan {
    pub fn name(&self) -> String {
        self.witness.map_or_else(|| pack(NAME, self), |witness| pack(NAME_WITH_WITNESS, &(self, witness)))
    }

    pub fn parse(name: &str) -> Result<Self> {
        let plan = unpack(NAME_WITH_WITNESS, name).map(|(plan, witness)| Self { witness: Some(witness), ..plan });
        let plan = plan.or_else(|| unpack(NAME, name)).ok_or_else(|| Failure::new(Code::NotFound, "no such sweep"))?;
        check_name("author", &plan.author)?;
        check_name("reason", &plan.reason).map(|()| plan)
    }

    /// Of a part of its work in each document. Under no author's name, so that any reviewer's resumption finds it done.
    pub fn key(&self, part: usize) -> Key {
        let suffix = if part == 0 { String::new() } else { format!(" {part}") };
        let name = format!("sweep revert {}{suffix}", URL_SAFE_NO_PAD.encode(self.nonce));
        Key::new("", &name, &to_json(&(&self.author, self.since_ms, self.until_ms)))
    }

    /// Of the empty change by which an undo stops the sweep in a document that it has yet to reach.
    pub fn called_off(&self) -> Key {
        self.key(u32::MAX as usize)
    }

    /// Hashed again, since a caller's own key for a new document could be the one that the nonce was made from.
    pub fn record(&self) -> DocId {
        DocId::for_key("", &URL_SAFE_NO_PAD.encode(self.nonce))
    }

    /// For [`Bound::UntilAnd`], only what it lists. For a [`Cut`], all that it might select.
    pub fn work(&self, bound: &Bound) -> Result<AuthorWork> {
        let (until_ms, only) = match bound {
            Bound::Until(time_ms) => (self.until_ms.min(*time_ms), None),
            Bound::Cut(cut) => (self.until_ms.min(cut.latest_ms.max(cut.clocks.latest_ms())), None),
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
            (self.began_ms, self.witness) = (time_ms, scope.witness);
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
                self.began_ms = import.and_then(|import| import.closed_ms).ok_or_else(unrecorded)?;
                return Ok((Scope::until(self.began_ms), Some(change)));
            }
            created => drop(created?),
        }
        // The scope is a change of its own, since two tries must build the same first change.
        let (stored, once) =
            (pack(SCOPE, &(&scope, &scope.slow_clocks, scope.witness)), Some(Key::new("", RECORDED_SCOPE, &[])));
        let (change, scope) = api.core.with(|node, now| {
            let signature = node.sign(now, &caller.writer(), "");
            let write = |record: &mut Document| record.set_attributes(&[(RECORDED_SCOPE, &stored)], &signature, once);
            Ok::<_, Failure>((node.write(now, doc, write)?, node.read(now, doc, |record| recorded(record))??))
        })?;
        (self.began_ms, self.witness) = scope.as_time().map_or((0, None), |time_ms| (time_ms, scope.witness));
        Ok((scope, Some(change)))
    }

    pub(super) async fn scope(&self, api: &Api) -> Result<Scope> {
        if self.began_ms > 0 {
            return Ok(Scope { witness: self.witness, ..Scope::until(self.began_ms) });
        }
        let doc = self.record();
        let read = async |stale| match api.core.request(Need::Open { doc, stale }, wait_ms(None)).await {
            Err(retract_sync::Error::NoSuchDocument) => Err(unrecorded()),
            Err(error) => Err(error.into()),
            Ok(_) => api.core.with(|node, now| node.read(now, doc, |record| recorded(record)))?,
        };
        // A scope is written once, so this peer's copy will do while the record's homes are out of reach.
        match read(false).await {
            Err(failure) if failure.code() != Code::NotFound => read(true).await.or(Err(failure)),
            scope => scope,
        }
    }
}

fn recorded(record: &Document) -> Result<Scope> {
    let stored = record.attribute(RECORDED_SCOPE).ok_or_else(unrecorded)?;
    let scope = unpack(SCOPE, stored).map(|(scope, slow_clocks, witness): (Scope, _, _)| Scope {
        slow_clocks,
        witness,
        ..scope
    });
    scope.or_else(|| unpack(SCOPE_WITHOUT_CLOCKS, stored)).ok_or_else(unrecorded)
}

fn unrecorded() -> Failure {
    Failure::new(Code::NotFound, "this peer finds no record of what that sweep selects; ask a server, or start another")
}
