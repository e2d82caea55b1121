//! Gathers marks into what a reviewer decides at once, and ranks that by what is at stake.

use std::rc::Rc;

use retract_prose::{holds_sentence, is_letter, values};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::check::Mark;
use super::entries::Entry;
use super::lines::{Cells, Lines};
use super::meter::is_spent;
use super::report::{LONGEST_QUOTE, Named};
use super::trace::Traced;
use crate::checkout::View;
use crate::local::{Op, Ops, Slots};
use crate::{Size, Spot, Stake, Why};

/// What is at stake is judged by this many characters.
const JUDGED: usize = 1_200;
/// In a long passage, a spot does not grow past this many cells.
const LONGEST_SPOT: usize = 240;

const NEGATIONS: [&str; 12] =
    ["no", "not", "non", "nor", "never", "neither", "none", "nothing", "cannot", "without", "except", "unless"];

/// A spot that has no outcomes yet.
pub(super) struct OpenSpot {
    pub spot: Spot,
    /// Those of its passage, which all its spots share. With none, it can only be left.
    pub edits: Rc<[Ops]>,
    /// The text of its kept places. `None` if it has only marks to check.
    pub words: Option<Vec<Slots>>,
    /// It is all of its passage.
    pub is_whole: bool,
}

/// A spot as it is being gathered.
struct Gathering {
    passage: usize,
    cells: Cells,
    ids: Vec<String>,
    by: Vec<Op>,
    stake: Stake,
    words: Option<Vec<Slots>>,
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
    pub(super) fn lone_spot(self, Named { id, mark, .. }: &Named<Mark>, edits: SmallVec<[Ops; 1]>) -> OpenSpot {
        let (text, by) = (self.quote(mark), self.authors(mark.by.iter().copied()));
        let (ids, stake, (passage, revert, actions, outcomes)) =
            (vec![id.clone()], stake(&text).min(Stake::Words), Default::default());
        let spot = Spot { ids, stake, at: mark.at, len: mark.len, by, passage, text, revert, actions, outcomes };
        OpenSpot { spot, edits: edits[..].into(), words: None, is_whole: false }
    }

    pub(super) fn spot_text(self, at: Size, len: Size) -> String {
        self.slice(at.chars as usize..(at.chars + len.chars.min(2 * LONGEST_QUOTE)) as usize)
    }
}

impl Lines<'_> {
    /// The spots of some unsettled entries, each of which comes with its passage, and marks. Both are in order.
    pub fn spots<'a>(
        &self,
        passages: &mut [Traced],
        kept: impl Iterator<Item = (usize, &'a Named<Entry>)>,
        check: impl Iterator<Item = &'a Named<Mark>>,
    ) -> Vec<OpenSpot> {
        let (view, mut all, mut spots) = (self.reader.view, Vec::<Gathering>::new(), Vec::new());
        for (passage, Named { id, mark: entry, .. }) in kept {
            let ([first, last], mut text) = (entry.ends(), String::new());
            let cells = self.cells_between(first, last);
            let is_near = |last: &Gathering| {
                passages[passage].is_short() || cells.start <= last.cells.end + 1 && last.cells.start <= cells.end + 1
            };
            if !all.last().is_some_and(|last| last.passage == passage && is_near(last)) {
                let (ids, by) = Default::default();
                all.push(Gathering { passage, cells: cells.clone(), ids, by, stake: Stake::Form, words: None });
            }
            entry.slots.iter().take(JUDGED).for_each(|&slots| view.history.spell(slots, &mut text));
            let spot = all.last_mut().expect("there is one now");
            spot.stake = spot.stake.min(stake(&text));
            spot.cells = spot.cells.start.min(cells.start)..spot.cells.end.max(cells.end);
            spot.words.get_or_insert_default().extend(entry.slots.iter().filter(|it| !it.first().is_space()));
            spot.ids.push(id.clone());
            spot.by.extend(&entry.by);
        }
        let with_places = Vec::from_iter(all.iter().map(|spot| self.extent(&spot.cells)));
        for named @ Named { id, mark, .. } in check {
            let next = with_places.partition_point(|&(at, len)| at + len < mark.at);
            if with_places.get(next).is_some_and(|&(at, _)| at <= mark.at + mark.len) {
                all[next].ids.push(id.clone());
                all[next].by.extend(&mark.by);
            } else if let Some(passage) = self.passage_at(passages, mark) {
                let cells = self.cells_at(mark.at.chars..(mark.at + mark.len).chars);
                all.push(Gathering {
                    passage,
                    cells,
                    ids: vec![id.clone()],
                    by: mark.by.clone(),
                    stake: Stake::Sentence,
                    words: None,
                });
            } else {
                spots.push(view.lone_spot(named, SmallVec::new()));
            }
        }
        let mut names = FxHashMap::default();
        for spot in all.into_iter().take_while(|_| !is_spent()) {
            self.trace(passages, spot.passage);
            let traced = &passages[spot.passage];
            let name = || (view.history.passage_id(&traced.edits), traced.edits[..].into());
            let name = names.entry(spot.passage).or_insert_with(name);
            spots.push(self.spot(spot, traced, name));
        }
        spots
    }

    /// The passage that a sentence's mark is about: the first in or against it that is contested, or else the first.
    fn passage_at(&self, all: &[Traced], mark: &Mark) -> Option<usize> {
        let extent = |passage: &Traced| self.extent(&passage.reach);
        let from = all.partition_point(|passage| (extent(passage).0 + extent(passage).1).chars < mark.at.chars);
        let near = || (from..all.len()).take_while(|&index| extent(&all[index]).0 <= mark.at + mark.len);
        near().find(|&index| !all[index].rivals.is_empty()).or(near().next()).filter(|_| mark.why != Why::Merged)
    }

    fn spot(&self, spot: Gathering, traced: &Traced, (id, edits): &(String, Rc<[Ops]>)) -> OpenSpot {
        let (view, Gathering { mut cells, ids, by, mut stake, words, .. }) = (self.reader.view, spot);
        let passage = match traced.is_short() {
            true => self.passage(traced),
            false => self.excerpt(traced, id.clone(), &(cells.start..cells.end.min(cells.start + LONGEST_SPOT))),
        };
        if traced.is_short() {
            cells = cells.start.min(traced.reach.start)..cells.end.max(traced.reach.end);
            if words.is_none() {
                stake = stake.min(self::stake(&passage.original)).min(self::stake(&passage.written));
            }
        }
        let ((at, len), (revert, actions, outcomes)) = (self.extent(&cells), Default::default());
        let (by, passage, text) = (view.authors(by), Some(passage), view.spot_text(at, len));
        let spot = Spot { ids, stake, at, len, by, passage, text, revert, actions, outcomes };
        OpenSpot { spot, edits: edits.clone(), words, is_whole: traced.is_short() }
    }
}
