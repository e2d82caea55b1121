//! Writers. Each builds every edit on its last one, and sends it to other peers until one takes it.

use std::sync::Arc;

use retract_api::{self as api, Code, EditReply, RunClosed, RunOpened};
use retract_check::{Call, Edit, Event, Outcome, Splice, is_mark};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use super::Client;
use super::desk::{Desk, Receipt};
use super::review;
use crate::clock::{now_us, sleep_ms};
use crate::cluster::Failure;

/// Short, so that a peer that is cut off answers `saved: false` and the writer builds on that.
pub(super) const WAIT_MS: u64 = 400;

/// One run in the making.
pub(super) struct Writer {
    desk: Arc<Desk>,
    client: Client,
    peer: String,
    pub run: String,
    /// The marks of the text at `base`. Padding only ever comes after them.
    text: Vec<char>,
    pub base: String,
    caret: usize,
    pub written: Vec<Receipt>,
    /// How many times to send a request before giving up.
    attempts: u32,
}

impl Writer {
    pub async fn begin(desk: &Arc<Desk>, client: &Client, attempts: u32) -> Option<Self> {
        let peer = desk.peer();
        let (_, doc) = desk.look(&client.http, &peer, None).await.ok()?;
        let request = json!({"label": "marks", "wait_ms": WAIT_MS});
        let RunOpened { run, .. } = client.http.post(&peer, &desk.path("/runs"), &request).await.ok()?;
        let (desk, client, text) = (desk.clone(), client.clone(), marks(&doc.text));
        Some(Self { desk, client, peer, run, text, base: doc.version, caret: 0, written: Vec::new(), attempts })
    }

    /// Takes in what others have written, from the writer's peer or a new one.
    pub async fn refresh(&mut self, on_record: bool) {
        let (desk, after) = (&self.desk, self.written.last());
        let peer = if fastrand::u8(..4) == 0 { desk.peer() } else { self.peer.clone() };
        let doc = match on_record {
            true => desk.read(&self.client, &peer, after).await,
            false => desk.look(&self.client.http, &peer, after).await.ok().map(|(_, doc)| doc),
        };
        if let Some(doc) = doc {
            (self.peer, self.text, self.base) = (peer, marks(&doc.text), doc.version);
        }
    }

    /// Inserts, deletes or replaces a few marks, at the caret or anywhere. It spares the anchors.
    pub fn splice(&mut self, utf16: bool) -> (api::Splice, Splice) {
        let at = if fastrand::bool() { self.caret.min(self.text.len()) } else { fastrand::usize(..=self.text.len()) };
        let wanted = if fastrand::bool() { 0 } else { fastrand::usize(1..=4) };
        let delete = self.text[at..].iter().take(wanted).take_while(|&&mark| !self.desk.is_anchor(mark)).count();
        let insert = self.desk.new_marks(fastrand::u32(u32::from(delete == 0)..=2));
        self.caret = at + insert.chars().count();
        let units = if utf16 { 2 } else { 1 };
        let splice = Splice::apply(&mut self.text, at, delete, &insert);
        (api::Splice { at: at as u32 * units, delete: delete as u32 * units, insert }, splice)
    }

    /// Whether a peer took the edit. If none did, the run cannot go on.
    pub async fn edit(&mut self, splices: usize, until_saved: bool) -> bool {
        let (key, utf16) = (self.desk.new_key(), fastrand::bool());
        let (edits, splices): (Vec<_>, Vec<_>) = (0..splices).map(|_| self.splice(utf16)).unzip();
        let unit = if utf16 { "utf16" } else { "scalar" };
        let request =
            json!({"edits": edits, "base": self.base, "run": self.run, "key": key, "unit": unit, "wait_ms": WAIT_MS});
        let mut taken = None;
        for _ in 0..self.attempts {
            let attempt = if fastrand::u8(..20) == 0 {
                // As when a first attempt is only slow: two peers work on the same request at once.
                let other = self.desk.peer();
                tokio::join!(self.attempt(&self.peer, &request, &splices), self.attempt(&other, &request, &splices)).0
            } else {
                self.attempt(&self.peer, &request, &splices).await
            };
            match attempt {
                Ok(receipt) if receipt.saved || (!until_saved && fastrand::u8(..4) > 0) => {
                    taken = Some(receipt);
                    break;
                }
                Ok(receipt) => taken = Some(receipt),
                Err(failure) if matches!(failure.code(), Some(Code::RunClosed | Code::RunReverted)) => break,
                Err(_) if self.desk.recorder.stopped() => break,
                Err(_) => sleep_ms(100).await,
            }
            self.peer = self.desk.peer();
        }
        let Some(receipt) = taken else { return false };
        self.base.clone_from(&receipt.version);
        self.written.push(receipt);
        true
    }

    async fn attempt(&self, peer: &str, request: &Value, splices: &[Splice]) -> Result<Receipt, Failure> {
        let (key, sent_us) = (request["key"].as_str().expect("the request has a key").to_owned(), now_us());
        let reply = self.client.http.post::<EditReply>(peer, &self.desk.path("/edits"), request).await;
        let attempt =
            reply.map(|it| Receipt { key: key.clone(), name: it.change, version: it.version, saved: it.saved });
        let follows = self.written.last().map(|last| last.key.clone());
        self.note(self.desk.call(peer, sent_us), &key, follows, splices, Receipt::outcome(&attempt));
        attempt
    }

    pub fn note(&self, call: Call, key: &str, follows: Option<String>, splices: &[Splice], outcome: Outcome) {
        let (key, author, run) = (key.to_owned(), self.client.author.clone(), self.run.clone());
        let edit = Edit { call, key, author, run, follows, splices: splices.to_vec(), outcome };
        self.desk.recorder.note(Event::Edit(edit));
    }

    /// A run that stays open because this fails is one more case for its reviewers.
    pub async fn close(&self) {
        let path = self.desk.path(&format!("/runs/{}/close", self.run));
        let _ = self.client.http.post::<RunClosed>(&self.peer, &path, &json!({"wait_ms": WAIT_MS})).await;
    }

    async fn step(&mut self) -> bool {
        if fastrand::u8(..8) == 0 {
            self.refresh(true).await;
        }
        sleep_ms(fastrand::u64(..120)).await;
        !self.desk.is_over() && self.edit(fastrand::usize(1..=2), false).await
    }
}

fn marks(text: &str) -> Vec<char> {
    text.chars().take_while(|&character| is_mark(character)).collect()
}

pub(super) async fn as_person(desk: Arc<Desk>, client: Client) {
    while !desk.is_over() {
        let Some(mut writer) = Writer::begin(&desk, &client, 8).await else {
            sleep_ms(200).await;
            continue;
        };
        while writer.written.len() < 60 && writer.step().await {}
    }
}

/// Writes short runs. A reviewer turns to each, after its end or before.
pub(super) async fn as_agent(desk: Arc<Desk>, client: Client) {
    let mut reviews = JoinSet::new();
    while !desk.is_over() {
        let Some(mut writer) = Writer::begin(&desk, &client, 8).await else {
            sleep_ms(200).await;
            continue;
        };
        let length = fastrand::usize(3..20);
        let interrupted_at = (fastrand::u8(..3) == 0).then(|| fastrand::usize(1..length));
        while writer.written.len() < length && writer.step().await {
            if interrupted_at == Some(writer.written.len()) {
                reviews.spawn(review::at_random(desk.clone(), writer.run.clone(), writer.written.clone(), false));
            }
        }
        writer.close().await;
        if interrupted_at.is_none() && !writer.written.is_empty() {
            reviews.spawn(review::at_random(desk.clone(), writer.run, writer.written, true));
        }
    }
    reviews.join_all().await;
}
