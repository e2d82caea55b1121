//! The notes that say which clocks have been wrong, and so what each date was by the cluster's time.

use std::collections::{BTreeMap, BTreeSet};

use retract_text::Signature;
use serde::{Deserialize, Serialize};

use super::CLOCK_SLACK_MS;
use crate::PeerId;
use crate::ids::hash_bytes;

/// Starts a note's printed form, in which it spreads and is stored with the revocations.
const NOTE: &str = "clock:";
pub(super) const MOST_NOTES_OF_A_PEER: usize = 2_000;
const MOST_TOLERANCE_MS: u64 = 5_000;

/// The low bits of a signature's nonce, which are random. The rest are its date's mark.
pub(super) const RANDOM_BITS: u32 = 40;

/// A reading of a wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Date {
    pub peer: PeerId,
    /// A peer takes a new one at each start, and when its clock is set back. So the dates under one are in order.
    pub mark: u32,
    pub ms: u64,
}

impl Date {
    pub fn of(signature: &Signature) -> Self {
        let peer = signature.origin.parse().unwrap_or(PeerId(0));
        Self { peer, mark: (signature.nonce >> RANDOM_BITS) as u32, ms: signature.time_ms }
    }

    pub fn shares_clock_with(self, other: Self) -> bool {
        (self.peer, self.mark) == (other.peer, other.mark)
    }
}

/// The least and the most that a clock is ahead of the cluster's time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lead(pub i64, pub i64);

impl Lead {
    pub(super) fn between(one_ms: i64, other_ms: i64) -> Self {
        Self(one_ms.min(other_ms), one_ms.max(other_ms))
    }

    /// Widened, so that the clock may be right.
    pub(super) fn or_right(self) -> Self {
        Self(self.0.min(0), self.1.max(0))
    }

    /// The earliest and the latest that a date was by the cluster's time.
    pub fn correct(self, date_ms: u64) -> [u64; 2] {
        [self.1, self.0].map(|lead_ms| date_ms.saturating_add_signed(lead_ms.saturating_neg()))
    }

    /// The further off a clock is, the less its drift matters.
    pub(super) fn is_near(self, noted: Self) -> bool {
        let is_near = |new_ms: i64, old_ms: i64| {
            new_ms.abs_diff(old_ms) <= (CLOCK_SLACK_MS + old_ms.unsigned_abs() / 50).min(MOST_TOLERANCE_MS)
        };
        is_near(self.0, noted.0) && is_near(self.1, noted.1)
    }
}

/// What a note rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Basis {
    /// The process has yet to learn the cluster's time.
    Guess,
    /// As many servers' clocks say otherwise.
    Tie,
    Known,
}

/// Holds for a peer's dates under a mark from `from_ms` on, but for those that a note with a greater number holds for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Note {
    pub number: u64,
    pub mark: u32,
    /// The mark of the last note that its writer knew, or its own. A peer that loses its disk gives numbers again, so
    /// only this puts two marks in order.
    pub after: u32,
    pub from_ms: u64,
    pub lead: Lead,
    pub basis: Basis,
    /// The cluster's time, if that had just been learnt and the mark was the peer's present one. Otherwise `u64::MAX`.
    pub written_ms: u64,
}

impl Note {
    pub fn print(self, peer: PeerId) -> String {
        let Self { number, mark, after, from_ms, lead: Lead(least_ms, most_ms), basis, written_ms } = self;
        format!("{NOTE}{peer}:{number}:{mark}:{after}:{from_ms}:{least_ms}:{most_ms}:{}:{written_ms}", basis as u8)
    }

    /// Takes only the one printed form, so that an entry of the roster's is a note on every peer or on none.
    pub fn parse(text: &str) -> Option<(PeerId, Self)> {
        fn next<'a, T: std::str::FromStr>(parts: &mut impl Iterator<Item = &'a str>) -> Option<T> {
            parts.next()?.parse().ok()
        }
        let parts = &mut text.strip_prefix(NOTE)?.split(':');
        let (peer, number, mark, after, from_ms) =
            (next(parts)?, next(parts)?, next(parts)?, next(parts)?, next(parts)?);
        let lead = Lead::between(next(parts)?, next(parts)?);
        let basis = *[Basis::Guess, Basis::Tie, Basis::Known].get(next::<usize>(parts)?)?;
        let note = Self { number, mark, after, from_ms, lead, basis, written_ms: next(parts)? };
        (note.print(peer) == text).then_some((peer, note))
    }

    fn holds_for(&self, date: Date) -> bool {
        self.mark == date.mark && self.from_ms <= date.ms
    }
}

/// A clock that no note speaks of is believed.
#[derive(Clone, Debug, Default)]
pub struct Ledger {
    notes: BTreeMap<PeerId, BTreeSet<Note>>,
    len: usize,
    digest: u64,
}

impl Ledger {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Its share of the digest of the revocations.
    pub(crate) fn digest(&self) -> u64 {
        self.digest
    }

    pub(crate) fn is_note(entry: &str) -> bool {
        Note::parse(entry).is_some()
    }

    pub(super) fn add(&mut self, entry: &str) {
        if Note::parse(entry).is_some_and(|(peer, note)| self.notes.entry(peer).or_default().insert(note)) {
            (self.len, self.digest) = (self.len + 1, self.digest ^ hash_bytes(entry.as_bytes()));
        }
    }

    /// The last first.
    pub(super) fn notes_of(&self, peer: PeerId) -> impl Iterator<Item = &Note> {
        self.notes.get(&peer).into_iter().flat_map(|notes| notes.iter().rev())
    }

    pub(super) fn printed(&self, peer: PeerId) -> Vec<String> {
        self.notes_of(peer).map(|note| note.print(peer)).collect()
    }

    pub(super) fn is_full(&self, peer: PeerId) -> bool {
        self.notes.get(&peer).is_some_and(|notes| notes.len() >= MOST_NOTES_OF_A_PEER)
    }

    /// Of the last note under a date's mark, or zero.
    pub fn last_number(&self, date: Date) -> u64 {
        self.notes_of(date.peer).find(|note| note.mark == date.mark).map_or(0, |note| note.number)
    }

    pub(super) fn note_for(&self, date: Date) -> Option<&Note> {
        self.notes_of(date.peer).find(|note| note.holds_for(date))
    }

    pub fn lead(&self, date: Date) -> Lead {
        self.note_for(date).map_or_else(Lead::default, |note| note.lead)
    }

    /// The latest that a date was by the cluster's time.
    pub(crate) fn latest_ms(&self, date: Date) -> u64 {
        self.lead(date).correct(date.ms)[1]
    }

    /// Whether the process that gave a date never learnt how far its clock was off.
    pub(crate) fn is_guess(&self, date: Date) -> bool {
        self.note_for(date).is_some_and(|note| note.basis == Basis::Guess)
    }

    /// The earliest and the latest that a date was by the cluster's time. A note that its peer wrote afterwards, at an
    /// earlier time, shows that a guess was wrong or that the cluster's time has gone back.
    pub fn span(&self, date: Date) -> [u64; 2] {
        let (lead, mut marks) = (self.lead(date), BTreeSet::from([date.mark]));
        let since = Vec::from_iter(self.notes_of(date.peer).take_while(|note| !note.holds_for(date)));
        let since = since.into_iter().rev().filter(|note| {
            marks.extend(marks.contains(&note.after).then_some(note.mark));
            marks.contains(&note.mark)
        });
        let (written_ms, most_lead_ms) = since
            .fold((u64::MAX, lead.1), |(at_ms, lead_ms), note| (at_ms.min(note.written_ms), lead_ms.max(note.lead.1)));
        let (span, [least_ms, _]) = (lead.correct(date.ms), Lead(lead.0, most_lead_ms).correct(date.ms));
        match written_ms.saturating_add(CLOCK_SLACK_MS) {
            bound_ms if span[0] <= bound_ms => span,
            bound_ms if least_ms <= bound_ms => [least_ms.min(written_ms), written_ms],
            _ => [0, written_ms],
        }
    }
}
