//! A text as tokens, which are its values and marks, with gaps of white space between them.

use std::ops::Range;

use super::style::plain;
use unicode_segmentation::UnicodeSegmentation;

use crate::numbers::clause_number;
use crate::sentences::{Grain, grain_at, is_closer, is_stop};
use crate::words::{is_letter, is_line_end, token_end};

/// In characters. A family of four is seven.
const LONGEST_SYMBOL: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Part of a clause number, or of the marks and label before it.
    Number,
    Value,
    Mark,
}

pub(super) struct Token {
    start: u32,
    end: u32,
    /// A hash that ignores style. It only proposes pairs: text is kept after comparing the text itself.
    pub key: u64,
    pub kind: Kind,
    /// The largest unit that starts with this token. A sentence starts after a clause number.
    pub opens: Grain,
}

pub(super) struct Tokens<'a> {
    pub text: &'a str,
    /// The last is empty, and opens a line at the end of the text.
    pub tokens: Vec<Token>,
}

impl<'a> Tokens<'a> {
    pub fn new(text: &'a str) -> Self {
        let end = u32::try_from(text.len()).expect("a text is shorter than 4 GiB");
        let mut tokens = Vec::with_capacity(text.len() / 5);
        let (mut folded, mut offsets, mut start) = (Vec::new(), Vec::new(), 0);
        for line in text.split_inclusive(is_line_end) {
            let words = line.trim_end_matches(is_line_end);
            folded.clear();
            if words.is_ascii() {
                folded.extend(words.bytes().map(|byte| if byte == b'\t' { ' ' } else { char::from(byte) }));
                push_line(&folded, |at| start + at as u32, &mut tokens);
            } else {
                offsets.clear();
                offsets.extend(words.char_indices().map(|(at, _)| at as u32).chain([words.len() as u32]));
                folded.extend(words.chars().map(plain));
                push_line(&folded, |at| start + offsets[at], &mut tokens);
            }
            start += line.len() as u32;
        }
        tokens.push(Token { start: end, end, key: 0, kind: Kind::Mark, opens: Grain::Line });
        Self { text, tokens }
    }

    pub fn all(&self) -> Range<usize> {
        0..self.tokens.len() - 1
    }

    pub fn bytes(&self, token: usize) -> Range<usize> {
        self.tokens[token].start as usize..self.tokens[token].end as usize
    }

    /// The bytes of the white space before a token.
    pub fn gap(&self, token: usize) -> Range<usize> {
        token.checked_sub(1).map_or(0, |before| self.bytes(before).end)..self.bytes(token).start
    }

    /// The lines or sentences among some tokens, without their clause numbers.
    pub fn units(&self, within: Range<usize>, grain: Grain) -> Vec<Range<usize>> {
        let mut end = within.start;
        let units = self.tokens[within].chunk_by(|_, next| next.opens < grain).map(|unit| {
            end += unit.len();
            end - unit.len() + unit.iter().take_while(|token| token.kind == Kind::Number).count()..end
        });
        units.filter(|unit| !unit.is_empty()).collect()
    }

    pub fn key(&self, unit: &Range<usize>) -> u64 {
        self.tokens[unit.clone()].iter().fold(0, |hash, token| mix(hash, token.key))
    }

    pub fn keys(&self, units: &[Range<usize>]) -> Vec<u64> {
        units.iter().map(|unit| self.key(unit)).collect()
    }

    pub fn values(&self, within: Range<usize>) -> impl DoubleEndedIterator<Item = usize> {
        within.filter(|&token| self.tokens[token].kind == Kind::Value)
    }
}

/// A flag or an emoji is several characters, and a part of it is another symbol.
fn symbol_end(line: &[char], start: usize) -> usize {
    let near = String::from_iter(line[start..].iter().take(LONGEST_SYMBOL).take_while(|c| !c.is_ascii()));
    token_end(line, start + near.graphemes(true).next().map_or(1, |symbol| symbol.chars().count()) - 1)
}

/// Adds the tokens of a line whose styles are folded. `byte` turns an offset into it into one into the text.
fn push_line(line: &[char], byte: impl Fn(usize) -> u32, tokens: &mut Vec<Token>) {
    // A number takes the marks that close it, as in `**5.1.**`. Alone on its line it is all that the line says.
    let numbered = clause_number(line)
        .map(|number| number.end + line[number.end..].iter().take_while(|&&c| c != ' ' && !is_letter(c)).count())
        .filter(|&end| line[end..].iter().any(|&c| c != ' '))
        .unwrap_or(0);
    let mut end = 0;
    while let Some(blanks) = line[end..].iter().position(|&c| c != ' ') {
        let (last_end, start) = (end, end + blanks);
        end = token_end(line, start);
        let is_value = end > start + 1 || is_letter(line[start]);
        if matches!(line[start], '*' | '#' | '_' | '`' | '~' | '=') {
            end += line[end..].iter().take_while(|&&c| c == line[start]).count();
        } else if !is_value && !line[start].is_ascii() {
            end = symbol_end(line, start);
        }
        let opens = match line[..last_end].last() {
            None => Grain::Line,
            Some(_) if start < numbered => Grain::Word,
            Some(_) if last_end <= numbered => Grain::Sentence,
            Some(&c) if is_stop(c) || is_closer(c) => grain_at(&line[..last_end], &line[last_end..]),
            Some(_) => Grain::Word,
        };
        let kind = match is_value {
            _ if start < numbered => Kind::Number,
            true => Kind::Value,
            false => Kind::Mark,
        };
        let key = line[start..end].iter().fold(0, |hash, &c| mix(hash, c.into()));
        tokens.push(Token { start: byte(start), end: byte(end), key, kind, opens });
    }
}

/// The same on every machine and in every release, so that a retry on another peer builds the same change.
#[inline]
pub(crate) fn mix(hash: u64, next: u64) -> u64 {
    (hash.rotate_left(23) ^ next ^ 0x51).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
