//! Records which slots appear and disappear, as patches for editors or as hunks for people.

use crate::history::History;
use crate::local::Slots;
use crate::{Document, Hunk, Patch, Patches, Size};

/// Each list comes with the offset at which its last entry ends in the text as it is by now.
pub(crate) enum Watch {
    Nothing,
    Patches(Patches, Size),
    /// The way back from the text after the flips, which must come in document order.
    Hunks(Vec<Hunk>, Size),
}

impl Watch {
    pub fn patches() -> Self {
        Self::Patches(Patches::new(), Size::default())
    }

    pub fn is_on(&self) -> bool {
        !matches!(self, Self::Nothing)
    }

    /// Makes room for about so many flips.
    pub fn expect(&mut self, flips: usize) {
        if let Self::Patches(patches, _) = self {
            patches.reserve(flips);
        }
    }

    /// Notes that slots of size `size` appear or disappear at offset `at`.
    #[inline]
    pub fn note(&mut self, history: &History, slots: Slots, size: Size, shown: bool, at: Size) {
        match self {
            Self::Nothing => {}
            Self::Patches(patches, end) => {
                let writer = shown.then(|| history.run_of(slots.chain).id);
                let fits = |last: &Patch| *end == at && (!shown || last.writer.is_none() || last.writer == writer);
                if !patches.last().is_some_and(fits) {
                    patches.push(Patch { at, delete: Size::default(), insert: "".into(), writer: None });
                }
                let patch = patches.last_mut().expect("there is one now");
                if shown {
                    (patch.writer, *end) = (writer, at + size);
                    history.chain(slots.chain).spell_with(slots.start..slots.end, |text| patch.insert.push_str(text));
                } else {
                    (patch.delete, *end) = (patch.delete + size, at);
                }
            }
            Self::Hunks(hunks, end) => {
                if hunks.is_empty() || *end != at {
                    hunks.push(Hunk { at, removed: String::new(), inserted: String::new() });
                }
                let hunk = hunks.last_mut().expect("there is one now");
                history.spell(slots, if shown { &mut hunk.removed } else { &mut hunk.inserted });
                *end = if shown { at + size } else { at };
            }
        }
    }

    pub fn into_patches(self) -> Patches {
        if let Self::Patches(patches, _) = self { patches } else { Patches::new() }
    }
}

impl Document {
    /// Runs `step_back`, which must settle once, and describes the way from the text after it to that before.
    pub(crate) fn hunks_undone_by(&mut self, step_back: impl FnOnce(&mut Self, &mut Watch)) -> Vec<Hunk> {
        let mut watch = Watch::Hunks(Vec::new(), Size::default());
        step_back(self, &mut watch);
        let Watch::Hunks(mut hunks, _) = watch else { unreachable!("a watch keeps its kind") };
        hunks.retain(|hunk| hunk.removed != hunk.inserted);
        hunks
    }
}
