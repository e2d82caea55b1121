//! What a text comes to in its file: paragraphs, tables, numbers, and what objects show. Nothing here reads XML.

mod bookmarks;
mod guard;
mod highlights;
mod marks;
mod numbers;
mod paragraphs;
mod placing;
mod references;
mod relisting;
mod rows;
mod tokens;
mod tree;
mod unlining;
mod unviewing;
mod views;
mod warnings;

use std::cell::OnceCell;
use std::ops::Range;
use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use bookmarks::Place;
pub use guard::{Guard, ReadOnly};
pub(crate) use highlights::{Highlights, note_placeholders};
use numbers::Number;
pub use paragraphs::{Cell, Format, Object, Paragraph};
pub(crate) use references::{LONGEST_TARGET, MOST_TARGETED, Value, note_first_values};
pub use rows::NoSuchRow;
pub(crate) use tokens::{Kind, NO_ID, Token};
pub(crate) use tree::{Block, Flow, Row, Table};
pub use unviewing::Unviewed;
pub(crate) use views::MOST_COLUMNS;
pub use views::View;

use crate::map::{Atom, Embedded, FrameIx, Look, Mark, ObjectKind};
use crate::{Map, State};

/// A paragraph as it goes out. That is a line of the text, or a part of one if a field holds paragraphs of its own.
pub(crate) struct Line {
    /// The last is its mark.
    pub tokens: Range<usize>,
    /// The file's paragraph that it looks like.
    pub paragraph: usize,
    /// That paragraph's, unless a move has brought it into another list.
    pub look: Look,
    /// It is all of that paragraph, and nothing else.
    pub is_intact: bool,
    /// The frames around it, from the outside in.
    pub path: Rc<[FrameIx]>,
    pub cell: Option<Cell>,
    pub number: Option<Number>,
}

impl Line {
    /// Such a mark shares its offset with the token before it.
    fn is_in_field(&self, tokens: &[Token]) -> bool {
        matches!(tokens[..self.tokens.end], [.., before, mark] if before.at == mark.at)
    }
}

/// An object where it stands in the text.
pub(crate) struct Showing<'a> {
    pub object: &'a Embedded,
    pub token: usize,
    /// What it shows, if that is not what the file stored.
    pub changed: Option<String>,
}

impl Showing<'_> {
    pub fn shown(&self) -> &str {
        self.changed.as_deref().unwrap_or(&self.object.shown)
    }
}

/// One version of a Word document, to be read. Making it takes one pass over the text.
pub struct Layout<'a> {
    pub(crate) map: &'a Map,
    pub(crate) state: &'a State,
    pub(crate) tokens: Vec<Token>,
    pub(crate) lines: Vec<Line>,
    pub(crate) objects: Vec<Showing<'a>>,
    /// The body, and each header, footer and note that goes out, in the order of their frames.
    pub(crate) flows: Vec<Flow>,
    /// The tokens that are an atom or took its place, by that atom.
    by_atom: OnceCell<Vec<(Atom, u32)>>,
    unwrapped: OnceCell<FxHashSet<FrameIx>>,
    /// How many of the objects are references.
    references: OnceCell<usize>,
    counts: OnceCell<FxHashMap<usize, u32>>,
    has_locks: bool,
}

impl<'a> Layout<'a> {
    pub fn new(map: &'a Map, state: &'a State) -> Self {
        let mut layout = Self::with_results(map, state, &FxHashMap::default());
        layout.work_out_objects();
        layout
    }

    /// The same, with each reference's tokens spelling what it shows now.
    pub(crate) fn to_write(map: &'a Map, state: &'a State) -> Self {
        let rejected = (!state.inserted.is_empty()).then(|| state.rejected());
        let (layout, rejected) = (Self::new(map, state), rejected.as_ref().map(|it| Layout::new(map, it)));
        let references = rejected.as_ref().unwrap_or(&layout).objects.iter().filter(|it| it.object.reference.is_some());
        let results =
            FxHashMap::from_iter(references.filter_map(|it| Some((it.object.atoms.start, it.changed.clone()?))));
        if results.is_empty() && rejected.is_none() { layout } else { Self::with_results(map, state, &results) }
    }

    fn with_results(map: &'a Map, state: &'a State, results: &FxHashMap<Atom, String>) -> Self {
        let without = |left_out: &[u32]| {
            let (tokens, objects) = tokens::of(map, state, results, left_out);
            let mut lines = tokens::lines(map, &tokens);
            placing::place(map, &tokens, &state.moved, &mut lines);
            Self {
                map,
                state,
                tokens,
                lines,
                objects,
                flows: Vec::new(),
                by_atom: OnceCell::new(),
                counts: OnceCell::new(),
                unwrapped: OnceCell::new(),
                references: OnceCell::new(),
                has_locks: map.has_locks(),
            }
        };
        let mut layout = without(&[]);
        // Word refuses a file with a note on a note or in a header.
        let is_stray = |it: &&Showing| match it.object.kind {
            ObjectKind::Footnote | ObjectKind::Endnote => layout.line_of(it.token).path[0] != 0,
            ObjectKind::NoteNumber => {
                !map.frame(layout.line_of(it.token).path[0]).atoms.contains(&it.object.atoms.start)
            }
            _ => false,
        };
        let strays = Vec::from_iter(layout.objects.iter().filter(is_stray).map(|it| layout.tokens[it.token].at));
        if !strays.is_empty() {
            layout = without(&strays);
        }
        if !state.relisting.is_empty() {
            layout.relist();
        }
        layout.count();
        layout.flows = tree::flows(&mut layout);
        layout
    }

    pub(crate) fn mark(&self, line: &Line) -> &'a Mark {
        &self.map.paragraphs[line.paragraph]
    }

    pub(crate) fn line_index(&self, token: usize) -> usize {
        self.lines.partition_point(|line| line.tokens.end <= token)
    }

    pub(crate) fn line_of(&self, token: usize) -> &Line {
        &self.lines[self.line_index(token)]
    }

    pub(crate) fn tokens_of(&self, lines: &Range<usize>) -> Range<usize> {
        if lines.is_empty() { 0..0 } else { self.lines[lines.start].tokens.start..self.lines[lines.end - 1].tokens.end }
    }

    /// The first token of the character at an offset of the text.
    pub(crate) fn token_at(&self, at: u32) -> usize {
        self.tokens.partition_point(|token| token.at < at)
    }

    pub(crate) fn objects_in(&self, tokens: &Range<usize>) -> &[Showing<'a>] {
        let before = |token: usize| self.objects.partition_point(|object| object.token < token);
        &self.objects[before(tokens.start)..before(tokens.end)]
    }

    /// The links, controls and tags that a token goes out in, from the inside out. One whose properties repeat words that
    /// it no longer has is left out.
    pub(crate) fn wrappers(&self, token: &Token) -> impl Iterator<Item = FrameIx> {
        let around = |token: Token| self.map.inline_frames(token.atom).filter(move |_| token.kind != Kind::Beside);
        let unwrapped = self.unwrapped.get_or_init(|| {
            let (echoes, mut words) = (&self.map.details.echoes, FxHashMap::<_, String>::default());
            for token in self.tokens.iter().take_while(|_| !echoes.is_empty()) {
                around(*token)
                    .filter(|it| echoes.contains_key(it))
                    .for_each(|it| words.entry(it).or_default().push(token.ch));
            }
            let words = words.into_iter().map(|(frame, words)| (frame, crate::details::essence(words.chars())));
            words.filter(|(frame, words)| echoes[frame].iter().any(|it| !words.contains(it))).map(|it| it.0).collect()
        });
        around(*token).filter(|frame| !unwrapped.contains(frame))
    }

    /// Whether the character at an offset has its format from within a link, a control or a tag.
    pub fn is_wrapped(&self, at: u32) -> bool {
        self.tokens.get(self.token_at(at)).is_some_and(|it| self.map.inline_frames(it.atom).next().is_some())
    }

    /// The words that some tokens spell, with the stored results of fields.
    pub(crate) fn words(&self, tokens: Range<usize>) -> String {
        self.tokens[tokens].iter().map(|token| token.ch).filter(|&c| c != crate::OBJECT).collect()
    }
}
