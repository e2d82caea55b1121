//! Writes a story while it is played, so that each writer can aim at what the others have just done.

use std::collections::BTreeMap;

use clap::ValueEnum;
use fastrand::Rng;
use retract_prose::Splice;

use crate::engine::REVIEWER;
use crate::ledger::{Shown, WordId, members};
use crate::pen::{Move, Pen, Vocabulary, Way, capitalized, phrase_at, splice};
use crate::player::{Player, is_agent, peer_of};
use crate::story::{How, Pattern, Step, Story, Subject};
use crate::words::{Gap, clear_sentences, spell};

/// What stories hold beyond typing, agents' quotes and streams, and stacked reverts and undos of whole runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Ingredient {
    /// Edits by those who see a revert standing.
    During,
    /// Ctrl-Z and redo.
    CtrlZ,
    /// Reverts of single passages.
    Partial,
    /// Edits and reverts on peers that are cut off from each other.
    Races,
    /// Pastes over several sentences or everything.
    Pastes,
    /// Cut and paste, paste and delete, drags, and agents' moves.
    Moves,
}

const AUTHORS: [&str; 8] = ["agent", "agent", "bot", "lee", "lee", "lee", "kim", "kim"];

struct Director<'a> {
    ingredients: Vec<Ingredient>,
    rng: Rng,
    pen: Pen<'a>,
    player: Player,
    steps: Vec<Step>,
    /// How many runs each author has ended.
    ended: BTreeMap<&'static str, usize>,
    /// For a run that is streaming, the last word that it sent and how many are to come.
    streams: BTreeMap<String, (String, usize)>,
}

/// A story, and how its playing went.
pub(crate) fn generate(vocabulary: &Vocabulary, ingredients: &[Ingredient], seed: u64) -> (Story, Player) {
    let (mut rng, mut pen) = (Rng::with_seed(seed), Pen::new(vocabulary));
    let text = pen.contract(&mut rng);
    // Some stories go without each ingredient, so that it does not crowd out what the others would find.
    let ingredients = ingredients.iter().copied().filter(|_| rng.u8(..4) > 0).collect();
    let (player, ended, streams) = (Player::new(&text), BTreeMap::new(), BTreeMap::new());
    let mut director = Director { ingredients, rng, pen, player, steps: Vec::new(), ended, streams };
    for round in 0..director.rng.usize(1..=3) {
        director.round(round == 0);
    }
    director.take_everything_back();
    (Story { text, steps: director.steps }, director.player)
}

impl<'a> Director<'a> {
    /// One time in `odds`, if the story has this ingredient.
    fn uses(&mut self, ingredient: Ingredient, odds: u8) -> bool {
        self.ingredients.contains(&ingredient) && self.rng.u8(..odds) == 0
    }

    fn play(&mut self, step: Step) {
        if self.player.step(&step) {
            self.steps.push(step);
        } else if self.player.fault.is_none() {
            self.player.trace.pop();
        }
    }

    fn round(&mut self, first: bool) {
        if !self.uses(Ingredient::During, 1) {
            let standing = self
                .player
                .reviewed
                .iter()
                .filter(|each| self.player.ledger.stands(each.target, self.player.views[REVIEWER]));
            let undos: Vec<_> = standing.map(|each| Step::Undo(each.subject.clone())).collect();
            undos.into_iter().for_each(|undo| self.play(undo));
        }
        for turn in 0..self.rng.usize(3..=7) {
            if self.uses(Ingredient::Races, 4) {
                self.play(if self.player.apart { Step::Heal } else { Step::Split });
            }
            let author = if first && turn == 0 { "agent" } else { AUTHORS[self.rng.usize(..AUTHORS.len())] };
            self.write(author);
        }
        for _ in 0..self.rng.usize(2..=8) {
            self.review();
            if self.rng.bool() {
                self.play(Step::Heal);
            }
        }
        self.play(Step::Heal);
    }

    fn take_everything_back(&mut self) {
        let mut runs: Vec<_> =
            self.player.ledger.acts.iter().map(|act| self.player.run_name(act.run).to_owned()).collect();
        self.rng.shuffle(&mut runs);
        runs.into_iter().for_each(|run| self.play(Step::Revert(Subject { run, word: None })));
    }

    fn review(&mut self) {
        let (ledger, view) = (&self.player.ledger, self.player.views[REVIEWER]);
        let Some(act) = self.rng.choice(members(view.acts).collect::<Vec<_>>()).map(|act| &ledger.acts[act]) else {
            return;
        };
        let run = self.player.run_name(act.run).to_owned();
        let word = act.new.first().or(act.gone.first()).map(|&word| ledger.words[word].spelling.clone());
        let earlier: Vec<_> = self.player.reviewed.iter().filter(|each| each.subject.run == run).collect();
        let undo = self.rng.choice(earlier).filter(|each| ledger.stands(each.target, view) || self.rng.bool());
        let step = match undo.map(|each| each.subject.clone()) {
            Some(subject) => Step::Undo(subject),
            None => Step::Revert(Subject { run, word: word.filter(|_| self.uses(Ingredient::Partial, 2)) }),
        };
        self.play(step);
    }

    fn write(&mut self, author: &'static str) {
        let ended = self.ended.entry(author).or_default();
        *ended += usize::from(self.rng.u8(..10) == 0 || self.player.is_over(&format!("{author}{}", *ended + 1)));
        let run = format!("{author}{}", *ended + 1);
        if self.player.fault.is_some() {
            return;
        }
        let text = self.player.text(peer_of(&run));
        if self.uses(Ingredient::Moves, 5) {
            self.move_text(run, &text);
        } else if is_agent(&run) {
            self.draft(run, &text);
        } else if self.uses(Ingredient::CtrlZ, 5) {
            self.play(Step::CtrlZ { run: run.clone(), redo: true });
            (0..self.rng.usize(..3)).for_each(|_| self.play(Step::CtrlZ { run: run.clone(), redo: false }));
        } else if self.uses(Ingredient::Pastes, 4) {
            let how = if self.rng.bool() { How::Paste } else { How::PasteAll };
            let changes = self.several(&run, &text, 0, Pen::reword);
            self.play(Step::Edit { run, how, slip: false, changes });
        } else {
            let near = self.aim(&run, &text);
            let change = match self.rng.u8(..24) {
                0 => phrase_at(&text, near, &mut self.rng).map(|phrase| splice(phrase.end..phrase.end, "")),
                1 | 2 => self.type_back(&run, &text),
                _ => None,
            };
            let change = change.unwrap_or_else(|| self.pen.correct(&text, near, &mut self.rng));
            let slip = self.rng.u8(..8) == 0 || (change.delete == 0 && change.insert.is_empty());
            let how = How::Typed(Way::ALL[self.rng.usize(..3)]);
            self.play(Step::Edit { run, how, slip, changes: vec![Pattern::of(&text, &change)] });
        }
    }

    /// Mostly an offset in or beside the words of one of the latest acts.
    fn aim(&mut self, run: &str, text: &[char]) -> usize {
        let (ledger, view) = (&self.player.ledger, self.player.views[peer_of(run)]);
        let latest = ledger.acts.iter().rev().take(4);
        let hot: Vec<WordId> =
            latest.flat_map(|act| [&act.new, &act.new, &act.gone, &act.gone, &act.flanks]).flatten().copied().collect();
        let page = ledger.read(text, view);
        let found: Vec<_> = hot.iter().filter_map(|&word| page.iter().find(|shown| shown.word == Some(word))).collect();
        match self.rng.choice(found) {
            Some(shown) if self.rng.u8(..6) > 0 => shown.range.end,
            _ => self.rng.usize(..=text.len()),
        }
    }

    fn several(
        &mut self,
        run: &str,
        text: &[char],
        fewest: usize,
        change: impl Fn(&mut Pen<'a>, &[char], usize, &mut Rng) -> Splice,
    ) -> Vec<Pattern> {
        let mut changes: Vec<Splice> = Vec::new();
        for _ in 0..self.rng.usize(fewest..=2) {
            let near = self.aim(run, text);
            let next = change(&mut self.pen, text, near, &mut self.rng);
            if changes.iter().all(|each| each.at + each.delete + 15 < next.at || next.at + next.delete + 15 < each.at) {
                changes.push(next);
            }
        }
        changes.iter().map(|change| Pattern::of(text, change)).collect()
    }

    /// An agent's quote, or some more of its stream.
    fn draft(&mut self, run: String, text: &[char]) {
        let send = |run: &str, pattern| Step::Edit {
            run: run.to_owned(),
            how: How::Stream,
            slip: false,
            changes: vec![pattern],
        };
        if let Some((mut last, left)) = self.streams.remove(&run) {
            let now = self.rng.usize(1..=left);
            for _ in 0..now {
                let next = self.pen.word(&mut self.rng);
                self.play(send(&run, Pattern([last, String::new(), format!(" {next}"), String::new()])));
                last = next;
            }
            self.streams.extend((now < left).then_some((run, (last, left - now))));
        } else if self.rng.u8(..4) == 0 {
            let near = self.aim(&run, text);
            let sentence = clear_sentences(text).into_iter().find(|each| near < each.end && self.rng.u8(..4) == 0);
            let Some(range) =
                sentence.map(|each| each.start..each.end - 1).or_else(|| phrase_at(text, near, &mut self.rng))
            else {
                return;
            };
            let word = self.pen.word(&mut self.rng);
            let word = if text[range.start].is_uppercase() { capitalized(&word) } else { word };
            self.play(send(&run, Pattern::of(text, &splice(range, &word))));
            self.streams.insert(run.clone(), (word, self.rng.usize(1..=5)));
            if self.rng.bool() {
                self.draft(run, text);
            }
        } else {
            let changes = self.several(&run, text, 1, Pen::redraft);
            self.play(Step::Edit { run, how: How::Quote, slip: false, changes });
        }
    }

    /// Types the words that another author removed from within a sentence, over what they wrote there.
    fn type_back(&mut self, run: &str, text: &[char]) -> Option<Splice> {
        let (ledger, view) = (&self.player.ledger, self.player.views[peer_of(run)]);
        let live = members(view.acts & !ledger.out(view)).map(|act| &ledger.acts[act]);
        let act = live.filter(|act| !act.gone.is_empty() && !act.crosses && act.edges[0] == Gap::Space).last()?;
        let page = ledger.read(text, view);
        let find = |word: &WordId| page.iter().find(|shown| shown.word == Some(*word));
        let old: Vec<&str> = act.gone.iter().map(|&word| &*ledger.words[word].spelling).collect();
        let in_use = |shown: &Shown| old.contains(&&*shown.spelling);
        if self.player.run_name(act.run)[..3] == run[..3] || page.iter().any(in_use) {
            return None;
        }
        let Some((first, last)) = act.new.first().zip(act.new.last()) else {
            let end = find(act.flanks.first()?)?.range.end;
            return Some(splice(end..end, format!(" {}", old.join(" "))));
        };
        let range = find(first)?.range.start..find(last)?.range.end;
        (Gap::widest(text.get(range.clone())?) == Gap::Space).then(|| splice(range, old.join(" ")))
    }

    fn move_text(&mut self, run: String, text: &[char]) {
        let Some(Move { range, to }) = Move::pick(text, &mut self.rng) else { return };
        let how = if is_agent(&run) {
            [How::Stream, How::Quote][self.rng.usize(..2)]
        } else if self.uses(Ingredient::Pastes, 5) {
            How::PasteAll
        } else {
            How::Typed(Way::ALL[self.rng.usize(..3)])
        };
        self.play(Step::Move { run, how, piece: spell(&text[range]), to: Pattern::of(text, &splice(to..to, "")) });
    }
}
