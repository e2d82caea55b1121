//! Keeps the two halves of a line that was moved and changed together, as the two ends of a move are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::likeness::Likeness;
use super::reordering::{Reordered, Reordering, Share};
use super::sections::Lines;

/// Two lines that read alike, and the passages that deleted the one's words and wrote the other's.
struct Tie {
    pair: Likeness,
    passages: BTreeSet<usize>,
    /// One of them was made out of a third line, or into one, which would go back with it.
    is_shared: bool,
}

impl Reordering<'_> {
    /// Some passages, and those without which taking them back would lose or double a line. The error is a refusal.
    pub(super) fn with_other_halves(&self, chosen: &[usize]) -> Result<Vec<usize>, Reordered> {
        let (mut chosen, mut ties) = (BTreeSet::from_iter(chosen.iter().copied()), self.ties());
        let is_cut = |tie: &Tie, chosen: &_| !tie.passages.is_disjoint(chosen) && !tie.passages.is_subset(chosen);
        while let Some(index) = ties.iter().position(|tie| is_cut(tie, &chosen)) {
            let Tie { pair, passages: tie, is_shared } = ties.remove(index);
            if !pair.is_sure {
                return Err(Reordered::Unsure(tie.into_iter().collect()));
            } else if is_shared {
                return Err(Reordered::Entangled);
            }
            let places = self.states.places_of(pair);
            for (index, passage) in self.passages.iter().enumerate() {
                if passage.reverted || chosen.contains(&index) {
                    continue;
                }
                match self.states.share(&places, passage, &self.deleted[index]) {
                    Share::None if !tie.contains(&index) => {}
                    Share::All => _ = chosen.insert(index),
                    Share::Some if passage.moved_from.is_some() => _ = chosen.insert(index),
                    Share::Some | Share::None => return Err(Reordered::Entangled),
                }
            }
        }
        Ok(chosen.into_iter().collect())
    }

    fn ties(&self) -> Vec<Tie> {
        let (old, now) = (&self.states.old, &self.states.now);
        let (mut deleters, mut writers) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (index, passage) in
            self.passages.iter().enumerate().filter(|it| !it.1.reverted && it.1.moved_from.is_none())
        {
            let own = passage.own.iter().map(|&(at, len)| at.chars as usize..(at + len).chars as usize);
            own.flat_map(|it| worded(now, it)).for_each(|line| writers.entry(line).or_default().push(index));
            let deleted = self.deleted[index].iter().flat_map(|it| worded(old, it.clone()));
            deleted.for_each(|line| deleters.entry(line).or_default().push(index));
        }
        let tie = |&pair: &Likeness| Tie {
            pair,
            passages: deleters.get(&pair.old).into_iter().chain(writers.get(&pair.now)).flatten().copied().collect(),
            is_shared: now.line_in(pair.now, old).is_some_and(|line| deleters.contains_key(&line))
                || old.line_in(pair.old, now).is_some_and(|line| writers.contains_key(&line)),
        };
        self.states.alike.iter().map(tie).collect()
    }
}

/// The lines of which some characters hold more than the number and white space.
fn worded(lines: &Lines, range: Range<usize>) -> impl Iterator<Item = usize> {
    (lines.line_at(range.start)..=lines.line_at(range.end)).filter(move |&line| {
        let span = lines.span(line..line + 1);
        lines.trim(range.start.max(span.start + lines.number(line).len())..range.end.min(span.end)).is_some()
    })
}
