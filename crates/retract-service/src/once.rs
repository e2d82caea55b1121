//! Makes a key have one effect, on whichever peers its request is tried.
//!
//! | Path | Request | How |
//! | --- | --- | --- |
//! | Fixed | An edit that is placed at its `base`, in its `run`; a create | Every peer builds the same change. |
//! | Copied | A revert, an undo or a settlement | Each peer writes its own change at once, and the copies count as one. |
//! | Agreed | Any other write with a key | The change is only planned here, and the holders choose one plan. |
//! | Alone | The same, with `alone` | The plan is written at once, on the caller's word. |
//!
//! The opening of a run is none of these, since a spare one is empty.

use retract_api::Code;
use retract_sync::{Need, Node, Try};
use retract_text::{ChangeId, Document, Key};

use super::agreeing::{Made, Sender};
use super::failure::Result;
use super::handle::Handle;

/// A request's key, if it has one, and its path. A fixed write looks for its earlier tries as an agreed one does.
#[derive(Clone, Copy)]
pub enum Keyed {
    Copied(Option<Key>),
    Agreed(Option<Key>),
}

pub enum Once<T> {
    New(T),
    /// An earlier try made this change.
    Repeat(ChangeId),
}

impl<T> Once<T> {
    pub fn or_repeat(self, repeat: impl FnOnce(ChangeId) -> T) -> T {
        match self {
            Self::New(made) => made,
            Self::Repeat(first) => repeat(first),
        }
    }
}

impl Once<ChangeId> {
    pub fn change(self) -> ChangeId {
        self.or_repeat(|first| first)
    }
}

impl Handle {
    /// Runs `write`, with all its checks, unless an earlier try has had the effect. So nothing that this effect would make
    /// fail can refuse a retry, even if the earlier try arrives while `write` waits.
    pub async fn once<T>(&self, keyed: Keyed, wait: u64, write: impl Future<Output = Result<T>>) -> Result<Once<T>> {
        let (key, earlier) = match keyed {
            Keyed::Copied(key) => (key, self.earlier_copy(key, wait).await?),
            Keyed::Agreed(key) => (key, self.earlier_try(key, wait).await?),
        };
        if let Some(first) = earlier {
            return Ok(Once::Repeat(first));
        }
        let refusal = match write.await {
            Ok(made) => return Ok(Once::New(made)),
            Err(refusal) => refusal,
        };
        match self.first_copy(key).await {
            Ok(Some(first)) => Ok(Once::Repeat(first)),
            Err(reused) if reused.code() == Code::KeyReused => Err(reused),
            // Another failure must not hide that this one leaves the outcome unknown.
            _ => Err(refusal),
        }
    }

    /// The change that has used this key. Ask before anything that the first copy could have made fail.
    pub async fn first_copy(&self, key: Option<Key>) -> Result<Option<ChangeId>> {
        let Some(key) = key else { return Ok(None) };
        self.read(|document| Ok(document.written_with(key)?)).await
    }

    /// The change of an earlier try, also of one that has left only its plan here.
    pub async fn earlier_try(&self, key: Option<Key>, wait: u64) -> Result<Option<ChangeId>> {
        match (self.first_copy(key).await?, key) {
            (None, Some(key)) if self.api.core.peek(|node| node.has_plan(self.doc, key)) => {
                Box::pin(self.conclude(Made::Planned(key, Vec::new()), wait)).await.map(Some)
            }
            (first, _) => Ok(first),
        }
    }

    /// The same for a write whose copies count as one. Only release e710879b can have left a plan for it.
    async fn earlier_copy(&self, key: Option<Key>, wait: u64) -> Result<Option<ChangeId>> {
        let mut alone = self.clone();
        alone.sender = Sender::Client(Try::Alone);
        let mut any = alone.earlier_try(key, wait).await?;
        if any.is_none()
            && key.is_some()
            && matches!(self.sender, Sender::Client(Try::Again) | Sender::Relay(Try::Again))
        {
            let asking_ms = self.api.core.peek(Node::time_to_answer_ms);
            self.request(Need::CaughtUp { doc: self.doc }, asking_ms).await.ok();
            any = self.first_copy(key).await?;
        }
        let Some(any) = any else { return Ok(None) };
        self.copy_for_receipt(any).await.map(Some)
    }

    async fn copy_for_receipt(&self, any: ChangeId) -> Result<ChangeId> {
        // Release e710879b made a restore as an edit.
        let leader = |it: &mut Document| it.copy_for_receipt(any.run).filter(|_| it.is_step(any.run) || any.seq == 0);
        self.read(|it| Ok(leader(it).unwrap_or(any))).await
    }

    /// Waits until a copied write is saved. Gives the copy that its receipt names, which a try that raced it may have made.
    pub async fn saved_copy(&self, own: ChangeId, wait: u64) -> Result<(ChangeId, bool)> {
        let saved = self.saved(own, wait).await?;
        let leader = self.copy_for_receipt(own).await?;
        Ok(if leader != own && saved && self.saved(leader, wait).await? { (leader, true) } else { (own, saved) })
    }
}
