//! The source map: all that was read from a file, and where in its XML each thing stands.
//!
//! An *atom* is one character, paragraph mark or other leaf of the file, numbered in the order of the text. Tracked
//! insertions and deletions have atoms alike, and so has each piece of a field. The map is stored with its document, so
//! the layout of these types is a stored format.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Error;
use crate::details::{Details, LayerIx};
use crate::read::Edition;
use crate::xml::Bytes;

const FORMAT: u8 = 1;

/// Those of footnotes and of endnotes.
pub(crate) const NOTE_FORMATS: [&str; 2] = ["decimal", "lowerRoman"];

pub(crate) type Atom = u32;
pub(crate) type FrameIx = u32;

/// Leads from a document's characters to its file. Reading a document needs only this, and writing it the file too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Map {
    pub(crate) stories: Vec<Story>,
    /// Each comes after its parent.
    pub(crate) frames: Vec<Frame>,
    pub(crate) paragraphs: Vec<Mark>,
    pub(crate) spans: Vec<Span>,
    pub(crate) objects: Vec<Embedded>,
    pub(crate) bookmarks: Vec<Bookmark>,
    /// Atoms that are never written: the code of a link, and what was deleted inside a field.
    pub(crate) silent: Vec<Atom>,
    /// The atoms that are the characters of the first text.
    pub(crate) original: Vec<Stride>,
    pub(crate) styles: Vec<String>,
    /// The definitions of the abstract lists, and their uses.
    pub(crate) levels: Vec<Level>,
    pub(crate) lists: Vec<List>,
    /// Digests of the headings, with the file's tracked changes rejected and accepted.
    pub(crate) headings: Vec<u64>,
    /// Those of the links that lead out of the file, by their frames.
    pub(crate) addresses: BTreeMap<FrameIx, String>,
    #[serde(skip)]
    pub(crate) more: More,
    #[serde(skip)]
    pub(crate) edition: Edition,
    /// Empty in a map that was decoded, so that one serves neither an export nor a comparison.
    #[serde(skip)]
    pub(crate) details: Details,
}

/// What a stored map lacks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct More {
    /// For each cell that continues a merge downwards, the cell that begins that.
    pub merges: BTreeMap<FrameIx, FrameIx>,
    /// What the letters show that are in a font of symbols.
    pub symbols: BTreeMap<Atom, String>,
    /// For the properties of runs, by their story and their start: whether their words are raised, or else lowered.
    pub shifts: BTreeMap<(u32, u32), bool>,
    /// The format and the first number of footnotes and of endnotes, unless they are the usual ones.
    pub notes: [Option<(String, u32)>; 2],
    pub highlights: crate::layout::Highlights,
    /// By their first atoms.
    pub list_fields: BTreeMap<Atom, ListField>,
    /// By row, the columns of its table's grid that it leaves out before its first cell.
    pub late_rows: BTreeMap<FrameIx, u32>,
}

/// A `LISTNUM` or `AUTONUM` field, which counts in a list as a paragraph does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ListField {
    /// It counts there if it names that list, or if no other has come before.
    pub list: u32,
    pub is_named: bool,
    pub level: Option<u8>,
    pub start: Option<u32>,
    /// Its level is that of its paragraph as a heading, or else one below the last heading's.
    pub is_by_heading: bool,
}

/// From the character `at` on, a text's characters are consecutive atoms.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stride {
    pub at: u32,
    pub atom: Atom,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    #[default]
    Body,
    Footnote,
    Endnote,
    Header,
    Footer,
}

/// A part that holds text.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Story {
    pub name: String,
    pub part: Part,
    /// Where the attributes of its root end.
    pub root_end: u32,
    /// The prefixes that its root binds, and those that only elements around its text do.
    pub namespaces: Vec<(String, String)>,
    pub inner_namespaces: Vec<(String, String)>,
    /// What is left out of every copy, in order: comments' anchors, and the record of changes that were accepted.
    pub cuts: Vec<Bytes>,
    /// The values that name a relationship, in order.
    pub links: Vec<Bytes>,
    /// Some page has it. A file can keep a header that no section uses.
    pub is_printed: bool,
}

/// An element around paragraphs or runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Frame {
    pub kind: FrameKind,
    pub parent: Option<FrameIx>,
    pub story: u32,
    /// All before its content, and all after.
    pub open: Bytes,
    pub close: Bytes,
    /// Its name, if it is a single empty tag. That ends `open`.
    pub hollow: Option<String>,
    pub atoms: Range<Atom>,
    /// A redline takes two tables or rows with one key for the same.
    pub key: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FrameKind {
    /// The body, a header or a footer.
    Story,
    /// All footnotes or endnotes, with those that are only separators.
    Notes(Vec<Bytes>),
    /// With the references to it.
    Note(Vec<Atom>),
    Table,
    Row {
        props: Option<Bytes>,
        cells: Vec<FrameIx>,
    },
    Cell {
        columns: u32,
    },
    Control(Box<Control>),
    Link,
    /// A link that is written as a field with this code.
    LinkField(String),
    Other,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Control {
    pub is_locked: bool,
    /// It holds free text, so what is typed at its edge goes inside.
    pub grows: bool,
    /// The properties that an edit drops, and the one that a second copy must not repeat.
    pub stale: Vec<Bytes>,
    pub id: Bytes,
    /// If it shows a placeholder, the format of the text that takes its place.
    pub filled: Option<(Bytes, Switches)>,
}

impl FrameKind {
    /// How many of its table's grid a cell takes.
    pub fn columns(&self) -> u32 {
        if let Self::Cell { columns } = *self { columns } else { 1 }
    }

    /// Whether it only wraps what could stand there without it.
    pub fn is_wrapper(&self) -> bool {
        matches!(self, Self::Control(_) | Self::Link | Self::LinkField(_) | Self::Other)
    }

    pub fn is_tabular(&self) -> bool {
        matches!(self, Self::Table | Self::Row { .. } | Self::Cell { .. })
    }

    /// Whether it holds a sequence of paragraphs and tables whose edges no line crosses.
    pub fn is_flow(&self) -> bool {
        matches!(self, Self::Story | Self::Note(_) | Self::Cell { .. })
    }
}

/// A paragraph of the file, whose mark is its last atom.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub atoms: Range<Atom>,
    pub frame: FrameIx,
    /// Empty if it cannot be copied, since it holds tracked changes.
    pub xml: Bytes,
    pub attributes: Bytes,
    /// The inside of `w:pPr`, and two of the elements there.
    pub props: Bytes,
    pub run_props: Bytes,
    pub section: Bytes,
    pub look: Look,
    /// Its number in full when the file came in, as a typed reference would spell it.
    pub cited_as: String,
}

/// What a paragraph's own properties and its styles come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Look {
    pub style: Option<u32>,
    pub list: Option<(u32, u8)>,
    pub heading: Option<u8>,
    pub format: u8,
    pub indent: i32,
    pub first_line: i32,
    pub align: Align,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Align {
    #[default]
    Left,
    Center,
    Right,
    Justify,
}

pub(crate) const BOLD: u8 = 1;
pub(crate) const ITALIC: u8 = 2;
pub(crate) const UNDERLINE: u8 = 4;
pub(crate) const HIDDEN: u8 = 8;
pub(crate) const STRUCK: u8 = 16;
/// Other ways to keep words from being seen: a colour near white, a size of a few points, and a ground near black.
pub(crate) const WHITE: u8 = 32;
pub(crate) const TINY: u8 = 64;
pub(crate) const BLACKED: u8 = 128;
pub(crate) const ILLEGIBLE: u8 = WHITE | TINY | BLACKED;

/// What a run does to the format of its paragraph. A bit of `on` outside `set` is flipped, as by a character style.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Switches {
    pub set: u8,
    pub on: u8,
}

impl Switches {
    pub fn over(self, format: u8) -> u8 {
        format & !self.set ^ self.on
    }
}

/// The atoms from `start` to that of the next span.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Span {
    pub start: Atom,
    pub frame: FrameIx,
    /// The inside of its run's `w:rPr`. Its start tells runs apart, also if it is empty.
    pub props: Bytes,
    pub switches: Switches,
    pub leaf: Leaf,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Leaf {
    Text,
    Mark,
    /// An element inside a run, and one beside runs.
    InRun(Bytes),
    Bare(Bytes),
    /// The pieces of a field.
    Begin,
    Code(String),
    Separate,
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ObjectKind {
    Field,
    Contents,
    Image,
    TextBox,
    Equation,
    PageBreak,
    /// A reference to a note.
    Footnote,
    Endnote,
    /// A note's own number, at its start.
    NoteNumber,
    Symbol,
    Other,
}

impl ObjectKind {
    pub(crate) fn is_note(self) -> bool {
        matches!(self, Self::Footnote | Self::Endnote)
    }
}

/// The atoms that one U+FFFC stands for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Embedded {
    pub atoms: Range<Atom>,
    pub kind: ObjectKind,
    /// One character for each atom.
    pub chars: String,
    pub shown: String,
    pub reference: Option<Box<Reference>>,
    /// A digest of the pictures that it shows.
    pub pictures: u32,
}

/// A `REF` field.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reference {
    pub target: String,
    pub bookmark: Option<u32>,
    pub shows: Shows,
    /// `\t`: it leaves out the words of a number, such as "Article".
    pub is_bare: bool,
    /// `\p`: it says "above" or "below".
    pub has_side: bool,
    pub result: Range<Atom>,
    /// What it came to when the file came in, if that was not its stored result.
    pub stale_for: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Shows {
    Words,
    /// `\n`, `\r` and `\w`.
    OwnNumber,
    RelativeNumber,
    FullNumber,
    /// It is a `NOTEREF`.
    NoteNumber,
    /// It is a `SEQ`, which counts those with its `target`.
    Count,
}

/// A bookmark or a permitted range. With no end it is an element without words that is only preserved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    pub story: u32,
    pub start: Pin,
    pub end: Option<Pin>,
    /// It holds content that was not read, and outlasts its paragraph.
    pub stays: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pin {
    /// It stands before this atom.
    pub atom: Atom,
    pub xml: Bytes,
    pub site: Site,
}

/// Where an element stands, as seen from the paragraph of its atom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Site {
    Before,
    Inside,
    After,
}

/// One `w:num`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct List {
    /// The abstract list, by which it counts.
    pub counter: u32,
    /// Indices of [`Map::levels`].
    pub levels: [Option<u32>; 9],
    pub restarts: [Option<u32>; 9],
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Level {
    pub start: u32,
    pub format: String,
    pub text: String,
    /// It starts again after a paragraph on one of the first so many levels.
    pub restart_after: u8,
    pub is_legal: bool,
}

impl Map {
    /// All that reading a document needs. Only this release can decode it.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(&self.more, self.encode_to_store()).expect("a vector takes any bytes")
    }

    pub(crate) fn encode_to_store(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![FORMAT, self.has_locks().into()]).expect("a vector takes any bytes")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let damaged = |fault: &dyn std::fmt::Display| Error::in_part("its source map", fault);
        let [FORMAT, _, rest @ ..] = bytes else { return Err(damaged(&"a later release wrote it")) };
        let (mut map, rest): (Self, _) = postcard::take_from_bytes(rest).map_err(|error| damaged(&error))?;
        if !rest.is_empty() {
            map.more = postcard::from_bytes(rest).map_err(|error| damaged(&error))?;
        }
        let is_tree = (0..).zip(&map.frames).all(|(index, frame)| frame.parent.is_none_or(|parent| parent < index));
        if is_tree && !map.paragraphs.is_empty() { Ok(map) } else { Err(damaged(&"it is no document")) }
    }

    /// Whether some text of an encoded map cannot be edited. Constant time.
    pub fn encodes_locks(bytes: &[u8]) -> bool {
        !bytes.starts_with(&[FORMAT, 0])
    }

    pub(crate) fn has_locks(&self) -> bool {
        self.frames.iter().any(|frame| matches!(&frame.kind, FrameKind::Control(control) if control.is_locked))
    }

    /// The atoms of some characters of the first text, as stretches of consecutive ones.
    pub fn atoms_of(&self, chars: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        let strides = &self.original[self.original.partition_point(|it| it.at <= chars.start).saturating_sub(1)..];
        strides.iter().enumerate().take_while(move |(_, it)| it.at < chars.end).map(move |(index, it)| {
            let end = strides.get(index + 1).map_or(chars.end, |next| next.at.min(chars.end));
            it.atom + chars.start.saturating_sub(it.at)..it.atom + (end - it.at)
        })
    }

    pub(crate) fn atoms(&self) -> Atom {
        self.paragraphs.last().map_or(0, |last| last.atoms.end)
    }

    pub(crate) fn frame(&self, frame: FrameIx) -> &Frame {
        &self.frames[frame as usize]
    }

    /// A frame and those around it, from the inside out.
    pub(crate) fn around(&self, frame: FrameIx) -> impl Iterator<Item = FrameIx> {
        std::iter::successors(Some(frame), |&frame| self.frame(frame).parent)
    }

    /// The columns that a row leaves out before its first cell.
    pub(crate) fn skipped(&self, row: FrameIx) -> u32 {
        self.more.late_rows.get(&row).map_or(0, |&columns| columns.min(crate::layout::MOST_COLUMNS as u32))
    }

    /// Whether the properties that a span's characters have raise them, or else lower them.
    pub(crate) fn shift(&self, span: &Span, props: Bytes) -> Option<bool> {
        self.more.shifts.get(&(self.frame(span.frame).story, props.start)).copied().filter(|_| !props.is_empty())
    }

    pub(crate) fn layer_of(&self, frame: FrameIx) -> Option<LayerIx> {
        self.details.frames.get(&(self.frame(frame).story, self.frame(frame).open.start)).copied()
    }

    /// That of a field, without those of the fields in its result.
    pub(crate) fn code(&self, object: &Embedded) -> String {
        let spans = self.spans[self.span_index(object.atoms.start)..].iter();
        let own = spans.take_while(|span| span.start < object.atoms.end && span.leaf != Leaf::Separate);
        let written = own.filter(|span| self.silent.binary_search(&span.start).is_err());
        written.filter_map(|span| if let Leaf::Code(code) = &span.leaf { Some(&code[..]) } else { None }).collect()
    }

    pub(crate) fn span(&self, atom: Atom) -> &Span {
        &self.spans[self.span_index(atom)]
    }

    pub(crate) fn span_index(&self, atom: Atom) -> usize {
        self.spans.partition_point(|span| span.start <= atom) - 1
    }

    pub(crate) fn span_atoms(&self, index: usize) -> Range<Atom> {
        self.spans[index].start..self.spans.get(index + 1).map_or(self.atoms(), |next| next.start)
    }

    pub(crate) fn paragraph_index(&self, atom: Atom) -> usize {
        self.paragraphs.partition_point(|paragraph| paragraph.atoms.end <= atom)
    }

    pub(crate) fn paragraph(&self, atom: Atom) -> &Mark {
        &self.paragraphs[self.paragraph_index(atom)]
    }

    pub(crate) fn object(&self, atom: Atom) -> Option<&Embedded> {
        let next = self.objects.get(self.objects.partition_point(|object| object.atoms.end <= atom));
        next.filter(|object| object.atoms.start <= atom)
    }

    /// The links and controls around an atom within its paragraph, from the inside out.
    pub(crate) fn inline_frames(&self, atom: Atom) -> impl Iterator<Item = FrameIx> {
        let outer = self.paragraph(atom).frame;
        self.around(self.span(atom).frame).take_while(move |&frame| frame != outer)
    }

    /// How many of some atoms are ever written.
    pub(crate) fn count_written(&self, atoms: &Range<Atom>) -> usize {
        let silent_before = |atom: Atom| self.silent.partition_point(|&silent| silent < atom);
        atoms.len() - (silent_before(atoms.end) - silent_before(atoms.start))
    }

    pub(crate) fn level(&self, list: u32, level: usize) -> Option<&Level> {
        Some(&self.levels[self.lists[list as usize].levels[level]? as usize])
    }
}

/// Finds the spans of atoms that mostly follow each other.
pub(crate) struct Spans<'a> {
    map: &'a Map,
    index: usize,
    atoms: Range<Atom>,
}

impl<'a> Spans<'a> {
    pub fn of(map: &'a Map) -> Self {
        Self { map, index: 0, atoms: 0..0 }
    }

    #[inline]
    pub fn at(&mut self, atom: Atom) -> &'a Span {
        if !self.atoms.contains(&atom) {
            self.index = self.map.span_index(atom);
            self.atoms = self.map.span_atoms(self.index);
        }
        &self.map.spans[self.index]
    }
}
