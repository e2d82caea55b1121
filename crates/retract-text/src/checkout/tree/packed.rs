//! The leaves of a loaded tree, which take a third of the room until something needs their fragments.

use std::array::from_fn;
use std::sync::OnceLock;

use ecow::EcoVec;

use crate::Error;
use crate::checkout::Fragment;
use crate::codec::{Reader, Sink};
use crate::local::Slots;

#[derive(Clone, Debug, Default)]
pub(super) struct PackedLeaves {
    bytes: Vec<u8>,
    /// Where each starts, and its fragments once a reader has pointed into them.
    leaves: Vec<(usize, OnceLock<EcoVec<Fragment>>)>,
}

impl PackedLeaves {
    pub fn new<'a>(leaves: impl ExactSizeIterator<Item = &'a [Fragment]>) -> Self {
        let mut packed = Self { bytes: Vec::new(), leaves: Vec::with_capacity(leaves.len()) };
        for fragments in leaves {
            packed.leaves.push((packed.bytes.len(), OnceLock::new()));
            pack(fragments, &mut packed.bytes);
        }
        packed.bytes.extend([0; WINDOW]);
        packed.bytes.shrink_to_fit();
        packed
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.leaves[..])
    }

    /// A leaf's fragments, which stay unpacked from now on. None at all for the one leaf of an empty tree.
    #[cold]
    pub fn get(&self, leaf: u32) -> &[Fragment] {
        self.leaves.get(leaf as usize).map_or(&[], |(_, kept)| kept.get_or_init(|| self.unpack(leaf)))
    }

    /// A leaf's fragments, for an owner that is going to change them.
    #[cold]
    pub fn take(&mut self, leaf: u32) -> EcoVec<Fragment> {
        let kept = self.leaves.get_mut(leaf as usize).and_then(|(_, kept)| kept.take());
        kept.unwrap_or_else(|| self.unpack(leaf))
    }

    pub fn unpack(&self, leaf: u32) -> EcoVec<Fragment> {
        self.leaves
            .get(leaf as usize)
            .map_or_else(EcoVec::new, |&(start, _)| unpack(&self.bytes[start..]).expect("it was packed here"))
    }
}

const FIELDS: usize = 4;
/// Each number is read and written within so many bytes.
const WINDOW: usize = size_of::<u64>();

fn fields(fragment: &Fragment) -> [u32; FIELDS] {
    [fragment.slots.chain, fragment.slots.start, fragment.slots.len(), fragment.meta]
}

/// Writes each field as its excess over the least in the leaf, in as many bits as the greatest needs. That is nearly as
/// small as varints are here, and has no branches to mispredict.
fn pack(fragments: &[Fragment], out: &mut Vec<u8>) {
    let (mut least, mut most) = ([u32::MAX; FIELDS], [0; FIELDS]);
    for values in fragments.iter().map(fields) {
        (least, most) =
            (from_fn(|field| least[field].min(values[field])), from_fn(|field| most[field].max(values[field])));
    }
    let widths: [u8; FIELDS] = from_fn(|field| (u32::BITS - (most[field] - least[field]).leading_zeros()) as u8);
    out.push(fragments.len() as u8);
    out.extend(widths);
    least.iter().for_each(|&least| out.varint(least.into()));
    let (mut next, mut held, mut filled) = (out.len(), 0u64, 0);
    out.resize(next + size_of_val(fragments) + WINDOW, 0);
    for values in fragments.iter().map(fields) {
        for field in 0..FIELDS {
            held |= u64::from(values[field] - least[field]) << filled;
            filled += usize::from(widths[field]);
            out[next..next + WINDOW].copy_from_slice(&held.to_le_bytes());
            (next, held, filled) = (next + filled / 8, held >> (filled & !7), filled % 8);
        }
    }
    out.truncate(next + filled.div_ceil(8));
}

fn unpack(bytes: &[u8]) -> Result<EcoVec<Fragment>, Error> {
    let mut header = Reader::new(bytes);
    let (count, widths) = (header.byte()?, header.array::<FIELDS>()?.map(usize::from));
    let least = [header.u32()?, header.u32()?, header.u32()?, header.u32()?];
    let (masks, mut bit) = (widths.map(|width| ((1u64 << width) - 1) as u32), 8 * (bytes.len() - header.len()));
    let mut fragments = EcoVec::with_capacity(count.into());
    for _ in 0..count {
        let [chain, start, len, meta] = from_fn(|field| {
            let window = u64::from_le_bytes(bytes[bit / 8..bit / 8 + WINDOW].try_into().expect("the length is right"));
            let excess = (window >> (bit % 8)) as u32 & masks[field];
            bit += widths[field];
            least[field] + excess
        });
        fragments.push(Fragment { slots: Slots { chain, start, end: start + len }, meta });
    }
    Ok(fragments)
}
