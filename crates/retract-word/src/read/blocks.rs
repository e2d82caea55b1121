//! Reads a story's paragraphs, tables and notes into the map.

use roxmltree::Node;
use rustc_hash::FxHashMap;

use super::fields::OpenField;
use super::properties::Properties;
use super::styles::{Styles, list_props, switches};
use super::tracking::{Revisions, Track};
use super::{Edition, cuts};
use crate::map::{
    Atom, Bookmark, Control, Frame, FrameIx, FrameKind, Leaf, Map, Mark, Part, Pin, Site, Story, Switches,
};
use crate::xml::{self, Bytes, child};

/// What an element has from those around it.
#[derive(Clone, Copy)]
pub struct Context {
    pub frame: FrameIx,
    pub track: Track,
    pub props: Bytes,
    pub switches: Switches,
}

#[derive(Default)]
pub struct Reader {
    pub map: Map,
    pub styles: Styles,
    /// One for each atom. A silent one is `\0`.
    pub chars: Vec<char>,
    /// One for each span.
    pub tracks: Vec<Track>,
    pub revisions: Revisions,
    pub fields: Vec<OpenField>,
    /// The paragraph that is being read holds tracked changes.
    pub is_tracked: bool,
    /// By the element that starts them and its ID.
    open_bookmarks: FxHashMap<(bool, String), usize>,
    /// The bookmarks that got a start or an end since the last paragraph, and wait for the next.
    waiting: Vec<(usize, bool)>,
    pub bookmark_names: FxHashMap<String, u32>,
    /// The references to each note, by whether it is an endnote and its ID.
    pub notes: FxHashMap<(bool, String), Vec<Atom>>,
    /// The atoms at which each comment starts, ends and has its reference.
    pub comments: FxHashMap<String, [Option<Atom>; 3]>,
    /// The checksums of the story's pictures, by their relationships.
    pub pictures: FxHashMap<String, u32>,
    /// The same for its addresses.
    pub addresses: FxHashMap<String, String>,
    /// Digests of all that they lead to.
    pub linked: FxHashMap<String, u64>,
    /// What those of them carry that is not shown.
    pub carried: FxHashMap<String, String>,
    /// The words of its diagrams.
    pub diagrams: FxHashMap<String, String>,
    pub properties: Properties,
    /// By a table and a column of its grid: the last cell there that continues no merge.
    cells_above: FxHashMap<(FrameIx, u32), FrameIx>,
    /// By row, the column at which its next cell begins.
    columns: FxHashMap<FrameIx, u32>,
    pub accepted: usize,
    pub edition: Edition,
}

impl Reader {
    pub fn next_atom(&self) -> Atom {
        self.chars.len() as Atom
    }

    pub fn story_mut(&mut self) -> &mut Story {
        self.map.stories.last_mut().expect("a story is being read")
    }

    /// `content` is the body, or else the root.
    pub fn story(&mut self, name: &str, part: Part, content: Node, is_printed: bool) {
        let root = content.document().root_element();
        self.map.stories.push(Story {
            name: name.to_owned(),
            part,
            root_end: xml::tag_and_inside(root).0.end(),
            namespaces: root.namespaces().map(binding).collect(),
            inner_namespaces: Vec::new(),
            cuts: Vec::new(),
            links: Vec::new(),
            is_printed,
        });
        self.accepted += cuts::survey(root, self.edition, self.story_mut());
        let has_notes = matches!(part, Part::Footnote | Part::Endnote);
        let is_note = |note: &Node| note.attribute("type").is_none_or(|kind| kind == "normal");
        let separators = || xml::elements(content).filter(|note| !is_note(note)).map(Bytes::of).collect();
        let frame = self.open(if has_notes { FrameKind::Notes(separators()) } else { FrameKind::Story }, None, content);
        let Frame { open, close, .. } = &mut self.map.frames[frame as usize];
        *open = Bytes::between(0, open.end());
        let trailing = content.children().rev().filter(Node::is_element);
        let section = trailing.take_while(|&last| !matches!(xml::name(last), "p" | "tbl" | "sdt" | "customXml"));
        let section = section.filter(|&last| xml::name(last) == "sectPr").last();
        let start = section.map_or(close.start, |section| Bytes::of(section).start);
        *close = Bytes::between(start, content.document().input_text().len() as u32);
        let context =
            Context { frame, track: Track::default(), props: Bytes::default(), switches: Switches::default() };
        if has_notes {
            for note in xml::elements(content).filter(is_note) {
                let id = (part == Part::Endnote, note.attribute("id").unwrap_or_default().to_owned());
                let references = self.notes.remove(&id).unwrap_or_default();
                // A note comes and goes with its reference.
                let track =
                    if let [only] = references[..] { self.tracks[self.map.span_index(only)] } else { context.track };
                let frame = self.open(FrameKind::Note(references), Some(frame), note);
                self.flow(note, Context { frame, track, ..context }, true);
            }
            self.close(frame);
        } else {
            self.flow(content, context, part == Part::Body);
        }
        cuts::put_in_order(&mut self.story_mut().cuts);
        self.open_bookmarks.clear();
    }

    /// Begins a frame. Its opening takes in the properties that an element starts with.
    pub fn open(&mut self, kind: FrameKind, parent: Option<FrameIx>, node: Node) -> FrameIx {
        let content = if xml::name(node) == "sdt" { child(node, "sdtContent").unwrap_or(node) } else { node };
        let (all, inside) = (Bytes::of(node), xml::inside(content));
        let leading = xml::elements(content).take_while(|&inner| is_props(inner) || is_range_mark(inner));
        let props = leading.filter(|&inner| is_props(inner) && xml::name(inner) != "trPr").last();
        let start = props.map_or(inside.start, |props| Bytes::of(props).end());
        let close = Bytes::between(inside.end(), all.end());
        let frame = self.add_frame(kind, parent, [Bytes::between(all.start, start), close]);
        if close.is_empty() {
            let name = Bytes::between(all.start + 1, xml::tag_and_inside(node).0.start);
            self.map.frames[frame as usize].hollow = Some(name.within(node.document().input_text()).to_owned());
        }
        frame
    }

    pub fn add_frame(&mut self, kind: FrameKind, parent: Option<FrameIx>, [open, close]: [Bytes; 2]) -> FrameIx {
        let (index, story) = (self.map.frames.len() as FrameIx, self.map.stories.len() as u32 - 1);
        let atoms = self.next_atom()..self.next_atom();
        self.map.frames.push(Frame { kind, parent, story, open, close, hollow: None, atoms, key: index.into() });
        index
    }

    pub fn close(&mut self, frame: FrameIx) {
        self.map.frames[frame as usize].atoms.end = self.next_atom();
    }

    fn flow(&mut self, node: Node, context: Context, needs_line: bool) {
        let (start, outer_fields) = (self.next_atom(), std::mem::take(&mut self.fields));
        self.blocks(node, context);
        if self.next_atom() == start && needs_line {
            self.push('\n', Leaf::Mark, context);
            self.map.paragraphs.push(Mark { atoms: start..start + 1, frame: context.frame, ..Mark::default() });
        }
        self.keep_last_mark(context, self.tracks.len());
        let last = self.next_atom().saturating_sub(1);
        for (index, is_end) in std::mem::take(&mut self.waiting) {
            let Bookmark { start, end, .. } = &mut self.map.bookmarks[index];
            let pin = end.as_mut().filter(|_| is_end).unwrap_or(start);
            (pin.atom, pin.site) = (last, Site::After);
        }
        if self.next_atom() == start {
            // A header without a paragraph has nothing to pin them to, and is never rewritten.
            self.map.bookmarks.retain(|bookmark| bookmark.story != self.map.stories.len() as u32 - 1);
        }
        self.fields = outer_fields;
        self.close(context.frame);
    }

    fn blocks(&mut self, parent: Node, context: Context) {
        let holder = self.map.around(context.frame).find(|&frame| !self.map.frame(frame).kind.is_wrapper());
        let holder = holder.expect("a story is around everything");
        let Frame { open, close, .. } = self.map.frame(context.frame);
        let content = open.end()..close.start;
        for node in xml::elements(parent).filter(|&node| content.contains(&Bytes::of(node).start) && !is_props(node)) {
            let within = &self.map.frame(holder).kind;
            match xml::name(node) {
                "p" if within.is_flow() => self.paragraph(node, context),
                "tbl" if within.is_flow() => {
                    let edge = self.tracks.len();
                    self.wrapped(FrameKind::Table, node, context, Self::blocks);
                    self.keep_last_mark(Context { frame: holder, ..context }, edge);
                }
                "tr" if matches!(within, FrameKind::Table) => {
                    let props = child(node, "trPr");
                    let context = Context { track: self.revisions.marked(props, context.track), ..context };
                    let kind = FrameKind::Row { props: props.map(xml::inside), cells: Vec::new() };
                    self.wrapped(kind, node, context, Self::blocks);
                }
                "tc" if matches!(within, FrameKind::Row { .. }) => {
                    let columns = child(node, "tcPr").and_then(|props| xml::number(props, "gridSpan")).unwrap_or(1);
                    let frame = self.open(FrameKind::Cell { columns }, Some(context.frame), node);
                    if let FrameKind::Row { cells, .. } = &mut self.map.frames[holder as usize].kind {
                        cells.push(frame);
                    }
                    self.note_merge(node, holder, frame, columns);
                    self.flow(node, Context { frame, ..context }, true);
                }
                "sdt" | "customXml" => {
                    let start = self.next_atom();
                    self.wrapped(wrapper(node, self.edition), node, context, Self::blocks);
                    self.keep_if_empty(node, start, Site::Before);
                }
                "ins" | "del" | "moveFrom" | "moveTo" => {
                    let track = self.revisions.under(node, context.track);
                    self.blocks(node, Context { track, ..context });
                }
                _ => self.other(node, Site::Before),
            }
        }
    }

    fn note_merge(&mut self, node: Node, row: FrameIx, cell: FrameIx, columns: u32) {
        let skipped = || xml::number(child(node.ancestors().find(|&it| xml::name(it) == "tr")?, "trPr")?, "gridBefore");
        let next = self.columns.entry(row).or_insert_with(|| {
            let skipped = skipped().unwrap_or(0);
            self.map.more.late_rows.extend((skipped > 0).then_some((row, skipped)));
            skipped
        });
        let column = std::mem::replace(next, next.saturating_add(columns));
        let table = self.map.around(row).find(|&it| matches!(self.map.frame(it).kind, FrameKind::Table));
        let (above, props) =
            (self.cells_above.entry((table.unwrap_or(row), column)).or_insert(cell), child(node, "tcPr"));
        let merge = props.and_then(|it| child(it, "vMerge")).filter(|it| it.attribute("val") != Some("restart"));
        self.properties.details.columns.insert(cell, column);
        match props.zip(merge).filter(|_| *above != cell) {
            Some((props, merge)) => {
                self.map.more.merges.insert(cell, *above);
                self.properties.details.merge_props.insert(cell, [xml::inside(props), Bytes::of(merge)]);
            }
            None => *above = cell,
        }
    }

    /// Reads the content of an element as a frame.
    pub fn wrapped(&mut self, kind: FrameKind, node: Node, context: Context, read: fn(&mut Self, Node, Context)) {
        let frame = self.open(kind, Some(context.frame), node);
        let content = if xml::name(node) == "sdt" { child(node, "sdtContent") } else { Some(node) };
        content.inspect(|&content| read(self, content, Context { frame, ..context }));
        self.close(frame);
    }

    /// No atom would bring an empty control into a paragraph that is written anew.
    pub fn keep_if_empty(&mut self, node: Node, start: Atom, site: Site) {
        let is_pinned = self.map.bookmarks.last().is_some_and(|last| {
            last.story as usize + 1 == self.map.stories.len() && last.start.xml.start > Bytes::of(node).start
        });
        if self.next_atom() == start && !is_pinned && !node.descendants().any(is_range_mark) {
            self.other(node, site);
        }
    }

    fn paragraph(&mut self, node: Node, context: Context) {
        let (start, props) = (self.next_atom(), child(node, "pPr"));
        let [run_props, section] = ["rPr", "sectPr"].map(|name| child(props?, name));
        self.waiting.clear();
        self.is_tracked = false;
        self.note_namespaces(node);
        self.inline(node, context);
        let track = self.revisions.marked(run_props, context.track);
        self.push('\n', Leaf::Mark, self.with_props(node, run_props, Context { track, ..context }));
        let look = self.styles.paragraph(node);
        let listed = props.filter(|_| look.list.is_some()).map(|it| (self.map.paragraphs.len() as u32, list_props(it)));
        self.properties.details.list_props.extend(listed);
        self.map.paragraphs.push(Mark {
            atoms: start..self.next_atom(),
            frame: context.frame,
            xml: if self.is_tracked || track != Track::default() { Bytes::default() } else { Bytes::of(node) },
            attributes: xml::tag_and_inside(node).0,
            props: props.map(xml::inside).unwrap_or_default(),
            run_props: run_props.map(Bytes::of).unwrap_or_default(),
            section: section.map(Bytes::of).unwrap_or_default(),
            look,
            cited_as: String::new(),
        });
    }

    pub fn with_props(&self, owner: Node, props: Option<Node>, context: Context) -> Context {
        let none = Bytes { start: Bytes::of(owner).start, len: 0 };
        Context { props: props.map_or(none, xml::inside), switches: self.styles.run(props), ..context }
    }

    /// What an element holds may be written outside it, and needs its prefixes there too.
    pub fn note_namespaces(&mut self, node: Node) {
        let story = self.story_mut();
        if node.namespaces().len() > story.namespaces.len() && story.inner_namespaces.len() < 64 {
            for inner in node.namespaces().take(256) {
                let mut known = story.namespaces.iter().take(256).chain(&story.inner_namespaces);
                if !known.any(|(prefix, _)| prefix == inner.name().unwrap_or_default()) {
                    story.inner_namespaces.push(binding(inner));
                }
            }
        }
    }

    /// An element that is neither text nor around any.
    pub fn other(&mut self, node: Node, site: Site) {
        let (name, pin) = (xml::name(node), Pin { atom: self.next_atom(), xml: Bytes::of(node), site });
        let id = || (name.starts_with("perm"), node.attribute("id").unwrap_or_default().to_owned());
        let (mut index, mut stays) = (self.map.bookmarks.len(), false);
        match name {
            "commentRangeStart" | "commentRangeEnd" => return self.note_comment(node, pin.atom),
            "proofErr" => return,
            _ if cuts::is_range_of_change(name) => return,
            "bookmarkStart" | "permStart" => {
                self.open_bookmarks.insert(id(), index);
                if let Some(name) = node.attribute("name") {
                    self.bookmark_names.entry(name.to_lowercase()).or_insert(index as u32);
                }
            }
            "bookmarkEnd" | "permEnd" => index = self.open_bookmarks.remove(&id()).unwrap_or(index),
            _ => {
                self.accepted += cuts::accept_inside(node, self.story_mut());
                stays = name == "altChunk" || name == "subDoc" || !self.words(node).is_empty();
            }
        }
        if site == Site::Before {
            self.waiting.push((index, index < self.map.bookmarks.len()));
        }
        let story = self.map.stories.len() as u32 - 1;
        match self.map.bookmarks.get_mut(index) {
            Some(started) => started.end = Some(pin),
            None => self.map.bookmarks.push(Bookmark { story, start: pin, end: None, stays }),
        }
    }

    pub fn note_comment(&mut self, node: Node, atom: Atom) {
        let which = ["commentRangeStart", "commentRangeEnd", "commentReference"];
        if let Some(which) = which.iter().position(|&name| name == xml::name(node)) {
            let id = node.attribute("id").unwrap_or_default().to_owned();
            self.comments.entry(id).or_default()[which].get_or_insert(atom);
        }
    }
}

fn binding(namespace: &roxmltree::Namespace) -> (String, String) {
    (namespace.name().unwrap_or_default().to_owned(), namespace.uri().to_owned())
}

pub fn is_props(node: Node) -> bool {
    let name = xml::name(node);
    name.ends_with("Pr") && name != "sectPr" || matches!(name, "tblGrid" | "tblPrEx")
}

fn is_range_mark(node: Node) -> bool {
    xml::name(node).ends_with("Start") || xml::name(node).ends_with("End")
}

/// The frame for an element that only wraps its content.
pub fn wrapper(node: Node, edition: Edition) -> FrameKind {
    let mut control = Control { grows: true, ..Control::default() };
    match xml::name(node) {
        "hyperlink" => return FrameKind::Link,
        "sdt" => {}
        _ => return FrameKind::Other,
    }
    let all = child(node, "sdtPr");
    for props in all.into_iter().flat_map(xml::elements) {
        match props.tag_name().name() {
            "lock" => control.is_locked = matches!(props.attribute("val"), Some("contentLocked" | "sdtContentLocked")),
            "id" => control.id = Bytes::of(props),
            "dataBinding" => control.stale.push(Bytes::of(props)),
            "showingPlcHdr" if xml::is_on(props) => {
                control.stale.push(Bytes::of(props));
                let own = all.and_then(|all| child(all, "rPr"));
                control.filled = Some((own.map(xml::inside).unwrap_or_default(), switches(own)));
            }
            "date" => {
                control.stale.extend(props.attribute_node("fullDate").map(|date| Bytes::from(date.range())));
                control.grows = false;
            }
            name @ ("comboBox" | "dropDownList") => {
                let value = props.attribute_node("lastValue").filter(|_| edition == Edition::Latest);
                control.stale.extend(value.map(|value| Bytes::from(value.range())));
                control.grows &= name == "comboBox";
            }
            "checkbox" | "picture" | "citation" | "equation" => control.grows = false,
            _ => {}
        }
    }
    control.grows &= !control.is_locked;
    FrameKind::Control(Box::new(control))
}
