//! Settles a place, as one change that can be undone.

use super::{Ask, Chooser, Decision, Plan};
use crate::checkout::OpSet;
use crate::local::Link;
use crate::review::OpenPlace;
use crate::{Action, Document};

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

impl Action {
    const ALL: [Self; 4] = [Self::Leave, Self::Remove, Self::Restore, Self::Keep];

    /// As it is stored.
    pub(super) fn name(self) -> &'static str {
        ["leave", "remove", "restore", "keep"][self as usize]
    }

    /// One that a later release wrote counts as `Leave`.
    pub(crate) fn named(name: &str) -> Self {
        Self::ALL.into_iter().find(|action| action.name() == name).unwrap_or(Self::Leave)
    }
}

impl Document {
    /// Works out how to settle a place, or with `whole_spot` all that are decided with it.
    pub fn plan_settlement(&self, place: &str, action: Action, whole_spot: bool) -> Result<Plan, Refusal> {
        let view = self.view();
        let OpenPlace { ids, edits, targets, words, left } = match view.open_place(place, whole_spot) {
            Err(Refusal::Settled(_)) if action == Action::Leave => {
                let done = view.settlement(place).map(|op| view.history.id(view.history.lv(op)));
                return Ok(Plan::settling(action, vec![place.to_owned()], Vec::new(), done));
            }
            open => open?,
        };
        if action != Action::Leave && edits.is_empty() {
            return Err(Refusal::OnlyLeave);
        }
        // To remove what stands in place of hidden words is to decide their whole spot.
        if action == Action::Remove && !whole_spot && !view.in_order(&words).iter().any(|it| it.visible) {
            return self.plan_settlement(place, action, true);
        }
        let ask = Ask { edits: &edits, action, words: &words };
        let decisions = Chooser::new(view, &targets).settling(&ask, &OpSet::of_slots(left));
        Ok(Plan::settling(action, ids, decisions, None))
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
