//! What they moved is deleted and inserted, and keeps its source. So its notes, images, cells and bookmarks go along.

use std::hash::Hash;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::changes::kind;
use super::side::Side;
use super::{Comparer, Insertion, words};
use crate::layout::{Block, Flow};
use crate::map::{FrameIx, ObjectKind};
use crate::{OBJECT, Source, rising};

/// Among more changed lines on each side, only those that are equal are found.
const MOST_COMPARED: usize = 300;
/// How alike two lines must be to count as one that was moved and edited, of 1,000.
pub const ALIKE: usize = 600;

/// The pairs whose key each side has once, in the order of the new ones.
fn unique<K: Hash + Eq, T: Clone>(old: &[(K, T)], new: &[(K, T)]) -> Vec<[T; 2]> {
    let mut found = FxHashMap::<_, [Vec<&T>; 2]>::default();
    for (side, all) in [old, new].into_iter().enumerate() {
        all.iter().for_each(|(key, thing)| found.entry(key).or_default()[side].push(thing));
    }
    let pair = |(key, _): &(K, T)| match found[key].each_ref().map(|all| &all[..]) {
        [&[old], &[new]] => Some([old.clone(), new.clone()]),
        _ => None,
    };
    new.iter().filter_map(pair).collect()
}

/// What tells an object from others: its kind, its pictures, and its target, its note's words or its own.
type ObjectKey = (ObjectKind, u32, String);

impl Side<'_> {
    /// Those of the body, with their offsets.
    fn objects(&self) -> Vec<(ObjectKey, usize)> {
        let notes = FxHashMap::from_iter(self.notes().map(|(at, note)| (at, self.letters(self.chars_of(&note.lines)))));
        let body = self.showing(self.chars_of(&self.layout.flows[0].lines)).filter(|&at| self.chars[at] == OBJECT);
        Vec::from_iter(body.filter_map(|at| {
            let object = self.object(at)?.object;
            let words = object.reference.as_ref().map(|it| &it.target).or(notes.get(&at)).unwrap_or(&object.shown);
            Some(((object.kind, object.pictures, words.clone()), at))
        }))
    }

    /// The offsets among some that are not deleted.
    fn showing(&self, chars: Range<usize>) -> impl Iterator<Item = usize> {
        chars.filter(|&at| self.track(at).deleted.is_none())
    }
}

impl Comparer<'_> {
    /// The characters of each table that stands elsewhere among a flow's paragraphs, and is otherwise the same.
    pub(super) fn moved_tables(&self, base: &Flow, file: &Flow) -> Vec<[Range<usize>; 2]> {
        if !base.blocks.iter().any(|block| matches!(block, Block::Table(_))) {
            return Vec::new();
        }
        let blocks = |side: &Side, flow: &Flow| {
            Vec::from_iter(flow.blocks.iter().filter_map(|block| {
                let (lines, cells) = match block {
                    Block::Line(line) => (*line..line + 1, Vec::new()),
                    Block::Table(table) => {
                        let cells = table.rows.iter().flat_map(|row| &row.cells);
                        (table.lines.clone(), cells.map(|cell| super::shape(side, cell)).collect())
                    }
                };
                let (chars, is_table) = (side.chars_of(&lines), !cells.is_empty());
                let text = String::from_iter(side.showing(chars.clone()).map(|at| side.chars[at]));
                (!text.trim().is_empty()).then_some(((text, cells), (chars, is_table)))
            }))
        };
        let pairs = unique(&blocks(self.base, base), &blocks(self.file, file));
        let weight =
            |new: &Range<usize>| if self.file.track(new.end - 1).inserted.is_some() { 1 } else { new.len() as u64 };
        let kept = rising::heaviest(&Vec::from_iter(pairs.iter().map(|[(old, _), (new, _)]| (old.start, weight(new)))));
        let moved = pairs
            .into_iter()
            .enumerate()
            .filter(|(index, [(_, is_table), _])| *is_table && kept.binary_search(index).is_err());
        moved.map(|(_, pair)| pair.map(|(chars, _)| chars)).collect()
    }

    /// The offset of the base before which a character of the file belongs.
    pub(super) fn spot(&self, at: usize, base: &Flow, file: &Flow) -> usize {
        let mut before = (self.file.chars_of(&file.lines).start..at).rev().filter(|&at| !self.file.floats(at));
        let place = before.find_map(|at| self.places[at]);
        place.map_or(self.base.chars_of(&base.lines).start, |place| place.map_or_else(|at| at, |own| own + 1))
    }

    fn add_twin(&mut self, ours: usize, theirs: usize) {
        let source = self.base.layout.state.at(ours as u32).map(|(_, source, _)| source);
        self.twins.extend(source.map(|source| (theirs, (ours, source))));
    }

    pub(super) fn move_to(&mut self, old: Range<usize>, new: Range<usize>, spot: usize, flow: FrameIx) {
        let by = self.file.track(new.end - 1).inserted;
        for (ours, from) in old.zip(self.file.showing(new)) {
            self.deleted.insert(ours, by);
            self.inserted.entry(spot).or_default().push(Insertion { from, by, flow, is_struck: false });
            self.places[from] = Some(Err(spot));
            self.add_twin(ours, from);
        }
        self.inserted.entry(spot).or_default().sort_by_key(|one| one.from);
    }

    /// Runs once the two bodies have been compared.
    pub(super) fn find_twins(&mut self) {
        self.part_marks();
        self.part_objects();
        let (mut gone, mut come) = (vec![false; self.base.chars.len()], vec![None; self.file.chars.len()]);
        self.deleted.keys().for_each(|&ours| gone[ours] = true);
        self.twins.values().for_each(|&(ours, _)| gone[ours] = false);
        let new = self.inserted.values().flatten().filter(|one| !one.is_struck && !self.twins.contains_key(&one.from));
        new.for_each(|one| come[one.from] = Some(one.flow));
        self.twin_lines(&mut gone, &come);
        self.twin_objects(&gone, &come);
    }

    /// All marks are alike to the comparison of words. So one may have been kept for a paragraph of another kind, which has
    /// none of its words.
    fn part_marks(&mut self) {
        let (base, file) = (self.base, self.file);
        for index in file.layout.flows[0].lines.clone() {
            let chars = file.chars_of(&(index..index + 1));
            let Some((from, Some(Ok(mark)))) = chars.clone().last().map(|at| (at, self.places[at])) else { continue };
            let (line, is_inner) = (base.line_at(mark), mark + 1 < base.layout.state.chars() as usize);
            let (flow, start) = (base.layout.flow_of(line), base.layout.tokens[line.tokens.start].at as usize);
            let mut letters = file.showing(chars).filter(|&at| file.chars[at].is_alphanumeric()).peekable();
            if (is_inner && base.line_at(mark + 1).path.contains(&flow) && !base.ends_section(mark))
                && kind(base, line) != kind(file, &file.layout.lines[index])
                && letters.peek().is_some()
                && letters.all(|at| !matches!(self.places[at], Some(Ok(own)) if (start..mark).contains(&own)))
            {
                self.part(mark, from);
            }
        }
    }

    /// So are all objects. Two that differ are parted if either stands elsewhere on the other side.
    fn part_objects(&mut self) {
        let [old, new] = [self.base, self.file].map(Side::objects);
        let keys = FxHashMap::from_iter(old.iter().map(|(key, at)| (*at, key)));
        let partner =
            |(key, at): &(ObjectKey, usize)| self.places[*at]?.ok().filter(|ours| keys.get(ours) == Some(&key));
        let paired = FxHashSet::from_iter(new.iter().filter_map(partner));
        let old_keys = FxHashSet::from_iter(old.iter().filter(|it| !paired.contains(&it.1)).map(|it| &it.0));
        let new_keys = FxHashSet::from_iter(new.iter().filter(|it| partner(it).is_none()).map(|it| &it.0));
        for (key, theirs) in new.iter().filter(|(_, at)| !self.file.floats(*at)) {
            if let Some(Ok(ours)) = self.places[*theirs]
                && keys.get(&ours).is_some_and(|&own| own != key && (old_keys.contains(key) || new_keys.contains(own)))
            {
                self.part(ours, *theirs);
            }
        }
    }

    /// Makes a deletion and an insertion of a character that was kept. They are by the author of the edit before them.
    fn part(&mut self, ours: usize, from: usize) {
        let by = self.inserted.get(&ours).and_then(|all| all.last()).map(|it| it.by);
        let by = by.or_else(|| self.deleted.get(&ours.wrapping_sub(1)).copied()).flatten();
        let flow = self.base.layout.flow_of(self.base.line_at(ours));
        self.deleted.insert(ours, by);
        self.inserted.entry(ours).or_default().push(Insertion { from, by, flow, is_struck: false });
        self.places[from] = Some(Err(ours));
    }

    fn twin_lines(&mut self, gone: &mut [bool], come: &[Option<FrameIx>]) {
        let (base, file) = (self.base, self.file);
        let changed = |side: &Side, is_changed: &dyn Fn(&usize) -> bool| {
            let lines = side.layout.flows[0].lines.clone().map(|line| side.chars_of(&(line..line + 1)));
            Vec::from_iter(lines.filter(|chars| chars.clone().any(|at| is_changed(&at) && side.chars[at] != '\n')).map(
                |chars| {
                    let offsets = Vec::from_iter(side.showing(chars.clone()));
                    (Vec::from_iter(offsets.iter().map(|&at| side.chars[at])), offsets, side.bag(chars, &[]))
                },
            ))
        };
        let (old, new) = (changed(base, &|at| gone[*at]), changed(file, &|at| come[*at].is_some()));
        let mut equal = FxHashMap::<_, Vec<_>>::default();
        old.iter().rev().for_each(|line| equal.entry(&line.0).or_default().push(line));
        let mut pairs = Vec::from_iter(new.iter().map(|line| (equal.get_mut(&line.0).and_then(Vec::pop), line)));
        pairs.sort_by_key(|(same, _)| same.is_none());
        for (same, (text, offsets, bag)) in pairs {
            let others = old.iter().take_while(|_| old.len().min(new.len()) <= MOST_COMPARED);
            let nearest = || others.max_by_key(|it| it.2.likeness(bag)).filter(|it| it.2.likeness(bag) >= ALIKE);
            let Some((own_text, own_offsets, _)) = same.or_else(nearest) else { continue };
            let (ends, mut done) = ([own_text.len(), text.len()].map(|end| end..end), [0, 0]);
            for [before, after] in words::hunks(own_text, text).into_iter().chain([ends]) {
                for (&ours, &theirs) in own_offsets[done[0]..before.start].iter().zip(&offsets[done[1]..]) {
                    let Some(flow) = come[theirs] else { continue };
                    let line = base.line_at(ours);
                    if base.chars[ours] == '\n' {
                        // A mark of the file's own would take its section or its cell along.
                        let like = Source::Like(base.layout.mark(line).atoms.end - 1);
                        self.twins.extend(
                            (base.layout.flow_of(line) == flow && same.is_some()).then_some((theirs, (ours, like))),
                        );
                    } else if std::mem::take(&mut gone[ours]) {
                        self.add_twin(ours, theirs);
                    }
                }
                done = [before.end, after.end];
            }
        }
    }

    /// Finds the objects that have moved without their line, and takes images and boxes to the paragraphs that they are in now.
    fn twin_objects(&mut self, gone: &[bool], come: &[Option<FrameIx>]) {
        let (base, file) = (self.base, self.file);
        let (mut left, strays) = (FxHashMap::<_, Vec<_>>::default(), FxHashSet::from_iter(self.strays.clone()));
        base.objects()
            .into_iter()
            .rev()
            .filter(|it| gone[it.1])
            .for_each(|(key, at)| left.entry(key).or_default().push(at));
        for (key, theirs) in file.objects() {
            let is_new = come[theirs].is_some();
            let partner = match self.places[theirs] {
                _ if self.twins.contains_key(&theirs) => None,
                // It stays with what stands before it, so a long row of images is not searched for each.
                Some(Ok(ours @ 1..)) if self.places[..theirs].last() == Some(&Some(Ok(ours - 1))) => None,
                Some(Ok(ours)) => matches!(key.0, ObjectKind::Image | ObjectKind::TextBox).then_some(ours),
                _ => left.get_mut(&key).filter(|_| is_new || strays.contains(&theirs)).and_then(Vec::pop),
            };
            let Some(ours) = partner else { continue };
            if is_new {
                self.add_twin(ours, theirs);
                continue;
            }
            let spot = self.spot(theirs, &base.layout.flows[0], &file.layout.flows[0]);
            let between = spot.min(ours)..spot.max(ours);
            let mut kept = between.filter(|at| !self.deleted.contains_key(at)).map(|at| base.chars[at]);
            if gone[ours] || kept.clone().any(char::is_alphanumeric) && kept.any(|c| c == '\n') {
                let flow = base.layout.flow_of(base.line_at(spot.min(base.chars.len() - 1)));
                self.move_to(ours..ours + 1, theirs..theirs + 1, spot, flow);
            }
        }
    }
}
