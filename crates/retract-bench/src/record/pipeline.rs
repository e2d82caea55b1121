//! Agents on the live socket. Each edit builds on the last one alone and does not wait for its answer, and whatever is
//! unsaved when a connection ends is sent again on another.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Result, bail};
use retract_api::live::{ClientMessage, LiveEdit, LiveStep, PeerMessage};
use retract_api::{self as api, Code, Unit};
use retract_check::{Outcome, Splice};
use tokio::task::JoinSet;
use tokio::time::timeout_at;

use super::desk::{Desk, Receipt, refusal};
use super::socket::{Mirror, Socket};
use super::write::{Draft, Writer};
use super::{Client, review};
use crate::clock::{instant, now_us, sleep_ms};

/// How many connections may end in a row without a save before the run is given up.
const ATTEMPTS: u32 = 8;

struct Unsaved {
    n: u64,
    key: String,
    request: Vec<api::Edit>,
    splices: Vec<Splice>,
    /// The key of the edit before it.
    follows: Option<String>,
    /// When it was sent on the present connection, and what that has answered so far.
    sent_us: u64,
    outcome: Outcome,
}

struct Pipeline {
    desk: Arc<Desk>,
    /// Its `base` and `written` go as far as the saved edits, and its text as far as the sent ones.
    writer: Writer,
    unsaved: VecDeque<Unsaved>,
    unwritten: usize,
}

pub(super) async fn as_agent(desk: Arc<Desk>, client: Client) {
    let mut reviews = JoinSet::new();
    while !desk.is_over() {
        let Some(writer) = Writer::begin(&desk, &client, ATTEMPTS).await else {
            sleep_ms(200).await;
            continue;
        };
        let mut pipeline =
            Pipeline { desk: desk.clone(), writer, unsaved: VecDeque::new(), unwritten: fastrand::usize(10..160) };
        let (mut mirror, write_only, mut failures) = (Mirror::new(), fastrand::bool(), 0);
        while !pipeline.is_done() && failures < ATTEMPTS && !desk.recorder.stopped() {
            let saved = pipeline.writer.written.len();
            if let Some(mut socket) = Socket::open(&desk, &client, &mut mirror, write_only).await {
                // However it ends, the unsaved edits go to another peer.
                let _ = pipeline.converse(&mut socket).await;
                pipeline.unsaved.iter().for_each(|edit| pipeline.note(&socket.peer, edit));
                mirror = socket.mirror;
            }
            failures = if pipeline.writer.written.len() > saved { 0 } else { failures + 1 };
            sleep_ms(50 * u64::from(failures)).await;
        }
        let (finished, writer) = (pipeline.is_done(), pipeline.writer);
        writer.close().await;
        if fastrand::bool() {
            reviews.spawn(review::at_random(desk.clone(), writer.run, writer.written, finished));
        }
    }
    reviews.join_all().await;
}

impl Pipeline {
    fn is_done(&self) -> bool {
        self.unsaved.is_empty() && !self.has_more()
    }

    fn has_more(&self) -> bool {
        self.writer.is_in_a_gesture() || (self.unwritten > 0 && !self.desk.is_over())
    }

    async fn converse(&mut self, socket: &mut Socket) -> Result<()> {
        let patience_us = fastrand::u64(300_000..2_000_000);
        self.send(socket, 0).await?;
        let mut due_us = now_us();
        while !self.is_done() {
            if let Ok(messages) = timeout_at(instant(due_us), socket.next()).await {
                messages?.into_iter().try_for_each(|message| self.take(socket, message))?;
            }
            if now_us() < due_us {
                continue;
            }
            due_us = now_us() + fastrand::u64(..60_000);
            if self.unsaved.front().is_some_and(|oldest| now_us() > oldest.sent_us + patience_us) {
                bail!("nothing is being saved");
            }
            let from = self.unsaved.len();
            for _ in 0..if fastrand::u8(..10) == 0 { 6 } else { 1 } {
                self.write(socket.mirror.unit);
            }
            self.send(socket, from).await?;
            if fastrand::u8(..40) == 0 {
                bail!("it hangs up, with edits on their way");
            }
        }
        Ok(())
    }

    fn write(&mut self, unit: Unit) {
        if !self.has_more() {
            return;
        }
        self.unwritten = self.unwritten.saturating_sub(1);
        let key = self.desk.new_key();
        let Draft { edits: request, splices, .. } = self.writer.draft(&key, fastrand::usize(1..=2), unit, true);
        let last_saved = self.writer.written.last().map(|last| &last.key);
        self.unsaved.push_back(Unsaved {
            n: (self.writer.written.len() + self.unsaved.len() + 1) as u64,
            key,
            request,
            splices,
            follows: self.unsaved.back().map(|last| &last.key).or(last_saved).cloned(),
            sent_us: 0,
            outcome: Outcome::Unknown,
        });
    }

    /// Sends the unsaved edits from this one on. The first on a connection spells out its run and base.
    async fn send(&mut self, socket: &mut Socket, from: usize) -> Result<()> {
        let mut messages = Vec::new();
        for edit in self.unsaved.iter_mut().skip(from) {
            (edit.sent_us, edit.outcome) = (now_us(), Outcome::Unknown);
            let first = !std::mem::replace(&mut socket.has_written, true);
            let (run, base) = first.then(|| (self.writer.run.clone(), self.writer.base.clone())).unzip();
            messages.push(ClientMessage::Edit(LiveEdit {
                n: edit.n,
                run,
                base,
                splices: edit.request.iter().map(live_step).collect(),
                ..LiveEdit::default()
            }));
        }
        if messages.is_empty() { Ok(()) } else { socket.send(messages).await }
    }

    fn take(&mut self, socket: &Socket, message: PeerMessage) -> Result<()> {
        let (n, outcome) = match message {
            PeerMessage::Change(api::live::Change { n: Some(n), id: Some(id), .. }) => (n, Outcome::Durable(id)),
            PeerMessage::Error(failure) => match failure.n {
                // The edit is as it should be, and this peer may well lack its base.
                Some(n) if matches!(failure.error.code, Code::MissingChanges | Code::Conflict) => {
                    (n, refusal(failure.error.code))
                }
                Some(_) => return socket.complain(&format!("refused a sound edit: {}", failure.error)),
                None => bail!("the peer ends the connection"),
            },
            PeerMessage::Saved(saved) => return self.confirm(socket, saved.n),
            _ => return Ok(()),
        };
        match self.unsaved.iter_mut().find(|edit| edit.outcome == Outcome::Unknown).filter(|edit| edit.n == n) {
            Some(edit) => edit.outcome = outcome,
            None => return socket.complain("answered a request out of turn"),
        }
        Ok(())
    }

    fn confirm(&mut self, socket: &Socket, through: u64) -> Result<()> {
        while let Some(edit) = self.unsaved.front_mut().filter(|edit| edit.n <= through) {
            let name = match &edit.outcome {
                Outcome::Durable(name) => name.clone(),
                Outcome::Unknown => return socket.complain("called an edit saved before it had answered it"),
                _ => break,
            };
            edit.outcome = Outcome::Saved(name.clone());
            let edit = self.unsaved.pop_front().expect("it is at the front");
            self.note(&socket.peer, &edit);
            self.writer.base.clone_from(&name);
            self.writer.written.push(Receipt { key: edit.key, version: name.clone(), name, saved: true });
        }
        Ok(())
    }

    fn note(&self, peer: &str, edit: &Unsaved) {
        let call = self.desk.call(peer, edit.sent_us);
        self.writer.note(call, &edit.key, edit.follows.clone(), &edit.splices, edit.outcome.clone());
    }
}

fn live_step(edit: &api::Edit) -> LiveStep {
    match edit {
        api::Edit::Splice(splice) => LiveStep::Splice(splice.clone()),
        api::Edit::Move(moved) => LiveStep::Move(*moved),
        _ => unreachable!("a draft for the live socket has only offsets"),
    }
}
