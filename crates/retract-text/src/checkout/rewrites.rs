//! Adds up insertions and deletions, in any order, to the difference between the first text and the last.

use crate::{Hunk, Size};

enum Part {
    Same(Size),
    /// Only the first text has it.
    Gone(String),
    /// With its size, which every pass over it needs.
    New(String, Size),
}

impl Part {
    fn size(&self) -> Size {
        match self {
            Self::Same(size) | Self::New(_, size) => *size,
            Self::Gone(_) => Size::default(),
        }
    }
}

/// The parts on each side of the last change. Changes come in a few passes, each in document order.
#[derive(Default)]
pub(crate) struct Rewrites {
    before: Vec<Part>,
    after: Vec<Part>,
    at: Size,
}

fn byte_of(text: &str, chars: u32) -> usize {
    text.char_indices().nth(chars as usize).map_or(text.len(), |(byte, _)| byte)
}

impl Rewrites {
    /// The next part, or as much of it as `most` takes.
    fn take(&mut self, most: Size) -> Part {
        match self.after.pop() {
            None => Part::Same(most),
            Some(Part::Same(size)) if size.chars > most.chars => {
                self.after.push(Part::Same(size - most));
                Part::Same(most)
            }
            Some(Part::New(mut text, size)) if size.chars > most.chars => {
                let (rest, taken) = (text.split_off(byte_of(&text, most.chars)), Size::of(&text));
                self.after.push(Part::New(rest, size - taken));
                Part::New(text, taken)
            }
            Some(part) => part,
        }
    }

    fn seek(&mut self, to: Size) {
        while self.at.chars > to.chars {
            let part = self.before.pop().expect("the parts before add up to the offset");
            self.at = self.at - part.size();
            self.after.push(part);
        }
        while self.at.chars < to.chars {
            let part = self.take(to - self.at);
            self.at = self.at + part.size();
            self.before.push(part);
        }
    }

    pub fn insert(&mut self, at: Size, text: String) {
        self.seek(at);
        let size = Size::of(&text);
        self.at = at + size;
        self.before.push(Part::New(text, size));
    }

    /// For a text that many changes will cut up, each of which copies the rest of its piece.
    pub fn insert_in_pieces(&mut self, at: Size, mut text: &str) {
        const PIECE: u32 = 2_048;
        self.seek(at);
        while !text.is_empty() {
            let piece;
            (piece, text) = text.split_at(byte_of(text, PIECE));
            self.insert(self.at, piece.to_owned());
        }
    }

    pub fn delete(&mut self, at: Size, mut text: &str) {
        self.seek(at);
        let mut left = Size::of(text);
        while !text.is_empty() {
            let part = self.take(left);
            let deleted;
            (deleted, text) = text.split_at(byte_of(text, part.size().chars));
            left = left - part.size();
            match part {
                Part::Same(_) => self.before.push(Part::Gone(deleted.to_owned())),
                Part::Gone(_) => self.before.push(part),
                Part::New(..) => {}
            }
        }
    }

    /// The way back from the last text to the first, with the hunks that put equal characters in each other's place.
    pub fn way_back(self) -> Vec<Hunk> {
        let (mut hunks, mut at, mut end) = (Vec::<Hunk>::new(), Size::default(), None);
        for part in self.before.into_iter().chain(self.after.into_iter().rev()) {
            if !matches!(part, Part::Same(_)) && end != Some(at) {
                hunks.push(Hunk { at, removed: String::new(), inserted: String::new() });
            }
            at = at + part.size();
            match (part, hunks.last_mut()) {
                (Part::Gone(text), Some(hunk)) => hunk.inserted += &text,
                (Part::New(text, _), Some(hunk)) => hunk.removed += &text,
                _ => continue,
            }
            end = Some(at);
        }
        hunks
    }
}
