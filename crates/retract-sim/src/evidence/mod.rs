//! The judge of evidence. It hears every reply that any client gets, knows from the disks where each saved change,
//! removal and revocation is, and fails a reply that claims more.
//!
//! It goes by the promises and by public replies, and never asks a node what that believes about its copies.

mod access;
mod doubt;
mod inspector;
mod missing;
mod walls;

use std::collections::{BTreeMap, BTreeSet};

use futures_channel::mpsc;
use http::Method;
use retract_api::{ClusterStatus, Doc, DocCreated, DocList, EditReply, Health, Replica, Sweep};
use retract_service::access::Kind;
use retract_sync::{DocId, MIN_REPLICAS};
use retract_text::{RunId, Version};
use serde::de::DeserializeOwned;

pub(crate) use self::doubt::{SETTLING, await_copies, expect_certainty, lose_a_machine};
pub(crate) use self::inspector::{Inspector, PARTNER};
pub(crate) use self::missing::{
    give_up_after_a_loss, give_up_dead_founder, give_up_for_open_plans, give_up_what_a_twin_left,
};
use crate::audit::{Saved, Written};
use crate::calls::{Client, Request, name};
use crate::world::{MS, SECOND, World};

/// How far `in_touch` may trail.
const TRAIL: u64 = 2 * SECOND;
/// A server that has heard from no other machine for this long is cut off.
const SILENCE: u64 = 5 * SECOND;

#[derive(Default)]
pub(crate) struct Evidence {
    /// How many homes each document was created with.
    pub wanted: BTreeMap<DocId, usize>,
    /// Each author's runs with a saved edit, and when the first was confirmed.
    work: BTreeMap<String, BTreeMap<(DocId, RunId), u64>>,
    access: access::Bars,
    screen: Option<walls::Screen>,
    /// The servers that formed the cluster.
    pub founders: Vec<usize>,
    has_said_safe: bool,
    /// The number of the last loss that a damaged server had announced, by its peer and the time of the look.
    loss_marks: BTreeMap<(usize, u64), u64>,
    meetings: missing::Meetings,
    /// Is told of each peer that starts or wakes.
    pub doorbell: Option<mpsc::UnboundedSender<usize>>,
}

/// A request, and the reply that its client has just got.
pub(crate) struct Exchange<'a> {
    pub client: &'a Client,
    pub request: &'a Request,
    pub sent_us: u64,
    pub asked: usize,
    /// The peer that answered.
    pub by: usize,
    /// It has stopped since, so what it could have learnt after a later start does not count.
    pub is_by_earlier_process: bool,
    pub status: u16,
    pub body: &'a [u8],
}

impl Exchange<'_> {
    fn reply<T: DeserializeOwned>(&self) -> T {
        serde_json::from_slice(self.body).expect("a reply is valid")
    }
}

impl World {
    pub fn judge(&mut self, exchange: &Exchange) {
        let &Exchange { client, request, sent_us, by, status, .. } = exchange;
        let (path, query) = request.path.split_once('?').unwrap_or((&request.path, ""));
        let (is_read, path) = (request.method == Method::GET, Vec::from_iter(path.split('/').skip(2)));
        if let (404, ["docs", doc]) = (status, &path[..]) {
            self.judge_denial(by, name(doc), sent_us);
        }
        if !(200..300).contains(&status) {
            return;
        }
        match (is_read, &path[..]) {
            (true, ["health"]) => return self.judge_health(by, &exchange.reply(), sent_us),
            (true, ["cluster"]) => self.judge_status(by, &exchange.reply(), sent_us),
            (true, ["docs"]) if query.is_empty() && client.claims.kind == Kind::Admin => {
                self.judge_list(by, &exchange.reply(), sent_us);
            }
            (true, ["docs"]) => self.judge_listing(exchange),
            (true, ["docs", doc]) => {
                let Doc { version, replicas, .. } = exchange.reply();
                self.judge_read(by, name(doc), &name(&version), &replicas, sent_us);
            }
            (false, ["docs"]) => {
                let wanted = request.body["replicas"].as_u64().map_or(MIN_REPLICAS, |count| count as usize);
                self.evidence.wanted.insert(name(&exchange.reply::<DocCreated>().id), wanted);
            }
            (false, ["docs", doc, "edits"]) => {
                if let EditReply { run, saved: true, changed: true, .. } = exchange.reply() {
                    let work = self.evidence.work.entry(client.claims.author.clone()).or_default();
                    work.entry((name(doc), name(&run))).or_insert(self.now);
                }
            }
            // With a key, it may be the retry of a sweep that began earlier.
            (false, ["sweeps"]) if request.body["key"].is_null() => {
                let author = request.body["author"].as_str().expect("a sweep names an author");
                self.judge_sweep(by, author, &exchange.reply(), sent_us);
            }
            (false, ["cluster", "drain"]) => self.note_orders(),
            (false, ["matters", _, "walls"]) => self.judge_wall(exchange),
            (false, ["tokens", "revoke"]) => self.judge_revocation(exchange),
            _ => {}
        }
        self.judge_token(exchange.asked, client);
        if let Some(doc) = request.doc.filter(|_| !exchange.is_by_earlier_process) {
            self.judge_admission(by, doc, client, sent_us);
        }
    }

    /// Gives the verdict on one claim, named as it is counted. `flaw` is what makes it false.
    pub fn rule(&mut self, claim: &'static str, by: usize, flaw: Option<String>) {
        self.count(claim, 1);
        if let Some(flaw) = flaw {
            self.fail(format!("[{}] p{by} {flaw}", claim.trim_start_matches("claims judged: ")));
        }
    }

    fn saved_before(&self, doc: DocId, moment: u64) -> impl Iterator<Item = &Saved> {
        self.audit.saved.get(&doc).into_iter().flatten().take_while(move |saved| saved.at_us < moment)
    }

    fn documents_before(&self, moment: u64) -> impl Iterator<Item = DocId> {
        self.audit.saved.keys().copied().filter(move |&doc| self.saved_before(doc, moment).next().is_some())
    }

    fn judge_denial(&mut self, by: usize, doc: DocId, sent_us: u64) {
        let flaw = self.saved_before(doc, sent_us).next().map(|_| format!("denies the saved document {doc}"));
        self.rule("claims judged: not_found", by, flaw);
    }

    fn judge_health(&mut self, by: usize, health: &Health, sent_us: u64) {
        let peer = &self.peers[by];
        let Some(process) = peer.process.as_ref().filter(|_| health.ready && !peer.is_laptop()) else { return };
        let flaw = if process.heard_us.is_none_or(|heard_us| heard_us + SILENCE < sent_us) {
            Some("says that it is ready, and hears from no other machine")
        } else {
            let is_broken = process.disk_failed_us.is_some_and(|at_us| at_us < sent_us) && peer.is_ill();
            is_broken.then_some("says that it is ready, and cannot write")
        };
        self.rule("claims judged: ready", by, flaw.map(String::from));
    }

    fn judge_status(&mut self, by: usize, status: &ClusterStatus, sent_us: u64) {
        if !status.safe {
            return;
        }
        self.evidence.has_said_safe = true;
        let staying = status.peers.iter().filter(|peer| !peer.laptop && !peer.draining);
        let machines = BTreeSet::from_iter(staying.map(|peer| &peer.machine)).len().max(MIN_REPLICAS);
        let holders = self.holders(sent_us, |peer| !self.peers[peer].is_laptop());
        let flaw = self.documents_before(sent_us).find_map(|doc| {
            let wanted = self.evidence.wanted[&doc].min(machines);
            self.saved_before(doc, sent_us).find_map(|Saved { written, at_us, .. }| {
                let (found, at_ms) = (holders.machines(doc, |document| written.is_in(document)), at_us / MS);
                let why = || format!("says Safe, but {written:?} of {doc}, saved at {at_ms} ms, is only on {found:?}");
                (found.len() < wanted).then(why)
            })
        });
        self.rule("claims judged: safe", by, flaw);
    }

    /// A status that was asked for at `sent_us` no longer lists a drained machine, so it is about to be switched off.
    pub fn judge_drain(&mut self, by: usize, machine: usize, sent_us: u64) {
        let holders = self.holders(0, |peer| self.peers[peer].machine != machine);
        let own = self.holders(u64::MAX, |peer| self.peers[peer].machine == machine);
        let flaw = self.documents_before(sent_us).find_map(|doc| {
            let is_needed = |saved: &&Saved| {
                let holds = |document: &_| saved.written.is_in(document);
                !own.machines(doc, holds).is_empty() && holders.machines(doc, holds).len() < 2
            };
            let Saved { written, .. } = self.saved_before(doc, sent_us).find(is_needed)?;
            Some(format!("says that m{machine} has left, before two others have its {written:?} of {doc}"))
        });
        self.rule("claims judged: drained", by, flaw);
    }

    fn judge_list(&mut self, by: usize, list: &DocList, sent_us: u64) {
        if list.whole || list.unreachable.is_empty() {
            let is_missing = |doc: &DocId| list.docs.iter().all(|listed| listed.id != doc.to_string());
            let missing = self.documents_before(sent_us).find(is_missing);
            let flaw = missing.map(|doc| format!("leaves {doc} out of a list that it calls whole"));
            self.rule("claims judged: list", by, flaw);
        }
    }

    /// A read, or the welcome on a live socket.
    pub fn judge_read(&mut self, by: usize, doc: DocId, version: &Version, replicas: &[Replica], sent_us: u64) {
        let named = replicas.iter().map(|replica| (name::<usize>(&replica.peer[1..]), replica.in_touch));
        let (laptops, servers): (BTreeMap<_, _>, BTreeMap<_, _>) =
            named.partition(|&(peer, _)| self.peers[peer].is_laptop());
        // A laptop without a roster names only itself.
        let claims = if servers.is_empty() { &laptops } else { &servers };
        let is_whole = claims.values().all(|&in_touch| in_touch);
        // For a change that is left on a laptop alone, naming that laptop withdraws the claim.
        let is_named = |origin| laptops.get(&origin) == Some(&false);
        // An origin has its own change while nothing happens to its disk, and until it hands its copy on.
        let is_vouched = |&&Saved { origin, is_stranded, at_us, .. }: &&Saved| {
            (is_whole && !(is_stranded && is_named(origin)))
                || (servers.get(&origin) == Some(&true)
                    && !self.has_lost_data(origin)
                    && !self.has_dropped_since(origin, doc, at_us))
        };
        let owed = || self.saved_before(doc, sent_us.saturating_sub(TRAIL)).filter(is_vouched);
        let find_flaw = |document: &retract_text::Document| {
            document.holds(version).then_some(())?;
            let lacks = |saved: &&Saved| match &saved.written {
                Written::Version(change) => document.includes(version, change) != Ok(true),
                other => !other.is_in(document) && document.version() == *version,
            };
            Some(owed().find(lacks).map(|Saved { written, at_us, origin, .. }| {
                let (at_ms, whom) = (at_us / MS, if is_whole { "every replica" } else { "its origin" });
                format!("is in touch with {whom}, but lacks {written:?} of {doc}, which p{origin} saved at {at_ms} ms")
            }))
        };
        let verdict = self.look(by, doc, |document| find_flaw(document)).flatten();
        if let Some(flaw) = verdict.or_else(|| find_flaw(&self.peers[by].durable(doc))) {
            self.rule("claims judged: in_touch", by, flaw);
        }
    }

    fn judge_sweep(&mut self, by: usize, author: &str, sweep: &Sweep, sent_us: u64) {
        if !sweep.complete {
            return;
        }
        let holders = self.holders(0, |_| true);
        let work = self.evidence.work.get(author).into_iter().flatten();
        let flaw = work.filter(|(_, at_us)| **at_us < sent_us).find_map(|(&(doc, run), _)| {
            let found = holders.machines(doc, |document| document.run(run).is_some_and(|run| run.reverted));
            let why = || format!("calls a sweep complete, but run {run} of {doc} is taken back only on {found:?}");
            (found.len() < 2).then(why)
        });
        self.rule("claims judged: complete", by, flaw);
    }
}
