//! What happens to one stretch of a contract, in a form that stays playable when parts are cut out of it.

use std::ops::Range;

use crate::words::{chars, spell};

const CONTEXT: usize = 24;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Story {
    pub(crate) text: String,
    pub(crate) steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Edit(Action),
    /// The replicas stop exchanging changes until the next `Heal`.
    Split,
    Heal,
    Revert,
    Undo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Writer {
    Agent,
    Ann,
    Ben,
}

/// One thing that a writer sets out to do: turn `old` into `new`, where the text is most like `before` and `after`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Action {
    pub by: Writer,
    pub before: String,
    pub old: String,
    pub new: String,
    pub after: String,
    pub manner: Manner,
    /// A wrong key at this place in `new`, noticed after so many more keys.
    pub typo: Option<(usize, usize)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Manner {
    /// One splice.
    Paste,
    /// One change that holds the splices of a word diff.
    Quote,
    /// A language model's tokens, a change each.
    Stream,
    /// Backspaces, with so many too many that are typed again, and then keys.
    Backspace(usize),
    /// The Delete key, and then keys.
    Delete,
    /// The first key replaces a selection.
    Select,
    /// The new text is typed after the old, which is then backspaced.
    TypeFirst,
}

/// A splice, as one key or token makes it.
pub(crate) type Stroke = retract_prose::Splice;

impl Writer {
    pub fn name(self) -> &'static str {
        ["agent", "ann", "ben"][self as usize]
    }

    pub fn peer(self) -> usize {
        usize::from(self != Self::Agent)
    }
}

impl Action {
    pub fn new(by: Writer, text: &[char], range: Range<usize>, new: String, manner: Manner) -> Self {
        let before = spell(&text[range.start.saturating_sub(CONTEXT)..range.start]);
        let after = spell(&text[range.end..text.len().min(range.end + CONTEXT)]);
        Self { by, before, old: spell(&text[range]), new, after, manner, typo: None }
    }

    /// The occurrence of `old` whose surroundings fit best.
    pub fn locate(&self, text: &[char]) -> Option<Range<usize>> {
        let old = chars(&self.old);
        let fit = |range: &Range<usize>| {
            let left = self.before.chars().rev().zip(text[..range.start].iter().rev()).take_while(|(a, b)| a == *b);
            left.count() + self.after.chars().zip(&text[range.end..]).take_while(|(a, b)| a == *b).count()
        };
        let places = (0..=text.len().checked_sub(old.len())?).map(|at| at..at + old.len());
        places.filter(|range| text[range.clone()] == old).max_by_key(fit)
    }

    /// The changes that carry it out on `text`, where `old` is at `range`.
    pub fn changes(&self, text: &[char], range: Range<usize>) -> Vec<Vec<Stroke>> {
        let (at, len) = (range.start, range.len());
        let erase = |at| Stroke { at, delete: 1, insert: String::new() };
        let strokes = match self.manner {
            Manner::Paste => vec![Stroke { at, delete: len, insert: self.new.clone() }],
            Manner::Quote => {
                let splices = retract_prose::diff(&self.old, &self.new).into_iter();
                return vec![splices.map(|splice| Stroke { at: at + splice.at, ..splice }).collect()];
            }
            Manner::Stream => {
                let cut = Stroke { at, delete: len, insert: String::new() };
                [cut].into_iter().chain(tokens(at, &self.new)).collect()
            }
            Manner::Backspace(extra) => {
                let from = at.saturating_sub(extra);
                let again = spell(&text[from..at]) + &self.new;
                (from..range.end).rev().map(erase).chain(self.keys(from, &again)).collect()
            }
            Manner::Delete => range.map(|_| erase(at)).chain(self.keys(at, &self.new)).collect(),
            Manner::Select => {
                let mut keys = self.keys(at, &self.new).into_iter();
                let insert = keys.next().map(|key| key.insert).unwrap_or_default();
                [Stroke { at, delete: len, insert }].into_iter().chain(keys).collect()
            }
            Manner::TypeFirst => self.keys(range.end, &self.new).into_iter().chain(range.rev().map(erase)).collect(),
        };
        strokes
            .into_iter()
            .filter(|stroke| stroke.delete > 0 || !stroke.insert.is_empty())
            .map(|one| vec![one])
            .collect()
    }

    fn keys(&self, at: usize, text: &str) -> Vec<Stroke> {
        let text = chars(text);
        let press = |(offset, key): (usize, char)| Stroke { at: at + offset, delete: 0, insert: key.to_string() };
        let mut keys: Vec<Stroke> = text.iter().copied().enumerate().map(press).collect();
        if let Some((place, noticed_after)) = self.typo.filter(|(place, _)| *place <= text.len()) {
            let wrong = ['q'].into_iter().chain(text.iter().copied().skip(place + 1).take(noticed_after));
            let typed: Vec<Stroke> = (place..).zip(wrong).map(press).collect();
            let erased = typed.iter().rev().map(|key| Stroke { at: key.at, delete: 1, insert: String::new() });
            keys.splice(place..place, typed.iter().cloned().chain(erased));
        }
        keys
    }
}

/// Words with the space before them, and long words in pieces.
fn tokens(at: usize, text: &str) -> Vec<Stroke> {
    let mut tokens: Vec<Stroke> = Vec::new();
    for (offset, c) in text.chars().enumerate() {
        match tokens.last_mut() {
            Some(token) if c.is_alphanumeric() && token.insert.len() < 7 => token.insert.push(c),
            _ => tokens.push(Stroke { at: at + offset, delete: 0, insert: c.to_string() }),
        }
    }
    tokens
}
