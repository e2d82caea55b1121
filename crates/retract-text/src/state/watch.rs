//! Records which slots appear and disappear, as patches for editors or as hunks for people.

use compact_str::CompactString;

use super::fetch;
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

    /// Gets ready for flips of some of these slots.
    #[inline]
    pub fn expect(&mut self, history: &History, affected: &[Slots]) {
        if let Self::Patches(patches, _) = self
            && affected.len() > 2
        {
            patches.reserve(affected.len());
            fetch(affected.iter().filter(|slots| !slots.is_empty()).map(|slots| history.char(slots.first()).into()));
        }
    }

    /// Notes that slots of size `size` appear or disappear at offset `at`.
    #[inline]
    pub fn note(&mut self, history: &History, slots: Slots, size: Size, shown: bool, at: Size) {
        match self {
            Self::Nothing => {}
            Self::Patches(patches, end) => {
                let (mut patch, chain) = (
                    Patch { at, delete: size, insert: CompactString::default(), writer: None },
                    history.chain(slots.chain),
                );
                if shown {
                    patch = Patch {
                        at,
                        delete: Size::default(),
                        insert: chain.compact(slots.start..slots.end),
                        writer: Some(chain.name),
                    };
                }
                let adjoins = std::mem::replace(end, if shown { at + size } else { at }) == at;
                match patches.last_mut().filter(|_| adjoins) {
                    Some(last) if !shown => last.delete = last.delete + size,
                    Some(last) if last.writer.is_none() => (last.insert, last.writer) = (patch.insert, patch.writer),
                    Some(last) if last.writer == patch.writer => last.insert.push_str(&patch.insert),
                    _ => patches.push(patch),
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
        let mut hunks = self.rewrites_undone_by(step_back);
        hunks.retain(|hunk| hunk.removed != hunk.inserted);
        hunks
    }

    /// The same, with the hunks that put new characters in the place of equal ones.
    pub(crate) fn rewrites_undone_by(&mut self, step_back: impl FnOnce(&mut Self, &mut Watch)) -> Vec<Hunk> {
        let mut hunks = Vec::new();
        step_back(self, &mut Watch::Hunks(&mut hunks, Size::default()));
        hunks
    }
}
