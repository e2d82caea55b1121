//! What a laptop has called saved, of each document. It stores that before it says so, and therefore still knows after a crash
//! which of its changes a server must hold, once its owner is shut out and the rest can never get there.

use std::collections::{BTreeMap, BTreeSet};

use retract_store::Request;
use retract_text::{Document, Head, Version};
use serde::{Deserialize, Serialize};

use crate::replica::Context;
use crate::wire::Stamp;
use crate::{Action, DocId, Node};

pub(crate) const BLOB: &str = "saved";
const FORMAT: u8 = 1;

#[derive(Default, Serialize, Deserialize)]
struct Bound {
    saved: Version,
    earlier: Earlier,
}

/// What a copy held when no bound was found, as in a folder of an earlier release. Any of that may have been called saved.
#[derive(Default, Serialize, Deserialize)]
enum Earlier {
    #[default]
    Nothing,
    /// The copy has not been loaded since, so it holds no more now.
    All,
    Through(Version),
}

/// Changes that enough homes have confirmed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Confirmed {
    Push(Stamp),
    /// With the stamp of its newest change.
    Backlog(Stamp),
}

#[derive(Default)]
pub(crate) struct Bounds {
    docs: BTreeMap<DocId, Bound>,
    is_unstored: bool,
    /// What waits for the next write, and for the one that is under way.
    waiting: BTreeSet<(DocId, Confirmed)>,
    storing: Option<BTreeSet<(DocId, Confirmed)>>,
}

impl Bounds {
    /// `held` is the copy's version. Without `with_earlier`, it has only what was called saved since a bound was kept.
    pub fn of(&self, doc: DocId, held: &Version, with_earlier: bool) -> Version {
        let Some(Bound { saved, earlier }) = self.docs.get(&doc) else { return Version::default() };
        match earlier {
            Earlier::All if with_earlier => held.clone(),
            Earlier::Through(version) if with_earlier => joined(saved, version.heads(), None),
            _ => saved.clone(),
        }
    }

    pub fn note_loaded(&mut self, doc: DocId, held: &Version) {
        if let Some(bound) = self.docs.get_mut(&doc).filter(|bound| matches!(bound.earlier, Earlier::All)) {
            (bound.earlier, self.is_unstored) = (Earlier::Through(held.clone()), true);
        }
    }

    pub fn forget(&mut self, doc: DocId) {
        self.docs.remove(&doc);
    }
}

/// Both sets of changes. With the document, it is named by fewer heads.
pub(crate) fn joined(old: &Version, new: &[Head], document: Option<&Document>) -> Version {
    let new = Version::from_iter(new.iter().copied());
    let is_covered =
        |head: &Head| document.is_some_and(|it| it.includes(&new, &Version::from_iter([*head])) == Ok(true));
    old.heads().iter().filter(|head| !is_covered(head)).chain(new.heads()).copied().collect()
}

impl Context<'_> {
    /// Ends in [`Replica::call_saved`](crate::replica::Replica::call_saved).
    pub fn raise_bound(&mut self, confirmed: Confirmed, heads: &[Head], document: Option<&Document>) {
        let (bounds, key) = (&mut self.agenda.saving.bounds, (self.doc, confirmed));
        if !bounds.storing.as_ref().is_some_and(|storing| storing.contains(&key)) && bounds.waiting.insert(key) {
            let saved = &mut bounds.docs.entry(self.doc).or_default().saved;
            (*saved, bounds.is_unstored) = (joined(saved, heads, document), true);
        }
    }
}

impl Node {
    /// On a laptop, once its documents are listed.
    pub(crate) fn recover_bounds(&mut self, blobs: &BTreeMap<String, Vec<u8>>) {
        let stored = blobs.get(BLOB).and_then(|bytes| postcard::from_bytes(bytes.strip_prefix(&[FORMAT])?).ok());
        let unknown = |doc: &DocId| (*doc, Bound { saved: Version::default(), earlier: Earlier::All });
        let bounds = &mut self.agenda.saving.bounds;
        bounds.is_unstored = stored.is_none();
        bounds.docs = stored.unwrap_or_else(|| self.docs.keys().map(unknown).collect());
        bounds.docs.retain(|doc, _| self.docs.contains_key(doc));
    }

    pub(crate) fn store_bounds(&mut self) {
        let bounds = &mut self.agenda.saving.bounds;
        if bounds.storing.is_none() && std::mem::take(&mut bounds.is_unstored) {
            bounds.storing = Some(std::mem::take(&mut bounds.waiting));
            let bytes = postcard::to_extend(&bounds.docs, vec![FORMAT]).expect("a vector takes any length");
            self.actions.push_back(Action::Disk(Request::PutBlob { name: BLOB.to_owned(), bytes }));
        }
    }

    pub(crate) fn on_bounds_stored(&mut self) {
        for (doc, confirmed) in self.agenda.saving.bounds.storing.take().unwrap_or_default() {
            self.with(doc, |replica, cx| replica.call_saved(cx, confirmed));
        }
    }
}
