//! Telling within a second that this server's clients would fare better on another machine.
//!
//! Each sign compares it with the others, and allows for the stalls of its own loop. So where all are slow or busy alike, none
//! is sick. `vitals` judges by fixed limits and over several seconds, for operators.

use std::collections::BTreeSet;

use crate::fitness::Phase;
use crate::links::Link;
use crate::vitals::SLOW_MS;
use crate::wire::Message;
use crate::{Action, Ailment, DocId, Node, PeerId, Time};

/// A server with clients asks for a sign of life when no other machine has spoken for so long, and gives them as long again.
const QUIET_MS: u64 = 250;
const ROUND_TRIPS: u64 = 4;
/// Between two questions. A longer gap between ticks counts for no more than two, since the process itself stood still.
const ASKING_GAP_MS: u64 = 40;
const MOST_ASKED: usize = 4;
/// Word from another machine that is no older shows that this one is not cut off.
const FRESH_MS: u64 = 100;
/// So many signs in a row, over so long, are no hiccup. Nor is one commit that is late by the third figure.
const SIGNS: u32 = 3;
const LASTING_MS: u64 = 400;
const HUNG_MS: u64 = 700;
/// Once its clients have left, a sick machine shows few signs. So it counts as sick for so long after the last.
const RECOVERY_MS: u64 = 5_000;
/// Clients that stay are asked again, at gaps that double between these.
const REMINDER_MS: [u64; 2] = [1_000, 60_000];

#[derive(Default)]
struct Streak {
    signs: u32,
    since_ms: u64,
}

impl Streak {
    /// Says whether the signs have lasted.
    fn add(&mut self, since_ms: u64, now_ms: u64) -> bool {
        if self.signs == 0 {
            self.since_ms = since_ms;
        }
        self.signs = self.signs.saturating_add(1);
        self.signs >= SIGNS && now_ms - self.since_ms >= LASTING_MS
    }
}

/// How this disk does against those of the homes that confirm its saves.
#[derive(Default)]
pub(crate) struct Race {
    /// When a save came to wait for this disk alone, and how long the other home had taken.
    behind: Option<(u64, u64)>,
    lost: Streak,
}

impl Race {
    pub fn note_lead(&mut self) {
        self.lost = Streak::default();
    }

    pub fn note_behind(&mut self, now_ms: u64, other_took_ms: u64) {
        self.behind.get_or_insert((now_ms, other_took_ms));
    }
}

#[derive(Default)]
pub(crate) struct Sickness {
    /// The live sockets.
    pub clients: usize,
    /// When to look next, if sooner than the usual tick.
    pub due_ms: Option<u64>,
    asked_ms: u64,
    /// How long all other machines have owed an answer.
    unanswered_ms: Option<u64>,
    slow_links: Streak,
    /// For a slow disk or a bad link.
    until_ms: u64,
    is_cut_off: bool,
    /// While it is sick: when to tell the clients next, and the gap after that.
    reminder: Option<(u64, u64)>,
}

impl Node {
    pub fn is_sick(&self) -> bool {
        self.sickness.reminder.is_some()
    }

    /// Whether it has just heard from another machine, and is fit for a sick one's clients. If not, it asks them.
    pub fn is_shown_well(&mut self, now: Time) -> bool {
        self.enter(now);
        let is_heard = self.heard_elsewhere_ms().is_some_and(|heard_ms| self.now.steady_ms - heard_ms <= FRESH_MS);
        if !is_heard {
            self.ask_for_life(self.one_on_each_machine());
        }
        is_heard && !self.is_sick() && self.hindrance().is_none()
    }

    /// The homes on other machines that its clients should try. One that is cut off cannot know how they are.
    pub fn homes_for_the_sick(&self, doc: DocId) -> Vec<PeerId> {
        let mut homes = if self.sickness.is_cut_off { self.route(doc).peers } else { self.fit_homes(doc) };
        homes.retain(|peer| self.member(*peer).is_some_and(|it| it.profile.machine != self.profile().machine));
        homes
    }

    /// A commit has ended. `others_wait` says that saves which are confirmed elsewhere wait for a later one.
    pub(crate) fn judge_commit(&mut self, others_wait: bool) {
        let (now_ms, late_ms) = (self.now.steady_ms, self.disk_late_ms());
        let race = &mut self.agenda.saving.race;
        let Some((since_ms, other_took_ms)) = race.behind.take() else { return };
        race.behind = others_wait.then_some((now_ms, other_took_ms));
        if late_ms < SLOW_MS {
            race.note_lead();
        } else if race.lost.add(since_ms, now_ms) {
            self.sickness.until_ms = now_ms + RECOVERY_MS;
        }
    }

    /// Beyond what the other home's own pace, or a stall of this loop, would explain.
    fn disk_late_ms(&self) -> u64 {
        let Some((since_ms, other_took_ms)) = self.agenda.saving.race.behind else { return 0 };
        (self.now.steady_ms - since_ms).saturating_sub(2 * (other_took_ms + self.latest_stall_ms()))
    }

    pub(crate) fn review_sickness(&mut self, since_last_tick_ms: u64) {
        let now_ms = self.now.steady_ms;
        self.sickness.due_ms = None;
        let is_in_use = self.sickness.clients > 0 || self.is_sick() || !self.agenda.index.saving.is_empty();
        // One that is cut off while it catches up stays in that phase, with the clients of the documents that were ready.
        let is_stuck = self.phase == Phase::CatchingUp && self.sickness.clients > 0 && self.is_cut_off();
        let serves = self.phase == Phase::Serving || is_stuck;
        if is_in_use && serves && !self.own_entry().is_laptop() && self.has_company() {
            self.sickness.is_cut_off = self.hears_nobody(since_last_tick_ms);
            let goes_on = self.is_sick() && matches!(self.ailment(), Some(Ailment::SlowDisk | Ailment::BadLink));
            if self.are_links_slow() || self.disk_late_ms() >= HUNG_MS || goes_on {
                self.sickness.until_ms = now_ms + RECOVERY_MS;
            }
        } else {
            let Sickness { unanswered_ms, slow_links, is_cut_off, .. } = &mut self.sickness;
            (*unanswered_ms, *slow_links, *is_cut_off) = Default::default();
        }
        let ([least_ms, most_ms], Sickness { reminder, is_cut_off, until_ms, .. }) = (REMINDER_MS, &mut self.sickness);
        let next = match *reminder {
            _ if !*is_cut_off && now_ms >= *until_ms => None,
            None => Some((now_ms + least_ms, 2 * least_ms)),
            Some((due_ms, gap_ms)) if due_ms <= now_ms => Some((now_ms + gap_ms, most_ms.min(2 * gap_ms))),
            waiting => waiting,
        };
        if std::mem::replace(reminder, next) != next {
            self.beat_soon();
            self.actions.push_back(Action::Sickness);
        }
    }

    fn links_elsewhere(&self) -> impl Iterator<Item = (PeerId, &Link)> {
        self.links.open.iter().filter(|(_, link)| link.is_server() && !link.is_beside).map(|(peer, link)| (*peer, link))
    }

    fn heard_elsewhere_ms(&self) -> Option<u64> {
        self.links_elsewhere().filter(|(_, link)| link.expected != 0).map(|(_, link)| link.heard_ms).max()
    }

    fn hears_nobody(&mut self, since_last_tick_ms: u64) -> bool {
        let now_ms = self.now.steady_ms;
        let quiet_until_ms = self.heard_elsewhere_ms().map_or(0, |heard_ms| heard_ms + QUIET_MS);
        self.sickness.due_ms = Some(quiet_until_ms.max(now_ms + ASKING_GAP_MS));
        if now_ms < quiet_until_ms {
            self.sickness.unanswered_ms = None;
            return self.is_cut_off();
        }
        let waited_ms = self.sickness.unanswered_ms.map_or(0, |ms| ms + since_last_tick_ms.min(2 * ASKING_GAP_MS));
        if self.sickness.unanswered_ms.replace(waited_ms).is_none() {
            self.ask_for_life(self.one_on_each_machine());
        }
        let round_trip_ms = self.links_elsewhere().map(|(_, link)| link.delay_ms).min().unwrap_or(0);
        waited_ms >= QUIET_MS + ROUND_TRIPS * (round_trip_ms + u64::from(self.late_ms()))
    }

    /// One slow link may be the far end's fault, and one to a busy machine is. It takes most links, to several machines.
    fn are_links_slow(&mut self) -> bool {
        let (now_ms, allowed_ms) = (self.now.steady_ms, SLOW_MS.saturating_add(self.links.in_loop_ms));
        let is_slow = |link: &Link| !link.shape.is_busy && link.round_trips.excess_ms(link.delay_ms) >= allowed_ms;
        let slow = Vec::from_iter(self.links_elsewhere().filter(|(_, link)| is_slow(link)).map(|(peer, _)| peer));
        if 2 * slow.len() <= self.links_elsewhere().count() || self.count_machines(&slow) < 2 {
            self.sickness.slow_links = Streak::default();
            // Losses spoil only some round trips, and take longer to show.
            return self.ailment() == Some(Ailment::BadLink);
        }
        self.sickness.due_ms = Some(now_ms + ASKING_GAP_MS);
        self.ask_for_life(slow);
        self.sickness.slow_links.add(now_ms, now_ms)
    }

    fn one_on_each_machine(&self) -> Vec<PeerId> {
        let mut machines = BTreeSet::new();
        let is_first = |peer: &PeerId| machines.insert(self.member(*peer).map(|it| &it.profile.machine));
        let in_touch = self.links_elsewhere().map(|(peer, _)| peer).filter(|peer| self.is_healthy(*peer));
        in_touch.filter(is_first).take(MOST_ASKED).collect()
    }

    /// Every release answers this question at once.
    fn ask_for_life(&mut self, peers: Vec<PeerId>) {
        let Time { steady_ms: asked_ms, unix_ms } = self.now;
        if asked_ms >= self.sickness.asked_ms + ASKING_GAP_MS {
            self.sickness.asked_ms = asked_ms;
            peers.into_iter().for_each(|peer| self.links.send(peer, &Message::AskTime { asked_ms, unix_ms }));
        }
    }
}
