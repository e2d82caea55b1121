//! What reviews have worked out, kept until someone comes near. So a revert takes its repairs and its report from its
//! preview, and a list of places reads again only the reverts at which something has happened.
//!
//! It is only a cache: whatever is taken from it equals what would be worked out anew.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use rustc_hash::FxHashMap;

use super::ground::Ground;
use super::recalled::Remembered;
use super::repairs::Foreseen;
use crate::ChangeId;
use crate::checkout::View;
use crate::local::{Lv, Op, Target};

/// Of the reverts that were previewed and not made, so many of the latest are remembered.
const MOST_PREVIEWS: usize = 4;
const MOST_CHANGES: usize = 2_048;

/// A document's way to its shelf. Reviews run on copies, so a copy uses its original's until it gains a change. Its slots
/// and operations may be numbered otherwise from then on.
#[derive(Default)]
pub(crate) struct Shelves {
    own: OnceLock<Arc<Mutex<Shelf>>>,
    /// With the number of operations at which it was lent.
    lent: Option<(Arc<Mutex<Shelf>>, Lv)>,
}

#[derive(Default)]
pub(super) struct Shelf {
    /// The latest last.
    previews: Vec<Preview>,
    reverts: FxHashMap<Vec<Target>, Kept<Remembered>>,
    bytes: usize,
    /// Naming an old change takes hashing up to a thousand others again.
    changes: FxHashMap<Op, ChangeId>,
}

pub(super) type Kept<T> = (Ground, Arc<T>);

struct Preview {
    targets: Vec<Target>,
    repairs: Option<Kept<Foreseen>>,
    findings: Option<Kept<Remembered>>,
}

impl Shelves {
    fn at(&self, len: Lv) -> &Arc<Mutex<Shelf>> {
        match &self.lent {
            Some((shelf, lent_at)) if *lent_at == len => shelf,
            _ => self.own.get_or_init(Arc::default),
        }
    }

    /// For a copy of a document that has `len` operations.
    pub fn lend(&self, len: Lv) -> Self {
        Self { own: OnceLock::new(), lent: Some((self.at(len).clone(), len)) }
    }

    pub fn memory_bytes(&self) -> usize {
        self.own.get().map_or(0, |shelf| lock(shelf).memory_bytes())
    }
}

/// A history does not know that it is being copied, so [`crate::Document`] lends the shelf.
impl Clone for Shelves {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl std::fmt::Debug for Shelves {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.debug_struct("Shelves").finish_non_exhaustive()
    }
}

fn lock(shelf: &Mutex<Shelf>) -> MutexGuard<'_, Shelf> {
    shelf.lock().expect("no holder of the lock panics")
}

impl<'v> View<'v> {
    /// Only for the present.
    pub(super) fn shelf(self) -> MutexGuard<'v, Shelf> {
        lock(self.history.shelves.at(self.history.graph.len))
    }
}

impl Shelf {
    fn memory_bytes(&self) -> usize {
        self.bytes + self.changes.len() * size_of::<(Op, ChangeId)>()
    }

    pub fn change_of(&self, op: Op) -> Option<ChangeId> {
        self.changes.get(&op).copied()
    }

    pub fn keep_change(&mut self, op: Op, id: ChangeId) {
        if self.changes.len() == MOST_CHANGES {
            self.changes.clear();
        }
        self.changes.insert(op, id);
    }

    fn previewed(&self, targets: &[Target]) -> Option<&Preview> {
        self.previews.iter().find(|it| it.targets == targets)
    }

    fn preview(&mut self, targets: &[Target]) -> &mut Preview {
        let known = self.previews.extract_if(.., |it| it.targets == targets).next();
        self.previews.drain(..self.previews.len().saturating_sub(MOST_PREVIEWS - 1)).for_each(|old| {
            self.bytes -= old.findings.map_or(0, |it| it.1.bytes);
        });
        self.previews.push_mut(known.unwrap_or(Preview { targets: targets.to_vec(), repairs: None, findings: None }))
    }

    pub fn repairs(&self, targets: &[Target]) -> Option<Kept<Foreseen>> {
        self.previewed(targets)?.repairs.clone()
    }

    pub fn keep_repairs(&mut self, targets: &[Target], repairs: Kept<Foreseen>) {
        self.preview(targets).repairs = Some(repairs);
    }

    /// Those of a preview, or else those of a step that was made.
    pub fn findings(&self, targets: &[Target], is_preview: bool) -> Option<Kept<Remembered>> {
        if is_preview { self.previewed(targets)?.findings.clone() } else { self.reverts.get(targets).cloned() }
    }

    pub fn keep_findings(&mut self, targets: &[Target], is_preview: bool, findings: Kept<Remembered>) {
        self.bytes += findings.1.bytes;
        let outdated = if is_preview {
            [self.preview(targets).findings.replace(findings), None]
        } else {
            let preview = self.previews.extract_if(.., |it| it.targets == targets).next();
            [self.reverts.insert(targets.to_vec(), findings), preview.and_then(|it| it.findings)]
        };
        self.bytes -= outdated.iter().flatten().map(|it| it.1.bytes).sum::<usize>();
    }
}
