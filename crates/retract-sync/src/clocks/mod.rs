//! The cluster's time, by which sweeps and revocations tell earlier work from later.
//!
//! It is the median of the servers' wall clocks. Each peer learns it from its neighbours, and keeps it by its steady clock
//! while it is cut off. A peer whose own wall clock is off says so in a note, which every peer stores for good. So a date
//! can be corrected anywhere, whatever has become of the clock that gave it. While all clocks are right there are no notes.

mod ledger;
mod watch;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use self::ledger::{Basis, Note, RANDOM_BITS};
pub use self::ledger::{Date, Lead, Ledger};
use self::watch::{Watch, offset_of};
use crate::wire::Message;
use crate::{Node, PeerId, Time};

/// Clocks that are no further apart agree, and one that moves by no more has made no step.
pub const CLOCK_SLACK_MS: u64 = 250;

/// Only drift shows no sooner. A new link or a step of a clock has the time asked at once.
const ASK_EVERY_MS: u64 = 30_000;
/// Those beside a peer on the ring are always asked, and others while it has asked fewer than this.
const ENOUGH_ASKED: usize = 8;

/// What a peer's clock read in a survey.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub unix_ms: u64,
    /// The process's first reading.
    pub process: u64,
    /// As in a [`Date`].
    pub mark: u32,
    /// By the peer's own notes, the last of which under that mark had this number.
    pub lead: Lead,
    pub last_note: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerClock {
    pub peer: PeerId,
    pub reading: Reading,
    /// Behind the median. An answer that was slow to come adds its delay.
    pub behind_ms: i64,
}

/// The least and the most that a time is ahead of this peer's steady clock.
type Bounds = [i64; 2];

/// A linked server that has been asked the time.
struct Source {
    asked_ms: u64,
    /// An answer to a question before this says nothing.
    since_ms: u64,
    /// Its wall clock, and what it takes the cluster's time to be.
    told: Option<(Bounds, Belief)>,
}

#[derive(Clone, Copy)]
struct Belief {
    bounds: Bounds,
    /// It was learnt, and has been kept by a steady clock that cannot have stood still.
    is_kept: bool,
}

pub(crate) struct Clocks {
    pub ledger: Arc<Ledger>,
    watch: Watch,
    sources: BTreeMap<PeerId, Source>,
    /// The notes do not yet allow for the start, or for the last step.
    is_unnoted: bool,
}

impl Clocks {
    pub fn new(now: Time, seed: u64) -> Self {
        Self { ledger: Arc::default(), watch: Watch::new(now, seed), sources: BTreeMap::new(), is_unnoted: true }
    }

    pub fn date(&self, me: PeerId, now: Time) -> Date {
        Date { peer: me, mark: self.watch.present().mark, ms: now.unix_ms }
    }

    /// Takes in a new entry of the roster's, if it is a note.
    pub fn hear(&mut self, entry: &str) {
        if Ledger::is_note(entry) {
            Arc::make_mut(&mut self.ledger).add(entry);
        }
    }

    pub fn is_settled(&self) -> bool {
        self.watch.is_settled()
    }

    /// A note on this peer's latest dates may be a moment away.
    pub fn is_learning(&self) -> bool {
        !self.is_settled() && self.sources.values().any(|source| source.told.is_none())
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.sources.remove(&peer);
    }

    #[inline]
    pub fn read(&mut self, now: Time) {
        if self.watch.read(now) {
            self.sources.clear();
            self.is_unnoted = true;
        }
    }

    /// How far ahead the clock is taken to be after a restart, which may have put it right.
    fn inherited(&self, me: PeerId) -> Lead {
        self.ledger.notes_of(me).next().map_or_else(Lead::default, |last| last.lead.or_right())
    }

    fn belief(&self, me: PeerId) -> Belief {
        let (learnt, Lead(least_ms, most_ms)) = (self.watch.offsets_ms(), self.inherited(me));
        let guessed = [most_ms, least_ms].map(|lead_ms| self.watch.present().wall_ms.saturating_sub(lead_ms));
        Belief { bounds: learnt.unwrap_or(guessed), is_kept: learnt.is_some_and(|[from_ms, to_ms]| from_ms == to_ms) }
    }

    /// The cluster's time, less the steady clock. It goes on as it was for as long as `silent` servers could make that the
    /// median. Of two times that were kept apart the later counts, since a pause can only lose time.
    fn vote(&self, me: PeerId, silent: usize, is_laptop: bool) -> (i64, Basis) {
        let (own_ms, told) = (self.watch.present().wall_ms, || self.sources.values().filter_map(|source| source.told));
        let walls = Vec::from_iter(told().map(|(wall, _)| wall).chain((!is_laptop).then_some([own_ms; 2])));
        let [least, most] = [0, 1].map(|end| {
            let mut all = Vec::from_iter(walls.iter().map(|wall| wall[end]));
            all.sort_unstable();
            all
        });
        let middle = (walls.len() + silent) / 2;
        let low_ms = walls.len().checked_sub(middle + 1).map_or(i64::MIN, |at| least[at]);
        let high_ms = most.get(middle).copied().unwrap_or(i64::MAX);
        let beliefs = || told().map(|(_, belief)| belief).chain([self.belief(me)]);
        let kept =
            beliefs().filter(|it| it.is_kept).map(|it| it.bounds).reduce(|a, b| [a[0].max(b[0]), a[1].max(b[1])]);
        // Where none has kept it, it is what all hold possible.
        let shared = beliefs().map(|it| it.bounds).reduce(|a, b| [a[0].max(b[0]), a[1].min(b[1])]);
        let shared = shared.filter(|[from_ms, to_ms]| from_ms.saturating_sub_unsigned(CLOCK_SLACK_MS) <= *to_ms);
        let kept = kept.or(shared.map(|[from_ms, to_ms]| [from_ms.min(to_ms), from_ms.max(to_ms)]));
        let [from_ms, to_ms] = kept.unwrap_or([least[walls.len() / 2], most[walls.len() / 2]]);
        // Within what a slow answer leaves open, nothing has changed, or else this peer's clock is right.
        let likely_ms = match self.watch.offset_ms {
            Some(kept_ms) if self.is_settled() && kept_ms.abs_diff(own_ms) > CLOCK_SLACK_MS => kept_ms,
            _ if (from_ms..=to_ms).contains(&own_ms) => own_ms,
            kept_ms => kept_ms.unwrap_or(from_ms.midpoint(to_ms)),
        };
        let offset_ms = likely_ms.clamp(from_ms, to_ms).clamp(low_ms, high_ms);
        let agrees =
            |[from_ms, to_ms]: &&Bounds| offset_ms.abs_diff(offset_ms.clamp(*from_ms, *to_ms)) <= CLOCK_SLACK_MS;
        let basis = match 2 * walls.iter().filter(agrees).count() > walls.len() {
            true => Basis::Known,
            false if kept.is_some() || silent == 0 => Basis::Tie,
            false => Basis::Guess,
        };
        (offset_ms, basis)
    }
}

impl Node {
    pub fn clock_ledger(&self) -> Arc<Ledger> {
        self.clocks.ledger.clone()
    }

    /// For a date that others will rely on.
    pub(crate) fn read_clock(&mut self) -> Reading {
        if self.clocks.is_unnoted {
            self.note_clock(None);
        }
        let (date, Clocks { ledger, watch, .. }) = (self.clocks.date(self.me, self.now), &self.clocks);
        let (lead, last_note) = (ledger.lead(date), ledger.last_number(date));
        Reading { unix_ms: date.ms, process: watch.process, mark: date.mark, lead, last_note }
    }

    /// For a signature of this time.
    pub(crate) fn nonce(&mut self, now: Time) -> u64 {
        self.clocks.read(now);
        u64::from(self.read_clock().mark) << RANDOM_BITS | self.random() >> (u64::BITS - RANDOM_BITS)
    }

    /// A server dates the growth of its copies all the time, so it waits only for an answer that is on its way.
    pub(crate) fn review_clock(&mut self) {
        if self.clocks.is_unnoted && !self.own_entry().is_laptop() && self.is_briefed(self.now) {
            self.note_clock(None);
        }
    }

    /// When a link comes up, and with each heartbeat.
    pub(crate) fn ask_the_time(&mut self, peer: PeerId) {
        let (now_ms, sources) = (self.now.steady_ms, &self.clocks.sources);
        let is_due = match sources.get(&peer) {
            Some(source) if source.told.is_none() => {
                self.links.open.get(&peer).is_some_and(|it| now_ms - source.asked_ms > it.delay_ms)
            }
            Some(source) => now_ms - source.asked_ms >= ASK_EVERY_MS,
            None => sources.len() < ENOUGH_ASKED || self.contacts.adjacent.contains(&peer),
        };
        if is_due && self.links.is_server(peer) {
            let new = Source { asked_ms: now_ms, since_ms: now_ms, told: None };
            self.clocks.sources.entry(peer).or_insert(new).asked_ms = now_ms;
            let is_unknown = self.links.open[&peer].last_beat.roster != self.roster.digest();
            let notes = (is_unknown && self.own_entry().is_laptop()).then(|| self.clocks.ledger.printed(self.me));
            notes.inspect(|notes| self.tell_notes(peer, notes));
            self.links.send(peer, &Message::AskTime { asked_ms: now_ms, unix_ms: self.now.unix_ms });
        }
    }

    pub(crate) fn on_ask_time(&mut self, from: PeerId, asked_ms: u64, unix_ms: u64) {
        let now = self.now;
        let Belief { bounds, is_kept } = self.clocks.belief(self.me);
        let cluster_ms = bounds.map(|offset_ms| now.steady_ms.saturating_add_signed(offset_ms));
        self.links.send(from, &Message::Time { asked_ms, unix_ms: now.unix_ms, cluster_ms, is_kept });
        // The median may have moved with the asker's clock.
        let (wall_ms, delay_ms) =
            (offset_of(unix_ms, now.steady_ms), self.links.open.get(&from).map_or(0, |it| it.delay_ms));
        let has_moved = |([from_ms, to_ms], _): (Bounds, _)| {
            wall_ms.abs_diff(wall_ms.clamp(from_ms, to_ms)) > CLOCK_SLACK_MS + delay_ms
        };
        if self.clocks.sources.get(&from).is_some_and(|source| source.told.is_some_and(has_moved)) {
            self.clocks.forget(from);
            self.ask_the_time(from);
        }
    }

    pub(crate) fn on_time(&mut self, from: PeerId, asked_ms: u64, unix_ms: u64, cluster_ms: [u64; 2], is_kept: bool) {
        let now_ms = self.now.steady_ms;
        let Some(source) = self.clocks.sources.get_mut(&from).filter(|it| (it.since_ms..=now_ms).contains(&asked_ms))
        else {
            return;
        };
        let bounds = |time_ms: u64| [now_ms, asked_ms].map(|steady_ms| offset_of(time_ms.min(1 << 60), steady_ms));
        let belief =
            Belief { bounds: [bounds(cluster_ms[0].min(cluster_ms[1]))[0], bounds(cluster_ms[1])[1]], is_kept };
        (source.told, source.since_ms) = (Some((bounds(unix_ms), belief)), asked_ms);
        let is_silent = |peer: &&PeerId| self.clocks.sources.get(peer).is_none_or(|source| source.told.is_none());
        let is_laptop = self.own_entry().is_laptop();
        let silent = self.contacts.adjacent.iter().filter(is_silent).count();
        let (offset_ms, basis) = self.clocks.vote(self.me, silent, is_laptop);
        // A laptop has nobody's word for it but a server's, which may have none itself.
        self.note_clock(Some((offset_ms, if is_laptop { Basis::Known } else { basis })));
        self.release_dates();
        self.follow_roster();
    }

    /// Writes what the notes lack of all that is known of this clock. `learnt` is the cluster's time, less the steady clock.
    fn note_clock(&mut self, learnt: Option<(i64, Basis)>) {
        let (is_laptop, Clocks { ledger, watch, .. }) = (self.own_entry().is_laptop(), &self.clocks);
        let (present, last) = (watch.present(), ledger.notes_of(self.me).next().copied());
        let is_plain = |it: Note| it.lead.is_near(Lead::default()) && (it.basis == Basis::Known || is_laptop);
        let guess = self.clocks.inherited(self.me);
        let basis = match learnt {
            Some((_, basis)) => basis,
            None if watch.offset_ms.is_none() && !is_laptop && self.has_company() => Basis::Guess,
            None => Basis::Known,
        };
        let leads = watch.leads(learnt.map(|(offset_ms, _)| offset_ms), is_laptop);
        let allow = |lead: Lead| if basis == Basis::Guess { lead.or_right() } else { lead };
        let mut wanted = Vec::from_iter(leads.map(|(it, lead)| (it.mark, it.from_ms, lead.map_or(guess, allow))));
        let settled = learnt.map(|(offset_ms, _)| offset_ms).filter(|_| basis != Basis::Guess);
        wanted.extend(
            settled
                .map(|offset_ms| present.wall_ms.saturating_sub(offset_ms))
                .map(|ms| (present.mark, self.now.unix_ms, Lead(ms, ms))),
        );
        // Only notes put a peer's marks in order. So around an odd one, they are written although they correct nothing.
        let is_odd = last.is_some_and(|it| !is_plain(it)) || wanted.iter().any(|it| !it.2.is_near(Lead::default()));
        let mut notes = Vec::new();
        for (mark, from_ms, lead) in wanted {
            let ledger = &self.clocks.ledger;
            let is_noted = match ledger.note_for(Date { peer: self.me, mark, ms: from_ms }) {
                Some(old) => lead.is_near(old.lead) && (old.basis == Basis::Guess) == (basis == Basis::Guess),
                None => !is_odd && basis == Basis::Known,
            };
            if !is_noted && !ledger.is_full(self.me) {
                let written_ms = settled.filter(|_| mark == present.mark);
                let written_ms =
                    written_ms.map_or(u64::MAX, |offset_ms| self.now.steady_ms.saturating_add_signed(offset_ms));
                let (number, after) =
                    ledger.notes_of(self.me).next().map_or((1, mark), |it| (it.number.saturating_add(1), it.mark));
                notes.push(Note { number, mark, after, from_ms, lead, basis, written_ms }.print(self.me));
                self.merge_revocations(notes[notes.len() - 1..].to_vec());
            }
        }
        self.clocks.is_unnoted = false;
        settled.inspect(|offset_ms| self.clocks.watch.settle(*offset_ms, self.now.unix_ms));
        if is_laptop {
            Vec::from_iter(self.clocks.sources.keys().copied())
                .into_iter()
                .for_each(|peer| self.tell_notes(peer, &notes));
        }
    }

    /// No roster of a laptop's is believed, so its notes come by themselves.
    fn tell_notes(&mut self, server: PeerId, notes: &[String]) {
        if !notes.is_empty() {
            self.links.send(server, &Message::ClockNotes(notes.to_vec()));
        }
    }

    pub(crate) fn on_clock_notes(&mut self, from: PeerId, notes: Vec<String>) {
        for note in notes.into_iter().filter(|note| Note::parse(note).is_some_and(|(peer, _)| peer == from)) {
            if !self.clocks.ledger.is_full(from) {
                self.merge_revocations(vec![note]);
            }
        }
        self.follow_roster();
    }
}
