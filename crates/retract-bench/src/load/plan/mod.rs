//! One run of an agent through a real clause, a lawyer's corrections to it, and what its revert must then leave.
//!
//! Both work from left to right, and the lawyer only where the agent has finished. So the agent can count offsets from
//! the clause's end and the lawyer from its start, and neither has to merge the other's edits. The corrections are of
//! the two kinds whose outcome the rules fix, whatever the clause's past.

use std::ops::Range;

use fastrand::Rng;

use super::prose::{CORRECTION_KEYS, Prose, is_plain};

/// A replacement of up to so many words stays whole if one of them is overwritten.
const SHORT: usize = 3;
/// The mean length of a replacement, if the clause has room for that many.
const TOKENS_A_SITE: usize = 10;
/// A run has no more corrections than one for each so many of its edits.
const EDITS_A_CORRECTION: usize = 20;

/// A splice, in the clause as its writer knows it.
#[derive(Clone, Debug)]
pub(super) struct Edit {
    pub at: usize,
    pub delete: usize,
    pub insert: String,
    /// For a correction, how much of what follows its writer must have seen: the rest of the replacement, and the next
    /// word. It would hold less of the replacement otherwise.
    pub reach: usize,
}

impl Edit {
    pub fn apply(&self, text: &mut Vec<char>) {
        text.splice(self.at..self.at + self.delete, self.insert.chars());
    }
}

/// Some words of the clause, and what is written in their place.
struct Site {
    old: Range<usize>,
    new: Vec<String>,
    /// Which of the new words the lawyer overwrites, and with what.
    correction: Option<(usize, String)>,
}

pub(super) struct Plan {
    original: Vec<char>,
    sites: Vec<Site>,
    pub tokens: Vec<Edit>,
    /// Offsets are into the text after all tokens and the keys so far.
    pub keys: Vec<Edit>,
}

fn spell(text: &[char]) -> String {
    text.iter().collect()
}

/// Stretches of words with one space between them and on each side, at least two words apart. Each says whether it and
/// its neighbours are plain words.
fn stretches(text: &[char], rng: &mut Rng) -> Vec<(Range<usize>, bool)> {
    let (mut words, mut at) = (Vec::new(), 0);
    for chunk in text.chunk_by(|a, b| a.is_whitespace() == b.is_whitespace()) {
        words.extend((!chunk[0].is_whitespace()).then_some(at..at + chunk.len()));
        at += chunk.len();
    }
    let (mut found, mut first) = (Vec::new(), 0);
    loop {
        let count = [1, 1, 1, 2, 2, 3, 5][rng.usize(..7)];
        let Some(row) = words.get(first..first + count + 2).filter(|_| first + count + 3 < words.len()) else {
            return found;
        };
        if row.windows(2).all(|pair| text[pair[0].end..pair[1].start] == [' ']) {
            let are_plain = row.iter().all(|word| is_plain(&spell(&text[word.clone()])));
            found.push((row[1].start..row[count].end, are_plain));
            first += count + 1;
        }
        first += 1;
    }
}

/// At most `most` of some things, drawn at random and in their order.
fn sample<T>(all: Vec<T>, most: usize, rng: &mut Rng) -> Vec<T> {
    let mut chosen = rng.choose_multiple(all.into_iter().enumerate(), most);
    chosen.sort_by_key(|(index, _)| *index);
    chosen.into_iter().map(|(_, each)| each).collect()
}

impl Plan {
    /// The corrected words are all within the first half of the tokens.
    pub fn new(original: Vec<char>, edits: usize, corrections: usize, prose: &Prose, rng: &mut Rng) -> Self {
        let (plain, others): (Vec<_>, Vec<_>) = stretches(&original, rng).into_iter().partition(|(_, plain)| *plain);
        let corrected = sample(plain, corrections.min(edits / EDITS_A_CORRECTION), rng);
        let others = sample(others, (edits / TOKENS_A_SITE).saturating_sub(corrected.len() + 1), rng);
        let mut all: Vec<_> = corrected.into_iter().chain(others).collect();
        all.sort_by_key(|(old, _)| old.start);
        // New words after the clause's last take up what is left.
        all.push((original.len()..original.len(), false));

        let early = all.iter().rposition(|(_, is_corrected)| *is_corrected).map_or(0, |last| last + 1);
        let first_length = |(_, is_corrected): &(_, bool)| match (is_corrected, rng.bool()) {
            (false, _) => 1,
            (true, true) => rng.usize(1..=SHORT),
            (true, false) => SHORT + rng.usize(2..=4),
        };
        let mut lengths: Vec<usize> = all.iter().map(first_length).collect();
        let mut written: usize = lengths[..early].iter().sum();
        for _ in lengths.iter().sum()..edits {
            let site =
                Some(rng.usize(..all.len())).filter(|&site| site >= early || !all[site].1 && written < edits / 2);
            let site = site.unwrap_or_else(|| rng.usize(early..all.len()));
            lengths[site] += 1;
            written += usize::from(site < early);
        }
        let site = |((old, is_corrected), length): ((Range<usize>, bool), usize)| {
            Site::new(&spell(&original[old.clone()]), old, length, is_corrected, prose, rng)
        };
        let sites = all.into_iter().zip(lengths).map(site).collect();
        let mut plan = Self { original, sites, tokens: Vec::new(), keys: Vec::new() };
        plan.spell_out();
        plan
    }

    fn spell_out(&mut self) {
        // How far the tokens so far, and the keys so far, have moved what follows them.
        let (mut streamed, mut typed) = (0_isize, 0_isize);
        for Site { old, new, correction } in &self.sites {
            let mut at = old.start.strict_add_signed(streamed);
            for (index, word) in new.iter().enumerate() {
                let (length, replaces) = (word.chars().count(), index == 0 && !old.is_empty());
                let (delete, insert) = if replaces { (old.len(), word.clone()) } else { (0, format!(" {word}")) };
                let inserted = insert.chars().count();
                self.tokens.push(Edit { at, delete, insert, reach: 0 });
                at += inserted;
                streamed += inserted as isize - delete as isize;
                if let Some((_, better)) = correction.as_ref().filter(|(corrected, _)| *corrected == index) {
                    let next = self.original[old.end + 1..].iter().take_while(|c| !c.is_whitespace()).count();
                    let reach = new[index + 1..].iter().map(|word| 1 + word.len()).sum::<usize>() + 1 + next;
                    let start = (at - length).strict_add_signed(typed);
                    self.keys.extend(better.chars().enumerate().map(|(key, letter)| Edit {
                        at: start + key,
                        delete: if key == 0 { length } else { 0 },
                        insert: letter.into(),
                        reach,
                    }));
                    typed += better.len() as isize - length as isize;
                }
            }
        }
    }

    /// The clause after the first so many tokens and keys.
    pub fn text(&self, tokens: usize, keys: usize) -> Vec<char> {
        let mut text = self.original.clone();
        self.tokens[..tokens].iter().chain(&self.keys[..keys]).for_each(|edit| edit.apply(&mut text));
        text
    }

    /// Whether a clause is as the run's revert must leave it. If not, gives what should stand where it goes wrong, and
    /// what does. A short replacement stays as it was corrected. A word in a long one is stranded beside the original.
    pub fn check_reverted(&self, found: &str) -> Result<(), [String; 2]> {
        let (mut rest, mut expected, mut from) = (found, String::new(), 0);
        let take = |rest: &str, expected: &str| {
            let differs = || [expected.to_owned(), rest.to_owned()];
            rest.starts_with(expected).then_some(expected.len()).ok_or_else(differs)
        };
        for site in &self.sites {
            let Some((corrected, better)) = &site.correction else { continue };
            expected.extend(&self.original[from..site.old.start]);
            from = site.old.end;
            if site.new.len() <= SHORT {
                let mut words = site.new.clone();
                words[*corrected].clone_from(better);
                expected += &words.join(" ");
                continue;
            }
            rest = &rest[take(rest, &std::mem::take(&mut expected))?..];
            let (old, whole) = (spell(&self.original[site.old.clone()]), rest);
            let mut words = Vec::new();
            for _ in 0..=old.split(' ').count() {
                let (word, after) = rest.trim_start_matches(' ').split_once(' ').unwrap_or_default();
                words.push(word);
                rest = after.trim_start_matches(' ');
            }
            if words.iter().filter(|word| *word != better).copied().ne(old.split(' ')) {
                return Err([format!("{old} {better}"), whole.to_owned()]);
            }
            from += 1;
        }
        expected.extend(&self.original[from..]);
        if rest == expected { Ok(()) } else { Err([expected, rest.to_owned()]) }
    }
}

impl Site {
    fn new(was: &str, old: Range<usize>, length: usize, is_corrected: bool, prose: &Prose, rng: &mut Rng) -> Self {
        let (mut place, mut new) = (prose.anywhere(rng), Vec::<String>::new());
        // Nobody types the original back, and no request of several tokens adds up to nothing.
        let is_old = |word: &str| was.split(' ').any(|old| old == word);
        while new.len() < length {
            let word = prose.word(&mut place, rng);
            if if is_corrected { is_plain(word) && !is_old(word) } else { !new.is_empty() || !was.starts_with(word) } {
                new.push(word.to_owned());
            }
        }
        let correction = is_corrected.then(|| {
            let corrected = rng.usize(..(length - 1).max(1));
            loop {
                let word = prose.word(&mut place, rng);
                if is_plain(word) && word.len() == CORRECTION_KEYS && !is_old(word) && word[..1] != new[corrected][..1]
                {
                    break (corrected, word.to_owned());
                }
            }
        });
        Self { old, new, correction }
    }
}

#[cfg(test)]
mod aged;

#[cfg(test)]
mod tests {
    use super::*;

    fn prose() -> Prose {
        Prose::of(include_str!("../../../../../docs/reverts.md")).unwrap()
    }

    #[test]
    fn a_run_has_its_full_length_on_any_clause_and_the_lawyer_stays_behind_the_agent() {
        let prose = prose();
        for seed in 0..200 {
            let (mut rng, edits) = (Rng::with_seed(seed), [1, 7, 60, 2_000][seed as usize % 4]);
            let mut place = prose.anywhere(&mut rng);
            let clause: String =
                (0..[0, 3, 700][seed as usize % 3]).map(|_| prose.piece(&mut place, &mut rng)).collect();
            let plan = Plan::new(clause.chars().collect(), edits, 20, &prose, &mut rng);
            assert_eq!(plan.tokens.len(), edits, "seed {seed}");
            assert!(edits < 2_000 || clause.len() < 100 || plan.keys.len() >= 5 * CORRECTION_KEYS, "seed {seed}");

            let mut early = plan.text(edits.div_ceil(2), plan.keys.len());
            let shift = early.len() as isize - plan.text(edits.div_ceil(2), 0).len() as isize;
            for token in &plan.tokens[edits.div_ceil(2)..] {
                Edit { at: token.at.strict_add_signed(shift), ..token.clone() }.apply(&mut early);
            }
            assert_eq!(spell(&early), spell(&plan.text(edits, plan.keys.len())), "seed {seed}");
        }
    }

    #[test]
    fn only_the_texts_that_the_rules_allow_pass_for_a_revert() {
        let site = |old, new: &str, better: Option<&str>| Site {
            old,
            new: new.split(' ').map(String::from).collect(),
            correction: better.map(|better| (0, better.to_owned())),
        };
        let sites = vec![
            site(7..18, "two months", Some("several")),
            site(25..28, "all", None),
            site(39..51, "receipt of one correct bill", Some("sending")),
        ];
        let original = "Pay in thirty days after the date of a late invoice here.".chars().collect();
        let plan = Plan { original, sites, tokens: Vec::new(), keys: Vec::new() };
        for (text, is_right) in [
            ("Pay in several months after the date of a sending late invoice here.", true),
            ("Pay in several months after the date of a late invoice sending  here.", true),
            ("Pay in several months after the date of a late invoice here.", false),
            ("Pay in several months after the date of a sending here.", false),
            ("Pay in several months after the date of a sendinglate invoice here.", false),
            ("Pay in thirty days several after the date of a sending late invoice here.", false),
            ("Pay in several months after all date of a sending late invoice here.", false),
            ("Pay in several months after the date of a sending late invoice here. More", false),
        ] {
            assert_eq!(plan.check_reverted(text).is_ok(), is_right, "{text}");
        }
    }
}
