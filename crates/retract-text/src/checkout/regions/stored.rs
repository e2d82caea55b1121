//! A trial: what it costs if the origin works out each key's holds, to store them. `STORED=1` turns it on.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::survey::{Surveyor, fragments_of};
use crate::checkout::View;
use crate::local::Op;
use crate::words::{Reading, Standing};

static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var("STORED").is_ok());
/// Edits, those that had to read a region, those that hold something, and their references.
static COUNTS: [AtomicU64; 4] = [const { AtomicU64::new(0) }; 4];

impl View<'_> {
    pub(crate) fn work_out_holds(self, op: Op) {
        if !*IS_ON {
            return;
        }
        let (history, edits) = (self.history, COUNTS[0].fetch_add(1, Relaxed) + 1);
        if edits.is_power_of_two() && edits > 4000 {
            eprintln!("stored {COUNTS:?}");
        }
        let Some(&at) = fragments_of(self, op.into()).first() else { return };
        let near = [self.prev(at), Some(at), self.next(at)].into_iter().flatten().map(|at| self.fragment(at));
        let chains = near.flat_map(|it| self.marks().iter(it.marks()).map(|mark| mark.chain).chain([it.slots.chain]));
        let Some(other) = chains.filter(|&chain| chain != op.chain && chain > 0).max() else { return };
        let mut gathered = Surveyor::new(self).gather(at, other);
        let region = &mut gathered.region;
        let standing =
            |key: &crate::words::Key| if key.lane == op.chain { Standing::InEffect } else { Standing::Reverted };
        region.now.standings = region.keys.iter().map(|key| (standing(key), false)).collect();
        let references = Reading::of(region).holds_of_last() as u64;
        [1, references.min(1), references]
            .into_iter()
            .zip(&COUNTS[1..])
            .for_each(|(add, it)| _ = it.fetch_add(add, Relaxed));
    }
}
