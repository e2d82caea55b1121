//! Traces a passage on its lines: the words that its edits changed, and how far others' corrections reach.

use std::cell::LazyCell;
use std::ops::Range;

use smallvec::SmallVec;

use super::lines::{Cells, Lines, Page, whole_values};
use super::meter::is_spent;
use super::passages::Group;
use super::past::When;
use super::reader::{Reader, Zone};
use super::scope::Strip;
use crate::checkout::Standing;
use crate::local::{Op, Ops};
use crate::{Error, Passage, Size};

/// How much of the present text is read on each side of a passage: enough for a word, or for others' corrections.
const WORD_MARGIN: u32 = 48;
pub(super) const CORRECTION_MARGIN: u32 = 600;

#[derive(Clone)]
pub(super) struct Traced {
    pub parts: Range<usize>,
    pub edits: SmallVec<[Ops; 1]>,
    /// The first and the last of them in each chain.
    first: SmallVec<[Op; 1]>,
    last: SmallVec<[Op; 1]>,
    /// What the edits changed, which [`Lines::trace`] widens to whole values.
    pub core: Cells,
    /// With others' corrections against it. No two passages share a cell.
    pub reach: Cells,
    /// The edits of others that contest it.
    pub rivals: Vec<Op>,
    is_traced: bool,
}

impl Traced {
    /// A longer one is not quoted whole at each of its places.
    pub fn is_short(&self) -> bool {
        self.reach.len() <= 1_200
    }
}

impl Reader<'_> {
    /// Visits the `wanted` zones, each with its lines and its passages, which are not yet traced.
    pub fn each_zone(
        &self,
        wanted: impl Fn(&Zone) -> bool,
        mut visit: impl FnMut(&Lines, &mut [Traced]),
    ) -> Result<(), Error> {
        let (groups, joined) = self.group()?;
        let mut groups = groups.into_iter().peekable();
        for zone in self.zones(|part| joined[part]).into_iter().take_while(|_| !is_spent()) {
            let own = Vec::from_iter(std::iter::from_fn(|| groups.next_if(|it| it.parts.end <= zone.touched.end)));
            let Some(lines) = wanted(&zone).then(|| Lines::new(self, zone.text)).flatten() else { continue };
            let place = |Group { parts, ends: [start, end], edits }| {
                let chains = || edits.chunk_by(|a: &Ops, b| a.chain == b.chain);
                let first = chains().map(|ops| Op { chain: ops[0].chain, seq: ops[0].start }).collect();
                let last = chains().map(|ops| Op { chain: ops[0].chain, seq: ops[ops.len() - 1].end - 1 }).collect();
                let core = lines.cells_between(start, end);
                Traced { parts, edits, first, last, reach: core.clone(), core, rivals: Vec::new(), is_traced: false }
            };
            visit(&lines, &mut Vec::from_iter(own.into_iter().map(place)));
        }
        Ok(())
    }

    /// Whether someone else wrote an operation that a passage's first edit had not seen.
    pub fn is_later(&self, passage: &Traced, op: Op) -> bool {
        !self.scope.owns(op) && !passage.first.iter().all(|&first| self.memo.saw(first, op))
    }

    /// Whether an operation on a passage's text contests it.
    pub fn is_rival(&self, passage: &Traced, op: Op) -> bool {
        let view = self.view;
        view.standing(op) == Standing::InEffect && view.history.chain(op.chain).edits_text && self.is_later(passage, op)
    }

    /// Those who wrote what shows of a strip, or deleted text of it that the passage had left standing.
    pub fn rivals_in(&self, passage: &Traced, strip: Strip) -> SmallVec<[Op; 2]> {
        let (view, is_rival) = (self.view, |op: &Op| self.is_rival(passage, *op));
        if strip.shows() {
            return strip.writers(view.history).filter(is_rival).collect();
        }
        if strip.wrote && strip.deleted || !strip.cutters(view).any(|op| is_rival(&op)) {
            return SmallVec::new();
        }
        let older = strip.by_writer(view.history).filter(|it| !self.is_later(passage, it.0));
        older.flat_map(|(_, part)| part.cutters(view)).filter(is_rival).collect()
    }
}

impl Lines<'_> {
    /// Whether someone who had not seen the review may have worked in a passage or against it.
    pub fn is_met(&self, passage: &Traced) -> bool {
        self.has_met(&self.around(&passage.core, WORD_MARGIN, &self.all()))
    }

    /// Finds the core, the reach and the rivals of one of the lines' passages.
    pub fn trace(&self, passages: &mut [Traced], index: usize) {
        let free = passages[..index].last().map_or(0, |before| before.reach.end);
        let room = free..passages.get(index + 1).map_or(self.all().end, |next| next.reach.start);
        let passage = &mut passages[index];
        if std::mem::replace(&mut passage.is_traced, true) {
            return;
        }
        let [before, after] = self.ends(passage, &self.around(&passage.core, WORD_MARGIN, &room));
        passage.core = whole_values(passage.core.clone(), &[&before, &after]);
        passage.reach = passage.core.clone();
        let mut near = self.within(&self.around(&passage.core, 2, &room)).flat_map(|it| it.1.ops(self.reader.view));
        if near.any(|op| self.reader.is_later(passage, op)) {
            self.contest(passage, &self.around(&passage.core, CORRECTION_MARGIN, &room));
        }
    }

    /// Some cells just before a passage's first edit, and just after its last.
    pub fn ends(&self, passage: &Traced, cells: &Cells) -> [Page; 2] {
        let [before, mut after] = self.pages(cells, [When::Before(&passage.first), When::After(&passage.last)]);
        // No key has seen what a Ctrl-Z or a redo left.
        if passage.last.iter().any(|&op| self.reader.scope.turns_others(op)) {
            let had = std::mem::take(&mut after);
            for (own, strip) in self.within(cells) {
                let shows = |cell: &usize| {
                    if strip.wrote || strip.deleted { !strip.deleted } else { had.cells.binary_search(cell).is_ok() }
                };
                let shown = own.zip(strip.chars(self.reader.view.history)).filter(|it| shows(&it.0));
                shown.for_each(|(cell, c)| (after.cells.push(cell), after.chars.push(c)).1);
            }
        }
        [before, after]
    }

    /// Others' whole sentences against a passage contest it, but are no part of it.
    fn contest(&self, passage: &mut Traced, margin: &Cells) {
        let (reader, history, core) = (self.reader, self.reader.view.history, passage.core.clone());
        let ([before], with) = (self.pages(margin, [When::Before(&passage.first)]), self.page_with(margin, true));
        let is_theirs = |strip: Strip| strip.writers(history).all(|op| reader.is_later(passage, op));
        let is_their_cell = |cell: &usize| self.within(&(*cell..cell + 1)).all(|it| is_theirs(it.1));
        let is_their_blank = |at: &usize| with.chars[*at].is_whitespace() && is_their_cell(&with.cells[*at]);
        let with_blanks = |Range { start, end }| {
            let start = (0..start).rev().take_while(is_their_blank).last().unwrap_or(start);
            with.cells_of(&(start..(end..with.chars.len()).take_while(is_their_blank).last().map_or(end, |at| at + 1)))
        };
        let theirs =
            with.sentences().filter(|it| with.cells[it.clone()].iter().all(is_their_cell) && with.is_whole(it));
        let spared = Vec::from_iter(theirs.map(with_blanks));
        let is_spared =
            |cell: usize| spared.get(spared.partition_point(|it| it.end <= cell)).is_some_and(|it| it.start <= cell);
        // What others deleted belongs to the passage only within its own sentences.
        let sentences = LazyCell::new(|| {
            let own = before.chars_in(&core);
            let all = before.sentences().filter(|it| it.start < own.end && own.start < it.end);
            all.reduce(|a, b| a.start..b.end).map_or(0..0, |it| before.cells_of(&it))
        });
        let mut against = Vec::new();
        let [start, end] = [false, true].map(|forward| {
            let (mut last, mut has_lost_words) = (None, false);
            for (mut cells, strip) in self.beside(&core, margin, forward).filter(|it| !it.1.is_soft) {
                let is_cut = !strip.shows() && !reader.rivals_in(passage, strip).is_empty();
                while let Some(cell) =
                    if forward { cells.next() } else { cells.next_back() }.filter(|_| is_cut || strip.shows())
                {
                    let was = before.cells.binary_search(&cell).ok().map(|at| before.chars[at]);
                    let ends_here = match was {
                        _ if strip.shows() => is_spared(cell) || !is_their_cell(&cell),
                        Some(c) => !(sentences.contains(&cell) || forward && has_lost_words && c.is_whitespace()),
                        None => continue,
                    };
                    if ends_here {
                        against.extend(is_spared(cell).then_some(cell..cell + 1));
                        return last;
                    }
                    (last, has_lost_words) = (Some(cell), has_lost_words || is_cut);
                }
            }
            last
        });
        let reach = start.unwrap_or(core.start)..end.map_or(core.end, |last| last + 1);
        let reach = whole_values(reach, &[&before, &with, &self.page_now(margin)]);
        let strips = against.iter().chain([&reach]).flat_map(|cells| self.within(cells));
        // What others wrote in between, and the run then deleted, would come back.
        let rivals = strips.flat_map(|(_, strip)| {
            let writers = strip.writers(history).filter(|&op| strip.deleted && reader.is_rival(passage, op));
            SmallVec::<[Op; 2]>::from_iter(writers.chain(reader.rivals_in(passage, strip)))
        });
        (passage.rivals, passage.reach) = (rivals.collect(), reach);
        passage.rivals.dedup();
    }

    /// A passage as the redline lists it, but for its readings.
    pub fn passage(&self, traced: &Traced) -> Passage {
        let view = self.reader.view;
        let mut standings = traced.edits.iter().flat_map(|&ops| view.standings_of(ops));
        let reverted = standings.all(|(standing, _)| standing != Standing::InEffect);
        self.describe(traced, (view.history.passage_id(&traced.edits), reverted), &traced.core, &traced.reach)
    }

    /// The part of a long passage at some cells, with a few words on each side.
    pub fn excerpt(&self, traced: &Traced, id: String, cells: &Cells) -> Passage {
        const CONTEXT: usize = 60;
        let wider = |by: usize| cells.start.saturating_sub(by)..(cells.end + by).min(self.all().end);
        let [before, after] = self.ends(traced, &wider(2 * CONTEXT));
        let cells = whole_values(wider(CONTEXT), &[&before, &after]);
        self.describe(traced, (id, self.reader.taken), &cells, &cells)
    }

    fn describe(&self, traced: &Traced, (id, reverted): (String, bool), core: &Cells, reach: &Cells) -> Passage {
        let ([original, written], (at, len)) =
            (self.ends(traced, core).map(|page| page.spell(core)), self.extent(reach));
        let mut own: Vec<(Size, Size)> = Vec::new();
        for (_, strip) in self.within(reach).filter(|it| it.1.wrote && it.1.shows()) {
            match own.last_mut() {
                Some((at, len)) if *at + *len == strip.at => *len = *len + strip.len,
                _ => own.push((strip.at, strip.len)),
            }
        }
        let present = self.reader.view.slice(at.chars as usize..(at + len).chars as usize);
        let contested = !traced.rivals.is_empty();
        Passage { id, at, len, original, written, present, reverted, own, contested, readings: None, moved_from: None }
    }
}
