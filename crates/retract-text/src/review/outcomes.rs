//! Words what the rule makes of each choice, as a text that would stand in the place of a spot or a passage.

use std::ops::Range;
use std::rc::Rc;

use super::reader::Reader;
use super::spots::OpenSpot;
use crate::checkout::View;
use crate::choosing::{Ask, Rehearsed};
use crate::local::{Ops, Slots};
use crate::{Action, Hunk, Outcome, Passage, Readings, Size};

/// Where `restore` deletes more bytes than this from a long passage, only its first spot offers that and lists them.
const MOST_REPEATED: usize = 1_200;

fn span_of(hunk: &Hunk) -> Range<Size> {
    hunk.at..hunk.at + Size::of(&hunk.removed)
}

fn widened(span: Range<Size>, other: Range<Size>) -> Range<Size> {
    span.start.min(other.start)..span.end.max(other.end)
}

/// How many spaces a hunk removes directly before a span, and after it, if it removes nothing else there.
fn loose_spaces(hunk: &Hunk, span: &Range<Size>) -> [u32; 2] {
    let own = span_of(hunk);
    let [before, after] =
        [span.start.chars.saturating_sub(own.start.chars), own.end.chars.saturating_sub(span.end.chars)];
    let count = |chars: &mut dyn Iterator<Item = char>, count: u32| {
        count * u32::from(chars.take(count as usize).filter(|&c| c == ' ').count() == count as usize)
    };
    [count(&mut hunk.removed.chars(), before), count(&mut hunk.removed.chars().rev(), after)]
}

impl View<'_> {
    /// A span of the text after those of some hunks that are in it or against it.
    fn after_hunks(self, span: &Range<Size>, hunks: &[Hunk]) -> String {
        let (mut text, mut done) = (String::new(), span.start.chars as usize);
        for hunk in hunks_at(hunks, span) {
            text += &(self.slice(done..hunk.at.chars as usize) + &hunk.inserted);
            done = span_of(hunk).end.chars as usize;
        }
        text + &self.slice(done..span.end.chars as usize)
    }
}

fn hunks_at<'a>(hunks: &'a [Hunk], span: &Range<Size>) -> &'a [Hunk] {
    let begun = &hunks[..hunks.partition_point(|hunk| hunk.at <= span.end)];
    let first = begun.partition_point(|hunk| hunk.at < span.start);
    &begun[first - usize::from(begun[..first].last().is_some_and(|hunk| span_of(hunk).end >= span.start))..]
}

impl Reader<'_> {
    /// Gives each spot of a passage the settlements that would change it, with how it would then read.
    pub fn add_outcomes(&self, spots: &mut [OpenSpot], left: &[Slots]) {
        let mut spots = Vec::from_iter(spots.iter_mut().filter(|it| self.taken && it.spot.passage.is_some()));
        spots.sort_by_key(|it| it.spot.at);
        let (mut asks, mut own) = (Vec::<Ask>::new(), Vec::new());
        // The spots of a long passage share its `restore`, and `keep` has no outcome there.
        for passage in spots.chunk_by(|a, b| Rc::ptr_eq(&a.edits, &b.edits)) {
            let (edits, shared) =
                (&passage[0].edits[..], asks.len()..asks.len() + 1 + usize::from(passage[0].is_whole));
            asks.extend([Action::Restore, Action::Keep][..shared.len()].iter().map(|&action| Ask {
                edits,
                action,
                words: &[],
            }));
            for OpenSpot { spot, words, is_whole, .. } in passage {
                let words = words.as_deref().filter(|_| *is_whole || spot.len.chars > 0);
                own.push(Vec::from_iter(words.map(|_| asks.len()).into_iter().chain(shared.clone())));
                asks.extend(words.map(|words| Ask { edits, action: Action::Remove, words }));
            }
        }
        let results = self.view.rehearse(&self.targets, left, &asks);
        let mut results = Vec::from_iter(asks.iter().map(|ask| ask.action).zip(results).map(Some));
        for (spot, own) in spots.into_iter().zip(own) {
            self.word(spot, &Vec::from_iter(own.iter().filter_map(|&index| results.get(index)?.as_ref())));
            for index in own.into_iter().filter(|_| !spot.is_whole) {
                let is_long =
                    |it: &mut (_, Rehearsed)| it.1.removes.iter().map(|it| it.1.len()).sum::<usize>() > MOST_REPEATED;
                results.get_mut(index).and_then(|result| result.take_if(is_long));
            }
        }
    }

    fn word(&self, OpenSpot { spot, is_whole, .. }: &mut OpenSpot, results: &[&(Action, Rehearsed)]) {
        let (view, mut span) = (self.view, spot.at..spot.at + spot.len);
        for hunk in results.iter().flat_map(|it| &it.1.hunks).filter(|_| *is_whole) {
            let ([before, after], own) =
                (loose_spaces(hunk, &span).map(|chars| Size { chars, utf16: chars }), span_of(hunk));
            span = widened(span, own.start + before..own.end - after);
        }
        let outcome = |(action, Rehearsed { hunks, removes }): &(Action, Rehearsed)| {
            let spaces = hunks_at(hunks, &span).iter().map(|hunk| loose_spaces(hunk, &span));
            let spaces = spaces.fold([0; 2], |all, own| [all[0] + own[0], all[1] + own[1]]);
            Outcome { action: *action, text: view.after_hunks(&span, hunks), removes: removes.clone(), spaces }
        };
        let present = view.after_hunks(&span, &[]);
        spot.outcomes = results.iter().map(|it| outcome(it)).filter(|it| !*is_whole || it.text != present).collect();
        spot.actions = spot.outcomes.iter().map(|it| it.action).chain((!*is_whole).then_some(Action::Keep)).collect();
        (spot.at, spot.len) = (span.start, span.end - span.start);
        spot.text = view.spot_text(spot.at, spot.len);
    }

    /// Gives some contested passages their readings. Each comes with its edits and its rivals' authors.
    pub fn add_readings(&self, passages: Vec<(&mut Passage, &[Ops], Vec<String>)>) {
        let actions = [Action::Leave, Action::Keep, Action::Restore];
        let asks = passages.iter().flat_map(|&(_, edits, _)| actions.map(|action| Ask { edits, action, words: &[] }));
        let (view, results) = (self.view, self.view.rehearse(&self.targets, &[], &Vec::from_iter(asks)));
        for ((passage, _, by), results) in passages.into_iter().zip(results.as_chunks::<3>().0) {
            let hunks = results.iter().flat_map(|it| &it.hunks);
            let span = hunks.map(span_of).fold(passage.at..passage.at + passage.len, widened);
            let [exact, keep, original] = results.each_ref().map(|it| view.after_hunks(&span, &it.hunks));
            (passage.at, passage.len, passage.present) =
                (span.start, span.end - span.start, view.after_hunks(&span, &[]));
            passage.readings = Some(Readings { exact, keep, original, by, removes: results[2].removes.clone() });
        }
    }
}
