//! Records which slots appear and disappear, as patches for editors or as hunks for people.

use compact_str::CompactString;

use super::fetch;
use super::rewrites::Rewrites;
use crate::history::History;
use crate::local::Slots;
use crate::{Patch, Patches, Size};

pub(crate) enum Watch<'a> {
    Nothing,
    /// With the offset at which the last one ends in the text as it is by now.
    Patches(&'a mut Patches, Size),
    Rewrites(&'a mut Rewrites),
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
            Self::Rewrites(rewrites) => {
                let mut text = String::new();
                history.spell(slots, &mut text);
                if shown { rewrites.insert(at, text) } else { rewrites.delete(at, &text) }
            }
        }
    }
}
