//! Whether what damage has taken from this server, and no other holder has, can have been saved.
//!
//! A saved change was on a second machine, which must then have forgotten it. That is just what would make giving this server
//! up take an explicit order: a loss that it has not shown its copies for, or a restart since which it is unmet. Neither ends
//! while it is damaged. Without such a ground the change was never saved, and goes as it would with a lost disk: with no alarm.

use std::collections::BTreeMap;

use retract_store::{HEARD, RESTORED, Request, WHEREABOUTS};

use crate::member::Backups;
use crate::wire::Stamp;
use crate::{Action, Life, Node, PeerId};

/// How often the other servers are asked, while the answer is open.
const ASKING_MS: u64 = 2_000;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Verdict {
    #[default]
    MayBeSaved,
    /// The copy may yet be mended.
    Unasked,
    /// No holder had the rest at this time.
    Asked(Stamp),
    /// Nor has everyone answered since. The alarm is this server's alone so far.
    Open(Stamp),
    NeverSaved,
}

#[derive(Default)]
pub(super) struct Inquest {
    next_ms: u64,
    /// A restore has brought changes that may have been saved anywhere, and other machines may still lack them.
    pub is_restored: bool,
    /// That was so when this process started.
    pub began_restored: bool,
    /// When the homes were last asked about those.
    called: Option<(Stamp, u64)>,
    /// When the disk had been read, and when the homes are next asked about what it had restored.
    handing_on: Option<(Stamp, u64)>,
    /// As the stored roster had them.
    laptops: BTreeMap<PeerId, Life>,
}

impl Node {
    pub(crate) fn note_laptops_at_start(&mut self) {
        let laptops = self.members().filter(|member| member.is_laptop());
        self.knowledge.losses.inquest.laptops = laptops.map(|laptop| (laptop.id(), laptop.life)).collect();
    }

    pub(crate) fn is_undamaged(&mut self) -> bool {
        self.knowledge.damage.is_empty() && self.has_read_its_disk()
    }

    pub(super) fn review_verdicts(&mut self) {
        self.review_restore();
        self.review_handing_on();
        let open = self.knowledge.damage.iter().filter_map(|(doc, damage)| match damage.verdict {
            Verdict::Asked(stamp) => Some((*doc, stamp, true)),
            Verdict::Open(stamp) => Some((*doc, stamp, false)),
            _ => None,
        });
        let open = Vec::from_iter(open);
        // Any search tells of this server as a whole.
        let Some(&(first, earliest, _)) = open.iter().min_by_key(|(_, stamp, _)| *stamp) else { return };
        let Some(found) = self.surveys.found(first, earliest) else {
            let next_ms = &mut self.knowledge.losses.inquest.next_ms;
            if self.now.steady_ms >= *next_ms || open.iter().any(|(.., is_awaited)| *is_awaited) {
                *next_ms = self.now.steady_ms + ASKING_MS;
                self.search(first);
            }
            return;
        };
        let has_ground = found.unmet.contains(&self.me)
            || self.may_hold_only_copies(self.own_entry())
            || self.knowledge.losses.inquest.is_restored
            || !self.has_company();
        let (asked, is_any_silent) = (found.asked, !found.silent.is_empty());
        for (doc, ..) in open.into_iter().filter(|(_, stamp, _)| *stamp < asked) {
            let pins = || self.docs[&doc].summary.pins.iter().filter_map(|laptop| self.member(*laptop));
            // A laptop's disk can be put back too, and nobody else watches for that once this server has restarted.
            let has_restarted = pins().any(|it| self.knowledge.losses.inquest.laptops.get(&it.id()) != Some(&it.life));
            let verdict = if has_ground || has_restarted {
                Verdict::MayBeSaved
            } else if is_any_silent || !self.awaited_laptops(|other, _| other == doc).is_empty() {
                Verdict::Open(asked)
            } else {
                Verdict::NeverSaved
            };
            self.with(doc, |replica, cx| replica.take_verdict(cx, verdict));
        }
    }

    /// Takes [`Backups::has_restored`] out of this server's entry. `status` waits for that, and its receipts count too.
    fn review_handing_on(&mut self) {
        let backups = self.own_entry().backups();
        if !backups.has_restored || !self.gossip.joined || !self.has_read_its_disk() {
            return;
        }
        let (now, now_ms) = (self.stamp(), self.now.steady_ms);
        let (since, next_ms) = *self.knowledge.losses.inquest.handing_on.get_or_insert((now, now_ms));
        if self.is_all_elsewhere(since) {
            self.adopt(self.own_entry().clone().with_backups(&Backups { has_restored: false, ..backups }).raised(1));
            self.gossip.hasten_ring();
            self.follow_roster();
        } else if now_ms >= next_ms {
            // A receipt lists all that is lacking, so a long handover asks seldom.
            let pause_ms = ((now_ms - self.started_ms) / 8).min(ASKING_MS);
            self.knowledge.losses.inquest.handing_on = Some((since, now_ms + pause_ms));
            self.call_roll(now);
        } else {
            // A new ring voids the receipts.
            self.call_roll(since);
        }
    }

    fn review_restore(&mut self) {
        if !self.knowledge.losses.inquest.is_restored || !self.gossip.joined || !self.is_undamaged() {
            return;
        }
        let (now, now_ms) = (self.stamp(), self.now.steady_ms);
        let (since, called_ms) = *self.knowledge.losses.inquest.called.get_or_insert((now, now_ms));
        if now_ms - called_ms < ASKING_MS {
            return;
        }
        if self.is_all_elsewhere(since) {
            self.knowledge.losses.inquest.is_restored = false;
            for name in [HEARD, WHEREABOUTS, RESTORED] {
                self.actions.push_back(Action::Disk(Request::PutBlob { name: name.into(), bytes: Vec::new() }));
            }
        } else {
            self.knowledge.losses.inquest.called = Some((now, now_ms));
            self.call_roll(now);
        }
    }
}
