//! A passage's name, which stands for its edits on every replica and after its run has gone on.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use crate::codec::{Reader, Sink};
use crate::history::History;
use crate::local::{Op, Ops};
use crate::{Error, Head, RunId};

const BAD: Error = Error::BadSelection("that is not the name of a passage");

impl History {
    /// Names the longest rows in which each edit follows the one before, since replicas cut a forked run into different
    /// chains. Each row has its last edit's tag, so a name starts with what tells it from others.
    pub(crate) fn passage_id(&self, edits: &[Ops]) -> String {
        let before = |ops: &Ops| self.prev(Op { chain: ops.chain, seq: ops.start });
        let followed: FxHashSet<Op> = edits.iter().filter_map(before).collect();
        let holder = |op: Op| {
            let next = edits.get(edits.partition_point(|ops| (ops.chain, ops.end) <= (op.chain, op.seq)));
            next.filter(|ops| ops.overlap(op.into()) > 0)
        };
        let mut rows = Vec::new();
        for ops in edits {
            let last = Op { chain: ops.chain, seq: ops.end - 1 };
            if !followed.contains(&last) {
                let first = std::iter::successors(Some(ops), |ops| holder(before(ops)?)).last().unwrap_or(ops);
                rows.push((self.chain(ops.chain).name, last.seq, self.tag(last), ops.end - first.start));
            }
        }
        rows.sort_unstable();
        let (mut bytes, mut last_run) = (Vec::new(), None);
        for (run, seq, tag, len) in rows {
            let is_new = last_run.replace(run) != Some(run);
            bytes.raw(&tag.to_be_bytes());
            bytes.varint(seq.into());
            bytes.varint(u64::from(len) << 1 | u64::from(is_new));
            if is_new {
                bytes.raw(&run.0.to_be_bytes());
            }
        }
        format!("p{}", URL_SAFE_NO_PAD.encode(bytes))
    }

    /// The edits that some names stand for, normalized.
    pub(crate) fn passage_edits<'a>(
        &self,
        ids: impl IntoIterator<Item = &'a String>,
    ) -> Result<SmallVec<[Ops; 1]>, Error> {
        let mut edits = Vec::new();
        for id in ids {
            let bytes = id.strip_prefix('p').and_then(|id| URL_SAFE_NO_PAD.decode(id).ok()).ok_or(BAD)?;
            let (mut reader, mut last_run) = (Reader::new(&bytes), None);
            while !reader.is_empty() {
                let (Head { run, seq, tag }, start) = read_row(&mut reader, &mut last_run).ok_or(BAD)?;
                let last = self.find_run(run).map_err(|_| BAD).map(|index| self.tagged(index, seq, tag as u32))?;
                let (last, mut end) = (last.ok_or(Error::Missing(Head { run, seq, tag }))?, seq + 1);
                while start < end {
                    let chain = self.holder::<true>(last.chain, end - 1);
                    edits.push(Ops { chain, start: start.max(self.chain(chain).first_seq), end });
                    end = self.chain(chain).first_seq;
                }
            }
        }
        Ok(Ops::normalize(edits))
    }
}

/// A row's last edit, and the number of its first.
fn read_row(reader: &mut Reader, run: &mut Option<RunId>) -> Option<(Head, u32)> {
    let (tag, seq, packed) = (u32::from_be_bytes(reader.array().ok()?), reader.u32().ok()?, reader.u32().ok()?);
    if packed & 1 != 0 {
        *run = Some(RunId(u64::from_be_bytes(reader.array().ok()?)));
    }
    Some((Head { run: (*run)?, seq, tag: tag.into() }, seq.checked_add(1)?.checked_sub(packed >> 1)?))
}
