//! Puts what the comparison has found for each character together as edits, and lists the rest.

use std::mem::take;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::remainder::Outcome;
use super::runs::Runs;
use super::side::Side;
use super::{Change, Comparer, Insertion, NotApplied, Reply, Unapplied};
use crate::layout::Line;
use crate::map::{Atom, HIDDEN, ObjectKind};
use crate::{Layout, OBJECT, Opened, Source, State, Thread};

/// How many lines away a new paragraph looks for one of its own kind to copy.
const REACH: usize = 200;

struct Edit {
    gone: Range<usize>,
    come: Vec<Insertion>,
    struck: Vec<Insertion>,
    by: Option<u32>,
}

/// What makes two paragraphs of different files alike: their style's name, and their level and the pattern of its number.
pub fn kind<'a>(side: &Side<'a>, line: &Line) -> (String, Option<(u8, &'a str)>) {
    let (map, look) = (side.layout.map, line.look);
    let style = look.style.map(|style| side.styles[style as usize].clone()).unwrap_or_default();
    let level = look.list.and_then(|(list, level)| Some((level, &map.level(list, level.into())?.format[..])));
    // LibreOffice has names of its own for the plain style.
    let is_plain = matches!(&style[..], "normal" | "lo-normal" | "standard");
    (if is_plain { String::new() } else { style }, level.filter(|(_, format)| *format != "none"))
}

/// What a character is inserted as. Of a new object only the words of a field or a symbol can be.
fn spell(side: &Side, at: usize) -> String {
    match side.object(at) {
        Some(it) if crate::read::is_stand_in(it.shown()) => String::new(),
        Some(it) if matches!(it.object.kind, ObjectKind::Field | ObjectKind::Symbol) => it.shown().to_owned(),
        _ if let Some(symbol) = side.layout.symbol(side.layout.token_at(at as u32)) => symbol.to_owned(),
        _ => String::from_iter(Some(side.chars[at]).filter(|&c| c != OBJECT)),
    }
}

impl Comparer<'_> {
    pub(super) fn reply(mut self, returned: &Opened) -> Reply {
        let mut edits = self.edits();
        edits.retain(|edit| edit.by.is_some() || !self.is_from_saving(edit));
        let marks = (0..self.places.len()).filter(|&at| self.file.chars[at] == '\n');
        let marks = FxHashMap::from_iter(marks.filter_map(|at| Some((self.places[at]?.ok()?, at))));
        for index in 0..edits.len() {
            let next = edits.get(index + 1).map_or(usize::MAX, |next| next.gone.start);
            if let Some(&mark) = marks.get(&edits[index].gone.end).filter(|_| next > edits[index].gone.end) {
                self.make_whole_lines(&mut edits[index], mark);
            }
            let floor = index.checked_sub(1).map_or(0, |last| edits[last].gone.end);
            if let Some(&mark) =
                marks.get(&edits[index].gone.start.wrapping_sub(1)).filter(|_| floor < edits[index].gone.start)
            {
                self.keep_section(&mut edits[index], mark);
            }
        }
        let mut changes = Vec::from_iter(edits.iter().map(|edit| self.change(edit)));
        let ((result, landed), accepted) = (self.applied(&edits, &changes), returned.accepted());
        let mut replaced = Vec::from_iter(edits.iter().map(|edit| (edit.gone.end, edit.gone.start)));
        drop(edits);
        self.list_remainder(&Outcome {
            ours: &Side::new(self.base.layout.map, &result, Runs::default()),
            theirs: &Layout::new(&returned.map, &accepted),
            landed,
        });
        changes.retain(|change| change.delete > 0 || !change.insert.is_empty() || !change.struck.0.is_empty());

        let (end, mut last) = (self.base.layout.state.chars(), 0..0);
        replaced.dedup_by_key(|(end, _)| *end);
        // For each character of the file, those of the base that it stands for or beside.
        let mut spots = Vec::from_iter(self.places.iter().map(|place| {
            last = match *place {
                Some(Ok(at)) => at..at + 1,
                Some(Err(at)) => replaced.binary_search_by_key(&at, |it| it.0).map_or(at, |it| replaced[it].1)..at,
                None => last.end..last.end,
            };
            (last.start as u32).min(end)..(last.end as u32).min(end)
        }));
        self.not_applied.sort_by_key(|entry| entry.at);
        self.not_applied.iter_mut().for_each(|entry| entry.at = spots[entry.at as usize].start);
        self.not_applied.dedup_by(|next, last| {
            let is_one_table = (last.kind, next.kind, last.at) == (Unapplied::Table, Unapplied::Table, next.at);
            last.text.extend(["\n", &next.text].into_iter().filter(|_| is_one_table));
            is_one_table
        });
        self.not_applied.append(&mut self.not_deleted);
        self.not_applied.sort_by_key(|entry| entry.at);
        let mut offsets = 0..;
        spots.retain(|_| offsets.next().is_some_and(|at| self.file.track(at).deleted.is_none()));
        let place = |thread: &Thread| {
            let spot = |at: u32| spots.get(at as usize).cloned().unwrap_or(end..end);
            let start = spot(thread.range.start).start;
            Thread { range: start..spot(thread.range.end.saturating_sub(1)).end.max(start), ..thread.clone() }
        };
        Reply { changes, threads: returned.threads.iter().map(place).collect(), not_applied: self.not_applied }
    }

    /// The base with the changes, and where each character of the file is in that.
    fn applied(&self, edits: &[Edit], changes: &[Change]) -> (State, Vec<Option<u32>>) {
        let (base, mut result, mut done) = (self.base.layout.state, State::default(), 0);
        let (mut offsets, mut landed) = (vec![None; self.base.chars.len()], vec![None; self.file.chars.len()]);
        let mut keep = |result: &mut State, Range { mut start, end }: Range<u32>| {
            (start..end).zip(result.chars()..).for_each(|(old, new)| offsets[old as usize] = Some(new));
            while let Some((_, source, _)) = base.at(start).filter(|_| start < end) {
                let next = base.stretches[base.stretches.partition_point(|it| it.end <= start)].end.min(end);
                result.push(&String::from_iter(&self.base.chars[start as usize..next as usize]), None, source, None);
                start = next;
            }
        };
        let mut moved = Vec::new();
        for (edit, change) in edits.iter().zip(changes) {
            keep(&mut result, std::mem::replace(&mut done, change.at + change.delete)..change.at);
            let mut chars = change.insert.chars();
            for &(len, source) in &change.sources {
                result.push(&String::from_iter(chars.by_ref().take(len as usize)), None, source, None);
            }
            let mut at = result.chars() as usize;
            if edit.come.iter().any(|one| self.twins.contains_key(&one.from)) {
                moved.push(at as u32 - change.insert.chars().count() as u32..at as u32);
            }
            for one in edit.come.iter().rev() {
                let len = self.spelt(one.from).chars().count();
                at -= len;
                landed[one.from] = (len > 0).then_some(at as u32);
            }
        }
        keep(&mut result, done..base.chars());
        let mut kept = Vec::with_capacity(offsets.len());
        kept.extend((0..).zip(&offsets).filter_map(|(old, new)| Some((old, (*new)?))));
        let follow =
            |at: u32| kept[..kept.partition_point(|it: &(u32, u32)| it.0 < at)].last().map_or(0, |it| it.1 + 1);
        result.keeps_highlights = base.keeps_highlights;
        result.moved = base.moved.iter().map(|it| follow(it.start)..follow(it.end)).chain(moved).collect();
        // A line that they add behind a moved one is no part of that, and one that they add before it is not its first.
        let start = |at: u32| kept.get(kept.partition_point(|it| it.0 < at)).map_or(result.chars(), |it| it.1);
        result.relisting =
            base.relisting.iter().map(|(it, at_seams)| (start(it.start)..follow(it.end), *at_seams)).collect();
        for (landed, place) in landed.iter_mut().zip(&self.places) {
            *landed = landed.or_else(|| offsets[(*place)?.ok()?]);
        }
        (result, landed)
    }

    /// What a character of the file is inserted as.
    fn spelt(&self, at: usize) -> String {
        if self.twins.contains_key(&at) { self.file.chars[at].into() } else { spell(self.file, at) }
    }

    /// Uses up `deleted` and `inserted`.
    fn edits(&mut self) -> Vec<Edit> {
        let mut deleted = take(&mut self.deleted).into_iter().map(|(at, by)| (at, true, by, None)).peekable();
        let inserted = take(&mut self.inserted).into_iter();
        let mut inserted =
            inserted.flat_map(|(at, all)| all.into_iter().map(move |one| (at, false, one.by, Some(one)))).peekable();
        let all = std::iter::from_fn(|| {
            inserted.next_if(|new| deleted.peek().is_none_or(|old| new.0 <= old.0)).or_else(|| deleted.next())
        });
        let mut edits = Vec::<Edit>::new();
        for (at, deletes, by, insertion) in all {
            let by = by.map(|by| self.names[by as usize]);
            let is_struck = insertion.is_some_and(|it| it.is_struck);
            if edits
                .last()
                .is_none_or(|last| (last.gone.end, last.by) != (at, by) || is_struck && !last.gone.is_empty())
            {
                edits.push(Edit { gone: at..at, come: Vec::new(), struck: Vec::new(), by });
            }
            let edit = edits.last_mut().expect("one has been added");
            edit.gone.end += usize::from(deletes);
            if is_struck { edit.struck.extend(insertion) } else { edit.come.extend(insertion) }
        }
        edits
    }

    /// Whether a difference is only another editor's way to write the same.
    fn is_from_saving(&mut self, Edit { gone, come, .. }: &Edit) -> bool {
        let (base, file) = (self.base, self.file);
        // Blank lines come and go around tables, sections and page breaks.
        let is_blank = |side: &Side, at: usize| {
            let line = side.line_at(at);
            let mut tokens = side.layout.tokens[line.tokens.clone()].iter().take(20 * REACH);
            side.chars[at].is_whitespace()
                && line.number.is_none()
                && tokens.all(|it| {
                    it.ch.is_whitespace() || side.floats(it.at as usize) || side.track(it.at as usize).deleted.is_some()
                })
        };
        if gone.clone().all(|at| is_blank(base, at)) && come.iter().all(|one| is_blank(file, one.from)) {
            return true;
        }
        if come.iter().any(|one| self.twins.contains_key(&one.from)) {
            return false;
        }
        // One that does not know a field or a symbol saves its words.
        let old = String::from_iter(gone.clone().map(|at| spell(base, at)));
        if !come.is_empty() {
            return !old.is_empty() && old == String::from_iter(come.iter().map(|one| spell(file, one.from)));
        }
        // LibreOffice saves a framed paragraph, such as one with the page's number, as a text box.
        let has_field = gone.clone().any(|at| base.object(at).is_some_and(|it| it.object.kind == ObjectKind::Field));
        let letters = |words: &str| {
            String::from_iter(words.chars().filter(|c| !(c.is_whitespace() || has_field && c.is_numeric())))
        };
        let is_box =
            |it: &NotApplied| it.kind == Unapplied::Object(ObjectKind::TextBox) && letters(&it.text) == letters(&old);
        let found =
            self.not_applied.iter().take(REACH).position(is_box).filter(|_| has_field || !letters(&old).is_empty());
        found.map(|index| self.not_applied.remove(index)).is_some()
    }

    /// Word tracks a new last paragraph with the mark before it. That mark should stay with its own paragraph.
    /// `from` is the file's mark that follows the edit, and that the base has too.
    fn make_whole_lines(&mut self, edit: &mut Edit, from: usize) {
        let (base, file, end) = (self.base, self.file, edit.gone.end);
        if end >= base.layout.state.chars() as usize
            || !edit.struck.is_empty()
            || base.ends_section(end) && file.ends_section(from)
        {
            return;
        }
        match edit.come[..] {
            [] if base.chars[edit.gone.start] == '\n' => {
                self.places[from] = Some(Ok(edit.gone.start));
                edit.gone = edit.gone.start + 1..end + 1;
            }
            [first, .., last] if edit.gone.is_empty() && file.chars[first.from] == '\n' => {
                self.places.swap(first.from, from);
                edit.come.remove(0);
                edit.come.push(Insertion { from, ..last });
                edit.gone = end + 1..end + 1;
            }
            _ => {}
        }
    }

    /// Where whole lines come or go at a section's end, its break stays last if it has in the file. `from` is the file's mark
    /// before the edit.
    fn keep_section(&mut self, edit: &mut Edit, from: usize) {
        let (base, file, Range { start, end }) = (self.base, self.file, edit.gone.clone());
        if !edit.struck.is_empty()
            || self.places[from] != Some(Ok(start - 1))
            || base.ends_section(start - 1) == file.ends_section(from)
        {
            return;
        }
        match edit.come[..] {
            [] if file.ends_section(from) && base.ends_section(end - 1) => self.places[from] = Some(Ok(end - 1)),
            [.., last] if start == end && !file.ends_section(from) && file.ends_section(last.from) => {
                self.places.swap(from, last.from);
                edit.come.pop();
                edit.come.insert(0, Insertion { from, ..last });
            }
            _ => return,
        }
        edit.gone = start - 1..end - 1;
    }

    fn change(&mut self, Edit { gone, come, struck, by }: &Edit) -> Change {
        let [at, end] = [gone.start, gone.end].map(|at| (at as u32).min(self.base.layout.state.chars()));
        let struck = if struck.is_empty() { Default::default() } else { self.written(gone, struck) };
        let (insert, sources) = self.written(gone, come);
        Change { at, delete: end - at, insert, sources, by: *by, struck }
    }

    /// Some characters of the file as they are put in place of `gone`, and their sources.
    fn written(&mut self, gone: &Range<usize>, come: &[Insertion]) -> (String, Vec<(u32, Source)>) {
        let (base, file, end) = (self.base, self.file, self.base.layout.state.chars());
        let (mut insert, mut sources) = (String::new(), Vec::<(u32, Source)>::new());
        let mut add = |words: &str, source: Source| {
            insert.push_str(words);
            match sources.last_mut().filter(|last| last.1.after(last.0) == source) {
                Some(last) => last.0 += words.chars().count() as u32,
                None => sources.extend((!words.is_empty()).then(|| (words.chars().count() as u32, source))),
            }
        };
        if gone.start > end as usize {
            add("\n", Source::Like(base.layout.tokens[base.layout.tokens.len() - 1].atom));
        }
        for (index, line) in come.split_inclusive(|it| file.chars[it.from] == '\n').enumerate() {
            let last = line[line.len() - 1];
            let is_whole = file.chars[last.from] == '\n'
                && (index > 0 || base.chars[..gone.start].last().is_none_or(|&c| c == '\n'));
            let model = self.model(gone.start, last);
            for alike in line.chunk_by(|a, b| file.format(a.from) == file.format(b.from) && file.chars[b.from] != '\n')
            {
                let from = alike[0].from;
                let source = match model {
                    Err(atom) => Source::Like(atom),
                    Ok(model) if file.chars[from] == '\n' => Source::Like(base.layout.mark(model).atoms.end - 1),
                    Ok(model) if is_whole && (index > 0 || gone.is_empty()) => self.look(from, model, None),
                    Ok(_) => self.look(from, base.line_at(gone.start.min(base.chars.len() - 1)), Some(gone)),
                };
                alike
                    .iter()
                    .for_each(|one| add(&self.spelt(one.from), self.twins.get(&one.from).map_or(source, |it| it.1)));
            }
        }
        come.iter().for_each(|one| self.refuse_object(one.from));
        (insert, sources)
    }

    /// The base's line near `at` that is most like that of an insertion. If its flow has none, an atom of that.
    fn model(&self, at: usize, Insertion { from, flow, .. }: Insertion) -> Result<&Line, Atom> {
        let (layout, wanted) = (&self.base.layout, kind(self.file, self.file.line_at(from)));
        let own = layout.line_index(layout.token_at(at as u32));
        let near =
            (0..REACH).flat_map(|by| [own + by, own.wrapping_sub(by + 1)]).filter_map(|line| layout.lines.get(line));
        let mut near = near.filter(|line| layout.flow_of(line) == flow).peekable();
        let nearest = near.peek().copied();
        let looks = |side: &Side, line: &Line| {
            let look = line.look;
            (side.looks[side.layout.tokens[line.tokens.end - 1].at as usize][0], look.indent, look.first_line)
        };
        let mut alike = near.filter(|line| line.tokens.len() > 1 && kind(self.base, line) == wanted).peekable();
        let (first, exactly) = (alike.peek().copied(), looks(self.file, self.file.line_at(from)));
        let list = |line: &Line| line.look.list;
        let alike =
            alike.find(|line| looks(self.base, line) == exactly && Some(list(line)) == first.map(list)).or(first);
        alike.or(nearest).ok_or(layout.map.frame(flow).atoms.end.saturating_sub(1))
    }

    /// A character in or near a line that has the format of one of the file's: at best that which it replaces or follows.
    fn look(&self, from: usize, line: &Line, gone: Option<&Range<usize>>) -> Source {
        let (layout, own) = (&self.base.layout, &self.base.layout.tokens[line.tokens.clone()]);
        let before = gone.map_or(0, |gone| {
            own.partition_point(|it| (it.at as usize) < gone.start).saturating_sub(gone.is_empty().into())
        });
        let own = line.tokens.start + before.min(own.len() - 1);
        let near = (0..10 * REACH).flat_map(|by| [own.wrapping_sub(by), own + by + 1]).take(2 * layout.tokens.len());
        let mut near = near.filter(|&index| {
            layout.tokens.get(index).is_some_and(|it| {
                self.base.formats[it.at as usize] == self.file.formats[from] & !HIDDEN
                    && (!it.is_mark() || line.tokens.len() == 1 && index == own)
            })
        });
        let has_look = |&index: &usize| {
            self.base.looks[layout.tokens[index].at as usize][0] == self.file.looks[from][0]
                && layout.mark(layout.line_of(index)).look.style == line.look.style
        };
        let found =
            near.clone().find(has_look).or_else(|| near.find(|index| line.tokens.contains(index))).unwrap_or(own);
        let (replaces, atom) = (found == own && gone.is_some_and(|gone| !gone.is_empty()), layout.tokens[found].atom);
        if replaces { Source::Replacing(atom) } else { Source::Like(atom) }
    }
}
