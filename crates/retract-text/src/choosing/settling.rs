//! Settles a place, as one change that can be undone.

use super::{Ask, Chooser, Decision};
use crate::change::Role;
use crate::checkout::OpSet;
use crate::local::{Effect, Link};
use crate::review::{KEPT_PASSAGES, OpenPlace};
use crate::{Action, Change, ChangeId, Document, Error, Key, Received, Signature, Written};

/// Why a place cannot be settled in some way.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("no such place is marked")]
    NoSuchPlace,
    #[error("{0} has already settled this place")]
    Settled(String),
    #[error("this place can only be left as it is, or edited by hand")]
    OnlyLeave,
}

/// What a settlement would write. It fits only the document that made it, until that next changes.
pub struct Plan {
    action: Action,
    places: Vec<String>,
    decisions: Vec<Decision>,
    /// The settlement that has left the place already.
    done: Option<ChangeId>,
}

impl Action {
    const ALL: [Self; 4] = [Self::Leave, Self::Remove, Self::Restore, Self::Keep];

    /// As it is stored.
    fn name(self) -> &'static str {
        ["leave", "remove", "restore", "keep"][self as usize]
    }

    /// One that a later release wrote counts as `Leave`.
    pub(crate) fn named(name: &str) -> Self {
        Self::ALL.into_iter().find(|action| action.name() == name).unwrap_or(Self::Leave)
    }
}

impl Document {
    /// Works out how to settle a place, or with `whole_spot` all that are decided with it.
    pub fn plan(&self, place: &str, action: Action, whole_spot: bool) -> Result<Plan, Refusal> {
        let view = self.view();
        let OpenPlace { ids, edits, targets, words, left } = match view.open_place(place, whole_spot) {
            Err(Refusal::Settled(_)) if action == Action::Leave => {
                let done = view.settlement(place).map(|op| view.history.id(view.history.lv(op)));
                return Ok(Plan { action, places: vec![place.to_owned()], decisions: Vec::new(), done });
            }
            open => open?,
        };
        if action != Action::Leave && edits.is_empty() {
            return Err(Refusal::OnlyLeave);
        }
        let ask = Ask { edits: &edits, action, words: &words };
        let decisions = Chooser::new(view, &targets).settling(&ask, &OpSet::of_slots(left));
        Ok(Plan { action, places: ids, decisions, done: None })
    }

    /// The settlement is `written.id.run`. It is listed among the reverts, and undone like one.
    pub fn settle(&mut self, plan: Plan, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| document.write_plan(plan, signature, key))
    }

    /// Writes other choices for passages that an earlier revert has kept. That raises no level, so it is a settlement, whose
    /// undo leaves the revert standing.
    pub(crate) fn settle_anew(
        &mut self,
        decisions: Vec<Decision>,
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<Written, Error> {
        let action = if decisions.iter().any(|it| it.has(Link::Original)) { Action::Restore } else { Action::Remove };
        self.write_plan(Plan { action, places: vec![KEPT_PASSAGES.into()], decisions, done: None }, signature, key)
    }

    fn write_plan(&mut self, plan: Plan, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        let Plan { action, places, decisions, done } = plan;
        // A key must be stored, or its retry would settle the place anew after an undo.
        if let Some(done) = done.filter(|_| key.is_none()) {
            return Ok(Written::retry(done));
        }
        let history = &mut self.history;
        let effects = places.iter().map(|place| Effect::Settles(history.log(place, action.name()))).collect();
        // What it did to the text goes with the revert, and then the place is open again.
        let conditions = decisions.iter().take(1).flat_map(|it| &it.links).filter(|(link, _)| *link == Link::While);
        let first = Decision { effects, links: conditions.cloned().collect(), ..Decision::default() };
        let operations: Vec<_> = [first].into_iter().chain(decisions).map(|it| it.intern(history)).collect();
        self.open(Role::Settle, signature, &operations, key)
    }

    /// Takes in, as its own write, a change that a copy of this document has made.
    pub fn take_over(&mut self, change: Change, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| {
            Ok(match document.receive(&change)? {
                Received::Applied(patches) => Written { id: change.id(), change: Some(change), patches },
                Received::Duplicate => Written::retry(change.id()),
            })
        })
    }
}

impl Chooser<'_> {
    /// What a settlement writes. The slots that were `left` stay.
    pub(super) fn settling(&self, &Ask { edits, action, words }: &Ask, left: &OpSet) -> Vec<Decision> {
        match action {
            Action::Leave => Vec::new(),
            Action::Remove => self.deleting(edits, self.removing(edits, words, left)),
            Action::Restore => {
                self.deleting(edits, vec![Decision { drops: self.original(edits, left), ..Decision::default() }])
            }
            Action::Keep => {
                let (view, targets) = (self.view, self.by_target(edits));
                let earlier = targets.iter().flat_map(|(edits, _)| view.choices_about(edits, Link::Original)).collect();
                let ending = targets.first().and_then(|(_, target)| Decision::releasing(view, earlier, target));
                ending.into_iter().chain(self.keeping(edits)).collect()
            }
        }
    }
}
