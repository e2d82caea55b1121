//! A numbered paragraph that is moved among those of another list counts in that one.
//!
//! This follows from where it stands, so it keeps its own end, with its section and its format, and no revert has more to undo.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::{Kind, Layout, Line};
use crate::Map;
use crate::map::{Align, FrameIx, Level, Look};

/// How many lines away a list is looked for.
const REACH: usize = 500;

/// A list and a level of it.
type Listed = (u32, u8);

/// What a numbered line is to one that has come beside it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kin {
    OwnList,
    /// Its list numbers some level in the same way.
    Alike(Listed),
    /// It has the same rank, but is numbered in another way or indented further.
    Peer(Listed),
    None,
}

/// Its pattern, whichever levels that names.
fn pattern(level: &Level) -> (&str, String) {
    (&level.format, level.text.replace(|c: char| c.is_ascii_digit(), ""))
}

/// Such a list is often one of its own, below a clause.
fn is_minor(level: &Level) -> bool {
    level.format.starts_with("lower") || level.format == "bullet"
}

/// As much of a line as tells which list it and its neighbours are in.
#[derive(Clone, Copy, Default)]
pub struct Entry {
    pub part: FrameIx,
    pub look: Look,
    is_blank: bool,
    /// It begins another part of the document, such as a schedule.
    is_title: bool,
}

pub struct Lists<'a> {
    pub map: &'a Map,
    pub lines: Vec<Entry>,
}

impl Layout<'_> {
    pub(super) fn entry(&self, line: &Line) -> Entry {
        let (look, mut chars) = (line.look, self.tokens[line.tokens.clone()].iter().map(|it| it.ch));
        let mut letters = chars.clone().filter(|c| c.is_alphabetic()).peekable();
        let is_title = letters.peek().is_some()
            && (look.heading.is_some() || look.align == Align::Center || letters.all(char::is_uppercase));
        let [is_blank, is_title] = [chars.all(char::is_whitespace), is_title].map(|it| it && look.list.is_none());
        Entry { part: line.path[0], look, is_blank, is_title }
    }

    pub(super) fn relist(&mut self) {
        let line_at = |at: u32| self.line_index(self.token_at(at));
        let mut moved = Vec::from_iter(
            self.state.relisting.iter().map(|(chars, at_seams)| (line_at(chars.start)..line_at(chars.end), *at_seams)),
        );
        // A new paragraph that copies a moved one is in that one's old list too.
        let models =
            moved.iter().flat_map(|(lines, at_seams)| lines.clone().map(|it| (self.lines[it].paragraph, *at_seams)));
        let models = FxHashMap::from_iter(models);
        let copy = |(line, index): (&Line, usize)| {
            let at_seams = *models.get(&line.paragraph)?;
            (self.tokens[line.tokens.end - 1].kind != Kind::Own).then_some((index..index + 1, at_seams))
        };
        moved.extend(self.lines.iter().zip(0..).filter_map(copy));
        let mut lists = Lists { map: self.map, lines: self.lines.iter().map(|it| self.entry(it)).collect() };
        lists.relist(moved);
        for (line, Entry { look, .. }) in self.lines.iter_mut().zip(lists.lines) {
            line.is_intact &= std::mem::replace(&mut line.look, look) == look;
        }
    }
}

impl Lists<'_> {
    /// With each is whether its move heeds a list that [takes up a count](Self::takes_up_a_count).
    pub fn relist(&mut self, mut moved: Vec<(Range<usize>, bool)>) {
        moved.sort_by_key(|(lines, at_seams)| (lines.start, std::cmp::Reverse(lines.end), !at_seams));
        moved.dedup_by_key(|(lines, _)| lines.clone());
        for (index, (lines, at_seams)) in moved.iter().enumerate() {
            let Some(first) = lines.clone().find(|&line| !self.lines[line].is_blank) else { continue };
            // What has come in right after it says nothing yet of the place.
            let mut next = lines.end;
            for (later, _) in moved[index + 1..].iter().take(REACH) {
                next = if later.start <= next { next.max(later.end) } else { break };
            }
            if let Some(own) = self.lines[first].look.list
                && let Some(new) = self.list_at(first, next, *at_seams)
            {
                self.join(lines.clone(), own, new);
            }
        }
    }

    /// Two lists that restart nothing count as one if they have one abstract list.
    fn is_one_list(&self, a: u32, b: u32) -> bool {
        let [first, second] = [a, b].map(|it| &self.map.lists[it as usize]);
        a == b || first.counter == second.counter && [first, second].iter().all(|it| it.restarts == [None; 9])
    }

    fn kin(&self, line: usize, other: usize) -> Option<Kin> {
        let [own, near] = [line, other].map(|it| self.lines[it].look);
        let ((list, level), (near_list, near_level)) = own.list.zip(near.list)?;
        let (ours, theirs) = (self.map.level(list, level.into())?, self.map.level(near_list, near_level.into())?);
        let is_alike =
            |level: u8| self.map.level(near_list, level.into()).is_some_and(|it| pattern(it) == pattern(ours));
        Some(if self.is_one_list(list, near_list) {
            Kin::OwnList
        } else if ours.format == "bullet" || theirs.format == "bullet" {
            Kin::None
        } else if is_alike(near_level) && near.indent <= own.indent {
            Kin::Alike((near_list, near_level))
        } else if near_level < level && is_alike(level) {
            Kin::Alike((near_list, level))
        } else if is_alike(near_level) || near_level == level && is_minor(ours) == is_minor(theirs) {
            Kin::Peer((near_list, near_level))
        } else {
            Kin::None
        })
    }

    /// The other list that a moved line has come into. `next` is the first line after all that came with it.
    fn list_at(&self, line: usize, next: usize, at_seams: bool) -> Option<Listed> {
        let is_near = |&other: &usize| self.lines[other].part == self.lines[line].part;
        let mut above =
            (0..line).rev().take(REACH).take_while(is_near).filter(|&it| !self.lines[it].is_blank).peekable();
        let below = (next..self.lines.len()).take(REACH).take_while(is_near).find(|&it| !self.lines[it].is_blank);
        match [above.peek().copied(), below].map(|other| self.kin(line, other?)) {
            [Some(Kin::OwnList), _] | [_, Some(Kin::OwnList)] => return None,
            [None, Some(Kin::Alike(new) | Kin::Peer(new))] => return Some(new),
            [_, Some(Kin::Alike(new))] if at_seams && self.takes_up_a_count(line, new) => return Some(new),
            _ => {}
        }
        // The items of a clause come between it and the next, and may be a list of their own.
        let mut outermost = None;
        for other in above.take_while(|&it| !self.lines[it].is_title) {
            match self.kin(line, other) {
                Some(Kin::OwnList) => return None,
                Some(Kin::Alike(new)) => return Some(new),
                Some(Kin::Peer(new)) if self.lines[other].look.indent <= self.lines[line].look.indent => {
                    return Some(new);
                }
                Some(Kin::Peer(new)) => outermost = Some(new),
                _ => {}
            }
        }
        outermost
    }

    /// Whether a list begins below a line, and not with 1. It then goes on from the list above, whose next number it has already.
    fn takes_up_a_count(&self, line: usize, (list, level): Listed) -> bool {
        let usual = self.map.level(list, level.into()).map(|it| it.start);
        self.map.lists[list as usize].restarts[usize::from(level)].or(usual) > Some(1)
            && self.lines[..line].iter().rev().take(REACH).all(|it| it.look.list != Some((list, level)))
    }

    /// Its sub-clauses follow it, where the other list has a level for them. Each is indented as the nearest there.
    fn join(&mut self, lines: Range<usize>, (old, from): Listed, (list, to): Listed) {
        let mut models = [None; 9];
        for near in (1..REACH).flat_map(|by| [lines.start.wrapping_sub(by), lines.end + by - 1]) {
            let Some(look) = self.lines.get(near).map(|it| it.look) else { continue };
            if let Some((_, level)) = look.list.filter(|it| it.0 == list) {
                models[usize::from(level)].get_or_insert(look);
            }
        }
        for index in lines {
            let own = self.lines[index].look.list.filter(|it| self.is_one_list(it.0, old));
            let level = own.and_then(|(_, level)| (level + to).checked_sub(from));
            if let Some(level) = level.filter(|&it| it < 9 && self.map.level(list, it.into()).is_some()) {
                let line = &mut self.lines[index];
                let model = models[usize::from(level)].unwrap_or(line.look);
                (line.look.list, line.look.indent, line.look.first_line) =
                    (Some((list, level)), model.indent, model.first_line);
            }
        }
    }
}
