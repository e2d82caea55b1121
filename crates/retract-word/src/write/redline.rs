//! Lines up two versions of one flow or one table. What both have in the same order is the same, by its slots, and the
//! rest is deleted or inserted in whole words.

use std::ops::Range;

use retract_prose::joins;
use rustc_hash::FxHashMap;

use crate::layout::{Block, Flow, Layout, NO_ID, Row, Table, Token};
use crate::map::{HIDDEN, STRUCK};
use crate::{OBJECT, rising};

pub const OLD: usize = 0;
pub const NEW: usize = 1;

/// How much more it counts to keep in place what nobody is known to have moved.
const UNMOVED: u64 = 1 << 20;
const NOBODY: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub enum Unit<'a> {
    Token(u32),
    Table(&'a Table),
}

/// Something as the base has it and as the exported version has it, and who made the difference if one lacks it.
#[derive(Clone, Copy)]
pub struct Pair<T> {
    pub sides: [Option<T>; 2],
    pub by: u32,
    /// Whose tracked insertion it is in the base. An `Option` would cost a redline 8 bytes for each character.
    inserter: u32,
}

/// The authors of something's tracked deletion and of its tracked insertion.
pub type Tracked = [Option<u32>; 2];
pub const UNTRACKED: Tracked = [None; 2];

impl<T: Copy> Pair<T> {
    pub fn new(sides: [Option<T>; 2], by: u32) -> Self {
        Self { sides, by, inserter: NOBODY }
    }

    pub fn inserted_by(self, inserter: Option<u32>) -> Self {
        Self { inserter: inserter.unwrap_or(NOBODY), ..self }
    }

    pub fn inserter(&self) -> Option<u32> {
        Some(self.inserter).filter(|&it| it != NOBODY)
    }

    pub fn tracked(&self) -> Tracked {
        let [deleter, inserter] = [OLD, NEW].map(|side| (self.only() == Some(side)).then_some(self.by));
        [deleter, inserter.or(self.inserter())]
    }

    /// The side that has it alone.
    pub fn only(&self) -> Option<usize> {
        match self.sides {
            [Some(_), None] => Some(OLD),
            [None, Some(_)] => Some(NEW),
            _ => None,
        }
    }

    /// The side that it is written from.
    pub fn latest(&self) -> Option<(usize, T)> {
        [NEW, OLD].into_iter().find_map(|side| Some((side, self.sides[side]?)))
    }
}

/// The base and the exported version. They are one and the same in a clean export.
#[derive(Clone, Copy)]
pub struct Versions<'a>(pub [&'a Layout<'a>; 2]);

/// A stretch of the old units, and what stands in its place among the new.
type Hunk = [Range<usize>; 2];

/// Where both sides have the same units, and how many.
type Match = ([usize; 2], usize);

impl<'a> Versions<'a> {
    pub fn is_clean(self) -> bool {
        std::ptr::eq(self.0[OLD], self.0[NEW])
    }

    pub fn token(self, side: usize, unit: Unit) -> Option<&'a Token> {
        if let Unit::Token(index) = unit { Some(&self.0[side].tokens[index as usize]) } else { None }
    }

    /// Who is known to have made the difference for any of some tokens.
    pub fn author(self, side: usize, tokens: Range<usize>) -> Option<u32> {
        let layout = self.0[side];
        layout.tokens[tokens].iter().find_map(|token| layout.state.at(token.at)?.2)
    }

    /// Who has inserted all of some tokens of the base, if that is still tracked.
    fn inserter(self, tokens: Range<usize>) -> Option<u32> {
        let mut all = self.0[OLD].tokens[tokens].iter().map(|token| self.0[OLD].state.inserter(token.at));
        all.next()?.filter(|_| all.all(|by| by.is_some()))
    }

    fn is_open(self, author: &u32) -> bool {
        self.0[OLD].state.open.contains(author)
    }

    /// The author of a unit's difference, if that was already tracked in the base.
    fn open_author(self, side: usize, unit: Unit) -> Option<u32> {
        self.author(side, self.tokens(side, unit)).filter(|by| self.is_open(by))
    }

    fn tokens(self, side: usize, unit: Unit) -> Range<usize> {
        match unit {
            Unit::Token(index) => index as usize..index as usize + 1,
            Unit::Table(table) => self.0[side].tokens_of(&table.lines),
        }
    }

    fn units(self, side: usize, flow: Option<&'a Flow>) -> Vec<Unit<'a>> {
        let (layout, mut units) = (self.0[side], Vec::new());
        for block in flow.iter().flat_map(|flow| &flow.blocks) {
            match block {
                Block::Line(line) => units.extend(layout.lines[*line].tokens.clone().map(|it| Unit::Token(it as u32))),
                Block::Table(table) => units.push(Unit::Table(table)),
            }
        }
        units.shrink_to_fit();
        units
    }

    pub fn merge(self, flows: Pair<&'a Flow>) -> Vec<Pair<Unit<'a>>> {
        if self.is_clean() {
            let same = |unit| Pair::new([Some(unit); 2], 0);
            return self.units(NEW, flows.sides[NEW]).into_iter().map(same).collect();
        }
        let units = [OLD, NEW].map(|side| self.units(side, flows.sides[side]));
        let mut chars = [OLD, NEW].map(|side| {
            Vec::from_iter(units[side].iter().map(|&unit| self.token(side, unit).map_or('\n', |token| token.ch)))
        });
        // What they have deleted and what they have put in its place are not one word.
        for (index, two) in units[OLD].windows(2).enumerate().take_while(|_| !self.0[OLD].state.inserted.is_empty()) {
            if two.iter().any(|&it| self.inserter(self.tokens(OLD, it)).is_some())
                && self.open_author(OLD, two[0]).is_some()
            {
                chars[OLD][index] = ' ';
            }
        }
        let weigh = |&(starts, len): &Match| {
            let first = self.tokens(NEW, units[NEW][starts[NEW]]);
            self.weight(first.start) * first.len().max(len) as u64
        };
        let mut hunks = between(&self.matches(&units), weigh, units.each_ref().map(Vec::len));
        hunks.iter_mut().for_each(|hunk| self.trim(&units, hunk));
        hunks.retain(|hunk| hunk.iter().any(|side| !side.is_empty()));
        let mut ceiling = units[OLD].len();
        for hunk in hunks.iter_mut().rev() {
            if hunk[OLD].end < ceiling && self.is_one_early(&units, hunk) {
                *hunk = hunk.clone().map(|side| side.start + 1..side.end + 1);
            }
            ceiling = hunk[OLD].start;
        }
        let hunks = widened(&chars, hunks, |new| self.open_author(NEW, units[NEW][new]).is_some());
        let mut pairs = self.interleave(&units, &hunks, |side, unit| self.tokens(side, unit), flows.by);
        // Their change of some letters goes out as one of the word, and they have not deleted their own letters.
        let is_letter = |unit| self.token(OLD, unit).is_some_and(|it| !it.is_mark() && it.ch != OBJECT);
        let is_widened = |unit| is_letter(unit) && self.open_author(OLD, unit).is_none();
        pairs.retain(|it| {
            !(matches!(it.tracked(), [Some(by), Some(_)] if self.is_open(&by)) && it.sides[OLD].is_some_and(is_widened))
        });
        pairs
    }

    pub fn merge_rows(self, tables: Pair<&'a Table>) -> Vec<Pair<&'a Row>> {
        let rows = tables.sides.map(|table| Vec::from_iter(table.iter().flat_map(|table| &table.rows)));
        let key = |row: &Row| self.0[NEW].map.frame(row.frame).key;
        let mut old = FxHashMap::from_iter(rows[OLD].iter().enumerate().map(|(index, row)| (key(row), index)));
        let found = rows[NEW].iter().enumerate().filter_map(|(index, row)| Some(([old.remove(&key(row))?, index], 1)));
        let weigh = |&(starts, _): &Match| self.weight(self.0[NEW].tokens_of(&rows[NEW][starts[NEW]].lines).end - 1);
        let hunks = between(&Vec::from_iter(found), weigh, rows.each_ref().map(Vec::len));
        self.interleave(&rows, &hunks, |side, row| self.0[side].tokens_of(&row.lines), tables.by)
    }

    /// Both sides as one sequence, with each deletion before its insertion. What has no author of its own takes that of its
    /// neighbours in its hunk, an open one last, or else `by`.
    fn interleave<T: Copy>(
        self,
        units: &[Vec<T>; 2],
        hunks: &[Hunk],
        tokens: impl Fn(usize, T) -> Range<usize>,
        by: u32,
    ) -> Vec<Pair<T>> {
        let author = |side, unit| self.author(side, tokens(side, unit));
        let pair = |sides: [Option<T>; 2], by| {
            Pair::new(sides, by).inserted_by(sides[OLD].and_then(|it| self.inserter(tokens(OLD, it))))
        };
        let deleted: usize = hunks.iter().map(|hunk| hunk[OLD].len()).sum();
        let (mut pairs, mut done) = (Vec::with_capacity(units[NEW].len() + deleted), [0, 0]);
        for hunk in hunks.iter().chain([&units.each_ref().map(|side| side.len()..side.len())]) {
            let same = units[OLD][done[OLD]..hunk[OLD].start].iter().zip(&units[NEW][done[NEW]..]);
            pairs.extend(same.map(|(&old, &new)| pair([Some(old), Some(new)], by)));
            let authors = |side: usize| units[side][hunk[side].clone()].iter().filter_map(move |&it| author(side, it));
            for side in [OLD, NEW] {
                let mut near = authors(side).chain(authors(1 - side)).min_by_key(|it| self.is_open(it)).unwrap_or(by);
                for &unit in &units[side][hunk[side].clone()] {
                    let own = author(side, unit);
                    near = own.filter(|it| !self.is_open(it) || self.is_open(&near)).unwrap_or(near);
                    pairs.push(pair([OLD, NEW].map(|it| (it == side).then_some(unit)), own.unwrap_or(near)));
                }
                done[side] = hunk[side].end;
            }
        }
        pairs
    }

    fn weight(self, token: usize) -> u64 {
        if self.author(NEW, token..token + 1).is_some() { 1 } else { UNMOVED }
    }

    /// In the order of the new side.
    fn matches(self, units: &[Vec<Unit>; 2]) -> Vec<Match> {
        let key = |table: &Table| self.0[NEW].map.frame(table.frame).key;
        let (mut rows, mut tables) = (Vec::<(u32, Range<usize>)>::new(), FxHashMap::default());
        for (index, &unit) in units[OLD].iter().enumerate() {
            match (unit, self.token(OLD, unit).map_or(NO_ID, |token| token.id), rows.last_mut()) {
                (Unit::Table(table), ..) => _ = tables.entry(key(table)).or_insert(index),
                (_, NO_ID, _) => {}
                (_, id, Some((first, row))) if row.end == index && *first + row.len() as u32 == id => row.end += 1,
                (_, id, _) => rows.push((id, index..index + 1)),
            }
        }
        rows.sort_unstable_by_key(|(first, _)| *first);
        // In Markdown, what a slot goes out as depends on its neighbours.
        let id = |side: usize, index| {
            self.token(side, *units[side].get(index)?).filter(|it| it.id != NO_ID).map(|it| (it.id, it.ch))
        };
        let find = |wanted @ (own, _): (u32, char)| {
            let (first, row) = rows[..rows.partition_point(|(first, _)| *first <= own)].last()?;
            row.clone().nth((own - first) as usize).filter(|&old| id(OLD, old) == Some(wanted))
        };
        let (mut matches, mut new) = (Vec::new(), 0);
        while new < units[NEW].len() {
            let found = match units[NEW][new] {
                Unit::Table(table) => tables.remove(&key(table)),
                Unit::Token(_) => id(NEW, new).and_then(find),
            };
            let goes_on = |old: usize, by: usize| id(NEW, new + by).is_some_and(|it| Some(it) == id(OLD, old + by));
            let len = found.map_or(1, |old| (0..).take_while(|&by| goes_on(old, by)).count().max(1));
            matches.extend(found.map(|old| ([old, new], len)));
            new += len;
        }
        matches
    }

    /// Whether a hunk is whole paragraphs with the mark above them in place of their last. As it stands, it would show as
    /// a change of format too, as a heading would that was typed at the end of a Markdown paragraph.
    fn is_one_early(self, units: &[Vec<Unit>; 2], hunk: &Hunk) -> bool {
        let look = |side: usize, at: usize| {
            let mark = self.0[NEW].map.paragraph(self.token(side, units[side][at]).filter(|it| it.is_mark())?.atom);
            mark.section.is_empty().then_some(mark.look)
        };
        let Some(side) = [OLD, NEW].into_iter().find(|&side| hunk[1 - side].is_empty()) else { return false };
        let [first, last, kept] =
            [look(side, hunk[side].start), look(side, hunk[side].end), look(1 - side, hunk[1 - side].end)];
        first.is_some() && last.is_some() && first == kept && first != last
    }

    /// As much of a character's format as changes what it says: whether it is struck, hidden, raised or lowered.
    fn sense(self, token: &Token) -> (u8, Option<bool>) {
        let (map, span) = (self.0[NEW].map, self.0[NEW].map.span(token.atom));
        let (props, switches) = token.props(map, span);
        (switches.over(map.paragraph(token.atom).look.format) & (STRUCK | HIDDEN), map.shift(span, props))
    }

    /// Leaves out of a hunk what was only typed again. To type again what an open change has deleted is a change.
    fn trim(self, units: &[Vec<Unit>; 2], [old, new]: &mut Hunk) {
        let is_same = |(old, new): &(usize, usize)| {
            let both = self.token(OLD, units[OLD][*old]).zip(self.token(NEW, units[NEW][*new]));
            let has_section = |token: &Token| !self.0[NEW].map.paragraph(token.atom).section.is_empty();
            both.is_some_and(|(a, b)| {
                a.ch == b.ch
                    && a.ch != OBJECT
                    && !(a.is_mark() && (has_section(a) || has_section(b)))
                    && (a.ch.is_whitespace() || self.sense(a) == self.sense(b))
            }) && self.open_author(OLD, units[OLD][*old]) == self.open_author(NEW, units[NEW][*new])
        };
        let lead = old.clone().zip(new.clone()).take_while(is_same).count();
        (old.start, new.start) = (old.start + lead, new.start + lead);
        let trail = old.clone().rev().zip(new.clone().rev()).take_while(is_same).count();
        (old.end, new.end) = (old.end - trail, new.end - trail);
    }
}

/// What lies between the heaviest of the matches that are in the same order on both sides.
fn between(matches: &[Match], weigh: impl Fn(&Match) -> u64, lens: [usize; 2]) -> Vec<Hunk> {
    let kept = rising::heaviest(&Vec::from_iter(matches.iter().map(|found| (found.0[OLD], weigh(found)))));
    let mut ends = [0, 0];
    let hunk = |(starts, len): Match| {
        let before = std::mem::replace(&mut ends, starts.map(|start| start + len));
        (before != starts).then(|| [OLD, NEW].map(|side| before[side]..starts[side]))
    };
    kept.into_iter().map(|index| matches[index]).chain([(lens, 0)]).filter_map(hunk).collect()
}

/// Hunks that begin and end between words on both sides. No deletion passes a word that `is_open` says is their insertion.
fn widened(chars: &[Vec<char>; 2], hunks: Vec<Hunk>, is_open: impl Fn(usize) -> bool) -> Vec<Hunk> {
    let is_in_word = |at: [usize; 2]| [OLD, NEW].iter().any(|&it| joins(&chars[it][..at[it]], &chars[it][at[it]..]));
    let (mut wide, mut hunks) = (Vec::<Hunk>::new(), hunks.into_iter().peekable());
    let mut follows_open = false;
    while let Some([mut old, mut new]) = hunks.next() {
        let floor = wide.last().map_or(0, |last| last[OLD].end);
        while old.start > floor && is_in_word([old.start, new.start]) {
            (old.start, new.start) = (old.start - 1, new.start - 1);
        }
        let ceiling = hunks.peek().map_or(chars[OLD].len(), |next| next[OLD].start);
        while old.end < ceiling && is_in_word([old.end, new.end]) {
            (old.end, new.end) = (old.end + 1, new.end + 1);
        }
        let has_open = new.clone().any(&is_open);
        match wide.last_mut().filter(|_| old.start == floor && (!follows_open || is_in_word([old.start, new.start]))) {
            Some(last) => (last[OLD].end, last[NEW].end, follows_open) = (old.end, new.end, follows_open || has_open),
            None => {
                wide.push([old, new]);
                follows_open = has_open;
            }
        }
    }
    wide
}
