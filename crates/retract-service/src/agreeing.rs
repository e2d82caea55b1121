//! The writes that the holders agree on, and the guard of a copied write that selects. See [`super::once`].

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use retract_api::Code;
use retract_sync::{DocId, Error, Moment, Need, Node, Time, Try};
use retract_text::{Change, ChangeId, Document, Heard, Key, RunId, Written};

use super::cluster::peer_names;
use super::failure::{Failure, Result};
use super::handle::{Handle, written};
use super::line::{Line, Permit};
use super::taken_back;

/// However short a request's wait for saving is, the holders get this long to answer.
const AGREEING_MS: u64 = 3_000;

/// What a request says of its other tries, and who hears its answer.
#[derive(Clone, Copy)]
pub enum Sender {
    Client(Try),
    /// The client cannot come back to this peer, so a plan that is left here leaves it in doubt.
    Relay(Try),
}

/// A write as far as it gets without waiting.
pub enum Made {
    Written(ChangeId),
    Planned(Key, Vec<Change>),
}

/// Lines of writes that must each see the one before, although that is only a plan for a while.
#[derive(Default)]
pub struct Lines(Mutex<BTreeMap<(DocId, String), Weak<Line>>>);

impl Lines {
    fn join(&self, doc: DocId, name: &str) -> Arc<Line> {
        let mut lines = self.0.lock().expect("no holder of the lock panics");
        lines.retain(|_, line| line.strong_count() > 0);
        let known = lines.entry((doc, name.to_owned())).or_default();
        let line = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&line);
        line
    }
}

impl Handle {
    /// Waits for the earlier writes in one of the document's lines: an author's edits, or with no name the shares.
    pub async fn line_up(&self, name: &str) -> Permit {
        self.api.lines.join(self.doc, name).enter().await
    }

    /// Comes before a copied write that selects by what this peer holds, so that its copies may differ. The holders have
    /// been asked `since`. A retry waits if an earlier try may be saved on the silent ones, except on an offline laptop.
    pub async fn guard_selection(&self, key: Key, since: Moment) -> Result<()> {
        let (Sender::Client(which) | Sender::Relay(which), doc) = (self.sender, self.doc);
        let guard = |node: &mut Node, now| {
            if node.read(now, doc, |document| document.written_with(key))??.is_some() {
                return Ok(Vec::new());
            }
            let (silent, is_alone) = (node.unheard(doc, since), node.has_heard_no_machine(doc, since));
            let is_offline_laptop = is_alone && node.profile().owner.is_some();
            if which == Try::Again && !is_offline_laptop && node.may_hide_saved_work(doc, &silent) {
                return Ok(silent);
            }
            let heard = match is_alone && !silent.is_empty() {
                true => Heard::Nobody,
                false if node.may_have_saved_apart(doc, &silent, since) => Heard::Some,
                false => Heard::Enough,
            };
            let slow_ms = node.clock_slow_ms(now);
            if heard < Heard::Enough || slow_ms.is_some() {
                let signature = node.sign(now, &self.caller.writer(), "");
                node.write(now, doc, |document| document.note_try(key, heard, slow_ms, &signature))?;
            }
            Ok(Vec::new())
        };
        let silent = peer_names(&self.api, &self.with(guard).await?);
        if silent.is_empty() {
            return Ok(());
        }
        let message = format!(
            "an earlier try may be saved on {}, so its outcome is unknown; send this again later, or with a new key to \
             take back what this peer holds now",
            silent.join(" and ")
        );
        Err(Failure::new(Code::Unavailable, message).with(|it| (it.uncertain, it.unreachable) = (Some(true), silent)))
    }

    /// Writes some attributes, or plans that if there is a key.
    pub fn make(
        &self,
        node: &mut Node,
        now: Time,
        key: Option<Key>,
        make: impl FnOnce(&mut Document) -> Result<Written, retract_text::Error>,
    ) -> Result<Made> {
        Ok(match key {
            Some(key) => planned(key, node.read(now, self.doc, |document| document.planned(make))??),
            None => Made::Written(node.write(now, self.doc, make)?),
        })
    }

    /// Writes a revert, an undo or a settlement that a copy of the document has made.
    pub async fn adopt(&self, Written { id, change, .. }: Written, key: Option<Key>) -> Result<ChangeId> {
        let Some(change) = change else { return Ok(id) };
        self.with(|node, now| Ok(node.write_revert(now, self.doc, |document| document.take_over(change, key))?)).await
    }

    /// The key's change, which need not be the one that was planned here.
    pub async fn conclude(&self, made: Made, wait: u64) -> Result<ChangeId> {
        self.note_begun();
        let (key, plan) = match made {
            Made::Written(change) => return Ok(change),
            Made::Planned(key, plan) => (key, plan),
        };
        // A plan may have taken long to make. Once it has left, nothing can be refused any more.
        self.with(|_, _| Ok(())).await?;
        let (Sender::Client(which) | Sender::Relay(which)) = self.sender;
        Ok(match (self.agree(key, plan, which, wait).await, self.sender) {
            (Err(Error::CutOff { has_plan: true }), Sender::Relay(_)) => Err(Error::Undecided),
            (outcome, _) => outcome,
        }?)
    }

    async fn agree(&self, key: Key, plan: Vec<Change>, which: Try, wait: u64) -> Result<ChangeId, Error> {
        let need = Need::Agree { doc: self.doc, key, plan, which };
        self.api.core.request_on(need, wait.max(AGREEING_MS), self.stale).await.map(written)
    }

    /// Plans a change in `run`, or else in the caller's automatic one, and has that agreed. Gives the key's change, and
    /// whether it is this one.
    pub async fn agree_in_run(
        &self,
        (run, key): (Option<RunId>, Key),
        wait: u64,
        make: impl FnOnce(&mut Document, RunId) -> Result<Result<Written, retract_text::Error>> + Send + 'static,
    ) -> Result<(ChangeId, bool)> {
        let (doc, writer) = (self.doc, self.caller.writer());
        let sign = |node: &mut Node, now| {
            let run = run.or_else(|| node.automatic_run(now, doc, &writer));
            Ok((run.ok_or_else(|| node.sign_automatic(now, &writer)), node.sign(now, &writer, "")))
        };
        let (place, signature) = self.with(sign).await?;
        let draft = move |copy: &mut Document| {
            let (run, opening) = match place {
                Ok(run) => (run, None),
                Err(opening) => copy.open_run(&opening, None).map(|opened| (opened.id.run, opened.change))?,
            };
            let Written { id, change, .. } = make(copy, run)?.map_err(|error| taken_back::explain(copy, error))?;
            let Some(change) = change else { return Ok((None, Made::Written(id))) };
            let handover =
                if copy.needs_handover(id, signature.token) { copy.hand_over(id, &signature)?.change } else { None };
            Ok((Some(id), Made::Planned(key, opening.into_iter().chain([change]).chain(handover).collect())))
        };
        let ((own, made), copy) = self.study_on_spare(draft).await?;
        let change = self.conclude(made, wait).await?;
        self.api.core.with(|node, now| {
            node.keep_spare(now, doc, *copy);
            if run.is_none() {
                node.note_agreed_edit(now, doc, &writer, change);
            }
            node.mark_stint(now, doc, &writer, change, false);
        });
        Ok((change, own == Some(change)))
    }
}

fn planned(key: Key, Written { id, change, .. }: Written) -> Made {
    change.map_or(Made::Written(id), |change| Made::Planned(key, vec![change]))
}
