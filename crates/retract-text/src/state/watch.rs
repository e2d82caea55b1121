//! Records which slots appear and disappear, as patches for editors or as hunks for people.

use compact_str::CompactString;

use crate::history::History;
use crate::local::Slots;
use crate::{Document, Hunk, Patch, Patches, Size};

/// Each list comes with the offset at which its last entry ends in the text as it is by now.
pub(crate) enum Watch<'a> {
    Nothing,
    Patches(&'a mut Patches, Size),
    /// The way back from the text after the flips, which must come in document order.
    Hunks(&'a mut Vec<Hunk>, Size),
}

impl<'a> Watch<'a> {
    #[inline]
    pub fn patches(patches: &'a mut Patches) -> Self {
        Self::Patches(patches, Size::default())
    }

    #[inline]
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
                let chain = history.chain(slots.chain);
                let writer = shown.then_some(chain.name);
                let fits = |last: &Patch| *end == at && (!shown || last.writer.is_none() || last.writer == writer);
                if !patches.last().is_some_and(fits) {
                    patches.push(Patch { at, delete: Size::default(), insert: CompactString::default(), writer: None });
                }
                let patch = patches.last_mut().expect("there is one now");
                if shown {
                    (patch.writer, *end) = (writer, at + size);
                    chain.spell_with(slots.start..slots.end, |text| patch.insert.push_str(text));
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
}

impl Document {
    /// Runs `step_back`, which must settle once, and describes the way from the text after it to that before.
    pub(crate) fn hunks_undone_by(&mut self, step_back: impl FnOnce(&mut Self, &mut Watch)) -> Vec<Hunk> {
        let mut hunks = Vec::new();
        step_back(self, &mut Watch::Hunks(&mut hunks, Size::default()));
        hunks.retain(|hunk| hunk.removed != hunk.inserted);
        hunks
    }
}
