//! Writes one paragraph: as the file had it if nothing in it has changed, and otherwise run by run.

use std::ops::Range;

use super::anchors::Anchor;
use super::blocks::{Item, Wrapper, Writer, copy_id};
use super::cited::alias;
use super::redline::{NEW, OLD, Tracked, UNTRACKED, Unit};
use crate::LINE_BREAK;
use crate::layout::{Kind, Line, Token};
use crate::map::{Embedded, FrameIx, Leaf, ObjectKind, Site, Span, Spans};
use crate::xml::{self, Bytes};

/// The story and the bytes of a run's properties, and those among them that are left out.
type Props = (u32, Bytes, Bytes);

/// The elements that are open within a paragraph, from the outside in.
#[derive(Default)]
struct Open {
    wrappers: Vec<Wrapper>,
    change: Tracked,
    run: Option<Props>,
    text: bool,
}

impl Open {
    fn is_deleted(&self) -> bool {
        self.change[OLD].is_some()
    }
}

fn index(unit: Option<Unit>) -> Option<usize> {
    if let Unit::Token(index) = unit? { Some(index as usize) } else { None }
}

fn can_end_section(line: &Line) -> bool {
    line.path[0] == 0 && line.cell.is_none()
}

/// Whether a mark or a note's reference keeps its ID. A deleted one does not if it also stands elsewhere.
fn is_original(writer: &Writer, side: usize, token: &Token) -> bool {
    token.kind == Kind::Own && (side == NEW || writer.job.versions.0[NEW].own_token(token.atom).is_none())
}

impl<'a> Writer<'a, '_> {
    /// `tracked` is said of the mark. `wrappers` are the controls that are open around paragraphs.
    pub fn paragraph(&mut self, items: &[Item], mark: Item, tracked: Tracked, wrappers: &mut Vec<Wrapper>) {
        let (map, versions, all_anchors) = (self.job.map, self.job.versions, self.job.anchors);
        let lines = [OLD, NEW].map(|side| Some(versions.0[side].line_of(index(mark.sides[side])?)));
        let path = lines[NEW].or(lines[OLD]).map_or(&[][..], |line| &line.path);
        let outside = path.iter().rposition(|&frame| !map.frame(frame).kind.is_wrapper()).map_or(0, |flow| flow + 1);
        self.wrap(wrappers, &path[outside..], UNTRACKED);
        items.iter().map(Item::tracked).chain([tracked]).for_each(|it| self.fill_controls(it));
        // A flow's last mark may only look like one of the base that has been written, with its anchors.
        let is_stand_in = mark.inserter().is_some() && tracked[NEW].is_none() && mark.only().is_none();
        let mark = if is_stand_in { Item::new([None, mark.sides[NEW]], mark.by) } else { mark };

        let tokens = |side: usize| {
            let mut all = items.iter().chain([&mark]).filter_map(|item| index(item.sides[side]));
            all.next().map_or(0..0, |first| first..all.fold(first, usize::max) + 1)
        };
        let anchors = [OLD, NEW].into_iter().flat_map(|side| all_anchors.among(side, tokens(side)));
        let is_same =
            items.iter().map(Item::tracked).chain([tracked]).all(|it| it == UNTRACKED) && !self.is_restyled(lines);
        let copied = lines[NEW].filter(|line| {
            let own = &map.paragraphs[line.paragraph];
            (is_same && line.is_intact && line.tokens.len() == items.len() + 1)
                && (!own.xml.is_empty() && self.sheet.is_own(map.frame(own.frame).story))
                && (own.section.is_empty() || can_end_section(line))
                && !anchors.clone().any(|anchor| !matches!(anchor, Anchor::Pin { .. }))
                && !versions.0[NEW].objects_in(&line.tokens).iter().any(|it| self.is_stale(it.object.kind))
        });
        let source = copied.map(|line| (map.frame(line.path[0]).story, map.paragraphs[line.paragraph].xml));
        // Around a paragraph that is copied stand also the bookmarks that have come to it.
        let outer = |wanted: Site| {
            anchors.clone().filter_map(move |anchor| {
                let &Anchor::Pin { story, xml, site, is_end } = anchor else { return None };
                let has_come =
                    source.is_some_and(|(own, all)| own != story || !(all.start..all.end()).contains(&xml.start));
                let beside = if is_end { Site::After } else { Site::Before };
                (wanted == if site == Site::Inside && has_come { beside } else { site }).then_some((story, xml))
            })
        };
        outer(Site::Before).for_each(|(story, xml)| self.sheet.copy(story, xml));
        if let Some((line, (story, xml))) = copied.zip(source) {
            let notes = versions.0[NEW].objects_in(&line.tokens).iter().filter(|it| it.object.kind.is_note());
            self.job.references.extend(notes.map(|it| (it.object.atoms.start, false)));
            self.sheet.copy_without(
                story,
                xml,
                &mut all_anchors.left.get(&line.paragraph).cloned().unwrap_or_default(),
            );
        } else {
            self.start_paragraph(lines, mark, tracked);
            self.content(items, mark, anchors.clone().next().is_some());
            self.sheet.put("</w:p>");
        }
        outer(Site::After).for_each(|(story, xml)| self.sheet.copy(story, xml));
    }

    fn is_stale(&self, kind: ObjectKind) -> bool {
        kind == ObjectKind::Contents && self.job.has_stale_contents
    }

    /// The properties of a paragraph that are not its mark's or its section's.
    fn own_props(&self, line: &Line) -> (u32, Bytes, [Bytes; 2]) {
        let own = &self.job.map.paragraphs[line.paragraph];
        (self.job.map.frame(own.frame).story, own.props, [own.run_props, own.section])
    }

    fn is_restyled(&self, lines: [Option<&Line>; 2]) -> bool {
        let [Some(old), Some(new)] = lines else { return false };
        let spelt = |line| {
            let (story, props, others) = self.own_props(line);
            let end = others.iter().filter(|it| !it.is_empty()).map(|it| it.start).min().unwrap_or(props.end());
            (self.sheet.source(story, Bytes::between(props.start, end)), line.look)
        };
        (old.paragraph, old.look) != (new.paragraph, new.look) && spelt(old) != spelt(new)
    }

    /// Copies the first `bytes` of a line's properties. One that has come into another list gets that, and its indents.
    fn copy_props(&mut self, line: &Line, mut bytes: Bytes) {
        let (map, look, (story, _, holes)) = (self.job.map, line.look, self.own_props(line));
        if let Some((list, level)) = look.list.filter(|_| look != map.paragraphs[line.paragraph].look) {
            let own = map.details.list_props.get(&(line.paragraph as u32));
            let id = map.details.list_ids[list as usize];
            let first = if look.first_line < 0 { "hanging" } else { "firstLine" };
            let right = own.and_then(|it| it.right_indent).map(|it| format!(" w:right=\"{it}\"")).unwrap_or_default();
            let new = [
                format!("<w:numPr><w:ilvl w:val=\"{level}\"/><w:numId w:val=\"{id}\"/></w:numPr>"),
                format!("<w:ind w:left=\"{}\"{right} w:{first}=\"{}\"/>", look.indent, look.first_line.unsigned_abs()),
            ];
            for (old, new) in own.map_or([Bytes::default(); 2], |it| it.elements).into_iter().zip(new) {
                self.sheet.copy_without(story, Bytes::between(bytes.start, old.start.min(bytes.end())), &mut { holes });
                self.sheet.put(&new);
                bytes = Bytes::between(old.end().max(bytes.start), bytes.end());
            }
        }
        self.sheet.copy_without(story, bytes, &mut { holes });
    }

    fn start_paragraph(&mut self, lines: [Option<&Line>; 2], mark: Item, tracked: Tracked) {
        let (map, versions) = (self.job.map, self.job.versions);
        let token = mark.latest().and_then(|(side, unit)| Some((side, versions.token(side, unit)?)));
        // The last mark of a cell stays when all its lines go, and is then a plain paragraph's.
        let is_spare = tracked == UNTRACKED && lines[OLD].is_some() != lines[NEW].is_some();
        let line = lines[NEW].or(lines[OLD].filter(|_| !is_spare));
        let own = line.map(|line| &map.paragraphs[line.paragraph]);
        let story = own.map_or(0, |own| map.frame(own.frame).story);
        self.sheet.put("<w:p");
        if let Some(own) = own.filter(|_| token.is_some_and(|(side, token)| is_original(self, side, token))) {
            self.sheet.copy(story, own.attributes);
        }
        self.sheet.put("><w:pPr>");
        // Some files have more after the mark's properties. That stays there.
        let (props, holes) = own.map(|own| (own.props, [own.run_props, own.section])).unwrap_or_default();
        let middle = if holes[0].is_empty() { props.end() } else { holes[0].start };
        line.inspect(|line| self.copy_props(line, Bytes::between(props.start, middle)));
        let run_props = own.map(|own| map.span(own.atoms.end - 1).props).unwrap_or_default();
        if tracked != UNTRACKED || !run_props.is_empty() {
            self.sheet.put("<w:rPr>");
            self.track(tracked, "/>");
            self.sheet.copy(story, run_props);
            self.sheet.put("</w:rPr>");
        }
        self.sheet.copy_without(story, Bytes::between(middle, props.end()), &mut { holes });
        let is_in_body = lines[NEW].or(lines[OLD]).is_some_and(can_end_section);
        if let Some(own) = own.filter(|_| is_in_body && token.is_some_and(|(_, token)| token.kind == Kind::Own)) {
            self.sheet.copy(story, own.section);
        }
        if self.is_restyled(lines) || is_spare && lines.iter().flatten().any(|line| !self.own_props(line).1.is_empty())
        {
            self.signed("<w:pPrChange", mark.by, ">");
            self.sheet.put("<w:pPr>");
            lines[OLD].inspect(|old| self.copy_props(old, self.own_props(old).1));
            self.sheet.put("</w:pPr></w:pPrChange>");
        }
        self.sheet.put("</w:pPr>");
    }

    fn content(&mut self, items: &[Item], mark: Item, has_anchors: bool) {
        let (map, versions) = (self.job.map, self.job.versions);
        let (mut open, mut spans, mut last) = (Open::default(), Spans::of(map), None);
        let (mut wanted, mut run) = (Vec::new(), Props::default());
        for (position, item) in items.iter().enumerate() {
            let Some((side, token)) = item.latest().and_then(|(it, unit)| Some((it, versions.token(it, unit)?))) else {
                continue;
            };
            if has_anchors {
                self.anchors(*item, &mut open);
            }
            let (span, change) = (spans.at(token.atom), item.tracked());
            if last.replace((span.start, token.kind, side)) != Some((span.start, token.kind, side)) {
                wanted = versions.0[side].wrappers(token).collect();
                wanted.reverse();
                run = (map.frame(span.frame).story, token.props(map, span).0, Bytes::default());
            }
            run.2 = versions.0[side].spent_highlight(token, run.0, run.1);
            if !open.wrappers.iter().map(|(frame, _)| frame).eq(&wanted) {
                self.end_change(&mut open);
                let is_whole = wanted.last().is_some_and(|&it| self.is_all_changed(it, &items[position..]));
                self.wrap(&mut open.wrappers, &wanted, if is_whole { change } else { UNTRACKED });
            }
            self.fill_controls(change);
            if open.change != change {
                self.end_change(&mut open);
                self.track(change, ">");
                open.change = change;
            }
            self.leaf(token, span, run, &mut open);
        }
        self.end_change(&mut open);
        self.wrap(&mut open.wrappers, &[], UNTRACKED);
        self.anchors(mark, &mut open);
    }

    /// Whether all of the items that stand in a wrapper, from the first on, are tracked as that one is.
    fn is_all_changed(&self, frame: FrameIx, items: &[Item]) -> bool {
        let atom = |item: &Item| item.latest().and_then(|(side, unit)| Some(self.job.versions.token(side, unit)?.atom));
        let is_inside = |item: &&Item| atom(item).is_some_and(|atom| self.job.map.frame(frame).atoms.contains(&atom));
        let kinds = |item: &Item| item.tracked().map(|by| by.is_some());
        kinds(&items[0]) != [false; 2] && items.iter().take_while(is_inside).all(|item| kinds(item) == kinds(&items[0]))
    }

    fn leaf(&mut self, token: &Token, span: &Span, run: Props, open: &mut Open) {
        let leaf = if token.kind == Kind::Own { &span.leaf } else { &Leaf::Text };
        if let &Leaf::Bare(xml) = leaf {
            self.end_run(open);
            return self.sheet.copy(run.0, xml);
        }
        let is_words = matches!(leaf, Leaf::Text | Leaf::Mark);
        // Readers expect each piece of a field in a run of its own.
        let object = (!is_words).then(|| self.job.map.object(token.atom)).flatten();
        let field = object.filter(|it| it.atoms.len() > 1);
        if open.run != Some(run) || field.is_some() {
            self.end_run(open);
            self.sheet.put("<w:r>");
            if !run.1.is_empty() {
                self.sheet.put("<w:rPr>");
                self.sheet.copy_without(run.0, run.1, &mut [run.2]);
                self.sheet.put("</w:rPr>");
            }
            open.run = Some(run);
        }
        if is_words && !matches!(token.ch, '\t' | LINE_BREAK) {
            if !std::mem::replace(&mut open.text, true) {
                self.sheet.put(if open.is_deleted() { "<w:delText" } else { "<w:t" });
                self.sheet.out.push_str(" xml:space=\"preserve\">");
            }
            return xml::push_escaped(&mut self.sheet.out, token.ch);
        }
        self.end_text(open);
        let note = object.map(|it| it.kind).filter(|kind| kind.is_note());
        let is_copy = note.is_some() && open.is_deleted() && !is_original(self, OLD, token);
        self.job.references.extend(note.map(|_| (token.atom, is_copy)));
        match leaf {
            _ if is_copy => {
                let kind = if note == Some(ObjectKind::Endnote) { "endnote" } else { "footnote" };
                self.sheet.put(&format!("<w:{kind}Reference w:id=\"{}\"/>", copy_id(self.job.map, token.atom)));
            }
            _ if field.is_some_and(|field| field.atoms.start == token.atom && self.is_stale(field.kind)) => {
                self.sheet.put("<w:fldChar w:fldCharType=\"begin\" w:dirty=\"true\"/>")
            }
            Leaf::Text | Leaf::Mark => self.sheet.put(if token.ch == '\t' { "<w:tab/>" } else { "<w:br/>" }),
            Leaf::InRun(xml) | Leaf::Bare(xml) => self.sheet.copy(run.0, *xml),
            Leaf::Begin if self.job.map.details.locked_fields.contains(&token.atom) => {
                self.sheet.put("<w:fldChar w:fldCharType=\"begin\" w:fldLock=\"true\"/>")
            }
            Leaf::Begin => self.sheet.put("<w:fldChar w:fldCharType=\"begin\"/>"),
            Leaf::Code(code) => {
                let renamed = field.filter(|_| open.is_deleted()).and_then(|field| self.code_in_base(field, token));
                self.code(renamed.as_ref().unwrap_or(code), open.is_deleted())
            }
            Leaf::Separate => self.sheet.put("<w:fldChar w:fldCharType=\"separate\"/>"),
            Leaf::End => self.sheet.put("<w:fldChar w:fldCharType=\"end\"/>"),
        }
        if field.is_some() {
            self.end_run(open);
        }
    }

    /// A piece of the code of a reference whose bookmark has a second copy. The first piece has all of it.
    fn code_in_base(&self, field: &Embedded, piece: &Token) -> Option<String> {
        let (map, reference) = (self.job.map, field.reference.as_ref()?);
        let bookmark = reference.bookmark.filter(|it| self.job.anchors.doubled.binary_search(it).is_ok())?;
        let is_code = |atom| matches!(map.span(atom).leaf, Leaf::Code(_)) && map.silent.binary_search(&atom).is_err();
        if (field.atoms.start..piece.atom).any(is_code) {
            return (piece.atom < reference.result.start).then(String::new);
        }
        let mut code = map.code(field);
        let (lower, target) = (code.to_ascii_lowercase(), &reference.target);
        let from = lower.find("ref")? + "ref".len();
        let at = from + lower[from..].find(target)?;
        code.replace_range(at..at + target.len(), &alias(bookmark).1);
        Some(code)
    }

    fn anchors(&mut self, item: Item, open: &mut Open) {
        let all = self.job.anchors;
        let own = |side: usize| all.before[side].get(&index(item.sides[side])?);
        for anchor in [OLD, NEW].into_iter().filter_map(own).flatten() {
            let each = |ids: &Range<usize>, tags: &str| {
                String::from_iter(ids.clone().map(|id| tags.replace('#', &id.to_string())))
            };
            match anchor {
                &Anchor::Pin { story, xml, site: Site::Inside, .. } => {
                    self.end_change(open);
                    self.sheet.copy(story, xml);
                }
                Anchor::Pin { .. } => {}
                &Anchor::Alias { bookmark, is_end } => {
                    let (id, name) = alias(bookmark);
                    self.end_change(open);
                    self.sheet.put(&match is_end {
                        true => format!("<w:bookmarkEnd w:id=\"{id}\"/>"),
                        false => format!("<w:bookmarkStart w:id=\"{id}\" w:name=\"{name}\"/>"),
                    });
                }
                Anchor::CommentStart(ids) => {
                    self.end_change(open);
                    self.sheet.put(&each(ids, "<w:commentRangeStart w:id=\"#\"/>"));
                }
                Anchor::CommentEnd(ids) => {
                    self.end_change(open);
                    self.sheet
                        .put(&each(ids, "<w:commentRangeEnd w:id=\"#\"/><w:r><w:commentReference w:id=\"#\"/></w:r>"));
                }
            }
        }
    }

    fn end_text(&mut self, open: &mut Open) {
        if std::mem::take(&mut open.text) {
            self.sheet.put(if open.is_deleted() { "</w:delText>" } else { "</w:t>" });
        }
    }

    fn end_run(&mut self, open: &mut Open) {
        self.end_text(open);
        if open.run.take().is_some() {
            self.sheet.put("</w:r>");
        }
    }

    fn end_change(&mut self, open: &mut Open) {
        self.end_run(open);
        self.end_tracking(std::mem::take(&mut open.change));
    }
}
