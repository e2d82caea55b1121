//! Automatic numbers, counted as Word does.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::relisting::{Entry, Lists};
use super::{Layout, Line};
use crate::map::{FrameIx, ListField, Look};
use crate::numerals::spell;
use crate::read::bullet;
use crate::{LONGEST_LABEL, Map, label};

/// A list that begins further than this from the next number is not meant to go on from the one above.
const MOST_MISCOUNTED: u32 = 5;

/// A paragraph's place in its list.
#[derive(Clone, Copy, Debug)]
pub struct Number {
    list: u32,
    pub level: usize,
    counts: [u32; 9],
}

/// What counts in a paragraph.
#[derive(Clone)]
struct Listing {
    part: FrameIx,
    look: Look,
    fields: Vec<ListField>,
}

impl Layout<'_> {
    /// Gives the numbers of any lines, each of which is like the one of this text with some index, and some of which have been
    /// moved, by a run that relists `at_seams` or not. A bullet is none.
    pub fn counter(&self, at_seams: bool) -> impl Fn(&[usize], Vec<Range<usize>>) -> Vec<Option<String>> + use<> {
        let map = Map { lists: self.map.lists.clone(), levels: self.map.levels.clone(), ..Map::default() };
        let lines = self.lines.split_inclusive(|line| !line.is_in_field(&self.tokens));
        let own = |lines: &[Line]| {
            (self.entry(&lines[lines.len() - 1]), Vec::from_iter(lines.iter().map(|it| self.listing(it))))
        };
        let lines = Vec::from_iter(lines.map(own));
        move |likes, moved| {
            let entries = likes.iter().map(|&like| lines.get(like).map(|it| it.0).unwrap_or_default());
            let (mut lists, mut counter) = (Lists { map: &map, lines: entries.collect() }, Counter::of(&map));
            lists.relist(moved.into_iter().map(|lines| (lines, at_seams)).collect());
            let numbers = likes.iter().zip(lists.lines).map(|(&like, Entry { look, .. })| {
                let (last, in_field) = lines.get(like)?.1.split_last()?;
                in_field.iter().for_each(|it| _ = counter.line(it));
                counter.line(&Listing { look, ..last.clone() }).0
            });
            numbers.map(|number| number.filter(|it| !it.is_bullet(&map)).map(|it| it.printed(&map))).collect()
        }
    }

    /// Each with its index among the objects.
    fn list_fields(&self, line: &Line) -> impl Iterator<Item = (usize, ListField)> {
        let all = &self.map.more.list_fields;
        let before =
            |token: usize| if all.is_empty() { 0 } else { self.objects.partition_point(|it| it.token < token) };
        (before(line.tokens.start)..before(line.tokens.end))
            .filter_map(|index| Some((index, *all.get(&self.objects[index].object.atoms.start)?)))
    }

    fn listing(&self, line: &Line) -> Listing {
        let fields = self.list_fields(line).map(|(_, field)| field).collect();
        Listing { part: line.path[0], look: line.look, fields }
    }

    /// Files often go on from one list with another that begins at the next number. A paragraph more or fewer above then
    /// doubles or skips a number. Gives each such line, with the number above it and its own.
    pub(super) fn broken_counts(&self) -> impl Iterator<Item = (&Line, [String; 2])> {
        let (mut begun, mut last) = (FxHashSet::default(), FxHashMap::default());
        self.lines.iter().filter_map(move |line| {
            let own = line.number.filter(|it| !it.is_bullet(self.map))?;
            let level = self.map.level(own.list, own.level)?;
            let is_first = begun.insert((own.list, own.level));
            let above = last.insert((line.path[0], own.level, &level.format, &level.text), own).filter(|_| is_first)?;
            let ([before, count], list) =
                ([above, own].map(|it| it.counts[it.level]), &self.map.lists[own.list as usize]);
            let is_fixed = count > 1 && count == list.restarts[own.level].unwrap_or(level.start);
            let is_near = (1..=MOST_MISCOUNTED).contains(&count.abs_diff(before.saturating_add(1)));
            (is_fixed && is_near).then(|| (line, [above, own].map(|it| it.printed(self.map))))
        })
    }

    pub(super) fn count(&mut self) {
        let mut counter = Counter::of(self.map);
        for index in 0..self.lines.len() {
            let (own, of_fields) = counter.line(&self.listing(&self.lines[index]));
            self.lines[index].number = own;
            for ((object, _), number) in Vec::from_iter(self.list_fields(&self.lines[index]).zip(of_fields)) {
                self.objects[object].changed = Some(number.printed(self.map));
            }
        }
    }
}

/// Lists count by their abstract list, and each part by itself.
struct Counter<'a> {
    map: &'a Map,
    counts: FxHashMap<(FrameIx, u32), [Option<u32>; 9]>,
    restarted: FxHashSet<(u32, usize)>,
    last: Option<Number>,
    /// That of the last heading with an `AUTONUM` field, from 1.
    heading: u8,
}

impl<'a> Counter<'a> {
    fn of(map: &'a Map) -> Self {
        Self { map, counts: FxHashMap::default(), restarted: FxHashSet::default(), last: None, heading: 0 }
    }

    /// The numbers of a paragraph and of its fields.
    fn line(&mut self, Listing { part, look, fields }: &Listing) -> (Option<Number>, Vec<Number>) {
        let own = look.list.map(|(list, level)| self.next(*part, list, level.into(), None));
        let mut numbers = Vec::<Number>::new();
        for field in fields {
            let list = self.last.filter(|_| !field.is_named).map_or(field.list, |last| last.list);
            // The first in a numbered paragraph is one level down, and any other goes on at the level before it.
            let below = usize::from(own.is_some() && numbers.is_empty());
            let mut level = self.last.filter(|last| last.list == list).map_or(0, |last| last.level + below);
            if field.is_by_heading {
                self.heading = look.heading.unwrap_or(self.heading);
                level = (self.heading - u8::from(look.heading.is_some())).into();
            }
            numbers.push(self.next(*part, list, field.level.map_or(level, usize::from).min(8), field.start));
        }
        (own, numbers)
    }

    fn next(&mut self, part: FrameIx, list: u32, level: usize, given: Option<u32>) -> Number {
        let (map, own) = (self.map, &self.map.lists[list as usize]);
        let counts = self.counts.entry((part, own.counter)).or_default();
        let start = |level: usize| own.restarts[level].or(map.level(list, level).map(|it| it.start)).unwrap_or(1);
        if own.restarts[level].is_some() && self.restarted.insert((list, level)) {
            counts[level] = None;
        }
        counts[level] = given.or(Some(counts[level].map_or(start(level), |count| count.saturating_add(1))));
        for (other, count) in counts.iter_mut().enumerate() {
            if other < level {
                count.get_or_insert(start(other));
            } else if other > level && map.level(list, other).is_none_or(|it| level < it.restart_after.into()) {
                *count = None;
            }
        }
        *self.last.insert(Number { list, level, counts: counts.map(|count| count.unwrap_or(0)) })
    }
}

impl Number {
    pub fn is_bullet(&self, map: &Map) -> bool {
        map.level(self.list, self.level).is_some_and(|level| level.format == "bullet")
    }

    pub fn printed(&self, map: &Map) -> String {
        self.on_level(map, self.level).0
    }

    /// What a level prints, and the highest level whose count is a part of that.
    fn on_level(&self, map: &Map, level: usize) -> (String, usize) {
        let (mut out, mut highest) = (String::new(), level);
        let Some(own) = map.level(self.list, level) else { return (out, level) };
        let mut chars = own.text.chars().peekable();
        while let Some(c) = chars.next().filter(|_| out.len() < LONGEST_LABEL) {
            let Some(digit) = chars.next_if(|next| c == '%' && ('1'..='9').contains(next)) else {
                out.push(if c.is_control() { ' ' } else { bullet(c) });
                continue;
            };
            let named = digit as usize - '1' as usize;
            let format = map.level(self.list, named).map_or("decimal", |it| &it.format);
            if named <= level {
                let is_legal = own.is_legal && !matches!(format, "decimalZero" | "none");
                out.push_str(&spell(self.counts[named], if is_legal { "decimal" } else { format }, map.edition));
                highest = highest.min(named);
            }
        }
        (label(out.trim()), highest)
    }

    /// As a reference spells it: with the numbers above it from the level `from` on, and without its last full stop.
    pub fn cited(&self, map: &Map, from: usize) -> String {
        let (mut cited, mut highest) = self.on_level(map, self.level);
        while highest > from {
            let above;
            (above, highest) = self.on_level(map, highest - 1);
            cited.insert_str(0, if cited.starts_with('(') { above.trim_end_matches('.') } else { &above });
        }
        label(cited.trim_end_matches('.'))
    }

    /// How many levels it has in common with another paragraph.
    pub fn shared_levels(&self, other: &Self, map: &Map) -> usize {
        let is_one_list = map.lists[self.list as usize].counter == map.lists[other.list as usize].counter;
        (0..=self.level.min(other.level)).take_while(|&it| is_one_list && self.counts[it] == other.counts[it]).count()
    }
}
