//! Finds the fragments that hold many scattered slots, and lends out their leaves to be revised.

use ecow::EcoVec;
use smallvec::SmallVec;

use super::{Cursor, LEAF, Leaf, NONE, Tree};
use crate::Size;
use crate::checkout::Fragment;
use crate::local::{Slots, count_step};
use crate::warm::fetch;

impl Tree {
    /// Chooses the fragments that hold some slots, and returns their leaves. Each must then be taken and put back.
    pub(in crate::checkout) fn choose(&mut self, spans: &[Slots], in_order: bool) -> SmallVec<[u32; 16]> {
        // Looking a span up costs about as much as revising four fragments.
        if spans.len() > 16 && spans.len() > self.leaves.len() * LEAF / 4 {
            return self.choose_all();
        }
        let mut parts = SmallVec::<[(u32, Slots); 16]>::with_capacity(spans.len() + spans.len() / 2);
        let mut home = (NONE, Slots { chain: 0, start: 0, end: 0 });
        for &slots in spans.iter().filter(|slots| !slots.is_empty()) {
            if home.1.covers(slots) {
                parts.push((home.0, slots));
                continue;
            }
            self.homes.each_home(slots, |leaf, all| {
                parts.push((leaf, Slots { start: slots.start.max(all.start), end: slots.end.min(all.end), ..all }));
                home = (leaf, all);
            });
        }
        let mut leaves = SmallVec::<[u32; 16]>::new();
        for &(leaf, _) in &parts {
            // Any bit will do to list a leaf once.
            if std::mem::replace(&mut self.leaves[leaf as usize].chosen, 1) == 0 {
                leaves.push(leaf);
            }
        }
        fetch(
            leaves.iter().flat_map(|&leaf| self.leaves[leaf as usize].fragments.iter().step_by(4)).map(|one| one.meta),
        );
        leaves.iter().for_each(|&leaf| self.leaves[leaf as usize].chosen = 0);
        let mut last = (NONE, 0);
        for &(leaf, slots) in &parts {
            count_step();
            let (fragments, mut chosen, mut left) = (&self.leaf_mut(leaf)[..], 0, slots.len());
            // Edits mostly move forwards, so the next slots tend to be a little further on than the last.
            let mut index = if last.0 == leaf { last.1 } else { 0 };
            let meets = |one: &Fragment| {
                (one.slots.chain == slots.chain) & (one.slots.start < slots.end) & (slots.start < one.slots.end)
            };
            while left > 0 {
                let further = fragments[index..].iter().position(meets).map(|passed| index + passed);
                index = further.or_else(|| fragments.iter().position(meets)).expect("a slot is in its home leaf");
                (chosen, left) = (chosen | 1 << index, left - fragments[index].slots.overlap(slots));
                index += 1;
            }
            self.leaves[leaf as usize].chosen |= chosen;
            last = (leaf, index);
        }
        if in_order {
            leaves.sort_by_cached_key(|&leaf| self.order(Cursor { leaf, index: 0 }));
        }
        leaves
    }

    fn choose_all(&mut self) -> SmallVec<[u32; 16]> {
        let (mut leaves, mut leaf) = (SmallVec::with_capacity(self.leaves.len()), 0);
        while leaf != NONE {
            self.leaves[leaf as usize].chosen = ((1_u64 << self.leaf_mut(leaf).len()) - 1) as u32;
            leaves.push(leaf);
            leaf = self.leaves[leaf as usize].next;
        }
        leaves
    }

    /// The first fragment of a leaf, and of the next. These two outlast any revision.
    #[inline(always)]
    pub(in crate::checkout) fn edges(&self, leaf: u32) -> [Option<Cursor>; 2] {
        [leaf, self.leaves[leaf as usize].next].map(|leaf| (leaf != NONE).then_some(Cursor { leaf, index: 0 }))
    }

    /// A chosen leaf's fragments, and a bit for each that was chosen.
    #[inline]
    pub(in crate::checkout) fn take_leaf(&mut self, leaf: u32) -> (EcoVec<Fragment>, u32) {
        let Leaf { fragments, chosen, .. } = &mut self.leaves[leaf as usize];
        (std::mem::take(fragments), std::mem::take(chosen))
    }

    /// Gives a leaf its slots back, perhaps in other fragments. Other leaves stay as they are.
    #[inline]
    pub(in crate::checkout) fn put_leaf(&mut self, leaf: u32, fragments: EcoVec<Fragment>, growth: Size) {
        (self.leaves[leaf as usize].fragments, self.known) = (fragments, None);
        self.grow(leaf, growth);
        self.note_stops(leaf);
        self.settle(Cursor { leaf, index: 0 });
    }
}
