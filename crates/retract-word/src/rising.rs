//! Which of some things have kept their order.

/// The indices of the heaviest subsequence whose keys never fall. Each item is a key and a weight.
pub fn heaviest(items: &[(usize, u64)]) -> Vec<usize> {
    if items.is_sorted_by_key(|(key, _)| key) {
        return (0..items.len()).collect();
    }
    let mut keys = Vec::from_iter(items.iter().map(|(key, _)| *key));
    keys.sort_unstable();
    // A Fenwick tree of the best weight, and the item that it ends with, by the rank of that item's key.
    let (mut best, mut before) = (vec![(0, None); items.len() + 1], Vec::with_capacity(items.len()));
    let up_to = |best: &[(u64, Option<usize>)], rank: usize| {
        let nodes = std::iter::successors(Some(rank), |&node| (node > 0).then(|| node & (node - 1)));
        nodes.map(|node| best[node]).max().unwrap_or_default()
    };
    for (index, &(key, weight)) in items.iter().enumerate() {
        let mut node = keys.partition_point(|&other| other <= key);
        let (so_far, last) = up_to(&best, node);
        before.push(last);
        while node < best.len() {
            best[node] = best[node].max((so_far + weight, Some(index)));
            node += node & node.wrapping_neg();
        }
    }
    let mut kept = Vec::from_iter(std::iter::successors(up_to(&best, items.len()).1, |&index| before[index]));
    kept.reverse();
    kept
}
