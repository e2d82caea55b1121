//! The words by which an index proposes texts for [`crate::search()`].
//!
//! Wherever a phrase matches, one of its readings is a row of the text's words. The index may propose more than that.

use crate::fold::{Folded, as_shown};
use crate::links::marks_in;
use crate::words::{is_currency, is_letter, is_unspaced};

/// Longer words are cut, in texts and phrases alike.
const LONGEST_WORD: usize = 48;
/// Stands between two readings of a text, so that no phrase spans them.
const BETWEEN: &str = "| ";

/// A match can begin or end at any of these, so each is a word by itself.
fn stands_alone(c: char) -> bool {
    is_unspaced(c) || ('\u{1100}'..='\u{11ff}').contains(&c) || is_currency(c) || matches!(c, '%' | '§' | '¶')
}

/// Adds each word with a space after it.
fn add_words(folded: &Folded, out: &mut String) {
    let (mut rest, mut length, mut block) = (&folded.text[..], 0, [0; 256]);
    out.reserve(rest.len() + 2);
    loop {
        // No branch depends on where ASCII words end, since the processor would guess most of those wrong.
        let (mut read, mut written) = (0, 0);
        for &byte in rest.as_bytes().iter().take(block.len() - 1) {
            let spelt = ASCII[usize::from(byte)];
            if spelt == 0 {
                break;
            }
            let (is_letter, was_in_word) = (spelt != b' ', length > 0);
            length = (length + 1) * usize::from(is_letter);
            block[written % block.len()] = spelt;
            written += usize::from(is_letter & (length <= LONGEST_WORD) | !is_letter & was_in_word);
            read += 1;
        }
        *out += str::from_utf8(&block[..written]).expect("it is ASCII");
        let mut chars = rest[read..].chars();
        let next = chars.next();
        match next.filter(|&c| is_letter(c) && !stands_alone(c)) {
            Some(letter) => {
                length += 1;
                out.extend((length <= LONGEST_WORD).then_some(letter));
            }
            None => {
                out.extend((std::mem::take(&mut length) > 0).then_some(' '));
                let Some(c) = next else { return };
                out.extend(stands_alone(c).then_some([c, ' ']).into_iter().flatten());
            }
        }
        rest = chars.as_str();
    }
}

/// For each byte, itself if it is a letter or a digit, a space if it only parts words, and otherwise zero.
const ASCII: [u8; 256] = {
    let (mut all, mut byte) = ([0; 256], 0u8);
    while byte.is_ascii() {
        all[byte as usize] = match byte {
            b'$' | b'%' => 0,
            _ if byte.is_ascii_alphanumeric() => byte,
            _ => b' ',
        };
        byte += 1;
    }
    all
};

/// The words of some spellings of one text, with spaces between them.
pub(crate) fn words_of<'a>(spellings: impl IntoIterator<Item = &'a str>) -> String {
    let mut words = String::new();
    for text in spellings {
        let links = marks_in(text, &(0..text.len()));
        for hidden in [&[][..]].into_iter().chain((!links.is_empty()).then_some(&links[..])) {
            add_words(&Folded::with(text, true, hidden), &mut words);
            words += BETWEEN;
        }
    }
    words
}

/// The rows of words that a phrase may stand for. There are none if it has no word.
pub fn readings_of(phrase: &str) -> Vec<String> {
    let all = [Some(phrase.to_owned()), as_shown(phrase), Some(crate::page::disguised(phrase))];
    let words = |spelt: String| {
        let mut words = String::new();
        add_words(&Folded::caseless(&spelt), &mut words);
        Some(words).filter(|words| !words.is_empty())
    };
    let mut readings = Vec::from_iter(all.into_iter().flatten().filter_map(words));
    readings.sort();
    readings.dedup();
    readings
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Page;

    #[test]
    fn whatever_the_matcher_finds_is_a_row_of_the_texts_words() {
        let text = "The **Buyer’s** non-\nexclusive fee is US$1,500.50 (5%), see [§ 4](http://a.b/c) and a\\*b, buyer_name. \
                    Straße ﬁnal café 支払期限は30日 계약서를 un**believ**able";
        let (chars, mut found) = (Vec::from_iter(text.chars()), 0);
        let stretches = (0..chars.len()).flat_map(|at| (1..24).map(move |len| (at, len)));
        let mut phrases = Vec::from_iter(stretches.map(|(at, len)| String::from_iter(chars[at..].iter().take(len))));
        phrases
            .extend(["STRASSE final cafe\u{301}", "see § 4 and", "a*b", "non-exclusive", "buyer's"].map(String::from));
        for page in [Page::from(text), Page::of_word(text.into(), Vec::new())] {
            let words = format!(" {}", page.words());
            for phrase in phrases.iter().filter(|it| page.search(it, 1).total > 0 && it.contains(char::is_alphanumeric))
            {
                found += 1;
                assert!(
                    readings_of(phrase).iter().any(|it| words.contains(&format!(" {it}"))),
                    "{phrase:?} in {words}"
                );
            }
        }
        assert!(found > 500, "{found}");
    }
}
