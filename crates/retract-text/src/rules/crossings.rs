//! Finds the changes that a revert, an undo, a Ctrl-Z or a redo has raced, without a walk through the graph for each key.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::history::graph::Graph;
use crate::local::{ChainIx, Lv, Op, Ops};

/// So many of the latest turns are watched.
const MOST_TURNS: usize = 64;
/// A turn is held against so many stretches of history that it had not seen.
const MOST_STEPS: usize = 20_000;

#[derive(Clone, Debug)]
struct Watched {
    turn: Op,
    /// In each chain, the first operation that is known to have seen it.
    seen_from: FxHashMap<ChainIx, Lv>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Crossings {
    turns: VecDeque<Watched>,
    /// The chains that have seen them all.
    informed: rustc_hash::FxHashSet<ChainIx>,
    /// Turns, each with operations that may have raced it.
    pub due: Vec<(Op, Vec<Ops>)>,
}

impl Crossings {
    pub fn watch(&mut self, turn: Op) {
        if self.turns.back().is_none_or(|last| last.turn != turn) {
            self.turns.drain(..self.turns.len().saturating_sub(MOST_TURNS - 1));
            self.turns.push_back(Watched { turn, seen_from: FxHashMap::default() });
            self.informed.clear();
        }
    }

    pub fn is_watching(&self, op: Op) -> bool {
        self.turns.iter().any(|it| it.turn == op)
    }

    /// Notes what some operations have raced. They start at `lv`, in a segment that had not seen all before it.
    pub fn note(&mut self, graph: &Graph, (lv, ops): (Lv, Ops), lv_of: impl Fn(Op) -> Lv) {
        let parents = graph.segment_parents(graph.segment_of(lv));
        if self.turns.is_empty() || self.informed.contains(&ops.chain) {
            return;
        }
        let mut is_informed = true;
        for Watched { turn, seen_from } in &mut self.turns {
            let (turned_at, mut racers) = (lv_of(*turn), Vec::new());
            let saw = |&parent: &Lv| {
                let segment = &graph.segments[graph.segment_of(parent)];
                let is_known = || seen_from.get(&segment.chain).is_some_and(|&first| first <= parent);
                parent >= turned_at && (segment.leads() || segment.chain == turn.chain || is_known())
            };
            if ops.overlap((*turn).into()) > 0 {
                graph.beyond_within(parents, MOST_STEPS, |first, lvs| {
                    racers.extend((lvs.start < lv).then(|| Ops { end: first.seq + lvs.len() as u32, ..first.into() }));
                });
            } else if turned_at > lv {
                is_informed = false;
            } else if seen_from.contains_key(&ops.chain) || parents.iter().any(saw) {
                seen_from.entry(ops.chain).or_insert(lv);
            } else {
                is_informed = false;
                racers.push(ops);
            }
            match self.due.iter_mut().find(|(known, _)| known == turn) {
                Some((_, known)) if known.len() < MOST_STEPS => known.extend(racers),
                None if !racers.is_empty() => self.due.push((*turn, racers)),
                _ => {}
            }
        }
        self.informed.extend(is_informed.then_some(ops.chain));
    }
}
