//! Plays what happens between one person's keys: a colleague's keys, or a revert, an undo or a Ctrl-Z.
//!
//! The ledger knows only whole changes. So what is asked here is that the keys come to the same as those would.

use retract_prose::Splice;

use super::{Played, Player, peer_of, require};
use crate::engine::{ChangeNo, Edit};
use crate::ledger::{Set, Shown, members};
use crate::pen::{apply, splice};
use crate::story::{How, Step, Subject, quoted};
use crate::words::{Gap, chars, spell, spellings};
use crate::{Fault, FaultKind};

/// So many letters in a row are taken to be nowhere else by chance.
const TELLING: usize = 4;

/// Someone who makes one change, key by key. Their caret is always at the end of their stretch of the text.
struct Typist {
    name: String,
    how: How,
    change: Splice,
    /// Their keys, as how much each erases before the caret and what it types.
    keys: Vec<(usize, String)>,
    /// What their stretch reads after each number of keys.
    stretches: Vec<Vec<char>>,
    made: Vec<ChangeNo>,
    saw_either_length: bool,
}

impl Typist {
    fn peer(&self) -> usize {
        peer_of(&self.name)
    }

    fn end(&self) -> usize {
        self.change.at + self.change.delete
    }

    fn stretch(&self) -> &[char] {
        &self.stretches[self.made.len()]
    }

    fn has_keys(&self) -> bool {
        self.made.len() < self.keys.len()
    }

    fn writes_sentences(&self) -> bool {
        Gap::widest(&chars(&self.change.insert)) > Gap::Space
    }
}

/// A text with the first keys of some typists in it, who are given from left to right, and the caret of each.
fn typed(text: &[char], typists: &[(&Typist, usize)]) -> (Vec<char>, Vec<usize>) {
    let (mut page, mut carets, mut from) = (Vec::new(), Vec::new(), 0);
    for (typist, keys) in typists {
        page.extend(text[from..typist.change.at].iter().chain(&typist.stretches[*keys]));
        carets.push(page.len());
        from = typist.end();
    }
    page.extend(&text[from..]);
    (page, carets)
}

/// Where a caret is once the text has changed: after the same `stretch`, and where most of what is around it is the same.
/// Also gives how much that is, unless another place is as good.
fn follow(old: &[char], caret: usize, stretch: &[char], new: &[char]) -> Option<(usize, Option<usize>)> {
    let likeness = |at: usize| {
        let left = old[..caret].iter().rev().zip(new[..at].iter().rev()).take_while(|(a, b)| a == b).count();
        left + old[caret..].iter().zip(&new[at..]).take_while(|(a, b)| a == b).count()
    };
    let places = || (0..=new.len()).filter(|&at| new[..at].ends_with(stretch));
    let best = places().max_by_key(|&at| (likeness(at), std::cmp::Reverse(at.abs_diff(caret))))?;
    let is_clear = places().all(|at| at == best || likeness(at) < likeness(best));
    Some((best, is_clear.then(|| likeness(best))))
}

/// Whether two changes, from left to right, leave the same words together as each does alone.
fn are_independent(text: &[char], pair: [&Typist; 2]) -> bool {
    let words = |done: [bool; 2]| {
        let keys = [0, 1].map(|each| (pair[each], if done[each] { pair[each].keys.len() } else { 0 }));
        spellings(&typed(text, &keys).0)
    };
    let [together, alone] = [[[true; 2], [false; 2]], [[true, false], [false, true]]].map(|states| {
        let mut all = states.map(words).concat();
        all.sort_unstable();
        all
    });
    together == alone
}

impl Player {
    /// `None` unless the step is one change that is typed or streamed, and deletes within one sentence.
    fn typist(&self, step: &Step, text: &[char]) -> Option<Typist> {
        let Step::Edit { run, how, slip, changes } = step else { return None };
        let [change] = self.locate(text, changes, *how, self.views[peer_of(run)])?.try_into().ok()?;
        let old = text[change.at..change.at + change.delete].to_vec();
        let keys: Vec<(usize, String)> = match how {
            How::Typed(way) => {
                let keys = self.way_for(*way, text, &change).keys(&change, *slip);
                keys.into_iter().map(|key| (key.delete, key.insert)).collect()
            }
            How::Stream => {
                let new = chars(&change.insert);
                let tokens = new.chunk_by(|_, next| *next != ' ').map(spell).enumerate();
                tokens.map(|(index, token)| (if index == 0 { change.delete } else { 0 }, token)).collect()
            }
            _ => return None,
        };
        let mut stretches = vec![old.clone()];
        for (erased, typed) in &keys {
            let last = &stretches[stretches.len() - 1];
            stretches.push([&last[..last.len() - erased], &chars(typed)].concat());
        }
        let typist = Typist {
            name: run.clone(),
            how: *how,
            change,
            keys,
            stretches,
            made: Vec::new(),
            saw_either_length: false,
        };
        let is_plain = Gap::widest(&old) == Gap::Space && (old.is_empty() || !typist.writes_sentences());
        let is_change = !old.is_empty() || !typist.change.insert.is_empty();
        (is_plain && is_change && typist.has_keys() && !self.apart && !self.is_over(run)).then_some(typist)
    }

    /// Types a key at a caret. Gives the text and the caret that its splice alone would leave.
    fn press(&mut self, typist: &mut Typist, mut page: Vec<char>, caret: usize) -> Result<(Vec<char>, usize), Fault> {
        let (erased, letters) = &typist.keys[typist.made.len()];
        let (key, run) = (splice(caret - erased..caret, letters), self.open(&typist.name)?);
        apply(&mut page, &key);
        let caret = key.at + letters.chars().count();
        typist.made.push(self.write(run, Edit::Typed(vec![key]))?);
        Ok((page, caret))
    }

    /// Enters a typist's whole change in the ledger, for all peers at once. Gives its act, if it changes any word.
    fn enter(&mut self, typist: &Typist, page: &mut Vec<char>, at: usize) -> Result<Set, Fault> {
        let (run, mut view) = (self.open(&typist.name)?, self.views[0]);
        self.ledger.record(page, &Splice { at, ..typist.change.clone() }, run, typist.how, &mut view);
        let act = view.acts & !self.views[0].acts;
        self.views.fill(view);
        Ok(act)
    }

    /// Two make a change each, and take turns at their keys. In the end the text has both, just as they were typed.
    pub(super) fn type_together(&mut self, steps: [&Step; 2], turns: &str) -> Played {
        let text = self.text(0);
        let Some((first, second)) = self.typist(steps[0], &text).zip(self.typist(steps[1], &text)) else {
            return Ok(false);
        };
        let is_left = (first.change.at, first.end()) <= (second.change.at, second.end());
        let (mut pair, leads) = if is_left { ([first, second], 'a') } else { ([second, first], 'b') };
        let [left, right] = &pair;
        if left.name == right.name || left.end() > right.change.at || !are_independent(&text, [left, right]) {
            return Ok(false);
        }
        let are_close = spellings(&text[left.end()..right.change.at]).is_empty();
        let is_one_spot = left.change.at == right.end();
        let both = |test: fn(&Typist) -> bool| pair.iter().all(test);
        // The ledger cannot tell whose sentence a word is in that is typed against a new one, nor who emptied one.
        let is_clear = (both(|it| !it.writes_sentences()) && !both(|it| it.change.insert.is_empty()))
            || (is_one_spot && both(|it| it.change.insert.starts_with(char::is_whitespace)));
        if !is_clear && (are_close || !both(|it| !it.writes_sentences())) {
            return Ok(false);
        }
        let unsure = [self.reworks(&text, right, left), self.reworks(&text, left, right)];
        let may_swap = is_one_spot && are_independent(&text, [right, left]);
        // No rule says which side a race leaves the start of a word on.
        let is_prefix = is_one_spot && !may_swap && !right.change.insert.starts_with([' ', ',', '\n']);
        let lags = turns.contains('-') && left.peer() != right.peer() && !is_prefix;

        pair.iter_mut().zip(unsure).for_each(|(typist, unsure)| typist.saw_either_length = unsure);
        let mut heard = [0; 2];
        pair.iter().for_each(|typist| self.peers.engine.set_caret(typist.peer(), typist.end()));
        for turn in turns.chars().cycle() {
            if !pair.iter().any(Typist::has_keys) {
                break;
            }
            let who = usize::from(turn != leads);
            if turn != '-' && pair[who].has_keys() {
                let page = self.text(pair[who].peer());
                let caret = self.caret(&text, &pair, who, heard[1 - who], &page, may_swap && lags)?;
                let (mut wanted, caret) = self.press(&mut pair[who], page, caret)?;
                // A peer's follow-up may take away only a space after the caret that the key has doubled.
                let is_doubled =
                    wanted.get(caret) == Some(&' ') && wanted[..caret].last().is_none_or(|c| c.is_whitespace());
                if is_doubled && self.peers.engine.is_adjusted(pair[who].peer(), self.peers.made() - 1) == Some(true) {
                    wanted.remove(caret);
                }
                self.expect(pair[who].peer(), &wanted)?;
                self.peers.engine.set_caret(pair[who].peer(), caret);
            }
            // From the text alone, neither could tell their own keys from the other's if those are the same.
            let are_alike = lags && !pair[0].stretch().is_empty() && is_one_spot && {
                let [left, right] = pair.each_ref().map(Typist::stretch);
                !right.is_empty() && [left, right].concat() == [right, left].concat()
            };
            if (turn == '-' && !are_alike) || !lags {
                self.spread()?;
                let made = pair.each_ref().map(|typist| typist.made.len());
                if std::mem::replace(&mut heard, made) != made && lags {
                    self.remark(format!("they exchange keys: {}", quoted(&self.peers.text(0))));
                }
            }
        }
        self.spread()?;
        self.end_together(text, pair, may_swap && lags, are_close && lags)?;
        if are_close || unsure.contains(&true) {
            self.end_calm();
        }
        Ok(true)
    }

    /// Whether `owner` works on in the sentence where `other` changes the words of the owner's run. How long that
    /// replacement was for the other depends on the very key.
    fn reworks(&self, text: &[char], owner: &Typist, other: &Typist) -> bool {
        let between = owner.end().min(other.end())..owner.change.at.max(other.change.at);
        let is_owners = |shown: &Shown| {
            let writer = shown.word.and_then(|word| self.ledger.words[word].writer);
            writer.is_some_and(|act| self.run_name(self.ledger.acts[act].run) == owner.name)
        };
        let (page, mut changed) = (self.ledger.read(text, self.views[0]), text.to_vec());
        apply(&mut changed, &other.change);
        let left = spellings(&changed);
        let is_changed = |shown: &&Shown| {
            let (start, end) = (shown.range.start, shown.range.end);
            (start < other.end() && other.change.at < end) || !left.contains(&shown.spelling)
        };
        Gap::widest(&text[between]) == Gap::Space && page.iter().filter(is_changed).any(is_owners)
    }

    /// The caret of one of a pair on their `page`, when they have heard of some of the other's keys.
    fn caret(
        &self,
        text: &[char],
        pair: &[Typist; 2],
        who: usize,
        heard: usize,
        page: &[char],
        may_swap: bool,
    ) -> Result<usize, Fault> {
        let keys = [0, 1].map(|each| (&pair[each], if each == who { pair[who].made.len() } else { heard }));
        let orders = [(keys, who), ([keys[1], keys[0]], 1 - who)].into_iter().take(1 + usize::from(may_swap));
        let places = orders.filter_map(|(keys, index)| {
            let (meant, carets) = typed(text, &keys);
            if meant == page {
                return Some((carets[index], Some(usize::MAX)));
            }
            // The text alone does not tell one typist's space from the other's.
            let kept = self.peers.engine.caret(pair[who].peer()).filter(|_| pair[0].peer() != pair[1].peer());
            let word = pair[who].stretch().split_inclusive(|c| *c == ' ').next_back().unwrap_or_default();
            let solid = |text: &[char]| Vec::from_iter(text.iter().copied().filter(|&c| c != ' '));
            let has_all = |it: &[char]| it.ends_with(word) && solid(it).ends_with(&solid(pair[who].stretch()));
            let kept = kept.filter(|&at| page.get(..at).is_some_and(has_all));
            kept.map(|at| (at, None)).or_else(|| follow(&meant, carets[index], pair[who].stretch(), page))
        });
        let best = places.reduce(|best, next| if next.1 > best.1 { next } else { best });
        let lost = || format!("{} has lost {}", pair[who].name, quoted(&spell(pair[who].stretch())));
        best.map(|(caret, _)| caret).ok_or_else(|| Fault::new(FaultKind::Garbled, lost()))
    }

    fn end_together(
        &mut self,
        text: Vec<char>,
        mut pair: [Typist; 2],
        may_swap: bool,
        raced: bool,
    ) -> Result<(), Fault> {
        let whole = |pair: [&Typist; 2]| typed(&text, &pair.map(|typist| (typist, typist.keys.len()))).0;
        let page = self.text(0);
        if may_swap && page == whole([&pair[1], &pair[0]]) {
            pair.swap(0, 1);
        }
        let wanted = whole([&pair[0], &pair[1]]);
        if page != wanted {
            self.watch_garbled(&[spellings(&text), spellings(&wanted)].concat());
        }
        require(page == wanted, FaultKind::Garbled, || format!("wanted {}", quoted(&spell(&wanted))))?;

        // Whoever worked on in their own replacement is entered first, since the other may have seen all of it. Else
        // a bare cut is, since the other change may take away the last word that it left.
        let rank = |typist: &Typist| (typist.saw_either_length, !typist.change.insert.is_empty());
        let order = if rank(&pair[1]) < rank(&pair[0]) { [1, 0] } else { [0, 1] };
        let (mut page, mut earlier) = (text.clone(), 0);
        for typist in order.map(|each| &pair[each]) {
            let is_after = order[0] == 0 && typist.name == pair[1].name;
            let at = if is_after { typist.change.at + page.len() - text.len() } else { typist.change.at };
            let act = self.enter(typist, &mut page, at)?;
            for act in members(act) {
                self.ledger.acts[act].alongside = earlier;
                self.ledger.acts[act].saw_either_length = typist.saw_either_length;
                self.ledger.acts[act].saw &= if raced && !typist.saw_either_length { !earlier } else { Set::MAX };
            }
            let run = self.open(&typist.name)?;
            self.close_step(run, &typist.made, act);
            earlier = act;
        }
        self.memory.note(&self.ledger, self.views[0], &spell(&wanted));
        self.counts.together += 1;
        Ok(())
    }

    /// Someone else's revert, undo or Ctrl-Z lands before the last keys of an edit. That comes to the same as if it had
    /// landed after them. It does land after them if the typist could not go on as planned.
    pub(super) fn interrupt(&mut self, edit: &Step, keys_to_go: usize, review: &Step) -> Played {
        let text = self.text(0);
        let (Step::Revert(Subject { run, .. }) | Step::Undo(Subject { run, .. }) | Step::CtrlZ { run, .. }) = review
        else {
            return Ok(false);
        };
        let Some(typist) = self.typist(edit, &text).filter(|typist| typist.name != *run) else { return Ok(false) };
        let before = self.clone();
        if keys_to_go > 0 && typist.keys.len() > 1 {
            if self.type_through(text, typist, keys_to_go, review)? {
                self.counts.interrupted += 1;
                return Ok(true);
            }
            *self = before.clone();
        }
        if !(self.perform(edit)? && self.perform(review)?) {
            *self = before;
            return Ok(false);
        }
        Ok(true)
    }

    /// Gives `false`, and leaves things half done, if the typist would not go on.
    fn type_through(&mut self, text: Vec<char>, mut typist: Typist, keys_to_go: usize, review: &Step) -> Played {
        let (peer, mut page, mut caret) = (typist.peer(), text.clone(), typist.end());
        while typist.made.len() < typist.keys.len().saturating_sub(keys_to_go).max(1) {
            (page, caret) = self.press(&mut typist, page, caret)?;
            self.expect(peer, &page)?;
        }
        let mut planned = text;
        let act = self.enter(&typist, &mut planned, typist.change.at)?;
        self.memory.note(&self.ledger, self.views[0], &spell(&planned));
        self.spread()?;

        let out = self.ledger.out(self.views[0]);
        self.is_typing = true;
        let played = self.perform(review)?;
        self.is_typing = false;
        if !played || !self.may_go_on(&typist, act, out ^ self.ledger.out(self.views[0])) {
            return Ok(false);
        }
        let shown = self.text(peer);
        self.remark(format!("before it: {}", quoted(&spell(&page))));
        self.remark(format!("after it:  {}", quoted(&spell(&shown))));
        let mut known = spellings(&page);
        // Words that a race formed earlier may come back.
        known.extend(self.trace.texts.iter().flatten().flat_map(|text| spellings(&chars(text))));
        let is_formed =
            |player: &Self, word: &String| !known.contains(word) && !player.ledger.spellings.contains_key(word);
        if let Some(word) = spellings(&shown).iter().find(|word| is_formed(self, word)) {
            // Whether a race explains it can only be told of a whole edit.
            return if self.calm_steps.is_some() { Ok(false) } else { Err(Fault::new(FaultKind::WordFormed, word)) };
        }

        // A key that frees a word which it was typed against lets the review have that word, and is then `adjusted`.
        while typist.has_keys() {
            let (shown, stretch) = (self.text(peer), typist.stretch());
            let found =
                if shown == page { Some((caret, Some(usize::MAX))) } else { follow(&page, caret, stretch, &shown) };
            let Some((at, Some(TELLING..))) = found else { return self.keep_letters(&typist, &shown).map(|()| false) };
            let mut ahead = shown.clone();
            apply(&mut ahead, &splice(at - stretch.len()..at, &typist.change.insert));
            let has_all = members(act)
                .flat_map(|act| &self.ledger.acts[act].new)
                .all(|&word| spellings(&ahead).contains(&self.ledger.words[word].spelling));
            if !has_all || spellings(&ahead).iter().any(|word| is_formed(self, word)) {
                return Ok(false);
            }
            (page, caret) = self.press(&mut typist, shown, at)?;
            if self.peers.engine.is_adjusted(peer, self.peers.made() - 1) == Some(false) {
                self.expect(peer, &page)?;
            }
        }
        let run = self.open(&typist.name)?;
        self.close_step(run, &typist.made, act);
        self.settled = self.peers.made();
        self.spread()?;
        self.examine(peer, 0)
    }

    /// Whether the rules give the half-made change the same holds as the whole one, on the acts that were flipped.
    fn may_go_on(&self, typist: &Typist, act: Set, flipped: Set) -> bool {
        let Some(act) = members(act).next().map(|act| &self.ledger.acts[act]) else { return false };
        let is_erasing = typist.keys[..typist.made.len()].iter().all(|(_, letters)| letters.is_empty());
        let has_written = !is_erasing && typist.stretch().iter().any(|c| c.is_alphanumeric());
        // Who sees words return and goes on typing the same has not typed them back.
        let retypes = act.new.iter().any(|&word| self.ledger.spellings[&self.ledger.words[word].spelling].len() > 1);
        let runs = members(flipped).fold(0, |all, each| all | self.ledger.acts_of(self.ledger.acts[each].run));
        let bears =
            members(runs).any(|each| act.surroundings().iter().any(|&word| self.ledger.acts[each].touches(&[word])));
        // A wrong key holds the word that it is typed against, and its erasing need not let that go.
        let has_slipped = !is_erasing && !chars(&typist.change.insert).starts_with(typist.stretch());
        !bears || (!retypes && !has_slipped && (has_written || act.gone.is_empty()))
    }

    /// No review takes away what someone has typed of a new word.
    fn keep_letters(&self, typist: &Typist, shown: &[char]) -> Result<(), Fault> {
        let (stretch, shown) = (spell(typist.stretch()), spell(shown));
        let mut pieces = stretch
            .split(|c: char| !c.is_alphanumeric())
            .filter(|piece| piece.len() >= TELLING && typist.change.delete == 0);
        match pieces.find(|piece| !shown.contains(piece)) {
            Some(piece) => Err(Fault::new(FaultKind::TypedWordLost, piece)),
            None => Ok(()),
        }
    }
}
