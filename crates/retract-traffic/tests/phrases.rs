//! Two to four runs edit one phrase in turn. Then single edits and whole runs are taken back in any order, until none is left.
//!
//! The generated drafting takes back runs and passages. Only here is one edit taken from under the rest of its passage.

use std::collections::BTreeSet;
use std::ops::Range;

use fastrand::Rng;
use retract_prose::{Difference, Styles};
use retract_text::{AuthorKind, ChangeId, Document, Edit, KeptKind, RunId, Selection, Splice, Step, Unit};
use retract_traffic::signature;

const WORDS: &str = "reasonable best prompt written prior material gross direct annual monthly net business calendar working \
    days months years weeks notice consent invoice receipt delivery payment interest damages costs fees losses breach efforts \
    endeavours within after before upon without unless not all any each valid correct undisputed final non-exclusive royalty-free \
    third-party pro-rata thirty sixty ninety twelve 30 45 60 90 120 14 1.5% 8% 12.5% $250,000 $1,000 $75,500 EUR 2027 Licensee \
    Affiliate Goods Services";
const OPENING: &str = "1. Fees. The Supplier shall ";
const CLOSING: &str = " under this Agreement. Nothing else is due.\n";

/// One edit, as words.
struct Act {
    run: RunId,
    change: ChangeId,
    old: Vec<String>,
    new: Vec<String>,
    /// It changed part of one word.
    is_inside: bool,
}

struct Phrase {
    document: Document,
    rng: Rng,
    unused: Vec<String>,
    /// The words before the first act and after each.
    stages: Vec<Vec<String>>,
    acts: Vec<Act>,
    log: Vec<String>,
}

fn spell(words: &[String]) -> String {
    [OPENING, &words.join(" "), CLOSING].concat()
}

impl Phrase {
    fn new(seed: u64) -> Self {
        let (mut rng, mut unused) = (Rng::with_seed(seed), Vec::from_iter(WORDS.split(' ').map(String::from)));
        rng.shuffle(&mut unused);
        let (words, mut document) = (unused.split_off(unused.len() - 6), Document::new());
        document.create(&signature("import", AuthorKind::Person, 0), &spell(&words), &[], None).unwrap();
        let mut writers = ["agent", "bot", "kim", "lee"];
        rng.shuffle(&mut writers);
        let mut phrase =
            Self { document, rng, unused, log: vec![words.join(" ")], stages: vec![words], acts: Vec::new() };
        for (nonce, name) in (1..).zip(&writers[..phrase.rng.usize(2..=4)]) {
            let kind = if ["agent", "bot"].contains(name) { AuthorKind::Agent } else { AuthorKind::Person };
            let run = phrase.document.open_run(&signature(name, kind, nonce), None).unwrap().id.run;
            (0..phrase.rng.usize(1..=3)).for_each(|_| phrase.edit(name, run, kind == AuthorKind::Agent));
        }
        phrase
    }

    fn has_stood(&self, word: &str) -> bool {
        self.stages.iter().flatten().any(|it| it == word)
    }

    /// The same word or number with a small change, as a splice of it.
    fn variant(&mut self, word: &str) -> (Range<usize>, &'static str) {
        let digits: Vec<usize> = word.match_indices(|c: char| c.is_ascii_digit()).map(|(at, _)| at).collect();
        let (digit, end) = (self.rng.usize(..9), word.len());
        match self.rng.choice(digits) {
            Some(at) => (at..at + self.rng.usize(..2), &"123456789"[digit..=digit]),
            None => self.rng.choice([(end..end, "ly"), (end..end, "s"), (0..0, "un"), (0..0, "non-")]).unwrap(),
        }
    }

    fn edit(&mut self, name: &str, run: RunId, is_agent: bool) {
        let mut words = self.stages.last().unwrap().clone();
        let (index, roll) = (self.rng.usize(..words.len()), self.rng.usize(..100));
        let at = OPENING.len() + words[..index].iter().map(|word| word.len() + 1).sum::<usize>();
        let ((part, letters), mut changed) = (self.variant(&words[index]), words[index].clone());
        changed.replace_range(part.clone(), letters);
        let is_inside = roll < 30 && !is_agent && !self.has_stood(&changed) && !self.unused.contains(&changed);
        let len = if is_inside { 1 } else { self.rng.usize(1..=3).min(words.len() - index) * usize::from(roll <= 75) };
        let new = match self.rng.choice([1, 1, 2, 3, 4]).unwrap() {
            _ if is_inside => vec![changed],
            _ if (61..=75).contains(&roll) && words.len() > len + 1 => Vec::new(),
            count => self.unused.split_off(self.unused.len() - count),
        };
        let old: Vec<String> = words.splice(index..index + len, new.clone()).collect();
        let with_space = |words: &[String], other: &[String]| words.join(" ") + if other.is_empty() { " " } else { "" };
        let (delete, insert) = (with_space(&old, &new).len(), with_space(&new, &old));
        let is_whole_text = is_agent && !old.is_empty() && !new.is_empty();
        let differences = retract_prose::compare(&self.document.text(), &spell(&words), Styles::Take);
        let key = |n: usize| Splice { at: at + n, delete: if n == 0 { delete } else { 0 }, insert: &insert[n..=n] };
        let steps: Vec<Step> = if is_inside {
            vec![Step::Typed(Splice { at: at + part.start, delete: part.len(), insert: letters })]
        } else if is_whole_text {
            differences.iter().map(compared).collect()
        } else if is_agent || new.is_empty() || self.rng.bool() {
            vec![Step::Typed(Splice { at, delete, insert: &insert })]
        } else {
            (0..insert.len()).map(key).map(Step::Typed).collect()
        };
        let change =
            self.document.edit(&Edit { run, base: None, steps: &steps, unit: Unit::Scalar, key: None }).unwrap().id;
        assert_eq!(self.document.text(), spell(&words));
        let (number, count) = (self.acts.len(), steps.len());
        self.log.push(format!(
            "{number}: {name} [{}|{}] in {count}: {}",
            old.join(" "),
            new.join(" "),
            words.join(" ")
        ));
        self.acts.push(Act { run, change, old, new, is_inside });
        self.stages.push(words);
    }

    fn take_all_back(&mut self) -> Result<(), String> {
        let (mut gone, mut reverts) = (BTreeSet::new(), Vec::new());
        while let Some(act) = self.rng.choice(Vec::from_iter((0..self.acts.len()).filter(|act| !gone.contains(act)))) {
            let (&Act { run, change, .. }, before) = (&self.acts[act], self.document.text());
            let whole: BTreeSet<usize> = (0..self.acts.len()).filter(|&other| self.acts[other].run == run).collect();
            let (selection, taken) = match (&whole - &gone).len() > 1 && self.rng.usize(..10) < 4 {
                true => (Selection::Span { first: change, last: change }, [act].into()),
                false => (Selection::Runs(vec![run]), whole),
            };
            let reviewer = |nonce: usize| signature("reviewer", AuthorKind::Person, nonce as u64);
            let revert = self.document.revert(&selection, &reviewer(self.log.len()), None).unwrap().id.run;
            self.note(&format!("revert {taken:?}"));
            reverts.push(revert);
            self.judge(&(&gone | &taken), &reverts)?;
            if self.rng.usize(..4) > 0 {
                gone.extend(taken);
                continue;
            }
            self.document.undo(reverts.pop().unwrap(), &reviewer(self.log.len()), None).unwrap();
            self.note("undo");
            if self.document.text() != before {
                return Err("inexact: the undo".into());
            }
        }
        Ok(())
    }

    fn note(&mut self, step: &str) {
        self.log.push(format!("{step}: {:?}", self.document.text().replace(OPENING, "").replace(CLOSING, "")));
    }

    fn judge(&self, gone: &BTreeSet<usize>, reverts: &[RunId]) -> Result<(), String> {
        let (text, frame) = (self.document.text(), spell(&[]));
        let shown: Vec<&str> = text.split_whitespace().collect();
        if let Some(word) =
            shown.iter().find(|&word| !self.has_stood(word) && !frame.split_whitespace().any(|it| it == *word))
        {
            return Err(format!("formed: {word}"));
        }
        let standing = self.acts.len() - gone.len();
        if gone.first() == Some(&standing) && text != spell(&self.stages[standing]) {
            return Err(format!("earlier: it was {}", self.stages[standing].join(" ")));
        }
        let kept: Vec<_> = reverts.iter().flat_map(|&revert| self.document.report(revert).unwrap().kept).collect();
        let written = self.acts.iter().enumerate().filter(|(_, act)| !act.is_inside);
        let written = written.flat_map(|(by, act)| act.new.iter().map(move |word| (word, Some(by))));
        for (word, writer) in self.stages[0].iter().map(|word| (word, None)).chain(written) {
            // A word is judged with the forms that edits inside it gave it.
            let (mut forms, mut changers, mut deleter) = (vec![word], Vec::new(), None);
            for (index, act) in self.acts.iter().enumerate().filter(|(index, _)| Some(*index) > writer) {
                match (act.old.contains(forms[forms.len() - 1]), act.is_inside) {
                    (true, true) => (forms.push(&act.new[0]), changers.push(index)).0,
                    (true, false) => deleter = Some(index),
                    (false, _) => {}
                }
            }
            let is_listed = |kind: KeptKind| {
                let mut pieces = kept.iter().filter(|it| it.kind == kind).flat_map(|it| it.text.split_whitespace());
                pieces.any(|piece| forms.iter().any(|form| form.contains(piece) || piece.contains(&form[..])))
            };
            let is_gone = |act: &usize| gone.contains(act);
            let changer = changers.iter().rposition(|act| !is_gone(act));
            let wanted = match changer {
                _ if deleter.is_some_and(|act| !is_gone(&act)) => None,
                Some(last) => Some(forms[last + 1]),
                None => Some(word).filter(|_| !writer.iter().any(is_gone)),
            };
            // If a part of a changer's own run is taken from under it, any one form will do.
            let is_undercut = changers.iter().chain(&writer).filter(|act| is_gone(act)).any(|&under| {
                changers.iter().any(|act| !is_gone(act) && self.acts[*act].run == self.acts[under].run)
                    && wanted.is_some()
                    && changer.is_some_and(|last| under < changers[last])
            });
            let is_right = match Vec::from_iter(shown.iter().filter(|it| forms.iter().any(|form| form == *it)))[..] {
                [] => {
                    let may_stay_away = deleter.is_some() || (!changers.is_empty() && changer.is_none());
                    wanted.is_none() || is_undercut || (may_stay_away && is_listed(KeptKind::NotRestored))
                }
                [form] => {
                    let may_stay = changers.iter().chain(&writer).any(is_gone);
                    wanted.is_some_and(|it| it == form) || is_undercut || (may_stay && is_listed(KeptKind::NotRemoved))
                }
                _ => false,
            };
            if !is_right {
                return Err(format!("word: {forms:?} is wrong, and no report says so"));
            }
        }
        Ok(())
    }
}

fn compared(difference: &Difference) -> Step<'_> {
    match *difference {
        Difference::Splice(ref it) | Difference::Restyle(ref it) => {
            Step::Compared(Splice { at: it.at, delete: it.delete, insert: &it.insert })
        }
        Difference::Move { at, len, to } => Step::Move { at, len, to },
    }
}

fn play(seeds: impl Iterator<Item = u64>) {
    let fails = |seed| {
        let mut phrase = Phrase::new(seed);
        phrase.take_all_back().err().map(|fault| format!("seed {seed}\n{}\n! {fault}\n", phrase.log.join("\n")))
    };
    let mut failures: Vec<String> = seeds.filter_map(fails).collect();
    failures.sort_by_key(String::len);
    assert!(failures.is_empty(), "{} fail\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn edits_and_runs_that_are_taken_back_in_any_order_leave_the_right_words() {
    let seeds = std::env::var("RETRACT_SEEDS").unwrap_or("0..500".into());
    let (first, end) = seeds.split_once("..").unwrap();
    play(first.parse().unwrap()..end.parse().unwrap());
}

#[test]
fn letters_that_were_added_to_a_word_come_back_with_it() {
    play([14_438, 16_628, 22_791].into_iter());
}

#[test]
fn a_repair_takes_no_word_away_that_its_run_had_only_added_to() {
    play([14_565, 18_277, 24_756].into_iter());
}

#[test]
fn a_word_that_a_hop_wrote_again_is_reported_when_it_outlasts_its_edit() {
    play([13_396].into_iter());
}
