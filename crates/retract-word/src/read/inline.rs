//! Reads what a paragraph holds into atoms.

use roxmltree::Node;

use super::blocks::{Context, Reader, is_props, wrapper};
use super::{Edition, cuts, objects, symbols};
use crate::map::{Embedded, Leaf, ObjectKind, Site, Span};
use crate::xml::{self, Bytes, R, child};
use crate::{LINE_BREAK, OBJECT};

/// The characters of an address that are kept. Many links can share one relationship.
const LONGEST_ADDRESS: usize = 300;

/// So many letters in a font of symbols are read as those.
const MOST_SYMBOLS: usize = 100_000;

/// Where a link leads if that is outside the file, without what editors spell differently.
fn address(target: &str, anchor: Option<&str>) -> Option<String> {
    let bytes = Vec::from_iter(percent_encoding::percent_decode_str(target).take(LONGEST_ADDRESS));
    let target = String::from_utf8_lossy(&bytes);
    let (page, place) = target.split_once('#').unwrap_or((&target, anchor.unwrap_or_default()));
    let page = page.trim().trim_end_matches('/');
    (!page.is_empty()).then(|| if place.is_empty() { page.to_owned() } else { format!("{page}#{place}") })
}

/// The same for the code of a `HYPERLINK` field.
pub fn address_in(code: &str) -> Option<String> {
    let pieces = code.split('"').zip([false, true].into_iter().cycle());
    let words = pieces.flat_map(|(piece, is_quoted)| piece.split(move |c: char| !is_quoted && c.is_whitespace()));
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    let is_switch = |word: &str| word.len() == 2 && word.starts_with('\\');
    let target = words.windows(2).find(|two| !matches!(two[0], "\\l" | "\\o" | "\\t") && !is_switch(two[1]))?[1];
    address(target, words.windows(2).find(|two| two[0] == "\\l").map(|two| two[1]))
}

impl Reader {
    pub fn inline(&mut self, parent: Node, context: Context) {
        for node in xml::elements(parent) {
            match xml::name(node) {
                "r" => {
                    let props = child(node, "rPr");
                    let track = self.revisions.marked(props, context.track);
                    self.is_tracked |= track != context.track;
                    self.note_namespaces(node);
                    let context = self.with_props(node, props, Context { track, ..context });
                    xml::elements(node).for_each(|leaf| self.leaf(leaf, context));
                }
                "ins" | "del" | "moveFrom" | "moveTo" => {
                    let track = self.revisions.under(node, context.track);
                    self.is_tracked = true;
                    self.inline(node, Context { track, ..context });
                }
                "hyperlink" | "sdt" | "smartTag" | "customXml" | "dir" | "bdo" => {
                    let (start, frame) = (self.next_atom(), self.map.frames.len() as u32);
                    let id = node.attribute((R, "id")).unwrap_or_default();
                    let target = self.addresses.get(id).and_then(|target| address(target, node.attribute("anchor")));
                    self.wrapped(wrapper(node, self.edition), node, context, Self::inline);
                    self.note_echoes(frame, target.as_deref().unwrap_or_default(), Some(node));
                    if self.addresses.get(id).is_some_and(|target| target.len() > LONGEST_ADDRESS) {
                        self.properties.details.long_addresses.extend(self.linked.get(id).map(|&it| (frame, it)));
                    }
                    self.map.addresses.extend(target.map(|it| (frame, it)));
                    if xml::name(node) == "sdt" {
                        self.keep_if_empty(node, start, Site::Inside);
                    }
                }
                // Only the long form of a field can be tracked, so that is how it is written.
                "fldSimple" => {
                    let props = child(node, "r").and_then(|run| child(run, "rPr"));
                    let own = self.with_props(node, props, context);
                    self.begin_field(Leaf::Begin, node, own);
                    self.field_code(node.attribute("instr").unwrap_or_default(), own);
                    self.separate_field(own);
                    self.inline(node, context);
                    self.end_field(own);
                }
                "fldData" => {}
                "" if node.has_children() => self.embedded(node, Leaf::Bare(Bytes::of(node)), context),
                _ if is_props(node) => {}
                _ => self.other(node, Site::Inside),
            }
        }
    }

    fn leaf(&mut self, node: Node, context: Context) {
        let whole = Leaf::InRun(Bytes::of(node));
        match xml::name(node) {
            "rPr" | "lastRenderedPageBreak" | "annotationRef" => {}
            "t" | "delText" => {
                let start = self.next_atom();
                self.text(&objects::text_of(node), context);
                if let Some(font) = node.parent().and_then(|run| self.properties.symbol_font(run)) {
                    let shown = (start..self.next_atom())
                        .take(MOST_SYMBOLS - self.map.more.symbols.len())
                        .map(|atom| (atom, self.chars[atom as usize]));
                    let shown = shown.map(|(atom, c)| (atom, c, symbols::shown(font, c.into())));
                    self.map
                        .more
                        .symbols
                        .extend(shown.filter(|(_, c, it)| !it.chars().eq([*c])).map(|(atom, _, it)| (atom, it)));
                }
            }
            "tab" => self.text("\t", context),
            "noBreakHyphen" => self.push('\u{2011}', whole, context),
            "softHyphen" => self.push('\u{ad}', whole, context),
            "ptab" => self.push('\t', whole, context),
            "br" if matches!(node.attribute("type"), Some("page" | "column")) => {
                self.object(ObjectKind::PageBreak, String::new(), whole, context)
            }
            "br" | "cr" => self.push(LINE_BREAK, whole, context),
            "instrText" | "delInstrText" => self.field_code(node.text().unwrap_or_default(), context),
            "fldChar" => match node.attribute("fldCharType") {
                Some("begin") => self.begin_field(whole, node, context),
                Some("separate") => self.separate_field(context),
                _ => self.end_field(context),
            },
            "commentReference" => self.note_comment(node, self.next_atom()),
            name @ ("footnoteReference" | "endnoteReference") => {
                let (is_endnote, atom) = (name == "endnoteReference", self.next_atom());
                let id = node.attribute("id").unwrap_or_default().to_owned();
                self.notes.entry((is_endnote, id)).or_default().push(atom);
                // It shows a number, which is counted later, unless a mark of its own follows.
                let is_counted = !matches!(node.attribute("customMarkFollows"), Some("1" | "true" | "on"));
                let kind = if is_endnote { ObjectKind::Endnote } else { ObjectKind::Footnote };
                self.object(kind, if is_counted { "1" } else { "" }.to_owned(), whole, context);
            }
            _ => self.embedded(node, whole, context),
        }
    }

    fn text(&mut self, text: &str, context: Context) {
        for (index, words) in text.split(OBJECT).enumerate() {
            if index > 0 {
                self.object(ObjectKind::Other, String::new(), Leaf::Text, context);
            }
            let mut chars = words.chars().map(|c| if c == '\n' { ' ' } else { c });
            let goes_on = self.map.spans.last().is_some_and(|last| {
                (&last.leaf, last.props) == (&Leaf::Text, context.props) && self.chars.last() != Some(&OBJECT)
            });
            if !goes_on && let Some(first) = chars.next() {
                self.push(first, Leaf::Text, context);
            }
            self.chars.extend(chars);
        }
    }

    /// Adds an atom that starts a span.
    pub fn push(&mut self, c: char, leaf: Leaf, Context { frame, track, props, switches }: Context) {
        self.map.spans.push(Span { start: self.next_atom(), frame, props, switches, leaf });
        self.tracks.push(track);
        self.chars.push(c);
    }

    /// Adds an object of one atom.
    pub fn object(&mut self, kind: ObjectKind, shown: String, leaf: Leaf, context: Context) {
        let atoms = self.next_atom()..self.next_atom() + 1;
        self.map.objects.push(Embedded { atoms, kind, chars: OBJECT.into(), shown, reference: None, pictures: 0 });
        self.push(OBJECT, leaf, context);
    }

    fn embedded(&mut self, node: Node, leaf: Leaf, context: Context) {
        self.accepted += cuts::accept_inside(node, self.story_mut());
        let (mut pictures, mut diagram) = (Vec::new(), None);
        for inner in node.descendants() {
            self.note_comment(inner, self.next_atom() + u32::from(xml::name(inner) != "commentRangeStart"));
            let links = inner.attributes().filter(|link| link.namespace() == Some(R));
            diagram = diagram.or_else(|| links.clone().find_map(|link| self.diagrams.get(link.value()).cloned()));
            pictures.extend(links.filter_map(|link| self.pictures.get(link.value()).copied()));
        }
        let (kind, shown) = self.describe(node);
        let shown = diagram.filter(|_| shown.is_empty() && self.edition == Edition::Latest).unwrap_or(shown);
        self.note_inside(node);
        self.object(kind, shown, leaf, context);
        self.map.objects.last_mut().expect("it was just added").pictures = pictures.first().copied().unwrap_or(0);
    }
}
