//! Which characters a reviewer's `original` or `remove` hides and shows, and how the text then reads.

use std::ops::Range;

use retract_prose::{VALUE_CONTEXT, is_line_end, joins, values};
use rustc_hash::{FxHashMap, FxHashSet};

use super::apart::Apart;
use super::lens::{Edits, Lens, When};
use super::meter::{affords, is_spent};
use super::own_lines::Lines;
use super::survey::{Sides, Survey, Traced};
use super::whole_words::Leeway;
use super::window::{Cell, Cells, Reading, Window, whole_values};
use crate::checkout::{MarkKind, Standing};
use crate::local::Op;

/// A change to some cells of a window.
#[derive(Default)]
pub(super) struct Rewrite {
    pub hides: Vec<usize>,
    pub shows: Vec<usize>,
    /// Spaces that go too, since they would be left doubled or loose, and letters of values written `anew`. No word is lost.
    pub blanks: Vec<usize>,
    /// The cells after which a soft space must go, in order.
    pub spaces: Vec<usize>,
    /// The cells after which a plain space must go, in order. No soft one shows between characters written in a row.
    pub firm: Vec<usize>,
    /// Values that are written again, each after the cell of its last letter, which stands for it in the result.
    pub anew: Vec<(usize, String)>,
    /// How it then reads, but for those spaces.
    pub result: Reading,
    /// It would leave a word that nobody wrote, so it is neither offered nor made.
    pub forms_word: bool,
}

impl Rewrite {
    /// One that only says how the text reads.
    pub fn to(result: Reading) -> Self {
        Self { result, ..Self::default() }
    }

    /// As it reads if soft spaces are also written after some cells, which may be hidden.
    pub fn with_spaces(mut self, window: &Window, cells: impl Iterator<Item = usize>) -> Self {
        let gaps = cells.map(|cell| self.result.chars_in(&(cell..cell + 1)).end);
        let seams: Vec<usize> = gaps
            .filter(|&at| {
                self.result.touches_at(at) && window.takes_space([at - 1, at].map(|at| self.result.cells[at]))
            })
            .collect();
        self.spaces.extend(seams.into_iter().map(|at| self.result.cells[at - 1] as usize));
        self.spaces.sort_unstable();
        self
    }

    pub fn is_empty(&self) -> bool {
        self.hides.is_empty() && self.shows.is_empty() && self.anew.is_empty()
    }

    pub fn anew_at(&self, cell: usize) -> Option<&str> {
        self.anew.binary_search_by_key(&cell, |it| it.0).ok().map(|index| &self.anew[index].1[..])
    }

    /// `shown` says how the cells show without it, as for [`Window::read_if`].
    fn read(&self, window: &Window, cells: &Cells, shown: impl Fn(usize, &Cell) -> Option<bool>) -> Reading {
        let stays = |index| [&self.hides, &self.blanks].iter().all(|hidden| hidden.binary_search(&index).is_err());
        window.read_if(cells, |index, cell| match self.shows.binary_search(&index) {
            Ok(_) => Some(true),
            Err(_) if self.anew_at(index).is_some() => Some(true),
            Err(_) => shown(index, cell).filter(|_| stays(index)),
        })
    }

    /// Works out the result, and parts the characters that it makes neighbours for the first time. A soft space takes
    /// the place of the outermost spaces that it deletes, for the letters that someone may be typing between them.
    fn finish(
        self,
        window: &Window,
        cells: &Cells,
        shown: impl Fn(usize, &Cell) -> Option<bool>,
        stood: impl Fn(&[u32]) -> bool,
    ) -> Self {
        let result = self.read(window, cells, shown);
        let is_seam = |&at: &usize| result.touches_at(at) && !stood(&result.cells[at - 1..=at]);
        let mut spaces: Vec<usize> =
            (0..result.chars.len()).filter(is_seam).map(|at| result.cells[at - 1] as usize).collect();
        let mut blanks: Vec<usize> = self.hides.iter().chain(&self.blanks).copied().collect();
        blanks.retain(|&cell| window.cells[cell].char.is_whitespace());
        blanks.sort_unstable();
        let gap = |cell: usize| result.chars_in(&(cell..cell)).start;
        for row in blanks.chunk_by(|&a, &b| gap(a) == gap(b)) {
            if !result.touches_at(gap(row[0])) || is_seam(&gap(row[0])) {
                spaces.extend([row[0], row[row.len() - 1]]);
            }
        }
        spaces.sort_unstable();
        spaces.dedup();
        Self { spaces, result, ..self }
    }

    /// The same with its result read over other cells. It is made on top of what a lens shows.
    pub fn over(&self, window: &Window, cells: &Cells, lens: &Lens) -> Self {
        let result = self.read(window, cells, |_, cell| lens.shows(cell).then(|| !cell.soft || lens.keeps(cell)));
        let [hides, shows, blanks, firm] = [&self.hides, &self.shows, &self.blanks, &self.firm].map(Vec::clone);
        let (anew, forms_word) = (self.anew.clone(), self.forms_word);
        Self { hides, shows, blanks, spaces: Vec::new(), firm, anew, result, forms_word }
            .with_spaces(window, self.spaces.iter().copied())
    }

    /// Widens some cells over those that `count` in which the result differs from another reading, but for loose blanks.
    pub fn with_changes(&self, other: &Reading, cells: Cells, counts: impl Fn(usize) -> bool) -> Cells {
        let only_in = |one: &Reading, other: &Reading| {
            one.cells.iter().map(|&cell| cell as usize).filter(|&cell| !other.has(cell)).collect::<Vec<_>>()
        };
        let changed = only_in(&self.result, other).into_iter().chain(only_in(other, &self.result));
        changed
            .filter(|&cell| !self.blanks.contains(&cell) && counts(cell))
            .fold(cells, |cells, cell| cells.start.min(cell)..cells.end.max(cell + 1))
    }

    /// How many loose spaces go directly before some cells, and directly after.
    pub fn blanks_beside(&self, window: &Window, cells: &Cells) -> [u32; 2] {
        let goes = |&cell: &usize| self.blanks.contains(&cell) && window.cells[cell].char.is_whitespace();
        let count = |outwards: &mut dyn Iterator<Item = usize>| {
            outwards.filter(|&cell| window.cells[cell].visible).take_while(goes).count() as u32
        };
        [count(&mut (0..cells.start).rev()), count(&mut (cells.end..window.cells.len()))]
    }

    pub fn is_spaced(&self, at: usize) -> bool {
        [&self.spaces, &self.firm].iter().any(|it| it.binary_search(&(self.result.cells[at] as usize)).is_ok())
    }

    /// Parts an old sentence that comes back from someone's sentence that stays, where its writer erased the one and typed
    /// on with the other.
    fn parting_rows(mut self, window: &Window, sides: &Sides) -> Self {
        let is_seam = |&at: &usize| {
            let pair = &self.result.cells[at - 1..=at];
            let [left, right] = [pair[0], pair[1]].map(|cell| cell as usize);
            self.result.touches_at(at)
                && !window.takes_space([pair[0], pair[1]])
                && self.shows.binary_search(&left).is_ok()
                && sides.spares(right)
                && !sides.spares(left)
                && ![&sides.base, &sides.with, &sides.without].iter().any(|it| it.has_pair(pair))
        };
        let seams = (1..self.result.cells.len()).filter(is_seam);
        self.firm = seams.map(|at| self.result.cells[at - 1] as usize).collect();
        self.spaces.retain(|cell| !self.firm.contains(cell));
        self
    }

    /// The characters of each value of the result, as its spaces part them.
    pub fn values(&self) -> Vec<Range<usize>> {
        let (chars, mut all, mut start) = (&self.result.chars, Vec::new(), 0);
        for end in (1..=chars.len()).filter(|&end| end == chars.len() || self.is_spaced(end - 1)) {
            all.extend(values(&chars[start..end]).map(|it| start + it.start..start + it.end));
            start = end;
        }
        all
    }

    /// How some cells then read, with the spaces at their ends.
    pub fn spell(&self, cells: &Cells) -> String {
        let (chars, mut text) = (self.result.chars_in(cells), String::new());
        text.extend(chars.start.checked_sub(1).filter(|&before| self.is_spaced(before)).map(|_| ' '));
        for at in chars {
            match self.anew_at(self.result.cells[at] as usize) {
                Some(value) => text.push_str(value),
                None => text.push(self.result.chars[at]),
            }
            text.extend(self.is_spaced(at).then_some(' '));
        }
        text
    }
}

impl Survey<'_> {
    /// Makes a passage read as it did before its edits, but for others' whole sentences and the cells to `leave`. Edits
    /// made away from it stay, as far as they leave whole values. A value with such a sentence inside it is written again
    /// after that. One that cannot come back whole for another reason is left as it is.
    pub fn restoring(&self, passage: &Traced, sides: &Sides, leave: &dyn Fn(&Cell) -> bool) -> Rewrite {
        let (cells, [standing, without]) = (&self.window(passage).cells, self.grounds());
        let leeway = Leeway {
            lenses: &[&standing, &without],
            own: passage.reach.clone(),
            within: passage.margin.clone(),
            is_due: &|cell| standing.shows(&cells[cell]) && cells[cell].visible,
            is_left: &|cell| leave(&cells[cell]),
            may_show: &|cell| {
                standing.shows(&cells[cell])
                    || sides.base.has(cell)
                    || without.standing(cells[cell].writer) == Standing::InEffect
            },
        };
        self.with_whole_words(passage, self.restoring_values(passage, sides, leave), &passage.margin, &leeway)
    }

    /// What `original` is made on. A settlement adds to the choices that stand, and must read the same if they are undone.
    fn grounds(&self) -> [Lens<'_>; 2] {
        let without = || When::Without(&self.scene.scope);
        [if self.scene.taken { When::Standing } else { without() }, without()].map(|when| self.scene.lens(when))
    }

    /// Whether an operation belongs to an edit that its author has withdrawn, as a lens has it.
    fn is_undone_by_author(&self, op: Op, lens: &Lens) -> bool {
        lens.standing(self.scene.view.history.edit_of(op)) == Standing::Withdrawn
    }

    fn restoring_values(&self, passage: &Traced, sides: &Sides, leave: &dyn Fn(&Cell) -> bool) -> Rewrite {
        let (window, Sides { base, with, without, .. }) = (self.window(passage), sides);
        let (mut apart, mut frozen) = (self.apart(passage, base), FxHashSet::default());
        let parted = parted_values(window, passage, sides, leave);
        parted.iter().flat_map(|value| base.cells_of(value)).for_each(|cell| _ = apart.remove(&cell));
        loop {
            let (rewrite, mut is_done) =
                (self.restoring_around(passage, sides, leave, (&apart, &frozen, &parted)), true);
            for value in rewrite.values().into_iter().take_while(|_| affords(1)) {
                let (cells, chars) = (rewrite.result.cells_of(&value), &rewrite.result.cells[value]);
                let is_anew = matches!(*chars, [last] if rewrite.anew_at(last as usize).is_some());
                if is_anew || [base, with, without].iter().any(|it| it.has_value(chars)) {
                    continue;
                }
                let knot = whole_values(cells, &[base, with, without]);
                // With all up to the old text on each side.
                let Range { start, end } = base.chars_in(&knot);
                let before = start.checked_sub(1).map_or(passage.margin.start, |at| base.cells[at] as usize);
                let near = before..base.cells.get(end).map_or(passage.margin.end, |&cell| cell as usize + 1);
                let edits = near.clone().filter_map(|cell| Some(apart.get(&cell)?.by));
                if let Some(last) = edits.max_by(|a, b| self.scene.view.history.by_age(a, b)) {
                    let context = window.around(&knot, VALUE_CONTEXT as u32, &passage.margin);
                    let as_edited = window.read(&context, &self.scene.lens(When::After(Edits::from_elem(last, 1))));
                    if !as_edited.has_value(chars) || self.is_typed_on(passage, last, &near) {
                        near.for_each(|cell| _ = apart.remove(&cell));
                        is_done = false;
                    }
                } else if is_done && !chars.iter().any(|&cell| leave(&window.cells[cell as usize])) {
                    knot.for_each(|cell| is_done &= !frozen.insert(cell));
                }
            }
            if is_done || is_spent() {
                return rewrite;
            }
        }
    }

    fn restoring_around(
        &self,
        passage: &Traced,
        sides: &Sides,
        leave: &dyn Fn(&Cell) -> bool,
        (apart, frozen, parted): (&FxHashMap<usize, Apart>, &FxHashSet<usize>, &[Range<usize>]),
    ) -> Rewrite {
        let (window, Sides { base, with, .. }) = (self.window(passage), sides);
        let [standing, lens] = self.grounds();
        let (mut hides, mut shows, mut blanks) = (Vec::new(), Vec::new(), Vec::new());
        let parted = parted.iter().filter(|value| !base.cells_of(value).any(|cell| frozen.contains(&cell)));
        let letters: FxHashSet<u32> = parted.clone().flat_map(|value| &base.cells[value.clone()]).copied().collect();
        let anew = parted.map(|it| (base.cells_of(it).end - 1, base.chars[it.clone()].iter().collect())).collect();
        let is_left = |index: usize| sides.spares(index) || leave(&window.cells[index]);
        let then = self.scene.lens(When::Base(passage.first.clone(), &self.scene.scope));
        // Old text whose deletion its author has withdrawn since is nobody's correction.
        let is_back = |index: usize| {
            let (view, cell) = (self.scene.view, &window.cells[index]);
            let acts = |kind, op| view.standing(op) != Standing::Withdrawn && then.acts(kind, op);
            !cell.soft
                && !base.has(index)
                && then.standing(cell.writer) == Standing::InEffect
                && view.marks().shows(cell.marks, cell.slot.n, true, acts)
        };
        let is_let_go = |cell: &Cell| {
            let view = self.scene.view;
            let mut keeps = view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Keep);
            keeps.all(|op| !then.acts(MarkKind::Keep, op) || self.is_undone_by_author(op, &lens))
        };
        for index in passage.reach.clone().filter(|index| !frozen.contains(index)) {
            let cell = &window.cells[index];
            let shown = [&lens, &standing].map(|lens| lens.shows(cell));
            if let Some(Apart { returns, .. }) = apart.get(&index) {
                shows.extend(returns.then_some(index));
                hides.extend((shown == [false, true] && !returns).then_some(index));
                continue;
            }
            let parts_old_word = || {
                let at = base.chars_in(&(index..index)).start;
                joins(&base.chars[..at], &base.chars[at..])
            };
            match (base.has(index), shown) {
                (true, _) if letters.contains(&(index as u32)) => blanks.push(index),
                (true, [true, true]) | (false, [false, false]) => {}
                // What its own author has withdrawn since is not the reviewer's to bring back.
                // Nor is what only their edit held against a revert.
                (true, _) => match lens.standing(cell.writer) {
                    Standing::Withdrawn => {}
                    Standing::Reverted if !cell.soft && is_let_go(cell) => {}
                    _ => shows.push(index),
                },
                _ if cell.soft && !lens.keeps(cell) => hides.extend(parts_old_word().then_some(index)),
                _ => hides.extend((!is_left(index) && !is_back(index)).then_some(index)),
            }
        }
        let with_run = self.scene.lens(When::With(&self.scene.scope));
        let lines = Lines { window, shows: &shows, hides: &hides, then: &then, with: &with_run, standing: &standing };
        let ends = lines.missing_ends(&passage.reach);
        hides.retain(|cell| ends.binary_search(cell).is_err());
        shows.extend(
            ends.into_iter().filter(|&cell| !lens.shows(&window.cells[cell]) || !standing.shows(&window.cells[cell])),
        );
        shows.sort_unstable();
        let shown = |_, cell: &Cell| standing.shows(cell).then(|| !cell.soft || standing.keeps(cell));
        let is_apart = |cell: &u32| apart.contains_key(&(*cell as usize));
        let is_overwritten = |pair: &[u32]| {
            let (view, [old, new]) = (self.scene.view, [pair[0], pair[1]].map(|cell| &window.cells[cell as usize]));
            let mut deleters = view.marks().of_kind(old.marks, old.slot.n, MarkKind::Delete);
            deleters.any(|op| {
                view.acts(MarkKind::Delete, op) && self.is_later(passage, op) && self.scene.past.saw(new.writer, op)
            })
        };
        let stood = |pair: &[u32]| {
            // Old text that a later move has brought together never touched.
            let is_as_arranged =
                || !window.moves_in(&(pair[0] as usize..pair[1] as usize + 1)).any(|op| then.differs_on(op));
            // An edit made away from the passage meets the old text as its author left it.
            let as_edited = || {
                pair.iter().all(|cell| base.has(*cell as usize) || is_apart(cell))
                    && (pair[0]..=pair[1]).any(|cell| is_apart(&cell))
                    && !is_overwritten(pair)
            };
            let is_beyond = (pair[1] as usize) < passage.reach.start || passage.reach.end <= pair[0] as usize;
            let is_frozen = pair.iter().all(|&cell| frozen.contains(&(cell as usize))) && sides.without.has_pair(pair);
            is_beyond
                || is_frozen
                || (sides.without.has_pair(pair) && pair.iter().any(|&cell| is_back(cell as usize)))
                || !window.takes_space([pair[0], pair[1]])
                || with.has_pair(pair)
                || ((base.has_pair(pair) || as_edited()) && is_as_arranged())
        };
        let mut rewrite = Rewrite { hides, shows, blanks, anew, ..Rewrite::default() };
        // Of two spaces that meet for the first time, the one goes that the text did not have before.
        let result = rewrite.read(window, &passage.margin, shown);
        let is_doubled = |pair: &&[u32]| {
            pair.iter().all(|&cell| window.cells[cell as usize].char == ' ')
                && passage.reach.start <= pair[1] as usize
                && pair[0] as usize <= passage.reach.end
                && ![When::Now, When::Before(passage.first.clone()), When::After(passage.last.clone())].into_iter().any(
                    |when| {
                        window.read(&(pair[0] as usize..pair[1] as usize + 1), &self.scene.lens(when)).has_pair(pair)
                    },
                )
        };
        for pair in result.cells.windows(2).filter(is_doubled) {
            let loose = pair[usize::from(base.has(pair[0] as usize) || !base.has(pair[1] as usize))] as usize;
            if !leave(&window.cells[loose]) {
                rewrite.shows.retain(|&cell| cell != loose);
                rewrite.blanks.push(loose);
            }
        }
        rewrite.blanks.sort_unstable();
        rewrite.blanks.dedup();
        rewrite.finish(window, &passage.margin, shown, stood).parting_rows(window, sides)
    }

    /// Deletes what shows of some cells, as whole values, unless the text had it before the passage's edits.
    pub fn removing(&self, passage: &Traced, cells: &Cells, goes: &dyn Fn(usize) -> bool) -> Rewrite {
        const MARGIN: u32 = 64;
        let (scene, window) = (&self.scene, self.window(passage));
        // A short passage is read whole, so that the result can be shown in it.
        let reach = if passage.is_short() { &passage.reach } else { cells };
        let margin = window.around(&(cells.start.min(reach.start)..cells.end.max(reach.end)), MARGIN, &window.all());
        let [now, base] = [When::Now, When::Base(passage.first.clone(), &scene.scope)]
            .map(|when| window.read(&margin, &scene.lens(when)));
        let wide = now.chars_in(&whole_values(cells.clone(), &[&now]));
        let is_marked = |at: usize| cells.contains(&(now.cells[at] as usize)) && goes(now.cells[at] as usize);
        let is_old = |at: usize| base.has(now.cells[at] as usize);
        let mut going: Vec<bool> = (0..now.chars.len()).map(|at| is_marked(at) && !is_old(at)).collect();
        let original: FxHashSet<&[char]> = (base.values())
            .filter(|value| {
                passage.core.contains(&base.cells_of(value).start)
                    && !value.clone().any(|at| now.has(base.cells[at] as usize))
            })
            .map(|value| &base.chars[value])
            .collect();
        for value in now.values().filter(|value| wide.start <= value.start && value.end <= wide.end) {
            let stays = value.clone().any(is_old) || original.contains(&now.chars[value.clone()]);
            let goes = !stays && value.clone().any(is_marked);
            going[value].fill(goes);
        }
        // A sign stays with the digits before it.
        for token in
            now.tokens().filter(|it| it.clone().any(|at| now.chars[at].is_numeric() && !going[at])).collect::<Vec<_>>()
        {
            token.filter(|&at| now.chars[at] == '%').for_each(|at| going[at] = false);
        }
        let mut hides: Vec<usize> = wide.filter(|&at| going[at]).map(|at| now.cells[at] as usize).collect();
        let lens = scene.lens(When::Standing);
        hides.retain(|&cell| !window.cells[cell].soft || lens.keeps(&window.cells[cell]));
        // Blanks alone would only push the words that stay together.
        if hides.iter().all(|&cell| window.cells[cell].char.is_whitespace()) {
            hides.clear();
        }
        let shown = |_, cell: &Cell| lens.shows(cell).then(|| !cell.soft || lens.keeps(cell));
        let rewrite = Rewrite { hides, ..Rewrite::default() };
        let blanks = loose_blanks(window, &rewrite.read(window, &margin, shown), &rewrite.hides);
        let rewrite = Rewrite { blanks, ..rewrite }.finish(window, &margin, shown, |pair| now.has_pair(pair));
        let shows = |cell: usize| window.cells[cell].visible;
        let (own, within) = (whole_values(cells.clone(), &[&now]), margin.clone());
        let leeway = Leeway { lenses: &[&lens], own, within, is_due: &shows, is_left: &|_| false, may_show: &shows };
        self.with_whole_words(passage, rewrite, &margin, &leeway)
    }
}

/// The characters of each of a passage's old values that has someone's whole sentence inside it, and no cell to `leave`.
fn parted_values(window: &Window, passage: &Traced, sides: &Sides, leave: &dyn Fn(&Cell) -> bool) -> Vec<Range<usize>> {
    let is_parted = |value: &Range<usize>| {
        let cells = sides.base.cells_of(value);
        passage.reach.contains(&cells.start)
            && cells.clone().any(|cell| sides.spares(cell) && !sides.base.has(cell))
            && !window.cells[cells].iter().any(leave)
    };
    if sides.spared.is_empty() { Vec::new() } else { sides.base.values().filter(is_parted).collect() }
}

/// The spaces beside some `hidden` cells that a reading has next to another space, a line's end or a tight mark.
fn loose_blanks(window: &Window, result: &Reading, hidden: &[usize]) -> Vec<usize> {
    let mut gaps: Vec<usize> = hidden.iter().map(|&cell| result.chars_in(&(cell..cell)).start).collect();
    gaps.dedup();
    let is_space = |at: &usize| {
        result.chars.get(*at).is_some_and(|&c| c.is_whitespace() && !is_line_end(c))
            && !window.cells[result.cells[*at] as usize].soft
    };
    let loose = gaps.into_iter().filter_map(|at| {
        let closes = result.chars.get(at).is_none_or(|&c| c.is_whitespace() || ")]”’.,;:!?".contains(c));
        let opens = result.chars[..at].last().is_none_or(|&c| is_line_end(c) || "([“‘".contains(c));
        at.checked_sub(1).filter(|before| closes && is_space(before)).or(Some(at).filter(|at| opens && is_space(at)))
    });
    let mut blanks: Vec<usize> = loose.map(|at| result.cells[at] as usize).collect();
    blanks.dedup();
    blanks
}
