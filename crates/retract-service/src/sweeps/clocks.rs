//! What the clocks read when a sweep began without word from some servers, worked out once those answer.
//!
//! A clock is believed unless something shows that it has been wrong. Then a run's date may not tell whether it began
//! before the sweep, and the run is in doubt.

use std::cmp::Reverse;

use retract_sync::{CLOCK_SLACK_MS, PeerClock, PeerId, Reading};
use retract_text::Signature;
use serde::{Deserialize, Serialize};

use crate::docs::Found;

/// No two clocks drift apart by more than one part in this many.
const DRIFT: i128 = 200;
const SLACK_MS: i128 = CLOCK_SLACK_MS as i128;
const MOST_WRONG_CLOCKS: usize = 64;

/// When a run began, as against the sweep.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    Earlier,
    InDoubt,
    Later,
}

/// The least and the most that a clock may have read when the sweep began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Span(u64, u64);

impl Span {
    fn at(time_ms: u64) -> Self {
        Self(time_ms, time_ms)
    }
}

/// The spans of a peer whose clock has been wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Dial {
    peer: PeerId,
    /// For the runs that bear one of [`Reading::marks`].
    marked: Vec<(u64, Span)>,
    otherwise: Span,
}

/// When a peer's clock was last set, or its process began. It was fast if it gave a later date before that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Setting {
    peer: PeerId,
    mark: u64,
    latest_ms: u64,
}

impl Setting {
    fn of(PeerClock { peer, reading, .. }: &PeerClock) -> Self {
        let unset_for_ms = i128::from(reading.unset_for_ms);
        let set_ms = match reading.set_range_ms {
            [0, 0] => reading.process.into(),
            _ => i128::from(reading.unix_ms) - unset_for_ms + unset_for_ms / DRIFT,
        };
        Self { peer: *peer, mark: reading.marks()[0], latest_ms: time(set_ms + SLACK_MS) }
    }

    fn belies(&self, begun: &Signature) -> bool {
        begun.time_ms > self.latest_ms
            && Reading::mark_in(begun.nonce) != self.mark
            && begun.origin.parse() == Ok(self.peer)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clocks {
    usual: Span,
    dials: Vec<Dial>,
    settings: Vec<Setting>,
}

impl Clocks {
    /// `recorded` has readings of that moment.
    pub fn at(floor_ms: u64, recorded: &[(PeerId, u64)]) -> Self {
        let dial = |&(peer, read_ms): &(PeerId, u64)| Dial { peer, marked: Vec::new(), otherwise: Span::at(read_ms) };
        Self { usual: Span::at(floor_ms), dials: recorded.iter().map(dial).collect(), settings: Vec::new() }
    }

    pub fn order(&self, begun: &Signature) -> Order {
        let of_run = |dial: &Dial| {
            let marked = dial.marked.iter().find(|(mark, _)| *mark == Reading::mark_in(begun.nonce));
            marked.map_or(dial.otherwise, |(_, span)| *span)
        };
        match self.dials.iter().find(|dial| begun.origin.parse() == Ok(dial.peer)).map_or(self.usual, of_run) {
            Span(least_ms, _) if begun.time_ms <= least_ms => Order::Earlier,
            Span(_, most_ms) if begun.time_ms <= most_ms => Order::InDoubt,
            _ if self.settings.iter().any(|it| it.belies(begun)) => Order::InDoubt,
            _ => Order::Later,
        }
    }

    /// All that is dated after this is later than the sweep.
    pub fn latest_ms(&self) -> u64 {
        if !self.settings.is_empty() {
            return u64::MAX;
        }
        let spans = self.dials.iter().flat_map(|dial| dial.marked.iter().map(|(_, it)| it).chain([&dial.otherwise]));
        spans.map(|span| span.1).fold(self.usual.1, u64::max)
    }
}

/// A clock that agreed with the median when the sweep began. Until a restart, it tells how long ago that was.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Witness {
    peer: PeerId,
    read_ms: u64,
    process: u64,
    set_by_ms: i64,
    /// A clock that seems to have been set forward may have slept instead, as a laptop's is likely to.
    is_laptop: bool,
    /// How far a laptop's clock may have been behind, by the last server that it met.
    lag_ms: u64,
}

fn time(time_ms: i128) -> u64 {
    time_ms.max(0).try_into().unwrap_or(u64::MAX)
}

impl Witness {
    pub fn choose(found: &Found) -> Option<Self> {
        let clock = found.clocks.iter().find(|clock| clock.behind_ms.unsigned_abs() <= CLOCK_SLACK_MS)?;
        let (peer, it, is_laptop) = (clock.peer, clock.reading, found.laptop == Some(clock.peer));
        let lag_ms = if is_laptop { found.lag_ms } else { 0 };
        Some(Self { peer, read_ms: it.unix_ms, process: it.process, set_by_ms: it.set_by_ms, is_laptop, lag_ms })
    }

    pub fn look_back(&self, found: &Found, floor_ms: u64, recorded: &[(PeerId, u64)]) -> Clocks {
        // Its clock is recorded only if too few answered to trust their median.
        let was_alone = recorded.iter().any(|(peer, _)| *peer == self.peer);
        let ago_ms = self.ago_ms(found, was_alone);
        let is_on_time = !was_alone && ago_ms[0] == ago_ms[1];
        let past = Past { witness: self, found, floor_ms, ago_ms, is_on_time };
        let [most_ms, least_ms] = ago_ms.map(|ago_ms| past.began(ago_ms).1);
        let mut clocks = Clocks { usual: Span(least_ms, most_ms), ..Clocks::at(floor_ms, recorded) };
        for clock in &found.clocks {
            if let Some(dial) = clocks.dials.iter_mut().find(|dial| dial.peer == clock.peer) {
                dial.marked.extend(past.is_set_since(clock).then(|| (clock.reading.marks()[0], Span::at(0))));
            } else if clocks.dials.len() < recorded.len() + MOST_WRONG_CLOCKS {
                clocks.dials.extend(past.dial(clock, clocks.usual));
            }
        }
        let last_work_ms = found.docs.iter().map(|(_, listing)| listing.author_ms).max().unwrap_or(0);
        // A clock that has run unset since long before the sweep matters least.
        clocks.settings = found.clocks.iter().map(Setting::of).filter(|it| it.latest_ms < last_work_ms).collect();
        clocks.settings.sort_by_key(|it| Reverse(it.latest_ms));
        clocks.settings.truncate(if last_work_ms > least_ms.min(floor_ms) { MOST_WRONG_CLOCKS } else { 0 });
        clocks
    }

    /// The least and the most time that may have passed since the sweep began.
    fn ago_ms(&self, found: &Found, was_alone: bool) -> [i128; 2] {
        let since = |now_ms: u64| i128::from(now_ms) - i128::from(self.read_ms);
        let (by_median_ms, slack_ms) = (since(found.clock_ms), SLACK_MS + i128::from(found.clocks_within_ms));
        let own = found.clocks.iter().find(|it| it.peer == self.peer).map(|it| it.reading);
        if let Some(own) = own.filter(|it| it.process == self.process) {
            let set_ms = i128::from(own.set_by_ms) - i128::from(self.set_by_ms);
            let (awake_ms, slept_ms) = (since(own.unix_ms) - set_ms, set_ms.max(0));
            return match was_alone {
                true => [awake_ms, awake_ms + if self.is_laptop { slept_ms } else { 0 }],
                false => [by_median_ms.clamp(awake_ms, awake_ms + slept_ms); 2],
            };
        }
        let by_own_ms = own.map(|it| since(it.unix_ms)).filter(|it| (it - by_median_ms).abs() > slack_ms);
        let by_own_ms = by_own_ms.unwrap_or(by_median_ms);
        let (running_ms, most_ms) = (own.map_or(0, |it| it.unset_for_ms.into()), by_own_ms.max(by_median_ms));
        // No other peer ever reads a laptop's clock, so there it is believed, but for its lag.
        match was_alone && (own.is_some() || !self.is_laptop) {
            false => [by_own_ms.min(by_median_ms) - if was_alone { self.lag_ms.into() } else { 0 }, most_ms],
            // It was fast, and nothing tells by how much.
            true if most_ms + slack_ms < running_ms => [running_ms, found.clock_ms.into()],
            true => [running_ms.min(most_ms), most_ms],
        }
    }
}

/// The moment at which a sweep began, as seen from a later survey.
struct Past<'a> {
    witness: &'a Witness,
    found: &'a Found,
    floor_ms: u64,
    ago_ms: [i128; 2],
    /// The witness read the cluster's time.
    is_on_time: bool,
}

impl Past<'_> {
    /// What a right clock read then, and the bound for its dates.
    fn began(&self, ago_ms: i128) -> (i128, u64) {
        let (read_ms, began_ms) = (i128::from(self.witness.read_ms), i128::from(self.found.clock_ms) - ago_ms);
        let agrees = (began_ms - read_ms).abs() <= SLACK_MS + i128::from(self.found.clocks_within_ms);
        if self.is_on_time || agrees { (read_ms, self.floor_ms) } else { (began_ms, time(began_ms)) }
    }

    fn error_ms(&self, ago_ms: i128) -> i128 {
        i128::from(self.found.clocks_within_ms) + ago_ms.abs() / DRIFT
    }

    /// Whether the clock was set, or its process began, after the sweep did.
    fn is_set_since(&self, PeerClock { peer, reading, .. }: &PeerClock) -> bool {
        let (witness, least_ms) = (self.witness, self.ago_ms[0]);
        (*peer == witness.peer && (reading.process, reading.set_by_ms) != (witness.process, witness.set_by_ms))
            || i128::from(reading.unset_for_ms) + SLACK_MS + self.error_ms(least_ms) < least_ms
    }

    /// What a clock read then, if it had been set by between these amounts.
    fn span(&self, reading: &Reading, [lowest_ms, highest_ms]: [i64; 2]) -> Span {
        let bound = |ago_ms: i128, set_by_ms: i64| {
            let read_ms = i128::from(reading.unix_ms) - ago_ms - i128::from(reading.set_by_ms) + i128::from(set_by_ms);
            let ((began_ms, usual_ms), error_ms) = (self.began(ago_ms), self.error_ms(ago_ms));
            if (read_ms - began_ms).abs() <= SLACK_MS + error_ms { usual_ms } else { time(read_ms + error_ms) }
        };
        Span(bound(self.ago_ms[1], lowest_ms), bound(self.ago_ms[0], highest_ms))
    }

    /// `None` if the clock has been right for all that it tells.
    fn dial(&self, clock: &PeerClock, usual: Span) -> Option<Dial> {
        let reading = &clock.reading;
        let any = Some(self.span(reading, reading.set_range_ms)).filter(|any| *any != usual)?;
        let ([present, first], any) = (reading.marks(), Span(any.0.min(usual.0), any.1.max(usual.1)));
        let span = if self.is_set_since(clock) { Span::at(0) } else { self.span(reading, [reading.set_by_ms; 2]) };
        let (peer, mut marked) = (clock.peer, vec![(present, span)]);
        if i128::from(reading.unset_for_ms) >= self.ago_ms[1] {
            // All that it dated before that setting is earlier than the sweep.
            return Some(Dial { peer, marked, otherwise: Span::at(any.1) });
        }
        // What passes for a setting forward may have been a sleep.
        marked.push((first, self.span(reading, [0, reading.set_by_ms.max(0)])));
        Some(Dial { peer, marked, otherwise: any })
    }
}
