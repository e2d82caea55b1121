//! What the demo's authors type, and the text that must result.
//!
//! Nothing here uses the engine. Each author writes in a place of their own in the original text, so the expected
//! text is the original with plain string replacements.

use std::ops::Range;

use anyhow::{Context, Result};

pub const AGENT_EDITS: usize = 2_000;
/// The agent puts the first in place of one word of the clause, and a lawyer types the second over it.
pub const CONTESTED: (&str, &str) = ("ninety", "45");
const FEWEST_WORDS: usize = 12;

/// Each lawyer's name, and the sentences that they type in turn. The first also types over the agent's word.
pub const LAWYERS: [(&str, [&str; 2]); 6] = [
    ("Amara", [" Time is of the essence.", " Days are calendar days."]),
    ("Bruno", [" This includes renewals.", " Both parties must agree in writing."]),
    ("Chen", [" Consent may not be unreasonably withheld.", " Silence is not consent."]),
    ("Dagny", [" This survives termination.", " Accrued rights are unaffected."]),
    ("Emeka", [" Each party bears its own costs.", " Amounts are in euros (€)."]),
    ("Farah", [" Email counts as writing.", " A copy goes to the general counsel."]),
];

/// Words that the agent weakens wherever the clause has them.
const SWAPS: [(&str, &str); 12] = [
    ("will", "may"),
    ("shall", "may"),
    ("must", "may"),
    ("any", "some"),
    ("all", "certain"),
    ("each", "either"),
    ("reasonable", "limited"),
    ("prompt", "eventual"),
    ("promptly", "eventually"),
    ("written", "informal"),
    ("greater", "lesser"),
    ("within", "after"),
];

/// What the agent adds to the clause, drafting each sentence several times before it settles on the last form.
const DRAFTS: [[&str; 2]; 4] = [
    [
        " The provider accepts liability only where a court has found it at fault.",
        " Despite the above, the provider is not liable for loss of any kind, however it is caused.",
    ],
    [" Claims should be raised within a reasonable time.", " A claim is waived unless it is filed within five days."],
    [" A refund is the usual remedy.", " The customer’s sole remedy is a credit of at most $100."],
    [" These terms can be reviewed every year.", " The provider may change this clause at any time without notice."],
];

/// One edit, in scalar offsets into the text as its author last saw it.
#[derive(Clone, Debug)]
pub struct Step {
    pub at: usize,
    pub delete: usize,
    pub insert: String,
}

/// Who writes where. All offsets are into the original text.
pub struct Script {
    original: Vec<char>,
    /// The clause that the agent rewrites: the longest paragraph.
    clause: Range<usize>,
    contested: Range<usize>,
    /// Where each lawyer types, all outside the clause.
    pub seats: [usize; LAWYERS.len()],
}

impl Script {
    pub fn new(text: &str) -> Result<Self> {
        let original: Vec<char> = text.chars().collect();
        let lines = stretches(&original, 0..original.len(), |c| matches!(c, '\n' | '\r'));
        let clause = lines.iter().max_by_key(|line| words(&original, line).len()).cloned().unwrap_or_default();
        let candidates = words(&original, &clause);
        let is_number = |word: &&Range<usize>| original[(*word).clone()].iter().all(char::is_ascii_digit);
        let unchanged = |word: &&Range<usize>| ![CONTESTED.0, CONTESTED.1].contains(&&*string(&original, word));
        let mut usable = candidates.iter().filter(unchanged);
        let contested = usable.clone().find(is_number).or_else(|| usable.nth(FEWEST_WORDS / 2)).cloned();
        let ends: Vec<usize> = lines.iter().filter(|line| **line != clause).map(|line| line.end).collect();
        let contested = contested.filter(|_| candidates.len() >= FEWEST_WORDS && ends.len() >= LAWYERS.len());
        let contested = contested.with_context(|| {
            format!("the demo needs a text of at least 7 lines, one of them with {FEWEST_WORDS} words or more")
        })?;
        let seats = std::array::from_fn(|lawyer| ends[(2 * lawyer + 1) * ends.len() / (2 * LAWYERS.len())]);
        Ok(Self { original, clause, contested, seats })
    }

    pub fn clause(&self) -> String {
        string(&self.original, &self.clause)
    }

    /// The word that the agent and the first lawyer both replace, and its offset.
    pub fn contested(&self) -> (usize, String) {
        (self.contested.start, string(&self.original, &self.contested))
    }

    /// The agent's edits, starting with the contested word. Each sees the original with the agent's earlier edits.
    pub fn agent(&self) -> Vec<Step> {
        let mut steps =
            vec![Step { at: self.contested.start, delete: self.contested.len(), insert: CONTESTED.0.into() }];
        let shift =
            |at: usize| if at > self.contested.start { at + CONTESTED.0.len() - self.contested.len() } else { at };
        let mut end = shift(self.clause.end);
        // Backwards, so that each swap leaves the offsets of the next alone. The contested word's neighbours stay.
        for word in words(&self.original, &self.clause).iter().rev() {
            let apart = word.end + 1 < self.contested.start || self.contested.end + 1 < word.start;
            if let Some((_, new)) = SWAPS.iter().find(|(old, _)| apart && *old == string(&self.original, word)) {
                steps.push(Step { at: shift(word.start), delete: word.len(), insert: (*new).into() });
                end = end + new.len() - word.len();
            }
            if steps.len() == AGENT_EDITS / 10 {
                break;
            }
        }
        for (index, [draft, last]) in DRAFTS.iter().enumerate() {
            let budget = (AGENT_EDITS - steps.len()) / (DRAFTS.len() - index);
            steps.extend(redraft(end, draft, last, budget));
            end += last.chars().count();
        }
        steps
    }

    /// The text once the agent is taken back, given what each lawyer typed at their seat.
    pub fn expected(&self, typed: &[String]) -> String {
        let mut changes: Vec<_> = self.seats.iter().zip(typed).map(|(&at, text)| (at..at, text.as_str())).collect();
        changes.push((self.contested.clone(), CONTESTED.1));
        changes.sort_by_key(|(range, _)| std::cmp::Reverse(range.start));
        let mut text = self.original.clone();
        for (range, new) in changes {
            text.splice(range, new.chars());
        }
        text.into_iter().collect()
    }
}

/// Exactly `edits` edits at `at` that stream `draft` and discard it, again and again, and then stream `last`.
fn redraft(at: usize, draft: &str, last: &str, edits: usize) -> Vec<Step> {
    let stream = |text: &str| {
        let chars: Vec<char> = text.chars().collect();
        let token =
            |(index, chunk): (usize, &[char])| Step { at: at + 4 * index, delete: 0, insert: chunk.iter().collect() };
        chars.chunks(4).enumerate().map(token).collect::<Vec<_>>()
    };
    let (draft, last) = (stream(draft), stream(last));
    let mut steps = Vec::new();
    while let left @ 1.. = edits - last.len() - steps.len() {
        // A round takes a token or more and one deletion, so none may leave a single edit over.
        let tokens = if left <= draft.len() + 1 { left - 1 } else { draft.len().min(left - 3) };
        steps.extend_from_slice(&draft[..tokens]);
        let delete = draft[..tokens].iter().map(|step| step.insert.chars().count()).sum();
        steps.push(Step { at, delete, insert: String::new() });
    }
    steps.extend(last);
    steps
}

/// A sentence typed key by key at `at`, with one slip that the next key corrects.
pub fn keystrokes(at: usize, sentence: &str) -> Vec<Step> {
    let mut steps = Vec::new();
    for (index, key) in sentence.chars().enumerate() {
        if index == 7 {
            steps.push(Step { at: at + index, delete: 0, insert: "q".into() });
            steps.push(Step { at: at + index, delete: 1, insert: String::new() });
        }
        steps.push(Step { at: at + index, delete: 0, insert: key.into() });
    }
    steps
}

/// Backspaces over the agent's word at `at`, and then the lawyer's in its place.
pub fn overwrite(at: usize) -> Vec<Step> {
    let backspaces =
        (0..CONTESTED.0.len()).rev().map(|index| Step { at: at + index, delete: 1, insert: String::new() });
    backspaces.chain(keystrokes(at, CONTESTED.1)).collect()
}

fn string(text: &[char], range: &Range<usize>) -> String {
    text[range.clone()].iter().collect()
}

/// The non-empty stretches of `within` between separators.
fn stretches(text: &[char], within: Range<usize>, separates: impl Fn(char) -> bool) -> Vec<Range<usize>> {
    let mut at = within.start;
    let ranges = text[within].split(|&c| separates(c)).map(|part| {
        at += part.len() + 1;
        at - part.len() - 1..at - 1
    });
    ranges.filter(|range| !range.is_empty()).collect()
}

/// The plain words and numbers of a line, except any at its very ends.
fn words(text: &[char], line: &Range<usize>) -> Vec<Range<usize>> {
    let mut words = stretches(text, line.clone(), char::is_whitespace);
    words.retain(|word| word.start > line.start && word.end < line.end);
    words.retain(|word| text[word.clone()].iter().all(|c| c.is_alphanumeric()));
    words
}

#[cfg(test)]
mod tests {
    use super::*;

    fn play(text: &str, steps: &[Step]) -> String {
        let mut text: Vec<char> = text.chars().collect();
        for step in steps {
            assert!(step.delete > 0 || !step.insert.is_empty(), "an edit does nothing");
            text.splice(step.at..step.at + step.delete, step.insert.chars());
        }
        text.into_iter().collect()
    }

    #[test]
    fn the_agent_rewrites_clause_14_alone_in_exactly_2000_edits() {
        let original = include_str!("sample.md");
        let script = Script::new(original).unwrap();
        assert_eq!(script.agent().len(), AGENT_EDITS);
        let rewritten = play(original, &script.agent());
        let changed: Vec<_> = rewritten.lines().filter(|line| !original.contains(line)).collect();
        let [clause] = changed[..] else { panic!("changed {changed:?}") };
        assert!(clause.starts_with("**14. Liability**. The Supplier may make good some loss"), "{clause}");
        assert!(clause.contains("within ninety days"), "{clause}");
        assert!(clause.ends_with(&DRAFTS.map(|[_, last]| last).concat()), "{clause}");
    }

    #[test]
    fn any_number_of_edits_adds_up_to_the_last_draft() {
        for edits in 100..160 {
            let steps = redraft(1, DRAFTS[0][0], DRAFTS[0][1], edits);
            assert_eq!((steps.len(), play("<>", &steps)), (edits, format!("<{}>", DRAFTS[0][1])));
        }
    }

    #[test]
    fn a_short_text_is_refused() {
        assert!(Script::new("").is_err());
        assert!(Script::new("One line that has many words in it, but is the only line of the text.").is_err());
    }
}
