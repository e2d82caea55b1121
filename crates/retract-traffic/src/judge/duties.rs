//! What the rules ask for outright, where `holds` only says what they allow. A duty is asked only at a *quiet* place:
//! all else that was ever done near it was in effect for both writers, and still is.

use super::{FaultKind, Judge};
use crate::judge::holds::SHORT;
use crate::ledger::{Act, Ledger, Set, Shown, WordId, has, meet, members, set_of};
use crate::story::How;
use crate::words::Gap;

pub(super) fn is_near(ledger: &Ledger, one: usize, other: usize) -> bool {
    let (one, other) = (&ledger.acts[one], &ledger.acts[other]);
    one.adjoins(other) || meet(&one.flanks, &other.flanks)
}

/// A run's replacement that has been taken back, or restored, since the author of `by` saw it.
struct Meeting<'a> {
    site: Set,
    first: &'a Act,
    by: &'a Act,
    /// Its side that they had before them, and its other side.
    shown: Vec<WordId>,
    hidden: Vec<WordId>,
}

impl Judge<'_> {
    fn shows(&self, word: WordId) -> usize {
        self.page.iter().filter(|shown| shown.spelling == self.scene.ledger.words[word].spelling).count()
    }

    fn is_unique(&self, word: WordId) -> bool {
        let ledger = self.scene.ledger;
        ledger.spellings[&ledger.words[word].spelling].len() == 1
    }

    fn is_quiet(&self, acts: Set) -> bool {
        let ledger = self.scene.ledger;
        let near = members(self.scene.known & !acts).filter(|&it| members(acts).any(|act| is_near(ledger, it, act)));
        near.into_iter().all(|ground| {
            let is_under =
                |act: &Act| has(act.saw & !act.saw_out & !act.alongside, ground) && act.run != ledger.acts[ground].run;
            has(self.scene.live, ground) && members(acts).all(|act| is_under(&ledger.acts[act]))
        })
    }

    /// Rules 3 and 4, and the rule on pastes, for reverts and undos alike.
    pub(super) fn check_holds(&mut self) {
        let ledger = self.scene.ledger;
        for by in members(self.scene.live) {
            let (act, out) = (&ledger.acts[by], self.scene.known & !self.scene.live);
            let flipped = act.saw & !act.alongside & (act.saw_out ^ out) & !ledger.acts_of(act.run);
            let mut met = set_of(members(flipped).filter(|&other| is_near(ledger, other, by)));
            while let Some(first) = members(met).next() {
                let is_streamed = |a: &Act, b: &Act| a.how == How::Stream && b.streams_on(a);
                let site = ledger.linked(first, self.scene.own(first), is_streamed);
                met &= !site;
                let alike = if has(out, first) { out } else { self.scene.live };
                if site & flipped & alike == site && self.is_quiet(site | 1 << by) {
                    let [old, new] = ledger.net(site);
                    let (shown, hidden) = if has(out, first) { (new, old) } else { (old, new) };
                    let first = &ledger.acts[site.trailing_zeros() as usize];
                    self.check_meeting(&Meeting { site, first, by: act, shown, hidden });
                }
            }
        }
    }

    fn check_meeting(&mut self, meeting: &Meeting) {
        let Meeting { site, first, by, shown, hidden } = meeting;
        let ledger = self.scene.ledger;
        let is_as_seen = shown.iter().all(|&word| by.showed(word)) && !hidden.iter().any(|&word| by.showed(word));
        let are_unique = |words: &[WordId]| words.iter().all(|&word| self.is_unique(word));
        let is_phrase = !first.crosses && !first.breaks && first.edges.contains(&Gap::Space) && !hidden.is_empty();
        let is_all_struck = shown.iter().all(|word| by.gone.contains(word));
        let overwrites = meet(&by.gone, shown) && !by.new.is_empty() && !by.crosses && !by.breaks;
        let left: Vec<WordId> = shown.iter().copied().filter(|word| !by.gone.contains(word)).collect();
        let spelt = |words: &[WordId]| words.iter().map(|&word| &ledger.words[word].spelling).collect::<Vec<_>>();

        let (duty, stay, away) = if !is_as_seen {
            return;
        } else if is_phrase && by.gone == *shown && spelt(&by.new) == spelt(hidden) && meeting.is_same_spot() {
            let doubled = hidden.iter().find(|&&word| self.shows(word) > 1);
            self.verdict.duties.typed_back += 1;
            return doubled.into_iter().for_each(|&word| self.fault(FaultKind::NotHeld, word));
        } else if !are_unique(shown) || !are_unique(hidden) {
            return;
        } else if is_phrase && overwrites && (shown.len() <= SHORT || is_all_struck) {
            (&mut self.verdict.duties.overwritten, left, hidden.clone())
        } else if is_phrase && is_all_struck && site.count_ones() == 1 && meeting.cuts_surroundings() {
            (&mut self.verdict.duties.surroundings, Vec::new(), hidden.clone())
        } else if by.is_paste() && overwrites && site & self.scene.live == 0 {
            let sentence = by.sentence_of(by.gone[0]);
            let supplied = left.into_iter().filter(|word| sentence.contains(word)).collect();
            (&mut self.verdict.duties.supplied, supplied, Vec::new())
        } else {
            return;
        };
        *duty += 1;
        let went = stay.into_iter().find(|&word| self.shows(word) == 0);
        let wrong = away.into_iter().find(|&word| self.shows(word) > 0).or(went);
        wrong.into_iter().for_each(|word| self.fault(FaultKind::NotHeld, word));
    }

    /// Two who overwrote one word at the same time have both their spellings shown, and marked.
    pub(super) fn check_rivals(&mut self) {
        let ledger = self.scene.ledger;
        for (a, b) in self.races(self.scene.live).filter(|(a, b)| a < b).collect::<Vec<_>>() {
            let both = [&ledger.acts[a], &ledger.acts[b]];
            let is_plain = |act: &&Act| {
                act.gone.len() == 1 && act.new.len() == 1 && !act.partial && !act.crosses && self.is_unique(act.new[0])
            };
            if both[0].gone != both[1].gone || !both.iter().all(is_plain) || !self.is_quiet(1 << a | 1 << b) {
                continue;
            }
            self.verdict.duties.rivals += 1;
            match both.map(|act| self.positions[act.new[0]].map(|index| &self.page[index].range)) {
                [Some(one), Some(other)] => {
                    self.verdict.rivals.push(one.start.min(other.start)..one.end.max(other.end))
                }
                [one, _] => self.fault(FaultKind::RivalsJoined, both[usize::from(one.is_some())].new[0]),
            }
        }
    }

    /// Words that were typed while a whole sentence was away stand beside it when it returns, and not inside it.
    pub(super) fn check_returned_sentences(&mut self) {
        let ledger = self.scene.ledger;
        for index in members(self.scene.known & !self.scene.live) {
            let act = &ledger.acts[index];
            let is_edge = |at: usize| act.page.get(at).is_none_or(|shown| shown.gap > Gap::Space);
            // A word may rightly return into the sentence with one that someone else once put or kept there.
            let is_ground = |other| has(act.saw & !act.saw_out & self.scene.live, other);
            let mut others = members(self.scene.known).filter(|&other| other != index && !is_ground(other));
            let is_quiet = others.all(|other| !ledger.acts[other].touches(&act.gone));
            if act.at.is_empty() || !is_edge(act.at.start) || !is_edge(act.at.end) || !is_quiet {
                continue;
            }
            let is_stranger = |shown: &Shown| {
                let writer = shown.word.and_then(|word| ledger.words[word].writer).map(|act| &ledger.acts[act]);
                writer.is_some_and(|by| {
                    by.run != act.run && has(by.saw & !by.saw_out, index) && !act.gone.iter().any(|&it| by.showed(it))
                })
            };
            let position = |old: &Shown| {
                let mut found = (0..self.page.len()).filter(|&at| self.page[at].spelling == old.spelling);
                found.next().filter(|_| found.next().is_none())
            };
            let owns_stop = act.cuts_stop && (act.new.is_empty() || matches!(act.how, How::Typed(_) | How::Stream));
            let mut intruder = None;
            for sentence in act.page[act.at.clone()].chunk_by(|a, b| a.sentence == b.sentence) {
                let Some(places) = sentence.iter().map(position).collect::<Option<Vec<_>>>() else { continue };
                let (first, last) = (places[0], places[places.len() - 1]);
                let before_stop = self.page[last + 1..].iter().take_while(|next| owns_stop && next.gap == Gap::Space);
                let mut inside = self.page.get(first..last).into_iter().flatten().chain(before_stop.take(1));
                intruder = intruder.or(inside.find(|shown| is_stranger(shown)).and_then(|shown| shown.word));
            }
            intruder.into_iter().for_each(|word| self.fault(FaultKind::Intrudes, word));
        }
    }
}

impl Meeting<'_> {
    /// `by` wrote between the same two words, and no punctuation has to be typed back too.
    fn is_same_spot(&self) -> bool {
        let row = &self.first.page[self.first.at.start.saturating_sub(1)..self.first.at.end];
        (&self.by.flanks, self.by.edges) == (&self.first.flanks, self.first.edges)
            && row.windows(2).all(|pair| pair[0].range.end + 1 == pair[1].range.start)
    }

    /// One edit removed the nearest word on each side, or the last word left in the sentence.
    fn cuts_surroundings(&self) -> bool {
        let Self { first, by, .. } = self;
        let is_cut = |word: &WordId| by.gone.contains(word);
        let is_one_edit = by.new.is_empty() || matches!(by.how, How::Typed(_) | How::Stream);
        let both_sides = first.edges == [Gap::Space; 2] && first.flanks.len() == 2 && first.flanks.iter().all(is_cut);
        let sides = [first.at.start.wrapping_sub(1), first.at.end].into_iter().zip(first.edges);
        let mut inward = sides.filter(|(_, edge)| *edge == Gap::Space).filter_map(|(at, _)| first.page.get(at)?.word);
        let is_last = |word: WordId| is_cut(&word) && by.sentence_of(word).iter().all(is_cut);
        is_one_edit && (both_sides || by.new.is_empty() && inward.any(is_last))
    }
}

/// How often each duty was asked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Duties {
    pub overwritten: usize,
    pub surroundings: usize,
    pub typed_back: usize,
    pub supplied: usize,
    pub rivals: usize,
}

impl std::ops::AddAssign for Duties {
    fn add_assign(&mut self, other: Self) {
        self.overwritten += other.overwritten;
        self.surroundings += other.surroundings;
        self.typed_back += other.typed_back;
        self.supplied += other.supplied;
        self.rivals += other.rivals;
    }
}
