//! Remembers the pages of the last regions that were read. A preview, its revert, and each step of a checkout across that
//! revert or across a contested key all ask for the same two.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;

use super::Gathered;
use crate::history::History;
use crate::words::{Glyph, Key, Reading, Region};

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
        let (region, read) = (&self.region, || Reading::ask(&self.region, Reading::page_now).into());
        if region.keys.is_empty() || region.cells.len() > MOST_CELLS || region.now.legacy.is_some() {
            return read();
        }
        let mut bytes = Bytes(Vec::with_capacity(48 * region.cells.len()));
        let (Region { cells, keys, now, choices, memory: _ }, mut last) = (region, &region.now.standings);
        let droppers = BTreeMap::from_iter(&choices.droppers);
        (cells, &now.standings, droppers, &choices.unseen).hash(&mut bytes);
        for Key { run, lane, change, follows, how, supplies, saw } in keys {
            let standings = (!Rc::ptr_eq(std::mem::replace(&mut last, &saw.standings), &saw.standings)).then_some(last);
            (run, lane, change, follows, *how as u8, supplies, &saw.unseen, standings).hash(&mut bytes);
        }
        let name = blake3::hash(&bytes.0).into();
        history.pages.get(&name).unwrap_or_else(|| history.pages.put(name, read()))
    }
}
