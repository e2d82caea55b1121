//! Reviewers: reverts and undos, alone and in races.

use std::sync::Arc;

use retract_api::{Code, Error, Passage, Redline, RevertReply};
use retract_check::{Action, Deed, Event, Revert, find_marks};
use serde_json::{Value, json};

use super::desk::{Desk, Receipt};
use super::write::WAIT_MS;
use crate::clock::{now_us, sleep_ms};
use crate::cluster::Failure;

/// What to ask for, as the record and the API each put it.
#[derive(Clone)]
pub(super) struct Request {
    action: Action,
    path: String,
    body: Value,
}

impl Request {
    pub fn through(run: &str, last: &Receipt) -> Self {
        Self::revert(Action::Through(last.key.clone()), json!({"run": run, "through": last.name}))
    }

    fn revert(action: Action, body: Value) -> Self {
        Self { action, path: "/reverts".into(), body }
    }

    fn whole(run: &str, last: &Receipt) -> Self {
        match fastrand::u8(..4) {
            0 => Self::revert(Action::Run, json!({"run": run})),
            1 => Self::revert(Action::Unseen, json!({"run": run, "include_unseen": true})),
            _ => Self::through(run, last),
        }
    }

    fn span(first: &Receipt, last: &Receipt) -> Self {
        let action = Action::Span { first: first.key.clone(), last: last.key.clone() };
        Self::revert(action, json!({"first": first.name, "last": last.name}))
    }

    /// A passage of the run that is just what one of its edits did, which the checker can follow as a span.
    async fn passage(desk: &Desk, run: &str, written: &[Receipt]) -> Option<Self> {
        let path = format!("/runs/{run}/passages?after={}&wait_ms={WAIT_MS}", written.last()?.version);
        let (_, redline) = desk.get::<Redline>(&desk.recorder.reviewer.http, &desk.peer(), &path).await.ok()?;
        let words = |text: &str| find_marks(&Vec::from_iter(text.chars())).map(|it| it.1).collect::<Vec<_>>();
        let splices = desk.splices.lock().expect("no task panics");
        let edit_of = |passage: &Passage| {
            let sides = (words(&passage.original), words(&passage.written));
            let keys = written.iter().map(|edit| &edit.key).filter(|_| sides.0.len() + sides.1.len() > 0);
            let mut edits = keys.filter_map(|key| Some((key, splices.get(key)?)));
            let (key, _) = edits.find(|(_, it)| (words(&it.deleted), words(&it.inserted)) == sides)?;
            let action = Action::Span { first: key.clone(), last: key.clone() };
            Some(Self::revert(action, json!({"run": run, "passages": [passage.id]})))
        };
        fastrand::choice(redline.passages.iter().filter_map(edit_of).collect::<Vec<_>>())
    }

    pub fn undo(of: &Receipt) -> Self {
        Self { action: Action::Undo(of.key.clone()), path: format!("/reverts/{}/undo", of.name), body: json!({}) }
    }
}

pub(super) struct Review<'a> {
    pub desk: &'a Desk,
    pub run: &'a str,
}

/// Plays one of several stories on a run, of which `written` is all or a beginning.
pub(super) async fn at_random(desk: Arc<Desk>, run: String, written: Vec<Receipt>, finished: bool) -> Option<()> {
    let (review, last) = (Review { desk: &desk, run: &run }, written.last()?);
    // One span or the whole run, never both: their levels are separate, and the checker follows one.
    // In prose a span could also end within a word.
    let span = (finished && !desk.is_prose && written.len() > 3 && fastrand::u8(..5) == 0)
        .then(|| &written[1..written.len() - 1]);
    let mut part = span.map(|it| Request::span(&it[0], &it[it.len() - 1]));
    if finished {
        pause().await;
    } else {
        // A replica that has no time to ask the writer's peer cannot tell where an open run ends.
        let key = desk.new_key();
        let hasty = Request::revert(Action::Run, json!({"run": run, "key": key, "wait_ms": 0}));
        if let Ok(receipt) = review.attempt(&desk.replica(), &key, &hasty, None).await {
            desk.reverts.lock().expect("no task panics").push(receipt.name);
        }
    }
    if finished && desk.is_prose && fastrand::u8(..4) == 0 {
        part = Request::passage(&desk, &run, &written).await;
    }
    play(review, || part.clone().unwrap_or_else(|| Request::whole(&run, last))).await
}

/// The same on an author's only run.
pub(super) async fn by_author(desk: Arc<Desk>, author: String, run: String) -> Option<()> {
    pause().await;
    play(Review { desk: &desk, run: &run }, || Request::revert(Action::Unseen, json!({"author": author}))).await
}

async fn pause() {
    sleep_ms(if fastrand::bool() { 0 } else { fastrand::u64(..2_000) }).await;
}

async fn play(review: Review<'_>, revert: impl Fn() -> Request) -> Option<()> {
    let first = match fastrand::u8(..8) {
        0 => return None,
        1..=4 => review.race(revert(), revert(), None).await?,
        _ => review.ask(revert(), None).await?,
    };
    pause().await;
    let undo = match fastrand::u8(..6) {
        0 | 1 => return None,
        2 => review.race(Request::undo(&first), Request::undo(&first), Some(&first)).await?,
        3 => return review.race(Request::undo(&first), revert(), Some(&first)).await.map(drop),
        _ => review.ask(Request::undo(&first), Some(&first)).await?,
    };
    pause().await;
    match fastrand::u8(..4) {
        0 => review.ask(Request::undo(&undo), Some(&undo)).await.map(drop),
        1 => review.ask(revert(), Some(&undo)).await.map(drop),
        _ => None,
    }
}

impl Review<'_> {
    pub async fn race(&self, one: Request, other: Request, after: Option<&Receipt>) -> Option<Receipt> {
        let (one, other) = tokio::join!(self.ask(one, after), self.ask(other, after));
        one.or(other)
    }

    /// Asks a peer, and others if it gives no answer. With `after`, only a replica that shows that write is asked.
    pub async fn ask(&self, mut request: Request, after: Option<&Receipt>) -> Option<Receipt> {
        let Self { desk, run } = *self;
        let reviewer = &desk.recorder.reviewer;
        let key = desk.new_key();
        request.body["key"] = json!(key);
        // With no time to wait, a replica that is only a moment behind also has to refuse.
        request.body["wait_ms"] = json!(if fastrand::u8(..6) == 0 { 0 } else { WAIT_MS });
        if desk.is_prose && !matches!(request.action, Action::Undo(_)) && fastrand::u8(..12) == 0 {
            request.body["contested"] = json!(fastrand::choice(["keep", "original"]));
            if let Ok((_, seen)) = desk.get::<retract_api::Places>(&reviewer.http, &desk.peer(), "/places").await {
                request.body["previewed"] = json!(seen.version);
            }
            desk.note("", now_us(), Deed::Choice { run: run.to_owned() });
        }
        for attempt in 0..6 {
            if desk.recorder.stopped() {
                break;
            }
            let peer = if after.is_some() { desk.replica() } else { desk.peer() };
            if after.is_some() && desk.read(reviewer, &peer, after).await.is_none() {
                continue;
            }
            match self.attempt(&peer, &key, &request, after).await {
                Ok(receipt) => {
                    desk.reverts.lock().expect("no task panics").push(receipt.name.clone());
                    // What a peer holds just after it agreed shows whether it had the right to.
                    let _ = desk.list(&reviewer.http, &peer, Some(run)).await;
                    desk.read(reviewer, &desk.peer(), Some(&receipt)).await;
                    // After a lost answer, either of two peers' copies may be the first.
                    if attempt == 0 {
                        desk.send_again(reviewer, &request.path, &request.body, &receipt, "revert").await;
                    }
                    return Some(receipt);
                }
                // Half the refusals are left at that, to see that they have no effect later.
                Err(failure) if failure.code() == Some(Code::MissingChanges) && fastrand::bool() => break,
                Err(failure) if failure.code() == Some(Code::NoMatch) && request.body["author"].is_string() => break,
                Err(_) => sleep_ms(100).await,
            }
        }
        None
    }

    async fn attempt(
        &self,
        peer: &str,
        key: &str,
        request: &Request,
        after: Option<&Receipt>,
    ) -> Result<Receipt, Failure> {
        let (desk, sent_us) = (self.desk, now_us());
        let reply = desk.recorder.reviewer.http.post(peer, &desk.path(&request.path), &request.body).await;
        // An author's run that is already taken back, or has not arrived, is left out. An undo must then not touch it.
        let is_left_out = request.body["author"].is_string()
            && reply.as_ref().is_ok_and(|reply: &RevertReply| !reply.runs.iter().any(|run| run == self.run));
        let attempt = reply.and_then(|RevertReply { revert, version, saved, .. }| {
            if is_left_out {
                return Err(Failure::Refused(Box::new(Error::new(Code::NoMatch, "the run was left out"))));
            }
            let name = revert.ok_or_else(|| Failure::Unknown("the reply names no revert".into()))?;
            Ok(Receipt { key: key.to_owned(), name, version, saved })
        });
        desk.recorder.note(Event::Revert(Revert {
            call: desk.call(peer, sent_us),
            key: key.to_owned(),
            run: self.run.to_owned(),
            action: request.action.clone(),
            // A peer can lose an unsaved write between the read and this request.
            after: after.iter().filter(|after| after.saved).map(|after| after.key.clone()).collect(),
            outcome: Receipt::outcome(&attempt),
        }));
        attempt
    }
}
