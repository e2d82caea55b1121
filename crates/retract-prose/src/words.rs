//! What counts as one word or number. Each place between two characters is judged alone, from the few around it, so
//! any window of a text gives the same answers away from its edges. Nothing here allocates.

use std::ops::Range;

use unicode_general_category::{GeneralCategory, get_general_category};

/// How many characters on each side of a place can decide whether a value spans it: ` trillion` and the one after.
pub const VALUE_CONTEXT: usize = 10;

const SCALES: [&str; 5] = ["hundred", "thousand", "million", "billion", "trillion"];
/// With the forms that sums are written in, so that no stroke can be added.
const CHINESE_DIGITS: &str = "〇零一二三四五六七八九两兩壹贰貳叁參肆伍陆陸柒捌玖";
const CHINESE_SCALES: &str = "十百千万萬億亿兆拾佰仟";

/// Whether `c` is a letter, a digit or a combining mark, in any script.
#[inline]
pub fn is_letter(c: char) -> bool {
    if c.is_ascii() { c.is_ascii_alphanumeric() } else { c.is_alphanumeric() || is_mark(c) }
}

/// The values of a text, in order. A value is a word or hyphenated compound, or a number with its separators, sign,
/// currency, percent sign and scale word. In scripts without spaces, each character is one, but for those of a number.
///
/// ```
/// let text: Vec<char> = "Buyer’s non-exclusive fee, $2 million.".chars().collect();
/// let values: Vec<String> = retract_prose::values(&text).map(|value| text[value].iter().collect()).collect();
/// assert_eq!(values, ["Buyer’s", "non-exclusive", "fee", "$2 million"]);
/// ```
pub fn values(chars: &[char]) -> impl Iterator<Item = Range<usize>> {
    let mut at = 0;
    std::iter::from_fn(move || {
        while at < chars.len() {
            let start = at;
            at = token_end(chars, start);
            if at > start + 1 || is_letter(chars[start]) {
                return Some(start..at);
            }
        }
        None
    })
}

/// Whether one value spans the place between `before` and `after`. It reads [`VALUE_CONTEXT`] characters of each.
pub fn joins(before: &[char], after: &[char]) -> bool {
    let before = &before[before.len().saturating_sub(VALUE_CONTEXT)..];
    let after = &after[..after.len().min(VALUE_CONTEXT)];
    let (mut window, len) = ([' '; 2 * VALUE_CONTEXT], before.len() + after.len());
    window[..before.len()].copy_from_slice(before);
    window[before.len()..len].copy_from_slice(after);
    joined_at(&window[..len], before.len())
}

/// The same, or a reader may take it so: `500 000` can be one number or two. For whatever must never end inside a value.
pub fn may_join(before: &[char], after: &[char]) -> bool {
    joins(before, after) || may_be_in_number(before, after)
}

/// Where the value, or else the single character, that starts at `start` ends.
#[inline]
pub(crate) fn token_end(chars: &[char], start: usize) -> usize {
    let plain = chars[start..].iter().take_while(|c| c.is_ascii_alphanumeric()).count();
    (start + plain.max(1)..chars.len()).find(|&at| !joined_at(chars, at)).unwrap_or(chars.len())
}

/// Whether one value spans the place before `chars[at]`.
#[inline]
pub(crate) fn joined_at(chars: &[char], at: usize) -> bool {
    let (Some(&left), Some(&right)) = (chars.get(at.wrapping_sub(1)), chars.get(at)) else { return false };
    match (is_spaced(left), is_spaced(right)) {
        (true, true) => true,
        // Most words end so, and need no closer look.
        _ if left.is_ascii_alphabetic() && matches!(right, ' ' | ',' | '.') => false,
        (false, true) if is_mark(right) => is_letter(left),
        (left_is_letter, right_is_letter) => {
            !left_is_letter && ties(chars, at - 1).1 || !right_is_letter && ties(chars, at).0
        }
    }
}

/// Whether the sign or space at `at` is tied into a value on its left, and on its right.
fn ties(chars: &[char], at: usize) -> (bool, bool) {
    let near = |by: isize| chars.get(at.wrapping_add_signed(by)).copied().unwrap_or('\n');
    let digit = |by: isize| near(by).is_numeric() && is_spaced(near(by));
    let both = |tied: bool| (tied, tied);
    let in_word = || is_spaced(near(-1)) && is_spaced(near(1));
    // A currency sign belongs to the number after it, if there is one.
    let leads =
        |by: isize| digit(by + 1) || matches!(near(by + 1), '-' | '.' | '\u{2212}') && digit(by + 2) && !digit(by - 1);
    match near(0) {
        _ if ties_number(chars, at) => both(true),
        numeral if is_chinese_numeral(numeral) => {
            // Figures take these as scale words, as in `1億5000万`.
            let side = |by| is_chinese_numeral(near(by)) || digit(by) && CHINESE_SCALES.contains(numeral);
            (side(-1), side(1))
        }
        '\'' | '’' | '\u{ad}' | '\u{200c}' | '\u{200d}' => both(in_word()),
        '-' | '\u{2010}' | '\u{2011}' if in_word() => both(true),
        '-' | '+' | '\u{2212}' => {
            let follows = is_spaced(near(-1)) || matches!(near(-1), '-' | '%' | ')');
            (false, !follows && (digit(1) || is_currency(near(1)) && digit(2)))
        }
        '.' if digit(1) && (is_space(near(-1)) || is_currency(near(-1))) => (false, true),
        '.' | ',' | '٫' | '٬' => both(digit(-1) && digit(1)),
        '%' | '‰' | '％' => (digit(-1), false),
        space if is_space(space) => both(match (digit(-1), digit(1)) {
            (true, true) => matches!(space, '\u{a0}' | '\u{2009}' | '\u{202f}') && digit(2) && digit(3) && !digit(4),
            (true, false) => near(1) == '%' || is_currency(near(1)) && !leads(1) || starts_with_scale(&chars[at + 1..]),
            (false, true) => is_currency(near(-1)) && !digit(-2) && !(is_space(near(-2)) && digit(-3)),
            (false, false) => false,
        }),
        currency if is_currency(currency) => {
            (if leads(0) { near(-1).is_ascii_uppercase() } else { digit(-1) }, leads(0))
        }
        _ => both(false),
    }
}

/// Whether the sign at `at` is within a time, a date, a fraction or a Swiss sum: `10:30`, `1/2`, `12'500`.
fn ties_number(chars: &[char], at: usize) -> bool {
    let is_digit = |at: usize| chars.get(at).is_some_and(|c| c.is_numeric());
    matches!(chars[at], ':' | '/' | '\'') && is_digit(at.wrapping_sub(1)) && is_digit(at + 1)
}

/// Whether a place is beside such a sign, or beside a plain space that may group digits, as in `1 500`.
pub(crate) fn may_be_in_number(before: &[char], after: &[char]) -> bool {
    let (left, right) = match (before, after) {
        ([left @ .., ' '], right) | (left, [' ', right @ ..]) => (left, right),
        ([.., a, b], [c, ..]) if ties_number(&[*a, *b, *c], 1) => return true,
        ([.., a], [b, c, ..]) => return ties_number(&[*a, *b, *c], 1),
        _ => return false,
    };
    let is_digit = |c: &&char| c.is_ascii_digit();
    let digits = left.iter().rev().take_while(is_digit).count();
    // `14.2 100 units` is a clause's number and its text.
    let stands_alone = !left[..left.len() - digits].ends_with(&['.']);
    (1..=3).contains(&digits) && stands_alone && right.iter().take_while(is_digit).count() == 3
}

#[inline]
pub(crate) fn is_chinese_numeral(c: char) -> bool {
    c >= '〇' && (CHINESE_DIGITS.contains(c) || CHINESE_SCALES.contains(c))
}

fn starts_with_scale(chars: &[char]) -> bool {
    SCALES.iter().any(|scale| {
        chars.get(..scale.len()).is_some_and(|word| spells(word, scale))
            && !chars.get(scale.len()).is_some_and(|&next| is_spaced(next))
    })
}

/// Whether `chars` are the lower-case ASCII `word`, in any case.
pub(crate) fn spells(chars: &[char], word: &str) -> bool {
    chars.len() == word.len() && chars.iter().zip(word.bytes()).all(|(c, b)| c.to_ascii_lowercase() == char::from(b))
}

/// A letter of a script that puts spaces between its words.
#[inline]
fn is_spaced(c: char) -> bool {
    is_letter(c) && !is_unspaced(c)
}

/// Thai, Lao, Burmese, Khmer, kana and ideographs, but for their combining marks.
#[inline]
pub(crate) fn is_unspaced(c: char) -> bool {
    c >= '\u{e00}'
        && matches!(u32::from(c), 0xe00..=0xeff | 0x1000..=0x109f | 0x1780..=0x17ff | 0x2e80..=0x312f | 0x3190..=0x9fff
            | 0xf900..=0xfaff | 0xff66..=0xff9f | 0x20000..=0x3ffff)
        && !is_mark(c)
}

#[inline]
fn is_mark(c: char) -> bool {
    use GeneralCategory::{EnclosingMark, NonspacingMark, SpacingMark};
    // The two selectors that follow an emoji are marks to Unicode, but part of no word.
    c >= '\u{300}'
        && !matches!(c, '\u{fe0e}' | '\u{fe0f}')
        && matches!(get_general_category(c), NonspacingMark | SpacingMark | EnclosingMark)
}

#[inline]
/// Whether a character is the sign of a currency.
pub fn is_currency(c: char) -> bool {
    if c.is_ascii() { c == '$' } else { get_general_category(c) == GeneralCategory::CurrencySymbol }
}

/// A space of any width. A tab is none: it separates columns.
#[inline]
fn is_space(c: char) -> bool {
    c != '\t' && is_blank(c)
}

/// White space within a line.
#[inline]
pub(crate) fn is_blank(c: char) -> bool {
    c.is_whitespace() && !is_line_end(c)
}

/// Whether `c` ends a line: a line feed, a carriage return, or one of their rarer kin.
#[inline]
pub fn is_line_end(c: char) -> bool {
    matches!(c, '\n'..='\r' | '\u{85}' | '\u{2028}' | '\u{2029}')
}
