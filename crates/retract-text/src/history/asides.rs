//! An edit with the asides that follow it. Those are few, except that a large revert or Ctrl-Z has thousands of repairs.

use std::collections::BTreeMap;
use std::sync::Mutex;

use super::History;
use crate::local::{Op, Ops};

const MANY: u32 = if cfg!(test) { 3 } else { 32 };

/// The edits that have been found to have many, each with their end so far. Only a cache, so a clone starts without it.
#[derive(Debug, Default)]
pub(super) struct LongEdits(Mutex<BTreeMap<Op, u32>>);

impl Clone for LongEdits {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl LongEdits {
    fn holding(&self, op: Op) -> Option<Ops> {
        let (&first, &end) = self.0.lock().ok()?.range(..=op).next_back()?;
        (first.chain == op.chain && op.seq < end).then_some(Ops { end, ..first.into() })
    }
}

impl History {
    /// The edit that an operation is, or is an aside of.
    #[inline]
    pub fn edit_of(&self, op: Op) -> Op {
        if self.is_aside(op) { Op { seq: self.whole_edits(op.into()).start, ..op } } else { op }
    }

    /// Some operations, widened to whole edits: each with the asides that follow it.
    pub fn whole_edits(&self, ops: Ops) -> Ops {
        let Ops { chain, mut start, mut end } = ops;
        // What comes before a change in its chain differs between replicas.
        let goes_on = |op| self.change_of(op).start < self.lv(op);
        let is_aside =
            |seq| seq < self.chain(chain).next_seq && self.is_aside(Op { chain, seq }) && goes_on(Op { chain, seq });
        let known = |seq, passed| (passed == MANY).then(|| self.long_edits.holding(Op { chain, seq })).flatten();
        while start > self.chain(chain).first_seq && is_aside(start) {
            start = known(start, ops.start - start).map_or(start - 1, |edit| edit.start);
        }
        while is_aside(end) {
            end = known(end, end - ops.end).map_or(end + 1, |edit| edit.end);
        }
        if ops.len() == 1
            && end - start > MANY
            && let Ok(mut long_edits) = self.long_edits.0.lock()
        {
            long_edits.insert(Op { chain, seq: start }, end);
        }
        Ops { chain, start, end }
    }
}
