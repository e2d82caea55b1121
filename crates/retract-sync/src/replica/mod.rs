//! One document on this peer: in memory or not, with all that is in progress for it.
//!
//! A replica knows nothing of other documents, or of how the roster spreads. Each method gets a [`Context`] with the
//! placement, the time and the outbox. What has to be weighed against other documents goes on the agenda.

mod apply;
mod context;
mod invariants;
mod lapses;
mod loading;
mod mending;
mod merge;
mod moves;
mod orphans;
mod pull;
mod runs;
mod saving;
mod serve;
mod snapshots;
mod transfer;

use std::collections::BTreeSet;

use std::collections::BTreeMap;

use retract_text::{ChangeId, Document, Version};

pub(crate) use self::apply::Pushed;
pub(crate) use self::context::{Clock, Context, DiskState};
pub(crate) use self::loading::{Eviction, HOLD_MS, Haste, Inbox};
pub(crate) use self::mending::RESTATER;
pub(crate) use self::mending::{Damage, Shortfall};
pub(crate) use self::merge::{MergePlan, Merged, merge};
pub(crate) use self::pull::{Answer, Progress, Reply};
pub(crate) use self::runs::Activity;
pub(crate) use self::saving::Wait;
use crate::anti_entropy::Part;
use crate::catalog::CopyRole;
use crate::handoff::Offer;
use crate::holders::Standing;
use crate::knowledge::{Condition, CopyState};
use crate::placement::Peers;
use crate::wire::Stamp;
use crate::{Action, Error, PeerId, Summary, Ticket, Time};

/// A peer holds tens of thousands, nearly all idle. So whatever only a busy one needs is behind the two boxes.
pub(crate) struct Replica {
    /// Has `replicas == 0` until the document's first change is here.
    pub summary: Summary,
    /// The disk may hold more than `summary` says, until the document has been loaded.
    pub summary_is_old: bool,
    pub state: CopyState,
    pub role: CopyRole,
    /// It has been a home's copy, or is from before the start. Any other is only passing through to its homes.
    pub has_stayed: bool,
    pub standing: Standing,
    /// The other homes, then the other listed holders, then the pins.
    pub others: Peers,
    pub other_homes: u8,
    pub other_servers: u16,
    pub part: Part,
    /// Its condition in the census. `None` has it filed again at the end of the step, since something else has changed.
    pub filed_as: Option<Condition>,
    /// The ticket of the last append, and the logical time of the last change to the copy or its placement.
    pub appended: u64,
    pub altered: Stamp,
    pub watchers: u32,
    /// Set and cleared only by loading and unloading.
    pub loaded: Option<Box<Loaded>>,
    ongoing: Option<Box<Ongoing>>,
}

/// A document in memory.
#[derive(Default)]
pub(crate) struct Loaded {
    pub document: Document,
    orphans: orphans::Orphans,
    pub activity: runs::Activity,
    pub vigil: lapses::Vigil,
    /// The copy on which an edit was last planned, and until when it is kept.
    pub spare: Option<Box<(Document, u64)>>,
    /// The latest answer of each peer that was asked for the document.
    pub answers: BTreeMap<PeerId, Answer>,
    /// The peer's return, if any, since which the other holders have been heard.
    pub checked_return_ms: Option<u64>,
    /// Requests to look at again when the document changes.
    pub waiters: BTreeSet<Ticket>,
    /// The last use by a client, here or on another replica, and the last use of any kind.
    pub used_ms: Option<u64>,
    touched_ms: u64,
    /// Set while the copy has a [`Damage`].
    pub salvage: Option<mending::Salvage>,
    pub summary_is_stored: bool,
    /// The last revert or undo made here that changed the length of some passage.
    pub resizing_revert: Option<ChangeId>,
    snapshots: snapshots::Snapshots,
    transfer_failed: bool,
    /// It is new here, or was loaded to be compacted. One loaded for another peer must stay until that asks again.
    unasked_for: bool,
    /// The loss of its first change was accepted. Until it is dropped, a restart would raise the alarm again.
    is_given_up: bool,
    /// It has not looked for late reverts, since it was catching up.
    has_put_off_steps: bool,
}

/// What waits for the disk, a worker or another peer.
#[derive(Default)]
struct Ongoing {
    loading: Option<loading::Loading>,
    pending: Option<saving::Pending>,
    pulls: BTreeMap<PeerId, pull::Pull>,
    cursors: BTreeMap<PeerId, serve::Cursor>,
    incoming: Option<transfer::Incoming>,
    exports: BTreeMap<PeerId, serve::Export>,
    offer: Option<Offer>,
}

/// What a replica is doing, as far as the limits and timers for all documents need to know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Doing {
    pub loaded: bool,
    pub loading: bool,
    pub saving: bool,
    pub pulls: usize,
    pub cursors: usize,
    pub receiving: bool,
    pub exports: usize,
}

impl Loaded {
    pub fn use_now(&mut self, now: Time) {
        (self.used_ms, self.touched_ms) = (Some(now.steady_ms), now.steady_ms);
    }
}

impl Replica {
    /// A copy that has yet to arrive.
    pub fn empty() -> Self {
        Self {
            summary: Summary::default(),
            summary_is_old: false,
            state: CopyState::new(Condition::Arriving),
            role: CopyRole::Guest,
            has_stayed: false,
            others: Peers::new(),
            other_homes: 0,
            other_servers: 0,
            standing: Standing::default(),
            part: Part::Nothing,
            filed_as: None,
            appended: 0,
            altered: 0,
            watchers: 0,
            loaded: None,
            ongoing: None,
        }
    }

    pub fn loaded(&self) -> Option<&Loaded> {
        self.loaded.as_deref()
    }

    pub fn loaded_mut(&mut self) -> Option<&mut Loaded> {
        self.loaded.as_deref_mut()
    }

    /// For a caller who has seen to the load.
    pub fn in_memory(&self) -> &Loaded {
        self.loaded().expect("the document is in memory")
    }

    /// For a client's use.
    pub fn document(&mut self, now: Time) -> Result<&mut Document, Error> {
        let loaded = self.loaded_mut().filter(|loaded| loaded.document.is_created()).ok_or(Error::NotOpen)?;
        loaded.use_now(now);
        Ok(&mut loaded.document)
    }

    /// Whether this copy is known to hold the version, without loading anything.
    pub fn holds(&self, version: &Version) -> bool {
        match self.loaded() {
            Some(loaded) => loaded.document.is_created() && loaded.document.holds(version),
            None => self.is_sound() && self.summary.version == *version,
        }
    }

    pub fn is_watched(&self) -> bool {
        self.watchers > 0
    }

    pub fn tell_watchers_to_check(&self, cx: &mut Context) {
        if self.is_watched() {
            cx.agenda.access_changes += 1;
            cx.actions.push_back(Action::Moved { doc: cx.doc });
        }
    }

    /// For a copy that may have gone back on what its watchers were shown, or may show them a change twice.
    fn dismiss_watchers(&self, cx: &mut Context) {
        if self.is_watched() {
            cx.actions.push_back(Action::Reloaded { doc: cx.doc });
        }
    }

    pub fn wake_waiters(&self, cx: &mut Context) {
        cx.agenda.woken.extend(self.loaded().into_iter().flat_map(|loaded| &loaded.waiters));
    }

    /// A guest's offer to the homes, if one is out.
    pub fn offer(&mut self) -> &mut Option<Offer> {
        &mut self.ongoing().offer
    }

    fn ongoing(&mut self) -> &mut Ongoing {
        self.ongoing.get_or_insert_default()
    }

    pub fn doing(&self) -> Doing {
        let loaded = self.loaded.is_some();
        self.ongoing.as_ref().map_or(Doing { loaded, ..Doing::default() }, |ongoing| Doing {
            loaded,
            loading: ongoing.loading.is_some(),
            saving: ongoing.pending.is_some(),
            pulls: ongoing.pulls.len(),
            cursors: ongoing.cursors.len(),
            receiving: ongoing.incoming.is_some(),
            exports: ongoing.exports.len(),
        })
    }

    /// Ends a step. A replica in memory keeps its box, or each keystroke would allocate one.
    pub fn rest(&mut self) -> Doing {
        let doing = self.doing();
        self.ongoing.take_if(|ongoing| doing == Doing::default() && ongoing.offer.is_none());
        doing
    }

    /// A new link starts with a comparison, which finds again whatever was being fetched over the old one.
    pub fn forget_peer(&mut self, peer: PeerId) {
        let ongoing = self.ongoing();
        ongoing.pulls.remove(&peer);
        ongoing.cursors.remove(&peer);
        ongoing.exports.remove(&peer);
        ongoing.incoming.take_if(|incoming| incoming.is_fetching_from(peer));
    }

    /// Repeats or gives up the pulls and transfers that have stalled, in both directions.
    pub fn review_exchanges(&mut self, cx: &mut Context) {
        self.review_answers(cx);
        self.review_transfer(cx);
        self.review_pulls(cx);
    }
}
