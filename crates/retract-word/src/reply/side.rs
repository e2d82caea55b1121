//! One of the two texts that are compared, by its characters.

use std::ops::Range;

use super::pairing::{Bag, Candidate};
use crate::layout::{Block, Flow, Kind, Layout, Line, Row, Showing};
use crate::map::{FrameKind, ObjectKind, Part, Spans};
use crate::{Map, OBJECT, State, Track};

pub struct Side<'a> {
    pub layout: Layout<'a>,
    /// With the mark that a last line may lack.
    pub chars: Vec<char>,
    pub formats: Vec<u8>,
    /// The same once each paragraph whose mark is deleted has joined the next, and taken its style.
    pub joined_formats: Vec<u8>,
    /// Where each character leads, which is empty outside a link. `None` for new text that may stand beside its link.
    pub addresses: Vec<Option<&'a str>>,
    /// Empty for the base.
    pub tracks: Vec<Track>,
}

impl<'a> Side<'a> {
    pub fn new(map: &'a Map, state: &'a State, tracks: Vec<Track>) -> Self {
        let (layout, mut chars, mut spans) =
            (Layout::new(map, state), Vec::from_iter(state.text().chars()), Spans::of(map));
        chars.extend(chars.last().is_some_and(|&last| last != '\n').then_some('\n'));
        let (mut formats, mut joined_formats) = (vec![0; chars.len()], vec![0; chars.len()]);
        let (mut addresses, mut joined) = (vec![None; chars.len()], 0);
        for line in layout.lines.iter().rev() {
            let (own, mark) = (layout.mark(line).look.format, layout.tokens[line.tokens.end - 1].at as usize);
            if tracks.get(mark).is_none_or(|track| track.deleted.is_none()) {
                joined = own;
            }
            for token in layout.tokens[line.tokens.clone()].iter().rev() {
                let (at, span) = (token.at as usize, spans.at(token.atom));
                [formats[at], joined_formats[at]] = [own, joined].map(|format| token.props(map, span).1.over(format));
                addresses[at] = Some(map.address(span.frame)).filter(|it| it.is_empty() || token.kind == Kind::Own);
            }
        }
        Self { layout, chars, formats, joined_formats, addresses, tracks }
    }

    pub fn track(&self, at: usize) -> Track {
        self.tracks.get(at).copied().unwrap_or_default()
    }

    /// The characters that begin in some lines.
    pub fn chars_of(&self, lines: &Range<usize>) -> Range<usize> {
        let before = |line: usize| {
            let last = self.layout.lines[..line].last();
            last.map_or(0, |last| self.layout.tokens[last.tokens.end - 1].at as usize + 1)
        };
        before(lines.start)..before(lines.end)
    }

    pub fn line_at(&self, at: usize) -> &Line {
        self.layout.line_of(self.layout.token_at(at as u32))
    }

    pub fn object(&self, at: usize) -> Option<&Showing<'a>> {
        let token = (self.chars[at] == OBJECT).then(|| self.layout.token_at(at as u32))?;
        self.layout.objects_in(&(token..token + 1)).first().filter(|_| self.layout.tokens[token].at as usize == at)
    }

    /// Whether a character is an object that editors put elsewhere in its paragraph, or write in another way, as they save.
    pub fn floats(&self, at: usize) -> bool {
        use ObjectKind::{Image, NoteNumber, Other, PageBreak, TextBox};
        self.chars[at] == OBJECT
            && self
                .object(at)
                .is_none_or(|it| matches!(it.object.kind, Image | TextBox | PageBreak | NoteNumber | Other))
    }

    /// The nearest characters that are no objects on one side of an offset, up to the edge of its line.
    pub fn beside(&self, at: usize, way: isize) -> Vec<char> {
        let near = (1..16).map_while(|by| self.chars.get(at.wrapping_add_signed(by * way)).copied());
        near.take_while(|&c| c != '\n').filter(|&c| c != OBJECT).take(8).collect()
    }

    /// What some characters show with all changes accepted.
    pub fn shown(&self, chars: Range<usize>) -> String {
        let mut shown = String::new();
        for at in chars.filter(|&at| self.track(at).deleted.is_none()) {
            match self.object(at) {
                Some(object) => shown.push_str(object.shown()),
                None => shown.push(self.chars[at]),
            }
        }
        shown.trim().to_owned()
    }

    /// The words among some characters, deleted or not, and one more.
    pub fn bag(&self, chars: Range<usize>, more: &[char]) -> Bag {
        self.chars[chars]
            .split(|c| c.is_whitespace() || *c == OBJECT)
            .filter(|word| !word.is_empty())
            .chain([more])
            .collect()
    }

    pub fn candidate(&self, lines: &Range<usize>, more: &[char]) -> Candidate {
        let chars = self.chars_of(lines);
        let track = chars.clone().last().map(|last| self.track(last)).unwrap_or_default();
        Candidate::new(self.letters(chars.clone()), self.bag(chars, more), track)
    }

    /// Some characters but for spaces and objects, with all changes accepted.
    fn letters(&self, chars: Range<usize>) -> String {
        let kept = chars.filter(|&at| self.track(at).deleted.is_none()).map(|at| self.chars[at]);
        kept.filter(|&c| !c.is_whitespace() && c != OBJECT).collect()
    }

    /// A flow's rows, each with its words and the line above its table, which tells one empty row from another.
    pub fn rows<'f>(&self, flow: &'f Flow) -> (Vec<&'f Row>, Vec<Candidate>) {
        let mut above = 0..0;
        let rows = flow.blocks.iter().flat_map(|block| {
            let rows = match block {
                Block::Line(line) => {
                    above = self.chars_of(&(*line..line + 1));
                    &[][..]
                }
                Block::Table(table) => &table.rows[..],
            };
            let above = &self.chars[above.start..above.end.min(above.start + 100)];
            rows.iter().map(move |row| (row, self.candidate(&row.lines, above)))
        });
        rows.unzip()
    }

    /// Each note with the offset of its reference.
    pub fn notes(&self) -> impl Iterator<Item = (usize, &Flow)> {
        self.layout.flows.iter().filter_map(|flow| {
            let FrameKind::Note(references) = &self.layout.map.frame(flow.frame).kind else { return None };
            let all = references
                .iter()
                .filter_map(|&atom| Some(self.layout.tokens[self.layout.own_token(atom)?].at as usize));
            Some((all.min_by_key(|&at| self.track(at).deleted)?, flow))
        })
    }

    pub fn margins<'s>(&'s self, part: Part) -> Vec<Margin<'s>> {
        let margin = |flow: &'s Flow| {
            let Flow { frame, lines, .. } = flow;
            let (story, chars) =
                (&self.layout.map.stories[self.layout.map.frame(*frame).story as usize], self.chars_of(lines));
            let words = self.letters(chars.clone());
            let (name, is_printed) = (&story.name[..], story.is_printed);
            (story.part == part).then(|| Margin { flow, name, is_printed, words, bag: self.bag(chars, &[]) })
        };
        self.layout.flows.iter().filter_map(margin).collect()
    }
}

/// A header or a footer.
pub struct Margin<'a> {
    pub flow: &'a Flow,
    pub name: &'a str,
    pub is_printed: bool,
    pub words: String,
    pub bag: Bag,
}
