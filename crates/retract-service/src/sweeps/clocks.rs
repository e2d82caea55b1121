//! Whether a run began before a sweep, where their dates are by different clocks.
//!
//! Both are put by the cluster's time. If a clock's error is known only within bounds, a run can be in doubt.

use retract_sync::{CLOCK_SLACK_MS, Date, Lead, Ledger, PeerClock, PeerId};
use retract_text::Signature;
use serde::{Deserialize, Serialize};

use crate::docs::Found;

/// Two corrected dates are no further off between them.
const TOLERANCE_MS: u64 = 2 * CLOCK_SLACK_MS;

/// When a run began, as against the sweep.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    Earlier,
    InDoubt,
    Later,
}

/// When a sweep began, by one of the clocks that it read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    date: Date,
    /// What that clock's peer knew of its error, and the number of its last note.
    lead: Lead,
    last_note: u64,
    /// How much earlier and how much later the others took the cluster's time to be.
    spread_ms: [u64; 2],
    heard_all: bool,
}

impl Start {
    /// Nothing begun from now on is dated before the slowest clock. Where peers are silent the median counts, since
    /// leaving work behind would be the worse mistake.
    pub fn of(found: &Found) -> Option<Self> {
        let heard_all = found.unreachable.is_empty();
        let PeerClock { peer, reading, .. } = *match heard_all {
            true => found.clocks.iter().min_by_key(|clock| clock.reading.unix_ms)?,
            false => found.clocks.iter().find(|clock| clock.behind_ms == 0)?,
        };
        let date = Date { peer, mark: reading.mark, ms: if heard_all { reading.unix_ms } else { found.clock_ms } };
        let [least_ms, most_ms] = reading.lead.correct(reading.unix_ms);
        let others = found.clocks.iter().map(|clock| clock.reading.lead.correct(clock.reading.unix_ms));
        let widen = |[early_ms, late_ms]: [u64; 2], [from_ms, to_ms]: [u64; 2]| {
            [early_ms.max(least_ms.saturating_sub(to_ms)), late_ms.max(from_ms.saturating_sub(most_ms))]
        };
        let spread_ms = if heard_all { others.fold([0; 2], widen) } else { [0; 2] };
        Some(Self { date, lead: reading.lead, last_note: reading.last_note, spread_ms, heard_all })
    }

    /// For a record that names no clock.
    pub fn at(ms: u64) -> Self {
        let date = Date { peer: PeerId(0), mark: 0, ms };
        Self { date, lead: Lead::default(), last_note: 0, spread_ms: [0; 2], heard_all: false }
    }

    pub fn floor_ms(&self) -> u64 {
        self.date.ms
    }

    pub fn look_back(&self, ledger: &Ledger, slow: &[(PeerId, u64)]) -> Clocks {
        let is_known = ledger.last_number(self.date) >= self.last_note;
        let own = if is_known { ledger.span(self.date) } else { self.lead.correct(self.date.ms) };
        Clocks { start: *self, own, slow: slow.to_vec() }
    }
}

/// What one pass knows of when its sweep began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Clocks {
    start: Start,
    /// The earliest and the latest that its date was by the cluster's time.
    own: [u64; 2],
    /// What the clocks read that were behind that one.
    slow: Vec<(PeerId, u64)>,
}

impl Clocks {
    /// For someone else's step, which the sweep's versions do not cover. Every clock that answered had yet to reach its date.
    pub fn is_surely_later(&self, begun: &Signature, ledger: &Ledger) -> bool {
        let margin_ms = if self.start.heard_all { self.start.spread_ms[1] } else { TOLERANCE_MS };
        ledger.span(Date::of(begun))[0] > self.own[1].saturating_add(margin_ms)
    }

    pub fn order(&self, begun: &Signature, ledger: &Ledger) -> Order {
        let (Start { date: start, spread_ms, heard_all, .. }, date) = (self.start, Date::of(begun));
        let by = |date_ms: u64, bound_ms: u64| if date_ms <= bound_ms { Order::Earlier } else { Order::Later };
        let [from_ms, to_ms] = [self.own[0].saturating_sub(spread_ms[0]), self.own[1].saturating_add(spread_ms[1])];
        let [least_ms, most_ms] = ledger.span(date);
        let are_sharp = most_ms - least_ms <= TOLERANCE_MS && self.own[1] - self.own[0] <= TOLERANCE_MS;
        let read_ms = self.slow.iter().find(|(peer, _)| *peer == date.peer).map(|(_, read_ms)| *read_ms);
        match () {
            () if date.shares_clock_with(start) => by(date.ms, start.ms),
            () if most_ms.saturating_add(TOLERANCE_MS) < from_ms => Order::Earlier,
            () if least_ms > to_ms.saturating_add(TOLERANCE_MS) => Order::Later,
            // For so near a time, the readings that the sweep took are more exact than any note.
            () if are_sharp && (heard_all || read_ms.is_some()) => by(date.ms, read_ms.unwrap_or(start.ms)),
            () if are_sharp => by(least_ms, to_ms),
            () if most_ms <= from_ms => Order::Earlier,
            () if least_ms > to_ms => Order::Later,
            () => Order::InDoubt,
        }
    }
}
