//! Laptops whose owners have lost access to a document that they pin.
//!
//! Servers take only sealed changes from such a laptop, which include all that it has saved. Its pin is *barred*, and has the
//! laptop awaited like any other, until the homes have had time to share all that it saved with any of them. Then each
//! *releases* it, and tells any that asks.

use std::collections::{BTreeMap, BTreeSet};

use retract_text::Version;

use crate::catalog::CopyRole;
use crate::provenance::Saved;
use crate::wire::{DocMessage, Stamp};
use crate::{DocId, MemberState, Node, PeerId, Summary};

/// Well within the time for which a holder counts as in touch.
const REVIEW_MS: u64 = 1_000;
/// For the other homes to get the removal, and this one all that they had taken until then.
const CALM_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Barred {
    next_review_ms: u64,
    calm_since_ms: BTreeMap<(DocId, PeerId), u64>,
}

impl Node {
    fn barred_pins<'a>(&'a self, summary: &'a Summary) -> impl Iterator<Item = PeerId> + 'a {
        summary.pins.iter().copied().filter(|peer| {
            let member = self.member(*peer).filter(|member| member.state == MemberState::Active);
            let owner = member.and_then(|member| member.profile.owner.as_ref());
            owner.is_some_and(|owner| self.register().role_of_laptop(*peer, owner, summary).is_none())
        })
    }

    /// Only a home follows the document closely enough to release a pin, so only a home waits for one.
    pub(crate) fn unreleased_pins(&self, doc: DocId) -> impl Iterator<Item = PeerId> {
        let home = self.docs.get(&doc).filter(|replica| replica.role == CopyRole::Home);
        let barred = home.into_iter().flat_map(|replica| self.barred_pins(&replica.summary));
        barred.filter(move |laptop| !self.roster.released.contains(&(doc, *laptop)))
    }

    pub(super) fn review_barred_pins(&mut self) {
        let now_ms = self.now.steady_ms;
        if now_ms < self.knowledge.losses.barred.next_review_ms || !self.has_read_its_disk() {
            return;
        }
        let pinned = self.agenda.census.documents(|kind| kind.role == CopyRole::Home && kind.has_pins);
        let barred = pinned.flat_map(|doc| self.barred_pins(&self.docs[&doc].summary).map(move |laptop| (doc, laptop)));
        let (mut released, mut calm_since_ms) = (BTreeSet::new(), BTreeMap::new());
        for pin in Vec::from_iter(barred) {
            let since_ms = self.knowledge.losses.barred.calm_since_ms.get(&pin).copied().unwrap_or(now_ms);
            if self.roster.released.contains(&pin) || (self.is_calm(pin) && now_ms - since_ms >= CALM_MS) {
                released.insert(pin);
            } else if self.is_calm(pin) {
                calm_since_ms.insert(pin, since_ms);
            } else if self.is_awaited(pin.1) {
                // This may be a new home or a new disk, and the loss later than the release.
                let (doc, laptop) = pin;
                self.links.tell_each(
                    self.docs[&doc].homes(),
                    doc,
                    DocMessage::BarredPin { laptop, is_released: false },
                );
            }
        }
        self.knowledge.losses.barred = Barred { next_review_ms: now_ms + REVIEW_MS, calm_since_ms };
        if released != self.roster.released {
            self.roster.released = released;
            self.gossip.store_in_time();
        }
    }

    /// The holders keep up with each other, and none has lost what the laptop may have.
    fn is_calm(&self, (doc, laptop): (DocId, PeerId)) -> bool {
        let is_behind = |home: &PeerId| self.links.open.get(home).is_none_or(|link| link.last_beat.is_behind);
        !self.is_awaited(laptop)
            && !self.docs[&doc].homes().iter().any(is_behind)
            && self.possible_holders(doc).into_iter().all(|peer| self.is_in_touch(doc, peer))
    }

    pub(crate) fn on_barred_pin(&mut self, from: PeerId, doc: DocId, laptop: PeerId, is_released: bool) {
        if !self.links.is_server(from) {
            return;
        }
        if is_released && self.unreleased_pins(doc).any(|it| it == laptop) {
            self.roster.released.insert((doc, laptop));
            self.gossip.store_in_time();
        } else if !is_released && self.roster.released.contains(&(doc, laptop)) {
            self.links.tell(from, doc, DocMessage::BarredPin { laptop, is_released: true });
        }
    }

    /// The laptop has to show a copy that it is refused. It `held` that version, which after damage can be less than it saved.
    pub(crate) fn take_back_saved(&mut self, laptop: PeerId, doc: DocId, stamp: Stamp, held: &Version, saved: &Saved) {
        // A summary knows only the latest changes.
        if !self.ensure_loaded(doc) {
            return;
        }
        let ((sealed, unsealed), is_home) =
            (saved.weigh(self.notary.as_ref(), doc), self.docs[&doc].role == CopyRole::Home);
        let is_released = is_home && self.unreleased_pins(doc).all(|it| it != laptop);
        if self.holds(doc, held) || (self.holds(doc, &sealed) && (is_released || self.holds(doc, &unsealed))) {
            let answer = DocMessage::Refused { stamp, has_saved: true };
            self.with(doc, |replica, cx| replica.confirm_when_durable(cx, laptop, answer, Vec::new));
        } else if is_home && !self.holds(doc, &sealed) {
            self.context(doc).note_lag(laptop, sealed, true);
        }
    }
}
