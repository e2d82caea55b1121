//! One document of the recorded workload, and the calls that read it.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use retract_api::{self as api, Code};
use retract_check::{
    Call, Claim, Deed, Event, Kept, KeptKind, ListedRun, Listing, Note, Outcome, Read, Report, Said, Splice, mark, word,
};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{Client, Recorder, prose};
use crate::clock::{now_us, sleep_ms};
use crate::cluster::{Failure, Http};

/// Nobody deletes these marks of the first text, so the checker can tell which edits were near each other.
const ANCHOR_EVERY: u32 = 6;

pub(super) struct Desk {
    pub recorder: Arc<Recorder>,
    pub id: String,
    pub first_text: String,
    pub first_version: String,
    pub first_marks: u32,
    pub is_prose: bool,
    marks: AtomicU32,
    writes: AtomicU32,
    most_writes: u32,
    replicas: Mutex<Vec<String>>,
    /// The names of all reverts and undos that a peer accepted.
    pub reverts: Mutex<Vec<String>>,
    /// What each edit of prose did, by its key.
    pub splices: Mutex<HashMap<String, Splice>>,
    /// The guest whose removal was saved last.
    pub removed: Mutex<Option<Client>>,
}

/// A write that a peer accepted.
#[derive(Clone)]
pub(super) struct Receipt {
    pub key: String,
    pub name: String,
    pub version: String,
    pub saved: bool,
}

impl Receipt {
    pub fn outcome(attempt: &Result<Self, Failure>) -> Outcome {
        match attempt {
            Ok(Self { name, saved: true, .. }) => Outcome::Saved(name.clone()),
            Ok(Self { name, .. }) => Outcome::Durable(name.clone()),
            Err(Failure::Refused(error)) => refusal(error.code),
            Err(Failure::Unknown(_)) => Outcome::Unknown,
        }
    }
}

pub(super) fn refusal(code: Code) -> Outcome {
    Outcome::Refused(json!(code).as_str().unwrap_or_default().into())
}

impl Desk {
    /// Tries until the document is saved or the recording stops.
    pub async fn create(recorder: &Arc<Recorder>, first_marks: u32, most_writes: u32) -> Option<Arc<Self>> {
        Self::create_from(recorder, (0..first_marks).map(mark).collect(), first_marks, most_writes).await
    }

    /// A document of prose is open only to the recorder's writers and its reviewer.
    pub async fn create_from(
        recorder: &Arc<Recorder>,
        first_text: String,
        first_marks: u32,
        most_writes: u32,
    ) -> Option<Arc<Self>> {
        let is_prose = first_text.starts_with(char::is_alphabetic);
        let writers =
            recorder.agents.iter().chain(&recorder.people).chain(&recorder.temps).map(|client| &client.author);
        let authors = is_prose.then(|| writers.collect::<Vec<_>>());
        let (replicas, key) = (fastrand::choice([3, 3, 3, 4, 5]), fastrand::u64(..).to_string());
        let request = json!({
            "title": "Marks", "text": first_text, "replicas": replicas, "authors": authors, "key": key, "wait_ms": 1_000
        });
        while !recorder.stopped() {
            let reply = recorder.reviewer.http.post(recorder.target.any_url(), "docs", &request).await;
            if let Ok(api::DocCreated { id, version, saved: true, replicas, .. }) = reply {
                return Some(Arc::new(Self {
                    recorder: recorder.clone(),
                    id,
                    first_text,
                    first_version: version,
                    first_marks,
                    is_prose,
                    marks: first_marks.into(),
                    writes: 0.into(),
                    most_writes,
                    replicas: Mutex::new(replicas.into_iter().map(|replica| replica.url).collect()),
                    reverts: Mutex::default(),
                    splices: Mutex::default(),
                    removed: Mutex::default(),
                }));
            }
            sleep_ms(200).await;
        }
        None
    }

    /// Puts the document on the record, as it is after `history` operations.
    pub fn enter(self: &Arc<Self>, text: String, history: u64) {
        self.recorder.note(Event::Created { doc: self.id.clone(), text, history });
        self.recorder.desks().push(self.clone());
    }

    pub fn is_over(&self) -> bool {
        self.recorder.stopped() || self.writes.load(Ordering::Relaxed) >= self.most_writes
    }

    /// Writers are at work in it, until it has had its share of writes.
    pub fn is_busy(&self) -> bool {
        self.most_writes < u32::MAX && !self.is_over()
    }

    pub fn new_key(&self) -> String {
        format!("w{}", self.writes.fetch_add(1, Ordering::Relaxed))
    }

    pub fn new_marks(&self, count: u32) -> String {
        let first = self.marks.fetch_add(count, Ordering::Relaxed);
        (first..first + count).map(mark).collect()
    }

    pub fn new_word(&self) -> String {
        word(self.marks.fetch_add(1, Ordering::Relaxed))
    }

    pub fn note(&self, peer: &str, sent_us: u64, deed: Deed) {
        self.recorder.note(Event::Note(Note { call: self.call(peer, sent_us), deed }));
    }

    pub fn is_anchor(&self, character: char) -> bool {
        let number = u32::from(character).wrapping_sub(mark(0).into());
        number < self.first_marks && number.is_multiple_of(ANCHOR_EVERY)
    }

    pub fn replica(&self) -> String {
        self.nth_replica(fastrand::usize(..))
    }

    pub fn nth_replica(&self, place: usize) -> String {
        let replicas = self.replicas.lock().expect("no task panics");
        replicas
            .iter()
            .cycle()
            .nth(place % replicas.len().max(1))
            .map_or(self.recorder.target.any_url(), |it| it)
            .into()
    }

    pub fn is_held_by(&self, peer: &str) -> bool {
        self.replicas.lock().expect("no task panics").iter().any(|replica| replica == peer)
    }

    /// Mostly a replica, and sometimes any peer, which then has to pass the request on.
    pub fn peer(&self) -> String {
        if fastrand::u8(..5) == 0 { self.recorder.target.any_url().to_owned() } else { self.replica() }
    }

    pub fn call(&self, peer: &str, sent_us: u64) -> Call {
        Call { doc: self.id.clone(), peer: peer.to_owned(), sent_us, ended_us: now_us() }
    }

    pub fn path(&self, rest: &str) -> String {
        format!("docs/{}{rest}", self.id)
    }

    pub async fn get<T: DeserializeOwned>(&self, http: &Http, peer: &str, rest: &str) -> Result<(Call, T), Failure> {
        let sent_us = now_us();
        let reply = http.get(peer, &self.path(rest)).await?;
        Ok((self.call(peer, sent_us), reply))
    }

    /// Reads without putting the text on the record.
    pub async fn look(&self, http: &Http, peer: &str, after: Option<&Receipt>) -> Result<(Call, api::Doc), Failure> {
        let query = after.map_or(String::new(), |after| format!("?after={}&wait_ms=1000", after.version));
        let sent_us = now_us();
        let reply = self.get::<api::Doc>(http, peer, &query).await;
        match &reply {
            Ok((_, doc)) => {
                doc.replicas.iter().for_each(|replica| self.recorder.meet(&replica.url, &replica.machine));
                *self.replicas.lock().expect("no task panics") = doc.replicas.iter().map(|it| it.url.clone()).collect();
            }
            Err(failure) if failure.code() == Some(Code::NotFound) => {
                self.recorder.note(Event::Denied(self.call(peer, sent_us)));
            }
            Err(_) => {}
        }
        reply
    }

    pub async fn read(&self, client: &Client, peer: &str, after: Option<&Receipt>) -> Option<api::Doc> {
        self.read_with(&client.http, peer, after).await.ok()
    }

    async fn read_with(&self, http: &Http, peer: &str, after: Option<&Receipt>) -> Result<api::Doc, Failure> {
        let (call, doc) = self.look(http, peer, after).await?;
        let (after, version) = (after.map(|after| after.key.clone()), doc.version.clone());
        if self.recorder.notes_claims {
            let machines = |in_touch| {
                doc.replicas.iter().filter(|it| it.in_touch == in_touch).map(|it| it.machine.clone()).collect()
            };
            let said = Said::Touch { in_touch: machines(true), others: machines(false) };
            self.recorder.note(Event::Claim(Claim { call: call.clone(), said }));
        }
        self.recorder.note(Event::Read(Read { call, after, version, text: doc.text.clone() }));
        Ok(doc)
    }

    /// Records the text that a peer gives for a version, which may be past.
    pub async fn recall(&self, peer: &str, version: String) -> Option<String> {
        let reply = self.get::<api::Doc>(&self.recorder.reviewer.http, peer, &format!("?at={version}&wait_ms=0")).await;
        let (call, doc) = reply.ok()?;
        self.recorder.note(Event::Recalled(Read { call, after: None, version, text: doc.text.clone() }));
        Some(doc.text)
    }

    /// Now and then sends a saved write again, to a replica that shows it. `name` is the reply's field that names it.
    pub async fn send_again(&self, client: &Client, path: &str, body: &Value, first: &Receipt, name: &str) {
        let peer = self.replica();
        if !(self.is_prose && first.saved && fastrand::u8(..6) == 0)
            || self.look(&client.http, &peer, Some(first)).await.is_err()
        {
            return;
        }
        let sent_us = now_us();
        let reply = client.http.post::<Value>(&peer, &self.path(path), body).await;
        let again = reply.map(|it| Receipt { name: it[name].as_str().unwrap_or_default().into(), ..first.clone() });
        self.note(&peer, sent_us, Deed::Again { first: first.name.clone(), outcome: Receipt::outcome(&again) });
    }

    /// Records how a peer lists one run, or all of them.
    pub async fn list(&self, http: &Http, peer: &str, run: Option<&str>) -> Result<(), Failure> {
        let (call, runs) = match run {
            Some(run) => self.get(http, peer, &format!("/runs/{run}")).await.map(|(call, run)| (call, vec![run]))?,
            None => self.get::<api::RunList>(http, peer, "/runs?limit=1000").await.map(|(it, list)| (it, list.runs))?,
        };
        let listed = |api::Run { run, edits, reverted, .. }| ListedRun { run, edits: edits.into(), reverted };
        self.recorder.note(Event::Listing(Listing { call, runs: runs.into_iter().map(listed).collect() }));
        Ok(())
    }

    /// The text, the runs and every report, from every replica.
    pub async fn read_everything(&self) -> Result<()> {
        let http = self.recorder.reviewer.http.with_timeout(Duration::from_secs(30)).obeying_rate_limits();
        let failed = |peer: &str| format!("cannot read {} on {peer} after all faults ended", self.id);
        // The replicas that were last heard of may have been drained since, and switched off.
        let peer = &self.recorder.target.url[0];
        let (_, doc) = self.look(&http, peer, None).await.with_context(|| failed(peer))?;
        let mut reverts = self.reverts.lock().expect("no task panics").clone();
        if self.is_prose {
            // A revert whose answer never came can hold words too.
            reverts = prose::list_reverts(self, &http, peer).await.with_context(|| failed(peer))?;
        }
        for api::Replica { url, .. } in &doc.replicas {
            self.read_with(&http, url, None).await.with_context(|| failed(url))?;
            self.list(&http, url, None).await.with_context(|| failed(url))?;
            for revert in &reverts {
                match self.get::<api::Report>(&http, url, &format!("/reverts/{revert}?wait_ms=0")).await {
                    Ok((call, report)) => self.recorder.note(Event::Report(recorded(call, revert, report))),
                    // An unsaved revert may have been lost. If a saved one was, the checker finds the run's text.
                    Err(failure) if failure.code() == Some(Code::NotFound) => {}
                    Err(failure) => return Err(failure).with_context(|| failed(url)),
                }
            }
        }
        if self.is_prose {
            prose::read_everything(self, &http, &doc).await.with_context(|| failed("a replica"))?;
        }
        Ok(())
    }
}

fn recorded(call: Call, revert: &str, report: api::Report) -> Report {
    let kept = report.kept.into_iter().map(|kept| Kept {
        kind: match kept.kind {
            api::KeptKind::NotRestored => KeptKind::NotRestored,
            api::KeptKind::AlreadyRemoved => KeptKind::AlreadyRemoved,
            api::KeptKind::NotRemoved => KeptKind::NotRemoved,
            api::KeptKind::Stranded => KeptKind::Stranded,
        },
        text: kept.text,
        at: kept.at as usize,
        by: kept.by.into_iter().map(|by| (by.author, by.change)).collect(),
    });
    let reverted = report.revert.state == api::State::Reverted;
    Report {
        call,
        revert: revert.to_owned(),
        reverted,
        settles: report.revert.settlement.is_some(),
        kept: kept.collect(),
    }
}
