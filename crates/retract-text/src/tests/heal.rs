//! Bases that were never a version of this replica, while the two sides of a partition catch up with each other.

use fastrand::Rng;

use super::steps;
use crate::history::graph::Graph;
use crate::local::{Lv, Op};

/// Ten writers on each of two sides take turns, and some stop early. In the last 200 changes each side has also seen
/// the other up to about change `heard`. Returns the graph and each change's side.
fn healing(seed: u64, len: Lv, heard: Lv) -> (Graph, Vec<usize>) {
    let (mut rng, mut graph, mut sides) = (Rng::with_seed(seed), Graph::default(), Vec::new());
    let (mut last, mut seqs) = ([None::<Lv>; 20], [0; 20]);
    for lv in 0..len {
        let writer = rng.usize(..if lv < heard { 20 } else { 14 });
        let side = writer % 2;
        let newest = |side, before: Lv| (0..before).rev().find(|&lv| sides[lv as usize] == side);
        let across = newest(1 - side, heard.saturating_sub(rng.u32(..20)).min(lv)).filter(|_| lv + 200 >= len);
        let mut parents: Vec<Lv> = [last[writer], newest(side, lv), across].into_iter().flatten().collect();
        parents.sort_unstable();
        parents.dedup();
        graph.push(Op { chain: writer as u32, seq: seqs[writer] }, 1, &parents);
        (last[writer], seqs[writer]) = (Some(lv), seqs[writer] + 1);
        sides.push(side);
    }
    (graph, sides)
}

/// The steps that finding what a recent base lacks takes. Checks the answer against a plain walk.
fn cost(seed: u64, len: Lv) -> u64 {
    let (graph, sides) = healing(seed, len, 100);
    let behind = |side, lag| (0..len - lag).rev().find(|&lv| sides[lv as usize] == side).unwrap();
    let base = [behind(0, 250), behind(1, 10)];
    let mut lacking = vec![true; len as usize];
    base.iter().for_each(|&head| lacking[head as usize] = false);
    for lv in (0..len).rev() {
        if !lacking[lv as usize] {
            graph.parents(lv).iter().for_each(|&parent| lacking[parent as usize] = false);
        }
    }
    let mut found = vec![false; len as usize];
    let count = steps(|| graph.beyond(&base, |_, range| range.for_each(|lv| found[lv as usize] = true)));
    assert_eq!(found, lacking, "seed {seed}");
    count
}

#[test]
fn finding_a_recent_base_costs_the_same_however_long_the_partition_was() {
    for seed in 0..20 {
        let (short, long) = (cost(seed, 1_000), cost(seed, 20_000));
        assert!(long <= 2 * short, "seed {seed}: {short} steps after 1,000 changes, and {long} after 20,000");
    }
}
