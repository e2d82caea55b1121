//! One of the two texts that are compared, by its characters.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::pairing::{Bag, Candidate};
use super::runs::Runs;
use crate::details::{Section, digest};
use crate::layout::{Block, Flow, Kind, Layout, Line, Row, Showing};
use crate::map::{FrameKind, Look, ObjectKind, Spans};
use crate::read::boxes::CellBox;
use crate::{Map, OBJECT, State, Track};

const LANGUAGE: &str = "lang.val";

pub struct Side<'a> {
    pub layout: Layout<'a>,
    /// With the mark that a last line may lack.
    pub chars: Vec<char>,
    pub formats: Vec<u8>,
    /// The same once each paragraph whose mark is deleted has joined the next, and taken its style.
    pub joined_formats: Vec<u8>,
    /// Digests of each character's other properties, without and with that joining. A mark has its paragraph's.
    pub looks: Runs<[u64; 2]>,
    /// Digests of each character's language, and of the file's own. 0 stands for none.
    pub languages: Runs<u32>,
    pub language: u32,
    /// The names of its styles in lower case, as they may have gone out.
    pub styles: Vec<String>,
    /// Empty for the base.
    pub tracks: Runs<Track>,
}

impl<'a> Side<'a> {
    pub fn new(map: &'a Map, state: &'a State, tracks: Runs<Track>) -> Self {
        Self::made_from(map, map, state, tracks)
    }

    /// A file that was made from `first`. If that names no font or size, any editor has given it its own.
    pub fn made_from(first: &Map, map: &'a Map, state: &'a State, tracks: Runs<Track>) -> Self {
        let [named, mut supplied] =
            [&first.details, &map.details].map(|it| it.resolved(it.styles.last().map(|&[_, runs]| runs)));
        // Editors add a country to a language that names none.
        let number = |language: Option<&str>| language.filter(|it| it.contains('-')).map_or(0, |it| digest(it) as u32);
        let language = number(supplied.get(LANGUAGE).copied());
        supplied.retain(|path, _| {
            named.is_empty() && first.styles.is_empty() && matches!(*path, "rFonts.ascii" | "sz.val")
        });
        let (layout, mut chars, mut spans) =
            (Layout::new(map, state), Vec::with_capacity(state.chars() as usize + 1), Spans::of(map));
        chars.extend(state.text().chars());
        chars.extend(chars.last().is_some_and(|&last| last != '\n').then_some('\n'));
        let (mut formats, mut joined_formats) = (vec![0; chars.len()], vec![0; chars.len()]);
        let (mut looks, mut joined, mut digests) = (Runs::default(), Look::default(), FxHashMap::default());
        let mut languages = Runs::default();
        let (details, mut last, mut worded) = (&map.details, None, usize::MAX);
        for line in layout.lines.iter().rev() {
            let (paragraph, mark) = (layout.mark(line), layout.tokens[line.tokens.end - 1].at as usize);
            if tracks[mark].deleted.is_none() {
                joined = paragraph.look;
            }
            let table = line.path.iter().map(|&it| map.frame(it)).rfind(|it| matches!(it.kind, FrameKind::Table));
            let of_table = table.and_then(|table| details.table_styles.get(&(table.story, table.open.start)));
            for token in layout.tokens[line.tokens.clone()].iter().rev() {
                let (at, span) = (token.at as usize, spans.at(token.atom));
                let (props, switches) = token.props(map, span);
                let (frame, props) =
                    if token.is_mark() { (paragraph.frame, paragraph.props) } else { (span.frame, props) };
                // A field looks as its result does.
                if token.ch == OBJECT && worded == at {
                    continue;
                }
                worded = if token.ch == OBJECT { worded } else { at };
                let both = [paragraph.look, joined];
                [formats[at], joined_formats[at]] = both.map(|look| switches.over(look.format));
                let is_filled = !layout.spent_highlight(token, map.frame(frame).story, props).is_empty();
                let key = (mark, frame, props, token.is_mark(), is_filled);
                let found: [(u64, u32); 2] =
                    last.filter(|(last, _)| *last == key).map(|(_, looks)| looks).unwrap_or_else(|| {
                        both.map(|look| {
                            let styles = [
                                look.style.and_then(|it| details.styles.get(it as usize)),
                                of_table,
                                details.styles.last(),
                            ];
                            let [style, table, defaults] =
                                styles.map(|layers| Some(layers?[usize::from(!token.is_mark())]));
                            let layers = [details.of_props(map.frame(frame).story, props), style, table, defaults];
                            *digests.entry((layers, is_filled)).or_insert_with(|| {
                                let mut all = details.resolved(layers.into_iter().flatten());
                                all.retain(|path, value| supplied.get(path) != Some(value));
                                all.retain(|path, _| !is_filled || *path != "highlight.val");
                                let language = number(all.remove(LANGUAGE));
                                (digest(all), language)
                            })
                        })
                    });
                looks.set(at, found.map(|it| it.0));
                languages.set(at, found[0].1);
                last = Some((key, found));
            }
        }
        let styles = map.styles.iter().map(|it| first.details.namer.style(it).to_lowercase()).collect();
        Self { layout, chars, formats, joined_formats, looks, languages, language, styles, tracks }
    }

    /// Where a character leads, which is empty outside a link, and the digest of a long address.
    pub fn link(&self, at: usize) -> (&'a str, u64) {
        let (map, token) = (self.layout.map, &self.layout.tokens[self.layout.token_at(at as u32)]);
        let link = self
            .layout
            .wrappers(token)
            .find_map(|it| Some((map.addresses.get(&it)?, map.details.long_addresses.get(&it))));
        link.map_or(("", 0), |(address, long)| (address, long.copied().unwrap_or(0)))
    }

    pub fn cell_box(&self, cell: &Flow) -> Option<&'a CellBox> {
        let (map, frame) = (self.layout.map, self.layout.map.frame(cell.frame));
        map.details.boxes.get(&(frame.story, frame.open.start))
    }

    pub fn format(&self, at: usize) -> (u8, u64) {
        (self.formats[at], self.looks[at][0])
    }

    pub fn ends_section(&self, at: usize) -> bool {
        let line = self.line_at(at);
        self.chars[at] == '\n'
            && self.layout.tokens[line.tokens.end - 1].kind == Kind::Own
            && !self.layout.mark(line).section.is_empty()
    }

    /// Those of the body in order, each with the offset after it. A deleted break ends none.
    pub fn sections(&self) -> Vec<(usize, &'a Section)> {
        let (map, body) = (self.layout.map, &self.layout.flows[0].lines);
        let section = |line: &Line| {
            let (mark, own) = (self.layout.tokens[line.tokens.end - 1], self.layout.mark(line).section);
            let ends = self.ends_section(mark.at as usize)
                && line.cell.is_none()
                && self.track(mark.at as usize).deleted.is_none();
            Some((mark.at as usize + 1, map.details.sections.get(&own.start).filter(|_| ends)?))
        };
        let last =
            map.details.sections.range(map.frame(0).close.start..).next().map(|(_, it)| (self.chars_of(body).end, it));
        self.layout.lines[body.clone()].iter().filter_map(section).chain(last).collect()
    }

    pub fn track(&self, at: usize) -> Track {
        self.tracks[at]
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
        let floats = |it: &Showing| match it.object.kind {
            Other => it.object.shown.is_empty(),
            kind => matches!(kind, Image | TextBox | PageBreak | NoteNumber),
        };
        self.chars[at] == OBJECT && self.object(at).is_none_or(floats)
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
    pub fn letters(&self, chars: Range<usize>) -> String {
        let kept = chars.filter(|&at| self.track(at).deleted.is_none()).map(|at| self.chars[at]);
        kept.filter(|&c| !c.is_whitespace() && c != OBJECT).collect()
    }

    /// A flow's rows, each with its words and the line above its table, which tells one empty row from another.
    /// Those among the `moved` characters are left out.
    pub fn rows<'f>(&self, flow: &'f Flow, moved: &FxHashSet<usize>) -> (Vec<&'f Row>, Vec<Candidate>) {
        let mut above = 0..0;
        let rows = flow.blocks.iter().flat_map(|block| {
            let rows = match block {
                Block::Line(line) => {
                    above = self.chars_of(&(*line..line + 1));
                    &[][..]
                }
                Block::Table(table) if moved.contains(&self.chars_of(&table.lines).start) => &[][..],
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
}
