//! Records which slots appear and disappear, as patches for editors or as hunks for people.

use super::rearrange::Flip;
use super::rewrites::Rewrites;
use crate::history::History;
use crate::local::Slots;
use crate::warm::fetch;
use crate::{Patch, Patches, Size};

pub(crate) enum Watch<'a> {
    Nothing,
    /// With the offset at which the last one ends in the text as it is by now.
    Patches(&'a mut Patches, Size),
    Rewrites(&'a mut Rewrites),
    Trail(&'a mut Trail),
}

/// All that a watcher would be told, kept so that any part of it can be told later.
#[derive(Default)]
pub(crate) struct Trail(Vec<Event>);

enum Event {
    Flip(Flip),
    Move(Vec<Slots>, Size, Size),
}

impl Trail {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn flips(&self) -> impl Iterator<Item = Flip> {
        self.0.iter().filter_map(|event| if let Event::Flip(flip) = *event { Some(flip) } else { None })
    }

    pub fn tell(&self, from: usize, history: &History, watch: &mut Watch) {
        for event in &self.0[from..] {
            match *event {
                Event::Flip(flip) => watch.note(history, flip),
                Event::Move(ref slots, from, to) => watch.note_move(history, slots, from, to),
            }
        }
    }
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

    /// Notes that some slots are taken out at `from`, and put in at `to` in the text that is left.
    pub(super) fn note_move(&mut self, history: &History, slots: &[Slots], from: Size, mut to: Size) {
        let spelt = || {
            let mut text = String::new();
            slots.iter().for_each(|&slots| history.spell(slots, &mut text));
            text
        };
        match self {
            Self::Nothing => {}
            Self::Trail(trail) => trail.0.push(Event::Move(slots.to_vec(), from, to)),
            Self::Patches(patches, _) => {
                let mut text = spelt();
                let cut = Patch { at: from, delete: Size::of(&text), moved: true, ..Patch::default() };
                patches.push(cut);
                let writer = |slots: &Slots| history.chain(slots.chain).name;
                for same in slots.chunk_by(|a, b| writer(a) == writer(b)) {
                    text.clear();
                    same.iter().for_each(|&slots| history.spell(slots, &mut text));
                    let (insert, writer) = (text.as_str().into(), Some(writer(&same[0])));
                    patches.push(Patch { at: to, insert, writer, moved: true, ..Patch::default() });
                    to = to + Size::of(&text);
                }
            }
            Self::Rewrites(rewrites) => {
                let text = spelt();
                rewrites.delete(from, &text);
                rewrites.insert(to, text);
            }
        }
    }

    /// The flip's offset is in shown order.
    #[inline(always)]
    pub(super) fn note(&mut self, history: &History, flip: Flip) {
        if self.is_on() {
            self.record(history, flip);
        }
    }

    #[inline]
    fn record(&mut self, history: &History, flip @ Flip { slots, size, shown, at }: Flip) {
        match self {
            Self::Nothing => {}
            Self::Trail(trail) => trail.0.push(Event::Flip(flip)),
            Self::Patches(patches, end) => {
                let adjoins = std::mem::replace(end, if shown { at + size } else { at }) == at;
                let last = patches.last_mut().filter(|last| adjoins && !last.moved);
                if !shown {
                    return match last {
                        Some(last) => last.delete = last.delete + size,
                        None => patches.push(Patch { at, delete: size, ..Patch::default() }),
                    };
                }
                let chain = history.chain(slots.chain);
                let (insert, writer) = (chain.compact(slots.start..slots.end), Some(chain.name));
                match last {
                    Some(last) if last.writer.is_none() => (last.insert, last.writer) = (insert, writer),
                    Some(last) if last.writer == writer => last.insert.push_str(&insert),
                    _ => patches.push(Patch { at, delete: Size::default(), insert, writer, moved: false }),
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
