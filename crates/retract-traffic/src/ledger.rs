//! Who did what, in words: the only history that the judge has.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use retract_prose::Splice;

use crate::pen::apply;
use crate::story::How;
use crate::words::{Gap, chars, spell, words};

/// Some acts, or some flips, by their numbers.
pub(crate) type Set = u128;
/// One writing of a word. Two have the same spelling only where somebody typed a word again.
pub(crate) type WordId = usize;

pub(crate) fn members(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..(Set::BITS - set.leading_zeros()) as usize).filter(move |&each| has(set, each))
}

pub(crate) fn has(set: Set, member: usize) -> bool {
    set >> member & 1 == 1
}

pub(crate) fn set_of(members: impl Iterator<Item = usize>) -> Set {
    members.fold(0, |set, member| set | 1 << member)
}

pub(crate) fn meet(some: &[WordId], others: &[WordId]) -> bool {
    some.iter().any(|word| others.contains(word))
}

/// What one peer has heard of.
#[derive(Clone, Copy, Default)]
pub(crate) struct View {
    pub(crate) acts: Set,
    pub(crate) flips: Set,
}

pub(crate) struct Word {
    pub(crate) spelling: String,
    /// `None` for the text that the story began with.
    pub(crate) writer: Option<usize>,
    pub(crate) removers: Set,
    /// The sentence that it was written in, unless that was pieced together from several.
    pub(crate) home: Option<usize>,
}

/// A word as it shows in a text.
pub(crate) struct Shown {
    pub(crate) range: Range<usize>,
    pub(crate) spelling: String,
    /// `None` if nobody wrote it, or if it could be one of several writings.
    pub(crate) word: Option<WordId>,
    /// What parts it from the word before.
    pub(crate) gap: Gap,
    pub(crate) sentence: usize,
}

/// One change at one spot, as the words that left and joined its author's page. A move has none of either.
pub(crate) struct Act {
    pub(crate) run: usize,
    pub(crate) how: How,
    /// The acts that its author had heard of, and those of them that were not in effect then.
    pub(crate) saw: Set,
    pub(crate) saw_out: Set,
    /// The page before it, and where on that its words went.
    pub(crate) page: Rc<[Shown]>,
    pub(crate) at: Range<usize>,
    pub(crate) gone: Vec<WordId>,
    pub(crate) new: Vec<WordId>,
    /// The words next to it, and what parts them from it.
    pub(crate) flanks: Vec<WordId>,
    pub(crate) edges: [Gap; 2],
    /// Its new words may have characters in common with the old, as when part of a value is changed.
    pub(crate) partial: bool,
    /// It deleted the end of a sentence or a line.
    pub(crate) crosses: bool,
}

impl Act {
    pub(crate) fn is_move(&self) -> bool {
        self.gone.is_empty() && self.new.is_empty()
    }

    pub(crate) fn is_paste(&self) -> bool {
        matches!(self.how, How::Paste | How::PasteAll)
    }

    pub(crate) fn showed(&self, word: WordId) -> bool {
        self.page.iter().any(|shown| shown.word == Some(word))
    }

    /// Whether it wrote, removed or stood next to any of these.
    pub(crate) fn touches(&self, words: &[WordId]) -> bool {
        meet(&self.gone, words) || meet(&self.new, words) || meet(&self.flanks, words)
    }

    pub(crate) fn adjoins(&self, other: &Self) -> bool {
        self.touches(&other.gone) || self.touches(&other.new) || other.touches(&self.gone) || other.touches(&self.new)
    }

    /// The words of the sentence that holds `word` on its page.
    pub(crate) fn sentence_of(&self, word: WordId) -> Vec<WordId> {
        let sentence = self.page.iter().find(|shown| shown.word == Some(word)).map(|shown| shown.sentence);
        self.page.iter().filter(|shown| Some(shown.sentence) == sentence).filter_map(|shown| shown.word).collect()
    }

    /// Its own words, and those of the sentences that it worked in or against.
    pub(crate) fn surroundings(&self) -> Vec<WordId> {
        around(&self.page, &self.at).filter_map(|shown| shown.word).chain(self.new.iter().copied()).collect()
    }
}

fn around<'a>(page: &'a [Shown], at: &Range<usize>) -> impl Iterator<Item = &'a Shown> {
    let sentence = |index: usize| page.get(index).map_or(usize::MAX, |shown| shown.sentence);
    let sentences = sentence(at.start.saturating_sub(1))..=sentence(at.end);
    page.iter().filter(move |shown| sentences.contains(&shown.sentence))
}

/// What reverts and undos, or Ctrl-Z and redo, flip. One peer makes all its flips, so an odd count means taken back.
pub(crate) struct Target {
    pub(crate) run: usize,
    /// `None` for the whole run, with its later acts.
    pub(crate) acts: Option<Set>,
    pub(crate) flips: Set,
    pub(crate) by_reviewer: bool,
}

#[derive(Default)]
pub(crate) struct Ledger {
    pub(crate) words: Vec<Word>,
    pub(crate) spellings: BTreeMap<String, Vec<WordId>>,
    pub(crate) acts: Vec<Act>,
    pub(crate) targets: Vec<Target>,
    flips: usize,
    homes: usize,
}

impl Ledger {
    pub(crate) fn new(text: &str) -> Self {
        let mut ledger = Self::default();
        for shown in ledger.read(&chars(text), View::default()) {
            ledger.homes = shown.sentence + 1;
            ledger.add_word(shown.spelling, None, Some(shown.sentence));
        }
        ledger
    }

    /// Whether the sets have room for another step.
    pub(crate) fn has_room(&self) -> bool {
        self.acts.len().max(self.flips) + 8 < Set::BITS as usize
    }

    fn add_word(&mut self, spelling: String, writer: Option<usize>, home: Option<usize>) -> WordId {
        self.spellings.entry(spelling.clone()).or_default().push(self.words.len());
        self.words.push(Word { spelling, writer, removers: 0, home });
        self.words.len() - 1
    }

    pub(crate) fn acts_of(&self, run: usize) -> Set {
        set_of((0..self.acts.len()).filter(|&act| self.acts[act].run == run))
    }

    pub(crate) fn held_by(&self, target: &Target) -> Set {
        target.acts.unwrap_or_else(|| self.acts_of(target.run))
    }

    pub(crate) fn stands(&self, target: usize, view: View) -> bool {
        (self.targets[target].flips & view.flips).count_ones() % 2 == 1
    }

    /// The acts that are not in effect.
    pub(crate) fn out(&self, view: View) -> Set {
        let standing = (0..self.targets.len()).filter(|&target| self.stands(target, view));
        standing.fold(0, |out, target| out | self.held_by(&self.targets[target])) & view.acts
    }

    /// What decides the text: the acts in effect, and those of which only passages are taken back. Such an act's
    /// punctuation may lie in another passage.
    pub(crate) fn state(&self, view: View) -> [Set; 2] {
        let standing =
            (0..self.targets.len()).filter(|&target| self.stands(target, view)).map(|target| &self.targets[target]);
        let wholly = standing.filter(|target| target.acts.is_none() || !target.by_reviewer);
        [view.acts & !self.out(view), wholly.fold(self.out(view), |out, target| out & !self.held_by(target))]
    }

    pub(crate) fn flip(&mut self, target: usize, view: &mut View) {
        self.targets[target].flips |= 1 << self.flips;
        view.flips |= 1 << self.flips;
        self.flips += 1;
    }

    pub(crate) fn concurrent(&self, a: usize, b: usize) -> bool {
        a != b && !has(self.acts[a].saw, b) && !has(self.acts[b].saw, a)
    }

    /// The writings of a spelling that a peer has heard of.
    pub(crate) fn writings(&self, spelling: &str, view: View) -> impl Iterator<Item = WordId> + Clone {
        let all = self.spellings.get(spelling).into_iter().flatten().copied();
        all.filter(move |&word| self.words[word].writer.is_none_or(|act| has(view.acts, act)))
    }

    pub(crate) fn read(&self, text: &[char], view: View) -> Vec<Shown> {
        let (mut page, out) = (Vec::<Shown>::new(), self.out(view));
        for range in words(text) {
            let gap = page.last().map_or(Gap::Line, |last| Gap::widest(&text[last.range.end..range.start]));
            let sentence = page.last().map_or(0, |last| last.sentence + usize::from(gap > Gap::Space));
            let spelling = spell(&text[range.clone()]);
            page.push(Shown { range, word: self.identify(&spelling, view, out), spelling, gap, sentence });
        }
        let mut counts = vec![0; self.words.len()];
        page.iter().filter_map(|shown| shown.word).for_each(|word| counts[word] += 1);
        page.iter_mut().for_each(|shown| shown.word = shown.word.filter(|&word| counts[word] == 1));
        page
    }

    /// Of several writings, the one that shows is certain only while no revert bears on any.
    fn identify(&self, spelling: &str, view: View, out: Set) -> Option<WordId> {
        let writings = self.writings(spelling, view);
        let only = |mut found: Vec<WordId>| found.pop().filter(|_| found.is_empty());
        if writings.clone().nth(1).is_none() {
            return writings.clone().next();
        }
        let acts = |word: WordId| self.words[word].removers | set_of(self.words[word].writer.into_iter());
        let doubt = members(view.acts).fold(out, |doubt, act| doubt | self.acts[act].saw_out);
        let calm = writings.clone().all(|word| acts(word) & doubt == 0);
        only(writings.filter(|&word| calm && self.words[word].removers & view.acts == 0).collect())
    }

    /// Whether the ledger knows every word in the sentences that a change would touch.
    pub(crate) fn can_follow(&self, text: &[char], change: &Splice, view: View) -> bool {
        let page = self.read(text, view);
        let before = page.iter().take_while(|shown| shown.range.end < change.at).count();
        let through = page.iter().take_while(|shown| shown.range.start <= change.at + change.delete).count();
        around(&page, &(before..through)).all(|shown| shown.word.is_some())
    }

    /// Applies a change to a page and records it, unless it leaves every word as it was.
    pub(crate) fn record(&mut self, text: &mut Vec<char>, change: &Splice, run: usize, how: How, view: &mut View) {
        let (page, end) = (self.read(text, *view), change.at + change.delete);
        let crosses = Gap::widest(&text[change.at..text.len().min(end)]) > Gap::Space;
        apply(text, change);
        let after = self.read(text, *view);
        // A word that was only partly erased, and reads as before, was mended.
        let same = |(old, new): &(&Shown, &Shown)| old.spelling == new.spelling;
        let head = page.iter().zip(&after).take_while(|pair| same(pair) && pair.0.range.start < change.at).count();
        let tails = page[head..].iter().rev().zip(after[head..].iter().rev());
        let tail = tails.take_while(|pair| same(pair) && pair.0.range.end > end).count();
        let (at, written) = (head..page.len() - tail, head..after.len() - tail);
        if at.is_empty() && written.is_empty() {
            return;
        }

        let (act, old) = (self.acts.len(), &page[at.clone()]);
        let gone: Vec<WordId> = old.iter().filter_map(|shown| shown.word).collect();
        let homes = self.homes_for(&gone, &after, &written, crosses, change);
        let writing = after[written.clone()].iter().zip(homes);
        let new = writing.map(|(shown, home)| self.add_word(shown.spelling.clone(), Some(act), home)).collect();
        gone.iter().for_each(|&word| self.words[word].removers |= 1 << act);

        let sides = [(&page, &at), (&after, &written)].into_iter().filter(|(_, range)| !range.is_empty());
        let gap = |page: &[Shown], index: usize| page.get(index).map_or(Gap::Line, |shown| shown.gap);
        let edges = sides.fold([Gap::Space; 2], |[left, right], (page, range)| {
            [left.max(gap(page, range.start)), right.max(gap(page, range.end))]
        });
        let flanks = [head.wrapping_sub(1), at.end].into_iter().filter_map(|index| page.get(index)?.word).collect();
        // A comparison may find the `$` of two amounts the same.
        let signed = |side: &[Shown]| side.iter().any(|shown| !shown.spelling.chars().all(char::is_alphanumeric));
        let partial = old.iter().any(|shown| shown.range.start < change.at || shown.range.end > end)
            || (!matches!(how, How::Typed(_) | How::Stream) && signed(old) && signed(&after[written]));
        let (saw, saw_out, page) = (view.acts, self.out(*view), page.into());
        self.acts.push(Act { run, how, saw, saw_out, page, at, gone, new, flanks, edges, partial, crosses });
        view.acts |= 1 << act;
    }

    fn homes_for(
        &mut self,
        gone: &[WordId],
        after: &[Shown],
        written: &Range<usize>,
        crosses: bool,
        change: &Splice,
    ) -> Vec<Option<usize>> {
        let new = &after[written.clone()];
        if crosses || Gap::widest(&chars(&change.insert)) > Gap::Space {
            let first = self.homes;
            self.homes += after.len();
            return new.iter().map(|shown| gone.is_empty().then_some(first + shown.sentence)).collect();
        }
        let others = after[..written.start].iter().chain(&after[written.end..]);
        let beside = others.filter(|shown| new.first().is_some_and(|first| first.sentence == shown.sentence));
        let mut homes =
            beside.map(|shown| shown.word).chain(gone.iter().copied().map(Some)).map(|word| self.words[word?].home);
        let home = homes.next().flatten().filter(|&home| homes.all(|other| other == Some(home)));
        vec![home; new.len()]
    }

    pub(crate) fn record_move(&mut self, run: usize, how: How, view: &mut View) {
        let (saw, saw_out) = (view.acts, self.out(*view));
        view.acts |= 1 << self.acts.len();
        let (page, edges, [gone, new, flanks]) = (Rc::new([]), [Gap::Line; 2], Default::default());
        self.acts.push(Act {
            run,
            how,
            saw,
            saw_out,
            page,
            at: 0..0,
            gone,
            new,
            flanks,
            edges,
            partial: false,
            crosses: false,
        });
    }

    /// The acts among `within` that are linked to `first`, directly or through others.
    pub(crate) fn linked(&self, first: usize, within: Set, link: impl Fn(&Act, &Act) -> bool) -> Set {
        let mut group: Set = 1 << first;
        loop {
            let links = |&other: &usize| {
                let other = &self.acts[other];
                members(group).any(|act| link(&self.acts[act], other) || link(other, &self.acts[act]))
            };
            match set_of(members(within & !group).filter(links)) {
                0 => return group,
                more => group |= more,
            }
        }
    }

    /// What some acts add up to: the words of others that they removed, and their own that they left standing.
    pub(crate) fn net(&self, acts: Set) -> [Vec<WordId>; 2] {
        let all = || members(acts).map(|act| &self.acts[act]);
        let foreign = |word: &WordId| self.words[*word].writer.is_none_or(|writer| !has(acts, writer));
        let standing = |word: &WordId| self.words[*word].removers & acts == 0;
        [
            all().flat_map(|act| act.gone.iter().copied()).filter(foreign).collect(),
            all().flat_map(|act| act.new.iter().copied()).filter(standing).collect(),
        ]
    }

    /// The acts behind a passage with these two sides. `None` if its words do not tell.
    pub(crate) fn passage(&self, run: usize, sides: [&str; 2], view: View) -> Option<Set> {
        let own = self.acts_of(run) & view.acts;
        let [old, new] = sides.map(|side| self.read(&chars(side), view));
        let mut behind = 0;
        for act in members(own) {
            let group = self.linked(act, own, |a, b| meet(&a.new, &b.gone));
            let mut found = Vec::new();
            for (net, [side, opposite]) in self.net(group).iter().zip([[&old, &new], [&new, &old]]) {
                for spelling in net.iter().map(|&word| &self.words[word].spelling) {
                    let is_in = |side: &[Shown]| side.iter().any(|shown| shown.spelling == *spelling);
                    if self.spellings[spelling].len() > 1 || is_in(opposite) {
                        return None;
                    }
                    found.push(is_in(side));
                }
            }
            let inside = *found.first().filter(|&first| found.iter().all(|each| each == first))?;
            behind |= Set::from(inside) << act;
        }
        (behind != 0).then_some(behind)
    }
}
