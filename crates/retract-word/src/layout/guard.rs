//! Refuses the edits that a file has no way to say, or that it forbids.

use std::ops::Range;

use super::{Kind, Layout, Line, Showing, tokens};
use crate::map::{FrameIx, FrameKind, Mark};
use crate::{Map, OBJECT};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadOnly {
    #[error("this would join lines across the edge of a table's cell, a note, a header or a footer")]
    Edge,
    #[error("this text is in a locked content control")]
    Locked,
    #[error("a reference to a note cannot leave the body")]
    Note,
}

/// Characters that are alike to the guard.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Class {
    flow: FrameIx,
    lock: Option<FrameIx>,
    /// The lock is around the whole paragraph.
    is_line_locked: bool,
    is_mark: bool,
    is_reference: bool,
}

type Stretch = (usize, Class);

/// Follows the steps of one edit, each of which sees the text as those before it left it. Offsets
/// past the end count as the end.
pub struct Guard {
    /// Two stacks, whose tops meet at the offset `at`.
    before: Vec<Stretch>,
    at: usize,
    after: Vec<Stretch>,
    /// The flows below this are the body's.
    body_frames: FrameIx,
    in_utf16: bool,
}

impl Layout<'_> {
    /// How many references to notes it leaves out, because they stand outside the body.
    pub fn stray_references(&self) -> usize {
        let (_, all) = tokens::of(self.map, self.state, &Default::default(), &[]);
        let references = |objects: &[Showing]| objects.iter().filter(|it| it.object.kind.is_note()).count();
        references(&all) - references(&self.objects)
    }

    /// The characters among some tokens of a line that each locked control holds.
    pub(super) fn locks(&self, line: &Line, tokens: Range<usize>) -> Vec<(Range<u32>, FrameIx)> {
        let is_locked =
            |&frame: &FrameIx| matches!(&self.map.frame(frame).kind, FrameKind::Control(it) if it.is_locked);
        let (whole, mut locks) = (line.path.iter().copied().find(is_locked), Vec::<(Range<u32>, FrameIx)>::new());
        for token in self.tokens[tokens].iter().take_while(|_| self.has_locks) {
            let own = || {
                self.map
                    .inline_frames(token.atom)
                    .find(is_locked)
                    .filter(|_| token.kind != Kind::Beside && !token.is_mark())
            };
            match (whole.or_else(own), locks.last_mut()) {
                (Some(frame), Some((chars, last))) if frame == *last && chars.end >= token.at => {
                    chars.end = token.at + 1
                }
                (lock, _) => locks.extend(lock.map(|frame| (token.at..token.at + 1, frame))),
            }
        }
        locks
    }

    /// Its offsets count characters, unless they are `in_utf16`.
    pub fn guard(&self, in_utf16: bool) -> Guard {
        let (map, body_frames) = (self.map, self.map.frames.partition_point(|frame| frame.story == 0) as FrameIx);
        let mut guard = Guard { before: Vec::new(), at: 0, after: Vec::new(), body_frames, in_utf16 };
        let mut done = 0;
        for line in &self.lines {
            let (flow, locks) = (self.flow_of(line), self.locks(line, line.tokens.clone()));
            let is_line_locked =
                locks.last().is_some_and(|(chars, _)| chars.contains(&self.tokens[line.tokens.end - 1].at));
            let mut locks = locks.iter().peekable();
            for token in &self.tokens[line.tokens.clone()] {
                while locks.next_if(|(chars, _)| chars.end <= token.at).is_some() {}
                let lock = locks.peek().filter(|(chars, _)| chars.start <= token.at).map(|(_, frame)| *frame);
                let chars = (token.at + 1).min(self.state.chars()) - done;
                done += chars;
                let len = chars as usize + usize::from(in_utf16 && chars > 0 && token.ch.len_utf16() > 1);
                let object = (token.ch == OBJECT).then(|| map.object(token.atom)).flatten();
                let is_reference = object.is_some_and(|it| it.kind.is_note());
                let is_mark = token.is_mark();
                guard.push((len, Class { flow, lock, is_line_locked, is_mark, is_reference }));
            }
        }
        guard
    }
}

impl Map {
    /// The offsets in the first text of the last line end of each cell, note, header and footer.
    pub fn flow_ends(&self) -> Vec<u32> {
        let flow = |mark: &Mark| self.around(mark.frame).find(|&it| self.frame(it).kind.is_flow());
        self.line_ends(|mark| flow(mark).is_some_and(|it| it != 0 && self.frame(it).atoms.end == mark.atoms.end))
    }

    /// The same for those that hold a section's break.
    pub fn section_ends(&self) -> Vec<u32> {
        self.line_ends(|mark| !mark.section.is_empty())
    }

    /// Each line end, with a number that paragraphs of one look in one frame share.
    pub fn looks(&self) -> Vec<(u32, u32)> {
        let mut firsts = rustc_hash::FxHashMap::default();
        let ends = self.paragraphs.iter().filter_map(|mark| Some((self.end_of(mark)?, (mark.look, mark.frame))));
        ends.map(|(at, look)| (at, *firsts.entry(look).or_insert(at))).collect()
    }

    /// The end of each heading and each item of a list, with its level.
    pub fn ranks(&self) -> Vec<(u32, retract_prose::Rank)> {
        use retract_prose::Rank;
        let rank = |Mark { look, .. }: &Mark| {
            let in_list = look.list.map(|(_, level)| Rank::Clause(usize::from(level) + 1));
            look.heading.map(|level| Rank::Heading(level.into())).or(in_list)
        };
        self.paragraphs.iter().filter_map(|mark| self.end_of(mark).zip(rank(mark))).collect()
    }

    fn line_ends(&self, is_wanted: impl Fn(&Mark) -> bool) -> Vec<u32> {
        self.paragraphs.iter().filter(|mark| is_wanted(mark)).filter_map(|mark| self.end_of(mark)).collect()
    }

    fn end_of(&self, mark: &Mark) -> Option<u32> {
        let (before, after) = self.original.split_at(self.original.partition_point(|it| it.atom < mark.atoms.end));
        let at = before.last().map(|stride| stride.at + (mark.atoms.end - 1 - stride.atom))?;
        after.first().is_none_or(|next| at < next.at).then_some(at)
    }
}

impl Guard {
    pub fn splice(&mut self, at: usize, delete: usize, insert: &str) -> Result<(), ReadOnly> {
        let cut = self.cut(at..at.saturating_add(delete));
        if cut.iter().any(|(_, class)| class.lock.is_some()) || !insert.is_empty() && self.is_locked() {
            return Err(ReadOnly::Locked);
        }
        let flow = cut.first().map_or(self.flow(), |(_, class)| class.flow);
        for line in insert.split_inclusive('\n') {
            let marks = usize::from(line.ends_with('\n'));
            self.push((
                if self.in_utf16 { line.encode_utf16().count() } else { line.chars().count() } - marks,
                Class { flow, ..Class::default() },
            ));
            self.push((marks, Class { flow, is_mark: true, ..Class::default() }));
        }
        self.check_seam()
    }

    /// `to` is an offset into the text before the move.
    pub fn relocate(&mut self, at: usize, len: usize, to: usize) -> Result<(), ReadOnly> {
        let end = at.saturating_add(len);
        for edge in [at, end, to] {
            self.seek(edge);
            if self.neighbours().is_some_and(|[left, right]| left.lock.is_some() && left.lock == right.lock) {
                return Err(ReadOnly::Locked);
            }
        }
        let mut moved = self.cut(at..end);
        self.check_seam()?;
        self.seek(if to > at { to.saturating_sub(len) } else { to });
        let is_outside =
            |neighbour: Option<&Stretch>| neighbour.is_some_and(|(_, class)| class.flow >= self.body_frames);
        let is_lines = moved.last().is_some_and(|(_, class)| class.is_mark);
        let leaves_body = is_outside(self.before.last()) || !is_lines && is_outside(self.after.last());
        if leaves_body && moved.iter().any(|(_, class)| class.is_reference) {
            return Err(ReadOnly::Note);
        }
        if moved.iter().all(|(_, class)| class.flow == moved[0].1.flow) {
            moved.iter_mut().for_each(|(_, class)| class.flow = self.flow());
        }
        let landed = self.at;
        moved.into_iter().for_each(|stretch| self.push(stretch));
        self.check_seam()?;
        self.seek(landed);
        self.check_seam()
    }

    fn neighbours(&self) -> Option<[Class; 2]> {
        Some([self.before.last()?.1, self.after.last()?.1])
    }

    fn flow(&self) -> FrameIx {
        self.after.last().or(self.before.last()).map_or(0, |(_, class)| class.flow)
    }

    fn is_locked(&self) -> bool {
        let left = self.before.last().and_then(|(_, class)| class.lock);
        self.after.last().is_some_and(|(_, right)| right.is_line_locked || right.lock.is_some() && right.lock == left)
    }

    fn check_seam(&self) -> Result<(), ReadOnly> {
        let joins = self.neighbours().is_some_and(|[left, right]| !left.is_mark && left.flow != right.flow);
        if joins { Err(ReadOnly::Edge) } else { Ok(()) }
    }

    fn push(&mut self, (len, class): Stretch) {
        self.at += len;
        match self.before.last_mut() {
            Some(last) if last.1 == class => last.0 += len,
            _ => self.before.extend((len > 0).then_some((len, class))),
        }
    }

    /// Takes up to `most` characters off what follows.
    fn take(&mut self, most: usize) -> Option<Stretch> {
        let (len, class) = self.after.pop_if(|_| most > 0)?;
        self.after.extend((len > most).then(|| (len - most, class)));
        Some((len.min(most), class))
    }

    fn seek(&mut self, to: usize) {
        while let Some(stretch) = self.before.pop_if(|_| self.at > to) {
            self.at -= stretch.0;
            self.after.push(stretch);
        }
        while let Some(stretch) = self.take(to - self.at) {
            self.push(stretch);
        }
    }

    fn cut(&mut self, range: Range<usize>) -> Vec<Stretch> {
        self.seek(range.start);
        let mut left = range.len();
        std::iter::from_fn(|| self.take(left).inspect(|(len, _)| left -= len)).collect()
    }
}
