//! While a revert passes through, the event loop gives up batching for speed.
//!
//! A revert is written, sent, applied, synced, confirmed and answered, and at each step it waits for the loop to come round.
//! Short rounds without ticks make those waits short, but cost more for each edit. So the loop hurries only for a part of its time.

use std::time::Duration;

/// Enough for a round trip and two commits.
const SPELL: Duration = Duration::from_millis(20);
/// The loop hurries for one part in so many of its time, and may save up for a few spells.
const SHARE: u32 = 4;
const SAVED_SPELLS: u32 = 8;

#[derive(Default)]
pub(super) struct Haste {
    /// A quiet loop has no batching to give up.
    pub is_of_use: bool,
    until: Duration,
    /// When the spells so far will have been paid for.
    paid: Duration,
}

impl Haste {
    pub fn begin(&mut self, now: Duration) {
        if self.is_of_use && self.paid < now + SPELL * SHARE * SAVED_SPELLS {
            let more = now + SPELL - self.until.max(now);
            (self.until, self.paid) = (now + SPELL, self.paid.max(now) + more * SHARE);
        }
    }

    pub fn lasts(&self, now: Duration) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_revert_of_a_busy_firm_is_hurried_but_a_flood_only_for_its_share() {
        let hurried_ms = |gap_ms: u64| {
            let mut haste = Haste { is_of_use: true, ..Haste::default() };
            let is_hurried = |ms: &u64| {
                ms.is_multiple_of(gap_ms).then(|| haste.begin(Duration::from_millis(*ms)));
                haste.lasts(Duration::from_millis(*ms))
            };
            (0..10_000).filter(is_hurried).count()
        };
        assert_eq!(hurried_ms(100), 2_000);
        assert!((2_500..2_700).contains(&hurried_ms(1)));
    }
}
