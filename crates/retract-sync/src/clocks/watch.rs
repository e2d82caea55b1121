//! A peer's own wall clock, held against its steady one and against the cluster's time.

use super::CLOCK_SLACK_MS;
use super::ledger::{Lead, RANDOM_BITS};
use crate::Time;
use crate::ids::mix;

const MOST_STRETCHES: usize = 64;

/// A time in which the wall clock made no step.
#[derive(Clone, Copy)]
pub(super) struct Stretch {
    pub mark: u32,
    pub from_ms: u64,
    /// The wall clock, less the steady one.
    pub wall_ms: i64,
    /// All the steps forward before it. The steady clock stands still while a machine sleeps, so each may be a sleep.
    skipped_ms: i64,
}

pub(super) struct Watch {
    /// The process's first reading.
    pub process: u64,
    /// Since the cluster's time was last learnt. Never empty.
    stretches: Vec<Stretch>,
    /// The cluster's time then, less the steady clock.
    pub offset_ms: Option<i64>,
}

pub(super) fn offset_of(time_ms: u64, steady_ms: u64) -> i64 {
    time_ms.wrapping_sub(steady_ms).cast_signed()
}

fn mark_from(seed: u64) -> u32 {
    (mix(seed) >> RANDOM_BITS) as u32
}

impl Watch {
    pub fn new(now: Time, seed: u64) -> Self {
        let (mark, wall_ms) = (mark_from(mix(now.unix_ms) ^ seed), offset_of(now.unix_ms, now.steady_ms));
        Self {
            process: now.unix_ms,
            stretches: vec![Stretch { mark, from_ms: 0, wall_ms, skipped_ms: 0 }],
            offset_ms: None,
        }
    }

    pub fn present(&self) -> Stretch {
        self.stretches[self.stretches.len() - 1]
    }

    /// The clock has made no step since the cluster's time was learnt.
    pub fn is_settled(&self) -> bool {
        self.offset_ms.is_some() && self.stretches.len() == 1
    }

    /// The least and the most that `offset_ms` can be by now.
    pub fn offsets_ms(&self) -> Option<[i64; 2]> {
        self.offset_ms.map(|ms| [ms, ms.saturating_add(self.present().skipped_ms - self.stretches[0].skipped_ms)])
    }

    /// Says whether the clock has made a step.
    pub fn read(&mut self, now: Time) -> bool {
        let (last, wall_ms) =
            (self.stretches.last_mut().expect("it is never empty"), offset_of(now.unix_ms, now.steady_ms));
        let step_ms = wall_ms.saturating_sub(last.wall_ms);
        if step_ms.unsigned_abs() <= CLOCK_SLACK_MS {
            last.wall_ms = wall_ms;
            return false;
        }
        let (mark, from_ms) = match step_ms > 0 {
            true => (last.mark, now.unix_ms),
            false => (mark_from(mix(now.unix_ms) ^ u64::from(last.mark)), 0),
        };
        let skipped_ms = last.skipped_ms.saturating_add(step_ms.max(0));
        self.stretches.push(Stretch { mark, from_ms, wall_ms, skipped_ms });
        if self.stretches.len() > MOST_STRETCHES {
            self.stretches.remove(1);
        }
        true
    }

    /// How far ahead the clock was in each stretch, by the cluster's time before them and, if that is given, after.
    /// Where nothing else tells, a laptop has slept. Empty if neither is known.
    pub fn leads(&self, after_ms: Option<i64>, is_laptop: bool) -> impl Iterator<Item = (Stretch, Option<Lead>)> {
        let (first, last) = (self.stretches[0], self.present());
        self.stretches.iter().map(move |&it| {
            let by_before = self.offset_ms.map(|ms| (ms, ms.saturating_add(it.skipped_ms - first.skipped_ms)));
            let by_after = after_ms.map(|ms| (ms.saturating_sub(last.skipped_ms - it.skipped_ms), ms));
            let offsets = match (by_before, by_after) {
                (Some(before), Some(after)) => Some((before.0.max(after.0), before.1.min(after.1))),
                (Some((awake_ms, asleep_ms)), None) if is_laptop => {
                    Some((it.wall_ms.clamp(awake_ms, asleep_ms), asleep_ms))
                }
                (None, Some((asleep_ms, awake_ms))) => {
                    Some(if is_laptop { (asleep_ms, asleep_ms) } else { (awake_ms, awake_ms) })
                }
                (before, None) => before,
            };
            let lead = |offset_ms| it.wall_ms.saturating_sub(offset_ms);
            (it, offsets.map(|(one_ms, other_ms)| Lead::between(lead(one_ms), lead(other_ms))))
        })
    }

    pub fn settle(&mut self, offset_ms: i64, now_ms: u64) {
        (self.offset_ms, self.stretches) = (Some(offset_ms), vec![Stretch { from_ms: now_ms, ..self.present() }]);
    }
}
