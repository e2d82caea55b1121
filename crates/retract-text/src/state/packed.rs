//! The leaves of a loaded tree, which take a third of the room until something needs their fragments.

use std::sync::OnceLock;

use super::Fragment;
use crate::codec::{Reader, Sink, delta, undo_delta};
use crate::local::Slots;

#[derive(Clone, Debug, Default)]
pub(super) struct PackedLeaves {
    bytes: Vec<u8>,
    /// Where each starts, and its fragments once a reader has pointed into them.
    leaves: Vec<(usize, OnceLock<Box<[Fragment]>>)>,
}

impl PackedLeaves {
    pub fn new<'a>(leaves: impl ExactSizeIterator<Item = &'a [Fragment]>) -> Self {
        let mut packed = Self { bytes: Vec::new(), leaves: Vec::with_capacity(leaves.len()) };
        for fragments in leaves {
            packed.leaves.push((packed.bytes.len(), OnceLock::new()));
            pack(fragments, &mut packed.bytes);
        }
        packed.bytes.shrink_to_fit();
        packed
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.leaves[..])
    }

    /// A leaf's fragments, which stay unpacked from now on. None at all for the one leaf of an empty tree.
    #[cold]
    pub fn get(&self, leaf: u32) -> &[Fragment] {
        self.leaves.get(leaf as usize).map_or(&[], |(_, kept)| kept.get_or_init(|| self.unpack(leaf).into()))
    }

    /// A leaf's fragments, for an owner that is going to change them.
    #[cold]
    pub fn take(&mut self, leaf: u32) -> Vec<Fragment> {
        let kept = self.leaves.get_mut(leaf as usize).and_then(|(_, kept)| kept.take());
        kept.map_or_else(|| self.unpack(leaf), Vec::from)
    }

    pub fn unpack(&self, leaf: u32) -> Vec<Fragment> {
        self.leaves.get(leaf as usize).map_or_else(Vec::new, |&(start, _)| unpack(&self.bytes[start..]))
    }
}

/// Writes each number as its difference from that of the fragment before.
fn pack(fragments: &[Fragment], out: &mut Vec<u8>) {
    let (mut chain, mut end, mut marks) = (0, 0, 0);
    out.varint(fragments.len() as u64);
    for fragment in fragments {
        let (slots, marked) = (fragment.slots, fragment.marks() != 0);
        out.varint(
            (delta(slots.chain, chain) << Fragment::FLAG_BITS | u64::from(fragment.flags())) << 1 | u64::from(marked),
        );
        out.varint(delta(slots.start, end));
        out.varint(slots.len().into());
        if marked {
            out.varint(delta(fragment.marks(), marks));
            marks = fragment.marks();
        }
        (chain, end) = (slots.chain, slots.end);
    }
}

fn unpack(bytes: &[u8]) -> Vec<Fragment> {
    let (mut from, mut chain, mut end, mut marks) = (Reader::new(bytes), 0, 0, 0);
    let count = from.trusted();
    let fragments = (0..count).map(|_| {
        let head = from.trusted();
        chain = undo_delta((head >> (Fragment::FLAG_BITS + 1)) as u32, chain);
        let start = undo_delta(from.trusted() as u32, end);
        end = start + from.trusted() as u32;
        let mut fragment = Fragment { slots: Slots { chain, start, end }, meta: head as u32 >> 1 };
        if head & 1 != 0 {
            marks = undo_delta(from.trusted() as u32, marks);
        }
        fragment.set_marks(if head & 1 != 0 { marks } else { 0 });
        fragment
    });
    fragments.collect()
}
