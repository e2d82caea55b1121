//! Gathers marks into what a reviewer decides at once, and ranks that by what is at stake.

use std::ops::Range;

use retract_prose::{holds_sentence, is_letter, values};
use rustc_hash::{FxHashMap, FxHashSet};

use super::check::Mark;
use super::kept::Entry;
use super::lens::{Supposal, When};
use super::meter::is_spent;
use super::report::{Findings, LONGEST_QUOTE, Named};
use super::rewrite::Rewrite;
use super::survey::{Sides, Traced};
use super::window::Cells;
use crate::checkout::{OpSet, View};
use crate::local::Op;
use crate::{Action, Outcome, RunId, Size, Spot, Stake, Why};

/// What is at stake is judged by this many characters.
const JUDGED: usize = 1_200;
/// In a long passage, a spot does not grow past this many cells.
const LONGEST_SPOT: usize = 240;

/// Where `restore` deletes more bytes than this from a long passage, only its first spot offers that and lists them.
const MOST_REPEATED: usize = 1_200;

/// An outcome is compared with the present text this far beyond the spot, in characters.
const CONTEXT: u32 = 80;

const NEGATIONS: [&str; 12] =
    ["no", "not", "non", "nor", "never", "neither", "none", "nothing", "cannot", "without", "except", "unless"];

/// A spot as it is being gathered.
struct Gathered<'a> {
    places: Vec<&'a Named<Entry>>,
    passage: usize,
    cells: Cells,
    ids: Vec<String>,
    by: Vec<Op>,
    stake: Stake,
    /// Where its marks are in the present text.
    start: Size,
    end: Size,
}

/// What the spots of a long passage share.
struct Long {
    id: String,
    /// `None` unless the passage stands taken back.
    sides: Option<Sides>,
    /// What `restore` does, and the words that it deletes, while spots offer it.
    restoring: Option<(Rewrite, Vec<(String, String)>)>,
}

fn stake(text: &str) -> Stake {
    let chars: Vec<char> = text.chars().take(JUDGED).flat_map(char::to_lowercase).collect();
    let is_negation = |value: &[char]| {
        let stem: String = value.iter().take_while(|&&c| is_letter(c)).collect();
        NEGATIONS.contains(&stem.as_str()) || matches!(value, [.., 'n', '\'' | '’', 't'])
    };
    if chars.iter().any(|c| c.is_numeric()) {
        Stake::Number
    } else if values(&chars).any(|value| is_negation(&chars[value])) {
        Stake::Negation
    } else if holds_sentence(&text.chars().take(JUDGED).collect::<Vec<_>>()) {
        Stake::Sentence
    } else if chars.iter().any(|&c| is_letter(c)) {
        Stake::Words
    } else {
        Stake::Form
    }
}

impl View<'_> {
    /// The spot of a mark that is in no passage.
    pub(super) fn lone_spot(self, Named { id, mark, .. }: &Named<Mark>, revert: Option<RunId>) -> Spot {
        let (text, by) = (self.quote(mark), self.authors(mark.by.iter().copied()));
        let (ids, stake) = (vec![id.clone()], stake(&text).min(Stake::Words));
        Spot {
            ids,
            stake,
            at: mark.at,
            len: mark.len,
            by,
            passage: None,
            text,
            revert,
            actions: Vec::new(),
            outcomes: Vec::new(),
        }
    }
}

impl Findings<'_> {
    /// The spots of those of its marks that are not settled.
    pub fn spots(&self, kept: &[&Named<Entry>], check: &[&Named<Mark>]) -> Vec<Spot> {
        let kept = Vec::from_iter(kept.iter().copied().filter(|it| it.settled_by.is_none()));
        let check = check.iter().copied().filter(|it| it.settled_by.is_none());
        let is_of_passage = |it: &&Named<Mark>| matches!(it.mark.why, Why::Unread | Why::Beside | Why::Merged);
        let mut spots = self.gathered(&kept, &Vec::from_iter(check.clone().filter(is_of_passage)), Self::gather);
        let taken: FxHashSet<&String> = spots.iter().flat_map(|spot| &spot.ids).collect();
        let lone = check.filter(|it| !taken.contains(&it.id));
        spots.extend(Vec::from_iter(lone.map(|it| self.survey.scene.view.lone_spot(it, self.revert))));
        spots
    }

    /// Those in passages.
    fn gather(&self, kept: &[&Named<Entry>], check: &[&Named<Mark>]) -> Vec<Spot> {
        let (survey, view) = (&self.survey, self.survey.scene.view);
        let (mut gathered, mut cursor) = (Vec::<Gathered>::new(), (usize::MAX, 0));
        for &place in kept {
            let Named { id, mark, .. } = place;
            let Some(passage) = survey.passage_of(mark.part) else { continue };
            let (cells, mut text) = (self.cells_of(mark, &mut cursor), String::new());
            mark.slots.iter().take(JUDGED).for_each(|&slots| view.history.spell(slots, &mut text));
            let (start, end) = (mark.at, mark.at + mark.len);
            let is_short = survey.passages[passage].is_short();
            let is_near = |last: &Gathered| is_short || (last.end == start && cells.start <= last.cells.end + 1);
            match gathered.last_mut().filter(|last| last.passage == passage && is_near(last)) {
                Some(last) => {
                    last.ids.push(id.clone());
                    last.by.extend(&mark.by);
                    (last.stake, last.end, last.cells.end) = (last.stake.min(stake(&text)), end, cells.end);
                    last.places.push(place);
                }
                None => {
                    let (ids, by, stake) = (vec![id.clone()], mark.by.clone(), stake(&text));
                    gathered.push(Gathered { places: vec![place], passage, cells, ids, by, stake, start, end });
                }
            }
        }
        let with_places = gathered.len();
        for Named { id, mark, .. } in check {
            let (start, end) = (mark.at, mark.at + mark.len);
            let next = gathered[..with_places].partition_point(|spot| spot.end < start);
            if let Some(spot) = gathered[..with_places].get_mut(next).filter(|spot| spot.start <= end) {
                spot.ids.push(id.clone());
                spot.by.extend(&mark.by);
            } else if let Some(passage) = self.passage_at(mark) {
                let (cells, ids, by) = (survey.passages[passage].reach.clone(), vec![id.clone()], mark.by.clone());
                gathered.push(Gathered {
                    places: Vec::new(),
                    passage,
                    cells,
                    ids,
                    by,
                    stake: Stake::Sentence,
                    start,
                    end,
                });
            }
        }
        let (mut long, left) = (FxHashMap::default(), self.left());
        gathered.into_iter().take_while(|_| !is_spent()).map(|spot| self.spot(spot, &left, &mut long)).collect()
    }

    /// The cells of an entry. Entries come in order, so the search goes on from the `cursor`'s window and cell.
    pub fn cells_of(&self, entry: &Entry, cursor: &mut (usize, usize)) -> Cells {
        let passage = &self.survey.passages[self.survey.passage_of(entry.part).expect("an entry's zone is traced")];
        let (window, from) = (self.survey.window(passage), if cursor.0 == passage.window { cursor.1 } else { 0 });
        let near = window.cells_at(entry.at.chars..(entry.at + entry.len).chars);
        let find = |from: usize, slot| (from..near.end).find(|&index| window.cells[index].slot == slot);
        let start = find(near.start.max(from), entry.slots[0].first()).unwrap_or(near.start);
        *cursor = (passage.window, start);
        start..find(start, entry.slots[entry.slots.len() - 1].last()).map_or(near.end, |last| last + 1)
    }

    /// The passage that a sentence's mark is about: the first in or against it that is contested, or else the first.
    pub fn passage_at(&self, mark: &Mark) -> Option<usize> {
        let (survey, all) = (&self.survey, &self.survey.passages);
        let extent = |passage: &Traced| survey.window(passage).extent(&passage.reach);
        let from = all.partition_point(|passage| (extent(passage).0 + extent(passage).1).chars < mark.at.chars);
        let near = || (from..all.len()).take_while(|&index| extent(&all[index]).0 <= mark.at + mark.len);
        let found = near().find(|&index| !all[index].rivals.is_empty()).or(near().next());
        found.filter(|_| matches!(mark.why, Why::Unread | Why::Beside))
    }

    /// `long` has what is known of the long passages so far.
    fn spot(&self, spot: Gathered, left: &OpSet, long: &mut FxHashMap<usize, Long>) -> Spot {
        let (survey, view) = (&self.survey, self.survey.scene.view);
        let Gathered { places, passage: index, cells, ids, by, mut stake, mut start, mut end } = spot;
        let (traced, mut actions) = (&survey.passages[index], Vec::new());
        let outcomes;
        let passage = if traced.is_short() {
            let (passage, window) = (survey.passage(traced), survey.window(traced));
            let marked = if places.is_empty() { window.cells_at(start.chars..end.chars) } else { cells };
            let cells = marked.start.min(traced.reach.start)..marked.end.max(traced.reach.end);
            if places.is_empty() {
                stake = stake.min(self::stake(&passage.original)).min(self::stake(&passage.written));
            }
            let (span, all) = self.outcomes(traced, &places, left, cells);
            (start, end, outcomes) = (start.min(span.start), end.max(span.end), all);
            actions.extend(outcomes.iter().map(|outcome| outcome.action));
            passage
        } else {
            let long = long.entry(index).or_insert_with(|| self.long(traced, left));
            outcomes = self.outcomes_in_long(traced, long, &places, left, start.chars..end.chars);
            actions.extend(outcomes.iter().map(|it| it.action).chain(survey.scene.taken.then_some(Action::Keep)));
            survey.excerpt(traced, long.id.clone(), &(cells.start..cells.end.min(cells.start + LONGEST_SPOT)))
        };
        let text = view.slice(start.chars as usize..end.chars.min(start.chars + 2 * LONGEST_QUOTE) as usize);
        let (by, passage, revert) = (view.authors(by), Some(passage), self.revert);
        Spot { ids, stake, at: start, len: end - start, by, passage, text, revert, actions, outcomes }
    }

    fn long(&self, traced: &Traced, left: &OpSet) -> Long {
        let survey = &self.survey;
        let sides = survey.scene.taken.then(|| survey.sides(traced));
        let restoring = sides.as_ref().map(|sides| survey.restoring(traced, sides, &|cell| left.wrote(cell.slot)));
        let restoring = restoring.filter(|it| !it.forms_word).map(|rewrite| {
            let removes = survey.removals(traced, &rewrite);
            (rewrite, removes)
        });
        Long { id: survey.scene.view.history.passage_id(&traced.edits), sides, restoring }
    }

    /// How some `text` in a long passage would read after each settlement that deletes words, with all those words.
    fn outcomes_in_long(
        &self,
        traced: &Traced,
        long: &mut Long,
        places: &[&Named<Entry>],
        left: &OpSet,
        text: Range<u32>,
    ) -> Vec<Outcome> {
        let (survey, window) = (&self.survey, self.survey.window(traced));
        let cells = window.cells_at(text);
        let sides = long.sides.as_ref().filter(|_| places.iter().any(|it| it.mark.len.chars > 0));
        let removal = sides.map(|sides| self.removal(traced, sides, places, left)).filter(|it| !it.forms_word);
        let removal = removal.map(|rewrite| {
            let (removes, spaces) = (survey.removals(traced, &rewrite), rewrite.blanks_beside(window, &cells));
            Outcome { action: Action::Remove, text: rewrite.spell(&cells), removes, spaces }
        });
        let restoring = long.restoring.as_ref().map(|(rewrite, removes)| Outcome {
            action: Action::Restore,
            text: rewrite.spell(&cells),
            removes: removes.clone(),
            spaces: [0; 2],
        });
        long.restoring.take_if(|(_, removes)| removes.iter().map(|(_, it)| it.len()).sum::<usize>() > MOST_REPEATED);
        removal.into_iter().chain(restoring).collect()
    }

    /// How some cells, which hold a short passage, would read after each settlement that changes them. They are widened
    /// over the spaces beside them that one of those changes.
    fn outcomes(
        &self,
        traced: &Traced,
        places: &[&Named<Entry>],
        left: &OpSet,
        cells: Cells,
    ) -> (Range<Size>, Vec<Outcome>) {
        let (survey, window) = (&self.survey, self.survey.window(traced));
        let extent = |cells: &Cells| {
            let (at, len) = window.extent(cells);
            at..at + len
        };
        if !survey.scene.taken {
            return (extent(&cells), Vec::new());
        }
        let (sides, standing) = (survey.sides(traced), survey.scene.lens(When::Standing));
        let keeping = Supposal::of(survey.scene.view, &survey.scene.scope, &self.keeping(traced));
        let [kept, now] = [When::Decided(&keeping), When::Now].map(|when| survey.scene.lens(when));
        // An edit that is kept also hides again what has since come back inside it, however far that goes.
        let (mut cells, mending) = (cells, survey.mending(traced, &keeping));
        let (context, kept, now) = loop {
            let context = window.around(&cells, (cells.len() as u32).max(CONTEXT), &window.all());
            let kept = mending.over(window, &context, &kept);
            let now = window.read(&context, &now);
            let wider = kept.with_changes(&now, cells.clone(), |_| true);
            if std::mem::replace(&mut cells, wider) == cells {
                break (context, kept, now);
            }
        };
        let removal = (!places.is_empty()).then(|| self.removal(traced, &sides, places, left));
        let restoring = survey.restoring(traced, &sides, &|cell| left.wrote(cell.slot));
        let rewrites = removal.map(|it| (Action::Remove, it)).into_iter().chain([(Action::Restore, restoring)]);
        let rewrites = rewrites.map(|(action, it)| (action, it.over(window, &context, &standing)));
        let mut results: Vec<_> = rewrites.chain([(Action::Keep, kept)]).collect();
        results.retain(|(_, it)| !it.forms_word);
        let cells = results.iter().fold(cells, |cells, (_, it)| it.with_changes(&now, cells, |_| true));
        let own = extent(&cells);
        let kept = results.last().filter(|(action, _)| *action == Action::Keep);
        let mut rehearsed = kept.and_then(|(_, kept)| survey.rehearse_keep(traced, &cells, &keeping, kept));
        results.pop_if(|_| rehearsed.take_if(|(_, it)| it.forms_word).is_some());
        let span = rehearsed.as_ref().map_or(own.clone(), |(span, _)| span.clone());
        let slice = |start: Size, end: Size| survey.scene.view.slice(start.chars as usize..end.chars as usize);
        let (before, after) = (slice(span.start, own.start), slice(own.end, span.end));
        let outcome = |(action, rewrite): &(Action, Rewrite)| {
            // Blanks that go beside the cells may lie within the wider stretch.
            let blanks = rewrite.blanks_beside(window, &cells);
            let inside = [blanks[0].min((own.start - span.start).chars), blanks[1].min((span.end - own.end).chars)];
            let text = match &rehearsed {
                Some((_, rehearsed)) if *action == Action::Keep => rehearsed.text.clone(),
                _ => {
                    let start = before.chars().take(((own.start - span.start).chars - inside[0]) as usize);
                    start.chain(rewrite.spell(&cells).chars()).chain(after.chars().skip(inside[1] as usize)).collect()
                }
            };
            let spaces = [blanks[0] - inside[0], blanks[1] - inside[1]];
            Outcome { action: *action, text, removes: survey.removals(traced, rewrite), spaces }
        };
        let present = [&before[..], &now.spell(&cells), &after].concat();
        (span.clone(), results.iter().map(outcome).filter(|outcome| outcome.text != present).collect())
    }
}
