//! Records which slots appear and disappear, as patches for editors or as hunks for people.

use super::{Cursor, Tree};
use crate::history::History;
use crate::local::Slots;
use crate::{Document, Hunk, Patch, Size};

pub(crate) enum Watch {
    Nothing,
    Patches(Vec<Patch>),
    /// Each stretch that changed, and whether it shows now.
    Flips(Vec<(Slots, bool)>),
}

impl Watch {
    pub fn patches() -> Self {
        Self::Patches(Vec::new())
    }

    /// Notes that slots of size `size` appear or disappear at the offset that `at` gives.
    #[inline]
    pub fn note(&mut self, history: &History, slots: Slots, size: Size, shown: bool, at: impl FnOnce() -> Size) {
        let patches = match self {
            Self::Nothing => return,
            Self::Flips(flips) => return flips.push((slots, shown)),
            Self::Patches(patches) => patches,
        };
        let (at, writer) = (at(), shown.then(|| history.run_of(slots.chain).id));
        if !patches.last().is_some_and(|last| last.insert.is_empty() && last.at == at) {
            if patches.is_empty() {
                patches.reserve_exact(1);
            }
            patches.push(Patch { at, delete: Size::default(), insert: String::new(), writer: None });
        }
        let patch = patches.last_mut().expect("there is one now");
        if shown {
            patch.writer = writer;
            history.spell(slots, &mut patch.insert);
        } else {
            patch.delete = patch.delete + size;
        }
    }

    /// Notes that `slots`, which lie in the fragment at `at`, are about to appear or disappear.
    #[inline]
    pub fn note_flip(&mut self, history: &History, tree: &Tree, at: Cursor, slots: Slots) {
        let fragment = tree.get(at);
        self.note(history, slots, fragment.measure(slots.len()), !fragment.visible(), || {
            tree.position_in(at, slots.start)
        });
    }

    pub fn into_patches(self) -> Vec<Patch> {
        if let Self::Patches(patches) = self { patches } else { Vec::new() }
    }
}

impl Document {
    /// Runs `step_back`, which must flip no slot twice, and describes the way from the text after it to that before.
    pub(crate) fn hunks_undone_by(&mut self, step_back: impl FnOnce(&mut Self, &mut Watch)) -> Vec<Hunk> {
        let mut watch = Watch::Flips(Vec::new());
        step_back(self, &mut watch);
        let Watch::Flips(mut flips) = watch else { unreachable!("a watch keeps its kind") };
        flips.sort_by_cached_key(|(slots, _)| self.tree.order_of(slots.first()));
        let (mut hunks, mut end) = (Vec::<Hunk>::new(), None);
        for (slots, shows) in flips {
            let at = self.tree.position_in(self.tree.find(slots.first()), slots.start);
            if end != Some(at.chars) {
                hunks.push(Hunk { at, removed: String::new(), inserted: String::new() });
            }
            let hunk = hunks.last_mut().expect("there is one now");
            self.history.spell(slots, if shows { &mut hunk.removed } else { &mut hunk.inserted });
            end = Some(at.chars + if shows { slots.len() } else { 0 });
        }
        hunks.retain(|hunk| hunk.removed != hunk.inserted);
        hunks
    }
}
