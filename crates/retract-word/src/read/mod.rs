//! Reads a file into its text, its map, its tracked changes and its comments.

mod bindings;
mod blocks;
pub(crate) mod boxes;
mod comments;
mod cuts;
mod fields;
mod inline;
mod math;
mod objects;
mod properties;
mod resultless;
mod showing;
mod styles;
mod symbols;
mod tracking;
mod unseen;

use std::ops::Range;

use roxmltree::{Document, Node};
use rustc_hash::{FxHashMap, FxHashSet};

use bindings::Bindings;
pub use bindings::BoundValue;
use blocks::Reader;
pub use comments::{Comment, Thread};
pub(crate) use cuts::{PRIVATE_PROPERTIES, private_bytes};
pub(crate) use objects::chosen_entry;
use properties::Properties;
pub(crate) use resultless::is_stand_in;
pub(crate) use styles::LONGEST_CHAIN;
use styles::Styles;
pub(crate) use symbols::bullet;
pub use tracking::{Author, Track};

use crate::details::digest;
use crate::map::{Atom, NOTE_FORMATS, Part, Stride};
use crate::package::{CONTENT_TYPES, Package, Relationship};
use crate::pictures::{self, Picture};
use crate::{Error, Map, OBJECT, Source, State, Warning, WarningKind, layout, xml};

/// The custom property that tells which export a file came from.
pub(crate) const STAMP: &str = "RetractExport";

/// How much of a file is understood.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Edition {
    #[default]
    Latest,
    /// What release e710879b did. A keyed create counts once only if every release stores the same bytes for it.
    Stored,
}

/// Characters that are consecutive atoms, and that the same authors inserted and deleted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub text: String,
    pub atoms: Range<u32>,
    pub track: Track,
}

/// All that a file says. Offsets are into its text with every change accepted.
#[derive(Clone, Debug)]
pub struct Opened {
    pub map: Map,
    /// The whole text, with what is tracked as inserted and what as deleted.
    pub pieces: Vec<Piece>,
    /// Those of the tracked changes, once for each of their dates.
    pub authors: Vec<Author>,
    pub threads: Vec<Thread>,
    pub warnings: Vec<Warning>,
    pub bound_values: Vec<BoundValue>,
    pub stamp: Option<String>,
}

impl Opened {
    /// The text with every tracked change rejected. A character's slot is its atom.
    pub fn original(&self) -> State {
        self.state(|track| track.inserted.is_none())
    }

    /// The same with every one accepted.
    pub fn accepted(&self) -> State {
        self.state(|track| track.deleted.is_none())
    }

    fn state(&self, shows: fn(Track) -> bool) -> State {
        let mut state = State::default();
        for Piece { text, atoms, track } in self.pieces.iter().filter(|piece| shows(piece.track)) {
            state.push(text, Some(atoms.start), Source::Own(atoms.start), track.inserted.or(track.deleted));
        }
        state
    }
}

/// A package, and which of its parts have been found to be sound XML.
struct Parts<'a> {
    package: Package<'a>,
    parsed: FxHashSet<usize>,
    digests: FxHashMap<usize, u64>,
    diagrams: FxHashMap<usize, String>,
    /// The checksums of pictures without their metadata. `None` for those that cannot lose that.
    pictures: FxHashMap<usize, Option<u32>>,
    has_even_pages: bool,
    bindings: Bindings,
}

impl Parts<'_> {
    /// Lets `read` have the root of a part, unless that is missing.
    fn with<T>(
        &mut self,
        name: &str,
        read: impl FnOnce(&mut Self, Option<Node>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.parsed.extend(self.package.find(name));
        let text = self.package.text(name)?;
        let document = text.as_deref().map(|text| xml::parse(name, text)).transpose()?;
        read(self, document.as_ref().map(Document::root_element))
    }

    /// The name of the main part, if this is a document that can be read.
    fn main(&mut self, top: &[Relationship]) -> Result<String, Error> {
        let main = top.iter().find(|link| link.kind == "officeDocument" && !link.is_external).ok_or(Error::NotWord)?;
        let types = self.with(CONTENT_TYPES, |_, root| {
            let types = xml::elements(root.ok_or(Error::NotWord)?).filter_map(|node| node.attribute("ContentType"));
            Ok(Vec::from_iter(types.map(str::to_ascii_lowercase)))
        })?;
        let has = |is_it: fn(&str) -> bool| types.iter().any(|kind| is_it(kind));
        let has_project = self.package.names.iter().any(|name| name.to_ascii_lowercase().ends_with("vbaproject.bin"));
        if has(|kind| kind.ends_with("main+xml") && !kind.contains("word")) {
            Err(Error::NotWord)
        } else if has_project || has(|kind| kind.ends_with("main+xml") && kind.contains("macroenabled")) {
            Err(Error::Macros)
        } else if main.full_kind.contains("purl.oclc.org") {
            Err(Error::Strict)
        } else {
            Ok(main.target.clone())
        }
    }

    /// A picture's is the same whether or not it went out with its metadata.
    fn checksum(&self, part: usize) -> Option<u32> {
        self.pictures.get(&part).copied().flatten().or_else(|| Some(self.package.zip.by_index_data(part).ok()?.crc32()))
    }

    fn carried(&self, link: &Relationship) -> Option<String> {
        let is_unread = self.package.find(&link.target).is_some_and(|it| self.pictures.get(&it) == Some(&None));
        let is_picture = matches!(&link.kind[..], "image" | "hdphoto");
        unseen::carried(link).or_else(|| (is_picture && is_unread).then(|| "[any metadata of an image]".to_owned()))
    }

    /// A digest of what an object's relationship leads to. Of a chart or a diagram only the words and numbers count.
    fn digest(&mut self, link: &Relationship) -> Result<Option<u64>, Error> {
        let Some(index) = self.package.find(&link.target).filter(|_| !link.is_external) else {
            return Ok(link.is_external.then(|| {
                digest(Vec::from_iter(percent_encoding::percent_decode_str(link.target.trim_end_matches('/'))))
            }));
        };
        if let Some(&known) = self.digests.get(&index) {
            return Ok(Some(known));
        }
        let own = match &link.kind[..] {
            "chart" | "chartEx" | "diagramData" => self.with(&link.target, |parts, root| {
                let values = root.into_iter().flat_map(|root| root.descendants());
                let values = values.filter(|it| matches!(it.tag_name().name(), "v" | "t" | "pt"));
                if let Some(root) = root.filter(|_| link.kind == "diagramData") {
                    let words = showing::Showing { properties: &Properties::default() }.of(root);
                    let words = Vec::from_iter(words.lines().filter(|it| !it.is_empty())).join("\n");
                    parts.diagrams.insert(index, format!("{words:.LONGEST_DIAGRAM$}"));
                }
                Ok(digest(Vec::from_iter(values.filter_map(|it| it.text()))))
            })?,
            _ => self.checksum(index).unwrap_or(0).into(),
        };
        Ok(Some(*self.digests.entry(index).or_insert(own)))
    }

    fn story(
        &mut self,
        reader: &mut Reader,
        name: &str,
        part: Part,
        content: Node,
        is_printed: bool,
    ) -> Result<(), Error> {
        let checksum = |link: &Relationship| {
            let index = self.package.find(&link.target).filter(|_| link.kind == "image")?;
            Some((link.id.clone(), self.checksum(index)?))
        };
        let links = self.package.relationships(name)?;
        reader.pictures = links.iter().filter_map(checksum).collect();
        reader.linked.clear();
        reader.diagrams.clear();
        for link in &links {
            reader.linked.extend(self.digest(link)?.map(|digest| (link.id.clone(), digest)));
            let words = self.package.find(&link.target).and_then(|index| self.diagrams.get(&index));
            reader.diagrams.extend(words.map(|words| (link.id.clone(), words.clone())));
        }
        let (targets, root) =
            (links.iter().map(|it| (&it.id[..], &it.target[..])).collect(), content.document().root_element());
        reader.properties.story(reader.map.stories.len() as u32, root, &targets, self.has_even_pages);
        reader.carried = links.iter().filter_map(|link| Some((link.id.clone(), self.carried(link)?))).collect();
        reader.addresses = links.into_iter().filter(|link| link.is_external).map(|it| (it.id, it.target)).collect();
        self.bindings.note(content);
        reader.story(name, part, content, is_printed);
        if reader.chars.len() > MOST_ATOMS { Err(Error::TooLarge("10 million characters")) } else { Ok(()) }
    }

    fn stories(&mut self, reader: &mut Reader, main: &str, links: &[Relationship]) -> Result<(), Error> {
        let has_even = self.with(target(links, "settings"), |_, root| {
            root.inspect(|&root| reader.properties.settings(root));
            Ok(root.and_then(|root| xml::child(root, "evenAndOddHeaders")).is_some_and(xml::is_on))
        })?;
        self.has_even_pages = has_even;
        let printed = self.with(main, |parts, root| {
            let root = root.ok_or_else(|| Error::in_part(main, "the main part is missing"))?;
            let is_strict = root.tag_name().namespace().is_some_and(|uri| uri.contains("purl.oclc.org"));
            let body = xml::child(root, "body").ok_or(if is_strict { Error::Strict } else { Error::NotWord })?;
            parts.story(reader, main, Part::Body, body, true)?;
            reader.map.more.notes = [0, 1].map(|which| numbering_of_notes(body, which));
            Ok(printed_margins(body, has_even))
        })?;
        let kinds = [
            ("footnotes", Part::Footnote),
            ("endnotes", Part::Endnote),
            ("header", Part::Header),
            ("footer", Part::Footer),
        ];
        for (kind, part) in kinds {
            let mut found = Vec::from_iter(links.iter().filter(|link| link.kind == kind && !link.is_external));
            found.sort_by_key(|link| (link.target.len(), &link.target, !printed.contains(&link.id)));
            for Relationship { id, target, .. } in found {
                if self.package.find(target).is_some_and(|index| !self.parsed.contains(&index)) {
                    self.with(target, |parts, root| {
                        root.map_or(Ok(()), |root| parts.story(reader, target, part, root, printed.contains(id)))
                    })?;
                }
            }
        }
        Ok(())
    }

    /// An export copies or cleans these, so they must be sound too. Custom XML never goes out.
    fn check_the_rest(&mut self) -> Result<(), Error> {
        for index in 0..self.package.names.len() {
            let name = self.package.names[index].to_ascii_lowercase();
            let is_xml = (name.ends_with(".xml") || name.ends_with(".rels")) && !name.starts_with("customxml/");
            if is_xml && !self.parsed.contains(&index) {
                self.with(&name, |_, _| Ok(()))?;
            }
        }
        Ok(())
    }
}

/// The characters of a diagram that are read. Many objects can share one.
const LONGEST_DIAGRAM: usize = 2_000;

/// As many as a document may have characters.
const MOST_ATOMS: usize = 10_000_000;

fn target<'a>(links: &'a [Relationship], kind: &str) -> &'a str {
    links.iter().find(|link| link.kind == kind && !link.is_external).map_or("", |link| &link.target)
}

fn numbering_of_notes(body: Node, which: usize) -> Option<(String, u32)> {
    let props = body.descendants().find(|&node| xml::name(node) == ["footnotePr", "endnotePr"][which])?;
    let format = styles::number_format(props, Edition::Latest);
    let own = (format.unwrap_or(NOTE_FORMATS[which]), xml::number(props, "numStart").unwrap_or(1));
    (own != (NOTE_FORMATS[which], 1)).then(|| (format!("{:.40}", own.0), own.1))
}

/// A level that counts in words does so in its own language, or else in that of its first paragraph's mark.
fn note_languages(map: &mut Map, mut languages: FxHashMap<u32, String>) {
    let details = &map.details;
    for mark in &map.paragraphs {
        let Some(level) = mark.look.list.and_then(|(list, it)| map.lists[list as usize].levels[usize::from(it)]) else {
            continue;
        };
        languages.entry(level).or_insert_with(|| {
            let own = details.of_props(map.frame(mark.frame).story, map.span(mark.atoms.end - 1).props);
            let styles = [mark.look.style.and_then(|it| details.styles.get(it as usize)), details.styles.last()];
            let all = details.resolved(own.into_iter().chain(styles.into_iter().flatten().map(|[_, runs]| *runs)));
            all.get("lang.val").copied().unwrap_or_default().to_owned()
        });
    }
    for (level, language) in languages {
        let format = &mut map.levels[level as usize].format;
        crate::numerals::in_language(format, &language).into_iter().for_each(|own| *format = own);
    }
}

/// The relationships of the headers and footers that some page has.
fn printed_margins(body: Node, has_even: bool) -> FxHashSet<String> {
    let is_reference = |node: &Node| matches!(node.tag_name().name(), "headerReference" | "footerReference");
    let is_printed = |node: &Node| match node.attribute("type") {
        Some("first") => node.next_siblings().take(64).any(|it| xml::name(it) == "titlePg" && xml::is_on(it)),
        Some("even") => has_even,
        _ => true,
    };
    let references = body.descendants().filter(is_reference).filter(is_printed);
    references.filter_map(|node| Some(node.attribute((xml::R, "id"))?.to_owned())).collect()
}

/// Reads a .docx. Time and memory are in proportion to its unpacked size, which is limited.
pub fn open(file: &[u8]) -> Result<Opened, Error> {
    open_as(file, Edition::Latest)
}

/// The encoded map and the comments that a new document stores with its file. Their atoms are those of [`open`].
pub fn to_store(file: &[u8]) -> Result<(Vec<u8>, Vec<Thread>), Error> {
    open_as(file, Edition::Stored).map(|opened| (opened.map.encode_to_store(), opened.threads))
}

fn open_as(file: &[u8], edition: Edition) -> Result<Opened, Error> {
    let mut parts = Parts {
        package: Package::open(file)?,
        parsed: FxHashSet::default(),
        digests: FxHashMap::default(),
        diagrams: FxHashMap::default(),
        pictures: FxHashMap::default(),
        has_even_pages: false,
        bindings: Bindings::default(),
    };
    parts.package.check()?;
    for index in (0..parts.package.names.len()).filter(|_| edition == Edition::Latest) {
        match Picture::of(&parts.package, index) {
            Picture::Cleaned(bare) => _ = parts.pictures.insert(index, Some(pictures::checksum(&bare))),
            Picture::Unread => _ = parts.pictures.insert(index, None),
            Picture::Bare => {}
        }
    }
    let top = parts.package.relationships("")?;
    let main = parts.main(&top)?;
    let links = parts.package.relationships(&main)?;
    if !target(&links, "vbaProject").is_empty() {
        return Err(Error::Macros);
    }
    let mut reader = Reader::default();
    reader.edition = edition;
    reader.styles = parts.with(target(&links, "styles"), |parts, styles| {
        reader.properties = Properties::of_styles(styles);
        parts.with(target(&links, "numbering"), |_, numbering| Ok(Styles::read(styles, numbering, edition)))
    })?;
    parts.with(target(&links, "theme"), |_, root| Ok(root.map(|root| reader.properties.theme(root))))?;
    parts.stories(&mut reader, &main, &links)?;
    let stamp = parts.with(target(&top, "custom-properties"), |_, root| {
        let stamp = root.into_iter().flat_map(xml::elements).find(|node| node.attribute("name") == Some(STAMP));
        Ok(stamp.and_then(|stamp| Some(stamp.first_element_child()?.text()?.trim().to_owned())))
    })?;
    let pieces = reader.pieces();
    let accepted = Accepted::of(&pieces);
    let threads = parts.with(target(&links, "comments"), |parts, all| {
        let range_of = |id: &str| {
            let [start, end, reference] = *reader.comments.get(id)?;
            Some(accepted.words_at(start.or(end).or(reference)?..end.or(reference).or(start)?))
        };
        parts.with(target(&links, "commentsExtended"), |_, extended| {
            Ok(all.map(|all| comments::threads(all, extended, |it| reader.words(it), range_of)).unwrap_or_default())
        })
    })?;
    parts.check_the_rest()?;

    let Reader { mut map, styles, properties, revisions, accepted: changes, .. } = reader;
    (map.styles, map.levels, map.lists) = (styles.names, styles.levels, styles.lists);
    (map.details, map.edition) = (properties.details, edition);
    if edition == Edition::Latest {
        note_languages(&mut map, styles.languages);
    }
    map.details.list_ids = styles.ids_of_lists;
    map.details.namer = crate::codes::Namer::of(file, &map.styles);
    map.more.shifts = map.details.shifts().collect();
    map.more.highlights = properties.highlights;
    layout::note_placeholders(&mut map, &pieces);
    let (authors, bound_values) =
        (revisions.authors, parts.bindings.differing(&parts.package, top.iter().chain(&links)));
    let mut opened = Opened { map, pieces, authors, threads, warnings: Vec::new(), bound_values, stamp };
    let (accepted, original) = (opened.accepted(), (!opened.authors.is_empty()).then(|| opened.original()));
    layout::note_first_values(&mut opened.map, &accepted, original.as_ref());
    opened.warnings = crate::Layout::new(&opened.map, &accepted).warnings();
    opened.warnings.extend(opened.bound_values.iter().map(|BoundValue { in_text, in_word }| Warning {
        kind: WarningKind::UnreadContent,
        message: format!(
            "Word shows “{in_word}” where the text has “{in_text}”, since it fills that control from data in the file."
        ),
        at: accepted.text().find(in_text).map(|byte| accepted.text()[..byte].chars().count() as u32),
    }));
    if changes > 0 {
        let message = format!("Tracked changes of format, or inside fields and text boxes, were accepted: {changes}.");
        opened.warnings.push(Warning { kind: WarningKind::AcceptedChanges, message, at: None });
    }
    Ok(opened)
}

impl Reader {
    /// The characters of the text. Also completes the map with what follows from all atoms.
    fn pieces(&mut self) -> Vec<Piece> {
        let (map, mut pieces) = (&mut self.map, Vec::<Piece>::new());
        for (index, &track) in self.tracks.iter().enumerate() {
            let mut atoms = map.span_atoms(index);
            let mut chars = &self.chars[atoms.start as usize..atoms.end as usize];
            match map.object(atoms.start) {
                _ if chars[0] == '\0' => {
                    map.silent.extend(atoms);
                    continue;
                }
                Some(object) if object.atoms.start < atoms.start => continue,
                Some(_) => (chars, atoms.end) = (&[OBJECT], atoms.start + 1),
                None => {}
            }
            match pieces.last_mut().filter(|last| (last.atoms.end, last.track) == (atoms.start, track)) {
                Some(last) => {
                    last.text.extend(chars);
                    last.atoms.end = atoms.end;
                }
                None => pieces.push(Piece { text: chars.iter().collect(), atoms, track }),
            }
        }
        let mut at = 0;
        for Piece { atoms, .. } in pieces.iter().filter(|piece| piece.track.inserted.is_none()) {
            map.original.push(Stride { at, atom: atoms.start });
            at += atoms.len() as u32;
        }
        for reference in map.objects.iter_mut().filter_map(|object| object.reference.as_mut()) {
            let bookmark = self.bookmark_names.get(&reference.target).copied();
            reference.bookmark = bookmark.filter(|&index| (index as usize) < map.bookmarks.len());
        }
        pieces
    }
}

/// The text with every change accepted, and the atom of each character.
struct Accepted {
    chars: Vec<char>,
    atoms: Vec<Atom>,
}

impl Accepted {
    fn of(pieces: &[Piece]) -> Self {
        let shown = || pieces.iter().filter(|piece| piece.track.deleted.is_none());
        let atoms = shown().flat_map(|piece| piece.atoms.clone()).collect();
        Self { chars: shown().flat_map(|piece| piece.text.chars()).collect(), atoms }
    }

    /// Where some atoms show. If none does, that is the nearest word, since a thread on nothing would not go out again.
    fn words_at(&self, atoms: Range<Atom>) -> Range<u32> {
        const REACH: usize = 60;
        let [mut start, mut end] = [atoms.start, atoms.end].map(|atom| self.atoms.partition_point(|&it| it < atom));
        if start >= end {
            let word = |chars: &mut dyn Iterator<Item = &char>| {
                let mut line = chars.take(REACH).take_while(|&&c| c != '\n').peekable();
                std::iter::from_fn(|| line.next_if(|c| c.is_whitespace())).count()
                    + line.take_while(|c| !c.is_whitespace()).count()
            };
            end = start;
            start -= word(&mut self.chars[..end].iter().rev());
            if start == end {
                end = (end + word(&mut self.chars[end..].iter()).max(1)).min(self.chars.len());
                start = start.min(end.saturating_sub(1));
            }
        }
        start as u32..end as u32
    }
}
