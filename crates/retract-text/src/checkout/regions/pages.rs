//! Remembers the pages of the last regions that were read. A preview, its revert, and each step of a checkout across that
//! revert or across a contested key all ask for the same two.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use super::Gathered;
use crate::history::History;
use crate::words::{Glyph, Reading};

/// A longer page takes more room than it is likely to save.
const MOST_CELLS: usize = 1_024;

struct Bytes(Vec<u8>);

impl Hasher for Bytes {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        unreachable!("the bytes are hashed whole")
    }
}

impl Gathered {
    pub(super) fn page(&self, history: &History) -> Arc<[Glyph]> {
        let (region, read) = (&self.region, || Reading::of(&self.region).page_now().into());
        // Claims are no keys, so their version does not follow from these.
        if region.keys.is_empty() || region.cells.len() > MOST_CELLS || region.now.legacy.is_some() {
            return read();
        }
        let mut bytes = Bytes(Vec::with_capacity(48 * region.cells.len()));
        (&self.slots, &self.ops, &region.cells, &region.now.standings).hash(&mut bytes);
        let name = blake3::hash(&bytes.0).into();
        history.pages.get(&name).unwrap_or_else(|| history.pages.put(name, read()))
    }
}
