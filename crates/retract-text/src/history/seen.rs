//! Remembers what each chain is known to have seen of others. Where writers always overlap, a walk of the graph is long,
//! and each key would ask again about the same few neighbours.

use std::sync::Mutex;

use rustc_hash::FxHashMap;

use super::History;
use crate::local::{ChainIx, Op};

const MOST_PAIRS: usize = if cfg!(test) { 8 } else { 3_500 };

/// For a chain and another: from one operation on, the first has seen the second up to one. Only a cache, so a clone starts
/// without it.
#[derive(Debug, Default)]
pub(super) struct Seen(Mutex<FxHashMap<[ChainIx; 2], [u32; 2]>>);

impl Clone for Seen {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl History {
    /// Whether one operation's writer had seen another.
    pub fn saw(&self, op: Op, other: Op) -> bool {
        if op.chain == other.chain {
            return other.seq <= op.seq;
        }
        let (pair, seen) = ([op.chain, other.chain], || self.seen.0.lock().expect("no holder of the lock panics"));
        if seen().get(&pair).is_some_and(|&[from, upto]| from <= op.seq && other.seq <= upto) {
            return true;
        }
        let (segment, theirs) = (self.segment(op), self.lv(other));
        let own = segment.lv + (op.seq - segment.seq);
        let saw = self.saw_at(own, theirs);
        if saw && !segment.leads() {
            let mut seen = seen();
            if seen.len() >= MOST_PAIRS {
                seen.clear();
            }
            seen.insert(pair, [op.seq, other.seq]);
        }
        saw
    }
}
