//! A text as a reader sees it, so that two which look the same are equal, and the way back to its own offsets.

use std::ops::Range;

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::{canonical_combining_class, is_combining_mark};

use crate::pieces::{Piece, Pieces};
use crate::words::{is_letter, is_line_end, is_unspaced};

/// A longer row of asterisks or underscores is a rule, or a blank to fill in.
const LONGEST_EMPHASIS: usize = 3;
const MOST_BACKSLASHES: usize = 15;

pub(crate) struct Folded {
    pub text: String,
    /// Each stretch of `text` that is not as long as the original that it stands for, or not character for character.
    pieces: Pieces,
}

/// What a character is compared as. Letters and digits are always themselves.
fn plain(c: char) -> Option<char> {
    match c {
        '\u{2018}'..='\u{201b}' | '\u{2032}' | '\u{2bc}' => Some('\''),
        '\u{201c}'..='\u{201f}' | '\u{2033}' => Some('"'),
        '\u{2010}'..='\u{2015}' | '\u{2212}' => Some('-'),
        '\u{ad}' | '\u{61c}' | '\u{640}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' => None,
        '\u{2060}'..='\u{2069}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}' | '\u{e0100}'..='\u{e01ef}' => None,
        _ => Some(c),
    }
}

/// Ligatures, wide and narrow forms and the ellipsis. Raised digits and fractions are not: 10² is not 102. Nor are the
/// two signs for whole Arabic phrases, so that no text folds to more than three times its bytes.
fn is_variant(c: char) -> bool {
    matches!(c, '…' | 'Ĳ' | 'ĳ' | '\u{2f00}'..='\u{2fdf}' | '\u{fb00}'..='\u{fdff}' | '\u{fe70}'..='\u{ffef}')
        && !matches!(c, '\u{fdfa}' | '\u{fdfb}')
}

/// The length of the Markdown mark at `at`, which a reader does not see: emphasis, a code span's tick, an escape.
pub(crate) fn mark_len(text: &str, at: usize) -> usize {
    let (before, rest) = text.split_at(at);
    let mark = match rest.as_bytes() {
        [b'\\', next, ..] if next.is_ascii_punctuation() && !ends_in_escape(before) => return 1,
        [mark @ (b'*' | b'_' | b'`'), ..] => char::from(*mark),
        _ => return 0,
    };
    let len = rest.chars().take(LONGEST_EMPHASIS + 1).take_while(|&c| c == mark).count();
    let (left, right) = (before.chars().next_back().unwrap_or(' '), rest[len..].chars().next().unwrap_or(' '));
    let inside =
        if mark == '_' { is_letter(left) && is_letter(right) } else { left.is_numeric() && right.is_numeric() };
    let is_apart = left.is_whitespace() && right.is_whitespace();
    if len > LONGEST_EMPHASIS || left == mark || left == '\\' || is_apart || inside { 0 } else { len }
}

/// Of a row of backslashes, every second one is seen. Only so many are counted, since each of a row asks.
fn ends_in_escape(before: &str) -> bool {
    before.bytes().rev().take(MOST_BACKSLASHES).take_while(|&byte| byte == b'\\').count() % 2 == 1
}

/// The Markdown that shows `words` sign for sign, if that is not the words themselves. One who copies from a page has no
/// marks, so what look like them are meant to be seen.
pub(crate) fn as_shown(words: &str) -> Option<String> {
    let (mut escaped, mut marked_to) = (String::new(), 0);
    for (at, c) in words.char_indices() {
        let len = if at < marked_to { 0 } else { mark_len(words, at) };
        marked_to = marked_to.max(at + if c == '\\' { 2 * len } else { len });
        escaped.extend((at < marked_to).then_some('\\').into_iter().chain([c]));
    }
    (escaped.len() > words.len()).then_some(escaped)
}

/// Whether `found` has the signs of `words` as signs, where Markdown would take them for marks.
pub(crate) fn shows_signs(found: &str, words: &str) -> bool {
    let signs = |text: &str| Folded::new(text).text.matches(['*', '_', '`', '\\']).count();
    found.contains('\\') && signs(found) > signs(words)
}

/// How long the blank space at `at` is, and what a reader sees there: a space, a new paragraph or nothing.
fn blank(text: &str, at: usize, folded: &str) -> (usize, Option<char>) {
    let (mut len, mut breaks) = (0, 0);
    for c in text[at..].chars().take_while(|&c| c.is_whitespace() || c == '>' || plain(c).is_none()) {
        // A block quotation repeats its mark on each line.
        if c == '>' && breaks == 0 {
            break;
        }
        len += c.len_utf8();
        breaks += usize::from(is_line_end(c) && !(c == '\r' && text[at + len..].starts_with('\n')));
    }
    let mut before = folded.chars().rev().filter(|&c| !is_combining_mark(c));
    let (last, next) = (before.next().unwrap_or(' '), text[at + len..].chars().next().unwrap_or(' '));
    let hyphenated = last == '-' && before.next().is_some_and(char::is_alphabetic) && next.is_alphabetic();
    let seen = match breaks {
        1 if hyphenated || is_unspaced(last) && is_unspaced(next) => None,
        0 | 1 => (!folded.ends_with([' ', '\n'])).then_some(' '),
        _ => Some('\n'),
    };
    (len, seen)
}

/// How many of the first `most` bytes fold to themselves but for their case: ASCII without marks, with single spaces inside.
/// Most of a contract is such, and is copied many times faster than it is folded character by character.
fn ordinary_len(bytes: &[u8], most: usize) -> usize {
    const BLOCK: usize = 16;
    // Without branches, so that a block is tested at once.
    let is_ordinary = |(&byte, &next): (&u8, &u8)| {
        let is_mark = (byte == b'\\') | (byte == b'*') | (byte == b'_') | (byte == b'`');
        let is_shown = |byte: u8| byte.wrapping_sub(b'!') <= b'~' - b'!';
        is_shown(byte) & !is_mark & next.is_ascii() | (byte == b' ') & is_shown(next)
    };
    if !bytes.first().is_some_and(u8::is_ascii_graphic) {
        return 0;
    }
    let (own, next) = (&bytes[..most], &bytes[1..]);
    let blocks = own.as_chunks::<BLOCK>().0.iter().zip(next.as_chunks::<BLOCK>().0);
    let are_all = |(own, next): &(&[u8; BLOCK], &[u8; BLOCK])| {
        own.iter().zip(*next).fold(true, |all, pair| all & is_ordinary(pair))
    };
    let len = BLOCK * blocks.take_while(are_all).count();
    len + own[len..].iter().zip(&next[len..]).take_while(|&pair| is_ordinary(pair)).count()
}

/// Lower-case words without accents, for finding a title from what someone types.
pub fn title_key(title: &str) -> String {
    if title.is_ascii() {
        return title.to_ascii_lowercase();
    }
    let accent = |c: &char| ('\u{300}'..='\u{36f}').contains(c);
    title.chars().filter_map(plain).nfkd().filter(|c| !accent(c)).flat_map(lower).collect()
}

/// By way of the capital, so that `ß` meets `SS` and a final sigma meets the other.
fn lower(c: char) -> impl Iterator<Item = char> {
    c.to_lowercase().flat_map(char::to_uppercase).flat_map(char::to_lowercase)
}

impl Folded {
    /// Straightens quotes and dashes, drops what is invisible, decomposes letters, and joins wrapped lines.
    pub fn new(original: &str) -> Self {
        Self::with(original, false, &[])
    }

    /// Also ignores case.
    pub fn caseless(original: &str) -> Self {
        Self::with(original, true, &[])
    }

    /// Also drops the `hidden` parts, which are in order and begin with a mark.
    pub fn with(original: &str, caseless: bool, hidden: &[Range<usize>]) -> Self {
        Self::copying(original, caseless, hidden, ordinary_len)
    }

    fn copying(
        original: &str,
        caseless: bool,
        hidden: &[Range<usize>],
        ordinary_len: impl Fn(&[u8], usize) -> usize,
    ) -> Self {
        let mut folded = Self { text: String::with_capacity(original.len()), pieces: Pieces::default() };
        let (mut at, mut hidden) = (0, hidden.iter().peekable());
        while let Some(c) = original[at..].chars().next() {
            let start = folded.text.len();
            let end = hidden.peek().map(|part| part.start).filter(|&end| end >= at).unwrap_or(original.len());
            if let len @ 1.. = ordinary_len(&original.as_bytes()[at..], end - at) {
                folded.text += &original[at..at + len];
                if caseless {
                    folded.text[start..].make_ascii_lowercase();
                }
                at += len;
                continue;
            }
            let part = hidden.next_if(|part| part.start == at);
            let len = part.map_or_else(|| folded.push(original, at, c, caseless), ExactSizeIterator::len);
            let added = &folded.text[start..];
            if added.len() != len || len > 1 && (len > c.len_utf8() || added.chars().nth(1).is_some()) {
                folded.pieces.push(Piece { own: start..folded.text.len(), original: at..at + len });
            }
            at += len;
        }
        folded.text.shrink_to_fit();
        folded
    }

    /// Adds what stands at `at`, and says how long that was.
    fn push(&mut self, original: &str, at: usize, c: char, caseless: bool) -> usize {
        if c.is_whitespace() {
            let (len, seen) = blank(original, at, &self.text);
            self.text.extend(seen);
            return len;
        }
        let mark = if c.is_ascii_alphanumeric() { 0 } else { mark_len(original, at) };
        let Some(first) = plain(c).filter(|_| mark == 0) else { return mark.max(c.len_utf8()) };
        let rest = &original[at + c.len_utf8()..];
        let accents =
            &rest[..rest.find(|c: char| c.is_ascii() || canonical_combining_class(c) == 0).unwrap_or(rest.len())];
        let cluster = std::iter::once(first).chain(accents.chars());
        if first.is_ascii() && accents.is_empty() {
            self.text.push(if caseless { first.to_ascii_lowercase() } else { first });
        } else {
            let parts = if is_variant(first) { cluster.nfkd() } else { cluster.nfd() };
            if caseless { self.text.extend(parts.flat_map(lower)) } else { self.text.extend(parts) }
        }
        c.len_utf8() + accents.len()
    }

    /// Where what begins at `folded` begins in the original, after any marks.
    pub fn start(&self, folded: usize) -> usize {
        match self.pieces.around(|piece| piece.own.end <= folded) {
            (_, Some(next)) if next.own.start < folded => next.original.start,
            (last, _) => last.original.end + folded - last.own.end,
        }
    }

    /// Where what ends at `folded` ends in the original, before any marks.
    pub fn end(&self, folded: usize) -> usize {
        let (last, _) = self.pieces.around(|piece| piece.own.start < folded);
        last.original.end + folded.saturating_sub(last.own.end)
    }

    pub fn original_range(&self, folded: Range<usize>) -> Range<usize> {
        self.start(folded.start)..self.end(folded.end)
    }

    pub fn folded_offset(&self, original: usize) -> usize {
        let (last, _) = self.pieces.around(|piece| piece.original.start < original);
        last.own.end + original.saturating_sub(last.original.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copying_what_is_ordinary_gives_what_folding_each_character_does() {
        let bits = "The Fee is due within thirty days of it|a| | |  |\n|\n\n|\r\n|\t|>|-|*|**|_|`|\\|[|](x y)|<b>|</b>|\u{301}|é|“|\u{ad}|日|\u{a0}|\u{7f}|\u{b}|7";
        let bits = Vec::from_iter(bits.split('|'));
        for seed in 0..5_000 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let text = String::from_iter((0..rng.usize(..20)).map(|_| bits[rng.usize(..bits.len())]));
            let (hidden, caseless) = (crate::links::marks_in(&text, &(0..text.len())), rng.bool());
            let all = |it: Folded| (Vec::from_iter((0..=it.text.len()).map(|at| (it.start(at), it.end(at)))), it.text);
            let slow = Folded::copying(&text, caseless, &hidden, |_, _| 0);
            assert_eq!(all(Folded::with(&text, caseless, &hidden)), all(slow), "seed {seed}: {text:?}");
        }
    }
}
