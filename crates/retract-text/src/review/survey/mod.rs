//! Traces passages in their windows: the words that their edits changed, and how far others' corrections reach.

mod abridged;
mod pieces;

use std::cell::LazyCell;
use std::ops::Range;

use retract_prose::{holds_sentence, is_line_end, values};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::lens::{Edits, When};
use super::meter::{affords, is_spent};
use super::passages::Group;
use super::rehearsal::Rehearsal;
use super::scene::{STRETCH_STEPS, Scene, Touched, Zone};
use super::sparing::Unplaced;
use super::window::{Cell, Cells, MOST_CELLS, Reading, Window, whole_values};
use crate::checkout::{MarkKind, Standing};
use crate::local::{Op, Ops};
use crate::{Error, Passage};

/// How much of the present text is read on each side of a passage: enough for a word, or for others' corrections.
const WORD_MARGIN: u32 = 48;
const CORRECTION_MARGIN: u32 = 600;
/// So many sentences that have lost their ends are read as they were written.
const MOST_LOST_STOPS: usize = 8;

#[derive(Clone)]
pub(super) struct Traced {
    pub window: usize,
    pub parts: Range<usize>,
    pub edits: SmallVec<[Ops; 1]>,
    /// The first and the last of them in each chain.
    pub first: Edits,
    pub last: Edits,
    /// The whole values that the edits changed.
    pub core: Cells,
    /// With others' corrections against it. No two passages share a cell.
    pub reach: Cells,
    /// With the text that it was judged by.
    pub margin: Cells,
    /// The edits of others that contest it.
    pub rivals: Vec<Op>,
}

/// What [`Survey::each`] calls.
pub(super) type Visit<'a> = &'a mut dyn FnMut(&Survey, &Traced, Option<Passage>);

impl Traced {
    /// With no cells yet.
    pub fn of(Group { parts, edits, start }: Group) -> Self {
        let chains = || edits.chunk_by(|a, b| a.chain == b.chain);
        let first = chains().map(|ops| start.unwrap_or(Op { chain: ops[0].chain, seq: ops[0].start })).collect();
        let last = chains().map(|ops| Op { chain: ops[0].chain, seq: ops[ops.len() - 1].end - 1 }).collect();
        Self { window: 0, parts, edits, first, last, core: 0..0, reach: 0..0, margin: 0..0, rivals: Vec::new() }
    }

    /// A longer one is not quoted whole at each of its places.
    pub fn is_short(&self) -> bool {
        self.reach.len() <= 1_200
    }
}

/// A passage's margin in the three versions that choices are made from.
pub(super) struct Sides {
    pub base: Reading,
    pub with: Reading,
    pub without: Reading,
    /// Others' whole sentences and lines, with the white space that they typed around them. In order.
    pub spared: Vec<Cells>,
}

impl Sides {
    pub fn spares(&self, cell: usize) -> bool {
        self.spared
            .get(self.spared.partition_point(|cells| cells.end <= cell))
            .is_some_and(|cells| cells.contains(&cell))
    }
}

fn is_stop(c: char) -> bool {
    matches!(c, '.' | '!' | '?')
}

/// The sentences that a passage's edits changed, as they stood before.
fn own_sentences(base: &Reading, core: &Cells) -> Option<Range<usize>> {
    let own = base.chars_in(core);
    base.sentences().filter(|it| it.start < own.end && own.start < it.end).reduce(|a, b| a.start..b.end)
}

/// Whether a sentence stands alone in place of a passage's own, with most words the same. Then it is a correction.
fn restates((base, own): (&Reading, &Range<usize>), (with, sentence): (&Reading, &Range<usize>)) -> bool {
    fn words(text: &[char]) -> FxHashSet<&[char]> {
        values(text).map(|value| &text[value]).collect()
    }
    let (old, new) = (base.cells_of(own), with.cells_of(sentence));
    let mut there = with.chars_in(&(old.start.min(new.start)..old.end.max(new.end)));
    there.all(|at| sentence.contains(&at) || with.chars[at].is_whitespace()) && {
        let (old, new) = (words(&base.chars[own.clone()]), words(&with.chars[sentence.clone()]));
        2 * old.intersection(&new).count() > old.len().max(new.len())
    }
}

pub(super) struct Survey<'v> {
    pub scene: Scene<'v>,
    /// In document order, each with its passages.
    pub windows: Vec<(Window, Range<usize>)>,
    pub passages: Vec<Traced>,
    pub unplaced: Unplaced,
    pub rehearsal: Rehearsal,
    /// The zones that were too large to read, as offsets of the present text.
    pub unread: Vec<Range<u32>>,
}

impl<'v> Survey<'v> {
    /// The passages in the zones that others have come near, or that are `wanted`.
    pub fn noisy(scene: Scene<'v>, wanted: impl Fn(&Scene, &Zone) -> bool) -> Self {
        Self::new(scene, wanted, MOST_CELLS, None)
    }

    /// Visits the same passages with one window at a time, so that there may be any number. One that is too long for a
    /// window comes with all that is known of it, and its window is abridged or missing.
    pub fn each(scene: Scene<'v>, wanted: impl Fn(&Scene, &Zone) -> bool, visit: Visit) -> Result<Self, Error> {
        Self::each_within(scene, wanted, MOST_CELLS, visit)
    }

    /// The same, with the `most` cells that an abridged window may have.
    pub fn each_within(
        scene: Scene<'v>,
        wanted: impl Fn(&Scene, &Zone) -> bool,
        most: usize,
        visit: Visit,
    ) -> Result<Self, Error> {
        const TOO_LARGE: &str = "these edits wrote or deleted over a million clauses, each by itself, which is too many \
            to list as passages; they can still be taken back whole, with no choices";
        Some(Self::new(scene, wanted, most, Some(visit)))
            .filter(|it| it.unread.is_empty())
            .ok_or(Error::TooLarge(TOO_LARGE))
    }

    pub fn empty(scene: Scene<'v>) -> Self {
        let (windows, passages, unplaced, rehearsal, unread) = Default::default();
        Self { scene, windows, passages, unplaced, rehearsal, unread }
    }

    fn new(
        mut scene: Scene<'v>,
        wanted: impl Fn(&Scene, &Zone) -> bool,
        most: usize,
        mut visit: Option<Visit>,
    ) -> Self {
        let is_read = |scene: &Scene, zone: &Zone| wanted(scene, zone) || scene.is_noisy(zone);
        if !scene.zones(|_| false).iter().any(|zone| is_read(&scene, zone)) {
            return Self::empty(scene);
        }
        let chars: usize = scene.touched.iter().map(|one| one.stretch.slots.len() as usize).sum();
        let is_long = chars > MOST_CELLS;
        if !affords(chars + STRETCH_STEPS * scene.touched.len()) || (is_long && scene.has_too_many_clauses()) {
            let zones = scene.zones(|_| false).into_iter().filter(|zone| is_read(&scene, zone));
            return Self { unread: zones.map(|zone| zone.text).collect(), ..Self::empty(scene) };
        }
        let (groups, joined) = scene.group(is_long);
        let unplaced = Unplaced::of(&scene, groups.iter().flat_map(|it| &it.edits).copied());
        let zones = scene.in_pieces(scene.zones(|part| joined[part]), &groups);
        let (mut survey, mut room, mut groups) =
            (Self { unplaced, ..Self::empty(scene) }, MOST_CELLS, groups.into_iter().peekable());
        for zone in zones.into_iter().take_while(|_| !is_spent()) {
            let groups: Vec<Group> =
                std::iter::from_fn(|| groups.next_if(|it| it.parts.end <= zone.touched.end)).collect();
            let noisy = survey.scene.is_noisy(&zone);
            if !noisy && !wanted(&survey.scene, &zone) {
                continue;
            }
            let fits = survey.scene.size_of(&zone) <= room;
            match (fits.then(|| Window::of_zone(&survey.scene, &zone, room)).flatten(), &mut visit) {
                (Some(window), None) => {
                    room -= window.cells.len();
                    survey.add(window, groups, noisy);
                }
                (Some(window), Some(visit)) => {
                    survey.add(window, groups, noisy);
                    survey.passages.iter().take_while(|_| !is_spent()).for_each(|it| visit(&survey, it, None));
                    (survey.windows, survey.passages) = Default::default();
                }
                (None, None) => match survey.unread.last_mut().filter(|last| zone.text.start <= last.end) {
                    Some(last) => last.end = zone.text.end,
                    None => survey.unread.push(zone.text),
                },
                (None, Some(visit)) => {
                    let is_alone = groups.len() == 1;
                    for group in groups {
                        let Some((mut traced, passage)) = survey.skim(group.clone()) else { break };
                        let is_contested = is_alone && passage.contested;
                        if let Some(window) = is_contested.then(|| survey.abridged(&zone, &traced, most)).flatten() {
                            survey.add(window, vec![group], true);
                            let Some(placed) = survey.passages.pop() else { break };
                            traced = Traced { rivals: traced.rivals, ..placed };
                        }
                        visit(&survey, &traced, Some(passage));
                        survey.windows.clear();
                    }
                }
            }
        }
        if is_spent() { Self::empty(survey.scene) } else { survey }
    }

    fn add(&mut self, window: Window, groups: Vec<Group>, noisy: bool) {
        let (mut cores, mut next): (Vec<Cells>, _) = (Vec::new(), 0);
        for Group { parts, .. } in &groups {
            let find = |from: usize, slot| (from..window.cells.len()).find(|&index| window.cells[index].slot == slot);
            let slots = |part: usize| self.scene.touched[part].stretch.slots;
            let start = find(next, slots(parts.start).first()).expect("a zone holds its stretches");
            next = find(start, slots(parts.end - 1).last()).expect("a zone holds its stretches") + 1;
            cores.push(start..next);
        }
        let (index, from, mut free) = (self.windows.len(), self.passages.len(), 0);
        self.windows.push((window, from..from + groups.len()));
        for (number, group) in groups.into_iter().enumerate().take_while(|_| !is_spent()) {
            let (window, core) = (&self.windows[index].0, cores[number].clone());
            let room = free..cores.get(number + 1).map_or(window.cells.len(), |next| next.start);
            let (margin, reach) = (window.around(&core, WORD_MARGIN, &room), core.clone());
            let mut traced = Traced { window: index, core, reach, margin, ..Traced::of(group) };
            let [before, after] = self.ends(&traced, &traced.margin);
            traced.core = whole_values(traced.core, &[&before, &after]);
            traced.reach = traced.core.clone();
            let is_quiet = |cell: &Cell| self.scene.is_quiet(cell.slot.chain, cell.marks);
            if noisy && !window.cells[window.around(&traced.core, 2, &room)].iter().all(is_quiet) {
                traced.margin = window.around(&traced.core, CORRECTION_MARGIN, &room);
                self.contest(&mut traced);
            }
            free = traced.reach.end;
            self.passages.push(traced);
        }
    }

    pub fn window(&self, passage: &Traced) -> &Window {
        &self.windows[passage.window].0
    }

    pub fn touched(&self, cell: &Cell) -> Option<&Touched> {
        cell.part().map(|part| &self.scene.touched[part])
    }

    /// The passage that holds a touched stretch, if it was traced.
    pub fn passage_of(&self, part: usize) -> Option<usize> {
        let index = self.passages.partition_point(|passage| passage.parts.end <= part);
        self.passages.get(index).filter(|passage| passage.parts.contains(&part)).map(|_| index)
    }

    /// Some cells just before a passage's first edit, and just after its last.
    pub fn ends(&self, passage: &Traced, cells: &Cells) -> [Reading; 2] {
        [When::Before(passage.first.clone()), When::After(passage.last.clone())]
            .map(|when| self.window(passage).read(cells, &self.scene.lens(when)))
    }

    /// Whether someone else wrote an operation that a passage's first edit had not seen.
    pub fn is_later(&self, passage: &Traced, op: Op) -> bool {
        !self.scene.scope.owns(op) && !self.scene.past.all_saw(&passage.first, op)
    }

    /// Whether an operation on a passage's text contests it.
    pub fn is_rival(&self, passage: &Traced, op: Op) -> bool {
        let view = self.scene.view;
        self.is_later(passage, op) && view.standing(op) == Standing::InEffect && view.history.chain(op.chain).edits_text
    }

    pub fn sides(&self, passage: &Traced) -> Sides {
        let (window, margin) = (self.window(passage), &passage.margin);
        let mut sides = self.sides_in(passage, margin);
        // The margin ends at the next passage, which may lie inside a sentence of someone else's.
        let is_theirs = |&cell: &u32| {
            let cell = cell as usize;
            !sides.base.has(cell) && !sides.spares(cell) && self.is_later(passage, window.cells[cell].writer)
        };
        let edges = [&sides.with, &sides.without].map(|it| [it.cells.first(), it.cells.last()]);
        if edges.into_iter().flatten().flatten().any(is_theirs) {
            sides.spared = self.sides_in(passage, &window.around(margin, CORRECTION_MARGIN, &window.all())).spared;
        }
        sides
    }

    fn sides_in(&self, passage: &Traced, cells: &Cells) -> Sides {
        let (scene, window) = (&self.scene, self.window(passage));
        let [base, with, without] =
            [When::Base(passage.first.clone(), &scene.scope), When::With(&scene.scope), When::Without(&scene.scope)]
                .map(|when| window.read(cells, &scene.lens(when)));
        let is_theirs = |cell: usize| !base.has(cell) && self.is_later(passage, window.cells[cell].writer);
        let (own, mut spared) = (LazyCell::new(|| own_sentences(&base, &passage.core)), Vec::<Cells>::new());
        // A sentence is theirs also if the run has since changed words in it, and if a correction holds those. So is what
        // is left of one that they once finished.
        let is_their_stop = |&cell: &usize| is_stop(window.cells[cell].char) && is_theirs(cell);
        let lost_stops = cells.clone().filter(|&cell| !with.has(cell) && !without.has(cell)).filter(is_their_stop);
        let finished = lost_stops.map(|cell| window.cells[cell].writer).filter(|&op| self.is_rival(passage, op));
        let finished = finished.take(MOST_LOST_STOPS).map(|op| scene.lens(When::After(Edits::from_elem(op, 1))));
        let earlier = Vec::from_iter(finished.map(|lens| window.read(cells, &lens)));
        for text in [&with, &without].into_iter().chain(&earlier) {
            let cell = |at: usize| text.cells[at] as usize;
            let was_whole =
                |sentence: &Range<usize>| self.is_rest_of_sentence(passage, (text, sentence), cells, &is_theirs);
            let is_their_blank = |&at: &usize| text.chars[at].is_whitespace() && is_theirs(cell(at));
            // It is still theirs if someone has put a word in small letters at its start.
            let mut capitals = Reading { chars: text.chars.clone(), cells: text.cells.clone() };
            for at in (0..text.chars.len()).filter(|&at| text.chars[at].is_lowercase()) {
                let writer = |at: usize| scene.view.history.chain(window.cells[cell(at)].writer.chain).run;
                let end = || (at..text.chars.len()).find(|&at| text.chars[at] == '.');
                if matches!(text.chars[..at], [] | [.., '.', ' '] | [.., '\n'])
                    && is_theirs(cell(at))
                    && end().is_some_and(|end| writer(end) != writer(at))
                {
                    capitals.chars[at] = 'A';
                }
            }
            // Words that are alone in a line of the run's, once the run's own have gone from it.
            let is_stranded = |sentence: &Range<usize>| {
                let is_runs_end = |at: usize| {
                    text.chars.get(at).is_some_and(|&c| is_line_end(c))
                        && scene.scope.owns(window.cells[cell(at)].writer)
                };
                let Range { start, end } = with.chars_in(&text.cells_of(sentence));
                let fills_line =
                    [start.wrapping_sub(1), end].map(|at| with.chars.get(at).is_none_or(|&c| is_line_end(c)));
                (is_runs_end(sentence.start.wrapping_sub(1)) || is_runs_end(sentence.end))
                    && !holds_sentence(&text.chars[sentence.clone()])
                    && (fills_line != [true; 2] || end - start > sentence.len())
            };
            let is_spared = |sentence: &Range<usize>| {
                let is_later = |at: usize| {
                    !base.has(at) && scene.scope.owns(window.cells[at].writer) && {
                        scene.past.saw(window.cells[at].writer, window.cells[cell(sentence.end - 1)].writer)
                    }
                };
                !sentence.is_empty()
                    && (is_theirs(cell(sentence.end - 1)) || window.cells[cell(sentence.end - 1)].soft)
                    && !is_stranded(sentence)
                    && (window.is_whole(&capitals, sentence, |at| is_theirs(at) || is_later(at)) || was_whole(sentence))
                    && !own.as_ref().is_some_and(|own| restates((&base, own), (text, sentence)))
            };
            // It runs on from other words where the stop before it has gone.
            let follows_stop = |&at: &usize| {
                let mut gap = (0..cell(at)).rev().take_while(|&it| !text.has(it) || window.cells[it].char == ' ');
                text.chars[at].is_uppercase() && gap.any(|it| window.cells[it].char == '.')
            };
            let with_tails = |Range { start, end }| {
                [start].into_iter().chain((start + 1..end).filter(follows_stop)).map(move |start| start..end)
            };
            let sentences = text.sentences().chain(capitals.sentences()).flat_map(with_tails);
            for Range { start, end } in sentences.chain(text.lines()).filter(is_spared) {
                // Words that have come between it and its blanks since are no part of it.
                let is_next = |at: usize| {
                    (cell(at - 1) + 1..cell(at)).all(|it| window.cells[it].soft || !(with.has(it) || without.has(it)))
                };
                let end = (start + 1..end).rev().take_while(is_their_blank).last().unwrap_or(end);
                let before = (0..start).rev().take_while(|at| is_their_blank(at) && is_next(at + 1));
                let after = (end..text.chars.len()).take_while(|at| is_their_blank(at) && is_next(*at));
                let (start, end) = (before.last().unwrap_or(start), after.last().map_or(end, |at| at + 1));
                spared.push(text.cells_of(&(start..end)));
            }
        }
        spared.sort_unstable_by_key(|cells| cells.start);
        spared.dedup_by(|next, last| (next.start < last.end).then(|| last.end = last.end.max(next.end)).is_some());
        Sides { base, with, without, spared }
    }

    /// Whether some characters are all that cuts have left of a whole sentence of someone else's, up to its stop.
    fn is_rest_of_sentence(
        &self,
        passage: &Traced,
        (text, rest): (&Reading, &Range<usize>),
        cells: &Cells,
        is_theirs: &dyn Fn(usize) -> bool,
    ) -> bool {
        let (window, own) = (self.window(passage), text.cells_of(rest));
        let stop = &window.cells[own.end - 1];
        is_stop(stop.char) && text.cells[rest.clone()].iter().all(|&cell| is_theirs(cell as usize)) && {
            let then = window.read(cells, &self.scene.lens(When::After(Edits::from_elem(stop.writer, 1))));
            let is_it =
                |whole: &Range<usize>| then.cells_of(whole).start <= own.start && then.cells_of(whole).end == own.end;
            then.sentences().find(is_it).is_some_and(|whole| window.is_whole(&then, &whole, is_theirs))
        }
    }

    /// Finds how far others' corrections reach, and who made them.
    fn contest(&self, passage: &mut Traced) {
        let (sides, window, core) = (self.sides(passage), self.window(passage), passage.core.clone());
        let Sides { base, with, without, .. } = &sides;
        // What others deleted belongs to the passage only within its own sentence.
        let sentence = own_sentences(base, &core).map_or(0..0, |it| base.cells_of(&it));
        let outwards = |cells: &mut dyn Iterator<Item = usize>| {
            let (mut last, mut lost_words) = (None, false);
            for cell in cells.filter(|&cell| !window.cells[cell].soft) {
                let (was, is) = (base.has(cell), without.has(cell) || with.has(cell));
                let is_lost_blank = lost_words && window.cells[cell].char.is_whitespace() && cell >= core.end;
                if (was && (is || !(sentence.contains(&cell) || is_lost_blank))) || sides.spares(cell) {
                    return (last, Some(cell));
                }
                (last, lost_words) = (if was || is { Some(cell) } else { last }, lost_words || was);
            }
            (last, None)
        };
        let (start, before) = outwards(&mut (passage.margin.start..core.start).rev());
        let (end, after) = outwards(&mut (core.end..passage.margin.end));
        let reach = start.unwrap_or(core.start)..end.map_or(core.end, |last| last + 1);
        passage.reach = whole_values(reach, &[base, with, without]);

        let view = self.scene.view;
        let against = [before, after].into_iter().flatten().filter(|&cell| sides.spares(cell));
        for index in passage.reach.clone().chain(against).filter(|&cell| !window.cells[cell].soft) {
            let cell = &window.cells[index];
            let mattered = base.has(index) || self.touched(cell).is_some_and(|it| it.wrote && !it.deleted);
            let deleters = view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete).filter(|_| mattered);
            let writer = (with.has(index) || without.has(index)).then_some(cell.writer);
            for op in deleters.chain(writer) {
                if passage.rivals.last() != Some(&op) && self.is_rival(passage, op) {
                    passage.rivals.push(op);
                }
            }
        }
    }
}
