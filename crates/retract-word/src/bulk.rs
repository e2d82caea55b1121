//! How much memory a piece of work may take, as far as can be told before it begins.
//!
//! `tests/memory.rs` holds the rates to what the costliest files and texts really take.

use std::io::Write;
use std::ops::Add;

use crate::layout::{LONGEST_TARGET, MOST_TARGETED};
use crate::map::{FrameKind, Shows};
use crate::package::{LARGEST_PART, LARGEST_UNPACKED, Package};
use crate::{Error, Export, LINE_BREAK, Map, Opened, State};

/// What memory grows with.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bulk {
    chars: usize,
    paragraphs: usize,
    /// Elements and attributes, or what a map has made of them.
    nodes: usize,
    bytes: usize,
    /// What a comparison takes one by one. They are counted only for that.
    words: usize,
}

/// The bytes for each character, paragraph, node and byte.
type Rates = [usize; 4];
const OPENING: Rates = [50, 800, 250, 3];
const KEEPING: Rates = [2, 350, 100, 1];
const READING: Rates = [50, 2_000, 200, 3];
const WRITING: Rates = [100, 800, 200, 4];
const UNLABELLING: Rates = [100, 1_500, 600, 5];
const POURING: Rates = [90, 2_600, 420, 6];
const RETURNING: Rates = [185, 1_500, 250, 5];
const COMPARING: Rates = [30, 1_500, 250, 3];
/// For each character of a text.
const GLYPH: usize = 45;
const MARKING: usize = 80;
/// For each word of either text that is compared.
const WORD: usize = 100;

impl Add for Bulk {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            chars: self.chars + other.chars,
            paragraphs: self.paragraphs + other.paragraphs,
            nodes: self.nodes + other.nodes,
            bytes: self.bytes + other.bytes,
            words: self.words + other.words,
        }
    }
}

impl Bulk {
    /// Passes over all of a file's XML, and keeps none of it.
    pub fn of_file(file: &[u8]) -> Result<Self, Error> {
        let (package, mut all, [mut unpacked, mut picture]) = (Package::open(file)?, Self::default(), [0; 2]);
        for (index, name) in package.names.iter().enumerate() {
            let mut part = Scan::default();
            let size = package.unpack(index, &mut part)?;
            unpacked += size;
            picture = picture.max(if part.place == Place::NoXml { size } else { 0 });
            if unpacked > LARGEST_UNPACKED {
                return Err(Error::TooLarge("256 MiB when it is unpacked"));
            }
            // Each relationship's target is spelt out from the root.
            part.bulk.bytes +=
                if name.to_ascii_lowercase().contains("_rels") { part.bulk.nodes * name.len() } else { 0 };
            all = all + part.bulk;
        }
        // One at a time is held, with a copy that lacks its metadata.
        Ok(Self { bytes: all.bytes + picture as usize, ..all })
    }

    /// A text or Markdown document, as the file that it is poured into.
    fn of_text(state: &State) -> Self {
        let (text, paragraphs) = (state.text(), crate::pour::Poured::most_blocks(state.text(), state.dialect));
        let signs = text.as_bytes().chunk_by(|a, b| a == b).filter(|same| b"*_`~[]<>".contains(&same[0])).count();
        let nodes = 3 * (signs + text.matches(['\t', LINE_BREAK]).count()) + state.stretches.len();
        Self { chars: state.chars() as usize, paragraphs, nodes, bytes: text.len(), words: 0 }
    }

    /// All that a file has, deleted or not.
    pub fn of_opened(opened: &Opened) -> Self {
        let mut whole = State::default();
        opened.pieces.iter().for_each(|piece| whole.push(&piece.text, None, crate::Source::Like(0), None));
        let comments = opened.threads.iter().flat_map(|thread| &thread.comments);
        let own =
            Self { nodes: comments.clone().count(), bytes: comments.map(|it| it.text.len()).sum(), ..Self::default() };
        own + Self { words: words(&whole), ..Self::of_version(&opened.map, &whole) }
    }

    /// The least that so many lines come to.
    pub fn of_lines(paragraphs: usize) -> Self {
        Self { paragraphs, ..Self::default() }
    }

    /// A version of a Word document.
    pub fn of_version(map: &Map, state: &State) -> Self {
        let in_objects: usize = map.objects.iter().map(|object| object.atoms.len()).sum();
        Self {
            chars: state.chars() as usize + in_objects,
            paragraphs: map.paragraphs.len().max(memchr::memchr_iter(b'\n', state.text().as_bytes()).count()),
            nodes: map.spans.len() + map.frames.len() + map.objects.len() + map.bookmarks.len() + state.stretches.len(),
            bytes: state.text().len() + 4 * cited_chars(map) + map.addresses.values().map(String::len).sum::<usize>(),
            words: 0,
        }
    }

    /// The same with its XML, in which each new paragraph and run repeats the properties of an old one.
    fn of_export(map: &Map, state: &State) -> Self {
        let own = Self::of_version(map, state);
        let props = map.paragraphs.iter().map(|it| it.props.len).chain(map.spans.iter().map(|it| it.props.len));
        let wrappers = map.frames.iter().filter(|it| it.kind.is_wrapper()).map(|it| match &it.kind {
            FrameKind::LinkField(code) => code.len() as u32,
            _ => it.open.len,
        });
        let repeated = (own.paragraphs + state.stretches.len()) * props.chain(wrappers).max().unwrap_or(0) as usize;
        let stories = map.frames.iter().filter(|it| it.parent.is_none()).map(|it| it.close.end() as usize);
        Self {
            chars: own.chars + cited_chars(map) + longest_line(state),
            bytes: own.bytes.max(stories.sum()) + repeated.min(LARGEST_PART as usize * 3 / 4),
            ..own
        }
    }

    fn at(self, [char, paragraph, node, byte]: Rates) -> usize {
        (1 << 20) + self.chars * char + self.paragraphs * paragraph + self.nodes * node + self.bytes * byte
    }

    /// The bytes that [`crate::open`] takes for such a file.
    pub fn to_open(self) -> usize {
        self.at(OPENING)
    }

    /// Those that such an [`Opened`] holds.
    pub fn to_keep(self) -> usize {
        self.at(KEEPING)
    }

    /// Those of such a version's [`crate::Layout`], with all its paragraphs or a view.
    pub fn to_read(self) -> usize {
        self.at(READING)
    }

    /// Those of [`crate::export`].
    pub fn to_export(map: &Map, export: &Export) -> usize {
        let rates = if export.is_for_stranger { UNLABELLING } else { WRITING };
        [export.now].into_iter().chain(export.base).map(|state| Self::of_export(map, state).at(rates)).sum()
    }

    /// Those of [`crate::export_text`]. With nothing to mark, the file goes out as it was poured.
    pub fn to_export_text(export: &Export) -> usize {
        let is_marked = export.base.is_some() || !export.threads.is_empty();
        let marking = |state: &State| if is_marked { MARKING * state.chars() as usize } else { 0 };
        [export.now]
            .into_iter()
            .chain(export.base)
            .map(|state| Self::of_text(state).at(POURING) + marking(state) + MARKING * longest_line(state))
            .sum()
    }

    /// Those of [`crate::compare`], if this is the file that has come back.
    pub fn to_compare(self, map: &Map, base: &State) -> usize {
        self.against(Self { words: words(base), ..Self::of_version(map, base) })
    }

    /// Those of [`crate::compare_text`].
    pub fn to_compare_text(self, base: &State) -> usize {
        let base = Self { words: words(base), ..Self::of_text(base) };
        base.at(POURING).max(self.against(base) + GLYPH * base.chars)
    }

    /// What a short file has deleted costs up to three times as much.
    fn against(self, base: Self) -> usize {
        self.at(RETURNING).max(2 * base.at(COMPARING)) + base.at(COMPARING) + WORD * (self.words + base.words)
    }
}

/// At most. Each character counts, unless it is a letter or a space after a letter, in a script that parts its words.
fn words(state: &State) -> usize {
    let (is_letter, mut last) = (|c: char| c.is_alphabetic() && c < '\u{700}', ' ');
    state
        .text()
        .chars()
        .filter(|&c| !(is_letter(std::mem::replace(&mut last, c)) && (is_letter(c) || c == ' ')))
        .count()
}

/// The most that references can come to show.
fn cited_chars(map: &Map) -> usize {
    let references = map.objects.iter().filter_map(|object| object.reference.as_ref());
    MOST_TARGETED
        .min(references.map(|it| if it.shows == Shows::Words { LONGEST_TARGET } else { crate::LONGEST_LABEL }).sum())
}

/// Its characters are held once more while it is poured or written.
fn longest_line(state: &State) -> usize {
    state.text().lines().map(str::len).max().unwrap_or(0)
}

/// Counts a part's bytes as they are unpacked.
#[derive(Default)]
struct Scan {
    bulk: Bulk,
    place: Place,
    /// The last two bytes.
    before: [u8; 2],
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Place {
    #[default]
    Start,
    /// In the name of an element that begins.
    Name,
    Tag,
    Text,
    NoXml,
}

impl Write for Scan {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        let Self { bulk, place, before } = self;
        // Without its zeros, the markup of UTF-16 reads as UTF-8 does.
        for &byte in bytes.iter().filter(|&&byte| byte != 0) {
            *place = match (*place, byte) {
                (Place::NoXml, _) => return Ok(bytes.len()),
                (_, b'<') => Place::Name,
                (Place::Start, 0x80.. | ..=b' ') => Place::Start,
                (Place::Start, _) => Place::NoXml,
                (Place::Name, b'/') if before[1] == b'<' => Place::Tag,
                (Place::Name, b'!') => Place::Text,
                (Place::Name, b'/' | b'>' | ..=b' ') => {
                    // An empty element can be an object.
                    bulk.nodes += 1 + usize::from(byte == b'/');
                    bulk.paragraphs += usize::from(matches!(before, [b':' | b'<', b'p']));
                    if byte == b'>' { Place::Text } else { Place::Tag }
                }
                (Place::Tag, b'>') => Place::Text,
                (other, _) => {
                    bulk.nodes += usize::from(byte == b'=' || other == Place::Text && before[1] == b'>');
                    bulk.chars += usize::from(other == Place::Text && byte & 0xc0 != 0x80);
                    other
                }
            };
            *before = [before[1], byte];
        }
        bulk.bytes += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
