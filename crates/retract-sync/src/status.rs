//! One peer's answer to "is everything safe?", and the cluster's.

use std::collections::BTreeSet;

use retract_text::Version;

use crate::catalog::CopyRole;
use crate::census::Kind;
use crate::knowledge::{Condition, Lack};
use crate::roster::Roster;
use crate::wire::Stamp;
use crate::{Counters, DocId, Node, PeerId, Status, Survey};

const EXAMPLES: usize = 20;

impl Status {
    /// An edit that has waited this long for a second machine is at risk, rather than merely on its way.
    pub const UNSAVED_TOO_LONG_MS: u64 = 1_000;
}

impl Survey {
    /// For `Query::Status`: every change that was saved before it began is on the disks of all its homes.
    pub fn is_safe(&self) -> bool {
        self.is_all_in_place() && self.still_meeting().is_empty()
    }

    fn is_all_in_place(&self) -> bool {
        let is_well = |status: &Status| {
            status.disk_failure.is_none()
                && status.seen_short + status.damaged + status.unreadable == 0
                && status.awaited.is_empty()
                && status.refused.is_empty()
                && status.outsiders.is_empty()
                && status.oldest_unsaved_ms < Status::UNSAVED_TOO_LONG_MS
        };
        self.silent.is_empty() && self.statuses.iter().all(is_well)
    }

    /// Where all else is well: the servers that have restarted, and have yet to compare their copies with some other. The death
    /// of that one would look like a loss.
    pub fn still_meeting(&self) -> BTreeSet<PeerId> {
        let answered = BTreeSet::from_iter(self.statuses.iter().map(|status| status.peer));
        let waits = |it: &&Status| it.unmet.iter().any(|peer| *peer != it.peer && answered.contains(peer));
        let waiting = self.statuses.iter().filter(waits).map(|status| status.peer);
        if self.is_all_in_place() { waiting.collect() } else { BTreeSet::new() }
    }
}

/// The counts of [`Status`] that depend on the other homes.
struct Tally {
    me: PeerId,
    first_home_of: u64,
    short_of_copies: u64,
    seen_short: u64,
    examples: BTreeSet<(DocId, u8)>,
}

/// What another home has of a copy here.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Held {
    All,
    Part,
    /// Or it is out of reach.
    Nothing,
    /// It is in reach, and its receipt is late.
    Unknown,
}

impl Tally {
    /// The home with the lowest ID counts a document, so that the peers' counts add up. One that has no copy cannot. Nor does
    /// one see that a document is short for no other reason than its own lag.
    fn add<'a>(
        &mut self,
        kind: &Kind,
        report: impl Fn(PeerId) -> Held,
        roster: &Roster,
        count: u64,
        docs: impl Iterator<Item = &'a DocId>,
    ) {
        let is_home = kind.role == CopyRole::Home;
        // A home that cannot confirm is no stand-in for a machine that dies.
        let counts = is_home && kind.can_confirm;
        let (mut copies, mut lagging, mut is_first, mut is_first_whole) = (u8::from(counts), 0, is_home, is_home);
        for &home in &kind.homes {
            let (held, is_seated) = (report(home), kind.seats(roster, home));
            copies += u8::from(held == Held::All && is_seated);
            lagging += u8::from(held == Held::Part && is_seated);
            is_first &= home > self.me || held == Held::Nothing;
            is_first_whole &= home > self.me || held == Held::Part;
        }
        let is_in_charge = is_first || (is_first_whole && copies + lagging >= kind.replicas);
        self.first_home_of += count * u64::from(is_first);
        if copies < kind.replicas {
            self.seen_short += count;
            self.short_of_copies += count * u64::from(is_in_charge);
            for doc in docs.take(EXAMPLES) {
                if self.examples.insert((*doc, copies + u8::from(!counts))) && self.examples.len() > EXAMPLES {
                    self.examples.pop_last();
                }
            }
        }
    }
}

impl Node {
    /// It goes by the homes' heartbeats, where a survey has their receipts.
    pub fn status(&self) -> Status {
        self.status_as_of(None)
    }

    pub(crate) fn status_as_of(&self, roll_call: Option<Stamp>) -> Status {
        let now_ms = self.now.steady_ms;
        let mut unsaved: Vec<_> = self.unsaved().collect();
        unsaved.sort_unstable();
        let census = &self.agenda.census;
        let that_are = |condition| census.documents(move |kind| kind.condition == condition);
        let lost = self.documents_with_lost_changes();
        let mut damaged = lost.clone();
        damaged.extend(that_are(Condition::Damaged).chain(self.knowledge.damage.keys().copied()));
        let partial = census.documents(|kind| kind.is_created() && !kind.condition.is_whole());
        let filling = partial.filter(|doc| !self.is_known_to_lag(*doc));
        let (tally, (lagging, lag_ms)) = (self.tally(roll_call), self.known_lag());
        let failing = |peer: &PeerId| !self.is_healthy(*peer) && self.member(*peer).is_some_and(|it| !it.is_laptop());
        Status {
            peer: self.me,
            ready: self.can_serve(),
            disk_failure: self.disk.failure.clone(),
            ailment: self.ailment(),
            documents: census.count(Kind::is_created),
            first_home_of: tally.first_home_of,
            loaded: self.agenda.index.loaded.len() as u64,
            memory_bytes: self.memory_bytes() as u64,
            unsaved_changes: unsaved.iter().map(|(_, _, count)| count).sum(),
            oldest_unsaved_ms: unsaved.first().map_or(0, |(since_ms, ..)| now_ms - since_ms),
            unsaved_examples: unsaved
                .iter()
                .take(EXAMPLES)
                .map(|(since_ms, doc, _)| (*doc, now_ms - since_ms))
                .collect(),
            behind: lagging + filling.count() as u64,
            lag_ms,
            short_of_copies: tally.short_of_copies,
            seen_short: tally.seen_short,
            short_examples: tally.examples.into_iter().collect(),
            handing_off: census
                .count(|kind| kind.is_created() && matches!(kind.role, CopyRole::Guest | CopyRole::Leaving)),
            damaged: damaged.len() as u64,
            lost: lost.into_iter().take(EXAMPLES).collect(),
            unreadable: that_are(Condition::Unreadable).count() as u64,
            unreadable_examples: that_are(Condition::Unreadable).take(EXAMPLES).collect(),
            links: self.links.open.len() as u64,
            unreachable: self.neighbours().into_iter().filter(failing).collect(),
            twins: self.linked_twins(),
            outsiders: self.outsiders(),
            awaited: self.awaited_laptops(|_, _| true),
            unmet: self.unmet_partners(),
            refused: self.refused_work(),
            stuck_plans: self.stuck_plans(),
            is_filling: self.is_filling(),
            has_unstored_marks: self.has_unstored_marks(),
        }
    }

    /// A laptop whose owner has lost access is not held up: its unsaved edits are never taken.
    fn refused_work(&self) -> Vec<(PeerId, DocId)> {
        let refused = self.links.open.iter().flat_map(|(peer, link)| link.refused.iter().map(|it| (*peer, it)));
        // If even its first change is refused, there is no copy here. And another server may have taken the work since.
        let is_held_up = |&(peer, (&doc, end)): &(PeerId, (&DocId, &Option<Version>))| {
            self.placement(doc).iter().any(|home| home.peer == self.me)
                && self.link_may_touch(peer, doc)
                && end.as_ref().is_none_or(|end| !self.holds(doc, end))
        };
        refused.filter(is_held_up).map(|(peer, (doc, _))| (peer, *doc)).collect()
    }

    /// It has joined its cluster, and can use its disk.
    pub fn can_serve(&self) -> bool {
        self.is_ready() && self.disk.failure.is_none()
    }

    /// An estimate of what the loaded documents take.
    pub fn memory_bytes(&self) -> usize {
        self.agenda.residency.memory_bytes
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// A home counts as a copy only on its own word, so the number of short documents
    /// falls as a new machine fills, not as it joins. `None` stands for any document that no receipt names.
    fn held_by(&self, doc: Option<DocId>, home: PeerId, roll_call: Option<Stamp>) -> Held {
        let lack = match roll_call {
            _ if !self.is_healthy(home) => Some(Lack::Copy),
            Some(asked) => {
                let Some(lacking) = self.receipt_since(home, asked) else { return Held::Unknown };
                doc.and_then(|doc| lacking.get(&doc).copied())
            }
            None => self.links.open[&home].last_beat.is_behind.then_some(Lack::Changes),
        };
        lack.map_or(Held::All, |lack| if lack == Lack::Copy { Held::Nothing } else { Held::Part })
    }

    fn tally(&self, roll_call: Option<Stamp>) -> Tally {
        let mut tally =
            Tally { me: self.me, first_home_of: 0, short_of_copies: 0, seen_short: 0, examples: BTreeSet::new() };
        if self.own_entry().is_laptop() || !self.is_healthy(self.me) {
            return tally;
        }
        let receipts = self.links.open.keys().filter_map(|home| self.receipt_since(*home, roll_call?));
        let named: BTreeSet<DocId> = receipts.flat_map(|lacking| lacking.keys()).copied().collect();
        for (kind, docs) in self.agenda.census.kinds().filter(|(kind, _)| kind.is_created()) {
            let mut unnamed = docs.len() as u64;
            for doc in docs.intersection(&named) {
                tally.add(kind, |home| self.held_by(Some(*doc), home, roll_call), &self.roster, 1, [doc].into_iter());
                unnamed -= 1;
            }
            tally.add(kind, |home| self.held_by(None, home, roll_call), &self.roster, unnamed, docs.difference(&named));
        }
        tally
    }
}
