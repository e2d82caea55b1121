//! Reverted work is invisible: a story reads the same in a new document and after many drafts that were all taken back.
//!
//! This needs no judge. The new document says what is right, and for the undo of an old revert, one with no other draft.

mod edits;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;

use clap::Args;
use fastrand::Rng;
use rayon::prelude::*;
use retract_text::RunId;

pub use self::edits::Desk;
use self::edits::{Edit, clauses, draw, reword};

/// Which stories are played.
#[derive(Args)]
pub struct Redrafting {
    /// Contracts in Markdown or plain text, whose paragraphs replace the built-in ones.
    pub contracts: Vec<PathBuf>,
    #[arg(long, default_value_t = 1_000)]
    pub stories: u64,
    /// The first story's seed. The others count up from it.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// How many drafts come before each story.
    #[arg(long, value_delimiter = ',', default_value = "2,20,200")]
    pub drafts: Vec<usize>,
}

/// What the drafts have changed about a story, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trace {
    Crashed,
    /// Taking back a draft has left some of it.
    DraftStays,
    /// The undo of an old revert, with nothing written since, does not give the draft's text.
    UndoInexact,
    /// Such an undo hides a word that was written since.
    UndoHides,
    /// A revert, an undo or a Ctrl-Z of the story gives another text.
    Text,
    Report,
    /// The undo of an old revert after the story gives another text than if it were the only one.
    UndoDiffers,
}

/// An agent's edit, and perhaps a lawyer's after it.
struct Round(Vec<Edit>);

impl Round {
    fn draw(text: &str, near: usize, count: usize, pool: &[String], rng: &mut Rng) -> Self {
        let (mut text, mut edits) = (text.to_owned(), Vec::<Edit>::new());
        for _ in 0..count {
            let edit = draw(&text, near, edits.last(), pool, rng);
            edit.apply(&mut text);
            edits.push(edit);
        }
        Self(edits)
    }

    fn write(&self, desk: &mut Desk) -> Vec<RunId> {
        self.0.iter().zip(["agent", "ann"]).map(|(edit, author)| desk.write(author, edit)).collect()
    }

    /// Gives the text that it had made, and the reverts.
    fn take_back(&self, desk: &mut Desk) -> (String, Vec<RunId>) {
        let runs = self.write(desk);
        (desk.text(), runs.into_iter().map(|run| desk.revert(run)).collect())
    }

    /// The texts and the report that reviewing it gives.
    fn review(&self, mut desk: Desk) -> [Vec<String>; 2] {
        let runs = self.write(&mut desk);
        let (mut undone, mut texts) = (desk.clone(), Vec::new());
        undone.ctrl_z("agent", runs[0]);
        let revert = desk.revert(runs[0]);
        let report = desk.report(revert);
        texts.extend([desk.text(), undone.text()]);
        desk.undo(revert);
        texts.push(desk.text());
        for run in [runs[1], runs[0]] {
            desk.revert(run);
            texts.push(desk.text());
        }
        [texts, vec![report]]
    }
}

fn play(seed: u64, count: usize, pool: &[String]) -> Result<(), (Trace, String)> {
    let mut rng = Rng::with_seed(seed);
    let lines = Vec::from_iter((0..5).map(|_| &pool[rng.usize(..pool.len())][..]));
    let ends = ["\n\n", "\n"][usize::from(rng.u8(..4) == 0)];
    let text = lines.join(ends) + ends;
    let within = [0, rng.usize(..lines[2].len()), lines[2].len()][rng.usize(..3)];
    let focus = lines[0].len() + lines[1].len() + 2 * ends.len() + within;
    let story = Round::draw(&text, focus, 2, pool, &mut rng);
    let draft = |rng: &mut Rng| match (focus + rng.usize(..40) - 20, rng.usize(..4)) {
        (near, 0) => Round(vec![reword(&text, near, pool, rng)]),
        (near, kind) => Round::draw(&text, near, 1 + kind / 3, pool, rng),
    };
    let drafts = Vec::from_iter((0..count).map(|_| draft(&mut rng)));
    let chosen = rng.usize(..count);
    let same = |trace, wanted: &str, got: &str| {
        let shown = if count > 2 { &drafts[chosen..=chosen] } else { &drafts[..] };
        let edits = shown.iter().chain([&story]).map(|round| format!("{:?}\n", round.0));
        (wanted == got).then_some(()).ok_or_else(|| (trace, String::from_iter(edits) + &difference(wanted, got)))
    };

    let (new, mut old, mut taken_back) = (Desk::new(&text), Desk::new(&text), Vec::new());
    for draft in &drafts {
        taken_back.push(draft.take_back(&mut old));
        same(Trace::DraftStays, &text, &old.text())?;
    }
    let undone = |mut desk: Desk, reverts: &[RunId]| {
        reverts.iter().rev().for_each(|&revert| desk.undo(revert));
        desk.text()
    };
    let (drafted, reverts) = &taken_back[chosen];
    same(Trace::UndoInexact, drafted, &undone(old.clone(), reverts))?;

    let (wanted, got) = (story.review(new.clone()), story.review(old.clone()));
    let mut alone = new;
    let (_, own_reverts) = drafts[chosen].take_back(&mut alone);
    story.write(&mut old);
    story.write(&mut alone);
    let (written, late) = (old.text(), undone(old, reverts));
    // A move writes no words, and the draft may have deleted what it moves.
    let typed = story.0.iter().filter(|edit| edit.moved_to.is_none()).flat_map(|edit| edit.insert.split_whitespace());
    for word in typed.filter(|word| word.contains(char::is_alphanumeric) && !text.contains(word)) {
        if written.contains(word) && !late.contains(word.trim_matches(|c: char| !c.is_alphanumeric())) {
            same(Trace::UndoHides, &written, &late)?;
        }
    }
    for (trace, (wanted, got)) in [Trace::Text, Trace::Report].into_iter().zip(wanted.iter().zip(&got)) {
        wanted.iter().zip(got).try_for_each(|(wanted, got)| same(trace, wanted, got))?;
    }
    same(Trace::UndoDiffers, &undone(alone, &own_reverts), &late)
}

/// Two texts, around where they differ.
fn difference(wanted: &str, got: &str) -> String {
    let common = |pairs: &mut dyn Iterator<Item = (char, char)>| pairs.take_while(|(a, b)| a == b).count();
    let start = common(&mut wanted.chars().zip(got.chars())).saturating_sub(40);
    let end = common(&mut wanted.chars().rev().zip(got.chars().rev())).saturating_sub(40);
    let part = |text: &str| String::from_iter(text.chars().take(text.chars().count() - end).skip(start));
    format!("  wanted {:?}\n  got    {:?}", part(wanted), part(got))
}

impl Redrafting {
    /// The seed and the telling of each story that differs after so many drafts, by the worst difference.
    pub fn traces(&self, drafts: usize) -> anyhow::Result<BTreeMap<Trace, Vec<(u64, String)>>> {
        let pool = clauses(&self.contracts)?;
        let play = |story: u64| {
            let seed = self.seed.wrapping_add(story);
            let verdict = catch_unwind(AssertUnwindSafe(|| play(seed, drafts.max(1), &pool)));
            let (trace, told) = verdict.unwrap_or_else(|_| Err((Trace::Crashed, "a panic".into()))).err()?;
            Some((trace, (seed, format!("# seed {seed} after {drafts} drafts: {trace:?}\n{told}\n"))))
        };
        let mut traces = BTreeMap::<_, Vec<_>>::new();
        for (trace, case) in (0..self.stories).into_par_iter().filter_map(play).collect::<Vec<_>>() {
            traces.entry(trace).or_default().push(case);
        }
        Ok(traces)
    }

    /// Prints the count of each kind of difference, after its shortest `cases`. Says whether there is none.
    pub fn report(&self, cases: usize) -> anyhow::Result<bool> {
        let mut is_clean = true;
        for &drafts in &self.drafts {
            let mut traces = self.traces(drafts)?;
            for all in traces.values_mut() {
                all.sort_by_key(|(_, told)| told.len());
                all.iter().take(cases).for_each(|(_, told)| println!("{told}"));
            }
            let counts = BTreeMap::from_iter(traces.iter().map(|(trace, all)| (trace, all.len())));
            println!("{} stories after {drafts} drafts: {counts:?}", self.stories);
            is_clean &= traces.is_empty();
        }
        Ok(is_clean)
    }
}
