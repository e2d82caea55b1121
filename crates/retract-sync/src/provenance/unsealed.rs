//! What a laptop may have called saved without having a seal for it: in a folder of an earlier release, or one that has lost its
//! seals. No home takes that back once the owner is shut out, so the laptop stays awaited unless one holds it.

use std::collections::BTreeMap;

use retract_text::{Head, Version};
use serde::{Deserialize, Serialize};

use crate::DocId;

/// Where release ff5ea87e kept what it had called saved.
pub(super) const OLD_BLOB: &str = "saved";

#[derive(Serialize, Deserialize)]
struct Bound {
    saved: Version,
    earlier: Earlier,
}

/// What a copy held when no record was found. Any of that may have been called saved.
#[derive(Serialize, Deserialize)]
enum Earlier {
    Nothing,
    /// The copy has not been loaded since, so it holds no more now.
    All,
    Through(Version),
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Unsealed(BTreeMap<DocId, Bound>);

impl Unsealed {
    pub fn all_of(docs: impl Iterator<Item = DocId>) -> Self {
        Self(docs.map(|doc| (doc, Bound { saved: Version::default(), earlier: Earlier::All })).collect())
    }

    /// `held` is the copy's version. Without `with_earlier`, it has only what is known to have been called saved.
    pub fn of(&self, doc: DocId, held: &Version, with_earlier: bool) -> Vec<Head> {
        let Some(Bound { saved, earlier }) = self.0.get(&doc) else { return Vec::new() };
        match earlier {
            Earlier::All if with_earlier => held.heads().to_vec(),
            Earlier::Through(version) if with_earlier => [saved.heads(), version.heads()].concat(),
            _ => saved.heads().to_vec(),
        }
    }

    /// Says whether that is news.
    pub fn note_loaded(&mut self, doc: DocId, held: &Version) -> bool {
        let bound = self.0.get_mut(&doc).filter(|bound| matches!(bound.earlier, Earlier::All));
        bound.map(|bound| bound.earlier = Earlier::Through(held.clone())).is_some()
    }

    pub fn forget(&mut self, doc: DocId) {
        self.0.remove(&doc);
    }
}
