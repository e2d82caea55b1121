//! Tells without a walk whether one change is an ancestor of another.
//!
//! A walk ends early only at a change that had seen all that arrived before it. A replica that got its changes in another
//! order than they were written in, as a laptop does, has few of those.

use super::History;
use super::graph::Graph;
use crate::local::{Lv, Op};
use crate::review::meter::affords;

/// The rows take at most 32 MiB.
const MOST_ENTRIES: usize = 8 << 20;
/// Merging this many entries is a step.
const ENTRIES_PER_STEP: usize = 16;
const NO_TRACK: u32 = u32::MAX;

/// The segments of a graph in *tracks*, in which each has seen all of those before it. There are about as many as there
/// have been writers at once.
pub(crate) struct Tracks {
    /// For each segment. A run's opening alone has none, since each would need a new one.
    tracks: Vec<u32>,
    /// Where each segment's row starts, and where the last ends.
    starts: Vec<u32>,
    /// For each segment and each track that there was by then, the end of the last operation in it that the segment had seen.
    rows: Vec<Lv>,
}

impl Tracks {
    /// `None` if they would take too much room, or the review is given up.
    pub fn of(graph: &Graph) -> Option<Self> {
        let mut all = Self { tracks: Vec::new(), starts: vec![0], rows: Vec::new() };
        let (mut ends, mut row) = (Vec::<Lv>::new(), Vec::<Lv>::new());
        for index in 0..graph.segments.len() {
            let (parents, end) = (graph.segment_parents(index), graph.segment_end(index));
            if all.rows.len() > MOST_ENTRIES || !affords(parents.len() * (1 + ends.len() / ENTRIES_PER_STEP)) {
                return None;
            }
            row.clear();
            row.resize(if parents.is_empty() { 0 } else { ends.len() }, 0);
            for &parent in parents {
                let segment = graph.segment_of(parent);
                row.iter_mut().zip(all.row(segment)).for_each(|(own, &theirs)| *own = theirs.max(*own));
                if let Some(own) = row.get_mut(all.tracks[segment] as usize) {
                    *own = (parent + 1).max(*own);
                }
            }
            let seen = (0..row.len()).filter(|&track| row[track] == ends[track]).max_by_key(|&track| ends[track]);
            let is_opening = parents.is_empty() && end == graph.segments[index].lv + 1;
            all.tracks.push(if is_opening { NO_TRACK } else { seen.unwrap_or(ends.len()) as u32 });
            match seen {
                Some(track) => ends[track] = end,
                None => ends.extend((!is_opening).then_some(end)),
            }
            all.rows.extend(&row);
            all.starts.push(all.rows.len() as u32);
        }
        Some(all)
    }

    fn row(&self, segment: usize) -> &[Lv] {
        &self.rows[self.starts[segment] as usize..self.starts[segment + 1] as usize]
    }

    /// Whether `other`, which is in another chain, is in an ancestor of the change that holds `op`. `None` if it has no track.
    pub fn saw(&self, history: &History, op: Op, other: Op) -> Option<bool> {
        let [own, theirs] = [op, other].map(|op| history.segment_index(op));
        let (track, segment) = (self.tracks[theirs], &history.graph.segments[theirs]);
        let lv = segment.lv + (other.seq - segment.seq);
        (track != NO_TRACK).then(|| self.row(own).get(track as usize).is_some_and(|&end| lv < end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::sample_history;

    #[test]
    fn they_agree_with_a_walk() {
        let mut rng = fastrand::Rng::with_seed(1);
        for seed in 0..20 {
            let history = sample_history(seed).history;
            let (graph, tracks) = (&history.graph, Tracks::of(&history.graph).unwrap());
            for _ in 0..2_000 {
                let lvs = [rng.u32(..graph.len), rng.u32(..graph.len)];
                let ([op, other], [own, theirs]) =
                    (lvs.map(|lv| graph.op(lv)), lvs.map(|lv| graph.change_of(lv).end - 1));
                match tracks.saw(&history, op, other) {
                    _ if op.chain == other.chain => {}
                    Some(saw) => assert_eq!(saw, graph.reaches(&[own], theirs), "seed {seed}"),
                    None => assert!(graph.parents(theirs).is_empty()),
                }
            }
        }
    }
}
