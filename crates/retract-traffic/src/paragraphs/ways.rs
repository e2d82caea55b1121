//! The ways to add, delete and move whole lines that all give one text. Texts are ASCII, so bytes are offsets.

use std::ops::Range;

use fastrand::Rng;
use retract_prose::Splice;

use crate::engine::Edit;
use crate::pen::Move;

/// The name of a way, and its edits.
pub(super) type Way = (String, Vec<Edit>);

pub(super) fn splice(range: Range<usize>, insert: &str) -> Edit {
    Edit::Typed(vec![Splice { at: range.start, delete: range.len(), insert: insert.to_owned() }])
}

fn keys(at: usize, text: &str) -> Vec<Edit> {
    (0..text.len()).map(|n| splice(at + n..at + n, &text[n..=n])).collect()
}

fn backspaces(range: Range<usize>) -> Vec<Edit> {
    range.rev().map(|at| splice(at..at + 1, "")).collect()
}

fn deletes(range: Range<usize>) -> Vec<Edit> {
    vec![splice(range.start..range.start + 1, ""); range.len()]
}

/// A writer before a text, each of whose lines ends with `gap`. Ranges of lines leave out the last gap.
pub(super) struct Hands<'a> {
    pub text: &'a str,
    pub gap: &'a str,
    /// The line ends at the end of `text` that the writer's text lacks.
    pub missing: &'a str,
    pub rng: &'a mut Rng,
    pub is_agent: bool,
}

impl Hands<'_> {
    /// Agents press no keys.
    fn one_of(&mut self, at_once: Vec<(&str, Vec<Edit>)>, by_keys: Vec<(&str, Vec<Edit>)>) -> Way {
        let mut ways = Vec::from_iter(at_once.into_iter().chain(by_keys.into_iter().filter(|_| !self.is_agent)));
        ways.retain(|(_, edits)| self.can_make(edits));
        let (name, edits) = ways.swap_remove(self.rng.usize(..ways.len()));
        (name.to_owned(), edits)
    }

    /// Whether some edits stay out of the missing line ends.
    fn can_make(&self, edits: &[Edit]) -> bool {
        let mut len = self.text.len() - self.missing.len();
        edits.iter().all(|edit| match edit {
            Edit::Typed(splices) => splices.iter().all(|it| {
                let fits = it.at + it.delete <= len;
                len = (len + it.insert.len()).saturating_sub(it.delete);
                fits
            }),
            Edit::Move(Move { range, to }) => range.end.max(*to) <= len,
            Edit::Compared(_) => true,
        })
    }

    fn whole_text(&self, range: Range<usize>, new: &str) -> Vec<Edit> {
        let text = [&self.text[..range.start], new, &self.text[range.end..]].concat();
        vec![Edit::Compared(text[..text.len().saturating_sub(self.missing.len())].into())]
    }

    /// Adds a line before the one that starts at an offset.
    pub fn add(&mut self, at: usize, line: &str) -> Way {
        let (gap, end) = (self.gap, at - self.gap.len());
        let (led, closed) = ([gap, line].concat(), [line, gap].concat());
        let at_once = vec![
            ("from the end of the last line", vec![splice(end..end, &led)]),
            ("from the start of the next line", vec![splice(at..at, &closed)]),
            ("by a whole text", self.whole_text(at..at, &closed)),
        ];
        let mut by_keys = vec![
            ("by Enter and keys", keys(end, &led)),
            ("by Enter and a paste", [keys(end, gap), vec![splice(at..at, line)]].concat()),
            ("by keys and Enter", keys(at, &closed)),
            ("by Enter, Up and keys", [keys(at, gap), keys(at, line)].concat()),
        ];
        if at == self.text.len() && !self.missing.is_empty() {
            let typed = [self.missing, line, &gap[self.missing.len()..]].concat();
            by_keys.push(("by keys at the very end", keys(at - self.missing.len(), &typed)));
        }
        self.one_of(at_once, by_keys)
    }

    pub fn delete(&mut self, Range { start, end }: Range<usize>) -> Way {
        let (len, words) = (self.gap.len(), || vec![splice(start..end, "")]);
        let at_once = vec![
            ("with its end", vec![splice(start..end + len, "")]),
            ("with the end before it", vec![splice(start - len..end, "")]),
            ("by a whole text", self.whole_text(start..end + len, "")),
        ];
        let by_keys = vec![
            ("and then Backspace", [words(), backspaces(start - len..start)].concat()),
            ("and then Delete", [words(), deletes(start..start + len)].concat()),
            ("by Backspace from its end", backspaces(start - len..end)),
            ("by Backspace from the next line", backspaces(start..end + len)),
            ("by Delete from its start", deletes(start..end + len)),
            ("by Delete from the last line", deletes(start - len..end)),
        ];
        self.one_of(at_once, by_keys)
    }

    /// Moves lines before the one that starts at `to`.
    pub fn relocate(&mut self, Range { start, end }: Range<usize>, to: usize) -> Way {
        let (text, gap, len) = (self.text, self.gap, self.gap.len());
        let arrives = if to > start { to - (end + len - start) } else { to };
        let request = |back: usize| vec![Edit::Move(Move { range: start - back..end + len - back, to: to - back })];
        let cut = |back: usize| {
            let (range, at) = (start - back..end + len - back, arrives - back);
            vec![splice(range.clone(), ""), splice(at..at, &text[range])]
        };
        let at_once = vec![
            ("by request with its end", request(0)),
            ("by request with the end before it", request(len)),
            ("by a cut with its end", cut(0)),
            ("by a cut with the end before it", cut(len)),
        ];
        let (words, paste) = (vec![splice(start..end, "")], vec![splice(arrives..arrives, &text[start..end])]);
        let by_keys = [words, backspaces(start - len..start), keys(arrives - len, gap), paste].concat();
        self.one_of(at_once, vec![("by a cut, Backspace, Enter and a paste", by_keys)])
    }

    /// Changes some words of a line.
    pub fn change(&mut self, range: Range<usize>, new: &str) -> Way {
        let at_once = vec![
            ("at once", vec![splice(range.clone(), new)]),
            ("by a whole text", self.whole_text(range.clone(), new)),
        ];
        self.one_of(at_once, vec![("by keys", [backspaces(range.clone()), keys(range.start, new)].concat())])
    }
}
