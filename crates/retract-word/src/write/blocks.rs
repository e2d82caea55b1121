//! Writes a story's notes, tables and flows.

use rustc_hash::{FxHashMap, FxHashSet};

use super::anchors::Anchors;
use super::controls::OpenControl;
use super::redline::{NEW, OLD, Pair, Tracked, UNTRACKED, Unit, Versions};
use super::sheet::Sheet;
use crate::layout::{Flow, Kind, Row, Table};
use crate::map::{Atom, FrameIx, FrameKind, Part};
use crate::xml::{self, Bytes};
use crate::{Author, Map};

pub type Item<'a> = Pair<Unit<'a>>;

/// What the stories of one export share.
pub struct Job<'a> {
    pub map: &'a Map,
    pub versions: Versions<'a>,
    pub authors: &'a [Author],
    pub anchors: &'a Anchors<'a>,
    pub has_stale_contents: bool,
    /// The last ID that a tracked change was given.
    pub last_id: u32,
    /// The controls that have been written, and those that hold new or moved text.
    pub written: FxHashSet<FrameIx>,
    pub edited: FxHashSet<FrameIx>,
    /// The references to notes as they have been written. One that moved is in a redline twice, and its deleted copy,
    /// for which the flag is set, needs a note of its own.
    pub references: Vec<(Atom, bool)>,
}

pub struct Writer<'a, 'j> {
    pub job: &'j mut Job<'a>,
    pub sheet: Sheet<'a>,
    pub controls: Vec<OpenControl>,
}

/// The controls whose content is not what the file had.
pub fn edited_controls(versions: Versions) -> FxHashSet<FrameIx> {
    let (now, map) = (versions.0[NEW], versions.0[NEW].map);
    let has_stale = |frame: &FrameIx| matches!(&map.frame(*frame).kind, FrameKind::Control(it) if !it.stale.is_empty());
    let controls = Vec::from_iter((0..map.frames.len() as FrameIx).filter(has_stale));
    let tokens = if controls.is_empty() { &[] } else { &now.tokens[..] };
    let new = tokens.iter().filter(|it| matches!(it.kind, Kind::Like | Kind::Replacing) && !it.is_mark());
    let mut new = Vec::from_iter(new.map(|token| token.atom));
    new.sort_unstable();
    let is_intact = |atoms: &std::ops::Range<Atom>| {
        let own = now.own_token(atoms.start).and_then(|first| tokens[first..].get(..map.count_written(atoms)));
        own.is_some_and(|own| {
            own.iter().all(|it| it.kind == Kind::Own && atoms.contains(&it.atom)) && own.is_sorted_by_key(|it| it.atom)
        }) && new.get(new.partition_point(|&atom| atom < atoms.start)).is_none_or(|&next| next >= atoms.end)
    };
    controls.into_iter().filter(|&frame| !is_intact(&map.frame(frame).atoms)).collect()
}

/// The ID of the deleted copy of a moved note. Word keeps these in 16 bits, and counts its own from 0.
pub fn copy_id(map: &Map, reference: Atom) -> usize {
    16_000 + map.objects.partition_point(|object| object.atoms.start < reference)
}

impl<'a> Writer<'a, '_> {
    pub fn story(&mut self, root: FrameIx) {
        let (map, versions) = (self.job.map, self.job.versions);
        let mut flows = FxHashMap::<FrameIx, [Option<&Flow>; 2]>::default();
        for side in [OLD, NEW] {
            let all = &versions.0[side].flows;
            let own = all[all.partition_point(|flow| flow.frame < root)..].iter();
            for flow in own.take_while(|flow| map.frame(flow.frame).story == map.frame(root).story) {
                flows.entry(flow.frame).or_default()[side] = Some(flow);
            }
        }
        let FrameKind::Notes(separators) = &map.frame(root).kind else {
            return self.flow(root, Pair::new(flows[&root], 0));
        };
        self.open(root);
        separators.iter().for_each(|&separator| self.sheet.copy(map.frame(root).story, separator));
        let written = FxHashMap::from_iter(self.job.references.iter().copied().zip(0..));
        let mut notes = Vec::new();
        for (frame, sides) in flows {
            let FrameKind::Note(references) = &map.frame(frame).kind else { continue };
            let place = |is_copy| references.iter().find_map(|&atom| Some((*written.get(&(atom, is_copy))?, atom)));
            let (side, copy) = (if sides[NEW].is_some() { NEW } else { OLD }, place(true));
            let mut tokens = references.iter().filter_map(|&atom| versions.0[side].own_token(atom));
            let by = tokens.find_map(|token| versions.author(side, token..token + 1)).unwrap_or(0);
            notes.push((
                place(false),
                frame,
                false,
                Pair::new([sides[OLD].filter(|_| copy.is_none()), sides[NEW]], by),
            ));
            notes.extend(copy.map(|_| (copy, frame, true, Pair::new([sides[OLD], None], by))));
        }
        // LibreOffice finds a note by its place, and not by its ID.
        notes.sort_unstable_by_key(|&(place, frame, ..)| (place, frame));
        let is_endnote = map.stories[map.frame(root).story as usize].part == Part::Endnote;
        let tag = if is_endnote { "w:endnote" } else { "w:footnote" };
        for (place, frame, is_copy, flows) in notes {
            if let Some((_, reference)) = place.filter(|_| is_copy) {
                self.sheet.put(&format!("<{tag} w:id=\"{}\">", copy_id(map, reference)));
                self.blocks(frame, flows);
                self.sheet.put(&format!("</{tag}>"));
            } else {
                self.flow(frame, flows);
            }
        }
        self.close(root);
    }

    fn flow(&mut self, frame: FrameIx, flows: Pair<&'a Flow>) {
        self.open(frame);
        self.blocks(frame, flows);
        self.close(frame);
    }

    fn blocks(&mut self, frame: FrameIx, flows: Pair<&'a Flow>) {
        let (versions, mut items) = (self.job.versions, self.job.versions.merge(flows));
        let last_mark = self.settle_end(frame, flows, &mut items);
        let (mut wrappers, mut line) = (Vec::new(), Vec::new());
        for item in items {
            let Some((side, unit)) = item.latest() else { continue };
            match unit {
                Unit::Table(table) => {
                    let sides = item.sides.map(|it| if let Unit::Table(table) = it? { Some(table) } else { None });
                    self.wrap(&mut wrappers, &table.wrappers, UNTRACKED);
                    self.table(table.frame, Pair::new(sides, item.by));
                }
                _ if versions.token(side, unit).is_some_and(|token| token.is_mark()) => {
                    self.paragraph(&line, item, item.tracked(), &mut wrappers);
                    line.clear();
                }
                _ => line.push(item),
            }
        }
        if let Some(mark) = last_mark {
            self.paragraph(
                &line,
                mark,
                Pair::new(flows.sides, mark.by).inserted_by(flows.inserter()).tracked(),
                &mut wrappers,
            );
        }
        self.wrap(&mut wrappers, &[], UNTRACKED);
    }

    /// A flow ends with a paragraph whose mark cannot be tracked. Takes that from the end of each side, so that where a
    /// last paragraph comes or goes, the mark before it is the tracked one. A side that has none gets an empty paragraph.
    fn settle_end(&self, frame: FrameIx, flows: Pair<&Flow>, items: &mut [Item<'a>]) -> Option<Item<'a>> {
        let (map, versions) = (self.job.map, self.job.versions);
        let ends = [OLD, NEW].map(|side| items.iter().rposition(|item| item.sides[side].is_some()));
        let marks = [OLD, NEW].map(|side| Some(versions.token(side, items[ends[side]?].sides[side]?)));
        let is_body = frame == 0;
        let is_special = |mark: Option<&crate::layout::Token>| {
            mark.is_none_or(|mark| mark.kind == Kind::Own && !map.paragraph(mark.atom).section.is_empty())
        };
        // The body may end with a table, and a section's break must not pass to another mark.
        if is_body && marks.into_iter().flatten().any(is_special) {
            return None;
        }
        let by = items.last().map_or(flows.by, |last| last.by);
        // If they have inserted the base's last paragraphs, the mark before those is the one that they inserted.
        let mut kept = None;
        let ends_line = |(side, unit)| versions.token(side, unit).is_none_or(|token| token.is_mark());
        if let Some(inserter) = ends[OLD].and_then(|end| items[end].inserter()) {
            let is_mark = |unit| ends_line((OLD, unit));
            let before = items.iter_mut().rfind(|it| it.inserter().is_none() && it.sides[OLD].is_some_and(is_mark));
            if let Some(item) = before.filter(|it| matches!(it.sides[OLD], Some(Unit::Token(_)))) {
                *item = item.inserted_by(Some(inserter));
                kept = Some(*item);
            }
        }
        let take = |side: usize| {
            let (end, last) = (ends[side].filter(|_| marks[side].flatten().is_some())?, items.len() - 1);
            if items[end].only().is_none() {
                // Each mark from here on stands for the paragraph after it, and so takes that one's author.
                let mut next = by;
                for item in items[end..last].iter_mut().rev().filter(|it| it.latest().is_some_and(ends_line)) {
                    std::mem::swap(&mut item.by, &mut next);
                }
            }
            items[end].sides[side].take()
        };
        let [old, new] = [OLD, NEW].map(take);
        Some(kept.map_or(Pair::new([old, new], by), |kept: Item| {
            Pair::new([kept.sides[OLD], new], by).inserted_by(kept.inserter())
        }))
    }

    fn table(&mut self, frame: FrameIx, tables: Pair<&'a Table>) {
        self.open(frame);
        let mut wrappers = Vec::new();
        for rows in self.job.versions.merge_rows(tables) {
            let (_, row) = rows.latest().expect("one side has it");
            self.wrap(&mut wrappers, &self.wrappers_of(row.frame), UNTRACKED);
            self.row(row, rows);
        }
        self.wrap(&mut wrappers, &[], UNTRACKED);
        self.close(frame);
    }

    fn row(&mut self, row: &Row, rows: Pair<&'a Row>) {
        let frame = self.job.map.frame(row.frame);
        self.open(row.frame);
        if let FrameKind::Row { props, .. } = frame.kind
            && (props.is_some() || rows.tracked() != UNTRACKED)
        {
            self.sheet.put("<w:trPr>");
            self.sheet.copy(frame.story, props.unwrap_or_default());
            self.track(rows.tracked(), "/>");
            self.sheet.put("</w:trPr>");
        }
        let mut wrappers = Vec::new();
        for (index, cell) in row.cells.iter().enumerate() {
            self.wrap(&mut wrappers, &self.wrappers_of(cell.frame), UNTRACKED);
            let sides = rows.sides.map(|row| row?.cells.get(index));
            self.cell(cell.frame, Pair::new(sides, rows.by).inserted_by(rows.inserter()));
        }
        self.wrap(&mut wrappers, &[], UNTRACKED);
        self.close(row.frame);
    }

    /// One that no longer continues its merge begins a new one.
    fn cell(&mut self, index: FrameIx, cells: Pair<&'a Flow>) {
        let (map, frame) = (self.job.map, self.job.map.frame(index));
        let [old, new] =
            [OLD, NEW].map(|side| cells.sides[side].or(cells.sides[1 - side]).is_some_and(|it| it.is_covered));
        let Some(&[props, merge]) = map.details.merge_props.get(&index).filter(|_| !(old && new)) else {
            return self.flow(index, cells);
        };
        let write_props = |sheet: &mut Sheet, start: u32, is_covered: bool| {
            sheet.copy(frame.story, Bytes::between(start, merge.start));
            sheet.put(if is_covered { "<w:vMerge/>" } else { "<w:vMerge w:val=\"restart\"/>" });
            sheet.copy(frame.story, Bytes::between(merge.end(), props.end()));
        };
        write_props(&mut self.sheet, frame.open.start, new);
        if old != new {
            self.signed("<w:tcPrChange", cells.by, ">");
            self.sheet.put("<w:tcPr>");
            write_props(&mut self.sheet, props.start, old);
            self.sheet.put("</w:tcPr></w:tcPrChange>");
        }
        self.sheet.copy(frame.story, Bytes::between(props.end(), frame.open.end()));
        self.blocks(index, cells);
        self.close(index);
    }

    fn wrappers_of(&self, frame: FrameIx) -> Vec<FrameIx> {
        let map = self.job.map;
        let mut wrappers = Vec::from_iter(map.around(frame).skip(1).take_while(|&it| map.frame(it).kind.is_wrapper()));
        wrappers.reverse();
        wrappers
    }

    /// Closes and opens wrappers until just those that are `wanted` are `open`. `change` says if they are tracked.
    pub fn wrap(&mut self, open: &mut Vec<Wrapper>, wanted: &[FrameIx], change: Tracked) {
        let kept = open.iter().zip(wanted).take_while(|((open, _), wanted)| open == *wanted).count();
        for (frame, change) in open.drain(kept..).rev() {
            match self.job.map.frame(frame).kind {
                FrameKind::LinkField(_) => self.link_field(None, change),
                FrameKind::Control(_) => self.close_control(frame),
                _ => self.close(frame),
            }
        }
        for &frame in &wanted[kept..] {
            match &self.job.map.frame(frame).kind {
                FrameKind::LinkField(code) => self.link_field(Some(code), change),
                FrameKind::Control(_) => self.open_control(frame),
                _ => self.open(frame),
            }
            open.push((frame, change));
        }
    }

    pub fn open(&mut self, index: FrameIx) {
        let (frame, mut holes) = (self.job.map.frame(index), Vec::new());
        if let FrameKind::Control(control) = &frame.kind {
            let is_repeated = !self.job.written.insert(index);
            holes.extend(is_repeated.then_some(control.id));
            holes.extend(control.stale.iter().filter(|_| self.job.edited.contains(&index)));
        }
        self.sheet.copy_without(frame.story, frame.open, &mut holes);
        if frame.hollow.is_some() {
            self.sheet.out.remove(self.sheet.out.len() - "/>".len());
        }
    }

    pub fn close(&mut self, index: FrameIx) {
        let frame = self.job.map.frame(index);
        self.sheet.out.extend(frame.hollow.iter().flat_map(|name| ["</", name, ">"]));
        self.sheet.copy(frame.story, frame.close);
    }

    /// Writes the tags that start a tracked insertion and a deletion within it, each up to its `end`.
    pub fn track(&mut self, [deleter, inserter]: Tracked, end: &str) {
        inserter.into_iter().for_each(|by| self.signed("<w:ins", by, end));
        deleter.into_iter().for_each(|by| self.signed("<w:del", by, end));
    }

    pub fn end_tracking(&mut self, tracked: Tracked) {
        tracked
            .iter()
            .zip(["</w:del>", "</w:ins>"])
            .filter(|(by, _)| by.is_some())
            .for_each(|(_, it)| self.sheet.put(it));
    }

    pub fn signed(&mut self, tag: &str, by: u32, end: &str) {
        self.job.last_id += 1;
        self.sheet.put(&format!("{tag} w:id=\"{}\"", self.job.last_id));
        let unknown = Author { name: "Author".to_owned(), time_ms: None };
        self.sheet.out += &self.job.authors.get(by as usize).unwrap_or(&unknown).attributes(self.sheet.w);
        self.sheet.out.push_str(end);
    }

    /// Writes the runs that begin a link with this code, or those that end one.
    fn link_field(&mut self, code: Option<&str>, change: Tracked) {
        self.track(change, ">");
        let sign = |kind| format!("<w:r><w:fldChar w:fldCharType=\"{kind}\"/></w:r>");
        if let Some(code) = code {
            self.sheet.put(&(sign("begin") + "<w:r>"));
            self.code(code, change[OLD].is_some());
            self.sheet.put("</w:r>");
        }
        self.sheet.put(&sign(if code.is_some() { "separate" } else { "end" }));
        self.end_tracking(change);
    }

    pub fn code(&mut self, code: &str, is_deleted: bool) {
        if self.sheet.is_overfull() {
            return;
        }
        let tag = if is_deleted { "w:delInstrText" } else { "w:instrText" };
        self.sheet.put(&format!("<{tag} xml:space=\"preserve\">"));
        self.sheet.out += &xml::escaped(code);
        self.sheet.put(&format!("</{tag}>"));
    }
}

/// A wrapper that is open, and how it is tracked.
pub type Wrapper = (FrameIx, Tracked);
