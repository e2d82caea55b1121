//! Which of a document's changes of access had seen which.
//!
//! The changes are dealt into chains, in each of which every change has seen those before it. A change then needs one
//! count for each chain, and there are about as many chains as changes were ever made at once.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

#[derive(Default)]
pub(super) struct Order {
    /// Each change's chain, and how many changes of each chain it has seen, itself included.
    clocks: Vec<(usize, Vec<u32>)>,
}

impl Order {
    /// Sorts changes after their parents, and otherwise by `rank`. The order counts them as they are sorted.
    pub fn of(parents: &[Vec<usize>], rank: impl Fn(usize) -> u64) -> (Vec<usize>, Self) {
        let mut children = vec![Vec::new(); parents.len()];
        for (child, parents) in parents.iter().enumerate() {
            parents.iter().for_each(|&parent| children[parent].push(child));
        }
        let mut lacking: Vec<usize> = parents.iter().map(Vec::len).collect();
        let queued = |at| Reverse((rank(at), at));
        let mut ready: BinaryHeap<_> = (0..parents.len()).filter(|&at| lacking[at] == 0).map(queued).collect();
        let (mut sorted, mut place) = (Vec::new(), vec![0; parents.len()]);
        let (mut order, mut lengths) = (Self::default(), Vec::new());
        while let Some(Reverse((_, at))) = ready.pop() {
            place[at] = sorted.len();
            sorted.push(at);
            order.push(parents[at].iter().map(|&parent| place[parent]), &mut lengths);
            for &child in &children[at] {
                lacking[child] -= 1;
                ready.extend((lacking[child] == 0).then(|| queued(child)));
            }
        }
        (sorted, order)
    }

    fn push(&mut self, parents: impl Iterator<Item = usize>, lengths: &mut Vec<u32>) {
        let mut seen = vec![0; lengths.len()];
        for parent in parents {
            seen.iter_mut().zip(&self.clocks[parent].1).for_each(|(own, theirs)| *own = *theirs.max(own));
        }
        let chain = seen.iter().zip(&*lengths).position(|(seen, length)| seen == length).unwrap_or_else(|| {
            seen.push(0);
            lengths.push(0);
            lengths.len() - 1
        });
        seen[chain] += 1;
        lengths[chain] += 1;
        self.clocks.push((chain, seen));
    }

    /// A change has seen itself.
    pub fn saw(&self, later: usize, earlier: usize) -> bool {
        let (chain, own) = &self.clocks[earlier];
        self.clocks[later].1.get(*chain).is_some_and(|seen| *seen >= own[*chain])
    }

    /// Deals some changes, which are in order, into their chains.
    pub fn by_chain(&self, changes: impl Iterator<Item = usize>) -> Vec<Vec<usize>> {
        let mut chains = Vec::new();
        for at in changes {
            let chain = self.clocks[at].0;
            chains.resize(chains.len().max(chain + 1), Vec::new());
            chains[chain].push(at);
        }
        chains
    }

    /// Those of the changes from [`Order::by_chain`] that neither saw one nor were seen by it.
    pub fn concurrent<'a>(&'a self, chains: &'a [Vec<usize>], one: usize) -> impl Iterator<Item = usize> {
        chains.iter().flat_map(move |chain| {
            let unseen = &chain[chain.partition_point(|&other| self.saw(one, other))..];
            unseen.iter().copied().take_while(move |&other| !self.saw(other, one))
        })
    }

    /// Adds a change to a set of earlier ones, and drops those that it has seen.
    pub fn keep_latest(&self, set: &mut Vec<usize>, next: usize) {
        set.retain(|&earlier| !self.saw(next, earlier));
        set.push(next);
    }
}

/// Whether `earlier` is among the ancestors of `later`.
pub(super) fn leads_to(parents: &[Vec<usize>], later: usize, earlier: usize) -> bool {
    let (mut met, mut ahead) = (vec![false; parents.len()], vec![later]);
    while let Some(at) = ahead.pop() {
        ahead.extend(parents[at].iter().filter(|&&parent| !std::mem::replace(&mut met[parent], true)));
    }
    met[earlier]
}
